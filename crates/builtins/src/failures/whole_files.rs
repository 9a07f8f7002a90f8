//! Keeps a file that a failure cuts short from being taken for a whole one.

use crate::Entry;
use crate::support::{Pile, room};
use offshoot_graph::Piece;
use offshoot_treatment::{Cost, Fails, Fault, Input, Memory, Output, Reads, Takes, Treatment, Want};
use std::path::{Path, PathBuf};

pub const WHOLE_FILES: Entry = Entry {
    signature: "_whole_files(files: Stream<File>) -> Stream<File>",
    doc: "Forwards each file once it has ended.",
    cost: Cost::Blocking,
    fails: Fails::Never,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| {
        Ok(Box::new(WholeFiles { scratch: start.scratch.into(), body: Pile::default(), stage: Stage::Between }))
    },
};

struct WholeFiles {
    scratch: PathBuf,
    body: Pile,
    stage: Stage,
}

enum Stage {
    Between,
    Holding { header: Piece },
    Giving,
    Ended,
}

impl Treatment for WholeFiles {
    fn wants(&self) -> Want {
        match self.stage {
            Stage::Between | Stage::Holding { .. } => Want::Input(0),
            Stage::Giving => Want::Room,
            Stage::Ended => Want::Nothing,
        }
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<(), Fault> {
        self.stage = match (std::mem::replace(&mut self.stage, Stage::Ended), input) {
            (Stage::Between, Input::Piece(header)) => Stage::Holding { header },
            (holding @ Stage::Holding { .. }, Input::Piece(Piece::Data(data))) => {
                self.body.add_to_body(&data, &self.scratch)?;
                holding
            }
            (Stage::Holding { header }, Input::Piece(_)) => {
                out.piece(header);
                give(&mut self.body, out)?
            }
            (Stage::Giving, _) => give(&mut self.body, out)?,
            _ => Stage::Ended,
        };
        Ok(())
    }

    fn memory(&self, input_bytes: usize) -> Memory {
        self.body.memory(input_bytes)
    }

    fn shed(&mut self, scratch: &Path) -> Result<(), Fault> {
        self.body.shed(scratch)
    }

    fn saves_between_items(&self) -> bool {
        true
    }

    fn save(&self) -> Option<Vec<u8>> {
        matches!(self.stage, Stage::Between).then(Vec::new)
    }
}

fn give(body: &mut Pile, out: &mut Output) -> Result<Stage, Fault> {
    out.data(body.take(room(out))?);
    if !body.is_empty() {
        return Ok(Stage::Giving);
    }
    out.piece(Piece::FileEnd);
    Ok(Stage::Between)
}
