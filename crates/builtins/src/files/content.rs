//! A file's `data`.

use crate::Entry;
use crate::support::{Stage, drive, zeros};
use bytes::Bytes;
use offshoot_graph::{FileHeader, FileKind, FileLayout};
use offshoot_treatment::{Cost, Fails, Fault, Output, Reads, Start, Takes};

pub const CONTENT: Entry = Entry {
    signature: "_content(file: Stream<File>) -> Stream<Byte>",
    doc: "The content of one file, with its holes as zeros. It fails on a link that came without any.",
    cost: Cost::Light,
    fails: Fails::OnInput,
    takes: Takes::Declared,
    reads: Reads::Nothing,
    start: |start| drive(start, Content::default()),
};

#[derive(Default)]
struct Content {
    /// Only its holes.
    layout: FileLayout,
    /// How much has been given.
    offset: u64,
}

impl Stage for Content {
    type State = (FileLayout, u64);

    const TAKES_BODIES: bool = true;

    fn start_file(&mut self, header: FileHeader, _: &mut Output) -> Result<(), Fault> {
        if header.lacks_content() {
            return Err(no_content(&header));
        }
        (self.layout.holes, self.offset) = (header.layout.holes, 0);
        Ok(())
    }

    fn feed(&mut self, data: &mut Bytes, out: &mut Output) -> Result<(), Fault> {
        let length = self.layout.run_at(self.offset).1.min(data.len() as u64);
        self.offset += length;
        out.data(data.split_to(length as usize));
        Ok(())
    }

    fn passes(&mut self, length: u64) -> bool {
        let has_no_hole = self.layout.run_at(self.offset).1 >= length;
        self.offset += if has_no_hole { length } else { 0 };
        has_no_hole
    }

    fn has_backlog(&self) -> bool {
        self.layout.run_at(self.offset).0
    }

    fn flush(&mut self, out: &mut Output) -> Result<(), Fault> {
        self.offset += zeros(self.layout.run_at(self.offset).1, out);
        Ok(())
    }

    fn save(&self) -> Option<Self::State> {
        Some((self.layout.clone(), self.offset))
    }

    fn restore(&mut self, state: Self::State) {
        (self.layout, self.offset) = state;
    }

    fn is_sound(&self, _: &Start<'_>) -> bool {
        self.layout.has_sound_holes() && !self.has_backlog()
    }
}

fn no_content(link: &FileHeader) -> Fault {
    let (kind, target) = match &link.layout.same_as {
        Some(first) if link.kind == FileKind::File => ("hard link", first),
        _ => ("link", &link.layout.target),
    };
    let advice = match link.kind {
        FileKind::File => "",
        _ => ". `read_files` follows one out of its glob's fixed folders only into a folder that `links_to` names",
    };
    let (path, target) = (link.shown_path(), String::from_utf8_lossy(target));
    Fault::Failed(format!(
        "{path} has no `data`: it is a {kind} to `{target}`, whose content didn't come with it. \
         Filter it out, or give the files to a command{advice}"
    ))
}
