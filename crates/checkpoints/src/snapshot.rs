//! A command's files as they were while it waited for its checkpoint, so that it may work on while they are being saved.

use crate::Kept;
use crate::tree::{Site, Tree};
use offshoot_filetree::Glob;
use offshoot_os::path_from_bytes;
use std::io::{self, ErrorKind};

pub struct Snapshot {
    /// Counted from 1, over all the attempts that led to it.
    pub number: u64,
    pub(crate) tree: Tree,
}

impl Snapshot {
    /// The command must rest meanwhile.
    pub fn take(site: &Site, kept: &Kept, number: u64) -> io::Result<Self> {
        let mut tree = Tree::new(site)?;
        kept.glob.walk(&site.work, None).try_for_each(|found| tree.add(&path_from_bytes(&found?.path)))?;
        for found in Glob::everything().walk(&kept.outline, None) {
            match tree.add(&path_from_bytes(&found?.path)) {
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {}
                added => added?,
            }
        }
        if !kept.has_match_in(&tree.folder) {
            return Err(io::Error::other("no file matches `checkpoint_files`"));
        }
        tree.finish().map(|()| Self { number, tree })
    }

    /// If not, the disk had no room for that, and the command must rest until it is saved.
    pub fn has_own_copies(&self) -> bool {
        self.tree.has_own_copies()
    }
}
