//! `ledgerpost inspect`: looks at a stopped node's data, and changes nothing.

use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use store::FileDisk;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    subject: Subject,
}

#[derive(clap::Subcommand)]
enum Subject {
    /// Prints the id of every message on a stopped store's disk, one a line.
    Messages {
        /// The node's data folder.
        data_dir: PathBuf,
    },
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args.subject {
        Subject::Messages { data_dir } => messages(&data_dir),
    }
}

fn messages(data_dir: &Path) -> anyhow::Result<()> {
    ensure!(data_dir.is_dir(), "{} is not a folder; give a node's data folder", data_dir.display());
    let log = data_dir.join(node::LOG_FOLDER);
    let unreadable = || format!("cannot read {}", log.display());
    if !log.try_exists().with_context(unreadable)? {
        eprintln!("{} has no log folder, so it holds no messages", data_dir.display());
        return Ok(());
    }
    let disk = FileDisk::read_only(&log).with_context(unreadable)?;
    let mut out = BufWriter::new(io::stdout().lock());
    let mut printed = Ok(());
    let print = |id| {
        if printed.is_ok() {
            printed = writeln!(out, "{id}");
        }
    };
    store::list_ids(&disk, print).with_context(unreadable)?;
    match printed.and_then(|()| out.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        other => other.context("cannot print the ids"),
    }
}
