//! `ledgerpost room`.

use std::process::Stdio;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;

use crate::receiver::{LOOPBACK, Receiver};
use crate::support::*;

fn command(person: &Person, words: &[&str]) -> Command {
    let mut command = Command::new(BINARY);
    command
        .arg("room")
        .args(words)
        .args(["--api", &person.node.api])
        .env("LEDGERPOST_TOKEN", &person.token);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
    command
}

pub async fn run(person: &Person, words: &[&str]) -> String {
    let output = command(person, words).output().await.unwrap();
    assert!(output.status.success(), "{words:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().into()
}

#[tokio::test]
async fn a_sign_up_whose_answer_is_lost_still_gives_its_token() {
    let (cluster, _dir) = network(&[]).await;
    let admin = Person::admin(&cluster.nodes()[RELAYS[0]]);
    let code = run(&admin, &["sign-up-link"]).await;
    let (line, mut guest) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), admin.clone());
    guest.node.api = format!("http://{}", line.local_addr().unwrap());
    let api = admin.node.api.trim_start_matches("http://").to_owned();
    tokio::spawn(async move {
        for number in 0.. {
            let (mut near, _) = line.accept().await.unwrap();
            let mut far = TcpStream::connect(&api).await.unwrap();
            if number > 0 {
                _ = tokio::io::copy_bidirectional(&mut near, &mut far).await;
                continue;
            }
            let (mut answer, mut request) = far.split();
            tokio::select! {
                _ = tokio::io::copy(&mut near, &mut request) => {}
                _ = answer.read_u8() => {}
            }
        }
    });
    let token = run(&guest, &["sign-up", &code, "Grace"]).await;
    assert_eq!(Person { token, ..admin }.me().await["name"], "Grace");
}

#[tokio::test]
async fn the_command_line_signs_up_chats_follows_and_moves_an_account() {
    let (cluster, dir) = network(&[]).await;
    let admin = Person::admin(&cluster.nodes()[RELAYS[0]]);
    let (guest, code) =
        (Person { token: String::new(), ..admin.clone() }, run(&admin, &["sign-up-link"]).await);
    let ada = Person { token: run(&guest, &["sign-up", &code, "Ada"]).await, ..guest };
    let bob = Person::new(&cluster.nodes()[RELAYS[1]], "bob").await;
    let room = run(&ada, &["create", "Garden"]).await;
    assert_eq!(run(&bob, &["join", &run(&ada, &["link", &room[..8]]).await]).await, room);

    let mut tail = command(&bob, &["tail"]).spawn().unwrap();
    let mut notes = BufReader::new(tail.stderr.take().unwrap()).lines();
    assert_eq!(notes.next_line().await.unwrap().unwrap(), "Live.");
    let mut lines = BufReader::new(tail.stdout.take().unwrap()).lines();
    let mut next =
        async || tokio::time::timeout(PATIENCE, lines.next_line()).await.unwrap().unwrap().unwrap();
    let id = run(&ada, &["send", &room, "clear\x1b[2J"]).await;
    assert!(next().await.ends_with(r"clear\u{1b}[2J"));
    run(&ada, &["edit", &room, &id[..8], "plant beans"]).await;
    assert!(next().await.ends_with("(edited) plant beans"));
    run(&bob, &["react", &room, &id, "seedling"]).await;
    assert!(next().await.ends_with(&format!("reacted 🌱 to {id}")));
    for words in [
        &["search", "bean"][..],
        &["messages", &room, "--unread"],
        &["messages", &format!("{room}.{id}")],
    ] {
        assert!(run(&bob, words).await.ends_with("plant beans  [🌱 1]"), "{words:?}");
    }
    run(&ada, &["delete", &room, &id]).await;
    assert!(next().await.ends_with(&format!("deleted {id}")));

    let [sent, saved] = ["beans.bin", "saved"].map(|it| dir.path().join(it).display().to_string());
    std::fs::write(&sent, [7; 150_000]).unwrap();
    let id = run(&ada, &["upload", &room, &sent, "the plan"]).await;
    let note = format!("(file: beans.bin, 150.0 kB, at /#message={room}.{id}) the plan");
    assert!(next().await.ends_with(&note));
    run(&bob, &["download", &room, &id[..8], &saved]).await;
    assert!(std::fs::read(saved).unwrap() == [7; 150_000]);

    let moved = Person::new(&cluster.nodes()[0], "ada").await;
    let mut import = command(&moved, &["import", "-"]).spawn().unwrap();
    import.stdin.take().unwrap().write_all(run(&ada, &["export"]).await.as_bytes()).await.unwrap();
    assert!(import.wait().await.unwrap().success());
    run(&moved, &["remove", &room, &bob.id().await, "--ban"]).await;
    assert!(run(&moved, &["members", &room]).await.contains("banned     bob"));
}

#[tokio::test]
async fn a_code_and_an_export_work_as_people_copy_and_save_them() {
    let (cluster, _dir) = network(&[]).await;
    let admin = Person::admin(&cluster.nodes()[RELAYS[0]]);
    let code = run(&admin, &["sign-up-link"]).await + " ";
    let ada = Person { token: run(&admin, &["sign-up", &code, "Ada"]).await, ..admin };
    let (id, export) = (ada.id().await, run(&ada, &["export"]).await);
    let saved = format!("\u{feff}{}\r\n{}\r\n", &export[..40], &export[40..]);
    let wide: Vec<_> = saved.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for (node, bytes) in [saved.as_bytes(), &wide].into_iter().enumerate() {
        let moved = Person::new(&cluster.nodes()[node], "ada").await;
        let mut import = command(&moved, &["import", "-"]).spawn().unwrap();
        import.stdin.take().unwrap().write_all(bytes).await.unwrap();
        assert!(import.wait().await.unwrap().success());
        assert_eq!(moved.id().await, id);
    }
}

#[tokio::test]
async fn a_download_retries_its_first_call() {
    let (cluster, _dir) = network(&[]).await;
    let node = cluster.nodes()[RELAYS[0]].clone();
    let user = client::User { name: "ada".into(), rate: Some(1), burst: Some(1) };
    let ada = Person { token: node.endpoint().create_user(&user).await.unwrap(), node };
    let room = text(&ada.call("create", serde_json::json!({ "name": "Garden" })).await["room"]);
    // This uses up the second's one call.
    let sent = ada.endpoint().send_file(&room, "plan.txt", b"rows", "", drop).await.unwrap();
    assert_eq!(run(&ada, &["download", &room, &text(&sent["id"]), "-"]).await, "rows");
}

#[tokio::test]
async fn the_command_line_sets_a_level_and_adds_lists_and_removes_a_webhook() {
    let (cluster, _dir) = network(&[LOOPBACK]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let mut hook = Receiver::start().await;
    hook.key = run(&bob, &["add-webhook", &hook.url]).await;
    run(&bob, &["notify", &room[..8], "all"]).await;
    assert!(run(&bob, &["me"]).await.ends_with("Garden  (notify: all)"));
    ada.say(&room, "hello").await;
    hook.gets(&["hello"]).await;
    let line = run(&bob, &["subscriptions"]).await;
    assert!(line.ends_with(&format!("webhook  {}", hook.url)), "{line}");
    run(&bob, &["remove-subscription", &line[..8]]).await;
    assert_eq!(run(&bob, &["subscriptions"]).await, "");
}
