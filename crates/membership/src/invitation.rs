//! An operator's file: all that it needs to start nodes and to invite others.

use base::{Identity, NodeId, OperatorId};
use serde::{Deserialize, Serialize};

use crate::credential::{Grant, Serials};
use crate::signing::{Purpose, Remembered, Verifier};
use crate::{
    Allowance, Chain, Charter, Credential, Directory, Error, MAX_DEPTH, Record, Revocation,
};

/// An operator's private key, with its chain and the network's charter. Keep it secret.
///
/// It counts the serials that it has used, so save it after [`admit`](Self::admit) and
/// [`invite`](Self::invite). Its own nodes take serials from the bottom of its ranges, and its
/// invitees from the top.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Invitation {
    /// Nodes to join through, each as `host:port`.
    pub bootstrap: Vec<String>,
    #[serde(with = "secret")]
    key: Identity,
    admitted: u32,
    given: Allowance,
    pub charter: Charter,
    chain: Chain,
}

impl Invitation {
    /// The file of one of the charter's founders.
    pub fn founder(charter: Charter, key: Identity) -> Result<Self, Error> {
        let chain = Chain::of_founder(key.operator_id());
        let invitation = Self::unused(charter, Vec::new(), key, chain);
        invitation.verify().map(|()| invitation)
    }

    fn unused(charter: Charter, bootstrap: Vec<String>, key: Identity, chain: Chain) -> Self {
        Self { bootstrap, key, admitted: 0, given: Allowance::default(), charter, chain }
    }

    /// Checks a file that came from somebody else.
    pub fn verify(&self) -> Result<(), Error> {
        self.chain.check(&Verifier::new(&self.charter, &Remembered::default()))?;
        if self.key.operator_id() == self.operator() { Ok(()) } else { Err(Error::WrongKey) }
    }

    pub fn operator(&self) -> OperatorId {
        self.chain.operator()
    }

    /// The public part. An inviter keeps it in order to [`revoke`](Self::revoke).
    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// What is left to admit and to hand down.
    pub fn remaining(&self) -> Allowance {
        let Allowance { operators, nodes } = self.chain.allowance();
        Allowance {
            operators: operators.saturating_sub(self.given.operators).saturating_sub(1),
            nodes: nodes.saturating_sub(self.given.nodes).saturating_sub(self.admitted),
        }
    }

    /// Makes `node` a member, with the next free serial.
    pub fn admit(&mut self, node: &NodeId) -> Result<Credential, Error> {
        self.admit_nth(node, self.admitted)
    }

    /// Makes `node` this operator's node number `index`, from 0. Copies of one file on several
    /// machines must each use another index.
    pub fn admit_nth(&mut self, node: &NodeId, index: u32) -> Result<Credential, Error> {
        let nodes = self.chain.grant().nodes;
        if index >= nodes.len().saturating_sub(self.given.nodes) {
            return Err(Error::OverBudget);
        }
        self.admitted = self.admitted.max(index + 1);
        let network = self.charter.network();
        Ok(Credential::sign(&network, &self.key, self.chain.clone(), nodes.start + index, node))
    }

    /// Makes the file for a new operator, whose fresh `key` travels inside it.
    pub fn invite(
        &mut self,
        key: Identity,
        allowance: Allowance,
        bootstrap: Vec<String>,
    ) -> Result<Self, Error> {
        if self.chain.depth() >= MAX_DEPTH {
            return Err(Error::TooDeep);
        }
        if allowance.operators == 0 || allowance.nodes == 0 {
            return Err(Error::EmptyAllowance);
        }
        let remaining = self.remaining();
        if allowance.operators > remaining.operators || allowance.nodes > remaining.nodes {
            return Err(Error::OverBudget);
        }
        let own = self.chain.grant();
        let grant = Grant {
            operator: key.operator_id(),
            operators: take_from_top(own.operators, &mut self.given.operators, allowance.operators),
            nodes: take_from_top(own.nodes, &mut self.given.nodes, allowance.nodes),
        };
        let chain = self.chain.extended(&self.charter.network(), &self.key, grant);
        Ok(Self::unused(self.charter.clone(), bootstrap, key, chain))
    }

    /// The invitees that have records in `directory`. It counts their serials as used, and those of this
    /// operator's own stores, since this file may be a backup from before.
    pub fn recall(&mut self, directory: &Directory) -> Vec<Chain> {
        let mut invitees = Vec::new();
        for credential in directory.table().records().filter_map(Record::credential) {
            if *credential.chain() == self.chain {
                let index = credential.seat().serial.saturating_sub(self.chain.grant().nodes.start);
                self.recall_nodes(index.saturating_add(1));
            }
            invitees.extend(self.recall_invitee(credential.chain()));
        }
        invitees
    }

    /// The invitee of this operator that `chain` passes through, whose serials then count as given.
    pub fn recall_invitee(&mut self, chain: &Chain) -> Option<Chain> {
        let (invitee, own) = (chain.invitee_of(&self.chain)?, self.chain.grant());
        let (Grant { operators, nodes, .. }, given) = (invitee.grant(), &mut self.given);
        given.operators = given.operators.max(own.operators.end.saturating_sub(operators.start));
        given.nodes = given.nodes.max(own.nodes.end.saturating_sub(nodes.start));
        Some(invitee)
    }

    /// Counts at least so many of its own nodes as [admitted](Self::admitted).
    pub fn recall_nodes(&mut self, count: u32) {
        self.admitted = self.admitted.max(count);
    }

    /// The index of its next node.
    pub fn admitted(&self) -> u32 {
        self.admitted
    }

    /// Revokes all that is under `invitee`, which must hang below this operator.
    pub fn revoke(&self, invitee: &Chain) -> Result<Revocation, Error> {
        Revocation::sign(&self.charter.network(), &self.key, invitee.clone(), Purpose::Revoke)
    }
}

fn take_from_top(serials: Serials, taken: &mut u32, count: u32) -> Serials {
    let end = serials.end - *taken;
    *taken += count;
    Serials { start: end - count, end }
}

/// A private key is written like an id: 32 bytes, in hex.
mod secret {
    use base::{Identity, OperatorId};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(key: &Identity, serializer: S) -> Result<S::Ok, S::Error> {
        OperatorId(key.seed()).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Identity, D::Error> {
        OperatorId::deserialize(deserializer).map(|seed| Identity::from_seed(seed.0))
    }
}
