//! Follows a working folder, and sets aside each file that `emit` matches as soon as it appears. That is a hard link, so
//! the command may remove a complete file although its reader is slow.

use super::series::{Name, Series};
use bytes::Bytes;
use offshoot_filetree::Glob;
use offshoot_graph::Edition;
use offshoot_os::supervise::{Change, FolderWatch};
use offshoot_os::{path_bytes, path_from_bytes};
use std::collections::HashSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

pub struct Pattern {
    pub glob: Glob,
    /// The folders that it starts with, and how deep its files lie, if that is fixed.
    fixed: PathBuf,
    depth_max: usize,
}

impl Pattern {
    pub fn all(edition: Edition, globs: &[Bytes]) -> Result<Vec<Self>, String> {
        let (exclusions, wanted): (Vec<_>, Vec<_>) = globs.iter().partition(|glob| glob.starts_with(b"!"));
        let pattern = |text: &Bytes| {
            if edition >= Edition::Fourth {
                offshoot_filetree::refuse_braces(text)?;
            }
            let parts = || text.split(|&byte| byte == b'/').filter(|part| !matches!(part, [] | [b'.']));
            let is_wild = |part: &[u8]| part.iter().any(|byte| b"*?[\\".contains(byte));
            let is_deep = parts().any(|part| part == b"**") || !parts().next_back().is_some_and(is_wild);
            Ok(Self {
                glob: Glob::confined_in(edition, exclusions.iter().copied().chain([text]))?,
                fixed: parts().take_while(|part| !is_wild(part)).map(path_from_bytes).collect(),
                depth_max: if is_deep { usize::MAX } else { parts().count() - 1 },
            })
        };
        wanted.into_iter().map(pattern).collect()
    }

    fn may_match_in(&self, folder: &Path) -> bool {
        (self.fixed.starts_with(folder) || folder.starts_with(&self.fixed)) && folder.iter().count() <= self.depth_max
    }
}

pub struct Tracker {
    pub watch: FolderWatch,
    pub series: Vec<Series>,
    patterns: Vec<Pattern>,
    work: PathBuf,
    /// File number N is the only one below `aside/N`.
    aside: PathBuf,
    numbered: u64,
    /// Files that were found by listing a new folder, whose changes may still be reported. None completes until then.
    listed: HashSet<PathBuf>,
}

impl Tracker {
    pub fn start(patterns: Vec<Pattern>, work: PathBuf, aside: PathBuf) -> io::Result<Self> {
        let (watch, series) = (FolderWatch::new()?, patterns.iter().map(|_| Series::default()).collect());
        let mut tracker = Self { watch, series, patterns, work, aside, numbered: 0, listed: HashSet::new() };
        tracker.enter(PathBuf::new())?;
        while tracker.catch_up()? {}
        Ok(tracker)
    }

    /// Takes some of the changes, and gives whether there were any.
    pub fn catch_up(&mut self) -> io::Result<bool> {
        let Some(changes) = self.watch.take()? else {
            self.listed.clear();
            self.series.iter_mut().for_each(Series::advance);
            return Ok(false);
        };
        for (path, change) in changes {
            match change {
                Change::NewFolder => self.enter(path)?,
                Change::Created | Change::Arrived if self.listed.contains(&path) => {}
                change => self.note(&path, change)?,
            }
            if self.listed.is_empty() {
                self.series.iter_mut().for_each(Series::advance);
            }
        }
        Ok(true)
    }

    /// The command has succeeded. The walk finds what wasn't watched.
    pub fn complete_all(&mut self) -> io::Result<()> {
        let mut unseen = Vec::new();
        for found in self.patterns.iter().flat_map(|pattern| pattern.glob.walk(&self.work, None)) {
            let found = found?;
            unseen.extend((!found.metadata.is_dir()).then(|| Name::new(&found.path)));
        }
        self.note_unknown(unseen)?;
        self.series.iter_mut().for_each(Series::complete_all);
        Ok(())
    }

    fn enter(&mut self, top: PathBuf) -> io::Result<()> {
        let (mut folders, mut files) = (vec![top], Vec::new());
        while let Some(folder) = folders.pop() {
            if !self.patterns.iter().any(|pattern| pattern.may_match_in(&folder)) {
                continue;
            }
            let on_disk = self.work.join(&folder);
            let entries = match self.watch.add(&on_disk, folder.clone()).and_then(|()| on_disk.read_dir()) {
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => continue,
                entries => entries?,
            };
            for entry in entries.flatten() {
                let is_folder = entry.file_type().is_ok_and(|kind| kind.is_dir());
                (if is_folder { &mut folders } else { &mut files }).push(folder.join(entry.file_name()));
            }
        }
        files.retain(|path| self.series_of(path_bytes(path)).is_some());
        self.note_unknown(files.iter().map(|path| Name::new(path_bytes(path))).collect())?;
        self.listed.extend(files);
        Ok(())
    }

    fn note_unknown(&mut self, mut names: Vec<Name>) -> io::Result<()> {
        names.sort();
        for name in names {
            if let Some(series) = self.series_of(&name.path).filter(|&series| !self.series[series].knows(&name)) {
                self.note_in(series, name, Change::Arrived)?;
            }
        }
        Ok(())
    }

    fn series_of(&self, path: &[u8]) -> Option<usize> {
        self.patterns.iter().position(|pattern| pattern.glob.matches(path))
    }

    fn note(&mut self, path: &Path, change: Change) -> io::Result<()> {
        let path = path_bytes(path);
        self.series_of(path).map_or(Ok(()), |series| self.note_in(series, Name::new(path), change))
    }

    fn note_in(&mut self, series: usize, name: Name, change: Change) -> io::Result<()> {
        let path = path_from_bytes(&name.path);
        let wrong = |what| io::Error::new(ErrorKind::InvalidInput, format!("`{}` {what}", path.display()));
        if matches!(change, Change::Created | Change::Arrived) {
            self.numbered += 1;
            let link = self.aside.join(self.numbered.to_string()).join(&path);
            link.parent().map_or(Ok(()), fs::create_dir_all)?;
            fs::hard_link(self.work.join(&path), link).map_err(|error| match error.kind() {
                ErrorKind::NotFound => wrong("was removed or renamed too soon"),
                _ => error,
            })?;
        }
        self.series[series].note(name, change, self.numbered).map_err(wrong)
    }
}
