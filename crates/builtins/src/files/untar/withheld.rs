//! Output that waits for the end of its archive, which may yet list a folder above it as private.

use crate::support::{Pile, room};
use offshoot_graph::{FileHeader, Piece};
use offshoot_treatment::{Fault, Output};
use std::path::{Path, PathBuf};

/// A piece's kind and length.
const PREFIX_BYTES: usize = 9;

pub struct Withheld {
    scratch: PathBuf,
    /// Pieces, each after its prefix.
    pub pile: Pile,
    is_released: bool,
    /// Whether the archive has broken off, so that the modes it had yet to list will never be known.
    is_salvaged: bool,
}

impl Withheld {
    pub fn new(scratch: &Path) -> Self {
        Self { scratch: scratch.into(), pile: Pile::default(), is_released: false, is_salvaged: false }
    }

    pub fn add(&mut self, piece: &Piece) -> Result<(), Fault> {
        let (kind, bytes) = piece.parts();
        self.is_released = false;
        self.pile.end().push(kind);
        self.pile.end().extend((bytes.len() as u64).to_le_bytes());
        self.pile.add_to_body(bytes, &self.scratch)
    }

    pub fn release(&mut self) {
        self.is_released = true;
    }

    /// Says whether there is anything to give.
    pub fn salvage(&mut self) -> bool {
        (self.is_released, self.is_salvaged) = (true, true);
        self.is_due()
    }

    pub fn is_due(&self) -> bool {
        self.is_released && !self.pile.is_empty()
    }

    pub fn give_some(&mut self, out: &mut Output) -> Result<(), Fault> {
        let goal = self.pile.len().saturating_sub(room(out));
        while self.pile.len() > goal {
            let [kind, length @ ..]: [u8; PREFIX_BYTES] = self.take(PREFIX_BYTES)?.try_into().map_err(|_| damaged())?;
            let bytes = self.take(u64::from_le_bytes(length) as usize)?;
            out.piece(match Piece::from_parts(kind, bytes.into()).ok_or_else(damaged)? {
                Piece::FileStart(header) if self.is_salvaged => in_private_folders(FileHeader::decode(&header)),
                piece => piece,
            });
        }
        Ok(())
    }

    fn take(&mut self, length: usize) -> Result<Vec<u8>, Fault> {
        let mut bytes = self.pile.take(length)?;
        // One take stops at the end of what is on disk.
        if bytes.len() < length {
            bytes.extend(self.pile.take(length - bytes.len())?);
        }
        if bytes.len() == length { Ok(bytes) } else { Err(damaged()) }
    }
}

/// Closes to all but their owner the folders above it whose modes are unknown.
fn in_private_folders(mut header: FileHeader) -> Piece {
    let modes = &mut header.layout.folder_modes;
    modes.resize(memchr::memchr_iter(b'/', &header.path).count(), None);
    modes.iter_mut().for_each(|mode| _ = mode.get_or_insert(0o700));
    header.to_piece()
}

fn damaged() -> Fault {
    Fault::Trouble("a temporary file in the engine's scratch folder is damaged".into())
}
