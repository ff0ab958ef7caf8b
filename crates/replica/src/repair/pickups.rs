//! Single messages that fellows' audits have found short of copies.

use std::collections::BTreeMap;

use base::NodeId;
use store::Entry;

use crate::context::Context;
use crate::memory::Epoch;
use crate::merge::{Memo, Merge};

/// Under way from one fellow at once.
const MAX_EACH: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct Pickups(BTreeMap<(NodeId, Entry), Merge>);

impl Pickups {
    pub fn add(&mut self, cx: &Context, epoch: Epoch, holder: NodeId, entry: Entry) {
        if self.0.keys().filter(|(id, _)| *id == holder).count() < MAX_EACH {
            let merge = || Merge::of_entries(cx, epoch, [(entry, holder)].into());
            self.0.entry((holder, entry)).or_insert_with(merge);
        }
    }

    pub fn merges(&mut self) -> impl Iterator<Item = &mut Merge> {
        self.0.values_mut()
    }

    pub fn advance(&mut self, cx: &mut Context) {
        self.0.retain(|_, merge| {
            merge.advance(cx, &Memo::default());
            !merge.is_over()
        });
    }
}
