//! The chat page and the console. They hold no secret, so they need no token.
//!
//! `npm run build` in `web/` writes the files.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::LazyLock;

use axum::Router;
use axum::extract::State;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, ETAG, IF_NONE_MATCH, REFERRER_POLICY,
    X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderMap, HeaderName, StatusCode};
use axum::response::{IntoResponse, Redirect};
use axum::routing::get;

use super::Api;

const HTML: &str = "text/html; charset=utf-8";
const MANIFEST: &str = "application/manifest+json";
const SCRIPT: &str = "text/javascript; charset=utf-8";

/// Path, type and contents.
const FILES: [(&str, &str, &[u8]); 9] = [
    ("/", HTML, include_bytes!("../../pages/chat.html")),
    ("/console", HTML, include_bytes!("../../pages/console.html")),
    ("/assets/chat.js", SCRIPT, include_bytes!("../../pages/chat.js")),
    ("/assets/console.js", SCRIPT, include_bytes!("../../pages/console.js")),
    ("/assets/style.css", "text/css; charset=utf-8", include_bytes!("../../pages/style.css")),
    ("/assets/icon.svg", "image/svg+xml", include_bytes!("../../pages/icon.svg")),
    ("/assets/icon.png", "image/png", include_bytes!("../../pages/icon.png")),
    ("/assets/chat.webmanifest", MANIFEST, include_bytes!("../../pages/chat.webmanifest")),
    // A service worker serves only pages in its own folder.
    ("/worker.js", SCRIPT, include_bytes!("../../pages/worker.js")),
];

/// With it a browser keeps the files until they change, which spares the operator's bill.
static TAG: LazyLock<String> = LazyLock::new(|| {
    format!("\"{:x}\"", BuildHasherDefault::<DefaultHasher>::new().hash_one(FILES))
});

/// The browser refuses to turn any string into markup or script. The one trusted type names `worker.js`.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self' data:; manifest-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types worker; connect-src 'self'";

const HEADERS: [(HeaderName, &str); 3] = [
    (X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (REFERRER_POLICY, "no-referrer"),
    (CACHE_CONTROL, "no-cache"),
];

/// A page may also call this node's siblings.
fn policy(Api(chat): &Api) -> [(HeaderName, String); 1] {
    let mut policy = POLICY.to_owned();
    for sibling in &chat.service.users.siblings().present {
        let origin = source(&sibling.url);
        policy += &format!(" {origin} {}", origin.replacen("http", "ws", 1));
    }
    [(CONTENT_SECURITY_POLICY, policy)]
}

/// What lets a page call `url`. A policy can name no IPv6 address, nor a host with `_`, so that is any host at its port.
fn source(url: &str) -> String {
    let (scheme, rest) = url.split_once("://").unwrap_or_default();
    let authority = rest.split('/').next().unwrap_or_default();
    let colon = authority.rfind(':').filter(|_| !authority.ends_with(']'));
    let (host, port) = authority.split_at(colon.unwrap_or(authority.len()));
    let has_name = host.bytes().all(|it| it.is_ascii_alphanumeric() || b"-.".contains(&it));
    format!("{scheme}://{}{port}", if has_name { host } else { "*" })
}

pub fn router() -> Router<Api> {
    // Relative, so that it holds behind a proxy's path.
    let start = Router::new().route("/console/", get(async || Redirect::permanent("../console")));
    FILES.into_iter().fold(start, |router, (path, kind, body)| {
        let serve = move |State(api), asked: HeaderMap| async move {
            let tag = TAG.as_str();
            let head = (policy(&api), HEADERS, [(CONTENT_TYPE, kind), (ETAG, tag)]);
            // A proxy that compresses puts `W/` before the tag.
            let kept = asked.get(IF_NONE_MATCH).and_then(|it| it.to_str().ok());
            if kept.is_some_and(|it| it.contains(tag)) {
                return (StatusCode::NOT_MODIFIED, head, ()).into_response();
            }
            (head, body).into_response()
        };
        router.route(path, get(serve))
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_policy_names_each_host_that_it_can() {
        for (url, source) in [
            ("https://a-1.example/chat", "https://a-1.example"),
            ("http://10.0.0.1:7700", "http://10.0.0.1:7700"),
            ("http://[::1]:7700/x", "http://*:7700"),
            ("https://[2001:db8::1]", "https://*"),
            ("https://a_b.example:8443", "https://*:8443"),
        ] {
            assert_eq!(super::source(url), source);
        }
    }
}
