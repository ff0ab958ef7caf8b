//! Whole nodes in this process, started from their files and used through their API.

mod first_release;
mod quiet_topics;
mod releases;

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::Path;
use std::time::Duration;

use client::{Client, Endpoint, Start};
use membership::mint::{self, Mint};
use node::{Config, Launch, Node, StoreConfig, files};

const TOKEN: &str = "0123456789abcdef0123456789abcdef";

/// Writes the files of three stores, and returns their configs.
fn provision(folder: &Path) -> Vec<Config> {
    let mut mint = Mint::new("test", 1, 1);
    let sockets = [(); 3].map(|()| UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap());
    let addresses = sockets.map(|socket| socket.local_addr().unwrap());
    let write = |(index, address): (usize, SocketAddr)| {
        let home = folder.join(index.to_string());
        let identity = mint::identity(1, "node", index);
        std::fs::create_dir(&home).unwrap();
        files::write_key(&home.join("node.key"), &identity).unwrap();
        files::write_json(&home.join("charter.json"), mint.charter()).unwrap();
        let credential = mint.credential(&identity.id());
        files::write_json(&home.join("credential.json"), &credential).unwrap();
        let mut config = Config {
            home,
            credential: Some("credential.json".into()),
            listen: address,
            address: vec![address.into()],
            bootstrap: addresses[..index.min(1)].iter().map(|&it| it.into()).collect(),
            store: Some(StoreConfig::default()),
            ..Config::default()
        };
        if index == 0 {
            let first = membership::Directory::found(mint.charter(), &identity, credential);
            node::known::begin(&config, mint.charter().network(), &first).unwrap();
        }
        config.api.listen.set_port(0);
        config.api.token = Some(users::Token(TOKEN.into()));
        config
    };
    addresses.into_iter().enumerate().map(write).collect()
}

fn start(config: &Config) -> anyhow::Result<Node> {
    Launch::load(config.clone())?.start(|core| Box::new(core))
}

fn endpoint(node: &Node, token: &str) -> Endpoint {
    Endpoint::new(&format!("http://{}", node.api_address.unwrap()), token).unwrap()
}

/// A node that has just started admits nobody until it has read its users. Each try waits 2 s for that.
async fn client(node: &Node, token: &str) -> Client {
    for _ in 0..30 {
        match Client::connect(endpoint(node, token)).await {
            Err(client::Error::Refused(it)) if it.code == client::Code::Unavailable => {}
            connected => return connected.unwrap().retry_for(Duration::from_secs(60)),
        }
    }
    panic!("tokens are never admitted");
}

#[tokio::test]
async fn a_message_outlives_a_restart_of_every_node() {
    let folder = tempfile::tempdir().unwrap();
    let configs = provision(folder.path());
    let start_all = || configs.iter().map(|config| start(config).unwrap()).collect::<Vec<_>>();
    let nodes = start_all();
    client(&nodes[1], TOKEN).await.publish("news", "hello").await.unwrap();
    nodes.into_iter().for_each(|node| node.stop().unwrap());

    let nodes = start_all();
    let page = client(&nodes[2], TOKEN).await.history("news", Start::Latest, 10).await.unwrap();
    assert_eq!(Vec::from_iter(page.messages.iter().map(|it| it.text())), [Some("hello")]);
}

#[test]
fn a_start_that_cannot_work_says_why() {
    let folder = tempfile::tempdir().unwrap();
    let configs = provision(folder.path());
    let refusal = |config: Config| format!("{:#}", start(&config).err().unwrap());
    let _running = start(&configs[0]).unwrap();
    let other = || configs[1].clone();
    let data = configs[0].home.join("data");
    assert!(refusal(Config { data, ..other() }).contains("another node is using"));
    assert!(refusal(Config { listen: configs[0].listen, ..other() }).contains("change `listen`"));
    assert!(refusal(Config { credential: None, ..other() }).contains("only a member"));
    let key = configs[2].home.join("node.key");
    assert!(refusal(Config { key, ..other() }).contains("not for this key"));
}

#[tokio::test]
async fn the_data_of_another_network_is_refused_with_or_without_its_label() {
    let folder = tempfile::tempdir().unwrap();
    let configs = provision(folder.path());
    let nodes: Vec<_> = configs.iter().map(|config| start(config).unwrap()).collect();
    client(&nodes[0], TOKEN).await.publish("news", "hello").await.unwrap();
    drop(nodes);

    let charter = folder.path().join("other.json");
    files::write_json(&charter, Mint::new("other", 2, 1).charter()).unwrap();
    let foreign = Config { charter, credential: None, store: None, ..configs[0].clone() };
    let refusal = || format!("{:#}", start(&foreign).err().unwrap());
    assert!(refusal().contains("data of another network"));
    std::fs::remove_file(configs[0].home.join("data/network")).unwrap();
    assert!(refusal().contains("data of another network"));
    start(&configs[0]).unwrap();
}

#[tokio::test]
async fn the_log_of_another_store_is_refused_beside_a_stores_own_state() {
    let folder = tempfile::tempdir().unwrap();
    let configs = provision(folder.path());
    let nodes: Vec<_> = configs.iter().map(|config| start(config).unwrap()).collect();
    client(&nodes[0], TOKEN).await.publish("news", "hello").await.unwrap();
    drop(nodes);

    let [own, other] = [0, 1].map(|it| configs[it].home.join("data/log"));
    std::fs::remove_dir_all(&own).unwrap();
    std::fs::rename(other, &own).unwrap();
    let refusal = start(&configs[0]).err().expect("it started on another's log");
    assert!(format!("{refusal:#}").contains("messages of another store"));
    std::fs::remove_dir_all(&own).unwrap();
    start(&configs[0]).unwrap();
}

#[tokio::test]
async fn the_data_of_another_store_is_refused_with_or_without_its_label() {
    let folder = tempfile::tempdir().unwrap();
    let configs = provision(folder.path());
    let nodes: Vec<_> = configs.iter().map(|config| start(config).unwrap()).collect();
    client(&nodes[0], TOKEN).await.publish("news", "hello").await.unwrap();
    drop(nodes);

    let data = configs[0].home.join("data");
    let mistaken = Config { data: data.clone(), ..configs[1].clone() };
    let refusal = || format!("{:#}", start(&mistaken).err().unwrap());
    assert!(refusal().contains("data of another node"));
    std::fs::remove_file(data.join("node")).unwrap();
    assert!(refusal().contains("data of another node"));
    start(&configs[0]).unwrap();
}

#[tokio::test]
async fn a_damaged_label_is_written_again_and_blames_no_other_node() {
    let folder = tempfile::tempdir().unwrap();
    let configs = provision(folder.path());
    drop(start(&configs[0]).unwrap());
    for name in ["node", "network", "log/node"] {
        let path = configs[0].home.join("data").join(name);
        let sound = std::fs::read(&path).unwrap();
        let flipped = [&[if sound[0] == b'0' { b'1' } else { b'0' }], &sound[1..]].concat();
        for damaged in [Vec::new(), vec![0; sound.len()], vec![0xff; sound.len()], flipped] {
            std::fs::write(&path, damaged).unwrap();
            drop(start(&configs[0]).unwrap());
            assert_eq!(std::fs::read(&path).unwrap(), sound);
        }
    }
}
