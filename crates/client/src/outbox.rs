//! Says when each publish to a topic may be sent, so that they arrive in order.
//!
//! All are sent at once, until one fails. Then the oldest is retried alone, and each success lets
//! one more go at a time.
//!
//! History is in the order of stamps, so each takes its own as it joins. When the node's clock jumps, all
//! wait until none is in flight. Those that cannot have been stored then get new stamps, in their order.
//! One that a later message has passed keeps its stamp, until the node refuses that.
//!
//! The same happens when the node says that a stamp is behind a message which it has acknowledged,
//! perhaps to the same sender on another client. It says so once for each publish at most.

use std::collections::{BTreeMap, HashMap};
use std::mem;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::oneshot;

use crate::Error;
use crate::clock::Clock;
use crate::wire::Stamp;

/// Has a queue for each topic with a publish under way.
pub struct Outbox {
    queues: Mutex<HashMap<String, Queue>>,
    clock: Arc<Clock>,
}

struct Queue {
    clock: Arc<Clock>,
    /// The clock's jumps that have been heeded.
    jumps: u64,
    /// Of the members that cannot have been stored, by their numbers.
    loose_stamps: BTreeMap<u64, Stamp>,
    needs_stamps: bool,
    /// The last member that may be stored. None before it gets a new stamp.
    passed: u64,
    /// Except from this one on, whose stamp the node has refused.
    refused: u64,
    /// The last member that has been told the topic's time.
    told: u64,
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
pub struct QueueEntry<'a> {
    outbox: &'a Outbox,
    topic: &'a str,
    number: u64,
    /// Its stamp, once the message may have been stored. A new one would then make a second message.
    fixed_stamp: Option<Stamp>,
    turn: Option<oneshot::Receiver<Turn>>,
}

impl Outbox {
    pub fn new(clock: Arc<Clock>) -> Self {
        Self { queues: Mutex::default(), clock }
    }

    pub fn join<'a>(&'a self, topic: &'a str) -> QueueEntry<'a> {
        let mut queues = self.queues();
        let queue = queues.entry(topic.to_owned()).or_insert_with(|| Queue::new(&self.clock));
        queue.joined += 1;
        let number = queue.joined;
        queue.loose_stamps.insert(number, self.clock.stamp_for(topic));
        if queue.in_flight > 0 {
            queue.heed_jumps();
        }
        let has_room = queue.in_flight < queue.window;
        queue.in_flight += usize::from(has_room);
        let turn = (!has_room).then(|| queue.wait(number));
        QueueEntry { outbox: self, topic, number, fixed_stamp: None, turn }
    }

    fn queues(&self) -> MutexGuard<'_, HashMap<String, Queue>> {
        self.queues.lock().expect("nothing panics while it holds the lock")
    }
}

impl Queue {
    fn new(clock: &Arc<Clock>) -> Self {
        Self {
            clock: clock.clone(),
            jumps: clock.jumps(),
            loose_stamps: BTreeMap::new(),
            needs_stamps: false,
            passed: 0,
            refused: u64::MAX,
            told: 0,
            joined: 0,
            waiting: BTreeMap::new(),
            in_flight: 0,
            window: usize::MAX,
            trouble: None,
        }
    }

    fn heed_jumps(&mut self) {
        if mem::replace(&mut self.jumps, self.clock.jumps()) != self.jumps {
            (self.needs_stamps, self.window) = (true, 0);
            self.trouble.get_or_insert_with(clock_jumped);
        }
    }

    fn wait(&mut self, number: u64) -> oneshot::Receiver<Turn> {
        let (sender, receiver) = oneshot::channel();
        self.waiting.insert(number, sender);
        receiver
    }

    fn advance(&mut self, topic: &str) {
        let mut turn = Turn::Now;
        if self.window == 0 && self.in_flight == 0 {
            (self.window, turn) = (1, Turn::AfterPause);
            if mem::take(&mut self.needs_stamps) {
                let from = mem::replace(&mut self.refused, u64::MAX).min(self.passed + 1);
                let renewed = self.loose_stamps.range_mut(from..);
                renewed.for_each(|(_, stamp)| *stamp = self.clock.stamp_for(topic));
            }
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

pub fn clock_jumped() -> Error {
    Error::connection("the node's clock has jumped")
}

impl QueueEntry<'_> {
    /// The stamp to send it with, unless it must first wait for a new one.
    pub fn stamp(&self) -> Result<Stamp, Error> {
        self.with_queue(|queue| {
            queue.heed_jumps();
            let loose = queue.loose_stamps.get(&self.number).filter(|_| !queue.needs_stamps);
            self.fixed_stamp.or(loose.copied()).ok_or_else(clock_jumped)
        })
    }

    /// Notes that a try may have stored it.
    pub fn fix_stamp(&mut self) {
        let loose = self.with_queue(|queue| {
            queue.passed = queue.passed.max(self.number);
            queue.loose_stamps.remove(&self.number)
        });
        self.fixed_stamp = self.fixed_stamp.or(loose);
    }

    pub fn may_be_stored(&self) -> bool {
        self.fixed_stamp.is_some()
    }

    /// Whether it may be told that its stamp is behind.
    pub fn is_first_try(&self) -> bool {
        self.with_queue(|queue| self.number > queue.passed.max(queue.told))
    }

    /// Notes that the node has told it the topic's time.
    pub fn catch_up(&self, topic_time: u64) {
        self.with_queue(|queue| {
            queue.clock.catch_up(self.topic, topic_time);
            queue.told = queue.told.max(self.number);
            (queue.needs_stamps, queue.window) = (true, 0);
        });
    }

    /// Notes that its stamp will not do.
    pub fn renew_stamps(&self) {
        self.with_queue(|queue| {
            queue.refused = queue.refused.min(self.number);
            (queue.needs_stamps, queue.window) = (true, 0);
        });
    }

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
            queue.advance(self.topic);
            turn
        }));
    }

    pub fn succeeded(mut self) {
        self.fix_stamp();
        self.with_queue(|queue| queue.window = queue.window.saturating_add(queue.window.min(1)));
    }

    fn with_queue<T>(&self, act: impl FnOnce(&mut Queue) -> T) -> T {
        act(self.outbox.queues().get_mut(self.topic).expect("a queue lasts as long as its members"))
    }
}

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        let mut queues = self.outbox.queues();
        let Some(queue) = queues.get_mut(self.topic) else { return };
        queue.loose_stamps.remove(&self.number);
        if queue.waiting.remove(&self.number).is_none() {
            queue.in_flight -= 1;
        }
        queue.advance(self.topic);
        if queue.in_flight == 0 {
            queues.remove(self.topic);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn turns(places: &mut [QueueEntry<'_>]) -> Vec<Option<Turn>> {
        places.iter_mut().map(|it| it.turn.as_mut()?.try_recv().ok()).collect()
    }

    #[test]
    fn a_jump_of_the_clock_puts_no_message_after_a_later_one_that_is_stored() {
        let clock = Arc::new(Clock::default());
        clock.set(1 << 50, Some(clock.steady()));
        let outbox = Outbox::new(clock.clone());
        let [mut first, second, mut third] = [(); 3].map(|()| outbox.join("t"));
        let stamps = [&first, &second, &third].map(|it| it.stamp().unwrap());
        second.succeeded();
        clock.set((1 << 50) + 5_000_000, Some(clock.steady()));
        for place in [&mut first, &mut third] {
            assert_eq!(place.stamp(), Err(clock_jumped()));
        }
        first.failed(clock_jumped());
        third.failed(clock_jumped());
        assert_eq!(first.stamp(), Ok(stamps[0]));
        assert!(third.stamp().unwrap().sent_at > stamps[2].sent_at + 4_000_000);
    }

    #[test]
    fn after_a_failure_the_oldest_goes_alone_and_then_the_rest_pipeline_again() {
        let (outbox, error) = (Outbox::new(Arc::default()), Error::connection("lost"));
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
