//! Keeps paths and links inside their folder.

use offshoot_treatment::Fault;

/// The longest path or link target, as on Linux.
pub const PATH_BYTES_MAX: usize = 4096;

pub fn refuse(path: &[u8], reason: impl std::fmt::Display) -> Fault {
    Fault::Failed(format!("`{:.200}` {reason}", String::from_utf8_lossy(path)))
}

pub fn parts(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    path.split(|&byte| byte == b'/').filter(|part| !matches!(*part, b"" | b"."))
}

fn check_relative(path: &[u8]) -> Result<(), &'static str> {
    match path {
        [b'/', ..] => Err("is absolute"),
        _ if path.len() > PATH_BYTES_MAX => Err("is too long"),
        _ if path.contains(&0) => Err("holds a zero byte"),
        _ => Ok(()),
    }
}

/// `path` without `.` parts or spare slashes. It is empty if it names the folder itself.
pub fn normalize(path: &[u8]) -> Result<Vec<u8>, Fault> {
    check_relative(path).map_err(|reason| refuse(path, format_args!("can't be a file's path, since it {reason}")))?;
    let parts: Vec<_> = parts(path).collect();
    if parts.contains(&&b".."[..]) {
        return Err(refuse(path, "can't be a file's path, since `..` could leave its folder"));
    }
    Ok(parts.join(&b'/'))
}

/// A target may climb only at its start. After a name, which might be another link, `..` could lead anywhere.
pub fn check_link(path: &[u8], target: &[u8]) -> Result<(), Fault> {
    let climbs = parts(target).take_while(|part| part == b"..").count();
    let checked = match target {
        [] => Err("is empty"),
        _ if climbs >= parts(path).count() || parts(target).skip(climbs).any(|part| part == b"..") => {
            Err("could leave its folder")
        }
        _ => check_relative(target),
    };
    checked.map_err(|reason| {
        refuse(path, format_args!("links to `{:.200}`, which {reason}", String::from_utf8_lossy(target)))
    })
}
