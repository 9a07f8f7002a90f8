//! Turns a program's graphs into plans: one for each context that a graph is used in.

use super::contents::Inventory;
use super::doubt::{self, Doubt};
use super::rewrite::Draft;
use super::setbacks::{self, Setback};
use super::{
    Contents, Duty, Need, Plan, PlanId, Step, Wire, caching, cutoffs, endless, groups, reads, realigning, risks,
    settling,
};
use offshoot_graph::{Graph, GraphId, Node, Op, Place, Program, Shape, Type};
use offshoot_treatment::{Hidden, Registry, Role};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const SCOPES_FOLLOWED_MAX: usize = 16;

/// What a graph's surroundings mean for its plan.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Context {
    /// How many arguments it starts with.
    args: u32,
    /// Whether its arguments, or the decision to run it, are nondeterministic.
    blanket: bool,
    nondeterministic_inputs: Vec<bool>,
    itemised_inputs: Vec<bool>,
    input_setbacks: Vec<Setback>,
    input_risks: Vec<Contents>,
    /// See [`Plan::is_optional`].
    is_optional: bool,
    /// `None` for an output that nobody reads.
    outputs: Vec<Option<Use>>,
    is_copier: bool,
    /// Whether it is inside a linked item. Those come to their pools in any order, as the users of a named one do.
    is_linked: bool,
    /// Whether the nearest hand-off around it waits for a miss.
    is_deferred: bool,
    /// See [`Plan::keeps_attempts`].
    keeps_attempts: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Use {
    nondeterministic: bool,
    feeds_once: bool,
    /// Whether its reader may be lost and ask for it again.
    at_risk: bool,
    heeded: bool,
}

/// What is known of a wire before its producer is planned.
#[derive(Clone, Copy, Default)]
struct Demand {
    readers: u32,
    feeds_once: bool,
    at_risk: bool,
    /// Whether it must outlive the engine that makes it.
    stays: bool,
    /// Whether a reader passes it to one plain command, and to nothing else.
    feeds_a_command: bool,
    setback: Setback,
    nondeterministic_outside: bool,
    is_dealt_out: bool,
    /// Whether a command, a sink, a source or an approval depends on it.
    heeded: bool,
    /// Whether a reader may pass what it makes of it to several steps.
    forks_later: bool,
}

struct Planner<'a> {
    /// The program's graphs, and then wrappers.
    graphs: Vec<Graph>,
    first_wrapper: usize,
    /// Those among the wrappers that stand for parts of a cached command. They are planned like the program's own.
    cache_graphs: BTreeSet<GraphId>,
    inventory: Inventory<'a>,
    ids: BTreeMap<(GraphId, Context), PlanId>,
    wanted: Vec<(GraphId, Context)>,
    /// By their shape, and whether they replay.
    copiers: BTreeMap<(Shape, bool), GraphId>,
}

/// Plans a whole program. The first plan is `main`'s, and the second that of `finally`, if there is one.
pub(crate) fn plan(program: Program, registry: &Registry, single: bool) -> Vec<Arc<Plan>> {
    let inventory = Inventory::new(&program.graphs, registry, single);
    let first_wrapper = program.graphs.len();
    let (ids, wanted, copiers, cache_graphs) = Default::default();
    let mut planner = Planner { graphs: program.graphs, first_wrapper, cache_graphs, inventory, ids, wanted, copiers };
    planner.id(program.main, Context { args: program.parameters.len() as u32, ..Context::default() });
    if let Some(finally) = program.finally {
        planner.id(finally, Context { args: program.parameters.len() as u32 + 1, ..Context::default() });
    }
    let mut plans = Vec::new();
    while let Some((graph, context)) = planner.wanted.get(plans.len()).cloned() {
        plans.push(planner.specialise(graph, &context));
    }
    settling::find_needs(&mut plans);
    planner.add_cutoffs(&mut plans);
    super::perishing::find(&mut plans);
    super::opening::find(&mut plans, 1 + usize::from(program.finally.is_some()), registry, single);
    (0..).zip(plans).map(|(id, plan)| Arc::new(Plan { digest: plan.compute_digest(id), ..plan })).collect()
}

impl Planner<'_> {
    fn id(&mut self, graph: GraphId, context: Context) -> PlanId {
        *self.ids.entry((graph, context)).or_insert_with_key(|key| {
            self.wanted.push(key.clone());
            self.wanted.len() as PlanId - 1
        })
    }

    fn is_wrapper(&self, id: GraphId) -> bool {
        id as usize >= self.first_wrapper && !self.cache_graphs.contains(&id)
    }

    fn add_cache_graph(&mut self, graph: Graph) -> GraphId {
        let id = self.graphs.len() as GraphId;
        self.inventory.add_graph(&graph);
        self.graphs.push(graph);
        self.cache_graphs.insert(id);
        id
    }

    fn specialise(&mut self, id: GraphId, context: &Context) -> Plan {
        let draft = self.draft(id, context);
        let demands = self.demands(&draft, context);
        let Graph { values, wires, inputs, outputs, nodes } = draft.graph;
        let has_once = self.inventory.program_has(Contents::ONCE);
        let wire = |(shape, demand): (Shape, &Demand)| {
            let (read, direct) = (demand.readers > 0, matches!(shape, Shape::Stream(_)));
            let shape = Arc::new(shape);
            Wire {
                shape,
                read,
                direct,
                nondeterministic: false,
                itemised: false,
                costly: false,
                is_dealt_out: demand.is_dealt_out,
                feeds_once: demand.feeds_once && has_once,
                retained: false,
                may_be_fleeting: false,
                is_reread: demand.setback.is_reread(),
                opened: false,
                sifted: false,
                copying: None,
                risks: Contents::default(),
            }
        };
        let mut wires: Vec<Wire> = wires.into_iter().zip(&demands).map(wire).collect();
        wires
            .iter_mut()
            .zip(&context.nondeterministic_inputs)
            .for_each(|(wire, &nondeterministic)| wire.nondeterministic = nondeterministic);
        wires.iter_mut().zip(&context.itemised_inputs).for_each(|(wire, &itemised)| wire.itemised = itemised);
        // The graph's own wires keep their numbers, whatever steps planning has put between them.
        let inputs_doubts = context.input_risks.iter().copied().map(Doubt::of_risks);
        let doubts = doubt::of_wires(&self.graphs[id as usize], &self.inventory, inputs_doubts);
        wires.iter_mut().zip(doubts).for_each(|(wire, doubt)| wire.risks = doubt.risks());
        wires.iter_mut().zip(&context.input_risks).for_each(|(wire, &risks)| wire.risks = risks);
        let commands = self.graphs[id as usize].nodes.iter().filter(|node| matches!(node.op, Op::Command(_)));
        let results = BTreeSet::from_iter(commands.flat_map(|node| node.outputs.clone()));
        let (gates, mut steps) = (BTreeMap::from_iter(draft.gates), Vec::<Step>::new());
        for node in nodes {
            let is_relay = node.outputs.iter().any(|wire| results.contains(wire))
                || matches!(Hidden::of(&node.op), Some(Hidden::Digest | Hidden::Extent))
                || (Hidden::of(&node.op) == Some(Hidden::Copy) && self.cache_graphs.contains(&id));
            let mut step = Step {
                is_relay: is_relay && !matches!(node.op, Op::Command(_)),
                ..self.step(node, &mut wires, &demands, context)
            };
            if let Some(&member) = gates.get(&steps.len()) {
                step.after = Some(member as u32);
                // No connection leads from a stored command to its readers.
                let from_stdin = wires[steps[member].node.outputs[0] as usize].risks.has(Contents::STDIN);
                let risks = &mut wires[step.node.outputs[0] as usize].risks;
                *risks = risks.with(Contents::STDIN, from_stdin);
            }
            steps.push(step);
        }
        let variables = context.args + values.len() as u32;
        let mut plan = Plan {
            values,
            wires,
            inputs,
            outputs,
            standing: steps.len(),
            steps,
            blanket: context.blanket,
            has_gates: false,
            is_copier: context.is_copier,
            is_optional: context.is_optional,
            keeps_attempts: context.keeps_attempts,
            groups: vec![],
            input_readers: vec![],
            output_producers: vec![],
            digest: 0,
        };
        if !self.is_wrapper(id) {
            self.add_settling(&mut plan, &demands, variables);
        }
        groups::find(&mut plan);
        plan
    }

    fn add_settling(&mut self, plan: &mut Plan, demands: &[Demand], variables: u32) {
        for at in 0..plan.steps.len() {
            let step = &plan.steps[at];
            let is_provisional = plan.blanket || reads(&step.node).any(|it| plan.wires[it as usize].nondeterministic);
            let is_heeded = step.node.outputs.first().is_some_and(|&result| demands[result as usize].heeded);
            if step.is_root_sink() && is_provisional && is_heeded {
                let is_waiting = |node: &Node| demands[node.outputs[0] as usize].heeded;
                settling::add_gate(plan, at, variables, is_waiting);
            }
        }
        settling::add_copies(plan, |shape, duty| self.copier(shape, duty));
    }

    fn add_cutoffs(&mut self, plans: &mut [Plan]) {
        let cutoffs::Cutoffs { streams, anchors } = cutoffs::find(plans);
        for streams in streams.chunk_by(|one, next| one.0 == next.0) {
            let plan = &mut plans[streams[0].0];
            plan.steps.truncate(plan.standing);
            plan.groups.clear();
            streams.iter().for_each(|&(_, stream)| cutoffs::add(plan, stream));
            settling::add_copies(plan, |shape, duty| self.copier(shape, duty));
            groups::find(plan);
        }
        if !streams.is_empty() {
            settling::find_needs(plans);
        }
        for (id, wire) in anchors {
            plans[id].wires[wire as usize].copying.iter_mut().for_each(|copying| copying.need = Need::Copy);
        }
    }

    fn copier(&mut self, shape: &Shape, duty: Duty) -> PlanId {
        let replays = matches!(duty, Duty::Replay(_));
        let graph = *self.copiers.entry((shape.clone(), replays)).or_insert_with(|| {
            let graph = settling::copier(shape, duty);
            self.inventory.add_wrapper(&graph.nodes[0].op);
            self.graphs.push(graph);
            self.graphs.len() as GraphId - 1
        });
        let mut context = Context { args: 2, is_copier: true, ..Context::default() };
        if replays {
            context.outputs.push(Some(Use {
                nondeterministic: true,
                feeds_once: false,
                at_risk: false,
                heeded: false,
            }));
        } else {
            (context.nondeterministic_inputs, context.itemised_inputs) = (vec![true], vec![false]);
        }
        self.id(graph, context)
    }

    /// Adds the steps that the context calls for.
    fn draft(&mut self, id: GraphId, context: &Context) -> Draft {
        let mut draft = Draft { graph: self.graphs[id as usize].clone(), gates: vec![] };
        let variables = context.args + draft.graph.values.len() as u32;
        let mut uses = context.outputs.iter();
        draft.graph.outputs.retain(|_| uses.next().is_some_and(Option::is_some));
        if self.is_wrapper(id) {
            let is_sink = self.inventory.of(&draft.graph.nodes[0].op).has(Contents::SINK);
            if is_sink && !context.blanket && !context.nondeterministic_inputs.contains(&true) {
                draft.gate_result(variables);
            }
            return draft;
        }
        draft.drop_unread_guards();
        if !self.cache_graphs.contains(&id) {
            let place = if context.is_deferred { Place::Deferred } else { Place::Here };
            caching::expand(&mut draft, variables, &place, &mut |graph| self.add_cache_graph(graph));
        }
        draft.separate_ports();
        let (demands, counts) = (self.demands(&draft, context), draft.reader_counts());
        let needs_stored_values = self.needs_stored_values(&draft, context);
        for (node, needs_stored_values) in std::mem::take(&mut draft.graph.nodes).into_iter().zip(needs_stored_values) {
            let contents = self.inventory.of(&node.op);
            let stored = contents.has(Contents::ONCE) || feeds_once(&node, &demands);
            let is_live = contents.has(Contents::LIVE);
            if matches!(node.op, Op::Command(_)) && (is_live || contents.has(Contents::UNREPEATABLE)) && stored {
                draft.push_stored(node, &counts, variables, is_live);
            } else if (stored || needs_stored_values) && Hidden::of(&node.op) == Some(Hidden::Until) {
                // All that a `once` command reads must be the same on every attempt, so this sink starts late instead.
                let (inputs, blocks) = node.inputs.split_at(1);
                draft.graph.nodes.push(Node {
                    op: Hidden::Copy.op(),
                    blocks: blocks.into(),
                    inputs: inputs.into(),
                    ..node
                });
            } else {
                draft.graph.nodes.push(node);
            }
        }
        for at in 0..draft.graph.nodes.len() {
            if self.inventory.role(&draft.graph.nodes[at].op) != Role::Pure {
                self.inventory.add_wrapper(&draft.graph.nodes[at].op);
                self.graphs.push(draft.wrapper(&draft.graph.nodes[at]));
                draft.graph.nodes[at].op = Op::Scope { body: self.graphs.len() as GraphId - 1, place: Place::Root };
            }
        }
        draft
    }

    /// A graph that was started on a value which could differ has no such steps:
    /// nothing is stored in it before that value is, which may be never.
    fn needs_stored_values(&self, draft: &Draft, context: &Context) -> Vec<bool> {
        if context.blanket {
            return vec![false; draft.graph.nodes.len()];
        }
        endless::needs_stored_values(
            &draft.graph,
            &self.inventory,
            &context.input_risks,
            &context.nondeterministic_inputs,
        )
    }

    /// Whether it is the wrapper of this source or sink.
    fn wraps(&self, node: &Node, hidden: Hidden) -> bool {
        let Op::Scope { body, place: Place::Root } = node.op else { return false };
        self.graphs[body as usize].nodes.iter().any(|inner| Hidden::of(&inner.op) == Some(hidden))
    }

    /// Works backwards from the readers.
    fn demands(&self, draft: &Draft, context: &Context) -> Vec<Demand> {
        let counts = draft.reader_counts().into_iter();
        let mut demands: Vec<Demand> = counts.map(|readers| Demand { readers, ..Demand::default() }).collect();
        for (&wire, used) in draft.graph.outputs.iter().zip(context.outputs.iter().flatten()) {
            let demand = &mut demands[wire as usize];
            (demand.feeds_once, demand.at_risk, demand.nondeterministic_outside) =
                (used.feeds_once, used.at_risk, used.nondeterministic);
            (demand.heeded, demand.forks_later) = (used.heeded, true);
        }
        for (demand, setback) in
            demands.iter_mut().zip(setbacks::find(&draft.graph, &self.inventory, &context.input_setbacks))
        {
            demand.setback = setback;
        }
        if !context.blanket {
            let inputs = context.input_risks.iter().zip(&context.nondeterministic_inputs);
            let inputs = inputs.map(|(&risks, &varies)| realigning::Course::of_input(risks, varies)).collect();
            let wires = realigning::wires_to_store(&draft.graph, &self.graphs, &self.inventory, inputs);
            wires.into_iter().for_each(|wire| demands[wire as usize].feeds_once = true);
        }
        let needs_stored_values = self.needs_stored_values(draft, context);
        for (node, needs_stored_values) in draft.graph.nodes.iter().zip(needs_stored_values).rev() {
            let contents = self.inventory.of(&node.op);
            if needs_stored_values {
                let awaited =
                    if Hidden::of(&node.op) == Some(Hidden::Until) { &node.inputs[1..] } else { &node.blocks[..] };
                awaited.iter().for_each(|&wire| demands[wire as usize].feeds_once = true);
            }
            let looks = contents.has(Contents::LOOKS_OUTSIDE);
            let heeds = contents.has(Contents::COMMAND) || contents.has(Contents::SINK) || looks;
            if let Some(results) = node.output_for_items() {
                let demand = &mut demands[results as usize];
                demand.feeds_once |= contents.has(Contents::ONCE) || contents.has(Contents::KEEPS_GOING);
                demand.heeded |= heeds;
            }
            // What a failed command read must still be there for `resume`, although it is acknowledged meanwhile.
            let stored = contents.has(Contents::ONCE)
                || contents.has(Contents::KEEPS_GOING)
                || self.wraps(node, Hidden::Store)
                || feeds_once(node, &demands);
            reads(node).for_each(|wire| demands[wire as usize].feeds_once |= stored);
            if heeds || node.outputs.iter().any(|&wire| demands[wire as usize].heeded) {
                reads(node).for_each(|wire| demands[wire as usize].heeded = true);
            }
            let passes_on = matches!(node.op, Op::Builtin { .. })
                && node.outputs.iter().any(|&wire| demands[wire as usize].is_dealt_out);
            if passes_on || (contents.has(Contents::EACH) && contents.has(Contents::COMMAND)) {
                node.inputs.iter().for_each(|&wire| demands[wire as usize].is_dealt_out = true);
            }
            for (port, &wire) in (0..).zip(&node.inputs) {
                let may_fork_inside = super::bodies(&node.op).any(|body| !self.is_wrapper(body))
                    && !self.leads_to_one_command(node, port);
                demands[wire as usize].forks_later |= may_fork_inside || forks(node, &demands);
            }
            // `each` keeps what its items may need again.
            if !matches!(node.op, Op::Each { .. }) {
                for (port, &wire) in (0..).zip(&node.inputs) {
                    let demand = &mut demands[wire as usize];
                    demand.feeds_a_command |= self.leads_to_one_command(node, port);
                    demand.at_risk |= contents.has(Contents::RESTARTS);
                    demand.stays |= contents.has(Contents::HAND_OFF) && contents.has(Contents::COMMAND);
                }
            }
        }
        demands
    }

    /// Whether only a command reads this input, once and from its start.
    fn leads_to_one_command<'a>(&'a self, mut node: &'a Node, mut port: u32) -> bool {
        let is_special = Contents::CACHED.with(Contents::SHARED, true).with(Contents::ONCE, true);
        // One in a named pool may give way, and a duplicate is sent only what is at hand.
        let contents = self.inventory.of(&node.op);
        let is_plain = contents.has(Contents::EXCLUSIVE) && !contents.has(is_special.with(Contents::POOLED, true));
        // A graph may call itself.
        for _ in 0..SCOPES_FOLLOWED_MAX {
            let Op::Scope { body, .. } = node.op else { break };
            let body = &self.graphs[body as usize];
            let ports = body.nodes.iter().flat_map(|inner| (0..).zip(&inner.inputs).map(move |it| (inner, it)));
            let mut readers = ports.filter(|(_, (_, wire))| **wire == port);
            match (readers.next(), readers.next()) {
                (Some((inner, (at, _))), None) if !body.outputs.contains(&port) => (node, port) = (inner, at),
                _ => return false,
            }
        }
        is_plain && matches!(node.op, Op::Command(_))
    }

    /// Works forwards: annotates a node's outputs, and asks for plans of its bodies.
    fn step(&mut self, mut node: Node, wires: &mut [Wire], demands: &[Demand], outer: &Context) -> Step {
        let (contents, blanket) = (self.inventory.of(&node.op), outer.blanket);
        let own = contents.with(Contents::POOLED, outer.is_linked && contents.has(Contents::HAND_OFF));
        let risks = risks::of_outputs(&node, own.with(self.inventory.risks(&node), true), wires);
        let defers = match node.op {
            Op::Scope { body, place: Place::Engine(_) | Place::Pool { .. } } => {
                Some(contents.has(Contents::CACHED) && offshoot_graph::waits_for_miss(&self.graphs, body))
            }
            _ => None,
        };
        let composite = super::bodies(&node.op).next().is_some();
        let nondeterministic_blocks = node.blocks.iter().any(|&wire| wires[wire as usize].nondeterministic);
        let nondeterministic_in = blanket || reads(&node).any(|wire| wires[wire as usize].nondeterministic);
        let stored = feeds_once(&node, demands);
        let is_live = contents.has(Contents::LIVE) && !composite;
        let varies = nondeterministic_in || is_live || (contents.has(Contents::UNREPEATABLE) && !(composite && stored));
        let costly_in = node.inputs.iter().any(|&wire| wires[wire as usize].costly);
        let costly = contents.has(Contents::COMMAND) || (costly_in && !contents.has(Contents::HAND_OFF));
        let itemised = contents.has(Contents::EACH) || node.inputs.iter().any(|&wire| wires[wire as usize].itemised);
        let readers: u32 = node.outputs.iter().map(|&wire| demands[wire as usize].readers).sum();
        let mut uses = Vec::new();
        for (port, &id) in node.outputs.iter().enumerate() {
            let risks = risks.with(self.inventory.hazards(&node, port, wires, varies), true);
            let (wire, demand) = (&mut wires[id as usize], demands[id as usize]);
            wire.nondeterministic = wire.read && (varies || demand.nondeterministic_outside);
            (wire.itemised, wire.risks) = (wire.nondeterministic && itemised, wire.risks.with(risks, true));
            // Rewinding an `each` starts its items again, which a `once` command wouldn't survive.
            let fragile = matches!(node.op, Op::Each { .. }) && contents.has(Contents::ONCE);
            // It also takes back what its other readers have, unless it is deterministic.
            let is_shared = contents.has(Contents::EACH) && wire.nondeterministic && demand.readers > 1;
            let fragile = fragile || (is_shared && wire.is_reread);
            let is_kept = demand.setback.is_kept();
            (wire.costly, wire.retained) = (costly, (costly && demand.at_risk) || fragile || is_kept);
            let is_bytes = *wire.shape == Shape::Stream(Type::Byte);
            wire.may_be_fleeting = is_bytes && readers == 1 && demand.feeds_a_command && !fragile && !is_kept;
            // A build's output stays with the parent, so that losing a test doesn't redo the build.
            wire.direct &= !((costly && demand.stays) || is_kept);
            let at_risk = demand.at_risk && wire.direct && demand.readers == 1 && !matches!(node.op, Op::Each { .. });
            uses.push(wire.read.then_some(Use {
                nondeterministic: wire.nondeterministic,
                feeds_once: stored,
                at_risk,
                heeded: demand.heeded,
            }));
        }
        let nondeterministic = if composite { nondeterministic_in } else { varies }
            || uses.iter().flatten().any(|used| used.nondeterministic);
        if composite {
            let is_remade = !nondeterministic && matches!(node.op, Op::Each { .. });
            let keeps_attempts =
                contents.has(Contents::COMMAND) && (outer.keeps_attempts || is_remade && forks(&node, demands));
            node.outputs.retain(|&wire| wires[wire as usize].read);
            let inputs = node.inputs.iter().map(|&wire| &wires[wire as usize]);
            let (nondeterministic_inputs, itemised_inputs) =
                inputs.map(|wire| (wire.nondeterministic, wire.itemised)).unzip();
            let args = node.args.len() as u32;
            let stops = |stop_early: Option<_>| stop_early.is_some() || !contents.has(Contents::EFFECTS);
            let context = Context {
                args,
                blanket: blanket || nondeterministic_blocks,
                nondeterministic_inputs,
                itemised_inputs,
                input_setbacks: node.inputs.iter().map(|&wire| demands[wire as usize].setback.inside()).collect(),
                input_risks: node.inputs.iter().map(|&wire| wires[wire as usize].risks).collect(),
                is_optional: outer.is_optional
                    || matches!(node.op, Op::Each { stop_early, is_linked: false, .. } if stops(stop_early) && !node.outputs.is_empty()),
                outputs: uses,
                is_copier: false,
                is_linked: outer.is_linked || node.output_for_items().is_some(),
                is_deferred: defers.unwrap_or(outer.is_deferred),
                keeps_attempts,
            };
            self.plan_bodies(&mut node, context, wires);
        }
        let stored = stored || contents.has(Contents::KEEPS_GOING);
        let stores = contents.has(Contents::ONCE) || (stored && contents.has(Contents::UNREPEATABLE));
        let acknowledges = stores || contents.has(Contents::SINK);
        Step {
            node,
            duty: Duty::Own,
            contents: contents.with(Contents::DEFERS, defers == Some(true)),
            acknowledges,
            nondeterministic,
            varies,
            is_relay: false,
            nondeterministic_blocks,
            group: None,
            after: None,
        }
    }

    fn plan_bodies(&mut self, node: &mut Node, mut context: Context, wires: &[Wire]) {
        if matches!(node.op, Op::Each { .. }) {
            context.input_risks[0] = context.input_risks[0].without(Contents::WITNESSED);
            for (risks, &outer) in context.input_risks.iter_mut().zip(&node.inputs).skip(1) {
                let outer = &wires[outer as usize];
                *risks =
                    risks.with(Contents::WITNESSED, outer.nondeterministic && matches!(*outer.shape, Shape::Stream(_)));
            }
        }
        match &mut node.op {
            Op::Scope { body, .. } => *body = self.id(*body, context),
            Op::If { then, otherwise, .. } => {
                *then = self.id(*then, context.clone());
                *otherwise = self.id(*otherwise, context);
            }
            Op::Each { body, is_linked: true, .. } => {
                // An item's first input is made of other items' results, and it starts only if those are sound.
                let results = &wires[node.outputs[0] as usize];
                context.args += 1;
                context.blanket |= context.nondeterministic_inputs[0] || results.nondeterministic;
                (context.nondeterministic_inputs[0], context.itemised_inputs[0]) = (results.nondeterministic, false);
                context.input_setbacks[0] = Setback::default();
                context.input_risks[0] = Contents::POOLED;
                *body = self.id(*body, context);
            }
            Op::Each { body, .. } => {
                context.args += 1;
                context.blanket |= context.nondeterministic_inputs[0];
                if *wires[node.inputs[0] as usize].shape != Shape::Stream(Type::File) {
                    context.nondeterministic_inputs.remove(0);
                    context.itemised_inputs.remove(0);
                    context.input_setbacks.remove(0);
                    context.input_risks.remove(0);
                }
                *body = self.id(*body, context);
            }
            Op::Value | Op::Builtin { .. } | Op::Command(_) => {}
        }
    }
}

fn feeds_once(node: &Node, demands: &[Demand]) -> bool {
    node.outputs.iter().any(|&wire| demands[wire as usize].feeds_once)
}

/// Whether several steps may read what comes of a node. One may then need it again after another has acted on it.
fn forks(node: &Node, demands: &[Demand]) -> bool {
    let outputs = || node.outputs.iter().map(|&wire| demands[wire as usize]);
    outputs().any(|it| it.forks_later) || outputs().map(|it| it.readers).sum::<u32>() > 1
}
