//! The data folder, and the threads that keep its IO off the event loop.

mod label;
mod marker;
mod reach;
mod reserved;
mod state;
mod workers;

use std::collections::VecDeque;
use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use base::NodeId;
use membership::Charter;
use mesh::Input;
use replica::Intact;
use store::{Append, Condition, Expiry, FileDisk, Holdings, Query, Store, StoreError};

pub use self::label::check_labels;
pub use self::marker::mark_stopped;
use self::marker::{Marker, Position};
use self::reach::{Finding, Reach};
pub use self::reserved::Room;
pub use self::state::Saved;
use self::state::{Change, State, Version};
pub use self::workers::Reporter;
use crate::bell::Bell;
use crate::config::Rate;
use transport::clock;

/// The folder of the message log, within a node's data folder.
pub const LOG_FOLDER: &str = "log";
/// The file there that names its network.
pub const NETWORK_LABEL: &str = "network";
const STATE_FILE: &str = "state.redb";
/// Threads for queries that a user may be waiting for.
const READERS: usize = 2;
/// A lone query costs less than waking one of those. More than this many at once go to them.
const QUERIES_HERE: usize = 2;
const ALIVE: &str = "a disk thread runs until its queue is closed";

/// Fields drop in order: the queues close, the threads finish, and only then is the lock released.
pub struct Disk {
    log: Option<Log>,
    /// `None` if nothing is kept.
    saver: Option<Sender<Vec<Change>>>,
    changes: Vec<Change>,
    reporter: Reporter,
    results: Receiver<Input>,
    /// Finished work that goes before `results`.
    ready: VecDeque<Input>,
    /// The queries that were tried on this thread since the last submit.
    answered_here: usize,
    threads: Threads,
    marker: Arc<OnceLock<Marker>>,
    lock: Option<File>,
    /// The state file as it was found, and before this process's first write.
    versions: Option<[Version; 2]>,
    /// The data folder had this node's label before this start.
    was_labelled: bool,
    /// No note can vouch for the folder.
    is_doubtful: bool,
    /// The log is not the one that was last opened beside the state file.
    is_log_foreign: bool,
}

struct Log {
    store: Arc<Store>,
    reach: Arc<Reach>,
    appender: Sender<Vec<Append>>,
    readers: Sender<(u64, Query)>,
    /// Queries over whole spans can be slow, so they have a thread of their own.
    surveyor: Sender<(u64, Query)>,
    appends: Vec<Append>,
    /// The log's count of damage when the core was last told of any.
    told_damage: u64,
}

impl Log {
    /// Several threads find damage and report it, so an answer with a hole can overtake the news.
    fn vet(&mut self, input: &mut Input) {
        match input {
            Input::Condition(condition) => {
                self.told_damage = self.told_damage.max(condition.damage);
            }
            Input::Answered { result, .. } => {
                let damage = self.store.damage();
                if std::mem::replace(&mut self.told_damage, damage) < damage {
                    *result = Err(StoreError::Damaged);
                }
            }
            _ => {}
        }
    }
}

#[derive(Default)]
struct Threads(Vec<JoinHandle<()>>);

impl Threads {
    fn spawn(&mut self, name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
        self.0.push(std::thread::Builder::new().name(name.into()).spawn(work)?);
        Ok(())
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        // A thread that panicked has said so itself.
        self.0.drain(..).for_each(|thread| _ = thread.join());
    }
}

impl Disk {
    /// A disk that forgets what it is told to save.
    pub fn new(bell: Arc<Bell>) -> Self {
        let ((sender, results), marker) = (mpsc::channel(), Arc::default());
        Self {
            log: None,
            saver: None,
            changes: Vec::new(),
            reporter: Reporter { results: sender, bell, marker: Arc::clone(&marker) },
            results,
            ready: VecDeque::new(),
            answered_here: 0,
            threads: Threads::default(),
            marker,
            versions: None,
            lock: None,
            was_labelled: false,
            is_doubtful: false,
            is_log_foreign: false,
        }
    }

    /// Locks the data folder, reads what was saved there, and keeps later saves.
    pub fn open_state(
        &mut self,
        data: &Path,
        charter: &Charter,
        me: NodeId,
        room: Room,
    ) -> Result<Saved> {
        self.lock = Some(lock(data)?);
        let (state, saved) = State::open(data.join(STATE_FILE), room)?;
        self.was_labelled = label::claim(data, charter, me, &saved)?;
        (self.versions, self.is_doubtful) = (Some([state.found, state.version]), state.is_unsynced);
        let ((saver, queue), reporter) = (mpsc::channel(), self.reporter.clone());
        self.threads.spawn("save", || workers::save(state, queue, reporter))?;
        self.saver = Some(saver);
        Ok(saved)
    }

    /// `rate` slows its appends, for tests.
    pub fn open_log(
        &mut self,
        data: &Path,
        me: NodeId,
        config: store::Config,
        rate: Option<Rate>,
    ) -> Result<(Condition, Holdings)> {
        let folder = data.join(LOG_FOLDER);
        let open = || {
            let disk = FileDisk::open(&folder)?;
            let was_labelled = label::claim_log(&folder, me)?;
            anyhow::Ok((was_labelled, Arc::new(Store::open(disk, config, clock::wall())?)))
        };
        let (log_was_labelled, store) =
            open().with_context(|| format!("cannot open {}", folder.display()))?;
        let (condition, holdings) = (store.condition(), store.holdings());
        // Both are labelled at one start, so a log that lacks its label has come from elsewhere.
        self.is_log_foreign = self.was_labelled && !log_was_labelled;
        let reach = Arc::new(Reach::open(data, Arc::clone(&store))?);
        let share = || (Arc::clone(&store), self.reporter.clone());

        let ((upkeep, closed), (log, reporter)) = (mpsc::channel(), share());
        let [noted, synced] = [(); 2].map(|()| Arc::clone(&reach));
        self.threads.spawn("upkeep", move || workers::upkeep(&log, &synced, closed, reporter))?;
        let ((appender, queue), (log, reporter)) = (mpsc::channel(), share());
        self.threads.spawn("append", move || {
            workers::append(&log, &noted, rate, queue, upkeep, reporter)
        })?;
        let mut pool = |name, threads| {
            let (sender, queue) = mpsc::channel();
            let queue = Arc::new(Mutex::new(queue));
            for (queue, (store, reporter)) in std::iter::repeat_n((queue, share()), threads) {
                self.threads.spawn(name, move || workers::query(&store, &queue, reporter))?;
            }
            io::Result::Ok(sender)
        };
        self.log = Some(Log {
            appender,
            readers: pool("read", READERS)?,
            surveyor: pool("survey", 1)?,
            appends: Vec::new(),
            told_damage: condition.damage,
            store,
            reach,
        });
        Ok((condition, holdings))
    }

    /// Whether the folder, whose `log` was opened so, is as its last process left it. That can be asked
    /// only once, so call it when the start can no longer fail.
    pub fn take_note(&self, data: &Path, log: &Condition) -> Intact {
        let (Some(versions), Some(Log { reach, .. })) = (self.versions, &self.log) else {
            return Intact::Unknown;
        };
        let [found, own] = versions.map(|it| Position::of(it, log));
        let (marker, intact) = Marker::open(data, found, own);
        self.marker.get_or_init(|| marker);
        // Without its state a store starts afresh, and counts as one lost disk.
        let has_state = found.state != Version::default();
        let is_behind = match (intact, reach.finding) {
            (Intact::LogAlone, _) => true,
            (_, Finding::Behind) | (Intact::Unknown, Finding::Replaced) => has_state,
            _ => false,
        };
        reach.begin(is_behind);
        match intact {
            _ if self.is_log_foreign && log.last_arrival == base::Stamp(0) => Intact::LogAlone,
            _ if is_behind => Intact::LogAlone,
            Intact::Refuted => intact,
            _ if self.is_doubtful || self.is_log_foreign => Intact::Unknown,
            _ => intact,
        }
    }

    /// For other threads whose results are to come with the disk's.
    pub fn reporter(&self) -> Reporter {
        self.reporter.clone()
    }

    pub fn append(&mut self, append: Append) {
        self.log().appends.push(append);
    }

    pub fn note_clock(&self, clock: base::Stamp) {
        self.marker.get().inspect(|marker| marker.note_clock(clock));
        self.log.iter().for_each(|log| log.reach.on_ready());
    }

    pub fn note_unsaved(&self, is_unsaved: bool) {
        self.marker.get().inspect(|marker| marker.note_unsaved(is_unsaved));
    }

    pub fn expire(&mut self, expiry: Expiry) {
        self.log().store.set_expiry(expiry);
    }

    pub fn set_spans(&mut self, spans: Option<Vec<base::Span>>) {
        self.log().store.set_spans(spans);
    }

    pub fn query(&mut self, ticket: u64, query: Query) {
        if self.answered_here < QUERIES_HERE {
            self.answered_here += 1;
            if let Some(answer) = self.log().store.query_cached(&query) {
                return self.ready.push_back(Input::Answered { ticket, result: Ok(answer) });
            }
        }
        let log = self.log();
        let is_survey = matches!(
            query,
            Query::Summary { .. }
                | Query::ListEach { .. }
                | Query::Published { .. }
                | Query::Arrived { .. }
                | Query::Appended { .. }
                | Query::Held(_)
        );
        let pool = if is_survey { &log.surveyor } else { &log.readers };
        pool.send((ticket, query)).expect(ALIVE);
    }

    pub fn save(&mut self, key: Vec<u8>, value: Option<Vec<u8>>) {
        self.changes.push((key, value));
    }

    /// Starts the appends and saves of this turn.
    pub fn submit(&mut self) {
        self.answered_here = 0;
        if let Some(log) = self.log.as_mut().filter(|log| !log.appends.is_empty()) {
            log.appender.send(std::mem::take(&mut log.appends)).expect(ALIVE);
        }
        if !self.changes.is_empty() {
            let changes = std::mem::take(&mut self.changes);
            match &self.saver {
                Some(saver) => saver.send(changes).expect(ALIVE),
                None => self.reporter.report(Input::Saved { count: changes.len() }),
            }
        }
    }

    pub fn has_finished_work(&mut self) -> bool {
        self.ready.extend(self.results.try_recv());
        !self.ready.is_empty()
    }

    /// The next piece of finished work.
    pub fn poll(&mut self) -> Option<Input> {
        let input = self.ready.pop_front().or_else(|| self.results.try_recv().ok())?;
        Some(self.vetted(input))
    }

    /// The same, but waits up to `time` for it. `None` if there is no time.
    pub fn wait(&mut self, time: Duration) -> Option<Input> {
        let time = Some(time).filter(|it| !it.is_zero())?;
        let input = self.ready.pop_front().or_else(|| self.results.recv_timeout(time).ok())?;
        Some(self.vetted(input))
    }

    fn vetted(&mut self, mut input: Input) -> Input {
        self.log.iter_mut().for_each(|log| log.vet(&mut input));
        input
    }

    fn log(&mut self) -> &mut Log {
        self.log.as_mut().expect("only a store's core uses the log")
    }
}

/// Locks the folder itself, which takes no room on a full disk.
fn lock(data: &Path) -> Result<File> {
    let name = data.display();
    let folder = durable::create_folder(data).and_then(|()| File::open(data));
    let folder = folder.with_context(|| format!("cannot open the data folder {name}"))?;
    match folder.try_lock() {
        Ok(()) => Ok(folder),
        Err(TryLockError::WouldBlock) => bail!("another node is using {name}; stop it first"),
        Err(TryLockError::Error(error)) => Err(error).context(format!("cannot lock {name}")),
    }
}

#[cfg(test)]
mod tests {
    use base::{Record, Stamp, TopicId};
    use store::Entry;

    use super::*;

    /// Such a log may be any store's from an earlier release, and reach further than our own did.
    #[test]
    fn a_log_without_a_label_is_resumed_only_at_the_upgrade() {
        let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
        let bell = Arc::new(Bell::new(poll.registry(), mio::Token(0)).unwrap());
        let (data, me, mint) =
            (folder.path(), NodeId([1; 32]), membership::mint::Mint::new("a", 1, 1));
        let resumes_without = |labels: &[&str]| {
            labels.iter().for_each(|it| std::fs::remove_file(data.join(it)).unwrap());
            let mut disk = Disk::new(bell.clone());
            disk.open_state(data, mint.charter(), me, Room::ToDouble).unwrap();
            let (log, _) = disk.open_log(data, me, store::Config::default(), None).unwrap();
            let intact = disk.take_note(data, &log);
            disk.save(vec![0], None);
            disk.submit();
            matches!(intact, Intact::ByMarker | Intact::ByMemory { .. })
        };
        let lost: [&[&str]; 5] = [&[], &[], &["node", "log/node"], &["log/node"], &[]];
        assert_eq!(lost.map(resumes_without), [false, true, true, false, true]);
    }

    /// The manifest and the index may be as old as the segment.
    #[test]
    fn a_log_that_lacks_a_publish_before_its_last_is_not_resumed() {
        let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
        let bell = Arc::new(Bell::new(poll.registry(), mio::Token(0)).unwrap());
        let (data, me, mint) =
            (folder.path(), NodeId([1; 32]), membership::mint::Mint::new("a", 1, 1));
        let resumes = |(turn, lost): (u64, u64)| {
            let mut disk = Disk::new(bell.clone());
            disk.open_state(data, mint.charter(), me, Room::ToDouble).unwrap();
            let (log, _) = disk.open_log(data, me, store::Config::default(), None).unwrap();
            let intact = disk.take_note(data, &Condition { messages: log.messages - lost, ..log });
            let time = Stamp(8 * turn);
            let record = Record::decoy(TopicId([1; 16]), me, time, 0, &[0; 20]);
            disk.append(Append { record, arrived: time, stored_at: time, copy: false });
            disk.save(vec![0], None);
            disk.submit();
            matches!(intact, Intact::ByMarker | Intact::ByMemory { .. })
        };
        assert_eq!([(1, 0), (2, 0), (3, 1)].map(resumes), [false, true, false]);
    }

    #[test]
    fn a_log_that_went_back_alone_shows_at_each_start_though_none_has_saved() {
        let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
        let bell = Arc::new(Bell::new(poll.registry(), mio::Token(0)).unwrap());
        let (data, me, mint) =
            (folder.path(), NodeId([1; 32]), membership::mint::Mint::new("a", 1, 1));
        let start = || {
            let mut disk = Disk::new(bell.clone());
            disk.open_state(data, mint.charter(), me, Room::ToDouble).unwrap();
            let (log, _) = disk.open_log(data, me, store::Config::default(), None).unwrap();
            (disk.take_note(data, &log), disk)
        };
        let publish = |time| {
            let (_, mut disk) = start();
            let record = Record::decoy(TopicId([1; 16]), me, time, 0, &[0; 20]);
            disk.append(Append { record, arrived: time, stored_at: time, copy: false });
            disk.save(vec![0], None);
            disk.submit();
        };
        publish(Stamp(8));
        let files = data.join(LOG_FOLDER).read_dir().unwrap().map(|it| it.unwrap().path());
        let backup = Vec::from_iter(files.map(|path| (std::fs::read(&path).unwrap(), path)));
        publish(Stamp(16));
        backup.iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
        assert_eq!([(); 3].map(|()| start().0), [Intact::LogAlone; 3]);
        std::fs::remove_file(data.join(STATE_FILE)).unwrap();
        assert_ne!(start().0, Intact::LogAlone);
    }

    #[test]
    fn no_answer_overtakes_the_news_of_damage() {
        let (folder, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
        let mut disk = Disk::new(Arc::new(Bell::new(poll.registry(), mio::Token(0)).unwrap()));
        let config = store::Config { scrub_bytes: 0, ..<_>::default() };
        disk.open_log(folder.path(), NodeId([1; 32]), config, None).unwrap();
        let store = disk.log().store.clone();
        let record = Record::decoy(TopicId([1; 16]), NodeId([2; 32]), Stamp(3), 0, &[0; 20]);
        let entries = vec![Entry { topic: record.topic(), key: record.key() }];
        let (arrived, stored_at) = (Stamp(8), Stamp(8));
        store.append(&[Append { record, arrived, stored_at, copy: false }]).unwrap();
        let segment = folder.path().join(LOG_FOLDER).join("0000000000.log");
        let mut bytes = std::fs::read(&segment).unwrap();
        bytes[60] ^= 1;
        std::fs::write(segment, bytes).unwrap();

        // Another thread finds it, and has yet to report it.
        let query = Query::Fetch { entries, max_bytes: usize::MAX };
        assert_eq!(store.query(&query), Err(StoreError::Damaged));
        disk.query(1, query);
        match disk.wait(Duration::from_secs(60)).unwrap() {
            Input::Answered { result, .. } => assert_eq!(result, Err(StoreError::Damaged)),
            news => assert!(matches!(news, Input::Condition(it) if it.damage > 0)),
        }
    }
}
