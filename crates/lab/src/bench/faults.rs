//! Carries out the plan's faults on real processes.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::Result;
use base::Set;
use futures_util::future::try_join_all;
use tokio::time::timeout;

use super::driver::Target;
use super::observer::Observer;
use crate::cluster::Cluster;
use checker::AGREE_WITHIN;
use checker::plan::{Outage, Plan};
use checker::workload::FaultKind;

/// Nodes are read this long before a fault starts or ends, so that reading never delays it.
const NOTICE: Duration = Duration::from_millis(200);

pub struct Faults<'a> {
    pub target: &'a Target,
    pub cluster: &'a RefCell<Cluster>,
    pub observer: &'a Observer,
}

impl Faults<'_> {
    /// Returns the longest that ledgers took to agree after a heal, if there was one.
    pub async fn inflict(&self) -> Result<Option<Duration>> {
        let outages = self.target.plan.outages.iter().map(|outage| self.outage(outage));
        Ok(try_join_all(outages).await?.into_iter().flatten().max())
    }

    async fn outage(&self, outage: &Outage) -> Result<Option<Duration>> {
        let Self { target, cluster, observer } = *self;
        let victims: Vec<usize> = outage.nodes.iter().map(|&node| node as usize).collect();
        target.wait_until(outage.during.start.saturating_sub(NOTICE)).await;
        let pids: Vec<_> =
            victims.iter().map(|&node| (node, cluster.borrow().nodes()[node].pid)).collect();
        let reading =
            async { tokio::join!(observer.meter(&pids), observer.audit(victims.clone())) };
        _ = timeout(NOTICE, reading).await;

        self.announce(outage, outage.during.start, &format!("{:?}", outage.kind)).await;
        if outage.kind == FaultKind::Partition {
            cluster.borrow().manifest().begin_partition(&victims)?;
            return self.heal(outage, &victims).await.map(Some);
        }
        for &node in &victims {
            match outage.kind {
                FaultKind::Pause => cluster.borrow_mut().pause(node),
                FaultKind::Wipe => {
                    cluster.borrow_mut().wipe(node)?;
                    observer.wiped(node);
                }
                _ => cluster.borrow_mut().kill(node),
            }
        }
        if outage.kind == FaultKind::Destroy {
            return Ok(None);
        }
        self.announce(outage, outage.during.end, "Back").await;
        for &node in &victims {
            match outage.kind {
                FaultKind::Pause => cluster.borrow_mut().resume(node),
                _ => cluster.borrow_mut().restart(node)?,
            }
        }
        Ok(None)
    }

    /// Ends a partition on time, and holds the links across it to promise 3.
    async fn heal(&self, outage: &Outage, victims: &[usize]) -> Result<Duration> {
        let Self { target, cluster, observer } = *self;
        let window = outage.during.end.saturating_sub(NOTICE)..outage.during.end + AGREE_WITHIN;
        let mut nodes: Set<usize> = (0..target.plan.workload.network.nodes as usize).collect();
        for other in target.plan.outages.iter().filter(|other| !std::ptr::eq(*other, outage)) {
            if other.during.start < window.end && window.start < other.during.end {
                nodes.retain(|&node| !other.nodes.contains(&(node as u32)));
            }
        }
        target.wait_until(window.start).await;
        _ = timeout(NOTICE, observer.audit(nodes.clone())).await;
        self.announce(outage, outage.during.end, "Heal").await;
        victims.iter().try_for_each(|&node| cluster.borrow().nodes()[node].reconnect())?;
        let newest = observer.newest(|a, b, _| {
            victims.contains(&a) != victims.contains(&b) && nodes.contains(&a) && nodes.contains(&b)
        });
        Ok(observer.await_agreement(&newest, "a heal").await)
    }

    async fn announce(&self, outage: &Outage, at: Duration, what: &str) {
        self.target.wait_until(at).await;
        let names: Vec<String> = outage.nodes.iter().copied().map(Plan::node_name).collect();
        eprintln!("{:5.1} s  {what}: {}", self.target.now().as_secs_f64(), names.join(" "));
    }
}
