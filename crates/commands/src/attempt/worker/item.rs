//! An item's own folder, for its `item_files` and its `keep`. It is beside the worker's working folder only while the
//! worker has the item, so no item sees another's files.

use crate::attempt::folder::Folder;
use crate::attempt::links::Site;
use crate::attempt::{Attempt, Feeds, Step, failure, trouble};
use crate::runner::lock;
use offshoot_filetree::{Found, Glob};
use offshoot_os::supervise::has_writer;
use offshoot_os::{PathHandle, file_identity, file_mode, name_count, set_file_mode, set_modified};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::{fs, io};

pub struct ItemFolder {
    pub folder: Folder,
    /// What the worker knows it by. No two are alike, since it may remember files by their paths.
    name: String,
    kept: Glob,
    /// The folder of the worker that had it last.
    lent_to: Mutex<PathBuf>,
}

impl ItemFolder {
    /// `None` unless the attempt is a worker's item that takes or gives files.
    pub async fn create(attempt: &Arc<Attempt>, kept: &Glob) -> Step<Option<Self>> {
        let spec = &attempt.spec;
        if !spec.worker || !spec.item_files && spec.keep.is_empty() && spec.keep_optional.is_empty() {
            return Ok(None);
        }
        let folder = Folder::create(attempt, None).await?;
        let name = format!("item-{}", folder.root.file_name().unwrap_or_default().display());
        Ok(Some(Self { folder, name, kept: kept.clone(), lent_to: Mutex::default() }))
    }

    pub async fn lay_out(&self, attempt: &Attempt, feeds: Feeds) -> Step<()> {
        self.folder.lay_out(attempt, feeds).await.map(drop)
    }

    /// From the worker's working folder.
    pub fn path(&self) -> String {
        format!("../{}", self.name)
    }

    pub fn site(&self, attempt: &Attempt) -> Site {
        let around = lock(&self.lent_to).clone();
        Site { work: self.folder.work(), seen_at: attempt.as_seen(around.join(&self.name)), around }
    }

    pub async fn lend(&self, attempt: &Attempt, worker: &Path) -> Step<()> {
        *lock(&self.lent_to) = worker.into();
        let moved = rename(attempt, self.folder.work(), worker.join(&self.name)).await;
        moved.map_err(|error| trouble("its item's folder could not be given to the worker", error))
    }

    pub async fn take_back(&self, attempt: &Attempt, worker: &Path, gives_files: bool) -> Step<()> {
        let (from, to) = (worker.join(&self.name), self.folder.work());
        let moved = match attempt.has_container() {
            true => attempt.resources.on_disk(move || move_into_new_folders(&from, &to)).await,
            false => rename(attempt, from, to).await,
        };
        moved.map_err(|error| failure("the worker must leave its item's `folder` where it is", error))?;
        if gives_files {
            let (kept, work) = (self.kept.clone(), self.folder.work());
            let find_open = move || find_open_file(&kept, &work);
            attempt.await_writers("the worker had answered", "Have it close its files first", find_open).await?;
        }
        let (kept, work, copy) = (self.kept.clone(), self.folder.work(), self.folder.root.join("copy"));
        let copied = attempt.resources.on_disk(move || copy_linked_files(&kept, &work, &copy)).await;
        copied.map_err(|error| failure("the files to keep could not be collected", error))
    }
}

fn find_open_file(kept: &Glob, work: &Path) -> io::Result<Option<String>> {
    let written = std::cell::LazyCell::new(|| {
        work.canonicalize().map(|real| offshoot_os::written_below(&real)).unwrap_or_default()
    });
    let is_listed = |file: &Path| file.canonicalize().is_ok_and(|real| written.contains(&real));
    let is_open =
        |it: &Found| it.metadata.is_file() && has_writer(&it.on_disk).unwrap_or_else(|| is_listed(&it.on_disk));
    let open = kept.walk(work, None).find(|found| found.as_ref().map_or(true, is_open)).transpose()?;
    Ok(open.map(|it| String::from_utf8_lossy(&it.path).into()))
}

/// A file that has a name elsewhere too could be rewritten for the worker's next item before it has been read.
fn copy_linked_files(kept: &Glob, work: &Path, copy: &Path) -> io::Result<()> {
    let mut linked = BTreeMap::new();
    for found in kept.walk(work, None) {
        let found = found?;
        if found.metadata.is_file() && name_count(&found.metadata) > 1 {
            let (_, paths) = linked.entry(file_identity(&found.metadata).inode).or_insert((found.metadata, Vec::new()));
            paths.push(found.on_disk);
        }
    }
    for (metadata, paths) in linked.values().filter(|(it, paths)| name_count(it) > paths.len() as u64) {
        io::copy(&mut fs::File::open(&paths[0])?, &mut fs::File::create_new(copy)?)?;
        set_modified(copy, file_identity(metadata).modified_ns)?;
        // The copy is the engine's own, so it must not be set-user-id.
        set_file_mode(copy, file_mode(metadata) & 0o777)?;
        for path in paths {
            fs::remove_file(path)?;
            fs::hard_link(copy, path)?;
        }
        fs::remove_file(copy)?;
    }
    Ok(())
}

async fn rename(attempt: &Attempt, from: PathBuf, to: PathBuf) -> io::Result<()> {
    attempt.resources.on_disk(move || fs::rename(from, to)).await
}

/// The worker lives on, and may hold the old folders open. It could put links in them while the engine walks them.
fn move_into_new_folders(from: &Path, to: &Path) -> io::Result<()> {
    let linked = link_tree(&PathHandle::open(from)?, from, to);
    // This call follows no link, whatever changes meanwhile. What it leaves goes with the worker.
    _ = fs::remove_dir_all(from);
    linked
}

/// Only names are taken from `path`, which may lead elsewhere by now.
fn link_tree(folder: &PathHandle, path: &Path, to: &Path) -> io::Result<()> {
    let metadata = Some(folder.metadata()?).filter(fs::Metadata::is_dir).ok_or(io::ErrorKind::NotADirectory)?;
    fs::create_dir(to)?;
    for entry in fs::read_dir(path)? {
        let name = entry?.file_name();
        match folder.entry(&name)? {
            inner if inner.metadata()?.is_dir() => link_tree(&inner, &path.join(&name), &to.join(&name))?,
            _ => folder.hard_link_entry(&name, &to.join(&name))?,
        }
    }
    set_modified(to, file_identity(&metadata).modified_ns)?;
    set_file_mode(to, file_mode(&metadata))
}
