//! The layouts in which earlier releases saved a store's memory.

use base::{NodeId, Span, Stamp, codec};
use membership::{Directory, Heirs};
use serde::Deserialize;

use crate::arrivals::Watermark;
use crate::generation::Generation;
use crate::losers::Losers;
use crate::memory::{Disk, Epoch, Memory, Past, Roll, Saved, Stage, forget_oldest_heirs};

/// Only a store that knows of [`Losers`] writes this one. Those of each memory come first, and then [`Saved::awaited`].
const WITH_LOSERS: u8 = 6;
const FORMAT: u8 = 5;
/// The same layout, but a store that came from the third has not noted that it may lack heirs.
const FOURTH_FORMAT: u8 = 4;
/// It ends before [`Saved::watermark`], and each memory ends in a [`Cut`].
const THIRD_FORMAT: u8 = 3;
/// It has no generations.
const SECOND_FORMAT: u8 = 2;
/// It also ends before [`Saved::roll`].
const FIRST_FORMAT: u8 = 1;

/// When a keeper was last cut off, and whether it still was.
type Cut = ((Stamp, Stamp), bool);

#[derive(Deserialize)]
struct Unnumbered {
    epoch: Epoch,
    keepers: Vec<NodeId>,
    history: Vec<(Span, Vec<NodeId>)>,
    stage: Stage,
    disk: Disk,
    _departures: Vec<u64>,
}

impl Unnumbered {
    /// Numbers it as if the store had entered its epoch under `directory`.
    fn number(self, directory: &Directory, age: Generation) -> Memory {
        let Self { epoch, keepers, history, stage, disk, .. } = self;
        let is_current = epoch == Epoch::of(directory.group(epoch.span.first), directory);
        let never = Generation::default();
        let generation = age.previous();
        // A store that was ready under another epoch still knows the span, but stands for no other group.
        let settled = match (stage, is_current) {
            (Stage::Settled, true) => age,
            (Stage::Settled, false) => never.next().min(age),
            _ => never,
        };
        let past = |(span, keepers)| Past {
            span,
            keepers,
            generation,
            settled: never,
            left_behind: vec![],
        };
        Memory {
            epoch,
            keepers,
            history: history.into_iter().map(past).collect(),
            stage,
            disk,
            entered: age,
            generation: age,
            settled,
            unheard: Vec::new(),
            brings: false,
            ahead: Vec::new(),
            forebears: <_>::default(),
            whole: <_>::default(),
            resuming: false,
            losers: <_>::default(),
        }
    }
}

impl Memory {
    /// Notes which keepers of each group are `gone`.
    fn leave_behind(mut self, gone: impl Fn(&NodeId) -> bool) -> Self {
        if self.stage >= Stage::Pledged && self.keepers.iter().any(&gone) {
            self.history.push(self.as_past());
        }
        for past in &mut self.history {
            past.left_behind = past.keepers.iter().copied().filter(&gone).collect();
        }
        self
    }
}

impl Saved {
    pub fn encode(&self) -> Vec<u8> {
        let body = (self, &self.roll.absent.here);
        let losers: Vec<_> = self.memories.iter().map(|it| &it.losers).collect();
        match losers.iter().all(|it| it.is_empty()) {
            true => codec::encode(&(FORMAT, body)),
            false => codec::encode(&(WITH_LOSERS, losers, self.awaited, body)),
        }
    }

    /// `directory` is the one that was saved beside it. `None` for bytes of an unknown format: the
    /// store then starts as if its disk were empty.
    pub fn decode(bytes: &[u8], directory: &Directory) -> Option<Self> {
        let (&format, body) = bytes.split_first()?;
        let roll = match format {
            WITH_LOSERS => return Self::decode_with_losers(body),
            FORMAT => return Self::decode_fourth(body),
            FOURTH_FORMAT => return Self::decode_fourth(body).map(Self::doubt_heirs),
            THIRD_FORMAT => return Self::decode_third(body).map(Self::doubt_heirs),
            SECOND_FORMAT => Vec::new(),
            FIRST_FORMAT => codec::encode(&Roll::default()),
            _ => return None,
        };
        let (memories, rest) = codec::decode_prefix::<Vec<Unnumbered>>(body).ok()?;
        let (seen, can_vouch, mended, anchor, roll) =
            codec::decode(&[rest, &roll].concat()).ok()?;
        // The first release kept revoked stores in their groups, and nobody can make them upgrade.
        // Under both, a store could not hand over once a successor had its serial.
        let gone = |id: &NodeId| {
            directory.ever_listed(id).is_none()
                || (format == FIRST_FORMAT && directory.is_revoked_store(id))
        };
        let generation = Generation::age_of(directory);
        let memories = memories.into_iter().map(|it| it.number(directory, generation));
        let memories = memories.map(|it| it.leave_behind(gone)).collect();
        // Neither noted whom a store had handed over to.
        let heirs = vec![Heirs::forgotten(generation.previous().into())];
        let rest = Self { generation, heirs, ..Self::upgraded() };
        Some(Self { memories, seen, can_vouch, mended, anchor, roll, ..rest })
    }

    /// Release 0.2.0 dropped heirs without a note, and had none from before its own upgrade.
    fn doubt_heirs(mut self) -> Self {
        self.heirs.insert(0, Heirs::forgotten(self.generation.into()));
        forget_oldest_heirs(&mut self.heirs);
        self
    }

    fn decode_with_losers(body: &[u8]) -> Option<Self> {
        let ((losers, awaited), rest) = codec::decode_prefix::<(Vec<Losers>, _)>(body).ok()?;
        let mut saved = Self { awaited, ..Self::decode_fourth(rest)? };
        saved.memories.iter_mut().zip(losers).for_each(|(memory, losers)| memory.losers = losers);
        Some(saved)
    }

    fn decode_fourth(body: &[u8]) -> Option<Self> {
        let (mut saved, here): (Self, _) = codec::decode(body).ok()?;
        saved.roll.absent.here = here;
        Some(saved)
    }

    fn decode_third(body: &[u8]) -> Option<Self> {
        let (memories, rest) = codec::decode_prefix::<Vec<(Memory, Cut)>>(body).ok()?;
        let memories = memories.into_iter().map(|it| it.0).collect();
        let (seen, can_vouch, mended, anchor, roll, generation, seals, heirs, here) =
            codec::decode(rest).ok()?;
        let rest = Self { generation, seals, heirs, ..Self::upgraded() };
        let mut saved = Self { memories, seen, can_vouch, mended, anchor, roll, ..rest };
        saved.roll.absent.here = here;
        Some(saved)
    }

    /// What stands for all that an earlier release did not save.
    fn upgraded() -> Self {
        Self { watermark: Watermark::ALL, ..Self::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A store of three has saved it, after a partition.
    #[test]
    fn the_third_format_is_read_whole_and_all_its_copies_are_settled() {
        let bytes = include_bytes!("../tests/saved-by-0.2.0.bin");
        let saved = Saved::decode(bytes, &Directory::default()).unwrap();
        let saved = Saved::decode(&saved.encode(), &Directory::default()).unwrap();
        assert_eq!(Vec::from_iter(saved.memories.iter().map(|it| it.stage)), [Stage::Settled; 3]);
        assert_eq!([saved.seen.len(), saved.roll.others.len()], [2; 2]);
        assert!(saved.can_vouch && saved.anchor.is_some());
        assert_eq!(codec::encode(&saved.watermark), codec::encode(&Watermark::ALL));
    }

    #[test]
    fn earlier_formats_are_read_whole() {
        let (epoch, keepers) = ((Span::ALL, [7u8, 0, 0, 0], 9u64), vec![NodeId([1; 32])]);
        let (none, history) = (Vec::<u8>::new(), vec![(Span::ALL, vec![NodeId([2; 32])])]);
        let memory = (epoch, &keepers, &history, Stage::Pledged, Disk::Sound, vec![8u64]);
        let body = (vec![memory], &none, true, (3u64, Stamp(4)), Some((Stamp(5), Stamp(6))));
        let roll = Roll { sure_round: 2, ..Roll::default() };
        let (first, second) = (codec::encode(&(1u8, &body)), codec::encode(&(2u8, &body, roll)));
        for (bytes, round) in [(first, 0), (second, 2)] {
            let saved = Saved::decode(&bytes, &Directory::default()).unwrap();
            let saved = Saved::decode(&saved.encode(), &Directory::default()).unwrap();
            let [memory] = &saved.memories[..] else { panic!("one memory was saved") };
            assert_eq!(codec::encode(&memory.epoch), codec::encode(&epoch));
            assert_eq!((&memory.keepers, &memory.history[0].keepers), (&keepers, &history[0].1));
            assert_eq!(codec::encode(&saved.mended), codec::encode(&body.3));
            assert!(saved.can_vouch && saved.anchor.is_some() && saved.roll.sure_round == round);
            assert_eq!(codec::encode(&saved.watermark), codec::encode(&Watermark::ALL));
        }
    }
}
