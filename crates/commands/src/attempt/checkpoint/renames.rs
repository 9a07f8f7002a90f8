//! Hears of each checkpoint, and works out exactly how much the command had printed when it renamed that into place.
//!
//! The command doesn't wait, so it may have printed more by the time that the rename is heard of. But the system reports
//! renames and writes to the pipes in one order, though not the writes' lengths. A count of the bytes that is taken while
//! nothing is left to report holds none from after any later rename. So it is exact for a rename if nothing has been printed
//! since, or if every write since is reported after the rename. Otherwise the place is unknown, and is never guessed.
//! A write is reported only after its bytes can be counted, so that none followed a rename is sure only once the command is gone.

use super::Transcript;
use offshoot_filetree::Glob;
use offshoot_os::path_bytes;
use offshoot_os::supervise::{Change, RenameWatch};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

/// A command that never stops printing mustn't hold up the attempt's other work.
const LOOKS_AT_ONCE_MAX: usize = 8;

#[derive(Debug, PartialEq)]
pub struct Rename {
    pub path: PathBuf,
    pub printed: Option<[u64; 2]>,
}

pub struct Renames {
    watch: RenameWatch,
    pub glob: Glob,
    transcripts: [Arc<Transcript>; 2],
}

pub struct Listener<'a> {
    renames: &'a Renames,
    counts: [Count; 2],
    is_behind: bool,
    /// The last checkpoint and the count just after it, if its place is unknown and no write has been reported since.
    unplaced: Option<Rename>,
}

#[derive(Clone, Copy)]
struct Count {
    /// What the watch calls the pipe.
    pipe: Option<i32>,
    bytes: u64,
    /// Whether a write may have followed.
    is_stale: bool,
}

impl Renames {
    pub fn new(watch: RenameWatch, glob: Glob, transcripts: [Arc<Transcript>; 2]) -> Self {
        Self { watch, glob, transcripts }
    }

    /// Call it once the transcripts follow their pipes.
    pub fn listen(&self) -> Listener<'_> {
        let count = |transcript: &Arc<Transcript>| Count {
            pipe: transcript.pipe.get().and_then(|pipe| self.watch.add_pipe(pipe).ok()),
            bytes: transcript.inherited,
            is_stale: true,
        };
        Listener { renames: self, counts: self.transcripts.each_ref().map(count), is_behind: false, unplaced: None }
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

    /// The checkpoints since the last call, in order. It doesn't wait.
    pub fn take(&mut self, has_ended: bool) -> io::Result<Vec<Rename>> {
        let mut renames = Vec::<Rename>::new();
        for _ in 0..LOOKS_AT_ONCE_MAX {
            let (before, mut changes) = (self.renames.printed(), self.renames.watch.take_changes()?);
            self.is_behind = !changes.is_empty();
            if changes.is_empty() {
                self.counts = [0, 1].map(|at| Count { bytes: before[at], is_stale: false, ..self.counts[at] });
                renames.extend(self.unplaced.take_if(|it| has_ended && it.printed == Some(before)));
                break;
            }
            let (after, glob) = (self.renames.printed(), &self.renames.glob);
            changes.retain(|it| !matches!(it, Change::Renamed { path, .. } if !glob.matches(path_bytes(path))));
            renames.extend(place(&mut self.counts, &changes, after));
            if let Some(change) = changes.last() {
                let last = renames.last().filter(|it| it.printed.is_none() && matches!(change, Change::Renamed { .. }));
                self.unplaced = last.map(|it| Rename { path: it.path.clone(), printed: Some(after) });
            }
        }
        Ok(renames)
    }
}

/// `printed` was counted after the changes were taken.
fn place(counts: &mut [Count; 2], changes: &[Change], printed: [u64; 2]) -> Vec<Rename> {
    let is_write = |change: &Change, count: &Count| matches!(*change, Change::Written(it) if Some(it) == count.pipe);
    let last_writes = counts.map(|count| changes.iter().rposition(|change| is_write(change, &count)));
    let mut renames = Vec::new();
    for (at, change) in changes.iter().enumerate() {
        counts.iter_mut().for_each(|count| count.is_stale |= is_write(change, count));
        if let Change::Renamed { path, .. } = change {
            let is_exact = |output: usize| {
                counts[output].bytes == printed[output] || !counts[output].is_stale && last_writes[output] > Some(at)
            };
            let printed = (is_exact(0) && is_exact(1)).then(|| counts.map(|count| count.bytes));
            renames.push(Rename { path: path.clone(), printed });
        }
    }
    renames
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
            let mut counts = [1, 2].map(|pipe| Count { pipe: Some(pipe), bytes: 5, is_stale: false });
            let renames = place(&mut counts, &Vec::from_iter(changes.chars().map(change)), [printed, 5]);
            Vec::from_iter(renames.into_iter().map(|rename| rename.printed == Some([5, 5])))
        };
        assert_eq!([placed("r", 5), placed("rw", 9), placed("wr", 5)], [[true]; 3]);
        assert_eq!([placed("r", 9), placed("wr", 9), placed("wrw", 9)], [[false]; 3]);
        assert_eq!(placed("rwr", 9), [true, false]);
    }
}
