//! Finds what has changed in the folder, and saves it.
//!
//! Sinks go on staging meanwhile, so what they have beyond their committed states may be caught half-written, as by a
//! power loss. Only the thread that commits moves acknowledged files, and it is the one that backs up.

use super::index::{Change, Changes, Content, Index, Item};
use super::packs::{self, PACK_BYTES, PackWriter};
use crate::error::{Context, Result, found};
use crate::journal::Entry;
use crate::root::Root;
use crate::sinks::{Kind, SinkState};
use crate::staging::Label;
use crate::store::now_ns;
use offshoot_graph::Location;
use offshoot_os::{FileIdentity, file_identity, file_mode, name_count, path_bytes, read_at};
use offshoot_s3::Object;
use std::collections::{HashMap, HashSet};
use std::fs::{File, Metadata};
use std::path::{Path, PathBuf};

const ENTRY_CHANGES_MAX: usize = 1024;
/// A file that has changed more recently may change again and keep its times.
const CLOCK_TICK_NS_MAX: i64 = 50_000_000;

pub struct Backup {
    pub(super) packs: Object,
    pub(super) index: Index,
    /// By inode.
    pub(super) seen: HashMap<u64, Seen>,
}

/// A file as the last backup found it.
#[derive(Clone, Copy)]
pub(super) struct Seen {
    file: u64,
    /// `None` if it must be read again in any case.
    identity: Option<FileIdentity>,
    /// What this says is acknowledged never changes, so a growing file isn't read from its start each time.
    label: Option<Label>,
}

impl Seen {
    pub fn unread(file: u64) -> Self {
        Self { file, identity: None, label: None }
    }
}

impl Backup {
    /// `None` unless the state is in object storage, and the folder may move.
    pub(super) fn new(root: &Root, index: Index) -> Result<Option<Self>> {
        let packs = root.folder.note(packs::FOLDER)?.filter(|_| super::moving::may_move());
        Ok(packs.map(|packs| Self { packs, index, seen: HashMap::new() }))
    }

    /// Does nothing if an earlier root has.
    pub fn begin(root: &Root) -> Result<()> {
        let Some(backup) = Self::new(root, Index::default())?.filter(|_| root.backup.lock().is_none()) else {
            return Ok(());
        };
        *root.backup.lock() = Some(backup);
        root.journal.append(&Entry::BackedUp(Changes { is_first: true, is_last: true, list: Vec::new() }))
    }
}

/// Call it when the disk has been synced for these states. It is durable with the journal's next sync.
pub fn back_up<'a>(root: &Root, mut states: impl Iterator<Item = &'a SinkState> + Clone) -> Result<()> {
    let mut backup = root.backup.lock();
    let is_local = |state: &SinkState| matches!(state.kind, Kind::File | Kind::Tree | Kind::Append);
    let rolls = states.clone().any(|state| matches!(state.kind, Kind::Rolling(_)) && !Location::is_object(&state.path));
    let Some(backup) = backup.as_mut().filter(|_| rolls || states.any(is_local)) else { return Ok(()) };
    let packs = PackWriter::new(backup.packs.clone());
    let mut scan =
        Scan { root, rolls, last: backup, packs, seen: HashMap::new(), names: HashSet::new(), changes: Vec::new() };
    scan.run()?;
    let Scan { packs, seen, names, mut changes, .. } = scan;
    packs.finish()?;
    let gone = backup.index.items.keys().filter(|name| !names.contains(*name));
    changes.extend(gone.map(|name| Change::Remove(path_bytes(name).into())));
    let parts = changes.len().div_ceil(ENTRY_CHANGES_MAX);
    for (number, list) in (1..).zip(changes.chunks(ENTRY_CHANGES_MAX)) {
        let part = Changes { is_first: number == 1, is_last: number == parts, list: list.into() };
        root.journal.append(&Entry::BackedUp(part))?;
    }
    changes.into_iter().for_each(|change| backup.index.apply(change));
    backup.seen = seen;
    Ok(())
}

struct Scan<'a> {
    root: &'a Root,
    /// Whether there may be new outputs that only their labels tell from other files.
    rolls: bool,
    last: &'a Backup,
    packs: PackWriter,
    seen: HashMap<u64, Seen>,
    names: HashSet<PathBuf>,
    changes: Vec<Change>,
}

impl Scan<'_> {
    fn run(&mut self) -> Result<()> {
        let (root, staging_mark) = (self.root, format!(".offshoot-{:016x}", self.root.run_id));
        let mut folders = vec![PathBuf::new()];
        while let Some(folder) = folders.pop() {
            let place = root.base().join(&folder);
            for entry in found(place.read_dir()).cant("back up", &place)?.into_iter().flatten() {
                let entry = entry.cant("back up", &place)?;
                let (name, path) = (folder.join(entry.file_name()), entry.path());
                let has_label = || self.rolls && !matches!(Label::read(root.run_id, &path), Ok(None));
                let is_own = || {
                    root.footprint.has_written(&path) || has_label() || name.to_string_lossy().contains(&staging_mark)
                };
                match found(entry.file_type()).cant("back up", &path)? {
                    Some(kind) if kind.is_dir() => folders.push(name),
                    Some(kind) if kind.is_symlink() || self.last.index.items.contains_key(&name) || is_own() => {
                        self.visit(name, &path)?;
                    }
                    _ => {}
                }
            }
            self.visit(folder, &place)?;
        }
        Ok(())
    }

    /// Passes over what has gone since it was listed.
    fn visit(&mut self, name: PathBuf, path: &Path) -> Result<()> {
        let looked_ns = now_ns();
        let Some(metadata) = found(path.symlink_metadata()).cant("back up", path)? else { return Ok(()) };
        let content = if metadata.is_dir() {
            Some(Content::Folder)
        } else if metadata.is_symlink() {
            found(path.read_link()).cant("back up", path)?.map(|target| Content::Link(path_bytes(&target).into()))
        } else {
            self.save_file(path, &metadata, looked_ns)?.map(Content::File)
        };
        let Some(content) = content else { return Ok(()) };
        let (mode, modified_ns) = (file_mode(&metadata), file_identity(&metadata).modified_ns);
        let item = Item { content, mode, modified_ns, label: offshoot_os::label(path).ok().flatten() };
        if self.last.index.items.get(&name) != Some(&item) {
            self.changes.push(Change::Put(path_bytes(&name).into(), item));
        }
        self.names.insert(name);
        Ok(())
    }

    /// Gives the file's number.
    fn save_file(&mut self, path: &Path, metadata: &Metadata, looked_ns: i64) -> Result<Option<u64>> {
        let identity = file_identity(metadata);
        let before = match self.seen.get(&identity.inode) {
            Some(other_name) if name_count(metadata) > 1 => return Ok(Some(other_name.file)),
            // The inode has been freed and used again.
            Some(_) => None,
            None => self.last.seen.get(&identity.inode).copied(),
        };
        let mut seen = before.unwrap_or_else(|| Seen::unread(offshoot_os::random_id()));
        if seen.identity != Some(identity) {
            let label = Label::read(self.root.run_id, path).ok().flatten();
            let Some(opened) = found(File::open(path)).cant("back up", path)? else { return Ok(None) };
            let fixed = seen.label.zip(label).filter(|(old, new)| old.owner == new.owner);
            let fixed_len = fixed.map_or(0, |(old, new)| old.acknowledged.min(new.acknowledged).min(identity.size));
            self.save_bytes(seen.file, fixed_len, identity.size, |at, len| {
                read_at(&opened, at, len).cant("back up", path)
            })?;
            seen.identity = (identity.changed_ns + CLOCK_TICK_NS_MAX < looked_ns).then_some(identity);
            seen.label = label;
        }
        self.seen.insert(identity.inode, seen);
        Ok(Some(seen.file))
    }

    /// The first `fixed_len` bytes are known to be as they were.
    fn save_bytes(
        &mut self,
        file: u64,
        fixed_len: u64,
        len: u64,
        read: impl Fn(u64, usize) -> Result<Vec<u8>>,
    ) -> Result<()> {
        let (old, mut offset, mut kept, mut added) = (self.last.index.extents(file), 0, 0, Vec::new());
        for extent in old {
            let end = offset + u64::from(extent.len);
            if end > fixed_len && !extent.is_of(&read(offset, extent.len as usize)?) {
                break;
            }
            (offset, kept) = (end, kept + 1);
        }
        while offset < len
            && let bytes = read(offset, (len - offset).min(PACK_BYTES as u64) as usize)?
            && !bytes.is_empty()
        {
            added.push(self.packs.add(&bytes)?);
            offset += bytes.len() as u64;
        }
        if kept < old.len() || !added.is_empty() {
            self.changes.push(Change::Write { file, kept, added });
        }
        Ok(())
    }
}
