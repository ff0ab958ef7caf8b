//! Stores and fetches the pieces of files.
//!
//! The engine only says who may. The bytes never pass its thread, and the node keeps none of them.

use base::Draft;
use base64::prelude::{BASE64_STANDARD, Engine as _};
use bytes::Bytes;
use client::{Code, Refusal, invalid};
use mesh::{Command, Cursor, Reply, Start};
use rooms::file::{Hash, MAX_PIECE, MAX_SIZE, Piece};
use serde_json::{Value, json};
use sessions::{DEADLINE, Item, Line, Read, Service, clock, refused, too_late};

use super::Caller;
use super::transfers::Part;
use crate::attachment::{Located, too_large};
use crate::call::Call;
use crate::uplink::Charge;

impl Caller {
    pub(super) async fn upload(
        self,
        room: String,
        name: Option<String>,
        size: u64,
        offset: Option<u64>,
        data: String,
    ) -> Result<Value, Refusal> {
        let data = BASE64_STANDARD.decode(data).map_err(|_| invalid("data must be base64"))?;
        if size > MAX_SIZE || data.len() > MAX_PIECE {
            return Err(too_large());
        }
        if offset > Some(size) {
            return Err(invalid("a piece's offset is at most its file's size"));
        }
        let file = format!("{room}/{}", name.unwrap_or_default());
        let call = Call::Upload { room, size, data: String::new(), name: None, offset };
        self.ask::<Value>(call).await?;
        let part = Part { file, size, offset, length: data.len() as u64 };
        self.chat.files_up.admit(&self.user, &part)?;
        let piece = self.chat.uploads.run(self.user.number, self.store(&data)).await?;
        self.chat.files_up.on_stored(&self.user, &part);
        self.spare_rate(piece);
        Ok(json!({ "piece": piece.to_string() }))
    }

    pub(super) async fn download(self, call: Call) -> Result<Value, Refusal> {
        let Located { piece, message, size, offset } = self.ask(call).await?;
        let piece: Piece = piece.parse().map_err(invalid)?;
        let (file, length) = (message.to_string(), piece.size.into());
        self.chat
            .files_down
            .admit(&self.user, &Part { file, size, offset: Some(offset), length })?;
        let data = self.chat.downloads.run(self.user.number, self.fetch(piece)).await?;
        self.spare_rate(piece);
        Ok(json!({ "data": BASE64_STANDARD.encode(data) }))
    }

    /// The quota pays for a full piece. A file would otherwise use up the rate that its user's chat needs.
    fn spare_rate(&self, piece: Piece) {
        if let Some(rate) = self.user.rate.as_ref().filter(|_| usize::from(piece.size) == MAX_PIECE)
        {
            rate.give_back(clock::now().instant);
        }
    }

    async fn store(&self, data: &[u8]) -> Result<Piece, Refusal> {
        let (Service { id, stamper, topics, switch, .. }, mut salt) = (&*self.chat.service, [0; _]);
        aws_lc_rs::rand::fill(&mut salt).expect("the system supplies randomness");
        let (payload, sent_at) = (&Piece::payload(salt, data), stamper.next(clock::wall_clock()));
        let hash = Hash::of(payload);
        let draft = Draft { origin: *id, sent_at, salt: topics.salt(sent_at), sender: "", payload };
        let record = topics.seal_alone(hash.topic(), draft)?;
        let piece = Piece { hash, key: record.key(), size: data.len() as u16 };
        self.user.check()?;
        let mut charge =
            Charge::new(self.user.clone(), record.topic().into(), payload, clock::wall_clock())?;
        let line = switch.connect_user(&self.user);
        switch.submit([(line.call(0), Command::Publish(record))]);
        outcome(&line, |item| match item {
            Item::Reply(Reply::Tried { may_be_kept }) => {
                charge.on_try(may_be_kept);
                None
            }
            Item::Reply(Reply::Published(result)) => Some(
                result
                    .map(|_| piece)
                    .map_err(|reason| charge.on_refusal(reason, clock::wall_clock())),
            ),
            _ => None,
        })
        .await
    }

    async fn fetch(&self, piece: Piece) -> Result<Bytes, Refusal> {
        let (topic, line) = (piece.hash.topic(), self.chat.service.switch.connect_user(&self.user));
        // A page before a cursor includes the message at it.
        let (place, start) = (topic.id().into(), Start::Before(Cursor::at(topic.id(), piece.key)));
        let command = Command::History {
            topic,
            start,
            limit: 1,
            max_bytes: base::MAX_RECORD,
            partial: false,
        };
        self.chat.service.switch.read(
            &self.user,
            line.call(0),
            Read { topic: place, command, opening: None },
        );
        let gone =
            || Refusal::new(Code::NotFound, "that file has expired, or was never stored whole");
        outcome(&line, |item| match item {
            Item::Page(page, _) => {
                Some(page.messages.iter().find_map(|it| piece.open(&it.payload)).ok_or_else(gone))
            }
            Item::Reply(Reply::Page(Err(reason))) => Some(Err(refused(reason))),
            Item::Refusal(refusal) => Some(Err(refusal)),
            _ => None,
        })
        .await
    }
}

/// Gives `take` what comes on the `line`, until it has a result.
async fn outcome<T>(
    line: &Line,
    mut take: impl FnMut(Item) -> Option<Result<T, Refusal>>,
) -> Result<T, Refusal> {
    let result = async {
        loop {
            let letters = line.mailbox.take().await?.letters;
            if let Some(result) = letters.into_iter().find_map(|it| take(it.item)) {
                return result;
            }
        }
    };
    tokio::time::timeout(DEADLINE, result).await.map_err(|_| too_late())?
}
