//! Brings the folder to the state of its last backup. It holds the upload, and whatever earlier roots have left here.

use super::backup::{Backup, Seen};
use super::index::{Content, Index, Item};
use super::packs::PackReader;
use crate::error::{Context, Result, found};
use crate::root::Root;
use offshoot_filetree::remove_tree;
use offshoot_os::{file_identity, path_from_bytes, set_file_mode, write_at};
use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::path::Path;

const OWNER_BITS: u32 = 0o700;

/// Does nothing unless the run makes backups and this machine has its folder.
pub fn restore(root: &Root) -> Result<()> {
    if !super::moving::may_move() || !root.base().exists() {
        return Ok(());
    }
    let Some(index) = Index::read(&root.folder.path)? else { return Ok(()) };
    let Some(mut backup) = Backup::new(root, index)? else { return Ok(()) };
    let items = || backup.index.items.iter().map(|(name, item)| (root.base().join(name), item));
    let (mut first_names, mut lacking, mut other_names) = (HashMap::new(), Vec::new(), Vec::new());
    for (path, item) in items() {
        let is_there = make_way(&path, item, &backup.index).cant("restore", &path)?;
        let Content::File(file) = item.content else { continue };
        match first_names.entry(file).or_insert_with(|| path.clone()) {
            _ if is_there => {}
            first if *first == path => lacking.push((path, file)),
            first => other_names.push((first.clone(), path)),
        }
    }
    let extents = lacking.iter().flat_map(|(_, file)| backup.index.extents(*file)).copied();
    let mut packs = PackReader::new(backup.packs.clone(), extents.collect());
    for (path, file) in lacking {
        let (opened, mut offset) = (File::create_new(&path).cant("restore", &path)?, 0);
        for extent in backup.index.extents(file) {
            let bytes = packs.read()?.filter(|_| !extent.is_hole()).unwrap_or_default();
            write_at(&opened, offset, &bytes).cant("restore", &path)?;
            offset += u64::from(extent.len);
        }
        opened.set_len(offset).cant("restore", &path)?;
    }
    other_names.iter().try_for_each(|(first, path)| fs::hard_link(first, path).cant("restore", path))?;
    // Innermost first, since a folder may be closed.
    items().rev().try_for_each(|(path, item)| set_attributes(&path, item).cant("restore", &path))?;
    for (file, path) in first_names {
        backup.seen.insert(file_identity(&path.metadata().cant("restore", &path)?).inode, Seen::unread(file));
    }
    *root.backup.lock() = Some(backup);
    Ok(())
}

/// Makes a folder or a link. Of a file it says whether it is there, and otherwise frees its name.
fn make_way(path: &Path, item: &Item, index: &Index) -> io::Result<bool> {
    let there = found(path.symlink_metadata())?;
    let is_right = match (&there, &item.content) {
        (None, _) => false,
        (Some(there), Content::Folder) => there.is_dir(),
        (Some(_), Content::Link(target)) => path.read_link().is_ok_and(|own| own == path_from_bytes(target)),
        (Some(there), Content::File(file)) => {
            there.is_file() && there.len() == index.len_of(*file) && has_bytes(path, index, *file)?
        }
    };
    if there.is_some() && !is_right {
        remove_tree(path)?;
    }
    match &item.content {
        Content::Folder => fs::create_dir_all(path).and_then(|()| set_file_mode(path, item.mode | OWNER_BITS))?,
        Content::Link(target) if !is_right => offshoot_os::symlink(&path_from_bytes(target), path)?,
        _ => {}
    }
    Ok(is_right)
}

/// Nothing that is restored is synced, so a power loss may have left a file with its size and without its bytes.
fn has_bytes(path: &Path, index: &Index, file: u64) -> io::Result<bool> {
    let (opened, mut offset) = (File::open(path)?, 0);
    for extent in index.extents(file) {
        if !extent.is_of(&offshoot_os::read_at(&opened, offset, extent.len as usize)?) {
            return Ok(false);
        }
        offset += u64::from(extent.len);
    }
    Ok(true)
}

fn set_attributes(path: &Path, item: &Item) -> io::Result<()> {
    if !matches!(item.content, Content::Link(_)) {
        // Not every file system has labels.
        _ = item.label.as_ref().map(|label| File::open(path).and_then(|file| offshoot_os::set_label(&file, label)));
        set_file_mode(path, item.mode)?;
    }
    offshoot_os::set_modified(path, item.modified_ns)
}
