//! What travels on a connection.
//!
//! | Connection | Pieces |
//! |---|---|
//! | `Stream<Byte>` | `Data`, cut anywhere |
//! | `Stream<File>` | For each file: `FileStart`, its body as `Data`, `FileEnd` |
//! | Any other stream | `Data` that holds whole items, in the encoding of [`crate::item`] |
//! | `Block<T>` | One `Data` that holds one item |
//!
//! How `Data` is cut never affects a result, an offset or a digest.

use crate::{Value, item};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Piece {
    /// Never empty.
    Data(Bytes),
    /// An encoded [`FileHeader`].
    FileStart(Bytes),
    FileEnd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileKind {
    File,
    /// The body is the link's target.
    Symlink,
    /// The body is empty.
    Folder,
}

/// Everything about a `File` but its body.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileHeader {
    /// Relative, with `/` between its parts. Not always UTF-8.
    pub path: Bytes,
    pub kind: FileKind,
    /// Permission bits, at most `0o777`.
    pub mode: u32,
}

impl FileHeader {
    /// An ordinary file that isn't executable.
    pub fn plain(path: impl Into<Bytes>) -> Self {
        Self { path: path.into(), kind: FileKind::File, mode: 0o644 }
    }

    /// The record that a program sees: `{ executable: Bool, kind: String, mode: Int, path: String }`.
    pub fn to_value(&self) -> Value {
        let kind: &'static str = match self.kind {
            FileKind::File => "file",
            FileKind::Symlink => "symlink",
            FileKind::Folder => "folder",
        };
        let executable = self.kind == FileKind::File && self.mode & 0o100 != 0;
        let (mode, path) = (Value::Int(self.mode.into()), Value::String(self.path.clone()));
        Value::Record([Value::Bool(executable), Value::String(kind.into()), mode, path].into())
    }

    pub fn to_piece(&self) -> Piece {
        Piece::FileStart(item::to_bytes(&self.to_value()))
    }

    /// Reads the content of a [`Piece::FileStart`].
    pub fn decode(encoded: &Bytes) -> Self {
        let record = item::take(&mut encoded.clone());
        let [_, kind, mode, path] = record.as_slice() else { panic!("a file header has four fields") };
        let kind = match &kind.as_bytes()[..] {
            b"symlink" => FileKind::Symlink,
            b"folder" => FileKind::Folder,
            _ => FileKind::File,
        };
        Self { path: path.as_bytes().clone(), kind, mode: mode.as_int() as u32 }
    }
}
