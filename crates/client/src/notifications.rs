//! Web Push and webhooks, as `docs/notifications.md` describes them.

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{Endpoint, Error, Id};

pub type SubscriptionId = Id<16>;

/// Which of a room's messages notify.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Level {
    None,
    Mentions,
    All,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subscription {
    pub id: SubscriptionId,
    /// `push` or `webhook`.
    pub kind: String,
    pub url: String,
    /// Whose token made it, unless that is the user's own.
    pub device: Option<String>,
    /// Why its last try failed.
    pub problem: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Subscriptions {
    pub subscriptions: Vec<Subscription>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Webhook {
    pub id: SubscriptionId,
    /// For any library of Standard Webhooks.
    pub secret: String,
}

/// The body of a webhook's request, and of a push.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Notification {
    /// `message` or `invitation`. Ignore one that you do not know.
    pub r#type: String,
    pub timestamp: String,
    pub data: Subject,
}

/// A message or an invitation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subject {
    pub id: Id<16>,
    pub room: Id<16>,
    pub room_name: String,
    /// The room's.
    pub kind: String,
    pub from: Id<32>,
    pub from_name: String,
    pub text: Option<String>,
    /// The name of the message's file.
    pub file: Option<String>,
    pub mentions_me: bool,
    /// In a community, the name of the message's channel.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub channel: Option<String>,
    /// Whom a bot or a bridge says that it speaks for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub via: Option<String>,
}

impl Endpoint {
    /// Sets a room's level, for all the user's devices.
    pub async fn notify(&self, room: &str, level: Level) -> Result<(), Error> {
        let call = json!({ "type": "notify", "room": room, "level": level });
        self.chat::<IgnoredAny>(&call).await.map(drop)
    }

    /// Has the node post each [`Notification`] to `url`, for as long as this token lasts.
    pub async fn add_webhook(&self, url: &str) -> Result<Webhook, Error> {
        self.chat(&json!({ "type": "add_webhook", "url": url })).await
    }

    pub async fn subscriptions(&self) -> Result<Vec<Subscription>, Error> {
        Ok(self.chat::<Subscriptions>(&json!({ "type": "subscriptions" })).await?.subscriptions)
    }

    pub async fn remove_subscription(&self, id: SubscriptionId) -> Result<(), Error> {
        self.chat::<IgnoredAny>(&json!({ "type": "remove_subscription", "id": id })).await.map(drop)
    }
}
