//! Counts the time that a command runs, leaving out what it spends frozen, or blocked on its input or output.
//!
//! No system says what a tree of processes is waiting for, so the pipes are sampled. While an open input is empty or an
//! output is full, the command may be waiting for the engine, and only the processor time that it uses counts. One that
//! sleeps through a whole timeout, and not on those pipes, is stuck all the same.

use crate::guard::OpenAccount;
use offshoot_os::supervise::{PipeReader, PipeWriter, Rest, tree_cpu_time};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

const SAMPLES_PER_TIMEOUT: u32 = 50;
const SAMPLE_PERIOD_MIN: Duration = Duration::from_millis(10);
const SAMPLE_PERIOD_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Timer {
    pid: u32,
    /// Each is gone once its input has ended.
    inputs: Vec<Weak<PipeWriter>>,
    input_identities: Vec<u64>,
    /// The first process of its sandbox, which gets its orphans.
    adopter: Option<u32>,
    /// They may read its named pipes for it.
    services: Vec<u32>,
    outputs: Vec<Weak<PipeReader>>,
    /// It has more than one holder while a read of a mounted file waits.
    reads: Weak<()>,
}

impl Timer {
    pub fn new(adopter: Option<u32>, services: Vec<u32>) -> Self {
        Self { adopter, services, ..Self::default() }
    }

    pub fn watch_input(&mut self, pipe: &Arc<PipeWriter>, identity: u64) {
        self.input_identities.push(identity);
        self.inputs.push(Arc::downgrade(pipe));
    }

    pub fn watch_output(&mut self, pipe: &Arc<PipeReader>) {
        self.outputs.push(Arc::downgrade(pipe));
    }

    pub fn watch_reads(&mut self, reads: Weak<()>) {
        self.reads = reads;
    }

    pub fn for_process(self, pid: u32) -> Self {
        Self { pid, ..self }
    }

    pub async fn expired(&self, limit: Option<Duration>, account: &OpenAccount) {
        let Some(mut left) = limit else { return std::future::pending().await };
        let period = (left / SAMPLES_PER_TIMEOUT).clamp(SAMPLE_PERIOD_MIN, SAMPLE_PERIOD_MAX);
        let (mut sampled_at, mut cpu_before) = (Instant::now(), Duration::ZERO);
        let (limit, mut rest, mut rested) = (left, None, Duration::ZERO);
        while !left.is_zero() && rested < limit {
            tokio::time::sleep(period.min(left).max(SAMPLE_PERIOD_MIN)).await;
            let (now, cpu) = (Instant::now(), tree_cpu_time(self.pid));
            // After a longer gap the engine itself was held up, and the command may have been waiting for it.
            let elapsed = if account.is_frozen() { Duration::ZERO } else { (now - sampled_at).min(2 * period) };
            let counted = if self.may_be_blocked() { elapsed.min(cpu.saturating_sub(cpu_before)) } else { elapsed };
            (left, sampled_at, cpu_before) = (left.saturating_sub(counted), now, cpu);
            let earlier = std::mem::replace(&mut rest, if counted.is_zero() { self.rest() } else { None });
            rested = if rest.is_some() && rest == earlier { rested + elapsed } else { Duration::ZERO };
        }
    }

    fn may_be_blocked(&self) -> bool {
        self.inputs.iter().filter_map(Weak::upgrade).any(|input| input.is_empty()) || self.is_held_up()
    }

    fn is_held_up(&self) -> bool {
        self.outputs.iter().filter_map(Weak::upgrade).any(|output| output.is_full()) || self.reads.strong_count() > 1
    }

    fn rest(&self) -> Option<Rest> {
        if self.is_held_up() { None } else { Rest::of(self.pid, self.adopter, &self.services, &self.input_identities) }
    }
}
