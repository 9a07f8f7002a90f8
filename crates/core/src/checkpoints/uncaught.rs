//! The failures that nothing caught. They rise with the last checkpoints of whatever they are in, so those of an
//! attempt that was lost or rolled back are never reported.

use crate::{FailedStep, Outcome, Status};
use offshoot_graph::Failure;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Uncaught {
    /// The first few, in the program's order.
    listed: Vec<Failure>,
    count: u64,
    /// Whether a command failed, or something was skipped for that. `resume` tries these again, so such a checkpoint is
    /// never part of an acknowledged cut.
    pub unfinished: bool,
}

impl Uncaught {
    pub fn new(failure: Failure, unfinished: bool) -> Self {
        Self { listed: vec![failure], count: 1, unfinished }
    }

    pub fn first(&self) -> Option<&Failure> {
        self.listed.first()
    }

    pub fn listed(&self) -> &[Failure] {
        &self.listed
    }

    pub fn is_none(&self) -> bool {
        self.count == 0 && !self.unfinished
    }

    pub(super) fn is_possible(&self) -> bool {
        self.listed.len() as u64 == self.count.min(Failure::LISTED_MAX as u64)
    }

    pub fn add(&mut self, other: &Self) {
        self.listed.extend(other.listed.iter().take(Failure::LISTED_MAX - self.listed.len()).cloned());
        self.count = self.count.saturating_add(other.count);
        self.unfinished |= other.unfinished;
    }

    /// How a run ends that has finished with this.
    pub fn outcome(&self) -> Outcome {
        let Some(first) = self.listed.first() else {
            return match self.unfinished {
                true => Outcome::new(Status::Failed, "steps were skipped for a failure whose engine was then lost"),
                false => Outcome::new(Status::Succeeded, "every output is acknowledged"),
            };
        };
        let mut outcome = Outcome {
            failures: self.listed.iter().map(FailedStep::from).collect(),
            recurs: !self.unfinished,
            ..Outcome::of_failure(first)
        };
        if self.count > 1 {
            let lines = self.listed.iter().map(|failure| format!("\n  {}: {}", failure.name, failure.message));
            outcome.message = format!("{} steps failed:{}", self.count, lines.collect::<String>());
        }
        if self.count > self.listed.len() as u64 {
            outcome.message += &format!("\n  and {} more", self.count - self.listed.len() as u64);
        }
        outcome
    }
}
