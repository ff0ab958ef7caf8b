//! What the people of a trial do. Each retries a call until it is answered, and notes what comes.

use std::collections::BTreeSet;

use base::Instant;
use chat::answer::{Found, Me, Members, Message, Page, Updates};
use client::{Code, Refusal};
use fastrand::Rng;
use futures_util::future::join;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::record::{Look, Mark, Post, Seen, Span, Stay, Summary, Update};
use super::{OWNER, TWO_TABS, Trial};
use crate::Person;

/// Every text has it.
const COMMON_WORD: &str = "tomato";

impl Trial {
    fn begin(&self) -> Span {
        Span { began: self.town.now(), ended: Instant::MAX }
    }

    fn end(&self, span: Span) -> Span {
        Span { ended: self.town.now(), ..span }
    }

    fn losses(&self, who: usize) -> u32 {
        self.losses.borrow().get(&self.people[who].node).copied().unwrap_or(0)
    }

    async fn call<T: DeserializeOwned>(&self, who: usize, name: &str, fields: Value) -> Option<T> {
        self.call_unless(who, name, fields, |_| false).await
    }

    /// A refusal goes on the record, unless it `has_cause`.
    async fn call_unless<T: DeserializeOwned>(
        &self,
        who: usize,
        name: &str,
        fields: Value,
        has_cause: impl Fn(&Refusal) -> bool,
    ) -> Option<T> {
        let began = self.town.now();
        let answer = self.people[who].insist(name, fields.clone()).await;
        if self.trace {
            let (now, answer) = (self.town.now(), answer.as_ref().map(Value::to_string));
            eprintln!("{began:?} to {now:?}: person {who}: {name} {fields}: {answer:?}");
        }
        if let Some(refusal) = answer.as_ref().err().filter(|it| !has_cause(it)) {
            let case = format!("{name} {fields} of person {who}, from {began:?}: {refusal}");
            self.record.borrow_mut().refusals.push(case);
        }
        answer.ok().map(|it| serde_json::from_value(it).expect("it has the form of its call"))
    }

    pub(super) async fn join(&self, who: usize, room: usize) -> Option<()> {
        let (stay, join) = (self.record.borrow().stays.len(), self.begin());
        self.record.borrow_mut().stays.push(Stay { person: who, room, join, exit: None });
        let removals = || self.removals.get();
        let mut is_in = who == OWNER;
        while !is_in {
            let before = removals();
            let link = self.call(OWNER, "link", json!({ "room": self.rooms[room] })).await?;
            // Another's removal closes the link.
            let may_be_closed = || removals().0 > before.1;
            let has_cause = |it: &Refusal| it.code == Code::Forbidden && may_be_closed();
            is_in = self.call_unless::<Value>(who, "join", link, has_cause).await.is_some();
            (is_in || may_be_closed()).then_some(())?;
        }
        self.record.borrow_mut().stays[stay].join = self.end(join);
        Some(())
    }

    /// Comes and goes, by a leave or a removal, and talks in between.
    pub(super) async fn drift(&self, who: usize, room: usize, mut rng: Rng) -> Option<()> {
        let (name, account) = (&self.rooms[room], &self.accounts[who]);
        while self.is_stormy() {
            self.join(who, room).await?;
            for _ in 0..rng.usize(..8) {
                self.rest(&mut rng, 600).await;
                self.act(who, room, false, &mut rng).await;
            }
            if !self.is_stormy() {
                break;
            }
            let exit = self.begin();
            let note = |exit| {
                let stays = &mut self.record.borrow_mut().stays;
                stays.iter_mut().rfind(|it| (it.person, it.room) == (who, room)).unwrap().exit =
                    Some(exit);
            };
            note(exit);
            if rng.bool() {
                // The retry of a leave that took effect finds no room.
                let is_out = |it: &Refusal| it.code == Code::NotFound;
                self.call_unless::<Value>(who, "leave", json!({ "room": name }), is_out).await;
            } else {
                self.removals.update(|(begun, ended)| (begun + 1, ended));
                self.call::<Value>(OWNER, "remove", json!({ "room": name, "who": account })).await;
                self.removals.update(|(begun, ended)| (begun, ended + 1));
            }
            note(self.end(exit));
            let longest = [300, 12_000][rng.usize(..2)];
            self.rest(&mut rng, longest).await;
        }
        Some(())
    }

    /// One who stays in all rooms.
    pub(super) async fn talk(&self, who: usize, mut rng: Rng) {
        while self.is_stormy() {
            self.rest(&mut rng, self.pace).await;
            self.act(who, rng.usize(..self.rooms.len()), true, &mut rng).await;
        }
    }

    async fn act(&self, who: usize, room: usize, is_steady: bool, rng: &mut Rng) -> Option<()> {
        let recent = |is_meant: &dyn Fn(&Post) -> bool, rng: &mut Rng| {
            let posts = &self.record.borrow().posts;
            let open = posts.iter().enumerate().rev().filter(|(_, it)| {
                it.room == room && it.id.is_some() && it.deletion.is_none() && is_meant(it)
            });
            let (index, post) = rng.choice(Vec::from_iter(open.take(6)))?;
            Some((index, json!({ "room": self.rooms[room], "message": post.id })))
        };
        let (own, any) = (recent(&|it| it.author == who, rng), recent(&|_| true, rng));
        let post =
            |index| std::cell::RefMut::map(self.record.borrow_mut(), |it| &mut it.posts[index]);
        let span = self.begin();
        match rng.u8(..20) {
            0 | 1 => {
                let (index, mut edit) = own?;
                let version = post(index).versions.len();
                post(index).versions.push(span);
                edit["text"] = self.words(index, version).into();
                let is_deleted = |_: &_| post(index).deletion.is_some();
                self.call_unless::<Value>(who, "edit", edit, is_deleted).await?;
                post(index).versions[version] = self.end(span);
            }
            2 | 3 => {
                let (index, delete) = if who == OWNER { any? } else { own? };
                post(index).deletion = Some(span);
                self.call::<Value>(who, "delete", delete).await?;
                post(index).deletion = Some(self.end(span));
            }
            4 | 5 if is_steady => {
                let (index, mut react) = any?;
                react["emoji"] = "👍".into();
                let was_on = post(index).reactors.contains(&who);
                let is_deleted = |_: &_| post(index).deletion.is_some();
                let name = if was_on { "unreact" } else { "react" };
                self.call_unless::<Value>(who, name, react, is_deleted).await?;
                post(index).reactors.insert(who);
                post(index).reactors.retain(|it| !was_on || *it != who);
            }
            6 | 7 => {
                let ((index, mark), losses) = (any?, self.losses(who));
                let is_deleted = |_: &_| post(index).deletion.is_some();
                self.call_unless::<Value>(who, "mark_read", mark, is_deleted).await?;
                let mark = Mark { reader: who, post: index, span: self.end(span), losses };
                self.record.borrow_mut().marks.push(mark);
            }
            8 => {
                let look = self.look(who, room).await?;
                self.record.borrow_mut().looks.push(look);
            }
            _ => {
                let mentions = rng.choice(0..self.people.len()).filter(|_| rng.u8(..4) == 0);
                // Their name changes.
                let mentions = mentions.filter(|it| *it != TWO_TABS || self.second_tab.is_none());
                let second_tab = self.second_tab.as_ref().filter(|_| who == TWO_TABS);
                let (index, (id, deletion, reactors)) =
                    (self.record.borrow().posts.len(), Default::default());
                let new = Post {
                    room,
                    author: who,
                    mentions,
                    id,
                    is_sent_twice: second_tab.is_some(),
                    versions: vec![span],
                    deletion,
                    reactors,
                };
                self.record.borrow_mut().posts.push(new);
                let send =
                    json!({ "room": self.rooms[room], "text": self.words(index, 0), "key": "k" });
                let again = self.send_again(second_tab, send.clone(), rng);
                let sent: Message = join(self.call(who, "send", send), again).await.0?;
                post(index).id = Some(sent.id.to_string());
                post(index).versions[0] = self.end(span);
            }
        }
        Some(())
    }

    /// One try through the other node, at about the same time, and perhaps under a new name.
    async fn send_again(&self, tab: Option<&Person>, mut send: Value, rng: &mut Rng) {
        let Some(tab) = tab else { return };
        if rng.u8(..4) == 0 {
            _ = tab.try_once("rename", json!({ "name": format!("tab{}", rng.u16(..)) })).await;
        }
        let longest = [1, 100, 1000][rng.usize(..3)];
        self.rest(rng, longest).await;
        send["failovers"] = rng.u8(..2).into();
        _ = tab.try_once("send", send).await;
    }

    fn words(&self, post: usize, version: usize) -> String {
        let mention = self.record.borrow().posts[post].mentions.map(|it| format!(" @person{it}"));
        format!("{post} {version} {COMMON_WORD}{}", mention.unwrap_or_default())
    }

    /// `None` too if its node lost positions between two pages.
    async fn look(&self, who: usize, room: usize) -> Option<Look> {
        let (span, losses, mut messages) = (self.begin(), self.losses(who), Vec::new());
        let mut query = json!({ "room": self.rooms[room], "limit": 100 });
        loop {
            let page: Page = self.call(who, "messages", query.clone()).await?;
            messages.splice(..0, page.messages.iter().map(seen));
            let Some(older) = page.older else { break };
            query["before"] = json!(older);
        }
        let look = Look { reader: who, room, span: self.end(span), losses, messages };
        (losses == self.losses(who)).then_some(look)
    }

    /// Follows `updates` from that cursor until the trial is over.
    pub(super) async fn follow(&self, who: usize, mut after: Value, mut rng: Rng) -> Option<()> {
        let pace = [100, 1000, 8000][rng.usize(..3)];
        loop {
            let is_last = self.is_calm.get();
            let news: Updates = self.call(who, "updates", json!({ "after": after })).await?;
            after = json!(news.cursor);
            let count = |it: &chat::answer::Reacted| it.reactions.iter().map(|it| it.count).sum();
            let update = Update {
                reader: who,
                at: self.town.now(),
                rebuilt: news.rebuilt,
                messages: news.messages.iter().map(seen).collect(),
                edited: news.edited.iter().map(seen).collect(),
                reacted: news
                    .reactions
                    .iter()
                    .map(|it| (it.message.id.to_string(), count(it)))
                    .collect(),
                deleted: news.deleted.iter().map(|it| it.id.to_string()).collect(),
            };
            self.record.borrow_mut().updates.extend((!news.is_empty()).then_some(update));
            match news.more {
                true => {}
                false if is_last => return Some(()),
                false => self.rest(&mut rng, pace).await,
            }
        }
    }

    pub(super) async fn sum_up(&self, who: usize) -> Option<()> {
        let me: Me = self.call(who, "me", json!({})).await?;
        for listed in me.rooms.iter().filter(|it| it.role.is_some()) {
            let room = self.rooms.iter().position(|it| *it == listed.id.to_string())?;
            let list: Members = self.call(who, "members", json!({ "room": listed.id })).await?;
            let index = |id: String| self.accounts.iter().position(|it| *it == id);
            let joined = list.members.iter().filter(|it| it.role.is_some() && it.name.is_some());
            let (mut found, mut query) =
                (BTreeSet::new(), json!({ "text": COMMON_WORD, "room": listed.id }));
            while query.get("before").is_none_or(Value::is_number) {
                let part: Found = self.call(who, "search", query.clone()).await?;
                found.extend(part.messages.iter().map(|it| seen(it).post));
                query["before"] = json!(part.older);
            }
            let summary = Summary {
                look: self.look(who, room).await?,
                members: joined.filter_map(|it| index(it.account.to_string())).collect(),
                read: listed.counts.read.0,
                unread: listed.counts.unread as usize,
                mentions: listed.counts.mentions as usize,
                found,
            };
            self.record.borrow_mut().summaries.insert((who, room), summary);
        }
        Some(())
    }
}

fn seen(message: &Message) -> Seen {
    let text = message.text.as_deref().unwrap_or_default();
    let mut numbers = text.split(' ').map(str::parse);
    let (Some(Ok(post)), Some(Ok(version))) = (numbers.next(), numbers.next()) else {
        panic!("nobody has sent {text:?}, which is {}", message.id);
    };
    let reactions = message.reactions.iter().map(|it| it.count).sum();
    let (id, is_replacement) = (message.id.to_string(), message.replaces.is_some());
    Seen { post, version, id, is_replacement, position: message.position.0, reactions }
}
