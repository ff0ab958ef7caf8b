//! Publishers, which use the directory of any one store, however old.

use std::time::Duration;

use base::{COPIES, Draft, Instant, NodeId, Record};
use membership::View;
use replica::Access;
use replica::PROOF_LIFE;
use store::{Append, Entry};

use super::{CHECK, Event, Input, Job, World};

pub(super) struct Publish {
    record: Record,
    view: View,
    sent: Instant,
    proofs: Vec<usize>,
}

impl World {
    /// Publishes at `rate` a second for `time`, and lets the last ones finish.
    pub fn load(&mut self, rate: f64, time: Duration) {
        self.rate = rate;
        self.run(time);
        self.rate = 0.0;
        self.run(Duration::from_millis(500));
    }

    pub(super) fn traffic(&mut self) {
        if self.rate == 0.0 {
            return self.schedule(CHECK, Event::Traffic);
        }
        self.schedule(Duration::from_secs_f64(1.0 / self.rate), Event::Traffic);
        let topic = &self.topics[self.rng.usize(..self.topics.len())];
        let (sent_at, salt) = (self.now().wall - self.lag, self.publishes.len() as u32);
        let payload = &vec![0; self.payload];
        let draft = Draft { origin: NodeId([1; 32]), sent_at, salt, sender: "", payload };
        let record = topic.seal(draft).unwrap();

        let origin = &self.hosts[self.rng.usize(..self.hosts.len())];
        let group = origin.data.directory.group(topic.id().prefix());
        let mut keepers: Vec<_> = group.keepers.iter().map(|id| self.index(id)).collect();
        keepers.retain(|keeper| {
            let host = &self.hosts[*keeper];
            let admits = |life: &super::host::Life| {
                life.replica.admits(Access::Write, topic.id().prefix(), group.view)
            };
            host.side == origin.side && host.life.as_ref().is_some_and(|life| admits(life).is_ok())
        });
        if self.rng.f64() < self.hedged {
            self.rng.shuffle(&mut keepers);
        }
        let publish = Publish { record, view: group.view, sent: self.instant, proofs: Vec::new() };
        self.publishes.push(publish);
        for keeper in keepers.into_iter().take(COPIES) {
            // Some writes are slow enough to straddle a restart or a change of view.
            let slow = self.rng.f64() < self.hedged / 4.0;
            let delay = if slow { PROOF_LIFE.mul_f64(self.rng.f64()) } else { self.latency(0) };
            self.post(delay, keeper, Input::Write(self.publishes.len() - 1));
        }
    }

    fn admits(&self, host: usize, publish: usize) -> bool {
        let Publish { record, view, .. } = &self.publishes[publish];
        self.replica(host).admits(Access::Write, record.topic().prefix(), *view).is_ok()
    }

    pub(super) fn on_write(&mut self, host: usize, publish: usize) {
        if self.admits(host, publish) {
            let (stored_at, record) = (self.now().wall, self.publishes[publish].record.clone());
            let clock = &mut self.life(host).clock;
            *clock = stored_at.max(*clock + Duration::from_micros(1));
            let append = Append { record, arrived: *clock, stored_at, copy: false };
            self.enqueue(host, Job::Append(append, Some(publish)));
        }
    }

    pub(super) fn on_written(&mut self, keeper: usize, publish: usize) {
        if self.admits(keeper, publish) {
            let delay = self.latency(0);
            self.schedule(delay, Event::Proof { publish, keeper });
        }
    }

    pub(super) fn on_proof(&mut self, publish: usize, keeper: usize) {
        let Publish { record, sent, proofs, .. } = &mut self.publishes[publish];
        proofs.push(keeper);
        if proofs.len() == COPIES && self.instant - *sent <= PROOF_LIFE {
            self.acknowledged.push(Entry { topic: record.topic(), key: record.key() });
        }
    }
}
