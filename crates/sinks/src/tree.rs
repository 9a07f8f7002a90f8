//! `write_files`: stages numbered bodies and a manifest in a hidden folder, and renames each body when it is
//! acknowledged, unless all can go in one `shape`. The manifest's lock covers the folder.

use crate::batch::{Batch, staged_mode};
use crate::layout::{LastFolder, Layout, body_in, is_staged};
use crate::link_groups::LinkGroups;
use crate::manifest::{self, Place, Record};
use crate::placing::{LastPlace, has_content};
use crate::repeats::{FirstFiles, Repeats};
use crate::root::SinkRoot;
use crate::spellings::Spellings;
use crate::{Publisher, Stager, check_movable, not_staged, out_of_order, shape};
use bytes::Bytes;
use offshoot_filetree::{check_link_target, check_relative};
use offshoot_graph::{FileHeader, FileKind, Piece};
use offshoot_os::set_file_mode;
use offshoot_state::error::{Context, Result, diverged, fail, found};
use offshoot_state::misses::Addition;
use offshoot_state::prefix::Prefix;
use offshoot_state::reads::globs::note_folder;
use offshoot_state::sink_state::SinkState;
use offshoot_state::staging::{NamingMark, Occupant, Staged, occupant};
use offshoot_state::syncs::{SHARE_ITEMS_MIN, Syncs};
use offshoot_state::watches::watch_folder;
use offshoot_treatment::Fault;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

pub const MANIFEST: &str = "manifest";
pub const NAMING_MARK: &str = "named";
/// A finished body keeps its checkpoints if reading it again would be slow, and only the last few do.
const REMEMBERED_BODY_BYTES_MIN: u64 = 1 << 20;
const REMEMBERED_BODIES_MAX: usize = 64;
/// Their records are in memory meanwhile.
const PREPARED_TOGETHER_MAX: usize = 1024;
/// A tree that has begun this many files without a pause is worth a [`Batch`].
const BATCH_AFTER_FILES: u64 = 256;

/// How far a tree has got with being staged in its own shape.
#[derive(Clone, Copy, PartialEq)]
enum Shaping {
    /// Its staging folder has just been made.
    New,
    Possible,
    Begun,
    Prepared,
    Over,
}

pub struct Tree {
    layout: Layout,
    batch: Batch,
    /// The place that follows the batch's last record.
    batch_end: Place,
    shaping: Shaping,
    manifest: Staged,
    groups: LinkGroups,
    /// The bodies of the records before this are known to be staged, or are acknowledged.
    verified: Place,
    /// The body of the record at `verified` is known to be wrong.
    is_next_wrong: bool,
    bodies: BTreeMap<u64, Staged>,
    /// The file that is being staged, and its final name.
    current: (FileHeader, PathBuf),
    files_since_pause: u64,
}

fn place_of(state: &SinkState) -> Place {
    Place { log: state.log, files: state.boundaries / 2 }
}

/// The staging files whose labels protect `state`, each with how much of it they must cover.
pub fn labelled_parts(staging: &Path, state: &SinkState) -> impl Iterator<Item = (PathBuf, u64)> {
    let body = state.open_file.as_ref().map(|(_, body)| (body_in(staging, place_of(state).files), body.len));
    [(staging.join(MANIFEST), state.log.len)].into_iter().chain(body)
}

pub(super) fn locate_dir(root: &SinkRoot, state: &SinkState) -> Result<PathBuf> {
    let dir = root.locate_folder(&root.locate_for_writing(&state.path)?)?;
    if found(dir.metadata()).cant("write in", &dir)?.is_some_and(|it| !it.is_dir()) {
        return fail(format!("can't write files in `{}`: it isn't a folder", dir.display()));
    }
    Ok(dir)
}

impl Tree {
    pub fn new(root: &SinkRoot, state: &SinkState) -> Result<Self> {
        let dir = root.first_place(state).map_or_else(|| locate_dir(root, state), Ok)?;
        let shaping = Cell::new(Shaping::Over);
        let make = |staging: &Path| fs::create_dir(staging).map(|()| shaping.set(Shaping::New)).cant("write in", &dir);
        let staging = root.staging_for(state, root.staging_in(&dir, state.id), make)?;
        Ok(Self { shaping: shaping.get(), ..Self::at(state.id, dir, staging) })
    }

    pub fn at(sink: u64, dir: PathBuf, staging: PathBuf) -> Self {
        let manifest = Staged::new(staging.join(MANIFEST), sink);
        let layout = Layout { sink, dir, staging };
        let current = Default::default();
        Self {
            layout,
            manifest,
            groups: LinkGroups::default(),
            verified: Place::default(),
            is_next_wrong: false,
            bodies: BTreeMap::new(),
            current,
            files_since_pause: 0,
            batch: Batch::default(),
            batch_end: Place::default(),
            shaping: Shaping::Over,
        }
    }

    fn body(&mut self, index: u64) -> &mut Staged {
        self.bodies.entry(index).or_insert_with(|| Staged::new(self.layout.body(index), self.layout.owner(index)))
    }

    /// Whether everything that leads from `acknowledged` to `to` is staged. It leaves the manifest open.
    fn holds(&mut self, root: &SinkRoot, acknowledged: &SinkState, to: &SinkState) -> Result<bool> {
        offshoot_os::create_dir(&self.layout.staging).cant("write in", &self.layout.dir)?;
        self.manifest.open(root, true)?;
        self.shaping = if self.shaping == Shaping::New { Shaping::Possible } else { Shaping::Over };
        self.catch_up(root)?;
        shape::flatten(&self.layout.staging, self.manifest.file()?)?;
        self.manifest.assume(acknowledged.log)?;
        if self.verified.log.len < acknowledged.log.len || !self.manifest.holds(self.verified.log)? {
            (self.verified, self.is_next_wrong) = (place_of(acknowledged), false);
        }
        if !self.manifest.holds(to.log)? || self.is_next_wrong && self.verified.log.len < to.log.len {
            return Ok(false);
        }
        let is_there = |index, record: Record| {
            Ok(!is_staged(&record.header) || has_content(&self.layout.body(index), record.body)?)
        };
        if !manifest::visit(&self.manifest, &mut self.verified, to.log.len, is_there)? {
            self.is_next_wrong = true;
            return Ok(false);
        }
        let Some((header, body)) = to.open_file.as_ref().filter(|(_, body)| body.len > 0) else { return Ok(true) };
        self.holds_open_file(root, place_of(to).files, header, *body)
    }

    fn holds_open_file(&mut self, root: &SinkRoot, index: u64, header: &Bytes, prefix: Prefix) -> Result<bool> {
        let (path, owner) = (self.layout.place(&FileHeader::decode(header).path), self.layout.owner(index));
        let body = self.body(index);
        if !body.path.try_exists().cant("read", &body.path)?
            && matches!(occupant(root, &path, owner)?, Occupant::Ours(file) if file.is_file())
        {
            body.restore(root, &path)?;
            body.close();
        }
        Ok(body.visit(root, |body| body.holds(prefix))? == Some(true))
    }

    fn begin_file(&mut self, root: &SinkRoot, index: u64, encoded: &Bytes) -> Result<()> {
        let header = FileHeader::decode(encoded);
        check_relative(&header.path).map_err(Fault::Failed)?;
        crate::rolling::check_is_no_version(&header)?;
        if !shape::fits(&header) {
            self.shaping = Shaping::Over;
        }
        self.files_since_pause += 1;
        if self.files_since_pause <= BATCH_AFTER_FILES || !self.batch.begin_file(root, index, encoded, &header) {
            return self.open_file(root, index, header, 0);
        }
        self.current = (header, PathBuf::new());
        Ok(())
    }

    /// Opens a file's body, and drops what follows `len`.
    fn open_file(&mut self, root: &SinkRoot, index: u64, header: FileHeader, len: u64) -> Result<()> {
        if is_staged(&header) {
            let body = self.body(index);
            if !body.create(root) {
                body.open(root, true)?;
                body.truncate(len)?;
            }
            // Some file systems have no modes to set.
            let _ = set_file_mode(&body.path, staged_mode(&header));
        }
        let path = self.layout.place(&header.path);
        self.current = (header, path);
        Ok(())
    }

    /// Gives the batch's open file a body of its own.
    fn take_from_batch(&mut self, root: &SinkRoot) -> Result<()> {
        let Some(file) = self.batch.take_open() else { return Ok(()) };
        self.open_file(root, file.index, self.current.0.clone(), 0)?;
        self.write_body(file.index, &mut Prefix::default(), &file.body)
    }

    fn write_body(&mut self, index: u64, body: &mut Prefix, data: &[u8]) -> Result<()> {
        let (header, path) = (&self.current.0, self.current.1.clone());
        if header.kind == FileKind::Folder {
            return fail(format!("the folder `{}` can't have a body", path.display()));
        } else if !is_staged(header) {
            // It is the content that a link leads to.
            return Ok(());
        }
        self.body(index).write(body.len, data, &path)?;
        *body = body.then(data);
        Ok(())
    }

    fn close_file(&mut self, index: u64, header: &Bytes, body: Prefix, log: &mut Prefix) -> Result<()> {
        let (file, path) = &self.current;
        if file.kind == FileKind::Symlink {
            let staged = self.layout.body(index);
            let target = if is_staged(file) {
                fs::read(&staged).cant("read", &staged)?.into()
            } else {
                file.layout.target.clone()
            };
            check_link_target(&target)
                .map_err(|why| Fault::Failed(format!("can't write `{}`: {why}", path.display())))?;
        }
        if let Some(mut staged) = self.bodies.remove(&index) {
            if staged.protected() > body.len {
                return diverged(path.display());
            }
            if body.len >= REMEMBERED_BODY_BYTES_MIN {
                staged.close();
                self.bodies.insert(index, staged);
            } else {
                staged.forget();
            }
        }
        while self.bodies.len() > REMEMBERED_BODIES_MAX {
            self.bodies.pop_first();
        }
        let record = manifest::encode_record(header, body);
        self.current = Default::default();
        let end = Place { log: log.then(&record), files: index + 1 };
        if self.batch.end_file(&record) {
            self.batch_end = end;
        } else {
            self.write_records(&record, end)?;
        }
        *log = end.log;
        Ok(())
    }

    /// Call it once their bodies are staged.
    fn write_records(&mut self, records: &[u8], end: Place) -> Result<()> {
        self.manifest.write(end.log.len - records.len() as u64, records, &self.layout.dir)?;
        (self.verified, self.is_next_wrong) = (end, false);
        Ok(())
    }

    /// Says whether one rename will publish all of it.
    fn prepare_shape(&mut self, root: &SinkRoot, to: &SinkState, syncs: &mut Syncs) -> Result<bool> {
        let is_whole = self.shaping == Shaping::Begun && to.complete && self.verified.log == to.log;
        if !(is_whole && self.manifest.open(root, false)? && self.manifest.holds(to.log)?) {
            return Ok(false);
        }
        note_folder(root, &self.layout.dir)?;
        Addition::note_if_missing(root, &self.layout.dir, self.layout.sink)?;
        let is_ready =
            self.manifest.protected() == 0 && shape::prepare(root, &self.layout, &self.manifest, to.log.len, syncs)?;
        self.shaping = if is_ready { Shaping::Prepared } else { Shaping::Over };
        Ok(is_ready)
    }

    fn check(&mut self, root: &SinkRoot, from: &SinkState, to: &SinkState, syncs: &mut Syncs) -> Result<()> {
        if self.prepare_shape(root, to, syncs)? {
            return Ok(());
        }
        let is_held = self.holds(root, from, to)?;
        if to.complete && self.manifest.protected() > to.log.len {
            return diverged(self.layout.dir.display());
        }
        note_folder(root, &self.layout.dir)?;
        Addition::note_if_missing(root, &self.layout.dir, self.layout.sink)?;
        root.make_folder(&self.layout.dir)?;
        let mut last_folder = LastFolder::default();
        let spellings = Spellings::if_needed(&self.layout.staging, MANIFEST);
        let prepare = |share: &[(u64, Record)], syncs: &mut Syncs| {
            let mut last = LastPlace::default();
            share.iter().try_for_each(|(index, record)| {
                match self.layout.check(root, *index, record, &mut last, syncs)? {
                    true => Ok(()),
                    false => not_staged(to, &self.layout.staging),
                }
            })
        };
        let (mut plain, mut firsts) = (Vec::new(), None);
        let check = |index, record: Record| {
            if root.claims.lock().has_other_owner(&self.layout.place(&record.header.path), self.layout.owner(index))?
                && firsts
                    .get_or_insert_with(|| FirstFiles::read(root, &self.manifest, to))
                    .is_repeated_by(index, &record)?
            {
                self.layout.claim_names(root, &record.header)?;
                return Repeats::of(root, to)?.note(root, index).map(|()| true);
            }
            let record = self.groups.regroup(root, &self.manifest, (place_of(from), to.log), record)?;
            if let Some(spellings) = spellings.as_ref().filter(|_| record.header.kind != FileKind::Folder) {
                spellings.add(&self.layout.dir, &record.header.path)?;
            }
            self.layout.claim(root, index, &record, &mut last_folder)?;
            // Links are all made under one name.
            if record.header.kind == FileKind::File && is_staged(&record.header) {
                plain.push((index, record));
            } else {
                prepare(&[(index, record)], syncs)?;
            }
            if plain.len() == PREPARED_TOGETHER_MAX {
                syncs.gather(&std::mem::take(&mut plain), SHARE_ITEMS_MIN, prepare)?;
            }
            Ok(true)
        };
        if !is_held || !manifest::visit(&self.manifest, &mut place_of(from), to.log.len, check)? {
            return not_staged(to, &self.layout.staging);
        }
        syncs.gather(&plain, SHARE_ITEMS_MIN, prepare)?;
        if to.open_file.as_ref().is_some_and(|(_, body)| body.len > 0) {
            syncs.content(&self.layout.body(place_of(to).files));
        }
        syncs.content(&self.manifest.path);
        syncs.name(&self.manifest.path);
        syncs.name(&self.layout.staging);
        Ok(())
    }
}

impl Stager for Tree {
    fn rewind(&mut self, root: &SinkRoot, acknowledged: &SinkState, to: &SinkState) -> Result<bool> {
        self.pause();
        if !self.holds(root, acknowledged, to)? {
            return Ok(false);
        }
        self.manifest.truncate(to.log.len)?;
        (self.verified, self.is_next_wrong) = (place_of(to), false);
        self.bodies.split_off(&(self.verified.files + 1));
        match &to.open_file {
            Some((header, body)) => self.open_file(root, self.verified.files, FileHeader::decode(header), body.len)?,
            // No record leads to the bodies after this one, so no state can count on them either.
            None => drop(self.body(self.verified.files).visit(root, |body| body.truncate(0))?),
        }
        Ok(true)
    }

    fn stage(&mut self, root: &SinkRoot, state: &mut SinkState, piece: &Piece) -> Result<()> {
        let index = place_of(state).files;
        match (piece, &mut state.open_file) {
            (Piece::FileStart(header), None) => {
                self.begin_file(root, index, header)?;
                state.open_file = Some((header.clone(), Prefix::default()));
            }
            (Piece::Data(data), Some((_, body))) if self.batch.add_bytes(data) => *body = body.then(data),
            (Piece::Data(data), Some((_, body))) => {
                self.take_from_batch(root)?;
                self.write_body(index, body, data)?
            }
            (Piece::FileEnd, Some((header, body))) => {
                self.close_file(index, header, *body, &mut state.log)?;
                state.open_file = None;
                if self.batch.is_full() {
                    self.catch_up(root)?;
                }
            }
            _ => return out_of_order(),
        }
        Ok(())
    }

    fn remember(&mut self, state: &SinkState, was_saved: bool) {
        match (&state.open_file, self.bodies.get_mut(&place_of(state).files)) {
            (Some((_, prefix)), Some(body)) => body.remember(*prefix, was_saved),
            _ => self.manifest.remember(state.log, true),
        }
    }

    fn has_unwritten_files(&self) -> bool {
        self.batch.has_files()
    }

    fn catch_up(&mut self, root: &SinkRoot) -> Result<()> {
        self.take_from_batch(root)?;
        let Some(batch) = Some(std::mem::take(&mut self.batch)).filter(Batch::has_files) else { return Ok(()) };
        if self.shaping == Shaping::Possible {
            self.shaping = shape::trial(root, &self.layout).map_or(Shaping::Over, |_| Shaping::Begun);
        }
        let in_shape = self.shaping == Shaping::Begun;
        let (records, went_well) = batch.write(root, &self.layout, in_shape)?;
        if in_shape && !(went_well && watch_folder(&self.layout.staging)) {
            self.shaping = Shaping::Over;
        }
        self.write_records(&records, self.batch_end)
    }

    fn shrink(&mut self, root: &SinkRoot, acknowledged: &SinkState) {
        (self.batch, self.shaping) = (Batch::default(), Shaping::Over);
        let (files, log_len) = (place_of(acknowledged).files, acknowledged.log.len);
        let cut = |manifest: &mut Staged| manifest.truncate(log_len).map(|()| manifest.protected() <= log_len);
        // A newer state folder may have acknowledged more.
        if self.manifest.visit(root, cut) != Ok(Some(true)) {
            return;
        }
        self.bodies.clear();
        _ = shape::remove(&self.layout.staging);
        for index in files.. {
            let len = acknowledged.open_file.as_ref().filter(|_| index == files).map_or(0, |(_, body)| body.len);
            let mut body = Staged::new(self.layout.body(index), self.layout.owner(index));
            _ = body.visit(root, |body| body.truncate(len));
            if index >= self.verified.files {
                return;
            }
        }
    }

    fn pause(&mut self) {
        self.files_since_pause = 0;
        self.batch.leave_turn();
        self.bodies.values_mut().for_each(Staged::close);
        // An emptied map keeps a node.
        if self.bodies.is_empty() {
            self.bodies = BTreeMap::new();
        }
        self.manifest.close();
    }
}

impl Publisher for Tree {
    fn staging(&self) -> &Path {
        &self.layout.staging
    }

    fn resting_place(&self) -> Option<&Path> {
        (!matches!(self.shaping, Shaping::Begun | Shaping::Prepared)).then_some(&self.layout.dir)
    }

    fn stager(&mut self) -> Option<&mut dyn Stager> {
        Some(self)
    }

    fn follow_links(&mut self, root: &SinkRoot, published: &SinkState) -> Result<()> {
        if !published.is_first() {
            return Ok(());
        }
        let (sink, dir) = (published.id, locate_dir(root, published)?);
        if dir != self.layout.dir {
            check_movable(root, published, &self.layout.staging, &root.staging_in(&dir, sink))?;
        }
        root.note_first_place(published, &dir)?;
        self.layout.dir = dir;
        Ok(())
    }

    fn prepare(&mut self, root: &SinkRoot, from: &SinkState, to: &SinkState, syncs: &mut Syncs) -> Result<()> {
        let was_open = self.manifest.file().is_ok();
        let outcome = self.check(root, from, to, syncs);
        if !was_open {
            self.pause();
        }
        outcome
    }

    fn prepare_again(&mut self, root: &SinkRoot, from: &SinkState, to: &SinkState, syncs: &mut Syncs) -> Result<()> {
        let (reached, mut last) = (NamingMark::read(&self.layout.staging.join(NAMING_MARK)), LastFolder::default());
        note_folder(root, &self.layout.dir)?;
        Addition::note_if_missing(root, &self.layout.dir, self.layout.sink)?;
        root.make_folder(&self.layout.dir)?;
        let repeats = Repeats::of(root, to)?;
        let checked = self.manifest.visit(root, |manifest| {
            shape::flatten(&self.layout.staging, manifest.file()?)?;
            manifest.assume(from.log)?;
            if !manifest.holds(to.log)? {
                return Ok(false);
            }
            let check = |index, record| {
                if !repeats.contains(root, index)? {
                    let record = self.groups.regroup(root, manifest, (place_of(from), to.log), record)?;
                    self.layout.check_again(root, (index, reached), &record, &mut last, syncs)?;
                }
                Ok(true)
            };
            manifest::visit(manifest, &mut place_of(from), to.log.len, check)
        })?;
        if checked == Some(true) { Ok(()) } else { not_staged(to, &self.layout.staging) }
    }

    fn publish(&mut self, root: &SinkRoot, from: &SinkState, to: &SinkState, syncs: &mut Syncs) -> Result<()> {
        let (mut folders, mark) = (self.layout.folder_maker(), self.layout.staging.join(NAMING_MARK));
        let (reached, mark) = (NamingMark::read(&mark), NamingMark::at(&mark));
        let repeats = Repeats::of(root, to)?;
        let is_shaped = std::mem::replace(&mut self.shaping, Shaping::Over) == Shaping::Prepared;
        let published = self.manifest.visit(root, |manifest| {
            manifest.assume(from.log)?;
            if !manifest.holds(to.log)? {
                return Ok(false);
            }
            manifest.protect(root, to.log.len)?;
            syncs.content(&manifest.path);
            if is_shaped {
                mark.reach(place_of(to).files - 1);
                if shape::publish(root, &self.layout, manifest, to.log.len, syncs)? {
                    return Ok(true);
                }
                shape::flatten(&self.layout.staging, manifest.file()?)?;
            }
            let mut publish =
                |records: &[_]| self.layout.publish_all(root, (records, reached), (&mut folders, &mark), syncs);
            let mut records = Vec::new();
            manifest::visit(manifest, &mut place_of(from), to.log.len, |index, record| {
                if !repeats.contains(root, index)? {
                    records.push((index, self.groups.regroup(root, manifest, (place_of(from), to.log), record)?));
                }
                if records.len() == PREPARED_TOGETHER_MAX {
                    publish(&std::mem::take(&mut records))?;
                }
                Ok(true)
            })?;
            publish(&records).map(|()| true)
        })?;
        if published != Some(true) {
            return not_staged(to, &self.layout.staging);
        }
        folders.finish().cant("write in", &self.layout.dir)?;
        let index = place_of(to).files;
        self.bodies = self.bodies.split_off(&index);
        if let Some((_, prefix)) = to.open_file.as_ref().filter(|(_, body)| body.len > 0) {
            self.body(index).visit(root, |body| {
                body.protect(root, prefix.len)?;
                syncs.content(&body.path);
                Ok(())
            })?;
        }
        Ok(())
    }

    fn tidy(&mut self, from: &SinkState, to: &SinkState) {
        if to.complete {
            self.pause();
            let _ = offshoot_filetree::remove_tree(&self.layout.staging);
        } else {
            (place_of(from).files..place_of(to).files).for_each(|index| self.layout.tidy(index));
        }
    }

    fn discard(&mut self, _root: &SinkRoot) {
        self.pause();
    }
}
