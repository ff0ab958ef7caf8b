//! The reads which prove that nothing is still to come before a held message.
//!
//! A publish that is under way is in no read. So a read proves something only for messages that were
//! [settled](Entry::settled) when it began. A stream makes one read at a time. A live one has the
//! parts below [confirm](Command::Confirm) that time instead, which costs a crowd no read.

use std::time::Duration;

use base::{
    Backoff, Bucket, Instant, Key, Map, Message, Predecessor, Rate, Set, Stamp, Standing, Topic,
};

use super::held::{Entry, Held};
use super::name::{Name, Sender};
use super::{Action, Shared};
use crate::api::{Call, Command, DEADLINE, MAX_PAGE, Page, Start};
use crate::wire::cursor::Cursor;

/// A predecessor that a lost packet has delayed comes within this time, which spares a read.
pub const GRACE: Duration = Duration::from_secs(1);
/// One message's age stands for those stamped before it, less this. A clock that was set back further
/// leaves a longer pause among the stamps, unless they overlap.
pub const CLOCK_STEP: Duration = Duration::from_secs(10);
/// Anybody on a message's way can give it a false predecessor. This is all that it costs a stream.
const READS: Rate = Rate::new(0.5, 24.0);
/// Of all streams at once.
const MAX_READS: usize = 256;
/// The limits of the probes before a sweep. A cursor may lead to many repeats first.
const PROBES: [usize; 2] = [16, MAX_PAGE];
/// The pause after a read in vain doubles within these bounds.
const PAUSE: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(4));

/// What a stream does next to have a message settled sooner than a publish's deadline after it came.
#[derive(Clone, Copy, PartialEq)]
pub enum Look {
    /// For one that has begun within a burst: are its earlier messages among so many stored ones?
    Back(usize),
    /// Has it long been stored?
    Date,
    /// Has the last of its line? Then so have all, unless their origin's clock was set back between them.
    /// So this is only for those that do not look just sent, as they would once a clock was put right.
    DateLine,
}

impl Look {
    /// Most bursts are short.
    pub const AT_OUTSET: &[Self] = &[Self::Back(32), Self::Date, Self::Back(MAX_PAGE)];
    pub const LATER: &[Self] = &[Self::Date];
    pub const OLD: &[Self] = &[Self::DateLine, Self::Date, Self::Back(32)];
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// The parts below read history to its end, and give what they find.
    Sweep,
    /// They give all that was acknowledged by then.
    Confirm(Instant),
    /// For a stream that is far from that end: what has it yet to read?
    Probe(Call),
    /// For the message with the first key, a page that ends at the second.
    Look(Call, Look, Key, Key),
}

#[derive(Default)]
pub struct Reading {
    /// With when it began.
    under_way: Option<(Kind, Instant)>,
    not_before: Instant,
    pause: Backoff,
    /// Since the last sweep, or the last that proved all.
    probes: usize,
    /// Its last read was a look.
    has_looked: bool,
    /// Its probes keep finding that something is to come first, which only the backlog can bring.
    pub needs_backlog: bool,
}

/// Of the stream that is to read.
pub struct Situation<'a> {
    pub call: Call,
    pub topic: &'a Topic,
    pub place: &'a Cursor,
    /// It reads only when its user asks, and so cannot sweep.
    pub is_paced: bool,
    pub may_be_behind: bool,
    /// It has had its backlog, and nobody waits to join it.
    pub is_live: bool,
    /// Its pages take so long that its reader may leave before a probe has ended.
    pub is_slow: bool,
}

impl Reading {
    pub fn is_under_way(&self) -> bool {
        self.under_way.is_some()
    }

    pub fn is_sweeping(&self) -> bool {
        matches!(self.under_way, Some((Kind::Sweep | Kind::Confirm(_), _)))
    }

    pub fn awaits(&self, page: Call) -> bool {
        matches!(self.under_way, Some((Kind::Probe(call) | Kind::Look(call, ..), _)) if call == page)
    }

    /// When it is next to [begin](Self::begin) one.
    pub fn due(&self, held: &Held) -> Instant {
        match self.under_way {
            Some((_, began)) => began + 2 * DEADLINE,
            None => held.due.max(self.not_before),
        }
    }

    pub fn begin(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        reads: &mut Bucket,
        held: &Held,
        stream: Situation,
    ) {
        if self.due(held) > now {
            return;
        } else if self.under_way.take().is_some() {
            // The parts below owed an answer long ago.
            shared.reads -= 1;
            return;
        }
        let due: Vec<_> = held.unclear().filter(|it| it.due <= now).collect();
        // The first that came goes first, so even a reader that stays only for a moment gets on.
        // But one probe can serve all the lines that have been dated.
        let spares_probe = |it: &Entry| stream.is_slow && (it.opened.is_some() || it.lap.is_some());
        // A look serves one line, so many senders use up the budget. Probes then take every other turn.
        let is_probes_turn = self.has_looked && reads.left(now, READS) < 2.0;
        let settled = due.iter().find(|it| is_probes_turn && it.settled <= now);
        let undated = due
            .iter()
            .find(|it| it.looks == Look::OLD && (it.settled > now || spares_probe(it)))
            .filter(|_| settled.is_none());
        let first = undated.or(settled).or(due.first()).expect("one is due");
        // Within a lap a probe may list what has been given, and the message's age then tells more.
        let is_worth_a_look = undated.is_some()
            || first.settled > now
            || self.probes == 1 && !self.has_looked && !stream.is_live;
        let look = first.looks.first().filter(|_| is_worth_a_look);
        let is_read = look.is_some() || !stream.is_live;
        if is_read && (shared.reads >= MAX_READS || !reads.take(now, READS, 1.0)) {
            self.not_before = now + reads.wait(now, READS, 1.0).max(PAUSE.0);
            return;
        }
        let mut ask = |start, limit| {
            let (topic, max_bytes) = (stream.topic.clone(), usize::MAX);
            shared.read(
                stream.call,
                Command::History { topic, start, limit, max_bytes, partial: true },
            )
        };
        let kind = match look {
            Some(&look) => {
                let key =
                    if look == Look::DateLine { held.last_old(first) } else { first.message.key };
                let limit = if let Look::Back(limit) = look { limit } else { 1 };
                let page = ask(Start::Before(Cursor::at(stream.topic.id(), key)), limit);
                Kind::Look(page, look, first.message.key, key)
            }
            None if stream.is_live => {
                // Those behind the first of a line may need proofs too, and this one serves them all.
                let unproven = held.iter().filter(|it| !it.is_proven);
                let settled = unproven.map(|it| it.settled).filter(|at| *at <= now);
                let through = settled.max().unwrap_or(now);
                shared.actions.push_back(Action::Command(stream.call, Command::Confirm(through)));
                Kind::Confirm(through)
            }
            None if stream.is_paced || stream.may_be_behind && self.probes < PROBES.len() => {
                Kind::Probe(ask(
                    Start::After(stream.place.clone().afresh_up_to(first.message.key)),
                    PROBES[self.probes.min(1)],
                ))
            }
            None => {
                shared.actions.push_back(Action::Command(stream.call, Command::Sweep));
                Kind::Sweep
            }
        };
        self.under_way = Some((kind, now));
        self.has_looked = matches!(kind, Kind::Look(..));
        match kind {
            Kind::Sweep | Kind::Confirm(_) => self.probes = 0,
            Kind::Probe(_) => self.probes += 1,
            Kind::Look(..) => {}
        }
        shared.reads += 1;
    }

    /// Returns by when all that was acknowledged has come, if the sweep `is_whole`.
    pub fn on_swept(&mut self, now: Instant, is_whole: bool) -> Option<Instant> {
        let (kind, began) = self.under_way.take()?;
        self.conclude(now, is_whole);
        is_whole.then_some(if let Kind::Confirm(through) = kind { through } else { began })
    }

    /// Returns when a probe began that has found nothing unread.
    pub fn on_page(
        &mut self,
        (now, wall): (Instant, Stamp),
        held: &mut Held,
        page: Option<&Page>,
    ) -> Option<Instant> {
        let (kind, began) = self.under_way.take()?;
        if let Kind::Look(_, look, first, key) = kind {
            take_look((now, wall), held, (look, first, key), page);
            return None;
        }
        // Any three keepers have each acknowledged message between them.
        let page = page.filter(|it| !it.signs.is_early);
        let is_whole = page.is_some_and(|page| take_probe(held, began, page));
        let has_proved = held.unclear().all(|it| it.settled > began);
        self.probes *= usize::from(!has_proved);
        self.needs_backlog = page.is_some() && self.probes >= PROBES.len();
        self.conclude(now, has_proved || self.probes == 1);
        is_whole.then_some(began)
    }

    fn conclude(&mut self, now: Instant, has_proved: bool) {
        match has_proved {
            true => self.pause = Backoff::default(),
            false => self.not_before = now + self.pause.next(PAUSE.0, PAUSE.1),
        }
    }
}

/// Takes the first `page` of what the stream had yet to read when it `began`. Returns whether nothing is to come.
fn take_probe(held: &mut Held, began: Instant, page: &Page) -> bool {
    let last = page.messages.last().map_or(Stamp(0), |it| it.key.sent_at);
    let reach = if page.more { last } else { Stamp::MAX };
    let unread: Vec<_> = page.messages.iter().filter(|it| !held.has(Name::of(it))).collect();
    let ids: Set<_> = unread.iter().map(|it| Predecessor::name(it.key.id)).collect();
    let firsts: Map<_, _> =
        unread.iter().rev().map(|it| ((it.origin, &*it.sender), it.key.sent_at)).collect();
    let is_due = |it: &&Entry| it.settled <= began && it.message.key.sent_at < reach;
    let lacks_nothing = |&Entry { message, .. }: &&Entry| match message.predecessor {
        Some(Predecessor { id: Some(id), standing: Standing::Answered(_), .. }) => {
            !ids.contains(&id) && Name::before(message).is_none_or(|it| !held.has(it))
        }
        _ => firsts
            .get(&(message.origin, &*message.sender))
            .is_none_or(|it| *it > message.key.sent_at),
    };
    let proven: Set<_> =
        held.iter().filter(is_due).filter(lacks_nothing).map(|it| it.message.key).collect();
    held.update(|it| it.is_proven |= proven.contains(&it.message.key));
    !page.more && unread.is_empty()
}

/// Takes the `page` that ends at `key`.
fn take_look(
    (now, wall): (Instant, Stamp),
    held: &mut Held,
    (look, first, key): (Look, Key, Key),
    page: Option<&Page>,
) {
    // The next read may miss what only one keeper has.
    let stored = page.filter(|it| !it.newer.has_lone()).into_iter().flat_map(|it| &it.messages);
    let stored = stored.map(|it| (Name::of(it), it)).collect();
    let is_among =
        |it: &Entry| matches!(look, Look::Back(_)) && is_burst_among(&it.message, &stored);
    let bursts: Set<_> =
        held.unclear().filter(|it| is_among(it)).map(|it| it.message.key).collect();
    let dated = page.filter(|it| matches!(&it.messages[..], [only] if only.key == key));
    // A step of the keepers' clock, or a copy, makes a message seem older than it is. Its stamp must agree.
    let most = (wall - key.sent_at).max(key.sent_at - wall);
    let dated = dated
        .filter(|_| !matches!(look, Look::Back(_)))
        .and_then(|it| Some((it.signs.age?.min(most), it.signs.clock)));
    let last = held.iter().map(|it| &it.message).find(|it| it.key == key);
    // A lap may be far older than a publish's deadline, and so meet a clock that was set back by more.
    let lineage: Set<_> = last.into_iter().flat_map(|it| held.lineage(it)).collect();
    let line = last.map(Sender::of);
    held.update(|it| {
        if bursts.contains(&it.message.key) {
            (it.settled, it.due) = (it.settled.min(now), it.due.min(now));
        }
        let is_in_line = it.looks == Look::OLD && Some(Sender::of(&it.message)) == line;
        if it.message.key != key && !(is_in_line && (first..key).contains(&it.message.key)) {
            return;
        }
        if let Some((age, clock)) = dated {
            let longest = DEADLINE * u32::from(is_open(&it.message))
                + CLOCK_STEP * u32::from(it.message.key != key);
            it.settled = it.settled.min(now + longest - age);
            it.is_proven |=
                lineage.contains(&it.message.key) && Some(clock + longest - age) <= it.lap;
        }
        it.looks = it.looks.get(1..).unwrap_or_default();
        it.due = if it.looks.is_empty() { it.settled } else { it.due };
    });
}

fn is_open(message: &Message) -> bool {
    message.predecessor.is_some_and(|it| matches!(it.standing, Standing::Open(_)))
}

/// Whether all that its sender had under way when `message` left are among the `stored`.
fn is_burst_among(message: &Message, stored: &Map<Name, &Message>) -> bool {
    let span = match message.predecessor.map(|it| it.standing) {
        Some(Standing::UNTOLD) => return false,
        Some(Standing::Open(span)) => span,
        _ => return true,
    };
    let earlier = |it: &&Message| stored.get(&Name::before(it)?).copied();
    let mut burst = std::iter::successors(earlier(&message), earlier).take(stored.len());
    // Several may have the stamp of the first that was under way.
    burst.any(|it| it.key.sent_at < message.key.sent_at - span || !is_open(it))
}

#[cfg(test)]
mod tests {
    use base::{MessageId, NodeId};

    use super::*;

    #[test]
    fn looks_for_many_senders_leave_a_turn_for_the_probe_that_serves_all() {
        let (now, topic) = (Instant(0) + DEADLINE, Topic::new("t").expect("it is short"));
        let place = Cursor::at(topic.id(), Key::first_at(Stamp(0)));
        let mut held = Held::new(0);
        for sender in 1..=100 {
            let message = Message {
                key: Key { sent_at: Stamp(sender.into()), id: MessageId([sender; 16]) },
                origin: NodeId([sender; 32]),
                sender: String::new(),
                payload: <_>::default(),
                verified: true,
                predecessor: Some(Predecessor::new(None, Standing::Answered(Duration::ZERO))),
            };
            let entry = Entry {
                message,
                before: place.clone(),
                is_accounted: true,
                latest: sender.into(),
                came: now,
                settled: now,
                opened: None,
                lap: Some(Stamp(0)),
                due: now,
                looks: Look::OLD,
                is_proven: false,
            };
            held.add(entry.latest, entry);
        }
        let (mut reading, mut shared, mut reads) = <(Reading, Shared, Bucket)>::default();
        let nothing = Page { more: false, ..Page::empty(place.clone()) };
        for _ in 0..READS.burst as usize {
            let stream = Situation {
                call: Call { session: 0, number: 0 },
                topic: &topic,
                place: &place,
                is_paced: false,
                may_be_behind: true,
                is_live: false,
                is_slow: true,
            };
            reading.begin(now, &mut shared, &mut reads, &held, stream);
            reading.on_page((now, Stamp(0)), &mut held, Some(&nothing));
        }
        assert_eq!(held.unclear().count(), 0, "the rest wait 2 s each");
    }
}
