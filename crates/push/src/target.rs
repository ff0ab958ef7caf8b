//! What Web Push (RFC 8030, 8291 and 8292) and Standard Webhooks send, and what their answers mean.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use aws_lc_rs::encoding::{AsDer, Pkcs8V1Der};
use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED_SIGNING as ES256, EcdsaKeyPair, KeyPair};
use aws_lc_rs::{agreement, hmac};
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD as BASE64_URL, Engine};
use bytes::Bytes;
use client::notifications::Notification;
use client::{Refusal, invalid};
use hyper::header::{AUTHORIZATION, CONTENT_ENCODING, CONTENT_TYPE, DATE, RETRY_AFTER};
use hyper::{HeaderMap, Method, Request};
use parking_lot::Mutex;
use rooms::text::excerpt;
use serde::{Deserialize, Serialize};
use serde_json::json;
use url::Url;
use web_push_native::p256::PublicKey;

use super::sender;
use crate::Notifications;

/// Nothing notifies that the node has had for longer, and a push service keeps a push as long.
pub const MAX_AGE: Duration = Duration::from_secs(24 * 3600);
/// The characters of text in a push. With each escaped, it still fits [`MAX_PUSH`] bytes.
const PUSHED: usize = 300;
const MAX_PUSH: u32 = 4096;
/// In a push's header. RFC 8291 wants it above the record's length, and the library writes just that length.
const RECORD_SIZE: std::ops::Range<usize> = 16..20;
const VAPID_LIFE: Duration = Duration::from_secs(12 * 3600);
/// Apple asks that a token be made no more often, in seconds.
const VAPID_REUSE: u64 = 3600;
/// Past so many, a token serves once. Users name the audiences.
const MAX_TOKENS: usize = 1024;
const UNREACHABLE: &str = "it could not be reached; check its host, port and certificate, \
    or ask the operator, whose log has the cause";

#[derive(Clone, Serialize, Deserialize)]
pub struct Target {
    pub url: Url,
    pub keys: Keys,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Keys {
    Push { p256dh: Vec<u8>, auth: [u8; 16], site: Option<String> },
    Webhook { secret: [u8; 32] },
}

pub enum Outcome {
    Delivered,
    /// The receiver wants nothing more.
    Gone,
    /// It will never take this notification.
    Rejected(String),
    /// With how long it has asked the node to wait.
    Failed(String, Duration),
}

/// The key by which push services know this node.
pub struct Vapid {
    key: EcdsaKeyPair,
    /// By audience and contact, each with the time when it was made.
    tokens: Mutex<HashMap<Parties, (u64, String)>>,
}

type Parties = (String, Option<String>);

/// One try.
pub struct Delivery {
    pub target: Target,
    /// The same in each try.
    pub id: String,
    pub notification: Notification,
    /// A webhook needs none.
    pub vapid: Option<Arc<Vapid>>,
    pub config: Notifications,
}

pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system supplies randomness");
    bytes
}

impl Target {
    pub fn webhook(url: &str) -> Result<Self, Refusal> {
        Ok(Self { url: sender::parse(url)?, keys: Keys::Webhook { secret: random() } })
    }

    pub fn push(
        endpoint: &str,
        p256dh: &str,
        auth: &str,
        site: Option<&str>,
    ) -> Result<Self, Refusal> {
        let decode = |text: &str| BASE64_URL.decode(text.trim_end_matches('=')).ok();
        let p256dh = decode(p256dh).filter(|it| PublicKey::from_sec1_bytes(it).is_ok());
        let (p256dh, auth) = p256dh
            .zip(decode(auth).and_then(|it| it.try_into().ok()))
            .ok_or_else(|| invalid("give p256dh and auth in base64url, as the browser does"))?;
        let site = site.map(sender::parse).transpose()?;
        let site = site.filter(|it| it.scheme() == "https").map(|it| origin(&it));
        Ok(Self { url: sender::parse(endpoint)?, keys: Keys::Push { p256dh, auth, site } })
    }

    /// Refuses a push that Apple would never take, since it would name nobody to contact.
    pub fn check_contact(&self, config: &Notifications) -> Result<(), Refusal> {
        let is_apples = self.url.domain().is_some_and(|it| it.ends_with(".push.apple.com"));
        match self.keys {
            Keys::Push { site: None, .. } if is_apples && config.contact.is_none() => Err(invalid(
                "Apple's pushes need a contact: give an https:// site, or ask the operator to set api.notifications.contact",
            )),
            _ => Ok(()),
        }
    }

    pub fn is_push(&self) -> bool {
        matches!(self.keys, Keys::Push { .. })
    }

    /// A webhook's, as its user is shown it.
    pub fn secret(&self) -> Option<String> {
        let Keys::Webhook { secret } = &self.keys else { return None };
        Some(format!("whsec_{}", BASE64_STANDARD.encode(secret)))
    }
}

impl Vapid {
    /// In PKCS #8.
    pub fn generate() -> Result<Vec<u8>> {
        Ok(EcdsaKeyPair::generate(&ES256)?.to_pkcs8v1()?.as_ref().into())
    }

    /// The same, from a secret `seed`.
    pub fn derive(seed: &[u8; 32]) -> Result<Vec<u8>> {
        let key = agreement::PrivateKey::from_private_key(&agreement::ECDH_P256, seed)?;
        Ok(AsDer::<Pkcs8V1Der>::as_der(&key)?.as_ref().into())
    }

    pub fn load(pkcs8: &[u8]) -> Result<Self> {
        Ok(Self { key: EcdsaKeyPair::from_pkcs8(&ES256, pkcs8)?, tokens: Mutex::default() })
    }

    pub fn public_key(&self) -> String {
        BASE64_URL.encode(self.key.public_key())
    }

    fn authorization(&self, url: &Url, contact: Option<&String>, now: u64) -> Result<String> {
        let (mut tokens, parties) = (self.tokens.lock(), (origin(url), contact.cloned()));
        tokens.retain(|_, (made, _)| (*made..=*made + VAPID_REUSE).contains(&now));
        if let Some((_, token)) = tokens.get(&parties) {
            return Ok(token.clone());
        }
        let token = self.sign(url, contact, now)?;
        if tokens.len() < MAX_TOKENS {
            tokens.insert(parties, (now, token.clone()));
        }
        Ok(token)
    }

    fn sign(&self, url: &Url, contact: Option<&String>, now: u64) -> Result<String> {
        let mut claims = json!({ "aud": origin(url), "exp": now + VAPID_LIFE.as_secs() });
        contact.into_iter().for_each(|it| claims["sub"] = json!(it));
        let parts = [json!({ "typ": "JWT", "alg": "ES256" }), claims];
        let token = parts.map(|it| BASE64_URL.encode(it.to_string())).join(".");
        let signature = BASE64_URL.encode(self.key.sign(&SystemRandom::new(), token.as_bytes())?);
        Ok(format!("vapid t={token}.{signature}, k={}", self.public_key()))
    }
}

impl Delivery {
    pub async fn send(self) -> Outcome {
        let allowed = self.config.allowed_networks.clone();
        let head =
            match async { sender::post(&self.target.url, self.request()?, allowed).await }.await {
                Ok(head) => head,
                Err(error) => return Outcome::Failed(self.report(&error), Duration::ZERO),
            };
        let problem = format!("it answered {}", head.status);
        match head.status.as_u16() {
            200..300 => Outcome::Delivered,
            410 => Outcome::Gone,
            // A webhook's server says this too while it is being deployed.
            404 if self.target.is_push() => Outcome::Gone,
            400 | 413 | 422 => Outcome::Rejected(problem),
            _ => Outcome::Failed(problem, asked_pause(&head.headers).unwrap_or_default()),
        }
    }

    /// Logs the cause, and returns what the user is told. The cause would let them survey others' ports.
    fn report(&self, error: &anyhow::Error) -> String {
        let (receiver, cause) = (origin(&self.target.url), format!("{error:#}"));
        tracing::info!(receiver, cause, "cannot deliver a notification");
        if error.is::<Refusal>() { cause } else { UNREACHABLE.into() }
    }

    fn request(&self) -> Result<Request<Bytes>> {
        let (request, now) =
            (Request::builder().method(Method::POST), clock::wall_clock().0 / 1_000_000);
        Ok(match &self.target.keys {
            Keys::Webhook { secret } => {
                let body = serde_json::to_string(&self.notification)?;
                let key = hmac::Key::new(hmac::HMAC_SHA256, secret);
                let signature = hmac::sign(&key, format!("{}.{now}.{body}", self.id).as_bytes());
                request
                    .header(CONTENT_TYPE, "application/json")
                    .header("webhook-id", &self.id)
                    .header("webhook-timestamp", now)
                    .header(
                        "webhook-signature",
                        format!("v1,{}", BASE64_STANDARD.encode(signature)),
                    )
                    .body(body.into())?
            }
            Keys::Push { p256dh, auth, site } => {
                let mut short = self.notification.clone();
                short.data.text = short.data.text.map(|it| excerpt(&it, PUSHED));
                let key = PublicKey::from_sec1_bytes(p256dh)?;
                let mut body = web_push_native::encrypt(serde_json::to_vec(&short)?, &key, auth)?;
                body[RECORD_SIZE].copy_from_slice(&MAX_PUSH.to_be_bytes());
                // A device that is off gets only each room's latest. The service learns no room's id.
                let topic = blake3::hash(&[*auth, short.data.room.0].concat());
                let contact = self.config.contact.as_ref().or(site.as_ref());
                request
                    .header(
                        AUTHORIZATION,
                        self.vapid
                            .as_ref()
                            .context("the node has no key for Web Push")?
                            .authorization(&self.target.url, contact, now)?,
                    )
                    .header(CONTENT_TYPE, "application/octet-stream")
                    .header(CONTENT_ENCODING, "aes128gcm")
                    .header("ttl", MAX_AGE.as_secs())
                    .header("urgency", "high")
                    .header("topic", &topic.to_hex()[..32])
                    .body(body.into())?
            }
        })
    }
}

/// `Retry-After` is in seconds, or a date by the receiver's clock (RFC 9110, section 10.2.3).
fn asked_pause(headers: &HeaderMap) -> Option<Duration> {
    let text = |name| headers.get(name)?.to_str().ok();
    let date = |name| httpdate::parse_http_date(text(name)?).ok();
    match text(RETRY_AFTER)?.parse() {
        Ok(seconds) => Some(Duration::from_secs(seconds)),
        Err(_) => {
            date(RETRY_AFTER)?.duration_since(date(DATE).unwrap_or_else(SystemTime::now)).ok()
        }
    }
}

fn origin(url: &Url) -> String {
    url.origin().ascii_serialization()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_serves_its_audience_and_contact_for_an_hour() {
        let vapid = Vapid::load(&Vapid::generate().unwrap()).unwrap();
        let token = |url: &str, contact: &str, now| {
            vapid.authorization(&url.parse().unwrap(), Some(&contact.into()), now).unwrap()
        };
        let first = token("https://a.example/1", "mailto:a", 100);
        assert_eq!(token("https://a.example/2", "mailto:a", 3700), first);
        assert_ne!(token("https://b.example/1", "mailto:a", 3700), first);
        assert_ne!(token("https://a.example/1", "mailto:b", 3700), first);
        let second = token("https://a.example/1", "mailto:a", 3701);
        assert_ne!(second, first);
        assert_ne!(token("https://a.example/1", "mailto:a", 50), second, "the clock was set back");
    }

    #[test]
    fn a_push_through_apple_needs_a_contact() {
        let is_taken = |host: &str, site: Option<&str>, contact: Option<&str>| {
            let keys = Keys::Push { p256dh: Vec::new(), auth: [0; 16], site: site.map(Into::into) };
            let config = Notifications { contact: contact.map(Into::into), ..Default::default() };
            Target { url: format!("https://{host}/1").parse().unwrap(), keys }
                .check_contact(&config)
                .is_ok()
        };
        assert!(!is_taken("web.push.apple.com", None, None));
        assert!(is_taken("web.push.apple.com", Some("https://chat.example"), None));
        assert!(is_taken("web.push.apple.com", None, Some("mailto:ada@chat.example")));
        assert!(is_taken("push.example", None, None));
    }

    #[test]
    fn a_pause_is_asked_for_in_seconds_or_by_a_date() {
        let pause = |headers: &[(hyper::header::HeaderName, &str)]| {
            let headers = headers.iter().map(|(name, it)| (name.clone(), it.parse().unwrap()));
            asked_pause(&headers.collect()).map(|it| it.as_secs())
        };
        let (early, late) = ("Tue, 05 Jan 2027 09:30:00 GMT", "Tue, 05 Jan 2027 09:31:00 GMT");
        assert_eq!(pause(&[(RETRY_AFTER, "60")]), Some(60));
        assert_eq!(pause(&[(RETRY_AFTER, late), (DATE, early)]), Some(60));
        assert_eq!(pause(&[(RETRY_AFTER, early), (DATE, late)]), None);
        let soon = httpdate::fmt_http_date(SystemTime::now() + Duration::from_secs(600));
        assert!(matches!(pause(&[(RETRY_AFTER, &soon)]), Some(500..=600)));
    }
}
