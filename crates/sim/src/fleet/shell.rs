//! A core with the real transport around it, which runs only when its machine has time.

use std::time::Duration;

use base::{Instant, Map, Now, codec};
use mesh::{Call, Command, Input, Machine, Output, Reply, Setup};
use transport::Clock;
use transport::{Event, Options, Transport};

use super::{DIAL, GREETING, HANDSHAKE, PACKET_WORK, Seat};

pub struct Shell {
    core: Box<dyn Machine>,
    transport: Transport,
    seat: Seat,
    /// What users and the disk have brought since the last turn.
    inputs: Vec<Input>,
    /// When its turn comes, if it waits for one.
    turn: Option<Instant>,
    wake: Instant,
    lateness: Duration,
    /// When each open publish was made.
    publishes: Map<Call, Instant>,
}

impl Shell {
    pub(super) fn new(
        seat: Seat,
        setup: Setup,
        build: impl FnOnce(Setup) -> Box<dyn Machine>,
    ) -> Self {
        let options = Options {
            identity: setup.identity.clone(),
            network: setup.charter.network(),
            listen: seat.address,
            reachable: setup.address.is_some(),
            uplink: None,
            impairment: None,
            clock: Clock::start(),
        };
        let transport = Transport::over(Box::new(seat.clone()), options);
        let (inputs, turn, wake, lateness, publishes) = Default::default();
        Self { core: build(setup), transport, seat, inputs, turn, wake, lateness, publishes }
    }

    fn take_turn(&mut self, now: Now, out: &mut Vec<Output>) {
        self.transport.receive(now.instant);
        let delay = self.transport.lateness(now.instant);
        if std::mem::replace(&mut self.lateness, delay) != delay {
            self.feed(now, Input::Lateness { delay }, out);
        }
        while let Some(event) = self.transport.poll(now.instant) {
            if let Event::Up { is_renewed, .. } = event {
                self.seat.work(now.instant, if is_renewed { GREETING } else { HANDSHAKE });
            }
            let Event::Batch { link, bytes, since } = event else {
                event.into_input().into_iter().for_each(|input| self.feed(now, input, out));
                continue;
            };
            for (lane, delay) in
                self.transport.delays(now.instant, link, since).into_iter().flatten()
            {
                self.feed(now, Input::Delay { link: Some(link), lane, delay }, out);
            }
            let mut rest = &bytes[..];
            while !rest.is_empty() && self.transport.is_open(link) {
                let frame;
                (frame, rest) = codec::decode_prefix(rest).expect("a frame decodes as encoded");
                self.feed(now, Input::Frame { link, frame }, out);
            }
            self.transport.end_batch(link, PACKET_WORK, Default::default(), since);
        }
        std::mem::take(&mut self.inputs).into_iter().for_each(|input| self.feed(now, input, out));
        if self.core.next_wake() <= now.instant {
            self.feed(now, Input::Wake, out);
        }
        self.transport.flush(now.instant);
        self.seat.report(*self.transport.traffic());
    }

    fn feed(&mut self, now: Now, input: Input, out: &mut Vec<Output>) {
        let mut outputs = Vec::new();
        self.core.handle(now, input, &mut outputs);
        for output in &outputs {
            match output {
                Output::Reply { call, reply: Reply::Published(result) } => {
                    let made = self.publishes.swap_remove(call).unwrap_or(now.instant);
                    self.seat.count_publish(result.is_ok().then(|| now.instant - made));
                }
                Output::Dial { .. } => self.seat.work(now.instant, DIAL),
                _ => {}
            }
        }
        out.extend(outputs.into_iter().filter_map(|output| self.transport.perform(now, output)));
    }

    fn next_work(&mut self, now: Instant) -> Instant {
        let timers = self.transport.next_turn(now).min(self.core.next_wake());
        if self.inputs.is_empty() { timers } else { now }
    }
}

impl Machine for Shell {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) {
        let is_prompt = matches!(input, Input::Stop) || !self.seat.is_slow();
        if let Input::Command { call, command: Command::Publish(_) } = &input {
            self.publishes.insert(*call, now.instant);
        }
        match input {
            Input::Wake => {}
            // The checker looks at all ledgers at one moment, and costs them nothing.
            Input::Command { command: Command::Peers, .. } => self.feed(now, input, out),
            _ => self.inputs.push(input),
        }
        let mut work = self.next_work(now.instant);
        if self.turn.is_none() && work <= now.instant {
            self.turn = Some(self.seat.queue(now.instant));
        }
        if self.turn.take_if(|at| *at <= now.instant || is_prompt).is_some() {
            self.take_turn(now, out);
            work = self.next_work(now.instant);
        }
        let look = now.instant + self.seat.least_delay();
        self.wake = self.turn.unwrap_or(work.min(look));
    }

    fn next_wake(&self) -> Instant {
        self.wake
    }
}
