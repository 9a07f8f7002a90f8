//! Keeps some of a working folder as it is, in a folder of its own, while the command works on.
//!
//! Files are copied while there is room. For any other an empty file stands in for the [`Original`]. None is linked, since
//! the command could see that.

use crate::original::Original;
use offshoot_filetree::remove_tree;
use offshoot_os::{FileIdentity, PathHandle, file_identity, file_mode, name_count, set_file_mode, set_modified};
use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

const ROOM_BYTES_MIN: u64 = 1 << 20;

/// Where snapshots are taken.
#[derive(Clone)]
pub struct Site {
    pub work: PathBuf,
    /// For their folders. The command has no way to it.
    pub scratch: PathBuf,
    /// What copies must leave free there.
    pub reserve_bytes: u64,
}

/// Dropping it removes its folder.
pub struct Tree {
    pub folder: PathBuf,
    pub site: Site,
    /// What more copies may take.
    room_bytes: u64,
    /// By the inode of what stands in for each.
    originals: HashMap<u64, Original>,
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
        let room_bytes = room_bytes.max(ROOM_BYTES_MIN);
        Ok(Self { folder, site: site.clone(), room_bytes, originals, first_names, folders })
    }

    /// What it has already stays as it is. Each folder is opened in the one before, so the command can't put a link in the way.
    pub fn add(&mut self, path: &Path) -> io::Result<()> {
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
                Ok(made) if !made.is_dir() && !metadata.is_dir() => continue,
                Ok(_) => return Err(crate::original::changed(path)),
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
                self.add_file(&handle, &metadata, &copy)?;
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

    fn add_file(&mut self, handle: &PathHandle, metadata: &Metadata, copy: &Path) -> io::Result<()> {
        let path = copy.strip_prefix(&self.folder).expect("it is in there").into();
        let (original, file) = (Original { path, was: file_identity(metadata) }, File::create_new(copy)?);
        if let Some(left) = self.room_bytes.checked_sub(metadata.len()) {
            self.room_bytes = left;
            original.copy(&handle.open_to_read()?, &file)?;
        } else {
            self.originals.insert(file_identity(&file.metadata()?).inode, original);
        }
        set_modified(copy, file_identity(metadata).modified_ns).and_then(|()| set_file_mode(copy, file_mode(metadata)))
    }

    /// Call it once, when all has been added.
    pub fn finish(&mut self) -> io::Result<()> {
        self.first_names = HashMap::new();
        let mut deepest_first = std::mem::take(&mut self.folders).into_iter().rev();
        deepest_first.try_for_each(|(it, (mode, time))| set_modified(&it, time).and_then(|()| set_file_mode(&it, mode)))
    }

    /// The one that this file of its folder stands in for.
    pub fn original(&self, file: &Metadata) -> Option<&Original> {
        self.originals.get(&file_identity(file).inode)
    }

    pub fn has_own_copies(&self) -> bool {
        self.originals.is_empty()
    }
}

impl Drop for Tree {
    fn drop(&mut self) {
        _ = remove_tree(&self.folder);
    }
}
