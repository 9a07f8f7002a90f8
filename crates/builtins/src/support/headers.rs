//! Lets a treatment over items take files.
//!
//! The treatment sees each file's record as one item. If its output is files too, it must answer a record at once,
//! with that record or with nothing, and the whole file follows its answer. A parcel is one item, with all its files.

use super::state::Added;
use super::{Started, state};
use bytes::Bytes;
use offshoot_graph::{FileHeader, Piece, Shape, Type, item};
use offshoot_treatment::{Fault, Input, Memory, Output, Skim, Start, Treatment, Want};
use std::path::Path;

pub fn over_headers(start: &Start<'_>, start_inner: impl FnOnce(&Start<'_>) -> Started) -> Started {
    let is_files = |shape: &Shape| matches!(shape, Shape::Stream(Type::File));
    if !start.inputs.iter().any(is_files) {
        return start_inner(start);
    }
    let (passing, inner_state, Added(files_left)) = state::decode(start)?.unwrap_or((false, None::<Bytes>, Added(0)));
    state::require(!passing || is_files(start.output))?;
    Ok(Box::new(OverHeaders {
        inner: start_inner(&Start { state: inner_state.as_deref(), ..*start })?,
        takes_files: start.inputs.iter().map(is_files).collect(),
        gives_files: is_files(start.output),
        passing,
        files_left,
    }))
}

struct OverHeaders {
    inner: Box<dyn Treatment>,
    /// For each input.
    takes_files: Vec<bool>,
    gives_files: bool,
    /// Whether a body is on its way through.
    passing: bool,
    /// Those of the present parcel that have yet to start.
    files_left: u64,
}

impl Treatment for OverHeaders {
    fn wants(&self) -> Want {
        if self.passing { Want::Input(0) } else { self.inner.wants() }
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<(), Fault> {
        let from_files = matches!(self.wants(), Want::Input(index) if self.takes_files[index]);
        match input {
            Input::Piece(start @ Piece::FileStart(_)) if self.files_left > 0 => {
                self.files_left -= 1;
                out.pieces.extend(self.passing.then_some(start));
            }
            Input::Piece(Piece::FileStart(header)) => {
                let (emitted, file) = (out.pieces.len(), FileHeader::decode(&header));
                self.files_left = file.parcel_files();
                self.inner.step(Input::Piece(Piece::Data(item::to_bytes(&file.to_record()))), out)?;
                if let (true, [Piece::Data(_)]) = (self.gives_files, &out.pieces[emitted..]) {
                    out.pieces[emitted] = Piece::FileStart(header);
                    self.passing = true;
                }
            }
            Input::Piece(piece) if self.passing => {
                self.passing = piece != Piece::FileEnd || self.files_left > 0;
                out.piece(piece);
            }
            Input::Piece(_) if from_files => {}
            input => {
                self.passing = false;
                self.inner.step(input, out)?;
            }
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
        state::encode(&(self.passing, Some(Bytes::from(self.inner.save()?)), self.files_left))
    }
}
