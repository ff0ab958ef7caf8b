//! Which of a private room's keys is safe to send under, and who still lacks it.
//!
//! A key is made for one [epoch](Roster::epoch), and is given only to those who are members in it. So
//! no removed member has a key of the present epoch. Two removals at once make a third epoch, which
//! neither of their keys is for, and the next sender moves the room again.

use std::collections::{BTreeMap, BTreeSet};

use base::{Identity, MessageId, Stamp};
use bytes::Bytes;

use crate::crypto::{self, Rng, Secret};
use crate::record::{Act, Change, Key, Signed};
use crate::roster::Roster;
use crate::{AccountId, KeyId, MAX_KEYS};

const PURPOSE: &str = "ledgerpost 3 room key";
/// So many copies, or old keys, fit in one record.
const A_RECORD: usize = 700;
/// Each key has a topic to read. So many count of one removed member's that no removal names, and as many
/// of all strangers' together, whose grants may have been voided since.
const MAX_DOUBTFUL: usize = 64;

/// The keys that a node has, each with the time of its last use.
pub(crate) type Secrets = BTreeMap<KeyId, (Secret, Stamp)>;

/// The hashes of copies that were found to be true. Checking one takes a key exchange.
pub(crate) type Checked = BTreeSet<MessageId>;

impl Key {
    pub fn new(
        secret: &Secret,
        epoch: MessageId,
        readers: impl Iterator<Item = AccountId>,
    ) -> Self {
        let id = secret.id();
        let copies = readers.map(|it| (Self::tag(id, it), Self::copy(secret, it))).collect();
        Self { id, epoch, copies }
    }

    /// Whoever has the secret can make the same copy, and so tell a false one. A reader whose id is no
    /// key gets an empty copy.
    fn copy(secret: &Secret, reader: AccountId) -> Bytes {
        secret.seal_itself_to(reader, PURPOSE).unwrap_or_default()
    }

    pub fn tag(id: KeyId, reader: AccountId) -> [u8; 8] {
        crypto::hash("ledgerpost 3 room key tag", &(id, reader)).prefix().to_be_bytes()
    }

    /// `None` if it has no copy for `reader`, or a false one.
    pub fn open(&self, reader: &Identity) -> Option<Secret> {
        let copy = self.copies.get(&Self::tag(self.id, AccountId::of(reader)))?;
        let secret = Secret(crypto::open_as(reader, PURPOSE, copy)?.try_into().ok()?);
        (secret.id() == self.id).then_some(secret)
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Keyring {
    /// The key to send under. `None` if the room must move first.
    pub current: Option<Secret>,
    /// The readers who have no true copy of it.
    unserved: Vec<AccountId>,
    /// The other keys that those who have it have not been given.
    unlisted: Vec<(Secret, Stamp)>,
    /// The keys that members may have sent under.
    pub used: BTreeSet<KeyId>,
    /// Those that they may still be sending under.
    pub in_use: BTreeSet<KeyId>,
    pub checked: Checked,
    /// One of the [`flooders`].
    pub flooder: Option<AccountId>,
}

impl Keyring {
    /// Only the word of today's members counts.
    pub fn of<'a>(
        roster: &Roster,
        records: impl Iterator<Item = &'a Signed<Change>> + Clone,
        secrets: &Secrets,
        known: &Checked,
    ) -> Self {
        Self::with(&BTreeSet::new(), roster, records, secrets, known)
    }

    /// As it will be under `roster`. It passes on the keys that count now, whatever becomes of their makers.
    pub fn after<'a>(
        &self,
        roster: &Roster,
        records: impl Iterator<Item = &'a Signed<Change>> + Clone,
        secrets: &Secrets,
    ) -> Self {
        Self::with(&self.used, roster, records, secrets, &self.checked)
    }

    fn with<'a>(
        kept: &BTreeSet<KeyId>,
        roster: &Roster,
        records: impl Iterator<Item = &'a Signed<Change>> + Clone,
        secrets: &Secrets,
        known: &Checked,
    ) -> Self {
        let flooders = flooders(roster, records.clone());
        let mut used = &used(roster, records.clone(), secrets, &flooders) | kept;
        let (mut keys, mut listed) = (Vec::new(), BTreeSet::new());
        for record in records.filter(|it| roster.has_member(it.author)) {
            match &record.body.act {
                Act::Key(key) => keys.push(key),
                Act::OldKeys { under, keys } => {
                    listed.extend(keys.iter().map(|(secret, _)| (secret.0, *under)));
                }
                _ => {}
            }
        }
        let is_present = |key: &Key| key.epoch == roster.epoch;
        let held = keys.iter().filter_map(|key| Some((*key, secrets.get(&key.id)?.0)));
        let current = held.clone().filter(|(key, _)| is_present(key)).min_by_key(|(key, _)| key.id);
        let id = current.map(|(key, _)| key.id);
        used.extend(id);

        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for key in keys.iter().filter(|key| Some(key.id) == id) {
            key.copies.iter().for_each(|(tag, copy)| copies.entry(tag).or_default().push(copy));
        }
        let true_copy = |reader: AccountId| {
            let (key, secret) = current?;
            let mut given = copies.get(&Key::tag(key.id, reader))?.iter();
            let hash = |copy: &&Bytes| crypto::hash(PURPOSE, &(key.id, reader, copy));
            given.clone().map(hash).find(|it| known.contains(it)).or_else(|| {
                let expected = Key::copy(&secret, reader);
                given.find(|copy| ***copy == expected).map(hash)
            })
        };
        let (mut checked, mut unserved) = (Checked::new(), Vec::new());
        for (reader, _) in roster.holders() {
            match true_copy(reader) {
                Some(hash) => _ = checked.insert(hash),
                None => unserved.push(reader),
            }
        }
        let is_listed = |key: &KeyId, secret: &Secret| {
            id.is_some_and(|id| id == *key || listed.contains(&(secret.0, id)))
        };
        let old: BTreeSet<_> = listed.iter().map(|(secret, _)| secret).collect();
        let in_use = held.filter(|(key, secret)| is_present(key) || !old.contains(&secret.0));
        Self {
            current: current.map(|(_, secret)| secret),
            unserved,
            unlisted: secrets
                .iter()
                .filter(|(id, it)| used.contains(id) && !is_listed(id, &it.0))
                .map(|it| *it.1)
                .collect(),
            in_use: in_use.map(|(key, _)| key.id).collect(),
            checked,
            flooder: flooders.first().copied(),
            used,
        }
    }

    /// Whether every reader can read what is sent now, and all that came before.
    pub fn is_ready(&self) -> bool {
        self.current.is_some() && self.unserved.is_empty() && self.unlisted.is_empty()
    }

    /// The key to send under, and what must be published before it is ready.
    pub fn prepare(&self, roster: &Roster, rng: &mut Rng) -> (Secret, Vec<Act>) {
        let secret = self.current.unwrap_or_else(|| Secret(rng.bytes()));
        let id = secret.id();
        let old = self.unlisted.chunks(A_RECORD);
        let mut acts: Vec<_> =
            old.map(|keys| Act::OldKeys { under: id, keys: keys.into() }).collect();
        for readers in self.unserved.chunks(A_RECORD) {
            acts.push(Act::Key(Key::new(&secret, roster.epoch, readers.iter().copied())));
        }
        (secret, acts)
    }
}

/// Those in good standing whose keys do not fit beside all who name fewer. Their word does not count.
pub(crate) fn flooders<'a>(
    roster: &Roster,
    records: impl Iterator<Item = &'a Signed<Change>>,
) -> BTreeSet<AccountId> {
    let mut named = BTreeMap::<_, (BTreeSet<_>, BTreeSet<_>)>::new();
    for Signed { author, body, .. } in records {
        if matches!(body.act, Act::Key(_) | Act::OldKeys { .. })
            && roster.is_in_good_standing(*author)
        {
            match (&body.act, named.entry(*author).or_default()) {
                (Act::Key(key), (ids, _)) => _ = ids.insert(key.id),
                (Act::OldKeys { keys, .. }, (ids, seen)) if ids.len() <= MAX_KEYS => {
                    ids.extend(keys.iter().filter(|it| seen.insert(it.0.0)).map(|it| it.0.id()));
                }
                _ => {}
            }
        }
    }
    let mut named = Vec::from_iter(named.into_iter().map(|(author, (ids, _))| (author, ids)));
    named.sort_by_key(|(_, ids)| ids.len());
    let (mut all, mut flooders) = (BTreeSet::new(), BTreeSet::new());
    for (author, ids) in named {
        match all.len() + ids.difference(&all).count() <= MAX_KEYS {
            true => all.extend(ids),
            false => _ = flooders.insert(author),
        }
    }
    flooders
}

fn used<'a>(
    roster: &Roster,
    records: impl Iterator<Item = &'a Signed<Change>>,
    secrets: &Secrets,
    flooders: &BTreeSet<AccountId>,
) -> BTreeSet<KeyId> {
    let is_believed = |it| roster.is_in_good_standing(it) && !flooders.contains(&it);
    let (mut used, mut doubtful) = (BTreeSet::new(), BTreeMap::<_, BTreeSet<_>>::new());
    for Signed { id, author, body, .. } in records {
        match &body.act {
            Act::OldKeys { keys, .. } if is_believed(*author) => {
                used.extend(keys.iter().map(|(secret, _)| secret.id()));
            }
            Act::Key(key) if is_believed(*author) => used.extend([key.id]),
            Act::Key(key) if roster.person(*author).was_spared(*id) => used.extend([key.id]),
            Act::Key(key) => {
                let maker = roster.people.contains_key(author).then_some(author);
                doubtful.entry(maker).or_default().insert(key.id);
            }
            _ => {}
        }
    }
    used.extend(doubtful.into_values().flat_map(|keys| keys.into_iter().take(MAX_DOUBTFUL)));
    used.retain(|key| secrets.contains_key(key));
    used
}
