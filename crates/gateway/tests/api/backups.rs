//! No way of restoring files makes a revoked token work, and the operator confirms only what is unsure.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use reqwest::Method;
use serde_json::json;
use users::Token;

use crate::fake::{IDENTITY, Node, TOKEN};
use crate::support::{eventually, send};

struct Backup(Vec<(PathBuf, Vec<u8>)>);

impl Backup {
    /// All the files beside the config.
    fn of(node: &Node) -> Self {
        let paths = node.home.path().read_dir().unwrap().map(|entry| entry.unwrap().path());
        let paths = paths.filter(|it| !it.ends_with("users.db-journal"));
        Self(paths.filter_map(|path| Some((path.clone(), fs::read(path).ok()?))).collect())
    }

    fn put_back(&self, name: &str) {
        let files = self.0.iter().filter(|(path, _)| path.to_str().unwrap().ends_with(name));
        files.for_each(|(path, bytes)| durable::write_private(path, bytes).unwrap());
    }

    /// No byte is left that was written after it.
    fn put_on_a_new_machine(&self, node: &mut Node) {
        lose_all(node);
        self.put_back("");
    }
}

fn empty_data(node: &mut Node) {
    node.stop();
    _ = fs::remove_dir_all(file(node, "data"));
}

fn lose_all(node: &mut Node) {
    empty_data(node);
    Backup::of(node).0.iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
}

fn file(node: &Node, name: &str) -> PathBuf {
    node.home.path().join(name)
}

fn token_in(path: &Path) -> String {
    fs::read_to_string(path).unwrap().trim().to_owned()
}

/// As a command on the node's machine shows it.
fn with_pass(node: &Node, token: &str) -> String {
    users::token_with_pass(token.into(), &file(node, "data"))
}

async fn look(node: &Node, path: &str, token: &str) -> u16 {
    node.anonymous(Method::GET, path).bearer_auth(token).send().await.unwrap().status().as_u16()
}

async fn read(node: &Node, token: &str) -> u16 {
    look(node, "/v1/topics/a/messages", token).await
}

async fn publish(node: &Node, token: &str) -> u16 {
    send(node.anonymous(Method::POST, "/v1/topics/a/messages").bearer_auth(token)).await.0
}

async fn warning(node: &Node) -> String {
    send(node.anonymous(Method::GET, "/v1/health")).await.1["warning"].as_str().unwrap_or("").into()
}

fn set_admin_token(node: &Node, keep: bool) -> anyhow::Result<bool> {
    let home = node.home.path();
    node.config.set_admin_token((home, &home.join("data")), &IDENTITY, keep)
}

async fn revoke_in_an_outage(node: &Node, name: &str) {
    let refusal = node.endpoint(TOKEN).revoke_user(name).await.unwrap_err().to_string();
    assert!(refusal.contains(client::REVOCATIONS_OWED), "{refusal}");
}

async fn owes_revocations(node: &Node, admin: &str) -> bool {
    node.endpoint(&with_pass(node, admin)).status().await.unwrap().other["revocations_owed"] == true
}

#[tokio::test]
async fn no_mix_of_old_lost_and_current_files_revives_a_token_or_loses_a_user() {
    let mut node = Node::start();
    let (ada, eve) = (node.user("ada", 1000).await, node.user("eve", 1000).await);
    let old = Backup::of(&node);
    let (bob, mal) = (node.user("bob", 1000).await, node.user("mal", 1000).await);
    for name in ["eve", "mal"] {
        node.endpoint(TOKEN).revoke_user(name).await.unwrap();
    }
    node.stop();
    let current = Backup::of(&node);
    for database in [Some(&old), Some(&current), None] {
        for (has_key, loses_data) in [(true, true), (true, false), (false, true), (false, false)] {
            node.stop();
            if loses_data {
                empty_data(&mut node);
            }
            Backup::of(&node).0.iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
            database.inspect(|it| it.put_back("users.db"));
            has_key.then(|| old.put_back("users.key"));
            for _ in 0..2 {
                node.restart();
                let found = tokio::join!(
                    read(&node, &ada),
                    read(&node, &bob),
                    read(&node, &eve),
                    read(&node, &mal)
                );
                let is_lost = database.is_none() && !has_key;
                assert_eq!(
                    found,
                    if is_lost { (503, 503, 401, 401) } else { (200, 200, 401, 401) }
                );
                assert_eq!(warning(&node).await.contains("users.key does not open"), is_lost);
            }
        }
    }
    // Those starts have harmed nothing.
    node.stop();
    old.put_back("users.key");
    node.restart();
    assert_eq!([read(&node, &bob).await, read(&node, &eve).await], [200, 401]);
}

#[tokio::test]
async fn files_that_are_overwritten_deleted_or_emptied_under_the_node_lose_nothing() {
    let mut node = Node::start();
    let (eve, old) = (node.user("eve", 1000).await, Backup::of(&node));
    let (path, mut tokens) = (file(&node, "users.db"), Vec::new());
    node.endpoint(TOKEN).revoke_user("eve").await.unwrap();
    let harms: [&dyn Fn(); 4] = [
        &|| old.put_back(""),
        &|| old.0.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap()),
        &|| fs::remove_file(&path).unwrap(),
        &|| fs::write(&path, "").unwrap(),
    ];
    for harm in harms {
        tokens.push(node.user(&format!("user{}", tokens.len()), 1000).await);
        harm();
        node.stop();
        node.core().forget_users();
        node.restart();
        assert_eq!(read(&node, &eve).await, 401);
        for token in &tokens {
            assert_eq!(read(&node, token).await, 200);
        }
    }
}

#[tokio::test]
async fn a_user_who_was_added_again_and_revoked_does_not_return_with_the_lost_files() {
    let mut node = Node::start();
    let (eve, backup) = (node.user("eve", 1000).await, Backup::of(&node));
    lose_all(&mut node);
    node.restart();
    node.endpoint(&with_pass(&node, TOKEN)).confirm_users().await.unwrap();
    node.user("eve", 1000).await;
    node.endpoint(TOKEN).revoke_user("eve").await.unwrap();
    for _ in 0..2 {
        backup.put_on_a_new_machine(&mut node);
        node.restart();
        assert_eq!(read(&node, &eve).await, 503);
    }
}

#[tokio::test]
async fn a_key_of_other_users_or_a_damaged_file_stops_the_start_and_changes_nothing() {
    let mut node = Node::start();
    node.user("ada", 1000).await;
    node.stop();
    let sound = Backup::of(&node);
    let other = users::Key::new(&base::Identity::from_seed([8; 32]), [1; 32], base::Stamp(1));
    let mut flipped = fs::read(file(&node, "users.db")).unwrap();
    let at = flipped.windows(3).position(|it| it == b"ada").unwrap();
    flipped[at] ^= 2;
    for (name, bytes, problem) in [
        ("users.key", json!(other).to_string().into_bytes(), "is of other users"),
        ("users.key", b"{".into(), "users.key is damaged"),
        ("users.db", flipped[..5000].into(), "move it away"),
        ("users.db", flipped, "fails its checksum"),
    ] {
        sound.put_back("");
        fs::write(file(&node, name), bytes).unwrap();
        let before = Backup::of(&node).0;
        let error = format!("{:#}", node.try_launch().unwrap_err());
        assert!(error.contains(problem), "{error}");
        assert!(Backup::of(&node).0 == before);
    }
}

#[tokio::test]
async fn users_are_saved_where_a_link_to_their_file_leads() {
    let (mut node, volume) = (Node::start(), tempfile::tempdir().unwrap());
    node.user("ada", 1000).await;
    node.stop();
    let [link, file] = [&node.home, &volume].map(|it| it.path().join("users.db"));
    fs::rename(&link, &file).unwrap();
    std::os::unix::fs::symlink(&file, &link).unwrap();
    node.restart();
    let bob = node.user("bob", 1000).await;
    node.restart();
    assert!(link.is_symlink() && fs::read(file).unwrap().windows(3).any(|it| it == b"bob"));
    assert_eq!(read(&node, &bob).await, 200);
}

#[tokio::test]
async fn a_change_of_mode_keeps_nobody_out() {
    let mut node = Node::start();
    let ada = node.user("ada", 1000).await;
    node.stop();
    for (path, _) in Backup::of(&node).0 {
        fs::set_permissions(path, Permissions::from_mode(0o640)).unwrap();
    }
    node.restart();
    assert_eq!(read(&node, &ada).await, 200);
}

/// Leaves the node nothing but folders as the first release made them, with one user.
fn start_on_the_first_releases_folders(node: &mut Node) -> Backup {
    let account = json!({
        "profile": {"name": "eve", "rate": 100, "burst": 100},
        "token_hash": users::hash("eve's"),
    });
    let old = json!({"format": 1, "users": [account]}).to_string();
    let backup = Backup(vec![(file(node, "users.json"), old.into())]);
    lose_all(node);
    fs::create_dir_all(file(node, "data/idempotency")).unwrap();
    backup.put_back("");
    node.restart();
    backup
}

#[tokio::test]
async fn the_first_releases_users_are_trusted_at_an_upgrade_and_no_copy_revives_one() {
    let mut node = Node::start();
    let backup = start_on_the_first_releases_folders(&mut node);
    assert_eq!(read(&node, "eve's").await, 200);

    node.endpoint(TOKEN).revoke_user("eve").await.unwrap();
    empty_data(&mut node);
    backup.put_back("");
    node.restart();
    assert_eq!([read(&node, "eve's").await, read(&node, TOKEN).await], [401, 200]);
    // Without the key, only the topic of earlier releases tells.
    start_on_the_first_releases_folders(&mut node);
    assert_eq!(read(&node, "eve's").await, 401, "the revoked token works again");
}

#[tokio::test]
async fn a_deleted_admin_token_ends_though_no_other_can_be_written() {
    let node = Node::with(|config, home| {
        fs::create_dir(home.join("secrets")).unwrap();
        (config.token, config.token_file) = (None, "secrets/token".into());
    });
    let folder = file(&node, "secrets");
    let old = token_in(&folder.join("token"));
    fs::remove_dir_all(&folder).unwrap();
    node.reload().unwrap_err();
    assert_eq!(read(&node, &old).await, 401);
    fs::create_dir(&folder).unwrap();
    node.reload().unwrap();
    assert_eq!(read(&node, &token_in(&folder.join("token"))).await, 200);
}

#[tokio::test]
async fn an_admin_token_that_was_replaced_does_not_come_back() {
    let mut node = Node::with(|config, _| config.token = None);
    let path = file(&node, "admin.token");
    let (old, backup) = (token_in(&path), Backup::of(&node));
    fs::remove_file(&path).unwrap();
    node.reload().unwrap();
    eventually(async || !owes_revocations(&node, &token_in(&path)).await).await;
    let restores: [&dyn Fn(&mut Node); 2] =
        [&|_| backup.put_back("admin.token"), &|node| backup.put_on_a_new_machine(node)];
    for restore in restores {
        node.stop();
        restore(&mut node);
        node.restart();
        assert_eq!([read(&node, &old).await, read(&node, &token_in(&path)).await], [401, 200]);
    }
    let new = token_in(&path);
    node.restart();
    node.config.token = Some(Token(old.clone()));
    assert!(format!("{:#}", node.reload().unwrap_err()).contains("stays revoked"));
    assert_eq!([read(&node, &old).await, read(&node, &new).await], [401, 200]);
}

/// Releases before 0.2.0 kept no record of a replaced token, so this one is known to no file.
#[tokio::test]
async fn an_admin_token_that_an_earlier_release_replaced_stays_out() {
    let (mut node, old) = (Node::with(|config, _| config.token = None), "0".repeat(64));
    let path = file(&node, "admin.token");
    let last = token_in(&path);
    fs::write(&path, &old).unwrap();
    node.restart();
    node.reload().unwrap();
    assert_eq!(read(&node, &old).await, 401, "the replaced token works again");
    assert_eq!(read(&node, &last).await, 401);
    assert!(warning(&node).await.contains("ledgerpost admin-token"));

    for keep in [true, false] {
        set_admin_token(&node, keep).unwrap();
        eventually(async || read(&node, &token_in(&path)).await == 200).await;
        assert_eq!(read(&node, &old).await, if keep { 200 } else { 401 });
    }
    fs::write(&path, last).unwrap();
    set_admin_token(&node, true).unwrap_err();
}

/// Replaces the admin token after `before`, and puts a backup from before that on a new machine.
async fn replace_and_restore(node: &mut Node, before: impl AsyncFnOnce(&mut Node)) {
    let backup = Backup::of(node);
    let old = node.config.token.replace(Token("new".into()));
    before(node).await;
    node.reload().unwrap();
    eventually(async || !owes_revocations(node, "new").await && node.core().users_topics() >= 2)
        .await;
    assert_eq!(read(node, "new").await, 200);
    node.config.token = old;
    backup.put_on_a_new_machine(node);
}

#[tokio::test]
async fn an_admin_token_that_was_replaced_with_an_empty_data_folder_stays_out() {
    let mut node = Node::start();
    let lose_data = async |node: &mut Node| {
        empty_data(node);
        set_admin_token(node, true).unwrap();
        node.restart();
    };
    replace_and_restore(&mut node, lose_data).await;
    node.restart();
    assert_eq!(read(&node, TOKEN).await, 401);
}

/// Without the key, the restored node finds a log that it cannot open.
#[tokio::test]
async fn an_admin_token_that_was_replaced_with_no_data_folder_and_no_marks_stays_out() {
    for (keeps_key, refusal) in [(true, 401), (false, 503)] {
        let mut node = Node::start();
        let lose = async |node: &mut Node| {
            let backup = Backup::of(node);
            lose_all(node);
            keeps_key.then(|| backup.put_back("users.key"));
            node.restart();
        };
        replace_and_restore(&mut node, lose).await;
        node.restart();
        assert_eq!(read(&node, TOKEN).await, refusal, "the replaced token works again");
    }
}

/// Puts a folder in the place of `users.db`. Returns what undoes that.
fn break_database(node: &Node) -> impl FnOnce() + use<> {
    let [path, aside] = ["users.db", "data/aside"].map(|it| file(node, it));
    fs::rename(&path, &aside).and_then(|()| fs::create_dir(&path)).unwrap();
    move || fs::remove_dir(&path).and_then(|()| fs::rename(aside, &path)).unwrap()
}

#[tokio::test]
async fn an_admin_token_that_was_set_while_a_write_failed_is_revoked_in_its_turn() {
    let mut node = Node::start();
    let mend = break_database(&node);
    node.config.token = Some(Token("second".into()));
    node.reload().unwrap();
    mend();
    replace_and_restore(&mut node, async |_| {}).await;
    node.restart();
    assert_eq!(read(&node, "second").await, 401);
}

/// Its files are those of a restart during an outage, whether it has only been left for a moment or rolled back.
#[tokio::test]
async fn a_replaced_admin_token_and_its_metrics_token_get_nothing_on_the_word_of_a_folder() {
    let mut node = Node::start();
    let metrics = users::metrics_token(&IDENTITY, &Token(TOKEN.into())).0;
    let all = async |node: &Node| {
        let [users, status] = ["/v1/users", "/v1/status"].map(|path| look(node, path, TOKEN));
        tokio::join!(users, status, look(node, "/metrics", &metrics))
    };
    replace_and_restore(&mut node, async |_| {}).await;
    node.core().exposes_users = true;
    node.core().is_thin = true;
    for _ in 0..2 {
        node.launch();
        assert_eq!(all(&node).await, (503, 503, 503), "the replaced token works again");
    }
    node.core().is_thin = false;
    assert_eq!(all(&node).await, (401, 401, 401));
}

#[tokio::test]
async fn a_folder_that_has_only_run_as_a_copy_learns_that_copys_revocations() {
    let mut node = Node::start();
    replace_and_restore(&mut node, async |_| {}).await;
    fs::remove_file(file(&node, "users.db")).unwrap();
    users::vouch_for_new_key(node.home.path(), &IDENTITY).unwrap();
    node.restart();
    eventually(async || read(&node, TOKEN).await == 401).await;
}

#[tokio::test]
async fn a_revocation_works_at_once_and_is_owed_across_restarts_until_the_network_takes_it() {
    let mut node = Node::start();
    let eve = node.user("eve", 1000).await;
    node.core().exposes_users = true;
    node.core().refusal = Some(base::Refusal::Unreachable);
    revoke_in_an_outage(&node, "eve").await;
    node.launch();
    assert_eq!(read(&node, &eve).await, 401);
    assert!(owes_revocations(&node, TOKEN).await);
    node.core().refusal = None;
    eventually(async || !owes_revocations(&node, TOKEN).await).await;
    node.stop();
    node.core().publishes = 0;
    node.restart();
    assert_eq!((read(&node, &eve).await, owes_revocations(&node, TOKEN).await), (401, false));
    assert_eq!(node.core().publishes, 0);
}

#[tokio::test]
async fn no_change_of_users_succeeds_while_only_the_disk_has_it() {
    let node = Node::start();
    let eve = node.user("eve", 1000).await;
    node.core().exposes_users = true;
    node.core().publish_refusal = Some(base::Refusal::Unreachable);
    let (admin, ada) =
        (node.endpoint(TOKEN), client::User { name: "ada".into(), rate: None, burst: None });
    let (added, quota, reset) = tokio::join!(
        admin.create_user(&ada),
        admin.set_quota("eve", Some(1), None),
        admin.reset_user("eve")
    );
    for refusal in [added.unwrap_err(), quota.unwrap_err(), reset.unwrap_err()] {
        assert!(refusal.to_string().contains("the network has"), "{refusal}");
    }
    assert_eq!(read(&node, &eve).await, 401);
    node.core().publish_refusal = None;
    admin.create_user(&ada).await.unwrap();
}

#[tokio::test]
async fn a_change_reads_and_publishes_none_of_those_before_it_again() {
    let node = Node::start();
    node.core().exposes_users = true;
    for _ in 0..50 {
        node.user("eve", 1000).await;
        node.endpoint(TOKEN).revoke_user("eve").await.unwrap();
    }
    eventually(async || !owes_revocations(&node, TOKEN).await).await;
    // Two records in three topics, of which a read takes two, and one hash in a fourth.
    // A busy machine adds a few. Repeating the earlier changes would add thousands.
    let core = node.core();
    assert!(core.messages_read <= 50 * 4 + 20, "{} were read", core.messages_read);
    assert!(core.publishes <= 50 * 7 + 20, "{} were published", core.publishes);
}

#[tokio::test]
async fn a_revocation_that_a_failed_publish_left_in_history_is_still_owed() {
    let mut node = Node::start();
    node.user("eve", 1000).await;
    node.core().exposes_users = true;
    node.core().publish_refusal = Some(base::Refusal::Unreachable);
    revoke_in_an_outage(&node, "eve").await;
    for _ in 0..2 {
        let tries = node.core().publishes;
        let is_retried = async || {
            assert!(owes_revocations(&node, TOKEN).await);
            node.core().publishes > tries + 8
        };
        eventually(is_retried).await;
        node.restart();
    }
    node.core().publish_refusal = None;
    eventually(async || !owes_revocations(&node, TOKEN).await).await;
}

#[tokio::test]
async fn any_one_of_the_logs_topics_may_be_silent() {
    let mut node = Node::start();
    let (eve, backup) = (node.user("eve", 1000).await, Backup::of(&node));
    node.core().exposes_users = true;
    node.core().black_hole = Some(crate::fake::USERS[0]);
    node.endpoint(TOKEN).revoke_user("eve").await.unwrap();
    assert!(!owes_revocations(&node, TOKEN).await);
    for topic in &crate::fake::USERS[..3] {
        backup.put_on_a_new_machine(&mut node);
        node.core().black_hole = Some(*topic);
        node.restart();
        assert_eq!(read(&node, &eve).await, 401);
    }
}

/// It has restarted, and too few keepers answer for a whole page. Returns a user's token.
async fn start_in_doubt(node: &mut Node) -> String {
    let ada = node.user("ada", 1000).await;
    node.stop();
    node.core().exposes_users = true;
    node.core().is_thin = true;
    for _ in 0..2 {
        node.launch();
        let admin = node.endpoint(TOKEN);
        let found = tokio::join!(publish(node, &ada), publish(node, TOKEN), admin.confirm_users());
        assert!(matches!(found, (503, 503, Err(_))), "{found:?}");
        assert!(node.endpoint(&with_pass(node, TOKEN)).status().await.unwrap().not_ready.is_some());
    }
    ada
}

#[tokio::test]
async fn after_a_start_tokens_wait_until_the_log_has_been_read_whole() {
    let mut node = Node::start();
    let ada = start_in_doubt(&mut node).await;
    node.core().is_thin = false;
    assert_eq!(publish(&node, &ada).await, 201);
}

#[tokio::test]
async fn only_an_admin_with_the_nodes_files_can_end_that_wait() {
    let mut node = Node::start();
    let ada = start_in_doubt(&mut node).await;
    let guess = format!("{TOKEN}~{}", Token::generate().0);
    assert!(node.endpoint(&guess).confirm_users().await.is_err());
    let token = with_pass(&node, TOKEN);
    node.endpoint(&token).confirm_users().await.unwrap();
    assert_eq!([publish(&node, &ada).await, publish(&node, &token).await], [201; 2]);
}

#[tokio::test]
async fn a_revocation_needs_only_the_disk_or_the_network_and_bars_its_user_without_either() {
    let mut node = Node::start();
    let eve = node.user("eve", 1000).await;
    let mend = break_database(&node);
    node.core().exposes_users = true;
    node.core().publish_refusal = Some(base::Refusal::Unreachable);
    assert!(node.endpoint(TOKEN).revoke_user("eve").await.is_err());
    assert_eq!(read(&node, &eve).await, 401);
    assert!(warning(&node).await.contains("cannot save users.db"));
    node.core().publish_refusal = None;
    node.endpoint(TOKEN).revoke_user("eve").await.unwrap();
    node.stop();
    mend();
    node.restart();
    assert_eq!(read(&node, &eve).await, 401);
}

#[tokio::test]
async fn a_new_node_with_only_an_admin_token_waits_for_nothing_and_publishes_nothing() {
    let mut node = Node::start();
    node.restart();
    assert_eq!(read(&node, TOKEN).await, 200);
    node.stop();
    assert_eq!(node.core().users_topics(), 0);
}
