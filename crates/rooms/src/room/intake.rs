//! Takes in what a room's log brings, and works out what follows from it.

use std::collections::BTreeSet;
use std::mem;

use base::{Identity, NodeId, Stamp};
use bytes::Bytes;
use membership::Credential;

use super::{Carrier, News, Part, Room, Scope};
use crate::community::Community;
use crate::crypto::Secret;
use crate::keyring::{Keyring, flooders};
use crate::packet::{Item, credential_id, unpack};
use crate::record::{Act, Change, Role, Signed};
use crate::roster::Roster;
use crate::{KeyId, Kind, Network, RecordId};

/// Past this many bytes of items without a key, the oldest go, and the log is read again when a key comes.
const MAX_UNOPENED: usize = 2 << 20;
/// A debug build judges a log of up to so many records twice.
const MAX_CHECKED: usize = 100;
/// Roughly the memory that holding anything takes, beside its bytes.
pub(super) const OVERHEAD: usize = 256;

/// What [`Room::settle`] found.
#[derive(Default)]
pub(crate) struct Settled {
    /// The messages that may have appeared or gone.
    pub reviews: Vec<Scope>,
    pub has_changed: bool,
    /// The log must be read again from its start.
    pub must_reread: bool,
    pub shed: Vec<super::shedding::Shed>,
}

impl Room {
    pub(crate) fn receive(&mut self, network: &Network, carrier: Carrier, packet: &[u8]) {
        self.latest = self.latest.max(carrier.sent_at);
        unpack(packet).into_iter().for_each(|item| self.take(network, carrier, item));
    }

    /// The revocations have changed.
    pub(crate) fn recheck_nodes(&mut self) {
        self.news.nodes = true;
    }

    /// Whether nothing has come since it was last [settled](Self::settle) and saved.
    pub(crate) fn is_settled(&self) -> bool {
        let News { changes, grants, deletions, others, keys, nodes, presences, unsaved, bytes: _ } =
            &self.news;
        !(*changes || *keys || *nodes || *presences)
            && grants.is_empty()
            && deletions.is_empty()
            && others.is_empty()
            && unsaved.is_empty()
    }

    /// A private room has other keys, or this node other readers for them.
    pub(crate) fn recheck_keys(&mut self) {
        self.news.keys |= self.address.kind == Kind::Private;
    }

    /// Opens what `readers` have keys for, and brings all that follows from the records up to date.
    pub(crate) fn settle(
        &mut self,
        network: &Network,
        readers: impl FnOnce() -> Vec<Identity>,
    ) -> Settled {
        let (mut settled, judged) = (Settled::default(), self.judged);
        let mut has_news = self.news.changes || self.news.keys;
        let has_keys = self.address.kind == Kind::Private
            && (has_news || !self.news.grants.is_empty() || !self.news.others.is_empty());
        let readers = if has_keys { readers() } else { Vec::new() };
        // A key may open a grant, whose holder's word for older keys then counts.
        let (mut has_grown, mut has_new_key) = (false, false);
        loop {
            for id in mem::take(&mut self.news.grants) {
                has_grown |= !self.news.changes && self.judge_grant(id, &mut settled);
            }
            has_grown |= self.judge_others(&mut settled);
            if mem::take(&mut self.news.changes) {
                self.news.deletions.clear();
                has_news = true;
                has_grown |= self.judge(&mut settled);
            }
            for id in mem::take(&mut self.news.deletions) {
                has_grown |= self.judge_deletion(id, &mut settled);
            }
            if !has_keys || !self.unlock(network, &readers) {
                break;
            }
            has_new_key = true;
        }
        if has_keys {
            let known = mem::take(&mut self.keyring.checked);
            self.keyring = Keyring::of(&self.roster, self.records(), &self.secrets, &known);
            self.news.unsaved.extend((self.keyring.checked != known).then_some(Part::Checked));
            self.drop_repeated_lists();
        }
        if has_news || has_keys {
            self.scanned += self.records.len();
            self.unconfirmed = self.find_unconfirmed();
            self.unconfirmed_moves = self.find_unconfirmed_moves();
        }
        debug_assert!(
            self.judged == judged
                || self.records.len() > MAX_CHECKED
                || self.roster == Roster::of(&self.address, self.records()),
            "a record that was judged alone has another verdict among all"
        );
        if mem::take(&mut self.news.nodes) {
            let sound =
                self.credentials.iter().filter(|(_, it)| !network.directory.is_revoked(&it.0));
            let before = mem::replace(&mut self.invited, sound.map(|(key, _)| key.0).collect());
            self.news.unsaved.extend((before != self.invited).then_some(Part::Invited));
            settled.reviews.extend((&before ^ &self.invited).into_iter().map(Scope::Node));
        }
        settled.has_changed |= mem::take(&mut self.news.presences) || !settled.reviews.is_empty();
        self.news.keys = false;
        if (has_new_key || has_grown && self.has_shed) && mem::take(&mut self.has_skipped) {
            (settled.must_reread, self.has_shed) = (true, false);
            (self.unopened, self.unopened_bytes) = Default::default();
            self.news.unsaved.insert(Part::Head);
        }
        self.shed(&mut settled.shed);
        settled
    }

    fn take(&mut self, network: &Network, carrier: Carrier, item: Item) {
        match item {
            Item::Change(bytes) => self.take_change(carrier, bytes),
            Item::Credential(node, it) => self.take_credential(network, carrier, node, *it),
            Item::Receipt(sent_at, ids) => {
                self.note_stored(carrier.origin, &ids, sent_at.min(carrier.sent_at));
            }
            Item::Sealed(..) if self.address.kind != Kind::Private => {}
            Item::Sealed(key, sealed) => self.take_sealed(network, carrier, key, sealed),
        }
    }

    fn take_change(&mut self, carrier: Carrier, bytes: Bytes) {
        let id = Signed::<Change>::id_of(&bytes, &self.id);
        let is_due = |record: &Signed<Change>| match &record.body.act {
            Act::Presence(presence) => presence.node == carrier.origin,
            _ => true,
        };
        match self.records.get_mut(&id) {
            Some((record, held)) if is_due(record) => {
                held.sent_at = held.sent_at.max(carrier.sent_at)
            }
            None if let Some(record) = Signed::verify(bytes, &self.id).filter(is_due) => {
                self.hold(record, carrier)
            }
            _ => return,
        }
        self.news.unsaved.insert(Part::Record(id));
        if let Some(Act::Key(key)) = self.record(id).map(|it| &it.body.act)
            && let Some((secret, _)) = self.secrets.get(&key.id)
        {
            self.learn(*secret, carrier.sent_at);
        }
    }

    pub(super) fn hold(&mut self, record: Signed<Change>, carrier: Carrier) {
        match &record.body.act {
            Act::Presence(presence) => {
                self.presences
                    .entry(record.author)
                    .or_default()
                    .insert((presence.version, record.id));
                self.news.presences = true;
            }
            Act::Delete(_) => self.news.deletions.push(record.id),
            // Whether a void link is passed on depends on its author's others.
            Act::Grant { role, .. } if *role != Role::Link => self.news.grants.push(record.id),
            Act::List(_) => self.news.others.push_front(record.id),
            Act::Unban(_) | Act::Remove(_) | Act::Describe { .. } => {
                self.news.others.push_back(record.id)
            }
            Act::Community(_) => {
                self.deeds.insert(record.id);
                self.news.others.push_back(record.id)
            }
            Act::Key(_) | Act::OldKeys { .. } => self.recheck_keys(),
            _ => self.news.changes = true,
        }
        self.latest = self.latest.max(carrier.sent_at);
        self.news.bytes += record.bytes.len() + OVERHEAD;
        self.records.insert(record.id, (record, carrier));
    }

    pub(super) fn drop_record(&mut self, id: RecordId) {
        let Some((record, _)) = self.records.remove(&id) else { return };
        self.stored.remove(&id);
        self.deeds.remove(&id);
        match &record.body.act {
            Act::Presence(presence) => {
                let all = self.presences.entry(record.author).or_default();
                all.remove(&(presence.version, id));
                if all.is_empty() {
                    self.presences.remove(&record.author);
                }
                self.news.presences = true;
            }
            Act::Key(_) | Act::OldKeys { .. } => self.recheck_keys(),
            _ => self.news.changes = true,
        }
        self.news.unsaved.insert(Part::Record(id));
    }

    fn take_credential(
        &mut self,
        network: &Network,
        carrier: Carrier,
        node: NodeId,
        it: Credential,
    ) {
        let key = (node, credential_id(&it));
        match self.credentials.get_mut(&key) {
            Some((_, copied)) => *copied = carrier.sent_at.max(*copied),
            None if network.is_genuine(&node, &it) => {
                self.credentials.insert(key, (it, carrier.sent_at));
                self.news.nodes = true;
            }
            None => return,
        }
        self.news.unsaved.insert(Part::Credential(key.0, key.1));
    }

    fn take_sealed(&mut self, network: &Network, carrier: Carrier, key: KeyId, sealed: Bytes) {
        if let Some((secret, _)) = self.secrets.get(&key) {
            let items = unpack(&secret.open(&sealed).unwrap_or_default());
            // A copy of a key that its reader cannot reach would pass for one that was given.
            let room = self.id;
            let items =
                items.into_iter().filter(|item| match item {
                    Item::Change(bytes) => Signed::<Change>::trust(bytes.clone(), &room)
                        .is_some_and(|it| match it.body.act {
                            Act::OldKeys { under, .. } => under == key,
                            // Release 0.3.0 seals these.
                            Act::Unban(_) => true,
                            _ => !it.is_plain(),
                        }),
                    Item::Credential(..) => true,
                    Item::Sealed(..) | Item::Receipt(..) => false,
                });
            return items.for_each(|item| self.take(network, carrier, item));
        }
        self.unopened_bytes += sealed.len() + OVERHEAD;
        self.unopened.push_back((key, sealed, carrier));
        while self.unopened_bytes > MAX_UNOPENED
            && let Some((_, oldest, _)) = self.unopened.pop_front()
        {
            self.unopened_bytes -= oldest.len() + OVERHEAD;
            self.has_skipped = true;
        }
        self.news.unsaved.insert(Part::Head);
    }

    /// Returns whether it is new.
    fn learn(&mut self, secret: Secret, used: Stamp) -> bool {
        let id = secret.id();
        let known = self.secrets.get(&id).map(|(_, used)| *used);
        if known < Some(used) {
            self.secrets.insert(id, (secret, used));
            self.news.unsaved.insert(Part::Secret(id));
        }
        known.is_none()
    }

    /// Anybody's key will do for opening items, since each record speaks for itself. Returns whether
    /// any key is new.
    fn unlock(&mut self, network: &Network, readers: &[Identity]) -> bool {
        // Until the network has been asked, only its records tell which keys are of no more use.
        let oldest = self.records.values().map(|it| it.1.sent_at).min().unwrap_or_default();
        let horizon = self.horizon(network).max(oldest - self.retention(network).saturating_mul(2));
        let (mut found, flooders) = (Vec::new(), flooders(&self.roster, self.records()));
        for (record, Carrier { sent_at, .. }) in self.records.values() {
            match &record.body.act {
                Act::Key(key) if !self.secrets.contains_key(&key.id) => {
                    found.extend(readers.iter().find_map(|it| Some((key.open(it)?, *sent_at))));
                }
                Act::OldKeys { .. } if flooders.contains(&record.author) => {}
                Act::OldKeys { keys, .. } if self.roster.is_in_good_standing(record.author) => {
                    let keys = keys.iter().map(|(secret, used)| (*secret, *used.min(sent_at)));
                    found.extend(keys.filter(|(_, used)| *used >= horizon));
                }
                _ => {}
            }
        }
        if found.into_iter().filter(|(secret, used)| self.learn(*secret, *used)).count() == 0 {
            return false;
        }
        self.unopened_bytes = 0;
        for (key, sealed, carrier) in mem::take(&mut self.unopened) {
            self.take_sealed(network, carrier, key, sealed);
        }
        self.news.unsaved.insert(Part::Head);
        true
    }

    /// Returns whether it counts. If it cannot be judged alone, all is.
    fn judge_grant(&mut self, id: RecordId, settled: &mut Settled) -> bool {
        let (record, _) = &self.records[&id];
        let Act::Grant { to, .. } = record.body.act else { unreachable!("it is a grant") };
        let verdict = self.roster.add_grant(record);
        self.news.changes = verdict.is_none();
        self.judged += 1;
        let counts = verdict == Some(true);
        settled.reviews.extend(counts.then_some(Scope::Author(to)));
        if counts {
            self.note_unconfirmed(id);
        }
        counts
    }

    /// The same for the [`others`](News::others).
    fn judge_others(&mut self, settled: &mut Settled) -> bool {
        let (departures, about) = (self.roster.departures(), self.roster.about.clone());
        let (was_open, mut has_deeds, mut has_grown) = (self.is_open(), false, false);
        for id in mem::take(&mut self.news.others) {
            if self.news.changes {
                break;
            }
            let verdict = self.judge_other(id, settled, &mut has_deeds);
            (self.news.changes, self.judged) = (verdict.is_none(), self.judged + 1);
            if verdict == Some(true) {
                has_grown = true;
                self.note_unconfirmed(id);
            }
        }
        if departures != self.roster.departures() {
            self.roster.renew_epoch();
        }
        settled.reviews.extend((was_open != self.is_open()).then_some(Scope::All));
        settled.has_changed |= about != self.roster.about;
        if has_deeds && !self.news.changes {
            self.judged += self.deeds.len();
            self.judge_community(settled);
        }
        has_grown
    }

    /// `None` if it cannot be judged alone. It sets `has_deeds` if the community may be another now.
    fn judge_other(
        &mut self,
        id: RecordId,
        settled: &mut Settled,
        has_deeds: &mut bool,
    ) -> Option<bool> {
        let Self { records, roster, community, .. } = self;
        let (record, act) =
            (&records[&id].0, |id: &RecordId| records.get(id).map(|it| &it.0.body.act));
        let list = |id: &_| if let Some(Act::List(ids)) = act(id) { Some(ids) } else { None };
        match &record.body.act {
            Act::List(_) => roster.add_list(record),
            Act::Describe { version, about } => roster.add_description(record, *version, about),
            Act::Remove(removal) => {
                let counts = match removal.who == record.author {
                    // A void one may have to be passed on, which only a private room looks for at once.
                    true if self.address.kind != Kind::Private => None,
                    true => roster.add_resignation(record, list),
                    false => roster.add_removal(record, removal, list),
                }?;
                settled.reviews.extend(counts.then_some(Scope::Author(removal.who)));
                // A community counts no report of one who is banned.
                let mut reports = community.iter().flat_map(|it| &it.reports);
                *has_deeds |= counts && reports.any(|it| it.by == removal.who);
                Some(counts)
            }
            Act::Unban(bans) => {
                let counts = roster.add_order(record);
                for ban in bans.iter().filter(|_| counts) {
                    let who =
                        if let Some(Act::Remove(it)) = act(ban) { Some(it.who) } else { None };
                    if roster.lift(who, *ban) {
                        settled.reviews.extend(who.map(Scope::Author));
                        *has_deeds |= community.is_some();
                    }
                }
                Some(counts)
            }
            _ => {
                *has_deeds = true;
                Some(roster.add_order(record))
            }
        }
    }

    /// No other verdict rests on a deletion, so the room need not be judged anew. Returns whether it counts.
    fn judge_deletion(&mut self, id: RecordId, settled: &mut Settled) -> bool {
        let (record, _) = &self.records[&id];
        let Act::Delete(messages) = &record.body.act else { unreachable!("it is a deletion") };
        let counts = self.roster.person(record.author).moderates_by(record);
        for &message in messages {
            let is_new = counts && self.roster.deleted.insert(message);
            if self.retracted.insert((record.author, message)) || is_new {
                settled.reviews.push(Scope::Message(message));
            }
        }
        self.roster.actors.insert(record.author);
        self.roster.valid.extend(counts.then_some(id));
        if self.roster.rests_on(id) && !self.stored.contains_key(&id) {
            self.unconfirmed.insert(id);
        }
        self.judged += 1;
        counts
    }

    /// Returns whether any change counts that did not.
    fn judge(&mut self, settled: &mut Settled) -> bool {
        let (was_open, roster) = (self.is_open(), Roster::of(&self.address, self.records()));
        self.judged += self.records.len();
        let mut retracted = BTreeSet::new();
        for record in self.records() {
            if let Act::Delete(messages) = &record.body.act {
                retracted.extend(messages.iter().map(|id| (record.author, *id)));
            }
        }
        let before = mem::replace(&mut self.roster, roster);
        let people: BTreeSet<_> =
            before.people.keys().chain(self.roster.people.keys()).copied().collect();
        let authors = people.into_iter().filter(|it| before.person(*it) != self.roster.person(*it));
        let mut messages = &before.deleted ^ &self.roster.deleted;
        messages.extend(self.retracted.symmetric_difference(&retracted).map(|(_, id)| id));
        self.retracted = retracted;
        settled.reviews.extend(authors.map(Scope::Author));
        settled.reviews.extend(messages.into_iter().map(Scope::Message));
        settled.reviews.extend((was_open != self.is_open()).then_some(Scope::All));
        settled.has_changed |= before.about != self.roster.about;
        self.judge_community(settled);
        !self.roster.valid.is_subset(&before.valid)
    }

    fn judge_community(&mut self, settled: &mut Settled) {
        if self.address.kind.is_public() {
            let deeds = self.deeds.iter().map(|id| &self.records[id]);
            let community = Community::of(&self.roster, deeds.map(|(it, by)| (it, by.sent_at)));
            settled.has_changed |= mem::replace(&mut self.community, community) != self.community;
        }
    }
}
