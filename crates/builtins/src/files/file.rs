//! Bytes as one file.

use super::paths;
use crate::Entry;
use crate::support::{Stage, Started, drive};
use bytes::Bytes;
use offshoot_graph::{FileHeader, Piece, Value, item};
use offshoot_treatment::{Cost, Fails, Fault, Output, Reads, Start, Takes};

pub const FILE: Entry = Entry {
    signature: "file(data: Stream<Byte>, path: String, executable: Bool = false) -> Stream<File>",
    doc: "One file that holds the bytes. Its path is relative, and has no `..`.",
    cost: Cost::Light,
    fails: Fails::OnArguments,
    takes: Takes::Declared,
    reads: Reads::Nothing,
    start: |start| {
        let mut header = FileHeader::plain(paths::normalize(start.args[0].as_bytes())?);
        if header.path.is_empty() {
            return Err(Fault::Failed("a file needs a name".into()));
        }
        if start.args[1].as_bool() {
            header.mode = 0o755;
        }
        one_file(start, header.to_piece())
    },
};

pub const REFILE: Entry = Entry {
    signature: "_refile<T>(data: Stream<Byte>, header: T) -> Stream<File>",
    doc: "Puts a file of the first form together again, from its record and its body.",
    cost: Cost::Light,
    fails: Fails::Never,
    takes: Takes::Declared,
    reads: Reads::Nothing,
    start: |start| {
        // Such a header is the start of that record.
        let basics = Value::Record(start.args[0].as_slice().iter().take(4).cloned().collect());
        one_file(start, Piece::FileStart(item::to_bytes(&basics)))
    },
};

fn one_file(start: &Start<'_>, header: Piece) -> Started {
    drive(start, OneFile { unsent_header: Some(header) })
}

/// The header goes ahead of any input, so that readers can start on the file while its body is being made.
struct OneFile {
    unsent_header: Option<Piece>,
}

impl Stage for OneFile {
    type State = ();

    fn has_backlog(&self) -> bool {
        self.unsent_header.is_some()
    }

    fn flush(&mut self, out: &mut Output) -> Result<(), Fault> {
        out.pieces.extend(self.unsent_header.take());
        Ok(())
    }

    fn feed(&mut self, data: &mut Bytes, out: &mut Output) -> Result<(), Fault> {
        out.data(std::mem::take(data));
        Ok(())
    }

    fn passes(&mut self, _length: u64) -> bool {
        true
    }

    fn finish(&mut self, out: &mut Output) -> Result<(), Fault> {
        out.piece(Piece::FileEnd);
        Ok(())
    }

    fn save(&self) -> Option<()> {
        Some(())
    }

    fn restore(&mut self, (): ()) {
        self.unsent_header = None;
    }
}
