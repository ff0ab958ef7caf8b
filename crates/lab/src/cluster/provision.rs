//! Lays out a new cluster's folder: a charter, and each node's key, credential and config.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;

use anyhow::Result;
use base::NetworkId;
use membership::mint::{self, Mint};
use node::files::{random, write_json, write_key};
use node::{Config, Impairment};

use super::manifest::{ADVERSARY, BLOCKED};
use super::{Manifest, Member, Role, Setting, Shape};
use checker::plan::Plan;
use checker::workload::AdversaryKind;

const FOUNDERS: usize = 5;
/// How many stores each node is told to join through. Any one of them is enough.
const BOOTSTRAP: usize = 3;
const CHARTER: &str = "charter.json";
const DIRECTORY: &str = "directory.json";

/// Where a node runs. Its API takes the same port as its peers' packets, on loopback.
pub(crate) struct Site {
    pub address: SocketAddr,
    pub listen: IpAddr,
    pub irc: Option<u16>,
    /// On this machine, so that it needs a folder.
    pub here: bool,
    /// Whether its node watches a file for peers to cut off.
    pub cuttable: bool,
}

impl Site {
    pub fn loopback(&[port, irc]: &[u16; 2]) -> Self {
        let address = local(port);
        Self { address, listen: address.ip(), irc: Some(irc), here: true, cuttable: true }
    }
}

fn local(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

pub(crate) fn network_in(dir: &Path) -> Result<NetworkId> {
    Ok(node::files::read_json::<membership::Charter>(&dir.join(CHARTER))?.network())
}

/// The charter, and the stores that started together.
pub(crate) fn founding_in(dir: &Path) -> Result<(membership::Charter, membership::Directory)> {
    Ok((node::files::read_json(&dir.join(CHARTER))?, node::files::read_json(&dir.join(DIRECTORY))?))
}

pub(super) fn create(
    dir: &Path,
    shape: &Shape,
    founding_stores: usize,
    sites: &[Site],
    settings: &[Setting],
) -> Result<Manifest> {
    let address = |index: usize| sites[index].address;
    let mut mint = Mint::with_topics("local", shape.seed, FOUNDERS, membership::Topics::Bound);
    let (mut nodes, mut founding) = (Vec::new(), Vec::new());
    for ((index, roles), site) in shape.roles().enumerate().zip(sites) {
        let (port, irc) = (site.address.port(), site.irc.map(local));
        let name = Plan::node_name(index as u32);
        let home = dir.join(&name);
        let token = hex::encode(random::<24>());
        let founds = index < founding_stores;
        // Or a sybil would spend its short life checking the directory.
        let briefed = founds
            || (founding_stores == shape.stores
                && roles == [Role::Adversary(AdversaryKind::Sybil)]);
        // A store joins through those that started before it; other nodes spread over all stores.
        let known = index.clamp(founding_stores, shape.stores);
        let bootstrap = (1..=BOOTSTRAP).map(|step| (index + step) % known).filter(|&n| n != index);
        let mut config = Config {
            home: home.clone(),
            charter: Path::new("..").join(CHARTER),
            credential: Some("credential.json".into()),
            directory: briefed.then(|| Path::new("..").join(DIRECTORY)),
            listen: (site.listen, port).into(),
            address: vec![address(index).into()],
            bootstrap: bootstrap.map(|n| address(n).into()).collect(),
            store: roles.contains(&Role::Store).then(<_>::default),
            irc: irc.map(|listen| irc::Config { listen, ..<_>::default() }),
            impairment: site
                .cuttable
                .then(|| Impairment { blocked: Some(BLOCKED.into()), ..<_>::default() }),
            ..Config::default()
        };
        config.ledger.operator = Some(name.clone());
        config.api.listen = local(port);
        config.api.token = Some(users::Token(token.clone()));

        let identity = mint::identity(shape.seed, "node", index);
        let credential = mint.credential(&identity.id());
        if site.here {
            config = Setting::apply(settings, config)?;
            std::fs::create_dir_all(&home)?;
            config.save(&home.join("node.toml"))?;
            write_key(&config.resolve(&config.key), &identity)?;
            _ = users::vouch_for_new_key(&home, &identity);
            write_json(&home.join("credential.json"), &credential)?;
            if let [Role::Adversary(kind)] = roles[..] {
                write_json(&home.join(ADVERSARY), &kind)?;
            }
        }
        nodes.push(Member {
            name,
            id: identity.id(),
            roles,
            api: format!("http://{}", local(port)),
            irc: irc.unwrap_or(local(0)),
            token,
            pid: 0,
            config: home.join("node.toml"),
            data: config.resolve(&config.data),
            address: address(index),
            log: home.join("node.log"),
        });
        founding.extend(founds.then_some((identity, credential, address(index))));
    }
    let founding = founding.iter().map(|(key, credential, at)| (key, credential.clone(), *at));
    write_json(&dir.join(DIRECTORY), &mint::provision_running(mint.charter(), founding))?;
    write_json(&dir.join(CHARTER), mint.charter())?;
    Ok(Manifest { nodes })
}

/// Changes the configs of a cluster that is resuming, or none if a setting is bad.
pub(super) fn update(nodes: &[Member], settings: &[Setting]) -> Result<()> {
    if settings.is_empty() {
        return Ok(());
    }
    let change = |member: &Member| Setting::apply(settings, Config::load(&member.config)?);
    let configs = nodes.iter().map(change).collect::<Result<Vec<_>>>()?;
    configs.iter().zip(nodes).try_for_each(|(config, member)| config.save(&member.config))
}
