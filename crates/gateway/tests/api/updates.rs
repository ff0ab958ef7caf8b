//! Many topics in one request.

use reqwest::Method;
use serde_json::{Value, json};

use crate::fake::Node;
use crate::support::{failure, send, texts};

const UPDATES: &str = "/v1/updates";

#[tokio::test]
async fn one_call_tells_what_is_new_in_200_topics_and_leaves_its_user_unthrottled() {
    let node = Node::start();
    let (token, writer) = (node.user("ada", 100).await, node.client().await);
    let ask = async |topics: &[Value]| {
        let request = node.anonymous(Method::POST, UPDATES).bearer_auth(&token);
        let (status, mut answer) = send(request.json(&json!({ "topics": topics }))).await;
        assert_eq!(status, 200, "{answer}");
        serde_json::from_value::<Vec<Value>>(answer["topics"].take()).unwrap()
    };
    let names: Vec<_> = (0..200).map(|number| format!("\"t{number}\"")).collect();
    for name in &names {
        writer.publish(name, "old").await.unwrap();
    }
    let latest = ask(&Vec::from_iter(names.iter().map(|name| json!({ "topic": name })))).await;
    assert!(latest.iter().all(|page| texts(page) == ["old"]));
    for name in names.iter().step_by(2) {
        writer.publish(name, name.repeat(1000)).await.unwrap();
    }

    let place = |page: &Value| json!({ "topic": page["topic"], "after": page["newer"] });
    let mut places: Vec<_> = latest.iter().map(place).collect();
    places.push(json!({ "topic": "other", "after": latest[0]["newer"] }));
    let pages = ask(&places).await;
    for (index, (page, name)) in pages.iter().zip(&names).enumerate() {
        assert_eq!(page["topic"], **name);
        assert_eq!(texts(page), Vec::from_iter((index % 2 == 0).then(|| name.repeat(1000))));
    }
    assert_eq!((&pages[200]["topic"], &pages[200]["error"]), (&json!("other"), &json!("invalid")));
    assert!(ask(&[]).await.is_empty());
}

#[tokio::test]
async fn a_call_for_updates_has_limits_and_is_no_way_round_a_rate() {
    let node = Node::start();
    let token = node.user("ada", 1).await;
    let request = |count, limit| {
        let body = json!({ "topics": vec![json!({ "topic": "a" }); count], "limit": limit });
        node.anonymous(Method::POST, UPDATES).bearer_auth(&token).json(&body)
    };
    for (count, limit) in [(501, 1), (1, 0), (1, 501)] {
        assert_eq!(failure(request(count, limit)).await, "400 invalid");
    }
    assert_eq!(failure(node.post(UPDATES, vec![b' '; 600_000])).await, "413 too_large");
    assert_eq!(send(request(500, 1)).await.0, 200);
    assert_eq!(failure(request(1, 1)).await, "429 throttled");
}
