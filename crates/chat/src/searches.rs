//! A search can take seconds, so each runs on a thread of its own. An account has one at a time.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use chat_store::timeline::{Kept, Lookup, Places, Query};
use client::{Code, Refusal, invalid};
use rooms::{AccountId, RoomId, Standing, Subject};
use serde_json::json;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::Reply;
use super::answer::Found;
use super::call::Search;
use super::dispatch::{Asker, Failure};
use super::engine::Engine;
use super::pages::page_limit;
use super::shares::Shares;
use super::view::MAX_BYTES;
use super::work::Party;

const MAX_WORDS: usize = 32;
/// In bytes. It holds that many of the longest words in any script.
const MAX_TEXT: usize = 8000;
const MAX_TIME: Duration = Duration::from_secs(5);
const THREADS: usize = 4;
/// Of one account.
const MAX_WAITING: usize = 64;
/// It waits so long for what its rooms have been sent to be taken in and indexed.
const PATIENCE: Duration = Duration::from_secs(1);

pub struct Searches {
    waiting: VecDeque<Order>,
    running: HashMap<AccountId, (Order, JoinHandle<()>)>,
    ends: (UnboundedSender<Ended>, UnboundedReceiver<Ended>),
    is_closing: Arc<AtomicBool>,
    shares: Shares,
}

pub struct Plan {
    lookup: Arc<Lookup>,
    complete: bool,
}

struct Order {
    asker: Asker,
    reply: Reply,
    plan: Plan,
    /// When it began to wait, and then to run.
    since: Instant,
}

/// With no places if its time ran out.
pub struct Ended(AccountId, Result<Option<Places>>);

impl Searches {
    pub fn new() -> Self {
        let (waiting, running, is_closing, shares) = Default::default();
        Self { waiting, running, ends: unbounded_channel(), is_closing, shares }
    }

    pub fn add(&mut self, asker: Asker, plan: Plan, reply: Reply) {
        self.waiting.push_back(Order { asker, reply, plan, since: Instant::now() });
    }

    pub async fn next_end(&mut self) -> Ended {
        self.ends.1.recv().await.expect("it has a sender")
    }
}

impl Drop for Searches {
    fn drop(&mut self) {
        self.is_closing.store(true, Relaxed);
        self.running.drain().for_each(|(_, (_, thread))| _ = thread.join());
    }
}

impl Engine {
    pub fn plan_search(&self, asker: &Asker, search: &Search) -> Result<Plan, Failure> {
        asker.may_read()?;
        let (account, limit) = (self.account(asker), page_limit(search.limit)?);
        let text = search.text.as_deref().unwrap_or_default();
        if text.len() > MAX_TEXT {
            return Err(invalid(format!("search for at most {MAX_TEXT} bytes")).into());
        }
        let mut query = Query::parse(text);
        query.author = search.from.as_ref().map(|it| self.find_account(asker, it)).transpose()?;
        if search.mentions {
            query.mentions = self.answers_to(asker.account);
        }
        if query.is_empty() || query.words() > MAX_WORDS {
            let rule = format!("search for 1 to {MAX_WORDS} words, a person or your mentions");
            return Err(invalid(rule).into());
        }
        let own = self.searches.waiting.iter().filter(|it| it.asker.account == asker.account);
        if own.count() >= MAX_WAITING {
            let problem = "too many of your searches are waiting; retry shortly";
            return Err(Refusal::new(Code::Throttled, problem).into());
        }
        let rooms: Vec<_> = match &search.room {
            Some(name) => vec![self.driver.room(asker.account, self.find_room(asker, name)?)?.id],
            None => self.open_rooms(asker).collect(),
        };
        let is_unknown =
            |room| self.driver.standing(asker.account, room) == Some(Standing::Unknown);
        let is_list_whole = !account.is_catching_up && !self.rooms_of(asker).any(is_unknown);
        let complete = (is_list_whole || search.room.is_some())
            && rooms.iter().all(|room| self.hold_up(*room).is_none());
        let ignored = account.ignored.iter().copied();
        let except = ignored.chain(search.mentions.then_some(asker.account)).collect();
        let before = search.before.unwrap_or(u64::MAX);
        Ok(Plan { lookup: Lookup { query, rooms, except, before, limit }.into(), complete })
    }

    /// Whether the index has all that the node knew the room to have at that `time`.
    fn has_indexed(&self, room: RoomId, time: Instant) -> bool {
        self.driver.is_following(room)
            && !self.turns.has_work_from_before(&Party::Mail(Subject::Room(room)), time)
            && !self.is_busy(room)
            && !self.timeline.unplaced.contains(&room)
            && !self.timeline.unindexed.contains(&room)
    }

    /// They see only what has been committed.
    pub fn start_searches(&mut self) -> Result<()> {
        let orders = std::mem::take(&mut self.searches.waiting);
        for mut order in orders.into_iter().filter(|it| !it.reply.is_closed()) {
            let (account, lookup) = (order.asker.account, order.plan.lookup.clone());
            let running = &self.searches.running;
            let has_turn = running.len() < THREADS && !running.contains_key(&account);
            let is_indexed =
                has_turn && lookup.rooms.iter().all(|it| self.has_indexed(*it, order.since));
            let Searches { waiting, running, ends, is_closing, shares } = &mut self.searches;
            if !has_turn || (order.since.elapsed() < PATIENCE && !is_indexed) {
                waiting.push_back(order);
                continue;
            }
            order.since = Instant::now();
            if let Err(refusal) = shares.check(account, order.since) {
                order.reply.send(Err(refusal));
                continue;
            }
            order.plan.complete &= is_indexed;
            let (deadline, is_closing) = (order.since + MAX_TIME, is_closing.clone());
            let must_end = move || is_closing.load(Relaxed) || Instant::now() > deadline;
            let (look, ends) = (self.timeline.look_up(lookup, must_end), ends.0.clone());
            let thread = std::thread::Builder::new().name("search".into());
            let thread = thread.spawn(move || _ = ends.send(Ended(account, look())))?;
            running.insert(account, (order, thread));
        }
        Ok(())
    }

    pub fn end_search(&mut self, Ended(account, places): Ended) -> Result<()> {
        let Searches { waiting, running, shares, .. } = &mut self.searches;
        let (Order { asker, reply, plan, since }, _) = running.remove(&account).expect("it ran");
        shares.charge(account, since, since.elapsed());
        waiting.make_contiguous().sort_by_key(|it| it.asker.account == account);
        let found = places?.ok_or_else(too_long).and_then(|it| self.found(&asker, &plan, &it));
        self.answer(reply, found.map(|it| json!(it)))
    }

    /// Rights and messages may have changed while it ran.
    fn found(&self, asker: &Asker, plan: &Plan, places: &Places) -> Result<Found, Failure> {
        asker.may_read()?;
        let account = self.driver.account(asker.account).ok_or(rooms::Error::Unconfirmed)?;
        let stays = |kept: &Kept| {
            Ok(self.driver.room(asker.account, kept.room).is_ok()
                && self.stays_shown(kept)
                && !account.ignored.contains(&kept.message.post.author)
                && self.timeline.has_phrases(kept, &plan.lookup.query)?)
        };
        let (messages, rest) = self.fetch(asker, places, plan.lookup.limit, MAX_BYTES, stays)?;
        let older = (rest > 0).then(|| places[places.len() - rest - 1].0);
        Ok(Found { messages, older, complete: plan.complete })
    }
}

fn too_long() -> Failure {
    let seconds = MAX_TIME.as_secs();
    let problem = format!("that search takes over {seconds} s; give rarer words, or a room");
    Refusal::new(Code::TooLarge, problem).into()
}
