//! The gateway's threads: one single-threaded runtime each, started as connections need them.
//!
//! A connection stays on one thread, so a reply from the core wakes exactly one.

use std::num::NonZero;
use std::sync::Arc;
use std::{io, mem, thread};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::CancellationToken;

pub struct Workers {
    first: Handle,
    running: Mutex<Vec<Worker>>,
    limit: usize,
    stop: CancellationToken,
}

struct Worker {
    runtime: Handle,
    thread: thread::JoinHandle<()>,
    /// Has one further reference for each connection.
    load: Arc<()>,
}

/// Counts a connection against its thread until dropped.
pub struct Placement {
    pub runtime: Handle,
    _load: Arc<()>,
}

impl Workers {
    pub fn start(limit: NonZero<usize>) -> io::Result<Self> {
        let stop = CancellationToken::new();
        let first = Worker::start(stop.clone())?;
        let limit = limit.min(thread::available_parallelism()?).get();
        Ok(Self { first: first.runtime.clone(), running: Mutex::new(vec![first]), limit, stop })
    }

    /// The runtime that always exists.
    pub fn first(&self) -> &Handle {
        &self.first
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.first.spawn(task);
    }

    /// Finds the thread with the fewest connections, which may be a new one.
    pub fn place(&self) -> io::Result<Placement> {
        let load = |worker: &Worker| Arc::strong_count(&worker.load) - 1;
        let mut running = self.running.lock();
        if running.len() < self.limit && running.iter().all(|worker| load(worker) > 0) {
            running.push(Worker::start(self.stop.clone())?);
        }
        let worker = running.iter().min_by_key(|worker| load(worker)).expect("one is running");
        Ok(Placement { runtime: worker.runtime.clone(), _load: worker.load.clone() })
    }

    /// Drops every task, and so closes every socket.
    pub fn stop(&self) {
        self.stop.cancel();
        let running = mem::take(&mut *self.running.lock());
        for worker in running {
            // A thread that panicked has already said why.
            let _ = worker.thread.join();
        }
    }
}

impl Worker {
    fn start(stop: CancellationToken) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let handle = runtime.handle().clone();
        let run = move || runtime.block_on(stop.cancelled());
        let thread = thread::Builder::new().name("gateway".into()).spawn(run)?;
        Ok(Self { runtime: handle, thread, load: Arc::new(()) })
    }
}
