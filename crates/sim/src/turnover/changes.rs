//! The changes that a turnover trial draws, and their ends.

use std::time::Duration;

use base::{COPIES, Instant};
use membership::{Allowance, Invitation, mint};
use mesh::{Command, Reply};

use super::seats::{OPERATOR, Seat};
use super::{STEP, Turnover};
use crate::storage::Crash;
use crate::trial::Case;
use crate::{Blocks, Cut, Node, Role};

const MOST_STORES: usize = 20;

/// The end of a fault.
pub(super) enum Undo {
    Start(Node),
    Heal(Cut),
    Leave(Node),
    /// An invitation, and the stores below it.
    Revoke(Box<Invitation>, Vec<Node>),
}

impl Turnover {
    /// Does nothing if the change that it draws has no fit store now.
    pub(super) fn change(&mut self) -> Option<()> {
        let mut running = self.staying.clone();
        running.retain(|&store| self.world.is_running(store));
        let store = *self.rng.choice(&running)?;
        let has_room = self.world.stores().len() + COPIES <= MOST_STORES;
        let can_spare = self.staying.len() > COPIES + 1;
        let can_lose = self.emptied.len() < COPIES - 1;
        match self.rng.u8(..16) {
            0 if has_room => {
                let seat = self.seats.draw(&mut self.world, &mut self.rng);
                let newcomer = self.join(seat, store);
                self.staying.push(newcomer);
            }
            1 | 2 if has_room => self.invite_guests(store),
            3 if can_spare => self.leave(store),
            4 if can_spare && has_room => {
                let successor = self.join(self.seats.of(store).clone(), store);
                self.tell(format!("{successor} waits for the serial of {store}"));
                self.load_for(8 * STEP);
                self.leave(store);
                self.staying.push(successor);
            }
            5 if has_room => {
                let seat = self.seats.draw(&mut self.world, &mut self.rng);
                let rivals = [seat.clone(), seat].map(|seat| self.join(seat, store));
                self.tell(format!("{rivals:?} have one serial"));
            }
            6 | 7 => self.take_down(store, 60.0),
            8 => self.take_down(store, 3.0),
            9 => {
                let mut side: Vec<_> = self.world.nodes().collect();
                self.rng.shuffle(&mut side);
                side.truncate(self.rng.usize(1..=side.len() / 2));
                let blocks = [Blocks::Both, Blocks::Both, Blocks::Outgoing, Blocks::Incoming];
                let blocks = blocks[self.rng.usize(..blocks.len())];
                let cut = self.world.partition(&side, blocks);
                self.tell(format!("{cut:?} parts {side:?} from the rest: {blocks:?}"));
                self.later(60.0, Undo::Heal(cut));
            }
            10 if has_room => {
                self.take_down(store, 30.0);
                self.join_three_through(store);
            }
            11 if has_room && can_lose => {
                let first = running[0];
                // Nobody would ever dial one that has yet to meet the network.
                let has_met = self.world.status(first).stores > 0;
                let address = if has_met { "no address" } else { "its first address" };
                self.tell(format!("{first} starts on an empty disk, with {address} to dial"));
                self.destroy(first);
                self.emptied.insert(first);
                let setup = self.world.setup_mut(first);
                setup.bootstrap.retain(|_| !has_met);
                setup.directory = setup.directory.emptied();
                self.world.start(first);
                self.join_three_through(first);
            }
            12 if can_spare && can_lose && self.dead.is_none() => {
                self.tell(format!("{store} dies for good"));
                self.findings.cases.insert(Case::Destroyed);
                self.destroy(store);
                self.staying.retain(|it| *it != store);
                self.emptied.insert(store);
                self.dead = Some(store);
            }
            13 if can_spare && !self.seats.are_shared() => {
                let operator = Box::new(self.seats.of(store).0.clone());
                let stores = self.seats.under(&operator);
                self.staying.retain(|it| !stores.contains(it));
                self.later(0.0, Undo::Revoke(operator, stores));
            }
            14 => {
                self.tell("many stores restart");
                let mut stores = self.world.stores();
                stores.retain(|&store| self.world.is_running(store) && self.rng.u8(..4) > 0);
                stores.into_iter().for_each(|store| self.take_down(store, 10.0));
            }
            15 if can_spare => {
                self.leave(store);
                let steps = self.rng.u32(..24);
                self.load_for(steps * STEP);
                let store = if self.rng.bool() { store } else { self.rng.choice(running)? };
                self.world.is_running(store).then(|| self.take_down(store, 30.0));
            }
            _ => {}
        }
        Some(())
    }

    /// Starts a store that knows only the address of `through`.
    fn join(&mut self, seat: Seat, through: Node) -> Node {
        let store = self.world.add(Role::Store);
        self.tell(format!("{store} joins through {through}"));
        self.seats.give(&mut self.world, store, seat);
        let setup = self.world.setup_mut(store);
        (setup.bootstrap, setup.directory) = (vec![through.address()], setup.directory.emptied());
        self.world.start(store);
        store
    }

    /// The last two know only of the first.
    fn join_three_through(&mut self, address: Node) {
        let mut first = None;
        for _ in 0..COPIES {
            let seat = self.seats.draw(&mut self.world, &mut self.rng);
            let store = self.join(seat, first.unwrap_or(address));
            first.get_or_insert(store);
            self.staying.push(store);
        }
    }

    fn invite_guests(&mut self, through: Node) {
        let allowance = Allowance { operators: 4, nodes: 4 * OPERATOR.nodes };
        let mut partner = self.world.founding.mint.operator_with(allowance);
        let mut guests = Vec::new();
        for _ in 0..self.rng.usize(1..=COPIES) {
            let key = mint::identity(self.rng.u64(..), "guest", 0);
            let guest = partner.invite(key, OPERATOR, Vec::new()).expect("it has the serials");
            guests.push(self.join((guest, 0), through));
        }
        if self.rng.bool() {
            self.later(60.0, Undo::Revoke(Box::new(partner), guests));
        } else {
            guests.into_iter().for_each(|guest| self.later(60.0, Undo::Leave(guest)));
        }
    }

    fn leave(&mut self, store: Node) {
        self.tell(format!("{store} leaves"));
        self.staying.retain(|it| *it != store);
        self.leaving.insert(store);
        if self.world.is_running(store) {
            self.world.command(store, Command::Leave);
        }
    }

    fn take_down(&mut self, store: Node, seconds: f64) {
        let how = [Crash::Stop, Crash::Kill, Crash::PowerCut][self.rng.usize(..3)];
        self.tell(format!("{store} ends: {how:?}"));
        self.crash(store, how);
        self.later(seconds, Undo::Start(store));
    }

    fn later(&mut self, most_seconds: f64, undo: Undo) {
        let delay = Duration::from_secs_f64(most_seconds * self.rng.f64());
        self.pending.push((self.world.now() + delay, undo));
    }

    pub(super) fn undo(&mut self, until: Instant) {
        let due: Vec<_> = self.pending.extract_if(.., |it| it.0 <= until).collect();
        for (_, undo) in due {
            match undo {
                Undo::Start(store) => {
                    self.tell(format!("start {store}"));
                    self.start(store);
                }
                Undo::Heal(cut) => {
                    self.tell(format!("heal {cut:?}"));
                    self.world.heal(cut);
                }
                Undo::Leave(store) => self.leave(store),
                Undo::Revoke(partner, guests) => {
                    self.tell(format!("revoke {guests:?}"));
                    let mint = &self.world.founding.mint;
                    let mut founders =
                        (0..mint.charter().founders.len()).map(|it| mint.founder(it));
                    let revocation = founders.find_map(|it| it.revoke(partner.chain()).ok());
                    let revocation = Box::new(revocation.expect("a founder invited it"));
                    let call = self.world.command(self.relay(), Command::Revoke(revocation));
                    // It is refused if it would leave too few stores, and the guests then stay.
                    if let Reply::Revoked(Ok(())) = self.world.wait(call) {
                        self.revoked.extend(guests);
                    }
                }
            }
        }
    }
}
