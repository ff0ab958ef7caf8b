//! Answers `ping` with `pong` in a topic: `cargo run --example bot -- URL TOKEN TOPIC`.

use ledgerpost_client::{Client, Endpoint, Error};

pub async fn run(node: Endpoint, topic: &str) -> Result<(), Error> {
    let client = Client::connect(node).await?;
    let mut messages = client.subscribe(topic, None).await?;
    loop {
        if messages.next().await?.text() == Some("ping") {
            client.publish(topic, "pong").await?;
        }
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, url, token, topic] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: bot URL TOKEN TOPIC".into());
    };
    Ok(run(Endpoint::new(url, token)?, topic).await?)
}
