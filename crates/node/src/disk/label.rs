//! The files that say which network and which node a data folder belongs to.

use std::io::ErrorKind::{InvalidData, NotFound};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use base::NodeId;
use membership::Charter;

use super::Saved;
use crate::files;

pub const NODE: &str = "node";

/// Refuses the folder of another network or node, and labels one that has no labels yet. Returns
/// whether it had the node's.
pub fn claim(data: &Path, charter: &Charter, me: NodeId, saved: &Saved) -> Result<bool> {
    let labels = [(super::NETWORK_LABEL, charter.network().to_string()), (NODE, me.to_string())];
    let [network, node] = labels.each_ref().map(|(name, ours)| says(&data.join(name), ours));
    let (network, node, had_label) = (network?, node?, durable::exists(&data.join(NODE))?);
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
        write(&data.join(name), ours);
    }
    Ok(had_label)
}

/// The same for the log's folder, which may have been restored apart from the rest.
pub fn claim_log(log: &Path, me: NodeId) -> Result<bool> {
    let (path, ours) = (log.join(NODE), me.to_string());
    let node = says(&path, &ours)?;
    ensure!(
        node != Some(false),
        "it holds the messages of another store; move it away, and this one will catch up"
    );
    if node.is_none() {
        write(&path, &ours);
    }
    Ok(node.is_some())
}

/// `None` if there is no such label, or it is damaged. Another's id differs from ours nearly throughout.
fn says(path: &Path, ours: &str) -> Result<Option<bool>> {
    let text = match durable::read_text(path) {
        Err(error) if matches!(error.kind(), NotFound | InvalidData) => return Ok(None),
        text => text.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let id = text.trim();
    let is_id = id.len() == ours.len() && id.bytes().all(|it| it.is_ascii_hexdigit());
    let alike = id.bytes().zip(ours.bytes()).filter(|(one, other)| one == other).count();
    Ok((id == ours || is_id && alike < ours.len() / 4 * 3).then(|| id == ours))
}

/// A node must start on a full disk. It is then labelled at a later start.
fn write(path: &Path, ours: &str) {
    if let Err(error) = files::write_private(path, format!("{ours}\n").as_bytes()) {
        tracing::warn!("{error:#}");
    }
}
