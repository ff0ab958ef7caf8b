//! Voting against fellows that will not be back, once no span needs them.
//!
//! That includes the spans that we do not keep. A departure joins spans and changes groups, and a
//! span that cannot catch up would stop those that it is joined to.

use std::time::Duration;

use base::{COPIES, NodeId};
use membership::Group;

use crate::Action;
use crate::context::Context;
use crate::memory::Epoch;
use crate::note::Role;
use crate::share::Share;

const PERIOD: Duration = Duration::from_secs(60);

pub(crate) fn cast(cx: &mut Context, shares: &[Share]) {
    let now = cx.now.instant;
    let gone = cx.fellows.table.keys().filter(|id| {
        let shared = || shares.iter().filter(|share| share.memory.keepers.contains(id));
        (cx.is_long_gone(id) || cx.is_dead(id))
            && shared().any(Share::is_kept)
            && shared().all(|share| !share.is_kept() || share.is_safe_without(cx, id))
    });
    let gone: Vec<_> = gone.copied().collect();
    cx.consulted.clear();
    for id in gone {
        let (directory, after) = (cx.directory.clone(), cx.directory.groups_after(&id));
        let before = || after.iter().flat_map(|group| directory.groups_in(group.span));
        cx.consulted.extend(before().chain(&after).flat_map(|group| &group.keepers));
        if cx.fellows.table[&id].voted_at.is_none_or(|at| now - at >= PERIOD)
            && before().all(|group| can_spare(cx, shares, group, &id))
            && after.iter().all(|group| can_begin(cx, group))
        {
            cx.fellows.table[&id].voted_at = Some(now);
            cx.port.actions.push_back(Action::VoteOut(id));
        }
    }
}

/// Whether three keepers other than `id` hold all that `group` keeps, or no more will ever be had.
fn can_spare(cx: &Context, shares: &[Share], group: &Group, id: &NodeId) -> bool {
    let epoch = Epoch::of(group, &cx.directory);
    let role = |keeper: &NodeId| match *keeper == cx.me {
        true => shares.iter().find(|share| share.is_in(&epoch))?.role(cx),
        false => cx.fellows.role(keeper, &epoch),
    };
    let (keepers, is_home) = (&group.keepers, |it: &&NodeId| role(it) == Some(Role::Home));
    let left = || keepers.iter().filter(|keeper| !cx.is_dead(keeper));
    keepers.iter().filter(|keeper| *keeper != id).filter(is_home).count() >= COPIES
        || (left().count() < COPIES && left().all(|it| role(it).is_some()))
}

/// Whether enough keepers of a new `group` are in reach, or given up and so not waited for.
fn can_begin(cx: &Context, group: &Group) -> bool {
    let answers = |id: &&NodeId| {
        **id == cx.me || cx.is_dead(id) || (cx.fellows.beat(id).is_some() && !cx.is_silent(id))
    };
    group.keepers.iter().filter(answers).count() >= COPIES
}
