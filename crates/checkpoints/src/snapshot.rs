//! A checkpoint and the kept files as they were at its rename, so that the command may work on while they are being saved.

use crate::matches::{Chosen, MATCHES_MAX, await_renames, is_gone, written_ns};
use crate::original::changed;
use crate::tree::{Nature, Site, Tree};
use crate::{Digest, Kept, Match};
use offshoot_filetree::Glob;
use offshoot_os::{path_bytes, path_from_bytes};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

const SECOND_NS: i64 = 1_000_000_000;
/// A snapshot that is begun later than this after its rename is given up if a kept file has been written since.
const LATE_NS: i64 = SECOND_NS / 2;
/// The kept files that were written within this of the rename are taken before all others.
const BUSY_NS: i64 = 10 * SECOND_NS;
/// A large one that has rested for this long, and since the checkpoint before, isn't copied.
const REST_NS: i64 = 600 * SECOND_NS;
/// How many kept files may go while they are being taken.
const MISSES_MAX: u32 = 1000;

pub struct Snapshot {
    /// Of its matches, newest first.
    pub paths: Vec<PathBuf>,
    pub(crate) matches: Tree,
    pub kept: Arc<KeptFiles>,
    /// The earlier matches that were removed before they could be taken.
    pub lacking: Vec<PathBuf>,
}

/// They serve again if a match gets another name.
pub struct KeptFiles {
    whereabouts: Mutex<Whereabouts>,
    /// Whether matches are among them, which may be later checkpoints.
    pub has_matches: bool,
}

pub(crate) enum Whereabouts {
    Here(Box<Tree>),
    /// As these packs.
    Saved(Vec<Digest>),
}

impl KeptFiles {
    pub(crate) fn lock(&self) -> MutexGuard<'_, Whereabouts> {
        self.whereabouts.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Copies the large ones that may change. Call it once, soon after they were taken.
    pub fn finish(&self) -> io::Result<()> {
        if let Whereabouts::Here(tree) = &mut *self.lock() { tree.finish() } else { Ok(()) }
    }
}

/// What a snapshot is to have. Times are the disk's, in nanoseconds.
pub struct Order {
    /// Oldest first.
    pub matches: Vec<Match>,
    /// Those of the newest's first rename, if it has had one.
    pub kept: Option<Arc<KeptFiles>>,
    /// When the checkpoint before was made, or the command started.
    pub previous_ns: i64,
    pub now_ns: i64,
}

impl Snapshot {
    /// `seen_work` is the working folder as the command sees it.
    pub fn take(site: &Site, seen_work: &Path, kept: &Kept, order: Order) -> io::Result<Self> {
        let chosen = Chosen::among(&site.work, &order.matches, order.now_ns)?;
        let is_late = order.kept.is_none() && order.now_ns > chosen.renamed_ns + LATE_NS;
        if let Some(newest) = order.matches.last().filter(|it| is_late && chosen.may_be_cut(it.placed_ns)) {
            return Err(changed(&newest.path));
        }
        let (matches, kept) = std::thread::scope(|scope| {
            // Neither can wait for the other, since the command works on.
            let matches = std::thread::Builder::new().spawn_scoped(scope, || chosen.take(site, seen_work))?;
            let kept = match &order.kept {
                // Among more matches, another name can change which are the last few, and which only kept.
                Some(earlier)
                    if !earlier.has_matches
                        || order.matches.iter().filter(|it| !it.has_left).count() <= MATCHES_MAX =>
                {
                    Ok(earlier.clone())
                }
                _ => take_kept(site, kept, &chosen, &order),
            };
            io::Result::Ok((matches.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?, kept?))
        })?;
        Ok(Self { paths: chosen.paths().cloned().collect(), matches: matches.0, kept, lacking: matches.1 })
    }

    pub fn path(&self) -> &Path {
        &self.paths[0]
    }
}

fn take_kept(site: &Site, kept: &Kept, chosen: &Chosen, order: &Order) -> io::Result<Arc<KeptFiles>> {
    let (mut tree, mut has_matches, mut misses) = (Tree::new(site)?, false, 0);
    let (late_ns, rested_ns) = (chosen.renamed_ns + LATE_NS, order.previous_ns.min(chosen.renamed_ns - REST_NS));
    // If the first whole walk misses a file that is moved or used up, the second finds what became of it.
    for written_ns_min in [chosen.renamed_ns - BUSY_NS, i64::MIN, i64::MIN] {
        let mut last = None;
        while let Err(error) = kept.glob.walk(&site.work, last.as_deref()).try_for_each(|found| {
            let found = site.interruption.check().and(found)?;
            let (path, written_ns) = (path_from_bytes(last.insert(found.path)), written_ns(&found.metadata));
            if written_ns < written_ns_min || chosen.paths().any(|it| path.starts_with(it)) {
                return Ok(());
            } else if order.now_ns > late_ns && written_ns > chosen.renamed_ns && !found.metadata.is_dir() {
                return Err(changed(&path));
            }
            tree.add(&path, if written_ns < rested_ns { Nature::Resting } else { Nature::Restless })?;
            let mut way = path.ancestors().filter(|it| !it.as_os_str().is_empty());
            if let Some(other) = way.find(|it| kept.checkpoints.matches(path_bytes(it))) {
                has_matches = true;
                await_renames(&site.work.join(other));
            }
            Ok(())
        }) {
            misses += 1;
            if !is_gone(&error) || misses > MISSES_MAX {
                return Err(error);
            }
        }
    }
    for found in Glob::everything().walk(&kept.outline, None) {
        let path = path_from_bytes(&found?.path).to_path_buf();
        if !chosen.paths().any(|it| path.starts_with(it)) {
            tree.add(&path, Nature::Restless).or_else(|error| if is_gone(&error) { Ok(()) } else { Err(error) })?;
        }
    }
    Ok(Arc::new(KeptFiles { whereabouts: Whereabouts::Here(tree.into()).into(), has_matches }))
}
