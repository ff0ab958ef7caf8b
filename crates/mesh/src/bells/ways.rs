//! The way to a node, by its id alone.
//!
//! All nodes of a cell are linked to its stores, which include each one's *custodians*: the keepers of its
//! own position. So any node is three hops away: an entry, a store, and the node. That holds behind NAT
//! and after a change of address. Through one of the node's own entries it is two.

use base::NodeId;

use super::Context;
use crate::link::Link;
use crate::machine::LinkId;
use crate::wire::bell::Watcher;
use crate::wire::frame::ShortId;

/// This node's entries in the cell of `position`.
pub fn entries(cx: &Context, position: u64) -> [ShortId; 2] {
    let cell = cx.links.cell().at(position);
    let far = cx.links.seated_in(cell).filter(|_| !cx.links.is_beside(position));
    let mut usable: Vec<_> = far.filter(|&(id, link)| relays(cx, id, link)).collect();
    // The links that we dialed are those that we mend.
    usable.sort_by_key(|it| !it.1.dialed);
    [0, 1].map(|at| usable.get(at).map_or(Watcher::NO_ENTRY, |it| (&it.1.peer).into()))
}

/// The first hop of a parcel that has had so many `tries`. Any relay may drop it, so every other try
/// is by chance, and some of those go through any neighbour at all.
pub fn first(
    cx: &Context,
    rng: &mut fastrand::Rng,
    to: &NodeId,
    via: &[ShortId],
    tries: u32,
) -> Option<LinkId> {
    let entries = via.iter().filter_map(|entry| relay(cx, *entry));
    let short: Vec<_> = direct(cx, to).into_iter().chain(entries).collect();
    let in_turn = short.get(tries as usize / 2 % short.len().max(1)).copied();
    let is_sound = |link: &LinkId| !cx.transfer.is_stalled(*link);
    let chosen = match tries % 4 {
        0 | 2 => in_turn.filter(is_sound),
        1 => None,
        _ => {
            let all =
                cx.links.iter().filter(|&(id, link)| link.peer != *to && relays(cx, id, link));
            rng.choice(all.map(|it| it.0).collect::<Vec<_>>())
        }
    };
    chosen.or_else(|| by_position(cx, rng, to, None)).or(in_turn)
}

/// The next hop of a parcel that has come over `from`.
pub fn onward(cx: &Context, rng: &mut fastrand::Rng, to: &NodeId, from: LinkId) -> Option<LinkId> {
    // If a store of its cell has no link to the node, that is most likely down.
    let (me, position) = (cx.identity.id(), cx.directory.position_of(to));
    let is_near = cx.directory.live_store(&me).is_some() && cx.links.is_beside(position)
        || cx.directory.group(position).keepers.contains(&me);
    direct(cx, to).or_else(|| (!is_near).then(|| by_position(cx, rng, to, Some(from)))?)
}

fn by_position(
    cx: &Context,
    rng: &mut fastrand::Rng,
    to: &NodeId,
    avoid: Option<LinkId>,
) -> Option<LinkId> {
    let position = cx.directory.position_of(to);
    let is_new = |id: LinkId| Some(id) != avoid && cx.links[id].peer != *to;
    // Its custodians are surely in its cell, whatever its grid. But they are few, and may all drop it.
    let is_wide = cx.links.is_beside(position) && rng.bool();
    let stores = cx.directory.group(position).keepers.iter().filter(|_| !is_wide);
    let stores = stores.chain(cx.links.keepers().iter().take_while(|_| is_wide));
    let near = stores.filter_map(|it| relay(cx, it.into()));
    rng.choice(near.filter(|&id| is_new(id)).collect::<Vec<_>>()).or_else(|| {
        let weigh = |id, link: &Link| (is_new(id) && relays(cx, id, link)).then(|| rng.f32() / 2.0);
        Some(cx.links.next_hop(position, 2, weigh)?.0)
    })
}

/// A link of any role will do for the last hop.
fn direct(cx: &Context, to: &NodeId) -> Option<LinkId> {
    cx.links.to(to).filter(|it| carries(cx, it.1)).map(|it| it.0)
}

fn relay(cx: &Context, peer: ShortId) -> Option<LinkId> {
    cx.links.to(peer).filter(|&(id, link)| relays(cx, id, link)).map(|it| it.0)
}

fn relays(cx: &Context, id: LinkId, link: &Link) -> bool {
    link.member
        && link.is_ready()
        && carries(cx, link)
        && cx.ledger.trusted(link.account)
        && !cx.transfer.is_stalled(id)
}

fn carries(cx: &Context, link: &Link) -> bool {
    !cx.links.is_spared(link)
}
