//! Lays a stream of files out in a folder, and never writes outside it, nor through a link.

use crate::clashes::{Fingerprint, ItemClashes, Spellings};
use crate::confine::{check_link_target, real_place};
use crate::unpacked::Unpacked;
use crate::{
    Folders, Holders, about, check_relative, copy_content, group_of, if_settable, refusal, shown, write_sparse,
};
use offshoot_graph::{FileHeader, FileKind, Piece};
use offshoot_os::{file_identity, path_from_bytes, set_file_mode, set_modified, symlink};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

/// Writes in place and doesn't sync.
pub struct TreeWriter {
    dir: PathBuf,
    folders: Folders,
    spellings: Spellings,
    clashes: ItemClashes,
    unpacked: Unpacked,
    holders: Holders,
    current: Option<Current>,
}

struct Current {
    header: FileHeader,
    on_disk: PathBuf,
    /// `None` for a folder, and for a link that is made from its header.
    file: Option<File>,
    /// How much of the body has come.
    length: u64,
    /// The body of a link of the first form.
    target: Vec<u8>,
}

impl TreeWriter {
    /// `dir` must exist. A file or link takes the place of an earlier file or link, unless two items of one `each` give
    /// them and they differ.
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        let (dir, (spellings, clashes, unpacked, holders)) = (dir.into(), Default::default());
        let folders = Folders::new(dir.clone(), |mode, _, _| mode);
        Self { folders, dir, spellings, clashes, unpacked, holders, current: None }
    }

    pub fn piece(&mut self, piece: &Piece) -> io::Result<()> {
        match (piece, self.current.take()) {
            (Piece::FileStart(encoded), None) => {
                let header = FileHeader::decode(encoded);
                check_relative(&header.path).map_err(refusal)?;
                let on_disk = self.dir.join(path_from_bytes(&header.path));
                let file = self.start(&header, &on_disk).map_err(|error| about(&header.path, error))?;
                self.current = Some(Current { header, on_disk, file, length: 0, target: Vec::new() });
            }
            (Piece::Data(data), Some(mut current)) => {
                current.append(data).map_err(|error| about(&current.header.path, error))?;
                self.current = Some(current);
            }
            (Piece::FileEnd, Some(mut current)) => {
                self.end(&mut current).map_err(|error| about(&current.header.path, error))?;
            }
            _ => return Err(refusal("the pieces of a file stream are out of order".into())),
        }
        Ok(())
    }

    /// Gives the last folders their modes and times.
    pub fn finish(self) -> io::Result<()> {
        self.clashes.finish()
    }

    fn start(&mut self, header: &FileHeader, on_disk: &Path) -> io::Result<Option<File>> {
        self.folders.enter(header, |_| {})?;
        if header.kind == FileKind::Folder {
            return Ok(None);
        }
        self.clashes.start(header, on_disk)?;
        let has_body = header.kind == FileKind::File && !header.lacks_content();
        has_body.then(|| self.create(header, on_disk, |path| File::create_new(path))).transpose()
    }

    fn end(&mut self, current: &mut Current) -> io::Result<()> {
        let Current { header, on_disk, file, length, target } = current;
        let first = header.layout.same_as.as_ref();
        match (header.kind, file.take(), first) {
            (FileKind::Folder, ..) => return Ok(()),
            (FileKind::Symlink, ..) => {
                let target = if header.has_target_as_body() { &target[..] } else { &header.layout.target };
                check_link_target(target).map_err(refusal)?;
                self.create(header, on_disk, |link| symlink(&path_from_bytes(target), link))?;
                // Not every file system has times for links.
                let _ = header.notes.time.map(|time| set_modified(on_disk, time));
            }
            (FileKind::File, Some(file), _) => {
                close(file, header, on_disk, *length)?;
                self.join_group(header, on_disk, *length)?;
            }
            (FileKind::File, None, first) => {
                let first = first.map_or(&[][..], |first| first);
                let place = real_place(&self.dir, first).ok().filter(|_| self.unpacked.may_name(header, first));
                let place = place.ok_or_else(|| refusal(lost_first_name(first)))?;
                self.create(header, on_disk, |link| hard_link(&place, link))?;
            }
        }
        self.unpacked.note(header);
        self.clashes.end(&header.path, on_disk)
    }

    /// Makes a file that has been written another name of an earlier one, if they were one in their source.
    fn join_group(&mut self, header: &FileHeader, on_disk: &Path, body_bytes: u64) -> io::Result<()> {
        let (group, first) = (group_of(header), header.layout.same_as.as_ref());
        let likeness = [body_bytes.to_le_bytes(), header.notes.time.unwrap_or(0).to_le_bytes()].concat();
        let names = self.holders.get(group, &likeness).into_iter().chain(first);
        let holder = names.filter_map(|name| real_place(&self.dir, name).ok()).find(|place| are_alike(place, on_disk));
        match holder {
            Some(holder) => self.create(header, on_disk, |link| hard_link(&holder, link))?,
            None if first.is_some() => self.holders.note(group, &likeness, &header.path),
            None => {}
        }
        Ok(())
    }

    /// `make` must fail if anything is in its place, so that it never follows a link.
    fn create<T>(
        &mut self,
        header: &FileHeader,
        on_disk: &Path,
        make: impl Fn(&Path) -> io::Result<T>,
    ) -> io::Result<T> {
        match make(on_disk) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                self.spellings.check(&header.path, on_disk)?;
                fs::remove_file(on_disk)?;
                make(on_disk)
            }
            result => result,
        }
    }
}

/// Why a hard link that has no body can't be made.
pub fn lost_first_name(first: &[u8]) -> String {
    format!(
        "it is a hard link to {}, which isn't among the files before it, or has been replaced. Keep that one too, and first",
        shown(first)
    )
}

/// Where there can be no link, or no more of them, it makes a copy. It fails if anything is at `link`.
pub fn hard_link(first: &Path, link: &Path) -> io::Result<()> {
    match fs::hard_link(first, link) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists && fs::symlink_metadata(first)?.is_file() => {
            let (original, metadata) = (File::open(first)?, fs::metadata(first)?);
            copy_content(&original, &offshoot_os::private_file_options().write(true).create_new(true).open(link)?)?;
            set_modified(link, file_identity(&metadata).modified_ns)?;
            if_settable(fs::set_permissions(link, metadata.permissions()))
        }
        result => result,
    }
}

/// The file that a hard link names may have been left out, and another put in its place.
fn are_alike(first: &Path, copy: &Path) -> bool {
    let outline = |path| fs::symlink_metadata(path).ok().map(|file| (file.len(), file_identity(&file).modified_ns));
    first != copy
        && outline(first) == outline(copy)
        && Fingerprint::of(first).is_ok_and(|first| Fingerprint::of(copy).is_ok_and(|copy| copy == first))
}

/// The mode comes last, since writing clears setuid.
fn close(file: File, header: &FileHeader, on_disk: &Path, body_bytes: u64) -> io::Result<()> {
    if !header.layout.holes.is_empty() {
        file.set_len(body_bytes + header.layout.hole_bytes())?;
    }
    if header.mode & 0o111 != 0 {
        // Without locks the file is whole all the same.
        let _ = close_everywhere(file, on_disk);
    } else {
        // On NFS, closing can change the time.
        drop(file);
    }
    header.notes.time.map_or(Ok(()), |time| set_modified(on_disk, time))?;
    set_file_mode(on_disk, header.mode)
}

/// A file can't be run while it is open for writing, and a process that another thread is starting holds a copy of
/// every descriptor for a moment. The lock lasts until the last copy is closed.
fn close_everywhere(file: File, path: &Path) -> io::Result<()> {
    file.lock()?;
    drop(file);
    File::open(path)?.lock_shared()
}

impl Current {
    fn append(&mut self, data: &[u8]) -> io::Result<()> {
        let offset = self.length;
        self.length += data.len() as u64;
        match &mut self.file {
            Some(file) if self.header.layout.holes.is_empty() => file.write_all(data),
            Some(file) => write_sparse(file, &self.header.layout, offset, data),
            None if self.header.kind == FileKind::Folder => Err(refusal("a folder can't have a body".into())),
            None if self.header.has_target_as_body() => {
                self.target.extend(data);
                check_link_target(&self.target).map_err(refusal)
            }
            // The content that a link leads to.
            None => Ok(()),
        }
    }
}
