//! Valid input with seeded changes, at each door that users and operators have. None may make a node
//! panic. `SEEDS=1000` runs more than the usual few, and `FIRST=5000` others.

mod core;
mod damage;
mod files;
mod requests;
#[allow(dead_code, reason = "it is shared")]
#[path = "../rooms/support.rs"]
mod support;
#[path = "../../../sim/tests/fuzz/twists.rs"]
mod twists;

/// A debug build outlives the panic of a thread, so only its log tells.
#[track_caller]
fn assert_unshaken(cluster: &lab::cluster::Cluster, input: impl std::fmt::Debug) {
    for node in cluster.nodes() {
        let log = std::fs::read_to_string(&node.log).unwrap_or_default();
        if let Some(at) = log.find("panicked").or(log.find("rooms are out of service")) {
            panic!("{:.400}\nafter {:.2000}", &log[at..], format!("{input:?}"));
        }
    }
}
