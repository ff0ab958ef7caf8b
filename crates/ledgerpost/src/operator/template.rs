//! The commented config that `join` writes.

use node::{Config, Size, StoreConfig};
use serde::Serialize;
use toml::Value;

/// Writes what `join` can set. Every other line is a comment that shows a default or an example.
pub fn render(config: &Config) -> String {
    let Config { api, ledger, .. } = config;
    let usual = StoreConfig::default();
    let time = |time| value(base::duration::format(time));
    let store = if config.store.is_some() { "" } else { "# " };
    format!(
        r#"# A Ledgerpost node. After a change run `ledgerpost doctor`, then restart it or, for what is marked
# (reload), send it SIGHUP.
# Paths start at this file's folder. Sizes, rates and times take units: "50GB", "20Mbit/s", "90s".
# A setting behind a # shows its default or an example. configuration.md lists the rarer ones.

# The node's identity and its accounts depend on this key. Back it up, and keep it private.
key = {key}
# The network that it belongs to.
charter = {charter}
# Its proof of membership. A node without one is a stranger, and cannot store.
{credential}
# Accounts and messages.
data = {data}

# The UDP address to bind. Port 0 takes any.
listen = {listen}
# Where others reach it: a name or an IP address, or a list of up to four. Left out, a store asks its
# neighbours and follows any change, and a relay makes outgoing links only.
{address}
# Nodes to join through, by name or IP address. One that answers is enough.
bootstrap = {bootstrap}
# The most that it sends to other nodes. Left out, there is no limit.
{uplink}

[ledger]
# What neighbours see this node's operator as.
{operator}
# The most that it sends to other nodes in a month. Operators that run stores share that, and its
# disk, in proportion. Up to a quarter of each is a gift to the rest.
monthly_traffic = {monthly_traffic}
# Zero is strict tit-for-tat: each neighbour must repay in work all that it takes.
{gift}
# How long work may go without a signed checkpoint.
# checkpoint_interval = {checkpoint_interval}

# With this table the node stores messages, for which it needs `credential` and an open UDP port.
# Run `ledgerpost leave` before you remove it.
{store}[store]
# The disk that it gives. When that is full it refuses new messages, and keeps the old.
{store}max_bytes = {max_bytes}
# How long messages are kept. Use the same throughout a network.
# retention = {retention}
# The most that catch-up and repair copy, each way.
# repair_rate = {repair_rate}

[api]
# Where this node's own users connect. Beyond loopback, set `tls` too.
listen = {api_listen}
# The admin's token (reload). Give others their own with `ledgerpost user add`.
token_file = {token_file}
# The sender of what the admin publishes.
# admin_name = {admin_name}
# Requests a second for each user, unless set for that user.
# user_rate = {user_rate}
# The most that each user may use in 30 days, unless set for that user (reload).
# user_quota = {{ publish = {publish}, read = {read} }}
# Topics, and ids of nodes whose messages this node's users are not served (reload).
# blocked = {{ topics = [], origins = [] }}
# PEM files: the certificate with its chain, and its key. Renewed files are noticed.
# tls = {{ certificate = "fullchain.pem", key = "privkey.pem" }}
# Or set `acme`, and the node orders and renews a certificate by itself: see docs/operating.md.

# With this table the same users can connect with an IRC client.
# [irc]
# listen = {irc_listen}
"#,
        key = value(&config.key),
        charter = value(&config.charter),
        credential = optional("credential", config.credential.as_ref(), "credential.json"),
        data = value(&config.data),
        listen = value(config.listen),
        address = match &config.address[..] {
            [] | [_] => optional("address", config.address.first(), "chat.example:7701"),
            all => format!("address = {}", value(all)),
        },
        bootstrap = value(&config.bootstrap),
        uplink = optional("uplink", config.uplink, "20Mbit/s"),
        gift = {
            let usual = ledger::Config::default().gift;
            optional("gift", Some(ledger.gift).filter(|&gift| gift != usual), 0)
        },
        operator = optional("operator", ledger.operator.as_ref(), "alice"),
        monthly_traffic = value(ledger.monthly_traffic),
        checkpoint_interval = time(ledger.checkpoint_interval),
        max_bytes = value(config.store.as_ref().unwrap_or(&usual).max_bytes),
        retention = time(usual.retention),
        repair_rate = value(usual.repair_rate),
        api_listen = value(api.listen),
        token_file = value(&api.token_file),
        admin_name = value(&api.admin_name),
        user_rate = api.user_rate,
        publish = value(Size(api.user_quota.publish.0)),
        read = value(Size(api.user_quota.read.0)),
        irc_listen = value(irc::Config::default().listen),
    )
}

fn value(value: impl Serialize) -> Value {
    Value::try_from(value).expect("settings are plain values")
}

fn optional(key: &str, set: Option<impl Serialize>, example: impl Serialize) -> String {
    match set {
        Some(set) => format!("{key} = {}", value(set)),
        None => format!("# {key} = {}", value(example)),
    }
}

#[cfg(test)]
mod tests {
    use node::Rate;

    use super::*;

    #[test]
    fn the_file_says_what_it_was_made_from() {
        let mut store = Config {
            credential: Some("mine.json".into()),
            address: ["localhost:9", "[::1]:9"].map(|it| it.parse().unwrap()).into(),
            bootstrap: vec!["[::1]:7".parse().unwrap()],
            uplink: Some(Rate(2_500_000)),
            store: Some(StoreConfig { max_bytes: Size(5_000_000_000), ..<_>::default() }),
            ..Config::default()
        };
        store.ledger.gift = 0;
        for config in [store, Config::default()] {
            assert_eq!(value(Config::parse(&render(&config)).unwrap()), value(&config));
        }
    }

    #[test]
    fn every_commented_setting_works_once_uncommented() {
        let text = render(&Config::default());
        let is_setting = |line: &&str| line.contains(" = ") || line.starts_with('[');
        let lines = text.lines().map(|line| line.trim_start_matches("# ")).filter(is_setting);
        let config = Config::parse(&lines.collect::<Vec<_>>().join("\n")).unwrap();
        let ledger = ledger::Config { operator: Some("alice".into()), gift: 0, ..<_>::default() };
        assert_eq!((config.store, config.ledger), (Some(<_>::default()), ledger));
        assert!(config.api.tls.is_some() && config.uplink.is_some());
    }
}
