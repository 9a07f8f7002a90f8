//! `append`: stages in the state folder, and copies to the destination what is acknowledged.

use crate::file::staging_file;
use crate::placing::{Mode, Placing, check_not_overtaken};
use crate::root::SinkRoot;
use crate::{Publisher, Stager, bytes_of, not_staged};
use offshoot_graph::Piece;
use offshoot_os::{file_identity, path_bytes, read_at, write_at};
use offshoot_state::encoding::key_of;
use offshoot_state::error::{Context, Result, diverged, fail, found};
use offshoot_state::footprint::replaced;
use offshoot_state::misses::Addition;
use offshoot_state::prefix::{Checkpoints, block_length};
use offshoot_state::sink_state::SinkState;
use offshoot_state::staging::{GROWING, Label, LockedFile, Occupant, Purpose, Segmented, occupant};
use offshoot_state::syncs::{Syncs, folder_of};
use offshoot_state::watches::watch_write;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};

pub struct GrowingFile {
    id: u64,
    path: PathBuf,
    segmented: Segmented,
    /// Whether it may take the place of a file that holds something.
    may_replace: bool,
    /// Whether what an earlier root published has been read back.
    is_verified: bool,
    /// Whether `prepare` has found that the file agrees with what `publish` is about to be given.
    is_compared: bool,
}

impl GrowingFile {
    /// `state` is what has been acknowledged.
    pub fn new(root: &SinkRoot, state: &SinkState) -> Result<Self> {
        let path = root.locate_output(&state.path)?;
        let mut segmented = Segmented::new(root, state.id);
        segmented.segments.trim(state.received.len..state.received.len);
        Ok(Self { id: state.id, path, segmented, may_replace: true, is_verified: false, is_compared: false })
    }

    /// Puts an empty file where there is none, so that a reader can follow it from the start.
    fn make_if_missing(&mut self, root: &SinkRoot) -> Result<()> {
        if found(self.path.symlink_metadata()).cant("write", &self.path)?.is_none() {
            root.claims.lock().check_writable(&self.path, self.id)?;
            Addition::note_if_missing(root, &self.path, self.id)?;
            let made_folders = root.make_folder(folder_of(&self.path))?;
            root.identities.lock().first_seen(&root.journal, self.making(), made_folders as u64)?;
            match File::create_new(&self.path) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                made => {
                    _ = Label { owner: self.id, acknowledged: GROWING }.attach(root, &made.cant("write", &self.path)?)
                }
            }
        }
        Ok(())
    }

    /// Names the fact that some root has made that file.
    fn making(&self) -> u64 {
        key_of(&("made", self.id, path_bytes(&self.path)))
    }

    /// How many folders were made for that file. `None` if it wasn't made.
    fn made_folders(&self, root: &SinkRoot) -> Result<Option<u64>> {
        root.identities.lock().get(self.making())
    }

    fn check_nothing_is_lost(&self, old: &Occupant) -> Result<()> {
        match old {
            Occupant::Foreign(old) if !self.may_replace && old.is_file() && old.len() > 0 => fail(format!(
                "`append` starts an empty file, but `{}` isn't empty. Move it away, or give `replace: true` to replace it",
                self.path.display()
            )),
            _ => Ok(()),
        }
    }

    /// Makes an empty file its own where it stands, if it can. A rename would lose whatever is added to that meanwhile.
    fn adopt(&self, root: &SinkRoot, old: &Occupant) -> Result<bool> {
        let is_plain = matches!(old, Occupant::Foreign(old) if old.is_file() && offshoot_os::name_count(old) == 1);
        if is_plain {
            self.check_is_idle(root)?;
        }
        let Some(file) = is_plain.then(|| LockedFile::open_if_free(&self.path, Purpose::output_of(root))).flatten()
        else {
            return Ok(false);
        };
        self.check_nothing_is_lost(&Occupant::Foreign(file.0.metadata().cant("read", &self.path)?))?;
        Ok(Label { owner: self.id, acknowledged: GROWING }.attach(root, &file.0))
    }

    fn check_is_idle(&self, root: &SinkRoot) -> Result<()> {
        let is_held = LockedFile::is_held(&self.path, Purpose::output_of(root));
        if is_held { fail(format!("another run is appending to `{}`", self.path.display())) } else { Ok(()) }
    }

    /// Gives it its name. It stays locked, so that no other run takes it for an empty file before its first bytes are in.
    fn publish_successor(&self, root: &SinkRoot, staged: &Path, syncs: &mut Syncs) -> Result<Option<LockedFile>> {
        let file = LockedFile::open_if_free(staged, Purpose::output_of(root));
        let may_replace = || {
            if !self.may_replace {
                self.check_is_idle(root)?;
            }
            self.check_nothing_is_lost(&occupant(root, &self.path, self.id)?)
        };
        Placing { root, staged, path: &self.path, owner: self.id, mode: Mode::Usual }.publish_if(may_replace, syncs)?;
        // It may have been copied to another file system.
        Ok(file.filter(|_| !staged.exists()))
    }

    /// The empty file that waits to replace what is at `path`, if there is one.
    fn successor(&self, root: &SinkRoot) -> Result<Option<PathBuf>> {
        root.areas.find(&root.staging_beside(&self.path, self.id))
    }

    /// Unless `path` is this sink's own already, stages an empty file to replace it, and returns true.
    fn prepare_successor(&mut self, root: &SinkRoot, first: &SinkState, syncs: &mut Syncs) -> Result<bool> {
        self.successor(root)?.map_or(Ok(()), fs::remove_file).cant("write", &self.path)?;
        self.make_if_missing(root)?;
        let old = occupant(root, &self.path, self.id)?;
        self.check_nothing_is_lost(&old)?;
        if matches!(old, Occupant::Ours(_)) || !self.may_replace && self.adopt(root, &old)? {
            if root.folder.is_mirrored() {
                // This gives its disk an area, as a landmark. Not every folder can be written.
                _ = staging_file(root, first, &self.path).map(fs::remove_file);
            }
            syncs.content(&self.path);
            syncs.name(&self.path);
            return Ok(false);
        }
        let staged = staging_file(root, first, &self.path)?;
        let file = File::options().write(true).open(&staged).cant("write", &self.path)?;
        Label { owner: self.id, acknowledged: GROWING }.attach(root, &file);
        Placing { root, staged: &staged, path: &self.path, owner: self.id, mode: Mode::Usual }.prepare(&old, syncs)?;
        syncs.content(&staged);
        syncs.name(&staged);
        Ok(true)
    }

    /// The destination and its length. It starts with what has been published.
    fn open(&mut self, root: &SinkRoot, published: &SinkState) -> Result<(LockedFile, u64)> {
        if let Some(file) = LockedFile::open(root, &self.path, Purpose::output_of(root), false)? {
            if Label::is_of_another_run(root.run_id, &self.path) {
                return replaced("another run", &self.path);
            }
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
    fn compare(&mut self, root: &SinkRoot, file: &File, len: u64, from: &SinkState, to: &SinkState) -> Result<()> {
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
    fn appear(&mut self, root: &SinkRoot) -> Result<()> {
        self.make_if_missing(root)?;
        if self.may_replace { Ok(()) } else { self.check_nothing_is_lost(&occupant(root, &self.path, self.id)?) }
    }

    fn spare_old_file(&mut self) {
        self.may_replace = false;
    }

    fn rewind(&mut self, _root: &SinkRoot, acknowledged: &SinkState, to: &SinkState) -> Result<bool> {
        self.segmented.rewind(acknowledged.received, to.received)
    }

    fn stage(&mut self, root: &SinkRoot, state: &mut SinkState, piece: &Piece) -> Result<()> {
        if state.is_first() && self.path == root.locate(&state.path) {
            root.claims.lock().check_writable(&self.path, self.id)?;
        }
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

    fn follow_links(&mut self, root: &SinkRoot, published: &SinkState) -> Result<()> {
        if published.is_first() && self.made_folders(root)?.is_none() {
            self.path = root.locate_output(&published.path)?;
        }
        Ok(())
    }

    fn prepare(&mut self, root: &SinkRoot, from: &SinkState, to: &SinkState, syncs: &mut Syncs) -> Result<()> {
        if !self.segmented.prepare(from.received, to.received, syncs)? {
            return not_staged(to, self.staging());
        }
        if !(from.is_first() && self.prepare_successor(root, from, syncs)?) {
            let (file, len) = self.open(root, from)?;
            self.compare(root, &file.0, len, from, to)?;
        }
        self.is_compared = true;
        // A commit may have more sinks than there are descriptors.
        self.pause();
        Ok(())
    }

    fn prepare_again(&mut self, root: &SinkRoot, from: &SinkState, _to: &SinkState, _syncs: &mut Syncs) -> Result<()> {
        if !from.is_first() {
            return Ok(());
        }
        check_not_overtaken(root, &self.path)?;
        match occupant(root, &self.path, self.id)? {
            Occupant::Foreign(now)
                if now.len() > 0
                    && file_identity(&now).modified_ns >= root.created_ns
                    && !root.areas.is_kept(&self.path, &now) =>
            {
                fail(format!(
                    "something else has written `{}` since `append` began it. Move it away",
                    self.path.display()
                ))
            }
            _ => Ok(()),
        }
    }

    fn publish(&mut self, root: &SinkRoot, from: &SinkState, to: &SinkState, syncs: &mut Syncs) -> Result<()> {
        let mut new_file = None;
        if from.is_first() {
            // An empty file is made again if it has been lost since the commit was prepared.
            if self.successor(root)?.is_none()
                && !self.is_compared
                && self.segmented.holds(from.received, to.received)?
            {
                self.prepare_successor(root, from, syncs)?;
            }
            match self.successor(root)? {
                Some(staged) => new_file = self.publish_successor(root, &staged, syncs)?,
                None => root.footprint.note_written(root, &self.path, self.id)?,
            }
            syncs.name(&self.path);
        }
        self.is_verified |= new_file.is_some();
        let (file, len) = new_file.map_or_else(|| self.open(root, from), |file| Ok((file, 0)))?;
        let mut start = from.received.len;
        if std::mem::take(&mut self.is_compared) {
            self.compare(root, &file.0, len, from, to)?;
            start = len;
        } else if !self.segmented.holds(from.received, to.received)? {
            // Segments are removed only after the copy is durable, but the journal's word of that can be lost.
            return if len >= to.received.len { Ok(()) } else { not_staged(to, self.staging()) };
        }
        syncs.content(&self.path);
        watch_write(&self.path.clone(), &file.0, || {
            self.blocks(start..to.received.len, |path, offset, block| {
                write_at(&file.0, offset, block).cant("write", path)
            })
        })?;
        self.pause();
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

    fn discard(&mut self, root: &SinkRoot) {
        self.segmented.discard();
        _ = self.successor(root).map(|successor| successor.map(fs::remove_file));
        let Ok(Some(made_folders)) = self.made_folders(root) else { return };
        let claims = root.claims.lock();
        if !Label::is_of_another_run(root.run_id, &self.path)
            && !claims.is_owned(&self.path)
            && self.path.metadata().is_ok_and(|file| file.len() == 0)
        {
            let _ = fs::remove_file(&self.path);
            _ = self.path.ancestors().skip(1).take(made_folders as usize).try_for_each(fs::remove_dir);
        }
    }
}

/// Names the fact that an `append` has `replace: true`.
pub fn replacing(sink: u64) -> u64 {
    key_of(&("replaces", sink))
}
