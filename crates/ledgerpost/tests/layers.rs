//! The crates' dependencies run one way. Those of tests are free, except the simulator's.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// Each crate may depend only on those of earlier rows.
const LAYERS: &[&[&str]] = &[
    &["base", "durable", "client", "meter"],
    &["clock", "ledger", "membership", "store"],
    &["replica", "rooms"],
    &["mesh"],
    &["checker", "transport", "trail"],
    &["sim", "users", "chat-store", "push"],
    &["sessions", "door"],
    &["chat"],
    &["gateway", "irc", "rooms-sim"],
    &["node"],
    &["lab"],
    &["ledgerpost"],
];

/// What each crate's manifest lists in these sections.
fn dependencies(sections: &[&str]) -> BTreeMap<String, BTreeSet<String>> {
    let folders = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("..")).unwrap();
    let read = |folder: fs::DirEntry| {
        let text = fs::read_to_string(folder.path().join("Cargo.toml")).unwrap();
        let manifest: toml::Table = text.parse().unwrap();
        let tables = sections.iter().filter_map(|it| manifest.get(*it)?.as_table());
        let names = tables.flat_map(|it| it.keys().cloned()).collect();
        (folder.file_name().into_string().unwrap(), names)
    };
    folders.map(Result::unwrap).map(read).collect()
}

#[test]
fn a_crate_depends_only_on_those_below_it() {
    let layer = |name: &str| LAYERS.iter().position(|row| row.contains(&name));
    let mut wrong = Vec::new();
    for (name, needs) in dependencies(&["dependencies"]) {
        let own = layer(&name).unwrap_or_else(|| panic!("give `{name}` a layer"));
        let above = needs.iter().filter(|it| layer(it).is_some_and(|it| it >= own));
        wrong.extend(above.map(|it| format!("{name} depends on {it}")));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn the_simulator_and_its_tests_need_no_gateway_and_no_sqlite() {
    let needs = dependencies(&["dependencies"]);
    let mut reached = dependencies(&["dependencies", "dev-dependencies"]).remove("sim").unwrap();
    let mut unvisited = Vec::from_iter(reached.clone());
    while let Some(name) = unvisited.pop() {
        let further = needs.get(&name).into_iter().flatten().cloned();
        unvisited.extend(further.filter(|it| reached.insert(it.clone())));
    }
    assert!(reached.contains("mesh"));
    assert!(!reached.contains("gateway") && !reached.contains("rusqlite"), "{reached:?}");
}
