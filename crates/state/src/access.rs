//! How a source or a sink reaches the run's state, from the root or from any other engine.

use crate::error::Result;
use crate::remote::questions::{Line, Question};
use crate::remote::reach::Reach;
use crate::root::Root;
use std::sync::Arc;

/// What every source and sink needs of its engine's store.
pub trait Access: Send + Sync {
    /// Fails on any engine but the root.
    fn root(&self) -> Result<&Root>;

    /// `None` on the root, and in a check of a program.
    fn line(&self) -> Option<&Line>;

    fn reach(&self) -> &Reach;

    /// The root's answer, encoded. It may block.
    fn reply(self: Arc<Self>, question: Question) -> Result<Vec<u8>>;
}
