//! `ledgerpost publish`.

use std::ffi::OsString;
use std::io::{self, Read};
use std::time::Duration;

use anyhow::{Context, Result};
use client::wire::{MAX_PAYLOAD, Receipt};
use serde_json::json;

use super::print::{self, Format, say, short};
use super::target::Target;

#[derive(clap::Args)]
pub struct Args {
    topic: String,
    /// The message, up to 64 KiB [default: standard input, as it is]
    text: Option<OsString>,
    /// How long to retry a temporary refusal. Retries never make a second message.
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = base::duration::parse)]
    retry_for: Duration,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

pub async fn run(args: Args) -> Result<()> {
    let payload = args.text.map_or_else(read_input, |text| Ok(text.into_encoded_bytes()))?;
    let client = args.target.client().await?.retry_for(args.retry_for);
    let Receipt { id, sent_at, copies } = client.publish(&args.topic, payload).await?;
    if args.format.json {
        let sent_at = print::time(Duration::from_micros(sent_at));
        return print::json(&json!({ "id": id, "sent_at": sent_at, "copies": copies }));
    }
    Ok(say!("{id} is stored on {}", copies.iter().map(short).collect::<Vec<_>>().join(" "))?)
}

/// Reads one byte too many at most, so that an endless input is refused like any long one.
fn read_input() -> Result<Vec<u8>> {
    let mut payload = Vec::new();
    let read = io::stdin().take(MAX_PAYLOAD as u64 + 1).read_to_end(&mut payload);
    read.map(|_| payload).context("cannot read standard input")
}
