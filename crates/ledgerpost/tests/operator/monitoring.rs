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
