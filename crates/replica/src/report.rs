//! What a store says of itself, to its operator and to its fellows.

use std::time::Duration;

use base::{COPIES, Instant, NodeId};
use store::Condition;

use crate::api::Report;
use crate::context::Context;
use crate::note::Health;
use crate::share::{Share, State};
use crate::terms::is_stranded;

/// A store counts as full once less than one part in this many of its room is left. Repair
/// then stops, and what the log reserves for copies is there for catching up.
const LAST_ROOM: u64 = 16;

pub(crate) fn of(cx: &Context, shares: &[Share]) -> Report {
    let kept = || shares.iter().filter(|share| share.is_kept());
    let catching_up = shares.iter().find_map(|share| match &share.state {
        State::CatchingUp(catch_up) => Some(catch_up.reason(cx, &share.memory)),
        _ => share.awaited().map(|stores| {
            format!("refusing reads while copying what only the stores {stores:?} hold")
        }),
    });
    let not_ready = match cx.directory.ever_listed(&cx.me) {
        None => Some("this store is not in the directory yet".to_owned()),
        Some(store) if store.live && cx.directory.len() < COPIES => {
            Some(format!("the network has fewer than {COPIES} stores"))
        }
        Some(_) => catching_up
            .or_else(|| kept().find_map(|share| bereft(cx, share)))
            .or_else(|| kept().find_map(|share| unrecorded(cx, share))),
    };
    let excused = |id: &NodeId| {
        let spans =
            kept().filter(|it| it.memory.keepers.contains(id)).map(|it| it.memory.epoch.span);
        let mut cleared = spans.map(|span| cx.absent.is_cleared(&cx.lives, id, [span; 2]));
        cx.is_dead(id) || (cx.is_silent(id) && cleared.all(|is| is))
    };
    // We may never have been listed, or a successor on our serial may have taken the listing away.
    let is_out = !cx.directory.is_empty() && cx.directory.live_store(&cx.me).is_none();
    Report {
        not_ready,
        spans: kept().count(),
        ready_spans: kept().filter(|share| share.is_ready()).count(),
        backlog: kept().map(Share::backlog).fold(0, u64::saturating_add),
        copied_messages: cx.port.copied_messages,
        copied_bytes: cx.port.copied_bytes,
        missing: cx.fellows.wanted().filter(|id| cx.is_missing(id)).collect(),
        silent: cx.fellows.wanted().filter(|id| cx.is_silent(id)).collect(),
        excused: cx.fellows.wanted().filter(excused).collect(),
        drained: cx.health == Health::Retiring && kept().all(|share| share.is_drained(cx)),
        handed_over: is_out && shares.is_empty(),
    }
}

/// Why a store that is to leave cannot go, if too few of its fellows are fit to take its place.
pub(crate) fn undrained(cx: &Context, shares: &[Share]) -> Option<String> {
    let silent: Vec<_> = cx.departure_awaits.iter().filter(|id| cx.is_silent(id)).collect();
    if silent.len() > 1 {
        return Some(format!(
            "this store cannot leave while the stores {silent:?} are silent; start them, or wait \
             until they are voted out; if one will never run again, run `ledgerpost give-up`"
        ));
    }
    let mut waiting = shares.iter().filter(|it| it.is_kept() && !it.is_drained(cx));
    waiting.find_map(|share| {
        let fellows = share.memory.keepers.iter().filter(|id| **id != cx.me);
        let unfit = fellows.clone().filter_map(|id| match cx.fellows.health(id) {
            _ if cx.is_silent(id) => Some(format!("{id:?} is silent")),
            Health::Unable | Health::Failed => Some(format!("{id:?} is full or cannot write")),
            Health::Retiring => Some(format!("{id:?} is leaving too")),
            Health::Able | Health::Crowded(_) => None,
        });
        let unfit: Vec<_> = unfit.map(|it| format!("; {it}")).collect();
        (fellows.count() - unfit.len() < COPIES).then(|| {
            format!(
                "this store cannot leave until {COPIES} other keepers hold its messages{}; add \
                 a store, or room",
                unfit.concat()
            )
        })
    })
}

/// Why we refuse reads, if messages may be [gone](crate::losses).
fn bereft(cx: &Context, share: &Share) -> Option<String> {
    let stores = share.memory.losers.stores();
    (!stores.is_empty()).then(|| {
        format!(
            "refusing reads, since the stores {stores:?} have all lost messages or cannot read them. \
             Stop one and put its files back, or accept that history may have holes with `ledgerpost give-up {}`",
            cx.me
        )
    })
}

/// Why our writes do not count, if we were fenced and too few fellows are left to save our return.
fn unrecorded(cx: &Context, share: &Share) -> Option<String> {
    let keepers = &share.memory.keepers;
    let gone: Vec<_> = keepers.iter().filter(|id| cx.is_silent(id) && !cx.is_dead(id)).collect();
    (is_stranded(cx, &share.memory) && !gone.is_empty()).then(|| {
        format!(
            "refusing writes until one of the stores {gone:?} knows that this one is back; start \
             it or mend the link; if one will never run again, run `ledgerpost give-up`"
        )
    })
}

pub(crate) fn health(cx: &Context, condition: &Condition, unable_until: Instant) -> Health {
    let now = cx.now.instant;
    let Condition { bytes, max_bytes, .. } = *condition;
    let full = bytes > max_bytes - max_bytes / LAST_ROOM || condition.fault.is_some();
    let copying_for = cx.port.copying_since().map_or(Duration::ZERO, |since| now - since);
    if full || now < unable_until || copying_for > cx.config.repair_after {
        Health::Unable
    } else {
        condition.crowding.map_or(Health::Able, |topic| Health::Crowded(topic.prefix()))
    }
}
