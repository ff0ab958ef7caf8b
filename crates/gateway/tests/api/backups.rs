//! No way of restoring files makes a revoked token work, and the operator confirms only what is unsure.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use reqwest::Method;
use serde_json::json;
use users::Token;

use crate::fake::{IDENTITY, Node, TOKEN};
use crate::support::{eventually, send};

const ALL: [&str; 3] = ["users.json", "data/users-written", "data/revoked-tokens"];

struct Backup(Vec<(PathBuf, Vec<u8>)>);

impl Backup {
    fn of(node: &Node, names: &[&str]) -> Self {
        let paths = names.iter().map(|name| node.home.path().join(name));
        Self(paths.map(|path| (path.clone(), fs::read(path).unwrap_or_default())).collect())
    }

    fn write_in_place(&self, node: &mut Node) {
        node.stop();
        self.0.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        node.restart();
    }

    fn copy_back(&self, node: &mut Node) {
        node.stop();
        self.0.iter().for_each(|(path, bytes)| durable::write_private(path, bytes).unwrap());
        node.restart();
    }
}

fn empty_data(node: &mut Node) {
    node.stop();
    fs::remove_dir_all(node.home.path().join("data")).unwrap();
}

async fn read(node: &Node, token: &str) -> u16 {
    send(node.anonymous(Method::GET, "/v1/topics/a/messages").bearer_auth(token)).await.0
}

/// With the token of a user who was revoked after the backup.
async fn revoked_since(names: &[&str]) -> (Node, String, Backup) {
    let node = Node::start();
    let eve = node.user("eve", 1000).await;
    let backup = Backup::of(&node, names);
    node.endpoint(TOKEN).revoke_user("eve").await.unwrap();
    (node, eve, backup)
}

#[tokio::test]
async fn a_data_folder_that_was_emptied_once_does_not_vouch_for_an_older_backup() {
    let (mut node, eve, backup) = revoked_since(&["users.json"]).await;
    empty_data(&mut node);
    node.restart();
    let bob = node.user("bob", 1000).await;
    let newer = Backup::of(&node, &["users.json"]);
    newer.copy_back(&mut node);
    assert_eq!(read(&node, &bob).await, 200);
    backup.copy_back(&mut node);
    assert_eq!(read(&node, &eve).await, 503);
}

#[tokio::test]
async fn a_user_who_was_added_again_and_revoked_does_not_return_with_the_lost_file() {
    let mut node = Node::start();
    let (eve, backup) = (node.user("eve", 1000).await, Backup::of(&node, &["users.json"]));
    node.stop();
    fs::remove_file(&backup.0[0].0).unwrap();
    node.restart();
    node.user("eve", 1000).await;
    node.endpoint(TOKEN).revoke_user("eve").await.unwrap();
    backup.copy_back(&mut node);
    assert_eq!(read(&node, &eve).await, 503);
}

#[tokio::test]
async fn nor_does_one_who_was_added_to_an_older_backup_return_with_the_newer() {
    let mut node = Node::start();
    let (_ada, older) = (node.user("ada", 1000).await, Backup::of(&node, &["users.json"]));
    let (eve, newer) = (node.user("eve", 1000).await, Backup::of(&node, &["users.json"]));
    older.copy_back(&mut node);
    node.user("eve", 1000).await;
    node.endpoint(TOKEN).revoke_user("eve").await.unwrap();
    newer.copy_back(&mut node);
    assert_eq!(read(&node, &eve).await, 503);
}

#[tokio::test]
async fn users_are_saved_where_a_link_to_their_file_leads() {
    let (mut node, volume) = (Node::start(), tempfile::tempdir().unwrap());
    node.user("ada", 1000).await;
    node.stop();
    let [link, file] = [&node.home, &volume].map(|it| it.path().join("users.json"));
    fs::rename(&link, &file).unwrap();
    std::os::unix::fs::symlink(&file, &link).unwrap();
    node.restart();
    let bob = node.user("bob", 1000).await;
    node.restart();
    assert!(link.is_symlink() && fs::read_to_string(file).unwrap().contains("bob"));
    assert_eq!(read(&node, &bob).await, 200);
}

#[tokio::test]
async fn a_deleted_admin_token_ends_though_no_other_can_be_written() {
    let node = Node::with(|config, home| {
        fs::create_dir(home.join("secrets")).unwrap();
        (config.token, config.token_file) = (None, "secrets/token".into());
    });
    let folder = node.home.path().join("secrets");
    let current = || fs::read_to_string(folder.join("token")).unwrap().trim().to_owned();
    let old = current();
    fs::remove_dir_all(&folder).unwrap();
    node.reload().unwrap_err();
    assert_eq!(read(&node, &old).await, 401);
    fs::create_dir(&folder).unwrap();
    node.reload().unwrap();
    assert_eq!(read(&node, &current()).await, 200);
}

#[tokio::test]
async fn restoring_twice_is_no_confirmation() {
    let (mut node, eve, backup) = revoked_since(&["users.json"]).await;
    empty_data(&mut node);
    for _ in 0..2 {
        backup.copy_back(&mut node);
        assert_eq!(read(&node, &eve).await, 503);
    }
}

#[tokio::test]
async fn files_that_are_overwritten_in_place_revive_no_token() {
    let (mut node, eve, backup) = revoked_since(&ALL).await;
    backup.write_in_place(&mut node);
    assert_eq!(read(&node, &eve).await, 503);

    let (mut node, eve, backup) = revoked_since(&["users.json"]).await;
    empty_data(&mut node);
    backup.write_in_place(&mut node);
    assert_eq!(read(&node, &eve).await, 503);
}

#[tokio::test]
async fn a_data_folder_that_was_set_aside_does_not_vouch_for_a_backup_of_its_time() {
    let mut node = Node::start();
    let eve = node.user("eve", 1000).await;
    let backup = Backup::of(&node, &["users.json"]);
    let [data, aside] = ["data", "aside"].map(|name| node.home.path().join(name));
    node.stop();
    fs::rename(&data, &aside).unwrap();
    node.restart();
    node.endpoint(TOKEN).revoke_user("eve").await.unwrap();
    empty_data(&mut node);
    fs::rename(&aside, &data).unwrap();
    for _ in 0..2 {
        backup.copy_back(&mut node);
        assert_eq!(read(&node, &eve).await, 503);
    }
}

#[tokio::test]
async fn a_hard_link_to_older_users_does_not_pass_for_the_latest() {
    let mut node = Node::start();
    let eve = node.user("eve", 1000).await;
    let [users, link] = ["users.json", "link"].map(|name| node.home.path().join(name));
    fs::hard_link(&users, &link).unwrap();
    node.restart();
    node.endpoint(TOKEN).revoke_user("eve").await.unwrap();
    empty_data(&mut node);
    fs::rename(&link, &users).unwrap();
    node.restart();
    assert_eq!(read(&node, &eve).await, 503);
}

/// The node as it was before a revocation, with every file beside its config.
async fn restored_whole(restore: impl FnOnce(&Backup, &mut Node)) -> [u16; 2] {
    let mut node = Node::start();
    let (ada, eve) = (node.user("ada", 1000).await, node.user("eve", 1000).await);
    let backup = Backup(files_in(node.home.path()));
    node.endpoint(TOKEN).revoke_user("eve").await.unwrap();
    node.stop();
    restore(&backup, &mut node);
    [read(&node, &ada).await, read(&node, &eve).await]
}

fn files_in(folder: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let paths = folder.read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.filter_map(|path| Some((path.clone(), fs::read(path).ok()?))).collect()
}

fn remove_files_but_users(folder: &Path) {
    let others = files_in(folder).into_iter().filter(|(path, _)| !path.ends_with("users.json"));
    others.for_each(|(path, _)| fs::remove_file(path).unwrap());
}

#[tokio::test]
async fn a_backup_of_all_beside_the_config_needs_confirming_only_if_the_data_is_lost() {
    for (removes_newer, in_place) in [(false, false), (false, true), (true, false), (true, true)] {
        for (loses_data, expected) in [(false, [200, 401]), (true, [503, 503])] {
            let found = restored_whole(|backup, node| {
                if loses_data {
                    empty_data(node);
                }
                if removes_newer {
                    remove_files_but_users(node.home.path());
                }
                if in_place { backup.write_in_place(node) } else { backup.copy_back(node) }
            });
            assert_eq!(found.await, expected, "{removes_newer} {in_place} {loses_data}");
        }
    }
}

/// Each file has its old name, inode and contents again, just as if the node had stopped then.
#[tokio::test]
async fn a_disk_that_is_rolled_back_whole_revives_no_token() {
    let mut node = Node::start();
    node.core().keeps_revocations = true;
    let eve = node.user("eve", 1000).await;
    let folders = [node.home.path().to_owned(), node.home.path().join("data")];
    let links = tempfile::tempdir_in(node.home.path()).unwrap();
    let link = |number: usize| links.path().join(number.to_string());
    node.stop();
    let backup = Backup(folders.iter().flat_map(|folder| files_in(folder)).collect());
    let paths = || backup.0.iter().map(|(path, _)| path).enumerate();
    paths().for_each(|(number, path)| fs::hard_link(path, link(number)).unwrap());
    node.restart();
    node.endpoint(TOKEN).revoke_user("eve").await.unwrap();
    node.stop();
    let newer = folders.iter().flat_map(|folder| files_in(folder));
    newer.for_each(|(path, _)| fs::remove_file(path).unwrap());
    paths().for_each(|(number, path)| fs::rename(link(number), path).unwrap());
    backup.write_in_place(&mut node);
    assert_ne!(read(&node, &eve).await, 200, "the revoked token works again");
}

/// Leaves the node nothing but folders as the first release made them, with one user.
fn start_on_the_first_releases_folders(node: &mut Node) -> Backup {
    let account = json!({
        "profile": {"name": "eve", "rate": 100, "burst": 100},
        "token_hash": blake3::hash(b"eve's").to_hex().as_str(),
    });
    let old = json!({"format": 1, "users": [account]}).to_string();
    let backup = Backup(vec![(node.home.path().join("users.json"), old.into())]);
    empty_data(node);
    remove_files_but_users(node.home.path());
    fs::create_dir_all(node.home.path().join("data/idempotency")).unwrap();
    backup.copy_back(node);
    backup
}

/// That release noted nothing by which its files differ from a copy that keeps no times.
#[tokio::test]
async fn a_plain_copy_of_the_first_releases_folders_revives_no_token() {
    let mut node = Node::start();
    node.core().keeps_revocations = true;
    start_on_the_first_releases_folders(&mut node);
    node.endpoint(TOKEN).revoke_user("eve").await.unwrap();
    start_on_the_first_releases_folders(&mut node);
    assert_ne!(read(&node, "eve's").await, 200, "the revoked token works again");
}

#[tokio::test]
async fn the_first_releases_users_are_trusted_at_an_upgrade_and_not_from_a_backup() {
    let mut node = Node::start();
    let backup = start_on_the_first_releases_folders(&mut node);
    assert_eq!(read(&node, "eve's").await, 200);

    node.endpoint(TOKEN).revoke_user("eve").await.unwrap();
    backup.copy_back(&mut node);
    assert_eq!(read(&node, "eve's").await, 401);
    empty_data(&mut node);
    for _ in 0..2 {
        backup.copy_back(&mut node);
        assert_eq!(read(&node, "eve's").await, 503);
    }
}

#[tokio::test]
async fn a_change_of_mode_keeps_nobody_out() {
    let (mut node, eve, _) = revoked_since(&[]).await;
    let ada = node.user("ada", 1000).await;
    node.stop();
    for name in ALL {
        fs::set_permissions(node.home.path().join(name), Permissions::from_mode(0o640)).unwrap();
    }
    node.restart();
    assert_eq!([read(&node, &ada).await, read(&node, &eve).await], [200, 401]);
}

#[tokio::test]
async fn an_admin_token_that_was_replaced_does_not_come_back() {
    let mut node = Node::with(|config, _| config.token = None);
    let path = node.home.path().join("admin.token");
    let current = || fs::read_to_string(&path).unwrap().trim().to_owned();
    let (old, backup) = (current(), Backup::of(&node, &["admin.token"]));
    fs::remove_file(&path).unwrap();
    node.reload().unwrap();
    backup.copy_back(&mut node);
    assert_eq!([read(&node, &old).await, read(&node, &current()).await], [401, 200]);

    node.config.token = Some(Token(old.clone()));
    assert!(node.reload().unwrap_err().to_string().contains("stays revoked"));
    assert_eq!([read(&node, &old).await, read(&node, &current()).await], [401, 200]);
}

/// The admin token is replaced after a backup. Then the data folder is lost, and whatever `lose` takes.
async fn restore_an_old_admin_token(is_in_the_network: bool, lose: impl FnOnce(&Path)) {
    let mut node = Node::with(|config, _| config.token = None);
    node.core().keeps_revocations = is_in_the_network;
    let path = node.home.path().join("admin.token");
    let current = || fs::read_to_string(&path).unwrap().trim().to_owned();
    let (old, backup) = (current(), Backup(files_in(node.home.path())));
    fs::remove_file(&path).unwrap();
    node.reload().unwrap();
    eventually(async || !owes_revocations(&node, &current()).await).await;
    empty_data(&mut node);
    lose(node.home.path());
    backup.copy_back(&mut node);
    assert_eq!(read(&node, &old).await, 401, "the replaced token works again");
    let new = current();
    node.restart();
    assert_eq!(read(&node, &new).await, 200);
}

#[tokio::test]
async fn a_replaced_admin_token_stays_out_though_the_data_is_lost() {
    restore_an_old_admin_token(false, |_| {}).await;
}

/// No byte is left that was written after the backup.
#[tokio::test]
async fn a_replaced_admin_token_stays_out_on_a_new_machine() {
    restore_an_old_admin_token(true, remove_files_but_users).await;
}

/// Puts a backup on a new machine.
fn move_to(backup: &Backup, node: &mut Node) {
    empty_data(node);
    remove_files_but_users(node.home.path());
    reboot(node);
    backup.0.iter().for_each(|(path, bytes)| durable::write_private(path, bytes).unwrap());
}

fn reboot(node: &mut Node) {
    node.stop();
    fs::remove_file(users::vouch_for_new_key(node.home.path(), &IDENTITY).unwrap()).unwrap();
}

/// Returns a backup from before.
async fn replace_admin_token(node: &mut Node, new: &str, before: impl FnOnce(&mut Node)) -> Backup {
    node.core().keeps_revocations = true;
    let backup = Backup(files_in(node.home.path()));
    let old = node.config.token.replace(Token(new.into()));
    before(node);
    node.reload().unwrap();
    eventually(async || !owes_revocations(node, new).await).await;
    node.config.token = old;
    backup
}

async fn look(node: &Node, path: &str, token: &str) -> u16 {
    node.anonymous(Method::GET, path).bearer_auth(token).send().await.unwrap().status().as_u16()
}

#[tokio::test]
async fn an_admin_token_that_was_replaced_with_an_empty_data_folder_stays_out() {
    let mut node = Node::start();
    let lose_data = |node: &mut Node| {
        empty_data(node);
        node.restart();
    };
    move_to(&replace_admin_token(&mut node, "second", lose_data).await, &mut node);
    node.restart();
    assert_eq!(read(&node, TOKEN).await, 401);
}

#[tokio::test]
#[should_panic(expected = "the replaced token works again")]
async fn an_admin_token_that_was_replaced_with_no_data_folder_and_no_marks_stays_out() {
    let mut node = Node::start();
    let lose_all = |node: &mut Node| {
        empty_data(node);
        remove_files_but_users(node.home.path());
        node.restart();
    };
    move_to(&replace_admin_token(&mut node, "second", lose_all).await, &mut node);
    node.restart();
    assert_eq!(read(&node, TOKEN).await, 401, "the replaced token works again");
}

#[tokio::test]
async fn an_admin_token_that_was_set_while_a_write_failed_is_revoked_in_its_turn() {
    let mut node = Node::start();
    let list = node.home.path().join("data/revoked-tokens");
    fs::remove_file(&list).unwrap();
    fs::create_dir(&list).unwrap();
    node.config.token = Some(Token("second".into()));
    node.reload().unwrap();
    fs::remove_dir(&list).unwrap();
    let lose_marks = |node: &mut Node| remove_files_but_users(node.home.path());
    move_to(&replace_admin_token(&mut node, "third", lose_marks).await, &mut node);
    node.restart();
    assert_eq!(read(&node, "second").await, 401);
}

#[tokio::test]
async fn a_restored_admin_token_and_its_metrics_token_read_no_figures() {
    let mut node = Node::start();
    let metrics = users::metrics_token(&IDENTITY, &Token(TOKEN.into())).0;
    let both = async |node: &Node| {
        tokio::join!(look(node, "/v1/status", TOKEN), look(node, "/metrics", &metrics))
    };
    move_to(&replace_admin_token(&mut node, "second", |_| {}).await, &mut node);
    node.core().is_thin = true;
    for _ in 0..2 {
        node.launch();
        assert_eq!(both(&node).await, (503, 503));
    }
    node.core().is_thin = false;
    eventually(async || read(&node, TOKEN).await == 401).await;
    assert_eq!(both(&node).await, (401, 401));
}

#[tokio::test]
async fn a_folder_that_has_only_run_as_a_copy_learns_that_copys_revocations() {
    let mut node = Node::start();
    move_to(&replace_admin_token(&mut node, "second", |_| {}).await, &mut node);
    users::vouch_for_new_key(node.home.path(), &IDENTITY).unwrap();
    node.restart();
    eventually(async || read(&node, TOKEN).await == 401).await;
}

/// The node has run from a copy for so many `seconds`, and starts in its first place with no keepers.
async fn return_after(seconds: i64) {
    let mut node = Node::start();
    move_to(&replace_admin_token(&mut node, "second", |_| {}).await, &mut node);
    let note = users::vouch_for_new_key(node.home.path(), &IDENTITY).unwrap();
    let mut bytes = fs::read(&note).unwrap();
    if let Some(written) = bytes.last_chunk_mut() {
        *written = (i64::from_le_bytes(*written) - seconds).to_le_bytes();
    }
    fs::write(note, bytes).unwrap();
    node.core().is_thin = true;
    node.launch();
    assert_eq!(look(&node, "/v1/users", TOKEN).await, 503, "the replaced token works again");
}

#[tokio::test]
async fn a_folder_that_was_left_for_a_while_admits_no_token_on_its_own_word() {
    return_after(601).await;
}

async fn owes_revocations(node: &Node, admin: &str) -> bool {
    node.endpoint(admin).status().await.unwrap().other["revocations_owed"] == true
}

#[tokio::test]
async fn a_revocation_works_at_once_and_is_owed_across_restarts_until_the_network_takes_it() {
    let mut node = Node::start();
    let eve = node.user("eve", 1000).await;
    node.core().keeps_revocations = true;
    node.core().refusal = Some(base::Refusal::Unreachable);
    node.endpoint(TOKEN).revoke_user("eve").await.unwrap();
    node.restart();
    assert_eq!(read(&node, &eve).await, 401);
    assert!(owes_revocations(&node, TOKEN).await);
    node.core().refusal = None;
    for _ in 0..2 {
        eventually(async || !owes_revocations(&node, TOKEN).await).await;
        assert_eq!(node.core().publishes, 1);
        node.restart();
    }
}

#[tokio::test]
async fn a_revocation_reads_and_publishes_none_of_those_before_it_again() {
    let node = Node::start();
    node.core().keeps_revocations = true;
    for _ in 0..50 {
        node.user("eve", 1000).await;
        node.endpoint(TOKEN).revoke_user("eve").await.unwrap();
    }
    eventually(async || !owes_revocations(&node, TOKEN).await).await;
    let core = node.core();
    assert!(core.messages_read <= 50 && core.publishes <= 50, "{} were read", core.messages_read);
}

#[tokio::test]
async fn a_revocation_that_a_failed_publish_left_in_history_is_still_owed() {
    let mut node = Node::start();
    node.user("eve", 1000).await;
    node.core().keeps_revocations = true;
    node.core().publish_refusal = Some(base::Refusal::Unreachable);
    node.endpoint(TOKEN).revoke_user("eve").await.unwrap();
    for _ in 0..2 {
        let tries = node.core().publishes;
        let is_retried = async || {
            assert!(owes_revocations(&node, TOKEN).await);
            node.core().publishes > tries + 1
        };
        eventually(is_retried).await;
        node.restart();
    }
    node.core().publish_refusal = None;
    eventually(async || !owes_revocations(&node, TOKEN).await).await;
}

/// Its machine has restarted, and too few keepers answer for a whole page. Returns a user's token.
async fn start_in_doubt(node: &mut Node) -> String {
    let ada = node.user("ada", 1000).await;
    reboot(node);
    node.core().keeps_revocations = true;
    node.core().is_thin = true;
    for _ in 0..2 {
        node.launch();
        let admin = node.endpoint(TOKEN);
        let found = tokio::join!(publish(node, &ada), publish(node, TOKEN), admin.confirm_users());
        assert!(matches!(found, (503, 503, Err(_))), "{found:?}");
        assert!(node.endpoint(TOKEN).status().await.unwrap().not_ready.is_some());
    }
    ada
}

async fn publish(node: &Node, token: &str) -> u16 {
    send(node.anonymous(Method::POST, "/v1/topics/a/messages").bearer_auth(token)).await.0
}

#[tokio::test]
async fn after_a_reboot_tokens_wait_until_the_revocations_have_been_read_whole() {
    let mut node = Node::start();
    let ada = start_in_doubt(&mut node).await;
    node.core().is_thin = false;
    eventually(async || publish(&node, &ada).await == 201).await;
}

#[tokio::test]
async fn only_an_admin_with_the_nodes_files_can_end_that_wait() {
    let mut node = Node::start();
    let ada = start_in_doubt(&mut node).await;
    let guess = format!("{TOKEN}~{}", Token::generate().0);
    assert!(node.endpoint(&guess).confirm_users().await.is_err());
    let token = users::token_with_pass(TOKEN.into(), &node.home.path().join("data"));
    node.endpoint(&token).confirm_users().await.unwrap();
    assert_eq!(publish(&node, &ada).await, 201);
    node.launch();
    assert_eq!([publish(&node, &ada).await, publish(&node, &token).await], [201; 2]);
}

#[tokio::test]
async fn a_revocation_has_room_set_aside_and_bars_its_user_even_if_it_cannot_be_saved() {
    let mut node = Node::start();
    let eve = node.user("eve", 1000).await;
    let [users, _, list] = ALL.map(|name| node.home.path().join(name));
    for file in [&users, &list].map(|path| path.metadata().unwrap()) {
        assert!(file.blocks() * 512 >= file.len() + (64 << 10));
    }
    fs::remove_file(&list).unwrap();
    fs::create_dir(&list).unwrap();
    assert!(node.endpoint(TOKEN).revoke_user("eve").await.is_err());
    assert_eq!(read(&node, &eve).await, 401);
    fs::remove_dir(&list).unwrap();
    node.endpoint(TOKEN).revoke_user("eve").await.unwrap();
    node.restart();
    assert_eq!(read(&node, &eve).await, 401);
}

/// The copy is made at once and keeps the file's time, as by `cp -a`, and is later moved back.
#[tokio::test]
async fn the_backup_that_is_made_for_an_upgrade_revives_no_token() {
    for keeps_time in [true, false] {
        let mut node = Node::start();
        let backup = start_on_the_first_releases_folders(&mut node);
        let (users, old) = &backup.0[0];
        let mut old: serde_json::Value = serde_json::from_slice(old).unwrap();
        old["written"] = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs().into();
        empty_data(&mut node);
        remove_files_but_users(node.home.path());
        durable::write_private(users, old.to_string().as_bytes()).unwrap();
        let (original, data) = (users.metadata().unwrap(), node.home.path().join("data"));
        let note = format!("{:020}.{:09}\n", original.ctime(), original.ctime_nsec());
        fs::create_dir(&data).unwrap();
        fs::write(data.join("users-written"), note).unwrap();

        std::thread::sleep(std::time::Duration::from_millis(50));
        durable::write_private(users, old.to_string().as_bytes()).unwrap();
        if keeps_time {
            fs::File::open(users).unwrap().set_modified(original.modified().unwrap()).unwrap();
        }
        node.restart();
        assert_eq!(read(&node, "eve's").await, 503);
    }
}

mod beyond_the_assumptions {
    use super::*;

    /// This looks just like a restart during an outage, after which tokens work.
    #[tokio::test]
    #[should_panic(expected = "the replaced token works again")]
    async fn a_folder_that_was_left_for_a_moment_admits_no_token_on_its_own_word() {
        return_after(0).await;
    }

    /// This looks just like a reboot during an outage, after which the node can be monitored.
    #[tokio::test]
    #[should_panic(expected = "the replaced token reads the status")]
    async fn a_disk_that_is_rolled_back_whole_shows_a_replaced_admin_token_no_figures() {
        let mut node = Node::start();
        let [note, link] = ["data/users-written", "kept/link"].map(|it| node.home.path().join(it));
        fs::create_dir(link.parent().unwrap()).unwrap();
        fs::hard_link(&note, &link).unwrap();
        move_to(&replace_admin_token(&mut node, "second", |_| {}).await, &mut node);
        fs::create_dir(note.parent().unwrap()).unwrap();
        fs::rename(link, note).unwrap();
        node.core().is_thin = true;
        node.launch();
        let status = look(&node, "/v1/status", TOKEN).await;
        assert_eq!(status, 503, "the replaced token reads the status");
    }

    /// Releases before 0.2.0 kept no record of a replaced token. A restored one thus looks like one that
    /// the operator has just written by hand, which must work.
    ///
    /// What holds: `an_admin_token_that_was_replaced_does_not_come_back`.
    #[tokio::test]
    #[should_panic(expected = "the replaced token works again")]
    async fn an_admin_token_that_an_earlier_release_replaced_stays_out() {
        let (mut node, old) = (Node::with(|config, _| config.token = None), "0".repeat(64));
        fs::write(node.home.path().join("admin.token"), &old).unwrap();
        node.restart();
        assert_eq!(read(&node, &old).await, 401, "the replaced token works again");
    }
}
