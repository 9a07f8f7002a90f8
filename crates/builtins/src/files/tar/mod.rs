//! Writes tar archives, in the GNU form, which takes any size and any bytes in a name.

mod bare_links;
mod blocks;
mod clashes;

use super::paths::{PATH_BYTES_MAX, refuse};
use super::{BLOCK_BYTES, USUAL_FOLDER_MODE, padding};
use crate::Entry;
use crate::support::state::{Added, HELD_BYTES_MAX};
use crate::support::{Limit, Pile, Stage, drive, room};
use bare_links::BareLinks;
use bytes::Bytes;
use clashes::Clashes;
use offshoot_filetree::{Holders, group_of};
use offshoot_graph::{FileHeader, FileKind, FileTime, Value};
use offshoot_treatment::{Cost, Fails, Fault, Memory, Output, Reads, Takes};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};

/// A link to a later file than these becomes a copy. It is fixed, since the output must not depend on memory.
const LINKED_FILES_MAX: usize = 128 << 10;
const LINKED_FILE_BYTES: usize = 64;
/// How many times the limit for one value the list of paths may take.
const PATH_LIST_VALUES_MAX: usize = 4;

pub const TAR: Entry = Entry {
    signature: "tar(files: Stream<File>, times: Bool = false) -> Stream<Byte>",
    doc: "A tar archive of the files, links and folders, in their order and with their modes, hard links and holes. Owners\n\
          are fixed, and so are times unless `times` is set, so the bytes are the same on every run. A folder that holds\n\
          something gets an entry only with `times`, or if its mode isn't 755. A file whose size isn't known ahead, as from\n\
          `file`, waits on the engine's disk until it is complete. A hard link from `untar` that comes before its file\n\
          goes at the end, and the run fails if that file never comes. So it does for a file below another, and for\n\
          differing files at one path from two items of an `each`.",
    cost: Cost::Blocking,
    fails: Fails::OnInput,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| {
        let (keeps_times, scratch) = (start.args.first() == Some(&Value::Bool(true)), start.scratch.into());
        let (limit, state) = (Limit::of(start), State::default());
        let (more, holders, clashes, compared) = Default::default();
        let remembers = start.args.get(1) != Some(&Value::Int(0));
        drive(
            start,
            Tar {
                keeps_times,
                scratch,
                limit,
                state,
                more,
                holders,
                remembers,
                clashes,
                compared,
                held: None,
                outgoing: VecDeque::new(),
            },
        )
    },
};

struct Tar {
    keeps_times: bool,
    scratch: PathBuf,
    limit: Limit,
    state: State,
    more: More,
    holders: Holders,
    /// Whether it remembers every path, as it must unless the compiler knows them to be of one listing.
    remembers: bool,
    clashes: Clashes,
    /// The current file and a hash of it so far, if an item gave it.
    compared: Option<(FileHeader, blake3::Hasher)>,
    held: Option<Held>,
    /// What has yet to be emitted of the last entry.
    outgoing: VecDeque<Pile>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct State {
    /// The last entry's path, with a `/` after a folder's.
    last: Bytes,
    /// The size of a body that is passing through, and how much of it is left.
    passing: Option<(u64, u64)>,
    /// Always empty. Saved states have a place for it.
    reserved: Vec<()>,
    bare_links: BareLinks,
}

/// It is saved behind the [`State`].
#[derive(Clone, Default, Serialize, Deserialize)]
struct More {
    /// For each folder in the last entry's path, whether it has had an entry.
    has_entry: Vec<bool>,
    /// The files that have other names: a hash of each one's path, and one of its content and mode.
    linked: BTreeMap<Hash, Hash>,
}

type Hash = [u8; 16];

/// A file whose entry can't be written before its end: its size isn't known, or it may turn out to be a hard link.
struct Held {
    file: FileHeader,
    body: Pile,
    content: Option<blake3::Hasher>,
}

fn short(hash: blake3::Hash) -> Hash {
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

impl Tar {
    fn start_comparing(&mut self, file: &FileHeader) -> Result<(), Fault> {
        self.limit
            .check(self.clashes.bytes() / PATH_LIST_VALUES_MAX, "a quarter of the list of the archive's paths")?;
        self.clashes.start(file, self.remembers)?;
        if file.notes.items.is_empty() {
            return self.clashes.end(file, 0, self.remembers);
        }
        let outline = (file.kind.name(), file.mode, &file.layout.target, &file.layout.holes);
        let mut content = blake3::Hasher::new();
        content.update(&postcard::to_stdvec(&outline).unwrap_or_default());
        self.compared = Some((file.clone(), content));
        Ok(())
    }

    /// Queues `head`, `body`, and the padding after them.
    fn send(&mut self, head: Vec<u8>, mut body: Pile) {
        let zeros = padding(body.len() as u64);
        body.end().extend(std::iter::repeat_n(0, zeros));
        self.outgoing.extend([head.into(), body]);
    }

    /// The blocks of an entry, after those of the folders that it is the first of a run to know the mode of.
    fn head(&mut self, file: &FileHeader, same_as: Option<&[u8]>, size: u64) -> Vec<u8> {
        let mut head = Vec::new();
        let ends = || memchr::memchr_iter(b'/', &file.path);
        let shared = ends().take_while(|&end| self.state.last.starts_with(&file.path[..=end])).count();
        let written = |time: Option<FileTime>| time.filter(|_| self.keeps_times);
        let has_entry = &mut self.more.has_entry;
        has_entry.truncate(shared);
        has_entry.resize(ends().count(), false);
        for ((depth, end), mode) in ends().enumerate().zip(&file.layout.folder_modes) {
            if let Some(mode) = mode.filter(|&mode| self.keeps_times || mode != USUAL_FOLDER_MODE)
                && !std::mem::replace(&mut has_entry[depth], true)
            {
                let time = written(file.notes.folder_times.get(depth).copied().flatten());
                head.extend(blocks::head(
                    &FileHeader::new(file.path.slice(..end), FileKind::Folder, mode),
                    None,
                    0,
                    time,
                ));
            }
        }
        has_entry.extend((file.kind == FileKind::Folder).then_some(true));
        self.state.last = [&file.path[..], if file.kind == FileKind::Folder { b"/" } else { b"" }].concat().into();
        head.extend(blocks::head(file, same_as, size, written(file.notes.time)));
        head
    }

    /// The packed name that this file is a hard link to. If there is none, its group's later names are linked to this one.
    fn holder_of(&mut self, file: &FileHeader, content: Hash) -> Option<Bytes> {
        let (group, linked) = (group_of(file), &mut self.more.linked);
        let is_packed = |name: &&Bytes| linked.get(&short(blake3::hash(name))) == Some(&content);
        let holder = self.holders.get(group, &content).into_iter().chain([group]).find(is_packed).cloned();
        if holder.is_none() && linked.len() < LINKED_FILES_MAX {
            linked.insert(short(blake3::hash(&file.path)), content);
            if *group != file.path {
                self.holders.note(group, &content, &file.path);
            }
        }
        holder
    }

    fn linked_bytes(&self) -> usize {
        self.holders.bytes().saturating_add(self.more.linked.len() * LINKED_FILE_BYTES)
    }

    fn send_held(&mut self, Held { mut file, mut body, content }: Held) -> Result<(), Fault> {
        if file.has_target_as_body() {
            if body.len() > PATH_BYTES_MAX {
                return Err(refuse(&file.path, "is a link whose target is too long"));
            }
            file.layout.target = body.take_all()?.into();
        }
        let same_as = content.and_then(|content| self.holder_of(&file, short(content.finalize())));
        let body = if same_as.is_some() { Pile::default() } else { body };
        let head = self.head(&file, same_as.as_deref(), body.len() as u64);
        self.send(head, body);
        Ok(())
    }
}

impl Stage for Tar {
    type State = (Added<State>, Added<(More, BTreeMap<u64, u64>)>, Added<Clashes>, Added<Holders>);

    const TAKES_BODIES: bool = true;

    fn start_file(&mut self, file: FileHeader, out: &mut Output) -> Result<(), Fault> {
        self.start_comparing(&file)?;
        if !self.state.bare_links.admit(&file, self.limit)? {
            return Ok(());
        }
        if !self.more.linked.is_empty() {
            let replaced = short(blake3::hash(&file.path));
            self.more.linked.remove(&replaced);
        }
        let is_linked = file.notes.has_other_names || file.layout.same_as.is_some();
        let has_body = file.has_target_as_body() || file.kind == FileKind::File && !file.lacks_content();
        match file.notes.body_bytes.filter(|_| !is_linked) {
            _ if !has_body => out.data(self.head(&file, file.layout.same_as.as_deref(), 0)),
            Some(size) => {
                out.data(self.head(&file, None, size));
                self.state.passing = Some((size, size));
            }
            None => {
                let mut content = is_linked.then(blake3::Hasher::new);
                let time = file.notes.time.filter(|_| self.keeps_times);
                let outline = postcard::to_stdvec(&(file.mode, &file.layout.holes, time)).unwrap_or_default();
                content.iter_mut().for_each(|content| _ = content.update(&outline));
                self.held = Some(Held { file, body: Pile::default(), content });
            }
        }
        Ok(())
    }

    fn feed(&mut self, data: &mut Bytes, out: &mut Output) -> Result<(), Fault> {
        let data = std::mem::take(data);
        self.compared.iter_mut().for_each(|(_, content)| _ = content.update(&data));
        if let Some(Held { body, content, .. }) = &mut self.held {
            content.iter_mut().for_each(|content| _ = content.update(&data));
            body.add_to_body(&data, &self.scratch)?;
        } else if let Some((_, left)) = &mut self.state.passing {
            let longer = || refuse(&self.state.last, "is longer than its header said");
            *left = left.checked_sub(data.len() as u64).ok_or_else(longer)?;
            out.data(data);
        }
        Ok(())
    }

    fn end_file(&mut self, out: &mut Output) -> Result<(), Fault> {
        if let Some((file, content)) = self.compared.take() {
            self.clashes.end(&file, u128::from_le_bytes(short(content.finalize())) as u64, self.remembers)?;
        }
        match self.state.passing.take() {
            Some((size, 0)) => out.data(vec![0; padding(size)]),
            Some(_) => return Err(refuse(&self.state.last, "was cut short")),
            None => {}
        }
        self.held.take().map_or(Ok(()), |held| self.send_held(held))
    }

    fn finish(&mut self, _: &mut Output) -> Result<(), Fault> {
        self.clashes.finish()?;
        let mut end = Pile::default();
        for link in self.state.bare_links.finish(self.limit)? {
            end.add_to_body(&self.head(&link, link.layout.same_as.as_deref(), 0), &self.scratch)?;
        }
        self.outgoing.extend([end, vec![0; 2 * BLOCK_BYTES].into()]);
        Ok(())
    }

    fn has_backlog(&self) -> bool {
        !self.outgoing.is_empty()
    }

    fn flush(&mut self, out: &mut Output) -> Result<(), Fault> {
        let mut room = room(out);
        while let Some(part) = self.outgoing.front_mut().filter(|_| room > 0) {
            let data = part.take(room)?;
            room -= data.len();
            out.data(data);
            self.outgoing.pop_front_if(|part| part.is_empty());
        }
        Ok(())
    }

    fn memory(&self, input_bytes: usize) -> Memory {
        let held = self.held.iter().map(|held| held.body.memory(input_bytes));
        let links = Memory::held(self.clashes.bytes() + self.state.bare_links.bytes() + self.linked_bytes());
        held.chain(self.outgoing.iter().map(|part| part.memory(0))).fold(links, |all, one| all + one)
    }

    fn shed(&mut self, scratch: &Path) -> Result<(), Fault> {
        let held = self.held.iter_mut().map(|held| &mut held.body);
        held.chain(&mut self.outgoing).try_for_each(|pile| pile.shed(scratch))
    }

    fn save(&self) -> Option<Self::State> {
        let is_small = self.state.bare_links.fits_in_a_state()
            && self.linked_bytes() <= HELD_BYTES_MAX
            && self.clashes.bytes() <= HELD_BYTES_MAX;
        let more = || (self.more.clone(), self.state.bare_links.archives.clone());
        (self.held.is_none() && self.compared.is_none() && is_small).then(|| {
            (Added(self.state.clone()), Added(more()), Added(self.clashes.clone()), Added(self.holders.clone()))
        })
    }

    fn restore(&mut self, (Added(state), Added((more, archives)), Added(clashes), Added(holders)): Self::State) {
        (self.state, self.more, self.clashes, self.holders) = (state, more, clashes, holders);
        self.state.bare_links.archives = archives;
    }
}
