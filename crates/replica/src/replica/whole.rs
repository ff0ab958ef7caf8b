//! Keeping each span's [`Whole`](crate::whole::Whole) current.

use std::time::Duration;

use base::{COPIES, GROUP, Stamp};

use crate::context::Context;
use crate::memory::Disk;
use crate::share::{Share, State};
use crate::whole::Certainty;

/// A home saves that it is sure only after so long, or a link that flaps would keep its disk busy.
const STEADY: Duration = Duration::from_secs(10);

/// `clock` is the arrival clock.
pub(super) fn follow(cx: &mut Context, Share { memory, state, .. }: &mut Share, clock: Stamp) {
    let certainty = match state {
        State::Ready(repair) => repair.certainty(memory),
        _ => Certainty::Unsure,
    };
    let (whole, now) = (&mut memory.whole, cx.now.instant);
    if certainty == Certainty::Unsure {
        whole.unsure_at = now;
    }
    let lasts = now - whole.unsure_at >= STEADY;
    if memory.disk == Disk::Damaged {
        whole.until = Stamp(0);
    } else if certainty == Certainty::Sure {
        whole.reach(clock - (now - cx.outages.last_heard()));
    }
    let is_apart = memory.keepers.iter().filter(|id| !cx.is_silent(id)).count() < COPIES;
    let since = whole.five.filter(|it| now - it.1 <= cx.unseen()).map(|it| it.0);
    let since = match state {
        State::Ready(_) => since.or(Some(clock)),
        State::CatchingUp(_) => since,
        State::Dormant | State::Former => None,
    };
    whole.five = since.filter(|_| memory.keepers.len() == GROUP && !is_apart).map(|it| (it, now));
    if std::mem::replace(&mut whole.lasts, lasts) != lasts {
        cx.saves.request();
    }
}
