//! What a [community](crate::community)'s rules make of its people and their posts.

use std::time::Duration;

use base::Stamp;

use super::{Message, Room};
use crate::community::{Community, Entry, Fold, Report, pass};
use crate::record::{Ids, Post, Role, Signed};
use crate::{AccountId, text};

/// A message counts as sent no longer than this before its publish, since a modified node can name any time.
const LATEST_RETRY: Duration = Duration::from_secs(24 * 3600);

impl Room {
    /// `None` unless it is public, and has a channel or a rule.
    pub fn community(&self) -> Option<&Community> {
        self.community.as_ref()
    }

    /// Whether they had that role when they sent it, as far as any demotion says, or have it now.
    pub fn is_by_moderator(&self, post: &Signed<Post>) -> bool {
        self.roster.person(post.author).could_send(&post.byline(), Some(Role::Moderator))
    }

    pub fn has_moderated(&self, who: AccountId) -> bool {
        self.roster.person(who).was_above(Role::Link)
    }

    pub fn is_moderator(&self, who: AccountId) -> bool {
        self.roster.person(who).role() >= Some(Role::Moderator)
    }

    pub fn awaits_approval(&self, who: AccountId) -> bool {
        self.lacks_pass(who, |expulsions| expulsions)
    }

    /// The end of their timeout, if it is under way.
    pub fn timeout(&self, who: AccountId, now: Stamp) -> Option<Stamp> {
        let end = self.community()?.timeouts(who).last()?.end;
        (now < end && !self.is_moderator(who)).then_some(end)
    }

    /// Whether it is a community in which they are banned, timed out, or present and not approved.
    pub fn silences(&self, who: AccountId, now: Stamp) -> bool {
        self.community().is_some()
            && (self.is_banned(who)
                || self.timeout(who, now).is_some()
                || self.presences(who).next().is_some_and(|it| it.1.is_in)
                    && self.awaits_approval(who))
    }

    /// The rule that a message breaks while it has this `text`. It was sent so long after its author's last one.
    pub fn fold(
        &self,
        Message { post, sent_at, published, .. }: &Message,
        text: &str,
        gap: Option<Duration>,
    ) -> Option<Fold> {
        let community = self.community()?;
        // Nodes may have different tries, which agree only on the time of the first.
        let at = *sent_at.max(&(*published - LATEST_RETRY));
        let Some(channel) = community.channel(post.body.label.channel) else {
            return Some(Fold::NoChannel);
        };
        let holds = |since: Stamp| since <= at;
        // The sender's node keeps the whole pause. Half is left for siblings' clocks.
        let is_hasty = |(pause, since): (Duration, Stamp)| {
            gap.is_some_and(|gap| gap < pause / 2 && since <= at - gap)
        };
        let is_noisy =
            |(most, since)| holds(since) && text::count_mentions(text) > usize::from(most);
        let fold = if self.lacks_pass(post.author, |all| &all & &post.body.after) {
            Fold::Unapproved
        } else if community.timeouts(post.author).iter().any(|it| it.contains(&at)) {
            Fold::Timeout
        } else if channel.closed.is_some_and(holds) {
            Fold::Closed
        } else if channel.announcements.is_some_and(holds) {
            Fold::Announcements
        } else if community.max_mentions().is_some_and(is_noisy) {
            Fold::Mentions
        } else if community.slow_mode().is_some_and(is_hasty) {
            Fold::SlowMode
        } else {
            return None;
        };
        (!self.is_by_moderator(post)).then_some(fold)
    }

    /// While it stays the same, so does what is [folded](Self::fold). Nobody's join changes it.
    pub fn rules_version(&self) -> base::MessageId {
        let (rules, holders) = (self.community().map(Community::digest), self.roster.holders());
        crate::crypto::hash(
            "ledgerpost 3 rules",
            &(rules, self.roster.epoch, Vec::from_iter(holders)),
        )
    }

    /// Those that no moderator has dismissed, the latest first. Their messages may be gone.
    pub fn reports(&self) -> impl Iterator<Item = Report> {
        let all = self.community().into_iter().flat_map(|it| &it.reports).copied();
        all.filter(|it| !self.roster.deleted.contains(&it.id) && !self.awaits_approval(it.by))
    }

    /// `back_from` picks those of their expulsions that matter.
    fn lacks_pass(&self, who: AccountId, back_from: impl FnOnce(Ids) -> Ids) -> bool {
        self.community().filter(|it| it.entry() != Entry::Open).is_some_and(|community| {
            let person = self.roster.person(who);
            let has_pass = |expulsions| community.has_pass(pass(who, &expulsions));
            // An approval covers what they wrote before earlier removals too.
            let expulsions = back_from(person.expulsions());
            !(person.was_admitted_after(&expulsions)
                || has_pass(expulsions)
                || has_pass(person.expulsions()))
        })
    }
}
