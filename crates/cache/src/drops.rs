//! The number that `cache drop` raises, and at which each host removes its copies. Each team has its own, which is never evicted.

use crate::blobs::BlobStore;
use crate::key::Digest;
use bytes::Bytes;
use offshoot_blobs::{Drops, Store};
use serde::{Deserialize, Serialize};
use std::io;
use std::path::Path;
use std::time::{Duration, SystemTime};

const DISK_LOOK_EVERY: Duration = Duration::from_secs(2);
/// A store charges for each request.
const BUCKET_LOOK_EVERY: Duration = Duration::from_secs(30);

/// Where a host can look for a team's number.
#[derive(Serialize, Deserialize)]
struct Origin {
    /// What `--cache` names, as a whole path.
    place: Vec<u8>,
    /// Of a bucket. At another, its name means something else.
    endpoint: Option<String>,
    team: String,
}

fn name(team: &str) -> String {
    format!("drops-{}", blake3::hash(team.as_bytes()))
}

/// A cache is known by its salt, which is the same by whatever path it is reached.
pub fn read(files: &BlobStore, team: &str) -> io::Result<Drops> {
    Ok(Drops { cache: identity(&crate::store::salt(files)?, team), number: number(files, team)? })
}

fn identity(salt: &Digest, team: &str) -> u64 {
    u64::from_le_bytes(*blake3::keyed_hash(salt, name(team).as_bytes()).as_bytes().first_chunk().expect("it is longer"))
}

fn number(files: &BlobStore, team: &str) -> io::Result<u64> {
    Ok(files.peek(&name(team))?.and_then(|text| str::from_utf8(&text).ok()?.parse().ok()).unwrap_or(0))
}

/// It rises to the time, so that two drops at once don't give one number, and so that it still rises if its file is lost.
pub fn raise(files: &BlobStore, team: &str) -> io::Result<Drops> {
    let (before, now) = (read(files, team)?, SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64);
    let number = now.max(before.number.saturating_add(1));
    files.write(&name(team), number.to_string().into(), true).map(|_| Drops { number, ..before })
}

fn endpoint(files: &BlobStore) -> Option<String> {
    if let BlobStore::Bucket(prefix) = files { Some(prefix.endpoint().into()) } else { None }
}

/// As in [`offshoot_folders::note_origin`].
pub fn origin(place: &Path, files: &BlobStore, team: &str) -> io::Result<Bytes> {
    let endpoint = endpoint(files);
    let place = if endpoint.is_some() { place.into() } else { std::path::absolute(place)? };
    let origin = Origin { place: offshoot_os::path_bytes(&place).into(), endpoint, team: team.into() };
    Ok(postcard::to_stdvec(&origin).map_err(io::Error::other)?.into())
}

impl Origin {
    /// What has followed the `mark`, if this machine can see that. It writes nothing, since the place may be another machine's.
    fn drop_after(&self, mark: Drops) -> Option<Drops> {
        let files = crate::store::files_at(&offshoot_os::path_from_bytes(&self.place)).ok();
        let files = files.filter(|files| endpoint(files) == self.endpoint)?;
        let number = number(&files, &self.team).ok().filter(|&number| number > mark.number)?;
        let salt = Digest::try_from(&files.peek(crate::store::SALT).ok()??[..]).ok()?;
        Some(Drops { cache: identity(&salt, &self.team), number }).filter(|&drops| mark.precede(drops))
    }
}

/// From now on, this process removes the copies in `scratch` of what has been dropped from any cache that it can read.
pub fn watch_for_drops(scratch: Option<&Path>) -> io::Result<()> {
    let store = Store::new(&scratch.map_or_else(offshoot_os::disk_temp_dir, Into::into), String::new(), None);
    // Apart, since a store that can't be reached is waited for.
    for (is_bucket, pause) in [(false, DISK_LOOK_EVERY), (true, BUCKET_LOOK_EVERY)] {
        let store = store.clone();
        std::thread::Builder::new().name("drops".into()).spawn(move || {
            loop {
                for (mark, origin) in offshoot_folders::origins_of_copies(&store) {
                    let origin = postcard::from_bytes::<Origin>(&origin).ok();
                    let drops =
                        origin.filter(|it| it.endpoint.is_some() == is_bucket).and_then(|it| it.drop_after(mark));
                    drops.into_iter().for_each(|drops| offshoot_folders::sweep(&store, &[], drops));
                }
                std::thread::sleep(pause);
            }
        })?;
    }
    Ok(())
}
