//! Leaving a store that is late with everybody, so that one slow machine does not delay all its topics.
//!
//! Such a store cannot tell whether the whole network is late, and then moving would only add work.
//! So it says that it is, and only a sink that is not late itself goes to another home.

use std::time::Duration;

use base::{COPIES, Instant};

use super::Channel;
use super::crowd::keepers_in_turn;
use super::search::Agenda;
use crate::machine::LinkId;
use crate::streams::host::Cx;
use crate::wire::cursor::Name;
use crate::wire::frame::Frame;

/// A node is late once its round trips have taken so much longer than they could, for so long.
pub const LATE: Duration = Duration::from_millis(80);
const LASTING: Duration = Duration::from_secs(2);
/// It says so with a topic's message, at most once in this time.
const PAUSE: Duration = Duration::from_secs(10);

/// Since when this node has been late.
#[derive(Default)]
pub struct Lag(Option<Instant>);

impl Lag {
    pub fn tick(&mut self, cx: &Cx) {
        self.0 = (cx.host.lateness() >= LATE).then(|| self.0.unwrap_or(cx.now));
    }
}

impl Channel {
    /// A message has just gone to its sinks.
    pub(super) fn admit_lag(&mut self, cx: &mut Cx, agenda: &Agenda) {
        if agenda.lag.0.is_some_and(|since| cx.now - since >= LASTING)
            && self.lagged.is_none_or(|at| cx.now - at >= PAUSE)
        {
            self.lagged = Some(cx.now);
            let (topic, to) = (self.topic, cx.host.id());
            for sink in self.branch.links().filter_map(|link| self.branch.sink(link)) {
                cx.out.send(sink.link, Frame::Crowded { topic, stream: sink.stream, to });
            }
        }
    }

    /// The source on `link` says that it is late.
    pub(super) fn leave_laggard(&mut self, cx: &mut Cx, agenda: &mut Agenda, link: LinkId) {
        let (source, me) = (cx.host.peer(link), cx.host.id());
        let mut homes = keepers_in_turn(cx.host, self.topic).unwrap_or_default();
        homes.truncate(COPIES);
        let next = homes.iter().position(|it| Some(*it) == source).map_or(1, |rank| rank + 1);
        let is_sound = |link| !cx.host.is_doubtful(link) && cx.host.slowness(link) < LATE;
        let others = homes.iter().cycle().skip(next).take(COPIES);
        let mut others = others.filter(|it| ![source, Some(me)].contains(&Some(**it)));
        if let Some(&home) = others.find(|it| cx.host.feed_from(it).is_none_or(is_sound))
            && cx.host.lateness() < LATE / 2
            && !cx.is_strained()
        {
            self.search.laggard = source.map(Name::from);
            self.go_to(cx, agenda, Some(home));
        }
    }
}
