//! Seeded trials, and that their rules catch what they are meant to.

use std::panic::catch_unwind;

use base::Instant;
use rooms_sim::trial::record::{Look, Record, Span, Summary};
use rooms_sim::trial::{Fault, Options, Rule, judge, run};

#[test]
fn rooms_keep_their_promises_under_faults() {
    run_seeds(false, 60);
}

#[test]
fn a_message_that_is_sent_through_two_nodes_is_one_under_faults() {
    run_seeds(true, 30);
}

/// `FIRST` and `SEEDS` choose the seeds, `FAULTS` the kinds of fault, and `TRACE` shows every call.
fn run_seeds(sends_twice: bool, seeds: u64) {
    let variable = |name| std::env::var(name).ok();
    let number = |name, default| variable(name).map_or(default, |it| it.parse().unwrap());
    let is_in = |list: &str, fault: &Fault| list.split(',').any(|it| it == format!("{fault:?}"));
    let faults = variable("FAULTS")
        .map(|list| Fault::ALL.into_iter().filter(|it| is_in(&list, it)).collect());
    let (first, options) =
        (number("FIRST", 0), Options { faults, sends_twice, trace: variable("TRACE").is_some() });
    let fails = |seed: &u64| {
        let Ok(record) = catch_unwind(|| run(*seed, &options)) else {
            println!("seed {seed} panics");
            return true;
        };
        let breaches = judge(&record);
        for (rule, cases) in &breaches {
            println!("seed {seed} breaks {rule:?} {} times: {}", cases.len(), cases[0]);
        }
        if !breaches.is_empty() {
            println!("  {}", record.story.join("\n  "));
        }
        !breaches.is_empty()
    };
    assert_eq!(Vec::from_iter((first..first + number("SEEDS", seeds)).filter(fails)), [0; 0]);
}

#[test]
fn a_seed_replays_exactly() {
    let options = Options { faults: Some(Fault::ALL.into()), ..Options::default() };
    for seed in 0..3 {
        assert!(run(seed, &options) == run(seed, &options), "seed {seed}");
    }
}

/// What the second person sees of the public room in the end.
fn look(record: &mut Record) -> &mut Look {
    &mut record.summaries.get_mut(&(1, 0)).unwrap().look
}

#[test]
fn each_rule_catches_a_spoiled_record() {
    let calm = Options { faults: Some(Vec::new()), ..Options::default() };
    let is_rich = |record: &Record| {
        let Some(summary) = record.summaries.get(&(1, 0)) else { return false };
        let is_shown = |post| summary.look.messages.iter().any(|it| it.post == post);
        let is_others = |post: usize| record.posts[post].author != 1 && is_shown(post);
        // Only what was sent after the reader's last mark and join must be unread.
        let marks =
            record.marks.iter().filter(|it| (it.reader, record.posts[it.post].room) == (1, 0));
        let stays = record.stays.iter().filter(|it| (it.person, it.room) == (1, 0));
        let last_read = marks.map(|it| it.span.ended).chain(stays.map(|it| it.join.ended)).max();
        let is_news = |post: usize| Some(record.posts[post].versions[0].began) > last_read;
        summary.unread > 0
            && (0..record.posts.len()).any(|it| is_others(it) && is_news(it))
            && summary.look.messages.iter().any(|it| it.version > 0)
            && record.marks.iter().any(|it| it.reader == 1 && is_others(it.post))
    };
    let sound = (0..20).map(|seed| run(seed, &calm)).find(is_rich).unwrap();
    assert_eq!(judge(&sound), [].into());
    let early = Span { began: Instant(0), ended: Instant(0) };
    let first = sound.summaries[&(1, 0)].look.messages[0].clone();
    let caught = |rule, spoil: &dyn Fn(&mut Record)| {
        let mut record = sound.clone();
        spoil(&mut record);
        assert!(judge(&record).contains_key(&rule), "{rule:?} has passed");
    };
    let summary = |rule, spoil: fn(&mut Summary)| {
        caught(rule, &|it| spoil(it.summaries.get_mut(&(1, 0)).unwrap()))
    };
    caught(Rule::Served, &|it| it.refusals.push("no answer".into()));
    caught(Rule::PageIsWhole, &|it| _ = look(it).messages.remove(0));
    caught(Rule::PageIsCurrent, &|it| it.posts[first.post].deletion = Some(early));
    caught(Rule::PageIsCurrent, &|it| look(it).messages.iter_mut().for_each(|it| it.version = 0));
    caught(Rule::ShownOnce, &|it| look(it).messages.insert(0, first.clone()));
    caught(Rule::ShownOnce, &|it| look(it).messages[0].id.push('0'));
    caught(Rule::OneId, &|it| look(it).messages[0].id.push('0'));
    caught(Rule::SendersOrder, &|it| look(it).messages.reverse());
    caught(Rule::NeverMoves, &|it| {
        let mut moved = look(it).clone();
        moved.messages[0].position += 1;
        it.looks.push(moved);
    });
    caught(Rule::OutSeesNothing, &|it| it.stays.iter_mut().for_each(|it| it.exit = Some(early)));
    caught(Rule::UpdatesOnce, &|it| it.updates.extend(sound.updates.clone()));
    caught(Rule::UpdatesAddUp, &|it| it.updates.iter_mut().for_each(|it| it.messages.clear()));
    caught(Rule::UpdatesAddUp, &|it| it.updates.iter_mut().for_each(|it| it.deleted.clear()));
    caught(Rule::UpdatesAddUp, &|it| it.updates.iter_mut().for_each(|it| it.edited.clear()));
    caught(Rule::Members, &|it| _ = it.summaries.remove(&(1, 0)));
    summary(Rule::Members, |it| _ = it.members.pop_first());
    summary(Rule::Reactions, |it| it.look.messages[0].reactions += 1);
    summary(Rule::NewsIsUnread, |it| it.read = u64::MAX);
    summary(Rule::ReadStaysRead, |it| it.read = 0);
    summary(Rule::Counts, |it| it.unread -= 1);
    summary(Rule::Counts, |it| it.mentions += 1);
    summary(Rule::Search, |it| _ = it.found.pop_first());
}
