//! Walks a program through every call, and lists its checks and `once` commands with what comes before each.

use super::catches::Catches;
use super::facts::{Facts, Set};
use super::reading::{Had, Readers, had_before_giving, has_items};
use super::{Checks, Gate, Gates, WORK_MAX};
use crate::diagnostics::Span;
use crate::emit::wiring::{Wiring, awaited, reads, stops_reading};
use crate::emit::{Owner, Symbol, walk};
use offshoot_graph::{
    BinaryOp, Command, CommandOption, CommandOutput, Expr, Function, GraphId, Node, Op, OptionKind, Value,
};
use offshoot_treatment::{Fails, Hidden};
use std::collections::HashMap;

const DEPTH_MAX: usize = 200;

/// Equal values have equal numbers, and a negation differs in the last bit.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Identity(u32);

impl Identity {
    pub fn opposite(self) -> Self {
        Self(self.0 ^ 1)
    }
}

type Known = (Facts, Identity);
type Bindings = HashMap<Symbol, Known>;

#[derive(Default)]
pub struct Step {
    /// Its own first output, and the graphs around it.
    pub symbol: Option<Symbol>,
    pub around: Vec<GraphId>,
    /// What holds if it runs.
    pub conditions: Vec<Identity>,
    pub is_check: bool,
    pub is_once: bool,
    /// If it stands for an `after`: its place, and the steps beside what it names, in the same blocks and calls.
    pub gate: Option<(Span, Set)>,
    /// The steps that have passed when it starts, and those that have when it ends.
    pub before: Set,
    pub read: Set,
    /// The steps that it depends on.
    pub behind: Set,
}

struct Tracer<'a> {
    wiring: &'a Wiring<'a>,
    checks: Checks<'a>,
    gates: &'a Gates,
    readers: Readers,
    steps: Vec<Step>,
    around: Vec<GraphId>,
    conditions: Vec<Identity>,
    identities: HashMap<String, Identity>,
    /// Those of commands. The compiler takes each step's out of such a list.
    statuses: Vec<Identity>,
    recursive: HashMap<GraphId, bool>,
    catches: Catches,
    last_identity: u32,
    work: usize,
}

pub fn steps_of(wiring: &Wiring, checks: Checks, gates: &Gates, main: GraphId) -> Option<Vec<Step>> {
    let (steps, around, conditions, identities, last_identity, work) = Default::default();
    let readers = Readers::new(wiring);
    let mut tracer = Tracer {
        wiring,
        checks,
        gates,
        statuses: Vec::new(),
        recursive: HashMap::new(),
        catches: Catches::default(),
        readers,
        steps,
        around,
        conditions,
        identities,
        last_identity,
        work,
    };
    tracer.graph(main, Bindings::new(), Facts::default())?;
    Some(tracer.steps)
}

fn gathered(bindings: &Bindings, symbols: impl IntoIterator<Item = Symbol>) -> Facts {
    symbols.into_iter().filter_map(|it| bindings.get(&it)).fold(Facts::default(), |all, (facts, _)| all.or(facts))
}

/// The inputs that a command has whole before it starts.
fn laid_out(node: &Node) -> Vec<Symbol> {
    let Op::Command(command) = &node.op else { return Vec::new() };
    let inputs = command.inputs().into_iter().zip(&node.inputs);
    inputs.filter(|(option, _)| option.row().kind == OptionKind::FileStream).map(|(_, input)| *input).collect()
}

impl Tracer<'_> {
    fn fresh(&mut self) -> Identity {
        self.last_identity += 2;
        Identity(self.last_identity)
    }

    fn identity(&mut self, expr: &Expr, bindings: &Bindings) -> Identity {
        match expr {
            Expr::Var(symbol) => bindings.get(symbol).map_or_else(|| self.fresh(), |it| it.1),
            Expr::Not(inner) => self.identity(inner, bindings).opposite(),
            Expr::Const(Value::Bool(false)) => self.identity(&Expr::Const(Value::Bool(true)), bindings).opposite(),
            Expr::Binary(BinaryOp::NotEqual, a, b) => {
                self.identity(&Expr::Binary(BinaryOp::Equal, a.clone(), b.clone()), bindings).opposite()
            }
            _ => {
                let (mut shape, fresh) = (expr.clone(), self.fresh());
                shape.children_mut().into_iter().for_each(|it| *it = Expr::Var(self.identity(it, bindings).0));
                let parts = shape
                    .children()
                    .into_iter()
                    .filter_map(|it| if let Expr::Var(it) = it { Some(Identity(*it)) } else { None });
                let identity = *self.identities.entry(format!("{shape:?}")).or_insert(fresh);
                match expr {
                    Expr::Binary(BinaryOp::And, ..) => self.catches.note_implied(identity, parts),
                    Expr::Binary(BinaryOp::Or, ..) => {
                        self.catches.note_implied(identity.opposite(), parts.map(Identity::opposite))
                    }
                    Expr::Binary(BinaryOp::Equal, _, other) if let Expr::Const(Value::Bool(wanted)) = **other => {
                        for part in parts.take(1).map(|it| if wanted { it } else { it.opposite() }) {
                            self.catches.note_implied(identity, [part].into_iter());
                            self.catches.note_implied(identity.opposite(), [part.opposite()].into_iter());
                        }
                    }
                    _ => {}
                }
                identity
            }
        }
    }

    fn is_test(&mut self, expr: &Expr, bindings: &Bindings) -> bool {
        self.checks.tests_in(expr).into_iter().any(|test| match test {
            Expr::Call(Function::Unwrap, option) => {
                let is_some = self.identity(&Expr::Call(Function::IsSome, option.clone()), bindings);
                !self.conditions.contains(&is_some)
            }
            Expr::Index(list, _) => {
                let list = self.identity(list, bindings);
                !self.statuses.contains(&list)
            }
            _ => true,
        })
    }

    /// Gives the facts of its end.
    fn note(&mut self, step: Step, given: Facts) -> Facts {
        let own = Set::of([self.steps.len()]);
        let behind = given.behind.or(&own);
        let (around, conditions) = (self.around.clone(), self.conditions.clone());
        let (before, read) = if step.is_once || step.gate.is_some() {
            (given.begun.clone(), given.ended.clone())
        } else {
            Default::default()
        };
        self.steps.push(Step { around, conditions, before, read, behind: behind.clone(), ..step });
        Facts { ended: given.ended.or(&own), behind, ..given }
    }

    fn check(&mut self, symbol: Option<Symbol>, given: Facts) -> Facts {
        self.note(Step { symbol, is_check: true, ..Step::default() }, given)
    }

    /// Notes an expression that must be computed before a start, and gives the facts of that start.
    fn test(&mut self, symbol: Option<Symbol>, start: Facts, inputs: &[Facts]) -> Facts {
        let end = self.check(symbol, inputs.iter().fold(start.clone(), |all, it| all.or(&it.loosely())));
        Facts { begun: end.ended.clone(), ended: end.ended, ..start }
    }

    /// There a failed command gives the files that it keeps, and a built-in reads on after its readers have stopped.
    fn is_in_try(&self) -> bool {
        self.around.iter().any(|&it| self.wiring.builder.owner(it) == Owner::Try)
    }

    fn is_recursive(&mut self, id: GraphId) -> bool {
        let builder = self.wiring.builder;
        let calls_itself = || builder.reaches(id, |op| walk::bodies(op).contains(&id));
        builder.owner(id) == Owner::Treatment && *self.recursive.entry(id).or_insert_with(calls_itself)
    }

    /// How often a treatment is followed within itself: deep enough for each stream to have come to each result.
    fn levels(&self, id: GraphId) -> usize {
        let sketch = self.wiring.sketch(id);
        1 + sketch.ports.inputs.len().max(1) * sketch.draft.outputs.len().max(1)
    }

    /// What is known of each output, and last of the end of all that is in it.
    fn graph(&mut self, id: GraphId, mut bindings: Bindings, mut start: Facts) -> Option<Vec<Known>> {
        let (sketch, is_treatment) = (self.wiring.sketch(id), self.wiring.builder.owner(id) == Owner::Treatment);
        if is_treatment && self.around.iter().filter(|&&it| it == id).count() >= self.levels(id) {
            // It does no worse than the levels above it.
            let all = Facts { is_never: false, ..gathered(&bindings, sketch.ports.inputs.iter().copied()) }.or(&start);
            return Some((0..=sketch.draft.outputs.len()).map(|_| (all.clone(), self.fresh())).collect());
        }
        self.work += (1 + sketch.draft.nodes.len()) * (100 + self.steps.len() / 32);
        (self.work <= WORK_MAX && self.around.len() < DEPTH_MAX).then_some(())?;
        self.around.push(id);
        // The levels that are followed stand for deeper ones, which may be given other values.
        let is_recursive = self.is_recursive(id);
        for &port in sketch.ports.args.iter().chain(&sketch.ports.inputs) {
            let fresh = self.fresh();
            let (_, identity) = bindings.entry(port).or_insert((Facts::default(), fresh));
            if is_recursive {
                *identity = fresh;
            }
        }
        for (symbol, value) in &sketch.draft.values {
            if value.can_reject() {
                self.catches.note_risk(&start);
            }
            start = if self.is_test(value, &bindings) { self.test(Some(*symbol), start, &[]) } else { start };
            let identity = self.identity(value, &bindings);
            bindings.insert(*symbol, (gathered(&bindings, walk::variables(value)), identity));
        }
        let mut all = start.clone();
        for node in &sketch.draft.nodes {
            let (first, siblings) = (self.steps.len(), gathered(&bindings, reads(node)).siblings);
            let mut outputs = self.node(node, &bindings, &start)?;
            let inside = Set::of(first..self.steps.len());
            for (facts, _) in &mut outputs {
                facts.siblings = match node.op {
                    Op::Command(_) => Set::default(),
                    Op::Value | Op::Builtin { .. } => siblings.clone(),
                    _ => facts.siblings.or(&inside),
                };
            }
            all = all.or(&outputs.pop()?.0.by_end());
            for (&output, (mut facts, identity)) in node.outputs.iter().zip(outputs) {
                if !self.wiring.is_stream(output) {
                    facts.begun = facts.ended.clone();
                }
                bindings.insert(output, (facts, identity));
            }
        }
        self.around.pop();
        let mut output = |&it| (gathered(&bindings, [it]).or(&start), self.identity(&Expr::Var(it), &bindings));
        let outputs = Vec::from_iter(sketch.draft.outputs.iter().map(&mut output));
        Some([outputs, vec![(all, self.fresh())]].concat())
    }

    /// What is known of each output, and last of its end.
    fn node(&mut self, node: &Node, bindings: &Bindings, start: &Facts) -> Option<Vec<Known>> {
        let inputs = Vec::from_iter(node.inputs.iter().map(|&input| gathered(bindings, [input])));
        let mut start = gathered(bindings, awaited(node)).or(start);
        if walk::expressions(&mut node.clone()).into_iter().any(|it| it.can_reject()) {
            self.catches.note_risk(&start);
        }
        if walk::expressions(&mut node.clone()).into_iter().any(|it| self.is_test(it, bindings)) {
            start = self.test(node.outputs.first().copied(), start, &inputs);
        }
        start.siblings = Set::default();
        self.note_gate(node, bindings, &start);
        let outputs = match &node.op {
            Op::Value => return Some(vec![(start, self.identity(&node.args[0], bindings)); 2]),
            Op::Command(command) => self.command(node, command, start, &inputs),
            Op::Builtin { .. } if let Some(list) = self.failures_in(node, bindings) => {
                return Some(vec![(self.built_in(node, start, &inputs), list); 2]);
            }
            Op::Builtin { .. } => vec![self.built_in(node, start, &inputs); node.outputs.len() + 1],
            Op::Each { body, is_linked, .. } => self.each(node, *body, *is_linked, bindings, start)?,
            Op::If { condition, then, otherwise } => {
                return self.choice(node, condition, [*then, *otherwise], bindings, &start);
            }
            Op::Scope { body, .. } if self.wiring.builder.owner(*body) == Owner::Try => {
                return self.attempt(node, *body, bindings, start);
            }
            Op::Scope { body, .. } => {
                let (mut outputs, _) = self.body(node, *body, bindings, start)?;
                outputs.resize(node.outputs.len() + 1, outputs.last()?.clone());
                return Some(outputs);
            }
        };
        let outputs = Vec::from_iter(outputs.into_iter().map(|facts| (facts, self.fresh())));
        if matches!(&node.op, Op::Command(command) if !command.steps.is_empty()) {
            self.statuses.push(outputs[CommandOutput::Status as usize].1);
        }
        Some(outputs)
    }

    /// A `try`. Its last output, which its body lacks, has the failures, and ends with all that is inside.
    fn attempt(&mut self, node: &Node, body: GraphId, outer: &Bindings, start: Facts) -> Option<Vec<Known>> {
        self.catches.enter();
        let (mut outputs, own) = self.body(node, body, outer, start)?;
        let (all, list) = outputs.last()?.clone();
        outputs.push((all.clone(), list));
        let Some(sure) = self.catches.leave().map(|it| it.or(&own)) else { return Some(outputs) };
        for (facts, _) in &mut outputs {
            (facts.begun, facts.ended) = (facts.begun.and(&sure), facts.ended.and(&sure));
        }
        let list_only = Bindings::from([(0, (Facts::default(), list))]);
        let [length, is_empty] = [Function::Len, Function::IsEmpty].map(|it| Expr::Call(it, vec![Expr::Var(0)]));
        let [is_ok, has_any] = [BinaryOp::Equal, BinaryOp::Greater]
            .map(|op| Expr::Binary(op, length.clone().into(), Expr::Const(Value::Int(0)).into()));
        let signs = [is_ok, is_empty, Expr::Not(has_any.into())].map(|it| self.identity(&it, &list_only));
        self.catches.note_outcome(list, signs, &all.ended);
        Some(outputs)
    }

    /// Only the compiler's own built-ins read a `try`'s failures, and they keep whether there are any.
    fn failures_in(&self, node: &Node, bindings: &Bindings) -> Option<Identity> {
        Some(bindings.get(node.inputs.first()?)?.1).filter(|&it| self.catches.is_list_of_failures(it))
    }

    /// Notes a command, call or sink if it has an `after`.
    fn note_gate(&mut self, node: &Node, bindings: &Bindings, start: &Facts) {
        let Some(Gate { named, written, place }) = self.gates.of(node) else { return };
        let read_first = match &node.op {
            op if Hidden::of(op) == Some(Hidden::Until) => node.inputs.clone(),
            Op::Command(_) => laid_out(node),
            Op::Scope { body, .. } => match &self.wiring.sketch(*body).draft.nodes[..] {
                [handed_off] => laid_out(handed_off),
                _ => Vec::new(),
            },
            _ => return,
        };
        let (named, bodies) = (gathered(bindings, named.iter().copied()), walk::bodies(&node.op));
        let near = (0..self.steps.len()).rev().take(if written.is_empty() { 0 } else { usize::MAX });
        let near = near.take_while(|&at| self.steps[at].around.starts_with(&self.around));
        let siblings = named.siblings.or(&Set::of(near.filter(|&at| written.has(&self.steps[at]))));
        let (symbol, gate) = (node.outputs.first().copied(), Some((*place, siblings.without(&named.behind))));
        self.around.extend(&bodies);
        self.note(Step { symbol, gate, ..Step::default() }, gathered(bindings, read_first).after_end().or(start));
        self.around.truncate(self.around.len() - bodies.len());
    }

    fn command(&mut self, node: &Node, command: &Command, mut given: Facts, inputs: &[Facts]) -> Vec<Facts> {
        let (is_live, is_once) = (command.has(CommandOption::Live), command.has(CommandOption::Once));
        let mut piped = Vec::new();
        for (option, input) in command.inputs().into_iter().zip(inputs) {
            let is_laid_out = option.row().kind == OptionKind::FileStream;
            piped.extend((!is_laid_out).then_some(input));
            given = given.or(&if is_laid_out { input.after_end() } else { input.loosely() });
        }
        if !is_live {
            // A `once` command starts when any of these has begun. Another needn't wait for that.
            let begun = piped.iter().map(|it| it.begun.clone()).reduce(|a, b| a.and(&b));
            let begun = begun.filter(|_| is_once && !self.checks.reads_stdin);
            given.begun = given.begun.or(&begun.unwrap_or_default());
            given = piped.iter().fold(given, |all, it| all.or(&it.by_end()));
        }
        self.catches.note_risk(&given);
        let (symbol, is_check) = (node.outputs.first().copied(), !is_live && !command.is_unchecked());
        let end = self.note(Step { symbol, is_check, is_once, ..Step::default() }, given);
        let mut outputs = vec![end.clone(); node.outputs.len() + 1];
        if piped.is_empty() && !command.has(CommandOption::Emit) && !self.is_in_try() {
            outputs[CommandOutput::Files as usize].begun = end.ended;
        }
        outputs
    }

    fn built_in(&mut self, node: &Node, start: Facts, inputs: &[Facts]) -> Facts {
        let at_start = start.clone();
        let mut given = match (inputs.first(), had_before_giving(node)) {
            (Some(first), Had::Start) => start.or(&first.after_start()),
            (Some(first), Had::All) => start.or(&first.after_end()),
            _ => start,
        };
        for input in inputs {
            given = given.or(&match stops_reading(&node.op) {
                true => Facts { ended: input.carried.clone(), ..input.loosely() },
                false => Facts { carried: input.carried.clone(), ..input.by_end() },
            });
        }
        let (symbol, own) = (node.outputs.first().copied(), Set::of([self.steps.len()]));
        match self.checks.registry.fails(&node.op) {
            _ if Hidden::of(&node.op) == Some(Hidden::Fail) => self.catches.note_risk(&given),
            Fails::Never => {}
            Fails::OnArguments | Fails::IfMissing(_) => self.catches.note_risk(&at_start),
            Fails::InLambdas | Fails::OnInput => {
                self.catches.note_risk(&if let [only] = inputs { at_start.or(&only.after_start()) } else { at_start });
            }
        }
        match Hidden::of(&node.op) {
            Some(Hidden::Fail) => Facts { is_never: true, ..self.check(symbol, given) },
            Some(Hidden::Verdict) => self.check(symbol, given),
            _ if !self.checks.rejects_input(&node.op) => given,
            _ if self.readers.is_cut_off(node) && !self.is_in_try() => {
                self.check(symbol, Facts { carried: given.carried.or(&own), ..given })
            }
            _ => self.check(symbol, given),
        }
    }

    /// As [`Self::graph`], with the steps that are in it.
    fn body(&mut self, node: &Node, body: GraphId, outer: &Bindings, start: Facts) -> Option<(Vec<Known>, Set)> {
        let (ports, mut bindings) = (&self.wiring.sketch(body).ports, Bindings::new());
        for (arg, &port) in node.args.iter().zip(&ports.args) {
            let Facts { behind, siblings, .. } = gathered(outer, walk::variables(arg));
            bindings.insert(port, (Facts { behind, siblings, ..Facts::default() }, self.identity(arg, outer)));
        }
        let captured = node.inputs.iter().skip(usize::from(matches!(node.op, Op::Each { .. })));
        let captured = captured.rev().zip(ports.inputs.iter().rev());
        bindings.extend(captured.filter_map(|(given, &port)| Some((port, outer.get(given)?.clone()))));
        let first = self.steps.len();
        Some((self.graph(body, bindings, start)?, Set::of(first..self.steps.len())))
    }

    /// One item stands for all, so the checks of an item count only for its own `once` commands.
    fn each(
        &mut self,
        node: &Node,
        body: GraphId,
        is_linked: bool,
        outer: &Bindings,
        start: Facts,
    ) -> Option<Vec<Facts>> {
        let items = gathered(outer, [node.inputs[0]]);
        let start = start.or(&if is_linked { items.after_end() } else { items.after_start() });
        let first = self.steps.len();
        let (outputs, own) = self.body(node, body, outer, start.clone())?;
        let is_cut_off = self.wiring.builder.owner(body) == Owner::Search && self.readers.is_cut_off(node);
        let onces = Set::of((first..self.steps.len()).filter(|&at| self.steps[at].is_once));
        let has_items = has_items(self.wiring, node.inputs[0]);
        let joined = |(inside, _): Known| {
            let carried = if is_cut_off { inside.begun.and(&own) } else { Set::default() };
            // Without items, what the body waits for outside itself tells nothing.
            let ended = if has_items { inside.ended } else { inside.ended.and(&own) };
            let (behind, siblings) = (inside.behind.or(&onces), inside.siblings);
            Facts { ended, carried, behind, siblings, ..Facts::default() }.or(&items.by_end()).or(&start)
        };
        Some(outputs.into_iter().map(joined).collect())
    }

    fn choice(
        &mut self,
        node: &Node,
        condition: &Expr,
        [then, otherwise]: [GraphId; 2],
        outer: &Bindings,
        start: &Facts,
    ) -> Option<Vec<Known>> {
        let (holds, never) = (self.identity(condition, outer), self.identity(&Expr::Const(Value::Bool(false)), outer));
        let mut branch = |body, condition| {
            self.conditions.push(condition);
            let (mut outputs, own) = self.body(node, body, outer, self.catches.given(condition).or(start))?;
            self.conditions.pop();
            outputs.iter_mut().for_each(|(facts, _)| facts.is_never |= condition == never);
            Some((outputs, own))
        };
        let ((of_a, own_a), (of_b, own_b)) = (branch(then, holds)?, branch(otherwise, holds.opposite())?);
        let either = |((a, in_a), (b, in_b)): (Known, Known)| {
            let identity = [(in_a, &b), (in_b, &a)].into_iter().find(|(_, other)| other.is_never).map(|it| it.0);
            (Facts::either((&a, &own_a), (&b, &own_b)), identity.unwrap_or_else(|| self.fresh()))
        };
        Some(of_a.into_iter().zip(of_b).map(either).collect())
    }
}
