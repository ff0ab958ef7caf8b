//! `ledgerpost tail`.

use std::collections::{HashSet, VecDeque};

use anyhow::Result;
use client::{Client, Event, Notice, Page, Start, Subscription};

use super::history::{EXPIRED, is_unavailable, read, warn_if_incomplete};
use super::print::{self, Format, safe};
use super::target::Target;

#[derive(clap::Args)]
pub struct Args {
    topic: String,
    /// How many stored messages to start with.
    #[arg(short = 'n', long, value_name = "N", default_value_t = 10)]
    last: usize,
    /// Exits after this many new messages.
    #[arg(long, value_name = "N")]
    count: Option<usize>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { topic, last, count, format, target }: Args) -> Result<()> {
    let client = target.client().await?.retry_for(mesh::DEADLINE);
    let (pages, mut subscription) = begin(&client, &topic, last).await?;
    warn_if_incomplete(&pages);
    let mut shown = HashSet::new();
    for message in pages.iter().flat_map(|page| &page.messages) {
        print::message(&topic, message, format)?;
        shown.insert(message.id);
    }
    let mut printed = 0;
    while count != Some(printed) {
        match subscription.next_event().await? {
            // A cursor never skips a message, but may repeat one.
            Event::Message(message) if shown.contains(&message.id) => {}
            Event::Message(message) => {
                print::message(&topic, &message, format)?;
                printed += 1;
            }
            Event::Notice(notice) => eprintln!("{}", describe(&notice)),
        }
    }
    Ok(())
}

/// The `last` messages, and a stream of those that follow.
async fn begin(
    client: &Client,
    topic: &str,
    last: usize,
) -> Result<(VecDeque<Page>, Subscription)> {
    let pages = match last {
        0 => Ok(VecDeque::new()),
        _ => read(client, topic, Start::Latest, last, false).await,
    };
    // A stream needs fewer keepers than a whole page. A partial page's cursor may lead far back.
    if pages.as_ref().is_err_and(is_unavailable) {
        let subscription = client.subscribe(topic, None).await?;
        return Ok((read(client, topic, Start::Latest, last, true).await?, subscription));
    }
    let pages = pages?;
    let subscription = client.subscribe(topic, pages.back().map(|page| &*page.newer)).await?;
    Ok((pages, subscription))
}

fn describe(notice: &Notice) -> String {
    match notice {
        Notice::Interrupted(why) => {
            format!("warning: messages are held up: {}", safe(&why.to_string()))
        }
        Notice::Live => "Live again.".into(),
        Notice::Expired => EXPIRED.into(),
    }
}
