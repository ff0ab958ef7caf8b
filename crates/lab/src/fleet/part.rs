//! What one machine found, and the report that all of them make together.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use base::Set;
use serde::{Deserialize, Serialize};

use super::agreement::Agreement;
use crate::checker::Tally;
use crate::report::{Costs, Report};
use crate::workload::Workload;

type Figures = BTreeMap<String, f64>;

#[derive(Serialize, Deserialize)]
pub struct Part {
    pub(super) machine: usize,
    pub(super) machines: usize,
    /// The start of the traffic, in seconds since 1970.
    pub(super) run: u64,
    pub(super) tally: Tally,
    pub(super) costs: Costs,
    pub(super) agreement: Agreement,
    pub(super) counters: Figures,
    /// Figures that add up over the machines, and figures of which the largest counts.
    pub(super) sums: Figures,
    pub(super) peaks: Figures,
}

/// The users of a machine whose part is not given are left out, as publishers and as subscribers.
pub fn merge(workload: &Workload, parts: Vec<Part>) -> Result<Report> {
    let &Part { machines, run, .. } = parts.first().context("there is no part to merge")?;
    let (mut tally, mut costs) = (Tally::default(), Costs::default());
    let (mut counters, mut extras, mut heard) = (Figures::new(), Figures::new(), Set::default());
    let mut agreement = Agreement::default();
    for part in parts {
        ensure!(part.run == run, "the part of machine {} is from another run", part.machine);
        ensure!(heard.insert(part.machine), "machine {} has two parts", part.machine);
        tally.merge(part.tally);
        costs.merge(part.costs);
        agreement.merge(part.agreement);
        combine(&mut counters, part.counters, |a, b| a + b);
        combine(&mut extras, part.sums, |a, b| a + b);
        combine(&mut extras, part.peaks, f64::max);
    }
    let heard = |node: usize| heard.contains(&(node % machines));
    tally.settle_doubts(|origin| heard(origin as usize));
    let compared = agreement.check(heard, &mut tally.violations);
    extras.insert("checkpoints_compared".into(), compared as f64);
    Ok(Report { extras, counters, ..Report::new(workload, tally, costs) })
}

fn combine(into: &mut Figures, more: Figures, by: fn(f64, f64) -> f64) {
    for (name, figure) in more {
        into.entry(name).and_modify(|old| *old = by(*old, figure)).or_insert(figure);
    }
}
