//! The attempts at commands that this engine's runner, or the root, has yet to answer for.

use super::NodeId;
use crate::Time;
use std::collections::BTreeMap;

/// What an engine may tell the root for `--reuse` at first, and for each second that a command works. A flood of quick
/// ones sends no more.
const FIRST_ALLOWANCE_BYTES: u64 = 2 << 20;
const ALLOWANCE_BYTES_A_SECOND: f64 = 65536.0;

pub(super) struct Commands {
    /// The node that each running command belongs to.
    running: BTreeMap<u64, NodeId>,
    /// Those that were told to stop and aren't gone yet. Those of a run that has ended still log, under their names.
    stopped: BTreeMap<u64, Option<String>>,
    /// Whether a `worker` may have outlived its attempt here.
    has_workers: bool,
    /// How much more it may tell the root for `--reuse`.
    allowance_bytes: u64,
    /// Whether a [`crate::Recorder`] stands before the runner.
    has_recorder: bool,
}

impl Commands {
    pub fn new() -> Self {
        let (running, stopped) = Default::default();
        Self { running, stopped, has_workers: false, has_recorder: false, allowance_bytes: FIRST_ALLOWANCE_BYTES }
    }

    pub fn use_recorder(&mut self) {
        self.has_recorder = true;
    }

    pub fn has_recorder(&self) -> bool {
        self.has_recorder
    }

    pub fn add(&mut self, command: u64, node: NodeId) {
        self.running.insert(command, node);
    }

    /// Says whether it was running.
    pub fn remove(&mut self, command: u64) -> bool {
        self.running.remove(&command).is_some()
    }

    pub fn remove_all_but(&mut self, spared: &[NodeId]) -> Vec<(u64, NodeId)> {
        self.running.extract_if(.., |_, node| !spared.contains(node)).collect()
    }

    /// `None` unless it is running.
    pub fn node_of(&self, command: u64) -> Option<NodeId> {
        self.running.get(&command).copied()
    }

    /// Of those that are running.
    pub fn nodes(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.running.values().copied()
    }

    /// Without a name, what it still prints is dropped.
    pub fn note_stopped(&mut self, command: u64, log_name: Option<String>) {
        self.stopped.insert(command, log_name);
    }

    /// The name that it logs under, if it has been stopped and isn't gone.
    pub fn stopped(&self, command: u64) -> Option<&Option<String>> {
        self.stopped.get(&command)
    }

    pub fn note_gone(&mut self, command: u64) {
        self.stopped.remove(&command);
    }

    pub fn has_stopped(&self) -> bool {
        !self.stopped.is_empty()
    }

    pub fn abandon_stopped(&mut self) {
        self.stopped.clear();
    }

    pub fn note_spawn(&mut self, is_worker: bool) {
        self.has_workers |= is_worker;
    }

    /// Says whether there may be workers, which are then to be stopped.
    pub fn take_workers(&mut self) -> bool {
        std::mem::take(&mut self.has_workers)
    }

    /// Adds what a command has earned by its work, and takes `bytes` if that leaves enough.
    pub fn spend_allowance(&mut self, worked: Time, bytes: u64) -> Option<()> {
        self.allowance_bytes += (worked.as_secs_f64() * ALLOWANCE_BYTES_A_SECOND) as u64;
        self.allowance_bytes = self.allowance_bytes.checked_sub(bytes)?;
        Some(())
    }
}
