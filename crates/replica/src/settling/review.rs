//! Going through the unsettled copies: what follows from the keepers' words, and which lists are due.

use std::time::Duration;

use base::{COPIES, Map, NodeId, Set};
use membership::View;
use store::Entry;

use super::Settling;
use super::inquiry::Panel;
use super::rule::{Verdict, judge, most_publishes};
use crate::api::Action;
use crate::context::Context;
use crate::note::{Body, MAX_ENTRIES, MAX_FETCH};
use crate::share::Share;

/// A holder's copy arrives again this long after it has asked others to take it. They have fetched it by
/// then, with the age that bounds its date.
const HEAD_START: Duration = Duration::from_secs(2);
/// By then a publish has nearly always reached the other homes.
const BRIEFLY: Duration = Duration::from_secs(1);
/// So many new copies do not wait for the next tick.
pub(super) const MAX_UNREVIEWED: usize = 4 * MAX_ENTRIES;

impl Settling {
    pub fn review(&mut self, cx: &mut Context, shares: &[Share]) {
        self.unreviewed = 0;
        let panels = std::mem::take(&mut self.groups).into_iter();
        let panels = panels.map(|(view, it)| (view, (Panel::new(cx, shares, view, &it), it)));
        let panels: Map<_, _> = panels.collect();
        self.judge_all(cx, shares, |view| &panels[&view].0);
        // The groups that are still in use, each with the fellows whose lists are due.
        let (now, mut due) = (cx.now.instant, Vec::<(View, u8)>::new());
        let landed = now - BRIEFLY;
        for (later, it) in self.marks.open.values_mut().rev().enumerate() {
            // A busy store cannot keep a whole period's copies open.
            if later >= 2 * MAX_UNREVIEWED || (later >= MAX_ENTRIES && it.since <= landed) {
                it.hurry(now);
            }
            let panel = it.is_due(now).then(|| panels.get(&it.view)).flatten();
            let calls = panel.map_or(0, |panel| it.calls_for(now, &panel.0));
            match due.iter_mut().find(|known| known.0 == it.view) {
                Some(known) => known.1 |= calls,
                None => due.push((it.view, calls)),
            }
        }
        let mut peers = Set::default();
        for (view, calls) in due {
            let Some((panel, keepers)) = panels.get(&view) else { continue };
            self.groups.insert(view, keepers.clone());
            peers.extend(panel.members(calls));
        }
        for peer in peers {
            self.send_list(cx, peer, panels.iter().map(|(view, it)| (*view, &it.0)));
        }
        if self.marks.open.len() < MAX_ENTRIES {
            self.marks.open.shrink_to(4 * self.marks.open.len());
        }
    }

    fn judge_all<'a>(
        &mut self,
        cx: &mut Context,
        shares: &[Share],
        panel: impl Fn(View) -> &'a Panel,
    ) {
        let Self { marks, groups, renewals, spreading, .. } = self;
        let (now, is_crowded) = (cx.now.instant, marks.is_crowded());
        let may_spread = spreading.is_none() && renewals.is_idle();
        let (mut batch, mut calls) = (Vec::new(), Map::<NodeId, Vec<Entry>>::default());
        let mut aside = Vec::new();
        marks.open.retain(|entry, it| {
            if !it.is_due(now) && it.rounds == 0 && !it.has_two_answers() {
                return true;
            }
            let (panel, position) = (panel(it.view), entry.topic.prefix());
            let words = &it.words()[..panel.fellows.len()];
            let (verdict, copies) = (judge(it.arrived, words), most_publishes(words));
            let is_heard = it.is_due(now) && panel.can_sit() && it.is_answered(panel);
            let is_final = verdict == Verdict::Settled || (is_heard && it.rounds > 0);
            if is_final && copies < COPIES && std::mem::take(&mut it.is_unpaid) {
                cx.port.actions.push_back(Action::Underpaid { arrived: it.arrived, copies });
            }
            match verdict {
                // Every home must hear of a stray.
                Verdict::Settled => {
                    return it.is_stray && !is_crowded && it.rides_to(now, panel) != 0;
                }
                _ if !it.is_due(now) => return true,
                Verdict::Later(arrival) if is_final => renewals.add(*entry, Some(arrival)),
                Verdict::Short if is_final && cx.can_copy() => {
                    // A settled copy stays as it is, or one liar could have any message repeated.
                    let words = &it.words()[..panel.fellows.len()];
                    let marks = words.iter().map(|it| it.shown().is_some_and(|it| it.is_settled));
                    let settled: u8 = (0..).zip(marks).map(|(at, is)| u8::from(is) << at).sum();
                    let takers = panel.takers[usize::from(it.rounds > 1)] & !settled;
                    if takers.count_ones() as usize + 1 >= COPIES {
                        if !may_spread || batch.len() == MAX_FETCH {
                            return true;
                        }
                        batch.push(*entry);
                        panel
                            .members(takers)
                            .for_each(|id| calls.entry(id).or_default().push(*entry));
                    }
                }
                _ => {}
            }
            if is_final && is_crowded && batch.last() != Some(entry) {
                aside.push(it.arrived);
                return false;
            } else if is_heard {
                it.end_round(now);
            } else if panel.can_sit() {
                return true;
            }
            let group = cx.directory.group(position);
            if group.view != it.view {
                groups.entry(group.view).or_insert_with(|| group.keepers.clone());
                let fellows = group.keepers.iter().copied().filter(|id| *id != cx.me);
                it.regroup(panel, group.view, fellows);
            }
            // The keepers answer for a span that we have handed over.
            shares.iter().any(|share| share.memory.epoch.span.contains(position))
        });
        aside.into_iter().for_each(|arrived| marks.set_aside(arrived));
        calls.into_iter().for_each(|(id, entries)| cx.port.send(id, Body::Again(entries)));
        if !batch.is_empty() {
            *spreading = Some((now + HEAD_START, batch));
        }
    }
}
