//! What each disk thread does. A thread ends when its queue is closed.

use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, TryRecvError};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use mesh::Input;
use store::{Append, DiskFault, Query, Store};

use super::marker::{Marker, Position};
use super::reach::Reach;
use super::state::{Change, State};
use crate::bell::Bell;
use crate::config::Rate;
use crate::handicap::Drudge;

/// One sync covers at most about this many appends.
const MAX_GROUP: usize = 16_384;
const UPKEEP_INTERVAL: Duration = Duration::from_secs(1);
const SAVE_RETRY: Duration = Duration::from_millis(500);

/// The way back to the event loop.
#[derive(Clone)]
pub struct Reporter {
    pub results: Sender<Input>,
    pub bell: Arc<Bell>,
    /// A store has one.
    pub marker: Arc<OnceLock<Marker>>,
}

impl Reporter {
    /// Call before reporting what has moved the position.
    fn note(&self, change: impl FnOnce(&mut Position)) {
        if let Some(marker) = self.marker.get() {
            marker.note(change);
        }
    }

    pub fn report(&self, input: Input) {
        // Nobody listens once the node is stopping.
        if self.results.send(input).is_ok() {
            self.bell.ring();
        }
    }
}

/// Syncs together whatever came in during the last sync, and never waits for more.
/// Tells `closed` of each segment that it closes.
pub fn append(
    store: &Store,
    reach: &Reach,
    rate: Option<Rate>,
    queue: Receiver<Vec<Append>>,
    closed: Sender<()>,
    reporter: Reporter,
) {
    let (mut last_result, mut slow_disk) = (Ok(()), Drudge::new());
    let mut segments = store.segments_begun();
    while let Ok(mut group) = queue.recv() {
        while group.len() < MAX_GROUP
            && let Ok(more) = queue.try_recv()
        {
            group.extend(more);
        }
        if let Some(Rate(rate)) = rate {
            let bytes: usize = group.iter().map(|append| append.record.bytes().len()).sum();
            slow_disk.work(Duration::from_secs_f64(bytes as f64 / rate as f64));
        }
        let result = store.take(&group);
        if let (Err(error), Ok(())) = (&result, &last_result) {
            tracing::error!(%error, "cannot write to the log");
        }
        last_result = result.as_ref().map(drop).map_err(Clone::clone);
        reporter.note(|position| {
            (position.last_arrival, position.messages) = (store.last_arrival(), store.messages());
        });
        if result.is_ok() {
            reach.on_appended();
        }
        reporter.report(Input::Appended { count: group.len(), result });
        if std::mem::replace(&mut segments, store.segments_begun()) != segments {
            closed.send(()).expect("upkeep runs for as long as appends do");
        }
    }
}

pub fn query(store: &Store, queue: &Mutex<Receiver<(u64, Query)>>, reporter: Reporter) {
    let next = || queue.lock().ok()?.recv().ok();
    while let Some((ticket, query)) = next() {
        reporter.report(Input::Answered { ticket, result: store.query(&query) });
    }
}

pub fn upkeep(store: &Store, reach: &Reach, closed: Receiver<()>, reporter: Reporter) {
    let (mut reported, mut due) = (store.condition(), Instant::now() + UPKEEP_INTERVAL);
    loop {
        match closed.recv_timeout(due.saturating_duration_since(Instant::now())) {
            Err(RecvTimeoutError::Disconnected) => return store.upkeep_manifest(),
            Ok(()) if Instant::now() < due => {
                store.upkeep_indexes();
                continue;
            }
            _ => {}
        }
        reach.upkeep();
        let condition = store.upkeep();
        due = Instant::now() + UPKEEP_INTERVAL;
        if std::mem::replace(&mut reported, condition) != condition {
            reporter.note(|position| position.messages = store.messages());
            reporter.report(Input::Condition(condition));
        }
    }
}

/// Retries for as long as the node runs, since the core sends no signature that is not saved.
pub fn save(mut state: State, queue: Receiver<Vec<Change>>, reporter: Reporter) {
    while let Ok(mut changes) = queue.recv() {
        let mut count = changes.len();
        let mut failing = false;
        loop {
            let open = loop {
                match queue.try_recv() {
                    Ok(more) => {
                        count += more.len();
                        changes.extend(more);
                    }
                    Err(end) => break end == TryRecvError::Empty,
                }
            };
            keep_latest(&mut changes);
            let Err(error) = state.write(&changes) else { break };
            if !std::mem::replace(&mut failing, true) {
                tracing::error!(%error, "cannot save the ledger; retrying until the disk has room");
                let io = if let redb::Error::Io(error) = &error { Some(error) } else { None };
                reporter
                    .report(Input::SaveFault(Some(io.map_or(DiskFault::Failing, DiskFault::of))));
            }
            if !open {
                return;
            }
            std::thread::sleep(SAVE_RETRY);
        }
        if failing {
            tracing::info!("the ledger is saved again");
            reporter.report(Input::SaveFault(None));
        }
        reporter.note(|position| position.state = state.version);
        reporter.report(Input::Saved { count });
    }
}

/// Drops changes that later ones replace, which bounds what a failing disk makes us hold.
fn keep_latest(changes: &mut Vec<Change>) {
    changes.reverse();
    changes.sort_by(|a, b| a.0.cmp(&b.0));
    changes.dedup_by(|older, newer| older.0 == newer.0);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::Room;

    #[test]
    fn a_failed_save_is_retried_and_then_reported() {
        let folder = tempfile::tempdir().unwrap();
        let missing = folder.path().join("missing");
        let (state, _) = State::open(missing.join("state.redb"), Room::ToDouble).unwrap();
        let poll = mio::Poll::new().unwrap();
        let bell = Arc::new(Bell::new(poll.registry(), mio::Token(0)).unwrap());
        let ((results, reports), (saves, queue)) =
            (std::sync::mpsc::channel(), std::sync::mpsc::channel());
        let saver = std::thread::spawn(|| {
            save(state, queue, Reporter { results, bell, marker: Arc::default() })
        });
        saves.send(vec![(vec![1], Some(vec![1]))]).unwrap();
        assert!(matches!(reports.recv(), Ok(Input::SaveFault(Some(_)))));
        assert!(reports.recv_timeout(Duration::from_millis(100)).is_err());
        saves.send(vec![(vec![1], Some(vec![2]))]).unwrap();
        std::fs::create_dir(&missing).unwrap();
        drop(saves);
        saver.join().unwrap();
        assert!(matches!(reports.recv(), Ok(Input::SaveFault(None))));
        assert!(matches!(reports.recv(), Ok(Input::Saved { count: 2 })));
        assert_eq!(
            State::open(missing.join("state.redb"), Room::ToDouble).unwrap().1,
            [(vec![1], vec![2])]
        );
    }
}
