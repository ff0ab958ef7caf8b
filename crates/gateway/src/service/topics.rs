//! Topics by name, remembered so that a publish seldom derives a key.

use std::cell::RefCell;

use base::Topic;
use client::Refusal;
use foldhash::HashMap;

use super::invalid;

/// For each thread, which then needs no lock.
const MAX_CACHED: usize = 14_336;

thread_local! {
    static CACHE: RefCell<HashMap<Box<str>, Topic>> = RefCell::default();
}

pub fn topic(name: &str) -> Result<Topic, Refusal> {
    CACHE.with_borrow_mut(|cache| {
        if let Some(topic) = cache.get(name) {
            return Ok(topic.clone());
        }
        let topic = Topic::new(name).map_err(invalid)?;
        if cache.len() == MAX_CACHED {
            cache.clear();
        }
        cache.insert(name.into(), topic.clone());
        Ok(topic)
    })
}
