//! What a run has read and written in object storage and on the web, as its journal lists it.

use crate::encoding::key_of;
use crate::error::Result;
use crate::footprint::Paths;
use crate::journal::Entry;
use crate::reads::pattern::Pattern;
use crate::root::Root;
use bytes::Bytes;
use offshoot_graph::Release;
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
    /// Takes the place of `Glob`, which earlier releases wrote.
    GlobIn(Release, ObjectGlob),
    /// An object that has appeared in a commit which was then revoked.
    Stranded(String),
    /// An upload to this object has begun.
    Uploading(String),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ObjectGlob {
    /// The URL of its fixed leading folders.
    pub base: String,
    pub glob: Bytes,
    pub excluded: Vec<Bytes>,
}

impl ObjectGlob {
    pub fn claim(&self, root: &Root) -> Result<()> {
        let glob = Pattern::new(self.glob.clone(), self.excluded.clone())?.to_glob()?;
        root.claims.lock().read_glob(Path::new(self.base.trim_end_matches('/')), key_of(self), glob);
        Ok(())
    }
}

impl Fact {
    pub fn note(self, root: &Root) -> Result<()> {
        root.journal.append(&Entry::Remote(self))
    }

    /// Does nothing if an equal one has been noted.
    pub fn note_once(self, root: &Root) -> Result<()> {
        let (mut identities, key) = (root.identities.lock(), key_of(&("remote fact", &self)));
        if !identities.is_known(key)? {
            self.note(root)?;
            identities.first_seen(&root.journal, key, 0)?;
        }
        Ok(())
    }
}
