//! The four promises, under random schedules with partitions, restarts, wrong clocks, expiry and a
//! modified member. `ROOMS_SEEDS=FROM..TO` runs other seeds.

use std::collections::BTreeSet;
use std::time::Duration;

use base::Instant;
use rooms::record::{Ids, Role};
use rooms::*;

use crate::modified::Modified;
use crate::world::*;

const NODES: usize = 5;
const PEOPLE: usize = 12;
const STEPS: usize = 150;

struct Call {
    number: u64,
    by: Who,
    request: Request,
    at: Instant,
}

struct Trial {
    world: World,
    address: Address,
    room: RoomId,
    /// The founder, the modified member, and then the others.
    people: Vec<Who>,
    modified: Modified,
    links: Vec<Link>,
    calls: Vec<Call>,
    /// A node with no member.
    outsider: Who,
}

/// How much was checked, so that a schedule in which nothing happens cannot pass.
#[derive(Debug, Default)]
struct Counts {
    kept: usize,
    deleted: usize,
    secret: usize,
}

impl Trial {
    fn new(seed: u64, kind: Kind) -> Self {
        let mut world = World::new(seed);
        for _ in 0..=NODES {
            let node = world.add_node(true);
            world.nodes[node].clock = world.nodes[node].clock + SECOND * world.rng.u32(..300);
        }
        let people: Vec<_> =
            (0..PEOPLE).map(|n| world.add_account(n % NODES, &format!("person {n}"))).collect();
        let outsider = world.add_account(NODES, "outsider");
        let room = world.room(kind, &people[..8]);
        for (who, role) in [(1, Role::Moderator), (2, Role::Moderator), (3, Role::Owner)] {
            world.act(people[0], room, appoint(people[who], role));
        }
        let links = vec![world.link(people[0], room)];
        let modified = Modified::of(&world, people[1], room);
        Self {
            address: modified.address,
            world,
            room,
            people,
            modified,
            links,
            calls: Vec::new(),
            outsider,
        }
    }

    fn done(&self, call: &Call) -> Option<(&Done, Instant)> {
        let (answer, at) = self.world.answers.get(&call.number)?;
        Some((answer.as_ref().ok()?, *at))
    }

    fn actions(&self) -> impl Iterator<Item = (&Call, &Action)> {
        self.calls.iter().filter_map(|call| match &call.request {
            Request::In(_, action) => Some((call, action)),
            _ => None,
        })
    }

    fn sent(&self) -> impl Iterator<Item = (&Call, RecordId)> {
        self.calls.iter().filter_map(|call| match self.done(call)? {
            (Done::Sent(id), _) => Some((call, *id)),
            _ => None,
        })
    }

    fn is_modified_out(&self) -> bool {
        self.actions()
            .any(|(call, it)| target(it) == Some(self.people[1].id) && self.done(call).is_some())
    }

    fn pick(&mut self, from: usize) -> Who {
        self.people[self.world.rng.usize(from..PEOPLE)]
    }

    fn start(&mut self, by: Who, request: Request) {
        let number = self.world.start(by, request.clone());
        self.calls.push(Call { number, by, request, at: self.world.now });
    }

    fn step(&mut self, step: usize) {
        let (anybody, other, node) = (self.pick(0), self.pick(2), self.world.rng.usize(..NODES));
        let (founder, boss) =
            (self.people[0], self.people[[0, 0, 2, 3][self.world.rng.usize(..4)]]);
        let (coin, dice) = (self.world.rng.bool(), self.world.rng.usize(..1000));
        let sent: Vec<_> =
            self.sent().filter(|(call, _)| call.by != self.people[1]).map(|it| it.1).collect();
        let (by, action) = match self.world.rng.u8(..100) {
            0..40 => (anybody, send(&format!("private text {step}"))),
            40..44 => (boss, Action::Invite(other.id)),
            44..49 => {
                (boss, Action::Remove { who: other.id, ban: coin, purge: dice < 300, undo: false })
            }
            49..52 => {
                (boss, appoint(other, [Role::Member, Role::Moderator, Role::Owner][dice % 3]))
            }
            52..57 if !sent.is_empty() => (boss, Action::Delete(sent[dice % sent.len()])),
            57 => (boss, Action::Unban(other.id)),
            58 => (boss, Action::Purge(other.id)),
            59 => (other, Action::Leave),
            60..62 => (boss, Action::MakeLink),
            62..65 if !self.is_modified_out() => (founder, ban(self.people[1])),
            62..72 if self.is_modified_out() => {
                return self.modified.fight_back(&mut self.world, dice, sent.into_iter().collect());
            }
            65..68 if self.address.kind == Kind::Private => {
                // Any member could tell a removed one everything, so that is not tried.
                let is_removed = |id| {
                    self.actions()
                        .any(|it| matches!(*it.1, Action::Remove { who, .. } if who == id))
                };
                let readers: Vec<_> =
                    self.people.iter().map(|it| it.id).filter(|it| !is_removed(*it)).collect();
                let readers: Vec<_> =
                    readers.into_iter().map(|it| (it, self.world.rng.bool())).collect();
                return self.modified.split_key(&mut self.world, &readers);
            }
            72..80 => {
                let link = self.calls.iter().rev().find_map(|call| match self.done(call)? {
                    (Done::Link(link), _) => Some(**link),
                    _ => None,
                });
                let invitation =
                    self.world.invitations(other).first().copied().map(Request::Accept);
                return self.start(
                    other,
                    invitation.unwrap_or(Request::Join(link.unwrap_or(self.links[0]))),
                );
            }
            80..88 => return self.world.nodes[node].is_cut_off = dice < 300,
            88..95 => return self.world.nodes[node].lag = SECOND * (dice % 60) as u32,
            95..99 => return self.world.restart(node),
            99 if coin => return self.world.run(RETENTION * (dice as u32 % 5 + 1) / 2),
            _ => return,
        };
        self.start(by, Request::In(self.room, action));
    }

    fn storm(&mut self) {
        self.world.is_stormy = true;
        for step in 0..STEPS {
            self.step(step);
            let pause = Duration::from_millis([0, 0, 100, 1000, 4000][self.world.rng.usize(..5)]);
            self.world.run(pause);
        }
        self.world.is_stormy = false;
        for node in &mut self.world.nodes {
            (node.is_cut_off, node.lag) = (false, Duration::ZERO);
        }
        self.world.run(90 * SECOND);
        self.start(self.people[0], Request::In(self.room, send("private text at the end")));
        self.world.run(120 * SECOND);
    }

    /// Whether anything else was asked about `who` that `call` may not have seen, or that may not have
    /// seen `call`. With `or_later`, whatever followed counts too.
    fn is_crossed(&self, call: &Call, who: AccountId, or_later: bool) -> bool {
        // A publish that failed may be stored much later.
        let end = |it: &Call| self.done(it).map_or(it.at + 60 * SECOND, |(_, at)| at);
        let concerns = |it: &Call| match &it.request {
            Request::In(_, Action::Leave) | Request::Join(_) | Request::Accept(_) => {
                it.by.id == who
            }
            Request::In(_, action) => target(action) == Some(who),
            _ => false,
        };
        let others = self.calls.iter().filter(|it| it.number != call.number && concerns(it));
        others.into_iter().any(|it| end(it) >= call.at && (or_later || it.at <= end(call)))
    }

    /// Whether `call` was acknowledged, and its author's right cannot have been taken meanwhile.
    fn is_final(&self, call: &Call) -> bool {
        let is_first_hand =
            |it: (&Call, &Action)| target(it.1) != Some(call.by.id) || it.0.by == self.people[0];
        self.done(call).is_some()
            && !self.is_crossed(call, call.by.id, false)
            && self.actions().all(is_first_hand)
    }

    fn members(&self) -> Vec<Who> {
        self.people.iter().copied().filter(|it| self.world.role(*it, self.room).is_some()).collect()
    }

    /// Of those that are too young for any node to have let them expire.
    fn shown(&self, who: Who) -> Vec<RecordId> {
        let since = self.world.nodes[0].clock + (self.world.now - Instant(0)) - RETENTION / 2;
        let shown = self.world.shown(who.node, self.room).into_iter();
        shown.filter(|it| it.sent_at > since).map(|it| it.post.id).collect()
    }

    fn check_agreement(&mut self, counts: &mut Counts) {
        let founder = self.people[0];
        // A new node gets the same records in another order.
        let newcomer = self.world.import(founder);
        self.world.run(120 * SECOND);
        for who in self.members().into_iter().chain([newcomer]) {
            assert_eq!(
                self.world.members(who, self.room),
                self.world.members(founder, self.room),
                "{who:?}"
            );
            assert_eq!(self.shown(who), self.shown(founder), "{who:?}");
        }
        let is_touched = |call: &Call, id| {
            let is_founding = self.people[..8].contains(&call.by);
            !is_founding
                || self.actions().any(|(other, action)| match action {
                    Action::Delete(deleted) => *deleted == id,
                    Action::Purge(who) | Action::Remove { who, purge: true, .. } => {
                        *who == call.by.id
                    }
                    Action::Leave => other.by == call.by && other.at <= call.at,
                    Action::SetRole(..) if self.address.kind != Kind::Announcements => false,
                    Action::Remove { who, .. } | Action::SetRole(who, _) => {
                        *who == call.by.id && other.at <= call.at
                    }
                    _ => false,
                })
        };
        let young = self.sent().filter(|(call, _)| self.world.now - call.at < RETENTION / 3);
        for (call, id) in young.filter(|(call, id)| self.is_final(call) && !is_touched(call, *id)) {
            assert!(
                self.shown(founder).contains(&id),
                "{:?} of {:?} is lost",
                call.request,
                call.by
            );
            counts.kept += 1;
        }
    }

    fn check_deletions(&self, counts: &mut Counts) {
        let mut deleted = Ids::new();
        for (call, action) in self.actions().filter(|(call, _)| self.is_final(call)) {
            match *action {
                Action::Delete(id) => deleted.extend([id]),
                Action::Purge(who) | Action::Remove { who, purge: true, .. }
                    if !self.is_crossed(call, who, false) =>
                {
                    let is_earlier =
                        |it: &Call| it.by.id == who && self.done(it).unwrap().1 < call.at;
                    deleted.extend(self.sent().filter(|it| is_earlier(it.0)).map(|it| it.1));
                }
                _ => {}
            }
        }
        for message in self.members().iter().flat_map(|it| self.world.shown(it.node, self.room)) {
            assert!(
                !deleted.contains(&message.post.id) && text_of(message) != "forbidden",
                "{message:?}"
            );
        }
        assert_eq!(self.world.role(self.people[0], self.room), Some(Role::Owner));
        assert!(!self.is_modified_out() || !self.members().contains(&self.people[1]));
        counts.deleted += deleted.len();
    }

    fn check_removed_read_nothing(&mut self, counts: &mut Counts) {
        self.modified.learn_link(&self.links[0]);
        let read_by_modified = self.modified.can_read(&self.world);
        for (call, action) in self.actions().filter(|(call, _)| self.is_final(call)) {
            let Action::Remove { who, .. } = *action else { continue };
            let who = *self.people.iter().find(|it| it.id == who).unwrap();
            let readable = match who == self.modified.who {
                true => read_by_modified.clone(),
                false if self.is_crossed(call, who.id, true) => continue,
                false => Modified::new(&self.world, who, self.address).can_read(&self.world),
            };
            let since = self.done(call).unwrap().1 + FRESH;
            for (sent, id) in self.sent().filter(|(sent, _)| sent.at >= since) {
                assert!(
                    !readable.contains(&id),
                    "{who:?} reads {:?} of {:?}",
                    sent.request,
                    sent.by
                );
                counts.secret += 1;
            }
        }
    }

    /// Even one who knows the address, and so can open the log and the inboxes, finds no name there.
    fn check_outsider_learns_nothing(&self) {
        let (network, outsider) = (self.world.network(), &self.world.nodes[self.outsider.node]);
        let topics =
            self.people.iter().map(|it| it.id.inbox(network)).chain([self.address.log(network)]);
        let topics: BTreeSet<_> =
            topics.chain([self.address.messages(network, None)]).map(|it| it.id()).collect();
        let stored = topics
            .iter()
            .filter_map(|it| self.world.topics.get(it))
            .flatten()
            .map(|it| &it.message);
        let modified = self.world.nodes[self.modified.who.node].driver.network().node;
        let honest = stored.filter(|it| it.origin != modified).map(|it| &it.payload[..]);
        for bytes in honest.chain(outsider.disk.values().map(Vec::as_slice)) {
            let text = String::from_utf8_lossy(bytes);
            assert!(["person ", "the garden", "private text"].iter().all(|it| !text.contains(it)));
        }
        assert!(outsider.kept.is_empty());
        assert!(Modified::new(&self.world, self.outsider, self.address).secrets.is_empty());
    }
}

impl Drop for Trial {
    /// Tells what led to a failure.
    fn drop(&mut self) {
        for Call { number, by, request, at } in
            self.calls.iter().filter(|_| std::thread::panicking())
        {
            println!(
                "{:?} {by:?} {request:?}: {:?}",
                *at - Instant(0),
                self.world.answers.get(number)
            );
        }
    }
}

fn target(action: &Action) -> Option<AccountId> {
    match *action {
        Action::Invite(who) | Action::SetRole(who, _) | Action::Remove { who, .. } => Some(who),
        _ => None,
    }
}

fn run(kind: Kind) -> Counts {
    let mut counts = Counts::default();
    for seed in seeds("0..25") {
        println!("seed {seed}");
        let mut trial = Trial::new(seed, kind);
        trial.storm();
        trial.check_deletions(&mut counts);
        if kind == Kind::Private {
            trial.check_removed_read_nothing(&mut counts);
            trial.check_outsider_learns_nothing();
        }
        trial.check_agreement(&mut counts);
    }
    println!("{counts:?}");
    assert!(counts.kept > 0 && counts.deleted > 0);
    counts
}

#[test]
fn a_private_room_keeps_its_promises_in_a_storm() {
    assert!(run(Kind::Private).secret > 0);
}

#[test]
fn a_public_room_keeps_its_promises_in_a_storm() {
    run(Kind::Public);
}

#[test]
fn a_room_for_announcements_keeps_its_promises_in_a_storm() {
    run(Kind::Announcements);
}
