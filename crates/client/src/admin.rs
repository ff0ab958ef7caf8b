//! The plain HTTP calls: health, status, peers and users.

use std::collections::BTreeMap;

use hyper::Method;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::{Endpoint, Error, NodeId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub id: NodeId,
    /// Why the node is not ready, if it is not.
    pub not_ready: Option<String>,
    /// Trouble that leaves it ready.
    pub warning: Option<String>,
    #[serde(default)]
    pub address: AddressStatus,
    pub member: bool,
    pub cell: u32,
    pub cells: u32,
    pub links: usize,
    /// The links to members that carry work. The rest are visits and strangers.
    pub neighbours: usize,
    /// The links that the peer dialed.
    pub inbound_links: usize,
    /// How far the node's clock is ahead of its median neighbour's.
    pub clock_ahead_seconds: Option<f64>,
    /// Stores in the directory.
    pub stores: usize,
    pub subscriptions: usize,
    /// The nodes that serve its users, with itself. Empty if it is the only one.
    #[serde(default)]
    pub siblings: Vec<crate::Sibling>,
    /// The state of the log and of repair, for a store.
    pub store: Option<Value>,
    /// Totals since the node started, such as `publishes_acknowledged` and `wire_bytes_sent`.
    pub counters: BTreeMap<String, u64>,
    /// Whatever else the node reports.
    #[serde(flatten)]
    pub other: Map<String, Value>,
}

/// Where a node is, and whether others can reach it there.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AddressStatus {
    /// The main one first.
    pub given_out: Vec<std::net::SocketAddr>,
    /// Where its packets come from, as neighbours see it.
    pub seen: Option<std::net::IpAddr>,
    /// Whether their calls back arrive. `None` until a test can tell, and for a node that only dials.
    pub reachable: Option<bool>,
    /// If they do not, where, and the remedy.
    pub trouble: Option<String>,
    /// The tests that have ended since the node started.
    pub tests: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Peer {
    pub id: NodeId,
    pub connected: bool,
    pub standing: String,
    /// What the peer owes this node by the last checkpoint. Negative if this node owes.
    pub balance: i64,
    pub unsigned: u64,
    pub soft_limit: u64,
    pub hard_limit: u64,
    pub throttled_total: u64,
    pub refused_total: u64,
    pub checkpoint: Option<Checkpoint>,
    /// Whatever else the node reports.
    #[serde(flatten)]
    pub other: Map<String, Value>,
}

/// Both sides' totals, signed by both.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub owed: BTreeMap<NodeId, u64>,
    pub forgiven: BTreeMap<NodeId, u64>,
    pub owed_by_kind: BTreeMap<NodeId, BTreeMap<String, u64>>,
    /// In hex, as are the signatures.
    pub signed_bytes: String,
    pub signatures: BTreeMap<NodeId, String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    pub name: String,
    /// Requests a second. `None` asks for the node's default.
    pub rate: Option<u32>,
    /// Requests at once, after a pause. `None` asks for one second's worth.
    pub burst: Option<u32>,
}

/// A link by which a user gets a new token, once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reset {
    /// For [`Endpoint::sign_up`].
    pub code: String,
    pub expires_at: String,
    /// Whose it is, unless the user has no account yet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub account: Option<RoomAccount>,
}

/// A user as people see them in rooms.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoomAccount {
    pub id: String,
    /// `None` while the node cannot tell.
    pub name: Option<String>,
}

/// What a node means by `revocations_owed` in its status.
pub const REVOCATIONS_OWED: &str = "the network has yet to store a token's revocation, so restoring \
    this machine from a backup could revive it. The node keeps trying";

/// How a node without siblings refuses any other change of its users meanwhile.
pub const UNSTORED: &str =
    "the network has yet to store that, so it would be lost with this node's disk";

/// What follows a replacement of the admin token, if the node has been a sibling under 0.5.0.
pub const SECRET_CHANGED: &str = "the old admin token may have fetched the siblings' secret, so that has \
    changed too. Write a new file with `ledgerpost sibling secret FILE --url URL`, and make a new backup";

/// A warning of the health check, and of `ledgerpost sibling`.
pub const SHARED_URL: &str = "two siblings have one URL, so clients cannot fail over between them; remove the one \
    that is lost, or run `ledgerpost sibling secret FILE --url URL` on one with its own";

/// What a node means by `users_restored` in its status.
pub const USERS_RESTORED: &str = "this node cannot tell whether all revocations have reached it, so it \
    keeps users out; check `ledgerpost user list`, then run `ledgerpost user confirm`";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Accounts {
    pub users: Vec<Account>,
    pub admin_used: Amounts,
    /// Further users follow the last of these. [`Endpoint::accounts`] gets them all.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub more: bool,
    /// The latest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub disclosures: Vec<Disclosure>,
}

/// A user who has been reset, or whose account has been exported or imported, with the last time of each.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Disclosure {
    pub name: String,
    pub revoked: bool,
    pub reset_at: Option<String>,
    pub exported_at: Option<String>,
    pub imported_at: Option<String>,
}

/// A user, with what they may use and have used.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Account {
    #[serde(flatten)]
    pub user: User,
    pub quota: Amounts,
    pub used: Amounts,
    /// They are past a quota, or past their part of what the network allows the node.
    pub over_quota: bool,
    /// Releases before 0.6.0 did not note it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub added_at: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub account: Option<RoomAccount>,
}

/// Bytes in 30 days.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amounts {
    pub publish: u64,
    pub read: u64,
}

impl Endpoint {
    /// `Ok` if the node is ready. Otherwise the error gives the reason.
    pub async fn health(&self) -> Result<(), Error> {
        self.call(Method::GET, "/v1/health", Vec::new()).await.map(drop)
    }

    pub async fn status(&self) -> Result<Status, Error> {
        self.get("/v1/status").await
    }

    /// The last two months of the bill, by date.
    pub async fn bill_days(&self) -> Result<Map<String, Value>, Error> {
        #[derive(Deserialize)]
        struct Activity {
            days: Map<String, Value>,
        }
        Ok(self.get::<Activity>("/v1/activity").await?.days)
    }

    pub async fn peers(&self) -> Result<Vec<Peer>, Error> {
        #[derive(Deserialize)]
        struct List {
            peers: Vec<Peer>,
        }
        Ok(self.get::<List>("/v1/peers").await?.peers)
    }

    pub async fn peer(&self, id: NodeId) -> Result<Peer, Error> {
        self.get(&format!("/v1/peers/{id}")).await
    }

    /// The node's budgets, and what each operator has used of them.
    pub async fn operators(&self) -> Result<Value, Error> {
        self.get("/v1/operators").await
    }

    /// Has neighbours call the node back now. [`Status::address`] shows the outcome.
    pub async fn test_address(&self) -> Result<(), Error> {
        self.call(Method::POST, "/v1/address/test", Vec::new()).await.map(drop)
    }

    /// Makes a store leave the directory. [`Status::store`] shows the handoff.
    pub async fn leave(&self) -> Result<(), Error> {
        self.call(Method::POST, "/v1/leave", Vec::new()).await.map(drop)
    }

    /// Tells a store, and through it the others, that its fellow `store` will never run again.
    pub async fn give_up(&self, store: NodeId) -> Result<(), Error> {
        self.call(Method::DELETE, &format!("/v1/stores/{store}"), Vec::new()).await.map(drop)
    }

    /// Spreads an operator's signed revocation of an invitation.
    pub async fn revoke_invitation(&self, revocation: &impl Serialize) -> Result<(), Error> {
        let body = serde_json::to_vec(revocation).map_err(Error::protocol)?;
        self.call(Method::POST, "/v1/revocations", body).await.map(drop)
    }

    pub async fn users(&self) -> Result<Vec<User>, Error> {
        Ok(self.accounts().await?.users.into_iter().map(|account| account.user).collect())
    }

    /// Returns the user's token, which the node cannot show again.
    pub async fn create_user(&self, user: &User) -> Result<String, Error> {
        self.post_user(serde_json::json!(user)).await
    }

    /// The same after a refusal with [`UNSTORED`]. The user is lost if the node's disk is, before the network is back.
    pub async fn create_unstored_user(&self, user: &User) -> Result<String, Error> {
        let mut fields = serde_json::json!(user);
        fields["unstored"] = true.into();
        self.post_user(fields).await
    }

    async fn post_user(&self, fields: serde_json::Value) -> Result<String, Error> {
        #[derive(Deserialize)]
        struct Created {
            token: String,
        }
        let body = self.call(Method::POST, "/v1/users", fields.to_string().into()).await?;
        Ok(serde_json::from_slice::<Created>(&body).map_err(Error::protocol)?.token)
    }

    pub async fn revoke_user(&self, name: &str) -> Result<(), Error> {
        self.call(Method::DELETE, &user_path(name), Vec::new()).await.map(drop)
    }

    /// Ends all of a user's tokens. She keeps her account.
    pub async fn reset_user(&self, name: &str) -> Result<Reset, Error> {
        self.post_reset(name, Vec::new()).await
    }

    /// The same without waiting for the network, on a node without siblings. The link works once that is back.
    pub async fn reset_user_unstored(&self, name: &str) -> Result<Reset, Error> {
        self.post_reset(name, br#"{"unstored":true}"#.into()).await
    }

    async fn post_reset(&self, name: &str, fields: Vec<u8>) -> Result<Reset, Error> {
        let body = self.call(Method::POST, &(user_path(name) + "/reset"), fields).await?;
        serde_json::from_slice(&body).map_err(Error::protocol)
    }

    pub async fn accounts(&self) -> Result<Accounts, Error> {
        let mut all: Accounts = self.get("/v1/users").await?;
        while let Some(last) = all.users.last().filter(|_| all.more) {
            let next: Accounts = self.get(&format!("/v1/users?after={}", last.user.name)).await?;
            all.users.extend(next.users);
            all.more = next.more;
        }
        Ok(all)
    }

    /// Sets the bytes that a user may publish and read in 30 days. `None` is the node's default.
    pub async fn set_quota(
        &self,
        name: &str,
        publish: Option<u64>,
        read: Option<u64>,
    ) -> Result<(), Error> {
        let body = serde_json::json!({ "publish": publish, "read": read }).to_string();
        self.call(Method::PUT, &(user_path(name) + "/quota"), body.into()).await.map(drop)
    }

    /// Ends the warning [`USERS_RESTORED`].
    pub async fn confirm_users(&self) -> Result<(), Error> {
        self.call(Method::POST, "/v1/users-confirmation", Vec::new()).await.map(drop)
    }

    /// The same for a node that lacks the secret of its siblings, none of which is left.
    pub async fn confirm_users_alone(&self) -> Result<(), Error> {
        let body = serde_json::json!({ "alone": true }).to_string();
        self.call(Method::POST, "/v1/users-confirmation", body.into()).await.map(drop)
    }

    /// One step of `ledgerpost import`.
    #[doc(hidden)]
    pub async fn import<T: DeserializeOwned>(&self, records: Vec<u8>) -> Result<T, Error> {
        let body = self.call(Method::POST, "/v1/imports", records).await?;
        serde_json::from_slice(&body).map_err(Error::protocol)
    }

    pub(crate) async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        let body = self.call(Method::GET, path, Vec::new()).await?;
        serde_json::from_slice(&body).map_err(Error::protocol)
    }
}

fn user_path(name: &str) -> String {
    format!("/v1/users/{}", utf8_percent_encode(name, NON_ALPHANUMERIC))
}
