//! The names that links give to a path.

use crate::paths::canonical_so_far;
use std::path::{Path, PathBuf};

/// No system follows more for one path.
const LINKS_MAX: usize = 64;

/// A name of a file or a link, which is canonical as far as its first link.
pub struct Way {
    pub path: PathBuf,
    /// Which of the folders above it are links, counted from 1 for its own.
    pub links: Vec<usize>,
}

/// The place of a link itself, and not of what it leads to.
pub fn unfollowed(path: &Path) -> Option<PathBuf> {
    Some(canonical_so_far(path.parent()?).join(path.file_name()?))
}

/// Each link that the system meets as it follows a path, and the path as it is spelt from that link on.
pub fn ways_to(path: &Path) -> Vec<Way> {
    let (mut ways, mut path) = (Vec::new(), PathBuf::from_iter(path));
    for _ in 0..LINKS_MAX {
        let Some(first) = path.ancestors().filter(|part| part.is_symlink()).last() else { break };
        let (Some(link), Ok(target)) = (unfollowed(first), first.read_link()) else { break };
        let rest = Vec::from_iter(path.iter().skip(first.iter().count()));
        let onward = rest.iter().try_fold(link.clone(), |mut so_far, &name| match name == ".." {
            true => (!so_far.is_symlink() && so_far.pop()).then_some(so_far),
            false => Some(so_far.join(name)),
        });
        if let Some(path) = onward.filter(|it| *it != link && it.symlink_metadata().is_ok_and(|it| !it.is_dir())) {
            let links = (1..).zip(path.ancestors().skip(1)).filter(|(_, folder)| folder.is_symlink());
            ways.push(Way { links: links.map(|(level, _)| level).collect(), path });
        }
        path = link.with_file_name("").join(target).iter().chain(rest).collect();
        ways.push(Way { path: link, links: Vec::new() });
    }
    ways
}
