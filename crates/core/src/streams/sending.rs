//! The producer's end of a channel: a reader that sends what it reads to another engine.

use super::{Check, Mode, Next, ReaderId, Streams};
use crate::Peer;
use crate::wire::{Batch, Body, Credit, Downstream, Source, Upstream};

#[derive(Debug)]
pub(super) struct Slot {
    pub(super) id: u64,
    /// What its consumer was last told, before a ticket was added.
    pub(super) announced: Source,
    /// The highest that has been seen.
    ticket: Vec<u64>,
    pub(super) channel: Option<Channel>,
}

#[derive(Debug)]
pub(super) struct Channel {
    pub consumer: Peer,
    pub id: u64,
    batches: u64,
    pub credit: Credit,
    /// The offset up to which confirmation has been asked for.
    confirming: u64,
}

impl Streams {
    /// Turns a reader into a slot.
    pub fn open_slot(&mut self, reader: ReaderId) {
        let id = self.outbox.new_id();
        let slot = Slot { id, announced: Source::Unknown, ticket: Vec::new(), channel: None };
        self.slots.insert(id, reader);
        self.readers[reader].slot = Some(Box::new(slot));
        self.set_mode(reader, Mode::Unsought);
    }

    /// Turns a slot back into a reader that hasn't sought, keeping what its consumer hadn't confirmed.
    pub fn close_slot(&mut self, reader: ReaderId) {
        if let Some(slot) = self.readers[reader].slot.take() {
            self.slots.remove(&slot.id);
            self.set_mode(reader, Mode::Unsought);
        }
    }

    pub fn on_upstream(&mut self, from: Peer, message: Upstream) {
        let (Upstream::Seek { slot, .. } | Upstream::Credit { slot, .. }) = message;
        let Some(&id) = self.slots.get(&slot) else { return };
        let slot = self.readers[id].slot.as_mut().expect("it is a slot");
        let credit = match message {
            Upstream::Seek { ticket, channel, pos, credit, .. } if ticket >= slot.ticket => {
                slot.ticket = ticket;
                slot.channel =
                    Some(Channel { consumer: from, id: channel, batches: 0, credit, confirming: pos.offset });
                self.seek(id, pos);
                credit
            }
            Upstream::Credit { channel: number, credit, .. } => {
                let current = |channel: &&mut Channel| (channel.consumer.id, channel.id) == (from.id, number);
                let Some(channel) = slot.channel.as_mut().filter(current) else { return };
                channel.credit = credit;
                credit
            }
            Upstream::Seek { .. } => return,
        };
        let first_window = self.first_window();
        let reader = &mut self.readers[id];
        reader.pin = credit.received.offset.min(reader.pos.offset);
        if credit.stopped {
            reader.mode = Mode::Stopped;
        }
        let pipe = reader.pipe;
        self.pipes[pipe].window = self.pipes[pipe].window.max(credit.window.saturating_add(first_window));
        self.touch(pipe);
    }

    fn channel(&mut self, id: ReaderId) -> Option<&mut Channel> {
        self.readers[id].slot.as_mut()?.channel.as_mut()
    }

    /// Sends all that the credit allows.
    pub(super) fn send_batches(&mut self, id: ReaderId) {
        while let Some(batch) = self.next_batch(id) {
            let channel = self.channel(id).expect("a batch has a channel");
            let news = Downstream::Batch(Batch { number: channel.batches, echo: channel.credit.sent, ..batch });
            channel.batches += 1;
            let (to, channel) = (channel.consumer, channel.id);
            self.outbox.send(to, Body::Downstream { channel, news });
        }
    }

    fn next_batch(&mut self, id: ReaderId) -> Option<Batch> {
        let Channel { credit, batches: sent, .. } = *self.channel(id)?;
        let reader = &self.readers[id];
        let (pipe, from) = (reader.pipe, reader.pos);
        if reader.mode == Mode::Stopped {
            // A consumer that sought the very end is told that it was right.
            let ended =
                self.pipes[pipe].tainted && self.finish_reading(id) && (self.readers[id].pos != from || sent == 0);
            return ended.then(|| Batch { end: Some(self.readers[id].pos), confirm: true, ..Batch::default() });
        }
        if from.ended() {
            return None;
        }
        let window = self.shared_window(pipe).min(credit.window);
        let has_credit = from.offset < credit.limit && from.offset - reader.pin < window;
        let mut batch = Batch::default();
        let mut bytes_max = if has_credit { self.chunk(window) } else { 0 };
        while batch.end.is_none() {
            match self.peek(id, std::mem::take(&mut bytes_max)) {
                Next::Pieces(pieces) => {
                    let after = pieces.last().expect("there are pieces").1;
                    self.advance_pinned(id, after);
                    batch.after = Some(after);
                    batch.pieces = pieces.into_iter().map(|(piece, _)| piece).collect();
                }
                Next::Boundary => batch.boundary = true,
                Next::End => batch.end = Some(self.readers[id].pos),
                Next::Wait => break,
            }
        }
        let pos = self.readers[id].pos;
        // Reading the end moved the pin, but the consumer has yet to confirm.
        self.readers[id].pin = credit.received.offset.min(pos.offset);
        batch.fresh = pos != from && self.take_news(id, from);
        batch.limited = pos.offset >= credit.limit;
        let window = window.min(self.window(pipe));
        let channel = self.channel(id)?;
        batch.confirm = batch.end.is_some() || pos.offset - channel.confirming > window / 4;
        if batch.confirm {
            channel.confirming = pos.offset;
        }
        (pos != from || batch.boundary || batch.confirm).then_some(batch)
    }

    pub(super) fn retract_slot(&mut self, id: ReaderId, offset: u64) {
        if let Some(channel) = self.readers[id].slot.as_mut().and_then(|slot| slot.channel.take()) {
            self.outbox
                .send(channel.consumer, Body::Downstream { channel: channel.id, news: Downstream::Retract(offset) });
        }
    }

    /// Whether the slot's consumer has all that it wants of a pipe whose producer has finished.
    pub fn is_delivered(&self, id: ReaderId) -> bool {
        let reader = &self.readers[id];
        let pipe = &self.pipes[reader.pipe];
        match &reader.slot.as_ref().expect("it is a slot").channel {
            None => matches!(self.offer(id, false), Source::Ended(_)),
            Some(channel) if channel.credit.stopped && !pipe.tainted => true,
            Some(channel) => {
                pipe.head.ended()
                    && channel.credit.received == pipe.head
                    && reader.check == Check::Good
                    && !pipe.presumed
            }
        }
    }
}
