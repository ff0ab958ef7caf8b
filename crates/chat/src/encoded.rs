//! Encodes a message or a reaction once, for all the accounts that are told the same of it.

use std::collections::BTreeSet;
use std::rc::Rc;

use anyhow::Result;
use base::Map;
use chat_store::timeline::{Kept, Reactions};
use rooms::text::{self, Mention};
use rooms::{Number, RecordId};
use serde::{Serialize, Serializer};
use serde_json::value::{RawValue, to_raw_value};

use crate::answer::Reacted;
use crate::view::{View, size};

/// A part of an answer, as JSON.
#[derive(Clone)]
pub struct Encoded {
    json: Rc<RawValue>,
    /// What it counts for.
    pub size: usize,
}

/// They start afresh once they take so many bytes.
const MAX_BYTES: usize = 8 << 20;

/// Of the posts that have just been told of.
#[derive(Default)]
pub struct Encodings {
    by_number: Map<Number, Forms>,
    bytes: usize,
}

struct Forms {
    /// Its room's last number, revision and change. It holds while these stay.
    state: (Number, u64, Option<Number>),
    mentions: BTreeSet<Mention>,
    reactions: Reactions,
    forms: Vec<(Reader, Option<Encoded>)>,
}

/// All that a post's encoding has of who reads it.
#[derive(PartialEq)]
struct Reader {
    is_mentioned: bool,
    /// Their own reactions are marked.
    emoji: Vec<String>,
}

impl Encoded {
    pub fn new(part: &impl Serialize) -> Self {
        Self { json: to_raw_value(part).expect("an answer is JSON").into(), size: size(part) }
    }
}

impl Serialize for Encoded {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.json.serialize(serializer)
    }
}

impl Encodings {
    pub fn clear(&mut self) {
        *self = Self::default();
    }

    pub fn message(&mut self, view: View, kept: &Kept) -> Result<Encoded> {
        let encode = || Ok(Some(Encoded::new(&view.message(kept)?)));
        Ok(self.share(view, kept, kept.message.post.id, encode)?.expect("it has been encoded"))
    }

    /// What `tell` makes of a reaction to the message `target`.
    pub fn reaction(
        &mut self,
        view: View,
        kept: &Kept,
        target: RecordId,
        tell: impl FnOnce() -> Result<Option<Reacted>>,
    ) -> Result<Option<Encoded>> {
        self.share(view, kept, target, || Ok(tell()?.as_ref().map(Encoded::new)))
    }

    fn share(
        &mut self,
        view: View,
        kept: &Kept,
        message: RecordId,
        encode: impl FnOnce() -> Result<Option<Encoded>>,
    ) -> Result<Option<Encoded>> {
        let (me, post, room) =
            (view.asker.account, &kept.message.post, view.timeline.room(kept.room));
        if !view.account().ignored.is_empty() || view.messages.is_busy(kept.room) {
            return encode();
        }
        if self.bytes > MAX_BYTES {
            self.clear();
        }
        let state = (room.number, room.revision, view.messages.room_change(kept.room));
        if self.by_number.get(&kept.number).is_none_or(|it| it.state != state) {
            let text = if message == post.id { view.timeline.text(kept)?.0 } else { None };
            let mentions = text::mentions(&post.body.content, &text.unwrap_or_default());
            let reactions = view.timeline.reactions(kept.room, message)?;
            let forms = Forms { state, mentions, reactions, forms: Vec::new() };
            self.by_number.insert(kept.number, forms);
        }
        let Forms { mentions, reactions, forms, .. } = &mut self.by_number[&kept.number];
        let reader = Reader {
            is_mentioned: view.is_called_by(kept, mentions),
            emoji: reactions.iter().filter(|it| it.1 == me).map(|it| it.0.clone()).collect(),
        };
        if let Some((_, encoded)) = forms.iter().find(|it| it.0 == reader) {
            return Ok(encoded.clone());
        }
        let encoded = encode()?;
        self.bytes += size_of::<Forms>() + encoded.as_ref().map_or(0, |it| it.json.get().len());
        forms.push((reader, encoded.clone()));
        Ok(encoded)
    }
}
