//! Turns a sorted listing into a `Stream<File>`, wherever the files are.

use bytes::Bytes;
use offshoot_graph::{FileHeader, Piece};
use offshoot_state::encoding::{decode_state_and_rest, encode};
use offshoot_state::error::{Result, fail};
use offshoot_state::reads::identities::changed;
use offshoot_state::reads::pattern::{is_optional, no_match};
use offshoot_treatment::{Input, Memory, Output, Start, Treatment, Want};
use serde::{Deserialize, Serialize};
use std::path::Path;

/// What a file's two pieces count for against a step's room, so that a step over tiny files is short too.
const FILE_COST_BYTES: usize = 1024;

pub struct Match {
    pub header: FileHeader,
    pub identity: u64,
    pub len: u64,
}

pub trait Listing: Send {
    /// Moves to the next file.
    fn next(&mut self) -> Result<Option<Match>>;

    /// Some bytes of that file, from an offset below its length.
    fn read(&mut self, offset: u64, room: usize) -> Result<Bytes>;

    /// How far that file has been compared with its checksum, for a checkpoint.
    fn save_comparison(&self) -> Vec<u8> {
        Vec::new()
    }

    fn restore_comparison(&mut self, _offset: u64, _saved: &[u8]) -> Result<()> {
        Ok(())
    }

    /// As the program writes its path.
    fn has_folder(&self, _path: &[u8]) -> bool {
        false
    }

    /// Called before anything that has been listed is emitted.
    fn record(&mut self) -> Result<()> {
        Ok(())
    }

    fn memory(&self) -> Memory {
        Memory::default()
    }

    fn shed(&mut self) {}
}

#[derive(Default, Serialize, Deserialize)]
pub struct Position {
    /// How many files have ended, and the path of the last.
    pub files: u64,
    pub after: Option<Bytes>,
    /// The path, identity and offset of a file that has started.
    open: Option<(Bytes, u64, u64)>,
}

/// `list` starts a listing that goes on from a position.
pub fn start<L: Listing + 'static>(
    start: &Start,
    list: impl FnOnce(&Position) -> Result<L>,
) -> Result<Box<dyn Treatment>> {
    let (position, compared) = decode_state_and_rest(start.state)?;
    let position: Position = position.unwrap_or_default();
    let (mut listing, mut len) = (list(&position)?, 0);
    if let Some((path, identity, offset)) = &position.open {
        match listing.next()? {
            Some(file) if file.header.path == path && file.identity == *identity => len = file.len,
            _ => return changed(String::from_utf8_lossy(path)),
        }
        listing.restore_comparison(*offset, compared)?;
    }
    // Written for a shell, it would match nothing without a word.
    let is_for_shell = offshoot_filetree::refuse_braces(start.args[0].as_bytes()).is_err()
        && !offshoot_filetree::braced_folder(start.args[0].as_bytes()).is_some_and(|path| listing.has_folder(path));
    let required = (!is_optional(start.args) || is_for_shell).then(|| start.args[0].to_text());
    Ok(Box::new(Files { listing, position, required, len, is_done: false }))
}

struct Files<L> {
    listing: L,
    position: Position,
    /// The glob, unless it may match nothing.
    required: Option<String>,
    /// Of the open file.
    len: u64,
    is_done: bool,
}

impl<L: Listing> Treatment for Files<L> {
    fn wants(&self) -> Want {
        if self.is_done { Want::Nothing } else { Want::Room }
    }

    fn step(&mut self, _input: Input, out: &mut Output) -> Result<()> {
        let mut room = out.room().min(offshoot_state::remote::download::READ_BYTES_MAX);
        while room > 0 && !self.is_done {
            match &mut self.position.open {
                None => {
                    let file = self.listing.next()?;
                    self.is_done = file.is_none();
                    if let (None, 0, Some(glob)) = (&file, self.position.files, &self.required) {
                        return fail(no_match(glob));
                    }
                    if let Some(Match { header, identity, len }) = file {
                        out.piece(header.to_piece());
                        (self.position.open, self.len) = (Some((header.path, identity, 0)), len);
                        room = room.saturating_sub(FILE_COST_BYTES);
                    }
                }
                Some((_, _, offset)) if *offset < self.len => {
                    let data = self.listing.read(*offset, room)?;
                    *offset += data.len() as u64;
                    room = room.saturating_sub(data.len());
                    out.data(data);
                }
                Some((path, ..)) => {
                    self.position = Position { files: self.position.files + 1, after: Some(path.clone()), open: None };
                    out.piece(Piece::FileEnd);
                }
            }
        }
        self.listing.record()
    }

    fn memory(&self, _: usize) -> Memory {
        self.listing.memory()
    }

    fn shed(&mut self, _: &Path) -> Result<()> {
        self.listing.shed();
        Ok(())
    }

    fn save(&self) -> Option<Vec<u8>> {
        Some([encode(&self.position), self.listing.save_comparison()].concat())
    }
}
