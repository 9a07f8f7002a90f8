//! What a step or a graph holds, at any depth.

use super::doubt::{self, Doubt};
use super::risks::{self, Causes, Hazard, ITSELF};
use super::{Wire, bodies, setbacks};
use offshoot_graph::CommandOption::{Duplicate, Live, Once, Repeatable, Retries, Shared};
use offshoot_graph::{Graph, GraphId, Node, OnFailure, Op, Place};
use offshoot_treatment::{Fails, Hidden, Registry, Role};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Contents(u64);

impl Contents {
    pub const COMMAND: Self = Self(1);
    pub const UNREPEATABLE: Self = Self(2);
    pub const ONCE: Self = Self(4);
    pub const SINK: Self = Self(8);
    pub const LIVE_SINK: Self = Self(16);
    pub const HAND_OFF: Self = Self(32);
    pub const RETRIES: Self = Self(64);
    /// A command whose failure leaves the rest of the run going.
    pub const KEEPS_GOING: Self = Self(128);
    pub const EACH: Self = Self(256);
    /// A `live` command. It is also `ONCE`, but not `UNREPEATABLE`: all that comes out of its store is acknowledged.
    pub const LIVE: Self = Self(1 << 13);
    /// `stdin()`. Of a wire: it depends on that, and so may be a person's answer to what a command asks.
    pub const STDIN: Self = Self(1 << 14);
    /// A command without `duplicate`.
    pub const EXCLUSIVE: Self = Self(1 << 15);
    /// A step that goes back on an input of its graph when another of its inputs is taken back.
    pub const REREADS: Self = Self(1 << 23);
    /// Something that may read its input a second time while its engine lives on.
    pub const RESTARTS: Self = Self(Self::HAND_OFF.0 | Self::RETRIES.0 | Self::REREADS.0);

    pub const FAIL: Self = Self(1 << 16);
    /// What has an `each` run every item, however little is read.
    pub const EFFECTS: Self = Self(Self::COMMAND.0 | Self::SINK.0 | Self::FAIL.0);
    /// A step that may fail on its input, where nothing catches that.
    pub const REJECTS: Self = Self(1 << 17);
    /// A checked command, `fail`, or a step that could fail on its input, its arguments or a missing source.
    pub(super) const CAN_FAIL: Self = Self(1 << 9);
    /// Only of a wire: it may end in a failure even after it has begun. See [`super::doubt`].
    pub const FALLIBLE: Self = Self(1 << 10);
    /// Only of a wire: it may fail before it has begun.
    pub const FALLIBLE_START: Self = Self(1 << 31);
    /// A command that may be stopped once its readers have, and so needn't end by itself. Of a wire: it comes from one.
    pub const UNCHECKED: Self = Self(1 << 20);
    /// An `each` with `stop_early`.
    pub const SEARCH: Self = Self(1 << 21);
    /// A caught command with an input. It takes back what it has printed if that fails.
    pub const TAKES_BACK: Self = Self(1 << 22);
    /// Only of a wire: a retry, or a caught command whose input fails, may take back what has come so far.
    pub const REVOCABLE: Self = Self(1 << 24);
    /// Only of a wire: it may go on for ever, with no end of an attempt or of an item on the way.
    pub const UNBROKEN: Self = Self(1 << 25);
    pub const MAY_NOT_END: Self = Self(Self::UNCHECKED.0 | Self::UNBROKEN.0);
    /// Only of a wire: it names uploads that a store may drop. See [`super::perishing`].
    pub const PERISHABLE: Self = Self(1 << 26);
    /// Only of a wire: it has one result of `_stage_piece`, which is perishable if it turns out to be a locator.
    pub const ONE_PIECE: Self = Self(1 << 30);
    /// A hand-off to a pool that has a name. Of a wire: it comes from one, or from any hand-off in a linked item.
    pub const POOLED: Self = Self(1 << 27);
    /// A `cache: true` command, or a cache request for one.
    pub const CACHED: Self = Self(1 << 28);
    /// Only of a step itself: a hand-off that waits for a miss.
    pub const DEFERS: Self = Self(1 << 29);

    /// A source or an approval, whose answer may depend on what has appeared.
    pub const LOOKS_OUTSIDE: Self = Self(1 << 32);

    /// Only of a graph's input: an `each` around the graph waits for its end, so a reader that stops needn't.
    pub const WITNESSED: Self = Self(1 << 33);

    /// A `repeatable` command, whose attempts no stamp tells apart. Of a wire: a part of it comes from one.
    pub const REPEATABLE: Self = Self(1 << 34);

    /// A command with `shared`.
    pub const SHARED: Self = Self(1 << 12);

    /// `stdin()`, or what follows a `live` command. Its old data is dropped, as far as its readers' checkpoints allow.
    pub const ENDLESS: Self = Self(1 << 11);

    /// Whether it holds any of `kinds`.
    pub fn has(self, kinds: Self) -> bool {
        self.0 & kinds.0 != 0
    }

    pub(super) fn only(self, kinds: Self) -> Self {
        Self(self.0 & kinds.0)
    }

    pub(super) fn without(self, kinds: Self) -> Self {
        Self(self.0 & !kinds.0)
    }

    pub fn with(self, kinds: Self, present: bool) -> Self {
        if present { Self(self.0 | kinds.0) } else { self }
    }
}

pub(super) struct Inventory<'a> {
    pub registry: &'a Registry,
    single: bool,
    graphs: Vec<Contents>,
    program: Contents,
    /// For each output of each of the program's own graphs.
    causes: [Vec<Vec<Causes>>; Hazard::ALL.len()],
    doubts: Vec<Vec<Doubt>>,
}

impl<'a> Inventory<'a> {
    pub fn new(graphs: &[Graph], registry: &'a Registry, single: bool) -> Self {
        let causes = Hazard::ALL.map(|_| graphs.iter().map(|graph| vec![0; graph.outputs.len()]).collect());
        let mut inventory = Self {
            registry,
            single,
            graphs: vec![Contents::default(); graphs.len()],
            program: Contents::default(),
            causes,
            doubts: graphs.iter().map(|graph| vec![Doubt::default(); graph.outputs.len()]).collect(),
        };
        let mut callers = vec![Vec::new(); graphs.len()];
        for (caller, graph) in graphs.iter().enumerate() {
            graph.nodes.iter().flat_map(|node| bodies(&node.op)).for_each(|body| callers[body as usize].push(caller));
        }
        // A graph that none calls comes last. Otherwise `main` would be gone over once for each of its bodies.
        let turn = |id: usize| (callers[id].is_empty(), id);
        let mut stale = std::collections::BTreeSet::from_iter((0..graphs.len()).map(turn));
        while let Some((_, id)) = stale.pop_first() {
            let ops = graphs[id].nodes.iter().map(|node| inventory.of(&node.op).with(inventory.risks(node), true));
            let contents = ops.fold(Contents::default(), |all, one| all.with(one, true));
            let contents = contents.with(Contents::REREADS, setbacks::rereads_an_input(&graphs[id], &inventory));
            let contents = contents.with(Contents::CAN_FAIL, registry.can_fail_in(&graphs[id]));
            inventory.program = inventory.program.with(contents, true);
            let mut has_changed = std::mem::replace(&mut inventory.graphs[id], contents) != contents;
            for (at, hazard) in Hazard::ALL.into_iter().enumerate() {
                let causes = risks::causes_of_outputs(hazard, &graphs[id], &inventory.causes[at]);
                let known = &mut inventory.causes[at][id];
                has_changed |= std::mem::replace(known, causes) != *known;
            }
            let doubts = doubt::of_outputs(&graphs[id], &inventory);
            has_changed |= std::mem::replace(&mut inventory.doubts[id], doubts) != inventory.doubts[id];
            if has_changed {
                stale.extend(callers[id].iter().copied().map(turn));
            }
        }
        inventory
    }

    /// Registers the next graph, which holds only `op`.
    pub fn add_wrapper(&mut self, op: &Op) {
        self.graphs.push(self.of(op));
    }

    /// Registers the next graph, whose own bodies are known.
    pub fn add_graph(&mut self, graph: &Graph) {
        let ops = graph.nodes.iter().map(|node| self.of(&node.op).with(self.risks(node), true));
        self.graphs.push(ops.fold(Contents::default(), |all, one| all.with(one, true)));
    }

    pub fn role(&self, op: &Op) -> Role {
        let Op::Builtin { name, .. } = op else { return Role::Pure };
        self.registry.get(name).map_or(Role::Pure, |builtin| builtin.role)
    }

    /// The node's own part in its outputs' [`super::Wire::risks`].
    pub fn risks(&self, node: &Node) -> Contents {
        let is_trial = Hidden::of(&node.op).is_some_and(Hidden::is_trial);
        let rejects = matches!(self.registry.fails(&node.op), Fails::OnInput | Fails::InLambdas);
        match &node.op {
            Op::Command(command) => Contents::default()
                .with(Contents::TAKES_BACK, command.on_failure == OnFailure::Catch && !node.inputs.is_empty()),
            Op::Each { stop_early, .. } => Contents::REJECTS.with(Contents::SEARCH, stop_early.is_some()),
            _ => Contents::default().with(Contents::REJECTS, rejects && !is_trial && node.outputs.len() == 1),
        }
    }

    /// That of an output of one of the program's own graphs.
    pub fn doubt_of(&self, graph: GraphId, port: usize) -> Option<Doubt> {
        self.doubts.get(graph as usize)?.get(port).copied()
    }

    /// The hazards of this output, as risks. An `each` that `varies` marks where its items end.
    pub fn hazards(&self, node: &Node, port: usize, wires: &[Wire], varies: bool) -> Contents {
        Hazard::ALL.into_iter().zip(&self.causes).fold(Contents::default(), |all, (hazard, known)| {
            let inputs = node.inputs.iter().map(|&wire| Causes::from(wires[wire as usize].risks.has(hazard.risk())));
            // The planner has wrapped such a source by now.
            let is_source = hazard == Hazard::Endless
                && self.of(&node.op).has(Contents::ENDLESS)
                && node.inputs.is_empty()
                && matches!(node.op, Op::Scope { place: Place::Root, .. });
            let mut inputs = Vec::from_iter(inputs);
            if hazard == Hazard::Endless && varies && matches!(node.op, Op::Each { .. }) {
                inputs[0] = 0;
            }
            let causes = risks::causes(hazard, node, port, &inputs, known);
            all.with(hazard.risk(), is_source || causes & ITSELF != 0)
        })
    }

    pub fn program_has(&self, kinds: Contents) -> bool {
        self.program.has(kinds)
    }

    pub fn of(&self, op: &Op) -> Contents {
        let inside = bodies(op).fold(Contents::default(), |all, body| all.with(self.graphs[body as usize], true));
        let shares = matches!(op, Op::Command(command) if command.has(Shared) && command.cache_request.is_none());
        let contents = match op {
            Op::Command(command) if command.has(Live) => {
                Contents::COMMAND.with(Contents::ONCE, true).with(Contents::LIVE, true)
            }
            Op::Command(command) => Contents::COMMAND
                .with(Contents::UNREPEATABLE, !command.has(Repeatable) || command.has(Once))
                // Its failure is then part of its output, and one attempt may fail where the next doesn't.
                .with(Contents::UNREPEATABLE, command.on_failure == OnFailure::KeepGoing)
                // A hit may be followed by a miss.
                .with(Contents::UNREPEATABLE.with(Contents::CACHED, true), command.is_cached() || command.is_reused)
                .with(Contents::ONCE, command.has(Once))
                .with(Contents::REPEATABLE, command.has(Repeatable) && !command.has(Once))
                .with(Contents::KEEPS_GOING, command.on_failure == OnFailure::KeepGoing)
                .with(Contents::EXCLUSIVE, !command.has(Duplicate))
                .with(Contents::UNCHECKED, command.may_be_unchecked())
                .with(Contents::RETRIES, command.has(Retries)),
            Op::Scope { place: Place::Pool { named: Some(_), .. }, .. } => {
                inside.with(Contents::HAND_OFF.with(Contents::POOLED, true), !self.single)
            }
            Op::Scope { place: Place::Engine(_) | Place::Pool { .. } | Place::Deferred, .. } => {
                inside.with(Contents::HAND_OFF, !self.single)
            }
            Op::Each { .. } => inside.with(Contents::EACH, true),
            // Nothing of it may be acknowledged before its end.
            _ if Hidden::of(op) == Some(Hidden::Until) => Contents::UNREPEATABLE,
            _ if matches!(Hidden::of(op), Some(Hidden::Fail | Hidden::Failure)) => Contents::FAIL,
            _ => match self.role(op) {
                Role::Sink { live } => Contents::SINK.with(Contents::LIVE_SINK, live),
                Role::Source if !Hidden::of(op).is_some_and(moves_own_data) => Contents::LOOKS_OUTSIDE,
                Role::Pure | Role::Source => inside,
            },
        };
        let is_stdin = matches!(op, Op::Builtin { name, .. } if name == "stdin");
        contents
            .with(Contents::ENDLESS, is_stdin || Hidden::of(op) == Some(Hidden::Follow))
            .with(Contents::CAN_FAIL, matches!(op, Op::Command(command) if !command.is_unchecked()))
            .with(Contents::CAN_FAIL, contents.has(Contents::FAIL))
            .with(Contents::STDIN, is_stdin)
            .with(Contents::SHARED, shares)
    }
}

fn moves_own_data(source: Hidden) -> bool {
    source.stages() || matches!(source, Hidden::Stored | Hidden::Follow | Hidden::Fetch)
}
