//! From the records to the places on the ring: who is listed, where, and who still counts.

use std::cmp::Reverse;

use base::{Map, NodeId, Set};

use crate::addresses::Addresses;
use crate::record::{Key, Listing, MAX_PLACES};
use crate::revoked::Revoked;
use crate::table::Table;
use crate::{Credential, Record, Seat, Store, eviction};

/// Every place in ring order, live or not. Also the most places that each store has serials for.
pub fn places(table: &Table, revoked: &Revoked) -> (Vec<Store>, Map<NodeId, u8>) {
    // Every node does this at each change, so there is one pass over the table and no search of it.
    let (listings, others): (Vec<_>, Vec<_>) =
        table.records().partition(|it| it.as_listing().is_some());
    let others: Map<_, _> = others.into_iter().map(|it| (it.key(), it)).collect();
    let counts = |it: &Credential| revoked.is_empty() || !revoked.covers(&it.pedigree());
    let mut listings: Vec<_> = listings.into_iter().filter_map(Record::as_listing).collect();
    // A node with several credentials is listed under each. Its latest word counts.
    listings.sort_by_cached_key(|it| (it.id.prefix(), it.id, Reverse(it.incarnation), it.live));
    listings.dedup_by_key(|it| it.id);
    let judge = |listing: &&Listing| {
        let it = Store::new(listing);
        let said = others.get(&Addresses::key(&it)).and_then(|record| Addresses::of(record, &it));
        let address = said.map_or(it.address, |said| said.all[0]);
        Store { live: it.live && counts(&listing.credential), address, ..it }
    };
    let mut places: Vec<_> = listings.iter().map(judge).collect();
    let room = add_offers(&listings, &others, &mut places);
    places.sort_by_cached_key(|store| store.position);
    let complaints = others.values().filter_map(|it| it.as_complaint());
    let exhibits = others.values().filter_map(|it| it.as_exhibit());
    eviction::bar(&mut places, complaints.filter(|it| counts(&it.credential)), exhibits);
    let ballots = others.values().filter_map(|it| it.as_ballot());
    eviction::apply(&mut places, ballots.filter(|it| counts(&it.credential)));
    places.shrink_to_fit();
    (places, room)
}

/// Each further place uses up a node serial of its store's invitation, so a large store gives no
/// power that many small ones would not. A place that finds none has departed, and as serials only
/// grow fewer it stays so.
fn add_offers(
    listings: &[&Listing],
    others: &Map<Key, &Record>,
    stores: &mut Vec<Store>,
) -> Map<NodeId, u8> {
    let mut taken: Set<Seat> = stores.iter().map(Store::seat).collect();
    // Where the search of each range of serials goes on.
    let mut cursors = Map::<Seat, u32>::default();
    let (mut further, mut room, mut ranges) = (Vec::new(), Map::default(), Vec::new());
    for (store, listing) in stores.iter_mut().zip(listings) {
        let (serials, founder) = (listing.credential.chain().grant().nodes, store.founder);
        let offer = others.get(&Key::Offer(store.seat())).and_then(|it| it.as_offer());
        let offer = offer.filter(|it| it.id == store.id);
        store.bytes = offer.map_or(store.bytes, |it| it.bytes);
        let mut held = 1;
        for (place, &position) in (1..).zip(offer.iter().flat_map(|it| &it.places)) {
            let next = cursors.entry(Seat { founder, serial: serials.start });
            let next = next.or_insert(serials.start);
            let free = (*next..serials.end).find(|&serial| taken.insert(Seat { founder, serial }));
            *next = free.map_or(serials.end.max(*next), |serial| serial + 1);
            let seated = free.is_some();
            further.push(Store { live: store.live && seated, seated, ..store.at(position, place) });
            held += usize::from(seated);
        }
        ranges.push((store.id, founder, serials, held));
    }
    let mut by_founder = Map::<_, Vec<_>>::default();
    taken.into_iter().for_each(|it| by_founder.entry(it.founder).or_default().push(it.serial));
    by_founder.values_mut().for_each(|serials| serials.sort_unstable());
    room.reserve(ranges.len());
    for (id, founder, serials, held) in ranges {
        let taken = &by_founder[&founder];
        let below = |serial| taken.partition_point(|&it| it < serial);
        let free = serials.len() as usize - (below(serials.end) - below(serials.start));
        room.insert(id, (held + free).min(MAX_PLACES) as u8);
    }
    stores.append(&mut further);
    room
}
