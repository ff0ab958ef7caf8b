//! What Prometheus and Grafana are given.

use super::*;

/// The whole answer, from its status line on.
fn request(network: &Network, line: &str, token: &str) -> String {
    let mut stream = TcpStream::connect(network.address(0)).unwrap();
    write!(stream, "{line} HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", token.trim()).unwrap();
    let mut answer = String::new();
    stream.read_to_string(&mut answer).unwrap();
    answer
}

#[test]
fn the_example_alerts_and_dashboard_name_real_metrics() {
    let network = Network::running();
    network.await_output(&at(0, "status"), |it| it.contains("calls arrive"));
    let metrics = request(&network, "GET /metrics", &network.read("n0/admin.token"));
    let names = |text: &str| -> BTreeSet<String> {
        let words = text.split(|it: char| !it.is_alphanumeric() && it != '_');
        words.filter(|word| word.starts_with("ledgerpost_")).map(str::to_owned).collect()
    };
    let dashboard = include_str!("../../../../packaging/grafana.json");
    serde_json::from_str::<Value>(dashboard).unwrap();
    for example in [include_str!("../../../../packaging/alerts.yml"), dashboard] {
        let (used, served) = (names(example), names(&metrics));
        assert!(!used.is_empty() && used.is_subset(&served), "{:?}", used.difference(&served));
    }
}

#[test]
fn every_metric_has_a_name_that_prometheus_takes() {
    let network = Network::running();
    let metrics = request(&network, "GET /metrics", &network.read("n0/admin.token"));
    for family in metrics.lines().filter_map(|line| line.strip_prefix("# TYPE ")) {
        assert!(
            family.chars().all(|it| it.is_ascii_alphanumeric() || "_ ".contains(it)),
            "{family}"
        );
    }
    let version = env!("CARGO_PKG_VERSION");
    assert!(metrics.contains(&format!("\nledgerpost_versions_peers{{version=\"{version}\"}} 2\n")));
}

#[test]
fn the_metrics_token_reads_only_the_metrics_and_ends_with_the_admin_token() {
    let mut network = Network::found();
    network.add_store(0);
    network.await_output(&at(0, "status --json"), |_| true);
    let code = |line: &str, token: &str| request(&network, line, token)[9..12].to_owned();
    let old = network.ok(&at(0, "metrics-token"));
    assert!(request(&network, "GET /metrics", &old).contains("\nledgerpost_member 1\n"));
    for line in
        ["GET /v1/status", "GET /v1/users", "GET /v1/topics/a/messages", "DELETE /v1/users/a"]
    {
        assert_eq!(code(line, &old), "401", "{line}");
    }
    fs::remove_file(network.path("n0/admin.token")).unwrap();
    let node = rustix::process::Pid::from_child(&network.running[&0].0);
    rustix::process::kill_process(node, rustix::process::Signal::HUP).unwrap();
    let new = network
        .await_output(&at(0, "metrics-token"), |it| it != old && code("GET /metrics", it) == "200");
    assert_eq!([old, new].map(|it| code("GET /metrics", &it)), ["401", "200"]);
}

#[test]
fn the_bill_has_what_users_were_sent_and_outlasts_a_restart() {
    let mut network = Network::running();
    let bill = |network: &Network| {
        let [days, token] = ["GET /v1/activity", &network.read("n0/admin.token")].map(String::from);
        // A status brings the days up to date. They are summed, since a month may end meanwhile.
        network.await_ready(0);
        let answer = request(network, &days, &token);
        let body: Value = serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap();
        ["given_to_users", "taken_from_users", "given_to_nodes", "taken_from_nodes"].map(|name| {
            let days = body["days"].as_object().unwrap().values();
            days.map(|day| day[name].as_u64().unwrap()).sum::<u64>()
        })
    };
    let before = bill(&network);
    let pages: usize = (0..50).map(|_| request(&network, "GET /assets/chat.js", "").len()).sum();
    let after = bill(&network);
    // The rest are the answers to `bill` itself.
    let rest = (after[0] - before[0]).checked_sub(pages as u64).unwrap();
    assert!(rest < pages as u64 / 10, "{rest} bytes beside {pages}");
    assert!(after[1] > before[1] && after[2] > 0 && after[3] > 0, "{after:?}");

    let mut node = network.running.remove(&0).unwrap();
    succeed(Command::new("kill").arg(node.0.id().to_string()));
    assert!(node.0.wait().unwrap().success());
    network.start(0);
    let restarted = bill(&network);
    assert!(after.iter().zip(restarted).all(|(&old, new)| new >= old), "{after:?} {restarted:?}");
    let status = network.await_output(&at(0, "status"), |_| true);
    assert!(status.contains(" GB in ") && status.contains("needs an hour's run"), "{status}");
    let metrics = request(&network, "GET /metrics", &network.read("n0/admin.token"));
    assert!(metrics.contains("\nledgerpost_bill_so_far_given_to_users "));
}
