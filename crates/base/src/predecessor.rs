//! What a record's envelope says of its sender's earlier messages in the topic. Nobody has signed it.
//!
//! It has the shape of a [`Key`], since release 0.4.0 takes no other. A time before 1979 is no time but a
//! [`Standing`]: twice its microseconds, and one more if it is open. That release takes such a key for one
//! from before its stream, and does not wait for it.

use std::time::Duration;

use crate::{Key, MessageId, Stamp};

const FIRST_TIME: u64 = 1 << 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Predecessor {
    /// Whoever has given this message has given all earlier ones. `None` if the origin knows of no such one.
    pub id: Option<MessageId>,
    pub standing: Standing,
}

/// How the sender's earlier publishes stood when this one left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// All were answered, and none was acknowledged within so long.
    Answered(Duration),
    /// Some were under way. The first of those was stamped so much earlier.
    Open(Duration),
}

impl Standing {
    /// Some were under way, and nothing tells which. This is the longest span that fits.
    pub const UNTOLD: Self = Self::Open(Duration::from_micros(FIRST_TIME / 2 - 1));
}

impl From<Key> for Predecessor {
    fn from(Key { sent_at: Stamp(time), id }: Key) -> Self {
        let span = Duration::from_micros(time / 2);
        let standing = match time {
            FIRST_TIME.. => Standing::Answered(Duration::ZERO),
            _ if time % 2 == 0 => Standing::Answered(span),
            _ => Standing::Open(span),
        };
        Self { id: Some(id).filter(|it| *it != Key::MIN.id), standing }
    }
}

impl From<Predecessor> for Key {
    fn from(Predecessor { id, standing }: Predecessor) -> Self {
        let (Standing::Answered(span) | Standing::Open(span)) = standing;
        let micros = span.as_micros().min((FIRST_TIME / 2 - 1).into()) as u64;
        let sent_at = Stamp(2 * micros + u64::from(matches!(standing, Standing::Open(_))));
        Self { sent_at, id: id.unwrap_or(Key::MIN.id) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_predecessor_fits_a_key_and_a_messages_own_key_names_it_as_just_answered() {
        let (id, span) = (MessageId([1; 16]), Duration::from_micros(1_234_567));
        for standing in [Standing::Answered(span), Standing::Open(span)] {
            for named in [Some(id), None].map(|id| Predecessor { id, standing }) {
                assert_eq!(Predecessor::from(Key::from(named)), named);
            }
        }
        let longest = Key::from(Predecessor { id: None, standing: Standing::Open(Duration::MAX) });
        assert_eq!(Predecessor::from(longest).standing, Standing::UNTOLD);
        let own = Predecessor::from(Key { sent_at: Stamp(1_800_000_000_000_001), id });
        assert_eq!(own, Predecessor { id: Some(id), standing: Standing::Answered(Duration::ZERO) });
    }
}
