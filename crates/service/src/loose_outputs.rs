//! Packs the outputs that a run has in its own folder, or in the backup of that. Their list is on the disk.

use crate::archive::{self, Joined, OUTPUT_COMMENT, SPARING_COMMENT, WAY_COMMENT, about};
use bytes::Bytes;
use offshoot_filetree::OwnedTree;
use offshoot_os::{file_identity, name_count, path_bytes, path_from_bytes};
use offshoot_storage::{BackedUpOutputs, Content, Item, PathMap, PathSet};
use std::collections::{HashMap, HashSet};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use tokio::sync::mpsc;

/// The bodies of so many entries are asked for together.
const FETCHED_TOGETHER_MAX: usize = 4096;

/// By the names of their entries.
type Comments = HashMap<PathBuf, &'static [u8]>;

pub struct LooseOutputs {
    /// Of all entries, in the run's own folder.
    pub names: PathSet,
    pub source: Source,
    /// The names of the outputs themselves, each with whether it spares a file that holds anything.
    pub tops: HashMap<PathBuf, bool>,
    /// How many finished outputs aren't in that folder.
    pub elsewhere: usize,
    /// Whether the `tops` have comments that say so, and a folder with no name is an entry too, as `.`.
    pub lists_top: bool,
}

pub enum Source {
    Disk(OwnedTree),
    Backup(BackedUpOutputs),
}

/// What an entry is.
pub enum Shape {
    Folder,
    Link,
    /// With its length.
    File(u64),
}

impl LooseOutputs {
    pub fn is_empty(&self) -> bool {
        self.names.paths().next().is_none()
    }

    pub fn is_backed_up(&self) -> bool {
        matches!(self.source, Source::Backup(_))
    }

    pub fn names(&self) -> impl Iterator<Item = io::Result<PathBuf>> {
        self.names.paths().map(|name| name.map_err(failure))
    }

    pub fn shape_of(&self, name: &Path) -> io::Result<Shape> {
        Ok(match &self.source {
            Source::Disk(tree) => match tree.look(&tree.top().join(name)).map_err(about(name))? {
                found if found.is_dir() => Shape::Folder,
                found if found.is_file() => Shape::File(found.len()),
                _ => Shape::Link,
            },
            Source::Backup(backup) => match backup.item(name).map_err(failure)?.content {
                Content::Folder => Shape::Folder,
                Content::Link(_) => Shape::Link,
                Content::File(file) => Shape::File(backup.layout_of(file).map_err(failure)?.0),
            },
        })
    }

    /// As [`archive::pack_in_parts`].
    pub fn into_parts(self, permit: impl Send + 'static) -> io::Result<mpsc::Receiver<io::Result<Bytes>>> {
        archive::pack_in_parts(permit, move |out| archive::pack(out, |archive| self.append_to(archive)))
    }

    fn append_to(&self, archive: &mut tar::Builder<impl Write>) -> io::Result<()> {
        let (comments, first_names) = (self.comments()?, FirstNames(PathMap::new().map_err(failure)?));
        let mut names =
            self.names().filter(|name| self.lists_top || !name.as_ref().is_ok_and(|it| it == Path::new("")));
        match &self.source {
            Source::Disk(tree) => names.try_for_each(|name| {
                let name = name?;
                append_from_disk(archive, tree, &name, comments.get(&name), &first_names).map_err(about(&name))
            }),
            Source::Backup(backup) => loop {
                let names = names.by_ref().take(FETCHED_TOGETHER_MAX).collect::<io::Result<Vec<_>>>()?;
                if names.is_empty() {
                    return Ok(());
                }
                append_from_backup(archive, backup, &names, &comments, &first_names)?;
            },
        }
    }

    fn comments(&self) -> io::Result<Comments> {
        let mut comments = Comments::new();
        if !self.lists_top {
            return Ok(comments);
        }
        let is_top = |name: &Path| self.tops.contains_key(name);
        let mut ways = HashSet::new();
        for (name, &spares) in &self.tops {
            if !self.names.contains(name).map_err(failure)? {
                continue;
            }
            let is_in_tree = name.ancestors().skip(1).any(is_top);
            if is_in_tree {
                ways.extend(name.ancestors().skip(1).take_while(|above| !is_top(above)));
            }
            if is_in_tree || matches!(self.shape_of(name)?, Shape::File(_)) {
                comments.insert(name.clone(), if spares { SPARING_COMMENT } else { OUTPUT_COMMENT });
            }
        }
        comments.extend(ways.iter().map(|way| (way.into(), WAY_COMMENT)));
        for name in self.names().take_while(|_| !ways.is_empty()) {
            let name = name?;
            if !ways.contains(&*name) {
                name.ancestors().take_while(|above| !is_top(above)).for_each(|above| _ = comments.remove(above));
            }
        }
        Ok(comments)
    }
}

pub fn failure(fault: impl Into<offshoot_storage::Error>) -> io::Error {
    io::Error::other(fault.into())
}

/// Of the files that have been packed.
struct FirstNames(PathMap<Vec<u8>>);

impl FirstNames {
    /// Gives the earlier name of the same file.
    fn meet(&self, file: impl std::fmt::Debug, name: &Path) -> io::Result<Option<PathBuf>> {
        let key = PathBuf::from(format!("{file:x?}"));
        if self.0.insert_if_new(&key, &path_bytes(name).into()).map_err(failure)? {
            return Ok(None);
        }
        Ok(self.0.get(&key).map_err(failure)?.map(|first| path_from_bytes(&first)))
    }
}

fn entry_name(name: &Path) -> &Path {
    if name.as_os_str().is_empty() { Path::new(".") } else { name }
}

fn append_from_disk(
    archive: &mut tar::Builder<impl Write>,
    tree: &OwnedTree,
    name: &Path,
    comment: Option<&&[u8]>,
    first_names: &FirstNames,
) -> io::Result<()> {
    let (source, name) = (tree.top().join(name), entry_name(name));
    let file = tree.look(&source)?;
    archive::append_attributes(archive, comment, file_identity(&file).modified_ns)?;
    if file.is_symlink() {
        let target = tree.read(&source, Path::read_link)?;
        return archive::append_link(archive, archive::header_of(&file), tar::EntryType::Symlink, name, &target);
    }
    if file.is_file()
        && name_count(&file) > 1
        && let Some(first) = first_names.meet(archive::version_of(&file), name)?
    {
        return archive::append_link(archive, archive::header_of(&file), tar::EntryType::Link, name, &first);
    }
    // An ACL that is out of reach narrows the mode, and gives no error that would open the way to it.
    let open = |source: &Path| source.symlink_metadata().and_then(|_| archive::open_own(source, &file));
    archive::append_own(archive, &file, name, tree.read(&source, open)?)?;
    archive::check_unchanged(&file, &tree.look(&source)?)
}

fn append_from_backup(
    archive: &mut tar::Builder<impl Write>,
    backup: &BackedUpOutputs,
    names: &[PathBuf],
    comments: &Comments,
    first_names: &FirstNames,
) -> io::Result<()> {
    let (mut entries, mut files) = (Vec::new(), Vec::new());
    for name in names {
        let (item, mut first) = (backup.item(name).map_err(failure)?, None);
        if let Content::File(file) = item.content {
            first = first_names.meet(file, name)?;
            files.extend(first.is_none().then_some(file));
        }
        entries.push((name, item, first));
    }
    let parts = backup.bodies_of(&files).map_err(failure)?.read(0..u64::MAX);
    let mut bodies = Joined::to_their_end(parts.map(|bytes| bytes.map_err(io::Error::other)));
    for (name, Item { content, mode, modified_ns, .. }, first) in entries {
        archive::append_attributes(archive, comments.get(name), modified_ns)?;
        let (mut header, name) = (tar::Header::new_gnu(), entry_name(name));
        header.set_mode(mode);
        header.set_mtime(modified_ns.div_euclid(archive::SECOND_NS).cast_unsigned());
        header.set_uid(0);
        header.set_gid(0);
        header.set_size(0);
        match (content, first) {
            (Content::Folder, _) => {
                header.set_entry_type(tar::EntryType::Directory);
                archive.append_data(&mut header, name, io::empty())
            }
            (Content::Link(target), _) => {
                archive::append_link(archive, header, tar::EntryType::Symlink, name, &path_from_bytes(&target))
            }
            (Content::File(_), Some(first)) => {
                archive::append_link(archive, header, tar::EntryType::Link, name, &first)
            }
            (Content::File(file), None) => {
                let (length, holes) = backup.layout_of(file).map_err(failure)?;
                archive::append_file(archive, header, name, (length, &holes), &mut bodies, Joined::skip)
            }
        }
        .map_err(about(name))?;
    }
    Ok(())
}
