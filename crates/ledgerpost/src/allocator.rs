//! Records are made on one thread and freed on another, which the system's allocator does slowly.

use libmimalloc_sys::{mi_option_set_default, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` in `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY: mi_option_t = 15;
/// How long freed memory is kept. At the default of a second, a busy node gives back memory that it
/// needs again at once, and the page faults stall it.
const KEEP_MS: std::ffi::c_long = 10_000;

/// Call before any other thread starts.
#[expect(unsafe_code, reason = "mimalloc has no safe way to set an option")]
pub fn tune() {
    // SAFETY: it writes one entry of mimalloc's table of options, and checks the index.
    unsafe { mi_option_set_default(PURGE_DELAY, KEEP_MS) }
}
