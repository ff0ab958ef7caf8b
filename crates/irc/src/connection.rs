//! One client's socket. Nothing is read while a write waits, so a client that does not read cannot
//! pile up work; the service disconnects it once too many live messages wait.
//!
//! A client that hangs up is still obeyed, up to its last whole line: scripts wait for no answer.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use chat::Chat;
use door::{Seat, Stream};
use futures_util::future::OptionFuture;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Goodbye;
use super::client::Client;
use super::guest::Guest;
use super::input::{Command, Input};
use super::marks::Marks;
use super::output::Output;

const LOGIN_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a client has to take its last lines.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// Output is written once there is this much, even if more is ready.
const FULL_OUTPUT: usize = 64 << 10;

pub async fn serve(
    chat: Arc<Chat>,
    marks: Arc<Marks>,
    ping_after: Duration,
    stream: Stream,
    seat: Arc<Seat>,
) {
    let (input, out) = (Input::default(), Output::new(chat.service.id));
    let mut connection = Connection { stream, input, out, is_deaf: false, has_ended: false };
    let Err(Goodbye(reason)) = connection.run(Guest::new(chat, seat), &marks, ping_after).await;
    tracing::debug!(user = connection.out.nick, reason, "an IRC client left");
    // A client that is gone, or still not reading, cannot be told.
    let _ = timeout(CLOSE_TIMEOUT, connection.close(&reason)).await;
}

struct Connection {
    stream: Stream,
    input: Input,
    out: Output,
    /// A write has failed, so all further output is dropped.
    is_deaf: bool,
    /// Nothing more is read.
    has_ended: bool,
}

impl Connection {
    async fn run(
        &mut self,
        guest: Guest,
        marks: &Marks,
        ping_after: Duration,
    ) -> Result<Infallible, Goodbye> {
        let login = timeout(LOGIN_TIMEOUT, self.log_in(guest, marks)).await;
        let mut client = login.map_err(|_| "Registration timed out")??;
        let mut alarm = std::pin::pin!(sleep(ping_after));
        let (mut heard, mut pinged) = (Instant::now(), false);
        let mut marked_elsewhere = client.marks.subscribe();
        loop {
            self.obey(&mut client).await?;
            client.session.flush();
            self.flush().await;
            let is_drained = self.input.peek().is_none();
            let wants_input = !self.has_ended && is_drained;
            if self.has_ended && is_drained && client.is_idle() {
                return Err(self.why_ended());
            }
            let (echo_due, rejoin_due) = (client.echo_due(), client.channels.rejoin_due);
            tokio::select! {
                more = read(&mut self.stream, &mut self.input), if wants_input => {
                    self.has_ended = !more;
                    // A line that trickles in for ever is no sign of life.
                    if self.input.peek().is_some() {
                        (heard, pinged) = (Instant::now(), false);
                    }
                }
                first = client.session.next() => {
                    let mut next = Some(first?);
                    while let Some((tag, outcome)) = next {
                        client.on_outcome(tag, outcome, &mut self.out);
                        self.flush_if_full().await;
                        next = client.session.next_ready();
                    }
                }
                event = client.rooms.next() => {
                    client.rooms.on_event(event, &mut self.out);
                    // The lists of many rooms come all at once.
                    if self.out.unsent() > FULL_OUTPUT && self.out.held.is_empty() {
                        self.out.held.extend(client.session.lease(self.out.unsent())?);
                    }
                }
                Some(marked) = OptionFuture::from(client.marking.as_mut()) => {
                    client.on_marked(marked, &mut self.out);
                }
                () = sleep_until(echo_due.unwrap_or(heard)), if echo_due.is_some() => {
                    client.answer_publishes(&mut self.out);
                }
                Ok(()) = marked_elsewhere.changed() => {
                    client.channels.follow_marks(&client.session, &mut self.out);
                }
                () = sleep_until(rejoin_due.unwrap_or(heard)), if rejoin_due.is_some() => client.rejoin(),
                () = &mut alarm, if wants_input => {
                    let mut left = ping_after.saturating_sub(heard.elapsed());
                    if left.is_zero() {
                        if pinged {
                            return Err("Ping timeout".into());
                        }
                        self.out.send_bare("PING :ledgerpost");
                        (left, pinged) = (ping_after, true);
                    }
                    alarm.set(sleep(left));
                }
            }
        }
    }

    async fn log_in(&mut self, mut guest: Guest, marks: &Marks) -> Result<Client, Goodbye> {
        // A client that comes back just as the node starts would take a refusal for a wrong password.
        guest.chat.service.users.await_read(sessions::DEADLINE).await;
        loop {
            while let Some(line) = self.input.peek() {
                if let Some(token) = Command::parse(line).and_then(|it| guest.token_for(&it)) {
                    guest.admit(&token).await;
                }
                let obey = |command: Command| {
                    self.out.check_quit(&command)?;
                    self.out.respond(self.out.label(&command), |out| guest.obey(&command, out))
                };
                let session = Command::parse(line).map(obey).transpose()?.flatten();
                self.input.skip(line.len());
                if let Some(session) = session {
                    return Ok(Client::new(session, &guest.chat, marks.of(&self.out.nick)));
                }
            }
            self.flush().await;
            if self.has_ended || !read(&mut self.stream, &mut self.input).await {
                return Err(self.why_ended());
            }
        }
    }

    /// Starts the commands that have been read, up to one that must wait.
    async fn obey(&mut self, client: &mut Client) -> Result<(), Goodbye> {
        while let Some(line) = self.input.peek() {
            match Command::parse(line) {
                Some(command) if !client.may_start(&command) => break,
                Some(command) => client.obey(&command, &mut self.out)?,
                None => {}
            }
            self.input.skip(line.len());
            self.flush_if_full().await;
        }
        Ok(())
    }

    async fn flush_if_full(&mut self) {
        if self.out.unsent() >= FULL_OUTPUT {
            self.flush().await;
        }
    }

    async fn flush(&mut self) {
        let unsent = self.out.take();
        let write = async {
            self.stream.write_all(unsent.as_bytes()).await?;
            self.stream.flush().await
        };
        if !self.is_deaf
            && let Err(error) = write.await
        {
            self.is_deaf = true;
            // One that has hung up has little left to read. One that has stopped reading could write for ever.
            self.has_ended |= error.kind() == ErrorKind::TimedOut;
        }
        self.out.held.clear();
    }

    fn why_ended(&self) -> Goodbye {
        match self.input.is_endless() {
            true => "A line is at most 512 bytes, and this one does not end".into(),
            false => "Connection closed".into(),
        }
    }

    async fn close(&mut self, reason: &str) -> std::io::Result<()> {
        let label = std::mem::take(&mut self.out.farewell);
        self.out.respond(label, |out| out.send("ERROR", &[reason]));
        self.flush().await;
        self.stream.shutdown().await
    }
}

/// Returns false at the end of the input, be that clean or not. Safe to cancel.
async fn read(stream: &mut Stream, input: &mut Input) -> bool {
    !input.is_endless() && stream.read_buf(input.room()).await.is_ok_and(|length| length > 0)
}
