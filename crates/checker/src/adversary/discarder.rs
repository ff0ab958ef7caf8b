//! A store that gives its proof without writing anything.

use base::Now;
use mesh::{Input, Output};

use super::{Filter, Pass};

pub(super) struct Discarder;

impl Filter for Discarder {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        match output {
            Output::Append(it) => {
                let synced =
                    store::Synced { last_arrival: it.arrived, added: vec![store::Added::Record] };
                pass.inward(Input::Appended { count: 1, result: Ok(synced) })
            }
            other => pass.outward(other),
        }
    }
}
