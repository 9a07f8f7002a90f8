//! Names every step that had failed when the run ended, whatever has ended it.

use super::Coordinator;
use super::once::is_within;
use crate::checkpoints::{Path, Uncaught, Update};
use crate::{FailedStep, FailureKind, Outcome, Status};
use offshoot_graph::Failure;
use std::collections::BTreeMap;

/// Those that didn't end the run at once, by the step whose last checkpoint has them.
#[derive(Default)]
pub(super) struct Failures(BTreeMap<Path, Uncaught>);

impl Failures {
    pub fn follow(&mut self, update: &Update) {
        let Update::Checkpoints { path, keep, checkpoints } = update else { return };
        match checkpoints.last().map(|last| &last.uncaught).filter(|uncaught| uncaught.first().is_some()) {
            Some(uncaught) if self.0.len() < Failure::LISTED_MAX => _ = self.0.insert(path.clone(), uncaught.clone()),
            // It has gone back.
            None if *keep < u64::MAX => _ = self.0.remove(path),
            _ => {}
        }
    }

    /// Their steps are tried again.
    pub fn forget_unfinished(&mut self) {
        self.0.retain(|_, uncaught| !uncaught.unfinished);
    }
}

impl Coordinator {
    /// It may be called again, and then adds what has become known since.
    pub(super) fn with_failures(&mut self, mut outcome: Outcome) -> Outcome {
        if outcome.status == Status::Succeeded || outcome.parked.is_some() {
            return outcome;
        }
        if let Some(step) = outcome.subgraph.clone().filter(|_| outcome.failures.is_empty()) {
            outcome.failures.push(FailedStep { step, kind: outcome.kind, exit_code: outcome.exit_code });
        }
        self.add_failed_steps(&mut outcome);
        for failure in std::mem::take(&mut self.failures.0).values().flat_map(Uncaught::listed) {
            add(&mut outcome, failure);
        }
        if outcome.again.is_empty() {
            let has_run = |it: &&FailedStep| matches!(it.kind, FailureKind::Own | FailureKind::Input);
            let has_failed =
                |name: &&String| outcome.failures.iter().filter(has_run).any(|it| is_within(&it.step, name));
            outcome.again = self.once.unfinished.values().filter(has_failed).cloned().collect();
            outcome.again.dedup();
        }
        outcome
    }
}

fn add(outcome: &mut Outcome, failure: &Failure) {
    let Failure { name, message, exit_code } = failure;
    if outcome.failures.len() >= Failure::LISTED_MAX || outcome.failures.iter().any(|it| it.step == *name) {
        return;
    }
    // A step whose input has failed isn't the one at fault.
    if outcome.failures.first().is_some_and(|first| first.kind == FailureKind::Input) {
        (outcome.subgraph, outcome.exit_code) = (Some(name.clone()), *exit_code);
        outcome.message = format!("{name}: {message}\n{}", outcome.message);
        outcome.failures.insert(0, failure.into());
    } else {
        outcome.message += &format!("\n`{name}` had failed too: {message}");
        outcome.failures.push(failure.into());
    }
}
