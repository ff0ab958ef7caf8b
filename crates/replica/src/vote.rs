//! Voting against fellows that will not be back, once no span needs them.
//!
//! That includes the spans that we do not keep. A departure joins spans and changes groups, and a
//! span that cannot catch up would stop those that it is joined to. Stores that fell silent together
//! are voted out together, which can change a group that neither departure does alone.

use std::time::Duration;

use base::{COPIES, NodeId, Set};
use membership::{Change, Group, Store};

use crate::api::Action;
use crate::context::Context;
use crate::memory::Epoch;
use crate::note::Role;
use crate::plans::Plans;
use crate::share::{self, Share};

const PERIOD: Duration = Duration::from_secs(60);

pub(crate) fn cast(cx: &mut Context, shares: &[Share], plans: &mut Plans) {
    let now = cx.now.instant;
    let gone = cx.fellows.table.keys().filter(|id| cx.is_long_gone(id) || cx.is_dead(id));
    let gone: Vec<_> = gone.copied().collect();
    cx.consulted.clear();
    for id in gone {
        let shared = || shares.iter().filter(|it| it.is_kept() && it.memory.keepers.contains(&id));
        // No repair can make three copies there until the dead have gone.
        let is_short =
            |it: &Share| cx.is_dead(&id) && left(cx, &it.memory.keepers).count() < COPIES;
        let is_spared = shared().next().is_some()
            && shared().all(|share| share.is_safe_without(cx, &id) || is_short(share));
        let age = cx.fellows.table[&id].voted_at.map_or(Duration::MAX, |at| now - at);
        let is_due = is_spared
            && is_safe_to_vote(cx, shares, id)
            && (age < 2 * PERIOD || plans.propose(cx, shares, &Change::vote_out(id)));
        if (is_due || frees_serial(cx, &id)) && age >= PERIOD {
            cx.fellows.table[&id].voted_at = Some(now);
            cx.port.actions.push_back(Action::VoteOut(id));
        }
    }
}

/// Looks at what our departure would do beside silent fellows, if we are to leave. Call after [`cast`].
///
/// An excuse does not pass to a new span, and a group with two silent keepers can excuse neither. So we
/// do not retire while we would leave such a group. The vote against those may need us as a home.
pub(crate) fn review_departure(cx: &mut Context, shares: &[Share]) {
    (cx.may_depart, cx.departure_awaits) = (false, Set::default());
    let mut fellows = shares.iter().filter(|it| it.is_kept()).flat_map(|it| &it.memory.keepers);
    if !fellows.any(|id| cx.is_silent(id)) {
        return;
    }
    let directory = cx.directory.clone();
    let after = directory.groups_after(&[cx.me]);
    let before = |group: &Group| directory.groups_in(group.span);
    cx.consulted.extend(after.iter().flat_map(before).chain(&after).flat_map(|it| &it.keepers));
    let serves = |group: &Group| {
        let roles = group.keepers.iter().filter_map(|id| role_in(cx, shares, group, id));
        roles.filter(|role| role.is_ready()).count() >= COPIES
    };
    let served: Vec<_> = after.iter().filter(|group| before(group).any(serves)).collect();
    // A successor needs three keepers that run, and must fence three of each group that it replaces.
    let follows = |group: &Group| {
        group.keepers.iter().filter(|id| answers(cx, id)).count() >= COPIES
            && before(group).all(|it| can_begin(cx, it))
    };
    let unheard = |group: &Group| {
        Vec::from_iter(left(cx, &group.keepers).copied().filter(|id| !answers(cx, id)))
    };
    (cx.may_depart, cx.departure_awaits) = (
        has_consulted(cx) && served.iter().copied().all(follows),
        served.into_iter().map(unheard).filter(|it| it.len() > 1).flatten().collect(),
    );
}

/// Whether we cast the one vote that lets a successor take the serial of `id`, which is given up. Its
/// fellows may have too few homes to vote it out until that successor comes.
fn frees_serial(cx: &Context, id: &NodeId) -> bool {
    let is_held = |it: &&Store| cx.is_dead(id) && !cx.directory.may_succeed(it);
    cx.directory.live_store(id).filter(is_held).is_some()
        && (cx.directory.groups_of(id).next()).is_some_and(|group| {
            left(cx, &group.keepers).find(|it| !cx.is_silent(it)) == Some(&cx.me)
        })
}

/// Whether `id` can go by itself, and stops nothing along with those that others may vote out now.
fn is_safe_to_vote(cx: &mut Context, shares: &[Share], id: NodeId) -> bool {
    let rivals = cx.directory.rivals_of(&id);
    cx.consulted.extend(&rivals);
    let mut others: Vec<_> = rivals.into_iter().filter(|it| cx.is_silent(it)).collect();
    others.retain(|other| hindered(cx, shares, &[*other]).is_empty());
    let mut together: Vec<_> = others.iter().map(|other| vec![id, *other]).collect();
    together.extend((others.len() > 1).then(|| [&[id], &others[..]].concat()));
    hindered(cx, shares, &[id]).is_empty()
        && together
            .iter()
            .all(|gone| !hindered(cx, shares, gone).iter().any(|it| can_begin(cx, it)))
        && has_consulted(cx)
}

/// Whether each store that we consult has answered, or is silent.
fn has_consulted(cx: &Context) -> bool {
    cx.consulted.iter().all(|id| answers(cx, id) || cx.is_silent(id))
}

/// Today's groups whose successors could not catch up, if these stores were `gone`. It has us consult
/// the keepers that the answer depends on.
fn hindered(cx: &mut Context, shares: &[Share], gone: &[NodeId]) -> Vec<Group> {
    let (directory, mut hindered) = (cx.directory.clone(), Vec::new());
    for after in directory.groups_after(gone) {
        let before = directory.groups_in(after.span);
        cx.consulted.extend(before.clone().chain([&after]).flat_map(|group| &group.keepers));
        if !can_begin(cx, &after) || !before.clone().all(|it| can_spare(cx, shares, it, gone)) {
            hindered.extend(before.cloned());
        }
    }
    hindered
}

/// Whether three keepers that are not `gone` hold all that `group` keeps, or no more will ever be had.
fn can_spare(cx: &Context, shares: &[Share], group: &Group, gone: &[NodeId]) -> bool {
    let role = |keeper: &NodeId| role_in(cx, shares, group, keeper);
    let (keepers, is_home) = (&group.keepers, |it: &&NodeId| role(it) == Some(Role::Home));
    keepers.iter().filter(|keeper| !gone.contains(keeper)).filter(is_home).count() >= COPIES
        || (left(cx, keepers).count() < COPIES && left(cx, keepers).all(|it| role(it).is_some()))
}

fn role_in(cx: &Context, shares: &[Share], group: &Group, keeper: &NodeId) -> Option<Role> {
    share::role_in(cx, shares, keeper, &Epoch::of(group, &cx.directory))
}

/// Those that have not been given up.
fn left<'a>(cx: &'a Context, keepers: &'a [NodeId]) -> impl Iterator<Item = &'a NodeId> {
    keepers.iter().filter(|keeper| !cx.is_dead(keeper))
}

/// Whether enough keepers of `group` are in reach, or given up and so not waited for.
fn can_begin(cx: &Context, group: &Group) -> bool {
    group.keepers.iter().filter(|id| cx.is_dead(id) || answers(cx, id)).count() >= COPIES
}

fn answers(cx: &Context, id: &NodeId) -> bool {
    *id == cx.me || (cx.fellows.beat(id).is_some() && !cx.is_silent(id))
}
