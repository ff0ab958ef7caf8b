//! The files that are on their way. A whole file must fit in its sender's quota before its first piece is stored.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use client::Refusal;
use parking_lot::Mutex;
use rooms::file::{MAX_PIECE, Piece};
use sessions::MESSAGE_OVERHEAD;
use users::{Kind, User};

/// A file is forgotten so long after its last piece, which outlasts a client's retries.
const ABSENCE: Duration = Duration::from_secs(120);
/// Until then its rest is kept free in the quota. A client that has given up sends no word.
const RESERVED: Duration = Duration::from_secs(10);
/// Of one user.
const MAX_FILES: usize = 16;

/// By the keys of users.
#[derive(Default)]
pub struct Uploads(Mutex<HashMap<String, Vec<Upload>>>);

/// No piece says which file it is of, but each tells that file's size.
struct Upload {
    size: u64,
    stored: u64,
    active: Instant,
}

impl Uploads {
    /// For each piece, before it is stored.
    pub fn admit(&self, user: &User, size: u64) -> Result<(), Refusal> {
        let (mut all, active) = (self.0.lock(), Instant::now());
        // Retries can store more than the file has. Twice as much is another file.
        let goes_on = |it: &Upload| it.active.elapsed() < ABSENCE && it.stored < 2 * it.size;
        let mut own = all.get_mut(&user.key).into_iter().flatten();
        if let Some(upload) = own.find(|it| it.size == size && goes_on(it)) {
            upload.active = active;
            return Ok(());
        }
        all.retain(|_, own| {
            own.retain(goes_on);
            !own.is_empty()
        });
        let own = all.entry(user.key.clone()).or_default();
        let others = own.iter().filter(|it| it.active.elapsed() < RESERVED);
        let reserved: u64 = others.map(|it| cost(it.size.saturating_sub(it.stored))).sum();
        user.usage.check_more(Kind::Publish, cost(size) + reserved)?;
        if size > MAX_PIECE as u64 {
            own.drain(..own.len().saturating_sub(MAX_FILES - 1));
            own.push(Upload { size, stored: 0, active });
        }
        Ok(())
    }

    pub fn on_stored(&self, user: &User, size: u64, piece: Piece) {
        let mut all = self.0.lock();
        let own = all.get_mut(&user.key).into_iter().flatten();
        own.filter(|it| it.size == size).for_each(|it| it.stored += u64::from(piece.size));
    }

    /// The user sends a file, so the next of its size is another.
    pub fn on_sent(&self, user: &User) {
        self.0
            .lock()
            .entry(user.key.clone())
            .and_modify(|own| own.retain(|it| it.stored < it.size));
    }
}

/// What so many bytes count in a quota, in full pieces.
fn cost(bytes: u64) -> u64 {
    let each = MESSAGE_OVERHEAD + Piece::payload([0; _], &[]).len();
    bytes + bytes.div_ceil(MAX_PIECE as u64) * each as u64
}
