//! A real node as it is deployed: reloaded while it runs, and behind a reverse proxy.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use client::{Client, Code, Endpoint, Error, Start};
use lab::cluster::{Claim, Cluster, Process, Setting, Shape};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

const BINARY: &str = env!("CARGO_BIN_EXE_ledgerpost");

async fn cluster() -> (Cluster, TempDir) {
    let dir = TempDir::new().unwrap();
    let mut cluster = Cluster::open(Path::new(BINARY), dir.path(), &Shape::new(3, 3), &[]).unwrap();
    cluster.start().await.unwrap();
    (cluster, dir)
}

async fn eventually(mut holds: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait).await.unwrap();
}

/// Writes a new certificate and key, and returns what trusts them.
fn certify(folder: &Path) -> RootCertStore {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    fs::write(folder.join("fullchain.pem"), made.cert.pem()).unwrap();
    fs::write(folder.join("privkey.pem"), made.signing_key.serialize_pem()).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    roots
}

fn code<T>(result: Result<T, Error>) -> Option<Code> {
    match result {
        Err(Error::Refused(refusal)) => Some(refusal.code),
        _ => None,
    }
}

#[tokio::test]
async fn a_hangup_reloads_what_it_can_and_names_the_rest() {
    let (cluster, _dir) = cluster().await;
    let [node, abuser, friend] = cluster.nodes() else { unreachable!() };
    let reload = async |outcome: &str| {
        let count = || fs::read_to_string(&node.log).unwrap().matches(outcome).count();
        let before = count();
        kill_process(Pid::from_raw(node.pid as i32).unwrap(), Signal::HUP).unwrap();
        eventually(async || count() > before).await;
    };
    let [here, abusing, friendly] = [node, abuser, friend].map(|it| Client::connect(it.endpoint()));
    let (here, abusing, friendly) = tokio::try_join!(here, abusing, friendly).unwrap();
    let mut lobby = here.subscribe("lobby", None).await.unwrap();
    let mut spam = here.subscribe("spam", None).await.unwrap();

    let blocked = format!("api.blocked={{topics=['spam'],origins=['{}']}}", abuser.id);
    cluster.configure(0, &[blocked.parse().unwrap(), "api.threads=2".parse().unwrap()]).unwrap();
    reload("need a restart: api.threads\n").await;
    abusing.publish("lobby", "abuse").await.unwrap();
    friendly.publish("lobby", "hello").await.unwrap();
    friendly.publish("spam", "spam").await.unwrap();
    assert_eq!(lobby.next().await.unwrap().text(), Some("hello"));
    assert_eq!(here.history("lobby", Start::Latest, 9).await.unwrap().messages.len(), 1);
    assert_eq!(friendly.history("lobby", Start::Latest, 9).await.unwrap().messages.len(), 2);
    let refusals = [
        code(spam.next().await),
        code(here.publish("spam", "x").await),
        code(here.history("spam", Start::Latest, 9).await),
        code(here.subscribe("spam", None).await),
    ];
    assert_eq!(refusals, [Some(Code::Forbidden); 4]);

    cluster.configure(0, &[Setting::new("api.token", "fresh")]).unwrap();
    let sound = fs::read_to_string(&node.config).unwrap();
    fs::write(&node.config, format!("nonsense\n{sound}")).unwrap();
    reload("nothing has changed").await;
    here.publish("lobby", "still here").await.unwrap();
    assert_eq!(lobby.next().await.unwrap().text(), Some("still here"));
    fs::write(&node.config, sound).unwrap();
    reload("need a restart").await;
    assert_eq!(code(lobby.next().await), Some(Code::Unauthorized));
    assert_eq!(code(node.endpoint().status().await), Some(Code::Unauthorized));
    Endpoint::new(&node.api, "fresh").unwrap().status().await.unwrap();
}

#[tokio::test]
async fn a_renewed_certificate_is_served_without_a_word() {
    let (mut cluster, dir) = cluster().await;
    let old = certify(dir.path());
    let [certificate, key] = ["fullchain.pem", "privkey.pem"].map(|it| dir.path().join(it));
    let tls = format!("api.tls={{certificate={certificate:?},key={key:?}}}");
    cluster.configure(0, &[tls.parse().unwrap()]).unwrap();
    cluster.restart(0).unwrap();
    let node = &cluster.nodes()[0];
    let trusts = async |roots: &RootCertStore| {
        let irc = Endpoint::new(&format!("https://{}", node.irc), "x").unwrap();
        let api = node.endpoint().with_roots(roots.clone()).status().await.is_ok();
        // IRC speaks no HTTP, but only after the handshake.
        let error = irc.with_roots(roots.clone()).health().await.unwrap_err();
        api && !error.to_string().contains("certificate")
    };
    eventually(async || trusts(&old).await).await;
    let client = Client::connect(node.endpoint().with_roots(old.clone())).await.unwrap();

    fs::write(&key, "half written").unwrap();
    let warned = || fs::read_to_string(&node.log).unwrap().contains("still serving the old");
    eventually(async || trusts(&old).await && warned()).await;
    let new = certify(dir.path());
    eventually(async || trusts(&new).await).await;
    // It could not connect again, so it has stayed connected.
    client.publish("a", "hi").await.unwrap();
}

#[tokio::test]
async fn the_nginx_example_carries_everything() {
    // Debian has it where only root's `PATH` looks.
    let program =
        if std::path::Path::new("/usr/sbin/nginx").exists() { "/usr/sbin/nginx" } else { "nginx" };
    Command::new(program).arg("-v").output().expect("install nginx");
    let (cluster, dir) = cluster().await;
    let (node, home) = (&cluster.nodes()[0], dir.path().display());
    let (roots, (_claim, ports)) = (certify(dir.path()), Claim::fresh(1).unwrap());
    let address = format!("127.0.0.1:{}", ports[0]);
    let site = include_str!("../../../packaging/nginx.conf")
        .replace("listen 443", &format!("listen {address}"))
        .replace("/etc/letsencrypt/live/chat.example", &home.to_string())
        .replace("http://127.0.0.1:7700", &node.api);
    let temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        .map(|kind| format!("{kind}_temp_path {home};\n"))
        .concat();
    let whole = format!(
        "daemon off; master_process off; pid {home}/nginx.pid; error_log stderr; events {{}}\n\
         http {{ access_log off; {temporary}{site} }}"
    );
    let config = dir.path().join("nginx.conf");
    fs::write(&config, whole).unwrap();
    let mut nginx = Command::new(program);
    let _nginx =
        Process::spawn(nginx.arg("-c").arg(config), &dir.path().join("nginx.log")).unwrap();
    let url = format!("https://{address}/ledgerpost");
    let endpoint = Endpoint::new(&url, &node.token).unwrap().with_roots(roots.clone());
    eventually(async || endpoint.health().await.is_ok()).await;

    let trust = ClientConfig::builder_with_provider(crypto::aws_lc_rs::default_provider().into());
    let trust = trust.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let connector = TlsConnector::from(std::sync::Arc::new(trust.with_no_client_auth()));
    let get = async |path: &str| {
        let tcp = TcpStream::connect(&address).await.unwrap();
        let mut tls = connector.connect("127.0.0.1".try_into().unwrap(), tcp).await.unwrap();
        let head = format!(
            "GET /ledgerpost{path} HTTP/1.0\r\nauthorization: Bearer {}\r\n\r\n",
            node.token
        );
        tls.write_all(head.as_bytes()).await.unwrap();
        let mut lines = BufReader::new(tls).lines();
        let status = lines.next_line().await.unwrap().unwrap();
        (status[9..12].parse::<u16>().unwrap(), lines)
    };
    for (path, status) in [("", 301), ("/", 200), ("/console", 200), ("/assets/chat.js", 200)] {
        assert_eq!(get(path).await.0, status, "{path}");
    }
    let (_, mut events) = get("/v1/topics/a%2F%2Fb%20%25%3F/events").await;
    let client = Client::connect(endpoint).await.unwrap();
    client.publish("a//b %?", "through").await.unwrap();
    while !events.next_line().await.unwrap().unwrap().contains(r#""text":"through""#) {}

    let mut command = Command::new(BINARY);
    command.args(["history", "a//b %?", "--api", &url]).env("LEDGERPOST_TOKEN", &node.token);
    let output = command.env("SSL_CERT_FILE", dir.path().join("fullchain.pem")).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("through"), "{output:?}");
}
