//! Reads a running node's config again.

use anyhow::{Context, Result};
use gateway::Reloader;
use toml::{Table, Value};

use crate::Config;

/// Changes `running` by what can change. After an error the node goes on as it was.
pub fn reload(running: &mut Config, api: &Reloader) {
    match try_reload(running, api) {
        Ok(waiting) if waiting.is_empty() => tracing::info!("reloaded"),
        Ok(waiting) => tracing::warn!("reloaded, but these need a restart: {}", waiting.join(", ")),
        Err(error) => tracing::error!("not reloaded, so nothing has changed: {error:#}"),
    }
}

/// Returns the keys that differ from the file still.
fn try_reload(running: &mut Config, api: &Reloader) -> Result<Vec<String>> {
    let wanted = Config::load(running.file.as_ref().context("the config came from no file")?)?;
    let mut next = running.clone();
    next.api.adopt(&wanted.api);
    next.irc.iter_mut().zip(&wanted.irc).for_each(|(irc, wanted)| irc.adopt(wanted));
    let waiting = differences(&Table::try_from(&next)?, &Table::try_from(&wanted)?);
    api.reload(&next.api, next.irc_tls(), &next.home)?;
    *running = next;
    Ok(waiting)
}

fn differences(old: &Table, new: &Table) -> Vec<String> {
    let keys = old.keys().chain(new.keys().filter(|key| !old.contains_key(*key)));
    let differing = keys.flat_map(|key| match (old.get(key), new.get(key)) {
        (Some(Value::Table(old)), Some(Value::Table(new))) => {
            differences(old, new).iter().map(|inner| format!("{key}.{inner}")).collect()
        }
        (old, new) => Vec::from_iter((old != new).then(|| key.clone())),
    });
    differing.collect()
}
