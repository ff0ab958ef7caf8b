//! The log's public face, and the state that its threads share.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use base::{Map, Stamp, TopicId};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use crate::append::Writer;
use crate::disk::Owing;
use crate::manifest::{Extent, History, Manifest, Saved};
use crate::notes::Notes;
use crate::reader::Reader;
use crate::recover::recover;
use crate::scrub::Scrub;
use crate::segment::{Fault, Segment};
use crate::shed::Duty;
use crate::summary::Summaries;
use crate::unreadable::Unreadable;
use crate::{
    Answer, Condition, Config, Disk, DiskFault, Expiry, FileName, Holdings, Query, StoreError,
    query,
};

/// A topic is crowding the others out once it holds this many times the room that is left...
const CROWDING_FACTOR: u64 = 4;
/// ...and more than this share of the cap.
const CROWDING_SHARE: u64 = 8;
/// The log counts as full once publishes have less than this share of the cap left.
const NEARLY_FULL: u64 = 20;
/// The most messages that [`Store::query_cached`] looks for.
const SMALL_QUERY: usize = 64;
/// The most index blocks that it reads, since even a short page may take a long search.
const SMALL_QUERY_BLOCKS: usize = 256;
/// How often a request may find one segment damaged, so that a disk which fails at random ends it.
const MAX_MENDS: usize = 3;

/// A place in the life of a log, which only a restore takes it back before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct End {
    /// The last one that is not empty, and its length.
    pub segment: u64,
    len: u32,
    last_arrival: Stamp,
}

/// The message log. It starts no thread and reads no clock, and any thread may call it.
//
// Locks are taken in the order of the fields. No disk is waited for under `state`.
pub struct Store {
    pub(crate) disk: Box<Owing>,
    pub(crate) config: Config,
    pub(crate) scrub: Mutex<Scrub>,
    pub(crate) writer: Mutex<Writer>,
    /// Held while a closed segment's files, or the notes, are written or removed.
    pub(crate) files: Mutex<()>,
    pub(crate) saved: Mutex<Saved>,
    pub(crate) notes: RwLock<Notes>,
    pub(crate) state: RwLock<State>,
    pub(crate) summaries: Summaries,
    /// The count of damage that the caller has been told of.
    reported: AtomicU64,
}

pub(crate) type Segments = Arc<Vec<Arc<Segment>>>;

pub(crate) struct State {
    /// By number. Copied on write, so a request keeps the list that it started with.
    pub segments: Segments,
    /// The number of the segment that takes appends, and when it began to.
    pub active: Option<(u64, Stamp)>,
    pub history: History,
    pub expiry: Expiry,
    /// The horizons that it has gone back from, as when the retention grows. Each is with the segment
    /// and offset at which the log then ended.
    pub retreats: Vec<(Stamp, (u64, u32))>,
    /// See [`Position`](crate::Position).
    pub revision: u64,
    pub fault: Option<DiskFault>,
    /// Expired segments that are being deleted. The manifest no longer promises them.
    pub doomed: BTreeSet<u64>,
    pub duty: Option<Duty>,
    pub unreadable: Unreadable,
}

impl Store {
    /// Recovers whatever `disk` holds. Damage does not stop it, nor does a disk that takes no writes:
    /// see [`Condition`]. `now` serves only to date a loss.
    pub fn open(disk: impl Disk, config: Config, now: Stamp) -> Result<Self, StoreError> {
        let disk = Owing::new(disk);
        let found = recover(&disk, &config, now)?;
        let notes = Notes::load(&disk, found.history.noted)?;
        let last = found.segments.last().filter(|_| found.resumes);
        let active = last.map(|it| (it.facts.number, it.facts.stored.first.min(now)));
        let (segments, expiry) = (Arc::new(found.segments), Expiry::default());
        let state = State {
            segments,
            active,
            history: History { noted: notes.noted(), ..found.history },
            expiry,
            retreats: Vec::new(),
            revision: 0,
            fault: disk.settle().err().as_ref().map(DiskFault::of),
            doomed: BTreeSet::new(),
            duty: None,
            unreadable: Unreadable::default(),
        };
        let store = Self {
            reported: found.history.damage.into(),
            disk: Box::new(disk),
            config,
            scrub: Mutex::default(),
            writer: Mutex::default(),
            files: Mutex::default(),
            saved: Mutex::new(found.saved),
            notes: RwLock::new(notes),
            state: RwLock::new(state),
            summaries: Summaries::default(),
        };
        store.upkeep_manifest();
        store.upkeep_indexes();
        Ok(store)
    }

    /// Hides what has expired, which upkeep then deletes. It never waits for the disk.
    pub fn set_expiry(&self, expiry: Expiry) {
        let mut state = self.state.write();
        let old = std::mem::replace(&mut state.expiry, expiry).horizon();
        let end = state.segments.last().map(|it| (it.facts.number, it.facts.len));
        if let Some(end) = end.filter(|_| expiry.horizon() < old) {
            state.retreats.retain(|it| it.0 > old);
            state.retreats.push((old, end));
            state.revision += 1;
        }
    }

    pub(crate) fn horizon(&self) -> Stamp {
        self.state.read().expiry.horizon()
    }

    pub fn query(&self, query: &Query) -> Result<Answer, StoreError> {
        let before = self.reported.load(Relaxed);
        self.mending(|segments| {
            // An append or the scrub may have found it, and the caller must know before it
            // relies on an answer.
            let damage = self.state.read().history.damage;
            if damage > before {
                self.reported.fetch_max(damage, Relaxed);
                return Ok(Err(StoreError::Damaged));
            }
            let mut reader = Reader::new(&*self.disk, segments, self.horizon());
            query::answer(self, &mut reader, query).map(Ok)
        })?
    }

    /// The answer to a small query, if it can be had without waiting for the disk. A thread that must
    /// not block may ask this first, which saves waking another.
    pub fn query_cached(&self, query: &Query) -> Option<Answer> {
        let count = match query {
            Query::Page(scan) | Query::Keys(scan) => scan.limit,
            Query::Locate { keys, .. } | Query::Unechoed { keys, .. } => keys.len(),
            Query::Fetch { entries, .. } | Query::Held(entries) => entries.len(),
            Query::Summary { .. }
            | Query::List { .. }
            | Query::ListEach { .. }
            | Query::Published { .. }
            | Query::Arrived { .. }
            | Query::Appended { .. }
            | Query::Draw { .. }
            | Query::Unreadable(_)
            | Query::Expired(_) => return None,
        };
        let (segments, horizon) = {
            let state = self.state.read();
            let sound = state.history.damage <= self.reported.load(Relaxed);
            (sound && count <= SMALL_QUERY)
                .then(|| (state.segments.clone(), state.expiry.horizon()))?
        };
        let mut reader = Reader::new(&*self.disk, &segments, horizon);
        reader.blocks.cached_only = Some(SMALL_QUERY_BLOCKS);
        query::answer(self, &mut reader, query).ok()
    }

    /// The highest arrival on the disk. An append that repeats a message does not raise it.
    pub fn last_arrival(&self) -> Stamp {
        self.state.read().history.last_arrival
    }

    /// How far it has come, with whatever it knows to have lost.
    pub fn end(&self) -> End {
        let state = self.state.read();
        let last = state.segments.iter().map(|it| &it.facts).rfind(|it| it.full_len() > 0);
        let (segment, len) = last.map_or((0, 0), |it| (it.number, it.full_len()));
        End { segment, len, last_arrival: state.history.last_arrival }
    }

    /// Whether all that it had at `end` is here, has expired, or is counted as damage.
    pub fn has_reached(&self, end: End) -> bool {
        let state = self.state.read();
        let is_past = end.len == 0 || state.history.next_segment > end.segment;
        state.history.last_arrival >= end.last_arrival
            && state.get(end.segment).map_or(is_past, |it| it.facts.full_len() >= end.len)
    }

    /// [`Condition::messages`].
    pub fn messages(&self) -> u64 {
        self.state.read().messages()
    }

    /// [`Condition::damage`], without taking the caller to have been told of it.
    pub fn damage(&self) -> u64 {
        self.state.read().history.damage
    }

    pub fn condition(&self) -> Condition {
        let state = self.state.read();
        self.reported.fetch_max(state.history.damage, Relaxed);
        let bytes = state.bytes();
        let room = self.config.publish_limit().saturating_sub(bytes);
        let too_much =
            room.saturating_mul(CROWDING_FACTOR).max(self.config.max_bytes / CROWDING_SHARE);
        Condition {
            last_arrival: state.history.last_arrival,
            last_stored: state
                .segments
                .iter()
                .map(|it| it.facts.stored.last)
                .max()
                .unwrap_or_default(),
            damage: state.history.damage,
            last_lost: state.history.last_lost,
            messages: state.messages(),
            unreadable: state.unreadable.len() as u64,
            bytes,
            full_len: state.segments.iter().map(|it| u64::from(it.facts.full_len())).sum(),
            max_bytes: self.config.max_bytes,
            full: room < self.config.max_bytes / NEARLY_FULL,
            fault: state.fault,
            crowding: (bytes > too_much).then(|| state.topic_above(too_much)).flatten(),
        }
    }

    pub fn holdings(&self) -> Holdings {
        let state = self.state.read();
        let contents = state.segments.iter().flat_map(|it| it.contents()).collect();
        Holdings { contents, heavy: state.heavy() }
    }

    pub(crate) fn segments(&self) -> Segments {
        self.state.read().segments.clone()
    }

    /// Runs `read`, and again each time that it trips over a segment which is then mended.
    pub(crate) fn mending<T>(
        &self,
        mut read: impl FnMut(&[Arc<Segment>]) -> Result<T, Fault>,
    ) -> Result<T, StoreError> {
        let mut mended = Vec::new();
        loop {
            let segments = self.segments();
            let number = match read(&segments) {
                Ok(value) => return Ok(value),
                Err(Fault::Io(error)) => return Err(error.into()),
                Err(Fault::Unreadable(number, rows)) => {
                    self.note_unreadable(number, rows);
                    return Err(StoreError::Io(format!(
                        "cannot read {}",
                        FileName::Segment(number)
                    )));
                }
                Err(Fault::Damaged(number)) => number,
            };
            mended.push(number);
            if mended.iter().filter(|it| **it == number).count() > MAX_MENDS {
                return Err(StoreError::Io(format!(
                    "segment {number} reads differently each time"
                )));
            }
            let segment = segments.iter().find(|it| it.facts.number == number);
            self.mend(number, segment.map(|it| it.edition))?;
        }
    }

    pub(crate) fn save_manifest(&self) -> io::Result<()> {
        let mut saved = self.saved.lock();
        let manifest = self.state.read().manifest();
        saved.save(&*self.disk, manifest)
    }
}

impl State {
    pub fn bytes(&self) -> u64 {
        self.segments.iter().map(|segment| segment.bytes()).sum()
    }

    fn messages(&self) -> u64 {
        self.segments.iter().map(|it| u64::from(it.facts.messages)).sum()
    }

    pub fn is_active(&self, number: u64) -> bool {
        self.active.is_some_and(|(active, _)| active == number)
    }

    pub fn get(&self, number: u64) -> Option<&Arc<Segment>> {
        self.segments.iter().rfind(|it| it.facts.number == number)
    }

    /// Puts `segment` in the place of the one with its number, and returns that one, so that the
    /// caller can free its memory after the lock.
    pub fn replace(&mut self, segment: Segment) -> Arc<Segment> {
        let segments = Arc::make_mut(&mut self.segments);
        let slot = segments.iter_mut().rfind(|it| it.facts.number == segment.facts.number);
        std::mem::replace(slot.expect("a segment in use is listed"), Arc::new(segment))
    }

    pub fn manifest(&self) -> Manifest {
        let kept = self.segments.iter().filter(|it| !self.doomed.contains(&it.facts.number));
        let extents = kept
            .map(|it| &it.facts)
            .map(|facts| (facts.number, Extent { len: facts.len, last_stored: facts.stored.last }));
        Manifest { history: self.history, segments: extents.collect() }
    }

    /// The heaviest topic, if it takes more than `bytes` in the segments where it is the heaviest.
    fn topic_above(&self, bytes: u64) -> Option<TopicId> {
        let (topic, total) = self.heavy().into_iter().max_by_key(|(_, total)| *total)?;
        (total > bytes).then_some(topic)
    }

    fn heavy(&self) -> Map<TopicId, u64> {
        let mut totals = Map::default();
        for (weight, topic) in self.segments.iter().filter_map(|it| it.heaviest()) {
            *totals.entry(topic).or_default() += weight;
        }
        totals
    }
}
