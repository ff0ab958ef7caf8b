//! `ledgerpost backup`.

use std::fs::{self, File};
use std::path::Component::{CurDir, Normal};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use node::Config;
use serde_json::{Map, Value};

use super::invitation_file::ensure_absent;
use super::print::say;
use super::target::Target;

const ELSEWHERE: &str = "elsewhere";
/// For the node, which may hang.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// It must not exist yet.
    folder: PathBuf,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { folder, target }: Args) -> Result<()> {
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
    let (home, mut is_apart) = (config.home.join(".").canonicalize()?, false);
    for named in named_files(&config) {
        let path = config.resolve(named);
        // A start makes that one again.
        if *named == config.api.token_file && !durable::exists(&path)? {
            continue;
        }
        let is_inside = named.components().all(|it| matches!(it, Normal(_) | CurDir));
        let place = if is_inside { named.clone() } else { place_of(&path, &home)? };
        let to = draft.path().join(&place);
        if !to.exists() {
            durable::create_folder(durable::folder_of(&to))?;
            copy(&path, &to).with_context(|| format!("cannot copy {}", path.display()))?;
            is_apart |= place.starts_with(ELSEWHERE);
            count += 1;
        }
    }
    let bill = bill(&config, &target).await;
    if !bill.is_empty() {
        let file = draft.path().join(node::BILL_FILE);
        count += usize::from(!file.exists());
        node::files::write_json(&file, &bill)?;
    }
    File::open(draft.path())?.sync_all()?;
    fs::rename(draft.path(), &folder)?;
    durable::sync_name(&folder)?;
    if is_apart {
        say!("The files that the config names outside its folder are under {ELSEWHERE}/.")?;
    }
    Ok(say!("Copied {count} files into {}. Keep it secret.", folder.display())?)
}

/// By day. It is the one thing in the data folder that the network lacks. A node that runs has more than it has saved.
async fn bill(config: &Config, target: &Target) -> Map<String, Value> {
    let saved = config.resolve(&config.data).join(node::BILL_FILE);
    let mut days: Map<_, _> = node::files::read_json(&saved).unwrap_or_default();
    let latest = async { target.endpoint().ok()?.bill_days().await.ok() };
    days.extend(tokio::time::timeout(PATIENCE, latest).await.ok().flatten().unwrap_or_default());
    days
}

/// All that a start reads by a path in the config, but for the data folder.
fn named_files(config: &Config) -> impl Iterator<Item = &PathBuf> {
    let token = config.api.token.is_none().then_some(&config.api.token_file);
    let optional = [config.credential.as_ref(), config.directory.as_ref(), token];
    let tls = config.api.tls.iter().chain(config.irc.iter().flat_map(|it| &it.tls));
    let required =
        tls.flat_map(|it| [&it.certificate, &it.key]).chain([&config.key, &config.charter]);
    required.chain(optional.into_iter().flatten())
}

/// Where a backup of `home` keeps a file that the config names from above. One from outside is under its whole path, since two may have one name.
/// A link to it keeps its own name, which is the one that the config knows.
fn place_of(path: &Path, home: &Path) -> Result<PathBuf> {
    let name = path.file_name().with_context(|| format!("{} is no file", path.display()))?;
    let folder = durable::folder_of(path).canonicalize();
    let whole = folder.with_context(|| format!("cannot find {}", path.display()))?.join(name);
    Ok(match whole.strip_prefix(home) {
        Ok(inside) => inside.to_owned(),
        Err(_) => Path::new(ELSEWHERE).join(whole.strip_prefix("/")?),
    })
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    if from.ends_with(users::USERS_FILE) || from.ends_with(users::ACCOUNTS_FILE) {
        return chat::back_up_database(from, to);
    }
    Ok(durable::replace(to, |file| std::io::copy(&mut File::open(from)?, file).map(drop))?)
}
