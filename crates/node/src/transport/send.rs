//! The way out: frames to batches, batches to QUIC by rank, and packets to the socket.

use std::time::{Duration, Instant};

use base::Stamp;
use mesh::frame::{Loss, Purpose};
use mesh::{Frame, LinkId, Urgency, Wait};

use super::link::Phase;
use super::links::handle_of;
use super::{MAX_LINK_BACKLOG, Transport};

/// So much is worth a system call, and waits for nothing more.
const ENOUGH: usize = 12 << 10;

/// What the transport needs to know of a frame.
#[derive(Clone, Copy)]
pub struct Handling {
    pub urgency: Urgency,
    pub wait: Wait,
    /// Of a live message.
    pub age: Option<Duration>,
    pub loss: Loss,
    pub purpose: Purpose,
}

impl Handling {
    pub fn of(frame: &Frame, wall: Stamp) -> Self {
        Self {
            urgency: frame.urgency(),
            wait: frame.wait(),
            age: frame.live_messages().next().map(|record| wall - record.sent_at()),
            loss: frame.loss(),
            purpose: frame.purpose(),
        }
    }
}

impl From<Urgency> for Handling {
    fn from(urgency: Urgency) -> Self {
        Self { urgency, wait: Wait::No, age: None, loss: Loss::Costly, purpose: Purpose::Publish }
    }
}

impl Transport {
    /// Queues the frame that `encode` appends to its argument. The frame arrives, or the link ends.
    pub fn send(
        &mut self,
        now: Instant,
        id: LinkId,
        Handling { urgency, wait, age, loss, purpose }: Handling,
        encode: impl FnOnce(&mut Vec<u8>),
    ) {
        let Some(link) = self.links.get(id).filter(|link| link.phase == Phase::Up) else { return };
        let usual = age.and_then(|age| self.usual_age.reached(now, age));
        if !link.can_write() {
            // A peer that is short of CPU shows in the round trip.
            let rtt = link.quic.min_rtt();
            let lag = self.lag.get().max(2 * link.quic.rtt().saturating_sub(rtt));
            link.cadence.hold(now, (wait, usual), rtt, lag);
        }
        // A wait that we chose is no queue.
        let since = link.cadence.held_until().unwrap_or(now);
        let length = link.outbox.push(since, urgency, self.batch, link.lossy(), encode);
        let short = self.shortage.holds(now) || link.inbox.peers_shortage.holds(now);
        let thrifty = short && urgency != Urgency::First;
        link.outbox.stake(if thrifty { loss.min(Loss::Bearable) } else { loss });
        if link.outbox.unsent_bytes() >= ENOUGH {
            link.cadence.release();
        }
        link.sent.frames += 1;
        self.traffic.frames[purpose as usize] += 1;
        if purpose == Purpose::Checkpoint {
            link.sent.checkpoint_bytes += length as u64;
        }
        if link.outbox.bytes() > MAX_LINK_BACKLOG {
            tracing::warn!(address = %link.quic.remote_address(), "a peer is too far behind");
            return self.abort(now, id, "too far behind");
        }
        if link.cadence.held_until().is_some() {
            self.links.arm(id);
        }
        self.await_writing(id);
    }

    /// Sends all that the uplink and each link's window and cadence allow.
    pub fn flush(&mut self, now: Instant) {
        let prepaid = self.write_batches(now);
        let mut sent = 0;
        while let Some(link) = self.links.pop_dirty() {
            if matches!(link.phase, Phase::Lingering { .. }) && link.outbox.bytes() == 0 {
                link.close(now, "closed");
            }
            let id = link.id;
            // A drained connection gives up its handle, so it keeps it until it has been read.
            let keep = link.phase != Phase::Closed && link.quic.is_drained();
            while !keep && let Some(event) = link.quic.poll_endpoint_events() {
                if let Some(answer) = self.endpoint.handle_event(handle_of(id), event) {
                    link.quic.handle_event(answer);
                }
            }
            link.outbox.suspect_loss(now, &mut self.risk);
            sent += link.transmit(now, &mut self.socket, &mut self.buffer);
            if !keep && link.quic.is_drained() {
                self.traffic.add(link.sent);
                self.links.remove(id);
            } else {
                self.links.arm(id);
            }
        }
        if let Some(uplink) = &mut self.uplink {
            self.prepaid += prepaid;
            let covered = sent.min(self.prepaid);
            self.prepaid -= covered;
            uplink.spend(now, sent - covered);
        }
        self.socket.send_due(now);
    }

    /// The uplink cap holds back batches, not packets, so that acknowledgements always flow and a
    /// link that is kept waiting stays alive. Returns the bytes handed to QUIC.
    fn write_batches(&mut self, now: Instant) -> usize {
        let mut total = 0;
        while self.uplink.as_ref().is_none_or(|uplink| uplink.wait(now).is_zero())
            && let Some(id) = self.writers.pop()
        {
            let may_repeat = !self.uplink_is_short(now);
            let Some(link) = self.links.touch(id) else { continue };
            link.in_writers = false;
            match link.write(now, may_repeat, self.shortage.holds(now), &mut self.risk) {
                Ok(Some(bytes)) => {
                    total += bytes;
                    self.writers.charge(id, link.rank, bytes as u64);
                    self.uplink.iter_mut().for_each(|uplink| uplink.spend(now, bytes));
                    self.await_writing(id);
                }
                Ok(None) => {}
                Err(reason) => self.abort(now, id, reason),
            }
        }
        total
    }

    pub(super) fn await_writing(&mut self, id: LinkId) {
        if let Some(link) = self.links.get(id).filter(|link| link.can_write())
            && !std::mem::replace(&mut link.in_writers, true)
        {
            self.writers.push(id, link.rank);
        }
    }
}
