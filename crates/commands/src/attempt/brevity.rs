//! A command that ended at once and printed little is expected to do so again. The guard then tells of its start and its
//! end in one message, and its attempt's own task reads its output afterwards. A wrong guess only delays that output.
//! See `journal/brief-commands.md`.

use super::output::Output;
use crate::guard::BRIEF_TIME_MAX;
use crate::runner::lock;
use offshoot_graph::{CommandOutput, CommandSpec};
use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Instant;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Any pipe holds this much.
const PRINTED_BYTES_MAX: usize = 4 << 10;
const PROGRAMS_MAX: usize = 256;
/// These keep their turn to start until they end, so they are counted apart.
const AT_ONCE_MAX: usize = 8;

pub struct Brevity {
    /// The hashes of the programs and scripts that were brief the last time.
    programs: Mutex<HashSet<u64>>,
    hasher: RandomState,
    turns: Semaphore,
}

/// Watches one command, from before its start.
pub struct Trial {
    began: Instant,
    printed: Arc<AtomicUsize>,
}

impl Default for Brevity {
    fn default() -> Self {
        Self { programs: Mutex::default(), hasher: RandomState::new(), turns: Semaphore::new(AT_ONCE_MAX) }
    }
}

/// Whether it is one process that needs nothing of its engine while it runs, and gives nothing but what it prints.
fn is_self_contained(spec: &CommandSpec) -> bool {
    let has_others = !spec.later_steps.is_empty() || !spec.services.is_empty();
    let talks = spec.stdin || !spec.pipes.is_empty() || spec.worker || spec.live || !spec.checkpoint_files.is_empty();
    !has_others
        && !talks
        && !spec.read[CommandOutput::Files as usize]
        && spec.emit.is_empty()
        && spec.output_pipes.is_empty()
}

impl Brevity {
    fn key(&self, spec: &CommandSpec) -> Option<u64> {
        is_self_contained(spec).then(|| self.hasher.hash_one(spec.argv.first()))
    }

    /// A turn to start, if the command is expected to be brief.
    pub fn turn_for(&self, spec: &CommandSpec) -> Option<SemaphorePermit<'_>> {
        self.key(spec).filter(|key| lock(&self.programs).contains(key)).and_then(|_| self.turns.try_acquire().ok())
    }

    /// Call it when the command has ended. `unread` are the outputs that nothing has begun to carry.
    pub fn note(&self, spec: &CommandSpec, trial: &Trial, unread: &[Output]) {
        let Some(key) = self.key(spec) else { return };
        let queued: usize = unread.iter().map(|output| output.pipe.queued_bytes()).sum();
        let is_quiet = trial.printed.load(Ordering::Relaxed) + queued <= PRINTED_BYTES_MAX;
        let mut programs = lock(&self.programs);
        if !is_quiet || trial.began.elapsed() > BRIEF_TIME_MAX {
            programs.remove(&key);
        } else if programs.insert(key) && programs.len() > PROGRAMS_MAX {
            programs.clear();
        }
    }
}

impl Trial {
    pub fn begin() -> Self {
        Self { began: Instant::now(), printed: Arc::default() }
    }

    pub fn watch(&self, output: &mut Output) {
        output.printed = self.printed.clone();
    }
}
