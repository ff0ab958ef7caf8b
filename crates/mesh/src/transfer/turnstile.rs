//! Reads on their way to this node's own store. It is given a few at a time, and the rest take turns
//! by the standing of the link that they came over.

use std::collections::VecDeque;
use std::time::Duration;

use base::{Instant, Map, Ranked, Refusal, Set};

use super::Service;
use crate::machine::LinkId;

/// Enough to keep the disk busy, and few enough to be passed soon.
const AT_ONCE: usize = 32;
/// Of one rank, so that no flood keeps a better one out.
const MAX_WAITING: usize = 4096;
/// Its asker has long since turned to a spare.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

pub struct Turnstile {
    /// By job and slot.
    inside: Set<(u64, u8)>,
    /// By link and rank. Each is in `turns` once.
    lines: Map<(LinkId, u8), VecDeque<(Instant, Service)>>,
    turns: Ranked<(LinkId, u8)>,
    waiting: Map<u8, usize>,
}

impl Turnstile {
    pub fn new() -> Self {
        let (inside, lines, waiting) = Default::default();
        Self { inside, lines, turns: Ranked::new(AT_ONCE as u64), waiting }
    }

    pub fn push(&mut self, now: Instant, rank: u8, service: Service) -> Result<(), Refusal> {
        let (waiting, key) = (self.waiting.entry(rank).or_default(), (service.owner.link, rank));
        let line = self.lines.get(&key).map_or(0, VecDeque::len);
        // A link may take half of what is left.
        if *waiting + line >= MAX_WAITING {
            return Err(Refusal::Overloaded);
        }
        *waiting += 1;
        if !self.lines.contains_key(&key) {
            self.turns.push(key, rank);
        }
        self.lines.entry(key).or_default().push_back((now, service));
        Ok(())
    }

    /// The next read, if the store has room for one. Call it after each push, and each that is served.
    pub fn pop(&mut self) -> Option<Service> {
        while self.inside.len() < AT_ONCE {
            let key @ (_, rank) = self.turns.pop()?;
            let next = self.lines[&key].pop_front();
            self.turns.charge(key, rank, next.is_some().into());
            match self.lines[&key].is_empty() {
                true => _ = self.lines.swap_remove(&key),
                false => self.turns.push(key, rank),
            }
            if let Some((_, service)) = next {
                self.waiting[&rank] -= 1;
                self.inside.insert((service.owner.job, service.leg.slot));
                return Some(service);
            }
        }
        None
    }

    pub fn on_served(&mut self, job: u64, slot: u8) {
        self.inside.swap_remove(&(job, slot));
    }

    /// Takes out those that have waited too long.
    pub fn expire(&mut self, now: Instant) -> Vec<Service> {
        self.turns.prune();
        let mut expired = Vec::new();
        for ((_, rank), line) in &mut self.lines {
            while let Some((_, service)) = line.pop_front_if(|it| now - it.0 > LONGEST_WAIT) {
                self.waiting[rank] -= 1;
                expired.push(service);
            }
        }
        expired
    }
}
