//! Decides which of one glob's files are complete. It goes only by the order of changes, so timing doesn't matter.

use offshoot_os::supervise::Change;
use std::collections::{BTreeMap, VecDeque};

/// Sorts as paths do, with digits compared as numbers.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    key: Vec<u8>,
    pub path: Vec<u8>,
}

impl Name {
    pub fn new(path: &[u8]) -> Self {
        let mut key = Vec::new();
        for run in path.chunk_by(|a, b| a.is_ascii_digit() && b.is_ascii_digit()) {
            if run[0].is_ascii_digit() {
                let number = &run[run.iter().take_while(|&&digit| digit == b'0').count()..];
                key.extend([b'0', number.len() as u8].iter().chain(number));
            } else {
                key.extend(run);
            }
        }
        Self { key, path: path.into() }
    }
}

#[derive(Default)]
struct Unfinished {
    opens: u32,
    /// It has been created, and not yet opened.
    is_new: bool,
    /// See [`Series::ready`].
    number: u64,
}

#[derive(Default)]
pub struct Series {
    unfinished: BTreeMap<Name, Unfinished>,
    /// The greatest complete name. Every file up to it is complete.
    last: Option<Name>,
    /// The complete files that are still to be sent, each by the number under which it was set aside.
    pub ready: VecDeque<u64>,
}

impl Series {
    pub fn is_complete(&self, name: &Name) -> bool {
        self.last.as_ref().is_some_and(|last| name <= last)
    }

    pub fn knows(&self, name: &Name) -> bool {
        self.is_complete(name) || self.unfinished.contains_key(name)
    }

    /// `number` is for a file that has just appeared. The error says what the command did wrong.
    pub fn note(&mut self, name: Name, change: Change, number: u64) -> Result<(), &'static str> {
        match (change, self.is_complete(&name)) {
            (Change::Created | Change::Arrived, true) => {
                return Err("was added or replaced after a later file was complete");
            }
            (Change::Written, true) => return Err("was changed after it was complete"),
            (_, true) | (Change::NewFolder, _) => {}
            (Change::Created | Change::Arrived, false) => {
                self.unfinished.insert(name, Unfinished { opens: 0, is_new: change == Change::Created, number });
            }
            (Change::Removed, false) => return Err("was removed or renamed before it was complete"),
            (Change::Opened | Change::Written | Change::Closed, false) => {
                let Some(file) = self.unfinished.get_mut(&name) else { return Ok(()) };
                file.is_new = false;
                file.opens = match change {
                    Change::Opened => file.opens + 1,
                    Change::Closed => file.opens.saturating_sub(1),
                    // It may have been opened before its folder was watched.
                    _ => file.opens.max(1),
                };
            }
        }
        Ok(())
    }

    /// Completes the files that are closed and have a later one.
    pub fn advance(&mut self) {
        self.complete_while(|file, count| count > 1 && file.opens == 0 && !file.is_new);
    }

    /// The command has succeeded.
    pub fn complete_all(&mut self) {
        self.complete_while(|_, _| true);
    }

    fn complete_while(&mut self, is_complete: impl Fn(&Unfinished, usize) -> bool) {
        while self.unfinished.first_key_value().is_some_and(|(_, file)| is_complete(file, self.unfinished.len())) {
            let (name, file) = self.unfinished.pop_first().expect("there is a first");
            self.ready.push_back(file.number);
            self.last = Some(name);
        }
    }
}
