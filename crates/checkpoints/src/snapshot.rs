//! Links a checkpoint outside the working folder, so that the command may remove or replace it while it is being saved.

use crate::Kept;
use crate::packing::{OWNER_BITS, everything};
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
        await_renames(&original);
        Ok(snapshot)
    }

    /// Adds the kept files as they are. Says whether other checkpoints are among them, which may be later ones.
    pub fn add_kept(&self, work: &Path, kept: &Kept, checkpoints: &Glob) -> io::Result<bool> {
        // The command works on. If the first walk misses a file that is moved or used up, the second finds what became of it.
        let add = || self.add_matches(work, &kept.glob, checkpoints);
        let has_others = add()? | add()?;
        for found in everything().walk(&kept.outline, None) {
            match self.link(work, &path_from_bytes(&found?.path)) {
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {}
                linked => _ = linked?,
            }
        }
        Ok(has_others)
    }

    fn add_matches(&self, work: &Path, kept: &Glob, checkpoints: &Glob) -> io::Result<bool> {
        let (mut last, mut misses, mut has_others) = (None, 0, false);
        loop {
            let mut walk = kept.walk(work, last.as_deref());
            let walked = walk.try_for_each(|found| {
                let path = path_from_bytes(last.insert(found?.path));
                if path.starts_with(&self.path) {
                    return io::Result::Ok(());
                }
                self.link(work, &path)?;
                let mut way = path.ancestors().filter(|it| !it.as_os_str().is_empty());
                if let Some(other) = way.find(|it| checkpoints.matches(path_bytes(it))) {
                    has_others = true;
                    await_renames(&work.join(other));
                }
                Ok(())
            });
            match walked {
                // The command has just removed it.
                Err(error) if error.kind() == ErrorKind::NotFound && misses < MISSES_MAX => misses += 1,
                walked => return walked.map(|()| has_others),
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

    fn link(&self, work: &Path, path: &Path) -> io::Result<Metadata> {
        let mut opened = Vec::new();
        let linked = self.link_through(work, path, &mut opened);
        opened.iter().rev().try_for_each(|(folder, mode)| set_file_mode(folder, *mode)).and(linked)
    }

    /// Each folder is opened in the one before it, so the command can't put a link in the way. `opened` gets those that
    /// had to be made writable, with their own modes.
    fn link_through(&self, work: &Path, path: &Path, opened: &mut Vec<(PathBuf, u32)>) -> io::Result<Metadata> {
        let (mut handle, mut link) = (PathHandle::open(work)?, self.folder.clone());
        for name in path {
            if !handle.metadata()?.is_dir() {
                return Err(ErrorKind::NotADirectory.into());
            }
            let entry = handle.entry(name)?;
            link.push(name);
            let (metadata, made) = (entry.metadata()?, link.symlink_metadata().ok());
            let is_made = metadata.is_dir() && made.as_ref().is_some_and(Metadata::is_dir);
            if made.is_some() && !is_made {
                remove_tree(&link)?;
            }
            let mode = file_mode(&metadata);
            if !metadata.is_dir() {
                handle.hard_link_entry(name, &link)?;
            } else if !is_made {
                fs::create_dir(&link).and_then(|()| set_file_mode(&link, mode))?;
            }
            if metadata.is_dir() && mode & OWNER_BITS != OWNER_BITS {
                set_file_mode(&link, mode | OWNER_BITS)?;
                opened.push((link.clone(), mode));
            }
            handle = entry;
        }
        link.symlink_metadata()
    }
}

/// A listing waits for a rename that is under way in its folder. So one that came before `path` was linked has been reported.
fn await_renames(path: &Path) {
    path.parent().into_iter().flat_map(fs::read_dir).flatten().next();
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
