//! Direct links to the stores in other cells that feed this node's streams.

use std::time::Duration;

use base::{Instant, Map, NodeId};
use membership::Directory;

use super::dialer::Dial;
use crate::link::Links;
use crate::machine::LinkId;
use crate::wire::meeting::Contact;

const MAX_DIALED: usize = 64;
/// A wish that has brought no link by then lapses, and one that failed is not tried again sooner.
const PATIENCE: Duration = Duration::from_secs(30);
const UNUSED: Duration = Duration::from_secs(10 * 60);
/// One that has been idle this long gives way to a new wish.
const IDLE: Duration = Duration::from_secs(60);

struct Wish {
    made: Instant,
    dialed: bool,
}

#[derive(Default)]
pub struct Shortcuts {
    wishes: Map<NodeId, Wish>,
    /// A wish was turned down for want of room, since the last sweep.
    crowded: bool,
}

impl Shortcuts {
    /// Returns whether there is somebody new to dial.
    pub fn want(&mut self, now: Instant, links: &Links, store: NodeId) -> bool {
        if let Some(wish) = self.wishes.get_mut(&store) {
            if links.feed_to(&store).is_some() {
                wish.made = now;
            }
            return false;
        }
        if links.feed_to(&store).is_some() || links.keepers().contains(&store) {
            return false;
        }
        let room = self.wishes.len() < MAX_DIALED;
        self.crowded |= !room;
        room && self.wishes.insert(store, Wish { made: now, dialed: false }).is_none()
    }

    pub fn wants(&self, store: &NodeId) -> bool {
        self.wishes.contains_key(store)
    }

    pub fn dials<'a>(&'a self, directory: &'a Directory) -> impl Iterator<Item = Dial> {
        let stores = self
            .wishes
            .iter()
            .filter(|it| !it.1.dialed)
            .filter_map(|it| directory.live_store(it.0));
        stores.map(|store| Dial::to(Contact { id: store.id, address: store.address }))
    }

    pub fn on_dialed(&mut self, store: &NodeId) {
        self.wishes.get_mut(store).into_iter().for_each(|wish| wish.dialed = true);
    }

    /// Drops the wishes that have lapsed, and returns the links to close.
    pub fn sweep(&mut self, now: Instant, links: &Links) -> Vec<LinkId> {
        let (mut unused, mut room_for) =
            (Vec::new(), 4 * usize::from(std::mem::take(&mut self.crowded)));
        self.wishes.retain(|store, wish| {
            let Some((id, link)) = links.to(store).filter(|it| it.1.is_shortcut()) else {
                return now - wish.made < PATIENCE;
            };
            let idle = now - wish.made.max(link.last_heard);
            let goes = idle > UNUSED || idle > IDLE && room_for > 0;
            room_for = room_for.saturating_sub(goes.into());
            unused.extend(goes.then_some(id));
            !goes
        });
        unused
    }
}
