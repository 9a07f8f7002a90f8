//! Brings the folder to the state of its last backup. It holds the upload, and whatever earlier roots have left here.

use super::backup::{Backup, Seen};
use super::changes::{Content, Item};
use super::index::{Index, Order};
use super::packs::{Extent, PackReader};
use crate::error::{Context, Result, found};
use crate::root::Root;
use offshoot_filetree::remove_tree;
use offshoot_os::{file_identity, path_from_bytes, set_file_mode, write_at};
use offshoot_s3::Object;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

const OWNER_BITS: u32 = 0o700;
const FETCHED_TOGETHER_MAX: usize = 4096;

/// Does nothing unless the run makes backups and this machine has its folder.
pub fn restore(root: &Root) -> Result<()> {
    if !super::moving::may_move() || !root.base().exists() {
        return Ok(());
    }
    let Some(packs) = Backup::place(root)? else { return Ok(()) };
    let Some(mut index) = Index::read(&root.folder.path)? else { return Ok(()) };
    let mut lacking = Lacking::default();
    index.visit(Order::OutermostFirst, |name, item| {
        let file = if let Content::File(file) = item.content { Some(file) } else { None };
        let (path, extents) = (root.base().join(&name), file.map_or(Ok(Vec::new()), |file| index.extents(file))?);
        let is_there = make_way(&path, &item, &extents).cant("restore", &path)?;
        match file.filter(|_| !is_there).map(|file| index.first_name(file)).transpose()? {
            Some(first) if first == name => lacking.files.push((path, extents)),
            Some(first) => lacking.other_names.push((root.base().join(first), path)),
            None => {}
        }
        let is_full = lacking.files.len() + lacking.other_names.len() == FETCHED_TOGETHER_MAX;
        if is_full { std::mem::take(&mut lacking).make(&packs) } else { Ok(()) }
    })?;
    lacking.make(&packs)?;
    index.begin()?;
    // Innermost first, since a folder may be closed.
    index.visit(Order::InnermostFirst, |name, item| {
        let path = root.base().join(name);
        set_attributes(&path, &item).cant("restore", &path)?;
        let Content::File(file) = item.content else { return Ok(()) };
        index.note_seen(file_identity(&path.metadata().cant("restore", &path)?).inode, &Seen::unread(file))
    })?;
    index.commit()?;
    *root.backup.lock() = Some(Backup { packs, index });
    Ok(())
}

#[derive(Default)]
struct Lacking {
    files: Vec<(PathBuf, Vec<Extent>)>,
    /// Each after its file's first name.
    other_names: Vec<(PathBuf, PathBuf)>,
}

impl Lacking {
    fn make(self, packs: &Object) -> Result<()> {
        let mut packs = PackReader::new(packs.clone(), self.files.iter().flat_map(|(_, all)| all).copied().collect());
        for (path, extents) in self.files {
            let (opened, mut offset) = (File::create_new(&path).cant("restore", &path)?, 0);
            for extent in extents {
                let bytes = packs.read()?.filter(|_| !extent.is_hole()).unwrap_or_default();
                write_at(&opened, offset, &bytes).cant("restore", &path)?;
                offset += u64::from(extent.len);
            }
            opened.set_len(offset).cant("restore", &path)?;
        }
        self.other_names.iter().try_for_each(|(first, path)| fs::hard_link(first, path).cant("restore", path))
    }
}

/// Makes a folder or a link. Of a file it says whether it is there, and otherwise frees its name.
fn make_way(path: &Path, item: &Item, extents: &[Extent]) -> io::Result<bool> {
    let there = found(path.symlink_metadata())?;
    let is_right = match (&there, &item.content) {
        (None, _) => false,
        (Some(there), Content::Folder) => there.is_dir(),
        (Some(_), Content::Link(target)) => path.read_link().is_ok_and(|own| own == path_from_bytes(target)),
        (Some(there), Content::File(_)) => {
            let len: u64 = extents.iter().map(|extent| u64::from(extent.len)).sum();
            there.is_file() && there.len() == len && has_bytes(path, extents)?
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
fn has_bytes(path: &Path, extents: &[Extent]) -> io::Result<bool> {
    let (opened, mut offset) = match File::open(path) {
        // Its mode shuts its owner out, so it is fetched again.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Ok(false),
        opened => (opened?, 0),
    };
    for extent in extents {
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
