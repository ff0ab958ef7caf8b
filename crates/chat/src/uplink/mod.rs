//! Carries the driver's publishes, reads and streams to the core, and charges users for them.

mod reads;
mod reserve;

use std::collections::{BTreeMap, HashSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use base::Refusal::{BadClock, MaybeStored, WrongTime};
use base::{Instant, Key, MAX_PAYLOAD, Map, NodeId, Record, Stamp, Topic};
use bytes::Bytes;
use client::Refusal;
use mesh::{Command, Cursor, Notice, Reply, Start};
use rooms::{AccountId, Extent, Network, RoomId, Subject, Ticket};
use sessions::{MESSAGE_OVERHEAD, refused, size};
use users::{Kind, RingPosition, User};

use crate::host::{Driver, Host, Letter};
use reads::Reads;
use reserve::Reserves;

const MAX_PAGE_BYTES: usize = 512 << 10;
/// The number of the call for the membership. Tickets start above it.
const MEMBERSHIP: u64 = 0;
/// That of the read which tells the retention, and how often it is made. No user pays for it.
const PROBE: u64 = mesh::Call::INNER - 1;
const PROBE_INTERVAL: Duration = Duration::from_secs(20);

pub struct Uplink {
    host: Rc<dyn Host>,
    /// By the numbers of their tickets.
    calls: Map<u64, (Ticket, RingPosition, Work)>,
    /// They leave once the times of their first tries are on the disk.
    publishes: Vec<(u64, Sender, Outgoing)>,
    /// By a payer's key, and whether a call has begun them.
    reads: Reads<(Option<String>, bool), Subject, Command>,
    /// The streams that have been ended, while what they had brought still waits.
    cut: HashSet<u64>,
    /// Why streams are held up, by their rooms and numbers.
    interrupted: BTreeMap<(RoomId, u64), base::Refusal>,
    /// The rooms for which that has changed.
    pub changed: Vec<RoomId>,
    reserves: Reserves,
    retention: Duration,
    probed: Instant,
}

/// The account that a record is published for. In a room, each has a line of its own, so none waits for another.
#[derive(Clone, Copy)]
struct Sender(u64);

impl Sender {
    /// Its number is no user's.
    fn of(account: AccountId) -> Self {
        Self(account.0.prefix() | 1 << 63)
    }

    /// Nor is its name.
    fn name(self) -> String {
        format!("#{:x}", self.0)
    }
}

enum Outgoing {
    Sealed(Record),
    /// It will share a signature with others.
    Draft(Topic, String, Stamp, Bytes),
}

enum Work {
    /// With the time that it gets, and what to send if the keepers refuse that.
    Publish(Charge, Stamp, Option<(Sender, Box<Record>)>),
    /// With the cursor that it is to reach.
    Read(Option<Box<Cursor>>),
    Follow,
}

/// What a user pays for a publish that is under way.
pub struct Charge {
    payer: Arc<User>,
    place: RingPosition,
    bytes: usize,
    may_be_kept: bool,
}

impl Charge {
    pub fn new(
        payer: Arc<User>,
        place: RingPosition,
        payload: &[u8],
        now: Stamp,
    ) -> Result<Self, Refusal> {
        check(&payer, Kind::Publish, place, now)?;
        Ok(Self::unchecked(payer, place, payload, now))
    }

    fn unchecked(payer: Arc<User>, place: RingPosition, payload: &[u8], now: Stamp) -> Self {
        let bytes = MESSAGE_OVERHEAD + payload.len();
        payer.usage.add(Kind::Publish, bytes);
        payer.usage.add_at(now, Kind::Publish, place, bytes as i64);
        Self { payer, place, bytes, may_be_kept: false }
    }

    pub fn on_try(&mut self, may_be_kept: bool) {
        self.may_be_kept |= may_be_kept;
        self.payer.usage.add_request(self.bytes);
    }

    /// Gives back what no store can hold.
    pub fn on_refusal(&self, reason: base::Refusal, now: Stamp) -> Refusal {
        let (usage, bytes) = (&self.payer.usage, self.bytes);
        if !self.may_be_kept {
            usage.refund(bytes);
            usage.add_at(now, Kind::Publish, self.place, -(bytes as i64));
        }
        refused(reason)
    }
}

impl Uplink {
    pub fn new(host: Rc<dyn Host>) -> Self {
        let (calls, publishes, interrupted, changed) = Default::default();
        let (retention, probed) = (mesh::RETENTION, host.clock().instant());
        Self {
            host,
            calls,
            publishes,
            reads: Reads::new(),
            cut: HashSet::new(),
            interrupted,
            changed,
            reserves: Reserves::default(),
            retention,
            probed,
        }
    }

    /// Streams do not tell when stores shorten the retention, so this reads an empty topic for all of them.
    fn probe(&mut self, network: &Network) {
        if !self.calls.is_empty() && self.host.clock().since(self.probed) >= PROBE_INTERVAL {
            self.probed = self.host.clock().instant();
            let topic = network.topic(&("retention", network.node));
            let (start, limit, max_bytes) = (Start::After(cursor(None, &topic)), 1, MAX_PAGE_BYTES);
            self.submit(PROBE, Command::History { topic, start, limit, max_bytes, partial: false });
        }
    }

    pub fn ask_for_membership(&self) {
        self.submit(MEMBERSHIP, Command::Membership);
    }

    /// Returns the time that it gets. It leaves with the next [`release`](Self::release).
    /// A retry `is_stored` if the node has had an earlier try acknowledged, or has read one.
    pub fn publish(
        &mut self,
        ticket: Ticket,
        (account, payer): (AccountId, Arc<User>),
        topic: Topic,
        payload: Bytes,
        first_try: Option<Stamp>,
        is_stored: bool,
    ) -> Result<Stamp, Refusal> {
        let payload = first_try.map(|at| rooms::Message::redate(&payload, at)).unwrap_or(payload);
        let (now, place) = (self.host.clock().wall(), topic.id().into());
        let own = self.host.stamp(now);
        let sent_at = ticket.room().map_or(own, |room| self.host.after_shown(room, own));
        let sender = Sender::of(account);
        let name = sender.name();
        let seal = |sent_at| {
            self.host.seal(Letter { topic: &topic, sender: &name, sent_at, payload: &payload })
        };
        // A copy with an earlier time would date the message back. Keepers take a time that they have
        // taken before, or that is only a little ahead. Of any other, only they can say which clock was wrong.
        let most = mesh::MAX_AHEAD + if is_stored { mesh::MAX_BEHIND } else { Default::default() };
        let fallback =
            (first_try > Some(own + most)).then(|| seal(sent_at).map(|it| (sender, Box::new(it))));
        let fallback = fallback.transpose()?;
        let outgoing = match first_try {
            None if payload.len() <= MAX_PAYLOAD => {
                Outgoing::Draft(topic, name, sent_at, payload.clone())
            }
            _ => Outgoing::Sealed(seal(sent_at.max(first_try.unwrap_or_default()))?),
        };
        let bytes = MESSAGE_OVERHEAD + payload.len();
        self.admit(ticket, std::slice::from_ref(&payer), Kind::Publish, place, bytes)?;
        let charge = Charge::unchecked(payer, place, &payload, now);
        self.publishes.push((ticket.number, sender, outgoing));
        let sent_at = first_try.unwrap_or(sent_at);
        let work = Work::Publish(charge, sent_at, fallback);
        self.calls.insert(ticket.number, (ticket, place, work));
        Ok(sent_at)
    }

    /// A room is read for as long as any of its readers may read. Past their quota, a backup draws so many `bytes`
    /// from their reserve.
    fn admit(
        &mut self,
        ticket: Ticket,
        payers: &[Arc<User>],
        kind: Kind,
        place: RingPosition,
        bytes: usize,
    ) -> Result<(), Refusal> {
        let now = self.host.clock().now();
        let mut verdicts = payers.iter().map(|payer| check(payer, kind, place, now.wall));
        match verdicts.clone().find(Result::is_ok).or_else(|| verdicts.next()) {
            Some(Err(refusal)) if !self.reserves.draw(ticket, payers, kind, bytes, now.instant) => {
                Err(refusal)
            }
            _ => Ok(()),
        }
    }

    pub fn release(&mut self) {
        let drafts = self.publishes.iter().filter_map(|(.., it)| match it {
            Outgoing::Draft(topic, sender, sent_at, payload) => {
                Some(Letter { topic, sender, sent_at: *sent_at, payload })
            }
            Outgoing::Sealed(_) => None,
        });
        let mut sealed = self.host.seal_all(drafts.collect()).into_iter();
        for (number, sender, outgoing) in std::mem::take(&mut self.publishes) {
            let record = match outgoing {
                Outgoing::Sealed(record) => record,
                Outgoing::Draft(..) => sealed.next().expect("each draft has its record"),
            };
            self.submit(number, Command::PublishAs(sender.0, record));
        }
    }

    pub fn read(
        &mut self,
        ticket: Ticket,
        readers: &[Arc<User>],
        topic: Topic,
        (after, until): (Option<&str>, Option<&str>),
        extent: Extent,
    ) -> Result<(), Refusal> {
        let until = until.and_then(|it| Cursor::decode(it, topic.id()).ok()).map(Box::new);
        let (place, after) = (topic.id().into(), Start::After(cursor(after, &topic)));
        let start = if extent == Extent::Last { Start::Latest } else { after };
        self.admit(ticket, readers, Kind::Read, place, 0)?;
        let (limit, max_bytes) =
            (if extent == Extent::All { mesh::MAX_PAGE } else { 1 }, MAX_PAGE_BYTES);
        let party = (readers.first().map(|it| it.key.clone()), ticket.has_caller());
        let read = Command::History { topic, start, limit, max_bytes, partial: false };
        self.reads.add(ticket.number, party, ticket.subject(), read);
        self.calls.insert(ticket.number, (ticket, place, Work::Read(until)));
        self.start_reads();
        Ok(())
    }

    /// The account's user has come, so what the node has yet to read for them goes ahead.
    pub fn hasten(&mut self, driver: &Driver, account: AccountId) {
        if self.reads.want(Subject::Account(account)) {
            let rooms = driver.account(account).into_iter().flat_map(|it| it.rooms.keys());
            for room in rooms.filter(|it| !driver.has_read(**it)) {
                self.reads.want(Subject::Room(*room));
            }
        }
    }

    pub fn follow(
        &mut self,
        ticket: Ticket,
        readers: &[Arc<User>],
        topic: Topic,
        after: &str,
    ) -> Result<(), Refusal> {
        let (place, after) = (topic.id().into(), Some(cursor(Some(after), &topic)));
        self.admit(ticket, readers, Kind::Read, place, 0)?;
        self.submit(ticket.number, Command::Subscribe { topic, after });
        self.calls.insert(ticket.number, (ticket, place, Work::Follow));
        Ok(())
    }

    pub fn hold_up(&self, room: RoomId) -> Option<base::Refusal> {
        self.interrupted.range((room, 0)..=(room, u64::MAX)).next().map(|(_, reason)| *reason)
    }

    pub fn unfollow(&mut self, ticket: Ticket) {
        self.interrupt(ticket, None);
        if self.calls.swap_remove(&ticket.number).is_some() && !self.cut.remove(&ticket.number) {
            self.submit(ticket.number, Command::Unsubscribe);
        }
    }

    /// Ends a stream, of which the driver has yet to hear.
    pub fn cut(&mut self, number: u64) {
        self.cut.insert(number);
        self.submit(number, Command::Unsubscribe);
    }

    pub fn is_cut(&self, number: u64) -> bool {
        self.cut.contains(&number)
    }

    pub fn end_cut(&mut self, driver: &mut Driver, number: u64) {
        if let Some(ticket) = self.ticket(number) {
            self.unfollow(ticket);
            driver.on_overrun(ticket);
        }
    }

    pub fn ticket(&self, number: u64) -> Option<Ticket> {
        self.calls.get(&number).map(|(ticket, ..)| *ticket)
    }

    /// Passes the core's reply to the driver. `readers` are those of its ticket.
    pub fn on_reply(
        &mut self,
        driver: &mut Driver,
        number: u64,
        readers: &[Arc<User>],
        reply: Reply,
    ) {
        if let Reply::Membership(membership) = reply {
            let network =
                Network { retention: self.retention, ..network(self.host.id(), *membership) };
            self.probe(&network);
            return driver.set_network(network);
        }
        if let (PROBE, Reply::Page(Ok(page))) = (number, &reply) {
            self.retention = page.retention().unwrap_or(self.retention);
        }
        let now = self.host.clock().wall();
        let Some(&mut (ticket, place, ref mut work)) = self.calls.get_mut(&number) else { return };
        match (reply, work) {
            (Reply::Tried { may_be_kept }, Work::Publish(charge, ..)) => {
                return charge.on_try(may_be_kept);
            }
            (
                Reply::Published(Err(WrongTime | MaybeStored | BadClock)),
                Work::Publish(_, sent_at, fallback @ Some(_)),
            ) => {
                let (sender, record) = fallback.take().expect("it has just matched");
                *sent_at = record.sent_at();
                return self.submit(number, Command::PublishAs(sender.0, *record));
            }
            (Reply::Published(result), Work::Publish(charge, sent_at, _)) => {
                let result = result.map(|_| *sent_at).map_err(|it| charge.on_refusal(it, now));
                driver.on_published(ticket, result);
            }
            (Reply::Page(page), Work::Read(until)) => {
                let until = until.take();
                let page = page.map_err(refused).map(|page| {
                    let bytes = MESSAGE_OVERHEAD + page.messages.iter().map(size).sum::<usize>();
                    _ = self.admit(ticket, readers, Kind::Read, place, bytes);
                    for reader in readers {
                        reader.usage.add_shared(bytes, readers.len());
                        reader.usage.add_at(now, Kind::Read, place, (bytes / readers.len()) as i64);
                    }
                    let (newer, more, retention) =
                        (page.newer.encode(), page.more, page.retention());
                    rooms::Page {
                        messages: page.messages,
                        newer,
                        more,
                        has_reached: until.as_ref().is_some_and(|it| page.newer.has_reached(it)),
                        expired: page.expired,
                        retention,
                    }
                });
                driver.on_page(ticket, page);
                self.reads.end(number);
                self.start_reads();
            }
            (Reply::Event(event), Work::Follow) => {
                let bytes = size(&event.message);
                if self.admit(ticket, readers, Kind::Read, place, bytes).is_ok() {
                    readers.iter().for_each(|it| it.usage.add_shared(bytes, readers.len()));
                    return driver.on_event(ticket, Some(event.message), event.cursor.encode());
                }
                self.unfollow(ticket);
                driver.on_stream_end(ticket);
            }
            (Reply::Subscribed(Ok(cursor)), Work::Follow) => {
                return driver.on_event(ticket, None, cursor.encode());
            }
            (Reply::Subscribed(Err(reason)), Work::Follow) => {
                self.unfollow(ticket);
                driver.on_stream_refused(ticket, refused(reason));
            }
            (Reply::Notice(Notice::Interrupted(reason)), _) if !driver.is_of_old_topic(ticket) => {
                return self.interrupt(ticket, Some(reason));
            }
            (Reply::Notice(Notice::Expired), _) => return driver.on_expired(ticket),
            (Reply::Notice(Notice::Live), _) => return self.interrupt(ticket, None),
            _ => return,
        }
        self.calls.swap_remove(&number);
    }

    fn interrupt(&mut self, ticket: Ticket, reason: Option<base::Refusal>) {
        let Some(room) = ticket.room() else { return };
        let before = match reason {
            Some(reason) => self.interrupted.insert((room, ticket.number), reason),
            None => self.interrupted.remove(&(room, ticket.number)),
        };
        self.changed.extend((before != reason).then_some(room));
    }

    fn start_reads(&mut self) {
        while let Some((number, read)) = self.reads.start_next() {
            self.submit(number, read);
        }
    }

    fn submit(&self, number: u64, command: Command) {
        self.host.submit(number, command);
    }
}

impl Drop for Uplink {
    fn drop(&mut self) {
        let streams = self.calls.iter().filter(|(_, (.., work))| matches!(work, Work::Follow));
        streams.for_each(|(number, _)| self.submit(*number, Command::Unsubscribe));
    }
}

pub fn network(node: NodeId, membership: mesh::Membership) -> Network {
    let mesh::Membership { charter, credential, directory } = membership;
    Network { node, charter, credential, directory, retention: mesh::RETENTION }
}

fn check(
    User { usage, .. }: &User,
    kind: Kind,
    place: RingPosition,
    now: Stamp,
) -> Result<(), Refusal> {
    usage.check(kind).and_then(|()| usage.check_at(now, kind, place))
}

/// One that cannot be read costs only a read from the start.
fn cursor(text: Option<&str>, topic: &Topic) -> Cursor {
    let saved = text.and_then(|text| Cursor::decode(text, topic.id()).ok());
    saved.unwrap_or_else(|| Cursor::at(topic.id(), Key::MIN))
}
