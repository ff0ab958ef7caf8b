//! Chains of invitations, and the credentials that hang from them.
//!
//! Each founder owns two ranges of serial numbers, one for operators and one for nodes. An
//! invitation hands down a part of each. Whoever exceeds an allowance must use a serial twice,
//! and the directory counts a serial once.

use base::{Identity, Lineage, NetworkId, NodeId, OperatorId, Signature};
use serde::{Deserialize, Serialize};

use crate::signing::{Purpose, Remembered, Verifier, sign};
use crate::{Charter, Error};

/// The most invitations between a founder and an operator.
pub const MAX_DEPTH: usize = 8;

/// How many operators and nodes an invitation covers, the invitee and its own nodes included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    pub operators: u32,
    pub nodes: u32,
}

impl Allowance {
    pub const FOUNDER: Self = Self { operators: 1 << 20, nodes: 1 << 20 };
}

/// The serials from `start` up to, but without, `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Serials {
    pub start: u32,
    pub end: u32,
}

impl Serials {
    pub fn len(self) -> u32 {
        self.end.saturating_sub(self.start)
    }

    fn covers(self, part: Self) -> bool {
        self.start <= part.start && part.start < part.end && part.end <= self.end
    }
}

/// An operator with its serials. The first of `operators` is its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub operator: OperatorId,
    pub operators: Serials,
    pub nodes: Serials,
}

impl Grant {
    fn covers(&self, part: &Self) -> bool {
        self.operators.covers(part.operators)
            && self.operators.start < part.operators.start
            && self.nodes.covers(part.nodes)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Link {
    grant: Grant,
    signature: Signature,
}

/// The invitations from a founder down to one operator. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain {
    founder: OperatorId,
    links: Box<[Link]>,
}

impl Chain {
    pub(crate) fn of_founder(founder: OperatorId) -> Self {
        Self { founder, links: Box::default() }
    }

    pub fn founder(&self) -> OperatorId {
        self.founder
    }

    /// The operator at the end of the chain.
    pub fn operator(&self) -> OperatorId {
        self.grant().operator
    }

    pub fn allowance(&self) -> Allowance {
        let Grant { operators, nodes, .. } = self.grant();
        Allowance { operators: operators.len(), nodes: nodes.len() }
    }

    pub fn depth(&self) -> usize {
        self.links.len()
    }

    /// The founder's grant, then each invitee's.
    pub(crate) fn grants(&self) -> impl Iterator<Item = Grant> {
        let founder = Grant {
            operator: self.founder,
            operators: Serials { start: 0, end: Allowance::FOUNDER.operators },
            nodes: Serials { start: 0, end: Allowance::FOUNDER.nodes },
        };
        [founder].into_iter().chain(self.links.iter().map(|link| link.grant))
    }

    pub(crate) fn grant(&self) -> Grant {
        self.grants().last().expect("the founder has a grant")
    }

    /// Its part down to the operator whom `inviter` has invited, if it hangs below that one.
    pub(crate) fn invitee_of(&self, inviter: &Self) -> Option<Self> {
        let links = self.links.get(..=inviter.depth())?;
        let is_below = self.founder == inviter.founder && links.starts_with(&inviter.links);
        is_below.then(|| Self { founder: self.founder, links: links.into() })
    }

    /// This chain with one more link, signed by `key`.
    pub(crate) fn extended(&self, network: &NetworkId, key: &Identity, grant: Grant) -> Self {
        let signature = sign(key, network, Purpose::Invite, &(self.founder, grant));
        let links = self.links.iter().cloned().chain([Link { grant, signature }]).collect();
        Self { founder: self.founder, links }
    }

    pub(crate) fn check(&self, verifier: &Verifier) -> Result<(), Error> {
        if self.depth() > MAX_DEPTH {
            return Err(Error::TooDeep);
        }
        if !verifier.charter.founders.contains(&self.founder) {
            return Err(Error::UnknownFounder);
        }
        self.grants().zip(&self.links).try_for_each(|(inviter, link)| {
            if !inviter.covers(&link.grant) {
                return Err(Error::OverBudget);
            }
            let body = (self.founder, link.grant);
            verifier.check(inviter.operator.0, Purpose::Invite, &body, &link.signature)
        })
    }
}

/// A serial under a founder: the room for one node, or for one operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seat {
    pub(crate) founder: OperatorId,
    pub(crate) serial: u32,
}

/// Whom a node belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    pub operator: OperatorId,
    pub founder: OperatorId,
}

/// A node's proof of membership: its operator's chain, and that operator's signature on its id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    serial: u32,
    signature: Signature,
    chain: Chain,
}

impl Credential {
    pub(crate) fn sign(
        network: &NetworkId,
        key: &Identity,
        chain: Chain,
        serial: u32,
        node: &NodeId,
    ) -> Self {
        let signature = sign(key, network, Purpose::Admit, &(chain.founder, serial, node));
        Self { serial, signature, chain }
    }

    /// Checks every signature and allowance. See also [`crate::Directory::is_revoked`].
    pub fn verify(&self, charter: &Charter, node: &NodeId) -> Result<Member, Error> {
        self.check(&Verifier::new(charter, &Remembered::default()), node)
    }

    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// Whom the credential names, unchecked.
    pub fn member(&self) -> Member {
        Member { operator: self.chain.operator(), founder: self.chain.founder }
    }

    /// Whose allowance its node draws on, unchecked.
    pub fn lineage(&self) -> Lineage {
        let operator = self.chain.operator();
        Lineage { operator, family: self.chain.grants().nth(1).map_or(operator, |it| it.operator) }
    }

    pub(crate) fn operator_seat(&self) -> Seat {
        Seat { founder: self.chain.founder, serial: self.chain.grant().operators.start }
    }

    pub(crate) fn seat(&self) -> Seat {
        Seat { founder: self.chain.founder, serial: self.serial }
    }

    pub(crate) fn check(&self, verifier: &Verifier, node: &NodeId) -> Result<Member, Error> {
        self.chain.check(verifier)?;
        let Grant { operator, nodes, .. } = self.chain.grant();
        if !(nodes.start..nodes.end).contains(&self.serial) {
            return Err(Error::OverBudget);
        }
        let body = (self.chain.founder, self.serial, node);
        verifier.check(operator.0, Purpose::Admit, &body, &self.signature)?;
        Ok(self.member())
    }
}
