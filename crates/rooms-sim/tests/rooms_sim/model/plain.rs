//! A community as the manual describes it: a list of deeds in one order, of which an `undo` strikes some out.
//! It has no records, ids or passes, and shares no code with the engine.

use std::collections::BTreeSet;

pub const PEOPLE: usize = 7;
pub const FOUNDER: usize = 0;
pub const OWNER: usize = 1;

/// A member has 0. An owner has one less than whoever made them one.
pub type Rank = u8;
pub const MODERATOR: Rank = 1;
const TOP: Rank = 100;

#[derive(Clone, Debug, PartialEq)]
pub enum Deed {
    Join,
    Leave,
    /// In the channel that moderators add, or else the general one.
    Send {
        in_extra: bool,
    },
    /// With a rank of 0 it is a demotion.
    Appoint(usize, Rank),
    Remove {
        who: usize,
        ban: bool,
        purge: bool,
        undo: bool,
    },
    Unban(usize),
    Approve(usize),
    Entry(&'static str),
    TimeOut(usize, bool),
    AddChannel,
    /// The message at that place in the history.
    Delete(usize),
    /// All messages so far expire, and the room forgets who is not in it.
    Expire,
}

#[derive(Debug)]
struct Line {
    by: usize,
    rank: Rank,
    deed: Deed,
    is_void: bool,
    /// Those whom it approves, each as of a place in the history.
    approves: Vec<(usize, usize)>,
    /// Those whose roles an `undo` has ended, since they had them from its target or have left.
    relieves: Vec<usize>,
}

#[derive(Clone, Default)]
pub struct Person {
    pub is_in: bool,
    pub is_banned: bool,
    pub rank: Rank,
    pub is_timed_out: bool,
    /// They were made a member by a demotion, which a leave gives up like any role.
    is_demoted: bool,
    /// They joined under a ban that an `undo` has brought back, and are in again once that is lifted.
    has_joined_in_ban: bool,
    /// The room knows that they have been there.
    is_known: bool,
    /// Who gave them their role, who gave that one theirs, and so on.
    patrons: Vec<usize>,
    /// The places of their removals and approvals.
    removals: Vec<usize>,
    approvals: Vec<usize>,
}

#[derive(Clone)]
pub struct Message {
    pub at: usize,
    pub by: usize,
    in_extra: bool,
    in_timeout: bool,
    /// It was sent under a ban that an `undo` has brought back, and no later removal has let it stay.
    in_ban: bool,
    /// Its author has been a moderator since.
    is_exempt: bool,
}

#[derive(Clone)]
pub struct State {
    pub people: [Person; PEOPLE],
    pub entry: &'static str,
    pub has_extra: bool,
    messages: Vec<Message>,
}

#[derive(Debug, Default)]
pub struct History(Vec<Line>);

impl Person {
    /// An approval covers all that they wrote before it, and lasts until their next removal.
    fn is_approved_at(&self, at: usize) -> bool {
        self.approvals.iter().any(|from| !self.removals.iter().any(|it| from < it && *it < at))
    }

    fn lose_role(&mut self) {
        (self.rank, self.patrons, self.is_demoted) = (0, Vec::new(), false);
    }
}

impl State {
    pub fn is_waiting(&self, who: usize) -> bool {
        let it = &self.people[who];
        self.entry != "open" && it.rank == 0 && !it.is_approved_at(usize::MAX)
    }

    pub fn may_join(&self, who: usize) -> bool {
        !(self.people[who].is_banned || self.entry == "closed" && self.is_waiting(who))
    }

    pub fn may_write(&self, who: usize) -> bool {
        let it = &self.people[who];
        it.is_in && !self.is_waiting(who) && (it.rank > 0 || !it.is_timed_out)
    }

    pub fn messages(&self) -> impl Iterator<Item = &Message> {
        self.messages.iter().filter(|it| !(it.in_ban && self.people[it.by].is_banned))
    }

    pub fn fold(&self, it: &Message) -> Option<&'static str> {
        if it.in_extra && !self.has_extra {
            Some("no_channel")
        } else if it.is_exempt {
            None
        } else if self.entry != "open" && !self.people[it.by].is_approved_at(it.at) {
            Some("unapproved")
        } else {
            it.in_timeout.then_some("timeout")
        }
    }

    fn apply(&mut self, at: usize, Line { by, rank, deed, approves, relieves, .. }: &Line) {
        let (by, people) = (*by, &mut self.people);
        approves.iter().for_each(|(who, at)| people[*who].approvals.push(*at));
        for &who in relieves {
            let it = &mut people[who];
            it.removals.extend((!it.is_in && it.rank > 0).then_some(at));
            it.lose_role();
        }
        match *deed {
            Deed::Join => {
                let it = &mut people[by];
                (it.is_in, it.has_joined_in_ban, it.is_known) = (!it.is_banned, it.is_banned, true);
            }
            Deed::Leave => {
                (people[by].is_in, people[by].has_joined_in_ban) = (false, false);
                // They gave up no role that a removal had taken, though that is void now.
                (*rank > 0).then(|| people[by].lose_role());
            }
            Deed::Send { in_extra } => {
                let (in_timeout, in_ban) = (people[by].is_timed_out, people[by].is_banned);
                self.messages.push(Message {
                    at,
                    by,
                    in_extra,
                    in_timeout,
                    in_ban,
                    is_exempt: false,
                });
            }
            // An `undo` may have given them back a rank that this could not have touched.
            Deed::Appoint(who, 0) | Deed::Remove { who, .. } if people[who].rank >= *rank => {}
            Deed::Appoint(who, rank) => {
                let patrons = [&people[by].patrons[..], &[by]].concat();
                let it = &mut people[who];
                (it.rank, it.is_banned, it.is_in) = (rank, false, true);
                it.is_demoted = rank == 0;
                it.patrons = if rank > 0 { patrons } else { Vec::new() };
            }
            Deed::Remove { who, ban, purge, .. } => {
                let it = &mut people[who];
                (it.is_in, it.is_banned) = (false, it.is_banned || ban);
                it.has_joined_in_ban = false;
                it.removals.push(at);
                it.lose_role();
                self.messages.retain(|it| !(purge && it.by == who));
                self.messages.iter_mut().for_each(|it| it.in_ban &= it.by != who);
            }
            Deed::Unban(who) => {
                let it = &mut people[who];
                (it.is_in, it.is_banned) = (it.is_in || it.has_joined_in_ban, false);
            }
            Deed::Approve(_) => {}
            Deed::Entry(entry) => self.entry = entry,
            Deed::TimeOut(who, is_on) => people[who].is_timed_out = is_on,
            Deed::AddChannel => self.has_extra = true,
            Deed::Delete(message) => self.messages.retain(|it| it.at != message),
            Deed::Expire => {
                self.messages.clear();
                people.iter_mut().for_each(|it| it.is_known = it.is_in);
            }
        }
        self.messages.iter_mut().for_each(|it| it.is_exempt |= self.people[it.by].rank > 0);
    }
}

impl History {
    /// The place of the next deed.
    pub fn next(&self) -> usize {
        self.0.len() + 1
    }

    pub fn state(&self) -> State {
        let mut state = State {
            people: Default::default(),
            entry: "open",
            has_extra: false,
            messages: Vec::new(),
        };
        for (who, rank) in [(FOUNDER, TOP), (OWNER, TOP - 1)] {
            state.people[who] = Person { is_in: true, is_known: true, rank, ..Person::default() };
            state.people[who].approvals.push(0);
        }
        let lines = (1..).zip(&self.0).filter(|it| !it.1.is_void);
        lines.for_each(|(at, line)| state.apply(at, line));
        state
    }

    /// Those who have given `who` a role.
    pub fn appointers(&self, who: usize) -> BTreeSet<usize> {
        let is_meant = |it: &&Line| matches!(it.deed, Deed::Appoint(to, 1..) if to == who);
        self.0
            .iter()
            .filter(is_meant)
            .map(|it| it.by)
            .chain((who == OWNER).then_some(FOUNDER))
            .collect()
    }

    pub fn highest_rank(&self, who: usize) -> Rank {
        let rank = |it: &Line| {
            if let Deed::Appoint(to, rank) = it.deed
                && to == who
            {
                rank
            } else {
                0
            }
        };
        self.0
            .iter()
            .map(rank)
            .chain([History::default().state().people[who].rank])
            .max()
            .unwrap_or(0)
    }

    pub fn has_undone(&self, who: usize) -> bool {
        self.0.iter().any(|it| it.by == who && matches!(it.deed, Deed::Remove { undo: true, .. }))
    }

    pub fn push(&mut self, by: usize, deed: Deed) {
        let (state, at) = (self.state(), self.next());
        let (mut approves, mut relieves) = (Vec::new(), Vec::new());
        match deed {
            Deed::Approve(who) | Deed::Appoint(who, _) => approves.push((who, at)),
            Deed::Entry("approval" | "closed") => {
                for (who, it) in
                    state.people.iter().enumerate().filter(|it| it.1.is_known || it.1.is_in)
                {
                    // One who is out after a removal is approved only for the time before it.
                    let joined =
                        self.0.iter().rposition(|it| it.by == who && it.deed == Deed::Join);
                    let last = if it.is_in { at } else { joined.map_or(0, |it| it + 1) };
                    match state.entry {
                        "open" => approves.push((who, last)),
                        _ => approves.extend(it.approvals.iter().map(|at| (who, last.min(*at)))),
                    }
                }
            }
            Deed::Remove { who, undo: true, .. } => {
                for line in self.0.iter_mut().filter(|it| it.by == who) {
                    match line.deed {
                        Deed::Join | Deed::Leave | Deed::Send { .. } | Deed::Expire => {}
                        // What its holder did with the role stands.
                        Deed::Appoint(_, 1..) => line.approves.clear(),
                        _ => line.is_void = true,
                    }
                }
                let people = self.state().people;
                let is_meant = |it: &Person| it.patrons.contains(&who) || !it.is_in && it.rank > 0;
                relieves.extend((0..PEOPLE).filter(|it| is_meant(&people[*it])));
            }
            _ => {}
        }
        let actor = &state.people[by];
        let rank = actor.rank.max((deed == Deed::Leave && actor.is_demoted).into());
        self.0.push(Line { by, rank, deed, is_void: false, approves, relieves });
    }
}
