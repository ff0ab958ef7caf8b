//! `ledgerpost tail`.

use std::collections::HashSet;

use anyhow::Result;
use client::{Event, Notice, Start};

use super::history::{EXPIRED, read, warn_if_incomplete};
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
    let (mut shown, mut cursor) = (HashSet::new(), None);
    if last > 0 {
        // A stream needs fewer keepers than a whole page, and must not wait for one.
        let pages = read(&client, &topic, Start::Latest, last, true).await?;
        warn_if_incomplete(&pages);
        for page in pages {
            for message in &page.messages {
                print::message(&topic, message, format)?;
                shown.insert(message.id);
            }
            cursor = Some(page.newer);
        }
    }
    let mut subscription = client.subscribe(&topic, cursor.as_deref()).await?;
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

fn describe(notice: &Notice) -> String {
    match notice {
        Notice::Interrupted(why) => {
            format!("warning: messages are held up: {}", safe(&why.to_string()))
        }
        Notice::Live => "Live again.".into(),
        Notice::Expired => EXPIRED.into(),
    }
}
