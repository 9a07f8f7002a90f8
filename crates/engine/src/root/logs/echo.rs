//! Shows commands' output as it arrives, each line under its command's name.

use super::file::Entry;
use std::collections::BTreeMap;
use std::io::{BufWriter, Write};

/// The start of a line is held back for its end, unless it is longer than this or too many are held.
const HELD_BYTES_MAX: usize = 4096;
const HELD_LINES_MAX: usize = 256;

/// The saved log is the record, so a terminal that has gone away is no error.
pub struct Echo<W: Write> {
    out: BufWriter<W>,
    /// Unfinished lines, by their prefix.
    held: BTreeMap<String, Vec<u8>>,
}

impl<W: Write> Echo<W> {
    pub fn new(out: W) -> Self {
        Self { out: BufWriter::new(out), held: BTreeMap::new() }
    }

    pub fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn show(&mut self, entries: &[Entry<'_>]) {
        entries.iter().for_each(|entry| self.add(entry));
        if self.held.len() > HELD_LINES_MAX {
            self.release();
        }
        _ = self.out.flush();
    }

    /// Shows the unfinished lines.
    pub fn release(&mut self) {
        for (prefix, start) in std::mem::take(&mut self.held) {
            self.line(&prefix, &start, b"\n");
        }
        _ = self.out.flush();
    }

    fn add(&mut self, entry: &Entry<'_>) {
        let prefix = match entry.attempt {
            1 => format!("[{}] ", entry.name),
            attempt => format!("[{}, attempt {attempt}] ", entry.name),
        };
        let mut start = self.held.remove(&prefix).unwrap_or_default();
        for part in entry.text.split_inclusive(|&byte| byte == b'\n') {
            if part.ends_with(b"\n") {
                self.line(&prefix, &std::mem::take(&mut start), part);
            } else {
                start.extend_from_slice(part);
            }
        }
        if start.len() > HELD_BYTES_MAX {
            self.line(&prefix, &start, b"\n");
        } else if !start.is_empty() {
            self.held.insert(prefix, start);
        }
    }

    fn line(&mut self, prefix: &str, start: &[u8], end: &[u8]) {
        _ = [prefix.as_bytes(), start, end].iter().try_for_each(|part| self.out.write_all(part));
    }
}
