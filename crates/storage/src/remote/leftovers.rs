//! Removes what a successful run has left in object storage: the uploads and lists of attempts that were lost, and the
//! copies of the objects that it replaced.
//!
//! A lost engine can't say what it had begun, and a listing of uploads doesn't say whose they are. So the root notes
//! each object before its upload begins, and aborts only uploads to those.

use super::{Fact, wait};
use crate::encoding::key_of;
use crate::error::Result;
use crate::journal::{self, Entry};
use crate::root::Root;
use futures::{StreamExt, TryStreamExt, stream};
use offshoot_s3::limits::REQUESTS_MAX;
use offshoot_s3::{Listed, Object, Upload};
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};

/// As many as one request can remove.
const REMOVALS_MAX: usize = 1000;

/// Spares a run that has lost nothing the search.
#[derive(Default)]
pub struct Leftovers {
    /// Uploads that have begun and haven't been published.
    unfinished: AtomicI64,
    has_copies: AtomicBool,
}

impl Leftovers {
    pub(super) fn note_published(&self) {
        self.unfinished.fetch_sub(1, Relaxed);
    }

    pub(super) fn note_copy(&self) {
        self.has_copies.store(true, Relaxed);
    }
}

/// The name of one of a run's hidden objects or folders. Globs pass over it.
pub(super) fn hidden_name(run_id: u64, number: u64) -> String {
    format!("{}{number:016x}", hidden_start(run_id))
}

fn hidden_start(run_id: u64) -> String {
    format!(".offshoot-{run_id:016x}-")
}

pub(super) fn note_upload(root: &Root, object: &str) -> Result<()> {
    root.leftovers.unfinished.fetch_add(1, Relaxed);
    root.identities.lock().first_seen(&root.journal, upload_key(object), 0).map(drop)
}

fn upload_key(object: &str) -> u64 {
    key_of(&("upload", object))
}

/// What can't be removed only takes up room, so no failure is reported.
pub fn sweep(root: &Root) {
    sweep_where(root, |upload| upload_key(&upload.object.to_string()));
}

/// The same for a run that ended long ago. A later one may be uploading the same objects.
pub fn sweep_late(root: &Root) {
    sweep_where(root, id_key);
}

/// Names the fact that the run has begun this very upload.
pub(super) fn id_key(upload: &Upload) -> u64 {
    key_of(&("upload id", &upload.id))
}

/// Aborts the uploads of which the run knows the fact that `key` names.
fn sweep_where(root: &Root, key: impl Fn(&Upload) -> u64) {
    let has_lost_some = root.incarnation > 1 || root.leftovers.unfinished.load(Relaxed) != 0;
    if !has_lost_some && !root.leftovers.has_copies.load(Relaxed) {
        return;
    }
    let mut folders = BTreeSet::new();
    _ = journal::read(&root.folder.path, |entry| {
        if let Entry::Remote(Fact::Folder(folder)) = entry {
            folders.insert(folder.to_string());
        }
    });
    let is_ours = |upload: &Upload| matches!(root.identities.lock().get(key(upload)), Ok(Some(_)));
    let sweep_folder = async |folder: Object| {
        if has_lost_some {
            _ = folder.abort_uploads_where(is_ours).await;
        }
        let mut pages = folder.list_tree(&hidden_start(root.run_id)).try_chunks(REMOVALS_MAX);
        while let Some(Ok(page)) = pages.next().await {
            folder.remove_all(page.into_iter().map(Listed::into_object)).await;
        }
    };
    if !folders.is_empty() {
        let folders = stream::iter(folders.iter().filter_map(|folder| Object::parse(folder).ok()));
        _ = wait(async {
            folders.for_each_concurrent(REQUESTS_MAX, sweep_folder).await;
            Ok(())
        });
    }
}
