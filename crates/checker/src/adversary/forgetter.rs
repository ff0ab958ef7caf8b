//! A store that deletes messages long before their time, and tells nobody.

use std::time::Duration;

use base::Now;
use mesh::Output;

use super::{Filter, Pass};

pub(super) struct Forgetter(pub Duration);

impl Filter for Forgetter {
    fn on_output(&mut self, now: Now, mut output: Output, pass: &mut Pass) {
        if let Output::Expire(expiry) = &mut output {
            (expiry.now, expiry.retention) = (now.wall, self.0);
        }
        pass.outward(output);
    }
}
