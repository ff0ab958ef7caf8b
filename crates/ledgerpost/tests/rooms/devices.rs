//! Tokens for devices, signing up, and the accounts of revoked users.

use client::{Client, Code, Start};
use serde_json::json;

use crate::support::*;

#[tokio::test]
async fn a_limited_token_does_no_more_than_it_was_given_and_makes_no_better_one() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, _, room) = pair(&cluster, "private").await;
    let other = text(&ada.call("create", json!({ "name": "Other" })).await["room"]);
    let reader = ada.device(json!({ "name": "reader", "read_only": true })).await;
    let bot = ada.device(json!({ "name": "bot", "rooms": [room] })).await;
    let guest = ada.device(json!({ "name": "guest", "expires_in": "1h" })).await;
    let after = bot.me().await["cursor"].take();
    bot.say(&room, "from the bot").await;
    guest.say(&other, "elsewhere").await;
    assert_eq!(reader.texts(&other).await, ["elsewhere"]);
    assert_eq!(each(&bot.me().await["rooms"], "id"), [&*room]);
    assert_eq!(
        each(&bot.call("updates", json!({ "after": after })).await["messages"], "text"),
        ["from the bot"]
    );
    assert_eq!(bot.refusal("messages", json!({ "room": other })).await, Some(Code::NotFound));
    assert_eq!(
        reader.refusal("send", json!({ "room": room, "text": "x" })).await,
        Some(Code::Forbidden)
    );
    assert_eq!(reader.refusal("link", json!({ "room": room })).await, Some(Code::Forbidden));
    for device in [&reader, &bot, &guest] {
        assert_eq!(device.refusal("export", json!({})).await, Some(Code::Forbidden));
        assert_eq!(
            device.refusal("add_device", json!({ "name": "x" })).await,
            Some(Code::Forbidden)
        );
    }
    for (device, reading) in [(reader, None), (bot, Some(Code::Forbidden))] {
        let client = Client::connect(device.endpoint()).await.unwrap();
        assert_eq!(code(client.publish("topic", "x").await), Some(Code::Forbidden));
        assert_eq!(code(client.history("topic", Start::Latest, 1).await), reading);
    }
}

#[tokio::test]
async fn a_token_that_expires_loses_its_open_streams() {
    let (cluster, _dir) = network(&[]).await;
    let ada = Person::new(&cluster.nodes()[RELAYS[0]], "ada").await;
    let guest = ada.device(json!({ "name": "guest", "expires_in": "10s" })).await;
    let client = Client::connect(guest.endpoint()).await.unwrap();
    let mut stream = client.subscribe("topic", None).await.unwrap();
    assert_eq!(
        code(tokio::time::timeout(PATIENCE, stream.next()).await.unwrap()),
        Some(Code::Unauthorized)
    );
    assert_eq!(guest.refusal("me", json!({})).await, Some(Code::Unauthorized));
    assert_eq!(ada.call("devices", json!({})).await["devices"], json!([]));
}

#[tokio::test]
async fn a_restored_backup_revives_no_revoked_device() {
    let (mut cluster, _dir) = network(&[]).await;
    let ada = Person::new(&cluster.nodes()[RELAYS[0]], "ada").await;
    let [lost, kept] =
        [ada.device(json!({ "name": "lost" })).await, ada.device(json!({ "name": "kept" })).await];
    let file = ada.node.config.with_file_name("users.db");
    let backup = std::fs::read(&file).unwrap();
    kept.call("revoke_device", json!({ "name": "lost" })).await;
    assert_eq!(lost.refusal("me", json!({})).await, Some(Code::Unauthorized));
    let owed =
        async || ada.node.endpoint().status().await.unwrap().other["revocations_owed"].clone();
    eventually(false, owed).await;

    cluster.wipe(RELAYS[0]).unwrap();
    std::fs::write(&file, backup).unwrap();
    cluster.restart(RELAYS[0]).unwrap();
    assert_eq!(lost.refusal("me", json!({})).await, Some(Code::Unauthorized));
    eventually(true, async || ada.node.endpoint().confirm_users().await.is_ok()).await;
    assert_eq!(lost.refusal("me", json!({})).await, Some(Code::Unauthorized));
    assert_eq!(each(&kept.call("devices", json!({})).await["devices"], "name"), ["kept"]);
}

#[tokio::test]
async fn a_sign_up_link_admits_as_many_as_it_says_until_it_ends() {
    let (cluster, _dir) = network(&[]).await;
    let admin = Person::admin(&cluster.nodes()[RELAYS[0]]);
    let guest = Person { token: "none".into(), ..admin.clone() };
    let form = async |link| json!({ "code": admin.call("sign_up_link", link).await["code"], "name": "Зоя" });
    let (twice, expired) =
        (form(json!({ "uses": 2 })).await, form(json!({ "expires_in": "0s" })).await);
    let nameless = json!({ "code": twice["code"], "name": "" });
    assert_eq!(guest.refusal("sign_up", nameless).await, Some(Code::Invalid));
    for _ in 0..2 {
        let token = text(&guest.call("sign_up", twice.clone()).await["token"]);
        assert_eq!(Person { token, ..guest.clone() }.me().await["name"], "Зоя");
    }
    for form in [twice, expired] {
        assert_eq!(guest.refusal("sign_up", form).await, Some(Code::Forbidden));
    }
    let closed = form(json!({})).await;
    admin.call("close_sign_ups", json!({})).await;
    assert_eq!(guest.refusal("sign_up", closed).await, Some(Code::Forbidden));
}

#[tokio::test]
async fn revoking_a_user_ends_their_devices_and_only_the_operator_can_hand_the_account_on() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    let (id, phone) = (bob.id().await, bob.device(json!({ "name": "phone" })).await);
    ada.say(&room, "for Bob").await;
    bob.node.endpoint().revoke_user("bob").await.unwrap();
    assert_eq!(phone.refusal("me", json!({})).await, Some(Code::Unauthorized));
    let (namesake, admin) = (Person::new(&bob.node, "bob").await, Person::admin(&bob.node));
    assert_eq!(namesake.me().await["rooms"], json!([]));

    let recovered = admin.call("recover", json!({ "user": "bob" })).await["accounts"][0].take();
    namesake.call("import", json!({ "account": recovered })).await;
    assert_eq!((namesake.id().await, namesake.texts(&room).await), (id, vec!["for Bob".into()]));
}

#[tokio::test]
async fn a_restore_revives_no_use_of_a_sign_up_link_and_takes_none_away() {
    let (mut cluster, _dir) = network(&[]).await;
    let admin = Person::admin(&cluster.nodes()[RELAYS[0]]);
    let file = admin.node.config.with_file_name("users.db");
    for (is_closed, left) in [(false, 2), (true, 0)] {
        let code = admin.call("sign_up_link", json!({ "uses": 3 })).await["code"].take();
        let (form, backup) =
            (json!({ "code": code, "name": "Ada" }), std::fs::read(&file).unwrap());
        admin.call("sign_up", form.clone()).await;
        if is_closed {
            admin.call("close_sign_ups", json!({})).await;
        }
        let owed =
            async || admin.endpoint().status().await.unwrap().other["revocations_owed"].clone();
        eventually(false, owed).await;
        cluster.wipe(RELAYS[0]).unwrap();
        std::fs::write(&file, backup).unwrap();
        cluster.restart(RELAYS[0]).unwrap();
        for _ in 0..left {
            admin.call("sign_up", form.clone()).await;
        }
        assert_eq!(admin.refusal("sign_up", form).await, Some(Code::Forbidden));
    }
}

#[tokio::test]
async fn a_user_whom_one_start_lacked_has_their_account_at_the_next() {
    let (mut cluster, _dir) = network(&[]).await;
    let cy = Person::new(&cluster.nodes()[RELAYS[1]], "cy").await;
    let (admin, file) = (Person::admin(&cy.node), cy.node.config.with_file_name("users.db"));
    let wrong = std::fs::read(&file).unwrap();
    let (ada, bob, room) = pair(&cluster, "private").await;
    ada.say(&room, "for Bob").await;
    let (id, right) = (bob.id().await, std::fs::read(&file).unwrap());
    for users in [wrong, right] {
        cluster.kill(RELAYS[1]);
        std::fs::write(&file, users).unwrap();
        cluster.restart(RELAYS[1]).unwrap();
        admin.me().await;
    }
    admin.endpoint().confirm_users().await.unwrap();
    assert_eq!(bob.id().await, id);
    assert_eq!(bob.texts(&room).await, ["for Bob"]);
}

#[tokio::test]
async fn users_whose_file_is_lost_and_a_renamed_admin_have_their_rooms_and_no_namesake_has() {
    let (mut cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    ada.say(&room, "for Bob").await;
    let (admin, mal) = (Person::admin(&bob.node), Person::new(&bob.node, "mal").await);
    let ids = [admin.id().await, bob.id().await, mal.id().await];
    admin.endpoint().revoke_user("mal").await.unwrap();

    cluster.kill(RELAYS[1]);
    std::fs::remove_file(bob.node.config.with_file_name("users.db")).unwrap();
    let config = std::fs::read_to_string(&bob.node.config).unwrap();
    let renamed = config.replace("admin_name = \"admin\"", "admin_name = \"ops\"");
    assert_ne!(renamed, config);
    std::fs::write(&bob.node.config, renamed).unwrap();
    cluster.restart(RELAYS[1]).unwrap();

    assert_eq!(admin.id().await, ids[0]);
    let mal = Person::new(&bob.node, "mal").await;
    assert_eq!(bob.id().await, ids[1]);
    assert_eq!(bob.texts(&room).await, ["for Bob"]);
    assert_ne!(mal.id().await, ids[2]);
}

#[tokio::test]
async fn accounts_go_to_no_namesake_though_all_else_is_lost() {
    let (mut cluster, _dir) = network(&[]).await;
    let node = cluster.nodes()[RELAYS[0]].clone();
    let first = Person::new(&node, "bob").await.id().await;
    Person::new(&node, "eve").await;
    node.endpoint().revoke_user("eve").await.unwrap();
    cluster.kill(RELAYS[0]);
    for name in ["users.db", "users.key"] {
        std::fs::remove_file(node.config.with_file_name(name)).unwrap();
    }
    cluster.restart(RELAYS[0]).unwrap();
    let is_suspended =
        async || node.endpoint().status().await.is_ok_and(|it| it.other["users_restored"] == true);
    eventually(true, is_suspended).await;
    node.endpoint().confirm_users().await.unwrap();

    let kept = Person::admin(&node).call("recover", json!({ "user": "bob" })).await;
    assert_eq!(kept["accounts"].as_array().unwrap().len(), 1);
    assert_ne!(Person::new(&node, "bob").await.id().await, first);
}

#[tokio::test]
async fn devices_count_in_their_users_quota_and_can_always_be_revoked() {
    let (cluster, _dir) = network(&["api.user_quota.publish='2KB'"]).await;
    let ada = Person::new(&cluster.nodes()[RELAYS[0]], "ada").await;
    let named = |number: u8| json!({ "name": format!("d{number}") });
    for number in 0..4 {
        ada.device(named(number)).await;
    }
    ada.call("revoke_device", named(0)).await;
    assert_eq!(code(ada.try_once("add_device", named(0)).await), Some(Code::OverQuota));
}

#[tokio::test]
async fn a_stream_gives_nothing_that_was_published_after_its_token_expired() {
    let (cluster, _dir) = network(&[]).await;
    let ada = Person::new(&cluster.nodes()[RELAYS[0]], "ada").await;
    let publisher = Client::connect(ada.endpoint()).await.unwrap();
    let expire = async |life: &str| {
        let guest = ada.device(json!({ "name": life, "expires_in": life })).await;
        let client = Client::connect(guest.endpoint()).await.unwrap();
        let mut stream = client.subscribe(life, None).await.unwrap();
        eventually(Some(Code::Unauthorized), async || guest.refusal("me", json!({})).await).await;
        publisher.publish(life, "too late").await.unwrap();
        assert_eq!(code(stream.next().await), Some(Code::Unauthorized));
    };
    tokio::join!(expire("10s"), expire("12s"));
}

#[tokio::test]
async fn sign_up_links_end_with_the_admin_token_that_made_them() {
    let (mut cluster, _dir) = network(&[]).await;
    let thief = Person::admin(&cluster.nodes()[RELAYS[0]]);
    let form = async |admin: &Person| json!({ "code": admin.call("sign_up_link", json!({})).await["code"], "name": "Ada" });
    let stolen = form(&thief).await;
    cluster.kill(RELAYS[0]);
    let admin = Person { token: "another".into(), ..thief };
    let config = std::fs::read_to_string(&admin.node.config).unwrap();
    std::fs::write(&admin.node.config, config.replace(&thief.token, &admin.token)).unwrap();
    let mut command = std::process::Command::new(BINARY);
    assert!(
        command
            .args(["admin-token", "--config"])
            .arg(&admin.node.config)
            .status()
            .unwrap()
            .success()
    );
    cluster.restart(RELAYS[0]).unwrap();
    admin.call("sign_up", form(&admin).await).await;
    assert_eq!(admin.refusal("sign_up", stolen).await, Some(Code::Forbidden));
}

#[tokio::test]
async fn a_link_gives_as_many_tokens_as_it_has_uses_though_sign_ups_fail_or_race() {
    let (cluster, _dir) = network(&[]).await;
    let admin = Person::admin(&Person::new(&cluster.nodes()[RELAYS[0]], "bob").await.node);
    let link = admin.call("sign_up_link", json!({ "uses": 3 })).await;
    let form = json!({ "code": link["code"], "name": "Ada" });
    let [file, aside] = ["users.db", "aside"].map(|it| admin.node.config.with_file_name(it));
    std::fs::rename(&file, &aside).unwrap();
    std::fs::create_dir(&file).unwrap();
    assert_eq!(code(admin.try_once("sign_up", form.clone()).await), Some(Code::Unavailable));
    std::fs::remove_dir(&file).unwrap();
    std::fs::rename(&aside, &file).unwrap();
    let mut tries = tokio::task::JoinSet::new();
    for (admin, form) in std::iter::repeat_n((admin, form), 8) {
        tries.spawn(async move { admin.refusal("sign_up", form).await });
    }
    assert_eq!(tries.join_all().await.iter().filter(|it| it.is_none()).count(), 3);
}
