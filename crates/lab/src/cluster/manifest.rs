//! `cluster.json`: how to reach each node, and how to cut it off.

use std::fs::OpenOptions;
use std::io::{ErrorKind, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use base::NodeId;
use client::Endpoint;
use serde::{Deserialize, Serialize};

use checker::workload::AdversaryKind;

pub(super) const FILE: &str = "cluster.json";
/// Beside a node's config: the addresses whose packets it drops.
pub(super) const BLOCKED: &str = "blocked";
/// Beside a node's config: the kind of adversary that it runs as.
pub(super) const ADVERSARY: &str = "adversary.json";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// Stores, then other honest nodes, then adversaries.
    pub nodes: Vec<Member>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub id: NodeId,
    pub roles: Vec<Role>,
    pub api: String,
    /// Port 0 if it has none.
    pub irc: SocketAddr,
    pub token: String,
    pub pid: u32,
    pub config: PathBuf,
    pub data: PathBuf,
    /// Where other nodes reach it.
    pub address: SocketAddr,
    pub log: PathBuf,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Relay,
    Store,
    #[serde(untagged)]
    Adversary(AdversaryKind),
}

impl Member {
    /// As its operator's commands reach it, who has its files.
    pub fn endpoint(&self) -> Endpoint {
        let token = users::token_with_pass(self.token.clone(), &self.data);
        Endpoint::new(&self.api, &token).expect("a cluster writes valid addresses and tokens")
    }

    pub fn is_store(&self) -> bool {
        self.roles.contains(&Role::Store)
    }

    pub fn is_honest(&self) -> bool {
        self.roles.contains(&Role::Relay)
    }

    /// Ends any cut that named this node.
    pub fn reconnect(&self) -> Result<()> {
        remove_if_present(&self.config.with_file_name(BLOCKED))
    }
}

impl Manifest {
    pub fn load(dir: &Path) -> Result<Self> {
        node::files::read_json(&dir.join(FILE))
            .with_context(|| format!("no cluster is ready in {}", dir.display()))
    }

    pub fn find(&self, name: &str) -> Result<usize> {
        self.nodes.iter().position(|member| member.name == name).with_context(|| {
            format!("no node is named {name:?}; the names are n0 to n{}", self.nodes.len() - 1)
        })
    }

    /// Drops every packet between the nodes of `side` and the rest. Earlier cuts remain. The cut
    /// is a file that each of those nodes watches, so it outlasts their restarts. It holds once this returns.
    pub fn partition(&self, side: &[usize]) -> Result<()> {
        self.begin_partition(side)?;
        // A node also ends the turn that it is in.
        std::thread::sleep(2 * node::Impairment::REREAD);
        Ok(())
    }

    /// The same without the wait, so packets pass for a moment longer.
    pub fn begin_partition(&self, side: &[usize]) -> Result<()> {
        self.separate(side, (0..self.nodes.len()).filter(|index| !side.contains(index)))
    }

    /// The same, between `side` and `others` only.
    pub fn separate(&self, side: &[usize], others: impl Iterator<Item = usize>) -> Result<()> {
        let lines: String =
            others.map(|other| format!("{}\n", self.nodes[other].address)).collect();
        side.iter().try_for_each(|&index| {
            let path = self.nodes[index].config.with_file_name(BLOCKED);
            let file = OpenOptions::new().create(true).append(true).open(&path);
            file.and_then(|mut file| file.write_all(lines.as_bytes()))
                .with_context(|| format!("cannot write {}", path.display()))
        })
    }

    pub fn heal(&self) -> Result<()> {
        self.nodes.iter().try_for_each(Member::reconnect)
    }
}

pub(super) fn remove_if_present(path: &Path) -> Result<()> {
    match std::fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        other => other.with_context(|| format!("cannot remove {}", path.display())),
    }
}
