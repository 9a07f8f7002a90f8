//! What to draw, whatever the format.

use crate::check::Ty;
use crate::limits::NESTING_MAX;
use offshoot_graph::{Expr, GraphId, NeedsExpr, Node, Op, Place, Program, Shape, Value};

/// Calls of calls can multiply without end. Past this many parts, a subgraph is drawn as one step.
const PARTS_MAX: usize = 2_000;

/// A `name` is the subgraph's, as events give it, without the numbers of items.
pub enum Part {
    Step { id: usize, label: String, name: String },
    Cluster(Cluster),
}

pub struct Cluster {
    pub id: usize,
    pub label: String,
    pub name: String,
    /// Whether it runs on another engine.
    pub cut: bool,
    pub parts: Vec<Part>,
}

pub enum Line {
    Stream,
    Block,
    Recursion,
}

pub struct Edge {
    pub from: usize,
    pub to: usize,
    pub line: Line,
    pub label: String,
}

pub struct Picture {
    pub parts: Vec<Part>,
    pub edges: Vec<Edge>,
}

/// The step that feeds a wire, if one does.
type Feeder = Option<usize>;

struct Painter<'p> {
    program: &'p Program,
    next_id: usize,
    edges: Vec<Edge>,
    /// The graphs being drawn, each with the first step drawn in it.
    open: Vec<(GraphId, Option<usize>)>,
    /// The labels of the nodes being drawn.
    labels: Vec<&'p str>,
}

impl Picture {
    pub fn of(program: &Program) -> Self {
        let mut painter = Painter { program, next_id: 0, edges: Vec::new(), open: Vec::new(), labels: Vec::new() };
        let (parts, _) = painter.graph(program.main, Vec::new());
        Self { parts, edges: painter.edges }
    }
}

impl Painter<'_> {
    fn id(&mut self) -> usize {
        self.next_id += 1;
        self.next_id
    }

    fn name(&self) -> String {
        self.labels.iter().copied().filter(|label| !label.is_empty()).collect::<Vec<_>>().join("/")
    }

    /// Gives its parts, and what feeds its outputs.
    fn graph(&mut self, id: GraphId, mut feeders: Vec<Feeder>) -> (Vec<Part>, Vec<Feeder>) {
        let graph = &self.program.graphs[id as usize];
        feeders.resize(graph.wires.len(), None);
        self.open.push((id, None));
        let mut parts = Vec::new();
        for node in &graph.nodes {
            let read = |wires: &[u32]| wires.iter().map(|&w| (feeders[w as usize], &graph.wires[w as usize])).collect();
            let (blocks, inputs): (Vec<_>, Vec<_>) = (read(&node.blocks), read(&node.inputs));
            if let (true, Some(&(feeder, _))) = (only_guards(node), inputs.first()) {
                feeders[node.outputs[0] as usize] = feeder;
                continue;
            }
            let shapes: Vec<_> = node.outputs.iter().map(|&wire| &graph.wires[wire as usize]).collect();
            self.labels.push(&node.label);
            let (part, outputs) = self.node(node, &blocks, &inputs, &shapes);
            self.labels.pop();
            parts.push(part);
            node.outputs.iter().zip(outputs).for_each(|(&wire, feeder)| feeders[wire as usize] = feeder);
        }
        self.open.pop();
        (parts, graph.outputs.iter().map(|&wire| feeders[wire as usize]).collect())
    }

    fn step(&mut self, label: &str, reads: &[(Feeder, &Shape)]) -> (Part, Feeder) {
        let id = self.id();
        self.open.iter_mut().for_each(|(_, first)| _ = first.get_or_insert(id));
        for (from, shape) in reads.iter().filter_map(|(feeder, shape)| Some(((*feeder)?, shape))) {
            let (line, label) = match shape {
                Shape::Stream(item) => (Line::Stream, format!("Stream<{}>", Ty::from(item))),
                Shape::Block(value) => (Line::Block, format!("Block<{}>", Ty::from(value))),
            };
            self.edges.push(Edge { from, to: id, line, label });
        }
        (Part::Step { id, label: label.into(), name: self.name() }, Some(id))
    }

    fn cluster(&mut self, label: String, cut: bool, parts: Vec<Part>) -> Part {
        Part::Cluster(Cluster { id: self.id(), label, name: self.name(), cut, parts })
    }

    fn node(
        &mut self,
        node: &Node,
        blocks: &[(Feeder, &Shape)],
        inputs: &[(Feeder, &Shape)],
        outputs: &[&Shape],
    ) -> (Part, Vec<Feeder>) {
        let room = self.next_id < PARTS_MAX && self.open.len() < NESTING_MAX;
        let feeders = || inputs.iter().map(|(feeder, _)| *feeder).collect::<Vec<_>>();
        match &node.op {
            Op::Scope { body, place } => {
                let again = self.open.iter().find(|(open, _)| open == body).map(|(_, first)| *first);
                let (parts, outputs) = match again {
                    None if room => self.scope(*body, blocks, feeders()),
                    _ => {
                        let (step, id) = self.step(&title(node), &[blocks, inputs].concat());
                        let back = |(from, to)| Edge { from, to, line: Line::Recursion, label: "again".into() };
                        self.edges.extend(id.zip(again.flatten()).map(back));
                        (vec![step], vec![id; outputs.len()])
                    }
                };
                let label = format!("{}{}", node.label, place_text(place));
                (
                    self.cluster(label.trim().into(), matches!(place, Place::Engine(_) | Place::Pool { .. }), parts),
                    outputs,
                )
            }
            Op::Each { body, width, .. } if room => {
                let (step, item) = self.step("item", &[blocks, &inputs[..1]].concat());
                let own = self.program.graphs[*body as usize].inputs as usize + 1 - inputs.len();
                let (parts, outputs) = self.graph(*body, [vec![item; own], feeders()[1..].to_vec()].concat());
                let label = format!("{} (width: {})", title(node), constant(width));
                let outputs = outputs.into_iter().map(|feeder| feeder.or(item)).collect();
                (self.cluster(label, false, [step].into_iter().chain(parts).collect()), outputs)
            }
            Op::If { then, otherwise, .. } if room => {
                self.choice([("then", *then), ("else", *otherwise)], blocks, feeders(), outputs)
            }
            _ => {
                let (step, id) = self.step(&title(node), &[blocks, inputs].concat());
                (step, vec![id; outputs.len()])
            }
        }
    }

    fn scope(&mut self, body: GraphId, blocks: &[(Feeder, &Shape)], inputs: Vec<Feeder>) -> (Vec<Part>, Vec<Feeder>) {
        let wait = (!blocks.is_empty()).then(|| self.step("wait", blocks).0);
        let (parts, outputs) = self.graph(body, inputs);
        (wait.into_iter().chain(parts).collect(), outputs)
    }

    /// The results of both branches meet in one step, so that every wire has one feeder.
    fn choice(
        &mut self,
        branches: [(&str, GraphId); 2],
        blocks: &[(Feeder, &Shape)],
        inputs: Vec<Feeder>,
        shapes: &[&Shape],
    ) -> (Part, Vec<Feeder>) {
        let (mut parts, mut reads) = (Vec::new(), blocks.to_vec());
        for (label, body) in branches {
            let (inner, outputs) = self.graph(body, inputs.clone());
            reads.extend(outputs.into_iter().zip(shapes.iter().copied()));
            if !inner.is_empty() {
                parts.push(self.cluster(label.into(), false, inner));
            }
        }
        let (step, id) = self.step("choose", &reads);
        parts.push(step);
        (self.cluster("if".into(), false, parts), vec![id; shapes.len()])
    }
}

/// Whether it only passes a connection on, as part of a `try`.
fn only_guards(node: &Node) -> bool {
    use offshoot_treatment::Hidden::{self, Content, Enter, Failures, Item, Recover, Unless};
    matches!(
        (Hidden::of(&node.op), node.inputs.len()),
        (Some(Content | Enter | Item | Recover | Unless), _) | (Some(Failures), 1)
    )
}

fn title(node: &Node) -> String {
    match &node.op {
        _ if !node.label.is_empty() => node.label.clone(),
        Op::Builtin { name, .. } => name.trim_start_matches('_').into(),
        Op::Command(_) => "command".into(),
        Op::Each { .. } => "each".into(),
        Op::If { .. } => "if".into(),
        Op::Value | Op::Scope { .. } => "block".into(),
    }
}

fn place_text(place: &Place) -> String {
    let (kind, needs, own) = match place {
        Place::Here | Place::Root | Place::Deferred => return String::new(),
        Place::Engine(needs) => ("engine", needs, Vec::new()),
        Place::Pool { named: Some(_), .. } => return " on a named pool".into(),
        Place::Pool { needs, size, slots, .. } => ("pool", needs, vec![("size", Some(size)), ("slots", Some(slots))]),
    };
    let NeedsExpr { tags, os, cpus, memory, disk, gpus, image, arch, gpu_thousandths, prefer } = &**needs;
    let gpus = &match gpu_thousandths {
        Some(Expr::Const(share)) => {
            Some(Expr::Const(Value::Float(share.as_int() as f64 / offshoot_graph::Needs::WHOLE_GPU as f64)))
        }
        _ => gpus.clone(),
    };
    let names = ["tags", "os", "cpus", "memory", "disk", "gpus", "image", "arch", "prefer"];
    let settings = own
        .into_iter()
        .chain(names.into_iter().zip([tags, os, cpus, memory, disk, gpus, image, arch, prefer].map(Option::as_ref)));
    let settings: Vec<_> = settings.filter_map(|(name, expr)| Some(format!("{name}: {}", constant(expr?)))).collect();
    format!(" on {kind}({})", settings.join(", "))
}

/// `?` for what is known only when the program runs.
fn constant(expr: &Expr) -> String {
    match expr {
        Expr::Const(Value::Int(number)) => number.to_string(),
        Expr::Const(Value::Float(number)) => number.to_string(),
        Expr::Const(text @ Value::String(_)) => format!("{:?}", text.to_text()),
        Expr::Const(Value::List(items)) => constant(&Expr::List(items.iter().cloned().map(Expr::Const).collect())),
        Expr::List(items) => format!("[{}]", items.iter().map(constant).collect::<Vec<_>>().join(", ")),
        _ => "?".into(),
    }
}
