//! What leaves on a link, and when. A frame that travels alone costs two packets.
//!
//! So receipts, tips and reports wait for a frame that leaves anyway. An idle link sends nothing,
//! and a dead peer is found only by sending to it, so a link that feeds streams gets a *beat* once
//! it has been silent for unusually long.

use std::collections::VecDeque;
use std::time::Duration;

use base::{Instant, Map, Stamp, TopicId};

use super::host::Action;
use crate::api::{Call, Reply};
use crate::link::LOCAL;
use crate::machine::LinkId;
use crate::wire::frame::{Frame, Latest, Print};

/// How long a frame waits for company.
const FRAME_WAIT: Duration = Duration::from_secs(4);
/// How long after a delivery its receipt leaves, if it has come by then from further down.
const RECEIPT_WAIT: Duration = Duration::from_secs(12);
/// Receipts gather for this long, even where frames leave all the time.
const RECEIPT_GATHERING: Duration = Duration::from_secs(1);
/// A link that was quiet for this long acknowledges a delivery at once, and its receipt can ride on that.
const LONE: Duration = Duration::from_secs(2);
/// What the peer may have reserved for deliveries before it gets their receipts.
const RECEIPT_UNITS: u64 = 128;
const MAX_WAITING: usize = 64;
/// So many frames wait for a spared link to be heard again.
const MAX_SPARED: usize = 256;
/// A busy node sends one tip alone in this time, however many links listen,
const TIP_SPACING: Duration = Duration::from_secs(2);
/// but none waits longer than this. Twice that, and a subscriber's patience, are within a minute.
const SLOWEST_TIP: Duration = Duration::from_secs(24);

/// A quiet node sends one beat in this time, however many links feed it.
const BEAT_SPACING: Duration = Duration::from_millis(1500);
const QUICKEST_BEAT: Duration = Duration::from_secs(1);
const SLOWEST_BEAT: Duration = Duration::from_secs(60);
/// A link ends some 2 s after its beat, and a stream must leave a dead source within a minute.
const TIMELY_BEAT: Duration = Duration::from_secs(57);
/// For a shortcut, whose store an entry watches. A node may have 64, so each takes up to a minute more.
const WATCHED_BEAT: Duration = Duration::from_secs(200);
/// For an entry that passes tips on. The rest of a minute is for trying the sources that it watched.
const INFORMANTS_BEAT: Duration = Duration::from_secs(40);
/// A silence of this many usual gaps is worth a beat. One in twenty is that long by chance.
const UNUSUAL: u32 = 3;

#[derive(Default)]
pub struct Outbox {
    actions: VecDeque<Action>,
    /// From this node's feed to its own channel, or back.
    pub to_self: VecDeque<Frame>,
    links: Map<LinkId, Lane>,
    /// What would have ended a link while this node is cut off.
    spared: Map<LinkId, Vec<Frame>>,
    /// Links that have just brought a lone delivery.
    prompt: Vec<LinkId>,
    /// How many of the links are shortcuts that feed us, as of the last tick.
    pub shortcuts: usize,
}

/// Exists while a link feeds a stream, brings tips from afar or has something waiting.
#[derive(Default)]
struct Lane {
    frames: Vec<Frame>,
    receipts: Vec<u64>,
    receipt_units: u64,
    first_receipt: Instant,
    receipts_due: Instant,
    tips: Map<TopicId, Latest>,
    first_tip: Instant,
    /// When frames or receipts must leave, even alone.
    deadline: Instant,
    sources: usize,
    informants: usize,
    is_shortcut: bool,
    /// When its last message came, and when it was last tried or otherwise showed life.
    heard: Instant,
    sent: Instant,
    /// The usual time between its items.
    gap: Duration,
}

impl Lane {
    fn new(now: Instant) -> Self {
        let (deadline, gap) = (Instant::MAX, SLOWEST_BEAT / UNUSUAL);
        Self { receipts_due: deadline, deadline, heard: now, sent: now, gap, ..Self::default() }
    }

    fn next_beat(&self, slowest: Duration) -> Instant {
        let silence = self.sent - self.heard;
        let usual = if UNUSUAL * self.gap < SLOWEST_BEAT { self.gap } else { slowest };
        let wait = (UNUSUAL * usual.max(silence)).clamp(QUICKEST_BEAT, slowest);
        match (self.sources, self.informants) {
            (0, 0) => Instant::MAX,
            (0, _) => self.sent.max(self.heard) + INFORMANTS_BEAT,
            (_, 0) => self.sent.max(self.heard) + wait,
            _ => self.sent.max(self.heard) + wait.min(INFORMANTS_BEAT),
        }
    }

    fn is_busy(&self) -> bool {
        self.sources > 0 || self.deadline != Instant::MAX
    }

    fn take(&mut self, with_receipts: bool, with_tips: bool) -> Vec<Frame> {
        let mut frames = std::mem::take(&mut self.frames);
        if with_tips && !self.tips.is_empty() {
            frames.push(Frame::Tip(std::mem::take(&mut self.tips).into_values().collect()));
        }
        if with_receipts && !self.receipts.is_empty() {
            (self.receipt_units, self.receipts_due) = (0, Instant::MAX);
            frames.push(Frame::Receipts(std::mem::take(&mut self.receipts)));
        }
        self.deadline = self.receipts_due;
        frames
    }

    /// Sends what waits, or else a beat.
    fn flush(&mut self, now: Instant, link: LinkId, actions: &mut VecDeque<Action>) {
        let mut frames = self.take(true, true);
        if frames.is_empty() {
            frames.push(Frame::Receipts(Vec::new()));
        }
        self.sent = now;
        actions.extend(frames.into_iter().map(|frame| Action::Send(link, frame)));
    }
}

impl Outbox {
    pub fn push(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub fn pop(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Keeps a frame back from a spared link. Returns it if it is to leave all the same.
    pub fn spare(&mut self, link: LinkId, frame: Frame, silence: Duration) -> Option<Frame> {
        let waiting = self.spared.entry(link).or_default();
        match frame {
            // One beat will do. Its peer may have ended the link meanwhile.
            Frame::Receipts(beat) if beat.is_empty() && !waiting.is_empty() => {}
            Frame::Subscribe { .. } => return Some(frame),
            // A sink in the midst of messages may be on our side of the cut, and wait for the next.
            Frame::Ended { .. } if silence < RECEIPT_WAIT + FRAME_WAIT => return Some(frame),
            _ if waiting.len() >= MAX_SPARED || frame.live_messages().next().is_some() => {
                return Some(frame);
            }
            _ => waiting.push(frame),
        }
        None
    }

    /// Sends what it has kept back from the links that are no longer spared.
    pub fn release(&mut self, is_spared: impl Fn(LinkId) -> bool) {
        for (link, frames) in self.spared.extract_if(.., |link, _| !is_spared(*link)) {
            self.actions.extend(frames.into_iter().map(|frame| Action::Send(link, frame)));
        }
    }

    /// Sends the receipts of a lone delivery, once all else is done. Returns whether one had come.
    pub fn send_prompt_receipts(&mut self) -> bool {
        let Some(link) = self.prompt.pop() else { return false };
        if let Some(lane) = self.links.get_mut(&link).filter(|lane| !lane.receipts.is_empty()) {
            lane.flush(lane.heard, link, &mut self.actions);
        }
        true
    }

    pub fn reply(&mut self, call: Call, reply: Reply) {
        self.push(Action::Reply(call, reply));
    }

    pub fn send(&mut self, link: LinkId, frame: Frame) {
        match link {
            LOCAL => self.to_self.push_back(frame),
            _ => self.push(Action::Send(link, frame)),
        }
    }

    /// Sends `frame` with the next that leaves on `link`, or soon.
    pub fn send_later(&mut self, now: Instant, link: LinkId, frame: Frame) {
        if link == LOCAL {
            return self.send(link, frame);
        }
        let lane = self.links.entry(link).or_insert_with(|| Lane::new(now));
        lane.frames.push(frame);
        lane.deadline = lane.deadline.min(now + FRAME_WAIT);
        if lane.frames.len() >= MAX_WAITING {
            lane.flush(now, link, &mut self.actions);
        }
    }

    /// Adds to the link's next tip, which leaves at once if the node `is_idle`.
    pub fn send_tip(
        &mut self,
        now: Instant,
        link: LinkId,
        (topic, number, arrivals): (TopicId, u64, &[(Stamp, Print)]),
        is_idle: bool,
    ) {
        let lane = self.links.entry(link).or_insert_with(|| Lane::new(now));
        if lane.tips.is_empty() {
            lane.first_tip = now;
        }
        let empty = Latest { topic, number, arrivals: Vec::new() };
        lane.tips.entry(topic).or_insert(empty).merge(arrivals);
        if is_idle || lane.tips.len() >= MAX_WAITING {
            lane.flush(now, link, &mut self.actions);
        }
    }

    /// How many messages of `topic` that tip names so far.
    pub fn tipped(&self, link: LinkId, topic: TopicId) -> usize {
        self.links.get(&link).and_then(|it| it.tips.get(&topic)).map_or(0, |it| it.arrivals.len())
    }

    /// Confirms the delivery with this number, which `came` at that time.
    pub fn send_receipt(
        &mut self,
        now: Instant,
        link: LinkId,
        (number, came): (u64, Instant),
        units: u64,
    ) {
        let lane = self.links.entry(link).or_insert_with(|| Lane::new(now));
        if lane.receipts.is_empty() {
            lane.first_receipt = now;
        }
        lane.receipts_due = lane.receipts_due.min((came + RECEIPT_WAIT).max(now + FRAME_WAIT));
        lane.deadline = lane.deadline.min(lane.receipts_due);
        lane.receipts.push(number);
        lane.receipt_units += units;
        if lane.receipt_units >= RECEIPT_UNITS {
            lane.flush(now, link, &mut self.actions);
        }
    }

    /// The frames that go ahead of `frame`, which is about to leave on `link`.
    pub fn riders(&mut self, now: Instant, link: LinkId, frame: &Frame) -> Vec<Frame> {
        let mut frames = self.spared.swap_remove(&link).unwrap_or_default();
        let Some(lane) = self.links.get_mut(&link) else { return frames };
        lane.sent = now;
        // The peer must have earned what we are about to sign for.
        frames.extend(lane.take(
            matches!(frame, Frame::Ledger(_)) || now - lane.first_receipt >= RECEIPT_GATHERING,
            now - lane.first_tip >= FRAME_WAIT,
        ));
        frames
    }

    pub fn add_source(&mut self, now: Instant, link: LinkId, is_shortcut: bool) {
        if link != LOCAL {
            let lane = self.lane(now, link);
            (lane.sources, lane.is_shortcut) = (lane.sources + 1, is_shortcut);
        }
    }

    pub fn remove_source(&mut self, link: LinkId) {
        self.links.get_mut(&link).into_iter().for_each(|lane| lane.sources -= 1);
    }

    /// The entry at `link` passes one more topic's tips on.
    pub fn add_informant(&mut self, now: Instant, link: LinkId) {
        self.lane(now, link).informants += 1;
    }

    fn lane(&mut self, now: Instant, link: LinkId) -> &mut Lane {
        self.links.entry(link).or_insert_with(|| Lane::new(now))
    }

    pub fn remove_informant(&mut self, link: LinkId) {
        self.links.get_mut(&link).into_iter().for_each(|lane| lane.informants -= 1);
    }

    pub fn has_sources(&self, link: LinkId) -> bool {
        self.links.get(&link).is_some_and(|lane| lane.sources > 0)
    }

    /// A message has come over `link`.
    pub fn on_message(&mut self, now: Instant, link: LinkId) {
        if let Some(lane) = self.links.get_mut(&link) {
            self.prompt.extend((now - lane.heard >= LONE).then_some(link));
            lane.gap = (3 * lane.gap + (now - lane.heard).min(SLOWEST_BEAT)) / 4;
            lane.heard = now;
        }
    }

    /// A neighbour's tip or beat shows that it is alive, as well as our own beat would.
    pub fn on_sign_of_life(&mut self, now: Instant, link: LinkId) {
        self.links.get_mut(&link).into_iter().for_each(|it| it.sent = now);
    }

    pub fn remove(&mut self, link: LinkId) {
        self.links.swap_remove(&link);
        self.spared.swap_remove(&link);
    }

    pub fn tick(&mut self, now: Instant) {
        let busy = self.links.values().filter(|lane| lane.is_busy()).count();
        let slowest = (BEAT_SPACING * (busy as u32 + 1)).min(SLOWEST_BEAT);
        self.shortcuts = self.links.values().filter(|it| it.is_shortcut && it.sources > 0).count();
        let tip_wait = (TIP_SPACING * self.links.len() as u32).min(SLOWEST_TIP);
        self.links.retain(|&link, lane| {
            let is_tip_due = !lane.tips.is_empty() && now - lane.first_tip >= tip_wait;
            let is_watched = lane.is_shortcut && slowest == SLOWEST_BEAT;
            let watched = WATCHED_BEAT + SLOWEST_BEAT / 61 * (link.0 % 61) as u32;
            let slowest = if is_watched { watched } else { slowest.min(TIMELY_BEAT) };
            if is_tip_due || lane.deadline.min(lane.next_beat(slowest)) <= now {
                lane.flush(now, link, &mut self.actions);
            }
            lane.is_busy() || lane.informants > 0 || !lane.tips.is_empty()
        });
        self.actions.shrink_to(64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(500);

    /// Ticks from `now` for `seconds`, and returns when each frame left.
    fn run(out: &mut Outbox, now: &mut Instant, seconds: u32) -> Vec<Instant> {
        let mut sent = Vec::new();
        for _ in 0..2 * seconds {
            *now = *now + TICK;
            out.tick(*now);
            sent.extend(std::iter::from_fn(|| out.pop()).map(|_| *now));
        }
        sent
    }

    #[test]
    fn a_quiet_node_beats_less_than_once_a_second_and_leaves_no_link_out() {
        for links in [1, 5, 45] {
            let (mut out, mut now) = (Outbox::default(), Instant(0));
            (1..=links).for_each(|link| out.add_source(now, LinkId(link), false));
            let beats = run(&mut out, &mut now, 600).len() as u64;
            assert!((10 * links..=450).contains(&beats), "{beats} on {links} links");
        }
    }

    /// A stream is promised to leave a dead source within a minute, and a link ends 2 s after its beat.
    #[test]
    fn a_node_with_many_sources_tries_each_in_time_to_leave_it() {
        for links in [30, 45] {
            let (mut out, mut now) = (Outbox::default(), Instant(0));
            (1..=links).for_each(|link| out.add_source(now, LinkId(link), false));
            run(&mut out, &mut now, 600);
            for _ in 0..60 {
                let beats = run(&mut out, &mut now, 58).len() as u64;
                assert!(beats >= links, "{beats} of {links} sources are tried in time");
            }
        }
    }

    #[test]
    fn a_node_with_many_shortcuts_tries_each_within_five_minutes_and_not_all_at_once() {
        let (mut out, mut now) = (Outbox::default(), Instant(0));
        (1..=64).for_each(|link| out.add_source(now, LinkId(link), true));
        let beats = run(&mut out, &mut now, 300);
        assert!(beats.len() == 64 && beats[63] - beats[0] > SLOWEST_BEAT / 2);
    }

    #[test]
    fn an_entry_is_tried_after_40_s_of_silence_though_it_also_feeds_streams() {
        let (mut out, mut now, entry) = (Outbox::default(), Instant(0), LinkId(1));
        (1..=45).for_each(|link| out.add_source(now, LinkId(link), LinkId(link) != entry));
        out.add_informant(now, entry);
        assert_eq!(run(&mut out, &mut now, 30), []);
        out.on_sign_of_life(now, entry);
        let due = now + INFORMANTS_BEAT;
        assert_eq!(run(&mut out, &mut now, 60), [due]);
    }

    #[test]
    fn a_busy_link_that_falls_silent_is_tried_at_once_and_then_ever_more_rarely() {
        let (mut out, mut now) = (Outbox::default(), Instant(0));
        (1..=45).for_each(|link| out.add_source(now, LinkId(link), false));
        for _ in 0..50 {
            now = now + TICK / 5;
            out.on_message(now, LinkId(1));
        }
        let silent = now;
        let beats: Vec<_> = run(&mut out, &mut now, 40).into_iter().map(|at| at - silent).collect();
        assert_eq!(beats, [1, 4, 16].map(Duration::from_secs));
    }

    #[test]
    fn receipts_ride_on_a_frame_that_leaves_anyway_and_go_alone_only_late() {
        let (mut out, mut now, link) = (Outbox::default(), Instant(0), LinkId(1));
        out.send_receipt(now, link, (7, now), 1);
        assert_eq!(run(&mut out, &mut now, 5), []);
        let riders = out.riders(now, link, &Frame::Receipts(Vec::new()));
        assert!(matches!(&riders[..], [Frame::Receipts(numbers)] if numbers == &[7]));
        out.send_receipt(now, link, (8, now), 1);
        let due = now + RECEIPT_WAIT;
        assert_eq!(run(&mut out, &mut now, 60), [due]);
        assert!(out.links.is_empty());
    }

    #[test]
    fn the_receipts_of_a_lone_delivery_leave_together_and_at_once() {
        let (mut out, link) = (Outbox::default(), LinkId(1));
        out.add_source(Instant(0), link, false);
        let mut deliver = |ms: u64| {
            let now = Instant(1000 * ms);
            out.on_message(now, link);
            [ms, ms + 1].into_iter().for_each(|it| out.send_receipt(now, link, (it, now), 1));
            out.send_prompt_receipts();
            std::iter::from_fn(|| out.pop()).count()
        };
        assert_eq!([5000, 5500, 6000, 9000].map(&mut deliver), [1, 0, 0, 1]);
    }
}
