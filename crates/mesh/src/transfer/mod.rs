//! Requests and proofs on each link: admission, forwarding and payment.

pub mod arrears;
pub mod ask;
pub mod backoff;
pub mod forward;
pub mod heat;
pub mod relay;
pub mod repute;
pub mod score;
pub mod shortage;
pub mod stall;
pub mod tariff;
