//! What a command may use, and what it did.

use crate::Needs;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A quarter of the process ids that Linux has by default.
const PROCESSES_MIN: u64 = 8192;
const PROCESSES_PER_CPU: u64 = 1024;
/// Linux has no more ids than this.
const PROCESSES_MAX: u64 = 1 << 22;

/// What the commands on an engine may use together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Limits {
    pub cpus: Option<u64>,
    /// In bytes.
    pub memory: Option<u64>,
    /// In bytes.
    pub disk: Option<u64>,
}

impl Limits {
    /// About what a command can fill, and free again, between two looks. With less free, its failure doesn't count.
    pub const DISK_RESERVE_BYTES: u64 = 1 << 30;
    /// What engines' own file systems leave of a host's disk, for spools, images and commands that have none.
    pub const DISK_SPARED_BYTES: u64 = 4 << 30;

    /// What a file system of its own takes of a host's disk, for an engine that asks for this `disk`. An inode for each block
    /// takes a sixteenth.
    pub fn own_disk_bytes(disk: u64) -> u64 {
        let held = disk.saturating_add(Self::DISK_RESERVE_BYTES);
        held.saturating_add(held / 8)
    }

    /// To ask for 0 is to ask for nothing.
    pub fn of(needs: Needs) -> Self {
        let [cpus, memory, disk] = [needs.cpus, needs.memory, needs.disk].map(|asked| asked.filter(|&it| it > 0));
        Self { cpus, memory, disk }
    }

    /// They are no part of the hash by which a stored run knows a command.
    pub(crate) fn leave_out<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_none()
    }

    /// The most processes and threads of one attempt.
    pub fn processes(&self) -> u64 {
        self.cpus.unwrap_or_default().saturating_mul(PROCESSES_PER_CPU).clamp(PROCESSES_MIN, PROCESSES_MAX)
    }
}

/// Of all an attempt's processes together, as far as its machine tells.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub peak_memory_bytes: Option<u64>,
    pub cpu_time: Option<Duration>,
}

/// What a host ran short of. Its engine then exits, so that the work starts again elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    Memory = 71,
    Processes = 72,
    Disk = 74,
}

impl Lack {
    const ALL: [Self; 3] = [Self::Memory, Self::Processes, Self::Disk];
    /// A host sets this for its engines. Others have nowhere else to go, and end the run.
    pub const MOVES_VARIABLE: &str = "OFFSHOOT_ON_HOST";

    pub fn exit_code(self) -> i32 {
        self as i32
    }

    pub fn from_exit_code(code: i32) -> Option<Self> {
        Self::ALL.into_iter().find(|lack| lack.exit_code() == code)
    }

    /// As an orchestrator gives it for the engine's end.
    pub fn reason(self) -> &'static str {
        match self {
            Self::Memory => "its host ran out of memory",
            Self::Processes => "its host ran out of processes",
            Self::Disk => "its host's scratch disk was full, or had less than the reserve of 1 GiB or its `disk` free",
        }
    }

    pub fn is_given_in(reason: &str) -> bool {
        Self::ALL.iter().any(|lack| reason.contains(lack.reason()))
    }
}
