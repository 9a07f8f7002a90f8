//! Hears of each checkpoint, and works out exactly how much the command had printed when it renamed that into place.
//!
//! The command doesn't wait, so it may have printed more by the time that the rename is heard of. But the system reports
//! renames and writes to the pipes in one order, though not the writes' lengths. A count of the bytes that is taken while
//! nothing is left to report holds none from after any later rename. So it is exact for a rename if nothing has been printed
//! since, or if every write since is reported after the rename. Otherwise the place is unknown, and is never guessed.
//! A write is reported only after its bytes can be counted, so that none followed a rename is sure only once the command is gone.

use super::Transcript;
use crate::runner::lock;
use offshoot_filetree::Glob;
use offshoot_os::path_bytes;
use offshoot_os::supervise::{Change, PipeReader, RenameWatch};
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

/// A command that never stops printing mustn't hold up the attempt's other work.
const LOOKS_AT_ONCE_MAX: usize = 8;

/// About a match.
pub enum Heard {
    Renamed(Rename),
    /// It was removed, or lost its name in this rename.
    Left {
        path: PathBuf,
        rename: Option<u32>,
    },
    /// The place of the last rename, which wasn't known then.
    Placed([u64; 2]),
}

pub struct Rename {
    pub path: PathBuf,
    pub id: u32,
    pub printed: Option<[u64; 2]>,
    /// False if nothing was printed between the rename before and this one.
    pub may_follow_output: bool,
}

pub struct Renames {
    watch: RenameWatch,
    pub glob: Glob,
    pub transcripts: [Arc<Transcript>; 2],
    /// What the watch calls their pipes.
    pipes: Mutex<[Option<i32>; 2]>,
}

pub struct Listener<'a> {
    renames: &'a Renames,
    counts: [Count; 2],
    is_behind: bool,
    /// The count just after the last rename, if its place is unknown and no write has been reported since.
    unplaced: Option<[u64; 2]>,
}

#[derive(Clone, Copy)]
struct Count {
    /// What the watch calls the pipe.
    pipe: Option<i32>,
    bytes: u64,
    /// Whether a write may have followed.
    is_stale: bool,
    is_written_since_rename: bool,
    /// Only a write that has been reported proves that the others are.
    reports_writes: bool,
}

impl Count {
    fn new(pipe: Option<i32>, bytes: u64) -> Self {
        Self { pipe, bytes, is_stale: false, is_written_since_rename: false, reports_writes: false }
    }
}

impl Renames {
    pub fn new(watch: RenameWatch, glob: Glob, transcripts: [Arc<Transcript>; 2]) -> Self {
        Self { watch, glob, transcripts, pipes: Mutex::default() }
    }

    /// Call it before the command can write to the pipe.
    pub fn watch_pipe(&self, output: usize, pipe: &PipeReader) {
        lock(&self.pipes)[output] = self.watch.add_pipe(pipe).ok();
    }

    /// Call it once the transcripts follow their pipes.
    pub fn listen(&self) -> Listener<'_> {
        let counts = [0, 1].map(|at| Count::new(lock(&self.pipes)[at], self.transcripts[at].inherited));
        Listener { renames: self, counts, is_behind: false, unplaced: None }
    }

    fn printed(&self) -> [u64; 2] {
        self.transcripts.each_ref().map(|transcript| transcript.printed())
    }
}

impl Listener<'_> {
    /// Returns when there may be more to take.
    pub async fn stirred(&self) -> io::Result<()> {
        let Renames { watch, transcripts: [stdout, stderr], .. } = self.renames;
        tokio::select! {
            readable = watch.readable() => readable?,
            () = stdout.has_grown.notified() => {}
            () = stderr.has_grown.notified() => {}
            () = tokio::task::yield_now(), if self.is_behind => {}
        }
        Ok(())
    }

    /// What has happened since the last call, in order. It doesn't wait.
    pub fn take(&mut self, has_ended: bool) -> io::Result<Vec<Heard>> {
        let (mut heard, Renames { watch, glob, transcripts, .. }) = (Vec::new(), self.renames);
        for _ in 0..LOOKS_AT_ONCE_MAX {
            let before = self.renames.printed();
            let mut changes = watch.take_changes().inspect_err(|_| {
                self.counts.iter_mut().for_each(|count| count.is_stale = true);
                (self.unplaced, self.is_behind) = (None, true);
            })?;
            self.is_behind = !changes.is_empty();
            if changes.is_empty() {
                self.counts = [0, 1].map(|at| Count { bytes: before[at], is_stale: false, ..self.counts[at] });
                heard.extend(self.unplaced.take_if(|it| has_ended && *it == before).map(Heard::Placed));
                break;
            }
            let after = self.renames.printed();
            changes.retain(|change| match change {
                Change::Renamed { path, .. } | Change::Left { path, .. } | Change::FolderLeft { path, .. } => {
                    glob.matches(path_bytes(path))
                }
                Change::Written(_) => true,
            });
            let mut placed = place(&mut self.counts, changes, after);
            let hears_all =
                [0, 1].iter().all(|&at| self.counts[at].reports_writes || after[at] == transcripts[at].inherited);
            for heard in &mut placed {
                if let Heard::Renamed(rename) = heard {
                    rename.may_follow_output |= !hears_all;
                    self.unplaced = (hears_all && rename.printed.is_none()).then_some(after);
                }
            }
            self.unplaced.take_if(|_| self.counts.iter().any(|count| count.is_written_since_rename));
            heard.extend(placed);
        }
        Ok(heard)
    }
}

/// `printed` was counted after the changes were taken.
fn place(counts: &mut [Count; 2], changes: Vec<Change>, printed: [u64; 2]) -> Vec<Heard> {
    let is_write = |change: &Change, count: &Count| matches!(*change, Change::Written(it) if Some(it) == count.pipe);
    let last_writes = counts.map(|count| changes.iter().rposition(|change| is_write(change, &count)));
    let mut heard = Vec::new();
    for (at, change) in changes.into_iter().enumerate() {
        match change {
            Change::Renamed { path, rename: id, .. } => {
                let is_exact = |output: usize| {
                    counts[output].bytes == printed[output]
                        || !counts[output].is_stale && last_writes[output] > Some(at)
                };
                let printed = (is_exact(0) && is_exact(1)).then(|| counts.map(|count| count.bytes));
                let written = counts.each_mut().map(|count| std::mem::take(&mut count.is_written_since_rename));
                heard.push(Heard::Renamed(Rename { path, id, printed, may_follow_output: written.contains(&true) }));
            }
            Change::Left { path, rename } | Change::FolderLeft { path, rename } => {
                heard.push(Heard::Left { path, rename })
            }
            Change::Written(_) => {
                for count in counts.iter_mut().filter(|count| is_write(&change, count)) {
                    (count.is_stale, count.is_written_since_rename, count.reports_writes) = (true, true, true);
                }
            }
        }
    }
    heard
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rename_gets_a_place_in_the_output_only_if_that_is_sure() {
        let placed = |changes: &str, printed| {
            let change = |letter| match letter {
                'r' => Change::Renamed { path: "c".into(), is_folder: false, rename: 0 },
                _ => Change::Written(1),
            };
            let mut counts = [1, 2].map(|pipe| Count::new(Some(pipe), 5));
            let renames = place(&mut counts, Vec::from_iter(changes.chars().map(change)), [printed, 5]);
            Vec::from_iter(
                renames.into_iter().map(|it| matches!(it, Heard::Renamed(Rename { printed: Some([5, 5]), .. }))),
            )
        };
        assert_eq!([placed("r", 5), placed("rw", 9), placed("wr", 5)], [[true]; 3]);
        assert_eq!([placed("r", 9), placed("wr", 9), placed("wrw", 9)], [[false]; 3]);
        assert_eq!(placed("rwr", 9), [true, false]);
    }
}
