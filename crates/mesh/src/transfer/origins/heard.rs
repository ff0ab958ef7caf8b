//! What each link has said of the origins whose work it passes on.

use base::{Lineage, Map, NodeId};
use membership::Credential;

use crate::machine::LinkId;

/// Any member can sign credentials for as many keys as it likes.
const MAX_ENTRIES: usize = 1 << 17;

struct Entry {
    lineage: Lineage,
    /// Kept only if we pass the work on in turn.
    credential: Option<Box<Credential>>,
    /// It has been said since the table last faded.
    fresh: bool,
}

#[derive(Default)]
pub struct Heard {
    links: Map<LinkId, Map<NodeId, Entry>>,
    count: usize,
}

impl Heard {
    pub fn operator(&self, link: LinkId, origin: &NodeId) -> Option<Lineage> {
        Some(self.links.get(&link)?.get(origin)?.lineage)
    }

    pub fn credential(&self, link: LinkId, origin: &NodeId) -> Option<&Credential> {
        self.links.get(&link)?.get(origin)?.credential.as_deref()
    }

    pub fn insert(
        &mut self,
        link: LinkId,
        origin: NodeId,
        lineage: Lineage,
        credential: Option<Box<Credential>>,
    ) {
        if self.count >= MAX_ENTRIES {
            self.make_room();
        }
        let entries = self.links.entry(link).or_default();
        let old = entries.swap_remove(&origin);
        self.count += usize::from(old.is_none());
        let credential =
            credential.or(old.filter(|it| it.lineage == lineage).and_then(|it| it.credential));
        entries.insert(origin, Entry { lineage, credential, fresh: true });
    }

    pub fn forget(&mut self, link: LinkId) {
        self.count -= self.links.swap_remove(&link).map_or(0, |entries| entries.len());
    }

    /// Drops what has not been said again since the last call.
    pub fn fade(&mut self) {
        for entries in self.links.values_mut() {
            entries.retain(|_, it| std::mem::take(&mut it.fresh));
            entries.shrink_to_fit();
        }
        self.links.retain(|_, entries| !entries.is_empty());
        self.count = self.links.values().map(Map::len).sum();
    }

    /// The fullest link loses its largest family. Made-up origins thus push out only each other, even
    /// if they come through an honest relay.
    fn make_room(&mut self) {
        let Some(entries) = self.links.values_mut().max_by_key(|it| it.len()) else { return };
        let mut families = Map::<_, usize>::default();
        entries.values().for_each(|it| *families.entry(it.lineage.family).or_default() += 1);
        let Some((largest, count)) = families.into_iter().max_by_key(|it| it.1) else { return };
        entries.retain(|_, it| it.lineage.family != largest);
        entries.shrink_to_fit();
        self.count -= count;
    }
}

#[cfg(test)]
mod tests {
    use base::OperatorId;

    use super::*;

    #[test]
    fn made_up_origins_push_out_no_other_by_whichever_link_they_come() {
        let lineage =
            |byte| Lineage { operator: OperatorId([byte; 32]), family: OperatorId([byte; 32]) };
        let (honest, origin) = (LinkId(1), NodeId([9; 32]));
        for link in [honest, LinkId(2)] {
            let mut heard = Heard::default();
            heard.insert(honest, origin, lineage(1), None);
            for number in 0..3 * MAX_ENTRIES as u64 {
                let mut made_up = NodeId([0; 32]);
                made_up.0[..8].copy_from_slice(&number.to_be_bytes());
                heard.insert(link, made_up, lineage(2), None);
            }
            assert!(heard.links.values().map(Map::len).sum::<usize>() <= MAX_ENTRIES);
            for expected in [Some(lineage(1)), Some(lineage(1)), None] {
                assert_eq!(heard.operator(honest, &origin), expected);
                heard.fade();
            }
        }
    }
}
