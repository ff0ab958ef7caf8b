//! Lays out a new cluster's folder: a charter, and each node's key, credential and config.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

use anyhow::Result;
use membership::mint::{self, Mint};
use node::files::{random, write_json, write_key};
use node::{Config, Impairment};

use super::manifest::{ADVERSARY, BLOCKED};
use super::{Manifest, Member, Role, Setting, Shape};
use crate::plan::Plan;

const FOUNDERS: usize = 5;
/// How many stores each node is told to join through. Any one of them is enough.
const BOOTSTRAP: usize = 3;
const CHARTER: &str = "charter.json";
const DIRECTORY: &str = "directory.json";

pub(super) fn charter(dir: &Path) -> Result<membership::Charter> {
    node::files::read_json(&dir.join(CHARTER))
}

pub(super) fn create(
    dir: &Path,
    shape: &Shape,
    ports: &[[u16; 2]],
    settings: &[Setting],
) -> Result<Manifest> {
    let address = |index: usize| SocketAddr::from((Ipv4Addr::LOCALHOST, ports[index][0]));
    let irc = |index: usize| SocketAddr::from((Ipv4Addr::LOCALHOST, ports[index][1]));
    let mut mint = Mint::new("local", shape.seed, FOUNDERS);
    let (mut nodes, mut founding) = (Vec::new(), Vec::new());
    for (index, roles) in shape.roles().enumerate() {
        let name = Plan::node_name(index as u32);
        let home = dir.join(&name);
        let token = hex::encode(random::<24>());
        let founds = index < shape.founding_stores();
        // A store joins through those that started before it; other nodes spread over all stores.
        let known = index.clamp(shape.founding_stores(), shape.stores);
        let bootstrap = (1..=BOOTSTRAP).map(|step| (index + step) % known).filter(|&n| n != index);
        let mut config = Config {
            home: home.clone(),
            charter: Path::new("..").join(CHARTER),
            credential: Some("credential.json".into()),
            directory: founds.then(|| Path::new("..").join(DIRECTORY)),
            listen: address(index),
            address: Some(address(index)),
            bootstrap: bootstrap.map(address).collect(),
            store: roles.contains(&Role::Store).then(<_>::default),
            irc: Some(gateway::IrcConfig { listen: irc(index), ..<_>::default() }),
            impairment: Some(Impairment { blocked: Some(BLOCKED.into()), ..<_>::default() }),
            ..Config::default()
        };
        config.api.listen = address(index);
        config.api.token = Some(gateway::Token(token.clone()));
        let config = Setting::apply(settings, config)?;

        let identity = mint::identity(shape.seed, "node", index);
        let credential = mint.credential(&identity.id());
        std::fs::create_dir_all(&home)?;
        config.save(&home.join("node.toml"))?;
        write_key(&config.resolve(&config.key), &identity)?;
        write_json(&home.join("credential.json"), &credential)?;
        if let [Role::Adversary(kind)] = roles[..] {
            write_json(&home.join(ADVERSARY), &kind)?;
        }
        nodes.push(Member {
            name,
            id: identity.id(),
            roles,
            api: format!("http://{}", address(index)),
            irc: irc(index),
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
    write_json(&dir.join(DIRECTORY), &mint::provision(mint.charter(), founding))?;
    write_json(&dir.join(CHARTER), mint.charter())?;
    Ok(Manifest { nodes })
}

/// Changes the configs of a cluster that is resuming, or none if a setting is bad.
pub(super) fn update(manifest: &Manifest, settings: &[Setting]) -> Result<()> {
    if settings.is_empty() {
        return Ok(());
    }
    let change = |member: &Member| Setting::apply(settings, Config::load(&member.config)?);
    let configs = manifest.nodes.iter().map(change).collect::<Result<Vec<_>>>()?;
    configs.iter().zip(&manifest.nodes).try_for_each(|(config, member)| config.save(&member.config))
}
