//! Finds the admin token, and keeps the admin apart from every user.

use std::path::Path;
use std::{fs, io};

use anyhow::{Context, bail, ensure};
use base::NodeId;

use super::{NAME_RULE, hash, is_name, sign_ups};
use crate::admin_marks::{self, AdminMarks};
use crate::revoked_tokens::Admin;
use crate::user_file::{self, Account, UserFile};
use crate::{ACCOUNTS_FILE, Config, Token};

impl Config {
    /// The admin token, from the config or its file. Creates that file if it is missing.
    pub fn admin_token(&self, home: &Path) -> anyhow::Result<Token> {
        let path = home.join(&self.token_file);
        let token = match &self.token {
            Some(token) => token.clone(),
            None => read_or_create(&path)
                .with_context(|| format!("api.token_file: cannot use {}", path.display()))?,
        };
        ensure!(
            !token.0.is_empty() && token.0.bytes().all(|byte| byte.is_ascii_graphic()),
            "the admin token must be printable ASCII, not empty and without spaces"
        );
        Ok(token)
    }

    /// Fails as a start would for the users or the admin, but changes nothing.
    pub fn check_users(&self, home: &Path) -> anyhow::Result<()> {
        let users = user_file::read(home)?;
        if self.token.is_some() || durable::exists(&home.join(&self.token_file))? {
            check_token(&hash(&self.admin_token(home)?.0), users.values())?;
        }
        check_name(&self.admin_name, users.values())
    }
}

pub fn check_name<'a>(
    name: &str,
    mut users: impl Iterator<Item = &'a Account>,
) -> anyhow::Result<()> {
    ensure!(is_name(name), "api.admin_name: {NAME_RULE}");
    let is_taken = users.any(|it| it.profile.name.eq_ignore_ascii_case(name));
    ensure!(!is_taken, "api.admin_name is also a user's name; choose another");
    Ok(())
}

fn check_token<'a>(hash: &str, mut users: impl Iterator<Item = &'a Account>) -> anyhow::Result<()> {
    match users.find(|it| it.token_hash == hash || it.devices.contains_key(hash)) {
        Some(user) => {
            bail!("the admin token is also that of the user {}; choose another", user.profile.name)
        }
        None => Ok(()),
    }
}

/// Returns the admin token's hash. One that was replaced has come back from a backup, and stays revoked.
pub fn adopt(
    config: &Config,
    home: &Path,
    node: NodeId,
    file: &mut UserFile,
) -> anyhow::Result<String> {
    let mut token_hash = hash(&config.admin_token(home)?.0);
    check_token(&token_hash, file.accounts())?;
    let marks = AdminMarks::find(home);
    let is_listed = |file: &UserFile, hash: &str| {
        file.revoked().iter().any(|it| admin_marks::is_same(it, hash))
    };
    let is_replaced = is_listed(file, &token_hash) || marks.is_replaced(&token_hash);
    let are_accounts_brought = marks.is_empty() && home.join(ACCOUNTS_FILE).exists();
    if is_replaced
        || file
            .admin()
            .map_or(are_accounts_brought, |it| it.token_hash != token_hash || it.node != node)
        || marks.others(&token_hash).any(|it| !is_listed(file, &it))
    {
        file.list_or_warn(&[sign_ups::inherited_links(node)]);
    }
    if is_replaced {
        ensure!(
            config.token.is_none(),
            "api.token was replaced once, and stays revoked; set a new one"
        );
        let path = home.join(&config.token_file);
        tracing::warn!("{} had a token that was replaced since; it has a new one", path.display());
        fs::remove_file(&path).with_context(|| format!("cannot replace {}", path.display()))?;
        token_hash = hash(&config.admin_token(home)?.0);
    }
    // The config's folder may be read-only, and the data folder keeps a record too.
    _ = marks.add(&token_hash).inspect_err(|error| tracing::debug!(%error, "no admin mark"));
    file.set_admin(Admin { node, token_hash: token_hash.clone() });
    let unlisted: Vec<_> = marks.others(&token_hash).filter(|it| !is_listed(file, it)).collect();
    file.list_or_warn(&unlisted);
    Ok(token_hash)
}

fn read_or_create(path: &Path) -> io::Result<Token> {
    if !path.try_exists()? {
        durable::write_private(path, format!("{}\n", Token::generate().0).as_bytes())?;
    }
    Ok(Token(durable::read_text(path)?.trim().to_owned()))
}
