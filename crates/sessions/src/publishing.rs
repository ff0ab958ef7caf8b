//! A session's publishes: checked, stamped, signed, sealed and handed to the core.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use base::{Batch, Draft, Key, MAX_PAYLOAD, NodeId, Record, Stamp, Topic, TopicId};
use client::wire::{self, Receipt, Tag};
use client::{Code, Id, Refusal, invalid};
use foldhash::HashSet;
use mesh::{Call, Command};
use users::Kind;

use super::charges::Charge;
use super::key_log::Outgoing;
use super::key_table::KeyId;
use super::session::{Outcome, REQUEST_COST, Session, Wait};
use super::{Service, clock, refused, too_large};

const MAX_KEY: usize = 255;
/// A session remembers of so many topics that its client is behind.
const MAX_BEHIND: usize = 256;

/// Who chooses a message's time.
#[derive(Clone, Copy)]
pub enum Time {
    Node,
    Stamp(wire::Stamp),
    /// No try has stored it, so its client can still choose again.
    FirstTry(wire::Stamp),
}

impl Time {
    /// A stamp that is not called a first try may have come before, in an earlier run too.
    fn kind(self) -> fn(Record) -> Command {
        match self {
            Self::Node => Command::Publish,
            Self::Stamp(_) => Command::Retry,
            Self::FirstTry(_) => Command::PublishInTurn,
        }
    }
}

/// Those that wait for the session's flush.
#[derive(Default)]
pub(super) struct Publishes {
    unsigned: Option<Unsigned>,
    signed: Vec<Outgoing>,
    /// Each publish that waits for the disk has a clone. Later ones must not overtake it.
    behind_disk: Arc<()>,
    /// A first try was refused for its stamp there. So are those behind it, until it comes again.
    behind: HashSet<TopicId>,
}

/// They will share a signature.
#[derive(Default)]
struct Unsigned {
    batch: Batch,
    calls: Vec<Call>,
}

impl Publishes {
    /// A client's stamp is never changed, or a retry would be another message.
    fn time(
        &mut self,
        service: &Service,
        now: Stamp,
        topic: TopicId,
        time: Time,
    ) -> Result<Stamp, Refusal> {
        let shown = &service.hub.shown;
        let (Time::Stamp(stamp) | Time::FirstTry(stamp)) = time else {
            return Ok(shown.stamp(service.stamper.next(now), topic));
        };
        let latest = shown.time(now, topic);
        let sent_at = clock::check(Stamp(stamp.sent_at), now, latest)?;
        if matches!(time, Time::Stamp(_)) {
            self.behind.remove(&topic);
        } else if self.behind.contains(&topic) || shown.has_receipt_from(now, topic, sent_at) {
            if self.behind.len() == MAX_BEHIND {
                self.behind.clear();
            }
            self.behind.insert(topic);
            let message =
                "this stamp may lie before an acknowledged message; stamp after the topic's time";
            return Err(invalid(message).with_topic_time(latest.0));
        }
        shown.note(now, topic, sent_at);
        Ok(sent_at)
    }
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
        let sent_at =
            self.publishes.time(&self.service, clock::wall_clock(), topic.id(), Time::Node)?;
        let salt = self.service.topics.salt(sent_at);
        let wait = awaited(tag, topic.id(), Key::MIN, None);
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
                self.publishes.signed.push(Outgoing {
                    call,
                    record,
                    key: None,
                    kind: Command::Publish,
                });
            }
        }
    }

    /// A publish that is signed alone, so that its id is known at once, and a retry has the same.
    pub fn publish(
        &mut self,
        tag: Tag,
        name: &str,
        time: Time,
        payload: &[u8],
    ) -> Result<Key, Refusal> {
        let (topic, now) = self.admit_publish(name, payload)?;
        let sent_at = self.publishes.time(&self.service, clock::wall_clock(), topic.id(), time)?;
        let salt = match time {
            Time::Stamp(stamp) | Time::FirstTry(stamp) => stamp.salt,
            Time::Node => self.service.topics.salt(sent_at),
        };
        let record = self.service.topics.seal_alone(topic, self.draft(sent_at, salt, payload))?;
        let message = record.key();
        let wait = awaited(tag, record.topic(), message, None);
        let call = self.begin(now, REQUEST_COST + payload.len(), wait)?;
        self.charge(call.number, (!matches!(time, Time::Node)).then_some(message), payload.len());
        self.publishes.signed.push(Outgoing { call, record, key: None, kind: time.kind() });
        Ok(message)
    }

    /// A publish that is the same message as any other with this user, topic and `key`.
    /// If the key is new, `time` counts.
    pub fn publish_once(&mut self, tag: Tag, topic: &str, key: &[u8], time: Time, payload: &[u8]) {
        self.publish_with_key(tag, topic, key, time, payload)
            .unwrap_or_else(|refusal| self.refuse(tag, refusal.unsent()));
    }

    fn publish_with_key(
        &mut self,
        tag: Tag,
        name: &str,
        key: &[u8],
        time: Time,
        payload: &[u8],
    ) -> Result<(), Refusal> {
        if !(1..=MAX_KEY).contains(&key.len()) {
            return Err(invalid(format!("an idempotency key is 1 to {MAX_KEY} bytes")));
        }
        let (topic, now) = self.admit_publish(name, payload)?;
        let key = KeyId::new(&self.user.key, topic.id(), key);
        let mut kind: fn(Record) -> Command = Command::Retry;
        // Only a new key's stamp is checked, since the clock may have been put right since.
        let time = |now| {
            kind = time.kind();
            self.publishes.time(&self.service, now, topic.id(), time)
        };
        let known = self.service.keys.claim(key, payload, time)?;
        let draft = self.draft(known.sent_at, key.salt(), payload);
        let record = self.service.topics.seal_alone(topic, draft)?;
        if let Some(copies) = &known.copies {
            self.ready.push_back((tag, published(record.key(), copies)));
            return Ok(());
        }
        let wait = awaited(tag, record.topic(), record.key(), Some(key));
        let call = self.begin(now, REQUEST_COST + payload.len(), wait)?;
        self.charge(call.number, Some(record.key()), payload.len());
        self.publishes.signed.push(Outgoing { call, record, key: Some((key, known.digest)), kind });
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

    fn draft<'a>(&'a self, sent_at: Stamp, salt: u32, payload: &'a [u8]) -> Draft<'a> {
        Draft { origin: self.service.id, sent_at, salt, sender: &self.user.name, payload }
    }
}

fn awaited(tag: Tag, topic: TopicId, message: Key, key: Option<KeyId>) -> Wait {
    Wait::Publish { tag, topic, charge: Charge::at(topic.into()), message, key }
}

pub(super) fn published(message: Key, copies: &[NodeId]) -> Outcome {
    let copies = copies.iter().map(|store| Id(store.0)).collect();
    Outcome::Published(Receipt { id: Id(message.id.0), sent_at: message.sent_at.0, copies })
}
