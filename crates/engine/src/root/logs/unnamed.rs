//! Whole reports and artifacts of a local state, which get their names once they are synced. Many share the disk's flushes.
//!
//! A thawed attempt doesn't send a confirmed file again. So those that wait are listed, and the next root names them.

use offshoot_folders::parallel;
use offshoot_run::folder::ARRIVING;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// Other commands' logs wait while they are synced.
const WAITING_MAX: usize = 256;
const SYNCS_AT_ONCE_MAX: usize = 16;
const LIST: &str = "whole";

/// Both paths are below the state folder.
#[derive(Serialize, Deserialize)]
pub struct WholeFile {
    pub temporary: PathBuf,
    pub name: PathBuf,
}

/// `T` says whose each is.
pub struct Unnamed<T> {
    state: PathBuf,
    waiting: Vec<(WholeFile, T)>,
    list: Option<File>,
    /// Nothing more may be confirmed until they have their names.
    is_due: bool,
}

impl WholeFile {
    fn hash(&self, state: &Path) -> io::Result<[u8; 32]> {
        offshoot_blobs::hash_of_file(&state.join(&self.temporary))
    }

    pub fn rename(&self, state: &Path) -> io::Result<()> {
        let path = state.join(&self.name);
        path.parent().map_or(Ok(()), offshoot_os::create_private_dir)?;
        fs::rename(state.join(&self.temporary), path)
    }
}

impl<T: Sync> Unnamed<T> {
    /// Names what a killed root has listed, unless a power loss has spoilt it, and removes all else that was arriving.
    pub fn take_over(state: &Path) -> Self {
        let list = fs::read(state.join(ARRIVING).join(LIST)).unwrap_or_default();
        let listed = list.split(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok());
        let is_intact = |(file, hash): &(WholeFile, [u8; 32])| file.hash(state).is_ok_and(|it| it == *hash);
        sync_and_rename(state, Vec::from_iter(listed.filter(is_intact)));
        _ = fs::remove_dir_all(state.join(ARRIVING));
        Self { state: state.into(), waiting: Vec::new(), list: None, is_due: false }
    }

    /// One that `is_followed` by another of its attempt's may wait for that.
    pub fn add(&mut self, file: WholeFile, owner: T, is_followed: bool) {
        let may_wait = is_followed && self.waiting.len() < WAITING_MAX && self.list(&file).is_ok();
        self.is_due |= !may_wait;
        self.waiting.push((file, owner));
    }

    fn list(&mut self, file: &WholeFile) -> io::Result<()> {
        // A line starts with its break, since the one before may be torn.
        let line = format!("\n{}", serde_json::to_string(&(file, file.hash(&self.state)?))?);
        let path = self.state.join(ARRIVING).join(LIST);
        let open = || offshoot_os::private_file_options().append(true).create(true).open(path);
        let list = self.list.take().map_or_else(open, Ok)?;
        self.list.insert(list).write_all(line.as_bytes())
    }

    /// Names them all if one is due, or its owner `has_ended`. Gives the owners of those that are lost.
    pub fn name_if_due(&mut self, has_ended: impl Fn(&T) -> bool) -> Vec<(T, io::Error)> {
        if !std::mem::take(&mut self.is_due) && !self.waiting.iter().any(|(_, owner)| has_ended(owner)) {
            return Vec::new();
        }
        let lost = sync_and_rename(&self.state, std::mem::take(&mut self.waiting));
        if self.list.take().is_some() {
            _ = fs::remove_file(self.state.join(ARRIVING).join(LIST));
        }
        lost
    }
}

fn sync_and_rename<T: Sync>(state: &Path, files: Vec<(WholeFile, T)>) -> Vec<(T, io::Error)> {
    let sync = |file: &WholeFile| File::options().append(true).open(state.join(&file.temporary))?.sync_data();
    let synced = parallel::map_on(SYNCS_AT_ONCE_MAX, &files, |(file, _)| Ok(sync(file))).expect("it gives no error");
    let rename = |((file, owner), synced): ((WholeFile, T), io::Result<()>)| {
        let error = synced.and_then(|()| file.rename(state)).err()?;
        _ = fs::remove_file(state.join(&file.temporary));
        Some((owner, error))
    };
    files.into_iter().zip(synced).filter_map(rename).collect()
}

#[test]
fn the_next_root_names_what_had_waited_unless_it_is_spoilt() {
    let state = tempfile::tempdir().unwrap();
    let (state, mut unnamed) = (state.path(), Unnamed::take_over(state.path()));
    fs::create_dir(state.join(ARRIVING)).unwrap();
    let named = || ["a", "b", "c", "d"].map(|name| fs::read_to_string(state.join(name)).unwrap_or_default()).concat();
    for (name, is_followed, expected) in [("a", true, ""), ("b", false, "ab"), ("c", true, "ab"), ("d", true, "ab")] {
        let file = WholeFile { temporary: Path::new(ARRIVING).join(name), name: name.into() };
        fs::write(state.join(&file.temporary), name).unwrap();
        unnamed.add(file, (), is_followed);
        assert!(unnamed.name_if_due(|()| false).is_empty());
        assert_eq!(named(), expected);
    }
    fs::write(state.join(ARRIVING).join("c"), [0]).unwrap();
    Unnamed::<()>::take_over(state);
    assert_eq!((named(), state.join(ARRIVING).exists()), ("abd".into(), false));
}
