//! What a record's envelope says of its sender's earlier messages in the topic. Nobody has signed it.
//!
//! It has the shape of a [`Key`], since release 0.4.0 takes no other. A time before 1979 is no time but a
//! [`Standing`]: twice its microseconds, and one more if it is open. An open one has the wait in its top bits.
//! That release takes such a key for one from before its stream, and does not wait for it.

use std::num::NonZeroU64;
use std::time::Duration;

use crate::{Key, MessageId, Stamp};

const FIRST_TIME: u64 = 1 << 48;
/// An open span has so many bits, and the wait has the rest.
const SPAN_BITS: u32 = 40;
const LONGEST_SPAN: u64 = (1 << SPAN_BITS) - 1;
const WAIT_STEP: Duration = Duration::from_micros(1 << 16);
const MOST_STEPS: u8 = 127;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Predecessor {
    /// Its [name](Self::name). Whoever has given that message has given all earlier ones. `None` if the origin
    /// knows of no such one.
    pub id: Option<NonZeroU64>,
    pub standing: Standing,
    /// An earlier message has named one that then failed. This is the exclusive or of its own name and
    /// that of the one which it follows instead, if any.
    pub amendment: Option<NonZeroU64>,
    waited_steps: u8,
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
    pub const UNTOLD: Self = Self::Open(Duration::from_micros(LONGEST_SPAN));
}

impl Predecessor {
    pub fn new(id: Option<MessageId>, standing: Standing) -> Self {
        Self { id: id.map(Self::name), standing, amendment: None, waited_steps: 0 }
    }

    /// What stands for the message with this `id`. A prefix would stand for the keys beside it too.
    pub fn name(id: MessageId) -> NonZeroU64 {
        let sum = id.prefix().wrapping_add(u128::from_be_bytes(id.0) as u64);
        NonZeroU64::new(sum).unwrap_or(NonZeroU64::MIN)
    }

    /// Each that was under way had been so for at least this long.
    pub fn waited(&self) -> Duration {
        WAIT_STEP * self.waited_steps.into()
    }

    pub fn after_waiting(mut self, time: Duration) -> Self {
        if matches!(self.standing, Standing::Open(_)) {
            self.waited_steps = (time.div_duration_f64(WAIT_STEP) as u8).min(MOST_STEPS);
        }
        self
    }
}

impl From<Key> for Predecessor {
    fn from(Key { sent_at: Stamp(time), id }: Key) -> Self {
        let (standing, waited_steps) = match (time, time / 2) {
            (FIRST_TIME.., _) => return Self::new(Some(id), Standing::Answered(Duration::ZERO)),
            (_, ago) if time % 2 == 0 => (Standing::Answered(Duration::from_micros(ago)), 0),
            (_, both) => {
                (Standing::Open(Duration::from_micros(both & LONGEST_SPAN)), both >> SPAN_BITS)
            }
        };
        let amendment = NonZeroU64::new(u128::from_be_bytes(id.0) as u64);
        Self {
            id: NonZeroU64::new(id.prefix()),
            standing,
            amendment,
            waited_steps: waited_steps as u8,
        }
    }
}

impl From<Predecessor> for Key {
    fn from(Predecessor { id, standing, amendment, waited_steps }: Predecessor) -> Self {
        let micros = |span: Duration, most: u64| span.as_micros().min(most.into()) as u64;
        let sent_at = Stamp(match standing {
            Standing::Answered(ago) => 2 * micros(ago, FIRST_TIME / 2 - 1),
            Standing::Open(span) => {
                2 * (u64::from(waited_steps) << SPAN_BITS | micros(span, LONGEST_SPAN)) + 1
            }
        });
        let [high, low] = [id, amendment].map(|it| u128::from(it.map_or(0, NonZeroU64::get)));
        Self { sent_at, id: MessageId((high << 64 | low).to_be_bytes()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_predecessor_fits_a_key_and_a_messages_own_key_names_it_as_just_answered() {
        let (id, span) = (MessageId([1; 16]), Duration::from_micros(1_234_567));
        for standing in [Standing::Answered(span), Standing::Open(span), Standing::UNTOLD] {
            for mut named in [Some(id), None].map(|id| Predecessor::new(id, standing)) {
                assert_eq!(Predecessor::from(Key::from(named)), named);
                named.amendment = Some(NonZeroU64::MAX);
                for named in [span, Duration::MAX].map(|it| named.after_waiting(it)) {
                    assert_eq!(Predecessor::from(Key::from(named)), named);
                }
                assert!(named.after_waiting(span).waited() <= span);
            }
        }
        let longest = Key::from(Predecessor::new(None, Standing::Open(Duration::MAX)));
        assert_eq!(Predecessor::from(longest).standing, Standing::UNTOLD);
        let own = Predecessor::from(Key { sent_at: Stamp(1_800_000_000_000_001), id });
        assert_eq!(own, Predecessor::new(Some(id), Standing::Answered(Duration::ZERO)));
    }
}
