//! The operator's commands, as `docs/commands.md` describes them.

mod admin_token;
mod backup;
mod begin;
mod doctor;
mod found;
mod give_up;
mod history;
mod import;
mod invite;
mod join;
mod leave;
mod mark_stopped;
mod metrics_token;
mod node_files;
mod peers;
mod publish;
mod revoke;
mod room;
mod sibling;
mod sibling_cache;
mod statement;
mod status;
mod tail;
mod user;

mod address;
mod first_node;
mod invitation_file;
mod print;
mod target;
mod template;

use std::io;

use anyhow::{Result, anyhow};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Founds a network: writes its charter and its founders' invitations.
    Found(found::Args),
    /// Writes an invitation for another operator.
    Invite(invite::Args),
    /// Sets up a node from an invitation, or from a charter as a stranger.
    #[command(visible_alias = "init")]
    Join(join::Args),
    /// Lets the first node begin its network after a reboot. Only if that has never had three stores.
    Begin(target::Target),
    /// Ends the standing of the nodes under an invitation that you made, and removes its stores.
    Revoke(revoke::Args),
    /// Hands a store's messages over to others, and takes it out of the directory.
    Leave(leave::Args),
    /// Tells a dead store's fellows to stop waiting for it.
    GiveUp(give_up::Args),
    /// Marks a stopped store's folder, so that it resumes after a reboot or a move.
    MarkStopped(target::Target),
    /// Brings in the messages on a stopped store's disk that the network lacks, at this store's cost.
    Import(import::Args),
    /// Replaces the admin token, on the node's own machine.
    AdminToken(admin_token::Args),
    /// Copies the files beside the config into a new folder, whether the node runs or not.
    Backup(backup::Args),
    /// Prints a token that reads /metrics and nothing else.
    MetricsToken(target::Target),
    /// Adds, lists, resets and revokes a node's users.
    User(user::Args),
    /// Has several nodes serve the same users, so that those outlast any one.
    Sibling(sibling::Args),
    /// Shows a node's readiness, links, storage and totals.
    Status(status::Args),
    /// Lists a node's neighbours, or explains the standing of one.
    Peers(peers::Args),
    /// Publishes a message, and waits until three stores hold it.
    Publish(publish::Args),
    /// Prints a topic's latest messages, then new ones as they come.
    Tail(tail::Args),
    /// Prints a topic's stored messages, oldest first.
    History(history::Args),
    /// Uses an account and its rooms: chats, invites and moderates.
    Room(room::Args),
    /// Exports a link's signed totals, or verifies them offline.
    Statement(statement::Args),
    /// Checks a node's files, disk, clock and reachability.
    Doctor(doctor::Args),
}

pub fn run(command: Command) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let Err(error) = runtime.block_on(dispatch(command)) else { return Ok(()) };
    match error.downcast_ref::<io::Error>() {
        // The reader, such as `head`, has all that it wants.
        Some(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        // An error may quote a file or an answer that came from somebody else.
        _ => Err(anyhow!(print::safe(&format!("{error:#}")))),
    }
}

async fn dispatch(command: Command) -> Result<()> {
    match command {
        Command::Found(args) => found::run(args),
        Command::Invite(args) => invite::run(args),
        Command::Join(args) => join::run(args),
        Command::Begin(args) => begin::run(args),
        Command::Revoke(args) => revoke::run(args).await,
        Command::Leave(args) => leave::run(args).await,
        Command::GiveUp(args) => give_up::run(args).await,
        Command::MarkStopped(args) => mark_stopped::run(args),
        Command::Import(args) => import::run(args).await,
        Command::AdminToken(args) => admin_token::run(args).await,
        Command::Backup(args) => backup::run(args).await,
        Command::MetricsToken(args) => metrics_token::run(args),
        Command::User(args) => user::run(args).await,
        Command::Sibling(args) => sibling::run(args).await,
        Command::Status(args) => status::run(args).await,
        Command::Peers(args) => peers::run(args).await,
        Command::Publish(args) => publish::run(args).await,
        Command::Tail(args) => tail::run(args).await,
        Command::History(args) => history::run(args).await,
        Command::Room(args) => room::run(args).await,
        Command::Statement(args) => statement::run(args).await,
        Command::Doctor(args) => doctor::run(args).await,
    }
}
