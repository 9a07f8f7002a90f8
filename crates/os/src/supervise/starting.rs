//! The time between a command's fork and its exec, for which its guard needn't wait.

use super::CgroupError;
use std::io::{self, PipeReader, Read};

/// The first of the two bytes in the pipe. The second is an error's number.
#[cfg(target_os = "linux")]
pub(super) const CGROUP_FAILED: u8 = 1;
pub(super) const PROGRAM_FAILED: u8 = 0;
pub(super) const BEGUN: u8 = 2;

/// With no pipe, its program has begun.
#[derive(Default)]
pub struct Starting {
    /// At its exec this closes, or says so.
    pub(super) failure: Option<PipeReader>,
    /// As of the last [`super::EngineLine::wait`].
    pub(super) is_under_way: bool,
}

impl Starting {
    #[cfg(target_os = "linux")]
    pub(super) fn new(failure: PipeReader) -> Self {
        Self { failure: Some(failure), is_under_way: true }
    }

    pub fn is_under_way(&self) -> bool {
        self.is_under_way
    }

    /// Returns once its program has begun, or it has died.
    pub fn wait(self) -> io::Result<()> {
        let mut said = [0; 2];
        if self.failure.is_none_or(|mut pipe| pipe.read_exact(&mut said).is_err()) || said[0] == BEGUN {
            return Ok(());
        }
        Err(match io::Error::from_raw_os_error(said[1].into()) {
            error if said[0] == PROGRAM_FAILED => error,
            error => CgroupError::unless_passing(error, |error| error.to_string()),
        })
    }
}
