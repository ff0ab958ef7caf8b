//! All that is new in an account's rooms after a cursor.

mod resuming;

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use anyhow::Result;
use base::Stamp;
use chat_store::timeline::Kept;
use client::{Code, Refusal};
use rooms::record::Amendment;
use rooms::{AccountId, Kind, Number, RecordId, Request, RoomId};

use crate::answer::{self, Deleted, Reacted};
use crate::asker::Asker;
use crate::call::Login;
use crate::encoded::{Encoded, Encodings};
use crate::failure::Failure;
use crate::lines::{Aside, Unfinished};
use crate::model::Model;
use crate::unread::Counts;
use crate::view::{MAX_BYTES, View, size};
use resuming::Resuming;

/// One answer looks at so many numbers.
const MAX_POSTS: usize = 500;

pub type Updates = answer::Updates<Vec<Encoded>, Vec<Encoded>>;

/// The edits and reactions that an answer has told of. Each is told as it now stands, so once will do.
type Told = BTreeSet<(RecordId, AccountId, Option<String>)>;

#[derive(Clone, Copy)]
pub enum Start {
    After(Number),
    /// A sibling has given the client all that was acknowledged by then.
    Resume(Stamp),
}

pub struct News {
    pub encodings: Encodings,
    resuming: Resuming,
    /// The numbers up to which accounts' answers may repeat what a lost file had told.
    repeats: HashMap<AccountId, Number>,
}

impl News {
    pub fn new(model: &Model) -> Self {
        let resuming = Resuming::new(&model.messages.timeline);
        Self { encodings: Encodings::default(), resuming, repeats: HashMap::new() }
    }

    pub fn tick(&mut self, model: &mut Model) -> Result<()> {
        let now = model.clock().wall();
        self.encodings.clear();
        if model.host.users().are_trusted() {
            self.resuming.note_presence(now);
        }
        model.messages.timeline.note_time(now)
    }

    pub fn updates(
        &mut self,
        model: &mut Model,
        counts: &mut Counts,
        asker: &Asker,
        start: Option<Start>,
        live: Option<(&Login, Option<Unfinished>)>,
    ) -> Result<Updates, Failure> {
        let (login, unfinished) = (live.map(|it| it.0), live.and_then(|it| it.1));
        asker.may_read()?;
        let view = View::new(model, asker);
        // The cursor would pass the messages of a room that is missing from the list.
        if let (Some(_), Err(refusal)) = (start, view.check_caught_up()) {
            return Err(Failure::Missing(Request::RefreshBackup.into(), refusal));
        }
        let last = view.timeline.number();
        let is_resume = matches!(start, Some(Start::Resume(_)));
        let (mut after, spared) = match start.unwrap_or(Start::After(last)) {
            Start::Resume(time) => {
                // The sibling's clock may be ahead.
                let time = view.resume().map_or(time, |own| time.min(Stamp(own)));
                self.resuming.note_presence(view.clock().wall());
                self.resuming.begin(view.timeline, time)?
            }
            Start::After(after) => (after, self.resuming.take_page(asker, after)),
        };
        let rebuilt = is_resume || after != Number::ZERO && !view.timeline.has_given(after)?;
        if rebuilt || after == Number::ZERO {
            check_rebuilt(view)?;
        }
        if is_resume {
            // Its client has what came before.
        } else if !view.timeline.may_have_given(after)? {
            // A cursor of a lost file says nothing of what its client has.
            let is_own = |found, room| anyhow::Ok(found || view.timeline.has_number(room, after)?);
            if !view.open_rooms().try_fold(false, is_own)? {
                after = Number::ZERO;
            }
        } else if rebuilt && view.open_rooms().any(|it| may_have_wavered(view, it)) {
            after = Number::ZERO;
        }
        let first = view.timeline.first;
        let is_new = |number: Option<Number>| is_resume || number.unwrap_or(first) > after;
        let mut updates = Updates { cursor: last, rebuilt, ..Updates::default() };
        if is_new(view.messages.last_room_change) {
            updates
                .rooms
                .extend(view.rooms().filter(|room| is_new(view.messages.room_change(*room))));
        }
        let is_account_new = is_new(view.messages.account_change(asker.account));
        updates.me = is_account_new || !updates.rooms.is_empty();
        // A community's rules say which mentions count.
        let ruled = updates.rooms.iter().copied().filter(|it| view.driver.is_community(*it));
        let recounted = BTreeSet::from_iter(counts.marked_after(asker.account, after).chain(ruled));
        let rooms =
            pass_closed(model, asker, after, |room| is_account_new || recounted.contains(&room))?;

        let found;
        (found, updates.cursor) =
            model.messages.timeline.news_for(asker.account, &rooms, after, MAX_POSTS)?;
        for &(_, room, row) in &found {
            model.messages.review_early(&model.driver, room, row)?;
        }
        let view = View::new(model, asker);
        let (mut bytes, mut told) = (0, Told::new());
        for (number, room, row) in found {
            let kept = view.timeline.borrow_row(room, row)?;
            if let Some(login) = login.filter(|login| precedes(view, &kept, login)) {
                // A join counts all before it as read.
                let is_unread = kept.message.post.body.content.amendment().is_none()
                    && (kept.position > Some(view.account().mark(room))
                        || kept.message.sent_at >= login.at
                        || view.timeline.is_reviewed(&kept));
                updates.left_out.extend(is_unread.then(|| (room, view.channel_of(&kept))));
                continue;
            }
            if let Some(date) = spared.filter(|it| is_spared(view, &kept, *it)) {
                bytes += tell_of_edit(view, &kept, date, &mut told, &mut updates)?;
                if bytes >= MAX_BYTES {
                    updates.cursor = number;
                    break;
                }
                continue;
            }
            let arrival =
                || view.timeline.arrival(room, asker.account, view.account().rooms[&room].at);
            updates.rebuilt |=
                number != kept.number && arrival().is_some_and(|it| kept.number <= it.closed);
            let encodings = &mut self.encodings;
            bytes += tell(view, after, &kept, login.is_some(), encodings, &mut told, &mut updates)?;
            if let Some(deleted) = updates.deleted.last_mut().filter(|_| login.is_some())
                && deleted.id == kept.message.post.id
            {
                (deleted.later_lines, updates.unfinished) = view.later_lines(&kept, unfinished)?;
                bytes += deleted.later_lines.iter().map(size).sum::<usize>();
            }
            if bytes >= MAX_BYTES || updates.unfinished.is_some() {
                updates.cursor = number - u64::from(updates.unfinished.is_some());
                break;
            }
        }
        asker.charge(bytes);
        let is_overdue = |room: &RoomId| {
            view.messages.is_overdue(*room) && view.open_rooms().any(|it| it == *room)
        };
        updates.more = updates.cursor < last || view.timeline.unreviewed.iter().any(is_overdue);
        if let Some(date) = spared.filter(|_| updates.more) {
            self.resuming.note_page(asker, updates.cursor, date);
        }
        let is_live = |room| view.driver.is_following(room) && view.uplink.hold_up(room).is_none();
        let is_closed = |room| view.driver.room(asker.account, room).is_err();
        let has_all = || !updates.more && view.rooms().all(|it| is_live(it) || is_closed(it));
        updates.resume = view.resume().filter(|_| has_all());
        if rebuilt && updates.more {
            self.repeats.insert(asker.account, last);
        }
        updates.rebuilt |= Some(&after) < self.repeats.get(&asker.account);
        // Lines have no positions to lose.
        updates.rebuilt |= login.is_none() && view.timeline.has_returned(asker.account, after);
        for room in rooms {
            updates.unread.push(counts.by_channel(view, room)?);
        }
        Ok(updates)
    }
}

/// Returns the asker's open rooms that have posts after the cursor, or that are `also` wanted. If the cursor passes
/// posts of a room that is closed to the account, those are noted as owed.
fn pass_closed(
    model: &mut Model,
    asker: &Asker,
    after: Number,
    also: impl Fn(RoomId) -> bool,
) -> Result<Vec<RoomId>> {
    let view = View::new(model, asker);
    let is_open = |room: &RoomId| view.driver.room(asker.account, *room).is_ok();
    let all = view.account().rooms.keys().copied();
    let changed = all.clone().filter(|it| view.timeline.room(*it).number > after || also(*it));
    let (mut open, closed): (Vec<_>, Vec<_>) = changed.partition(is_open);
    open.retain(|it| asker.sees(*it));
    if !closed.is_empty() || view.timeline.has_passed_beyond(asker.account, after) {
        // A token's limits close no room, or the account's other tokens would get its posts again.
        let all_open = Vec::from_iter(all.filter(is_open));
        model.messages.timeline.pass_all_but(&all_open, asker.account, after)?;
    }
    Ok(open)
}

/// Whether writes that the file has lost may have hidden what it shows, or shown what it hides. A change that is
/// read together with its undoing gets no number.
fn may_have_wavered(view: View, room: RoomId) -> bool {
    view.messages.room_change(room).is_some()
        && view.driver.room(view.asker.account, room).is_ok_and(|it| it.has_reversals())
}

/// History is numbered by its times, so a cursor must not pass those before all of it is there. And what
/// an old file reads again must come in answers that say `rebuilt`.
fn check_rebuilt(view: View) -> Result<(), Refusal> {
    let is_read =
        |room| view.messages.has_read(view.driver, room) || view.driver.damaged().contains(&room);
    let problem = "the node is still reading your rooms; retry shortly, or start without a cursor";
    view.rooms().all(is_read).then_some(()).ok_or_else(|| Refusal::new(Code::Unavailable, problem))
}

/// Whether the post came with its room's history or is shown again, and was sent before the `login` or the join.
fn precedes(view: View, kept: &Kept, login: &Login) -> bool {
    let joined = &view.account().rooms[&kept.room];
    // What came with a request is delivered as that is accepted.
    let is_request = !login.rooms.contains(&kept.room) && joined.address.kind == Kind::Direct;
    let arrival = view.timeline.arrival(kept.room, view.asker.account, joined.at);
    let is_history = kept.number <= view.timeline.room(kept.room).history_number;
    // A join on this node has counted what it found as read, whatever the clocks say.
    let was_found = is_history
        && joined.at >= login.at
        && arrival.is_some_and(|it| kept.number <= it.number)
        && kept.position.is_some_and(|it| it <= view.account().mark(kept.room));
    let start = if was_found {
        Stamp::MAX
    } else if is_history {
        login.at.max(joined.at)
    } else if arrival.is_none_or(|it| kept.number <= it.backlog_end) {
        // The network had it by the join. One that came later is live, however slow its sender's clock.
        joined.at
    } else if kept.is_placed() && view.timeline.is_reviewed(kept) {
        login.at.max(joined.at)
    } else {
        return false;
    };
    kept.is_shown && !is_request && kept.message.published < start
}

/// Whether a client that resumes has the post, by its `date`. One that is shown again is news, however old.
fn is_spared(view: View, kept: &Kept, date: Stamp) -> bool {
    kept.is_shown && kept.message.published < date && !view.timeline.is_reviewed(kept)
}

/// Adds a message that its client is spared, if that has been edited since the `date`. Returns the size of that.
fn tell_of_edit(
    view: View,
    kept: &Kept,
    date: Stamp,
    told: &mut Told,
    updates: &mut Updates,
) -> Result<usize> {
    let post = &kept.message.post;
    if !kept.is_placed() || !is_news(view, kept) {
        return Ok(0);
    }
    let edit = view.timeline.standing(kept.room, post.id, post.author, None)?;
    if edit.is_none_or(|it| it.message.published < date)
        || !told.insert((post.id, post.author, None))
    {
        return Ok(0);
    }
    Ok(push(&mut updates.edited, view.message(kept)?))
}

/// Adds what the post means for the account, and returns the size of that.
fn tell(
    view: View,
    after: Number,
    kept: &Kept,
    in_lines: bool,
    encodings: &mut Encodings,
    told: &mut Told,
    updates: &mut Updates,
) -> Result<usize> {
    let (room, post) = (kept.room, &kept.message.post);
    let amendment = post.body.content.amendment();
    if !kept.is_shown && amendment.is_none() {
        let (channel, lead) = (view.channel_of(kept), view.visible(room, post.id)?);
        // A line cannot change its id, and has the text already.
        if in_lines && lead.is_some() {
            return Ok(0);
        }
        updates.deleted.push(Deleted { room, id: post.id, channel, later_lines: Vec::new() });
        // One with a later number comes among the messages by itself.
        let Some(lead) = lead.filter(|it| it.number <= after || !is_news(view, it)) else {
            return Ok(0);
        };
        if !view.timeline.has_given_way(room, post.id)? {
            return Ok(0);
        }
        let message = answer::Message { replaces: Some(post.id), ..view.message(&lead)? };
        return Ok(updates.messages.push_mut(Encoded::new(&message)).size);
    }
    let is_held_back = amendment.is_none() && !kept.is_placed();
    if is_held_back || (kept.is_shown && !is_news(view, kept)) {
        return Ok(0);
    }
    let Some(Amendment { message, emoji, .. }) = amendment else {
        updates.rebuilt |= kept.position <= Some(view.timeline.room(room).dropped)
            || (!in_lines && may_be_from_earlier_stay(view, kept));
        let encoded = updates.messages.push_mut(encodings.message(view, kept)?);
        return Ok(encoded.size);
    };
    if view.timeline.is_renewal(kept)?
        || !told.insert((message, post.author, emoji.map(Into::into)))
    {
        return Ok(0);
    }
    let Some(emoji) = emoji else {
        return Ok(match view.visible(room, message)? {
            None => 0,
            // It comes among the messages, as it is now.
            Some(target) if target.number > after && is_news(view, &target) => 0,
            Some(target) if in_lines => {
                push(&mut updates.asides, Aside::edit(post.id, view.message(&target)?))
            }
            Some(target) => push(&mut updates.edited, view.message(&target)?),
        });
    };
    let standing = || view.timeline.standing(room, message, post.author, Some(emoji));
    let reacted = || {
        if view.visible(room, message)?.is_none() {
            return Ok(None);
        }
        Ok(Some(Reacted {
            room,
            message: view.quote(room, message)?,
            account: post.author,
            name: post.body.name.clone(),
            emoji: emoji.into(),
            on: standing()?.is_some(),
            reactions: view.reactions(room, message)?,
        }))
    };
    if !in_lines {
        let encoded = encodings.reaction(view, kept, message, reacted)?;
        return Ok(encoded.map_or(0, |it| updates.reactions.push_mut(it).size));
    }
    // A deletion names the lines of the records that give a reaction, and this one may take it back.
    let (Some(standing), Some(target)) = (standing()?, view.visible(room, message)?) else {
        return Ok(0);
    };
    let aside = reacted()?
        .and_then(|it| Aside::reaction(standing.message.post.id, view.channel_of(&target), it));
    Ok(aside.map_or(0, |it| push(&mut updates.asides, it)))
}

/// Whether the room held the message before the account's join, and an earlier run may have told of it. The file
/// that knew of that may have been lost while the account was out of the room, and no cursor would show it now.
fn may_be_from_earlier_stay(view: View, kept: &Kept) -> bool {
    let (me, joined) = (view.asker.account, view.account().rooms[&kept.room].at);
    // A file of 0.3.0 has its arrivals made at the upgrade, after all that it holds.
    kept.message.published < joined
        && view.accounts.has_past(me)
        && view.messages.may_predate_start(&kept.message)
        && view
            .timeline
            .arrival(kept.room, me, joined)
            .is_some_and(|it| kept.number <= it.backlog_end)
}

/// What a room held before the account came is no news. Where the numbers cannot tell, as in history, the
/// times do, with a margin for slow clocks.
fn is_news(view: View, kept: &Kept) -> bool {
    let account = view.account();
    let joined = account.rooms[&kept.room].at;
    let arrival = || view.timeline.arrival(kept.room, view.asker.account, joined);
    // A lost file's client may have been owed anything that stores took after the join.
    let slowness = if kept.number < view.timeline.born { mesh::MAX_BEHIND } else { Duration::ZERO };
    let latest = kept.message.published + mesh::MAX_AHEAD + slowness;
    let was_read_elsewhere = Some(kept.message.published)
        < view.timeline.imported(view.asker.account)
        && (kept.message.post.body.content.amendment().is_some()
            || kept.position <= Some(account.mark(kept.room)));
    !account.ignored.contains(&kept.message.post.author)
        && ((latest.max(kept.position.unwrap_or_default().time()) >= joined && !was_read_elsewhere)
            || arrival().is_some_and(|it| kept.number > it.number))
}

fn push<T: serde::Serialize>(list: &mut Vec<T>, item: T) -> usize {
    let bytes = size(&item);
    list.push(item);
    bytes
}
