//! What a read may ask. A keeper takes no other, and a relay passes no other on.

use crate::api::MAX_PAGE;
use crate::wire::frame::{MAX_CACHED, Question, Read};

/// The longest question of a later release. Today's longest has about 50 kB.
const MAX_QUESTION: usize = 64 << 10;

pub fn is_within_limits(read: &Read) -> bool {
    let most_keys = Read::most_keys(read.max_bytes as usize);
    read.have.len() <= MAX_CACHED
        && match &read.question {
            Question::Unknown(question) => question.0.len() <= MAX_QUESTION,
            &Question::Scan { limit, bare, .. } => {
                usize::from(limit) <= if bare { most_keys } else { MAX_PAGE }
            }
            Question::Fetch(keys) => keys.len() <= MAX_PAGE,
            Question::Locate(keys) => keys.len() <= most_keys,
            Question::Load => true,
        }
}
