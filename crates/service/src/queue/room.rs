//! Whether the service's disk can take a run. While it can't, runs wait instead of failing.

use crate::blocking;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tokio::sync::Mutex;

/// More than comes and goes by itself.
const GAIN_BYTES_MIN: u64 = 4 << 20;
const LOOK_PERIOD: Duration = Duration::from_secs(1);

pub struct Room {
    data: PathBuf,
    /// As it was at the last look. Held during one.
    is_full: Mutex<bool>,
}

impl Room {
    pub fn new(data: &Path) -> Self {
        Self { data: data.into(), is_full: Mutex::new(false) }
    }

    pub async fn is_full(&self) -> bool {
        let (mut is_full, data) = (self.is_full.lock().await, self.data.clone());
        let lacks_room = blocking(move || Ok(offshoot_os::lacks_room(&data))).await.unwrap_or(false);
        let was_full = std::mem::replace(&mut *is_full, lacks_room);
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

    /// For a run that the full disk has stopped. Its own end has freed what it needs again, so it waits until more is
    /// free. That may have happened already, so it waits no longer than `patience` on a disk that isn't full.
    pub async fn wait_for_more(&self, patience: Duration) {
        let (began, free_min) = (Instant::now(), self.free_bytes().await);
        while self.is_full().await
            || began.elapsed() < patience && self.free_bytes().await < free_min.saturating_add(GAIN_BYTES_MIN)
        {
            tokio::time::sleep(LOOK_PERIOD).await;
        }
    }

    /// Whether most of the disk is free.
    pub async fn is_ample(&self) -> bool {
        let data = self.data.clone();
        let look = move || Ok((offshoot_os::disk_bytes(&data).ok(), offshoot_os::inodes(&data)));
        let (size, inodes) = blocking(look).await.unwrap_or_default();
        self.free_bytes().await > size.unwrap_or(u64::MAX) / 2 && inodes.is_none_or(|it| it.free > it.all / 2)
    }

    async fn free_bytes(&self) -> u64 {
        let data = self.data.clone();
        blocking(move || Ok(offshoot_os::free_disk_bytes(&data).ok())).await.ok().flatten().unwrap_or(0)
    }
}
