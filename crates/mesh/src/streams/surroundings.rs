//! The [`Host`] of a real node, made of the parts below the streams.

use std::collections::BinaryHeap;
use std::time::Duration;

use base::{Identity, NodeId, Now, Refusal, Set, TopicId};
use ledger::{Lane, Price};
use membership::{Abilities, Group, View};

use super::host::{Host, Log};
use super::room::Room;
use crate::keeper::Keeper;
use crate::link::{Family, Link, Role};
use crate::machine::LinkId;
use crate::transfer::{Net, Transfer};

/// A delivery bears this many times the queue that a request does. Shedding one ends its stream,
/// and reading the gap from history costs far more than delivering would have.
const DELIVERY_PATIENCE: u32 = 10;
/// Most links are too quiet to know their slowness, so only so many have a say in the usual one.
const VOICES: usize = 5;

pub struct Surroundings<'a> {
    pub now: Now,
    pub id: NodeId,
    pub identity: &'a Identity,
    pub keeper: Option<&'a Keeper>,
    pub is_strained: bool,
    pub is_member: bool,
    pub net: Net<'a>,
    pub transfer: &'a mut Transfer,
    pub rng: &'a mut fastrand::Rng,
}

impl Host for Surroundings<'_> {
    fn now(&self) -> Now {
        self.now
    }

    fn id(&self) -> NodeId {
        self.id
    }

    fn identity(&self) -> &Identity {
        self.identity
    }

    fn rng(&mut self) -> &mut fastrand::Rng {
        self.rng
    }

    fn is_strained(&self) -> bool {
        self.is_strained
    }

    fn room(&self) -> Room {
        Room::USUAL
    }

    fn group(&self, topic: TopicId) -> &Group {
        self.net.directory.group(topic.prefix())
    }

    fn log(&self, topic: TopicId, view: View) -> Result<Log, Refusal> {
        let keeper = self.keeper.ok_or(Refusal::StaleView)?;
        let (ready_since, mark) = keeper.log(self.now.instant, topic, view)?;
        Ok(Log { ready_since, mark, has_chapters: keeper.has_chapters(topic) })
    }

    fn peer(&self, link: LinkId) -> Option<NodeId> {
        Some(self.net.links.get(link)?.peer)
    }

    fn last_heard(&self, link: LinkId) -> base::Instant {
        self.net.links.get(link).map(|it| it.last_heard).unwrap_or_default()
    }

    fn family(&self, link: LinkId) -> Family {
        self.net.links.get(link)?.family()
    }

    fn slowness(&self, link: LinkId) -> Duration {
        self.transfer.slowness(self.now.instant, link)
    }

    fn backlog(&self, link: LinkId) -> Duration {
        self.transfer.backlog(self.now.instant, link)
    }

    fn usual_backlog(&self) -> Duration {
        let (links, mut families) = (self.net.links, Set::default());
        let members = || links.iter().filter(|it| it.1.member);
        let mut latest: BinaryHeap<_> = members().map(|(id, it)| (it.last_heard, id)).collect();
        // A peer can seem as slow as it likes, so a family among others has one voice.
        let is_alone = members().zip(members().skip(1)).all(|(a, b)| a.1.family() == b.1.family());
        let voices = std::iter::from_fn(|| Some(latest.pop()?.1))
            .filter(|&id| is_alone || families.insert(links[id].family()));
        let mut all: Vec<_> = voices.take(VOICES).map(|id| self.backlog(id)).collect();
        all.sort_unstable();
        all.get(all.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    fn link_to(&self, peer: &NodeId) -> Option<LinkId> {
        Some(self.net.links.ready_to(peer)?.0)
    }

    fn feed_from(&self, store: &NodeId) -> Option<LinkId> {
        Some(self.net.links.feed_to(store)?.0)
    }

    fn is_doubtful(&self, link: LinkId) -> bool {
        let is_trusted = |link: &Link| self.net.ledger.trusted(link.account);
        self.transfer.is_stalled(link)
            || self.transfer.is_swamped(self.now.instant, link)
            || !self.net.links.get(link).is_some_and(is_trusted)
    }

    fn is_cut_off(&self) -> bool {
        self.net.links.is_cut_off()
    }

    fn is_spared(&self, link: LinkId) -> bool {
        self.is_cut_off() && self.net.links.get(link).is_some_and(|it| self.net.links.is_spared(it))
    }

    fn is_isolated(&self) -> bool {
        self.net.links.is_isolated()
    }

    fn debt(&self) -> Option<Refusal> {
        self.transfer.debt(&self.net)
    }

    fn believed(&mut self, link: LinkId, reason: Refusal) -> Refusal {
        self.transfer.believed(&self.net, link, reason)
    }

    fn shortcut_peer(&self, link: LinkId) -> Option<NodeId> {
        self.net.links.get(link).filter(|link| link.is_shortcut()).map(|link| link.peer)
    }

    fn distance(&self, topic: TopicId) -> u8 {
        (!self.net.links.is_beside(topic.prefix())).into()
    }

    fn next_hop(&mut self, topic: TopicId, relays: u8, avoid: &[LinkId]) -> Option<LinkId> {
        Some(self.transfer.next_hop(&self.net, topic.prefix(), relays, avoid)?.0)
    }

    fn stores_near(&self, topic: TopicId) -> Vec<NodeId> {
        let (cell, directory) = (self.net.links.cell().at(topic.prefix()), self.net.directory);
        let keepers = directory.groups_in(cell.span()).flat_map(|group| &group.keepers).copied();
        let mut stores: Vec<_> = keepers.collect();
        stores.sort_unstable();
        stores.dedup();
        stores.retain(|store| cell.distance(directory.position_of(store)) == 0);
        stores
    }

    fn is_near(&self, store: &NodeId) -> bool {
        self.net.links.keepers().contains(store) || self.keeper.is_some() && *store == self.id
    }

    fn cell_stores(&self) -> &Set<NodeId> {
        self.net.links.keepers()
    }

    fn can_ring(&self, topic: TopicId) -> bool {
        // No store need have room for a stranger's link. A smaller group has cursors that only a read can vet
        // when it grows. And a store that is too old to link to can still be a keeper.
        let directory = self.net.directory;
        let all_ring = |it: &Group| directory.all_can(it, Abilities::BELLS);
        self.is_member
            && self
                .group_at(topic.prefix())
                .is_some_and(|it| it.keepers.len() == base::GROUP && all_ring(it))
            && all_ring(directory.group(directory.position_of(&self.id)))
    }

    fn cell_groups(&self) -> Vec<&Group> {
        let span = self.net.links.cell().span();
        self.net.directory.groups_in(span).filter(|_| span != base::Span::ALL).collect()
    }

    fn group_at(&self, position: u64) -> Option<&Group> {
        (!self.net.directory.is_empty()).then(|| self.net.directory.group(position))
    }

    fn is_entry(&self, link: LinkId, position: u64) -> bool {
        let mut seated = self.net.links.seated_in(self.net.links.cell().at(position));
        seated.any(|(id, it)| id == link && it.member)
    }

    fn listeners(&self) -> Vec<LinkId> {
        let listens = |it: &Link| it.member && it.is_ready();
        self.net.links.iter().filter(|it| listens(it.1)).map(|it| it.0).collect()
    }

    fn cell_mates(&self) -> Vec<LinkId> {
        let is_mate = |link: &Link| matches!(link.role, Role::Keeper | Role::Client);
        let mates =
            self.net.links.iter().filter(|(_, it)| is_mate(it) && it.is_ready() && it.member);
        mates.map(|it| it.0).collect()
    }

    fn admit_stream(&mut self, link: LinkId, streams: usize) -> Result<(), Refusal> {
        let queue = self.transfer.delay(link, Lane::Ordinary);
        let link = self
            .net
            .links
            .get(link)
            .filter(|it| it.carries_streams())
            .ok_or(Refusal::Unreachable)?;
        if streams >= self.room().streams_of(link.member) {
            return Err(Refusal::RelayBusy);
        }
        // Subscribing is free, but not for a peer that could not pay for one message.
        let (now, price) = (self.now.instant, Price::send(0));
        self.net.ledger.set_listens_only(link.account, link.is_shortcut());
        self.net.ledger.bears(now, Some(link.account), Lane::Ordinary, queue)?;
        self.net.ledger.admit(now, link.account, price)?;
        self.net.ledger.release(now, link.account, price.total(), 0);
        Ok(())
    }

    fn may_overhear(&self, link: LinkId, topics: usize) -> bool {
        let link = self.net.links.get(link).filter(|it| it.carries_streams());
        link.is_some_and(|it| topics < self.room().streams_of(it.member))
    }

    fn passes_on(&mut self, link: LinkId, bytes: usize, relayed: bool) -> bool {
        let (link, now) = (self.net.links.get(link), self.now.instant);
        link.is_some_and(|it| self.net.ledger.passes_on(now, it.account, relayed, bytes))
    }

    fn meter(&mut self, link: LinkId, bytes: usize, relayed: bool) -> Result<(), Refusal> {
        let link = self.net.links.get(link).ok_or(Refusal::Unreachable)?;
        self.net.ledger.set_listens_only(link.account, link.is_shortcut());
        self.net.ledger.deliver(self.now.instant, link.account, bytes as u64, relayed)
    }

    fn reserve(&mut self, link: LinkId, units: u64) -> Result<(), Refusal> {
        let queue = self.transfer.delay(link, Lane::Ordinary) / DELIVERY_PATIENCE;
        let (link, now) = (self.net.links.get(link).ok_or(Refusal::Unreachable)?, self.now.instant);
        self.net.ledger.bears(now, Some(link.account), Lane::Ordinary, queue)?;
        self.net.ledger.admit_delivery(now, link.account, price(units))
    }

    fn earn(&mut self, link: LinkId, units: u64) {
        if let Some(link) = self.net.links.get(link) {
            self.net.ledger.earn(self.now.instant, link.account, price(units));
        }
    }

    fn write_off(&mut self, link: LinkId, units: u64) {
        if let Some(link) = self.net.links.get(link) {
            self.net.ledger.release(self.now.instant, link.account, units, units);
        }
    }

    fn owe(&mut self, link: LinkId, units: u64) {
        let Some(link) = self.net.links.get(link) else { return };
        self.net.ledger.owe(self.now.instant, link.account, price(units));
        if link.member {
            self.transfer.note_admitted(self.now.instant, (&link.peer).into());
        }
    }
}

fn price(send: u64) -> Price {
    Price { send, ..Price::default() }
}
