//! Gives a command's background jobs time to finish the files that are its result.
//!
//! Nothing is killed meanwhile: a daemon may be what feeds such a job, which would take its death for the input's end.

use super::leftovers::Verdict;
use super::protocol::CutOff;
use crate::script::READER_NAME;
use bytes::Bytes;
use offshoot_filetree::Glob;
use offshoot_os::path_bytes;
use offshoot_os::supervise::Survivor;
use std::collections::BTreeMap;
use std::path::PathBuf;

#[derive(Default)]
pub struct WritingJobs {
    work: PathBuf,
    /// Its path in the command's container.
    seen_at: Option<PathBuf>,
    kept: Vec<Bytes>,
    emitted: Vec<Bytes>,
    /// The processes that have been seen with such a file open, and those that wait for them, each with its latest file.
    awaited: BTreeMap<u32, PathBuf>,
}

impl WritingJobs {
    pub fn new(work: PathBuf, seen_at: Option<PathBuf>, kept: Vec<Bytes>, emitted: Vec<Bytes>) -> Self {
        Self { work, seen_at, kept, emitted, awaited: BTreeMap::new() }
    }

    /// `None` if no job is awaited.
    pub fn judge(&mut self, survivors: &[Survivor], has_grace_left: bool) -> Option<Verdict> {
        let find = |pid| survivors.iter().find(|survivor| survivor.pid == pid);
        for writer in survivors.iter().filter(|it| !it.written_files.is_empty()) {
            let Some(file) = self.result_among(&writer.written_files) else { continue };
            let job = std::iter::successors(Some(writer), |child| find(child.parent)).take(survivors.len());
            // A script's `>(...)` is no job: it ends once the daemons that have inherited its pipe are killed.
            if job.clone().all(|process| process.name != READER_NAME) {
                self.awaited.extend(job.map(|process| (process.pid, file.clone())));
            }
        }
        let (process, file) = survivors.iter().rev().find_map(|it| Some((it, self.awaited.get(&it.pid)?)))?;
        Some(match has_grace_left {
            true => Verdict::Wait(Vec::new()),
            false => {
                Verdict::CutOff(CutOff::Writer { program: process.name.clone(), file: file.display().to_string() })
            }
        })
    }

    /// As a path in the working folder.
    fn result_among(&self, files: &[PathBuf]) -> Option<PathBuf> {
        let work = self.seen_at.clone().or_else(|| self.work.canonicalize().ok())?;
        let globs = [Glob::kept(&self.kept).ok()?, Glob::confined(&self.emitted).ok()?];
        let inside = files.iter().filter_map(|file| file.strip_prefix(&work).ok());
        let mut matches = inside.filter(|path| globs.iter().any(|glob| glob.matches(path_bytes(path))));
        matches.find(|path| self.work.join(path).exists()).map(PathBuf::from)
    }
}
