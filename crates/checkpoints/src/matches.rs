//! The files and folders that a command has renamed into place. The last few are saved together, since one may name or
//! complete another. Times here are the disk's, in nanoseconds.

use crate::original::changed;
use crate::packing::PACK_BYTES;
use crate::session::PACKS_MAX;
use crate::tree::{Nature, Site, Tree};
use offshoot_filetree::Glob;
use offshoot_os::{file_identity, path_from_bytes};
use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::path::{Component, Path, PathBuf};
use std::time::{Duration, Instant};

pub const MATCHES_MAX: usize = 8;
/// Earlier ones are left out rather than bring a checkpoint near its limit.
const TOGETHER_BYTES_MAX: u64 = PACKS_MAX as u64 * PACK_BYTES / 8 * 7;
/// A folder is looked at again once it has rested for this long, so that a removal that was under way shows.
const SECOND_LOOK_AFTER: Duration = Duration::from_millis(50);
/// A disk whose times are all multiples of this can't tell how long that is.
const COARSE_TICK_NS: i64 = 10_000_000;
/// A program may close a file, and so write its end, just after it has renamed it.
const CLOSING_NS: i64 = 100_000_000;

#[derive(Clone, Debug, PartialEq)]
pub struct Match {
    pub path: PathBuf,
    /// It was in place by then.
    pub placed_ns: i64,
    /// Whether the command is known to have moved it away. After an exchange of names, it is there all the same.
    pub has_left: bool,
}

impl Match {
    /// Whether a file of it has been written since it was in place.
    pub fn is_rewritten(&self, work: &Path) -> bool {
        Look::at(&work.join(&self.path)).is_ok_and(|look| look.file_written_ns > self.placed_ns)
    }
}

/// Of a file, or of all in a folder.
struct Look {
    top: Metadata,
    version: blake3::Hash,
    bytes: u64,
    file_written_ns: i64,
    folder_written_ns: i64,
}

impl Look {
    fn at(path: &Path) -> io::Result<Self> {
        let (mut hasher, top, mut latest) = (blake3::Hasher::new(), path.symlink_metadata()?, [i64::MIN; 2]);
        let mut bytes = 0;
        let mut add = |path: &[u8], metadata: &Metadata| {
            bytes += metadata.len();
            let file = Some(file_identity(metadata)).filter(|_| !metadata.is_dir());
            let version = (path, file.map(|it| (it.inode, it.size, it.modified_ns)));
            hasher.update(&postcard::to_stdvec(&version).expect("it is plain data"));
            let latest = &mut latest[usize::from(metadata.is_dir())];
            *latest = written_ns(metadata).max(*latest);
        };
        add(&[], &top);
        if top.is_dir() {
            Glob::everything().walk(path, None).try_for_each(|found| found.map(|it| add(&it.path, &it.metadata)))?;
        }
        Ok(Self { top, version: hasher.finalize(), bytes, file_written_ns: latest[0], folder_written_ns: latest[1] })
    }

    /// A rename sets the time of change.
    fn renamed_ns(&self, it: &Match) -> i64 {
        it.placed_ns.min(file_identity(&self.top).changed_ns)
    }

    fn rest_left_at(&self, now_ns: i64) -> Duration {
        let rested_ns = now_ns.saturating_sub(self.file_written_ns.max(self.folder_written_ns)).max(0);
        let rested_ns = if now_ns % COARSE_TICK_NS == 0 { 0 } else { rested_ns };
        SECOND_LOOK_AFTER.saturating_sub(Duration::from_nanos(rested_ns as u64))
    }

    fn is_as_renamed(&self, it: &Match) -> bool {
        let slack = if self.top.is_dir() { 0 } else { CLOSING_NS };
        self.file_written_ns.max(self.folder_written_ns) <= self.renamed_ns(it) + slack
    }
}

/// Those that are to be saved, newest first.
pub struct Chosen {
    looks: Vec<(PathBuf, Look)>,
    pub renamed_ns: i64,
    /// The earlier ones that have just gone, perhaps to make way for a later one.
    gone: Vec<PathBuf>,
    /// The disk's time just before they were chosen, and this process's.
    chosen_at: (i64, Instant),
}

impl Chosen {
    /// Takes the newest, which is last, and the earlier ones that are still as they were.
    pub fn among(work: &Path, matches: &[Match], now_ns: i64) -> io::Result<Self> {
        let (newest, earlier) = matches.split_last().ok_or(ErrorKind::NotFound)?;
        let look = Look::at(&work.join(&newest.path))?;
        if !look.is_as_renamed(newest) {
            return Err(changed(&newest.path));
        }
        let (renamed_ns, mut gone) = (look.renamed_ns(newest), Vec::new());
        let sound = earlier.iter().rev().filter_map(|it| match Look::at(&work.join(&it.path)) {
            Ok(look) => look.is_as_renamed(it).then(|| Ok((it.path.clone(), look))),
            Err(error) if is_gone(&error) => {
                gone.extend((!it.has_left).then(|| it.path.clone()));
                None
            }
            Err(error) => Some(Err(error)),
        });
        let all = std::iter::once(Ok((newest.path.clone(), look))).chain(sound);
        let mut looks = all.take(MATCHES_MAX).collect::<io::Result<Vec<_>>>()?;
        while looks.len() > 1 && looks.iter().map(|(_, look)| look.bytes).sum::<u64>() > TOGETHER_BYTES_MAX {
            looks.pop();
        }
        Ok(Self { looks, renamed_ns, gone, chosen_at: (now_ns, Instant::now()) })
    }

    /// Whether the newest is a folder whose last change may be a removal from it, and not its rename. Its parent has changed
    /// since, and so can't tell.
    pub fn may_be_cut(&self, placed_ns: i64) -> bool {
        let look = &self.looks[0].1;
        let top = file_identity(&look.top);
        look.top.is_dir()
            && top.modified_ns == top.changed_ns
            && (look.file_written_ns + 1..placed_ns).contains(&top.changed_ns)
    }

    pub fn paths(&self) -> impl Iterator<Item = &PathBuf> {
        self.looks.iter().map(|(path, _)| path)
    }

    /// Also gives those that it lacks since the command has removed them. `seen_work` is the working folder as that sees it.
    pub fn take(&self, site: &Site, seen_work: &Path) -> io::Result<(Tree, Vec<PathBuf>)> {
        let (mut tree, mut are_whole) = (Tree::new(site)?, Vec::new());
        for (path, look) in &self.looks {
            are_whole.push(match add_whole(&mut tree, path, look.top.is_dir()) {
                Err(error) if is_gone(&error) => false,
                added => added.map(|()| true)?,
            });
        }
        let (mut lacking, (chosen_ns, chosen)) = (self.gone.clone(), self.chosen_at);
        // The oldest is the first to be removed.
        for ((path, look), is_whole) in self.looks.iter().zip(&mut are_whole).rev() {
            let original = site.work.join(path);
            if *is_whole && look.top.is_dir() {
                std::thread::sleep(look.rest_left_at(chosen_ns).saturating_sub(chosen.elapsed()));
                *is_whole = Look::at(&original)
                    .is_ok_and(|now| (now.version, now.folder_written_ns) == (look.version, look.folder_written_ns));
            }
            if !*is_whole {
                lacking.push(path.clone());
                tree.remove(path)?;
            }
            await_renames(&original);
        }
        let (newest, look) = &self.looks[0];
        if !are_whole[0] {
            return Err(changed(newest));
        } else if look.top.is_symlink() && !leads_within(&tree, newest, seen_work) {
            return Err(io::Error::other("it is a link to no checkpoint. Rename the file or folder itself"));
        }
        tree.finish().map(|()| (tree, lacking))
    }
}

fn add_whole(tree: &mut Tree, path: &Path, is_folder: bool) -> io::Result<()> {
    tree.add(path, Nature::Renamed)?;
    let mut below = is_folder.then(|| Glob::everything().walk(tree.site.work.join(path), None)).into_iter().flatten();
    below.try_for_each(|found| tree.add(&path.join(path_from_bytes(&found?.path)), Nature::Resting))
}

fn leads_within(tree: &Tree, link: &Path, seen_work: &Path) -> bool {
    let Ok(target) = fs::read_link(tree.folder.join(link)) else { return false };
    let real_work = seen_work.canonicalize().unwrap_or_else(|_| seen_work.into());
    let way = match target.strip_prefix(seen_work).or_else(|_| target.strip_prefix(real_work)) {
        Ok(inside) => inside.to_owned(),
        Err(_) => link.with_file_name(&target),
    };
    let mut end = PathBuf::new();
    let stays_inside = way.components().all(|part| match part {
        Component::Normal(name) => {
            end.push(name);
            true
        }
        Component::ParentDir => end.pop(),
        other => other == Component::CurDir,
    });
    stays_inside && tree.folder.join(end).symlink_metadata().is_ok()
}

/// A program may have given it a time that is yet to come.
pub fn written_ns(metadata: &Metadata) -> i64 {
    let identity = file_identity(metadata);
    identity.modified_ns.min(identity.changed_ns)
}

pub fn is_gone(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

/// A listing waits for a rename that is under way in its folder. So one that came before `path` was read has been reported.
pub fn await_renames(path: &Path) {
    path.parent().into_iter().flat_map(fs::read_dir).flatten().next();
}
