//! `publish`, and `write_files` with `retain`: the sinks that replace or remove their own files, and may run for ever.
//!
//! They stage in the state folder, in two logs that are trimmed as they go: the bodies, and a list of [`Record`]s. The
//! run remembers nothing else of a file. Instead each file carries its index, which tells any root whether it is this
//! sink's own, and whether it is newer than what that root has.
//!
//! Files appear before the versions that follow them, and those before any removal. So a playlist names no missing file.

mod disk;
mod playlists;
mod record;
mod rivalry;
mod shown;
mod workplace;

use crate::remote::completion::at_once;
use crate::root::SinkRoot;
use crate::{Publisher, Stager, not_staged, out_of_order};
use bytes::Bytes;
use offshoot_graph::file::Listing;
use offshoot_graph::{FileHeader, FileKind, Location, Piece};
use offshoot_state::encoding::key_of;
use offshoot_state::error::{Result, fail};
use offshoot_state::prefix::Prefix;
use offshoot_state::sink_state::{Kind, Roll, SinkState};
use offshoot_state::staging::Segmented;
use offshoot_state::syncs::Syncs;
use offshoot_state::table::Table;
use offshoot_treatment::Fault;
use playlists::Playlists;
pub use record::Record;
pub use rivalry::{Sight, check_on_resume};
pub use shown::shown_files;
use std::collections::HashSet;
use std::path::{Path, PathBuf};

/// Files that are acknowledged together appear in groups of this many, which share their syncs and round trips.
const GROUP_FILES_MAX: usize = 256;
/// The index of paths is made anew once it has outgrown the retained part of the list by this much.
const STALE_LIST_BYTES_MAX: u64 = 256 << 10;

/// Where the files appear: a disk or a bucket. Everything may be asked of it again.
pub trait Outlet: Send + Sync {
    /// The canonical path or the URL of a file.
    fn place(&self, record: &Record) -> Result<PathBuf>;

    /// Fails if it can tell that the file couldn't appear.
    fn check(&mut self, root: &SinkRoot, record: &Record) -> Result<()>;

    /// What is at its place now.
    fn look(&self, root: &SinkRoot, record: &Record) -> Result<Option<Sight>>;

    /// Whether its place holds another file, from the run's time, that can't say where in the stream it belongs.
    fn has_stranger(&self, _root: &SinkRoot, _record: &Record) -> Result<bool> {
        Ok(false)
    }

    /// Fails if another file has been put in the place of a retained one, where no label says by whom.
    fn check_unlabelled(&self, _root: &SinkRoot, _record: &Record) -> Result<()> {
        Ok(())
    }

    /// Records where its path leads, for later roots.
    fn note_place(&self, _root: &SinkRoot) -> Result<()> {
        Ok(())
    }

    /// Keeps an earlier root, which may only be standing still, from showing any of these.
    fn take_away(&mut self, root: &SinkRoot, records: &[Record]) -> Result<()>;

    /// Puts each in its place for good, unless it or a later one is there. No two have one path.
    fn show(&mut self, root: &SinkRoot, records: &[Record], bodies: &Path) -> Result<()>;

    /// Removes for good those that are still in their places.
    fn remove(&mut self, root: &SinkRoot, records: &[Record]) -> Result<()>;

    /// Comes before that if an earlier root may have asked for the same.
    fn doubt_removals(&self, _root: &SinkRoot, _records: &[Record]) -> Result<()> {
        Ok(())
    }

    /// Lists a file that will never be removed among the run's outputs.
    fn note_lasting(&self, root: &SinkRoot, record: &Record) -> Result<()>;

    fn discard(&mut self) {}
}

pub struct Rolling {
    sink: u64,
    outlet: Box<dyn Outlet>,
    /// All that the state's CRC covers, so that the state describes it.
    bodies: Segmented,
    list: Segmented,
    paths: Option<PathIndex>,
    playlists: Playlists,
    /// Whether the commit under way gives a file the path of one that it removes.
    reuses_paths: bool,
    /// Whether an earlier root began that commit.
    is_inherited: bool,
    /// The paths of versions at which this root knows that no later one stands.
    caught_up: HashSet<Bytes>,
}

/// For the key of each path in a part of the list: twice the offset of its last record, plus 1 for a version.
struct PathIndex {
    records: Table,
    covered: std::ops::Range<u64>,
}

/// The id of each log of a sink, with the part of it that `state` describes.
pub fn logs(state: &SinkState) -> [(u64, Prefix); 2] {
    [(state.id, state.checked()), (key_of(&("list", state.id)), state.log)]
}

/// One version of `publish`, as a file.
pub fn version_pieces(content: Bytes) -> impl Iterator<Item = Piece> {
    let mut header = FileHeader::plain("version");
    header.notes.listing = Some(Listing { is_version: true, reach: 0 });
    [Some(header.to_piece()), (!content.is_empty()).then_some(Piece::Data(content)), Some(Piece::FileEnd)]
        .into_iter()
        .flatten()
}

/// Whether any root of this run has shown a version at `place`.
pub fn has_shown(root: &SinkRoot, place: &Path) -> Result<bool> {
    root.identities.lock().is_known(showing(place))
}

fn showing(place: &Path) -> u64 {
    key_of(&("version shown", offshoot_os::path_bytes(place)))
}

/// For the other sinks of files, which can't write a path twice.
pub fn check_is_no_version(header: &FileHeader) -> Result<()> {
    if header.notes.is_version() {
        return fail(format!("{} is a playlist, which needs `write_files` to have a `retain`", header.shown_path()));
    }
    Ok(())
}

impl Rolling {
    pub fn new(root: &SinkRoot, state: &SinkState) -> Result<Self> {
        let is_tree = Roll::of(state).retain.is_some();
        let outlet: Box<dyn Outlet> = match Location::parse(&state.path).map_err(Fault::Failed)? {
            Location::Object(url) => Box::new(crate::remote::outlet::BucketOutlet::new(&url, state.id, is_tree)?),
            _ => Box::new(disk::DiskOutlet::new(root, state, is_tree)?),
        };
        let [bodies, list] = logs(state).map(|(id, _)| Segmented::new(root, id));
        Ok(Self {
            sink: state.id,
            outlet,
            bodies,
            list,
            paths: None,
            playlists: Playlists::default(),
            reuses_paths: false,
            is_inherited: false,
            caught_up: HashSet::new(),
        })
    }

    fn read(&mut self, offset: &mut u64) -> Result<Record> {
        Record::read(&mut self.list.segments, offset)
    }

    fn close_file(&mut self, state: &mut SinkState, header: FileHeader, body: Prefix) -> Result<()> {
        let mut roll = Roll::of(state);
        let mut playlists = std::mem::take(&mut self.playlists);
        if playlists.list != state.log {
            playlists = Playlists::read(&mut self.list.segments, roll.kept_from, state.log)?;
        }
        playlists.note(&header);
        let reach = playlists.reach().max(header.notes.listing.map_or(0, |listing| listing.reach.into()));
        let kept_max = roll.retain.unwrap_or(0).max(reach);
        roll.kept += u64::from(!header.notes.is_version());
        while roll.kept_from < state.log.len {
            let mut next = roll.kept_from;
            let is_version = self.read(&mut next)?.is_version();
            if !is_version && roll.kept <= kept_max {
                break;
            }
            (roll.kept_from, roll.kept) = (next, roll.kept - u64::from(!is_version));
        }
        state.kind = Kind::Rolling(roll);
        let (index, body_start) = (state.boundaries / 2, state.checked().len - body.len);
        Record { header, index, body, body_start, kept_from: roll.kept_from }.append(&mut self.list, &mut state.log)?;
        playlists.list = state.log;
        self.playlists = playlists;
        Ok(())
    }

    /// Of all that `state` retains, at least.
    fn take_paths(&mut self, root: &SinkRoot, state: &SinkState) -> Result<PathIndex> {
        let (start, end) = (Roll::of(state).kept_from, state.log.len);
        let is_fresh = |paths: &PathIndex| {
            paths.covered.end == end && start - paths.covered.start <= end - start + STALE_LIST_BYTES_MAX
        };
        let empty = || PathIndex { records: Table::new(&root.folder.path), covered: start..start };
        let mut paths = self.paths.take().filter(is_fresh).unwrap_or_else(empty);
        while paths.covered.end < end {
            self.index_next(&mut paths)?;
        }
        Ok(paths)
    }

    /// Also gives the offset of an earlier record with the same path, unless both are versions.
    fn index_next(&mut self, paths: &mut PathIndex) -> Result<(Record, Option<u64>)> {
        let (offset, record) = (paths.covered.end, self.read(&mut paths.covered.end)?);
        let (key, is_version) = (key_of(&record.header.path), u64::from(record.is_version()));
        let earlier = paths.records.get(key)?.filter(|earlier| earlier & is_version == 0);
        paths.records.insert(key, offset * 2 + is_version);
        Ok((record, earlier.map(|earlier| earlier / 2)))
    }

    /// The original of a copied state may have shown later versions than those in this part of the list.
    fn check_caught_up(&mut self, root: &SinkRoot, next: &Record, mut list: std::ops::Range<u64>) -> Result<()> {
        let path = &next.header.path;
        if !next.is_version() || self.caught_up.contains(path) {
            return Ok(());
        }
        let mut is_in_doubt = self.outlet.has_stranger(root, next)? && offshoot_state::seal::is_a_copy(root)?;
        while is_in_doubt && !list.is_empty() {
            let known = self.read(&mut list.start)?;
            is_in_doubt = known.header.path != *path || self.outlet.has_stranger(root, &known)?;
        }
        if is_in_doubt {
            return fail(format!(
                "this state is a copy or a restored backup, and `{}` may be a later version than it knows of. To go back \
                 all the same, remove that file and resume the run",
                self.outlet.place(next)?.display()
            ));
        }
        self.caught_up.insert(path.clone());
        Ok(())
    }

    /// The next few records before `end`, with their offsets.
    fn read_group(&mut self, offset: &mut u64, end: u64) -> Result<Vec<(u64, Record)>> {
        let (mut group, files_max) = (Vec::new(), if self.reuses_paths { 1 } else { GROUP_FILES_MAX });
        while *offset < end && group.len() < files_max {
            group.push((*offset, self.read(offset)?));
        }
        Ok(group)
    }

    /// It passes over what the same group would replace, or would remove with nothing replaced.
    fn show(&mut self, root: &SinkRoot, group: Vec<(u64, Record)>, kept_from: u64) -> Result<()> {
        if self.is_inherited {
            self.outlet.take_away(root, &Vec::from_iter(group.iter().map(|(_, record)| record.clone())))?;
        }
        let (mut seen, replacing) = (HashSet::new(), parking_lot::Mutex::new(HashSet::new()));
        let fleeting = Vec::from_iter(group.iter().filter(|(offset, it)| *offset < kept_from && !it.is_version()));
        let outlet = &*self.outlet;
        at_once(&fleeting, |(offset, record)| {
            outlet.look(root, record).map(|old| replacing.lock().extend(old.map(|_| *offset)))
        })?;
        let replacing = replacing.into_inner();
        let lasts = |(offset, record): &(u64, Record)| match record.is_version() {
            true => seen.insert(record.header.path.clone()),
            false => *offset >= kept_from || replacing.contains(offset),
        };
        let mut lasting = Vec::from_iter(group.into_iter().rev().filter(lasts).map(|(_, record)| record));
        lasting.reverse();
        let (versions, files): (Vec<_>, Vec<_>) = lasting.into_iter().partition(Record::is_version);
        for records in [&files, &versions].into_iter().filter(|records| !records.is_empty()) {
            self.outlet.show(root, records, &self.bodies.segments.path)?;
            self.note_beginning(root, &records[0])?;
        }
        for version in &versions {
            let place = self.outlet.place(version)?;
            if !has_shown(root, &place)? {
                self.outlet.note_lasting(root, version)?;
                root.identities.lock().first_seen(&root.journal, showing(&place), 0)?;
            }
        }
        Ok(())
    }

    /// Whether the last record with this one's path is a later one with its bytes, which then stands for both.
    fn comes_again(&mut self, offset: u64, record: &Record) -> Result<bool> {
        let last = self.paths.as_ref().map_or(Ok(None), |paths| paths.records.get(key_of(&record.header.path)))?;
        let later = last.map(|last| last / 2).filter(|last| *last > offset);
        later.map_or(Ok(false), |mut later| Ok(self.read(&mut later)?.repeats(record)))
    }

    /// A root removes files for a group only once it has shown that. `kept_from` is that of the whole commit.
    fn may_be_shown(&self, root: &SinkRoot, (offset, last): &(u64, Record), kept_from: u64) -> Result<bool> {
        let is_removed = *offset < kept_from && !last.is_version();
        Ok(is_removed || self.outlet.look(root, last)?.is_some_and(|it| it.index.is_none_or(|at| at >= last.index)))
    }

    /// `is_in_doubt` says whether an earlier root may have begun on these.
    fn remove(&mut self, root: &SinkRoot, offset: &mut u64, end: u64, is_in_doubt: bool) -> Result<()> {
        while *offset < end {
            let mut files = Vec::new();
            for (place, record) in self.read_group(offset, end)? {
                if !record.is_version() && !self.comes_again(place, &record)? {
                    files.push(record);
                }
            }
            if is_in_doubt {
                self.outlet.doubt_removals(root, &files)?;
            }
            if !files.is_empty() {
                self.outlet.remove(root, &files)?;
            }
        }
        Ok(())
    }
}

impl Stager for Rolling {
    fn rewind(&mut self, _root: &SinkRoot, acknowledged: &SinkState, to: &SinkState) -> Result<bool> {
        Ok(self.list.holds(acknowledged.log, to.log)?
            && self.bodies.rewind(acknowledged.checked(), to.checked())?
            && self.list.rewind(acknowledged.log, to.log)?)
    }

    fn stage(&mut self, _root: &SinkRoot, state: &mut SinkState, piece: &Piece) -> Result<()> {
        self.bodies.write(state.checked().len, &SinkState::checked_bytes(piece))?;
        state.open_file = match (piece, state.open_file.take()) {
            (Piece::FileStart(encoded), None) => {
                let header = FileHeader::decode(encoded);
                offshoot_filetree::check_relative(&header.path).map_err(Fault::Failed)?;
                if header.kind != FileKind::File || header.lacks_content() {
                    let path = header.shown_path();
                    return fail(format!("{path} is a link or a folder, and `retain` is only for plain files"));
                }
                Some((encoded.clone(), Prefix::default()))
            }
            (Piece::Data(data), Some((header, body))) => Some((header, body.then(data))),
            (Piece::FileEnd, Some((header, body))) => {
                self.close_file(state, FileHeader::decode(&header), body).map(|()| None)?
            }
            _ => return out_of_order(),
        };
        Ok(())
    }

    fn remember(&mut self, state: &SinkState, was_saved: bool) {
        self.bodies.remember(state.checked(), was_saved);
        self.list.remember(state.log, true);
    }

    fn pause(&mut self) {
        self.bodies.close();
        self.list.close();
    }
}

impl Publisher for Rolling {
    fn staging(&self) -> &Path {
        &self.bodies.segments.path
    }

    fn stager(&mut self) -> Option<&mut dyn Stager> {
        Some(self)
    }

    fn follow_links(&mut self, root: &SinkRoot, published: &SinkState) -> Result<()> {
        if published.is_first() {
            self.outlet = Self::new(root, published)?.outlet;
            self.outlet.note_place(root)?;
        }
        Ok(())
    }

    fn prepare(&mut self, root: &SinkRoot, from: &SinkState, to: &SinkState, syncs: &mut Syncs) -> Result<()> {
        if !(self.bodies.prepare(from.checked(), to.checked(), syncs)? && self.list.prepare(from.log, to.log, syncs)?) {
            return not_staged(to, self.staging());
        }
        self.prepare_again(root, from, to, syncs).map(|()| self.is_inherited = false)
    }

    fn prepare_again(&mut self, root: &SinkRoot, from: &SinkState, to: &SinkState, _syncs: &mut Syncs) -> Result<()> {
        let (mut paths, mut kept_from) = (self.take_paths(root, from)?, Roll::of(from).kept_from);
        (self.reuses_paths, self.is_inherited) = (false, true);
        while paths.covered.end < to.log.len {
            let (record, earlier) = self.index_next(&mut paths)?;
            let retained =
                earlier.filter(|earlier| *earlier >= kept_from).map(|mut at| self.read(&mut at)).transpose()?;
            let (place, mut claims) = (self.outlet.place(&record)?, root.claims.lock());
            match retained {
                Some(retained) if !record.repeats(&retained) => claims.written_twice(&place)?,
                _ if record.is_version() => claims.write(&place, self.sink)?,
                _ => claims.check_writable(&place, self.sink)?,
            }
            drop(claims);
            root.misses.check_write(&place, self.sink)?;
            self.check_caught_up(root, &record, Roll::of(from).kept_from..to.log.len)?;
            self.outlet.check(root, &record)?;
            self.reuses_paths |= earlier.is_some_and(|earlier| earlier >= Roll::of(from).kept_from);
            kept_from = record.kept_from;
        }
        self.paths = Some(paths);
        if to.complete { self.check_nothing_is_ahead(root, to) } else { Ok(()) }
    }

    fn publish(&mut self, root: &SinkRoot, from: &SinkState, to: &SinkState, _syncs: &mut Syncs) -> Result<()> {
        let (mut shown, mut removed) = (from.log.len, Roll::of(from).kept_from);
        let mut is_in_doubt = self.is_inherited;
        while let group = self.read_group(&mut shown, to.log.len)?
            && let Some(last) = group.last()
        {
            let kept_from = last.1.kept_from;
            is_in_doubt = is_in_doubt && self.may_be_shown(root, last, Roll::of(to).kept_from)?;
            self.show(root, group, kept_from)?;
            self.remove(root, &mut removed, kept_from, is_in_doubt)?;
        }
        while to.complete && removed < to.log.len {
            let record = self.read(&mut removed)?;
            if !record.is_version() {
                self.outlet.note_lasting(root, &record)?;
            }
        }
        self.pause();
        Ok(())
    }

    fn tidy(&mut self, from: &SinkState, to: &SinkState) {
        if to.complete {
            self.bodies.discard();
            self.list.discard();
            self.outlet.discard();
        } else {
            self.bodies.segments.trim(from.checked().len..to.checked().len);
            self.list.segments.trim(Roll::of(from).kept_from..Roll::of(to).kept_from);
        }
    }

    fn discard(&mut self, _root: &SinkRoot) {
        self.bodies.discard();
        self.list.discard();
    }
}
