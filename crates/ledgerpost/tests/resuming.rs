//! Subscribers who keep resuming through a real node miss nothing, and end up sharing streams.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use client::wire::{Request, Stamp};
use client::{Client, Start, Subscription};
use futures_util::future::join_all;
use lab::cluster::{Cluster, Setting, Shape};

const READERS: usize = 48;
const MESSAGES: u64 = 400;
const PAUSE: Duration = Duration::from_millis(60);

/// Reads every message, and resumes anew after each `hop` of the first half.
async fn read(client: Client, cursor: &str, hop: usize) -> Subscription {
    let mut subscription = client.subscribe("room", Some(cursor)).await.unwrap();
    let mut seen = BTreeSet::new();
    while seen.len() < MESSAGES as usize {
        let is_new = seen.insert(subscription.next().await.unwrap().payload);
        if is_new && seen.len().is_multiple_of(hop) && 2 * seen.len() < MESSAGES as usize {
            let cursor = subscription.cursor().to_owned();
            drop(subscription);
            tokio::time::sleep(PAUSE * (hop as u32 % 8)).await;
            subscription = client.subscribe("room", Some(&cursor)).await.unwrap();
        }
    }
    subscription
}

/// Every fifth message is late, and the readers' node restarts once. Returns its streams at the end.
async fn streams_of_a_crowd(settings: &[Setting]) -> usize {
    let (binary, dir) = (Path::new(env!("CARGO_BIN_EXE_ledgerpost")), tempfile::tempdir().unwrap());
    let mut cluster = Cluster::open(binary, dir.path(), &Shape::new(10, 8), settings).unwrap();
    cluster.start().await.unwrap();
    let [there, here] = [8, 9].map(|node| cluster.nodes()[node].endpoint());
    let mut readers = Vec::new();
    for n in 0..READERS {
        let client = Client::connect(here.clone()).await.unwrap();
        let cursor = client.history("room", Start::Latest, 1).await.unwrap().newer;
        readers.push(tokio::spawn(async move { read(client, &cursor, 10 + n).await }));
    }
    let (mut sender, mut receiver, hello) = client::connection::open(&there).await.unwrap();
    let began = std::time::Instant::now();
    for n in 1..=MESSAGES {
        let behind = if n.is_multiple_of(5) { 3_000_000 } else { 0 };
        let sent_at = hello.now + began.elapsed().as_micros() as u64 - behind;
        let (stamp, payload) = (Some(Stamp { sent_at, salt: 0 }), format!("{n:300}"));
        sender.push(n, &Request::Publish { topic: "room", stamp, payload: payload.as_bytes() });
        sender.flush().await.unwrap();
        receiver.next().await.unwrap();
        tokio::time::sleep(PAUSE).await;
        if n == MESSAGES / 4 {
            cluster.kill(9);
            cluster.restart(9).unwrap();
        }
    }
    let all = tokio::time::timeout(Duration::from_secs(60), join_all(readers)).await;
    let _open: Vec<_> = all.expect("one is skipped").into_iter().map(Result::unwrap).collect();
    let mut chapters = 0;
    for node in cluster.nodes() {
        chapters += node.endpoint().status().await.unwrap().counters["chapters_named"];
    }
    assert_eq!(chapters == 0, settings.is_empty());
    here.status().await.unwrap().subscriptions
}

#[tokio::test]
async fn a_crowd_that_keeps_resuming_gets_every_late_message_from_a_few_streams() {
    let streams = streams_of_a_crowd(&[]).await;
    assert!(streams < READERS / 2, "{streams} streams");
}

#[tokio::test]
async fn a_crowd_that_keeps_resuming_over_chapters_gets_every_late_message_from_a_few_streams() {
    let streams = streams_of_a_crowd(&[Setting::new("impairment.largest_chapter", "20kB")]).await;
    assert!(streams < READERS, "{streams} streams");
}

#[test]
fn the_bench_finds_every_answer_right_in_rooms_by_push_and_then_by_long_polls() {
    use lab::rooms::{Following, Workload, run};
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/rooms.toml");
    let mut workload = Workload::load(file.as_ref()).unwrap().unwrap();
    let rooms = &mut workload.rooms;
    (rooms.users, rooms.other_users, rooms.rooms_a_user, rooms.members) = (9, 3, 2, 6);
    (rooms.messages_per_s, rooms.mentions, workload.duration_s) = (100.0, 0.3, 1.0);
    let (binary, dir) = (env!("CARGO_BIN_EXE_ledgerpost").into(), tempfile::tempdir().unwrap());
    let (settings, record, adversary_cores) = Default::default();
    let options =
        lab::bench::Options { binary, dir: dir.path().into(), settings, record, adversary_cores };
    for following in [Following::Pushed, Following::LongPoll] {
        let report = run(&workload, following, &options).unwrap();
        assert!(report.violations.is_empty() && report.deliveries > 0, "{}", report.render(false));
    }
}

#[test]
fn the_bench_finds_that_a_community_hears_everything_across_a_crash() {
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/community.toml");
    let mut workload = lab::community::Workload::load(file.as_ref()).unwrap().unwrap();
    (workload.duration_s, workload.community.users) = (1.0, 50);
    workload.community.audiences = vec![50, 5, 1];
    let (binary, dir) = (env!("CARGO_BIN_EXE_ledgerpost").into(), tempfile::tempdir().unwrap());
    let options = lab::bench::Options {
        binary,
        dir: dir.path().into(),
        settings: Vec::new(),
        record: None,
        adversary_cores: None,
    };
    let report = lab::community::run(&workload, &options).unwrap();
    let have_heard = [&report.fresh, &report.resumed].map(|it| it.listening.deliveries > 400);
    assert!(report.violations.is_empty() && have_heard == [true; 2], "{}", report.render(false));
}
