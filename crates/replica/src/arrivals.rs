//! What keepers tell and save of the times at which their copies arrived. See [`settling`](crate::settling).

use std::time::Duration;

use base::Stamp;
use serde::{Deserialize, Serialize};
use store::Entry;

/// Three arrivals must lie this close. A copy that is dated back lies further after any of them, and a
/// reader looks back further still.
pub(crate) const CLOSE: Duration = Duration::from_secs(10);

/// What a keeper says of its own copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shown {
    /// Its latest arrival, or the one that it was dated back by.
    pub arrived: Stamp,
    pub is_settled: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Word {
    /// It has not said, or is not ready to.
    #[default]
    Unknown,
    Lacks,
    Holds(Shown),
    /// It holds it unsettled, with an arrival in this time.
    Within(Stretch),
}

/// Two times and all between, in few bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stretch {
    pub first: Stamp,
    micros: u64,
}

impl Stretch {
    pub fn at(first: Stamp) -> Self {
        Self { first, micros: 0 }
    }

    pub fn of(times: impl Iterator<Item = Stamp> + Clone) -> Self {
        let first = times.clone().min().unwrap_or_default();
        Self { first, micros: times.max().unwrap_or_default().0 - first.0 }
    }

    pub fn last(self) -> Stamp {
        Stamp(self.first.0.saturating_add(self.micros))
    }
}

impl Word {
    pub fn shown(&self) -> Option<Shown> {
        if let Self::Holds(shown) = self { Some(*shown) } else { None }
    }

    pub fn arrived(&self) -> Option<Stretch> {
        match self {
            Self::Unknown | Self::Lacks => None,
            Self::Holds(shown) => Some(Stretch::at(shown.arrived)),
            Self::Within(stretch) => Some(*stretch),
        }
    }
}

/// The most of these `arrivals` that are surely close to one another, and to `own` if that is given.
pub(crate) fn most_close(
    arrivals: impl Iterator<Item = Stretch> + Clone,
    own: Option<Stamp>,
) -> usize {
    let fits = |start: Stamp, it: Stretch| it.first >= start && it.last() <= start + CLOSE;
    let starts = arrivals.clone().map(|it| it.first);
    let starts = starts.filter(|start| own.is_none_or(|own| fits(*start, Stretch::at(own))));
    starts.map(|start| arrivals.clone().filter(|it| fits(start, *it)).count()).max().unwrap_or(0)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Named {
    pub entry: Entry,
    pub arrived: Stamp,
    /// The sender took it in a home's place.
    pub is_stray: bool,
}

/// All the copies, not yet shown to a fellow, that were sent in some time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Run {
    pub sent: Stretch,
    pub arrived: Stretch,
    pub digest: [u8; 16],
}

/// Copies up to `until` are settled, but for the exceptions.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Watermark {
    pub until: Stamp,
    pub exceptions: Vec<(Entry, Stamp)>,
}

impl Watermark {
    /// For a log from a release that settled nothing.
    pub const ALL: Self = Self { until: Stamp::MAX, exceptions: Vec::new() };

    /// Whether it shows that the log has had a later `arrival`.
    pub fn is_past(&self, arrival: Stamp) -> bool {
        self.until > arrival && self.until != Self::ALL.until
    }
}

impl Default for Watermark {
    fn default() -> Self {
        Self { until: Stamp(0), exceptions: Vec::new() }
    }
}
