//! Reads the short files of an attempt's groups. Opening one costs several times as much as reading it, so they stay open.

use rustix::process::{Resource, getrlimit};
use std::cell::RefCell;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// Every fork copies the open files, and commands need most of the limit. The system gives the lowest free number.
const DESCRIPTORS_MAX: u64 = 256;
const LIMIT_PARTS: u64 = 16;

/// No two of its groups are asked for files of the same name.
#[derive(Default)]
pub(super) struct Counters(RefCell<Vec<(&'static str, File)>>);

impl Counters {
    /// As [`super::number`].
    pub fn number(&self, group: &Path, name: &'static str, key: &str) -> Option<u64> {
        self.read(group, name, |text| super::number_in(text, key))?
    }

    pub fn read<T>(&self, group: &Path, name: &'static str, parse: impl FnOnce(&str) -> T) -> Option<T> {
        let (mut open, mut bytes) = (self.0.borrow_mut(), [0; 1024]);
        let length = match open.iter().find(|(other, _)| *other == name) {
            Some((_, file)) => file.read_at(&mut bytes, 0).ok()?,
            None => {
                let file = File::open(group.join(name)).ok()?;
                let (length, limit) = (file.read_at(&mut bytes, 0).ok()?, getrlimit(Resource::Nofile).current);
                if (file.as_raw_fd() as u64) < DESCRIPTORS_MAX.min(limit.unwrap_or(u64::MAX) / LIMIT_PARTS) {
                    open.push((name, file));
                }
                length
            }
        };
        str::from_utf8(&bytes[..length]).ok().map(parse)
    }
}
