//! Voting against fellows that will not be back, once no span needs them.

use std::time::Duration;

use crate::Action;
use crate::context::Context;
use crate::share::Share;

const PERIOD: Duration = Duration::from_secs(60);

pub(crate) fn cast(cx: &mut Context, shares: &[Share]) {
    let now = cx.now.instant;
    let due = cx.fellows.table.iter().filter(|(id, fellow)| {
        let shared = || shares.iter().filter(|share| share.memory.keepers.contains(id));
        (cx.is_long_gone(id) || cx.is_dead(id))
            && fellow.voted_at.is_none_or(|at| now - at >= PERIOD)
            && shared().any(Share::is_kept)
            && shared().all(|share| !share.is_kept() || share.is_safe_without(cx, id))
    });
    for id in due.map(|(id, _)| *id).collect::<Vec<_>>() {
        cx.fellows.table[&id].voted_at = Some(now);
        cx.port.actions.push_back(Action::VoteOut(id));
    }
}
