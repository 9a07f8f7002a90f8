//! The attempts at cached commands: their logs and reports while they run, and then their accounts until they are kept.

use crate::entry::Told;
use crate::tail::Tail;
use bytes::Bytes;
use offshoot_commands::{Mask, MergedMask, SecretForms};
use offshoot_core::{AttemptId, Finished};
use offshoot_graph::{AttachedFile, Attachment, StepId, Tests};
use std::collections::{BTreeMap, HashMap};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Of a longer log, only the end is kept.
const LOG_BYTES_MAX: u64 = 1 << 20;

pub struct Watch {
    /// All of the run's. A command's own engine hides only those that it was given.
    secrets: Arc<SecretForms>,
    scratch: PathBuf,
    running: HashMap<AttemptId, Watched>,
    /// By step, so that a later attempt takes the place of one that was never kept.
    ended: HashMap<StepId, (Box<Finished>, Watched)>,
}

pub struct Watched {
    name: String,
    step: StepId,
    identity: [u8; 32],
    pub platform: String,
    /// By what follows the command's name in the log's.
    logs: BTreeMap<String, Log>,
    reports: Reports,
    tests: Option<Tests>,
    /// Why some of those are missing.
    trouble: Option<io::Error>,
}

/// With its artifacts.
struct Reports {
    /// The whole ones, with where each is in `content`.
    files: Vec<(AttachedFile, Range<u64>)>,
    content: Tail,
    /// Of the file that is arriving, with where it starts.
    open: Option<(Mask, u64)>,
}

impl Reports {
    fn add(&mut self, piece: &Attachment, secrets: &Arc<SecretForms>, scratch: &Path) -> io::Result<()> {
        if piece.offset == 0 {
            self.open = Some((Mask::for_file(secrets.clone()), self.content.len));
        }
        let (mask, start) = self.open.as_mut().ok_or_else(|| io::Error::other("a file has lost its start"))?;
        self.content.add(&mask.pass(piece.data.clone()), scratch)?;
        if piece.is_last {
            self.content.add(&mask.finish(), scratch)?;
            self.files.push((piece.file.clone(), *start..self.content.len));
        }
        Ok(())
    }
}

struct Log {
    mask: MergedMask,
    text: Tail,
}

impl Watch {
    pub fn new(secrets: &[Bytes], scratch: PathBuf) -> Self {
        Self { secrets: SecretForms::new(secrets).into(), scratch, running: HashMap::new(), ended: HashMap::new() }
    }

    pub fn start(&mut self, attempt: AttemptId, name: String, step: StepId, identity: [u8; 32], platform: String) {
        let (files, open, logs, tests, trouble) = Default::default();
        let reports = Reports { files, content: Tail::new(u64::MAX), open };
        self.running.insert(attempt, Watched { name, step, identity, platform, logs, reports, tests, trouble });
    }

    pub fn log(&mut self, attempt: AttemptId, name: &str, text: Bytes) {
        let Some(watched) = self.running.get_mut(&attempt) else { return };
        let blank = || Log { mask: MergedMask::new(self.secrets.clone()), text: Tail::new(LOG_BYTES_MAX) };
        let log = watched.logs.entry(name.strip_prefix(&watched.name).unwrap_or(name).into()).or_insert_with(blank);
        watched.trouble = watched.trouble.take().or_else(|| log.text.add(&log.mask.pass(text), &self.scratch).err());
    }

    pub fn attach(&mut self, attempt: AttemptId, piece: &Attachment) {
        if let (Some(watched), AttachedFile::Report(_) | AttachedFile::Artifact(_)) =
            (self.running.get_mut(&attempt), &piece.file)
        {
            let add = || watched.reports.add(piece, &self.secrets, &self.scratch).err();
            watched.trouble = watched.trouble.take().or_else(add);
        }
    }

    /// Gives the account back if the attempt isn't of a cached command.
    pub fn end(
        &mut self,
        attempt: AttemptId,
        finished: Option<Box<Finished>>,
        tests: Option<Tests>,
    ) -> Option<Box<Finished>> {
        let Some(watched) = self.running.remove(&attempt) else { return finished };
        self.ended.extend(finished.map(|finished| (watched.step, (finished, Watched { tests, ..watched }))));
        None
    }

    pub fn is_running(&self, name: &str, identity: &[u8; 32]) -> bool {
        self.running.values().any(|it| it.identity == *identity && it.name == name)
    }

    /// Takes an attempt whose account `fits`.
    pub fn take(&mut self, name: &str, fits: impl Fn(&Finished) -> bool) -> Option<(Box<Finished>, Watched)> {
        Some(self.ended.extract_if(|_, (it, watched)| watched.name == name && fits(it)).next()?.1)
    }
}

impl Watched {
    /// Gives the log of each step, and then the reports.
    pub fn tell(
        mut self,
        steps: &[String],
        scratch: &Path,
        mut tell: impl FnMut(Told) -> io::Result<()>,
    ) -> io::Result<()> {
        self.trouble.map_or(Ok(()), Err)?;
        let names = steps.iter().map(|step| format!("/{step}")).chain(steps.is_empty().then(String::new));
        for (step, name) in names.enumerate() {
            if step > 0 {
                tell(Told::NextStep)?;
            }
            let Some(Log { mut mask, mut text }) = self.logs.remove(&name) else { continue };
            text.add(&mask.flush(), scratch)?;
            if text.kept().start > 0 {
                tell(Told::Log("[the cache has kept only the end of this log]\n".into()))?;
            }
            text.read(text.kept(), |_, piece| tell(Told::Log(piece)))?;
        }
        let Reports { files, content, .. } = self.reports;
        for (at, (file, range)) in files.iter().cloned().enumerate() {
            let length = range.end - range.start;
            let mut tell = |offset, data: Bytes| {
                let is_last = offset + data.len() as u64 == length;
                let is_followed = is_last && at + 1 < files.len();
                tell(Told::Report(Attachment { file: file.clone(), offset, data, is_last, is_followed }))
            };
            if length == 0 { tell(0, Bytes::new()) } else { content.read(range, tell) }?;
        }
        self.tests.map_or(Ok(()), |tests| tell(Told::Tests(tests)))
    }
}
