//! Fails each read of `accounts.db` in turn, under a running engine.

use std::cell::Cell;
use std::ffi::{c_int, c_long, c_void};
use std::ops::Range;

use rooms_sim::{Failure, File, Person, Town};
use serde_json::{Value, json};
use sim::Node;

use crate::network;

thread_local! {
    /// How often this thread has read that file, and the first and the end of the reads that fail.
    static READS: Cell<(usize, usize, usize)> = const { Cell::new((0, 0, 0)) };
}

/// They take the place of the C library's, for SQLite and for Rust's files alike.
#[expect(unsafe_code, reason = "only a symbol of the same name replaces a system call")]
mod system_calls {
    use super::*;

    #[repr(C)]
    struct Buffer(*mut c_void, usize);

    unsafe extern "C" {
        fn readv(file: c_int, buffers: *const Buffer, count: c_int) -> isize;
        fn preadv(file: c_int, buffers: *const Buffer, count: c_int, at: c_long) -> isize;
        fn __errno_location() -> *mut c_int;
    }

    fn fails(file: c_int) -> bool {
        let (count, first, end) = READS.get();
        let path = || std::fs::read_link(format!("/proc/self/fd/{file}")).unwrap_or_default();
        if count >= end || !path().ends_with("accounts.db") {
            return false;
        }
        READS.set((count + 1, first, end));
        unsafe { *__errno_location() = 5 };
        count >= first
    }

    #[unsafe(no_mangle)]
    unsafe extern "C" fn read(file: c_int, buffer: *mut c_void, length: usize) -> isize {
        if fails(file) { -1 } else { unsafe { readv(file, &Buffer(buffer, length), 1) } }
    }

    #[unsafe(no_mangle)]
    unsafe extern "C" fn pread64(
        file: c_int,
        buffer: *mut c_void,
        length: usize,
        at: c_long,
    ) -> isize {
        if fails(file) { -1 } else { unsafe { preadv(file, &Buffer(buffer, length), 1, at) } }
    }
}

/// Returns whether any read has failed.
async fn with_failing_reads(failing: Range<usize>, work: impl Future<Output = ()>) -> bool {
    READS.set((0, failing.start, failing.end));
    work.await;
    READS.replace((0, 0, 0)).0 > failing.start
}

/// What only the file has of an account, or has first.
async fn summary(person: &Person) -> [Value; 4] {
    let me = person.me().await;
    let room = &me["rooms"][0];
    [&me["account"], &me["name"], &room["unread"], &room["mentions"]].map(Value::clone)
}

#[test]
fn no_failed_read_of_the_accounts_gives_a_wrong_answer_or_costs_anything() {
    Town::run(network(), async |town| {
        let (ada, bob, room) = town.pair("private").await;
        // Her first account is retired, and her nick counts only from the import on.
        let (away, cy) = (Person::new(&town, Node(0), "dee"), Person::new(&town, bob.node, "cy"));
        away.call("join", ada.call("link", json!({ "room": room })).await).await;
        ada.say(&room, "@cy then").await;
        cy.call("import", away.call("export", json!({})).await).await;
        cy.sees(&room, &["@cy then"]).await;
        ada.say(&room, "@cy now").await;
        bob.sees(&room, &["@cy then", "@cy now"]).await;
        let expected = [summary(&bob).await, summary(&cy).await];
        assert_eq!(expected[1][2..], [2, 1]);
        town.stop(bob.node);
        let files = [File::Accounts, File::Rooms].map(|it| (it, town.snapshot(bob.node, it)));

        for first in 0.. {
            for length in [1, 3, 30] {
                files.iter().for_each(|(file, snapshot)| town.restore(bob.node, *file, snapshot));
                town.start(bob.node);
                town.foresee(bob.node, Failure::Disk);
                let (name, mut seen) = (format!("Bob {first} {length}"), Vec::new());
                let work = async {
                    seen.extend([summary(&bob).await, summary(&cy).await]);
                    bob.call("rename", json!({ "name": name })).await;
                    // Reads happen at each transaction, since another program may have written.
                    cy.call("notify", json!({ "room": room, "level": "all" })).await;
                };
                let has_failed = with_failing_reads(first..first + length, work).await;
                println!("{length} reads failed from number {first}");
                town.restart(bob.node);
                let after = [summary(&bob).await, summary(&cy).await];
                assert_eq!(
                    (&seen[0][0], &seen[0][2..], &seen[1]),
                    (&expected[0][0], &expected[0][2..], &expected[1])
                );
                assert_eq!((&after[0][1], &after[1]), (&json!(name), &expected[1]));
                town.stop(bob.node);
                if !has_failed {
                    return assert!(first > 30, "it makes only {first} reads");
                }
            }
        }
    });
}
