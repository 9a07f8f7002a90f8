//! Turns a treatment's fault into a failure that a `try` can catch.

use crate::{Failing, Fault, Input, Memory, Output, Treatment, Want};
use std::path::Path;

/// Makes a treatment finish as [`Failing::Own`] where it, or its start, would have given a [`Fault::Failed`]. What it had
/// emitted stays, so it must keep the rule of [`crate::Fails::OnInput`].
pub fn catching(started: Result<Box<dyn Treatment>, Fault>) -> Result<Box<dyn Treatment>, Fault> {
    Ok(Box::new(match started {
        Err(Fault::Failed(message)) => Catching::Failed(message),
        started => Catching::Running(started?),
    }))
}

enum Catching {
    Running(Box<dyn Treatment>),
    Failed(String),
}

impl Treatment for Catching {
    fn wants(&self) -> Want {
        if let Self::Running(treatment) = self { treatment.wants() } else { Want::Nothing }
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<(), Fault> {
        let Self::Running(treatment) = self else { return Ok(()) };
        match treatment.step(input, out) {
            Err(Fault::Failed(message)) => *self = Self::Failed(message),
            result => result?,
        }
        Ok(())
    }

    fn save(&self) -> Option<Vec<u8>> {
        if let Self::Running(treatment) = self { treatment.save() } else { None }
    }

    fn saves_between_items(&self) -> bool {
        matches!(self, Self::Running(treatment) if treatment.saves_between_items())
    }

    fn has_deferred_files(&self) -> Option<bool> {
        if let Self::Running(treatment) = self { treatment.has_deferred_files() } else { None }
    }

    fn skim(&mut self, length: u64) -> Option<crate::Skim> {
        if let Self::Running(treatment) = self { treatment.skim(length) } else { None }
    }

    fn skim_files(&mut self) -> Option<crate::Skim> {
        if let Self::Running(treatment) = self { treatment.skim_files() } else { None }
    }

    fn memory(&self, input_bytes: usize) -> Memory {
        if let Self::Running(treatment) = self { treatment.memory(input_bytes) } else { Memory::default() }
    }

    fn shed(&mut self, scratch: &Path) -> Result<(), Fault> {
        if let Self::Running(treatment) = self { treatment.shed(scratch) } else { Ok(()) }
    }

    fn take_failure(&mut self, level: u16, out: &mut Output) -> bool {
        if let Self::Running(treatment) = self { treatment.take_failure(level, out) } else { false }
    }

    fn failing(&self) -> Option<Failing> {
        match self {
            Self::Running(treatment) => treatment.failing(),
            Self::Failed(message) => Some(Failing::Own(message.clone())),
        }
    }
}
