//! The operator's commands as a user runs them, on real processes and with no launcher.

#[path = "operator/acme.rs"]
mod acme;
#[path = "operator/addresses.rs"]
mod addresses;
#[path = "operator/failing_disks.rs"]
mod failing_disks;
#[path = "operator/founding.rs"]
mod founding;
#[path = "operator/monitoring.rs"]
mod monitoring;
#[path = "operator/restoring.rs"]
mod restoring;
#[path = "operator/tailing.rs"]
mod tailing;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use lab::cluster::Claim;
use serde_json::Value;
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(60);

/// Killed when dropped.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// A folder with a founded network in it. Node `n` lives in `n{n}` and has the `n`th port.
struct Network {
    running: BTreeMap<usize, Process>,
    folder: TempDir,
    ports: Vec<u16>,
    _claim: Claim,
}

impl Network {
    fn found() -> Self {
        let (_claim, ports) = Claim::fresh(10).unwrap();
        // The system's temporary folder may be in memory, which `doctor` rightly objects to.
        let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let network = Self { running: BTreeMap::new(), folder, ports, _claim };
        network.ok(&format!("found harbor --bootstrap {}", network.address(0)));
        network
    }

    /// Three stores that are ready.
    fn running() -> Self {
        let mut network = Self::found();
        (0..3).for_each(|n| network.add_store(n));
        (0..3).for_each(|n| network.await_ready(n));
        network
    }

    fn address(&self, n: usize) -> String {
        format!("127.0.0.1:{}", self.ports[n])
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    fn edit(&self, name: &str, old: &str, new: &str) {
        let text = self.read(name);
        assert!(text.contains(old), "{name} lacks {old}");
        fs::write(self.path(name), text.replace(old, new)).unwrap();
    }

    fn command(&self, args: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ledgerpost"));
        command.args(args.split(' ')).current_dir(&self.folder).env_clear().stdin(Stdio::null());
        command
    }

    fn ok(&self, args: &str) -> String {
        succeed(&mut self.command(args))
    }

    fn refused(&self, args: &str, cause: &str) {
        let Output { status, stdout, stderr } = self.command(args).output().unwrap();
        let said = String::from_utf8([stdout, stderr].concat()).unwrap();
        assert!(!status.success() && said.contains(cause), "{args}: {status}\n{said}");
    }

    fn json(&self, n: usize, args: &str) -> Vec<Value> {
        let lines = self.ok(&at(n, &format!("{args} --json")));
        lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    fn join(&self, n: usize, args: &str) {
        self.ok(&at(n, &format!("join {args} --api {}", self.address(n))));
        self.edit(&config(n), r#"# checkpoint_interval = "1h""#, "checkpoint_interval = '200ms'");
    }

    fn start(&mut self, n: usize) {
        let node = self.command(&at(n, "node")).arg("--log=warn").spawn().unwrap();
        self.running.insert(n, Process(node));
    }

    fn join_as_store(&mut self, n: usize, invitation: &str) {
        self.join(n, &format!("{invitation} --address {} --store 50MB", self.address(n)));
        self.start(n);
    }

    fn add_store(&mut self, n: usize) {
        self.ok(&format!("invite op{n} --from founder.json"));
        self.join_as_store(n, &format!("op{n}.json"));
    }

    /// Repeats a command until it succeeds and its output is `wanted`.
    fn await_output(&self, args: &str, wanted: impl Fn(&str) -> bool) -> String {
        let started = Instant::now();
        loop {
            let output = self.command(args).output().unwrap();
            let text = str::from_utf8(&output.stdout).unwrap();
            let is_unready = args.starts_with("status") && text.contains(" not ready: ");
            if output.status.success() != is_unready && wanted(text) {
                return text.to_owned();
            }
            assert!(started.elapsed() < PATIENCE, "{args}: {output:?}");
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    fn await_ready(&self, n: usize) {
        let is_ready = |it: &str| serde_json::from_str::<Value>(it).unwrap()["not_ready"].is_null();
        self.await_output(&at(n, "status --json"), is_ready);
    }
}

fn config(n: usize) -> String {
    format!("n{n}/node.toml")
}

fn at(n: usize, args: &str) -> String {
    format!("{args} --config {}", config(n))
}

fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn history_outlives_every_store_that_first_held_it() {
    let mut network = Network::running();
    let (relay, stranger) = (6, 7);
    network.join(relay, "op1.json");
    network.join(stranger, &format!("--charter charter.json --bootstrap {}", network.address(2)));
    for n in [relay, stranger] {
        network.start(n);
        network.await_ready(n);
    }
    network.refused(&at(0, "leave"), "too few stores");
    network.refused(&at(relay, "leave"), "stores nothing");

    let mut sent = vec![Vec::new(); 20];
    let mut publish = |network: &Network, n| {
        for (topic, ids) in sent.iter_mut().enumerate() {
            ids.push(network.json(n, &format!("publish t{topic} hello"))[0]["id"].clone());
        }
    };
    publish(&network, relay);
    for n in 3..6 {
        network.add_store(n);
        publish(&network, relay);
        network.await_ready(n);
    }
    for n in 0..3 {
        assert!(network.ok(&at(n, "leave")).contains("Done"));
        network.running.remove(&n);
        publish(&network, relay);
    }
    for (topic, ids) in sent.iter().enumerate() {
        let history = network.json(relay, &format!("history t{topic} --all"));
        assert_eq!(&history.iter().map(|it| it["id"].clone()).collect::<Vec<_>>(), ids);
    }
    assert_eq!(network.json(stranger, "history t0 -n 2").len(), 2);
}

#[test]
fn one_command_replaces_a_dead_store_of_three() {
    let mut network = Network::running();
    network.ok(&at(1, "publish t first"));
    let dead = network.json(0, "status")[0]["id"].as_str().unwrap()[..8].to_owned();
    let give_up = at(1, &format!("give-up {dead}"));
    network.refused(&give_up, "no fellow that this store has lost");
    network.running.remove(&0);
    network.ok("invite op3 --from founder.json");
    network.join_as_store(3, &format!("op3.json --bootstrap {}", network.address(1)));
    network.await_output(&at(3, "status"), |it| it.contains("give-up") && it.contains(&dead));

    network.await_output(&give_up, |it| it.contains("Gave up"));
    (1..4).for_each(|n| network.await_ready(n));
    network.ok(&at(3, "publish t second"));
    assert_eq!(network.json(2, "history t --all").len(), 2);
}

#[test]
fn a_copy_of_a_running_store_stands_by_and_says_why() {
    let mut network = Network::running();
    succeed(Command::new("cp").args(["-r", "n1", "n3"]).current_dir(&network.folder));
    network.edit(&config(3), &format!(":{}", network.ports[1]), &format!(":{}", network.ports[3]));
    network.start(3);
    network.await_output(&at(3, "status"), |it| it.contains("running twice"));
    network.await_output(&at(1, "status"), |it| it.contains(&network.address(3)));
    network.ok(&at(0, "publish t hello"));
    assert_eq!(network.json(1, "history t --all").len(), 1);
}

#[test]
fn users_chat_until_revoked_and_their_text_stays_text() {
    let network = Network::running();
    let token = network.ok(&at(1, "user add ada --rate 50"));
    assert_eq!(network.json(1, "user list")[0]["users"][0]["rate"], 50);
    fs::write(network.path("ada.token"), &token).unwrap();
    fs::write(network.path("empty.token"), "").unwrap();
    network.refused(&at(1, "history t --token-file empty.token"), "empty.token is empty");
    let ada = format!("--api http://{} --token-file ada.token", network.address(1));
    network.refused(&format!("peers {ada}"), "forbidden");
    network.ok(&format!("publish general first {ada}"));

    let mut tail = network.command(&at(2, "tail general --count 2"));
    let mut tail = Process(tail.stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(tail.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.next().unwrap().ends_with("  first"));
    let mut publish = network.command("publish general \x1b[2J\nsecond");
    publish.env("LEDGERPOST_API", format!("http://{}", network.address(1)));
    succeed(publish.env("LEDGERPOST_TOKEN", token.trim()));
    let line = lines.next().unwrap();
    assert!(line.contains("  ada@") && line.ends_with(r"  \u{1b}[2J\nsecond"), "{line}");

    fs::write(network.path("largest"), [0xff; 64 << 10]).unwrap();
    let largest = fs::File::open(network.path("largest")).unwrap();
    succeed(network.command(&at(0, "publish general")).stdin(largest));
    assert!(lines.next().unwrap().ends_with("(65536 bytes, not text)"));
    assert!(lines.next().is_none());
    assert_eq!(network.json(0, "history general")[1]["text"], "\x1b[2J\nsecond");

    network.ok(&at(1, "user revoke ada"));
    network.refused(&format!("publish general third {ada}"), "unauthorized");
}

#[test]
fn revoking_ends_a_members_standing_and_moves_its_copies() {
    let mut network = Network::running();
    network.refused(&at(0, "revoke nobody --from founder.json"), "has not invited");
    network.refused(&at(0, "revoke op1 --from founder.json"), "add a store first");
    let before = network.json(0, "publish general before").remove(0);
    network.add_store(5);
    network.await_ready(5);
    let revoked = format!("op1.json --bootstrap {}", network.address(0));
    network.join(4, &revoked);
    network.start(4);
    network.await_ready(4);

    network.ok(&at(0, "revoke op1 --from founder.json"));
    network.await_output(&at(4, "status"), |it| it.contains("as a stranger"));
    network.await_output(&at(1, "status --json"), |it| it.contains(r#""handed_over":true"#));
    for n in [0, 2, 5] {
        network.await_output(&at(n, "status --json"), |it| it.contains(r#""neighbours":2,"#));
        network.await_ready(n);
    }
    let after = network.json(0, "publish general after").remove(0);
    network.join_as_store(3, &revoked);
    network.await_output(&at(3, "status"), |it| it.contains("invitation was revoked"));
    assert_eq!(network.json(0, "status")[0]["stores"], 3);

    network.ok(&format!("found other --out other --bootstrap {}", network.address(9)));
    network.ok("invite far --from other/founder.json");
    network.refused(&at(0, "revoke far --from other/founder.json"), "this network's charter");

    network.running.clear();
    for n in [0, 1, 2, 5] {
        let held = network.ok(&format!("inspect messages n{n}/data"));
        let holds = |message: &Value| held.contains(message["id"].as_str().unwrap());
        assert_eq!((holds(&before), holds(&after)), (true, n != 1), "n{n}");
    }
}

#[test]
fn a_statement_verifies_offline_unless_a_figure_is_changed() {
    let mut network = Network::running();
    network.ok(&at(0, "publish general hello"));
    let peer = network.json(1, "status")[0]["id"].as_str().unwrap().to_owned();
    let export = at(0, &format!("statement export {}", &peer[..8]));
    let statement = network.await_output(&export, |it| it.contains(r#""store":4"#));
    assert!(network.ok(&at(0, &format!("peers {peer}"))).contains("remedy"));
    network.refused(&at(0, "peers zz"), "no neighbour");
    network.running.clear();

    fs::write(network.path("statement"), statement).unwrap();
    let verdict = network.ok("statement verify statement --charter charter.json");
    assert!(verdict.starts_with("Valid"), "{verdict}");
    network.edit("charter.json", "harbor", "other");
    network.refused("statement verify statement --charter charter.json", "another network");
    network.edit("statement", r#""store":4"#, r#""store":1"#);
    network.refused("statement verify statement", "not valid");
}

#[test]
fn doctor_passes_a_sound_node_and_names_each_fault() {
    let mut network = Network::running();
    let report = network.json(1, "doctor").remove(0);
    let checks = report["checks"].as_array().unwrap().iter();
    let passed: Vec<_> = checks.filter(|it| it["verdict"] == "ok").map(|it| &it["check"]).collect();
    for check in ["permissions", "identity", "node", "clock", "bootstrap"] {
        assert!(passed.contains(&&check.into()), "{check}: {report}");
    }

    // Nothing listens at the address that this relay gives out.
    let (wrong, bound) = (network.address(4), network.address(3));
    network.join(3, &format!("op1.json --address {wrong} --listen {bound}"));
    network.start(3);
    network.await_ready(3);
    network.refused(&at(3, "doctor"), "forward that UDP port");

    network.running.clear();
    fs::set_permissions(network.path("n1/admin.token"), PermissionsExt::from_mode(0o644)).unwrap();
    network.refused(&at(1, "doctor"), "admin.token; run `chmod 600`");
    let accounts = fs::File::create(network.path("n2/accounts.db")).unwrap();
    accounts.set_permissions(PermissionsExt::from_mode(0o644)).unwrap();
    network.refused(&at(2, "doctor"), "accounts.db; run `chmod 600`");
    network.edit(&config(0), "max_bytes", "max_byte");
    network.refused(&at(0, "doctor"), "unknown field `max_byte`");
}

#[test]
fn an_invitation_never_hands_out_a_serial_twice() {
    let network = Network::found();
    network.ok("invite ada --from founder.json --nodes 6");
    network.refused("invite ada --from founder.json --out again.json", "choose a new name");
    network.refused("invite bob --from ada.json", "0 operators");
    std::thread::scope(|scope| {
        let network = &network;
        (0..6).for_each(|n| _ = scope.spawn(move || network.join(n, "ada.json")));
    });
    let serial = |n| {
        let credential = network.read(&format!("n{n}/credential.json"));
        serde_json::from_str::<Value>(&credential).unwrap()["serial"].as_u64().unwrap()
    };
    assert_eq!((0..6).map(serial).collect::<BTreeSet<_>>().len(), 6);
    network.refused(&at(6, "join ada.json"), "no room");
}

#[test]
fn setting_up_overwrites_nothing_and_keeps_secrets_private() {
    let network = Network::found();
    network.join(0, "founder.json");
    let (key, invitation) = (network.read("n0/node.key"), network.read("founder.json"));
    network.refused(&at(0, "join founder.json"), "exists already");
    network.refused("join founder.json --config n0/other.toml", "exists already");
    network.refused(&format!("found again --bootstrap {}", network.address(0)), "exists already");
    network.refused("invite founder --from founder.json", "exists already");
    network.refused(&at(1, "join founder.json --store 1GB"), "--address");
    network.refused(&at(1, "join founder.json --uplink 1kB/s"), "at least");
    network.refused(&at(1, "join charter.json"), "expected an invitation");
    assert_eq!((network.read("n0/node.key"), network.read("founder.json")), (key, invitation));
    for secret in ["founder.json", "n0/node.key", "n0/admin.token", "n0/users.key"] {
        assert_eq!(network.path(secret).metadata().unwrap().permissions().mode() & 0o077, 0);
    }
}

#[test]
fn an_invitation_survives_windows_but_not_editing() {
    let network = Network::found();
    network.ok("invite ada --from founder.json");
    let text = format!("\u{feff}{}", network.read("ada.json").replace('\n', "\r\n"));
    let wide = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for (n, bytes) in [text.into_bytes(), wide].into_iter().enumerate() {
        fs::write(network.path("sent.json"), bytes).unwrap();
        network.join(n, "sent.json");
        assert_eq!(network.read(&format!("n{n}/charter.json")), network.read("charter.json"));
    }
    network.edit("ada.json", "harbor", "harbour");
    network.refused(&at(2, "join ada.json"), "not a valid invitation");
}

#[test]
fn a_store_with_only_ipv6_is_refused_by_an_ipv4_network_and_uses_up_nothing() {
    let network = Network::found();
    let before = network.read("founder.json");
    let address = format!("[::1]:{}", network.ports[1]);
    network.refused(&at(1, &format!("join founder.json --address {address} --store 50MB")), "IPv6");
    assert!(network.read("founder.json") == before && !network.path("n1").exists());
}

/// After a power cut its fellows need its messages. The limit refuses overwrites too, as a full disk that
/// copies on write does.
#[test]
fn a_store_starts_on_a_disk_that_takes_no_write_at_all() {
    let mut network = Network::running();
    network.ok(&at(1, "publish t first"));
    network.running.remove(&0);
    let mut command = Command::new("sh");
    command.args(["-c", r#"trap '' XFSZ; ulimit -f 0; exec "$@""#, "sh"]);
    command.args([env!("CARGO_BIN_EXE_ledgerpost"), "node", "--config", &config(0)]);
    let mut node =
        Process(command.current_dir(&network.folder).stderr(Stdio::null()).spawn().unwrap());
    let started = Instant::now();
    while !network.command(&at(0, "status --json")).output().unwrap().status.success() {
        assert!(node.0.try_wait().unwrap().is_none(), "it has exited");
        assert!(started.elapsed() < PATIENCE);
        std::thread::sleep(Duration::from_millis(50));
    }
}
