//! The admin token. The config or a file says which it is, and the log whether that holds.
//!
//! A file that has changed while the node was stopped may come from a backup. So only a command sets a token:
//! `ledgerpost admin-token`, or a reload that finds another. A missing file gets a random one, which no backup has.

use std::io;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use base::{Identity, NodeId, Stamp};

use super::{NAME_RULE, Remedy, State, Users, admin, is_name, live};
use crate::log::{ADMIN, AdminToken, Id, Log, Record, hash};
use crate::store::Store;
use crate::{Config, Token, User, legacy};

pub const UNSET: &str = "no command has set the admin token that this node's files have; \
    run `ledgerpost admin-token` on its machine";
const REPLACED: &str = "that admin token was replaced once, and stays revoked; set a new one with `ledgerpost admin-token`";
const REPLACED_IN_CONFIG: &str = "api.token was replaced once, and stays revoked; \
    put a new one there, and run `ledgerpost admin-token --keep`";

impl Config {
    /// What to tell the operator whose token was replaced.
    fn replaced(&self) -> &'static str {
        if self.token.is_some() { REPLACED_IN_CONFIG } else { REPLACED }
    }

    /// The admin token, from the config or its file. Creates that file if it is missing.
    pub fn admin_token(&self, home: &Path) -> Result<Token> {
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

    /// Its hash, and whether this has made it.
    pub(super) fn admin_hash(&self, home: &Path) -> Result<(Id, bool)> {
        let is_missing = self.lacks_token(home);
        Ok((hash(self.admin_token(home)?.0), is_missing))
    }

    fn lacks_token(&self, home: &Path) -> bool {
        self.token.is_none() && home.join(&self.token_file).try_exists().is_ok_and(|exists| !exists)
    }

    /// Puts a random token in its file.
    fn renew_token(&self, home: &Path) -> Result<Id> {
        let path = home.join(&self.token_file);
        let token =
            write_new(&path).with_context(|| format!("cannot replace {}", path.display()))?;
        Ok(hash(token.0))
    }

    /// Fails as a start would for the users or the admin, but changes nothing.
    pub fn check_users(&self, home: &Path, identity: &Identity) -> Result<()> {
        let mut log = Store::load(home, identity)?.1.log;
        legacy::users(home)?.iter().for_each(|it| _ = log.insert(&it.encode()));
        let token =
            if self.lacks_token(home) { Token::generate() } else { self.admin_token(home)? };
        check(self, &log, identity.id(), hash(token.0))
    }
}

/// Replaces the admin token in the files of a node that runs or not: with a random one, unless it is to `keep`
/// the one in its file, or the config has one. Returns whether the node will change the siblings' secret, as far
/// as its files tell.
pub fn set_admin_token(
    config: &Config,
    (home, data): (&Path, &Path),
    identity: &Identity,
    keep: bool,
) -> Result<bool> {
    let ((mut store, mut replica), node) = (Store::load(home, identity)?, identity.id());
    let old = config.admin_hash(home).map(|it| it.0);
    // A first start can judge an earlier release's files only while the log has no admin token.
    if latest(&replica.log, node).is_none() {
        let token = old.as_ref().map_or(ADMIN, |it| *it);
        let legacy = legacy::read(home, data, &replica.log, node, token)?;
        legacy.add_to(&mut replica);
        if !store.has_key {
            legacy.date(&mut replica, !keep && config.token.is_none());
        }
    }
    // Nothing changes unless the log can be saved.
    store.save(&mut replica, &[])?;
    let (old, new) = if keep || config.token.is_some() {
        (None, old?)
    } else {
        (old.ok(), config.renew_token(home)?)
    };
    check_owner(&replica.log, new)?;
    ensure!(!is_replaced(&replica.log, node, new), config.replaced());
    ensure!(
        keep || latest(&replica.log, node).is_some_and(|it| it != new) || config.token.is_none(),
        "nothing was replaced, since api.token sets the admin token; put a new one there, and add --keep"
    );
    let old = old.filter(|it| check_owner(&replica.log, *it).is_ok());
    let records = replacement(&replica.log, node, old, new);
    store.remedy.is_due |= !records.is_empty();
    store.save(&mut replica, &Vec::from_iter(records.iter().map(Record::encode)))?;
    let Remedy { is_secret_exposed, is_due, .. } = store.remedy;
    Ok(is_secret_exposed && is_due && replica.log.all_siblings().next().is_some())
}

/// What a start needs of the admin.
pub fn check(config: &Config, log: &Log, node: NodeId, token: Id) -> Result<()> {
    ensure!(is_name(&config.admin_name), "api.admin_name: {NAME_RULE}");
    // A sibling may have added that user, which is no fault of this config.
    let is_taken =
        live(log, &config.admin_name).next().is_some() && log.all_siblings().next().is_none();
    ensure!(!is_taken, "api.admin_name is also a user's name; choose another");
    ensure!(config.token.is_none() || !is_replaced(log, node, token), REPLACED_IN_CONFIG);
    check_owner(log, token)
}

fn check_owner(log: &Log, token: Id) -> Result<()> {
    let user = log.device(token).map_or(token, |(user, _)| user);
    match log.person(user).filter(|it| !log.is_ended(it.id)) {
        Some(user) => {
            bail!("the admin token is also that of the user {}; choose another", user.name)
        }
        None => Ok(()),
    }
}

fn is_replaced(log: &Log, node: NodeId, token: Id) -> bool {
    log.is_ended(token)
        || log.is_ended(legacy::short_form(token))
        || latest(log, node) != Some(token) && log.admin_tokens(node).any(|it| it.hash == token)
}

fn latest(log: &Log, node: NodeId) -> Option<Id> {
    log.admin_tokens(node).next().map(|it| it.hash)
}

/// The records by which `new` follows all others, of which the log may lack the `old` one.
fn replacement(log: &Log, node: NodeId, old: Option<Id>, new: Id) -> Vec<Record> {
    if latest(log, node) == Some(new) {
        return Vec::new();
    }
    let least = log.admin_tokens(node).next().map_or(0, |it| it.since.0).saturating_add(1);
    let token = AdminToken { since: clock::wall_clock().max(Stamp(least)), hash: new };
    let mut ended = Vec::from_iter(log.admin_tokens(node).map(|it| it.hash).chain(old));
    ended.extend((!ended.is_empty()).then(|| legacy::inherited_links(node)));
    let ends = ended.into_iter().filter(|it| *it != new && !log.is_ended(*it)).map(Record::End);
    ends.chain([Record::Admin { node, token }]).collect()
}

impl State {
    /// The token that a start finds holds at once if it came with the node's key, or if it `is_fresh`.
    pub(super) fn begin_admin_token(&mut self, is_new_key: bool, is_fresh: bool) {
        if is_new_key && latest(&self.replica.log, self.node).is_none() {
            let token = AdminToken { since: Stamp(0), hash: self.admin_hash };
            self.replica.add(&Record::Admin { node: self.node, token });
        } else if is_fresh {
            self.store.remedy.is_due |= latest(&self.replica.log, self.node).is_some();
            self.set_admin_token(None, self.admin_hash);
        }
    }

    /// It holds at once, as an `End` does.
    fn set_admin_token(&mut self, old: Option<Id>, new: Id) {
        for record in replacement(&self.replica.log, self.node, old, new) {
            match record {
                Record::End(id) => self.end(id),
                record => self.replica.add(&record),
            }
        }
    }

    /// Siblings know a node's links by its token, even if that is its first.
    pub(super) fn publish_admin_token(&mut self) {
        let latest = self.replica.log.admin_tokens(self.node).next();
        if let Some(first) = latest.filter(|it| it.since == Stamp(0)) {
            let token = AdminToken { since: clock::wall_clock(), ..first };
            self.replica.add(&Record::Admin { node: self.node, token });
        }
    }

    fn is_replaced(&self, token: Id) -> bool {
        is_replaced(&self.replica.log, self.node, token)
    }

    /// While the log is in doubt, the network may yet bring the record that sets it.
    pub(super) fn is_admin_unset(&self) -> bool {
        self.replica.doubt().is_none()
            && latest(&self.replica.log, self.node) != Some(self.admin_hash)
            && !self.is_replaced(self.admin_hash)
    }

    /// The hash of the one that works, if any does.
    pub(super) fn admin_token(&self) -> Option<Id> {
        Some(self.admin_hash).filter(|it| !self.is_replaced(*it) && !self.is_admin_unset())
    }
}

impl Users {
    pub(super) fn reload_admin_token(
        &self,
        state: &mut State,
        config: &Config,
        home: &Path,
    ) -> Result<()> {
        let old = state.admin_hash;
        let (mut new, _) = config.admin_hash(home).inspect_err(|_| {
            if state.config.lacks_token(home) {
                tracing::warn!("the deleted admin token is revoked; reload again to make another");
                state.end(old);
                state.store.remedy.is_due = true;
            }
        })?;
        check_owner(&state.replica.log, new)?;
        if state.is_replaced(new) {
            ensure!(config.token.is_none(), REPLACED_IN_CONFIG);
            new = config.renew_token(home)?;
        }
        if new != old {
            state.set_admin_token(Some(old), new);
            state.store.remedy.is_due = true;
            self.seat_admin(state, new);
        }
        Ok(())
    }

    pub(super) fn follow_admin_token(&self, state: &mut State) {
        let (mut token, latest) = (state.admin_hash, latest(&state.replica.log, state.node));
        let (config, home) = (state.config.clone(), &self.home);
        // A command may have set another.
        if latest.is_some_and(|it| it != token) && !config.lacks_token(home) {
            token = config
                .admin_hash(home)
                .ok()
                .map(|it| it.0)
                .filter(|it| Some(*it) == latest)
                .unwrap_or(token);
        }
        if !state.is_replaced(token) {
            if latest.is_none() && state.replica.doubt().is_none() {
                state.set_admin_token(None, token);
            }
        } else if config.token.is_none()
            && !config.lacks_token(home)
            && let Ok(new) = config.renew_token(home)
        {
            let file = config.token_file.display();
            tracing::warn!("{file} had a token that was replaced since; it has a new one");
            state.set_admin_token(Some(token), new);
            token = new;
        }
        self.seat_admin(state, token);
    }

    /// Puts the admin in the table under this token, and ends her sessions if it is another or does not hold.
    fn seat_admin(&self, state: &mut State, token: Id) {
        let old = self
            .by_hash(std::mem::replace(&mut state.admin_hash, token))
            .expect("there is always an admin");
        let holds = state.admin_token().is_some();
        if (old.token_hash, old.check().is_ok()) == (token, holds) {
            return;
        }
        let shared = (&self.pools, &self.trust);
        let new = User::new(&admin(&old.name), token, old.usage.clone(), &state.config, shared);
        self.metrics_token.follow(holds.then_some(token));
        if !holds {
            tracing::error!(
                "{}",
                if state.is_admin_unset() { UNSET } else { state.config.replaced() }
            );
            new.revoke();
        }
        let mut all = self.by_token_hash.write();
        all.remove(&old.token_hash);
        all.insert(token, new);
        drop(all);
        old.revoke();
    }
}

fn read_or_create(path: &Path) -> io::Result<Token> {
    if path.try_exists()? {
        Ok(Token(durable::read_text(path)?.trim().to_owned()))
    } else {
        write_new(path)
    }
}

fn write_new(path: &Path) -> io::Result<Token> {
    let token = Token::generate();
    durable::write_private(path, format!("{}\n", token.0).as_bytes()).map(|()| token)
}
