//! Built-ins that change only the headers of files.

use super::paths;
use crate::Entry;
use crate::support::state::{Added, HELD_BYTES_MAX};
use crate::support::{Stage, Started, drive, is_lenient, quoted};
use bytes::Bytes;
use offshoot_filetree::Holders;
use offshoot_graph::{EachItem, FileHeader, FileKind, Piece};
use offshoot_treatment::{Cost, Fails, Fault, Memory, Output, Reads, Start, Takes};

pub const UNDER: Entry = Entry {
    signature: "under(files: Stream<File>, folder: String) -> Stream<File>",
    doc: "The same tree under `folder`, which is relative and has no `..`. Nothing else changes: links, empty folders,\n\
          modes and times stay as they are.",
    cost: Cost::Light,
    fails: Fails::OnInput,
    takes: Takes::Declared,
    reads: Reads::Nothing,
    start: |start| {
        let folder = paths::normalize(start.args[0].as_bytes())?;
        let depth = folder.split(|&byte| byte == b'/').filter(|name| !name.is_empty()).count();
        let below = move |path: &[u8]| match depth {
            0 => Ok(Bytes::copy_from_slice(path)),
            _ => paths::normalize(&[&folder[..], b"/", path].concat()).map(Bytes::from),
        };
        relabel(start, move |file| {
            file.path = below(&file.path)?;
            file.layout.same_as = file.layout.same_as.as_deref().map(&below).transpose()?;
            add_unknown(&mut file.layout.folder_modes, depth);
            add_unknown(&mut file.notes.folder_times, depth);
            Ok(true)
        })
    },
};

pub const INSIDE: Entry = Entry {
    signature: "inside(files: Stream<File>, folder: String, optional: Bool = false) -> Stream<File>",
    doc: "The tree below `folder`, with that folder taken off each path. Other files are left out. It undoes `under`:\n\
          `build.files | inside(\"dist\")` turns `dist/app.js` into `app.js`. It fails on a hard link from `untar` to a file\n\
          outside the folder, and if the folder is a link. Unless it is `optional`, it also fails if there are files and the\n\
          folder isn't among them.",
    cost: Cost::Light,
    fails: Fails::OnInput,
    takes: Takes::Declared,
    reads: Reads::Headers,
    start: |start| {
        let mut prefix = paths::normalize(start.args[0].as_bytes())?;
        prefix.extend((!prefix.is_empty()).then_some(b'/'));
        let depth = prefix.iter().filter(|&&byte| byte == b'/').count();
        let sought = Sought { prefix: prefix.clone(), is_optional: is_lenient(start, 1), is_found: None };
        let below = move |path: &Bytes| path.starts_with(&prefix).then(|| path.slice(prefix.len()..));
        let change = move |file: &mut FileHeader, holders: &mut Holders| {
            let Some(path) = below(&file.path) else { return Ok(false) };
            if let Some(first) = file.layout.same_as.take() {
                let inner = below(&first);
                if inner.is_none() && !file.layout.has_content {
                    let why = "is a hard link to a file outside the folder, and has no content";
                    return Err(paths::refuse(&file.path, why));
                }
                file.layout.same_as = inner.or_else(|| holders.get(&first, &[]).filter(|it| **it != path).cloned());
                if file.layout.same_as.is_none() {
                    (file.layout.has_content, file.notes.has_other_names) = (false, true);
                    holders.note(&first, &[], &path);
                }
            }
            file.path = path;
            file.layout.folder_modes.drain(..depth.min(file.layout.folder_modes.len()));
            file.notes.folder_times.drain(..depth.min(file.notes.folder_times.len()));
            Ok(true)
        };
        drive(start, Relabel { change, is_kept: true, sought: Some(sought), holders: Holders::default() })
    },
};

pub const ITEM: Entry = Entry {
    signature: "_item(files: Stream<File>) -> Stream<File>",
    doc: "Notes in each file the item of `each` that it is a step of.",
    cost: Cost::Light,
    fails: Fails::Never,
    takes: Takes::Declared,
    reads: Reads::Nothing,
    start: |start| {
        let (each, number) = if let [each @ .., number, _] = start.path { (each, *number) } else { (&[][..], 0) };
        let each = blake3::hash(&each.iter().flat_map(|part| part.to_le_bytes()).collect::<Vec<_>>());
        let each = u64::from_le_bytes(*each.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        relabel(start, move |file| {
            file.notes.items.push(EachItem { each, number });
            Ok(true)
        })
    },
};

/// Adds folders above those of which something is known.
fn add_unknown<T>(known: &mut Vec<Option<T>>, count: usize) {
    if !known.is_empty() {
        known.splice(..0, (0..count).map(|_| None));
    }
}

/// `change` says whether the file is kept.
fn relabel(start: &Start<'_>, change: impl Fn(&mut FileHeader) -> Result<bool, Fault> + Send + 'static) -> Started {
    let change = move |file: &mut FileHeader, _: &mut Holders| change(file);
    drive(start, Relabel { change, is_kept: true, sought: None, holders: Holders::default() })
}

struct Relabel<Change> {
    change: Change,
    is_kept: bool,
    sought: Option<Sought>,
    /// For the files whose first names are outside that folder.
    holders: Holders,
}

/// The folder of `inside`.
struct Sought {
    /// With its `/`.
    prefix: Vec<u8>,
    is_optional: bool,
    /// `None` before the first file.
    is_found: Option<bool>,
}

impl Sought {
    fn look_at(&mut self, file: &FileHeader) -> Result<(), Fault> {
        let rest = self.prefix.strip_prefix(&file.path[..]).unwrap_or_default();
        if file.kind == FileKind::Symlink && rest.starts_with(b"/") {
            return Err(paths::refuse(&file.path, "is a link, which `inside` doesn't follow. Name the folder itself"));
        }
        let is_here = file.path.starts_with(&self.prefix) || file.kind == FileKind::Folder && rest == b"/";
        *self.is_found.get_or_insert_default() |= is_here;
        Ok(())
    }
}

impl<Change: Fn(&mut FileHeader, &mut Holders) -> Result<bool, Fault> + Send + 'static> Stage for Relabel<Change> {
    type State = (bool, Added<Option<bool>>, Added<Holders>);

    const TAKES_BODIES: bool = true;

    fn start_file(&mut self, mut header: FileHeader, out: &mut Output) -> Result<(), Fault> {
        self.sought.iter_mut().try_for_each(|sought| sought.look_at(&header))?;
        self.is_kept = (self.change)(&mut header, &mut self.holders)?;
        out.pieces.extend(self.is_kept.then(|| header.to_piece()));
        Ok(())
    }

    fn feed(&mut self, data: &mut Bytes, out: &mut Output) -> Result<(), Fault> {
        out.pieces.extend(self.is_kept.then_some(Piece::Data(std::mem::take(data))));
        Ok(())
    }

    fn passes(&mut self, _length: u64) -> bool {
        true
    }

    fn drops(&self) -> bool {
        !self.is_kept
    }

    fn end_file(&mut self, out: &mut Output) -> Result<(), Fault> {
        out.pieces.extend(self.is_kept.then_some(Piece::FileEnd));
        Ok(())
    }

    fn finish(&mut self, _: &mut Output) -> Result<(), Fault> {
        match &self.sought {
            Some(Sought { prefix, is_optional: false, is_found: Some(false) }) => Err(Fault::Failed(format!(
                "none of the files is inside {}. If that may be so, add `optional: true`",
                quoted(prefix, 200)
            ))),
            _ => Ok(()),
        }
    }

    fn memory(&self, _input_bytes: usize) -> Memory {
        Memory::held(self.holders.bytes())
    }

    fn save(&self) -> Option<Self::State> {
        let is_found = self.sought.as_ref().and_then(|sought| sought.is_found);
        (self.holders.bytes() <= HELD_BYTES_MAX).then(|| (self.is_kept, Added(is_found), Added(self.holders.clone())))
    }

    fn restore(&mut self, (is_kept, Added(is_found), Added(holders)): Self::State) {
        (self.is_kept, self.holders) = (is_kept, holders);
        self.sought.iter_mut().for_each(|sought| sought.is_found = is_found);
    }
}
