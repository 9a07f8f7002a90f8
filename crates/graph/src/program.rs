//! The graph that the compiler emits.
//!
//! A program is a set of graphs that refer to one another by number, so recursion needs no special form. A running
//! graph has *variables*: the arguments that it was started with, and then its own `values`.

use crate::{Command, CommandOption, CommandOutput, Expr, NeedsExpr, OnFailure, Shape, Type};
use serde::{Deserialize, Serialize};

/// A place in [`Program::graphs`].
pub type GraphId = u32;
/// A place in [`Graph::wires`].
pub type WireId = u32;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Program {
    pub graphs: Vec<Graph>,
    /// It has no inputs or outputs, and its arguments are `parameters`, in order.
    pub main: GraphId,
    pub parameters: Vec<Parameter>,
    /// Runs once `main` has ended in any way. Its arguments are `main`'s, and then a record of three texts: the
    /// step that failed, the reason, and the name of the run's status.
    pub finally: Option<GraphId>,
    /// A run has stored it with its arguments, so no lint refuses those.
    #[serde(skip)]
    pub is_recorded: bool,
    /// It calls `identity`.
    #[serde(skip)]
    pub has_identity: bool,
}

impl Program {
    /// Whether it reads `stdin()`, or has a `live` command.
    pub fn may_be_endless(&self) -> bool {
        self.graphs.iter().flat_map(|graph| &graph.nodes).any(|node| match &node.op {
            Op::Command(command) => command.has(CommandOption::Live),
            Op::Builtin { name, .. } => name == "stdin",
            _ => false,
        })
    }

    /// Has each command that could be taken from an earlier run look there first.
    pub fn reuse(&mut self) {
        let may_be_endless = self.may_be_endless();
        for node in self.graphs.iter_mut().flat_map(|graph| &mut graph.nodes) {
            if let Op::Command(command) = &mut node.op {
                // What it gives would be acknowledged only at its end.
                command.is_reused =
                    command.may_be_reused() && !(may_be_endless && command.has(CommandOption::Repeatable));
            }
        }
    }

    /// With even an empty one, a run ends only once every command of `main` is known to have stopped.
    pub fn ensure_finally(&mut self) {
        if self.finally.is_none() {
            self.finally = Some(self.graphs.len() as GraphId);
            self.graphs.push(Graph::default());
        }
    }

    /// Makes every failing command that would have ended the run stop only what depends on it.
    pub fn keep_going(&mut self) {
        for node in self.graphs.iter_mut().flat_map(|graph| &mut graph.nodes) {
            let on_failure = match &mut node.op {
                Op::Command(command) => &mut command.on_failure,
                Op::Each { stop_early: Some(on_failure), .. } => on_failure,
                _ => continue,
            };
            *on_failure = OnFailure::KeepGoing.max(*on_failure);
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parameter {
    pub name: String,
    pub ty: Type,
    /// Over the parameters before it.
    pub default: Option<Expr>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Graph {
    /// Evaluated in order when the graph starts. Each is over the variables so far, and becomes the next one.
    pub values: Vec<Expr>,
    /// Every connection. Each but the inputs is the output of exactly one node, and has any number of readers.
    pub wires: Vec<Shape>,
    /// The first `inputs` wires come from outside.
    pub inputs: u32,
    /// Any wires, inputs and repeats included.
    pub outputs: Vec<WireId>,
    /// Producers come before their readers.
    pub nodes: Vec<Node>,
}

impl Graph {
    /// The shape of the first input of one of its nodes.
    pub fn first_input(&self, node: &Node) -> Option<&Shape> {
        node.inputs.first().map(|&wire| &self.wires[wire as usize])
    }
}

/// One step. It starts once all of `blocks` have arrived. Its expressions, those in `op` too, are over the graph's
/// variables followed by the values of `blocks`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    /// Its part of a subgraph's name, such as `movie` or `encode`. Parts are joined by `/`, and an empty one adds
    /// nothing. An item of `each` adds `[3]`, with no `/`.
    pub label: String,
    pub op: Op,
    pub blocks: Vec<WireId>,
    pub args: Vec<Expr>,
    /// Connections that it reads while it runs.
    pub inputs: Vec<WireId>,
    pub outputs: Vec<WireId>,
}

impl Node {
    /// Where a command has this among its outputs.
    pub fn port_of(&self, output: CommandOutput) -> usize {
        match &self.op {
            Op::Command(command) if output == CommandOutput::Failures => command.pipe_ports().end,
            _ => output as usize,
        }
    }

    /// The output of a linked `each` that its own items read parts of, whether or not any step reads it.
    pub fn output_for_items(&self) -> Option<WireId> {
        matches!(self.op, Op::Each { is_linked: true, .. }).then(|| self.outputs[0])
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Op {
    /// Gives `args[0]` as a block.
    Value,
    /// A registered treatment. `args` are its value parameters in order, and then whatever its lambdas capture.
    /// A lambda is over all of `args` followed by its own parameters. If a `try` catches its failure, that is
    /// described on a second output.
    Builtin { name: String, lambdas: Vec<Expr> },
    /// Its inputs are the streams that its options give, in the options' order. Its outputs are those of
    /// [`crate::CommandOutput`], in order, with its `output_pipes` before the last, which only a caught command has.
    Command(Box<Command>),
    /// Runs `body` with `args`, on the node's own inputs and outputs. Every call of a treatment, every `let` that
    /// holds nodes and every `on` is one, so each can be moved while it runs.
    Scope { body: GraphId, place: Place },
    /// Like a local scope over one of two graphs, which have the same arguments, inputs and outputs.
    If { condition: Expr, then: GraphId, otherwise: GraphId },
    /// Runs `body` for each item of `inputs[0]`, which is never a `Stream<Byte>`, and joins the results' pieces.
    /// The body's arguments are `args` and then the item, or a `File`'s record. Its inputs are a stream of
    /// that one file, if the items are files, and then `inputs[1..]`. A body may take the file's bytes instead.
    Each {
        body: GraphId,
        width: Expr,
        /// If it stops with its readers: what becomes of a failure in an item that one needs. The failures are then its
        /// last output, and its body's.
        stop_early: Option<OnFailure>,
        /// What stands for an item in names, in place of its number. It is over the body's arguments.
        item_label: Option<Expr>,
        /// About how much work an item is, as a number. It is over those arguments too.
        weight: Option<Box<Expr>>,
        /// Whether its items are files whose bodies are only locators, so that reading ahead costs little.
        has_locators: bool,
        /// Whether items wait for one another. Each is then a record whose first field has the numbers of earlier items.
        /// It starts once their first outputs, which are files, have ended, and its body's first input is those, joined.
        is_linked: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Place {
    Here,
    /// Never written by the compiler: the planner wraps sources and sinks in it.
    Root,
    /// Nor is this: the place of the hand-off around it, which waits for a miss. See [`crate::waits_for_miss`].
    Deferred,
    Engine(Box<NeedsExpr>),
    Pool {
        needs: Box<NeedsExpr>,
        size: Expr,
        slots: Expr,
        /// Its `min` and its `idle`. Each gives an optional value.
        shrinking: Box<[Expr; 2]>,
        /// For a pool with a name: a variable that is passed on unchanged from the `values` of the graph that declares it,
        /// and never into a hand-off. Its value tells the declarations of a program apart.
        named: Option<Expr>,
    },
}
