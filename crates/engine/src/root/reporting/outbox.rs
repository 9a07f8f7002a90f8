//! Adds what a root writes in a service's folder to the run's series in the store. Every call blocks.
//!
//! Only whole records are sent, at the end of the series. A root that finds a later root's segment there has been
//! replaced, and adds no more. How far it has got is kept in the folder, so that the service can send what a dead root
//! has left. That needn't be synced, since a sender knows its own segments.

use super::attached;
use super::summary::{self, Covered};
use crate::root::logs::{LOG_MAGIC, leave_out_start, whole_records_bytes};
use crate::root::rolling;
use offshoot_run::folder::{ATTEMPTS, EVENTS, LOG, MANIFEST};
use offshoot_s3::{Task, wait};
use offshoot_storage::series::{Assurance, Author, Segment, Series, SeriesIndex, report_url};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

const PROGRESS_FILE: &str = "reported.json";
const SEGMENT_BYTES: usize = 2 << 20;
/// More than any record takes.
const RECORD_BYTES_MAX: usize = 16 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Report {
    Events,
    Log,
    Stderr,
    /// The store prints it straight to its series.
    Stdout,
    /// Of the reports and artifacts.
    Manifest,
}

const SENT: [Report; 3] = [Report::Events, Report::Log, Report::Stderr];

impl Report {
    pub fn url(self, state: &str) -> String {
        report_url(state, ["events", "log", "stderr", "stdout", "manifest"][self as usize])
    }

    /// Its file in a service's folder for a run.
    pub fn path(self, folder: &Path) -> PathBuf {
        match self {
            Self::Events => folder.join(EVENTS),
            Self::Log => folder.join("state").join(LOG),
            Self::Stderr => folder.join("stderr"),
            Self::Stdout => folder.join("stdout"),
            Self::Manifest => folder.join("state").join(MANIFEST),
        }
    }

    /// What its file starts with, and its series lacks.
    pub fn preamble(self) -> &'static [u8] {
        if self == Self::Log { LOG_MAGIC } else { &[] }
    }

    fn whole_bytes(self, bytes: &[u8]) -> usize {
        match self {
            Self::Log => whole_records_bytes(bytes),
            // A power loss can leave zeros anywhere.
            Self::Events | Self::Manifest => {
                let intact = &bytes[..memchr::memchr(0, bytes).unwrap_or(bytes.len())];
                memchr::memrchr(b'\n', intact).map_or(0, |last| last + 1)
            }
            Self::Stderr | Self::Stdout => bytes.len(),
        }
    }

    /// Writes all that has been reported so far, as its file would have it. Gives the end of the series.
    pub fn fetch(self, state: &str, mut file: impl Write) -> io::Result<u64> {
        let listed = wait(list(Series::at(&self.url(state)))).map_err(io::Error::other)?;
        let end = listed.1.end;
        file.write_all(self.preamble())?;
        wait_for_all([copy(listed, 0, file)]).map(|_| end)
    }
}

async fn list(series: offshoot_s3::Result<Series>) -> offshoot_s3::Result<(Series, SeriesIndex)> {
    let series = series?;
    series.index().await.map(|index| (series, index))
}

/// Copies what follows an offset. Gives the end that it has reached, and the last bytes.
async fn copy(
    (series, index): (Series, SeriesIndex),
    mut end: u64,
    mut file: impl Write,
) -> io::Result<(u64, Vec<u8>)> {
    end = end.max(index.start);
    let skipped = end - index.start;
    let (listed, mut reader, mut last) = (index.end, series.reader(index, skipped), Vec::new());
    while end < listed {
        last = reader.read().await.map_err(io::Error::other)?;
        if last.is_empty() {
            return Err(io::Error::other("they have been removed meanwhile"));
        }
        file.write_all(&last)?;
        end += last.len() as u64;
    }
    Ok((end, last))
}

pub(super) fn wait_for_all<T>(work: impl IntoIterator<Item: Future<Output = io::Result<T>>>) -> io::Result<Vec<T>> {
    wait(async { offshoot_s3::Result::<_>::Ok(futures::future::try_join_all(work).await) }).map_err(io::Error::other)?
}

pub struct Outbox {
    folder: PathBuf,
    pub(super) state: String,
    /// `None` if nothing more is to be sent.
    progress: Option<Progress>,
}

#[derive(Serialize, Deserialize)]
struct Progress {
    author: Author,
    /// In the order of [`SENT`].
    cursors: [Cursor; 3],
    /// It is apart, since the roots of release 0.5.0 share this file.
    #[serde(default)]
    manifest: Cursor,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Cursor {
    /// How much of the file has been sent.
    file: u64,
    /// The end of a segment, at or beyond this author's last.
    series: u64,
    #[serde(skip)]
    assurance: Assurance,
    /// Where the file started when the series was last cut to match.
    #[serde(default)]
    kept_from: u64,
}

impl Progress {
    fn new() -> Self {
        let cursors = SENT.map(|report| Cursor { file: report.preamble().len() as u64, ..Cursor::default() });
        Self { author: Author { incarnation: 0, id: offshoot_os::random_id() }, cursors, manifest: Cursor::default() }
    }
}

impl Outbox {
    /// Whether the folder's files are only an outbox. Earlier releases kept the reports themselves there.
    pub fn is_in(folder: &Path) -> bool {
        folder.join(PROGRESS_FILE).exists()
    }

    /// For a folder whose files are the reports themselves, which are to be sent again.
    pub fn forget(folder: &Path) -> io::Result<()> {
        fs::remove_file(folder.join(PROGRESS_FILE))
    }

    /// In a folder that has had none, all that the files hold is to be sent.
    pub fn open(folder: &Path, state: &str) -> io::Result<Self> {
        let mut outbox = Self { folder: folder.into(), state: state.into(), progress: Some(Progress::new()) };
        match fs::read(folder.join(PROGRESS_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => outbox.save()?,
            read => outbox.progress = serde_json::from_slice(&read?).unwrap_or(None),
        }
        Ok(outbox)
    }

    pub(in crate::root) fn for_root(folder: &Path, state: &str, incarnation: u32) -> io::Result<Self> {
        let mut outbox = Self::open(folder, state)?;
        outbox.progress.iter_mut().for_each(|progress| progress.author.incarnation = incarnation);
        outbox.save().map(|()| outbox)
    }

    /// For the last words of a run that has succeeded. No earlier root adds to them, even if theirs never began.
    pub fn have_last_word(&mut self) {
        self.progress.iter_mut().for_each(|progress| progress.author.incarnation = u32::MAX);
    }

    /// That of the last root that has begun in this folder, or 0.
    pub fn last_incarnation(folder: &Path) -> u32 {
        let progress = fs::read(folder.join(PROGRESS_FILE)).ok().and_then(|it| serde_json::from_slice(&it).ok());
        progress.map_or(0, |progress: Progress| progress.author.incarnation)
    }

    pub(super) fn incarnation(&self) -> u32 {
        self.progress.as_ref().map_or(0, |progress| progress.author.incarnation)
    }

    fn save(&self) -> io::Result<()> {
        let fresh = self.folder.join(PROGRESS_FILE).with_extension("new");
        fs::write(&fresh, serde_json::to_vec(&self.progress)?)?;
        fs::rename(fresh, self.folder.join(PROGRESS_FILE))
    }

    pub(super) fn close(mut self) -> io::Result<()> {
        self.progress = None;
        self.save()
    }

    /// Says whether it sent anything. The service that `has_run` adds to the series whoever else has.
    pub fn send(&mut self, has_run: bool) -> io::Result<bool> {
        let Self { folder, state, progress: Some(Progress { author, cursors, manifest }) } = self else {
            return Ok(false);
        };
        let before = (*cursors, *manifest);
        let sends = (SENT.into_iter().zip(cursors.iter_mut()).chain([(Report::Manifest, &mut *manifest)]))
            .map(|(report, cursor)| cursor.send(report, (&**folder, &**state), *author, has_run, |_| {}));
        let sent = wait_for_all(sends);
        let has_sent = before != (*cursors, *manifest);
        if has_sent {
            // On a full disk it only lags.
            _ = self.save();
        }
        sent.map(|_| has_sent)
    }

    /// Sends the log, which must have a new record, so that no earlier root adds to it any more. Gives what they have
    /// added since [`Outbox::renew`], which came before this root's fence. The caller must put that in the file too.
    pub(in crate::root) fn take_log_over(mut self) -> io::Result<Vec<u8>> {
        let Some(Progress { author, cursors: [_, log, _], .. }) = &mut self.progress else { return Ok(Vec::new()) };
        let mut added = Vec::new();
        let note = |records: &[u8]| added.extend_from_slice(records);
        wait_for_all([log.send(Report::Log, (&self.folder, &self.state), *author, false, note)])?;
        log.file += added.len() as u64;
        self.save().map(|()| added)
    }

    /// Empties the files for the next root. Its state folder gets the summary, and the log and events that follow it, from
    /// which it numbers its attempts.
    pub fn renew(mut self) -> io::Result<()> {
        self.send(false)?;
        self.progress = None;
        self.save()?;
        let listing = async |it: Report| list(Series::at(&it.url(&self.state))).await.map_err(io::Error::other);
        let listings = wait_for_all(SENT.into_iter().chain([Report::Manifest]).map(listing))?;
        let Ok([events, log, (_, stderr), (_, manifest)]) = <[_; 4]>::try_from(listings) else {
            unreachable!("each was listed")
        };
        let (log_path, new_file) = (Report::Log.path(&self.folder), || tempfile::NamedTempFile::new_in(&self.folder));
        let mut covered = Covered::default();
        if events.1.end.max(log.1.end) >= summary::STEP_BYTES {
            let (listed, file) = (wait(list(summary::series(&self.state))).map_err(io::Error::other)?, new_file()?);
            covered = Covered::at_end_of(&wait_for_all([copy(listed, 0, &file)])?[0].1);
            file.persist(log_path.with_file_name(ATTEMPTS))?;
        }
        let (events_copy, mut log_copy) = (new_file()?, new_file()?);
        log_copy.write_all(LOG_MAGIC)?;
        let left_out = leave_out_start(log_copy.as_file(), covered.log.max(log.1.start))?;
        let copied = wait_for_all([copy(events, covered.events, &events_copy), copy(log, left_out, &log_copy)])?;
        let (events_end, log_end, mut progress) = (copied[0].0, copied[1].0, Progress::new());
        SENT.into_iter().try_for_each(|report| rolling::forget(&report.path(&self.folder)))?;
        for report in [Report::Events, Report::Stderr] {
            File::create(report.path(&self.folder))?;
        }
        if events_end > 0 {
            events_copy.persist(log_path.with_file_name(EVENTS))?;
        }
        if log_end > 0 {
            log_copy.persist(&log_path)?;
        }
        let [events, log, errors] = &mut progress.cursors;
        (events.series, log.series, log.file, errors.series) = (events_end, log_end, log.file + log_end, stderr.end);
        // The file stays, since it also says which of the folder's reports and artifacts only the store may list.
        progress.manifest.file = Report::Manifest.path(&self.folder).metadata().map_or(0, |file| file.len());
        progress.manifest.series = manifest.end;
        offshoot_os::replace_private_file(&self.folder.join(PROGRESS_FILE), &serde_json::to_vec(&progress)?)
    }
}

impl Cursor {
    async fn send(
        &mut self,
        report: Report,
        (folder, state): (&Path, &str),
        author: Author,
        has_run: bool,
        mut pass_over: impl FnMut(&[u8]),
    ) -> io::Result<()> {
        let file = match File::open(report.path(folder)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            file => file?,
        };
        let length = file.metadata()?.len();
        let kept_from = if self.file < length { rolling::kept_from(&report.path(folder)) } else { 0 };
        self.file = self.file.max(kept_from);
        while self.file < length {
            let read = |bytes_max: usize| {
                let mut bytes =
                    offshoot_os::read_at(&file, self.file, (length - self.file).min(bytes_max as u64) as _)?;
                bytes.truncate(report.whole_bytes(&bytes));
                io::Result::Ok(Some(bytes).filter(|bytes| !bytes.is_empty()))
            };
            let Some(data) = read(SEGMENT_BYTES).transpose().or_else(|| read(RECORD_BYTES_MAX).transpose()) else {
                break;
            };
            let mut data = data?;
            if report == Report::Manifest {
                attached::send_bodies(&mut data, &folder.join("state"), state).await?;
            }
            let series = Series::at(&report.url(state)).map_err(io::Error::other)?;
            let segment = Segment { author, data: data.into() };
            let there = series.put(self.series, segment, &mut self.assurance).await.map_err(io::Error::other)?;
            if there.author.id == author.id {
                self.file += there.data.len() as u64;
            } else if there.author.incarnation > author.incarnation && !has_run {
                break;
            } else {
                pass_over(&there.data);
            }
            let steps = self.series / summary::STEP_BYTES;
            self.series += there.data.len() as u64;
            if matches!(report, Report::Events | Report::Log) && self.series / summary::STEP_BYTES > steps {
                summary::extend_in_background(state.into());
            }
        }
        if self.kept_from < kept_from {
            let series = Series::at(&report.url(state)).map_err(io::Error::other)?;
            // What it fails to remove goes the next time.
            Task::detach(async move { series.keep_last(length.saturating_sub(kept_from)).await });
            self.kept_from = kept_from;
        }
        Ok(())
    }
}
