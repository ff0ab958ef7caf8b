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
    let (lacking, had_label) =
        (check(data, charter, me, saved)?, durable::exists(&data.join(NODE))?);
    lacking.iter().for_each(|(name, ours)| write(&data.join(name), ours));
    Ok(had_label)
}

/// Refuses the folders that a start would by their labels, but changes nothing.
pub fn check_labels(data: &Path, charter: &Charter, me: NodeId, stores: bool) -> Result<()> {
    // A link may lead to a disk that is not mounted.
    let reach = |folder: &Path| durable::unless_absent(folder, folder.read_dir());
    reach(data)?;
    check(data, charter, me, &Saved::new())?;
    let log = data.join(super::LOG_FOLDER);
    if stores {
        reach(&log)?;
        check_log(&log, me).with_context(|| format!("cannot open {}", log.display()))?;
    }
    Ok(())
}

/// Returns the labels that it lacks, with their texts.
fn check(
    data: &Path,
    charter: &Charter,
    me: NodeId,
    saved: &Saved,
) -> Result<Vec<(&'static str, String)>> {
    let labels = [(super::NETWORK_LABEL, charter.network().to_string()), (NODE, me.to_string())];
    let [network, node] = labels.each_ref().map(|(name, ours)| says(&data.join(name), ours));
    let (network, node) = (network?, node?);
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
    Ok(labels.into_iter().zip([network, node]).filter(|it| it.1.is_none()).map(|it| it.0).collect())
}

/// The same for the log's folder, which may have been restored apart from the rest.
pub fn claim_log(log: &Path, me: NodeId) -> Result<bool> {
    let had_label = check_log(log, me)?;
    if !had_label {
        write(&log.join(NODE), &me.to_string());
    }
    Ok(had_label)
}

fn check_log(log: &Path, me: NodeId) -> Result<bool> {
    let node = says(&log.join(NODE), &me.to_string())?;
    ensure!(
        node != Some(false),
        "it holds the messages of another store; move it away, and this one will catch up"
    );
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
