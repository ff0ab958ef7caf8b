//! The core's imports run one way.

#[path = "layers/check.rs"]
mod check;

/// Each module may name only those of earlier rows.
const LAYERS: &[&[&str]] = &[
    &["wire", "slots", "timers"],
    &["refusals"],
    &["api"],
    &["machine", "calls", "order"],
    &["link", "lines"],
    &["overlay", "clocks", "standstill"],
    &["transfer"],
    &["keeper", "client", "bells"],
    &["streams"],
    &["chapters", "health"],
    &["core"],
];

#[test]
fn a_module_names_only_those_below_it() {
    check::assert_imports_follow(LAYERS);
}
