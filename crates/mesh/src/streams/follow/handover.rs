//! A subscription that is to go on above the streams, since its topic has chapters.

use base::{Instant, Refusal, Topic};

use crate::api::{Call, Command};
use crate::client::Outset;
use crate::streams::given::Given;
use crate::wire::cursor::Cursor;

pub struct Handover {
    pub call: Call,
    pub topic: Topic,
    /// When the user subscribed.
    pub asked: Instant,
    /// `None` starts from now.
    pub cursor: Option<Cursor>,
    pub given: Given,
    pub outset: Option<Box<Outset>>,
    /// By when it owes [`Reply::CaughtUp`](crate::Reply::CaughtUp), if it does.
    pub awaited: Option<Instant>,
    pub may_repeat: bool,
    /// The user has been told that it is subscribed, and of this interruption.
    pub is_answered: bool,
    pub told: Option<Refusal>,
    /// The user asks for each page of its backlog, and may have asked for one.
    pub is_paced: bool,
    pub owes_page: bool,
}

impl Handover {
    /// One that has yet to begin.
    pub fn new(asked: Instant, call: Call, topic: Topic, cursor: Option<Cursor>) -> Self {
        let (given, may_repeat, is_answered, told, is_paced, owes_page) = Default::default();
        Self {
            call,
            topic,
            asked,
            cursor,
            given,
            outset: None,
            awaited: None,
            may_repeat,
            is_answered,
            told,
            is_paced,
            owes_page,
        }
    }

    /// The one that `command` asks for, if it subscribes.
    pub fn of(now: Instant, call: Call, command: &Command) -> Option<Self> {
        let new = |topic: &Topic, after: Option<&Cursor>| {
            Self::new(now, call, topic.clone(), after.cloned())
        };
        match command {
            Command::Subscribe { topic, after } => Some(new(topic, after.as_ref())),
            Command::Resume { topic, after } => {
                Some(Self { is_paced: true, ..new(topic, Some(after)) })
            }
            Command::Listen { topic } => Some(Self { may_repeat: true, ..new(topic, None) }),
            _ => None,
        }
    }
}
