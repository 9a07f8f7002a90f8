//! What it takes to run commands under a guard process: pipes, the line between an engine and its guard, and whole
//! process trees.

mod frame;
#[cfg(unix)]
mod unix;
#[cfg(windows)]
mod windows;

#[cfg(unix)]
use unix as system;
#[cfg(windows)]
use windows as system;

pub use system::line::{EngineLine, GuardLine};
pub use system::pipe::{NamedPipe, PipeEnd, PipeReader, PipeWriter};
pub use system::trees::{ProcessTrees, kill_tagged, tree_cpu_time};

/// The most pipe ends that one message can carry. Unix systems refuse at about 250.
pub const MESSAGE_ENDS_MAX: usize = 128;

/// What an engine sent to its guard.
pub struct Message {
    pub bytes: Vec<u8>,
    pub ends: Vec<PipeEnd>,
}
