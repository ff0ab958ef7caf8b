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
    /// Whom we stand by for, and when we last met it, if we have.
    rival: Option<(SocketAddr, Option<Instant>)>,
    /// The last that stood by for us.
    follower: Option<(SocketAddr, Instant)>,
    /// The address that we last called, and when we may call it again.
    called: Option<(SocketAddr, Instant)>,
    /// Links to our own key: where to, since when, and what we said on them.
    calls: Map<LinkId, (SocketAddr, Instant, Claim)>,
    actions: VecDeque<Action>,
}

impl Twin {
    /// If the key is listed `elsewhere`, we stand by until a call there has failed.
    pub fn new(now: Now, process: u64, elsewhere: Option<SocketAddr>) -> Self {
        let (follower, called, calls, actions) = Default::default();
        let rival = elsewhere.map(|address| (address, None));
        Self { started: now.wall, process, rival, follower, called, calls, actions }
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn stands_by(&self) -> bool {
        self.rival.is_some()
    }

    /// Where the other process runs, if one was met lately.
    pub fn other(&self) -> Option<SocketAddr> {
        let met = self.rival.and_then(|(address, met)| met.and(Some(address)));
        met.or(self.follower.map(|(address, _)| address))
    }

    pub fn not_ready(&self) -> Option<String> {
        self.rival.map(|(address, met)| match met {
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
        let gone = |met: Instant| now - met > REMEMBERED;
        if let Some((address, _)) = self.rival.take_if(|(_, met)| met.is_some_and(gone)) {
            tracing::warn!(%address, "the other process with this key has gone; serving again");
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
        self.rival = yields.then_some((address, Some(now)));
        self.follower = (!yields).then_some((address, now));
    }
}
