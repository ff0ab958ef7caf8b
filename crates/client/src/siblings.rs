//! The nodes that serve the same users, and the operator's calls for them.

use hyper::Method;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{Endpoint, Error, NodeId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Siblings {
    /// The node that has answered.
    pub node: NodeId,
    /// With that node. Empty if it has none, and for the admin token, which works on one node.
    pub siblings: Vec<Sibling>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sibling {
    pub node: NodeId,
    pub url: String,
}

impl Endpoint {
    /// Where else this token works. A node with siblings refuses while it hears no neighbour.
    pub async fn siblings(&self) -> Result<Siblings, Error> {
        self.get("/v1/siblings").await
    }

    /// The secret with which nodes become siblings of this one. The first call must say at which `url` users reach it.
    pub async fn siblings_secret(&self, url: Option<&str>) -> Result<String, Error> {
        #[derive(Deserialize)]
        struct Answer {
            secret: String,
        }
        let body = json!({ "url": url }).to_string().into();
        let body = self.call(Method::POST, "/v1/siblings-secret", body).await?;
        Ok(serde_json::from_slice::<Answer>(&body).map_err(Error::protocol)?.secret)
    }

    /// Makes this node, which users reach at `url`, a sibling of those that have the `secret`.
    pub async fn join_siblings(&self, secret: &str, url: &str) -> Result<(), Error> {
        let body = json!({ "secret": secret, "url": url }).to_string().into();
        self.call(Method::POST, "/v1/siblings", body).await.map(drop)
    }

    /// It changes the secret.
    pub async fn remove_sibling(&self, node: NodeId) -> Result<(), Error> {
        self.call(Method::DELETE, &format!("/v1/siblings/{node}"), Vec::new()).await.map(drop)
    }
}
