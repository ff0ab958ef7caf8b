//! A webhook's server, or a push service with its browser, on loopback. It checks each signature.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::UNIX_EPOCH;

use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED, UnparsedPublicKey};
use axum::body::Bytes;
use axum::http::{HeaderMap, StatusCode, Uri};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use client::notifications::Notification;
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use web_push_native::p256::SecretKey;
use web_push_native::p256::elliptic_curve::sec1::ToSec1Point;

use crate::support::*;

pub const LOOPBACK: &str = r#"api.notifications.allowed_networks=["127.0.0.1/32"]"#;
/// In place of a status.
pub const SILENCE: u16 = 0;
const PATH: &str = "/hook?key=1";
const SITE: &str = "https://chat.example";
const AUTH: [u8; 16] = [7; 16];

pub struct Receiver {
    pub url: String,
    /// A webhook's secret, or the node's public key.
    pub key: String,
    /// The `webhook-id` of the last request.
    pub last_id: String,
    statuses: Arc<Mutex<VecDeque<u16>>>,
    requests: UnboundedReceiver<(Uri, HeaderMap, Bytes)>,
}

fn browser_key() -> SecretKey {
    SecretKey::from_slice(&[9; 32]).unwrap()
}

/// The fields of `add_push`.
pub fn push_to(url: &str) -> Value {
    let p256dh = BASE64.encode(browser_key().public_key().to_sec1_point(false));
    json!({ "endpoint": url, "p256dh": p256dh, "auth": BASE64.encode(AUTH), "site": SITE })
}

impl Receiver {
    pub async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}{PATH}", listener.local_addr().unwrap());
        let ((sender, requests), statuses) =
            (unbounded_channel(), Arc::<Mutex<VecDeque<_>>>::default());
        let script = statuses.clone();
        let app =
            axum::Router::new().fallback(async move |uri: Uri, headers: HeaderMap, body: Bytes| {
                let status = script.lock().unwrap().pop_front().unwrap_or(201);
                _ = sender.send((uri, headers, body));
                if status == SILENCE {
                    std::future::pending().await
                }
                (StatusCode::from_u16(status).unwrap(), [("location", "/elsewhere")])
            });
        tokio::spawn(axum::serve(listener, app).into_future());
        Self { url, key: String::new(), last_id: String::new(), statuses, requests }
    }

    /// Puts TLS in front, for the name `localhost`. Returns the certificate in PEM.
    pub async fn use_tls(&mut self) -> String {
        let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        let (chain, key) = (vec![made.cert.der().clone()], made.signing_key.serialize_der());
        let config = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(chain, key.try_into().unwrap());
        let acceptor = TlsAcceptor::from(Arc::new(config.unwrap()));
        let (plain, listener) =
            (self.url.parse::<Uri>().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        self.url = format!("https://localhost:{}{PATH}", listener.local_addr().unwrap().port());
        tokio::spawn(async move {
            while let Ok((tcp, _)) = listener.accept().await {
                let Ok(mut outer) = acceptor.accept(tcp).await else { continue };
                let mut inner =
                    TcpStream::connect(plain.authority().unwrap().as_str()).await.unwrap();
                _ = tokio::io::copy_bidirectional(&mut outer, &mut inner).await;
            }
        });
        made.cert.pem()
    }

    pub async fn webhook(person: &Person) -> Self {
        let it = Self::start().await;
        Self { key: person.endpoint().add_webhook(&it.url).await.unwrap().secret, ..it }
    }

    pub async fn push(person: &Person) -> Self {
        let (it, key) =
            (Self::start().await, text(&person.call("push_key", json!({})).await["key"]));
        person.call("add_push", push_to(&it.url)).await;
        Self { key, ..it }
    }

    /// For the next requests. Later ones succeed.
    pub fn will_answer(&self, statuses: &[u16]) {
        *self.statuses.lock().unwrap() = statuses.to_vec().into();
    }

    pub fn has_no_more(&self) -> bool {
        self.requests.is_empty()
    }

    pub async fn next(&mut self) -> Notification {
        let (uri, headers, body) =
            tokio::time::timeout(PATIENCE, self.requests.recv()).await.unwrap().unwrap();
        assert_eq!(uri, PATH);
        if !self.key.starts_with("whsec_") {
            return self.open_push(&headers, body.into());
        }
        standardwebhooks::Webhook::new(&self.key).unwrap().verify(&body, &headers).unwrap();
        self.last_id = headers["webhook-id"].to_str().unwrap().into();
        serde_json::from_slice(&body).unwrap()
    }

    /// A subscription is served in order, so this also shows that nothing came before them.
    pub async fn gets(&mut self, texts: &[&str]) {
        for text in texts {
            assert_eq!(self.next().await.data.text.as_deref(), Some(*text));
        }
    }

    fn open_push(&self, headers: &HeaderMap, body: Vec<u8>) -> Notification {
        let decode = |text: &str| BASE64.decode(text).unwrap();
        let vapid = headers["authorization"].to_str().unwrap().strip_prefix("vapid t=").unwrap();
        let (token, key) = vapid.split_once(", k=").unwrap();
        let (signed, signature) = token.rsplit_once('.').unwrap();
        assert_eq!(key, self.key);
        let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, decode(key));
        key.verify(signed.as_bytes(), &decode(signature)).unwrap();
        let parts: Vec<Value> =
            signed.split('.').map(|it| serde_json::from_slice(&decode(it)).unwrap()).collect();
        let (expiry, audience) = (parts[1]["exp"].as_u64().unwrap(), self.url.strip_suffix(PATH));
        assert_eq!(parts[0]["alg"], "ES256");
        assert_eq!(parts[1], json!({ "aud": audience, "exp": expiry, "sub": SITE }));
        assert!(expiry - UNIX_EPOCH.elapsed().unwrap().as_secs() <= 24 * 3600);
        assert!(headers["content-encoding"] == "aes128gcm" && headers["ttl"] == "86400");
        assert!(body.len() <= 4096 && headers["topic"].len() <= 32);
        serde_json::from_slice(&web_push_native::decrypt(body, &browser_key(), &AUTH).unwrap())
            .unwrap()
    }
}
