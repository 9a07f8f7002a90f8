//! Gives a command's background jobs time to finish the files that are its result.
//!
//! Nothing tells what a process has yet to write. So each one in the command's session is a job. One that has left it has
//! declared itself a daemon, and is awaited only if it has such a file open.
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
    /// The command's, if it gives files.
    pub session: Option<u32>,
    /// The processes that have been seen with such a file open, and those that wait for them, each with its latest file.
    awaited: BTreeMap<u32, PathBuf>,
}

impl WritingJobs {
    pub fn new(work: PathBuf, seen_at: Option<PathBuf>, kept: Vec<Bytes>, emitted: Vec<Bytes>) -> Self {
        Self { work, seen_at, kept, emitted, session: None, awaited: BTreeMap::new() }
    }

    /// `None` if no job is awaited.
    pub fn judge(&mut self, survivors: &[Survivor], has_grace_left: bool) -> Option<Verdict> {
        // A script's `>(...)` is no job: it ends once the daemons that have inherited its pipe are killed.
        let jobs = || survivors.iter().filter(|it| with_ancestors(it, survivors).all(|it| it.name != READER_NAME));
        for writer in jobs().filter(|it| !it.written_files.is_empty()) {
            let Some(file) = self.result_among(&writer.written_files) else { continue };
            self.awaited.extend(with_ancestors(writer, survivors).map(|process| (process.pid, file.clone())));
        }
        let writer = survivors.iter().rev().find_map(|it| {
            Some(CutOff::Writer { file: self.awaited.get(&it.pid)?.display().to_string(), program: it.name.clone() })
        });
        let other = || jobs().rfind(|it| Some(it.session) == self.session).map(|it| CutOff::Job(it.name.clone()));
        writer.or_else(other).map(|job| if has_grace_left { Verdict::Wait(Vec::new()) } else { Verdict::CutOff(job) })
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

fn with_ancestors<'a>(process: &'a Survivor, all: &'a [Survivor]) -> impl Iterator<Item = &'a Survivor> {
    std::iter::successors(Some(process), |child| all.iter().find(|it| it.pid == child.parent)).take(all.len())
}
