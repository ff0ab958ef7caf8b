//! Has spare cores open the records of pages, once those are many.
//!
//! Decrypting them and checking their signatures is over half of what a full page costs its reader.
//! Handing that over costs two wake-ups, so a node with few pages keeps it. See journal/pages-on-spare-cores.md.

use base::{Bucket, Instant, Map, NodeId, Rate, Record};

use super::paging::Paging;
use crate::machine::Sealed;
use crate::slots::Slots;
use crate::wire::frame::{Finding, Found};

/// The records that the core opens itself, at about a twentieth of its time.
const OWN_SHARE: Rate = Rate::new(5000.0, 500.0);
/// Fewer are not worth the wake-ups.
const LEAST: usize = 8;
/// The rounds that may wait for each spare core. Past that, the core helps.
const QUEUE: usize = 32;

type Round = (Box<Paging>, Vec<(NodeId, Finding)>);

#[derive(Default)]
pub struct Openings {
    pub spare_cores: usize,
    own_share: Bucket,
    pub waiting: Slots<Round>,
}

impl Openings {
    /// Gives the round back if the core is to open its records.
    pub fn hand_over(&mut self, now: Instant, round: Round) -> Result<Sealed, Round> {
        let (paging, findings) = &round;
        // A stream's page must not fall behind what its feeds give meanwhile.
        if self.waiting.len() >= QUEUE * self.spare_cores || paging.reader.stream().is_some() {
            return Err(round);
        }
        let mut records = Map::<_, &Record>::default();
        for (_, finding) in findings {
            match &finding.found {
                Found::Page { records: all, .. } => {
                    records.extend(all.iter().map(|it| (it.key(), it)))
                }
                Found::Fetched(all) => records.extend(all.iter().map(|(it, _)| (it.key(), it))),
                Found::Load(_) => {}
            }
        }
        if records.len() < LEAST || self.own_share.take(now, OWN_SHARE, records.len() as f64) {
            return Err(round);
        }
        let (topic, records) = (paging.topic.clone(), records.into_values().cloned().collect());
        Ok(Sealed { ticket: self.waiting.push(round), topic, records })
    }
}
