//! A real node whose wall clock is stepped. Needs libfaketime (Debian's `faketime`).

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use client::wire::{Answer, Request, Stamp};
use lab::cluster::{Cluster, Process, Shape};
use serde_json::Value;

#[tokio::test]
async fn an_hour_ahead_for_one_publish_leaves_no_trace() {
    let library =
        format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH);
    if !Path::new(&library).exists() {
        return eprintln!("skipped: {library} is not installed");
    }
    let (binary, dir) = (Path::new(env!("CARGO_BIN_EXE_ledgerpost")), tempfile::tempdir().unwrap());
    let mut cluster = Cluster::open(binary, dir.path(), &Shape::new(4, 3), &[]).unwrap();
    cluster.start().await.unwrap();
    cluster.kill(3);
    let (node, offset) = (cluster.nodes()[3].clone(), dir.path().join("offset"));
    let set_clock = |to: &str| durable::write_private(&offset, to.as_bytes()).unwrap();
    set_clock("+0");
    let mut command = Command::new(binary);
    command.args(["node", "--config"]).arg(&node.config).env("LD_PRELOAD", library);
    command.env("FAKETIME_TIMESTAMP_FILE", &offset).env("FAKETIME_NO_CACHE", "1");
    let _node =
        Process::spawn(command.env("FAKETIME_DONT_FAKE_MONOTONIC", "1"), &node.log).unwrap();
    cluster.wait_until_ready(3..4).await.unwrap();

    let http =
        reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(60)).build().unwrap();
    let publish = async |key: &str| {
        let request = http.post(format!("{}/v1/topics/a/messages", node.api)).body("x");
        let request = request.bearer_auth(&node.token).header("idempotency-key", key);
        let response = request.send().await.unwrap();
        (response.status().as_u16(), response.json::<Value>().await.unwrap())
    };
    let before = publish("before").await;
    assert_eq!(before.0, 201);
    set_clock("+1h");
    assert_eq!(publish("during").await.0, 503);
    let doctor = Command::new(binary).args(["doctor", "--config"]).arg(&node.config).output();
    let findings = String::from_utf8(doctor.unwrap().stdout).unwrap();
    let is_about_it = |line: &str| line.starts_with("FAIL") && line.contains("ahead of the median");
    assert!(findings.lines().any(is_about_it), "{findings}");
    assert_eq!(publish("before").await, before);
    let (mut sender, mut receiver, wrong) =
        client::connection::open(&node.endpoint()).await.unwrap();
    set_clock("+0");
    for key in ["after", "during"] {
        assert_eq!(publish(key).await.0, 201, "{key}");
    }
    assert_eq!(publish("before").await, before);

    // A client that was greeted with the wrong time learns the right one before it is refused.
    let stamp = Some(Stamp { sent_at: wrong.now, salt: 0 });
    sender.push(1, &Request::Publish { topic: "a", stamp, payload: b"x" });
    sender.flush().await.unwrap();
    let frame = receiver.next().await.unwrap();
    let first = frame.answers().next().unwrap().unwrap().1;
    assert!(matches!(&first, Answer::Hello(hello) if hello.now < wrong.now), "{first:?}");
}
