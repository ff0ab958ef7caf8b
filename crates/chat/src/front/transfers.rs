//! The files that are on their way, up or down. A piece passes only while the rest of its file fits in the
//! user's quota. So a file that is too large is refused at its first piece, and none uses a quota up.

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
/// Of one user, in each direction.
const MAX_FILES: usize = 16;

/// Where a piece lies, and in which file.
pub struct Part {
    /// Tells the file from the user's others of its size.
    pub file: String,
    /// That of the whole file.
    pub size: u64,
    /// An upload need not say.
    pub offset: Option<u64>,
    pub length: u64,
}

pub struct Transfers {
    kind: Kind,
    /// By the keys of users.
    all: Mutex<HashMap<String, Vec<Transfer>>>,
}

struct Transfer {
    file: String,
    size: u64,
    /// The end of the furthest piece that has been let in. Without offsets, the bytes that have been stored.
    reach: u64,
    active: Instant,
}

impl Transfer {
    fn has(&self, part: &Part) -> bool {
        (self.size, &self.file) == (part.size, &part.file)
    }

    /// Retries can store more than the file has. Twice as much is another file.
    fn goes_on(&self) -> bool {
        self.active.elapsed() < ABSENCE && self.reach < 2 * self.size
    }

    fn rest(&self) -> u64 {
        self.size.saturating_sub(self.reach)
    }
}

impl Transfers {
    pub fn new(kind: Kind) -> Self {
        Self { kind, all: Mutex::default() }
    }

    /// For each piece, before it is stored or fetched.
    pub fn admit(&self, user: &User, part: &Part) -> Result<(), Refusal> {
        let (mut all, active) = (self.all.lock(), Instant::now());
        let start = part.offset.unwrap_or(0);
        let end = part.offset.map_or(0, |it| it + part.length);
        let mut own = all.get_mut(&user.key).into_iter().flatten();
        if let Some(it) = own.find(|it| it.has(part) && it.goes_on() && part.offset != Some(0)) {
            // Pieces overtake each other, so the quota may count later ones already.
            let rest = part.offset.map_or(0, |_| it.rest().min(it.size - start));
            user.usage.check_more(self.kind, self.cost(rest.max(part.length)))?;
            (it.reach, it.active) = (it.reach.max(end), active);
            return Ok(());
        }
        all.retain(|_, own| {
            own.retain(Transfer::goes_on);
            !own.is_empty()
        });
        let own = all.entry(user.key.clone()).or_default();
        let others = own.iter().filter(|it| !it.has(part) && it.active.elapsed() < RESERVED);
        let reserved: u64 = others.map(|it| self.cost(it.rest())).sum();
        user.usage.check_more(self.kind, self.cost(part.size - start) + reserved)?;
        if part.size > MAX_PIECE as u64 {
            own.retain(|it| !it.has(part));
            own.drain(..own.len().saturating_sub(MAX_FILES - 1));
            own.push(Transfer { file: part.file.clone(), size: part.size, reach: end, active });
        }
        Ok(())
    }

    /// Follows an upload whose pieces have no offsets.
    pub fn on_stored(&self, user: &User, part: &Part) {
        let mut all = self.all.lock();
        let own = all.get_mut(&user.key).filter(|_| part.offset.is_none()).into_iter().flatten();
        own.filter(|it| it.has(part)).for_each(|it| it.reach += part.length);
    }

    /// The user sends a file, so the next of its name and size is another.
    pub fn on_sent(&self, user: &User) {
        self.all.lock().entry(user.key.clone()).and_modify(|own| own.retain(|it| it.rest() > 0));
    }

    /// What so many bytes count in a quota, in full pieces. A piece is read as a page, which counts too.
    fn cost(&self, bytes: u64) -> u64 {
        let page = if self.kind == Kind::Read { MESSAGE_OVERHEAD } else { 0 };
        let each = page + MESSAGE_OVERHEAD + Piece::payload([0; _], &[]).len();
        bytes + bytes.div_ceil(MAX_PIECE as u64) * each as u64
    }
}
