//! Follows each segment with a new version of a file that lists the last few.

use super::paths;
use crate::Entry;
use crate::support::{Stage, at_least, drive, lambda, quoted};
use bytes::Bytes;
use offshoot_graph::file::Listing;
use offshoot_graph::{Arena, FileHeader, FileKind, Lambda, Piece, Value, View};
use offshoot_treatment::{Cost, Fails, Fault, Memory, Output, Reads, Start, Takes};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// The window must fit in a saved state.
const WINDOW_BYTES_MAX: usize = 56 << 10;
/// What a path takes there besides its text.
const ENTRY_BYTES: usize = 8;

pub const PLAYLIST: Entry = Entry {
    signature: "playlist(files: Stream<File>, path: String, last: Int, text: ({ ended: Bool, first: Int, paths: List<String> }) => String) -> Stream<File>",
    doc: "The same files, with a new version of the file `path` after each one that is in its folder or below. `text` gives\n\
          the content. It gets the `paths` of the `last` of those files, from that folder, and in `first` how many came before\n\
          them. A last version, with `ended`, follows the end. The paths may take 56 KiB, with 8 bytes more for each.\n\
          See [A rolling playlist](storage.md#a-rolling-playlist).",
    cost: Cost::Heavy,
    fails: Fails::InLambdas,
    takes: Takes::Declared,
    reads: Reads::Headers,
    start: |start| {
        let path = paths::normalize(start.args[0].as_bytes())?;
        if path.is_empty() {
            return Err(Fault::Failed("a playlist needs a name".into()));
        }
        let folder_bytes = path.iter().rposition(|&byte| byte == b'/').map_or(0, |slash| slash + 1);
        let last = at_least(1, &start.args[1], "the number of files in a playlist")?;
        drive(
            start,
            Playlist { path: path.into(), folder_bytes, last, text: lambda(start, 0), window: Window::default() },
        )
    },
};

struct Playlist {
    path: Bytes,
    /// How much of `path` its folder is, with the `/`.
    folder_bytes: usize,
    last: u64,
    text: Lambda,
    window: Window,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Window {
    /// How many files have started, listed or not, apart from versions.
    passed: u64,
    /// How many have left the list.
    first: u64,
    /// Each with how many had `passed` before it.
    listed: VecDeque<(u64, Vec<u8>)>,
    /// The file that has started, if it is to be listed.
    open: Option<Vec<u8>>,
    /// That of the playlists before this step.
    others_reach: u32,
}

impl Window {
    /// How many of the latest files must stay for all that are listed to.
    fn reach(&self) -> u32 {
        self.listed.front().map_or(0, |(before, _)| (self.passed - before).try_into().unwrap_or(u32::MAX))
    }

    fn bytes(&self) -> usize {
        self.listed.iter().map(|(_, path)| path.len() + ENTRY_BYTES).sum()
    }
}

impl Playlist {
    fn give_version(&self, ended: bool, out: &mut Output) -> Result<(), Fault> {
        let paths = Value::List(self.window.listed.iter().map(|(_, path)| Value::string(&path[..])).collect());
        let (window, arena) =
            (Value::Record([Value::Bool(ended), Value::Int(self.window.first as i64), paths].into()), Arena::new());
        let text = Bytes::copy_from_slice(self.text.call(&[View::from(&window)], &arena)?.as_bytes());
        out.note_arena(&arena);
        let mut header = FileHeader::plain(self.path.clone());
        header.notes.body_bytes = Some(text.len() as u64);
        header.notes.listing =
            Some(Listing { is_version: true, reach: self.window.reach().max(self.window.others_reach) });
        out.piece(header.to_piece());
        out.data(text);
        out.piece(Piece::FileEnd);
        Ok(())
    }
}

impl Stage for Playlist {
    type State = Window;

    const TAKES_BODIES: bool = true;

    fn start_file(&mut self, mut header: FileHeader, out: &mut Output) -> Result<(), Fault> {
        let (window, is_version) = (&mut self.window, header.notes.is_version());
        let below = header.path.strip_prefix(&self.path[..self.folder_bytes]);
        window.open = below.filter(|_| header.kind == FileKind::File && !is_version).map(Vec::from);
        window.passed += u64::from(!is_version);
        window.others_reach = header.notes.listing.map_or(0, |listing| listing.reach);
        header.notes.listing = Some(Listing { is_version, reach: window.reach().max(window.others_reach) });
        out.piece(header.to_piece());
        Ok(())
    }

    fn feed(&mut self, data: &mut Bytes, out: &mut Output) -> Result<(), Fault> {
        out.data(std::mem::take(data));
        Ok(())
    }

    fn passes(&mut self, _length: u64) -> bool {
        true
    }

    fn end_file(&mut self, out: &mut Output) -> Result<(), Fault> {
        out.piece(Piece::FileEnd);
        let window = &mut self.window;
        let Some(path) = window.open.take() else { return Ok(()) };
        window.listed.push_back((window.passed - 1, path));
        if window.listed.len() as u64 > self.last {
            window.listed.pop_front();
            window.first += 1;
        }
        if window.bytes() > WINDOW_BYTES_MAX {
            let (name, kib) = (quoted(&self.path, 200), WINDOW_BYTES_MAX >> 10);
            return Err(Fault::OverLimit(format!("the paths in the playlist {name} take over {kib} KiB. List fewer")));
        }
        self.give_version(false, out)
    }

    fn finish(&mut self, out: &mut Output) -> Result<(), Fault> {
        self.give_version(true, out)
    }

    fn memory(&self, _input_bytes: usize) -> Memory {
        Memory::held(self.window.bytes())
    }

    fn save(&self) -> Option<Window> {
        Some(self.window.clone())
    }

    fn restore(&mut self, window: Window) {
        self.window = window;
    }

    fn is_sound(&self, _start: &Start<'_>) -> bool {
        let Window { passed, first, listed, open, .. } = &self.window;
        listed.iter().all(|(before, _)| before < passed)
            && (*first.max(&open.is_some().into())..=i64::MAX as u64).contains(passed)
    }
}
