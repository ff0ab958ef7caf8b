//! Configs, invitations, and the small files that a node writes for itself.

use std::process::Command;
use std::time::Duration;

use fastrand::Rng;
use membership::mint::Mint;
use membership::{Allowance, Invitation};

use crate::assert_unshaken;
use crate::support::*;
use crate::twists::{self, pick};

/// The settings that hold an amount, and the ends of their ranges.
const AMOUNTS: [(&str, &[&str]); 4] = [
    (
        "store.retention store.repair_after store.vote_out_after ledger.month ledger.overload_wait \
         ledger.checkpoint_interval api.write_timeout irc.ping_after impairment.burst impairment.queue",
        &["1ns", "1ms", "1s", "10000years"],
    ),
    (
        "store.max_bytes ledger.monthly_traffic api.max_in_flight api.max_buffers api.max_backlog \
         api.user_quota.publish api.user_quota.read impairment.largest_chapter",
        &["1B", "5kB", "9223372036854775807B", "99999999PB"],
    ),
    (
        "store.repair_rate uplink impairment.bottleneck impairment.disk",
        &["1bit/s", "10kB/s", "99999999PB/s"],
    ),
    (
        "cells ledger.gift ledger.opening_limit ledger.base_limit ledger.newcomer_pool \
         ledger.newcomer_floor api.threads api.max_connections api.max_subscriptions api.max_keys \
         api.user_rate api.user_connections api.user_subscriptions",
        &["0", "1", "32", "2147483648", "1099511627776", "9223372036854775807"],
    ),
];

#[tokio::test]
async fn no_config_that_is_taken_makes_a_node_panic() {
    for seed in twists::seeds(2) {
        let ((mut cluster, _dir), rng) = (network(&[]).await, &mut Rng::with_seed(seed));
        let (mut people, mut taken) = (Vec::new(), Vec::new());
        for node in 0..cluster.nodes().len() {
            people.push(Person::new(&cluster.nodes()[node], "ada").await);
        }
        for node in 0..people.len() {
            for _ in 0..8 {
                let (keys, values) = pick(rng, &AMOUNTS);
                let key = pick(rng, &Vec::from_iter(keys.split(' ')));
                let setting = format!("{key}={}", pick(rng, values));
                let is_taken = cluster.configure(node, &[setting.parse().unwrap()]).is_ok();
                taken.extend(is_taken.then_some((node, setting)));
            }
            cluster.restart(node).unwrap();
            let config = std::fs::read_to_string(&cluster.nodes()[node].config).unwrap();
            (0..200).for_each(|_| _ = node::Config::parse(&twists::text(rng, &config)));
        }
        // Many of these settings leave a node unable to serve anybody.
        let work = async |it: &Person| {
            loop {
                if let Ok(client) = client::Client::connect(it.endpoint()).await {
                    let client = client.retry_for(Duration::ZERO);
                    _ = client.publish("t", "hello").await;
                    _ = client.history("t", client::Start::Latest, 5).await;
                }
                _ = it.node.endpoint().status().await;
                _ = it.try_once("create", serde_json::json!({ "name": "r" })).await;
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        let all = futures_util::future::join_all(people.iter().map(work));
        _ = tokio::time::timeout(Duration::from_secs(5), all).await;
        assert!(!taken.is_empty());
        assert_unshaken(&cluster, (seed, taken));
    }
}

#[test]
fn an_edited_invitation_is_refused_or_admits_only_with_good_credentials() {
    let (key, allowance) =
        (base::Identity::from_seed([1; 32]), Allowance { operators: 9, nodes: 9 });
    let mut founder = Mint::new("inputs", 1, 1).founder(0).clone();
    let text = serde_json::to_string(&founder.invite(key.clone(), allowance, vec![]).unwrap());
    for mut rng in twists::seeds(2000).map(Rng::with_seed) {
        let edited = serde_json::from_str(&twists::text(&mut rng, text.as_ref().unwrap())).ok();
        let Some(mut it) = edited.filter(|it: &Invitation| it.verify().is_ok()) else { continue };
        let [index, operators, nodes] = [0; 3].map(|_| twists::extreme(&mut rng, 2) as u32);
        let invited = it.invite(key.clone(), Allowance { operators, nodes }, vec![]);
        let theirs = invited.and_then(|mut it| it.admit(&key.id()));
        for credential in [it.admit(&key.id()), it.admit_nth(&key.id(), index), theirs] {
            assert!(credential.ok().is_none_or(|its| its.verify(&it.charter, &key.id()).is_ok()));
        }
    }
}

/// Beside the config or in the data folder. None holds an address, which the node would dial.
const FILES: &str = "users.db users.key admin.token node.key credential.json charter.json network node \
    usage.json usage-by-place.json topic-times";

#[tokio::test]
async fn a_node_with_an_edited_file_refuses_to_start_or_serves_without_a_panic() {
    let (mut cluster, _dir) = network(&[]).await;
    let ada = Person::new(&cluster.nodes()[RELAYS[0]], "ada").await;
    let phone =
        ada.device(serde_json::json!({ "name": "phone", "expires_in": "10000years" })).await;
    ada.device(serde_json::json!({ "name": "lost" })).await;
    ada.call("revoke_device", serde_json::json!({ "name": "lost" })).await;
    let work = async || {
        _ = phone.try_once("devices", serde_json::json!({})).await;
        _ = ada.node.endpoint().users().await;
        if let Ok(client) = client::Client::connect(phone.endpoint()).await {
            _ = client.publish("t", "hello").await;
        }
    };
    work().await;
    // Only a clean stop writes them all.
    Command::new("kill").arg(ada.node.pid.to_string()).status().unwrap();
    let pause = || tokio::time::sleep(Duration::from_millis(20));
    while cluster.failures().is_empty() {
        pause().await;
    }
    let paths = FILES
        .split(' ')
        .flat_map(|it| [ada.node.config.with_file_name(it), ada.node.data.join(it)]);
    let files = Vec::from_iter(paths.filter_map(|it| Some((std::fs::read(&it).ok()?, it))));
    for seed in twists::seeds(10) {
        let rng = &mut Rng::with_seed(seed);
        files.iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
        let (bytes, path) = &files[rng.usize(..files.len())];
        let edited = match str::from_utf8(bytes) {
            Ok(text) => twists::text(rng, text).into(),
            Err(_) => twists::bytes(rng, bytes),
        };
        std::fs::write(path, &edited).unwrap();
        cluster.restart(RELAYS[0]).unwrap();
        let run = async {
            while ada.try_once("me", serde_json::json!({})).await.is_err_and(|it| it.is_temporary())
            {
                if !cluster.failures().is_empty() {
                    return;
                }
                _ = ada.node.endpoint().confirm_users().await;
                pause().await;
            }
            work().await
        };
        _ = tokio::time::timeout(Duration::from_secs(3), run).await;
        cluster.kill(RELAYS[0]);
        assert_unshaken(&cluster, (seed, path, String::from_utf8_lossy(&edited)));
    }
}
