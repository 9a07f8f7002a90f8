//! Follows the results that arrive however a step went: those of a `try`, and of a command with `check: false`.

use super::wiring::{Wiring, reach, stops_reading};
use super::{Symbol, walk};
use offshoot_graph::{BinaryOp, Expr, Function, Op};
use offshoot_treatment::{Hidden, Registry, Role};
use std::collections::{HashMap, HashSet};

/// The outputs of one such step.
pub struct Outcome {
    pub results: Vec<Symbol>,
    /// Whether its blocks are `none` after a failure.
    pub is_caught: bool,
}

/// How one symbol is made of another.
#[derive(Clone)]
enum Way {
    Plain,
    Unwrapped,
    /// From the start of a stream, which says nothing of its end.
    Begun,
    /// As a `try`'s `failures`, by which a program says that it means either way.
    Listed,
    /// By a branch of an `if` over these.
    Chosen(Vec<Symbol>),
}

#[derive(Default)]
pub struct Derivations {
    made_of: HashMap<Symbol, Vec<(Symbol, Way)>>,
    /// For each `try`'s `failures`, the stream that it lists.
    listed: HashMap<Symbol, Symbol>,
}

pub struct Spread {
    /// What can tell how it went.
    pub telling: HashSet<Symbol>,
    /// What arrives after a failure too, though the program hasn't looked.
    pub blind: HashSet<Symbol>,
}

fn unwraps(expr: &Expr) -> bool {
    matches!(expr, Expr::Call(Function::Unwrap, _)) || expr.children().into_iter().any(unwraps)
}

pub fn only_computes(op: &Op, registry: &Registry) -> bool {
    let Op::Builtin { name, .. } = op else { return *op == Op::Value };
    Hidden::of(op) != Some(Hidden::Fail) && registry.get(name).is_none_or(|builtin| builtin.role == Role::Pure)
}

impl Derivations {
    /// The results of commands and sinks speak only for themselves.
    pub fn new(wiring: &Wiring, registry: &Registry) -> Self {
        let lists = wiring.nodes().filter(|(.., node)| node.label == "try" && node.inputs.len() == 1);
        let listed = lists.filter_map(|(.., node)| Some((*node.outputs.first()?, node.inputs[0]))).collect();
        let mut all = Self { listed, ..Self::default() };
        wiring.values().for_each(|(symbol, expr)| all.add_expr(expr, *symbol, &Way::Plain));
        for (.., node) in wiring.nodes() {
            wiring.passed_in(node).iter().for_each(|(given, port)| all.add_expr(given, *port, &Way::Plain));
            for (port, &output) in node.outputs.iter().enumerate() {
                let way = match &node.op {
                    Op::If { condition, .. } => Way::Chosen(walk::variables(condition)),
                    _ if all.listed.contains_key(&output) => Way::Listed,
                    op if stops_reading(op) => Way::Begun,
                    Op::Builtin { lambdas, .. } if lambdas.iter().any(unwraps) => Way::Unwrapped,
                    _ => Way::Plain,
                };
                wiring.passed_out(node, port).into_iter().for_each(|inner| all.add(inner, output, &way));
                if only_computes(&node.op, registry) {
                    node.inputs.iter().for_each(|&input| all.add(input, output, &way));
                    node.args.iter().for_each(|arg| all.add_expr(arg, output, &way));
                }
            }
        }
        all
    }

    fn add(&mut self, from: Symbol, to: Symbol, way: &Way) {
        self.made_of.entry(from).or_default().push((to, way.clone()));
    }

    fn add_expr(&mut self, expr: &Expr, to: Symbol, way: &Way) {
        match expr {
            Expr::Var(from) => self.add(*from, to, way),
            // A `try`'s `ok`.
            Expr::Binary(BinaryOp::Equal, count, _)
                if let Expr::Call(Function::Len, list) = &**count
                    && let [Expr::Var(list)] = list[..]
                    && let Some(&failures) = self.listed.get(&list) =>
            {
                self.add(failures, to, way)
            }
            Expr::Call(Function::Unwrap, option) => self.add_expr(&option[0], to, &Way::Unwrapped),
            _ => expr.children().into_iter().for_each(|child| self.add_expr(child, to, way)),
        }
    }

    pub fn spread(&self, outcome: &Outcome, wiring: &Wiring) -> Spread {
        let follow = |starts: &[Symbol], passes: &dyn Fn(&Way) -> bool| {
            reach(starts.iter().copied(), |from| {
                self.made_of.get(from).into_iter().flatten().filter(|(_, way)| passes(way)).map(|(to, _)| *to)
            })
        };
        let (streams, blocks): (Vec<_>, Vec<_>) = outcome.results.iter().partition(|&&it| wiring.is_stream(it));
        let blocks = Vec::from_iter(blocks.into_iter().map(|it| self.listed.get(&it).copied().unwrap_or(it)));
        let telling = follow(&blocks, &|_| true);
        let passes = |way: &Way, is_stream: bool| match way {
            Way::Plain => true,
            Way::Unwrapped => is_stream || !outcome.is_caught,
            Way::Begun => !is_stream,
            Way::Listed => false,
            Way::Chosen(condition) => !condition.iter().any(|it| telling.contains(it)),
        };
        let mut blind = follow(&blocks, &|way| passes(way, false));
        blind.extend(follow(&streams, &|way| passes(way, true)));
        Spread { telling, blind }
    }
}
