//! A pipeline's bare copy of its repository. It may be removed at any time. Every call blocks.

use crate::file::read_key;
use crate::{Pipeline, Result, Trigger, is_commit_id};
use offshoot_storage::git::Remote;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// The first two would make an archive differ from a checkout. A filter, such as that of LFS, would run the machine's programs.
const ATTRIBUTES: &str = "* -export-ignore -export-subst -filter\n";

/// In a mirror, the ref that `HEAD` named in the last listing.
const DEFAULT_FILE: &str = "default-ref";

#[derive(Default)]
pub struct Listing {
    /// The ref that `HEAD` names.
    pub default: Option<String>,
    /// What each ref leads to.
    pub commits: BTreeMap<String, String>,
}

pub struct Mirror {
    folder: PathBuf,
    remote: Remote,
    pull_prefix: Option<&'static str>,
}

impl Mirror {
    pub fn open(mirrors: &Path, pipeline: &Pipeline) -> Result<Self> {
        let token = pipeline.token_file.as_deref().map(read_key).transpose()?;
        let remote = Remote::outside_a_run(&pipeline.repository, &pipeline.folder, token)?;
        let folder = mirrors.join(pipeline.key());
        fs::create_dir_all(&folder).map_err(|error| format!("cannot make `{}`: {error}", folder.display()))?;
        Ok(Self { folder, remote, pull_prefix: pipeline.forge.map(|forge| forge.pull_prefix()) })
    }

    fn git(&self, words: &[&str]) -> Result<Vec<u8>> {
        self.remote.output(self.remote.git(&self.folder).args(words))
    }

    /// Asks the server for its branches and tags, and perhaps its pull requests.
    pub fn list(&self, with_pulls: bool) -> Result<Listing> {
        let pulls = self.pull_prefix.filter(|_| with_pulls).map(|prefix| format!("{prefix}*/head"));
        let words = ["ls-remote", "--symref", "--", &self.remote.url, "HEAD", "refs/heads/*", "refs/tags/*"];
        let (listed, mut listing) =
            (self.git(&Vec::from_iter(words.into_iter().chain(pulls.as_deref())))?, Listing::default());
        for (value, name) in
            listed.split(|&byte| byte == b'\n').filter_map(|line| str::from_utf8(line).ok()?.split_once('\t'))
        {
            match value.strip_prefix("ref: ") {
                Some(target) if name == "HEAD" => listing.default = Some(target.into()),
                // What a tag leads to comes after the tag.
                None if name != "HEAD" && is_commit_id(value) => {
                    listing.commits.insert(name.trim_end_matches("^{}").into(), value.into());
                }
                _ => {}
            }
        }
        self.note_default(&listing);
        Ok(listing)
    }

    /// A note that can't be renewed is removed, so that the server is asked.
    fn note_default(&self, listing: &Listing) {
        let (path, name) = (self.folder.join(DEFAULT_FILE), listing.default.as_deref().unwrap_or_default());
        let line = format!("{name}\n");
        if !fs::read(&path).is_ok_and(|noted| noted == line.as_bytes()) && fs::write(&path, line).is_err() {
            _ = fs::remove_file(path);
        }
    }

    /// The default ref as it was last listed, if that is known. It is empty if there was none.
    pub fn last_default(mirrors: &Path, pipeline: &Pipeline) -> Option<String> {
        let line = fs::read_to_string(mirrors.join(pipeline.key()).join(DEFAULT_FILE)).ok()?;
        line.strip_suffix('\n').map(String::from)
    }

    /// Of a commit that it has, with all its history.
    pub fn has(&self, commit: &str) -> bool {
        self.git(&["rev-list", "--quiet", "--objects", &format!("{commit}^{{commit}}"), "--not", "--all"]).is_ok()
    }

    /// Of an object that has been fetched. A tag may lead to a tree or a file.
    pub fn is_commit(&self, id: &str) -> Result<bool> {
        let kind =
            self.git(&["cat-file", "-t", id]).map_err(|_| format!("{id} has gone while it was being fetched"))?;
        Ok(kind == b"commit\n")
    }

    /// Each is the name of a ref that the server has listed, or else the commit's id, and then that id.
    /// No two calls may overlap.
    pub fn fetch(&self, wanted: &[(&str, &str)]) -> Result {
        wanted.first().map_or(Ok(()), |(_, commit)| self.make(commit)).or_else(|error| self.mend(error))?;
        let lacking = Vec::from_iter(wanted.iter().filter(|(_, commit)| !self.has(commit)));
        let Some((_, first)) = lacking.first() else { return Ok(()) };
        // They take turns at a few refs, so that git can drop what is old.
        let refspec = |(index, (name, _)): (usize, &&(&str, &str))| {
            format!("+{name}:refs/kept/{index}-{}", &blake3::hash(name.as_bytes()).to_hex()[..2])
        };
        let refspecs = Vec::from_iter(lacking.iter().enumerate().map(refspec));
        let words = ["fetch", "--quiet", "--no-tags", "--no-recurse-submodules", "--", &self.remote.url];
        let fetch = || {
            self.make(first)?;
            self.git(&Vec::from_iter(words.into_iter().chain(refspecs.iter().map(String::as_str)))).map(drop)
        };
        fetch().or_else(|error| if self.clear_if_damaged() { fetch() } else { Err(error) })
    }

    fn make(&self, commit: &str) -> Result {
        let attributes = self.folder.join("info/attributes");
        if fs::read(&attributes).is_ok_and(|text| text == ATTRIBUTES.as_bytes()) {
            return Ok(());
        }
        let format = if commit.len() == 40 { "--object-format=sha1" } else { "--object-format=sha256" };
        self.git(&["init", "--quiet", "--bare", "--template=", format])?;
        let written = fs::create_dir_all(self.folder.join("info")).and_then(|()| fs::write(&attributes, ATTRIBUTES));
        written.map_err(|error| format!("cannot write `{}`: {error}", attributes.display()))
    }

    /// Call it when reading has failed, so that the next fetch goes better. Nothing may fetch meanwhile.
    pub fn mend<T>(&self, error: String) -> Result<T> {
        self.clear_if_damaged();
        Err(error)
    }

    /// A crash may have left a lock, or half an object. Says whether it has cleared anything.
    fn clear_if_damaged(&self) -> bool {
        let files =
            ["", "refs/kept"].into_iter().flat_map(|name| fs::read_dir(self.folder.join(name))).flatten().flatten();
        let locks = files.map(|file| file.path()).filter(|path| path.extension().is_some_and(|it| it == "lock"));
        let had_locks = locks.filter(|path| fs::remove_file(path).is_ok()).count() > 0;
        had_locks
            || self.git(&["fsck", "--no-dangling"]).is_err()
                && fs::remove_dir_all(&self.folder).and_then(|()| fs::create_dir(&self.folder)).is_ok()
    }

    pub fn merge_base(&self, one: &str, other: &str) -> Option<String> {
        String::from_utf8(self.git(&["merge-base", one, other]).ok()?).ok().map(|id| id.trim().into())
    }

    /// Without a base, every file is, and each that has gone. One that was renamed is there under both names.
    pub fn changed(&self, Trigger { base, tried, commit, .. }: &Trigger) -> Result<Vec<String>> {
        let differing =
            |other: &String| self.git(&["diff-tree", "-r", "-z", "--name-only", "--no-renames", other, commit]);
        let names = match base {
            Some(base) => tried.iter().chain([base]).map(differing).collect::<Result<Vec<_>>>()?,
            None => {
                // After a force-push, the server may no longer have one that this mirror lacks.
                let fetch = ["fetch", "--quiet", "--no-tags", "--no-recurse-submodules", "--", &self.remote.url];
                let is_there = |id: &&String| self.has(id) || self.git(&[&fetch[..], &[id.as_str()]].concat()).is_ok();
                let all = self.git(&["ls-tree", "-r", "-z", "--name-only", commit]);
                tried.iter().filter(is_there).map(differing).chain([all]).collect::<Result<Vec<_>>>()?
            }
        };
        let names = names.concat();
        let names = BTreeSet::from_iter(names.split(|&byte| byte == 0).filter(|name| !name.is_empty()));
        Ok(names.into_iter().map(|name| String::from_utf8_lossy(name).into()).collect())
    }

    /// The inner error is the commit's own fault.
    pub fn read(&self, commit: &str, path: &str, bytes_max: usize) -> Result<io::Result<Vec<u8>>> {
        let listed = self.git(&["--literal-pathspecs", "ls-tree", "-z", "--long", commit, "--", path])?;
        match Vec::from_iter(String::from_utf8_lossy(&listed).split_whitespace().take(4))[..] {
            ["120000", ..] => Ok(Err(io::Error::other("it is a link"))),
            [_, "blob", id, bytes] if bytes.parse().is_ok_and(|bytes: usize| bytes <= bytes_max) => {
                self.git(&["cat-file", "blob", id]).map(Ok)
            }
            [_, "blob", id, "BAD"] => Err(format!("the mirror's object {id} is damaged")),
            [_, "blob", ..] => Ok(Err(io::Error::other("it is too large"))),
            _ => Ok(Err(io::Error::other("the commit has no such file"))),
        }
    }

    /// The bytes that the commit's files hold.
    pub fn size(&self, commit: &str) -> Result<u64> {
        let sizes = self.git(&["ls-tree", "-r", "--format=%(objectsize)", commit])?;
        Ok(String::from_utf8_lossy(&sizes).lines().filter_map(|size| size.parse().ok()).fold(0, u64::saturating_add))
    }

    /// A tar archive of the commit's files.
    pub fn archive(&self, commit: &str) -> Result<File> {
        let failed = |error| format!("cannot write in `{}`: {error}", self.folder.display());
        let file = tempfile::tempfile_in(&self.folder).map_err(failed)?;
        let mut git = self.remote.git(&self.folder);
        git.args(["-c", "tar.umask=022", "archive", "--format=tar", commit]).stdout(file.try_clone().map_err(failed)?);
        self.remote.output(&mut git)?;
        io::Seek::rewind(&mut &file).map(|()| file).map_err(failed)
    }
}
