//! `ledgerpost statement`. A statement is a link's last checkpoint as the API shows it, so it holds
//! nothing that is not signed.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use ledger::CheckpointReport;
use membership::Charter;
use node::files::read_json;
use serde_json::json;

use super::peers;
use super::print::{self, Format, say, short};
use super::target::Target;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Prints the totals that this node and a neighbour last signed, as JSON.
    Export {
        /// The neighbour's id, or its start.
        peer: String,
        #[command(flatten)]
        target: Target,
    },
    /// Checks that both nodes signed exactly the figures in a statement. Needs no node.
    Verify {
        file: PathBuf,
        /// Also checks that they signed for this charter's network.
        #[arg(long, value_name = "FILE")]
        charter: Option<PathBuf>,
        #[command(flatten)]
        format: Format,
    },
}

pub async fn run(args: Args) -> Result<()> {
    match args.action {
        Action::Export { peer, target } => {
            let statement = peers::find(&target.endpoint()?, &peer).await?.checkpoint;
            print::json(&statement.context(
                "nothing is signed on that link yet; work is signed within ledger.checkpoint_interval",
            )?)
        }
        Action::Verify { file, charter, format } => verify(&file, charter.as_deref(), format),
    }
}

fn verify(file: &Path, charter: Option<&Path>, format: Format) -> Result<()> {
    let statement: CheckpointReport = read_json(file).context("expected a statement")?;
    let network = statement.verify().context("not valid: both nodes did not sign these figures")?;
    if let Some(path) = charter {
        let charter: Charter = read_json(path).context("expected a charter")?;
        ensure!(charter.network() == network, "it was signed for another network, {network}");
    }
    let CheckpointReport { owed, forgiven, owed_by_kind, .. } = &statement;
    let [a, b] = [owed.keys().next(), owed.keys().next_back()].map(|id| id.expect("it has two"));
    let debt = |of, to| owed[of] as i64 - forgiven[to] as i64;
    let net = debt(a, b) - debt(b, a);
    let (debtor, creditor, units) = if net < 0 { (b, a, -net) } else { (a, b, net) };
    if format.json {
        return print::json(
            &json!({ "network": network, "debtor": debtor, "creditor": creditor, "units": units }),
        );
    }
    say!("Valid: both nodes signed these totals for network {network}.")?;
    let head = ["NODE", "OWED FOR RELAY", "SEND", "STORE", "FORGAVE"].map(String::from);
    let rows = owed_by_kind.iter().map(|(id, owed)| {
        let [relay, send, store, forgave] =
            [owed.relay, owed.send, owed.store, forgiven[id]].map(|units| units.to_string());
        [id.to_string(), relay, send, store, forgave]
    });
    print::table([head].into_iter().chain(rows))?;
    Ok(say!("{} owes {} {units} units.", short(debtor), short(creditor))?)
}
