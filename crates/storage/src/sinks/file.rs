//! `write`: stages beside the destination, and renames when the whole file is acknowledged.

use super::{Publisher, SinkState, Stager, bytes_of, not_staged};
use crate::error::{Context, Result, diverged, fail};
use crate::prefix::{Checkpoints, Prefix};
use crate::root::Root;
use crate::staging::{Occupant, Staged, occupant};
use crate::syncs::Syncs;
use offshoot_graph::Piece;
use offshoot_os::{file_mode, read_at, set_file_mode};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

pub struct WholeFile {
    id: u64,
    path: PathBuf,
    staged: Staged,
}

impl WholeFile {
    pub fn new(root: &Root, state: &SinkState) -> Result<Self> {
        let path = root.locate_output(&state.path)?;
        root.check_outside_record(&path)?;
        Ok(Self { id: state.id, staged: Staged::new(root.staging_beside(&path, state.id), state.id), path })
    }

    /// Opens the staging file. If a newer state folder has renamed it into place, it is copied back.
    fn open(&mut self, root: &Root, create: bool) -> Result<bool> {
        let exists = self.staged.open(root, false)?;
        match occupant(root, &self.path, self.id)? {
            Occupant::Ours(file) if !exists || self.staged.protected() < file.len() => {
                self.staged.restore(root, &self.path)?;
            }
            _ if exists || !create => return Ok(exists),
            Occupant::Foreign(file) => {
                self.staged.open(root, true)?;
                keep_mode(&file, &self.staged.path);
            }
            _ => drop(self.staged.open(root, true)?),
        }
        Ok(true)
    }
}

impl Stager for WholeFile {
    fn rewind(&mut self, root: &Root, _acknowledged: &SinkState, to: &SinkState) -> Result<bool> {
        let holds = self.open(root, to.received.len == 0)? && self.staged.holds(to.received)?;
        if holds {
            self.staged.truncate(to.received.len)?;
        }
        Ok(holds)
    }

    fn stage(&mut self, _root: &Root, state: &mut SinkState, piece: &Piece) -> Result<()> {
        self.staged.write(state.received.len, bytes_of(piece)?, &self.path)
    }

    fn remember(&mut self, state: &SinkState, was_saved: bool) {
        self.staged.remember(state.received, was_saved);
    }

    fn pause(&mut self) {
        self.staged.close();
    }
}

impl Publisher for WholeFile {
    fn staging(&self) -> &Path {
        &self.staged.path
    }

    fn target(&self) -> Option<&Path> {
        Some(&self.path)
    }

    fn stager(&mut self) -> Option<&mut dyn Stager> {
        Some(self)
    }

    fn prepare(&mut self, root: &Root, from: &SinkState, to: &SinkState, syncs: &mut Syncs) -> Result<()> {
        if to.complete && is_published(root, &self.path, self.id, to.received)? {
            return Ok(());
        }
        if self.staged.visit(root, |staged| staged.holds(to.received))? != Some(true) {
            let holds = self.open(root, to.received.len == 0)? && self.staged.holds(to.received)?;
            self.staged.close();
            if !holds {
                return not_staged(to, &self.staged.path);
            }
        }
        if to.complete {
            if self.staged.protected() > to.received.len {
                return diverged(self.path.display());
            }
            self.staged.visit(root, |staged| staged.truncate(to.received.len))?;
        }
        syncs.content(&self.staged.path);
        if from.is_first() {
            syncs.name(&self.staged.path);
        }
        Ok(())
    }

    fn publish(&mut self, root: &Root, _from: &SinkState, to: &SinkState, syncs: &mut Syncs) -> Result<()> {
        let (path, id) = (&self.path, self.id);
        let published = self.staged.visit(root, |staged| {
            if !to.complete {
                staged.protect(root, to.received.len);
                syncs.content(&staged.path);
            } else if is_published(root, path, id, to.received)? {
                fs::remove_file(&staged.path).cant("remove", &staged.path)?;
            } else if staged.len()? == to.received.len && staged.holds(to.received)? {
                fs::rename(&staged.path, path).cant("write", path)?;
            } else {
                return not_staged(to, &staged.path);
            }
            Ok(())
        })?;
        if to.complete {
            self.staged.close();
            if published.is_none() && !has_content(path, to.received).unwrap_or(false) {
                return not_staged(to, &self.staged.path);
            }
            syncs.name(path);
        }
        Ok(())
    }

    fn discard(&mut self, _root: &Root) {
        self.staged.close();
    }
}

/// Whether this run has already put exactly `content` at `path`. It fails if `path` mustn't be replaced.
pub fn is_published(root: &Root, path: &Path, owner: u64, content: Prefix) -> Result<bool> {
    match occupant(root, path, owner)? {
        Occupant::Ours(_) if has_content(path, content)? => Ok(true),
        Occupant::Ours(_) => diverged(path.display()),
        Occupant::Foreign(file) if file.is_dir() => fail(format!("can't write `{}`: it is a folder", path.display())),
        Occupant::Foreign(_) | Occupant::Nothing => Ok(false),
    }
}

/// The content of a link is its target.
pub fn has_content(path: &Path, content: Prefix) -> Result<bool> {
    let metadata = fs::symlink_metadata(path).cant("read", path)?;
    if metadata.is_symlink() {
        return Ok(Prefix::default().then(offshoot_os::path_bytes(&fs::read_link(path).cant("read", path)?)) == content);
    }
    if !metadata.is_file() || metadata.len() != content.len {
        return Ok(false);
    }
    let file = File::open(path).cant("read", path)?;
    Checkpoints::default().holds(content, |offset, length| read_at(&file, offset, length).cant("read", path))
}

/// Replacing a private file mustn't open it to others. Some file systems have no modes to set.
pub fn keep_mode(replaced: &fs::Metadata, staging: &Path) {
    if replaced.is_file() {
        let _ = set_file_mode(staging, file_mode(replaced) | 0o600);
    }
}
