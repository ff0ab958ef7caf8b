//! `ledgerpost history`.

use std::collections::VecDeque;

use anyhow::Result;
use client::{Client, Page, Start};

use super::print::{self, Format, safe};
use super::target::Target;

#[derive(clap::Args)]
pub struct Args {
    topic: String,
    /// How many of the latest messages.
    #[arg(short = 'n', long, value_name = "N", default_value_t = 50)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    /// Every message that is still kept.
    #[arg(long, conflicts_with = "limit")]
    all: bool,
    /// Ends at this cursor, which an earlier call printed.
    #[arg(long, value_name = "CURSOR", allow_hyphen_values = true)]
    before: Option<String>,
    /// Settles for what one keeper has, if too few answer.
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
    let pages = read_back(&client, &args.topic, args.before, limit, args.partial).await?;
    for message in pages.iter().flat_map(|page| &page.messages) {
        print::message(&args.topic, message, args.format)?;
    }
    if pages.iter().any(|page| !page.complete) {
        eprintln!("warning: too few keepers answered, so messages may be missing");
    }
    if let Some(cursor) = &pages[0].older {
        eprintln!("For older messages, add --before {}", safe(cursor));
    }
    Ok(())
}

/// The pages that hold the last `limit` messages, oldest first. There is at least one.
pub async fn read_back(
    client: &Client,
    topic: &str,
    mut before: Option<String>,
    mut limit: usize,
    partial: bool,
) -> Result<VecDeque<Page>> {
    let mut pages = VecDeque::new();
    loop {
        let start = before.as_deref().map_or(Start::Latest, Start::Before);
        let size = limit.min(mesh::MAX_PAGE) as u32;
        let page = match partial {
            true => client.partial_history(topic, start, size).await?,
            false => client.history(topic, start, size).await?,
        };
        limit = limit.saturating_sub(page.messages.len());
        before.clone_from(&page.older);
        pages.push_front(page);
        if limit == 0 || before.is_none() {
            return Ok(pages);
        }
    }
}
