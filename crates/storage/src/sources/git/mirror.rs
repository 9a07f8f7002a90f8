//! A bare repository with the commits that runs on this machine have read, and their LFS files, but not their history.
//!
//! It leaves the host's store while it is used, so nothing rests on a lock. Runs take turns only to save a fetch.

use super::lfs;
use super::remote::{Remote, is_commit_id};
use crate::encoding::key_of;
use crate::error::{Context, Result};
use offshoot_filetree::remove_tree;
use offshoot_graph::FileTime;
use offshoot_os::path_from_bytes;
use parking_lot::Mutex;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

/// A commit replaces the last whose id starts alike, so that git can drop old ones.
const REF_DIGITS: usize = 1;

/// Another run may be frozen, or have a slow server.
const TURN_WAIT_MAX: std::time::Duration = std::time::Duration::from_secs(15);

/// Calls for one repository wait for each other, or all but one would fetch it anew.
static TURNS: [Mutex<()>; 16] = [const { Mutex::new(()) }; 16];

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
}

/// Makes `tree`, in which each submodule is an empty folder. If the kept mirror fails, a new one is tried.
pub fn check_out(
    store: &offshoot_blobs::Store,
    remote: &Remote,
    commit: &str,
    scratch: &Path,
    tree: &Path,
) -> Result<Commit> {
    let key = key_of(&(&remote.url, commit.len()));
    let _turn = TURNS[key as usize % TURNS.len()].lock();
    let _turn_on_host = store.await_turn(key, TURN_WAIT_MAX);
    let afresh = || {
        let folder = tempfile::tempdir_in(scratch).cant("make a folder in", scratch)?;
        Mirror { remote, folder: folder.path(), scratch }.check_out(commit, tree)
    };
    let Some(folder) = store.take_mirror(key) else { return afresh().or_else(|_| afresh()) };
    let first = Mirror { remote, folder: &folder, scratch }.check_out(commit, tree);
    let has_failed = first.is_err();
    let last = first.or_else(|_| afresh());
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
        let path = self.scratch.join("list");
        self.remote
            .run(self.remote.git(self.folder).args(arguments).stdout(File::create(&path).cant("make", &path)?))?;
        File::open(&path).map(BufReader::new).cant("read", &path)
    }

    fn check_out(&self, commit: &str, tree: &Path) -> Result<Commit> {
        self.fetch(commit)?;
        let (index, lfs_settings) = (self.scratch.join("index"), lfs::prepare(self, commit)?);
        _ = fs::remove_file(&index);
        remove_tree(tree).and_then(|()| fs::create_dir(tree)).cant("make", tree)?;
        let mut git = self.remote.git(self.folder);
        git.env("GIT_WORK_TREE", tree).env("GIT_INDEX_FILE", index).current_dir(tree);
        git.args(lfs_settings.iter().flat_map(|setting| ["-c", setting]));
        self.remote.run(git.args([
            "read-tree",
            "-u",
            "--reset",
            "--no-recurse-submodules",
            "--no-sparse-checkout",
            commit,
        ]))?;
        let seconds = self.git(&["log", "-1", "--no-show-signature", "--format=%ct", commit, "--"])?;
        let time = seconds.trim().parse().unwrap_or(0_i64).saturating_mul(1_000_000_000);
        Ok(Commit { time, submodules: self.submodules(commit)? })
    }

    fn fetch(&self, commit: &str) -> Result<()> {
        let name = format!("refs/heads/{}", &commit[..REF_DIGITS]);
        if !self.folder.join("HEAD").exists() {
            let format = if commit.len() == 40 { "--object-format=sha1" } else { "--object-format=sha256" };
            self.git(&["init", "--quiet", "--bare", "--template=", format])?;
        }
        if !self.git(&["rev-parse", "--verify", &name]).is_ok_and(|known| known.trim() == commit) {
            let options = ["fetch", "--quiet", "--depth=1", "--no-tags", "--no-recurse-submodules", "--"];
            self.git(&[&options[..], &[&self.remote.url, &format!("+{commit}:{name}")]].concat())?;
        }
        // Git LFS reads its `.lfsconfig` there.
        self.git(&["symbolic-ref", "HEAD", &name]).map(drop)
    }

    /// As in a clone, one that `.gitmodules` leaves out or marks `update = none` stays empty.
    fn submodules(&self, commit: &str) -> Result<Vec<Submodule>> {
        if self.git(&["ls-tree", commit, ".gitmodules"])?.is_empty() {
            return Ok(Vec::new());
        }
        let list = ["config", "--no-includes", "--null", "--list", &format!("--blob={commit}:.gitmodules")];
        let listed = self.remote.run(self.remote.git(self.folder).args(list))?;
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
