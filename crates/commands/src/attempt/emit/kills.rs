//! Finds the files whose writers were killed, which a step's status may not tell: `make` gives 2 for any failure.

use offshoot_os::supervise::{Writer, writers_of};
use std::collections::{HashMap, HashSet};

/// Each takes one of the engine's descriptors.
const WRITERS_MAX: usize = 128;

/// For one step. Files are known by their inodes.
#[derive(Default)]
pub struct Kills {
    writers: Vec<Writer>,
    /// For each file that some writer has let go of, whether all who have were killed.
    were_all_killed: HashMap<u64, bool>,
}

impl Kills {
    /// From now on it follows those who have these files open, among a process and all below it.
    pub fn follow(&mut self, files: &[u64], top: u32) {
        let writers = if files.is_empty() { Vec::new() } else { writers_of(files, top).take(WRITERS_MAX).collect() };
        // Afterwards, or one that is killed in between would seem to have closed its files.
        for earlier in std::mem::replace(&mut self.writers, writers) {
            let (was_killed, now) = (earlier.was_killed(), self.writers.iter().find(|it| it.is_same(&earlier)));
            for &file in earlier.inodes.iter().filter(|file| !now.is_some_and(|it| it.inodes.contains(file))) {
                *self.were_all_killed.entry(file).or_insert(true) &= was_killed;
            }
        }
    }

    /// Those of these closed files that only kills have closed.
    pub fn cut_among(&self, files: impl Iterator<Item = u64>) -> HashSet<u64> {
        let is_cut = |file: &u64| {
            let last = self.writers.iter().filter(|it| it.inodes.contains(file)).map(Writer::was_killed);
            last.chain(self.were_all_killed.get(file).copied()).reduce(|all, one| all && one) == Some(true)
        };
        files.filter(is_cut).collect()
    }
}
