//! Refuses an `after` that would also let its step go ahead when what it waits for has failed.

use super::Checker;
use super::assertions::{Ground, grounds_of};
use super::dropped::DROPPED;
use super::operand::Operand;
use super::types::Ty;
use crate::diagnostics::Span;
use crate::emit::{Derivations, Outcome, Symbol, Wiring, blocks_cover_streams, walk};
use crate::limits::WORK_MAX;
use offshoot_graph::Expr;
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// So many ways are followed for one unit of [`WORK_MAX`].
const STEPS_PER_WORK: usize = 16;

const ON_A_PASS: &str =
    "to act only on a pass, write `if tests.ok { ... }`; to act either way, wait for `tests.failures`";
const FALSE: [&str; 2] =
    ["`after` waits for a `Bool` or a `try` whatever it holds, so this would go ahead on `false` too", ON_A_PASS];
const CAUGHT: [&str; 2] =
    ["`after` waits for what a `try` gives, so this would go ahead after a failure too", ON_A_PASS];
const SAVED: [&str; 2] = [
    "`after` waits for a sink that saves what a `try` gives, so this would go ahead after a failure too",
    "to act only on a pass, write `if tests.ok { ... }`; to act either way, add `tests.failures` to the list",
];
const UNCHECKED: [&str; 2] = [
    "`after` waits for a command with `check: false`, so this would go ahead after a failure too",
    "to act only on a pass, write `if tests.status == 0 { ... }`; to act either way, list the statuses, as in \
     `check: [0, 1]`, or use a `try` and wait for its `failures`",
];
const STREAMS: [&str; 2] = [
    "`after` waits only for this bundle's blocks, and what makes its streams could still fail",
    "name the parts to wait for, such as `tests.status` or `tests.log | count()`",
];

/// One item of an `after`.
struct Gate {
    span: Span,
    /// That of the whole `after`.
    list: Span,
    blocks: Vec<Symbol>,
    streams: Vec<Symbol>,
    /// What must hold if none of its `Bool`s is ever to be `false`.
    grounds: Vec<Ground>,
    /// The innermost of the conditions that it stands under.
    condition: Option<usize>,
}

#[derive(Default)]
pub struct Gates {
    all: Vec<Gate>,
    outcomes: Vec<Outcome>,
    /// The place of each call whose `Bool` is dropped.
    dropped: HashMap<Symbol, Span>,
    /// What each is over, and the one around it.
    conditions: Vec<(Vec<Symbol>, Option<usize>)>,
    condition: Option<usize>,
}

/// A `Bool`, or a list or an option of them.
pub fn holds_verdicts(ty: &Ty) -> bool {
    match ty {
        Ty::List(item) | Ty::Option(item) => holds_verdicts(item),
        _ => *ty == Ty::Bool,
    }
}

fn symbols_of(operand: &Operand) -> (Vec<Symbol>, Vec<Symbol>) {
    let (values, streams) = operand.clone().split();
    (values.iter().flat_map(walk::variables).collect(), streams)
}

impl Gates {
    /// Besides its own blocks, it waits for `ends`. Some of those count the items of the streams `counted`.
    pub fn note(&mut self, gate: &Operand, ends: &[Symbol], counted: &[Operand], span: Span, list: Span) {
        let (mut blocks, streams) = symbols_of(gate);
        blocks.extend(ends);
        let verdicts = counted.iter().filter(|it| matches!(it, Operand::Stream(item, _) if holds_verdicts(item)));
        let mut grounds = Vec::from_iter(verdicts.flat_map(grounds_of));
        gate.clone().map_leaves(&mut |leaf| {
            if matches!(&leaf, Operand::Value(ty, _) if holds_verdicts(ty)) {
                grounds.extend(grounds_of(&leaf));
            }
            leaf
        });
        self.all.push(Gate { span, list, blocks, streams, grounds, condition: self.condition });
    }

    /// For the result of a `try`, or else of a command with `check: false`.
    pub fn note_outcome(&mut self, result: &Operand, is_caught: bool) {
        let (blocks, streams) = symbols_of(result);
        self.outcomes.push(Outcome { results: [blocks, streams].concat(), is_caught });
    }

    pub fn note_dropped(&mut self, verdict: Symbol, span: Span) {
        self.dropped.insert(verdict, span);
    }

    fn conditions_of(&self, gate: &Gate) -> impl Iterator<Item = &Symbol> {
        std::iter::successors(gate.condition, |&at| self.conditions[at].1).flat_map(|at| &self.conditions[at].0)
    }
}

impl Checker<'_> {
    /// Walks what runs only for one value of a condition.
    pub fn under<T>(&mut self, condition: Option<&Expr>, walk: impl FnOnce(&mut Self) -> T) -> T {
        let outer = self.gates.condition.replace(self.gates.conditions.len());
        self.gates.conditions.push((condition.map(walk::variables).unwrap_or_default(), outer));
        let result = walk(self);
        self.gates.condition = outer;
        result
    }

    /// Once every graph is closed.
    pub fn lint_gates(&mut self) {
        let gates = std::mem::take(&mut self.gates);
        let first = gates.all.iter().map(|gate| gate.span).chain(gates.dropped.values().copied()).min();
        let Some(first) = first.filter(|_| self.diagnostics.wants_lints()) else { return };
        let (wiring, mut mistakes, mut work) = (Wiring::new(&self.builder), BTreeMap::new(), 0);
        let mut waiting = HashMap::<Symbol, Vec<&Gate>>::new();
        for gate in &gates.all {
            gate.blocks.iter().for_each(|&block| waiting.entry(block).or_default().push(gate));
            if mistakes.len() > crate::limits::ERRORS_MAX {
                break;
            } else if !self.assertions.all_hold(gate.grounds.clone()) {
                mistakes.insert(gate.span, FALSE);
            } else if !blocks_cover_streams(&wiring, self.registry, &gate.blocks, &gate.streams) {
                mistakes.insert(gate.span, STREAMS);
            }
        }
        let derivations = Derivations::new(&wiring, self.registry);
        for outcome in &gates.outcomes {
            let spread = derivations.spread(outcome, &wiring);
            let gates_of = |symbol| waiting.get(symbol).into_iter().flatten().map(move |gate| (symbol, gate));
            let heeding = spread.telling.difference(&spread.blind_or_saved).flat_map(gates_of);
            let heeding = BTreeSet::from_iter(heeding.map(|(_, gate)| gate.list));
            for (symbol, gate) in spread.blind_or_saved.iter().flat_map(gates_of) {
                let is_saved = !spread.blind.contains(symbol);
                let mistake = match outcome.is_caught {
                    _ if is_saved && heeding.contains(&gate.list) => continue,
                    _ if gates.conditions_of(gate).any(|symbol| spread.telling.contains(symbol)) => continue,
                    true if gate.blocks.iter().any(|block| spread.blind.contains(block)) => CAUGHT,
                    true => SAVED,
                    false => UNCHECKED,
                };
                mistakes.entry(gate.span).or_insert(mistake);
            }
            for (&verdict, &span) in spread.blind.iter().filter_map(|symbol| gates.dropped.get_key_value(symbol)) {
                if !self.assertions.all_hold(vec![Ground::Symbol(verdict)]) {
                    mistakes.insert(span, DROPPED);
                }
            }
            work += spread.steps / STEPS_PER_WORK;
            if work > WORK_MAX || mistakes.len() > crate::limits::ERRORS_MAX {
                break;
            }
        }
        self.spend(work, first);
        mistakes.into_iter().for_each(|(span, [title, help])| self.lint(true, span, title, help));
    }
}
