//! From the records to the places on the ring: who is listed, where, and who still counts.

use std::cmp::Reverse;

use base::{Map, NodeId, Set};

use crate::addresses::Addresses;
use crate::record::MAX_PLACES;
use crate::revoked::Revoked;
use crate::table::Table;
use crate::{Credential, Record, Seat, Store, eviction};

/// Every place in ring order, live or not. Also the most places that each store has serials for.
pub fn places(table: &Table, revoked: &Revoked) -> (Vec<Store>, Map<NodeId, u8>) {
    let listings = table.records().filter_map(Record::as_listing);
    let counts = |it: &Credential| !revoked.covers(&it.pedigree());
    let mut places: Vec<_> = listings.map(|it| (Store::new(it), &it.credential)).collect();
    // A node with several credentials is listed under each. Its latest word counts.
    places.sort_by_cached_key(|(it, _)| (it.id, Reverse(it.incarnation), it.live));
    places.dedup_by_key(|(store, _)| store.id);
    let judge = |(it, credential): (Store, _)| {
        let address = Addresses::of(table, &it).map_or(it.address, |said| said.all[0]);
        Store { live: it.live && counts(credential), address, ..it }
    };
    let mut places: Vec<_> = places.into_iter().map(judge).collect();
    let room = add_offers(table, &mut places);
    places.sort_by_cached_key(|store| store.position);
    let complaints = table.records().filter_map(Record::as_complaint);
    let exhibits = table.records().filter_map(Record::as_exhibit);
    eviction::bar(&mut places, complaints.filter(|it| counts(&it.credential)), exhibits);
    let ballots = table.records().filter_map(Record::as_ballot);
    eviction::apply(&mut places, ballots.filter(|it| counts(&it.credential)));
    places.shrink_to_fit();
    (places, room)
}

/// Each further place uses up a node serial of its store's invitation, so a large store gives no
/// power that many small ones would not. A place that finds none has departed, and as serials only
/// grow fewer it stays so.
fn add_offers(table: &Table, stores: &mut Vec<Store>) -> Map<NodeId, u8> {
    let mut taken: Set<Seat> = stores.iter().map(Store::seat).collect();
    // Where the search of each range of serials goes on.
    let mut cursors = Map::<Seat, u32>::default();
    let (mut further, mut room, mut ranges) = (Vec::new(), Map::default(), Vec::new());
    for store in stores.iter_mut() {
        let Some(listing) = table.listing(store.seat()) else { continue };
        let (serials, founder) = (listing.credential.chain().grant().nodes, store.founder);
        let offer = table.offer(store.seat()).filter(|it| it.id == store.id);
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
    let mut taken: Vec<_> = taken.into_iter().collect();
    taken.sort_unstable();
    for (id, founder, serials, held) in ranges {
        let below = |serial| taken.partition_point(|it| *it < Seat { founder, serial });
        let free = serials.len() as usize - (below(serials.end) - below(serials.start));
        room.insert(id, (held + free).min(MAX_PLACES) as u8);
    }
    stores.append(&mut further);
    room
}
