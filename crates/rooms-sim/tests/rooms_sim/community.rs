//! Communities, as their members' calls find them.

use std::time::Duration;

use client::Code;
use futures_util::future::join;
use rooms_sim::{Person, Town, code, each, text};
use serde_json::{Value, json};
use sim::{Node, Settings};

use crate::{RELAYS, network};

/// Within this a change holds on every node.
pub const SOON: Duration = Duration::from_secs(5);

pub struct Garden {
    pub room: String,
    pub link: Value,
    pub ada: Person,
    pub bob: Person,
}

impl Garden {
    /// Ada has made it, and Bob has joined.
    pub async fn new(town: &Town) -> Self {
        let [ada, bob] = [(0, "ada"), (1, "bob")].map(|it| Person::new(town, RELAYS[it.0], it.1));
        let made = json!({ "name": "Garden", "channels": ["seeds", "news"] });
        let room = text(&ada.call("create_community", made).await["room"]);
        let link = ada.call("link", json!({ "room": room })).await;
        bob.call("join", link.clone()).await;
        Self { room, link, ada, bob }
    }

    fn with(&self, mut fields: Value) -> Value {
        fields["room"] = self.room.clone().into();
        fields
    }

    pub async fn call(&self, who: &Person, name: &str, fields: Value) -> Value {
        who.call(name, self.with(fields)).await
    }

    pub async fn refusal(&self, who: &Person, name: &str, fields: Value) -> Option<Code> {
        code(who.try_once(name, self.with(fields)).await)
    }

    pub async fn say(&self, who: &Person, channel: &str, words: &str) -> String {
        text(&self.call(who, "send", json!({ "channel": channel, "text": words })).await["id"])
    }

    pub async fn page(&self, who: &Person, fields: Value, field: &str) -> Vec<Value> {
        let page = self.call(who, "messages", fields).await;
        page["messages"].as_array().unwrap().iter().map(|it| it[field].clone()).collect()
    }

    pub async fn join(&self, town: &Town, node: Node, name: &str) -> Person {
        let person = Person::new(town, node, name);
        person.call("join", self.link.clone()).await;
        person
    }
}

/// Of each channel, its name, its unread messages and its mentions.
pub async fn counts(who: &Person) -> Value {
    let me = who.me().await;
    let channels = me["rooms"][0]["community"]["channels"].as_array().unwrap().iter();
    channels.map(|it| json!([it["name"], it["unread"], it["mentions"]])).collect()
}

#[test]
fn pages_counts_marks_and_search_go_by_channel_and_a_lost_file_reads_nothing_for_anybody() {
    Town::run(network(), async |town| {
        let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
        garden.say(ada, "#seeds", "beans for @bob").await;
        garden.say(ada, "general", "beans for all").await;
        garden.say(ada, "seeds", "peas").await;
        town.sleep(SOON).await;
        assert_eq!(counts(bob).await, json!([["general", 1, 0], ["news", 0, 0], ["seeds", 2, 1]]));
        assert_eq!(bob.me().await["rooms"][0]["unread"], 3);
        assert_eq!(
            garden.page(bob, json!({ "channel": "seeds" }), "text").await,
            ["beans for @bob", "peas"]
        );
        assert_eq!(
            garden.page(bob, json!({ "channel": "general" }), "text").await,
            ["beans for all"]
        );
        for (channel, found) in [("seeds", "beans for @bob"), ("general", "beans for all")] {
            let search =
                garden.call(bob, "search", json!({ "text": "bea", "channel": channel })).await;
            assert_eq!(each(&search["messages"], "text"), [found]);
        }

        let after = bob.me().await["cursor"].clone();
        assert_eq!(garden.call(bob, "mark_read", json!({ "channel": "seeds" })).await["unread"], 0);
        let updates = bob.call("updates", json!({ "after": after })).await;
        assert_eq!(updates["unread"][0]["unread"], 1);
        assert_eq!(updates["unread"][0]["channels"].as_array().unwrap().len(), 3);
        garden.call(bob, "notify", json!({ "channel": "news", "level": "all" })).await;
        garden.call(bob, "notify", json!({ "level": "mentions" })).await;
        town.restart(bob.node);
        garden.say(ada, "news", "@room frost").await;
        town.sleep(SOON).await;
        assert_eq!(counts(bob).await, json!([["general", 1, 0], ["news", 1, 1], ["seeds", 0, 0]]));

        // The room's own mark stands before what is unread in general.
        town.sleep(Duration::from_secs(70)).await;
        town.wipe(bob.node);
        town.start(bob.node);
        town.sleep(SOON).await;
        assert_eq!(counts(bob).await, json!([["general", 1, 0], ["news", 1, 1], ["seeds", 1, 0]]));
        let channels = &bob.me().await["rooms"][0]["community"]["channels"];
        assert_eq!(each(channels, "notify"), ["mentions", "all", "mentions"]);
        garden.call(bob, "mark_read", json!({})).await;
        assert_eq!(bob.me().await["rooms"][0]["unread"], 0);
    });
}

#[test]
fn a_channel_is_renamed_closed_and_kept_for_announcements_only_by_moderators() {
    Town::run(network(), async |town| {
        let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
        garden.say(bob, "news", "from before").await;
        garden.call(ada, "set_channel", json!({ "channel": "news", "announcements": true })).await;
        let change = json!({ "channel": "seeds", "name": "bulbs", "closed": true });
        assert_eq!(garden.refusal(bob, "set_channel", change.clone()).await, Some(Code::Forbidden));
        garden.call(ada, "set_channel", change).await;
        town.sleep(SOON).await;
        for (channel, code) in
            [("news", Code::Forbidden), ("bulbs", Code::Forbidden), ("seeds", Code::NotFound)]
        {
            assert_eq!(
                garden.refusal(bob, "send", json!({ "channel": channel, "text": "x" })).await,
                Some(code)
            );
        }
        garden.say(ada, "news", "frost").await;
        town.sleep(SOON).await;
        assert_eq!(
            garden.page(bob, json!({ "channel": "news" }), "folded").await,
            [Value::Null, Value::Null]
        );
        for name in ["news", "Two Words", "", "a/b", "-a"] {
            let change = json!({ "channel": "bulbs", "name": name });
            assert_eq!(
                garden.refusal(ada, "set_channel", change).await,
                Some(Code::Invalid),
                "{name}"
            );
        }
        let private = ada.call("create", json!({ "name": "Staff" })).await;
        let channel = json!({ "room": private["room"], "name": "x" });
        assert_eq!(ada.refusal("add_channel", channel).await, Some(Code::Invalid));
    });
}

#[test]
fn one_action_stops_a_wave_and_folds_all_of_it_and_one_more_bans_its_senders() {
    Town::run(network(), async |town| {
        let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
        garden.say(bob, "general", "hello").await;
        town.sleep(Duration::from_secs(70)).await;
        let mut wave = Vec::new();
        for (node, name) in [(0, "spam1"), (1, "spam2"), (4, "spam3")] {
            wave.push(garden.join(&town, Node(node), name).await);
            garden.say(&wave[wave.len() - 1], "general", "@bob buy").await;
        }
        town.sleep(SOON).await;
        assert_eq!(counts(bob).await[0], json!(["general", 3, 3]));

        garden.call(ada, "set_rules", json!({ "entry": "approval", "recent": "1m" })).await;
        town.sleep(SOON).await;
        wave.push(garden.join(&town, Node(2), "spam4").await);
        for sender in &wave {
            assert_eq!(
                garden.refusal(sender, "send", json!({ "text": "buy" })).await,
                Some(Code::Forbidden)
            );
        }
        let folds = [Value::Null, "unapproved".into(), "unapproved".into(), "unapproved".into()];
        assert_eq!(garden.page(bob, json!({}), "folded").await, folds);
        assert_eq!(counts(bob).await[0], json!(["general", 3, 0]));
        assert_eq!(bob.call("search", json!({ "mentions": true })).await["messages"], json!([]));

        town.sleep(SOON).await;
        let found = garden.call(ada, "members", json!({ "text": "AM4" })).await;
        assert_eq!(each(&found["members"], "name"), ["spam4"]);
        let above = garden.call(bob, "members", json!({ "moderators": true })).await;
        assert_eq!(each(&above["members"], "role"), ["owner", "owner"], "Ada and the founder");
        garden.call(ada, "approve", json!({ "who": each(&found["members"], "account") })).await;
        let waiting = each(
            &garden.call(ada, "members", json!({ "waiting": true })).await["members"],
            "account",
        );
        assert_eq!(waiting.len(), 3);
        garden.call(ada, "ban", json!({ "who": waiting })).await;
        town.sleep(SOON).await;
        garden.say(&wave[3], "general", "a real person").await;
        bob.sees(&garden.room, &["hello", "a real person"]).await;
    });
}

#[test]
fn what_a_senders_node_lets_pass_before_it_hears_of_a_rule_is_folded_and_stays_valid() {
    let cases = [
        ("set_rules", json!({ "slow_mode": "1m" }), "slow_mode", Code::Throttled),
        ("set_rules", json!({ "max_mentions": 1 }), "mentions", Code::Invalid),
        ("time_out", json!({ "who": "", "duration": "1m" }), "timeout", Code::Forbidden),
        ("set_channel", json!({ "channel": "general", "closed": true }), "closed", Code::Forbidden),
        (
            "set_channel",
            json!({ "channel": "general", "announcements": true }),
            "announcements",
            Code::Forbidden,
        ),
    ];
    Town::run(network(), async |town| {
        let first @ Garden { ada, bob, .. } = &Garden::new(&town).await;
        let who = bob.id().await;
        for (name, mut rule, fold, refusal) in cases {
            let room = text(&ada.call("create_community", json!({ "name": fold })).await["room"]);
            let garden =
                Garden { room, link: first.link.clone(), ada: ada.clone(), bob: bob.clone() };
            bob.call("join", garden.call(ada, "link", json!({})).await).await;
            garden.say(bob, "general", "@ada @cy from before").await;
            town.stall_streams(bob.node, true);
            rule.get_mut("who").into_iter().for_each(|it| *it = who.clone().into());
            garden.call(ada, name, rule).await;
            let spam = json!({ "text": "@ada @cy" });
            join(garden.call(bob, "send", spam.clone()), garden.call(bob, "send", spam.clone()))
                .await;
            town.stall_streams(bob.node, false);
            town.sleep(SOON).await;
            let folds = garden.page(ada, json!({}), "folded").await;
            assert_eq!((folds.len(), &folds[0], &folds[2]), (3, &Value::Null, &json!(fold)));
            _ = garden.refusal(bob, "send", spam.clone()).await;
            assert_eq!(garden.refusal(bob, "send", spam).await, Some(refusal));
        }
    });
}

#[test]
fn a_thread_has_one_level_stays_in_its_channel_and_outlives_its_root() {
    Town::run(network(), async |town| {
        let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
        let root = garden.say(ada, "seeds", "which beans?").await;
        let first = garden
            .call(bob, "send", json!({ "thread": root, "text": "broad", "via": "Zoe" }))
            .await;
        assert_eq!(
            (&first["thread"]["text"], &first["via"]),
            (&json!("which beans?"), &json!("Zoe"))
        );
        garden.call(ada, "send", json!({ "thread": first["id"], "text": "thanks" })).await;
        assert_eq!(garden.page(ada, json!({ "channel": "seeds" }), "replies").await, [2, 0, 0]);
        let stray = json!({ "thread": root, "channel": "news", "text": "x" });
        assert_eq!(garden.refusal(ada, "send", stray).await, Some(Code::Invalid));
        let unknown = json!({ "thread": "0".repeat(32), "text": "x" });
        assert_eq!(garden.refusal(ada, "send", unknown).await, Some(Code::NotFound));

        garden.call(ada, "delete", json!({ "message": root })).await;
        let cy = garden.join(&town, Node(0), "cy").await;
        garden.call(&cy, "send", json!({ "thread": first["id"], "text": "late" })).await;
        assert_eq!(
            garden.page(&cy, json!({ "thread": root }), "text").await,
            ["broad", "thanks", "late"]
        );
        let roots = garden.page(&cy, json!({ "channel": "seeds" }), "thread").await;
        assert_eq!(roots, vec![json!({ "id": root, "name": null, "text": null }); 3]);
    });
}

#[test]
fn a_call_to_the_room_that_races_its_senders_demotion_counts_everywhere_or_nowhere() {
    let mut outcomes = std::collections::BTreeSet::new();
    for (seed, lead) in (0..).zip([-2000i64, -60, -20, 0, 20, 2000]) {
        Town::run(Settings { seed, ..network() }, async |town| {
            let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
            let (cy, who) = (garden.join(&town, Node(0), "cy").await, bob.id().await);
            garden.call(ada, "set_role", json!({ "who": who, "role": "moderator" })).await;
            let after = async |wait: i64, person, name, fields| {
                town.sleep(Duration::from_millis(wait.max(0) as u64)).await;
                garden.call(person, name, fields).await
            };
            let demotion = after(lead, ada, "set_role", json!({ "who": who, "role": "member" }));
            join(demotion, after(-lead, bob, "send", json!({ "text": "@room look" }))).await;
            town.sleep(SOON).await;
            let called = garden.page(ada, json!({}), "mentions_me").await;
            assert_eq!(garden.page(&cy, json!({}), "mentions_me").await, called);
            assert_eq!(counts(&cy).await[0], json!(["general", 1, u8::from(called == [true])]));
            outcomes.insert(called == [true]);
        });
    }
    assert_eq!(outcomes.len(), 2);
}

#[test]
fn a_message_counts_as_one_mention_though_it_calls_the_room_too_and_a_members_call_as_none() {
    Town::run(network(), async |town| {
        let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
        let cy = garden.join(&town, bob.node, "cy").await;
        let mut ids = Vec::new();
        for (who, words) in
            [(ada, "@room and @bob"), (&cy, "@room"), (ada, "@room"), (&cy, "@room @bob")]
        {
            ids.push(garden.say(who, "seeds", words).await);
            town.sleep(SOON).await;
            counts(bob).await;
        }
        assert_eq!(counts(bob).await[2], json!(["seeds", 4, 3]));
        assert_eq!(counts(&cy).await[2], json!(["seeds", 2, 2]));
        garden.call(ada, "edit", json!({ "message": ids[2], "text": "nobody" })).await;
        town.sleep(SOON).await;
        assert_eq!(counts(bob).await[2], json!(["seeds", 4, 2]));
        cy.call("ignore", json!({ "who": ada.id().await })).await;
        assert_eq!(counts(&cy).await[2], json!(["seeds", 0, 0]));
    });
}

#[test]
fn one_who_is_demoted_cannot_edit_an_announcement_or_call_the_room_by_an_edit() {
    Town::run(network(), async |town| {
        let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
        let who = bob.id().await;
        garden.call(ada, "set_channel", json!({ "channel": "news", "announcements": true })).await;
        garden.call(ada, "set_role", json!({ "who": who, "role": "moderator" })).await;
        town.sleep(SOON).await;
        let (news, plain) =
            (garden.say(bob, "news", "one").await, garden.say(bob, "seeds", "two").await);
        garden.call(ada, "set_role", json!({ "who": who, "role": "member" })).await;
        town.sleep(SOON).await;
        let refused = Some(Code::Forbidden);
        for (message, words, code) in
            [(&news, "x", refused), (&plain, "@room", refused), (&plain, "x", None)]
        {
            assert_eq!(
                garden.refusal(bob, "edit", json!({ "message": message, "text": words })).await,
                code
            );
        }
    });
}

#[test]
fn an_open_report_outlasts_its_reporters_later_ones_that_were_dealt_with() {
    Town::run(network(), async |town| {
        let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
        for number in 0..260 {
            let about = json!({ "message": garden.say(ada, "general", &number.to_string()).await });
            garden.call(bob, "report", about.clone()).await;
            if number > 0 {
                garden.call(ada, ["dismiss", "delete"][number % 2], about).await;
            }
        }
        let reports = garden.call(ada, "reports", json!({})).await["reports"].take();
        assert_eq!((&reports[0]["message"]["text"], &reports[1]), (&json!("0"), &Value::Null));
    });
}

#[test]
fn a_report_reaches_moderators_and_ends_with_its_message_or_its_dismissal() {
    Town::run(network(), async |town| {
        let garden @ Garden { ada, bob, .. } = &Garden::new(&town).await;
        let cy = garden.join(&town, Node(0), "cy").await;
        let mut ids = Vec::new();
        for number in 0..21 {
            ids.push(json!({ "message": garden.say(&cy, "general", &number.to_string()).await }));
        }
        for id in &ids[..20] {
            garden.call(bob, "report", id.clone()).await;
        }
        assert_eq!(garden.refusal(bob, "report", ids[20].clone()).await, Some(Code::Invalid));
        assert_eq!(garden.refusal(bob, "reports", json!({})).await, Some(Code::Forbidden));
        assert_eq!(garden.refusal(bob, "dismiss", ids[0].clone()).await, Some(Code::Forbidden));
        garden.call(ada, "dismiss", ids[19].clone()).await;
        garden.call(ada, "delete", ids[18].clone()).await;
        town.sleep(SOON).await;
        assert_eq!(garden.refusal(bob, "report", ids[19].clone()).await, Some(Code::Invalid));
        town.sleep(SOON).await;
        let reports = garden.call(ada, "reports", json!({})).await["reports"].take();
        assert_eq!(
            (&reports[0]["message"]["text"], &reports[0]["by"]),
            (&json!("17"), &json!([bob.id().await]))
        );
        let open = async |who: &Person| who.me().await["rooms"][0]["community"]["reports"].clone();
        assert_eq!([open(ada).await, open(bob).await], [18, 0]);
        garden.call(ada, "ban", json!({ "who": [cy.id().await] })).await;
        assert_eq!(open(ada).await, 0);
    });
}
