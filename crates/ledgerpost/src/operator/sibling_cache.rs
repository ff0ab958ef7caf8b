//! Keeps a node's siblings' addresses between commands, so that one works while that node is down.

use std::env;
use std::path::PathBuf;

use anyhow::Result;
use client::Endpoint;

pub fn endpoint(url: &str, token: &str) -> Result<Endpoint> {
    let endpoint = Endpoint::new(url, token)?;
    let home = || Some(env::home_dir()?.join(".cache"));
    let cache = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    let Some(folder) = cache.or_else(home).map(|it| it.join("ledgerpost/siblings")) else {
        return Ok(endpoint);
    };
    // A token goes only to addresses that were named in an answer to that token.
    let name = u128::from_le_bytes(base::short_hash(format!("{url} {token}").as_bytes()));
    let file = folder.join(format!("{name:032x}.json"));
    let known: Vec<String> = node::files::read_json(&file).unwrap_or_default();
    Ok(endpoint.with_siblings(&known, move |urls| {
        // A command works without its cache.
        if std::fs::create_dir_all(&folder).is_ok() {
            _ = node::files::write_json(&file, &urls);
        }
    }))
}
