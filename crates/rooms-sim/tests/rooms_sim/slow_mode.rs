//! A sender's node counts slow mode's pause from the same message as its readers do.

use std::time::Duration;

use client::Code;
use rooms_sim::{Person, Town};
use serde_json::json;

use crate::community::{Garden, SOON};
use crate::{RELAYS, network};

async fn slow_garden(town: &Town) -> Garden {
    let garden = Garden::new(town).await;
    garden.say(&garden.bob, "general", "before the rule").await;
    garden.call(&garden.ada, "set_rules", json!({ "slow_mode": "1h" })).await;
    town.sleep(SOON).await;
    garden
}

async fn must_wait(garden: &Garden, who: &Person) {
    loop {
        let send = json!({ "room": garden.room, "text": "again" });
        let refusal = who.try_once("send", send).await.expect_err("slow mode refuses it");
        if refusal.code == Code::Throttled {
            return assert!(refusal.retry_after() > Some(Duration::from_secs(3000)));
        }
        assert_eq!(refusal.code, Code::Unavailable);
    }
}

#[test]
fn a_pause_outlasts_a_restart_a_lost_file_and_a_move() {
    Town::run(network(), async |town| {
        let garden @ Garden { bob, .. } = &slow_garden(&town).await;
        garden.say(bob, "general", "one").await;
        must_wait(garden, bob).await;
        town.sleep(2 * SOON).await;
        town.stop(bob.node);
        town.start(bob.node);
        must_wait(garden, bob).await;
        town.wipe(bob.node);
        town.start(bob.node);
        must_wait(garden, bob).await;
        let copy = Person::new(&town, RELAYS[0], "copy");
        copy.import_copy(bob.call("export", json!({})).await).await;
        must_wait(garden, &copy).await;
    });
}

#[test]
fn what_one_sent_as_a_moderator_starts_a_pause() {
    Town::run(network(), async |town| {
        let garden @ Garden { ada, bob, .. } = &slow_garden(&town).await;
        let who = bob.id().await;
        garden.call(ada, "set_role", json!({ "who": who, "role": "moderator" })).await;
        town.sleep(SOON).await;
        garden.say(bob, "general", "one").await;
        garden.say(bob, "general", "two").await;
        garden.call(ada, "set_role", json!({ "who": who, "role": "member" })).await;
        town.sleep(SOON).await;
        must_wait(garden, bob).await;
    });
}

#[test]
fn a_send_that_has_failed_starts_no_pause() {
    Town::run(network(), async |town| {
        let garden @ Garden { bob, .. } = &slow_garden(&town).await;
        let stores = town.world().stores();
        stores.iter().for_each(|it| town.stop(*it));
        assert_eq!(
            garden.refusal(bob, "send", json!({ "text": "lost" })).await,
            Some(Code::Unavailable)
        );
        town.sleep(6 * SOON).await;
        stores.iter().for_each(|it| town.start(*it));
        garden.say(bob, "general", "one").await;
        must_wait(garden, bob).await;
    });
}
