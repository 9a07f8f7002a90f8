//! Keeps the reports, artifacts and failed commands' folders of a host's ended roots, for as long as their service keeps runs.
//!
//! Each is a state folder, named `RUN-EXPIRY` with a Unix time in microseconds.

use crate::folder::RunFolder;
use crate::{blocking, now};
use offshoot_run::folder::{ARTIFACTS, FAILED, REPORTS, SCRATCH};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

const SWEEP_PERIOD: Duration = Duration::from_mins(10);

/// It blocks.
pub fn keep(all: &Path, id: &str, RunFolder { local_state, .. }: &RunFolder, keep_for: Duration) -> io::Result<()> {
    if ![REPORTS, ARTIFACTS, FAILED].iter().any(|name| local_state.join(name).exists()) {
        return Ok(());
    }
    offshoot_filetree::remove_tree(&local_state.join(SCRATCH))?;
    offshoot_os::create_private_dir(all)?;
    fs::rename(local_state, all.join(format!("{id}-{:.0}", (now() + keep_for.as_secs_f64()) * 1e6)))
}

pub async fn keep_sweeping(all: PathBuf) {
    let expiry = |path: &Path| path.to_string_lossy().rsplit_once('-')?.1.parse::<f64>().ok();
    loop {
        let all = all.clone();
        let sweep = move || {
            let kept = all.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
            for path in kept.filter(|path| expiry(path).is_some_and(|expiry| expiry < now() * 1e6)) {
                _ = offshoot_filetree::remove_tree(&path);
            }
            Ok(())
        };
        _ = blocking(sweep).await;
        tokio::time::sleep(SWEEP_PERIOD).await;
    }
}
