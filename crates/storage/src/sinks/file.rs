//! `write`: stages a file, and renames it when all of it is acknowledged.

use super::placing::{Mode, Placing, has_content, to_replace};
use super::{Publisher, SinkState, Stager, bytes_of, not_staged};
use crate::error::{Context, Result, diverged, found};
use crate::root::Root;
use crate::staging::{Label, Occupant, Staged, occupant};
use crate::syncs::{Syncs, folder_of};
use offshoot_graph::Piece;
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
        let staging = staging_file(root, state, &path)?;
        Ok(Self { id: state.id, staged: Staged::new(staging, state.id), path })
    }

    /// Opens the staging file. If a newer state folder has renamed it into place, it is copied back.
    fn open(&mut self, root: &Root, create: bool) -> Result<bool> {
        let exists = self.staged.open(root, false)?;
        match occupant(root, &self.path, self.id)? {
            Occupant::Ours(file) if !exists || self.staged.protected() < file.len() => {
                self.staged.restore(root, &self.path)?;
            }
            _ if exists || !create => return Ok(exists),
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
        let old = if to.complete { to_replace(root, &self.path, self.id, to.received)? } else { None };
        if to.complete && old.is_none() {
            return Ok(());
        }
        if self.staged.visit(root, |staged| staged.holds(to.received))? != Some(true) {
            let holds = self.open(root, to.received.len == 0)? && self.staged.holds(to.received)?;
            self.staged.close();
            if !holds {
                return not_staged(to, &self.staged.path);
            }
        }
        if let Some(old) = old {
            if self.staged.protected() > to.received.len {
                return diverged(self.path.display());
            }
            self.staged.visit(root, |staged| staged.truncate(to.received.len))?;
            root.make_folder(folder_of(&self.path))?;
            Placing { root, staged: &self.staged.path, path: &self.path, owner: self.id, mode: Mode::Usual }
                .prepare(&old, syncs)?;
        }
        syncs.content(&self.staged.path);
        if from.is_first() {
            syncs.name(&self.staged.path);
        }
        Ok(())
    }

    fn publish(&mut self, root: &Root, _from: &SinkState, to: &SinkState, syncs: &mut Syncs) -> Result<()> {
        let (path, id) = (&self.path, self.id);
        let is_published = self.staged.visit(root, |staged| {
            if !to.complete {
                staged.protect(root, to.received.len)?;
                syncs.content(&staged.path);
            } else if to_replace(root, path, id, to.received)?.is_none() {
                return Ok(false);
            } else if staged.len()? == to.received.len && staged.holds(to.received)? {
                Placing { root, staged: &staged.path, path, owner: id, mode: Mode::Usual }.publish(syncs)?;
            } else {
                return not_staged(to, &staged.path);
            }
            Ok(true)
        })?;
        if to.complete {
            self.staged.close();
        }
        if to.complete && is_published != Some(true) {
            // An earlier root got this far.
            if !has_content(path, to.received)? {
                return not_staged(to, &self.staged.path);
            }
            syncs.name(path);
            root.footprint.note_written(path, id)?;
        }
        Ok(())
    }

    fn tidy(&mut self, from: &SinkState, to: &SinkState) {
        if to.complete {
            _ = fs::remove_file(&self.staged.path);
            if !from.is_first() {
                Label::remove_beside(&self.staged.path);
            }
        }
    }

    fn discard(&mut self, _root: &Root) {
        self.staged.close();
    }
}

/// Where the file that is to become `path` is staged.
pub fn staging_file(root: &Root, state: &SinkState, path: &Path) -> Result<PathBuf> {
    root.staging_for(state, root.staging_beside(path, state.id), |beside| {
        // It may have to stay there, so one that will replace a file is private until it has that file's rights.
        let replaces = found(path.metadata()).cant("write", path)?.is_some();
        let mut options = if replaces { offshoot_os::private_file_options() } else { File::options() };
        options.write(true).create(true).truncate(false).open(beside).map(drop).cant("write", path)
    })
}
