//! The core counts attempts from 1 under each root. The log carries on from those of earlier roots.

use super::file::{attempts_in, name_key};
use crate::root::events::Line;
use offshoot_run::folder::{ATTEMPTS, EVENTS};
use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::Path;

const OWN_ENTRY: u8 = 0;
const BELOW_ENTRY: u8 = 1;

type ByName = HashMap<[u8; 12], u32>;

#[derive(Default)]
pub struct Numbering {
    /// The last attempt that earlier roots logged under each name, and under any name one level below it.
    own: ByName,
    below: ByName,
    /// What is added for each command that has started, and for its steps alike.
    started: ByName,
}

impl Numbering {
    /// An entry of a summary has its kind, the key of a name and an attempt.
    pub const ENTRY_BYTES: usize = 1 + 12 + 4;
    /// A kind that is passed over.
    pub const FOREIGN_ENTRY: u8 = 2;

    pub fn recall(&mut self, name: &str, attempt: u32) {
        let below = name.rsplit_once('/').map(|(above, _)| self.below.entry(name_key(above)).or_default());
        for last in below.into_iter().chain([self.own.entry(name_key(name)).or_default()]) {
            *last = attempt.max(*last);
        }
    }

    pub fn recall_records(&mut self, records: &[u8]) {
        attempts_in(records).for_each(|(name, attempt)| self.recall(name, attempt));
    }

    /// An attempt that printed nothing is only in the events.
    pub fn recall_events(&mut self, state: &Path) -> io::Result<()> {
        let events = match File::open(state.join(EVENTS)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            opened => opened?,
        };
        let length = events.metadata()?.len();
        for line in BufReader::new(io::Read::take(events, length)).split(b'\n') {
            self.recall_event(&line?);
        }
        Ok(())
    }

    fn recall_event(&mut self, line: &[u8]) {
        if memchr::memmem::find(line, b"command_started").is_some()
            && let Ok(Line::CommandStarted { name, attempt, log_attempt, .. }) = serde_json::from_slice(line)
        {
            let last = self.own.entry(name_key(&name)).or_default();
            *last = log_attempt.unwrap_or(attempt).max(*last);
        }
    }

    /// The entries that say as much as some records of the log and some events.
    pub fn summarize(records: &[u8], events: &[u8]) -> Vec<u8> {
        let (mut numbering, mut entries) = (Self::default(), Vec::new());
        numbering.recall_records(records);
        events.split(|&byte| byte == b'\n').for_each(|line| numbering.recall_event(line));
        for (kind, names) in [(OWN_ENTRY, numbering.own), (BELOW_ENTRY, numbering.below)] {
            for (key, attempt) in names {
                entries.extend([kind].into_iter().chain(key).chain(attempt.to_le_bytes()));
            }
        }
        entries
    }

    pub(super) fn recall_summary(&mut self, state: &Path) -> io::Result<()> {
        let summary = match File::open(state.join(ATTEMPTS)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            opened => opened?,
        };
        let (count, mut summary) = (summary.metadata()?.len() / Self::ENTRY_BYTES as u64, BufReader::new(summary));
        for _ in 0..count {
            let mut entry = [0; Self::ENTRY_BYTES];
            io::Read::read_exact(&mut summary, &mut entry)?;
            let [kind @ (OWN_ENTRY | BELOW_ENTRY), key @ .., a, b, c, d] = entry else { continue };
            let last = if kind == OWN_ENTRY { &mut self.own } else { &mut self.below }.entry(key).or_default();
            *last = u32::from_le_bytes([a, b, c, d]).max(*last);
        }
        Ok(())
    }

    /// Gives the number under which an attempt that begins now is logged.
    pub fn start(&mut self, command: &str, attempt: u32) -> u32 {
        let key = name_key(command);
        let earlier = self.own.get(&key).max(self.below.get(&key)).copied().unwrap_or(0);
        if earlier != self.earlier(command) || earlier > 0 {
            self.started.insert(key, earlier);
        }
        self.number(command, attempt)
    }

    pub fn number(&self, name: &str, attempt: u32) -> u32 {
        self.earlier(name).saturating_add(attempt)
    }

    fn earlier(&self, name: &str) -> u32 {
        let (key, above) = (name_key(name), || self.started.get(&name_key(name.rsplit_once('/')?.0)));
        self.started.get(&key).or_else(above).or(self.own.get(&key)).copied().unwrap_or(0)
    }
}
