//! The rules that keep paths and links inside their folder.

use crate::shown;
use std::path::Component;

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

/// Accepts a link at the relative `path` only if `target` stays inside the folder, whatever other accepted links it
/// passes through. That is why `..` may only lead the target: after a name that is itself a link, it could go anywhere.
pub fn check_link(path: &[u8], target: &[u8]) -> Result<(), String> {
    let mut steps = parts(target).filter(|part| !matches!(*part, b"" | b".")).peekable();
    let steps_up = std::iter::from_fn(|| steps.next_if(|part| *part == b"..")).count();
    let fault = if target.is_empty() || target.contains(&0) {
        "is not a path"
    } else if target[0] == b'/' || steps_up >= parts(path).count() {
        "is outside its folder"
    } else if !steps.all(is_plain_name) {
        "could leave its folder"
    } else {
        return Ok(());
    };
    Err(format!("the link {} points to {}, which {fault}", shown(path), shown(target)))
}

pub(crate) fn parts(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    path.split(|&byte| byte == b'/')
}

/// Asks this system's own path rules, which on Windows also know `\` and drive letters.
fn is_plain_name(part: &[u8]) -> bool {
    let path = offshoot_os::path_from_bytes(part);
    matches!(path.components().next(), Some(Component::Normal(name)) if name == path.as_os_str())
}
