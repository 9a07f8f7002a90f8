//! Shows a rolling sink's files on a disk. A file's label holds its index.
//!
//! A root looks at a file only once it has a [`Workplace`], and replaces or removes it by a rename from or to that.

use super::workplace::Workplace;
use super::{Outlet, Record, Sight, has_shown};
use crate::layout::{has_body, is_folder, mode_of};
use crate::placing::{Mode, Placing};
use crate::rivals::lock_name;
use crate::root::SinkRoot;
use crate::tree;
use offshoot_filetree::{Folders, real_place, saved_folder_mode};
use offshoot_os::path_from_bytes;
use offshoot_state::encoding::key_of;
use offshoot_state::error::{Context, Result, diverged, found};
use offshoot_state::footprint::{note_replaced, replaced};
use offshoot_state::misses::Addition;
use offshoot_state::paths::{check_replaceable, nearest_folder};
use offshoot_state::sink_state::SinkState;
use offshoot_state::staging::{Label, LockedFile, NamingMark, Occupant, Purpose, born_ns};
use offshoot_state::syncs::{Syncs, folder_of};
use offshoot_state::watches::watch_file;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

const LOCK: &str = "lock";
/// Stands in for the labels of versions, on a disk that has none.
const NAMING_MARK: &str = "named";

pub struct DiskOutlet {
    first: SinkState,
    /// Canonical: a tree's folder, or the one file.
    target: PathBuf,
    is_tree: bool,
    /// Made when it is first needed.
    staging: Option<PathBuf>,
    workplace: Option<Workplace>,
    /// Whether a file has belonged on another mount, which no rename from the workplace reaches.
    crosses_mounts: bool,
}

impl DiskOutlet {
    pub fn new(root: &SinkRoot, state: &SinkState, is_tree: bool) -> Result<Self> {
        let target = match root.first_place(state) {
            Some(place) => place,
            None if is_tree => tree::locate_dir(root, state)?,
            None => root.check_is_no_descriptor(&state.path).and_then(|()| root.locate_output(&state.path))?,
        };
        Ok(Self { first: state.first(), target, is_tree, staging: None, workplace: None, crosses_mounts: false })
    }

    fn dir(&self) -> &Path {
        if self.is_tree { &self.target } else { folder_of(&self.target) }
    }

    fn label(&self, index: u64) -> Label {
        Label { owner: key_of(&(self.first.id, index)), acknowledged: index }
    }

    fn staging(&mut self, root: &SinkRoot) -> Result<PathBuf> {
        if let Some(staging) = self.staging.as_ref().filter(|staging| staging.exists()) {
            return Ok(staging.clone());
        }
        let make = |staging: &Path| fs::create_dir(staging).cant("write in", self.dir());
        let staging = root.staging_for(&self.first, root.staging_in(self.dir(), self.first.id), make)?;
        Ok(self.staging.insert(staging).clone())
    }

    /// A root that can be replaced takes no lock, since it could stand still with it, unless its workplace doesn't cover
    /// all its files. It heeds one that is there.
    fn enter(&mut self, root: &SinkRoot) -> Result<(Option<LockedFile>, Workplace)> {
        let (staging, needs_lock) = (self.staging(root)?, self.crosses_mounts || !root.folder.is_mirrored());
        let lock = LockedFile::open(root, &staging.join(LOCK), Purpose::Staging, needs_lock)?;
        let known = self.workplace.take().filter(Workplace::is_there);
        let workplace = known.map_or_else(|| Workplace::take(root, &staging, &self.target), Ok)?;
        Ok((lock, self.workplace.insert(workplace).clone()))
    }

    /// What a record is to replace, or `None` if it or a later one is there. `named` is from the naming mark.
    fn to_replace(&self, root: &SinkRoot, record: &Record, named: u64) -> Result<Option<Occupant>> {
        let path = self.place(record)?;
        let Some(old) = found(path.symlink_metadata()).cant("write", &path)? else {
            return Ok(Some(Occupant::Nothing));
        };
        let is_known = record.is_version() && has_shown(root, &path)?;
        match old.is_file().then(|| Label::read(root.run_id, &path)) {
            Some(Ok(Some(Label { owner, acknowledged: index }))) => match index {
                _ if owner != self.label(index).owner => root.claims.lock().written_twice(&path),
                _ if index == record.index && !has_body(&path, &record.header, record.body)? => {
                    diverged(path.display())
                }
                _ => Ok((index < record.index).then_some(Occupant::Ours(old))),
            },
            Some(Err(_)) if record.index < named || has_body(&path, &record.header, record.body)? => Ok(None),
            Some(Err(_)) if is_known => Ok(Some(Occupant::Ours(old))),
            _ if is_known && Label::is_of_another_run(root.run_id, &path) => replaced("another run", &path),
            _ => {
                self.sight(root, &path, &old).check_is_no_newer(root, self.first.id, &path)?;
                check_replaceable(&path, &old).map(|()| Some(Occupant::Foreign(old)))
            }
        }
    }

    fn sight(&self, root: &SinkRoot, path: &Path, file: &fs::Metadata) -> Sight {
        let own =
            Label::read(root.run_id, path).ok().flatten().filter(|it| it.owner == self.label(it.acknowledged).owner);
        // A second name or a new mode moves the change time of an old file, but not every disk has times of birth.
        let time = born_ns(file).unwrap_or(offshoot_os::file_identity(file).changed_ns);
        let time = if root.areas.is_kept(path, file) { i64::MIN } else { time };
        Sight { run: Label::run_of(path).ok().flatten(), index: own.map(|label| label.acknowledged), time }
    }

    fn write_out(&self, root: &SinkRoot, record: &Record, bodies: &Path, placing: &Placing) -> Result<()> {
        let Placing { staged, path, .. } = *placing;
        found(fs::remove_file(staged)).cant("write", path)?;
        let mut file =
            offshoot_os::private_file_options().write(true).create_new(true).open(staged).cant("write", path)?;
        self.label(record.index).attach(root, &file);
        record.content(bodies).try_for_each(|block| file.write_all(&block?).cant("write", path))?;
        let dated = record.header.notes.time.map_or(Ok(()), |time| offshoot_os::set_modified(staged, time));
        offshoot_filetree::if_settable(dated).cant("set the time of", path)?;
        watch_file(staged, &file)
    }
}

/// Holds the inode of a retained file that has no label, which tells an edit from another file.
fn inode_note(staging: &Path, record: &Record) -> PathBuf {
    staging.join(format!("{}.inode", record.index))
}

fn unlabelled_inode(path: &Path) -> Option<u64> {
    Label::run_of(path).err()?;
    path.symlink_metadata().ok().filter(fs::Metadata::is_file).map(|file| offshoot_os::file_identity(&file).inode)
}

impl Outlet for DiskOutlet {
    fn place(&self, record: &Record) -> Result<PathBuf> {
        Ok(if self.is_tree { self.target.join(path_from_bytes(&record.header.path)) } else { self.target.clone() })
    }

    fn check(&mut self, root: &SinkRoot, record: &Record) -> Result<()> {
        let (path, staging) = (self.place(record)?, self.staging(root)?);
        root.check_outside_record(&path)?;
        Addition::note_if_missing(root, &path, self.first.id)?;
        let folders = Vec::from_iter(path.ancestors().skip(1).take_while(|folder| *folder != self.dir()));
        folders.into_iter().rev().try_for_each(|folder| is_folder(folder).map(drop))?;
        self.crosses_mounts |= !root.route.lock().try_out(root, &staging, nearest_folder(&path)?)?.is_direct;
        match self.to_replace(root, record, 0)? {
            Some(Occupant::Foreign(old))
                if offshoot_os::file_identity(&old).changed_ns < root.created_ns || Label::run_of(&path).is_ok() =>
            {
                note_replaced(root, &path, self.first.id)
            }
            _ => Ok(()),
        }
    }

    fn look(&self, root: &SinkRoot, record: &Record) -> Result<Option<Sight>> {
        let path = self.place(record)?;
        Ok(path.symlink_metadata().ok().map(|file| self.sight(root, &path, &file)))
    }

    fn has_stranger(&self, root: &SinkRoot, record: &Record) -> Result<bool> {
        let path = self.place(record)?;
        let is_recent = |file: fs::Metadata| offshoot_os::file_identity(&file).changed_ns >= root.created_ns;
        Ok(path.symlink_metadata().is_ok_and(is_recent)
            && Label::run_of(&path).is_err()
            && !root.areas.has_old_file(&path)
            && !has_body(&path, &record.header, record.body)?)
    }

    fn check_unlabelled(&self, root: &SinkRoot, record: &Record) -> Result<()> {
        let path = self.place(record)?;
        let Some(now) = unlabelled_inode(&path) else { return Ok(()) };
        let staging = self.staging.clone().or(root.areas.find(&root.staging_in(self.dir(), self.first.id))?);
        let noted = staging.and_then(|staging| fs::read(inode_note(&staging, record)).ok()?.try_into().ok());
        if noted.is_some_and(|noted| u64::from_le_bytes(noted) != now)
            && has_body(&path, &record.header, record.body) == Ok(false)
        {
            return replaced("another run or program", &path);
        }
        Ok(())
    }

    fn note_place(&self, root: &SinkRoot) -> Result<()> {
        root.note_first_place(&self.first, &self.target)
    }

    fn take_away(&mut self, root: &SinkRoot, _records: &[Record]) -> Result<()> {
        self.enter(root).map(drop)
    }

    fn show(&mut self, root: &SinkRoot, records: &[Record], bodies: &Path) -> Result<()> {
        let ((_lock, workplace), staging) = (self.enter(root)?, self.staging(root)?);
        let (mark, mut syncs, mut ready) = (staging.join(NAMING_MARK), Syncs::default(), Vec::new());
        let named = NamingMark::read(&mark);
        let names = |record: &Record| Ok((workplace.staged(record.index), self.place(record)?));
        let names = records.iter().map(names).collect::<Result<Vec<_>>>()?;
        root.make_folder(self.dir())?;
        for (record, (staged, path)) in records.iter().zip(&names) {
            let Some(old) = self.to_replace(root, record, named)? else { continue };
            let mode = if self.is_tree { mode_of(&record.header) } else { Mode::Usual };
            let placing = Placing { root, staged, path, owner: self.label(record.index).owner, mode };
            self.write_out(root, record, bodies, &placing)?;
            placing.prepare(&old, &mut syncs)?;
            syncs.content(staged);
            ready.push((record, placing, old));
        }
        let new_folders = std::mem::take(&mut *root.unsynced.lock());
        std::mem::take(&mut syncs).run().and(new_folders.run())?;
        let mut folders = Folders::new(self.dir().into(), |given, now, was_there| {
            saved_folder_mode(given | crate::closed::OWNER, now, was_there)
        });
        for (record, placing, old) in ready {
            folders.enter(&record.header, |folder| syncs.name(folder)).cant("write", placing.path)?;
            placing.give_name(|now| {
                let sight = now.map(|now| self.sight(root, placing.path, now));
                sight.map_or(Ok(()), |sight| sight.check_is_no_newer(root, self.first.id, placing.path))?;
                if matches!(&old, Occupant::Foreign(old) if old.len() > 0) {
                    root.areas.keep_at_last(placing.path);
                }
                Ok(())
            })?;
            if let Some(inode) = unlabelled_inode(placing.path).filter(|_| !record.is_version()) {
                fs::write(inode_note(&staging, record), inode.to_le_bytes()).cant("write", placing.path)?;
            }
        }
        // An earlier root may have died between its rename and its sync.
        names.iter().for_each(|(_, path)| syncs.name(path));
        syncs.run()?;
        let newest = records.last().filter(|last| last.is_version() && last.index >= named);
        newest.inspect(|newest| NamingMark::at(&mark).reach(newest.index));
        Ok(())
    }

    fn remove(&mut self, root: &SinkRoot, records: &[Record]) -> Result<()> {
        let ((_lock, workplace), staging, mut syncs) = (self.enter(root)?, self.staging(root)?, Syncs::default());
        for record in records {
            let Ok(path) = real_place(&self.target, &record.header.path) else { continue };
            let _name = lock_name(root, &path)?;
            self.look(root, record)?.map_or(Ok(()), |sight| sight.check_is_no_rivals(root, self.first.id, &path))?;
            self.check_unlabelled(root, record)?;
            _ = fs::remove_file(inode_note(&staging, record));
            let is_own = |label: Option<Label>| label.is_some_and(|it| it.owner == self.label(record.index).owner);
            // A file that is written over in place, as by `cp`, keeps its label.
            if Label::read(root.run_id, &path).map_or(true, is_own)
                && has_body(&path, &record.header, record.body) == Ok(true)
            {
                found(workplace.remove_output(&path)).cant("remove", &path)?;
                syncs.name(&path);
            }
        }
        syncs.run()
    }

    fn note_lasting(&self, root: &SinkRoot, record: &Record) -> Result<()> {
        let path = self.place(record)?;
        // Without a label, its next version would pass for another program's.
        if record.is_version() && Label::read(root.run_id, &path).is_err() {
            return Ok(());
        }
        root.footprint.note_written(root, &path, self.first.id)
    }

    fn discard(&mut self) {
        self.staging.take().inspect(|staging| _ = offshoot_filetree::remove_tree(staging));
    }
}
