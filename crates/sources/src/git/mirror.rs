//! A bare repository with the commits that runs on this machine have read, and their LFS files.
//!
//! It leaves the host's store while it is used, so nothing rests on a lock. Runs take turns only to save a fetch.
//! It saves only bytes: it serves nothing until the servers have accepted this run's own login.

use super::remote::{Failure, REFUSAL_VARIABLE, Remote, is_commit_id, with_retries};
use super::{fetch, lfs};
use offshoot_filetree::remove_tree;
use offshoot_graph::FileTime;
use offshoot_os::path_from_bytes;
use offshoot_state::encoding::key_of;
use offshoot_state::error::{Context, Result};
use offshoot_treatment::Fault;
use offshoot_web::patience::Setback;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

/// Another run may be frozen, or have a slow server.
const TURN_WAIT_MAX: Duration = Duration::from_secs(15);

/// Calls for one repository wait for each other, or all but one would fetch it anew.
static TURNS: Mutex<BTreeMap<u64, Arc<Mutex<Patience>>>> = Mutex::new(BTreeMap::new());

/// The commits that servers have given this root, each hashed with its repository and login.
static GRANTED: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());

/// How long the next call waits for another run. Once a wait has been in vain, none does until the mirror is found free.
struct Patience(Duration);

impl Patience {
    fn await_turn(&mut self, store: &offshoot_blobs::Store, key: u64) -> Option<File> {
        let turn = store.await_turn(key, self.0);
        self.0 = if turn.is_some() { TURN_WAIT_MAX } else { Duration::ZERO };
        turn
    }
}

pub struct Commit {
    pub time: FileTime,
    pub submodules: Vec<Submodule>,
}

pub struct Submodule {
    pub path: PathBuf,
    pub url: String,
    pub commit: String,
}

pub struct Mirror<'a> {
    pub remote: &'a Remote,
    pub folder: &'a Path,
    pub scratch: &'a Path,
    /// Whether this root has had the commit, and its LFS files, with this login.
    pub is_granted: bool,
}

/// Makes `tree`, in which each submodule is an empty folder. If the kept mirror may be at fault, a new one is tried.
pub fn check_out(
    store: &offshoot_blobs::Store,
    remote: &Remote,
    commit: &str,
    scratch: &Path,
    tree: &Path,
) -> Result<Commit> {
    let key = key_of(&(&remote.url, commit.len()));
    let turn = TURNS.lock().entry(key).or_insert_with(|| Mutex::new(Patience(TURN_WAIT_MAX)).into()).clone();
    let mut patience = turn.lock();
    let _turn_on_host = patience.await_turn(store, key);
    let grant = key_of(&(&remote.url, commit, remote.login.as_ref().map(|it| (&it.user, &it.password))));
    let is_granted = GRANTED.lock().contains(&grant);
    let use_folder = |folder: &Path| {
        let found = Mirror { remote, folder, scratch, is_granted }.check_out(commit, tree);
        found.inspect(|_| _ = GRANTED.lock().insert(grant))
    };
    let new = tempfile::tempdir_in(scratch).cant("make a folder in", scratch)?;
    let Some(folder) = store.take_mirror(key) else { return with_retries(|| use_folder(new.path())) };
    let mut has_failed = false;
    let last = with_retries(|| {
        if !has_failed {
            match use_folder(&folder) {
                Err(Failure { setback: Setback::Broken | Setback::Doubt, .. }) => has_failed = true,
                tried => return tried,
            }
        }
        use_folder(new.path())
    });
    match has_failed && last.is_ok() {
        true => _ = remove_tree(&folder),
        false => store.keep_mirror(&folder, key, bytes_in(&folder)),
    }
    last
}

fn split_at(text: &[u8], separator: u8) -> Option<(&[u8], &[u8])> {
    text.iter().position(|byte| *byte == separator).map(|at| (&text[..at], &text[at + 1..]))
}

fn bytes_in(folder: &Path) -> u64 {
    let entries = folder.read_dir().into_iter().flatten().flatten();
    let bytes =
        |entry: fs::DirEntry| entry.metadata().map(|it| if it.is_dir() { bytes_in(&entry.path()) } else { it.len() });
    entries.flat_map(bytes).sum()
}

impl Mirror<'_> {
    pub fn git(&self, arguments: &[&str]) -> Result<String> {
        let printed = self.remote.run(self.remote.git(self.folder).args(arguments))?;
        Ok(String::from_utf8_lossy(&printed).into())
    }

    /// For output that may be as long as the tree.
    pub fn git_list(&self, arguments: &[&str]) -> Result<BufReader<File>> {
        self.list_by(|git| self.remote.run(git), arguments)
    }

    pub fn list_by<E: From<Fault>>(
        &self,
        run: impl FnOnce(&mut Command) -> Result<Vec<u8>, E>,
        arguments: &[&str],
    ) -> Result<BufReader<File>, E> {
        let path = self.scratch.join("list");
        run(self.remote.git(self.folder).args(arguments).stdout(File::create(&path).cant("make", &path)?))?;
        Ok(File::open(&path).map(BufReader::new).cant("read", &path)?)
    }

    /// Gives `git` for `tree`, which is made anew and empty, as is the index.
    pub fn begin_tree(&self, tree: &Path) -> Result<impl Fn() -> Command> {
        let index = self.scratch.join("index");
        _ = fs::remove_file(&index);
        remove_tree(tree).and_then(|()| fs::create_dir(tree)).cant("make", tree)?;
        Ok(move || {
            let mut git = self.remote.git(self.folder);
            git.env("GIT_WORK_TREE", tree).env("GIT_INDEX_FILE", &index).current_dir(tree);
            git
        })
    }

    fn check_out(&self, id: &str, tree: &Path) -> Result<Commit, Failure> {
        let commit = &fetch::commit(self, id)?;
        let (lfs, refusal) = (lfs::prepare(self, commit)?, self.scratch.join("refusal"));
        _ = fs::remove_file(&refusal);
        let mut git = self.begin_tree(tree)?();
        git.env(REFUSAL_VARIABLE, &refusal).args(lfs.settings.iter().flat_map(|setting| ["-c", setting]));
        git.args(["read-tree", "-u", "--reset", "--no-recurse-submodules", "--no-sparse-checkout", commit]);
        let read = self.remote.run_traced(&mut git, self.scratch, Setback::Broken);
        if read.is_err() && refusal.exists() {
            return self.remote.refuse("its LFS server refuses the `token`");
        }
        read?;
        if lfs.withheld.is_some_and(|file| !file.exists()) {
            return Err(self.remote.refusal("its LFS server wasn't asked for a file of the mirror").into());
        }
        let seconds = self.git(&["log", "-1", "--no-show-signature", "--format=%ct", commit, "--"])?;
        let time = seconds.trim().parse().unwrap_or(0_i64).saturating_mul(1_000_000_000);
        Ok(Commit { time, submodules: self.submodules(commit)? })
    }

    /// As in a clone, one that `.gitmodules` leaves out or marks `update = none` stays empty.
    fn submodules(&self, commit: &str) -> Result<Vec<Submodule>, Failure> {
        if self.git(&["ls-tree", commit, ".gitmodules"])?.is_empty() {
            return Ok(Vec::new());
        }
        // Git skips a byte order mark in a file, but not in a blob.
        let file = self.git_list(&["cat-file", "blob", &format!("{commit}:.gitmodules")])?.into_inner();
        let list = ["config", "--no-includes", "--null", "--list", "--file=-"];
        let listed = self.remote.run(self.remote.git(self.folder).args(list).stdin(file))?;
        let settings = || listed.split(|byte| *byte == 0).filter_map(|setting| split_at(setting, b'\n'));
        let mut modules = Vec::new();
        for entry in self.git_list(&["ls-tree", "-r", "-z", commit])?.split(0) {
            let entry = entry.cant("read", self.scratch)?;
            let Some((commit, path)) = entry.strip_prefix(b"160000 commit ").and_then(|rest| split_at(rest, b'\t'))
            else {
                continue;
            };
            let section =
                settings().rev().find_map(|(key, value)| key.strip_suffix(b".path").filter(|_| value == path));
            let Some(section) = section else { continue };
            let setting =
                |name: &[u8]| settings().rfind(|(key, _)| key.strip_prefix(section) == Some(name)).map(|it| it.1);
            let (path, commit) = (path_from_bytes(path), String::from_utf8_lossy(commit).into_owned());
            match setting(b".url").and_then(|url| str::from_utf8(url).ok()) {
                _ if setting(b".update") == Some(b"none") => {}
                Some(url) if is_commit_id(&commit) => modules.push(Submodule { path, url: url.into(), commit }),
                _ => {
                    return self
                        .remote
                        .refuse(&format!("`.gitmodules` has no URL for the submodule `{}`", path.display()));
                }
            }
        }
        Ok(modules)
    }
}

#[cfg(unix)]
#[test]
fn a_busy_mirror_is_waited_for_once() {
    let base = tempfile::tempdir().unwrap();
    let store = offshoot_blobs::Store::new(base.path(), String::new(), None);
    let other_run = store.await_turn(1, Duration::ZERO).unwrap();
    let mut patience = Patience(Duration::from_millis(1));
    assert!(patience.await_turn(&store, 1).is_none());
    assert_eq!(patience.0, Duration::ZERO);
    other_run.unlock().unwrap();
    assert!(patience.await_turn(&store, 1).is_some());
    assert_eq!(patience.0, TURN_WAIT_MAX);
}
