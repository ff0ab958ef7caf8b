//! Makes the time of a publish with a key or a number durable before its message leaves the node.
//!
//! One thread appends, syncs once for all that is queued, and then passes the publishes on. Those
//! with neither that a session sent behind them come this way too, to keep their order.
//! A file is named `<wall clock>-<running time>.v2`, as of its creation, and is a row of records:
//!
//! | bytes | field |
//! |---|---|
//! | 8 | the [`KeyId`] |
//! | 8 | `sent_at`, little-endian |
//! | 16, or 4 in a `.v1` file | the payload's digest |
//! | 4 | the start of the digest of the fields above |
//!
//! Each try with a key has a record. One whose `sent_at` has the bit [`UNSENT`] takes a try back. Earlier
//! releases took all of them back by the digest [`ALL`].
//!
//! With the bit [`NUMBERED`] it is a [`Row`]: the producer, the time, and then the number and the floor.
//! With [`CHECKED`] too, the floor's eight bytes hold how far it lies below the number, and the publish's [`Check`].

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use base::{Instant, NodeId, Now, Record, Stamp};
use client::wire::Sequence;
use client::{Code, Refusal, invalid};
use mesh::{Call, Command};
use parking_lot::Mutex;
use users::{Lease, Pool, Share};

use super::behind_disk::{BehindDisk, Place};
use super::clock::{self, RETRY_WINDOW};
use super::key_table::{Digest, KeyId, KeyTable, Known, digest};
use super::lost_keys::LostKeys;
use super::producers::{Check, Claim, Number, ProducerId, Producers, Row};
use super::refused;
use super::runs::{Extent, Note, Runs};
use super::switch::Switch;
use crate::Config;

const EXTENSION: &str = "v2";
const RECORD: usize = 36;
const OLD_EXTENSION: &str = "v1";
const OLD_RECORD: usize = 24;
const UNSENT: u64 = 1 << 63;
const NUMBERED: u64 = 1 << 62;
const CHECKED: u64 = 1 << 61;
const ALL: Digest = shortened([0xff; 16]);
/// Once the core has refused this node's clock, new tries are refused unlogged for this long. A try
/// that is logged just before a crash cannot be told from one that was sent.
const DOUBT: Duration = Duration::from_secs(2);
/// A file takes records for this long. Old files and keys are removed as often.
const FILE_SPAN: Duration = Duration::from_secs(30);
const FILE_LIFE: Duration = RETRY_WINDOW.saturating_add(FILE_SPAN);
/// The most publishes that wait for the disk.
const MAX_QUEUED: usize = 8192;

pub struct Keys {
    table: Arc<Mutex<KeyTable>>,
    producers: Arc<Mutex<Producers>>,
    pub runs: Runs,
    pub lost: LostKeys,
    pub behind_disk: Arc<BehindDisk>,
    /// For each of those two.
    max_keys: usize,
    /// When the core last refused this node's clock.
    doubted: Mutex<Option<Now>>,
    queue: mpsc::SyncSender<Box<Queued>>,
    /// For the payloads that wait for the disk. If it hangs, they outlast their requests' leases.
    room: Arc<Share>,
    fault: Fault,
}

/// When and why the last write failed, if it did.
type Fault = Arc<Mutex<Option<(Instant, String)>>>;

/// A publish on its way to the core.
pub struct Outgoing {
    pub call: Call,
    pub record: Record,
    pub key: Option<(KeyId, Digest)>,
    pub is_numbered: bool,
    /// An earlier try may have left this node.
    pub was_tried: bool,
}

impl Outgoing {
    pub fn needs_disk(&self) -> bool {
        self.key.is_some() || self.is_numbered
    }

    pub fn command(self) -> (Call, Command) {
        (self.call, if self.was_tried { Command::Retry } else { Command::Publish }(self.record))
    }
}

struct Queued {
    entry: Option<[u8; RECORD]>,
    publish: Option<(Outgoing, (Place, Lease))>,
}

impl Keys {
    pub fn open(
        folder: PathBuf,
        (node, has_run_before): (NodeId, bool),
        config: &Config,
        switch: Arc<Switch>,
    ) -> anyhow::Result<Self> {
        let (now, is_gone) = (clock::now(), has_run_before && !folder.exists());
        let Loaded { table, producers, written, running, extent, removed } = load(&folder, now)
            .with_context(|| format!("cannot read the idempotency keys in {}", folder.display()))?;
        let (queue, queued) = mpsc::sync_channel(MAX_QUEUED);
        let started = (now.instant, running);
        let note = Note::begin(&folder, node, extent, &removed);
        let mut keys = Self::new((table, producers, note.runs.clone()), config, queue);
        keys.lost = LostKeys::open(now, &folder, is_gone || note.shows_loss);
        let (table, producers) = (keys.table.clone(), keys.producers.clone());
        let fault = keys.fault.clone();
        let writer =
            Writer { folder, file: None, written, started, table, producers, note, switch, fault };
        thread::Builder::new().name("gateway-keys".into()).spawn(move || writer.run(&queued))?;
        Ok(keys)
    }

    fn new(
        (table, producers, runs): (KeyTable, Producers, Runs),
        config: &Config,
        queue: mpsc::SyncSender<Box<Queued>>,
    ) -> Self {
        let room = Pool::new(usize::MAX).share(users::bytes(config.users.max_in_flight));
        Self {
            table: Arc::new(table.into()),
            producers: Arc::new(producers.into()),
            runs,
            lost: LostKeys::new(None),
            behind_disk: Arc::default(),
            max_keys: config.max_keys,
            doubted: Mutex::default(),
            queue,
            room,
            fault: Fault::default(),
        }
    }

    /// Why the last key could not be saved, while its publish may still be retried.
    pub fn fault(&self) -> Option<String> {
        let (at, cause) = self.fault.lock().clone()?;
        (clock::now().instant - at < RETRY_WINDOW).then_some(cause)
    }

    pub fn count(&self) -> usize {
        let keys = self.table.lock().count();
        keys + self.producers.lock().count()
    }

    /// What is known of `key`, which if it is new gets the `time` for the present.
    pub fn claim(
        &self,
        key: KeyId,
        payload: &[u8],
        time: impl FnOnce(Now) -> Result<Stamp, Refusal>,
    ) -> Result<Known, Refusal> {
        let digest = digest(payload);
        let mut table = self.table.lock();
        let now = clock::now();
        match table.get(key, now) {
            Some(known) if known.digest == digest && known.copies.is_some() => Ok(known),
            _ if self.is_clock_doubted(now) => Err(refused(base::Refusal::OwnClock)),
            // A short digest may be another payload's, so only the keepers can acknowledge this one.
            Some(known) if [digest, shortened(digest)].contains(&known.digest) => {
                table.count_try(key, known.sent_at, 1);
                table.renew(key, known.sent_at, now.instant, Duration::ZERO);
                Ok(Known { digest, copies: None, ..known })
            }
            Some(_) => Err(invalid("this key was used with another payload; use a new key")),
            None if table.count() >= self.max_keys => Err(too_many()),
            None => {
                let sent_at = time(now)?;
                table.insert(key, sent_at, digest, now);
                Ok(Known { sent_at, digest, copies: None, has_left: false })
            }
        }
    }

    /// The time of a numbered publish. If it is new, it gets the `time` for the present, after the second.
    pub fn claim_number(
        &self,
        now: Now,
        (number, sequence, check): (Number, &Sequence, Check),
        time: impl FnOnce(Stamp) -> Stamp,
    ) -> Result<Claim, Refusal> {
        if self.is_clock_doubted(now) {
            return Err(refused(base::Refusal::OwnClock));
        }
        let mut producers = self.producers.lock();
        producers.make_room(now.instant, number.0, sequence.floor.min(number.1));
        let is_full = producers.count() >= self.max_keys;
        producers.claim(now, (number, check), sequence, |after| {
            sequence.first_run.map_or(Ok(()), |run| self.vouch(now, run))?;
            if is_full { Err(too_many()) } else { Ok(time(after)) }
        })
    }

    /// Refuses a retry of which the log has no trace, unless that shows that no try has left from this `run` on.
    pub fn vouch(&self, now: Now, run: u64) -> Result<(), Refusal> {
        self.runs.has(now.instant, run).then_some(()).ok_or_else(|| {
            invalid(
                "this node cannot tell whether an earlier try was stored, since that went to \
                 another node, or this one's machine has restarted, or its data has been lost or restored",
            )
        })
    }

    fn is_clock_doubted(&self, now: Now) -> bool {
        let holds =
            |then: Now| now.instant - then.instant < DOUBT && !clock::has_stepped(then, now);
        self.doubted.lock().is_some_and(holds)
    }

    /// Passes `publish` on once its key or number, and all before it, is on disk, and then drops `place`. A retry
    /// is logged again, so it needs no knowledge of how the first attempt's write is doing.
    pub fn publish(&self, publish: Outgoing, place: Place) -> bool {
        let sent_at = publish.record.key().sent_at;
        let entry = publish.key.map(|(key, digest)| encode(key, sent_at, digest));
        self.room.take(publish.record.bytes().len()).is_some_and(|memory| {
            let publish = Some((publish, (place, memory)));
            self.queue.try_send(Box::new(Queued { entry, publish })).is_ok()
        })
    }

    pub fn acknowledge(&self, key: KeyId, sent_at: Stamp, copies: &[NodeId]) {
        self.table.lock().acknowledge(key, sent_at, copies);
    }

    /// The core has refused a try with this time for the node's clock.
    pub fn doubt_clock(&self, sent_at: Stamp) {
        // The clock may have been put right since that try.
        let now = clock::now();
        *self.doubted.lock() = (clock::distance(sent_at, now.wall) < RETRY_WINDOW).then_some(now);
    }

    /// One try was refused before it left this node.
    pub fn take_back(&self, key: Option<KeyId>, number: Option<Number>, sent_at: Stamp) {
        key.inspect(|key| self.table.lock().count_try(*key, sent_at, -1));
        number.inspect(|number| self.producers.lock().take_back(*number, sent_at));
        let entry = key.map(|key| encode(key, Stamp(sent_at.0 | UNSENT), Digest::default()));
        // If it is lost, the try counts as sent, which is the safe side.
        _ = self.queue.try_send(Box::new(Queued { entry, publish: None }));
    }
}

fn too_many() -> Refusal {
    Refusal::new(
        Code::Overloaded,
        "this node remembers too many publishes for retries; retry shortly",
    )
}

/// The files on disk, oldest first, each with when it was created or loaded.
type Written = VecDeque<(Instant, PathBuf)>;

struct Writer {
    folder: PathBuf,
    /// The file being written, and when it was created.
    file: Option<(File, Now, Created)>,
    written: Written,
    /// When this run began, and the running time then.
    started: (Instant, Duration),
    table: Arc<Mutex<KeyTable>>,
    producers: Arc<Mutex<Producers>>,
    note: Note,
    switch: Arc<Switch>,
    fault: Fault,
}

impl Writer {
    fn run(mut self, queue: &mpsc::Receiver<Box<Queued>>) {
        let mut swept = Instant(0);
        loop {
            match queue.recv_timeout(FILE_SPAN) {
                Ok(first) => {
                    let rest = queue.try_iter().take(MAX_QUEUED);
                    self.commit([first].into_iter().chain(rest).map(|queued| *queued).collect());
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            let now = clock::now().instant;
            if now - swept >= FILE_SPAN {
                swept = now;
                self.table.lock().expire(now);
                self.producers.lock().expire(now);
                self.remove_old(now);
                self.note.tick(now);
                if now - self.started.0 > RETRY_WINDOW {
                    LostKeys::outlast(&self.folder);
                }
            }
        }
    }

    fn remove_old(&mut self, now: Instant) {
        let is_old = |(created, _): &mut (Instant, _)| now - *created > FILE_LIFE;
        while let Some((_, path)) = self.written.pop_front_if(is_old) {
            self.note.change(|it| _ = Created::of(&path).map(|file| it.remove(&file.name())));
            remove(&path);
        }
    }

    fn commit(&mut self, batch: Vec<Queued>) {
        let rows = self.producers.lock().take_unsaved();
        let keys = batch.iter().filter_map(|queued| queued.entry);
        let bytes = rows.iter().map(encode_row).chain(keys).collect::<Vec<_>>().into_flattened();
        let (mut publishes, _places): (Vec<_>, Vec<_>) =
            batch.into_iter().filter_map(|queued| queued.publish).unzip();
        if !bytes.is_empty()
            && let Err(error) = self.append(&bytes)
        {
            self.producers.lock().put_back(&rows);
            let message = format!("this node cannot save the idempotency key: {error}");
            *self.fault.lock() = Some((clock::now().instant, message.clone()));
            let refusal = Refusal::new(Code::Unavailable, message);
            let keyed = publishes.extract_if(.., |publish| publish.needs_disk());
            keyed.for_each(|publish| self.switch.refuse(publish.call, refusal.clone()));
        }
        self.switch.submit(publishes.into_iter().map(Outgoing::command));
    }

    /// After an error the next call starts a new file, so a torn record ends its own.
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let now = clock::now();
        let current = self.file.take().filter(|&(_, then, _)| {
            now.instant - then.instant < FILE_SPAN && !clock::has_stepped(then, now)
        });
        let write = |mut file: &File| file.write_all(bytes).and_then(|()| file.sync_data());
        let (.., created) = self.file.insert(match current {
            Some(current) => write(&current.0).map(|()| current)?,
            None => {
                let running = self.started.1 + (now.instant - self.started.0);
                let created = Created { running, wall: now.wall };
                let path = created.path(&self.folder);
                let file = File::create_new(&path)?;
                // A full disk would otherwise get a file for each refusal.
                let begun = write(&file).and_then(|()| durable::sync_name(&path));
                begun.inspect_err(|_| remove(&path))?;
                self.written.push_back((now.instant, path));
                (file, now, created)
            }
        });
        self.note
            .change(|it| *it.entry(created.name()).or_default() += (bytes.len() / RECORD) as u64);
        *self.fault.lock() = None;
        Ok(())
    }
}

/// When a file was begun.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Created {
    /// How long the node had run, over all its starts. It orders and ages the files, since the wall
    /// clock cannot tell a stop from a step. Earlier releases' files count as begun at zero.
    running: Duration,
    wall: Stamp,
}

impl Created {
    fn name(self) -> (Duration, Stamp) {
        (Duration::from_micros(self.running.as_micros() as u64), self.wall)
    }

    fn path(self, folder: &Path) -> PathBuf {
        folder.join(format!("{}-{}.{EXTENSION}", self.wall.0, self.running.as_micros()))
    }

    fn of(path: &Path) -> Option<Self> {
        path.extension().filter(|it| *it == EXTENSION || *it == OLD_EXTENSION)?;
        let name = path.file_stem()?.to_str()?;
        let (wall, running) = name.split_once('-').unwrap_or((name, "0"));
        let running = Duration::from_micros(running.parse().ok()?);
        Some(Self { running, wall: Stamp(wall.parse().ok()?) })
    }
}

struct Loaded {
    table: KeyTable,
    producers: Producers,
    written: Written,
    /// The running time to go on from. What passed after the last file was begun counts as no time, so a
    /// key may live longer than it must, and never shorter.
    running: Duration,
    extent: Extent,
    /// That of the files which were too old.
    removed: Extent,
}

fn load(folder: &Path, now: Now) -> io::Result<Loaded> {
    durable::create_folder(folder)?;
    let (mut table, mut written, files) = (KeyTable::default(), Written::new(), files(folder)?);
    let (mut producers, mut extent, mut removed): (Producers, Extent, Extent) = Default::default();
    let running = files.last().map_or(Duration::ZERO, |it| it.0.running);
    for (created, path) in files {
        let age = running - created.running;
        let is_old = path.extension().is_some_and(|it| it == OLD_EXTENSION);
        let size = if is_old { OLD_RECORD } else { RECORD };
        if age > FILE_LIFE {
            removed
                .insert(created.name(), fs::metadata(&path).map_or(0, |it| it.len() / size as u64));
            remove(&path);
            continue;
        }
        let (sound, mut is_torn) = (extent.entry(created.name()).or_default(), false);
        for record in fs::read(&path)?.chunks_exact(size).map(decode) {
            let Some((key, sent_at, digest)) = record else {
                is_torn = true;
                continue;
            };
            *sound += u64::from(!is_torn);
            if sent_at.0 & NUMBERED != 0 {
                producers.load(now.instant, decode_row(key, sent_at, digest));
                continue;
            }
            let (is_try, sent_at) = (sent_at.0 & UNSENT == 0, Stamp(sent_at.0 & !UNSENT));
            // The clock may have stepped between the stamp and the file.
            let fits = clock::distance(sent_at, created.wall) <= RETRY_WINDOW;
            let is_known = table.has(key, sent_at);
            if !is_try && digest == ALL {
                table.void(key, sent_at);
            } else if is_known {
                table.count_try(key, sent_at, if is_try { 1 } else { -1 });
            } else if is_try {
                let wall = if fits { created.wall } else { sent_at } + age;
                table.insert(key, sent_at, digest, Now { wall, ..now });
            }
            if is_try && (is_known || fits && sent_at + FILE_SPAN < created.wall) {
                table.renew(key, sent_at, now.instant, age.saturating_sub(FILE_SPAN));
            }
        }
        written.push_back((now.instant, path));
    }
    Ok(Loaded {
        table,
        producers,
        written,
        running: running + Duration::from_micros(1),
        extent,
        removed,
    })
}

/// A file that stays is passed over by its age at the next start.
fn remove(path: &Path) {
    if let Err(error) = fs::remove_file(path) {
        tracing::warn!(%error, "cannot remove old idempotency keys");
    }
}

/// Oldest first.
fn files(folder: &Path) -> io::Result<Vec<(Created, PathBuf)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        files.extend(Created::of(&path).map(|created| (created, path)));
    }
    files.sort();
    Ok(files)
}

fn encode(key: KeyId, sent_at: Stamp, payload: Digest) -> [u8; RECORD] {
    let mut record = [0; RECORD];
    record[..8].copy_from_slice(&key.0);
    record[8..16].copy_from_slice(&sent_at.0.to_le_bytes());
    record[16..32].copy_from_slice(&payload);
    let check = digest(&record[..32]);
    record[32..].copy_from_slice(&check[..4]);
    record
}

fn encode_row(&Row { number, floor, sent_at, may_have_left, check }: &Row) -> [u8; RECORD] {
    let (bit, floor) = match check.zip(u32::try_from(number.1 - floor).ok()) {
        Some((check, gap)) => (CHECKED, u64::from(check.0) << 32 | u64::from(gap)),
        None => (0, floor),
    };
    let bits = NUMBERED | bit | if may_have_left { 0 } else { UNSENT };
    let numbers = u128::from(floor) << 64 | u128::from(number.1);
    encode(KeyId(number.0.0), Stamp(sent_at.0 | bits), numbers.to_le_bytes())
}

fn decode_row(producer: KeyId, time: Stamp, numbers: Digest) -> Row {
    let numbers = u128::from_le_bytes(numbers);
    let (number, rest) = (numbers as u64, (numbers >> 64) as u64);
    let check = (time.0 & CHECKED != 0).then_some(Check((rest >> 32) as u32));
    Row {
        number: Number(ProducerId(producer.0), number),
        floor: check.map_or(rest, |_| number.saturating_sub((rest as u32).into())),
        sent_at: Stamp(time.0 & !(NUMBERED | UNSENT | CHECKED)),
        may_have_left: time.0 & UNSENT == 0,
        check,
    }
}

/// `None` for a record that a power cut tore. Its message was never sent.
fn decode(record: &[u8]) -> Option<(KeyId, Stamp, Digest)> {
    let (fields, check) = record.split_last_chunk::<4>()?;
    let (key, rest) = fields.split_first_chunk()?;
    let (sent_at, kept) = rest.split_first_chunk()?;
    let mut payload = Digest::default();
    payload[..kept.len()].copy_from_slice(kept);
    let sent_at = Stamp(u64::from_le_bytes(*sent_at));
    digest(fields).starts_with(check).then_some((KeyId(*key), sent_at, payload))
}

/// What a `.v1` file keeps of a digest.
const fn shortened([a, b, c, d, ..]: Digest) -> Digest {
    (u32::from_le_bytes([a, b, c, d]) as u128).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn empty() -> (KeyTable, Producers, Runs) {
        let note = Note::begin(Path::new(""), NodeId([1; 32]), Extent::new(), &Extent::new());
        (KeyTable::default(), Producers::default(), note.runs)
    }

    #[test]
    fn a_file_counts_only_up_to_a_damaged_record_though_all_others_are_loaded() {
        let now = Now { instant: Instant(0), wall: Stamp(1 << 50) };
        let row = |number| Row {
            number: Number(ProducerId([1; 8]), number),
            floor: 1,
            sent_at: now.wall,
            may_have_left: number == 1,
            check: (number == 3).then_some(Check(u32::MAX)),
        };
        for damaged in [2, 1] {
            let folder = tempfile::tempdir().unwrap();
            let mut records = [1, 2, 3].map(|number| encode_row(&row(number)));
            let (key, time, numbers) = decode(&records[damaged]).unwrap();
            assert_eq!(decode_row(key, time, numbers), row(damaged as u64 + 1));
            records[damaged][9] ^= 1;
            let path = Created { running: Duration::ZERO, wall: now.wall }.path(folder.path());
            fs::write(path, records.concat()).unwrap();
            let loaded = load(folder.path(), now).unwrap();
            let sound = Vec::from_iter(loaded.extent.into_values());
            assert_eq!((sound, loaded.producers.count()), (vec![damaged as u64], 3));
        }
    }

    #[test]
    fn a_hung_disk_holds_no_more_publishes_than_may_be_in_flight() {
        let (config, (queue, unwritten)) = (Config::default(), mpsc::sync_channel(MAX_QUEUED));
        let keys = Keys::new(empty(), &config, queue);
        let (topic, payload) = (base::TopicId([1; 16]), [0; base::MAX_PAYLOAD]);
        let record = Record::decoy(topic, NodeId([2; 32]), Stamp(3), 0, &payload);
        let publish = |number| {
            let (call, key) = (Call { session: 1, number }, Some((KeyId([4; 8]), [5; 16])));
            keys.publish(
                Outgoing {
                    call,
                    record: record.clone(),
                    key,
                    is_numbered: false,
                    was_tried: false,
                },
                keys.behind_disk.enter((0, record.topic()), Arc::default()),
            )
        };
        let fitting = users::bytes(config.users.max_in_flight).div_ceil(record.bytes().len());
        for _ in 0..2 {
            assert_eq!((0..).take_while(|&number| publish(number)).count(), fitting);
            unwritten.try_iter().for_each(drop);
        }
    }

    #[test]
    fn the_keys_of_every_release_are_read() {
        let releases = Path::new(env!("CARGO_MANIFEST_DIR")).join("../node/tests/releases");
        for release in releases.read_dir().unwrap() {
            let home = release.unwrap().path().join("0");
            let charter = fs::read(home.join("charter.json")).unwrap();
            let charter: membership::Charter = serde_json::from_slice(&charter).unwrap();
            let folder = home.join("data/idempotency");
            let (then, file) = files(&folder).unwrap().remove(0);
            let json = |name| {
                let bytes = fs::read(home.join(name)).ok()?;
                Some(serde_json::from_slice::<serde_json::Value>(&bytes).unwrap())
            };
            let ada = match json("users.json").map(|mut it| it["users"][0].take()) {
                Some(mut ada) if ada["has_own_keys"] == true => ada["token_hash"].take(),
                Some(mut ada) => ada["profile"]["name"].take(),
                None => {
                    let token = json("../expected.json").unwrap()["user_token"].take();
                    users::hash(token.as_str().unwrap()).to_string().into()
                }
            };
            let key = KeyId::new(
                ada.as_str().unwrap(),
                charter.namespace().topic("general").unwrap().id(),
                b"k1",
            );
            let then = Now { instant: Instant(0), wall: then.wall };
            let known = load(&folder, then).unwrap().table.get(key, then).unwrap();
            let (is_old, whole) = (file.extension().unwrap() == OLD_EXTENSION, digest(b"once"));
            assert_eq!(known.digest, if is_old { shortened(whole) } else { whole });
        }
    }

    #[test]
    fn a_wild_stamp_is_given_up_after_a_restart_only_if_every_try_was_taken_back() {
        let folder = tempfile::tempdir().unwrap();
        let now = Now { instant: Instant(0), wall: Stamp(1 << 50) };
        let wild = now.wall + 10 * RETRY_WINDOW;
        let tries = [(1, 0), (2, 0), (1, 0), (2, 0), (1, UNSENT), (2, UNSENT), (1, UNSENT)];
        let records = tries.map(|(key, bit)| encode(KeyId([key; 8]), Stamp(wild.0 | bit), [0; 16]));
        fs::write(
            Created { running: Duration::ZERO, wall: wild }.path(folder.path()),
            records.concat(),
        )
        .unwrap();
        let table = load(folder.path(), now).unwrap().table;
        assert_eq!([1, 2].map(|key| table.get(KeyId([key; 8]), now).is_some()), [false, true]);
    }

    #[test]
    fn a_stamp_that_was_sent_outlasts_a_step_either_way_until_it_is_void() {
        let now = Now { instant: Instant(0), wall: Stamp(1 << 50) };
        for wild in [now.wall + 1000 * RETRY_WINDOW, now.wall - 1000 * RETRY_WINDOW] {
            let folder = tempfile::tempdir().unwrap();
            let write = |second, wall, records: &[_]| {
                let created = Created { running: Duration::from_secs(second), wall };
                fs::write(created.path(folder.path()), records.as_flattened()).unwrap()
            };
            let [kept, void, renewed] = [1, 2, 3].map(|key| KeyId([key; 8]));
            let tries = [kept, void, void, renewed].map(|key| encode(key, wild, [0; 16]));
            write(1, wild, &[&tries[..], &[encode(void, Stamp(wild.0 | UNSENT), ALL)]].concat());
            write(2, now.wall, &[encode(renewed, now.wall, [0; 16])]);
            let table = load(folder.path(), now).unwrap().table;
            let stamps = [kept, void, renewed].map(|key| table.get(key, now).map(|it| it.sent_at));
            assert_eq!(stamps, [Some(wild), None, Some(now.wall)]);
        }
    }

    /// Each round logs a key, sets the clock anywhere, and may restart.
    #[test]
    fn keys_outlast_any_walk_of_restarts_and_steps_for_their_window() {
        const DAY: i64 = 86_400;
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..20 {
            let (folder, mut keys) = (tempfile::tempdir().unwrap(), Vec::new());
            let (mut elapsed, mut running, mut skew) = (Duration::ZERO, Duration::ZERO, 0);
            for round in 0..60 {
                let at = |skew: i64| Stamp((1_u64 << 50).strict_add_signed(skew * 1_000_000));
                let (key, sent_at) = (KeyId([round; 8]), at(skew) + elapsed);
                skew = rng.choice([0, 0, 0, 646, 3600, -2 * DAY, 40 * DAY]).unwrap();
                let now = Now { instant: Instant(0), wall: at(skew) + elapsed };
                let wall = if rng.u8(..4) > 0 { sent_at } else { now.wall };
                let path = Created { running, wall }.path(folder.path());
                fs::write(path, encode(key, sent_at, [0; 16])).unwrap();
                keys.push((key, sent_at, elapsed, running));

                let Loaded { table, running: resumed, .. } = load(folder.path(), now).unwrap();
                for &(key, sent_at, made, ran) in &keys {
                    let found = table.get(key, now).map(|it| it.sent_at);
                    assert!(elapsed - made > RETRY_WINDOW || found == Some(sent_at), "forgotten");
                    assert!(running - ran <= RETRY_WINDOW || found.is_none(), "kept for ever");
                }
                let pause = Duration::from_secs(rng.u64(1..60));
                (elapsed, running) =
                    (elapsed + pause, if rng.bool() { resumed } else { running + pause });
            }
        }
    }

    /// The first try may be in a file that has been removed, or may never have reached the log.
    #[test]
    fn after_a_restart_a_key_lasts_for_the_whole_time_after_its_last_try() {
        let (key, start) = (KeyId([1; 8]), Stamp(1 << 50));
        for tries in [&[0, 570][..], &[570]] {
            let known = [610, 1100, 1300].map(|latest| {
                let folder = tempfile::tempdir().unwrap();
                let write = |second, bytes: &[u8]| {
                    let running = Duration::from_secs(second);
                    fs::write(Created { running, wall: start + running }.path(folder.path()), bytes)
                        .unwrap()
                };
                tries.iter().for_each(|it| write(*it, &encode(key, start, [0; 16])));
                write(latest, &[]);
                let now = Now { instant: Instant(0), wall: start + Duration::from_secs(latest) };
                load(folder.path(), now).unwrap().table.get(key, now).is_some()
            });
            assert_eq!(known, [true, true, false]);
        }
    }

    #[test]
    fn a_folder_vouches_for_no_run_on_another_however_long_it_has_been_in_use() {
        let (folder, node) = (tempfile::tempdir().unwrap(), NodeId([1; 32]));
        let now = Now { instant: Instant(0), wall: Stamp(1 << 50) };
        let run_on = |files: &[(u32, u64)]| {
            fs::remove_dir_all(folder.path()).unwrap();
            fs::create_dir(folder.path()).unwrap();
            for &(windows, wall) in files {
                let created = Created { running: windows * RETRY_WINDOW, wall: Stamp(wall) };
                fs::write(created.path(folder.path()), encode(KeyId([1; 8]), now.wall, [0; 16]))
                    .unwrap();
            }
            let Loaded { extent, removed, .. } = load(folder.path(), now).unwrap();
            Note::begin(folder.path(), node, extent, &removed).runs
        };
        let vouches = [[(0, 1), (2, 2)], [(0, 3), (2, 2)]].map(|files| {
            let first = run_on(&[(0, 1)]).own();
            run_on(&files).has(now.instant, first)
        });
        assert_eq!(vouches, [true, false]);
    }

    /// These two payloads share the first four bytes of their digests.
    #[test]
    fn a_key_is_never_acknowledged_for_another_payload() {
        let [first, other] = [b"pay 26920 EUR to bob", b"pay 46886 EUR to bob"];
        let keys = Keys::new(empty(), &Config::default(), mpsc::sync_channel(1).0);
        let stamp = |now: Now| Ok(now.wall);
        let (new, old, stores) = (KeyId([1; 8]), KeyId([2; 8]), [1, 2, 3].map(|n| NodeId([n; 32])));
        let sent_at = keys.claim(new, first, stamp).unwrap().sent_at;
        keys.table.lock().insert(old, sent_at, shortened(digest(first)), clock::now());
        [new, old].into_iter().for_each(|key| keys.acknowledge(key, sent_at, &stores));

        assert!(keys.claim(new, first, stamp).unwrap().copies.is_some());
        assert_eq!(keys.claim(new, other, stamp).unwrap_err().code, Code::Invalid);
        assert_eq!(keys.claim(old, first, stamp).unwrap().sent_at, sent_at);
        assert_eq!(keys.claim(old, other, stamp).unwrap().copies, None);
    }

    #[test]
    fn an_earlier_releases_file_takes_tries_back_and_is_removed_in_time() {
        let (folder, wild) = (tempfile::tempdir().unwrap(), Stamp(1 << 51));
        let now = Now { instant: Instant(0), wall: Stamp(1 << 50) };
        let record = |(key, bit, payload): (u8, u64, u8)| {
            let fields = [&[key; 8][..], &(wild.0 | bit).to_le_bytes(), &[payload; 4]].concat();
            [&fields[..], &digest(&fields)[..4]].concat()
        };
        let tries = [(1, 0, 7), (2, 0, 7), (2, 0, 7), (3, 0, 7), (2, UNSENT, 0xff), (3, UNSENT, 0)];
        let old = folder.path().join(format!("{}.v1", wild.0));
        fs::write(&old, tries.map(record).concat()).unwrap();
        let table = load(folder.path(), now).unwrap().table;
        let known = [1, 2, 3].map(|key| table.get(KeyId([key; 8]), now).map(|it| it.digest));
        assert_eq!(known, [Some(shortened([7; 16])), None, None]);

        let later = Created { running: 2 * RETRY_WINDOW, wall: now.wall };
        fs::write(later.path(folder.path()), []).unwrap();
        load(folder.path(), now).unwrap();
        assert!(!old.exists());
    }

    /// As on a read-only disk. A folder stands in for the file.
    #[test]
    fn an_old_file_that_cannot_be_removed_stops_no_start() {
        let (folder, key) = (tempfile::tempdir().unwrap(), KeyId([1; 8]));
        let now = Now { instant: Instant(0), wall: Stamp(1 << 50) };
        let path = |running| Created { running, wall: now.wall }.path(folder.path());
        fs::create_dir(path(Duration::ZERO)).unwrap();
        fs::write(path(2 * RETRY_WINDOW), encode(key, now.wall, [0; 16])).unwrap();
        assert!(load(folder.path(), now).unwrap().table.get(key, now).is_some());
    }

    #[test]
    fn loading_skips_damage_and_removes_old_files() {
        let folder = tempfile::tempdir().unwrap();
        let now = Stamp(1 << 50);
        let key = |n| KeyId([n; 8]);
        let mut bytes = [1, 2, 3, 4].map(|n| encode(key(n), now, [n; 16])).concat();
        bytes[RECORD + 9] ^= 1;
        bytes.pop();
        let path =
            |wall| Created { running: wall - (now - 2 * RETRY_WINDOW), wall }.path(folder.path());
        fs::write(path(now), bytes).unwrap();
        for (n, then) in [(5, now - RETRY_WINDOW / 2), (6, now - RETRY_WINDOW * 3 / 2)] {
            fs::write(path(then), encode(key(n), then, [n; 16])).unwrap();
        }

        let now = Now { instant: Instant(0), wall: now };
        let table = load(folder.path(), now).unwrap().table;
        let found = [1, 2, 3, 4, 5, 6].map(|n| table.get(key(n), now).map(|known| known.digest));
        assert_eq!(found, [Some([1; 16]), None, Some([3; 16]), None, Some([5; 16]), None]);
        assert_eq!(files(folder.path()).unwrap().len(), 2);
    }
}
