//! Validates what the two ends of a channel say to each other.

use super::receiving::Channel;
use super::{StreamId, Streams};
use crate::Peer;
use crate::checkpoints::{OFFSET_MAX, Pos, Span, validate_ending};
use crate::validation::{Validity, require};
use crate::wire::{Batch, Downstream, Loan, Upstream};
use offshoot_graph::{Shape, Type};

/// At one offset a producer sends at most a barrier, an end, word that it is settled, a request to confirm, and the data that starts there.
const BATCHES_AN_OFFSET_MAX: u64 = 6;

/// More than any message can carry.
const CHUNK_BYTES_MAX: u64 = 1 << 32;

/// Where a batch's pieces start, if it has any and that is possible.
fn start_of(batch: &Batch) -> Option<u64> {
    let mut lengths =
        batch.pieces.iter().map(Pos::length_of).chain(batch.loans.iter().map(|(_, it)| it.extent().length));
    lengths.try_fold(batch.after?.offset, u64::checked_sub)
}

impl Streams {
    /// For an engine that runs nothing.
    pub fn assert_no_leftovers(&self) {
        let counts = [self.streams.len(), self.readers.len(), self.senders.len(), self.channels.len()];
        assert_eq!((counts, self.usage.unread, self.usage.paged), ([0; 4], 0, 0));
    }

    pub fn validate_upstream(&self, from: Peer, message: &Upstream) -> Validity {
        let (Upstream::Seek { sender, channel, credit, .. } | Upstream::Credit { sender, channel, credit }) = message;
        self.outbox.validate_id(*sender)?;
        let limits = &self.limits;
        let windows = limits.window_bytes_min..=limits.window_bytes_max.max(limits.window_bytes_min);
        require(credit.received.is_possible() && windows.contains(&credit.window), "an impossible credit")?;
        let open = self.senders.get(sender).and_then(|&reader| self.readers[reader].sender.as_ref()?.channel.as_ref());
        match (message, open.filter(|open| (open.consumer.id, open.id) == (from.id, *channel))) {
            (Upstream::Seek { pos, token, .. }, open) => {
                let agrees = *pos == credit.received && (token.first(), token.last()) == (Some(sender), Some(channel));
                require(agrees && open.is_none(), "a seek that contradicts itself")
            }
            (Upstream::Credit { .. }, Some(open)) => {
                let keeps_its_word = credit.limit >= open.credit.limit
                    && credit.admitted >= open.credit.admitted
                    && credit.stopped >= open.credit.stopped;
                require(keeps_its_word, "a credit that takes one back")
            }
            (Upstream::Credit { .. }, None) => Ok(()),
        }
    }

    pub fn validate_downstream(&self, from: Peer, channel: u64, news: &Downstream) -> Validity {
        if let Downstream::Batch(Batch { loans, pieces, .. }) = news {
            let are_placed = loans.is_sorted_by_key(|it| it.0) && loans.iter().all(|it| it.0 as usize <= pieces.len());
            let is_possible = |span: Span| (1..=CHUNK_BYTES_MAX).contains(&span.length);
            let is_sound =
                |(_, loan): &(u32, Loan)| is_possible(loan.span) && is_possible(loan.extent()) && self.shelf.fits(loan);
            require(are_placed && loans.iter().all(is_sound), "an impossible loan")?;
        }
        let Some(&id) = self.channels.get(&channel) else { return self.outbox.validate_id(channel) };
        let channel = self.streams[id].inbound.as_ref().and_then(|it| it.channel.as_ref()).expect("it has a channel");
        require(channel.producer.id == from.id, "data on another engine's channel")?;
        match news {
            Downstream::Batch(batch) => self.validate_batch(id, channel, batch),
            Downstream::Ask { .. } => Ok(()),
            &Downstream::Large { end, bytes } => require(bytes <= end && end <= OFFSET_MAX, "an impossible position"),
            Downstream::StartAt(pos) => require(pos.is_possible() && !pos.ended(), "an impossible position"),
            &Downstream::RollBack(offset) => require(offset <= OFFSET_MAX, "an impossible position"),
        }
    }

    fn validate_batch(&self, id: StreamId, channel: &Channel, batch: &Batch) -> Validity {
        let (shape, head) = (&*self.streams[id].shape, self.streams[id].head.offset);
        require(batch.pieces.iter().all(|piece| piece.fits(shape)), "data that isn't of its connection's type")?;
        let has_parcel = batch.loans.iter().any(|(_, loan)| loan.parcel.is_some());
        require(!has_parcel || *shape == Shape::Stream(Type::File), "data that isn't of its connection's type")?;
        batch.end.into_iter().try_for_each(|end| validate_ending(shape, end, None))?;
        require((batch.pieces.is_empty() && batch.loans.is_empty()) == batch.after.is_none(), "data without a digest")?;
        if let Some(after) = batch.after {
            // Credit bounds the batches that overtook another only if none overlap.
            let floor = channel.early.range(..batch.number).rev().find_map(|(_, (before, _))| before.after);
            let ceiling = channel.early.range(batch.number..).find_map(|(_, (later, _))| start_of(later));
            let room = floor.map_or(head, |floor| floor.offset)..channel.granted.limit;
            let is_inside = start_of(batch).is_some_and(|start| room.contains(&start));
            require(is_inside && ceiling.is_none_or(|ceiling| after.offset <= ceiling), "data out of its place")?;
            let is_one = matches!(shape, Shape::Stream(_))
                || (batch.pieces.len() == 1 && batch.loans.is_empty() && start_of(batch) == Some(0));
            require(is_one && after.is_possible(), "data out of its place")?;
        }
        let reach = start_of(batch).unwrap_or(channel.granted.limit.max(head));
        let overtaken_max = (reach - head).saturating_add(1).saturating_mul(BATCHES_AN_OFFSET_MAX);
        let is_due = batch.number.checked_sub(channel.next_batch).is_some_and(|overtaken| overtaken <= overtaken_max);
        require(is_due && !channel.early.contains_key(&batch.number), "a batch out of turn")
    }
}
