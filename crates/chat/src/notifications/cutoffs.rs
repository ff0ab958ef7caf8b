//! Where notifications begin after a subscription, a join, a louder level or the end of an `ignore`.
//!
//! A sibling learns of such a choice late. It may by then have passed messages that followed the choice, or still lack
//! some that came before it. So it looks again at those that the choice concerns, and the choice's [`Cutoff`] says which were before.

use std::cmp::Reverse;
use std::time::Duration;

use anyhow::Result;
use base::Stamp;
use chat_store::timeline::Kept;
use push::MAX_AGE;
use rooms::{AccountId, Cutoff, Number, RecordId, RoomId, Silence};

use crate::model::Model;
use crate::view::View;

/// A cutoff names so many messages. Only a clock that is slower than those span can be taken for earlier.
const NAMED: usize = 32;
/// By which the clocks of two siblings may differ.
const SKEW: Duration = Duration::from_secs(60);

/// That of a choice which the node takes now. It also names these `invitations`.
pub(super) fn make(
    model: &mut Model,
    rooms: &[RoomId],
    invitations: Vec<RecordId>,
) -> Result<Cutoff> {
    let (now, timeline) = (model.clock().wall(), &mut model.messages.timeline);
    let (mut since, mut latest) = (now - MAX_AGE, Vec::new());
    for room in rooms {
        latest.extend(timeline.published_after(*room, since, NAMED + 1)?);
        latest.sort_by_key(|it| Reverse(it.0));
        since = latest.get(NAMED).map_or(since, |it| it.0);
        latest.truncate(NAMED);
    }
    let named = latest.into_iter().map(|it| it.1).chain(invitations);
    Ok(Cutoff::new(now, timeline.next_number(), since.min(now), named))
}

/// Whether the message came before the choice.
pub(super) fn precedes(view: View, kept: &Kept, cutoff: &Cutoff) -> Result<bool> {
    if !view.timeline.is_reviewed(kept) && view.timeline.has_given(cutoff.timeline)? {
        return Ok(kept.number < cutoff.timeline);
    }
    let id = kept.message.post.id;
    let mut ids = view.timeline.aliases(kept.room, id)?.into_iter().chain([id]);
    Ok(kept.message.published <= cutoff.since || ids.any(|it| cutoff.names(it)))
}

/// The cutoffs of the levels and the `ignore` that may have kept the message from notifying.
fn governing<'a>(
    view: View<'a>,
    kept: &Kept,
    is_mention: bool,
) -> impl Iterator<Item = &'a Cutoff> {
    let (account, room, channel) = (view.account(), kept.room, view.channel_of(kept));
    // The room's `mentions` has not held for a channel that had a level of its own.
    let own_since = account.level_chosen_at(room, channel);
    let inherited = account.cutoff(Silence::Plain(room, None));
    let plain = [
        inherited.filter(|it| own_since.is_none_or(|own| own > it.at)),
        account.cutoff(Silence::Plain(room, Some(channel))),
    ];
    let whole = [
        Silence::Muted(room, None),
        Silence::Muted(room, Some(channel)),
        Silence::Ignored(kept.message.post.author),
    ];
    let plain = plain.into_iter().filter(move |_| !is_mention);
    plain.chain(whole.map(|it| account.cutoff(it))).flatten()
}

/// Whether a level or an `ignore` has kept the message from notifying as it came.
pub(super) fn was_silent(view: View, kept: &Kept, is_mention: bool) -> Result<bool> {
    governing(view, kept, is_mention)
        .try_fold(false, |found, it| Ok(found || precedes(view, kept, it)?))
}

/// Whether the message follows a choice that concerns it, and that was made after that time.
pub(super) fn follows_choice(view: View, kept: &Kept, after: Stamp) -> Result<bool> {
    let mut later = governing(view, kept, false).filter(|it| it.at > after);
    later.try_fold(false, |found, it| Ok(found || !precedes(view, kept, it)?))
}

/// If siblings serve the account too: the time from which this node can tell what all of them have sent.
pub(super) fn shared_since(model: &Model, account: AccountId) -> Option<Stamp> {
    let listed = model.notes.siblings.present.iter().find(|it| it.node == model.host.id())?;
    let born = Stamp(model.messages.timeline.born.0);
    let is_admin = model.accounts.user(account).is_some_and(|it| it.is_admin);
    (!is_admin).then(|| listed.since.max(born).max(model.clock().wall() - MAX_AGE))
}

/// A cursor before all that may have come since a choice of that `time`, but not from before the time `shared`.
pub(super) fn cursor_before(model: &Model, time: Stamp, shared: Stamp) -> Result<Number> {
    let timeline = &model.messages.timeline;
    Ok(timeline.number_at(shared.max(time - SKEW))?.unwrap_or(timeline.first))
}
