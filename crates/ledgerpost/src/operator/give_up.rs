//! `ledgerpost give-up`.

use anyhow::{Context, Result, bail};

use super::print::say;
use super::status::Store;
use super::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// The dead store's id, or its start as the health check shows it. Make sure that it can never
    /// run again: if it still ran behind a partition, its readers would miss messages. A store's own id
    /// gives up the messages that it has lost, if its health check asks for that.
    store: String,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { store, target }: Args) -> Result<()> {
    let endpoint = target.endpoint()?;
    let status = endpoint.status().await?;
    let own = Store::of(&status)?;
    let own = own.context("this node stores nothing; run this on a store that is waiting")?;
    if store.len() >= 8 && status.id.to_string().starts_with(&store) {
        endpoint.give_up(status.id).await?;
        let state = match Store::of(&endpoint.status().await?)?.and_then(|it| it.replica.not_ready)
        {
            Some(why) => format!("It is still not ready: {why}"),
            None => "Its pages count as whole again.".to_owned(),
        };
        return Ok(say!("Gave up what this store has lost. {state}")?);
    }
    let missing = own.replica.missing;
    let named: Vec<_> = missing.iter().filter(|id| id.to_string().starts_with(&store)).collect();
    let (&[&id], true) = (&named[..], store.len() >= 8) else {
        bail!("{store:?} is no fellow that this store has lost; those are {missing:?}");
    };
    endpoint.give_up(id).await?;
    Ok(say!("Gave up {id}. Its fellows no longer wait for it, and will vote it out.")?)
}
