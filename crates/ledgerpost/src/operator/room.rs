//! `ledgerpost room`.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, IsTerminal, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use chat::answer::Updates;
use chat::{Call, Labels, lines};
use client::Endpoint;

use super::print::{self, Format, safe, say};
use super::target::Target;

const RETRY: Duration = Duration::from_secs(1);
/// Of a longer file so much is read, which is enough for the node to refuse it.
const MAX_READ: u64 = 32 << 20;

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
    /// Sends a file of up to 25 MB.
    Upload { room: String, file: PathBuf, text: Option<String> },
    /// Saves a message's file as a new file, or with - writes it to standard output.
    Download { room: String, message: String, file: PathBuf },
}

pub async fn run(Args { action, format, target }: Args) -> Result<()> {
    let mut call = match action {
        Action::Call(Call::Export { room: Some(room) }) => {
            return target.endpoint()?.fetch_all(&room, print::json).await;
        }
        Action::Call(call) => call,
        Action::Tail => return tail(target.endpoint()?, format).await,
        Action::Upload { room, file, text } => {
            return upload(target.endpoint()?, &room, &file, &text.unwrap_or_default(), format)
                .await;
        }
        Action::Download { room, message, file } => {
            return download(target.endpoint()?, &room, &message, &file).await;
        }
    };
    // An export in the arguments would be in the shell's history, and in the list of processes.
    if let Call::Import { account, .. } = &mut call
        && account == "-"
    {
        let mut bytes = Vec::new();
        io::stdin().read_to_end(&mut bytes)?;
        *account = durable::decode_text(&bytes).context("cannot read the export")?;
    }
    let answer = match &call {
        Call::SignUp { code, name, .. } => {
            let answer = target.guest(code)?.sign_up(code, name).await?;
            // She is a user all the same, and must get her token.
            if let Some(warning) = answer["warning"].as_str() {
                eprintln!("warning: {}", safe(warning));
            }
            answer
        }
        _ => match target.endpoint()?.chat(&call).await {
            // It holds on that node, as a user's revocation does.
            Err(error) if error.to_string().contains(client::REVOCATIONS_OWED) => {
                eprintln!("warning: {}", client::REVOCATIONS_OWED);
                serde_json::json!({})
            }
            result => result?,
        },
    };
    if format.json {
        return print::json(&answer);
    }
    if matches!(call, Call::Recover { .. }) && answer["accounts"][0].is_null() {
        anyhow::bail!(
            "no former user of that name had an account; a present one can `export` theirs"
        );
    }
    let me = async { target.endpoint().ok()?.chat(&Call::Me {}).await.ok() };
    Ok(lines(&call, answer, me).await.iter().try_for_each(|line| say!("{}", safe(line)))?)
}

async fn upload(
    endpoint: Endpoint,
    room: &str,
    path: &Path,
    text: &str,
    format: Format,
) -> Result<()> {
    let (name, mut data) = (path.file_name().unwrap_or_default().to_string_lossy(), Vec::new());
    let read = File::open(path).and_then(|file| file.take(MAX_READ).read_to_end(&mut data));
    read.with_context(|| format!("cannot read {}", path.display()))?;
    let message = endpoint.send_file(room, &name, &data, text, progress(data.len() as u64)).await?;
    if format.json {
        return print::json(&message);
    }
    Ok(say!("{}", safe(message["id"].as_str().unwrap_or_default()))?)
}

async fn download(endpoint: Endpoint, room: &str, message: &str, path: &Path) -> Result<()> {
    let message = &endpoint.fetch_message(room, message).await?;
    let size = message["file"]["size"].as_u64().unwrap_or(0);
    let data = endpoint.fetch_file(message, progress(size)).await?;
    let written = match path == "-" {
        true => io::stdout().write_all(&data).and_then(|()| io::stdout().flush()),
        false => durable::Draft::new(path).and_then(|mut draft| {
            draft.file.write_all(&data)?;
            draft.keep(false)
        }),
    };
    written.with_context(|| format!("cannot write {}", path.display()))
}

fn progress(size: u64) -> impl Fn(usize) {
    move |done| match 100 * done as u64 / size.max(1) {
        _ if !io::stderr().is_terminal() => {}
        100.. => eprint!("    \r"),
        percent => eprint!("{percent:3}%\r"),
    }
}

/// The latest messages, with a hash of each one's text, the newer half first. A sibling that takes over repeats them.
#[derive(Default)]
struct Printed([HashMap<String, [u8; 16]>; 2]);

impl Printed {
    const HALF: usize = 100_000;
    /// A sibling that was away repeats messages from up to so long before a `resume`.
    const BACKLOG: Duration = Duration::from_secs(16 * 60);

    /// Returns whether it is new, or has another text.
    fn add(&mut self, message: &chat::answer::Message) -> bool {
        let text = base::short_hash(message.text.as_deref().unwrap_or_default().as_bytes());
        let id = message.id.to_string();
        let before = self.forget(&id);
        if self.0[0].len() >= Self::HALF {
            self.0[1] = std::mem::take(&mut self.0[0]);
        }
        self.0[0].insert(id, text);
        before != Some(text)
    }

    /// Counts as printed all that a sibling would repeat from before now. Returns the last answer.
    async fn skip(&mut self, endpoint: &Endpoint, resume: u64) -> Result<Updates> {
        let resume = Some(resume.saturating_sub(Self::BACKLOG.as_micros() as u64));
        let mut call = Call::Updates { after: None, resume, wait: false };
        let mut earlier = Self::default();
        loop {
            let page: Updates = endpoint.chat(&call).await?;
            page.messages.iter().for_each(|it| _ = earlier.add(it));
            if !page.more {
                *self = earlier;
                return Ok(page);
            }
            call = Call::Updates { after: Some(page.cursor), resume: None, wait: false };
        }
    }

    fn forget(&mut self, id: &str) -> Option<[u8; 16]> {
        self.0.iter_mut().find_map(|it| it.remove(id))
    }
}

async fn tail(endpoint: Endpoint, format: Format) -> Result<()> {
    let (mut after, mut is_held_up, mut labels) = (None, false, Labels::default());
    let mut printed = Printed::default();
    loop {
        match endpoint.chat::<Updates>(&Call::Updates { after, resume: None, wait: true }).await {
            Ok(mut updates) => {
                if let Some(resume) = updates.resume.filter(|_| after.is_none() && !format.json) {
                    updates.cursor = printed
                        .skip(&endpoint, resume)
                        .await
                        .map_or(updates.cursor, |it| it.cursor);
                }
                if after.replace(updates.cursor).is_none() || std::mem::take(&mut is_held_up) {
                    eprintln!("Live.");
                }
                match format.json {
                    true if updates.is_empty() => {}
                    true => print::json(&updates)?,
                    false => {
                        // Such a message has been printed, and its first id still names it.
                        for it in updates.messages.extract_if(.., |it| it.replaces.is_some()) {
                            updates.deleted.retain(|old| Some(old.id) != it.replaces);
                        }
                        updates.messages.retain(|it| printed.add(it));
                        updates.edited.retain(|it| printed.add(it));
                        for it in &updates.deleted {
                            printed.forget(&it.id.to_string());
                        }
                        // A channel may have been renamed.
                        if updates.me {
                            labels = Labels::default();
                        }
                        let me = async { endpoint.chat(&Call::Me {}).await.ok() };
                        let lines = labels.apply(me, |it| updates.lines(it).collect()).await;
                        lines.iter().try_for_each(|line| say!("{}", safe(line)))?;
                    }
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
