//! Keeps some of a working folder as it is, in a folder of its own, while the command works on.
//!
//! Small files are copied, and so are those that the command may write to, if there is room. For any other an empty file
//! stands in, and the [`Original`] is held open. None is linked, since the command could see that.

use crate::original::{Interruption, Original};
use offshoot_filetree::remove_tree;
use offshoot_os::{FileIdentity, PathHandle, file_identity, file_mode, name_count, set_file_mode, set_modified};
use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const SMALL_BYTES_MAX: u64 = 64 << 10;
/// A longer file that may change is copied only once all have been added.
const COPIED_AT_ONCE_BYTES_MAX: u64 = 8 << 20;
/// For this long, a file that changes while it is copied is tried again.
const TRYING_MAX: Duration = Duration::from_secs(2);
const ROOM_BYTES_MIN: u64 = 1 << 20;

/// Where snapshots are taken.
#[derive(Clone)]
pub struct Site {
    pub work: PathBuf,
    /// For their folders. The command has no way to it.
    pub scratch: PathBuf,
    /// What copies must leave free there.
    pub reserve_bytes: u64,
    pub interruption: Interruption,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Nature {
    /// It was itself renamed into place. It is never copied, so that a write which follows the rename shows.
    Renamed,
    Resting,
    Restless,
}

/// Dropping it removes its folder.
pub struct Tree {
    pub folder: PathBuf,
    pub site: Site,
    /// What more copies may take.
    room_bytes: u64,
    deadline: Instant,
    /// By the inode of what stands in for each.
    originals: HashMap<u64, (Original, Nature)>,
    first_names: HashMap<FileIdentity, PathBuf>,
    /// Their modes and times, which they get last.
    folders: BTreeMap<PathBuf, (u32, i64)>,
}

impl Tree {
    pub fn new(site: &Site) -> io::Result<Self> {
        // One snapshot may be on its way, and another waiting.
        let room_bytes = offshoot_os::free_disk_bytes(&site.scratch)?.saturating_sub(site.reserve_bytes) / 4;
        let folder = site.scratch.join(format!("checkpoint-{:x}", offshoot_os::random_id()));
        offshoot_os::create_private_dir(&folder)?;
        let (originals, first_names, folders) = Default::default();
        let (room_bytes, deadline) = (room_bytes.max(ROOM_BYTES_MIN), Instant::now() + TRYING_MAX);
        Ok(Self { folder, site: site.clone(), room_bytes, deadline, originals, first_names, folders })
    }

    /// What it has already stays as it is. Each folder is opened in the one before, so the command can't put a link in the way.
    pub fn add(&mut self, path: &Path, nature: Nature) -> io::Result<()> {
        self.site.interruption.check()?;
        if self.folder.join(path).symlink_metadata().is_ok() {
            return Ok(());
        }
        let (mut handle, mut copy) = (PathHandle::open(&self.site.work)?, self.folder.clone());
        for name in path {
            if !handle.metadata()?.is_dir() {
                return Err(ErrorKind::NotADirectory.into());
            }
            handle = handle.entry(name)?;
            copy.push(name);
            let metadata = handle.metadata()?;
            match copy.symlink_metadata() {
                Ok(made) if made.is_dir() && metadata.is_dir() => continue,
                Ok(_) => self.remove_copy(&copy)?,
                Err(_) => {}
            }
            if metadata.is_dir() {
                fs::create_dir(&copy)?;
                self.folders.insert(copy.clone(), (file_mode(&metadata), file_identity(&metadata).modified_ns));
            } else if metadata.is_symlink() {
                offshoot_os::symlink(&handle.link_target()?, &copy)?;
                // Not every file system has times for links.
                _ = set_modified(&copy, file_identity(&metadata).modified_ns);
            } else if metadata.is_file() && !self.add_as_other_name(&metadata, &copy) {
                self.add_file(Original::new(path.into(), &handle, &metadata)?, &copy, nature)?;
            }
        }
        Ok(())
    }

    fn add_as_other_name(&mut self, metadata: &Metadata, copy: &Path) -> bool {
        name_count(metadata) > 1 && {
            let key = FileIdentity { changed_ns: 0, ..file_identity(metadata) };
            let first = self.first_names.entry(key).or_insert_with(|| copy.into());
            first != copy && fs::hard_link(first, copy).is_ok()
        }
    }

    fn add_file(&mut self, mut original: Original, copy: &Path, nature: Nature) -> io::Result<()> {
        let (file, bytes) = (File::create_new(copy)?, original.was.size);
        let is_copied = match nature {
            Nature::Renamed => false,
            Nature::Resting => bytes <= SMALL_BYTES_MAX,
            Nature::Restless => bytes <= COPIED_AT_ONCE_BYTES_MAX,
        };
        if is_copied && self.take_room(bytes) {
            original.copy_to(&self.site, &file, self.deadline)?;
            return original.give_time_and_mode(copy);
        }
        original.give_time_and_mode(copy)?;
        original.close_if_too_many();
        self.originals.insert(file_identity(&file.metadata()?).inode, (original, nature));
        Ok(())
    }

    fn take_room(&mut self, bytes: u64) -> bool {
        self.room_bytes.checked_sub(bytes).map(|left| self.room_bytes = left).is_some()
    }

    pub fn remove(&mut self, path: &Path) -> io::Result<()> {
        self.remove_copy(&self.folder.join(path))
    }

    fn remove_copy(&mut self, copy: &Path) -> io::Result<()> {
        for (_, (original, _)) in self.originals.extract_if(|_, (it, _)| self.folder.join(&it.path).starts_with(copy)) {
            // Its other name would be left empty.
            if name_count(&self.folder.join(&original.path).symlink_metadata()?) > 1 {
                return Err(crate::original::changed(&original.path));
            }
        }
        self.first_names.retain(|_, it| !it.starts_with(copy));
        self.folders.retain(|it, _| !it.starts_with(copy));
        remove_tree(copy)
    }

    /// Call it once, when all has been added. It may take long.
    pub fn finish(&mut self) -> io::Result<()> {
        let mut restless = Vec::from_iter(self.originals.extract_if(|_, (_, nature)| *nature == Nature::Restless));
        restless.sort_unstable_by_key(|(_, (original, _))| original.was.size);
        for (inode, (mut original, nature)) in restless {
            if self.take_room(original.was.size) {
                let copy = self.folder.join(&original.path);
                set_file_mode(&copy, 0o600)?;
                original.copy_to(&self.site, &File::options().read(true).write(true).open(&copy)?, self.deadline)?;
                original.give_time_and_mode(&copy)?;
            } else {
                original.let_grow(&self.site)?;
                self.originals.insert(inode, (original, nature));
            }
        }
        self.first_names = HashMap::new();
        let mut deepest_first = std::mem::take(&mut self.folders).into_iter().rev();
        deepest_first.try_for_each(|(it, (mode, time))| set_modified(&it, time).and_then(|()| set_file_mode(&it, mode)))
    }

    /// The one that this file of its folder stands in for.
    pub fn original(&self, file: &Metadata) -> Option<&Original> {
        self.originals.get(&file_identity(file).inode).map(|(original, _)| original)
    }

    /// Fails if it is plain that the command has written to a file that wasn't copied.
    pub fn glance(&self) -> io::Result<()> {
        self.originals.values().try_for_each(|(original, _)| original.glance())
    }
}

impl Drop for Tree {
    fn drop(&mut self) {
        _ = remove_tree(&self.folder);
    }
}
