//! Keeps the links in the paths that are given for an upload, so that `LINK/..` is the same folder at the service.

use crate::archive::Packing;
use crate::download::LINKS_MAX;
use std::io;
use std::path::{Component, Path, PathBuf};

impl Packing {
    /// A link in one of these paths stays a link if what it leads to is uploaded too. Otherwise that goes in its place.
    pub fn of_given(paths: &[PathBuf]) -> io::Result<Self> {
        let mut packing = Self::default();
        let (mut linked, plain): (Vec<_>, Vec<_>) =
            paths.iter().partition(|path| path.components().as_path().ancestors().any(Path::is_symlink));
        plain.iter().try_for_each(|path| packing.add_given(path))?;
        while !linked.is_empty() {
            let here = Path::new(".").canonicalize()?;
            let ways = Vec::from_iter(linked.drain(..).map(|path| (path, packing.way_through_links(&here, path))));
            // What goes in a link's place may block another path's way.
            let is_settled = ways.iter().all(|(_, way)| way.is_some());
            for (path, way) in ways {
                match way {
                    None => packing.add_given(path)?,
                    Some(_) if !is_settled => linked.push(path),
                    Some(way) => {
                        way.into_iter().try_for_each(|name| packing.add(&here.join(&name), name, &|_| false))?
                    }
                }
            }
        }
        Ok(packing)
    }

    /// The names that a path passes, if it stays in the working directory, and each link among them can stay one.
    fn way_through_links(&self, here: &Path, path: &Path) -> Option<Vec<PathBuf>> {
        if path.components().any(|part| part == Component::ParentDir) {
            return None;
        }
        let (mut way, mut name, mut rest, mut links) = (Vec::new(), PathBuf::new(), path.to_owned(), 0);
        while let Some(part) = rest.components().next() {
            match part {
                Component::Normal(part) => {
                    name.push(part);
                    way.push(name.clone());
                }
                Component::CurDir => {}
                Component::ParentDir if name.pop() => {}
                _ => return None,
            }
            rest = rest.components().skip(1).collect();
            if let Ok(target) = name.read_link() {
                links += 1;
                if links > LINKS_MAX || !self.can_keep_link(here, &name) {
                    return None;
                }
                name.pop();
                rest = target.join(rest);
            }
        }
        Some(way)
    }

    fn can_keep_link(&self, here: &Path, link: &Path) -> bool {
        let Ok(real) = link.canonicalize() else { return false };
        self.given.iter().any(|(name, source)| real.starts_with(source) && here.join(name) == *source)
            && !self.given.iter().any(|(name, _)| name.starts_with(link))
    }
}
