//! Certificates from Pebble, an ACME server for tests. It and its name server run on loopback.

use std::sync::Arc;

use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned, crypto};

use super::*;

const NAME: &str = "chat.test";
/// Places among the network's ports. The node has the first.
const IRC: usize = 4;
const DIRECTORY: usize = 5;
const MANAGEMENT: usize = 6;
const DNS: usize = 7;
const DNS_MANAGEMENT: usize = 8;
const CLOSED: usize = 9;

type Tls = StreamOwned<ClientConnection, TcpStream>;

impl Network {
    /// One node that is set up for Pebble, with neither started.
    fn for_acme() -> Self {
        let network = Self::found();
        let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        fs::write(network.path("pebble.key"), made.signing_key.serialize_pem()).unwrap();
        for name in ["pebble.pem", "trusted.pem"] {
            fs::write(network.path(name), made.cert.pem()).unwrap();
        }
        network.join(0, &format!("founder.json --address {}", network.address(0)));
        let (port, irc) = (network.ports[DIRECTORY], network.address(IRC));
        let more = format!(
            "[api.acme]\ndomains = ['{NAME}']\ndirectory = 'https://localhost:{port}/dir'\n\
             email = 'ada@{NAME}'\n[irc]\nlisten = '{irc}'"
        );
        fs::write(network.path(&config(0)), network.read(&config(0)) + &more).unwrap();
        network
    }

    /// Pebble sends its challenges to the `challenged`th port.
    fn start_pebble(&mut self, challenged: usize, lifetime_s: u32) {
        let config = serde_json::json!({ "pebble": {
            "listenAddress": self.address(DIRECTORY),
            "managementListenAddress": self.address(MANAGEMENT),
            "certificate": "pebble.pem",
            "privateKey": "pebble.key",
            "httpPort": self.ports[CLOSED],
            "tlsPort": self.ports[challenged],
            "certificateValidityPeriod": lifetime_s,
        }});
        fs::write(self.path("pebble.json"), config.to_string()).unwrap();
        let (dns, management) = (self.address(DNS), self.address(DNS_MANAGEMENT));
        let names = format!(
            "-dns01={dns} -management={management} -defaultIPv6= -http01= -https01= -tlsalpn01="
        );
        let pebble = format!("-config=pebble.json -dnsserver={dns}");
        for (n, program, args) in
            [(DNS, "pebble-challtestsrv", names), (DIRECTORY, "pebble", pebble)]
        {
            let mut command = Command::new(program);
            command.args(args.split(' ')).current_dir(&self.folder).stdout(Stdio::null());
            command.envs([("PEBBLE_VA_NOSLEEP", "1"), ("PEBBLE_WFE_NONCEREJECT", "0")]);
            self.running.insert(n, Process(command.spawn().expect("install pebble")));
        }
        let mut link = self.await_tls(MANAGEMENT, "localhost");
        link.write_all(b"GET /roots/0 HTTP/1.0\r\n\r\n").unwrap();
        let mut trusted = self.read("pebble.pem");
        link.read_to_string(&mut trusted).unwrap();
        fs::write(self.path("trusted.pem"), trusted).unwrap();
    }

    fn trusting(&self, args: &str) -> Command {
        let mut command = self.command(&at(0, args));
        command.env("SSL_CERT_FILE", "trusted.pem");
        command
    }

    fn start_trusting(&mut self) {
        let log = fs::File::create(self.path("node.log")).unwrap();
        self.running.insert(0, Process(self.trusting("node").stderr(log).spawn().unwrap()));
    }

    /// A connection to the `n`th port, once that has a trusted certificate for `name`.
    fn await_tls(&self, n: usize, name: &'static str) -> Tls {
        let mut roots = RootCertStore::empty();
        let trusted = CertificateDer::pem_file_iter(self.path("trusted.pem")).unwrap();
        roots.add_parsable_certificates(trusted.flatten());
        let config =
            ClientConfig::builder_with_provider(crypto::aws_lc_rs::default_provider().into());
        let config = config.with_safe_default_protocol_versions().unwrap();
        let config = Arc::new(config.with_root_certificates(roots).with_no_client_auth());
        let connect = || -> anyhow::Result<Tls> {
            let mut tls = ClientConnection::new(config.clone(), name.try_into()?)?;
            let mut tcp = TcpStream::connect(self.address(n))?;
            tls.complete_io(&mut tcp)?;
            Ok(StreamOwned::new(tls, tcp))
        };
        let started = Instant::now();
        loop {
            let log = || fs::read_to_string(self.path("node.log")).unwrap_or_default();
            match connect() {
                Ok(link) => return link,
                Err(error) => assert!(started.elapsed() < PATIENCE, "{error}\n{}", log()),
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    fn certificate(&self, n: usize) -> Vec<u8> {
        self.await_tls(n, NAME).conn.peer_certificates().unwrap()[0].to_vec()
    }
}

#[test]
fn an_ordered_certificate_serves_the_api_and_irc_and_outlasts_a_restart() {
    let mut network = Network::for_acme();
    network.start_pebble(0, 3600);
    network.start_trusting();
    let ordered = network.certificate(0);
    assert_eq!(network.certificate(IRC), ordered);
    network.running.clear();
    network.start_trusting();
    assert_eq!(network.certificate(0), ordered);
    // Only Pebble's name server knows the name, so the command has not looked it up.
    assert!(succeed(&mut network.trusting("status --json")).contains(r#""member":true"#));
}

#[test]
fn a_first_certificate_is_served_only_once_it_is_saved() {
    let mut network = Network::for_acme();
    let slow = "#include <unistd.h>\nint fsync(int file) { return usleep(200000); }";
    fs::write(network.path("slow.c"), slow).unwrap();
    let flags = ["-shared", "-fPIC", "-o", "slow.so", "slow.c"];
    succeed(Command::new("cc").args(flags).current_dir(&network.folder));
    network.start_pebble(0, 3600);
    let mut node = network.trusting("node");
    node.env("LD_PRELOAD", network.path("slow.so")).stderr(Stdio::null());
    network.running.insert(0, Process(node.spawn().unwrap()));
    network.certificate(0);
    let mut files = fs::read_dir(network.path("n0/data/acme")).unwrap().flatten();
    assert!(files.any(|it| it.file_name().to_string_lossy().starts_with("cached_cert")));
}

#[test]
fn a_certificate_is_renewed_without_a_restart() {
    let mut network = Network::for_acme();
    network.start_pebble(0, 10);
    network.start_trusting();
    let first = network.certificate(0);
    network.await_output("--version", |_| network.certificate(0) != first);
}

#[test]
fn a_renewal_that_fails_is_a_warning_until_one_succeeds() {
    let mut network = Network::for_acme();
    network.start_pebble(0, 30);
    network.start_trusting();
    let first = network.certificate(0);
    // The certificate is renewed after two thirds of its life, and is trusted until its end.
    let warns = |network: &Network| {
        let status = network.trusting("status --json").output().unwrap().stdout;
        str::from_utf8(&status).unwrap().contains("api.acme cannot get")
    };
    assert!(!warns(&network));
    network.running.retain(|&n, _| n == 0);
    network.await_output("--version", |_| warns(&network));
    network.start_pebble(0, 3600);
    assert_ne!(network.certificate(0), first);
    assert!(!warns(&network));
}

#[test]
fn a_challenge_that_does_not_arrive_is_logged_and_the_order_is_made_again() {
    let mut network = Network::for_acme();
    network.start_pebble(CLOSED, 3600);
    network.start_trusting();
    network.await_output("--version", |_| network.read("node.log").contains("Failed to connect"));
    let report = network.trusting("doctor").output().unwrap().stdout;
    assert!(str::from_utf8(&report).unwrap().contains("TCP port 443"));
    network.running.retain(|&n, _| n == 0);
    network.start_pebble(0, 3600);
    assert!(!network.certificate(0).is_empty());
}

#[test]
fn settings_with_which_no_order_can_work_stop_the_start() {
    for (old, new, cause) in [
        ("['chat.test']", "[]", "api.acme.domains"),
        ("['chat.test']", "['*.chat.test']", "api.acme.domains"),
        ("'https://localhost", "'http://localhost", "api.acme.directory"),
        ("\ndirectory = '", "\n# '", "missing field `directory`"),
        ("# tls = ", "tls = ", "not both"),
    ] {
        let network = Network::for_acme();
        network.edit(&config(0), old, new);
        network.refused(&at(0, "node"), cause);
    }
}
