//! `ledgerpost user`.

use anyhow::Result;
use client::User;
use serde_json::json;

use super::print::{self, Format, safe, say};
use super::target::Target;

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
    /// Creates a user who can chat but not administer, and prints its token, once.
    Add {
        /// The sender of what it publishes.
        name: String,
        /// Requests a second [default: the node's api.user_rate]
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
        rate: Option<u32>,
        /// Requests at once, after a pause [default: the rate]
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
        burst: Option<u32>,
    },
    /// Lists the users and their limits.
    List,
    /// Ends a user's token and its open connections.
    Revoke { name: String },
}

pub async fn run(Args { action, format, target }: Args) -> Result<()> {
    let endpoint = target.endpoint()?;
    match action {
        Action::Add { name, rate, burst } => {
            let user = User { name, rate, burst };
            let token = endpoint.create_user(&user).await?;
            if format.json {
                return print::json(&json!({ "name": user.name, "token": token }));
            }
            eprintln!("The token of {}, which cannot be shown again:", safe(&user.name));
            Ok(say!("{}", safe(&token))?)
        }
        Action::List if format.json => print::json(&json!({ "users": endpoint.users().await? })),
        Action::List => {
            let limit = |limit: Option<u32>| limit.map_or("-".to_owned(), |it| it.to_string());
            let row = |user: User| [user.name, limit(user.rate), limit(user.burst)];
            let rows = endpoint.users().await?.into_iter().map(row);
            print::table([["NAME", "RATE", "BURST"].map(String::from)].into_iter().chain(rows))
        }
        Action::Revoke { name } => {
            endpoint.revoke_user(&name).await?;
            if format.json {
                return print::json(&json!({ "revoked": name }));
            }
            Ok(say!("Revoked {}.", safe(&name))?)
        }
    }
}
