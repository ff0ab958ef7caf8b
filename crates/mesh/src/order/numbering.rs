//! A [repeat](crate::Reply::Again) is told by how many messages lie between. Holding changes that.

use std::collections::BTreeMap;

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

    /// How many have gone after the one that `since` others have come after.
    pub fn gone_since(&self, since: u32) -> u32 {
        let number = self.came.saturating_sub(since.into());
        let (came, went) = self.stretches.range(..=number).next_back().unwrap_or((&0, &0));
        self.gone.saturating_sub(went + (number - came)) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeat_counts_what_has_gone_since_its_first_went() {
        let mut numbering = Numbering { came: 8, ..Numbering::default() };
        // The seventh is still held.
        let order = [1, 4, 5, 2, 3, 6, 8];
        order.into_iter().for_each(|it| numbering.on_gone(it));
        assert_eq!(order.map(|it| numbering.gone_since(8 - it as u32)), [6, 5, 4, 3, 2, 1, 0]);
    }
}
