//! The realistic workload over the real transport, on machines where each packet takes CPU time.

use std::time::Duration;

use checker::report::Report;
use checker::workload::{Burst, Fault, FaultKind, FaultRole, Workload};

/// Runs 20 nodes on each of some machines with these costs of a packet, in microseconds.
fn run<const N: usize>(costs: [u64; N], adjust: impl FnOnce(&mut Workload)) -> Report {
    run_with(costs, |workload, _| adjust(workload))
}

fn run_with<const N: usize>(
    costs: [u64; N],
    adjust: impl FnOnce(&mut Workload, &mut ledger::Config),
) -> Report {
    let mut workload = Workload::parse(include_str!("../../../workloads/harborline.toml")).unwrap();
    workload.scale_to(20 * N as u32);
    (workload.network.cells, workload.duration_s) = (Some(4), 30.0);
    workload.traffic.subscriber_nodes.max = 60;
    let mut ledger = ledger::Config::default();
    adjust(&mut workload, &mut ledger);
    let packet_costs = costs.map(Duration::from_micros).into();
    let settings = sim::Settings { packet_costs, ledger, ..sim::workload::settings(&workload) };
    play(workload, settings)
}

fn play(workload: Workload, settings: sim::Settings) -> Report {
    let report = sim::workload::run(workload, settings, &|_| {}).unwrap();
    println!("{}", report.render(true));
    assert_eq!(report.violations, [""; 0]);
    report
}

#[test]
fn packets_a_publish_have_not_grown_by_a_twentieth() {
    /// Lower it with each change that saves packets.
    const PACKETS: f64 = 83.2;
    let report = run([115, 70, 170, 230], |_| {});
    assert_eq!(report.publishes.acknowledged, report.publishes.offered);
    let packets = report.counters["packets_sent"] / report.publishes.offered as f64;
    assert!(packets < 1.05 * PACKETS, "{packets:.1} packets a publish");
}

#[test]
fn one_machine_in_twenty_that_pauses_makes_few_publishes_of_the_others_late() {
    let mut workload = Workload::parse(include_str!("../../../workloads/harborline.toml")).unwrap();
    workload.scale_to(240);
    (workload.network.stores, workload.network.cells) = (60, Some(8));
    (workload.duration_s, workload.adversaries) = (10.0, Vec::new());
    let traffic = &mut workload.traffic;
    (traffic.publishes_per_s, traffic.history_reads_per_s, traffic.node_skew) = (200.0, 0.0, 0.0);
    (traffic.topics, traffic.subscriber_nodes.median, traffic.subscriber_nodes.max) = (1000, 0, 0);
    let (packet_costs, stolen) = (vec![Duration::from_micros(100); 20], vec![80]);
    let settings = sim::Settings { packet_costs, stolen, ..sim::workload::settings(&workload) };
    let report = play(workload, settings);
    assert_eq!(report.publishes.acknowledged, report.publishes.offered);
    let late: f64 =
        (1..20).map(|it| report.counters[&format!("machine_{it}_publishes_late")]).sum();
    assert!(late < report.publishes.offered as f64 / 100.0, "{late} took over 200 ms");
}

#[test]
fn slow_machines_recover_within_three_seconds_of_a_burst_that_they_cannot_carry() {
    let report = run([400, 250, 500, 600], |workload| {
        let burst = Burst { at_s: 5.0, for_s: 10.0, factor: 8.0, one_topic: false };
        workload.traffic.bursts.push(burst);
    });
    let behind = (0..4).map(|it| report.counters[&format!("machine_{it}_behind_until_s")]);
    let until = behind.fold(0.0, f64::max);
    assert!((15.0..18.0).contains(&until), "the last machine caught up after {until:.1} s");
}

#[test]
fn a_machine_that_is_cut_off_adds_few_packets_of_history() {
    let report = run([400; 8], |workload| {
        (workload.network.cells, workload.duration_s) = (Some(2), 35.0);
        workload.traffic.subscriber_nodes.max = 160;
        let (kind, role) = (FaultKind::Partition, FaultRole::Any);
        workload.faults.push(Fault { kind, role, count: 20, at_s: 15.0, for_s: 10.0 });
    });
    assert_eq!(report.publishes.acknowledged, report.publishes.offered);
    // About 36 where each stream reads its own gap.
    let packets = report.counters["history_packets_sent"] / report.publishes.offered as f64;
    assert!(packets < 30.0, "{packets:.1} packets a publish");
}

#[test]
#[should_panic(expected = "the other machines refused")]
fn a_machine_with_twice_the_work_that_it_can_do_gets_no_publishes_of_others_refused() {
    let report = run([115, 70, 170, 80, 140, 60, 90, 900], |workload| {
        workload.scale_to(320);
        (workload.network.cells, workload.duration_s) = (Some(4), 12.0);
        workload.traffic.subscriber_nodes.max = 240;
    });
    let refused = (0..7).map(|it| report.counters[&format!("machine_{it}_publishes_refused")]);
    let (refused, offered) = (refused.sum::<f64>(), report.publishes.offered as f64);
    assert!(refused <= offered / 1000.0, "the other machines refused {refused} of {offered}");
}

/// Two machines have more work than they can do, and one of them is cut off. Signing is frequent, so
/// that the cut finds many signatures on their way, as it does among thousands of nodes.
#[test]
fn checkpoints_agree_within_ten_seconds_of_a_heal_on_overworked_machines() {
    assert_agreement_after_a_heal([700, 400, 400, 400, 400, 400, 400, 800]);
}

#[test]
#[should_panic(expected = "two sides of a link disagree")]
fn checkpoints_agree_within_ten_seconds_though_nodes_wait_seconds_for_the_cpu() {
    assert_agreement_after_a_heal([2000, 400, 400, 400, 400, 400, 400, 1500]);
}

fn assert_agreement_after_a_heal(costs: [u64; 8]) {
    let report = run_with(costs, |workload, ledger| {
        (workload.seed, workload.network.cells, workload.duration_s) = (1, Some(16), 34.0);
        workload.traffic.subscriber_nodes.max = 160;
        let (kind, role) = (FaultKind::Partition, FaultRole::Any);
        workload.faults.push(Fault { kind, role, count: 20, at_s: 8.0, for_s: 14.0 });
        ledger.checkpoint_interval = Duration::from_secs(6);
    });
    assert!(report.extras["agreement_after_heal_s"] > 0.0, "no signature was cut short");
    assert_eq!(report.honest_throttles, 0);
}
