//! The number that `cache drop` raises, and at which each host removes its copies. Each team has its own, which is never evicted.

use crate::blobs::BlobStore;
use offshoot_blobs::Drops;
use std::io;
use std::time::SystemTime;

fn name(team: &str) -> String {
    format!("drops-{}", blake3::hash(team.as_bytes()))
}

/// A cache is known by its salt, which is the same by whatever path it is reached.
pub fn read(files: &BlobStore, team: &str) -> io::Result<Drops> {
    let cache = blake3::keyed_hash(&crate::store::salt(files)?, name(team).as_bytes());
    let number = files.peek(&name(team))?.and_then(|text| str::from_utf8(&text).ok()?.parse().ok());
    let cache = u64::from_le_bytes(*cache.as_bytes().first_chunk().expect("it is longer"));
    Ok(Drops { cache, number: number.unwrap_or(0) })
}

/// It rises to the time, so that two drops at once don't give one number, and so that it still rises if its file is lost.
pub fn raise(files: &BlobStore, team: &str) -> io::Result<Drops> {
    let (before, now) = (read(files, team)?, SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64);
    let number = now.max(before.number.saturating_add(1));
    files.write(&name(team), number.to_string().into(), true).map(|_| Drops { number, ..before })
}
