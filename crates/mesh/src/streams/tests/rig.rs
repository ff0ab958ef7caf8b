//! The streams of five keepers, a relay and a reader, with nothing else of a node.
//!
//! Frames arrive at once. The reader is linked to the relay alone, and link `n + 1` leads to node `n`.

use std::time::Duration;

use base::{
    Draft, GROUP, Identity, Instant, Key, NodeId, Now, Record, Refusal, Set, Stamp, Topic, TopicId,
};
use membership::mint::{self, Mint};
use membership::{Group, View};
use store::{Append, MemoryDisk, Store};

use crate::api::{Call, Command, Event, Reply};
use crate::client::{Answer, Reader};
use crate::link::Family;
use crate::machine::LinkId;
use crate::streams::Streams;
use crate::streams::host::{Action, Host, Log};
use crate::streams::room::Room;
use crate::wire::frame::Frame;

pub const RELAY: usize = GROUP;
pub const READER: usize = GROUP + 1;
pub const CALL: Call = Call { session: 1, number: 1 };
const TICK: Duration = Duration::from_millis(500);

pub struct Rig {
    pub nodes: Vec<(Streams, Node)>,
    pub topic: Topic,
    /// Every frame so far, with its sender and receiver.
    pub frames: Vec<(usize, usize, Frame)>,
    pub events: Vec<Event>,
    /// The reads of history that were asked for. None is answered, but by [`Self::answer`].
    pub reads: usize,
    /// The last one's.
    pub ticket: u64,
    /// All but the events.
    pub replies: Vec<Reply>,
    /// Changes what the relay sends to the reader.
    pub tamper: Box<dyn FnMut(&mut Frame)>,
}

pub struct Node {
    place: usize,
    identity: Identity,
    ids: Vec<NodeId>,
    group: Group,
    cell_stores: Set<NodeId>,
    now: Now,
    rng: fastrand::Rng,
    log: Store,
    /// A node that it has no link to.
    pub unlinked: Option<usize>,
    pub is_catching_up: bool,
    pub room: Room,
    pub reserved: u64,
    pub earned: u64,
    pub owed: u64,
}

pub fn link(node: usize) -> LinkId {
    LinkId(node as u64 + 1)
}

impl Rig {
    pub fn subscribed() -> Self {
        let mut rig = Self::new();
        rig.subscribe();
        rig
    }

    /// The keepers come first, in the order in which they are wanted as the root.
    pub fn new() -> Self {
        let (mut mint, topic) = (Mint::new("test", 1, GROUP), Topic::new("t").unwrap());
        let mut keys: Vec<_> = (0..=READER).map(|n| mint::identity(1, "node", n)).collect();
        let address = |n| ([10, 0, 0, n], 1).into();
        let stores = (1..).zip(&keys[..GROUP]);
        let stores: Vec<_> =
            stores.map(|(n, it)| (it, mint.credential(&it.id()), address(n))).collect();
        let group = mint::provision(mint.charter(), stores).group(topic.id().prefix()).clone();
        keys[..GROUP].sort_by_key(|key| group.keepers.iter().position(|id| *id == key.id()));
        keys[..3].rotate_left(usize::from(topic.id().0[15]) % 3);
        let ids: Vec<_> = keys.iter().map(Identity::id).collect();
        let now = Now { instant: Instant(0), wall: Stamp(1 << 50) };
        let node = |(place, identity)| {
            let log = Store::open(MemoryDisk::new(), <_>::default(), now.wall).unwrap();
            let (ids, group, rng) = (ids.clone(), group.clone(), fastrand::Rng::with_seed(1));
            let (unlinked, reserved, earned, owed) = Default::default();
            // As on a node that has read a page. Any other reads one to learn it.
            let mut streams = Streams::default();
            streams.followers.retention = Some(crate::api::RETENTION);
            (
                streams,
                Node {
                    place,
                    identity,
                    ids,
                    group,
                    cell_stores: Set::default(),
                    now,
                    rng,
                    log,
                    unlinked,
                    is_catching_up: false,
                    room: Room::USUAL,
                    reserved,
                    earned,
                    owed,
                },
            )
        };
        let nodes = keys.into_iter().enumerate().map(node).collect();
        let (frames, events, tamper) = (Vec::new(), Vec::new(), Box::new(|_: &mut Frame| {}));
        Self { nodes, topic, frames, events, reads: 0, ticket: 0, replies: Vec::new(), tamper }
    }

    pub fn subscribe(&mut self) {
        let (streams, node) = &mut self.nodes[READER];
        streams.handle_command(
            node,
            CALL,
            Command::Subscribe { topic: self.topic.clone(), after: None },
        );
        self.run(1);
        self.frames.clear();
    }

    /// Stores a new message on these keepers. Returns it with its arrival.
    pub fn publish(&mut self, keepers: &[usize]) -> (Key, Stamp) {
        let record = self.seal();
        (record.key(), self.store(&record, keepers, 0))
    }

    pub fn seal(&mut self) -> Record {
        self.advance(Duration::from_millis(8));
        let Node { now, ref identity, .. } = self.nodes[READER].1;
        let draft = Draft {
            origin: identity.id(),
            sent_at: now.wall,
            salt: 0,
            sender: "u",
            payload: b"hi",
        };
        self.topic.seal(draft, identity).unwrap()
    }

    /// Returns its arrival, which is now, but for a `last_byte` that is not zero.
    pub fn store(&mut self, record: &Record, keepers: &[usize], last_byte: u8) -> Stamp {
        let now = self.nodes[READER].1.now;
        let arrived = if last_byte == 0 {
            now.wall
        } else {
            Stamp(now.wall.0 & !0xFF | u64::from(last_byte))
        };
        for &keeper in keepers {
            let (streams, node) = &mut self.nodes[keeper];
            let append =
                Append { record: record.clone(), arrived, stored_at: now.wall, copy: false };
            node.log.append(&[append]).unwrap();
            streams.handle_stored(now.instant, record, arrived);
        }
        self.settle();
        arrived
    }

    /// Answers the reader's last read.
    pub fn answer(&mut self, page: Answer) {
        let (streams, node) = &mut self.nodes[READER];
        streams.handle_page(node, CALL, self.ticket, page);
        self.settle();
    }

    pub fn run(&mut self, seconds: u32) {
        self.settle();
        for _ in 0..2 * seconds {
            self.advance(TICK);
            for (streams, node) in &mut self.nodes {
                streams.wake(node);
                streams.tick(node);
            }
            self.settle();
        }
    }

    pub fn heard(&self) -> Vec<Key> {
        self.events.iter().map(|event| event.message.key).collect()
    }

    fn advance(&mut self, by: Duration) {
        for (_, Node { now, .. }) in &mut self.nodes {
            *now = Now { instant: now.instant + by, wall: now.wall + by };
        }
    }

    fn settle(&mut self) {
        while (0..=READER).filter(|&place| self.step(place)).count() > 0 {}
    }

    fn step(&mut self, from: usize) -> bool {
        let (streams, node) = &mut self.nodes[from];
        match streams.poll(node) {
            Some(Action::Send(to, frame)) => {
                let mut frames = streams.riders(node.now.instant, to, &frame);
                frames.push(frame);
                frames.into_iter().for_each(|frame| self.carry(from, to.0 as usize - 1, frame));
            }
            Some(Action::Query(ticket, query)) => {
                let answer = node.log.query(&query);
                streams.handle_answer(node, ticket, answer);
            }
            Some(Action::Reply(_, Reply::Event(event))) => self.events.push(*event),
            Some(Action::Reply(_, reply)) => self.replies.push(reply),
            Some(Action::Read(read)) => {
                self.reads += 1;
                if let Reader::Sweep { sweep: ticket, .. }
                | Reader::User { ticket: Some(ticket), .. } = read.reader
                {
                    self.ticket = ticket;
                }
            }
            Some(Action::Widen(_)) => self.reads += 1,
            Some(_) => {}
            None => return false,
        }
        true
    }

    fn carry(&mut self, from: usize, to: usize, mut frame: Frame) {
        if to == READER {
            (self.tamper)(&mut frame);
        }
        self.frames.push((from, to, frame.clone()));
        let Some((streams, node)) = self.nodes.get_mut(to) else { return };
        streams.handle_frame(node, link(from), frame);
    }
}

impl Host for Node {
    fn now(&self) -> Now {
        self.now
    }

    fn id(&self) -> NodeId {
        self.ids[self.place]
    }

    fn identity(&self) -> &Identity {
        &self.identity
    }

    fn rng(&mut self) -> &mut fastrand::Rng {
        &mut self.rng
    }

    fn is_strained(&self) -> bool {
        false
    }

    fn room(&self) -> Room {
        self.room
    }

    fn group(&self, _: TopicId) -> &Group {
        &self.group
    }

    fn log(&self, _: TopicId, _: View) -> Result<Log, Refusal> {
        let log = Log { ready_since: Stamp(1), mark: self.now.wall, has_chapters: false };
        match self.place {
            GROUP.. => Err(Refusal::StaleView),
            _ if self.is_catching_up => Err(Refusal::CatchingUp),
            _ => Ok(log),
        }
    }

    fn peer(&self, link: LinkId) -> Option<NodeId> {
        self.ids.get((link.0 as usize).checked_sub(1)?).copied()
    }

    fn last_heard(&self, _: LinkId) -> Instant {
        self.now.instant
    }

    fn family(&self, _: LinkId) -> Family {
        None
    }

    fn slowness(&self, _: LinkId) -> Duration {
        Duration::ZERO
    }

    fn backlog(&self, _: LinkId) -> Duration {
        Duration::ZERO
    }

    fn usual_backlog(&self) -> Duration {
        Duration::ZERO
    }

    fn link_to(&self, peer: &NodeId) -> Option<LinkId> {
        let place = self.ids.iter().position(|id| id == peer)?;
        (place != self.place && Some(place) != self.unlinked && self.place != READER)
            .then(|| link(place))
    }

    fn feed_from(&self, store: &NodeId) -> Option<LinkId> {
        self.link_to(store)
    }

    fn is_doubtful(&self, _: LinkId) -> bool {
        false
    }

    fn is_isolated(&self) -> bool {
        false
    }

    fn debt(&self) -> Option<Refusal> {
        None
    }

    fn believed(&mut self, _: LinkId, reason: Refusal) -> Refusal {
        reason
    }

    fn shortcut_peer(&self, _: LinkId) -> Option<NodeId> {
        None
    }

    fn distance(&self, _: TopicId) -> u8 {
        (self.place == READER).into()
    }

    fn next_hop(&mut self, _: TopicId, _: u8, avoid: &[LinkId]) -> Option<LinkId> {
        Some(link(RELAY)).filter(|relay| self.place == READER && !avoid.contains(relay))
    }

    fn stores_near(&self, _: TopicId) -> Vec<NodeId> {
        self.group.keepers.to_vec()
    }

    fn is_near(&self, store: &NodeId) -> bool {
        self.group.keepers.contains(store)
    }

    fn cell_stores(&self) -> &Set<NodeId> {
        &self.cell_stores
    }

    fn can_ring(&self, _: TopicId) -> bool {
        false
    }

    fn is_cut_off(&self) -> bool {
        false
    }

    fn is_spared(&self, _: LinkId) -> bool {
        false
    }

    fn cell_groups(&self) -> Vec<&Group> {
        Vec::new()
    }

    fn group_at(&self, _: u64) -> Option<&Group> {
        Some(&self.group)
    }

    fn is_entry(&self, _: LinkId, _: u64) -> bool {
        false
    }

    fn listeners(&self) -> Vec<LinkId> {
        Vec::new()
    }

    fn cell_mates(&self) -> Vec<LinkId> {
        (0..READER).filter(|&it| it != self.place).map(link).collect()
    }

    fn admit_stream(&mut self, _: LinkId, _: usize) -> Result<(), Refusal> {
        Ok(())
    }

    fn may_overhear(&self, _: LinkId, topics: usize) -> bool {
        topics < self.room.streams_of(true)
    }

    fn passes_on(&mut self, _: LinkId, _: usize, _: bool) -> bool {
        true
    }

    fn meter(&mut self, _: LinkId, _: usize, _: bool) -> Result<(), Refusal> {
        Ok(())
    }

    fn reserve(&mut self, _: LinkId, units: u64) -> Result<(), Refusal> {
        self.reserved += units;
        Ok(())
    }

    fn earn(&mut self, _: LinkId, units: u64) {
        (self.reserved, self.earned) = (self.reserved - units, self.earned + units);
    }

    fn write_off(&mut self, _: LinkId, units: u64) {
        self.reserved -= units;
    }

    fn owe(&mut self, _: LinkId, units: u64) {
        self.owed += units;
    }
}
