//! What each call does in the engine.

use std::collections::BTreeSet;
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use std::time::{Duration, Instant};

use client::{Code, Refusal, invalid};
use rooms::record::{About, Content};
use rooms::{Account, AccountId, Action, Done, Error, Kind, Request, RoomId};
use serde_json::{Value, json};
use sessions::clock;
use users::{Device, User};

use super::engine::Engine;
use super::reviewing::Held;
use super::{Call, Errand, Reply, answer};

const SIGN_UP_LIFE: Duration = Duration::from_secs(7 * 24 * 3600);

/// Nothing tells whether such an export or the backup is the later, so its user hears what it had.
fn undated(Account { name, ignored, .. }: &Account) -> String {
    let ignored = Vec::from_iter(ignored.iter().map(AccountId::to_string)).join(", ");
    let ignored = if ignored.is_empty() { "nobody" } else { &ignored };
    format!(
        "Imported. This export has no dates, so the network's backup holds where the two differ. \
        If the export is the later, set these again: it has the name “{name}”, and ignores {ignored}."
    )
}

/// Who makes a call.
pub struct Asker {
    pub user: Arc<User>,
    pub account: AccountId,
}

/// A call that waits for the driver.
pub struct Pending {
    asker: Asker,
    call: Call,
    room: Option<RoomId>,
    /// It waits for a read, and then begins again with that.
    awaits: Option<Read>,
    /// The last that it has waited for.
    read: Option<Read>,
    /// It has joined, and waits for a read of what the room had by then.
    has_joined: bool,
    /// The time as it was asked, and the timeline's number.
    asked: (base::Stamp, u64),
    reply: Reply,
}

#[derive(Clone, Copy, PartialEq)]
enum Read {
    /// For what the call has named, and the node [lacks](Failure::Missing).
    Missing,
    /// Of a room that the node follows, before a join. All that comes after it is news, which no clock could tell.
    Look(RoomId),
}

impl Pending {
    /// The room that it has looked at, if it is a join of this account's, and when.
    pub fn look_of(&self, account: AccountId) -> Option<(RoomId, (base::Stamp, u64))> {
        let Some(Read::Look(room)) = self.read else { return None };
        (self.asker.account == account).then_some((room, self.asked))
    }
}

/// A refusal ends one call, and a failure of the disk ends the engine.
pub enum Failure {
    Refused(Refusal),
    /// The node lacks what was named. The refusal holds only once it has made this read.
    Missing(Box<Request>, Refusal),
    Disk(anyhow::Error),
}

enum Step {
    Answer(Value),
    Ask(Request),
    /// The call begins again after this.
    Read(Request),
    Search(super::searches::Plan),
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        Self::Disk(error)
    }
}

impl From<Error<Refusal>> for Failure {
    fn from(error: Error<Refusal>) -> Self {
        use Error::*;
        let code = match error {
            Network(refusal) => return refusal.into(),
            NoAccount | NoRoom | NoMember | NoInvitation | NoMessage => Code::NotFound,
            NotMember | Closed | Banned | Role | Overruled | Void | NotAuthor | Uninvited => {
                Code::Forbidden
            }
            AccountExists | LastOwner | Target | Name | Description | Full | TooMany => {
                Code::Invalid
            }
            PublicLink | LinksUnordered => Code::Invalid,
            TooLong => Code::TooLarge,
            Busy => Code::Overloaded,
            Closing | Stale | Unread | Flooded(_) | Damaged | Unconfirmed => Code::Unavailable,
        };
        Refusal::new(code, error.to_string()).into()
    }
}

impl Engine {
    pub(super) fn dispatch(
        &mut self,
        Errand { user, call, reply }: Errand,
        has_waited: bool,
    ) -> anyhow::Result<()> {
        if reply.is_closed() {
            return Ok(());
        }
        match self.begin(user, &call) {
            Ok(Continue(asker)) => {
                let rooms = self.awaited_reviews(&asker, &call);
                if has_waited || rooms.is_empty() {
                    return self.attempt(asker, call, reply, None);
                }
                self.held.push((rooms, Held::Call(Errand { user: Some(asker.user), call, reply })));
                Ok(())
            }
            Ok(Break(value)) => self.answer(reply, Ok(value)),
            Err(failure) => self.answer(reply, Err(failure)),
        }
    }

    fn attempt(
        &mut self,
        asker: Asker,
        call: Call,
        reply: Reply,
        mut read: Option<Read>,
    ) -> anyhow::Result<()> {
        let step = match read.is_none().then(|| self.read_before(&asker, &call)).flatten() {
            Some(request) => Ok(Step::Read(request)),
            None => self.step(&asker, call.clone()),
        };
        let (request, awaits) = match step {
            Ok(Step::Read(request)) => (request, Some(Read::Missing)),
            Ok(Step::Ask(request)) => match self.driver.shared_room(asker.account, &request) {
                Some(room) if read != Some(Read::Look(room.id())) => {
                    (Request::Look(room), Some(Read::Look(room.id())))
                }
                Some(_) => (request, None),
                None => {
                    // A look that finds the node's members removed has lacked the room's key.
                    read.take_if(|it| matches!(it, Read::Look(_)));
                    (request, None)
                }
            },
            Ok(Step::Answer(value)) => return self.answer(reply, Ok(value)),
            Ok(Step::Search(plan)) => {
                self.searches.add(asker, plan, reply);
                return Ok(());
            }
            Err(Failure::Missing(request, _)) if read.is_none() => (*request, Some(Read::Missing)),
            Err(failure) => return self.answer(reply, Err(failure)),
        };
        // A public message leaves before the read that it takes could be refused.
        if let Request::In(room, Action::Send { .. }) = request
            && self.driver.room(asker.account, room).is_ok_and(|it| it.address.kind.is_public())
            && let Err(refusal) = asker.may_read()
        {
            return self.answer(reply, Err(refusal.into()));
        }
        // A node that is cut off would otherwise take a read's whole deadline to refuse each message.
        if let Request::In(room, Action::Send { .. }) = request
            && self.uplink.hold_up(room).is_some()
            && self.driver.room(asker.account, room).is_ok()
            && let Some(refusal) = self.driver.probe(asker.account, room)
        {
            return self.answer(reply, Err(refusal.into()));
        }
        let room = match request {
            Request::In(room, _) => Some(room),
            Request::Look(address) => Some(address.id()),
            _ => None,
        };
        let asked = (clock::wall_clock(), self.timeline.number());
        let has_joined = false;
        self.request(
            request,
            Pending { asker, call, room, awaits, read, has_joined, asked, reply },
        );
        Ok(())
    }

    fn request(&mut self, request: Request, pending: Pending) {
        self.requests += 1;
        self.driver.request(clock::now(), self.requests, pending.asker.account, request);
        self.pending.insert(self.requests, pending);
    }

    /// Takes the driver's answer.
    pub fn conclude(
        &mut self,
        number: u64,
        done: Result<Done, Error<Refusal>>,
    ) -> anyhow::Result<()> {
        let Pending { asker, call, room, awaits, has_joined, .. } = &self.pending[&number];
        let is_read = *has_joined
            || matches!(
                call,
                Call::Messages(_)
                    | Call::Refresh { .. }
                    | Call::Download { .. }
                    | Call::Preview { .. }
            );
        let shows_room = done
            .as_ref()
            .is_ok_and(|it| is_read || awaits.is_some() || matches!(it, Done::Sent(_)));
        let is_subscription = matches!(call, Call::Subscribe(_));
        let mut rooms = BTreeSet::from_iter(room.filter(|_| shows_room));
        if is_subscription && shows_room {
            rooms.extend(self.rooms_of(asker));
        }
        let may_be_early = is_subscription || matches!(done, Ok(Done::Sent(_)));
        for &room in &rooms {
            if !(self.is_busy(room) || may_be_early && self.driver.is_catching_up(room)) {
                self.place(room)?;
            }
        }
        rooms.retain(|room| self.is_busy(*room));
        if !rooms.is_empty() {
            self.held.push((rooms, Held::Answer(number, done)));
            return Ok(());
        }
        let pending = self.pending.remove(&number).expect("it was asked");
        let Pending { asker: Asker { account, .. }, room, asked, .. } = pending;
        if let Some(room) = room.filter(|_| pending.has_joined) {
            self.end_entry(account, room);
            return self.answer(pending.reply, Ok(json!({ "room": room })));
        }
        // A lasting refusal would say that nothing was published before its user was revoked.
        let done = self.driver.account(account).ok_or(Error::Unconfirmed).and(done);
        if done.is_ok() && pending.awaits.is_some() {
            return self.attempt(pending.asker, pending.call, pending.reply, pending.awaits);
        }
        if let (Ok(Done::Sent(id)), Some(room)) = (&done, room)
            && let Some(edit) = self.outlived_edit(room, *id)?
        {
            self.request(Request::In(room, edit), pending);
            return Ok(());
        }
        if let Ok(Done::Joined(room)) = done
            && self.on_join(account, room, asked, pending.read == Some(Read::Look(room)))?
        {
            let pending = Pending { room: Some(room), has_joined: true, ..pending };
            self.request(Request::In(room, Action::Refresh), pending);
            self.entries.insert((room, account), self.requests);
            return Ok(());
        }
        let Pending { asker, call, reply, .. } = pending;
        let result = done.map_err(Failure::from).and_then(|done| {
            Ok(match (done, call, room) {
                (_, Call::Messages(query), Some(room)) => {
                    self.timed(&asker, |it| it.page(&asker, room, &query))?
                }
                (_, Call::Download { message, piece, .. }, Some(room)) => {
                    json!(self.find_piece(&asker, room, &message, Some(piece))?.to_string())
                }
                (_, Call::Preview { message, .. }, Some(room)) => {
                    json!(self.find_piece(&asker, room, &message, None)?.to_string())
                }
                (Done::Sent(id), _, Some(room)) => json!(self.posted(&asker, room, id)?),
                (Done::Joined(room), ..) => json!({ "room": room }),
                (Done::Link(link), ..) => json!({ "link": link.to_string() }),
                _ => json!({}),
            })
        });
        self.answer(reply, result)
    }

    /// Runs a read that can take long, if the account has time left for it.
    fn timed<T: serde::Serialize>(
        &mut self,
        asker: &Asker,
        read: impl FnOnce(&mut Self) -> Result<T, Failure>,
    ) -> Result<Value, Failure> {
        let start = Instant::now();
        self.shares.check(asker.account, start)?;
        let result = read(self);
        self.shares.charge(asker.account, start, start.elapsed());
        result.map(|it| json!(it))
    }

    pub fn answer(&mut self, reply: Reply, result: Result<Value, Failure>) -> anyhow::Result<()> {
        let result = match result {
            Ok(value) => Ok(value),
            Err(Failure::Refused(refusal) | Failure::Missing(_, refusal)) => Err(refusal),
            Err(Failure::Disk(error)) => return Err(error),
        };
        self.answers.push((reply, result));
        Ok(())
    }

    /// Finds who asks, unless the call needs no account and is answered.
    fn begin(
        &mut self,
        user: Option<Arc<User>>,
        call: &Call,
    ) -> Result<ControlFlow<Value, Asker>, Failure> {
        user.iter().try_for_each(|user| user.check())?;
        self.follow_log()?;
        if let Some(value) = self.administer(user.as_deref(), call)? {
            return Ok(Break(value));
        }
        let user = user.expect("only a sign-up has none");
        if let Call::NoteAttempt(attempt) = call {
            let is_latest = self.registry.note_attempt(&user.key, *attempt)?;
            let overtaken = || invalid("a later try of that call has overtaken this one").into();
            return is_latest.then(|| Break(json!({}))).ok_or_else(overtaken);
        }
        let account = self.account_of(&user)?;
        if self.service.blocked.load().accounts.contains(&account)
            && !matches!(call, Call::Export {})
        {
            return Err(Refusal::new(
                Code::Forbidden,
                "this node's operator has blocked your account",
            )
            .into());
        }
        Ok(Continue(Asker { user, account }))
    }

    /// Answers the calls that need no account.
    fn administer(&mut self, user: Option<&User>, call: &Call) -> Result<Option<Value>, Failure> {
        let is_admin = user.is_some_and(|it| it.is_admin);
        let now = clock::wall_clock();
        match call {
            Call::SignUp { .. } => {}
            Call::SignUpLink { .. } | Call::CloseSignUps {} | Call::Recover { .. } if !is_admin => {
                return Err(Refusal::new(Code::Forbidden, "this call needs the admin token").into());
            }
            Call::SignUpLink { uses, expires_in } => {
                let (admin, expires) =
                    (user.expect("it is the admin"), now + expires_in.unwrap_or(SIGN_UP_LIFE));
                let code = self.service.users.add_link(admin, uses.unwrap_or(1), expires)?;
                return Ok(Some(json!({ "code": code, "expires_at": answer::time(expires) })));
            }
            Call::CloseSignUps {} => self.service.users.close_links(),
            Call::Recover { user } => return Ok(Some(json!({ "accounts": self.recover(user)? }))),
            _ => return Ok(None),
        }
        Ok(Some(json!({})))
    }

    fn step(&mut self, asker: &Asker, call: Call) -> Result<Step, Failure> {
        let me = asker.account;
        let answer = |value| Ok(Step::Answer(value));
        let in_room =
            |room: &str, action| Ok(Step::Ask(Request::In(self.find_room(asker, room)?, action)));
        let to = |room: &str, who: &str, action: &dyn Fn(AccountId) -> Action| {
            in_room(room, action(self.find_account(asker, who)?))
        };
        // One who was removed must not learn which messages the node has had since.
        let open =
            |name: &str| Ok::<_, Failure>(self.driver.room(me, self.find_room(asker, name)?)?.id);
        let invitation = |name: &str| self.find_invitation(asker, name);
        match call {
            Call::Me {} => return answer(self.timed(asker, |it| Ok(it.me(asker)?))?),
            Call::Updates { after, .. } => return answer(json!(self.updates(asker, after, None)?)),
            Call::LiveUpdates { after, login, unfinished } => {
                return answer(json!(self.updates(
                    asker,
                    Some(after),
                    Some((&login, unfinished))
                )?));
            }
            Call::Members { room, after } => {
                return answer(json!(self.members(asker, self.find_room(asker, &room)?, after)?));
            }
            Call::Messages(query) if query.partial => {
                let room = self.find_room(asker, &query.room)?;
                return answer(self.timed(asker, |it| it.page(asker, room, &query))?);
            }
            Call::Search(search) => return Ok(Step::Search(self.plan_search(asker, &search)?)),
            Call::MarkRead { room, message } => {
                let room = self.find_room(asker, &room)?;
                return answer(json!(self.mark_read(asker, room, message.as_deref())?));
            }
            Call::Locate { room, message } => {
                return answer(json!(self.find_position(open(&room)?, &message)?));
            }
            Call::PushKey {} => return answer(json!({ "key": self.push_key()? })),
            Call::Subscribe(target) => return answer(self.subscribe(asker, target)?),
            Call::Subscriptions {} => return answer(json!(self.subscriptions(asker))),
            Call::Export {} => {
                return answer(json!({ "account": self.export(self.account(asker)) }));
            }
            Call::AddDevice { name, read_only, rooms, expires_in } => {
                let rooms = rooms.map(|names| self.find_rooms(asker, &names)).transpose()?;
                let expires = expires_in.map(|life| clock::wall_clock() + life);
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
            Call::Join { link } => {
                // The chat page puts its own address in front.
                let link = link.rsplit('=').next().unwrap_or_default();
                return Ok(Step::Ask(Request::Join(link.parse().map_err(invalid)?)));
            }
            Call::Accept { invitation: name } => {
                return Ok(Step::Ask(Request::Accept(invitation(&name)?)));
            }
            Call::Direct { who } => {
                return Ok(Step::Ask(Request::Direct(self.find_account(asker, &who)?)));
            }

            Call::Messages(query) => {
                if let Some(name) = query.middle() {
                    self.find_visible(asker, open(&query.room)?, name)?;
                }
                return in_room(&query.room, Action::CatchUp);
            }
            Call::Send { room, text, key, reply_to: None } => {
                return in_room(
                    &room,
                    Action::Send { content: Content::Text(text), key: key.map(Vec::from) },
                );
            }
            Call::Send { room, text, key, reply_to: Some(to) } => {
                let content = self.reply(open(&room)?, &to, text)?;
                return in_room(&room, Action::Send { content, key: key.map(Vec::from) });
            }
            Call::Upload { room, .. } => return in_room(&room, Action::Typing),
            Call::SendFile(it) => {
                let answers = it.reply_to.as_ref().map(|to| self.answered(open(&it.room)?, to));
                return in_room(&it.room, it.action(answers.transpose()?)?);
            }
            Call::Download { room, message, .. } | Call::Preview { room, message } => {
                self.find_visible(asker, open(&room)?, &message)?;
                return in_room(&room, Action::CatchUp);
            }
            Call::Edit { room, message, text } => {
                return in_room(&room, self.edit(asker, open(&room)?, &message, text)?);
            }
            Call::React { room, message, emoji } => {
                return in_room(&room, self.react(asker, open(&room)?, &message, &emoji, true)?);
            }
            Call::Unreact { room, message, emoji } => {
                return in_room(&room, self.react(asker, open(&room)?, &message, &emoji, false)?);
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
                return in_room(&room, Action::Delete(self.find_message(open(&room)?, &message)?));
            }
            Call::Invite { room, who } => return to(&room, &who, &Action::Invite),
            Call::SetRole { room, who, role } => {
                return to(&room, &who, &|who| Action::SetRole(who, role));
            }
            Call::Remove { room, who, ban, purge, undo } => {
                return to(&room, &who, &|who| Action::Remove { who, ban, purge, undo });
            }
            Call::Unban { room, who } => return to(&room, &who, &Action::Unban),
            Call::Purge { room, who } => return to(&room, &who, &Action::Purge),

            Call::Rename { name } => {
                self.driver.rename(me, name, self.next_position(self.account(asker)))?
            }
            Call::Decline { invitation: name } => {
                let invitation = invitation(&name)?;
                self.driver.decline(me, invitation)?;
            }
            Call::Ignore { who } => {
                self.driver.ignore(me, self.find_account(asker, &who)?, true)?
            }
            Call::Unignore { who } => {
                self.driver.ignore(me, self.find_account(asker, &who)?, false)?
            }
            Call::Import { account } => return answer(self.import(asker, &account)?),
            Call::Notify { room, level } => {
                self.set_level(asker, self.find_room(asker, &room)?, level)?
            }
            Call::RemoveSubscription { id } => self.remove_subscription(asker, &id)?,
            Call::Devices {}
            | Call::AddWebhook { .. }
            | Call::AddPush(_)
            | Call::RevokeDevice { .. }
            | Call::SignUpLink { .. }
            | Call::CloseSignUps {}
            | Call::SignUp { .. }
            | Call::NoteAttempt(_)
            | Call::Recover { .. } => unreachable!("it has been answered"),
        }
        answer(json!({}))
    }

    fn import(&mut self, asker: &Asker, text: &str) -> Result<Value, Failure> {
        let account = Account::import(text, self.driver.network()).map_err(invalid)?;
        let (id, marked) = (account.id(), Vec::from_iter(account.marks.keys().copied()));
        let answer = account.is_undated().then(|| undated(&account));
        let answer = answer.map_or(json!({}), |warning| json!({ "warning": warning }));
        if id == asker.account {
            self.driver.merge_account(account)?;
        } else if self.account(asker).rooms.is_empty() {
            self.check_caught_up(asker)?;
            let key = account.key.clone();
            self.driver.add_account(account)?;
            let noted = self.service.users.import_account(&asker.user, &key);
            noted.inspect_err(|_| self.driver.drop_account(id))?;
            self.retire(asker.account)?;
            self.registry.remove_owner(asker.account)?;
            self.adopt(id, &asker.user)?;
            self.timeline.note_import(id, clock::wall_clock())?;
            self.begin_nick(id)?;
        } else {
            return Err(invalid(
                "you have another account, which is in rooms; import as a new user",
            )
            .into());
        }
        marked.into_iter().try_for_each(|room| self.adopt_mark(id, room))?;
        Ok(answer)
    }
}
