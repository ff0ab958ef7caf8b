//! Nodes that serve the same users, by sharing their log.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use base::NodeId;
use client::{Code, Endpoint, Refusal, invalid};

use super::accounts::new_seed;
use super::network::PATIENCE;
use super::{State, Users, live};
use crate::log::{ADMIN, Id, Key, Log, Record, Replica, Sibling, Subject, hash};
use crate::trust::uptime;

const MAX_SIBLINGS: usize = 8;
const MAX_URL: usize = 255;
/// Tokens that nobody has made cause one read in this time at most.
const STRANGERS_PAUSE: Duration = Duration::from_secs(1);
/// The same for the node's own work.
const FRESHENING_PAUSE: Duration = Duration::from_millis(500);
/// How soon open connections end once the node's trust has.
const LAPSE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default, PartialEq)]
pub struct Siblings {
    /// With this node, the earliest first.
    pub present: Vec<Sibling>,
    /// The others that serve these users, and the latest that have.
    pub others: BTreeSet<NodeId>,
}

impl Siblings {
    /// The `text` as the log has it. It goes into the page's policy, and tokens are sent there.
    pub fn check_url(text: &str) -> Result<String, Refusal> {
        let is_plain = |it: u8| it.is_ascii_alphanumeric() || b"-._~:/[]%".contains(&it);
        let is_lower = text.starts_with("http://") || text.starts_with("https://");
        let url = text.trim_end_matches('/');
        if is_lower
            && url.len() <= MAX_URL
            && url.bytes().all(is_plain)
            && Endpoint::new(url, "").is_ok()
        {
            return Ok(url.into());
        }
        Err(invalid("a sibling's URL is like https://HOST:PORT, with no password and no query"))
    }

    pub fn addresses(&self) -> Vec<client::Sibling> {
        let address =
            |it: &Sibling| client::Sibling { node: client::Id(it.node.0), url: it.url.clone() };
        self.present.iter().map(address).collect()
    }

    /// Clients have nowhere to fail over to between two such.
    pub fn share_a_url(&self) -> bool {
        let urls = self.present.iter().map(|it| it.url.to_ascii_lowercase());
        BTreeSet::from_iter(urls).len() < self.present.len()
    }

    /// How many come before `node`.
    pub fn rank(&self, node: NodeId) -> usize {
        self.present.iter().take_while(|it| it.node != node).count()
    }
}

fn cannot_read() -> Refusal {
    Refusal::new(Code::Unavailable, "this node cannot read what its siblings have changed; retry")
}

impl Users {
    pub fn siblings(&self) -> Arc<Siblings> {
        self.siblings.read().clone()
    }

    pub(super) fn follow_siblings(&self, state: &State) {
        let log = &state.replica.log;
        let mut all = Vec::from_iter(log.all_siblings());
        all.sort_by_key(|it| std::cmp::Reverse((log.has_sibling(it.node), *it)));
        let mut others = BTreeSet::new();
        for it in all.into_iter().filter(|it| it.node != state.node) {
            others.extend((others.len() < 2 * MAX_SIBLINGS).then_some(it.node));
        }
        let (mut present, mut seen) =
            (Vec::from_iter(log.siblings().map(|it| it.1.clone())), BTreeSet::new());
        present.sort_by(|one, other| other.cmp(one));
        present.retain(|it| seen.insert(it.node));
        present.reverse();
        let siblings = Siblings { present, others };
        if **self.siblings.read() != siblings {
            *self.siblings.write() = siblings.into();
        }
    }

    /// A sibling may have written something.
    pub fn wish_for_news(&self) {
        self.wants_news.notify_one();
    }

    pub async fn await_wish_for_news(&self) {
        self.wants_news.notified().await;
    }

    /// Waits a little until the copy has all that any sibling has had stored so far.
    pub async fn await_news(&self) -> Result<(), Refusal> {
        self.await_read_since(uptime(), Duration::ZERO).await
    }

    /// Whether it has all that any had had stored this long ago. If not, it asks for a read.
    pub fn freshen(&self, age: Duration) -> bool {
        let unread = uptime().saturating_sub(*self.read_at.borrow());
        let is_fresh = unread <= age || !self.progress().has_siblings;
        if !is_fresh && unread >= FRESHENING_PAUSE {
            self.wish_for_news();
        }
        is_fresh
    }

    /// The same as [`await_news`](Self::await_news), for one who has shown no token.
    pub async fn await_news_for_a_stranger(&self) -> Result<(), Refusal> {
        self.await_read_since(uptime(), STRANGERS_PAUSE).await
    }

    /// Asks for that read no sooner than a `pause` after the last.
    async fn await_read_since(&self, since: Duration, pause: Duration) -> Result<(), Refusal> {
        if !self.progress().has_siblings {
            return Ok(());
        }
        let mut read_at = self.read_at.subscribe();
        let wait = (*read_at.borrow() + pause).saturating_sub(since);
        tokio::time::sleep(wait).await;
        self.wish_for_news();
        match tokio::time::timeout(PATIENCE, read_at.wait_for(|it| *it >= since)).await {
            Ok(_) => Ok(()),
            Err(_) => Err(self.progress().doubt.map_or_else(cannot_read, Refusal::from)),
        }
    }

    /// Ends a token or link that nobody has been given. Waits for the disk.
    pub fn withdraw(&self, token: Id) {
        self.end(&mut self.state.lock(), [token]);
    }

    /// Succeeds once all that has ended holds for them. The read shows that this node has not been removed.
    pub(super) async fn await_siblings(&self) -> Result<(), Refusal> {
        if self.await_network(PATIENCE).await && self.await_news().await.is_ok() {
            return Ok(());
        }
        let problem = "that holds on this node, but may not have reached its siblings; repeat it on one of them";
        Err(Refusal::new(Code::Unavailable, problem))
    }

    /// Returns when the node's trust has ended, and with it its users' sessions. It needs no disk.
    pub async fn await_lapse(&self) {
        loop {
            _ = self.watch().wait_for(|it| it.has_siblings).await;
            tokio::time::sleep(LAPSE_INTERVAL).await;
            let doubt = || self.progress().doubt.map(Refusal::from);
            if let Some(reason) = doubt().or(self.trust.check().err()) {
                let users = Vec::from_iter(self.by_token_hash.read().values().cloned());
                users.iter().filter(|it| !it.is_admin).for_each(|it| it.end_sessions(&reason));
                return;
            }
        }
    }

    // Each of the rest may wait for the disk.

    /// The id of the key that seals, once `users.key` has that.
    pub fn save_key(&self) -> Result<Id, Refusal> {
        let state = &mut *self.state.lock();
        self.add(state, &[]).map(|()| state.replica.keys[0].id())
    }

    /// Takes note if the node's trust has ended.
    pub fn lapse(&self) {
        let state = &mut *self.state.lock();
        if self.trust.check().is_err() {
            state.replica.lapse();
            self.tell_progress(state);
        }
    }

    /// Lists this node, at `url` or where it is listed. Its copy must have been read just now.
    pub fn enlist(&self, url: Option<String>) -> Result<(), Refusal> {
        let state = &mut *self.state.lock();
        state.replica.doubt().map_or(Ok(()), Err)?;
        let own = state.replica.log.siblings().filter(|(_, it)| it.node == state.node);
        let own = Vec::from_iter(own.map(|(id, it)| (id, it.url.clone())));
        let url = match url {
            Some(url) if own.is_empty() || own.iter().any(|it| it.1 != url) => url,
            None if own.is_empty() => {
                return Err(invalid("give the URL at which users reach this node"));
            }
            _ => return Ok(()),
        };
        check_room(&state.replica, state.node)?;
        state.publish_admin_token();
        let sibling = Sibling { since: clock::wall_clock(), node: state.node, url };
        let listed = Record::Sibling { id: client::Id(crate::random()), sibling };
        let ends = own.into_iter().map(|(id, _)| Record::End(id));
        let log = &state.replica.log;
        let users = log.users_after("").map(|it| it.id).chain([ADMIN]);
        let lacks_seed = |user: &Id| {
            log.account(*user).is_none() && log.setting(Subject::AccountSeed, *user).is_none()
        };
        let seeds = users.filter(lacks_seed).map(|user| new_seed(log, user));
        let records = Vec::from_iter(seeds.chain([listed]).chain(ends));
        self.add(state, &records)
    }

    /// Takes this node off the list if that has grown too long, as when two nodes were added at once.
    pub fn yield_if_crowded(&self) -> Result<(), Refusal> {
        let state = &mut *self.state.lock();
        if check_room(&state.replica, state.node).is_ok() {
            return Ok(());
        }
        let refusal =
            Refusal::new(Code::Unavailable, "too many siblings were added at once; retry");
        let own = state.replica.log.siblings().filter(|(_, it)| it.node == state.node);
        self.add(state, &Vec::from_iter(own.map(|(id, _)| Record::End(id)))).and(Err(refusal))
    }

    /// An empty copy of the log that `key` is of, to be read and [joined](Self::join).
    pub fn trial(&self, key: Key) -> Result<Replica, Refusal> {
        let state = self.state.lock();
        state.check_join(&key).map(|()| state.replica.trial(key))
    }

    /// Serves the users of that log from now on, unless it refuses and changes nothing.
    pub fn join(&self, trial: &Replica) -> Result<(), Refusal> {
        let state = &mut *self.state.lock();
        state.check_join(&trial.keys[0])?;
        if trial.is_outdated() {
            return Err(outdated());
        }
        if !trial.log.is_shared() {
            return Err(invalid(
                "that secret opens no siblings' log in this network; make the file with `ledgerpost sibling secret`",
            ));
        }
        if live(&trial.log, &state.config.admin_name).next().is_some() {
            return Err(invalid(
                "this node's api.admin_name is the name of one of those users; choose another",
            ));
        }
        check_room(trial, state.node)?;
        self.save(state, &[])?;
        for sibling in state.replica.survivors(trial) {
            state.replica.add(&Record::Sibling { id: client::Id(crate::random()), sibling });
        }
        // Their users' browsers are bound to theirs.
        for record in state.replica.log.overrule(Subject::PushKey, &trial.log) {
            state.replica.add(&record);
        }
        state.replica.join(trial);
        state.publish_admin_token();
        state.merges += 1;
        let saved = self.save(state, &[]);
        self.follow(state);
        saved
    }

    /// Begins to change the secret, so that `node` lacks the next.
    pub fn remove_sibling(&self, node: NodeId) -> Result<(), Refusal> {
        let state = &mut *self.state.lock();
        state.replica.doubt().map_or(Ok(()), Err)?;
        let mut heirs = BTreeSet::from_iter(state.replica.log.siblings().map(|(_, it)| it.node));
        if !heirs.remove(&node) {
            return Err(Refusal::new(Code::NotFound, "that node is no sibling"));
        }
        if node == state.node && !heirs.is_empty() {
            return Err(invalid("remove this node through one that stays"));
        }
        heirs.insert(state.node);
        state.adopt_links(node);
        state.replica.hand_over(&heirs);
        self.tell_progress(state);
        Ok(())
    }
}

/// Whether a sibling's admin has this name, in any case.
pub(super) fn has_admin(log: &Log, name: &str) -> bool {
    let names =
        log.siblings().filter_map(|(_, it)| log.setting(Subject::AdminName, hash(it.node.0)));
    names.into_iter().any(|(_, it)| it.eq_ignore_ascii_case(name.as_bytes()))
}

impl State {
    fn check_join(&self, key: &Key) -> Result<(), Refusal> {
        let Replica { log, keys, .. } = &self.replica;
        if keys[0].has_replaced(key) {
            return Err(outdated());
        }
        let has_own = log.users_after("").next().is_some() || log.has_accounts() || log.is_shared();
        if has_own && key.log != keys[0].log {
            return Err(invalid(
                "this node has users, accounts or siblings of its own; add a new node",
            ));
        }
        Ok(())
    }
}

fn outdated() -> Refusal {
    invalid("that secret has changed since; make a new file with `ledgerpost sibling secret`")
}

fn check_room(replica: &Replica, node: NodeId) -> Result<(), Refusal> {
    let others = replica.log.siblings().map(|(_, it)| it.node).filter(|it| *it != node);
    if BTreeSet::from_iter(others).len() < MAX_SIBLINGS {
        return Ok(());
    }
    Err(invalid(format!("there are at most {MAX_SIBLINGS} siblings; remove one")))
}
