//! Seeded races of resets, and of removals, in which the removed node goes on writing.

use super::*;
use crate::trust::TRUST;

const NODES: usize = 4;

/// Three replicas reset one user and add her devices, each with what it has heard so far.
#[test]
fn a_reset_ends_all_devices_that_stem_from_an_earlier_token_seen_or_not() {
    let (user, mut unseen) = (id(0), 0);
    for seed in 0..2000 {
        let (mut rng, mut logs) = (Rng::with_seed(seed), [(); 3].map(|()| Log::default()));
        let (mut records, mut tokens, mut dead) = (Vec::new(), vec![(user, None)], BTreeSet::new());
        for new in (1..40).map(id) {
            let log = &mut logs[rng.usize(..3)];
            records.iter().filter(|_| rng.u8(..4) == 0).for_each(|it: &Vec<u8>| _ = log.insert(it));
            let (token, series) = tokens[rng.usize(..tokens.len())];
            let is_link = series == Some(token) && log.user_of_reset(token).is_some();
            let is_own = token == user && !log.was_reset(user);
            let record = if rng.u8(..6) == 0 {
                dead.insert(None);
                dead.extend(
                    tokens.iter().filter_map(|it| log.user_of_reset(it.0).and(Some(Some(it.0)))),
                );
                tokens.push((new, Some(new)));
                log.reset(user, new)
            } else if !log.is_ended(token) && (is_link || is_own || log.device(token).is_some()) {
                unseen += usize::from(dead.contains(&series));
                tokens.push((new, series));
                let series = if is_link { series } else { log.series(token) };
                Record::Device { token: new, user, device: Device::unlimited("d"), series }
            } else {
                continue;
            };
            records.push(record.encode());
            log.insert(&record.encode());
        }
        for log in &mut logs {
            rng.shuffle(&mut records);
            records.iter().for_each(|it| _ = log.insert(it));
            for (token, series) in &tokens[1..] {
                assert_eq!(log.is_ended(*token), dead.contains(series), "seed {seed}");
            }
        }
        assert!(logs.iter().all(|it| it.view == logs[0].view), "seed {seed}");
    }
    assert!(unseen > 1000, "only {unseen} devices have raced a reset");
}

#[derive(Clone)]
struct Backup(Vec<Key>, Disk);

struct Member {
    number: usize,
    node: Node,
    /// The id of the key that its cursors are of.
    key: Id,
    /// A revocation, and when it was first seen to be stored.
    revoking: Option<(Id, Option<Stamp>)>,
}

impl Member {
    fn start(number: usize, Backup(keys, disk): &Backup) -> Self {
        let mut node = Node::start(disk);
        node.replica = Replica::new(identity(number), keys.clone(), disk.1);
        disk.0.iter().for_each(|(bytes, is_owed)| _ = node.replica.insert(bytes, *is_owed));
        Self { number, node, key: keys[0].id(), revoking: None }
    }

    fn backup(&self) -> Backup {
        Backup(self.node.replica.keys.clone(), self.node.disk())
    }
}

#[derive(Default)]
struct Set {
    now: Stamp,
    topics: [Vec<(Stamp, usize, Vec<u8>)>; TOPICS],
    /// The revocations that were acknowledged, and when.
    revoked: Vec<(Stamp, Id)>,
    /// When each removal was.
    removed: [Option<Stamp>; NODES],
    /// Users that a node has made up over a minute after its removal.
    forged: Vec<Id>,
    /// Whole reads under a later key.
    renewed: usize,
}

impl Set {
    fn publish(&mut self, Member { number, node, .. }: &mut Member, rng: &mut Rng) {
        if node.publish.is_none() && node.replica.has_letter() {
            let mut topics = vec![0, 1, 2];
            rng.shuffle(&mut topics);
            node.publish = Some((node.replica.letter(), self.now, topics, 0));
        }
        let Some((letter, began, mut topics, mut acks)) = node.publish.take() else { return };
        let Some(topic) = topics.pop() else { return };
        if rng.u8(..8) > 0 {
            self.topics[topic].push((began, *number, letter.payload.clone()));
            acks += usize::from(rng.u8(..8) > 0);
        }
        match acks {
            2 => node.replica.on_stored(&letter),
            _ => node.publish = Some((letter, began, topics, acks)),
        }
    }

    fn read(&mut self, Member { number, node, key, .. }: &mut Member, rng: &mut Rng, seed: u64) {
        let Node { replica, cursors, .. } = node;
        let (read, began, mut topics) = node.read.take().unwrap_or_else(|| {
            let first = rng.usize(..3);
            (replica.begin_read(self.now), self.now, vec![first, (first + rng.usize(1..3)) % 3])
        });
        if std::mem::replace(key, replica.keys[0].id()) != *key {
            *cursors = [0; TOPICS];
        }
        if let Some(topic) = topics.pop() {
            for (sent_at, from, payload) in &self.topics[topic][cursors[topic]..] {
                replica.on_message(payload, *sent_at, Some(node_id(*from)));
            }
            cursors[topic] = self.topics[topic].len();
            node.read = Some((read, began, topics));
            return;
        }
        if self.now - node.read_at > TRUST {
            replica.lapse();
        }
        let is_whole = replica.end_read(read, self.now, RETENTION) && replica.is_whole();
        if is_whole {
            node.read_at = began;
            assert!(
                self.forged.iter().all(|it| replica.log.person(*it).is_none()),
                "seed {seed}: forged"
            );
            self.renewed += usize::from(replica.keys[0].made == Stamp(0));
            assert!(
                self.removed[*number].is_none_or(|at| at >= began),
                "seed {seed}: it serves on"
            );
            let lacks = |(at, id): &(Stamp, Id)| *at < began && !replica.log.is_ended(*id);
            assert!(!self.revoked.iter().any(lacks), "seed {seed}: a whole copy lacks an end");
        }
    }

    /// The steps that `Users` takes: end, see it stored, read.
    fn revoke(&mut self, Member { node, revoking, .. }: &mut Member, rng: &mut Rng) {
        *revoking = match *revoking {
            None => {
                Some((id(rng.u64(100..)), None)).inspect(|it| node.replica.add(&Record::End(it.0)))
            }
            Some((id, None)) => Some((id, node.replica.owed().is_empty().then_some(self.now))),
            Some((id, Some(at))) if node.read_at > at => {
                self.revoked.push((self.now, id));
                None
            }
            waiting => waiting,
        }
    }
}

fn node_id(number: usize) -> NodeId {
    static IDS: std::sync::LazyLock<[NodeId; NODES]> =
        std::sync::LazyLock::new(|| std::array::from_fn(|it| identity(it).id()));
    IDS[number]
}

/// The first two remove the others, in every third race both at once. Returns what it has covered.
fn race_removals(seed: u64) -> [usize; 4] {
    let (mut rng, mut set) = (Rng::with_seed(seed), Set { now: START, ..Set::default() });
    let listing = |number| {
        let sibling = Sibling { since: START, node: node_id(number), url: String::new() };
        (Record::Sibling { id: id(number as u64), sibling }.encode(), false)
    };
    let first = Backup(vec![key(1)], Disk((0..NODES).map(listing).collect(), replica(1).standing));
    let mut backups = [(); NODES].map(|()| vec![first.clone()]);
    let mut members = Vec::from_iter((0..NODES).map(|it| Member::start(it, &first)));
    let (removers, mut removing) = (if seed.is_multiple_of(3) { 2 } else { 1 }, [None; 2]);
    for _ in 0..3000 {
        set.now = set.now + Duration::from_millis(rng.u64(1..200));
        let number = rng.usize(..NODES);
        let (member, backups) = (&mut members[number], &mut backups[number]);
        let is_trusted = member.node.replica.is_whole() && set.now - member.node.read_at < TRUST;
        match rng.u16(..400) {
            0..20 if !member.node.is_up => {
                let own = member.backup();
                *member = Member::start(
                    number,
                    if rng.bool() { &own } else { &backups[rng.usize(..backups.len())] },
                );
            }
            _ if !member.node.is_up => {}
            0..3 => member.node.is_up = false,
            3..6 => backups.push(member.backup()),
            6..180 => set.publish(member, &mut rng),
            180..350 => set.read(member, &mut rng, seed),
            350..360 if set.removed[number].is_some_and(|at| set.now - at > TRUST) => {
                let user = rng.u64(100..);
                let content = Content {
                    records: vec![person(user, "eve").encode()],
                    renewal: Some(set.now),
                    handover: None,
                };
                let payload = member.node.replica.keys[0].seal(&content);
                set.topics.iter_mut().for_each(|it| it.push((START, number, payload.clone())));
                set.forged.push(id(user));
            }
            _ if !is_trusted => {}
            360..390 => set.revoke(member, &mut rng),
            390..394 if number < removers && removing[number].is_none() => {
                let (replica, out) = (&mut member.node.replica, rng.usize(2..NODES));
                let mut heirs = BTreeSet::from_iter(replica.log.siblings().map(|it| it.1.node));
                if heirs.remove(&node_id(out)) {
                    replica.hand_over(&heirs);
                    removing[number] = Some((out, set.now));
                }
            }
            _ if let Some((out, at)) = removing.get(number).copied().flatten()
                && member.node.read_at > at =>
            {
                if !member.node.replica.log.has_sibling(node_id(out)) {
                    set.removed[out].get_or_insert(set.now);
                }
                removing[number] = None;
            }
            _ => {}
        }
    }
    [set.revoked.len(), set.removed.iter().flatten().count(), set.forged.len(), set.renewed]
}

#[test]
fn a_removal_loses_no_acknowledged_end_and_the_removed_node_neither_serves_nor_writes() {
    let seeds = std::env::var("SEEDS").map_or(150, |it| it.parse().unwrap());
    let add = |sum: [usize; 4], more: [usize; 4]| std::array::from_fn(|at| sum[at] + more[at]);
    let totals = (0..seeds).map(race_removals).fold([0; 4], add);
    println!("revoked, removed, forged, whole under a later key: {totals:?}");
    assert!(totals.iter().all(|it| *it > seeds as usize / 2), "the races miss a case: {totals:?}");
}
