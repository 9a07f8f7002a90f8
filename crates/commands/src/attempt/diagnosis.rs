//! Says why a program can't be started, where the system's own word would mislead or there would be none.

use offshoot_os::path_from_bytes;
use std::io::{self, ErrorKind, Read};
use std::path::Path;

/// Linux reads no more of a `#!` line.
const FIRST_LINE_BYTES_MAX: u64 = 256;

/// Finds a `#!` line that an editor has spoilt. After a byte order mark the system would ignore the line, and run the
/// script with `sh`, which carries on past errors.
pub fn spoilt_script(path: &Path) -> Option<&'static str> {
    let mut start = Vec::new();
    // Opening a named pipe would wait.
    let file = path.is_file().then(|| std::fs::File::open(path))?.ok()?;
    file.take(FIRST_LINE_BYTES_MAX).read_to_end(&mut start).ok()?;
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
pub fn explain(program: &[u8], work: &Path, error: &io::Error) -> String {
    match (error.kind(), program.contains(&b'/'), work.join(path_from_bytes(program)).is_file()) {
        // One closed folder on the PATH turns "not found" into "permission denied".
        (ErrorKind::NotFound | ErrorKind::PermissionDenied, false, false) => {
            "the engine's PATH has no such program that it may run".into()
        }
        (ErrorKind::NotFound | ErrorKind::PermissionDenied, false, true) => {
            format!("it isn't on the PATH: write `./{}` for the one in its folder", String::from_utf8_lossy(program))
        }
        (ErrorKind::NotFound, true, false) => "there is no such file".into(),
        (ErrorKind::NotFound, true, true) => "the interpreter or loader that it names is missing".into(),
        (ErrorKind::PermissionDenied, true, true) => "it isn't executable, or its disk doesn't allow programs".into(),
        (ErrorKind::ArgumentListTooLong, ..) => "an argument or `env` is too long: pass large values on `stdin`".into(),
        _ => error.to_string(),
    }
}
