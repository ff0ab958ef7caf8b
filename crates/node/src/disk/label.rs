//! The file that says which network a data folder belongs to.

use std::path::Path;

use anyhow::{Result, ensure};
use membership::Charter;

use super::Saved;
use crate::files;

const NAME: &str = "network";

/// Refuses the folder of another network, and labels one that has no label yet.
pub fn claim(data: &Path, charter: &Charter, saved: &Saved) -> Result<()> {
    let (path, network) = (data.join(NAME), charter.network().to_string());
    let labelled = path.exists();
    let ours = match labelled {
        true => files::read_text(&path)?.trim() == network,
        false => !mesh::is_foreign(charter, saved),
    };
    ensure!(
        ours,
        "{} holds the data of another network than {:?}; set `data` to an empty folder, or \
         `charter` to that network's",
        data.display(),
        charter.name,
    );
    // A node must start on a full disk. It is then labelled at a later start.
    if !labelled && let Err(error) = files::write_private(&path, format!("{network}\n").as_bytes())
    {
        tracing::warn!("{error:#}");
    }
    Ok(())
}
