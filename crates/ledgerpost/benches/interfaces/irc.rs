//! Publishes and pages over IRC.

use lab::cluster::Member;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::TcpStream;

use crate::load::Load;
use crate::requests::{Ask, PAGE};

/// A longer payload takes several lines.
pub const LONGEST: usize = 400;
const CHANNELS: usize = 16;

pub struct Irc(Lines<BufReader<TcpStream>>);

impl Irc {
    pub async fn join(node: &Member, topics: impl IntoIterator<Item = String>) -> Self {
        let tcp = TcpStream::connect(node.irc).await.unwrap();
        tcp.set_nodelay(true).unwrap();
        let (mut irc, token) = (Self(BufReader::new(tcp).lines()), &node.token);
        let caps = "batch draft/chathistory echo-message message-tags server-time";
        irc.send(format!("CAP REQ :{caps}\nPASS {token}\nNICK a\nUSER a 0 * :a\nCAP END\n")).await;
        irc.until(" 376 ").await;
        for topic in topics {
            irc.send(format!("JOIN #{topic}\n")).await;
            irc.until(" 366 ").await;
        }
        irc
    }

    async fn send(&mut self, lines: String) {
        self.0.get_mut().write_all(lines.as_bytes()).await.unwrap();
    }

    /// The next line that has `word`.
    pub async fn until(&mut self, word: &str) -> String {
        loop {
            let line = self.0.next_line().await.unwrap().unwrap();
            assert!(!line.contains("FAIL "), "{line}");
            if line.contains(word) {
                return line;
            }
        }
    }
}

impl Load {
    /// Four connections to each node, with one request for each of their channels at a time.
    pub async fn irc(&mut self, ask: Ask) {
        let nodes = std::iter::repeat_n(self.nodes_for(ask).await, 4).flatten();
        for (number, node) in nodes.enumerate() {
            // A publisher hears only its own echoes.
            let first = if let Ask::Publish(_) = ask { number * CHANNELS } else { 0 };
            let topics = (first..first + CHANNELS).map(|it| it.to_string());
            let mut irc = Irc::join(&node, topics.clone()).await;
            let (done, text) = (self.done.clone(), ask.text());
            let (requests, lines): (String, _) = match ask {
                Ask::Publish(_) => {
                    (topics.map(|it| format!("PRIVMSG #{it} :{text}\n")).collect(), 1)
                }
                _ => (
                    topics.map(|it| format!("CHATHISTORY LATEST #{it} * {PAGE}\n")).collect(),
                    PAGE,
                ),
            };
            self.tasks.spawn(async move {
                loop {
                    irc.send(requests.clone()).await;
                    for _ in 0..CHANNELS * lines {
                        assert!(irc.until(" PRIVMSG ").await.ends_with(&text));
                    }
                    done.add(CHANNELS);
                }
            });
        }
    }
}
