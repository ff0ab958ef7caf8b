//! A disk that fails for a while, and harms no byte, costs the log nothing.

use std::io;
use std::sync::{Arc, Mutex};

use store::{Disk, FileName, Gap, MemoryDisk};

use crate::*;

const COUNT: u64 = 150;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Call {
    List,
    Create,
    Read,
    Write,
    Truncate,
    Sync,
    Remove,
    SyncFolder,
}

/// Says of a call, its file and the bytes that it reads, whether it fails.
type Rule = Box<dyn Fn(Call, Option<FileName>, std::ops::Range<u64>) -> bool + Send>;

#[derive(Clone, Default)]
pub struct Flaky {
    pub sound: MemoryDisk,
    rule: Arc<Mutex<Option<Rule>>>,
}

impl Flaky {
    /// Four sealed segments of 35 messages, and the active one of 10.
    pub fn filled() -> (Self, Vec<Append>) {
        let (disk, sent) = (Self::default(), publishes(START, COUNT));
        let store = disk.open().unwrap();
        sent.chunks(5).for_each(|batch| store.append(batch).unwrap());
        store.upkeep();
        (disk, sent)
    }

    pub fn open(&self) -> Result<Store, store::StoreError> {
        Store::open(self.clone(), small_segments(), START).inspect(|it| _ = at(it, START))
    }

    pub fn fail(&self, rule: Option<Rule>) {
        *self.rule.lock().unwrap() = rule;
    }

    fn unless_failing(
        &self,
        call: Call,
        name: Option<FileName>,
        bytes: std::ops::Range<u64>,
    ) -> io::Result<&MemoryDisk> {
        match self.rule.lock().unwrap().as_ref().is_some_and(|fails| fails(call, name, bytes)) {
            true => Err(rustix::io::Errno::IO.into()),
            false => Ok(&self.sound),
        }
    }
}

impl Disk for Flaky {
    fn list(&self) -> io::Result<Vec<(FileName, u64)>> {
        self.unless_failing(Call::List, None, 0..0)?.list()
    }

    fn create(&self, name: FileName) -> io::Result<()> {
        self.unless_failing(Call::Create, Some(name), 0..0)?.create(name)
    }

    fn read(&self, name: FileName, at: u64, buffer: &mut [u8]) -> io::Result<()> {
        let bytes = at..at + buffer.len() as u64;
        self.unless_failing(Call::Read, Some(name), bytes)?.read(name, at, buffer)
    }

    fn write(&self, name: FileName, at: u64, bytes: &[u8]) -> io::Result<()> {
        self.unless_failing(Call::Write, Some(name), 0..0)?.write(name, at, bytes)
    }

    fn truncate(&self, name: FileName, len: u64) -> io::Result<()> {
        self.unless_failing(Call::Truncate, Some(name), 0..0)?.truncate(name, len)
    }

    fn sync(&self, name: FileName) -> io::Result<()> {
        self.unless_failing(Call::Sync, Some(name), 0..0)?.sync(name)
    }

    fn remove(&self, name: FileName) -> io::Result<()> {
        self.unless_failing(Call::Remove, Some(name), 0..0)?.remove(name)
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.unless_failing(Call::SyncFolder, None, 0..0)?.sync_folder()
    }
}

/// How many messages the pages of all topics have. `None` if one is refused.
pub fn paged(store: &Store) -> Option<usize> {
    let pages = Vec::from_iter((0..5).map(|n| match store.query(&latest(&topic(n), 999)) {
        Ok(Answer::Records { records, .. }) => Some(records.len()),
        _ => None,
    }));
    pages.into_iter().sum()
}

#[test]
fn each_kind_of_call_fails_for_a_while_on_each_kind_of_file_and_nothing_is_lost() {
    use Call::*;
    let all = [List, Create, Read, Write, Truncate, Sync, Remove, SyncFolder];
    for calls in all.map(|it| vec![it]).into_iter().chain([vec![Read, Write, Sync], all.into()]) {
        for ending in ["", "1.log", "4.log", ".index", ".manifest", ".expired"] {
            for (starts_in_it, restarts) in
                [(false, false), (false, true), (true, false), (true, true)]
            {
                let case = format!("{calls:?} of *{ending}, {starts_in_it}, {restarts}");
                let (disk, mut sent) = Flaky::filled();
                let mut store = disk.open();
                let overdue = publishes(START - seconds(60), 2);
                store.as_ref().unwrap().append(&overdue[..1]).unwrap();
                let calls = calls.clone();
                disk.fail(Some(Box::new(move |call, name, _| {
                    calls.contains(&call) && name.is_none_or(|it| it.to_string().ends_with(ending))
                })));
                if starts_in_it {
                    store = disk.open();
                }
                let more = publishes(START + seconds(1), 60);
                let mut confirmed = sent.len();
                for (store, batch) in store.iter().cycle().zip(more.chunks(10)) {
                    assert!(paged(store).is_none_or(|count| count == confirmed), "{case}");
                    confirmed += store.append(batch).map_or(0, |()| batch.len());
                    _ = store.append(&overdue[1..]);
                    store.upkeep();
                }
                disk.fail(None);
                let store =
                    store.ok().filter(|_| !restarts).unwrap_or_else(|| disk.open().unwrap());
                assert_eq!((store.upkeep().damage, store.upkeep().fault), (0, None), "{case}");
                assert!(paged(&store) >= Some(confirmed), "{case}");
                store.append(&more).unwrap();
                sent.extend(more);
                assert_eq!(paged(&disk.open().unwrap()), Some(sent.len()), "{case}");
            }
        }
    }
}

#[test]
fn a_segment_that_reads_as_zeros_for_a_while_is_kept_until_it_would_have_expired() {
    for (name, was_open) in [(FileName::Segment(1), true), (FileName::Segment(4), false)] {
        let (disk, _) = Flaky::filled();
        let len = || disk.list().unwrap().into_iter().find(|it| it.0 == name).map(|it| it.1);
        let (before, running) = (len(), was_open.then(|| disk.open().unwrap()));
        disk.write(name, 0, &vec![0; before.unwrap() as usize]).unwrap();
        let store = running.unwrap_or_else(|| disk.open().unwrap());
        (0..3).for_each(|_| assert!(store.upkeep().damage > 0));
        assert_eq!(len(), before);
        at(&store, START + seconds(21)).upkeep();
        assert_eq!(len(), None);
    }
}

#[test]
fn a_stopped_log_gives_all_that_it_can_and_names_the_rest() {
    let [second, last] = [1, 4].map(FileName::Segment);
    let list = |harm: &dyn Fn(&Flaky, u64)| {
        let ((disk, sent), mut count) = (Flaky::filled(), 0);
        harm(&disk, 40 + sent[0].record.bytes().len() as u64);
        let gaps = store::list_records(&disk, |_, _| count += 1).unwrap();
        assert!(gaps.len() <= 1, "{gaps:?}");
        (COUNT - count, gaps.into_iter().next())
    };
    assert_eq!(list(&|_, _| ()), (0, None));
    assert_eq!(
        list(&|disk, frame| disk.write(last, 10 * frame, b"torn").unwrap()),
        (0, Some(Gap::Torn(last, 4)))
    );
    assert_eq!(list(&|disk, _| disk.remove(last).unwrap()), (10, Some(Gap::Missing(last))));
    for name in [second, last] {
        let short = list(&|disk, frame| disk.truncate(name, 5 * frame).unwrap());
        assert!(matches!(short, (30 | 5, Some(Gap::Short(it, _))) if it == name));
        let zeroed = list(&|disk, frame| disk.write(name, 9 * frame, &[0; 9]).unwrap());
        assert!(matches!(zeroed, (1, Some(Gap::Damaged(it, _))) if it == name));
        let bad_page = |disk: &Flaky, _| {
            disk.fail(Some(Box::new(move |_, file, bytes| {
                file == Some(name) && bytes.start < 4096
            })))
        };
        assert!(matches!(list(&bad_page), (10..20, Some(Gap::Unreadable(it, _))) if it == name));
    }
    let no_manifest =
        |disk: &Flaky, _| (0..2).for_each(|n| disk.remove(FileName::Manifest(n)).unwrap());
    assert_eq!(list(&no_manifest), (0, Some(Gap::NoManifest)));
}

fn contents(disk: &impl Disk, name: FileName) -> Vec<u8> {
    let (_, len) = disk.list().unwrap().into_iter().find(|it| it.0 == name).unwrap();
    let mut bytes = vec![0; len as usize];
    disk.read(name, 0, &mut bytes).unwrap();
    bytes
}

fn put(disk: &impl Disk, name: FileName, bytes: &[u8]) {
    disk.create(name).and_then(|()| disk.write(name, 0, bytes)).unwrap();
}

#[test]
fn a_segment_that_was_away_short_or_misread_is_taken_up_again() {
    for (harm, restarts) in (0..3).flat_map(|harm| (0..4).map(move |restarts| (harm, restarts))) {
        for name in [1, 4].map(FileName::Segment) {
            let (disk, _) = Flaky::filled();
            let (mut store, bytes) = (disk.open().unwrap(), contents(&disk, name));
            match harm {
                0 => disk.remove(name).unwrap(),
                1 => put(&disk, name, &bytes[..500]),
                _ => put(&disk, name, &vec![0; bytes.len()]),
            }
            if restarts & 1 != 0 {
                store = disk.open().unwrap();
            }
            (0..3).for_each(|_| assert!(store.upkeep().last_lost > Stamp(0)));
            put(&disk, name, &bytes);
            if restarts & 2 != 0 {
                store = disk.open().unwrap();
            }
            let lost = (0..30).map(|_| store.upkeep().last_lost).min();
            assert_eq!(
                (lost, paged(&store)),
                (Some(Stamp(0)), Some(150)),
                "{name} {harm} {restarts}"
            );
        }
    }
}

#[test]
fn an_older_log_that_is_copied_over_the_current_one_is_damage() {
    let (disk, _) = Flaky::filled();
    let (backup, store) = (disk.sound.snapshot(), disk.open().unwrap());
    publishes(START + seconds(1), 60).chunks(5).for_each(|batch| store.append(batch).unwrap());
    store.upkeep();
    for (name, _) in backup.list().unwrap() {
        put(&disk, name, &contents(&backup, name));
    }
    for _ in 0..2 {
        let store = disk.open().unwrap();
        assert_eq!((store.upkeep().damage, paged(&store)), (1, Some(185)));
    }
}

#[test]
fn a_loss_outlasts_the_manifest_of_a_backup_until_its_records_are_read_again() {
    for (cut, left) in [(0, 150), (1, 149)] {
        let (disk, _) = Flaky::filled();
        let (backup, name) = (disk.sound.snapshot(), FileName::Segment(4));
        let bytes = contents(&disk, name);
        put(&disk, name, &bytes[..500]);
        (0..2).for_each(|_| _ = disk.open().unwrap().upkeep());
        for (name, _) in backup.list().unwrap() {
            put(&disk, name, &contents(&backup, name));
        }
        put(&disk, name, &bytes[..bytes.len() - cut]);
        let store = disk.open().unwrap();
        assert!(store.condition().last_lost > Stamp(0));
        assert_eq!((store.upkeep().last_lost > Stamp(0), paged(&store)), (cut > 0, Some(left)));
    }
}

#[test]
fn a_segment_that_is_put_back_brings_what_the_manifest_had_yet_to_note() {
    let ((disk, _), name) = (Flaky::filled(), FileName::Segment(4));
    let store = disk.open().unwrap();
    store.append(&publishes(START + seconds(1), 5)).unwrap();
    let bytes = contents(&disk, name);
    disk.remove(name).unwrap();
    let reopened = disk.open().unwrap();
    put(&disk, name, &[&bytes[..], b"a torn tail"].concat());
    let condition = reopened.upkeep();
    assert_eq!((condition.last_lost, condition.last_arrival), (Stamp(0), store.last_arrival()));
    assert_eq!([paged(&reopened), paged(&disk.open().unwrap())], [Some(155); 2]);
}

#[test]
fn the_records_of_a_bad_sector_stay_listed_and_a_copy_takes_their_place() {
    let (disk, sent) = Flaky::filled();
    let store = disk.open().unwrap();
    let before = store.query(&latest(&topic(0), 999));
    disk.fail(Some(Box::new(|call, name, bytes| {
        (call, name) == (Call::Read, Some(FileName::Segment(1))) && bytes.start < 4096
    })));
    assert_eq!(store.upkeep().unreadable, 19);
    assert!(paged(&store).is_none() && listed(&store).len() == sent.len());
    let Ok(Answer::Entries { entries, .. }) = store.query(&Query::Unreadable(Span::ALL)) else {
        panic!("the log has no answer")
    };

    let wanted = sent.iter().filter(|it| entries.iter().any(|named| named.0 == entry(it)));
    let later = START + seconds(9);
    let copy = |it: &Append| Append { copy: true, arrived: later, stored_at: later, ..it.clone() };
    store.append(&Vec::from_iter(wanted.map(copy))).unwrap();
    store.upkeep();
    for store in [store, disk.open().unwrap()] {
        let condition = store.upkeep();
        assert_eq!((condition.unreadable, condition.damage, condition.messages), (0, 0, COUNT));
        assert_eq!((paged(&store), summarised(&store)), (Some(sent.len()), sent.len()));
        assert_eq!(store.query(&latest(&topic(0), 999)), before);
    }
}
