//! The client crate's retries and resumption.

use std::time::Duration;

use base::Refusal;
use client::wire::{self, Answer};
use client::{Client, Code, Endpoint, Error, Event, Notice, Start};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use crate::fake::{Node, TOKEN};
use crate::support::{eventually, send};

#[tokio::test]
async fn a_publish_is_stored_once_however_it_is_retried() {
    let mut node = Node::start();
    let client = node.client().await;
    node.core().refusal = Some(Refusal::Unreachable);
    let faults = async {
        eventually(async || node.core().publishes >= 2).await;
        node.restart();
        node.core().refusal = None;
    };
    let (receipt, ()) = tokio::join!(client.publish("a", "once"), faults);
    let page = client.history("a", Start::Latest, 50).await.unwrap();
    assert_eq!(page.messages.iter().map(|m| m.id).collect::<Vec<_>>(), [receipt.unwrap().id]);
}

async fn publish_all(client: &Client, count: usize) {
    let publishes = (0..count).map(|n| client.publish("a", n.to_string()));
    futures_util::future::try_join_all(publishes).await.unwrap();
}

/// The fake core keeps messages in their order of arrival, and a real one in that of their times.
async fn assert_in_order(client: &Client, count: usize) {
    let messages = client.history("a", Start::Latest, 50).await.unwrap().messages;
    let texts: Vec<_> = messages.iter().map(|it| it.text().unwrap()).collect();
    assert_eq!(texts, (0..count).map(|n| n.to_string()).collect::<Vec<_>>());
    assert!(messages.is_sorted_by_key(|it| it.sent_at));
}

#[tokio::test]
async fn publishes_during_an_outage_keep_their_order() {
    let mut node = Node::start();
    let client = node.client().await;
    node.stop();
    let hasty = client.clone().retry_for(Default::default());
    hasty.history("a", Start::Latest, 1).await.unwrap_err();
    let outage = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        node.restart();
    };
    tokio::join!(publish_all(&client, 20), outage);
    assert_in_order(&client, 20).await;
}

#[tokio::test]
async fn publishes_under_a_rate_limit_keep_their_order() {
    let node = Node::start();
    let user = serde_json::json!({"name": "slow", "rate": 10, "burst": 2});
    let token = node.endpoint(TOKEN).create_user(&serde_json::from_value(user).unwrap()).await;
    publish_all(&Client::connect(node.endpoint(&token.unwrap())).await.unwrap(), 10).await;
    assert_in_order(&node.client().await, 10).await;
}

#[tokio::test]
async fn publishes_do_not_wait_for_each_other() {
    let node = Node::start();
    node.core().black_hole = Some(base::Topic::new("a").unwrap().id());
    let client = node.client().await;
    tokio::select! {
        () = publish_all(&client, 20) => panic!("nothing was answered"),
        () = eventually(async || node.core().publishes == 20) => {}
    }
}

#[tokio::test]
async fn a_subscription_says_when_it_is_held_up_and_goes_on() {
    let mut node = Node::start();
    let client = node.client().await;
    let mut subscription = client.subscribe("a", None).await.unwrap();
    let mut next = async || match subscription.next_event().await.unwrap() {
        Event::Notice(Notice::Interrupted(refusal)) => refusal.code.to_string(),
        Event::Notice(notice) => format!("{notice:?}"),
        Event::Message(message) => message.text().unwrap().to_owned(),
    };
    for (notice, expected) in [
        (mesh::Notice::Interrupted(Refusal::Unreachable), "unavailable"),
        (mesh::Notice::Live, "Live"),
        (mesh::Notice::Expired, "Expired"),
        (mesh::Notice::Interrupted(Refusal::OverQuota), "over_quota"),
        (mesh::Notice::Live, "Live"),
    ] {
        node.core().notice = Some(notice);
        client.publish("other", "x").await.unwrap();
        assert_eq!(next().await, expected);
    }
    node.stop();
    assert_eq!(next().await, "unavailable");
    node.restart();
    client.publish("a", "later").await.unwrap();
    assert_eq!([next().await, next().await], ["Live", "later"]);
}

#[tokio::test]
async fn a_subscription_survives_restarts_and_a_slow_reader_with_no_gap_or_repeat() {
    let mut node = Node::start();
    let client = node.client().await;
    let mut subscription = client.subscribe("a", None).await.unwrap();
    let mut published = 0..0;
    for (count, restart) in [(3000, false), (10, true), (10, true)] {
        published = published.end..published.end + count;
        if restart {
            node.restart();
        }
        for n in published.clone() {
            client.publish("a", n.to_string()).await.unwrap();
        }
        for n in published.clone() {
            assert_eq!(subscription.next().await.unwrap().text(), Some(&*n.to_string()));
        }
    }
    drop(subscription);
    eventually(async || node.core().subscriptions() == 0).await;
}

/// Else one that resumes again and again on a quiet topic would keep a cursor until it expires.
#[tokio::test]
async fn a_subscription_takes_the_cursor_with_which_it_is_resumed() {
    let mut node = Node::start();
    let mut subscription = node.client().await.subscribe("a", None).await.unwrap();
    let first = subscription.cursor().to_owned();
    node.core().renews_cursors = true;
    node.restart();
    while subscription.next_event().await.unwrap() != Event::Notice(Notice::Live) {}
    assert_ne!(subscription.cursor(), first);
}

#[tokio::test]
async fn a_message_that_the_node_repeats_is_returned_once() {
    let node = Node::start();
    node.core().forgetful = true;
    let client = node.client().await;
    let mut subscription = client.subscribe("a", None).await.unwrap();
    node.core().refusal = Some(Refusal::Unreachable);
    let heal = async {
        eventually(async || node.core().publishes >= 2).await;
        node.core().refusal = None;
    };
    tokio::join!(client.publish("a", "repeated"), heal).0.unwrap();
    client.publish("a", "next").await.unwrap();
    for expected in ["repeated", "next"] {
        assert_eq!(subscription.next().await.unwrap().text(), Some(expected));
    }
}

#[tokio::test]
async fn one_call_gives_what_is_new_in_many_topics() {
    let node = Node::start();
    let client = node.client().await;
    client.publish("a", "read").await.unwrap();
    let cursor = client.history("a", Start::Latest, 50).await.unwrap().newer;
    client.publish("a", "new").await.unwrap();
    client.publish("b", [0xff]).await.unwrap();
    let places = [("a", Some(&*cursor)), ("b", None), ("c", Some(&*cursor))];
    let [a, b, c] = client.updates(&places, 50).await.unwrap().try_into().unwrap();
    assert_eq!(a, Ok(client.history("a", Start::After(&cursor), 50).await.unwrap()));
    assert_eq!(b, Ok(client.history("b", Start::Latest, 50).await.unwrap()));
    assert_eq!((a.unwrap().messages.len(), c.unwrap_err().code), (1, Code::Invalid));
}

#[tokio::test]
async fn lasting_failures_are_not_retried() {
    let node = Node::start();
    let client = node.client().await;
    let code = |error| match error {
        Some(Error::Refused(refusal)) => refusal.code,
        other => panic!("{other:?}"),
    };
    assert_eq!(code(Client::connect(node.endpoint("wrong")).await.err()), Code::Unauthorized);
    assert_eq!(code(client.publish("a", vec![0; 2 << 20]).await.err()), Code::TooLarge);
    assert_eq!(code(client.history("a", Start::After("x"), 1).await.err()), Code::Invalid);
}

/// A proxy writes its own bodies, and a handshake's body may come after its head.
#[tokio::test]
async fn an_answer_without_the_nodes_words_is_judged_by_its_head() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint =
        Endpoint::new(&format!("http://{}", listener.local_addr().unwrap()), "t").unwrap();
    let passing = [200, 302, 401, 403, 404, 429, 502, 503].map(|status| (status, "Basic", None));
    let lasting = [(401, "Bearer", Some(Code::Unauthorized)), (413, "Basic", Some(Code::TooLarge))];
    for (status, challenge, code) in passing.into_iter().chain(lasting) {
        let proxy = async {
            for _ in 0..2 {
                let mut stream = BufReader::new(listener.accept().await.unwrap().0);
                while stream.read_line(&mut String::new()).await.unwrap() > "\r\n".len() {}
                let response = format!(
                    "HTTP/1.1 {status} No\r\nwww-authenticate: {challenge}\r\ncontent-length: 4\r\n\r\nnope"
                );
                stream.write_all(response.as_bytes()).await.unwrap();
            }
        };
        let ask = async {
            [Client::connect(endpoint.clone()).await.err(), endpoint.health().await.err()]
        };
        for error in tokio::join!(proxy, ask).1.map(Option::unwrap) {
            assert_eq!(error.is_temporary(), code.is_none(), "{status}: {error}");
            assert_eq!(if let Error::Refused(it) = error { Some(it.code) } else { None }, code);
        }
    }
}

#[test]
fn an_address_is_taken_whole_or_refused() {
    for rest in [":77000", ":x", "/?a=b", "@b"] {
        assert!(Endpoint::new(&format!("http://a{rest}"), "t").is_err(), "{rest}");
    }
    for url in ["http://a", "http://a:7700/", "http://a/chat/", "http://[::1]", "http://[::1]:7700"]
    {
        assert!(Endpoint::new(url, "t").is_ok(), "{url}");
    }
}

#[tokio::test]
async fn a_message_that_may_be_stored_is_not_called_refused() {
    let node = Node::start();
    let admin = node.endpoint(TOKEN);
    let user = serde_json::from_value(serde_json::json!({"name": "ada"})).unwrap();
    let token = admin.create_user(&user).await.unwrap();
    let client = Client::connect(node.endpoint(&token)).await.unwrap();
    node.core().refusal = Some(Refusal::Unreachable);
    let revoke = async {
        eventually(async || node.core().publishes >= 2).await;
        admin.revoke_user("ada").await.unwrap();
    };
    let error = tokio::join!(client.publish("a", "doubtful"), revoke).0.unwrap_err();
    assert!(error.is_temporary() && error.to_string().contains("may have been stored"), "{error}");
    assert!(!client.publish("a", "refused at once").await.unwrap_err().is_temporary());
}

#[tokio::test]
async fn a_message_that_may_be_stored_is_not_called_unsent_because_its_last_try_was() {
    let node = Node::start();
    let client = node.client().await.retry_for(Duration::from_secs(4));
    let may_have_stored = |error| match error {
        Error::Refused(refusal) => refusal.may_have_stored(),
        other => panic!("{other}"),
    };
    node.core().refusal = Some(Refusal::Unreachable);
    let change = async {
        eventually(async || node.core().publishes >= 1).await;
        node.core().refusal = Some(Refusal::OwnClock);
    };
    assert!(may_have_stored(tokio::join!(client.publish("a", "doubtful"), change).0.unwrap_err()));
    assert!(!may_have_stored(client.publish("a", "never sent").await.unwrap_err()));
}

#[tokio::test]
async fn a_message_whose_node_is_lost_before_it_answers_is_not_called_unsent() {
    let mut node = Node::start();
    let client = node.client().await.retry_for(Duration::from_secs(1));
    node.core().black_hole = Some(base::Topic::new("a").unwrap().id());
    let stop = async {
        eventually(async || node.core().publishes == 1).await;
        node.stop();
    };
    let error = tokio::join!(client.publish("a", "doubtful"), stop).0.unwrap_err();
    assert!(
        error.may_have_stored() && error.to_string().contains("may have been stored"),
        "{error}"
    );
    assert!(!client.publish("a", "never sent").await.unwrap_err().may_have_stored());
}

#[tokio::test]
async fn a_rooms_write_whose_answer_is_lost_is_not_called_unsent() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint =
        Endpoint::new(&format!("http://{}", listener.local_addr().unwrap()), TOKEN).unwrap();
    let is_in_doubt = async |name| {
        let call = serde_json::json!({ "type": name });
        endpoint.chat::<()>(&call).await.unwrap_err().may_have_stored()
    };
    for (name, expected) in [("send", true), ("messages", false)] {
        let hang_up = async { listener.accept().await.unwrap().0.read_u8().await };
        assert_eq!(tokio::join!(is_in_doubt(name), hang_up).0, expected, "{name}");
    }
    drop(listener);
    assert!(!is_in_doubt("send").await);
}

#[tokio::test]
async fn a_message_whose_answer_makes_no_sense_is_not_called_refused() {
    const NONSENSE: [u8; 3] = [0x82, 1, 0xff];
    let node = Node::start();
    node.core().black_hole = Some(base::Topic::new("a").unwrap().id());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let proxy = async {
        let mut near = listener.accept().await.unwrap().0;
        let mut far = TcpStream::connect(node.config.listen).await.unwrap();
        tokio::select! {
            end = tokio::io::copy_bidirectional(&mut near, &mut far) => panic!("{end:?}"),
            () = eventually(async || node.core().publishes == 1) => {}
        }
        near.write_all(&NONSENSE).await.unwrap();
        near
    };
    let publish = async {
        let client = Client::connect(Endpoint::new(&url, TOKEN).unwrap()).await.unwrap();
        client.publish("a", "on its way").await.unwrap_err()
    };
    let error = tokio::join!(publish, proxy).0;
    assert!(error.is_temporary() && error.to_string().contains("makes no sense"), "{error}");
}

#[tokio::test]
async fn a_subscription_resumes_though_each_wait_for_it_is_cancelled_at_once() {
    let mut node = Node::start();
    let mut subscription = node.client().await.subscribe("a", None).await.unwrap();
    node.restart();
    send(node.post("/v1/topics/a/messages", "meanwhile")).await;
    let patience = Duration::from_millis(5);
    eventually(async || {
        let message = tokio::time::timeout(patience, subscription.next()).await;
        message.is_ok_and(|it| it.unwrap().text() == Some("meanwhile"))
    })
    .await;
}

#[tokio::test]
async fn a_subscription_says_that_its_node_is_silent_before_the_connection_is_given_up() {
    let node = Node::start();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (endpoint, address) = (Endpoint::new(&url, TOKEN).unwrap(), node.config.listen);
    // It carries one connection, and only while it is polled.
    let mut proxy = std::pin::pin!(async {
        let mut near = listener.accept().await.unwrap().0;
        let mut far = TcpStream::connect(address).await.unwrap();
        tokio::io::copy_bidirectional(&mut near, &mut far).await
    });
    let subscribe = async { Client::connect(endpoint).await?.subscribe("a", None).await };
    let mut subscription = tokio::select! {
        subscription = subscribe => subscription.unwrap(),
        end = &mut proxy => panic!("{end:?}"),
    };
    let silence = client::Refusal::new(Code::Unavailable, "the node does not answer");
    assert_eq!(subscription.next_event().await, Ok(Event::Notice(Notice::Interrupted(silence))));
    tokio::select! {
        event = subscription.next_event() => assert_eq!(event, Ok(Event::Notice(Notice::Live))),
        end = proxy => panic!("{end:?}"),
    }
}

#[tokio::test]
async fn a_publish_keeps_its_order_with_others_though_every_greeting_is_slow() {
    let node = Node::start();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let proxy = async {
        let (mut asks, mut answers) = listener.accept().await.unwrap().0.into_split();
        let far = TcpStream::connect(node.config.listen).await.unwrap();
        let (far_answers, mut far_asks) = far.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut asks, &mut far_asks).await });
        let mut far_answers = BufReader::new(far_answers);
        while let Ok(bytes @ [_, ..]) = far_answers.fill_buf().await {
            let count = bytes.len();
            tokio::time::sleep(Duration::from_millis(1500)).await;
            answers.write_all(bytes).await.unwrap();
            far_answers.consume(count);
        }
    };
    let publishes = async {
        let client = Client::connect(Endpoint::new(&url, TOKEN).unwrap()).await.unwrap();
        send(node.post("/v1/topics/a/messages", "0")).await;
        client.publish("a", "1").await.unwrap();
        send(node.post("/v1/topics/a/messages", "2")).await;
    };
    tokio::select! {
        () = publishes => assert_in_order(&node.client().await, 3).await,
        () = proxy => panic!("the connection has ended"),
    }
}

#[tokio::test]
async fn resumes_that_wait_their_turn_do_not_end_the_connection() {
    let node = Node::start();
    let client = node.client().await.retry_for(Duration::ZERO);
    let cursor = client.history("a", Start::Latest, 1).await.unwrap().newer;
    node.core().black_hole = Some(base::Topic::new("a").unwrap().id());
    let resumes = (0..200).map(|_| client.subscribe("a", Some(&cursor)));
    for result in futures_util::future::join_all(resumes).await {
        match result {
            Ok(mut subscription) => {
                let event = subscription.next_event().await.unwrap();
                let is_held_up = matches!(&event, Event::Notice(Notice::Interrupted(why))
                    if why.message.contains("first page"));
                assert!(is_held_up, "{event:?}");
                // The node's refusal follows, and the client then subscribes again by itself.
                let event = subscription.next_event().await.unwrap();
                let is_refused = matches!(&event, Event::Notice(Notice::Interrupted(why))
                    if why.message.contains("no answer came in time"));
                assert!(is_refused, "{event:?}");
            }
            Err(error) => assert!(matches!(error, Error::Refused(_)), "{error}"),
        }
    }
}

/// The first connection's greeting is made older, which is how it looks after a sleep of that length.
async fn publish_after_sleeping(node: &Node, sleep: Duration) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let proxy = async {
        let (mut asks, mut answers) = listener.accept().await.unwrap().0.into_split();
        let (far_answers, mut far_asks) =
            TcpStream::connect(node.config.listen).await.unwrap().into_split();
        let asking = tokio::spawn(async move { tokio::io::copy(&mut asks, &mut far_asks).await });
        let (mut far_answers, mut head) = (BufReader::new(far_answers), String::new());
        while far_answers.read_line(&mut head).await.unwrap() > "\r\n".len() {}
        let [kind, length] = far_answers.read_u16().await.unwrap().to_be_bytes();
        let mut frame = vec![0; length.into()];
        far_answers.read_exact(&mut frame).await.unwrap();
        let Some(Ok((tag, Answer::Hello(mut hello)))) = wire::items(&frame).next() else {
            panic!("no greeting")
        };
        hello.now -= sleep.as_micros() as u64;
        let mut bytes = [head.as_bytes(), &[kind, length]].concat();
        wire::put(&mut bytes, &(tag, Answer::Hello(hello)));
        answers.write_all(&bytes).await.unwrap();
        asking.abort();
        drop(answers);
        loop {
            let mut near = listener.accept().await.unwrap().0;
            let mut far = TcpStream::connect(node.config.listen).await.unwrap();
            _ = tokio::io::copy_bidirectional(&mut near, &mut far).await;
        }
    };
    let publishes = async {
        let client = Client::connect(Endpoint::new(&url, TOKEN).unwrap()).await.unwrap();
        // Until the client has seen that the connection is gone.
        tokio::time::sleep(Duration::from_millis(200)).await;
        send(node.post("/v1/topics/a/messages", "0")).await;
        let publish = async |n: u32| {
            tokio::time::sleep(n * Duration::from_millis(5)).await;
            client.publish("a", n.to_string()).await
        };
        futures_util::future::try_join_all((1..30).map(publish)).await.unwrap();
    };
    tokio::select! {
        () = publishes => assert_in_order(&node.client().await, 30).await,
        () = proxy => {}
    }
}

#[tokio::test]
async fn publishes_keep_their_order_after_the_client_has_slept_too_long_for_its_stamps() {
    publish_after_sleeping(&Node::start(), Duration::from_secs(3600)).await;
}

#[tokio::test]
async fn a_publish_is_not_dated_back_by_a_shorter_sleep() {
    publish_after_sleeping(&Node::start(), Duration::from_secs(300)).await;
}
