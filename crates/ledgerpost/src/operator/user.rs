//! `ledgerpost user`.

use anyhow::Result;
use client::{Account, Accounts, Disclosure, Endpoint, RoomAccount, User};
use node::Size;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::json;

use super::print::{self, Format, bytes, safe, say};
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
    /// Lists the users, their accounts in rooms, their limits and what they have used in 30 days, heaviest first, and who was reset or exported.
    List,
    /// Sets what a user may use in 30 days. What is left out goes back to the node's default.
    Quota {
        name: String,
        /// Such as 5GB.
        #[arg(long, value_name = "SIZE", value_parser = |text: &str| Size::try_from(text.to_owned()))]
        publish: Option<Size>,
        #[arg(long, value_name = "SIZE", value_parser = |text: &str| Size::try_from(text.to_owned()))]
        read: Option<Size>,
    },
    /// Says that the users are right after a backup was restored, which lets them in.
    Confirm {
        /// Says too that no sibling is left, for a node that lacks their secret.
        #[arg(long)]
        alone: bool,
    },
    /// Ends all of a user's tokens, and prints the code of a link by which she gets another, with the same account.
    Reset { name: String },
    /// Ends a user's token and its open connections.
    Revoke { name: String },
}

pub async fn run(Args { action, format, target }: Args) -> Result<()> {
    let endpoint = target.endpoint()?;
    match action {
        Action::Add { name, rate, burst } => {
            let user = User { name, rate, burst };
            let token = match endpoint.create_user(&user).await {
                Err(client::Error::Refused(it)) if it.message == client::UNSTORED => {
                    let token = endpoint.create_unstored_user(&user).await?;
                    eprintln!("warning: {}. The node keeps trying", client::UNSTORED);
                    token
                }
                result => result?,
            };
            if format.json {
                return print::json(&json!({ "name": user.name, "token": token }));
            }
            eprintln!("The token of {}, which cannot be shown again:", safe(&user.name));
            Ok(say!("{}", safe(&token))?)
        }
        Action::List if format.json => print::json(&endpoint.accounts().await?),
        Action::List => list(endpoint.accounts().await?),
        Action::Quota { name, publish, read } => {
            endpoint.set_quota(&name, publish.map(|it| it.0), read.map(|it| it.0)).await?;
            if format.json {
                return print::json(&json!({ "changed": name }));
            }
            Ok(say!("Set the quota of {}.", safe(&name))?)
        }
        Action::Confirm { alone } => {
            match alone {
                true => endpoint.confirm_users_alone().await?,
                false => endpoint.confirm_users().await?,
            }
            if format.json {
                print::json(&json!({ "confirmed": true }))
            } else {
                Ok(say!("Confirmed.")?)
            }
        }
        Action::Reset { name } => {
            let reset = match endpoint.reset_user(&name).await {
                Err(client::Error::Refused(it)) if it.message == client::REVOCATIONS_OWED => {
                    let reset = endpoint.reset_user_unstored(&name).await?;
                    eprintln!("warning: {}, and the link works once it has", it.message);
                    reset
                }
                result => result?,
            };
            if format.json {
                return print::json(&reset);
            }
            let who = match &reset.account {
                Some(account) => format!("{name}, {} in rooms", in_rooms(account)),
                None => name,
            };
            eprintln!(
                "Ended the tokens of {}. This link works once, for a day, and so does `ledgerpost room \
                sign-up` with the code below it.\n{}/#reset={}&user={}",
                safe(&who),
                safe(&public_url(&endpoint).await),
                safe(&reset.code),
                utf8_percent_encode(&who, NON_ALPHANUMERIC)
            );
            Ok(say!("{}", safe(&reset.code))?)
        }
        Action::Revoke { name } => {
            let owed = match endpoint.revoke_user(&name).await {
                Err(client::Error::Refused(it)) if it.message == client::REVOCATIONS_OWED => true,
                result => result.map(|()| false)?,
            };
            if format.json {
                return print::json(&json!({ "revoked": name, "owed": owed }));
            }
            if owed {
                eprintln!("warning: {}", client::REVOCATIONS_OWED);
            }
            Ok(say!(
                "Revoked {0}. If they had rooms, `ledgerpost room recover {0}` gives their account.",
                safe(&name)
            )?)
        }
    }
}

/// Where users reach the node. Only a sibling has been told, and for any other it is where this command does.
async fn public_url(endpoint: &Endpoint) -> String {
    let own = |it: client::Status| it.siblings.into_iter().find(|sibling| sibling.node == it.id);
    endpoint.status().await.ok().and_then(own).map_or_else(|| endpoint.url(), |it| it.url)
}

/// The start of its id, as the page shows it, and its name.
fn in_rooms(RoomAccount { id, name }: &RoomAccount) -> String {
    format!("{id:.8}{}", name.as_ref().map(|it| format!(" “{it}”")).unwrap_or_default())
}

fn list(Accounts { mut users, admin_used, disclosures, .. }: Accounts) -> Result<()> {
    users.sort_by_key(|it| std::cmp::Reverse(it.used.publish + it.used.read));
    let limit = |limit: Option<u32>| limit.map_or("-".to_owned(), |it| it.to_string());
    let row = |Account { user, quota, used, over_quota, added_at, account }| {
        let part = |used, quota| format!("{} of {}", bytes(used), bytes(quota));
        let (published, read) = (part(used.publish, quota.publish), part(used.read, quota.read));
        let state = if over_quota { "over quota" } else { "ok" };
        let added = added_at.as_deref().map_or("-".into(), to_the_second);
        let (rate, burst) = (limit(user.rate), limit(user.burst));
        let account = account.as_ref().map_or("-".into(), in_rooms);
        [user.name, rate, burst, published, read, added, state.into(), account]
    };
    let head = ["NAME", "RATE", "BURST", "PUBLISHED", "READ", "ADDED", "STATE", "IN ROOMS"];
    print::table([head.map(String::from)].into_iter().chain(users.into_iter().map(row)))?;
    eprintln!(
        "The admin published {} and read {}.",
        bytes(admin_used.publish),
        bytes(admin_used.read)
    );
    for Disclosure { name, revoked, reset_at, exported_at, imported_at } in disclosures {
        let who = if revoked { format!("{name}, who is revoked,") } else { name };
        let deeds = ["was reset", "had an account exported", "had an account imported"];
        for (deed, at) in deeds.into_iter().zip([reset_at, exported_at, imported_at]) {
            if let Some(at) = at {
                eprintln!("{} {deed}, last at {}.", safe(&who), safe(&to_the_second(&at)));
            }
        }
    }
    Ok(())
}

fn to_the_second(time: &str) -> String {
    time.split_once('.').map_or(time.into(), |(whole, _)| format!("{whole}Z"))
}
