//! Ties commands to the approvals before and behind them.

use super::wiring::{Wiring, awaited, may_not_end, reach, reads};
use super::{Builder, Symbol, walk};
use offshoot_graph::{CommandOption, Expr, Graph, GraphId, Node, Op, OptionKind, Shape, Type, Value, WireId};
use offshoot_treatment::Hidden;
use std::collections::{HashMap, HashSet};

/// A connection or a value, or else the start of a graph.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Point {
    Symbol(Symbol),
    Start(GraphId),
}

fn is_approval(op: &Op) -> bool {
    Hidden::of(op) == Some(Hidden::Approval)
}

fn is_live(op: &Op) -> bool {
    matches!(op, Op::Command(command) if command.has(CommandOption::Live))
}

fn has_approval(builder: &Builder) -> bool {
    builder.graphs.iter().flat_map(|(graph, _)| &graph.nodes).any(|node| is_approval(&node.op))
}

pub fn bind_to_approvals(builder: &mut Builder) {
    if !has_approval(builder) {
        return;
    }
    let wiring = Wiring::new(builder);
    let (approved, held) = (approved_commands(&wiring), held_inputs(&wiring, &answers(&wiring)).0);
    for (id, at) in approved {
        if let Op::Command(command) = &mut builder.graphs[id as usize].0.nodes[at].op {
            command.options.remove(&CommandOption::Repeatable);
        }
    }
    for (id, holds) in held {
        hold(&mut builder.graphs[id as usize].0, &holds);
    }
}

/// Those that an approval waits for. Their output must be saved, which that of a `repeatable` one isn't.
fn approved_commands(wiring: &Wiring) -> Vec<(GraphId, usize)> {
    let mut rests_on = HashMap::<Point, Vec<Point>>::new();
    let mut add = |point, start: Option<GraphId>, symbols: Vec<Symbol>| {
        let earlier = symbols.into_iter().map(Point::Symbol).chain(start.map(Point::Start));
        rests_on.entry(point).or_default().extend(earlier);
    };
    wiring.values().for_each(|(symbol, expr)| add(Point::Symbol(*symbol), None, walk::variables(expr)));
    // What a `live` command gives is saved as it comes.
    for (id, _, node) in wiring.nodes().filter(|(.., node)| !is_live(&node.op)) {
        let bodies = walk::bodies(&node.op);
        let items = node.inputs.first().filter(|_| matches!(node.op, Op::Each { .. }));
        for &body in &bodies {
            add(Point::Start(body), Some(id), awaited(node).into_iter().chain(items.copied()).collect());
        }
        for (given, port) in wiring.passed_in(node) {
            add(Point::Symbol(port), None, walk::variables(&given));
        }
        for (port, &output) in node.outputs.iter().enumerate() {
            let made_of = if bodies.is_empty() { reads(node) } else { wiring.passed_out(node, port) };
            add(Point::Symbol(output), bodies.first().copied().or(Some(id)), made_of);
        }
    }
    let approvals = wiring.nodes().filter(|(.., node)| is_approval(&node.op));
    let behind = reach(approvals.map(|(.., node)| Point::Symbol(node.outputs[0])), |point| {
        rests_on.remove(point).unwrap_or_default()
    });
    let is_behind = |node: &Node| node.outputs.iter().any(|&output| behind.contains(&Point::Symbol(output)));
    wiring.nodes().filter(|(.., node)| is_behind(node)).map(|(id, at, _)| (id, at)).collect()
}

/// How much of an input a command waits for.
#[derive(Clone, Copy)]
enum Hold {
    Start,
    /// Some of it may come before an answer that the rest depends on.
    End,
}

/// By a node's place, and then by its input.
type Holds = HashMap<usize, Vec<(usize, Hold)>>;

/// The piped inputs that depend on these answers, and whether holding them keeps every command from starting too soon.
fn held_inputs(wiring: &Wiring, answers: &[Symbol]) -> (HashMap<GraphId, Holds>, bool) {
    let (mut later, mut flows) = (HashMap::<Symbol, Vec<Symbol>>::new(), HashMap::<Symbol, Vec<Symbol>>::new());
    let mut add = |earlier: Vec<Symbol>, symbol: Symbol, is_plain: bool| {
        for from in earlier {
            later.entry(from).or_default().push(symbol);
            if is_plain && wiring.is_stream(from) && wiring.is_stream(symbol) {
                flows.entry(from).or_default().push(symbol);
            }
        }
    };
    wiring.values().for_each(|(symbol, expr)| add(walk::variables(expr), *symbol, true));
    for (.., node) in wiring.nodes() {
        wiring.passed_in(node).into_iter().for_each(|(given, port)| add(walk::variables(&given), port, true));
        for (port, &output) in node.outputs.iter().enumerate() {
            let own = match node.op {
                Op::Scope { .. } | Op::If { .. } => awaited(node),
                Op::Each { .. } => [awaited(node), vec![node.inputs[0]]].concat(),
                _ => reads(node),
            };
            let is_held = matches!(node.op, Op::Command(_)) && !is_live(&node.op);
            add([own, wiring.passed_out(node, port)].concat(), output, !is_held);
        }
    }
    let outputs = |wanted: &dyn Fn(&Node) -> bool| {
        Vec::from_iter(wiring.nodes().filter(|(.., node)| wanted(node)).flat_map(|(.., node)| node.outputs.clone()))
    };
    let follow = |starts: Vec<Symbol>, ways: &HashMap<Symbol, Vec<Symbol>>, passes: &dyn Fn(Symbol) -> bool| {
        let starts = starts.into_iter().filter(|&it| passes(it));
        reach(starts, |from| ways.get(from).into_iter().flatten().copied().filter(|&it| passes(it)))
    };
    let answered: HashSet<_> = follow(answers.into(), &later, &|_| true);
    let is_answered = |symbol: &Symbol| answered.contains(symbol);
    // These give some of their output before they have had all that it is made of.
    let joins = |node: &Node| match &node.op {
        Op::Each { body, .. } => {
            let items_differ = |op: &Op| is_approval(op) || matches!(op, Op::If { .. });
            wiring.sketch(*body).draft.outputs.iter().any(is_answered) && wiring.builder.reaches(*body, items_differ)
        }
        Op::Builtin { .. } => node.inputs.iter().skip(1).any(is_answered),
        op => is_live(op) && node.inputs.iter().any(is_answered),
    };
    let partly = follow(outputs(&joins), &flows, &|_| true);
    let endless = follow(outputs(&|node| may_not_end(&node.op)), &later, &|it| wiring.is_stream(it));

    let (mut held, mut early) = (HashMap::<GraphId, Holds>::new(), Vec::new());
    for (id, at, node) in wiring.nodes().filter(|(.., node)| !is_live(&node.op)) {
        let Op::Command(command) = &node.op else { continue };
        for (input, (option, symbol)) in command.inputs().into_iter().zip(&node.inputs).enumerate() {
            if option.row().kind != OptionKind::FileStream && is_answered(symbol) {
                let hold = if partly.contains(symbol) && !endless.contains(symbol) { Hold::End } else { Hold::Start };
                held.entry(id).or_default().entry(at).or_default().push((input, hold));
                early.extend((partly.contains(symbol) && endless.contains(symbol)).then_some((id, node)));
            }
        }
    }
    let if_unheld = |&(id, node): &(GraphId, &Node)| (!awaited(node).iter().any(is_answered)).then_some(id);
    let around =
        reach(early.iter().filter_map(if_unheld), |&id| wiring.users[id as usize].iter().filter_map(if_unheld));
    (held, around.into_iter().all(|id| !wiring.users[id as usize].is_empty()))
}

/// An answer that a command would start before, since it comes late in an input that may never end.
pub fn unawaited_approval(wiring: &Wiring) -> Option<Symbol> {
    let answers = answers(wiring);
    let is_awaited = |answers: &[Symbol]| held_inputs(wiring, answers).1;
    let may_be_late = wiring.nodes().any(|(.., node)| may_not_end(&node.op));
    answers.into_iter().filter(|_| may_be_late).find(|&answer| !is_awaited(&[answer]))
}

fn answers(wiring: &Wiring) -> Vec<Symbol> {
    wiring.nodes().filter(|(.., node)| is_approval(&node.op)).map(|(.., node)| node.outputs[0]).collect()
}

/// Has each of these commands wait for a count of its input.
fn hold(graph: &mut Graph, holds: &Holds) {
    fn add(graph: &mut Graph, name: &str, args: Vec<Expr>, input: WireId, shape: Shape) -> WireId {
        let (op, output) = (Op::Builtin { name: name.into(), lambdas: Vec::new() }, graph.wires.len() as WireId);
        let (inputs, outputs) = (vec![input], vec![output]);
        graph.wires.push(shape);
        graph.nodes.push(Node { label: String::new(), op, blocks: Vec::new(), args, inputs, outputs });
        output
    }
    for (at, mut node) in std::mem::take(&mut graph.nodes).into_iter().enumerate() {
        for &(input, hold) in holds.get(&at).into_iter().flatten() {
            let (input, one) = (node.inputs[input], vec![Expr::Const(Value::Int(1))]);
            let awaited = match hold {
                Hold::Start => add(graph, "take", one, input, Shape::Stream(Type::Byte)),
                Hold::End => input,
            };
            node.blocks.push(add(graph, "count", Vec::new(), awaited, Shape::Block(Type::Int)));
        }
        graph.nodes.push(node);
    }
}
