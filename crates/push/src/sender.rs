//! Posts one request. It dials only an address that it has judged, follows no redirect and knows no proxy.

use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use client::{Code, Refusal, invalid};
use http_body_util::Full;
use hyper::Request;
use hyper::header::{HOST, USER_AGENT};
use hyper::http::response::Parts;
use hyper_util::rt::TokioIo;
use ipnet::IpNet;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_util::either::Either;
use url::{Position, Url};

use super::addresses::may_dial;

const MAX_URL: usize = 2048;
/// All that is read in a try, TLS included. A receiver could send interim heads without end.
const MAX_READ: u64 = 64 << 10;
/// For a whole try, and for each address that has another after it.
const TIMEOUT: Duration = Duration::from_secs(10);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

pub fn parse(text: &str) -> Result<Url, Refusal> {
    let is_sound = |url: &Url| {
        matches!(url.scheme(), "http" | "https")
            && url[Position::BeforeUsername..Position::BeforeHost].is_empty()
            && url.as_str().len() <= MAX_URL
    };
    Url::parse(text).ok().filter(is_sound).ok_or_else(|| {
        invalid(format!("give an https:// URL of up to {MAX_URL} bytes, with no user or password"))
    })
}

fn host(url: &Url) -> &str {
    url.host_str().unwrap_or_default().trim_matches(['[', ']'])
}

/// Those that may be dialled. It blocks. The refusal does not tell which private names exist.
pub fn resolve(url: &Url, allowed: &[IpNet]) -> Result<Vec<SocketAddr>, Refusal> {
    let all = (host(url), url.port_or_known_default().unwrap_or_default()).to_socket_addrs();
    let is_open = |it: &SocketAddr| may_dial(it.ip(), url.scheme() == "https", allowed);
    let open: Vec<_> = all.into_iter().flatten().filter(is_open).collect();
    let problem = "that is no https:// URL of a host with a public address; \
        check it, or ask the operator to list its network in api.notifications.allowed_networks";
    if open.is_empty() { Err(Refusal::new(Code::Forbidden, problem)) } else { Ok(open) }
}

/// Returns the head of the response, and reads no body.
pub async fn post(url: &Url, mut request: Request<Bytes>, allowed: Vec<IpNet>) -> Result<Parts> {
    *request.uri_mut() = url[Position::BeforePath..Position::AfterQuery].parse()?;
    request.headers_mut().insert(HOST, url.authority().parse()?);
    request.headers_mut().insert(USER_AGENT, "ledgerpost".parse()?);
    let exchange = async {
        let owned = url.clone();
        let tcp = connect(tokio::task::spawn_blocking(move || resolve(&owned, &allowed)).await??);
        let (input, output) =
            tokio::io::split(meter::metered(tcp.await.context("cannot connect")?));
        let stream = match (url.scheme(), tokio::io::join(input.take(MAX_READ), output)) {
            ("http", tcp) => Either::Left(tcp),
            (_, tcp) => {
                let name = host(url).to_owned().try_into()?;
                Either::Right(TlsConnector::from(client::system_trust()).connect(name, tcp).await?)
            }
        };
        let (mut sender, connection) =
            hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        let head =
            async move { Ok(sender.send_request(request.map(Full::new)).await?.into_parts().0) };
        let connection = async {
            _ = connection.await;
            std::future::pending().await
        };
        tokio::select! {
            head = head => head,
            never = connection => never,
        }
    };
    timeout(TIMEOUT, exchange).await.map_err(|_| anyhow!("no answer within {TIMEOUT:?}"))?
}

/// The families take turns, since a machine may have a route for one that leads nowhere.
async fn connect(mut addresses: Vec<SocketAddr>) -> std::io::Result<TcpStream> {
    let mut address = addresses.remove(0);
    while !addresses.is_empty() {
        if let Ok(Ok(tcp)) = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await {
            return Ok(tcp);
        }
        let other = addresses.iter().position(|it| it.is_ipv4() != address.is_ipv4());
        address = addresses.remove(other.unwrap_or(0));
    }
    TcpStream::connect(address).await
}
