//! Tells the files that were written one straight after another, as by a checkout.
//!
//! Which of those have equal times is down to the clock's tick. So the cache's key leaves their ties out, and a command
//! that it may stand for gets them with no ties.

use super::{FileHeader, FileTime};

const GAP_MAX_NS: FileTime = 1_000_000_000;

/// Follows the files of one origin, in the order of their stream.
#[derive(Clone, Copy, Debug, Default)]
pub struct Burst {
    last: Option<FileTime>,
    has_risen: bool,
    is_broken: bool,
}

impl Burst {
    pub fn add(&mut self, FileHeader { notes, layout, .. }: &FileHeader) {
        // An archive and the cache give the same ties every time, and hard links can't be dated apart.
        let time = notes
            .first_time
            .or(notes.time)
            .filter(|_| !notes.is_unpacked() && !notes.is_cached() && layout.same_as.is_none());
        let gap = time.map(|time| time.saturating_sub(self.last.unwrap_or(time)));
        self.is_broken |= !gap.is_some_and(|gap| (0..GAP_MAX_NS).contains(&gap));
        self.has_risen |= gap > Some(0);
        self.last = time;
    }

    /// No later file can make it one.
    pub fn is_broken(&self) -> bool {
        self.is_broken
    }

    /// Files that all have one time are taken to have been given it.
    pub fn holds(&self) -> bool {
        self.has_risen && !self.is_broken
    }
}
