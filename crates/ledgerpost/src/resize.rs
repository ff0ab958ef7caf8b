//! The flags that change a workload's size, for every command that runs one.

use std::path::Path;

use anyhow::{Result, ensure};
use checker::workload::Workload;
use lab::{community, rooms};

#[derive(clap::Args)]
pub struct Resize {
    /// Honest nodes, instead of the file's. Stores, topics, rates, adversaries and faults follow.
    #[arg(long, value_name = "N")]
    nodes: Option<u32>,
    /// Publishes a second, instead of the file's.
    #[arg(long, value_name = "N")]
    rate: Option<f64>,
    /// Seconds of traffic, instead of the file's.
    #[arg(long, value_name = "S")]
    duration_s: Option<f64>,
}

impl Resize {
    pub fn load(&self, path: &Path) -> Result<Workload> {
        let mut workload = Workload::load(path)?;
        if let Some(nodes) = self.nodes {
            workload.scale_to(nodes);
        }
        workload.traffic.publishes_per_s = self.rate.unwrap_or(workload.traffic.publishes_per_s);
        workload.duration_s = self.duration_s.unwrap_or(workload.duration_s);
        workload.validate()?;
        Ok(workload)
    }

    /// `None` if the file has no rooms.
    pub fn load_rooms(&self, path: &Path) -> Result<Option<rooms::Workload>> {
        let Some(mut workload) = rooms::Workload::load(path)? else { return Ok(None) };
        ensure!(self.nodes.is_none(), "--nodes does not apply to rooms");
        workload.rooms.messages_per_s = self.rate.unwrap_or(workload.rooms.messages_per_s);
        workload.duration_s = self.duration_s.unwrap_or(workload.duration_s);
        Ok(Some(workload))
    }

    /// `None` if the file is no community's.
    pub fn load_community(&self, path: &Path) -> Result<Option<community::Workload>> {
        let Some(mut workload) = community::Workload::load(path)? else { return Ok(None) };
        ensure!(self.nodes.is_none(), "--nodes does not apply to a community");
        let rate = &mut workload.community.publishes_per_s;
        *rate = self.rate.unwrap_or(*rate);
        workload.duration_s = self.duration_s.unwrap_or(workload.duration_s);
        Ok(Some(workload))
    }
}
