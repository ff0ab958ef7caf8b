//! Finding another process that runs with this store's key, and leaving the work to one of the two.
//!
//! Twins cannot spoil an answer, which [`replica::Terms`] sees to, but they take each other's links
//! and neither serves. So a store calls the address that is listed for its key whenever that may be
//! somebody else's. Of two that meet, one *stands by*: it has no links until the other is gone.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use base::{Instant, Map, Now, Stamp};

use crate::machine::LinkId;
use crate::wire::frame::Claim;

/// The time between the calls of one that stands by.
const RECALL: Duration = Duration::from_secs(1);
/// A call has ended by then, one way or another.
const CALL_TIME: Duration = Duration::from_secs(4);
/// A twin that has been met is taken to run for this long. One lost call must not wake the other.
const REMEMBERED: Duration = Duration::from_secs(8);
/// Twins that cannot meet see only that the other has taken the listing, and each taking back changes
/// their groups. So they wait this long first, and twice as long each time.
const FIRST_WAIT: Duration = Duration::from_secs(15);
const MOST_DOUBLINGS: u32 = 6;
const MAX_CALLS: usize = 8;

#[derive(Debug, PartialEq, Eq)]
pub enum Action {
    Dial(SocketAddr),
    Send(LinkId, Claim),
    Close(LinkId),
    /// The other has been serving in our place, or will. Drop every link.
    Yield,
}

pub struct Twin {
    started: Stamp,
    process: u64,
    /// Whom we stand by for, and until when. With no time, until a call to it fails.
    rival: Option<(SocketAddr, Option<Instant>)>,
    /// The address that the directory last gave for our key, unless it was ours.
    listed_at: Option<SocketAddr>,
    /// How often it has changed to another's.
    displaced: u32,
    /// The last that stood by for us.
    follower: Option<(SocketAddr, Instant)>,
    /// The address that we last called, and when we may call it again.
    called: Option<(SocketAddr, Instant)>,
    /// Links to our own key: where to, since when, and what we said on them.
    calls: Map<LinkId, (SocketAddr, Instant, Claim)>,
    actions: VecDeque<Action>,
}

impl Twin {
    pub fn new(now: Now, process: u64) -> Self {
        let (rival, listed_at, displaced, follower, called, calls, actions) = Default::default();
        let started = now.wall;
        Self { started, process, rival, listed_at, displaced, follower, called, calls, actions }
    }

    /// The directory lists our key `elsewhere`, or it does not.
    pub fn handle_listing(&mut self, now: Instant, elsewhere: Option<SocketAddr>) {
        let before = std::mem::replace(&mut self.listed_at, elsewhere);
        let Some(address) = elsewhere.filter(|it| before != Some(*it) && !self.stands_by()) else {
            return;
        };
        // The first time, the store may just have moved.
        let wait = self.displaced.checked_sub(1).map(|n| FIRST_WAIT * (1 << n.min(MOST_DOUBLINGS)));
        if let Some(wait) = wait {
            tracing::error!(%address, ?wait, "another process is running with this store's key; this one stands by");
        }
        (self.displaced, self.rival) =
            (self.displaced + 1, Some((address, wait.map(|it| now + it))));
        self.actions.push_back(Action::Yield);
        self.suspect(now, address);
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn stands_by(&self) -> bool {
        self.rival.is_some()
    }

    /// Where the other process runs, if one was met lately.
    pub fn other(&self) -> Option<SocketAddr> {
        let sure = self.rival.and_then(|(address, until)| until.and(Some(address)));
        sure.or(self.follower.map(|(address, _)| address))
    }

    pub fn not_ready(&self) -> Option<String> {
        self.rival.map(|(address, until)| match until {
            None => format!("checking that this store no longer runs at {address}"),
            Some(_) => format!(
                "this store's key is running twice: the process at {address} serves, and this one \
                 stands by; stop one of them, and never start a copy of a node's folder"
            ),
        })
    }

    pub fn warning(&self) -> Option<String> {
        let (address, _) = self.follower?;
        Some(format!("this store's key is running twice: stop the process at {address}"))
    }

    pub fn owns(&self, link: LinkId) -> bool {
        self.calls.contains_key(&link)
    }

    /// Another process may be using our key at `address`.
    pub fn suspect(&mut self, now: Instant, address: SocketAddr) {
        if self.called.is_none_or(|(last, again)| last != address || again <= now) {
            self.called = Some((address, now + CALL_TIME));
            self.actions.push_back(Action::Dial(address));
        }
    }

    pub fn tick(&mut self, now: Instant) {
        self.follower.take_if(|(_, met)| now - *met > REMEMBERED);
        let late = self.calls.extract_if(.., |_, (_, since, _)| now - *since > CALL_TIME);
        self.actions.extend(late.map(|(link, _)| Action::Close(link)));
        let over = |until: Instant| now >= until;
        if let Some((address, _)) = self.rival.take_if(|(_, until)| until.is_some_and(over)) {
            tracing::warn!(%address, "the other process with this key does not answer; serving again");
        }
        if let Some((address, _)) = self.rival {
            self.suspect(now, address);
        }
    }

    pub fn handle_link_up(&mut self, now: Instant, link: LinkId, address: SocketAddr) {
        if self.calls.len() >= MAX_CALLS {
            return self.actions.push_back(Action::Close(link));
        }
        let claim =
            Claim { stands_by: self.stands_by(), started: self.started, process: self.process };
        self.calls.insert(link, (address, now, claim));
        self.actions.push_back(Action::Send(link, claim));
    }

    pub fn handle_link_down(&mut self, link: LinkId) {
        self.calls.swap_remove(&link);
    }

    pub fn handle_dial_failed(&mut self, address: SocketAddr) {
        self.rival.take_if(|rival| *rival == (address, None));
    }

    pub fn handle_claim(&mut self, now: Instant, link: LinkId, theirs: Claim) {
        let Some((address, _, ours)) = self.calls.swap_remove(&link) else { return };
        self.actions.push_back(Action::Close(link));
        self.called = Some((address, now + RECALL));
        if theirs.process == self.process {
            // We have called ourselves, by another name.
            self.rival.take_if(|(rival, _)| *rival == address);
            return;
        }
        let yields = theirs < ours;
        if self.other().is_none() {
            let who = if yields { "this one stands by" } else { "that one stands by" };
            tracing::error!(%address, "another process is running with this store's key; {who}");
        }
        if yields && !self.stands_by() {
            self.actions.push_back(Action::Yield);
        }
        self.rival = yields.then_some((address, Some(now + REMEMBERED)));
        self.follower = (!yields).then_some((address, now));
    }
}
