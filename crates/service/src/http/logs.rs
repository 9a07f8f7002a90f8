//! Sends what commands printed, by command and attempt.

use super::follow::{Follower, JSON_LINES};
use super::source::{CHUNK_BYTES_MAX, Source};
use super::{App, Shared};
use crate::folder::RunFolder;
use crate::model::LogLine;
use crate::{Error, Result, blocking};
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use offshoot_engine::reporting::Report;
use offshoot_engine::{LogEntry, LogReader};
use serde::Deserialize;
use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

/// A read holds a thread, so a client that takes nothing for this long is dropped.
const STALL_TIME_MAX: Duration = Duration::from_secs(10);
/// A tail is looked for in this much of the log's end, and then in ever more.
const FIRST_WINDOW_BYTES: u64 = 64 << 10;
const WINDOW_GROWTH: u64 = 16;

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// Only the commands within this subgraph.
    name: Option<String>,
    /// Only this attempt of each command.
    attempt: Option<u32>,
    /// Start with the fewest last entries that hold this many bytes of text.
    #[param(maximum = 9007199254740991_u64)]
    tail: Option<u64>,
    /// Keep sending until the run ends.
    follow: Option<bool>,
    /// End a whole answer with an empty line, since a proxy can make a broken one look whole. Also give offsets.
    end: Option<bool>,
}

/// Get what the run's commands printed
#[utoipa::path(get, path = "/v1/runs/{id}/logs", params(("id" = String, Path), Selection),
    responses((status = 200, description = "One a line", body = LogLine, content_type = "application/jsonl")))]
pub async fn logs(
    State(app): Shared,
    Path(id): Path<String>,
    Query(selection): Query<Selection>,
) -> Result<impl IntoResponse> {
    let follower = Follower::new(app.clone(), id, Report::Log, 0, selection.follow.unwrap_or_default()).await?;
    let (sender, mut chunks) = mpsc::channel(1);
    let reading = Reading {
        selection,
        reader: None,
        copy: None,
        is_local: false,
        dropped_bytes: 0,
        encoder: Encoder::default(),
        sender: sender.clone(),
    };
    tokio::spawn(async move {
        tokio::select! {
            // An error breaks the response, so that a short log never looks whole.
            result = reading.run(app, follower) => if let Err(error) = result { _ = sender.send(Err(error)).await },
            () = sender.closed() => {}
        }
    });
    let body = Body::from_stream(futures::stream::poll_fn(move |context| chunks.poll_recv(context)));
    Ok(([(CONTENT_TYPE, JSON_LINES)], body))
}

struct Reading {
    selection: Selection,
    /// `None` until the log exists.
    reader: Option<LogReader>,
    /// What has been fetched of a log that is in the store.
    copy: Option<File>,
    /// How much of its start that lacks.
    dropped_bytes: u64,
    is_local: bool,
    encoder: Encoder,
    sender: mpsc::Sender<Result<Vec<u8>>>,
}

impl Reading {
    async fn run(mut self, app: Arc<App>, mut follower: Follower) -> Result {
        if let Some(bytes) = self.selection.tail {
            self = self.skip_to_last(bytes, &app, &mut follower.source).await?;
        }
        loop {
            self.fetch_new(&mut follower.source).await?;
            let (permit, folder) = (app.inspections.acquire().await, follower.source.folder.clone());
            self =
                blocking(move || self.send_new(&folder).map(|()| self).map_err(Error::cannot("send the log"))).await?;
            drop(permit);
            if !follower.wait().await? {
                let mut last = self.encoder.finish();
                last.extend(self.selection.end.unwrap_or_default().then_some(b'\n'));
                _ = self.sender.send(Ok(last)).await;
                return Ok(());
            }
        }
    }

    async fn skip_to_last(mut self, bytes: u64, app: &App, source: &mut Source) -> Result<Self> {
        let mut window = FIRST_WINDOW_BYTES.saturating_add(bytes);
        loop {
            (self.reader, self.copy) = (None, None);
            let is_whole = source.seek_last_segments(window).await?;
            self.fetch_new(source).await?;
            let (_permit, folder, attempt) =
                (app.inspections.acquire().await, source.folder.clone(), self.selection.attempt);
            let skip = move || -> io::Result<_> {
                self.open(&folder)?;
                Ok((self.reader.as_mut().map_or(Ok(true), |reader| reader.skip_to_last(bytes, attempt))?, self))
            };
            let has_enough;
            (has_enough, self) = blocking(move || skip().map_err(Error::cannot("read the log"))).await?;
            if has_enough || is_whole {
                return Ok(self);
            }
            window = window.saturating_mul(WINDOW_GROWTH);
        }
    }

    async fn fetch_new(&mut self, source: &mut Source) -> Result {
        self.is_local = !source.is_in_store().await?;
        while !self.is_local
            && let chunk = source.read().await?
            && !chunk.is_empty()
        {
            if self.copy.is_none() && self.reader.is_some() {
                return Err(Error::Failed("the log has moved to the store".into()));
            }
            if self.copy.is_none() {
                self.dropped_bytes = source.start + source.offset - chunk.len() as u64;
            }
            let copy = self.copy.take();
            let add = move || -> io::Result<File> {
                let copy = copy.map_or_else(|| tempfile::tempfile_in(offshoot_os::disk_temp_dir()), Ok)?;
                offshoot_os::write_at(&copy, 0, Report::Log.preamble())?;
                offshoot_os::write_at(&copy, copy.metadata()?.len(), &chunk).map(|()| copy)
            };
            self.copy = Some(blocking(move || add().map_err(Error::cannot("copy the log"))).await?);
        }
        Ok(())
    }

    fn open(&mut self, folder: &RunFolder) -> io::Result<()> {
        let Self { selection, reader, copy, is_local, .. } = self;
        if reader.is_none() && (copy.is_some() || *is_local && folder.file(Report::Log).exists()) {
            let name = selection.name.as_deref().unwrap_or_default();
            *reader = Some(match copy {
                Some(copy) => LogReader::of_file(copy.try_clone()?, name)?,
                None => LogReader::open(&folder.local_state, name)?,
            });
        }
        Ok(())
    }

    fn send_new(&mut self, folder: &RunFolder) -> io::Result<()> {
        self.open(folder)?;
        let Self { selection, reader: Some(reader), encoder, sender, dropped_bytes, .. } = self else { return Ok(()) };
        let send = |encoder: &mut Encoder| {
            let sent = sender.send_timeout(Ok(std::mem::take(&mut encoder.lines)), STALL_TIME_MAX);
            Handle::current().block_on(sent).map_err(|_| io::Error::other("the client has stopped reading"))
        };
        reader.read_new_timed(|entry, time, offset| {
            if selection.attempt.is_none_or(|attempt| attempt == entry.attempt) {
                encoder.add(entry, time, selection.end.unwrap_or_default().then_some(*dropped_bytes + offset));
            }
            if encoder.lines.len() < CHUNK_BYTES_MAX { Ok(()) } else { send(encoder) }
        })?;
        send(encoder)
    }
}

/// Turns entries into JSON lines, and keeps whole a character that is split between two of them.
#[derive(Default)]
struct Encoder {
    lines: Vec<u8>,
    /// The first bytes of a character, and an offset within their entry, by command and attempt.
    unfinished: HashMap<(String, u32), (Vec<u8>, Option<u64>)>,
}

impl Encoder {
    fn add(&mut self, LogEntry { name, attempt, text }: LogEntry<'_>, time: Option<u32>, offset: Option<u64>) {
        let key = (name.to_owned(), attempt);
        let mut bytes = self.unfinished.remove(&key).unwrap_or_default().0;
        bytes.extend_from_slice(text);
        let tail = bytes.utf8_chunks().last().map_or(&[][..], |chunk| chunk.invalid());
        if str::from_utf8(tail).is_err_and(|error| error.error_len().is_none()) {
            self.unfinished.insert(key.clone(), (bytes.split_off(bytes.len() - tail.len()), offset.map(|it| it + 1)));
        }
        self.write(key, &bytes, time, offset);
    }

    fn write(&mut self, (name, attempt): (String, u32), bytes: &[u8], time: Option<u32>, offset: Option<u64>) {
        let hex = str::from_utf8(bytes).is_err().then(|| crate::hex(bytes));
        let line = LogLine { name, attempt, time, text: String::from_utf8_lossy(bytes).into(), hex, offset };
        serde_json::to_writer(&mut self.lines, &line).expect("a line is plain data");
        self.lines.push(b'\n');
    }

    fn finish(mut self) -> Vec<u8> {
        std::mem::take(&mut self.unfinished)
            .into_iter()
            .for_each(|(key, (bytes, offset))| self.write(key, &bytes, None, offset));
        self.lines
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_character_that_is_split_between_entries_stays_whole() {
        let mut encoder = Encoder::default();
        for (name, text) in [("a", &b"caf\xc3"[..]), ("b", b"\xff"), ("a", b"\xa9 \xe2\x82")] {
            encoder.add(LogEntry { name, attempt: 1, text }, None, None);
        }
        let lines = encoder.finish();
        let lines = serde_json::Deserializer::from_slice(&lines).into_iter::<LogLine>().map(Result::unwrap);
        let shown: Vec<_> = lines.map(|line| format!("{}:{}", line.name, line.text)).collect();
        assert_eq!(shown, ["a:caf", "b:\u{fffd}", "a:é ", "a:\u{fffd}"]);
    }
}
