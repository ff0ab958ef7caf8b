//! What holds for every frame, whichever part it is of: its length, and a budget for what is unpaid.

use base::{Refusal, codec};
use ledger::Unpaid;
use membership::Note;

use super::Core;
use crate::machine::{LinkId, Output};
use crate::wire::frame::{Frame, Item, MAX_FRAME, Upstream};

/// The most that a relay adds to an item by numbering it anew, and to each of its deliveries.
const ITEM_GROWTH: usize = 32;
const DELIVERY_GROWTH: usize = 10;
/// About what a root sends its witnesses to start a stream and to end it.
const FAN_OUT: usize = 256;

impl Core {
    /// The only way out for a frame on an open link.
    pub(super) fn dispatch(&mut self, link: LinkId, frame: Frame) {
        let Some(account) = self.links.get(link).map(|it| it.account) else { return };
        let length = codec::encoded_len(&frame);
        if length > MAX_FRAME {
            return self.withhold(link, frame);
        }
        if let Frame::Gossip(_) | Frame::Item { item: Item::Started(_), .. } = frame {
            let paid: usize = frame.live_messages().map(|it| it.bytes().len()).sum();
            self.ledger.on_unpaid(self.now.instant, account, Unpaid::Back, (length - paid) as i64);
        }
        self.counters.refusals.on_sent(&frame);
        self.out.push(Output::Send { link, frame });
    }

    /// The receiver would end the link for this frame. So only the work that it is for is refused.
    fn withhold(&mut self, link: LinkId, frame: Frame) {
        let reason = Refusal::Invalid;
        match frame {
            Frame::Request(it) => {
                self.transfer_on_frame(link, Frame::Refused { id: it.id, slots: u8::MAX, reason })
            }
            Frame::Done { id, slot, .. } => {
                self.dispatch(link, Frame::Refused { id, slots: 1 << slot, reason })
            }
            Frame::Item { stream, item, .. } => {
                let topic = item.topic();
                self.on_stream_frame(link, Frame::Unsubscribe { topic, stream });
                self.dispatch(link, Frame::Ended { topic, stream, reason });
            }
            _ => self.close(link, "a frame for it is too long"),
        }
    }

    /// Whether a neighbour's frame goes on to its part. If not, it has been refused.
    pub(super) fn admits(&mut self, link: LinkId, frame: &Frame) -> bool {
        let (granted, refusal) = match *frame {
            Frame::Subscribe { topic, stream, from, relayed, .. } => {
                let is_passed_on = !matches!(from, Upstream::Witness { .. });
                let granted = self.may_answer(link, relayed)
                    && (!is_passed_on
                        || self.pass_on(link, relayed, FAN_OUT + codec::encoded_len(frame)));
                (granted, Frame::Ended { topic, stream, reason: Refusal::RelayBusy })
            }
            // It only hastens word of a dead source. A fellow's asks for a report.
            Frame::Poll { .. } if !self.links[link].member => {
                return self.pass_on(link, false, codec::encoded_len(frame));
            }
            Frame::Gossip(ref note) => match **note {
                Note::Compare { pull, .. }
                | Note::Want { pull, .. }
                | Note::WantPack { pull, .. } => {
                    (self.may_answer(link, false), Frame::Gossip(Box::new(Note::Busy { pull })))
                }
                _ => return true,
            },
            Frame::Item { item: Item::Batch(_), .. } if longest_form(frame) > MAX_FRAME => {
                self.close(link, "a batch is too long to pass on");
                return false;
            }
            _ => return true,
        };
        if !granted {
            self.counters.refusals.on_sent(&refusal);
            // Its bytes are not counted, or asking in vain would put the end of the wait off.
            self.out.push(Output::Send { link, frame: refusal });
        }
        granted
    }

    fn may_answer(&mut self, link: LinkId, for_others: bool) -> bool {
        let account = self.links[link].account;
        self.ledger.grants_unpaid(self.now.instant, account, Unpaid::Back, for_others)
    }

    fn pass_on(&mut self, link: LinkId, for_others: bool, bytes: usize) -> bool {
        self.ledger.passes_on(self.now.instant, self.links[link].account, for_others, bytes)
    }
}

/// The length that a batch may reach on its way. Passing it on does not change that.
fn longest_form(frame: &Frame) -> usize {
    let Frame::Item { item: Item::Batch(it), .. } = frame else { return 0 };
    let records =
        it.deliveries.iter().map(|it| codec::encoded_len(&it.record) + 1 + DELIVERY_GROWTH);
    ITEM_GROWTH + codec::encoded_len(&(it.topic, &it.reports, &it.retired)) + records.sum::<usize>()
}
