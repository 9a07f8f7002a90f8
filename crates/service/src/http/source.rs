//! Reads one of a run's reports, from its folder or from the store.

use crate::folder::RunFolder;
use crate::{Error, Result, blocking, reports};
use offshoot_engine::reporting::{Report, Rotation, kept_from};
use offshoot_s3::Task;
use offshoot_storage::series::{Series, SeriesReader};
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

pub const CHUNK_BYTES_MAX: usize = 64 << 10;

pub struct Source {
    pub folder: RunFolder,
    pub state: String,
    report: Report,
    /// Of the next byte.
    pub offset: u64,
    /// `None` while it reads a file.
    series: Option<SeriesReader>,
    /// Where in the run's output it starts.
    pub start: u64,
    /// As far as that is known.
    pub length: u64,
}

impl Source {
    pub async fn open(folder: RunFolder, state: String, report: Report, offset: u64) -> Result<Self> {
        let path = folder.file(report);
        let look = move || {
            let rotation = Rotation::of(&path);
            let start = match counts_dropped_bytes(report) {
                true => kept_from(&path).max(rotation.earlier_start),
                false => offshoot_storage::own_stdout_start(&path).unwrap_or(0),
            };
            Ok((rotation.start + path.metadata().map_or(0, |file| file.len()), start))
        };
        let (length, start) = blocking(look).await?;
        let mut source = Self { folder, state, report, offset, series: None, start, length };
        if !source.is_in_store().await? && counts_dropped_bytes(report) {
            source.offset = offset.max(start);
        }
        Ok(source)
    }

    /// Those of an earlier release move there when the run gets another root, and keep their offsets.
    pub async fn is_in_store(&mut self) -> Result<bool> {
        if self.series.is_none() && reports::are_in_store(&self.folder, &self.state) {
            let url = self.report.url(&self.state);
            let (index, series) = in_store(async move {
                let series = Series::at(&url)?;
                Ok((series.index().await?, series))
            })
            .await?;
            let dropped = if counts_dropped_bytes(self.report) { index.start } else { 0 };
            (self.start, self.length) = (index.start, index.end - index.start + dropped);
            self.offset = self.offset.max(dropped);
            self.series = Some(series.reader(index, self.offset - dropped));
        }
        Ok(self.series.is_some())
    }

    /// In the store, goes to the last segments that hold this much. Says whether those are all.
    pub async fn seek_last_segments(&mut self, bytes: u64) -> Result<bool> {
        (self.series, self.offset) = (None, self.length.saturating_sub(bytes));
        self.is_in_store().await?;
        self.offset -= self.series.as_mut().map_or(self.offset, SeriesReader::align).min(self.offset);
        Ok(self.offset == 0)
    }

    /// Empty if there is nothing more yet.
    pub async fn read(&mut self) -> Result<Vec<u8>> {
        self.is_in_store().await?;
        let chunk;
        if let Some(mut series) = self.series.take() {
            (chunk, self.series) = in_store(async move { Ok((series.read().await?, Some(series))) }).await?;
        } else {
            let (path, offset, is_lines) = (self.folder.file(self.report), self.offset, self.report == Report::Events);
            let (was_there, failed) = (self.length > 0, Error::cannot("read the run's file"));
            let read = move || match is_lines {
                true => read_events(&path, offset, was_there),
                false => read_chunk(path, offset, false, was_there),
            };
            chunk = blocking(move || read().map_err(failed)).await?;
        }
        self.offset += chunk.len() as u64;
        if !chunk.is_empty() {
            self.length = self.length.max(self.offset);
        }
        Ok(chunk)
    }
}

/// Whether its offsets stay the same when a run that may never end drops its old part. Others count from `start`.
fn counts_dropped_bytes(report: Report) -> bool {
    matches!(report, Report::Events | Report::Stderr)
}

async fn in_store<T: Send + 'static>(work: impl Future<Output = offshoot_s3::Result<T>> + Send + 'static) -> Result<T> {
    async { Task::spawn(work)?.await }.await.map_err(Error::cannot("read the run's reports"))
}

fn dropped() -> io::Error {
    io::Error::other("that part has been dropped")
}

/// Those in a state folder may be moved aside at any time.
fn read_events(path: &Path, offset: u64, was_there: bool) -> io::Result<Vec<u8>> {
    loop {
        let rotation = Rotation::of(path);
        let (file, place) = rotation.locate(path, offset).ok_or_else(dropped)?;
        let chunk = read_chunk(file, place, true, was_there)?;
        if Rotation::of(path) == rotation {
            return Ok(chunk);
        }
    }
}

/// With `is_lines` it leaves out an unfinished line, which the next root would remove. A file that `was_there` and has
/// gone, as by retention, is an error.
fn read_chunk(path: PathBuf, offset: u64, is_lines: bool, was_there: bool) -> io::Result<Vec<u8>> {
    let mut file = match File::open(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound && !was_there => return Ok(Vec::new()),
        other => other?,
    };
    let mut chunk = Vec::new();
    file.seek(SeekFrom::Start(offset.min(file.metadata()?.len())))?;
    if file.stream_position()? == offset {
        file.by_ref().take(CHUNK_BYTES_MAX as u64).read_to_end(&mut chunk)?;
    }
    if chunk.contains(&0) && offset < kept_from(&path) {
        return Err(dropped());
    }
    if is_lines && chunk.len() == CHUNK_BYTES_MAX {
        BufReader::new(file).read_until(b'\n', &mut chunk)?;
    }
    if is_lines {
        chunk.truncate(chunk.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1));
    }
    Ok(chunk)
}
