//! Promise 5: who is refused as a queue grows.

use base::Refusal;
use ledger::{Config, Evidence, Lane, Price};

use crate::net::{Net, ms};

#[test]
fn a_growing_delay_sheds_hot_topics_and_then_each_class_in_turn() {
    let mut net = Net::star(1, 3, Config::default());
    let [creditor, contributor, newcomer] = [1, 2, 3].map(|peer| net.account(0, peer));
    let (ledger, now) = (&mut net.nodes[0].ledger, net.now);
    ledger.owe(now, creditor, Price::send(1 << 20));
    ledger.observe(now, contributor, Evidence::Served);
    let askers = [Some(creditor), Some(contributor), None, Some(newcomer)];
    // The first that it would refuse is each member's token service.
    askers.iter().for_each(|&asker| _ = ledger.bears(now, asker, Lane::Hot, ms(1000)));
    let mut longest = |lane| {
        let borne =
            |asker| (0..1000).rfind(|&wait| ledger.bears(now, asker, lane, ms(wait)).is_ok());
        askers.map(borne).map(Option::unwrap)
    };
    assert_eq!(longest(Lane::Ordinary), [800, 400, 400, 50]);
    assert_eq!(longest(Lane::Hot), [100, 50, 50, 6]);
}

#[test]
fn a_node_that_sheds_everything_it_may_is_not_convicted() {
    let mut net = Net::star(1, 1, Config::default());
    let (asker, overloaded) = (net.account(0, 1), net.account(1, 0));
    let mut served = 0;
    net.nodes[0].serves = false;
    for _ in 0..6000 {
        let now = net.now;
        let answer = net.nodes[0].ledger.bears(now, Some(asker), Lane::Ordinary, ms(5000));
        served += u32::from(answer.is_ok());
        // It keeps taking, so every round counts.
        net.request(0, 1, Price::send(1)).unwrap();
        let judge = &mut net.nodes[1].ledger;
        judge.observe(now, overloaded, answer.map_or(Evidence::Refused, |()| Evidence::Served));
        assert!(judge.trusted(overloaded));
        net.run(ms(10));
    }
    assert_eq!(served, 80);
}

#[test]
fn a_peer_that_is_refused_for_its_standing_under_overload_shows_why() {
    let mut net = Net::star(1, 1, Config::default());
    let (forger, now) = (net.account(0, 1), net.now);
    let ledger = &mut net.nodes[0].ledger;
    ledger.observe(now, forger, Evidence::Forged);
    assert!(!ledger.tolerates(now, Some(forger), Lane::Ordinary, ms(90)));
    assert_eq!(ledger.bears(now, Some(forger), Lane::Ordinary, ms(90)), Err(Refusal::OverQuota));
    let report = net.report(0, 1);
    let cause = report.last_refusal.unwrap();
    assert_eq!(report.refused_total, 1, "only what it was told counts");
    assert!(cause.contains("queue of 90ms") && cause.contains("forged"), "{cause}");
}
