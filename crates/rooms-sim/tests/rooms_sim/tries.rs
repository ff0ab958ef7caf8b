//! One send is one message, though two nodes with its account each make a try.

use std::time::Duration;

use futures_util::future::join;
use rooms_sim::{Person, Town, each, text};
use serde_json::{Value, json};
use sim::{Node, Settings};

const SOON: Duration = Duration::from_secs(6);
const RELAYS: [Node; 3] = [Node(3), Node(4), Node(5)];

struct Garden {
    town: Town,
    room: String,
    /// One account on two nodes.
    adas: [Person; 2],
    /// The owner of the community.
    bob: Person,
}

fn in_garden(script: impl AsyncFnOnce(Garden)) {
    Town::run(Settings { stores: 3, relays: 3, ..Settings::default() }, async |town| {
        let [first, second, bob] =
            [0, 1, 2].map(|at| Person::new(&town, RELAYS[at], ["ada", "ada", "bob"][at]));
        let made = json!({ "name": "Garden", "channels": ["poll"] });
        let room = text(&bob.call("create_community", made).await["room"]);
        first.call("join", bob.call("link", json!({ "room": room })).await).await;
        second.import_copy(first.call("export", json!({})).await).await;
        let garden = Garden { town, room, adas: [first, second], bob };
        for ada in &garden.adas {
            garden.call(ada, "messages", json!({})).await;
        }
        script(garden).await
    })
}

impl Garden {
    async fn call(&self, who: &Person, name: &str, mut fields: Value) -> Value {
        fields["room"] = self.room.clone().into();
        who.call(name, fields).await
    }

    async fn send(&self, through: usize, failovers: u8) -> String {
        let fields = json!({ "text": "hello @bob", "key": "k", "failovers": failovers });
        text(&self.call(&self.adas[through], "send", fields).await["id"])
    }

    /// Makes two tries with the first under another name, and does something in between. Neither has heard of the
    /// other as it signs its own. Returns the ids of the two, and of the one that stays.
    async fn cross(
        &self,
        [early, late]: [usize; 2],
        between: impl AsyncFnOnce(&str),
    ) -> ([String; 2], String) {
        self.town.stall_streams(RELAYS[late], true);
        self.adas[early].call("rename", json!({ "name": "Lovelace" })).await;
        let first = self.send(early, 0).await;
        self.town.sleep(SOON).await;
        between(&first).await;
        let second = self.send(late, 0).await;
        assert_ne!(first, second, "the tries have not crossed");
        self.town.stall_streams(RELAYS[late], false);
        self.town.sleep(SOON).await;
        let stays = self.shown().await.first().map(|it| text(&it["id"])).unwrap_or_default();
        ([first, second], stays)
    }

    /// Bob's page, whose ids and texts all nodes agree on.
    async fn shown(&self) -> Vec<Value> {
        let page = self.call(&self.bob, "messages", json!({})).await["messages"].take();
        for ada in &self.adas {
            let other = &self.call(ada, "messages", json!({})).await["messages"];
            for field in ["id", "text", "sent_at"] {
                assert_eq!(each(other, field), each(&page, field));
            }
        }
        page.as_array().unwrap().clone()
    }
}

/// Either node's try may be the one that stays, so each goes first once.
fn in_both_orders(script: impl AsyncFn(Garden, [usize; 2])) {
    for order in [[0, 1], [1, 0]] {
        in_garden(async |garden| script(garden, order).await);
    }
}

#[test]
fn what_names_either_try_counts_for_the_one_message() {
    in_both_orders(async |garden, order| {
        let (bob, ada) = (&garden.bob, &garden.adas[order[0]]);
        let amend = async |id: &str| {
            garden.call(ada, "edit", json!({ "message": id, "text": "edited" })).await;
            garden.call(bob, "react", json!({ "message": id, "emoji": "👍" })).await;
            garden.call(bob, "send", json!({ "reply_to": id, "text": "reply" })).await;
            garden.call(bob, "send", json!({ "thread": id, "text": "thread" })).await;
            garden.call(bob, "report", json!({ "message": id })).await;
        };
        let (ids, stays) = garden.cross(order, amend).await;
        let shown = garden.shown().await;
        assert_eq!(each(&json!(shown), "text"), ["edited", "reply", "thread"]);
        assert_eq!(
            (&shown[0]["reactions"][0]["count"], &shown[0]["replies"]),
            (&json!(1), &json!(1))
        );
        for quote in [&shown[1]["reply_to"], &shown[2]["thread"]] {
            assert_eq!([&quote["id"], &quote["text"]], [&stays, "edited"]);
        }
        let found = bob.call("search", json!({ "text": "edited" })).await;
        assert_eq!(each(&found["messages"], "id"), [&*stays]);
        for (count, id) in ids.iter().enumerate() {
            garden.call(ada, "report", json!({ "message": id })).await;
            garden.call(ada, "send", json!({ "thread": id, "text": "more" })).await;
            let thread = garden.call(ada, "messages", json!({ "thread": id })).await;
            assert_eq!(each(&thread["messages"], "id").len(), 2 + count);
        }
        garden.call(bob, "unreact", json!({ "message": ids[1], "emoji": "👍" })).await;
        garden.town.sleep(SOON).await;
        assert_eq!(garden.shown().await[0]["reactions"], json!([]));
        let reports = async || garden.call(bob, "reports", json!({})).await["reports"].take();
        assert_eq!(
            Vec::from_iter(reports().await.as_array().unwrap().iter().map(|it| length(&it["by"]))),
            [2]
        );
        garden.call(bob, "dismiss", json!({ "message": ids[1] })).await;
        assert_eq!(reports().await, json!([]));

        // A node that reads it all anew comes to the same.
        garden.town.wipe(RELAYS[2]);
        garden.town.start(RELAYS[2]);
        let shown = garden.shown().await;
        assert_eq!([&shown[0]["id"], &shown[0]["replies"]], [&json!(stays), &json!(3)]);
    });
}

fn length(list: &Value) -> usize {
    list.as_array().unwrap().len()
}

#[test]
fn a_try_that_takes_anothers_place_is_not_news_again() {
    let replaced = std::cell::Cell::new(0);
    in_both_orders(async |garden, order| {
        let (bob, start) = (&garden.bob, garden.bob.me().await["cursor"].take());
        let mut before = Value::Null;
        let read = async |_: &str| {
            garden.call(bob, "mark_read", json!({})).await;
            garden.call(&garden.adas[order[0]], "send", json!({ "text": "next" })).await;
            garden.town.sleep(SOON).await;
            before = bob.call("updates", json!({ "after": start })).await;
        };
        let ([first, _], stays) = garden.cross(order, read).await;
        assert_eq!(garden.shown().await[0]["position"], before["messages"][0]["position"]);
        let counts = &bob.me().await["rooms"][0];
        assert_eq!([&counts["unread"], &counts["mentions"]], [1, 0]);

        let all = bob.call("updates", json!({ "after": start })).await;
        assert_eq!(each(&all["messages"], "text"), ["hello @bob", "next"]);
        let since = bob.call("updates", json!({ "after": before["cursor"] })).await;
        let gone = Vec::from_iter((first != stays).then_some(&*first));
        assert_eq!(each(&since["messages"], "id").len(), gone.len());
        assert_eq!(each(&since["messages"], "replaces"), gone);
        let deleted = each(&since["deleted"], "id");
        assert_eq!([deleted.contains(&first), deleted.contains(&stays)], [first != stays, false]);
        replaced.update(|it| it + gone.len());
    });
    assert_eq!(replaced.get(), 1);
}

#[test]
fn a_deletion_holds_for_a_try_that_comes_later() {
    for is_own in [true, false] {
        in_both_orders(async |garden, order| {
            let deleter = if is_own { &garden.adas[order[0]] } else { &garden.bob };
            let delete =
                async |id: &str| _ = garden.call(deleter, "delete", json!({ "message": id })).await;
            let (_, stays) = garden.cross(order, delete).await;
            assert_eq!(stays, "");
        });
    }
}

#[test]
fn a_deletion_of_either_try_is_told_under_both_ids() {
    for deleted in [0, 1] {
        in_both_orders(async |garden, order| {
            let (mut ids, _) = garden.cross(order, async |_| {}).await;
            let after = garden.bob.me().await["cursor"].take();
            garden.call(&garden.adas[0], "delete", json!({ "message": ids[deleted] })).await;
            garden.town.sleep(SOON).await;
            assert_eq!(garden.shown().await.len(), 0);
            let mut told =
                each(&garden.bob.call("updates", json!({ "after": after })).await["deleted"], "id");
            told.sort();
            ids.sort();
            assert_eq!(told, ids);
        });
    }
}

#[test]
fn a_retry_elsewhere_brings_back_nothing_that_was_purged_or_deleted() {
    for name in ["purge", "delete"] {
        in_garden(async |garden| {
            let (id, ada) = (garden.send(0, 0).await, &garden.adas[0]);
            match name {
                "purge" => garden.call(&garden.bob, name, json!({ "who": ada.id().await })).await,
                _ => garden.call(ada, name, json!({ "message": id })).await,
            };
            for name in ["Lovelace", "Byron", "King"] {
                garden.adas[1].call("rename", json!({ "name": name })).await;
                garden.town.sleep(SOON).await;
            }
            assert_eq!(garden.send(1, 1).await, id);
            garden.town.sleep(SOON).await;
            assert_eq!(garden.shown().await.len(), 0);
        });
    }
}

#[test]
fn two_tabs_on_one_node_get_one_id_whatever_their_failovers() {
    in_garden(async |garden| {
        let (first, second) = join(garden.send(0, 0), garden.send(0, 1)).await;
        assert_eq!([&second, &garden.send(0, 16).await], [&first; 2]);
        garden.town.sleep(SOON).await;
        assert_eq!(garden.shown().await.len(), 1);
    });
}

#[test]
fn no_later_rule_refuses_the_retry_of_a_message_that_stands() {
    in_garden(async |garden| {
        let vote = json!({ "channel": "poll", "text": "yes", "key": "vote" });
        let id = garden.call(&garden.adas[0], "send", vote.clone()).await["id"].take();
        garden.call(&garden.bob, "set_channel", json!({ "channel": "poll", "closed": true })).await;
        garden.town.restart(RELAYS[0]);
        garden.town.sleep(SOON).await;
        for ada in &garden.adas {
            let again = garden.call(ada, "send", vote.clone()).await;
            assert_eq!([&again["id"], &again["folded"]], [&id, &Value::Null]);
        }
    });
}

#[test]
fn a_retry_during_a_join_makes_no_news_of_an_old_message() {
    for delay in (0..8).map(|it| Duration::from_millis(40 * it)) {
        in_garden(async |garden| {
            garden.send(0, 0).await;
            garden.call(&garden.bob, "send", json!({ "text": "next" })).await;
            garden.town.sleep(SOON).await;
            let cat = Person::new(&garden.town, Node(0), "cat");
            let link = garden.call(&garden.bob, "link", json!({})).await;
            let retry = async {
                garden.town.sleep(delay).await;
                garden.send(1, 0).await
            };
            join(cat.call("join", link), retry).await;
            garden.town.sleep(SOON).await;
            assert_eq!(cat.texts(&garden.room).await, ["hello @bob", "next"], "{delay:?}");
            assert_eq!(cat.me().await["rooms"][0]["unread"], 0, "{delay:?}");
        });
    }
}
