//! Says why a program can't be started, where the system's own word would mislead or there would be none.

use bytes::Bytes;
use offshoot_os::path_from_bytes;
use offshoot_os::supervise::open_beneath;
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::path::PathBuf;

/// Linux reads no more of a `#!` line.
const FIRST_LINE_BYTES_MAX: u64 = 256;

/// Its methods block.
#[derive(Clone)]
pub struct Program {
    pub name: Bytes,
    pub work: PathBuf,
    /// Its links and absolute paths then lead elsewhere than the engine's.
    pub is_in_container: bool,
}

impl Program {
    fn path(&self) -> PathBuf {
        self.work.join(path_from_bytes(&self.name))
    }

    /// Only a plain file: opening a named pipe would wait.
    fn open(&self) -> Option<File> {
        match self.is_in_container {
            true => open_beneath(&self.work, &self.path()).ok().filter(|it| it.metadata().is_ok_and(|it| it.is_file())),
            false => self.path().is_file().then(|| File::open(self.path()))?.ok(),
        }
    }

    /// Finds a `#!` line that an editor has spoilt. After a byte order mark the system would ignore the line, and run the
    /// script with `sh`, which carries on past errors.
    pub fn spoilt_script(&self) -> Option<&'static str> {
        let mut start = Vec::new();
        self.open()?.take(FIRST_LINE_BYTES_MAX).read_to_end(&mut start).ok()?;
        let start = String::from_utf8_lossy(&start);
        if start.starts_with("\u{feff}#!") {
            return Some("its `#!` line starts with a byte order mark: save it without one");
        }
        let line = start.strip_prefix("#!")?.split('\n').next()?;
        let mut words = line.split([' ', '\t']).filter(|word| !word.is_empty());
        let interpreter = words.find(|word| !word.ends_with("/env")).filter(|word| !word.starts_with('-'))?;
        interpreter.ends_with('\r').then_some("its `#!` line has a Windows line end (CRLF): save it with LF")
    }

    /// The system says "not found" for a script whose interpreter is missing too, which sends people the wrong way.
    pub fn explain(&self, error: &io::Error) -> String {
        let is_file = if self.is_in_container { self.open().is_some() } else { self.path().is_file() };
        match (error.kind(), self.name.contains(&b'/'), is_file) {
            // One closed folder on the PATH turns "not found" into "permission denied".
            (ErrorKind::NotFound | ErrorKind::PermissionDenied, false, false) => {
                "the engine's PATH has no such program that it may run".into()
            }
            (ErrorKind::NotFound | ErrorKind::PermissionDenied, false, true) => {
                format!(
                    "it isn't on the PATH: write `./{}` for the one in its folder",
                    String::from_utf8_lossy(&self.name)
                )
            }
            (ErrorKind::NotFound, true, false) => "there is no such file".into(),
            (ErrorKind::NotFound, true, true) => "the interpreter or loader that it names is missing".into(),
            (ErrorKind::PermissionDenied, true, true) => {
                "it isn't executable, or its disk doesn't allow programs".into()
            }
            (ErrorKind::ArgumentListTooLong, ..) => {
                "an argument or `env` is too long: pass large values on `stdin`".into()
            }
            _ => error.to_string(),
        }
    }
}
