//! `ledgerpost room`.

use std::io;
use std::time::Duration;

use anyhow::Result;
use client::Endpoint;
use gateway::chat::answer::Updates;
use gateway::chat::{Call, lines};

use super::print::{self, Format, safe, say};
use super::target::Target;

const RETRY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Action {
    #[command(flatten)]
    Call(Call),
    /// Prints the new messages and deletions of all your rooms as they come.
    Tail,
}

pub async fn run(Args { action, format, target }: Args) -> Result<()> {
    let Action::Call(mut call) = action else { return tail(target.endpoint()?, format).await };
    // An export in the arguments would be in the shell's history, and in the list of processes.
    if let Call::Import { account } = &mut call
        && account == "-"
    {
        *account = io::read_to_string(io::stdin())?;
    }
    let endpoint =
        if matches!(call, Call::SignUp { .. }) { target.guest()? } else { target.endpoint()? };
    let answer = endpoint.chat(&call).await?;
    if format.json {
        return print::json(&answer);
    }
    Ok(lines(&call, answer).iter().try_for_each(|line| say!("{}", safe(line)))?)
}

async fn tail(endpoint: Endpoint, format: Format) -> Result<()> {
    let (mut after, mut is_held_up) = (None, false);
    loop {
        match endpoint.chat::<Updates>(&Call::Updates { after, wait: true }).await {
            Ok(updates) => {
                if after.replace(updates.cursor).is_none() || std::mem::take(&mut is_held_up) {
                    eprintln!("Live.");
                }
                match format.json {
                    true if updates.is_empty() => {}
                    true => print::json(&updates)?,
                    false => updates.lines().try_for_each(|line| say!("{}", safe(&line)))?,
                }
            }
            Err(error) if error.is_temporary() && after.is_some() => {
                if !std::mem::replace(&mut is_held_up, true) {
                    eprintln!("Held up: {}", safe(&error.to_string()));
                }
                tokio::time::sleep(RETRY).await;
            }
            Err(error) => return Err(error.into()),
        }
    }
}
