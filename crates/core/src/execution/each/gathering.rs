//! Fills a linked item's first input with the results of the items that it names. What is on other engines stays there:
//! only references are copied.

use crate::checkpoints::Ending;
use crate::checkpoints::{End, Pos, Span};
use crate::execution::{Consumer, Execution, NodeId, State};
use crate::streams::{Next, ReaderId, StreamId};

#[derive(Default)]
pub(super) struct Gathering {
    /// How many results are in it.
    whole: usize,
    /// Of the next, once it has begun.
    pub reader: Option<ReaderId>,
}

impl Execution {
    pub(super) fn begin_gathering(&mut self, id: NodeId, number: u64) {
        self.stop_gathering(id, number);
        self.links(id).gathering.insert(number, Gathering::default());
    }

    pub(super) fn stop_gathering(&mut self, id: NodeId, number: u64) {
        let Gathering { whole, reader } = self.links(id).gathering.remove(&number).unwrap_or_default();
        reader.into_iter().for_each(|reader| self.remove_gatherer(id, number, whole, reader));
    }

    /// The item whose result it has read may now be at rest.
    fn remove_gatherer(&mut self, id: NodeId, number: u64, place: usize, reader: ReaderId) {
        let named = self.link(id, number).after[place];
        self.links(id).due.insert(named.into());
        self.remove_reader(reader);
    }

    pub(super) fn gather_all(&mut self, id: NodeId) {
        for number in Vec::from_iter(self.links(id).gathering.keys().copied()) {
            let out = self.item(id, number).body.expect("it has started");
            if let Some(end) = self.gather(id, number, out) {
                self.streams.end_stream(out, end);
                self.stop_gathering(id, number);
            }
            if self.link(id, number).unsettled == 0 {
                self.streams.settle_so_far(out);
            }
        }
    }

    /// The input of a linked item that this reader fills, if it fills one.
    pub(in crate::execution) fn gathered_by(&self, reader: ReaderId) -> Option<StreamId> {
        let &Consumer::Node(id) = self.consumers.get(reader)? else { return None };
        let State::Each(each) = &self.nodes[id].state else { return None };
        let (&number, _) = each.links.as_ref()?.gathering.iter().find(|(_, it)| it.reader == Some(reader))?;
        each.item(number)?.body
    }

    fn gathering(&mut self, id: NodeId, number: u64) -> &mut Gathering {
        self.links(id).gathering.get_mut(&number).expect("it is gathering")
    }

    /// The watcher of the result at this place among those that an item names.
    fn named_watcher(&mut self, id: NodeId, number: u64, place: usize) -> Option<ReaderId> {
        let named = *self.link(id, number).after.get(place)?;
        Some(self.open(id, named.into()).watcher)
    }

    /// Gives the stream's end, once it has come to that.
    fn gather(&mut self, id: NodeId, number: u64, out: StreamId) -> Option<End> {
        let is_unread = self.streams.live_readers(out).is_some_and(|readers| readers.is_empty());
        if is_unread && self.streams.head(out) == Pos::START {
            return Some(self.give_only_the_end(id, number, out));
        }
        if is_unread && !self.streams.is_nondeterministic(out) {
            return Some(End::Short);
        }
        loop {
            let Gathering { whole, reader } = *self.gathering(id, number);
            let Some(watcher) = self.named_watcher(id, number, whole) else { return Some(End::Full) };
            let reader = reader.unwrap_or_else(|| {
                self.keep_result_again(id, number, whole);
                let reader = self.add_reader(self.streams.stream_of(watcher), Consumer::Node(id));
                self.streams.seek(reader, Pos::START);
                *self.gathering(id, number).reader.insert(reader)
            });
            if self.streams.rollback(reader).is_some() {
                self.streams.roll_back(out, Pos::START);
                self.begin_gathering(id, number);
                continue;
            }
            let (from, room) = (self.streams.pos(reader), self.streams.room(out));
            match self.streams.look(reader, room, self.streams.passing(reader, out)) {
                Next::Wait => return None,
                Next::Barrier => {}
                Next::Pieces(parts) => {
                    if self.streams.take_news(reader, from) {
                        self.streams.freshen(out);
                    }
                    self.streams.advance(reader, parts[parts.len() - 1].1);
                    self.streams.forward(out, from, parts);
                }
                // A replay may fail where the first attempt didn't.
                Next::End if self.streams.pos(reader).end.is_failure() => return Some(self.streams.pos(reader).end),
                Next::End => {
                    self.remove_gatherer(id, number, whole, reader);
                    *self.gathering(id, number) = Gathering { whole: whole + 1, reader: None };
                }
            }
        }
    }

    /// An item that had finished needs only to compare where the stream ends, and that takes none of its data.
    fn give_only_the_end(&mut self, id: NodeId, number: u64, out: StreamId) -> End {
        let ends = self.ends_of_named_results(id, number);
        let pos = ends.fold(Pos::START, |pos, end| Span::between(Pos::START, end).end_from(pos));
        self.streams
            .adopt_ending(out, Ending { pos: pos.with_end(End::Full), marks: Default::default(), pieces: None });
        End::Full
    }
}
