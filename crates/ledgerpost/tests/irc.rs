//! IRC as a client sees it, on a cluster of real nodes.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use client::wire::{Request, Stamp};
use client::{Client, Start, User};
use lab::cluster::{Cluster, Member, Setting, Shape};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

const MODERN: &str =
    "batch draft/chathistory echo-message labeled-response message-tags server-time";
const PATIENCE: Duration = Duration::from_secs(30);

/// Three stores, so that every one is needed, and a relay.
async fn network(settings: &[&str]) -> (Cluster, TempDir) {
    let (binary, dir) = (Path::new(env!("CARGO_BIN_EXE_ledgerpost")), TempDir::new().unwrap());
    let settings: Vec<Setting> = settings.iter().map(|text| text.parse().unwrap()).collect();
    let mut cluster = Cluster::open(binary, dir.path(), &Shape::new(4, 3), &settings).unwrap();
    cluster.start().await.unwrap();
    (cluster, dir)
}

async fn add_user(node: &Member, name: &str, rate: u32, burst: u32) -> String {
    let user = User { name: name.into(), rate: Some(rate), burst: Some(burst) };
    node.endpoint().create_user(&user).await.unwrap()
}

#[derive(Clone, Debug, PartialEq)]
struct Line {
    tags: Vec<String>,
    nick: String,
    /// The command and its parameters.
    body: String,
}

impl Line {
    fn tag(&self, name: &str) -> Option<&str> {
        self.tags.iter().find_map(|tag| tag.strip_prefix(name)?.strip_prefix('='))
    }

    fn text(&self) -> &str {
        self.body.split_once(" :").unwrap().1
    }
}

struct Irc<S = TcpStream>(BufReader<S>);

impl Irc {
    async fn connect(node: &Member) -> Self {
        Self(BufReader::new(TcpStream::connect(node.irc).await.unwrap()))
    }

    async fn joined(node: &Member, token: &str, caps: &str, channel: &str) -> Self {
        let mut irc = Self::connect(node).await;
        irc.send(&format!("CAP REQ :{caps}\nPASS {token}\nNICK x\nUSER x 0 * :x\nCAP END")).await;
        irc.send(&format!("JOIN {channel}")).await;
        irc.until("366").await;
        irc
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Irc<S> {
    async fn send(&mut self, lines: &str) {
        self.0.write_all(format!("{lines}\r\n").as_bytes()).await.unwrap();
    }

    async fn next(&mut self) -> Line {
        let mut line = String::new();
        tokio::time::timeout(PATIENCE, self.0.read_line(&mut line)).await.unwrap().unwrap();
        let mut rest = line.strip_suffix("\r\n").expect("the connection is open");
        let mut part = |mark| {
            let Some(marked) = rest.strip_prefix(mark) else { return "" };
            let part;
            (part, rest) = marked.split_once(' ').unwrap();
            part
        };
        let tags = part('@').split_terminator(';').map(String::from).collect();
        let nick = part(':').split('!').next().unwrap().into();
        Line { tags, nick, body: rest.into() }
    }

    async fn expect(&mut self, start: &str) -> Line {
        let line = self.next().await;
        assert!(line.body.starts_with(start), "expected {start:?}, not {line:?}");
        line
    }

    /// The lines before the first that begins with `start`.
    async fn until(&mut self, start: &str) -> Vec<Line> {
        let mut lines = Vec::new();
        loop {
            match self.next().await {
                line if line.body.starts_with(start) => return lines,
                line => lines.push(line),
            }
        }
    }

    /// Every answer to `commands`, which all come before that to a later `PING`.
    async fn ask(&mut self, commands: &str) -> Vec<Line> {
        self.send(&format!("{commands}\nPING done")).await;
        self.until("PONG").await
    }

    async fn history(&mut self, query: &str) -> String {
        let lines = self.ask(&format!("@label=h CHATHISTORY {query}")).await;
        let [open, messages @ .., close] = &lines[..] else { panic!("{query}: {lines:?}") };
        let batch = close.body.strip_prefix("BATCH -");
        assert_eq!(open.tag("label"), Some("h"));
        assert!(batch.is_some() && messages.iter().all(|line| line.tag("batch") == batch));
        messages.iter().map(Line::text).collect()
    }
}

#[tokio::test]
async fn only_a_token_logs_in_and_it_decides_the_nick() {
    let (cluster, _dir) = network(&[]).await;
    let node = &cluster.nodes()[3];
    let token = add_user(node, "ada", 100, 100).await;
    for password in ["", "PASS wrong\n"] {
        let mut irc = Irc::connect(node).await;
        irc.send(&format!("JOIN #a\n{password}NICK ada\nUSER a 0 * :a")).await;
        for start in ["451", "464", "ERROR"] {
            irc.expect(start).await;
        }
    }

    let mut irc = Irc::connect(node).await;
    irc.ask("CAP LS 302\nNICK admin\nUSER a 0 * :a\nCAP REQ sasl").await;
    for (name, secret, answer) in
        [("ada", "x", "904"), ("admin", &token, "904"), ("Ada", &token, "900")]
    {
        let response = BASE64_STANDARD.encode(format!("\0{name}\0{secret}"));
        let lines = irc.ask(&format!("AUTHENTICATE PLAIN\nAUTHENTICATE {response}")).await;
        assert_eq!((&*lines[0].body, &lines[1].body[..3]), ("AUTHENTICATE +", answer));
    }
    assert!(irc.ask("CAP END").await[0].body.starts_with("001 ada "));
    assert!(irc.ask("CAP REQ :batch cap-notify").await[0].body.starts_with("CAP ada ACK "));
    assert!(irc.ask("CAP REQ -cap-notify").await[0].body.starts_with("CAP ada NAK "));
    assert!(irc.ask("NICK admin").await[0].body.starts_with("447 ada "));

    node.endpoint().revoke_user("ada").await.unwrap();
    assert!(irc.expect("ERROR").await.text().contains("revoked"));
}

#[tokio::test]
async fn nodes_and_protocols_share_a_channel() {
    let (cluster, _dir) = network(&[]).await;
    let [.., there, here] = cluster.nodes() else { unreachable!() };
    let token = add_user(here, "ada", 100, 100).await;
    let mut ada = Irc::joined(here, &token, MODERN, "#General").await;
    let mut old = Irc::joined(here, &token, "", "#general").await;
    let mut far = Irc::joined(there, &there.token, MODERN, "#general").await;

    let echoes = ada.ask("@label=1 PRIVMSG #GENERAL :\x01ACTION waves\x01").await;
    let [echo] = &echoes[..] else { panic!("{echoes:?}") };
    assert_eq!((echo.tag("label"), &*echo.nick), (Some("1"), "ada"));
    let heard = far.expect("PRIVMSG #general :\x01ACTION waves\x01").await;
    assert_eq!(heard.nick, format!("ada|{}", &here.id.to_string()[..8]));
    assert_eq!(heard.tags, echo.tags[1..]);
    assert_eq!(old.next().await, Line { tags: Vec::new(), ..echo.clone() });

    let api = Client::connect(there.endpoint()).await.unwrap();
    let stored = api.history("general", Start::Latest, 9).await.unwrap().messages.remove(0);
    assert_eq!((&*stored.sender, stored.text()), ("ada", Some("/me waves")));
    assert!(echo.tag("msgid").unwrap().starts_with(&stored.id.to_string()));

    // Ada's next line is this one, so she did not get her own twice.
    api.publish("general", "hi\r\nKICK #general ada").await.unwrap();
    assert!(ada.expect("PRIVMSG #general :hi").await.tag("msgid").is_some());
    ada.expect("PRIVMSG #general :KICK #general ada").await;

    ada.ask("PART #general\nJOIN #other").await;
    api.publish("general", "unheard").await.unwrap();
    api.publish("other", b"\xff").await.unwrap();
    ada.expect("PRIVMSG #other :[1 bytes of binary data]").await;
}

#[tokio::test]
async fn each_label_gets_one_response() {
    let (cluster, _dir) = network(&[]).await;
    let node = &cluster.nodes()[3];
    let mut irc = Irc::joined(node, &node.token, MODERN, "#a").await;
    let long = |length| format!("PRIVMSG #a :{}", "x".repeat(length));
    for (command, first, count) in [
        ("PONG x", "ACK", 1),
        ("JOIN #b,bad,#c", "BATCH +", 9),
        ("NONSENSE", "421", 1),
        ("PRIVMSG bob :hi", "401", 1),
        ("PRIVMSG #a :\x01VERSION\x01", "FAIL PRIVMSG INVALID #a", 1),
        ("CHATHISTORY LATEST bob * 5", "FAIL CHATHISTORY INVALID_TARGET LATEST bob", 1),
        ("CHATHISTORY AFTER #a msgid=1 5", "FAIL CHATHISTORY INVALID_PARAMS", 1),
        (&long(498), "BATCH +", 4),
        (&long(100_000), "417", 1),
    ] {
        let lines = irc.ask(&format!("@label=x {command}")).await;
        assert!(lines[0].body.starts_with(first) && lines.len() == count, "{lines:?}");
        assert!(
            lines.iter().enumerate().all(|(at, line)| line.tag("label").is_some() == (at == 0))
        );
    }
    irc.send("@label=x QUIT").await;
    assert_eq!(irc.expect("ERROR").await.tag("label"), Some("x"));

    let mut endless = Irc::joined(node, &node.token, MODERN, "#a").await;
    endless.0.write_all(&[b'x'; 200_000]).await.unwrap();
    assert!(endless.expect("ERROR").await.text().contains("512 bytes"));
}

#[tokio::test]
async fn history_is_read_from_any_point_through_any_node() {
    let (cluster, _dir) = network(&[]).await;
    let [.., there, here] = cluster.nodes() else { unreachable!() };
    let mut irc = Irc::joined(here, &here.token, MODERN, "#log").await;
    let mut writer = Irc::joined(there, &there.token, MODERN, "#log").await;
    let mut sent = Vec::new();
    for digit in 0..10 {
        sent.extend(writer.ask(&format!("PRIVMSG #log :{digit}")).await);
        // A timestamp names a whole millisecond.
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    irc.until("PRIVMSG #log :9").await;
    for (kind, tag) in [("msgid", "msgid"), ("timestamp", "time")] {
        let at = |index: usize| format!("{kind}={}", sent[index].tag(tag).unwrap());
        for (query, expected) in [
            ("LATEST #log * 3".into(), "789"),
            ("LATEST #empty * 3".into(), ""),
            (format!("LATEST #log {} 9999", at(6)), "789"),
            (format!("BEFORE #log {} 2", at(6)), "45"),
            (format!("BEFORE #log {} 2", at(0)), ""),
            (format!("AFTER #log {} 3", at(3)), "456"),
            (format!("AROUND #log {} 3", at(7)), "678"),
            (format!("BETWEEN #log {} {} 9", at(2), at(6)), "345"),
            (format!("BETWEEN #log {} {} 2", at(2), at(6)), "34"),
            (format!("BETWEEN #log {} {} 2", at(6), at(2)), "45"),
            (
                format!("TARGETS {} timestamp=2999-01-01T00:00:00.000Z 5", at(0)),
                sent[9].tag("time").unwrap(),
            ),
            (format!("TARGETS {} {} 5", at(0), at(5)), ""),
        ] {
            assert_eq!(irc.history(&query).await, expected, "{query}");
        }
    }

    let token = add_user(here, "newcomer", 100, 100).await;
    let mut newcomer = Irc::joined(here, &token, MODERN, "#log").await;
    for (kind, tag) in [("msgid", "msgid"), ("timestamp", "time")] {
        for (verb, index, expected) in [("LATEST", 6, "789"), ("AFTER", 3, "456")] {
            let point = sent[index].tag(tag).unwrap();
            let said = newcomer.ask(&format!("CHATHISTORY {verb} #log {kind}={point} 3")).await;
            let posts = said.iter().filter(|line| line.body.starts_with("PRIVMSG"));
            assert_eq!(posts.map(Line::text).collect::<String>(), expected, "{verb} {kind}");
        }
    }

    // More bytes than one page of the network holds.
    let api = Client::connect(there.endpoint()).await.unwrap();
    for _ in 0..100 {
        api.publish("big", [0xff; 60_000]).await.unwrap();
    }
    for query in ["LATEST #big * 90", "AFTER #big timestamp=2020-01-01T00:00:00.000Z 90"] {
        assert_eq!(irc.history(query).await.matches("binary").count(), 90);
    }
}

#[tokio::test]
async fn paging_by_timestamp_misses_no_message_of_a_shared_millisecond() {
    let (cluster, _dir) = network(&[]).await;
    let node = &cluster.nodes()[3];
    let (mut sender, mut receiver, hello) =
        client::connection::open(&node.endpoint()).await.unwrap();
    let texts: Vec<_> = (0..30).map(|number| number.to_string()).collect();
    for (tag, text) in (1..).zip(&texts) {
        // Three milliseconds, with 11, 12 and 7 messages.
        let sent_at = hello.now / 1000 * 1000 + tag * 1000 / 12;
        let (stamp, payload) = (Some(Stamp { sent_at, salt: 0 }), text.as_bytes());
        sender.push(tag, &Request::Publish { topic: "log", stamp, payload });
        sender.flush().await.unwrap();
        receiver.next().await.unwrap();
    }
    let mut irc = Irc::joined(node, &node.token, "message-tags server-time", "#a").await;
    for (limit, forwards) in [(1, true), (5, false), (11, true), (20, false), (20, true)] {
        let mut from = if forwards {
            "AFTER #log timestamp=2020-01-01T00:00:00.000Z"
        } else {
            "LATEST #log *"
        }
        .to_owned();
        let mut read = Vec::new();
        loop {
            let lines = irc.ask(&format!("CHATHISTORY {from} {limit}")).await;
            let is_counted =
                |line: &&Line| !line.tags.contains(&"draft/chathistory-context".into());
            assert_eq!(lines.iter().filter(is_counted).count(), lines.len().min(limit));
            let at = if forwards { read.len() } else { 0 };
            read.splice(at..at, lines.iter().map(|line| line.text().to_owned()));
            if lines.len() < limit {
                break;
            }
            let (way, edge) = if forwards { ("AFTER", lines.len() - 1) } else { ("BEFORE", 0) };
            from = format!("{way} #log timestamp={}", lines[edge].tag("time").unwrap());
        }
        assert_eq!(read, texts, "{limit} {forwards}");
    }
}

#[tokio::test]
async fn catching_up_gives_what_was_stamped_before_the_last_message_seen_but_stored_after_it() {
    let (cluster, _dir) = network(&[]).await;
    let node = &cluster.nodes()[3];
    let mut irc = Irc::joined(&cluster.nodes()[0], &cluster.nodes()[0].token, MODERN, "#log").await;
    // The messages that it names are stamped after it joined.
    tokio::time::sleep(Duration::from_millis(3100)).await;
    let (mut sender, mut receiver, hello) =
        client::connection::open(&node.endpoint()).await.unwrap();
    for (tag, (text, seconds_ago)) in
        (1..).zip([("a", 9), ("b", 3), ("L", 60), ("c", 2), ("M", 5), ("d", 1)])
    {
        let stamp = Some(Stamp { sent_at: hello.now - seconds_ago * 1_000_000, salt: 0 });
        sender.push(tag, &Request::Publish { topic: "log", stamp, payload: text.as_bytes() });
        sender.flush().await.unwrap();
        receiver.next().await.unwrap();
        // Messages that a stream holds together are shown in history's order, and none is then late.
        irc.until(&format!("PRIVMSG #log :{text}")).await;
    }
    let all = irc.ask("CHATHISTORY LATEST #log * 9").await;
    let tag = |text: &str, name: &str| {
        let mut posts = all.iter().filter(|line| line.body.starts_with("PRIVMSG"));
        posts.find(|line| line.text() == text).unwrap().tag(name).unwrap().to_owned()
    };
    for (query, expected) in [
        (format!("AFTER #log msgid={} 1", tag("b", "msgid")), "LMc"),
        (format!("AFTER #log timestamp={} 9", tag("b", "time")), "LMcd"),
        (format!("AFTER #log msgid={} 9", tag("c", "msgid")), "Md"),
        (format!("AFTER #log msgid={} 9", tag("d", "msgid")), ""),
        (format!("LATEST #log msgid={} 1", tag("b", "msgid")), "LMd"),
        (format!("LATEST #log timestamp={} 9", tag("d", "time")), ""),
    ] {
        assert_eq!(irc.history(&query).await, expected, "{query}");
    }
}

#[tokio::test]
async fn catching_up_by_time_gives_what_came_later_in_the_same_millisecond() {
    let (cluster, _dir) = network(&[]).await;
    let node = &cluster.nodes()[3];
    let mut irc = Irc::joined(node, &node.token, MODERN, "#log").await;
    tokio::time::sleep(Duration::from_millis(2)).await;
    let (mut sender, mut receiver, hello) =
        client::connection::open(&node.endpoint()).await.unwrap();
    let start = hello.now / 1000 * 1000;
    for (tag, (text, sent_at)) in (1..).zip([("a", start), ("L", start - 5000), ("T", start + 500)])
    {
        let stamp = Some(Stamp { sent_at, salt: 0 });
        sender.push(tag, &Request::Publish { topic: "log", stamp, payload: text.as_bytes() });
        sender.flush().await.unwrap();
        receiver.next().await.unwrap();
        irc.until(&format!("PRIVMSG #log :{text}")).await;
    }
    let all = irc.ask("CHATHISTORY LATEST #log * 9").await;
    let seen = all.iter().find(|line| line.body == "PRIVMSG #log :a").unwrap().tag("time").unwrap();
    let answer = irc.history(&format!("AFTER #log timestamp={seen} 9")).await;
    assert_eq!(answer, "LT", "it skips messages");
}

#[tokio::test]
async fn a_burst_is_echoed_and_stored_in_order() {
    let (cluster, _dir) = network(&["impairment.jitter=5ms"]).await;
    let node = &cluster.nodes()[3];
    let mut irc = Irc::joined(node, &node.token, MODERN, "#a").await;
    let burst: String = (0..200).map(|number| format!("PRIVMSG #a :{number},\n")).collect();
    let expected: String = (0..200).map(|number| format!("{number},")).collect();
    assert_eq!(irc.ask(&burst).await.iter().map(Line::text).collect::<String>(), expected);
    assert_eq!(irc.history("LATEST #a * 200").await, expected);
}

#[tokio::test]
async fn without_three_copies_there_is_a_refusal_and_no_echo() {
    let (mut cluster, _dir) = network(&[]).await;
    let node = cluster.nodes()[3].clone();
    let mut limited = Irc::joined(&node, &add_user(&node, "eve", 1, 2).await, MODERN, "#b").await;
    let answers = limited.ask(&"PRIVMSG #b :flood\n".repeat(9)).await;
    assert_eq!((answers.len(), &*answers[0].body), (9, "PRIVMSG #b :flood"));
    assert!(answers[8].body.starts_with("FAIL PRIVMSG THROTTLED #b :"));

    let mut modern = Irc::joined(&node, &node.token, MODERN, "#a").await;
    let mut old = Irc::joined(&node, &node.token, "", "#c").await;
    cluster.kill(0);
    let (modern, old) = tokio::join!(modern.ask("PRIVMSG #a :lost"), old.ask("PRIVMSG #c :lost"));
    for (lines, start) in [(modern, "FAIL PRIVMSG UNAVAILABLE #a :"), (old, "404 admin #c :")] {
        // The two stores that run may have passed it on, and the sender is then told so.
        let is_heard = lines.len() == 2
            && lines[1].body.starts_with("NOTICE #")
            && lines[1].body.ends_with("was refused, but others may see it all the same");
        assert!((lines.len() == 1 || is_heard) && lines[0].body.starts_with(start), "{lines:?}");
    }
}

#[tokio::test]
async fn a_client_that_stops_reading_is_dropped_and_holds_up_nobody() {
    let (cluster, _dir) = network(&["api.write_timeout=2s"]).await;
    let node = &cluster.nodes()[3];
    let _stuck = Irc::joined(node, &node.token, "", "#a").await;
    let mut reader = Irc::joined(node, &node.token, "", "#a").await;
    let api = Client::connect(node.endpoint()).await.unwrap();
    let sessions =
        async || node.endpoint().status().await.unwrap().other["api"]["sessions"].clone();
    for _ in 0..2000 {
        api.publish("a", "x".repeat(15_000) + "\nend").await.unwrap();
        reader.until("PRIVMSG #a :end").await;
        if sessions().await == 2 {
            return;
        }
    }
    // Its socket is full by now, but a fast machine gets here before the timeout has run.
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(sessions().await, 2, "the stuck client is still connected");
}

#[tokio::test]
async fn tls_carries_a_session_until_the_client_goes_silent() {
    let identity = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let files = TempDir::new().unwrap();
    let (certificate, key) = (files.path().join("cert.pem"), files.path().join("key.pem"));
    std::fs::write(&certificate, identity.cert.pem()).unwrap();
    std::fs::write(&key, identity.signing_key.serialize_pem()).unwrap();
    let tls = format!("irc.tls={{certificate={certificate:?},key={key:?}}}");
    let (cluster, _dir) = network(&[&tls, "irc.ping_after=2s"]).await;
    let node = &cluster.nodes()[3];

    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    let config = ClientConfig::builder_with_provider(crypto::aws_lc_rs::default_provider().into());
    let config = config
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let tcp = TcpStream::connect(node.irc).await.unwrap();
    let stream = TlsConnector::from(Arc::new(config)).connect("localhost".try_into().unwrap(), tcp);
    let mut irc = Irc(BufReader::new(stream.await.unwrap()));
    irc.send(&format!("PASS {}\nNICK a\nUSER a 0 * :a", node.token)).await;
    irc.expect("001 admin").await;
    irc.until("PING").await;
    irc.send("PONG ledgerpost").await;
    irc.expect("PING").await;
    irc.expect("ERROR :Ping timeout").await;
}

#[tokio::test]
async fn queries_get_the_numerics_that_the_standard_names() {
    let (cluster, _dir) = network(&[]).await;
    let node = &cluster.nodes()[3];
    let mut irc = Irc::connect(node).await;
    let mut codes = async |commands: &str| {
        let lines = irc.ask(commands).await;
        let codes = lines.iter().map(|line| line.body.split(' ').next().unwrap());
        codes.collect::<Vec<_>>().join(" ")
    };
    let login = format!("PASS {}\nNICK x\n@{} USER x 0 * :x", node.token, "t".repeat(5000));
    assert_eq!(codes(&login).await, "417");
    assert_eq!(codes("USER x 0 * :x").await, "001 002 003 004 005 375 372 372 372 376 221");
    codes("JOIN #a,#b\nPRIVMSG #a :hello").await;
    for (command, expected) in [
        ("NAMES #a,#c,#b", "353 366 366 353 366"),
        ("LIST #B,#c", "322 323"),
        ("MODE ADMIN", "221"),
        ("MODE other", "502"),
        ("NICK", "431"),
        ("CHATHISTORY AFTER #a timestamp=0001-01-01T00:00:00.000Z 9", "PRIVMSG"),
    ] {
        assert_eq!(codes(command).await, expected, "{command}");
    }
}

/// The client joins anew for each question, and half of all messages are late.
#[tokio::test]
async fn after_and_latest_skip_nothing_while_two_stores_are_paused_and_wake() {
    let (binary, dir) = (Path::new(env!("CARGO_BIN_EXE_ledgerpost")), TempDir::new().unwrap());
    let mut cluster = Cluster::open(binary, dir.path(), &Shape::new(7, 5), &[]).unwrap();
    cluster.start().await.unwrap();
    let (mut sender, mut receiver, hello) =
        client::connection::open(&cluster.nodes()[5].endpoint()).await.unwrap();
    let began = std::time::Instant::now();
    let writer = tokio::spawn(async move {
        for n in 1..=200 {
            let sent_at = hello.now + began.elapsed().as_micros() as u64 - n % 2 * 20_000_000;
            let (stamp, text) = (Some(Stamp { sent_at, salt: 0 }), n.to_string());
            tokio::time::sleep(Duration::from_millis(if n == 1 { 2000 } else { 50 })).await;
            sender.push(n, &Request::Publish { topic: "log", stamp, payload: text.as_bytes() });
            sender.flush().await.unwrap();
            receiver.next().await.unwrap();
        }
    });
    let join = async |cluster: &Cluster| {
        Irc::joined(&cluster.nodes()[6], &cluster.nodes()[6].token, MODERN, "#log").await
    };
    let mut lines = join(&cluster).await.ask("PRIVMSG #log :0").await;
    let mut named = lines[0].tag("msgid").unwrap().to_owned();
    for verb in ["AFTER", "LATEST"].into_iter().cycle() {
        let is_last = writer.is_finished();
        let is_paused = !is_last && began.elapsed().as_secs() % 6 >= 3;
        (0..2).for_each(|it| if is_paused { cluster.pause(it) } else { cluster.resume(it) });
        tokio::time::sleep(Duration::from_millis(700)).await;
        (0..2).for_each(|it| cluster.resume(it));
        let said =
            join(&cluster).await.ask(&format!("CHATHISTORY {verb} #log msgid={named} 200")).await;
        assert!(said.iter().all(|it| !it.body.contains("LATE_MESSAGES")), "{said:?}");
        if said.iter().all(|it| !it.body.starts_with("WARN") && !it.body.starts_with("FAIL")) {
            named = said.iter().rev().find_map(|it| it.tag("msgid")).unwrap_or(&named).to_owned();
            lines.extend(said);
            if is_last {
                break;
            }
        }
    }
    let api = Client::connect(cluster.nodes()[5].endpoint()).await.unwrap();
    let stored = api.history("log", Start::Latest, 500).await.unwrap().messages;
    let ids: Vec<_> = lines.iter().filter_map(|it| it.tag("msgid")).collect();
    let skipped =
        stored.iter().filter(|it| !ids.iter().any(|id| id.starts_with(&it.id.to_string())));
    assert_eq!((skipped.count(), stored.len() > 100), (0, true));
}
