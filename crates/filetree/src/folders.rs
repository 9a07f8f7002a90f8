//! Makes the folders that files are written in, and gives each its mode and time once it is left.
//!
//! Until then a folder is open to its owner, and its time would change with every file.

use crate::confine::parts;
use crate::{refusal, shown};
use offshoot_graph::{FileHeader, FileKind, FileTime};
use offshoot_os::{HAS_MODES, file_mode, path_from_bytes, set_file_mode, set_modified};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

const OWNER: u32 = 0o700;
const OWNER_SEARCH: u32 = 0o100;
const OWNER_LIST: u32 = 0o500;

/// The mode that a folder gets, from the one that it came with, the one that it has, and whether it was there already.
pub type ModeRule = fn(u32, u32, bool) -> u32;

/// A new folder gets its mode as far as the umask allows. One that was there is opened to nobody, and is closed only
/// to those who couldn't read or enter the one that came, so a shared folder stays shared.
pub fn saved_folder_mode(given: u32, now: u32, was_there: bool) -> u32 {
    let is_narrowed = |class: &u32| !was_there || given & class & 0o055 != class & 0o055;
    let narrowed = [0o070, 0o007].into_iter().filter(is_narrowed).sum::<u32>() | OWNER;
    now & (given | !narrowed) | given & !0o777
}

pub struct Folders {
    root: PathBuf,
    rule: ModeRule,
    /// The last file's folders, outermost first. They are real ones, and a folder is never replaced.
    open: Vec<Open>,
}

struct Open {
    name: Vec<u8>,
    on_disk: PathBuf,
    was_there: bool,
    /// The mode that it had when it was entered.
    found: u32,
    mode: u32,
    final_mode: u32,
    time: Option<FileTime>,
}

impl Folders {
    pub fn new(root: PathBuf, rule: ModeRule) -> Self {
        Self { root, rule, open: Vec::new() }
    }

    /// Gets the folders of a file ready, or a folder itself, and tells `entered` of each that wasn't open. It never goes
    /// through a link.
    pub fn enter(&mut self, header: &FileHeader, mut entered: impl FnMut(&Path)) -> io::Result<()> {
        let above = parts(&header.path).count() - 1;
        let names = || parts(&header.path).take(above + usize::from(header.kind == FileKind::Folder));
        self.leave(names().zip(&self.open).take_while(|(name, open)| *name == open.name).count())?;
        for (depth, name) in names().enumerate() {
            let (mode, time) = match depth < above {
                true => (header.layout.folder_modes.get(depth).copied(), header.notes.folder_times.get(depth).copied()),
                false => (Some(Some(header.mode)), Some(header.notes.time)),
            };
            if depth == self.open.len() {
                let open = Open::new(self.open.last().map_or(&self.root, |open| &open.on_disk), name, mode.flatten())?;
                entered(&open.on_disk);
                self.open.push(open);
            }
            let open = &mut self.open[depth];
            open.time = time.flatten();
            open.final_mode =
                mode.flatten().map_or(open.final_mode, |mode| (self.rule)(mode, open.found, open.was_there));
            open.set_mode(open.final_mode | OWNER)?;
        }
        Ok(())
    }

    /// Whether their owner can still look at the last file once its folders have been left.
    pub fn stay_searchable(&self) -> bool {
        self.open.iter().all(|open| open.final_mode & OWNER_SEARCH != 0)
    }

    /// Those of the last file's folders that their owner can't open once they have been left.
    pub fn to_be_shut(&self) -> impl Iterator<Item = &Path> {
        let shut = self.open.iter().skip_while(|open| !HAS_MODES || open.final_mode & OWNER_LIST == OWNER_LIST);
        shut.map(|open| open.on_disk.as_path())
    }

    /// Leaves the last file's folders. A drop does too, but can't report a failure.
    pub fn finish(mut self) -> io::Result<()> {
        self.leave(0)
    }

    /// Leaves all but the first `depth` of the open folders.
    fn leave(&mut self, depth: usize) -> io::Result<()> {
        self.open.drain(depth..).rev().try_for_each(|mut open| {
            if_settable(open.time.map_or(Ok(()), |time| set_modified(&open.on_disk, time)))?;
            open.set_mode(open.final_mode)
        })
    }
}

/// Another user's folder, or anything on some file systems, has no time or mode to set. Any other failure counts.
pub fn if_settable(outcome: io::Result<()>) -> io::Result<()> {
    use ErrorKind::{InvalidInput, NotFound, PermissionDenied, Unsupported};
    match outcome {
        Err(error) if matches!(error.kind(), PermissionDenied | Unsupported | InvalidInput | NotFound) => Ok(()),
        outcome => outcome,
    }
}

impl Drop for Folders {
    fn drop(&mut self) {
        _ = self.leave(0);
    }
}

impl Open {
    /// A new folder is never more open than `given`, whenever this process dies.
    fn new(parent: &Path, name: &[u8], given: Option<u32>) -> io::Result<Self> {
        let on_disk = parent.join(path_from_bytes(name));
        let was_there = match offshoot_os::create_dir_with_mode(&on_disk, given.unwrap_or(0o777) & 0o777 | OWNER) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => true,
            made => made.map(|()| false)?,
        };
        let metadata = fs::symlink_metadata(&on_disk)?;
        if !metadata.is_dir() {
            return Err(refusal(format!("{} is a file or a link, not a folder", shown(name))));
        }
        let mode = file_mode(&metadata);
        Ok(Self { name: name.into(), on_disk, was_there, found: mode, mode, final_mode: mode, time: None })
    }

    fn set_mode(&mut self, mode: u32) -> io::Result<()> {
        let is_new = std::mem::replace(&mut self.mode, mode) != mode;
        if is_new { if_settable(set_file_mode(&self.on_disk, mode)) } else { Ok(()) }
    }
}
