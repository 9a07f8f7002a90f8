//! Has the hand-offs whose results are bound for object storage upload them there, and send the sink locators.
//!
//! An upload needs its final key from the start. So a hand-off gets one more argument, its result's *route*: a list of the
//! sink's URL, and then a name and an argument for each step that names files, from the sink backwards. Where the route
//! isn't known when the hand-off starts, the bytes go to the sink.
//!
//! The results that an `each` joins for `write` have no keys of their own, and are staged as *pieces*. A tree's file may end
//! before its sink knows that it will appear, so it has none.

use super::joining::join_in_hand_off;
use super::known_text::KnownTexts;
use super::wiring::{DISTANCE_MAX, Reader, Step, Wire, Wiring, builtin_name, is_hand_off};
use crate::emit::file_forms::may_retain;
use crate::emit::walk;
use offshoot_graph::{BinaryOp, Expr, Location, Op, Shape, Type, Value};
use offshoot_treatment::Hidden;
use std::collections::{BTreeMap, BTreeSet};

/// Stands for the route that a graph is given, until [`add_argument`] makes that its first variable.
const GIVEN_ROUTE: u32 = u32::MAX;
/// Writing out a graph's values may double an expression for each.
const ROUTE_TERMS_MAX: usize = 1024;

/// A graph, and a reader in it.
type Reading = (usize, Reader);

#[derive(Clone)]
struct Way {
    /// Over the variables of the graph that the way has come to.
    route: Expr,
    /// The routes of the graphs around that one, as far as the way has come in by their results.
    outer_routes: Vec<Expr>,
    distance: usize,
    is_in_item: bool,
    is_away: bool,
    /// Whether the sink is `write`.
    may_join: bool,
    is_piece: bool,
}

enum Change {
    /// The step gives its bodies this route.
    Pass(Step, Expr),
    /// Bodies become locators here. They are uploaded only if that is inside a hand-off.
    Stage { reading: Reading, route: Expr, is_away: bool, is_piece: bool },
}

/// For each sink on object storage, what [`follow`] finds.
fn ways<'a>(wiring: &'a Wiring, texts: &'a KnownTexts) -> impl Iterator<Item = (Step, Result<Vec<Change>, Reading>)> {
    wiring.calls_of(&["write", "write_files"]).into_iter().filter_map(|sink| {
        let url = &wiring.node(sink).args[0];
        (Location::is_object(texts.of(sink.0, url).folder()) && !may_retain(wiring.node(sink))).then(|| {
            let way = Way {
                route: Expr::List(vec![url.clone()]),
                outer_routes: Vec::new(),
                distance: 0,
                is_in_item: false,
                is_away: false,
                may_join: builtin_name(wiring.node(sink)) == "write",
                is_piece: false,
            };
            (sink, follow(wiring, texts, (sink.0, Reader::Node { node: sink.1, port: 0 }), way))
        })
    })
}

/// Moves the steps that stand in a sink's way, where the hand-off before them can as well run them.
pub fn clear_ways(wiring: &mut Wiring, texts: &KnownTexts) {
    for (_, step) in obstacles(wiring, texts) {
        join_in_hand_off(wiring, step);
    }
}

/// The sinks on object storage that get the bytes of a hand-off's results, each with a step that is to blame.
pub fn obstacles(wiring: &Wiring, texts: &KnownTexts) -> Vec<(Step, Step)> {
    let blamed = |way: Result<Vec<Change>, Reading>| match way {
        Ok(changes) => changes.into_iter().find_map(|change| match change {
            Change::Pass(step, _) => Some(step).filter(|&it| is_hand_off(wiring.node(it)) && has_cached(wiring, it)),
            Change::Stage { .. } => None,
        }),
        Err((graph, reader)) => {
            let wire = Some(wiring.wire_of(graph, reader)).filter(|&wire| comes_from_hand_off(wiring, wire))?;
            let second = wiring.readers(wire).iter().find_map(|&other| match other {
                Reader::Node { node, .. } if other != reader => Some((graph, node)),
                _ => None,
            });
            second.or(wiring.producer(wire).map(|(step, _)| step)).or(wiring.only_caller(graph))
        }
    };
    ways(wiring, texts).filter_map(|(sink, way)| Some((sink, blamed(way)?))).collect()
}

/// Whether a hand-off is upstream, by way of streams of bytes or files.
fn comes_from_hand_off(wiring: &Wiring, wire: Wire) -> bool {
    let (mut seen, mut pending) = (BTreeSet::new(), vec![wire]);
    while let Some(wire) = pending.pop() {
        let producer = wiring.producer(wire).map(|(step, _)| step);
        let Some(step) = producer.or(wiring.only_caller(wire.0)) else { continue };
        let (node, is_away) = (wiring.node(step), |step| is_hand_off(wiring.node(step)));
        let mut bodies = walk::bodies(&node.op).into_iter();
        if producer.is_some() && (is_away(step) || bodies.any(|body| has_step(wiring, body as usize, is_away))) {
            return true;
        }
        let is_bulk = |&it: &Wire| wiring.is_files(it) || *wiring.shape(it) == Shape::Stream(Type::Byte);
        pending.extend(node.inputs.iter().map(|&it| (step.0, it)).filter(|it| is_bulk(it) && seen.insert(*it)));
    }
    false
}

/// Whether it holds a command whose inputs and results the root needs for the cache.
pub fn has_cached(wiring: &Wiring, step: Step) -> bool {
    let is_cached = |step| matches!(&wiring.node(step).op, Op::Command(command) if command.is_cached());
    walk::bodies(&wiring.node(step).op).into_iter().any(|body| has_step(wiring, body as usize, is_cached))
}

/// Says whether it changed anything.
pub fn stage_early(wiring: &mut Wiring, texts: &KnownTexts) -> bool {
    let changes = BTreeMap::from_iter(ways(wiring, texts).filter_map(|(sink, way)| Some((sink, way.ok()?))));
    let (is_changed, mut routes) = (!changes.is_empty(), Vec::new());
    for (sink, changes) in changes {
        wiring.node_mut(sink).args.insert(1, flag(true));
        for change in changes {
            match change {
                Change::Pass(step, route) => {
                    wiring.node_mut(step).args.insert(0, route);
                    if let Op::Each { item_label, weight, .. } = &mut wiring.node_mut(step).op {
                        item_label.iter_mut().chain(weight.as_deref_mut()).for_each(make_room);
                    }
                    routes.extend(walk::bodies(&wiring.node(step).op));
                }
                Change::Stage { reading: (graph, reader), route, is_away, is_piece } => {
                    let url = Expr::Index(route.clone().into(), Expr::Const(Value::Int(0)).into());
                    let has_files = wiring.is_files(wiring.wire_of(graph, reader));
                    let (step, args) = match is_piece {
                        true => (Hidden::StagePiece, vec![url, flag(is_away)]),
                        false => (Hidden::Stage, vec![url, route, flag(has_files), flag(is_away)]),
                    };
                    wiring.add_step(graph, &[reader], step, args);
                }
            }
        }
    }
    wiring.settle();
    routes.into_iter().for_each(|body| add_argument(wiring, body as usize));
    is_changed
}

fn flag(value: bool) -> Expr {
    Expr::Const(Value::Bool(value))
}

/// A step on a way has one result that is read, so no graph is given two routes.
fn add_argument(wiring: &mut Wiring, body: usize) {
    let graph = &mut wiring.graphs[body];
    graph.values.iter_mut().chain(graph.nodes.iter_mut().flat_map(walk::expressions)).for_each(make_room);
}

fn make_room(expr: &mut Expr) {
    walk::rename(expr, &mut |variable| if variable == GIVEN_ROUTE { 0 } else { variable + 1 });
}

/// What it takes for the bodies that reach this reader to come as locators. That needs a hand-off upstream, with only
/// steps that pass whole bodies on between. The error is the reader at which the way ends.
fn follow(wiring: &Wiring, texts: &KnownTexts, reading: Reading, mut way: Way) -> Result<Vec<Change>, Reading> {
    let is_known = |graph: usize, route: &Expr| {
        walk::variables(route).into_iter().all(|variable| variable == GIVEN_ROUTE || variable < texts.variables(graph))
    };
    let (feeders, step) = feeders(wiring, reading).filter(|_| way.distance < DISTANCE_MAX).ok_or(reading)?;
    is_known(reading.0, &way.route).then_some(()).ok_or(reading)?;
    let (node, mut changes) = (wiring.node(step), Vec::new());
    let mut enters = false;
    if step.0 != reading.0 {
        let mut terms_left = ROUTE_TERMS_MAX;
        let outer = way.outer_routes.pop();
        write_out(&mut way.route, &node.args, &wiring.graphs[reading.0].values, outer.as_ref(), &mut terms_left)
            .ok_or(reading)?;
    } else if let Op::Builtin { name, .. } = &node.op {
        let text = |text: &str| Expr::Const(Value::string(text));
        let renaming = match &name[..] {
            "file" => Some(Expr::If(node.args[1].clone().into(), text("executable").into(), text("file").into())),
            "under" | "inside" => Some(text(name)),
            _ => None,
        };
        if let Some(renaming) = renaming {
            let added = Expr::List(vec![renaming, node.args[0].clone()]);
            way.route = Expr::Binary(BinaryOp::Add, way.route.into(), added.into());
        }
    } else {
        // `_stage` can't carry on in the middle of a body. Nor can a command, and an item is short.
        enters = is_hand_off(node) && (way.is_in_item || has_command(wiring, feeders[0].0));
        way.is_piece |= matches!(node.op, Op::Each { .. }) && !wiring.is_files(wiring.wire_of(reading.0, reading.1));
        (way.may_join || !way.is_piece).then_some(()).ok_or(reading)?;
        way.is_in_item |= matches!(node.op, Op::Each { .. });
        way.is_away |= enters;
        changes.push(Change::Pass(step, way.route.clone()));
        way.outer_routes.push(std::mem::replace(&mut way.route, Expr::Var(GIVEN_ROUTE)));
    }
    is_known(feeders[0].0, &way.route).then_some(()).ok_or(reading)?;
    way.distance += 1;
    let further: Vec<_> = feeders.iter().map(|&feeder| follow(wiring, texts, feeder, way.clone())).collect();
    if let Some(&Err(end)) = further.first().filter(|_| !enters && further.iter().all(Result::is_err)) {
        return Err(end);
    }
    let here = |reading| {
        vec![Change::Stage { reading, route: way.route.clone(), is_away: way.is_away, is_piece: way.is_piece }]
    };
    changes.extend(further.into_iter().zip(feeders).flat_map(|(further, it)| further.unwrap_or_else(|_| here(it))));
    Ok(changes)
}

/// Turns an expression over a graph's variables into one over those of its caller, which gives it `args` and `route`.
fn write_out(
    expr: &mut Expr,
    args: &[Expr],
    values: &[Expr],
    route: Option<&Expr>,
    terms_left: &mut usize,
) -> Option<()> {
    *terms_left = terms_left.checked_sub(1)?;
    match *expr {
        Expr::Var(GIVEN_ROUTE) => *expr = route?.clone(),
        Expr::Var(variable) if (variable as usize) < args.len() => *expr = args[variable as usize].clone(),
        Expr::Var(variable) => {
            *expr = values.get(variable as usize - args.len())?.clone();
            write_out(expr, args, values, route, terms_left)?;
        }
        _ => expr.children_mut().into_iter().try_for_each(|it| write_out(it, args, values, route, terms_left))?,
    }
    Some(())
}

/// The readers whose bodies are passed on whole and unread to this reader alone, and the step that does it.
///
/// A locator is no copy of its body, so no connection that may have to be settled can carry one. One may if its producer
/// has a second reader, or if it enters a graph in which a sink's result is waited for.
fn feeders(wiring: &Wiring, (graph, reader): Reading) -> Option<(Vec<Reading>, Step)> {
    let wire = wiring.wire_of(graph, reader);
    if wiring.readers(wire).len() > 1 {
        return None;
    }
    let inputs = |step: Step, ports: std::ops::Range<usize>| {
        (!ports.is_empty()).then(|| (ports.map(|port| (step.0, Reader::Node { node: step.1, port })).collect(), step))
    };
    if wire.1 < wiring.graphs[graph].inputs {
        let caller = wiring.only_caller(graph).filter(|&step| matches!(wiring.node(step).op, Op::Scope { .. }))?;
        return inputs(caller, wire.1 as usize..wire.1 as usize + 1).filter(|_| !awaits_a_sink(wiring, graph));
    }
    let (step, port) = wiring.producer(wire)?;
    let (node, is_files) = (wiring.node(step), wiring.is_files(wire));
    match (&node.op, builtin_name(node), Hidden::of(&node.op)) {
        _ if node.output_for_items().is_some() => None,
        _ if node.outputs.iter().any(|&other| other != wire.1 && is_used(wiring, (graph, other))) => None,
        (Op::Each { .. } | Op::Scope { .. } | Op::If { .. }, ..) => {
            let results: Vec<_> = wiring.own_bodies(step)?.into_iter().map(|it| (it, Reader::Output(port))).collect();
            let is_alike = |&(body, result): &Reading| wiring.shape(wiring.wire_of(body, result)) == wiring.shape(wire);
            results.iter().all(is_alike).then_some((results, step))
        }
        _ if port > 0 => None,
        (_, "file" | "inside" | "under", _) | (.., Some(Hidden::Copy | Hidden::Item | Hidden::Until)) => {
            inputs(step, 0..1)
        }
        (_, "concat", _) if is_files => inputs(step, 0..node.inputs.len()),
        _ => None,
    }
}

/// Whether a step reads it, here or in a graph around.
fn is_used(wiring: &Wiring, wire: Wire) -> bool {
    let mut pending = vec![wire];
    while let Some(wire) = pending.pop() {
        if wiring.graphs[wire.0].nodes.iter().any(|node| node.blocks.contains(&wire.1)) {
            return true;
        }
        for reader in wiring.readers(wire) {
            let (Reader::Output(port), Some(caller)) = (reader, wiring.only_caller(wire.0)) else { return true };
            if wiring.node(caller).output_for_items().is_some() {
                return true;
            }
            pending.push((caller.0, wiring.node(caller).outputs[*port]));
        }
    }
    false
}

fn awaits_a_sink(wiring: &Wiring, graph: usize) -> bool {
    has_step(wiring, graph, |step| {
        let node = wiring.node(step);
        matches!(builtin_name(node), "write" | "write_files" | "append" | "publish" | "stdout")
            && is_used(wiring, (step.0, node.outputs[0]))
    })
}

fn has_command(wiring: &Wiring, graph: usize) -> bool {
    has_step(wiring, graph, |step| matches!(wiring.node(step).op, Op::Command(_)))
}

/// At any depth.
fn has_step(wiring: &Wiring, graph: usize, is_wanted: impl Fn(Step) -> bool) -> bool {
    let (mut seen, mut pending) = (BTreeSet::new(), vec![graph]);
    while let Some(graph) = pending.pop() {
        for (at, node) in wiring.graphs[graph].nodes.iter().enumerate() {
            if is_wanted((graph, at)) {
                return true;
            }
            pending.extend(walk::bodies(&node.op).into_iter().map(|body| body as usize).filter(|&it| seen.insert(it)));
        }
    }
    false
}
