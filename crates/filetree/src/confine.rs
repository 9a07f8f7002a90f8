//! The rules that keep paths inside their folder.

use crate::{refusal, shown};
use std::io;
use std::path::{Component, Path, PathBuf};

/// Accepts only a path of plain names with one `/` between them, so that each file has one spelling.
pub fn check_relative(path: &[u8]) -> Result<(), String> {
    let fault = match path {
        [] => return Err("a file's path is empty".into()),
        [b'/', ..] => "is absolute, but it must be relative to its folder",
        _ if parts(path).any(|part| part == b"..") => "has a `..`, which could leave its folder",
        _ if path.contains(&0) => "has a zero byte",
        _ if !parts(path).all(is_plain_name) => "has a part that is empty, `.` or not a plain name",
        _ => return Ok(()),
    };
    Err(format!("the path {} {fault}", shown(path)))
}

/// A link may lead anywhere, since nothing is written through one.
pub fn check_link_target(target: &[u8]) -> Result<(), String> {
    /// Linux's own limit.
    const BYTES_MAX: usize = 4095;
    match target.len() {
        length if length > BYTES_MAX => Err(format!("the link's target is over {BYTES_MAX} bytes")),
        length if length == 0 || target.contains(&0) => Err("the link's target is not a path".into()),
        _ => Ok(()),
    }
}

/// Where a file or a link of the tree in `dir` is, provided that the way to it has no link.
pub fn real_place(dir: &Path, path: &[u8]) -> io::Result<PathBuf> {
    check_relative(path).map_err(refusal)?;
    let (mut place, depth) = (dir.to_owned(), parts(path).count());
    for (name, level) in parts(path).zip(1..) {
        place.push(offshoot_os::path_from_bytes(name));
        if place.symlink_metadata()?.is_dir() != (level < depth) {
            return Err(refusal(format!("{} isn't a file of the tree", shown(path))));
        }
    }
    Ok(place)
}

pub(crate) fn parts(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    path.split(|&byte| byte == b'/')
}

/// Asks this system's own path rules, which on Windows also know `\` and drive letters.
fn is_plain_name(part: &[u8]) -> bool {
    let path = offshoot_os::path_from_bytes(part);
    matches!(path.components().next(), Some(Component::Normal(name)) if name == path.as_os_str())
}
