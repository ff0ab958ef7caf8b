//! One topic, published through one node and followed by many clients of another.

use std::time::Duration;

use client::wire::Request;
use client::{Client, connection};
use futures_util::{SinkExt, StreamExt};

use crate::irc::Irc;
use crate::load::{Load, batch, http_client, text_socket};
use crate::requests::is_work;

#[derive(Clone, Copy, PartialEq)]
pub enum Way {
    Binary,
    Text,
    Events,
    Irc,
}

impl Load {
    /// Publishes in bursts, as fast as the subscribers, on average, keep up.
    pub async fn fan_out(&mut self, size: usize, clients: u64, way: Way) {
        let ([origin, node, ..], http) = (self.cluster.nodes(), http_client()) else { return };
        let payload = vec![b'x'; size];
        for _ in 0..clients {
            let (done, payload) = (self.done.clone(), payload.clone());
            if way == Way::Events {
                let request = http.get(format!("{}/v1/topics/0/events", node.api));
                let mut response = request.bearer_auth(&node.token).send().await.unwrap();
                self.tasks.spawn(async move {
                    while let Some(chunk) = response.chunk().await.unwrap() {
                        done.add(str::from_utf8(&chunk).unwrap().matches('{').count());
                    }
                });
            } else if way == Way::Text {
                let mut socket = text_socket(node).await;
                socket.send(r#"{"type":"subscribe","tag":1,"topic":"0"}"#.into()).await.unwrap();
                socket.next().await;
                self.tasks.spawn(async move {
                    loop {
                        let frame = socket.next().await.unwrap().unwrap().into_data();
                        let is_event = frame[..frame.len() - 3].ends_with(&payload);
                        assert!(is_event || frame.starts_with(br#"{"type":"hello""#));
                        done.add(is_event.into());
                    }
                });
            } else if way == Way::Irc {
                let mut irc = Irc::join(node, ["0".into()]).await;
                self.tasks.spawn(async move {
                    loop {
                        assert!(irc.until(" PRIVMSG ").await.as_bytes().ends_with(&payload));
                        done.add(1);
                    }
                });
            } else {
                let (mut sender, mut receiver, _) =
                    connection::open(&node.endpoint()).await.unwrap();
                sender.push(1, &Request::Subscribe { topic: "0", after: None });
                sender.flush().await.unwrap();
                receiver.next().await.unwrap();
                self.tasks.spawn(async move {
                    loop {
                        let batch = receiver.next().await.unwrap();
                        let answers = batch.answers().map(|item| item.unwrap().1);
                        done.add(answers.filter(|it| is_work(it, &payload)).count());
                    }
                });
            }
        }
        let (client, done) = (Client::connect(origin.endpoint()).await.unwrap(), self.done.clone());
        self.tasks.spawn(async move {
            let burst = batch(size).min(20) as u64;
            for round in 0_u64.. {
                let publishes = (0..burst).map(|_| client.publish("0", &payload));
                futures_util::future::try_join_all(publishes).await.unwrap();
                while done.get() < round.saturating_sub(2) * burst * clients {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            }
        });
    }
}
