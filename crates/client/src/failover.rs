//! What the calls of rooms must remember, so that a sibling can go on with them.

use std::collections::HashMap;
use std::mem;

use serde_json::Value;

use crate::{Error, invalid};

const KEYS_KEPT: usize = 10_000;
const MOST_FAILOVERS: u32 = 16;
const PAGED: [&str; 2] = ["messages", "search"];

pub struct Failover {
    /// By room and key, the newer half first: the node of a message's last try, and how often it has moved on.
    tries: [HashMap<String, (String, u32)>; 2],
    /// The node that gave the last page. Positions are that node's own.
    pager: String,
    last: Option<Updates>,
}

struct Updates {
    node: String,
    cursor: Value,
    resume: Option<u64>,
}

impl Failover {
    pub fn new(first: &str) -> Self {
        Self { tries: <_>::default(), pager: first.to_owned(), last: None }
    }

    /// The fields to change in a call that goes to `node`.
    pub fn adapt(&mut self, call: &Value, node: &str) -> Result<Vec<(&'static str, Value)>, Error> {
        let has_position = !call["before"].is_null() || !call["after"].is_null();
        if PAGED.contains(&name(call)) && has_position && node != self.pager {
            let why =
                "a sibling has taken over, and has other positions; start again, or use `around`";
            return Err(invalid(why).into());
        }
        // Given another node's cursor, a node repeats all that it has.
        if let Some(Updates { node: giver, cursor, resume: Some(resume) }) = &self.last
            && (name(call), &call["after"]) == ("updates", cursor)
            && node != giver
        {
            return Ok(vec![("after", Value::Null), ("resume", (*resume).into())]);
        }
        if !call["key"].is_string() {
            return Ok(Vec::new());
        }
        let key = format!("{} {}", call["room"], call["key"]);
        let last = self.tries.iter().find_map(|it| it.get(&key));
        let failovers = last.map_or(0, |(at, count)| count + u32::from(at != node));
        if failovers > MOST_FAILOVERS {
            return Err(Error::from(invalid("it has failed over too often")).unconfirmed());
        }
        if self.tries[0].len() >= KEYS_KEPT {
            self.tries[1] = mem::take(&mut self.tries[0]);
        }
        self.tries[0].insert(key, (node.to_owned(), failovers));
        Ok(Vec::from_iter((failovers > 0).then(|| ("failovers", failovers.into()))))
    }

    /// Notes what `node` has answered to a call as its caller made it.
    pub fn note(&mut self, call: &Value, node: &str, answer: &Value) {
        if PAGED.contains(&name(call)) {
            node.clone_into(&mut self.pager);
        }
        if name(call) == "updates" || name(call) == "me" && self.last.is_none() {
            let earlier = self.last.take().filter(|it| it.cursor == call["after"]);
            let resume = answer["resume"].as_u64().or(earlier.and_then(|it| it.resume));
            let (node, cursor) = (node.to_owned(), answer["cursor"].clone());
            self.last = Some(Updates { node, cursor, resume });
        }
    }
}

pub fn name(call: &Value) -> &str {
    call["type"].as_str().unwrap_or_default()
}
