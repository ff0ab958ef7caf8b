use std::sync::Arc;

use super::*;

fn plan(text: &str) -> Arc<Plan> {
    Arc::new(Plan::new(Workload::parse(text).unwrap()).unwrap())
}

fn ops(plan: &Arc<Plan>, lanes: u32) -> Vec<Op> {
    (0..lanes).flat_map(|index| Schedule::new(plan.clone(), Lane { index, of: lanes })).collect()
}

fn assert_near(found: usize, wanted: f64) {
    assert!((found as f64 / wanted - 1.0).abs() < 0.05, "{found} is not near {wanted}");
}

const QUICK: &str = include_str!("../../../../workloads/quick.toml");
const FAILURES: &str = include_str!("../../../../workloads/failures.toml");
const CHEATS: &str = include_str!("../../../../workloads/cheats.toml");

#[test]
fn honest_traffic_depends_on_the_seed_and_not_on_adversaries() {
    let with = plan(QUICK);
    let mut honest = ops(&with, 1);
    assert!(honest.is_sorted_by_key(|op| op.due));
    honest.retain(|op| with.is_honest(op.node));
    let without = Workload { adversaries: Vec::new(), ..with.workload.clone() };
    assert_eq!(ops(&Arc::new(Plan::new(without).unwrap()), 1), honest);
    assert_ne!(ops(&plan(&QUICK.replace("seed = 11", "seed = 12")), 1), ops(&with, 1));
}

#[test]
fn rates_sizes_and_bursts_match_the_file_in_any_number_of_lanes() {
    for lanes in [1, 3] {
        let all = ops(&plan(FAILURES), lanes);
        let len = |op: &Op| if let OpKind::Publish { len } = op.kind { Some(len) } else { None };
        let mut lens: Vec<u32> = all.iter().filter_map(len).collect();
        lens.sort_unstable();
        assert_near(lens.len(), 4000.0 * 120.0 + 2000.0 * 15.0);
        assert_near(all.len() - lens.len(), 1000.0 * 120.0);
        assert_near(lens[lens.len() / 2] as usize, 250.0);
        assert_near(lens[lens.len() * 99 / 100] as usize, 3000.0);
        let busiest = |from| {
            let during = |op: &&Op| (from..from + 15).contains(&op.due.as_secs());
            all.iter().filter(during).filter(|op| op.topic == 0).count()
        };
        assert_near(busiest(40) - busiest(0), 2000.0 * 15.0);
    }
}

#[test]
fn busier_topics_have_more_subscribers() {
    let plan = plan(FAILURES);
    assert_eq!((plan.subscribers(0).len(), plan.subscribers(10_000).len()), (30, 2));
    assert!((0..20_000).all(|topic| plan.subscribers(topic).is_sorted_by(|a, b| a < b)));
}

#[test]
fn with_a_skew_busier_nodes_follow_more_topics() {
    let (even, skewed) = (plan(FAILURES), |skew| {
        plan(&FAILURES.replace("[traffic]", &format!("[traffic]\nsubscriber_skew = {skew}")))
    });
    let followed = |plan: &Plan, rank| {
        let (node, _) = plan.shares().nth(rank).unwrap();
        plan.topics().filter(|&topic| plan.subscribers(topic).contains(&node)).count()
    };
    for plan in [skewed(1), skewed(10)] {
        assert!(plan.topics().all(|it| plan.subscriptions(it) == even.subscriptions(it)));
        assert!(plan.topics().all(|it| plan.subscribers(it).is_sorted_by(|a, b| a < b)));
        assert!(followed(&plan, 0) > 5 * followed(&even, 0));
        assert!(followed(&plan, 50) < followed(&even, 50) / 2);
    }
}

#[test]
fn every_sybil_asks_during_its_own_turn() {
    let plan = plan(CHEATS);
    let gang = plan.gangs.last().unwrap();
    let mut seen = base::Set::default();
    for op in ops(&plan, 1).iter().filter(|op| gang.nodes.contains(&op.node)) {
        assert!(gang.turn(op.node).contains(&op.due), "{op:?}");
        seen.insert(op.node);
    }
    assert_near(seen.len(), 10_000.0);
}

#[test]
fn victims_have_the_role_and_one_fault_at_a_time() {
    let outages = &plan(FAILURES).outages;
    assert!(outages[0].nodes.iter().all(|&node| node < 20));
    assert!(outages[1].nodes.iter().all(|&node| node >= 20));
    let twice = format!("{QUICK}\n[[fault]]\nkind = 'pause'\nrole = 'store'\ncount = 8\nat_s = 12");
    let error = Plan::new(Workload::parse(&twice).unwrap()).err().unwrap();
    assert!(error.to_string().contains("only 7 nodes"), "{error}");
}

#[test]
fn nine_readers_in_ten_follow_their_topic_on_every_machine_alike() {
    let text = include_str!("../../../../workloads/harborline-followers.toml");
    let plan = || {
        let mut workload = Workload::parse(text).unwrap();
        workload.scale_to(4000);
        Plan::new(workload).unwrap()
    };
    let (whole, mut part) = (Arc::new(plan()), plan());
    part.keep_subscribers(|node| node % 2 == 0);
    let all: Vec<_> = Schedule::new(whole.clone(), Lane::ALL).take(20_000).collect();
    assert!(Schedule::new(Arc::new(part), Lane::ALL).take(all.len()).eq(all.iter().copied()));
    let reads = all.iter().filter(|it| it.kind == OpKind::Read && whole.is_honest(it.node));
    let follows = |it: &&Op| whole.subscribers(it.topic).contains(&it.node);
    assert!((88..=92).contains(&(100 * reads.clone().filter(follows).count() / reads.count())));
}
