//! Checks what [`offshoot_graph::Program`] promises an engine. It runs after every pass, so that a mistake in one is
//! reported by its name, and is never run.

use super::{Owner, walk};
use offshoot_graph::{CommandOption, Expr, Graph, GraphId, Node, OnFailure, Op, OptionKind, Shape, Type, WireId};
use std::collections::HashMap;

type Verdict<T = ()> = Result<T, &'static str>;

/// How a wire's pieces are laid out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Form {
    Bytes,
    Files,
    Items,
    Block,
}

#[derive(Clone, Copy)]
pub struct Rules {
    /// Whether the body of a `try` has its output of failures yet.
    pub guarded: bool,
}

fn require(holds: bool, rule: &'static str) -> Verdict {
    if holds { Ok(()) } else { Err(rule) }
}

/// `entries` are graphs with their numbers of arguments. Gives the first rule that is broken.
pub fn verify(graphs: &[(Graph, Owner)], entries: &[(GraphId, usize)], rules: Rules) -> Verdict {
    for &(entry, _) in entries {
        let (graph, _) = &graphs[entry as usize];
        require(graph.inputs == 0 && graph.outputs.is_empty(), "a program starts with no connections")?;
    }
    let (mut arg_counts, mut pending) = (HashMap::new(), entries.to_vec());
    while let Some((id, args)) = pending.pop() {
        let (graph, owner) = graphs.get(id as usize).ok_or("a body is one of the graphs")?;
        match arg_counts.insert(id, args) {
            Some(_) if *owner != Owner::Treatment => return Err("only a treatment's graph is shared"),
            Some(earlier) => require(earlier == args, "a graph gets the same arguments everywhere")?,
            None => {
                verify_wires(graph)?;
                graph.values.iter().zip(args..).try_for_each(|(value, known)| verify_variables(value, known))?;
                for node in &graph.nodes {
                    let known = args + graph.values.len() + node.blocks.len();
                    walk::expressions(&mut node.clone()).into_iter().try_for_each(|it| verify_variables(it, known))?;
                    pending.extend(verify_ports(graphs, graph, node, rules)?);
                }
            }
        }
    }
    require(!rules.guarded || arg_counts.len() == graphs.len(), "every graph is used")
}

fn verify_variables(expr: &Expr, known: usize) -> Verdict {
    require(walk::variables(expr).into_iter().all(|used| (used as usize) < known), "a variable comes before its use")
}

fn verify_wires(graph: &Graph) -> Verdict {
    let mut made: Vec<_> = (0..graph.wires.len()).map(|wire| wire < graph.inputs as usize).collect();
    let are_made = |made: &[bool], wires: &[WireId]| wires.iter().all(|&wire| made.get(wire as usize) == Some(&true));
    for node in &graph.nodes {
        require(are_made(&made, &node.blocks) && are_made(&made, &node.inputs), "producers come first")?;
        for &wire in &node.outputs {
            let place = made.get_mut(wire as usize);
            require(place.is_some_and(|made| !std::mem::replace(made, true)), "a wire has one producer")?;
        }
    }
    require(!made.contains(&false) && are_made(&made, &graph.outputs), "every wire has a producer")
}

fn forms(graph: &Graph, wires: impl IntoIterator<Item = WireId>) -> Vec<Form> {
    let form = |wire| match graph.wires.get(wire as usize) {
        Some(Shape::Stream(Type::Byte)) => Form::Bytes,
        Some(Shape::Stream(Type::File)) => Form::Files,
        Some(Shape::Stream(_)) => Form::Items,
        _ => Form::Block,
    };
    wires.into_iter().map(form).collect()
}

/// Gives the graphs that the node runs, with how many arguments each gets.
fn verify_ports(graphs: &[(Graph, Owner)], graph: &Graph, node: &Node, rules: Rules) -> Verdict<Vec<(GraphId, usize)>> {
    use Form::{Block, Bytes, Files, Items};
    let [blocks, mut inputs, outputs] =
        [&node.blocks, &node.inputs, &node.outputs].map(|own| forms(graph, own.clone()));
    require(blocks.iter().all(|&form| form == Block), "a step waits only for blocks")?;
    let is_each = matches!(node.op, Op::Each { .. });
    match &node.op {
        Op::Value => require(inputs.is_empty() && outputs == [Block], "a value gives one block")?,
        Op::Builtin { .. } => require(matches!(outputs[..], [_] | [_, Items]), "a built-in has one result")?,
        Op::Command(command) => {
            let failures = (command.on_failure == OnFailure::Catch).then_some(Items);
            let form = |option: &CommandOption| if option.row().kind == OptionKind::FileStream { Files } else { Bytes };
            require(command.inputs().iter().map(form).eq(inputs.iter().copied()), "a command reads what it is given")?;
            require(
                outputs.iter().copied().eq([Bytes, Bytes, Files, Block]
                    .into_iter()
                    .chain(command.pipe_ports().map(|_| Bytes))
                    .chain(failures)),
                "a command has its outputs",
            )?;
        }
        Op::Each { is_linked: true, .. } => {
            require(inputs.first() == Some(&Items) && outputs.first() == Some(&Files), "linked items give files")?;
            inputs[0] = Files;
        }
        Op::Each { body, .. } => match inputs.first() {
            Some(Files)
                if graphs.get(*body as usize).and_then(|(body, _)| body.wires.first())
                    == Some(&Shape::Stream(Type::Byte)) =>
            {
                inputs[0] = Bytes
            }
            Some(Files) => {}
            Some(Items) => _ = inputs.remove(0),
            _ => return Err("an `each` reads files or encoded items"),
        },
        Op::Scope { .. } | Op::If { .. } => {}
    }
    for body in walk::bodies(&node.op) {
        let (body, owner) = graphs.get(body as usize).ok_or("a body is one of the graphs")?;
        let results = forms(body, body.outputs.clone()).into_iter();
        let results = results.map(|form| if is_each && form == Block { Items } else { form });
        let results = results.chain((*owner == Owner::Try && !rules.guarded).then_some(Items));
        require(forms(body, 0..body.inputs) == inputs, "a node's inputs are its body's")?;
        require(results.eq(outputs.iter().copied()), "a node's outputs are its body's")?;
    }
    Ok(walk::bodies(&node.op).into_iter().map(|body| (body, node.args.len() + usize::from(is_each))).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use offshoot_graph::Place;

    const RULES: Rules = Rules { guarded: true };

    /// `main` runs one body twice, which gives a number.
    fn program(owner: Owner) -> Vec<(Graph, Owner)> {
        let node = |op, args, output| Node {
            label: String::new(),
            op,
            blocks: vec![],
            args,
            inputs: vec![],
            outputs: vec![output],
        };
        let call = |output| node(Op::Scope { body: 1, place: Place::Here }, vec![Expr::Var(0)], output);
        let graph = |nodes: Vec<_>, outputs| Graph {
            wires: vec![Shape::Block(Type::Int); nodes.len()],
            nodes,
            outputs,
            ..Graph::default()
        };
        let body = graph(vec![node(Op::Value, vec![Expr::Var(0)], 0)], vec![0]);
        vec![(graph(vec![call(0), call(1)], vec![]), Owner::Treatment), (body, owner)]
    }

    #[test]
    fn each_kind_of_damage_is_named() {
        let damaged = |damage: fn(&mut [(Graph, Owner)])| {
            let mut graphs = program(Owner::Treatment);
            damage(&mut graphs);
            verify(&graphs, &[(0, 1)], RULES).err()
        };
        assert_eq!(damaged(|_| {}), None);
        assert_eq!(damaged(|graphs| graphs[1].1 = Owner::Let), Some("only a treatment's graph is shared"));
        assert_eq!(damaged(|graphs| graphs[1].0.outputs.clear()), Some("a node's outputs are its body's"));
        assert_eq!(damaged(|graphs| graphs[0].0.nodes[0].blocks.push(1)), Some("producers come first"));
        assert_eq!(damaged(|graphs| graphs[0].0.nodes[1].outputs[0] = 0), Some("a wire has one producer"));
        let stray = |graphs: &mut [(Graph, Owner)]| graphs[1].0.nodes[0].args[0] = Expr::Var(1);
        assert_eq!(damaged(stray), Some("a variable comes before its use"));
    }
}
