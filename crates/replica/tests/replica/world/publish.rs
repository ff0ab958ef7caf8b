//! Publishers, which use the directory of any one store, however old.

use std::time::Duration;

use base::{COPIES, Draft, GROUP, Instant, NodeId, Record, Stamp};
use membership::View;
use replica::{Access, PROOF_LIFE, Terms};
use store::{Append, Entry};

use super::{CHECK, Event, Input, Job, World};

pub(super) struct Publish {
    record: Record,
    view: View,
    sent: Instant,
    group: Vec<NodeId>,
    proofs: [Option<Terms>; GROUP],
}

impl World {
    /// Publishes at `rate` a second for `time`, and lets the last ones finish.
    pub fn load(&mut self, rate: f64, time: Duration) {
        self.rate = rate;
        self.run(time);
        self.rate = 0.0;
        self.run(Duration::from_millis(500));
    }

    /// What a publish that failed has left on these hosts, in the span of [`World::some_group`].
    pub fn plant(&mut self, hosts: &[usize]) -> Entry {
        let (origin, time) = (NodeId([1; 32]), self.now().wall);
        let draft = Draft { origin, sent_at: time, salt: u32::MAX, sender: "", payload: b"m" };
        let record = self.topics[0].seal_unsigned(draft).unwrap();
        for &host in hosts {
            let record = record.clone();
            let append = Append { record, arrived: time, stored_at: time, copy: false };
            self.life(host).log.append(&[append]).unwrap();
            self.life(host).held = None;
        }
        Entry { topic: record.topic(), key: record.key() }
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
        let record = topic.seal_unsigned(draft).unwrap();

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
        let (view, group) = (group.view, group.keepers.to_vec());
        let publish = Publish { record, view, sent: self.instant, group, proofs: [None; GROUP] };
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
        let (replica, position) = (self.replica(host), record.topic().prefix());
        replica.admits(Access::Write, position, *view).is_ok()
            && replica.may_stamp(self.instant, position, replica.arrival_floor())
    }

    pub(super) fn on_write(&mut self, host: usize, publish: usize) {
        if self.admits(host, publish) {
            let (stored_at, record) = (self.now().wall, self.publishes[publish].record.clone());
            let clock = &mut self.life(host).clock;
            // Its last three bits say that it was published.
            *clock = Stamp(stored_at.0.max(clock.0 + 1).next_multiple_of(8));
            let append = Append { record, arrived: *clock, stored_at, copy: false };
            self.enqueue(host, Job::Append(append, Some(publish)));
        }
    }

    pub(super) fn on_written(&mut self, keeper: usize, publish: usize) {
        if self.admits(keeper, publish) {
            let delay = self.latency(0);
            let position = self.publishes[publish].record.topic().prefix();
            let terms = self.replica(keeper).terms(Access::Write, position);
            self.schedule(delay, Event::Proof { publish, keeper, terms });
        }
    }

    pub(super) fn on_proof(&mut self, publish: usize, keeper: usize, terms: Terms) {
        let Publish { record, sent, group, proofs, .. } = &mut self.publishes[publish];
        proofs[group.iter().position(|id| *id == self.hosts[keeper].id).unwrap()] = Some(terms);
        if proofs.iter().flatten().count() == COPIES
            && Terms::disputed(proofs) == 0
            && self.instant - *sent <= PROOF_LIFE
        {
            self.acknowledged.push(Entry { topic: record.topic(), key: record.key() });
        }
    }
}
