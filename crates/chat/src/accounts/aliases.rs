//! What an account is mentioned by. A new name takes no mention from an earlier message, and its nick on
//! this node adds none to one.

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use anyhow::Result;
use chat_store::timeline::{ALWAYS, Aliases, Timeline};
use rooms::text::Mention;
use rooms::{Account, AccountId, Position};

use super::Accounts;
use crate::host::Driver;
use crate::tables::Table;

const ALIASES: Table<AccountId, Vec<(Mention, Range<Position>)>> = Table::new("aliases");

impl Accounts {
    pub fn load_aliases(&mut self, driver: &Driver, timeline: &Timeline) -> Result<()> {
        let saved = ALIASES.load(&self.registry.0)?.into_iter();
        self.aliases = saved.map(|(account, it)| (account, Aliases::from_iter(it))).collect();
        Vec::from_iter(self.owners.keys().copied())
            .into_iter()
            .try_for_each(|it| self.follow_names(driver, timeline, it))
    }

    pub fn answers_to(&self, driver: &Driver, account: AccountId) -> Rc<Aliases> {
        let (name, mut known) =
            (driver.account(account).map_or("", |it| &it.name), self.answers_to.borrow_mut());
        // A rename takes effect before the engine hears of it.
        if known.get(&account).is_none_or(|it| it.0 != name) {
            known.insert(account, (name.into(), self.all_aliases(driver, account).into()));
        }
        known[&account].1.clone()
    }

    fn all_aliases(&self, driver: &Driver, account: AccountId) -> Aliases {
        let mut aliases = self.aliases.get(&account).cloned().unwrap_or_default();
        aliases.extend(always(self.names(driver, account)));
        for (name, positions) in
            driver.account(account).iter().flat_map(|it| it.former_names.iter())
        {
            for mention in Mention::of(account, name) {
                let known = aliases.entry(mention).or_insert(positions.clone());
                *known = known.start.min(positions.start)..known.end.max(positions.end);
            }
        }
        aliases
    }

    /// Its nick stays behind, and so is a former name wherever this is imported.
    pub fn export(&self, driver: &Driver, timeline: &Timeline, account: &Account) -> String {
        let mut copy = account.clone();
        copy.stays.extend(self.user(account.id()).and_then(|it| self.host.users().stay(&it)));
        for (mention, positions) in self.aliases.get(&account.id()).into_iter().flatten() {
            if let Mention::Name(nick) = mention
                && *positions != ALWAYS
            {
                copy.former_names.add(nick, positions.start..timeline.next_position(account));
            }
        }
        copy.export(driver.network())
    }

    /// Those that count in any message.
    fn names(&self, driver: &Driver, id: AccountId) -> BTreeSet<Mention> {
        let name = driver.account(id).map_or("", |it| &it.name);
        &Mention::of(id, name) | &Mention::of_user(self.user_name(id))
    }

    /// An imported account answers to its nick from now on, though its backup has yet to be read.
    pub fn begin_nick(
        &mut self,
        driver: &Driver,
        timeline: &Timeline,
        id: AccountId,
    ) -> Result<()> {
        let (Some(account), Some(nick)) = (driver.account(id), Mention::name(self.user_name(id)))
        else {
            return Ok(());
        };
        self.answers_to.get_mut().swap_remove(&id);
        let now = timeline.next_position(account);
        let aliases = self.aliases.entry(id).or_default();
        aliases.entry(nick).or_insert(now..ALWAYS.end);
        ALIASES.put(&self.registry.0, &id, &Vec::from_iter(aliases.clone()))
    }

    /// The nick begins to count by itself once it is none of the account's names.
    pub fn follow_names(
        &mut self,
        driver: &Driver,
        timeline: &Timeline,
        id: AccountId,
    ) -> Result<()> {
        self.answers_to.get_mut().swap_remove(&id);
        // Until its backup is read, it may have a name that it gave up long ago.
        let Some(account) = driver.account(id).filter(|it| !it.is_catching_up) else {
            return Ok(());
        };
        let now = timeline.next_position(account);
        let old = self.aliases.remove(&id).unwrap_or_else(|| always(self.names(driver, id)));
        let new = follow(&old, self.names(driver, id), Mention::name(self.user_name(id)), now);
        if new != old {
            ALIASES.put(&self.registry.0, &id, &Vec::from_iter(new.clone()))?;
        }
        self.aliases.insert(id, new);
        Ok(())
    }
}

fn always(names: BTreeSet<Mention>) -> Aliases {
    names.into_iter().map(|it| (it, ALWAYS)).collect()
}

fn follow(
    old: &Aliases,
    names: BTreeSet<Mention>,
    nick: Option<Mention>,
    now: Position,
) -> Aliases {
    let mut new = always(names);
    if let Some(nick) = nick {
        let start = old.get(&nick).filter(|it| **it != ALWAYS).map_or(now, |it| it.start);
        new.entry(nick).or_insert(start..ALWAYS.end);
    }
    new
}
