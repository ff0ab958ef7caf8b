//! Users who come by a link, or come back by one.
//!
//! A sign-up makes a claim, waits until the network has that, reads the log whole, and succeeds only if the
//! claims do not exceed the link's uses. Of any two that succeed, one has thus counted the other, on whatever disk.

use std::collections::BTreeSet;
use std::time::Duration;

use base::{NodeId, Stamp};
use client::{Code, Refusal, invalid};

use super::{Profile, State, Users, called};
use crate::log::{Device, Id, Link, Record, Subject, hash};
use crate::{Token, User, legacy};

/// The name of the token that a sign-up gives.
const FIRST_DEVICE: &str = "first";
/// Whoever has such a link is that user.
pub(super) const RESET_LIFE: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Copy)]
pub struct Claim {
    id: Id,
    code: Id,
    token: Id,
}

/// A link as releases before 0.5.0 kept it.
pub struct FormerLink {
    pub code: Id,
    /// That many were left, unless the last ones are revoked.
    pub uses: u32,
    pub expires: Stamp,
    /// Those of 0.3.0 have none.
    pub series: Option<Id>,
}

/// For a link of a sign-up or of a reset.
pub fn spent_link() -> Refusal {
    Refusal::new(Code::Forbidden, "that link is used up or has expired; ask the operator")
}

impl Users {
    /// Returns its code. Waits for the disk.
    pub fn add_link(&self, admin: &User, uses: u32, expires: Stamp) -> Result<Token, Refusal> {
        let (state, code) = (&mut *self.state.lock(), Token::generate());
        // Were the token replaced just now, the series would be its successor's.
        admin.check()?;
        let link = Link { uses, expires, series: state.series() };
        self.add(state, &[Record::Link { code: hash(&code.0), link }]).map(|()| code)
    }

    /// [Ends](Self::end) all tokens of a user. Returns the link that gives her another.
    pub fn reset(&self, name: &str) -> Result<client::Reset, Refusal> {
        let state = &mut *self.state.lock();
        // The name may have passed to somebody else, who would get this account.
        state.replica.doubt().map_or(Ok(()), Err)?;
        let [user] = called(&state.replica.log, name)?[..] else {
            return Err(invalid("two users have that name; revoke them, and use `room recover`"));
        };
        let (token, expires) = (Token::generate(), clock::wall_clock() + RESET_LIFE);
        let (code, link) = (hash(&token.0), Link { uses: 1, expires, series: state.series() });
        state.old_topic_due.extend(state.replica.log.devices(user).map(|it| it.0).chain([user]));
        state.replica.add(&state.replica.log.reset(user, code));
        state.replica.add(&Record::Link { code, link });
        self.keep(state, Duration::MAX);
        let account = super::accounts::in_rooms(&state.replica.log, user);
        Ok(client::Reset { code: token.0, expires_at: super::remedy::date(expires), account })
    }

    /// Whether the link with this code leads to a user who has been [reset](Self::reset), if it is
    /// open. May wait for the disk.
    pub fn is_reset(&self, code: &str) -> Option<bool> {
        let (log, code) = (&self.state.lock().replica.log, hash(code));
        let is_reset = log.user_of_reset(code).is_some();
        (is_reset || log.link(code).is_some()).then_some(is_reset)
    }

    /// The log must be whole. Waits for the disk.
    pub fn inherit_links(&self, links: Vec<FormerLink>) -> Result<(), Refusal> {
        let state = &mut *self.state.lock();
        let log = &state.replica.log;
        let record = |FormerLink { code, uses, expires, series }| {
            let is_spent = |left: &u32| {
                log.is_ended(client::Id(blake3::keyed_hash(&code.0, &left.to_le_bytes()).into()))
            };
            let uses = (1..=uses).rev().find(|it| !is_spent(it))?;
            let series = series.unwrap_or(legacy::inherited_links(state.node));
            (log.link(code).is_none() && !log.is_ended(series))
                .then_some(Record::Link { code, link: Link { uses, expires, series } })
        };
        let records = Vec::from_iter(links.into_iter().filter_map(record));
        if records.is_empty() { Ok(()) } else { self.add(state, &records) }
    }

    /// [Ends](Self::end) all links, even those that this copy of the log lacks.
    pub fn close_links(&self) {
        let state = &mut *self.state.lock();
        state.close_links();
        self.keep(state, Duration::MAX);
    }

    /// `None` if another try has made the user. The network must then store it. May wait for the disk.
    pub fn claim(&self, code: &str, token: &Token) -> Result<Option<Claim>, Refusal> {
        let state = &mut *self.state.lock();
        let claim @ Claim { id, code, token } =
            Claim { id: state.new_claim_id(), code: hash(code), token: hash(&token.0) };
        if !state.is_open(claim)? {
            return Ok(None);
        }
        state.replica.add(&Record::Claim { id, code, token });
        self.follow(state);
        Ok(Some(claim))
    }

    /// Makes the user and their token, after a whole read that began once the claim was stored. Returns false
    /// if another try has. Waits for the disk.
    pub fn sign_up(&self, claim: Claim, name: String) -> Result<bool, Refusal> {
        let state = &mut *self.state.lock();
        if !state.is_open(claim)? {
            return Ok(false);
        }
        state.replica.doubt().map_or(Ok(()), Err)?;
        let known = state.replica.log.user_of_reset(claim.code);
        let (user, device) =
            (known.unwrap_or(user_of(claim.token)), Device::unlimited(FIRST_DEVICE));
        let mut records = match known {
            Some(_) => Vec::new(),
            None => self.enrol(state, user, &mut Profile { name, ..Profile::default() })?,
        };
        let series = known.and(Some(claim.code));
        records.push(Record::Device { token: claim.token, user, device, series });
        self.add(state, &records).map(|()| true)
    }

    /// Gives back the use of a try that has made no user. Waits for the disk.
    pub fn release(&self, claim: Claim) {
        self.end(&mut self.state.lock(), [claim.id]);
    }
}

/// The user of the sign-up that gives this token. It is no token's hash, so that they can revoke each that they have.
fn user_of(token: Id) -> Id {
    client::Id(blake3::derive_key("ledgerpost user of a sign-up", &token.0))
}

impl State {
    /// It begins with the node, and then the run.
    fn new_claim_id(&self) -> Id {
        let mut id = crate::random::<32>();
        id[..16].copy_from_slice([&self.node.0[..8], &self.run].concat().as_slice());
        client::Id(id)
    }

    /// Gives back the uses of the sign-ups that a crash of this node has cut short. The copy must be whole.
    pub(super) fn release_lost_claims(&mut self) {
        let log = &self.replica.log;
        let is_earlier = |id: Id| id.0[..8] == self.node.0[..8] && id.0[8..16] != self.run;
        // The network forgets a device that a reset has ended, but no user.
        let is_lost =
            |(id, token): &(Id, Id)| is_earlier(*id) && log.person(user_of(*token)).is_none();
        let lost = Vec::from_iter(log.claims_without_devices().filter(is_lost).map(|it| it.0));
        lost.into_iter().for_each(|id| self.replica.add(&Record::End(id)));
    }

    /// Whether the claim can make a user, or else has. Otherwise it is refused.
    fn is_open(&self, claim @ Claim { code, token, .. }: Claim) -> Result<bool, Refusal> {
        let log = &self.replica.log;
        let user = log.device(token).map(|(user, _)| user);
        if [token, user_of(claim.token)].into_iter().chain(user).any(|it| log.is_ended(it)) {
            return Err(Refusal::new(
                Code::Forbidden,
                "the token of that sign-up has been revoked",
            ));
        }
        if user.is_some() {
            return Ok(false);
        }
        let series = self.open_series();
        let is_open = |it: Link| series.contains(&it.series) && it.expires > clock::wall_clock();
        let has_use = self.admin_token().is_some()
            && log.link(code).is_some_and(is_open)
            && !log.user_of_reset(code).is_some_and(|it| log.is_ended(it))
            && log.has_use_for(code, token);
        if has_use { Ok(true) } else { Err(spent_link()) }
    }

    pub(super) fn close_links(&mut self) {
        self.close_siblings_links();
        self.own_series().into_iter().for_each(|series| self.end(series));
        // That series may have been closed long ago, and the network have links of later ones.
        if !self.replica.is_whole() {
            let (id, now) = (hash(self.node.to_string()), clock::wall_clock());
            let record = self.replica.log.change(Subject::LinksClosed, id, Vec::new(), now);
            self.replica.add(&record);
        }
    }

    pub(super) fn close_siblings_links(&mut self) {
        // A sibling that was removed may be added again.
        let nodes = BTreeSet::from_iter(self.replica.log.all_siblings().map(|it| it.node));
        self.siblings_series(nodes).into_iter().for_each(|series| self.end(series));
    }

    /// Makes the open links of a sibling this node's, so that they outlast its removal.
    pub(super) fn adopt_links(&mut self, node: NodeId) {
        let (theirs, series, now) =
            (self.siblings_series([node]), self.series(), clock::wall_clock());
        let links = self.replica.log.links();
        let open =
            Vec::from_iter(links.filter(|(_, it)| theirs.contains(&it.series) && it.expires > now));
        for (code, link) in open {
            // Of two records of one link, the one that expires first holds.
            let link = Link { expires: Stamp(link.expires.0 - 1), series, ..link };
            self.replica.add(&Record::Link { code, link });
        }
    }

    /// Those of the links which work: this node's, and its siblings'.
    fn open_series(&self) -> Vec<Id> {
        let theirs = self.siblings_series(self.replica.log.siblings().map(|(_, it)| it.node));
        [&theirs[..], &self.own_series()].concat()
    }

    /// The present ones of those among `nodes` that are not this one.
    fn siblings_series(&self, nodes: impl IntoIterator<Item = NodeId>) -> Vec<Id> {
        let log = &self.replica.log;
        let others = nodes.into_iter().filter(|it| *it != self.node);
        let others = others.filter_map(|node| Some((node, log.admin_tokens(node).next()?.hash)));
        let series = |(node, token)| [self.series_of(node, token), legacy::inherited_links(node)];
        others.flat_map(series).collect()
    }

    fn own_series(&self) -> [Id; 2] {
        [self.series(), legacy::inherited_links(self.node)]
    }

    fn series(&self) -> Id {
        self.series_of(self.node, self.admin_hash)
    }

    /// That of a node's new links. It ends with the admin token or the node's key, or when it is closed.
    fn series_of(&self, node: NodeId, admin_hash: Id) -> Id {
        let closed = self.replica.log.setting(Subject::LinksClosed, hash(node.to_string()));
        let since = closed.map_or_else(String::new, |(version, _)| format!(" {}", version.0));
        let all = (0_u64..)
            .map(|number| hash(format!("sign-up links {node} {admin_hash} {number}{since}")));
        all.into_iter().find(|it| !self.replica.log.is_ended(*it)).expect("numbers do not end")
    }
}
