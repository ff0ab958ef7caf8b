//! A [repeat](crate::Reply::Again) is told by how many messages lie between. Holding changes that.

use std::collections::BTreeMap;

use base::{Map, MessageId};

use super::held::Number;

/// An older repeat may reach one who has joined at about its first try twice, or not at all.
const MAX_STRETCHES: usize = 1024;

#[derive(Default)]
pub struct Numbering {
    /// How many have come from below, and how many have gone up.
    pub came: Number,
    gone: Number,
    /// The number under which the last that went had come.
    last: Number,
    /// Both numbers of each that went, but for those that came right after the one that went before.
    stretches: BTreeMap<Number, Number>,
    /// Those up to this number came in pages. The parts below count the repeats that they left out of those.
    pub paged: Number,
    /// So those that went as events are remembered by id.
    overdue: Map<MessageId, Number>,
}

impl Numbering {
    pub fn on_come(&mut self) -> Number {
        self.came += 1;
        self.came
    }

    pub fn on_gone(&mut self, number: Number) {
        self.gone += 1;
        if std::mem::replace(&mut self.last, number) + 1 != number {
            self.stretches.insert(number, self.gone);
        }
        if self.stretches.len() > MAX_STRETCHES {
            self.stretches.pop_first();
        }
    }

    /// The last that has gone did so as an event.
    pub fn on_event(&mut self, id: MessageId) {
        self.overdue.extend((self.last <= self.paged).then_some((id, self.gone)));
    }

    /// How many have gone after a message that has come again, when `since` others have come after it.
    pub fn gone_since(&mut self, id: MessageId, since: u32) -> u32 {
        if let Some(went) = self.overdue.swap_remove(&id) {
            return (self.gone - went) as u32;
        }
        let number = self.came.saturating_sub(since.into());
        let (came, went) = self.stretches.range(..=number).next_back().unwrap_or((&0, &0));
        self.gone.saturating_sub(went + (number - came)) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: MessageId = MessageId([1; 16]);

    #[test]
    fn a_repeat_counts_what_has_gone_since_its_first_went() {
        let mut numbering = Numbering { came: 8, ..Numbering::default() };
        // The seventh is still held.
        let order = [1, 4, 5, 2, 3, 6, 8];
        order.into_iter().for_each(|it| numbering.on_gone(it));
        let since = order.map(|it| numbering.gone_since(ID, 8 - it as u32));
        assert_eq!(since, [6, 5, 4, 3, 2, 1, 0]);
    }

    #[test]
    fn repeats_that_a_page_left_out_do_not_count_for_a_message_that_was_held_past_it() {
        let mut numbering = Numbering { came: 4, paged: 3, ..Numbering::default() };
        [1, 2, 3].into_iter().for_each(|it| numbering.on_gone(it));
        numbering.on_event(ID);
        numbering.on_gone(4);
        assert_eq!(numbering.gone_since(ID, 3), 1);
    }
}
