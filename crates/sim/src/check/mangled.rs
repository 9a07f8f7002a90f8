//! What may come of a mangled message.
//!
//! None may crash an engine, make one spin or fill its memory. One that is refused costs only time, or ends the run with
//! a message that says so, and then every promise holds. One that is believed is a lie that could have been true. Lies
//! about stream data must still never change an output, since digests cover it.

use super::{Check, Failure};

/// The one message of a run that was mangled.
#[derive(Clone, Debug)]
pub struct Lie {
    pub field: String,
    /// Whether its receiver saw at once that it made no sense.
    pub refused: bool,
}

impl Lie {
    pub fn excuses(&self, failure: &Failure) -> bool {
        let is_about_data = self.field.starts_with("Downstream") || self.field.starts_with("Upstream");
        match failure.check {
            _ if self.refused => false,
            Check::Outputs | Check::Acknowledged | Check::Once | Check::Thaw | Check::Program => !is_about_data,
            Check::Liveness => failure.summary != super::SPINNING,
            Check::Deadline | Check::Lease | Check::Status | Check::Events | Check::Leak => true,
            Check::Memory | Check::Waste | Check::Interface | Check::Crash => false,
        }
    }
}
