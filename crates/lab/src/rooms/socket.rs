//! One user's WebSocket for rooms, and the fields of its frames that the run checks.

use std::borrow::Cow;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use client::Id;
use futures_util::{SinkExt, StreamExt};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::net::TcpStream;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{self, Utf8Bytes};

const TRIES: u32 = 240;
const PAUSE: Duration = Duration::from_millis(500);

pub struct Socket(WebSocketStream<TcpStream>);

#[derive(Deserialize)]
pub struct Head<'a> {
    #[serde(rename = "type")]
    pub kind: &'a str,
    pub tag: usize,
}

#[derive(Deserialize)]
pub struct Updates<'a> {
    #[serde(borrow)]
    pub messages: Vec<Message<'a>>,
    pub reactions: Vec<Reacted>,
    pub unread: Vec<Counts>,
    pub rebuilt: bool,
    pub cursor: u64,
    pub more: bool,
}

#[derive(Deserialize)]
pub struct Message<'a> {
    pub id: Id<16>,
    pub room: Id<16>,
    pub name: &'a str,
    #[serde(borrow)]
    pub text: Cow<'a, str>,
    pub position: u64,
    pub mentions_me: bool,
    pub reply_to: Option<Quote>,
}

#[derive(Deserialize)]
pub struct Quote {
    pub id: Id<16>,
}

#[derive(Deserialize)]
pub struct Reacted {
    pub room: Id<16>,
    pub message: Quote,
    pub name: String,
    pub on: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Counts {
    #[serde(alias = "id")]
    pub room: Id<16>,
    pub read: u64,
    pub unread: usize,
    pub mentions: usize,
}

impl Socket {
    pub async fn open(api: &str, token: &str) -> Result<Self> {
        let address = api.trim_start_matches("http://").trim_end_matches('/');
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let mut request = format!("ws://{address}/v1/chat").into_client_request()?;
        request.headers_mut().insert("authorization", format!("Bearer {token}").parse()?);
        let config = WebSocketConfig::default().read_buffer_size(4096);
        Ok(Self(
            tokio_tungstenite::client_async_with_config(request, stream, Some(config)).await?.0,
        ))
    }

    pub async fn send(&mut self, tag: usize, mut call: Value) -> Result<()> {
        call["tag"] = tag.into();
        Ok(self.0.send(tungstenite::Message::text(call.to_string())).await?)
    }

    /// Safe to cancel.
    pub async fn receive(&mut self) -> Result<Utf8Bytes> {
        loop {
            if let tungstenite::Message::Text(frame) =
                self.0.next().await.context("the node has hung up")??
            {
                return Ok(frame);
            }
        }
    }

    /// Repeats a call while it is refused.
    pub async fn insist(&mut self, call: Value) -> Result<Value> {
        let mut answer = Value::Null;
        for _ in 0..TRIES {
            self.send(1, call.clone()).await?;
            answer = Value::Null;
            while answer["tag"] != 1 {
                answer = serde_json::from_str(&self.receive().await?)?;
            }
            if answer["type"] == "answer" {
                return Ok(answer);
            }
            tokio::time::sleep(PAUSE).await;
        }
        bail!("{} is still refused: {answer}", call["type"])
    }
}
