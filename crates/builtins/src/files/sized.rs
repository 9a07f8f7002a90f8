//! Finds the size of a file whose header doesn't have it.

use crate::Entry;
use crate::support::{Pile, Stage, drive, room};
use bytes::Bytes;
use offshoot_graph::{FileHeader, Piece};
use offshoot_treatment::{Cost, Fails, Fault, Memory, Output, Reads, Takes};
use std::path::{Path, PathBuf};

pub const SIZED: Entry = Entry {
    signature: "_sized(files: Stream<File>) -> Stream<File>",
    doc: "The same files, each with its size. One that lacks it waits until it is complete.",
    cost: Cost::Heavy,
    fails: Fails::Never,
    takes: Takes::Declared,
    reads: Reads::Headers,
    start: |start| drive(start, Sizing { scratch: start.scratch.into(), waiting: None, body: Pile::default() }),
};

struct Sizing {
    scratch: PathBuf,
    waiting: Option<FileHeader>,
    /// That of the file which waits, or what is left to give of the one that did.
    body: Pile,
}

impl Stage for Sizing {
    type State = ();

    const MAY_HOLD_MUCH: bool = true;
    const TAKES_BODIES: bool = true;

    fn start_file(&mut self, header: FileHeader, out: &mut Output) -> Result<(), Fault> {
        match header.size() {
            Some(_) => out.piece(header.to_piece()),
            None => self.waiting = Some(header),
        }
        Ok(())
    }

    fn feed(&mut self, data: &mut Bytes, out: &mut Output) -> Result<(), Fault> {
        let data = std::mem::take(data);
        if self.waiting.is_some() {
            return self.body.add_to_body(&data, &self.scratch);
        }
        out.data(data);
        Ok(())
    }

    fn passes(&mut self, _length: u64) -> bool {
        self.waiting.is_none()
    }

    fn end_file(&mut self, out: &mut Output) -> Result<(), Fault> {
        if let Some(mut header) = self.waiting.take() {
            header.notes.body_bytes = Some(self.body.len() as u64);
            out.piece(header.to_piece());
        }
        self.flush(out)
    }

    fn has_backlog(&self) -> bool {
        self.waiting.is_none() && !self.body.is_empty()
    }

    fn flush(&mut self, out: &mut Output) -> Result<(), Fault> {
        out.data(self.body.take(room(out))?);
        out.pieces.extend(self.body.is_empty().then_some(Piece::FileEnd));
        Ok(())
    }

    fn memory(&self, input_bytes: usize) -> Memory {
        self.body.memory(input_bytes)
    }

    fn shed(&mut self, scratch: &Path) -> Result<(), Fault> {
        self.body.shed(scratch)
    }

    fn save(&self) -> Option<()> {
        self.waiting.is_none().then_some(())
    }

    fn restore(&mut self, (): ()) {}
}
