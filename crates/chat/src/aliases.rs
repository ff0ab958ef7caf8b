//! What an account is mentioned by. A new name takes no mention from an earlier message, and its nick on
//! this node adds none to one.

use std::collections::BTreeSet;

use anyhow::Result;
use chat_store::timeline::{ALWAYS, Aliases};
use rooms::text::Mention;
use rooms::{Account, AccountId};
use sessions::clock;

use super::engine::Engine;
use super::notifications::ALIASES;

impl Engine {
    pub fn load_aliases(&mut self) -> Result<()> {
        let saved = ALIASES.load(&self.registry.0)?.into_iter();
        self.aliases = saved.map(|(account, it)| (account, Aliases::from_iter(it))).collect();
        Vec::from_iter(self.accounts.values().copied())
            .into_iter()
            .try_for_each(|it| self.follow_names(it))
    }

    pub fn answers_to(&self, account: AccountId) -> Aliases {
        let mut aliases = self.aliases.get(&account).cloned().unwrap_or_default();
        aliases.extend(always(self.names(account)));
        for (name, positions) in
            self.driver.account(account).iter().flat_map(|it| it.former_names.iter())
        {
            for mention in Mention::of(account, name) {
                let known = aliases.entry(mention).or_insert(positions.clone());
                *known = known.start.min(positions.start)..known.end.max(positions.end);
            }
        }
        aliases
    }

    /// Its nick stays behind, and so is a former name wherever this is imported.
    pub fn export(&self, account: &Account) -> String {
        let mut copy = account.clone();
        for (mention, positions) in self.aliases.get(&account.id()).into_iter().flatten() {
            if let Mention::Name(nick) = mention
                && *positions != ALWAYS
            {
                copy.former_names.add(nick, positions.start..self.next_position(account));
            }
        }
        copy.export(self.driver.network())
    }

    /// One that is above all that its rooms have, and all that is dated before now.
    pub fn next_position(&self, account: &Account) -> u64 {
        let ends = account.rooms.keys().map(|it| self.timeline.room(*it).end);
        ends.fold(clock::wall_clock().0, u64::max) + 1
    }

    /// Those that count in any message.
    fn names(&self, id: AccountId) -> BTreeSet<Mention> {
        let name = self.driver.account(id).map_or("", |it| &it.name);
        &Mention::of(id, name) | &Mention::of_user(self.user_name(id))
    }

    /// An imported account answers to its nick from now on, though its backup has yet to be read.
    pub fn begin_nick(&mut self, id: AccountId) -> Result<()> {
        let (Some(account), Some(nick)) =
            (self.driver.account(id), Mention::name(self.user_name(id)))
        else {
            return Ok(());
        };
        let now = self.next_position(account);
        let aliases = self.aliases.entry(id).or_default();
        aliases.entry(nick).or_insert(now..ALWAYS.end);
        ALIASES.put(&self.registry.0, &id, &Vec::from_iter(aliases.clone()))
    }

    /// The nick begins to count by itself once it is none of the account's names.
    pub fn follow_names(&mut self, id: AccountId) -> Result<()> {
        // Until its backup is read, it may have a name that it gave up long ago.
        let Some(account) = self.driver.account(id).filter(|it| !it.is_catching_up) else {
            return Ok(());
        };
        let now = self.next_position(account);
        let old = self.aliases.remove(&id).unwrap_or_else(|| always(self.names(id)));
        let new = follow(&old, self.names(id), Mention::name(self.user_name(id)), now);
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

fn follow(old: &Aliases, names: BTreeSet<Mention>, nick: Option<Mention>, now: u64) -> Aliases {
    let mut new = always(names);
    if let Some(nick) = nick {
        let start = old.get(&nick).filter(|it| **it != ALWAYS).map_or(now, |it| it.start);
        new.entry(nick).or_insert(start..ALWAYS.end);
    }
    new
}
