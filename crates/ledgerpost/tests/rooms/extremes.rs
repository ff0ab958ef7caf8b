//! Well-formed calls with extreme values.

use client::Code;
use serde_json::json;

use crate::support::*;

#[tokio::test]
async fn a_lifetime_that_overflows_is_refused() {
    let (cluster, _dir) = network(&[]).await;
    let admin = Person::admin(&cluster.nodes()[RELAYS[0]]);
    for life in ["18446744073709551615s 1000ms", "18446744073709551615s", "10001years"] {
        for (call, fields) in [
            ("add_device", json!({ "name": "x", "expires_in": life })),
            ("sign_up_link", json!({ "expires_in": life })),
        ] {
            assert_eq!(admin.refusal(call, fields).await, Some(Code::Invalid), "{call} {life}");
        }
    }
    admin.call("sign_up_link", json!({ "expires_in": "10000years" })).await;
}
