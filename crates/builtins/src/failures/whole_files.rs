//! Keeps a file that a failure cuts short from being taken for a whole one.

use crate::Entry;
use crate::support::{room, scratch_fault};
use offshoot_graph::Piece;
use offshoot_treatment::{Cost, Fails, Fault, Input, Output, Reads, Takes, Treatment, Want};
use std::io::{Read, Seek, Write};
use std::path::PathBuf;
use tempfile::{SpooledTempFile, spooled_tempfile_in};

/// A larger body waits on the engine's disk.
const BODY_BYTES_IN_MEMORY_MAX: usize = 1 << 20;

pub const WHOLE_FILES: Entry = Entry {
    signature: "_whole_files(files: Stream<File>) -> Stream<File>",
    doc: "Forwards each file once it has ended.",
    cost: Cost::Blocking,
    fails: Fails::Never,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| {
        let memory_bytes_max = BODY_BYTES_IN_MEMORY_MAX.min(start.value_bytes_max);
        Ok(Box::new(WholeFiles { scratch: start.scratch.into(), memory_bytes_max, stage: Stage::Between }))
    },
};

struct WholeFiles {
    scratch: PathBuf,
    memory_bytes_max: usize,
    stage: Stage,
}

enum Stage {
    Between,
    Holding { header: Piece, body: SpooledTempFile },
    Giving { body: SpooledTempFile, bytes_left: u64 },
    Ended,
}

impl Treatment for WholeFiles {
    fn wants(&self) -> Want {
        match self.stage {
            Stage::Between | Stage::Holding { .. } => Want::Input(0),
            Stage::Giving { .. } => Want::Room,
            Stage::Ended => Want::Nothing,
        }
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<(), Fault> {
        self.stage = match (std::mem::replace(&mut self.stage, Stage::Ended), input) {
            (Stage::Between, Input::Piece(header)) => {
                Stage::Holding { header, body: spooled_tempfile_in(self.memory_bytes_max, &self.scratch) }
            }
            (Stage::Holding { header, mut body }, Input::Piece(Piece::Data(data))) => {
                body.write_all(&data).map_err(scratch_fault)?;
                Stage::Holding { header, body }
            }
            (Stage::Holding { header, mut body }, Input::Piece(_)) => {
                let size = body.stream_position().map_err(scratch_fault)?;
                body.rewind().map_err(scratch_fault)?;
                out.piece(header);
                give(body, size, out)?
            }
            (Stage::Giving { body, bytes_left }, _) => give(body, bytes_left, out)?,
            _ => Stage::Ended,
        };
        Ok(())
    }

    fn saves_between_items(&self) -> bool {
        true
    }

    fn save(&self) -> Option<Vec<u8>> {
        matches!(self.stage, Stage::Between).then(Vec::new)
    }
}

fn give(mut body: SpooledTempFile, bytes_left: u64, out: &mut Output) -> Result<Stage, Fault> {
    let mut data = vec![0; bytes_left.min(room(out) as u64) as usize];
    body.read_exact(&mut data).map_err(scratch_fault)?;
    let bytes_left = bytes_left - data.len() as u64;
    out.data(data);
    if bytes_left > 0 {
        return Ok(Stage::Giving { body, bytes_left });
    }
    out.piece(Piece::FileEnd);
    Ok(Stage::Between)
}
