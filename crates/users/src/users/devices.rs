//! The tokens that a user makes for their devices. They share the user's rate, quota and account, and
//! are revoked as a user's own is.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use base::Stamp;
use client::{Code, Refusal, invalid};
use rooms::RoomId;
use serde::{Deserialize, Serialize};

use super::{Users, hash, named, unsaved};
use crate::usage::Kind;
use crate::user_file::{Account, UserFile};
use crate::{Token, User};

/// A token makes no request after its time, and its open streams end within this.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(5);
const MAX_DEVICES: usize = 32;
/// What a revocation takes in the network: its own message, and its renewals in a retention.
const REVOCATION_BYTES: usize = 512;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Device {
    pub name: String,
    pub read_only: bool,
    /// If given, it may use no other room, and no topic.
    pub rooms: Option<Vec<RoomId>>,
    pub expires: Option<Stamp>,
}

impl Device {
    pub const LIMITED: &str = "this device's token does not allow that; use one without limits";

    pub fn unlimited(name: &str) -> Self {
        Self { name: name.into(), read_only: false, rooms: None, expires: None }
    }

    pub fn is_limited(&self) -> bool {
        self.read_only || self.rooms.is_some() || self.expires.is_some()
    }

    pub fn has_expired(&self) -> bool {
        self.expires.is_some_and(|at| at <= clock::wall_clock())
    }

    /// Whether it may use topics in the way of `kind`.
    pub fn check_topics(&self, kind: Kind) -> Result<(), Refusal> {
        let is_allowed = self.rooms.is_none() && !(self.read_only && matches!(kind, Kind::Publish));
        is_allowed.then_some(()).ok_or_else(|| Refusal::new(Code::Forbidden, Self::LIMITED))
    }
}

impl Users {
    /// May wait for the disk.
    pub fn devices(&self, user: &str) -> Result<Vec<Device>, Refusal> {
        Ok(with_live_devices(&self.state.lock().file, user)?.devices.into_values().collect())
    }

    /// Waits for the disk.
    pub fn add_device(&self, user: &str, device: Device) -> Result<Token, Refusal> {
        let file = &mut self.state.lock().file;
        let mut account = with_live_devices(file, user)?;
        if !rooms::record::is_name(&device.name)
            || account.devices.values().any(|it| it.name == device.name)
        {
            return Err(invalid("give the device a short name that no other of yours has"));
        }
        if account.devices.len() >= MAX_DEVICES {
            return Err(invalid(format!("a user has at most {MAX_DEVICES} devices; revoke one")));
        }
        // A revocation is never refused, so it is paid for here.
        let usage = self.by_token_hash.read()[&account.token_hash].usage.clone();
        usage.check(Kind::Publish)?;
        let token = Token::generate();
        account.devices.insert(hash(&token.0), device);
        file.put(account.clone()).map_err(unsaved)?;
        // Each change writes all of the user's devices.
        let rooms = account.devices.values().flat_map(|it| &it.rooms).flatten().count();
        usage.add(Kind::Publish, REVOCATION_BYTES + rooms * size_of::<RoomId>());
        self.admit_devices(file, &account);
        Ok(token)
    }

    /// Ends the device's sessions, and waits for the disk.
    pub fn revoke_device(&self, user: &str, name: &str) -> Result<(), Refusal> {
        let file = &mut self.state.lock().file;
        let devices = named(file, user)?.devices.into_iter();
        let hashes: Vec<_> =
            devices.filter(|(_, it)| it.name == name).map(|(hash, _)| hash).collect();
        if hashes.is_empty() {
            return Err(Refusal::new(Code::NotFound, "you have no device of that name"));
        }
        self.end_tokens(hashes.iter());
        let listed = file.list_revoked(&hashes);
        self.note_revocations(file);
        listed.map_err(unsaved)?;
        forget_ended(file, user)
    }

    /// Revokes secrets that would get a token, as if they were tokens. Waits for the disk.
    pub fn revoke_secrets(&self, hashes: &[String]) -> Result<(), Refusal> {
        let file = &mut self.state.lock().file;
        let listed = file.list_revoked(hashes);
        self.note_revocations(file);
        listed.map_err(unsaved)
    }

    /// May wait for the disk.
    pub fn is_revoked(&self, hash: &str) -> bool {
        self.state.lock().file.is_revoked(hash)
    }

    /// Refuses while no user would be admitted, after the wait that one would get.
    pub async fn await_trust(&self) -> Result<(), Refusal> {
        self.continuity.wait().await;
        let hindrance = self.suspension().or(self.doubt());
        hindrance.map_or(Ok(()), |reason| Err(Refusal::new(Code::Unavailable, reason)))
    }

    /// Otherwise a token that is admitted may have been revoked.
    pub fn are_trusted(&self) -> bool {
        self.suspension().or(self.doubt()).is_none()
    }

    pub fn by_hash(&self, token_hash: &str) -> Option<Arc<User>> {
        self.by_token_hash.read().get(token_hash).cloned()
    }

    /// Ends the sessions of devices whose time is up.
    pub async fn expire_devices(&self) {
        loop {
            tokio::time::sleep(EXPIRY_INTERVAL).await;
            let now = (clock::wall_clock(), String::new());
            let due: Vec<_> = self.expiring.lock().extract_if(..now, |_| true).collect();
            self.end_tokens(due.iter().map(|(_, hash)| hash));
        }
    }

    /// Each user as their own token makes them.
    pub fn by_key(&self) -> HashMap<String, Arc<User>> {
        let all = self.by_token_hash.read();
        all.values()
            .filter(|it| it.device.is_none())
            .map(|it| (it.key.clone(), it.clone()))
            .collect()
    }

    /// May wait for the disk.
    pub fn admin_name(&self) -> String {
        self.state.lock().config.admin_name.clone()
    }

    /// With their own token. It may wait for the disk.
    pub fn named(&self, name: &str) -> Option<Arc<User>> {
        let state = self.state.lock();
        let all = self.by_token_hash.read();
        match state.config.admin_name.eq_ignore_ascii_case(name) {
            true => all.get(&state.admin_hash).cloned(),
            false => all.get(&state.file.get(name)?.token_hash).cloned(),
        }
    }

    pub(super) fn end_tokens<'a>(&self, hashes: impl Iterator<Item = &'a String>) {
        hashes.filter_map(|it| self.by_token_hash.write().remove(it)).for_each(|it| it.revoke());
    }

    /// Lets in those of an account's devices that are not yet.
    pub(super) fn admit_devices(&self, file: &UserFile, account: &Account) {
        let mut all = self.by_token_hash.write();
        let user = all[&account.token_hash].clone();
        for (hash, device) in account.devices.iter().filter(|(hash, _)| !file.is_revoked(hash)) {
            all.entry(hash.clone()).or_insert_with(|| user.on(device.clone(), hash.clone()));
            self.expiring.lock().extend(device.expires.map(|at| (at, hash.clone())));
        }
    }
}

/// Takes a user's revoked and expired devices out of the file, which may outlive the list of hashes.
pub(super) fn forget_ended(file: &mut UserFile, user: &str) -> Result<(), Refusal> {
    file.put(with_live_devices(file, user)?).map_err(unsaved)
}

fn with_live_devices(file: &UserFile, user: &str) -> Result<Account, Refusal> {
    let mut account = named(file, user)
        .map_err(|_| invalid("the admin has one token; add a user for devices"))?;
    account.devices.retain(|hash, device| !file.is_revoked(hash) && !device.has_expired());
    Ok(account)
}
