//! Incoming webhooks, which take what programs send to Slack's.
//!
//! A hook is one of its user's devices, so it is listed and revoked as those are. Its secret, `ROOM.CHANNEL.RANDOM`,
//! is no token, and [leads to that device](users::Users::admit_hook) only here. So all that it can do is send there.

use std::sync::Arc;

use client::{Refusal, invalid};
use serde::Deserialize;
use serde_json::{Value, json};
use users::{Device, Token};

use super::{Caller, Chat};
use crate::call::Call;

/// Any other field is left out.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Payload {
    text: Option<String>,
    username: Option<String>,
    blocks: Option<Vec<Value>>,
    attachments: Option<Vec<Value>>,
}

impl Chat {
    /// The caller that a hook's `secret` stands for.
    pub async fn hook(self: &Arc<Self>, secret: &str) -> Result<Caller, Refusal> {
        let user = self.service.users.admit_hook(secret).await?;
        Ok(Caller { chat: self.clone(), user, memory: None })
    }
}

impl Caller {
    pub fn user(&self) -> &Arc<users::User> {
        &self.user
    }

    pub(super) async fn add_hook(self, name: String, call: Call) -> Result<Value, Refusal> {
        let (room, channel): (rooms::RoomId, rooms::ChannelId) = self.ask(call).await?;
        let secret = format!("{room}.{channel}.{}", Token::generate().0);
        let device = Device { rooms: Some(vec![room]), ..Device::unlimited(&name) };
        let (Self { chat, user, .. }, path) = (self, format!("/v1/hooks/{secret}"));
        let hook = chat.with_users(move |users| users.add_hook(&user, device, &secret)).await?;
        chat.service.share_token(hook).await?;
        Ok(json!({ "path": path }))
    }

    /// Sends what has come to the hook with this `secret`.
    pub async fn relay(self, secret: &str, body: &[u8]) -> Result<(), Refusal> {
        let payload: Payload = serde_json::from_slice(body).map_err(invalid)?;
        let text = text(&payload).ok_or_else(|| invalid("give a text, blocks or attachments"))?;
        let own_name = self.user.device.as_ref().map(|it| it.name.clone());
        let mut parts = secret.split('.').map(str::to_owned);
        let call = Call::Send {
            room: parts.next().unwrap_or_default(),
            channel: parts.next(),
            via: payload.username.filter(|it| rooms::record::is_name(it)).or(own_name),
            text,
            key: None,
            failovers: None,
            reply_to: None,
            thread: None,
        };
        self.call(call).await.map(drop)
    }
}

/// `text` stands in for the blocks, as an attachment's `fallback` does for its fields.
fn text(Payload { text, blocks, attachments, .. }: &Payload) -> Option<String> {
    let mut parts = Vec::from_iter(text.as_deref().filter(|it| !it.is_empty()));
    if parts.is_empty() {
        parts.extend(blocks.iter().flatten().filter_map(|it| it["text"]["text"].as_str()));
    }
    for attachment in attachments.iter().flatten() {
        let field = |name| attachment[name].as_str().filter(|it| !it.is_empty());
        let own = Vec::from_iter(["pretext", "title", "text"].into_iter().filter_map(field));
        parts.extend(field("fallback").filter(|_| own.is_empty()).into_iter().chain(own));
    }
    Some(unescape(&parts.join("\n"))).filter(|it| !it.trim().is_empty())
}

/// Slack's links and escapes, as plain text.
fn unescape(text: &str) -> String {
    let mut pieces = text.split('<');
    let mut plain = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        let is_link = |it: &(&str, _)| it.0.starts_with("http://") || it.0.starts_with("https://");
        match piece.split_once('>').filter(is_link) {
            Some((link, rest)) => match link.split_once('|') {
                Some((url, label)) => plain.extend([label, " (", url, ")", rest]),
                None => plain.extend([link, rest]),
            },
            None => plain.extend(["<", piece]),
        }
    }
    plain.replace("&lt;", "<").replace("&gt;", ">").replace("&amp;", "&")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slacks_forms_come_to_plain_text() {
        let of = |body| text(&serde_json::from_value(body).unwrap());
        let linked =
            json!({ "text": "a &amp;lt; <https://a.example|b> <c> 1 < 2 <http://d.example>" });
        assert_eq!(of(linked).unwrap(), "a &lt; b (https://a.example) <c> 1 < 2 http://d.example");
        let blocks = json!([{ "type": "divider" }, { "text": { "text": "block" } }]);
        assert_eq!(of(json!({ "blocks": blocks })).unwrap(), "block");
        let attachments =
            json!([{ "title": "t", "text": "x", "fallback": "no" }, { "fallback": "f" }, 7]);
        let all = json!({ "text": "top", "blocks": blocks, "attachments": attachments, "icon_emoji": ":x:" });
        assert_eq!(of(all).unwrap(), "top\nt\nx\nf");
        assert_eq!(of(json!({ "text": " ", "attachments": null })), None);
    }
}
