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

use crate::{Shape, Type, Value, View, item};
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

const DATA: u8 = 0;
const FILE_START: u8 = 1;
const FILE_END: u8 = 2;

static NO_BYTES: Bytes = Bytes::new();

impl Piece {
    /// Its kind and its bytes, for a message or a file.
    pub fn parts(&self) -> (u8, &Bytes) {
        match self {
            Self::Data(data) => (DATA, data),
            Self::FileStart(header) => (FILE_START, header),
            Self::FileEnd => (FILE_END, &NO_BYTES),
        }
    }

    /// How many bytes it holds.
    pub fn size(&self) -> usize {
        self.parts().1.len()
    }

    /// The reverse of [`Self::parts`], or `None` if no piece has these parts.
    pub fn from_parts(kind: u8, bytes: Bytes) -> Option<Self> {
        match kind {
            DATA if !bytes.is_empty() => Some(Self::Data(bytes)),
            FILE_START if header_fields(&bytes).is_some() => Some(Self::FileStart(bytes)),
            FILE_END if bytes.is_empty() => Some(Self::FileEnd),
            _ => None,
        }
    }

    /// Whether a connection of this shape could carry it.
    pub fn fits(&self, shape: &Shape) -> bool {
        match (self, shape) {
            (Self::Data(data), Shape::Stream(Type::Byte | Type::File)) => !data.is_empty(),
            (Self::Data(data), Shape::Stream(ty)) => item::count(data, ty) > Some(0),
            (Self::Data(data), Shape::Block(ty)) => item::count(data, ty) == Some(1),
            (Self::FileStart(header), Shape::Stream(Type::File)) => header_fields(header).is_some(),
            (Self::FileEnd, Shape::Stream(Type::File)) => true,
            (Self::FileStart(_) | Self::FileEnd, _) => false,
        }
    }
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

    /// Reads the content of a [`Piece::FileStart`]. A malformed one, which [`Piece::from_parts`] never lets in, has
    /// an empty path, and so can't be written anywhere.
    pub fn decode(encoded: &Bytes) -> Self {
        let Some((kind, mode, path)) = header_fields(encoded) else { return Self::plain("") };
        let kind = match kind {
            b"symlink" => FileKind::Symlink,
            b"folder" => FileKind::Folder,
            _ => FileKind::File,
        };
        Self { path: encoded.slice_ref(path), kind, mode: mode as u32 }
    }
}

/// The kind, mode and path in an encoded header.
fn header_fields(encoded: &[u8]) -> Option<(&[u8], i64, &[u8])> {
    let [View::Bool(_), View::String(kind), View::Int(mode), View::String(path)] = item::flat_record(encoded)? else {
        return None;
    };
    Some((kind, mode, path))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_is_made_again_from_its_parts() {
        let header = FileHeader { path: vec![b'a'; 300].into(), kind: FileKind::Symlink, mode: 0o777 };
        assert_eq!(FileHeader::decode(header.to_piece().parts().1), header);
        for piece in [header.to_piece(), Piece::Data("body".into()), Piece::FileEnd] {
            let (kind, bytes) = piece.parts();
            let accepted: Vec<_> = (FILE_START..=u8::MAX).filter_map(|k| Piece::from_parts(k, bytes.clone())).collect();
            assert_eq!(accepted.len(), usize::from(kind != DATA));
            assert_eq!(Piece::from_parts(kind, bytes.clone()), Some(piece.clone()));
        }
    }

    #[test]
    fn a_damaged_header_is_refused_or_is_another_header() {
        let whole = FileHeader::plain(vec![b'a'; 250]).to_piece().parts().1.clone();
        for place in 0..whole.len() {
            assert_eq!(Piece::from_parts(FILE_START, whole.slice(..place)), None);
            for byte in 0..=u8::MAX {
                let damaged = Bytes::from([&whole[..place], &[byte], &whole[place + 1..]].concat());
                let is_accepted = Piece::from_parts(FILE_START, damaged.clone()).is_some();
                assert_eq!(is_accepted, !FileHeader::decode(&damaged).path.is_empty());
            }
        }
    }
}
