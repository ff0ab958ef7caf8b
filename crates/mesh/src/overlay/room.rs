//! How many links of each kind a node holds, and which guest gives way.
//!
//! Each kind has places of its own, so no flood of one can displace another.

use std::cmp::Reverse;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use base::{Instant, Map, NodeId, Set};
use membership::Credential;

use super::{Context, entries};
use crate::link::{Link, Links, Role};
use crate::machine::LinkId;
use crate::wire::grid::Cell;

/// A store at the edge of a cell has about 1,250 in a network of 40,000 nodes.
const MAX_CLIENTS: usize = 4096;
/// Entries beyond those that a node wants: so many for each cell, and so many more. A small cell
/// has more callers for each of its nodes than a large one.
const SPARE_ENTRIES: (usize, usize) = (4, 32);
const MAX_SHORTCUTS: usize = 2048;
const MAX_VISITORS: usize = 64;
const MAX_STRANGERS: usize = 32;
/// The strangers of one machine that keep their places against another that has some. Against one
/// that has none, only the last does.
const MAX_OF_A_SITE: usize = MAX_STRANGERS / 4;
/// Keys that are taken for members on one serial: a node, its successor, and copies made by mistake.
pub const MAX_ON_SERIAL: usize = 4;
/// A guest keeps its link against other guests at least this long, and a busy visitor longer.
const MIN_STAY: Duration = Duration::from_secs(1);
const BUSY_STAY: Duration = Duration::from_secs(10);
/// How long a stranger has the place that goes round.
const TURN: Duration = Duration::from_secs(30);
/// An idle link between nodes that are no neighbours is closed by its dialer, or else by its host.
const VISIT: Duration = Duration::from_secs(3);
const HOSTED_VISIT: Duration = Duration::from_secs(30);

pub enum Room {
    Free,
    /// If this link is closed.
    InPlaceOf(LinkId),
    None,
}

/// The machine at `address`, as far as can be told. With IPv6, one has a whole /64.
pub fn site(address: SocketAddr) -> u128 {
    match address.ip().to_canonical() {
        IpAddr::V4(ip) => ip.to_ipv6_mapped().to_bits(),
        IpAddr::V6(ip) => ip.to_bits() >> 64 << 64,
    }
}

fn is_visitor(link: &Link) -> bool {
    link.member && (link.role == Role::Visitor || link.welcomed == Some(false))
}

/// Whether the holder of `credential` may be a member here. Any number of keys can be signed for a
/// serial, and would take every place.
pub fn has_serial_for(cx: &Context, credential: &Credential) -> bool {
    let seat = credential.pedigree().seat();
    let linked = cx.links.all().filter_map(|it| it.pedigree.as_ref());
    linked.filter(|it| it.seat() == seat).count() < MAX_ON_SERIAL
}

/// The role for a member in `seat`, whose place gives it `role`.
pub fn granted(cx: &Context, role: Role, seat: Cell) -> Role {
    let most = match role {
        Role::Keeper | Role::Visitor => return role,
        Role::Client => MAX_CLIENTS,
        Role::Shortcut => MAX_SHORTCUTS,
        Role::Entry if entries::count(cx, seat) < entries::PER_CELL => MAX_CLIENTS,
        Role::Entry => SPARE_ENTRIES.0 * seat.count() as usize + SPARE_ENTRIES.1,
    };
    let held = || cx.links.all().filter(|it| it.member && it.role == role).count();
    if cx.links.len() < most || held() < most { role } else { Role::Visitor }
}

/// A place for a visiting member, or else for a stranger. One that is `needed` has a checkpoint to
/// settle or a copy to make, and does not wait for another's stay to end.
pub fn for_guest(
    cx: &Context,
    from: SocketAddr,
    member: bool,
    needed: bool,
    wanted: &Set<NodeId>,
) -> Room {
    let now = cx.now.instant;
    let alike =
        || cx.links.iter().filter(|(_, it)| if member { is_visitor(it) } else { !it.member });
    if alike().count() < if member { MAX_VISITORS } else { MAX_STRANGERS } {
        return Room::Free;
    }
    let proven = |it: &Link| !it.member && cx.ledger.proven(it.account);
    let may_go = |it: &Link| {
        let quiet = !it.member || now - it.last_heard >= MIN_STAY / 2;
        now - it.since >= if quiet { MIN_STAY } else { BUSY_STAY } && !proven(it)
    };
    // The least useful is chosen first. If it may not go yet, a better one must not go in its place.
    let worth = |it: &Link| (proven(it), cx.ledger.has_served(it.account), it.last_heard);
    let least = alike().filter(|(_, it)| !wanted.contains(&it.peer)).min_by_key(|it| worth(it.1));
    // Where strangers have earned all places but one, that one goes round among those that serve.
    let goes_round = !needed
        && alike().filter(|(_, it)| proven(it)).count() + 1 >= MAX_STRANGERS
        && least.is_some_and(|(_, it)| cx.ledger.has_served(it.account));
    let leaving = if goes_round {
        let others = alike().filter(|(_, it)| !wanted.contains(&it.peer));
        let last = others.max_by_key(|(_, it)| (!proven(it), it.since));
        last.filter(|(_, it)| now - it.since >= TURN)
    } else {
        least.filter(|(_, it)| needed || may_go(it))
    };
    // Keys cost nothing, so one machine could be all the strangers, and useful enough to stay.
    let crowding = || {
        let mut counts = Map::<_, usize>::default();
        alike().for_each(|(_, it)| *counts.entry(site(it.reached_at)).or_default() += 1);
        let kept = match counts.get(&site(from)) {
            None if !member => 1,
            Some(..MAX_OF_A_SITE) if !member => MAX_OF_A_SITE,
            _ => return None,
        };
        let held = |it: &Link| counts[&site(it.reached_at)];
        let spare = alike().filter(|(_, it)| held(it) > kept && !wanted.contains(&it.peer));
        spare.min_by_key(|(_, it)| (Reverse(held(it)), worth(it)))
    };
    leaving.or_else(crowding).map_or(Room::None, |(id, _)| Room::InPlaceOf(id))
}

/// Whether we have so many entries in `seat` that a partner we dial there need not become one.
pub fn has_plenty(cx: &Context, seat: Cell) -> bool {
    let entries = cx.links.seated_in(seat).filter(|it| it.1.role == Role::Entry && it.1.member);
    entries.count() > 2 * entries::PER_CELL
}

pub fn ended_visits(now: Instant, links: &Links, wanted: &Set<NodeId>) -> Vec<LinkId> {
    // A lone node holds on to whoever it has.
    let settled = links.all().any(Link::is_ready);
    let over = |link: &Link| {
        !(link.carries_streams() && link.welcomed == Some(true))
            && now - link.last_heard > if link.dialed { VISIT } else { HOSTED_VISIT }
            && (settled || !link.dialed)
            && !wanted.contains(&link.peer)
    };
    links.iter().filter(|(_, link)| over(link)).map(|(id, _)| id).collect()
}
