//! Finding another process that runs with this store's key, and leaving the work to one of the two.
//!
//! Twins cannot spoil an answer, which [`replica::Terms`] sees to, but they take each other's links
//! and neither serves. So a store calls the address that is listed for its key whenever that may be
//! somebody else's. Of two that meet, one *stands by*: it has no links until the other is gone.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use base::{Instant, Map, NodeId, Now, Refusal, Stamp};
use membership::Directory;

use crate::api::{Command, Notice, Reply};
use crate::machine::{Input, LinkId, Output};
use crate::wire::frame::{Claim, Frame};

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

pub enum Action {
    Output(Box<Output>),
    /// Another part's dial will bring no link.
    DialFailed(SocketAddr),
    /// Drop every link.
    StandBy,
    /// The other has been serving in our place, or will.
    Yield,
}

pub struct Twin {
    id: NodeId,
    stores: bool,
    /// This process's address, once it knows that, and the one before, which the directory may yet show.
    address: Option<SocketAddr>,
    former: Option<SocketAddr>,
    started: Stamp,
    process: u64,
    /// Whom we stand by for, and until when. With no time, until a call to it fails.
    rival: Option<(SocketAddr, Option<Instant>)>,
    /// The address that the directory last gave for our key.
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
    pub fn new(
        now: Now,
        id: NodeId,
        stores: bool,
        address: Option<SocketAddr>,
        process: u64,
    ) -> Self {
        let (rival, listed_at, displaced, follower, called, calls, actions) = Default::default();
        let started = now.wall;
        Self {
            id,
            stores,
            address,
            former: None,
            started,
            process,
            rival,
            listed_at,
            displaced,
            follower,
            called,
            calls,
            actions,
        }
    }

    pub fn set_address(&mut self, address: SocketAddr) {
        self.former = self.address.replace(address);
    }

    /// Takes the inputs that are about our own key, and those that one which stands by has no use for.
    pub fn screen_input(&mut self, now: Instant, input: Input) -> Option<Input> {
        match input {
            Input::LinkUp { link, peer, address, .. } if peer == self.id => {
                self.on_link_up(now, link, address)
            }
            Input::LinkUp { link, address, dialed, .. } if self.stands_by() => {
                self.output(Output::Close { link });
                self.actions.extend(dialed.then_some(Action::DialFailed(address)));
            }
            Input::Frame { link, frame: Frame::Twin(claim) } if self.calls.contains_key(&link) => {
                self.on_claim(now, link, claim)
            }
            Input::LinkDown { link } if self.calls.swap_remove(&link).is_some() => {}
            Input::DialFailed { address } => {
                self.rival.take_if(|rival| *rival == (address, None));
                return Some(input);
            }
            Input::Command { call, ref command }
                if self.has_met_rival()
                    && let Some(reply) = refusal_of(command) =>
            {
                self.output(Output::Reply { call, reply })
            }
            _ => return Some(input),
        }
        None
    }

    /// While we stand by, fails the other parts' dials, and tells users why they have no link.
    pub fn screen_outputs(&mut self, outputs: &mut Vec<Output>) {
        if !self.stands_by() {
            return;
        }
        let met = self.has_met_rival();
        outputs.retain_mut(|output| {
            match output {
                Output::Dial { address, peer, .. } if *peer != Some(self.id) => {
                    self.actions.push_back(Action::DialFailed(*address));
                    return false;
                }
                Output::Reply {
                    reply:
                        Reply::Published(Err(reason))
                        | Reply::Page(Err(reason))
                        | Reply::Subscribed(Err(reason))
                        | Reply::Notice(Notice::Interrupted(reason)),
                    ..
                } if met && matches!(reason, Refusal::Isolated | Refusal::Unreachable) => {
                    *reason = Refusal::StandingBy
                }
                _ => {}
            }
            true
        });
    }

    /// Fellows know of a life of our key that is not ours. Even our own address is called, since it
    /// may lead to the other.
    pub fn handle_overtaken(&mut self, now: Instant) {
        self.listed_at.inspect(|address| self.suspect(now, *address));
    }

    /// Takes the directory that the process starts with. Another address in it is no news to our disk,
    /// and most likely our own from before a move. So we only check that nobody answers there.
    pub fn handle_start(&mut self, now: Instant, directory: &Directory) {
        self.follow_listing(now, directory);
    }

    pub fn handle_directory(&mut self, now: Instant, directory: &Directory) {
        if self.follow_listing(now, directory) {
            self.actions.push_back(Action::Yield);
        }
    }

    /// Returns whether we now stand by for an address that it lists.
    fn follow_listing(&mut self, now: Instant, directory: &Directory) -> bool {
        let listed = directory.live_store(&self.id).filter(|_| self.stores);
        let before = std::mem::replace(&mut self.listed_at, listed.map(|it| it.address));
        let moved = self.address.is_some()
            && ![before, self.address, self.former].contains(&self.listed_at);
        let Some(address) = self.listed_at.filter(|_| moved && !self.stands_by()) else {
            return false;
        };
        // The first time, the store may just have moved. So it may until it has listed itself, since
        // an old disk learns of its later moves one by one.
        let taken = self.displaced.checked_sub(1).filter(|_| before == self.address);
        let wait = taken.map(|n| FIRST_WAIT * (1 << n.min(MOST_DOUBLINGS)));
        if let Some(wait) = wait {
            tracing::error!(%address, ?wait, "another process is running with this store's key; this one stands by");
        }
        self.displaced += u32::from(self.displaced == 0 || taken.is_some());
        self.rival = Some((address, wait.map(|it| now + it)));
        self.actions.push_back(Action::StandBy);
        self.suspect(now, address);
        true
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

    /// Another process may be using our key at `address`.
    fn suspect(&mut self, now: Instant, address: SocketAddr) {
        if self.called.is_none_or(|(last, again)| last != address || again <= now) {
            self.called = Some((address, now + CALL_TIME));
            self.output(Output::Dial { address, peer: Some(self.id), is_pressing: false });
        }
    }

    pub fn tick(&mut self, now: Instant) {
        self.follower.take_if(|(_, met)| now - *met > REMEMBERED);
        let late = self.calls.extract_if(.., |_, (_, since, _)| now - *since > CALL_TIME);
        self.actions.extend(late.map(|(link, _)| Action::Output(Box::new(Output::Close { link }))));
        let over = |until: Instant| now >= until;
        if let Some((address, _)) = self.rival.take_if(|(_, until)| until.is_some_and(over)) {
            tracing::warn!(%address, "the other process with this key does not answer; serving again");
        }
        if let Some((address, _)) = self.rival {
            self.suspect(now, address);
        }
    }

    fn on_link_up(&mut self, now: Instant, link: LinkId, address: SocketAddr) {
        if self.calls.len() >= MAX_CALLS {
            return self.output(Output::Close { link });
        }
        let claim =
            Claim { stands_by: self.stands_by(), started: self.started, process: self.process };
        self.calls.insert(link, (address, now, claim));
        self.output(Output::Send { link, frame: Frame::Twin(claim) });
    }

    fn on_claim(&mut self, now: Instant, link: LinkId, theirs: Claim) {
        let Some((address, _, ours)) = self.calls.swap_remove(&link) else { return };
        self.output(Output::Close { link });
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
            self.actions.push_back(Action::StandBy);
        }
        if yields && !self.has_met_rival() {
            self.actions.push_back(Action::Yield);
        }
        self.rival = yields.then_some((address, Some(now + REMEMBERED)));
        self.follower = (!yields).then_some((address, now));
    }

    /// Until then, the store may only have moved.
    fn has_met_rival(&self) -> bool {
        self.rival.is_some_and(|(_, until)| until.is_some())
    }

    fn output(&mut self, output: Output) {
        self.actions.push_back(Action::Output(Box::new(output)));
    }
}

/// How one that stands by answers a user's request. A resumed stream is refused by its first page.
fn refusal_of(command: &Command) -> Option<Reply> {
    match command {
        _ if command.published().is_some() => Some(Reply::Published(Err(Refusal::StandingBy))),
        Command::History { .. } => Some(Reply::Page(Err(Refusal::StandingBy))),
        Command::Subscribe { .. } => Some(Reply::Subscribed(Err(Refusal::StandingBy))),
        _ => None,
    }
}
