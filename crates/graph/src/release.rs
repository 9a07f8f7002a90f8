//! Which release began a run.

use serde::{Deserialize, Serialize};
use std::fmt::{self, Display};

/// It says how to read what a run has stored, and whether the run may go on. It never selects a meaning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Release {
    /// The first of two that were called 0.1.0. Its records name no release.
    #[serde(rename = "Second")]
    V0_1Early,
    #[serde(rename = "Third")]
    V0_1,
    #[serde(rename = "Fourth")]
    V0_2,
    #[serde(rename = "0.3.0")]
    V0_3,
    #[serde(rename = "0.4.0")]
    V0_4,
    #[serde(rename = "0.5.0")]
    V0_5,
    #[default]
    #[serde(rename = "0.6.0")]
    V0_6,
}

impl Release {
    pub const CURRENT: Self = Self::V0_6;

    /// That of a record which names none.
    pub fn unrecorded() -> Self {
        Self::V0_1Early
    }

    /// The latest release that can finish every run of this one.
    pub fn last_compatible(self) -> Self {
        self.max(Self::V0_2)
    }
}

impl Display for Release {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::V0_1Early | Self::V0_1 => "0.1.0",
            Self::V0_2 => "0.2.0",
            Self::V0_3 => "0.3.0",
            Self::V0_4 => "0.4.0",
            Self::V0_5 => "0.5.0",
            Self::V0_6 => "0.6.0",
        })
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_current_release_is_this_version() {
        assert_eq!(super::Release::CURRENT.to_string(), env!("CARGO_PKG_VERSION"));
    }
}
