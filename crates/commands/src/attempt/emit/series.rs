//! Decides which of one glob's files are complete. It goes by the order of changes, so timing doesn't matter.
//! But a link is never opened, a file may be moved here while it is open, and the system merges opens or closes that come
//! in a row. So the disk is asked too.

use offshoot_os::supervise::Change;
use std::collections::BTreeMap;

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
    /// A writer had it open when its folder was listed, which `opens` may not count.
    has_unseen_writer: bool,
    /// The same when it was last about to be complete.
    had_writer: bool,
    /// It has been created, and not yet opened.
    is_new: bool,
    /// Nobody had it open when it was looked at, and no change has come since.
    was_found_unused: bool,
    /// The step that is running has made it or written to it.
    is_fresh: bool,
    /// The last step to do so failed, so it is never given.
    is_cut: bool,
    was_closed_late: bool,
    /// An earlier run may have left it.
    is_old: bool,
    number: u64,
}

impl Unfinished {
    fn may_be_open(&self) -> bool {
        self.opens > 0 || self.has_unseen_writer || self.is_new
    }
}

pub struct Complete {
    pub name: Name,
    /// Under which it was set aside.
    pub number: u64,
    /// Its writer closed it after a later file had appeared. The writer's death looks just the same.
    pub was_closed_late: bool,
    /// That of its series' newest file when it became complete.
    newest_number: u64,
    /// The tracker fills it in.
    pub inode: u64,
}

#[derive(Default)]
pub struct Series {
    unfinished: BTreeMap<Name, Unfinished>,
    /// The greatest complete name. Every file up to it is complete.
    last: Option<Name>,
    newest_number: u64,
    /// No file is complete before the end.
    is_held: bool,
    /// The paths of the cut files that have a later one.
    pub skipped: Vec<Vec<u8>>,
}

impl Series {
    pub fn is_complete(&self, name: &Name) -> bool {
        self.last.as_ref().is_some_and(|last| name <= last)
    }

    /// Whether a file has appeared since this one became complete.
    pub fn has_gone_on_from(&self, file: &Complete) -> bool {
        self.newest_number > file.newest_number
    }

    pub fn knows(&self, name: &Name) -> bool {
        self.is_complete(name) || self.unfinished.contains_key(name)
    }

    pub fn unfinished(&self) -> impl Iterator<Item = &Name> {
        self.unfinished.iter().filter(|(_, file)| !file.is_cut && !file.is_old).map(|(name, _)| name)
    }

    /// The files that are open although they have a later one, each with its number.
    pub fn overtaken(&self) -> impl Iterator<Item = (&Name, u64)> {
        let earlier = self.unfinished.iter().rev().skip(1);
        earlier.filter(|(_, file)| file.may_be_open() || file.had_writer).map(|(name, file)| (name, file.number))
    }

    /// For files whose folder has gone.
    pub fn forget(&mut self, has_gone: impl Fn(&Name) -> bool) {
        self.unfinished.retain(|name, _| !has_gone(name));
    }

    /// `number` is for a file that has just appeared. The error says what the command did wrong.
    pub fn note(&mut self, name: Name, change: Change, number: u64) -> Result<(), &'static str> {
        match (change, self.is_complete(&name)) {
            (Change::Created | Change::Arrived, true) => {
                return Err("was added or replaced after a later file was complete");
            }
            (Change::Written | Change::ClosedByWriter, true) => return Err("was changed after it was complete"),
            (_, true)
            | (Change::NewFolder | Change::FolderRelabelled | Change::FolderMovedAway | Change::Relabelled, _) => {}
            (Change::Created | Change::Arrived, false) => {
                let is_new = change == Change::Created;
                self.newest_number = number;
                self.unfinished.insert(name, Unfinished { is_new, is_fresh: true, number, ..Unfinished::default() });
            }
            (Change::Removed, false) if self.is_only_held(&name) => {}
            (Change::Removed, false)
                if self.unfinished.remove(&name).is_some_and(|file| file.is_cut || file.is_old) => {}
            (Change::Removed, false) => return Err("was removed or renamed before it was complete"),
            (Change::Opened | Change::Written | Change::Closed | Change::ClosedByWriter, false) => {
                let has_later = self.unfinished.last_key_value().is_some_and(|(last, _)| *last > name);
                let Some(file) = self.unfinished.get_mut(&name) else { return Ok(()) };
                (file.is_new, file.was_found_unused) = (false, false);
                file.opens = match change {
                    Change::Opened => file.opens + 1,
                    // It was opened before its folder was watched.
                    Change::Written => file.opens.max(1),
                    _ => file.opens.saturating_sub(1),
                };
                if change == Change::ClosedByWriter {
                    (file.is_fresh, file.is_cut, file.was_closed_late) = (true, false, has_later);
                    (file.is_old, file.has_unseen_writer) = (false, false);
                }
            }
        }
        Ok(())
    }

    /// Its files so far may be from `cache_folders`, which the command is free to change or remove at any time.
    pub fn hold_if_begun(&mut self) {
        self.is_held = !self.unfinished.is_empty();
        self.unfinished.values_mut().for_each(|file| file.is_old = true);
    }

    /// Whether a file would be complete if the series weren't held.
    fn is_only_held(&self, name: &Name) -> bool {
        let has_later = self.unfinished.last_key_value().is_some_and(|(last, _)| last > name);
        self.is_held && has_later && self.unfinished.get(name).is_some_and(|file| !file.is_old && file.opens == 0)
    }

    /// `has_writer` is asked about the number of a file that has just been found by listing.
    pub fn look_for_writer(&mut self, name: &Name, has_writer: impl FnOnce(u64) -> bool) {
        if let Some(file) = self.unfinished.get_mut(name) {
            file.has_unseen_writer = has_writer(file.number);
        }
    }

    /// Whether the next file would be complete if it were closed.
    pub fn is_held_up(&self) -> bool {
        !self.is_held
            && self.unfinished.len() > 1
            && self.unfinished.values().next().is_some_and(|file| file.may_be_open() || file.had_writer)
    }

    /// Call it once all changes so far have been noted. `is_unused` is asked about the file that holds the series up, with
    /// its number and whether it has never been opened, and may not know. A yes counts at the next call, unless a
    /// change has come between. Gives whether there should be such a call at once.
    pub fn look_at_next(&mut self, is_unused: impl FnOnce(&Name, u64, bool) -> Option<bool>) -> bool {
        let is_held_up = self.is_held_up();
        let Some((name, file)) = self.unfinished.iter_mut().next().filter(|(_, file)| is_held_up && file.may_be_open())
        else {
            return false;
        };
        if file.was_found_unused {
            (file.opens, file.has_unseen_writer, file.is_new) = (0, false, false);
            return true;
        }
        let is_unused = is_unused(name, file.number, file.is_new);
        // Its writer has it under another name.
        file.was_closed_late |= file.is_new && is_unused == Some(false);
        file.was_found_unused = is_unused == Some(true);
        file.was_found_unused
    }

    pub fn end_step(&mut self, has_passed: bool) {
        for file in self.unfinished.values_mut() {
            file.is_cut |= std::mem::take(&mut file.is_fresh) && !has_passed;
            file.was_closed_late = false;
        }
    }

    /// The next file that is closed and has a later one. Once the command has succeeded, that is any. `has_writer`
    /// is asked about it, with its number.
    pub fn next_complete(&mut self, has_succeeded: bool, has_writer: impl Fn(&Name, u64) -> bool) -> Option<Complete> {
        loop {
            let is_last = self.unfinished.len() == 1;
            let (name, file) = self.unfinished.iter_mut().next()?;
            if !has_succeeded {
                if self.is_held || is_last || file.may_be_open() {
                    return None;
                }
                file.had_writer = has_writer(name, file.number);
                if file.had_writer {
                    file.was_closed_late = true;
                    return None;
                }
            }
            let (name, Unfinished { number, was_closed_late, is_cut, .. }) = self.unfinished.pop_first()?;
            self.last = Some(name.clone());
            if !is_cut {
                return Some(Complete { name, number, was_closed_late, newest_number: self.newest_number, inode: 0 });
            }
            self.skipped.extend((!self.unfinished.is_empty()).then_some(name.path));
        }
    }
}
