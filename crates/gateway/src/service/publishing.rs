//! A session's publishes: checked, stamped, signed, sealed and handed to the core.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use base::{Batch, Draft, Key, MAX_PAYLOAD, NodeId, Stamp, Topic};
use client::wire::{self, Receipt, Tag};
use client::{Code, Id, Refusal};
use mesh::Call;

use super::charges::Charge;
use super::key_log::Outgoing;
use super::key_table::KeyId;
use super::session::{Outcome, REQUEST_COST, Session, Wait};
use super::usage::Kind;
use super::{clock, invalid, refused, too_large};

const MAX_KEY: usize = 255;

/// Those that wait for the session's flush.
#[derive(Default)]
pub(super) struct Publishes {
    unsigned: Option<Unsigned>,
    signed: Vec<Outgoing>,
    /// Each publish that waits for the disk has a clone. Later ones must not overtake it.
    behind_disk: Arc<()>,
}

/// They will share a signature.
#[derive(Default)]
struct Unsigned {
    batch: Batch,
    calls: Vec<Call>,
}

impl Session {
    /// A publish with no stamp. Nothing can repeat it, so its id may depend on its batch.
    pub(super) fn publish_in_batch(
        &mut self,
        tag: Tag,
        name: &str,
        payload: &[u8],
    ) -> Result<(), Refusal> {
        let (topic, now) = self.admit_publish(name, payload)?;
        let (sent_at, salt) = self.new_stamp(&topic);
        let place = topic.id().into();
        let wait = Wait::Publish { tag, charge: Charge::at(place), message: Key::MIN, key: None };
        let call = self.begin(now, REQUEST_COST + payload.len(), wait)?;
        self.charge(call.number, None, payload.len());
        let mut unsigned = self.publishes.unsigned.take().unwrap_or_default();
        let added = unsigned.batch.add(topic, self.draft(sent_at, salt, payload));
        match added {
            Ok(()) => unsigned.calls.push(call),
            Err(error) => self.fail(call.number, invalid(error)),
        }
        if unsigned.batch.is_full() {
            self.sign(&mut unsigned);
        }
        self.publishes.unsigned = Some(unsigned);
        Ok(())
    }

    /// Passes them on in the order in which they were asked for.
    pub(super) fn flush_publishes(&mut self) {
        if let Some(mut unsigned) = self.publishes.unsigned.take() {
            self.sign(&mut unsigned);
        }
        let Publishes { signed, behind_disk, .. } = &mut self.publishes;
        signed.sort_unstable_by_key(|it| it.call.number);
        let first_keyed = signed.iter().position(|it| it.key.is_some()).unwrap_or(signed.len());
        let free = Arc::get_mut(behind_disk).map_or(0, |_| first_keyed);
        if free > 0 {
            self.service.switch.submit(signed.drain(..free).map(Outgoing::command));
        }
        let keys = &self.service.keys;
        let queued = signed.drain(..).map(|it| (it.call, keys.publish(it, behind_disk.clone())));
        for (call, _) in queued.filter(|(_, is_queued)| !is_queued).collect::<Vec<_>>() {
            let busy = self.service.shed(Code::Overloaded, "this node's disk is busy; retry");
            self.fail_publish(call.number, busy);
        }
    }

    fn sign(&mut self, Unsigned { batch, calls }: &mut Unsigned) {
        for (call, record) in calls.drain(..).zip(self.service.topics.seal(batch)) {
            if let Some(Wait::Publish { message, .. }) = self.wait_of(call.number) {
                *message = record.key();
                self.publishes.signed.push(Outgoing { call, record, key: None });
            }
        }
    }

    /// A publish that is signed alone, so that its id is known at once, and a retry has the same.
    pub fn publish(
        &mut self,
        tag: Tag,
        name: &str,
        stamp: Option<wire::Stamp>,
        payload: &[u8],
    ) -> Result<Key, Refusal> {
        let (topic, now) = self.admit_publish(name, payload)?;
        let (sent_at, salt) = match stamp {
            Some(stamp) => (self.check_stamp(&topic, stamp)?, stamp.salt),
            None => self.new_stamp(&topic),
        };
        let record = self.service.topics.seal_alone(topic, self.draft(sent_at, salt, payload))?;
        let (message, place) = (record.key(), record.topic().into());
        let wait = Wait::Publish { tag, charge: Charge::at(place), message, key: None };
        let call = self.begin(now, REQUEST_COST + payload.len(), wait)?;
        self.charge(call.number, stamp.map(|_| message), payload.len());
        self.publishes.signed.push(Outgoing { call, record, key: None });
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
            .unwrap_or_else(|refusal| self.refuse(tag, refusal.unsent()));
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
        let key = KeyId::new(&self.user.key, topic.id(), key);
        // Only a new key's stamp is checked, since the clock may have been put right since.
        let time = |now| match stamp {
            Some(stamp) => self.check_stamp(&topic, stamp),
            None => Ok(self.next_time(now, &topic)),
        };
        let known = self.service.keys.claim(key, payload, time)?;
        let draft = self.draft(known.sent_at, key.salt(), payload);
        let record = self.service.topics.seal_alone(topic, draft)?;
        if let Some(copies) = &known.copies {
            self.ready.push_back((tag, published(record.key(), copies)));
            return Ok(());
        }
        let place = record.topic().into();
        let wait =
            Wait::Publish { tag, charge: Charge::at(place), message: record.key(), key: Some(key) };
        let call = self.begin(now, REQUEST_COST + payload.len(), wait)?;
        self.charge(call.number, Some(record.key()), payload.len());
        self.publishes.signed.push(Outgoing { call, record, key: Some((key, known.digest)) });
        Ok(())
    }

    fn admit_publish(&mut self, name: &str, payload: &[u8]) -> Result<(Topic, Instant), Refusal> {
        if payload.len() > MAX_PAYLOAD {
            return Err(too_large());
        }
        self.service.steps.look();
        let now = self.admit()?;
        self.permit(name, Kind::Publish)?;
        if !self.brake.admits(now, self.unanswered()) {
            self.service.totals.api_requests_shed.fetch_add(1, Relaxed);
            return Err(refused(base::Refusal::Backlogged));
        }
        let topic = self.topic(name)?;
        self.user.usage.check_at(clock::wall_clock(), Kind::Publish, topic.id().into())?;
        Ok((topic, now))
    }

    pub fn topic(&self, name: &str) -> Result<Topic, Refusal> {
        self.service.topics.named(name)
    }

    /// A client's stamp is never changed, or a retry would be another message.
    fn check_stamp(&self, topic: &Topic, stamp: wire::Stamp) -> Result<Stamp, Refusal> {
        let (now, shown) = (clock::wall_clock(), &self.service.hub.shown);
        let sent_at = clock::check(Stamp(stamp.sent_at), now, shown.time(now, topic.id()))?;
        shown.note(now, topic.id(), sent_at);
        Ok(sent_at)
    }

    fn next_time(&self, now: Stamp, topic: &Topic) -> Stamp {
        self.service.hub.shown.stamp(self.service.stamper.next(now), topic.id())
    }

    fn new_stamp(&self, topic: &Topic) -> (Stamp, u32) {
        let sent_at = self.next_time(clock::wall_clock(), topic);
        (sent_at, self.service.topics.salt(sent_at))
    }

    fn draft<'a>(&'a self, sent_at: Stamp, salt: u32, payload: &'a [u8]) -> Draft<'a> {
        Draft { origin: self.service.id, sent_at, salt, sender: &self.user.name, payload }
    }
}

pub(super) fn published(message: Key, copies: &[NodeId]) -> Outcome {
    let copies = copies.iter().map(|store| Id(store.0)).collect();
    Outcome::Published(Receipt { id: Id(message.id.0), sent_at: message.sent_at.0, copies })
}
