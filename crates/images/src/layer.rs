//! Unpacks a layer's archive into a folder that overlayfs can stack.
//!
//! The archive may be hostile. The kernel resolves each entry's folder as if the layer were the root, and every call that
//! follows names one entry of that folder and follows no link. Devices and extended attributes are left out, so an archive
//! can't forge overlayfs's own marks.

use offshoot_filetree::{OneLineAttributes, refuse_pax_sparse};
use rustix::fs::{self, AtFlags, FileType, Gid, Mode, OFlags, ResolveFlags, Timespec, Timestamps, Uid, XattrFlags};
use rustix::io::Errno;
use std::cell::Cell;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};
use tar::{Entry, EntryType, Header};

const WHITEOUT_PREFIX: &[u8] = b".wh.";
/// After the prefix: the folder hides all that lower layers have in it.
const OPAQUE_NAME: &[u8] = b".wh..opq";
const OPAQUE_ATTRIBUTE: &str = "user.overlay.opaque";
/// On a folder that the archive has no entry or whiteout for. Overlayfs ignores it, and shows no attribute with its own prefix.
const IMPLIED_ATTRIBUTE: &str = "user.overlay.offshoot.implied";
/// An entry's names and attributes are read into memory.
const HEADER_BYTES_MAX: u64 = 1 << 20;

/// It is on disk for good when this returns.
pub fn unpack(archive: impl Read, folder: &Path) -> io::Result<()> {
    let layer = Layer { root: File::open(folder)?, keeps_owners: rustix::process::geteuid().is_root() };
    // Its files must not inherit a group, which an ordinary user's container wouldn't know.
    fs::fchmod(&layer.root, Mode::from_raw_mode(0o755))?;
    let room = Cell::new(HEADER_BYTES_MAX);
    let reader = OneLineAttributes::new(BufReader::with_capacity(128 << 10, archive));
    let mut archive = tar::Archive::new(Rationed { reader, room: &room });
    for entry in archive.entries()? {
        let mut entry = entry?;
        room.set(u64::MAX);
        layer.add(&mut entry).map_err(|error| {
            io::Error::new(error.kind(), format!("`{:.200}`: {error}", String::from_utf8_lossy(&entry.path_bytes())))
        })?;
        io::copy(&mut entry, &mut io::sink())?;
        room.set(HEADER_BYTES_MAX);
    }
    Ok(fs::syncfs(&layer.root)?)
}

/// Overlayfs heeds this mark on every folder but a layer's own.
pub fn hides_all_below(folder: &Path) -> bool {
    fs::getxattr(folder, OPAQUE_ATTRIBUTE, &mut [0; 1]).is_ok()
}

/// Whether the archive left the folder's mode, owner and time to lower layers.
pub fn is_implied(folder: &Path) -> bool {
    fs::getxattr(folder, IMPLIED_ATTRIBUTE, &mut [0; 1]).is_ok()
}

struct Rationed<'a, R> {
    reader: R,
    room: &'a Cell<u64>,
}

impl<R: Read> Read for Rationed<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.reader.read(buffer)?;
        let left = self.room.get().checked_sub(length as u64);
        self.room.set(left.ok_or_else(|| io::Error::other("an entry's header is over 1 MiB"))?);
        Ok(length)
    }
}

struct Layer {
    root: File,
    /// An ordinary user owns all of its files.
    keeps_owners: bool,
}

impl Layer {
    fn add(&self, entry: &mut Entry<impl Read>) -> io::Result<()> {
        let path = confined(&entry.path()?)?;
        let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else { return Ok(()) };
        if entry.header().entry_type() == EntryType::XGlobalHeader {
            return Ok(());
        }
        let parent = self.make_folders(parent)?;
        let parent_time = parent.metadata()?.modified()?;
        match name.as_bytes().strip_prefix(WHITEOUT_PREFIX) {
            Some(OPAQUE_NAME) => mark(&parent, OPAQUE_ATTRIBUTE)?,
            Some(b"" | b"." | b"..") => return Err(io::Error::other("it is a whiteout of no file")),
            Some(hidden) => white_out(&parent, OsStr::from_bytes(hidden))?,
            None => self.create(&parent, name, entry)?,
        }
        parent.set_modified(parent_time)
    }

    fn create(&self, parent: &File, name: &OsStr, entry: &mut Entry<impl Read>) -> io::Result<()> {
        let target = entry.link_name()?.unwrap_or_default().into_owned();
        let kind = match entry.header().entry_type() {
            EntryType::Regular if entry.path_bytes().ends_with(b"/") => EntryType::Directory,
            kind => kind,
        };
        if !kind.is_dir() {
            remove(parent, name)?;
        }
        match kind {
            EntryType::Directory => make_folder(parent, name)?,
            EntryType::Char | EntryType::Block => return white_out(parent, name),
            EntryType::Symlink => fs::symlinkat(&target, parent, name)?,
            EntryType::Fifo => fs::mknodat(parent, name, FileType::Fifo, Mode::RUSR, 0)?,
            EntryType::Link => {
                let target = confined(&target)?;
                let (folder, original) = target.parent().zip(target.file_name()).ok_or(Errno::ISDIR)?;
                let link = |folder| fs::linkat(folder, original, parent, name, AtFlags::empty());
                return self.open_folder(folder).and_then(link).map_err(|error| match error {
                    Errno::NOENT => io::Error::other("it is a hard link to a file that its layer doesn't have"),
                    other => other.into(),
                });
            }
            EntryType::Regular | EntryType::Continuous | EntryType::GNUSparse => {
                refuse_pax_sparse(entry)?;
                let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
                if io::copy(entry, &mut File::from(fs::openat(parent, name, flags, Mode::RUSR)?))? < entry.size() {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
            }
            other => return Err(io::Error::other(format!("its kind, {other:?}, isn't supported"))),
        }
        self.set_attributes(parent, name, entry.header(), kind)
    }

    fn set_attributes(&self, parent: &File, name: &OsStr, header: &Header, kind: EntryType) -> io::Result<()> {
        if self.keeps_owners {
            let id = |id: io::Result<u64>| u32::try_from(id.ok()?).ok().filter(|&id| id != u32::MAX);
            let (owner, group) = (id(header.uid()).map(Uid::from_raw), id(header.gid()).map(Gid::from_raw));
            fs::chownat(parent, name, owner, group, AtFlags::SYMLINK_NOFOLLOW)?;
        }
        if !kind.is_symlink() {
            // An ordinary user must be able to fill a folder.
            let needed = if kind.is_dir() && !self.keeps_owners { 0o700 } else { 0 };
            fs::chmodat(parent, name, Mode::from_raw_mode(header.mode()? & 0o7777 | needed), AtFlags::empty())?;
        }
        let time = Timespec { tv_sec: header.mtime().unwrap_or(0) as i64, tv_nsec: 0 };
        let times = Timestamps { last_access: time, last_modification: time };
        Ok(fs::utimensat(parent, name, &times, AtFlags::SYMLINK_NOFOLLOW)?)
    }

    fn open_folder(&self, path: &Path) -> Result<File, Errno> {
        let (flags, rules) = (OFlags::DIRECTORY | OFlags::CLOEXEC, ResolveFlags::IN_ROOT | ResolveFlags::NO_MAGICLINKS);
        loop {
            match fs::openat2(&self.root, path, flags, Mode::empty(), rules) {
                // Something on the machine was renamed or mounted while a link's `..` was followed.
                Err(Errno::AGAIN) => {}
                opened => return opened.map(File::from),
            }
        }
    }

    /// An archive needn't list the folders above an entry.
    fn make_folders(&self, path: &Path) -> io::Result<File> {
        match (self.open_folder(path), path.parent().zip(path.file_name())) {
            (Err(Errno::NOENT | Errno::NOTDIR), Some((above, name))) => {
                let above = self.make_folders(above)?;
                let replaced = kind_of(&above, name)?;
                if replaced.is_some_and(|kind| kind != FileType::CharacterDevice) {
                    return Err(io::Error::other("it is below a file, or a link that leads out of its layer"));
                }
                make_folder(&above, name)?;
                let folder = self.open_folder(path)?;
                if replaced.is_some() { Ok(folder) } else { mark(&folder, IMPLIED_ATTRIBUTE).map(|()| folder) }
            }
            (opened, _) => Ok(opened?),
        }
    }
}

/// From the layer's root.
fn confined(path: &Path) -> io::Result<PathBuf> {
    match path.components().any(|part| part == Component::ParentDir) {
        true => Err(io::Error::other("a path in a layer can't have `..`")),
        false => Ok(Path::new("/").join(path).components().collect()),
    }
}

fn kind_of(parent: &File, name: &OsStr) -> io::Result<Option<FileType>> {
    match fs::statat(parent, name, AtFlags::SYMLINK_NOFOLLOW) {
        Err(Errno::NOENT) => Ok(None),
        status => Ok(Some(FileType::from_raw_mode(status?.st_mode))),
    }
}

/// Of two entries with one path, the later counts.
fn remove(parent: &File, name: &OsStr) -> io::Result<()> {
    match kind_of(parent, name)? {
        None => Ok(()),
        Some(FileType::Directory) => {
            std::fs::remove_dir_all(Path::new(&format!("/proc/self/fd/{}", parent.as_raw_fd())).join(name))
        }
        Some(_) => Ok(fs::unlinkat(parent, name, AtFlags::empty())?),
    }
}

/// One that replaces a whiteout or a file hides what that did.
fn make_folder(parent: &File, name: &OsStr) -> io::Result<()> {
    let replaced = kind_of(parent, name)?;
    if replaced == Some(FileType::Directory) {
        return clear_mark(&open_subfolder(parent, name)?, IMPLIED_ATTRIBUTE);
    }
    remove(parent, name)?;
    fs::mkdirat(parent, name, Mode::RWXU)?;
    fs::chmodat(parent, name, Mode::from_raw_mode(0o755), AtFlags::empty())?;
    if replaced.is_some() { white_out(parent, name) } else { Ok(()) }
}

/// Hides what lower layers have by this name, and leaves what this one has.
fn white_out(parent: &File, name: &OsStr) -> io::Result<()> {
    match kind_of(parent, name)? {
        None => fs::mknodat(parent, name, FileType::CharacterDevice, Mode::empty(), 0).map_err(unmarked),
        Some(FileType::Directory) => {
            let folder = open_subfolder(parent, name)?;
            mark(&folder, OPAQUE_ATTRIBUTE).and_then(|()| clear_mark(&folder, IMPLIED_ATTRIBUTE))
        }
        Some(_) => Ok(()),
    }
}

fn open_subfolder(parent: &File, name: &OsStr) -> io::Result<File> {
    Ok(fs::openat(parent, name, OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?.into())
}

fn mark(folder: &File, attribute: &str) -> io::Result<()> {
    fs::fsetxattr(folder, attribute, b"y", XattrFlags::empty()).map_err(unmarked)
}

fn clear_mark(folder: &File, attribute: &str) -> io::Result<()> {
    match fs::fremovexattr(folder, attribute) {
        Err(Errno::NODATA) => Ok(()),
        removed => removed.map_err(unmarked),
    }
}

fn unmarked(error: Errno) -> io::Error {
    io::Error::new(error.kind(), format!("the store's file system can't mark it for overlayfs: {error}"))
}

#[test]
fn an_attribute_with_a_line_end_hides_no_name() {
    let (mut archive, mut header) = (tar::Builder::new(Vec::new()), Header::new_ustar());
    archive.append_pax_extensions([("SCHILY.xattr.user.note", &b"checked\n"[..]), ("path", b"whole")]).unwrap();
    header.set_mode(0o644);
    header.set_size(0);
    archive.append_data(&mut header, "cut", io::empty()).unwrap();
    let folder = tempfile::tempdir().unwrap();
    unpack(&archive.into_inner().unwrap()[..], folder.path()).unwrap();
    assert!(folder.path().join("whole").exists());
}
