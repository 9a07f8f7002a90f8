//! Lets a treatment over items take files.
//!
//! The treatment sees each file's record as one item. If its output is files too, it must answer a record at once,
//! with that record or with nothing, and the whole file follows its answer.

use super::{Started, state};
use bytes::Bytes;
use offshoot_graph::{Piece, Shape, Type, file, item};
use offshoot_treatment::{Fault, Input, Memory, Output, Skim, Start, Treatment, Want};
use std::path::Path;

pub fn over_headers(start: &Start<'_>, start_inner: impl FnOnce(&Start<'_>) -> Started) -> Started {
    let is_files = |shape: &Shape| matches!(shape, Shape::Stream(Type::File));
    if !start.inputs.iter().any(is_files) {
        return start_inner(start);
    }
    let (passing, inner_state): (bool, Option<Bytes>) = state::decode(start)?.unwrap_or_default();
    state::require(!passing || is_files(start.output))?;
    Ok(Box::new(OverHeaders {
        inner: start_inner(&Start { state: inner_state.as_deref(), ..*start })?,
        takes_files: start.inputs.iter().map(is_files).collect(),
        gives_files: is_files(start.output),
        passing,
    }))
}

struct OverHeaders {
    inner: Box<dyn Treatment>,
    /// For each input.
    takes_files: Vec<bool>,
    gives_files: bool,
    /// Whether a body is on its way through.
    passing: bool,
}

impl Treatment for OverHeaders {
    fn wants(&self) -> Want {
        if self.passing { Want::Input(0) } else { self.inner.wants() }
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<(), Fault> {
        let from_files = matches!(self.wants(), Want::Input(index) if self.takes_files[index]);
        match input {
            Input::Piece(Piece::FileStart(header)) => {
                let emitted = out.pieces.len();
                self.inner.step(Input::Piece(Piece::Data(item::to_bytes(&file::record_of(&header)))), out)?;
                if let (true, [Piece::Data(_)]) = (self.gives_files, &out.pieces[emitted..]) {
                    out.pieces[emitted] = Piece::FileStart(header);
                    self.passing = true;
                }
            }
            Input::Piece(piece) if self.passing => {
                self.passing = piece != Piece::FileEnd;
                out.piece(piece);
            }
            Input::Piece(_) if from_files => {}
            input => self.inner.step(input, out)?,
        }
        Ok(())
    }

    fn skim(&mut self, _length: u64) -> Option<Skim> {
        let from_files = matches!(self.wants(), Want::Input(index) if self.takes_files[index]);
        from_files.then_some(if self.passing { Skim::Pass } else { Skim::Drop })
    }

    fn memory(&self, input_bytes: usize) -> Memory {
        self.inner.memory(input_bytes)
    }

    fn shed(&mut self, scratch: &Path) -> Result<(), Fault> {
        self.inner.shed(scratch)
    }

    fn saves_between_items(&self) -> bool {
        self.inner.saves_between_items()
    }

    fn save(&self) -> Option<Vec<u8>> {
        state::encode(&(self.passing, Some(Bytes::from(self.inner.save()?))))
    }
}
