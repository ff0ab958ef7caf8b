//! One row that cannot be decoded, in each table that has rows of a room or of an account.

use std::path::Path;

use client::Code;
use fastrand::Rng;
use rusqlite::Connection;
use rusqlite::types::Value;
use serde_json::json;

use crate::support::*;
use crate::{assert_unshaken, twists};

const COLUMNS: [(&str, &str, &str); 6] = [
    ("accounts.db", "saved", "key value value"),
    ("accounts.db", "owners", "account user_key"),
    ("rooms.db", "saved", "key value value value"),
    ("rooms.db", "posts", "record author sent_at"),
    ("rooms.db", "rooms", "id last_position"),
    ("rooms.db", "notified", "value"),
];

/// A person with a room of their own.
struct Resident {
    person: Person,
    account: String,
    room: String,
}

impl Resident {
    async fn new(person: Person, hook: &str) -> Self {
        let room = text(&person.call("create", json!({ "name": "Garden" })).await["room"]);
        person.say(&room, "hello").await;
        person.sees(&room, &["hello"]).await;
        person.call("mark_read", json!({ "room": room })).await;
        person.call("add_webhook", json!({ "url": hook })).await;
        Self { account: person.id().await, person, room }
    }

    /// Each answer must be right, or say that there is damage.
    async fn is_served(&self) -> bool {
        let page = loop {
            match self.person.try_once("messages", json!({ "room": self.room })).await {
                Err(error) if error.is_temporary() && !error.to_string().contains("damaged") => {
                    tokio::time::sleep(std::time::Duration::from_millis(50)).await;
                }
                answer => break answer,
            }
        };
        match self.person.try_once("me", json!({})).await {
            Ok(me) => {
                assert_eq!(me["account"], self.account);
                self.person.call("updates", json!({ "after": 0 })).await;
                _ = self.person.try_once("push_key", json!({})).await;
            }
            refused => assert_eq!((code(refused), page.is_err()), (Some(Code::Unavailable), true)),
        }
        page.map(|it| assert_eq!(each(&it["messages"], "text"), ["hello"])).is_ok()
    }
}

/// Returns what was there.
fn swap(file: &Path, table: &str, column: &str, row: i64, value: &Value) -> Value {
    let database = Connection::open(file).unwrap();
    let read = format!("SELECT {column} FROM {table} WHERE rowid = {row}");
    let old = database.query_row(&read, [], |it| it.get(0)).expect("the row is still there");
    database
        .execute(
            &format!("UPDATE OR REPLACE {table} SET {column} = ? WHERE rowid = {row}"),
            [value],
        )
        .unwrap();
    old
}

fn any_row(rng: &mut Rng, file: &Path, table: &str) -> i64 {
    let sql =
        format!("SELECT rowid FROM {table} LIMIT 1 OFFSET ? % (SELECT count(*) FROM {table})");
    Connection::open(file).unwrap().query_row(&sql, [rng.u16(..)], |it| it.get(0)).unwrap()
}

#[tokio::test]
async fn a_damaged_row_stays_and_costs_at_most_its_own_room_or_account() {
    let (mut cluster, _dir) =
        network(&[r#"api.notifications.allowed_networks=["127.0.0.1/32"]"#]).await;
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let hook = format!("http://{}", listener.local_addr().unwrap());
    let (node, damage) = (cluster.nodes()[RELAYS[0]].clone(), Value::Blob(vec![0xff]));
    let mut residents = Vec::new();
    for name in ["ada", "bob"] {
        residents.push(Resident::new(Person::new(&node, name).await, &hook).await);
    }
    residents[0].person.call("push_key", json!({})).await;
    let served = async || {
        let all = futures_util::future::join_all(residents.iter().map(Resident::is_served));
        tokio::time::timeout(PATIENCE, all).await.unwrap().into_iter().filter(|it| *it).count()
    };
    let log = || std::fs::read_to_string(&node.log).unwrap();
    cluster.kill(RELAYS[0]);
    for mut rng in twists::seeds(1).map(Rng::with_seed) {
        for (name, table, columns) in COLUMNS {
            for column in columns.split(' ') {
                let file = if name == "rooms.db" {
                    node.data.join(name)
                } else {
                    node.config.with_file_name(name)
                };
                let (row, start) = (any_row(&mut rng, &file, table), log().len());
                println!("{name}: {table}.{column} of row {row}");
                let sound = swap(&file, table, column, row, &damage);
                cluster.restart(RELAYS[0]).unwrap();
                assert!(served().await >= 1);
                let words = "has a damaged row";
                eventually(true, async || log()[start..].contains(words)).await;
                assert!(log()[start..].lines().all(|it| !it.contains(words) || it.contains(name)));
                cluster.kill(RELAYS[0]);
                assert_eq!(swap(&file, table, column, row, &sound), damage);
            }
        }
    }
    cluster.restart(RELAYS[0]).unwrap();
    assert_eq!(served().await, 2);
    for Resident { person, .. } in &residents {
        assert_eq!(
            each(&person.call("subscriptions", json!({})).await["subscriptions"], "url").len(),
            1
        );
    }
    assert_unshaken(&cluster, "the damage");
}
