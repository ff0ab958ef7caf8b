//! A store whose disk has gone back says so in the directory.
//!
//! Its custodians may have lost the list of its partners too, and an idle partner would never notice
//! that its link is dead.

use base::{Map, NodeId};

use super::{Context, Overlay};
use crate::wire::meeting::Note;

/// The kind of attribute, whose value differs at each setback.
const ATTRIBUTE: u8 = 2;

#[derive(Default)]
pub struct Setbacks {
    is_announced: bool,
    /// The last one of each partner that we have heeded.
    heeded: Map<NodeId, Vec<u8>>,
}

impl Overlay {
    /// It is said once by each process, or twins would take turns for ever.
    pub fn announce_setback(&mut self, cx: &mut Context) {
        if cx.gossip.is_synced() && !std::mem::replace(&mut self.setbacks.is_announced, true) {
            cx.gossip.set_attribute(cx.now.instant, ATTRIBUTE, &self.rng.u32(..).to_le_bytes());
        }
    }

    /// Tries the link to each store that may have forgotten us, or dials it.
    pub(super) fn heed_setbacks(&mut self, cx: &Context) {
        let setback = |id: &NodeId| cx.gossip.directory().attribute(id, ATTRIBUTE);
        let linked = cx.links.all().filter_map(|it| it.contact());
        let partners = linked.chain(self.absent.all()).filter(|it| !setback(&it.id).is_empty());
        for contact in Vec::from_iter(partners) {
            let said = setback(&contact.id).to_vec();
            if self.setbacks.heeded.insert(contact.id, said.clone()) == Some(said) {
                continue;
            }
            match cx.links.to(&contact.id) {
                Some((id, _)) => self.send(id, Note::Ping),
                None => self.absent.resume(cx.now.instant, contact, false),
            }
        }
    }
}
