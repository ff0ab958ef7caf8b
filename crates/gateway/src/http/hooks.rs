//! Incoming webhooks. The path is the secret, so there is no token.

use axum::extract::{Request, State};
use client::Refusal;

use super::error::Result;
use super::{Api, extract};

/// Holds the longest message with every byte escaped.
const MAX_BODY: usize = 512 << 10;

pub async fn post(State(Api(chat)): State<Api>, request: Request) -> Result<&'static str> {
    let (head, body) = request.into_parts();
    extract::check_query(&head.method, &head.uri)?;
    let secret = extract::path_name(&head.uri)?;
    let caller = chat.hook(&secret).await?;
    extract::seat(&head.extensions).claim(caller.user())?;
    let _memory = caller.lease(extract::most_bytes(&body, MAX_BODY)).map_err(Refusal::unsent)?;
    let body = extract::body(body, MAX_BODY).await?;
    // Older programs send the JSON as the one field of a form.
    let field = body.strip_prefix(b"payload=").map(|field| {
        let spaced = Vec::from_iter(field.iter().map(|it| if *it == b'+' { b' ' } else { *it }));
        Vec::from_iter(percent_encoding::percent_decode(&spaced))
    });
    caller.relay(&secret, field.as_deref().unwrap_or(&body)).await?;
    Ok("ok")
}
