//! A node's accounts and their rooms. Requests, what the network brings and the time go in, and
//! [`Output`]s come out.
//!
//! After any inputs, and at least once a second, the node calls [`Driver::poll`].

mod accounts;
mod api;
mod backups;
mod draft;
mod entrance;
mod expiry;
mod feed;
mod follow_up;
mod jobs;
mod moves;
mod overtaking;
mod pauses;
mod plan;
mod presences;
mod reach;
mod recall;
mod refresh;
mod space;
mod sweep;
mod tick;
mod unclaimed;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use base::{Identity, Instant, Map, NodeId, Now, Set, Stamp, codec};
use serde::{Deserialize, Serialize};

pub use api::{
    Action, Blocked, Done, Entered, Extent, Founding, Order, Output, Page, Request, Rules, Saved,
    SendKey, Standing, Subject, Ticket,
};

use crate::crypto::{Rng, Secret};
use crate::room::{Carrier, Part};
use crate::{Account, AccountId, Address, Error, Joined, Kind, Link, Network};
use crate::{RecordId, Room, RoomId, Scope, Try};
use api::Source;
use backups::Backup;
use feed::{Feed, Need};
use jobs::Task;
use refresh::Refresh;
use space::Space;
use sweep::Sweep;

/// A private message is sent only after a whole read of the log that began within this time. A stream
/// would not do, since a quiet one can be late without a sign.
pub const FRESH: Duration = Duration::from_secs(5);
const TICK: Duration = Duration::from_millis(500);
/// The cursor of a stream of messages is saved this often at most. A start reads again what it has passed since.
const SAVE_CURSOR: Duration = Duration::from_secs(5);
/// At least so many of its own last posts come back to the node without a check.
const MAX_SIGNED: usize = 4096;

type Accounts = Map<AccountId, Account>;

/// `E` is the node's reason for a publish or a read that failed.
pub struct Driver<E> {
    cx: Cx<E>,
    accounts: Accounts,
    inboxes: BTreeMap<AccountId, Feed<E>>,
    backups: BTreeMap<AccountId, Backup<E>>,
    spaces: Map<RoomId, Space<E>>,
    /// The rooms that have a damaged row. They get no space, so none of their rows is touched.
    unclaimed: unclaimed::Unclaimed,
    damaged: BTreeSet<RoomId>,
    refreshes: BTreeMap<AccountId, Vec<Refresh>>,
    /// The accounts whose refreshes the next poll looks at. The others wait for a page of their own, or for a tick.
    refreshing: BTreeSet<AccountId>,
    unfinished: BTreeMap<AccountId, refresh::Unfinished>,
    blocked: Blocked,
    /// The rooms that have had an input since the last poll.
    touched: BTreeSet<RoomId>,
    /// Those that had jobs after it.
    working: BTreeSet<RoomId>,
    /// The accounts that cannot wait for a tick: those that have been added since then, or have calls that wait.
    pressing: Vec<AccountId>,
    /// The feeds whose cursors have moved since then.
    moved: BTreeSet<Source>,
    /// Those that have just been saved, each with when it may be again, and whether it has moved since.
    lagging: BTreeMap<Source, (Instant, bool)>,
    next_tick: Instant,
    /// The wall's time at the last.
    ticked: Stamp,
    room_sweep: Sweep<RoomId>,
    account_sweep: Sweep<AccountId>,
    /// The accounts with changes that can wait to be saved, such as read marks, and when they will be.
    marked: BTreeSet<AccountId>,
    next_save: Instant,
    /// Those whose time has come.
    saving: BTreeSet<AccountId>,
}

/// What every part of the driver borrows.
struct Cx<E> {
    network: Network,
    /// The other nodes that serve the same accounts, or lately have.
    siblings: BTreeSet<NodeId>,
    now: Now,
    rng: Rng,
    outputs: Vec<Output<E>>,
    numbers: u64,
    /// The rows that could not be loaded, which are never written.
    spared: BTreeSet<Slot>,
    /// Some rooms that have rows were not loaded.
    lacks_rooms: bool,
    /// The last posts that this node has signed, and those before them.
    signed: [Set<RecordId>; 2],
    pauses: pauses::Pauses,
}

/// The key of a [`Saved`] row. Rows are loaded in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Slot {
    Room(RoomId, Part),
    Account(AccountId),
    Marks(AccountId),
    Cursor(Source),
    /// What was blocked when the kept messages were last reviewed.
    Blocked,
    Entrance(RoomId),
    /// A message with a key, from before its first try until it has been read back.
    Tried(RoomId, RecordId),
}

impl<E> Cx<E> {
    /// Orders requests, reads and failures, which no clock could do as surely.
    fn number(&mut self) -> u64 {
        self.numbers += 1;
        self.numbers
    }

    fn ticket(&mut self, source: Source) -> Ticket {
        Ticket { number: self.number(), source, caller: None }
    }

    fn note_signed(&mut self, post: RecordId) {
        if self.signed[0].len() == MAX_SIGNED {
            self.signed[1] = mem::take(&mut self.signed[0]);
        }
        self.signed[0].insert(post);
    }

    fn has_signed(&self, post: RecordId) -> bool {
        self.signed.iter().any(|it| it.contains(&post))
    }

    fn push(&mut self, output: Output<E>) {
        self.outputs.push(output);
    }

    fn save(&mut self, slot: Slot, value: Option<Vec<u8>>) {
        if self.spared.contains(&slot) {
            return;
        }
        // Their messages miss this run's reviews.
        let value = value.filter(|_| !(slot == Slot::Blocked && self.lacks_rooms));
        let is_of_account =
            matches!(slot, Slot::Account(_) | Slot::Cursor(Source::Inbox(_) | Source::Backup(_)));
        self.push(Output::Save(Saved { key: codec::encode(&slot), value, is_of_account }));
    }

    /// A factor from 1 to 1.5, so that a room's nodes do not all do the same work at once.
    fn jitter(&mut self) -> f64 {
        1.0 + f64::from(u16::from_le_bytes(self.rng.bytes())) / f64::from(2 << 16)
    }
}

impl<E: Clone> Driver<E> {
    /// `seed` must be random, and new at each start. The `damaged` rooms are not served.
    ///
    /// Also returns the keys of the rows that cannot be decoded. It does without each, and if it must, without
    /// its room or account.
    pub fn open(
        network: Network,
        now: Now,
        seed: [u8; 32],
        saved: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>,
        damaged: BTreeSet<RoomId>,
    ) -> (Self, Vec<Vec<u8>>) {
        let (outputs, numbers, spared, lacks_rooms, siblings) = Default::default();
        let cx = Cx {
            network,
            siblings,
            now,
            rng: Rng::new(seed),
            outputs,
            numbers,
            spared,
            lacks_rooms,
            signed: Default::default(),
            pauses: Default::default(),
        };
        let (accounts, inboxes, backups, spaces, blocked, touched, moved, next_tick) =
            Default::default();
        let (refreshes, marked, next_save) = Default::default();
        let mut driver = Self {
            cx,
            accounts,
            inboxes,
            backups,
            spaces,
            damaged,
            refreshes,
            refreshing: BTreeSet::new(),
            unfinished: BTreeMap::new(),
            unclaimed: Default::default(),
            blocked,
            touched,
            moved,
            working: BTreeSet::new(),
            pressing: Vec::new(),
            lagging: BTreeMap::new(),
            next_tick,
            ticked: now.wall,
            room_sweep: Sweep::new(),
            account_sweep: Sweep::new(),
            marked,
            next_save,
            saving: BTreeSet::new(),
        };
        let (mut rows, mut bad_keys) = (BTreeMap::<Slot, _>::new(), Vec::new());
        for (key, value) in saved {
            match codec::decode(&key) {
                Ok(slot) => _ = rows.insert(slot, value),
                Err(_) => bad_keys.push(key),
            }
        }
        let is_stray = |slot: &Slot| matches!(slot, Slot::Room(id, _) if !rows.contains_key(&Slot::Room(*id, Part::Head)));
        if !bad_keys.is_empty() || rows.keys().any(is_stray) {
            // It may have been a record of any room.
            rows.retain(|slot, _| !matches!(slot, Slot::Cursor(Source::Log(_))));
        }
        let knows_grounds = rows.contains_key(&Slot::Blocked);
        // Which topics a private room has follows from its records.
        let (late, early): (Vec<_>, _) = rows
            .into_iter()
            .partition(|(slot, _)| matches!(slot, Slot::Cursor(Source::Messages(..))));
        early.into_iter().for_each(|(slot, value)| driver.load_or_spare(slot, value));
        driver.cx.lacks_rooms = !driver.damaged.is_empty();
        if !bad_keys.is_empty() || driver.cx.spared.iter().any(|it| matches!(it, Slot::Account(_)))
        {
            // They would be closed, though a damaged account may have them on its list.
            driver.spaces.retain(|_, space| !space.is_deserted());
            driver.cx.lacks_rooms = true;
        }
        let deserted = driver.spaces.iter().filter(|(_, space)| space.is_deserted());
        driver.unclaimed.rooms = deserted.map(|it| *it.0).collect();
        driver.room_sweep.watch_all(&driver.spaces);
        driver.spaces.values_mut().for_each(|it| it.restore(&mut driver.cx, &driver.accounts));
        late.into_iter().for_each(|(slot, value)| driver.load_or_spare(slot, value));
        if !knows_grounds || driver.cx.spared.contains(&Slot::Blocked) {
            driver
                .cx
                .outputs
                .extend(driver.spaces.keys().map(|it| Output::Review(*it, Scope::All)));
            driver.cx.save(Slot::Blocked, Some(codec::encode(&driver.blocked)));
        }
        bad_keys.extend(driver.cx.spared.iter().map(codec::encode));
        (driver, bad_keys)
    }

    /// Whether the row with this key still holds if kept messages are lost. Without the others, rooms are read again.
    pub fn outlasts_messages(key: &[u8]) -> bool {
        matches!(
            codec::decode(key),
            Ok(Slot::Room(..) | Slot::Marks(_) | Slot::Entrance(_) | Slot::Tried(..))
        )
    }

    fn load_or_spare(&mut self, slot: Slot, value: Vec<u8>) {
        if self.load(slot, value).is_none() {
            self.cx.spared.insert(slot);
            if let Slot::Room(id, _) = slot {
                self.spaces.swap_remove(&id);
                self.damaged.insert(id);
            }
        }
    }

    fn load(&mut self, slot: Slot, value: Vec<u8>) -> Option<()> {
        match slot {
            Slot::Room(id, _) if self.damaged.contains(&id) => {}
            Slot::Room(id, Part::Head) => {
                let room = Room::load_head(&value).filter(|it| it.id == id)?;
                self.spaces.insert(id, Space::new(&mut self.cx, room));
            }
            Slot::Room(id, part) => self.spaces.get_mut(&id)?.room.load(part, &value)?,
            Slot::Account(id) => {
                let mut account = Account::load(&value).filter(|it| it.id() == id)?;
                account.drop_unsound_times();
                self.seat(account)
            }
            Slot::Marks(id) => {
                for (room, mark, joined) in Account::load_marks(&value)? {
                    let is_of_join = |it: &Joined| joined.is_none_or(|at| at == it.at);
                    let account = self.accounts.get_mut(&id);
                    let Some(account) =
                        account.filter(|it| it.rooms.get(&room).is_some_and(is_of_join))
                    else {
                        self.unclaimed.marks.entry(id).or_default().insert(room, (mark, joined));
                        continue;
                    };
                    // Either file may be an old copy.
                    let saved = account.marks.get(&room).map(|it| it.position);
                    if saved <= Some(mark.position) && account.set_mark(room, mark) {
                        self.marked.insert(id);
                    }
                }
            }
            Slot::Blocked => self.blocked = crate::record::decode(&value)?,
            Slot::Tried(id, _) => {
                let post = crate::record::decode(&value)?;
                self.spaces.entry(id).and_modify(|it| it.room.load_try(post));
            }
            Slot::Entrance(id) => {
                let entrance = crate::record::decode(&value)?;
                self.spaces.entry(id).and_modify(|it| it.entrance = Some(entrance));
            }
            // Release 0.3.0 saved these, past entries that it could not read.
            Slot::Cursor(Source::Backup(_)) => {}
            Slot::Cursor(source) => {
                let row = String::from_utf8(value).ok()?;
                self.feed(source).into_iter().for_each(|(feed, _)| feed.load(&row));
            }
        }
        Some(())
    }

    /// The rooms that it does not serve, since they have a row that cannot be decoded.
    pub fn damaged(&self) -> &BTreeSet<RoomId> {
        &self.damaged
    }

    pub fn network(&self) -> &Network {
        &self.cx.network
    }

    pub fn set_network(&mut self, network: Network) {
        if network.directory.version() != self.cx.network.directory.version() {
            self.spaces.values_mut().for_each(|space| space.room.recheck_nodes());
            self.room_sweep.watch_all(&self.spaces);
            self.next_tick = Instant(0);
        }
        if network.retention < self.cx.network.retention {
            self.watch_all();
        }
        self.cx.network = network;
    }

    /// The other nodes that serve the same accounts, or lately have. Tell it before the first poll.
    pub fn set_siblings(&mut self, siblings: &BTreeSet<NodeId>) {
        self.cx.siblings.clone_from(siblings);
    }

    pub fn set_blocked(&mut self, blocked: Blocked) {
        if blocked != self.blocked {
            self.cx.save(Slot::Blocked, Some(codec::encode(&blocked)));
        }
        let Blocked { accounts, messages, nodes } = mem::replace(&mut self.blocked, blocked);
        let scopes = ((&accounts ^ &self.blocked.accounts).into_iter().map(Scope::Author))
            .chain((&messages ^ &self.blocked.messages).into_iter().map(Scope::Message))
            .chain((&nodes ^ &self.blocked.nodes).into_iter().map(Scope::Node));
        for scope in scopes {
            self.cx.outputs.extend(self.spaces.keys().map(|room| Output::Review(*room, scope)));
        }
    }

    /// Whether it has the room's records, and so can tell what that [shows](Self::shows).
    pub fn has_room(&self, room: RoomId) -> bool {
        self.spaces.contains_key(&room)
    }

    /// [`Room::judged`]. While that stays the same, so does everybody's role.
    pub fn judged(&self, room: RoomId) -> Option<usize> {
        self.spaces.get(&room).map(|it| it.room.judged)
    }

    pub fn is_community(&self, room: RoomId) -> bool {
        self.spaces.get(&room).is_some_and(|it| it.room.community().is_some())
    }

    /// Which of the tries of one send this node shows to the room's members, but for those who ignore its author.
    pub fn shows(&self, room: RoomId, tries: &[Try]) -> Option<RecordId> {
        let (room, Blocked { accounts, messages, nodes }) =
            (&self.spaces.get(&room)?.room, &self.blocked);
        if tries
            .iter()
            .any(|it| accounts.contains(&it.post.author) || messages.contains(&it.post.id))
        {
            return None;
        }
        let standing = tries.iter().filter(|it| room.shows(it) && !nodes.contains(&it.origin));
        standing.max_by_key(|it| it.rank()).map(|it| it.post.id)
    }

    /// Whether the room's records name the post or its author. If not, it may just have overtaken their entrance.
    pub fn knows_of(&self, room: RoomId, it: &Try) -> bool {
        self.spaces.get(&room).is_some_and(|Space { room, .. }| {
            let (author, person) = (it.post.author, room.roster.person(it.post.author));
            room.is_deleted(it)
                || room.presences(author).next().is_some()
                || person.has_had_grant()
                || !person.all_removals().is_empty()
        })
    }

    /// Whether `author` has deleted their message, which nothing undoes.
    pub fn is_retracted(&self, room: RoomId, id: RecordId, author: AccountId) -> bool {
        self.spaces.get(&room).is_some_and(|space| space.room.is_retracted(id, author))
    }

    /// Whether a read is under way that may bring messages or records from before the messages that have just come.
    pub fn is_catching_up(&self, room: RoomId) -> bool {
        self.spaces.get(&room).is_some_and(Space::is_catching_up)
    }

    /// Whether it has read the room, and need not read it again to have all that its streams would bring.
    pub fn is_following(&self, room: RoomId) -> bool {
        self.spaces.get(&room).is_some_and(|it| !it.is_behind())
    }

    /// Why it cannot begin to follow the room.
    pub fn hold_up(&self, room: RoomId) -> Option<&E> {
        self.spaces.get(&room)?.hold_up()
    }

    /// Whether `ticket` is of a topic that its room has left, and to which only an import can add.
    pub fn is_of_old_topic(&self, ticket: Ticket) -> bool {
        let Source::Messages(room, key) = ticket.source else { return false };
        let topic = self.spaces.get(&room).and_then(|it| it.topics.get(&key));
        topic.is_some_and(|it| it.open_until.is_none())
    }

    /// One who has given the room more than [`MAX_KEYS`](crate::MAX_KEYS). It cannot be read whole meanwhile.
    pub fn flooder(&self, room: RoomId) -> Option<AccountId> {
        self.spaces.get(&room)?.room.keyring.flooder
    }

    /// Whether it has [read](Output::HasRead) the room since the start.
    pub fn has_read(&self, room: RoomId) -> bool {
        self.spaces.get(&room).is_some_and(|space| space.has_read)
    }

    /// Whether it has read the room, with every change from over [`FRESH`] ago. It starts the read
    /// that this takes, early enough that one who keeps asking never waits.
    pub fn freshen(&mut self, now: Now, room: RoomId) -> bool {
        self.cx.now = now;
        self.spaces.get_mut(&room).is_some_and(|Space { log, has_read, .. }| {
            *has_read
                && [FRESH - jobs::READ_AHEAD, FRESH].iter().any(|it| log.freshen(&mut self.cx, *it))
        })
    }

    /// Whether it has every change of the room from over [`FRESH`] ago.
    pub fn has_fresh_log(&self, room: RoomId) -> bool {
        self.spaces.get(&room).is_some_and(|it| it.log.was_read_within(&self.cx, FRESH))
    }

    /// Starts a read of a private room's log. If a send would wait for that, and the last one failed, says why.
    pub fn probe(&mut self, caller: AccountId, room: RoomId) -> Option<E> {
        let space =
            self.spaces.get_mut(&room).filter(|it| it.room.address.kind == Kind::Private)?;
        let (log, number) = (&mut space.log, self.cx.number());
        _ = log.require(&mut self.cx, Some(caller), number, Need::New);
        let is_fresh = log.require(&mut self.cx, Some(caller), number, Need::Within(FRESH)).ok()?;
        log.last_failure().filter(|_| !is_fresh).cloned()
    }

    /// The accounts for whom the topic of `ticket` is read.
    pub fn readers(&self, ticket: Ticket) -> Vec<AccountId> {
        match ticket.source {
            _ if let Some(caller) = ticket.caller => vec![caller],
            Source::Inbox(account) | Source::Backup(account) => vec![account],
            Source::Log(room) | Source::Messages(room, _) => {
                let (members, removed): (Vec<_>, _) =
                    self.joined(room).partition(|it| self.room(*it, room).is_ok());
                let jobs = self.spaces.get(&room).into_iter().flat_map(|it| &it.jobs);
                let joining = jobs.filter(|it| it.is_half_joined()).map(|it| it.account);
                joining.chain(if members.is_empty() { removed } else { members }).collect()
            }
        }
    }

    /// This node's accounts that have `room` on their lists, though they may have been removed.
    pub fn joined(&self, room: RoomId) -> impl Iterator<Item = AccountId> {
        self.spaces.get(&room).into_iter().flat_map(|space| space.accounts.iter().copied())
    }

    /// The room that `request` would bring the account to, if the node follows that for another.
    pub fn shared_room(&self, id: AccountId, request: &Request) -> Option<Address> {
        let address = match request {
            Request::Join(link) => link.address,
            Request::Accept(invitation) => self.acceptable(id, *invitation)?,
            _ => return None,
        };
        let room = address.id();
        let is_in = |who| self.room(who, room).is_ok();
        let may_be_in =
            |who| who != id && matches!(self.room(who, room), Ok(_) | Err(Error::Unread));
        (address.kind != Kind::Direct && !is_in(id) && self.joined(room).any(may_be_in))
            .then_some(address)
    }

    /// It gets one [`Output::Answer`] with this `call`.
    pub fn request(&mut self, now: Now, call: u64, account: AccountId, request: Request) {
        self.cx.now = now;
        if let Request::In(room, Action::Leave) = request {
            self.end_crossed_requests(account, room);
        }
        if let Err(error) = self.start(call, account, request) {
            self.cx.push(Output::Answer(call, Err(error)));
        }
    }

    fn start(&mut self, call: u64, id: AccountId, request: Request) -> Result<(), Error<E>> {
        let account = self.accounts.get(&id).ok_or(Error::NoAccount)?;
        let mut renews = None;
        let (address, task) = match request {
            Request::Create(Kind::Direct, _) => return Err(Error::Target),
            Request::Create(kind, about) => {
                let secret = Secret(self.cx.rng.bytes());
                (Address { kind, founder: id, peer: None, secret }, Task::Create(about))
            }
            Request::Found(founding) => {
                let founder = AccountId::of(&Identity::from_seed(founding.founder.0));
                let secret = Secret(self.cx.rng.bytes());
                (Address { kind: Kind::Public, founder, peer: None, secret }, Task::Found(founding))
            }
            Request::Join(Link { address, key }) => (address, Task::Join(key)),
            Request::Accept(invitation) => {
                (self.acceptable(id, invitation).ok_or(Error::NoInvitation)?, Task::Join(None))
            }
            Request::Direct(other) => {
                (Address::direct(&account.key, other).ok_or(Error::Target)?, Task::Direct(other))
            }
            Request::In(room, action) => {
                (account.rooms.get(&room).ok_or(Error::NotMember)?.address, Task::Act(action))
            }
            Request::Renew(room, post, content) => {
                renews = Some(post);
                let task = Task::Act(Action::send(content, None));
                (account.rooms.get(&room).ok_or(Error::NotMember)?.address, task)
            }
            Request::Carry(room, amendments) => {
                (account.rooms.get(&room).ok_or(Error::NotMember)?.address, Task::Carry(amendments))
            }
            Request::Look(address) => (address, Task::Look),
            Request::FreshenLog(room) | Request::RefreshLog(room) => {
                let is_new = matches!(request, Request::RefreshLog(_));
                let need = if is_new { Need::New } else { Need::Within(FRESH) };
                (account.rooms.get(&room).ok_or(Error::NotMember)?.address, Task::ReadLog(need))
            }
            Request::RefreshNews(rooms) => {
                return self.refresh(call, id, vec![Source::Inbox(id), Source::Backup(id)], rooms);
            }
            Request::RefreshInbox => {
                return self.refresh(call, id, vec![Source::Inbox(id)], Vec::new());
            }
            Request::BackUp => return self.back_up(call, id),
            Request::RefreshBackup => {
                return self.refresh(call, id, vec![Source::Backup(id)], Vec::new());
            }
            Request::RefreshLogs => {
                let logs = account.rooms.keys().copied().map(Source::Log).collect();
                return self.refresh(call, id, logs, Vec::new());
            }
        };
        self.check_room_count(account, address.id())?;
        let (space, cx) = self.space(address).ok_or(Error::Damaged)?;
        space.enqueue(cx, Some(call), id, task).map(|job| job.renews = renews)
    }

    /// `sent_at` is the time that the node gave the publish.
    pub fn on_published(&mut self, ticket: Ticket, sent_at: Result<Stamp, E>) {
        if let Source::Backup(account) = ticket.source {
            self.on_backed_up(account, ticket, sent_at);
        } else if let Some(space) = touch(&mut self.spaces, &mut self.touched, ticket.source) {
            space.on_published(&mut self.cx, ticket, sent_at);
        }
    }

    /// `published` is the time of the message's latest copy. Tell it of each of its [ids](Try::ids).
    pub fn on_kept(&mut self, room: RoomId, id: RecordId, author: AccountId, published: Stamp) {
        if let Some(space) = touch(&mut self.spaces, &mut self.touched, Source::Log(room)) {
            space.room.note_copy(id, author, published);
        }
    }

    /// The same for one that was [retracted](Output::Retract).
    pub fn on_retracted(
        &mut self,
        room: RoomId,
        id: RecordId,
        author: AccountId,
        published: Stamp,
    ) {
        if let Some(space) = touch(&mut self.spaces, &mut self.touched, Source::Log(room)) {
            space.room.note_retracted(id, author, published);
        }
    }

    /// A list may come in parts.
    pub fn on_listed(&mut self, ticket: Ticket, posts: impl Iterator<Item = Try>, is_last: bool) {
        if let Some(space) = touch(&mut self.spaces, &mut self.touched, ticket.source) {
            space.on_listed(&self.cx, ticket, posts, is_last);
        }
    }

    pub fn on_page(&mut self, ticket: Ticket, page: Result<Page, E>) {
        if let Ok(Page { retention: Some(retention), .. }) = page {
            match ticket.source {
                Source::Log(id) => {
                    _ = self.spaces.entry(id).and_modify(|it| it.set_retention(retention))
                }
                Source::Backup(id) => {
                    _ = self.backups.entry(id).and_modify(|it| it.set_retention(retention))
                }
                Source::Inbox(_) | Source::Messages(..) => {}
            }
        }
        if let Some(space) = touch(&mut self.spaces, &mut self.touched, ticket.source) {
            if space.expiry.awaits(ticket) {
                return space.on_oldest(&mut self.cx, ticket, page);
            }
            if let Source::Messages(_, key) = ticket.source
                && let Some(topic) =
                    space.topics.get_mut(&key).filter(|it| it.feed.awaits_end(ticket))
            {
                return topic.feed.on_end(&self.cx, page);
            }
            if let Some(entrance) = space.entrance.as_mut().filter(|it| it.awaits(ticket)) {
                return entrance.on_end(ticket, page);
            }
        }
        if let Ok(Page { expired: true, .. }) = page {
            self.on_expired(ticket);
        }
        let Some((feed, cx)) = self.feed(ticket.source) else { return };
        let messages = feed.on_page(cx, ticket, page);
        self.receive(ticket.source, &messages);
    }

    /// A read was not made, since none of its [readers](Self::readers) can pay for it.
    pub fn on_unpaid(&mut self, ticket: Ticket, refusal: E) {
        if let Some((feed, cx)) = self.feed(ticket.source) {
            feed.on_unpaid(cx, ticket, refusal.clone());
        }
        self.on_page(ticket, Err(refusal));
    }

    /// Messages after the cursor of this stream may have expired unread.
    pub fn on_expired(&mut self, ticket: Ticket) {
        if let Some(space) = touch(&mut self.spaces, &mut self.touched, ticket.source)
            && space.log.resumes_with(ticket)
        {
            space.on_gap(&mut self.cx);
        }
    }

    /// A cursor may come without a message.
    pub fn on_event(&mut self, ticket: Ticket, message: Option<base::Message>, cursor: String) {
        if self.feed(ticket.source).is_some_and(|(feed, _)| feed.on_event(ticket, cursor)) {
            self.receive(ticket.source, message.as_slice());
        }
    }

    pub fn on_stream_end(&mut self, ticket: Ticket) {
        self.watch_source(ticket.source);
        if let Some((feed, cx)) = self.feed(ticket.source) {
            feed.on_stream_end(cx, ticket, None);
        }
    }

    /// The same, if it came faster than the node took it in. Pages come only as they are asked for.
    pub fn on_overrun(&mut self, ticket: Ticket) {
        self.watch_source(ticket.source);
        touch(&mut self.spaces, &mut self.touched, ticket.source);
        self.feed(ticket.source).into_iter().for_each(|(feed, _)| feed.on_overrun(ticket));
    }

    /// The same, if the network has refused it.
    pub fn on_stream_refused(&mut self, ticket: Ticket, refusal: E) {
        self.watch_source(ticket.source);
        if let Some((feed, cx)) = self.feed(ticket.source) {
            feed.on_stream_end(cx, ticket, Some(refusal));
        }
    }

    /// Does the work that inputs and the time have left. What the outputs store belongs in one transaction.
    pub fn poll(&mut self, now: Now) -> Vec<Output<E>> {
        self.cx.now = now;
        mem::take(&mut self.pressing).into_iter().for_each(|id| self.drive_account(id));
        if now.instant >= self.next_tick {
            self.tick();
        }
        while let Some(room) = self.touched.pop_first() {
            let Some(space) = self.spaces.get_mut(&room) else { continue };
            let finished = space.drive(&mut self.cx, &self.accounts);
            if space.jobs.is_empty() {
                self.working.remove(&room);
            } else {
                self.working.insert(room);
            }
            if space.needs_watching(&self.cx) {
                self.room_sweep.watch(room);
            }
            let is_kept = now.instant < space.kept_until || self.unclaimed.rooms.contains(&room);
            if finished.is_empty() && space.is_deserted() && !is_kept {
                self.spaces.swap_remove(&room).expect("it is there").close(&mut self.cx);
            }
            finished.into_iter().for_each(|job| self.finish(room, job));
        }
        self.drive_refreshes();
        // A restart must find a gap again that has not been dealt with.
        let has_gap = |room| self.spaces.get(&room).is_some_and(|it| it.expiry.has_gap());
        let is_due = |it: &Source| !matches!(*it, Source::Log(room) if has_gap(room));
        for source in Vec::from_iter(self.moved.extract_if(.., is_due)) {
            if let Some((_, has_moved)) = self.lagging.get_mut(&source) {
                *has_moved = true;
            } else if let Some((feed, cx)) = self.feed(source) {
                feed.save(cx);
                let may_lag = matches!(source, Source::Messages(..)) && feed.is_live();
                self.lagging
                    .extend(may_lag.then_some((source, (now.instant + SAVE_CURSOR, false))));
            }
        }
        mem::take(&mut self.cx.outputs)
    }

    fn receive(&mut self, source: Source, messages: &[base::Message]) {
        match source {
            // A backup is short, and is read whole at each start.
            Source::Backup(_) => {}
            // Each start would otherwise write a row for every account.
            Source::Inbox(_) if messages.is_empty() => {}
            _ => _ = self.moved.insert(source),
        }
        if let Source::Inbox(id) | Source::Backup(id) = source {
            self.account_sweep.watch(id);
            self.refreshing.insert(id);
        }
        let messages = messages.iter().filter(|it| it.verified);
        if let Source::Inbox(id) = source {
            let Some(account) = self.accounts.get_mut(&id) else { return };
            if messages.filter(|it| account.receive(&self.cx.network, it)).count() > 0 {
                self.announce_change(id);
            }
        } else if let Source::Backup(id) = source {
            self.on_backup_read(id, messages);
        } else if let Some(space) = touch(&mut self.spaces, &mut self.touched, source) {
            for message in messages {
                let carrier = Carrier { origin: message.origin, sent_at: message.key.sent_at };
                space.receive(&mut self.cx, source, carrier, &message.payload);
            }
        }
    }

    /// Those in which the account has a job.
    fn rooms_with_jobs(&self, account: AccountId) -> impl Iterator<Item = RoomId> {
        let has_job = move |it: &Space<E>| it.jobs.iter().any(|job| job.account == account);
        self.working
            .union(&self.touched)
            .copied()
            .filter(move |it| self.spaces.get(it).is_some_and(has_job))
    }

    /// Makes it if it is missing. `None` if the room is damaged.
    fn space(&mut self, address: Address) -> Option<(&mut Space<E>, &mut Cx<E>)> {
        let (id, cx) = (address.id(), &mut self.cx);
        if self.damaged.contains(&id) {
            return None;
        }
        self.touched.insert(id);
        Some((self.spaces.entry(id).or_insert_with(|| Space::new(cx, Room::new(address))), cx))
    }

    fn feed(&mut self, source: Source) -> Option<(&mut Feed<E>, &mut Cx<E>)> {
        let feed = match source {
            Source::Inbox(account) => self.inboxes.get_mut(&account)?,
            Source::Backup(account) => &mut self.backups.get_mut(&account)?.feed,
            Source::Log(room) => &mut self.spaces.get_mut(&room)?.log,
            Source::Messages(room, key) => {
                &mut self.spaces.get_mut(&room)?.topics.get_mut(&key)?.feed
            }
        };
        Some((feed, &mut self.cx))
    }
}

fn touch<'a, E>(
    spaces: &'a mut Map<RoomId, Space<E>>,
    touched: &mut BTreeSet<RoomId>,
    source: Source,
) -> Option<&'a mut Space<E>> {
    let (Source::Log(room) | Source::Messages(room, _)) = source else { return None };
    touched.insert(room);
    spaces.get_mut(&room)
}
