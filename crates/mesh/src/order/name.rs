//! Short names for senders and their messages.

use base::{Message, Predecessor};

/// An origin and a name there. Only an origin can make another that is the same, and only for its own.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Sender(u64, u64);

/// A message as one of its sender's.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name(u64);

impl Sender {
    pub fn of(message: &Message) -> Self {
        let mix = |sum: u64, byte| (sum ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3);
        Self(message.origin.prefix(), message.sender.bytes().fold(1, mix))
    }

    /// Of its message that envelopes call `short`.
    pub fn name(self, short: u64) -> Name {
        Name(self.0 ^ self.1 ^ short)
    }
}

impl Name {
    pub fn of(message: &Message) -> Self {
        Sender::of(message).name(Predecessor::name(message.key.id).get())
    }

    /// That of the predecessor which it names.
    pub fn before(message: &Message) -> Option<Self> {
        Some(Sender::of(message).name(message.predecessor?.id?.get()))
    }
}
