//! What cursors, read marks and pages say after a start on old files.

use std::path::Path;
use std::process::Command;

use serde_json::json;

use crate::support::*;

/// Makes `to` a copy of `from`.
fn copy(from: &Path, to: &Path) {
    _ = std::fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[tokio::test]
async fn what_was_read_stays_read_on_an_old_data_folder() {
    let (mut cluster, dir) = network(&[]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    bob.sees(&room, &[]).await;
    cluster.kill(RELAYS[1]);
    copy(&bob.node.data, &dir.path().join("old"));
    cluster.restart(RELAYS[1]).unwrap();
    let read = ada.say(&room, "read").await;
    ada.say(&room, "unread").await;
    bob.sees(&room, &["read", "unread"]).await;
    bob.call("mark_read", json!({ "room": room, "message": read })).await;
    // This saves the account, and its marks with it.
    bob.call("rename", json!({ "name": "Bob" })).await;
    cluster.kill(RELAYS[1]);
    copy(&dir.path().join("old"), &bob.node.data);
    cluster.restart(RELAYS[1]).unwrap();
    bob.sees(&room, &["read", "unread"]).await;
    assert_eq!(bob.me().await["rooms"][0]["unread"], 1);
}

#[tokio::test]
async fn a_cursor_skips_nothing_of_a_room_that_restored_accounts_lack() {
    let (mut cluster, dir) = network(&["impairment.rtt=100ms"]).await;
    let (ada, bob, room) = pair(&cluster, "public").await;
    let cy = Person::new(&bob.node, "cy").await;
    cy.me().await;
    let (file, old) = (bob.node.config.with_file_name("accounts.db"), dir.path().join("old"));
    std::fs::copy(&file, &old).unwrap();
    cy.call("join", ada.call("link", json!({ "room": room })).await).await;
    let news = json!({ "after": cy.me().await["cursor"] });
    ada.say(&room, "hello").await;
    cy.sees(&room, &["hello"]).await;
    cluster.kill(RELAYS[1]);
    std::fs::copy(&old, &file).unwrap();
    cluster.restart(RELAYS[1]).unwrap();
    assert_eq!(each(&cy.call("updates", news).await["messages"], "text"), ["hello"]);
}
