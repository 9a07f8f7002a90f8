//! One of a command's files, which must not change while it is copied or sent.

use offshoot_os::{FileIdentity, PathHandle, file_identity, next_data};
use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

pub struct Original {
    /// From the working folder.
    pub path: PathBuf,
    pub was: FileIdentity,
}

impl Original {
    pub fn open(&self, work: &Path) -> io::Result<File> {
        match PathHandle::open(&work.join(&self.path)) {
            Ok(handle) if handle.metadata().is_ok_and(|it| it.is_file() && self.is(file_identity(&it))) => {
                handle.open_to_read()
            }
            _ => Err(changed(&self.path)),
        }
    }

    /// Call it once all has been read.
    pub fn check(&self, file: &File) -> io::Result<()> {
        if self.is(file_identity(&file.metadata()?)) { Ok(()) } else { Err(changed(&self.path)) }
    }

    /// Holes stay open, and a disk that can share blocks does.
    pub fn copy(&self, mut file: &File, mut copy: &File) -> io::Result<()> {
        let mut data = next_data(file, 0, self.was.size);
        while !data.is_empty() {
            file.seek(SeekFrom::Start(data.start)).and(copy.seek(SeekFrom::Start(data.start)))?;
            io::copy(&mut file.take(data.end - data.start), &mut copy)?;
            data = next_data(file, data.end, self.was.size);
        }
        copy.set_len(self.was.size).and_then(|()| self.check(file))
    }

    /// Other commands may link a `shared` file meanwhile, which moves its time of change.
    fn is(&self, now: FileIdentity) -> bool {
        FileIdentity { changed_ns: self.was.changed_ns, ..now } == self.was
    }
}

pub fn changed(path: &Path) -> io::Error {
    io::Error::new(ErrorKind::InvalidInput, format!("`{}` was changed during the call", path.display()))
}
