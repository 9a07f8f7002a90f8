//! Turns a treatment's fault into a failure that a `try` can catch.

use crate::{Failing, Fault, Input, Output, Treatment, Want};

/// Makes `treatment` finish as [`Failing::Own`] where it would have given a [`Fault::Failed`]. What it had emitted
/// stays, so it must keep the rule of [`crate::Fails::OnInput`].
pub fn catching(treatment: Box<dyn Treatment>) -> Box<dyn Treatment> {
    Box::new(Catching { treatment, failed: None })
}

struct Catching {
    treatment: Box<dyn Treatment>,
    failed: Option<String>,
}

impl Treatment for Catching {
    fn wants(&self) -> Want {
        if self.failed.is_some() { Want::Nothing } else { self.treatment.wants() }
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<(), Fault> {
        match self.treatment.step(input, out) {
            Err(Fault::Failed(message)) => self.failed = Some(message),
            result => result?,
        }
        Ok(())
    }

    fn save(&self) -> Option<Vec<u8>> {
        self.failed.is_none().then(|| self.treatment.save())?
    }

    fn failing(&self) -> Option<Failing> {
        self.failed.clone().map(Failing::Own)
    }
}
