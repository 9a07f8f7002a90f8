//! `read`: a local file.

use bytes::Bytes;
use offshoot_filetree::locate;
use offshoot_graph::FileLayout;
use offshoot_os::{file_identity, path_bytes, read_at};
use offshoot_state::access::Access;
use offshoot_state::encoding::{decode_state, encode, key_of};
use offshoot_state::error::{Context, Result, fail};
use offshoot_state::footprint::Paths;
use offshoot_state::reads::identities::changed;
use offshoot_state::reads::relinked::Relinked;
use offshoot_state::reads::unmatched;
use offshoot_state::remote::download::READ_BYTES_MAX;
use offshoot_state::root::Root;
use offshoot_state::staging::Label;
use offshoot_state::uploaded;
use offshoot_treatment::{Input, Output, Start, Treatment, Want};
use std::fs::{self, File, Metadata};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

/// Any number of sources may wait for their readers, but only this many hold a descriptor meanwhile.
const HELD_FILES_MAX: usize = 256;
static HELD_FILES: AtomicUsize = AtomicUsize::new(0);

pub fn start(store: &Arc<dyn Access>, start: Start) -> Result<Box<dyn Treatment>> {
    let root = store.root()?;
    let given = root.locate_for_reading(start.args[0].as_bytes())?;
    root.check_is_no_services_descriptor(start.args[0].as_bytes())?;
    let metadata = fs::metadata(&given).cant("read", &given)?;
    if !metadata.is_file() {
        let why = if metadata.is_dir() {
            "it is a folder. Use `read_files`"
        } else {
            "it is a pipe or a device, which can't be read again after a fault. Use `stdin()`"
        };
        return fail(format!("can't read `{}`: {why}", given.display()));
    }
    let path = fs::canonicalize(&given).cant("read", &given)?;
    root.claims.lock().read(&path)?;
    if let Ok(Some(_)) = Label::read(root.run_id, &path) {
        return root.claims.lock().read_and_written(&path);
    }
    let (identity, offset) =
        decode_state(start.state)?.unwrap_or((identity_in(root, &path, &metadata), crate::first_offset(start.args)));
    let file = OpenFile::open(root, &given, identity)?;
    unmatched::check_read(root, &path)?;
    if given != path {
        unmatched::note_ways(root, &given)?;
    }
    root.sources().check_version(&path, identity as u32)?;
    let key = key_of(&path_bytes(&given));
    if !root.sources().is_known(key)? {
        // As it was given too, in case a link is turned to another file.
        let mut paths = Paths::default();
        [&path]
            .into_iter()
            .chain((given != path).then_some(&given))
            .for_each(|it| paths.push(it, Some(identity as u32)));
        root.sources().note_read(&root.journal, paths)?;
    }
    if !root.sources().is_unchanged(&root.journal, key, identity)? {
        return changed(given.display());
    }
    Ok(Box::new(Reader { offset: offset.min(file.len), file, is_done: false }))
}

/// Any write changes a file's times, and no program can set the second of them back.
fn identity(relinked: &Relinked, metadata: &Metadata) -> u64 {
    let identity = relinked.identity_of(metadata);
    key_of(&(identity.size, identity.modified_ns, identity.changed_ns))
}

/// What a restore from a backup keeps.
fn restorable_identity(metadata: &Metadata) -> u64 {
    let identity = file_identity(metadata);
    key_of(&("uploaded", identity.size, identity.modified_ns.div_euclid(1_000_000_000)))
}

/// A file that was uploaded for the run is backed up with its state. Its content is checked when it is opened.
pub fn identity_in(root: &Root, path: &Path, metadata: &Metadata) -> u64 {
    let is_uploaded = uploaded::name_of(root, path, metadata).is_some();
    if is_uploaded { restorable_identity(metadata) } else { identity(&root.relinked, metadata) }
}

fn open_plain(path: &Path) -> Result<File> {
    match offshoot_os::open_plain(path) {
        Err(_) if fs::metadata(path).is_ok_and(|it| !it.is_file()) => changed(path.display()),
        opened => opened.cant("read", path),
    }
}

/// A file that gives only bytes of the version with one identity.
pub struct OpenFile {
    path: PathBuf,
    /// `None` if it is opened anew for each read.
    file: Option<File>,
    relinked: Arc<Relinked>,
    identity: u64,
    /// The same with the change time, which that of an uploaded file lacks.
    exact_identity: AtomicU64,
    /// The checksum of an uploaded file.
    content: Option<u64>,
    pub len: u64,
}

impl OpenFile {
    pub fn open(root: &Root, path: &Path, identity: u64) -> Result<Self> {
        let (file, relinked) = (open_plain(path)?, root.relinked.clone());
        let metadata = file.metadata().cant("read", path)?;
        let (exact_identity, len) = (self::identity(&relinked, &metadata), metadata.len());
        let content = if root.uploaded.get().is_some() && restorable_identity(&metadata) == identity {
            Some(uploaded::check_content(root, path, &metadata)?)
        } else if exact_identity == identity {
            None
        } else {
            return changed(path.display());
        };
        let exact_identity = AtomicU64::new(exact_identity);
        let mut source = Self { path: path.to_owned(), file: None, relinked, identity, exact_identity, content, len };
        if source.len == 0 && !read_at(&file, 0, 1).cant("read", path)?.is_empty() {
            return fail(format!(
                "can't read `{}`: its content isn't fixed. Use `stdin()` or a command",
                path.display()
            ));
        }
        let may_hold = HELD_FILES.fetch_update(Relaxed, Relaxed, |held| (held < HELD_FILES_MAX).then_some(held + 1));
        source.file = may_hold.is_ok().then_some(file);
        Ok(source)
    }

    /// Fails if it has changed. Gives `false` for an uploaded file of which only the change time has moved.
    fn is_untouched(&self, file: &File) -> Result<bool> {
        let metadata = file.metadata().cant("read", &self.path)?;
        let now = identity(&self.relinked, &metadata);
        if now == self.exact_identity.load(Relaxed) {
            return Ok(true);
        }
        if self.content.is_none()
            || restorable_identity(&metadata) != self.identity
            || self.content != Some(uploaded::checksum_of(file, self.len).cant("read", &self.path)?)
        {
            return changed(self.path.display());
        }
        self.exact_identity.store(now, Relaxed);
        Ok(false)
    }

    /// `offset` is in the body, which leaves the holes out.
    pub fn read_body(&self, layout: &FileLayout, offset: u64, room: usize) -> Result<Bytes> {
        let (place, run) = locate(layout, offset);
        self.read(place, run.min(room as u64) as usize).map(Bytes::from)
    }

    pub fn read(&self, offset: u64, room: usize) -> Result<Vec<u8>> {
        let length = self.len.saturating_sub(offset).min(room.min(READ_BYTES_MAX) as u64) as usize;
        let file = match &self.file {
            Some(held) => held,
            None => &open_plain(&self.path)?,
        };
        loop {
            let data = read_at(file, offset, length).cant("read", &self.path)?;
            // A writer changes the times before the bytes, so checking afterwards covers what was just read.
            if self.is_untouched(file)? {
                return if data.len() < length { changed(self.path.display()) } else { Ok(data) };
            }
        }
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        HELD_FILES.fetch_sub(self.file.is_some().into(), Relaxed);
    }
}

struct Reader {
    file: OpenFile,
    offset: u64,
    is_done: bool,
}

impl Treatment for Reader {
    fn wants(&self) -> Want {
        if self.is_done { Want::Nothing } else { Want::Room }
    }

    fn step(&mut self, _input: Input, out: &mut Output) -> Result<()> {
        let data = self.file.read(self.offset, out.room())?;
        self.offset += data.len() as u64;
        self.is_done = self.offset >= self.file.len;
        out.data(data);
        Ok(())
    }

    fn save(&self) -> Option<Vec<u8>> {
        Some(encode(&(self.file.identity, self.offset)))
    }
}
