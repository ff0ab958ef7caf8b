//! Where the messages of a span went.
//!
//! A catch-up learns of a group that it never saw from the three keepers which that group fenced. But
//! they forget the span once they have handed it over. So each remembers the group that took it, and
//! tells whoever asks. One that departs leaves that in its farewell.
//!
//! Of the groups that it has no room to name, a store keeps the highest generation. They count as one
//! group, whose only keeper is [`Heirs::FORGOTTEN`].

use base::{NodeId, Span};
use membership::Heirs;

use crate::context::Context;
use crate::generation::Generation;
use crate::memory::{Memory, Past, forget_oldest_heirs};
use crate::note::Standing;

impl Past {
    pub fn of_heirs(heirs: &Heirs) -> Self {
        Self {
            span: heirs.span,
            keepers: heirs.keepers.to_vec(),
            generation: heirs.generation.into(),
            settled: Generation::default(),
            left_behind: Vec::new(),
        }
    }
}

/// Adds the group of `memory`, which has taken its span over, and drops those that it stands for.
pub(crate) fn add(all: &mut Vec<Heirs>, memory: &Memory) {
    let (span, keepers) = (memory.epoch.span, memory.keepers.iter().copied().collect());
    all.push(Heirs { span, keepers, generation: memory.generation.into() });
    let named = all.iter().filter(|it| !it.are_forgotten());
    let known: Vec<_> = named.map(|it| (it.span, it.generation.into())).collect();
    all.retain(|it| !Past::of_heirs(it).is_superseded(it.span, &known));
    forget_oldest_heirs(all);
}

/// Those that `id` names, in its `standing` or in its farewell.
pub(crate) fn told_by(cx: &Context, id: &NodeId, standing: Option<&Standing>) -> Vec<Heirs> {
    let told = if *id == cx.me { Some(&cx.heirs) } else { standing.map(|it| &it.heirs) };
    told.into_iter().flatten().cloned().chain(cx.directory.heirs_of(id)).collect()
}

pub(crate) fn in_span(all: &[Heirs], span: Span) -> Vec<Heirs> {
    all.iter().filter(|it| it.span.overlaps(&span)).cloned().collect()
}
