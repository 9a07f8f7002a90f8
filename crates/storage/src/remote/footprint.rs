//! What a run has read and written in object storage and on the web, as its journal lists it.
//!
//! A resumed run takes its claims from here, and checks that its sources are as it read them. It also checks, then and
//! at its end, that no other run has replaced what it wrote.

use super::download::identity;
use super::metadata::run_of;
use super::{wait, web};
use crate::error::Result;
use crate::footprint::{Paths, replaced};
use crate::journal::Entry;
use crate::root::Root;
use crate::sources::changed;
use crate::sources::pattern::Pattern;
use crate::store::OutputEvent;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use offshoot_os::path_bytes;
use offshoot_s3::limits::REQUESTS_MAX;
use offshoot_s3::{ErrorKind, Object};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::path::Path;

/// The order of fields and variants is part of the journal's format.
#[derive(Serialize, Deserialize)]
pub enum Fact {
    /// The run may leave something in this folder.
    Folder(String),
    Glob(ObjectGlob),
    /// Objects, with their identities.
    Read(Paths<u64>),
    /// Objects, with their owners.
    Written(Paths<u64>),
    /// A URL's name, and whether that is all of it.
    Downloaded {
        name: String,
        is_whole: bool,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ObjectGlob {
    /// The URL of its fixed leading folders.
    pub base: String,
    pub glob: Bytes,
    pub excluded: Vec<Bytes>,
}

impl ObjectGlob {
    pub(super) fn claim(&self, root: &Root) -> Result<()> {
        let glob = Pattern::new(self.glob.clone(), self.excluded.clone())?.to_glob()?;
        root.claims.lock().read_glob(Path::new(self.base.trim_end_matches('/')), crate::encoding::key_of(self), glob);
        Ok(())
    }
}

impl Fact {
    pub(super) fn note(self, root: &Root) -> Result<()> {
        root.journal.append(&Entry::Remote(self))
    }

    /// Does nothing if an equal one has been noted.
    pub(super) fn note_once(self, root: &Root) -> Result<()> {
        let (mut identities, key) = (root.identities.lock(), crate::encoding::key_of(&("remote fact", &self)));
        if !identities.is_known(key)? {
            self.note(root)?;
            identities.first_seen(&root.journal, key, 0)?;
        }
        Ok(())
    }

    /// Fails if another run has replaced an object that this one wrote. Any other program may, or take it away.
    pub fn check_outputs(&self, root: &Root) -> Result<()> {
        let Self::Written(objects) = self else { return Ok(()) };
        for_each(objects, async |object, _| match object.head().await {
            Ok(Some(head)) if run_of(&head.metadata).is_some_and(|run| run != root.run_id) => {
                replaced("another run", Path::new(&object.to_string()))
            }
            Err(error) if error.kind != ErrorKind::Denied => Err(error.into()),
            _ => Ok(()),
        })
    }

    /// Takes over what an earlier root claimed, and fails unless it is as that left it. Gives `unchecked` each source
    /// that has gone, or that this root can't look at.
    pub fn recall(&self, root: &Root, unchecked: &Mutex<Unchecked>) -> Result<()> {
        match self {
            Self::Folder(_) => Ok(()),
            Self::Glob(glob) => glob.claim(root),
            Self::Read(objects) => {
                let first = objects.iter().next().map(|(name, _)| name);
                if let Some(name) = first.filter(|name| Object::parse(path_bytes(name)).is_err()) {
                    unchecked.lock().add(name.display());
                    return Ok(());
                }
                for_each(objects, async |object, was| {
                    match object.head().await {
                        Ok(Some(head)) if identity(head.etag.as_deref(), head.len) != was => return changed(object),
                        Ok(Some(_)) => {}
                        Err(error) if error.kind != ErrorKind::Denied => return Err(error.into()),
                        _ => unchecked.lock().add(object),
                    }
                    Ok(())
                })
            }
            Self::Written(objects) => {
                objects.iter().try_for_each(|(name, owner)| root.claims.lock().write(&name, owner))?;
                self.check_outputs(root)
            }
            Self::Downloaded { name, is_whole } => {
                if !(*is_whole && wait(web::check_unchanged(root, name))?) {
                    unchecked.lock().add(name);
                }
                Ok(())
            }
        }
    }
}

fn for_each(objects: &Paths<u64>, work: impl AsyncFn(Object, u64) -> Result<()>) -> Result<()> {
    let work =
        stream::iter(objects.iter()).map(async |(name, fact)| work(Object::parse(path_bytes(&name))?, fact).await);
    wait(work.buffer_unordered(REQUESTS_MAX).try_collect())
}

/// Sources whose old content a resumed run may use without knowing that it is still theirs.
#[derive(Default)]
pub struct Unchecked {
    first: Option<String>,
    count: u64,
}

impl Unchecked {
    fn add(&mut self, name: impl ToString) {
        self.first.get_or_insert_with(|| name.to_string());
        self.count += 1;
    }

    pub fn report(self, root: &Root) {
        let Some(first) = self.first else { return };
        let others = if self.count > 1 { format!(", like {} more", self.count - 1) } else { String::new() };
        (root.observer)(OutputEvent::Notice(format!(
            "`{first}` has gone, or can't be compared with what the run read{others}. What was read still counts"
        )));
    }
}
