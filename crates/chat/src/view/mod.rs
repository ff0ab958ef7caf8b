//! What one account is shown of its rooms. Nothing here changes anything, or has state.
//!
//! | module | job |
//! |---|---|
//! | `finding` | what a call names |
//! | `current` | a room that has been read lately, in which alone names and rights are looked up |
//! | `message`, `pages`, `lines` | a message, a page of them, and the lines of a deleted one |
//! | `queries` | the account, its rooms and their members |
//! | `community` | channels, threads, rules and reports |
//! | `posting` | what a message, an edit or a reaction publishes |

mod community;
mod current;
mod finding;
mod lines;
mod message;
mod pages;
mod posting;
mod queries;
mod reports;

use std::rc::Rc;

use chat_store::timeline::{Aliases, Timeline};
use rooms::{Account, RoomId};

pub use community::Placing;
pub use message::{MAX_BYTES, size};
pub use pages::page_limit;

use crate::accounts::Accounts;
use crate::asker::Asker;
use crate::host::{Driver, Host};
use crate::messages::Messages;
use crate::model::Model;
use crate::notes::Notes;
use crate::uplink::Uplink;

#[derive(Clone, Copy)]
pub struct View<'a> {
    pub asker: &'a Asker,
    pub driver: &'a Driver,
    pub messages: &'a Messages,
    pub timeline: &'a Timeline,
    pub uplink: &'a Uplink,
    pub notes: &'a Notes,
    pub accounts: &'a Accounts,
    host: &'a dyn Host,
}

impl<'a> View<'a> {
    pub fn new(model: &'a Model, asker: &'a Asker) -> Self {
        let Model { host, driver, uplink, accounts, messages, notes, .. } = model;
        let (timeline, host) = (&messages.timeline, &**host);
        Self { asker, driver, messages, timeline, accounts, uplink, notes, host }
    }

    pub fn clock(self) -> &'a clock::Clock {
        self.host.clock()
    }

    pub fn account(self) -> &'a Account {
        self.driver.account(self.asker.account).expect("a call begins with an account")
    }

    /// Those on the account's list that its token may use.
    pub fn rooms(self) -> impl Iterator<Item = RoomId> {
        self.account().rooms.keys().copied().filter(|it| self.asker.sees(*it))
    }

    /// Those of them that it has not been removed from.
    pub fn open_rooms(self) -> impl Iterator<Item = RoomId> {
        self.rooms().filter(move |room| self.driver.room(self.asker.account, *room).is_ok())
    }

    /// What mentions the account.
    pub fn aliases(self) -> Rc<Aliases> {
        self.accounts.answers_to(self.driver, self.asker.account)
    }
}
