//! Who is told of a debt: every cheat that goes on asking, and no honest user.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use base::{Now, Refusal};
use checker::adversary::{Filter, Pass, filter};
use checker::workload::AdversaryKind;
use mesh::{Core, Frame, Input, Output, Start};
use sim::{Blocks, Node, Role, Settings, World};

use crate::{SECOND, account, lossy, offer, outcomes, topic};

/// What a node does wrong while its [`Switch`] is on.
#[derive(Clone, Copy, Debug)]
enum Lapse {
    Refuses(Refusal),
    Silent,
    StopsSigning,
    // These two are not its choice.
    CannotSave,
    /// Requests reach it damaged.
    CannotRelay,
}

#[derive(Clone, Default)]
struct Switch(Arc<AtomicBool>);

impl Switch {
    fn set(&self, on: bool) {
        self.0.store(on, Ordering::Relaxed);
    }
}

struct Lapsing {
    lapse: Lapse,
    switch: Switch,
    unsaved: Vec<Output>,
}

impl Lapsing {
    fn now(&self) -> Option<Lapse> {
        self.switch.0.load(Ordering::Relaxed).then_some(self.lapse)
    }
}

impl Filter for Lapsing {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        match (self.now(), input) {
            (Some(Lapse::Refuses(reason)), Input::Frame { link, frame: Frame::Request(it) }) => {
                let frame = Frame::Refused { id: it.id, slots: u8::MAX, reason };
                pass.outward(Output::Send { link, frame });
            }
            (Some(Lapse::Silent), Input::Frame { frame: Frame::Request(_), .. })
            | (Some(Lapse::StopsSigning), Input::Frame { frame: Frame::Ledger(_), .. }) => {}
            (Some(Lapse::CannotRelay), mut input) => {
                if let Input::Frame { frame: Frame::Request(request), .. } = &mut input {
                    request.need = 0;
                }
                pass.inward(input);
            }
            (None, input) => {
                self.unsaved.drain(..).for_each(|save| pass.outward(save));
                pass.inward(input);
            }
            (_, input) => pass.inward(input),
        }
    }

    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        match (self.now(), output) {
            (Some(Lapse::CannotSave), save @ Output::Save { .. }) => self.unsaved.push(save),
            (_, output) => pass.outward(output),
        }
    }
}

/// Adds a relay that is honest until its switch is set.
fn add_lapsing(world: &mut World, lapse: Lapse) -> (Node, Switch) {
    let node = world.add(Role::Relay);
    (node, start_lapsing(world, node, lapse))
}

fn start_lapsing(world: &mut World, node: Node, lapse: Lapse) -> Switch {
    let switch = Switch::default();
    let own = switch.clone();
    let lapsing = move || Lapsing { lapse, switch: own.clone(), unsaved: Vec::new() };
    world.set_build(
        node,
        Arc::new(move |setup, now| filter(Box::new(Core::new(setup, now)), lapsing())),
    );
    world.start(node);
    switch
}

fn grid() -> World {
    World::running(Settings { cells: Some(4), ..lossy(1, 8, 8) })
}

/// Has `node` sign and serve, and then lapse for `seconds`. Returns how its publishes ended meanwhile.
fn lapse_for(
    world: &mut World,
    (node, switch): &(Node, Switch),
    seconds: u32,
) -> Vec<Result<(), Refusal>> {
    world.run_for(5 * SECOND);
    offer(world, &[*node], 200, 10 * SECOND);
    world.replies();
    switch.set(true);
    offer(world, &[*node], 200, seconds * SECOND);
    outcomes(world, *node)
}

#[test]
fn a_cheat_that_imitates_slowness_is_told_over_quota_within_500_messages() {
    for lapse in [Lapse::Silent, Lapse::Refuses(Refusal::Overloaded), Lapse::StopsSigning] {
        let mut world = World::running(lossy(1, 5, 0));
        let cheat = add_lapsing(&mut world, lapse);
        let ends = lapse_for(&mut world, &cheat, 240);
        let other = |end: &&Result<(), Refusal>| end.is_err_and(|it| it != Refusal::OverQuota);
        let others = ends.iter().filter(other).count();
        let after_first_refusal = ends.iter().skip_while(|end| end.is_ok());
        let told = after_first_refusal.take_while(|end| **end != Err(Refusal::OverQuota)).count();
        println!("{lapse:?} was told after {told} messages, and {others} had another reason");
        assert!(told <= 500 && others <= 500, "{lapse:?}");
        assert!(ends.ends_with(&[Err(Refusal::OverQuota); 1_000]), "{lapse:?}");
        for store in world.stores() {
            assert!(account(&mut world, store, cheat.0).refused_total > 0, "{lapse:?}");
        }
    }
}

#[test]
fn a_node_that_cannot_save_for_ten_minutes_is_never_blamed_and_recovers() {
    let mut world = grid();
    let victim = add_lapsing(&mut world, Lapse::CannotSave);
    let ends = lapse_for(&mut world, &victim, 600);
    assert!(ends.last().unwrap().is_err());
    assert!(!ends.iter().any(|end| end.is_err_and(Refusal::is_for_debt)));

    victim.1.set(false);
    offer(&mut world, &[victim.0], 200, 20 * SECOND);
    assert!(outcomes(&mut world, victim.0).ends_with(&[Ok(()); 1_000]));
    for report in world.ledgers(&world.nodes().collect::<Vec<_>>()).into_iter().flatten() {
        assert!(!report.blamed && report.throttled_total + report.refused_total == 0, "{report:?}");
    }
}

/// A hold outlasts its cause by four rounds.
#[test]
fn a_node_that_serves_again_hears_of_no_debt_while_it_is_still_held() {
    for (seed, restarts) in (0..8).zip([false, true].repeat(4)) {
        let mut world = World::running(lossy(seed, 3, 0));
        let (node, switch) = add_lapsing(&mut world, Lapse::CannotRelay);
        switch.set(true);
        world.run_for(5 * SECOND);
        offer(&mut world, &[node], 20, (8 + 4 * seed as u32) * SECOND);
        assert!(world.stores().into_iter().all(|store| !account(&mut world, store, node).trusted));

        switch.set(false);
        if restarts {
            world.kill(node);
            world.start(node);
        }
        offer(&mut world, &[node], 200, 30 * SECOND);
        let ends = outcomes(&mut world, node);
        assert_eq!(ends.iter().filter(|end| end.is_err_and(Refusal::is_for_debt)).count(), 0);
        assert!(ends.ends_with(&[Ok(()); 1_000]));
    }
}

#[test]
fn a_busy_new_member_hears_of_no_debt_while_its_first_signature_is_on_its_way() {
    for seed in 0..20 {
        let mut settings = lossy(seed, 3, 0);
        settings.wires.rtt = SECOND * 7 / 10;
        let mut world = World::running(settings);
        let node = world.add(Role::Relay);
        world.start(node);
        offer(&mut world, &[node], 500, 15 * SECOND);
        let ends = outcomes(&mut world, node);
        let told = ends.iter().filter(|end| end.is_err_and(Refusal::is_for_debt)).count();
        assert!(told == 0 && ends.contains(&Ok(())), "seed {seed}: told {told} times");
    }
}

#[test]
fn an_honest_user_cut_off_with_adversaries_hears_of_no_debt() {
    let mut world = grid();
    let lies = [Refusal::OverQuota, Refusal::Throttled];
    let liars = lies.map(|reason| add_lapsing(&mut world, Lapse::Refuses(reason)));
    let non_signer = world.add(Role::Relay);
    world.set_build(non_signer, sim::adversary(AdversaryKind::NonSigner));
    world.start(non_signer);
    let users = world.relays()[..8].to_vec();
    offer(&mut world, &users, 20, 10 * SECOND);

    liars.iter().for_each(|(_, switch)| switch.set(true));
    world.partition(&world.stores(), Blocks::Both);
    offer(&mut world, &users, 20, 50 * SECOND);
    let refusals = world.replies().into_iter().filter_map(|heard| match heard.reply {
        mesh::Reply::Published(result) => result.err(),
        _ => None,
    });
    let (debts, others): (Vec<_>, Vec<_>) = refusals.partition(|it| it.is_for_debt());
    assert!(debts.is_empty() && others.len() > 5_000, "{} and {}", debts.len(), others.len());
}

/// The time between a new member's publishes.
const GAP: Duration = Duration::from_millis(50);

/// How the publishes end of a member that is given them from its first start, so far from the stores.
fn ends_of_a_new_member(settings: Settings, rtt_ms: u32) -> Vec<Result<(), Refusal>> {
    timed_ends_of_a_new_member(settings, rtt_ms).into_iter().map(|it| it.1).collect()
}

/// The same in the order of the publishes, each with the time since that start.
fn timed_ends_of_a_new_member(
    mut settings: Settings,
    rtt_ms: u32,
) -> Vec<(Duration, Result<(), Refusal>)> {
    let seed = settings.seed;
    settings.wires.rtt = SECOND * rtt_ms / 1000;
    let mut world = World::running(settings);
    world.run_for(32 * SECOND + SECOND * seed as u32 / 10);
    let node = world.add(Role::Relay);
    world.setup_mut(node).directory = Default::default();
    world.start(node);
    let started = world.now();
    let publish = |number: usize| {
        let (call, _) = world.send(node, &topic(number % 50), b"load");
        world.run_for(GAP);
        call
    };
    let calls: Vec<_> = (0..120).map(publish).collect();
    world.run_for(10 * SECOND);
    let replies = world.replies();
    let end = |call| {
        let mut own = replies.iter().filter(|it| it.node == node && it.call == call);
        own.find_map(|it| match &it.reply {
            mesh::Reply::Published(result) => Some((it.at - started, result.clone().map(drop))),
            _ => None,
        })
    };
    calls.into_iter().map(|call| end(call).expect("each is answered")).collect()
}

#[test]
fn a_new_member_on_a_long_link_earns_its_standing_though_its_users_publish_at_once() {
    for seed in 0..10 {
        assert_eq!(ends_of_a_new_member(lossy(seed, 5, 0), 300), [Ok(()); 120], "seed {seed}");
    }
}

/// Lost handshakes can take any part of the time that its first publishes have. So this counts from
/// the first that is served.
#[test]
fn a_new_member_at_600_ms_refuses_only_publishes_whose_time_runs_out_during_its_probation() {
    for seed in 0..40 {
        let ends = timed_ends_of_a_new_member(lossy(seed, 5, 0), 600);
        let joined = ends.iter().filter(|it| it.1.is_ok()).map(|it| it.0).min().unwrap();
        let refused = ends.iter().filter(|it| it.1.is_err()).count();
        assert!(refused < 20, "seed {seed}: {refused} are refused");
        for (number, (at, result)) in (0_u32..).zip(ends) {
            let Err(refusal) = result else { continue };
            let is_late = refusal == Refusal::Unreachable
                || refusal == Refusal::Unsettled && joined > 6 * SECOND;
            let has_had_its_time = at + GAP > GAP * number + mesh::DEADLINE;
            assert!(
                is_late && has_had_its_time && at < joined + 5 * SECOND,
                "seed {seed}: publish {number} is {refusal:?} at {at:?}, having joined at {joined:?}"
            );
        }
    }
}

/// Its first publishes gather their proofs one by one, which grow old meanwhile.
#[test]
fn with_no_loss_all_a_new_members_publishes_are_served_at_round_trips_of_600_ms() {
    for seed in 0..40 {
        let mut settings = lossy(seed, 5, 0);
        settings.wires.loss = 0.0;
        assert_eq!(ends_of_a_new_member(settings, 600), [Ok(()); 120], "seed {seed}");
    }
}

/// A lost packet delays its first signature, or its directory.
#[test]
fn with_loss_a_new_members_users_hear_of_no_debt_and_no_backlog() {
    for seed in 0..100 {
        let ends = ends_of_a_new_member(lossy(seed, 5, 0), 700);
        let mut refusals = ends.into_iter().filter_map(Result::err);
        let wrong = refusals.find(|it| it.is_for_debt() || *it == Refusal::Backlogged);
        assert_eq!(wrong, None, "seed {seed}");
    }
}

#[test]
fn a_real_debt_is_not_the_cause_when_too_few_keepers_are_up() {
    let ledger = ledger::Config { gift: 0, ..Default::default() };
    let mut world = World::running(Settings { ledger, ..lossy(1, 3, 1) });
    let (stores, user) = (world.stores(), world.relays()[0]);
    offer(&mut world, &[user; 10], 100, 40 * SECOND);
    world.run_for(10 * SECOND);
    assert_eq!(world.publish(user, &topic(0), b"").err(), Some(Refusal::OverQuota));

    stores[1..].iter().for_each(|&store| world.kill(store));
    world.run_for(10 * SECOND);
    assert_eq!(world.publish(user, &topic(0), b"").err(), Some(Refusal::Unreachable));
}

#[test]
fn a_debt_that_most_keepers_name_is_told_at_once_though_another_is_silent() {
    for is_paused in [false, true] {
        let ledger = ledger::Config { gift: 0, ..Default::default() };
        let mut world = World::new(Settings { ledger, ..lossy(1, 3, 1) });
        let (stores, user) = (world.stores(), world.relays()[0]);
        let switch = start_lapsing(&mut world, stores[0], Lapse::Silent);
        [stores[1], stores[2], user].into_iter().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        offer(&mut world, &[user; 10], 100, 40 * SECOND);
        world.run_for(10 * SECOND);
        if is_paused {
            world.pause(stores[0])
        } else {
            switch.set(true)
        }
        for _ in 0..10 {
            let asked = world.now();
            assert_eq!(world.publish(user, &topic(0), b"").err(), Some(Refusal::OverQuota));
            assert!(world.now() - asked < 3 * SECOND, "{is_paused}: {:?}", world.now() - asked);
            world.run_for(SECOND);
        }
    }
}

#[test]
fn a_page_is_unconfirmed_while_one_keeper_is_down_and_another_holds_its_node() {
    let mut world = World::new(lossy(1, 5, 1));
    let switch = start_lapsing(&mut world, Node(0), Lapse::Refuses(Refusal::Unsettled));
    (1..6).for_each(|node| world.start(Node(node)));
    world.settle(60 * SECOND).unwrap();
    world.kill(Node(1));
    switch.set(true);
    // Pages are served once the dead keeper is excused.
    let refusal = |number| world.page(Node(5), &topic(number), Start::Latest, 1).err();
    let causes: base::Set<_> = (0..20).filter_map(refusal).collect();
    assert_eq!(Vec::from_iter(causes), [Refusal::Unconfirmed]);
}

/// Each of these tells users what is wrong with their own node.
#[test]
fn a_peers_word_is_not_shown_as_this_nodes_own_trouble() {
    use Refusal::*;
    for lie in [Backlogged, OwnBudget, StandingBy, TooFewStores, Isolated, OwnClock, TooLate] {
        let mut world = World::new(lossy(1, 3, 1));
        let (stores, user) = (world.stores(), world.relays()[0]);
        let switch = start_lapsing(&mut world, stores[0], Lapse::Refuses(lie));
        [stores[1], stores[2], user].into_iter().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        switch.set(true);
        let told = world.publish(user, &topic(0), b"").unwrap_err();
        assert_ne!(told.party(), base::Party::Origin, "{lie:?} is shown as {told:?}");
    }
}

#[test]
fn a_relay_that_lies_about_the_keepers_fails_no_publish() {
    for (liar, lie) in (0..6).map(Node).zip([Refusal::Full, Refusal::BadClock].repeat(3)) {
        let mut world = World::new(Settings { cells: Some(4), ..lossy(1, 24, 8) });
        let switch = start_lapsing(&mut world, liar, Lapse::Refuses(lie));
        let users: Vec<_> = world.nodes().filter(|&node| node != liar).collect();
        users.iter().for_each(|&user| world.start(user));
        world.settle(60 * SECOND).unwrap();
        switch.set(true);
        for number in 0..400 {
            let user = users[number % users.len()];
            assert_eq!(world.publish(user, &topic(number), b"").err(), None);
        }
    }
}

/// The neighbours that are left refuse every detour, as they do when they hold this node.
#[test]
fn a_split_without_a_quorum_is_not_called_an_overload() {
    let ends = split_with(2, Refusal::Overloaded);
    let wrong = ends.iter().filter(|end| **end != Err(Refusal::Unreachable)).count();
    assert!(wrong == 0 && ends.len() > 5_000, "{wrong} of {}", ends.len());

    let ends = split_with(3, Refusal::CatchingUp);
    let right = |end| matches!(end, Err(Refusal::Unreachable | Refusal::CatchingUp));
    let wrong = ends.iter().filter(|&&end| !right(end)).count();
    // A few end before they have heard from any keeper but the one that pleads overload.
    assert!(wrong < 20 && ends.len() > 4_000, "{wrong} of {}", ends.len());
}

/// Of four stores, `left` stay in reach. The first holds the user, and the second says `second`.
/// Returns how the user's publishes ended meanwhile.
fn split_with(left: usize, second: Refusal) -> Vec<Result<(), Refusal>> {
    let mut world = World::new(lossy(1, 4, 1));
    let (stores, user) = (world.stores(), world.relays()[0]);
    let switches = [(0, Refusal::Overloaded), (1, second)]
        .map(|(at, reason)| start_lapsing(&mut world, stores[at], Lapse::Refuses(reason)));
    [stores[2], stores[3], user].into_iter().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    let cut = world.partition(&stores[left..], Blocks::Both);
    offer(&mut world, &[user], 200, 10 * SECOND);
    world.replies();

    switches.iter().for_each(|switch| switch.set(true));
    offer(&mut world, &[user], 200, 30 * SECOND);
    let during = outcomes(&mut world, user);

    switches.iter().for_each(|switch| switch.set(false));
    world.heal(cut);
    offer(&mut world, &[user], 200, 15 * SECOND);
    assert!(outcomes(&mut world, user).ends_with(&[Ok(()); 1_000]));
    during
}

/// Adds a cheat that publishes for a minute. From its first refusal for debt on, returns those that
/// named a debt, and the others.
fn told(world: &mut World, kind: AdversaryKind, per_s: u32) -> (Vec<Refusal>, Vec<Refusal>) {
    let cheat = world.add(Role::Relay);
    world.set_build(cheat, sim::adversary(kind));
    world.start(cheat);
    world.run_for(5 * SECOND);
    offer(world, &[cheat], per_s, 60 * SECOND);
    world.run_for(10 * SECOND);
    outcomes(world, cheat)
        .into_iter()
        .filter_map(Result::err)
        .skip_while(|it| !it.is_for_debt())
        .partition(|it| it.is_for_debt())
}

#[test]
fn a_non_signer_that_keeps_hanging_up_hears_of_its_debt() {
    for (stores, cells, per_s) in [(5, None, 200), (9, None, 30), (24, Some(4), 200)] {
        let mut world = World::running(Settings { cells, ..lossy(1, stores, 8) });
        let (debts, others) = told(&mut world, AdversaryKind::NonSigner, per_s);
        assert!(debts.len() > 30 * per_s as usize && others.len() < 100, "{}", others.len());
    }
}

#[test]
fn a_freeloader_hears_of_its_debt_from_neighbours_that_are_slow_to_answer() {
    for (stores, cells) in [(3, None), (9, None), (12, Some(4))] {
        let mut world = World::running(Settings { cells, ..lossy(1, stores, 8) });
        world.stores().into_iter().for_each(|it| world.set_frame_time(it, SECOND / 40));
        let (debts, others) = told(&mut world, AdversaryKind::Freeloader, 300);
        assert!(debts.len() > 10_000 && others.len() < 100, "{stores}: {}", others.len());
    }
}

#[test]
fn a_forward_page_turns_from_an_overloaded_keeper_even_at_a_strained_node() {
    let mut world = World::new(lossy(1, 5, 1));
    let (user, group) =
        (world.relays()[0], world.setup(Node(0)).directory.group(topic(0).id().prefix()));
    let home = world.node(group.keepers[0]).unwrap();
    let switch = start_lapsing(&mut world, home, Lapse::Refuses(Refusal::Overloaded));
    world.nodes().filter(|&node| node != home).for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    world.run_for(5 * SECOND);
    world.publish(user, &topic(0), b"").unwrap();
    let cursor = world.page(user, &topic(0), Start::Latest, 10).unwrap().newer;

    switch.set(true);
    world.inject(user, world.now(), Input::Lateness { delay: SECOND / 5 });
    world.run_for(SECOND);
    world.page(user, &topic(0), Start::After(cursor), 10).unwrap();
}

#[test]
fn an_overloaded_keeper_does_not_cut_short_the_wait_for_one_that_is_catching_up() {
    let mut world = World::new(lossy(1, 5, 1));
    let (stores, user) = (world.stores(), world.relays()[0]);
    let said = [Refusal::Overloaded, Refusal::CatchingUp, Refusal::CatchingUp];
    let switches =
        [0, 1, 2].map(|at| start_lapsing(&mut world, stores[at], Lapse::Refuses(said[at])));
    [stores[3], stores[4], user].into_iter().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    switches.iter().for_each(|switch| switch.set(true));
    world.send(user, &topic(0), b"");
    world.run_for(3 * SECOND);
    switches[1].set(false);
    world.run_for(5 * SECOND);
    assert_eq!(outcomes(&mut world, user), [Ok(())]);
}

/// Those that serve nobody blame the keepers, and are the last that a cheat has links to.
#[test]
fn a_non_signer_left_with_relays_that_serve_nobody_hears_of_its_debt() {
    use AdversaryKind::*;
    for seed in 1..=6 {
        let mut world = World::running(Settings { cells: Some(4), ..lossy(seed, 9, 2) });
        let honest: Vec<_> = world.nodes().collect();
        let [.., cheat] = [Freeloader, Liar, MinimalServer, Taker, Sybil, NonSigner].map(|kind| {
            let node = world.add(Role::Relay);
            world.set_build(node, sim::adversary(kind));
            world.start(node);
            node
        });
        world.run_for(5 * SECOND);
        let users = [&[cheat; 8], &honest[2..4], &honest[9..]].concat();
        let unreachable = |world: &mut World, seconds| {
            offer(world, &users, 10, 40 * SECOND);
            world.replies();
            offer(world, &users, 10, seconds * SECOND);
            let ends = outcomes(world, cheat);
            (ends.iter().filter(|&&end| end == Err(Refusal::Unreachable)).count(), ends.len())
        };
        let (lost, all) = unreachable(&mut world, 60);
        assert!(lost < 50 && all > 4_000, "{seed}: {lost} of {all}");

        // It dials only the keepers of its own cell, so only of those can it know.
        [&honest[..2], &honest[4..9]].concat().into_iter().for_each(|store| world.kill(store));
        let (lost, all) = unreachable(&mut world, 10);
        assert!(lost > all / 10, "{seed}: {lost} of {all}");
    }
}

mod beyond_the_assumptions {
    use super::*;

    /// A cheat among honest neighbours gets the same frames. Most neighbours' word must be taken, or it
    /// would not hear of its own debt.
    ///
    /// What holds: `an_honest_user_cut_off_with_adversaries_hears_of_no_debt`.
    #[test]
    #[should_panic(expected = "an honest user is told of a debt")]
    fn an_honest_user_hears_of_no_debt_though_most_neighbours_lie() {
        let mut world = World::new(lossy(1, 5, 1));
        let lie = Lapse::Refuses(Refusal::OverQuota);
        let liars = [0, 1, 2].map(|store| start_lapsing(&mut world, Node(store), lie));
        (3..6).for_each(|honest| world.start(Node(honest)));
        world.settle(60 * SECOND).unwrap();
        let user = world.relays()[0];
        offer(&mut world, &[user], 20, 10 * SECOND);
        assert!(outcomes(&mut world, user).iter().all(Result::is_ok));
        liars.iter().for_each(|switch| switch.set(true));
        offer(&mut world, &[user], 20, 20 * SECOND);
        let ends = outcomes(&mut world, user);
        let told = ends.iter().filter(|end| end.is_err_and(Refusal::is_for_debt)).count();
        assert!(told == 0, "an honest user is told of a debt {told} times");
    }
}
