//! A room against a model of what its acknowledged calls mean. `ROOMS_SEEDS=FROM..TO` runs other seeds.
//!
//! In each round, members make one call or two that cross. Publishes fail though some nodes read them,
//! and calls are retried. Then all their nodes are cut off, and a newcomer must see what the model says.
//! Between rounds nodes restart, lose their rooms and get wrong clocks, and must then agree with that.

use std::collections::{BTreeMap, BTreeSet};

use rooms::record::{Ids, Role};
use rooms::*;

use crate::world::*;

const NODES: usize = 4;
const PEOPLE: usize = 5;
const ROUNDS: usize = 30;
const TRIES: usize = 12;

/// Somebody's place in a room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Seat {
    role: Option<Role>,
    is_banned: bool,
}

/// What a node shows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct View {
    seats: BTreeMap<AccountId, Seat>,
    links: usize,
    /// Of those that were acknowledged. No other node can repeat one that failed.
    messages: Ids,
}

#[derive(Debug)]
struct Call {
    by: Who,
    request: Request,
    was_in: bool,
    /// That of its last try.
    answer: Answer,
    /// A try has failed, and may have taken effect.
    has_failed: bool,
}

impl Call {
    fn action(&self) -> Option<&Action> {
        if let Request::In(_, action) = &self.request { Some(action) } else { None }
    }

    /// Whose place or messages it may change.
    fn target(&self) -> Option<AccountId> {
        match self.action() {
            None | Some(Action::Leave) => Some(self.by.id),
            Some(
                Action::Invite(who)
                | Action::SetRole(who, _)
                | Action::Remove { who, .. }
                | Action::Purge(who)
                | Action::Unban(who),
            ) => Some(*who),
            _ => None,
        }
    }

    fn is_undo(&self) -> bool {
        matches!(
            self.action(),
            Some(Action::Remove { undo: true, .. } | Action::CloseLinks { undo: true })
        )
    }
}

struct Trial {
    world: World,
    kind: Kind,
    room: RoomId,
    /// The first is the founder, who stays.
    people: Vec<Who>,
    /// The founder, on a node that forgets the room before each look.
    newcomer: Who,
    link: Link,
    model: View,
    /// With their authors, and the calls that repeat them.
    sent: BTreeMap<RecordId, (Who, Action)>,
    /// What the founder has taken away, which nobody can undo.
    gone: Ids,
    /// What crossed a leave, or was hidden after an `undo`. If it only lacks a grant, a new one shows it.
    undone: Ids,
    /// Whom an `undo` has left banned. They may be in again as soon as that is lifted.
    banned_again: BTreeSet<AccountId>,
    /// Changes that were acknowledged after a try had failed.
    retried: usize,
    story: Vec<String>,
}

impl Trial {
    fn new(seed: u64) -> Self {
        let mut world = World::new(seed);
        let kind =
            [Kind::Private, Kind::Public, Kind::Private, Kind::Announcements][seed as usize % 4];
        (0..NODES).for_each(|_| _ = world.add_node(true));
        let people: Vec<_> = (0..PEOPLE).map(|n| world.add_account(n % NODES, "Ada")).collect();
        let room = world.room(kind, &people);
        for (who, role) in [(1, Role::Owner), (2, Role::Moderator)] {
            world.act(people[0], room, appoint(people[who], role));
        }
        let (link, newcomer) = (world.link(people[0], room), world.import(people[0]));
        let (model, sent, gone, undone, banned_again, retried) = Default::default();
        let story = vec![format!("seed {seed}: {kind:?} {people:?}")];
        let mut trial = Self {
            world,
            kind,
            room,
            people,
            newcomer,
            link,
            model,
            sent,
            gone,
            undone,
            banned_again,
            retried,
            story,
        };
        trial.model = trial.look();
        trial
    }

    fn view(&self, who: Who) -> Option<View> {
        let room = self.world.nodes[who.node].driver.room(who.id, self.room).ok()?;
        let seat =
            |id| Seat { role: room.member(id).map(|it| it.role), is_banned: room.is_banned(id) };
        let shown = self.world.shown(who.node, self.room).into_iter().map(|it| it.post.id);
        Some(View {
            seats: self.people.iter().map(|it| (it.id, seat(it.id))).collect(),
            links: room.links().count(),
            messages: shown.filter(|id| self.sent.contains_key(id)).collect(),
        })
    }

    /// What the stores alone hold.
    fn look(&mut self) -> View {
        let only = self.newcomer.node;
        self.world.nodes.iter_mut().enumerate().for_each(|(n, it)| it.is_cut_off = n != only);
        self.world.lose_rooms(only);
        self.world.run(SECOND);
        self.world.act(self.newcomer, self.room, Action::Refresh);
        self.world.nodes.iter_mut().enumerate().for_each(|(n, it)| it.is_cut_off = n == only);
        self.view(self.newcomer).expect("the founder is in")
    }

    fn choose(&mut self, about: Who) -> (Who, Request) {
        let rng = &mut self.world.rng;
        let is_boss = |it: &&Who| self.model.seats[&it.id].role >= Some(Role::Moderator);
        let boss = *rng.choice(Vec::from_iter(self.people.iter().filter(is_boss))).unwrap();
        let anybody = *rng.choice(&self.people).unwrap();
        let role =
            rng.choice([Role::Member, Role::Moderator, Role::Moderator, Role::Owner]).unwrap();
        let (ban, purge, undo) = (rng.bool(), rng.u8(..4) == 0, rng.u8(..4) == 0);
        let seat = self.model.seats[&about.id];
        let (by, action) = match (rng.u8(..100), rng.choice(&self.sent)) {
            (0..50, _) if seat.is_banned => (boss, Action::Unban(about.id)),
            (0..30, _) if seat.role.is_none() => (boss, Action::Invite(about.id)),
            (0..60, _)
                if self.world.nodes[about.node].driver.room(about.id, self.room).is_err() =>
            {
                return (about, Request::Join(self.link));
            }
            (0..25, _) => (boss, appoint(about, role)),
            (25..42, _) => (boss, Action::Remove { who: about.id, ban, purge, undo }),
            (42..50 | 60, _) => (about, Action::Leave),
            (50..53, _) => (boss, Action::Purge(about.id)),
            (53..55, _) => (boss, Action::Invite(about.id)),
            (55..57, _) => (boss, Action::Unban(about.id)),
            (57..64, _) => (boss, Action::MakeLink),
            (64..67, _) => (boss, Action::CloseLinks { undo }),
            (67..72, Some((id, _))) => (boss, Action::Delete(*id)),
            (72..77, Some((_, repeat))) => repeat.clone(),
            _ => (anybody, keyed(&rng.u64(..).to_string())),
        };
        (by, Request::In(self.room, action))
    }

    /// Starts them together, and retries each that fails, or now and then gives a moderator's up.
    fn make(&mut self, requests: Vec<(Who, Request)>) -> Vec<Call> {
        let numbers: Vec<_> = requests
            .iter()
            .map(|(by, it)| (self.view(*by).is_some(), self.start(*by, it)))
            .collect();
        let is_alone = numbers.len() == 1;
        let finish = |((by, request), (was_in, number))| {
            let mut call =
                Call { by, request, was_in, answer: self.world.finish(number), has_failed: false };
            let may_give_up = call.target().is_some_and(|it| it != by.id);
            for tries in 1.. {
                if !matches!(
                    call.answer,
                    Err(Error::Network(_) | Error::Stale | Error::Unconfirmed)
                ) {
                    break;
                }
                call.has_failed = true;
                if may_give_up && self.world.rng.u8(..5) == 0 {
                    break;
                }
                self.world.is_stormy &= tries < TRIES;
                assert!(tries < 4 * TRIES, "{call:?} never succeeds");
                if self.world.rng.u8(..6) == 0 && is_alone {
                    self.world.restart(by.node);
                }
                let number = self.start(by, &call.request);
                call.answer = self.world.finish(number);
            }
            // Its grant is published.
            call.has_failed |= call.answer == Err(Error::Closing);
            self.story.push(format!("  {call:?}"));
            call
        };
        requests.into_iter().zip(numbers).map(finish).collect()
    }

    fn start(&mut self, by: Who, request: &Request) -> u64 {
        let World { rng, nodes, .. } = &mut self.world;
        nodes[by.node].mishap = rng.bool().then(|| Mishap {
            after: rng.choice([0, 0, 0, 1, 2, 3]).unwrap(),
            witnesses: (0..NODES).filter(|_| rng.bool()).collect(),
        });
        self.world.start(by, request.clone())
    }

    /// What the documents say that an acknowledged call does.
    fn apply(&mut self, call: &Call, done: &Done) {
        let theirs = self.messages_of(call.target().unwrap_or(call.by.id));
        let View { seats, links, messages } = &mut self.model;
        let seat = seats.get_mut(&call.target().unwrap_or(call.by.id)).unwrap();
        let is_private = self.kind == Kind::Private;
        let mut taken = Ids::new();
        match (call.action(), done) {
            (None, _) => seat.role = seat.role.or(Some(Role::Member)),
            (Some(Action::Invite(_)), _) if is_private => {
                seat.role = seat.role.or(Some(Role::Member))
            }
            (Some(Action::SetRole(_, role)), _) => seat.role = Some(*role),
            // One who was removed, and invited again, only takes the room off their list.
            (Some(Action::Leave), _) if !call.was_in => {}
            (Some(Action::Leave), _) => seat.role = None,
            (Some(Action::Unban(_)), _) => seat.is_banned = false,
            (Some(&Action::Remove { ban, purge, .. }), _) => {
                (*seat, *links) = (Seat { role: None, is_banned: ban || seat.is_banned }, 0);
                taken.extend(theirs.iter().filter(|_| purge));
            }
            (Some(Action::Purge(_)), _) => taken = theirs,
            (Some(Action::Delete(id)), _) => taken.extend([id]),
            (Some(Action::CloseLinks { .. }), _) => *links = 0,
            (_, Done::Link(link)) => {
                (self.link, *links) = (**link, *links + usize::from(is_private))
            }
            (Some(action), Done::Sent(id)) => {
                let text = |it: &Action| format!("{it:?}");
                let first =
                    self.sent.iter().find(|it| text(&it.1.1) == text(action)).map(|it| *it.0);
                assert!(first.is_none_or(|it| it == *id), "a retry is another message");
                messages.extend(first.is_none().then_some(id));
                self.sent.insert(*id, (call.by, action.clone()));
            }
            _ => {}
        }
        messages.retain(|id| !taken.contains(id));
        self.gone.extend(taken.iter().filter(|_| call.by == self.people[0]));
        self.retried += usize::from(call.has_failed && call.target().is_some());
    }

    /// Takes from `seen` what the documents leave open, and compares the rest.
    fn compare(&mut self, calls: &[Call], seen: View) {
        let calls: Vec<_> = calls.iter().filter(|it| it.answer.is_ok() || it.has_failed).collect();
        let (mut people, mut messages) = (BTreeSet::new(), Ids::new());
        for (index, call) in calls.iter().enumerate() {
            let other = calls.get(1 - index);
            let is_crossed = |who| other.is_some_and(|it| it.is_undo() || it.target() == Some(who));
            let is_sure = call.answer.is_ok()
                && !is_crossed(call.by.id)
                && !call.target().is_some_and(is_crossed);
            let theirs = call.target().map(|who| self.messages_of(who)).unwrap_or_default();
            if call.is_undo() {
                people.extend(seen.seats.keys().filter(|it| Some(**it) != call.target()));
                messages.extend(self.sent.keys());
                // One whom its target had appointed may have unbanned them.
                if let Some(who) = call.target() {
                    self.model.seats.get_mut(&who).unwrap().is_banned |= seen.seats[&who].is_banned;
                }
                self.undone.extend(self.sent.keys().filter(|it| !seen.messages.contains(it)));
                self.banned_again
                    .extend(seen.seats.iter().filter(|it| it.1.is_banned).map(|it| it.0));
            }
            match (call.action(), &call.answer) {
                (None | Some(Action::Invite(_) | Action::SetRole(..) | Action::Unban(_)), _) => {
                    messages.extend(&(&theirs & &self.undone) - &self.model.messages);
                }
                _ if is_sure => {}
                (Some(Action::Purge(_) | Action::Remove { purge: true, .. }), _) => {
                    messages.extend(theirs);
                }
                (Some(Action::Delete(id)), _) => messages.extend([id]),
                (_, Ok(Done::Sent(id))) => {
                    messages.insert(*id);
                    self.undone.insert(*id);
                }
                _ => {}
            }
            if let Some(Action::Unban(who)) = call.action()
                && self.banned_again.contains(who)
            {
                self.model.seats.get_mut(who).unwrap().role = seen.seats[who].role;
            }
            people.extend(call.target().filter(|_| !is_sure));
            let makes_more = call.has_failed && matches!(call.action(), Some(Action::MakeLink));
            if !is_sure || makes_more || other.is_some() {
                self.model.links = seen.links;
            }
        }
        self.model.seats.extend(people.iter().map(|who| (*who, seen.seats[who])));
        self.model.messages = &(&self.model.messages - &messages) | &(&seen.messages & &messages);
        assert_eq!(seen, self.model, "a newcomer differs from the model");
        assert!(seen.messages.is_disjoint(&self.gone), "a message is back");
    }

    fn messages_of(&self, who: AccountId) -> Ids {
        self.sent.iter().filter(|(_, (author, _))| author.id == who).map(|(id, _)| *id).collect()
    }

    fn round(&mut self) {
        let about = self.people[self.world.rng.usize(1..PEOPLE)];
        let count = self.world.rng.choice([1, 1, 2]).unwrap();
        let mut requests: Vec<_> = (0..count).map(|_| self.choose(about)).collect();
        // A failed one may be lost unless it is retried, so no removal may come between. See `unstored`.
        if requests.iter().any(|(by, it)| self.is_own_deletion(*by, it)) {
            requests.truncate(1);
        }
        self.world.is_stormy = self.world.rng.u8(..5) == 0;
        self.story.push("round".into());
        let mut calls = self.make(requests);
        self.world.is_stormy = false;
        self.world.nodes.iter_mut().for_each(|it| it.mishap = None);
        // A message that crosses a purge may come after it.
        calls.sort_by_key(|it| matches!(it.answer, Ok(Done::Sent(_))));
        for call in &calls {
            call.answer.iter().for_each(|done| self.apply(call, done));
        }
        let seen = self.look();
        self.compare(&calls, seen);

        self.upset();
        if calls.iter().any(|it| it.has_failed) {
            // A failed try may yet be stored, or be passed on by a node that has read it.
            self.world.run(60 * SECOND);
            // A node with no member may lack its key, and would open it on any later day.
            for node in 0..NODES {
                if self.people.iter().all(|it| it.node != node || self.view(*it).is_none()) {
                    self.world.restart(node);
                }
            }
            let seen = self.look();
            self.compare(&calls, seen);
        }
        self.world.run(FRESH);
        for who in &self.people {
            let view = self.view(*who);
            assert!(
                view.as_ref().is_none_or(|it| *it == self.model),
                "{who:?} sees {view:?}, not {:?}",
                self.model
            );
        }
    }

    fn is_own_deletion(&self, by: Who, request: &Request) -> bool {
        match request {
            Request::In(_, Action::Purge(who)) => *who == by.id,
            Request::In(_, Action::Delete(id)) => self.sent[id].0 == by,
            _ => false,
        }
    }

    fn upset(&mut self) {
        let (node, fault) = (self.world.rng.usize(..NODES), self.world.rng.u8(..8));
        self.story.push(format!("  fault {fault} at node {node}"));
        match fault {
            0 => self.world.restart(node),
            1 => self.world.lose_rooms(node),
            2 => {
                let right = self.world.nodes[self.newcomer.node].clock;
                self.world.nodes[node].clock =
                    right - 300 * SECOND + SECOND * self.world.rng.u32(..600);
            }
            _ => {}
        }
    }
}

impl Drop for Trial {
    /// Tells what led to a failure.
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("{}", self.story.join("\n"));
        }
    }
}

#[test]
fn all_nodes_show_what_the_acknowledged_calls_mean() {
    let mut retried = 0;
    for seed in seeds("0..40") {
        let mut trial = Trial::new(seed);
        (0..ROUNDS).for_each(|_| trial.round());
        retried += trial.retried;
    }
    println!("{retried} changes were acknowledged at a retry");
    assert!(retried > 0);
}
