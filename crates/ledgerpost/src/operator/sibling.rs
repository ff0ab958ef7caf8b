//! `ledgerpost sibling`.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use client::{Code, Error, Sibling};
use serde_json::json;

use super::invitation_file::ensure_absent;
use super::print::{self, Format, safe, say};
use super::target::Target;

/// A node that has just started, or has a long log to read, is asked again for so long.
const PATIENCE: Duration = Duration::from_secs(60);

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
    /// Writes the secret with which other nodes become siblings of this one. It also rebuilds a lost node.
    Secret {
        /// It must not exist yet.
        file: PathBuf,
        /// Where users reach this node's API. It is needed the first time, and when it changes.
        #[arg(long)]
        url: Option<String>,
    },
    /// Makes this node, which runs and has no users, a sibling of those whose secret is in the file.
    Add {
        file: PathBuf,
        /// Where users reach this node's API.
        #[arg(long)]
        url: String,
    },
    /// Lists the siblings.
    List,
    /// Has another node stop serving these users, and changes the secret.
    Remove {
        /// Its id, or the start of that.
        #[arg(id = "sibling", value_name = "NODE")]
        node: String,
    },
}

pub async fn run(Args { action, format, target }: Args) -> Result<()> {
    let (done, text) = match action {
        Action::Secret { file, url } => {
            ensure_absent(&file)?;
            let (config, url) = (target.local_config()?, url.as_deref());
            let proof = prover(&config)?.prove(url, None);
            let id = insist(&target, async |it| it.enlist(url, &proof).await).await?;
            let secret = users::read_secret(&config.home, id)?;
            durable::write_private(&file, (secret + "\n").as_bytes())
                .with_context(|| format!("cannot write {}", file.display()))?;
            let text = format!(
                "Wrote {0}, which opens all users' accounts. Keep it secret, and keep a copy off this machine.\n\
                On each other node, run: ledgerpost sibling add {0} --url URL",
                file.display()
            );
            (json!({ "file": file }), text)
        }
        Action::Add { file, url } => {
            let secret = node::files::read_text(&file)?;
            let proof = prover(&target.local_config()?)?.prove(Some(&url), Some(&secret));
            insist(&target, async |it| it.join_siblings(&secret, &url, &proof).await).await?;
            (json!({ "added": url }), "This node now serves its siblings' users.".into())
        }
        Action::List => {
            let status = fresh_status(&target.endpoint()?).await?;
            if format.json {
                return print::json(&json!({ "siblings": status.siblings }));
            }
            let row = |Sibling { node, url }| {
                [node.to_string(), url, if node == status.id { "this node" } else { "" }.into()]
            };
            let head = ["NODE", "URL", ""].map(String::from);
            return print::table([head].into_iter().chain(status.siblings.into_iter().map(row)));
        }
        Action::Remove { node } => {
            let endpoint = target.endpoint()?;
            let mut named = fresh_status(&endpoint).await?.siblings;
            named.retain(|it| !node.is_empty() && it.node.to_string().starts_with(&node));
            let [Sibling { node, .. }] = named[..] else {
                bail!(
                    "{} names {} siblings; see `ledgerpost sibling list`",
                    safe(&node),
                    named.len()
                );
            };
            endpoint.remove_sibling(node).await?;
            let text = "Removed it. The secret has changed, and the other siblings have the new one.\n\
                Replace your copy, by `ledgerpost sibling secret FILE --url URL`, and make a new backup.\n\
                The users and links that it made stay. If you do not trust it, run `ledgerpost admin-token`.";
            (json!({ "removed": node }), text.into())
        }
    };
    let listed = target.endpoint()?.status().await.map(|it| it.siblings).unwrap_or_default();
    if BTreeSet::from_iter(listed.iter().map(|it| it.url.to_ascii_lowercase())).len() < listed.len()
    {
        eprintln!("warning: {}", client::SHARED_URL);
    }
    if format.json { print::json(&done) } else { Ok(say!("{text}")?) }
}

fn prover(config: &node::Config) -> Result<users::Prover> {
    Ok(users::Prover::new(&node::files::read_key(&config.resolve(&config.key))?))
}

/// A node hears of a new sibling a moment after that was added. The first call has it read its log.
async fn fresh_status(endpoint: &client::Endpoint) -> Result<client::Status, Error> {
    _ = endpoint.siblings().await;
    endpoint.status().await
}

/// The endpoint is made anew for each try, since a node takes another token while it reads its users.
async fn insist<T>(
    target: &Target,
    call: impl AsyncFn(client::Endpoint) -> Result<T, Error>,
) -> Result<T> {
    let began = Instant::now();
    loop {
        match call(target.endpoint()?).await {
            Err(Error::Refused(it))
                if it.code == Code::Unavailable && began.elapsed() < PATIENCE =>
            {
                tokio::time::sleep(Duration::from_secs(1)).await
            }
            result => return Ok(result?),
        }
    }
}
