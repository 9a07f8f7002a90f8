//! `write`: stages a file, and renames it when all of it is acknowledged.

use crate::placing::{Mode, Placing, check_not_overtaken, has_content, has_own_label, to_replace};
use crate::root::SinkRoot;
use crate::{Publisher, Stager, bytes_of, check_movable, not_staged};
use offshoot_graph::Piece;
use offshoot_state::error::{Context, Result, diverged, found};
use offshoot_state::sink_state::SinkState;
use offshoot_state::staging::{Label, NamingMark, Occupant, Staged, occupant};
use offshoot_state::syncs::{Syncs, folder_of};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

pub struct WholeFile {
    id: u64,
    path: PathBuf,
    staged: Staged,
    /// Where its [`NamingMark`] is.
    mark: PathBuf,
}

impl WholeFile {
    pub fn new(root: &SinkRoot, state: &SinkState) -> Result<Self> {
        let path = root.locate_output(&state.path)?;
        let staging = staging_file(root, state, &path)?;
        let file = Self::at(state.id, path, staging);
        Ok(Self { mark: root.areas.find(&file.mark)?.unwrap_or(file.mark), ..file })
    }

    pub fn at(id: u64, path: PathBuf, staging: PathBuf) -> Self {
        Self { id, path, mark: mark_beside(&staging), staged: Staged::new(staging, id) }
    }

    /// Whether a root has renamed the whole file into place. Anyone may have edited it since, or taken it away.
    fn is_named(&self, root: &SinkRoot, whole: &SinkState) -> Result<bool> {
        let was_reached = NamingMark::read(&self.mark) > 0;
        if self.staged.path.try_exists().cant("read", &self.staged.path)? {
            return Ok(was_reached && has_own_label(root, &self.path)
                || to_replace(root, &self.path, self.id, whole.received)?.is_none());
        }
        Ok(was_reached && !root.areas.has_old_file(&self.path) || has_content(&self.path, whole.received)?)
    }

    /// Opens the staging file. If a newer state folder has renamed it into place, it is copied back.
    fn open(&mut self, root: &SinkRoot, create: bool) -> Result<bool> {
        let exists = self.staged.open(root, false)?;
        // Another sink's file is a clash only if the path still leads there at the acknowledgement.
        let is_anothers = matches!(Label::read(root.run_id, &self.path), Ok(Some(label)) if label.owner != self.id);
        match if is_anothers { Occupant::Nothing } else { occupant(root, &self.path, self.id)? } {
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
    fn rewind(&mut self, root: &SinkRoot, _acknowledged: &SinkState, to: &SinkState) -> Result<bool> {
        let holds = self.open(root, to.received.len == 0)? && self.staged.holds(to.received)?;
        if holds {
            self.staged.truncate(to.received.len)?;
        }
        Ok(holds)
    }

    fn stage(&mut self, _root: &SinkRoot, state: &mut SinkState, piece: &Piece) -> Result<()> {
        self.staged.write(state.received.len, bytes_of(piece)?, &self.path)
    }

    fn remember(&mut self, state: &SinkState, was_saved: bool) {
        self.staged.remember(state.received, was_saved);
    }

    fn shrink(&mut self, root: &SinkRoot, acknowledged: &SinkState) {
        _ = self.staged.visit(root, |staged| staged.truncate(acknowledged.received.len));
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

    fn resting_place(&self) -> Option<&Path> {
        (self.mark == mark_beside(&self.staged.path)).then_some(&self.path)
    }

    fn stager(&mut self) -> Option<&mut dyn Stager> {
        Some(self)
    }

    fn follow_links(&mut self, root: &SinkRoot, published: &SinkState) -> Result<()> {
        let path = root.locate_output(&published.path)?;
        if path != self.path {
            match check_movable(root, published, &self.staged.path, &root.staging_beside(&path, self.id)) {
                Ok(()) => self.path = path,
                // What is acknowledged can't be staged anew, so it goes where it was acknowledged for.
                Err(_) if !published.is_first() => {}
                refused => return refused,
            }
        }
        Ok(())
    }

    fn prepare(&mut self, root: &SinkRoot, from: &SinkState, to: &SinkState, syncs: &mut Syncs) -> Result<()> {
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
            if !has_content(&self.staged.path, to.received)? {
                return not_staged(to, &self.staged.path);
            }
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

    fn prepare_again(&mut self, root: &SinkRoot, from: &SinkState, to: &SinkState, syncs: &mut Syncs) -> Result<()> {
        if !to.complete {
            return Ok(());
        }
        check_not_overtaken(root, &self.path)?;
        if self.is_named(root, to)? { Ok(()) } else { self.prepare(root, from, to, syncs) }
    }

    fn publish(&mut self, root: &SinkRoot, _from: &SinkState, to: &SinkState, syncs: &mut Syncs) -> Result<()> {
        if !to.complete {
            let protect =
                |staged: &mut Staged| staged.protect(root, to.received.len).map(|()| syncs.content(&staged.path));
            return self.staged.visit(root, protect).map(drop);
        }
        let (path, owner) = (&self.path, self.id);
        if self.is_named(root, to)? {
            self.staged.close();
            syncs.name(path);
            return root.footprint.note_written(root, path, owner);
        }
        let is_published = self.staged.visit(root, |staged| {
            let is_whole = staged.len()? == to.received.len && staged.holds(to.received)?;
            if is_whole {
                NamingMark::at(&self.mark).reach(0);
                Placing { root, staged: &staged.path, path, owner, mode: Mode::Usual }.publish(syncs)?;
            }
            Ok(is_whole)
        })?;
        self.staged.close();
        if is_published == Some(true) { Ok(()) } else { not_staged(to, &self.staged.path) }
    }

    fn tidy(&mut self, from: &SinkState, to: &SinkState) {
        if to.complete {
            [&self.staged.path, &self.mark].into_iter().for_each(|path| _ = fs::remove_file(path));
            if !from.is_first() {
                Label::remove_beside(&self.staged.path);
            }
        }
    }

    fn discard(&mut self, _root: &SinkRoot) {
        self.staged.close();
    }
}

fn mark_beside(staging: &Path) -> PathBuf {
    staging.with_added_extension("named")
}

/// Where the file that is to become `path` is staged.
pub fn staging_file(root: &SinkRoot, state: &SinkState, path: &Path) -> Result<PathBuf> {
    root.staging_for(state, root.staging_beside(path, state.id), |beside| {
        // It may have to stay there, so one that will replace a file is private until it has that file's rights.
        let replaces = found(path.metadata()).cant("write", path)?.is_some();
        let mut options = if replaces { offshoot_os::private_file_options() } else { File::options() };
        options.write(true).create(true).truncate(false).open(beside).map(drop).cant("write", path)
    })
}
