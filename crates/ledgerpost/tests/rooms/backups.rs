//! Copies of the files beside the config, and their restores.

use std::fs::{self, File};
use std::io::Read;

use crate::support::*;

async fn people(node: &lab::cluster::Member, name: &str, count: usize) -> Vec<(Person, String)> {
    let mut people = Vec::new();
    for number in 0..count {
        let person = Person::new(node, &format!("{name}{number}")).await;
        people.push((person.clone(), person.id().await));
    }
    people
}

#[tokio::test]
async fn a_slow_copy_of_a_busy_nodes_accounts_restores_each_that_it_had() {
    let (mut cluster, _dir) = network(&[]).await;
    let node = cluster.nodes()[RELAYS[0]].clone();
    let (old, file) = (people(&node, "old", 40).await, node.config.with_file_name("accounts.db"));
    let mut source = File::open(&file).unwrap().take(file.metadata().unwrap().len());
    let mut backup = Vec::new();
    while source.by_ref().take(16 << 10).read_to_end(&mut backup).unwrap() > 0 {
        people(&node, &format!("new{}-", backup.len()), 10).await;
    }
    cluster.kill(RELAYS[0]);
    fs::write(&file, backup).unwrap();
    cluster.restart(RELAYS[0]).unwrap();
    for (person, id) in old {
        assert_eq!(person.id().await, id);
    }
}
