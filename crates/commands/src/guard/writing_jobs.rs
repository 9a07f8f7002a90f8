//! Gives a command's background jobs time to finish its outputs.
//!
//! Nothing tells what a process has yet to write. So each one in the command's session that could write an output is a
//! job. One that has left it has declared itself a daemon, and is awaited only if it is seen writing a kept file.
//!
//! Nothing is killed meanwhile: a daemon may be what feeds such a job, which would take its death for the input's end.

use super::leftovers::Verdict;
use super::protocol::{Awaited, CutOff, Launch};
use crate::container::WORK_FOLDER;
use crate::script::READER_NAME;
use bytes::Bytes;
use offshoot_filetree::Glob;
use offshoot_os::supervise::Survivor;
use offshoot_os::{path_bytes, path_from_bytes};
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

/// How long daemons are watched for changes to the kept files.
const DAEMON_WATCH: Duration = Duration::from_secs(1);
/// The guard has one thread, which also keeps the lease.
const FILES_WATCHED_MAX: usize = 10_000;

#[derive(Default)]
pub struct WritingJobs {
    work: PathBuf,
    /// Its path in the command's container.
    seen_at: Option<PathBuf>,
    kept: [Vec<Bytes>; 2],
    emitted: Vec<Bytes>,
    pub kind: Awaited,
    /// The identities of the pipes that the program reads.
    outputs: Vec<u64>,
    /// The processes that have been seen with such a file open, and those that wait for them, each with its latest file.
    awaited: BTreeMap<u32, PathBuf>,
    /// Since when only daemons have been left, and whether the files have been looked at.
    alone_since: Option<(SystemTime, Instant)>,
    has_looked: bool,
}

impl WritingJobs {
    pub fn new(launch: &Launch, outputs: [u64; 2]) -> Self {
        Self {
            work: path_from_bytes(&launch.folder),
            seen_at: launch.container.map(|_| WORK_FOLDER.into()),
            kept: launch.kept.clone(),
            emitted: launch.emitted.clone(),
            kind: launch.awaited,
            outputs: outputs
                .into_iter()
                .zip(launch.read)
                .filter_map(|(pipe, is_read)| is_read.then_some(pipe))
                .collect(),
            ..Self::default()
        }
    }

    /// Whether they may be waiting for the rest of the program.
    pub fn are_held_up(&self, survivors: &[Survivor]) -> bool {
        survivors
            .iter()
            .filter(|it| it.is_in_session)
            .flat_map(|it| &it.full_outputs)
            .any(|it| self.outputs.contains(it))
    }

    /// The outputs, and the pipes whose readers write to one of these.
    fn pipes_to_outputs(&self, survivors: &[Survivor]) -> BTreeSet<u64> {
        let (mut pipes, mut known) = (BTreeSet::from_iter(self.outputs.iter().copied()), 0);
        while std::mem::replace(&mut known, pipes.len()) < pipes.len() {
            for survivor in survivors {
                if survivor.writes.iter().any(|pipe| pipes.contains(pipe)) {
                    pipes.extend(&survivor.reads);
                }
            }
        }
        pipes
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
        let pipes = self.pipes_to_outputs(survivors);
        let is_awaited = |job: &&Survivor| match self.kind {
            Awaited::Printers | Awaited::Session if is_lone_sleep(job, survivors) => false,
            // One that runs may be moving its descriptors while they are listed.
            Awaited::Printers if job.is_running && has_grace_left && !pipes.is_empty() => job.is_in_session,
            Awaited::Printers => job.is_in_session && job.writes.iter().any(|pipe| pipes.contains(pipe)),
            Awaited::Session => job.is_in_session,
            Awaited::All => true,
        };
        let other = || jobs().rfind(is_awaited).map(|it| CutOff::Job(it.name.clone()));
        let Some(job) = writer.or_else(other) else { return self.watch_daemons(survivors, has_grace_left) };
        Some(if has_grace_left { Verdict::Wait(Vec::new()) } else { Verdict::CutOff(job) })
    }

    /// A kept file that changes while only daemons are left is their work.
    fn watch_daemons(&mut self, survivors: &[Survivor], has_grace_left: bool) -> Option<Verdict> {
        let lists = || self.kept.iter().chain([&self.emitted]);
        let others = || survivors.iter().filter(|it| !is_lone_sleep(it, survivors));
        let are_alone = others().count() > 0 && others().all(|it| !it.is_in_session && it.reads.is_empty());
        if self.has_looked || !are_alone || lists().all(Vec::is_empty) {
            return None;
        }
        let (since, began) = *self.alone_since.get_or_insert_with(|| (SystemTime::now(), Instant::now()));
        if began.elapsed() >= DAEMON_WATCH || !has_grace_left {
            self.has_looked = true;
            let mut files = Glob::kept_by_any(lists()).ok()?.walk(&self.work, None).take(FILES_WATCHED_MAX).flatten();
            let file = files.find(|it| it.metadata.modified().is_ok_and(|at| since < at && at <= SystemTime::now()))?;
            self.awaited.extend(survivors.iter().map(|it| (it.pid, path_from_bytes(&file.path))));
            self.kind = Awaited::All;
        }
        Some(Verdict::Wait(Vec::new()))
    }

    /// As a path in the working folder.
    fn result_among(&self, files: &[PathBuf]) -> Option<PathBuf> {
        let work = self.seen_at.clone().or_else(|| self.work.canonicalize().ok())?;
        let globs = [Glob::kept_by_any(&self.kept).ok()?, Glob::confined(&self.emitted).ok()?];
        let inside = files.iter().filter_map(|file| file.strip_prefix(&work).ok());
        let mut matches = inside.filter(|path| globs.iter().any(|glob| glob.matches(path_bytes(path))));
        matches.find(|path| self.work.join(path).exists()).map(PathBuf::from)
    }
}

/// What a killed heartbeat or watchdog leaves. It writes nothing, and no parent goes on after it.
fn is_lone_sleep(process: &Survivor, all: &[Survivor]) -> bool {
    process.name == "sleep" && all.iter().all(|it| it.pid != process.parent && it.parent != process.pid)
}

fn with_ancestors<'a>(process: &'a Survivor, all: &'a [Survivor]) -> impl Iterator<Item = &'a Survivor> {
    std::iter::successors(Some(process), |child| all.iter().find(|it| it.pid == child.parent)).take(all.len())
}
