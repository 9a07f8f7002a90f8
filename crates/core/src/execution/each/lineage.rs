//! The joined items that an `each` can go back to, so that a lost one is made again by itself.
//!
//! **An item's record stays for as long as a reader may ask for output of it that is on another engine, or is lost.** So do
//! those after it, since they are joined again with it, from their [transcripts](super::transcript). Only an acknowledgement ends
//! that sooner. When memory is short, the oldest items' chunks are [brought home](super::homing). The records outlast the node's end.
//!
//! A record is *live* while its item has a frame, which is until its output has been fetched and its work
//! [settled](super::settling). It then *rests*, with just enough to start the item again.

use super::Item;
use super::transcript::Transcript;
use crate::Time;
use crate::budget::Charge;
use crate::checkpoints::Pos;
use crate::streams::{StreamId, Streams, Whereabouts};
use crate::wire::ChunkName;
use offshoot_fleet::Counted;
use offshoot_graph::{Provenance, Value};
use std::collections::{BTreeSet, VecDeque};

/// What a resting item is started again with.
pub(super) struct Seed {
    pub value: Value,
    /// As in its frame's parent.
    pub key: Option<u64>,
    pub read: Pos,
    /// For its whole record.
    pub charge: Charge,
}

pub(super) struct Record {
    pub item: Item,
    /// Where its outputs begin in the node's.
    pub starts: Vec<Pos>,
    /// Of the items before it.
    pub before: Provenance,
}

/// Why a resting item's record is kept.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    None,
    /// A chunk is lost that a reader would need only if it went back.
    Read,
    /// One is lost that a reader has yet to come to. The item begins at `offset` of that output.
    Unread {
        port: usize,
        offset: u64,
    },
    /// One is on another engine.
    Elsewhere,
}

#[derive(Default)]
pub(super) struct Lineage {
    /// Of the items just before the head.
    records: Counted<VecDeque<Record>, 2>,
    /// So many of the oldest rest.
    resting: usize,
    /// What each of the oldest takes whose chunks have been sent for, and the sum.
    homing: VecDeque<u64>,
    homing_bytes: u64,
    /// Whether the join waits for those, and when it looks again.
    pub holds_up_join: bool,
    pub review_at: Time,
    /// Items from the head on that count as done, and wait for a place to run again.
    lost: BTreeSet<u64>,
    /// Those that run again.
    remade: BTreeSet<u64>,
}

impl Item {
    /// Whether any of its chunks, joined or not, is no safer than this.
    pub(super) fn has_output(&self, at_least: Whereabouts, streams: &Streams) -> bool {
        self.has_unjoined_output_at_risk(streams)
            || self.transcripts.iter().flat_map(|it| it.whereabouts(streams)).any(|it| it >= at_least)
    }

    pub(super) fn has_unjoined_output_at_risk(&self, streams: &Streams) -> bool {
        self.joins.iter().any(|join| streams.is_at_risk(streams.stream_of(join.reader)))
    }

    pub(super) fn gave_any_of(&self, names: &[ChunkName]) -> bool {
        self.transcripts.iter().any(|it| it.has_any_of(names))
    }
}

impl Lineage {
    pub fn len(&self) -> u64 {
        self.records.len() as u64
    }

    pub fn live(&self) -> impl DoubleEndedIterator<Item = &Item> {
        self.records.range(self.resting..).map(|record| &record.item)
    }

    pub fn live_count(&self) -> u64 {
        (self.records.len() - self.resting) as u64
    }

    /// From the last that begins before this rank of the stream of items.
    pub fn items_from(&self, rank: u64) -> impl Iterator<Item = &Item> + Clone {
        let before = self.records.partition_point(|record| record.item.start.rank() < rank);
        self.records.range(before.saturating_sub(1)..).map(|record| &record.item)
    }

    /// The oldest first.
    pub fn items_mut(&mut self) -> impl Iterator<Item = &mut Item> {
        self.records.iter_mut().map(|record| &mut record.item)
    }

    pub fn get_mut(&mut self, at: u64) -> Option<&mut Item> {
        self.records.get_mut(at as usize).map(|record| &mut record.item)
    }

    pub fn push(&mut self, mut record: Record) {
        record.item.transcripts.iter_mut().for_each(Transcript::close);
        self.records.push_back(record);
    }

    pub fn pop_newest(&mut self) -> Option<Record> {
        let newest = self.records.pop_back();
        self.resting = self.resting.min(self.records.len());
        if self.homing.len() > self.records.len() {
            self.homing_bytes -= self.homing.pop_back().expect("it is longer");
        }
        newest
    }

    /// Takes the oldest item, which is live, if it would be of no use at rest. That is the way of most items.
    pub fn pop_traceless(&mut self) -> Option<Item> {
        let has_chunks = self.records.front()?.item.transcripts.iter().any(Transcript::has_chunks);
        (self.resting == 0 && !has_chunks).then(|| self.take_oldest())
    }

    /// The oldest live item rests from now on. The caller takes its frame, and gives it a seed.
    pub fn rest_oldest(&mut self) -> &mut Item {
        self.resting += 1;
        self.newest_resting()
    }

    pub fn newest_resting(&mut self) -> &mut Item {
        &mut self.records[self.resting - 1].item
    }

    /// If the oldest item rests. The `outs` end at `head_outs`.
    pub fn need_of_oldest(&self, streams: &Streams, outs: &[StreamId], head_outs: &[Pos]) -> Option<Need> {
        let oldest = self.records.front().filter(|_| self.resting > 0)?;
        let ends = self.records.get(1).map_or(head_outs, |next| &next.starts);
        let need = |(port, transcript): (usize, &Transcript)| {
            let (out, offset, end) = (outs[port], oldest.starts[port].offset, ends[port].offset);
            match transcript.whereabouts(streams).find(|&it| it != Whereabouts::Here) {
                None => Need::None,
                Some(_) if transcript.whereabouts(streams).any(|it| it > Whereabouts::Gone) => Need::Elsewhere,
                Some(_) if streams.is_unread_from(out, offset) => Need::Unread { port, offset },
                Some(_) if streams.may_be_asked_before(out, end) => Need::Read,
                Some(_) => Need::None,
            }
        };
        Some(oldest.item.transcripts.iter().enumerate().map(need).max().unwrap_or(Need::None))
    }

    /// It must rest.
    pub fn pop_oldest(&mut self) -> Item {
        self.resting -= 1;
        self.take_oldest()
    }

    fn take_oldest(&mut self) -> Item {
        if let Some(bytes) = self.homing.pop_front() {
            self.homing_bytes -= bytes;
        }
        self.records.pop_front().expect("there is one").item
    }

    /// Fetches the chunks of the oldest items, until their records come to `bytes`.
    pub fn bring_home(&mut self, bytes: u64, streams: &mut Streams) {
        while let Some(Record { item, .. }) = self.records.get(self.homing.len()).filter(|_| self.homing_bytes < bytes)
        {
            item.transcripts.iter().for_each(|it| it.bring_home(streams));
            let own = item.seed.as_ref().map_or(0, |it| it.charge.bytes());
            let own = own + item.transcripts.iter().map(Transcript::bytes).sum::<u64>();
            self.homing.push_back(own);
            self.homing_bytes += own;
        }
    }

    /// Says whether the oldest item has chunks on other engines, and fetches them. Some may have come, and been evicted.
    pub fn awaits_oldest(&self, streams: &mut Streams) -> bool {
        let transcripts = || self.records.front().into_iter().flat_map(|it| &it.item.transcripts);
        transcripts().for_each(|it| it.bring_home(streams));
        transcripts().flat_map(|it| it.whereabouts(streams)).any(|it| it > Whereabouts::Gone)
    }

    /// How many begin at or before this offset of an output.
    pub fn count_up_to(&self, port: usize, offset: u64) -> u64 {
        self.records.partition_point(|record| record.starts[port].offset <= offset) as u64
    }

    pub fn has_start_at(&self, port: usize, offset: u64) -> bool {
        self.records.binary_search_by_key(&offset, |record| record.starts[port].offset).is_ok()
    }

    /// How many come before the first that gave one of these chunks, if one did. The `skipped` oldest don't count as that.
    pub fn count_before_maker(&self, names: &[ChunkName], skipped: u64) -> Option<u64> {
        (0..).zip(self.records.iter()).find(|(at, it)| *at >= skipped && it.item.gave_any_of(names)).map(|(at, _)| at)
    }

    pub fn into_items(self) -> impl DoubleEndedIterator<Item = Item> {
        self.records.0.into_iter().map(|record| record.item)
    }

    pub fn set_lost(&mut self, numbers: BTreeSet<u64>) {
        self.lost = numbers;
    }

    pub fn has_lost_before(&self, number: u64) -> bool {
        self.lost.first().is_some_and(|&lost| lost < number)
    }

    pub fn lost_count(&self) -> u64 {
        self.lost.len() as u64
    }

    pub fn pop_lost(&mut self) -> Option<u64> {
        self.lost.pop_first()
    }

    pub fn note_remade(&mut self, number: u64) {
        self.lost.remove(&number);
        self.remade.insert(number);
    }

    /// The caller notes those again that it has yet to look after.
    pub fn take_remade(&mut self) -> BTreeSet<u64> {
        std::mem::take(&mut self.remade)
    }
}
