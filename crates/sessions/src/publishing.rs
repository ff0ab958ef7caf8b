//! A session's publishes: checked, stamped, signed, sealed and handed to the core.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use base::{Batch, Draft, Key, MAX_PAYLOAD, NodeId, Now, Stamp, Topic, TopicId};
use client::wire::{self, Receipt, Tag};
use client::{Code, Id, Refusal, invalid};
use foldhash::fast::FixedState;
use foldhash::{HashMap, HashSet};
use mesh::Call;
use users::Kind;

use super::charges::Charge;
use super::key_log::Outgoing;
use super::key_table::KeyId;
use super::producers::{Check, Number};
use super::session::{Outcome, REQUEST_COST, Session, Wait};
use super::{Service, clock, refused, too_large};

const MAX_KEY: usize = 255;
/// What is left of a request's time beside its publish.
const SEARCH_PATIENCE: Duration = Duration::from_millis(1500);
/// A session remembers so many topics, for each of its checks of first tries.
const MAX_TOPICS: usize = 256;

/// Who chooses a message's time.
#[derive(Clone, Copy)]
pub enum Time {
    Node,
    /// The node, for a retry with a key whose first try went to this [run](wire::RUN).
    Retry(u64),
    Stamp(wire::Stamp),
    /// No try has stored it, so its client can still choose again.
    FirstTry(wire::Stamp),
    /// The node, once for all its tries.
    Numbered(wire::Sequence),
}

/// What a try is sealed and sent with.
#[derive(Clone, Copy)]
struct Dating {
    sent_at: Stamp,
    salt: u32,
    number: Option<Number>,
    was_tried: bool,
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
    /// The time of the latest that has been acknowledged in each topic.
    receipts: HashMap<TopicId, Stamp>,
    /// That of the latest which was refused. It may come again as a first try, and keeps its place then.
    refused: Stamp,
}

/// They will share a signature.
#[derive(Default)]
struct Unsigned {
    batch: Batch,
    calls: Vec<Call>,
}

impl Publishes {
    pub(super) fn on_acknowledged(&mut self, topic: TopicId, sent_at: Stamp) {
        if self.receipts.len() == 2 * MAX_TOPICS {
            let mut times = Vec::from_iter(self.receipts.values().copied());
            let middle = *times.select_nth_unstable(MAX_TOPICS).1;
            self.receipts.retain(|_, it| *it > middle);
        }
        let latest = self.receipts.entry(topic).or_default();
        *latest = sent_at.max(*latest);
    }

    pub(super) fn on_refused(&mut self, sent_at: Stamp) {
        self.refused = self.refused.max(sent_at);
    }

    fn date(
        &mut self,
        (service, user): (&Service, &str),
        now: Now,
        content @ (topic, key, payload): (TopicId, Option<KeyId>, &[u8]),
        time: Time,
    ) -> Result<Dating, Refusal> {
        let (sent_at, salt, number, was_tried) = match time {
            Time::Node => {
                let sent_at = service.stamp(now.wall, topic);
                (sent_at, service.topics.salt(sent_at), None, false)
            }
            Time::Retry(first_run) => {
                service.keys.vouch(now, first_run)?;
                return self.date((service, user), now, content, Time::Node);
            }
            Time::FirstTry(stamp) => {
                let sent_at = self.check(service, now.wall, topic, stamp, true)?;
                (sent_at, stamp.salt, None, false)
            }
            Time::Stamp(stamp) => {
                let sent_at = self.check(service, now.wall, topic, stamp, false)?;
                (sent_at, stamp.salt, None, service.hub.shown.is_from_earlier_run(topic, sent_at))
            }
            Time::Numbered(sequence) => {
                let number = Number::new(user, &sequence);
                let time = |after: Stamp| service.stamp(now.wall, topic).max(Stamp(after.0 + 1));
                let claim = service.keys.claim_number(
                    now,
                    (number, &sequence, Check::new(topic, key, payload)),
                    time,
                )?;
                (claim.sent_at, number.salt(), Some(number), claim.is_retry)
            }
        };
        Ok(Dating { sent_at, salt, number, was_tried })
    }

    /// A client's stamp is never changed, or a retry would be another message.
    fn check(
        &mut self,
        service: &Service,
        now: Stamp,
        topic: TopicId,
        stamp: wire::Stamp,
        is_first_try: bool,
    ) -> Result<Stamp, Refusal> {
        let shown = &service.hub.shown;
        let latest = shown.time(now, topic);
        let sent_at = clock::check(Stamp(stamp.sent_at), now, latest)?;
        let receipt = self.receipts.get(&topic).filter(|it| **it - now <= clock::MAX_AHEAD);
        let is_early = sent_at > self.refused && receipt > Some(&sent_at);
        if !is_first_try {
            self.behind.remove(&topic);
        } else if is_early
            || self.behind.contains(&topic)
            || shown.has_receipt_from(now, topic, sent_at)
        {
            if self.behind.len() == MAX_TOPICS {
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

impl Service {
    /// See [`wire::RUN`].
    pub fn own_run(&self) -> u64 {
        self.keys.runs.own()
    }

    /// The time for a new message.
    fn stamp(&self, now: Stamp, topic: TopicId) -> Stamp {
        self.hub.shown.stamp(self.stamper.next(now), topic)
    }
}

impl Session {
    /// A time for a client to stamp a message with, so that it can save that before the first try.
    pub fn stamp(&self, name: &str) -> Result<Stamp, Refusal> {
        self.permit(name, Kind::Publish)?;
        Ok(self.service.stamp(clock::wall_clock(), self.topic(name)?.id()))
    }

    /// A publish with no stamp. Nothing can repeat it, so its id may depend on its batch.
    pub(super) fn publish_in_batch(
        &mut self,
        tag: Tag,
        name: &str,
        payload: &[u8],
    ) -> Result<(), Refusal> {
        let (topic, now) = self.admit_publish(name, payload)?;
        let sent_at = self.service.stamp(clock::wall_clock(), topic.id());
        let salt = self.service.topics.salt(sent_at);
        let wait = awaited(tag, topic.id(), Key::MIN, None, None);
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
        if signed.is_empty() {
            return;
        }
        signed.sort_unstable_by_key(|it| it.call.number);
        let first_saved = signed.iter().position(Outgoing::needs_disk).unwrap_or(signed.len());
        let (keys, sender) = (&self.service.keys, FixedState::default().hash_one(&self.user.key));
        let unsaved = signed[..first_saved].iter().map(|it| it.record.topic());
        let first_held = keys.behind_disk.first_held(sender, unsaved).unwrap_or(first_saved);
        let free = Arc::get_mut(behind_disk).map_or(0, |_| first_held);
        if free > 0 {
            self.service.switch.submit(signed.drain(..free).map(Outgoing::command));
        }
        let queued = signed.drain(..).map(|it| {
            let place = keys.behind_disk.enter((sender, it.record.topic()), behind_disk.clone());
            (it.call, keys.publish(it, place))
        });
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
                    is_numbered: false,
                    was_tried: false,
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
        self.publish_alone(tag, name, time, payload).inspect_err(|it| self.on_unsent(time, it))
    }

    fn on_unsent(&mut self, time: Time, refusal: &Refusal) {
        if let (Time::FirstTry(stamp), true) = (time, refusal.code.is_temporary()) {
            self.publishes.on_refused(Stamp(stamp.sent_at));
        }
    }

    fn publish_alone(
        &mut self,
        tag: Tag,
        name: &str,
        time: Time,
        payload: &[u8],
    ) -> Result<Key, Refusal> {
        let (topic, now) = self.admit_publish(name, payload)?;
        let (topic_id, cost) = (topic.id(), REQUEST_COST + payload.len());
        // One that has no room must get no time, or those that follow it would be sent first.
        let call = self.begin(now, cost, awaited(tag, topic_id, Key::MIN, None, None))?;
        let sender = (&*self.service, &*self.user.key);
        let sealed = self
            .publishes
            .date(sender, clock::now(), (topic_id, None, payload), time)
            .and_then(|it| {
                Ok((
                    it,
                    self.service
                        .topics
                        .seal_alone(topic, self.draft(it.sent_at, it.salt, payload))?,
                ))
            });
        let (Dating { number, was_tried, .. }, record) =
            sealed.inspect_err(|_| _ = self.finish(call.number))?;
        let message = record.key();
        *self.wait_of(call.number).expect("it has just begun") =
            awaited(tag, topic_id, message, None, number);
        let repeatable = (!matches!(time, Time::Node)).then_some(message);
        let was_tried = self.charge(call.number, repeatable, payload.len()) || was_tried;
        let is_numbered = number.is_some();
        self.publishes.signed.push(Outgoing { call, record, key: None, is_numbered, was_tried });
        Ok(message)
    }

    /// A publish that is the same message as any other with this user, topic and `key`.
    /// If the key is new, `time` counts.
    pub fn publish_once(&mut self, tag: Tag, topic: &str, key: &[u8], time: Time, payload: &[u8]) {
        if let Err(refusal) = self.publish_with_key(tag, topic, key, time, payload) {
            self.on_unsent(time, &refusal);
            self.refuse(tag, refusal.unsent());
        }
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
        let (mut number, mut was_tried) = (None, false);
        let service = self.service.clone();
        // Only a new key's stamp is checked, since the clock may have been put right since.
        let time = |now| {
            if let Time::Node = time
                && let Some(sent_at) = self.time_before_loss(&topic, key, payload)?
            {
                was_tried = true;
                return Ok(sent_at);
            }
            let dating = self.publishes.date(
                (&self.service, &self.user.key),
                now,
                (topic.id(), Some(key), payload),
                time,
            )?;
            (number, was_tried) = (dating.number, dating.was_tried);
            Ok(dating.sent_at)
        };
        let known = service.keys.claim(key, payload, time)?;
        let draft = self.draft(known.sent_at, key.salt(), payload);
        let record = self.service.topics.seal_alone(topic, draft)?;
        if let Some(copies) = &known.copies {
            self.ready.push_back((tag, published(record.key(), copies)));
            return Ok(());
        }
        let wait = awaited(tag, record.topic(), record.key(), Some(key), number);
        let call = self.begin(now, REQUEST_COST + payload.len(), wait)?;
        self.charge(call.number, Some(record.key()), payload.len());
        self.publishes.signed.push(Outgoing {
            call,
            record,
            key: Some((key, known.digest)),
            is_numbered: number.is_some(),
            was_tried: was_tried || known.has_left,
        });
        Ok(())
    }

    /// The time of the message that `key` has named, if that is stored and the key was lost.
    fn time_before_loss(
        &self,
        topic: &Topic,
        key: KeyId,
        payload: &[u8],
    ) -> Result<Option<Stamp>, Refusal> {
        let is_named = |it: &Key| {
            let draft = self.draft(it.sent_at, key.salt(), payload);
            self.service
                .topics
                .seal_alone(topic.clone(), draft)
                .is_ok_and(|record| record.key() == *it)
        };
        let sent = self.service.sent_before_loss(topic, &self.user.name, payload)?;
        Ok(sent.into_iter().find(is_named).map(|it| it.sent_at))
    }

    /// Spares a publish with a key its refusal while the node searches the topic for lost ones, if that is quick.
    pub async fn await_keys(&self, name: &str) {
        if self.permit(name, Kind::Publish).is_ok()
            && let Ok(topic) = self.topic(name)
        {
            _ = tokio::time::timeout(SEARCH_PATIENCE, self.service.await_search(&topic)).await;
        }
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

fn awaited(
    tag: Tag,
    topic: TopicId,
    message: Key,
    key: Option<KeyId>,
    number: Option<Number>,
) -> Wait {
    Wait::Publish { tag, topic, charge: Charge::at(topic.into()), message, key, number }
}

pub(super) fn published(message: Key, copies: &[NodeId]) -> Outcome {
    let copies = copies.iter().map(|store| Id(store.0)).collect();
    Outcome::Published(Receipt { id: Id(message.id.0), sent_at: message.sent_at.0, copies })
}
