//! The way in: packets to QUIC, and QUIC's events and batches to the caller.

use std::time::{Duration, Instant};

use bytes::Bytes;
use mesh::{Lane, LinkId, Urgency};
use quinn_proto::{ConnectionError, DatagramEvent, Incoming, StreamEvent, TransportErrorCode};

use super::admission::Verdict;
use super::inbox::Flow;
use super::link::{Link, Phase};
use super::quic::ETHERNET_PAYLOAD;
use super::socket::Datagram;
use super::{ACK_DELAY, Event, Transport, tls};

/// A turn that took longer was interrupted, which is not its link's doing.
const LONGEST_TURN: Duration = Duration::from_millis(100);
/// The round trips that a batch takes if one of its packets is lost.
const TRIPS: u32 = 3;
/// TLS's alert for a peer that shares no protocol name with us.
const NO_APPLICATION_PROTOCOL: u8 = 120;
/// A node that is this far behind answers no callers. Their handshakes would finish too late, while
/// starving the links that it has, whose peers would then call too. Its own few dials go on, and it
/// answers those that it is dialing, or two such nodes would never meet.
const TOO_BEHIND_TO_GREET: Duration = Duration::from_millis(400);

impl Transport {
    /// Takes in packets, then runs the timers that those packets have not made needless.
    pub fn receive(&mut self, now: Instant) {
        let mut datagrams = std::mem::take(&mut self.datagrams);
        let rested = self.rest.turn(now);
        self.socket_wait = self.socket.receive(now, &mut datagrams).saturating_sub(rested);
        self.strain.observe(now, self.socket_wait);
        self.lag.observe(self.socket_wait);
        self.shortage.observe(now, datagrams.len(), self.socket_wait);
        datagrams.drain(..).for_each(|datagram| self.on_datagram(now, datagram));
        self.datagrams = datagrams;
        while let Some(link) = self.links.pop_expired(now) {
            link.run_timers(now);
            let id = link.id;
            self.take_events(now, id);
            self.await_writing(id);
        }
        if now >= self.next_tick {
            self.tick(now);
        }
    }

    /// The next event. Batches come by the rank of their link, and by their flow.
    pub fn poll(&mut self, now: Instant) -> Option<Event> {
        while let Some(id) = self.unsorted.pop() {
            self.sort(now, id);
        }
        while self.events.is_empty() {
            let (id, flow) = self.first_readers.pop().or_else(|| self.readers.pop())?;
            let Some(link) = self.links.get(id) else { continue };
            link.in_readers[flow as usize] = false;
            if matches!(link.phase, Phase::Up | Phase::Ending)
                && let Some((bytes, since)) = link.inbox.pop(flow)
            {
                self.reading = flow;
                self.await_reading(id);
                return Some(Event::Batch { link: id, bytes, since });
            }
        }
        self.events.pop_front()
    }

    fn sort(&mut self, now: Instant, id: LinkId) {
        // Reading frees flow control, which the peer must hear of.
        let Some(link) = self.links.touch(id) else { return };
        link.in_unsorted = false;
        if !matches!(link.phase, Phase::Up | Phase::Ending) {
            return;
        }
        match link.inbox.sort(&mut link.quic) {
            Ok(()) if link.phase == Phase::Ending && link.inbox.is_empty() => {
                self.abort(now, id, "closed");
            }
            Ok(()) => self.await_reading(id),
            Err(reason) => self.abort(now, id, reason),
        }
    }

    /// Whether the last batch may hold a frame of this urgency, or has jumped the queue with it.
    pub fn admits(&self, urgency: Urgency) -> bool {
        self.reading != Flow::First || urgency == Urgency::First
    }

    /// Says how long the last batch `took`, and gives back the frames that there was no time for.
    /// They come first in their flow's next turn.
    pub fn end_batch(&mut self, id: LinkId, took: Duration, rest: Bytes, since: Instant) {
        let (keep, flow) = (!rest.is_empty() && self.is_open(id), self.reading);
        let Some(link) = self.links.get(id) else { return };
        let cost = took.min(LONGEST_TURN).as_micros() as u64 + 1;
        self.readers.charge((id, flow), link.rank, cost * flow.surcharge());
        if keep {
            link.inbox.put_back(flow, rest, since);
            self.await_reading(id);
        }
    }

    /// Says that the peer will soon get a frame, which can carry our acknowledgement.
    pub fn expect_answer(&mut self, id: LinkId) {
        self.links.get(id).into_iter().for_each(|link| link.cadence.expect_answer());
    }

    /// News of the standing queues on a link, whose latest batch was unread `since` then: the wait
    /// to be read, or that of its answers to be sent.
    pub fn delays(
        &mut self,
        now: Instant,
        id: LinkId,
        since: Instant,
    ) -> [Option<(Lane, Duration)>; 2] {
        let Some(link) = self.links.get(id) else { return [None; 2] };
        let trip = TRIPS * link.quic.min_rtt() + 2 * ACK_DELAY;
        [(Lane::Ordinary, Flow::Ordinary), (Lane::Hot, Flow::Hot)].map(|(lane, flow)| {
            let since = if flow == self.reading { Some(since) } else { link.inbox.since(flow) };
            let unread = now - since.unwrap_or(now) + self.socket_wait;
            let wait = unread.max(link.outbox.wait(now, flow, trip));
            Some((lane, link.meters[flow as usize].observe(now, wait)?))
        })
    }

    fn on_datagram(&mut self, now: Instant, Datagram { from, local_ip, ecn, bytes }: Datagram) {
        self.traffic.wire_bytes_received += bytes.len() as u64;
        self.buffer.clear();
        // A link with larger packets is never lazy, and so keeps the true time.
        let copy = (bytes.len() <= ETHERNET_PAYLOAD.into()).then(|| bytes.clone());
        let mut route =
            |at, bytes| self.endpoint.handle(at, from, local_ip, ecn, bytes, &mut self.buffer);
        let response = match route(now, bytes) {
            Some(DatagramEvent::ConnectionEvent(handle, mut event)) => {
                if let Some(link) = self.links.id_of(handle).and_then(|id| self.links.touch(id)) {
                    (link.heard, link.heard_by_quic) = (now, link.doze.clock(now));
                    // The event holds the time, and only now is it known whose clock that is.
                    if link.heard_by_quic != now
                        && let Some(bytes) = copy
                        && let Some(DatagramEvent::ConnectionEvent(_, again)) =
                            route(link.heard_by_quic, bytes)
                    {
                        event = again;
                    }
                    link.quic.handle_event(event);
                    let id = link.id;
                    self.take_events(now, id);
                }
                None
            }
            Some(DatagramEvent::NewConnection(incoming)) => self.on_caller(now, incoming),
            Some(DatagramEvent::Response(response)) => Some(response),
            None => None,
        };
        if let Some(response) = response {
            self.traffic.all.wire_bytes += response.size as u64;
            self.socket.send(now, &response, &self.buffer);
        }
    }

    fn on_caller(&mut self, now: Instant, incoming: Incoming) -> Option<quinn_proto::Transmit> {
        let (caller, validated) = (incoming.remote_address(), incoming.remote_address_validated());
        let sought = |link: &Link| link.is_dialing() && link.quic.remote_address() == caller;
        if self.socket_wait > TOO_BEHIND_TO_GREET && !self.links.iter().any(sought) {
            self.endpoint.ignore(incoming);
            return None;
        }
        let connections = self.endpoint.open_connections();
        match self.admission.judge(now, caller, validated, self.handshakes, connections) {
            Verdict::Refuse => Some(self.endpoint.refuse(incoming, &mut self.buffer)),
            Verdict::Validate => {
                let retry = self.endpoint.retry(incoming, &mut self.buffer);
                Some(retry.expect("an address that is not validated has not been retried"))
            }
            Verdict::Accept => {
                let config = Some(self.profiles.towards(caller).server.clone());
                match self.endpoint.accept(incoming, now, &mut self.buffer, config) {
                    Ok(connection) => {
                        self.handshakes += 1;
                        self.links.insert(now, connection, None);
                        None
                    }
                    Err(error) => error.response,
                }
            }
        }
    }

    pub(super) fn take_events(&mut self, now: Instant, id: LinkId) {
        use quinn_proto::Event::{Connected, ConnectionLost, Stream};
        while let Some(link) = self.links.get(id)
            && let Some(event) = link.quic.poll()
        {
            match event {
                Connected => self.on_connected(now, id),
                ConnectionLost { reason } => self.on_lost(now, id, &reason),
                Stream(StreamEvent::Opened { .. }) => {
                    link.inbox.accept_streams(now, &mut link.quic);
                    self.await_reading(id);
                }
                Stream(StreamEvent::Readable { id: stream }) => {
                    link.inbox.mark_readable(now, stream);
                    self.await_reading(id);
                }
                Stream(StreamEvent::Finished { id: stream }) => {
                    link.outbox.acknowledged(stream);
                    link.watch.on_acknowledged(link.doze.clock(now), &link.outbox);
                    self.await_writing(id);
                }
                Stream(StreamEvent::Writable { .. } | StreamEvent::Available { .. }) => {
                    self.await_writing(id);
                }
                Stream(StreamEvent::Stopped { .. }) => self.abort(now, id, "a batch was refused"),
                _ => {}
            }
        }
        if let Some(link) = self.links.get(id)
            && let Some(overdue) = link.watch.check(link.doze.clock(now), &link.quic, &link.outbox)
            // Going round a peer that is only slow would add to the load.
            && !(overdue && (self.shortage.holds(now) || link.inbox.peers_shortage.holds(now)))
        {
            self.events.push_back(Event::Overdue { link: id, overdue });
        }
    }

    fn on_connected(&mut self, now: Instant, id: LinkId) {
        let Some(link) = self.links.get(id) else { return };
        let Phase::Handshake { expected, .. } = link.phase else { return };
        let wanted = |peer: &_| *peer != self.id && expected.is_none_or(|key| key == *peer);
        let Some(peer) = tls::peer(&link.quic).filter(wanted) else {
            return self.abort(now, id, "not the node that was wanted");
        };
        link.phase = Phase::Up;
        let (address, dialed) = (link.quic.remote_address(), link.dialed());
        if dialed {
            self.admission.remember(address);
        } else {
            self.handshakes -= 1;
        }
        tracing::debug!(%address, %peer, dialed, "a link is up");
        self.events.push_back(Event::Up { link: id, peer, address, dialed });
    }

    fn on_lost(&mut self, now: Instant, id: LinkId, reason: &ConnectionError) {
        let Some(link) = self.links.get(id) else { return };
        let address = link.quic.remote_address();
        match reason {
            ConnectionError::ConnectionClosed(close)
                if close.error_code == TransportErrorCode::crypto(NO_APPLICATION_PROTOCOL) =>
            {
                tracing::warn!(%address, "that node has another charter or protocol version");
            }
            _ => tracing::debug!(%address, reason = ?reason.to_string(), "a link was lost"),
        }
        if link.phase == Phase::Up {
            link.phase = Phase::Ending;
            self.await_reading(id);
        } else {
            self.abort(now, id, "lost");
        }
    }

    fn await_reading(&mut self, id: LinkId) {
        let Some(link) = self.links.get(id) else { return };
        let ended = link.phase == Phase::Ending && link.inbox.is_empty();
        if (ended || link.inbox.can_sort()) && !std::mem::replace(&mut link.in_unsorted, true) {
            self.unsorted.push(id);
        }
        for flow in Flow::ALL.into_iter().filter(|&flow| link.inbox.since(flow).is_some()) {
            if !std::mem::replace(&mut link.in_readers[flow as usize], true) {
                match flow {
                    Flow::First => self.first_readers.push((id, flow)),
                    _ => self.readers.push((id, flow), link.rank),
                }
            }
        }
    }
}
