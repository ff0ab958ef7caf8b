//! Compares the engine with a [plain] model of a community, over seeded histories of roles, entry, removals,
//! `undo`, expiry and restarts. One call is made at a time, and each is given time to reach all nodes.

mod plain;

use std::collections::BTreeMap;
use std::panic::catch_unwind;
use std::time::Duration;

use client::Code;
use fastrand::Rng;
use plain::{Deed, FOUNDER, History, MODERATOR, OWNER, PEOPLE, State};
use rooms_sim::{Person, Town, text};
use serde_json::{Value, json};
use sim::{Node, Settings};

use crate::community::SOON;
use crate::network;

const STEPS: usize = 60;
const PAUSE: Duration = Duration::from_millis(300);
/// Longer than all the steps take, so that messages expire only when the history says.
const RETENTION: Duration = Duration::from_secs(90);
const NODES: [Node; 3] = [Node(3), Node(4), Node(0)];

/// `FIRST` and `SEEDS` choose the seeds.
#[test]
fn a_community_does_what_its_plain_model_does() {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let first = number("FIRST", 0);
    let fails = |seed: &u64| {
        let settings = Settings { seed: *seed, retention: RETENTION, ..network() };
        catch_unwind(|| Town::run(settings, async |town| compare(&town, *seed).await)).is_err()
    };
    assert_eq!(Vec::from_iter((first..first + number("SEEDS", 20)).filter(fails)), [0; 0]);
}

struct Run {
    people: Vec<Person>,
    ids: Vec<String>,
    room: String,
    link: Value,
    /// The ids of messages, by their places in the history. Each has its place as its text.
    messages: BTreeMap<usize, Value>,
    history: History,
    story: String,
}

async fn compare(town: &Town, seed: u64) {
    let (mut rng, mut run) = (Rng::with_seed(seed), Run::new(town, seed).await);
    let expiry = seed.is_multiple_of(4).then(|| rng.usize(..STEPS));
    for step in 0..STEPS {
        if expiry == Some(step) {
            town.sleep(RETENTION * 5 / 2).await;
            run.history.push(FOUNDER, Deed::Expire);
            run.story += "\nall expires";
        }
        if rng.u8(..20) == 0 {
            let node = NODES[rng.usize(..2)];
            let how = rng.usize(..3);
            [Town::stop, Town::kill, Town::wipe][how](town, node);
            town.start(node);
            town.sleep(4 * PAUSE).await;
            run.story += &format!("\nnode {node} restarts in way {how}");
        }
        let state = run.history.state();
        let (by, deed, refusal) = std::iter::repeat_with(|| pick(&mut rng, &run.history, &state))
            .flatten()
            .next()
            .unwrap();
        let is_undo = matches!(deed, Deed::Remove { undo: true, .. });
        run.act(by, deed, refusal).await;
        // One whom an `undo` brings back after the expiry is listed once their node has had its next upkeep.
        let is_back = |(old, new): (&plain::Person, plain::Person)| !old.is_in && new.is_in;
        let must_wait = is_undo
            && expiry.is_some_and(|it| it <= step)
            && state.people.iter().zip(run.history.state().people).any(is_back);
        town.sleep(if must_wait { RETENTION / 12 } else { PAUSE }).await;
        let (readers, deadline) = (
            if step + 1 == STEPS { 0..PEOPLE } else { step % PEOPLE..step % PEOPLE + 1 },
            town.now() + SOON,
        );
        while let Some(difference) = run.look(readers.clone()).await {
            assert!(town.now() < deadline, "{}\nDIFFERS: {difference}", run.story);
            town.sleep(PAUSE).await;
        }
    }
}

/// Somebody's deed, and the refusal that it must get. It picks no `undo` of an `undo`, and nobody gets roles from two people.
fn pick(rng: &mut Rng, history: &History, state: &State) -> Option<(usize, Deed, Option<Code>)> {
    let (by, who) = (rng.usize(..PEOPLE), rng.usize(..PEOPLE));
    let (actor, target) = (&state.people[by], &state.people[who]);
    let unless = |is_allowed: bool| (!is_allowed).then_some(Code::Forbidden);
    let (moderates, outranks) =
        (actor.is_in && actor.rank > 0, actor.is_in && actor.rank > target.rank);
    let (deed, refusal) = match rng.u8(..24) {
        0..6 if !actor.is_in => (Deed::Join, unless(state.may_join(by))),
        6 if actor.is_in && by > OWNER => (Deed::Leave, None),
        7..10 if actor.is_in => {
            (Deed::Send { in_extra: state.has_extra && rng.bool() }, unless(state.may_write(by)))
        }
        10..14 if outranks && actor.rank > MODERATOR && target.is_in => {
            let rank =
                if target.rank > 0 { 0 } else { [MODERATOR, actor.rank - 1][rng.usize(..2)] };
            (rank == 0 || history.appointers(who).iter().all(|it| *it == by)).then_some(())?;
            (Deed::Appoint(who, rank), None)
        }
        14..17 if moderates && by != who => {
            let can_undo = actor.rank > history.highest_rank(who) && !history.has_undone(who);
            let undo = can_undo && history.highest_rank(who) > 0 && rng.u8(..3) > 0;
            (
                Deed::Remove { who, ban: rng.u8(..3) == 0, purge: rng.u8(..3) == 0, undo },
                unless(outranks),
            )
        }
        17 if moderates && target.is_banned => (Deed::Unban(who), None),
        18 if moderates && by != who => (Deed::Approve(who), None),
        19 | 20 if moderates => (Deed::Entry(["open", "approval", "closed"][rng.usize(..3)]), None),
        21 if moderates => (Deed::TimeOut(who, !target.is_timed_out), unless(target.rank == 0)),
        22 if moderates => (Deed::AddChannel, None),
        23 if moderates => {
            let others = state.messages().filter(|it| it.by != by).map(|it| it.at);
            (Deed::Delete(rng.choice(Vec::from_iter(others))?), None)
        }
        _ => return None,
    };
    Some((by, deed, refusal))
}

fn role(rank: u8) -> &'static str {
    ["member", "moderator", "owner"][usize::from(rank).min(2)]
}

impl Run {
    async fn new(town: &Town, seed: u64) -> Self {
        let person = |it| Person::new(town, NODES[it % NODES.len()], &format!("p{it}"));
        let people = Vec::from_iter((0..PEOPLE).map(person));
        let made = people[OWNER].call("create_community", json!({ "name": "Garden" })).await;
        let link = people[OWNER].call("link", json!({ "room": made["room"] })).await;
        people[FOUNDER].call("import", json!({ "account": made["founder_key"] })).await;
        people[FOUNDER].call("join", link.clone()).await;
        let ids = futures_util::future::join_all(people.iter().map(Person::id)).await;
        let (room, story) = (text(&made["room"]), format!("seed {seed}"));
        Self {
            people,
            ids,
            room,
            link,
            messages: BTreeMap::new(),
            history: History::default(),
            story,
        }
    }

    async fn act(&mut self, by: usize, deed: Deed, refusal: Option<Code>) {
        let (ids, at) = (&self.ids, self.history.next());
        let (name, mut fields) = match deed {
            Deed::Join => ("join", self.link.clone()),
            Deed::Leave => ("leave", json!({})),
            Deed::Send { in_extra } => (
                "send",
                json!({ "text": at.to_string(), "key": "1", "channel": in_extra.then_some("extra") }),
            ),
            Deed::Appoint(who, rank) => {
                ("set_role", json!({ "who": ids[who], "role": role(rank) }))
            }
            Deed::Remove { who, ban, purge, undo } => {
                ("remove", json!({ "who": ids[who], "ban": ban, "purge": purge, "undo": undo }))
            }
            Deed::Unban(who) => ("unban", json!({ "who": ids[who] })),
            Deed::Approve(who) => ("approve", json!({ "who": [ids[who]] })),
            Deed::Entry(entry) => ("set_rules", json!({ "entry": entry })),
            Deed::TimeOut(who, is_on) => (
                "time_out",
                json!({ "who": ids[who], "duration": if is_on { "1h" } else { "0s" } }),
            ),
            Deed::AddChannel => ("add_channel", json!({ "name": "extra" })),
            Deed::Delete(message) => ("delete", json!({ "message": self.messages[&message] })),
            Deed::Expire => unreachable!("it is no call"),
        };
        if deed != Deed::Join {
            fields["room"] = self.room.clone().into();
        }
        self.story += &format!(
            "\n{at}: p{by} {deed:?}{}",
            if refusal.is_some() { " is refused" } else { "" }
        );
        let answer = self.people[by].insist(name, fields).await;
        let code = answer.as_ref().err().map(|it| it.code);
        assert!(code == refusal, "{}\nDIFFERS: the answer is {answer:?}", self.story);
        if let Ok(mut answer) = answer {
            self.messages.extend(answer.get_mut("id").map(|id| (at, id.take())));
            self.history.push(by, deed);
        }
    }

    /// Compares all that the founder is shown, and what these people are told of themselves and of the messages.
    async fn look(&self, readers: std::ops::Range<usize>) -> Option<String> {
        let (state, room) = (self.history.state(), json!({ "room": self.room }));
        let mut difference = None;
        let mut same = |what: String, found: Value, expected: Value| {
            if found != expected {
                difference.get_or_insert(format!("{what} is {found}, and in the model {expected}"));
            }
        };
        let members = self.people[FOUNDER].call("members", room.clone()).await["members"].take();
        let members = members.as_array().unwrap();
        for (who, it) in state.people.iter().enumerate() {
            let found = members.iter().find(|it| it["account"] == self.ids[who]);
            let found = found
                .map(|it| json!([it["role"], it["waiting"], it["timed_out_until"].is_string()]));
            let expected = match (it.is_banned, it.is_in) {
                (true, _) => json!([null, false, false]),
                (_, true) => {
                    json!([role(it.rank), state.is_waiting(who), it.is_timed_out && it.rank == 0])
                }
                _ => Value::Null,
            };
            same(format!("p{who} among the members"), found.into(), expected);
        }
        for who in readers.chain([FOUNDER]) {
            let (person, it) = (&self.people[who], &state.people[who]);
            let own = person.me().await["rooms"][0].clone();
            same(
                format!("p{who}'s own role"),
                own["role"].clone(),
                it.is_in.then(|| role(it.rank)).into(),
            );
            if it.is_in {
                let rules = &own["community"];
                let found =
                    json!([rules["entry"], rules["waiting"], rules["channels"][1].is_object()]);
                same(
                    format!("p{who}'s rules"),
                    found,
                    json!([state.entry, state.is_waiting(who), state.has_extra]),
                );
                let page =
                    person.call("messages", json!({ "room": self.room, "limit": 100 })).await;
                let page = page["messages"].as_array().unwrap().iter();
                let found = BTreeMap::from_iter(page.map(|it| (text(&it["text"]), &it["folded"])));
                let expected = BTreeMap::from_iter(
                    state.messages().map(|it| (it.at.to_string(), state.fold(it))),
                );
                same(format!("p{who}'s page"), json!(found), json!(expected));
            }
        }
        difference
    }
}
