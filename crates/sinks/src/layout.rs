//! Puts the staged files of a `write_files` in their places, and never outside its folder.

use crate::closed::OWNER;
use crate::manifest::Record;
use crate::placing::{
    LastPlace, Mode, OWNER_USE, Placing, check_not_overtaken, has_content, has_own_label, to_replace,
};
use crate::root::SinkRoot;
use offshoot_filetree::{Folders, check_relative, locate, lost_first_name, real_place, write_sparse};
use offshoot_graph::{FileHeader, FileKind};
use offshoot_os::{file_identity, file_mode, path_from_bytes, read_at, set_file_mode, set_modified, symlink};
use offshoot_state::encoding::key_of;
use offshoot_state::error::{Context, Result, diverged, fail, found};
use offshoot_state::misses::Addition;
use offshoot_state::paths::nearest_folder;
use offshoot_state::prefix::{BLOCK_BYTES, Checkpoints, Prefix};
use offshoot_state::staging::{Label, NamingMark, Occupant, occupant};
use offshoot_state::syncs::{Syncs, map_in_shares};
use offshoot_state::watches::watch_file;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

const SETGID: u32 = 0o2000;
const SETUID: u32 = 0o4000;

#[derive(Clone)]
pub struct Layout {
    pub sink: u64,
    /// Canonical.
    pub dir: PathBuf,
    pub staging: PathBuf,
}

/// The last folder that a pass over the records has dealt with, along with all above it.
#[derive(Default)]
pub struct LastFolder(PathBuf);

pub fn body_in(staging: &Path, index: u64) -> PathBuf {
    staging.join(index.to_string())
}

impl Layout {
    pub fn owner(&self, index: u64) -> u64 {
        key_of(&(self.sink, index))
    }

    pub fn body(&self, index: u64) -> PathBuf {
        body_in(&self.staging, index)
    }

    pub fn place(&self, path: &[u8]) -> PathBuf {
        self.dir.join(path_from_bytes(path))
    }

    /// The folders below `dir` that a record needs and `last` doesn't cover, outermost first.
    fn folders<'a>(&self, path: &'a Path, record: &Record, last: &mut LastFolder) -> Vec<&'a Path> {
        let all = path.ancestors().skip((record.header.kind != FileKind::Folder).into());
        let mut new: Vec<_> = all.take_while(|folder| *folder != self.dir && !last.0.starts_with(folder)).collect();
        if let Some(innermost) = new.first() {
            last.0 = innermost.into();
        }
        new.reverse();
        new
    }

    /// Fails if anything would stop a claimed record from being published. False if its body isn't staged as it says.
    pub fn check(
        &self,
        root: &SinkRoot,
        index: u64,
        record: &Record,
        last: &mut LastPlace,
        syncs: &mut Syncs,
    ) -> Result<bool> {
        if record.header.kind != FileKind::Folder {
            self.prepare(root, index, record, last, syncs)?;
        }
        if !is_staged(&record.header) {
            return Ok(true);
        }
        let body = self.body(index);
        syncs.content(&body);
        has_content(&body, record.body)
    }

    /// Claims and checks a record of a commit that an earlier root left unfinished, having begun to name `reached` files.
    pub fn check_again(
        &self,
        root: &SinkRoot,
        (index, reached): (u64, u64),
        record: &Record,
        last: &mut LastFolder,
        syncs: &mut Syncs,
    ) -> Result<()> {
        self.claim(root, index, record, last)?;
        let (header, path) = (&record.header, self.place(&record.header.path));
        if header.kind == FileKind::Folder {
            return Ok(());
        }
        if !(header.kind == FileKind::Symlink && has_content(&path, content_of(record))?) {
            check_not_overtaken(root, &path)?;
        }
        if self.is_named(root, (index, reached), record)? {
            return Ok(());
        }
        if is_staged(header) && !has_content(&self.body(index), record.body)? {
            return self.lost(index, record);
        }
        self.prepare(root, index, record, &mut LastPlace::default(), syncs)
    }

    pub fn claim(&self, root: &SinkRoot, index: u64, record: &Record, last: &mut LastFolder) -> Result<()> {
        let path = self.place(&record.header.path);
        let header = &record.header;
        Addition::note_if_missing(root, &path, self.sink)?;
        for folder in self.folders(&path, record, last) {
            root.claims.lock().write_folder(folder)?;
            if is_folder(folder)? {
                self.reopen(root, folder, header)?;
            }
        }
        if header.kind == FileKind::Folder {
            if !path.exists() {
                root.route.lock().try_out(root, &self.staging, nearest_folder(&path)?)?;
            }
            return Ok(());
        }
        self.claim_names(root, header)?;
        root.check_outside_record(&path)?;
        root.claims.lock().write(&path, self.owner(index))?;
        root.misses.check_write(&path, self.sink)
    }

    /// Fails for a hard link that has lost the file it names, and lets later links name this one.
    pub fn claim_names(&self, root: &SinkRoot, header: &FileHeader) -> Result<()> {
        if let Some(first) = header.layout.same_as.as_ref().filter(|_| header.lacks_content())
            && !(self.is_written(root, first) && self.is_of_same_archive(root, header, first)?)
        {
            return fail(format!("can't write `{}`: {}", self.place(&header.path).display(), lost_first_name(first)));
        }
        if let Some(archive) = header.notes.archive() {
            root.identities.lock().first_seen(&root.journal, self.unpacked_key(archive, &header.path), 0)?;
        }
        Ok(())
    }

    fn prepare(
        &self,
        root: &SinkRoot,
        index: u64,
        record: &Record,
        last: &mut LastPlace,
        syncs: &mut Syncs,
    ) -> Result<()> {
        let (header, path) = (&record.header, self.place(&record.header.path));
        let first = header.layout.same_as.as_ref().filter(|_| header.lacks_content());
        let Some(old) = self.to_replace(root, index, record)? else { return Ok(()) };
        let (staged, owner) = match first {
            // It can't be made before the file that it names is published, so something else is tried in its place.
            Some(_) => (self.make_link(|link| symlink(&self.dir, link))?, key_of(&self.owner(index))),
            None => (self.ready(root, index, record)?, self.owner(index)),
        };
        if staged == self.sparse_copy(index) {
            syncs.content(&staged);
            syncs.name(&staged);
        }
        Placing { root, staged: &staged, path: &path, owner, mode: mode_of(header) }.prepare_after(last, &old, syncs)
    }

    /// Opens a folder to its owner until it is published, if it came read-only. An earlier commit may have closed it.
    fn reopen(&self, root: &SinkRoot, folder: &Path, header: &FileHeader) -> Result<()> {
        let depth = folder.components().count() - self.dir.components().count() - 1;
        let given = if *folder == self.place(&header.path) {
            Some(&Some(header.mode))
        } else {
            header.layout.folder_modes.get(depth)
        };
        if given.copied().flatten().is_some_and(|given| given & OWNER != OWNER)
            || root.closed_folders.lock().mode_of(folder)?.is_some()
        {
            let _ = folder.metadata().and_then(|now| set_file_mode(folder, file_mode(&now) | OWNER));
        }
        Ok(())
    }

    /// It is journalled for each file from an archive, so that a resumed run knows it too.
    fn unpacked_key(&self, archive: u64, path: &[u8]) -> u64 {
        key_of(&("unpacked", archive, offshoot_os::path_bytes(&self.place(path))))
    }

    fn is_of_same_archive(&self, root: &SinkRoot, link: &FileHeader, first: &[u8]) -> Result<bool> {
        link.notes
            .archive()
            .map_or(Ok(true), |archive| root.identities.lock().is_known(self.unpacked_key(archive, first)))
    }

    /// Whether this run writes a file at this path of the tree, or has.
    fn is_written(&self, root: &SinkRoot, path: &[u8]) -> bool {
        let place = self.place(path);
        let is_ours = || match Label::read(root.run_id, &place) {
            Ok(label) if place.is_file() && !place.is_symlink() => label.is_some(),
            _ => matches!(occupant(root, &place, 0), Ok(Occupant::Ours(_))),
        };
        check_relative(path).is_ok()
            && (root.claims.lock().is_owned(&place) || root.footprint.has_written(&place) || is_ours())
    }

    /// Whether the file that is at this path of the tree now is one that this run has put there.
    fn is_published(&self, root: &SinkRoot, path: &[u8]) -> bool {
        let place = self.place(path);
        check_relative(path).is_ok()
            && match Label::read(root.run_id, &place) {
                Ok(label) if !place.is_symlink() => label.is_some(),
                _ => root.footprint.has_written(&place),
            }
    }

    /// Whether a root has given a record its name, having begun to name `reached` files. Anyone may have edited the file
    /// since, or taken it away. It fails if the record is neither named nor staged.
    fn is_named(&self, root: &SinkRoot, (index, reached): (u64, u64), record: &Record) -> Result<bool> {
        let (header, path, body) = (&record.header, self.place(&record.header.path), self.body(index));
        let was_reached = index < reached;
        if was_reached && has_own_label(root, &path) {
            return Ok(true);
        }
        if is_staged(header) && !body.try_exists().cant("read", &body)? {
            let is_in_place = || match header.layout.holes.is_empty() {
                true => has_content(&path, record.body),
                false => Ok(path.exists() && has_body(&path, header, record.body)?),
            };
            let is_named = was_reached && !root.areas.has_old_file(&path) || is_in_place()?;
            return if is_named { Ok(true) } else { self.lost(index, record) };
        }
        let has_lost_first = || header.layout.same_as.as_ref().is_some_and(|first| !self.place(first).exists());
        if header.lacks_content() && index + 1 < reached && has_lost_first() && !root.areas.has_old_file(&path) {
            return Ok(true);
        }
        Ok(self.to_replace(root, index, record)?.is_none())
    }

    fn lost<T>(&self, index: u64, record: &Record) -> Result<T> {
        crate::lost_staging(&self.place(&record.header.path).display(), &self.body(index))
    }

    /// What a record is to replace, or `None` if this run has already put it in its place.
    fn to_replace(&self, root: &SinkRoot, index: u64, record: &Record) -> Result<Option<Occupant>> {
        let (header, path, owner) = (&record.header, self.place(&record.header.path), self.owner(index));
        let inode = |path: &Path| {
            path.symlink_metadata().ok().map(|file| file_identity(&file).inode).filter(|&inode| inode != 0)
        };
        // Two names of one file share the first's label.
        if let Some(first) = &header.layout.same_as
            && inode(&path).is_some_and(|own| inode(&self.place(first)) == Some(own))
            && self.is_published(root, first)
        {
            return Ok(None);
        }
        if header.kind == FileKind::Symlink || is_staged(header) && header.layout.holes.is_empty() {
            return to_replace(root, &path, owner, content_of(record));
        }
        match occupant(root, &path, owner)? {
            // Nothing says what a hard link holds but its first name, so it is made again.
            Occupant::Ours(file) if !is_staged(header) => Ok(Some(Occupant::Foreign(file))),
            Occupant::Ours(_) if has_body(&path, header, record.body)? => Ok(None),
            Occupant::Ours(_) => diverged(path.display()),
            other => Ok(Some(other)),
        }
    }

    /// Makes what is renamed into place, unless it is a hard link: the body, a copy with its holes, or a link.
    fn ready(&self, root: &SinkRoot, index: u64, record: &Record) -> Result<PathBuf> {
        let (header, body) = (&record.header, self.body(index));
        let ready = if header.kind == FileKind::Symlink {
            let target =
                if is_staged(header) { fs::read(&body).cant("read", &body)? } else { header.layout.target.to_vec() };
            offshoot_state::confinement::check_link(&self.place(&header.path), &path_from_bytes(&target))?;
            self.make_link(|link| symlink(&path_from_bytes(&target), link))?
        } else if header.layout.holes.is_empty() {
            body
        } else {
            let (copy, file) = self.spread(root, index, record).cant("write", &self.place(&header.path))?;
            watch_file(&copy, &file).map(|()| copy)?
        };
        let dated = header.notes.time.map_or(Ok(()), |time| set_modified(&ready, time));
        offshoot_filetree::if_settable(dated).cant("set the time of", &self.place(&header.path))?;
        Ok(ready)
    }

    fn make_link(&self, make: impl FnOnce(&Path) -> io::Result<()>) -> Result<PathBuf> {
        let link = self.staging.join("link");
        found(fs::remove_file(&link)).and_then(|_| make(&link)).cant("write", &link)?;
        Ok(link)
    }

    fn sparse_copy(&self, index: u64) -> PathBuf {
        self.body(index).with_extension("sparse")
    }

    fn spread(&self, root: &SinkRoot, index: u64, record: &Record) -> io::Result<(PathBuf, File)> {
        let (layout, body, copy) = (&record.header.layout, File::open(self.body(index))?, self.sparse_copy(index));
        found(fs::remove_file(&copy))?;
        let file = offshoot_os::private_file_options().write(true).create_new(true).open(&copy)?;
        Label { owner: self.owner(index), acknowledged: 0 }.attach(root, &file);
        for offset in (0..record.body.len).step_by(BLOCK_BYTES) {
            write_sparse(&file, layout, offset, &read_at(&body, offset, BLOCK_BYTES)?)?;
        }
        file.set_len(record.body.len + layout.hole_bytes()).map(|()| (copy, file))
    }

    /// For a pass that publishes records in order.
    pub fn folder_maker(&self) -> Folders {
        Folders::new(self.dir.clone(), offshoot_filetree::saved_folder_mode)
    }

    /// A folder that the run has closed is closed again, although this file says nothing of its mode.
    fn enter_folders(
        &self,
        root: &SinkRoot,
        header: &FileHeader,
        folders: &mut Folders,
        syncs: &mut Syncs,
    ) -> Result<()> {
        let (path, mut completed) = (self.place(&header.path), header.clone());
        let mut above = Vec::from_iter(path.ancestors().skip(1).take_while(|folder| *folder != self.dir));
        above.reverse();
        let (modes, mut closed) = (&mut completed.layout.folder_modes, root.closed_folders.lock());
        modes.resize(above.len(), None);
        for (folder, mode) in above.into_iter().zip(modes) {
            let known = closed.mode_of(folder)?;
            if let Some(given) = mode.filter(|given| known != Some(*given).filter(|given| given & OWNER != OWNER)) {
                closed.note(folder, given);
                root.footprint.note_folder(folder, given)?;
            }
            *mode = mode.or(known);
        }
        if header.kind == FileKind::Folder {
            closed.note(&path, header.mode);
            root.footprint.note_folder(&path, header.mode)?;
        }
        folders.enter(&completed, |folder| syncs.name(folder)).cant("write", &path)?;
        syncs.hold_only(folders.to_be_shut())
    }

    /// Gives records their names in order, unless they have them. Earlier passes had begun to name `reached` files.
    ///
    /// A plain file whose name is free takes only a mark and a rename in turn. The looks before and after are made together.
    pub fn publish_all(
        &self,
        root: &SinkRoot,
        (records, reached): (&[(u64, Record)], u64),
        (folders, mark): (&mut Folders, &NamingMark),
        syncs: &mut Syncs,
    ) -> Result<()> {
        let renames = map_in_shares(records, |(index, Record { header, .. })| {
            let body = Some(self.body(*index))
                .filter(|body| *index >= reached && needs_only_a_rename(header) && body.exists());
            Ok(body.map(|body| (body, self.place(&header.path), self.owner(*index))))
        })?;
        let (mut renamed, mut last) = (Vec::new(), None);
        let outcome = records.iter().zip(renames).try_for_each(|((index, record), rename)| {
            let is_beside_last =
                last.replace(&record.header).is_some_and(|last| have_same_folders(last, &record.header));
            if let Some((body, path, owner)) = rename {
                if !is_beside_last {
                    self.enter_folders(root, &record.header, folders, syncs)?;
                    syncs.name(&path);
                }
                mark.reach(*index);
                if folders.stay_searchable() && offshoot_os::rename_to_free_name(&body, &path).is_ok() {
                    renamed.push((path, owner));
                    return Ok(());
                }
            }
            // A look for a rival's work goes by the notes. So does a hard link, on a disk without labels.
            note_all_written(root, &std::mem::take(&mut renamed))?;
            self.publish(root, (*index, reached), record, (folders, mark), syncs)
        });
        note_all_written(root, &renamed).and(outcome)
    }

    fn publish(
        &self,
        root: &SinkRoot,
        (index, reached): (u64, u64),
        record: &Record,
        (folders, mark): (&mut Folders, &NamingMark),
        syncs: &mut Syncs,
    ) -> Result<()> {
        let (header, path) = (&record.header, self.place(&record.header.path));
        self.enter_folders(root, header, folders, syncs)?;
        syncs.name(&path);
        if header.kind == FileKind::Folder {
            return Ok(());
        }
        let (owner, mode) = (self.owner(index), mode_of(header));
        if self.is_named(root, (index, reached), record)? {
            return root.footprint.note_written(root, &path, owner);
        }
        if index >= reached {
            mark.reach(index);
        }
        if let Some(first) = self.first_name(root, record)? {
            let link = Placing { root, staged: &first, path: &path, owner, mode };
            if link.publish_link(syncs)? {
                return Ok(());
            } else if header.lacks_content() {
                return link.publish_copy(syncs);
            }
        }
        let staged = match header.kind {
            FileKind::Symlink => self.ready(root, index, record)?,
            _ if header.layout.holes.is_empty() => self.body(index),
            _ => self.sparse_copy(index),
        };
        Placing { root, staged: &staged, path: &path, owner, mode }.publish(syncs)
    }

    /// Removes what is left of a record that is published for good.
    pub fn tidy(&self, index: u64) {
        [self.body(index), self.sparse_copy(index)].into_iter().for_each(|path| _ = fs::remove_file(path));
    }

    /// The published file that a hard link is another name of. One that has a body can do without.
    fn first_name(&self, root: &SinkRoot, record: &Record) -> Result<Option<PathBuf>> {
        let Some(first) = &record.header.layout.same_as else { return Ok(None) };
        let place = real_place(&self.dir, first).ok().filter(|_| self.is_published(root, first));
        match place {
            None if record.header.lacks_content() => fail(format!(
                "can't write `{}`: it is a hard link to `{}`, which has been removed or replaced",
                self.place(&record.header.path).display(),
                self.place(first).display()
            )),
            _ => Ok(place.filter(|place| {
                record.header.lacks_content() || has_body(place, &record.header, record.body) == Ok(true)
            })),
        }
    }
}

/// Each path comes with its owner.
pub fn note_all_written(root: &SinkRoot, files: &[(PathBuf, u64)]) -> Result<()> {
    let seen = map_in_shares(files, |(path, _)| found(path.symlink_metadata()).cant("read", path))?;
    files.iter().zip(seen).try_for_each(|((path, owner), seen)| root.footprint.note_seen(root, path, *owner, seen))
}

fn needs_only_a_rename(file: &FileHeader) -> bool {
    let is_whole = file.layout.same_as.is_none() && file.layout.holes.is_empty();
    file.kind == FileKind::File && is_whole && file.mode & OWNER_USE == OWNER_USE
}

/// Whether `next` needs nothing done to the folders that `last` has entered.
fn have_same_folders(last: &FileHeader, next: &FileHeader) -> bool {
    let folder = |file: &FileHeader| file.path.slice(..file.path.iter().rposition(|&byte| byte == b'/').unwrap_or(0));
    last.kind != FileKind::Folder
        && folder(last) == folder(next)
        && last.layout.folder_modes == next.layout.folder_modes
        && last.notes.folder_times == next.notes.folder_times
}

/// Of a symbolic link, its target.
pub fn content_of(record: &Record) -> Prefix {
    if is_staged(&record.header) { record.body } else { Prefix::default().then(&record.header.layout.target) }
}

/// Whether a file's body is staged. The rest are made from their headers.
pub fn is_staged(header: &FileHeader) -> bool {
    header.has_target_as_body() || header.kind == FileKind::File && !header.lacks_content()
}

/// As with `cp`, nobody gets to run a file as whoever saved it.
pub fn mode_of(file: &FileHeader) -> Mode {
    Mode::AtMost(file.mode & !(SETUID | SETGID))
}

/// Whether a file has a record's content, going by the parts that aren't holes.
pub fn has_body(path: &Path, header: &FileHeader, body: Prefix) -> Result<bool> {
    let (layout, metadata) = (&header.layout, path.symlink_metadata().cant("read", path)?);
    if !metadata.is_file() || metadata.len() != body.len + layout.hole_bytes() {
        return Ok(false);
    }
    let file = File::open(path).cant("read", path)?;
    Checkpoints::default().holds(body, |offset, length| {
        let (place, run) = locate(layout, offset);
        read_at(&file, place, run.min(length as u64) as usize).cant("read", path)
    })
}

/// False if nothing is there. A link is refused, since it could lead out of the folder.
pub fn is_folder(path: &Path) -> Result<bool> {
    match found(fs::symlink_metadata(path)).cant("write in", path)? {
        Some(metadata) if !metadata.is_dir() => {
            fail(format!("can't write in `{}`: it is a file or a link, not a folder", path.display()))
        }
        metadata => Ok(metadata.is_some()),
    }
}
