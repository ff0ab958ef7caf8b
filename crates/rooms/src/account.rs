//! An account: its key, its rooms, its inbox and whom it ignores.

use std::collections::{BTreeMap, BTreeSet};

use base::{Identity, NetworkId, Stamp, codec};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::address::{from_text, to_text};
use crate::backup::{MAX_SUBJECTS, Subject, Versions};
use crate::inbox::{Invited, MAX_INVITATIONS};
use crate::record::{Ids, decode, is_name};
use crate::{
    AccountId, Address, ChannelId, Cutoff, FormerNames, Kind, MAX_ROOMS, Network, Number, Position,
    RecordId, RoomId, Silence,
};

const EXPORT: &str = "account1.";
/// Of rooms, levels or ignored people. Each node keeps to [`MAX_ROOMS`], but those of two can cross.
const MAX_IMPORTED: usize = 2 * MAX_ROOMS;

/// No position or time is higher, so JavaScript holds each exactly.
pub const MAX_POSITION: u64 = 1 << 53;

pub(crate) type Marks = BTreeMap<RoomId, Mark>;
type Cutoffs = BTreeMap<Silence, Cutoff>;
type Levels = BTreeMap<RoomId, Level>;

/// So many bytes of a [level's key](level_key) are its room's.
const ROOM_IN_KEY: usize = 12;

/// An export names so many stays, beside that in which it was made.
const MAX_STAYS: usize = 16;

/// The secret name of an account's time on one node, or on siblings. An export has it, and the node that imports
/// that tells the account's backup that it has ended. That node's own is new, so some node always has the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stay(pub [u8; 32]);

/// How far an account has read a room. Each timeline has its own order, so this also says what was read.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Mark {
    /// A number that only the timeline which made it has given out.
    pub timeline: Number,
    /// In that timeline.
    pub position: Position,
    /// No unread message that the timeline had was sent before this time.
    pub since: Stamp,
    /// The [tags](Self::tag) of the last messages that were read.
    pub last: Vec<[u8; 4]>,
    /// The count and a checksum of the messages that it had from before `since`, for each span of time.
    /// Short tags of the latest of those follow, four in each pair.
    pub digests: Vec<(u32, u32)>,
}

impl Mark {
    pub(crate) fn is_sound(&self) -> bool {
        self.position.0.max(self.since.0) <= MAX_POSITION
    }

    pub fn tag(message: RecordId) -> [u8; 4] {
        *message.0.0.first_chunk().expect("an id has 16 bytes")
    }
}

/// Which of a room's messages notify.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Level {
    None,
    Mentions,
    All,
}

impl Level {
    pub fn default_for(kind: Kind) -> Self {
        if kind == Kind::Direct { Self::All } else { Self::Mentions }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Account {
    #[serde(serialize_with = "write_key", deserialize_with = "read_key")]
    pub key: Identity,
    pub name: String,
    pub rooms: BTreeMap<RoomId, Joined>,
    pub ignored: BTreeSet<AccountId>,
    /// With the answered ones, which would otherwise come back with the next read.
    pub(crate) inbox: BTreeMap<RecordId, Invited>,
    pub marks: Marks,
    pub(crate) versions: Versions,
    /// Only those that its user has chosen.
    #[serde(deserialize_with = "read_if_there")]
    pub(crate) levels: Levels,
    /// Those of the subjects that release 0.5.0 does not know. Its row has them last, and an export has none.
    #[serde(skip)]
    pub(crate) later_versions: Versions,
    /// Those of the choices that it has lately made. They follow those versions.
    #[serde(skip)]
    pub(crate) cutoffs: Cutoffs,
    #[serde(skip)]
    pub former_names: FormerNames,
    /// Only in an export: those that its import ends.
    #[serde(skip)]
    pub stays: Vec<Stay>,
    /// The rooms that it had under release 0.3.0, and that this one has yet to read. There a moderator's role
    /// brought back one who had been removed, and no record says so.
    #[serde(skip)]
    pub(crate) inherited: BTreeSet<RoomId>,
    /// That release has written it, and its backup has not been read since. So the rooms that it gains are such too.
    #[serde(skip)]
    pub(crate) is_inherited: bool,
    /// Its backup has not been read since the start, so it may be out of date.
    #[serde(skip, default = "is_loaded")]
    pub is_catching_up: bool,
    /// Nor for so long that a room may have forgotten a leave through another node.
    #[serde(skip)]
    pub(crate) is_out_of_touch: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Joined {
    pub address: Address,
    /// The room's when they joined. One who is removed learns no later one.
    pub name: String,
    /// When they joined, by their node's clock. Zero for a direct room, all of which is news.
    pub at: Stamp,
    /// Their removals until then. After any other they must join again.
    pub(crate) after: Ids,
}

/// What comes last in an account's row and in its export, past all that earlier releases read.
#[derive(Serialize, Deserialize)]
struct Annex {
    former_names: FormerNames,
    inherited: BTreeSet<RoomId>,
    #[serde(deserialize_with = "read_if_there")]
    is_inherited: bool,
}

#[derive(Deserialize)]
struct Row(
    Account,
    #[serde(deserialize_with = "read_if_there")] Option<Annex>,
    #[serde(deserialize_with = "read_if_there")] Versions,
    #[serde(deserialize_with = "read_if_there")] Cutoffs,
);

#[derive(Deserialize)]
struct MarksRow(Marks, #[serde(deserialize_with = "read_if_there")] Vec<Option<Stamp>>);

#[derive(Serialize, Deserialize)]
struct Export {
    network: NetworkId,
    account: Account,
    /// 0.3.0 knows no such subjects, and stops reading before these.
    #[serde(deserialize_with = "read_if_there")]
    level_versions: Versions,
    #[serde(deserialize_with = "read_if_there")]
    annex: Option<Annex>,
    #[serde(deserialize_with = "read_if_there")]
    stays: Vec<Stay>,
}

impl Export {
    fn open(mut self) -> (NetworkId, Account) {
        self.account.versions.append(&mut self.level_versions);
        self.account.stays = self.stays;
        (self.network, self.account.with(self.annex))
    }
}

impl Joined {
    pub(crate) fn is_sound(&self, room: RoomId) -> bool {
        room == self.address.id() && self.at.0 <= MAX_POSITION
    }
}

impl Account {
    /// One of which only the key is left. Its backup outranks this `name`.
    pub fn of_key(key: Identity, name: String) -> Self {
        Self { is_catching_up: true, ..Self::new(key, name) }
    }

    pub fn new(key: Identity, name: String) -> Self {
        let (rooms, ignored, inbox, marks, versions, levels) = Default::default();
        Self {
            key,
            name,
            rooms,
            ignored,
            inbox,
            marks,
            versions,
            levels,
            later_versions: Versions::new(),
            cutoffs: Cutoffs::new(),
            former_names: FormerNames::default(),
            stays: Vec::new(),
            inherited: BTreeSet::new(),
            is_inherited: false,
            is_catching_up: false,
            is_out_of_touch: false,
        }
    }

    pub(crate) fn save(&self) -> Vec<u8> {
        codec::encode(&(self, self.annex(), &self.later_versions, &self.cutoffs))
    }

    pub(crate) fn load(row: &[u8]) -> Option<Self> {
        decode(row).map(|Row(account, annex, later_versions, cutoffs)| Self {
            later_versions,
            cutoffs,
            ..account.with(annex)
        })
    }

    /// The row that has its marks beside the messages, if it has any. The times of their joins follow them.
    pub(crate) fn save_marks(&self) -> Option<Vec<u8>> {
        let joins =
            Vec::from_iter(self.marks.keys().map(|room| self.rooms.get(room).map(|it| it.at)));
        (!self.marks.is_empty()).then(|| codec::encode(&(&self.marks, joins)))
    }

    /// Releases before 0.5.0 saved no times.
    pub(crate) fn load_marks(
        row: &[u8],
    ) -> Option<impl Iterator<Item = (RoomId, Mark, Option<Stamp>)> + use<>> {
        let MarksRow(marks, joins) = decode(row)?;
        let all = marks.into_iter().zip(joins.into_iter().chain(std::iter::repeat(None)));
        Some(all.map(|((room, mark), at)| (room, mark, at)).filter(|it| it.1.is_sound()))
    }

    fn annex(&self) -> Option<Annex> {
        let Self { former_names, inherited, is_inherited, .. } = self;
        Some(Annex {
            former_names: former_names.clone(),
            inherited: inherited.clone(),
            is_inherited: *is_inherited,
        })
    }

    /// One that an earlier release has written has no annex.
    fn with(mut self, annex: Option<Annex>) -> Self {
        (self.inherited, self.is_inherited) = (self.rooms.keys().copied().collect(), true);
        if let Some(Annex { former_names, inherited, is_inherited }) = annex {
            self.is_inherited = is_inherited;
            self.former_names.merge(&former_names);
            self.inherited.retain(|it| inherited.contains(it));
        }
        self
    }

    pub fn id(&self) -> AccountId {
        AccountId::of(&self.key)
    }

    /// That of a room on its list.
    pub fn level(&self, room: RoomId) -> Level {
        self.levels
            .get(&room)
            .copied()
            .unwrap_or(Level::default_for(self.rooms[&room].address.kind))
    }

    /// That of a channel, which is its room's until one is chosen. A silent room silences all.
    pub fn level_in(&self, room: RoomId, channel: ChannelId) -> Level {
        let (whole, own) = (self.level(room), self.levels.get(&level_key(room, channel)));
        own.copied().filter(|_| whole != Level::None).unwrap_or(whole)
    }

    /// Where that last ended.
    pub fn cutoff(&self, silence: Silence) -> Option<&Cutoff> {
        self.cutoffs.get(&silence)
    }

    /// The times of its joins, each with its room, and of its cutoffs, by the clocks of the nodes that took them.
    pub fn widenings(&self) -> impl Iterator<Item = (Stamp, Option<RoomId>)> {
        let joins = self.rooms.keys().map(|it| (self.entered_at(*it), Some(*it)));
        joins.chain(self.cutoffs.values().map(|it| (it.at, None)))
    }

    /// When the channel got a level of its own, if it has one.
    pub fn level_chosen_at(&self, room: RoomId, channel: ChannelId) -> Option<Stamp> {
        let key = level_key(room, channel);
        self.levels.contains_key(&key).then(|| self.changed_at(Subject::Level(key)))
    }

    /// Whether a level under this key is for one of its rooms.
    pub(crate) fn needs_level(&self, key: RoomId) -> bool {
        let [least, most] = [0, 255].map(|byte| {
            let mut bound = key;
            bound.0.0[ROOM_IN_KEY..].fill(byte);
            bound
        });
        self.rooms.range(least..=most).next().is_some()
    }

    /// How far it has read `room`. Until it has a mark there, all from before it joined counts as read.
    pub fn mark(&self, room: RoomId) -> Position {
        let joined = self.rooms.get(&room).map(|it| Position::at(it.at));
        self.marks.get(&room).map(|it| it.position).or(joined).unwrap_or_default()
    }

    /// Within one timeline a mark never goes back. Returns whether it was taken.
    pub(crate) fn set_mark(&mut self, room: RoomId, mark: Mark) -> bool {
        let is_past = |old: &Mark| old.timeline == mark.timeline && old.position > mark.position;
        let is_taken =
            self.rooms.contains_key(&room) && !self.marks.get(&room).is_some_and(is_past);
        self.marks.extend(is_taken.then_some((room, mark)));
        is_taken
    }

    /// Whoever has this text is this person. Rooms' keys are not in it: their logs have a copy of each.
    pub fn export(&self, network: &Network) -> String {
        let mut copy = self.clone();
        copy.versions.entry(Subject::Name).or_default();
        copy.forget_copies();
        copy.inbox.retain(|_, it| it.is_whole());
        let (mut stays, ended) = (self.stays.clone(), copy.take_ended_stays());
        stays.extend(ended.into_iter().take(MAX_STAYS));
        let is_level = |subject: &Subject, _: &mut _| matches!(subject, Subject::Level(_));
        let level_versions = copy.versions.extract_if(.., is_level).collect();
        let (network, annex) = (network.charter.network(), self.annex());
        to_text(EXPORT, &Export { network, account: copy, level_versions, annex, stays })
    }

    /// Whether it is from an export of 0.3.0 or before, all of which any entry of the backup outranks.
    pub fn is_undated(&self) -> bool {
        self.versions.is_empty()
    }

    /// Whether it could still be imported, if it gained all that `other` has.
    pub(crate) fn has_room_for(&self, other: &Self) -> bool {
        fn union<T: Ord>(one: impl Iterator<Item = T>, other: impl Iterator<Item = T>) -> usize {
            one.chain(other).collect::<BTreeSet<_>>().len()
        }
        union(self.rooms.keys(), other.rooms.keys())
            .max(union(self.levels.keys(), other.levels.keys()))
            .max(union(self.ignored.iter(), other.ignored.iter()))
            <= MAX_IMPORTED
    }

    /// Release 0.3.0 imported any times and positions, with which no export would be taken.
    pub(crate) fn drop_unsound_times(&mut self) {
        self.rooms.values_mut().filter(|it| it.at.0 > MAX_POSITION).for_each(|it| it.at = Stamp(0));
        self.marks.retain(|_, mark| mark.is_sound());
    }

    pub fn import(text: &str, network: &Network) -> Result<Self, &'static str> {
        let is_sound = |(_, it): &(NetworkId, Self)| {
            is_name(&it.name)
                && it.has_room_for(it)
                && it.versions.len() <= MAX_SUBJECTS + 2
                && it.stays.len() <= MAX_STAYS + 1
                && it.inbox.len() <= MAX_INVITATIONS
                && it.rooms.iter().all(|(id, joined)| joined.is_sound(*id))
                && it.marks.iter().all(|(id, mark)| it.rooms.contains_key(id) && mark.is_sound())
        };
        match from_text(EXPORT, text).map(Export::open).filter(is_sound) {
            Some((id, mut account)) if id == network.charter.network() => {
                account.forget_copies();
                Ok(account)
            }
            Some(_) => Err("that account belongs to another network"),
            None => Err("that is not a whole exported account; copy it again"),
        }
    }
}

/// A channel's level is filed like a room's, under an id that begins as its room's does. So it has its
/// backup, and every release takes an export that has it.
pub(crate) fn level_key(mut room: RoomId, channel: ChannelId) -> RoomId {
    let end = room.0.0[ROOM_IN_KEY..].iter_mut();
    end.zip((!channel.0).to_be_bytes()).for_each(|(byte, mask)| *byte ^= mask);
    room
}

fn is_loaded() -> bool {
    true
}

/// What an earlier release has written ends here.
pub(crate) fn read_if_there<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(Deserialize::deserialize(deserializer).unwrap_or_default())
}

fn write_key<S: Serializer>(key: &Identity, serializer: S) -> Result<S::Ok, S::Error> {
    key.seed().serialize(serializer)
}

fn read_key<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Identity, D::Error> {
    Deserialize::deserialize(deserializer).map(Identity::from_seed)
}

#[cfg(test)]
mod tests {
    use membership::Directory;
    use membership::mint::Mint;

    use super::*;
    use crate::backup::Fact;

    #[test]
    fn the_versions_of_levels_are_exported_past_what_earlier_releases_read() {
        let (key, room) = (Identity::from_seed([1; 32]), RoomId(base::MessageId([2; 16])));
        let network = Network {
            node: key.id(),
            charter: Mint::new("rooms", 1, 1).charter().clone(),
            credential: None,
            directory: Directory::with([]),
            retention: Default::default(),
        };
        let mut account = Account::new(key, "Ada".into());
        account.apply(account.entry(Fact::Level(room, Some(Level::All)), Stamp(5)), Stamp(0));
        let text = account.export(&network);
        let (_, start): (NetworkId, Account) = from_text(EXPORT, &text).unwrap();
        assert!(start.versions.keys().eq([&Subject::Name]));
        let whole = Account::import(&text, &network).unwrap();
        assert!(whole.versions.contains_key(&Subject::Level(room)));
    }
}
