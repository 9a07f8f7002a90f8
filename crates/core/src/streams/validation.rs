//! Screens what the two ends of a channel say to each other.

use super::receiving::Channel;
use super::{PipeId, Streams};
use crate::Peer;
use crate::checkpoints::{OFFSET_MAX, Pos, screen_ending};
use crate::validation::{Sense, require};
use crate::wire::{Batch, Downstream, Upstream};
use offshoot_graph::Shape;

/// At one offset a producer sends at most a boundary, an end, a request to confirm, and the data that starts there.
const BATCHES_AN_OFFSET_MAX: u64 = 4;

/// Where a batch's pieces start, if it has any and that is possible.
fn start_of(batch: &Batch) -> Option<u64> {
    batch.after?.offset.checked_sub(batch.pieces.iter().map(Pos::length_of).sum())
}

impl Streams {
    pub fn screen_upstream(&self, from: Peer, message: &Upstream) -> Sense {
        let (Upstream::Seek { slot, channel, credit, .. } | Upstream::Credit { slot, channel, credit }) = message;
        self.outbox.screen_id(*slot)?;
        let limits = &self.limits;
        let windows = limits.window_bytes_min..=limits.window_bytes_max.max(limits.window_bytes_min);
        require(credit.received.is_possible() && windows.contains(&credit.window), "an impossible credit")?;
        let open = self.slots.get(slot).and_then(|&reader| self.readers[reader].slot.as_ref()?.channel.as_ref());
        match (message, open.filter(|open| (open.consumer.id, open.id) == (from.id, *channel))) {
            (Upstream::Seek { pos, ticket, .. }, open) => {
                let agrees = *pos == credit.received && (ticket.first(), ticket.last()) == (Some(slot), Some(channel));
                require(agrees && open.is_none(), "a seek that contradicts itself")
            }
            (Upstream::Credit { .. }, Some(open)) => {
                let keeps_its_word = credit.limit >= open.credit.limit && credit.stopped >= open.credit.stopped;
                require(keeps_its_word, "a credit that takes one back")
            }
            (Upstream::Credit { .. }, None) => Ok(()),
        }
    }

    pub fn screen_downstream(&self, from: Peer, channel: u64, news: &Downstream) -> Sense {
        let Some(&id) = self.channels.get(&channel) else { return self.outbox.screen_id(channel) };
        let channel = self.pipes[id].inbound.as_ref().and_then(|it| it.channel.as_ref()).expect("it has a channel");
        require(channel.producer.id == from.id, "data on another engine's channel")?;
        match news {
            Downstream::Batch(batch) => self.screen_batch(id, channel, batch),
            &Downstream::Retract(offset) => require(offset <= OFFSET_MAX, "an impossible position"),
        }
    }

    fn screen_batch(&self, id: PipeId, channel: &Channel, batch: &Batch) -> Sense {
        let (shape, head) = (&*self.pipes[id].shape, self.pipes[id].head.offset);
        require(batch.pieces.iter().all(|piece| piece.fits(shape)), "data that isn't of its connection's type")?;
        batch.end.into_iter().try_for_each(|end| screen_ending(shape, end, None))?;
        require(batch.pieces.is_empty() == batch.after.is_none(), "data without a digest")?;
        if let Some(after) = batch.after {
            // Credit bounds the batches that overtook another only if none overlap.
            let floor = channel.early.range(..batch.number).rev().find_map(|(_, before)| before.after);
            let ceiling = channel.early.range(batch.number..).find_map(|(_, later)| start_of(later));
            let room = floor.map_or(head, |floor| floor.offset)..channel.granted.limit;
            let is_inside = start_of(batch).is_some_and(|start| room.contains(&start));
            require(is_inside && ceiling.is_none_or(|ceiling| after.offset <= ceiling), "data out of its place")?;
            let is_one = matches!(shape, Shape::Stream(_)) || (batch.pieces.len() == 1 && start_of(batch) == Some(0));
            require(is_one && after.is_possible(), "data out of its place")?;
        }
        let reach = start_of(batch).unwrap_or(channel.granted.limit.max(head));
        let overtaken_max = (reach - head).saturating_add(1).saturating_mul(BATCHES_AN_OFFSET_MAX);
        let is_due = batch.number.checked_sub(channel.next_batch).is_some_and(|overtaken| overtaken <= overtaken_max);
        require(is_due && !channel.early.contains_key(&batch.number), "a batch out of turn")
    }
}
