//! One reading of a topic's contents, page by page.

use base::{Instant, Topic};

use super::book::Book;
use super::read_position::unread;
use crate::api::{Command, DEADLINE, MAX_PAGE, Page, Start};
use crate::wire::cursor::Cursor;

#[derive(Clone, Copy)]
pub struct Reading {
    partial: bool,
    /// Every page so far was complete. What follows one that was not may lie beyond a hole.
    pub is_whole: bool,
    /// No page is asked for after this, however many the keepers promise.
    deadline: Instant,
}

impl Reading {
    /// One that goes on from where `book` has got to, and its first command.
    pub fn onward(now: Instant, book: &Book, partial: bool) -> (Self, Command) {
        let it = Self { partial, is_whole: true, deadline: now + DEADLINE };
        (it, it.command(book.cursor().clone()))
    }

    /// One from the start, which shows which pointers are gone.
    pub fn recount(now: Instant, book: &Book) -> (Self, Command) {
        let deadline = now + 8 * DEADLINE;
        let it = Self { partial: false, is_whole: true, deadline };
        (it, it.command(unread(book.topic.contents())))
    }

    pub fn with(self, page: &Page) -> Self {
        Self { is_whole: self.is_whole && page.complete, ..self }
    }

    /// Asks for what follows `page`, unless its time is up.
    pub fn next(self, now: Instant, page: &Page) -> Option<Command> {
        (now < self.deadline).then(|| self.command(page.newer.clone()))
    }

    fn command(self, after: Cursor) -> Command {
        let (topic, start) = (Topic::contents(after.topic), Start::After(after));
        let partial = self.partial;
        Command::History { topic, start, limit: MAX_PAGE, max_bytes: usize::MAX, partial }
    }
}
