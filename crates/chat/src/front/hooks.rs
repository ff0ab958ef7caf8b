//! Incoming webhooks, which take what programs send to Slack's.
//!
//! A hook is one of its user's devices, so it is listed and revoked as those are. Its secret, `ROOM.CHANNEL.RANDOM`,
//! is no token, and [leads to that device](users::Users::admit_hook) only here. So all that it can do is send there.

use std::sync::Arc;

use client::Refusal;
use serde_json::{Value, json};
use users::{Device, Token};

use super::slack::Payload;
use super::{Caller, Chat};
use crate::call::Call;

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
        let payload = Payload::parse(body)?;
        let text = payload.text()?;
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
