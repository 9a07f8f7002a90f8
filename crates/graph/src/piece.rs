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

use crate::file::is_header;
use crate::{Shape, Type, item};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Piece {
    /// Never empty.
    Data(Bytes),
    /// An encoded [`crate::FileHeader`].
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
            FILE_START if is_header(&bytes) => Some(Self::FileStart(bytes)),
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
            (Self::FileStart(header), Shape::Stream(Type::File)) => is_header(header),
            (Self::FileEnd, Shape::Stream(Type::File)) => true,
            (Self::FileStart(_) | Self::FileEnd, _) => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FileHeader;

    #[test]
    fn a_piece_is_made_again_from_its_parts() {
        let header = FileHeader::link(vec![b'a'; 300], "b");
        assert_eq!(FileHeader::decode(header.to_piece().parts().1), header);
        for piece in [header.to_piece(), Piece::Data("body".into()), Piece::FileEnd] {
            let (kind, bytes) = piece.parts();
            let accepted: Vec<_> = (FILE_START..=u8::MAX).filter_map(|k| Piece::from_parts(k, bytes.clone())).collect();
            assert_eq!(accepted.len(), usize::from(kind != DATA));
            assert_eq!(Piece::from_parts(kind, bytes.clone()), Some(piece.clone()));
        }
    }
}
