//! `read_git`: the files of one commit, which the root checks out with the real `git`.
//!
//! The whole tree is on the scratch disk before its first byte is given, so damage to a mirror is found in time.

mod fetch;
mod lfs;
mod mirror;
pub mod remote;
mod trace;

use crate::SourceAccess;
use crate::file::identity_in;
use crate::files::{self, Listing, Match};
use crate::snapshot::{self, Call};
use bytes::Bytes;
use offshoot_filetree::{Body, Entry, Glob, TreeReader};
use offshoot_graph::{FileForm, FileKind, FileTime, Value};
use offshoot_state::encoding::key_of;
use offshoot_state::error::{Context, Result, fail};
use offshoot_state::remote::download::READ_BYTES_MAX;
use offshoot_state::root::Root;
use offshoot_treatment::{Fault, Memory, Start, Treatment};
use remote::{Login, Remote};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tempfile::TempDir;

const SUBMODULE_DEPTH_MAX: usize = 16;
/// The journal has a commit's id as numbers of this many hex digits.
const WORD_DIGITS: usize = 8;

pub fn start(store: &Arc<dyn SourceAccess>, start: Start) -> Result<Box<dyn Treatment>> {
    let mut checkout = Checkout::new(store, start.args, start.scratch)?;
    let call = Call::of_commit(&start);
    let is_heavy = || {
        checkout.fill(store)?;
        let found = Glob::everything().walk(checkout.tree(), None).with_memory_bytes(0).map_while(Result::ok);
        Ok(snapshot::is_heavy(found.map(|found| found.metadata.len())))
    };
    if let Some(source) = call.start(store, start.state, is_heavy)? {
        return snapshot::scan_checkout(store, &call, checkout).map(|()| source);
    }
    // As for a glob that is `optional`, since a commit may have no files.
    let args = [start.args[0].clone(), Value::List([].into()), Value::Bool(true)];
    let origin = key_of(&(start.path, &checkout.commit));
    files::start(&Start { args: &args, ..start }, |position| checkout.list(store, origin, position.after.as_deref()))
}

/// A folder for the files of one call.
pub struct Checkout {
    remote: Remote,
    commit: String,
    pub folder: Arc<TempDir>,
    /// The commit's, once they are there.
    time: Option<FileTime>,
}

impl Checkout {
    pub fn new(store: &Arc<dyn SourceAccess>, args: &[Value], scratch: &Path) -> Result<Self> {
        let root = store.root().map_err(|_| Fault::OnlyOnRoot)?;
        let remote = Remote::named(root, &args[0].to_text(), Login::of_secret(root, &args[2])?)?;
        let made =
            offshoot_os::create_private_dir(scratch).and_then(|()| tempfile::tempdir_in(scratch.canonicalize()?));
        let folder = made.cant("make a folder in", scratch)?;
        let commit = resolve(root, &remote, args[1].to_text().trim(), folder.path())?;
        Ok(Self { remote, commit, folder: folder.into(), time: None })
    }

    pub fn tree(&self) -> PathBuf {
        self.folder.path().join("tree")
    }

    fn fill(&mut self, store: &Arc<dyn SourceAccess>) -> Result<FileTime> {
        let fill = || check_out(store, [&self.remote; 2], &self.commit, (self.folder.path(), &self.tree()), 0);
        let time = self.time.map_or_else(fill, Ok)?;
        Ok(*self.time.insert(time))
    }

    pub fn list(mut self, store: &Arc<dyn SourceAccess>, origin: u64, after: Option<&[u8]>) -> Result<Files> {
        let (time, walk) = (self.fill(store)?, Glob::everything().walk(self.tree(), after));
        Ok(Files { reader: TreeReader::new(walk, FileForm::Separable, origin), time, open: None, folder: self.folder })
    }
}

/// Every call and every root of a run gets the commit that the first found.
fn resolve(root: &Root, remote: &Remote, revision: &str, scratch: &Path) -> Result<String> {
    let key = key_of(&("commit", &remote.url, revision));
    // `finally` too gets that of `main`, if there is one.
    let is_of_main = root.identities.lock().listed(key, 0)?.is_some();
    if !is_of_main && root.sources().listed(key, 0)?.is_none() {
        let id = remote.resolve(revision, scratch)?;
        let word = |at| u32::from_str_radix(&id[at..at + WORD_DIGITS], 16).expect("an id is in hex");
        let words = (0..id.len()).step_by(WORD_DIGITS).map(word).collect();
        root.sources().check_listed(&root.journal, key, 0, words)?;
    }
    root.journal.sync()?;
    let identities =
        if is_of_main { parking_lot::MutexGuard::map(root.identities.lock(), |it| it) } else { root.sources() };
    let words = (0..).map_while(|index| identities.listed(key, index).transpose());
    words.map(|word| Ok(format!("{:0WORD_DIGITS$x}", word?))).collect()
}

/// With its submodules. Both folders are canonical. `first` is the repository that the program names. Gives the commit's time.
fn check_out(
    store: &Arc<dyn SourceAccess>,
    [first, remote]: [&Remote; 2],
    commit: &str,
    (scratch, tree): (&Path, &Path),
    depth: usize,
) -> Result<FileTime> {
    let found = mirror::check_out(&store.snapshots().host_store(), remote, commit, scratch, tree)?;
    for module in found.submodules {
        let (place, shown) = (tree.join(&module.path), module.path.display());
        if depth == SUBMODULE_DEPTH_MAX {
            return fail(format!("the submodule `{shown}` is inside {SUBMODULE_DEPTH_MAX} others, which is too many"));
        }
        if !place.canonicalize().is_ok_and(|real| real == place && real != tree && real.is_dir()) {
            return fail(format!("the path of the submodule `{shown}` of `{}` is no plain folder", remote.url));
        }
        check_out(
            store,
            [first, &remote.submodule(&module.url, first)?],
            &module.commit,
            (scratch, &place),
            depth + 1,
        )?;
    }
    Ok(found.time)
}

pub struct Files {
    reader: TreeReader,
    time: FileTime,
    open: Option<(File, PathBuf, u64)>,
    folder: Arc<TempDir>,
}

impl Files {
    /// With the length of its body.
    fn next_entry(&mut self) -> Result<Option<(Entry, u64)>> {
        let Some(mut entry) = self.reader.next().transpose().cant("read", self.folder.path())? else { return Ok(None) };
        let len = if let Body::OnDisk(_, metadata) = &entry.body { metadata.len() } else { 0 };
        let header = &mut entry.header;
        // Nothing may depend on this machine's umask, disk or clock.
        if header.kind != FileKind::Symlink {
            header.mode = if header.mode & 0o100 == 0 { 0o644 } else { 0o755 };
        }
        header.layout.holes.clear();
        header.layout.folder_modes.fill(Some(0o755));
        header.notes.folder_times.fill(Some(self.time));
        (header.notes.time, header.notes.body_bytes) = (Some(self.time), Some(len));
        Ok(Some((entry, len)))
    }

    /// For a snapshot.
    pub fn unopened(mut self, root: &Root) -> impl Iterator<Item = Result<offshoot_blobs::Found>> {
        std::iter::from_fn(move || self.next_entry().transpose()).map(move |found| {
            let (Entry { header, body }, _) = found?;
            let Body::OnDisk(path, metadata) = body else { return Ok(offshoot_blobs::Found { header, body: None }) };
            let (file, version) = (offshoot_os::file_identity(&metadata), identity_in(root, &path, &metadata));
            Ok(offshoot_blobs::Found { header, body: Some(offshoot_blobs::Body::File(file, version)) })
        })
    }
}

impl Listing for Files {
    fn next(&mut self) -> Result<Option<Match>> {
        let Some((Entry { header, body }, len)) = self.next_entry()? else { return Ok(None) };
        if let Body::OnDisk(path, _) = body {
            self.open = Some((File::open(&path).cant("read", &path)?, path, len));
        }
        Ok(Some(Match { header, identity: len, len }))
    }

    fn read(&mut self, offset: u64, room: usize) -> Result<Bytes> {
        let (file, path, len) = self.open.as_ref().expect("the file has a body");
        let length = (len - offset).min(room.min(READ_BYTES_MAX) as u64) as usize;
        let data = offshoot_os::read_at(file, offset, length).cant("read", path)?;
        if data.len() < length { offshoot_state::reads::identities::changed(path.display()) } else { Ok(data.into()) }
    }

    fn memory(&self) -> Memory {
        let (held, sheddable) = self.reader.held_and_sheddable_bytes();
        Memory::held(held + sheddable)
    }
}
