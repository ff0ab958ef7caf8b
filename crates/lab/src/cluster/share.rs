//! A cluster of which only some nodes run on this machine.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::{
    Cluster, LAYOUT, Setting, Shape, Site, healthy, knows, layout, lock, manifest, provision,
};

/// Long, since every relay on the machine pulls and checks the whole directory.
const READY_WITHIN: Duration = Duration::from_secs(600);

impl Cluster {
    /// Like [`Cluster::open`], with each node at its site. All stores start from one directory.
    pub(crate) fn open_share(
        binary: &Path,
        dir: &Path,
        shape: &Shape,
        sites: &[Site],
        settings: &[Setting],
    ) -> Result<Self> {
        let (dir, lock) = lock(dir)?;
        let manifest = match layout(&dir)? {
            Some(manifest) => manifest,
            None => {
                let manifest = provision::create(&dir, shape, shape.stores, sites, settings)?;
                node::files::write_json(&dir.join(LAYOUT), &manifest)?;
                manifest
            }
        };
        let addresses = manifest.nodes.iter().map(|member| member.address);
        let same = addresses.eq(sites.iter().map(|site| site.address));
        ensure!(same, "{} holds another network; use a new folder", dir.display());
        manifest::remove_if_present(&dir.join(manifest::FILE))?;
        Ok(Self {
            processes: sites.iter().map(|_| None).collect(),
            manifest,
            dir,
            binary: binary.to_owned(),
            founding_stores: shape.stores,
            ready_within: READY_WITHIN,
            adversary_cores: None,
            _ports: None,
            _lock: lock,
        })
    }

    /// Starts `nodes` at once, and waits until each is healthy and knows every store.
    pub(crate) async fn start_share(
        &mut self,
        nodes: impl Iterator<Item = usize> + Clone,
    ) -> Result<()> {
        let stores = self.founding_stores;
        nodes.clone().try_for_each(|node| self.restart(node))?;
        self.wait_for(nodes, |status| knows(status.clone(), stores).and(healthy(status))).await
    }
}
