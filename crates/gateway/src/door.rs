//! Decides who may hold a connection, across all of the node's ports.
//!
//! Connections never take the files that the rest of the node needs, and one that has shown no
//! token never keeps a newcomer out: it is a guest, and the oldest guest makes room.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use client::{Code, Refusal};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::service::{Lease, User};

/// For the log's segments and the node's other files, unless that is over half of all.
const RESERVED_FILES: usize = 384;
/// Each may hold a request's head and a TLS handshake in memory.
const MAX_GUESTS: usize = 2048;
/// Time to show a token, however many others wait.
const GRACE: Duration = Duration::from_millis(500);

pub struct Door {
    capacity: usize,
    state: Mutex<State>,
    freed: Notify,
}

#[derive(Default)]
struct State {
    open: usize,
    entered: u64,
    /// By the order of entering, with when each may be shown out.
    guests: BTreeMap<u64, (Instant, CancellationToken)>,
}

impl Door {
    pub fn new(max_connections: usize, max_files: usize) -> Arc<Self> {
        let capacity = max_connections.min(max_files - RESERVED_FILES.min(max_files / 2));
        Arc::new(Self { capacity, state: Mutex::default(), freed: Notify::new() })
    }

    /// The connections that users share. The rest are for guests.
    pub fn capacity_for_users(&self) -> usize {
        self.capacity - self.capacity / 8
    }

    pub async fn enter(self: &Arc<Self>) -> Arc<Seat> {
        loop {
            let freed = self.freed.notified();
            match self.try_enter() {
                Ok(seat) => return seat,
                Err(again_at) => _ = timeout_at(again_at, freed).await,
            }
        }
    }

    fn try_enter(self: &Arc<Self>) -> Result<Arc<Seat>, Instant> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state.open >= self.capacity || state.guests.len() >= MAX_GUESTS {
            return Err(match state.guests.first_entry() {
                Some(oldest) if now < oldest.get().0 => oldest.get().0,
                oldest => {
                    oldest.into_iter().for_each(|oldest| oldest.remove().1.cancel());
                    now + GRACE
                }
            });
        }
        state.open += 1;
        state.entered += 1;
        let (number, evicted) = (state.entered, CancellationToken::new());
        state.guests.insert(number, (now + GRACE, evicted.clone()));
        Ok(Arc::new(Seat { door: self.clone(), number, evicted, holder: Mutex::default() }))
    }
}

/// One connection's place, until the last reference is dropped.
pub struct Seat {
    door: Arc<Door>,
    number: u64,
    evicted: CancellationToken,
    holder: Mutex<Option<(u32, Lease)>>,
}

impl Seat {
    /// Counts the connection as `user`'s. Behind a proxy, each request may be another user's.
    pub fn claim(&self, user: &User) -> Result<(), Refusal> {
        let mut holder = self.holder.lock();
        if holder.as_ref().is_some_and(|(number, _)| *number == user.number) {
            return Ok(());
        }
        let lease = user.connections.take(1).ok_or_else(|| {
            Refusal::new(Code::Overloaded, "this user has too many connections; close some")
        })?;
        if holder.replace((user.number, lease)).is_none() {
            self.door.state.lock().guests.remove(&self.number);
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
        state.guests.remove(&self.number);
        self.door.freed.notify_waiters();
    }
}
