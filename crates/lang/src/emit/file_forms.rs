//! Works out, from the steps that read a stream of files, what the steps that make it must put in it.
//!
//! A maker is told its [`FileForm`]. An `each` whose files reach a command's `files` or `tar` notes the item in each of
//! them, so that those can tell a clash between items from an overlay.

use super::local_paths::LocalPaths;
use super::walk;
use offshoot_graph::{CommandOption, Expr, FileForm, Graph, GraphId, Node, Op, Program, Shape, Type, Value, WireId};
use offshoot_treatment::Hidden;
use std::collections::BTreeSet;

/// They make files from a tree, and take its form as a last argument.
const MAKERS: [&str; 2] = ["read_files", "untar"];
/// They read files all together, or pass them on so. Any other step is taken to part them.
const KEEP_TOGETHER: [&str; 3] = ["tar", "concat", "under"];
const FORWARDERS: [Hidden; 9] = [
    Hidden::Copy,
    Hidden::Enter,
    Hidden::Item,
    Hidden::Recover,
    Hidden::Salvage,
    Hidden::Sized,
    Hidden::Unless,
    Hidden::Until,
    Hidden::WholeFiles,
];

#[derive(Clone, Copy, PartialEq)]
struct Need {
    form: FileForm,
    is_laid_out: bool,
    is_packed: bool,
    times: Times,
    modes: Modes,
    /// Whether they reach `write_files` or `tar`, whose work may outlast a failure.
    is_saved: bool,
}

/// What becomes of the modes of the files' folders.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Modes {
    Unused,
    Applied,
    /// A step on the way may leave out the folders that are items of their own.
    AppliedAfterParting,
}

/// What becomes of the files' times. They differ between attempts, though no digest shows it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Times {
    Unseen,
    Saved,
    Packed,
}

impl Need {
    fn of(form: FileForm) -> Self {
        Self { form, is_laid_out: false, is_packed: false, times: Times::Unseen, modes: Modes::Unused, is_saved: false }
    }

    /// The same before a step that may part the files.
    fn parted(self) -> Self {
        let modes = if self.modes == Modes::Unused { Modes::Unused } else { Modes::AppliedAfterParting };
        Self { modes, ..self.and(Self::of(FileForm::Separable)) }
    }

    fn and(self, other: Self) -> Self {
        Self {
            form: self.form.max(other.form),
            is_laid_out: self.is_laid_out || other.is_laid_out,
            is_packed: self.is_packed || other.is_packed,
            times: self.times.max(other.times),
            modes: self.modes.max(other.modes),
            is_saved: self.is_saved || other.is_saved,
        }
    }
}

/// By graph and wire.
type Needs = Vec<Vec<Need>>;

/// `entries` are the graphs that a run starts, each with its number of arguments.
pub fn choose(graphs: &mut [Graph], entries: &[(GraphId, usize)]) {
    super::packed_paths::choose(graphs);
    let (needs, mut noted) = (settle(graphs, entries, &[]), BTreeSet::new());
    for (graph, needs) in graphs.iter_mut().zip(needs) {
        for Node { op, outputs, .. } in &mut graph.nodes {
            for (output, need) in outputs.iter().map(|&wire| needs[wire as usize]).enumerate() {
                match op {
                    Op::Each { body, .. } if need.is_laid_out || need.is_packed => _ = noted.insert((*body, output)),
                    // Its readers must start again with it, or get a mixture.
                    Op::Command(command) if need.is_laid_out || need.times != Times::Unseen => {
                        command.options.remove(&CommandOption::Repeatable);
                        command.has_times_packed |= need.times == Times::Packed;
                    }
                    _ => {}
                }
            }
        }
    }
    noted.into_iter().for_each(|(body, output)| note_item(&mut graphs[body as usize], output));
}

/// Lets a run's files carry less, where its arguments show that they are saved on a disk and not in an object store,
/// which has no hard links. It also lets bodies travel as [`super::locators`]. The same
/// arguments must be given whenever the run is resumed.
pub fn fit_to_arguments(program: &mut Program, arguments: &[Value]) {
    let entries = entries_of(program, arguments);
    settle(&mut program.graphs, &entries, arguments);
    super::locators::introduce(program, &known_arguments(&entries, arguments));
}

/// The graphs that a run starts, with how many arguments each takes.
fn entries_of(program: &Program, arguments: &[Value]) -> Vec<(GraphId, usize)> {
    [(program.main, arguments.len())].into_iter().chain(program.finally.map(|id| (id, arguments.len() + 1))).collect()
}

pub fn known_entries(program: &Program, arguments: &[Value]) -> Vec<(GraphId, Vec<Option<Value>>)> {
    known_arguments(&entries_of(program, arguments), arguments)
}

fn known_arguments(entries: &[(GraphId, usize)], arguments: &[Value]) -> Vec<(GraphId, Vec<Option<Value>>)> {
    entries.iter().map(|&(id, count)| (id, (0..count).map(|at| arguments.get(at).cloned()).collect())).collect()
}

/// Tells each maker its form.
fn settle(graphs: &mut [Graph], entries: &[(GraphId, usize)], arguments: &[Value]) -> Needs {
    let paths = LocalPaths::find(graphs, known_arguments(entries, arguments));
    let mut needs: Needs = graphs.iter().map(|graph| vec![Need::of(FileForm::Tree); graph.wires.len()]).collect();
    while (0..graphs.len()).fold(false, |has_grown, id| spread(graphs, id, &paths, &mut needs) | has_grown) {}
    for (graph, needs) in graphs.iter_mut().zip(&needs) {
        for node in &mut graph.nodes {
            let form = node.outputs.iter().map(|&wire| needs[wire as usize].form).max();
            if is_one_of(node, &["untar"]) {
                let Need { modes, is_saved, .. } = needs[node.outputs[0] as usize];
                let is_caught = node.outputs.len() > 1;
                // Only the first is the program's own.
                node.args.truncate(1);
                node.args.extend(
                    [modes == Modes::AppliedAfterParting, is_saved, is_caught].map(|it| Expr::Const(Value::Bool(it))),
                );
            }
            tell(node, form.unwrap_or(FileForm::Tree));
        }
    }
    needs
}

fn tell(node: &mut Node, form: FileForm) {
    if is_one_of(node, &MAKERS) {
        // None of them takes a record of its own.
        node.args.pop_if(|last| matches!(last, Expr::Const(Value::Record(_))));
        node.args.push(Expr::Const(form.to_argument()));
    } else if let Op::Command(command) = &mut node.op {
        command.kept_form = form;
    }
}

fn is_one_of(node: &Node, names: &[&str]) -> bool {
    matches!(&node.op, Op::Builtin { name, .. } if names.contains(&name.as_str()))
}

/// Whether it is a `write_files` that may remove files. Such a one takes each whole, and on the root.
pub(super) fn may_retain(node: &Node) -> bool {
    let is_none = |retain: &Expr| {
        walk::variables(retain).is_empty()
            && offshoot_graph::eval(retain, &[], 1 << 10).is_ok_and(|it| it.as_slice().is_empty())
    };
    is_one_of(node, &["write_files"]) && !node.args[1..].last().is_none_or(is_none)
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
fn own_need(node: &Node, is_local: impl Fn(&Expr) -> bool) -> Option<Need> {
    let times = match &node.op {
        _ if is_one_of(node, &["tar"])
            && node.args.first().is_some_and(|it| *it != Expr::Const(Value::Bool(false))) =>
        {
            Times::Packed
        }
        _ if is_one_of(node, &["write_files"]) => Times::Saved,
        _ => Times::Unseen,
    };
    let form = match &node.op {
        Op::Command(command)
            if [CommandOption::Files, CommandOption::Shared, CommandOption::ItemFiles, CommandOption::Mounted]
                .iter()
                .any(|&it| command.has(it)) =>
        {
            return Some(Need { is_laid_out: true, modes: Modes::Applied, ..Need::of(FileForm::Tree) });
        }
        _ if is_one_of(node, &KEEP_TOGETHER) || is_one_of(node, &FORWARDERS.map(Hidden::name)) => FileForm::Tree,
        _ if is_one_of(node, &["write_files"]) && is_local(&node.args[0]) && !may_retain(node) => FileForm::Tree,
        _ if is_one_of(node, &[Hidden::Content.name()]) => FileForm::Readable,
        Op::Builtin { .. } => FileForm::Separable,
        _ => return None,
    };
    let modes = if is_one_of(node, &["tar", "write_files"]) { Modes::Applied } else { Modes::Unused };
    Some(Need {
        times,
        modes,
        is_packed: is_one_of(node, &["tar"]),
        is_saved: modes == Modes::Applied,
        ..Need::of(form)
    })
}

/// Passes needs upstream in one graph, and into and out of its bodies. Says whether any grew.
fn spread(graphs: &[Graph], id: usize, paths: &LocalPaths, needs: &mut Needs) -> bool {
    let mut has_grown = false;
    let mut add = |needs: &mut Needs, graph: usize, wire: WireId, need: Need| {
        let known = &mut needs[graph][wire as usize];
        if known.and(need) != *known && graphs[graph].wires[wire as usize] == Shape::Stream(Type::File) {
            (*known, has_grown) = (known.and(need), true);
        }
    };
    for node in graphs[id].nodes.iter().rev() {
        if let Some(own) = own_need(node, |path| paths.is_local(id, path)) {
            let passed_on = node.outputs.iter().filter(|_| matches!(node.op, Op::Builtin { .. }));
            let later = passed_on.map(|&wire| needs[id][wire as usize]);
            let need =
                later.map(|need| if own.form > FileForm::Tree { need.parted() } else { need }).fold(own, Need::and);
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
            if let Some(files) = node.output_for_items() {
                add(needs, id, files, needs[body][0].and(Need::of(FileForm::Separable)));
            } else if let Op::Each { .. } = node.op {
                add(needs, id, node.inputs[0], needs[id][node.inputs[0] as usize].parted());
            }
        }
    }
    has_grown
}
