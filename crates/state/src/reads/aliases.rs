//! The links that missed globs would follow. They give the files behind them names that no read need meet.

use super::ways::Way;
use crate::error::Result;
use crate::paths::canonical_so_far;
use crate::root::{Root, end_of_links};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::{Path, PathBuf};

#[derive(Default)]
pub struct Aliases {
    /// By canonical folder, its names through links, each with the levels that are links. The folder's own is 1.
    names: HashMap<PathBuf, BTreeMap<PathBuf, Vec<usize>>>,
    /// The keys of the globs that have any.
    globs: HashSet<u64>,
}

impl Aliases {
    /// `links` are spelt as that glob's walk has come to them. They may lead to nothing yet.
    pub fn note(root: &Root, glob: u64, links: Vec<PathBuf>) -> Result<()> {
        for link in links {
            let Some(own) = super::ways::unfollowed(&link) else { continue };
            // A look passes over a link that the run has added.
            if root.misses.is_added(&own)? {
                continue;
            }
            let Ok(target) = end_of_links(own) else { continue };
            let levels = (1..).zip(link.ancestors()).filter(|(_, folder)| folder.is_symlink());
            let (levels, target) = (levels.map(|(level, _)| level).collect(), canonical_so_far(&target));
            let mut aliases = root.misses.aliases.lock();
            aliases.names.entry(target).or_default().insert(link, levels);
            aliases.globs.insert(glob);
        }
        Ok(())
    }

    pub fn has_any_for(&self, glob: u64) -> bool {
        self.globs.contains(&glob)
    }

    /// The other names of a canonical path.
    pub fn of(&self, path: &Path) -> Vec<Way> {
        let folders = path.ancestors().skip(1).enumerate().take_while(|_| !self.names.is_empty());
        let through = |(depth, folder): (usize, &Path)| {
            let rest = path.strip_prefix(folder).ok()?;
            let way = move |(name, levels): (&PathBuf, &Vec<usize>)| Way {
                path: name.join(rest),
                links: levels.iter().map(|level| level + depth).collect(),
            };
            Some(self.names.get(folder)?.iter().map(way))
        };
        folders.filter_map(through).flatten().collect()
    }
}
