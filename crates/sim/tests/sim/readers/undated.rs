//! A reader that names a message which some keepers have missed, or which nobody can date any more.

use base::{Key, MessageId, Record, Stamp};
use mesh::{Command, Reply, Start};
use sim::{Blocks, Disk, Node, Settings, World};

use super::{five, publish};
use crate::member::Member;
use crate::{SECOND, ids, lossy, topic};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Given,
    /// The channel had shown it before, and it is not repeated.
    Had,
    Warned,
    Skipped,
}

/// What becomes of the `late` message for one who names `named`.
fn fate(world: &mut World, member: &mut Member, named: Key, late: MessageId) -> Fate {
    let Some(after) = member.after(world, named) else { return Fate::Warned };
    let page = world.page(member.node, &topic(0), Start::After(after), 500).unwrap();
    assert!(!page.more);
    assert!(member.answer_to_echo(world, named).contains(&late), "it skips one that was not shown");
    match ids(&page.messages).contains(&late) {
        true => Fate::Given,
        false if member.had_before(named).contains(&late) => Fate::Had,
        false => Fate::Skipped,
    }
}

fn is_got(fate: Fate) -> bool {
    matches!(fate, Fate::Given | Fate::Had)
}

fn time_of(key: Key) -> Key {
    Key { sent_at: Stamp(key.sent_at.0 / 1000 * 1000 + 999), ..Key::MAX }
}

fn store(world: &mut World, writer: Node, record: &Record) {
    let call = world.command(writer, Command::Publish(record.clone()));
    assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
}

/// It may have had the named one from a spare, ahead of one that all three homes had.
#[test]
fn what_a_home_may_have_shown_later_is_given_though_it_missed_the_named_message_and_is_down() {
    for rank in 0..3 {
        let (mut world, keepers, [reader, writer]) = five(1, None);
        let mut member = Member::join(&mut world, reader);
        let overtaken = publish(&mut world, writer, 1)[0];
        world.kill(keepers[rank]);
        let named = world.seal(writer, world.now(), &topic(0), b"named");
        store(&mut world, writer, &named);
        assert!(is_got(fate(&mut world, &mut member, named.key(), overtaken)), "home {rank}");
    }
}

/// A home shows its own message `after_s` into a cut, with a clock that is `fast_s` ahead. Returns what
/// becomes of one that it had missed: during the cut, after it, and once that home is down.
fn fates_beside_a_cut_off_home(after_s: u32, fast_s: u32, name: fn(Key) -> Key) -> [Fate; 3] {
    let (mut world, [home, ..], [reader, writer]) = five(1, None);
    // It listens at that home, and the cursor from its trail is read through a relay.
    let mut member = Member::join(&mut world, home);
    member.node = reader;
    let cut = world.partition(&[home], Blocks::Both);
    let late = publish(&mut world, writer, 1)[0];
    world.run_for(after_s * SECOND);
    let named = world.seal(home, world.now() + fast_s * SECOND, &topic(0), b"named");
    world.command(home, Command::Publish(named.clone()));
    world.run_for(40 * SECOND);
    let during = fate(&mut world, &mut member, name(named.key()), late);
    world.heal(cut);
    world.run_for(60 * SECOND);
    let after = fate(&mut world, &mut member, name(named.key()), late);
    world.kill(home);
    [during, after, fate(&mut world, &mut member, name(named.key()), late)]
}

#[test]
fn nothing_is_skipped_for_a_message_that_only_a_cut_off_keeper_had() {
    let fates = [(1, 0), (30, 0), (1, 30)].map(|(after_s, fast_s)| {
        [|id| id, time_of].map(|name| fates_beside_a_cut_off_home(after_s, fast_s, name))
    });
    assert!(fates.as_flattened().as_flattened().iter().copied().all(is_got), "{fates:?}");
}

#[test]
fn nothing_is_skipped_for_a_message_that_two_cut_off_keepers_had() {
    for other in 1..5 {
        let (mut world, keepers, [reader, writer]) = five(1, None);
        let mut member = Member::join(&mut world, keepers[0]);
        member.node = reader;
        let cut = world.partition(&[keepers[0], keepers[other]], Blocks::Both);
        let late = publish(&mut world, writer, 1)[0];
        world.run_for(38 * SECOND);
        let named = world.seal(keepers[0], world.now(), &topic(0), b"named");
        world.command(keepers[0], Command::Publish(named.clone()));
        world.run_for(12 * SECOND);
        world.heal(cut);
        world.run_for(60 * SECOND);
        assert!(is_got(fate(&mut world, &mut member, named.key(), late)), "with {other}");
    }
}

/// The home takes the named message before it has copied the other.
fn fate_of_what_a_home_has_missed(away_s: u32) -> Fate {
    let (mut world, [home, ..], [reader, writer]) = five(1, None);
    let mut member = Member::join(&mut world, reader);
    world.kill(home);
    let late = publish(&mut world, writer, 1)[0];
    world.run_for(away_s * SECOND);
    world.start(home);
    world.run_for(SECOND / 2);
    let named = world.seal(reader, world.now(), &topic(0), b"named");
    store(&mut world, reader, &named);
    world.run_for(30 * SECOND);
    fate(&mut world, &mut member, named.key(), late)
}

#[test]
fn what_a_home_has_missed_in_a_short_cut_just_before_is_given() {
    assert!(is_got(fate_of_what_a_home_has_missed(6)));
}

/// Its copies are then dated back to before the named message, like those of any repair.
#[test]
fn what_a_home_has_missed_in_a_long_cut_before_the_named_message_is_not_skipped() {
    assert_ne!(fate_of_what_a_home_has_missed(40), Fate::Skipped, "it skips one");
}

#[test]
fn an_old_message_is_not_repeated_on_a_topic_with_chapters() {
    let mut world = World::running(Settings { largest_chapter: 20_000, ..lossy(3, 12, 4) });
    let [reader, writer, ..] = world.relays()[..] else { unreachable!() };
    let mut member = Member::join(&mut world, reader);
    let old = publish(&mut world, writer, 400)[0];
    let last = world.history(reader, &topic(0)).unwrap().pop().unwrap().key;
    let unknown = world.seal(writer, world.now(), &topic(0), b"cut off").key();
    let fates = [last, unknown].map(|named| fate(&mut world, &mut member, named, old));
    assert_eq!(fates, [Fate::Had; 2]);
}

/// Each new disk dates its copies by when it makes them, in the order of their keys.
#[test]
fn a_late_message_is_given_though_all_its_holders_have_been_replaced_within_seconds() {
    let (mut world, keepers, [reader, writer]) = five(1, None);
    let mut member = Member::join(&mut world, reader);
    let [late, named] =
        [60, 61].map(|fast_s| world.seal(writer, world.now() + fast_s * SECOND, &topic(0), b"m"));
    [&named, &late].into_iter().for_each(|record| store(&mut world, writer, record));
    for &store in keepers[..3].iter().cycle().take(12) {
        world.kill(store);
        world.swap_disk(store, Disk::default());
        world.start(store);
        world.run_for(5 * SECOND);
    }
    world.run_for(30 * SECOND);
    assert_eq!(fate(&mut world, &mut member, named.key(), late.id()), Fate::Given);
}

#[test]
fn a_message_that_was_acknowledged_brings_no_warning_and_nor_does_a_time_that_names_none() {
    for down in [None, Some(3)] {
        assert_eq!(fates_of_the_one_before(down), [Fate::Had; 3], "{down:?} is down");
    }
}

/// Only the root had listed it. The others' arrivals say that they are of no retry.
#[test]
fn the_message_before_a_named_one_is_not_repeated_though_the_root_is_down() {
    assert_eq!(fates_of_the_one_before(Some(0)), [Fate::Had; 3], "it is repeated");
}

/// For one who names an acknowledged message, its time or an idle one, while the keeper of a rank is `down`.
fn fates_of_the_one_before(down: Option<usize>) -> [Fate; 3] {
    let (mut world, keepers, [reader, writer]) = five(1, None);
    let mut member = Member::join(&mut world, reader);
    let old = publish(&mut world, writer, 1)[0];
    world.run_for(10 * SECOND);
    let named = world.seal(writer, world.now(), &topic(0), b"named");
    store(&mut world, writer, &named);
    down.into_iter().for_each(|rank| world.kill(keepers[rank]));
    world.run_for(30 * SECOND);
    let idle = time_of(Key::first_at(named.key().sent_at + SECOND));
    let fates = [named.key(), time_of(named.key()), idle];
    fates.map(|it| fate(&mut world, &mut member, it, old))
}

/// Only two keepers that answer can then say that they took it from its sender.
#[test]
fn naming_an_acknowledged_message_brings_no_warning_while_a_spare_that_took_it_is_down() {
    let (mut world, keepers, [reader, writer]) = five(1, None);
    let mut member = Member::join(&mut world, reader);
    let old = publish(&mut world, writer, 1)[0];
    world.run_for(30 * SECOND);
    world.kill(keepers[0]);
    let named = world.seal(writer, world.now(), &topic(0), b"named");
    store(&mut world, writer, &named);
    world.start(keepers[0]);
    world.run_for(60 * SECOND);
    world.kill(keepers[3]);
    assert_ne!(fate(&mut world, &mut member, named.key(), old), Fate::Warned, "it warns in vain");
}

/// Ten messages a second for a minute, in which a home goes away. The spares then copy what it had.
#[test]
fn a_first_answer_repeats_at_most_five_seconds_though_a_home_has_been_away() {
    for (seed, stays_down) in [(0, false), (1, true)] {
        let (mut world, [home, ..], [reader, writer]) = five(seed, None);
        let mut member = Member::join(&mut world, reader);
        for step in 0..600 {
            match step {
                200 => world.kill(home),
                400 if !stays_down => world.start(home),
                _ => {}
            }
            world.send(writer, &topic(0), b"chat");
            world.run_for(SECOND / 10);
        }
        world.run_for(30 * SECOND);
        let history = world.history(reader, &topic(0)).unwrap();
        for (at, most) in [(150, 52), (300, 52), (590, if stays_down { 52 } else { 0 })] {
            let after = Start::After(member.after(&mut world, history[at].key).unwrap());
            let page = world.page(reader, &topic(0), after, 500).unwrap();
            let repeats = page.messages.iter().filter(|it| it.key <= history[at].key).count();
            assert!(repeats <= most, "{repeats} repeats at {at}");
        }
    }
}
