//! A new node's files, which are written before anything is used up for it, and removed if that fails.

use std::fs::{self, File, Metadata};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use base::Identity;
use membership::{Charter, Credential, Directory};
use node::files::{read_json, write_json, write_key, write_private};
use node::{Config, known};

use super::invitation_file::{ensure_absent, give_to};
use super::template;

pub const CREDENTIAL: &str = "credential.json";
/// The credential gets its name last, so that a node starts only if its invitation has counted it.
const DRAFT: &str = "credential.draft";

pub struct NodeFiles<'a> {
    config: &'a Config,
    owner: Metadata,
    /// What was not there before, and is not kept yet.
    new: Vec<PathBuf>,
}

impl<'a> NodeFiles<'a> {
    /// Overwrites nothing.
    pub fn write(
        path: &Path,
        config: &'a Config,
        charter: &Charter,
        identity: &Identity,
    ) -> Result<Self> {
        let [key, charter_file, token] =
            [&config.key, &config.charter, &config.api.token_file].map(|it| config.resolve(it));
        ensure_absent(path)?;
        for file in [&config.key, Path::new(CREDENTIAL), &config.data] {
            ensure_absent(&config.resolve(file))?;
        }
        let fits = !charter_file.exists() || read_json::<Charter>(&charter_file)? == *charter;
        ensure!(fits, "{} is another network's; choose another folder", charter_file.display());
        durable::create_folder(&config.home)
            .with_context(|| format!("cannot write in {}", config.home.display()))?;

        // Of two commands that have come so far at once, only one makes this, and the other touches nothing.
        let owner = config.home.metadata()?;
        File::create_new(&key).with_context(|| format!("cannot write {}", key.display()))?;
        let all = [path, &key, &charter_file, &token];
        let others = all.into_iter().filter(|it| !it.exists());
        let new = [&*key].into_iter().chain(others).map(Path::to_owned).collect();
        let mut files = Self { config, owner, new };
        write_key(&key, identity)?;
        // Without it, the first start only waits for the network before it admits a token.
        if let Ok(note) = users::vouch_for_new_key(&config.home, identity) {
            give_to(&note, &files.owner)?;
        }
        if let Some(key) = users::create_key(&config.home, identity)? {
            files.new.push(key.clone());
            give_to(&key, &files.owner)?;
        }
        write_json(&charter_file, charter)?;
        config.api.admin_token(&config.home)?;
        write_private(path, template::render(config).as_bytes())?;
        all.into_iter().try_for_each(|file| give_to(file, &files.owner))?;
        Ok(files)
    }

    pub fn add_credential(&mut self, credential: &Credential) -> Result<()> {
        let draft = self.config.home.join(DRAFT);
        self.new.push(draft.clone());
        write_json(&draft, credential)?;
        give_to(&draft, &self.owner)
    }

    pub fn add_founding(&mut self, charter: &Charter, directory: &Directory) -> Result<()> {
        let data = self.config.resolve(&self.config.data);
        self.new.push(data.clone());
        let founding = known::begin(self.config, charter.network(), directory)?;
        [founding, data].iter().try_for_each(|it| give_to(it, &self.owner))
    }

    /// Only a node that `is_first` keeps its founding.
    pub fn keep(mut self, is_first: bool) -> Result<()> {
        let (home, data) = (&self.config.home, self.config.resolve(&self.config.data));
        if !is_first && self.new.contains(&data) {
            fs::remove_dir_all(data)?;
        }
        if self.config.credential.is_some() {
            fs::rename(home.join(DRAFT), home.join(CREDENTIAL))?;
            durable::sync_name(&home.join(CREDENTIAL))?;
        }
        self.new.clear();
        Ok(())
    }
}

impl Drop for NodeFiles<'_> {
    fn drop(&mut self) {
        // The key goes last, since it keeps other commands out.
        for path in self.new.iter().rev() {
            _ = fs::remove_file(path).or_else(|_| fs::remove_dir_all(path));
        }
    }
}
