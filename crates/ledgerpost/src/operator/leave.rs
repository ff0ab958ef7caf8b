//! `ledgerpost leave`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::print::{bytes, safe, say};
use super::status::Store;
use super::target::Target;

const POLL: Duration = Duration::from_millis(200);
/// How often a line is printed when nothing changes.
const REMINDER: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
}

pub async fn run(args: Args) -> Result<()> {
    let endpoint = args.target.endpoint()?;
    endpoint.leave().await?;
    say!("Leaving. Keep the node running; if you interrupt this command, the handover goes on.")?;
    let (started, mut last) = (Instant::now(), (String::new(), Instant::now()));
    loop {
        let status = endpoint.status().await?;
        let store = Store::of(&status)?.filter(|store| store.leaving);
        let store = store.context("the node restarted, and stays a store; run this again")?;
        if store.replica.handed_over {
            break;
        }
        let stage = store.handover();
        if stage != last.0 || last.1.elapsed() >= REMINDER {
            let (seconds, held) = (started.elapsed().as_secs(), bytes(store.log.bytes));
            say!("{seconds:>5} s  {}; this store has {held}", safe(&stage))?;
            last = (stage, Instant::now());
        }
        tokio::time::sleep(POLL).await;
    }
    say!("Done: other stores hold and serve everything that this one kept.")?;
    Ok(say!("Stop the node, or remove [store] from its config: started as it is, it joins again.")?)
}
