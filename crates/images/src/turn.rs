//! The right to pull a layer. Others wait for its holder only while that shows signs of life.

use crate::store::LOCK_LOOK_EVERY;
use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant, SystemTime};

const PULSE_PERIOD: Duration = Duration::from_secs(1);
pub const SILENCE_MAX: Duration = Duration::from_secs(10);

pub struct Turn {
    lock: File,
    /// Where its holder alone may unpack or remove the layer.
    pub part: PathBuf,
}

fn path_of(layer: &Path, kind: &str, number: u32) -> PathBuf {
    layer.with_extension(if number == 0 { kind.into() } else { format!("{kind}{number}") })
}

impl Turn {
    fn unlocked(layer: &Path, number: u32) -> io::Result<Self> {
        let lock = File::options().read(true).append(true).create(true).open(path_of(layer, "pull", number))?;
        Ok(Self { lock, part: path_of(layer, "part", number) })
    }

    pub async fn wait_for(layer: &Path) -> io::Result<Self> {
        let mut number = 0;
        loop {
            let (turn, mut pulse, mut heard) = (Self::unlocked(layer, number)?, None, Instant::now());
            while heard.elapsed() < SILENCE_MAX {
                match turn.lock.try_lock() {
                    Err(TryLockError::WouldBlock) => tokio::time::sleep(LOCK_LOOK_EVERY).await,
                    locked => return Ok(locked.map(|()| turn)?),
                }
                let latest = turn.lock.metadata()?.modified()?;
                if pulse.replace(latest) != Some(latest) {
                    heard = Instant::now();
                }
            }
            number += 1;
        }
    }

    /// The first, and every other that has been used.
    pub fn take_all(layer: &Path) -> io::Result<Vec<Self>> {
        let used = (0..).take_while(|&number| number == 0 || path_of(layer, "pull", number).exists());
        used.map(|number| Self::unlocked(layer, number).and_then(|turn| Ok(turn.lock.try_lock().map(|()| turn)?)))
            .collect()
    }

    /// Moves the lock's time on, until the result is dropped.
    pub fn show_life(&self) -> io::Result<mpsc::Sender<()>> {
        let (lock, (sender, end)) = (self.lock.try_clone()?, mpsc::channel());
        std::thread::Builder::new().spawn(move || {
            while end.recv_timeout(PULSE_PERIOD) == Err(RecvTimeoutError::Timeout) {
                _ = lock.set_modified(SystemTime::now());
            }
        })?;
        Ok(sender)
    }
}
