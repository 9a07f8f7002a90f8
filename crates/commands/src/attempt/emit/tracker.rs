//! Follows a working folder, and sets aside each file that `emit` matches as soon as it appears. That is a hard link, so
//! the command may remove a complete file although its reader is slow.

use super::kills::Kills;
use super::marks::Marks;
use super::series::{Complete, Name, Series};
use crate::attempt::keep::Stamp;
use bytes::Bytes;
use offshoot_filetree::Glob;
use offshoot_graph::CommandSpec;
use offshoot_os::supervise::{Change, FolderWatch, has_writer, is_unused};
use offshoot_os::{file_identity, file_mode, path_bytes, path_from_bytes};
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Setting a file aside is slower than making one, and the system's queue is short. So changes wait here.
const BACKLOG_MAX: usize = 100_000;
const CHANGES_PER_REFILL: usize = 32;
const REFILLS_PER_CALL: usize = 32;

/// A file that isn't a link is opened within this time of its creation.
const OPENING_TIME_MAX: Duration = Duration::from_secs(1);

const OTHER_MODE: &str = "got another mode after it, or a file in it, was complete";
const TOO_SOON: &str = "was removed or renamed too soon";

pub struct Pattern {
    pub glob: Glob,
    /// The folders that it starts with, and how deep its files lie, if that is fixed.
    fixed: PathBuf,
    depth_max: usize,
}

impl Pattern {
    pub fn all(globs: &[Bytes]) -> Result<Vec<Self>, String> {
        let (exclusions, wanted): (Vec<_>, Vec<_>) = globs.iter().partition(|glob| glob.starts_with(b"!"));
        let pattern = |text: &Bytes| {
            offshoot_filetree::refuse_braces(text)?;
            let parts = || text.split(|&byte| byte == b'/').filter(|part| !matches!(part, [] | [b'.']));
            let is_wild = |part: &[u8]| part.iter().any(|byte| b"*?[\\".contains(byte));
            let is_deep = parts().any(|part| part == b"**") || !parts().next_back().is_some_and(is_wild);
            Ok(Self {
                glob: Glob::confined(exclusions.iter().copied().chain([text]))?,
                fixed: parts().take_while(|part| !is_wild(part)).map(path_from_bytes).collect(),
                depth_max: if is_deep { usize::MAX } else { parts().count() - 1 },
            })
        };
        wanted.into_iter().map(pattern).collect()
    }

    pub fn has_folders(&self) -> bool {
        self.depth_max > 0
    }

    pub fn may_match_in(&self, folder: &Path) -> bool {
        (self.fixed.starts_with(folder) || folder.starts_with(&self.fixed)) && folder.iter().count() <= self.depth_max
    }
}

pub struct Tracker {
    pub watch: FolderWatch,
    /// In the order that they became so, each with the number of its series. A change under another name shows only
    /// in the stamp.
    pub complete: VecDeque<(usize, Complete, Stamp)>,
    kills: Kills,
    marks: Marks,
    /// Whether the command accepts any status, and so may go on for ever.
    is_unchecked: bool,
    /// Those that have appeared since the last [`Self::account_for`].
    pub new_folders: Vec<PathBuf>,
    /// The files that have been set aside since the first of those.
    found_since: HashSet<PathBuf>,
    /// For each series, files that are to be given, but that are copies in a new folder. `tar x` and `cp -a` set a
    /// folder's mode last, so these wait for a file that isn't one, or for their step's end.
    copies: Vec<Vec<(Complete, Stamp)>>,
    /// A `live` command may never end.
    holds_copies: bool,
    /// The watched folders that were there at the command's start.
    first_folders: HashSet<PathBuf>,
    series: Vec<Series>,
    /// For each series, the modes that its complete files had. A name stands for all up to the next.
    modes: Vec<BTreeMap<Name, u32>>,
    /// Those that the folders of complete files had. They are noted only if they are given.
    folder_modes: HashMap<PathBuf, u32>,
    gives_folders: bool,
    patterns: Vec<Pattern>,
    work: PathBuf,
    /// File number N is the only one below `aside/N`.
    aside: PathBuf,
    numbered: u64,
    backlog: VecDeque<(PathBuf, Change)>,
    /// Files that were found by listing a new folder, whose changes may still be reported. None completes until then.
    listed: HashSet<PathBuf>,
    /// Those of them that a writer may have opened unseen. Its next write is reported.
    maybe_open: HashSet<PathBuf>,
    /// Files that have become complete since it last caught up, each with whether it was closed late. The close of a writer
    /// that wasn't counted may still be reported, though it came before the file was stamped.
    just_complete: HashMap<PathBuf, bool>,
}

fn wrong(path: &Path, what: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidInput, format!("`{}` {what}", path.display()))
}

/// A file's other name. A look at it by that isn't reported.
fn link(aside: &Path, number: u64, path: &Path) -> PathBuf {
    aside.join(number.to_string()).join(path)
}

impl Tracker {
    pub fn start(patterns: Vec<Pattern>, work: PathBuf, aside: PathBuf, spec: &CommandSpec) -> io::Result<Self> {
        let gives_folders = super::is_faithful(spec);
        let (series, modes) = patterns.iter().map(|_| Default::default()).unzip();
        let (watch, (complete, folder_modes, numbered, backlog, listed, maybe_open)) =
            (FolderWatch::new()?, Default::default());
        let mut tracker = Self {
            kills: Kills::default(),
            marks: Marks::default(),
            is_unchecked: spec.check.is_none(),
            just_complete: HashMap::new(),
            new_folders: Vec::new(),
            found_since: HashSet::new(),
            copies: patterns.iter().map(|_| Vec::new()).collect(),
            first_folders: HashSet::new(),
            holds_copies: gives_folders && !spec.live,
            watch,
            complete,
            series,
            modes,
            folder_modes,
            gives_folders,
            patterns,
            work,
            aside,
            numbered,
            backlog,
            listed,
            maybe_open,
        };
        tracker.enter(PathBuf::new())?;
        if !spec.cache_folders.is_empty() {
            tracker.series.iter_mut().for_each(Series::hold_if_begun);
        }
        while tracker.catch_up(false)? {}
        Ok(tracker)
    }

    pub fn skipped(&self) -> HashSet<Vec<u8>> {
        self.series.iter().flat_map(|series| series.skipped.iter().cloned()).collect()
    }

    pub fn series_count(&self) -> usize {
        self.series.len()
    }

    /// Takes some of the changes, and gives whether there may be more.
    pub fn catch_up(&mut self, has_step_ended: bool) -> io::Result<bool> {
        for _ in 0..REFILLS_PER_CALL {
            if self.backlog.len() < BACKLOG_MAX {
                match self.watch.take()? {
                    Some(changes) => changes.into_iter().for_each(|(path, change)| self.add_to_backlog(path, change)),
                    None if self.backlog.is_empty() => {
                        self.listed.clear();
                        self.just_complete.clear();
                        self.advance(false)?;
                        if !self.look_at_next_files(has_step_ended) {
                            return Ok(false);
                        }
                    }
                    None => {}
                }
            }
            for _ in 0..CHANGES_PER_REFILL {
                let Some((path, change)) = self.backlog.pop_front() else { break };
                self.follow(path, change)?;
                if self.listed.is_empty() {
                    self.advance(false)?;
                }
            }
        }
        Ok(true)
    }

    pub fn is_held_up(&self) -> bool {
        self.series.iter().any(Series::is_held_up)
    }

    /// As [`Series::look_at_next`].
    fn look_at_next_files(&mut self, has_step_ended: bool) -> bool {
        let look = |name: &Name, number: u64, is_new: bool| {
            let link = link(&self.aside, number, &path_from_bytes(&name.path));
            if !is_new {
                return is_unused(&link).then_some(true);
            }
            let metadata = link.symlink_metadata().ok()?;
            let is_young = metadata.modified().is_ok_and(|time| time.elapsed().is_ok_and(|it| it < OPENING_TIME_MAX));
            let may_yet_be_opened = !has_step_ended && metadata.is_file() && metadata.len() == 0 && is_young;
            (!may_yet_be_opened).then(|| !has_writer(&link))
        };
        self.series.iter_mut().map(|series| series.look_at_next(look)).filter(|&is_due| is_due).count() > 0
    }

    fn add_to_backlog(&mut self, path: PathBuf, change: Change) {
        if matches!(change, Change::NewFolder | Change::FolderRelabelled | Change::FolderMovedAway)
            || self.series_of(path_bytes(&path)).is_some()
        {
            self.backlog.push_back((path, change));
        }
    }

    fn follow(&mut self, path: PathBuf, change: Change) -> io::Result<()> {
        match change {
            Change::NewFolder if !self.patterns.iter().any(|pattern| pattern.may_match_in(&path)) => return Ok(()),
            Change::NewFolder => {
                self.new_folders.push(path.clone());
                return self.enter(path);
            }
            Change::FolderMovedAway => return self.leave(&path),
            Change::FolderRelabelled => return self.check_mode(&path, self.folder_modes.get(&path).copied()),
            Change::Created | Change::Arrived if self.listed.contains(&path) => return Ok(()),
            // A close is reported just before the file stops counting as open.
            Change::Removed if self.listed.is_empty() => self.advance(false)?,
            // One that was closed late may have been open all the while.
            Change::Opened if self.just_complete.get(&path) == Some(&false) => _ = self.just_complete.remove(&path),
            _ => {}
        }
        let name = Name::new(path_bytes(&path));
        let series = self.series_of(&name.path).expect("only such files are in the backlog");
        match change {
            Change::Removed => self.marks.remove(&name.path),
            Change::Relabelled => self.marks.forget_time(&name.path),
            _ => {}
        }
        let was_maybe_open = change != Change::Relabelled && self.maybe_open.remove(&path);
        match change {
            _ if !self.series[series].is_complete(&name) => self.note_in(series, name, change),
            Change::ClosedByWriter if was_maybe_open || self.just_complete.contains_key(&path) => Ok(()),
            Change::Relabelled => self.check_mode(&path, self.modes[series].range(..=name).next_back().map(|it| *it.1)),
            _ => self.note_in(series, name, change),
        }
    }

    fn advance(&mut self, has_succeeded: bool) -> io::Result<()> {
        for series in 0..self.series.len() {
            let is_written = |name: &Name, number| has_writer(&link(&self.aside, number, &path_from_bytes(&name.path)));
            while let Some(mut file) = self.series[series].next_complete(has_succeeded, is_written) {
                let path = path_from_bytes(&file.name.path);
                self.just_complete.insert(path.clone(), file.was_closed_late);
                let metadata = self.link(file.number, &path).symlink_metadata()?;
                let mode = file_mode(&metadata);
                if self.modes[series].last_key_value().is_none_or(|(_, &last)| last != mode) {
                    self.modes[series].insert(file.name.clone(), mode);
                }
                // They may be gone when it is given.
                self.copy_folders(file.number, &path)?;
                self.marks.add(&file.name.path, &metadata);
                file.inode = file_identity(&metadata).inode;
                self.complete.push_back((series, file, Stamp::new(self.work.join(path), &metadata)));
            }
        }
        Ok(())
    }

    /// Follows the writers of the files that their deaths would make look complete. `top` is the step's process.
    pub fn follow_writers(&mut self, top: u32) {
        let links = self.series.iter().flat_map(Series::overtaken);
        let links = links.map(|(name, number)| self.link(number, &path_from_bytes(&name.path)));
        let inodes = Vec::from_iter(links.filter_map(|link| Some(file_identity(&link.symlink_metadata().ok()?).inode)));
        self.kills.follow(&inodes, top);
    }

    /// The inodes of the complete files that a kill has closed. An unchecked command answers for one that it has gone on from.
    fn cut_files(&self) -> HashSet<u64> {
        let doubtful = self.complete.iter().filter(|(series, file, _)| {
            file.was_closed_late && !(self.is_unchecked && self.series[*series].has_gone_on_from(file))
        });
        self.kills.cut_among(doubtful.map(|(_, file, _)| file.inode))
    }

    /// How many of the first `count` complete files come before one of those.
    pub fn count_uncut(&self, count: usize) -> usize {
        let cut = self.cut_files();
        self.complete.iter().take(count).take_while(|(_, file, _)| !cut.contains(&file.inode)).count()
    }

    /// Takes the first `count` of the complete files. Gives the series, number and stamp of each that can go now.
    pub fn accept(&mut self, count: usize, has_step_ended: bool) -> io::Result<Vec<(usize, u64, Stamp)>> {
        let mut due = Vec::new();
        for (series, file, stamp) in Vec::from_iter(self.complete.drain(..count)) {
            let is_held = self.holds_copies && self.is_copy(&file);
            self.copies[series].push((file, stamp));
            (!is_held).then(|| self.release(series, &mut due)).transpose()?;
        }
        (0..self.series.len()).filter(|_| has_step_ended).try_for_each(|series| self.release(series, &mut due))?;
        Ok(due)
    }

    /// Whether it is in a new folder, and its time has been set to before either was made.
    fn is_copy(&self, file: &Complete) -> bool {
        let path = path_from_bytes(&file.name.path);
        let times = |folder: &Path| {
            let own = self.link(file.number, &path).symlink_metadata()?;
            io::Result::Ok((own.modified()?, own.created()?.min(self.work.join(folder).symlink_metadata()?.created()?)))
        };
        let folder = path.parent().filter(|folder| !self.first_folders.contains(*folder));
        folder.is_some_and(|folder| times(folder).is_ok_and(|(written, made)| written < made))
    }

    fn release(&mut self, series: usize, due: &mut Vec<(usize, u64, Stamp)>) -> io::Result<()> {
        for (file, stamp) in std::mem::take(&mut self.copies[series]) {
            for (folder, mode) in self.copy_folders(file.number, &path_from_bytes(&file.name.path))? {
                if *self.folder_modes.entry(folder.clone()).or_insert(mode) != mode {
                    return Err(wrong(&folder, OTHER_MODE));
                }
            }
            due.push((series, file.number, stamp));
        }
        Ok(())
    }

    /// Fails if a file that the guard has seen in the new folders can no longer be set aside.
    pub fn account_for(&mut self, sighted: Vec<PathBuf>) -> io::Result<()> {
        self.new_folders.clear();
        let found = std::mem::take(&mut self.found_since);
        let missed =
            sighted.iter().find(|path| !found.contains(*path) && self.work.join(path).symlink_metadata().is_err());
        missed.map_or(Ok(()), |path| Err(wrong(path, TOO_SOON)))
    }

    /// Makes the folders around a file that is set aside like those that the command has it in, and gives their modes.
    fn copy_folders(&self, number: u64, path: &Path) -> io::Result<Vec<(PathBuf, u32)>> {
        let mut modes = Vec::new();
        for folder in path.ancestors().skip(1).filter(|it| self.gives_folders && !it.as_os_str().is_empty()) {
            let Ok(own) = self.work.join(folder).symlink_metadata() else { continue };
            offshoot_os::set_modified(&self.link(number, folder), file_identity(&own).modified_ns)?;
            offshoot_os::set_file_mode(&self.link(number, folder), file_mode(&own))?;
            modes.push((folder.into(), file_mode(&own)));
        }
        Ok(modes)
    }

    /// A run of an earlier edition may rely on there being no such rule.
    fn check_mode(&self, path: &Path, given: Option<u32>) -> io::Result<()> {
        let now = self.work.join(path).symlink_metadata().ok().map(|it| file_mode(&it));
        match self.gives_folders && given.zip(now).is_some_and(|(given, now)| given != now) {
            true => Err(wrong(path, OTHER_MODE)),
            false => Ok(()),
        }
    }

    /// Call it when it has caught up.
    pub fn end_step(&mut self, has_passed: bool) {
        let cut = self.cut_files();
        self.kills = Kills::default();
        self.complete.retain(|(_, file, _)| has_passed || !cut.contains(&file.inode));
        self.series.iter_mut().for_each(|series| series.end_step(has_passed));
    }

    /// Every step has passed, so a file that wasn't watched is whole too. It fails if a complete one has changed unseen.
    pub fn find_unwatched(&mut self) -> io::Result<()> {
        let mut unseen = Vec::new();
        for found in self.patterns.iter().flat_map(|pattern| pattern.glob.walk(&self.work, None)) {
            let found = found?;
            if self.gives_folders && self.marks.has_changed(&found.path, &found.metadata) {
                return Err(wrong(&path_from_bytes(&found.path), "was changed after it was complete"));
            }
            let is_unseen = |name: &Name| self.series_of(&name.path).is_some_and(|it| !self.series[it].knows(name));
            unseen.extend((!found.metadata.is_dir()).then(|| Name::new(&found.path)).filter(is_unseen));
        }
        self.note_arrived(unseen)
    }

    /// The command has been accepted.
    pub fn complete_all(&mut self) -> io::Result<()> {
        self.advance(true)
    }

    fn enter(&mut self, top: PathBuf) -> io::Result<()> {
        let has_started = !top.as_os_str().is_empty();
        let (mut folders, mut files) = (vec![top], Vec::new());
        while let Some(folder) = folders.pop() {
            if !self.patterns.iter().any(|pattern| pattern.may_match_in(&folder)) {
                continue;
            }
            self.first_folders.extend((!has_started).then(|| folder.clone()));
            let on_disk = self.work.join(&folder);
            let is_new = self.watch.add(&on_disk, folder.clone());
            let entries = match is_new.and_then(|is_new| is_new.then(|| on_disk.read_dir()).transpose()) {
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => continue,
                entries => entries?,
            };
            for entry in entries.into_iter().flatten().flatten() {
                let is_folder = entry.file_type().is_ok_and(|kind| kind.is_dir());
                (if is_folder { &mut folders } else { &mut files }).push(folder.join(entry.file_name()));
            }
        }
        files.retain(|path| self.series_of(path_bytes(path)).is_some());
        for path in files.iter().filter(|_| has_started) {
            // Without this, it fails the command if a writer does close it after it is complete.
            if self.watch.await_write(&self.work.join(path), path.clone()).is_ok() {
                self.maybe_open.insert(path.clone());
            }
        }
        self.note_arrived(files.iter().map(|path| Name::new(path_bytes(path))).collect())?;
        for path in files.iter().filter(|_| has_started) {
            let (name, aside) = (Name::new(path_bytes(path)), &self.aside);
            let series = self.series_of(&name.path).expect("the others were dropped");
            self.series[series].look_for_writer(&name, |number| has_writer(&link(aside, number, path)));
        }
        self.listed.extend(files);
        Ok(())
    }

    fn leave(&mut self, folder: &Path) -> io::Result<()> {
        // The one that was entered may be a later folder of that name.
        if let Ok(false) = self.watch.add(&self.work.join(folder), folder.into()) {
            return Ok(());
        }
        self.watch.forget(folder);
        // What has happened in it since was reported under this name.
        self.backlog.retain(|(path, _)| path == folder || !path.starts_with(folder));
        self.listed.retain(|path| !path.starts_with(folder));
        let is_inside = |name: &Name| path_from_bytes(&name.path).starts_with(folder);
        let moved = self.series.iter().flat_map(Series::unfinished).find(|name| is_inside(name));
        let moved = moved.map(|name| path_from_bytes(&name.path));
        self.series.iter_mut().for_each(|series| series.forget(is_inside));
        moved.map_or(Ok(()), |path| Err(wrong(&path, "was moved away with its folder before it was complete")))
    }

    fn note_arrived(&mut self, mut names: Vec<Name>) -> io::Result<()> {
        names.sort();
        names.into_iter().try_for_each(|name| {
            self.series_of(&name.path).map_or(Ok(()), |series| self.note_in(series, name, Change::Arrived))
        })
    }

    fn series_of(&self, path: &[u8]) -> Option<usize> {
        self.patterns.iter().position(|pattern| pattern.glob.matches(path))
    }

    fn link(&self, number: u64, path: &Path) -> PathBuf {
        link(&self.aside, number, path)
    }

    fn note_in(&mut self, series: usize, name: Name, change: Change) -> io::Result<()> {
        let path = path_from_bytes(&name.path);
        if matches!(change, Change::Created | Change::Arrived) {
            self.numbered += 1;
            self.found_since.extend((!self.new_folders.is_empty()).then(|| path.clone()));
            let link = self.link(self.numbered, &path);
            link.parent().map_or(Ok(()), fs::create_dir_all)?;
            fs::hard_link(self.work.join(&path), link).map_err(|error| match error.kind() {
                ErrorKind::NotFound => wrong(&path, TOO_SOON),
                _ => error,
            })?;
        }
        self.series[series].note(name, change, self.numbered).map_err(|what| wrong(&path, what))
    }
}
