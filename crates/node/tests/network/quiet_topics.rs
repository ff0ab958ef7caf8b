//! The cursors of a topic that has been quiet for longer than messages are kept.

use std::time::Duration;

use client::Start;

use crate::{TOKEN, client, provision, start};

const RETENTION: Duration = Duration::from_secs(35);

/// The newcomer shares the subscription that its node has, whose last message has expired.
#[tokio::test]
async fn the_first_cursor_of_a_subscriber_that_joins_another_has_not_expired() {
    let folder = tempfile::tempdir().unwrap();
    let mut configs = provision(folder.path());
    configs.iter_mut().flat_map(|it| &mut it.store).for_each(|it| it.retention = RETENTION);
    let nodes: Vec<_> = configs.iter().map(|config| start(config).unwrap()).collect();
    let user = client(&nodes[0], TOKEN).await;
    user.publish("other", "the stores are ready").await.unwrap();
    let mut earlier = user.subscribe("quiet", None).await.unwrap();
    user.publish("quiet", "hello").await.unwrap();
    earlier.next().await.unwrap();
    tokio::time::sleep(RETENTION + Duration::from_secs(5)).await;
    let newcomer = user.subscribe("quiet", None).await.unwrap();
    let page = user.history("quiet", Start::After(newcomer.cursor()), 10).await.unwrap();
    assert!(!page.expired);
}

/// The node may have heard nothing only because it stood still, while messages came and expired.
#[tokio::test]
async fn silence_alone_makes_no_cursor_newer() {
    let folder = tempfile::tempdir().unwrap();
    let nodes: Vec<_> =
        provision(folder.path()).iter().map(|config| start(config).unwrap()).collect();
    let user = client(&nodes[0], TOKEN).await;
    user.publish("other", "the stores are ready").await.unwrap();
    let earlier = user.subscribe("quiet", None).await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    for after in [None, Some(earlier.cursor())] {
        assert_eq!(user.subscribe("quiet", after).await.unwrap().cursor(), earlier.cursor());
    }
}
