//! `ledgerpost backup`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use super::invitation_file::ensure_absent;
use super::print::say;
use super::target::Target;

const ELSEWHERE: &str = "elsewhere";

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
    let token = config.api.token.is_none().then_some(&config.api.token_file);
    let named = [Some(&config.key), Some(&config.charter), config.credential.as_ref(), token];
    let mut apart = Vec::from_iter(named.into_iter().flatten().map(|it| config.resolve(it)));
    let home = config.home.join(".").canonicalize()?;
    apart.retain(|it| {
        it.exists() && durable::folder_of(it).canonicalize().is_ok_and(|it| it != home)
    });
    for path in &apart {
        // Under its whole path, since two may have one name.
        let from = path.canonicalize()?;
        let to = draft.path().join(ELSEWHERE).join(from.strip_prefix("/")?);
        durable::create_folder(durable::folder_of(&to))?;
        copy(&from, &to).with_context(|| format!("cannot copy {}", path.display()))?;
        count += 1;
    }
    File::open(draft.path())?.sync_all()?;
    fs::rename(draft.path(), &folder)?;
    durable::sync_name(&folder)?;
    if !apart.is_empty() {
        say!("The files that the config names in other folders are under {ELSEWHERE}/.")?;
    }
    Ok(say!("Copied {count} files into {}. Keep it secret.", folder.display())?)
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    if from.ends_with(users::USERS_FILE) || from.ends_with(users::ACCOUNTS_FILE) {
        return chat::back_up_database(from, to);
    }
    Ok(durable::replace(to, |file| std::io::copy(&mut File::open(from)?, file).map(drop))?)
}
