//! A search can take seconds, so each runs on a thread of its own. An account has one at a time.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use base::Instant;
use chat_store::timeline::{ALWAYS, Kept, Lookup, Places, Query};
use client::{Code, Refusal, invalid};
use rooms::text::Mention;
use rooms::{AccountId, Position, RoomId, Standing};
use serde_json::{Value, json};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::answer::Found;
use crate::asker::Asker;
use crate::call::Search;
use crate::failure::Failure;
use crate::host::Task;
use crate::model::Model;
use crate::reply::Reply;
use crate::shares::Shares;
use crate::view::{MAX_BYTES, View, page_limit};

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
    running: HashMap<AccountId, (Order, Task)>,
    ends: (UnboundedSender<Ended>, UnboundedReceiver<Ended>),
    ended: Vec<Ended>,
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
struct Ended(AccountId, Result<Option<Places>>);

impl Searches {
    pub fn new() -> Self {
        let (waiting, running, ended, is_closing, shares) = Default::default();
        Self { waiting, running, ends: unbounded_channel(), ended, is_closing, shares }
    }

    pub fn add(&mut self, asker: Asker, plan: Plan, reply: Reply, now: Instant) {
        self.waiting.push_back(Order { asker, reply, plan, since: now });
    }

    /// Returns once a search has [ended](Self::take_answers).
    pub async fn wait(&mut self) {
        self.ended.extend(self.ends.1.recv().await);
    }

    pub fn has_ended(&self) -> bool {
        !self.ends.1.is_empty()
    }

    pub fn plan(&self, view: View, search: &Search) -> Result<Plan, Failure> {
        let View { asker, driver, .. } = view;
        asker.may_read()?;
        let (account, limit) = (view.account(), page_limit(search.limit)?);
        let text = search.text.as_deref().unwrap_or_default();
        if text.len() > MAX_TEXT {
            return Err(invalid(format!("search for at most {MAX_TEXT} bytes")).into());
        }
        let mut query = Query::parse(text);
        query.author = search.from.as_ref().map(|it| view.find_account(it)).transpose()?;
        if search.mentions {
            query.mentions = view.aliases().as_ref().clone();
            query.mentions.insert(Mention::everybody(), ALWAYS);
        }
        if let Some(name) = &search.channel {
            let room = search.room.as_ref().ok_or_else(|| invalid("a channel needs its room"))?;
            let room = view.find_room(room)?;
            query.channel =
                Some(view.find_channel(room, name)?).filter(|_| driver.is_community(room));
        }
        if query.is_empty() || query.words() > MAX_WORDS {
            let rule = format!("search for 1 to {MAX_WORDS} words, a person or your mentions");
            return Err(invalid(rule).into());
        }
        let own = self.waiting.iter().filter(|it| it.asker.account == asker.account);
        if own.count() >= MAX_WAITING {
            let problem = "too many of your searches are waiting; retry shortly";
            return Err(Refusal::new(Code::Throttled, problem).into());
        }
        let rooms: Vec<_> = match &search.room {
            Some(name) => vec![driver.room(asker.account, view.find_room(name)?)?.id],
            None => view.open_rooms().collect(),
        };
        let is_unknown = |room| driver.standing(asker.account, room) == Some(Standing::Unknown);
        let is_list_whole = !account.is_catching_up && !view.rooms().any(is_unknown);
        let complete = (is_list_whole || search.room.is_some())
            && rooms.iter().all(|room| view.hold_up(*room).is_none());
        let ignored = account.ignored.iter().copied();
        let except = ignored.chain(search.mentions.then_some(asker.account)).collect();
        let before = search.before.unwrap_or(Position::MAX);
        Ok(Plan { lookup: Lookup { query, rooms, except, before, limit }.into(), complete })
    }

    /// They see only what has been committed. `has_mail` tells whether a room has yet to take in what came by then.
    pub fn start(
        &mut self,
        model: &Model,
        has_mail: impl Fn(RoomId, Instant) -> bool,
    ) -> Result<()> {
        let clock = model.clock();
        let orders = std::mem::take(&mut self.waiting);
        for mut order in orders.into_iter().filter(|it| !it.reply.is_closed()) {
            let (account, lookup) = (order.asker.account, order.plan.lookup.clone());
            let running = &self.running;
            let has_turn = running.len() < THREADS && !running.contains_key(&account);
            let is_indexed = has_turn
                && lookup
                    .rooms
                    .iter()
                    .all(|it| has_indexed(model, *it) && !has_mail(*it, order.since));
            let Self { waiting, running, ends, is_closing, shares, .. } = self;
            if !has_turn || (clock.since(order.since) < PATIENCE && !is_indexed) {
                waiting.push_back(order);
                continue;
            }
            order.since = clock.instant();
            if let Err(refusal) = shares.check(account, order.since) {
                order.reply.send(Err(refusal));
                continue;
            }
            order.plan.complete &= is_indexed;
            let (deadline, is_closing, clock) =
                (order.since + MAX_TIME, is_closing.clone(), clock.clone());
            let must_end = move || is_closing.load(Relaxed) || clock.instant() > deadline;
            let (look, ends) = (model.messages.timeline.look_up(lookup, must_end), ends.0.clone());
            let work = Box::new(move || _ = ends.send(Ended(account, look())));
            running.insert(account, (order, model.host.spawn("search", work)?));
        }
        Ok(())
    }

    /// Of those that have ended.
    pub fn take_answers(&mut self, model: &Model) -> Result<Vec<(Reply, Result<Value, Failure>)>> {
        let Self { waiting, running, ends, ended, shares, .. } = self;
        ended.extend(std::iter::from_fn(|| ends.1.try_recv().ok()));
        let answer = |Ended(account, places)| {
            let (Order { asker, reply, plan, since }, _) =
                running.remove(&account).expect("it ran");
            shares.charge(account, since, model.clock().since(since));
            waiting.make_contiguous().sort_by_key(|it| it.asker.account == account);
            let found = places?
                .ok_or_else(too_long)
                .and_then(|it| found(View::new(model, &asker), &plan, &it));
            Ok((reply, found.map(|it| json!(it))))
        };
        ended.drain(..).map(answer).collect()
    }
}

impl Drop for Searches {
    fn drop(&mut self) {
        self.is_closing.store(true, Relaxed);
        self.running.drain().filter_map(|(_, (_, task))| task).for_each(|it| _ = it.join());
    }
}

/// Whether the index has all that the engine has taken in of the room.
fn has_indexed(Model { driver, messages, .. }: &Model, room: RoomId) -> bool {
    driver.is_following(room)
        && !messages.is_busy(room)
        && !messages.timeline.unplaced.contains(&room)
        && !messages.timeline.unindexed.contains(&room)
}

/// Rights and messages may have changed while it ran.
fn found(view: View, plan: &Plan, places: &Places) -> Result<Found, Failure> {
    let View { asker, driver, messages, timeline, .. } = view;
    asker.may_read()?;
    let account = driver.account(asker.account).ok_or(rooms::Error::Unconfirmed)?;
    let stays = |kept: &Kept| {
        Ok(driver.room(asker.account, kept.room).is_ok()
            && messages.stays_shown(driver, kept)
            && !account.ignored.contains(&kept.message.post.author)
            && (plan.lookup.query.mentions.is_empty() || view.is_mentioned_in(kept)?)
            && timeline.has_phrases(kept, &plan.lookup.query)?)
    };
    let (messages, rest) = view.fetch(places, plan.lookup.limit, MAX_BYTES, stays)?;
    let older = (rest > 0).then(|| places[places.len() - rest - 1].0);
    Ok(Found { messages, older, complete: plan.complete })
}

fn too_long() -> Failure {
    let seconds = MAX_TIME.as_secs();
    let problem = format!("that search takes over {seconds} s; give rarer words, or a room");
    Refusal::new(Code::TooLarge, problem).into()
}
