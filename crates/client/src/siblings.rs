//! The nodes that serve the same users, and the operator's calls for them.

use hyper::Method;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{Endpoint, Error, Id, NodeId};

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
    /// Where else this token works. A node with siblings refuses while it is unfit to serve.
    pub async fn siblings(&self) -> Result<Siblings, Error> {
        self.get("/v1/siblings").await
    }

    /// The node's part of `ledgerpost sibling secret`. Returns the id of the secret.
    #[doc(hidden)]
    pub async fn enlist(&self, url: Option<&str>, proof: &str) -> Result<Id<32>, Error> {
        #[derive(Deserialize)]
        struct Answer {
            id: Id<32>,
        }
        let body = json!({ "url": url, "proof": proof }).to_string().into();
        let body = self.call(Method::POST, "/v1/siblings-secret", body).await?;
        Ok(serde_json::from_slice::<Answer>(&body).map_err(Error::protocol)?.id)
    }

    /// That of `ledgerpost sibling add`.
    #[doc(hidden)]
    pub async fn join_siblings(&self, secret: &str, url: &str, proof: &str) -> Result<(), Error> {
        let body = json!({ "secret": secret, "url": url, "proof": proof }).to_string().into();
        self.call(Method::POST, "/v1/siblings", body).await.map(drop)
    }

    /// It changes the secret.
    pub async fn remove_sibling(&self, node: NodeId) -> Result<(), Error> {
        self.call(Method::DELETE, &format!("/v1/siblings/{node}"), Vec::new()).await.map(drop)
    }
}
