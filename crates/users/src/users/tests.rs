use std::fs;

use serde_json::json;

use super::*;

/// Too many for all their use to be written every minute.
const USERS: u64 = 5000;

fn try_open(home: &Path) -> anyhow::Result<Users> {
    let (config, identity) = (Config::default(), Identity::from_seed([7; 32]));
    let place = Place { home, data: &home.join("data"), identity: &identity, is_throwaway: false };
    Users::open(&config, place, Pools::new(&config, 1))
}

fn open(home: &Path) -> Users {
    let users = try_open(home).unwrap();
    users.commons.set_allowance([1 << 40; 2], 3);
    users
}

fn crowded_home() -> tempfile::TempDir {
    let home = tempfile::tempdir().unwrap();
    let account =
        |n| json!({"profile": {"name": format!("u{n}")}, "token_hash": format!("{n:064}")});
    let file = json!({"format": 2, "users": Vec::from_iter((1..USERS).map(account))});
    fs::write(home.path().join(legacy::FILE), file.to_string()).unwrap();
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

/// Reads a network that has nothing, so long after now.
fn read_nothing(users: &Users, later: Duration) -> Option<Doubt> {
    let now = clock::wall_clock() + later;
    assert!(users.end_read(users.begin_read(now).0, now, mesh::RETENTION));
    users.progress().doubt
}

fn execute(home: &Path, sql: &str) {
    rusqlite::Connection::open(home.join(USERS_FILE)).unwrap().execute_batch(sql).unwrap();
}

/// Only dates then tell how old the files are.
fn reboot(home: &Path) -> Users {
    execute(home, "UPDATE notes SET notes = json_remove(notes, '$.boot')");
    open(home)
}

fn names(users: &Users) -> Vec<String> {
    users.report("").users.into_iter().map(|it| it.user.name).collect()
}

fn add(users: &Users, name: &str) -> Arc<User> {
    let token = users.create(Profile { name: name.into(), ..Profile::default() }).unwrap().1;
    users.by_hash(hash(token.0)).unwrap()
}

#[test]
fn files_that_are_older_than_the_network_remembers_admit_nobody_until_they_are_confirmed() {
    let home = tempfile::tempdir().unwrap();
    add(&open(home.path()), "ada");
    assert_eq!(read_nothing(&reboot(home.path()), mesh::RETENTION / 2), None);
    for _ in 0..2 {
        assert_eq!(read_nothing(&reboot(home.path()), 2 * mesh::RETENTION), Some(Doubt::Expired));
    }
    let users = reboot(home.path());
    users.confirm(clock::wall_clock() + 2 * mesh::RETENTION, false).unwrap();
    assert_eq!(read_nothing(&users, 2 * mesh::RETENTION), None);
    assert_eq!(read_nothing(&reboot(home.path()), 2 * mesh::RETENTION), None);
}

#[test]
fn a_folder_of_an_earlier_release_is_as_old_as_its_last_write() {
    for (age, doubt) in [(mesh::RETENTION / 2, None), (mesh::RETENTION, Some(Doubt::Expired))] {
        let home = tempfile::tempdir().unwrap();
        let keys = home.path().join("data").join(crate::KEYS_FOLDER);
        fs::create_dir_all(&keys).unwrap();
        fs::write(home.path().join("admin.token"), "old").unwrap();
        fs::File::open(keys).unwrap().set_modified(std::time::SystemTime::now() - age).unwrap();
        for _ in 0..2 {
            assert_eq!(read_nothing(&open(home.path()), Duration::ZERO), doubt);
        }
    }
}

#[test]
fn a_crash_during_a_sign_up_gives_its_use_back_and_no_other() {
    let home = tempfile::tempdir().unwrap();
    let users = open(home.path());
    read_nothing(&users, Duration::ZERO);
    let code = users.add_link(&users.named("admin").unwrap(), 2, Stamp::MAX).unwrap().0;
    let claim = |users: &Users| users.claim(&code, &Token::generate());
    assert!(users.sign_up(claim(&users).unwrap().unwrap(), "ada".into()).unwrap());
    claim(&users).unwrap();
    users.close();
    let users = open(home.path());
    read_nothing(&users, Duration::ZERO);
    assert_eq!([claim(&users).is_ok(), claim(&users).is_ok()], [true, false]);
}

#[test]
fn only_a_secret_that_an_earlier_release_has_had_changes_with_the_admin_token() {
    for is_upgraded in [false, true] {
        let home = tempfile::tempdir().unwrap();
        let users = open(home.path());
        read_nothing(&users, Duration::ZERO);
        users.enlist(Some("https://a.example".into())).unwrap();
        if is_upgraded {
            execute(home.path(), "DROP TABLE notes");
        }
        let (config, identity) = (Config::default(), Identity::from_seed([7; 32]));
        assert_eq!(
            set_admin_token(&config, (home.path(), home.path()), &identity, false).unwrap(),
            is_upgraded
        );
        for _ in 0..2 {
            let users = open(home.path());
            read_nothing(&users, Duration::ZERO);
            assert_eq!(users.progress().owes_new_secret, is_upgraded);
        }
    }
}

#[test]
fn the_admin_token_in_a_copy_of_an_earlier_releases_folder_waits_for_the_operator() {
    for is_copy in [false, true] {
        let home = tempfile::tempdir().unwrap();
        let (path, note) = (home.path(), home.path().join("data/users-written"));
        fs::create_dir_all(path.join("data").join(crate::KEYS_FOLDER)).unwrap();
        fs::write(path.join("admin.token"), "old").unwrap();
        fs::write(path.join(format!("admin.mark-1-{:.16}", hash("old").to_string())), "").unwrap();
        fs::write(&note, "").unwrap();
        let birth = durable::Birth::of(&if is_copy { path } else { &note }.metadata().unwrap());
        let seal = json!({ "birth": birth, "era": "e", "listed_bytes": 0 });
        fs::write(&note, format!("0\n{seal}\n")).unwrap();
        for _ in 0..2 {
            let users = open(path);
            assert_eq!(read_nothing(&users, Duration::ZERO), is_copy.then_some(Doubt::Expired));
            assert_eq!(users.find("old").is_ok(), !is_copy);
            // As if it had died before it could save more than its key.
            fs::remove_file(path.join(USERS_FILE)).unwrap();
        }
        let users = open(path);
        users.confirm(clock::wall_clock(), false).unwrap();
        assert_eq!(read_nothing(&users, Duration::ZERO), None);
        users.find("old").unwrap();
    }
}

#[test]
fn siblings_keep_nothing_that_gives_the_key_of_an_account_that_has_moved() {
    let home = tempfile::tempdir().unwrap();
    let users = open(home.path());
    read_nothing(&users, Duration::ZERO);
    let early = add(&users, "early");
    assert!(users.shared_key(&early).is_none());
    users.enlist(Some("https://a.example".into())).unwrap();
    let (file, backup) = (home.path().join(USERS_FILE), home.path().join("backup"));
    let has = |seed: [u8; 32]| fs::read(&file).unwrap().windows(32).any(|it| it == seed);
    for user in [early, add(&users, "late")] {
        let key = users.shared_key(&user).unwrap();
        users.add_account(&user, &key).unwrap();
        fs::copy(&file, &backup).unwrap();
        assert!(has(key.seed()));
        users.give_up_account(rooms::AccountId::of(&key));
        let next = users.shared_key(&user).unwrap().seed();
        assert!(next != key.seed() && has(next) && !has(key.seed()));
        fs::rename(&backup, &file).unwrap();
        users.keep(&mut users.state.lock(), Duration::ZERO);
        assert!(has(next) && !has(key.seed()));
        assert_eq!(open(home.path()).shared_key(&user).unwrap().seed(), next);
    }
}

#[test]
fn siblings_that_each_give_up_a_moved_account_make_the_same_next_one() {
    let [home, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let users = open(home.path());
    read_nothing(&users, Duration::ZERO);
    users.enlist(Some("https://a.example".into())).unwrap();
    let ada = add(&users, "ada");
    let key = users.shared_key(&ada).unwrap();
    users.add_account(&ada, &key).unwrap();
    for file in [USERS_FILE, crate::USERS_KEY_FILE] {
        fs::copy(home.path().join(file), other.path().join(file)).unwrap();
    }
    let [one, two] = [users, open(other.path())].map(|users| {
        users.give_up_account(rooms::AccountId::of(&key));
        users.shared_key(&ada).unwrap().seed()
    });
    assert!(one == two && one != key.seed());
}

#[test]
fn a_revoked_device_stays_out_of_a_new_node_that_gets_only_the_database() {
    let [home, new] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let users = open(home.path());
    let ada = add(&users, "ada");
    let device = |name| hash(users.add_device(&ada, crate::Device::unlimited(name)).unwrap().0);
    let tokens = ["phone", "kept"].map(device);
    users.revoke_device(&ada, "phone").unwrap();
    fs::copy(home.path().join(USERS_FILE), new.path().join(USERS_FILE)).unwrap();
    let users = open(new.path());
    assert_eq!(tokens.map(|it| users.by_hash(it).is_some()), [false, true]);
}

#[test]
fn a_withdrawn_link_is_closed_and_no_other() {
    let home = tempfile::tempdir().unwrap();
    let users = open(home.path());
    read_nothing(&users, Duration::ZERO);
    let admin = users.named("admin").unwrap();
    let codes = [(); 2].map(|()| users.add_link(&admin, 1, Stamp::MAX).unwrap().0);
    users.withdraw(hash(&codes[0]));
    assert_eq!(codes.map(|it| users.is_reset(&it).is_some()), [false, true]);
}

#[test]
fn a_sign_up_is_no_revocation_and_one_that_fails_gives_its_use_back() {
    let home = tempfile::tempdir().unwrap();
    let users = open(home.path());
    read_nothing(&users, Duration::ZERO);
    let code = users.add_link(&users.named("admin").unwrap(), 1, Stamp::MAX).unwrap().0;
    let (first, second) = (Token::generate(), Token::generate());
    let claim = users.claim(&code, &first).unwrap().unwrap();
    assert!(users.claim(&code, &second).is_err());
    users.release(claim);
    let [one, retry] = [(); 2].map(|()| users.claim(&code, &second).unwrap().unwrap());
    users.release(one);
    assert!(users.sign_up(retry, "ada".into()).unwrap());
    assert!(users.claim(&code, &second).unwrap().is_none() && users.claim(&code, &first).is_err());
    assert_eq!(users.progress().warning(), None);
}

/// Files as 0.4.0 leaves them: Eve is revoked in the list, and Mal by a line. `tail` follows the lines.
fn former_home(tail: &[u8]) -> tempfile::TempDir {
    let home = tempfile::tempdir().unwrap();
    let (path, data) = (home.path().join(legacy::FILE), home.path().join("data"));
    let account = |name: &str| json!({"profile": {"name": name}, "token_hash": hash(name), "has_own_keys": true});
    let birth = durable::Birth::of(&fs::File::create(&path).unwrap().metadata().unwrap());
    let users = ["ada", "eve", "mal", "two\nlines"].map(account);
    let lines = [
        json!({"format": 2, "users": users, "birth": birth}),
        json!({"put": account("bob")}),
        json!({"remove": "mal"}),
    ];
    fs::write(path, [lines.map(|it| format!("{it}\n")).concat().as_bytes(), tail].concat())
        .unwrap();
    fs::create_dir(&data).unwrap();
    fs::write(
        data.join("revoked-tokens"),
        [format!("\n{}", hash("eve")).as_bytes(), tail].concat(),
    )
    .unwrap();
    home
}

fn assert_migrated(home: &Path) {
    let users = open(home);
    assert_eq!(read_nothing(&users, Duration::ZERO), None);
    assert_eq!(
        names(&users),
        ["ada", "bob", &format!("xtwolines-{:.8}", hash("two\nlines").to_string())]
    );
    assert!(users.has_ended(hash("eve")) && users.has_ended(hash("mal")));
    assert!(!home.join(legacy::FILE).exists() && home.join("users.json.migrated").exists());
}

#[test]
fn a_torn_last_line_costs_a_migration_no_confirmed_change() {
    for torn in
        [&b""[..], b"{\"put\":{\"prof", b"{\"put\":\"\xe3\x82", b"\0\0\0\x82x\"}}\n", b"\0\0"]
    {
        assert_migrated(former_home(torn).path());
    }
}

#[test]
fn a_migration_that_is_interrupted_at_any_step_loses_nothing_and_keeps_nobody_out() {
    for lacking in [&[][..], &[USERS_FILE], &[USERS_FILE, crate::USERS_KEY_FILE]] {
        let home = former_home(b"");
        let file = |name| home.path().join(name);
        drop(open(home.path()));
        fs::rename(file("users.json.migrated"), file(legacy::FILE)).unwrap();
        lacking.iter().for_each(|it| fs::remove_file(file(it)).unwrap());
        if *lacking == [USERS_FILE] {
            fs::write(file(USERS_FILE), "").unwrap();
        }
        assert_migrated(home.path());
    }
}

#[test]
fn a_migration_that_cannot_write_keeps_nobody_out_and_is_made_later() {
    let home = former_home(b"");
    // SQLite cannot make its journal.
    let journal = home.path().join("users.db-journal");
    std::os::unix::fs::symlink("nowhere/at/all", &journal).unwrap();
    let users = open(home.path());
    assert_eq!((read_nothing(&users, Duration::ZERO), names(&users).len()), (None, 3));
    assert!(home.path().join(legacy::FILE).exists());
    fs::remove_file(journal).unwrap();
    assert_migrated(home.path());
}

#[test]
fn a_copy_of_an_earlier_releases_file_needs_confirming_however_often_the_node_starts() {
    let home = former_home(b"");
    let path = home.path().join(legacy::FILE);
    durable::write_private(&path, &fs::read(&path).unwrap()).unwrap();
    for _ in 0..2 {
        assert_eq!(read_nothing(&open(home.path()), Duration::ZERO), Some(Doubt::Suspect));
    }
}

/// The copy is made at once and may keep the file's time, as by `cp -a`, and is later moved back.
#[test]
fn the_backup_that_is_made_for_an_upgrade_from_format_1_needs_confirming() {
    use std::os::unix::fs::MetadataExt;
    for (is_copy, keeps_time) in [(false, false), (true, true), (true, false)] {
        let home = tempfile::tempdir().unwrap();
        let (path, data) = (home.path().join(legacy::FILE), home.path().join("data"));
        let users = [json!({"profile": {"name": "eve"}, "token_hash": hash("eve")})];
        let old =
            json!({"format": 1, "users": users, "written": clock::wall_clock().0 / 1_000_000})
                .to_string();
        durable::write_private(&path, old.as_bytes()).unwrap();
        let original = path.metadata().unwrap();
        fs::create_dir(&data).unwrap();
        let note = format!("{:020}.{:09}\n", original.ctime(), original.ctime_nsec());
        fs::write(data.join("users-written"), note).unwrap();
        std::thread::sleep(Duration::from_millis(50));
        is_copy.then(|| durable::write_private(&path, old.as_bytes()).unwrap());
        keeps_time
            .then(|| fs::File::open(&path).unwrap().set_modified(original.modified().unwrap()));
        assert_eq!(
            read_nothing(&open(home.path()), Duration::ZERO),
            is_copy.then_some(Doubt::Suspect)
        );
    }
}

#[test]
fn an_admin_token_that_an_earlier_releases_marks_call_replaced_gets_a_successor() {
    let home = tempfile::tempdir().unwrap();
    fs::create_dir_all(home.path().join("data").join(crate::KEYS_FOLDER)).unwrap();
    for (number, token) in ["old", "new"].into_iter().enumerate() {
        fs::write(
            home.path().join(format!("admin.mark-{number}-{:.16}", hash(token).to_string())),
            "",
        )
        .unwrap();
    }
    for token in ["old", "new"] {
        fs::write(home.path().join("admin.token"), token).unwrap();
        let users = open(home.path());
        read_nothing(&users, Duration::ZERO);
        let successor = fs::read_to_string(home.path().join("admin.token")).unwrap();
        assert!(users.find(token).is_err() && users.find(successor.trim()).is_ok());
    }
}

#[test]
fn one_user_cannot_fill_the_log_and_her_limit_holds_up_nobody_else() {
    let home = tempfile::tempdir().unwrap();
    let users = open(home.path());
    users.confirm(clock::wall_clock(), false).unwrap();
    let [eve, ada] = ["eve", "ada"].map(|name| {
        let (_, token) = users.create(Profile { name: name.into(), ..Profile::default() }).unwrap();
        users.find(&token.0).unwrap()
    });
    let rooms = vec![base::codec::decode_prefix(&[1; size_of::<rooms::RoomId>()]).unwrap().0; 1000];
    let device = crate::log::Device { rooms: Some(rooms), ..crate::log::Device::unlimited("d") };
    let refusal = (0..400).find_map(|_| {
        let added = users.add_device(&eve, device.clone());
        added.map(|_| users.revoke_device(&eve, "d").unwrap()).err()
    });
    assert_eq!(refusal.expect("the log grows without end").code, Code::Throttled);
    users.add_device(&ada, device).unwrap();
}
