//! The parts of uploads, each in a file that is named by its hash and its team. So a team's runs share them, and no team
//! can tell what another has sent. Replicas keep them as objects instead. Every call blocks.

use super::rows;
use super::{Queue, recent_parts};
use crate::archive::Joined;
use crate::model::Submission;
use crate::{Error, Result, ServeOptions, archive, blocking, now, random_hex, splitting};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use offshoot_graph::Release;
use offshoot_s3::{Object, wait};
use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind::{
    AlreadyExists, InvalidData, InvalidFilename, InvalidInput, IsADirectory, NotADirectory, NotConnected, NotFound,
    Other, UnexpectedEof,
};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

/// How long a part is kept for a submission that is still to come.
const UNUSED_TIME_MAX: Duration = Duration::from_hours(6);
const SWEEP_PERIOD: Duration = Duration::from_mins(10);
const REQUESTS_AT_ONCE_MAX: usize = 32;
const FETCHES_AT_ONCE_MAX: usize = 8;
const PARTS_ASKED_MAX: usize = 128;
const UNKNOWN: &str = "a part of the upload is unknown or has expired";

/// What a team's parts are stored as.
pub fn names<'a>(team: &str, ids: impl IntoIterator<Item = &'a String>) -> Result<Vec<String>> {
    let team = blake3::hash(team.as_bytes()).to_hex();
    let name = |id| blake3::Hash::from_hex(id).map(|hash| format!("{hash}-{}", &team[..32]));
    ids.into_iter().map(name).collect::<Result<_, _>>().map_err(|_| Error::Invalid(UNKNOWN.into()))
}

/// Earlier releases named parts by their hashes alone.
pub fn stored_names(edition: Release, team: &str, ids: &[String]) -> Result<Vec<String>> {
    if edition < Release::V0_3 { Ok(ids.into()) } else { names(team, ids) }
}

type Parts<'a> = Box<dyn Iterator<Item = io::Result<Bytes>> + 'a>;

pub struct Uploads {
    folder: PathBuf,
    /// With this, the folder has only what came before the service had replicas.
    store: Option<Object>,
    bytes_max: u64,
}

impl Uploads {
    pub fn open(options: &ServeOptions) -> Result<Self> {
        let uploads = Self::at(&options.data, options.shared_state(), options.upload_max)?;
        let made = offshoot_os::create_private_dir(&uploads.folder).and_then(|()| offshoot_os::sync_dir(&options.data));
        made.map(|()| uploads).map_err(Error::cannot("make the folder for uploads"))
    }

    /// `prefix` is the `--state` of replicas.
    pub fn at(data: &Path, prefix: Option<&str>, bytes_max: u64) -> Result<Self> {
        let url = prefix.map(|prefix| format!("{prefix}/{}/uploads", offshoot_storage::NOTES_FOLDER));
        let store = url.map(Object::parse).transpose().map_err(Error::cannot("use --state"))?;
        Ok(Self { folder: data.join("uploads"), store, bytes_max })
    }

    /// Gives the part's id, once it is on disk.
    pub fn save(&self, team: &str, part: &[u8]) -> Result<String> {
        let id = blake3::hash(part).to_string();
        self.write(&names(team, [&id])?[0], part).map(|()| id)
    }

    fn write(&self, name: &str, part: &[u8]) -> Result {
        let fresh = self.folder.join(random_hex(8)?);
        if let Some(store) = &self.store {
            let saved = wait(async { store.below(name)?.write([part.to_vec().into()]).await });
            return saved.map_err(Error::cannot("save the upload"));
        }
        let save = || {
            let mut file = fs::File::create(&fresh)?;
            file.write_all(part).and_then(|()| file.sync_data())?;
            fs::rename(&fresh, self.folder.join(name)).and_then(|()| offshoot_os::sync_dir(&self.folder))
        };
        save().inspect_err(|_| _ = fs::remove_file(&fresh)).map_err(Error::cannot("save the upload"))
    }

    /// Copies parts from the folder to the store. One that is gone fails only the run that needs it.
    pub fn share(&self, ids: &[String]) -> Result {
        ids.iter().try_for_each(|id| match fs::read(self.folder.join(id)) {
            Err(error) if error.kind() == NotFound => Ok(()),
            part => self.write(id, &part.map_err(Error::cannot("read the upload"))?),
        })
    }

    /// Gives the parts of an earlier release's run the names that a new run needs. One that is gone is passed over.
    pub fn carry_over(&self, edition: Release, team: &str, ids: &[String]) -> Result {
        let pairs = stored_names(edition, team, ids)?.into_iter().zip(names(team, ids)?);
        for (old, new) in pairs.filter(|(old, new)| old != new) {
            match self.read(&[old]).remove(0) {
                Err(error) if error.kind() == NotFound => {}
                part => self.write(&new, &part.map_err(Error::cannot("read the upload"))?)?,
            }
        }
        Ok(())
    }

    pub fn check(&self, team: &str, submission: &Submission) -> Result {
        match self.sizes(&names(team, submission.parts())?)?.into_iter().sum::<Option<u64>>() {
            None => Err(Error::Invalid(UNKNOWN.into())),
            Some(bytes) if bytes > self.bytes_max => Err(Error::upload_over(bytes, self.bytes_max)),
            Some(_) => Ok(()),
        }
    }

    fn sizes(&self, names: &[String]) -> Result<Vec<Option<u64>>> {
        let Some(store) = &self.store else {
            return Ok(names
                .iter()
                .map(|name| self.folder.join(name).metadata().ok().map(|file| file.len()))
                .collect());
        };
        let size =
            async |name: &String| Ok::<_, offshoot_s3::Error>(store.below(name)?.head().await?.map(|head| head.len));
        wait(stream::iter(names).map(size).buffered(REQUESTS_AT_ONCE_MAX).try_collect())
            .map_err(Error::cannot("find the upload"))
    }

    /// The folder appears whole and durably, since a resumed run relies on it.
    pub fn unpack(&self, edition: Release, team: &str, submission: &Submission, folder: &Path) -> Result {
        let stored = |ids| stored_names(edition, team, ids);
        let (bodies, index) = (stored(&submission.upload)?, stored(&submission.upload_index)?);
        let fresh = folder.with_extension("new");
        _ = offshoot_filetree::remove_tree(&fresh);
        let unpack = || -> io::Result<()> {
            let remarks = archive::unpack(self.joined(&index, &bodies)?, &fresh)?;
            offshoot_storage::Store::note_remarks(folder, &remarks).and_then(|()| fs::rename(&fresh, folder))
        };
        unpack().map_err(|error| {
            _ = offshoot_filetree::remove_tree(&fresh);
            match error.kind() {
                NotConnected => Error::Unavailable(format!("cannot fetch the upload: {error}")),
                // The library's own complaints about an archive are of the last kind.
                InvalidData | InvalidInput | InvalidFilename | UnexpectedEof | NotADirectory | IsADirectory
                | AlreadyExists | NotFound | Other => {
                    // This removes every damaged part, so that one more upload mends them all.
                    self.read_all(&[index, bodies].concat()).for_each(drop);
                    Error::Invalid(format!("cannot unpack the upload: {error}"))
                }
                _ => Error::cannot_write("unpack the upload")(error),
            }
        })
    }

    /// That of a submission with no upload is empty.
    pub fn archive(&self, edition: Release, team: &str, submission: &Submission) -> io::Result<Parts<'_>> {
        if submission.parts().next().is_none() {
            return Ok(Box::new(std::iter::once(tar::Builder::new(Vec::new()).into_inner().map(Bytes::from))));
        }
        let stored = |ids| stored_names(edition, team, ids).map_err(io::Error::other);
        self.joined(&stored(&submission.upload_index)?, &stored(&submission.upload)?)
    }

    fn joined(&self, index: &[String], bodies: &[String]) -> io::Result<Parts<'_>> {
        if index.is_empty() {
            return Ok(self.read_all(bodies));
        }
        let [index, bodies] = [index, bodies].map(|names| Joined::to_their_end(self.read_all(names)));
        Ok(Box::new(splitting::join(index, bodies, self.bytes_max)?))
    }

    fn read_all(&self, names: &[String]) -> Parts<'_> {
        let batches = Vec::from_iter(names.chunks(FETCHES_AT_ONCE_MAX).map(<[_]>::to_vec));
        let parts = batches.into_iter().flat_map(|names| self.read(&names).into_iter().zip(names));
        Box::new(parts.map(|(part, name)| self.verify(&name, part?)))
    }

    fn read(&self, names: &[String]) -> Vec<io::Result<Bytes>> {
        let Some(store) = &self.store else {
            return names.iter().map(|name| fs::read(self.folder.join(name)).map(Bytes::from)).collect();
        };
        let fetch = async |name: &String| {
            let part = async { store.below(name)?.read().await }.await;
            part.map_err(|error| io::Error::new(NotConnected, error))?.ok_or(NotFound.into())
        };
        let parts =
            wait(async { offshoot_s3::Result::<_>::Ok(futures::future::join_all(names.iter().map(fetch)).await) });
        parts.unwrap_or_else(|error| {
            names.iter().map(|_| Err(io::Error::new(NotConnected, error.to_string()))).collect()
        })
    }

    /// A damaged part is removed, so that the next upload sends it again.
    fn verify(&self, name: &str, part: Bytes) -> io::Result<Bytes> {
        if name.to_ascii_lowercase().starts_with(&*blake3::hash(&part).to_hex()) {
            return Ok(part);
        }
        match &self.store {
            Some(store) => {
                _ = wait(async {
                    store.below(name)?.remove().await;
                    offshoot_s3::Result::<_>::Ok(())
                })
            }
            None => _ = fs::remove_file(self.folder.join(name)),
        }
        Err(io::Error::other("a part of it is damaged on the service's disk. Submit it again"))
    }

    fn remove_old(&self, is_used: impl Fn(&str) -> bool) -> io::Result<()> {
        for entry in self.folder.read_dir()?.flatten() {
            let age = entry.metadata().ok().and_then(|file| file.modified().ok()?.elapsed().ok());
            if age > Some(UNUSED_TIME_MAX) && !is_used(&entry.file_name().to_string_lossy()) {
                fs::remove_file(entry.path())?;
            }
        }
        let Some(store) = &self.store else { return Ok(()) };
        let remove = async {
            for (time, id, _) in store.list_dated().await? {
                // It may have been sent again since it was listed.
                if time.elapsed().ok() > Some(UNUSED_TIME_MAX)
                    && !is_used(&id)
                    && let part = store.below(&id)?
                    && part
                        .head()
                        .await?
                        .is_some_and(|head| now() - head.modified_s as f64 > UNUSED_TIME_MAX.as_secs_f64())
                {
                    part.remove().await;
                }
            }
            Ok::<_, offshoot_s3::Error>(())
        };
        wait(remove).map_err(io::Error::other)
    }
}

impl Queue {
    pub async fn missing_parts(self: &Arc<Self>, team: &str, ids: BTreeSet<String>) -> Result<BTreeSet<String>> {
        if !(1..=PARTS_ASKED_MAX).contains(&ids.len()) {
            return Err(Error::Invalid(format!("ask about 1 to {PARTS_ASKED_MAX} parts at a time")));
        }
        let (queue, names) = (self.clone(), names(team, &ids)?);
        let distinct = Vec::from_iter(BTreeSet::from_iter(names.clone()));
        let recent = self.database.write(move |db| recent_parts::renew(db, &distinct)).await?;
        let look = move || {
            Ok(BTreeSet::from_iter(
                queue.uploads.sizes(&recent)?.into_iter().zip(recent).filter_map(|(size, name)| size.and(Some(name))),
            ))
        };
        let present = blocking(look).await?;
        Ok(ids.into_iter().zip(names).filter(|(_, name)| !present.contains(name)).map(|(id, _)| id).collect())
    }
}

pub async fn keep_sweeping(queue: Arc<Queue>) {
    loop {
        let sweep = async {
            // On a full disk, the rest may still free some room.
            _ = queue.database.write(recent_parts::forget_old).await;
            let (mut used, queue) = (queue.database.search(rows::used_parts).await?, queue.clone());
            used.extend(queue.database.search(recent_parts::all).await?);
            used.extend(queue.parts_of_forgotten_runs().await?);
            blocking(move || queue.uploads.remove_old(|id| used.contains(id)).map_err(Error::cannot("remove uploads")))
                .await
        };
        _ = sweep.await.inspect_err(|error| log!("{error}"));
        tokio::time::sleep(SWEEP_PERIOD).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_that_is_named_by_its_hash_alone_serves_a_new_run_only_through_a_run_of_that_time() {
        let (data, id) = (tempfile::tempdir().unwrap(), blake3::hash(b"part").to_string());
        let uploads = Uploads::at(data.path(), None, u64::MAX).unwrap();
        fs::create_dir(&uploads.folder).unwrap();
        uploads.write(&id, b"part").unwrap();
        let submission = Submission { upload: vec![id], ..Submission::default() };
        let serves = |edition| {
            uploads.carry_over(edition, "team", &submission.upload).unwrap();
            uploads.check("team", &submission).is_ok()
        };
        assert_eq!([Release::V0_3, Release::V0_2].map(serves), [false, true]);
    }
}
