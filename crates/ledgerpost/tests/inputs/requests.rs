//! HTTP, both WebSockets, IRC, and what calls carry, on real nodes.

use std::net::SocketAddr;
use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use client::wire::{self, Request};
use fastrand::Rng;
use futures_util::future::join_all;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use crate::assert_unshaken;
use crate::support::*;
use crate::twists::{self, pick};

/// So that no changed URL is looked up or dialled. It is still parsed.
const SILENT: &str = "api.notifications.enabled=false";
/// A connection is left after so long without a byte.
const QUIET: Duration = Duration::from_millis(300);

/// Each is a call's name and its fields. A word in capitals stands for one of a [`Scene`].
const CALLS: &str = r#"me
rename "name":"Eve Adams"
create "name":"Shed","kind":"public","description":"tools"
join "link":"$LINK"
accept "invitation":"$MESSAGE"
decline "invitation":"$MESSAGE"
direct "who":"$BOB"
send "room":"$ROOM","text":"hi @bob and @eve's x|1f2e3d4c","key":"1"
send "room":"$ROOM","text":"/me waves","reply_to":"$MESSAGE"
upload "room":"$ROOM","size":3,"data":"YWJj","name":"a.txt","offset":0
send_file "room":"$ROOM","name":"a.txt","pieces":["$PIECE"],"preview":"$PIECE","text":"see"
download "room":"$ROOM","message":"$FILE","piece":0
preview "room":"$ROOM","message":"$FILE"
typing "room":"$ROOM"
edit "room":"$ROOM","message":"$MESSAGE","text":"hello again"
react "room":"$ROOM","message":"$MESSAGE","emoji":"heart"
unreact "room":"$ROOM","message":"$MESSAGE","emoji":"heart"
messages "room":"$ROOM","before":$NOW,"limit":5
messages "room":"$ROOM","after":$NOW,"partial":true
messages "room":"$ROOM.$MESSAGE","limit":1
messages "room":"$ROOM","unread":true
mark_read "room":"$ROOM","message":"$MESSAGE"
search "text":"hel \"hello again\"","room":"$ROOM","from":"$BOB","before":$NOW,"limit":5
search "text":"hello","mentions":true
updates "after":$NUMBER
members "room":"$ROOM","after":"$BOB"
describe "room":"$ROOM","name":"Yard","description":"green","open":true
invite "room":"$ROOM","who":"$BOB"
link "room":"$ROOM"
close_links "room":"$ROOM","undo":false
set_role "room":"$ROOM","who":"$BOB","role":"moderator"
remove "room":"$ROOM","who":"$BOB","ban":true
unban "room":"$ROOM","who":"$BOB"
delete "room":"$ROOM","message":"$ROOM"
purge "room":"$ROOM","who":"$BOB"
ignore "who":"$BOB"
unignore "who":"$BOB"
notify "room":"$ROOM","level":"all"
add_webhook "url":"http://127.0.0.1:1/hook?key=1"
add_push "endpoint":"https://[::1]:1/a","p256dh":"BAAA","auth":"AAAAAAAAAAAAAAAAAAAAAA"
remove_subscription "id":"$ROOM"
add_device "name":"d$NOW","rooms":["$ROOM"],"expires_in":"1h 30m"
devices
revoke_device "name":"d$NOW"
sign_up_link "uses":2,"expires_in":"7d"
sign_up "code":"$CODE","name":"New One"
recover "user":"eve""#;

/// Each is a method, a path and perhaps a body.
const PATHS: &str = r#"POST /v1/topics/t/messages hello
GET /v1/topics/t/messages?limit=5&after=$CURSOR&partial=true
GET /v1/topics/t/messages?before=$CURSOR
GET /v1/topics/t/events?after=$CURSOR&notices=true
HEAD /v1/topics/t/events
POST /v1/updates {"topics":[{"topic":"t","after":"$CURSOR"},{"topic":"u"}],"limit":5}
GET /v1/ws?notices=true&cursors=true
OPTIONS /v1/health
GET /v1/peers/$BOB
GET /v1/users?after=eve
POST /v1/users {"name":"u$NOW","rate":5,"burst":10}
PUT /v1/users/u$NOW/quota {"publish":1000,"read":1000}
DELETE /v1/users/u$NOW
DELETE /v1/stores/$BOB
POST /v1/imports abc
POST /v1/revocations {"by":0,"signature":"$BOB$BOB","chain":{"founder":"$BOB","links":[]}}
GET /metrics
GET /assets/chat.js"#;

const FRAMES: &str = r#"publish "topic":"t","text":"hi","key":"k$NOW"
publish "topic":"t","base64":"AP8=","stamp":{"sent_at":$NOW,"salt":1},"first_try":true
publish "topic":"t","text":"hi","key":"s$NOW","stamp":{"sent_at":$NOW,"salt":1}
publish "topic":"t","text":"hi","sequence":{"producer":$NOW,"number":2,"floor":2,"after":1}
history "topic":"t","limit":5,"after":"$CURSOR"
subscribe "topic":"t","after":"$CURSOR"
subscribe "topic":"t"
unsubscribe "topic":"t"
hello "topic":"t""#;

const LOGIN: &str = "CAP LS 302\r\nCAP REQ :batch draft/chathistory draft/message-redaction \
    draft/read-marker echo-message labeled-response message-tags sasl server-time\r\n\
    AUTHENTICATE PLAIN\r\nAUTHENTICATE AGV2ZQB4\r\nPASS $TOKEN\r\nNICK eve\r\nUSER eve 0 * :Eve\r\nCAP END\r\n";

const LINES: &str = "JOIN #t,#u
JOIN &$LINK
PART #u :bye
@label=1 PRIVMSG #t :hello there
NOTICE &r-$ROOM :\u{1}ACTION waves\u{1}
@label=2;+x=y :eve PRIVMSG &r-$ROOM :hello @bob
PRIVMSG $BOB :hello
CHATHISTORY LATEST #t * 5
CHATHISTORY LATEST #t msgid=$ROOM-$NOW 5
CHATHISTORY AFTER #t timestamp=2020-01-01T00:00:00.000Z 1
CHATHISTORY AROUND #t msgid=$ROOM-18446744073709551615 1
CHATHISTORY BETWEEN #t msgid=$ROOM-0 timestamp=2120-01-01T00:00:00.000Z 5
CHATHISTORY TARGETS timestamp=2020-01-01T00:00:00.000Z timestamp=9999-12-31T23:59:59.999Z 5
CHATHISTORY AROUND &r-$ROOM msgid=$MESSAGE 1
CHATHISTORY AFTER &r-$ROOM timestamp=2020-01-01T00:00:00.000Z 5
CHATHISTORY BETWEEN &r-$ROOM timestamp=9999-12-31T23:59:59.999Z msgid=$FILE 5
MARKREAD #t timestamp=2120-01-01T00:00:00.000Z
MARKREAD &r-$ROOM timestamp=2120-01-01T00:00:00.000Z
REDACT &r-$ROOM $ROOM :why
TOPIC &r-$ROOM :a topic
NAMES &r-$ROOM
WHO &r-$ROOM
WHOIS eve eve
LIST #t
INVITE $BOB &r-$ROOM
KICK &r-$ROOM $BOB :out
MODE &r-$ROOM +o-b+b $BOB *!*@$BOB
HELP JOIN
PING :a
PRIVMSG RoomServ :help search
PRIVMSG RoomServ :messages $ROOM --after=$NOW --limit 5
PRIVMSG RoomServ :search 'hello again' --before $NOW --from $BOB
PRIVMSG RoomServ :updates --after $NUMBER
PRIVMSG RoomServ :add-device i$NOW --expires-in 12h --room $ROOM
PRIVMSG RoomServ :create Shed --kind public
PRIVMSG RoomServ :devices
PRIVMSG RoomServ :me";

/// A new user with a room, and what the words in capitals stand for.
struct Scene {
    eve: Person,
    bob: Person,
    room: String,
    words: Vec<(&'static str, String)>,
}

impl Scene {
    async fn new(cluster: &lab::cluster::Cluster, seed: u64) -> Self {
        let eve = Person::new(&cluster.nodes()[RELAYS[0]], &format!("eve{seed}")).await;
        let bob = Person::new(&eve.node, &format!("bob{seed}")).await;
        let kind = ["public", "private"][seed as usize % 2];
        let room = text(&eve.call("create", json!({ "name": "r", "kind": kind })).await["room"]);
        let link = eve.call("link", json!({ "room": room })).await;
        bob.call("join", link.clone()).await;
        let piece = eve.call("upload", json!({ "room": room, "size": 3, "data": "YWJj" })).await;
        let file = json!({ "room": room, "name": "a", "pieces": [piece["piece"]] });
        let client = client::Client::connect(eve.endpoint()).await.unwrap();
        client.publish("t", "first").await.unwrap();
        let page = client.history("t", client::Start::Latest, 1).await.unwrap();
        let code = Person::admin(&eve.node).call("sign_up_link", json!({ "uses": 3 })).await;
        let words = vec![
            ("$ROOM", room.clone()),
            ("$LINK", text(&link["link"])),
            ("$PIECE", text(&piece["piece"])),
            ("$FILE", text(&eve.call("send_file", file).await["id"])),
            ("$MESSAGE", eve.say(&room, "hello").await),
            ("$BOB", bob.id().await),
            ("$NUMBER", eve.me().await["cursor"].to_string()),
            ("$NOW", std::time::UNIX_EPOCH.elapsed().unwrap().as_micros().to_string()),
            ("$CURSOR", page.newer.to_string()),
            ("$CODE", text(&code["code"])),
            ("$TOKEN", eve.token.clone()),
        ];
        Self { eve, bob, room, words }
    }

    fn fill(&self, rng: &mut Rng, template: &str) -> String {
        self.words.iter().fold(template.into(), |text, (name, word)| match *name {
            "$LINK" | "$PIECE" if rng.bool() => {
                text.replace(name, &repacked(word, |it| twists::bytes(rng, it)))
            }
            _ => text.replace(name, word),
        })
    }

    /// One of the `lines`: its first word, and the rest with a change or two.
    fn draw(&self, rng: &mut Rng, lines: &'static str) -> (&'static str, String) {
        let line = pick(rng, &Vec::from_iter(lines.lines()));
        let (first, rest) = line.split_once(' ').unwrap_or((line, ""));
        let rest = self.fill(rng, rest);
        (first, (0..pick(rng, &[0, 1, 1, 1, 2])).fold(rest, |it, _| twists::text(rng, &it)))
    }

    /// All that one connection sends, and where.
    fn connection(&self, rng: &mut Rng) -> (SocketAddr, Vec<u8>) {
        let token = pick(rng, &[&self.eve.token, &self.eve.token, &self.eve.node.token]);
        let head = |start: &str, more: &str| {
            format!("{start} HTTP/1.1\r\nhost: x:1\r\nauthorization: Bearer {token}\r\n{more}\r\n")
        };
        let request = |start: &str, body: &str| {
            let more = format!("idempotency-key: {0}\r\ncontent-length: {0}\r\n", body.len());
            head(start, &more) + body
        };
        let upgrade = |path, protocol| {
            let more = format!(
                "connection: upgrade\r\nupgrade: websocket\r\nsec-websocket-version: 13\r\n\
                 sec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\nsec-websocket-protocol: {protocol}\r\n"
            );
            head(&format!("GET {path}"), &more)
        };
        let json_frame = |rng: &mut Rng, lines| {
            let ((kind, fields), tag) = (self.draw(rng, lines), twists::extreme(rng, 2));
            let comma = if fields.is_empty() { "" } else { "," };
            frame(0x81, format!(r#"{{"type":"{kind}","tag":{tag}{comma}{fields}}}"#).as_bytes())
        };
        let door = rng.u8(..6);
        let opening = match door {
            0 | 1 => request("POST /v1/topics/t/messages", "hello"),
            2 => upgrade("/v1/chat", "ledgerpost.v1.json"),
            3 => upgrade("/v1/ws?notices=true&cursors=true", "ledgerpost.v1.json"),
            4 => upgrade("/v1/ws?notices=true", wire::PROTOCOL),
            _ => self.fill(rng, LOGIN),
        };
        let opening = if rng.u8(..4) == 0 { twists::text(rng, &opening) } else { opening };
        let mut bytes = opening.into_bytes();
        for _ in 0..24 {
            bytes.extend(match door {
                0 => {
                    let (call, fields) = self.draw(rng, CALLS);
                    request(&format!("POST /v1/chat/{call}"), &format!("{{{fields}}}")).into()
                }
                1 => {
                    let (method, rest) = self.draw(rng, PATHS);
                    let (path, body) = rest.split_once(' ').unwrap_or((&rest, ""));
                    request(&format!("{method} {path}"), body).into()
                }
                2 => json_frame(rng, CALLS),
                3 => json_frame(rng, FRAMES),
                4 => self.binary_frame(rng),
                _ => {
                    let (verb, rest) = self.draw(rng, LINES);
                    format!("{verb} {rest}\r\n").into()
                }
            });
        }
        let api = self.eve.node.api["http://".len()..].parse().unwrap();
        let bytes = if rng.u8(..4) == 0 { twists::bytes(rng, &bytes) } else { bytes };
        (if door == 5 { self.eve.node.irc } else { api }, bytes)
    }

    fn binary_frame(&self, rng: &mut Rng) -> Vec<u8> {
        let [topic, cursor] = ["t", "$CURSOR"].map(|it| match self.fill(rng, it) {
            word if rng.u8(..4) == 0 => twists::text(rng, &word),
            word => word,
        });
        let now = self.fill(rng, "$NOW").parse().unwrap();
        let (topic, payload) = (&*topic, &*vec![rng.u8(..); pick(rng, &[0, 9, 600, 65_537])]);
        let stamp = wire::Stamp { sent_at: twists::number(rng, now), salt: rng.u32(..2) };
        let (start, limit) = (wire::Start::After(&cursor), twists::extreme(rng, 500) as u32);
        let request = match rng.u8(..7) {
            0 => Request::Publish { topic, stamp: rng.bool().then_some(stamp), payload },
            1 => Request::FirstTry { topic, stamp, payload },
            2 => Request::History { topic, start, limit, partial: rng.bool() },
            3 => Request::Subscribe { topic, after: rng.bool().then_some(&cursor) },
            4 => Request::Unsubscribe,
            5 => {
                let [producer, number, floor, after, run] =
                    [(); 5].map(|()| twists::extreme(rng, 3));
                let (after, first_run) = (rng.bool().then_some(after), rng.bool().then_some(run));
                let sequence = wire::Sequence { producer, number, floor, after, first_run };
                Request::Numbered { topic, sequence, payload }
            }
            _ => return frame(0x89, &[wire::ASK_TIME, &twists::bytes(rng, &[1])].concat()),
        };
        let mut message = Vec::new();
        wire::put(&mut message, &(twists::extreme(rng, 2).max(1), request));
        frame(0x82, &message)
    }

    async fn assert_served(&self, cluster: &lab::cluster::Cluster, seed: u64) {
        assert_unshaken(cluster, seed);
        let room = text(&self.bob.call("create", json!({ "name": "after" })).await["room"]);
        self.bob.say(&room, "still here").await;
        self.bob.sees(&room, &["still here"]).await;
        assert_unshaken(cluster, seed);
    }
}

/// A client's, with a mask of zeros.
fn frame(kind: u8, payload: &[u8]) -> Vec<u8> {
    let length = match payload.len() {
        short @ ..126 => vec![0x80 | short as u8],
        long => [&[0xff][..], &(long as u64).to_be_bytes()].concat(),
    };
    [&[kind][..], &length, &[0; 4], payload].concat()
}

/// A link, a piece or an export with other bytes, and their checksum.
fn repacked(text: &str, change: impl FnOnce(&[u8]) -> Vec<u8>) -> String {
    let (prefix, packed) = text.split_once('.').unwrap();
    let bytes = change(BASE64.decode(packed).unwrap().split_last_chunk::<4>().unwrap().0);
    format!("{prefix}.{}", BASE64.encode([&bytes, &blake3::hash(&bytes).as_bytes()[..4]].concat()))
}

/// Returns how many bytes came back.
async fn converse((address, bytes): (SocketAddr, Vec<u8>)) -> usize {
    let (mut reader, mut writer) = TcpStream::connect(address).await.unwrap().into_split();
    let read = async {
        let (mut total, mut buffer) = (0, vec![0; 1 << 16]);
        while let Ok(Ok(count @ 1..)) = timeout(QUIET, reader.read(&mut buffer)).await {
            total += count;
        }
        total
    };
    tokio::join!(read, timeout(10 * QUIET, writer.write_all(&bytes))).0
}

#[tokio::test]
async fn no_request_makes_a_node_panic() {
    let ((cluster, _dir), mut answered) = (network(&[SILENT]).await, 0);
    for seed in twists::seeds(4) {
        let (scene, rng) = (Scene::new(&cluster, seed).await, &mut Rng::with_seed(seed));
        for _ in 0..3 {
            let connections = (0..24).map(|_| converse(scene.connection(rng)));
            answered += join_all(connections).await.into_iter().sum::<usize>();
        }
        scene.assert_served(&cluster, seed).await;
    }
    assert!(answered > 0);
}

#[tokio::test]
async fn no_export_makes_a_node_panic_then_or_at_its_next_start() {
    let ((mut cluster, _dir), mut taken) = (network(&[SILENT]).await, 0);
    for seed in twists::seeds(2) {
        let (scene, rng) = (Scene::new(&cluster, seed).await, &mut Rng::with_seed(seed));
        let Scene { eve, bob, room, .. } = &scene;
        bob.call("direct", json!({ "who": eve.id().await })).await;
        eventually(1, async || each(&eve.me().await["invitations"], "id").len()).await;
        bob.say(room, "unread").await;
        eve.call("mark_read", json!({ "room": room })).await;
        eve.call("notify", json!({ "room": room, "level": "all" })).await;
        let export = text(&eve.call("export", json!({})).await["account"]);
        let import = async |number, account: String| {
            let it = Person::new(&eve.node, &format!("u{seed}-{number}")).await;
            it.try_once("import", json!({ "account": account })).await.ok().map(|_| it)
        };
        let imports = (0..24).map(|number| {
            let change = |old: &[u8]| {
                let (network, mut account): (base::NetworkId, rooms::Account) =
                    base::codec::decode_prefix(old).unwrap().0;
                account.key = base::Identity::from_seed(std::array::from_fn(|_| rng.u8(..)));
                let marks = account.marks.values_mut();
                let marks =
                    marks.flat_map(|it| [&mut it.timeline.0, &mut it.position.0, &mut it.since.0]);
                for it in marks.chain(account.rooms.values_mut().map(|it| &mut it.at.0)) {
                    let odd = twists::number(rng, *it);
                    *it = pick(rng, &[*it, *it, odd, rooms::MAX_POSITION]);
                }
                let account = if rng.bool() { twists::value(rng, account) } else { account };
                base::codec::encode(&(network, account))
            };
            import(number, repacked(&export, change))
        });
        let people = Vec::from_iter(join_all(imports).await.into_iter().flatten());
        let look_around = async |it: &Person| {
            for invitation in each(&it.me().await["invitations"], "id") {
                _ = it.try_once("accept", json!({ "invitation": invitation })).await;
            }
            for (call, fields) in [
                ("send", json!({ "room": room, "text": "one" })),
                ("send", json!({ "room": room, "text": "two" })),
                ("messages", json!({ "room": room, "unread": true })),
                ("updates", json!({ "after": 1 })),
                ("mark_read", json!({ "room": room })),
                ("export", json!({})),
            ] {
                _ = it.try_once(call, fields).await;
            }
        };
        join_all(people.iter().map(look_around)).await;
        scene.assert_served(&cluster, seed).await;
        cluster.restart(RELAYS[0]).unwrap();
        join_all(people.iter().map(look_around)).await;
        scene.assert_served(&cluster, seed).await;
        taken += people.len();
    }
    println!("{taken} exports were taken");
    assert!(taken > 0);
}

#[tokio::test]
async fn no_answer_of_a_webhook_makes_a_node_panic() {
    let settings = [r#"api.notifications.allowed_networks=["127.0.0.1/32"]"#];
    let (cluster, _dir) = network(&settings).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    for seed in twists::seeds(2) {
        let (scene, rng) = (Scene::new(&cluster, seed).await, &mut Rng::with_seed(seed));
        let Scene { eve, bob, room, .. } = &scene;
        eve.call("notify", json!({ "room": room, "level": "all" })).await;
        let mut hooks = Vec::<Value>::new();
        for number in 0..32 {
            let url = format!("http://{}/{number}", listener.local_addr().unwrap());
            hooks.push(eve.call("add_webhook", json!({ "url": url })).await);
        }
        bob.say(room, "ring").await;
        for _ in &hooks {
            let (mut tcp, _) = timeout(PATIENCE, listener.accept()).await.unwrap().unwrap();
            let (status, wait) = (pick(rng, &[100, 101, 200, 429, 999]), twists::extreme(rng, 1));
            let head = format!("HTTP/1.1 {status} X\r\nretry-after: {wait}\r\ncontent-length: 2");
            let head = if rng.bool() { twists::text(rng, &head) } else { head };
            _ = tcp.read(&mut [0; 4096]).await;
            _ = tcp.write_all(format!("{head}\r\n\r\nok").as_bytes()).await;
        }
        scene.assert_served(&cluster, seed).await;
        for hook in hooks {
            eve.refusal("remove_subscription", json!({ "id": hook["id"] })).await;
        }
    }
}
