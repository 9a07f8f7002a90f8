//! The producer's end of a channel: a reader that sends what it reads to another engine.

use super::{Check, Mode, Next, Part, Reader, ReaderId, Reading, StreamId, Streams};
use crate::Peer;
use crate::checkpoints::Pos;
use crate::wire::{Accepts, Batch, Body, Credit, Downstream, Need, Source, Upstream};
use std::collections::VecDeque;

/// Credit counts only bytes, and a batch of one byte takes hundreds until it has arrived. Beyond this many, what comes
/// is gathered into larger ones.
const UNCONFIRMED_BATCHES_MAX: usize = 256;
/// Confirmation is asked for several times on the way to that.
const BATCHES_A_CONFIRMATION: usize = UNCONFIRMED_BATCHES_MAX / 4;

#[derive(Debug)]
pub(super) struct Sender {
    pub(super) id: u64,
    /// What its consumer was last told, before a token was added.
    pub(super) announced: Source,
    /// The highest that has been seen.
    token: Vec<u64>,
    pub(super) channel: Option<Channel>,
    /// Whether it has a question for its consumer, which takes a channel.
    pub(super) asks: bool,
}

#[derive(Debug)]
pub(super) struct Channel {
    pub consumer: Peer,
    pub id: u64,
    batches: u64,
    pub credit: Credit,
    /// The offset up to which confirmation has been asked for.
    confirming: u64,
    /// Whether a question waits for the arrival of all that has been sent.
    awaits_arrival: bool,
    /// Where each batch of data ends that the consumer has yet to confirm.
    unconfirmed: VecDeque<u64>,
    /// Where the last large value ends that was announced.
    announced: u64,
    /// The rank up to which the consumer has been told that its data is settled.
    settled: u64,
    /// Whether it starts where no reader has asked to.
    is_guess: bool,
}

impl Reader {
    /// Whether it is a sender that is still where its consumer guessed.
    pub(super) fn is_guessing(&self) -> bool {
        let channel = self.sender.as_ref().and_then(|sender| sender.channel.as_ref());
        channel.is_some_and(|channel| channel.is_guess && channel.batches == 0)
    }
}

impl Streams {
    /// Turns a reader into a sender.
    pub fn open_sender(&mut self, reader: ReaderId) {
        let id = self.outbox.new_id();
        let sender = Sender { id, announced: Source::Unknown, token: Vec::new(), channel: None, asks: false };
        self.senders.insert(id, reader);
        let stream = &mut self.streams[self.readers[reader].stream];
        stream.shared = stream.shared || stream.readers.iter().any(|&other| self.readers[other].sender.is_some());
        self.readers[reader].sender = Some(Box::new(sender));
        self.set_mode(reader, Mode::Unsought);
    }

    /// Turns a sender back into a reader that hasn't sought, keeping what its consumer hadn't confirmed.
    pub fn close_sender(&mut self, reader: ReaderId) {
        if let Some(sender) = self.readers[reader].sender.take() {
            self.senders.remove(&sender.id);
            self.set_mode(reader, Mode::Unsought);
        }
    }

    pub fn on_upstream(&mut self, from: Peer, message: Upstream) {
        let (Upstream::Seek { sender, .. } | Upstream::Credit { sender, .. }) = message;
        let Some(&id) = self.senders.get(&sender) else { return };
        let floor = self.floor_for_guesses(self.readers[id].stream);
        let sender = self.readers[id].sender.as_mut().expect("it is a sender");
        let is_bypassed = match sender.announced {
            Source::At { engine, .. } => engine != self.outbox.me,
            Source::Ended { .. } => true,
            Source::Unknown => false,
        };
        let credit = match message {
            // It has crossed the word to go elsewhere. Serving it would take the stream from there again.
            Upstream::Seek { .. } if is_bypassed => return,
            Upstream::Seek { channel, pos, is_guess: true, .. } if pos.offset < floor.offset => {
                return self.outbox.send(from, Body::Downstream { channel, news: Downstream::StartAt(floor) });
            }
            Upstream::Seek { token, channel, pos, credit, is_guess, has_perished, .. } if token >= sender.token => {
                sender.token = token;
                sender.channel = Some(Channel {
                    consumer: from,
                    id: channel,
                    batches: 0,
                    credit,
                    confirming: pos.offset,
                    awaits_arrival: false,
                    unconfirmed: VecDeque::new(),
                    announced: 0,
                    settled: 0,
                    is_guess,
                });
                if has_perished {
                    self.drop_perished(self.readers[id].stream);
                }
                self.seek(id, pos);
                credit
            }
            Upstream::Credit { channel: number, credit, .. } => {
                let current = |channel: &&mut Channel| (channel.consumer.id, channel.id) == (from.id, number);
                let Some(channel) = sender.channel.as_mut().filter(current) else { return };
                channel.credit = credit;
                channel.unconfirmed.drain(..channel.unconfirmed.partition_point(|&end| end <= credit.received.offset));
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
        let stream = reader.stream;
        self.streams[stream].is_firm_awaited |= credit.awaits_firm;
        self.streams[stream].window = self.streams[stream].window.max(credit.window.saturating_add(first_window));
        self.touch(stream);
    }

    /// Where a consumer starts that has no reader yet. Only the root knows how far back an endless source can still go,
    /// so nothing is made again from one unless a reader asks.
    fn floor_for_guesses(&self, id: StreamId) -> Pos {
        let stream = &self.streams[id];
        if stream.nondeterministic || !stream.is_endless {
            return stream.floor;
        }
        stream.buffer.first().unwrap_or(stream.head).bare()
    }

    /// The producer of an inbound stream has answered a guess. Those who guessed the same of this engine are told too.
    pub(super) fn pass_on_start(&mut self, id: StreamId, start: Pos) {
        for id in self.readers_of(id) {
            let reader = &mut self.readers[id];
            if reader.is_guessing()
                && reader.pos.offset < start.offset
                && let Some(channel) = reader.sender.as_mut().and_then(|sender| sender.channel.take())
            {
                let news = Downstream::StartAt(start);
                self.outbox.send(channel.consumer, Body::Downstream { channel: channel.id, news });
                self.set_mode(id, Mode::Unsought);
            }
        }
    }

    fn channel(&mut self, id: ReaderId) -> Option<&mut Channel> {
        self.readers[id].sender.as_mut()?.channel.as_mut()
    }

    /// Sends all that the credit allows.
    pub(super) fn send_batches(&mut self, id: ReaderId, stream_window: u64) {
        while let Some(told) = self.channel(id).map(|channel| channel.settled) {
            let (batch, settled) = (self.next_batch(id, stream_window), self.settled_part(id));
            let Some(batch) = batch.or_else(|| (settled > told).then(Batch::default)) else { return };
            let has_gap = self.readers[id].mode == Mode::Stopped || self.channel(id).is_some_and(|it| it.batches == 0);
            let reader = &self.readers[id];
            let marks = has_gap.then(|| self.streams[reader.stream].marks.up_to(reader.pos));
            let marks = marks.filter(|marks| !marks.is_uniform());
            let channel = self.channel(id).expect("a batch has a channel");
            channel.settled = settled;
            let (number, echo) = (channel.batches, channel.credit.sent);
            let news = Downstream::Batch(Batch { number, echo, settled, marks, ..batch });
            channel.batches += 1;
            let (to, channel) = (channel.consumer, channel.id);
            self.outbox.send(to, Body::Downstream { channel, news });
        }
    }

    /// The rank up to which what a sender has sent is settled, if that is news to anyone.
    fn settled_part(&self, id: ReaderId) -> u64 {
        let reader = &self.readers[id];
        let stream = &self.streams[reader.stream];
        let counts = stream.nondeterministic && reader.check == Check::Good;
        if counts { stream.settled_rank().min(reader.pos.rank()) } else { 0 }
    }

    fn next_batch(&mut self, id: ReaderId, stream_window: u64) -> Option<Batch> {
        let Channel { consumer, credit, batches: sent, ref unconfirmed, announced, .. } = *self.channel(id)?;
        let is_crowded = unconfirmed.len() >= UNCONFIRMED_BATCHES_MAX;
        let reader = &self.readers[id];
        let (stream, from) = (reader.stream, reader.pos);
        if reader.mode == Mode::Stopped {
            // A consumer that has stopped where it sought is told that it was right.
            let ended = self.streams[stream].nondeterministic
                && self.finish_reading(id)
                && (self.readers[id].pos != from || sent == 0);
            let agrees = self.streams[stream].nondeterministic && sent == 0 && from.offset > 0 && !from.ended();
            let last = ended.then(|| Batch { end: Some(self.readers[id].pos), confirm: true, ..Batch::default() });
            return last.or_else(|| (agrees && self.has_stopped(id)).then(Batch::default));
        }
        if from.ended() {
            return None;
        }
        let window = self.shared_window(stream).min(credit.window);
        let has_credit = from.offset < credit.limit && from.offset - reader.pin < window && !is_crowded;
        let reading = match credit.accepts {
            Accepts::OnlyBytes => Reading::Bytes,
            Accepts::Either if !self.streams[stream].shared => Reading::References,
            Accepts::Either | Accepts::References => Reading::Lending,
        };
        let has_credit = has_credit && announced <= credit.admitted;
        let has_credit = has_credit && !(reading == Reading::Lending && self.waits_to_lend(stream));
        let mut batch = Batch::default();
        let mut bytes_max = if has_credit { self.chunk(window) } else { 0 };
        while batch.end.is_none() {
            match self.look(id, std::mem::take(&mut bytes_max), reading) {
                Next::Pieces(pieces) if self.announce_if_large(id, &pieces[0]) => break,
                Next::Pieces(pieces) => {
                    let after = pieces.last().expect("there are pieces").1;
                    self.advance_pinned(id, after);
                    batch.after = Some(after);
                    for (part, _) in pieces {
                        match part {
                            Part::Here(piece) => batch.pieces.push(piece),
                            Part::Far(it) => {
                                batch.loans.push((batch.pieces.len() as u32, self.shelf.lend(&it, consumer)))
                            }
                        }
                    }
                }
                Next::Barrier => (batch.barrier, batch.is_firm) = (true, self.is_firm(id)),
                Next::End => batch.end = Some(self.readers[id].pos),
                Next::Wait => break,
            }
        }
        let pos = self.readers[id].pos;
        // Reading the end moved the pin, but the consumer has yet to confirm.
        self.readers[id].pin = credit.received.offset.min(pos.offset);
        batch.fresh = pos != from && self.take_news(id, from);
        batch.is_download = self.is_download(stream);
        batch.limited = pos.offset >= credit.limit;
        // The next stretch may take the spool only once all before it is confirmed.
        let unconfirmed_max = match pos.offset >= self.streams[stream].withheld_from() {
            true => 0,
            false => (window.min(stream_window) / 4).min(self.limits.chunk_bytes_max - 1),
        };
        let channel = self.channel(id)?;
        batch.confirm = batch.end.is_some() || pos.offset - channel.confirming > unconfirmed_max;
        batch.confirm |= std::mem::take(&mut channel.awaits_arrival);
        if batch.after.is_some() {
            channel.unconfirmed.push_back(pos.offset);
            batch.confirm |= channel.unconfirmed.len().is_multiple_of(BATCHES_A_CONFIRMATION);
        }
        if batch.confirm {
            channel.confirming = pos.offset;
        }
        (pos != from || batch.barrier || batch.confirm).then_some(batch)
    }

    /// Says whether the piece, which has this position after it, must wait to be admitted.
    fn announce_if_large(&mut self, id: ReaderId, (part, Pos { offset: end, .. }): &(Part, Pos)) -> bool {
        let Channel { consumer, id: channel, credit, .. } = *self.channel(id).expect("it is sending");
        let bytes = if let Part::Here(piece) = part { piece.size() as u64 } else { 0 };
        let must_wait = bytes > self.unannounced_bytes_max(credit.window) && *end > credit.admitted;
        if must_wait {
            self.channel(id).expect("it is sending").announced = *end;
            self.outbox.send(consumer, Body::Downstream { channel, news: Downstream::Large { end: *end, bytes } });
        }
        must_wait
    }

    /// What a sender's consumer has said that it needs. If that is nothing yet, it is asked.
    pub fn ask(&mut self, id: ReaderId, insists: bool) -> Need {
        let head = self.streams[self.readers[id].stream].head;
        let Some(&mut Channel { consumer, id: channel, credit, announced, .. }) = self.channel(id) else {
            if !std::mem::replace(&mut self.readers[id].sender.as_mut().expect("it is a sender").asks, true) {
                self.touch(self.readers[id].stream);
            }
            return Need::Unsure;
        };
        if credit.need == Need::All || (credit.need == Need::Next && credit.received == head) {
            return credit.need;
        }
        // Its answer would be about the value that it has yet to admit.
        if announced > credit.admitted && !credit.stopped {
            return Need::Unsure;
        }
        // It waits for data that has yet to be sent, and each answer would only bring the next question.
        let sent = self.readers[id].pos;
        if credit.need == Need::Next && credit.received == sent && sent.offset < head.offset {
            return Need::Unsure;
        }
        // So would each while data is on its way. It is asked again when it has confirmed that.
        let is_reading = self.readers[id].mode == Mode::Active && !credit.stopped;
        if credit.need == Need::Next && credit.received.offset < sent.offset && is_reading {
            let channel = self.channel(id).expect("it is sending");
            if channel.confirming <= credit.received.offset && !std::mem::replace(&mut channel.awaits_arrival, true) {
                self.touch(self.readers[id].stream);
            }
            return Need::Unsure;
        }
        // A consumer that is ahead has said all that it can too.
        if insists || credit.need != Need::Next || credit.received.offset <= head.offset {
            self.outbox.send(consumer, Body::Downstream { channel, news: Downstream::Ask { insists } });
        }
        Need::Unsure
    }

    /// Whether a sender has a question for a consumer that has yet to come.
    pub fn is_asking(&self, id: ReaderId) -> bool {
        self.readers[id].sender.as_ref().is_some_and(|sender| sender.asks)
    }

    pub fn is_sender(&self, id: ReaderId) -> bool {
        self.readers[id].sender.is_some()
    }

    pub(super) fn roll_back_sender(&mut self, id: ReaderId, offset: u64) {
        let stream = &mut self.streams[self.readers[id].stream];
        if stream.floor.is_past(offset) {
            stream.floor = Pos::START;
        }
        if let Some(channel) = self.readers[id].sender.as_mut().and_then(|sender| sender.channel.take()) {
            self.outbox
                .send(channel.consumer, Body::Downstream { channel: channel.id, news: Downstream::RollBack(offset) });
        }
    }

    /// Whether the sender's consumer has all that it wants of a stream whose producer has finished.
    pub fn is_delivered(&self, id: ReaderId) -> bool {
        let reader = &self.readers[id];
        let stream = &self.streams[reader.stream];
        match &reader.sender.as_ref().expect("it is a sender").channel {
            None => matches!(self.offer(id, false), Source::Ended { .. }),
            Some(channel) if channel.credit.stopped && !stream.nondeterministic => true,
            Some(channel) => {
                stream.last().ended()
                    && channel.credit.received == stream.last()
                    && reader.check == Check::Good
                    && !stream.presumed
            }
        }
    }
}
