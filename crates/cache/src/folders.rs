//! The root's side of `cache_folders`. It keeps each step's versions and blobs, and looks inside neither.
//!
//! | Below `folders-5-STEP` | Holds |
//! |---|---|
//! | `blobs/HASH` | Content, which all of a team's scopes share. Whoever reads it checks it against its name |
//! | `versions/LINE/ID` | A [`Stored`] version. A *line* is one scope's versions at one path |

use crate::catalogue::Label;
use crate::store::Store;
use offshoot_folders::{BLOB_BYTES, Digest, Head, Opened, Reply, Request, hex, parallel};
use serde::{Deserialize, Serialize};
use std::collections::HashSet;
use std::io;
use std::sync::Arc;
use std::time::SystemTime;

pub(crate) const PREFIX: &str = "folders-5-";
pub(crate) const DROP_NOTE: &str = "dropped-";
pub(crate) const BLOBS: &str = "blobs";
pub(crate) const VERSIONS: &str = "versions";
const UNKNOWN_REPOSITORIES: &str = "they are kept apart by the run's repositories, and it works out the address of one \
    as it goes. Give `read_git` its address from literals and arguments";
const LINE_VERSIONS_MAX: usize = 12;
/// A save reads at most this many versions to find which blobs are no longer needed. Otherwise a trim finds them.
const SWEPT_VERSIONS_MAX: usize = 64;
/// A request that lists a step's files has as long as one that moves this much.
const LISTING_BYTES: u64 = 4 << 20;

/// It may be cloned to any thread.
#[derive(Clone)]
pub struct Folders(pub(crate) Arc<crate::dispatcher::Shared>);

/// Its file has a hash of its name and the rest, and then this.
#[derive(Serialize, Deserialize)]
pub(crate) struct Stored {
    pub label: Label,
    saved: SystemTime,
    pub head: Head,
    pub blobs: Vec<Digest>,
}

/// The name of a note that changes whenever a version in this part is dropped.
pub(crate) fn drop_note(part: &str) -> String {
    format!("{DROP_NOTE}{}", blake3::hash(part.as_bytes()))
}

fn seal(name: &str, encoded: &[u8]) -> blake3::Hash {
    blake3::Hasher::new().update(name.as_bytes()).update(encoded).finalize()
}

impl Stored {
    /// `None` if it has gone, or is damaged.
    pub fn read(files: &crate::blobs::BlobStore, name: &str) -> io::Result<Option<Self>> {
        let sealed = files.peek(name)?.unwrap_or_default();
        let sound = sealed.split_first_chunk().filter(|(hash, rest)| seal(name, rest) == Digest::from(**hash));
        Ok(sound.and_then(|(_, rest)| postcard::from_bytes(rest).ok()))
    }
}

impl Folders {
    /// `step` stands for the command's name, its folders and its kind of engine. It blocks.
    pub fn answer(&self, step: &Digest, request: Request) -> io::Result<Reply> {
        let (store, step) = (&self.0.store, *step);
        let refusal = |why: &str| Ok(Reply::Opened(Err(why.into())));
        let bytes = match request {
            Request::Name if store.settings.place.is_none() => {
                return Ok(Reply::Named(store.folder_key(&step)?, Default::default(), Default::default()));
            }
            Request::Open { .. } if store.settings.place.is_none() => return refusal("the run has --no-cache"),
            Request::Open { .. } if store.settings.repositories.is_none() => return refusal(UNKNOWN_REPOSITORIES),
            Request::Withhold { step_name, why } => {
                (self.0.hooks.withheld)(step_name, why);
                return Ok(Reply::Done);
            }
            Request::Name | Request::Open { .. } => 0,
            Request::Get { .. } | Request::Put { .. } => BLOB_BYTES as u64,
            Request::Check { .. } | Request::Save { .. } => LISTING_BYTES,
        };
        store.briefly(bytes, move |store| Step { store, key: store.folder_key(&step)? }.answer(request))
    }
}

struct Step<'a> {
    store: &'a Arc<Store>,
    key: Digest,
}

impl Step<'_> {
    fn part(&self, kind: &str) -> String {
        format!("{PREFIX}{}/{kind}", offshoot_folders::step_digits(&self.key))
    }

    fn last_drop(&self) -> io::Result<Option<bytes::Bytes>> {
        self.store.blobs()?.peek(&drop_note(self.part("").trim_end_matches('/')))
    }

    fn blob(&self, blob: &Digest) -> String {
        format!("{}/{}", self.part(BLOBS), hex(blob))
    }

    fn line(&self, scope: &str, path: &Digest) -> String {
        format!("{}/{}", self.part(VERSIONS), &blake3::keyed_hash(path, scope.as_bytes()).to_hex()[..32])
    }

    fn version(&self, scope: &str, path: &Digest, id: &Digest) -> String {
        format!("{}/{}", self.line(scope, path), &hex(id)[..32])
    }

    fn answer(&self, request: Request) -> io::Result<Reply> {
        let (files, settings) = (self.store.blobs()?, &self.store.settings);
        Ok(match request {
            Request::Name => Reply::Named(self.key, self.store.drops()?, self.store.origin()?),
            Request::Withhold { .. } => Reply::Done,
            Request::Open { path } => {
                let (last_drop, mut versions) = (self.last_drop()?, Vec::new());
                for scope in self.store.scopes() {
                    versions.extend(self.heads(scope, &path)?.into_iter().map(|head| (scope.clone(), head)));
                }
                let (project, bucket) = (settings.project.clone(), files.url(&self.part(BLOBS)));
                let scopes = self.store.scopes().cloned().collect();
                Reply::Opened(Ok(Opened {
                    bytes_max: settings.bytes_max,
                    project,
                    scopes,
                    versions,
                    bucket,
                    last_drop,
                }))
            }
            Request::Get { blob, .. } => Reply::Blob(files.peek(&self.blob(&blob))?),
            Request::Put { blob, content, .. } => {
                files.write(&self.blob(&blob), content.into(), true).map(|()| Reply::Done)?
            }
            Request::Check { last_drop: Some(then), .. } if self.last_drop()? != then => Reply::Dropped,
            Request::Check { blobs, .. } => {
                let missing = self.missing(&blobs)?;
                // The engine may send them straight to the bucket, and may never save.
                self.store.count_added((missing.len() * BLOB_BYTES) as u64);
                Reply::Missing(missing)
            }
            Request::Save { path, step_name, head, blobs, damaged, last_drop } => {
                if head.parent.is_some() && self.last_drop()? != last_drop {
                    return Ok(Reply::Dropped);
                }
                let missing = self.missing(&blobs)?;
                if !missing.is_empty() {
                    return Ok(Reply::Missing(missing));
                }
                let stored =
                    Stored { label: self.store.label(step_name), saved: SystemTime::now(), head: *head, blobs };
                self.save(&path, stored, damaged).and_then(|()| self.store.trim_if_due()).map(|()| Reply::Done)?
            }
        })
    }

    fn names_below(&self, prefix: &str) -> io::Result<Vec<String>> {
        Ok(self.store.blobs()?.list_below(prefix)?.into_iter().map(|file| file.name).collect())
    }

    /// The newest first.
    fn heads(&self, scope: &str, path: &Digest) -> io::Result<Vec<Head>> {
        let read = |name: &String| Ok(Stored::read(self.store.blobs()?, name)?.map(|it| (it.saved, it.head)));
        let mut heads =
            Vec::from_iter(parallel::map(&self.names_below(&self.line(scope, path))?, read)?.into_iter().flatten());
        heads.sort_by_key(|(saved, _)| std::cmp::Reverse(*saved));
        Ok(heads.into_iter().map(|(_, head)| head).collect())
    }

    fn missing(&self, blobs: &[Digest]) -> io::Result<Vec<Digest>> {
        let present: HashSet<String> = self.names_below(&self.part(BLOBS))?.into_iter().collect();
        Ok(blobs.iter().filter(|blob| !present.contains(&self.blob(blob))).copied().collect())
    }

    fn save(&self, path: &Digest, stored: Stored, damaged: Option<Digest>) -> io::Result<()> {
        let (files, scope) = (self.store.blobs()?, &self.store.settings.scope);
        let mut line = self.heads(scope, path)?;
        line.retain(|head| head.id != stored.head.id && Some(head.id) != damaged);
        line.insert(0, stored.head.clone());
        let going = surplus(line).into_iter().chain(damaged.filter(|id| *id != stored.head.id));
        let (name, going) = (
            self.version(scope, path, &stored.head.id),
            Vec::from_iter(going.map(|id| self.version(scope, path, &id))),
        );
        let blobs_of =
            |name: &String| io::Result::Ok(Stored::read(files, name)?.map(|it| it.blobs).unwrap_or_default());
        let mut unneeded = HashSet::new();
        going.iter().chain([&name]).try_for_each(|name| blobs_of(name).map(|blobs| unneeded.extend(blobs)))?;
        stored.blobs.iter().for_each(|blob| _ = unneeded.remove(blob));

        for (parent, scope) in stored.head.parent.iter().cycle().zip(self.store.scopes()) {
            files.note_use(&self.version(scope, path, parent));
        }
        let encoded = postcard::to_stdvec(&stored).map_err(io::Error::other)?;
        self.store.count_added(encoded.len() as u64);
        files.write(&name, [&seal(&name, &encoded).as_bytes()[..], &encoded].concat(), true)?;
        files.remove(going)?;

        let others = if unneeded.is_empty() { Vec::new() } else { self.names_below(&self.part(VERSIONS))? };
        if others.len() > SWEPT_VERSIONS_MAX {
            return Ok(());
        }
        for some in others.chunks(parallel::THREADS_MAX) {
            parallel::map(some, blobs_of)?.iter().flatten().for_each(|blob| _ = unneeded.remove(blob));
        }
        files.remove(unneeded.iter().map(|blob| self.blob(blob)))
    }
}

/// Those of a line, which has the newest first, that it has no room for.
///
/// One with the shape of a later one goes first, since no build starts empty for want of it. Otherwise it is the one that
/// was longest ago saved or started from.
fn surplus(mut line: Vec<Head>) -> Vec<Digest> {
    let mut going = Vec::new();
    while line.len() > LINE_VERSIONS_MAX {
        let is_spare = |at: usize| line[..at].iter().any(|later| later.shape == line[at].shape);
        let idleness = |at: usize| line[..at].iter().position(|later| later.parent == Some(line[at].id)).unwrap_or(at);
        let at = (1..line.len()).max_by_key(|&at| (is_spare(at), idleness(at))).expect("it has several");
        going.push(line.remove(at).id);
    }
    going
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_version_that_branches_start_from_outlasts_any_number_of_them() {
        let head = |id, shape, parent| Head {
            id: [id; 32],
            shape: [shape; 32],
            parent: Some([parent; 32]),
            ..Head::default()
        };
        let (own_files, one_busy_branch) = (|id| head(id, id, 0), |id| head(id, 1, id - 1));
        for branch in [&own_files as &dyn Fn(u8) -> Head, &one_busy_branch] {
            let mut line = vec![head(0, 0, 0)];
            for id in 1..100 {
                line.insert(0, branch(id));
                let going = surplus(line.clone());
                line.retain(|head| !going.contains(&head.id));
            }
            assert_eq!((line.len(), line[0].id[0], line[LINE_VERSIONS_MAX - 1].id[0]), (LINE_VERSIONS_MAX, 99, 0));
        }
    }
}
