//! Each operator's own channel, which takes a part of its publishes and nobody else's.
//!
//! Only its disk is followed. Its reads and its use of links stay among the workload's topics.

use std::time::Duration;

use base::COPIES;
use fastrand::Rng;
use ledger::{Payer, Usage};

use crate::STEP;
use crate::chapters::Topic;
use crate::network::{Network, Operator};
use crate::server::Server;

/// While it is at home, it is written in pieces of this long.
const PIECE: Duration = Duration::from_secs(600);

pub struct Channel {
    operator: usize,
    /// Bytes of disk a second.
    rate: f64,
    pub topic: Topic,
    /// Whether some write found fewer than three keepers that would take it.
    pub refused: bool,
}

impl Channel {
    /// `rate` is that of all the channels together.
    pub fn all(network: &Network, rate: f64) -> Vec<Self> {
        let channel = |(operator, it): (usize, &Operator)| {
            let topic = Topic::new(network, &format!("own{operator}"));
            Self { operator, rate: rate * it.users, topic, refused: false }
        };
        network.operators.iter().enumerate().map(channel).filter(|it| it.rate > 0.0).collect()
    }

    pub fn step(&mut self, network: &Network, servers: &mut [Server], rng: &mut Rng) {
        let (payer, mut left) = (Payer::Operator(network.operators[self.operator].lineage), STEP);
        while !left.is_zero() {
            let at_home = !self.topic.is_away(servers);
            let span = if at_home { PIECE } else { left };
            let bytes = self.rate * span.as_secs_f64();
            left -= span;
            for (place, share) in self.topic.write(network, servers, rng, bytes, |_| 0.0) {
                let (disk, topic) = ((bytes * share) as u64, &mut self.topic);
                let takes = |&keeper: &usize| {
                    let server = &mut servers[keeper];
                    let was_full = server.is_full;
                    let taken = server.ask(self.operator, payer, Usage { disk, ..<_>::default() });
                    // It may be full for this operator alone.
                    server.is_full = was_full;
                    if taken
                        && at_home
                        && let Some((_, size)) =
                            server.allowances.on_stored(server.now, payer, [(topic.id, disk)])
                    {
                        topic.narrowed = topic.narrowed.min(size as f64);
                    }
                    taken
                };
                self.refused |=
                    place.keepers.into_iter().filter(takes).take(COPIES).count() < COPIES;
            }
        }
    }
}
