//! Accounts and rooms.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::{StreamExt, stream};
use hyper::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::backoff::Backoff;
use crate::{Code, Endpoint, Error};

const PIECE: usize = 64_000;
const PIECES_AT_ONCE: usize = 16;
/// How long a file's calls are retried while none of them succeeds.
const PATIENCE: Duration = Duration::from_secs(60);

impl Endpoint {
    /// Makes one of the calls in `docs/rooms.md`: an object with its fields, and its name as `type`.
    pub async fn chat<T: DeserializeOwned>(&self, call: &impl Serialize) -> Result<T, Error> {
        let call = serde_json::to_value(call).map_err(Error::protocol)?;
        let path = format!("/v1/chat/{}", call["type"].as_str().unwrap_or_default());
        let body = self.call(Method::POST, &path, call.to_string().into()).await?;
        serde_json::from_slice(&body).map_err(Error::protocol)
    }

    /// Sends a file with a `text`, and returns its message. `progress` hears how many bytes are stored.
    pub async fn send_file(
        &self,
        room: &str,
        name: &str,
        data: &[u8],
        text: &str,
        mut progress: impl FnMut(usize),
    ) -> Result<Value, Error> {
        let (size, mut pieces, answered) = (data.len(), Vec::new(), AtomicUsize::new(0));
        let upload = |start: usize| {
            let data = BASE64_STANDARD.encode(&data[start..size.min(start + PIECE)]);
            let call =
                json!({ "type": "upload", "room": room, "name": name, "size": size, "data": data });
            self.insist(call, &answered)
        };
        let mut answers =
            stream::iter((0..size).step_by(PIECE)).map(upload).buffered(PIECES_AT_ONCE);
        while let Some(answer) = answers.next().await {
            pieces.push(answer?["piece"].clone());
            progress(size.min(pieces.len() * PIECE));
        }
        let key = fastrand::u128(..).to_string();
        let call = json!({
            "type": "send_file", "room": room, "name": name, "pieces": pieces, "text": text, "key": key
        });
        self.insist(call, &answered).await
    }

    /// Fetches one of a room's messages, and retries as for a file.
    pub async fn fetch_message(&self, room: &str, id: &str) -> Result<Value, Error> {
        let call = json!({ "type": "messages", "room": room, "around": id, "limit": 1 });
        Ok(self.insist(call, &AtomicUsize::new(0)).await?["messages"][0].clone())
    }

    /// Fetches the file of a `message`, as a page has it. `progress` hears how many bytes have come.
    pub async fn fetch_file(
        &self,
        message: &Value,
        mut progress: impl FnMut(usize),
    ) -> Result<Vec<u8>, Error> {
        let (room, id, mut data) = (&message["room"], &message["id"], Vec::new());
        let none = crate::Refusal::new(Code::NotFound, "that message has no file");
        let count = message["file"]["pieces"].as_u64().ok_or(none)?;
        let answered = AtomicUsize::new(0);
        let download = |piece: u64| {
            let call = json!({ "type": "download", "room": room, "message": id, "piece": piece });
            self.insist(call, &answered)
        };
        let mut answers = stream::iter(0..count).map(download).buffered(PIECES_AT_ONCE);
        while let Some(answer) = answers.next().await.transpose()? {
            let piece = answer["data"].as_str().ok_or(Error::protocol("a piece has no data"))?;
            BASE64_STANDARD.decode_vec(piece, &mut data).map_err(Error::protocol)?;
            progress(data.len());
        }
        Ok(data)
    }

    /// Retries what is refused for now. A quota does not pass so soon. A file's calls share `answered`.
    async fn insist(&self, call: Value, answered: &AtomicUsize) -> Result<Value, Error> {
        let (mut start, mut seen, mut backoff) = (Instant::now(), 0, Backoff::default());
        loop {
            if std::mem::replace(&mut seen, answered.load(Relaxed)) < seen {
                start = Instant::now();
            }
            match self.chat(&call).await {
                Err(Error::Refused(it)) if it.code == Code::OverQuota => return Err(it.into()),
                Err(error) if error.is_temporary() && start.elapsed() < PATIENCE => {
                    backoff.pause().await
                }
                result => return result.inspect(|_| _ = answered.fetch_add(1, Relaxed)),
            }
        }
    }
}
