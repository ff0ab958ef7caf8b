//! Lets a task skip those of its sources that have not woken it.
//!
//! Among thousands of connections, each look at a quiet source misses the CPU's caches several times.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker};

pub struct WakeFlag {
    is_set: AtomicBool,
    task: Waker,
}

impl WakeFlag {
    /// For the task that calls this, and no other.
    pub async fn new() -> Arc<Self> {
        let task = poll_fn(|cx| Poll::Ready(cx.waker().clone())).await;
        Arc::new(Self { is_set: true.into(), task })
    }

    /// `source` must be the same each time, and keep its waker if this is cancelled.
    pub async fn wait<T>(self: &Arc<Self>, mut source: impl FnMut(&mut Context) -> Poll<T>) -> T {
        let outcome = poll_fn(|_| match self.is_set.swap(false, SeqCst) {
            true => source(&mut Context::from_waker(&self.clone().into())),
            false => Poll::Pending,
        });
        let outcome = outcome.await;
        self.is_set.store(true, SeqCst);
        outcome
    }
}

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.is_set.store(true, SeqCst);
        self.task.wake_by_ref();
    }
}
