//! A node's TOML file. `docs/configuration.md` describes every key.

mod address;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use base::NodeId;
use serde::{Deserialize, Serialize};
use toml::de::DeTable;

pub use self::address::Address;
use crate::files;
pub use base::Size;
pub use transport::{Impairment, Rate};

/// The longest delay that an impairment may add.
const MAX_DELAY: Duration = Duration::from_secs(10);
/// Each takes a thread.
const MAX_NAMES: usize = 16;
/// The least that keeps a node's links alive.
const MIN_UPLINK: Rate = Rate(10_000);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The folder of the file, where relative paths start.
    #[serde(skip)]
    pub home: PathBuf,
    /// The file, if it came from one.
    #[serde(skip)]
    pub file: Option<PathBuf>,
    /// The node's private key. Created if it is missing and there is no credential.
    pub key: PathBuf,
    pub charter: PathBuf,
    /// `None` for a stranger.
    pub credential: Option<PathBuf>,
    /// Stores known in advance.
    // Off by default. It lets many stores start at once, not in turn: 192 nodes were ready in 5.3
    // s. It is off because the file is trusted as it stands. Turn it on for a large network that
    // one launcher sets up. See journal/starting-a-cluster.md.
    pub directory: Option<PathBuf>,
    pub data: PathBuf,
    /// The UDP address to bind.
    pub listen: SocketAddr,
    /// Where others reach this node. With none a store finds out, and any other node only dials.
    #[serde(with = "address::one_or_more")]
    pub address: Vec<Address>,
    /// Addresses to join through.
    pub bootstrap: Vec<Address>,
    /// Forces the number of cells in the grid.
    // Off by default. It gives a small network the relays and hops of a large one; no other gain
    // was measured. It is off because the count that follows from the stores needs the fewest
    // links. Turn it on for tests, alike on all nodes. See journal/two-hops.md.
    pub cells: Option<u32>,
    /// The most that the node sends to its peers.
    // Off by default. It shares a full line by class: at ten times the cap a creditor was still
    // served in full, with 1.12 times its usual p99. It is off because a node cannot know its
    // line's speed. Turn it on if the line is slow or shared. See journal/overload-measured.md.
    pub uplink: Option<Rate>,
    pub ledger: ledger::Config,
    /// `None` for a node that only relays.
    // Off by default. It earns the operator an allowance in proportion to its stores; what one more
    // store gains was not measured. It is off because it needs an invitation, an open UDP port and
    // a disk that stays. Turn it on if you have those. See journal/allowances.md.
    pub store: Option<StoreConfig>,
    pub api: gateway::Config,
    /// `None` for a node without IRC.
    // Off by default. It serves IRC clients: 10,000 of them took 90 MiB, with an echo's p99 at 68
    // ms over 40 ms links. It is off because it opens another port, which carries tokens. Turn it
    // on if your users have IRC clients. See journal/irc-mapping.md, and journal/interface-costs.md
    // for the figures.
    pub irc: Option<irc::Config>,
    // Off by default. So is each of its keys. They let one machine play slow links, loss, cuts,
    // slow hardware and busy topics, and gain a real node nothing. They are off because they only
    // do harm. Turn them on for tests and benchmarks. See journal/overload-measured.md and
    // journal/starting-a-cluster.md.
    pub impairment: Option<Impairment>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            home: PathBuf::new(),
            file: None,
            key: "node.key".into(),
            charter: "charter.json".into(),
            credential: None,
            directory: None,
            data: "data".into(),
            listen: (Ipv4Addr::UNSPECIFIED, 7701).into(),
            address: Vec::new(),
            bootstrap: Vec::new(),
            cells: None,
            uplink: None,
            ledger: ledger::Config::default(),
            store: None,
            api: gateway::Config::default(),
            irc: None,
            impairment: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StoreConfig {
    #[serde(with = "base::duration")]
    pub retention: Duration,
    pub max_bytes: Size,
    /// Of catch-up and repair, each way.
    pub repair_rate: Rate,
    /// How long a keeper is silent before its messages are copied to a spare.
    #[serde(with = "base::duration")]
    pub repair_after: Duration,
    /// How long a keeper is silent before this store votes it out of the directory.
    #[serde(with = "base::duration")]
    pub vote_out_after: Duration,
    /// Stores that will never run again, and are not to be waited for.
    // Off by default. It ends a group's wait for a store; the time saved was not measured. It is
    // off because no node can know that a store is gone for good, and a wrong entry can hide
    // messages. Turn it on for a store whose key is lost. See journal/two-sides.md.
    pub dead: Vec<NodeId>,
}

impl Default for StoreConfig {
    fn default() -> Self {
        let (log, replica) = (store::Config::default(), replica::Config::default());
        Self {
            retention: mesh::RETENTION,
            max_bytes: Size(log.max_bytes),
            repair_rate: Rate(replica.repair_rate),
            repair_after: replica.repair_after,
            vote_out_after: replica.vote_out_after,
            dead: replica.dead,
        }
    }
}

impl StoreConfig {
    pub fn log(&self) -> store::Config {
        let first_segment =
            u32::from_le_bytes(crate::files::random()) | store::SECRET_NUMBERS.start;
        store::Config { max_bytes: self.max_bytes.0, first_segment, ..<_>::default() }
    }

    pub fn replica(&self) -> replica::Config {
        replica::Config {
            repair_rate: self.repair_rate.0,
            repair_after: self.repair_after,
            vote_out_after: self.vote_out_after,
            dead: self.dead.clone(),
        }
    }
}

impl Config {
    /// IRC's own certificate.
    pub(crate) fn irc_tls(&self) -> Option<&door::Tls> {
        self.irc.as_ref()?.tls.as_ref()
    }

    /// Reads and checks a file. An error names the line and the remedy.
    pub fn load(path: &Path) -> Result<Self> {
        let text = files::read_text(path)?;
        // It would pass for a file that wants every default.
        ensure!(
            !text.trim().is_empty(),
            "{} is empty; `ledgerpost join` writes one",
            path.display()
        );
        let config = Self::parse(&text);
        let config = config.with_context(|| format!("in {}", path.display()))?;
        let home = std::path::absolute(path)?.parent().expect("a file has a folder").to_owned();
        Ok(Self { home, file: Some(std::path::absolute(path)?), ..config })
    }

    pub fn parse(text: &str) -> Result<Self> {
        let config: Self = toml::from_str(text).map_err(|error| {
            // The error's own display quotes the line, which may hold a token.
            let line = error.span().map_or(1, |span| line_at(text, span.start));
            match error.message().rsplit_once(", expected ") {
                // So does serde the value.
                Some((found, wanted)) if found.starts_with("invalid ") => {
                    anyhow::anyhow!("line {line}: expected {wanted}")
                }
                _ => anyhow::anyhow!("line {line}: {}", error.message()),
            }
        })?;
        let Err(problem) = config.validate() else { return Ok(config) };
        match problem.split(' ').next().and_then(|key| offset_of(text, key)) {
            Some(offset) => bail!("line {}: {problem}", line_at(text, offset)),
            None => bail!(problem),
        }
    }

    /// Writes a file that only its owner can read, since it may hold a token.
    pub fn save(&self, path: &Path) -> Result<()> {
        files::write_private(path, toml::to_string(self)?.as_bytes())
    }

    /// Where a path of this config leads.
    pub fn resolve(&self, path: &Path) -> PathBuf {
        self.home.join(path)
    }

    /// An error starts with the key whose value cannot work.
    pub fn validate(&self) -> Result<(), String> {
        let require = |holds: bool, problem: &str| holds.then_some(()).ok_or(problem.to_owned());
        require(self.address.len() <= membership::MAX_ADDRESSES, "address may list up to four")?;
        let names = self.bootstrap.iter().filter(|it| it.literal().is_none()).count();
        require(names <= MAX_NAMES, "bootstrap may list up to 16 names")?;
        require(self.cells.is_none_or(u32::is_power_of_two), "cells must be a power of two")?;
        let enough = self.uplink.is_none_or(|rate| rate.0 >= MIN_UPLINK.0);
        require(enough, "uplink must be at least 10kB/s")?;
        if let Some(store) = &self.store {
            let can_be_found = !self.address.is_empty() || self.listen.port() != 0;
            require(can_be_found, "listen needs a fixed port, for a store without `address`")?;
            require(!store.retention.is_zero(), "store.retention must be above zero")?;
            require(!store.repair_after.is_zero(), "store.repair_after must be above zero")?;
            let later = store.vote_out_after >= store.repair_after;
            require(later, "store.vote_out_after must be at least store.repair_after")?;
        }
        if let Some(Impairment { rtt, jitter, loss_percent, request_time, .. }) = self.impairment {
            require(rtt <= MAX_DELAY, "impairment.rtt must be at most 10s")?;
            require(jitter <= MAX_DELAY, "impairment.jitter must be at most 10s")?;
            require(request_time <= MAX_DELAY, "impairment.request_time must be at most 10s")?;
            let share = (0.0..=100.0).contains(&loss_percent);
            require(share, "impairment.loss_percent must be 0 to 100")?;
        }
        let patient = self.irc.as_ref().is_none_or(|irc| !irc.ping_after.is_zero());
        require(patient, "irc.ping_after must be above zero")?;
        self.api.validate()?;
        self.ledger.validate()
    }
}

fn line_at(text: &str, offset: usize) -> usize {
    1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count()
}

/// Where the value of a dotted key starts.
fn offset_of(text: &str, key: &str) -> Option<usize> {
    let root = DeTable::parse(text).ok()?;
    let mut parts = key.split('.');
    let top = root.get_ref().get(parts.next()?)?;
    Some(parts.try_fold(top, |table, part| table.get_ref().get(part))?.span().start)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_names_its_line_and_the_remedy() {
        for (text, line, remedy) in [
            ("\nlisen = '0.0.0.0:1'", 2, "`listen`"),
            ("\n\nuplink = '5'", 3, "20Mbit/s"),
            ("\ncells = 3", 2, "power of two"),
            ("\nlisten = '0.0.0.0:0'\n[store]", 2, "`address`"),
            ("\naddress = 'chat.example'", 2, "HOST:PORT"),
            ("\naddress = ['a:1', 'a:2', 'a:3', 'a:4', 'a:5']", 2, "up to four"),
            ("\nbootstrap = ['0.0.0.0:1']", 2, "HOST:PORT"),
            ("[store]\nretention = 30", 2, "duration"),
            ("[store]\n\nmax_bytes = 'lots'", 3, "50MB"),
            ("[ledger]\n\n\ncheckpoint_interval = '0s'", 4, "above zero"),
            ("[api]\nmax_connections = 0", 2, "nonzero"),
            ("[api]\nmax_in_flight = '0B'", 2, "above zero"),
            ("[impairment]\nloss_percent = nan", 2, "0 to 100"),
        ] {
            let error = Config::parse(text).unwrap_err().to_string();
            assert!(error.starts_with(&format!("line {line}: ")), "{error}");
            assert!(error.contains(remedy), "{error}");
        }
    }

    #[test]
    fn an_error_does_not_quote_a_token() {
        let error = Config::parse("[api]\ntoken = 'hunter2").unwrap_err();
        assert!(!format!("{error:#}").contains("hunter2"));
    }

    #[test]
    fn a_saved_file_loads_with_paths_from_its_folder() {
        let home = tempfile::tempdir().unwrap();
        let config = Config {
            address: vec!["localhost:9".parse().unwrap()],
            store: Some(StoreConfig { max_bytes: Size(50_000_001), ..<_>::default() }),
            impairment: Some(Impairment { rtt: Duration::from_millis(40), ..<_>::default() }),
            ..Config::default()
        };
        config.save(&home.path().join("node.toml")).unwrap();
        let loaded = Config::load(&home.path().join("node.toml")).unwrap();
        assert_eq!((&loaded.store, &loaded.impairment), (&config.store, &config.impairment));
        assert_eq!(loaded.address, config.address);
        assert_eq!(loaded.resolve(&loaded.data), home.path().join("data"));
        std::fs::write(home.path().join("node.toml"), "\n").unwrap();
        assert!(Config::load(&home.path().join("node.toml")).is_err());
    }
}
