//! What a run trades between waiting and engine time.

use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Policy {
    /// The longest wait for one engine. Waiting for capacity that the run holds and will free doesn't count.
    pub deadline: Duration,
    /// Whether to ask for engines before a parent wants them: those in the forecast, and those below a lost engine.
    pub ask_ahead: bool,
    /// Once engines prove slow to start, this share more is asked for, and the last to start are released. A
    /// small batch gets a larger share, and a single engine none.
    pub extra: f64,
    /// Once engines prove slow to start, up to this many of each kind are kept idle to replace lost ones. A kind with
    /// few engines gets fewer.
    pub spares: u32,
}

impl Default for Policy {
    fn default() -> Self {
        Self { deadline: Duration::from_secs(300), ask_ahead: true, extra: 0.25, spares: 2 }
    }
}
