//! The node's accounts and rooms as they now stand. The parts above are lent this, and never each other.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use chat_store::record_copy::{self, RecordCopy};
use chat_store::timeline::{self, Timeline};
use clock::Clock;
use rooms::{AccountId, ChannelId, Network, Request, RoomId, Saved, Ticket};
use users::User;

use crate::accounts::registry::{self, Registry};
use crate::accounts::{Accounts, Locals};
use crate::host::{Driver, Host};
use crate::messages::Messages;
use crate::notes::Notes;
use crate::uplink::{Uplink, network};

const KEEP_FOLLOWERS: Duration = Duration::from_secs(10);
/// So many followers are found anew only after a pause, even if they change. Otherwise each join would cost them all.
const MANY_FOLLOWERS: usize = 1000;
const PAUSE_A_FOLLOWER: Duration = Duration::from_micros(20);

type Followers = Rc<[Arc<User>]>;

#[derive(Clone)]
pub struct Files {
    pub registry: PathBuf,
    pub timeline: PathBuf,
    record_copy: PathBuf,
}

impl Files {
    pub fn new(home: &Path, data: &Path) -> Self {
        Self {
            registry: home.join(registry::FILE),
            timeline: data.join(timeline::FILE),
            record_copy: home.join(record_copy::FILE),
        }
    }
}

pub struct Model {
    pub host: Rc<dyn Host>,
    pub driver: Driver,
    pub accounts: Accounts,
    pub messages: Messages,
    pub notes: Notes,
    pub uplink: Uplink,
    /// How many the driver has been given.
    requests: u64,
    followers: HashMap<RoomId, (base::Instant, Followers), base::Hasher>,
}

impl Model {
    /// The `damaged` rooms stay out of service.
    pub fn open(
        host: Rc<dyn Host>,
        membership: mesh::Membership,
        files: &Files,
        locals: Arc<Locals>,
        damaged: BTreeSet<RoomId>,
    ) -> Result<Self> {
        let (clock, started) = (host.clock().clone(), host.clock().wall());
        let registry = Registry::open(&files.registry, host.users().progress().has_accounts)?;
        let remedy = || format!("if {} never will open, move it away", files.timeline.display());
        let seed = u64::from_le_bytes(*host.random().first_chunk().expect("it has 32 bytes"));
        let mut timeline =
            Timeline::open(&files.timeline, clock.clone(), seed).with_context(remedy)?;
        damaged.into_iter().for_each(|room| timeline.set_aside(room));
        let (is_copied, is_sound) = (Driver::is_irreplaceable, Driver::is_sound);
        let copy = RecordCopy::new(&files.record_copy, &files.timeline, clock, is_copied, is_sound);
        let mut driver =
            open_driver(&*host, network(host.id(), membership), &registry, &mut timeline)?;
        let notes = Notes::open(host.clone(), &timeline.database, &mut driver)?;
        // The users' log may have accounts that their file lacks.
        driver.await_accounts(true);
        let accounts = Accounts::open(host.clone(), registry, locals, &driver)?;
        let messages = Messages::open(timeline, copy, &driver, accounts.ids(), started)?;
        Ok(Self {
            uplink: Uplink::new(host.clone()),
            host,
            driver,
            accounts,
            messages,
            notes,
            requests: 0,
            followers: HashMap::default(),
        })
    }

    pub fn clock(&self) -> &Clock {
        self.host.clock()
    }

    /// Returns the number that the driver's answer will have.
    pub fn request(&mut self, account: AccountId, request: Request) -> u64 {
        self.requests += 1;
        self.driver.request(self.host.clock().now(), self.requests, account, request);
        self.requests
    }

    /// The users who pay for a read.
    pub fn readers(&self, ticket: Ticket) -> Vec<Arc<User>> {
        self.driver.readers(ticket).into_iter().filter_map(|it| self.accounts.user(it)).collect()
    }

    /// The same for a stream, which asks for each message. They are found anew when they change, and now and then.
    pub fn followers(&mut self, ticket: Ticket) -> Followers {
        let Some(room) = ticket.room() else { return self.readers(ticket).into() };
        let now = self.clock().instant();
        if let Some((_, known)) = self.followers.get(&room).filter(|it| now < it.0) {
            return known.clone();
        }
        let all = Rc::from(self.readers(ticket));
        self.followers.insert(room, (now + KEEP_FOLLOWERS, Rc::clone(&all)));
        all
    }

    /// Those of this room may have changed, or with `None` those of any.
    pub fn forget_followers(&mut self, room: Option<RoomId>) {
        let now = self.clock().instant();
        let stays = |(until, all): &mut (base::Instant, Followers)| {
            *until = (*until).min(now + PAUSE_A_FOLLOWER * all.len() as u32);
            all.len() >= MANY_FOLLOWERS
        };
        match room {
            Some(room) if self.followers.get_mut(&room).is_some_and(stays) => {}
            Some(room) => _ = self.followers.remove(&room),
            None => {
                self.followers.retain(|_, it| stays(it));
                self.followers.shrink_to_fit();
            }
        }
    }

    /// Has the siblings told of that mark, as it then is.
    pub fn tell_mark(
        &mut self,
        account: AccountId,
        room: RoomId,
        channel: Option<ChannelId>,
    ) -> Result<()> {
        self.notes.tell_mark(&self.messages.timeline.database, (account, room, channel))
    }

    pub fn commit(&mut self) -> Result<()> {
        // Accounts go first: a room that the timeline lacks is read again.
        self.accounts.registry.0.commit()?;
        self.messages.commit()
    }
}

/// Afterwards the driver and the timeline have set the same rooms aside.
fn open_driver(
    host: &dyn Host,
    network: Network,
    registry: &Registry,
    timeline: &mut Timeline,
) -> Result<Driver> {
    if timeline.database.is_in_doubt()? {
        tracing::warn!(
            "{} may not fit the log beside it, so all rooms are read again",
            timeline::FILE
        );
        for (key, _) in
            timeline.database.saved()?.into_iter().filter(|it| !Driver::outlasts_messages(&it.0))
        {
            timeline.database.save(Saved { key, value: None, is_of_account: false })?;
        }
        timeline.database.end_doubt()?;
    }
    let accounts = registry.0.saved()?;
    let account_keys: BTreeSet<_> = accounts.iter().map(|(key, _)| key.clone()).collect();
    let saved = accounts.into_iter().chain(timeline.database.saved()?);
    let (driver, bad_keys) =
        Driver::open(network, host.clock().now(), host.random(), saved, timeline.damaged.clone());
    for key in bad_keys {
        let database = if account_keys.contains(&key) { &registry.0 } else { &timeline.database };
        database.note_damage(format!("the table saved, with the key {:.200}", hex::encode(key)));
    }
    driver.damaged().iter().for_each(|room| timeline.set_aside(*room));
    Ok(driver)
}
