//! What the user is told of a run's outputs.

use std::sync::Arc;

/// Paths are as the program gave them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OutputEvent {
    /// A sink has received this much. It comes after every piece of data.
    Progress { path: String, bytes: u64 },
    /// This much is saved for good.
    Acknowledged { path: String, bytes: u64, complete: bool },
    /// Something that the user should be told.
    Notice(String),
}

/// Called from any thread, with no lock held.
pub type Observer = Arc<dyn Fn(OutputEvent) + Send + Sync>;
