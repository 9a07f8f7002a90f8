//! The result of a `write_files`: the bodies of its plain files, each counted under its first name only. Whether a link
//! has a body depends on who else reads the stream, so the bytes that pass can't be the measure.

use offshoot_graph::{FileHeader, FileKind, Piece};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Tally {
    pub bytes: u64,
    /// Whether the last file to start counts.
    is_counting: bool,
}

impl Tally {
    pub fn add(&mut self, piece: &Piece) {
        match piece {
            Piece::FileStart(header) => {
                let FileHeader { kind, layout, .. } = FileHeader::decode(header);
                self.is_counting = kind == FileKind::File && layout.same_as.is_none();
            }
            Piece::Data(data) if self.is_counting => self.bytes += data.len() as u64,
            Piece::Data(_) | Piece::FileEnd => {}
        }
    }
}
