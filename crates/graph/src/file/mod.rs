//! A file in a stream: its header, and the smaller record that programs see of it.
//!
//! A header says all that is needed to filter, list or plan for a file, so its body can travel apart from it.

mod encoding;
mod form;
mod parcel;

pub(crate) use encoding::is_header;
pub use encoding::{digested_part, record_of};
pub use form::FileForm;
pub use parcel::{FilePlaces, Parcel};

use crate::{Type, Value};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The permission bits, with setuid, setgid and sticky.
pub const MODE_BITS: u32 = 0o7777;
/// The most holes that a header lists. Any others travel as zeros.
pub const HOLES_MAX: usize = 1024;

/// The hidden field of a file's record. Its name sorts last.
pub const NUMBER_FIELD: &str = "~number";

/// Nanoseconds since 1970.
pub type FileTime = i64;
/// The finest step between times that all common file systems keep.
pub const TIME_STEP_NS: FileTime = 100;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FileKind {
    #[default]
    File,
    Symlink,
    Folder,
}

/// Everything about a `File` but its body.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FileHeader {
    /// Relative, with `/` between its parts. Not always UTF-8.
    pub path: Bytes,
    pub kind: FileKind,
    /// Within [`MODE_BITS`].
    pub mode: u32,
    pub layout: FileLayout,
    pub notes: FileNotes,
}

/// The rest of what a file is. Digests cover it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileLayout {
    /// A symbolic link's text.
    pub target: Bytes,
    /// The path of the earlier file that this is a hard link to.
    pub same_as: Option<Bytes>,
    /// Whether a link of either kind has, as its body, the content of the file that it leads to.
    pub has_content: bool,
    /// The runs of zeros that the body leaves out, in order.
    pub holes: Vec<Hole>,
    /// Of the folders in its path, outermost first, as far as they are known. A folder that holds something is no
    /// item of its own, so each file carries these, and no filter can lose them.
    pub folder_modes: Vec<Option<u32>>,
    /// The item that it stands for, if it is no real file.
    pub parcel: Option<Parcel>,
}

/// What travels with a file, but is no part of any digest or offset, and may differ between attempts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileNotes {
    /// When it was last modified.
    pub time: Option<FileTime>,
    /// Like [`FileLayout::folder_modes`].
    pub folder_times: Vec<Option<FileTime>>,
    /// The length of the body, if that was known before it.
    pub body_bytes: Option<u64>,
    /// Whether a later file may be a hard link to it.
    pub has_other_names: bool,
    /// The same for the files of one source, or of one attempt at a command: those whose times can be compared.
    pub origin: u64,
    /// The items that gave it, innermost first.
    pub items: Vec<EachItem>,
    #[serde(skip)]
    pub listing: Option<Listing>,
}

/// What `playlist` tells the sink, with each file that it gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listing {
    /// Whether it is a playlist, which replaces the earlier versions of its path.
    pub is_version: bool,
    /// How many of the latest other files, up to this one, must stay for the playlists to name no missing one.
    pub reach: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hole {
    /// Where it starts in the file's content.
    pub offset: u64,
    pub length: u64,
}

/// One item of one running `each`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EachItem {
    pub each: u64,
    pub number: u64,
}

impl FileNotes {
    /// An origin that stands for all archives.
    pub const ANY_ARCHIVE: u64 = 1;
    /// The first bits of the origin that one call of `untar` has to itself.
    const ARCHIVE_MARK: u64 = 0x746172;
    const CALL_BITS: u32 = 40;

    pub fn is_version(&self) -> bool {
        self.listing.is_some_and(|listing| listing.is_version)
    }

    /// The origin for the `untar` at this place in the running graph.
    pub fn origin_of_archive(place: &[u64]) -> u64 {
        let hash = blake3::hash(&Vec::from_iter(place.iter().flat_map(|part| part.to_le_bytes())));
        let call = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        Self::ARCHIVE_MARK << Self::CALL_BITS | call >> (u64::BITS - Self::CALL_BITS)
    }

    /// Its origin, if that tells which archive it is from, and which version of its path there. A hard link with no body may name only a file of its own.
    pub fn archive(&self) -> Option<u64> {
        Some(self.origin).filter(|origin| origin >> Self::CALL_BITS == Self::ARCHIVE_MARK)
    }

    pub fn is_unpacked(&self) -> bool {
        self.origin == Self::ANY_ARCHIVE || self.archive().is_some()
    }
}

impl FileKind {
    pub fn name(self) -> &'static str {
        match self {
            Self::File => "file",
            Self::Symlink => "symlink",
            Self::Folder => "folder",
        }
    }
}

impl FileHeader {
    pub fn new(path: impl Into<Bytes>, kind: FileKind, mode: u32) -> Self {
        Self { path: path.into(), kind, mode, ..Self::default() }
    }

    /// An ordinary file that isn't executable.
    pub fn plain(path: impl Into<Bytes>) -> Self {
        Self::new(path, FileKind::File, 0o644)
    }

    /// A link's own mode means nothing, and differs between systems.
    pub fn link(path: impl Into<Bytes>, target: impl Into<Bytes>) -> Self {
        let layout = FileLayout { target: target.into(), ..FileLayout::default() };
        Self { layout, ..Self::new(path, FileKind::Symlink, 0o777) }
    }

    /// Whether it is a link that came without the content of what it leads to.
    pub fn lacks_content(&self) -> bool {
        (self.kind == FileKind::Symlink || self.layout.same_as.is_some()) && !self.layout.has_content
    }

    /// Whether it is a link whose body is its target, as the first release stored them.
    pub fn has_target_as_body(&self) -> bool {
        self.kind == FileKind::Symlink && self.layout.target.is_empty()
    }

    pub fn shown_path(&self) -> String {
        format!("`{}`", String::from_utf8_lossy(&self.path))
    }

    /// The length of its content, unless that is known only at the end of its body. Only a plain file has any.
    pub fn size(&self) -> Option<u64> {
        match self.kind {
            FileKind::File => Some(self.notes.body_bytes?.saturating_add(self.layout.hole_bytes())),
            FileKind::Symlink | FileKind::Folder => Some(0),
        }
    }

    /// How many files after it belong to the same item.
    pub fn parcel_files(&self) -> u64 {
        self.layout.parcel.as_ref().map_or(0, |parcel| parcel.files)
    }

    /// The fields of [`Self::to_record`]. No program sees the last, which is the file's number in its [`Parcel`].
    pub fn record_fields() -> [(&'static str, Type); 7] {
        use Type::{Bool, Int, String};
        let (size, number) = (("size", Int), (NUMBER_FIELD, Int));
        [("executable", Bool), ("kind", String), ("mode", Int), ("path", String), size, ("target", String), number]
    }

    /// What a program sees. The compiler makes sure that a `size` which is read is known.
    pub fn to_record(&self) -> Value {
        if let Some(value) = self.layout.parcel.as_ref().and_then(Parcel::value) {
            return value;
        }
        let [executable, kind, mode, path] = self.basic_fields();
        let (size, target) = (self.size().unwrap_or(0) as i64, Value::String(self.layout.target.clone()));
        Value::Record([executable, kind, mode, path, Value::Int(size), target, Value::Int(0)].into())
    }

    fn basic_fields(&self) -> [Value; 4] {
        let executable = self.kind == FileKind::File && self.mode & 0o100 != 0;
        let kind = Value::String(self.kind.name().into());
        [Value::Bool(executable), kind, Value::Int(self.mode.into()), Value::String(self.path.clone())]
    }
}

impl FileLayout {
    /// Whether they are in order, apart, and within the largest file that a system can have.
    pub fn has_sound_holes(&self) -> bool {
        let end = self.holes.iter().try_fold(0, |end, hole| {
            hole.offset.checked_add(hole.length).filter(|_| hole.offset >= end && hole.length > 0)
        });
        self.holes.len() <= HOLES_MAX && end.is_some_and(|end| i64::try_from(end).is_ok())
    }

    pub fn hole_bytes(&self) -> u64 {
        self.holes.iter().map(|hole| hole.length).sum()
    }

    /// What comes at `offset` of the content: whether it is a hole, and for how long. Data after the last hole has no
    /// known end.
    pub fn run_at(&self, offset: u64) -> (bool, u64) {
        match self.holes.get(self.holes.partition_point(|hole| hole.offset + hole.length <= offset)) {
            Some(hole) if hole.offset <= offset => (true, hole.offset + hole.length - offset),
            Some(hole) => (false, hole.offset - offset),
            None => (false, u64::MAX),
        }
    }

    /// Where the body's byte at `offset` is in the content.
    pub fn content_offset(&self, offset: u64) -> u64 {
        self.holes.iter().fold(offset, |offset, hole| if hole.offset <= offset { offset + hole.length } else { offset })
    }
}
