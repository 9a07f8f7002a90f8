//! Works out, from the steps that read a stream of files, what the steps that make it must put in it.
//!
//! A maker is told its [`FileForm`]. An `each` whose files reach a command's `files` notes the item in each of them, so
//! that the command can tell a clash between items from an overlay.

use super::walk;
use offshoot_graph::{CommandOption, Expr, FileForm, Graph, Node, Op, Shape, Type, Value, WireId};
use offshoot_treatment::Hidden;
use std::collections::BTreeSet;

/// They make files from a tree, and take its form as a last argument.
const MAKERS: [&str; 2] = ["read_files", "untar"];
/// In a run of the first form, these too must give what they gave then.
const CHANGED: [&str; 3] = ["gzip", "write_files", "_missing_read_files"];
/// They read files all together, or pass them on so. Any other step is taken to part them.
const KEEP_TOGETHER: [&str; 3] = ["tar", "concat", "under"];
const FORWARDERS: [Hidden; 6] =
    [Hidden::Copy, Hidden::Enter, Hidden::Recover, Hidden::Salvage, Hidden::Unless, Hidden::WholeFiles];

#[derive(Clone, Copy, PartialEq)]
struct Need {
    form: FileForm,
    is_laid_out: bool,
}

impl Need {
    fn of(form: FileForm) -> Self {
        Self { form, is_laid_out: false }
    }

    fn and(self, other: Self) -> Self {
        Self { form: self.form.max(other.form), is_laid_out: self.is_laid_out || other.is_laid_out }
    }
}

/// By graph and wire.
type Needs = Vec<Vec<Need>>;

pub fn choose(graphs: &mut [Graph], of_run: FileForm) {
    let mut needs: Needs = graphs.iter().map(|graph| vec![Need::of(FileForm::Tree); graph.wires.len()]).collect();
    let is_first = of_run == FileForm::First;
    while !is_first && (0..graphs.len()).fold(false, |has_grown, id| spread(graphs, id, &mut needs) | has_grown) {}
    let mut noted = BTreeSet::new();
    for (graph, needs) in graphs.iter_mut().zip(needs) {
        for node in &mut graph.nodes {
            let outputs = node.outputs.iter().map(|&wire| needs[wire as usize]);
            let form = if is_first { of_run } else { outputs.clone().fold(FileForm::Tree, |f, need| f.max(need.form)) };
            let is_told = is_one_of(node, &MAKERS) || is_first && is_one_of(node, &CHANGED);
            match &mut node.op {
                Op::Builtin { .. } if is_told => node.args.push(Expr::Const(form.to_argument())),
                Op::Command(command) => {
                    command.kept_form = form;
                    // Its times differ between attempts. Readers must start again with it, or they would get a mixture.
                    if outputs.clone().any(|need| need.is_laid_out) {
                        command.options.remove(&CommandOption::Repeatable);
                    }
                }
                Op::Each { body, .. } => {
                    noted.extend(outputs.enumerate().filter(|(_, need)| need.is_laid_out).map(|(at, _)| (*body, at)));
                }
                _ => {}
            }
        }
    }
    noted.into_iter().for_each(|(body, output)| note_item(&mut graphs[body as usize], output));
}

fn is_one_of(node: &Node, names: &[&str]) -> bool {
    matches!(&node.op, Op::Builtin { name, .. } if names.contains(&name.as_str()))
}

fn note_item(body: &mut Graph, output: usize) {
    let noted = body.wires.len() as WireId;
    body.wires.push(Shape::Stream(Type::File));
    body.nodes.push(Node {
        label: String::new(),
        op: Hidden::Item.op(),
        blocks: Vec::new(),
        args: Vec::new(),
        inputs: vec![std::mem::replace(&mut body.outputs[output], noted)],
        outputs: vec![noted],
    });
}

/// What a step without a body needs of its files, apart from what its own readers need.
fn own_need(node: &Node) -> Option<Need> {
    Some(Need::of(match &node.op {
        Op::Command(command) if command.has(CommandOption::Files) => {
            return Some(Need { form: FileForm::Tree, is_laid_out: true });
        }
        _ if is_one_of(node, &KEEP_TOGETHER) || is_one_of(node, &FORWARDERS.map(Hidden::name)) => FileForm::Tree,
        _ if is_one_of(node, &["write_files"]) && is_local(&node.args[0]) => FileForm::Tree,
        _ if is_one_of(node, &[Hidden::Content.name()]) => FileForm::Readable,
        Op::Builtin { .. } => FileForm::Separable,
        _ => return None,
    }))
}

/// Whether a path is sure not to be an object store's, which has no hard links.
fn is_local(path: &Expr) -> bool {
    match path {
        Expr::Const(Value::String(text)) => !text.contains(&b':'),
        Expr::Interpolate(parts) => {
            matches!(&parts[..], [start @ Expr::Const(Value::String(text)), ..] if is_local(start) && text.contains(&b'/'))
        }
        _ => false,
    }
}

/// Passes needs upstream in one graph, and into and out of its bodies. Says whether any grew.
fn spread(graphs: &[Graph], id: usize, needs: &mut Needs) -> bool {
    let mut has_grown = false;
    let mut add = |needs: &mut Needs, graph: usize, wire: WireId, need: Need| {
        let known = &mut needs[graph][wire as usize];
        if known.and(need) != *known && graphs[graph].wires[wire as usize] == Shape::Stream(Type::File) {
            (*known, has_grown) = (known.and(need), true);
        }
    };
    for node in graphs[id].nodes.iter().rev() {
        if let Some(own) = own_need(node) {
            let passed_on = node.outputs.iter().filter(|_| matches!(node.op, Op::Builtin { .. }));
            let need = passed_on.fold(own, |need, &wire| need.and(needs[id][wire as usize]));
            node.inputs.iter().for_each(|&wire| add(needs, id, wire, need));
        }
        for body in walk::bodies(&node.op).into_iter().map(|body| body as usize) {
            for (&inner, &outer) in graphs[body].outputs.iter().zip(&node.outputs) {
                add(needs, body, inner, needs[id][outer as usize]);
            }
            // The items of an `each` are an input of its body only if they are files.
            for (&outer, inner) in node.inputs.iter().rev().zip((0..graphs[body].inputs as usize).rev()) {
                add(needs, id, outer, needs[body][inner]);
            }
            if let Op::Each { .. } = node.op {
                add(needs, id, node.inputs[0], Need::of(FileForm::Separable));
            }
        }
    }
    has_grown
}
