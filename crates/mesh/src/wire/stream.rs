//! The parts of the frames that carry live messages.
//!
//! A subscriber takes no relay's word. Each keeper signs [`Report`]s, which list what has arrived
//! there and join up end to end. So a message that is left out shows, whoever leaves it out.

use base::{Identity, Key, NodeId, Record, Signature, Stamp, TopicId, codec};
use membership::View;
use serde::{Deserialize, Serialize};

use crate::wire::cursor::{Marks, Name};

/// The most arrivals in one report.
pub const MAX_ARRIVALS: usize = 1024;
/// The most reports in a batch, and in a start.
pub const MAX_REPORTS: usize = 16;
pub const MAX_START_REPORTS: usize = 512;
/// The most messages that a position names.
pub const MAX_HAD: usize = 64;
/// The most messages of one topic that a tip names.
pub const MAX_PRINTS: usize = 32;

/// What a subscription asks its receiver to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Upstream {
    /// Between keepers: a witness, which reports its own arrivals. An `eager` one sends each at once.
    Witness { view: View, eager: bool },
    /// The root of a tree, as a keeper under this view.
    Root { view: View },
    /// A store of the topic's cell that takes part of a crowd off the keepers.
    Spreader,
    /// The first of at most this many relays.
    Relay(u8),
}

/// What a stream has had. It only spares reads and repeats, so nothing need be true.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Position {
    pub marks: Marks,
    /// It has had all that arrived anywhere by then, and of later messages these.
    pub since: Stamp,
    pub had: Vec<Print>,
}

/// A request for tips of a topic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interest {
    /// A higher one replaces a lower one.
    pub number: u64,
    /// From afar: the store that feeds its stream. It wants tips from another, and word if that dies.
    pub feeder: Option<NodeId>,
    /// It wants only what the receiver stores itself.
    pub is_direct: bool,
    /// It is for others, and not for the sender's own users.
    pub relayed: bool,
    /// It may have missed tips, and wants the last ones again.
    pub recalls: bool,
}

/// One topic's part of a tip.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Latest {
    pub topic: TopicId,
    /// That of the [`Interest`].
    pub number: u64,
    /// Oldest first. If there are [`MAX_PRINTS`], older ones may have been left out.
    /// None at all means that earlier tips may have been lost.
    pub arrivals: Vec<(Stamp, Print)>,
}

impl Latest {
    /// Of two dates for one message the later counts, so that a liar cannot make it look old.
    pub fn merge(&mut self, arrivals: &[(Stamp, Print)]) {
        for &(arrived, print) in arrivals {
            match self.arrivals.iter_mut().find(|it| it.1 == print) {
                Some(known) => known.0 = known.0.max(arrived),
                None => self.arrivals.push((arrived, print)),
            }
        }
        self.arrivals.sort_by_key(|it| it.0);
        self.arrivals.drain(..self.arrivals.len().saturating_sub(MAX_PRINTS));
    }
}

/// The start of a message's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Print([u8; 8]);

impl Print {
    pub fn of(key: Key) -> Self {
        Self(key.id.prefix().to_be_bytes())
    }

    pub(crate) fn bits(self) -> u64 {
        u64::from_be_bytes(self.0)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Item {
    /// Said once the stream is live, and again when it may have missed something.
    Started(Start),
    Batch(Batch),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Start {
    pub topic: TopicId,
    /// Nothing known is newer.
    pub through: Key,
    /// The sender's guess at the arrival clock, since the reports of a quiet topic may be weeks old.
    pub clock: Stamp,
    /// The relays between the sender and the root.
    pub depth: u8,
    /// The store that a relay takes the topic from, which a subscriber can link to itself.
    pub feeder: Option<NodeId>,
    /// Those of a read quorum, oldest first. The stream goes on from each keeper's last.
    pub reports: Vec<Report>,
    /// Messages that went by earlier, and that reports to come may list. Each has its keeper, if
    /// only one has listed it.
    pub passed: Vec<(Print, Option<Name>)>,
    /// Those of them that came after the subscriber's [`Position`], in any order.
    #[serde(default)]
    pub deliveries: Vec<Delivery>,
    /// For a subscriber with no [`Position`]: older ones, each with its arrival. If a keeper has
    /// just failed, these may be listed on its return, or copied in its place.
    #[serde(default)]
    pub earlier: Vec<(Stamp, Print)>,
}

/// New messages, with the reports that list them. From a witness, one report, or the records that
/// were asked for and no report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub topic: TopicId,
    pub reports: Vec<Report>,
    pub deliveries: Vec<Delivery>,
    /// Keepers that report no more.
    pub retired: Vec<Name>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delivery {
    pub record: Record,
    /// Names it in a receipt. `None` is free.
    pub number: Option<u64>,
}

/// A keeper's word: "after `from`, and up to `to`, just these messages of the topic arrived here."
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub keeper: Name,
    pub from: Stamp,
    pub to: Stamp,
    /// Oldest first.
    pub arrivals: Vec<(Stamp, Print)>,
    /// It has a pointer to a chapter of the topic.
    pub has_chapters: bool,
    pub signature: Signature,
}

impl Report {
    pub fn sign(
        keeper: &Identity,
        (topic, view, has_chapters): (TopicId, View, bool),
        (from, to): (Stamp, Stamp),
        arrivals: Vec<(Stamp, Print)>,
    ) -> Self {
        let (name, signature) = (keeper.id().into(), Signature([0; 64]));
        let unsigned = Self { keeper: name, from, to, arrivals, has_chapters, signature };
        Self { signature: keeper.sign(&unsigned.signed_bytes(topic, view)), ..unsigned }
    }

    pub fn is_signed_by(&self, keeper: &NodeId, topic: TopicId, view: View) -> bool {
        keeper.verify(&self.signed_bytes(topic, view), &self.signature)
    }

    /// The arrivals that are news to one who has got as far as `mark`.
    pub fn after(&self, mark: Stamp) -> impl Iterator<Item = (Stamp, Print)> {
        self.arrivals.iter().copied().filter(move |&(arrived, _)| arrived > mark)
    }

    fn signed_bytes(&self, topic: TopicId, view: View) -> Vec<u8> {
        codec::encode(&(
            b"ledgerpost 2 report",
            topic,
            view,
            self.from,
            self.to,
            self.has_chapters,
            &self.arrivals,
        ))
    }
}

impl Item {
    pub fn deliveries(&self) -> &[Delivery] {
        let (Self::Started(Start { deliveries, .. }) | Self::Batch(Batch { deliveries, .. })) =
            self;
        deliveries
    }

    pub fn topic(&self) -> TopicId {
        match self {
            Self::Started(Start { topic, .. }) | Self::Batch(Batch { topic, .. }) => *topic,
        }
    }
}

impl Batch {
    /// A keeper's own, for which nobody pays.
    pub fn free(
        topic: TopicId,
        report: Option<Report>,
        records: impl IntoIterator<Item = Record>,
    ) -> Self {
        let deliveries = records.into_iter().map(|record| Delivery { record, number: None });
        let reports = report.into_iter().collect();
        Self { topic, reports, deliveries: deliveries.collect(), retired: Vec::new() }
    }
}
