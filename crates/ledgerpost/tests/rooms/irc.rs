//! Rooms from an IRC client.

use std::time::Duration;

use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::support::*;

pub struct Irc {
    stream: BufReader<TcpStream>,
    heard: Vec<String>,
}

impl Irc {
    pub async fn log_in(person: &Person, caps: &str) -> Self {
        let stream = BufReader::new(TcpStream::connect(person.node.irc).await.unwrap());
        let mut irc = Self { stream, heard: Vec::new() };
        irc.ask(
            &format!("CAP REQ :{caps}\nPASS {}\nNICK x\nUSER x 0 * :x\nCAP END", person.token),
            " 376 ",
        )
        .await;
        irc
    }

    pub async fn ask(&mut self, lines: &str, part: &str) -> String {
        self.stream.write_all(format!("{lines}\r\n").as_bytes()).await.unwrap();
        self.after(part).await
    }

    /// All that is said before the answer to a `PING` behind `lines`.
    async fn all(&mut self, lines: &str) -> Vec<String> {
        let start = self.heard.len();
        self.ask(&format!("{lines}\nPING done"), " PONG ").await;
        self.heard[start..self.heard.len() - 1].iter().map(|it| it.trim().into()).collect()
    }

    /// The texts of the answer, end to end.
    pub async fn history(&mut self, query: &str) -> String {
        let lines = self.all(&format!("CHATHISTORY {query}")).await;
        lines.iter().map(|it| it.rsplit(" :").next().unwrap()).collect()
    }

    /// What follows `part` in the next line that has it.
    pub async fn after(&mut self, part: &str) -> String {
        loop {
            let mut line = String::new();
            let read = tokio::time::timeout(PATIENCE, self.stream.read_line(&mut line)).await;
            assert!(matches!(read, Ok(Ok(1..))), "no {part:?} after {:#?}", self.heard);
            self.heard.push(line.clone());
            if let Some((_, rest)) = line.split_once(part) {
                return rest.trim().into();
            }
        }
    }
}

#[tokio::test]
async fn an_irc_client_is_put_in_its_rooms_and_hears_of_deletions_and_of_its_removal() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    let channel = format!("&garden-{}", &room[..8]);
    let mut modern = Irc::log_in(&bob, "echo-message message-tags draft/message-redaction").await;
    let mut old = Irc::log_in(&bob, "server-time").await;
    assert_eq!([modern.after(" JOIN ").await, old.after(" JOIN ").await], [&*channel; 2]);

    modern.ask(&format!("PRIVMSG {channel} :from IRC"), ":from IRC").await;
    ada.sees(&room, &["from IRC"]).await;
    ada.call("rename", json!({ "name": "bob :KICK" })).await;
    let id = ada.say(&room, "one\r\nQUIT").await;
    ada.sees(&room, &["from IRC", "one\r\nQUIT"]).await;
    let line = modern.after(&format!("@msgid={id} :bob_KICK|{}!", &ada.id().await[..8])).await;
    assert!(line.ends_with(&format!("PRIVMSG {channel} :one")));
    old.after(&format!("PRIVMSG {channel} :QUIT")).await;

    modern.ask(&format!("REDACT {channel} {id}"), "FAIL REDACT REDACT_FORBIDDEN").await;
    modern.ask(&format!("PART {channel}"), "FAIL PART").await;
    ada.call("delete", json!({ "room": room, "message": id })).await;
    modern.after(&format!("REDACT {channel} :{id}")).await;
    old.after("Messages deleted here: 1").await;
    ada.call("remove", json!({ "room": room, "who": bob.id().await, "ban": true })).await;
    modern.after(&format!("KICK {channel} bob :Banned")).await;
    modern.ask(&format!("PRIVMSG {channel} :more"), "FAIL PRIVMSG FORBIDDEN").await;
    for client in [modern, old] {
        assert_eq!(client.heard.iter().filter(|line| line.contains("from IRC")).count(), 1);
    }
}

#[tokio::test]
async fn an_organiser_makes_and_moderates_a_room_from_irc_alone() {
    let (cluster, _dir) = network(&[]).await;
    let nodes = RELAYS.map(|it| &cluster.nodes()[it]);
    let mut ada = Irc::log_in(&Person::new(nodes[0], "ada").await, "message-tags").await;
    let mut bob = Irc::log_in(&Person::new(nodes[1], "bob").await, "message-tags").await;
    let channel = ada.ask("PRIVMSG RoomServ :create 'Our garden'", " JOIN ").await;
    let account = bob.ask("PRIVMSG roomserv :me", ":account ").await;
    ada.ask(&format!("INVITE {} {channel}", &account[..64]), " 341 ").await;
    let invited = bob.after(" INVITE bob :").await;
    assert_eq!(bob.ask(&format!("JOIN {invited}"), " JOIN ").await, channel);

    bob.ask(&format!("PRIVMSG {channel} :spam\nPING done"), "PONG").await;
    let line = ada.after("@msgid=").await;
    let (id, nick) = line.split_once('!').unwrap().0.split_once(" :").unwrap();
    ada.ask(&format!("REDACT {channel} {id}"), "Messages deleted here: 1").await;
    ada.ask(&format!("PRIVMSG RoomServ :remove {channel} {nick}"), ":Done.").await;
    bob.after(" KICK ").await;
    let link = ada.ask(&format!("PRIVMSG RoomServ :link {channel}"), "NOTICE ada :").await;
    assert_eq!(bob.ask(&format!("JOIN &{link}"), " JOIN ").await, channel);
    bob.ask(&format!("PRIVMSG RoomServ :leave {channel}"), " PART ").await;
    bob.ask("PRIVMSG RoomServ :help", "Invites an account").await;
}

#[tokio::test]
async fn the_service_takes_a_command_in_capitals_and_a_thumb_that_points_down() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, _, room) = pair(&cluster, "public").await;
    let (message, mut irc) = (ada.say(&room, "no").await, Irc::log_in(&ada, "message-tags").await);
    irc.after(" JOIN ").await;
    irc.ask("PRIVMSG RoomServ :HELP", "Invites an account").await;
    irc.ask(&format!("PRIVMSG RoomServ :REACT {room} {message} -1"), "reacted 👎").await;
}

#[tokio::test]
async fn replies_edits_and_reactions_show_as_lines_and_can_be_made_from_irc() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let mut irc = Irc::log_in(&bob, "message-tags").await;
    let channel = irc.after(" JOIN ").await;
    let mine = bob.say(&room, "who has\nthe key?").await;
    ada.sees(&room, &["who has\nthe key?"]).await;
    let reply = ada.call("send", json!({ "room": room, "text": "I doo", "reply_to": mine })).await;
    assert_eq!(irc.after(":(re ").await, "bob: “who has the key?”) I doo [bob]");
    ada.call("edit", json!({ "room": room, "message": reply["id"], "text": "I do" })).await;
    let edit = irc.after("@msgid=").await;
    assert!(edit.ends_with(":(edited) (re bob: “who has the key?”) I do [bob]"), "{edit}");
    ada.call("react", json!({ "room": room, "message": mine, "emoji": "+1" })).await;
    irc.after("ACTION reacted 👍 to bob: “who has the key?”").await;

    let edit = edit.split_once(' ').unwrap().0;
    irc.ask(&format!("PRIVMSG RoomServ :react {channel} {edit} tada"), "reacted 🎉 to ada").await;
    irc.ask("PRIVMSG RoomServ :search --mentions", "I do  [🎉 1]").await;
    irc.ask("PRIVMSG RoomServ :me", "Garden  (1 unread, 1 for you)").await;
    irc.ask(&format!("PRIVMSG RoomServ :mark-read {channel}"), ":Done.").await;
    assert_eq!(bob.me().await["rooms"][0]["unread"], 0);

    ada.endpoint().send_file(&room, "plan.txt", b"rows", "", drop).await.unwrap();
    irc.after(&format!(":(file: plan.txt, 4 B, at /#message={room}.")).await;
}

fn tag<'a>(line: &'a str, name: &str) -> &'a str {
    line.split([' ', ';', '@']).find_map(|it| it.strip_prefix(name)?.strip_prefix('=')).unwrap()
}

#[tokio::test]
async fn names_topic_kicks_and_bans_reach_irc_clients_on_other_nodes_and_need_the_role() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let cy = Person::new(&ada.node, "cy").await;
    let link = text(&ada.call("link", json!({ "room": room })).await["link"]);
    eventually(["ada", "bob"], async || ada.names(&room).await).await;
    let (channel, far) = (format!("&garden-{}", &room[..8]), bob.id().await);
    let nick = format!("bob|{}", &far[..8]);
    let (mut owner, mut member) =
        (Irc::log_in(&ada, "batch").await, Irc::log_in(&bob, "batch").await);
    let names = owner.after(&format!(" 353 ada = {channel} :")).await;
    assert!([format!("@ada {nick}"), format!("{nick} @ada")].contains(&names), "{names}");
    let mut third = Irc::log_in(&cy, "batch").await;
    third.ask(&format!("JOIN &{link}"), " 366 ").await;
    assert!(owner.after(":cy!cy@").await.ends_with(&format!("JOIN {channel}")));

    let top = format!("ada|{}", &ada.id().await[..8]);
    for (verb, rest) in [("TOPIC", ":mine"), ("KICK", &*top), ("MODE", "+o bob")] {
        member.ask(&format!("{verb} {channel} {rest}"), " 482 ").await;
    }
    owner.ask(&format!("KICK {channel} nobody"), " 401 ").await;
    owner.ask(&format!("KICK {channel} admin"), " 441 ").await;
    owner.ask(&format!("MODE {channel} +b *!*@*"), " 401 ").await;
    owner.all(&format!("TOPIC {channel} :Seeds\nMODE {channel} +oo ada {nick}")).await;
    assert_eq!(ada.me().await["rooms"][0]["role"], "owner");
    third.after(&format!("MODE {channel} +o :{nick}")).await;
    member.after(&format!("TOPIC {channel} :Seeds")).await;

    owner.all(&format!("MODE {channel} +b *!account@{}", &far[..32])).await;
    member.after(&format!("KICK {channel} bob :Banned")).await;
    third.after(&format!("KICK {channel} {nick} :Banned")).await;
    assert!(
        third.ask(&format!("MODE {channel} b"), " 367 ").await.ends_with(&format!("{nick}!*@*"))
    );
    member.ask(&format!("JOIN &{link}"), " 474 ").await;
    owner.all(&format!("MODE {channel} -b {nick}!*@*\nKICK {channel} CY")).await;
    third.after(&format!("KICK {channel} cy :Removed")).await;
    assert_eq!(ada.names(&room).await, ["ada"]);
    ada.say(&room, "alone").await;
    owner.after(":alone").await;
    let count = |verb| owner.heard.iter().filter(|it| it.split(' ').nth(1) == Some(verb)).count();
    assert_eq!(["TOPIC", "MODE", "KICK", "PART", "JOIN"].map(count), [1, 3, 2, 0, 2]);
}

#[tokio::test]
async fn private_messages_wait_for_their_request_to_be_accepted_and_then_come_once() {
    let (cluster, _dir) = network(&[]).await;
    let nodes = RELAYS.map(|it| &cluster.nodes()[it]);
    let ada = Person::new(nodes[0], "ada").await;
    let (near, far) = (Person::new(nodes[0], "bob").await, Person::new(nodes[1], "bob").await);
    let mut sender = Irc::log_in(&ada, "echo-message message-tags").await;
    let from_afar = format!("ada|{}", &ada.id().await[..8]);
    for (bob, to, from) in [(&near, "Bob", "ada"), (&far, &*far.id().await, &*from_afar)] {
        let mut irc = Irc::log_in(bob, "draft/message-redaction").await;
        let echo = sender.all(&format!("PRIVMSG {to} :first")).await.pop().unwrap();
        irc.after(&format!(":{from} asks for direct messages")).await;
        assert_eq!(irc.all("").await, [""; 0]);
        irc.ask(&format!("NOTICE {from} :second"), "PRIVMSG bob :first").await;
        sender.after("NOTICE ada :second").await;
        let (id, nick) = (tag(&echo, "msgid"), echo.split(' ').nth(3).unwrap());
        let source = sender.heard.last().unwrap().split([':', '!']).nth(1).unwrap().to_owned();
        sender.all(&format!("PRIVMSG {nick} :third\nREDACT {source} {id}")).await;
        irc.after(&format!("REDACT bob :{id}")).await;
        irc.all(&format!("PRIVMSG {from} :fourth")).await;
        let count = |text| irc.heard.iter().filter(|it| it.trim().ends_with(text)).count();
        assert_eq!([":first", ":second"].map(count), [1, 0]);
        let room = text(&bob.me().await["rooms"][0]["id"]);
        bob.sees(&room, &["/notice second", "third", "fourth"]).await;
        let mut later = Irc::log_in(bob, "sasl").await;
        let advice = later.after("/quote CHATHISTORY ").await;
        assert_eq!(later.history(&advice).await, "secondthirdfourth");
    }
}

#[tokio::test]
async fn a_rooms_history_and_read_mark_are_the_same_in_irc_as_elsewhere() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let mut irc = Irc::log_in(&bob, "message-tags server-time draft/read-marker").await;
    let (channel, mut lines) = (irc.after(" JOIN ").await, Vec::new());
    for digit in 0..6 {
        ada.say(&room, &digit.to_string()).await;
        irc.after(&format!("PRIVMSG {channel} :{digit}")).await;
        lines.extend(irc.heard.pop());
        // A timestamp names a whole millisecond.
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    for (kind, name) in [("msgid", "msgid"), ("timestamp", "time")] {
        let at = |index: usize| format!("{kind}={}", tag(&lines[index], name));
        for (way, rest, expected) in [
            ("LATEST", "* 2".into(), "45"),
            ("LATEST", format!("{} 9", at(2)), "345"),
            ("BEFORE", format!("{} 2", at(3)), "12"),
            ("AFTER", format!("{} 2", at(1)), "23"),
            ("AROUND", format!("{} 3", at(3)), "234"),
            ("BETWEEN", format!("{} {} 2", at(0), at(4)), "12"),
            ("BETWEEN", format!("{} {} 2", at(4), at(0)), "23"),
        ] {
            assert_eq!(irc.history(&format!("{way} {channel} {rest}")).await, expected, "{way}");
        }
    }
    let time = |index: usize| format!("timestamp={}", tag(&lines[index], "time"));
    let targets = format!("TARGETS {} timestamp=2999-01-01T00:00:00.000Z 9", time(0));
    assert_eq!(irc.history(&targets).await, tag(&lines[5], "time"));

    for index in [3, 1] {
        let mark = irc.ask(&format!("MARKREAD {channel} {}", time(index)), " MARKREAD ").await;
        assert_eq!(mark, format!("{channel} :{}", time(3)));
    }
    assert_eq!(bob.me().await["rooms"][0]["unread"], 2);
    bob.call("mark_read", json!({ "room": room })).await;
    assert_eq!(irc.after(&format!("MARKREAD {channel} :")).await, time(5));

    assert_eq!(irc.ask("JOIN #a", "MARKREAD #a :").await, "*");
    irc.all(&format!("MARKREAD #a {}\nMARKREAD #a {}\nPART #a", time(3), time(1))).await;
    assert_eq!(irc.ask("JOIN #a", "MARKREAD #a :").await, time(3));
}

#[tokio::test]
async fn a_private_message_goes_to_the_new_user_of_a_name_and_not_to_the_revoked_one() {
    let (cluster, _dir) = network(&[]).await;
    let node = &cluster.nodes()[RELAYS[0]];
    let (ada, _) = (Person::new(node, "ada").await, Person::new(node, "bob").await);
    let mut irc = Irc::log_in(&ada, "echo-message").await;
    irc.all("PRIVMSG bob :old").await;
    node.endpoint().revoke_user("bob").await.unwrap();
    assert!(irc.all("PRIVMSG bob :nobody").await.concat().contains(" 401 "), "{:?}", irc.heard);
    let bob = Person::new(node, "bob").await;
    irc.all("PRIVMSG bob :new\nPRIVMSG bob :newer").await;
    let room = text(&bob.call("direct", json!({ "who": ada.id().await })).await["room"]);
    bob.sees(&room, &["new", "newer"]).await;
    assert_eq!(irc.history("LATEST bob * 9").await, "newnewer");
}

#[tokio::test]
async fn history_goes_on_from_a_message_that_has_been_deleted() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, _, room) = pair(&cluster, "public").await;
    ada.say(&room, "before").await;
    let id = ada.say(&room, "spam").await;
    ada.say(&room, "after").await;
    ada.call("delete", json!({ "room": room, "message": id })).await;
    eventually(["ada", "bob"], async || ada.names(&room).await).await;
    let mut irc = Irc::log_in(&ada, "sasl").await;
    let channel = irc.after(" JOIN ").await;
    irc.all("").await;
    for (way, expected) in [("AFTER", "after"), ("BEFORE", "before"), ("AROUND", "beforeafter")] {
        assert_eq!(irc.history(&format!("{way} {channel} msgid={id} 9")).await, expected);
    }
}

#[tokio::test]
async fn a_renamed_room_answers_to_its_old_channel() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, _, room) = pair(&cluster, "public").await;
    ada.say(&room, "seeds").await;
    ada.call("describe", json!({ "room": room, "name": "Orchard" })).await;
    eventually(["ada", "bob"], async || ada.names(&room).await).await;
    let mut irc = Irc::log_in(&ada, "sasl").await;
    irc.after(" 366 ").await;
    assert_eq!(irc.history(&format!("LATEST &garden-{} * 9", &room[..8])).await, "seeds");
}

#[tokio::test]
async fn a_list_of_nicks_or_of_rooms_is_refused_and_not_half_obeyed() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    eventually(["ada", "bob"], async || ada.names(&room).await).await;
    let mut irc = Irc::log_in(&ada, "sasl").await;
    let channel = irc.after(" JOIN ").await;
    irc.all("").await;
    for line in [
        format!("KICK {channel} cy,bob|{}", &bob.id().await[..8]),
        format!("NAMES {channel},#a"),
        format!("PART #a,{channel}"),
        "JOIN #a,&other-1f2e3d4c".into(),
    ] {
        let answer = irc.all(&line).await.concat();
        assert!(answer.contains(" 407 "), "{line}: {answer}");
    }
    assert_eq!(ada.names(&room).await, ["ada", "bob"]);
    assert_eq!(irc.all(&format!("JOIN #a,{channel}")).await, [""; 0]);
}

#[tokio::test]
async fn a_node_that_is_cut_off_does_not_deny_a_member_or_a_ban_that_it_has_yet_to_read() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let link = ada.call("link", json!({ "room": room })).await;
    cluster.manifest().partition(&[RELAYS[0]]).unwrap();
    eventually(true, async || ada.me().await["rooms"][0]["held_up"].is_string()).await;
    let cy = Person::new(&bob.node, "cy").await;
    cy.call("join", link).await;
    let (channel, nick) =
        (format!("&garden-{}", &room[..8]), format!("cy|{}", &cy.id().await[..8]));
    let is_refused = async |line: String| {
        let answer = Irc::log_in(&ada, "standard-replies").await.all(&line).await.concat();
        assert!(answer.contains(" UNAVAILABLE "), "{line}: {answer}");
    };
    tokio::join!(
        is_refused(format!("KICK {channel} {nick}")),
        is_refused(format!("MODE {channel} -b {nick}"))
    );
}

#[tokio::test]
async fn one_who_logs_in_while_a_lost_timeline_is_read_again_is_not_sent_what_they_have_read() {
    let (mut cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    ada.say(&room, "old").await;
    bob.sees(&room, &["old"]).await;
    bob.call("mark_read", json!({ "room": room })).await;
    // An import saves the mark at once.
    let moved = Person::new(&ada.node, "bob").await;
    moved.import_copy(bob.call("export", json!({})).await).await;
    cluster.kill(RELAYS[0]);
    std::fs::remove_file(ada.node.data.join("rooms.db")).unwrap();
    cluster.manifest().partition(&[RELAYS[0]]).unwrap();
    cluster.restart(RELAYS[0]).unwrap();
    confirm(&ada.node).await;
    moved.me().await;
    let mut irc = Irc::log_in(&moved, "sasl").await;
    irc.after(" JOIN ").await;
    bob.say(&room, "new").await;
    cluster.manifest().heal().unwrap();
    let first = irc.after(" PRIVMSG ").await;
    assert!(first.ends_with(":new"), "{first}");
}

#[tokio::test]
async fn no_later_message_overtakes_an_echo() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, _, room) = pair(&cluster, "public").await;
    let talk = async || {
        let mut irc = Irc::log_in(&ada, "echo-message message-tags").await;
        let lines = irc.all(&format!("PRIVMSG &garden-{} :hi\n", &room[..8]).repeat(40)).await;
        let posts = lines.iter().filter(|it| it.contains(" PRIVMSG "));
        posts.map(|it| tag(it, "msgid").to_owned()).collect::<Vec<_>>()
    };
    let all = <[_; 4]>::from(tokio::join!(talk(), talk(), talk(), talk()));
    let order = ada.all_ids(&room).await;
    for heard in all {
        let places: Vec<_> =
            heard.iter().map(|id| order.iter().position(|it| it == id).unwrap()).collect();
        assert!(places.len() >= 40 && places.is_sorted_by(|a, b| a + 1 == *b), "{places:?}");
    }
}

#[tokio::test]
async fn one_who_logs_in_while_a_room_is_first_read_is_told_of_its_history_and_not_sent_it() {
    let (cluster, _dir) = network(&[]).await;
    let ada = Person::new(&cluster.nodes()[RELAYS[0]], "ada").await;
    let room = text(&ada.call("create", json!({ "name": "Garden" })).await["room"]);
    let old = ada.say(&room, "old").await;
    ada.call("react", json!({ "room": room, "message": old, "emoji": "+1" })).await;
    ada.call("edit", json!({ "room": room, "message": old, "text": "older" })).await;
    let moved = Person::new(&cluster.nodes()[RELAYS[1]], "ada").await;
    moved.me().await;
    cluster.manifest().partition(&[RELAYS[1]]).unwrap();
    let client = client::Client::connect(moved.endpoint()).await.unwrap();
    let probe = async || timeout(Duration::from_secs(2), client.publish("probe", "x")).await;
    while matches!(probe().await, Ok(Ok(_))) {}
    let export = ada.call("export", json!({})).await["account"].take();
    moved.set_alone("import", json!({ "account": export, "keep": true })).await;
    let mut irc = Irc::log_in(&moved, "sasl").await;
    let channel = irc.after(" JOIN ").await;
    ada.say(&room, "new").await;
    cluster.manifest().heal().unwrap();
    assert_eq!(irc.after(" PRIVMSG ").await, format!("{channel} :new"));
    ada.say(&room, "newer").await;
    assert_eq!(irc.after(" PRIVMSG ").await, format!("{channel} :newer"));
    let advice =
        irc.heard.iter().find_map(|it| it.split_once("them: /quote CHATHISTORY ")).unwrap();
    let advice = advice.1.trim().to_owned();
    assert!(irc.history(&advice).await.contains("oldernewnewer"), "{:?}", irc.heard);
}

#[tokio::test]
async fn times_do_not_go_back_for_a_message_that_is_shown_again() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let who = bob.id().await;
    ada.call("set_role", json!({ "room": room, "who": who, "role": "moderator" })).await;
    let mut irc = Irc::log_in(&ada, "server-time").await;
    irc.after(" JOIN ").await;
    bob.call("delete", json!({ "room": room, "message": ada.say(&room, "first").await })).await;
    irc.after("Messages deleted here").await;
    ada.say(&room, "second").await;
    ada.call("remove", json!({ "room": room, "who": who, "undo": true })).await;
    ada.say(&room, "third").await;
    irc.after(":third").await;
    let posts = irc.heard.iter().filter(|it| it.contains(" PRIVMSG "));
    assert!(posts.map(|it| tag(it, "time")).is_sorted(), "{:#?}", irc.heard);
    assert!(irc.heard.concat().contains("/quote CHATHISTORY LATEST &garden"));
}

#[tokio::test]
async fn messages_through_a_node_that_is_cut_off_do_not_each_wait_for_their_own_refusal() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, _, _) = pair(&cluster, "private").await;
    let mut irc = Irc::log_in(&ada, "echo-message").await;
    let line = format!("PRIVMSG {} :hi\n", irc.after(" JOIN ").await);
    cluster.manifest().partition(&[RELAYS[0]]).unwrap();
    let is_held_up = async || ada.me().await["rooms"][0]["held_up"].is_string();
    eventually(true, is_held_up).await;
    let answers = timeout(2 * mesh::DEADLINE, irc.all(&line.repeat(20))).await;
    let answers = answers.expect("they wait one behind another");
    assert_eq!(answers.iter().filter(|it| it.contains("FAIL PRIVMSG UNAVAILABLE")).count(), 20);
    cluster.manifest().heal().unwrap();
    eventually(false, is_held_up).await;
    assert!(irc.all(&line).await.iter().any(|it| it.ends_with(":hi")), "{:?}", irc.heard);
}

#[tokio::test]
async fn a_device_with_its_own_token_is_not_taken_to_have_what_another_was_shown_in_a_channel() {
    let (cluster, _dir) = network(&[]).await;
    let ada = Person::new(&cluster.nodes()[RELAYS[0]], "ada").await;
    let phone = ada.device(json!({ "name": "phone" })).await;
    let mut first = Irc::log_in(&ada, "echo-message message-tags").await;
    let echo = first.all("JOIN #a\nPRIVMSG #a :one\nPRIVMSG #a :two").await.pop().unwrap();
    let query = format!("JOIN #a\nCHATHISTORY AFTER #a msgid={} 9", tag(&echo, "msgid"));
    for (device, is_warned) in [(ada, false), (phone, true)] {
        let said = Irc::log_in(&device, "sasl").await.all(&query).await.concat();
        assert_eq!(said.contains(" LATE_MESSAGES "), is_warned, "{said}");
    }
}

#[tokio::test]
async fn one_who_has_fetched_the_history_is_told_again_when_more_old_messages_come() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let cy = Person::new(&bob.node, "cy").await;
    cy.call("join", ada.call("link", json!({ "room": room })).await).await;
    for (person, words) in [(&bob, "first"), (&cy, "second")] {
        let (who, message) = (person.id().await, ada.say(&room, words).await);
        ada.call("set_role", json!({ "room": room, "who": who, "role": "moderator" })).await;
        person.call("delete", json!({ "room": room, "message": message })).await;
    }
    ada.sees(&room, &[]).await;
    let mut irc = Irc::log_in(&ada, "sasl").await;
    irc.after(" JOIN ").await;
    ada.say(&room, "third").await;
    for (person, words) in [(bob, "first"), (cy, "second")] {
        ada.call("remove", json!({ "room": room, "who": person.id().await, "undo": true })).await;
        let advice = irc.after("them: /quote CHATHISTORY ").await;
        assert!(irc.history(&advice).await.contains(words));
    }
}

#[tokio::test]
async fn one_who_rejoins_is_told_of_the_messages_from_their_absence_and_not_sent_them() {
    for (kind, leaves) in
        [("private", true), ("private", false), ("public", true), ("public", false)]
    {
        let (cluster, _dir) = network(&[]).await;
        let (ada, bob, room) = pair(&cluster, kind).await;
        let mut irc = Irc::log_in(&bob, "sasl").await;
        let channel = irc.after(" JOIN ").await;
        match leaves {
            true => bob.call("leave", json!({ "room": room })).await,
            false => ada.call("remove", json!({ "room": room, "who": bob.id().await })).await,
        };
        while !irc.heard.iter().any(|it| it.contains(" PART ") || it.contains(" KICK ")) {
            irc.after(&channel).await;
        }
        ada.say(&room, "absent").await;
        bob.call("join", ada.call("link", json!({ "room": room })).await).await;
        irc.after(" JOIN ").await;
        ada.say(&room, "back").await;
        assert_eq!(irc.after(" PRIVMSG ").await, format!("{channel} :back"), "{kind} {leaves}");
        let advice = irc.heard.iter().find_map(|it| it.split_once("them: /quote CHATHISTORY "));
        let advice = advice.unwrap_or_else(|| panic!("{:#?}", irc.heard)).1.trim().to_owned();
        assert!(irc.history(&advice).await.contains("absentback"), "{:#?}", irc.heard);
    }
}

/// The node is still reading the topic of the room's new key when the join ends.
#[tokio::test]
async fn one_who_was_removed_for_2000_messages_is_sent_none_of_them_on_rejoining() {
    let (cluster, _dir) = network(&["impairment.rtt=10ms"]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    let mut irc = Irc::log_in(&bob, "sasl").await;
    let channel = irc.after(" JOIN ").await;
    ada.call("remove", json!({ "room": room, "who": bob.id().await })).await;
    irc.after(" KICK ").await;
    for batch in 0..20 {
        let texts: Vec<_> = (0..100).map(|number| format!("absent {batch} {number}")).collect();
        futures_util::future::join_all(texts.iter().map(|it| ada.say(&room, it))).await;
    }
    bob.call("join", ada.call("link", json!({ "room": room })).await).await;
    ada.say(&room, "back").await;
    assert_eq!(irc.after(" PRIVMSG ").await, format!("{channel} :back"), "an old one came live");
}

#[tokio::test]
async fn leaving_a_private_room_shows_as_a_part_and_not_as_a_kick() {
    let (cluster, _dir) = network(&["impairment.rtt=100ms"]).await;
    let (_, bob, room) = pair(&cluster, "private").await;
    let mut irc = Irc::log_in(&bob, "sasl").await;
    let channel = irc.after(" JOIN ").await;
    irc.after(" 366 ").await;
    bob.call("leave", json!({ "room": room })).await;
    irc.after(&channel).await;
    assert!(irc.heard.last().unwrap().contains(" PART "), "{:#?}", irc.heard);
}

/// The ids of the lines with `part` that no `REDACT` has named.
fn standing_lines<'a>(irc: &'a Irc, part: &str) -> Vec<&'a str> {
    let is_named = |id: &str| {
        irc.heard.iter().any(|it| it.contains(" REDACT ") && it.trim().ends_with(&format!(":{id}")))
    };
    let lines = irc.heard.iter().filter(|it| it.contains(part));
    lines.map(|it| tag(it, "msgid")).filter(|id| !is_named(id)).collect()
}

#[tokio::test]
async fn a_deletion_takes_each_line_with_its_text_though_an_earlier_connection_was_shown_those() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let caps = "message-tags draft/message-redaction";
    let mut irc = Irc::log_in(&ada, caps).await;
    let channel = irc.after(" JOIN ").await;
    let message = bob.say(&room, "secret 1\nsecret 2").await;
    irc.after("secret 2").await;
    for text in ["secret 3\nsecret 4\nsecret.".into(), "secret ".repeat(200) + "secret."] {
        bob.call("edit", json!({ "room": room, "message": message, "text": text })).await;
        irc.after("secret.").await;
    }
    ada.call("react", json!({ "room": room, "message": message, "emoji": "+1" })).await;
    irc.after("reacted").await;
    irc.history(&format!("LATEST {channel} * 9")).await;

    let mut next = Irc::log_in(&ada, caps).await;
    next.after(" JOIN ").await;
    ada.call("purge", json!({ "room": room, "who": bob.id().await })).await;
    next.after(" REDACT ").await;
    next.all("").await;
    irc.heard.extend(next.heard);
    assert_eq!(standing_lines(&irc, "secret"), [""; 0]);
}

#[tokio::test]
async fn the_line_of_a_reaction_or_an_edit_stands_at_the_end_and_not_for_its_message() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, _, room) = pair(&cluster, "public").await;
    eventually(["ada", "bob"], async || ada.names(&room).await).await;
    let [message, ..] =
        [ada.say(&room, "0").await, ada.say(&room, "1").await, ada.say(&room, "2").await];
    let mut irc = Irc::log_in(&ada, "message-tags server-time standard-replies").await;
    let channel = irc.after(" JOIN ").await;
    ada.call("react", json!({ "room": room, "message": message, "emoji": "+1" })).await;
    irc.after("reacted").await;
    let reaction = irc.heard.pop().unwrap();
    ada.call("edit", json!({ "room": room, "message": message, "text": "0" })).await;
    irc.after("(edited)").await;
    let edit = irc.heard.pop().unwrap();
    ada.say(&room, "3").await;
    irc.after(" :3").await;

    let id = tag(&reaction, "msgid");
    let answer = irc.all(&format!("REDACT {channel} {id}")).await.concat();
    assert!(answer.contains(" REDACT_FORBIDDEN "), "{answer}");
    irc.ask(&format!("PRIVMSG RoomServ :delete {channel} {id}"), "Refused").await;
    for line in [reaction, edit] {
        let [id, time] = ["msgid", "time"].map(|it| tag(&line, it));
        for place in [format!("msgid={id}"), format!("timestamp={time}")] {
            assert_eq!(irc.history(&format!("BEFORE {channel} {place} 9")).await, "(edited) 012");
        }
        assert_eq!(irc.history(&format!("AFTER {channel} msgid={id} 9")).await, "3");
    }
}

#[tokio::test]
async fn the_service_stores_a_text_whole_or_refuses_it() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, _, room) = pair(&cluster, "public").await;
    let mut irc = Irc::log_in(&ada, "sasl").await;
    for words in ["issue #5 is fixed", "#5", r"C:\new", "'it's Bob's'"] {
        irc.all(&format!("PRIVMSG RoomServ :send {room} {words}")).await;
    }
    ada.sees(&room, &["#5", r"C:\new", "it's Bob's"]).await;
}

#[tokio::test]
async fn a_channels_read_mark_outlasts_a_crash_once_it_is_confirmed() {
    let (mut cluster, _dir) = network(&[]).await;
    let ada = Person::new(&cluster.nodes()[RELAYS[0]], "ada").await;
    let mark = "timestamp=2020-01-01T00:00:00.000Z";
    Irc::log_in(&ada, "sasl").await.ask(&format!("JOIN #a\nMARKREAD #a {mark}"), mark).await;
    cluster.kill(RELAYS[0]);
    cluster.restart(RELAYS[0]).unwrap();
    ada.me().await;
    assert_eq!(Irc::log_in(&ada, "sasl").await.ask("MARKREAD #a", "MARKREAD #a :").await, mark);
}

#[tokio::test]
async fn a_token_for_some_rooms_neither_reads_nor_moves_a_topics_read_mark() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, _, room) = pair(&cluster, "public").await;
    let bot = ada.device(json!({ "name": "bot", "rooms": [room] })).await;
    let caps = "standard-replies draft/read-marker";
    let (mut own, mut bot) = (Irc::log_in(&ada, caps).await, Irc::log_in(&bot, caps).await);
    let [old, new] = [2020, 2021].map(|year| format!("timestamp={year}-01-01T00:00:00.000Z"));
    own.ask("JOIN #general", " 366 ada #general").await;
    assert_eq!(own.ask(&format!("MARKREAD #general {old}"), "MARKREAD #general :").await, old);
    for time in ["", &new] {
        let said = bot.all(&format!("MARKREAD #general {time}")).await.concat();
        assert!(said.contains("FAIL MARKREAD FORBIDDEN") && !said.contains(&old), "{said}");
    }
    assert_eq!(own.ask("MARKREAD #general", "MARKREAD #general :").await, old);
}

#[tokio::test]
async fn a_refused_message_that_two_stores_hold_comes_as_a_notice_and_not_as_an_echo() {
    let (mut cluster, _dir) = network(&[]).await;
    let (ada, _, _) = pair(&cluster, "public").await;
    let mut irc = Irc::log_in(&ada, "echo-message").await;
    let channel = irc.after(" JOIN ").await;
    irc.ask(&format!("PRIVMSG {channel} :calm"), ":calm").await;
    cluster.kill(0);
    irc.ask(&format!("PRIVMSG {channel} :on two"), "FAIL PRIVMSG").await;
    let next = irc.after(&format!("{channel} :")).await;
    assert!(next.contains("was refused, but others may see it"), "{:#?}", irc.heard);
}

#[tokio::test]
async fn rooms_that_cannot_be_loaded_are_not_denied_and_what_came_meanwhile_is_told_of() {
    let (mut cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let channel = format!("&garden-{}", &room[..8]);
    bob.say(&room, "unread").await;
    ada.sees(&room, &["unread"]).await;
    cluster.kill(RELAYS[0]);
    let (file, aside) = (ada.node.data.join("rooms.db"), ada.node.data.join("aside"));
    std::fs::rename(&file, &aside).unwrap();
    std::os::unix::fs::symlink("nowhere/rooms.db", &file).unwrap();
    cluster.restart(RELAYS[0]).unwrap();
    eventually(true, async || client::Client::connect(ada.endpoint()).await.is_ok()).await;
    let mut irc = Irc::log_in(&ada, "echo-message").await;
    for command in
        [format!("CHATHISTORY LATEST {channel} * 9"), format!("NAMES {channel}"), TARGETS.into()]
    {
        let answer = irc.all(&command).await.pop().unwrap_or_default();
        assert!(answer.contains("cannot serve rooms now"), "{command}: {answer}");
    }
    for command in ["LIST", "INVITE"] {
        let answer = irc.all(command).await.concat();
        assert!(answer.contains(&format!(" 263 ada {command} ")), "{answer}");
    }
    assert!(!irc.all("LIST #lobby").await.concat().contains(" 263 "));
    std::fs::rename(&aside, &file).unwrap();
    let advice = irc.after("them: /quote CHATHISTORY ").await;
    assert!(advice.contains(&channel));
}

const TARGETS: &str =
    "CHATHISTORY TARGETS timestamp=2000-01-01T00:00:00.000Z timestamp=2100-01-01T00:00:00.000Z 9";

#[tokio::test]
async fn lists_that_are_asked_for_with_the_login_have_the_rooms() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, _, room) = pair(&cluster, "public").await;
    ada.say(&room, "hello").await;
    for (command, part) in [(TARGETS, "TARGETS &garden"), ("LIST", " 322 ada &garden")] {
        let stream = BufReader::new(TcpStream::connect(ada.node.irc).await.unwrap());
        let lines = format!("PASS {}\nNICK x\nUSER x 0 * :x\n{command}", ada.token);
        let said = Irc { stream, heard: Vec::new() }.all(&lines).await;
        assert!(said.concat().contains(part), "{said:#?}");
    }
}

/// Ada and Bob in a direct room, each on a relay.
async fn talk(cluster: &lab::cluster::Cluster) -> (Person, Person, String) {
    let (ada, bob, _) = pair(cluster, "public").await;
    let room = text(&ada.call("direct", json!({ "who": bob.id().await })).await["room"]);
    // A request that came after Bob had opened the room would stay unanswered.
    eventually(1, async || each(&bob.me().await["invitations"], "id").len()).await;
    bob.call("direct", json!({ "who": ada.id().await })).await;
    (ada, bob, room)
}

#[tokio::test]
async fn a_direct_room_that_is_opened_again_brings_no_old_line() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = talk(&cluster).await;
    let mut early = Irc::log_in(&bob, "sasl").await;
    early.after(" JOIN ").await;
    ada.say(&room, "old").await;
    early.after(":old").await;
    bob.call("leave", json!({ "room": room })).await;
    while !early.all(TARGETS).await.is_empty() {}
    let mut late = Irc::log_in(&bob, "sasl").await;
    late.after(" JOIN ").await;
    bob.call("direct", json!({ "who": ada.id().await })).await;
    ada.say(&room, "new").await;
    for irc in [&mut early, &mut late] {
        assert_eq!(irc.after(" PRIVMSG bob :").await, "new", "{:#?}", irc.heard);
    }
}

#[tokio::test]
async fn a_direct_room_answers_to_the_others_earlier_nick() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = talk(&cluster).await;
    ada.call("rename", json!({ "name": "Lovelace" })).await;
    ada.say(&room, "hello").await;
    eventually(true, async || each(&bob.me().await["rooms"], "name").contains(&"Lovelace".into()))
        .await;
    let mut irc = Irc::log_in(&bob, "sasl").await;
    let said = irc.history(&format!("LATEST ada|{} * 9", &ada.id().await[..8])).await;
    assert!(said.ends_with("hello"), "{said}");
}

#[tokio::test]
async fn a_message_that_is_shown_again_is_no_live_line_though_none_has_come_after_it() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let who = bob.id().await;
    ada.call("set_role", json!({ "room": room, "who": who, "role": "moderator" })).await;
    let mut early = Irc::log_in(&ada, "sasl").await;
    early.after(" JOIN ").await;
    let message = ada.say(&room, "old").await;
    early.after(":old").await;
    bob.call("delete", json!({ "room": room, "message": message })).await;
    ada.sees(&room, &[]).await;
    let mut late = Irc::log_in(&ada, "sasl").await;
    late.after(" JOIN ").await;
    ada.call("remove", json!({ "room": room, "who": who, "undo": true })).await;
    ada.say(&room, "new").await;
    for irc in [&mut early, &mut late] {
        assert!(irc.after(" PRIVMSG ").await.ends_with(":new"), "{:#?}", irc.heard);
        assert!(irc.heard.concat().contains("/quote CHATHISTORY LATEST &garden"));
    }
}

#[tokio::test]
async fn an_echo_goes_ahead_of_a_long_backlog_only_after_a_notice() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, _, room) = pair(&cluster, "public").await;
    let mut irc = Irc::log_in(&ada, "echo-message").await;
    let channel = irc.after(" JOIN ").await;
    // The client reads nothing meanwhile, so its node falls behind with it.
    for batch in 0..20 {
        let texts: Vec<_> =
            (0..10).map(|it| format!("{batch} {it} {}", "x".repeat(15_000))).collect();
        futures_util::future::join_all(texts.iter().map(|it| ada.say(&room, it))).await;
    }
    ada.say(&room, "last").await;
    irc.ask(&format!("PRIVMSG {channel} :own"), ":own").await;
    if !irc.heard.iter().any(|it| it.contains(":last")) {
        assert!(irc.heard.iter().any(|it| it.contains("are held up")), "it overtook in silence");
        irc.after("live again").await;
    }
}

#[tokio::test]
async fn what_a_users_connections_keep_of_rooms_is_limited() {
    let (cluster, _dir) = network(&["api.max_buffers=16KiB"]).await;
    let (ada, _, _) = pair(&cluster, "public").await;
    let mut open = Vec::new();
    let mut last = loop {
        let mut irc = Irc::log_in(&ada, "sasl").await;
        if irc.all("LIST").await.concat().contains("follow too many rooms") {
            break irc;
        }
        open.push(irc);
        assert!(open.len() < 20, "they count for nothing");
    };
    open.clear();
    last.after(" JOIN ").await;
}

#[tokio::test]
#[should_panic(expected = "they count in no pool")]
async fn what_all_users_connections_keep_of_rooms_counts_in_the_nodes_buffers() {
    let (cluster, _dir) = network(&["api.max_buffers=16KiB"]).await;
    let mut open = Vec::new();
    for number in 0..40 {
        let person = Person::new(&cluster.nodes()[0], &format!("cy{number}")).await;
        person.call("create", json!({ "name": "Shed", "description": "x".repeat(500) })).await;
        let mut irc = Irc::log_in(&person, "sasl").await;
        if !irc.all("LIST").await.concat().contains(" 322 ") {
            return;
        }
        open.push(irc);
    }
    panic!("they count in no pool");
}

#[tokio::test]
async fn one_who_joins_by_a_link_is_told_of_the_history() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, _, room) = pair(&cluster, "public").await;
    ada.say(&room, "earlier").await;
    let link = text(&ada.call("link", json!({ "room": room })).await["link"]);
    let mut irc = Irc::log_in(&Person::new(&ada.node, "cy").await, "sasl").await;
    let advice = irc.ask(&format!("JOIN &{link}"), "them: /quote CHATHISTORY ").await;
    assert!(irc.history(&advice).await.ends_with("earlier"));
}
