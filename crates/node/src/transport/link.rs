//! One connection: its life, its queues, and whether its peer still answers.

use std::time::{Duration, Instant};

use base::NodeId;
use mesh::LinkId;
use mesh::frame::Loss;
use quinn_proto::{Connection, VarInt};

use super::ACK_DELAY;
use super::cadence::Cadence;
use super::doze::{Doze, LAZY, Risk, SHORT};
use super::inbox::{Flow, Inbox};
use super::outbox::Outbox;
use super::overdue::Watch;
use super::quic::ETHERNET_PAYLOAD;
use super::socket::Socket;
use super::strain::Strain;
use super::traffic::Sent;
use super::window::Window;
use crate::load::Meter;

/// With the tick's own delay, a dial still ends within three seconds.
const HANDSHAKE_TIME: Duration = Duration::from_millis(2400);
/// How long the frames of a closed link get to arrive.
const LINGER: Duration = Duration::from_secs(1);
/// Repairing a loss takes less than this, so an acknowledgement that takes more was held up.
const SLOW_ACK: Duration = Duration::from_millis(750);
/// Packets in a row that must arrive unaided before a link counts as free of loss.
const CLEAN_PACKETS: u64 = 400;
/// The least that QUIC adds to the data in a packet.
const PACKET_OVERHEAD: usize = 28;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Handshake {
        since: Instant,
        expected: Option<NodeId>,
    },
    Up,
    /// The core has closed the link, and its last frames are leaving.
    Lingering {
        since: Instant,
    },
    /// The peer has closed the link, and its last frames are being read.
    Ending,
    /// The core has forgotten the link. QUIC may still answer for it.
    Closed,
}

pub struct Link {
    pub id: LinkId,
    pub quic: Connection,
    pub phase: Phase,
    pub rank: u8,
    pub inbox: Inbox,
    pub outbox: Outbox,
    pub cadence: Cadence,
    pub doze: Doze,
    pub watch: Watch,
    /// For the ordinary flow and the hot one.
    pub meters: [Meter; 2],
    /// Since the last tick.
    pub sent: Sent,
    pub heard: Instant,
    pub heard_by_quic: Instant,
    /// The link's entry among the timers.
    pub armed: Option<Instant>,
    /// Which of the transport's queues hold this link.
    pub in_dirty: bool,
    pub in_unsorted: bool,
    pub in_readers: [bool; Flow::ALL.len()],
    pub in_writers: bool,
    /// The tick that began to wait for an acknowledgement, by QUIC's clock, and how many have passed.
    waiting: Option<(Instant, u8)>,
    lost_packets: u64,
    /// Packets sent only once since the last loss.
    clean_packets: u64,
    /// Urgent bytes at the head of QUIC's queue, whose packets are to be sent twice.
    to_repeat: usize,
}

impl Link {
    pub fn new(id: LinkId, quic: Connection, expected: Option<NodeId>, now: Instant) -> Self {
        Self {
            id,
            quic,
            phase: Phase::Handshake { since: now, expected },
            rank: super::NEWCOMER,
            inbox: Inbox::default(),
            outbox: Outbox::default(),
            cadence: Cadence::new(now),
            doze: Doze::default(),
            watch: Watch::default(),
            meters: Default::default(),
            sent: Sent::default(),
            heard: now,
            heard_by_quic: now,
            armed: None,
            in_dirty: false,
            in_unsorted: false,
            in_readers: Default::default(),
            in_writers: false,
            waiting: None,
            lost_packets: 0,
            clean_packets: 0,
            to_repeat: 0,
        }
    }

    pub fn dialed(&self) -> bool {
        self.quic.side().is_client()
    }

    pub fn is_dialing(&self) -> bool {
        self.dialed() && matches!(self.phase, Phase::Handshake { .. })
    }

    fn is_unanswered_dial(&self) -> bool {
        self.dialed() && matches!(self.phase, Phase::Handshake { since, .. } if since == self.heard)
    }

    pub fn can_write(&self) -> bool {
        matches!(self.phase, Phase::Up | Phase::Lingering { .. })
            && self.outbox.has_unsent()
            && self.cadence.held_until().is_none()
    }

    /// When the link next needs a turn of its own.
    pub fn next_timeout(&mut self) -> Option<Instant> {
        let timers = [self.quic.poll_timeout(), self.watch.due(&self.quic)];
        self.doze
            .timer(timers.into_iter().flatten().min())
            .into_iter()
            .chain(self.cadence.held_until())
            .min()
    }

    pub fn run_timers(&mut self, now: Instant) {
        if !self.doze.is_dozing() {
            self.quic.handle_timeout(self.doze.clock(now));
        }
        // Whichever timer it was, a packet is likely to leave.
        self.cadence.release();
    }

    /// Whether the tick awaits an acknowledgement that has not come.
    fn is_waiting(&self) -> bool {
        self.waiting.is_some_and(|(since, _)| Window::of(&self.quic).last_ack <= since)
    }

    fn review_doze(&mut self, now: Instant) {
        let hurry = self.phase != Phase::Up || self.outbox.has_unacked() || self.is_waiting();
        self.doze.review(now, &self.quic, self.outbox.has_lazy(), hurry);
    }

    /// An acknowledgement that nothing will carry leaves now, which saves waking up for it.
    fn hasten_ack(&mut self, now: Instant) {
        let due = self.heard_by_quic + ACK_DELAY;
        // QUIC does not say which timer is next, but only that one runs out at this very instant.
        if self.cadence.is_quiet(now)
            && !self.doze.is_dozing()
            && self.inbox.bytes() == 0
            && self.quic.poll_timeout() == Some(due)
        {
            self.quic.handle_timeout(due);
        }
    }

    /// Whether a loss is both likely and slow to repair.
    pub fn lossy(&self) -> bool {
        self.clean_packets < CLEAN_PACKETS && self.is_far()
    }

    fn is_far(&self) -> bool {
        self.quic.min_rtt() > super::FAR
    }

    /// Hands QUIC one batch and returns its length, unless the link has none or no room.
    pub fn write(
        &mut self,
        now: Instant,
        may_repeat: bool,
        short: bool,
        risk: &mut Risk,
    ) -> Result<Option<usize>, &'static str> {
        let lazy = may_repeat && self.may_be_lazy(risk);
        let handed =
            self.outbox.hand_over(&mut self.quic, u8::from(lazy) * LAZY + u8::from(short) * SHORT);
        let Some(handed) = handed.map_err(|_| "a batch was refused")? else { return Ok(None) };
        self.cadence.sent_batch(now);
        if !lazy {
            self.watch.on_sent(self.doze.clock(now));
        }
        if may_repeat && handed.repeat && self.lossy() && self.has_room_to_repeat(handed.bytes) {
            self.to_repeat += handed.bytes;
        }
        Ok(Some(handed.bytes))
    }

    fn has_room_to_repeat(&self, bytes: usize) -> bool {
        self.rank <= super::NEWCOMER
            && Window::of(&self.quic).has_room_to_repeat((self.to_repeat + bytes) as u64)
    }

    fn may_be_lazy(&self, risk: &mut Risk) -> bool {
        let Some(loss) = self.outbox.may_be_lazy().filter(|_| self.is_far()) else { return false };
        if loss == Loss::Bearable {
            risk.on_batch();
        }
        (loss == Loss::Harmless || risk.is_low())
            && self.quic.current_mtu() <= ETHERNET_PAYLOAD
            && !self.is_waiting()
            && self.has_room_to_repeat(self.outbox.unsent_bytes())
    }

    /// Sends every packet that QUIC has ready, and returns the bytes.
    pub fn transmit(&mut self, now: Instant, socket: &mut Socket, buffer: &mut Vec<u8>) -> usize {
        self.doze.heard(now, &self.quic, std::mem::take(&mut self.inbox.asked));
        self.review_doze(now);
        self.hasten_ack(now);
        let clock = self.doze.clock(now);
        let mtu = usize::from(self.quic.current_mtu());
        let mut total = 0;
        loop {
            let repeat = self.to_repeat > 0;
            let wanted =
                if repeat { self.to_repeat.div_ceil(mtu - PACKET_OVERHEAD) } else { usize::MAX };
            let most = wanted.min(socket.max_segments(mtu));
            buffer.clear();
            let Some(transmit) = self.quic.poll_transmit(clock, most, buffer) else { break };
            // QUIC probes in pairs, but a dial that has heard nothing is more likely calling the dead.
            if total > 0 && self.is_unanswered_dial() {
                continue;
            }
            let size = transmit.size;
            total += size;
            self.sent.packets += (size.div_ceil(mtu) << u8::from(repeat)) as u64;
            self.cadence.sent_packet(now);
            self.doze.sent_packet(now);
            if repeat {
                // The peer's QUIC drops whichever copy comes second.
                socket.send_twice(now, transmit, buffer);
                total += size;
                self.sent.repeated_bytes += size as u64;
                let carried = size.saturating_sub(size.div_ceil(mtu) * PACKET_OVERHEAD);
                self.to_repeat = self.to_repeat.saturating_sub(carried);
            } else {
                socket.send(now, &transmit, buffer);
                self.clean_packets += size.div_ceil(mtu) as u64;
            }
        }
        self.review_doze(now);
        self.sent.wire_bytes += total as u64;
        total
    }

    /// Looks after the link, and says whether it now has something to send. An error is the reason
    /// to close it.
    pub fn tick(&mut self, now: Instant, strain: &mut Strain) -> Result<bool, &'static str> {
        match self.phase {
            Phase::Handshake { since, .. } if now - since > HANDSHAKE_TIME => Err("no answer"),
            Phase::Lingering { since } if now - since > LINGER => Err("closed"),
            Phase::Up => {
                self.note_loss();
                // A flush sees to a lazy batch that has waited too long.
                let woken = self.doze.tick(now) || self.outbox.waits_too_long(now);
                Ok(self.check_peer(now, strain)? || woken)
            }
            _ => Ok(false),
        }
    }

    fn note_loss(&mut self) {
        let lost = self.quic.stats().path.lost_packets;
        if std::mem::replace(&mut self.lost_packets, lost) != lost {
            self.clean_packets = 0;
        }
    }

    /// Hearing from the peer is not enough: only an acknowledgement shows that it hears us.
    fn check_peer(&mut self, now: Instant, strain: &mut Strain) -> Result<bool, &'static str> {
        let last_ack = Window::of(&self.quic).last_ack;
        if let Some((since, _)) = self.waiting.take_if(|(since, _)| last_ack > *since) {
            strain.observe(now, (last_ack - since).saturating_sub(SLOW_ACK));
        }
        let ping = match &mut self.waiting {
            Some((_, ticks)) if *ticks + 1 >= strain.silent_ticks(now) => {
                return Err("the peer fell silent");
            }
            // QUIC's own probes back off, and stop while the peer's flow control holds us up.
            Some((_, ticks)) => {
                *ticks += 1;
                true
            }
            None if self.outbox.has_unacked() => {
                self.waiting = Some((self.doze.clock(now), 0));
                false
            }
            None => false,
        };
        if ping {
            self.quic.ping();
        }
        Ok(ping)
    }

    pub fn close(&mut self, now: Instant, reason: &'static str) {
        self.quic.close(self.doze.clock(now), VarInt::from_u32(0), reason.into());
        self.phase = Phase::Closed;
        (self.inbox, self.outbox, self.watch, self.to_repeat) = Default::default();
    }
}
