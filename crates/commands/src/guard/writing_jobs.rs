//! Gives a command's background jobs time to finish its outputs.
//!
//! Nothing tells what a process has yet to write, so no timer says that an output is whole. One that is read is whole when
//! its pipe has closed. Kept files are when no process is left, unless the command says that its daemons may be killed.
//!
//! Nothing is killed meanwhile: a daemon may be what feeds such a job, which would take its death for the input's end.

use super::leftovers::Verdict;
use super::protocol::{Awaited, CutOff, Launch};
use crate::container::WORK_FOLDER;
use crate::script::READER_NAME;
use bytes::Bytes;
use offshoot_filetree::Glob;
use offshoot_os::supervise::{PipeEnd, PipeWatch, Survivor};
use offshoot_os::{path_bytes, path_from_bytes};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

/// How long daemons that may be killed are watched for changes to the kept files. That can only fail a step.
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
    awaits_daemons: bool,
    /// Those that the program reads.
    outputs: Vec<Output>,
    /// The guard itself holds these open. So their writers are awaited as those of kept files are.
    output_pipes: Vec<(u64, String)>,
    /// The processes that have been seen with such a file open, and those that wait for them, each with its latest file.
    awaited: BTreeMap<u32, PathBuf>,
    /// Since when only daemons have been left, and whether the files have been looked at.
    alone_since: Option<(SystemTime, Instant)>,
    has_looked: bool,
    /// When they were last looked at, and their processor time then.
    last_look: Option<(Duration, Duration)>,
    /// How long they have worked since the command's exit.
    worked: Duration,
}

struct Output {
    name: &'static str,
    identity: u64,
    watch: PipeWatch,
}

impl WritingJobs {
    pub fn new(launch: &Launch, ends: [&PipeEnd; 2]) -> io::Result<Self> {
        let read = ["stdout", "stderr"].into_iter().zip(ends).zip(launch.read).filter(|(_, is_read)| *is_read);
        let outputs =
            read.map(|((name, end), _)| Ok(Output { name, identity: end.identity(), watch: PipeWatch::new(end)? }));
        Ok(Self {
            work: path_from_bytes(&launch.folder),
            seen_at: launch.container.map(|_| WORK_FOLDER.into()),
            kept: launch.kept.clone(),
            emitted: launch.emitted.clone(),
            kind: launch.awaited,
            awaits_daemons: launch.awaits_daemons,
            outputs: outputs.collect::<io::Result<_>>()?,
            output_pipes: launch.output_pipes.clone(),
            ..Self::default()
        })
    }

    /// Whether they may be waiting for the rest of the program. One that prints without end always is, so that excuses them
    /// only until those that lead to an output have worked for a whole grace period.
    pub fn are_held_up(&mut self, survivors: &[Survivor], now: Duration, grace: Duration) -> bool {
        let pipes =
            Vec::from_iter(self.outputs.iter().map(|it| it.identity).chain(self.output_pipes.iter().map(|it| it.0)));
        let writers = writers_behind(pipes.clone(), survivors);
        let used: Duration = writers.iter().map(|it| it.cpu_time).sum();
        if let Some((then, used_then)) = self.last_look.replace((now, used)) {
            self.worked += used.saturating_sub(used_then).min(now.saturating_sub(then));
        }
        let mut full = survivors.iter().flat_map(|it| &it.full_outputs);
        self.worked <= grace && full.any(|pipe| pipes.contains(pipe))
    }

    /// If an output is still open, who keeps it so: the first of the line of processes that leads to it.
    fn holder(&self, survivors: &[Survivor]) -> Option<CutOff> {
        let output = self.outputs.iter().find(|it| it.watch.has_writer())?;
        let program = writers_behind(vec![output.identity], survivors).last().map(|it| it.name.clone());
        Some(CutOff::Holder { program, output: output.name.into() })
    }

    /// `None` if no job is awaited.
    pub fn judge(&mut self, survivors: &[Survivor], has_grace_left: bool) -> Option<Verdict> {
        // A script's `>(...)` is no job: it ends once the daemons that have inherited its pipe are killed.
        let jobs = || survivors.iter().filter(|it| with_ancestors(it, survivors).all(|it| it.name != READER_NAME));
        for writer in jobs() {
            let Some(file) = self.result_written_by(writer) else { continue };
            self.awaited.extend(with_ancestors(writer, survivors).map(|process| (process.pid, file.clone())));
        }
        // One may have passed for a job before its wrapper had that name.
        let writer = jobs().rev().find_map(|it| {
            Some(CutOff::Writer { file: self.awaited.get(&it.pid)?.display().to_string(), program: it.name.clone() })
        });
        let is_awaited = |job: &&Survivor| match self.kind {
            Awaited::NoOthers => false,
            Awaited::Session => job.is_in_session && !is_lone_sleep(job, survivors),
            Awaited::All => true,
        };
        let job = || jobs().rfind(is_awaited).map(|it| CutOff::Job(it.name.clone()));
        let daemon =
            || jobs().find(|it| self.awaits_daemons && !it.is_in_session).map(|it| CutOff::Daemon(it.name.clone()));
        let Some(job) = writer.or_else(job).or_else(|| self.holder(survivors)).or_else(daemon) else {
            return self.watch_daemons(survivors, has_grace_left);
        };
        Some(if has_grace_left { Verdict::Wait(Vec::new()) } else { Verdict::CutOff(job) })
    }

    /// A kept file or a pipe that changes while only daemons are left is their work.
    fn watch_daemons(&mut self, survivors: &[Survivor], has_grace_left: bool) -> Option<Verdict> {
        let lists = || self.kept.iter().chain([&self.emitted]);
        let others = || survivors.iter().filter(|it| !(it.is_in_session && is_lone_sleep(it, survivors)));
        let are_alone = others().count() > 0 && others().all(|it| !it.is_in_session && it.reads.is_empty());
        if self.has_looked || !are_alone || lists().all(Vec::is_empty) && self.output_pipes.is_empty() {
            return None;
        }
        let (since, began) = *self.alone_since.get_or_insert_with(|| (SystemTime::now(), Instant::now()));
        if began.elapsed() >= DAEMON_WATCH || !has_grace_left {
            self.has_looked = true;
            let files = Glob::kept_by_any(lists()).ok()?.walk(&self.work, None).take(FILES_WATCHED_MAX).flatten();
            let pipes = self.output_pipes.iter().map(|(_, name)| PathBuf::from(name));
            let pipes = pipes.filter_map(|name| Some((self.work.join(&name).symlink_metadata().ok()?, name)));
            let mut results = pipes.chain(files.map(|it| (it.metadata, path_from_bytes(&it.path))));
            let (_, file) =
                results.find(|(it, _)| it.modified().is_ok_and(|at| since < at && at <= SystemTime::now()))?;
            self.awaited.extend(survivors.iter().map(|it| (it.pid, file.clone())));
            self.kind = Awaited::All;
        }
        Some(Verdict::Wait(Vec::new()))
    }

    /// As a path in the working folder.
    fn result_written_by(&self, writer: &Survivor) -> Option<PathBuf> {
        if let Some((_, name)) = self.output_pipes.iter().find(|(pipe, _)| writer.writes.contains(pipe)) {
            return Some(name.into());
        }
        let files = Some(&writer.written_files).filter(|files| !files.is_empty())?;
        let work = self.seen_at.clone().or_else(|| self.work.canonicalize().ok())?;
        let globs = [Glob::kept_by_any(&self.kept).ok()?, Glob::confined(&self.emitted).ok()?];
        let inside = files.iter().filter_map(|file| file.strip_prefix(&work).ok());
        let mut matches = inside.filter(|path| globs.iter().any(|glob| glob.matches(path_bytes(path))));
        matches.find(|path| self.work.join(path).exists()).map(PathBuf::from)
    }
}

/// Those that write these pipes, then those that write what they read, and so on.
fn writers_behind(mut pipes: Vec<u64>, survivors: &[Survivor]) -> Vec<&Survivor> {
    let (mut all, mut seen) = (Vec::new(), BTreeSet::new());
    while !pipes.is_empty() {
        let writes = |it: &&Survivor| it.writes.iter().any(|pipe| pipes.contains(pipe)) && seen.insert(it.pid);
        let writers = Vec::from_iter(survivors.iter().filter(writes));
        pipes = writers.iter().flat_map(|it| it.reads.clone()).collect();
        all.extend(writers);
    }
    all
}

/// What a killed heartbeat or watchdog leaves. It writes nothing, and no parent goes on after it.
fn is_lone_sleep(process: &Survivor, all: &[Survivor]) -> bool {
    process.name == "sleep" && all.iter().all(|it| it.pid != process.parent && it.parent != process.pid)
}

fn with_ancestors<'a>(process: &'a Survivor, all: &'a [Survivor]) -> impl Iterator<Item = &'a Survivor> {
    std::iter::successors(Some(process), |child| all.iter().find(|it| it.pid == child.parent)).take(all.len())
}

#[test]
fn a_reader_is_no_longer_awaited_once_its_wrapper_has_its_name() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().canonicalize().unwrap().join("kept");
    std::fs::write(&file, "").unwrap();
    let mut jobs =
        WritingJobs { work: folder.path().into(), kept: [vec!["kept".into()], vec![]], ..Default::default() };
    let verdicts = ["bash", READER_NAME].map(|name| {
        let wrapper = Survivor { pid: 1, name: name.into(), is_in_session: true, ..Survivor::default() };
        let reader = Survivor { pid: 2, parent: 1, written_files: vec![file.clone()], ..Survivor::default() };
        jobs.judge(&[wrapper, reader], true)
    });
    assert_eq!(verdicts, [Some(Verdict::Wait(Vec::new())), None]);
}
