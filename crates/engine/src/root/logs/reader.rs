//! Reads the run's log by command and attempt.

use super::file::{Entry, Records, name_key};
use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};

/// Records that are put in order together, at about 50 bytes of memory each. A command whose output spans more than
/// this many is shown in several sections.
const WINDOW_RECORDS_MAX: usize = 500_000;

pub struct LogReader {
    records: Records,
    /// The first record that hasn't been looked at.
    next: u64,
    /// Unless it is a copy. Its old part may be dropped at any time.
    path: Option<PathBuf>,
    prefix: String,
    /// As the last clock before `next` had it.
    time: u32,
}

impl LogReader {
    /// Reads the commands that are named `prefix` or lie within it. An empty one gives all.
    pub fn open(state: &Path, prefix: &str) -> io::Result<Self> {
        let path = offshoot_run::folder::local(state).join(offshoot_run::folder::LOG);
        let reader = Self::of_file(std::fs::File::open(&path)?, prefix)?;
        Ok(Self { path: Some(path), ..reader })
    }

    /// The same for a copy of the log.
    pub fn of_file(file: std::fs::File, prefix: &str) -> io::Result<Self> {
        let records = Records::of_file(file)?;
        Ok(Self { records, next: Records::START, path: None, prefix: prefix.trim_end_matches('/').into(), time: 0 })
    }

    fn skip_dropped(&mut self) {
        self.next = self.next.max(self.path.as_deref().map_or(0, crate::root::rolling::kept_from));
    }

    /// Passes over all but the fewest last records that hold this much text. Says whether there is so much.
    pub fn skip_to_last(&mut self, bytes: u64, attempt: Option<u32>) -> io::Result<bool> {
        self.skip_dropped();
        let counted = |entry: &Entry<'_>| {
            let is_wanted = is_within(entry.name, &self.prefix) && attempt.is_none_or(|it| it == entry.attempt);
            if is_wanted { entry.text.len() as u64 } else { 0 }
        };
        let (mut offset, mut left) = (self.next, 0);
        while let Some((entry, next)) = self.records.at(offset)? {
            (offset, left) = (next, left + counted(&entry));
        }
        while let Some((entry, next)) = self.records.at(self.next)?
            && left >= bytes.saturating_add(counted(&entry))
        {
            self.time = if entry.is_clock() { entry.attempt } else { self.time };
            (self.next, left) = (next, left - counted(&entry));
        }
        Ok(left >= bytes)
    }

    /// Visits what has been logged since the last call: the commands in the order in which they first printed, and
    /// each one's attempts in turn.
    pub fn read_new(&mut self, mut visit: impl FnMut(Entry<'_>) -> io::Result<()>) -> io::Result<()> {
        self.read_new_timed(|entry, _, _| visit(entry))
    }

    /// The same, with the Unix time at which the root got each, if the log has it, and with its offset.
    pub fn read_new_timed(
        &mut self,
        mut visit: impl FnMut(Entry<'_>, Option<u32>, u64) -> io::Result<()>,
    ) -> io::Result<()> {
        self.records.forget_buffer()?;
        self.skip_dropped();
        loop {
            let window = self.next_window()?;
            for &(_, _, offset, time) in &window {
                if let Some((entry, _)) = self.records.at(offset)? {
                    visit(entry, (time > 0).then_some(time), offset)?;
                }
            }
            if window.len() < WINDOW_RECORDS_MAX {
                return Ok(());
            }
        }
    }

    /// Each record's command, attempt, offset and time, in that order.
    fn next_window(&mut self) -> io::Result<Vec<(u32, u32, u64, u32)>> {
        let (mut window, mut commands) = (Vec::new(), HashMap::new());
        while window.len() < WINDOW_RECORDS_MAX
            && let Some((entry, next)) = self.records.at(self.next)?
        {
            if entry.is_clock() {
                self.time = entry.attempt;
            } else if is_within(entry.name, &self.prefix) {
                let seen = commands.len() as u32;
                window.push((
                    *commands.entry(name_key(entry.name)).or_insert(seen),
                    entry.attempt,
                    self.next,
                    self.time,
                ));
            }
            self.next = next;
        }
        window.sort_unstable();
        Ok(window)
    }
}

fn is_within(name: &str, prefix: &str) -> bool {
    prefix.is_empty() || name.strip_prefix(prefix).is_some_and(|rest| rest.is_empty() || rest.starts_with(['/', '[']))
}
