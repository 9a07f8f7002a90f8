//! Follows the results that arrive however a step went: those of a `try`, and of a command with `check: false`.

use super::crossings::{Crossing, reach_by_calls};
use super::wiring::{Wiring, stops_reading};
use super::{Symbol, is_sink, walk};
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
    /// Under another name.
    Same,
    Plain,
    /// As `unwrap` of just that symbol.
    Unwrapped,
    /// From the start of a stream, which says nothing of its end.
    Begun,
    /// As a `try`'s `failures`, by which a program says that it means either way.
    Listed,
    /// As the result of a sink, which saves whatever came.
    Saved,
    /// By a branch of an `if` over these.
    Chosen(Vec<Symbol>),
}

#[derive(Default)]
pub struct Derivations {
    made_of: HashMap<Symbol, Vec<(Symbol, Way, Crossing)>>,
    /// For each `try`'s `failures`, the stream that it lists.
    listed: HashMap<Symbol, Symbol>,
}

pub struct Spread {
    /// What can tell how it went.
    pub telling: HashSet<Symbol>,
    /// What arrives after a failure too, though the program hasn't looked.
    pub blind: HashSet<Symbol>,
    /// The same, with what sinks give once they have saved it.
    pub blind_or_saved: HashSet<Symbol>,
    /// How many ways were followed to find these.
    pub steps: usize,
}

pub fn only_computes(op: &Op, registry: &Registry) -> bool {
    let Op::Builtin { name, .. } = op else { return *op == Op::Value };
    Hidden::of(op) != Some(Hidden::Fail) && registry.get(name).is_none_or(|builtin| builtin.role == Role::Pure)
}

impl Derivations {
    /// The results of commands speak only for themselves.
    pub fn new(wiring: &Wiring, registry: &Registry) -> Self {
        let lists = wiring.nodes().filter(|(.., node)| node.label == "try" && node.inputs.len() == 1);
        let listed = lists.filter_map(|(.., node)| Some((*node.outputs.first()?, node.inputs[0]))).collect();
        let mut all = Self { listed, ..Self::default() };
        wiring.values().for_each(|(symbol, expr)| all.add_expr(expr, *symbol, &Way::Same, Crossing::Within));
        for (id, at, node) in wiring.nodes() {
            let [into, out_of] = Crossing::of(&wiring.builder.graphs, (id, at), node);
            wiring.passed_in(node).iter().for_each(|(given, port)| all.add_expr(given, *port, &Way::Same, into));
            for (port, &output) in node.outputs.iter().enumerate() {
                let way = match &node.op {
                    Op::If { condition, .. } => Way::Chosen(walk::variables(condition)),
                    _ if all.listed.contains_key(&output) => Way::Listed,
                    op if is_sink(op, registry) => Way::Saved,
                    op if stops_reading(op) => Way::Begun,
                    Op::Value | Op::Scope { .. } => Way::Same,
                    _ => Way::Plain,
                };
                wiring.passed_out(node, port).into_iter().for_each(|inner| all.add(inner, output, &way, out_of));
                if only_computes(&node.op, registry) || is_sink(&node.op, registry) {
                    node.inputs.iter().for_each(|&input| all.add(input, output, &way, Crossing::Within));
                    node.args.iter().for_each(|arg| all.add_expr(arg, output, &way, Crossing::Within));
                }
            }
        }
        all
    }

    fn add(&mut self, from: Symbol, to: Symbol, way: &Way, crossing: Crossing) {
        self.made_of.entry(from).or_default().push((to, way.clone(), crossing));
    }

    fn add_expr(&mut self, expr: &Expr, to: Symbol, way: &Way, crossing: Crossing) {
        let within = if let Way::Same = way { &Way::Plain } else { way };
        match expr {
            Expr::Var(from) => self.add(*from, to, way, crossing),
            // A `try`'s `ok`.
            Expr::Binary(BinaryOp::Equal, count, _)
                if let Expr::Call(Function::Len, list) = &**count
                    && let [Expr::Var(list)] = list[..]
                    && let Some(&failures) = self.listed.get(&list) =>
            {
                self.add(failures, to, within, crossing)
            }
            Expr::Call(Function::Unwrap, option) if let [Expr::Var(from)] = option[..] => {
                self.add(from, to, &Way::Unwrapped, crossing)
            }
            _ => expr.children().into_iter().for_each(|child| self.add_expr(child, to, within, crossing)),
        }
    }

    pub fn spread(&self, outcome: &Outcome, wiring: &Wiring) -> Spread {
        let mut steps = 0;
        // Each symbol comes with whether it is still a value of the `try` itself, which is `none` after a failure.
        let mut follow = |starts: &[Symbol], are_optional: bool, passes: &dyn Fn(&Way) -> bool| {
            let found = reach_by_calls(starts.iter().map(|&start| (start, are_optional)), |(from, is_itself)| {
                let ways = self.made_of.get(&from).map_or(&[][..], Vec::as_slice);
                steps += ways.len();
                let ways =
                    ways.iter().filter(move |(_, way, _)| passes(way) && !(is_itself && matches!(way, Way::Unwrapped)));
                ways.map(move |(to, way, crossing)| ((*to, is_itself && matches!(way, Way::Same)), *crossing))
            });
            HashSet::from_iter(found.into_iter().map(|(symbol, _)| symbol))
        };
        let (streams, blocks): (Vec<_>, Vec<_>) = outcome.results.iter().partition(|&&it| wiring.is_stream(it));
        let blocks = Vec::from_iter(blocks.into_iter().map(|it| self.listed.get(&it).copied().unwrap_or(it)));
        let telling = follow(&blocks, false, &|way| !matches!(way, Way::Saved));
        let passes = |way: &Way, is_stream: bool| match way {
            Way::Same | Way::Plain | Way::Unwrapped | Way::Saved => true,
            Way::Begun => !is_stream,
            Way::Listed => false,
            Way::Chosen(condition) => !condition.iter().any(|it| telling.contains(it)),
        };
        let [blind, blind_or_saved] = [false, true].map(|passes_sinks| {
            let is_open = |way: &Way| passes_sinks || !matches!(way, Way::Saved);
            let mut blind = follow(&blocks, outcome.is_caught, &|way| is_open(way) && passes(way, false));
            blind.extend(follow(&streams, false, &|way| is_open(way) && passes(way, true)));
            blind
        });
        Spread { telling, blind, blind_or_saved, steps }
    }
}
