//! The tokens that a user makes for their devices. They share the user's rate, quota and account, and
//! are revoked as a user's own is.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use client::{Code, Refusal, invalid};
use rooms::RoomId;

use super::{Users, charge, live};
use crate::log::{ADMIN, Device, Id, Log, Record, hash};
use crate::usage::Kind;
use crate::{Token, User};

/// A token makes no request after its time, and its open streams end within this.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(5);
const MAX_DEVICES: usize = 32;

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

/// No token has this hash, so a hook's secret logs nobody in.
fn hook_id(secret: &str) -> Id {
    client::Id(blake3::derive_key("ledgerpost incoming webhook", secret.as_bytes()))
}

impl Users {
    /// May wait for the disk.
    pub fn devices(&self, user: &User) -> Result<Vec<Device>, Refusal> {
        let log = &self.state.lock().replica.log;
        Ok(devices(log, user)?.map(|(_, it)| it.clone()).filter(|it| !it.has_expired()).collect())
    }

    /// Waits for the disk.
    pub fn add_device(&self, user: &User, device: Device) -> Result<Token, Refusal> {
        let token = Token::generate();
        self.add_device_as(user, device, hash(&token.0)).map(|()| token)
    }

    /// The same for an incoming webhook. Returns what stands for its token.
    pub fn add_hook(&self, user: &User, device: Device, secret: &str) -> Result<Id, Refusal> {
        self.add_device_as(user, device, hook_id(secret)).map(|()| hook_id(secret))
    }

    /// As [`admit`](Self::admit), for a hook.
    pub async fn admit_hook(&self, secret: &str) -> Result<Arc<User>, Refusal> {
        self.admit_by(hook_id(secret), None).await
    }

    fn add_device_as(&self, user: &User, device: Device, token: Id) -> Result<(), Refusal> {
        let state = &mut *self.state.lock();
        user.check()?;
        let (expired, others): (Vec<_>, Vec<_>) =
            devices(&state.replica.log, user)?.partition(|(_, it)| it.has_expired());
        if !rooms::record::is_name(&device.name)
            || others.iter().any(|(_, it)| it.name == device.name)
        {
            return Err(invalid("give the device a short name that no other of yours has"));
        }
        if others.len() >= MAX_DEVICES {
            return Err(invalid(format!("a user has at most {MAX_DEVICES} devices; revoke one")));
        }
        let rooms = device.rooms.iter().flatten().count();
        let mut records = Vec::from_iter(expired.into_iter().map(|(token, _)| Record::End(token)));
        let series = state.replica.log.series(user.token_hash);
        records.push(Record::Device { token, user: user.id, device, series });
        charge(user, rooms * size_of::<RoomId>(), || self.add(state, &records))
    }

    /// Ends the device's sessions, and [its token](Self::end).
    pub fn revoke_device(&self, user: &User, name: &str) -> Result<(), Refusal> {
        let state = &mut *self.state.lock();
        let named = state.replica.log.devices(user.id).filter(|(_, it)| it.name == name);
        let tokens = Vec::from_iter(named.map(|(token, _)| token));
        // It may be the retry of a call that could not be saved.
        let is_saved = state.fault.is_none() || state.store.has_saved(&state.replica);
        if tokens.is_empty() && is_saved && !state.replica.owes_revocation() {
            return Err(Refusal::new(Code::NotFound, "you have no device of that name"));
        }
        self.end(state, tokens);
        Ok(())
    }

    /// Whether it is revoked or has expired, and is not merely unknown. May wait for the disk.
    pub fn has_ended(&self, token: Id) -> bool {
        let log = &self.state.lock().replica.log;
        log.is_ended(token)
            || log.was_reset(token)
            || log.device(token).is_some_and(|(user, it)| log.is_ended(user) || it.has_expired())
    }

    /// Whether anything ever was.
    pub fn has_revoked(&self) -> bool {
        !self.ended.read().is_empty()
    }

    pub fn by_hash(&self, token: Id) -> Option<Arc<User>> {
        self.seated(token).filter(|it| it.token_hash == token)
    }

    /// Ends the sessions of devices whose time is up.
    pub async fn expire_devices(&self) {
        loop {
            tokio::time::sleep(EXPIRY_INTERVAL).await;
            let now = (clock::wall_clock(), ADMIN);
            let due: Vec<_> = self.expiring.lock().extract_if(..now, |_| true).collect();
            due.into_iter().for_each(|(_, token)| self.end_token(token));
        }
    }

    /// Each user as their own token makes them.
    pub fn by_key(&self) -> HashMap<String, Arc<User>> {
        self.own().into_iter().map(|it| (it.key.clone(), it)).collect()
    }

    /// May wait for the disk.
    pub fn admin_name(&self) -> String {
        self.state.lock().config.admin_name.clone()
    }

    /// With their own token. It may wait for the disk.
    pub fn named(&self, name: &str) -> Option<Arc<User>> {
        let state = self.state.lock();
        match state.config.admin_name.eq_ignore_ascii_case(name) {
            true => self.by_hash(state.admin_hash),
            false => self.seated(live(&state.replica.log, name).next()?.id),
        }
    }
}

fn devices<'a>(
    log: &'a Log,
    user: &User,
) -> Result<impl Iterator<Item = (Id, &'a Device)> + use<'a>, Refusal> {
    let problem = "the admin has one token; add a user for devices";
    if user.is_admin { Err(invalid(problem)) } else { Ok(log.devices(user.id)) }
}
