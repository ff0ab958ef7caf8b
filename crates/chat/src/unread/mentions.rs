//! Which of a community's messages count as mentions. That goes by its roles and rules, so each message is judged
//! once for all members, and again only after a change that concerns it.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::Result;
use base::MessageId;
use chat_store::timeline::{ALWAYS, Direction, Query, Revision};
use rooms::text::Mention;
use rooms::{AccountId, ChannelId, Position, Room};

use crate::answer::MAX_UNREAD;
use crate::view::View;

/// A room forgets its verdicts once it has so many.
const MAX_VERDICTS: usize = 1 << 18;

/// Some messages with their authors, by channel and position.
type Found = BTreeMap<(ChannelId, Position), AccountId>;

/// The state of a room that something was worked out for.
#[derive(Clone, Copy, Default)]
struct Basis {
    /// [`Room::rules_version`]
    rules: Option<MessageId>,
    /// How often all verdicts have been dropped.
    era: u64,
    revision: u64,
    end: Position,
}

/// What holds for all members of a community.
#[derive(Default)]
pub(super) struct Verdicts {
    basis: Basis,
    /// How much the room had judged when the version of its rules was taken.
    judged: usize,
    /// The `@room`s that count. Anybody can write that by the thousand.
    calls: Found,
    /// By author, whether each message is folded that has named a member.
    folded: HashMap<AccountId, BTreeMap<Position, bool>>,
    count: usize,
}

/// The unread messages that name one member and are not folded, or the latest of each channel if they are many.
#[derive(Default)]
pub(super) struct Named {
    basis: Basis,
    /// The member's mark of the room.
    read: Position,
    found: Found,
    /// How many it found when it last began anew.
    first: usize,
    /// Those of all the messages that were looked at, folded or not.
    authors: BTreeSet<AccountId>,
}

impl Basis {
    /// The messages that have changed since, unless any may count differently now.
    fn revisions(self, view: View, room: &Room, rules: Option<MessageId>) -> Option<Vec<Revision>> {
        view.timeline.revisions_since(room.id, self.revision).filter(|_| self.rules == rules)
    }
}

impl Verdicts {
    pub fn update(&mut self, view: View, room: &Room) -> Result<()> {
        let (timeline, now) = (view.timeline, view.timeline.room(room.id));
        let known = self.basis.rules.filter(|_| self.judged == room.judged);
        let rules = known.or_else(|| Some(room.rules_version()));
        let holds = self.count < MAX_VERDICTS && !self.has_latecomer(view, room)?;
        let mut era = self.basis.era;
        match self.basis.revisions(view, room, rules).filter(|_| holds) {
            None => (*self, era) = (Self::default(), era + 1),
            Some(all) => {
                for Revision { author, mentions } in all {
                    // In slow mode, a message is folded by its author's others.
                    self.folded.remove(&author);
                    if room.has_moderated(author)
                        && (mentions.contains(&Mention::everybody())
                            || self.calls.values().any(|it| *it == author))
                    {
                        (self.calls, self.basis.end) = Default::default();
                    }
                }
            }
        }
        let everybody = Query::mentioning([(Mention::everybody(), ALWAYS)].into());
        walk(view, room, &everybody, self.basis.end, |position, author, channel| {
            if room.has_moderated(author)
                && room.is_by_moderator(&timeline.at(room.id, position)?.message.post)
            {
                self.calls.insert((channel, position), author);
            }
            Ok(())
        })?;
        self.basis = Basis { rules, era, revision: now.revision, end: now.end };
        self.judged = room.judged;
        Ok(())
    }

    /// Whether a message has come that slow mode may fold a judged one for, since its author sent that later.
    fn has_latecomer(&self, view: View, room: &Room) -> Result<bool> {
        let (timeline, mut suspects) = (view.timeline, Vec::new());
        if self.folded.is_empty()
            || self.basis.end == timeline.room(room.id).end
            || room.community().is_none_or(|it| it.slow_mode().is_none())
        {
            return Ok(false);
        }
        timeline.walk(room.id, self.basis.end + 1..Position::MAX, Direction::Newer, |at, by| {
            let latest = self.folded.get(&by).and_then(|it| it.last_key_value());
            suspects.extend(latest.map(|(latest, _)| (at, *latest)));
            true
        })?;
        for (position, latest) in suspects {
            // No message stands before its time.
            if Position::at(timeline.at(room.id, position)?.message.sent_at) <= latest {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn is_folded(&mut self, view: View, room: &Room, at: Position, by: AccountId) -> Result<bool> {
        let known = self.folded.entry(by).or_default();
        if let Some(is_folded) = known.get(&at) {
            return Ok(*is_folded);
        }
        let is_folded = view.is_folded(&view.timeline.at(room.id, at)?)?;
        known.insert(at, is_folded);
        self.count += 1;
        Ok(is_folded)
    }
}

impl Named {
    /// The `verdicts` must be up to date.
    pub fn update(
        &mut self,
        view: View,
        room: &Room,
        verdicts: &mut Verdicts,
        except: &[AccountId],
    ) -> Result<()> {
        let (aliases, read) = (view.aliases(), view.account().mark(room.id));
        let concerns = |it: &Revision| {
            self.authors.contains(&it.author)
                || it.mentions.iter().any(|it| aliases.contains_key(it))
        };
        let revisions = self.basis.revisions(view, room, verdicts.basis.rules);
        // Those that have been read or outnumbered since would otherwise stay for good.
        let is_stale = read < self.read
            || self.basis.era != verdicts.basis.era
            || self.found.len() > 2 * self.first + MAX_UNREAD as usize;
        if is_stale || revisions.is_none_or(|all| all.iter().any(concerns)) {
            *self = Self::default();
        }
        let after = read.max(self.basis.end);
        if after < verdicts.basis.end && view.timeline.may_mention(room.id, after) {
            let (query, mut counts) = (Query::mentioning((*aliases).clone()), BTreeMap::new());
            walk(view, room, &query, after, |position, author, channel| {
                let count = counts.entry(channel).or_insert(0);
                if *count < MAX_UNREAD
                    && position > view.mark(room.id, channel)
                    && !except.contains(&author)
                    && !verdicts.calls.contains_key(&(channel, position))
                {
                    self.authors.insert(author);
                    if !verdicts.is_folded(view, room, position, author)? {
                        self.found.insert((channel, position), author);
                        *count += 1;
                    }
                }
                Ok(())
            })?;
        }
        if self.basis.rules.is_none() {
            self.first = self.found.len();
        }
        (self.basis, self.read) = (verdicts.basis, read);
        Ok(())
    }

    /// The member's mentions in a channel `after` a position.
    pub fn count(
        &self,
        verdicts: &Verdicts,
        channel: ChannelId,
        after: Position,
        except: &[AccountId],
    ) -> u32 {
        let later = (channel, after + 1)..=(channel, Position::MAX);
        let all = self.found.range(later.clone()).chain(verdicts.calls.range(later));
        all.filter(|it| !except.contains(it.1)).take(MAX_UNREAD as usize).count() as u32
    }
}

/// Gives `take` all the mentions that match the `query` and lie `after` a position, the latest first.
fn walk(
    view: View,
    room: &Room,
    query: &Query,
    after: Position,
    mut take: impl FnMut(Position, AccountId, ChannelId) -> Result<()>,
) -> Result<()> {
    let mut result = Ok(());
    if after < view.timeline.room(room.id).end {
        view.timeline.walk_mentions(
            room.id,
            query,
            after + 1..Position::MAX,
            |at, by, channel| {
                result = take(at, by, channel);
                result.is_ok()
            },
        )?;
    }
    result
}
