//! Which of a node's siblings is used. A client moves only to one that answers while its own does not.

use std::fmt;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use futures_util::future::{Either, select, select_ok};
use hyper::header::HeaderName;
use hyper::{HeaderMap, Request};
use tokio::time::{sleep, timeout};

use crate::failover::Failover;
use crate::place::Place;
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

    /// Takes the siblings that a success of `place` names.
    pub fn learn(&self, place: &Arc<Place>, headers: &HeaderMap) {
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
            while {
                sleep(PROBE_EVERY).await;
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

    /// One that ended no more than `age` before this call will do.
    async fn review(&self, own: &Place, age: Duration) {
        let asked = Instant::now();
        let mut reviewed = self.reviewed.lock().await;
        let mut others = self.state().siblings.clone();
        if others.is_empty() || self.has_left(own) || reviewed.is_some_and(|at| at + age >= asked) {
            return;
        }
        others.push(self.first.clone());
        others.retain(|it| it.url != own.url);
        let mut own = pin!(probe(own));
        let race = async {
            let has_failed = match timeout(HEAD_START, &mut own).await {
                Ok(Ok(())) => return None,
                late => late.is_ok(),
            };
            let other = |it: Arc<Place>| Box::pin(async move { probe(&it).await.map(|()| it) });
            tokio::select! {
                Ok(()) = own, if !has_failed => None,
                Ok((other, _)) = select_ok(others.into_iter().map(other)) => Some(other),
                else => None,
            }
        };
        if let Ok(Some(other)) = timeout(PROBE_EVERY + 2 * HEAD_START, race).await {
            self.state().current = other;
        }
        *reviewed = Some(Instant::now());
    }
}

/// Succeeds if the node is fit to serve this token.
async fn probe(place: &Place) -> Result<(), Error> {
    let request = place.request(Request::builder(), "/v1/siblings", Vec::new())?;
    Place::exchange(place.dial().await?, request).await.map(drop)
}
