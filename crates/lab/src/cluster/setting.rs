//! `KEY=VALUE`: a change to every node's config.

use std::str::FromStr;

use anyhow::{Context, Result, anyhow};
use node::Config;
use toml::{Table, Value};

use checker::workload::Network;

#[derive(Clone, Debug)]
pub struct Setting {
    key: String,
    value: Value,
}

impl FromStr for Setting {
    type Err = String;

    /// The value is TOML, but text needs no quotes.
    fn from_str(text: &str) -> Result<Self, String> {
        let (key, value) = text.split_once('=').ok_or("expected KEY=VALUE, as in ledger.gift=0")?;
        let value = value.trim();
        Ok(Self::new(key.trim(), value.parse().unwrap_or_else(|_| Value::from(value))))
    }
}

impl Setting {
    pub fn new(key: &str, value: impl Into<Value>) -> Self {
        Self { key: key.to_owned(), value: value.into() }
    }

    /// The settings that a workload's `[network]` table asks for.
    pub fn of(network: &Network) -> Vec<Self> {
        let &Network { cells, rtt_ms, jitter_ms, loss_percent, .. } = network;
        let some = |figure: f64| (figure > 0.0).then_some(figure);
        let mut settings = Self::network(cells, some(rtt_ms), some(jitter_ms), some(loss_percent));
        settings.extend(Self::budgets(network));
        settings
    }

    pub fn budgets(network: &Network) -> impl Iterator<Item = Self> + use<> {
        [
            ("store.max_bytes", network.store_bytes),
            ("ledger.monthly_traffic", network.monthly_traffic),
            ("impairment.largest_chapter", network.largest_chapter),
        ]
        .into_iter()
        .filter_map(|(key, size)| Some(Self::new(key, String::from(size?))))
    }

    /// The settings for a forced grid and a bad network, where they are given.
    pub fn network(
        cells: Option<u32>,
        rtt_ms: Option<f64>,
        jitter_ms: Option<f64>,
        loss_percent: Option<f64>,
    ) -> Vec<Self> {
        let time = |ms: f64| format!("{:.0}us", ms * 1e3);
        let settings = [
            cells.map(|cells| Self::new("cells", cells)),
            rtt_ms.map(|ms| Self::new("impairment.rtt", time(ms))),
            jitter_ms.map(|ms| Self::new("impairment.jitter", time(ms))),
            loss_percent.map(|percent| Self::new("impairment.loss_percent", percent)),
        ];
        settings.into_iter().flatten().collect()
    }

    /// Applies all of `settings`, then checks the result. `store.*` does not make a relay a store.
    pub(super) fn apply(settings: &[Self], config: Config) -> Result<Config> {
        let mut table = Table::try_from(&config)?;
        let mut changed = config.clone();
        for setting in settings {
            if config.store.is_none() && setting.key.starts_with("store.") {
                continue;
            }
            let Self { key, value } = setting;
            changed =
                setting.write(&mut table).with_context(|| format!("cannot set {key}={value}"))?;
        }
        changed.validate().map_err(|problem| anyhow!(problem))?;
        Ok(Config { home: config.home, ..changed })
    }

    fn write(&self, root: &mut Table) -> Result<Config> {
        let mut parts = self.key.split('.');
        let last = parts.next_back().unwrap_or_default();
        let table = parts.try_fold(&mut *root, |table, part| {
            let inner = table.entry(part).or_insert(Table::new().into());
            inner.as_table_mut().with_context(|| format!("{part} is not a table"))
        })?;
        table.insert(last.to_owned(), self.value.clone());
        root.clone().try_into().map_err(|error: toml::de::Error| anyhow!("{}", error.message()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn apply(text: &str, stores: bool) -> Result<Config> {
        let config = Config { store: stores.then(<_>::default), ..Config::default() };
        Setting::apply(&[text.parse().unwrap()], config)
    }

    #[test]
    fn text_needs_no_quotes_and_relays_stay_relays() {
        assert_eq!(
            apply("store.retention=20s", true).unwrap().store.unwrap().retention.as_secs(),
            20
        );
        assert_eq!(apply("store.retention=20s", false).unwrap().store, None);
        assert_eq!(apply("cells=4", false).unwrap().cells, Some(4));
        for documented in ["store.max_bytes=50MB", "ledger.gift=0", "ledger.checkpoint_interval=1s"]
        {
            apply(documented, true).unwrap();
        }
    }

    #[test]
    fn an_error_names_the_key() {
        for bad in ["ledger.gifts=0", "store.retention=soon", "cells=3", "data.x=1"] {
            let error = format!("{:#}", apply(bad, true).unwrap_err());
            assert!(error.contains(bad.split('=').next().unwrap()), "{error}");
        }
    }
}
