//! Which part each call goes to.

use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use std::time::Duration;

use client::{Code, Refusal, invalid};
use rooms::record::{About, Content};
use rooms::{Account, AccountId, Action, Kind, Request};

use serde_json::{Value, json};
use users::{Device, User};

use super::Engine;
use crate::answer;
use crate::asker::Asker;
use crate::call::{Call, send_key};
use crate::failure::Failure;
use crate::names::room_link;
use crate::search::Plan;
use crate::unread::Counts;
use crate::updates::{Start, Updates};
use crate::view::{Placing, View};

const SIGN_UP_LIFE: Duration = Duration::from_secs(7 * 24 * 3600);

pub enum Step {
    Answer(Value),
    /// The call has changed this account, and gets this answer once the account's backup has the change.
    Save(AccountId, Value),
    Updates(Updates),
    Ask(Request),
    /// The call begins again after this.
    Read(Request),
    Search(Plan),
}

impl Engine {
    /// Runs a read that can take long, if the account has time left for it.
    pub(super) fn timed<T: serde::Serialize>(
        &mut self,
        asker: &Asker,
        read: impl FnOnce(View, &mut Counts) -> Result<T, Failure>,
    ) -> Result<Value, Failure> {
        let start = self.model.clock().instant();
        self.shares.check(asker.account, start)?;
        let result = read(View::new(&self.model, asker), &mut self.unread.counts);
        self.shares.charge(asker.account, start, self.model.clock().since(start));
        result.map(|it| json!(it))
    }

    /// Finds who asks, unless the call needs no account and is answered.
    pub(super) fn begin(
        &mut self,
        user: Option<Arc<User>>,
        call: &Call,
    ) -> Result<ControlFlow<Value, Asker>, Failure> {
        user.iter().try_for_each(|user| user.admit())?;
        self.follow_log()?;
        if let Some(value) = self.administer(user.as_deref(), call)? {
            return Ok(Break(value));
        }
        let user = user.expect("only a sign-up has none");
        if let Call::NoteAttempt(attempt) = call {
            let is_latest = self.model.accounts.registry.note_attempt(&user.key, *attempt)?;
            let overtaken = || invalid("a later try of that call has overtaken this one").into();
            return is_latest.then(|| Break(json!({}))).ok_or_else(overtaken);
        }
        if !matches!(call, Call::Import { .. } | Call::Rename { .. }) {
            self.model.accounts.check_admin(&user)?;
        }
        let account = self.model.accounts.account_of(&mut self.model.driver, &user)?;
        if self.model.host.blocked().accounts.contains(&account)
            && !matches!(call, Call::Export { .. })
        {
            return Err(Refusal::new(
                Code::Forbidden,
                "this node's operator has blocked your account",
            )
            .into());
        }
        self.model.uplink.hasten(&self.model.driver, account);
        Ok(Continue(Asker { user, account }))
    }

    /// Answers the calls that need no account.
    fn administer(&mut self, user: Option<&User>, call: &Call) -> Result<Option<Value>, Failure> {
        let is_admin = user.is_some_and(|it| it.is_admin);
        let now = self.model.clock().wall();
        match call {
            Call::SignUp { .. } => {}
            Call::NamesOf(ids) => {
                let name = |id: &String| Some(&self.model.driver.account(id.parse().ok()?)?.name);
                return Ok(Some(ids.iter().map(|id| json!(name(id))).collect()));
            }
            Call::SignUpLink { .. } | Call::CloseSignUps {} | Call::Recover { .. } if !is_admin => {
                return Err(Refusal::new(Code::Forbidden, "this call needs the admin token").into());
            }
            Call::SignUpLink { uses, expires_in, join } => {
                let join = join.as_deref().map(room_link).transpose()?;
                let join = join.map(|it| format!("&join={it}")).unwrap_or_default();
                let (admin, expires) =
                    (user.expect("it is the admin"), now + expires_in.unwrap_or(SIGN_UP_LIFE));
                let code = self.model.host.users().add_link(admin, uses.unwrap_or(1), expires)?;
                let (link, expires) = (format!("#signup={}{join}", code.0), answer::time(expires));
                return Ok(Some(json!({ "code": code, "link": link, "expires_at": expires })));
            }
            Call::CloseSignUps {} => self.model.host.users().close_links(),
            Call::Recover { user } => {
                let accounts = self.model.accounts.recover(&mut self.model.driver, user)?;
                if !accounts.is_empty() {
                    self.model.host.users().note_recovery(user);
                }
                return Ok(Some(json!({ "accounts": accounts })));
            }
            _ => return Ok(None),
        }
        Ok(Some(json!({})))
    }

    pub(super) fn step(&mut self, asker: &Asker, call: Call) -> Result<Step, Failure> {
        let (me, view) = (asker.account, View::new(&self.model, asker));
        let answer = |value| Ok(Step::Answer(value));
        let in_room =
            |room: &str, action| Ok(Step::Ask(Request::In(view.find_room(room)?, action)));
        let to = |room: &str, who: &str, action: &dyn Fn(AccountId) -> Action| {
            in_room(room, action(view.find_account(who)?))
        };
        // One who was removed must not learn which messages the node has had since.
        let open = |name: &str| Ok::<_, Failure>(view.driver.room(me, view.find_room(name)?)?.id);
        let invitation = |name: &str| view.find_invitation(name);
        let label = |room: &str, fields: [&Option<String>; 4], has_key| {
            let [channel, thread, reply_to, via] = fields.map(Option::as_deref);
            view.label(view.find_room(room)?, Placing { channel, thread, reply_to, via, has_key })
        };
        let send = |room: &str, channel: &Option<String>, mut action| {
            if let Action::Send { key: Some(key), .. } = &mut action {
                key.former_channels =
                    view.former_channels(view.find_room(room)?, channel.as_deref());
            }
            in_room(room, action)
        };
        match call {
            Call::Me {} => {
                return answer(self.timed(asker, |view, counts| {
                    Ok(view.me(|room| counts.by_channel(view, room))?)
                })?);
            }
            Call::Updates { after: Some(_), resume: Some(_), .. } => {
                return Err(invalid("give after or resume, not both").into());
            }
            Call::Updates { after, resume, .. } => {
                let start =
                    after.map(Start::After).or(resume.map(|it| Start::Resume(base::Stamp(it))));
                let counts = &mut self.unread.counts;
                return self
                    .news
                    .updates(&mut self.model, counts, asker, start, None)
                    .map(Step::Updates);
            }
            Call::LiveUpdates { after, login, unfinished, .. } => {
                let (start, live) = (Some(Start::After(after)), Some((&*login, unfinished)));
                let counts = &mut self.unread.counts;
                return self
                    .news
                    .updates(&mut self.model, counts, asker, start, live)
                    .map(Step::Updates);
            }
            Call::Members { room, after, text, waiting, moderators, limit } => {
                let (room, is_search) = (view.find_room(&room)?, waiting || text.is_some());
                let list = |view: View, _: &mut _| {
                    view.members(room, after, text, waiting, moderators, limit)
                };
                return answer(match is_search {
                    true => self.timed(asker, list)?,
                    false => json!(list(view, &mut self.unread.counts)?),
                });
            }
            Call::Messages(query) if query.partial => {
                let room = view.find_room(&query.room)?;
                return answer(self.timed(asker, |view, _| view.page(room, &query))?);
            }
            Call::Search(search) => return Ok(Step::Search(self.searches.plan(view, &search)?)),
            Call::MarkRead { room, message, channel } => {
                let room = view.find_room(&room)?;
                let channel = channel.map(|it| view.find_channel(room, &it)).transpose()?;
                let mark = channel.map_or(view.account().mark(room), |it| view.mark(room, it));
                let is_pressing = self
                    .notifier
                    .may_be_due_elsewhere(view, room, || self.unread.counts.count(view, room))?;
                let unread = self.unread.mark_read(
                    &mut self.model,
                    asker,
                    room,
                    channel,
                    message.as_deref(),
                )?;
                if unread.read > mark && is_pressing {
                    self.model.notes.hurry();
                }
                return answer(json!(unread));
            }
            Call::Locate { room, message } => {
                return answer(json!(view.find_position(open(&room)?, &message)?));
            }
            Call::PushKey {} => {
                return answer(json!({ "key": self.notifier.push_key(&self.model)? }));
            }
            Call::Subscribe(target) => {
                return answer(self.notifier.subscribe(&mut self.model, asker, target)?);
            }
            Call::Subscriptions {} => return answer(json!(self.notifier.subscriptions(view))),
            Call::Export { room: Some(_) } => {
                return Err(invalid("only the command line writes a room's messages").into());
            }
            Call::Export { room: None } => {
                self.model.host.users().note_export(asker.user.id);
                return answer(
                    json!({ "account": self.model.accounts.export(view.driver, view.timeline, view.account()) }),
                );
            }
            Call::AddDevice { name, read_only, rooms, expires_in } => {
                let rooms = rooms.map(|names| view.find_rooms(&names)).transpose()?;
                let expires = expires_in.map(|life| self.model.clock().wall() + life);
                return answer(json!(Device { name, read_only, rooms, expires }));
            }

            Call::Create { kind: Some(Kind::Direct), .. } => {
                return Err(invalid("a direct room is opened with `direct`").into());
            }
            Call::Create { name, kind, description } => {
                let about =
                    About { name, description: description.unwrap_or_default(), open: false };
                return Ok(Step::Ask(Request::Create(kind.unwrap_or(Kind::Private), about)));
            }
            Call::CreateCommunity { .. }
            | Call::AddChannel { .. }
            | Call::SetChannel { .. }
            | Call::SetRules { .. }
            | Call::Approve { .. }
            | Call::TimeOut { .. }
            | Call::Report { .. }
            | Call::Reports { .. }
            | Call::Dismiss { .. } => return super::community::step(&self.model, view, call),
            Call::AddHook { room, channel, .. } => {
                let room = view.current(view.find_room(&room)?)?;
                let channel = channel.map(|it| room.find_channel(&it)).transpose()?;
                return answer(json!((room.room().id, channel.unwrap_or_default())));
            }
            Call::Join { link } => return Ok(Step::Ask(Request::Join(room_link(&link)?))),
            Call::Accept { invitation: name } => {
                return Ok(Step::Ask(Request::Accept(invitation(&name)?)));
            }
            Call::Direct { who } => {
                return Ok(Step::Ask(Request::Direct(view.find_addressee(&who)?)));
            }

            Call::Messages(query) => {
                // A room that has yet to be read is waited for.
                if let Ok(room) = open(&query.room) {
                    view.find_part(room, query.channel.as_deref(), query.thread.as_deref())?;
                }
                if let Some(name) = query.middle() {
                    view.find_visible(open(&query.room)?, name)?;
                }
                return in_room(&query.room, Action::CatchUp);
            }
            Call::Send { room, text, key, failovers, reply_to, channel, thread, via } => {
                let key = send_key(key, failovers)?;
                let label = label(&room, [&channel, &thread, &reply_to, &via], key.is_some())?;
                let content = match reply_to {
                    Some(to) => view.reply(open(&room)?, &to, text)?,
                    None => Content::Text(text),
                };
                return send(&room, &channel, Action::Send { content, label, key });
            }
            Call::Upload { room, .. } => return in_room(&room, Action::Typing),
            Call::SendFile(it) => {
                let answers = it.reply_to.as_ref().map(|to| view.answered(open(&it.room)?, to));
                let fields = [&it.channel, &it.thread, &it.reply_to, &it.via];
                let label = label(&it.room, fields, it.key.is_some())?;
                return send(&it.room, &it.channel, it.action(answers.transpose()?, label)?);
            }
            Call::Download { room, message, .. } | Call::Preview { room, message } => {
                view.find_visible(open(&room)?, &message)?;
                return in_room(&room, Action::CatchUp);
            }
            Call::Edit { room, message, text } => {
                return in_room(&room, view.edit(open(&room)?, &message, text)?);
            }
            Call::React { room, message, emoji } => {
                return in_room(&room, view.react(open(&room)?, &message, &emoji, true)?);
            }
            Call::Unreact { room, message, emoji } => {
                return in_room(&room, view.react(open(&room)?, &message, &emoji, false)?);
            }
            Call::Typing { room } => return in_room(&room, Action::Typing),
            Call::Refresh { room } => return in_room(&room, Action::Refresh),
            Call::Leave { room } => return in_room(&room, Action::Leave),
            Call::Describe { room, name, description, open } => {
                return in_room(&room, Action::Describe { name, description, open });
            }
            Call::Link { room } => return in_room(&room, Action::MakeLink),
            Call::CloseLinks { room, undo } => return in_room(&room, Action::CloseLinks { undo }),
            Call::Delete { room, message } => {
                return in_room(&room, Action::Delete(view.find_message(open(&room)?, &message)?));
            }
            Call::Invite { room, who } => {
                return in_room(&room, Action::Invite(view.find_addressee(&who)?));
            }
            Call::SetRole { room, who, role } => {
                return to(&room, &who, &|who| Action::SetRole(who, role));
            }
            Call::Remove { room, who, ban, purge, undo } => {
                return to(&room, &who, &|who| Action::Remove { who, ban, purge, undo });
            }
            Call::Ban { room, who } => {
                return in_room(&room, Action::Ban(view.find_accounts(&who)?));
            }
            Call::Unban { room, who } => return to(&room, &who, &Action::Unban),
            Call::Purge { room, who } => return to(&room, &who, &Action::Purge),

            Call::Rename { name } => {
                let until = view.timeline.next_position(view.account());
                self.model.driver.rename(me, name, until)?
            }
            Call::Decline { invitation: name } => {
                let invitation = invitation(&name)?;
                self.model.driver.decline(me, invitation)?;
                self.model.notes.tell_declined(me, invitation);
            }
            Call::Ignore { who } => {
                let whom = view.find_account(&who)?;
                self.model.driver.ignore(me, whom, true)?
            }
            Call::Unignore { who } => {
                let whom = view.find_account(&who)?;
                self.notifier.unignore(&mut self.model, me, whom)?
            }
            Call::Import { account, keep } => return self.import(asker, &account, keep),
            Call::Notify { room, level, channel } => {
                let room = view.find_room(&room)?;
                let channel = channel.map(|it| view.find_channel(room, &it)).transpose()?;
                self.notifier.set_level(&mut self.model, asker, room, channel, level)?
            }
            Call::BackUp {} => {}
            Call::RemoveSubscription { id } => {
                self.notifier.remove_subscription(&self.model, asker, &id)?;
                return answer(json!({}));
            }
            Call::Devices {}
            | Call::AddWebhook { .. }
            | Call::AddPush(_)
            | Call::RevokeDevice { .. }
            | Call::SignUpLink { .. }
            | Call::CloseSignUps {}
            | Call::SignUp { .. }
            | Call::NamesOf(_)
            | Call::NoteAttempt(_)
            | Call::Recover { .. } => unreachable!("it has been answered"),
        }
        Ok(Step::Save(me, json!({})))
    }

    fn import(&mut self, asker: &Asker, text: &str, keep: bool) -> Result<Step, Failure> {
        let Self { model, unread, .. } = self;
        let mut account = Account::import(text, model.driver.network()).map_err(invalid)?;
        account.stays.retain(|_| !keep);
        let (id, marked) = (account.id(), Vec::from_iter(account.marks.keys().copied()));
        let answer = account.is_undated().then(|| undated(&account));
        let answer = answer.map_or(json!({}), |warning| json!({ "warning": warning }));
        let (view, is_new) = (View::new(model, asker), id != asker.account);
        if is_new && !view.account().rooms.is_empty() {
            let problem = "you have another account, which is in rooms; import as a new user";
            return Err(invalid(problem).into());
        }
        if is_new && let Err(refusal) = view.check_caught_up() {
            return Err(Failure::Missing(Request::RefreshBackup.into(), refusal));
        }
        model.accounts.import(&mut model.driver, asker, account)?;
        if is_new {
            model.messages.timeline.note_import(id, model.host.clock().wall())?;
            model.accounts.begin_nick(&model.driver, &model.messages.timeline, id)?;
        }
        for room in marked {
            unread.adopt_mark_soon(model, id, room)?;
            model.tell_mark(id, room, None)?;
        }
        Ok(Step::Save(id, answer))
    }
}

/// Nothing tells whether such an export or the backup is the later, so its user hears what it had.
fn undated(Account { name, ignored, .. }: &Account) -> String {
    let ignored = Vec::from_iter(ignored.iter().map(AccountId::to_string)).join(", ");
    let ignored = if ignored.is_empty() { "nobody" } else { &ignored };
    format!(
        "Imported. This export has no dates, so the network's backup holds where the two differ. \
        If the export is the later, set these again: it has the name “{name}”, and ignores {ignored}."
    )
}
