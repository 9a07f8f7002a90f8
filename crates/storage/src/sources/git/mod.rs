//! `read_git`: the files of one commit, which the root checks out with the real `git`.
//!
//! The whole tree is on the scratch disk before its first byte is given, so damage to a mirror is found in time.

mod lfs;
mod mirror;
mod remote;

use super::READ_BYTES_MAX;
use super::files::{self, Listing, Match};
use crate::encoding::key_of;
use crate::error::{Context, Result, fail};
use crate::root::Root;
use crate::store::Store;
use bytes::Bytes;
use offshoot_filetree::{Body, Glob, TreeReader};
use offshoot_graph::{FileForm, FileKind, FileTime};
use offshoot_treatment::{Fault, Memory, Start, Treatment};
use remote::{Login, Remote};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tempfile::TempDir;

const SUBMODULE_DEPTH_MAX: usize = 16;
/// The journal has a commit's id as numbers of this many hex digits.
const WORD_DIGITS: usize = 8;

pub fn start(store: &Arc<Store>, start: Start) -> Result<Box<dyn Treatment>> {
    let root = store.root().map_err(|_| Fault::OnlyOnRoot)?;
    let remote = Remote::named(root, &start.args[0].to_text(), Login::of_secret(root, &start.args[2])?)?;
    let (scratch, revision) = (start.scratch, start.args[1].to_text());
    let made = offshoot_os::create_private_dir(scratch).and_then(|()| tempfile::tempdir_in(scratch.canonicalize()?));
    let folder = made.cant("make a folder in", scratch)?;
    let (commit, tree) = (resolve(root, &remote, revision.trim(), folder.path())?, folder.path().join("tree"));
    let time = check_out(store, &remote, &commit, (folder.path(), &tree), 0)?;
    let origin = key_of(&(start.path, &commit));
    // As for a glob that is `optional`, since a commit may have no files.
    let args = [start.args[0].clone(), offshoot_graph::Value::List([].into()), offshoot_graph::Value::Bool(true)];
    files::start(&Start { args: &args, ..start }, |position| {
        let walk = Glob::everything().walk(&tree, position.after.as_deref());
        Ok(Checkout { reader: TreeReader::new(walk, FileForm::Separable, origin), time, open: None, folder })
    })
}

/// Every call and every root of a run gets the commit that the first found.
fn resolve(root: &Root, remote: &Remote, revision: &str, scratch: &Path) -> Result<String> {
    let key = key_of(&("commit", &remote.url, revision));
    if root.identities.lock().listed(key, 0)?.is_none() {
        let id = remote.resolve(revision, scratch)?;
        let word = |at| u32::from_str_radix(&id[at..at + WORD_DIGITS], 16).expect("an id is in hex");
        let words = (0..id.len()).step_by(WORD_DIGITS).map(word).collect();
        root.identities.lock().check_listed(&root.journal, key, 0, words)?;
    }
    root.journal.sync()?;
    let identities = root.identities.lock();
    let words = (0..).map_while(|index| identities.listed(key, index).transpose());
    words.map(|word| Ok(format!("{:0WORD_DIGITS$x}", word?))).collect()
}

/// With its submodules. Both folders are canonical. Gives the commit's time.
fn check_out(
    store: &Store,
    remote: &Remote,
    commit: &str,
    (scratch, tree): (&Path, &Path),
    depth: usize,
) -> Result<FileTime> {
    let found = mirror::check_out(&store.host_store(), remote, commit, scratch, tree)?;
    for module in found.submodules {
        let (place, shown) = (tree.join(&module.path), module.path.display());
        if depth == SUBMODULE_DEPTH_MAX {
            return fail(format!("the submodule `{shown}` is inside {SUBMODULE_DEPTH_MAX} others, which is too many"));
        }
        if !place.canonicalize().is_ok_and(|real| real == place && real != tree && real.is_dir()) {
            return fail(format!("the path of the submodule `{shown}` of `{}` is no plain folder", remote.url));
        }
        check_out(store, &remote.submodule(&module.url)?, &module.commit, (scratch, &place), depth + 1)?;
    }
    Ok(found.time)
}

struct Checkout {
    reader: TreeReader,
    time: FileTime,
    open: Option<(File, PathBuf, u64)>,
    folder: TempDir,
}

impl Listing for Checkout {
    fn next(&mut self) -> Result<Option<Match>> {
        let Some(entry) = self.reader.next().transpose().cant("read", self.folder.path())? else { return Ok(None) };
        let (mut header, mut len) = (entry.header, 0);
        if let Body::OnDisk(path, metadata) = entry.body {
            len = metadata.len();
            self.open = Some((File::open(&path).cant("read", &path)?, path, len));
        }
        // Nothing may depend on this machine's umask, disk or clock.
        if header.kind != FileKind::Symlink {
            header.mode = if header.mode & 0o100 == 0 { 0o644 } else { 0o755 };
        }
        header.layout.holes.clear();
        header.layout.folder_modes.fill(Some(0o755));
        header.notes.folder_times.fill(Some(self.time));
        (header.notes.time, header.notes.body_bytes) = (Some(self.time), Some(len));
        Ok(Some(Match { header, identity: len, len }))
    }

    fn read(&mut self, offset: u64, room: usize) -> Result<Bytes> {
        let (file, path, len) = self.open.as_ref().expect("the file has a body");
        let length = (len - offset).min(room.min(READ_BYTES_MAX) as u64) as usize;
        let data = offshoot_os::read_at(file, offset, length).cant("read", path)?;
        if data.len() < length { super::changed(path.display()) } else { Ok(data.into()) }
    }

    fn memory(&self) -> Memory {
        let (held, sheddable) = self.reader.held_and_sheddable_bytes();
        Memory::held(held + sheddable)
    }
}
