//! Finds what may stop each command with `check: false`. Only a reader that has started, and then stops, should.
//!
//! An engine can't tell that from a reader that never starts, as in a branch that isn't taken. So a command that no
//! reader could stop is never stopped, and a program in which only such readers could is refused.

use super::wiring::{Wiring, reach, reads, stops_reading};
use super::{Owner, Symbol, is_sink, runs_once, walk};
use offshoot_graph::{CommandOption, CommandOutput, GraphId, Node, Op, OptionKind};
use offshoot_treatment::{Hidden, Registry};
use std::collections::{BTreeSet, HashMap};

/// Outputs of a graph, as bits. The last bit stands for all further ones.
type Outputs = u128;

fn bit(port: usize) -> Outputs {
    1 << port.min(127)
}

/// What becomes of a connection in its own graph.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Fate {
    /// Whether a reader may stop before the end.
    is_stopped: bool,
    /// Whether one is meant to, as `take` is. A command may as well read all of it.
    is_cut: bool,
    /// The outputs that it flows into.
    leaves_by: Outputs,
    /// If it may have no reader that starts: the outputs that must have none either.
    unread_with: Option<Outputs>,
}

impl Fate {
    const READ: Self = Self { is_stopped: false, is_cut: false, leaves_by: 0, unread_with: None };
    const STOPPED: Self = Self { is_stopped: true, ..Self::READ };
    const UNREAD: Self = Self { unread_with: Some(0), ..Self::READ };

    fn and(self, other: Self) -> Self {
        Self {
            is_stopped: self.is_stopped || other.is_stopped,
            is_cut: self.is_cut || other.is_cut,
            leaves_by: self.leaves_by | other.leaves_by,
            unread_with: self.unread_with.zip(other.unread_with).map(|(one, other)| one | other),
        }
    }

    fn or(self, other: Self) -> Self {
        let unread_with = self.unread_with.into_iter().chain(other.unread_with).reduce(|one, other| one & other);
        Self { unread_with, ..self.and(other) }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stopping {
    Never,
    ByReaders,
    /// It may also have no reader that starts.
    Doubtful,
    /// By a reader of an `each` that is meant to run all of its items.
    WithOtherItems,
    /// The same, by a command, which may as well read all of it.
    BeforeCommand,
}

/// A command's streams and its status, seen from a graph around it.
#[derive(Clone, PartialEq, Eq, Hash)]
struct View {
    graph: GraphId,
    streams: Fate,
    status: Outputs,
    /// Its streams, once they have left such an `each`.
    joined: Fate,
}

struct Fates<'a> {
    wiring: &'a Wiring<'a>,
    registry: &'a Registry,
    /// By graph, once it has been looked at.
    known: Vec<Option<HashMap<Symbol, Fate>>>,
    /// By the body of an `each`: whether it holds what keeps that from ever stopping, and whether it runs every item.
    effects: HashMap<GraphId, (bool, bool)>,
}

/// For each such command, by its graph and its place in that.
pub fn find_stopping(wiring: &Wiring, registry: &Registry) -> Vec<(GraphId, usize, Stopping)> {
    let is_unchecked = |op: &Op| matches!(op, Op::Command(it) if it.may_be_unchecked()) && !runs_once(op);
    let commands = Vec::from_iter(wiring.nodes().filter(|(.., node)| is_unchecked(&node.op)));
    if commands.is_empty() {
        return Vec::new();
    }
    let mut fates = Fates { wiring, registry, known: vec![None; wiring.users.len()], effects: HashMap::new() };
    let turn = |id: GraphId| (wiring.users[id as usize].is_empty(), id);
    let mut stale = BTreeSet::from_iter((0..wiring.users.len() as GraphId).map(turn));
    while let Some((_, id)) = stale.pop_first() {
        if fates.review(id) {
            stale.extend(wiring.users[id as usize].iter().map(|&(user, _)| turn(user)));
        }
    }
    commands.into_iter().map(|(id, at, node)| (id, at, fates.stopping(id, node))).collect()
}

impl Fates<'_> {
    fn of(&self, id: GraphId, symbol: Symbol) -> Fate {
        self.known[id as usize].as_ref().map_or(Fate::READ, |all| all.get(&symbol).copied().unwrap_or(Fate::UNREAD))
    }

    fn add(&mut self, id: GraphId, symbol: Symbol, fate: Fate) {
        let known = self.known[id as usize].get_or_insert_default().entry(symbol).or_insert(Fate::UNREAD);
        *known = known.and(fate);
    }

    /// Turns a fate in a node's body into one in the node's own graph.
    fn outside(&self, id: GraphId, node: &Node, inner: Fate) -> Fate {
        let of = |ports: Outputs| {
            let outputs = node.outputs.iter().enumerate().filter(|(port, _)| ports & bit(*port) != 0);
            outputs.fold(Fate::UNREAD, |all, (_, &output)| all.and(self.of(id, output)))
        };
        let Fate { is_stopped, is_cut, leaves_by, .. } = of(inner.leaves_by);
        let unread_with = inner.unread_with.and_then(|ports| of(ports).unread_with);
        Fate { is_stopped: is_stopped || inner.is_stopped, is_cut: is_cut || inner.is_cut, leaves_by, unread_with }
    }

    fn effects(&mut self, node: &Node, body: GraphId) -> (bool, bool) {
        let (builder, registry) = (self.wiring.builder, self.registry);
        *self.effects.entry(body).or_insert_with(|| {
            let saves = builder.reaches(body, |op| is_sink(op, registry) || runs_once(op));
            let never_stops = saves || node.output_for_items().is_some();
            let acts = |op: &Op| matches!(op, Op::Command(_)) || Hidden::of(op) == Some(Hidden::Fail);
            (never_stops, never_stops || builder.owner(body) != Owner::Search && builder.reaches(body, acts))
        })
    }

    /// Says whether anything has changed.
    fn review(&mut self, id: GraphId) -> bool {
        let (before, draft) = (self.known[id as usize].replace(HashMap::new()), &self.wiring.sketch(id).draft);
        for (port, &output) in draft.outputs.iter().enumerate() {
            self.add(
                id,
                output,
                Fate { is_stopped: false, is_cut: false, leaves_by: bit(port), unread_with: Some(bit(port)) },
            );
        }
        for node in draft.nodes.iter().rev() {
            let is_forwarder = Hidden::of(&node.op) == Some(Hidden::Recover);
            for block in reads(node).into_iter().filter(|&it| !self.wiring.is_stream(it) && !is_forwarder) {
                self.add(id, block, Fate::READ);
            }
            for (at, &input) in node.inputs.iter().enumerate() {
                let fate = self.of_input(id, node, at);
                self.add(id, input, fate);
            }
        }
        before != self.known[id as usize]
    }

    fn of_input(&mut self, id: GraphId, node: &Node, at: usize) -> Fate {
        let passed_on =
            self.outside(id, node, Fate { is_stopped: false, is_cut: false, leaves_by: !0, unread_with: Some(!0) });
        let in_bodies = |fates: &Self| {
            let of_body = |body| {
                let inputs = &fates.wiring.sketch(body).ports.inputs;
                let input = (inputs.len() + at).checked_sub(node.inputs.len());
                input.map_or(Fate::READ, |input| fates.outside(id, node, fates.of(body, inputs[input])))
            };
            walk::bodies(&node.op).into_iter().map(of_body).reduce(Fate::or).unwrap_or_default()
        };
        match &node.op {
            op if stops_reading(op) => Fate { is_cut: true, ..Fate::STOPPED },
            Op::Command(it) if it.is_cached() || it.inputs()[at].row().kind == OptionKind::FileStream => Fate::READ,
            Op::Command(_) => Fate::STOPPED,
            op if Hidden::of(op) == Some(Hidden::Recover) => passed_on,
            Op::Builtin { .. } if self.wiring.is_stream(node.outputs[0]) => passed_on,
            Op::Builtin { .. } | Op::Value => Fate::READ,
            &Op::Each { body, .. } if at == 0 => match self.effects(node, body) {
                (_, false) if !node.outputs.is_empty() => passed_on,
                _ => Fate::READ,
            },
            // It may have no items.
            Op::Each { .. } => in_bodies(self).or(Fate::UNREAD),
            Op::Scope { .. } | Op::If { .. } => in_bodies(self),
        }
    }

    fn stopping(&mut self, id: GraphId, command: &Node) -> Stopping {
        let only = |ports| Fate { is_stopped: false, is_cut: false, leaves_by: ports, unread_with: Some(ports) };
        let status = bit(CommandOutput::Status as usize);
        // One whose status is read is never stopped.
        let step_out = |fates: &Self, graph, node: &Node, view: &View| {
            let status = Some(fates.outside(graph, node, only(view.status))).filter(|it| it.unread_with.is_some())?;
            let [streams, joined] = [view.streams, view.joined].map(|fate| fates.outside(graph, node, fate));
            Some(View { graph, streams, status: status.leaves_by, joined })
        };
        let attaches = matches!(&command.op, Op::Command(it) if it.has(CommandOption::Reports) || it.has(CommandOption::Artifacts));
        let streams = (0..command.outputs.len()).map(bit).fold(0, |all, one| all | one) & !status;
        let own = View { graph: id, streams: only(streams), status, joined: Fate::READ };
        let views = reach(step_out(self, id, command, &own).filter(|_| !attaches), |view| {
            let users = self.wiring.users[view.graph as usize].iter().filter(|_| !view.is_whole());
            let outer = users.filter_map(|&(graph, node)| {
                let joins = matches!(node.op, Op::Each { body, .. } if self.effects(node, body) == (false, true));
                let mut view = view.clone();
                if joins {
                    view.joined = view.joined.and(only(std::mem::take(&mut view.streams.leaves_by)));
                }
                step_out(self, graph, node, &view)
            });
            outer.collect::<Vec<_>>()
        });
        let whole = || views.iter().filter(|view| view.is_whole());
        match whole().any(|view| view.streams.is_stopped) {
            _ if whole().any(|view| view.joined.is_cut) => Stopping::WithOtherItems,
            false if whole().any(|view| view.joined.is_stopped) => Stopping::BeforeCommand,
            false => Stopping::Never,
            true if whole().any(|view| view.joined.is_stopped) => Stopping::WithOtherItems,
            true if whole().any(|view| view.streams.unread_with.is_some()) => Stopping::Doubtful,
            true => Stopping::ByReaders,
        }
    }
}

impl View {
    /// Whether nothing further out has a say.
    fn is_whole(&self) -> bool {
        self.streams.leaves_by == 0 && self.joined.leaves_by == 0 && self.status == 0
    }
}
