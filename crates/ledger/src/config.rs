//! The `[ledger]` table of a node's configuration.

use std::time::Duration;

use base::Size;
use serde::{Deserialize, Serialize};

/// The largest rate or limit, in units. It keeps the arithmetic far from overflow.
const MAX_UNITS: u64 = 1 << 40;
/// The smallest limit: twice the price of a small relayed publish.
const MIN_LIMIT: u64 = 32;
const MAX_NAME: usize = 64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// What this node's operator is called, for its neighbours to show.
    pub operator: Option<String>,
    /// The most that this node sends to other nodes in a `month`.
    pub monthly_traffic: Size,
    #[serde(with = "base::duration")]
    pub month: Duration,
    /// Whether each operator is held to its share of that, and of the disk.
    pub allowances: bool,
    /// A cap on the units of debt forgiven a second, among all peers. Without it, all that the
    /// allowances let in is forgiven. Zero is strict tit-for-tat.
    // Off by default. A cap bounds what all debtors together get for nothing; its gain beside
    // allowances was not measured. It is off because honest debt never balances: 0 refused 73% of
    // honest publishes, and 10,000 still throttled honest nodes. Turn it on only if you would
    // rather refuse honest work than give more. See journal/gift-rules.md.
    #[serde(skip_serializing_if = "is_uncapped")]
    pub gift: u64,
    /// The longest that any work stays unsigned.
    #[serde(with = "base::duration")]
    pub checkpoint_interval: Duration,
    /// The most that a member may owe, before traffic grows its limits. It is throttled at half that.
    pub opening_limit: u64,
    /// The hard limit of a stranger, or of a member that is blamed.
    pub base_limit: u64,
    /// The most starter credit that is kept ready for all strangers together.
    pub newcomer_pool: u64,
    /// The share of our proven work for members that refills that pool.
    pub newcomer_share: f64,
    /// Units a second that refill it even on an idle node.
    pub newcomer_floor: u64,
    /// The standing queue at which a newcomer is shed. The other classes bear multiples of it.
    #[serde(with = "base::duration")]
    pub overload_wait: Duration,
}

fn is_uncapped(gift: &u64) -> bool {
    *gift == MAX_UNITS
}

/// Whether `name` is fit to show in a table, a page or a metric.
pub fn is_name(name: &str) -> bool {
    let plain = |it: char| it.is_alphanumeric() || " -_.@'".contains(it);
    (1..=MAX_NAME).contains(&name.len()) && name.chars().all(plain)
}

impl Default for Config {
    fn default() -> Self {
        Self {
            operator: None,
            monthly_traffic: Size(1_000_000_000_000),
            month: Duration::from_secs(30 * 24 * 3600),
            allowances: true,
            gift: MAX_UNITS,
            checkpoint_interval: Duration::from_secs(3600),
            opening_limit: 64_000,
            base_limit: 2_000,
            newcomer_pool: 1_000,
            newcomer_share: 0.005,
            newcomer_floor: 1,
            overload_wait: Duration::from_millis(50),
        }
    }
}

impl Config {
    /// The most gift that can be saved up: two seconds of it.
    pub(crate) fn most_gift(&self) -> u64 {
        2 * self.gift
    }

    /// Names the first key whose value cannot work.
    pub fn validate(&self) -> Result<(), String> {
        let ranges = [
            ("gift", self.gift, 0),
            ("base_limit", self.base_limit, MIN_LIMIT),
            ("opening_limit", self.opening_limit, self.base_limit),
            ("newcomer_pool", self.newcomer_pool, 0),
            ("newcomer_floor", self.newcomer_floor, 0),
        ];
        for (key, value, least) in ranges {
            if !(least..=MAX_UNITS).contains(&value) {
                return Err(format!("ledger.{key} is {value}; it must be {least} to {MAX_UNITS}"));
            }
        }
        if !self.operator.as_deref().is_none_or(is_name) {
            return Err(format!(
                "ledger.operator must be 1 to {MAX_NAME} bytes of letters, digits, spaces and -_.@'"
            ));
        }
        if !(0.0..=1.0).contains(&self.newcomer_share) {
            return Err("ledger.newcomer_share must be 0 to 1".into());
        }
        if self.checkpoint_interval.is_zero() {
            return Err("ledger.checkpoint_interval must be above zero".into());
        }
        if self.month.as_secs() == 0 {
            return Err("ledger.month must be at least a second".into());
        }
        if self.overload_wait.is_zero() {
            return Err("ledger.overload_wait must be above zero".into());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bad_key_is_named() {
        let parse = |text| toml::from_str::<Config>(text).map_err(|error| error.to_string());
        let check = |text| parse(text).and_then(|config| config.validate());
        assert_eq!(check("gift = 0\ncheckpoint_interval = '1s'"), Ok(()));
        assert!(check("gif = 0").unwrap_err().contains("gif"));
        assert!(check("opening_limit = 100").unwrap_err().contains("opening_limit"));
        assert!(check("newcomer_share = nan").unwrap_err().contains("newcomer_share"));
        assert!(check("checkpoint_interval = '0s'").unwrap_err().contains("checkpoint_interval"));
    }
}
