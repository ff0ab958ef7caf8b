//! When a copy may take itself for whole: under wrong clocks, and after its siblings have changed the secret.

use super::*;

const SECOND: Duration = Duration::from_secs(1);

/// One topic that loses nothing before its time.
#[derive(Default)]
struct Network(Vec<(Stamp, NodeId, Vec<u8>)>);

impl Network {
    /// Reads and publishes until there is nothing left to do. Returns what doubt is left.
    fn settle(
        &mut self,
        (number, replica): &mut (usize, Replica),
        now: impl Into<Time>,
    ) -> Option<Doubt> {
        let (now, node) = (now.into(), identity(*number).id());
        loop {
            let read = replica.begin_read(now);
            for (at, from, payload) in self.0.iter().filter(|it| now.wall - it.0 < RETENTION) {
                replica.on_message(payload, *at, Some(*from));
            }
            let is_told = replica.end_read(read, now, RETENTION);
            while replica.has_letter() {
                let letter = replica.letter();
                self.0.push((now.wall, node, letter.payload.clone()));
                replica.on_stored(&letter);
            }
            if is_told {
                return replica.doubt();
            }
        }
    }

    fn remind(&mut self, (number, replica): &(usize, Replica), now: Stamp) {
        let all = replica.reminders().into_iter().filter(|it| it.0.log == key(1).log);
        self.0.extend(all.map(|(_, payload)| (now, identity(*number).id(), payload)));
    }
}

/// Its files from `START`, which list these siblings.
fn member(number: usize, siblings: usize) -> (usize, Replica) {
    let mut replica = Replica::new(identity(number), vec![key(1)], Standing::at(START));
    for it in 0..siblings {
        let sibling = Sibling { since: START, node: identity(it).id(), url: String::new() };
        replica.insert(&Record::Sibling { id: id(it as u64), sibling }.encode(), false);
    }
    replica.insert(&person(10, "eve").encode(), false);
    (number, replica)
}

fn heirs(numbers: &[usize]) -> BTreeSet<NodeId> {
    numbers.iter().map(|it| identity(*it).id()).collect()
}

#[test]
fn no_clock_reading_stops_renewals_or_vouches_for_old_files() {
    let (mut network, mut node) = (Network::default(), member(0, 0));
    network.settle(&mut node, START);
    network.settle(&mut node, START + 10 * RETENTION);
    node.1.add(&Record::End(id(10)));
    let later = |quarters| START + RETENTION / 4 * quarters;
    (1..8).for_each(|it| assert_eq!(network.settle(&mut node, later(it)), None));
    let mut restored = member(0, 0);
    assert_eq!(network.settle(&mut restored, later(8)), None);
    assert!(restored.1.log.is_ended(id(10)));
    assert_eq!(network.settle(&mut member(0, 0), later(16)), Some(Doubt::Expired));
}

#[test]
fn within_one_boot_the_machine_tells_the_age_of_its_files_and_no_date_does() {
    let at = |wall, uptime| Time { wall, uptime: Some(uptime) };
    for then in [START - 5 * RETENTION, START, START + 5 * RETENTION] {
        for (age, doubt) in [(SECOND, None), (RETENTION, Some(Doubt::Expired))] {
            let mut node = member(0, 0);
            node.1.standing = Standing::at(at(then, SECOND));
            assert_eq!(Network::default().settle(&mut node, at(START, SECOND + age)), doubt);
        }
    }
}

#[test]
fn files_that_are_dated_by_slow_clocks_outlast_a_reboot() {
    let (mut network, mut node) = (Network::default(), member(0, 0));
    network.settle(&mut node, START);
    network.settle(&mut node, START - 5 * RETENTION);
    let mut rebooted = member(0, 0);
    rebooted.1.standing = node.1.standing;
    assert_eq!(network.settle(&mut rebooted, START + SECOND), None);
}

#[test]
fn a_read_is_dated_by_the_clocks_at_its_end() {
    for began in [START - 5 * RETENTION, START + 5 * RETENTION] {
        let (_, mut replica) = member(0, 0);
        let read = replica.begin_read(Time { wall: began, uptime: Some(SECOND) });
        replica.end_read(read, Time { wall: START + SECOND, uptime: Some(2 * SECOND) }, RETENTION);
        assert_eq!(replica.renewing(), Some(START));
    }
}

/// The first of three removes the last, revokes a user, and runs on for two retentions. Returns the time then.
fn remove_long_ago(network: &mut Network) -> ((usize, Replica), Stamp) {
    let mut first = member(0, 3);
    network.settle(&mut first, START);
    first.1.hand_over(&heirs(&[0, 1]));
    network.settle(&mut first, START);
    first.1.add(&Record::End(id(10)));
    let later = |quarters| START + RETENTION / 4 * quarters;
    (0..=8).for_each(|it| assert_eq!(network.settle(&mut first, later(it)), None));
    (first, later(8))
}

#[test]
fn a_removed_sibling_misleads_no_backup_however_old() {
    let mut network = Network::default();
    let (first, now) = remove_long_ago(&mut network);
    network.remind(&first, now);
    let records = vec![person(11, "mal").encode()];
    let forged = key(1).seal(&Content { records, renewal: Some(now), handover: None });
    network.0.push((now, identity(2).id(), forged));
    let mut restored = member(1, 3);
    assert_eq!(network.settle(&mut restored, now), None);
    assert!(restored.1.log.is_ended(id(10)) && restored.1.log.person(id(11)).is_none());
    assert_eq!(network.settle(&mut member(2, 3), now), Some(Doubt::Replaced));
}

#[test]
fn a_backup_from_before_a_forgotten_handover_cannot_be_confirmed_deaf() {
    let mut network = Network::default();
    let (first, now) = remove_long_ago(&mut network);
    for is_confirmed_unread in [false, true] {
        let mut restored = member(1, 3);
        is_confirmed_unread.then(|| restored.1.confirm(now));
        assert_eq!(network.settle(&mut restored, now), Some(Doubt::Parted));
    }
    // As after an upgrade, when neither the log nor the network has that handover.
    network.remind(&(0, Replica::new(identity(0), first.1.keys, Standing::at(now))), now);
    let mut deaf = member(1, 3);
    deaf.1.standing = Standing::at(now);
    assert_eq!(network.settle(&mut deaf, now), Some(Doubt::Replaced));
}

#[test]
fn a_sibling_that_has_lost_its_secret_keeps_no_others_users_out() {
    let (mut network, mut node) = (Network::default(), member(1, 2));
    network.0.push((START, identity(0).id(), key(2).seal(&Content::default())));
    assert_eq!(network.settle(&mut node, START), None);
    assert!(node.1.has_parted_sibling(RETENTION));
}

#[test]
fn of_two_whose_removals_cross_neither_goes_on_deaf() {
    for second_keeps in [[0, 1], [1, 2]] {
        let (mut network, mut nodes) = (Network::default(), [member(0, 3), member(1, 3)]);
        for (node, kept) in nodes.iter_mut().zip([[0, 1], second_keeps]) {
            network.settle(node, START);
            node.1.hand_over(&heirs(&kept));
        }
        let mut doubts = [0, 1, 0].map(|it| network.settle(&mut nodes[it], START));
        assert_eq!(doubts[0], None);
        doubts[0] = nodes[0].1.doubt();
        assert!(doubts[..2].iter().all(Option::is_some), "{doubts:?}");
        assert_eq!(
            nodes.iter().filter(|it| it.1.lacks_secret().is_some()).count(),
            1,
            "{doubts:?}"
        );
    }
}

#[test]
fn what_only_a_second_key_opens_is_published_again_under_the_first() {
    let (mut network, mut other) = (Network::default(), (0, replica(2)));
    other.1.add(&Record::End(id(10)));
    network.settle(&mut other, START);
    network.0.push((
        START,
        identity(0).id(),
        key(1).seal(&Content { renewal: Some(START), ..Content::default() }),
    ));
    let both = Replica::new(identity(0), vec![key(1), key(2)], Standing::at(START));
    network.settle(&mut (0, both), START);
    let mut sibling = member(1, 0);
    assert_eq!(network.settle(&mut sibling, START), None);
    assert!(sibling.1.log.is_ended(id(10)));
}
