//! JSON for files and answers.

use serde::Serialize;

pub fn encode(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("our types encode without error")
}
