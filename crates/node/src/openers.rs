//! The threads that open pages' records for the core. They start at the first such work.

use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::thread;

use mesh::Sealed;
use parking_lot::Mutex;

use crate::disk::Reporter;

/// The core keeps about a quarter of each page's work, so it could feed few more.
const MOST: usize = 3;

pub struct Openers {
    pub count: usize,
    reporter: Reporter,
    /// The threads end when it is dropped.
    queue: Option<Sender<Sealed>>,
}

impl Openers {
    pub fn new(reporter: Reporter) -> Self {
        let spare = thread::available_parallelism().map_or(0, |cores| cores.get() - 1);
        Self { count: spare.min(MOST), reporter, queue: None }
    }

    pub fn open(&mut self, sealed: Sealed) {
        let queue = self.queue.get_or_insert_with(|| start(self.count, &self.reporter));
        if let Err(unsent) = queue.send(sealed) {
            self.reporter.report(unsent.0.open());
        }
    }
}

fn start(count: usize, reporter: &Reporter) -> Sender<Sealed> {
    let (sender, queue) = mpsc::channel::<Sealed>();
    let shared = (Arc::new(Mutex::new(queue)), reporter.clone());
    for (queue, reporter) in std::iter::repeat_n(shared, count) {
        let all = std::iter::from_fn(move || queue.lock().recv().ok());
        let work = move || all.for_each(|sealed| reporter.report(sealed.open()));
        if let Err(error) = thread::Builder::new().name("open".into()).spawn(work) {
            tracing::warn!(%error, "cannot start a thread for opening pages");
        }
    }
    sender
}
