//! The container image that a command runs in.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Image {
    /// `NAME@DIGEST`, unless only the orchestrator knows what the name means.
    pub reference: String,
    /// The orchestrator starts the whole engine in it, so commands need no container of their own.
    pub is_provided: bool,
}
