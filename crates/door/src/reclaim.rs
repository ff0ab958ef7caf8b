//! Takes memory back from slow clients, who could otherwise keep it for as long as they like.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use users::{Pool, Pools};

use crate::door::Door;

/// Time for the connections that were ended to give their memory back.
const PAUSE: Duration = Duration::from_millis(20);

impl Door {
    /// Must run, or slow clients could leave no memory for the others.
    pub async fn reclaim(self: Arc<Self>, pools: Pools) {
        let watch = async |pool: &Pool, spared| loop {
            pool.run_short().await;
            relieve(&self, pool, spared);
            tokio::time::sleep(PAUSE).await;
        };
        // A crowd that resumes takes turns, with a short page each.
        let short_pages = pools.backlogs.quarter() / 32;
        tokio::join!(
            watch(&pools.in_flight, 0),
            watch(&pools.buffers, 0),
            watch(&pools.backlogs, short_pages)
        );
    }
}

/// Ends the stalled connections of the users who hold most, until a quarter of `pool` is free.
/// It ends none of a user who holds only what is `spared`, or if others have caused the shortage.
fn relieve(door: &Door, pool: &Pool, spared: usize) {
    let mut users = HashMap::<_, (usize, Vec<_>)>::default();
    let mut free = pool.free();
    door.for_each_stalled(|user, evicted| {
        let new = || (user.memory(pool), Vec::new());
        users.entry(user.number).or_insert_with(new).1.push(evicted.clone());
    });
    let mut users: Vec<_> = users.into_values().filter(|(held, _)| *held > spared).collect();
    users.sort_unstable_by_key(|(held, _)| Reverse(*held));
    let mut stalled: usize = users.iter().map(|(held, _)| held).sum();
    for (held, connections) in users {
        if free >= pool.quarter().min(stalled) {
            break;
        }
        tracing::debug!(held, "memory is short, so a user's slow connections are closed");
        connections.iter().for_each(|it| it.cancel());
        (free, stalled) = (free + held, stalled - held);
    }
}
