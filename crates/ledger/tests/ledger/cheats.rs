//! Promise 4, and what each kind of cheat can get.

use base::{Instant, Lineage, NetworkId, Refusal, Signature, Stakes};
use ledger::{Action, Admission, Checkpoint, Config, Evidence, Ledger, Note, OpenError, Price};
use ledger::{Offer, Standing, Tally, Violation, signed_bytes};

use crate::net::{Disk, NETWORK, Net, PUBLISH, identity, ms};

fn tally(own: Tally) -> Note {
    Note::Tally(Offer { totals: [Tally::default(), own], ..Offer::default() })
}

#[test]
fn a_freeloader_is_throttled_then_cut_off_and_recovers_by_serving() {
    let mut net = Net::pair(1);
    net.nodes[1].serves = false;
    let mut refusals = net.load(&[(1, 0)], 9, ms(40_000));
    refusals.dedup();
    assert_eq!(refusals, [Refusal::Throttled, Refusal::OverQuota]);
    let (report, taken) = (net.report(0, 1), net.served[1]);
    println!("a freeloader at 126 units/s took {taken}");
    assert_eq!((report.standing, report.live.forgiven), (Standing::CutOff, 0));
    assert!(taken <= report.hard_limit && report.hard_limit < 3_000, "{report:?}");
    assert!(report.remedy.contains("must serve"), "{report:?}");

    for node in [0, 1] {
        net.restart(node, None);
        assert!(net.load(&[(1, 0)], 9, ms(10_000)).iter().all(|it| *it == Refusal::OverQuota));
        assert_eq!(net.served[1], taken);
        assert_eq!(net.report(0, 1).balance, taken as i64, "refused work is not charged");
    }

    net.nodes[1].serves = true;
    net.load(&[(1, 0)], 9, ms(10_000));
    assert_eq!(net.load(&[(1, 0)], 9, ms(20_000)), []);
    assert_eq!(net.report(0, 1).standing, Standing::Contributor);
}

#[test]
fn a_fast_freeloader_gets_no_more_than_the_opening_limit() {
    let mut net = Net::pair(2);
    net.nodes[1].serves = false;
    net.load(&[(1, 0)], 5_000, ms(40_000));
    assert!(net.served[1] <= Config::default().opening_limit);
    assert_eq!(net.report(0, 1).standing, Standing::CutOff);
}

#[test]
fn serving_once_and_taking_in_bursts_does_not_escape_the_check() {
    let mut net = Net::pair(3);
    net.request(0, 1, PUBLISH).unwrap();
    net.nodes[1].serves = false;
    for _ in 0..12 {
        net.load(&[(1, 0)], 1_000, ms(400));
        net.run(ms(10_000));
    }
    assert!(!net.report(0, 1).trusted);
}

#[test]
fn a_non_signer_gets_one_window_however_it_hangs_up() {
    for seed in 0..24 {
        let mut net = Net::pair(seed);
        let (cheat, victim) = (seed as usize % 2, 1 - seed as usize % 2);
        let rate = [20, 2_000][seed as usize / 2 % 2];
        net.nodes[cheat].signs = false;
        while net.now < Instant(0) + ms(50_000) {
            let span = ms(net.rng.u64(1..200 << (seed / 4)));
            net.load(&[(cheat, victim)], rate, span);
            net.request(victim, cheat, PUBLISH).ok();
            if net.rng.bool() {
                net.restart(cheat, Some(Default::default()));
            } else {
                net.disconnect(0, 1);
                net.connect(0, 1);
            }
        }
        let (report, taken) = (net.report(victim, cheat), net.served[cheat]);
        assert!(taken <= if rate == 20 { 8_000 } else { 64_000 }, "seed {seed}: {taken}");
        assert_eq!(report.unsigned, taken);
    }
}

#[test]
fn our_restart_gives_a_non_signer_no_second_window() {
    let mut net = Net::pair(4);
    net.nodes[1].signs = false;
    net.load(&[(1, 0)], 20, ms(90_000));
    let taken = net.served[1];
    assert!(taken < 1_000, "{taken}");
    assert_eq!(net.report(0, 1).standing, Standing::CutOff);
    net.restart(0, None);
    net.load(&[(1, 0)], 20, ms(40_000));
    assert_eq!(net.served[1], taken);
}

#[test]
fn serving_does_not_widen_the_window_of_a_peer_that_has_stopped_signing() {
    let mut net = Net::pair(10);
    net.load(&[(0, 1), (1, 0)], 20, ms(5_000));
    net.nodes[1].signs = false;
    let mut taken_after = |seconds: u64| {
        for _ in 0..20 * seconds {
            net.request(1, 0, PUBLISH).ok();
            let (now, account) = (net.now, net.account(0, 1));
            net.nodes[0].ledger.owe(now, account, PUBLISH);
            net.run(ms(50));
        }
        net.served[1]
    };
    assert_eq!(taken_after(120), taken_after(120));
}

#[test]
fn a_tourist_that_will_not_sign_or_will_not_serve_gets_a_few_requests() {
    for (signs, serves) in [(false, true), (true, false)] {
        let mut net = Net::new(9, 2, Config::default());
        net.run(ms(60_000));
        (net.nodes[1].signs, net.nodes[1].serves) = (signs, serves);
        for _ in 0..10 {
            net.connect(0, 1);
            net.load(&[(1, 0)], 2_000, ms(3_000));
            net.disconnect(0, 1);
        }
        assert!((1..200).contains(&net.served[1]), "{}", net.served[1]);
    }
}

#[test]
fn a_non_signer_that_calls_only_now_and_then_is_cut_off() {
    let mut net = Net::new(11, 2, Config::default());
    net.run(ms(60_000));
    net.nodes[1].signs = false;
    let mut refusals = Vec::new();
    for _ in 0..5 {
        net.connect(0, 1);
        refusals = net.load(&[(1, 0)], 100, ms(2_000));
        net.disconnect(0, 1);
        net.run(ms(20_000));
    }
    assert!(net.report(0, 1).blamed && !refusals.contains(&Refusal::Unsettled));
    net.connect(0, 1);
    assert_eq!(net.load(&[(1, 0)], 100, ms(30_000)).last(), Some(&Refusal::OverQuota));
}

#[test]
fn a_forgery_or_a_failed_audit_ends_trust_at_once() {
    for evidence in [Evidence::Forged, Evidence::AuditFailed] {
        let mut net = Net::pair(5);
        let account = net.account(0, 1);
        net.nodes[0].ledger.observe(net.now, account, evidence);
        assert_eq!(net.nodes[0].ledger.poll(), Some(Action::Changed { account }));
        let report = net.report(0, 1);
        assert_eq!((report.standing, report.soft_limit), (Standing::Indebted, 32));
    }
}

/// The indices of the lower and the higher id of a pair.
fn by_id(net: &Net) -> (usize, usize) {
    if net.nodes[0].id < net.nodes[1].id { (0, 1) } else { (1, 0) }
}

#[test]
fn false_totals_and_replayed_notes_are_refused() {
    let mut net = Net::pair(6);
    let (lower, higher) = by_id(&net);
    net.load(&[(0, 1), (1, 0)], 100, ms(2_000));
    net.run(ms(200_000));
    let before = net.report(higher, lower).checkpoint;
    let (ids, now) = ([lower, higher].map(|node| net.nodes[node].id), net.now);
    let Checkpoint { totals, signatures } =
        net.nodes[lower].ledger.last_checkpoint(&ids[1]).unwrap();
    let sign = |totals| identity(lower).sign(&signed_bytes(NETWORK, ids[0], ids[1], &totals));
    let propose = |totals| Note::Propose { totals, signature: sign(totals), offer: None };
    let with_forgiven = |tally: Tally, forgiven| Tally { forgiven, ..tally };

    let (account, ledger) = (net.account(higher, lower), &mut net.nodes[higher].ledger);
    assert_eq!(ledger.on_note(now, account, tally(totals[0])), Err(Violation::OutOfTurn));
    for false_totals in [
        [totals[0], Tally { owed: totals[1].owed + PUBLISH, ..totals[1] }],
        [totals[0], with_forgiven(totals[1], 1 << 20)],
        [Tally::default(), totals[1]],
        [totals[0], Tally::default()],
        [with_forgiven(totals[0], u64::MAX), totals[1]],
    ] {
        assert_eq!(ledger.on_note(now, account, propose(false_totals)), Err(Violation::BadTotals));
    }
    let forged = Note::Propose { totals, signature: signatures[1], offer: None };
    assert_eq!(ledger.on_note(now, account, forged), Err(Violation::BadSignature));
    // A replay changes nothing, and gets one signature at a time.
    ledger.on_note(now, account, propose(totals)).unwrap();
    assert_eq!(ledger.on_note(now, account, propose(totals)), Err(Violation::OutOfTurn));
    ledger.saved(1);
    assert_eq!(net.report(higher, lower).checkpoint, before);

    let (account, ledger) = (net.account(lower, higher), &mut net.nodes[lower].ledger);
    let replayed = Note::Accept { signature: signatures[1] };
    assert_eq!(ledger.on_note(now, account, replayed), Err(Violation::OutOfTurn));
    let huge = tally(with_forgiven(totals[1], u64::MAX));
    assert_eq!(ledger.on_note(now, account, huge), Err(Violation::BadTotals));
    ledger.on_note(now, account, tally(with_forgiven(totals[1], 1 << 20))).unwrap();
    ledger.on_note(now, account, tally(Tally::default())).unwrap();
    ledger.saved(1);
    let proposed = std::iter::from_fn(|| ledger.poll()).find_map(|action| match action {
        Action::Send { note: Note::Propose { totals, .. }, .. } => Some(totals[1]),
        _ => None,
    });
    assert_eq!(proposed, Some(with_forgiven(totals[1], 1 << 20)), "a tally cannot lower a total");
    assert_eq!(ledger.on_note(now, account, replayed), Err(Violation::BadSignature));
    assert_eq!(net.report(lower, higher).checkpoint, before);
}

#[test]
fn an_offer_binds_an_empty_disk_only_whole_and_unaltered() {
    let mut net = Net::pair(6);
    let (lower, higher) = by_id(&net);
    net.load(&[(0, 1), (1, 0)], 100, ms(2_000));
    net.run(ms(200_000));
    let (ids, now) = ([lower, higher].map(|node| net.nodes[node].id), net.now);
    let (account, ledger) = (net.account(higher, lower), &mut net.nodes[higher].ledger);
    ledger.on_note(now, account, Note::Ask).unwrap();
    let Some(Action::Send { note: Note::Tally(offer), .. }) = ledger.poll() else { panic!() };

    // The lower id then shows no checkpoint.
    net.nodes[lower].signs = false;
    net.restart(higher, Some(Disk::new()));
    let (account, ledger) = (net.account(higher, lower), &mut net.nodes[higher].ledger);
    let mut propose = |totals, offer| {
        let signature = identity(lower).sign(&signed_bytes(NETWORK, ids[0], ids[1], &totals));
        ledger.on_note(now, account, Note::Propose { totals, signature, offer: Some(offer) })
    };
    let [theirs, own] = offer.totals;
    for totals in [[Tally::default(), own], [theirs, Tally { owed: own.owed + PUBLISH, ..own }]] {
        assert_eq!(propose(totals, offer), Err(Violation::BadTotals));
        assert_eq!(propose(totals, Offer { totals, ..offer }), Err(Violation::BadTotals));
    }
    assert_eq!(propose(offer.totals, offer), Ok(()));
}

#[test]
fn a_checkpoint_opens_only_its_own_link_and_network() {
    let mut net = Net::pair(7);
    net.load(&[(0, 1)], 100, ms(2_000));
    let genuine = net.nodes[0].ledger.last_checkpoint(&net.nodes[1].id).unwrap();
    let mut raised = genuine;
    raised.totals[0].owed.send += 1;
    let open = |network, peer, shown| {
        Ledger::new(Config::default(), identity(0), network, Vec::new(), Instant(0))
            .open(Instant(0), identity(peer).id(), Admission::Stranger, Some(shown))
            .err()
    };
    assert_eq!(open(NETWORK, 1, genuine), None);
    assert_eq!(open(NETWORK, 0, genuine), Some(OpenError::Ourselves));
    assert_eq!(open(NETWORK, 1, raised), Some(OpenError::BadCheckpoint));
    assert_eq!(open(NETWORK, 2, genuine), Some(OpenError::BadCheckpoint));
    assert_eq!(open(NetworkId([8; 32]), 1, genuine), Some(OpenError::BadCheckpoint));
}

/// A peer with its own key sends any notes and prices at all. Nothing may panic, and no checkpoint
/// may show this node to owe anything.
#[test]
fn no_sequence_of_notes_makes_us_owe() {
    for seed in 0..60 {
        let mut net = Net::pair(seed);
        let (at, liar) = (seed as usize % 2, 1 - seed as usize % 2);
        let (own, peer, account) = (net.nodes[at].id, net.nodes[liar].id, net.account(at, liar));
        let (rng, ledger, mut now) = (&mut net.rng, &mut net.nodes[at].ledger, net.now);
        let mut totals = [Tally::default(); 2];
        for _ in 0..300 {
            now = now + ms(rng.u64(..400));
            let number = rng.u64(..) >> rng.u32(..64);
            let sign = |totals| identity(liar).sign(&signed_bytes(NETWORK, own, peer, &totals));
            let mut claimed = totals;
            let side = &mut claimed[rng.usize(..2)];
            *[&mut side.owed.store, &mut side.forgiven][rng.usize(..2)] = number;
            let note = match rng.u8(..5) {
                0 => Note::Ask,
                1 => tally(claimed[1]),
                2 => {
                    let offer = Some(Offer { totals: claimed, ..Offer::default() });
                    Note::Propose { totals: claimed, signature: sign(claimed), offer }
                }
                3 => Note::Accept { signature: sign(totals) },
                _ => Note::Accept { signature: Signature([0; 64]) },
            };
            ledger.on_note(now, account, note).ok();
            let price = Price { relay: number, send: number, store: number };
            if ledger.admit(now, account, price).is_ok() {
                ledger.earn(now, account, price);
            }
            ledger.tick(now);
            ledger.saved(9);
            totals = ledger.last_checkpoint(&peer).map_or(totals, |it| it.totals);
            while let Some(action) = ledger.poll() {
                match action {
                    Action::Send { note: Note::Propose { totals: ours, .. }, .. } => totals = ours,
                    Action::Send { note: Note::Tally(offer), .. } => totals[1] = offer.totals[1],
                    _ => {}
                }
            }
        }
        let report = ledger.reports().remove(0);
        assert!(report.balance >= 0 && report.checkpoint.is_some(), "seed {seed}: {report:?}");
    }
}

/// Node 0 serves a member for 100 s while strangers ask for 100 publishes a second, each taking
/// its turn. An honest stranger joins halfway. Returns the units that the flood was served.
fn flood(identities: usize) -> u64 {
    let mut net = Net::new(8, 3, Config::default());
    net.nodes[2].admission = Admission::Stranger;
    net.connect(0, 1);
    let mut taken = 0;
    for turn in 0..10_000 {
        net.request(1, 0, PUBLISH).unwrap();
        if turn == 5_000 {
            net.connect(0, 2);
        }
        if turn >= 5_000 && turn % 100 == 0 {
            net.request(2, 0, PUBLISH).ok();
        }
        net.run(ms(10));
        let (now, ledger) = (net.now, &mut net.nodes[0].ledger);
        let sybil = identity(3 + turn % identities).id();
        let account = ledger.open(now, sybil, Admission::Stranger, None).unwrap();
        if ledger.admit(now, account, PUBLISH).is_ok() {
            ledger.earn(now, account, PUBLISH);
            taken += PUBLISH.total();
        }
        ledger.close(now, account);
    }
    assert!(net.nodes[0].ledger.reports().len() <= 258 && net.nodes[0].disk.len() <= 2);
    assert!(
        net.nodes[0].ledger.proven(net.account(0, 2)) && net.served[2] > 400,
        "{:?}",
        net.served
    );
    assert!(taken * 100 < net.served[1]);
    taken
}

#[test]
fn ten_thousand_identities_get_what_ten_do_and_an_honest_stranger_is_served() {
    let (few, many) = (flood(10), flood(10_000));
    println!("10 identities took {few} units, and 10,000 took {many}");
    assert!(few > 0 && many * 10 <= few * 12);
}

#[test]
fn a_probe_that_is_left_undone_is_followed_up_before_the_peer_asks_again() {
    let (own, peer, start) = (identity(0), identity(1), Instant(0));
    let lineage = Lineage { operator: own.operator_id(), family: own.operator_id() };
    let mut ledger = Ledger::new(Config::default(), own, NETWORK, Vec::new(), start);
    ledger.set_stakes(Stakes::new([(lineage, 1, 1); 600]).into());
    let member = Admission::Member { operator: peer.operator_id() };
    let (id, price) = (ledger.open(start, peer.id(), member, None).unwrap(), Price::relay(100, 1));
    for now in (0..20).map(|half| start + ms(500 * half)) {
        if [start, start + ms(5_000)].contains(&now) {
            ledger.admit(now, id, price).unwrap();
            ledger.earn(now, id, price);
        }
        ledger.tick(now);
    }
    assert_eq!(ledger.counters().probes, 2);
}

#[test]
fn a_slow_link_excuses_a_member_for_a_quarter_of_its_opening_limit_and_a_stranger_not_at_all() {
    for (is_member, expected) in [(true, 16_000..18_000), (false, 0..2000)] {
        let mut net = Net::new(1, 2, Config::default());
        (net.nodes[1].serves, net.nodes[1].delayed) = (false, true);
        if !is_member {
            net.nodes[1].admission = ledger::Admission::Stranger;
        }
        net.connect(0, 1);
        for _ in 0..3000 {
            if net.report(0, 1).trusted {
                _ = net.request(1, 0, PUBLISH);
                net.run(ms(50));
            }
        }
        let report = net.report(0, 1);
        assert!(!report.trusted && expected.contains(&report.took), "{report:?}");
    }
}

#[test]
fn a_debt_that_was_signed_for_no_work_raises_no_limit() {
    for admission in [Net::pair(1).nodes[1].admission, Admission::Stranger] {
        let mut net = Net::new(1, 2, Config::default());
        net.nodes[1].admission = admission;
        net.connect(0, 1);
        net.load(&[(1, 0), (0, 1)], 10, ms(5_000));
        let (now, account, most) = (net.now, net.account(1, 0), 1 << 59);
        net.nodes[1].ledger.owe(now, account, Price { relay: most, send: most, store: most });
        net.load(&[(1, 0), (0, 1)], 10, ms(70_000));
        let report = net.report(0, 1);
        assert!(report.balance > 1 << 60 && report.soft_limit < 40_000, "{report:?}");
        assert_eq!(report.standing, Standing::CutOff);
    }
}
