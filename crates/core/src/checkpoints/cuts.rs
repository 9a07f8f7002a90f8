//! Finds the latest consistent cut of a group. Promises 1 and 2 rest on this one check.
//!
//! A cut takes at most one aligned checkpoint from each member. Starting from it, no data that could differ is ever
//! needed again, so what its sinks hold can't be contradicted. On each nondeterministic connection, that means that
//! the two ends are at the same position, or that the data is *settled*: the very same bytes can always be had again.

use super::{Checkpoint, Pos};
use crate::plan::{Connection, Contents, Group, Plan, Terminal};
use offshoot_graph::WireId;
use std::sync::Arc;

/// One checkpoint for each member, or `None` for its start.
pub(crate) type Choice = Vec<Option<Arc<Checkpoint>>>;

/// How all of a connection's data would be kept, if a cut had its producer's end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Keeping {
    No,
    /// In the producer's last checkpoint.
    Inline,
    /// By this step, once it has finished.
    Copy(u32),
    /// An earlier commit has settled it.
    Done,
}

/// What is known of a running graph.
pub(crate) trait Facts {
    fn plan(&self) -> &Plan;

    /// In order.
    fn checkpoints(&self, step: u32) -> &[Arc<Checkpoint>];

    /// Whether this is a place in the settled part of a connection.
    fn is_settled_to(&self, wire: WireId, pos: Pos) -> bool;

    /// No place beyond this rank is.
    fn settled_rank(&self, wire: WireId) -> u64;

    /// Whether all that a reader had taken at this checkpoint is known to be settled data.
    fn has_read_settled(&self, reader: Terminal, checkpoint: &Checkpoint) -> bool;

    fn keeping(&self, wire: WireId) -> Keeping;

    /// Whether a cut may leave the step out, whatever it has read.
    fn is_spare(&self, step: u32) -> bool;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Use {
    /// To be committed as it is. It rests on nothing outside the graph, and has no step that `resume` would run again.
    Commit,
    /// To stand for the whole graph in a larger one.
    Report,
}

pub(crate) fn position(checkpoint: Option<&Arc<Checkpoint>>, end: Terminal) -> Pos {
    checkpoint.map_or(Pos::START, |it| if end.output { &it.outs } else { &it.ins }[end.port as usize])
}

pub(crate) struct Search<'a, F> {
    facts: &'a F,
    group: &'a Group,
    purpose: Use,
    /// For each member, its checkpoints up to the one that is chosen.
    lists: Vec<&'a [Arc<Checkpoint>]>,
    /// Connections whose copies are of no use yet, since their producers may still have to run again.
    unkept: Vec<WireId>,
}

impl<'a, F: Facts> Search<'a, F> {
    pub fn run(facts: &'a F, group: &'a Group, purpose: Use) -> Self {
        let mut unkept = Vec::new();
        loop {
            let lists = group.members.iter().map(|&step| usable(facts.checkpoints(step), purpose)).collect();
            let mut search = Self { facts, group, purpose, lists, unkept };
            search.step_back();
            let mut kept = search.kept_connections().peekable();
            let mut frozen = if kept.peek().is_some() { search.frozen() } else { Vec::new() };
            frozen.sort_unstable();
            let loose =
                kept.filter(|it| it.producer.is_some_and(|producer| frozen.binary_search(&producer.step).is_err()));
            let loose: Vec<WireId> = loose.map(|connection| connection.wire).collect();
            if loose.is_empty() {
                return search;
            }
            unkept = [search.unkept, loose].concat();
        }
    }

    /// A cut that was found earlier.
    pub fn found(facts: &'a F, group: &'a Group, choice: &'a Choice) -> Self {
        let lists = choice.iter().map(Option::as_slice).collect();
        Self { facts, group, purpose: Use::Commit, lists, unkept: Vec::new() }
    }

    /// Wherever a connection isn't consistent, the end that is ahead steps back.
    fn step_back(&mut self) {
        let mut is_consistent = false;
        while !std::mem::replace(&mut is_consistent, true) {
            for connection in &self.group.connections {
                while let Some(end) = self.too_far(connection) {
                    let (at, rank_max) = (self.member(end.step), self.rank_max(connection, end));
                    let earlier = &self.lists[at][..self.lists[at].len() - 1];
                    let last = earlier.iter().rposition(|it| position(Some(it), end).rank() <= rank_max);
                    self.lists[at] = usable(&earlier[..last.map_or(0, |last| last + 1)], self.purpose);
                    is_consistent = false;
                }
            }
        }
    }

    /// An end that steps back would still be too far anywhere beyond this rank, so it needn't stop there.
    fn rank_max(&self, connection: &Connection, end: Terminal) -> u64 {
        let (rank, is_commit) = (|end| self.position(end).rank(), self.purpose == Use::Commit);
        let readers = connection.readers.iter().copied().filter(|reader| !self.facts.is_spare(reader.step));
        let others = match connection.producer {
            None => is_commit.then_some(0),
            Some(producer) if !end.output => Some(rank(producer)),
            Some(_) if connection.leaves && is_commit => Some(0),
            Some(_) => readers.map(rank).min(),
        };
        others.unwrap_or(u64::MAX).max(self.facts.settled_rank(connection.wire))
    }

    pub fn choice(&self) -> Choice {
        self.lists.iter().map(|list| list.last().cloned()).collect()
    }

    pub fn chosen(&self, step: u32) -> Option<&'a Arc<Checkpoint>> {
        self.lists[self.member(step)].last()
    }

    /// Whether every member that counts has finished.
    pub fn is_final(&self) -> bool {
        let has_finished = |&step: &u32| self.chosen(step).is_some_and(|it| it.done) || self.facts.is_spare(step);
        self.group.members.iter().all(has_finished)
    }

    /// The connections that committing the cut would settle, and where they end.
    pub fn kept(&self) -> Vec<(WireId, Pos)> {
        self.kept_connections().filter_map(|it| Some((it.wire, self.position(it.producer?)))).collect()
    }

    fn kept_connections(&self) -> impl Iterator<Item = &'a Connection> {
        self.group.connections.iter().filter(|connection| self.is_kept(connection))
    }

    /// The members that nothing can need again once the cut is committed, readers first. They have finished, and what
    /// they gave is kept or is read only by such members.
    pub fn frozen(&self) -> Vec<u32> {
        let (plan, mut frozen, mut is_frozen) = (self.facts.plan(), Vec::new(), vec![false; self.lists.len()]);
        let is_unneeded = |wire: WireId, is_frozen: &[bool]| match self.connection(wire) {
            Some(it) if self.is_kept(it) || self.facts.keeping(wire) == Keeping::Done => true,
            Some(it) => !it.leaves && self.readers(it).all(|reader| is_frozen[self.member(reader.step)]),
            None => !plan.wires[wire as usize].read,
        };
        loop {
            let before = frozen.len();
            for (at, &step) in self.group.members.iter().enumerate().rev() {
                let may_freeze = !is_frozen[at] && self.lists[at].last().is_some_and(|it| it.done);
                if may_freeze && plan.steps[step as usize].node.outputs.iter().all(|&it| is_unneeded(it, &is_frozen)) {
                    is_frozen[at] = true;
                    frozen.push(step);
                }
            }
            if frozen.len() == before {
                return frozen;
            }
        }
    }

    /// Whether the cut needs nothing unsettled from one of the graph's inputs.
    pub fn is_free_of(&self, input: WireId) -> bool {
        self.connection(input).is_some_and(|connection| self.readers(connection).all(|reader| self.is_settled(reader)))
    }

    /// They are in the order of their wires.
    fn connection(&self, wire: WireId) -> Option<&'a Connection> {
        let all = &self.group.connections;
        all.binary_search_by_key(&wire, |it| it.wire).ok().map(|at| &all[at])
    }

    fn member(&self, step: u32) -> usize {
        self.group.members.binary_search(&step).expect("it is a member")
    }

    fn position(&self, end: Terminal) -> Pos {
        position(self.chosen(end.step), end)
    }

    fn readers(&self, connection: &'a Connection) -> impl Iterator<Item = Terminal> {
        let counts = |reader: &Terminal| self.chosen(reader.step).is_some() || !self.facts.is_spare(reader.step);
        connection.readers.iter().copied().filter(counts)
    }

    fn is_settled(&self, reader: Terminal) -> bool {
        let chosen = self.chosen(reader.step).filter(|_| self.position(reader) != Pos::START);
        chosen.is_none_or(|checkpoint| self.facts.has_read_settled(reader, checkpoint))
    }

    /// Only a graph's own commit settles its connections, so a cut that goes into a larger one can't count on a copy.
    fn is_kept(&self, connection: &Connection) -> bool {
        let may_settle = self.purpose == Use::Commit && !self.unkept.contains(&connection.wire);
        let Some(producer) = connection.producer.filter(|_| may_settle) else { return false };
        let last = |step| self.chosen(step).filter(|checkpoint| checkpoint.done);
        match (self.facts.keeping(connection.wire), last(producer.step)) {
            (Keeping::Inline, Some(last)) => last.saved[producer.port as usize].is_some(),
            (Keeping::Copy(step), Some(_)) => last(step).is_some_and(|copy| copy.ins[0] == self.position(producer)),
            (Keeping::No | Keeping::Done, _) | (_, None) => false,
        }
    }

    /// An end of the connection that must step back, if any must.
    fn too_far(&self, connection: &'a Connection) -> Option<Terminal> {
        let Some(producer) = connection.producer else {
            let unsettled = self.readers(connection).find(|&reader| !self.is_settled(reader))?;
            return match self.purpose {
                Use::Commit => Some(unsettled),
                Use::Report if self.is_left_to_witness(connection) => None,
                Use::Report => self.ahead(connection, unsettled),
            };
        };
        let made = self.position(producer);
        if self.facts.is_settled_to(connection.wire, made) || self.is_kept(connection) {
            return self.readers(connection).find(|&reader| self.position(reader) != made && !self.is_settled(reader));
        }
        if connection.leaves && self.purpose == Use::Commit {
            return Some(producer);
        }
        self.ahead(connection, producer)
    }

    /// Whether all the readers of an input have finished, each where it stopped. The furthest stands for them.
    fn is_left_to_witness(&self, input: &'a Connection) -> bool {
        let mut ends = self.readers(input).map(|reader| self.position(reader)).filter(|pos| pos.ended());
        self.facts.plan().wires[input.wire as usize].risks.has(Contents::WITNESSED)
            && self.readers(input).all(|reader| self.chosen(reader.step).is_some_and(|it| it.done))
            && ends.next().is_none_or(|first| ends.all(|end| end == first))
    }

    /// If a reader differs from `end`, whichever of the two is further on.
    fn ahead(&self, connection: &'a Connection, end: Terminal) -> Option<Terminal> {
        let reader = self.readers(connection).find(|&reader| self.position(reader) != self.position(end))?;
        let is_ahead = self.position(end).rank() > self.position(reader).rank();
        Some(if is_ahead && !self.facts.is_spare(reader.step) { end } else { reader })
    }
}

/// The list as far as its last checkpoint that a cut may have.
fn usable(list: &[Arc<Checkpoint>], purpose: Use) -> &[Arc<Checkpoint>] {
    let is_usable = |it: &Arc<Checkpoint>| it.aligned && (purpose == Use::Report || !it.holds_unfinished());
    &list[..list.iter().rposition(is_usable).map_or(0, |at| at + 1)]
}
