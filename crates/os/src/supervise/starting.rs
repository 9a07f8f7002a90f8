//! The time between a command's fork and its exec, for which its guard needn't wait.

use super::CgroupError;
use std::io::{self, PipeReader, Read};

/// With no pipe, its program has begun.
#[derive(Default)]
pub struct Starting {
    /// Its exec closes this. If it fails, it first writes whether a cgroup was the cause, and the error's number.
    pub(super) failure: Option<PipeReader>,
    /// As of the last [`super::EngineLine::wait`].
    pub(super) is_under_way: bool,
}

impl Starting {
    pub fn is_under_way(&self) -> bool {
        self.is_under_way
    }

    /// Returns once its program has begun, or it has died.
    pub fn wait(self) -> io::Result<()> {
        let mut said = [0; 2];
        if self.failure.is_none_or(|mut pipe| pipe.read_exact(&mut said).is_err()) {
            return Ok(());
        }
        Err(match io::Error::from_raw_os_error(said[1].into()) {
            error if said[0] == 0 || super::is_shortage(&error) => error,
            error => io::Error::other(CgroupError(error.to_string())),
        })
    }
}
