use std::fs;

use serde_json::json;

use super::usage_files::USAGE_FILE;
use super::*;

/// Too many for all their use to be written every minute.
const USERS: u64 = 5000;

fn open(home: &Path) -> Users {
    let config = Config::default();
    let (identity, pools) = (Identity::from_seed([7; 32]), Pools::new(&config, 1));
    let users = Users::open(&config, home, &home.join("data"), &identity, pools).unwrap();
    users.commons.set_allowance([1 << 40; 2], 3);
    users
}

fn crowded_home() -> tempfile::TempDir {
    let home = tempfile::tempdir().unwrap();
    let account =
        |n| json!({"profile": {"name": format!("u{n}")}, "token_hash": format!("{n:064}")});
    let file = json!({"format": 2, "users": Vec::from_iter((1..USERS).map(account))});
    fs::write(home.path().join(FILE), file.to_string()).unwrap();
    home
}

/// In each of so many minutes, each user reads a byte. Then the node crashes.
fn read_and_crash(home: &Path, minutes: usize) {
    let users = open(home);
    for _ in 0..minutes {
        for user in users.by_token_hash.read().values() {
            user.usage.add(Kind::Read, 1);
            user.usage.add_at(clock::wall_clock(), Kind::Read, <_>::default(), 1);
        }
        users.roll_usage(false);
    }
}

fn total(home: &Path, of: impl Fn(&Usage) -> u64) -> u64 {
    open(home).by_token_hash.read().values().map(|user| of(&user.usage)).sum()
}

fn total_read(home: &Path) -> u64 {
    total(home, |usage| usage.used()[Kind::Read as usize])
}

#[test]
fn a_crash_among_thousands_of_users_forgets_no_minute_of_their_quotas() {
    let home = crowded_home();
    read_and_crash(home.path(), 8);
    assert_eq!(total_read(home.path()), 8 * USERS);
    let bytes = fs::metadata(home.path().join("data").join(USAGE_FILE)).unwrap().len();
    assert!(bytes < 100 * USERS, "the file has grown to {bytes} bytes");
}

#[test]
fn a_torn_save_of_usage_costs_no_earlier_or_later_one() {
    let home = crowded_home();
    read_and_crash(home.path(), 2);
    let path = home.path().join("data").join(USAGE_FILE);
    fs::write(&path, fs::read_to_string(&path).unwrap() + r#"{"u1":{"#).unwrap();
    read_and_crash(home.path(), 2);
    assert_eq!(total_read(home.path()), 4 * USERS);
}

#[test]
fn a_crash_among_thousands_of_users_forgets_no_minute_of_their_use_by_place() {
    let home = crowded_home();
    read_and_crash(home.path(), 2);
    let placed = |usage: &Usage| {
        let entries = json!(*usage.focus.lock());
        entries.as_array().unwrap().iter().map(|it| it[1].as_u64().unwrap()).sum()
    };
    // The admin's use has no places.
    assert_eq!(total(home.path(), placed), 2 * (USERS - 1), "use by place is forgotten");
}

#[test]
fn a_restored_device_that_was_revoked_is_taken_out_of_the_file() {
    let home = tempfile::tempdir().unwrap();
    let (users, path) = (open(home.path()), home.path().join(FILE));
    users.create(Profile { name: "ada".into(), ..Profile::default() }).unwrap();
    let phone = hash(&users.add_device("ada", Device::unlimited("phone")).unwrap().0);
    let is_carried_to_a_new_node = || {
        let new = tempfile::tempdir().unwrap();
        fs::copy(&path, new.path().join(FILE)).unwrap();
        open(new.path()).by_hash(&phone).is_some()
    };
    let backup = fs::read(&path).unwrap();
    users.adopt_revocations(vec![phone.clone()], true);
    assert!(!is_carried_to_a_new_node());
    fs::write(&path, backup).unwrap();
    open(home.path());
    assert!(!is_carried_to_a_new_node());
}
