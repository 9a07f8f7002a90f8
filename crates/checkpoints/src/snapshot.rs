//! Links a checkpoint outside the working folder, so that the command may remove or replace it while it is being saved.

use crate::packing::everything;
use offshoot_filetree::{Glob, remove_tree};
use offshoot_os::{PathHandle, file_identity, file_mode, path_bytes, path_from_bytes, set_file_mode};
use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// A folder is looked at again after this long, so that a removal that was under way shows.
const SECOND_LOOK_AFTER: Duration = Duration::from_millis(50);
/// How many kept files may go while they are being linked.
const MISSES_MAX: u32 = 1000;

/// Dropping it removes the links.
pub struct Snapshot {
    pub(crate) folder: PathBuf,
    pub path: PathBuf,
    version: blake3::Hash,
}

impl Snapshot {
    /// `path` is in `work`, and `folder` is a new one on the same disk.
    pub fn take(work: &Path, path: PathBuf, folder: PathBuf) -> io::Result<Self> {
        let snapshot = Self { version: version_of(&work.join(&path))?, folder, path };
        let (path, original) = (&snapshot.path, work.join(&snapshot.path));
        offshoot_os::create_private_dir(&snapshot.folder)?;
        if snapshot.link(work, path)?.is_symlink() {
            return Err(io::Error::other("it is a link. Rename the file or folder itself"));
        }
        if snapshot.folder.join(path).is_dir() {
            for found in everything().walk(&original, None) {
                snapshot.link(work, &path.join(path_from_bytes(&found?.path)))?;
            }
            std::thread::sleep(SECOND_LOOK_AFTER);
            snapshot.check(&original)?;
        }
        // A listing waits for a rename that is under way in its folder. So one that came before the link has been reported.
        original.parent().map(fs::read_dir).transpose()?.into_iter().flatten().next();
        Ok(snapshot)
    }

    /// Adds the files that `kept` matches, as they are, but for other checkpoints.
    pub fn add_kept(&self, work: &Path, kept: &Glob, checkpoints: &Glob) -> io::Result<()> {
        let (mut last, mut misses) = (None, 0);
        loop {
            let mut walk = kept.walk(work, last.as_deref());
            let walked = walk.try_for_each(|found| {
                let path = path_from_bytes(last.insert(found?.path));
                let mut way = path.ancestors().filter(|it| !it.as_os_str().is_empty());
                let is_checkpoint = way.any(|it| checkpoints.matches(path_bytes(it)));
                if is_checkpoint { Ok(()) } else { self.link(work, &path).map(drop) }
            });
            match walked {
                // The command has just removed it.
                Err(error) if error.kind() == ErrorKind::NotFound && misses < MISSES_MAX => misses += 1,
                walked => return walked,
            }
        }
    }

    /// Fails if the command has written to the checkpoint since.
    pub(crate) fn verify(&self) -> io::Result<()> {
        self.check(&self.folder.join(&self.path))
    }

    fn check(&self, path: &Path) -> io::Result<()> {
        let changed = || io::Error::new(ErrorKind::InvalidInput, "it was changed after it was renamed into place");
        if version_of(path)? == self.version { Ok(()) } else { Err(changed()) }
    }

    /// Each folder is opened in the one before it, so the command can't put a link in the way.
    fn link(&self, work: &Path, path: &Path) -> io::Result<Metadata> {
        let (mut handle, mut link) = (PathHandle::open(work)?, self.folder.clone());
        for name in path {
            if !handle.metadata()?.is_dir() {
                return Err(ErrorKind::NotADirectory.into());
            }
            let entry = handle.entry(name)?;
            link.push(name);
            match entry.metadata()? {
                metadata if !metadata.is_dir() => handle.hard_link_entry(name, &link)?,
                _ if link.symlink_metadata().is_ok_and(|made| made.is_dir()) => {}
                metadata => fs::create_dir(&link).and_then(|()| set_file_mode(&link, file_mode(&metadata) | 0o700))?,
            }
            handle = entry;
        }
        link.symlink_metadata()
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        _ = remove_tree(&self.folder);
    }
}

/// Of a file, or of all in a folder. Times of change say nothing, since each new link moves them.
fn version_of(path: &Path) -> io::Result<blake3::Hash> {
    let (mut hasher, top) = (blake3::Hasher::new(), path.symlink_metadata()?);
    let mut add = |path: &[u8], metadata: &Metadata| {
        let file = Some(file_identity(metadata)).filter(|_| !metadata.is_dir());
        let version = (path, file.map(|it| (it.inode, it.size, it.modified_ns)));
        hasher.update(&postcard::to_stdvec(&version).expect("it is plain data"));
    };
    add(&[], &top);
    if top.is_dir() {
        everything().walk(path, None).try_for_each(|found| found.map(|it| add(&it.path, &it.metadata)))?;
    }
    Ok(hasher.finalize())
}
