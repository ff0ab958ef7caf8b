//! What a user has been told or has chosen through one sibling, and what she finds on the other.

use std::time::Duration;

use rooms_sim::{Person, Town, each, text};
use serde_json::{Value, json};
use sim::{Blocks, Node, Settings};

const RELAYS: [Node; 3] = [Node(3), Node(4), Node(5)];
const SOON: Duration = Duration::from_secs(10);
const MINUTE: Duration = Duration::from_secs(60);

struct Garden {
    town: Town,
    room: String,
    /// Ada on the first sibling, and on the second.
    here: Person,
    there: Person,
    /// He owns the room.
    bob: Person,
}

fn in_garden(script: impl AsyncFnOnce(Garden)) {
    in_room("private", script)
}

fn in_room(kind: &str, script: impl AsyncFnOnce(Garden)) {
    Town::run(Settings { stores: 3, relays: 3, ..Settings::default() }, async |town| {
        let (here, bob) =
            (Person::new(&town, RELAYS[0], "ada"), Person::new(&town, RELAYS[2], "bob"));
        let there = town.add_sibling(&here, RELAYS[1]).await;
        let (call, fields) = match kind {
            "community" => ("create_community", json!({ "name": "Garden", "channels": ["poll"] })),
            _ => ("create", json!({ "name": "Garden", "kind": kind })),
        };
        let room = text(&bob.call(call, fields).await["room"]);
        here.call("join", bob.call("link", json!({ "room": room })).await).await;
        there.sees(&room, &[]).await;
        town.sleep(3 * MINUTE).await;
        script(Garden { town, room, here, there, bob }).await
    })
}

impl Garden {
    async fn call(&self, who: &Person, name: &str, mut fields: Value) -> Value {
        fields["room"] = self.room.clone().into();
        who.call(name, fields).await
    }

    async fn newcomer(&self) -> Person {
        let eve = Person::new(&self.town, self.bob.node, "eve");
        eve.call("join", self.call(&self.bob, "link", json!({})).await).await;
        eve
    }

    /// On the second sibling, in all her rooms.
    async fn unread(&self) -> u64 {
        let rooms = self.there.me().await["rooms"].take();
        rooms.as_array().into_iter().flatten().filter_map(|it| it["unread"].as_u64()).sum()
    }

    async fn invitations(&self, who: &Person) -> Vec<String> {
        each(&who.me().await["invitations"], "id")
    }

    async fn resume(&self) -> Value {
        self.here.me().await["resume"].take()
    }

    /// The `field` of all in this `list` that a client gets who resumes on the second sibling.
    async fn resumed(&self, resume: &Value, list: &str, field: &str) -> Vec<String> {
        self.town.sleep(SOON).await;
        let mut updates = self.there.call("updates", json!({ "resume": resume })).await;
        let mut all = each(&updates[list], field);
        while updates["more"] == true {
            updates = self.there.call("updates", json!({ "after": updates["cursor"] })).await;
            all.extend(each(&updates[list], field));
        }
        all
    }
}

#[test]
fn a_resume_tells_of_posts_that_have_come_hidden() {
    for kind in ["private", "public"] {
        for (is_purge, has_seen_eve) in [(true, false), (true, true), (false, true)] {
            in_room(kind, async |it| {
                let (plain, resume) = (it.bob.say(&it.room, "plain").await, it.resume().await);
                let early = if has_seen_eve { Some(it.newcomer().await) } else { None };
                it.town.sleep(SOON).await;
                it.town.stall_streams(it.there.node, true);
                let eve = match early {
                    Some(eve) => eve,
                    None => it.newcomer().await,
                };
                let spam = eve.say(&it.room, "spam").await;
                it.call(&eve, "react", json!({ "message": plain, "emoji": "👎" })).await;
                it.here.sees(&it.room, &["plain", "spam"]).await;
                match is_purge {
                    true => it.call(&it.bob, "purge", json!({ "who": eve.id().await })).await,
                    false => it.call(&it.bob, "delete", json!({ "message": spam })).await,
                };
                if has_seen_eve {
                    // Before it is refused, that reads the room's changes alone.
                    let denied = json!({ "room": it.room, "name": "Mine" });
                    assert!(it.there.refusal("describe", denied).await.is_some());
                }
                it.town.stall_streams(it.there.node, false);
                assert_eq!(it.resumed(&resume, "deleted", "id").await, [spam]);
                assert_eq!(it.resumed(&resume, "reactions", "emoji").await, ["👎"]);
            });
        }
    }
}

#[test]
fn a_resume_tells_of_changes_from_before_a_restart_and_repeats_no_old_message() {
    in_garden(async |it| {
        let (old, gone) = (it.bob.say(&it.room, "five").await, it.bob.say(&it.room, "gone").await);
        it.town.sleep(3 * MINUTE).await;
        let resume = it.resume().await;
        it.call(&it.bob, "edit", json!({ "message": old, "text": "six" })).await;
        it.call(&it.bob, "react", json!({ "message": old, "emoji": "👍" })).await;
        it.call(&it.bob, "delete", json!({ "message": gone })).await;
        it.there.sees(&it.room, &["six"]).await;
        it.town.sleep(SOON).await;
        it.town.restart(it.there.node);
        assert_eq!(it.resumed(&resume, "edited", "text").await, ["six"]);
        assert_eq!(it.resumed(&resume, "reactions", "emoji").await, ["👍"]);
        assert_eq!(it.resumed(&resume, "deleted", "id").await, [gone]);
        assert_eq!(it.resumed(&resume, "messages", "text").await, [""; 0]);
    });
}

#[test]
fn a_sibling_that_was_away_repeats_no_old_message_and_tells_of_its_edit() {
    for is_wiped in [false, true] {
        in_garden(async |it| {
            if is_wiped {
                it.town.wipe(it.there.node)
            } else {
                it.town.stop(it.there.node)
            }
            let old = it.bob.say(&it.room, "five").await;
            it.bob.say(&it.room, "plain").await;
            it.town.sleep(18 * MINUTE).await;
            let resume = it.resume().await;
            it.call(&it.bob, "edit", json!({ "message": old, "text": "six" })).await;
            it.bob.say(&it.room, "new").await;
            it.town.start(it.there.node);
            assert_eq!(it.resumed(&resume, "edited", "text").await, ["six"]);
            assert_eq!(it.resumed(&resume, "messages", "text").await, ["new"]);
        });
    }
}

#[test]
fn a_resume_gives_a_slow_clocks_message() {
    in_garden(async |it| {
        it.town.sleep(18 * MINUTE).await;
        let resume = it.resume().await;
        it.town.world().set_clock(it.bob.node, -3_600_000);
        it.town.restart(it.bob.node);
        it.bob.say(&it.room, "slow").await;
        assert_eq!(it.resumed(&resume, "messages", "text").await, ["slow"]);
    });
}

#[test]
fn a_mark_reaches_the_sibling_though_its_node_is_killed_at_its_answer() {
    for (channel, left) in [(None, 0), (Some("poll"), 1)] {
        in_room("community", async |it| {
            for channel in ["general", "poll"] {
                it.call(&it.bob, "send", json!({ "text": "news", "channel": channel })).await;
            }
            it.here.sees(&it.room, &["news"; 2]).await;
            it.town.eventually(2, async || it.unread().await).await;
            it.call(&it.here, "mark_read", json!({ "channel": channel })).await;
            it.town.restart(it.here.node);
            it.town.eventually(left, async || it.unread().await).await;
        });
    }
}

#[test]
fn a_mark_waits_for_its_room_and_for_the_messages_that_it_names() {
    for is_new_room in [false, true] {
        in_garden(async |mut it| {
            it.town.stall_streams(it.there.node, true);
            if is_new_room {
                it.room = text(&it.bob.call("create", json!({ "name": "Shed" })).await["room"]);
                it.here.call("join", it.call(&it.bob, "link", json!({})).await).await;
            }
            it.bob.say(&it.room, "news").await;
            it.here.sees(&it.room, &["news"]).await;
            it.call(&it.here, "mark_read", json!({})).await;
            it.town.sleep(2 * MINUTE).await;
            it.town.stall_streams(it.there.node, false);
            it.there.sees(&it.room, &["news"]).await;
            it.town.sleep(SOON).await;
            assert_eq!(it.unread().await, 0);
        });
    }
}

#[test]
fn what_a_room_held_at_a_join_is_read_on_a_sibling_that_had_the_room_and_was_behind() {
    Town::run(Settings { stores: 3, relays: 3, ..Settings::default() }, async |town| {
        let [ada, dan] = ["ada", "dan"].map(|it| Person::new(&town, RELAYS[0], it));
        let bob = Person::new(&town, RELAYS[2], "bob");
        let room = text(&bob.call("create", json!({ "name": "Garden" })).await["room"]);
        let link = bob.call("link", json!({ "room": room })).await;
        dan.call("join", link.clone()).await;
        let there = town.add_sibling(&ada, RELAYS[1]).await;
        dan.through(there.node).sees(&room, &[]).await;
        town.stop(there.node);
        bob.say(&room, "before").await;
        ada.call("join", link).await;
        bob.say(&room, "after").await;
        town.sleep(SOON).await;
        town.start(there.node);
        there.sees(&room, &["before", "after"]).await;
        town.sleep(MINUTE).await;
        for person in [ada, there] {
            assert_eq!(person.me().await["rooms"][0]["unread"], 1);
        }
    });
}

#[test]
fn an_invitation_that_was_accepted_is_closed_on_a_sibling_that_was_away() {
    in_garden(async |mut it| {
        it.town.stop(it.there.node);
        it.room = text(&it.bob.call("create", json!({ "name": "Shed" })).await["room"]);
        it.call(&it.bob, "invite", json!({ "who": it.here.id().await })).await;
        it.town.eventually(1, async || it.invitations(&it.here).await.len()).await;
        it.here.call("accept", json!({ "invitation": it.invitations(&it.here).await[0] })).await;
        it.call(&it.here, "leave", json!({})).await;
        it.town.start(it.there.node);
        it.town.sleep(MINUTE).await;
        assert_eq!(it.invitations(&it.there).await, [""; 0]);
    });
}

#[test]
fn a_mark_that_is_made_in_an_outage_follows_it() {
    in_garden(async |it| {
        it.bob.say(&it.room, "news").await;
        it.here.sees(&it.room, &["news"]).await;
        let cut = it.town.world().partition(&[it.here.node], Blocks::Both);
        it.call(&it.here, "mark_read", json!({})).await;
        it.town.sleep(2 * MINUTE).await;
        it.town.stop(it.here.node);
        it.town.world().heal(cut);
        assert_eq!(it.unread().await, 1);
        it.town.start(it.here.node);
        it.town.eventually(0, async || it.unread().await).await;
    });
}
