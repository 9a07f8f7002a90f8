//! Lets another thread go through a large tree ahead of its reader.

use std::io;
use std::sync::mpsc::{SyncSender, sync_channel};

/// A match counts as its path and this much more.
const MATCH_BYTES: usize = 256;
const BATCH_BYTES: usize = 24 << 10;
const BATCHES_AHEAD: usize = 8;

/// The same items, which another thread makes if one can be had.
pub fn take<T: Send + 'static>(
    items: impl Iterator<Item = T> + Send + 'static,
    path_bytes: fn(&T) -> usize,
) -> Box<dyn Iterator<Item = T> + Send> {
    let (hand_over, handed) = sync_channel(1);
    let made = from_thread("list", move |sender| {
        _ = handed.recv().map(|items| batches(items, path_bytes).try_for_each(|batch| sender.send(batch)));
    });
    let Ok(made) = made else { return Box::new(items) };
    _ = hand_over.send(items);
    Box::new(made)
}

pub fn batches<T>(mut items: impl Iterator<Item = T>, path_bytes: fn(&T) -> usize) -> impl Iterator<Item = Vec<T>> {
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

pub fn from_thread<T: Send + 'static>(
    name: &'static str,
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
