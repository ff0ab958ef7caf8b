//! Hash-lock proofs: a keeper shows that it did the work, and any relay can check with one hash.

use base::{GROUP, Identity, Key, NodeId, Record, Stamp, codec, short_hash};
use hashlink::LruCache;
use replica::Terms;
use serde::{Deserialize, Serialize};

use crate::wire::frame::{Attempt, Reading, Seal, ShortId, Work};

/// Bodies up to this length carry a MAC. Longer ones are worth a signature.
pub(crate) const SHORT_BODY: usize = 2048;
/// A date counts ticks of 2^20 microseconds. It is encoded in five bytes until the year 3111.
const TICK_SHIFT: u32 = 20;
/// Shared keys kept, in each of two generations.
const KEYS_KEPT: usize = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    /// Known only to an origin and one keeper, until the keeper has done the work.
    secret: [u8; 16],
    date: Option<Date>,
}

/// A coarse reading of a keeper's arrival clock, and its terms. Only the origin can check them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Date {
    ticks: u64,
    terms: Terms,
    /// Only a hint, so the MAC leaves it out.
    has_chapters: bool,
    mac: [u8; 4],
}

/// The hash of a [`Proof`]'s secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock(pub [u8; 16]);

/// The hash of a piece of work.
#[derive(Clone, Copy, Debug)]
pub struct Subject([u8; 17]);

impl Subject {
    pub fn of(work: &Work) -> Self {
        let (kind, hash) = match work {
            // A record's id leaves out its envelope.
            Work::Store(bundle) if bundle.iter().any(|it| it.bare().len() < it.bytes().len()) => {
                let place = |it: &Record| (it.topic(), it.id(), it.named());
                let places: Vec<_> = bundle.iter().map(place).collect();
                (2 + 4 * u8::from(bundle.is_carried()), short_hash(&codec::encode(&places)))
            }
            Work::Store(bundle) => {
                (4 * u8::from(bundle.is_carried()), digest(bundle.iter().map(Record::key)))
            }
            Work::Read(read) => (1, short_hash(&codec::encode(read))),
        };
        // No relay may drop or change a field that it does not know.
        let hash = match work {
            Work::Store(bundle) if !bundle.rest.bytes().is_empty() => {
                short_hash(&[&hash, bundle.rest.bytes()].concat())
            }
            _ => hash,
        };
        let mut bytes = [kind; 17];
        bytes[1..].copy_from_slice(&hash);
        Self(bytes)
    }
}

/// The key that an origin shares with a keeper.
#[derive(Clone, Copy)]
pub struct SharedKey(pub [u8; 32]);

impl SharedKey {
    /// The input has one length and the hash is cut short, so a key in front makes a MAC. With half
    /// the key, it all fits one block.
    pub fn proof(&self, subject: Subject, keeper: ShortId, attempt: Attempt) -> Proof {
        let mut bytes = [0; 53];
        bytes[..16].copy_from_slice(&self.0[..16]);
        bytes[16..33].copy_from_slice(&subject.0);
        bytes[33..41].copy_from_slice(&keeper.0);
        bytes[41..45].copy_from_slice(&attempt.view.0.to_be_bytes());
        bytes[45..].copy_from_slice(&attempt.nonce);
        short_hash(&bytes).into()
    }

    pub fn dated(&self, proof: Proof, arrived: Stamp, terms: Terms) -> Proof {
        let ticks = arrived.0 >> TICK_SHIFT;
        let mut bytes = [0; 40 + 8 * GROUP];
        bytes[..16].copy_from_slice(&self.0[16..]);
        bytes[16..32].copy_from_slice(&proof.secret);
        bytes[32..40].copy_from_slice(&ticks.to_le_bytes());
        bytes[40..].copy_from_slice(&terms.to_bytes());
        let mac = *short_hash(&bytes).first_chunk().expect("a hash is longer");
        Proof {
            date: Some(Date { ticks, terms, has_chapters: proof.has_chapters(), mac }),
            ..proof
        }
    }

    /// The arrival that the keeper put on `proof`, rounded down by up to a second, and its terms.
    pub(crate) fn date_of(&self, proof: Proof) -> Option<(Stamp, Terms)> {
        let Date { ticks, terms, .. } = proof.date?;
        let arrived = Stamp(ticks << TICK_SHIFT);
        (self.dated(proof, arrived, terms) == proof).then_some((arrived, terms))
    }

    fn mac(&self, lock: Lock, body: &[u8]) -> [u8; 16] {
        let hash = blake3::Hasher::new_keyed(&self.0).update(&lock.0).update(body).finalize();
        *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
    }
}

impl From<[u8; 16]> for Proof {
    fn from(secret: [u8; 16]) -> Self {
        Self { secret, date: None }
    }
}

impl Proof {
    /// Whether the keeper says that the work's topic has chapters.
    pub(crate) fn has_chapters(&self) -> bool {
        self.date.is_some_and(|date| date.has_chapters)
    }

    pub(crate) fn hinting(self, has_chapters: bool) -> Self {
        Self { date: self.date.map(|date| Date { has_chapters, ..date }), ..self }
    }

    pub fn lock(&self) -> Lock {
        Lock(short_hash(&self.secret))
    }
}

impl Reading {
    /// Seals `body` in the cheapest way that those on its path can check.
    pub(crate) fn new(
        body: Vec<u8>,
        lock: Lock,
        key: &SharedKey,
        signer: Option<&Identity>,
    ) -> Self {
        let seal = match signer {
            None => Seal::Link,
            Some(_) if body.len() <= SHORT_BODY => Seal::Mac(key.mac(lock, &body)),
            Some(me) => Seal::Signed { keeper: me.id(), signature: me.sign(&signed(lock, &body)) },
        };
        Self { body: body.into(), seal }
    }

    /// The check that every hop makes. `first_hand`: we are the origin and asked the keeper itself.
    pub(crate) fn is_payable(&self, lock: Lock, asked: ShortId, first_hand: bool) -> bool {
        match &self.seal {
            Seal::Link => first_hand,
            Seal::Mac(_) => self.body.len() <= SHORT_BODY,
            Seal::Signed { keeper, signature } => {
                ShortId::from(keeper) == asked
                    && keeper.verify(&signed(lock, &self.body), signature)
            }
        }
    }

    /// The check that only the origin can add.
    pub(crate) fn is_genuine(&self, lock: Lock, key: &SharedKey) -> bool {
        !matches!(self.seal, Seal::Mac(mac) if mac != key.mac(lock, &self.body))
    }
}

/// Stands for a page's keys, so that keepers can agree on a page without sending it.
pub fn digest(keys: impl Iterator<Item = Key>) -> [u8; 16] {
    let ids: Vec<_> = keys.map(|key| key.id.0).collect();
    short_hash(ids.as_flattened())
}

fn signed(lock: Lock, body: &[u8]) -> Vec<u8> {
    [b"ledgerpost 1 reading", &lock.0[..], blake3::hash(body).as_bytes()].concat()
}

/// Recently used shared keys, since deriving one costs as much as a hundred proofs.
pub(crate) struct KeyCache(LruCache<NodeId, SharedKey>);

impl Default for KeyCache {
    fn default() -> Self {
        Self(LruCache::new(KEYS_KEPT))
    }
}

impl KeyCache {
    pub fn get(&mut self, me: &Identity, peer: &NodeId) -> Option<SharedKey> {
        if let Some(key) = self.0.get(peer) {
            return Some(*key);
        }
        let key = SharedKey(me.shared_key(peer)?);
        self.0.insert(*peer, key);
        Some(key)
    }
}

#[cfg(test)]
mod tests {
    use membership::View;

    use super::*;

    const KEY: SharedKey = SharedKey([1; 32]);
    const LOCK: Lock = Lock([2; 16]);

    #[test]
    fn a_proof_is_bound_to_work_keeper_view_and_nonce() {
        let proof = |work, keeper, view, nonce| {
            let attempt = Attempt { view: View(view), nonce: [nonce; 8] };
            KEY.proof(Subject([work; 17]), ShortId([keeper; 8]), attempt)
        };
        for other in [proof(1, 0, 0, 0), proof(0, 1, 0, 0), proof(0, 0, 1, 0), proof(0, 0, 0, 1)] {
            assert_ne!(other.lock(), proof(0, 0, 0, 0).lock());
        }
    }

    #[test]
    fn a_relay_cannot_move_a_message_to_another_chapter() {
        let topic = base::TopicId([1; 16]);
        let record = Record::decoy(topic, NodeId([2; 32]), Stamp(3), 0, &[0; 20]);
        let [one, two] = [b"1", b"2"].map(|terms| record.in_chapter(topic.chapter(terms)));
        let [home, one, two] = [record, one, two].map(|it| Subject::of(&Work::Store(it.into())).0);
        assert!(home != one && one != two);
    }

    #[test]
    fn a_date_cannot_be_changed_removed_or_moved_to_another_proof() {
        let (bare, arrived) = (Proof::from([4; 16]), Stamp(5 << 40));
        let dated = KEY.dated(bare, arrived, Terms::default());
        assert_eq!(
            (dated.lock(), KEY.date_of(dated)),
            (bare.lock(), Some((arrived, Terms::default())))
        );
        let changed = Proof { date: dated.date.map(|it| Date { ticks: 0, ..it }), ..dated };
        let terms = codec::decode(&[1; 2 * GROUP]).unwrap();
        let later = Proof { date: dated.date.map(|it| Date { terms, ..it }), ..dated };
        for forged in [bare, changed, later, Proof { secret: [5; 16], ..dated }] {
            assert_eq!(KEY.date_of(forged), None);
        }
    }

    #[test]
    fn a_date_holds_any_reading_of_the_clock() {
        for arrived in [20, 52, 62].map(|bits| Stamp(1 << bits)) {
            let dated = KEY.dated(Proof::from([4; 16]), arrived, Terms::default());
            assert_eq!(KEY.date_of(dated), Some((arrived, Terms::default())));
        }
    }

    #[test]
    fn a_changed_reading_is_caught_at_any_length() {
        let keeper = Identity::from_seed([3; 32]);
        let asked = ShortId::from(&keeper.id());
        let passes = |r: &Reading| r.is_payable(LOCK, asked, false) && r.is_genuine(LOCK, &KEY);
        for len in [1, SHORT_BODY, SHORT_BODY + 1] {
            let mut reading = Reading::new(vec![0; len], LOCK, &KEY, Some(&keeper));
            assert!(passes(&reading));
            reading.body = vec![1; len].into();
            assert!(!passes(&reading));
        }
        assert!(!passes(&Reading::new(vec![0], LOCK, &KEY, None)));
    }
}
