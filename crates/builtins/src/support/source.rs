//! The driver of every treatment that has no input.

use super::{Started, state};
use offshoot_treatment::{Fault, Input, Output, Start, Treatment, Want};
use std::ops::Range;

/// A treatment that gives `length` units. `make` emits the first few of those that are left, and says how many.
pub fn source(
    start: &Start<'_>,
    length: u64,
    make: impl FnMut(Range<u64>, &mut Output) -> Result<u64, Fault> + Send + 'static,
) -> Started {
    Ok(Box::new(Source { left: state::decode(start)?.unwrap_or(0)..length, make }))
}

struct Source<Make> {
    left: Range<u64>,
    make: Make,
}

impl<Make: FnMut(Range<u64>, &mut Output) -> Result<u64, Fault> + Send> Treatment for Source<Make> {
    fn wants(&self) -> Want {
        if self.left.is_empty() { Want::Nothing } else { Want::Room }
    }

    fn step(&mut self, _: Input, out: &mut Output) -> Result<(), Fault> {
        self.left.start += (self.make)(self.left.clone(), out)?;
        Ok(())
    }

    fn save(&self) -> Option<Vec<u8>> {
        state::encode(&self.left.start)
    }
}
