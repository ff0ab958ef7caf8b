//! A session's publishes: checked, stamped, sealed and handed to the core.

use std::time::Instant;

use base::{Draft, Key, MAX_PAYLOAD, NodeId, Record, Stamp, Topic};
use client::wire::{self, Receipt, Tag};
use client::{Code, Id, Refusal};
use mesh::Command;

use super::key_table::KeyId;
use super::mailbox::MESSAGE_OVERHEAD;
use super::session::{Outcome, REQUEST_COST, Session, Wait};
use super::topics::{self, topic};
use super::usage::Kind;
use super::{clock, invalid, too_large};

const MAX_KEY: usize = 255;

impl Session {
    /// [`wire::Request::Publish`] for a caller that must know the message before it is acknowledged.
    pub fn publish(
        &mut self,
        tag: Tag,
        name: &str,
        stamp: Option<wire::Stamp>,
        payload: &[u8],
    ) -> Result<Key, Refusal> {
        let (topic, now) = self.admit_publish(name, payload)?;
        let (sent_at, salt) = match stamp {
            Some(stamp) => (clock::check(Stamp(stamp.sent_at))?, stamp.salt),
            None => (self.service.stamper.next(clock::wall_clock()), 0),
        };
        let record = self.seal(&topic, sent_at, salt, payload)?;
        let message = record.key();
        let wait = Wait::Publish { tag, message, key: None };
        let call = self.begin(now, REQUEST_COST + payload.len(), wait)?;
        self.user.usage.add(Kind::Publish, MESSAGE_OVERHEAD + payload.len());
        self.outbox.push((call, Command::Publish(record)));
        Ok(message)
    }

    /// A publish that is the same message as any other with this user, topic and `key`.
    /// If the key is new, `stamp` sets its time.
    pub fn publish_once(
        &mut self,
        tag: Tag,
        topic: &str,
        key: &[u8],
        stamp: Option<wire::Stamp>,
        payload: &[u8],
    ) {
        self.publish_with_key(tag, topic, key, stamp, payload)
            .unwrap_or_else(|refusal| self.refuse(tag, refusal));
    }

    fn publish_with_key(
        &mut self,
        tag: Tag,
        name: &str,
        key: &[u8],
        stamp: Option<wire::Stamp>,
        payload: &[u8],
    ) -> Result<(), Refusal> {
        if !(1..=MAX_KEY).contains(&key.len()) {
            return Err(invalid(format!("an idempotency key is 1 to {MAX_KEY} bytes")));
        }
        let (topic, now) = self.admit_publish(name, payload)?;
        let key = KeyId::new(&self.user.name, topic.id(), key);
        let chosen = stamp.map(|stamp| clock::check(Stamp(stamp.sent_at))).transpose()?;
        let time = |now| chosen.unwrap_or_else(|| self.service.stamper.next(now));
        let known = self.service.keys.claim(key, payload, time)?;
        let record = self.seal(&topic, known.sent_at, key.salt(), payload)?;
        if let Some(copies) = &known.copies {
            self.ready.push_back((tag, published(record.key(), copies)));
            return Ok(());
        }
        let wait = Wait::Publish { tag, message: record.key(), key: Some(key) };
        let call = self.begin(now, REQUEST_COST + payload.len(), wait)?;
        if !self.service.keys.publish(key, &known, call, record) {
            self.finish(call.number);
            return Err(self.service.shed(Code::Overloaded, "this node's disk is busy; retry"));
        }
        self.user.usage.add(Kind::Publish, MESSAGE_OVERHEAD + payload.len());
        Ok(())
    }

    fn admit_publish(&self, name: &str, payload: &[u8]) -> Result<(Topic, Instant), Refusal> {
        if payload.len() > MAX_PAYLOAD {
            return Err(too_large());
        }
        let now = self.admit()?;
        self.permit(name, Kind::Publish)?;
        Ok((topic(name)?, now))
    }

    fn seal(
        &self,
        topic: &Topic,
        sent_at: Stamp,
        salt: u32,
        payload: &[u8],
    ) -> Result<Record, Refusal> {
        let (origin, sender) = (self.service.id, &*self.user.name);
        topics::seal(topic, Draft { origin, sent_at, salt, sender, payload })
    }
}

pub(super) fn published(message: Key, copies: &[NodeId]) -> Outcome {
    let copies = copies.iter().map(|store| Id(store.0)).collect();
    Outcome::Published(Receipt { id: Id(message.id.0), sent_at: message.sent_at.0, copies })
}
