//! A message from another engine is checked against what this one knows, before anything acts on it. Past there the
//! core indexes and counts with no doubt.
//!
//! A check refuses only what no sound engine could have sent, however late it comes. So a number that is out of date
//! passes, and one that was never given out doesn't. Each part checks the messages about its own state.
//!
//! The sender of a refused message is given up like any engine that fails. If it is the root, the run ends.

/// What is wrong with a message, if anything.
pub(crate) type Validity = Result<(), &'static str>;

pub(crate) fn require(holds: bool, otherwise: &'static str) -> Validity {
    if holds { Ok(()) } else { Err(otherwise) }
}
