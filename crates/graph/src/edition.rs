//! Which release began a run.

use crate::FileForm;
use serde::{Deserialize, Serialize};

/// The rules that a run began with. A stored run keeps its own: its marks are kept by the numbers of its steps, and what
/// it has acknowledged can be checked and continued only by the same bytes. A new refusal spares the older ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Edition {
    /// That of the first release. A `try` has no steps for expressions, nor has a statement that could fail, the right
    /// side of `&&` has no branch, and files are of [`FileForm::First`].
    Second,
    /// That of the second release, which was also called 0.1.0.
    Third,
    /// That of 0.2.0.
    #[default]
    Fourth,
}

impl Edition {
    pub const LATEST: Self = Self::Fourth;

    /// That of a record which names none.
    pub fn unrecorded() -> Self {
        Self::Second
    }

    /// Only whether it is the first matters, since that one has other digests.
    pub fn file_form(self) -> FileForm {
        if self == Self::Second { FileForm::First } else { FileForm::default() }
    }
}
