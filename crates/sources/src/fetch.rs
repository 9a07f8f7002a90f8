//! `_fetch`: turns locators into their bytes, in a stream of bytes or of files.

use crate::file::OpenFile;
use bytes::Bytes;
use offshoot_graph::{FileLayout, Piece};
use offshoot_s3::limits::REQUESTS_MAX;
use offshoot_state::access::Access;
use offshoot_state::encoding::{decode_state_and_rest, encode};
use offshoot_state::error::Result;
use offshoot_state::locators::{Locator, Parser, Run, extra_argument, misplaced};
use offshoot_state::remote::download::{Download, READ_BYTES_MAX};
use offshoot_state::remote::reach;
use offshoot_treatment::{Fault, Input, Memory, Output, Start, Treatment, Want};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::Arc;

/// What a piece counts for against a step's room, so that a step over tiny files is short too.
const PIECE_COST_BYTES: usize = 256;
/// A file is its start, a locator and its end.
const ENTRIES_AHEAD: usize = 3 * REQUESTS_MAX;

pub fn start(store: &Arc<dyn Access>, start: Start) -> Result<Box<dyn Treatment>> {
    let (state, compared) = decode_state_and_rest(start.state)?;
    let ((queue, parser, has_ended), compared) = (state.unwrap_or_default(), compared.to_vec());
    let (looks_ahead, buffer_bytes_max) = (extra_argument(start.args, 1) == Some(true), start.value_bytes_max);
    let is_remote = !start.args[0].as_bytes().is_empty();
    Ok(Box::new(Fetch {
        store: store.clone(),
        is_remote,
        looks_ahead,
        buffer_bytes_max,
        queue,
        parser,
        has_ended,
        compared,
    }))
}

struct Fetch {
    store: Arc<dyn Access>,
    is_remote: bool,
    /// Whether it may begin on the next files before it gives this one, since an object's time is mostly its first
    /// round trip. The compiler allows that where they come straight from a listing.
    looks_ahead: bool,
    buffer_bytes_max: usize,
    queue: VecDeque<Entry>,
    parser: Parser,
    has_ended: bool,
    /// The saved comparison of the first entry, until that is opened again.
    compared: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
enum Entry {
    Ready(Piece),
    /// Its range is what has yet to be given.
    Away(Locator, #[serde(skip)] Option<Opened>),
}

impl Entry {
    fn download(&self) -> Option<&Download> {
        if let Self::Away(_, Some(Opened::Object(download))) = self { Some(download) } else { None }
    }
}

enum Opened {
    Object(Box<Download>),
    File(OpenFile, Box<FileLayout>),
}

fn open(store: &Arc<dyn Access>, locator: &Locator, buffer_bytes_max: usize) -> Result<Opened> {
    match locator {
        Locator::Object { url, etag, range } => {
            let object = reach::object(store, url)?;
            let mut download = Download::new(Some(store.clone()), object, etag.clone(), range.end, buffer_bytes_max);
            download.is_piece = true;
            download.begin_at(range.start)?;
            Ok(Opened::Object(download.into()))
        }
        Locator::File { path, identity, holes, .. } => {
            let layout = FileLayout { holes: holes.clone(), ..FileLayout::default() };
            store
                .root()
                .and_then(|root| Ok(Opened::File(OpenFile::open(root, &root.locate(path), *identity)?, layout.into())))
        }
        Locator::Staged { .. } | Locator::Piece { .. } => misplaced(),
    }
}

impl Fetch {
    fn held_bytes(&self) -> usize {
        let bytes = |entry: &Entry| match entry {
            Entry::Ready(piece) => piece.size(),
            Entry::Away(..) => entry.download().map_or(0, |download| download.memory_bytes() as usize),
        };
        self.queue.iter().map(bytes).sum()
    }

    fn is_due(&self) -> bool {
        let is_full = || self.queue.len() >= ENTRIES_AHEAD || self.held_bytes() >= self.buffer_bytes_max / 3;
        !self.queue.is_empty() && (!self.looks_ahead || self.has_ended || is_full())
    }

    fn take(&mut self, mut data: Bytes) -> Result<()> {
        while let Some(run) = self.parser.next(&mut data)? {
            self.queue.push_back(match run {
                Run::Bytes(bytes) => Entry::Ready(Piece::Data(bytes)),
                Run::At(locator) => {
                    let opened = open(&self.store, &locator, self.buffer_bytes_max)?;
                    Entry::Away(locator, Some(opened))
                }
            });
        }
        Ok(())
    }

    fn next_piece(&mut self, entry: Entry, room: usize) -> Result<Piece> {
        let (mut locator, opened) = match entry {
            Entry::Ready(piece) => return Ok(piece),
            Entry::Away(locator, opened) => (locator, opened),
        };
        let mut opened = opened.map_or_else(|| open(&self.store, &locator, self.buffer_bytes_max), Ok)?;
        let (Locator::Object { range, .. } | Locator::File { range, .. }) = &mut locator else { return misplaced() };
        let data = match &mut opened {
            Opened::Object(download) => {
                download.restore_comparison(range.start, &std::mem::take(&mut self.compared))?;
                let data = download.read(range.start, room);
                data.map_err(|fault| match fault {
                    // It is damaged, and the root would carry on after the damage.
                    Fault::Outdated(_) => fault,
                    _ => reach::give_up(&self.store, &download.object, fault),
                })?
            }
            Opened::File(file, layout) => file.read_body(layout, range.start, room)?,
        };
        range.start += data.len() as u64;
        if !range.is_empty() {
            self.queue.push_front(Entry::Away(locator, Some(opened)));
        }
        Ok(Piece::Data(data))
    }
}

impl Treatment for Fetch {
    fn wants(&self) -> Want {
        match (self.is_due(), self.has_ended) {
            (true, _) => Want::Room,
            (false, true) => Want::Nothing,
            (false, false) => Want::Input(0),
        }
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<()> {
        match input {
            Input::Piece(Piece::Data(data)) => self.take(data)?,
            Input::Piece(edge) => self.queue.push_back(Entry::Ready(edge)),
            Input::End => self.has_ended = true,
            Input::Room => {}
        }
        let mut room = out.room().min(READ_BYTES_MAX);
        while room > 0
            && self.is_due()
            && let Some(entry) = self.queue.pop_front()
        {
            let piece = self.next_piece(entry, room)?;
            room = room.saturating_sub(piece.size() + PIECE_COST_BYTES);
            out.piece(piece);
        }
        Ok(())
    }

    fn memory(&self, input_bytes: usize) -> Memory {
        match self.queue.iter().find_map(Entry::download) {
            Some(first) => first.memory() + Memory::held(self.held_bytes() - first.memory_bytes() as usize),
            None if input_bytes > 0 && self.is_remote => Memory::held_up_to(0, self.buffer_bytes_max / 2),
            None => Memory::held(self.held_bytes()),
        }
    }

    fn save(&self) -> Option<Vec<u8>> {
        let first = self.queue.front().and_then(Entry::download);
        let compared = first.map_or_else(|| self.compared.clone(), Download::save_comparison);
        Some([encode(&(&self.queue, &self.parser, self.has_ended)), compared].concat())
    }
}
