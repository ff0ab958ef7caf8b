//! What notifies. It is asked anew before each try, so a retry sends nothing that has been deleted or read.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use base::Stamp;
use chat_store::timeline::Kept;
use client::Id;
use client::notifications::{Notification, Subject};
use rooms::{Account, AccountId, Cutoff, Level, Number, Position, RecordId, RoomId};
use serde::{Deserialize, Serialize};

use super::tables::{FLOORS, PROGRESS};
use super::{Notifier, Subscription, cutoffs};
use crate::answer::{self, Unread};
use crate::model::Model;
use crate::view::View;
use crate::words::word;

/// One look reads so many posts.
const MAX_POSTS: usize = 32;

/// How far a subscription has been served.
#[derive(Clone, Serialize, Deserialize)]
pub struct Progress {
    /// The timeline's number.
    pub cursor: Number,
    /// Where it was as it began to pass each room that was closed to its account.
    #[serde(default)]
    passed: BTreeMap<RoomId, Number>,
    /// Those that it has had, or that were there before it.
    invitations: BTreeSet<RecordId>,
    /// The time of the account's latest [widening](Account::widenings) as the cursor last moved.
    #[serde(default)]
    heeded: Option<Stamp>,
    #[serde(default)]
    second_look: Option<SecondLook>,
    /// The notification that was tried last, and how often it has failed.
    pub tried: Option<Id<16>>,
    pub failures: u32,
}

/// What it has passed, and looks at again for the cutoffs from after a time.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct SecondLook {
    from: Number,
    through: Number,
    after: Stamp,
}

/// What a look has come to.
pub(super) enum Found {
    Notification(Box<Notification>),
    /// A message of this room is [in doubt](super::doubts).
    Doubt(RoomId),
}

impl Progress {
    /// That of a subscription to which nothing so far is news.
    pub fn present(model: &Model, account: AccountId) -> Self {
        Self {
            cursor: model.messages.timeline.number(),
            passed: BTreeMap::new(),
            invitations: model
                .driver
                .account(account)
                .into_iter()
                .flat_map(Account::unanswered)
                .collect(),
            heeded: model
                .driver
                .account(account)
                .map(|it| it.widenings().map(|it| it.0).max().unwrap_or_default()),
            second_look: None,
            tried: None,
            failures: 0,
        }
    }

    /// That of one which the users' log has brought. A sibling may have made it a while ago.
    pub(super) fn first(model: &Model, subscription: &Subscription) -> Result<Self> {
        let present = Self::present(model, subscription.account);
        let shared = cutoffs::shared_since(model, subscription.account);
        Ok(match subscription.cutoff.as_ref().zip(shared) {
            Some((cutoff, shared)) if cutoff.at >= shared => Self {
                cursor: cutoffs::cursor_before(model, cutoff.at, shared)?,
                invitations: BTreeSet::new(),
                ..present
            },
            _ => present,
        })
    }

    /// Goes back over what it has passed before it knew that the account had asked for that through a sibling.
    pub(super) fn heed(&mut self, model: &Model, id: AccountId) -> Result<()> {
        let Some((account, shared)) =
            model.driver.account(id).zip(cutoffs::shared_since(model, id))
        else {
            return Ok(());
        };
        let (heeded, cursor) = (self.heeded, self.cursor);
        for (at, joined) in account.widenings().filter(|it| Some(it.0) > heeded) {
            self.heeded = self.heeded.max(Some(at));
            let Some(after) = heeded else { continue };
            let from = cutoffs::cursor_before(model, at, shared)?;
            if let Some(room) = joined {
                self.passed.entry(room).and_modify(|it| *it = from.min(*it)).or_insert(from);
            } else {
                let look =
                    self.second_look.get_or_insert(SecondLook { from, through: cursor, after });
                (look.from, look.through) = (look.from.min(from), cursor);
            }
        }
        self.heeded.get_or_insert(Stamp(0));
        Ok(())
    }
}

impl Notifier {
    /// Gives each new room of a subscriber its floor. History is placed by its times, so whatever of it
    /// the node has yet to read lies below the present. A join through a sibling may lie further back.
    pub fn set_floors(&mut self, model: &mut Model, id: AccountId) -> Result<()> {
        let subscriber = self.subscribers.get_mut(&id);
        let Some((subscriber, account)) = subscriber.zip(model.driver.account(id)) else {
            return Ok(());
        };
        if subscriber.floors.keys().eq(account.rooms.keys()) {
            return Ok(());
        }
        let shared = cutoffs::shared_since(model, id);
        let floor = |id: &RoomId| {
            let room = model.messages.timeline.room(*id);
            // What the node had before it dropped the room is history too, however slow its clock.
            let present = Position::at(model.clock().wall()).max(room.dropped);
            let end = if room.has_history { room.end } else { present };
            let entered = shared.map_or(end, |it| Position::at(it.max(account.entered_at(*id))));
            (*id, subscriber.floors.get(id).copied().unwrap_or(end.min(entered.max(room.dropped))))
        };
        subscriber.floors = account.rooms.keys().map(floor).collect();
        model.messages.timeline.must_sync = true;
        FLOORS.put(&model.messages.timeline.database, &id, &subscriber.floors)
    }

    /// The room's history has been read, so what lies past its `end` is news, whatever the clocks say.
    pub fn lower_floor(
        &mut self,
        model: &Model,
        account: AccountId,
        room: RoomId,
        end: Position,
    ) -> Result<()> {
        if let Some(subscriber) = self.subscribers.get_mut(&account)
            && subscriber.floors.get(&room) > Some(&end)
        {
            subscriber.floors.insert(room, end);
            FLOORS.put(&model.messages.timeline.database, &account, &subscriber.floors)?;
        }
        Ok(())
    }

    /// The account's join began at this `number`, when the room had that `end`. Its cursors have gone on since.
    pub fn notify_from(
        &mut self,
        model: &Model,
        account: AccountId,
        room: RoomId,
        number: Number,
        end: Position,
    ) -> Result<()> {
        let Self { subscribers, active, .. } = self;
        for id in subscribers.get(&account).into_iter().flat_map(|it| &it.subscriptions) {
            let progress = &mut active.get_mut(id).expect("it is active").progress;
            if progress.cursor > number {
                progress.passed.insert(room, number);
                PROGRESS.put(&model.messages.timeline.database, id, progress)?;
            }
        }
        self.lower_floor(model, account, room, end)
    }

    /// Moves `progress` past the next notification, or some of the way to the number `through`.
    pub(super) fn next_notification(
        &self,
        view: View,
        cutoff: Option<&Cutoff>,
        progress: &mut Progress,
        through: Number,
    ) -> Result<Option<Found>> {
        if let Some(invitation) = self.next_invitation(view, cutoff, progress) {
            return Ok(Some(Found::Notification(invitation.into())));
        }
        let (Progress { cursor, passed, second_look, .. }, account) = (progress, view.account());
        let judge = |kept: &Kept| self.notification(view, cutoff, kept);
        let stale = self.ages.stale.min(through);
        *cursor = stale.max(*cursor);
        let is_heard =
            |room: &RoomId| account.rooms.contains_key(room) && account.level(*room) != Level::None;
        let is_open = |room: &RoomId| view.driver.room(view.asker.account, *room).is_ok();
        second_look.take_if(|it| it.from >= it.through);
        if let Some(SecondLook { from, through, after }) = second_look {
            let rooms = Vec::from_iter(view.rooms().filter(is_heard).filter(is_open));
            let judge = |kept: &Kept| match cutoffs::follows_choice(view, kept, *after)? {
                true => judge(kept),
                false => Ok(None),
            };
            return self.next_message(view, judge, &rooms, from, *through);
        }
        passed.retain(|room, from| is_heard(room) && from < cursor);
        if let Some((room, from)) = passed.iter_mut().find(|it| is_open(it.0)) {
            *from = stale.max(*from);
            return self.next_message(view, judge, &[*room], from, *cursor);
        }
        let has_news = |room: &RoomId| view.timeline.room(*room).number > *cursor;
        let (open, closed): (Vec<_>, _) =
            view.rooms().filter(has_news).filter(is_heard).partition(is_open);
        closed.into_iter().for_each(|room| _ = passed.entry(room).or_insert(*cursor));
        self.next_message(view, judge, &open, cursor, through)
    }

    fn next_message(
        &self,
        view: View,
        judge: impl Fn(&Kept) -> Result<Option<Found>>,
        rooms: &[RoomId],
        cursor: &mut Number,
        through: Number,
    ) -> Result<Option<Found>> {
        let (posts, end) = view.timeline.since_in(rooms, *cursor, through, MAX_POSTS)?;
        for (number, room, row) in posts {
            match judge(&view.timeline.row(room, row)?)? {
                Some(Found::Doubt(_)) if self.doubts.is_sure(room, number) => {}
                Some(found) => {
                    *cursor = number;
                    return Ok(Some(found));
                }
                None => {}
            }
        }
        *cursor = end;
        Ok(None)
    }

    fn next_invitation(
        &self,
        view: View,
        cutoff: Option<&Cutoff>,
        progress: &mut Progress,
    ) -> Option<Notification> {
        if !view.asker.sees_all() {
            return None;
        }
        let open: Vec<_> = view.driver.invitations(view.asker.account).collect();
        let old = open.iter().filter(|(it, invited)| {
            cutoff.is_some_and(|cutoff| cutoff.names(it.id)) || is_stale(view, invited.sent_at)
        });
        progress.invitations.extend(old.map(|it| it.0.id));
        // A second one to the same room is no news.
        let had = open.iter().filter(|(it, _)| progress.invitations.contains(&it.id));
        let rooms: BTreeSet<_> = had.map(|(it, _)| it.body.address.id()).collect();
        let had = open.iter().filter(|(it, _)| rooms.contains(&it.body.address.id()));
        let unanswered = view.account().unanswered();
        let known = unanswered.filter(|id| progress.invitations.contains(id));
        progress.invitations = had.map(|(it, _)| it.id).chain(known).collect();
        let (invitation, invited) = open
            .into_iter()
            .filter(|(it, _)| !progress.invitations.contains(&it.id))
            .min_by_key(|(_, invited)| invited.sent_at)?;
        progress.invitations.insert(invitation.id);
        let data = Subject {
            id: Id(invitation.id.0.0),
            room: Id(invitation.body.address.id().0.0),
            kind: word(&invitation.body.address.kind),
            room_name: invitation.body.room_name,
            from: Id(invitation.author.0.0),
            from_name: invitation.body.from_name,
            text: None,
            file: None,
            mentions_me: false,
            channel: None,
            via: None,
        };
        Some(Notification {
            r#type: "invitation".into(),
            timestamp: answer::time(invited.sent_at),
            data,
        })
    }

    fn notification(
        &self,
        view: View,
        cutoff: Option<&Cutoff>,
        kept: &Kept,
    ) -> Result<Option<Found>> {
        let (account, author) = (view.account(), kept.message.post.author);
        let channel = view.channel_of(kept);
        let floor = self.subscribers[&view.asker.account].floors.get(&kept.room);
        let is_unread = view.messages.stays_shown(view.driver, kept)
            && kept.is_placed()
            && floor.is_some_and(|it| kept.position > Some(view.mark(kept.room, channel).max(*it)))
            && author != view.asker.account
            && !account.ignored.contains(&author)
            && !view.notes.marks.has_read(view.asker.account, kept, channel);
        let level = account.level_in(kept.room, channel);
        if !is_unread || level == Level::None || is_stale(view, kept.message.published) {
            return Ok(None);
        }
        let message = view.message(kept)?;
        let wants_all = level == Level::All && !cutoffs::was_silent(view, kept, false)?;
        let text = message.text.as_deref().unwrap_or_default();
        let is_due = message.folded.is_none() && (message.mentions_me || wants_all);
        if !(is_due || wants_all || view.may_be_called(kept, text))
            || !wants_all && cutoffs::was_silent(view, kept, true)?
            || cutoff.map_or(Ok(false), |it| cutoffs::precedes(view, kept, it))?
        {
            return Ok(None);
        }
        if !is_due {
            return Ok(Some(Found::Doubt(kept.room)));
        }
        let room = view.summary(kept.room, Unread::default());
        let data = Subject {
            id: Id(message.id.0.0),
            room: Id(room.id.0.0),
            room_name: room.name,
            kind: word(&room.kind),
            from: Id(author.0.0),
            from_name: message.name,
            text: message.text,
            file: message.file.map(|it| it.name),
            mentions_me: message.mentions_me,
            channel: view
                .community(kept.room)
                .and_then(|it| it.1.channel(channel))
                .map(|it| it.name.into()),
            via: message.via,
        };
        let notification =
            Notification { r#type: "message".into(), timestamp: message.sent_at, data };
        Ok(Some(Found::Notification(notification.into())))
    }
}

/// Whether the note by which a sibling has told of something from that time would be forgotten.
fn is_stale(view: View, time: Stamp) -> bool {
    view.notes.has_siblings() && view.clock().wall() - time > push::MAX_AGE
}
