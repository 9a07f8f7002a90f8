//! The container image that a command runs in.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Image {
    /// `NAME@DIGEST`, unless only the orchestrator knows what the name means.
    pub reference: String,
    /// The orchestrator starts the whole engine in it, so commands need no container of their own.
    pub is_provided: bool,
}

impl Image {
    /// Why nothing that was made in such an image is used again.
    pub const UNPINNED: &str =
        "only the orchestrator knows what its image's name stands for. Add `@sha256:DIGEST` to it";

    pub(crate) fn is_pinned(&self) -> bool {
        self.reference
            .rsplit_once('@')
            .is_some_and(|(_, digest)| digest.starts_with("sha256:") || digest.starts_with("sha512:"))
    }
}
