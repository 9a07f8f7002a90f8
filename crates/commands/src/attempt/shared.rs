//! The files of `shared`: laid out once on an engine, and linked into the folder of each attempt that uses them.
//!
//! They are read-only, but their owner can undo that and root ignores it. So they are looked at again after each command,
//! and before any output that could count sooner. No result counts that may rest on a changed one.

use super::folder::Folder;
use super::{Attempt, Feed, Feeds, KILLED, Step, failure, records, snapshot, trouble};
use offshoot_blobs::hash_of_file;
use offshoot_filetree::{Glob, TreeWriter, hard_link};
use offshoot_graph::CommandOutcome;
use offshoot_os::supervise::WriteWatch;
use offshoot_os::{file_identity, file_mode, path_bytes, path_from_bytes, set_file_mode, set_modified};
use serde::{Deserialize, Serialize};
use std::fs::{self, File, Metadata};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};
use tokio::sync::watch;

/// A file that is written twice within this may be given one time.
const CLOCK_TICK: Duration = Duration::from_millis(20);

/// `None` until it is laid out. It is removed once nobody has one of these.
pub type SharedTree = watch::Receiver<Option<Step<Arc<Tree>>>>;
pub type TreeMaker = watch::Sender<Option<Step<Arc<Tree>>>>;

pub enum Tree {
    Listed(Arc<Listed>),
    Snapshot(snapshot::Tree),
}

/// One attempt's use of a tree.
#[derive(Clone)]
pub struct Use {
    tree: Arc<Tree>,
    /// Whether it has the tree's own folders.
    borrows: bool,
    /// Whether the content has been found unchanged since its command ended, or its worker answered.
    was_read_at_end: Arc<AtomicBool>,
}

pub struct Listed {
    root: PathBuf,
    /// A file of its entries by their relative paths, with each folder before what is in it.
    list: PathBuf,
    watch: Option<WriteWatch>,
    /// It is watched, on a disk that is known to date every write.
    sees_every_write: bool,
}

#[derive(Serialize, Deserialize)]
enum Entry {
    /// With its mode and time.
    Folder(u32, i64),
    /// With its target and time.
    Link(Vec<u8>, i64),
    /// With the hash of its content.
    File(Outline, [u8; 32]),
}

/// A file's size, time and mode. Its time of change says nothing, since each new link moves it.
type Outline = (u64, i64, u32);

fn outline(metadata: &Metadata) -> Outline {
    (metadata.len(), file_identity(metadata).modified_ns, file_mode(metadata))
}

/// Lays the tree out from what is fed to `attempt`, which it may outlive, and removes it when it has no more users.
pub async fn keep_tree(attempt: Arc<Attempt>, feeds: Feeds, maker: TreeMaker) {
    let (resources, folder) = (attempt.resources.clone(), Folder::create(&attempt, None).await);
    let made = match &folder {
        Ok(folder) => lay_out(&attempt, folder, feeds).await,
        Err(outcome) => Err(outcome.clone()),
    };
    drop(attempt);
    maker.send_replace(Some(made.clone()));
    maker.closed().await;
    if let Ok(Tree::Snapshot(tree)) = made.as_deref() {
        tree.keep(&resources).await;
        tree.clone().clear_up(&resources).await;
    }
    resources.on_disk(move || drop((maker, made))).await;
    if let Ok(folder) = folder {
        resources.remove(folder.root).await;
    }
}

async fn lay_out(attempt: &Arc<Attempt>, folder: &Folder, mut feeds: Feeds) -> Step<Arc<Tree>> {
    if let Some(tree) = snapshot::Tree::check_out(attempt, folder, &mut feeds, offshoot_blobs::Purpose::Shared).await? {
        return Ok(Tree::Snapshot(tree).into());
    }
    let (failed, root) = (|error| failure("its shared files could not be laid out", error), folder.work());
    let mut writer = TreeWriter::new(folder.work());
    while let Feed::Pieces(pieces) = feeds.next(attempt).await? {
        let write = move || pieces.iter().try_for_each(|piece| writer.piece(piece)).map(|()| writer);
        writer = attempt.resources.on_disk(write).await.map_err(failed)?;
    }
    attempt
        .resources
        .on_disk(move || writer.finish().and_then(|()| Listed::seal(root)))
        .await
        .map(|listed| Tree::Listed(listed.into()).into())
        .map_err(failed)
}

/// Waits for the tree and links it into `folder`. An attempt that doesn't make it is fed only the end of its stream.
pub async fn link(attempt: &Attempt, shared: &mut SharedTree, feeds: Option<Feeds>, folder: &Folder) -> Step<Use> {
    if let Some(mut feeds) = feeds {
        feeds.next(attempt).await?;
    }
    let made = shared.wait_for(Option::is_some).await.map_err(|_| KILLED)?.clone();
    let tree = made.expect("it was waited for")?;
    let work = folder.work();
    let borrows = match &*tree {
        Tree::Listed(listed) => {
            let listed = listed.clone();
            attempt.resources.on_disk(move || listed.link_into(&work).map(|()| false)).await
        }
        Tree::Snapshot(tree) => tree.share(&attempt.resources, &work).await,
    };
    match borrows {
        // A guard that failed has removed it, or a cleaner of temporary files.
        Err(error) if error.kind() == io::ErrorKind::NotFound => Err(CommandOutcome::Lost),
        linked => linked
            .map(|borrows| Use { tree, borrows, was_read_at_end: Arc::default() })
            .map_err(|error| failure("its shared files could not be linked", error)),
    }
}

fn watch_files(root: &Path) -> io::Result<WriteWatch> {
    let all = Glob::confined(["**"]).expect("it is a glob");
    let files = || all.walk(root, None).filter(|found| !found.as_ref().is_ok_and(|it| !it.metadata.is_file()));
    let watch = WriteWatch::new(files().count())?;
    files().try_for_each(|file| watch.add(&file?.on_disk)).map(|()| watch)
}

impl Listed {
    /// Makes the files read-only, and notes how they are.
    fn seal(root: PathBuf) -> io::Result<Self> {
        let watch = watch_files(&root).ok();
        let (list, mut unlisted, mut has_new_file) = (root.with_file_name("list"), vec![PathBuf::new()], false);
        let sees_every_write =
            watch.is_some() && offshoot_os::dates_every_change(root.parent().expect("it is in a folder"));
        let mut entries = BufWriter::new(File::create(&list)?);
        while let Some(folder) = unlisted.pop() {
            for entry in fs::read_dir(root.join(&folder))? {
                let entry = entry?;
                let (path, on_disk, metadata) = (folder.join(entry.file_name()), entry.path(), entry.metadata()?);
                let entry = if metadata.is_dir() {
                    set_file_mode(&on_disk, 0o700)?;
                    unlisted.push(path.clone());
                    Entry::Folder(file_mode(&metadata), file_identity(&metadata).modified_ns)
                } else if metadata.is_symlink() {
                    Entry::Link(path_bytes(&fs::read_link(&on_disk)?).into(), file_identity(&metadata).modified_ns)
                } else {
                    set_file_mode(&on_disk, file_mode(&metadata) & !0o222)?;
                    has_new_file |= metadata.modified()? + CLOCK_TICK > SystemTime::now();
                    Entry::File(outline(&fs::metadata(&on_disk)?), hash_of_file(&on_disk)?)
                };
                records::write(&mut entries, &(path_bytes(&path), entry))?;
            }
        }
        if has_new_file {
            std::thread::sleep(CLOCK_TICK);
        }
        entries.flush().map(|()| Self { root, list, watch, sees_every_write })
    }

    fn for_each(&self, mut visit: impl FnMut(&Path, Entry) -> io::Result<()>) -> io::Result<()> {
        let mut list = BufReader::new(File::open(&self.list)?);
        while !list.fill_buf()?.is_empty() {
            let (path, entry): (Vec<u8>, Entry) = records::read(&mut list)?;
            visit(&path_from_bytes(&path), entry)?;
        }
        Ok(())
    }

    fn link_into(&self, work: &Path) -> io::Result<()> {
        self.for_each(|path, entry| match entry {
            Entry::Folder(..) => fs::create_dir(work.join(path)),
            // Not every file system has times for links.
            Entry::Link(target, time) => offshoot_os::symlink(&path_from_bytes(&target), &work.join(path))
                .map(|()| _ = set_modified(&work.join(path), time)),
            Entry::File(..) => hard_link(&self.root.join(path), &work.join(path)),
        })?;
        self.for_each(|path, entry| {
            let Entry::Folder(mode, time) = entry else { return Ok(()) };
            // Its owner may always replace the links in it.
            set_file_mode(&work.join(path), mode | 0o700).and_then(|()| set_modified(&work.join(path), time))
        })
    }

    fn find_changed(&self, reads: bool) -> io::Result<Option<PathBuf>> {
        let changed = self.find_file(|file, sealed, hash| {
            Ok(outline(&fs::metadata(file)?) != sealed
                || reads && !self.sees_every_write && hash != hash_of_file(file)?)
        })?;
        // This comes last, since a write is reported after it is dated.
        match &self.watch {
            Some(watch) if changed.is_none() && watch.has_heard()? => self.find_file(|it, _, _| watch.has_heard_of(it)),
            Some(watch) if changed.is_none() => watch.find_mapped_write(|is_suspect| {
                self.find_file(|file, _, hash| Ok(is_suspect(file)? && hash != hash_of_file(file)?))
            }),
            _ => Ok(changed),
        }
    }

    fn find_file(
        &self,
        is_changed: impl Fn(&Path, Outline, [u8; 32]) -> io::Result<bool>,
    ) -> io::Result<Option<PathBuf>> {
        let mut changed = None;
        let looked = self.for_each(|path, entry| {
            if let Entry::File(sealed, hash) = entry
                && is_changed(&self.root.join(path), sealed, hash)?
            {
                changed.get_or_insert(path.to_owned());
            }
            Ok(())
        });
        if changed.is_some() { Ok(changed) } else { looked.map(|()| None) }
    }
}

impl Use {
    pub async fn end(self, attempt: &Attempt) -> Step<()> {
        let verdict = self.check_at_end(attempt).await;
        if let (Tree::Snapshot(tree), true) = (&*self.tree, self.borrows) {
            tree.reclaim(attempt).await;
        }
        verdict
    }

    /// For when nothing more is made from the tree, so that one reading of its content serves all of the results.
    pub async fn check_at_end(&self, attempt: &Attempt) -> Step<()> {
        self.check(attempt, !self.was_read_at_end.load(Ordering::Relaxed)).await?;
        self.was_read_at_end.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// Any command that uses the tree may have made a change, so it is no failure that one of them could be tried
    /// again or caught for. If it `reads`, it compares content where times may miss a write.
    pub async fn check(&self, attempt: &Attempt, reads: bool) -> Step<()> {
        let changed = match &*self.tree {
            Tree::Listed(listed) => {
                let listed = listed.clone();
                attempt.resources.on_disk(move || listed.find_changed(reads)).await
            }
            Tree::Snapshot(tree) => tree.look(&attempt.resources, move |checkout| checkout.find_changed(reads)).await,
        };
        match changed {
            Ok(Some(path)) => Err(CommandOutcome::Trouble(format!(
                "the shared file `{}` has been changed, by this command or another on its engine. \
                 Give a command in `files` whatever it may write, `touch` or `chmod`",
                path.display()
            ))),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Err(CommandOutcome::Lost),
            looked => looked.map(drop).map_err(|error| trouble("its shared files could not be checked", error)),
        }
    }
}
