//! Follows the matches of `emit_when: "renamed"`. One that was written in place, as by a `mv` from another file system, isn't
//! declared. It comes when the command succeeds, so it must still be there then.

use super::misuse;
use super::snapshots::{Digest, digest};
use offshoot_filetree::Glob;
use offshoot_os::path_bytes;
use offshoot_os::supervise::Change;
use std::collections::{HashMap, HashSet};
use std::io;
use std::path::Path;

const UNDECLARED: &str = "was written in place, and was gone before it could be given. `mv` does that from another file \
    system, such as an image's /tmp: rename it from the working folder or $TMPDIR. If it isn't wanted, leave it out with `!`";

pub struct Arrivals {
    glob: Glob,
    /// The matches that were declared, or were among the inputs.
    free_to_go: HashSet<Digest>,
    /// The others that have been renamed, until their new names are known to match.
    under_way: HashMap<u32, Vec<u8>>,
}

impl Arrivals {
    /// It blocks.
    pub fn new(glob: Glob, work: &Path) -> io::Result<Self> {
        let free_to_go = glob.walk(work, None).map(|found| Ok(digest(&found?.path))).collect::<io::Result<_>>()?;
        Ok(Self { glob, free_to_go, under_way: HashMap::new() })
    }

    pub fn declared_by(&mut self, changes: Vec<Change>) -> io::Result<Vec<Vec<u8>>> {
        let mut declared = Vec::new();
        for change in changes {
            match change {
                Change::Renamed { path, is_folder: false, rename } if self.glob.matches(path_bytes(&path)) => {
                    self.under_way.remove(&rename);
                    self.free_to_go.insert(digest(path_bytes(&path)));
                    declared.push(path_bytes(&path).to_vec());
                }
                Change::Left { path, rename } => {
                    let path = path_bytes(&path);
                    if self.glob.matches(path) && !self.free_to_go.remove(&digest(path)) {
                        self.under_way.insert(rename.ok_or_else(|| misuse(path, UNDECLARED))?, path.to_vec());
                    }
                }
                _ => {}
            }
        }
        Ok(declared)
    }

    /// Call it when no rename can be half reported.
    pub fn check(&self) -> io::Result<()> {
        self.under_way.values().min().map_or(Ok(()), |path| Err(misuse(path, UNDECLARED)))
    }
}
