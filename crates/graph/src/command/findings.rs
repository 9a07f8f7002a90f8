//! What an attempt tells of itself, so that its failure can be understood.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    /// The place of the step that failed the command, if others ran after it.
    pub failed_step: Option<usize>,
}
