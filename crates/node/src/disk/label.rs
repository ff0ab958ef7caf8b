//! The files that say which network and which node a data folder belongs to.

use std::path::Path;

use anyhow::{Result, ensure};
use base::NodeId;
use membership::Charter;

use super::Saved;
use crate::files;

pub const NODE: &str = "node";

/// Refuses the folder of another network or node, and labels one that has no labels yet.
pub fn claim(data: &Path, charter: &Charter, me: NodeId, saved: &Saved) -> Result<()> {
    let labels = [("network", charter.network().to_string()), (NODE, me.to_string())];
    let read = |(name, ours): &(&str, String)| {
        let path = data.join(name);
        path.exists().then(|| files::read_text(&path).map(|text| text.trim() == ours)).transpose()
    };
    let [network, node] = [read(&labels[0])?, read(&labels[1])?];
    ensure!(
        network.unwrap_or_else(|| !mesh::is_foreign(charter, saved)),
        "{} holds the data of another network than {:?}; set `data` to an empty folder, or \
         `charter` to that network's",
        data.display(),
        charter.name,
    );
    ensure!(
        node != Some(false) && !mesh::is_anothers(&me, saved),
        "{} holds the data of another node; set `data` to an empty folder, or `key` to that node's",
        data.display(),
    );
    for ((name, ours), _) in labels.iter().zip([network, node]).filter(|it| it.1.is_none()) {
        // A node must start on a full disk. It is then labelled at a later start.
        if let Err(error) = files::write_private(&data.join(name), format!("{ours}\n").as_bytes()) {
            tracing::warn!("{error:#}");
        }
    }
    Ok(())
}
