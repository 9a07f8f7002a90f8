//! Keeps a run that may move between replicas from the paths of one machine.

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

pub fn check_shared(path: &Path) -> Result<()> {
    SHARED.get().and_then(|shared| objection_to(path, shared)).map_or(Ok(()), |why| Err(Fault::Trouble(why)))
}
