//! Refuses a kept link that leads to something which the command made, and which goes with its folders.

use super::Attempt;
use super::folder::Folder;
use super::given::Given;
use crate::container::{ATTEMPT_FOLDER, Additions, Container, HOPS_MAX, resolve};
use offshoot_filetree::Glob;
use offshoot_graph::FileHeader;
use offshoot_os::{path_bytes, path_from_bytes};
use std::collections::HashMap;
use std::fs::Metadata;
use std::io;
use std::path::{Component, Path, PathBuf};
use std::sync::{Arc, Mutex};

/// A folder from which files are collected.
#[derive(Clone)]
pub struct Site {
    pub work: PathBuf,
    /// The command's path for it.
    pub seen_at: PathBuf,
    /// What the command found above it, with its `HOME` and `TMPDIR`.
    pub around: PathBuf,
}

impl Attempt {
    pub(super) fn note_additions(&self, container: Option<&Arc<Container>>) {
        *crate::runner::lock(&self.additions) = container.map(|it| it.additions.clone());
    }

    pub(super) fn site(&self, folder: &Folder) -> Site {
        Site { work: folder.work(), seen_at: self.as_seen(folder.work()), around: folder.root.clone() }
    }
}

pub struct LinkCheck {
    site: Site,
    /// All that choose files to give.
    globs: [Glob; 2],
    given: Given,
    /// If it has a container.
    additions: Option<Arc<Additions>>,
    services_additions: Vec<Arc<Additions>>,
    /// Whether these folders hold only inputs. Many links may lead to one.
    input_folders: Mutex<HashMap<PathBuf, bool>>,
}

impl LinkCheck {
    pub fn new(attempt: &Attempt, site: &Site, globs: [Glob; 2]) -> Box<Self> {
        Box::new(Self {
            site: site.clone(),
            globs,
            given: attempt.given(),
            additions: crate::runner::lock(&attempt.additions).clone(),
            services_additions: crate::runner::lock(&attempt.services_additions).clone(),
            input_folders: Mutex::default(),
        })
    }

    /// It blocks.
    pub fn check(&self, link: &FileHeader) -> io::Result<()> {
        let (path, target) = (path_from_bytes(&link.path), path_from_bytes(&link.layout.target));
        if !self.is_lost(&path.with_file_name("").join(&target), HOPS_MAX) || self.is_of_root_tree(&path, &target) {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "{} is a link to `{}`, which isn't kept and goes with the command's folders. Keep that too, put a copy in the \
             link's place, or leave the link out with `!`",
            link.shown_path(),
            target.display()
        )))
    }

    /// In a tree that is to be some system's root, an absolute link means that tree's file.
    fn is_of_root_tree(&self, link: &Path, target: &Path) -> bool {
        let mut roots = link.ancestors().skip(1).map(|folder| [self.site.work.join(folder)]);
        target.is_absolute()
            && roots.any(|root| [Path::new("etc"), target].iter().all(|it| resolve(&root, it).is_some()))
    }

    /// `way` is absolute, or starts from the working folder. One that leads nowhere even now loses nothing.
    fn is_lost(&self, way: &Path, hops_left: usize) -> bool {
        let Site { work, seen_at, around } = &self.site;
        if way.is_absolute() {
            let roots = [seen_at.parent().map(PathBuf::from), around.canonicalize().ok()];
            return match roots.iter().flatten().find_map(|root| way.strip_prefix(root).ok()) {
                Some(rest) => self.is_lost_from_above(rest, hops_left),
                None => self.additions.as_ref().is_some_and(|it| it.include(way)) || self.is_of_service(way),
            };
        }
        let (mut at, mut parts) = (PathBuf::new(), way.components());
        while let Some(part) = parts.next() {
            match part {
                Component::Normal(name) => at.push(name),
                Component::ParentDir if !at.pop() => return self.is_lost_from_above(parts.as_path(), hops_left),
                _ => continue,
            }
            if let Ok(target) = work.join(&at).read_link() {
                let onward = at.with_file_name("").join(target).join(parts.as_path());
                return self.is_dropped(&at) || hops_left > 0 && self.is_lost(&onward, hops_left - 1);
            }
        }
        !at.as_os_str().is_empty() && self.is_dropped(&at)
    }

    /// Its path for the attempt's folder means nothing afterwards, unless that is the command's too.
    fn is_of_service(&self, way: &Path) -> bool {
        let around = &self.site.around;
        let is_in_folder =
            || way.strip_prefix(ATTEMPT_FOLDER).is_ok_and(|it| around.join(it).symlink_metadata().is_ok());
        self.services_additions.iter().any(|it| it.include(way) || is_in_folder())
    }

    fn is_lost_from_above(&self, way: &Path, hops_left: usize) -> bool {
        let mut parts = way.components();
        match parts.next() {
            Some(Component::Normal(name)) if Some(name) == self.site.seen_at.file_name() => {
                hops_left > 0 && self.is_lost(parts.as_path(), hops_left - 1)
            }
            Some(Component::Normal(name)) => self.site.around.join(name).symlink_metadata().is_ok(),
            Some(Component::ParentDir) if hops_left > 0 => {
                let Site { seen_at, around, .. } = &self.site;
                let is_contained = self.additions.is_some();
                let around =
                    if is_contained { seen_at.parent().map(PathBuf::from) } else { around.canonicalize().ok() };
                let (Some(mut above), mut rest) = (around, way) else { return false };
                while let Ok(onward) = rest.strip_prefix("..") {
                    above.pop();
                    rest = onward;
                }
                self.is_lost(&above.join(rest), hops_left - 1)
            }
            _ => false,
        }
    }

    /// A link to an input may be meant, as in a tree that is laid over the same sources.
    fn is_dropped(&self, path: &Path) -> bool {
        let Ok(metadata) = self.site.work.join(path).symlink_metadata() else { return false };
        let name = Vec::from_iter(path.iter().map(|name| path_bytes(name.as_ref()))).join(&b'/');
        let inside = [&name[..], b"/"].concat();
        let gives_part = |glob: &Glob| {
            glob.walk(&self.site.work, Some(&inside))
                .next()
                .is_some_and(|it| it.is_ok_and(|it| it.path.starts_with(&inside)))
        };
        let is_kept = |glob: &Glob| glob.matches_as(&name, metadata.is_dir()) || metadata.is_dir() && gives_part(glob);
        let could_travel = metadata.is_file() || metadata.is_dir() || metadata.is_symlink();
        could_travel && !self.globs.iter().any(is_kept) && !self.is_input(path, &metadata)
    }

    /// A folder is one only if all below it is.
    fn is_input(&self, path: &Path, metadata: &Metadata) -> bool {
        let holds_only_inputs = || {
            let mut unlisted = vec![path.to_owned()];
            while let Some(folder) = unlisted.pop() {
                for entry in self.site.work.join(&folder).read_dir()? {
                    let (path, metadata) = entry.and_then(|it| Ok((folder.join(it.file_name()), it.metadata()?)))?;
                    let could_travel = metadata.is_file() || metadata.is_dir() || metadata.is_symlink();
                    if could_travel && !self.given.includes_contents(&path, &metadata) {
                        return Ok(false);
                    }
                    unlisted.extend(metadata.is_dir().then_some(path));
                }
            }
            io::Result::Ok(true)
        };
        self.given.includes_contents(path, metadata)
            && (!metadata.is_dir()
                || *crate::runner::lock(&self.input_folders)
                    .entry(path.to_owned())
                    .or_insert_with(|| holds_only_inputs().unwrap_or(false)))
    }
}
