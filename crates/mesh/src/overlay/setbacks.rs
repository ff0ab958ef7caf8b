//! A store whose disk has gone back says so in the directory.
//!
//! Its custodians may have lost the list of its partners too, and an idle partner would never notice
//! that its link is dead. A relay cannot say so. But it can forget a partner only if all its custodians have gone back too.

use base::{Map, NodeId};
use membership::Directory;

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

    /// Tries the link to each partner that may have forgotten us, or dials it.
    pub(super) fn heed_setbacks(&mut self, cx: &Context) {
        let linked = cx.links.all().filter_map(|it| it.contact());
        let partners = linked.chain(self.absent.all());
        let set_back =
            partners.filter_map(|it| Some((it, setback(cx.gossip.directory(), &it.id)?)));
        for (contact, said) in Vec::from_iter(set_back) {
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

/// What a store has said of its last setback. For a relay it is what its custodians have said, if all have had one.
fn setback(directory: &Directory, id: &NodeId) -> Option<Vec<u8>> {
    let said = |id| Some(directory.attribute(id, ATTRIBUTE)).filter(|it| !it.is_empty());
    if directory.live_store(id).is_some() {
        return said(id).map(Vec::from);
    }
    let custodians = &directory.group(directory.position_of(id)).keepers;
    Some(custodians.iter().map(said).collect::<Option<Vec<_>>>()?.concat())
        .filter(|it| !it.is_empty())
}
