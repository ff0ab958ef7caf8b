//! `ledgerpost history`.

use std::collections::VecDeque;

use anyhow::Result;
use client::{Client, Code, Page, Start};

use super::print::{self, Format, safe};
use super::target::Target;

pub const EXPIRED: &str = "warning: messages may have expired before they were read";

#[derive(clap::Args)]
pub struct Args {
    topic: String,
    /// How many messages.
    #[arg(short = 'n', long, value_name = "N", default_value_t = 50)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    /// Every message that is still kept.
    // Off by default. It follows the cursors for you; no gain was measured. It is off because a
    // topic can hold 30 days of messages, which count in the read quota. Turn it on for an export.
    // No journal entry.
    #[arg(long, conflicts_with = "limit")]
    all: bool,
    /// Ends at this cursor, which an earlier call printed.
    #[arg(long, value_name = "CURSOR", allow_hyphen_values = true)]
    before: Option<String>,
    /// Starts at this cursor, which an earlier call printed, and reads forwards.
    #[arg(long, value_name = "CURSOR", allow_hyphen_values = true, conflicts_with = "before")]
    after: Option<String>,
    /// Settles for what the keepers that answer have, if they are too few to be sure.
    // Off by default. It gives a page where a whole one is refused, as 2.6% were in simulated
    // outages. It is off because the page may lack a message. Turn it on when the refusal names it.
    // See journal/reading-four-keepers.md.
    #[arg(long)]
    partial: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

pub async fn run(args: Args) -> Result<()> {
    let client = args.target.client().await?.retry_for(mesh::DEADLINE);
    let limit = if args.all { usize::MAX } else { args.limit as usize };
    let start = match (&args.before, &args.after) {
        (Some(cursor), _) => Start::Before(cursor),
        (_, Some(cursor)) => Start::After(cursor),
        _ => Start::Latest,
    };
    let pages = read(&client, &args.topic, start, limit, args.partial).await;
    let pages = pages.inspect_err(|error| {
        if !args.partial && is_unavailable(error) {
            eprintln!("To read what the keepers that do answer have, add --partial");
        }
    })?;
    if pages.iter().any(|page| page.expired) {
        eprintln!("{EXPIRED}");
    }
    for message in pages.iter().flat_map(|page| &page.messages) {
        print::message(&args.topic, message, args.format)?;
    }
    warn_if_incomplete(&pages);
    if args.before.is_none() {
        eprintln!("For newer messages, use --after {}", safe(&pages[pages.len() - 1].newer));
    }
    if let Some(cursor) = pages[0].older.as_ref().filter(|_| args.after.is_none()) {
        eprintln!("For older messages, add --before {}", safe(cursor));
    }
    Ok(())
}

pub fn warn_if_incomplete(pages: &VecDeque<Page>) {
    if pages.iter().any(|page| !page.complete) {
        eprintln!("warning: too few keepers answered, so messages may be missing");
    }
}

pub fn is_unavailable(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(client::Error::Refused(it)) if it.code == Code::Unavailable)
}

/// The pages that hold the `limit` messages next to `start`, oldest first. There is at least one.
pub async fn read(
    client: &Client,
    topic: &str,
    start: Start<'_>,
    mut limit: usize,
    partial: bool,
) -> Result<VecDeque<Page>> {
    let (mut pages, forwards) = (VecDeque::new(), matches!(start, Start::After(_)));
    let mut next: Option<String> = None;
    loop {
        let onward = if forwards { Start::After } else { Start::Before };
        let (start, size) =
            (next.as_deref().map_or(start, onward), limit.min(mesh::MAX_PAGE) as u32);
        let page = match partial {
            true => client.partial_history(topic, start, size).await?,
            false => client.history(topic, start, size).await?,
        };
        limit = limit.saturating_sub(page.messages.len());
        if forwards {
            next = page.more.then(|| page.newer.clone());
            pages.push_back(page);
        } else {
            next.clone_from(&page.older);
            pages.push_front(page);
        }
        if limit == 0 || next.is_none() {
            return Ok(pages);
        }
    }
}
