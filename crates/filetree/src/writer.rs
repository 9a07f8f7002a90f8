//! Lays a stream of files out in a folder, and never writes outside it.

use crate::confine::parts;
use crate::{about, check_link, check_relative, refusal, shown};
use offshoot_graph::{FileHeader, FileKind, Piece};
use offshoot_os::{path_from_bytes, set_file_mode};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

/// Linux's own limit.
const LINK_TARGET_BYTES_MAX: usize = 4095;

/// Writes in place and doesn't sync. Folders stay open to their owner, since more files may follow.
pub struct TreeWriter {
    dir: PathBuf,
    /// The last file's folder. It and all above it are known to be real folders, and a folder is never replaced.
    checked_folder: Vec<u8>,
    current: Option<(FileHeader, Body)>,
}

enum Body {
    File(File),
    LinkTarget(Vec<u8>),
    Nothing,
}

impl TreeWriter {
    /// `dir` must exist. A file or link takes the place of an earlier file or link.
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        Self { dir: dir.into(), checked_folder: Vec::new(), current: None }
    }

    pub fn piece(&mut self, piece: &Piece) -> io::Result<()> {
        match (piece, self.current.take()) {
            (Piece::FileStart(encoded), None) => {
                let header = FileHeader::decode(encoded);
                check_relative(&header.path).map_err(refusal)?;
                let body = self.start(&header).map_err(|error| about(&header.path, error))?;
                self.current = Some((header, body));
            }
            (Piece::Data(data), Some((header, mut body))) => {
                body.append(data).map_err(|error| about(&header.path, error))?;
                self.current = Some((header, body));
            }
            (Piece::FileEnd, Some((header, Body::LinkTarget(target)))) => {
                check_link(&header.path, &target).map_err(refusal)?;
                self.create(&header.path, |link| offshoot_os::symlink(&path_from_bytes(&target), link))
                    .map_err(|error| about(&header.path, error))?;
            }
            (Piece::FileEnd, Some((header, Body::File(file)))) if header.mode & 0o111 != 0 => {
                // Without locks the file is whole all the same.
                let _ = close_everywhere(file, &self.dir.join(path_from_bytes(&header.path)));
            }
            (Piece::FileEnd, Some(_)) => {}
            _ => return Err(refusal("the pieces of a file stream are out of order".into())),
        }
        Ok(())
    }

    fn start(&mut self, header: &FileHeader) -> io::Result<Body> {
        let on_disk = self.dir.join(path_from_bytes(&header.path));
        if header.kind == FileKind::Folder {
            self.make_folders(&header.path)?;
            return set_file_mode(&on_disk, header.mode | 0o700).map(|()| Body::Nothing);
        }
        self.make_folders(&header.path[..header.path.iter().rposition(|&byte| byte == b'/').unwrap_or(0)])?;
        if header.kind == FileKind::Symlink {
            return Ok(Body::LinkTarget(Vec::new()));
        }
        let file = self.create(&header.path, |path| File::create_new(path))?;
        set_file_mode(&on_disk, header.mode).map(|()| Body::File(file))
    }

    /// `make` must fail if anything is in its place, so that it never follows a link.
    fn create<T>(&self, path: &[u8], make: impl Fn(&Path) -> io::Result<T>) -> io::Result<T> {
        let on_disk = self.dir.join(path_from_bytes(path));
        match make(&on_disk) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                fs::remove_file(&on_disk)?;
                make(&on_disk)
            }
            result => result,
        }
    }

    fn make_folders(&mut self, folder: &[u8]) -> io::Result<()> {
        if folder.is_empty() {
            return Ok(());
        }
        let known = parts(folder).zip(parts(&self.checked_folder)).take_while(|(new, old)| new == old).count();
        let mut on_disk = self.dir.clone();
        for (depth, part) in parts(folder).enumerate() {
            on_disk.push(path_from_bytes(part));
            if depth >= known
                && let Err(error) = fs::create_dir(&on_disk)
            {
                if error.kind() != ErrorKind::AlreadyExists {
                    return Err(error);
                } else if !fs::symlink_metadata(&on_disk)?.is_dir() {
                    return Err(refusal(format!("{} is a file or a link, not a folder", shown(part))));
                }
            }
        }
        folder.clone_into(&mut self.checked_folder);
        Ok(())
    }
}

/// A file can't be run while it is open for writing, and a process that another thread is starting holds a copy of
/// every descriptor for a moment. The lock lasts until the last copy is closed.
fn close_everywhere(file: File, path: &Path) -> io::Result<()> {
    file.lock()?;
    drop(file);
    File::open(path)?.lock_shared()
}

impl Body {
    fn append(&mut self, data: &[u8]) -> io::Result<()> {
        match self {
            Body::File(file) => file.write_all(data),
            Body::LinkTarget(target) if target.len() + data.len() <= LINK_TARGET_BYTES_MAX => target.write_all(data),
            Body::LinkTarget(_) => Err(refusal(format!("a link's target is over {LINK_TARGET_BYTES_MAX} bytes"))),
            Body::Nothing => Err(refusal("a folder can't have a body".into())),
        }
    }
}
