//! Whether a path means the same to the service as to a submitter.
//!
//! Copies of one disk image agree in their inodes and times of birth. So it must be the same inode in the same running kernel,
//! or else nothing below it may differ, as on a shared mount.

use offshoot_os::file_identity;
use std::fs::Metadata;
use std::io;
use std::path::Path;

/// One word, for [`has_marks`].
pub fn marks(path: &Path) -> io::Result<String> {
    Ok(format!("{}/{}", in_this_kernel(&path.metadata()?).unwrap_or_default(), of_tree(path)?))
}

pub fn has_marks(path: &Path, marks: &str) -> bool {
    let (Some((in_kernel, of_theirs)), Ok(file)) = (marks.split_once('/'), path.metadata()) else { return false };
    in_this_kernel(&file).is_some_and(|own| own == in_kernel)
        || of_theirs.starts_with(&format!("{}:", file_identity(&file).inode))
            && of_tree(path).is_ok_and(|own| own == of_theirs)
}

/// An inode's number may be used again, but not with its time of birth.
fn in_this_kernel(file: &Metadata) -> Option<String> {
    let (identity, born) =
        (file_identity(file), file.created().ok().and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok()));
    let born = born.unwrap_or_default().as_nanos();
    Some(format!("{}:{}:{}:{born}", offshoot_os::boot_id()?.trim(), identity.device, identity.inode))
}

/// The top's inode, and a sum of all the times of change, which no program can set.
fn of_tree(top: &Path) -> io::Result<String> {
    let file = top.metadata()?;
    let (mut sum, mut unlisted) =
        (file_identity(&file).changed_ns, Vec::from_iter(file.is_dir().then(|| top.to_owned())));
    while let Some(folder) = unlisted.pop() {
        for entry in folder.read_dir()? {
            let (path, below) = entry.and_then(|it| Ok((it.path(), it.metadata()?)))?;
            sum = sum.wrapping_add(file_identity(&below).changed_ns);
            unlisted.extend(below.is_dir().then_some(path));
        }
    }
    Ok(format!("{}:{sum}", file_identity(&file).inode))
}
