//! Catch-up, handoff and repair between keepers.

mod api;

use std::collections::VecDeque;
use std::time::Duration;

use base::{NodeId, Now, Refusal, Stamp};
use membership::{Directory, View};
use serde::{Deserialize, Serialize};
use store::{Answer, Condition, StoreError};

pub use api::{Action, Arrival, Config, Report};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    Beat,
}

impl Note {
    pub fn is_bulk(&self) -> bool {
        false
    }
}

/// The interface alone: it checks views, and does not yet catch up.
pub struct Replica {
    directory: Directory,
    actions: VecDeque<Action>,
}

impl Replica {
    pub fn new(
        _: Config,
        _me: NodeId,
        directory: &Directory,
        _: Condition,
        _retention: Duration,
        _saved: Option<Vec<u8>>,
        _: Now,
    ) -> Self {
        Self { directory: directory.clone(), actions: VecDeque::new() }
    }
    pub fn set_directory(&mut self, _: Now, directory: &Directory) {
        self.directory = directory.clone();
    }
    pub fn set_condition(&mut self, _: Now, _: Condition) {}
    pub fn damaged(&mut self, _: Now) {}
    pub fn admits(&self, position: u64, view: View) -> Result<(), Refusal> {
        if self.directory.group(position).view == view { Ok(()) } else { Err(Refusal::StaleView) }
    }
    pub fn wanted(&self) -> impl Iterator<Item = NodeId> {
        std::iter::empty()
    }
    pub fn link_up(&mut self, _: Now, _peer: NodeId) {}
    pub fn link_down(&mut self, _: Now, _peer: NodeId) {}
    pub fn on_note(&mut self, _: Now, _peer: NodeId, _: Note) {}
    pub fn distrust(&mut self, _: Now, _peer: NodeId, _distrusted: bool) {}
    pub fn answered(&mut self, _: Now, _ticket: u64, _: Result<Answer, StoreError>) {}
    pub fn copied(&mut self, _: Now, _count: usize, _: Result<(), StoreError>) {}
    pub fn saved(&mut self, _count: usize) {}
    pub fn tick(&mut self, _: Now, _: Arrival) {}
    pub fn arrival_floor(&self) -> Stamp {
        Stamp(0)
    }
    pub fn report(&self) -> Report {
        Report::default()
    }
    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }
}
