use super::*;

const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_secs(24 * 3600);
const EPOCH: Stamp = Stamp(1_800_000_000_000_000);
const TICK: Duration = Duration::from_millis(500);
const SHORT: Duration = Duration::from_secs(100);

struct Store {
    setting: Duration,
    running: Option<Retention>,
    saved: Option<Vec<u8>>,
    /// How far its wall clock is ahead, and its monotonic one.
    skew: i64,
    jumped: Duration,
}

/// Fellows that all hear each other at once.
struct Group {
    stores: Vec<Store>,
    time: Duration,
}

impl Group {
    fn new(settings: &[Duration]) -> Self {
        let store = |&setting| Store {
            setting,
            running: None,
            saved: None,
            skew: 0,
            jumped: <_>::default(),
        };
        let mut group = Self { stores: settings.iter().map(store).collect(), time: Duration::ZERO };
        (0..settings.len()).for_each(|at| group.start(at));
        group.run(4 * SECOND);
        group
    }

    fn now(&self, at: usize) -> Now {
        let Store { skew, jumped, .. } = self.stores[at];
        let wall = Stamp((EPOCH + self.time).0.saturating_add_signed(skew));
        Now { instant: Instant(0) + self.time + jumped, wall }
    }

    fn start(&mut self, at: usize) {
        let (now, store) = (self.now(at), &mut self.stores[at]);
        store.running = Some(Retention::new(now, store.setting, Stamp(0), store.saved.as_deref()));
    }

    fn run(&mut self, span: Duration) {
        let (end, count, id) = (self.time + span, self.stores.len(), |at| NodeId([at as u8; 32]));
        while self.time < end {
            self.time += TICK;
            for at in 0..count {
                let now = self.now(at);
                let Some(mut own) = self.stores[at].running.take() else { continue };
                for peer in own.tick(now, (0..count).filter(|it| *it != at).map(id)) {
                    let other = usize::from(peer.0[0]);
                    if let Some(fellow) = &self.stores[other].running {
                        own.on_reckoning(
                            now.instant,
                            peer,
                            now.instant,
                            fellow.reckoning(self.now(other)),
                        );
                    }
                }
                let store = &mut self.stores[at];
                store.saved = own.take_save(now.instant).or(store.saved.take());
                store.running = Some(own);
            }
        }
    }

    fn of(&self, at: usize) -> &Retention {
        self.stores[at].running.as_ref().expect("it runs")
    }

    /// The date of a message that a sender with the same clock publishes at this store now.
    fn publish(&self, at: usize) -> Stamp {
        self.of(at).stamp(self.now(at), Stamp(0), self.now(at).wall)
    }

    /// How many of the running stores have let such a message expire.
    fn expired(&self, stored_at: Stamp) -> usize {
        let running = self.stores.iter().filter_map(|store| store.running.as_ref());
        running.filter(|it| stored_at < it.expiry().horizon()).count()
    }
}

fn micros(span: Duration) -> i64 {
    span.as_micros() as i64
}

#[test]
fn a_message_expires_on_time() {
    let mut group = Group::new(&[SHORT; 5]);
    let message = group.publish(0);
    group.run(SHORT - SECOND);
    assert_eq!(group.expired(message), 0);
    group.run(2 * SECOND);
    assert_eq!(group.expired(message), 5);
}

#[test]
fn all_keepers_must_agree_to_shorten_the_retention_and_most_to_lengthen_it() {
    let (usual, long) = (RETENTION, 90 * DAY);
    for (settings, agreed) in [
        (&[SHORT, usual, usual][..], usual),
        (&[SHORT, SHORT, SHORT, SHORT, usual], usual),
        (&[SHORT, SHORT, 2 * SHORT], 2 * SHORT),
        (&[SHORT, SHORT, long], usual),
        (&[usual, usual, long, long], usual),
        (&[SHORT, long, long], long),
    ] {
        let group = Group::new(settings);
        assert!((0..settings.len()).all(|at| group.of(at).expiry().retention == agreed));
    }
}

#[test]
fn a_dead_fellow_keeps_its_say_across_restarts() {
    for last in [SHORT, RETENTION] {
        let mut group = Group::new(&[SHORT, SHORT, last]);
        let message = group.publish(0);
        group.stores[2].running = None;
        (0..2).for_each(|at| group.start(at));
        group.run(2 * SHORT);
        assert_eq!(group.expired(message), if last == SHORT { 2 } else { 0 });
    }
}

#[test]
fn a_store_that_was_down_learns_from_its_fellows_what_has_expired() {
    let mut group = Group::new(&[SHORT; 3]);
    let message = group.publish(0);
    group.stores[0].running = None;
    group.run(2 * SHORT);
    group.start(0);
    group.run(SECOND);
    assert_eq!(group.expired(message), 3);
}

#[test]
fn an_outage_of_all_is_not_counted_against_old_messages_nor_added_to_new_ones() {
    let mut group = Group::new(&[SHORT; 3]);
    let old = group.publish(0);
    group.time += 40 * DAY;
    (0..3).for_each(|at| group.start(at));
    group.run(2 * SECOND);
    let new = group.publish(0);
    group.run(SHORT - 10 * SECOND);
    assert_eq!(group.expired(old), 0);
    group.run(20 * SECOND);
    assert_eq!((group.expired(old), group.expired(new)), (3, 3));
}

#[test]
fn one_clock_that_stays_wrong_neither_shortens_nor_lengthens() {
    for skew in [-1, 1] {
        let mut group = Group::new(&[SHORT; 3]);
        (group.stores[0].skew, group.stores[0].saved) = (skew * micros(40 * DAY), None);
        group.start(0);
        group.run(3 * SHORT);
        let message = group.publish(1);
        group.run(SHORT - SECOND);
        assert_eq!(group.expired(message), 0);
        group.run(2 * SECOND);
        assert_eq!(group.expired(message), 3);
    }
}

#[test]
fn no_message_expires_early_whatever_the_clocks_do_for_less_than_a_retention() {
    for seed in (0..150).chain([1473, 11129]) {
        let mut rng = fastrand::Rng::with_seed(seed);
        let count = rng.usize(3..=7);
        let mut group = Group::new(&vec![SHORT; count]);
        let mut messages = Vec::new();
        for step in 0..120 {
            let (at, weeks) = (rng.usize(..count), rng.i64(-8..=8) * micros(7 * DAY));
            match rng.usize(..8) {
                _ if step % 30 >= 20 => group.stores.iter_mut().for_each(|it| it.skew = 0),
                0 => group.stores[at].skew = weeks,
                1 => group.stores.iter_mut().for_each(|it| it.skew = weeks),
                2 => group.stores[at].running = None,
                3 | 4 => group.start(at),
                5 => group.stores[at].jumped += 40 * DAY,
                _ => {}
            }
            group.run(3 * SECOND);
            if group.stores[at].running.as_ref().is_some_and(|it| it.group.is_some()) {
                messages.push((group.time, at, group.publish(at)));
            }
            // A jump of the monotonic clock counts for one step.
            for &(_, at, stamp) in
                messages.iter().filter(|it| group.time - it.0 < SHORT - 4 * MAX_STEP)
            {
                let horizon = group.stores[at].running.as_ref().map(|it| it.expiry().horizon());
                assert!(horizon <= Some(stamp), "seed {seed}, step {step}");
            }
        }
    }
}

#[test]
fn one_liar_neither_ends_messages_early_nor_has_them_kept_for_ever() {
    for (time, setting) in [(Stamp::MAX, SHORT), (Stamp::MAX, Duration::ZERO), (Stamp(1), SHORT)] {
        // The third fellow is dead, so the liar's word is half of all that is heard.
        let mut group = Group::new(&[SHORT; 3]);
        group.start(0);
        let (mut now, own) = (group.now(0), group.stores[0].running.as_mut().unwrap());
        let (liar, before) = (NodeId([1; 32]), now.wall);
        for _ in 0..20 {
            now = Now { instant: now.instant + TICK, wall: now.wall + TICK };
            own.tick(now, [liar, NodeId([2; 32])].into_iter());
            let lie = Reckoning {
                logged: None,
                setting,
                count: Some(time),
                wall: time,
                dawn: time,
                gone: time,
                is_new: false,
                readings: Vec::new(),
            };
            own.on_reckoning(now.instant, liar, now.instant, lie);
        }
        assert!(own.expiry().horizon() < before);
        assert!((now.wall..=now.wall + SHORT).contains(&own.stamp(now, Stamp(0), now.wall)));
    }
}

#[test]
fn an_emptied_store_whose_clock_is_years_behind_dates_no_copy_by_it() {
    let (sent_at, year) = (Stamp(1 << 51), Duration::from_secs(365 * 86_400));
    let now = Now { instant: Instant(0), wall: sent_at - year };
    let retention = Retention::new(now, RETENTION, Stamp(0), None);
    assert_eq!(retention.stamp_copy(now, sent_at, sent_at, sent_at), sent_at);
    let forged = sent_at + year;
    assert_eq!(retention.stamp_copy(now, sent_at, forged, forged), sent_at + MAX_AHEAD);
}

/// The network began two days behind, so its counts and its arrival clock still are.
#[test]
fn a_store_that_restarts_with_a_slow_clock_dates_no_copy_early() {
    for size in [3, 5] {
        let mut group = Group::new(&vec![RETENTION; size]);
        group.stores.iter_mut().for_each(|store| store.skew = micros(2 * DAY));
        group.run(2 * MAX_PERIOD);
        let date = group.publish(1);
        group.stores[0].skew = 0;
        group.start(0);
        let dated = |group: &Group| {
            let (own, now) = (group.of(0), group.now(0));
            own.can_date(now, now.wall, date).then(|| own.stamp_copy(now, now.wall, date, date))
        };
        assert_eq!(dated(&group), None);
        group.run(SECOND);
        assert_eq!(dated(&group), Some(date));
    }
}

#[test]
fn a_count_that_was_too_high_is_saved_again_once_it_is_put_right() {
    let mut group = Group::new(&[RETENTION; 3]);
    let wild = Some(EPOCH + 400 * DAY);
    group.stores[0].saved = Some(codec::encode(&Saved { count: wild, ..Saved::default() }));
    group.stores[2].running = None;
    group.start(0);
    group.run(4 * SECOND);
    let saved = |group: &Group| {
        codec::decode_prefix::<Saved>(group.stores[0].saved.as_ref().unwrap()).map(|it| it.0)
    };
    assert!(saved(&group).unwrap().count >= wild);
    group.start(2);
    group.run(4 * SECOND);
    assert!(saved(&group).unwrap().count < Some(EPOCH + DAY));
}

#[test]
fn a_store_whose_clock_stood_still_while_it_was_down_shortens_no_message_as_it_catches_up() {
    let mut group = Group::new(&[SHORT; 5]);
    group.stores[0].running = None;
    group.run(2 * SHORT);
    group.stores[0].skew = -micros(2 * SHORT);
    group.start(0);
    let message = group.publish(0);
    group.stores[0].skew = 0;
    group.run(SHORT - SECOND);
    assert!(group.of(0).expiry().horizon() <= message);
}

#[test]
fn clocks_that_jump_ahead_hide_no_expiry_from_a_reader() {
    let mut group = Group::new(&[SHORT; 3]);
    group.stores.iter_mut().for_each(|store| store.skew = micros(400 * DAY));
    group.run(SHORT / 4);
    assert_eq!(group.of(0).reach(EPOCH).arrived, EPOCH - SHORT);
}

#[test]
fn a_store_that_starts_with_a_wild_clock_does_not_say_that_everything_may_have_expired() {
    let mut group = Group::new(&[SHORT; 3]);
    let message = group.publish(0);
    group.stores[0].skew = micros(400 * DAY);
    group.start(0);
    assert!(group.of(0).reach(EPOCH).sent < message);
}

#[test]
fn a_newcomer_whose_clock_is_far_behind_dates_by_its_fellows() {
    let mut group = Group::new(&[SHORT; 5]);
    group.stores.iter_mut().for_each(|store| store.skew = -micros(40 * DAY));
    group.stores[0].saved = None;
    group.start(0);
    let copy = group.of(0).stamp_copy(group.now(0), EPOCH, group.now(0).wall, EPOCH);
    group.run(4 * SECOND);
    assert!(copy >= EPOCH && group.publish(0) >= EPOCH);
}

#[test]
fn clocks_that_began_minutes_apart_shorten_no_message() {
    let mut group = Group::new(&[SHORT; 5]);
    for (at, store) in group.stores.iter_mut().enumerate() {
        (store.skew, store.saved) = (-micros(5 * SHORT) * i64::from(at == 0), None);
    }
    (0..5).for_each(|at| group.start(at));
    group.run(4 * SECOND);
    let message = group.publish(0);
    group.stores[0].skew = 0;
    group.run(SHORT - SECOND);
    assert!(group.of(0).expiry().horizon() <= message);
}

#[test]
fn a_store_that_starts_with_its_clock_far_behind_is_lost_until_it_hears_its_fellows() {
    for (behind, lost) in [(SECOND, false), (40 * DAY, true)] {
        let mut group = Group::new(&[SHORT; 3]);
        group.stores[0].skew = -micros(behind);
        group.start(0);
        assert_eq!(group.of(0).is_lost(group.now(0), Stamp(0)), lost);
        group.run(2 * SECOND);
        assert!(!group.of(0).is_lost(group.now(0), Stamp(0)));
    }
}

#[test]
fn a_fellow_that_has_yet_to_be_heard_hides_no_expiry_from_a_reader() {
    let mut group = Group::new(&[SHORT; 4]);
    let (now, own) = (group.now(0), group.stores[0].running.as_mut().unwrap());
    own.tick(now, (1..5).map(|at| NodeId([at; 32])));
    assert_eq!(own.expiry().retention, RETENTION);
    // Messages are kept for this much more than their time.
    assert_eq!(own.reach(EPOCH).arrived, Stamp(EPOCH.0 + 1) - SHORT - SHORT / MARGIN);
}

#[test]
fn a_setting_that_is_overruled_is_no_news_of_expiry_after_a_restart_or_an_upgrade() {
    for is_upgrade in [false, true] {
        let mut group = Group::new(&[SHORT, RETENTION, RETENTION]);
        group.run(2 * MAX_PERIOD);
        let saved = group.stores[0].saved.as_mut().unwrap();
        if is_upgrade {
            saved.truncate(saved.len() - codec::decode_prefix::<Saved>(saved).unwrap().1.len());
        }
        group.start(0);
        assert!(group.of(0).reach(EPOCH).arrived <= EPOCH - RETENTION + MAX_PERIOD);
        assert!(group.of(0).reach(EPOCH).arrived >= EPOCH - RETENTION);
    }
}

#[test]
fn a_longer_retention_does_not_hide_what_has_expired_already() {
    let mut group = Group::new(&[SHORT; 3]);
    let message = group.publish(0);
    group.run(SHORT + 2 * SECOND);
    for at in 0..3 {
        group.stores[at].setting = RETENTION;
        group.start(at);
    }
    group.run(4 * SECOND);
    assert!(group.expired(message) == 0 && group.of(0).reach(EPOCH).sent > message);
}

#[test]
fn a_copy_is_dated_no_earlier_than_its_age_allows() {
    let group = Group::new(&[RETENTION; 3]);
    let sent_at = group.now(0).wall - DAY;
    assert!((sent_at - 2 * MAX_AHEAD..=sent_at).contains(&group.of(0).earliest(DAY)));
}

#[test]
fn a_count_that_began_too_high_leaves_no_claim_that_new_messages_are_gone() {
    let mut group = Group::new(&[RETENTION; 3]);
    group.stores[2].skew = micros(40 * DAY);
    group.stores.iter_mut().for_each(|store| store.saved = None);
    (0..3).for_each(|at| group.start(at));
    group.run(4 * SECOND);
    group.stores[2].skew = 0;
    for _ in 0..2 {
        group.run(2 * MAX_PERIOD);
        let reach = group.of(2).reach(EPOCH);
        assert!(reach.sent < EPOCH - 29 * DAY && reach.arrived < EPOCH - 29 * DAY, "{reach:?}");
        group.start(2);
    }
}

#[test]
fn a_store_with_a_new_disk_or_an_earlier_releases_knows_that_messages_may_have_expired() {
    for is_upgrade in [false, true] {
        let mut group = Group::new(&[SHORT; 3]);
        assert_eq!(group.of(0).reach(EPOCH).sent, Stamp(0));
        group.run(2 * SHORT);
        let saved = group.stores[0].saved.take().filter(|_| is_upgrade);
        let old = |saved: Vec<u8>| codec::encode(&codec::decode_prefix::<Saved>(&saved).unwrap().0);
        group.stores[0].saved = saved.map(old);
        group.start(0);
        group.run(4 * SECOND);
        assert!(group.of(0).reach(EPOCH).sent > EPOCH);
    }
}

#[test]
fn a_new_disk_knows_what_has_expired_though_a_fellow_never_tells_its_setting() {
    for (setting, has_expired) in [(SHORT, true), (RETENTION, false)] {
        let mut group = Group::new(&[SHORT, SHORT, SHORT, SHORT, setting]);
        let message = group.publish(0);
        (group.stores[4].running, group.stores[0].saved) = (None, None);
        group.start(0);
        group.run(2 * SHORT);
        let reach = group.of(0).reach(group.now(0).wall);
        assert_eq!([reach.sent > message, reach.arrived > message], [has_expired; 2]);
    }
}

#[test]
fn a_fellow_that_has_yet_to_be_heard_ends_no_long_retention() {
    let long = 90 * DAY;
    let mut group = Group::new(&[RETENTION, long, long]);
    let (now, own) = (group.now(0), group.stores[0].running.as_mut().unwrap());
    own.tick(now, (1..4).map(|at| NodeId([at; 32])));
    assert_eq!(own.expiry().retention, long);

    let mut group = Group::new(&[RETENTION, RETENTION, long, long, long]);
    (group.stores[4].running, group.stores[0].saved) = (None, None);
    group.start(0);
    group.run(4 * SECOND);
    assert_eq!(group.of(0).expiry().retention, long);
}

#[test]
fn fellows_in_passing_end_no_long_retention_but_lasting_ones_do() {
    let long = 90 * DAY;
    let mut group = Group::new(&[RETENTION, long, long]);
    group.stores.extend(Group::new(&[RETENTION; 3]).stores);
    group.run(long / MARGIN - 2 * SECOND);
    assert_eq!(group.of(0).expiry().retention, long);
    group.run(4 * SECOND);
    assert_eq!(group.of(0).expiry().retention, RETENTION);
}

/// They have new disks, or have lost only their state, and last stored a message by those clocks.
#[test]
fn stores_that_lose_their_counts_among_wrong_clocks_do_not_outvote_those_that_have_theirs() {
    for (size, has_log) in [(3, false), (3, true), (5, false), (5, true)] {
        let mut group = Group::new(&vec![RETENTION; size]);
        let message = group.publish(0);
        group.stores.iter_mut().for_each(|it| (it.running, it.skew) = (None, micros(40 * DAY)));
        for _restart in 0..2 {
            for at in 0..=size / 2 {
                let (now, store) = (group.now(at), &mut group.stores[at]);
                let saved = store.saved.take().filter(|_| store.running.is_some());
                let last_stored = if has_log { now.wall } else { Stamp(0) };
                store.running = Some(Retention::new(now, RETENTION, last_stored, saved.as_deref()));
            }
            group.run(4 * SECOND);
        }
        (size / 2 + 1..size).for_each(|at| group.start(at));
        for _ in 0..40 {
            group.run(TICK);
            assert_eq!(group.expired(message), 0, "{size} {has_log}");
        }
        assert!((0..size).all(|at| group.of(at).expiry().now > EPOCH - DAY));
    }
}

/// The counts are behind after an outage. One store last heard its fellows while their clocks were
/// wrong, so only it does not know that they are about to make that up.
#[test]
fn a_message_from_a_slow_clock_is_not_dated_before_its_keepers_own_clock() {
    let mut group = Group::new(&[SHORT; 3]);
    group.stores.iter_mut().for_each(|store| store.skew = micros(SHORT / 2));
    group.run(SHORT / 2);
    let (now, own) = (group.now(0), group.of(1).reckoning(group.now(1)));
    let store = group.stores[0].running.as_mut().unwrap();
    let fellows = [1, 2].map(|at| NodeId([at; 32]));
    for fellow in fellows {
        store.on_reckoning(
            now.instant,
            fellow,
            now.instant,
            Reckoning { wall: EPOCH, ..own.clone() },
        );
    }
    store.tick(now, fellows.into_iter());
    let message = store.stamp(now, Stamp(0), now.wall - SHORT);
    group.run(SHORT - 2 * SECOND);
    assert_eq!(group.expired(message), 0);
}

#[test]
fn the_clocks_step_at_an_upgrade_makes_no_cursor_older() {
    let saved = codec::encode(&Saved { count: Some(EPOCH), lead: None, settings: Vec::new() });
    let now = Now { instant: Instant(0), wall: EPOCH + SECOND };
    let mut store = Retention::new(now, SHORT, EPOCH, Some(&saved));
    store.resume(EPOCH + DAY);
    assert!(store.reach(EPOCH + DAY + 3 * SHORT).arrived < EPOCH + DAY - SHORT / 2);
}

#[test]
fn new_disks_do_not_outvote_a_log_that_has_no_count_as_at_an_upgrade() {
    let mut group = Group::new(&[RETENTION; 3]);
    let message = group.publish(0);
    group.stores.iter_mut().for_each(|it| (it.saved, it.skew) = (None, micros(40 * DAY)));
    (0..2).for_each(|at| group.start(at));
    group.stores[2].running = Some(Retention::new(group.now(2), RETENTION, message, None));
    for _ in 0..40 {
        group.run(TICK);
        assert_eq!(group.expired(message), 0);
    }
    // A store that joins later has the count to go by.
    assert_eq!(group.of(2).reckoning(group.now(2)).logged, None);
}

#[test]
fn a_minority_of_fast_clocks_keeps_no_message_longer() {
    let mut group = Group::new(&[SHORT; 5]);
    group.stores[..2].iter_mut().for_each(|store| store.skew = micros(6 * SHORT));
    group.run(SHORT / 2);
    let message = group.of(0).stamp(group.now(0), Stamp(0), group.now(4).wall);
    group.run(SHORT + 2 * SECOND);
    assert_eq!(group.expired(message), 5);
}

#[test]
fn a_store_with_a_slow_clock_dates_by_its_fellows_after_a_pause_though_only_one_has_answered() {
    let mut group = Group::new(&[SHORT; 5]);
    let mut paused = group.stores[0].running.take().unwrap();
    group.run(SHORT / 2);
    group.stores[0].skew = -micros(SHORT);
    let now = group.now(0);
    paused.tick(now, (1..5).map(|at| NodeId([at; 32])));
    let answer = group.of(1).reckoning(group.now(1));
    paused.on_reckoning(now.instant, NodeId([1; 32]), now.instant, answer);
    assert!(paused.stamp(now, Stamp(0), now.wall) + SECOND >= group.now(1).wall);
}

/// The counts lag all wall clocks by that outage, and will make it up at once.
#[test]
fn a_store_with_a_slow_clock_dates_by_its_fellows_clocks_after_an_outage_of_all() {
    for restarts in [true, false] {
        let mut group = Group::new(&[SHORT; 5]);
        group.time += SHORT / 2;
        (0..5).for_each(|at| group.start(at));
        group.run(4 * SECOND);
        let paused = group.stores[0].running.take().unwrap();
        group.run(SHORT / 2);
        group.stores[0].skew = -micros(SHORT);
        group.start(0);
        let mut store = group.stores[0].running.take().filter(|_| restarts).unwrap_or(paused);
        let now = group.now(0);
        store.tick(now, (1..5).map(|at| NodeId([at; 32])));
        for at in [1, 2] {
            let answer = group.of(at).reckoning(group.now(at));
            store.on_reckoning(now.instant, NodeId([at as u8; 32]), now.instant, answer);
        }
        let early = group.now(1).wall - store.stamp(now, Stamp(0), now.wall);
        assert!(early <= SECOND, "{early:?} early; restarts: {restarts}");
    }
}

#[test]
fn a_store_whose_count_is_ahead_learns_readings_by_its_fellows_counts() {
    let mut group = Group::new(&[SHORT; 5]);
    let (mut store, now, clock) = (group.stores[0].running.take().unwrap(), group.now(0), EPOCH);
    let behind = store.count.unwrap() - SHORT / 2;
    for at in [1, 2] {
        let (count, readings) = (Some(behind), vec![(10 * SECOND, clock)]);
        let answer = Reckoning { count, readings, ..group.of(at).reckoning(now) };
        store.on_reckoning(now.instant, NodeId([at as u8; 32]), now.instant, answer);
    }
    store.note_clock(now.instant, clock + DAY, true);
    assert_eq!(store.readings.at(behind - 10 * SECOND), clock);
}

#[test]
fn a_count_that_is_set_back_takes_its_readings_along() {
    let mut group = Group::new(&[SHORT; 5]);
    let (now, clock) = (group.now(0), EPOCH + DAY);
    let store = group.stores[0].running.as_mut().unwrap();
    store.count = store.count.map(|count| count + SHORT / 2);
    store.note_clock(now.instant, clock, true);
    group.run(10 * SECOND);
    let store = group.of(0);
    assert!(store.count.unwrap() < now.wall + 11 * SECOND);
    assert_eq!(store.readings.at(now.wall - SECOND), clock - SECOND);
}

/// It has begun its count by that clock, and one fellow's is wrong too. The other is not heard.
#[test]
fn a_store_whose_count_and_clock_are_weeks_behind_dates_nothing_early_beside_one_fellow() {
    let mut group = Group::new(&[RETENTION; 3]);
    group.stores[1].running = None;
    [0, 2].into_iter().for_each(|at| group.stores[at].skew = -micros(40 * DAY));
    let saved = Saved { count: Some(group.now(2).wall), ..Saved::default() };
    group.stores[2].saved = Some(codec::encode(&saved));
    group.start(2);
    group.run(4 * SECOND);
    let (store, now, time) = (group.of(2), group.now(2), group.now(1).wall);
    let early = time - store.stamp(now, time, now.wall);
    assert!(store.is_lost(now, time) || early <= SECOND, "{early:?} early");
}

#[test]
fn a_store_of_a_young_network_needs_no_fellow_to_say_that_nothing_has_expired() {
    let mut group = Group::new(&[SHORT; 3]);
    let sent = |group: &mut Group| {
        group.start(0);
        group.of(0).reach(EPOCH + 3 * SHORT).sent
    };
    assert_eq!(sent(&mut group), Stamp(0));
    group.stores[0].saved = None;
    assert!(sent(&mut group) > Stamp(0), "a new disk cannot know");
}
