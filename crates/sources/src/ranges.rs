//! `_ranges`: what `chunks` gives, from locators to locators.

use offshoot_graph::{FileHeader, Piece};
use offshoot_state::encoding::{decode_state, encode};
use offshoot_state::error::{Result, fail};
use offshoot_state::locators::{Locator, Parser, Run, misplaced, record_of_bytes};
use offshoot_treatment::{Input, Output, Start, Treatment, Want};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// About what a file's pieces take in memory.
const FILE_BYTES: usize = 512;

pub fn start(start: Start) -> Result<Box<dyn Treatment>> {
    let size = match start.args[0].as_int() {
        size @ 1.. => size as u64,
        size => return fail(format!("the size of a chunk must be at least 1, not {size}")),
    };
    Ok(Box::new(Ranges { size, ..decode_state(start.state)?.unwrap_or_default() }))
}

#[derive(Default, Serialize, Deserialize)]
struct Ranges {
    size: u64,
    number: u64,
    /// Zero when no file is open.
    filled: u64,
    parser: Parser,
    uncut: VecDeque<Run>,
    /// Bytes of the open file. They wait for its end, so that its record doesn't depend on how they came.
    held: Vec<u8>,
    /// The records of the open file. They wait too, so that its header can say its size.
    located: Vec<u8>,
    is_done: bool,
}

impl Ranges {
    fn cut(&mut self, mut run: Run, out: &mut Output) -> Result<()> {
        let room = self.size - self.filled;
        let (taken, has_more) = match &mut run {
            Run::Bytes(bytes) => {
                let taken = room.min(bytes.len() as u64);
                self.held.extend(bytes.split_to(taken as usize));
                (taken, !bytes.is_empty())
            }
            Run::At(Locator::Object { url, etag, range }) if self.held.is_empty() => {
                let taken = room.min(range.end - range.start);
                let first = range.start..range.start + taken;
                self.located.extend(Locator::Object { url: url.clone(), etag: etag.clone(), range: first }.to_record());
                range.start += taken;
                (taken, !range.is_empty())
            }
            Run::At(_) => return misplaced(),
        };
        self.filled += taken;
        if has_more {
            self.uncut.push_front(run);
        }
        if self.filled == self.size {
            self.end_file(out);
        }
        Ok(())
    }

    fn end_file(&mut self, out: &mut Output) {
        let mut header = FileHeader::plain(format!("{:08}", self.number));
        header.notes.body_bytes = Some(self.filled);
        out.piece(header.to_piece());
        out.data(std::mem::take(&mut self.located));
        out.data(record_of_bytes(&std::mem::take(&mut self.held)));
        out.piece(Piece::FileEnd);
        (self.number, self.filled) = (self.number + 1, 0);
    }
}

impl Treatment for Ranges {
    fn wants(&self) -> Want {
        match (self.is_done, self.uncut.is_empty()) {
            (true, _) => Want::Nothing,
            (false, true) => Want::Input(0),
            (false, false) => Want::Room,
        }
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<()> {
        match input {
            Input::Piece(Piece::Data(mut data)) => {
                while let Some(run) = self.parser.next(&mut data)? {
                    self.uncut.push_back(run);
                }
            }
            Input::End if self.filled > 0 => {
                self.end_file(out);
                self.is_done = true;
            }
            Input::End => self.is_done = true,
            Input::Piece(_) | Input::Room => {}
        }
        for _ in 0..out.room().min(1 << 20).div_ceil(FILE_BYTES) {
            let Some(run) = self.uncut.pop_front() else { break };
            self.cut(run, out)?;
        }
        Ok(())
    }

    fn save(&self) -> Option<Vec<u8>> {
        Some(encode(self))
    }

    fn saves_between_items(&self) -> bool {
        true
    }
}
