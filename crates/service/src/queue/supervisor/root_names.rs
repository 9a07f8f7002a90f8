//! Names a term's roots, and tells each which of them were seen to exit. It can then ask about their engines.

use crate::root::Assignment;

/// A root asks only about those since the last that started commands.
const EXITED_MAX: usize = 16;

#[derive(Default)]
pub struct RootNames {
    latest: Option<u64>,
    exited: Vec<u64>,
}

impl RootNames {
    pub fn name(&mut self, assignment: Assignment) -> Assignment {
        self.latest = Some(offshoot_os::random_id());
        Assignment { root_name: self.latest, exited_roots: self.exited.clone(), ..assignment }
    }

    /// The root that was named last has exited.
    pub fn note_end(&mut self, is_guard_gone: bool) {
        self.exited.extend(self.latest.take().filter(|_| is_guard_gone));
        self.exited.drain(..self.exited.len().saturating_sub(EXITED_MAX));
    }
}
