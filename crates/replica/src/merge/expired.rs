//! The last step of a merge: copying the sources' notes of what has expired.

use std::time::Duration;

use base::Instant;

use super::Merge;
use super::plan::{Sources, Step};
use crate::api::Action;
use crate::context::Context;
use crate::note::Reply;

/// After so long, one bound stands for the rest of a source's notes. That can cost only a warning.
const MAX_COPYING: Duration = Duration::from_secs(2);
/// Each answer counts as at least this long, so that a quick source cannot send notes without end.
const LEAST_ANSWER: Duration = Duration::from_millis(60);

impl Merge {
    /// Has it end by asking what the sources have let expire, before the merge or during it.
    pub fn with_expired(self) -> Self {
        let (from, first) = (self.alive, self.epoch.span.first);
        let step = Step::Expired { from, first, spent: Duration::ZERO, asked: Instant(0) };
        Self { last_step: Some(step), ..self }
    }

    pub(super) fn after_expired(
        &self,
        cx: &mut Context,
        spent: Duration,
        asked: Instant,
        replies: Vec<(usize, Reply)>,
    ) -> Vec<Step> {
        let (spent, mut next) = (spent + LEAST_ANSWER.max(cx.now.instant - asked), Vec::new());
        for (at, reply) in replies {
            let Reply::Expired(mut outline) = reply else { continue };
            if spent < MAX_COPYING
                && let Some(first) = outline.take_rest()
            {
                next.push(Step::Expired { from: Sources::only(at), first, spent, asked });
            }
            cx.port.actions.push_back(Action::Expired(self.epoch.span, outline));
        }
        next
    }
}
