//! The promises of `docs/rooms.md`, as rules for a [`Record`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use base::Instant;
use rooms::FRESH;

use super::SKEW;
use super::record::{Look, Mark, Post, Record, Seen, Span, Stay, Summary};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// Every call is answered in the end, and refused only for a cause.
    Served,
    /// A page has all that was acknowledged 5 s before it was asked for.
    PageIsWhole,
    /// That goes for deletions and edits too.
    PageIsCurrent,
    /// A message is shown once, with the id of its answer, however often it was retried.
    ShownOnce,
    /// In the end all have it under one id, through however many nodes it was sent.
    OneId,
    /// A sender's messages stand in the order of their sending.
    SendersOrder,
    /// A message keeps its position while its reader stays, and their node keeps `rooms.db`.
    NeverMoves,
    /// One who is out sees nothing that was sent 5 s later.
    OutSeesNothing,
    /// `updates` repeats a message only under `rebuilt`, or as one that `replaces` another try.
    UpdatesOnce,
    /// What it gives comes to the same as the pages.
    UpdatesAddUp,
    /// All see the same members, who are those whose last call was a join.
    Members,
    /// All see the reactions that were acknowledged last.
    Reactions,
    /// A message that was sent after a reader's last mark and join is unread.
    NewsIsUnread,
    /// A mark never goes back while its node keeps `rooms.db`.
    ReadStaysRead,
    /// The counts are those of the messages after the mark.
    Counts,
    /// A search finds what the pages have.
    Search,
}

#[derive(Default)]
struct Breaches(Vec<(Rule, String)>);

impl Breaches {
    fn demand(&mut self, holds: bool, rule: Rule, what: impl FnOnce() -> String) {
        self.0.extend((!holds).then(|| (rule, what())));
    }
}

/// Each rule that is broken, with its cases.
pub fn judge(record: &Record) -> BTreeMap<Rule, Vec<String>> {
    let mut breaches = Breaches::default();
    breaches.0.extend(record.refusals.iter().map(|it| (Rule::Served, it.clone())));
    let looks = || record.looks.iter().chain(record.summaries.values().map(|it| &it.look));
    looks().for_each(|look| judge_look(record, look, &mut breaches));
    judge_positions(record, looks(), &mut breaches);
    let readers = BTreeSet::from_iter(record.stays.iter().map(|it| it.person));
    readers.into_iter().for_each(|reader| judge_updates(record, reader, &mut breaches));
    judge_members(record, &mut breaches);
    let mut ids = BTreeMap::new();
    for Seen { post, id, .. } in record.summaries.values().flat_map(|it| &it.look.messages) {
        breaches
            .demand(*ids.entry(post).or_insert(id) == id, Rule::OneId, || format!("post {post}"));
    }
    record.summaries.values().for_each(|it| judge_summary(record, it, &mut breaches));
    let mut all = BTreeMap::<_, Vec<_>>::new();
    breaches.0.into_iter().for_each(|(rule, what)| all.entry(rule).or_default().push(what));
    all
}

fn judge_look(record: &Record, look: &Look, breaches: &mut Breaches) {
    let Look { reader, room, span: Span { began, ended }, messages, .. } = look;
    let case =
        |post| move || format!("post {post} for person {reader}, from {began:?} to {ended:?}");
    let is_due = |span: &Span| span.ended + FRESH <= *began;
    let shown = BTreeMap::from_iter(messages.iter().map(|it| (it.post, it)));
    for (index, post) in record.posts.iter().enumerate().filter(|it| it.1.room == *room) {
        let Some(seen) = shown.get(&index) else {
            let may_be_deleted = post.deletion.is_some_and(|it| it.began <= *ended);
            breaches.demand(
                may_be_deleted || !is_due(&post.versions[0]),
                Rule::PageIsWhole,
                case(index),
            );
            continue;
        };
        let is_stale = post.deletion.iter().chain(post.versions.get(seen.version + 1)).any(is_due);
        breaches.demand(!is_stale, Rule::PageIsCurrent, case(index));
    }
    let (mut had, mut latest) = (BTreeSet::new(), BTreeMap::new());
    for Seen { post: index, id, .. } in messages {
        let post = &record.posts[*index];
        let is_own =
            post.room == *room && post.id.as_ref().is_none_or(|it| it == id || post.is_sent_twice);
        breaches.demand(had.insert(index) && is_own, Rule::ShownOnce, case(*index));
        // Only a node keeps an order.
        let is_in_order = post.is_sent_twice || latest.insert(post.author, index) <= Some(index);
        breaches.demand(is_in_order, Rule::SendersOrder, case(*index));
        breaches.demand(may_see(record, *reader, post, *ended), Rule::OutSeesNothing, case(*index));
    }
}

fn judge_positions<'a>(
    record: &Record,
    looks: impl Iterator<Item = &'a Look>,
    breaches: &mut Breaches,
) {
    let mut positions = BTreeMap::new();
    for Look { reader, room, losses, messages, span } in looks {
        let join = stay(record, *reader, *room, span.began).map(|it| it.join.began);
        for Seen { post, position, .. } in messages {
            let first = positions.entry((reader, join, losses, post)).or_insert(position);
            let case = || format!("post {post} for person {reader}, at {:?}", span.ended);
            breaches.demand(*first == position, Rule::NeverMoves, case);
        }
    }
}

/// The last of a person's that had begun by then.
fn stay(record: &Record, person: usize, room: usize, at: Instant) -> Option<&Stay> {
    record.stays.iter().rfind(|it| (it.person, it.room) == (person, room) && it.join.began <= at)
}

fn may_see(record: &Record, reader: usize, post: &Post, at: Instant) -> bool {
    let stay = stay(record, reader, post.room, at);
    stay.is_some_and(|it| it.exit.is_none_or(|it| post.versions[0].began < it.ended + FRESH))
}

fn judge_updates(record: &Record, reader: usize, breaches: &mut Breaches) {
    // By their ids, with their posts, versions and counts of reactions.
    let (mut followed, mut had) = (BTreeMap::new(), BTreeSet::new());
    for update in record.updates.iter().filter(|it| it.reader == reader) {
        let case = |post| move || format!("post {post} for person {reader}, at {:?}", update.at);
        for Seen { post, is_replacement, .. } in &update.messages {
            let may_repeat = update.rebuilt || *is_replacement && record.posts[*post].is_sent_twice;
            breaches.demand(had.insert(post) || may_repeat, Rule::UpdatesOnce, case(*post));
            let may_see = may_see(record, reader, &record.posts[*post], update.at);
            breaches.demand(may_see, Rule::OutSeesNothing, case(*post));
        }
        let known = Vec::from_iter(update.edited.iter().filter(|it| followed.contains_key(&it.id)));
        for it in update.messages.iter().chain(known) {
            followed.insert(&it.id, (it.post, it.version, it.reactions));
        }
        for (id, count) in &update.reacted {
            followed.entry(id).and_modify(|it| it.2 = *count);
        }
        update.deleted.iter().for_each(|id| _ = followed.remove(id));
    }
    for (index, post) in record.posts.iter().enumerate() {
        let summary = record.summaries.get(&(reader, post.room));
        let Some((summary, stay)) = summary.zip(stay(record, reader, post.room, Instant::MAX))
        else {
            continue;
        };
        // It need not give what a room held before a join.
        if post.id.is_some() && post.versions[0].began > stay.join.ended {
            let shown = summary.look.messages.iter().filter(|it| it.post == index);
            let shown = Vec::from_iter(shown.map(|it| (&it.id, (index, it.version, it.reactions))));
            let followed = followed.iter().map(|(id, it)| (*id, *it));
            let followed = Vec::from_iter(followed.filter(|it| it.1.0 == index));
            let case = || format!("post {index} for person {reader}: {followed:?}, not {shown:?}");
            breaches.demand(shown == followed, Rule::UpdatesAddUp, case);
        }
    }
}

fn judge_members(record: &Record, breaches: &mut Breaches) {
    let staying = record.stays.iter().filter(|it| it.exit.is_none());
    let staying = BTreeSet::from_iter(staying.map(|it| (it.person, it.room)));
    let listed = BTreeSet::from_iter(record.summaries.keys().copied());
    for (person, room) in staying.symmetric_difference(&listed) {
        breaches.0.push((Rule::Members, format!("person {person}'s own list, for room {room}")));
    }
    for ((reader, room), Summary { members, .. }) in &record.summaries {
        let due = staying.iter().filter(|it| it.1 == *room).map(|it| &it.0);
        let case = || format!("room {room} for person {reader}: {members:?}");
        breaches.demand(due.eq(members), Rule::Members, case);
    }
}

fn judge_summary(record: &Record, summary: &Summary, breaches: &mut Breaches) {
    let Summary { look: Look { reader, room, losses, messages, .. }, read, .. } = summary;
    let case = |post| move || format!("post {post} for person {reader}");
    let is_own = |it: &&Mark| it.reader == *reader && record.posts[it.post].room == *room;
    let marks = Vec::from_iter(record.marks.iter().filter(is_own));
    let join = stay(record, *reader, *room, Instant::MAX).map(|it| it.join);
    // A known issue: without a mark and a timeline, only clocks tell what followed the join.
    let doubt = Duration::from_millis(if *losses > 0 { 2 * SKEW as u64 } else { 0 });
    let last_read =
        marks.iter().map(|it| it.span.ended).chain(join.map(|it| it.ended + doubt)).max();
    let (mut unread, mut mentions) = (0, 0);
    for seen in messages {
        let (post, is_read) = (&record.posts[seen.post], seen.position <= *read);
        breaches.demand(seen.reactions == post.reactors.len(), Rule::Reactions, case(seen.post));
        if post.author == *reader {
            continue;
        }
        let is_news = Some(post.versions[0].began) > last_read;
        breaches.demand(!(is_news && is_read), Rule::NewsIsUnread, case(seen.post));
        let holds = |it: &&Mark| {
            it.post == seen.post
                && it.losses == *losses
                && join.is_some_and(|join| join.ended <= it.span.began)
        };
        breaches.demand(is_read || !marks.iter().any(holds), Rule::ReadStaysRead, case(seen.post));
        unread += usize::from(!is_read);
        mentions += usize::from(!is_read && post.mentions == Some(*reader));
    }
    let counts = (summary.unread, summary.mentions);
    let case =
        || format!("room {room} for person {reader}: {counts:?}, not {:?}", (unread, mentions));
    breaches.demand(counts == (unread, mentions), Rule::Counts, case);
    let shown = BTreeSet::from_iter(messages.iter().map(|it| it.post));
    for post in shown.symmetric_difference(&summary.found) {
        breaches.0.push((Rule::Search, format!("post {post} for person {reader}")));
    }
}
