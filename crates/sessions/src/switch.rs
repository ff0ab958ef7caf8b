//! Carries commands to the core and replies back, a batch at a time.
//!
//! Each caller has a [`Line`], whose number is the `session` of its calls, and a [`Mailbox`].
//! The core's thread only moves replies into mailboxes, so it never waits for a client.

use std::collections::BinaryHeap;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use client::Refusal;
use foldhash::HashMap;
use mesh::{Call, Command, Reply};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;
use users::{Pool, User};

use super::mailbox::{Accounts, Item, Mailbox, fell_behind};
use super::reads::{Read, Reads, Turns};
use super::shared_pages::{self, SharedPages};
use super::too_late;
use crate::Blocked;

/// New work is refused while a command has waited this long for the core.
const MAX_WAIT: Duration = Duration::from_secs(2);
/// The bits of a session's number from here up are its user's, so that the core can be fair to users.
const USER_SHIFT: u32 = Call::USER_SHIFT;

pub struct Switch {
    commands: Mutex<Vec<(Call, Command)>>,
    /// When the oldest command was queued, in microseconds since `started`; `u64::MAX` if none.
    waiting_since: AtomicU64,
    started: Instant,
    wake: Box<dyn Fn() + Send + Sync>,
    mailboxes: RwLock<HashMap<u64, Arc<Mailbox>>>,
    next_session: AtomicU64,
    reads: Mutex<Reads>,
    /// Rings when backlogs begin to wait, which they may do for memory.
    queue_bell: Notify,
    shared_pages: Mutex<SharedPages>,
    /// Rings when readers have gathered there.
    sharing_bell: Notify,
    max_backlog: usize,
    unread: Arc<Pool>,
    blocked: Arc<ArcSwap<Blocked>>,
}

impl Switch {
    pub(super) fn new(
        wake: Box<dyn Fn() + Send + Sync>,
        max_backlog: usize,
        unread: Arc<Pool>,
        blocked: Arc<ArcSwap<Blocked>>,
    ) -> Self {
        Self {
            commands: Mutex::default(),
            waiting_since: AtomicU64::new(u64::MAX),
            started: Instant::now(),
            wake,
            mailboxes: RwLock::default(),
            next_session: AtomicU64::new(1),
            reads: Mutex::default(),
            queue_bell: Notify::new(),
            shared_pages: Mutex::default(),
            sharing_bell: Notify::new(),
            max_backlog,
            unread,
            blocked,
        }
    }

    /// A line for the node itself. Its mailbox closes if more than `max_backlog` bytes wait in it.
    pub fn connect(self: &Arc<Self>, max_backlog: usize) -> Line {
        self.add_line(0, Mailbox::new(max_backlog, None))
    }

    pub fn connect_user(self: &Arc<Self>, user: &User) -> Line {
        let accounts = Accounts {
            unread: self.unread.clone(),
            usage: user.usage.clone(),
            blocked: self.blocked.clone(),
        };
        self.add_line(user.number, Mailbox::new(self.max_backlog, Some(accounts)))
    }

    fn add_line(self: &Arc<Self>, user: u32, mailbox: Arc<Mailbox>) -> Line {
        let serial = self.next_session.fetch_add(1, Relaxed) % (1 << USER_SHIFT);
        let session = u64::from(user) << USER_SHIFT | serial;
        self.mailboxes.write().insert(session, mailbox.clone());
        Line { switch: self.clone(), session, mailbox }
    }

    /// The lines of users.
    pub(super) fn sessions(&self) -> usize {
        self.mailboxes.read().keys().filter(|&session| session >> USER_SHIFT != 0).count()
    }

    /// Submits a read when it has its turn.
    pub fn read(&self, user: &Arc<User>, call: Call, read: Read) {
        let mut turns = Turns::default();
        let mut reads = self.reads.lock();
        let had_queue = reads.has_waiting_backlogs();
        reads.ask(user, call, read, &mut turns);
        if !had_queue && reads.has_waiting_backlogs() {
            self.queue_bell.notify_one();
        }
        drop(reads);
        self.take_turns(turns);
    }

    /// Must run, or a page that the core never answers would keep its turn.
    pub(super) async fn expire_reads(&self) {
        loop {
            let mut turns = Turns::default();
            let next = self.reads.lock().expire(Instant::now(), &mut turns);
            self.take_turns(turns);
            _ = tokio::time::timeout_at(next.into(), self.queue_bell.notified()).await;
        }
    }

    /// Must run, or readers who have gathered would wait for a read that is slow.
    pub(super) async fn start_shared_pages(&self) {
        loop {
            self.sharing_bell.notified().await;
            tokio::time::sleep(shared_pages::PATIENCE).await;
            let reads = self.shared_pages.lock().start_all();
            self.submit(reads);
        }
    }

    /// Adds a copy of each page for all who share it.
    fn share_pages(&self, batch: &mut Vec<(Call, Reply)>) {
        let mut copies = Vec::new();
        for (call, reply) in &*batch {
            let Reply::Page(page) = reply else { continue };
            let (others, next) = self.shared_pages.lock().finish(*call);
            copies.extend(others.into_iter().map(|other| (other, Reply::Page(page.clone()))));
            next.into_iter().for_each(|read| self.submit([read]));
        }
        batch.append(&mut copies);
    }

    fn take_turns(&self, Turns { started, refused }: Turns) {
        if !started.is_empty() {
            let mut shared = self.shared_pages.lock();
            let started: Vec<_> = started.into_iter().filter_map(|it| shared.ask(it)).collect();
            if shared.has_gathered() {
                self.sharing_bell.notify_one();
            }
            drop(shared);
            self.submit(started);
        }
        refused.into_iter().for_each(|(call, refusal)| self.refuse(call, refusal));
    }

    /// Until all that is unread fits in memory, closes the fullest mailboxes of the user who holds most.
    pub(super) fn trim(&self) {
        if !self.unread.is_overdrawn() {
            return;
        }
        let (mailboxes, mut users) = (self.mailboxes.read(), HashMap::<_, Vec<_>>::default());
        for (session, mailbox) in mailboxes.iter().filter(|(_, it)| it.backlog() > 0) {
            users.entry(session >> USER_SHIFT).or_default().push(&**mailbox);
        }
        users.remove(&0);
        let mut heaviest: BinaryHeap<_> =
            users.iter().map(|(&user, theirs)| (Mailbox::joint_backlog(theirs), user)).collect();
        while self.unread.is_overdrawn()
            && let Some((1.., user)) = heaviest.pop()
        {
            let theirs = users.get_mut(&user).expect("it came from there");
            theirs.sort_by_cached_key(|mailbox| mailbox.backlog());
            // Weighing a user takes a look at each letter, so it is not done for each mailbox.
            let fullest = theirs.drain(theirs.len() / 2..).rev();
            fullest
                .take_while(|_| self.unread.is_overdrawn())
                .for_each(|it| it.close(fell_behind()));
            heaviest.push((Mailbox::joint_backlog(theirs), user));
        }
    }

    pub fn submit(&self, batch: impl IntoIterator<Item = (Call, Command)>) {
        let mut commands = self.commands.lock();
        let was_empty = commands.is_empty();
        commands.extend(batch);
        if was_empty && !commands.is_empty() {
            self.waiting_since.store(self.started.elapsed().as_micros() as u64, Relaxed);
            drop(commands);
            (self.wake)();
        }
    }

    pub(super) fn is_stalled(&self, now: Instant) -> bool {
        let since = Duration::from_micros(self.waiting_since.load(Relaxed));
        (now - self.started).saturating_sub(since) > MAX_WAIT
    }

    /// Tells `call`'s owner that its command will never reach the core.
    pub(super) fn refuse(&self, call: Call, refusal: Refusal) {
        if let Some(mailbox) = self.mailboxes.read().get(&call.session) {
            mailbox.refuse(call.number, refusal);
        }
    }

    pub fn has_commands(&self) -> bool {
        !self.commands.lock().is_empty()
    }

    pub fn take_commands(&self, batch: &mut Vec<(Call, Command)>) {
        let mut commands = self.commands.lock();
        self.waiting_since.store(u64::MAX, Relaxed);
        if batch.is_empty() {
            mem::swap(batch, &mut commands);
        } else {
            batch.append(&mut commands);
        }
    }

    pub fn deliver(&self, batch: &mut Vec<(Call, Reply)>) {
        self.share_pages(batch);
        let mut turns = Turns::default();
        let mailboxes = self.mailboxes.read();
        // Bells ring last, or a thread would wake for the first reply and again for the rest.
        let (mut to_ring, mut unheard) = (Vec::new(), Vec::new());
        let mut items = batch
            .drain(..)
            .map(|(call, reply)| (call, self.wrap(call, reply, &mut turns)))
            .peekable();
        while let Some(session) = items.peek().map(|(call, _)| call.session) {
            let run = std::iter::from_fn(|| items.next_if(|(call, _)| call.session == session));
            let mut run = run.map(|(call, item)| (call.number, item));
            to_ring.extend(mailboxes.get(&session).filter(|mailbox| mailbox.put(run.by_ref())));
            let events = run.filter(|(_, item)| matches!(item, Item::Reply(Reply::Event(_))));
            unheard.extend(events.map(|(number, _)| Call { session, number }));
        }
        to_ring.into_iter().for_each(|mailbox| mailbox.ring());
        drop((items, mailboxes));
        // A client that has been dropped may keep its session for long, by reading slowly.
        unheard.dedup();
        if !unheard.is_empty() {
            self.submit(unheard.into_iter().map(|call| (call, Command::Unsubscribe)));
        }
        self.take_turns(turns);
        self.trim();
    }

    fn wrap(&self, call: Call, reply: Reply, turns: &mut Turns) -> Item {
        let Reply::Page(result) = reply else { return Item::Reply(reply) };
        let memory = self.reads.lock().finish(call, result.as_deref().ok(), turns);
        match (result, memory) {
            (Ok(page), Some(memory)) => Item::Page(page, memory),
            // Only the node itself may read without a turn.
            (Ok(_), None) if call.user() != 0 => Item::Refusal(too_late()),
            (result, _) => Item::Reply(Reply::Page(result)),
        }
    }
}

/// A caller's connection to the switch. Replies that come after it is dropped are discarded.
pub struct Line {
    switch: Arc<Switch>,
    session: u64,
    pub mailbox: Arc<Mailbox>,
}

impl Line {
    pub fn call(&self, number: u64) -> Call {
        Call { session: self.session, number }
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.switch.mailboxes.write().remove(&self.session);
    }
}
