//! Describes built-ins to the compiler, the planner and the reference page.

use crate::{Fault, Hidden, Start, Treatment};
use offshoot_graph::{Expr, Graph, Node, Op, Shape, Type};
use std::collections::BTreeMap;
use std::sync::Arc;

type Starter = dyn Fn(Start<'_>) -> Result<Box<dyn Treatment>, Fault> + Send + Sync;

#[derive(Clone)]
pub struct Builtin {
    /// As a program would declare it, such as `map<T, U>(items: Stream<T>, f: (T) => U) -> Stream<U>`. A last
    /// parameter may repeat, as in `streams: Stream<T>...`. A name that starts with `_` is that of a
    /// [`Hidden`] step.
    pub signature: &'static str,
    /// Its entry on the reference page, in Markdown.
    pub doc: &'static str,
    pub role: Role,
    pub cost: Cost,
    pub fails: Fails,
    pub takes: Takes,
    pub reads: Reads,
    pub start: Arc<Starter>,
}

impl Builtin {
    pub fn name(&self) -> &'static str {
        self.signature.split(['<', '(']).next().unwrap_or_default()
    }

    /// Whether only the compiler and the planner can call it.
    pub fn is_hidden(&self) -> bool {
        self.name().starts_with('_')
    }
}

/// What of a program's own can make it give a [`Fault::Failed`], which a `try` then catches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fails {
    /// Any fault is the engine's or the outside world's, and ends the run.
    Never,
    /// Only as it starts, on an argument that is out of range.
    OnArguments,
    /// Only where one of its lambdas does. The rule for `OnInput` holds.
    InLambdas,
    /// The message, and all that is emitted up to and in the failing step, must depend only on the input.
    OnInput,
    /// A source. This step is given its arguments first, and gives a failure if there is nothing to read.
    IfMissing(Hidden),
}

/// What a stream parameter accepts, besides a stream of values or of what its signature names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Takes {
    Declared,
    /// A type parameter may be `File`: it passes a file on, or drops it, without holding its body.
    Files,
    /// It may also keep files, and give items that hold them. If it is given any, it has one more lambda: a list of the
    /// [`offshoot_graph::file::FilePlaces`] of each input, and then of its output.
    FilesToKeep,
    /// A value, as a stream of one.
    OneValue,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Pure,
    /// Reads the outside world. It runs on the root, unless its first argument is a URL.
    Source,
    /// Stages its one input until the root acknowledges its saved state. It runs where a source would.
    Sink {
        /// Whether somebody watches it grow, so that it should be acknowledged as often as can be.
        live: bool,
    },
}

/// How much of its inputs a built-in looks at. What it doesn't can cross its engine by reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reads {
    All,
    /// All of it, but only to choose where to cut it. It passes pieces on as they are, and so with their digests.
    Cuts,
    /// Of files, only the headers. It passes on some bodies, or none.
    Headers,
    /// It passes all data on as it comes.
    Nothing,
}

impl Reads {
    pub fn needs_bytes(self) -> bool {
        matches!(self, Self::All | Self::Cuts)
    }
}

/// Decides which thread runs a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cost {
    /// About as fast as copying: always on the engine's own thread.
    Light,
    /// On a worker, unless the piece is small.
    Heavy,
    /// It may wait for a disk or a network, or take long over a small piece: always on a worker, and so is its start.
    Blocking,
}

/// The built-ins that an engine binary knows.
#[derive(Clone, Default)]
pub struct Registry(BTreeMap<&'static str, Builtin>, Option<&'static str>);

impl Registry {
    /// Replaces any built-in of the same name.
    pub fn add(&mut self, builtin: Builtin) {
        self.0.insert(builtin.name(), builtin);
    }

    /// Names the behaviour of a binary's own treatments. Engines then need only agree on this, and not be one and the
    /// same file, so they may be built for several systems.
    pub fn set_version(&mut self, version: &'static str) {
        self.1 = Some(version);
    }

    pub fn version(&self) -> Option<&'static str> {
        self.1
    }

    pub fn get(&self, name: &str) -> Option<&Builtin> {
        self.0.get(name)
    }

    /// How a step can fail, which is `Never` for one that isn't a built-in, or whose lambdas can't.
    pub fn fails(&self, op: &Op) -> Fails {
        let Op::Builtin { name, lambdas } = op else { return Fails::Never };
        match self.get(name).map_or(Fails::Never, |builtin| builtin.fails) {
            Fails::InLambdas if !lambdas.iter().any(Expr::can_fail) => Fails::Never,
            fails => fails,
        }
    }

    /// Whether a built-in could fail on what it reads, given its first input. `to_json` fails only on text that isn't UTF-8.
    pub fn can_reject(&self, op: &Op, input: Option<&Shape>) -> bool {
        match (op, input) {
            (Op::Builtin { name, .. }, Some(Shape::Stream(item) | Shape::Block(item))) if name == "to_json" => {
                holds_text(item)
            }
            (Op::Builtin { lambdas, .. }, _) if self.fails(op) == Fails::InLambdas => {
                lambdas.iter().any(Expr::can_reject)
            }
            _ => self.fails(op) == Fails::OnInput,
        }
    }

    /// Whether a node could fail on its input, its arguments or a missing source. Its bodies aren't looked at.
    pub fn can_fail(&self, graph: &Graph, node: &Node) -> bool {
        let fails_to_start = match &node.op {
            Op::If { condition, .. } => condition.can_reject(),
            Op::Each { width, .. } => !matches!(width, Expr::Const(_)),
            op => matches!(self.fails(op), Fails::OnArguments | Fails::IfMissing(_)),
        };
        fails_to_start || node.args.iter().any(Expr::can_reject) || self.can_reject(&node.op, graph.first_input(node))
    }

    /// Whether any of a graph's own values or nodes could.
    pub fn can_fail_in(&self, graph: &Graph) -> bool {
        graph.values.iter().any(Expr::can_reject) || graph.nodes.iter().any(|node| self.can_fail(graph, node))
    }

    /// In the order of their names.
    pub fn iter(&self) -> impl Iterator<Item = &Builtin> {
        self.0.values()
    }
}

fn holds_text(ty: &Type) -> bool {
    match ty {
        Type::Bool | Type::Int | Type::Float | Type::Byte | Type::Duration => false,
        Type::String | Type::File | Type::Secret => true,
        Type::List(item) | Type::Option(item) => holds_text(item),
        Type::Record(fields) => fields.iter().any(|(_, field)| holds_text(field)),
        Type::Map(key, value) => holds_text(key) || holds_text(value),
    }
}
