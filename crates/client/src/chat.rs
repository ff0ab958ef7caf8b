//! Accounts and rooms.

use hyper::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Endpoint, Error};

impl Endpoint {
    /// Makes one of the calls in `docs/rooms.md`: an object with its fields, and its name as `type`.
    pub async fn chat<T: DeserializeOwned>(&self, call: &impl Serialize) -> Result<T, Error> {
        let call = serde_json::to_value(call).map_err(Error::protocol)?;
        let path = format!("/v1/chat/{}", call["type"].as_str().unwrap_or_default());
        let body = self.call(Method::POST, &path, call.to_string().into()).await?;
        serde_json::from_slice(&body).map_err(Error::protocol)
    }
}
