//! The consumer's end of a channel: a stream whose data comes from another engine.

use super::large::LargeValue;
use super::shelf::Reference;
use super::{Check, Event, Mode, Part, Reader, StreamId, Streams};
use crate::checkpoints::{End, Pos, validate_files};
use crate::validation::{Validity, require};
use crate::wire::{Batch, Body, Credit, Downstream, Need, Source, Upstream};
use crate::{Peer, Time};
use bytes::Bytes;
use offshoot_graph::Piece;
use std::collections::BTreeMap;

#[derive(Debug, Default)]
pub(super) struct Inbound {
    pub(super) source: Source,
    pub(super) channel: Option<Channel>,
}

#[derive(Debug)]
pub(super) struct Channel {
    pub producer: Peer,
    sender: u64,
    /// New for each seek, so that nothing sent for an earlier one is taken.
    id: u64,
    pub next_batch: u64,
    /// Batches that overtook an earlier one. Credit bounds them.
    pub early: BTreeMap<u64, (Batch, Vec<Reference>)>,
    pub granted: Credit,
    owes_confirmation: bool,
    /// Whether the batches so far end inside a file, if that is known.
    in_file: Option<bool>,
    /// The least time from a credit to a batch that echoed it.
    round_trip: Time,
    /// When its rate was last judged, and at which offset.
    lap: (Time, u64),
}

impl Streams {
    fn inbound_channel(&mut self, id: StreamId) -> Option<&mut Channel> {
        self.streams[id].inbound.as_mut()?.channel.as_mut()
    }

    /// To an inbound stream's producer, if that has been measured.
    pub fn round_trip(&self, id: StreamId) -> Option<Time> {
        Some(self.streams[id].inbound.as_ref()?.channel.as_ref()?.round_trip).filter(|&time| time < Time::MAX)
    }

    pub(super) fn close_channel(&mut self, id: StreamId) {
        if let Some(channel) = self.streams[id].inbound.as_mut().and_then(|inbound| inbound.channel.take()) {
            self.channels.remove(&channel.id);
        }
        self.touch(id);
    }

    /// Seeks, if the stream's source is known and some reader has said where it starts.
    pub(super) fn pull(&mut self, id: StreamId) {
        let stopped = self.wants_only_the_end(id);
        if self.inbound_channel(id).is_some_and(|channel| channel.granted.stopped && !stopped) {
            self.close_channel(id);
        }
        let stream = &self.streams[id];
        let Some(Inbound { source: Source::At { engine, sender, token }, channel: None }) = stream.inbound.as_deref()
        else {
            return;
        };
        let is_for_absent_reader = (stream.taken_in || stream.is_wanted_whole) && self.has_unsought(id);
        if !stream.is_block()
            && !stream.head.ended()
            && !is_for_absent_reader
            && self.counted_readers(id).all(|reader| reader.mode == Mode::Unsought)
        {
            return;
        }
        let is_trimmed = stream.is_endless && !stream.nondeterministic;
        let mut is_guess = is_for_absent_reader
            && stream.missed_at.is_none()
            && !self.will_be_needed_whole(id)
            && !(is_trimmed && stream.buffer.base().is_some());
        let (producer, sender, mut token) = (*engine, *sender, token.clone());
        // With no data to keep, start wherever the hindmost reader is. The producer checks its digest.
        let needs_check = |reader: &Reader| {
            reader.mode == Mode::Stopped
                && if stream.nondeterministic { reader.check != Check::Good } else { stream.owes_items_to(reader) }
        };
        let start = if is_for_absent_reader {
            stream.missed_at.filter(|_| (stream.nondeterministic || is_trimmed) && stream.head == Pos::START)
        } else {
            let claims = self.counted_readers(id).filter(|reader| reader.mode == Mode::Active || needs_check(reader));
            let hindmost = claims.min_by_key(|reader| (reader.pos.rank(), reader.is_guessing()));
            // Only the producer's engine knows what is acknowledged or dropped, so a guess is passed on as one. It is a
            // guess too if the readers that have sought want no data.
            is_guess = hindmost.map_or(is_trimmed && !stopped, Reader::is_guessing)
                && stream.buffer.base().is_none()
                && !self.will_be_needed_whole(id);
            hindmost.map(|reader| reader.pos)
        };
        // A reader of a settled stream may be committed as soon as it agrees, so it must agree with more than its own word.
        let is_checked = |pos| self.counted_readers(id).any(|it| it.pos == pos && it.check == Check::Good);
        let is_hearsay = |pos| stream.fixed.is_some_and(|end| pos != end && !is_checked(pos));
        let needs_start = |pos: Pos| is_hearsay(pos) || (!pos.ended() && self.will_be_needed_whole(id));
        let start = start.map(|pos| if needs_start(pos) { Pos::START } else { pos });
        if let Some(start) =
            start.filter(|&start| start != stream.head && stream.buffer.base().is_none() && !stream.is_block())
        {
            self.restart_at(id, start);
            self.streams[id].presumed = self.streams[id].nondeterministic && start.ended();
            self.streams[id].is_claimed = start != Pos::START;
            self.check_readers(id);
        }
        let (channel, credit) = (self.outbox.new_id(), self.credit(id));
        token.push(channel);
        self.channels.insert(channel, id);
        let stream = &mut self.streams[id];
        // The source may have dropped that part by the next time.
        stream.missed_at.take_if(|_| is_trimmed);
        let early = BTreeMap::new();
        stream.inbound.as_mut().expect("it is inbound").channel = Some(Channel {
            producer,
            sender,
            id: channel,
            next_batch: 0,
            early,
            granted: credit,
            owes_confirmation: false,
            in_file: (stream.head.offset == 0).then_some(false),
            round_trip: Time::MAX,
            lap: (self.now, stream.head.offset),
        });
        let (pos, has_perished) = (stream.head, std::mem::take(&mut stream.has_perished));
        let seek = Upstream::Seek { sender, token, channel, pos, credit, is_guess, has_perished };
        self.outbox.send(producer, Body::Upstream(seek));
    }

    pub(super) fn wants_only_the_end(&self, id: StreamId) -> bool {
        let stream = &self.streams[id];
        stream.inbound.is_some() && (stream.head.ended() || (!stream.is_block() && self.is_unwanted(id)))
    }

    fn credit(&mut self, id: StreamId) -> Credit {
        let (limit, window) = self.intake(id);
        let stream = &self.streams[id];
        Credit {
            received: stream.head,
            limit,
            window,
            admitted: 0,
            stopped: self.wants_only_the_end(id),
            stuck: stream.stall.stuck,
            awaits_firm: stream.is_firm_awaited,
            need: Need::Unsure,
            accepts: self.accepts(id),
            sent: self.now,
        }
    }

    pub(super) fn grant_credit(&mut self, id: StreamId) {
        if self.inbound_channel(id).is_none() {
            return;
        }
        let mut credit = self.credit(id);
        let channel = self.inbound_channel(id).expect("it has a channel");
        let last = channel.granted;
        (credit.limit, credit.admitted) = (credit.limit.max(last.limit), last.admitted);
        credit.stopped |= last.stopped;
        let more = credit.limit - last.limit;
        let worth_sending = more > credit.window / 2 || (more > 0 && last.limit <= credit.received.offset);
        let changed = (credit.stopped, credit.stuck, credit.accepts) != (last.stopped, last.stuck, last.accepts);
        let changed = changed || credit.awaits_firm != last.awaits_firm;
        if std::mem::take(&mut channel.owes_confirmation) || changed || (worth_sending && !credit.stopped) {
            channel.granted = credit;
            let (to, message) =
                (channel.producer, Upstream::Credit { sender: channel.sender, channel: channel.id, credit });
            self.outbox.send(to, Body::Upstream(message));
        }
    }

    /// Lets the large value that ends here come.
    pub(super) fn admit(&mut self, id: StreamId, end: u64) {
        let channel = self.inbound_channel(id).expect("it has a channel");
        (channel.granted.admitted, channel.owes_confirmation) = (channel.granted.admitted.max(end), true);
        self.grant_credit(id);
    }

    /// Tells the producer of an inbound stream what its readers need of it, as it stands.
    pub fn answer(&mut self, id: StreamId, need: Need) {
        let (received, sent) = (self.streams[id].head, self.now);
        let Some(channel) = self.inbound_channel(id).filter(|_| need != Need::Unsure) else { return };
        let credit = Credit { received, need, sent, ..channel.granted };
        let (to, message) =
            (channel.producer, Upstream::Credit { sender: channel.sender, channel: channel.id, credit });
        self.outbox.send(to, Body::Upstream(message));
    }

    pub fn on_downstream(&mut self, from: Peer, channel: u64, news: Downstream) {
        // Loans must be given back, even those that come too late to be used.
        let loans = if let Downstream::Batch(batch) = &news { &batch.loans[..] } else { &[] };
        let borrowed: Vec<Reference> = loans.iter().map(|(_, loan)| self.shelf.borrow(from, loan)).collect();
        let Some(&id) = self.channels.get(&channel) else { return };
        if self.streams[id].remaking != super::Remaking::Cheap {
            self.shelf.note_costly(&borrowed);
        }
        match news {
            Downstream::StartAt(pos) => {
                self.close_channel(id);
                self.restart_at(id, pos);
                self.pass_on_start(id, pos);
            }
            Downstream::RollBack(offset) => self.take_rollback(id, offset),
            Downstream::Ask { insists } => self.events.push_back(Event::Asked(id, insists)),
            Downstream::Large { end, bytes } => self.large.announce(LargeValue { channel, end, bytes }),
            Downstream::Batch(batch) => {
                let waited = self.now.saturating_sub(batch.echo);
                let channel = self.inbound_channel(id).expect("it has a channel");
                channel.round_trip = channel.round_trip.min(waited);
                if batch.limited {
                    let round_trip = channel.round_trip;
                    self.widen_if_starved(id, round_trip);
                }
                let lap = self.inbound_channel(id).expect("it has a channel").lap;
                let lap = self.widen_if_fast(id, lap);
                let channel = self.inbound_channel(id).expect("it has a channel");
                channel.lap = lap;
                channel.early.insert(batch.number, (batch, borrowed));
                while let Some(channel) = self.inbound_channel(id)
                    && let Some((batch, _borrowed)) = channel.early.remove(&channel.next_batch)
                {
                    if batch.loans.iter().any(|(_, loan)| !self.shelf.contains(loan.name)) {
                        self.close_channel(id);
                        break;
                    }
                    let channel = self.inbound_channel(id).expect("it has a channel");
                    channel.next_batch += 1;
                    channel.owes_confirmation |= batch.confirm;
                    let (producer, settled) = (channel.producer, batch.settled);
                    if std::mem::take(&mut self.streams[id].is_claimed) {
                        let stopped =
                            self.streams[id].readers.iter().filter(|&&it| self.readers[it].mode == Mode::Stopped);
                        self.events.extend(stopped.copied().map(Event::Readable));
                    }
                    if let Err(why) = self.take_batch(id, batch) {
                        self.lose_source(id);
                        self.events.push_back(Event::Refused(producer, why));
                    } else {
                        self.settle_up_to(id, settled);
                    }
                }
            }
        }
        self.touch(id);
    }

    /// It does the part of the validation that needs the batches in order.
    fn take_batch(&mut self, id: StreamId, batch: Batch) -> Validity {
        let channel = self.inbound_channel(id).expect("it has a channel");
        let (skipping, mut in_file) = (channel.granted.stopped, channel.in_file);
        let end = batch.end.filter(|_| !skipping).map_or(End::NotYet, |end| end.end);
        let (shape, mut checked) = (&self.streams[id].shape, 0);
        for &(after, ref loan) in &batch.loans {
            let before = &batch.pieces[std::mem::replace(&mut checked, after as usize)..after as usize];
            validate_files(shape, &mut in_file, before, End::NotYet)?;
            let (files, data) = ([Piece::FileStart(Bytes::new()), Piece::FileEnd], [Piece::Data(Bytes::new())]);
            validate_files(shape, &mut in_file, if loan.parcel.is_some() { &files } else { &data }, End::NotYet)?;
        }
        validate_files(shape, &mut in_file, &batch.pieces[checked..], end)?;
        self.inbound_channel(id).expect("it has a channel").in_file = in_file;
        self.streams[id].is_download |= batch.is_download;
        if batch.fresh {
            self.freshen(id);
        }
        if let Some(after) = batch.after {
            let before = self.streams[id].head;
            require(!before.ended(), "data after the end of its connection")?;
            self.mark(id, after.mark);
            self.set_provenance(id, after.provenance);
            let (mut pieces, mut taken) = (batch.pieces.into_iter(), 0);
            for (after, loan) in batch.loans {
                self.produce(id, pieces.by_ref().take((after - std::mem::replace(&mut taken, after)) as usize));
                let (part, start) = (Part::Far(self.shelf.refer(loan.name, loan.shared)), self.streams[id].head);
                self.forward(id, start, [(part, loan.extent().end_from(start))]);
                self.note_chunk(id, loan.name);
                // Its chunks may be on many engines, which can all send at once, and a line mustn't wait for a reader.
                self.streams[id].eager |= loan.shared;
            }
            self.produce(id, pieces);
            if self.streams[id].head != after {
                self.truncate(id, before);
                return Err("data that doesn't match its digest");
            }
        }
        if batch.barrier {
            self.checkpoint_barrier(id, batch.is_firm);
        }
        let stream = &mut self.streams[id];
        let last = batch.end.filter(|end| end.offset > stream.head.offset).unwrap_or(stream.head);
        if batch.marks.is_some() || last != stream.head {
            stream.marks = batch.marks.unwrap_or_default().up_to(last);
        }
        let Some(end) = batch.end else { return Ok(()) };
        let fails_earlier = end.end == End::Failed && !stream.nondeterministic && end.offset < stream.head.offset;
        if !fails_earlier {
            let is_here = end.with_end(End::NotYet) == stream.head.with_end(End::NotYet);
            require(is_here || (skipping && end.offset > stream.head.offset), "an end that doesn't match its data")?;
            stream.head = end;
        }
        self.end_stamped(id, end.end, end.stamp);
        Ok(())
    }

    fn take_rollback(&mut self, id: StreamId, offset: u64) {
        self.streams[id].missed_at.take_if(|pos| pos.is_past(offset));
        self.close_channel(id);
        if self.streams[id].head.is_past(offset) {
            // The next seek has the producer check whatever is kept.
            match self.pos_at(id, offset) {
                Some(pos) => return self.roll_back(id, pos),
                None => self.restart_at(id, Pos::START),
            }
        }
        self.roll_back_readers(id, offset, |_| 0);
    }

    /// Gets the stream's data again, from wherever its hindmost reader is.
    pub(super) fn refetch(&mut self, id: StreamId) {
        self.close_channel(id);
        self.restart_at(id, Pos::START);
        self.revive_source(id);
    }
}
