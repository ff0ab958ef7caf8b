//! Numbers publishes, and says when each may be sent, so that those to one topic keep their order.
//!
//! All are sent at once, until one fails. Then the oldest is retried alone, and each success lets
//! one more go at a time. The node takes none before the one that it follows.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Mutex, MutexGuard};

use tokio::sync::oneshot;

use crate::Error;
use crate::wire::Sequence;

pub struct Outbox {
    producer: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// For each topic with a publish under way.
    queues: HashMap<String, Queue>,
    /// The members of them all.
    open: BTreeSet<u64>,
    last: u64,
}

struct Queue {
    members: BTreeSet<u64>,
    /// Every other member is in flight.
    waiting: BTreeMap<u64, oneshot::Sender<Turn>>,
    /// The most that may be in flight. 0 from a failure until nothing is.
    window: usize,
    /// Ends with the last turn that was given.
    last_turn: Option<oneshot::Receiver<()>>,
    /// The failure that last closed the window.
    trouble: Option<Error>,
}

/// Leave to send. Drop it once the request is on its connection.
pub struct Turn {
    /// The last try failed, and this one goes alone.
    pub is_after_failure: bool,
    earlier: Option<oneshot::Receiver<()>>,
    _own: oneshot::Sender<()>,
}

/// One publish's place in its queue, which it leaves when dropped.
pub struct QueueEntry<'a> {
    outbox: &'a Outbox,
    topic: &'a str,
    number: u64,
    turn: oneshot::Receiver<Turn>,
}

impl Default for Outbox {
    fn default() -> Self {
        // Unlike a generator of this thread, it differs from every other process's.
        let producer = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0);
        Self { producer, state: Mutex::default() }
    }
}

impl Outbox {
    pub fn join<'a>(&'a self, topic: &'a str) -> QueueEntry<'a> {
        let State { queues, open, last } = &mut *self.state();
        *last += 1;
        open.insert(*last);
        let queue = queues.entry(topic.to_owned()).or_insert_with(Queue::new);
        queue.members.insert(*last);
        QueueEntry { outbox: self, topic, number: *last, turn: queue.wait(*last) }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds the lock")
    }
}

impl Queue {
    fn new() -> Self {
        let (members, waiting, last_turn, trouble) = Default::default();
        Self { members, waiting, window: usize::MAX, last_turn, trouble }
    }

    fn in_flight(&self) -> usize {
        self.members.len() - self.waiting.len()
    }

    fn wait(&mut self, number: u64) -> oneshot::Receiver<Turn> {
        let (sender, receiver) = oneshot::channel();
        self.waiting.insert(number, sender);
        self.advance();
        receiver
    }

    fn advance(&mut self) {
        let is_after_failure = self.window == 0 && self.in_flight() == 0;
        self.window += usize::from(is_after_failure);
        while self.in_flight() < self.window
            && let Some((_, next)) = self.waiting.pop_first()
        {
            let (_own, ended) = oneshot::channel();
            let earlier = self.last_turn.replace(ended);
            // Its place outlives its receiver, and gives the turn back.
            let _ = next.send(Turn { is_after_failure, earlier, _own });
        }
    }
}

impl Turn {
    /// Tasks run in any order, and a request that overtook the one before it would be refused.
    pub async fn follow(&mut self) {
        if let Some(earlier) = self.earlier.take() {
            _ = earlier.await;
        }
    }
}

impl QueueEntry<'_> {
    pub async fn turn(&mut self) -> Turn {
        (&mut self.turn).await.expect("a queue lasts as long as its members")
    }

    /// What its next try says of it.
    pub fn sequence(&self, first_run: Option<u64>) -> Sequence {
        let (state, number) = (self.outbox.state(), self.number);
        let floor = *state.open.first().expect("it is open itself");
        let after = state.queues[self.topic].members.range(..number).next_back().copied();
        Sequence { producer: self.outbox.producer, number, floor, after, first_run }
    }

    /// Why this publish has to wait, if it has.
    pub fn trouble(&self) -> Option<Error> {
        self.with_queue(|queue| queue.trouble.clone())
    }

    /// Ends a turn, and asks for another.
    pub fn failed(&mut self, error: Error) {
        self.turn = self.with_queue(|queue| {
            // Those behind the first may fail only because of it.
            if std::mem::take(&mut queue.window) > 0 {
                queue.trouble = Some(error);
            }
            queue.wait(self.number)
        });
    }

    pub fn succeeded(self) {
        self.with_queue(|queue| queue.window = queue.window.saturating_add(queue.window.min(1)));
    }

    fn with_queue<T>(&self, act: impl FnOnce(&mut Queue) -> T) -> T {
        let queues = &mut self.outbox.state().queues;
        act(queues.get_mut(self.topic).expect("a queue lasts as long as its members"))
    }
}

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        let State { queues, open, .. } = &mut *self.outbox.state();
        let Some(queue) = queues.get_mut(self.topic) else { return };
        open.remove(&self.number);
        queue.members.remove(&self.number);
        queue.waiting.remove(&self.number);
        queue.advance();
        if queue.members.is_empty() {
            queues.remove(self.topic);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    /// For each that has just got a turn, whether it must pause.
    fn turns(places: &mut [QueueEntry<'_>]) -> Vec<Option<bool>> {
        places.iter_mut().map(|it| Some(it.turn.try_recv().ok()?.is_after_failure)).collect()
    }

    #[test]
    fn after_a_failure_the_oldest_goes_alone_and_then_the_rest_pipeline_again() {
        let (outbox, error) = (Outbox::default(), Error::connection("lost"));
        let mut places: Vec<_> = (0..4).map(|_| outbox.join("t")).collect();
        assert_eq!(turns(&mut places), [Some(false); 4]);
        for index in [2, 0, 3] {
            places[index].failed(error.clone());
        }
        places.push(outbox.join("t"));
        assert_eq!(turns(&mut [outbox.join("another topic")]), [Some(false)]);
        assert_eq!(turns(&mut places), [None; 5]);

        places[1].failed(error);
        assert_eq!(turns(&mut places), [Some(true), None, None, None, None]);
        places.remove(0).succeeded();
        assert_eq!(turns(&mut places), [Some(false), Some(false), None, None]);
        // One that is cancelled frees its turn.
        places.remove(0);
        assert_eq!(turns(&mut places), [None, Some(false), None]);
        places.clear();
        assert!(outbox.state().queues.is_empty() && outbox.state().open.is_empty());
    }

    #[test]
    fn a_publish_follows_the_last_of_its_topic_that_is_still_under_way() {
        let outbox = Outbox::default();
        let [other, mut first, second, mut third] = ["a", "b", "b", "b"].map(|it| outbox.join(it));
        let place = |it: &QueueEntry| (it.sequence(None).floor, it.sequence(None).after);
        assert_eq!([&first, &third].map(place), [(1, None), (1, Some(3))]);
        let [held, _] = [&mut first, &mut third].map(|it| it.turn.try_recv().unwrap());
        drop((other, second, held));
        assert_eq!(place(&third), (2, Some(2)));
    }

    #[test]
    fn no_request_is_sent_before_the_one_that_it_follows() {
        let outbox = Outbox::default();
        let mut places = [(); 2].map(|()| outbox.join("t"));
        let [first, mut second] = places.each_mut().map(|it| it.turn.try_recv().unwrap());
        let mut following = std::pin::pin!(second.follow());
        assert!(following.as_mut().now_or_never().is_none());
        drop(first);
        assert!(following.now_or_never().is_some());
    }
}
