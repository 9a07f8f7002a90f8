//! The saved copy of standard input: a series of logs, of which the first can be removed.
//!
//! The first is `stdin`. Each later one is `stdin.OFFSET.BYTES.DIGEST`, with the offset of its first frame in the series,
//! and the length and digest of the input before it. Earlier releases gave no digest. A log is durable before the next
//! is begun.

use offshoot_state::error::{Context, Result};
use offshoot_state::folder::{DATA, Folder};
use offshoot_state::journal::{Log, frames};
use offshoot_treatment::Fault;
use parking_lot::Mutex;
use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::Arc;

const LOG_BYTES: u64 = 8 << 20;
const MAGIC_BYTES: u64 = frames::MAGIC.len() as u64;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Part {
    offset: u64,
    input_bytes: u64,
    digest: Option<u128>,
}

impl Part {
    const FIRST: Self = Self { offset: MAGIC_BYTES, input_bytes: 0, digest: None };

    fn name(self) -> String {
        match self {
            Self::FIRST => format!("{DATA}/stdin"),
            Self { offset, input_bytes, digest: None } => format!("{DATA}/stdin.{offset}.{input_bytes}"),
            Self { offset, input_bytes, digest: Some(digest) } => {
                format!("{DATA}/stdin.{offset}.{input_bytes}.{digest:x}")
            }
        }
    }

    fn named(file: &str) -> Option<Self> {
        match file.split('.').collect::<Vec<_>>()[..] {
            ["stdin"] => Some(Self::FIRST),
            ["stdin", offset, bytes, ref digest @ ..] => {
                let digest = digest.first().map(|digest| u128::from_str_radix(digest, 16)).transpose().ok()?;
                Some(Self { offset: offset.parse().ok()?, input_bytes: bytes.parse().ok()?, digest })
            }
            _ => None,
        }
    }

    /// In order.
    fn all_in(folder: &Folder) -> Result<Vec<Self>> {
        let (data, mut parts) = (folder.path.join(DATA), Vec::new());
        for entry in offshoot_state::error::found(fs::read_dir(&data)).cant("read", &data)?.into_iter().flatten() {
            parts.extend(entry.cant("read", &data)?.file_name().to_str().and_then(Self::named));
        }
        parts.sort();
        Ok(parts)
    }

    /// What its own offsets are short of those in the series.
    fn base(self) -> u64 {
        self.offset - MAGIC_BYTES
    }
}

/// Each frame is a tag, and then any input. One thread appends.
pub struct Tape {
    folder: Arc<Folder>,
    state: Mutex<State>,
}

struct State {
    earlier: Vec<Part>,
    last: (Part, Arc<Log>),
    input_bytes: u64,
    is_closed: bool,
}

impl Tape {
    pub fn exists(folder: &Folder) -> Result<bool> {
        Ok(!Part::all_in(folder)?.is_empty())
    }

    /// Also gives the last tag in its last log.
    pub fn open(folder: &Arc<Folder>) -> Result<(Self, Option<u8>)> {
        let mut earlier = Part::all_in(folder)?;
        let part = earlier.pop().unwrap_or(Part::FIRST);
        let (mut last_tag, mut input_bytes) = (None, part.input_bytes);
        Log::save_end_again(folder, &part.name())?;
        let log = Log::open(folder, &part.name(), u64::MAX, |frame| {
            (last_tag, input_bytes) = (frame.first().copied(), input_bytes + frame.len() as u64 - 1);
            Ok(())
        })?;
        let state = State { earlier, last: (part, log.into()), input_bytes, is_closed: false };
        Ok((Self { folder: folder.clone(), state: state.into() }, last_tag))
    }

    fn last(&self) -> (Part, Arc<Log>) {
        self.state.lock().last.clone()
    }

    fn path(&self, part: Part) -> PathBuf {
        self.folder.path.join(part.name())
    }

    pub fn len(&self) -> u64 {
        let (part, log) = self.last();
        part.base() + log.len()
    }

    pub fn durable_len(&self) -> u64 {
        let (part, log) = self.last();
        part.base() + log.durable_len()
    }

    /// `digest` gives that of all the input before the frame.
    pub fn append(&self, frame: &[u8], digest: impl FnOnce() -> u128) -> Result<()> {
        if self.last().1.len() >= self.folder.quota.small_share(LOG_BYTES) {
            self.sync()?;
            let (offset, mut state) = (self.len(), self.state.lock());
            if !state.is_closed {
                let part = Part { offset, input_bytes: state.input_bytes, digest: Some(digest()) };
                let log = Log::open(&self.folder, &part.name(), u64::MAX, |_| Ok(()))?;
                let (full, _) = std::mem::replace(&mut state.last, (part, log.into()));
                state.earlier.push(full);
            }
        }
        self.last().1.append(frame)?;
        self.state.lock().input_bytes += frame.len() as u64 - 1;
        Ok(())
    }

    pub fn sync(&self) -> Result<()> {
        self.last().1.sync()
    }

    pub fn read(&self, offset: u64) -> Result<Vec<u8>> {
        let state = self.state.lock();
        let ((last, log), earlier) =
            (state.last.clone(), state.earlier.iter().rfind(|it| it.offset <= offset).copied());
        drop(state);
        if offset >= last.offset {
            return log.read(offset - last.base());
        }
        let part = earlier.ok_or_else(|| dropped("`stdin`"))?;
        let path = self.path(part);
        frames::read(&File::open(&path).cant("read", &path)?, &path, offset - part.base())
    }

    /// Gives each frame that it still has to `visit`, with how many bytes of input came before it.
    pub fn scan(&self, mut visit: impl FnMut(u64, &[u8]) -> Result<()>) -> Result<()> {
        let parts = { Vec::from_iter(self.state.lock().earlier.iter().copied()) };
        for part in parts.into_iter().chain([self.last().0]) {
            let (path, mut before) = (self.path(part), part.input_bytes);
            // It may have been trimmed meanwhile.
            let Some(file) = offshoot_state::error::found(File::open(&path)).cant("read", &path)? else { continue };
            // A root that died while it trimmed may have left part of a log in a mirror. Any other damage is found by `read`.
            let mut visited = Ok(());
            _ = frames::scan(&file, &path, u64::MAX, |frame| {
                let next = before + frame.len() as u64 - 1;
                visited = visit(std::mem::replace(&mut before, next), frame);
                visited.clone()
            });
            visited?;
        }
        Ok(())
    }

    /// Of the input's first `bytes`, if a log begins there.
    pub fn digest_before(&self, bytes: u64) -> Option<u128> {
        let state = self.state.lock();
        state.earlier.iter().chain([&state.last.0]).find(|part| part.input_bytes == bytes)?.digest
    }

    pub fn input_bytes(&self) -> u64 {
        self.state.lock().input_bytes
    }

    /// Removes the logs that end at or before `offset`.
    pub fn trim(&self, offset: u64) {
        let mut state = self.state.lock();
        let ends = state.earlier.iter().chain([&state.last.0]).skip(1);
        let count = ends.take_while(|next| next.offset <= offset).count();
        let unneeded = Vec::from_iter(state.earlier.drain(..count));
        drop(state);
        unneeded.into_iter().for_each(|part| self.folder.remove_stream_data(&self.path(part)));
    }

    /// Refuses all further writes.
    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        state.last.1.close();
    }
}

/// For a step that has gone back further than was allowed for.
pub fn dropped(what: &str) -> Fault {
    Fault::OverLimit(format!(
        "a step has asked again for old data of {what}, which was dropped to fit in `--spool`. `resume` needs none of it"
    ))
}
