//! `append`: stages in the state folder, and copies to the destination what is acknowledged.

use super::file::keep_mode;
use super::{Publisher, SinkState, Stager, bytes_of, not_staged};
use crate::error::{Context, Result, diverged, fail};
use crate::prefix::{Checkpoints, block_length};
use crate::root::Root;
use crate::staging::{GROWING, Label, LockedFile, Occupant, Segmented, occupant};
use crate::syncs::Syncs;
use offshoot_graph::Piece;
use offshoot_os::{read_at, write_at};
use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};

pub struct GrowingFile {
    id: u64,
    path: PathBuf,
    segmented: Segmented,
    /// Whether `path` is known to be this sink's file.
    has_begun: bool,
    /// Whether what an earlier root published has been read back.
    is_verified: bool,
    /// Whether `prepare` has found that the file agrees with what `publish` is about to be given.
    is_compared: bool,
}

impl GrowingFile {
    /// `state` is what has been acknowledged.
    pub fn new(root: &Root, state: &SinkState) -> Result<Self> {
        let path = root.locate_output(&state.path)?;
        root.check_outside_record(&path)?;
        let mut segmented = Segmented::new(root, state.id);
        segmented.segments.trim(state.received.len..state.received.len);
        Ok(Self { id: state.id, path, segmented, has_begun: !state.is_first(), is_verified: false, is_compared: false })
    }

    /// Puts an empty file in place. A file from before the run stays until there is input, so that a source that
    /// reads the same path is noticed first.
    fn begin(&mut self, root: &Root) -> Result<()> {
        if self.has_begun {
            return Ok(());
        }
        root.claims.lock().check_writable(&self.path, self.id)?;
        let occupant = occupant(root, &self.path, self.id)?;
        if !matches!(occupant, Occupant::Ours(_)) {
            let empty = root.staging_beside(&self.path, self.id);
            Label { owner: self.id, acknowledged: GROWING }
                .attach(root, &File::create(&empty).cant("write", &self.path)?);
            if let Occupant::Foreign(file) = occupant {
                keep_mode(&file, &empty);
            }
            fs::rename(&empty, &self.path).cant("write", &self.path)?;
        }
        self.has_begun = true;
        Ok(())
    }

    /// The destination and its length. It starts with what has been published.
    fn open(&mut self, published: &SinkState) -> Result<(LockedFile, u64)> {
        if let Some(file) = LockedFile::open(&self.path, false)? {
            let len = file.identity(&self.path)?.size;
            let read = |offset, length| read_at(&file.0, offset, length).cant("read", &self.path);
            self.is_verified = self.is_verified || Checkpoints::default().holds(published.received, read)?;
            if self.is_verified && len >= published.received.len {
                return Ok((file, len));
            }
        }
        fail(format!("something else has changed or removed `{}`", self.path.display()))
    }

    /// Gives each staged block in `range` to `visit`, with its offset.
    fn blocks(&mut self, range: Range<u64>, mut visit: impl FnMut(&Path, u64, &[u8]) -> Result<()>) -> Result<()> {
        let mut offset = range.start;
        while offset < range.end {
            let block = self.segmented.segments.read(offset, block_length(offset, range.end))?;
            if block.is_empty() {
                return fail(format!(
                    "acknowledged bytes of `{}` are missing from the state folder",
                    self.path.display()
                ));
            }
            visit(&self.path, offset, &block)?;
            offset += block.len() as u64;
        }
        Ok(())
    }

    /// Bytes that are already there were acknowledged by a newer state folder, and must be repeated exactly.
    fn compare(&mut self, root: &Root, file: &File, len: u64, from: &SinkState, to: &SinkState) -> Result<()> {
        let len_max = Label::read(root.run_id, &self.path).ok().flatten().map_or(GROWING, |label| label.acknowledged);
        if to.complete && len > to.received.len || to.received.len > len_max {
            return diverged(self.path.display());
        }
        self.blocks(from.received.len..len.min(to.received.len), |path, offset, block| {
            if read_at(file, offset, block.len()).cant("read", path)? == block {
                Ok(())
            } else {
                diverged(path.display())
            }
        })
    }
}

impl Stager for GrowingFile {
    fn rewind(&mut self, root: &Root, acknowledged: &SinkState, to: &SinkState) -> Result<bool> {
        if !self.path.exists() {
            self.begin(root)?;
        }
        self.segmented.rewind(acknowledged.received, to.received)
    }

    fn stage(&mut self, root: &Root, state: &mut SinkState, piece: &Piece) -> Result<()> {
        self.begin(root)?;
        self.segmented.write(state.received.len, bytes_of(piece)?)
    }

    fn remember(&mut self, state: &SinkState, was_saved: bool) {
        self.segmented.remember(state.received, was_saved);
    }

    fn pause(&mut self) {
        self.segmented.close();
    }
}

impl Publisher for GrowingFile {
    fn staging(&self) -> &Path {
        &self.segmented.segments.path
    }

    fn target(&self) -> Option<&Path> {
        Some(&self.path)
    }

    fn stager(&mut self) -> Option<&mut dyn Stager> {
        Some(self)
    }

    fn prepare(&mut self, root: &Root, from: &SinkState, to: &SinkState, syncs: &mut Syncs) -> Result<()> {
        if !self.segmented.prepare(from.received, to.received, syncs)? {
            return not_staged(to, self.staging());
        }
        // Until now, an abandoned sink could have put its own empty file there.
        self.has_begun &= !from.is_first();
        self.begin(root)?;
        let (file, len) = self.open(from)?;
        self.compare(root, &file.0, len, from, to)?;
        if from.is_first() {
            syncs.content(&self.path);
            syncs.name(&self.path);
        }
        self.is_compared = true;
        Ok(())
    }

    fn publish(&mut self, root: &Root, from: &SinkState, to: &SinkState, syncs: &mut Syncs) -> Result<()> {
        let (file, len) = self.open(from)?;
        let mut start = from.received.len;
        if std::mem::take(&mut self.is_compared) {
            self.compare(root, &file.0, len, from, to)?;
            start = len;
        } else if !self.segmented.holds(from.received, to.received)? {
            // Segments are removed only after the copy is durable, but the journal's word of that can be lost.
            return if len >= to.received.len { Ok(()) } else { not_staged(to, self.staging()) };
        }
        syncs.content(&self.path);
        self.blocks(start..to.received.len, |path, offset, block| {
            write_at(&file.0, offset, block).cant("write", path)
        })?;
        if to.complete {
            Label { owner: self.id, acknowledged: to.received.len }.attach(root, &file.0);
        }
        Ok(())
    }

    fn tidy(&mut self, from: &SinkState, to: &SinkState) {
        if to.complete {
            self.segmented.discard()
        } else {
            self.segmented.segments.trim(from.received.len..to.received.len)
        }
    }

    fn discard(&mut self, root: &Root) {
        self.segmented.discard();
        let claims = root.claims.lock();
        if self.has_begun && !claims.is_owned(&self.path) && self.path.metadata().is_ok_and(|file| file.len() == 0) {
            let _ = fs::remove_file(&self.path);
        }
    }
}
