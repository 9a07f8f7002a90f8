//! Finds the files whose writers were killed, which a step's status may not tell: `make` gives 2 for any failure.

use offshoot_os::supervise::{Writer, writers_of};
use std::collections::HashSet;

/// Each takes one of the engine's descriptors.
const WRITERS_MAX: usize = 128;

/// For one step. Files are known by their inodes.
#[derive(Default)]
pub struct Kills {
    writers: Vec<Writer>,
    cut: HashSet<u64>,
}

impl Kills {
    /// From now on it follows those who have these files open, among a process and all below it.
    pub fn follow(&mut self, files: &[u64], top: u32) {
        let writers = if files.is_empty() { Vec::new() } else { writers_of(files, top).take(WRITERS_MAX).collect() };
        // Afterwards, or one that is killed in between would be in neither.
        self.cut_files();
        self.writers = writers;
    }

    pub fn cut_files(&mut self) -> &HashSet<u64> {
        self.cut.extend(self.writers.extract_if(.., |writer| writer.was_killed()).flat_map(|writer| writer.inodes));
        &self.cut
    }
}
