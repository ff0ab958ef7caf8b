//! The `[api.notifications]` section of a node's config file.

use serde::{Deserialize, Serialize};

/// Web Push and webhooks, for which the node calls addresses that its users name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Notifications {
    pub enabled: bool,
    // Empty by default. It lets webhooks reach a bot on the node's own network, over plain HTTP too. It
    // is empty because every user could then post to every port there. List only addresses where that
    // does no harm. See journal/notifications.md.
    pub allowed_networks: Vec<ipnet::IpNet>,
    /// How push services reach the operator. Without it they are given the chat page's site.
    pub contact: Option<String>,
}

impl Default for Notifications {
    fn default() -> Self {
        Self { enabled: true, allowed_networks: Vec::new(), contact: None }
    }
}

impl Notifications {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub fn validate(&self) -> Result<(), String> {
        match &self.contact {
            Some(it) if !it.starts_with("mailto:") && !it.starts_with("https://") => {
                Err("api.notifications.contact must be a mailto: or an https:// URL".into())
            }
            _ => Ok(()),
        }
    }
}
