//! Where one node is, and how to reach it.

use std::fmt;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use futures_util::{FutureExt, TryFutureExt};
use http_body_util::{BodyExt, Full};
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HOST, HeaderName, HeaderValue};
use hyper::http::request::Builder;
use hyper::{HeaderMap, Request, Uri};
use hyper_util::rt::TokioIo;
use percent_encoding::percent_decode_str;
use tokio::net::TcpStream;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};
use tokio_rustls::{TlsConnector, client::TlsStream};
use tokio_util::either::Either;

use crate::Error;

/// A node answers every request within 10 s.
pub(crate) const PATIENCE: Duration = Duration::from_secs(12);

/// Carries the token when a proxy's password takes `Authorization`.
pub const TOKEN_HEADER: HeaderName = HeaderName::from_static("ledgerpost-token");

static SYSTEM_TRUST: LazyLock<Arc<ClientConfig>> = LazyLock::new(|| {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    trusting(roots)
});

/// Trusts the system's authorities, or those in the file that `SSL_CERT_FILE` names.
pub fn system_trust() -> Arc<ClientConfig> {
    SYSTEM_TRUST.clone()
}

pub(crate) type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

#[derive(Clone)]
pub struct Place {
    /// It may hold a proxy's password.
    pub(crate) url: String,
    token: String,
    host: String,
    port: u16,
    address: Option<SocketAddr>,
    tls: Option<Arc<ClientConfig>>,
    pub(crate) authority: String,
    /// The path that a proxy serves the node under, with no slash at its end.
    pub(crate) prefix: String,
    pub(crate) credentials: HeaderMap,
}

impl fmt::Debug for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.authority, self.prefix)
    }
}

impl Place {
    pub fn new(url: &str, token: &str) -> Result<Self, Error> {
        let shown = url.rsplit_once('@').map_or(url.into(), |(_, rest)| format!("...@{rest}"));
        let bad = || Error::Endpoint(format!("{shown:?} is not like http://HOST:PORT"));
        let uri: Uri = url.parse().map_err(|_| bad())?;
        let authority = uri.authority().filter(|_| uri.query().is_none()).ok_or_else(bad)?;
        let (tls, usual_port) = match uri.scheme_str() {
            Some("http") => (None, 80),
            Some("https") => (Some(system_trust()), 443),
            _ => return Err(bad()),
        };
        let (login, place) =
            authority.as_str().rsplit_once('@').unwrap_or(("", authority.as_str()));
        // A bad port is refused, or the token could go to another service.
        let port = match place.strip_prefix(authority.host()).ok_or_else(bad)? {
            "" => usual_port,
            rest => rest.strip_prefix(':').and_then(|port| port.parse().ok()).ok_or_else(bad)?,
        };
        let basic = || BASE64_STANDARD.encode(Vec::from_iter(percent_decode_str(login)));
        let fields = match login {
            "" => vec![(AUTHORIZATION, format!("Bearer {token}"))],
            _ if !login.contains(':') => return Err(bad()),
            _ => vec![(AUTHORIZATION, format!("Basic {}", basic())), (TOKEN_HEADER, token.into())],
        };
        let mut credentials = HeaderMap::new();
        for (name, value) in fields {
            let mut value = HeaderValue::try_from(value)
                .map_err(|_| Error::Endpoint("the token holds a control character".into()))?;
            value.set_sensitive(true);
            credentials.insert(name, value);
        }
        Ok(Self {
            url: url.into(),
            token: token.into(),
            host: authority.host().trim_matches(['[', ']']).to_owned(),
            port,
            address: None,
            tls,
            authority: place.into(),
            prefix: uri.path().trim_end_matches('/').to_owned(),
            credentials,
        })
    }

    /// A token never goes from TLS to plain text.
    pub fn sibling(&self, url: &str) -> Option<Arc<Self>> {
        let sibling = Self::new(url, &self.token).ok()?;
        match (&self.tls, &sibling.tls) {
            (Some(_), None) => None,
            (Some(trust), _) => Some(Self { tls: Some(trust.clone()), ..sibling }.into()),
            (None, _) => Some(sibling.into()),
        }
    }

    pub fn with_roots(self, roots: RootCertStore) -> Self {
        Self { tls: Some(trusting(roots)), ..self }
    }

    pub fn with_address(self, address: SocketAddr) -> Self {
        Self { address: Some(address), ..self }
    }

    pub(crate) async fn dial(&self) -> Result<Stream, Error> {
        let failed = |error| Error::Connection(format!("{}: {error}", self.authority));
        let tcp = match self.address {
            Some(address) => TcpStream::connect(address).await,
            None => TcpStream::connect((&*self.host, self.port)).await,
        };
        let tcp = tcp.map_err(failed)?;
        tcp.set_nodelay(true).map_err(failed)?;
        let Some(tls) = &self.tls else { return Ok(Either::Left(tcp)) };
        let name = ServerName::try_from(self.host.clone())
            .map_err(|error| Error::Endpoint(error.to_string()))?;
        let stream = TlsConnector::from(tls.clone()).connect(name, tcp).await.map_err(failed)?;
        Ok(Either::Right(Box::new(stream)))
    }

    pub fn request(
        &self,
        head: Builder,
        path: &str,
        body: Vec<u8>,
    ) -> Result<Request<Full<Bytes>>, Error> {
        let mut request = head
            .uri([&self.prefix, path].concat())
            .header(HOST, &self.authority)
            .body(Full::new(Bytes::from(body)))
            .map_err(|error| Error::Endpoint(error.to_string()))?;
        request.headers_mut().extend(self.credentials.clone());
        Ok(request)
    }

    /// Fails only if no whole answer comes. A refusal has headers too.
    pub async fn exchange(
        stream: Stream,
        request: Request<Full<Bytes>>,
    ) -> Result<(HeaderMap, Result<Bytes, Error>), Error> {
        let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream))
            .await
            .map_err(Error::connection)?;
        tokio::spawn(connection);
        let mut response = in_time(sender.send_request(request).map_err(Error::connection)).await?;
        // On a slow line an answer takes as long as it must, while its bytes keep coming.
        let mut body = Vec::new();
        while let Some(frame) = in_time(response.frame().map(Ok)).await? {
            body.extend_from_slice(
                &frame.map_err(Error::connection)?.into_data().unwrap_or_default(),
            );
        }
        let is_json = response
            .headers()
            .get(CONTENT_TYPE)
            .is_some_and(|it| it.as_bytes().starts_with(b"application/json"));
        let answer = match response.status() {
            status if status.is_success() && is_json || status == 204 => Ok(body.into()),
            status => Err(Error::from_response(status, response.headers(), &body)),
        };
        Ok((response.into_parts().0.headers, answer))
    }
}

/// Fails `work` if it takes longer than a node may.
pub(crate) async fn in_time<T>(work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    tokio::time::timeout(PATIENCE, work)
        .await
        .map_err(|_| Error::connection("no answer in time"))?
}

fn trusting(roots: RootCertStore) -> Arc<ClientConfig> {
    let builder = ClientConfig::builder_with_provider(crypto::aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .expect("the default provider supports the default versions");
    Arc::new(builder.with_root_certificates(roots).with_no_client_auth())
}
