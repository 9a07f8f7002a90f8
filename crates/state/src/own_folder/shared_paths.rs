//! Keeps a run that may move between replicas from the paths of one machine.

use crate::confinement::destination;
use crate::error::Result;
use offshoot_treatment::Fault;
use std::path::{Component, Path, PathBuf};
use std::sync::OnceLock;

static SHARED: OnceLock<Vec<PathBuf>> = OnceLock::new();

/// From now on this process's sources and sinks use only the run's own folder, and these.
pub fn keep_to_shared_paths(shared: Vec<PathBuf>) {
    SHARED.get_or_init(|| shared);
}

/// Says why a path, as a program gives it, is in neither the run's working directory nor a `shared` folder.
pub fn objection_to(path: &Path, shared: &[PathBuf]) -> Option<String> {
    let is_device = path.starts_with("/dev") && path.components().count() == 3;
    let is_shared = !path.has_root() || is_device || shared.iter().any(|folder| path.starts_with(folder));
    (!is_shared || path.components().any(|part| part == Component::ParentDir)).then(|| {
        format!(
            "`{}` is a path on one machine, but this service has replicas, and a run must be able to move between them. \
             Use an s3:// URL, or a relative path with --upload or --download. If every replica has that folder, give it \
             to `offshoot serve` as --shared-path",
            path.display()
        )
    })
}

/// The same for where the links in a shared folder lead, or those in the working directory, `base`.
fn objection_to_links(path: &Path, base: &Path, shared: &[PathBuf]) -> Option<String> {
    let own = (!path.has_root()).then_some(base);
    own.or(shared.iter().map(PathBuf::as_path).find(|folder| path.starts_with(folder)))?;
    let allowed = Vec::from_iter(shared.iter().map(PathBuf::as_path).chain(own).map(destination));
    let why = objection_to(&destination(&base.join(path)), &allowed)?;
    Some(format!("`{}` goes through a link. {why}", path.display()))
}

/// `path` has no link in it.
pub fn is_shared(path: &Path) -> bool {
    SHARED.get().into_iter().flatten().any(|folder| path.starts_with(destination(folder)))
}

pub fn check_shared(path: &Path, base: &Path) -> Result<()> {
    SHARED
        .get()
        .and_then(|shared| objection_to(path, shared).or_else(|| objection_to_links(path, base, shared)))
        .map_or(Ok(()), |why| Err(Fault::Trouble(why)))
}

#[cfg(unix)]
#[test]
fn a_link_may_lead_only_to_another_shared_folder() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    std::fs::create_dir(at("disk")).unwrap();
    for (link, target) in [("shared", "disk"), ("disk/out", "../local"), ("disk/across", "../other")] {
        std::os::unix::fs::symlink(target, at(link)).unwrap();
    }
    let is_refused = |path| objection_to_links(&at(path), &at("own"), &[at("shared"), at("other")]).is_some();
    assert_eq!(["shared/new", "shared/across/new", "shared/out/new"].map(is_refused), [false, false, true]);
    let is_refused = |path: &str| objection_to_links(path.as_ref(), &at("shared"), &[at("other")]).is_some();
    assert_eq!(["new", ".", "across/new", "out", "out/new"].map(is_refused), [false, false, false, true, true]);
}
