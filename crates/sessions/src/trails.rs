//! The [trails](trail) of all channels, each with a file. No delivery waits for the disk, though
//! the answer to a read mark does.

use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use base::{Key, Stamp, TopicId, codec};
use client::{Code, Refusal};
use foldhash::{HashMap, HashSet};
use mesh::Cursor;
use parking_lot::{Mutex, MutexGuard};
use trail::{Trail, user_of};
use users::{Kind, User};

use super::mailbox::Delivery;
use super::{Session, clock};

pub const FOLDER: &str = "trails";
const FORMAT: u8 = 3;
const SAVE_INTERVAL: Duration = Duration::from_secs(15);
/// The entries that all trails are thinned to. Each may grow to twice its part.
const MAX_ENTRIES: usize = 1 << 17;
/// The channels that a user's devices have left, and are remembered in, counted for each device.
const MAX_LEFT: usize = 800;

pub struct Trails {
    /// Held while a file is written.
    folder: Mutex<PathBuf>,
    /// Read marks wait here, and not each on a thread.
    turn: tokio::sync::Mutex<()>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    all: HashMap<TopicId, Trail>,
    unsaved: HashSet<TopicId>,
    /// Those in which a read mark has moved since their last save.
    marked: HashSet<TopicId>,
}

impl Trails {
    /// A damaged file costs its channel's users a warning.
    pub fn open(folder: PathBuf) -> io::Result<Arc<Self>> {
        let mut state = State::default();
        for entry in durable::unless_absent(&folder, folder.read_dir())?.into_iter().flatten() {
            let path = entry?.path();
            let bytes = if path.is_dir() { None } else { durable::read_if_there(&path)? };
            match bytes.and_then(|bytes| decode(&bytes)) {
                Some((topic, mut trail)) if path == file_of(&folder, topic) => {
                    trail.reopen(clock::wall_clock());
                    state.all.insert(topic, trail);
                    state.unsaved.insert(topic);
                }
                _ => _ = std::fs::remove_file(&path),
            }
        }
        Ok(Arc::new(Self { folder: Mutex::new(folder), turn: ().into(), state: Mutex::new(state) }))
    }

    pub async fn run(self: &Arc<Self>) {
        loop {
            tokio::time::sleep(SAVE_INTERVAL).await;
            let trails = self.clone();
            if !trails.state.lock().unsaved.is_empty() {
                _ = tokio::task::spawn_blocking(move || trails.save()).await;
            }
        }
    }

    pub fn save(&self) {
        let unsaved = {
            let mut state = self.state.lock();
            state.forget_absent(clock::wall_clock());
            state.unsaved.clone()
        };
        let mut failure = None;
        for topic in unsaved {
            failure =
                self.save_one(topic, |state| state.unsaved.contains(&topic)).err().or(failure);
        }
        failure.inspect(|error| tracing::warn!(%error, "cannot save the trails of IRC's channels"));
    }

    /// It asks `is_due` only once any write that is under way has ended.
    fn save_one(&self, topic: TopicId, is_due: impl Fn(&State) -> bool) -> io::Result<()> {
        let (folder, mut state) = (self.folder.lock(), self.state.lock());
        if !is_due(&state) {
            return Ok(());
        }
        state.unsaved.remove(&topic);
        let was_marked = state.marked.remove(&topic);
        let trail = state.all.get(&topic);
        let has_marks = trail.is_some_and(Trail::has_marks);
        let body = trail.map(|it| codec::encode(&(FORMAT, topic, it)));
        drop(state);
        write(&folder, topic, body, has_marks).inspect_err(|_| {
            let mut state = self.state.lock();
            state.unsaved.insert(topic);
            state.marked.extend(was_marked.then_some(topic));
        })
    }

    pub(super) fn join(&self, topic: TopicId, device: &str, cursor: &Cursor) {
        let mut state = self.state.lock();
        state.all.entry(topic).or_default();
        state.change(topic, |trail| trail.join(clock::wall_clock(), device, cursor));
    }

    pub(super) fn leave(&self, topic: TopicId, device: &str) {
        self.state.lock().change(topic, |trail| trail.leave(clock::wall_clock(), device));
    }

    pub(super) fn on_messages<'a>(&self, topic: TopicId, all: impl Iterator<Item = &'a Delivery>) {
        self.state.lock().change(topic, |trail| {
            all.for_each(|it| trail.on_message(it.message.key, &it.cursor));
        });
    }
}

impl State {
    fn change(&mut self, topic: TopicId, change: impl FnOnce(&mut Trail)) {
        let part = MAX_ENTRIES / self.all.len().max(1);
        let Some(trail) = self.all.get_mut(&topic) else { return };
        change(trail);
        let room = (256 + 64 * trail.members()).min(part).clamp(4, 4096);
        if trail.entries() > 2 * room {
            trail.thin(room);
        }
        self.unsaved.insert(topic);
    }

    fn forget_absent(&mut self, now: Stamp) {
        let mut absences = HashMap::<_, Vec<_>>::default();
        for (&topic, trail) in &self.all {
            for (device, at) in trail.absent() {
                absences.entry(user_of(device)).or_default().push((at, topic, device));
            }
        }
        let mut forgotten = Vec::new();
        for mut left in absences.into_values() {
            left.sort_unstable_by_key(|it| it.0);
            let expired = left.partition_point(|it| now - it.0 > mesh::RETENTION);
            left.truncate(expired.max(left.len().saturating_sub(MAX_LEFT)));
            forgotten.extend(left.into_iter().map(|it| (it.1, it.2.to_owned())));
        }
        for (topic, device) in forgotten {
            self.change(topic, |trail| trail.forget(&device));
        }
        self.all.retain(|_, trail| trail.members() > 0);
    }
}

impl Session {
    /// The one way from a client's commands to the trails.
    fn trails(&self) -> Result<MutexGuard<'_, State>, Refusal> {
        self.user.check()?;
        self.user.check_topics(Kind::Read)?;
        Ok(self.service.trails.state.lock())
    }

    /// A cursor for this device, which names one of the messages in `named` as the last that it saw.
    pub fn find_on_trail(&self, topic: TopicId, named: RangeInclusive<Key>) -> Option<Cursor> {
        let state = self.trails().ok()?;
        Cursor::decode(state.all.get(&topic)?.find(&self.subscriptions.device, named)?, topic).ok()
    }

    /// See [`Trail::on_named`].
    pub fn note_named(&self, topic: TopicId, named: Key) -> Option<Key> {
        let (mut state, mut gap) = (self.trails().ok()?, None);
        state.change(topic, |trail| gap = trail.on_named(&self.subscriptions.device, named));
        gap
    }

    /// The client is shown its own message, perhaps ahead of the stream.
    pub fn note_echo(&self, topic: TopicId, key: Key) {
        let Ok(mut state) = self.trails() else { return };
        state.change(topic, |trail| {
            trail.on_shown(key, trail.position());
            trail.on_echo(&self.subscriptions.device, key);
        });
    }

    pub fn note_whole_history(&self, topic: TopicId) {
        let Ok(mut state) = self.trails() else { return };
        state.change(topic, |it| it.on_whole_history(&self.subscriptions.device));
    }

    /// The `most` recent messages that this device is known to have had by then.
    pub fn shown_on_trail(
        &self,
        topic: TopicId,
        named: RangeInclusive<Key>,
        most: usize,
    ) -> Vec<Key> {
        let Ok(state) = self.trails() else { return Vec::new() };
        let shown = state.all.get(&topic).map(|it| it.shown(&self.subscriptions.device, named));
        shown.into_iter().flatten().take(most).collect()
    }

    /// Returns this user's read mark, once it has moved on to `read`. A read-only token does not move it.
    pub fn mark_on_trail(
        &self,
        topic: TopicId,
        read: Option<Stamp>,
    ) -> Result<Option<Stamp>, Refusal> {
        let read = read.filter(|_| self.user.check_topics(Kind::Publish).is_ok());
        let (read, mut mark) = (read.min(Some(clock::wall_clock() + mesh::MAX_AHEAD)), None);
        let (mut state, mut before) = (self.trails()?, None);
        state.change(topic, |trail| {
            [before, mark] = [None, read].map(|it| trail.mark(&self.subscriptions.device, it));
        });
        state.marked.extend((mark != before).then_some(topic));
        Ok(mark)
    }

    /// Ends once the channel's read marks are on the disk. One write serves all that wait.
    pub fn save_marks(&self, topic: TopicId) -> impl Future<Output = Result<(), Refusal>> + use<> {
        let trails = self.service.trails.clone();
        async move {
            let (_turn, trails) = (trails.turn.lock().await, trails.clone());
            let save = move || trails.save_one(topic, |state| state.marked.contains(&topic));
            let saved = tokio::task::spawn_blocking(save).await.unwrap_or_else(|it| Err(it.into()));
            saved.map_err(|it| {
                Refusal::new(Code::Unavailable, format!("cannot save it: {}", it.kind()))
            })
        }
    }

    pub fn trail_position(&self, topic: TopicId) -> u64 {
        self.trails().ok().and_then(|state| state.all.get(&topic).map(Trail::position)).unwrap_or(0)
    }

    /// The client is shown messages up to `key`, apart from the stream as it has gone on `since` a
    /// position. With a cursor, it lacks nothing behind that.
    pub fn note_shown(&self, topic: TopicId, key: Key, since: u64, cursor: Option<&Cursor>) {
        let Ok(mut state) = self.trails() else { return };
        state.change(topic, |trail| {
            trail.on_shown(key, since);
            cursor.into_iter().for_each(|it| trail.on_answer(&self.subscriptions.device, key, it));
        });
    }
}

/// A device is known by its token, and by the name that its client gives.
pub(super) fn device(user: &User, client_name: &str) -> String {
    let names = codec::encode(&(&user.token_hash, client_name));
    format!("{} {}", user.key, &blake3::hash(&names).to_hex()[..16])
}

fn file_of(folder: &Path, topic: TopicId) -> PathBuf {
    folder.join(hex::encode(topic.0))
}

/// Only one that `has_marks` is synced. Of any other an older file is as true, and a torn one fails its hash.
fn write(folder: &Path, topic: TopicId, body: Option<Vec<u8>>, has_marks: bool) -> io::Result<()> {
    let (path, draft) = (file_of(folder, topic), folder.join("draft"));
    let Some(mut bytes) = body else {
        return if path.exists() { std::fs::remove_file(path) } else { Ok(()) };
    };
    bytes.extend(blake3::hash(&bytes).as_bytes());
    durable::create_folder(folder)?;
    if has_marks {
        return durable::write_private(&path, &bytes);
    }
    std::fs::write(&draft, bytes)?;
    std::fs::rename(draft, path)
}

fn decode(bytes: &[u8]) -> Option<(TopicId, Trail)> {
    let (body, _) = bytes.split_last_chunk().filter(|it| blake3::hash(it.0).as_bytes() == it.1)?;
    let (format, topic, trail): (u8, _, _) = codec::decode(body).ok()?;
    (format == FORMAT).then_some((topic, trail))
}
