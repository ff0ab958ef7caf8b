//! One client's socket. Nothing is read while a write waits, so a client that does not read cannot
//! pile up work; the service disconnects it once too many live messages wait.

use std::convert::Infallible;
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
use super::output::Output;

const LOGIN_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a client has to take its last lines.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// Output is written once there is this much, even if more is ready.
const FULL_OUTPUT: usize = 64 << 10;

pub async fn serve(chat: Arc<Chat>, ping_after: Duration, stream: Stream, seat: Arc<Seat>) {
    let mut connection =
        Connection { stream, input: Input::default(), out: Output::new(chat.service.id) };
    let Err(Goodbye(reason)) = connection.run(Guest::new(chat, seat), ping_after).await;
    tracing::debug!(user = connection.out.nick, reason, "an IRC client left");
    // A client that is gone, or still not reading, cannot be told.
    let _ = timeout(CLOSE_TIMEOUT, connection.close(&reason)).await;
}

struct Connection {
    stream: Stream,
    input: Input,
    out: Output,
}

impl Connection {
    async fn run(&mut self, guest: Guest, ping_after: Duration) -> Result<Infallible, Goodbye> {
        let login = timeout(LOGIN_TIMEOUT, self.log_in(guest)).await;
        let mut client = login.map_err(|_| "Registration timed out")??;
        let mut alarm = std::pin::pin!(sleep(ping_after));
        let (mut heard, mut pinged, mut ended) = (Instant::now(), false, false);
        loop {
            self.obey(&mut client).await?;
            client.session.flush();
            self.flush().await?;
            let wants_input = !ended && self.input.peek().is_none();
            if ended && client.is_idle() {
                return Err("Connection closed".into());
            }
            let echo_due = client.echo_due();
            tokio::select! {
                more = read(&mut self.stream, &mut self.input), if wants_input => {
                    ended = !more?;
                    // A line that trickles in for ever is no sign of life.
                    if self.input.peek().is_some() {
                        (heard, pinged) = (Instant::now(), false);
                    }
                }
                first = client.session.next() => {
                    let mut next = Some(first?);
                    while let Some((tag, outcome)) = next {
                        client.on_outcome(tag, outcome, &mut self.out);
                        self.flush_if_full().await?;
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

    async fn log_in(&mut self, mut guest: Guest) -> Result<Client, Goodbye> {
        // A client that comes back just as the node starts would take a refusal for a wrong password.
        _ = guest.chat.service.users.await_trust().await;
        loop {
            while let Some(line) = self.input.peek() {
                let obey = |command: Command| {
                    self.out.check_quit(&command)?;
                    self.out.respond(self.out.label(&command), |out| guest.obey(&command, out))
                };
                let session = Command::parse(line).map(obey).transpose()?.flatten();
                self.input.skip(line.len());
                if let Some(session) = session {
                    return Ok(Client::new(session, &guest.chat));
                }
            }
            self.flush().await?;
            if !read(&mut self.stream, &mut self.input).await? {
                return Err("Connection closed".into());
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
            self.flush_if_full().await?;
        }
        Ok(())
    }

    async fn flush_if_full(&mut self) -> std::io::Result<()> {
        if self.out.unsent() >= FULL_OUTPUT { self.flush().await } else { Ok(()) }
    }

    async fn flush(&mut self) -> std::io::Result<()> {
        let unsent = self.out.take();
        self.stream.write_all(unsent.as_bytes()).await?;
        self.stream.flush().await?;
        self.out.held.clear();
        Ok(())
    }

    async fn close(&mut self, reason: &str) -> std::io::Result<()> {
        let label = std::mem::take(&mut self.out.farewell);
        self.out.respond(label, |out| out.send("ERROR", &[reason]));
        self.flush().await?;
        self.stream.shutdown().await
    }
}

/// Returns false at the end of the input. Safe to cancel.
async fn read(stream: &mut Stream, input: &mut Input) -> Result<bool, Goodbye> {
    if input.is_endless() {
        return Err("A line is at most 512 bytes, and this one does not end".into());
    }
    Ok(stream.read_buf(input.room()).await? > 0)
}
