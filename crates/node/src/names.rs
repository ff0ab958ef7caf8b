//! Tells the core what the config's addresses stand for, and again whenever that changes.
//!
//! Each name has a thread, since a lookup can take many seconds. The node's own names are looked up
//! again by the clock. A bootstrap name is only once a dial there has failed, so it costs nothing at rest.

use std::net::{SocketAddr, UdpSocket};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender};
use std::time::Duration;

use anyhow::Result;
use base::{Instant, Now};
use mesh::{Addresses, Input, Machine, Output};

use crate::{Address, Config};

/// The longest that a start waits for the first answers.
const FIRST_WAIT: Duration = Duration::from_secs(2);
/// The least time between two lookups of one name.
const PAUSE: Duration = Duration::from_secs(5);
/// With that, the most for one of the node's own.
const OWN_WAIT: Duration = Duration::from_secs(10);
/// One name may stand for many nodes.
const MAX_OF_A_NAME: usize = 8;

/// What a lookup of the entry with this index has found, if anything.
type Answer = (usize, Option<Vec<SocketAddr>>);

struct Entry {
    is_own: bool,
    /// It outlasts a lookup that fails.
    found: Vec<SocketAddr>,
    /// Asks for another lookup. Dropping it ends the thread.
    again: Option<SyncSender<()>>,
}

pub struct Names {
    entries: Vec<Entry>,
    answers: Receiver<Answer>,
    listen: SocketAddr,
    stores: bool,
}

impl Names {
    /// For a node whose socket is bound to `listen`.
    pub fn start(config: &Config, listen: SocketAddr) -> Result<Self> {
        let (sender, answers) = mpsc::channel();
        let own = config.address.iter().map(|it| (it, true));
        let mut entries = Vec::new();
        for (address, is_own) in own.chain(config.bootstrap.iter().map(|it| (it, false))) {
            let (again, asked) = mpsc::sync_channel(1);
            let found = Vec::from_iter(address.literal());
            if found.is_empty() {
                let (name, index, answers) = (address.clone(), entries.len(), sender.clone());
                let work = move || Lookup { name, is_own, listen }.repeat(index, &asked, &answers);
                std::thread::Builder::new().name("names".into()).spawn(work)?;
            }
            entries.push(Entry { is_own, again: found.is_empty().then_some(again), found });
        }
        let mut names = Self { entries, answers, listen, stores: config.store.is_some() };
        let deadline = std::time::Instant::now() + FIRST_WAIT;
        for _ in 0..names.entries.iter().filter(|it| it.again.is_some()).count() {
            let answer = names.answers.recv_timeout(deadline - std::time::Instant::now());
            answer.into_iter().for_each(|it| names.take(it));
        }
        Ok(names)
    }

    pub fn addresses(&self) -> Addresses {
        let all = |is_own| {
            let entries = self.entries.iter().filter(|it| it.is_own == is_own);
            let all: base::Set<_> = entries.flat_map(|it| &it.found).copied().collect();
            Vec::from_iter(all)
        };
        let (own, bootstrap) = (all(true), all(false));
        let far = own.iter().chain(&bootstrap).filter(|_| self.stores);
        Addresses { local: far.copied().find_map(|it| self.local_towards(it)), own, bootstrap }
    }

    /// Keeps `machine` informed from now on.
    pub fn inform(self, machine: Box<dyn Machine>) -> Box<dyn Machine> {
        Box::new(Informed { machine, names: self, told: None, next_look: Instant(0) })
    }

    fn take(&mut self, (index, found): Answer) {
        found.into_iter().for_each(|found| self.entries[index].found = found);
    }

    /// Connecting a UDP socket sends nothing, but has the kernel choose its address.
    fn local_towards(&self, far: SocketAddr) -> Option<SocketAddr> {
        let socket = UdpSocket::bind((self.listen.ip(), 0)).ok()?;
        let chosen = socket.connect(far).and_then(|()| socket.local_addr()).ok()?;
        Some((chosen.ip().to_canonical(), self.listen.port()).into())
    }
}

struct Lookup {
    name: Address,
    is_own: bool,
    listen: SocketAddr,
}

impl Lookup {
    fn repeat(&self, index: usize, asked: &Receiver<()>, answers: &Sender<Answer>) {
        let mut last = None;
        loop {
            let found = self.once().map_err(|error| error.to_string());
            match &found {
                _ if last.as_ref() == Some(&found) => {}
                Ok(found) => tracing::info!("{} is at {found:?}", self.name),
                Err(error) => tracing::warn!("cannot look up {}: {error}", self.name),
            }
            _ = answers.send((index, found.clone().ok()));
            std::thread::sleep(PAUSE);
            let wait = if self.is_own || found.is_err() { OWN_WAIT } else { Duration::MAX };
            if asked.recv_timeout(wait) == Err(RecvTimeoutError::Disconnected) {
                return;
            }
            last = Some(found);
        }
    }

    fn once(&self) -> Result<Vec<SocketAddr>> {
        let takes_both = self.listen.is_ipv6() && self.listen.ip().is_unspecified();
        let mut found = self.name.look_up()?;
        found.retain(|it| {
            (takes_both || it.is_ipv4() == self.listen.is_ipv4())
                && (!self.is_own || !it.ip().is_loopback() || self.name.may_be_loopback())
        });
        found.truncate(MAX_OF_A_NAME);
        anyhow::ensure!(!found.is_empty(), "it has no address that this node can use");
        Ok(found)
    }
}

struct Informed {
    machine: Box<dyn Machine>,
    names: Names,
    told: Option<Addresses>,
    /// At the machine's own address, which may change too.
    next_look: Instant,
}

impl Machine for Informed {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) {
        match input {
            Input::Wake => self.tell_news(now, out),
            Input::DialFailed { address } => {
                let named = self.names.entries.iter().filter(|it| it.found.contains(&address));
                named.flat_map(|it| &it.again).for_each(|again| _ = again.try_send(()));
            }
            _ => {}
        }
        self.machine.handle(now, input, out);
    }

    fn next_wake(&self) -> Instant {
        self.machine.next_wake()
    }
}

impl Informed {
    fn tell_news(&mut self, now: Now, out: &mut Vec<Output>) {
        match self.names.answers.try_recv() {
            Ok(answer) => self.names.take(answer),
            Err(_) if now.instant < self.next_look => return,
            Err(_) => {}
        }
        self.next_look = now.instant + OWN_WAIT;
        let addresses = self.names.addresses();
        if self.told.as_ref() != Some(&addresses) {
            self.told = Some(addresses.clone());
            self.machine.handle(now, Input::Addresses(Box::new(addresses)), out);
        }
    }
}
