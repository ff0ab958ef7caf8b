//! The log's side of its exchange with the network, and what callers can wait for.

use std::time::Duration;

use base::{MAX_PAYLOAD, Message, Stamp};
use client::{Code, Refusal};
use tokio::sync::watch;

use super::{State, Users, admin_token, live};
use crate::User;
use crate::log::{Doubt, Id, Key, Letter, Read, Record, Time, hash};
use crate::store::USERS_FILE;
use crate::trust::{TRUST, uptime};

/// How long a call waits for a read, or for siblings to be able to read its revocation.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);
/// The same for the network to store any other change.
const STORING: Duration = Duration::from_secs(6);
/// In the topic of earlier releases, this follows the hash of a token whose user has only been reset.
const ONLY_THE_TOKEN: [u8; 32] = [0xff; 32];
const PARTED_SIBLING: &str = "a sibling writes under another secret, so neither hears of what the other revokes; \
    run `ledgerpost sibling add` on the one that lacks the latest, or remove it";
const ON_TRUST: &str = "this node admits users on its operator's word, and hears of nothing that its siblings \
    revoke until it can read their log";
const ADMINS_NAMESAKE: &str = "a sibling has added a user with this node's api.admin_name, so topics show both as \
    one sender; choose another, or revoke that user";

/// What can be known of the log without waiting for the disk.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Progress {
    pub doubt: Option<Doubt>,
    /// The log does not admit the token in the config or its file, and nothing has revoked it.
    pub is_admin_unset: bool,
    /// Rises when the log gains something that this run did not make.
    pub merges: u64,
    /// It has more than a first admin token.
    pub is_in_use: bool,
    pub has_users: bool,
    pub has_accounts: bool,
    pub has_siblings: bool,
    pub has_letter: bool,
    pub owes_handover: bool,
    /// An admin token that may have fetched the secret has been replaced.
    pub owes_new_secret: bool,
    pub has_old_topic_due: bool,
    pub owes_revocation: bool,
    /// Counts of records: all, the first ones that the network has acknowledged, and those on disk.
    records: usize,
    stored: usize,
    is_saved: bool,
    has_fault: bool,
    is_throwaway: bool,
    /// What is wrong among the siblings.
    discord: Option<&'static str>,
}

impl Doubt {
    pub fn reason(self) -> &'static str {
        match self {
            Self::Unread => {
                "this node has yet to read from the network which of its tokens are revoked; \
                retry, or have its operator run `ledgerpost user confirm`"
            }
            Self::Suspect => {
                "this node's users.json was restored from a backup, moved or edited, \
                or two removals of siblings have crossed; \
                its operator must check the users, and run `ledgerpost user confirm`"
            }
            Self::Expired => {
                "this node's files are so old that the network may have forgotten a revocation; \
                its operator must check the users, and run `ledgerpost user confirm`"
            }
            Self::Unopened => {
                "the network has users of this node that its users.key does not open; \
                its operator must restore that file, or check the users and run `ledgerpost user confirm`"
            }
            Self::Replaced => {
                "the siblings' secret has changed, and this node lacks the new one; \
                unless it was removed, its operator must run `ledgerpost sibling add` again"
            }
            Self::Parted => {
                "this node has siblings, and its users.key does not open what they write; \
                its operator must run `ledgerpost sibling add` with their latest file"
            }
        }
    }
}

impl Progress {
    /// Why only the operator can let users in, if so.
    pub fn suspension(&self) -> Option<&'static str> {
        self.doubt.filter(|it| *it != Doubt::Unread).map(Doubt::reason)
    }

    /// Why users must wait, if there are any, or turn to a sibling.
    pub fn not_ready(&self) -> Option<&'static str> {
        let is_closed = |doubt: &Doubt| match doubt {
            Doubt::Unread => self.has_users,
            Doubt::Replaced => true,
            _ => false,
        };
        self.doubt.filter(is_closed).map(Doubt::reason)
    }

    /// What else the operator should know.
    pub fn warning(&self) -> Option<String> {
        let fault =
            || (self.has_fault && self.is_in_use).then(|| super::unsaved().message.to_string());
        let owed = || self.owes_revocation.then(|| client::REVOCATIONS_OWED.into());
        let discord = || self.discord.map(str::to_owned);
        self.is_admin_unset
            .then(|| admin_token::UNSET.into())
            .or_else(fault)
            .or_else(owed)
            .or_else(discord)
    }
}

fn with_uptime(wall: Stamp) -> Time {
    Time { wall, uptime: Some(uptime()) }
}

impl Users {
    pub fn progress(&self) -> Progress {
        *self.progress.borrow()
    }

    pub fn watch(&self) -> watch::Receiver<Progress> {
        self.progress.subscribe()
    }

    pub(super) fn tell_progress(&self, state: &State) {
        let State { replica, store, .. } = state;
        let (log, doubt) = (&replica.log, replica.doubt());
        let has_users = self.by_token_hash.read().len() > 1;
        let discords = [
            (log.is_shared() && !replica.can_lapse(), ON_TRUST),
            (replica.has_parted_sibling(state.retention), PARTED_SIBLING),
            (self.siblings().share_a_url(), client::SHARED_URL),
            (live(log, &state.config.admin_name).next().is_some(), ADMINS_NAMESAKE),
        ];
        let progress = Progress {
            doubt,
            is_admin_unset: state.is_admin_unset(),
            merges: state.merges,
            is_in_use: log.len() > 1,
            has_users,
            has_accounts: log.has_accounts(),
            has_siblings: log.is_shared(),
            owes_handover: replica.owes_handover(),
            owes_new_secret: store.remedy.is_secret_due,
            has_letter: store.has_key && replica.has_letter(),
            has_old_topic_due: !state.old_topic_due.is_empty(),
            owes_revocation: replica.owes_revocation() || store.remedy.is_secret_due,
            records: log.len(),
            stored: replica.owed().first().copied().unwrap_or(log.len()),
            is_saved: store.has_saved(replica),
            has_fault: state.fault.is_some(),
            is_throwaway: state.is_throwaway,
            discord: discords.into_iter().find_map(|(is_so, text)| is_so.then_some(text)),
        };
        self.trust.set_end(replica.can_lapse().then(|| state.read_at + TRUST));
        let was = self.progress().doubt;
        if doubt.is_some() && was.is_none() {
            self.pass.offer();
        }
        self.progress.send_if_modified(|known| std::mem::replace(known, progress) != progress);
        if doubt.is_none() && was.is_some() {
            self.pass.withdraw();
        }
        progress
            .suspension()
            .filter(|_| doubt != was)
            .into_iter()
            .for_each(|it| tracing::warn!("{it}"));
    }

    /// Refuses while no user would be admitted, after a short wait for the first whole read. A request
    /// has its own time still to come.
    pub async fn await_trust(&self) -> Result<(), Refusal> {
        self.await_read(PATIENCE).await;
        self.progress().doubt.map_or(Ok(()), |doubt| Err(doubt.into()))
    }

    /// Waits so long for the first whole read.
    pub async fn await_read(&self, patience: Duration) {
        self.hasten_read();
        let mut progress = self.watch();
        _ = tokio::time::timeout(patience, progress.wait_for(|it| it.doubt != Some(Doubt::Unread)))
            .await;
    }

    /// Somebody needs the first whole read, so the next try should not wait long.
    pub fn hasten_read(&self) {
        if self.progress().doubt == Some(Doubt::Unread) {
            self.wants_read.notify_waiters();
        }
    }

    pub async fn await_wish_to_read(&self) {
        self.wants_read.notified().await;
    }

    /// Otherwise a token that is admitted may have been revoked.
    pub fn are_trusted(&self) -> bool {
        self.progress().doubt.is_none() && self.trust.check().is_ok()
    }

    /// Returns whether the network has come to store all records so far within `patience`.
    pub async fn await_network(&self, patience: Duration) -> bool {
        self.await_records(self.progress().records, patience).await
    }

    async fn await_records(&self, count: usize, patience: Duration) -> bool {
        let mut progress = self.watch();
        tokio::time::timeout(patience, progress.wait_for(|it| it.stored >= count)).await.is_ok()
    }

    /// Succeeds once what this node has added would outlast its disk, and siblings can read it.
    pub async fn share(&self) -> Result<(), Refusal> {
        self.share_records(self.progress().records).await
    }

    /// The same for the key of a user's first account, which any call may have made.
    pub async fn share_account(&self, user: &User) -> Result<(), Refusal> {
        let Some(count) = self.new_accounts.lock().get(&user.id).copied() else { return Ok(()) };
        self.share_records(count).await.map(|()| _ = self.new_accounts.lock().remove(&user.id))
    }

    async fn share_records(&self, count: usize) -> Result<(), Refusal> {
        let Progress { is_throwaway, has_siblings, .. } = self.progress();
        if is_throwaway && !has_siblings || self.await_records(count, STORING).await {
            return Ok(());
        }
        let problem = match has_siblings {
            true => "that has not reached this node's siblings; retry, or turn to one of them",
            false => client::UNSTORED,
        };
        Err(Refusal::new(Code::Unavailable, problem))
    }

    /// The same for what has just ended, which holds on this node either way.
    pub async fn await_stored(&self) -> Result<(), Refusal> {
        if self.progress().has_siblings {
            self.await_siblings().await?;
        }
        let mut progress = self.watch();
        let old_topic = tokio::time::timeout(PATIENCE, async {
            _ = progress.wait_for(|it| !it.has_old_topic_due).await
        });
        tokio::join!(self.share(), old_topic).0.map_err(|_| {
            let problem = match self.progress().is_saved {
                true => client::REVOCATIONS_OWED.into(),
                false => format!("neither {USERS_FILE} nor the network has taken that, so it holds only until a restart; try again"),
            };
            Refusal::new(Code::Unavailable, problem)
        })
    }

    /// Takes the operator's word that the users are right, and lets them in. If the node `is_alone`, she says too that
    /// none of its siblings is left. Waits for the disk.
    pub fn confirm(&self, now: Stamp, is_alone: bool) -> Result<(), Refusal> {
        let (state, now) = (&mut *self.state.lock(), with_uptime(now));
        let lacks_secret = state.replica.lacks_secret();
        match lacks_secret {
            Some(Doubt::Parted) if is_alone => {}
            Some(Doubt::Parted) => {
                let reason = Doubt::Parted.reason();
                let problem = format!("{reason}. If no other sibling is left, add --alone");
                return Err(Refusal::new(Code::Forbidden, problem));
            }
            // That is mended by confirming one of the nodes whose removals have crossed.
            Some(_) if state.replica.standing.is_suspect => {}
            Some(doubt) => return Err(Refusal::new(Code::Forbidden, doubt.reason())),
            None => {}
        }
        if state.replica.doubt().is_some() {
            // No list shows how often a link was used, so that word cannot cover links. A node that has
            // nothing but its first admin token has none, and is to publish nothing.
            let is_idle =
                state.replica.log.len() <= 1 && state.replica.doubt() != Some(Doubt::Unopened);
            if !is_idle && state.replica.may_stay_short(now, state.retention) {
                state.close_links();
            }
            state.replica.confirm(now);
            if lacks_secret == Some(Doubt::Parted) && state.replica.log.is_shared() {
                state.replica.hand_over(&[state.node].into());
            }
            state.merges += 1;
            self.keep(state, Duration::ZERO);
            // The second is for a reader that is not waiting just now.
            self.wants_read.notify_waiters();
            self.wants_read.notify_one();
        }
        Ok(())
    }

    // Each of the rest may wait for the disk.

    /// The one that seals.
    pub fn key(&self) -> Key {
        self.state.lock().replica.keys[0].clone()
    }

    /// Also says whether it must include the topic of earlier releases.
    pub fn begin_read(&self, now: Stamp) -> (Read, bool) {
        let state = &mut *self.state.lock();
        state.reading = uptime();
        (state.replica.begin_read(with_uptime(now)), state.store.lacks_old_topic)
    }

    pub fn take_messages(&self, messages: &[Message]) {
        let state = &mut *self.state.lock();
        let known = state.replica.log.len();
        for it in messages {
            state.replica.on_message(&it.payload, it.key.sent_at, it.verified.then_some(it.origin));
        }
        state.merges += u64::from(state.replica.log.len() > known);
        self.follow(state);
    }

    /// The same for the topic of earlier releases. The log's own topics get these once it is whole.
    pub fn take_old_messages(&self, messages: &[Message]) {
        let state = &mut *self.state.lock();
        let mut hashes = messages.iter().flat_map(|it| it.payload.as_chunks().0).peekable();
        while let Some(id) = hashes.next().copied().map(client::Id) {
            let end = match hashes.next_if_eq(&&ONLY_THE_TOKEN) {
                Some(_) if state.replica.log.was_reset(id) => continue,
                // No link has that code, so she needs another reset unless the log brings the real one.
                Some(_) => Record::Reset { user: id, code: hash(id.0), ends: Vec::new() },
                None => Record::End(id),
            };
            state.merges += u64::from(state.replica.insert(&end.encode(), false));
        }
        self.follow(state);
    }

    /// Returns false if it takes another read to tell whether the log is whole.
    pub fn end_read(&self, read: Read, now: Stamp, retention: Duration) -> bool {
        let state = &mut *self.state.lock();
        if self.trust.check().is_err() {
            state.replica.lapse();
        }
        let State { replica, .. } = &*state;
        let (was_whole, known) = (replica.is_whole(), replica.log.len());
        let (renewing, renewals, ends) =
            (replica.renewing(), replica.renewals(), replica.log.ended().len());
        let key = replica.keys[0].id();
        // A thief can bring about any other change, and keep the next secret.
        let is_remedy = state.store.remedy.is_secret_due && was_whole && replica.is_handing_over();
        let is_told = state.replica.end_read(read, with_uptime(now), retention);
        let has_new_key = state.replica.keys[0].id() != key;
        if has_new_key && is_remedy {
            let remedy = &mut state.store.remedy;
            (remedy.is_secret_exposed, remedy.is_secret_due) = (false, false);
        }
        (state.retention, state.store.lacks_old_topic) = (retention, false);
        let State { replica, old_topic_due, merges, .. } = &mut *state;
        // Each sibling has a topic of its own there.
        if replica.renewing() != renewing || was_whole && replica.renewals() != renewals {
            old_topic_due
                .extend(replica.log.ended().iter().copied().chain(replica.log.reset_users()));
        } else if replica.log.is_shared() {
            old_topic_due.extend(&replica.log.ended()[ends..]);
        }
        *merges += u64::from(replica.is_whole() != was_whole || replica.log.len() > known);
        if is_told && replica.is_whole() {
            state.read_at = state.reading;
            if !was_whole {
                state.release_lost_claims();
            }
        }
        self.follow(state);
        self.read_at.send_replace(state.read_at);
        if !was_whole || has_new_key {
            self.keep(state, retention / 16)
        }
        is_told
    }

    /// What to publish, while [`Progress::has_letter`], with the key in whose topics.
    pub fn letter(&self) -> Option<(Key, Letter)> {
        let replica = &self.state.lock().replica;
        replica.has_letter().then(|| (replica.keys[0].clone(), replica.letter()))
    }

    /// See [`Replica::reminders`](crate::Replica::reminders). With the time after which they are due again.
    pub fn reminders(&self) -> (Vec<(Key, Vec<u8>)>, Duration) {
        let State { replica, retention, .. } = &*self.state.lock();
        (if replica.is_whole() { replica.reminders() } else { Vec::new() }, *retention / 4)
    }

    pub fn on_stored(&self, letter: &Letter) {
        let state = &mut *self.state.lock();
        state.replica.on_stored(letter);
        self.tell_progress(state);
    }

    /// Hashes for the topic of earlier releases, so that a backup of one revives no token, and their message.
    pub fn old_topic_due(&self) -> (Vec<Id>, Vec<u8>) {
        let State { old_topic_due, replica, .. } = &*self.state.lock();
        let most = MAX_PAYLOAD / size_of::<[Id; 2]>();
        let hashes = Vec::from_iter(old_topic_due.iter().copied().take(most));
        let entry = |id: &Id| {
            [id.0].into_iter().chain((!replica.log.is_ended(*id)).then_some(ONLY_THE_TOKEN))
        };
        let payload = hashes.iter().flat_map(entry).flatten().collect();
        (hashes, payload)
    }

    pub fn on_stored_in_old_topic(&self, hashes: &[Id]) {
        let state = &mut *self.state.lock();
        hashes.iter().for_each(|it| _ = state.old_topic_due.remove(it));
        self.tell_progress(state);
    }
}
