//! What a node does about a member that keeps replacing its records.
//!
//! Each new listing makes its groups catch up, and each record makes every node rebuild its
//! directory. So a node takes replacements at a limited pace. Nodes may then hold different ones, but
//! long before that the stores around a restless one have complained, and its listings count no more.

use std::time::Duration;

use base::{Bucket, Instant, Map, Rate};

use super::Gossip;
use crate::credential::Seat;
use crate::record::{Body, Charge, Complaint, Exhibit, Key, MAX_PLACES, MAX_VOTES, Record};

/// Changes of its places that a store may make without a complaint.
const MOVES: Rate = Rate::new(1.0 / 300.0, 8.0);
/// A complaint ends when its store has kept still for this long.
const CALM: Duration = Duration::from_secs(3600);

/// The replacements of one record that a node takes. The best of the rest waits for its turn.
///
/// An author goes by its record at once, so an honest one must never meet this limit. A record that
/// is a list therefore has room to change one entry at a time.
fn pace(key: &Key) -> Rate {
    let steps = match key {
        Key::Offer(_) => MAX_PLACES,
        Key::Endorsement(..) => MAX_VOTES,
        // Each entry may also be taken back, and made again.
        Key::Ballot(_) | Key::Complaint(_) => 3 * MAX_VOTES,
        _ => 0,
    };
    Rate::new(1.0 / 60.0, (16 + steps) as f64)
}

#[derive(Default)]
pub struct Unrest {
    replacements: Map<Key, Bucket>,
    waiting: Map<Key, Record>,
    /// With the time of the last.
    moves: Map<Seat, (Bucket, Instant)>,
    next_review: Instant,
}

impl Gossip {
    /// Takes a record that has been checked, now or later.
    pub(super) fn accept_in_turn(&mut self, now: Instant, record: Record) {
        let Some(old) = self.table.in_place_of(&record).cloned() else {
            return self.accept(record);
        };
        let Unrest { replacements, waiting, .. } = &mut self.unrest;
        if !replacements.entry(record.key()).or_default().take(now, pace(&record.key()), 1.0) {
            waiting.extend(record.over(waiting.get(&record.key())).map(|it| (it.key(), it)));
            return;
        }
        self.accept(record.clone());
        match (old.body(), record.body()) {
            (_, Body::Listing(new, _)) => self.on_move(now, new.credential.seat()),
            // A list that only grows soon comes to its end.
            (Body::Offer(old, _), Body::Offer(new, _)) if !new.places.starts_with(&old.places) => {
                self.on_move(now, new.credential.seat())
            }
            _ => {}
        }
    }

    pub(super) fn review_unrest(&mut self, now: Instant) {
        if now < self.unrest.next_review {
            return;
        }
        self.unrest.next_review = now + Duration::from_secs(5);
        for record in std::mem::take(&mut self.unrest.waiting).into_values() {
            if self.table.is_news(&record) {
                self.accept_in_turn(now, record);
            }
        }
        let mut charges = self.charges();
        let mut lifted = false;
        for charge in charges.iter_mut().filter(|it| it.through.is_none()) {
            // After a start, the hour begins again.
            let (_, last) = self.unrest.moves.entry(charge.seat).or_insert((<_>::default(), now));
            if now - *last >= CALM {
                charge.through = self.table.listing(charge.seat).map(|it| it.incarnation);
                lifted |= charge.through.is_some();
            }
        }
        if lifted {
            self.complain(charges);
        }
        self.unrest.moves.retain(|_, (_, last)| now - *last < CALM);
        self.unrest.replacements.retain(|key, bucket| !bucket.is_full(now, pace(key)));
    }

    fn on_move(&mut self, now: Instant, seat: Seat) {
        let (bucket, last) = self.unrest.moves.entry(seat).or_default();
        *last = now;
        if bucket.take(now, MOVES, 1.0) {
            return;
        }
        let Some(listing) = self.table.listing(seat).filter(|it| it.id != self.id()) else {
            return;
        };
        let position = crate::position(&listing.id, listing.slot);
        let follows = self.directory.group(position.wrapping_add(1)).keepers.contains(&self.id());
        let mut charges = self.charges();
        if follows && !charges.iter().any(|it| it.seat == seat && it.through.is_none()) {
            charges.retain(|it| it.seat != seat);
            charges.push(Charge { seat, position, through: None });
            self.complain(charges);
            self.exhibit(seat);
        }
    }

    /// Shows the listing on `seat`, in place of one that no charge of ours needs.
    fn exhibit(&mut self, seat: Seat) {
        let Some(own) = self.own_listing() else { return };
        let Some(Body::Listing(listing, signature)) =
            self.table.get(&Key::Listing(seat)).map(Record::body)
        else {
            return;
        };
        let shown =
            |number| self.table.get(&Key::Exhibit(own.credential.seat(), number))?.as_exhibit();
        let charges = self.charges();
        let is_needed = |it: &Exhibit| {
            let of = it.listing.credential.seat();
            of != seat && charges.iter().any(|charge| charge.seat == of)
        };
        let Some(number) = (0..MAX_VOTES as u8).find(|&it| !shown(it).is_some_and(is_needed))
        else {
            return;
        };
        let exhibit = Exhibit {
            voter: own.id,
            credential: own.credential.clone(),
            number,
            sequence: shown(number).map_or(0, |it| it.sequence.saturating_add(1)),
            listing: listing.clone(),
            signature: *signature,
        };
        self.accept(Record::exhibit(&self.charter.network(), &self.identity, exhibit));
    }

    fn own_complaint(&self) -> Option<&Complaint> {
        self.table.get(&Key::Complaint(self.own_listing()?.credential.seat()))?.as_complaint()
    }

    fn charges(&self) -> Vec<Charge> {
        let own = self.own_complaint().filter(|it| it.voter == self.id());
        own.map_or_else(Vec::new, |it| it.charges.clone())
    }

    fn complain(&mut self, mut charges: Vec<Charge>) {
        let Some(own) = self.own_listing() else { return };
        charges.drain(..charges.len().saturating_sub(MAX_VOTES));
        let sequence = self.own_complaint().map_or(0, |it| it.sequence.saturating_add(1));
        let complaint =
            Complaint { voter: own.id, credential: own.credential.clone(), sequence, charges };
        self.accept(Record::complaint(&self.charter.network(), &self.identity, complaint));
    }
}
