//! Honest peers are not throttled, and the gift is shared fairly.

use base::Refusal;
use ledger::{Admission, Config, Price, Standing};

use crate::net::{Net, PUBLISH, ms};

#[test]
fn a_busy_node_starts_cold_on_one_link_and_its_debt_levels_off() {
    for seed in 0..4 {
        let mut net = Net::pair(seed);
        (net.latency, net.working) = (ms(30), ms(200));
        let (taker, giver) = (seed as usize % 2, 1 - seed as usize % 2);
        assert_eq!(net.load(&[(taker, giver)], 2_500, ms(40_000)), []);
        let report = net.report(giver, taker);
        assert_eq!(report.standing, Standing::Contributor);
        assert!(report.live.exposure < 4 * 35_000, "{report:?}");
        assert!(net.nodes[taker].ledger.headroom(net.account(taker, giver)) > 0.2);
        assert_eq!(net.nodes[giver].ledger.headroom(net.account(giver, taker)), 1.0);
        assert!(net.nodes[giver].ledger.counters().probes <= 40);
    }
}

#[test]
fn an_even_link_starts_cold_at_700_000_units_a_second() {
    let mut net = Net::pair(1);
    (net.latency, net.working) = (ms(3), ms(10));
    assert_eq!(net.load(&[(0, 1), (1, 0)], 50_000, ms(2_000)), []);
    let before = net.report(0, 1).checkpoint;
    assert_eq!(net.load(&[(0, 1), (1, 0)], 50_000, ms(3_000)), []);
    assert_ne!(net.report(0, 1).checkpoint, before, "checkpoints keep advancing");
}

#[test]
fn an_even_link_starts_cold_at_1_400_000_units_a_second_on_slow_disks() {
    let mut net = Net::pair(14);
    (net.latency, net.working) = (ms(40), ms(60));
    assert_eq!(net.load(&[(0, 1), (1, 0)], 100_000, ms(1_500)), []);
}

#[test]
fn one_node_may_send_a_store_400_000_copies_a_second() {
    let mut net = Net::pair(19);
    (net.latency, net.working) = (ms(5), ms(10));
    for _ in 0..30_000 {
        assert_eq!(net.request(1, 0, Price::store(400 << 10)), Ok(()));
        net.run(ms(1));
    }
}

#[test]
fn slowness_of_any_degree_only_makes_a_peer_wait() {
    for (latency, working, late) in [(300, 100, 0), (20, 5_000, 0), (4_000, 100, 0), (900, 900, 60)]
    {
        let mut net = Net::new(15, 2, Config::default());
        net.run(ms(1_000 * late));
        (net.latency, net.working) = (ms(latency), ms(working));
        net.connect(0, 1);
        let refusals = net.load(&[(1, 0)], 5_000, ms(40_000));
        let waits = |it: &Refusal| matches!(it, Refusal::Unsettled | Refusal::NotSigning);
        assert!(refusals.iter().all(waits), "{:?}", net.report(0, 1));
        assert!(net.report(0, 1).trusted);

        (net.latency, net.working) = (ms(20), ms(100));
        net.load(&[(1, 0)], 100, ms(30_000));
        assert_eq!(net.load(&[(1, 0)], 2_500, ms(3_000)), []);
    }
}

#[test]
fn a_peer_whose_disk_is_full_for_ten_minutes_only_waits() {
    let mut net = Net::pair(17);
    assert_eq!(net.load(&[(1, 0)], 200, ms(5_000)), []);
    net.nodes[1].signs = false;
    let mut refusals = net.load(&[(1, 0)], 200, ms(40_000));
    // Having heard why, it asks only on each new link, and until it hears again.
    for _ in 0..20 {
        net.run(ms(28_000));
        refusals.extend(net.load(&[(1, 0)], 200, ms(1_000)));
    }
    refusals.dedup();
    assert_eq!(refusals, [Refusal::NotSigning]);
    assert!(net.report(0, 1).unsigned < 64_000);

    net.nodes[1].signs = true;
    net.restart(1, None);
    net.run(ms(1_000));
    assert_eq!(net.load(&[(1, 0)], 200, ms(5_000)), []);
}

#[test]
fn a_quiet_neighbour_that_reconnects_is_not_introduced_again() {
    let mut net = Net::pair(18);
    net.run(ms(60_000));
    net.restart(1, None);
    net.run(ms(60_000));
    assert_eq!(net.nodes[0].ledger.counters(), Default::default());
}

#[test]
fn a_busy_member_that_joins_late_has_its_opening_limits_within_a_second() {
    let mut net = Net::new(16, 2, Config::default());
    net.run(ms(60_000));
    net.connect(0, 1);
    net.run(ms(1_000));
    assert_eq!(net.load(&[(1, 0)], 5_000, ms(5_000)), []);
}

#[test]
fn a_one_sided_debt_stays_level_for_a_day() {
    let mut net = Net::pair(11);
    for _ in 0..24 {
        assert_eq!(net.load(&[(1, 0)], 5, ms(3_600_000)), []);
        assert!((2_000..8_000).contains(&net.report(0, 1).live.exposure));
    }
}

#[test]
fn a_flash_of_25_times_is_not_throttled() {
    let mut net = Net::pair(2);
    assert_eq!(net.load(&[(1, 0)], 100, ms(20_000)), []);
    assert_eq!(net.load(&[(1, 0)], 2_500, ms(10_000)), []);
}

#[test]
fn a_debtor_that_crashes_five_times_costs_one_window_and_is_then_excused() {
    let mut net = Net::pair(3);
    for _ in 0..5 {
        assert_eq!(net.load(&[(1, 0)], 2_000, ms(3_700)), []);
        net.restart(1, None);
        let report = net.report(0, 1);
        assert!((1..=report.soft_limit).contains(&report.live.stale), "{report:?}");
    }
    net.run(ms(600_000));
    assert_eq!(net.load(&[(1, 0)], 1_000, ms(60_000)), []);
    assert_eq!(net.report(0, 1).live.stale, 0);
}

#[test]
fn a_debtor_that_crashes_every_second_is_not_throttled() {
    let mut net = Net::pair(13);
    for _ in 0..60 {
        assert_eq!(net.load(&[(1, 0)], 400, ms(1_000)), []);
        net.restart(1, None);
    }
}

#[test]
fn a_creditor_that_loses_its_disk_does_not_throttle_a_busy_debtor() {
    let mut net = Net::pair(12);
    assert_eq!(net.load(&[(1, 0)], 2_500, ms(20_000)), []);
    assert!(net.report(0, 1).balance > 64_000);
    net.restart(0, Some(Default::default()));
    assert_eq!(net.load(&[(1, 0)], 2_500, ms(5_000)), []);
}

#[test]
fn failed_attempts_and_lost_proofs_cause_no_drift() {
    let mut net = Net::pair(4);
    let account = net.account(0, 1);
    for _ in 0..600 {
        assert_eq!(net.load(&[(1, 0)], 100, ms(1_000)), []);
        let (now, ledger) = (net.now, &mut net.nodes[0].ledger);
        for _ in 0..10 {
            ledger.admit(now, account, PUBLISH + PUBLISH).unwrap();
            ledger.release(now, account, 14, 14);
            ledger.earn(now, account, PUBLISH);
        }
    }
    let report = net.report(0, 1);
    assert!(report.trusted && report.unsigned + report.live.wasted < 14_000, "{report:?}");
}

#[test]
fn without_a_gift_debt_must_be_worked_off() {
    let mut net = Net::star(5, 1, Config { gift: 0, ..Config::default() });
    let refusals = net.load(&[(1, 0)], 1_000, ms(30_000));
    assert_eq!(refusals.first(), Some(&Refusal::Throttled));
    assert_eq!(refusals.last(), Some(&Refusal::OverQuota));
    assert_eq!((net.report(0, 1).standing, net.report(0, 1).live.forgiven), (Standing::CutOff, 0));
    assert_eq!(net.load(&[(0, 1)], 500, ms(6_000)), []);
    assert_eq!(net.request(1, 0, PUBLISH), Ok(()));
}

#[test]
fn forgiveness_never_puts_a_peer_in_credit() {
    let mut net = Net::pair(6);
    net.load(&[(1, 0)], 1_000, ms(10_000));
    net.run(ms(300_000));
    let report = net.report(0, 1);
    assert!(report.live.forgiven > 100_000 && (1..4_000).contains(&report.balance), "{report:?}");
    assert_eq!(net.report(1, 0).standing, Standing::InCredit);
}

/// Units forgiven to each of `flows`' senders in 60 s of taking all they can, once warmed up.
fn gifts(net: &mut Net, flows: &[(usize, usize)]) -> Vec<u64> {
    let forgiven = |net: &Net| flows.iter().map(|it| net.report(0, it.0).live.forgiven).collect();
    net.load(flows, 200, ms(20_000));
    let before: Vec<u64> = forgiven(net);
    net.load(flows, 200, ms(60_000));
    forgiven(net).into_iter().zip(before).map(|(after, before)| after - before).collect()
}

#[test]
fn an_operator_gains_nothing_from_more_nodes() {
    let mut net = Net::new(7, 6, Config { gift: 2_000, ..Config::default() });
    let shared = net.nodes[2].admission;
    for node in 1..6 {
        net.nodes[node].admission = if node > 2 { shared } else { net.nodes[node].admission };
        net.connect(0, node);
        net.request(0, node, Price::send(if node == 1 { 8_000 << 10 } else { 2_000 << 10 }))
            .unwrap();
    }
    let gifts = gifts(&mut net, &[(1, 0), (2, 0), (3, 0), (4, 0), (5, 0)]);
    let (one, four) = (gifts[0], gifts[1..].iter().sum::<u64>());
    assert!((114_000..=122_000).contains(&(one + four)), "{gifts:?}");
    assert!(one.abs_diff(four) < one / 10, "{gifts:?}");
}

#[test]
fn more_work_earns_a_larger_share() {
    let mut net = Net::star(8, 2, Config { gift: 2_000, ..Config::default() });
    net.request(0, 1, Price::send(16_000 << 10)).unwrap();
    net.request(0, 2, Price::send(1_000 << 10)).unwrap();
    let gifts = gifts(&mut net, &[(1, 0), (2, 0)]);
    assert!((3..=4).contains(&(gifts[0] / gifts[1])), "{gifts:?}");
}

#[test]
fn a_pause_neither_blocks_a_peer_nor_saves_up_gift() {
    let mut net = Net::pair(9);
    assert_eq!(net.load(&[(1, 0)], 2_500, ms(10_000)), []);
    net.pause(ms(60_000));
    assert_eq!(net.load(&[(1, 0)], 2_500, ms(5_000)), []);

    let mut net = Net::star(9, 1, Config { gift: 1_000, ..Config::default() });
    net.load(&[(1, 0)], 1_000, ms(10_000));
    let before = net.report(0, 1).live.forgiven;
    net.pause(ms(60_000));
    net.load(&[(1, 0)], 1_000, ms(1_000));
    assert!(net.report(0, 1).live.forgiven - before <= 3_000);
}

#[test]
fn a_stranger_can_publish_and_read_on_an_idle_node() {
    let mut net = Net::new(10, 2, Config::default());
    net.nodes[1].admission = Admission::Stranger;
    net.connect(0, 1);
    assert_eq!(net.request(1, 0, PUBLISH), Ok(()));
    assert_eq!(net.request(1, 0, Price::send(150 << 10)), Ok(()));
    assert_eq!(net.report(0, 1).standing, Standing::Newcomer);
}

#[test]
fn a_listener_that_cannot_sign_for_ten_minutes_is_not_blamed() {
    let mut net = Net::pair(21);
    let account = net.account(0, 1);
    net.nodes[1].signs = false;
    for _ in 0..6_000 {
        let (now, ledger) = (net.now, &mut net.nodes[0].ledger);
        ledger.admit_delivery(now, account, Price::send(1)).unwrap();
        ledger.earn(now, account, Price::send(1));
        net.run(ms(100));
    }
    assert!(!net.report(0, 1).blamed);
}

#[test]
fn a_listener_on_a_shortcut_is_forgiven_and_never_probed() {
    let mut net = Net::new(22, 2, Config::default());
    net.nodes[1].serves = false;
    net.connect(0, 1);
    let account = net.account(0, 1);
    net.nodes[0].ledger.set_listens_only(account, true);
    for _ in 0..6_000 {
        let (now, ledger) = (net.now, &mut net.nodes[0].ledger);
        ledger.deliver(now, account, 100 << 10, false).unwrap();
        ledger.admit_delivery(now, account, Price::send(100 << 10)).unwrap();
        ledger.earn(now, account, Price::send(100 << 10));
        let keeper = net.account(1, 0);
        net.nodes[1].ledger.owe(now, keeper, Price::send(100 << 10));
        net.run(ms(100));
    }
    let (now, ledger) = (net.now, &mut net.nodes[0].ledger);
    assert_eq!(ledger.counters().probes, 0);
    let refusal = (0..100).find_map(|_| ledger.deliver(now, account, 10 << 20, false).err());
    assert_eq!(refusal, Some(Refusal::RelayBusy));
    assert_eq!(ledger.deliver(now, account, 0, false), Err(Refusal::RelayBusy));
    assert_eq!(net.report(0, 1).standing, Standing::Newcomer);
}
