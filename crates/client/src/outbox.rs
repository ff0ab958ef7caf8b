//! Says when each publish to a topic may be sent, so that they arrive in order.
//!
//! All are sent at once, until one fails. Then the oldest is retried alone, and each success lets
//! one more go at a time.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Mutex, MutexGuard};

use tokio::sync::oneshot;

use crate::Error;

/// Has a queue for each topic with a publish under way.
#[derive(Default)]
pub struct Outbox(Mutex<HashMap<String, Queue>>);

struct Queue {
    joined: u64,
    /// By their numbers. Every other member is in flight.
    waiting: BTreeMap<u64, oneshot::Sender<Turn>>,
    in_flight: usize,
    /// The most that may be in flight. 0 from a failure until nothing is.
    window: usize,
    /// The last failure.
    trouble: Option<Error>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    Now,
    /// The last try failed, and this one goes alone.
    AfterPause,
}

/// One publish's place in its queue, which it leaves when dropped.
pub struct Place<'a> {
    outbox: &'a Outbox,
    topic: &'a str,
    number: u64,
    turn: Option<oneshot::Receiver<Turn>>,
}

impl Outbox {
    pub fn join<'a>(&'a self, topic: &'a str) -> Place<'a> {
        let mut queues = self.queues();
        let queue = queues.entry(topic.to_owned()).or_insert_with(Queue::new);
        queue.joined += 1;
        let number = queue.joined;
        let has_room = queue.in_flight < queue.window;
        queue.in_flight += usize::from(has_room);
        Place { outbox: self, topic, number, turn: (!has_room).then(|| queue.wait(number)) }
    }

    fn queues(&self) -> MutexGuard<'_, HashMap<String, Queue>> {
        self.0.lock().expect("nothing panics while it holds the lock")
    }
}

impl Queue {
    fn new() -> Self {
        let waiting = BTreeMap::new();
        Self { joined: 0, waiting, in_flight: 0, window: usize::MAX, trouble: None }
    }

    fn wait(&mut self, number: u64) -> oneshot::Receiver<Turn> {
        let (sender, receiver) = oneshot::channel();
        self.waiting.insert(number, sender);
        receiver
    }

    fn advance(&mut self) {
        let mut turn = Turn::Now;
        if self.window == 0 && self.in_flight == 0 {
            (self.window, turn) = (1, Turn::AfterPause);
        }
        while self.in_flight < self.window
            && let Some((_, next)) = self.waiting.pop_first()
        {
            self.in_flight += 1;
            // Its place outlives its receiver, and gives the turn back.
            let _ = next.send(turn);
        }
    }
}

impl Place<'_> {
    /// Waits for leave to send.
    pub async fn turn(&mut self) -> Turn {
        let Some(turn) = self.turn.take() else { return Turn::Now };
        turn.await.expect("a queue lasts as long as its members")
    }

    /// Why this publish has to wait, if it has.
    pub fn trouble(&self) -> Option<Error> {
        self.with_queue(|queue| queue.trouble.clone())
    }

    /// Ends a turn, and asks for another.
    pub fn failed(&mut self, error: Error) {
        self.turn = Some(self.with_queue(|queue| {
            (queue.in_flight, queue.window, queue.trouble) = (queue.in_flight - 1, 0, Some(error));
            let turn = queue.wait(self.number);
            queue.advance();
            turn
        }));
    }

    pub fn succeeded(self) {
        self.with_queue(|queue| queue.window = queue.window.saturating_add(queue.window.min(1)));
    }

    fn with_queue<T>(&self, act: impl FnOnce(&mut Queue) -> T) -> T {
        act(self.outbox.queues().get_mut(self.topic).expect("a queue lasts as long as its members"))
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut queues = self.outbox.queues();
        let Some(queue) = queues.get_mut(self.topic) else { return };
        if queue.waiting.remove(&self.number).is_none() {
            queue.in_flight -= 1;
        }
        queue.advance();
        if queue.in_flight == 0 {
            queues.remove(self.topic);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn turns(places: &mut [Place<'_>]) -> Vec<Option<Turn>> {
        places.iter_mut().map(|it| it.turn.as_mut()?.try_recv().ok()).collect()
    }

    #[test]
    fn after_a_failure_the_oldest_goes_alone_and_then_the_rest_pipeline_again() {
        let (outbox, error) = (Outbox::default(), Error::connection("lost"));
        let mut places: Vec<_> = (0..4).map(|_| outbox.join("t")).collect();
        assert!(places.iter().all(|it| it.turn.is_none()));
        for index in [2, 0, 3] {
            places[index].failed(error.clone());
        }
        places.push(outbox.join("t"));
        assert!(outbox.join("another topic").turn.is_none());
        assert_eq!(turns(&mut places), [None; 5]);

        places[1].failed(error);
        assert_eq!(turns(&mut places), [Some(Turn::AfterPause), None, None, None, None]);
        places.remove(0).succeeded();
        assert_eq!(turns(&mut places), [Some(Turn::Now), Some(Turn::Now), None, None]);
        // One that is cancelled frees its turn.
        places.remove(0);
        assert_eq!(turns(&mut places), [None, Some(Turn::Now), None]);
        places.clear();
        assert!(outbox.queues().is_empty());
    }
}
