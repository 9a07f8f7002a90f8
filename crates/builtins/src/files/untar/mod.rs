//! Reads tar archives in the old, ustar, GNU and pax forms.
//!
//! The library's reader pulls from its input, so only its header parsing is used here.

mod attributes;
mod folders;
mod sparse;
mod versions;
mod withheld;

use super::paths::{self, refuse};
use super::{BLOCK_BYTES, padding};
use crate::Entry;
use crate::support::state::Added;
use crate::support::{Limit, Stage, detached, drive, is_lenient, state, zeros};
use attributes::{Details, Extras, Names};
use bytes::Bytes;
use folders::{
    FilelessFolders, ListedFolders, OpenFolders, PrivateFolders, UnlistedFolders, WaitingFolders, is_inside, is_private,
};
use offshoot_graph::file::MODE_BITS;
use offshoot_graph::{FileForm, FileHeader, FileKind, FileNotes, FileTime, Piece, Value};
use offshoot_treatment::{Cost, Fails, Fault, Memory, Output, Reads, Start, Takes};
use serde::{Deserialize, Serialize};
use sparse::{Pending, Run};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;
use tar::{GnuExtSparseHeader, Header};
use versions::Versions;
use withheld::Withheld;

/// The most that a long name, or the extended attributes of one entry, may take.
const EXTENSION_BYTES_MAX: u64 = 1 << 20;

pub const UNTAR: Entry = Entry {
    signature: "untar(data: Stream<Byte>, joined: Bool = false) -> Stream<File>",
    doc: "The files, links and empty folders of a tar archive, in its order and with their modes, times and holes. A `/` that\n\
          starts a path is dropped. A hard link has no `data`, and needs the file that it names. The run fails if the archive\n\
          is damaged or cut short, if a path has a `..` or lies under a link, or if an entry is a device or a pipe. Unless\n\
          the archive is from `tar()`, an empty folder comes after the rest of the folder that it is in. A folder that\n\
          is listed after its files, with a mode narrower than 755, fails the run if they pass a step such as `filter` on their\n\
          way to `write_files`, `tar` or a command. For the first two, files in a folder that isn't listed yet therefore wait on\n\
          the engine's disk for the archive's end. An entry after a block of zeros fails the run, unless `joined` says that the\n\
          input is several archives, end to end.",
    cost: Cost::Heavy,
    fails: Fails::OnInput,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| {
        let (at, more, waiting, versions, recent, private, in_doubt) = Default::default();
        let origin = FileNotes::origin_of_archive(start.path);
        let unlisted = (start.args.get(1) == Some(&Value::Bool(true))).then(UnlistedFolders::default);
        let withheld =
            (unlisted.is_some() && start.args.get(2) == Some(&Value::Bool(true))).then(|| Withheld::new(start.scratch));
        drive(
            start,
            Untar {
                limit: Limit::of(start),
                origin,
                is_joined: is_lenient(start, 0),
                is_caught: start.args.get(3) == Some(&Value::Bool(true)),
                may_be_parted: FileForm::of_arguments(start.args) != FileForm::Tree,
                fileless: FilelessFolders::default(),
                awaits_entry: false,
                at,
                more,
                waiting,
                versions,
                recent,
                unlisted,
                private,
                in_doubt,
                withheld,
            },
        )
    },
};

struct Untar {
    limit: Limit,
    origin: u64,
    is_joined: bool,
    is_caught: bool,
    may_be_parted: bool,
    fileless: FilelessFolders,
    /// Whether the last header was an extension for the next.
    awaits_entry: bool,
    at: Place,
    more: More,
    waiting: WaitingFolders,
    versions: Versions,
    recent: Recent,
    /// Only if the compiler says that its files may be saved without its folders, which would lose a mode that came late.
    unlisted: Option<UnlistedFolders>,
    /// Empty without `unlisted`.
    private: PrivateFolders,
    /// The path of the entry that has just been given, if it added to `unlisted`.
    in_doubt: Option<Bytes>,
    /// Only if what is saved of its files could outlast its failure.
    withheld: Option<Withheld>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Place {
    part: Part,
    /// What has arrived of a block or an extension.
    held: Vec<u8>,
    /// Bytes to pass over before `part`.
    padding_left: usize,
    names: Names,
    /// A folder that is given only if the next entry isn't inside it, with its mode.
    folder: Option<(Vec<u8>, u32)>,
    /// Every link so far. Nothing may lie under one.
    links: BTreeSet<Vec<u8>>,
    links_bytes: usize,
    /// Whether the last block was all zeros, as at the end of an archive.
    at_end: bool,
}

/// It is saved behind the [`Place`].
#[derive(Clone, Default, Serialize, Deserialize)]
struct More {
    details: Details,
    /// For every later entry.
    global_time: Option<FileTime>,
    folders: OpenFolders,
    sparse: Pending,
    /// What is left of a sparse file's body.
    runs: VecDeque<Run>,
}

/// It is saved last.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Recent {
    extras: Extras,
    listed: ListedFolders,
    /// Those of the symbolic links that no later entry has replaced, by path.
    targets: BTreeMap<Vec<u8>, Bytes>,
    targets_bytes: usize,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Part {
    #[default]
    Header,
    Extension {
        kind: u8,
        size: usize,
    },
    Body {
        left: u64,
        size: u64,
    },
    /// A block of a sparse file's map, in GNU's own form or in decimal lines.
    MapSlots,
    MapLines,
    SparseBody,
}

/// The fault for bytes that stand in place of a header, if they start as compressed data does.
fn compressed(start: &[u8]) -> Option<Fault> {
    let advice = match start {
        [0x1F, 0x8B, ..] => "`gunzip()`",
        [0x28, 0xB5, 0x2F, 0xFD, ..] => "`unzstd()`",
        [0xFD, b'7', b'z', b'X', b'Z', ..] => r#"`exec(["xz", "-d"])`"#,
        [b'B', b'Z', b'h', ..] => r#"`exec(["bzip2", "-d"])`"#,
        _ => return None,
    };
    Some(Fault::Failed(format!("the archive is compressed: put {advice} before `untar`")))
}

fn damaged(reason: impl std::fmt::Display) -> Fault {
    Fault::Failed(format!("the input is damaged, or isn't a tar archive: {reason}"))
}

/// Some old tools summed the bytes as signed.
fn has_right_checksum(header: &Header) -> bool {
    let bytes = header.as_bytes();
    let others = || bytes[..148].iter().chain(&[b' '; 8]).chain(&bytes[156..]);
    header.cksum().is_ok_and(|sum| {
        sum == others().map(|&byte| u32::from(byte)).sum::<u32>()
            || sum as i32 == others().map(|&byte| i32::from(byte as i8)).sum::<i32>()
    })
}

/// Whether it is as our `tar` writes one, which has seven digits for the checksum where other tools have six. Those of GNU
/// tar and of bsdtar can't be told apart, though their orders differ.
fn is_like_our_own(header: &Header) -> bool {
    header.as_gnu().is_some_and(|fields| fields.cksum[6].is_ascii_digit() && fields.username_bytes().is_empty())
}

/// As other tools do, it takes an absolute path as one inside the folder.
fn inside_path(name: &[u8]) -> Result<Vec<u8>, Fault> {
    paths::normalize(&name[name.iter().take_while(|&&byte| byte == b'/').count()..])
}

impl Untar {
    /// Takes back the pieces from `first` on, if the mode of a folder above them or above an earlier entry is unknown.
    fn withhold(&mut self, first: usize, out: &mut Output) -> Result<(), Fault> {
        let in_doubt = self.in_doubt.take();
        if let Some(path) = in_doubt.as_ref().filter(|_| self.private.is_full()) {
            return Err(refuse(
                path,
                "doesn't follow its folder, among too many private ones. Unpack the archive with a command",
            ));
        }
        let Some(withheld) = &mut self.withheld else { return Ok(()) };
        if in_doubt.is_some() || !withheld.pile.is_empty() {
            out.pieces.drain(first..).try_for_each(|piece| withheld.add(&piece))?;
            if self.at.at_end {
                withheld.release();
            }
        }
        Ok(())
    }

    fn advance(&mut self, data: &mut Bytes, chunk_bytes: usize, out: &mut Output) -> Result<(), Fault> {
        let mut take = |length_max: u64| data.split_to(length_max.min(data.len() as u64) as usize);
        self.at.padding_left -= take(self.at.padding_left as u64).len();
        let wanted = match self.at.part {
            Part::Header | Part::MapSlots | Part::MapLines => BLOCK_BYTES,
            Part::Extension { size, .. } => size,
            Part::Body { left, size } => {
                let body = take(left);
                let left = left - body.len() as u64;
                out.data(detached(body, chunk_bytes));
                self.continue_body(left, size, out);
                return Ok(());
            }
            Part::SparseBody => {
                if let Some(run) = self.more.runs.front_mut() {
                    let body = take(run.stored);
                    run.stored -= body.len() as u64;
                    out.data(detached(body, chunk_bytes));
                }
                self.continue_sparse_body(out);
                return Ok(());
            }
        };
        self.at.held.extend_from_slice(&take((wanted - self.at.held.len()) as u64));
        if self.at.held.len() < wanted {
            return Ok(());
        }
        let held = std::mem::take(&mut self.at.held);
        match std::mem::take(&mut self.at.part) {
            Part::Extension { kind, .. } => self.read_extension(kind, &held),
            Part::MapSlots => {
                let mut block = GnuExtSparseHeader::new();
                block.as_mut_bytes().copy_from_slice(&held);
                self.more.sparse.add_slots(block.sparse())?;
                self.continue_map(block.is_extended().then_some(Part::MapSlots), out)
            }
            Part::MapLines => {
                let goes_on = self.more.sparse.add_lines(&held)?;
                self.continue_map(goes_on.then_some(Part::MapLines), out)
            }
            _ => self.read_header(Header::from_byte_slice(&held), out),
        }
    }

    fn continue_body(&mut self, left: u64, size: u64, out: &mut Output) {
        self.at.part = Part::Body { left, size };
        if left == 0 {
            out.piece(Piece::FileEnd);
            (self.at.part, self.at.padding_left) = (Part::Header, padding(size));
        }
    }

    /// Starts a sparse file, unless more of its map comes `next`.
    fn continue_map(&mut self, next: Option<Part>, out: &mut Output) -> Result<(), Fault> {
        self.limit.check(self.more.sparse.map.len() * size_of::<Run>(), "the map of a sparse file")?;
        self.at.part = next.unwrap_or(Part::SparseBody);
        if next.is_none() {
            let mut header = FileHeader::decode(&self.more.sparse.header);
            (header.layout.holes, self.more.runs) = self.more.sparse.plan()?;
            self.more.sparse.map = Vec::new();
            let body_bytes = self.more.sparse.length - header.layout.hole_bytes();
            self.start_entry(header, body_bytes, out);
            self.continue_sparse_body(out);
        }
        Ok(())
    }

    fn continue_sparse_body(&mut self, out: &mut Output) {
        while self.more.runs.pop_front_if(|run| run.zeros == 0 && run.stored == 0).is_some() {}
        if self.more.runs.is_empty() {
            let stored_bytes = std::mem::take(&mut self.more.sparse).stored_bytes;
            self.continue_body(0, stored_bytes, out);
        }
    }

    fn read_header(&mut self, header: &Header, out: &mut Output) -> Result<(), Fault> {
        let follows_zeros = std::mem::replace(&mut self.at.at_end, header.as_bytes() == &[0; BLOCK_BYTES]);
        if self.at.at_end && self.awaits_entry {
            self.at.at_end = false;
            return Err(damaged("there are zeros in place of an entry whose name or attributes have come"));
        }
        if self.at.at_end {
            self.move_to(b"", out);
            for (path, folder) in self.recent.listed.empty() {
                self.give_folder(path, folder.mode, folder.time, out);
            }
            self.recent.listed = ListedFolders::default();
            self.fileless = FilelessFolders::default();
            self.versions.end_archive();
            self.more.global_time = None;
            return Ok(());
        }
        if !has_right_checksum(header) {
            return Err(compressed(header.as_bytes()).unwrap_or_else(|| damaged("a header's checksum is wrong")));
        }
        if follows_zeros && !self.is_joined {
            return Err(damaged("an entry follows a block of zeros. If it is several archives, add `joined: true`"));
        }
        let kind = header.as_old().linkflag[0];
        self.awaits_entry = matches!(kind, b'L' | b'K' | b'x' | b'X');
        // A volume's label leaves its numbers blank.
        let size = if header.as_old().size == [0; 12] { 0 } else { header.entry_size().map_err(damaged)? };
        match kind {
            // Long names, pax attributes and their forerunner in Solaris, and a volume's label.
            b'L' | b'K' | b'x' | b'g' | b'X' | b'V' if size > EXTENSION_BYTES_MAX => {
                Err(damaged(format_args!("an entry's name or attributes pass {EXTENSION_BYTES_MAX} bytes")))
            }
            b'L' | b'K' | b'x' | b'g' | b'X' | b'V' => {
                self.at.part = Part::Extension { kind, size: size as usize };
                Ok(())
            }
            _ => self.read_entry(header, kind, size, out),
        }
    }

    fn read_extension(&mut self, kind: u8, content: &[u8]) -> Result<(), Fault> {
        self.at.padding_left = padding(content.len() as u64);
        let name = || content.split(|&byte| byte == 0).next().map(Bytes::copy_from_slice);
        match kind {
            b'L' => self.at.names.path = name(),
            b'K' => self.at.names.target = name(),
            b'x' | b'X' => {
                attributes::read(content, &mut self.at.names, &mut self.more.details, &mut self.recent.extras)?
            }
            b'g' => {
                let mut global = Details { time: self.more.global_time, ..Details::default() };
                attributes::read(content, &mut Names::default(), &mut global, &mut Extras::default())?;
                self.more.global_time = global.time;
            }
            _ => {}
        }
        self.limit.check(self.more.details.map.len() * size_of::<Run>(), "the map of a sparse file")
    }

    fn read_entry(&mut self, header: &Header, kind: u8, size: u64, out: &mut Output) -> Result<(), Fault> {
        let (names, mut details) = (std::mem::take(&mut self.at.names), std::mem::take(&mut self.more.details));
        let name = details.real_path.take().or(names.path).unwrap_or_else(|| header.path_bytes().into_owned().into());
        let target = names.target.unwrap_or_else(|| header.link_name_bytes().unwrap_or_default().into_owned().into());
        let (path, size) = (inside_path(&name)?, names.size.unwrap_or(size));
        if memchr::memchr_iter(b'/', &path).any(|slash| self.at.links.contains(&path[..slash])) {
            return Err(refuse(&path, "lies under a link, and could leave its folder"));
        }
        self.move_to(&path, out);
        self.recent.listed.meet(&path);
        let extras = std::mem::take(&mut self.recent.extras);
        let mode = header.mode().map_err(damaged)? & MODE_BITS & !extras.denied_bits;
        let mut file = FileHeader::new(path.clone(), FileKind::File, mode);
        let own_time = || header.mtime().ok().map(|seconds| attributes::time_of_seconds(seconds as i64));
        file.notes.time = details.time.or(self.more.global_time).or_else(own_time);
        // The oldest form marks a folder by its name alone.
        if matches!(kind, b'5' | b'D') || matches!(kind, b'0' | 0) && name.ends_with(b"/") && size == 0 {
            self.note_folder_mode(&path, mode)?;
            // An incremental archive lists a folder's names as its body.
            self.at.padding_left = if kind == b'D' { (size as usize).saturating_add(padding(size)) } else { 0 };
            let is_incremental = kind == b'D' || extras.is_incremental;
            self.limit.check(self.folders_bytes(), "the list of the archive's folders")?;
            if is_incremental && !path.is_empty() {
                self.recent.listed.add(&path, mode, file.notes.time);
            } else if !path.is_empty() {
                self.fileless.add(&path, mode, file.notes.time);
                self.more.folders.open(path.clone(), file.mode, file.notes.time);
                (self.at.folder, self.waiting.is_depth_first) = (Some((path, file.mode)), is_like_our_own(header));
            }
            return Ok(());
        }
        match kind {
            _ if path.is_empty() => Err(damaged("an entry has no name")),
            b'0' | b'7' | b'S' | 0 => self.read_file(header, file, size, details, out),
            b'2' => self.link(file, target, out),
            b'1' => self.hard_link(file, inside_path(&target)?, out),
            _ => {
                let flag = kind.escape_ascii();
                Err(refuse(&path, format_args!("isn't a file, link or folder (its type flag is `{flag}`)")))
            }
        }
    }

    /// Fails if it comes too late.
    fn note_folder_mode(&mut self, folder: &[u8], mode: u32) -> Result<(), Fault> {
        let Some(unlisted) = &self.unlisted else { return Ok(()) };
        self.private.note(folder, mode);
        if !is_private(mode) || !unlisted.may_have(folder) {
            return Ok(());
        }
        let advice = "Pack folders before their files, or unpack the archive with a command";
        Err(refuse(folder, format_args!("is a folder whose mode, {mode:o}, comes too late for its files. {advice}")))
    }

    fn read_file(
        &mut self,
        header: &Header,
        file: FileHeader,
        size: u64,
        details: Details,
        out: &mut Output,
    ) -> Result<(), Fault> {
        let slots = header.as_gnu().filter(|_| header.entry_type().is_gnu_sparse());
        let real_size = slots.map(|fields| fields.real_size().map_err(damaged)).transpose()?;
        let Some(length) = real_size.or(details.real_size) else {
            if header.entry_type().is_gnu_sparse() || details.map_is_in_body || !details.map.is_empty() {
                return Err(refuse(&file.path, "is a sparse file in a form that isn't GNU's"));
            }
            self.start_entry(file, size, out);
            self.continue_body(size, size, out);
            return Ok(());
        };
        let header = file.to_piece().parts().1.clone();
        self.more.sparse = Pending { header, length, stored_bytes: size, map: details.map, ..Pending::default() };
        let next = match slots {
            Some(fields) => {
                self.more.sparse.add_slots(&fields.sparse).map(|()| fields.is_extended().then_some(Part::MapSlots))?
            }
            None => details.map_is_in_body.then_some(Part::MapLines),
        };
        self.continue_map(next, out)
    }

    fn link(&mut self, mut link: FileHeader, target: Bytes, out: &mut Output) -> Result<(), Fault> {
        offshoot_filetree::check_link_target(&target)
            .map_err(|why| refuse(&link.path, format_args!("is refused: {why}")))?;
        self.at.links_bytes += size_of::<Vec<u8>>() + link.path.len();
        self.limit.check(self.at.links_bytes.max(self.recent.targets_bytes), "the list of the archive's links")?;
        self.at.links.insert(link.path.to_vec());
        (link.kind, link.layout.target) = (FileKind::Symlink, target);
        link.mode = 0o777;
        self.start_entry(link, 0, out);
        out.piece(Piece::FileEnd);
        Ok(())
    }

    fn hard_link(&mut self, mut link: FileHeader, first: Vec<u8>, out: &mut Output) -> Result<(), Fault> {
        // A file that was given to `tar` twice is a link to itself the second time.
        if link.path == first {
            return Ok(());
        }
        if let Some(target) = self.recent.targets.get(&first) {
            return self.link(link, target.clone(), out);
        }
        link.layout.same_as = Some(first.into());
        self.start_entry(link, 0, out);
        out.piece(Piece::FileEnd);
        Ok(())
    }

    fn start_entry(&mut self, mut header: FileHeader, body_bytes: u64, out: &mut Output) {
        self.more.folders.describe(&mut header);
        self.recent.listed.describe(&mut header);
        self.fileless.describe(&mut header);
        if let Some(unlisted) = &mut self.unlisted {
            self.private.describe(&mut header);
            if unlisted.note(&header) {
                self.in_doubt = Some(header.path.clone());
            }
        }
        self.recent.targets.remove(&header.path[..]);
        if header.kind == FileKind::Symlink {
            self.recent.targets_bytes += size_of::<(Vec<u8>, Bytes)>() + header.path.len() + header.layout.target.len();
            self.recent.targets.insert(header.path.to_vec(), Bytes::copy_from_slice(&header.layout.target));
        }
        (header.notes.body_bytes, header.notes.origin) = (Some(body_bytes), self.origin);
        if header.kind != FileKind::Folder {
            header.notes.origin =
                FileNotes::origin_of_archive(&[self.origin, self.versions.number(&header, self.may_be_parted)]);
        }
        out.piece(header.to_piece());
    }

    /// Gives the folders that the next entry shows to be empty.
    fn move_to(&mut self, next_path: &[u8], out: &mut Output) {
        if let Some((path, mode)) = self.at.folder.take().filter(|(folder, _)| !is_inside(next_path, folder)) {
            let time = self.more.folders.last_time();
            if self.waiting.add(&path, mode, time) {
                self.give_folder(path, mode, time, out);
            }
        }
        for (path, folder) in self.waiting.take_empty(next_path) {
            self.give_folder(path, folder.mode, folder.time, out);
        }
        self.more.folders.move_to(next_path);
        self.waiting.enter(next_path, &mut self.more.folders);
    }

    fn give_folder(&mut self, path: Vec<u8>, mode: u32, time: Option<FileTime>, out: &mut Output) {
        let mut header = FileHeader::new(path, FileKind::Folder, mode);
        header.notes.time = time;
        self.start_entry(header, 0, out);
        out.piece(Piece::FileEnd);
    }

    fn folders_bytes(&self) -> usize {
        self.waiting.bytes() + self.recent.listed.bytes() + self.fileless.bytes()
    }

    fn held_bytes(&self) -> usize {
        let runs = self.more.details.map.len() + self.more.sparse.map.len() + self.more.runs.len();
        self.at.held.len()
            + self.at.links_bytes
            + runs * size_of::<Run>()
            + self.folders_bytes()
            + self.recent.targets_bytes
            + self.unlisted.as_ref().map_or(0, UnlistedFolders::bytes)
            + self.private.bytes()
    }
}

impl Stage for Untar {
    type State = (
        Place,
        Added<More>,
        Added<WaitingFolders>,
        Added<Versions>,
        Added<Recent>,
        Added<(UnlistedFolders, PrivateFolders)>,
        Added<(FilelessFolders, u64, bool)>,
    );
    const MAY_HOLD_MUCH: bool = true;

    fn feed(&mut self, data: &mut Bytes, out: &mut Output) -> Result<(), Fault> {
        let chunk_bytes = data.len();
        while !data.is_empty() && !self.has_backlog() {
            let first = out.pieces.len();
            let advanced = self.advance(data, chunk_bytes, out);
            self.withhold(first, out).and(advanced)?;
        }
        Ok(())
    }

    fn salvage(&mut self) -> bool {
        self.is_caught && self.withheld.as_mut().is_some_and(Withheld::salvage)
    }

    fn has_backlog(&self) -> bool {
        self.more.runs.front().is_some_and(|run| run.zeros > 0) || self.withheld.as_ref().is_some_and(Withheld::is_due)
    }

    fn flush(&mut self, out: &mut Output) -> Result<(), Fault> {
        if let Some(withheld) = self.withheld.as_mut().filter(|it| it.is_due()) {
            return withheld.give_some(out);
        }
        let first = out.pieces.len();
        if let Some(run) = self.more.runs.front_mut() {
            run.zeros -= zeros(run.zeros, out);
        }
        self.continue_sparse_body(out);
        self.withhold(first, out)
    }

    fn finish(&mut self, _: &mut Output) -> Result<(), Fault> {
        let Place { at_end, held, names, .. } = &self.at;
        let is_whole = *at_end && held.iter().all(|&byte| byte == 0) && *names == Names::default();
        if is_whole {
            return Ok(());
        }
        Err(compressed(held).unwrap_or_else(|| Fault::Failed("the tar archive is cut short".into())))
    }

    fn memory(&self, input_bytes: usize) -> Memory {
        Memory { held: self.held_bytes() + self.versions.bytes(), working: input_bytes, ..Memory::default() }
            + self.withheld.as_ref().map(|it| it.pile.memory(input_bytes)).unwrap_or_default()
    }

    fn shed(&mut self, scratch: &Path) -> Result<(), Fault> {
        self.withheld.as_mut().map_or(Ok(()), |it| it.pile.shed(scratch))
    }

    fn save(&self) -> Option<Self::State> {
        let is_small = self.held_bytes() <= state::HELD_BYTES_MAX
            && self.versions.fits_in_a_state()
            && self.withheld.as_ref().is_none_or(|it| it.pile.is_empty());
        is_small.then(|| {
            (
                self.at.clone(),
                Added(self.more.clone()),
                Added(self.waiting.clone()),
                Added(self.versions.clone()),
                Added(self.recent.clone()),
                Added((self.unlisted.clone().unwrap_or_default(), self.private.clone())),
                Added((self.fileless.clone(), self.versions.first, self.awaits_entry)),
            )
        })
    }

    fn restore(&mut self, state: Self::State) {
        let (at, Added(more), Added(waiting), Added(versions), Added(recent), Added((unlisted, private)), last) = state;
        let Added((fileless, first_version, awaits_entry)) = last;
        self.awaits_entry = awaits_entry;
        self.fileless = fileless;
        self.private = private;
        self.unlisted = self.unlisted.take().and(Some(unlisted));
        (self.at, self.more, self.waiting, self.versions, self.recent) = (at, more, waiting, versions, recent);
        self.versions.first = first_version;
    }

    fn is_sound(&self, _: &Start<'_>) -> bool {
        let held = self.at.held.len();
        let fits_part = match self.at.part {
            Part::Header | Part::MapSlots | Part::MapLines => held < BLOCK_BYTES,
            Part::Extension { size, .. } => held <= size && size as u64 <= EXTENSION_BYTES_MAX,
            Part::Body { .. } | Part::SparseBody => held == 0,
        };
        fits_part && self.more.runs.is_empty() != (self.at.part == Part::SparseBody)
    }
}
