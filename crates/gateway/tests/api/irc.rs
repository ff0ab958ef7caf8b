//! IRC's history and echoes, in front of a core that does as it is told.

use base::{Identity, Refusal};

use crate::fake::{IDENTITY, Node, TOKEN};
use crate::support::Irc;

const EVER: &str = "timestamp=2020-01-01T00:00:00.000Z timestamp=2999-01-01T00:00:00.000Z";

fn texts(lines: &[String]) -> Vec<&str> {
    lines.iter().map(|line| line.split_once(" PRIVMSG #a :").map_or(&**line, |it| it.1)).collect()
}

#[tokio::test]
async fn history_reads_past_any_number_of_blocked_messages() {
    let spammer = Identity::from_seed([9; 32]);
    let node = Node::with(|config, _| config.blocked.origins = [spammer.id()].into());
    for at in 0..20_002 {
        let is_spam = !(10_000..10_002).contains(&at);
        let origin = if is_spam { &spammer } else { &*IDENTITY };
        node.core().plant(origin, "a", 1000 * at, &at.to_string());
    }
    let mut irc = Irc::of(&node, &node.user("ada", 10).await).await;
    for command in ["LATEST #a * 10", &format!("BETWEEN #a {EVER} 10")] {
        assert_eq!(texts(&irc.ask(&format!("CHATHISTORY {command}")).await), ["10000", "10001"]);
    }
    let targets = irc.ask(&format!("CHATHISTORY TARGETS {EVER} 10")).await;
    assert!(targets[0].ends_with("TARGETS #a :2030-01-01T00:00:10.001Z"), "{targets:?}");
}

#[tokio::test]
async fn history_that_cannot_be_whole_is_given_in_part_and_says_so() {
    let node = Node::start();
    (0..3).for_each(|at| node.core().plant(&IDENTITY, "a", 1000 * at, &at.to_string()));
    let mut irc = Irc::joined(&node).await;
    node.core().is_thin = true;
    let said = irc.ask("CHATHISTORY LATEST #a * 10").await;
    assert!(said[0].contains(" NOTICE #a :") && said[0].contains("may be missing"), "{said:?}");
    assert_eq!(texts(&said[1..]), ["0", "1", "2"]);

    irc.ask("CAP REQ draft/chathistory").await;
    let said = irc.ask(&format!("CHATHISTORY BETWEEN #a {EVER} 2")).await;
    assert!(said[0].contains(" WARN CHATHISTORY INCOMPLETE #a :"), "{said:?}");
    assert_eq!(texts(&said[1..]), ["0", "1"]);

    irc.ask("CAP REQ message-tags").await;
    let all = irc.ask("CHATHISTORY LATEST #a * 10").await;
    let first = &all[1].split_once(' ').unwrap().0[1..];
    let said = irc.ask(&format!("CHATHISTORY AFTER #a {first} 10")).await;
    assert_eq!(said, [&all[..1], &all[2..]].concat());

    node.core().refusal = Some(Refusal::Unreachable);
    let said = irc.ask("CHATHISTORY LATEST #a * 10").await;
    assert!(said.len() == 1 && said[0].contains(" FAIL CHATHISTORY MESSAGE_ERROR "), "{said:?}");
    (node.core().refusal, node.core().is_thin) = (None, false);
    assert_eq!(texts(&irc.ask("CHATHISTORY LATEST #a * 10").await), ["0", "1", "2"]);
}

#[tokio::test]
async fn a_message_that_arrives_late_does_not_end_an_answer_inside_a_millisecond() {
    let node = Node::start();
    for at in [10_000, 20_100, 20_200, 15_000, 20_300, 30_000] {
        node.core().plant(&IDENTITY, "a", at, &at.to_string());
    }
    let said = Irc::joined(&node).await.ask(&format!("CHATHISTORY BETWEEN #a {EVER} 2")).await;
    assert_eq!(texts(&said), ["10000", "15000", "20100", "20200", "20300"]);
}

/// A channel whose stream has yet to bring its `count` messages, a client, and the id of the last but two.
async fn overtaking(count: u64) -> (Node, Irc, String) {
    let node = Node::start();
    let mut irc = Irc::joined(&node).await;
    node.core().streams_lag = true;
    (0..count).for_each(|at| node.core().plant(&IDENTITY, "a", 1000 * at, &at.to_string()));
    irc.ask("CAP REQ message-tags").await;
    let named = msgid(&irc.ask("CHATHISTORY LATEST #a * 3").await[0]);
    (node, irc, named)
}

fn msgid(line: &str) -> String {
    line.split([' ', ';', '@']).find(|it| it.starts_with("msgid=")).unwrap().to_owned()
}

#[tokio::test]
async fn what_a_channel_may_have_had_yet_to_show_comes_once_to_a_client_that_pages_on() {
    let (node, mut irc, named) = overtaking(5).await;
    let said = irc.ask(&format!("CHATHISTORY AFTER #a {named} 1")).await;
    assert_eq!(texts(&said), ["0", "1", "3"]);
    node.core().plant(&IDENTITY, "b", 0, "elsewhere");
    irc.ask(&format!("CHATHISTORY BETWEEN #b {EVER} 1")).await;
    let said = irc.ask(&format!("CHATHISTORY AFTER #a {} 1", msgid(&said[2]))).await;
    assert_eq!(texts(&said), ["4"]);
}

/// The answer's last message may have come seconds after one that it lacks, which only its cursor shows.
#[tokio::test]
async fn a_client_that_goes_on_from_a_short_answer_gets_a_late_message() {
    for verb in ["AFTER", "LATEST"] {
        let (node, mut irc, named) = overtaking(5).await;
        irc.ask("PART #a").await;
        let said = irc.ask(&format!("CHATHISTORY AFTER #a {named} 9")).await;
        node.core().plant(&IDENTITY, "a", 500, "late");
        let said = irc.ask(&format!("CHATHISTORY {verb} #a {} 9", msgid(&said[3]))).await;
        assert_eq!(texts(&said), ["late"]);
    }
}

#[tokio::test]
async fn latest_looks_for_late_messages_anew_though_the_client_was_paging() {
    let (node, mut irc, named) = overtaking(5).await;
    node.core().laps_continued = Some(0);
    let said = irc.ask(&format!("CHATHISTORY AFTER #a {named} 1")).await;
    let said = irc.ask(&format!("CHATHISTORY LATEST #a {} 9", msgid(&said[2]))).await;
    assert_eq!(texts(&said), ["4"]);
    assert_eq!(node.core().laps_continued, Some(0), "a lap may put late messages off");
}

#[tokio::test]
async fn latest_has_what_came_late_just_before_its_newest_message() {
    let (node, mut irc, named) = overtaking(3).await;
    let said = irc.ask(&format!("CHATHISTORY LATEST #a {named} 1")).await;
    let named = msgid(said.last().unwrap());
    irc.ask("PART #a").await;
    node.core().meanwhile = vec![(&IDENTITY, "a", 500), (&IDENTITY, "a", 9000)];
    let said = irc.ask(&format!("CHATHISTORY LATEST #a {named} 9")).await;
    assert_eq!(texts(&said), ["500", "9000"]);
}

#[tokio::test]
async fn more_late_messages_than_history_can_add_give_way_to_a_warning() {
    let (_node, mut irc, named) = overtaking(900).await;
    let said = irc.ask(&format!("CHATHISTORY AFTER #a {named} 9")).await;
    assert_eq!(texts(&said[..2]), ["898", "899"]);
    assert!(said.len() == 3 && said[2].contains(" LATE_MESSAGES #a "), "{said:?}");
}

#[tokio::test]
async fn a_list_of_targets_does_not_end_inside_a_millisecond() {
    let node = Node::start();
    for (topic, at) in [("a", 1100), ("b", 1200), ("c", 2000)] {
        node.core().plant(&IDENTITY, topic, at, "hi");
    }
    let mut irc = Irc::joined(&node).await;
    irc.ask("JOIN #b,#c").await;
    assert_eq!(irc.ask(&format!("CHATHISTORY TARGETS {EVER} 1")).await.len(), 2);
}

#[tokio::test]
async fn a_message_that_is_heard_but_not_acknowledged_gets_no_echo() {
    let node = Node::start();
    let mut irc = Irc::joined(&node).await;
    irc.ask("CAP REQ echo-message").await;
    node.core().refusal = Some(Refusal::Unreachable);
    let mut said = irc.ask("PRIVMSG #a :one copy").await;
    node.core().refusal = None;
    node.client().await.publish("a", "next").await.unwrap();
    while !said.last().unwrap().ends_with(":next") {
        said.push(irc.next().await);
    }
    assert!(said.len() == 3 && said[0].contains(" FAIL PRIVMSG UNAVAILABLE #a "), "{said:?}");
    assert!(said[1].contains(" NOTICE #a :") && said[1].contains("was refused"), "{said:?}");
}

/// Bob's message is stored, and then the client's own is acknowledged, while the stream brings neither.
async fn lagging() -> (Node, Irc) {
    let node = Node::start();
    let mut irc = Irc::joined(&node).await;
    irc.ask("CAP REQ echo-message").await;
    node.core().streams_lag = true;
    node.client().await.publish("a", "bob").await.unwrap();
    irc.send("PRIVMSG #a :bye").await;
    while node.core().publishes < 2 {
        tokio::task::yield_now().await;
    }
    (node, irc)
}

#[tokio::test]
async fn an_echo_overtakes_no_message_that_was_stored_before_it() {
    let (node, mut irc) = lagging().await;
    node.core().streams_lag = false;
    node.client().await.publish("a", "next").await.unwrap();
    let said = [irc.next().await, irc.next().await, irc.next().await];
    assert_eq!(texts(&said), ["bob", "bye", "next"]);
}

#[tokio::test]
async fn an_echo_that_cannot_wait_for_its_channel_says_that_messages_are_held_up() {
    let (node, mut irc) = lagging().await;
    assert!(irc.next().await.contains(" NOTICE #a :Messages are held up"));
    assert_eq!(texts(&[irc.next().await]), ["bye"]);
    assert_eq!(texts(&irc.ask("PRIVMSG #a :again").await), ["again"]);
    node.core().streams_lag = false;
    node.client().await.publish("a", "next").await.unwrap();
    let said = [irc.next().await, irc.next().await, irc.next().await];
    assert!(said[1].ends_with(" NOTICE #a :Live again"), "{said:?}");
    assert_eq!([texts(&said)[0], texts(&said)[2]], ["bob", "next"]);
}

#[tokio::test]
async fn a_sender_is_told_when_its_refused_message_appears() {
    let node = Node::start();
    let mut irc = Irc::joined(&node).await;
    node.core().streams_lag = true;
    node.core().refusal = Some(Refusal::Unreachable);
    let said = irc.ask("PRIVMSG #a :heard later").await;
    assert!(said.len() == 1 && said[0].contains(" 404 "), "{said:?}");
    node.core().refusal = None;
    node.core().streams_lag = false;
    node.client().await.publish("a", "next").await.unwrap();
    let said = irc.next().await;
    assert!(
        said.contains(" NOTICE #a :Your message of ") && said.contains("was refused"),
        "{said}"
    );
}

#[tokio::test]
async fn a_message_that_keepers_refuse_for_the_allowance_is_said_to_be_perhaps_stored() {
    let node = Node::start();
    let mut irc = Irc::joined(&node).await;
    node.core().refusal = Some(base::Refusal::NearAllowance);
    let said = irc.ask("PRIVMSG #b :taken by one").await;
    assert!(said[0].contains("may have been stored"), "{said:?}");
}

/// What a new connection of the user with `token` is told.
async fn catch_up(node: &Node, token: &str, verb: &str, named: &str) -> Vec<String> {
    let mut irc = Irc::of(node, token).await;
    irc.ask(&format!("CHATHISTORY {verb} #a {named} 9")).await
}

#[tokio::test]
async fn what_came_late_after_a_client_left_is_given_though_its_node_has_restarted() {
    let mut node = Node::start();
    let mut irc = Irc::joined(&node).await;
    irc.ask("CAP REQ message-tags").await;
    [1000, 3000].into_iter().for_each(|at| node.core().plant(&IDENTITY, "a", at, "seen"));
    irc.next().await;
    let named = msgid(&irc.next().await);
    node.restart();
    node.core().plant(&IDENTITY, "a", 2000, "late");
    node.core().plant(&IDENTITY, "a", 4000, "new");
    for verb in ["AFTER", "LATEST"] {
        assert_eq!(texts(&catch_up(&node, TOKEN, verb, &named).await), ["late", "new"], "{verb}");
    }

    let is_warned = |said: Vec<String>| matches!(texts(&said)[..], [.., "new", last] if last.contains(" LATE_MESSAGES #a "));
    let stranger = node.user("eve", 100).await;
    assert!(is_warned(catch_up(&node, &stranger, "AFTER", &named).await));
    node.stop();
    for file in std::fs::read_dir(node.home.path().join("data/trails")).unwrap() {
        std::fs::write(file.unwrap().path(), [7; 100]).unwrap();
    }
    node.restart();
    assert!(is_warned(catch_up(&node, TOKEN, "LATEST", &named).await));
}

#[tokio::test]
async fn a_client_that_names_an_echo_gets_what_that_overtook() {
    let node = Node::start();
    let mut irc = Irc::joined(&node).await;
    irc.ask("CAP REQ :echo-message message-tags").await;
    node.core().streams_lag = true;
    node.core().notice = Some(mesh::Notice::Interrupted(Refusal::Unreachable));
    node.client().await.publish("a", "bob").await.unwrap();
    let echo = msgid(irc.ask("PRIVMSG #a :bye").await.last().unwrap());
    node.core().streams_lag = false;
    node.client().await.publish("a", "next").await.unwrap();
    while !irc.next().await.ends_with(":next") {}
    // The notice follows the join by itself, and an answer could overtake it.
    let mut irc = Irc::joined(&node).await;
    assert!(irc.next().await.contains("held up"));
    assert_eq!(texts(&irc.ask(&format!("CHATHISTORY AFTER #a {echo} 9")).await), ["bob", "next"]);
}

#[tokio::test]
async fn what_a_channel_has_shown_is_not_late_though_a_read_repeats_it() {
    let node = Node::start();
    let mut irc = Irc::joined(&node).await;
    irc.ask("CAP REQ :message-tags server-time").await;
    node.core().plant(&IDENTITY, "a", 1000, "seen");
    irc.next().await;
    node.core().repetitive = true;
    node.core().plant(&IDENTITY, "a", 2000, "new");
    irc.next().await;
    let said = irc.ask("CHATHISTORY AFTER #a timestamp=2030-01-01T00:00:00.001Z 9").await;
    assert_eq!(texts(&said), ["new"]);
}

/// When a message that its reader saw through another node reaches this node's source.
#[derive(PartialEq)]
enum Arrival {
    BeforeJoin,
    BeforeQuery,
    AfterQuery,
}

/// Whether one who names that message, from a fast clock, gets an older one that they lack, or a warning.
async fn learns_of_a_late_message(arrival: Arrival) -> bool {
    let plant = |node: &Node| node.core().plant(&IDENTITY, "a", 2000, "fast");
    let (there, here) = (Node::start(), Node::start());
    let mut irc = Irc::joined(&there).await;
    irc.ask("CAP REQ message-tags").await;
    plant(&there);
    let named = msgid(&irc.next().await);

    here.core().plant(&IDENTITY, "a", 1000, "late");
    if arrival == Arrival::BeforeJoin {
        plant(&here);
    }
    let mut irc = Irc::joined(&here).await;
    here.core().streams_lag = arrival == Arrival::AfterQuery;
    plant(&here);
    if arrival == Arrival::BeforeQuery {
        assert_eq!(texts(&[irc.next().await]), ["fast"]);
    }
    let mut has_learnt = true;
    for verb in ["LATEST", "AFTER"] {
        let said = irc.ask(&format!("CHATHISTORY {verb} #a {named} 9")).await;
        assert!(!said.iter().any(|it| it.contains(" FAIL ")), "{said:?}");
        has_learnt &=
            texts(&said).iter().any(|it| *it == "late" || it.contains(" LATE_MESSAGES #a "));
    }
    has_learnt
}

#[tokio::test]
async fn naming_a_fast_message_seen_elsewhere_skips_nothing_silently_if_it_came_before_the_join() {
    assert!(learns_of_a_late_message(Arrival::BeforeJoin).await);
}

#[tokio::test]
async fn naming_a_fast_message_seen_elsewhere_skips_nothing_silently_if_it_came_after_the_join() {
    assert!(learns_of_a_late_message(Arrival::BeforeQuery).await, "skipped with no warning");
}

#[tokio::test]
async fn naming_a_fast_message_seen_elsewhere_skips_nothing_silently_if_it_has_yet_to_come() {
    assert!(learns_of_a_late_message(Arrival::AfterQuery).await, "skipped with no warning");
}

/// Ada's first device is shown a late message. Her second missed it on another node, and comes here.
async fn second_device_learns_of_a_late_message(username: &str) -> bool {
    let node = Node::start();
    let token = node.user("ada", 100).await;
    let mut first = Irc::of(&node, &token).await;
    first.ask("CAP REQ message-tags").await;
    node.core().plant(&IDENTITY, "a", 1000, "late");
    node.core().plant(&IDENTITY, "a", 2000, "seen by both");
    first.next().await;
    let named = msgid(&first.next().await);
    let mut second = Irc::on_device(&node, &token, username).await;
    let said = second.ask(&format!("CHATHISTORY AFTER #a {named} 9")).await;
    texts(&said).iter().any(|it| *it == "late" || it.contains(" LATE_MESSAGES #a "))
}

#[tokio::test]
async fn a_device_with_its_own_username_is_not_taken_to_have_what_another_was_shown() {
    assert!(second_device_learns_of_a_late_message("phone").await);
}

#[tokio::test]
#[should_panic(expected = "skipped with no warning")]
async fn a_device_with_anothers_token_and_username_is_not_taken_to_have_what_that_was_shown() {
    assert!(second_device_learns_of_a_late_message("x").await, "skipped with no warning");
}

#[tokio::test]
async fn a_users_devices_share_a_channels_read_mark_and_other_users_do_not() {
    let (node, time) = (Node::start(), "timestamp=2020-01-01T00:00:00.000Z");
    let set = Irc::joined(&node).await.ask(&format!("MARKREAD #a {time}")).await;
    assert!(set[0].ends_with(time));
    assert_eq!(Irc::on_device(&node, TOKEN, "phone").await.ask("MARKREAD #a").await, set);
    let said = Irc::of(&node, &node.user("eve", 100).await).await.ask("MARKREAD #a").await;
    assert!(said[0].ends_with('*'), "{said:?}");
}

#[tokio::test]
async fn a_read_mark_reaches_the_users_other_connections_once() {
    let (node, mark) = (Node::start(), "MARKREAD #a timestamp=2020-01-01T00:00:00.000Z");
    let eve = node.user("eve", 100).await;
    let mut all = [Irc::joined(&node).await, Irc::joined(&node).await, Irc::of(&node, &eve).await];
    for irc in &mut all {
        irc.ask("CAP REQ draft/read-marker").await;
    }
    let set = all[0].ask(mark).await;
    assert_eq!([all[1].next().await], set[..]);
    assert_eq!(all[1].ask(mark).await, set);
    for irc in &mut all {
        assert_eq!(irc.ask("PONG x").await, [""; 0]);
    }
}

#[tokio::test]
async fn a_join_that_is_refused_for_now_is_made_later_unless_the_client_has_parted() {
    let node = Node::start();
    let mut irc = Irc::joined(&node).await;
    node.core().refusal = Some(Refusal::Unreachable);
    assert_eq!(irc.ask("JOIN #b,#c").await.iter().filter(|it| it.contains(" 437 ")).count(), 2);
    irc.ask("PART #b").await;
    node.core().refusal = None;
    assert!(irc.next().await.ends_with(" JOIN #c"));
    let listed = irc.ask("LIST").await.concat();
    assert!(listed.contains(" #c 1 ") && !listed.contains("#b"), "{listed}");
}

/// The node sees just the same of a client that brings the named message from elsewhere.
#[tokio::test]
#[should_panic(expected = "warned in vain")]
async fn one_who_joins_without_catching_up_and_names_a_live_message_is_not_warned() {
    let node = Node::start();
    node.core().plant(&IDENTITY, "a", 1000, "before");
    let mut irc = Irc::joined(&node).await;
    irc.ask("CAP REQ message-tags").await;
    node.core().plant(&IDENTITY, "a", 2000, "live");
    let named = msgid(&irc.next().await);
    let said = irc.ask(&format!("CHATHISTORY AFTER #a {named} 9")).await;
    assert!(!said.concat().contains(" LATE_MESSAGES "), "warned in vain");
}
