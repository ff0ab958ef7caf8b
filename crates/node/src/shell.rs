//! The event loop. The core and the links share its thread, so a packet reaches the core, and the core's
//! answer the socket, without a hop between threads.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use base::{Instant, Now, codec};
use mesh::{Call, Command, Frame, Input, Lane, LinkId, Machine, Output};
use parking_lot::Mutex;

use crate::bell::Bell;
use crate::disk::Disk;
use crate::known::Scribe;
use crate::openers::Openers;
use crate::replies::Replies;
use crate::time_slice::TimeSlice;
use transport::Clock;
use transport::Meter;
use transport::{Event, Traffic, Transport};

pub const SOCKET: mio::Token = mio::Token(0);
pub const BELL: mio::Token = mio::Token(1);

/// The bytes that one turn takes from peers, and from local users. The rest waits for the next, so
/// that neither holds up the other, and answers leave while there is still input.
const PEER_BYTES: usize = 256 << 10;
const USER_BYTES: usize = 128 << 10;
/// The same for users while good neighbours are left waiting. Each command makes more work for
/// them, so users get less; but not so little that they alone are refused when the node falls behind.
const USER_BYTES_WHEN_BEHIND: usize = 64 << 10;
/// Users get their share for each millisecond that the turn has taken, up to this many times.
const LONG_TURN_SHARES: usize = 8;
/// After this, a link waits for another turn with what is left of its batch.
const LINK_TIME: Duration = Duration::from_micros(250);
/// The core hears of changes in lateness of this size.
const LATENESS_STEP: Duration = Duration::from_millis(8);
/// The core hears of sent bytes when it has timers to run, or once there are so many. Any input has it
/// poll all its parts, which a turn that only acknowledges a packet would not otherwise touch.
const UNREPORTED: u64 = 16 << 10;
/// What an event or a command counts for, besides its bytes.
const EVENT_COST: usize = 256;

const _: () = assert!(mesh::MAX_FRAME <= transport::MAX_BATCH);

/// The gateway, from the event loop's side.
pub struct Api {
    pub port: gateway::Port,
    pub traffic: Arc<Mutex<Traffic>>,
}

pub struct Shell {
    machine: Box<dyn Machine>,
    api: Option<Api>,
    transport: Transport,
    disk: Disk,
    openers: Openers,
    scribe: Option<Scribe>,
    clock: Clock,
    /// Of the queue of commands.
    meter: Meter,
    slice: TimeSlice,
    /// What the core was last told, in [`LATENESS_STEP`]s.
    lateness: u128,
    /// The time of this turn.
    now: Now,
    taken: Vec<(Call, Command)>,
    /// Commands that wait for their turn, and since when.
    commands: VecDeque<(Instant, Call, Command)>,
    outputs: Vec<Output>,
    replies: Replies,
    /// The bytes copied, and sent in all, that the core has been told of.
    reported: (u64, u64),
}

impl Shell {
    pub fn new(
        machine: Box<dyn Machine>,
        api: Option<Api>,
        transport: Transport,
        disk: Disk,
        scribe: Option<Scribe>,
        clock: Clock,
    ) -> Self {
        Self {
            machine,
            api,
            transport,
            openers: Openers::new(disk.reporter()),
            disk,
            scribe,
            meter: Meter::default(),
            slice: TimeSlice::default(),
            lateness: 0,
            now: clock.read(),
            clock,
            taken: Vec::new(),
            commands: VecDeque::new(),
            outputs: Vec::new(),
            replies: Replies::default(),
            reported: (0, 0),
        }
    }

    /// Runs until `stop` is set and the bell rings.
    pub fn run(mut self, mut poll: mio::Poll, bell: &Bell, stop: &AtomicBool) -> io::Result<()> {
        let mut events = mio::Events::with_capacity(2);
        self.handle(Input::SpareCores(self.openers.count));
        while !stop.load(Relaxed) {
            self.turn();
            self.rest();
            let sleep = || {
                let is_wanted = stop.load(Relaxed)
                    || self.disk.has_finished_work()
                    || self.api.as_ref().is_some_and(|api| api.port.has_commands());
                let time = if is_wanted { Duration::ZERO } else { self.time_to_sleep() };
                poll.poll(&mut events, Some(time))
            };
            match bell.listen(sleep) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => result?,
            }
            if events.iter().any(|event| event.token() == SOCKET) {
                self.transport.set_readable();
            }
        }
        self.now = self.clock.read();
        self.handle(Input::Stop);
        self.disk.submit();
        self.transport.shut_down(self.clock.instant());
        self.api.iter().for_each(|api| *api.traffic.lock() = *self.transport.traffic());
        Ok(())
    }

    fn turn(&mut self) {
        self.now = self.clock.read();
        self.transport.receive(self.now.instant);
        let delay = self.transport.lateness(self.now.instant);
        let steps = delay.as_micros() / LATENESS_STEP.as_micros();
        if std::mem::replace(&mut self.lateness, steps) != steps {
            self.handle(Input::Lateness { delay });
        }
        self.serve_peers();
        // After the peers, so that what the disk has finished meanwhile leaves in this turn.
        self.serve_disk();
        self.serve_users();
        let is_due = self.machine.next_wake() <= self.now.instant;
        if is_due || self.transport.traffic().wire_bytes_sent - self.reported.1 >= UNREPORTED {
            self.report_traffic();
        }
        // Last, so that nothing times out while its answer is at hand.
        if is_due {
            self.handle(Input::Wake);
        }
        self.send_all();
    }

    fn report_traffic(&mut self) {
        let &Traffic { repeated_bytes, wire_bytes_sent, .. } = self.transport.traffic();
        let (copied, sent) =
            std::mem::replace(&mut self.reported, (repeated_bytes, wire_bytes_sent));
        if let bytes @ 1.. = repeated_bytes - copied {
            self.handle(Input::Copied { bytes });
        }
        if let bytes @ 1.. = wire_bytes_sent - sent {
            self.handle(Input::Sent { bytes });
        }
    }

    /// While the node is busy and has caught up, lets work gather for a moment. What the disk
    /// finishes meanwhile is still answered at once.
    fn rest(&mut self) {
        let until = self.transport.rest.until();
        if until <= self.now.instant || self.time_to_sleep().is_zero() {
            return;
        }
        while let Some(input) = self.disk.wait(until - self.clock.instant()) {
            self.now = self.clock.read();
            self.handle(input);
            self.serve_disk();
            self.send_all();
        }
    }

    fn serve_disk(&mut self) {
        while let Some(input) = self.disk.poll() {
            self.handle(input);
        }
    }

    fn send_all(&mut self) {
        self.disk.submit();
        self.transport.flush(self.clock.instant());
        if let Some(api) = &self.api
            && let Some(replies) = self.replies.take(self.now.instant)
        {
            // They are shown only with a status, which is one of these.
            *api.traffic.lock() = *self.transport.traffic();
            api.port.deliver(replies);
        }
    }

    fn time_to_sleep(&mut self) -> Duration {
        if !self.commands.is_empty() {
            return Duration::ZERO;
        }
        let now = self.clock.instant();
        self.transport.next_turn(now).min(self.machine.next_wake()).min(self.replies.due()) - now
    }

    fn serve_peers(&mut self) {
        let (mut spent, end) = (0, self.slice.begin(self.clock.instant()));
        while spent < PEER_BYTES
            && self.clock.instant() < end
            && let Some(event) = self.transport.poll(self.now.instant)
        {
            spent += EVENT_COST;
            match event {
                Event::Batch { link, bytes, since } => {
                    for (lane, delay) in
                        self.transport.delays(self.now.instant, link, since).into_iter().flatten()
                    {
                        self.handle(Input::Delay { link: Some(link), lane, delay });
                    }
                    let (read, took) = self.handle_batch(link, &bytes);
                    spent += read;
                    self.transport.end_batch(link, took, bytes.slice(read..), since);
                }
                event => event.into_input().into_iter().for_each(|input| self.handle(input)),
            }
        }
        if self.transport.is_behind() {
            self.slice.cut_short(self.clock.instant());
        }
    }

    /// Returns how many bytes there was time for, and that time.
    fn handle_batch(&mut self, link: LinkId, batch: &[u8]) -> (usize, Duration) {
        let (mut bytes, start) = (batch, self.clock.instant());
        while !bytes.is_empty() && self.transport.is_open(link) {
            match codec::decode_prefix::<Frame>(bytes) {
                Ok((frame, _)) if !self.transport.admits(frame.urgency()) => {
                    self.transport.abort(self.now.instant, link, "that frame may not go first");
                }
                Ok((frame, rest)) if bytes.len() - rest.len() <= mesh::MAX_FRAME => {
                    bytes = rest;
                    self.handle(Input::Frame { link, frame });
                }
                _ => self.transport.abort(self.now.instant, link, "those bytes are not a frame"),
            }
            if self.clock.instant() - start >= LINK_TIME {
                break;
            }
        }
        (batch.len() - bytes.len(), self.clock.instant() - start)
    }

    fn serve_users(&mut self) {
        let (now, Some(api)) = (self.now.instant, &self.api) else { return };
        api.port.take_commands(&mut self.taken);
        self.commands.extend(self.taken.drain(..).map(|(call, command)| (now, call, command)));
        if let Some(&(since, ..)) = self.commands.front()
            && let Some(delay) = self.meter.observe(now, now - since)
        {
            self.handle(Input::Delay { link: None, lane: Lane::Ordinary, delay });
        }
        let most = if self.transport.is_behind() { USER_BYTES_WHEN_BEHIND } else { USER_BYTES };
        // Repair can make a turn long, and must not thereby starve the users.
        let most =
            most * ((self.clock.instant() - now).as_millis() as usize).clamp(1, LONG_TURN_SHARES);
        let mut spent = 0;
        while spent < most
            && let Some((_, call, command)) = self.commands.pop_front()
        {
            spent += EVENT_COST;
            spent += command.published().map_or(0, |record| record.bytes().len());
            self.handle(Input::Command { call, command });
        }
    }

    /// Gives the core one input, and carries out what it asks.
    fn handle(&mut self, input: Input) {
        let now = self.now.instant;
        let pieces = if let Input::Appended { count, .. } = input { count } else { 1 };
        self.transport.rest.count(pieces);
        self.machine.handle(self.now, input, &mut self.outputs);
        for output in self.outputs.drain(..) {
            let Some(output) = self.transport.perform(self.now, output) else { continue };
            match output {
                Output::Reply { call, reply } if self.api.is_some() => {
                    self.replies.push(now, self.transport.usual_trip(), call, reply);
                }
                Output::Reply { .. } => {}
                Output::Lapsed(_) => {
                    tracing::error!("a request was lost, and is refused; this is a bug")
                }
                Output::Append(append) => self.disk.append(append),
                Output::Expire(expiry) => self.disk.expire(expiry),
                Output::Spans(spans) => self.disk.set_spans(spans),
                Output::NoteClock(clock) => {
                    self.disk.note_clock(clock + (self.clock.instant() - self.now.instant))
                }
                Output::NoteUnsaved(is_unsaved) => self.disk.note_unsaved(is_unsaved),
                Output::Directory(directory) => {
                    _ = self.scribe.as_ref().map(|it| it.note(directory))
                }
                Output::Query { ticket, query } => self.disk.query(ticket, query),
                Output::Open(sealed) => self.openers.open(sealed),
                Output::Save { key, value } => self.disk.save(key, value),
                other => unreachable!("{other:?} is the transport's"),
            }
        }
    }
}
