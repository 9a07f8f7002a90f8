//! Turns paths from programs and archives into those of a file stream.

use crate::support::quoted;
use offshoot_treatment::Fault;

/// The longest path or link target, as on Linux.
pub const PATH_BYTES_MAX: usize = 4096;

pub fn refuse(path: &[u8], reason: impl std::fmt::Display) -> Fault {
    Fault::Failed(format!("{} {reason}", quoted(path, 200)))
}

/// `path` without `.` parts or spare slashes, if it stays inside its folder. It is empty if it names the folder itself.
pub fn normalize(path: &[u8]) -> Result<Vec<u8>, Fault> {
    if path.len() > PATH_BYTES_MAX {
        return Err(refuse(path, format_args!("is longer than the {PATH_BYTES_MAX} bytes that a path may have")));
    }
    let names: Vec<_> = path.split(|&byte| byte == b'/').filter(|part| !matches!(*part, b"" | b".")).collect();
    let plain = if path.starts_with(b"/") { path.to_vec() } else { names.join(&b'/') };
    if !plain.is_empty() {
        offshoot_filetree::check_relative(&plain).map_err(Fault::Failed)?;
    }
    Ok(plain)
}
