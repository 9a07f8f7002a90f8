//! Before a run succeeds, lists each tree that it has written. A store may accept a key and leave it out of its listings,
//! so that no glob finds it. A listing is the only proof, whatever the store is called.
//!
//! A glob may start above a tree, so each name on the way to it must be in its folder's listing too. So must those on the way
//! to an object that is in no tree, and its own.

use crate::root::SinkRoot;
use futures::future::try_join;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use offshoot_s3::limits::REQUESTS_MAX;
use offshoot_s3::{ErrorKind, Listed, Object};
use offshoot_state::encoding::key_of;
use offshoot_state::error::{Result, fail};
use offshoot_state::events::OutputEvent;
use offshoot_state::footprint::visit;
use offshoot_state::journal::Entry;
use offshoot_state::remote::facts::Fact;
use offshoot_state::remote::wait;
use offshoot_state::table::Table;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

const WAITING_OBJECTS_MAX: usize = 8192;
/// With no more names than this right in a tree's folder, each is listed by itself, since the folder may hold much else.
const NAMES_LISTED_APART_MAX: usize = 32;

/// How many of the objects that the journal has as written are accounted for.
#[derive(Default)]
pub struct RollCall(AtomicU64);

struct Call<'a> {
    root: &'a SinkRoot,
    /// The URLs that have been listed.
    seen: Mutex<Table>,
    /// Paths, by the URLs of their trees.
    waiting: BTreeMap<String, Vec<String>>,
    /// By the URL of a folder: names in it, each with the URL of an object that it leads to.
    ways: BTreeMap<String, BTreeMap<String, String>>,
}

pub(super) fn note_tree(root: &SinkRoot, folder: &Object) -> Result<()> {
    root.identities.lock().first_seen(&root.journal, tree_key(folder.to_string().trim_end_matches('/')), 0).map(drop)
}

fn tree_key(folder: &str) -> u64 {
    key_of(&("tree of objects", folder))
}

/// Fails if an object exists, and isn't listed.
pub fn check_listed(root: &SinkRoot) -> Result<()> {
    let (waiting, ways) = Default::default();
    let mut call = Call { root, seen: Table::new(&root.folder.path).into(), waiting, ways };
    let (done, mut count) = (root.roll_call.0.load(Relaxed), 0);
    visit(root, |entry| {
        let Entry::Remote(Fact::Written(objects)) = entry else { return Ok(()) };
        for (name, _) in objects.iter() {
            count += 1;
            if count > done {
                call.add(&name.to_string_lossy())?;
            }
            if count % WAITING_OBJECTS_MAX as u64 == 0 {
                call.check_waiting()?;
            }
        }
        Ok(())
    })?;
    call.check_waiting().map(|()| root.roll_call.0.store(count, Relaxed))
}

impl Call<'_> {
    fn add(&mut self, url: &str) -> Result<()> {
        let mut way = url;
        for (end, _) in url.rmatch_indices('/') {
            if self.root.identities.lock().is_known(tree_key(&url[..end]))? {
                self.waiting.entry(url[..=end].into()).or_default().push(url[end + 1..].into());
                way = &url[..end];
                break;
            }
        }
        while let Some((folder, name)) = way.rsplit_once('/').filter(|(folder, _)| !folder.ends_with(":/")) {
            if !self.has_seen(way) {
                self.ways.entry(format!("{folder}/")).or_default().entry(name.into()).or_insert_with(|| url.into());
            }
            way = folder;
        }
        Ok(())
    }

    fn check_waiting(&mut self) -> Result<()> {
        let (trees, ways) = (std::mem::take(&mut self.waiting), std::mem::take(&mut self.ways));
        // A run that uses no server starts no threads for one.
        if trees.is_empty() && ways.is_empty() {
            return Ok(());
        }
        let checks = stream::iter(&trees).map(|(tree, paths)| self.check_tree(tree, paths));
        let levels = stream::iter(&ways).map(|(folder, names)| self.check_level(folder, names));
        let trees = checks.buffer_unordered(REQUESTS_MAX).try_collect::<()>();
        wait(try_join(trees, levels.buffer_unordered(REQUESTS_MAX).try_collect::<()>())).map(drop)
    }

    async fn check_level(&self, url: &str, names: &BTreeMap<String, String>) -> Result<()> {
        let folder = Object::parse(url)?;
        if names.len() > NAMES_LISTED_APART_MAX && !self.note(folder.list_level("")).await {
            return Ok(());
        }
        let look = async |(name, object): (&String, &String)| {
            let wanted = format!("{url}{name}");
            let is_unlisted = async || {
                let listing = folder.list_level(name).take_while(|_| std::future::ready(!self.has_seen(&wanted)));
                !self.has_seen(&wanted) && self.note(listing).await && !self.has_seen(&wanted)
            };
            if is_unlisted().await { check_gone(&Object::parse(object)?, &folder, is_unlisted).await } else { Ok(()) }
        };
        stream::iter(names).map(look).buffer_unordered(REQUESTS_MAX).try_collect().await
    }

    async fn check_tree(&self, url: &str, paths: &[String]) -> Result<()> {
        let tree = Object::parse(url)?;
        let unseen = || paths.iter().filter(|path| !self.has_seen(&format!("{url}{path}")));
        let names = BTreeSet::from_iter(unseen().map(|path| first_name(path)));
        let starts = if names.len() <= NAMES_LISTED_APART_MAX { names } else { [""].into() };
        if futures::future::join_all(starts.iter().map(|start| self.list(&tree, start))).await.contains(&false) {
            return Ok(());
        }
        let look = async |path: &String| {
            let object = tree.below(path)?;
            let is_unlisted = async || self.list(&tree, first_name(path)).await && !self.has_seen(&object.to_string());
            check_gone(&object, &tree, is_unlisted).await
        };
        stream::iter(unseen()).map(look).buffer_unordered(REQUESTS_MAX).try_collect().await
    }

    fn has_seen(&self, url: &str) -> bool {
        matches!(self.seen.lock().get(key_of(&url)), Ok(Some(_)))
    }

    async fn list(&self, tree: &Object, start: &str) -> bool {
        self.note(tree.list_tree(start)).await
    }

    /// False if it can't be listed, which proves nothing against the objects.
    async fn note(&self, listing: impl Stream<Item = offshoot_s3::Result<Listed>>) -> bool {
        let note = |listed: Listed| self.seen.lock().insert(key_of(&listed.object().to_string()), 0);
        let Err(error) = listing.map_ok(note).try_collect::<()>().await else { return true };
        if error.kind != ErrorKind::Denied {
            let notice = format!("can't check that globs find what the run has written: {error}");
            (self.root.observer)(OutputEvent::Notice(notice));
        }
        false
    }
}

/// For an object that a listing of `folder` didn't lead to. A reader may have taken it away, and a writer may since have put it back.
async fn check_gone(object: &Object, folder: &Object, is_unlisted: impl AsyncFn() -> bool) -> Result<()> {
    let exists = async || match object.head().await {
        Err(error) if error.kind == ErrorKind::Denied => Ok(false),
        head => head.map(|head| head.is_some()),
    };
    if !(exists().await? && is_unlisted().await && exists().await?) {
        return Ok(());
    }
    fail(format!(
        "the store has `{object}`, but leaves it out of its listing of `{folder}`, so no glob there would find it. Give it or \
         its folder another name"
    ))
}

fn first_name(path: &str) -> &str {
    path.split('/').next().unwrap_or(path)
}
