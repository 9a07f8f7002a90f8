//! Finds each `try` whose streams are saved, while nothing asks whether they were cut short.

use super::{Builder, Owner, is_sink, runs_once, walk};
use offshoot_graph::{Expr, Graph, GraphId, Node, Op, Shape, WireId};
use offshoot_treatment::{Fails, Hidden, Registry, Start};

/// What becomes of a wire.
type Fate = u8;
/// Something does more with it than pass it on.
const HEEDED: Fate = 1;
/// It, or what is made of it, reaches a sink or a `once` command.
const SAVED: Fate = 2;
/// Its value or its items are used, and not only waited for or counted.
const READ: Fate = 4;

/// By graph and wire. A treatment's wire has the fates that it has in any of its calls.
fn find_fates(builder: &Builder, registry: &Registry) -> Vec<Vec<Fate>> {
    let mut fates: Vec<_> = builder.graphs.iter().map(|(graph, _)| vec![0; graph.wires.len()]).collect();
    let ids = 0..builder.graphs.len();
    let mut sweep = |has_grown, id| spread(builder, registry, id, &mut fates) | has_grown;
    while ids.clone().chain(ids.clone().rev()).fold(false, &mut sweep) {}
    fates
}

/// The bodies of those whose first result nothing reads.
pub fn tries_with_unread_values(builder: &Builder, registry: &Registry) -> Vec<GraphId> {
    let mut found = Vec::new();
    for ((graph, _), fates) in builder.graphs.iter().zip(find_fates(builder, registry)) {
        for node in &graph.nodes {
            let tries = walk::bodies(&node.op).into_iter().filter(|&body| builder.owner(body) == Owner::Try);
            found.extend(tries.filter(|_| fates[node.outputs[0] as usize] & HEEDED == 0));
        }
    }
    found
}

/// Gives their bodies.
pub fn unheeded_tries(builder: &Builder, registry: &Registry) -> Vec<GraphId> {
    let (fates, mut found) = (find_fates(builder, registry), Vec::new());
    for ((graph, _), fates) in builder.graphs.iter().zip(&fates) {
        for node in &graph.nodes {
            if let (Op::Scope { body, .. }, Some((&failures, results))) = (&node.op, node.outputs.split_last())
                && builder.owner(*body) == Owner::Try
                && fates[failures as usize] & HEEDED == 0
                && has_unheeded_stream(builder, registry, *body, |port| fates[results[port] as usize])
            {
                found.push(*body);
            }
        }
    }
    found
}

/// The command that gives an output of a graph, by its place and those of the scopes around it. A value may be made of its
/// status, and a stream may pass steps that can't cut it short.
fn command_behind(
    builder: &Builder,
    registry: &Registry,
    mut id: GraphId,
    port: usize,
) -> Option<Vec<(GraphId, usize)>> {
    let (mut way, mut wire) = (Vec::new(), *builder.graphs[id as usize].0.outputs.get(port)?);
    loop {
        let graph = &builder.graphs[id as usize].0;
        let place = graph.nodes.iter().position(|node| node.outputs.contains(&wire))?;
        let node = &graph.nodes[place];
        match (&node.op, &node.blocks[..], &node.inputs[..]) {
            (Op::Command(_), ..) => return Some([way, vec![(id, place)]].concat()),
            (Op::Scope { body, .. }, ..) if !way.contains(&(id, place)) => {
                way.push((id, place));
                let port = node.outputs.iter().position(|&it| it == wire)?;
                (id, wire) = (*body, *builder.graphs[*body as usize].0.outputs.get(port)?);
            }
            (Op::Value, &[block], _) => wire = block,
            (Op::Builtin { .. }, [], &[input]) if is_sure_stream(graph, node, registry) => wire = input,
            _ => return None,
        }
    }
}

/// Whether a built-in gives a stream, and can't fail. One that checks its arguments is started, if they are constants.
fn is_sure_stream(graph: &Graph, node: &Node, registry: &Registry) -> bool {
    let shape = |&wire: &WireId| graph.wires[wire as usize].clone();
    let (Op::Builtin { name, lambdas }, Some(output @ Shape::Stream(_))) = (&node.op, node.outputs.first().map(shape))
    else {
        return false;
    };
    let constants = node.args.iter().map(|arg| if let Expr::Const(value) = arg { Some(value.clone()) } else { None });
    match (registry.fails(&node.op), registry.get(name), Option::<Vec<_>>::from_iter(constants)) {
        (Fails::Never, ..) => !node.args.iter().any(Expr::can_fail),
        (Fails::OnArguments, Some(builtin), Some(args)) => (builtin.start)(Start {
            name,
            path: &[],
            args: &args,
            lambdas,
            inputs: &Vec::from_iter(node.inputs.iter().map(shape)),
            output: &output,
            state: None,
            generation: 0,
            value_bytes_max: usize::MAX,
            scratch: "".as_ref(),
        })
        .is_ok(),
        _ => false,
    }
}

/// A command's `status` is missing if its streams were cut short, so reading that is as good as reading `ok`.
fn has_unheeded_stream(builder: &Builder, registry: &Registry, body: GraphId, fate_of: impl Fn(usize) -> Fate) -> bool {
    let graph = &builder.graphs[body as usize].0;
    let maker = |port: usize| command_behind(builder, registry, body, port);
    let (streams, blocks): (Vec<_>, Vec<_>) = (0..graph.outputs.len())
        .partition(|&port| matches!(graph.wires[graph.outputs[port] as usize], Shape::Stream(_)));
    let read = Vec::from_iter(blocks.into_iter().filter(|&port| fate_of(port) & READ != 0).filter_map(maker));
    streams.into_iter().any(|port| fate_of(port) & SAVED != 0 && !maker(port).is_some_and(|it| read.contains(&it)))
}

/// Whether it is one of the steps by which a `try` makes its `ok` and `failures`, and hands them on.
fn only_passes_on(node: &Node) -> bool {
    match &node.op {
        Op::Value => !node.args[0].can_fail(),
        op => node.label == "try" || Hidden::of(op) == Some(Hidden::Recover),
    }
}

/// Passes fates upstream in one graph, and into and out of its bodies. Says whether any grew.
fn spread(builder: &Builder, registry: &Registry, id: usize, fates: &mut [Vec<Fate>]) -> bool {
    let mut has_grown = false;
    let mut add = |fates: &mut [Vec<Fate>], graph: usize, wire: WireId, fate: Fate| {
        let known = &mut fates[graph][wire as usize];
        has_grown |= fate & !*known != 0;
        *known |= fate;
    };
    let saves = |op: &Op| is_sink(op, registry) || runs_once(op);
    for node in builder.graphs[id].0.nodes.iter().rev() {
        let later = node.outputs.iter().fold(0, |all, &wire| all | fates[id][wire as usize]);
        let own = match &node.op {
            _ if only_passes_on(node) => later,
            op if saves(op) => HEEDED | READ | SAVED,
            Op::Each { body, .. } if builder.reaches(*body, saves) => HEEDED | READ | SAVED,
            Op::Each { .. } | Op::Command(_) => HEEDED | READ | later,
            Op::Builtin { lambdas, .. } if !lambdas.is_empty() => HEEDED | READ | later,
            Op::Builtin { name, .. } if &**name != "count" => HEEDED | later,
            _ => HEEDED | later & !READ,
        };
        let bodies = walk::bodies(&node.op);
        let read_here = if bodies.is_empty() { node.inputs.len() } else { matches!(node.op, Op::Each { .. }).into() };
        // The rest are the blocks of a sink's `after`.
        let passed_on = if Hidden::of(&node.op) == Some(Hidden::Until) { 1 } else { read_here };
        node.inputs[..passed_on].iter().for_each(|&wire| add(fates, id, wire, own));
        node.blocks
            .iter()
            .chain(&node.inputs[passed_on..read_here])
            .for_each(|&wire| add(fates, id, wire, own & HEEDED));
        if !node.blocks.is_empty() {
            let as_value = match &node.op {
                _ if only_passes_on(node) => own,
                // It only chooses what is saved.
                Op::If { .. } | Op::Each { .. } => HEEDED | READ,
                Op::Scope { body, .. } if builder.reaches(*body, saves) => HEEDED | READ | SAVED,
                _ => own | READ,
            };
            let mut copy = node.clone();
            let used =
                walk::expressions(&mut copy).into_iter().flat_map(|it| builder.blocks_used(id as GraphId, node, it));
            used.for_each(|wire| add(fates, id, wire, as_value));
        }
        for body in bodies.into_iter().map(|body| body as usize) {
            let inner = &builder.graphs[body].0;
            for (&inner, &outer) in inner.outputs.iter().zip(&node.outputs) {
                // A block of a failed `try` is missing, and not cut short.
                let is_whole = builder.owner(body as GraphId) == Owner::Try
                    && matches!(builder.graphs[body].0.wires[inner as usize], Shape::Block(_));
                add(fates, body, inner, fates[id][outer as usize] & if is_whole { HEEDED } else { !0 });
            }
            // The items of an `each` are an input of its body only if they are files.
            for (&outer, inner) in node.inputs.iter().rev().zip((0..inner.inputs as usize).rev()) {
                add(fates, id, outer, fates[body][inner]);
            }
        }
    }
    has_grown
}
