//! Describes the matches of a walk as the files of a stream.

use crate::walk::{Found, Place, mode_of};
use crate::{Walk, about, holes};
use bytes::Bytes;
use offshoot_graph::{FileForm, FileHeader, FileKind, FileTime};
use offshoot_os::{FileIdentity, file_identity, may_have_holes, name_count, path_bytes, path_from_bytes};
use std::collections::HashMap;
use std::fs::{self, Metadata};
use std::io;
use std::path::{Path, PathBuf};

/// For the first names of files that have others. Beyond this, further hard links become copies.
const NAME_BYTES_MAX: usize = 8 << 20;
const NAME_OVERHEAD_BYTES: usize = 96;

pub struct TreeReader {
    walk: Walk,
    form: FileForm,
    origin: u64,
    /// `None` until a file with several names is met.
    names: Option<FirstNames>,
    /// The walk's folder, if that is about to be removed.
    left: Option<PathBuf>,
}

/// A match of which only the path is known, and the mode and time of each folder that it is in.
pub struct Sighting {
    place: Place,
    folders: Vec<(u32, FileTime)>,
}

/// A match with all that doesn't depend on the reader, or on other matches.
pub struct Seen {
    header: FileHeader,
    on_disk: PathBuf,
    metadata: Metadata,
}

pub struct Entry {
    pub header: FileHeader,
    pub body: Body,
}

pub enum Body {
    Empty,
    /// The content of this file, without the header's holes. See [`crate::locate`].
    OnDisk(PathBuf, Metadata),
}

/// The first path of a file, and how many of its names are still to come. A mount over several volumes repeats inode
/// numbers, so sizes and times must agree too.
#[derive(Default)]
struct FirstNames {
    known: HashMap<FileIdentity, (Bytes, u64)>,
    /// In a command's folder, a `shared` file's change time moves whenever another command gets a link to it.
    has_steady_change_times: bool,
    bytes: usize,
}

impl TreeReader {
    /// `origin` is for [`offshoot_graph::FileNotes::origin`].
    pub fn new(walk: Walk, form: FileForm, origin: u64) -> Self {
        Self { walk, form, origin, names: None, left: None }
    }

    /// For a walk of a `folder` that won't last. A link that leads into it by an absolute path is given a relative one,
    /// which holds wherever the tree is put.
    pub fn leaving(self, folder: PathBuf) -> Self {
        Self { left: Some(folder), ..self }
    }

    pub fn walk_mut(&mut self) -> &mut Walk {
        &mut self.walk
    }

    /// What it can't do without, and what [`Walk::shed`] frees.
    pub fn held_and_sheddable_bytes(&self) -> (usize, usize) {
        (self.names.as_ref().map_or(0, |names| names.bytes), self.walk.key_bytes())
    }

    fn target_of(&self, path: &[u8], on_disk: &Path) -> io::Result<Vec<u8>> {
        let target = fs::read_link(on_disk)?;
        let inside = self.left.as_ref().filter(|_| target.is_absolute()).and_then(|folder| {
            target.strip_prefix(folder).ok().or_else(|| target.strip_prefix(folder.canonicalize().ok()?).ok())
        });
        let Some(inside) = inside else { return Ok(path_bytes(&target).to_vec()) };
        Ok(path_bytes(&way_between(&path_from_bytes(path), inside)).to_vec())
    }

    /// Parts the walk from the reader, so that other threads can [look](Sighting::look) at the matches. Each must then be
    /// [described](Self::describe), in order.
    pub fn sightings(&mut self) -> impl Iterator<Item = io::Result<Sighting>> + use<> {
        let ended = self.walk.ended();
        let mut walk = std::mem::replace(&mut self.walk, ended);
        std::iter::from_fn(move || Sighting::next_in(&mut walk))
    }

    pub fn describe(&mut self, seen: Seen) -> io::Result<Entry> {
        let path = seen.header.path.clone();
        self.add_content(seen).map_err(|error| about(&path, error))
    }

    fn add_content(&mut self, Seen { mut header, on_disk, metadata }: Seen) -> io::Result<Entry> {
        if header.kind == FileKind::Symlink {
            header.layout.target = self.target_of(&header.path, &on_disk)?.into();
        }
        let content = self.content_of(&mut header, on_disk, &metadata)?;
        let mut length = 0;
        if let Some((path, metadata)) = &content {
            header.layout.has_content = header.lacks_content();
            if may_have_holes(metadata) {
                header.layout.holes = holes::find(&offshoot_os::open_plain(path)?, metadata.len())?;
            }
            length = metadata.len() - header.layout.hole_bytes();
        }
        header.notes.time = Some(file_identity(&metadata).modified_ns);
        (header.notes.body_bytes, header.notes.origin) = (Some(length), self.origin);
        let body = content.map_or(Body::Empty, |(path, metadata)| Body::OnDisk(path, metadata));
        Ok(Entry { header, body })
    }

    /// The file whose content is the match's body, if it has one. It notes hard links in the header.
    fn content_of(
        &mut self,
        header: &mut FileHeader,
        on_disk: PathBuf,
        metadata: &Metadata,
    ) -> io::Result<Option<(PathBuf, Metadata)>> {
        Ok(match header.kind {
            FileKind::File => {
                if name_count(metadata) > 1 {
                    header.layout.same_as = self.first_names()?.meet(&header.path, metadata);
                    header.notes.has_other_names = self.form > FileForm::Tree;
                }
                (header.layout.same_as.is_none() || self.form > FileForm::Tree).then(|| (on_disk, metadata.clone()))
            }
            // Nothing says that this link's `data` is wanted, so one that can't be read fails only if it is.
            FileKind::Symlink if self.form == FileForm::Readable && self.walk.follows_links() => {
                if !self.walk.may_read_through(&on_disk)? {
                    return Ok(None);
                }
                let found = fs::canonicalize(&on_disk).and_then(|path| fs::metadata(&path).map(|file| (path, file)));
                found.ok().filter(|(path, file)| {
                    file.is_file() && self.walk.may_link_to(path) && offshoot_os::open_plain(path).is_ok()
                })
            }
            FileKind::Symlink | FileKind::Folder => None,
        })
    }

    /// A walk that started part of the way must first meet what it passed over.
    fn first_names(&mut self) -> io::Result<&mut FirstNames> {
        let empty = FirstNames { has_steady_change_times: self.walk.follows_links(), ..FirstNames::default() };
        let names = match self.names.take() {
            Some(names) => names,
            None => self.walk.passed_over().try_fold(empty, |mut names, found| {
                let Found { path, metadata, .. } = found?;
                if metadata.is_file() && name_count(&metadata) > 1 {
                    names.meet(&path, &metadata);
                }
                io::Result::Ok(names)
            })?,
        };
        Ok(self.names.insert(names))
    }
}

/// The relative target by which a link leads to a place in the same tree.
pub fn way_between(link: &Path, place: &Path) -> PathBuf {
    let from = link.parent().unwrap_or(link);
    let shared = from.iter().zip(place).take_while(|(own, other)| own == other).count();
    let way = PathBuf::from_iter(from.iter().skip(shared).map(|_| "..".as_ref()).chain(place.iter().skip(shared)));
    if way.as_os_str().is_empty() { ".".into() } else { way }
}

impl Iterator for TreeReader {
    type Item = io::Result<Entry>;

    fn next(&mut self) -> Option<Self::Item> {
        let seen = Sighting::next_in(&mut self.walk)?.and_then(Sighting::look);
        Some(seen.inspect_err(|_| self.walk = self.walk.ended()).and_then(|seen| self.describe(seen)))
    }
}

impl Sighting {
    fn next_in(walk: &mut Walk) -> Option<io::Result<Self>> {
        Some(walk.next_place()?.map(|place| Self { place, folders: walk.folders().collect() }))
    }

    pub fn path_bytes(&self) -> usize {
        self.place.on_disk.as_os_str().len()
    }

    pub fn look(self) -> io::Result<Seen> {
        let Found { path, on_disk, metadata } = self.place.look()?;
        let mut header = if metadata.is_symlink() {
            FileHeader::link(path, Vec::new())
        } else {
            let mode = mode_of(&on_disk, &metadata).map_err(|error| about(&path, error))?;
            FileHeader::new(path, if metadata.is_dir() { FileKind::Folder } else { FileKind::File }, mode)
        };
        (header.layout.folder_modes, header.notes.folder_times) =
            self.folders.into_iter().map(|(mode, time)| (Some(mode), Some(time))).unzip();
        Ok(Seen { header, on_disk, metadata })
    }
}

impl Seen {
    /// Its place and length, if it is a plain file without holes.
    pub fn whole_file(&self) -> Option<(&Path, u64)> {
        (self.metadata.is_file() && !may_have_holes(&self.metadata)).then(|| (&*self.on_disk, self.metadata.len()))
    }
}

impl FirstNames {
    /// Gives the earlier path of the same file.
    fn meet(&mut self, path: &Bytes, metadata: &Metadata) -> Option<Bytes> {
        let mut key = file_identity(metadata);
        if !self.has_steady_change_times {
            key.changed_ns = 0;
        }
        let Some((first, left)) = self.known.get_mut(&key) else {
            if self.bytes < NAME_BYTES_MAX {
                self.bytes += path.len() + NAME_OVERHEAD_BYTES;
                self.known.insert(key, (path.clone(), name_count(metadata) - 1));
            }
            return None;
        };
        let first = first.clone();
        *left -= 1;
        if *left == 0 {
            self.bytes -= first.len() + NAME_OVERHEAD_BYTES;
            self.known.remove(&key);
        }
        Some(first)
    }
}
