//! Checks of the disk under the data folder.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use node::Config;

use super::{Finding, Verdict};
use crate::operator::print::bytes;

/// Room for accounts and idempotency keys.
const LEAST_FREE: u64 = 100_000_000;
const SYNCS: usize = 15;
/// Every publish waits for one sync on each of three stores.
const SLOW_SYNC: Duration = Duration::from_millis(30);
/// The types that `statfs` gives for tmpfs and ramfs on Linux.
const IN_MEMORY: [u32; 2] = [0x0102_1994, 0x8584_58f6];

pub fn room(config: &Config) -> Result<Finding> {
    let disk = rustix::fs::statvfs(nearest_folder(config))?;
    let free = disk.f_bavail.saturating_mul(disk.f_frsize);
    let seen = format!("{} free", bytes(free));
    ensure!(free >= LEAST_FREE, "only {seen}; make room, or move `data`");
    let Some(store) = &config.store else { return Ok((Verdict::Ok, seen)) };
    let used = size_of_files(&config.resolve(&config.data).join(node::LOG_FOLDER));
    let wanted = store.max_bytes.0.saturating_sub(used);
    let seen = format!("{seen}, and the store may take {} more", bytes(wanted));
    Ok(match free - LEAST_FREE >= wanted {
        true => (Verdict::Ok, seen),
        false => (Verdict::Warn, format!("{seen}; lower store.max_bytes")),
    })
}

pub fn fsync(config: &Config) -> Result<Finding> {
    let folder = nearest_folder(config);
    if IN_MEMORY.contains(&(rustix::fs::statfs(&folder)?.f_type as u32)) {
        let verdict = if config.store.is_some() { Verdict::Fail } else { Verdict::Warn };
        return Ok((
            verdict,
            "the data folder is in memory, and a reboot loses it; move it".into(),
        ));
    }
    let failed = || format!("cannot write and sync in {}", folder.display());
    let mut file = tempfile::tempfile_in(&folder).with_context(failed)?;
    let append = |_| {
        let started = Instant::now();
        file.write_all(&[0xa5; 4096]).and_then(|()| file.sync_data()).map(|()| started.elapsed())
    };
    let mut times = (0..SYNCS).map(append).collect::<Result<Vec<_>, _>>().with_context(failed)?;
    times.sort();
    let (median, worst) = (times[SYNCS / 2], times[SYNCS - 1]);
    let seen = format!("median {median:.1?}, worst {worst:.1?} of {SYNCS}");
    Ok(match median < SLOW_SYNC {
        true => (Verdict::Ok, seen),
        false => (Verdict::Warn, format!("{seen}; publishes wait for this, so use a faster disk")),
    })
}

/// The data folder or, before the first start, the folder that it will be made in.
fn nearest_folder(config: &Config) -> PathBuf {
    let data = config.resolve(&config.data);
    data.ancestors().find(|folder| folder.exists()).unwrap_or(&data).to_owned()
}

fn size_of_files(folder: &Path) -> u64 {
    let files = folder.read_dir().into_iter().flatten().flatten();
    files.filter_map(|file| Some(file.metadata().ok()?.len())).sum()
}
