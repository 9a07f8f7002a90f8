//! Keeps a run that another has overtaken from replacing that one's files, however long it was held up, and wherever.

use crate::placing::was_seen;
use crate::root::SinkRoot;
use offshoot_os::{NameLock, file_identity};
use offshoot_state::encoding::key_of;
use offshoot_state::error::{Result, fail};
use offshoot_state::footprint::{check_last_output, check_outputs, visit};
use offshoot_state::journal::Entry;
use offshoot_state::staging::Label;
use offshoot_state::syncs::folder_of;
use std::collections::BTreeSet;
use std::fs::Metadata;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// The pauses between them come to half a minute. They are counted, so that a pause of this process uses up none.
const LOCK_TRIES_MAX: u32 = 6000;
const LOCK_PAUSE_MICROS_MAX: u64 = 10_000;

/// The runs for whose sake the commit under way has looked at all outputs. `None` stands for those that left no label.
pub type Rivals = BTreeSet<Option<u64>>;

/// Hold it from the look at a file until that is replaced or removed. It keeps out only other runs, so a root that stands
/// still doesn't hold up its successor.
pub fn lock_name(root: &SinkRoot, path: &Path) -> Result<NameLock> {
    let name = key_of(&path.file_name().unwrap_or_default().as_encoded_bytes()) as u16;
    for _ in 0..LOCK_TRIES_MAX {
        if let Some(lock) = NameLock::try_take(folder_of(path), name, root.run_id as u32) {
            return Ok(lock);
        }
        std::thread::sleep(Duration::from_micros(offshoot_os::random_id() % LOCK_PAUSE_MICROS_MAX));
    }
    fail(format!(
        "can't write `{}`: another run has stood still while replacing it. End that, and `resume`",
        path.display()
    ))
}

/// Waits for each run that has resolved to replace one of this one's files, so that a last look sees what it does.
pub fn await_renames(root: &SinkRoot) -> Result<()> {
    let (mut folder, mut is_busy) = (PathBuf::new(), false);
    visit(root, |entry| {
        let Entry::Written(paths) = entry else { return Ok(()) };
        for (path, _) in paths.iter() {
            if folder_of(&path) != folder {
                folder = folder_of(&path).into();
                is_busy = NameLock::is_any_held(&folder);
            }
            if is_busy {
                lock_name(root, &path)?;
            }
        }
        Ok(())
    })
}

/// Call it before replacing `old`. If that may be another run's, it fails if such a run has replaced what this one wrote.
pub fn check_not_behind(root: &SinkRoot, path: &Path, old: &Metadata) -> Result<()> {
    let rival = match old.is_file().then(|| Label::run_of(path)) {
        Some(Ok(Some(run))) if run != root.run_id => Some(run),
        Some(Ok(_)) => return Ok(()),
        _ if file_identity(old).changed_ns < root.created_ns => return Ok(()),
        _ => None,
    };
    check_last_output(root)?;
    if !was_seen(root, path, old)? && root.rivals.lock().insert(rival) {
        root.footprint.flush()?;
        check_outputs(root)?;
    }
    Ok(())
}
