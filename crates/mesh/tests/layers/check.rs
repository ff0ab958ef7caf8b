//! Checks that the imports of a crate run one way.

use std::fs;
use std::path::{Path, PathBuf};

fn files(path: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&path) {
        Ok(entries) => entries.flat_map(|entry| files(entry.unwrap().path())).collect(),
        Err(_) => vec![path],
    }
}

/// Each module of the crate under test may name only those of earlier rows.
pub fn assert_imports_follow(layers: &[&[&str]]) {
    let layer = |module: &str| layers.iter().position(|row| row.contains(&module));
    let (root, mut wrong) = (Path::new(env!("CARGO_MANIFEST_DIR")).join("src"), Vec::new());
    for file in files(root.clone()).into_iter().filter(|file| !file.ends_with("lib.rs")) {
        let path = file.strip_prefix(&root).unwrap().with_extension("");
        let own = path.iter().next().unwrap().to_str().unwrap();
        let rank = layer(own).unwrap_or_else(|| panic!("give `{own}` a layer"));
        // So many `super`s lead to the crate's root.
        let depth = path.iter().count() - usize::from(path.ends_with("mod"));
        let text = fs::read_to_string(&file).unwrap();
        let code = text.split("#[cfg(test)]\nmod tests {").next().unwrap();
        for line in code.lines().filter(|line| !line.trim_start().starts_with("//")) {
            let mut named = line.split("crate::").skip(1).map(|rest| {
                rest.split(|it: char| !it.is_alphanumeric() && it != '_').next().unwrap()
            });
            if named.any(|other| other != own && layer(other).is_none_or(|it| it >= rank))
                || line.contains(&"super::".repeat(depth))
            {
                wrong.push(format!("{}: {line}", path.display()));
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}
