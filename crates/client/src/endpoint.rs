//! A node with its siblings, and a token for them.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use hyper::http::request::Builder;
use hyper::{Method, Request};
use tokio_rustls::rustls::RootCertStore;

use crate::Error;
use crate::place::{Place, in_time};
use crate::route::Route;

/// A node's API address with a token for it.
///
/// It learns the node's siblings, and turns to one while the node fails. Its clones move with it.
#[derive(Clone, Debug)]
pub struct Endpoint {
    pub(crate) route: Arc<Route>,
}

impl Endpoint {
    /// `url` is like `http://127.0.0.1:7700`, or behind a proxy `https://example.org/chat`.
    /// A `USER:PASSWORD@` before the host is for that proxy. For `https`, [`system_trust`](crate::system_trust) applies.
    pub fn new(url: &str, token: &str) -> Result<Self, Error> {
        Place::new(url, token).map(Self::at)
    }

    /// Uses TLS, and trusts only `roots`.
    pub fn with_roots(self, roots: RootCertStore) -> Self {
        Self::at(self.first().with_roots(roots))
    }

    /// Connects to `address` without looking the host up. The certificate must still be the host's.
    pub fn with_address(self, address: SocketAddr) -> Self {
        Self::at(self.first().with_address(address))
    }

    /// `on_change` hears the siblings' addresses. Give them as `known` later, to start while the node is down.
    /// This comes after any other `with_`.
    pub fn with_siblings(
        self,
        known: &[String],
        on_change: impl Fn(&[String]) + Send + Sync + 'static,
    ) -> Self {
        Self { route: Route::new(self.first(), known, Some(Box::new(on_change))).into() }
    }

    /// That of the node in use, without any proxy's password, and with no slash at its end.
    pub fn url(&self) -> String {
        let place = self.route.current();
        let (scheme, _) = place.url.split_once("://").expect("it was checked");
        format!("{scheme}://{}{}", place.authority, place.prefix)
    }

    fn at(first: Place) -> Self {
        Self { route: Route::new(first, &[], None).into() }
    }

    fn first(&self) -> Place {
        Place::clone(&self.route.first)
    }

    pub(crate) async fn call(
        &self,
        method: Method,
        path: &str,
        body: Vec<u8>,
    ) -> Result<Bytes, Error> {
        let head = Request::builder().method(method);
        self.call_at(&self.route.current(), head, path, body, |lost| lost).await
    }

    /// `lost` rewords a failure that came after the request may have left, and is not the node's answer.
    pub(crate) async fn call_at(
        &self,
        place: &Arc<Place>,
        head: Builder,
        path: &str,
        body: Vec<u8>,
        lost: impl FnOnce(Error) -> Error,
    ) -> Result<Bytes, Error> {
        let request = place.request(head, path, body)?;
        let stream = self.route.watch(place, in_time(place.dial())).await?;
        let exchange = async {
            let (headers, answer) = Place::exchange(stream, request).await?;
            self.route.hear(place, &headers, &answer);
            answer
        };
        (self.route.watch(place, exchange).await)
            .map_err(|error| if let Error::Refused(_) = error { error } else { lost(error) })
    }
}
