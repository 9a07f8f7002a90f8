//! Removes what a successful run has left in object storage: the uploads of attempts that were lost, and the
//! copies of the objects that it replaced.
//!
//! A lost engine can't say what it had begun, and a listing of uploads doesn't say whose they are. So the root notes
//! each object before its upload begins, and aborts only uploads to those. It asks for them by their whole keys, since
//! MinIO lists no uploads by folder.

use crate::root::SinkRoot;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use offshoot_s3::limits::REQUESTS_MAX;
use offshoot_s3::{Listed, Object, Upload};
use offshoot_state::encoding::key_of;
use offshoot_state::error::Result;
use offshoot_state::journal::{self, Entry};
use offshoot_state::remote::facts::Fact;
use offshoot_state::remote::wait;
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};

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

pub(super) fn hidden_start(run_id: u64) -> String {
    format!(".offshoot-{run_id:016x}-")
}

pub fn note_upload(root: &SinkRoot, object: String) -> Result<()> {
    root.leftovers.unfinished.fetch_add(1, Relaxed);
    let (mut identities, first) = (root.identities.lock(), upload_key(&object));
    if identities.is_known(first)? {
        return identities.first_seen(&root.journal, second_upload_key(&object), 0).map(drop);
    }
    Fact::Uploading(object).note(root)?;
    identities.first_seen(&root.journal, first, 0).map(drop)
}

fn second_upload_key(object: &str) -> u64 {
    key_of(&("second upload", object))
}

fn upload_key(object: &str) -> u64 {
    key_of(&("upload", object))
}

/// What can't be removed only takes up room, so no failure is reported.
pub fn sweep(root: &SinkRoot) {
    sweep_where(root, |upload| upload_key(&upload.object.to_string()));
}

/// The same for a run that ended long ago. A later one may be uploading the same objects.
pub fn sweep_late(root: &SinkRoot) {
    sweep_where(root, id_key);
}

/// Names the fact that the run has begun this very upload.
pub(super) fn id_key(upload: &Upload) -> u64 {
    key_of(&("upload id", &upload.id))
}

/// Aborts the uploads of which the run knows the fact that `key` names.
fn sweep_where(root: &SinkRoot, key: impl Fn(&Upload) -> u64) {
    let has_lost_some = root.incarnation > 1 || root.leftovers.unfinished.load(Relaxed) != 0;
    if !has_lost_some && !root.leftovers.has_copies.load(Relaxed) {
        return;
    }
    let is_known = |key| matches!(root.identities.lock().get(key), Ok(Some(_)));
    let is_ours = |upload: &Upload| is_known(key(upload));
    // An earlier root may have died before its last notes were durable.
    let is_in_doubt = |name: &str| {
        root.incarnation > 1 || is_known(second_upload_key(name)) || !root.claims.lock().is_owned(Path::new(name))
    };
    let sweep_object = async |object: Object| _ = object.abort_uploads_starting(object.key(), is_ours).await;
    let (mut folders, mut objects) = (BTreeSet::new(), Vec::new());
    _ = journal::read(&root.folder.path, |entry| match entry {
        Entry::Remote(Fact::Folder(folder)) => _ = folders.insert(folder.to_string()),
        Entry::Remote(Fact::Uploading(object)) if has_lost_some && is_in_doubt(object) => {
            objects.push(object.to_string());
            if objects.len() == REMOVALS_MAX {
                for_each(objects.drain(..), sweep_object);
            }
        }
        _ => {}
    });
    for_each(objects.into_iter(), sweep_object);
    for_each(folders.into_iter(), async |folder: Object| {
        // Up to 0.2.0 the journal named only the folders of uploads. The copy of a large object is an upload too.
        if has_lost_some {
            let copies = folder.prefix() + &hidden_start(root.run_id);
            let is_left = |upload: &Upload| is_ours(upload) || upload.object.key().starts_with(&copies);
            _ = folder.abort_uploads_starting(&folder.prefix(), is_left).await;
        }
        let mut pages = folder.list_tree(&hidden_start(root.run_id)).try_chunks(REMOVALS_MAX);
        while let Some(Ok(page)) = pages.next().await {
            folder.remove_all(page.into_iter().map(Listed::into_object)).await;
        }
    });
}

fn for_each(urls: impl ExactSizeIterator<Item = String>, work: impl AsyncFn(Object)) {
    // A run that uses no server starts no threads for one.
    if urls.len() > 0 {
        let objects = stream::iter(urls.filter_map(|url| Object::parse(url).ok()));
        _ = wait(objects.for_each_concurrent(REQUESTS_MAX, |object| work(object)).map(Ok));
    }
}
