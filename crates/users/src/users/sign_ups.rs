//! Users who come by a link.
//!
//! A sign-up makes a claim, waits until the network has that, reads the log whole, and succeeds only if the
//! claims do not exceed the link's uses. Of any two that succeed, one has thus counted the other, on whatever disk.

use std::time::Duration;

use base::Stamp;
use client::{Code, Refusal};

use super::{Profile, State, Users};
use crate::log::{Device, Id, Link, Record, Subject, hash};
use crate::{Token, User, legacy};

/// The name of the token that a sign-up gives.
const FIRST_DEVICE: &str = "first";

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

fn no_sign_up() -> Refusal {
    Refusal::new(Code::Forbidden, "that sign-up link is used up or has expired; ask the operator")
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
            Claim { id: client::Id(crate::random()), code: hash(code), token: hash(&token.0) };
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
        let (user, device) = (claim.user(), Device::unlimited(FIRST_DEVICE));
        let mut records = self.enrol(state, user, &mut Profile { name, ..Profile::default() })?;
        records.push(Record::Device { token: claim.token, user, device });
        self.add(state, &records).map(|()| true)
    }

    /// Gives back the use of a try that has made no user. Waits for the disk.
    pub fn release(&self, claim: Claim) {
        self.end(&mut self.state.lock(), [claim.id]);
    }
}

impl Claim {
    /// It is no token's hash, so that they can revoke each token that they have.
    fn user(self) -> Id {
        client::Id(blake3::derive_key("ledgerpost user of a sign-up", &self.token.0))
    }
}

impl State {
    /// Whether the claim can make a user, or else has. Otherwise it is refused.
    fn is_open(&self, claim @ Claim { code, token, .. }: Claim) -> Result<bool, Refusal> {
        let log = &self.replica.log;
        let user = log.device(token).map(|(user, _)| user);
        if [token, claim.user()].into_iter().chain(user).any(|it| log.is_ended(it)) {
            return Err(Refusal::new(
                Code::Forbidden,
                "the token of that sign-up has been revoked",
            ));
        }
        if user.is_some() {
            return Ok(false);
        }
        let series = [self.series(), legacy::inherited_links(self.node)];
        let is_open = |it: Link| series.contains(&it.series) && it.expires > clock::wall_clock();
        let has_use = self.admin_token().is_some()
            && log.link(code).is_some_and(is_open)
            && log.has_use_for(code, token);
        if has_use { Ok(true) } else { Err(no_sign_up()) }
    }

    pub(super) fn close_links(&mut self) {
        for series in [self.series(), legacy::inherited_links(self.node)] {
            self.end(series);
        }
        // That series may have been closed long ago, and the network have links of later ones.
        if !self.replica.is_whole() {
            let (id, now) = (hash(self.node.to_string()), clock::wall_clock());
            let record = self.replica.log.change(Subject::LinksClosed, id, Vec::new(), now);
            self.replica.add(&record);
        }
    }

    /// That of the links which work. It ends with the admin token or the node's key, or when it is closed.
    fn series(&self) -> Id {
        let State { node, admin_hash, .. } = self;
        let closed = self.replica.log.setting(Subject::LinksClosed, hash(node.to_string()));
        let since = closed.map_or_else(String::new, |(version, _)| format!(" {}", version.0));
        let all = (0_u64..)
            .map(|number| hash(format!("sign-up links {node} {admin_hash} {number}{since}")));
        all.into_iter().find(|it| !self.replica.log.is_ended(*it)).expect("numbers do not end")
    }
}
