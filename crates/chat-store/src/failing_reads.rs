//! For tests: makes SQLite's reads fail.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ops::Range;

use rusqlite::ffi;

thread_local! {
    /// How many reads SQLite has made on this thread, and the first and the end of those that fail.
    static READS: Cell<(usize, usize, usize)> = const { Cell::new((0, 0, 0)) };
}

/// Returns the result of `work`, and whether any read has failed.
#[expect(unsafe_code, reason = "SQLite lets only its C interface replace a system call")]
pub fn with_failing_reads<T>(failing: Range<usize>, work: impl FnOnce() -> T) -> (T, bool) {
    type Read = unsafe extern "C" fn(c_int, *mut c_void, usize, i64) -> isize;
    unsafe extern "C" {
        fn pread64(file: c_int, buffer: *mut c_void, length: usize, at: i64) -> isize;
        fn __errno_location() -> *mut c_int;
    }
    unsafe extern "C" fn read(file: c_int, buffer: *mut c_void, length: usize, at: i64) -> isize {
        let (count, first, end) = READS.get();
        READS.set((count + 1, first, end));
        if (first..end).contains(&count) {
            unsafe { *__errno_location() = 5 };
            return -1;
        }
        unsafe { pread64(file, buffer, length, at) }
    }
    unsafe {
        let vfs = ffi::sqlite3_vfs_find(std::ptr::null());
        let read = std::mem::transmute::<Read, unsafe extern "C" fn()>(read);
        for name in [c"pread", c"pread64"] {
            (*vfs).xSetSystemCall.unwrap()(vfs, name.as_ptr(), Some(read));
        }
    }
    READS.set((0, failing.start, failing.end));
    (work(), READS.replace((0, 0, 0)).0 > failing.start)
}
