//! The further users of busy nodes. A sender's messages keep their order, so with only one, a failed
//! publish would hold up all that its node sends.

use std::ops::Range;
use std::time::Instant;

use base::Map;
use client::{Endpoint, User};
use futures_util::{StreamExt, future, stream};

use crate::cluster::Member;
use checker::plan::{Op, Plan};

/// On one node, whose admin is one of them.
const MOST: usize = 256;
/// Those that one machine creates at a time.
const AT_ONCE: usize = 8;
/// No workload reaches this.
const RATE: u32 = 100_000;

#[derive(Default)]
pub struct Senders {
    /// Each with its node.
    all: Vec<(u32, Endpoint)>,
    by_node: Map<u32, Range<usize>>,
    /// Those that were not created in time. Their node's others take their part.
    pub lacking: usize,
}

impl Senders {
    /// Gives each node that runs `here` as many as it has times the mean node's traffic.
    pub async fn enrol(
        plan: &Plan,
        members: &[Member],
        here: impl Fn(usize) -> bool,
        (run, until): (u64, Instant),
    ) -> Self {
        let shares = plan.shares().filter(|it| here(it.0 as usize));
        let further = |(node, share): (u32, f64)| {
            let count = (share * f64::from(plan.workload.network.nodes)).round() as usize;
            (1..count.min(MOST)).map(move |number| (number, node))
        };
        let mut wanted: Vec<_> = shares.flat_map(further).collect();
        wanted.sort_unstable();
        let create = |&(number, node): &(usize, u32)| async move {
            let member = &members[node as usize];
            let user = User { name: format!("s{run}-{number}"), rate: Some(RATE), burst: None };
            let token = member.endpoint().create_user(&user).await.ok()?;
            Some((node, Endpoint::new(&member.api, &token).ok()?))
        };
        let created = stream::iter(&wanted).map(create).buffer_unordered(AT_ONCE);
        let timely = created.take_until(tokio::time::sleep_until(until.into()));
        let mut all: Vec<_> = timely.filter_map(future::ready).collect().await;
        all.sort_by_key(|it| it.0);
        let mut by_node = Map::<u32, Range<usize>>::default();
        for (at, (node, _)) in all.iter().enumerate() {
            by_node.entry(*node).or_insert(at..at).end += 1;
        }
        Self { lacking: wanted.len() - all.len(), all, by_node }
    }

    pub fn all(&self) -> &[(u32, Endpoint)] {
        &self.all
    }

    /// The places in [`Self::all`] of one node's.
    pub fn of(&self, node: u32) -> Range<usize> {
        self.by_node.get(&node).cloned().unwrap_or_default()
    }

    /// The place of the one who makes this request, unless the admin does.
    pub fn pick(&self, op: &Op) -> Option<usize> {
        let mut further = self.of(op.node);
        further.nth(op.due.as_micros() as usize % (further.len() + 1))
    }
}
