//! Decides who may hold a connection, across all of the node's ports.
//!
//! Connections never take the files that the rest of the node needs, and one that has shown no
//! token never keeps a newcomer out: it is a guest, and [one of those](guests) makes room.

mod guests;

use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use client::{Code, Refusal};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;
use users::{Lease, User, files_for_silent_receivers};

use guests::{Guests, MAX_HEARD, Origin};

/// For the log's segments and the node's other files, unless that is over half of all.
const RESERVED_FILES: usize = 384;
/// A guest that has been shown out is gone sooner than this.
const LEAVING: Duration = Duration::from_millis(500);

pub struct Door {
    capacity: usize,
    state: Mutex<State>,
    freed: Notify,
    /// Guests wait here to be heard, in the order in which they began to speak.
    queue: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    open: usize,
    entered: u64,
    guests: Guests,
    /// Those of the guests that have sent something, and are being read.
    heard: Guests,
    members: HashMap<u64, Member>,
}

/// A connection that has shown a token.
struct Member {
    user: Arc<User>,
    stalls: Weak<()>,
    evicted: CancellationToken,
}

impl Door {
    pub fn new(max_connections: usize, max_files: usize) -> Arc<Self> {
        let reserved = RESERVED_FILES.min(max_files / 2) + files_for_silent_receivers(max_files);
        let capacity = max_connections.min(max_files - reserved);
        let (state, freed, queue) = Default::default();
        Arc::new(Self { capacity, state, freed, queue })
    }

    /// The connections that users share. The rest are for guests.
    pub fn capacity_for_users(&self) -> usize {
        self.capacity - self.capacity / 8
    }

    /// Shows each connection that has a [`Stall`], by its user and the means to end it.
    pub fn for_each_stalled(&self, mut show: impl FnMut(&User, &CancellationToken)) {
        for it in self.state.lock().members.values().filter(|it| it.stalls.strong_count() > 1) {
            show(&it.user, &it.evicted);
        }
    }

    pub async fn enter(self: &Arc<Self>, from: IpAddr) -> Arc<Seat> {
        loop {
            let freed = self.freed.notified();
            match self.try_enter(from.into()) {
                Ok(seat) => return seat,
                Err(again_at) => _ = timeout_at(again_at, freed).await,
            }
        }
    }

    fn try_enter(self: &Arc<Self>, origin: Origin) -> Result<Arc<Seat>, Instant> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state.open >= self.capacity {
            state.guests.show_out(now)?;
            return Err(now + LEAVING);
        }
        state.open += 1;
        state.entered += 1;
        let (number, evicted) = (state.entered, CancellationToken::new());
        state.guests.add(now, origin, number, evicted.clone());
        let (hearing, holder, stalls) = Default::default();
        Ok(Arc::new(Seat { door: self.clone(), origin, number, hearing, evicted, holder, stalls }))
    }
}

/// One connection's place, until the last reference is dropped.
pub struct Seat {
    door: Arc<Door>,
    origin: Origin,
    number: u64,
    /// Its number among those that are heard, or zero.
    hearing: AtomicU64,
    evicted: CancellationToken,
    holder: Mutex<Option<(u32, Lease)>>,
    /// Each [`Stall`] has a clone.
    stalls: Arc<()>,
}

/// While there is one, its connection may hold memory until the client reads on or sends on.
pub struct Stall {
    _count: Arc<()>,
}

impl Seat {
    /// Waits until there is memory for reading one more guest.
    pub async fn await_hearing(&self) {
        let is_flood = self.door.state.lock().heard.is_flood(Instant::now());
        // A flood keeps the queue full, however fast that moves.
        if is_flood && self.try_hearing().is_ok() {
            return;
        }
        let _turn = self.door.queue.lock().await;
        loop {
            let freed = self.door.freed.notified();
            let Err(again_at) = self.try_hearing() else { return };
            _ = timeout_at(again_at, freed).await;
        }
    }

    fn try_hearing(&self) -> Result<(), Instant> {
        let (State { heard, entered, .. }, now) = (&mut *self.door.state.lock(), Instant::now());
        if heard.count() >= MAX_HEARD {
            heard.show_out(now)?;
        }
        *entered += 1;
        self.hearing.store(*entered, Relaxed);
        heard.add(now, self.origin, *entered, self.evicted.clone());
        Ok(())
    }

    pub fn stall(&self) -> Stall {
        Stall { _count: self.stalls.clone() }
    }

    /// Counts the connection as `user`'s. Behind a proxy, each request may be another user's.
    pub fn claim(&self, user: &Arc<User>) -> Result<(), Refusal> {
        let mut holder = self.holder.lock();
        if holder.as_ref().is_some_and(|(number, _)| *number == user.number) {
            return Ok(());
        }
        let lease = user.connections.take(1).ok_or_else(|| {
            Refusal::new(Code::Overloaded, "this user has too many connections; close some")
        })?;
        let (stalls, evicted) = (Arc::downgrade(&self.stalls), self.evicted.clone());
        let mut state = self.door.state.lock();
        state.members.insert(self.number, Member { user: user.clone(), stalls, evicted });
        if holder.replace((user.number, lease)).is_none() {
            state.guests.admit(self.origin, self.number);
            state.heard.admit(self.origin, self.hearing.load(Relaxed));
            self.door.freed.notify_waiters();
        }
        Ok(())
    }

    /// Runs `work`, unless the seat is needed for another first.
    pub async fn keep_for<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.evicted.run_until_cancelled(work).await
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut state = self.door.state.lock();
        state.open -= 1;
        state.guests.remove(self.origin, self.number);
        state.heard.remove(self.origin, self.hearing.load(Relaxed));
        state.members.remove(&self.number);
        self.door.freed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn in_a_flood_a_newcomer_passes_the_queue() {
        let (door, from) = (Door::new(1, 1024), IpAddr::from([192, 0, 2, 1]));
        // The flood is not over, however slowly this runs.
        let (now, later) = (Instant::now(), Instant::now() + Duration::from_secs(3600));
        for number in 0..=MAX_HEARD as u64 {
            let heard = &mut door.state.lock().heard;
            heard.add(now, from.into(), number, CancellationToken::new());
            heard.show_out(later).unwrap();
        }
        let _first_in_line = door.queue.lock().await;
        assert!(door.enter(from).await.await_hearing().now_or_never().is_some());
    }
}
