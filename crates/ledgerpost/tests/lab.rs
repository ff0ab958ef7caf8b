//! `cluster`, `bench` and `demo` as a user runs them, on real processes.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use client::connection;
use client::wire::{Answer, Receipt, Request, Start};
use lab::cluster::{Manifest, Member};
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde_json::Value;

const WORKLOADS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads");

fn ledgerpost(args: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ledgerpost"));
    command.args(args.split(' ')).stdin(Stdio::null());
    command
}

fn run(args: &str) -> Output {
    ledgerpost(args).output().unwrap()
}

fn stdout(args: &str) -> String {
    let Output { status, stdout, stderr } = run(args);
    let (stdout, stderr) = (String::from_utf8(stdout).unwrap(), String::from_utf8(stderr).unwrap());
    assert!(status.success(), "{args}: {status}\n{stderr}\n{stdout}");
    stdout
}

fn error(args: &str) -> String {
    let Output { status, stderr, .. } = run(args);
    assert!(!status.success(), "{args} succeeded");
    String::from_utf8(stderr).unwrap()
}

fn pid(member: &Member) -> Pid {
    Pid::from_raw(member.pid as i32).unwrap()
}

/// Gets SIGTERM when dropped, and must then exit cleanly.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
        assert!(self.0.wait().unwrap().success() || std::thread::panicking());
    }
}

async fn up(dir: &Path, flags: &str) -> (Running, Vec<Member>) {
    let earlier = Manifest::load(dir).map(|manifest| manifest.nodes[0].pid).ok();
    let args = format!("cluster up --dir {} {flags}", dir.display());
    let running = Running(ledgerpost(args.trim()).spawn().unwrap());
    let listed = async || Manifest::load(dir).ok().filter(|m| Some(m.nodes[0].pid) != earlier);
    (running, within(90, "cluster.json", listed).await.nodes)
}

async fn within<T>(seconds: u64, what: &str, probe: impl AsyncFn() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(seconds);
    loop {
        if let Some(found) = probe().await {
            return found;
        }
        assert!(Instant::now() < deadline, "no {what} within {seconds} s");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

async fn ask<T>(
    node: &Member,
    request: Request<'_>,
    pick: impl Fn(Answer<'_>) -> Option<T>,
) -> Option<T> {
    let (mut sender, mut receiver, _) = connection::open(&node.endpoint()).await.unwrap();
    sender.push(1, &request);
    sender.flush().await.unwrap();
    pick(receiver.next().await.unwrap().answers().next().unwrap().unwrap().1)
}

async fn publish(node: &Member, payload: &[u8]) -> Option<Receipt> {
    let request = Request::Publish { topic: "t", stamp: None, payload };
    ask(node, request, |answer| if let Answer::Published(it) = answer { Some(it) } else { None })
        .await
}

async fn history(node: &Member) -> Option<Vec<Vec<u8>>> {
    let request = Request::History { topic: "t", start: Start::Latest, limit: 50, partial: false };
    ask(node, request, |answer| match answer {
        Answer::Page(page) => Some(page.messages.iter().map(|m| m.payload.to_vec()).collect()),
        _ => None,
    })
    .await
}

#[tokio::test]
async fn a_cluster_stops_on_a_signal_and_resumes_with_its_keys_ports_and_messages() {
    let dir = tempfile::tempdir().unwrap();
    let folder = dir.path().display();
    let (running, nodes) = up(dir.path(), "--nodes 5 --stores 4 --freeloaders 1").await;
    let listed: Value =
        serde_json::from_slice(&std::fs::read(dir.path().join("cluster.json")).unwrap()).unwrap();
    let roles = [0, 4, 5].map(|node| listed["nodes"][node]["roles"].to_string());
    assert_eq!(roles, [r#"["relay","store"]"#, r#"["relay"]"#, r#"["freeloader"]"#]);
    let receipt = publish(&nodes[4], b"kept").await.unwrap();
    assert!(error(&format!("cluster up --dir {folder}")).contains("already running"));
    drop(running);

    assert!(nodes.iter().all(|node| test_kill_process(pid(node)).is_err()));
    for store in nodes.iter().filter(|node| receipt.copies.iter().any(|id| id.0 == node.id.0)) {
        let ids = stdout(&format!("inspect messages {}", store.data.display()));
        assert!(ids.contains(&receipt.id.to_string()));
    }
    assert!(error(&format!("cluster up --dir {folder} --nodes 6")).contains("another size"));
    assert!(error(&format!("cluster up --dir {folder} --set ledger.gifts=0")).contains("gifts"));

    let (_running, resumed) = up(dir.path(), "").await;
    let identity = |node: &Member| (node.id, node.api.clone(), node.token.clone());
    assert!(resumed.iter().map(identity).eq(nodes.iter().map(identity)));
    assert_eq!(history(&resumed[0]).await.unwrap(), [b"kept"]);
}

#[tokio::test]
async fn a_cut_outlasts_a_restart_by_hand_and_ledgers_agree_after_the_heal() {
    let dir = tempfile::tempdir().unwrap();
    let folder = dir.path().display();
    let (_running, nodes) =
        up(dir.path(), "--nodes 5 --stores 4 --set ledger.checkpoint_interval=1s").await;
    let (inside, outside) = (&nodes[0], &nodes[4]);
    publish(outside, b"before").await.unwrap();
    assert!(error(&format!("cluster partition --dir {folder} n9")).contains("n0 to n4"));
    stdout(&format!("cluster partition --dir {folder} n4"));
    kill_process(pid(outside), Signal::KILL).unwrap();
    within(10, "exit", async || test_kill_process(pid(outside)).err()).await;
    let _by_hand = Running(
        ledgerpost(&format!("node --config {}", outside.config.display())).spawn().unwrap(),
    );
    within(30, "status", async || outside.endpoint().status().await.ok()).await;
    assert_eq!(history(outside).await, None);
    publish(inside, b"during").await.unwrap();

    stdout(&format!("cluster heal --dir {folder}"));
    let read = within(10, "history", async || history(outside).await).await;
    assert_eq!(read, [b"before", b"during"]);
    within(10, "agreement", async || {
        let mut signed = Vec::new();
        for node in &nodes {
            let peers = node.endpoint().peers().await.unwrap();
            signed.extend(peers.into_iter().filter_map(|peer| Some(peer.checkpoint?.signed_bytes)));
        }
        // Each checkpoint is held by both of its signers.
        let distinct = signed.iter().collect::<BTreeSet<_>>().len();
        (distinct > 0 && signed.len() == 2 * distinct).then_some(())
    })
    .await;
}

#[test]
fn the_quick_workload_passes_its_gates_and_records_each_operation() {
    let record = tempfile::NamedTempFile::new().unwrap();
    let printed = stdout(&format!(
        "bench {WORKLOADS}/quick.toml --json --record {}",
        record.path().display()
    ));
    let report: Value = serde_json::from_str(printed.lines().last().unwrap()).unwrap();
    let figure = |path: &str| report.pointer(path).and_then(Value::as_f64).unwrap();
    assert!(figure("/publishes/offered") > 4000.0, "{report}");
    assert!(figure("/publishes/acknowledged") >= 0.999 * figure("/publishes/offered"), "{report}");
    assert!(
        figure("/deliveries/arrived") > 4000.0 && figure("/history/answered") > 2000.0,
        "{report}"
    );
    assert!(figure("/honest_throttles") == 0.0 && figure("/mean_hops") > 1.0, "{report}");

    let lines = std::fs::read_to_string(record.path()).unwrap();
    let operations = lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let honest = operations.filter(|op| op["honest"] == true && op["kind"] != "delivery").count();
    assert_eq!(
        honest as f64,
        figure("/publishes/offered") + figure("/history/offered") + figure("/excused")
    );
}

#[test]
fn the_bench_finds_no_violation_under_every_kind_of_fault() {
    let quick = std::fs::read_to_string(format!("{WORKLOADS}/quick.toml")).unwrap();
    let (calm, _) = quick.split_once("[[adversary]]").unwrap();
    let kinds = ["Kill", "Destroy", "Wipe", "Pause", "Partition"];
    let faults = kinds.iter().zip((1..).step_by(4)).map(|(kind, at_s)| {
        let (kind, for_s) = (kind.to_lowercase(), if *kind == "Destroy" { 0 } else { 3 });
        format!(
            "[[fault]]\nkind = '{kind}'\nrole = 'store'\ncount = 1\nat_s = {at_s}\nfor_s = {for_s}\n"
        )
    });
    let workload = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&workload, calm.to_owned() + &faults.collect::<String>()).unwrap();

    let Output { status, stdout, stderr } =
        run(&format!("bench {} --json --rate 50", workload.path().display()));
    let (report, progress) =
        (String::from_utf8(stdout).unwrap(), String::from_utf8(stderr).unwrap());
    assert!(status.success(), "{progress}\n{report}");
    assert!(kinds.iter().all(|kind| progress.contains(&format!("{kind}: n"))), "{progress}");
    let report: Value = serde_json::from_str(report.lines().last().unwrap()).unwrap();
    assert!(report["publishes"]["acknowledged"].as_u64() > Some(500), "{report}");
}

#[test]
fn a_bad_workload_is_refused_with_its_cause() {
    assert!(error(&format!("bench {WORKLOADS}/quick.toml --cells 3")).contains("power of two"));
    assert!(error("bench missing.toml").contains("missing.toml"));
}

#[test]
fn the_demo_reads_its_greeting_back() {
    assert!(stdout("demo --exit").contains(r#"Read "Hello, Ledgerpost!" back through n5"#));
}

#[tokio::test]
async fn a_taker_is_cut_off_under_five_percent_and_both_sides_show_it() {
    let dir = tempfile::tempdir().unwrap();
    let (_running, nodes) = up(dir.path(), "--nodes 5 --stores 3 --set store.max_bytes=60MB").await;
    let (store, taker) = (&nodes[0], &nodes[3]);
    let refusal = async |code| {
        let request = Request::Publish { topic: "t", stamp: None, payload: &[7; 60_000] };
        ask(taker, request, |answer| match answer {
            Answer::Refused(it) if it.code == code => Some(it.message.into_owned()),
            _ => None,
        })
        .await
    };
    within(60, "throttle", async || refusal(client::Code::Throttled).await).await;
    let told = within(60, "cut-off", async || refusal(client::Code::OverQuota).await).await;
    assert!(told.contains("run a store"), "{told}");
    for node in [&nodes[1], &nodes[4]] {
        assert!(publish(node, b"the others go on").await.is_some());
    }

    let uses = store.endpoint().operators().await.unwrap();
    let heaviest = &uses["operators"][0];
    assert_eq!((&heaviest["name"], &heaviest["stores"]), (&"n3".into(), &0.into()));
    assert!(heaviest["took"].as_u64() > heaviest["gave"].as_u64().map(|gave| 10 * gave));
    assert!((1_000_000..3_000_000).contains(&uses["budgets"]["disk"]["used"].as_u64().unwrap()));
    let show =
        |command, node: &Member| stdout(&format!("{command} --config {}", node.config.display()));
    assert!(show("peers --operators", store).lines().nth(1).unwrap().starts_with("n3 ("));
    let doctor = run(&format!("doctor --config {}", taker.config.display())).stdout;
    assert!(String::from_utf8(doctor).unwrap().contains("ready, but limited. Other nodes refuse"));
    assert!(show("peers", taker).starts_with("Other nodes refuse this node's publishes"));
    assert!(
        show("status", taker).contains("Run a store") && !show("status", store).contains("limited")
    );
}

#[test]
fn topics_with_a_past_give_full_pages_on_real_nodes_and_simulated_ones() {
    let verbs = ["bench --no-adversaries", "sim"].into_iter();
    for (verb, name) in verbs.flat_map(|it| [(it, "aged"), (it, "followers")]) {
        let size = "--nodes 24 --duration-s 10 --json";
        let report = stdout(&format!("{verb} {WORKLOADS}/harborline-{name}.toml {size}"));
        let report: Value = serde_json::from_str(&report).unwrap();
        let pages = report["history"]["answered"].as_u64().unwrap();
        // The checker fails a page that lacks any of its topic's past.
        assert!(pages > 0 && report["history"]["offered"] == pages, "{verb}: {report}");
    }
}
