//! People who talk in rooms: how many messages one node takes, how soon its users have them, and at what cost.

mod outcomes;
mod report;
mod script;
mod socket;
mod stages;
mod user;

use std::path::Path;

use anyhow::{Result, ensure};
use checker::workload::{Network, within};
use serde::Deserialize;

use crate::bench::{Options, load_with, unless_interrupted};
use crate::cluster::Shape;
pub use report::Report;

/// A workload file that has a `[rooms]` table in place of `[traffic]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    pub seed: u64,
    pub duration_s: f64,
    pub network: Network,
    pub rooms: Rooms,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rooms {
    /// On the last node, which is measured.
    pub users: u32,
    /// On the node before it.
    pub other_users: u32,
    pub rooms_a_user: u32,
    pub members: u32,
    /// The part of the rooms that is private. The rest are public.
    pub private: f64,
    pub messages_per_s: f64,
    /// Of Zipf's law, among the rooms and among a room's members.
    pub room_skew: f64,
    pub user_skew: f64,
    /// Each of these for one message.
    pub mentions: f64,
    pub replies: f64,
    pub reactions: f64,
    pub read_marks: f64,
    /// Each user asks for a greeting this often, as clients do among siblings.
    pub probe_s: Option<f64>,
}

/// How users learn what is new.
#[derive(Clone, Copy, PartialEq)]
pub enum Following {
    Pushed,
    LongPoll,
}

impl Workload {
    /// `None` for a file with no `[rooms]`.
    pub fn load(path: &Path) -> Result<Option<Self>> {
        load_with("rooms", path)
    }

    pub fn validate(&self) -> Result<()> {
        let rooms = &self.rooms;
        self.network.validate()?;
        within("duration_s", self.duration_s, 0.1, 600.0)?;
        within("users", rooms.users, 1, 1_000_000)?;
        within("other_users", rooms.other_users, 0, 1_000_000)?;
        within("rooms_a_user", rooms.rooms_a_user, 1, 1000)?;
        within("members", rooms.members, 1, (rooms.users + rooms.other_users).min(990))?;
        within("private", rooms.private, 0.0, 1.0)?;
        within("messages_per_s", rooms.messages_per_s, 1.0, 100_000.0)?;
        within("room_skew", rooms.room_skew, 0.0, 10.0)?;
        within("user_skew", rooms.user_skew, 0.0, 10.0)?;
        within("mentions", rooms.mentions, 0.0, 1.0)?;
        within("replies", rooms.replies, 0.0, 1.0)?;
        within("reactions", rooms.reactions, 0.0, 10.0)?;
        within("read_marks", rooms.read_marks, 0.0, 10.0)?;
        within("probe_s", rooms.probe_s.unwrap_or(1.0), 0.1, 3600.0)
    }
}

/// Blocks until the run is over or interrupted. Progress goes to standard error.
/// A folder that holds an earlier run of the same users and rooms spares making them again.
pub fn run(workload: &Workload, following: Following, options: &Options) -> Result<Report> {
    workload.validate()?;
    let is_usable = Shape::in_folder(&options.dir)?.is_none() || stages::has_cast(&options.dir);
    ensure!(is_usable, "{} holds another kind of run; use a new folder", options.dir.display());
    let cluster = options.cluster(&workload.network, Vec::new(), workload.seed)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let run = unless_interrupted(stages::run(workload, following, cluster));
    runtime.block_on(async { tokio::task::LocalSet::new().run_until(run).await })
}
