//! Asks again which posts are shown. What a round has no time for stays in the file until it is done.

use anyhow::Result;
use base::{NodeId, codec};
use rooms::{RecordId, RoomId, Scope, Try};

use super::reading::Listed;
use super::{Kept, Timeline};

/// A round begins reviews of a room until they have looked at so many posts.
const AT_ONCE: usize = 256;
const MAX_REVIEWS: usize = 256;

impl Timeline {
    /// Asks `shows` again of the tries of each post in `scope`, unless the room is left [`unreviewed`](Self::unreviewed).
    pub fn review(
        &mut self,
        room: RoomId,
        scope: Scope,
        shows: impl Fn(&[Try]) -> Option<RecordId>,
    ) -> Result<()> {
        let scopes = if scope == Scope::All { self.origins(room)? } else { vec![scope] };
        for scope in scopes {
            let has_time = !self.expiring.contains_key(&room)
                && self.reviewed.get(&room).is_none_or(|it| *it < AT_ONCE);
            let rest = if has_time { self.review_part(room, scope, 0, &shows)? } else { Some(0) };
            rest.into_iter().try_for_each(|after| self.put_off(room, scope, after))?;
        }
        Ok(())
    }

    /// Does a small part of what is left.
    pub fn review_next(
        &mut self,
        room: RoomId,
        shows: impl Fn(&[Try]) -> Option<RecordId>,
    ) -> Result<()> {
        if self.expiring.contains_key(&room) {
            return self.expire_next(room);
        }
        let (sql, key) = ("SELECT scope, after FROM reviews WHERE room = ?", self.room(room).key);
        let next = self
            .rows(room)
            .one(sql, [key], |row| Ok((codec::decode(&row.get::<_, Vec<u8>>(0)?)?, row.get(1)?)))?;
        let Some((scope, after)) = next else {
            self.unreviewed.remove(&room);
            return Ok(());
        };
        let sql = "DELETE FROM reviews WHERE room = ? AND scope = ?";
        match self.review_part(room, scope, after, &shows)? {
            Some(after) => self.put_off(room, scope, after),
            None => self.database.write(sql, (key, codec::encode(&scope))).map(drop),
        }
    }

    /// Does one post of that ahead of the others.
    pub fn review_one(
        &mut self,
        room: RoomId,
        post: RecordId,
        shows: impl Fn(&[Try]) -> Option<RecordId>,
    ) -> Result<()> {
        self.review_part(room, Scope::Message(post), 0, &shows).map(drop)
    }

    fn put_off(&mut self, room: RoomId, scope: Scope, after: i64) -> Result<()> {
        self.unreviewed.insert(room);
        let row = (self.room(room).key, codec::encode(&scope), after);
        self.database.write("REPLACE INTO reviews VALUES (?, ?, ?)", row).map(drop)
    }

    /// Returns where the next part begins, if there is one.
    fn review_part(
        &mut self,
        room: RoomId,
        scope: Scope,
        after: i64,
        shows: &impl Fn(&[Try]) -> Option<RecordId>,
    ) -> Result<Option<i64>> {
        let (posts, rest) = self.list(room, scope, after)?;
        *self.reviewed.entry(room).or_default() += posts.len();
        let before = self.number();
        let mut settled = None;
        for Listed { row, post, is_shown, has_others, has_number } in &posts {
            if *has_others {
                if settled.replace(post.send) != Some(post.send) {
                    self.settle(room, post.send, shows)?;
                }
            } else if shows(std::slice::from_ref(post)).is_some() != *is_shown {
                self.flip(room, *row)?;
            } else if self.has_siblings && !is_shown && !has_number {
                // It has come before its author's entrance, and stays hidden.
                self.tell(&self.row(room, *row)?)?;
            }
        }
        if self.number() > before {
            let last_part = self.reviews.pop_front_if(|it| *it.end() == before);
            self.reviews.truncate(MAX_REVIEWS - 1);
            self.reviews.push_front(last_part.map_or(before + 1, |it| *it.start())..=self.number());
        }
        Ok(rest)
    }

    /// Hides a shown post, or shows a hidden one.
    pub(super) fn flip(&mut self, room: RoomId, row: i64) -> Result<()> {
        self.rewrite(room);
        self.database.write("UPDATE posts SET shown = NOT shown WHERE rowid = ?", [row])?;
        let kept = self.row(room, row)?;
        self.forget_digests(room, kept.message.published..=kept.message.published);
        self.note_lifetime(room, &kept.message)?;
        // A sibling or a lost copy of the file may have told of a post that here had yet to be placed.
        let is_message = kept.message.post.body.content.amendment().is_none();
        let is_gone = !kept.is_shown && (is_message || self.has_siblings);
        if self.show(&kept)? || is_gone {
            self.tell(&kept)?;
        }
        Ok(())
    }

    /// Whether a post has its number from one of the last reviews, and not from its coming.
    pub fn is_reviewed(&self, kept: &Kept) -> bool {
        self.reviews.iter().any(|it| it.contains(&kept.number))
    }

    /// The nodes that the room has posts from.
    fn origins(&self, room: RoomId) -> Result<Vec<Scope>> {
        let sql = "SELECT origin FROM posts WHERE room = ? AND origin > ? ORDER BY origin";
        let (mut all, mut last, key) = (Vec::new(), Vec::new(), self.room(room).key);
        while let Some(node) =
            self.rows(room).one(sql, (key, &last), |it| Ok(NodeId(it.get(0)?)))?
        {
            all.push(Scope::Node(node));
            last = node.0.into();
        }
        Ok(all)
    }
}
