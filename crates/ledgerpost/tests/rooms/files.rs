//! Files: their bytes, who may have them, and their limits.

use client::Code;
use serde_json::{Value, json};

use crate::support::*;

fn noise(size: usize) -> Vec<u8> {
    let mut data = vec![0; size];
    fastrand::fill(&mut data);
    data
}

impl Person {
    async fn share(&self, room: &str, data: &[u8]) -> Result<Value, client::Error> {
        self.endpoint().send_file(room, "seed list.txt", data, "", drop).await
    }

    async fn has(&self, message: &Value, data: &[u8]) -> bool {
        self.endpoint().fetch_file(message, drop).await.unwrap() == data
    }

    async fn is_denied(&self, message: &Value) -> Option<Code> {
        code(self.endpoint().fetch_file(message, drop).await)
    }
}

#[tokio::test]
async fn a_file_comes_whole_to_another_node_though_nodes_crash_during_its_upload() {
    let (mut cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    for data in [0, 1, 64_000, 64_001].map(noise) {
        assert!(bob.has(&ada.share(&room, &data).await.unwrap(), &data).await);
    }
    let (data, mut victims) = (noise(4_000_000), vec![RELAYS[0], 0]);
    let crash = |done: usize| {
        if let Some(node) = victims.pop_if(|_| done.is_multiple_of(1_280_000)) {
            cluster.restart(node).unwrap();
        }
    };
    let message = ada.endpoint().send_file(&room, "harvest.bin", &data, "", crash).await.unwrap();
    assert!(victims.is_empty());
    cluster.kill(RELAYS[0]);
    cluster.wipe(RELAYS[1]).unwrap();
    cluster.restart(RELAYS[1]).unwrap();
    assert!(bob.has(&message, &data).await);
    let found = bob.call("search", json!({ "text": "harvest" })).await;
    assert_eq!(found["messages"][0]["file"]["size"], data.len());
}

#[tokio::test]
async fn a_deleted_or_purged_file_is_gone_and_a_removed_member_or_a_store_has_none() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "private").await;
    let (cy, data) = (Person::new(&bob.node, "cy").await, b"her address, in plain words");
    cy.call("join", ada.call("link", json!({ "room": room })).await).await;
    let (deleted, purged) =
        (ada.share(&room, data).await.unwrap(), cy.share(&room, data).await.unwrap());
    assert!(bob.has(&deleted, data).await && bob.has(&purged, data).await);
    ada.call("delete", json!({ "room": room, "message": deleted["id"] })).await;
    ada.call("remove", json!({ "room": room, "who": cy.id().await, "ban": true, "purge": true }))
        .await;
    tokio::time::sleep(rooms::FRESH).await;
    let later = ada.share(&room, data).await.unwrap();
    assert!(bob.has(&later, data).await);
    assert_eq!(
        [bob.is_denied(&deleted).await, bob.is_denied(&purged).await],
        [Some(Code::NotFound); 2]
    );
    let upload = json!({ "room": room, "size": 1, "data": "eA==" });
    assert_eq!(
        [cy.is_denied(&later).await, cy.refusal("upload", upload).await],
        [Some(Code::Forbidden); 2]
    );
    assert_eq!(Person::new(&bob.node, "dee").await.is_denied(&later).await, Some(Code::NotFound));
    let mut grep = std::process::Command::new("grep");
    let found = grep.args(["-rqE", "her address|seed list"]).arg(&cluster.nodes()[0].data).status();
    assert_eq!(found.unwrap().code(), Some(1));
}

#[tokio::test]
async fn a_file_is_refused_past_its_size_or_a_quota_and_with_a_bad_name_or_token() {
    let (cluster, _dir) =
        network(&["api.user_quota.publish=\"1MB\"", "api.user_quota.read=\"1MB\""]).await;
    let (ada, bob, room) = pair(&cluster, "announcements").await;
    assert_eq!(code(ada.share(&room, &vec![0; 25_000_001]).await), Some(Code::TooLarge));
    let upload = json!({ "room": room, "size": 1, "data": "A".repeat(85_332) });
    for person in [&bob, &ada.device(json!({ "name": "reader", "read_only": true })).await] {
        assert_eq!(person.refusal("upload", upload.clone()).await, Some(Code::Forbidden));
    }
    let piece = ada.call("upload", upload).await["piece"].take();
    let file = |name: &str, count, text| json!({ "room": room, "name": name, "pieces": vec![&piece; count], "text": "x".repeat(text) });
    for (fields, expected) in [
        (file(&"x".repeat(255), 390, 40_000), None),
        (file("x", 391, 0), Some(Code::TooLarge)),
        (file("x", 1, 40_001), Some(Code::TooLarge)),
        (file("../x", 1, 0), Some(Code::Invalid)),
        (file("x\u{202e}gpj.exe", 1, 0), Some(Code::Invalid)),
    ] {
        assert_eq!(ada.refusal("send_file", fields).await, expected);
    }
    let data = noise(700_000);
    let message = ada.share(&room, &data).await.unwrap();
    assert_eq!(code(ada.share(&room, &data).await), Some(Code::OverQuota));
    assert!(bob.has(&message, &data).await);
    let mut fetched = 0;
    let again = bob.endpoint().fetch_file(&message, |done| fetched = done).await;
    assert_eq!((code(again), fetched), (Some(Code::OverQuota), 0));
    bob.call("messages", json!({ "room": room })).await;
}

#[tokio::test]
async fn no_upload_uses_a_quota_up_with_offsets_or_without() {
    let (cluster, _dir) = network(&["api.user_quota.publish=\"1MB\""]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    for (person, has_offsets) in [(ada, true), (bob, false)] {
        let upload = |name: &str, piece: u64| {
            let (offset, data) = (has_offsets.then_some(piece * 64_000), "A".repeat(85_332));
            json!({ "room": room, "name": name, "size": 640_000, "offset": offset, "data": data })
        };
        // Pieces swap, and one is retried.
        for piece in [0, 2, 1, 3, 3, 4, 5, 6, 7, 8, 9] {
            person.call("upload", upload("a", piece)).await;
        }
        assert_eq!(code(person.try_once("upload", upload("b", 0)).await), Some(Code::OverQuota));
        let mut taken = 0;
        while code(person.try_once("upload", upload("a", taken)).await) != Some(Code::OverQuota) {
            taken += 1;
        }
        assert!(taken <= if has_offsets { 0 } else { 4 }, "{taken} pieces were taken");
        person.call("send", json!({ "room": room, "text": "hello" })).await;
    }
}

#[tokio::test]
async fn a_bad_name_is_refused_before_any_piece_is_stored() {
    let (cluster, _dir) = network(&[]).await;
    let (ada, _, room) = pair(&cluster, "public").await;
    let mut stored = 0;
    let sent = ada.endpoint().send_file(&room, "a\\b", b"rows", "", |done| stored = done).await;
    assert_eq!((code(sent), stored), (Some(Code::Invalid), 0));
}

#[tokio::test]
#[should_panic(expected = "the piece is refused")]
async fn a_piece_is_stored_through_an_uplink_of_400_kbit() {
    let (cluster, _dir) = network(&["uplink=\"50kB/s\""]).await;
    let (ada, _, room) = pair(&cluster, "public").await;
    let upload = json!({ "room": room, "size": 1, "data": "A".repeat(85_332) });
    ada.try_once("upload", upload).await.expect("the piece is refused");
}
