//! Rooms from an IRC client.

use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::support::*;

struct Irc {
    stream: BufReader<TcpStream>,
    heard: Vec<String>,
}

impl Irc {
    async fn log_in(person: &Person, caps: &str) -> Self {
        let stream = BufReader::new(TcpStream::connect(person.node.irc).await.unwrap());
        let mut irc = Self { stream, heard: Vec::new() };
        irc.ask(
            &format!("CAP REQ :{caps}\nPASS {}\nNICK x\nUSER x 0 * :x\nCAP END", person.token),
            " 376 ",
        )
        .await;
        irc
    }

    async fn ask(&mut self, lines: &str, part: &str) -> String {
        self.stream.write_all(format!("{lines}\r\n").as_bytes()).await.unwrap();
        self.after(part).await
    }

    /// What follows `part` in the next line that has it.
    async fn after(&mut self, part: &str) -> String {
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

    modern.ask(&format!("REDACT {channel} {id}"), "FAIL REDACT FORBIDDEN").await;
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
    ada.ask(&format!("PRIVMSG RoomServ :invite {channel} {}", &account[..64]), ":Done.").await;
    let advice = bob.after("/msg RoomServ ").await;
    assert_eq!(bob.ask(&format!("PRIVMSG RoomServ :{advice}"), " JOIN ").await, channel);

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
    assert!(edit.ends_with(":(edited) (re bob: “who has the key?”) I do"), "{edit}");
    ada.call("react", json!({ "room": room, "message": mine, "emoji": "+1" })).await;
    irc.after("ACTION reacted 👍 to bob: “who has the key?”").await;

    let edit = edit.split_once(' ').unwrap().0;
    irc.ask(&format!("PRIVMSG RoomServ :react {channel} {edit} tada"), "reacted 🎉 to ada").await;
    irc.ask("PRIVMSG RoomServ :search --mentions", "I do  [🎉 1]").await;
    irc.ask("PRIVMSG RoomServ :me", "Garden  (1 unread, 1 for you)").await;
    irc.ask(&format!("PRIVMSG RoomServ :mark-read {channel}"), ":Done.").await;
    assert_eq!(bob.me().await["rooms"][0]["unread"], 0);
}
