//! What IRC clients see of a core's failures.

use base::Refusal;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::fake::{Node, TOKEN};
use crate::support::{Events, eventually, send};

#[tokio::test]
async fn a_channel_outlives_its_streams_with_no_gap_or_repeat() {
    let node = Node::start();
    let say = async |text: &'static str| send(node.post("/v1/topics/a/messages", text)).await;
    let mut stream = TcpStream::connect(node.irc.listen).await.unwrap();
    let login = format!("PASS {TOKEN}\r\nNICK x\r\nUSER x 0 * :x\r\nJOIN #a\r\n");
    stream.write_all(login.as_bytes()).await.unwrap();
    let mut lines = BufReader::new(stream).lines();
    let mut next = async || lines.next_line().await.unwrap().unwrap();
    while !next().await.contains(" 366 ") {}
    let mut events = Events::open(node.get("/v1/topics/a/events")).await;

    (node.core().repetitive, node.core().refusal) = (true, Some(Refusal::Unreachable));
    node.core().ending = true;
    say("with the end").await;
    assert!(next().await.ends_with("PRIVMSG #a :with the end"));
    // A client that has a cursor is still told.
    while events.next().await.is_some() {}
    say("in the gap").await;
    eventually(async || node.core().subscribes > 2).await;
    node.core().refusal = None;
    eventually(async || node.core().subscriptions() == 1).await;
    say("live again").await;
    assert!(next().await.contains("NOTICE #a :Messages are held up: unavailable"));
    assert!(next().await.ends_with("NOTICE #a :Live again"));
    for text in ["in the gap", "live again"] {
        let line = next().await;
        assert!(line.ends_with(&format!("PRIVMSG #a :{text}")), "{line}");
    }

    drop(lines);
    eventually(async || node.core().subscriptions() == 0).await;
}
