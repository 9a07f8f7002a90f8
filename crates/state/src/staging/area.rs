//! The hidden folders in which a run stages its outputs, and keeps the files that they replace.
//!
//! An output appears by a rename, so there is one area on each file system, as far from the outputs as that allows. None
//! is inside the state folder, whose restoring from a backup must not take acknowledged bytes back.

use crate::encoding::key_of;
use crate::error::{Context, Result, found};
use crate::journal::{Entry, Journal};
use crate::syncs::{Syncs, folder_of};
use offshoot_filetree::remove_tree;
use offshoot_os::{FileIdentity, file_identity, have_one_owner, is_own_file, path_bytes, path_from_bytes};
use parking_lot::{Mutex, RwLock};
use std::fs::{self, File, Metadata};
use std::io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// The folder for Offshoot's own files in a project.
const OWN_FOLDER: &str = ".offshoot";
/// Keeps an area out of a project's commits.
const IGNORE_FILE: &str = ".gitignore";
/// In the first area, the paths of the others, each ended by a zero. A restored state folder may not know them.
const OTHERS_FILE: &str = "others";
/// How the name of a replaced file starts.
const KEPT: &str = "old-";
/// With less room than this on their disk, replaced files may be why a run has stopped.
const ROOMY_BYTES_MIN: u64 = 256 << 20;
/// With a tag, this fits in the 255 bytes of a name.
const NAME_CHARS_MAX: usize = 48;

pub struct Areas {
    run_id: u64,
    journal: Arc<Journal>,
    state: PathBuf,
    base: PathBuf,
    /// Those that the journal names, whether or not they have been made.
    known: Mutex<Vec<PathBuf>>,
    made: RwLock<Vec<PathBuf>>,
}

/// A name that every glob passes over.
pub fn hidden_name(run_id: u64, number: u64) -> String {
    format!(".offshoot-{run_id:016x}-{number:016x}")
}

/// The start of a file's name, to make another from.
pub fn stem_of(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().chars().take(NAME_CHARS_MAX).collect()
}

/// The area that a new run prefers: in the `.offshoot` that holds its state, or else beside its state folder.
pub fn first_area(run_id: u64, state: Option<&Path>, base: &Path) -> PathBuf {
    let own = |state: &Path| state.ancestors().skip(1).take(2).find(|it| it.ends_with(OWN_FOLDER)).map(Path::to_owned);
    let folder = state.map_or_else(|| base.join(OWN_FOLDER), |state| own(state).unwrap_or(folder_of(state).into()));
    folder.join(hidden_name(run_id, 0))
}

impl Areas {
    pub fn new(run_id: u64, journal: Arc<Journal>, state: &Path, base: &Path, known: Vec<PathBuf>) -> Self {
        let (state, base, known) = (state.into(), base.into(), Mutex::new(known));
        let areas = Self { run_id, journal, state, base, known, made: RwLock::default() };
        // Whatever needs one looks again.
        _ = areas.look_for_made();
        areas
    }

    /// Learns of the areas that were made after this state folder was copied: those that the first one lists, and
    /// those that an earlier release may have made for an output in `folder`. The first may also have moved with it.
    pub fn look_for_others(&self, folder: &Path) -> Result<()> {
        let (mut known, name) = (self.known.lock(), hidden_name(self.run_id, 0));
        let first = known.first().filter(|first| self.is_trusted(first).unwrap_or(false));
        let list = first.and_then(|first| fs::read(first.join(OTHERS_FILE)).ok()).unwrap_or_default();
        let listed = list.split(|byte| *byte == 0).map(path_from_bytes).filter(|area| area.ends_with(&name));
        let moved = first_area(self.run_id, Some(&self.state), &self.base);
        for area in listed.chain(self.places_for(folder)).chain([moved]) {
            if !known.contains(&area) && self.is_trusted(&area).cant("read", &area)? {
                self.journal.append(&Entry::Area(path_bytes(&area)))?;
                known.push(area);
            }
        }
        Ok(())
    }

    pub fn known(&self) -> Vec<PathBuf> {
        self.known.lock().clone()
    }

    pub fn made(&self) -> Vec<PathBuf> {
        self.made.read().clone()
    }

    /// Where an area may be made for an output in `folder`, if no other reaches it.
    fn places_for(&self, folder: &Path) -> [PathBuf; 3] {
        let nearest = || folder.ancestors().skip(1).find(|above| above.exists());
        [&self.base, nearest().unwrap_or(folder), folder].map(|place| place.join(hidden_name(self.run_id, 0)))
    }

    /// The first area may be in a folder that can't be written, or on another machine.
    fn list_other(&self, first: &Path, other: &Path) -> io::Result<()> {
        folder_of(first).metadata().and_then(|_| self.make(first))?;
        let mut list = File::options().append(true).create(true).open(first.join(OTHERS_FILE))?;
        list.write_all(&[path_bytes(other), &[0]].concat())
    }

    /// An earlier root may have made one, and so may a root with a copy of the state folder.
    fn look_for_made(&self) -> Result<()> {
        for area in self.known.lock().iter() {
            if !self.made.read().contains(area) && self.is_trusted(area).cant("read", area)? {
                self.made.write().push(area.clone());
            }
        }
        Ok(())
    }

    /// In a shared folder, another user could have taken the name.
    fn is_trusted(&self, area: &Path) -> io::Result<bool> {
        match area.symlink_metadata() {
            Ok(it) => Ok(it.is_dir() && (is_own_file(&it) || have_one_owner(&it, &self.state.metadata()?))),
            Err(error) if matches!(error.kind(), NotFound | NotADirectory | PermissionDenied) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// For this user only, since the outputs' own folder may be.
    fn make(&self, area: &Path) -> io::Result<()> {
        offshoot_os::create_private_dir(area)?;
        if !self.is_trusted(area)? {
            return Err(PermissionDenied.into());
        }
        // A full disk is reported by the output that meets it.
        _ = File::create_new(area.join(IGNORE_FILE)).and_then(|file| offshoot_os::write_at(&file, 0, b"*\n"));
        Ok(())
    }

    /// Where something that was made at `beside` is now, if it is anywhere.
    pub fn find(&self, beside: &Path) -> Result<Option<PathBuf>> {
        self.look_for_made()?;
        let name = beside.file_name().unwrap_or_default();
        for place in self.made.read().iter().map(|area| area.join(name)).chain([beside.into()]) {
            if found(place.symlink_metadata()).cant("read", &place)?.is_some() {
                return Ok(Some(place));
            }
        }
        Ok(None)
    }

    /// Moves a new file or folder from among the outputs to an area, and gives its path. Having been made there, it has
    /// the group and the ACL that the output should have, and its move shows that it can be moved back. It stays if the
    /// file system moves nothing between folders. `outputs` is the folder that it is meant for, which may be missing.
    pub fn take_in(&self, beside: &Path, outputs: &Path, unsynced: &Mutex<Syncs>) -> Result<PathBuf> {
        let name = beside.file_name().unwrap_or_default();
        let move_to = |area: &Path| Some(area.join(name)).filter(|place| fs::rename(beside, place).is_ok());
        if let Some(place) = self.made.read().iter().find_map(|area| move_to(area)) {
            return Ok(place);
        }
        let (mut known, folder) = (self.known.lock(), folder_of(beside));
        let device_of = |folder: &Path| folder.metadata().map(|it| file_identity(&it).device);
        let device = device_of(folder).cant("write in", folder)?;
        for area in known.clone().into_iter().chain(self.places_for(outputs)) {
            if device_of(folder_of(&area)).ok() != Some(device) {
                continue;
            }
            if !known.contains(&area) {
                self.journal.append(&Entry::Area(path_bytes(&area)))?;
                _ = known.first().map(|first| self.list_other(first, &area));
                known.push(area.clone());
            }
            if self.make(&area).is_err() {
                continue;
            }
            let Some(place) = move_to(&area) else {
                if !self.made.read().contains(&area) {
                    remove_if_unused(&area);
                }
                continue;
            };
            unsynced.lock().name(&area);
            let mut made = self.made.write();
            if !made.contains(&area) {
                made.push(area);
            }
            return Ok(place);
        }
        Ok(beside.into())
    }

    fn kept_name(path: &Path) -> String {
        format!("{KEPT}{:016x}-{}", key_of(&path_bytes(path)), stem_of(path))
    }

    /// Where the file that the run has replaced at `path` is kept.
    pub fn kept(&self, path: &Path) -> Option<PathBuf> {
        let name = Self::kept_name(path);
        self.made.read().iter().map(|area| area.join(&name)).find(|place| place.symlink_metadata().is_ok())
    }

    /// What a file with several names is kept as besides, so that it is known under the others too.
    fn shared_name(file: &Metadata) -> String {
        format!("{KEPT}{:x}", file_identity(file).inode)
    }

    /// Whether this, at `path`, is a file from before the run that has been kept.
    pub fn is_kept(&self, path: &Path, file: &Metadata) -> bool {
        // Some file systems show another change time for each name.
        let outline = |file: &Metadata| FileIdentity { changed_ns: 0, ..file_identity(file) };
        let is_at = |place: PathBuf| place.symlink_metadata().is_ok_and(|kept| outline(&kept) == outline(file));
        let names = [Self::kept_name(path), Self::shared_name(file)];
        self.made.read().iter().any(|area| names.iter().any(|name| is_at(area.join(name))))
    }

    /// Whether `path` still has the file that was to be replaced.
    pub fn has_old_file(&self, path: &Path) -> bool {
        path.symlink_metadata().is_ok_and(|file| self.is_kept(path, &file))
    }

    /// Gives `old`, at `path`, a second name, which lasts until the run succeeds. Not every file can have one.
    pub fn keep(&self, path: &Path, old: &Metadata) -> Option<PathBuf> {
        // A commit that was never recorded may have kept an earlier file.
        let link = |to: &Path| fs::hard_link(path, to);
        let is_there = |to: &Path| to.symlink_metadata().is_ok_and(|it| file_identity(&it) == file_identity(old));
        let anew = |to: &Path| if is_there(to) { Ok(()) } else { fs::remove_file(to).and_then(|()| link(to)) };
        let link = |to: &Path| link(to).or_else(|_| anew(to));
        if offshoot_os::label(path).is_err() {
            self.keep_as(&Self::shared_name(old), link);
        }
        self.keep_as(&Self::kept_name(path), link)
    }

    /// Moves the file away if [`Self::keep`] couldn't keep it. Its replacement must follow at once. A folder stays.
    pub fn keep_at_last(&self, path: &Path) {
        let is_folder = |path: &Path| path.symlink_metadata().is_ok_and(|it| it.is_dir());
        if self.kept(path).is_none()
            && !is_folder(path)
            && let Some(kept) = self.keep_as(&Self::kept_name(path), |to| fs::rename(path, to))
            && is_folder(&kept)
        {
            _ = fs::rename(kept, path);
        }
    }

    fn keep_as(&self, name: &str, name_anew: impl Fn(&Path) -> io::Result<()>) -> Option<PathBuf> {
        self.made.read().iter().map(|area| area.join(name)).find(|place| name_anew(place).is_ok())
    }

    /// Says where replaced files take up room that is short.
    pub fn advice_on_room(&self) -> Option<String> {
        let is_cramped = |area: &Path| offshoot_os::free_disk_bytes(area).is_ok_and(|free| free < ROOMY_BYTES_MIN);
        let is_kept = |entry: fs::DirEntry| entry.file_name().as_encoded_bytes().starts_with(KEPT.as_bytes());
        let keeps = |area: &Path| area.read_dir().is_ok_and(|all| all.flatten().any(is_kept));
        let area = self.made.read().iter().find(|area| is_cramped(area) && keeps(area))?.join(KEPT);
        Some(format!(
            "the files that this run has replaced are kept as `{}*`. Remove them to make room",
            area.display()
        ))
    }

    /// After a success they go with all that they hold, and otherwise only if that is nothing, and they aren't landmarks.
    pub fn close(&self, succeeded: bool, is_landmark: impl Fn(&Path) -> bool) -> Result<()> {
        let close = |area: &PathBuf| {
            crate::watches::unwatch(area);
            if !succeeded {
                if !is_landmark(area) {
                    remove_if_unused(area);
                }
                return Ok(());
            }
            found(remove_tree(area)).map(drop).cant("remove", area)
        };
        let known = self.known.lock();
        let Some((first, others)) = known.split_first() else { return Ok(()) };
        let closed = Vec::from_iter(others.iter().map(close));
        if !others.is_empty() && !others.iter().any(|area| area.exists()) {
            _ = fs::remove_file(first.join(OTHERS_FILE));
        }
        [close(first)].into_iter().chain(closed).collect()
    }
}

fn remove_if_unused(area: &Path) {
    let is_unused = |mut all: fs::ReadDir| all.all(|entry| entry.is_ok_and(|entry| entry.file_name() == IGNORE_FILE));
    if area.read_dir().is_ok_and(is_unused) {
        _ = fs::remove_file(area.join(IGNORE_FILE));
        _ = fs::remove_dir(area);
    }
}
