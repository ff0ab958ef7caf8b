//! Wakes the event loop from another thread, with a system call only if it sleeps.

use std::io;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, fence};

pub struct Bell {
    waker: mio::Waker,
    asleep: AtomicBool,
}

impl Bell {
    pub fn new(registry: &mio::Registry, token: mio::Token) -> io::Result<Self> {
        Ok(Self { waker: mio::Waker::new(registry, token)?, asleep: AtomicBool::new(false) })
    }

    /// Call after leaving work for the loop.
    pub fn ring(&self) {
        // With the fence in `listen`: either this sees the flag, or the loop sees the work.
        fence(SeqCst);
        if self.asleep.swap(false, Relaxed) {
            self.waker.wake().expect("an open waker can be woken");
        }
    }

    /// `sleep` must look for work before it sleeps, since an earlier ring did nothing.
    pub fn listen<T>(&self, sleep: impl FnOnce() -> T) -> T {
        self.asleep.store(true, Relaxed);
        fence(SeqCst);
        let result = sleep();
        self.asleep.store(false, Relaxed);
        result
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU32;
    use std::time::Duration;

    use super::*;

    #[test]
    fn no_work_is_left_while_the_loop_sleeps() {
        let (mut poll, mut events) = (mio::Poll::new().unwrap(), mio::Events::with_capacity(1));
        let bell = Bell::new(poll.registry(), mio::Token(0)).unwrap();
        let (work, (done, next)) = (AtomicU32::new(0), std::sync::mpsc::channel());
        std::thread::scope(|scope| {
            scope.spawn(|| {
                for () in next {
                    work.fetch_add(1, Relaxed);
                    bell.ring();
                }
            });
            for _ in 0..5000 {
                done.send(()).unwrap();
                while bell.listen(|| {
                    let is_idle = work.swap(0, Relaxed) == 0;
                    if is_idle {
                        poll.poll(&mut events, Some(Duration::from_secs(60))).unwrap();
                        assert!(!events.is_empty(), "a ring was lost");
                    }
                    is_idle
                }) {}
            }
            drop(done);
        });
    }
}
