//! `read_files`: the files of a local folder.

use super::file::{OpenFile, identity};
use super::files::{self, Listing, Match};
use super::pattern::Pattern;
use crate::encoding::key_of;
use crate::error::{Context, Result, fail};
use crate::footprint::{self, Paths};
use crate::journal::Entry;
use crate::store::Store;
use bytes::Bytes;
use offshoot_filetree::Walk;
use offshoot_graph::{FileHeader, FileKind};
use offshoot_os::path_bytes;
use offshoot_treatment::{Fault, Start, Treatment};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub fn start(store: &Arc<Store>, start: Start) -> Result<Box<dyn Treatment>> {
    let root = store.root()?;
    let excluded = start.args[1].as_slice().iter().map(|text| text.as_bytes().clone());
    let mut pattern = Pattern::new(start.args[0].as_bytes().clone(), excluded)?;
    let (name, given) = (start.args[0].to_text(), root.locate(path_bytes(&pattern.base)));
    let base = fs::canonicalize(&given).cant(&format!("read `{name}` in"), &given)?;
    if pattern.is_literal() {
        let path = root.locate(start.args[0].as_bytes());
        path.symlink_metadata().cant("read", &path)?;
    }
    for own in root.folder.own_paths() {
        if let Ok(below) = own.strip_prefix(&base) {
            let folder = below.parent().filter(|folder| !folder.as_os_str().is_empty());
            pattern.exclude_literally(path_bytes(&pattern.base.join(folder.unwrap_or(below))));
        }
    }
    let (key, glob) = (key_of(&&start.args[..2]), pattern.to_glob()?);
    root.claims.lock().read_glob(&base, key, glob.clone());
    files::start(&start, |position| {
        let walk = glob.walk(&base, position.after.as_deref());
        let (store, body, first) = (store.clone(), Body::Held(Bytes::new()), position.files);
        Ok(LocalListing { store, key, name, walk, body, first, unrecorded: Vec::new(), opened: Paths::default() })
    })
}

struct LocalListing {
    store: Arc<Store>,
    key: u64,
    name: String,
    walk: Walk,
    body: Body,
    /// The index of the first of `unrecorded`.
    first: u64,
    /// A hash of each match since the last step, and then of the end.
    unrecorded: Vec<u32>,
    /// The files among them.
    opened: Paths<footprint::Read>,
}

enum Body {
    File(OpenFile),
    Held(Bytes),
}

impl LocalListing {
    fn open(&mut self, header: FileHeader, on_disk: &Path) -> Result<Match> {
        let target = match header.kind {
            FileKind::File => {
                self.store.root()?.claims.lock().check_unwritten(on_disk)?;
                let identity = identity(&fs::metadata(on_disk).cant("read", on_disk)?);
                let file = OpenFile::open(on_disk, identity)?;
                self.opened.push(on_disk, Some(identity as u32));
                let len = file.len;
                self.body = Body::File(file);
                return Ok(Match { header, identity, len });
            }
            FileKind::Symlink => fs::read_link(on_disk).cant("read", on_disk)?,
            FileKind::Folder => PathBuf::new(),
        };
        let target = Bytes::copy_from_slice(path_bytes(&target));
        self.body = Body::Held(target.clone());
        Ok(Match { identity: key_of(&(&target, header.mode)), len: target.len() as u64, header })
    }
}

impl Listing for LocalListing {
    fn next(&mut self) -> Result<Option<Match>> {
        let found = self
            .walk
            .next()
            .transpose()
            .map_err(|error| Fault::Failed(format!("can't read `{}`: {error}", self.name)))?;
        let file = found.map(|(header, on_disk)| self.open(header, &on_disk)).transpose()?;
        let hash = key_of(&file.as_ref().map(|file| (&file.header.path, file.identity))) as u32;
        let index = self.first + self.unrecorded.len() as u64;
        if self.store.root()?.identities.lock().listed(self.key, index)?.is_some_and(|known| known != hash) {
            let place =
                file.map_or("its end".into(), |file| format!("`{}`", String::from_utf8_lossy(&file.header.path)));
            return fail(format!(
                "`{}` has changed since the run first read it: a file was changed, added or removed at {place}. \
                 Start a new run",
                self.name
            ));
        }
        self.unrecorded.push(hash);
        Ok(file)
    }

    fn read(&mut self, offset: u64, room: usize) -> Result<Bytes> {
        match &self.body {
            Body::File(file) => file.read(offset, room).map(Bytes::from),
            Body::Held(body) => Ok(body.slice(offset as usize..)),
        }
    }

    fn record(&mut self) -> Result<()> {
        let (root, first, identities) = (self.store.root()?, self.first, std::mem::take(&mut self.unrecorded));
        self.first += identities.len() as u64;
        let (opened, mut known) = (std::mem::take(&mut self.opened), root.identities.lock());
        if !identities.is_empty() && known.listed(self.key, self.first - 1)?.is_none() {
            root.footprint.note_read(opened)?;
            let entry = Entry::Listed { key: self.key, first, identities };
            root.journal.append(&entry)?;
            known.recall(&entry);
        }
        Ok(())
    }
}
