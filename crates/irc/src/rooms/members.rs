//! Who is in a room: `JOIN`, `NAMES`, `WHO`, `WHOIS`, `INVITE`, `KICK` and `MODE`.

use std::collections::BTreeMap;

use ::client::{Code, Refusal};
use chat::{Call, find};
use rooms::record::Role;
use rooms::{AccountId, RoomId};
use serde_json::Value;

use super::ONE_AT_A_TIME;
use super::people::{Source, parts, unmask};
use super::seat::{self, Listing, Member};
use super::task::{Failure, Outcome, Task, error};
use crate::numeric;

const NO_WAY_IN: &str = "A room is joined by an invitation or by JOIN &LINK";
const NO_NICK: &str = "Name one user of this node, somebody in your rooms, or a whole account id";

impl Task {
    pub async fn join(&mut self) -> Outcome {
        let call = match self.acceptance()? {
            _ if self.room.is_some() => return Ok(()),
            _ if self.target.contains('.') => Call::Join { link: self.target[1..].into() },
            None => return Err(error(numeric::INVITE_ONLY, &[&self.target, NO_WAY_IN])),
            Some(call) => call,
        };
        let banned = rooms::Error::<Refusal>::Banned.to_string();
        self.call(call).await.map_err(|it| match it.code {
            _ if it.message == banned => error(numeric::BANNED, &[&self.target, &it.message]),
            Code::Forbidden => error(numeric::INVITE_ONLY, &[&self.target, &it.message]),
            _ => it.into(),
        })?;
        self.catch_up().await;
        Ok(())
    }

    pub async fn names(&mut self) -> Outcome {
        if self.room.is_none() {
            self.reply(numeric::END_OF_NAMES, &[&self.target.clone(), "End of NAMES list"]);
            return Ok(());
        }
        let people = self.people(|_, _| true).await?;
        self.update(|seat, out| seat.names(Some(people), out));
        Ok(())
    }

    pub async fn who(&mut self) -> Outcome {
        let (listing, channel) =
            (self.people(|_, it| it.role.is_some()).await?, self.target.clone());
        self.then(move |_, out| {
            let server = out.server.clone();
            for (account, member) in &listing.people {
                let [nick, user, host] = parts(&member.source.0);
                let (flags, name) = (format!("H{}", member.prefix()), format!("0 {account}"));
                out.reply(
                    numeric::WHO_REPLY,
                    &[&channel, user, host, &server, nick, &flags, &name],
                );
            }
            out.reply(numeric::END_OF_WHO, &[&channel, "End of WHO list"]);
            listing.tell_of_rest(&channel, out);
        });
        Ok(())
    }

    /// Knows this node's users, and the members of its channels. Their real name is their account's id.
    pub async fn whois(&mut self) -> Outcome {
        let (local, target) =
            (self.reader.caller.user_named(&self.target).await?, self.target.clone());
        let has_nick = |it: &Member, nick: &str| {
            it.role.is_some() && it.source.nick().eq_ignore_ascii_case(nick)
        };
        let listed = self.list_unfollowed(|_, it| has_nick(it, &target)).await?;
        self.then(move |rooms, out| {
            let mut found = local.map(|it| (Source::of_user(&it.name, &out.node), it.name.clone()));
            let mut channels = Vec::new();
            for seat in rooms.seats.values() {
                let people =
                    listed.get(&seat.room.id).map(|it| &it.people).or(seat.people.as_ref());
                for (account, it) in people.into_iter().flatten() {
                    if has_nick(it, &target) {
                        found = Some((it.source.clone(), account.to_string()));
                        channels.push([it.prefix(), &seat.name].concat());
                    }
                }
            }
            match found.as_ref().map(|(source, name)| (parts(&source.0), name)) {
                Some(([nick, user, host], name)) => {
                    out.reply(numeric::WHOIS_USER, &[nick, user, host, "*", name]);
                    let lines = channels.chunks(8).map(|it| it.join(" "));
                    lines.for_each(|it| out.reply(numeric::WHOIS_CHANNELS, &[nick, &it]));
                }
                None => out.reply(numeric::NO_SUCH_NICK, &[&target, NO_NICK]),
            }
            out.reply(numeric::END_OF_WHOIS, &[&target, "End of WHOIS list"]);
        });
        Ok(())
    }

    pub async fn count_members(&mut self) -> Result<(), Refusal> {
        let listed = self.list_unfollowed(|_, _| false).await?;
        self.then(move |rooms, _| {
            for seat in rooms.seats.values_mut() {
                seat.count = listed.get(&seat.room.id).map_or(seat.count, |it| it.count);
            }
        });
        Ok(())
    }

    pub async fn invite(&mut self, nick: &str) -> Outcome {
        let (room, channel) = (self.id()?, self.target.clone());
        if self.person(nick).await?.is_some_and(|it| it.1.role.is_some()) {
            return Err(error(numeric::USER_ON_CHANNEL, &[nick, &channel, "They are in already"]));
        }
        self.call_for(nick, |who| Call::Invite { room, who }).await?;
        self.reply(numeric::INVITING, &[nick, &channel]);
        Ok(())
    }

    pub async fn kick(&mut self, nick: &str, reason: Option<&str>) -> Outcome {
        let (room, (account, member)) = (self.id()?, self.member(nick).await?);
        self.call(removal(room, account.to_string(), false)).await?;
        self.confirm(&[member.source.nick(), reason.unwrap_or("Removed")]);
        self.update(move |seat, _| seat.set_member(account, None));
        Ok(())
    }

    /// Makes one change after another, up to the first that fails.
    pub async fn mode(&mut self, params: &[&str]) -> Outcome {
        let (modes, channel) = (seat::modes(self.room()?), self.target.clone());
        let Some((letters, mut arguments)) = params.split_first() else {
            self.reply(numeric::CHANNEL_MODE_IS, &[&channel, modes]);
            return Ok(());
        };
        let mut is_on = true;
        for letter in letters.chars() {
            let argument = "bo".contains(letter).then(|| arguments.split_off_first()).flatten();
            match (letter, argument) {
                ('+' | '-', _) => is_on = letter == '+',
                ('b', None) => return self.list_bans().await,
                ('b', Some(mask)) if is_on => self.ban(&unmask(mask, &self.here)).await?,
                ('b', Some(mask)) => self.unban(&unmask(mask, &self.here)).await?,
                ('o', Some(nick)) => self.set_operator(nick, is_on).await?,
                ('o', None) => {
                    return Err(error(numeric::NEED_MORE_PARAMS, &["MODE", "Name a nick"]));
                }
                ('i' | 'm' | 'n' | 't', _) if modes.contains(letter) == is_on => {}
                _ => {
                    let problem = "Only the modes b and o of a room can be changed";
                    return Err(error(numeric::UNKNOWN_MODE, &[&letter.to_string(), problem]));
                }
            }
        }
        Ok(())
    }

    /// Makes a call about the one whom `nick` names.
    pub async fn call_for(&self, nick: &str, call: impl FnOnce(String) -> Call) -> Outcome<Value> {
        let answer = self.call(call(self.account(nick).await?)).await;
        answer.map_err(|it| if it.code == Code::NotFound { no_nick(nick) } else { it.into() })
    }

    async fn list_bans(&mut self) -> Outcome {
        let channel = self.target.clone();
        let listing = self.people(|_, it| it.role.is_none()).await?;
        for banned in listing.people.values() {
            self.reply(numeric::BAN_LIST, &[&channel, &banned.source.mask()]);
        }
        self.reply(numeric::END_OF_BAN_LIST, &[&channel, "End of ban list"]);
        self.then(move |_, out| listing.tell_of_rest(&channel, out));
        Ok(())
    }

    async fn ban(&mut self, nick: &str) -> Outcome {
        let (room, before) = (self.id()?, self.person(nick).await?);
        self.call_for(nick, |who| removal(room, who, true)).await?;
        let Some((account, banned)) = self.person(nick).await? else { return Ok(()) };
        self.confirm(&["+b", &banned.source.mask()]);
        self.update(move |seat, out| {
            if let Some((_, member)) = before.filter(|it| it.1.role.is_some()) {
                out.relay("KICK", &[&seat.name, member.source.nick(), "Banned"]);
            }
            seat.set_member(account, Some(banned));
        });
        Ok(())
    }

    async fn unban(&mut self, nick: &str) -> Outcome {
        if let Some((account, banned)) = self.seek(nick, |it| it.role.is_none()).await? {
            self.call(Call::Unban { room: self.id()?, who: account.to_string() }).await?;
            self.confirm(&["-b", &banned.source.mask()]);
            self.update(move |seat, _| seat.set_member(account, None));
        }
        Ok(())
    }

    async fn set_operator(&mut self, nick: &str, is_on: bool) -> Outcome {
        let (account, mut member) = self.member(nick).await?;
        // An owner is one already, and must not be made a moderator.
        if member.is_operator() != is_on {
            let role = *member.role.insert(if is_on { Role::Moderator } else { Role::Member });
            self.call(Call::SetRole { room: self.id()?, who: account.to_string(), role }).await?;
            self.confirm(&[if is_on { "+o" } else { "-o" }, member.source.nick()]);
            self.update(move |seat, _| seat.set_member(account, Some(member)));
        }
        Ok(())
    }

    /// What calls take for the one whom `nick` names.
    async fn account(&self, nick: &str) -> Outcome<String> {
        if nick.contains(',') {
            return Err(error(numeric::TOO_MANY_TARGETS, &[nick, ONE_AT_A_TIME]));
        }
        if nick.contains('|') || nick.parse::<AccountId>().is_ok() {
            return Ok(nick.into());
        }
        let user = self.reader.caller.user_named(nick).await?.ok_or_else(|| no_nick(nick))?;
        Ok(self.reader.caller.account_of(user).await?.to_string())
    }

    async fn member(&self, nick: &str) -> Outcome<(AccountId, Member)> {
        let absent =
            || error(numeric::USER_NOT_IN_CHANNEL, &[nick, &self.target, "They are not in it"]);
        self.seek(nick, |it| it.role.is_some()).await?.ok_or_else(absent)
    }

    /// `None` only once the node has asked the network.
    async fn seek(
        &self,
        nick: &str,
        fits: fn(&Member) -> bool,
    ) -> Outcome<Option<(AccountId, Member)>> {
        if let Some(found) = self.person(nick).await?.filter(|it| fits(&it.1)) {
            return Ok(Some(found));
        }
        self.call(Call::Refresh { room: self.id()? }).await?;
        Ok(self.person(nick).await?.filter(|it| fits(&it.1)))
    }

    /// `None` if they have neither joined nor been banned.
    async fn person(&self, nick: &str) -> Outcome<Option<(AccountId, Member)>> {
        let who = self.account(nick).await?;
        let mut people =
            self.people(|id, _| find("account", &who, [id].into_iter()).is_ok()).await?.people;
        if people.len() > 1 {
            find("account", &who, people.keys())?;
        }
        Ok(people.pop_first())
    }

    async fn people(&self, is_wanted: impl Fn(AccountId, &Member) -> bool) -> Outcome<Listing> {
        Ok(seat::list(&self.reader.caller, self.room()?.id, &self.here, is_wanted).await?)
    }

    /// Passes over a room that the user has just lost.
    async fn list_unfollowed(
        &self,
        is_wanted: impl Fn(AccountId, &Member) -> bool,
    ) -> Result<BTreeMap<RoomId, Listing>, Refusal> {
        let mut all = BTreeMap::new();
        for room in &self.unfollowed {
            match seat::list(&self.reader.caller, *room, &self.here, &is_wanted).await {
                Ok(listing) => _ = all.insert(*room, listing),
                Err(refusal) if refusal.code.is_temporary() => return Err(refusal),
                Err(_) => {}
            }
        }
        Ok(all)
    }
}

fn removal(room: String, who: String, ban: bool) -> Call {
    Call::Remove { room, who, ban, purge: false, undo: false }
}

fn no_nick(nick: &str) -> Failure {
    error(numeric::NO_SUCH_NICK, &[nick, NO_NICK])
}
