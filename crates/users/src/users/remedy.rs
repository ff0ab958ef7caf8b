//! What the holder of an admin token may have left behind, and what replacing the token does about that.
//!
//! The token's own links and subscriptions end with it. The rest waits for a whole copy of the log: the siblings' links
//! are closed, and the secret changes if a token may have fetched it. The users whom he has added, reset, exported or
//! given an account of his own only the operator can judge, so she is shown those.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use base::Stamp;
use client::Refusal;
use serde::{Deserialize, Serialize};

use super::sign_ups::RESET_LIFE;
use super::{MAX_LISTED, State, Users};
use crate::log::{ADMIN, Id, Record, Subject};

/// A user's exports add one record to the log in this time at most.
const EXPORTS_APART: Duration = Duration::from_secs(60);

/// How far that has come. It is saved with the log, but is the node's own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Remedy {
    /// Release 0.5.0 may have run with the present secret, which it gave to whoever showed the admin token.
    pub is_secret_exposed: bool,
    /// The operator has replaced the token.
    pub is_due: bool,
    /// She has done so while the secret was exposed, and the secret has yet to change.
    pub is_secret_due: bool,
}

impl Remedy {
    /// Takes in what a command has saved.
    pub fn merge(&mut self, other: Self) {
        self.is_secret_exposed |= other.is_secret_exposed;
        self.is_due |= other.is_due;
    }
}

impl State {
    pub(super) fn follow_remedy(&mut self) {
        if !self.replica.is_whole() {
            return;
        }
        let remedy = &mut self.store.remedy;
        // A node listed itself before it gave the secret away.
        remedy.is_secret_exposed &= self.replica.log.all_siblings().next().is_some();
        if std::mem::take(&mut remedy.is_due) {
            remedy.is_secret_due |= remedy.is_secret_exposed;
            self.close_siblings_links();
        }
    }

    /// The accounts whose keys or tokens may have reached somebody else, the latest first.
    pub(super) fn disclosures(&self) -> Vec<client::Disclosure> {
        let (log, mut times) = (&self.replica.log, BTreeMap::<Id, [Option<Stamp>; 3]>::new());
        for (user, expires) in log.latest_resets() {
            times.entry(user).or_default()[0] = Some(expires - RESET_LIFE);
        }
        for (user, at) in log.latest_exports() {
            times.entry(user).or_default()[1] = Some(at);
        }
        for (user, at) in log.latest_imports() {
            times.entry(user).or_default()[2] = Some(at);
        }
        let mut times = Vec::from_iter(times);
        times.sort_by_key(|(_, all)| std::cmp::Reverse(all.iter().max().copied()));
        let describe = |(user, times): (Id, [Option<Stamp>; 3])| {
            let name =
                if user == ADMIN { &self.config.admin_name } else { &log.person(user)?.name };
            let [reset_at, exported_at, imported_at] = times.map(|it| it.map(date));
            let (name, revoked) = (name.clone(), log.is_ended(user));
            Some(client::Disclosure { name, revoked, reset_at, exported_at, imported_at })
        };
        times.into_iter().filter_map(describe).take(MAX_LISTED).collect()
    }
}

/// RFC 3339, which ends with the year 9999.
pub(super) fn date(at: Stamp) -> String {
    let since_epoch = (at - Stamp(0)).min(Duration::from_secs(253_402_300_799));
    humantime::format_rfc3339_micros(std::time::UNIX_EPOCH + since_epoch).to_string()
}

impl Users {
    /// Begins to change the secret, if that is [due](super::Progress::owes_new_secret). All siblings get the next.
    /// May wait for the disk.
    pub fn change_exposed_secret(&self) -> Result<(), Refusal> {
        let state = &mut *self.state.lock();
        state.replica.doubt().map_or(Ok(()), Err)?;
        if state.store.remedy.is_secret_due {
            let heirs = state.replica.log.siblings().map(|(_, it)| it.node).chain([state.node]);
            state.replica.hand_over(&BTreeSet::from_iter(heirs));
            self.tell_progress(state);
        }
        Ok(())
    }

    /// Notes that an account of this user is exported. That holds at once, and waits for the disk.
    pub fn note_export(&self, user: Id) {
        let (state, now) = (&mut *self.state.lock(), clock::wall_clock());
        let last = state.replica.log.latest_export(user).unwrap_or_default();
        if last > now + EXPORTS_APART || now - last > EXPORTS_APART {
            let (subject, version) = (Subject::Export, now.max(Stamp(last.0.saturating_add(1))));
            state.replica.add(&Record::Setting { subject, id: user, version, value: Vec::new() });
            self.keep(state, Duration::MAX);
        }
    }

    /// The same for those of this name whose accounts are not served, as the admin recovers them.
    pub fn note_recovery(&self, name: &str) {
        let users = {
            let state = self.state.lock();
            let log = &state.replica.log;
            let has_retired = |id: &Id| log.is_ended(*id) || log.accounts(*id).count() > 1;
            let users = log.named(name).filter(|it| it.name == name).map(|it| it.id);
            let users =
                Vec::from_iter(users.chain((state.config.admin_name == name).then_some(ADMIN)));
            // The chat may have accounts under that name from before the log.
            let known = Vec::from_iter(users.iter().copied().filter(has_retired));
            if known.is_empty() { users } else { known }
        };
        users.into_iter().for_each(|it| self.note_export(it));
    }
}
