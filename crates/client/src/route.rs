//! Which of a node's siblings is used. A client moves only to one whose [`Fitness`] is better than its own's.

use std::fmt;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::future::{Either, select};
use futures_util::stream::FuturesUnordered;
use hyper::header::HeaderName;
use hyper::{HeaderMap, Request};
use tokio::time::{sleep, timeout};

use crate::failover::Failover;
use crate::place::{Place, in_time};
use crate::wire::HEARTBEAT;
use crate::{Code, Error, Refusal};

/// Names the other nodes that serve the token's user.
pub const SIBLINGS_HEADER: HeaderName = HeaderName::from_static("ledgerpost-siblings");
/// While anything waits for a node that has siblings, it is probed this often.
const PROBE_EVERY: Duration = Duration::from_millis(1500);
/// The others are probed once it has failed, or has had this long.
const HEAD_START: Duration = Duration::from_secs(1);
const TAKEN_OVER: &str = "a sibling has taken over";

pub type OnSiblings = Box<dyn Fn(&[String]) + Send + Sync>;

pub struct Route {
    pub first: Arc<Place>,
    state: Mutex<State>,
    /// When the last review ended. It is held during one, so that all who wait share it.
    reviewed: tokio::sync::Mutex<Option<Instant>>,
    on_siblings: Option<OnSiblings>,
}

pub struct State {
    pub current: Arc<Place>,
    /// All but the first.
    siblings: Vec<Arc<Place>>,
    pub failover: Failover,
}

impl fmt::Debug for Route {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.state().current.fmt(f)
    }
}

impl Route {
    pub fn new(first: Place, siblings: &[String], on_siblings: Option<OnSiblings>) -> Self {
        let first = Arc::new(first);
        let siblings = siblings.iter().filter_map(|url| first.sibling(url)).collect();
        let state = State { current: first.clone(), siblings, failover: Failover::new(&first.url) };
        Self { first, state: Mutex::new(state), reviewed: <_>::default(), on_siblings }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds the lock")
    }

    pub fn current(&self) -> Arc<Place> {
        self.state().current.clone()
    }

    pub fn has_siblings(&self) -> bool {
        !self.state().siblings.is_empty()
    }

    pub fn has_left(&self, place: &Place) -> bool {
        self.state().current.url != place.url
    }

    /// Learns from any answer of a node that knows the token.
    pub fn hear<T>(&self, place: &Place, headers: &HeaderMap, answer: &Result<T, Error>) {
        if matches!(Fitness::of(headers, answer), Fitness::Ailing | Fitness::Fit) {
            self.learn(place, headers);
        }
    }

    /// Takes the siblings that `place` names.
    pub fn learn(&self, place: &Place, headers: &HeaderMap) {
        let named = headers.get(SIBLINGS_HEADER).and_then(|it| it.to_str().ok()).unwrap_or("");
        let mut urls: Vec<_> = named.split_whitespace().chain([&*place.url]).collect();
        urls.retain(|url| *url != self.first.url);
        urls.sort_unstable();
        let mut state = self.state();
        if state.current.url != place.url || state.siblings.iter().map(|it| &it.url).eq(&urls) {
            return;
        }
        state.siblings = urls.into_iter().filter_map(|url| self.first.sibling(url)).collect();
        let urls: Vec<_> = state.siblings.iter().map(|it| it.url.clone()).collect();
        drop(state);
        self.on_siblings.iter().for_each(|tell| tell(&urls));
    }

    /// Runs `work`, which waits for `place`, and gives it up once the route has moved on.
    pub async fn watch<T>(
        &self,
        place: &Place,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let moved = async {
            let mut asked = Instant::now();
            while {
                sleep(PROBE_EVERY).await;
                // It may have been given a sibling.
                if !self.has_siblings() && asked.elapsed() >= HEARTBEAT {
                    self.probe(place).await;
                    asked = Instant::now();
                }
                self.review(place, PROBE_EVERY / 2).await;
                !self.has_left(place)
            } {}
        };
        let outcome = match select(pin!(work), pin!(moved)).await {
            Either::Left((outcome, _)) => outcome,
            Either::Right(_) => return Err(Error::connection(TAKEN_OVER)),
        };
        let code = match &outcome {
            Err(Error::Refused(refusal)) => refusal.code,
            Err(Error::Connection(_)) => Code::Unavailable,
            _ => return outcome,
        };
        if matches!(code, Code::Overloaded | Code::Unauthorized | Code::Unavailable) {
            self.review(place, Duration::ZERO).await;
        }
        // A node that has lost its disk knows no token.
        if code == Code::Unauthorized && self.has_left(place) {
            return Err(Refusal::new(Code::Unavailable, TAKEN_OVER).unsent().into());
        }
        outcome
    }

    /// Comes before a write that no sibling could repeat, so that it is not spent on a node that has failed.
    pub async fn check(&self) {
        if self.has_siblings() {
            self.review(&self.current(), PROBE_EVERY).await;
        }
    }

    /// One that ended no more than `age` before this call will do.
    async fn review(&self, own: &Place, age: Duration) {
        let asked = Instant::now();
        let mut reviewed = self.reviewed.lock().await;
        if !self.has_siblings()
            || self.has_left(own)
            || reviewed.is_some_and(|at| at + age >= asked)
        {
            return;
        }
        let probe = |it: Arc<Place>| async move { (self.probe(&it).await, it) };
        let mut probes = FuturesUnordered::from_iter([probe(self.current())]);
        let early = timeout(HEAD_START, probes.next()).await.ok().flatten();
        let mut best = early.unwrap_or((Fitness::None, self.current()));
        let others = [self.state().siblings.clone(), vec![self.first.clone()]].concat();
        probes.extend(others.into_iter().filter(|it| it.url != own.url).map(probe));
        let race = async {
            while best.0 < Fitness::Fit
                && let Some(next) = probes.next().await
            {
                if next.0 > best.0 || next.0 == best.0 && next.1.url == own.url {
                    best = next;
                }
            }
        };
        _ = timeout(PROBE_EVERY + HEAD_START, race).await;
        self.state().current = best.1;
        *reviewed = Some(Instant::now());
    }

    async fn probe(&self, place: &Place) -> Fitness {
        let exchange = async {
            let request = place.request(Request::builder(), "/v1/siblings", Vec::new())?;
            Place::exchange(in_time(place.dial()).await?, request).await
        };
        let Ok((headers, answer)) = exchange.await else { return Fitness::None };
        // Only a call that it has served leaves a node without siblings.
        if headers.contains_key(SIBLINGS_HEADER) {
            self.hear(place, &headers, &answer);
        }
        Fitness::of(&headers, &answer)
    }
}

/// What a node's answer says of it, the worst first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fitness {
    /// It is silent or names no siblings, as a proxy, a wiped node and a removed one.
    None,
    Ailing,
    /// It knows the siblings' tokens, and this is none of them.
    RefusesToken,
    Fit,
}

impl Fitness {
    fn of<T>(headers: &HeaderMap, answer: &Result<T, Error>) -> Self {
        match answer {
            Ok(_) => Self::Fit,
            _ if !headers.contains_key(SIBLINGS_HEADER) => Self::None,
            Err(Error::Refused(it)) if it.code == Code::Unauthorized => Self::RefusesToken,
            Err(_) => Self::Ailing,
        }
    }
}
