//! Copies of the chunks of one cached result, in an item of a host's store that any number of engines use at once.
//!
//! It counts with the result's whole size from the start, so it never has to be taken or given back. As with a
//! [`crate::Stash`], the reader checks what it gets, and no trouble here is an error.

use crate::stash::{has_room, path_in, read_checked};
use crate::{Hash, Store, short_hash, shortened};
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;

/// Every method blocks.
#[derive(Default)]
pub struct Copies {
    own: Option<PathBuf>,
    /// Those of the step's other results, which may have some of the same chunks.
    others: Vec<PathBuf>,
}

fn is_folder(path: &&PathBuf) -> bool {
    path.symlink_metadata().is_ok_and(|it| it.is_dir())
}

impl Copies {
    pub fn open(store: &Store, step: &[u8], result: &Hash, bytes: u64) -> Self {
        let (own, others) = store.results(short_hash(step), shortened(result), bytes);
        Self { own, others }
    }

    fn folders(&self) -> impl Iterator<Item = &PathBuf> {
        self.own.iter().chain(&self.others).filter(is_folder)
    }

    pub fn has(&self, hash: &Hash) -> bool {
        self.folders().any(|folder| path_in(folder, hash).exists())
    }

    pub fn get(&self, hash: &Hash) -> Option<Vec<u8>> {
        let check = |content: Vec<u8>| (blake3::hash(&content) == *hash).then_some(content);
        let (folder, content) = self.folders().find_map(|it| Some((it, read_checked(&path_in(it, hash), check)?)))?;
        if let Some(own) = self.own.iter().find(|own| *own != folder && is_folder(own)) {
            _ = fs::hard_link(path_in(folder, hash), path_in(own, hash));
        }
        Some(content)
    }

    /// It gets its name last, or another engine could find half of it, and remove that.
    pub fn put(&self, hash: &Hash, content: &[u8]) {
        let Some(own) = self.own.iter().find(|own| is_folder(own) && has_room(own)) else { return };
        let draft = own.join(offshoot_os::random_id().to_string());
        let written = File::create_new(&draft).and_then(|mut file| file.write_all(content));
        if written.and_then(|()| fs::rename(&draft, path_in(own, hash))).is_err() {
            _ = fs::remove_file(draft);
        }
    }
}
