//! Puts a node at a mark: one that it was started with, or an earlier one of its own.

use super::{Event, NodeId, State};
use crate::checkpoints::{self, Mark, Pos};
use crate::execution::Execution;
use crate::streams::PipeId;
use std::sync::Arc;

/// Why a node goes back.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Going {
    /// To give the same data again.
    ToReplay,
    /// What it gave since then is void.
    ToRetract,
}

/// A sink always starts, to check what it staged. From its last state it only gives its result again.
/// One that was skipped stays so.
fn reopened(mark: &Arc<Mark>) -> Arc<Mark> {
    if mark.sink.is_none() {
        return mark.clone();
    }
    Arc::new(Mark {
        done: false,
        outs: vec![Pos::START],
        saved: Vec::new(),
        sealed: mark.sealed && !mark.done,
        ..(**mark).clone()
    })
}

impl Execution {
    /// Sets up a new node from the marks that were found for it.
    pub(super) fn restore(&mut self, id: NodeId) {
        if self.nodes[id].is_sink() {
            let marks = &mut self.nodes[id].marks;
            std::mem::take(marks).iter().for_each(|mark| checkpoints::push(marks, reopened(mark)));
        }
        if let Some(mark) = self.nodes[id].marks.pop_if(|mark| mark.done) {
            for port in 0..mark.outs.len() {
                self.streams.make_local(self.nodes[id].outs[port]);
                self.streams.adopt_ending(self.nodes[id].outs[port], mark.ending(port));
            }
            return self.stand_in(id, &mark);
        }
        self.await_blocks(id);
        if self.nodes[id].is_scope() {
            return;
        }
        for port in 0..self.nodes[id].outs.len() {
            let out = self.nodes[id].outs[port];
            let start = self.nodes[id].marks.last().map_or(Pos::START, |mark| mark.outs[port]);
            self.streams.make_local(out);
            // A node with marks waits for its readers, who must first be told where it is.
            if self.streams.head(out) != Pos::START || !self.nodes[id].marks.is_empty() {
                self.streams.restart_at(out, start);
            }
            let sealed = self.nodes[id].marks.iter().filter(|mark| mark.sealed);
            sealed.for_each(|mark| self.streams.restore_boundary(out, mark.outs[port]));
        }
    }

    /// Makes the node stand for work that finished earlier or elsewhere. It is done once its inputs agree.
    pub(super) fn stand_in(&mut self, id: NodeId, mark: &Mark) {
        for (at, &pos) in mark.ins.iter().enumerate() {
            let reader = self.nodes[id].readers[at];
            self.streams.stop_at(reader, pos);
        }
        self.nodes[id].trouble = mark.trouble.clone();
        self.nodes[id].state = State::Finished { state: mark.state.clone(), sinks: mark.inner.clone() };
        self.wake(id);
    }

    /// The mark at which the root has acknowledged a sink.
    pub(super) fn acknowledged(&self, id: NodeId) -> Option<Arc<Mark>> {
        self.outbox.is_root().then(|| self.marks.floor(&self.node_path(id)).map(reopened))?
    }

    /// Keeps a sink from starting below what is acknowledged.
    pub(super) fn raise_to_acknowledged(&mut self, id: NodeId) {
        if let Some(floor) = self.acknowledged(id).filter(|floor| !floor.done) {
            let marks = &mut self.nodes[id].marks;
            marks.retain(|mark| mark.ins[0].rank() > floor.ins[0].rank());
            marks.insert(0, floor);
        }
    }

    fn await_blocks(&mut self, id: NodeId) {
        let node = &mut self.nodes[id];
        (node.values, node.blocks_ended) = (Vec::new(), 0);
        (0..node.step().node.blocks.len()).for_each(|at| self.streams.seek(self.nodes[id].readers[at], Pos::START));
    }

    /// Stops the node, to start again from its last mark.
    pub(super) fn reset(&mut self, id: NodeId) {
        self.set_done(id, false);
        self.halt(id);
        self.await_blocks(id);
        for at in 0..self.nodes[id].inputs().len() {
            let reader = self.nodes[id].inputs()[at];
            self.streams.unseek(reader);
            self.streams.clear_retraction(reader);
        }
        let node = &mut self.nodes[id];
        node.trouble = Default::default();
        if node.is_scope() {
            // Its marks are only cuts of what is inside it, which may now start from earlier ones.
            node.marks.clear();
        }
        node.flushed = node.flushed.min(node.marks.last().map_or(0, |mark| mark.progress()));
        self.note_dirty(id);
        self.wake(id);
    }

    /// Takes the node back to the latest of its marks that is `usable`.
    pub(super) fn go_back(&mut self, id: NodeId, going: Going, usable: impl Fn(&Mark) -> bool) {
        if self.nodes[id].is_sink() && self.acknowledged(id).is_some_and(|floor| !usable(&floor)) {
            return self.events.push_back(Event::Contradicted { sink: self.node_name(id) });
        }
        self.mark_each(id);
        if matches!(self.nodes[id].state, State::Each(_)) {
            self.flush_marks();
        }
        let floor = self.marks.floor(&self.node_path(id)).filter(|floor| !floor.done).cloned();
        let node = &mut self.nodes[id];
        if let Some(floor) =
            floor.filter(|floor| node.marks.last().is_some_and(|last| floor.progress() < last.progress()))
        {
            checkpoints::insert(&mut node.marks, floor);
        }
        while node.marks.pop_if(|mark| mark.done || !usable(mark)).is_some() {}
        self.reset(id);
        for port in 0..self.nodes[id].outs.len() {
            let node = &self.nodes[id];
            let (out, pos) = (node.outs[port], node.marks.last().map_or(Pos::START, |mark| mark.outs[port]));
            if node.is_scope() {
                self.streams.make_local(self.nodes[id].outs[port]);
            }
            match going {
                Going::ToReplay => self.streams.truncate(out, pos),
                Going::ToRetract => self.streams.retract(out, pos),
            }
        }
    }

    /// A reader needs one of the node's outputs again from `offset`.
    pub(super) fn rewind_node(&mut self, id: NodeId, out: PipeId, offset: u64) {
        let node = &self.nodes[id];
        if node.is_scope() {
            self.reset(id);
            return self.streams.restart_at(out, Pos::START);
        }
        let port = node.port_of(out);
        self.go_back(id, Going::ToReplay, |mark| mark.outs[port].offset <= offset);
    }

    pub(super) fn follow_retractions(&mut self, id: NodeId) {
        let blocks = self.nodes[id].step().node.blocks.len();
        let retraction = |(at, &reader): (usize, &_)| Some((at, self.streams.retraction(reader)?));
        let retracted: Vec<(usize, u64)> = self.nodes[id].readers.iter().enumerate().filter_map(retraction).collect();
        match (&self.nodes[id].state, &retracted[..]) {
            (_, []) => {}
            (_, [(first, _), ..]) if *first < blocks => self.go_back(id, Going::ToRetract, |_| false),
            // What is inside a scope finds out for itself how far it must go back.
            _ if self.nodes[id].is_scope() => self.reset(id),
            (State::Each(_), &[(at, offset)]) if at == blocks && self.spares_joined_items(id, offset) => {
                self.retract_items(id, offset);
            }
            _ => self.go_back(id, Going::ToRetract, |mark| {
                retracted.iter().all(|&(at, offset)| !mark.ins[at].is_past(offset))
            }),
        }
    }

    /// Goes back if the node's last mark was taken with other values of its blocks.
    pub(super) fn drop_foreign_marks(&mut self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        let blocks: Vec<Pos> =
            node.readers[..node.blocks_ended].iter().map(|&reader| self.streams.pos(reader)).collect();
        let before = node.marks.len();
        let foreign = node.marks.last().is_some_and(|mark| !mark.ins.starts_with(&blocks));
        if foreign {
            self.go_back(id, Going::ToRetract, |mark| mark.ins.starts_with(&blocks));
        } else if before > 1 {
            self.nodes[id].marks.retain(|mark| mark.ins.starts_with(&blocks));
        }
        foreign
    }
}
