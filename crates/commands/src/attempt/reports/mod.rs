//! Sends the files of `reports` and `artifacts` to the root, and finds the failed tests in the reports. Trouble with them is
//! only logged.

mod counting;
mod junit;

use super::Attempt;
use super::attaching::Courier;
use super::given::Given;
use crate::mask::{Mask, SecretForms, masked};
use offshoot_filetree::{Found, Glob};
use offshoot_graph::{AttachedFile, CommandSpec, Tests};
use offshoot_os::file_identity;
use offshoot_os::supervise::open_beneath;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::path::PathBuf;
use std::sync::Arc;

/// Of one attempt's files of one kind together. Reports past it are read, but not kept.
const KEPT_BYTES_MAX: u64 = 64 << 20;
/// The command ends only afterwards, and its timeout no longer holds.
const READ_BYTES_MAX: u64 = 512 << 20;
const FILES_MAX: usize = 10_000;
const COMPLAINTS_MAX: usize = 10;

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Reports,
    Artifacts,
}

impl Kind {
    fn option(self) -> &'static str {
        match self {
            Self::Reports => "reports",
            Self::Artifacts => "artifacts",
        }
    }
}

/// Of those options that it has.
pub fn globs(spec: &CommandSpec) -> Result<Vec<(Kind, Glob)>, String> {
    let all = [(Kind::Reports, &spec.reports), (Kind::Artifacts, &spec.artifacts)];
    all.into_iter().filter(|(_, it)| !it.is_empty()).map(|(kind, it)| Ok((kind, Glob::kept(it)?))).collect()
}

struct Collector {
    kind: Kind,
    work: PathBuf,
    is_from_container: bool,
    given: Given,
    secrets: Arc<SecretForms>,
    has_secrets: bool,
    tests: Option<Tests>,
    read_bytes: u64,
    kept_bytes: u64,
    complaints: Vec<String>,
}

impl Attempt {
    /// With its artifacts. Trouble is logged only the last time.
    pub(super) async fn send_reports(&self, work: PathBuf, is_last: bool) -> Option<Tests> {
        let mut tests = None;
        for (kind, glob) in globs(&self.spec).ok()? {
            let mut collector = Collector {
                kind,
                work: work.clone(),
                is_from_container: self.has_container(),
                given: self.given(),
                secrets: self.secrets.clone(),
                has_secrets: !self.spec.hidden.is_empty() || !self.spec.secrets.is_empty(),
                tests: None,
                read_bytes: 0,
                kept_bytes: 0,
                complaints: vec![],
            };
            let collect = move |courier: Courier| {
                collector.collect(&glob, &courier);
                collector
            };
            let Some(collector) = self.attach(collect).await else { break };
            for complaint in collector.complaints.into_iter().filter(|_| is_last) {
                self.say(&format!("[{}: {complaint}]", kind.option())).await;
            }
            tests = tests.or(collector.tests);
        }
        for text in tests.iter_mut().flat_map(Tests::texts_mut) {
            *text = String::from_utf8_lossy(&masked(std::mem::take(text).into(), &self.secrets)).into();
        }
        tests
    }
}

impl Collector {
    fn collect(&mut self, glob: &Glob, courier: &Courier) {
        let walk = (!self.work.is_symlink()).then(|| glob.walk(&self.work, None)).into_iter().flatten();
        let (given, kind) = (std::mem::take(&mut self.given), self.kind);
        let is_own = |it: &Found| {
            // Unlike reports, artifacts come back in `cache_folders`, since the build may count on them.
            let is_old = kind == Kind::Artifacts && given.is_untouched(&it.metadata);
            it.metadata.is_file() && !is_old && !given.includes(&offshoot_os::path_from_bytes(&it.path), &it.metadata)
        };
        let mut files = walk.filter(|found| found.as_ref().map_or(true, is_own));
        for found in files.by_ref().take(FILES_MAX).take_while(|_| courier.is_wanted()) {
            let read = found.map_err(|error| error.to_string()).and_then(|found| {
                let path = String::from_utf8_lossy(&found.path);
                self.read(&found, courier).map_err(|error| format!("`{path}`: {error}"))
            });
            self.complaints.extend(read.err());
            self.complaints.truncate(COMPLAINTS_MAX);
        }
        if files.next().is_some() {
            self.complaints.push(format!("only the first {FILES_MAX} files were read"));
        } else if self.kind == Kind::Reports && self.tests.is_none() && self.complaints.is_empty() {
            self.complaints.push("no file matches".into());
        }
    }

    fn read(&mut self, found: &Found, courier: &Courier) -> io::Result<()> {
        let file = match self.work.parent().filter(|_| self.is_from_container) {
            Some(folder) => open_beneath(folder, &found.on_disk)?,
            None => File::open(&found.on_disk)?,
        };
        // A sandbox that is still running could have led the walk out of its folder.
        let inode = |it: &std::fs::Metadata| (file_identity(it).device, file_identity(it).inode);
        if self.is_from_container && inode(&file.metadata()?) != inode(&found.metadata) {
            return Err(io::Error::other("it was replaced while it was read"));
        }
        let length = found.metadata.len();
        if self.kind == Kind::Reports && length > READ_BYTES_MAX - self.read_bytes {
            let limit = READ_BYTES_MAX >> 20;
            return Err(io::Error::other(format!("it is passed over, since only {limit} MiB of reports are read")));
        }
        self.read_bytes += length;
        let mut input = BufReader::new((&file).take(length));
        // No secret would be recognised in it.
        if (self.kind == Kind::Reports || self.has_secrets)
            && matches!(input.fill_buf()?, [0xFF, 0xFE, ..] | [0xFE, 0xFF, ..] | [b'<', 0, ..] | [0, b'<', ..])
        {
            return Err(io::Error::other("it is UTF-16, and isn't kept: save it as UTF-8"));
        }
        let path = as_text(&found.path);
        let (name, parsed) = match self.kind {
            Kind::Reports => (AttachedFile::Report(path), junit::add_tests(input, self.tests.get_or_insert_default())),
            Kind::Artifacts => (AttachedFile::Artifact(path), Ok(())),
        };
        if self.kept_bytes + length > KEPT_BYTES_MAX {
            return Err(io::Error::other(format!(
                "it isn't kept, since a command's may have {} MiB",
                KEPT_BYTES_MAX >> 20
            )));
        }
        self.kept_bytes += length;
        (&file).rewind()?;
        let mut mask = Mask::for_file(self.secrets.clone());
        courier.send_whole(name, BufReader::new(file.take(length)), &mut mask)?;
        parsed.and(mask.warning().map_or(Ok(()), |warning| Err(io::Error::other(warning))))
    }
}

/// A byte that isn't UTF-8 becomes its hex after a zero byte, which no name has. So paths that differ give texts that do.
fn as_text(path: &[u8]) -> String {
    let escaped = |bytes: &[u8]| String::from_iter(bytes.iter().map(|byte| format!("\0{byte:02x}")));
    path.utf8_chunks().map(|chunk| chunk.valid().to_owned() + &escaped(chunk.invalid())).collect()
}
