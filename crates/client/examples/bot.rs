//! Answers `ping` with `pong` in a topic: `cargo run --example bot -- URL TOKEN TOPIC`.

use ledgerpost_client::{Client, Endpoint};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, url, token, topic] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: bot URL TOKEN TOPIC".into());
    };
    let client = Client::connect(Endpoint::new(url, token)?).await?;
    let mut messages = client.subscribe(topic, None).await?;
    loop {
        if messages.next().await?.text() == Some("ping") {
            client.publish(topic, "pong").await?;
        }
    }
}
