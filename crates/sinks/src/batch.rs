//! The small files of a large tree, which wait in memory until several threads write them together.
//!
//! A saved state may describe files that are still here. Whatever counts on one has the batch written first, and after a
//! crash the state is stale, as it could be after a power loss.

use crate::layout::Layout;
use crate::root::SinkRoot;
use crate::shape;
use bytes::Bytes;
use offshoot_graph::{FileHeader, FileKind};
use offshoot_state::error::{Context, Result, diverged};
use offshoot_state::staging::{Label, Staged};
use offshoot_state::syncs::map_shares;
use offshoot_state::watches::watch_file;
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::sync::{Arc, Weak};

/// A larger file gains little, since most of its time goes in its bytes.
const FILE_BYTES_MAX: usize = 64 << 10;
const BATCH_BYTES_MAX: usize = 2 << 20;
/// What a file takes here besides its body and its header.
const FILE_OVERHEAD_BYTES: usize = 512;
/// So many files are worth a thread.
const SHARE_FILES_MIN: usize = 48;
/// More would mostly spin, since a folder takes one new name at a time.
const THREADS_MAX: usize = 4;

/// One sink of a run fills a batch at a time, which bounds their memory.
pub type BatchTurn = Weak<()>;

pub struct SmallFile {
    pub index: u64,
    header: FileHeader,
    pub body: Vec<u8>,
}

#[derive(Default)]
pub struct Batch {
    files: Vec<SmallFile>,
    /// One that has started and not ended.
    open: Option<Box<SmallFile>>,
    /// What the manifest lacks: the records from the first of `files` on.
    records: Vec<u8>,
    bytes: usize,
    turn: Option<Arc<()>>,
}

impl Batch {
    /// Says whether it has taken the file.
    pub fn begin_file(&mut self, root: &SinkRoot, index: u64, encoded_header: &Bytes, header: &FileHeader) -> bool {
        let is_small = header.notes.body_bytes.is_none_or(|bytes| bytes <= FILE_BYTES_MAX as u64);
        if !(is_small && is_plain(header) && self.take_turn(root)) {
            return false;
        }
        self.bytes += FILE_OVERHEAD_BYTES + encoded_header.len();
        // A slice would keep all that came with it in memory.
        let header = FileHeader::decode(&Bytes::copy_from_slice(encoded_header));
        self.open = Some(Box::new(SmallFile { index, header, body: Vec::new() }));
        true
    }

    fn take_turn(&mut self, root: &SinkRoot) -> bool {
        if self.turn.is_none()
            && let mut turn = root.batch_turn.lock()
            && turn.strong_count() == 0
        {
            *turn = Arc::downgrade(self.turn.insert(Arc::new(())));
        }
        self.turn.is_some()
    }

    pub fn leave_turn(&mut self) {
        self.turn = None;
    }

    /// Says whether it has taken them, for its open file.
    pub fn add_bytes(&mut self, data: &[u8]) -> bool {
        let Some(open) = self.open.as_mut().filter(|open| open.body.len() + data.len() <= FILE_BYTES_MAX) else {
            return false;
        };
        open.body.extend_from_slice(data);
        self.bytes += data.len();
        true
    }

    /// Gives its open file back, to be staged by itself.
    pub fn take_open(&mut self) -> Option<SmallFile> {
        self.open.take().map(|open| *open)
    }

    /// Says whether it has taken the record, which it does for any file that follows one of its own.
    pub fn end_file(&mut self, record: &[u8]) -> bool {
        self.files.extend(self.open.take().map(|open| *open));
        if self.has_files() {
            self.records.extend_from_slice(record);
            self.bytes += record.len();
        }
        self.has_files()
    }

    pub fn has_files(&self) -> bool {
        !self.files.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= BATCH_BYTES_MAX
    }

    /// Writes the files that have ended, in the tree's shape or as numbered bodies. Gives the records, and whether all
    /// of them went where they were meant to.
    pub fn write(self, root: &SinkRoot, layout: &Layout, in_shape: bool) -> Result<(Vec<u8>, bool)> {
        let write = |file: &SmallFile| {
            if in_shape && file.write_in_shape(root, layout) {
                return Ok(true);
            }
            let body = layout.body(file.index);
            match file.create(root, layout, &body) {
                Ok(opened) => watch_file(&body, &opened),
                Err(_) => file.write_over(root, layout),
            }
            .map(|()| !in_shape)
        };
        let write_share = |share: &[SmallFile]| share.iter().try_fold(true, |all, file| Ok(write(file)? && all));
        let share_files = self.files.len().div_ceil(THREADS_MAX).max(SHARE_FILES_MIN);
        Ok((self.records, map_shares(&self.files, share_files, write_share)?.into_iter().all(|it| it)))
    }
}

impl SmallFile {
    fn create(&self, root: &SinkRoot, layout: &Layout, path: &Path) -> io::Result<File> {
        let mut file =
            offshoot_os::file_options_with_mode(staged_mode(&self.header)).write(true).create_new(true).open(path)?;
        Label { owner: layout.owner(self.index), acknowledged: 0 }.attach(root, &file);
        file.write_all(&self.body).map(|()| file)
    }

    /// Its numbered body counts if this fails, whatever was left.
    fn write_in_shape(&self, root: &SinkRoot, layout: &Layout) -> bool {
        let path = shape::place(&layout.staging, &self.header);
        let create = || self.create(root, layout, &path);
        match create() {
            Err(error) if error.kind() == ErrorKind::NotFound => shape::make_folders_for(&path).and_then(|()| create()),
            created => created,
        }
        .is_ok()
    }

    /// An earlier attempt has left a body, of which a newer state may have acknowledged a part.
    fn write_over(&self, root: &SinkRoot, layout: &Layout) -> Result<()> {
        let (mut body, output) =
            (Staged::new(layout.body(self.index), layout.owner(self.index)), layout.place(&self.header.path));
        body.open(root, true)?;
        body.truncate(0)?;
        offshoot_filetree::if_settable(offshoot_os::set_file_mode(&body.path, staged_mode(&self.header)))
            .cant("write", &output)?;
        body.write(0, &self.body, &output)?;
        if body.protected() > self.body.len() as u64 { diverged(output.display()) } else { Ok(()) }
    }
}

/// Whether a file is its body and nothing else.
pub fn is_plain(header: &FileHeader) -> bool {
    header.kind == FileKind::File && header.layout.same_as.is_none() && header.layout.holes.is_empty()
}

pub fn staged_mode(header: &FileHeader) -> u32 {
    header.mode & 0o777 | crate::placing::OWNER_USE
}
