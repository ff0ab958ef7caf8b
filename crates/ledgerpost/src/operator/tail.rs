//! `ledgerpost tail`.

use std::collections::{HashSet, VecDeque};
use std::time::Instant;

use anyhow::Result;
use client::{Client, Event, MessageId, Notice, Page, Start, Subscription};

use super::history::{EXPIRED, is_unavailable, read, warn_if_incomplete};
use super::print::{self, Format, safe};
use super::target::Target;

/// How many messages are read at a time to find those that a stream and a page overlap in.
const OVERLAP_STEP: u32 = 100;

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
    let Beginning { pages, mut stored, mut subscription } = begin(&client, &topic, last).await?;
    warn_if_incomplete(&pages);
    for message in pages.iter().flat_map(|page| &page.messages) {
        print::message(&topic, message, format)?;
        stored.insert(message.id);
    }
    let mut printed = 0;
    while count != Some(printed) {
        match subscription.next_event().await? {
            // A cursor never skips a message, but may repeat one.
            Event::Message(message) if stored.contains(&message.id) => {}
            Event::Message(message) => {
                print::message(&topic, &message, format)?;
                printed += 1;
            }
            Event::Notice(notice) => eprintln!("{}", describe(&notice)),
        }
    }
    Ok(())
}

struct Beginning {
    /// The latest messages.
    pages: VecDeque<Page>,
    /// Messages from before them, which the stream may give although they are not new.
    stored: HashSet<MessageId>,
    subscription: Subscription,
}

async fn begin(client: &Client, topic: &str, last: usize) -> Result<Beginning> {
    let pages = match last {
        0 => Ok(VecDeque::new()),
        _ => read(client, topic, Start::Latest, last, false).await,
    };
    // A stream needs fewer keepers than a whole page. A partial page's cursor may lead far back.
    if pages.as_ref().is_err_and(is_unavailable) {
        let subscribed = Instant::now();
        let subscription = client.subscribe(topic, None).await?;
        let pages = read(client, topic, Start::Latest, last, true).await?;
        let stored = overlap(client, topic, &pages, subscribed).await;
        return Ok(Beginning { pages, stored, subscription });
    }
    let pages = pages?;
    let subscription = client.subscribe(topic, pages.back().map(|page| &*page.newer)).await?;
    Ok(Beginning { pages, stored: HashSet::new(), subscription })
}

/// The messages before `pages`, back to when the stream began. If a read fails, the rest of them
/// are only printed out of order.
async fn overlap(
    client: &Client,
    topic: &str,
    pages: &VecDeque<Page>,
    subscribed: Instant,
) -> HashSet<MessageId> {
    let mut stored = HashSet::new();
    let stamps = || pages.iter().flat_map(|page| &page.messages).map(|it| it.sent_at);
    // By the topic's own stamps, since this machine's clock may be wrong.
    let began = stamps().max().and_then(|newest| newest.checked_sub(subscribed.elapsed()));
    let (mut oldest, mut older) = (stamps().min(), pages[0].older.clone());
    while let Some(cursor) = older.filter(|_| oldest > began)
        && let Ok(page) = client.partial_history(topic, Start::Before(&cursor), OVERLAP_STEP).await
    {
        stored.extend(page.messages.iter().map(|it| it.id));
        (oldest, older) = (page.messages.first().map(|it| it.sent_at), page.older);
    }
    stored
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
