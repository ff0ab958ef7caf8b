//! One link's reliable delivery, without IO or keys. While it lasts, each frame arrives exactly
//! once, in any order. But the node's own publishes yield to its answers and to what it relays,
//! and are dropped if they have not begun to leave by their deadline.
//!
//! A packet costs far more than what is in it, so a quiet link sends none, and a request with its
//! answer takes two. The answer carries the acknowledgement, and needs none of its own: if it is
//! lost, the asker asks again.

mod arrivals;
mod congestion;
mod contents;
mod deference;
mod flight;
mod inbox;
mod outbox;
mod patience;
#[cfg(test)]
mod tests;
mod thrift;
mod trip;
mod watch;

use std::collections::VecDeque;
use std::time::Duration;

use base::{Instant, codec};
use bytes::Bytes;
use mesh::Wait;
use mesh::frame::Purpose;

use self::arrivals::Arrivals;
use self::congestion::Congestion;
use self::contents::{Ack, LONGEST_UNANSWERED, SEGMENT_OVERHEAD, Segment, Timing};
pub use self::contents::{Contents, Delay, Flow};
use self::deference::Deference;
use self::flight::Flight;
use self::inbox::Inbox;
use self::outbox::{Needs, Outbox};
use self::thrift::{BUSY, Thrift};
use self::trip::{Timeouts, Trip};
use self::watch::Watch;
use super::handling::{ACK_DELAY, Answer, Handling};
use super::lateness::Lateness;
use super::overflow;
use super::traffic::Kind;
use super::voices::Voice;

/// The longest batch, and so the longest frame.
pub const MAX_BATCH: usize = 512 << 10;
/// The cost that one side may have sent and the other not read. A batch costs its bytes and more.
const WINDOW: usize = 3 << 20;
const BATCH_COST: usize = 256;
/// The most segments from the oldest that is unacknowledged to the newest.
const MAX_SPAN: u64 = 4096;
/// A batch is read only once it is whole, so a lossy link keeps them to about one packet.
const LOSSY_BATCH: usize = 1100;
/// So much is worth a system call, and waits for nothing more. No more is sent twice.
const ENOUGH: usize = 12 << 10;
/// The most that is kept for the peer without asking for an acknowledgement.
const MAX_UNASKED: usize = 4 << 10;
/// On a shorter round trip, sending again is quick enough.
const FAR: Duration = Duration::from_millis(5);
/// Segments in a row that must arrive unaided before a link counts as free of loss.
const CLEAN_SEGMENTS: u16 = 400;
/// How often a peer that reads nothing is asked whether it has room.
const BLOCKED_PING: Duration = Duration::from_millis(500);
/// A later acknowledgement says nothing of the round trip.
const OLDEST_SAMPLE: Duration = Duration::from_secs(1);

/// From this backlog at the peer, or half of it here, there are no second copies. Below it, finding a loss would cost more time than they do.
const SATURATED: Duration = Duration::from_millis(200);

/// Why a link must end.
pub type Broken = &'static str;
/// The one cause that is no fault of the peer's.
pub const SILENT: Broken = "the peer fell silent";

pub struct Channel {
    /// Set if the peer is a member.
    pub voice: Option<Voice>,
    outbox: Outbox,
    flight: Flight,
    congestion: Congestion,
    deference: Deference,
    thrift: Thrift,
    arrivals: Arrivals,
    inbox: Inbox,
    trip: Trip,
    watch: Watch,
    /// The most that one packet's contents may take.
    room: usize,
    /// That of our last packet. A stamp is the time of sending, made unique.
    stamp: Instant,
    /// The newest that the peer has shown.
    echoed: Instant,
    last_cut: Instant,
    /// This node's, as the peer was last told.
    own_backlog: Duration,
    /// When the frames that are waiting for company must leave.
    release: Option<Instant>,
    /// Until when the pace of a full path holds segments back.
    paced: Option<Instant>,
    keep_alive: Option<Duration>,
    clean_segments: u16,
    /// A segment that deserved a copy has got none. A short packet follows it, and shows its loss.
    tail: bool,
    overdue: bool,
}

/// One packet to send.
pub struct Packet {
    pub stamp: Instant,
    pub contents: Contents,
    pub kind: Kind,
    pub twice: bool,
}

impl Channel {
    pub fn new(now: Instant, trip: Duration, room: usize, keep_alive: Option<Duration>) -> Self {
        Self {
            voice: None,
            outbox: Outbox::default(),
            flight: Flight::default(),
            congestion: Congestion::new(now, room),
            deference: Deference::default(),
            thrift: Thrift::default(),
            arrivals: Arrivals::default(),
            inbox: Inbox::default(),
            trip: Trip::new(now, trip),
            watch: Watch::default(),
            room,
            stamp: now,
            echoed: now,
            last_cut: Instant(0),
            own_backlog: Duration::ZERO,
            release: None,
            paced: None,
            keep_alive,
            clean_segments: 0,
            tail: false,
            overdue: false,
        }
    }

    /// Gives later packets this many bytes more.
    pub fn widen(&mut self, bytes: usize) {
        self.room += bytes;
    }

    /// Queues the frame that `encode` appends, in a batch of about `most` bytes. Returns its length.
    pub fn push(
        &mut self,
        now: Instant,
        handling: Handling,
        most: usize,
        encode: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        let trip = self.trip.shortest();
        let leave = handling.leave_at(now, self.last_cut, trip);
        let leave = leave.max(self.merging_until(now, handling));
        let leave = if self.outbox.bytes() == 0 { leave } else { leave.min(self.release) };
        let needs = Needs {
            ack_within: handling.ack_within(trip).into(),
            request: handling.is_request(),
            is_relayed: handling.answer == Answer::Relayed,
            copy: handling.purpose == Purpose::Publish && !handling.has_express,
            purpose: handling.purpose,
            is_upload: handling.is_upload,
            is_first: handling.urgency == mesh::Urgency::First,
        };
        let small = self.is_lossy() && self.outbox.bytes() < most;
        let most = if small { LOSSY_BATCH } else { most.max(LOSSY_BATCH) };
        // A wait that we chose is no queue.
        let length =
            self.outbox.push(leave.unwrap_or(now), (handling.urgency, needs), most, encode);
        self.release = leave.filter(|_| self.outbox.bytes() < ENOUGH);
        length
    }

    /// Gives the price of the frame that was last pushed with this urgency.
    pub fn add_fare(&mut self, urgency: mesh::Urgency, fare: mesh::Price) {
        self.outbox.add_fare(urgency, fare);
    }

    /// That of all the frames which have begun to leave since the last call.
    pub fn take_fare(&mut self) -> Option<mesh::Price> {
        self.outbox.take_fare()
    }

    /// The later either end is, the fewer and fuller are the packets between them.
    fn merging_until(&self, now: Instant, handling: Handling) -> Option<Instant> {
        let backlog = self.trip.backlog(now).max(self.own_backlog);
        let until = self.last_cut + thrift::merging(backlog);
        let ack = self.arrivals.due().filter(|_| handling.is_receipt);
        ack.max(Some(until)).filter(|&at| at > now && handling.wait == Wait::ForCompany)
    }

    /// Whether [`Channel::cut`] has something to do. Whatever leaves takes all that waits along.
    pub fn can_cut(&self, now: Instant) -> bool {
        (self.release.is_none() || self.arrivals.is_ack_due(now) || self.flight.has_lost())
            && self.paced.is_none()
            && self.deference.timer().is_none()
            && !self.flight.is_full()
            && self.outbox.can_cut()
            && (!self.is_window_full() || self.may_pass_uploads())
    }

    fn is_window_full(&self) -> bool {
        self.flight.bytes() >= self.congestion.size()
    }

    /// A narrow line takes many seconds over a lost flight of this node's own publishes. A neighbour
    /// whose proofs waited for that would take the node for a freeloader.
    fn may_pass_uploads(&self) -> bool {
        self.flight.bytes() - self.flight.upload_bytes() < self.congestion.size()
            && self.outbox.passes_uploads()
    }

    /// Whether the peer has room for more than the path takes at once.
    pub fn has_backlog(&self) -> bool {
        self.outbox.can_cut() && self.bytes().0 > self.congestion.size()
    }

    /// Makes segments of about `most` bytes in all, for [`Channel::poll`]. Returns their bytes.
    /// One that `defers` [gives way](deference) to better links.
    pub fn cut(&mut self, now: Instant, most: usize, defers: bool) -> usize {
        self.outbox.expire(now);
        let mut total = 0;
        while total < most
            && self.can_cut(now)
            && let Some(room) = match defers {
                true => self.deference.room(now, self.last_cut, self.flight.bytes()),
                false => Some(self.room),
            }
            && let Some(bytes) = self.cut_segment(now, room.min(self.room))
        {
            total += bytes;
        }
        total
    }

    /// Makes segments of the frames that go first, which are few and short, however full the path is.
    fn cut_first(&mut self, now: Instant) {
        while self.outbox.is_first_next() && !self.flight.is_full() {
            self.cut_segment(now, self.room);
        }
    }

    fn cut_segment(&mut self, now: Instant, room: usize) -> Option<usize> {
        let (chunks, needs) = self.outbox.cut(room - SEGMENT_OVERHEAD, self.is_window_full())?;
        let bytes = chunks.iter().map(|it| it.bytes.len()).sum::<usize>() + SEGMENT_OVERHEAD;
        self.flight.push(chunks, needs, bytes);
        self.pace(now, bytes);
        (self.release, self.last_cut) = (None, now);
        Some(bytes)
    }

    fn pace(&mut self, now: Instant, bytes: usize) {
        self.congestion.on_sent(now, self.trip.shortest(), bytes);
        let held = self.paced.filter(|&at| at > now);
        self.paced = held.max(self.congestion.paced_until(now, self.trip.shortest()));
    }

    /// Whether [`Channel::poll`] has a segment.
    fn has_segment(&self) -> bool {
        self.flight.has_fresh() || self.flight.may_resend(self.paced.is_some())
    }

    /// Sends what waits, and asks the peer to acknowledge all that it has.
    pub fn ping(&mut self) {
        let ack_within = Delay::default();
        let needs = Needs {
            ack_within,
            request: true,
            is_relayed: false,
            copy: false,
            purpose: Purpose::Overlay,
            is_upload: false,
            is_first: false,
        };
        self.release = None;
        if !self.flight.is_full() {
            self.flight.push(Vec::new(), needs, SEGMENT_OVERHEAD);
        }
    }

    /// The next packet. Call it until there is none: the last one carries the acknowledgement.
    pub fn poll(&mut self, now: Instant, node: &mut Lateness, may_copy: bool) -> Option<Packet> {
        self.cut_first(now);
        let stamp = now.max(self.stamp + Duration::from_micros(1));
        let (segment, needs) = self.next_segment(stamp, node, may_copy).unzip();
        if segment.is_none() && !std::mem::take(&mut self.tail) && !self.arrivals.is_ack_due(now) {
            return None;
        }
        segment.iter().for_each(|_| self.thrift.on_sent(stamp));
        let kind = match (&segment, needs) {
            (Some(Segment { timing: Timing::Overdue, .. }), _) => Kind::Resend,
            (Some(Segment { chunks, .. }), Some(needs)) if !chunks.is_empty() => {
                Kind::Frames(needs.purpose)
            }
            (Some(_), _) => Kind::Ping,
            (None, _) => Kind::Ack,
        };
        let mut contents = Contents { ack: None, segment };
        if let Some(Segment { number, timing: Timing::Overdue, .. }) = contents.segment {
            self.pace(now, codec::encoded_len(&contents));
            // No window is small enough for one of a thousand links on a line that overflows.
            let backlog = self.trip.backlog(now).max(node.backlog(now));
            if backlog >= SATURATED && self.flight.resends(number) > 1 {
                self.paced = self.paced.max(Some(now + backlog.min(overflow::LONGEST)));
            }
        }
        if !self.has_segment() {
            self.own_backlog = node.backlog(now);
            let backlog = self.own_backlog.into();
            contents.ack =
                Some(self.arrivals.ack(now, self.inbox.read(), self.flight.end(), backlog));
            if codec::encoded_len(&contents) <= self.room {
                self.arrivals.on_ack_sent(now, self.inbox.read());
            } else {
                contents.ack = None;
                if self.arrivals.is_awaited() {
                    self.arrivals.ack_by(now);
                }
            }
        }
        self.stamp = stamp;
        let twice = kind != Kind::Resend && needs.is_some_and(|needs| needs.copy);
        Some(Packet { stamp, contents, kind, twice })
    }

    fn next_segment(
        &mut self,
        stamp: Instant,
        node: &mut Lateness,
        may_copy: bool,
    ) -> Option<(Segment, Needs)> {
        if !self.has_segment() {
            return None;
        }
        let (bytes, timeouts) = (self.flight.bytes(), self.trip.timeouts(stamp, node));
        let backlog = self.trip.backlog(stamp);
        let is_peer_busy = backlog >= BUSY;
        let longer = backlog.max(node.backlog(stamp));
        let may_add = may_copy
            && self.is_lossy()
            && backlog < SATURATED
            && node.backlog(stamp) < SATURATED / 2;
        let has_room = self.congestion.has_room_to_copy(bytes);
        let unasked = self.arrivals.is_awaited() && bytes <= MAX_UNASKED;
        let slowness = node.slowness().max(timeouts.slowness);
        let pressed = 2 * bytes >= self.congestion.size();
        let followed = self.flight.has_more();
        // A large request may only be waiting for the line, and would be dear to repeat.
        let may_watch = bytes <= MAX_UNASKED && self.is_far() && !node.is_full();
        self.flight.send(stamp, timeouts, self.paced.is_some(), |needs| {
            // The loss of any other packet of a page is shown by the next.
            let ends_read = needs.purpose == Purpose::History && (needs.request || !followed);
            let wants_copy = needs.copy || ends_read && may_add && node.copies_reads();
            if wants_copy && node.is_at_ease(stamp) && !is_peer_busy {
                needs.copy = true;
                needs.ack_within = needs.ack_within.min(ACK_DELAY.into());
            }
            let is_publish = needs.purpose == Purpose::Publish;
            let wait = if is_publish { node.wait_for_proofs(stamp) } else { Duration::ZERO };
            let wants_watch = is_publish && needs.is_relayed && may_watch;
            if is_publish && needs.request && !needs.is_relayed && may_watch {
                // Its proof is the acknowledgement, so this costs no packet.
                self.watch.add(stamp, self.trip.usual(node) + ACK_DELAY);
            }
            let is_granted =
                (needs.copy && may_add || wants_watch) && node.grant_packet(stamp, is_peer_busy);
            let deserving = is_granted && may_add;
            needs.copy = deserving && has_room && node.grant_copy();
            self.tail = !needs.copy && (self.tail || deserving);
            match needs.request {
                _ if pressed => Timing::Within(Delay::default()),
                _ if wants_watch && is_granted => {
                    // The peer acknowledges a lone segment at once.
                    let is_alone = self.thrift.quiet_for(stamp) > arrivals::ALONE * ACK_DELAY;
                    let held = if is_alone { Duration::ZERO } else { ACK_DELAY };
                    self.watch.add(stamp, self.trip.usual(node) + held);
                    Timing::Within(ACK_DELAY.into())
                }
                true if needs.ack_within == Delay::default() => Timing::Within(needs.ack_within),
                true => {
                    Timing::WithAnswer((slowness + wait + Duration::from(needs.ack_within)).into())
                }
                false if needs.is_first => Timing::Within(needs.ack_within),
                false if unasked => Timing::Never,
                false if needs.is_patient() => {
                    self.thrift.timing(stamp, (needs.ack_within, followed), longer, timeouts)
                }
                false if needs.copy && longer >= BUSY => {
                    Timing::WhenQuiet(LONGEST_UNANSWERED.into())
                }
                false => Timing::Within(needs.ack_within),
            }
        })
    }

    /// Whether a packet with this stamp is only the second copy of the last.
    pub fn is_copy(&self, stamp: Instant) -> bool {
        stamp == self.arrivals.newest()
    }

    pub fn on_packet(
        &mut self,
        now: Instant,
        stamp: Instant,
        Contents { ack, segment }: Contents,
        node: &mut Lateness,
    ) -> Result<(), Broken> {
        let newest = stamp > self.arrivals.newest();
        if let Some(by) = self.arrivals.overtaken_by(now, stamp) {
            self.trip.on_overtaken(now, by);
        }
        self.arrivals.on_packet(now, stamp);
        if newest {
            self.overdue = false;
            self.flight.patience.on_heard();
            ack.iter().for_each(|ack| self.trip.set_backlog(now, ack.backlog.into()));
        }
        let timeouts = self.trip.timeouts(now, node);
        let is_bare = segment.is_none();
        let asked_again = newest && segment.as_ref().is_some_and(|it| it.timing == Timing::Overdue);
        if let Some(Segment { number, timing, chunks }) = segment
            && self.arrivals.on_segment(now, number, timing)?
        {
            self.arrivals.on_sent(now, number + 1, 1, timeouts);
            chunks.into_iter().try_for_each(|chunk| self.inbox.accept(now, chunk))?;
        }
        if let Some(ack) = ack {
            self.arrivals.on_sent(now, ack.sent, 0, timeouts);
            self.on_ack(now, &ack, is_bare, node)?;
        }
        if asked_again {
            // What we have sent since the peer asked has crossed its question, and is not lost.
            let before = now - (self.trip.shortest() / 2 + node.last_wait);
            self.arrivals.on_asked_again(now, before);
            self.flight.on_asked_again(before);
        }
        Ok(())
    }

    fn on_ack(
        &mut self,
        now: Instant,
        ack: &Ack,
        is_bare: bool,
        node: &mut Lateness,
    ) -> Result<(), Broken> {
        if ack.newest > self.stamp {
            return Err("an acknowledgement names what was never sent");
        }
        let (before, mut awaits_proof, mut resends) = (self.flight.bytes(), false, None);
        self.flight.on_ack(ack, |sent| {
            resends = resends.max(Some(sent.resends));
            self.clean_segments = self.clean_segments.saturating_add((!sent.needs.copy).into());
            awaits_proof |= sent.waits_for_its_answer() && sent.needs.purpose == Purpose::Publish;
        })?;
        // A busy link's losses may be of its own making, and its window mends those.
        if let Some((resends, voice)) = resends.zip(self.voice).filter(|_| before <= MAX_UNASKED) {
            node.on_arrival(now, voice, resends);
        }
        if awaits_proof && let Some(voice) = self.voice {
            node.on_publish_acknowledged(now, voice, is_bare);
        }
        self.outbox.on_read(ack.read);
        self.watch.on_echo(ack.newest);
        let (acked, age) = (before - self.flight.bytes(), Duration::from_micros(ack.age_us.into()));
        self.congestion.on_acked(acked);
        let news = ack.newest > self.echoed;
        if news && age < OLDEST_SAMPLE {
            let trip = (now - ack.newest).saturating_sub(age);
            self.trip.sample(now, trip);
            let (shortest, jitter) = (self.trip.shortest(), self.trip.jitter(now));
            // Waiting for the CPU, here and likely at the peer too, is no queue on the path.
            let (here, there) = (node.lag(now), self.trip.backlog(now));
            let on_path = trip.saturating_sub(here + here.max(there));
            if let Some(voice) = self.voice {
                node.on_trip(now, voice, trip, shortest, (trip - on_path, jitter));
            }
            let steady = on_path.saturating_sub(2 * jitter);
            self.congestion.on_trip(now, ack.newest, steady, shortest);
            self.deference.on_trip(steady, shortest, acked);
        }
        if !news && acked == 0 {
            return Ok(());
        }
        (self.echoed, self.overdue) = (self.echoed.max(ack.newest), false);
        let timeouts = self.trip.timeouts(now, node);
        self.flight.wait_until(now + timeouts.reordering);
        self.review(now, timeouts, node)
    }

    fn review(
        &mut self,
        now: Instant,
        timeouts: Timeouts,
        node: &mut Lateness,
    ) -> Result<(), Broken> {
        let (clean, losses) =
            (!self.is_lossy(), self.flight.review(now, self.trip.latest(), timeouts)?);
        if losses.bytes > 0 {
            self.clean_segments = 0;
            self.congestion.on_lost(losses.bytes);
            let alarming = losses.alarming || clean && self.flight.has_timed_out();
            self.overdue |= alarming && self.flight.patience.is_silent();
            // A dead peer says nothing of the way to the others.
            if !alarming && let Some(voice) = self.voice {
                node.on_loss(voice);
            }
        }
        Ok(())
    }

    /// When [`Channel::on_timer`] is next due. Never, on a quiet link.
    pub fn timer(&self) -> Option<Instant> {
        let timers =
            [self.flight.timer(), self.arrivals.timer(), self.release, self.paced, self.ping_at()];
        timers.into_iter().chain([self.deference.timer(), self.watch.timer()]).flatten().min()
    }

    fn ping_at(&self) -> Option<Instant> {
        let idle = self.flight.timer().is_none() && !self.flight.has_lost();
        let blocked = self.outbox.bytes() > 0 && !self.outbox.can_cut();
        Some(self.stamp + if blocked { BLOCKED_PING } else { self.keep_alive? }).filter(|_| idle)
    }

    pub fn on_timer(&mut self, now: Instant, node: &mut Lateness) -> Result<(), Broken> {
        let timeouts = self.trip.timeouts(now, node);
        self.release = self.release.filter(|&at| at > now);
        self.paced = self.paced.filter(|&at| at > now);
        self.deference.on_timer(now);
        self.arrivals.on_timer(now, timeouts)?;
        if self.flight.timer().is_some_and(|at| at <= now) {
            self.review(now, timeouts, node)?;
        }
        if self.ping_at().is_some_and(|at| at <= now) {
            self.ping();
        }
        Ok(())
    }

    /// When the next batch of `flow` arrived.
    pub fn unread_since(&self, flow: Flow) -> Option<Instant> {
        self.inbox.since(flow)
    }

    pub fn read(&mut self, now: Instant, flow: Flow) -> Option<(Bytes, Instant)> {
        let batch = self.inbox.pop(flow)?;
        self.arrivals.on_read(now, self.inbox.read());
        Some(batch)
    }

    /// Takes back the end of the batch that was read last.
    pub fn put_back(&mut self, flow: Flow, rest: Bytes, since: Instant) {
        self.inbox.put_back(flow, rest, since);
    }

    pub fn has_unread(&self) -> bool {
        self.inbox.has_whole()
    }

    /// The longest that a frame of `flow` has waited to be sent.
    pub fn wait(&self, now: Instant, flow: Flow) -> Duration {
        self.outbox.wait(now, flow)
    }

    /// Whether the next frame to leave is hot.
    pub fn is_hot_next(&self) -> bool {
        self.outbox.is_hot_next()
    }

    /// The stamp of our newest packet that the peer has shown, or else the channel's start.
    pub fn echoed(&self) -> Instant {
        self.echoed
    }

    /// Takes the peer's word on its backlog, ahead of its first acknowledgement.
    pub fn set_backlog(&mut self, now: Instant, backlog: Duration) {
        self.trip.set_backlog(now, backlog);
    }

    pub fn shortest_trip(&self) -> Duration {
        self.trip.shortest()
    }

    /// Whether the peer has acknowledged every frame.
    pub fn is_flushed(&self) -> bool {
        self.outbox.bytes() == 0 && self.flight.is_empty()
    }

    /// How much longer than its shortest a round trip may now take. On a sound link it is zero.
    pub fn slowness(&self, now: Instant, node: &Lateness) -> Duration {
        self.trip.timeouts(now, node).slowness
    }

    /// The part of that which the two ends have seen packets wait to be read.
    pub fn cpu_waits(&self, now: Instant, node: &Lateness) -> Duration {
        (self.trip.backlog(now) + node.backlog(now)).min(self.slowness(now, node))
    }

    /// Whether the peer has been silent for longer than its slowness or a scattered loss explains.
    pub fn is_overdue(&self) -> bool {
        self.overdue
    }

    /// Whether the peer has just become [late in taking a publish](watch). Ask after each timer.
    pub fn take_lag(&mut self, now: Instant) -> bool {
        self.watch.take_lag(now)
    }

    /// Whether a loss is both likely and slow to repair.
    pub fn is_lossy(&self) -> bool {
        self.clean_segments < CLEAN_SEGMENTS && self.is_far()
    }

    pub fn is_far(&self) -> bool {
        self.trip.shortest() > FAR
    }

    /// What it holds for the peer, and from the peer.
    pub fn bytes(&self) -> (usize, usize) {
        (self.outbox.bytes() + self.flight.bytes(), self.inbox.unread())
    }
}

/// A queue that was once long must not keep its room while the link is quiet.
fn release_spare<T>(queue: &mut VecDeque<T>) {
    if queue.is_empty() && queue.capacity() > 32 {
        *queue = VecDeque::new();
    }
}
