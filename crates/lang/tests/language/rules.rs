//! Asserts what `offshoot_graph::Program` promises an engine.

use offshoot_graph::{CommandOption, Expr, Graph, Node, Op, OptionKind::FileStream, Place, Program, Shape, Type};
use std::collections::{BTreeMap, BTreeSet};

pub fn assert_well_formed(program: &Program) {
    let main = &program.graphs[program.main as usize];
    assert_eq!((main.inputs, main.outputs.len()), (0, 0));
    for (index, parameter) in program.parameters.iter().enumerate() {
        parameter.default.iter().for_each(|default| assert_over(default, index));
    }
    let (mut arg_counts, mut pending) = (BTreeMap::new(), vec![(program.main, program.parameters.len())]);
    pending.extend(program.finally.map(|finally| (finally, program.parameters.len() + 1)));
    while let Some((id, args)) = pending.pop() {
        match arg_counts.insert(id, args) {
            Some(earlier) => assert_eq!(earlier, args, "graph {id} gets the same arguments everywhere"),
            None => pending.extend(assert_graph(program, &program.graphs[id as usize], args)),
        }
    }
    assert_eq!(arg_counts.len(), program.graphs.len(), "every graph is used");
}

/// Gives the graphs that it runs, with how many arguments each gets.
fn assert_graph(program: &Program, graph: &Graph, args: usize) -> Vec<(u32, usize)> {
    graph.values.iter().enumerate().for_each(|(index, value)| assert_over(value, args + index));
    let mut produced: BTreeSet<u32> = (0..graph.inputs).collect();
    let mut bodies = Vec::new();
    for node in &graph.nodes {
        assert!(node.blocks.iter().chain(&node.inputs).all(|wire| produced.contains(wire)), "producers come first");
        assert!(node.outputs.iter().all(|wire| produced.insert(*wire)), "a wire has one producer");
        assert!(shapes(graph, &node.blocks).iter().all(|shape| matches!(shape, Shape::Block(_))));
        let variables = args + graph.values.len() + node.blocks.len();
        expressions(node).into_iter().for_each(|expr| assert_over(expr, variables));
        bodies.extend(assert_node(program, graph, node));
    }
    assert!(produced.into_iter().eq(0..graph.wires.len() as u32), "every wire has a producer");
    let mut labels = Vec::new();
    collect_labels(program, graph, &mut labels);
    assert_eq!(labels.len(), labels.iter().collect::<BTreeSet<_>>().len(), "labels are unique: {labels:?}");
    bodies
}

fn assert_node(program: &Program, graph: &Graph, node: &Node) -> Vec<(u32, usize)> {
    let (mut inputs, outputs) = (forms(graph, &node.inputs), forms(graph, &node.outputs));
    let ports = |id: u32| {
        let body = &program.graphs[id as usize];
        (forms(body, &Vec::from_iter(0..body.inputs)), forms(body, &body.outputs))
    };
    let bodies = match &node.op {
        Op::Scope { body, .. } => vec![*body],
        Op::If { then, otherwise, .. } => vec![*then, *otherwise],
        Op::Each { body, .. } => {
            match inputs.remove(0) {
                "files" => inputs.insert(0, "files"),
                items => assert_eq!(items, "items"),
            }
            let (own_inputs, results) = ports(*body);
            let joined = results.into_iter().map(|form| if form == "block" { "items" } else { form });
            assert_eq!((own_inputs, joined.collect()), (inputs, outputs));
            return vec![(*body, node.args.len() + 1)];
        }
        Op::Command(command) => {
            let form = |option: &CommandOption| if option.row().kind == FileStream { "files" } else { "bytes" };
            assert_eq!(inputs, command.inputs().iter().map(form).collect::<Vec<_>>());
            let failures = (command.on_failure == offshoot_graph::OnFailure::Catch).then_some("items");
            assert_eq!(outputs, ["bytes", "bytes", "files", "block"].into_iter().chain(failures).collect::<Vec<_>>());
            Vec::new()
        }
        Op::Value | Op::Builtin { .. } => {
            let is_caught = matches!((&node.op, &outputs[..]), (Op::Builtin { .. }, [_, "items"]));
            assert!(outputs.len() == 1 || is_caught);
            Vec::new()
        }
    };
    bodies.iter().for_each(|body| assert_eq!(ports(*body), (inputs.clone(), outputs.clone())));
    bodies.into_iter().map(|body| (body, node.args.len())).collect()
}

fn shapes<'g>(graph: &'g Graph, wires: &[u32]) -> Vec<&'g Shape> {
    wires.iter().map(|&wire| &graph.wires[wire as usize]).collect()
}

/// How the wires' pieces are laid out.
fn forms(graph: &Graph, wires: &[u32]) -> Vec<&'static str> {
    let form = |shape: &Shape| match shape {
        Shape::Stream(Type::Byte) => "bytes",
        Shape::Stream(Type::File) => "files",
        Shape::Stream(_) => "items",
        Shape::Block(_) => "block",
    };
    shapes(graph, wires).into_iter().map(form).collect()
}

fn collect_labels<'p>(program: &'p Program, graph: &'p Graph, labels: &mut Vec<&'p str>) {
    for node in &graph.nodes {
        let bodies = match node.op {
            _ if !node.label.is_empty() => {
                labels.push(&node.label);
                continue;
            }
            Op::Scope { body, .. } => vec![body],
            Op::If { then, otherwise, .. } => vec![then, otherwise],
            _ => continue,
        };
        bodies.into_iter().for_each(|body| collect_labels(program, &program.graphs[body as usize], labels));
    }
}

fn expressions(node: &Node) -> Vec<&Expr> {
    let own: Vec<&Expr> = match &node.op {
        Op::If { condition: expr, .. } | Op::Each { width: expr, .. } => vec![expr],
        Op::Scope { place: Place::Engine(n) | Place::Pool { needs: n, .. }, .. } => {
            [&n.tags, &n.os, &n.cpus, &n.memory, &n.disk, &n.gpus, &n.image].into_iter().flatten().collect()
        }
        Op::Command(command) => command.expressions().collect(),
        _ => Vec::new(),
    };
    own.into_iter().chain(&node.args).collect()
}

fn assert_over(expr: &Expr, variables: usize) {
    let text = format!("{expr:?}");
    let used = text.split("Var(").skip(1).filter_map(|rest| rest.split(')').next()?.parse::<usize>().ok());
    assert!(used.max().is_none_or(|highest| highest < variables), "{text} is over {variables} variables");
}
