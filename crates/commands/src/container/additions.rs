//! Knows what commands have written in their container's own file system, which goes with it. All of this blocks.

use std::collections::BTreeMap;
use std::fs::{File, Metadata};
use std::path::{Component, Path, PathBuf};

/// As many as Linux follows.
pub const HOPS_MAX: usize = 40;
/// These start empty, and may be in memory.
const TEMPORARY_FOLDERS: [&str; 2] = ["/tmp", "/dev/shm"];

pub struct Additions {
    /// The folder that takes the writes, and then the image's layers.
    stack: Vec<PathBuf>,
    /// What the first held before any command ran.
    furniture: BTreeMap<PathBuf, Option<Form>>,
    /// A sandbox's own `/dev/shm`, to which no path leads once its processes have gone.
    pub(super) shared_memory: Option<File>,
}

/// An entry's mode and, unless it is a folder, its inode, size and time.
#[derive(PartialEq)]
struct Form(u32, Option<(u64, u64, i64)>);

impl Form {
    fn at(path: &Path) -> Option<Self> {
        let found: Metadata = path.symlink_metadata().ok()?;
        let file = offshoot_os::file_identity(&found);
        Some(Self(
            offshoot_os::file_mode(&found),
            (!found.is_dir()).then_some((file.inode, file.size, file.modified_ns)),
        ))
    }
}

impl Additions {
    pub fn from_now(stack: Vec<PathBuf>) -> Self {
        let (mut furniture, mut folders) = (BTreeMap::from([(stack[0].clone(), None)]), vec![stack[0].clone()]);
        while let Some(folder) = folders.pop() {
            for entry in folder.read_dir().into_iter().flatten().flatten() {
                folders.extend(entry.file_type().is_ok_and(|it| it.is_dir()).then(|| entry.path()));
                furniture.insert(entry.path(), Form::at(&entry.path()));
            }
        }
        Self { stack, furniture, shared_memory: None }
    }

    /// A path at which it no longer is as it started, as a command sees that. What can't be read may be one.
    pub fn first_change(&self) -> Option<PathBuf> {
        let (upper, seen) = (&self.stack[0], |path: &Path| Path::new("/").join(path));
        let mut folders = vec![PathBuf::new()];
        while let Some(folder) = folders.pop() {
            let names = upper.join(&folder).read_dir().and_then(|all| all.map(|it| Ok(it?.file_name())).collect());
            let Ok::<Vec<_>, _>(names) = names else { return Some(seen(&folder)) };
            for path in names.into_iter().map(|name| folder.join(name)) {
                match Form::at(&upper.join(&path)).filter(|now| self.has_had(&path, now)) {
                    Some(Form(_, file)) => folders.extend(file.is_none().then_some(path)),
                    None => return Some(seen(&path)),
                }
            }
        }
        let gone = self.furniture.keys().find(|path| path.symlink_metadata().is_err());
        let in_memory = || first_in(self.shared_memory.as_ref()?).map(|name| Path::new("/dev/shm").join(name));
        gone.and_then(|path| path.strip_prefix(upper).ok()).map(seen).or_else(in_memory)
    }

    /// An image's folder is copied up, empty, once anything has been made in it, if only for a while.
    fn has_had(&self, path: &Path, now: &Form) -> bool {
        let (place, layers) = (self.stack[0].join(path), &self.stack[1..]);
        let is_copy =
            || now.1.is_none() && layers.iter().find_map(|layer| Form::at(&layer.join(path))).as_ref() == Some(now);
        match self.furniture.get(&place) {
            Some(then) => then.as_ref() == Some(now),
            None => is_copy() && !offshoot_os::supervise::hides_lower_layers(&place),
        }
    }

    /// `path` is absolute, as a command sees it.
    pub fn include(&self, path: &Path) -> bool {
        let is_added = |(path, holders): (PathBuf, Vec<&PathBuf>)| {
            holders == [&self.stack[0]] && !self.furniture.contains_key(&self.stack[0].join(path))
        };
        path.parent().is_some_and(|folder| TEMPORARY_FOLDERS.iter().any(|it| folder.starts_with(it)))
            || resolve(&self.stack, path).is_some_and(is_added)
    }
}

fn first_in(_folder: &File) -> Option<std::ffi::OsString> {
    #[cfg(unix)]
    let number = std::os::fd::AsRawFd::as_raw_fd(_folder);
    #[cfg(not(unix))]
    let number = -1;
    Some(std::fs::read_dir(format!("/proc/self/fd/{number}")).ok()?.next()?.ok()?.file_name())
}

/// Where a path leads if these folders, from the top down, make up the root, and which of them show there. It follows no link
/// out of them.
pub fn resolve<'s>(stack: &'s [PathBuf], path: &Path) -> Option<(PathBuf, Vec<&'s PathBuf>)> {
    let mut way = path.to_owned();
    'hops: for _ in 0..HOPS_MAX {
        let (mut at, mut holders, mut parts) = (PathBuf::new(), Vec::from_iter(stack), way.components());
        while let Some(part) = parts.next() {
            match part {
                Component::Normal(name) => at.push(name),
                Component::ParentDir => {
                    way = at.with_file_name("").join(parts.as_path());
                    continue 'hops;
                }
                _ => continue,
            }
            let kind_in = |folder: &Path| folder.join(&at).symlink_metadata().ok();
            let (top, kind) = holders.iter().find_map(|&folder| Some((folder, kind_in(folder)?)))?;
            if kind.is_dir() {
                holders.retain(|folder| kind_in(folder).is_some_and(|it| it.is_dir()));
            } else if kind.is_file() {
                holders = vec![top];
            } else {
                way = at.with_file_name("").join(top.join(&at).read_link().ok()?).join(parts.as_path());
                continue 'hops;
            }
        }
        return Some((at, holders));
    }
    None
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn only_what_was_written_after_the_start_is_added() {
        let folder = tempfile::tempdir().unwrap();
        let make = |path: &str| {
            let path = folder.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).and_then(|()| std::fs::write(path, "")).unwrap();
        };
        ["layer/usr/bin/sh", "upper/etc/hosts"].into_iter().for_each(make);
        std::os::unix::fs::symlink("/usr/bin", folder.path().join("layer/bin")).unwrap();
        let additions = Additions::from_now(["upper", "layer"].map(|name| folder.path().join(name)).into());
        ["upper/usr/bin/app", "upper/build/a"].into_iter().for_each(make);
        for path in ["/bin/app", "/build", "/usr/../build/a", "/dev/shm/a"] {
            assert!(additions.include(path.as_ref()), "{path}");
        }
        for path in ["/", "/bin/sh", "/usr/bin", "/etc/hosts", "/missing", "/dev/null"] {
            assert!(!additions.include(path.as_ref()), "{path}");
        }
    }
}
