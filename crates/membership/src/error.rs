//! Why an invitation, a credential or a record was refused.

use crate::MAX_DEPTH;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the invitations do not start from a founder in this network's charter")]
    UnknownFounder,
    #[error("a signature is wrong, or was made for another network or node")]
    BadSignature,
    #[error("a chain has at most {MAX_DEPTH} invitations; ask an operator nearer to a founder")]
    TooDeep,
    #[error("the inviter's allowance of operators or nodes is too small for that")]
    OverBudget,
    #[error("an invitation must allow at least one operator and one node")]
    EmptyAllowance,
    #[error("the key is not that of the operator whom the invitation names")]
    WrongKey,
    #[error("only an operator above an invitation can revoke it")]
    NotInviter,
    #[error("that would leave fewer than three stores, and stop the network; add a store first")]
    LastStores,
    #[error(
        "this node reaches fewer than three of the stores that would be left; start or add stores, or use another node"
    )]
    OutOfReach,
    #[error(
        "another revocation is under way, and the two would leave fewer than three stores; try again, or add a store first"
    )]
    Contested,
    #[error("this node has not met the network yet; use a node that is ready")]
    Uninformed,
    #[error("this node's disk has not saved it; repeat it through another node")]
    Unsaved,
    #[error("this node has made it, but no other store has fetched it yet; repeat it")]
    Unshared,
    #[error("a directory record has a field out of range")]
    Malformed,
}
