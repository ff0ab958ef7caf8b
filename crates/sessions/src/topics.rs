//! Naming topics, and signing and sealing messages for them.

use std::cell::RefCell;
use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;

use anyhow::Context;
use base::{Batch, Draft, Identity, Record, Stamp, Topic};
use bytes::BytesMut;
use client::{Refusal, invalid};
use membership::Namespace;

use super::clock;
use crate::Host;

/// A thread seals its records end to end in blocks of this size.
const BLOCK: usize = 32 << 10;
/// Both beside the config and in the data folder, since a retry must be the same message when either
/// has been emptied or restored.
const SIGNS_SINCE: &str = "signs-since";

thread_local! {
    static ROOM: RefCell<BytesMut> = RefCell::new(BytesMut::with_capacity(BLOCK));
}

pub struct Topics {
    namespace: Namespace,
    identity: Identity,
    salts: RandomState,
    /// Messages dated earlier may have been stored unsigned by this node's previous release.
    signs_since: Stamp,
}

impl Topics {
    pub fn open(host: &Host) -> anyhow::Result<Self> {
        let (namespace, identity) = (host.namespace, host.identity.clone());
        let signs_since = if namespace.has_unsigned() { signs_since(host)? } else { Stamp(0) };
        Ok(Self { namespace, identity, salts: RandomState::new(), signs_since })
    }

    pub fn named(&self, name: &str) -> Result<Topic, Refusal> {
        self.namespace.topic(name).map_err(invalid)
    }

    /// A salt that no user can foresee, and so search for two payloads with one hash.
    pub fn salt(&self, sent_at: Stamp) -> u32 {
        self.salts.hash_one(sent_at) as u32
    }

    /// The same draft always gives the same record, across an upgrade too.
    pub fn seal_alone(&self, topic: Topic, draft: Draft<'_>) -> Result<Record, Refusal> {
        // If the clock was ahead at the upgrade, that must not stop the signing until then.
        if draft.sent_at < self.signs_since && self.signs_since <= clock::wall_clock() {
            return topic.seal_unsigned(draft).map_err(invalid);
        }
        let mut batch = Batch::default();
        batch.add(topic, draft).map_err(invalid)?;
        Ok(self.seal(&mut batch).next().expect("the batch has one draft"))
    }

    pub fn seal(&self, batch: &mut Batch) -> impl Iterator<Item = Record> + use<> {
        ROOM.with_borrow_mut(|room| batch.seal(&self.identity, room)).into_iter()
    }
}

/// When this node first ran a release that signs.
fn signs_since(host: &Host) -> anyhow::Result<Stamp> {
    let paths = [&host.home, &host.data].map(|folder| folder.join(SIGNS_SINCE));
    let (mut kept, mut missing) = (Vec::new(), Vec::new());
    for path in paths {
        if durable::exists(&path)? { kept.push(path) } else { missing.push(path) }
    }
    let since = match kept.first() {
        Some(path) => match durable::read_text(path)?.trim() {
            "" => Stamp(0),
            text => (text.parse().map(Stamp))
                .with_context(|| format!("{} is damaged; remove it", path.display()))?,
        },
        None if durable::exists(&host.data.join(users::KEYS_FOLDER))? => clock::wall_clock(),
        None => Stamp(0),
    };
    // A node must start on a full disk, or with its config on a read-only one.
    let text = format!("{}\n", since.0);
    _ = durable::create_folder(&host.data);
    let write = |path: &PathBuf| durable::write_private(path, text.as_bytes()).err();
    if let [error, _] = &missing.iter().filter_map(write).collect::<Vec<_>>()[..] {
        tracing::warn!(%error, "a retry from before the upgrade may become a second message");
        // An empty file needs no room, and keeps the next start from passing for the upgrade.
        missing.iter().for_each(|path| _ = durable::write_private(path, &[]));
        return Ok(Stamp(0));
    }
    Ok(since)
}
