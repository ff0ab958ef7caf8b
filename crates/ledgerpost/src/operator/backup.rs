//! `ledgerpost backup`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use super::invitation_file::ensure_absent;
use super::print::say;
use super::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// It must not exist yet.
    folder: PathBuf,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { folder, target }: Args) -> Result<()> {
    let config = target.local_config()?;
    ensure_absent(&folder)?;
    durable::create_folder(durable::folder_of(&folder))?;
    // It gets its name only when it is whole.
    let draft = tempfile::Builder::new()
        .permissions(std::os::unix::fs::PermissionsExt::from_mode(0o700))
        .tempdir_in(durable::folder_of(&folder))?;
    let mut count = 0;
    for entry in config.home.join(".").read_dir()? {
        let (path, name) = entry.map(|it| (it.path(), it.file_name()))?;
        // Drafts and journals come and go, and belong to no copy.
        let is_passing = name.to_str().is_some_and(|it| {
            it.starts_with(".tmp") || it.contains(".db-") || it.ends_with(".db.new")
        });
        let file = durable::unless_absent(&path, path.metadata())?;
        if file.is_some_and(|it| it.is_file()) && !is_passing {
            copy(&path, &draft.path().join(&name))
                .with_context(|| format!("cannot copy {}", path.display()))?;
            count += 1;
        }
    }
    File::open(draft.path())?.sync_all()?;
    fs::rename(draft.path(), &folder)?;
    durable::sync_name(&folder)?;
    Ok(say!("Copied {count} files into {}. Keep it secret.", folder.display())?)
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    if from.ends_with(users::USERS_FILE) || from.ends_with(users::ACCOUNTS_FILE) {
        return chat::back_up_database(from, to);
    }
    Ok(durable::replace(to, |file| std::io::copy(&mut File::open(from)?, file).map(drop))?)
}
