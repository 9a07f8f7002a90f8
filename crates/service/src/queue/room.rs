//! Whether the service's disk can take a run. While it can't, runs wait instead of failing.

use crate::blocking;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::sync::Mutex;

/// Several times what a small run's folder takes.
const PROBE_BYTES: usize = 512 << 10;
const PROBE_FILE: &str = "room";
const LOOK_PERIOD: Duration = Duration::from_secs(1);

pub struct Room {
    probe: PathBuf,
    /// As it was at the last look. Held during one.
    is_full: Mutex<bool>,
}

impl Room {
    pub fn new(data: &Path) -> Self {
        Self { probe: data.join(PROBE_FILE), is_full: Mutex::new(false) }
    }

    pub async fn is_full(&self) -> bool {
        let (mut is_full, probe) = (self.is_full.lock().await, self.probe.clone());
        let written = blocking(move || Ok(try_writing(&probe))).await;
        let was_full =
            std::mem::replace(&mut *is_full, matches!(written, Ok(Err(error)) if offshoot_os::is_disk_full(&error)));
        match (was_full, *is_full) {
            (false, true) => log!("the data folder's disk is full, so runs wait until it has room"),
            (true, false) => log!("the data folder's disk has room again"),
            _ => {}
        }
        *is_full
    }

    pub async fn wait(&self) {
        while self.is_full().await {
            tokio::time::sleep(LOOK_PERIOD).await;
        }
    }
}

/// The disk's free space would say nothing of quotas or inodes.
fn try_writing(probe: &Path) -> io::Result<()> {
    let written = std::fs::File::create(probe).and_then(|mut file| file.write_all(&vec![0; PROBE_BYTES]));
    _ = std::fs::remove_file(probe);
    written
}
