//! Finds each check that comes neither before a `once` command nor behind it, and each that an `after` passes over
//! although it is in a block or call that the `after` names a result of.
//!
//! It follows connections through every call, and knows nothing of how they were written. It adds no wait. Where it can't
//! show an order it finds none, so a gap here, or in what `after` waits for, costs a refusal and never a deployment.

mod catches;
mod checks;
mod facts;
mod reading;
mod tracing;

use super::wiring::Wiring;
use super::{Symbol, walk};
use crate::diagnostics::Span;
pub use checks::Checks;
use facts::Set;
use offshoot_graph::{GraphId, Node};
use std::collections::HashMap;
use tracing::Step;

const WORK_MAX: usize = 20_000_000;

/// Some nodes, with all that is inside them.
#[derive(Clone, Default)]
pub struct Steps {
    outputs: Vec<Symbol>,
    bodies: Vec<GraphId>,
}

impl Steps {
    pub fn of(nodes: &[Node]) -> Self {
        let outputs = nodes.iter().filter_map(|node| node.outputs.first().copied()).collect();
        Self { outputs, bodies: nodes.iter().flat_map(|node| walk::bodies(&node.op)).collect() }
    }

    fn is_empty(&self) -> bool {
        self.outputs.is_empty() && self.bodies.is_empty()
    }

    fn has(&self, step: &Step) -> bool {
        step.symbol.is_some_and(|it| self.outputs.contains(&it))
            || step.around.iter().any(|it| self.bodies.contains(it))
    }
}

/// A step with `beside`, and one `let` that it names.
pub struct Beside(pub Steps, pub Steps);

/// An `after`.
pub struct Gate {
    /// The blocks and variables that it names, and the steps that are written in it.
    pub named: Vec<Symbol>,
    pub written: Steps,
    pub place: Span,
}

#[derive(Default)]
pub struct Gates(HashMap<(Option<GraphId>, Option<Symbol>), Gate>);

impl Gates {
    /// A call may have no output, but has a body of its own.
    fn key(node: &Node) -> (Option<GraphId>, Option<Symbol>) {
        let body = walk::bodies(&node.op).pop();
        (body, node.outputs.first().copied().filter(|_| body.is_none()))
    }

    pub fn add(&mut self, node: &Node, gate: Gate) {
        self.0.insert(Self::key(node), gate);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn of(&self, node: &Node) -> Option<&Gate> {
        self.0.get(&Self::key(node))
    }
}

pub struct Stray {
    /// The step that could start too soon, and the place of its `after` if it is judged by that and not as a `once` command.
    pub step: Option<Symbol>,
    pub gate: Option<Span>,
    pub check: Option<Symbol>,
    /// Whether the command reads from the check, and waits only for the start of that.
    pub is_read: bool,
}

/// The first for each `once` command and each `after`. Gives `None` if the program is too large to tell.
pub fn stray_checks(
    wiring: &Wiring,
    checks: Checks,
    main: GraphId,
    gates: &Gates,
    besides: &[Beside],
) -> Option<Vec<Stray>> {
    let steps = tracing::steps_of(wiring, checks, gates, main)?;
    let all_checks = Set::of((0..steps.len()).filter(|&at| steps[at].is_check));
    let has_siblings = |step: &Step| step.gate.as_ref().is_some_and(|it| !it.1.and(&all_checks).is_empty());
    let judged = Vec::from_iter(steps.iter().enumerate().filter(|(_, step)| step.is_once || has_siblings(step)));
    ((judged.len() + besides.len()) * steps.len() <= WORK_MAX).then_some(())?;
    let members = |side: &Steps| Set::of((0..steps.len()).filter(|&at| side.has(&steps[at])));
    let pairs = Vec::from_iter(besides.iter().map(|it| (members(&it.0), members(&it.1))));
    let stray_for = |(place, step): (usize, &Step)| {
        let sides = pairs.iter().flat_map(|(one, other)| [(one, other), (other, one)]);
        let beside = sides.filter(|(own, _)| own.has(place)).fold(Set::default(), |all, (_, other)| all.or(other));
        let is_stray = |&(at, check): &(usize, &Step)| {
            let counts = check.is_check && step.gate.as_ref().is_none_or(|(_, siblings)| siblings.has(at));
            let is_apart = || check.conditions.iter().any(|it| step.conditions.contains(&it.opposite()));
            counts && !(step.before.has(at) || beside.has(at) || check.behind.has(place) || is_apart())
        };
        let (at, check) = steps.iter().enumerate().find(is_stray)?;
        let gate = step.gate.as_ref().map(|it| it.0);
        Some(Stray { step: step.symbol, gate, check: check.symbol, is_read: step.read.has(at) })
    };
    Some(judged.into_iter().filter_map(stray_for).collect())
}
