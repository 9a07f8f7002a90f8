//! The threads that go through a large tree ahead of its scan.

use offshoot_blobs::parallel;
use offshoot_filetree::{Entry, Seen, Sighting, TreeReader};
use std::io;
use std::sync::mpsc::{SyncSender, sync_channel};

/// A match counts as its path and this much more.
const MATCH_BYTES: usize = 256;
const BATCH_BYTES: usize = 24 << 10;
const BATCHES_AHEAD: usize = 8;
const LOOKERS_MAX: usize = 4;

/// What `reader` gives. Several threads look at the files.
pub fn read(mut reader: TreeReader) -> io::Result<impl Iterator<Item = io::Result<Entry>>> {
    from_thread("walk", move |sender| {
        let sightings = batches(reader.sightings(), |it| it.as_ref().map_or(0, Sighting::path_bytes));
        let look = |batch: Vec<io::Result<Sighting>>| Ok(Vec::from_iter(batch.into_iter().map(|it| it?.look())));
        let describe =
            |batch: Vec<io::Result<Seen>>| sender.send(batch.into_iter().map(|seen| reader.describe(seen?)).collect());
        _ = parallel::in_order(parallel::cores().min(LOOKERS_MAX), sightings.map(Ok), look, describe);
    })
}

/// The same items, which another thread makes.
pub fn take<T: Send + 'static>(
    items: impl Iterator<Item = T> + Send + 'static,
    path_bytes: fn(&T) -> usize,
) -> io::Result<impl Iterator<Item = T>> {
    from_thread("list", move |sender| _ = batches(items, path_bytes).try_for_each(|batch| sender.send(batch)))
}

fn batches<T>(mut items: impl Iterator<Item = T>, path_bytes: fn(&T) -> usize) -> impl Iterator<Item = Vec<T>> {
    std::iter::from_fn(move || {
        let (mut batch, mut bytes) = (Vec::with_capacity(BATCH_BYTES / MATCH_BYTES), 0);
        while bytes < BATCH_BYTES
            && let Some(item) = items.next()
        {
            bytes += MATCH_BYTES + path_bytes(&item);
            batch.push(item);
        }
        (!batch.is_empty()).then_some(batch)
    })
}

fn from_thread<T: Send + 'static>(
    name: &str,
    work: impl FnOnce(&SyncSender<Vec<T>>) + Send + 'static,
) -> io::Result<impl Iterator<Item = T>> {
    let (sender, batches) = sync_channel(BATCHES_AHEAD);
    // An empty batch is the end, so that a panic can't pass for one.
    std::thread::Builder::new().name(name.into()).spawn(move || {
        work(&sender);
        sender.send(Vec::new())
    })?;
    let batches = std::iter::repeat_with(move || batches.recv().expect("the thread says when it ends"));
    Ok(batches.take_while(|batch| !batch.is_empty()).flatten())
}
