//! Finds what has changed in the folder, and saves it.
//!
//! Sinks go on staging meanwhile, so what they have beyond their committed states may be caught half-written, as by a
//! power loss. Only the thread that commits moves acknowledged files, and it is the one that backs up.

use super::changes::{Change, Changes, Content, Item};
use super::index::Index;
use super::packs::{self, PACK_BYTES, PackWriter};
use crate::clock::now_ns;
use crate::encoding::key_of;
use crate::error::{Context, Result, found};
use crate::journal::Entry;
use crate::root::Root;
use crate::sink_state::{Kind, SinkState};
use crate::staging::Label;
use offshoot_filetree::OwnedTree;
use offshoot_graph::Location;
use offshoot_os::{FileIdentity, file_identity, file_mode, name_count, next_data, path_bytes, read_at};
use offshoot_s3::Object;
use serde::{Deserialize, Serialize};
use std::fs::{File, Metadata};
use std::path::{Path, PathBuf};

const ENTRY_CHANGES_MAX: u32 = 1024;
/// A mirror holds all that it is given at once in memory.
const UNSYNCED_ENTRIES_MAX: usize = 8;
/// As many as one request can remove.
const REMOVALS_MAX: u32 = 1000;
/// A backup of up to this many items and extents is written anew at each compaction, in place of its history.
const SNAPSHOT_ROWS_MAX: u32 = 8192;
/// A file that has changed more recently may change again and keep its times.
const CLOCK_TICK_NS_MAX: i64 = 50_000_000;

pub struct Backup {
    pub(super) packs: Object,
    pub(super) index: Index,
}

/// A file as the last backup found it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Seen {
    file: u64,
    /// A hash of its identity. `None` if it must be read again in any case.
    version: Option<u64>,
    /// What this says is acknowledged never changes, so a growing file isn't read from its start each time.
    label: Option<Label>,
}

impl Seen {
    pub fn unread(file: u64) -> Self {
        Self { file, version: None, label: None }
    }
}

impl Backup {
    /// Where its packs go. `None` unless the state is in object storage, and the folder may move.
    pub(super) fn place(root: &Root) -> Result<Option<Object>> {
        Ok(root.folder.note(packs::FOLDER)?.filter(|_| super::moving::may_move()))
    }

    /// Does nothing if an earlier root has.
    pub fn begin(root: &Root) -> Result<()> {
        let Some(packs) = Self::place(root)?.filter(|_| root.backup.lock().is_none()) else { return Ok(()) };
        *root.backup.lock() = Some(Self { packs, index: Index::new(&root.folder.path)? });
        root.journal.append(&Entry::BackedUp(Changes { is_first: true, is_last: true, list: Vec::new() }))
    }

    /// What can replace all earlier changes, if that is small.
    pub fn snapshot(&self) -> Result<Option<Changes>> {
        Ok(self.index.snapshot(SNAPSHOT_ROWS_MAX)?.map(|list| Changes { is_first: true, is_last: true, list }))
    }
}

/// Call it when the disk has been synced for these states. It is durable with the journal's next sync.
pub fn back_up<'a>(root: &Root, mut states: impl Iterator<Item = &'a SinkState> + Clone) -> Result<()> {
    let mut backup = root.backup.lock();
    let is_local = |state: &SinkState| matches!(state.kind, Kind::File | Kind::Tree | Kind::Append);
    let rolls = states.clone().any(|state| matches!(state.kind, Kind::Rolling(_)) && !Location::is_object(&state.path));
    let Some(backup) = backup.as_mut().filter(|_| rolls || states.any(is_local)) else { return Ok(()) };
    backup.index.begin()?;
    let [lasting, passing] = std::array::from_fn(|_| PackWriter::new(backup.packs.clone()));
    let tree = OwnedTree::new(root.base());
    let mut scan = Scan { root, tree, rolls, index: &backup.index, lasting, passing, changes: Vec::new(), entries: 0 };
    scan.run().and_then(|()| scan.finish()).inspect_err(|_| _ = backup.index.roll_back())
}

/// Call it once the journal is durable with the last backup.
pub fn remove_unused_packs(root: &Root) {
    let Some(backup) = &*root.backup.lock() else { return };
    while let Some(unused) = backup.index.take_unused_packs(REMOVALS_MAX).ok().filter(|packs| !packs.is_empty()) {
        packs::remove(&backup.packs, unused);
    }
}

struct Scan<'a> {
    root: &'a Root,
    tree: OwnedTree,
    /// Whether there may be new outputs that only their labels tell from other files.
    rolls: bool,
    index: &'a Index,
    lasting: PackWriter,
    /// For the files that `retain` will remove, whose packs nothing else may keep in use.
    passing: PackWriter,
    /// Those that aren't in the journal yet.
    changes: Vec<Change>,
    entries: usize,
}

impl Scan<'_> {
    fn note(&mut self, change: Change) -> Result<()> {
        self.index.apply(&change)?;
        self.changes.push(change);
        if self.changes.len() < ENTRY_CHANGES_MAX as usize {
            return Ok(());
        }
        let list = std::mem::take(&mut self.changes);
        self.root.journal.append(&Entry::BackedUp(Changes { is_first: self.entries == 0, is_last: false, list }))?;
        self.entries += 1;
        if self.entries.is_multiple_of(UNSYNCED_ENTRIES_MAX) { self.root.journal.sync() } else { Ok(()) }
    }

    fn finish(mut self) -> Result<()> {
        let mut first = Vec::new();
        while let gone = self.index.unconfirmed(&first, ENTRY_CHANGES_MAX)?
            && let Some(last) = gone.last()
        {
            first.clone_from(last);
            gone.into_iter().try_for_each(|path| self.note(Change::Remove(path)))?;
        }
        self.index.forget_unseen()?;
        let Self { root, index, lasting, passing, changes: list, entries, .. } = self;
        lasting.finish().and(passing.finish())?;
        if entries > 0 || !list.is_empty() {
            root.journal.append(&Entry::BackedUp(Changes { is_first: entries == 0, is_last: true, list }))?;
        }
        // Later changes would be told from an index that lags behind the journal.
        index.commit().inspect_err(|_| root.journal.close())
    }

    fn run(&mut self) -> Result<()> {
        let (root, staging_mark) = (self.root, format!(".offshoot-{:016x}", self.root.run_id));
        let mut folders = vec![PathBuf::new()];
        while let Some(folder) = folders.pop() {
            let place = root.base().join(&folder);
            for entry in found(self.tree.read(&place, Path::read_dir)).cant("back up", &place)?.into_iter().flatten() {
                let entry = entry.cant("back up", &place)?;
                let (name, path) = (folder.join(entry.file_name()), entry.path());
                let has_label = || self.rolls && !matches!(self.label_of(&path), Ok(None));
                let lasts = || name.to_string_lossy().contains(&staging_mark) || root.footprint.has_written(&path);
                match found(entry.file_type().or_else(|_| Ok(self.tree.look(&path)?.file_type())))
                    .cant("back up", &path)?
                {
                    Some(kind) if kind.is_dir() => folders.push(name),
                    Some(kind) if kind.is_symlink() || lasts() => self.visit(&name, &path, true)?,
                    Some(_) if self.index.item(&name)?.is_some() || has_label() => self.visit(&name, &path, false)?,
                    _ => {}
                }
            }
            self.visit(&folder, &place, true)?;
        }
        Ok(())
    }

    /// Passes over what has gone since it was listed.
    fn visit(&mut self, name: &Path, path: &Path, lasts: bool) -> Result<()> {
        let looked_ns = now_ns();
        let Some(metadata) = found(self.tree.look(path)).cant("back up", path)? else { return Ok(()) };
        let content = if metadata.is_dir() {
            Some(Content::Folder)
        } else if metadata.is_symlink() {
            found(self.tree.read(path, Path::read_link))
                .cant("back up", path)?
                .map(|target| Content::Link(path_bytes(&target).into()))
        } else {
            self.save_file(path, &metadata, looked_ns, lasts)?.map(Content::File)
        };
        let Some(content) = content else { return Ok(()) };
        let (mode, modified_ns) = (file_mode(&metadata), file_identity(&metadata).modified_ns);
        let label = self.tree.read(path, offshoot_os::label).ok().flatten();
        let item = Item { content, mode, modified_ns, label };
        match self.index.item(name)? {
            Some(known) if known == item => self.index.confirm(name),
            _ => self.note(Change::Put(path_bytes(name).into(), item)),
        }
    }

    fn label_of(&self, path: &Path) -> std::io::Result<Option<Label>> {
        self.tree.read(path, |path| Label::read(self.root.run_id, path))
    }

    /// Gives the file's number.
    fn save_file(&mut self, path: &Path, metadata: &Metadata, looked_ns: i64, lasts: bool) -> Result<Option<u64>> {
        let identity = file_identity(metadata);
        let FileIdentity { inode, size, modified_ns, changed_ns, .. } = identity;
        let version = key_of(&(identity.device, size, modified_ns, changed_ns));
        let before = match self.index.seen::<Seen>(inode)? {
            Some((other_name, true)) if name_count(metadata) > 1 => return Ok(Some(other_name.file)),
            // The inode has been freed and used again.
            Some((_, true)) => None,
            earlier => earlier.map(|(seen, _)| seen),
        };
        let mut seen = before.unwrap_or_else(|| Seen::unread(offshoot_os::random_id()));
        if seen.version != Some(version) {
            let label = self.label_of(path).ok().flatten();
            let Some(opened) = found(self.tree.read(path, offshoot_os::open_plain)).cant("back up", path)? else {
                return Ok(None);
            };
            let fixed = seen.label.zip(label).filter(|(old, new)| old.owner == new.owner);
            let fixed_len = fixed.map_or(0, |(old, new)| old.acknowledged.min(new.acknowledged).min(size));
            self.save_bytes(seen.file, (fixed_len, size), lasts, (&opened, path))?;
            seen.version = (changed_ns + CLOCK_TICK_NS_MAX < looked_ns).then_some(version);
            seen.label = label;
        }
        self.index.note_seen(inode, &seen)?;
        Ok(Some(seen.file))
    }

    /// The first `fixed_len` bytes are known to be as they were.
    fn save_bytes(
        &mut self,
        file: u64,
        (fixed_len, len): (u64, u64),
        lasts: bool,
        (opened, path): (&File, &Path),
    ) -> Result<()> {
        let read = |at, len| read_at(opened, at, len).cant("back up", path);
        let (old, mut offset, mut kept, mut added) = (self.index.extents(file)?, 0, 0, Vec::new());
        for extent in &old {
            let end = offset + u64::from(extent.len);
            if end > fixed_len && !extent.is_of(&read(offset, extent.len as usize)?) {
                break;
            }
            (offset, kept) = (end, kept + 1);
        }
        while offset < len
            && let data = next_data(opened, offset, len)
            && let end = if data.start > offset { data.start } else { data.end }
            && let bytes = read(offset, (end - offset).min(PACK_BYTES as u64) as usize)?
            && !bytes.is_empty()
        {
            added.push(if lasts { &mut self.lasting } else { &mut self.passing }.add(&bytes, data.start > offset)?);
            offset += bytes.len() as u64;
        }
        if kept < old.len() || !added.is_empty() {
            self.note(Change::Write { file, kept, added })?;
        }
        Ok(())
    }
}
