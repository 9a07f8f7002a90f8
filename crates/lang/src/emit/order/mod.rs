//! Finds each check that comes neither before a `once` command nor behind it.
//!
//! It follows connections through every call, and knows nothing of how they were written. It adds no wait. Where it can't
//! show an order it finds none, so a gap here, or in what `after` waits for, costs a refusal and never a deployment.

mod checks;
mod facts;
mod reading;
mod tracing;

use super::wiring::Wiring;
use super::{Symbol, walk};
pub use checks::Checks;
use facts::Set;
use offshoot_graph::{GraphId, Node};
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

    fn has(&self, step: &Step) -> bool {
        step.symbol.is_some_and(|it| self.outputs.contains(&it))
            || step.around.iter().any(|it| self.bodies.contains(it))
    }
}

/// A command or call with `beside`, and one `let` that it names.
pub struct Beside(pub Steps, pub Steps);

pub struct Stray {
    pub once: Option<Symbol>,
    pub check: Option<Symbol>,
    /// Whether the command reads from the check, and waits only for the start of that.
    pub is_read: bool,
}

/// The first for each `once` command. Gives `None` if the program is too large to tell.
pub fn stray_checks(wiring: &Wiring, checks: Checks, main: GraphId, besides: &[Beside]) -> Option<Vec<Stray>> {
    let steps = tracing::steps_of(wiring, checks, main)?;
    let onces = Vec::from_iter(steps.iter().enumerate().filter(|(_, step)| step.is_once));
    ((onces.len() + besides.len()) * steps.len() <= WORK_MAX).then_some(())?;
    let members = |side: &Steps| Set::of((0..steps.len()).filter(|&at| side.has(&steps[at])));
    let pairs = Vec::from_iter(besides.iter().map(|it| (members(&it.0), members(&it.1))));
    let stray_for = |(place, once): (usize, &Step)| {
        let sides = pairs.iter().flat_map(|(one, other)| [(one, other), (other, one)]);
        let beside = sides.filter(|(own, _)| own.has(place)).fold(Set::default(), |all, (_, other)| all.or(other));
        let is_stray = |&(at, check): &(usize, &Step)| {
            let is_apart = || check.conditions.iter().any(|it| once.conditions.contains(&it.opposite()));
            check.is_check && !(once.before.has(at) || beside.has(at) || check.behind.has(place) || is_apart())
        };
        let (at, check) = steps.iter().enumerate().find(is_stray)?;
        Some(Stray { once: once.symbol, check: check.symbol, is_read: once.read.has(at) })
    };
    Some(onces.into_iter().filter_map(stray_for).collect())
}
