//! What keeps a node from its work, in words for its operator.

use std::net::SocketAddr;
use std::time::Duration;

use base::{COPIES, Instant, Map, NodeId, Now, Set, Span};
use membership::{Credential, Directory, Group};
use store::DiskFault;

use crate::api::StoreStatus;
use crate::keeper::Keeper;
use crate::link::{Link, Links};
use crate::overlay::twin::Twin;
use crate::overlay::{Hearsay, Whereabouts};
use crate::standstill::Standstill;
use crate::wire::frame::{Halt, PROTOCOL};
use crate::wire::meeting::Software;

/// After this long, a node serves with the neighbours that it has, since others may be down.
const LINKING: Duration = Duration::from_secs(4);

/// Why this node cannot link to another that runs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mismatch {
    /// It speaks this link protocol.
    Protocol(u16),
    /// Its release is from before [`Software::EARLIEST`].
    Outdated,
}

/// The nodes that this one has lately failed to link to for their release.
#[derive(Default)]
pub struct Mismatches(Map<SocketAddr, (Instant, Mismatch)>);

impl Mismatches {
    const MAX: usize = 64;
    const KEPT: Duration = Duration::from_secs(300);

    pub fn note(&mut self, now: Instant, address: SocketAddr, cause: Mismatch) {
        self.0.shift_remove(&address);
        self.0.shift_insert(0, address, (now, cause));
        self.0.truncate(Self::MAX);
    }

    fn describe(&self, now: Instant, links: &Links) -> Option<String> {
        let is_linked = |at| links.all().any(|it| it.reached_at == at || it.address == Some(at));
        let mut all = self.0.iter().filter(|(at, it)| now - it.0 < Self::KEPT && !is_linked(**at));
        let (address, &(_, cause)) = all.next()?;
        let (who, s) = match all.filter(|(_, it)| it.1 == cause).count() {
            0 => (format!("the node at {address}"), "s"),
            more => (format!("the node at {address} and {more} more"), ""),
        };
        let earliest = Software::EARLIEST.version();
        Some(match cause {
            Mismatch::Protocol(it) => format!("{who} run{s} but speak{s} {}", mismatch(it)),
            Mismatch::Outdated => format!(
                "{who} run{s} a release from before {earliest}, to which this one does not link; upgrade all nodes to {earliest} first"
            ),
        })
    }
}

/// Names a link protocol that is not ours, and the remedy.
pub fn mismatch(protocol: u16) -> String {
    let (release, older) = match protocol {
        1 => ("release 0.1.0", "that"),
        ..PROTOCOL => ("release 0.2.0 or earlier", "that"),
        _ => ("a later release", "this node"),
    };
    format!(
        "link protocol {protocol}, of {release}, which cannot link to this node's {PROTOCOL}; upgrade {older}"
    )
}

/// A look at the other parts.
pub struct Health<'a> {
    pub id: NodeId,
    pub now: Now,
    pub started: Instant,
    pub credential: Option<&'a Credential>,
    pub whereabouts: &'a Whereabouts,
    pub hearsay: &'a Hearsay,
    pub directory: &'a Directory,
    pub links: &'a Links,
    /// The overlay lacks no link.
    pub linked: bool,
    pub standstill: &'a Standstill,
    pub twin: &'a Twin,
    pub mismatches: &'a Mismatches,
    pub keeper: Option<&'a Keeper>,
    pub save_fault: Option<DiskFault>,
}

impl Health<'_> {
    /// The gravest reason why the node is not ready, if there is one.
    pub fn not_ready(&self, store: Option<&StoreStatus>) -> Option<String> {
        (self.twin.not_ready().or_else(|| self.disk_trouble()))
            .or_else(|| self.dismissed(store?))
            .or_else(|| self.not_joined())
            .or_else(|| store?.replica.not_ready.clone())
            .or_else(|| self.too_few_stores())
            .map(|reason| match self.mismatches.describe(self.now.instant, self.links) {
                Some(mismatch) => format!("{mismatch}. Meanwhile: {reason}"),
                None => reason,
            })
    }

    /// Trouble that leaves the node fit to serve its users.
    pub fn warning(&self, store: Option<&StoreStatus>) -> Option<String> {
        let excused = store.map_or(&[][..], |it| &it.replica.excused);
        (self
            .twin
            .warning()
            .or_else(|| self.revoked_relay())
            .or_else(|| self.mismatches.describe(self.now.instant, self.links))
            .or_else(|| self.whereabouts.trouble())
            .or_else(|| self.shortfall()))
        .or_else(|| self.thin_group(excused))
        .or_else(|| self.keeper?.warning())
        .or_else(|| self.lacks_serials())
    }

    pub fn is_member(&self) -> bool {
        self.credential.is_some() && !self.is_barred()
    }

    /// Whether neighbours take this node for a stranger, because its invitation was revoked.
    fn is_barred(&self) -> bool {
        self.credential.is_some_and(|it| self.directory.is_revoked(it))
    }

    /// A store says so as the reason why it is not ready.
    fn revoked_relay(&self) -> Option<String> {
        (self.is_barred() && self.keeper.is_none()).then(|| {
            "its invitation was revoked, so it has only a stranger's credit, and only open rooms hear its users; join again with a new invitation"
                .to_owned()
        })
    }

    fn dismissed(&self, store: &StoreStatus) -> Option<String> {
        (self.is_barred() && store.replica.handed_over).then(|| {
            "its invitation was revoked, and other stores now hold all that it kept; stop it"
                .to_owned()
        })
    }

    fn not_joined(&self) -> Option<String> {
        let directory = self.directory;
        let keepers = directory.group(self.id.prefix()).keepers.len();
        let ready = || self.links.all().filter(|link| Link::is_ready(link));
        let lacks_address = self.whereabouts.address().is_none();
        let reason = if !directory.is_founded() {
            "no other node can be reached that has met the network; check the bootstrap address, that its node is ready, and that UDP gets through. A network that has never run needs one node for which `join` said that it is the first. If this is that node, and the network has never had three stores, run `ledgerpost begin` and restart it"
        } else if self.links.is_isolated() {
            "no other node can be reached; check the bootstrap address, and that UDP gets through"
        } else if let Some(trouble) = self.whereabouts.trouble().filter(|_| lacks_address) {
            return Some(trouble);
        } else if keepers < COPIES {
            return Some(format!(
                "the network needs stores of {COPIES} operators, and {keepers} are known"
            ));
        } else if ready().next().is_none()
            || !(self.linked || self.now.instant - self.started > LINKING)
        {
            "linking to neighbours"
        } else if self.keeper.is_some() && directory.live_store(&self.id).is_none() {
            match self.credential.and_then(|it| directory.holder(it)) {
                Some(holder) if holder.id != self.id => {
                    return Some(format!(
                        "another store uses this node's serial; admit nodes from one copy of the invitation or, if that store is lost for good, run `ledgerpost give-up {:?}` on one of its fellows",
                        holder.id
                    ));
                }
                _ if self.keeper.is_some_and(|it| it.is_leaving()) => "this store has left",
                _ if self.is_barred() => {
                    "its invitation was revoked, so it is no store; leave it running until it has handed over. If that does not end, the others refuse some of its messages: stop it, and have a store's operator run `ledgerpost import` on its data folder"
                }
                _ if directory.is_barred(&self.id) => {
                    "this store has changed its listing so often that its fellows have barred it for an hour; make sure that its key runs only once"
                }
                _ if lacks_address => "asking neighbours for this store's address",
                _ if self
                    .whereabouts
                    .address()
                    .is_some_and(|it| !directory.suits(&self.id, it)) =>
                {
                    "of IPv4 and IPv6, the network's stores use the other, so this one is not listed; give it such an address, or run it as a relay"
                }
                _ if self.keeper.is_some_and(|it| it.replica().is_proposing()) => {
                    "this store lists itself once it and its future fellows have copied what they need"
                }
                _ => "this store is not in the directory yet; it lists itself, so wait a moment",
            }
        } else {
            return None;
        };
        Some(reason.to_owned())
    }

    /// Trouble that somebody must mend. Unlike a start or a catch-up, it will not pass by itself.
    fn disk_trouble(&self) -> Option<String> {
        let own = self.keeper.and_then(|keeper| keeper.trouble());
        own.or_else(|| Some(self.save_fault?.to_string()))
    }

    /// Set if no topic can be published to.
    fn too_few_stores(&self) -> Option<String> {
        let directory = self.directory;
        let (down, stopped) = self.stopped_groups();
        (stopped > 0 && stopped == directory.groups().len()).then(|| {
            let stores = directory.len();
            format!(
                "only {} of the {stores} stores can be reached and take publishes, and one needs {COPIES}; start the others, or see why they wait. To vote out any that are given up, stores of {COPIES} operators must run",
                stores - down
            )
        })
    }

    fn shortfall(&self) -> Option<String> {
        let (down, stopped) = self.stopped_groups();
        (stopped > 0).then(|| {
            format!("{down} stores cannot be reached or take no publishes, which leaves some topics too few keepers")
        })
    }

    /// Names two of a group that answer no reads, unless we know that one is `excused`.
    fn thin_group(&self, excused: &[NodeId]) -> Option<String> {
        let (_, down) = (self.down_by_group(Halt::Reads).into_values())
            .filter(|(_, down)| down.len() > 1 && !down.iter().any(|id| excused.contains(id)))
            .min_by_key(|(group, _)| group.span)?;
        Some(format!(
            "the stores {down:?} cannot be reached or do not serve, so their topics may have only partial pages; start one, or see why it waits. If one is lost for good, run `ledgerpost give-up` on a fellow that has this warning"
        ))
    }

    fn lacks_serials(&self) -> Option<String> {
        let store = self.directory.live_store(&self.id)?;
        let (wanted, due) =
            (self.directory.places_for(store), self.directory.places_allowed(&self.id));
        (wanted > due + 1).then(|| {
            format!(
                "this store is large enough for {wanted} places on the ring, and its invitation has serials for {due}; the rest of its disk will stay empty"
            )
        })
    }

    /// How many of the stores that we should link to take no publishes somewhere, and how many groups that stops.
    fn stopped_groups(&self) -> (usize, usize) {
        let groups = self.down_by_group(Halt::Publishes);
        let down: Set<_> = groups.values().flat_map(|(_, down)| down).collect();
        let stopped = groups.values().filter(|(it, down)| it.keepers.len() - down.len() < COPIES);
        (down.len(), stopped.count())
    }

    /// Each group with keepers that are out of reach or at such a `halt`, and who they are.
    fn down_by_group(&self, halt: fn(u64) -> Halt) -> Map<Span, (&Group, Vec<NodeId>)> {
        let mut groups = Map::default();
        for id in self.links.keepers().iter().filter(|id| self.directory.live_store(id).is_some()) {
            let halts = self.links.to(id).map(|(link, _)| self.standstill.of(link));
            if halts.map_or(self.hearsay.has(id), <[_]>::is_empty) {
                continue;
            }
            for group in self.directory.groups_of(id) {
                if halts.is_none_or(|all| all.contains(&halt(group.span.first))) {
                    groups.entry(group.span).or_insert((group, Vec::new())).1.push(*id);
                }
            }
        }
        groups
    }
}
