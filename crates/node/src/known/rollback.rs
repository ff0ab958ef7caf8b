//! Telling the first node's founding from one on a disk that has been rolled back.
//!
//! The two are the same file. Only the machine's memory has moved on.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use base::codec;
use durable::Birth;

/// What the kernel calls this start of the machine.
pub fn boot() -> io::Result<String> {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id")
}

/// Whether `founding` has been used since the machine started.
pub fn is_spent(founding: &Path) -> bool {
    let is_noted =
        |file: Metadata| receipt(&file).symlink_metadata().is_ok_and(|it| it.uid() == file.uid());
    founding.metadata().is_ok_and(is_noted)
}

/// Notes until the machine restarts that `founding` has been used.
pub fn spend(founding: &Path) -> io::Result<()> {
    File::create_new(receipt(&founding.metadata()?)).map(drop)
}

fn receipt(file: &Metadata) -> PathBuf {
    let birth = blake3::hash(&codec::encode(&(file.dev(), Birth::of(file))));
    format!("/dev/shm/ledgerpost-founded-{}-{:.16}", file.ino(), birth.to_hex()).into()
}

#[test]
fn the_packaged_service_can_read_the_boots_id() {
    assert!(!include_str!("../../../../packaging/ledgerpost.service").contains("ProcSubset"));
}
