//! How the rest of the network treats this node, going by what its users were told.

use std::time::Duration;

use base::{Instant, Refusal};
use serde::{Deserialize, Serialize};

use crate::Limited;
use crate::allowance::NOTICE;

/// A node that is throttled is also served in between, so only a success after this long ends that.
pub(crate) const SERVED_AGAIN: Duration = Duration::from_secs(10);
/// With no request since, a refusal says nothing after this long.
const STALE: Duration = Duration::from_secs(3600);

/// Each can be refused while the others are served.
#[derive(Clone, Copy, Debug)]
pub enum Service {
    Publishing,
    History,
    Streams,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnStanding {
    pub state: Limited,
    pub reason: String,
    pub remedy: String,
}

impl Default for OwnStanding {
    fn default() -> Self {
        let reason = "No request of this node is being refused for taking too much.".into();
        Self { state: Limited::Ok, reason, remedy: "None is needed.".into() }
    }
}

#[derive(Default)]
pub(crate) struct Treatment {
    /// By service: its last refusal for debt,
    refused: [Option<(Service, Refusal, Instant)>; 3],
    /// and until when its users are on notice. That is open while they are served.
    notice: [Instant; 3],
}

impl Treatment {
    /// While other keepers stand in for one, its notice reaches no user. So the notice counts from
    /// the first refusal that does, and a `refusal` within it becomes a throttle.
    pub fn observe(&mut self, now: Instant, service: Service, refusal: Option<&mut Refusal>) {
        let (last, notice) =
            (&mut self.refused[service as usize], &mut self.notice[service as usize]);
        match refusal {
            Some(refusal) if refusal.is_for_debt() => {
                if refusal.is_for_allowance() && !matches!(service, Service::Streams) {
                    *notice = (*notice).min(now + NOTICE);
                    if now < *notice {
                        *refusal = Refusal::NearAllowance;
                    }
                }
                *last = Some((service, *refusal, now))
            }
            Some(_) => {}
            None => {
                last.take_if(|it| now - it.2 > SERVED_AGAIN);
                if last.is_none() {
                    *notice = Instant::MAX;
                }
            }
        }
    }

    pub fn standing(&self, now: Instant) -> OwnStanding {
        let recent = self.refused.iter().flatten().filter(|it| now - it.2 < STALE);
        let Some(&(service, refusal, _)) = recent.max_by_key(|it| Limited::from(it.1)) else {
            return OwnStanding::default();
        };
        let what = match service {
            Service::Publishing => "publishes",
            Service::History => "reads of history",
            Service::Streams => "subscriptions",
        };
        let (why, remedy) = match refusal.is_for_allowance() {
            true => (
                "its operator has used its allowance of their disk or traffic",
                "Run a store, or more stores, under the same invitation; or use less, until earlier \
                 use expires.",
            ),
            false => (
                "it has not signed for, or worked off, what it owes them",
                "Let it sign and serve: check its disk and its links. Neighbours that forgive \
                 nothing must be repaid in work. If over four nodes were joined from copies of one \
                 invitation, join each again with an --index of its own.",
            ),
        };
        let reason = format!("Other nodes refuse this node's {what}, because {why}.");
        OwnStanding { state: refusal.into(), reason, remedy: remedy.into() }
    }
}
