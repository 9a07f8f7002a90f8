//! Reads the chunks that a hit has referred to, on whichever engine needs them: from its host's store, or else from the entry.

use crate::key::Digest;
use bytes::Bytes;
use offshoot_blobs::Copies;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

/// A smaller result isn't worth an item of the host's store.
pub const COPIED_BYTES_MIN: u64 = 4 << 20;
const REQUEST_BYTES_MAX: u64 = 2 << 20;
const OPEN_RESULTS_MAX: usize = 256;

/// What all the chunks of an entry have in common.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Source {
    pub(crate) key: Digest,
    /// Stands for the team, the program and the step.
    pub(crate) step: Digest,
    pub(crate) drops: offshoot_blobs::Drops,
    pub(crate) len: u64,
    /// `None` if the cache is on the root's disk.
    pub url: Option<String>,
    pub(crate) origin: Bytes,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Extent {
    pub hash: Digest,
    pub offset: u64,
    pub len: u32,
}

impl Extent {
    pub fn end(&self) -> u64 {
        self.offset.saturating_add(self.len.into())
    }

    /// Checks it, given the entry's bytes from `start` on. It holds on to no more memory than its length.
    pub fn take_from(&self, start: u64, bytes: &[u8]) -> Option<Bytes> {
        let content = bytes.get(self.offset.checked_sub(start)? as usize..)?.get(..self.len as usize)?;
        (blake3::hash(content) == self.hash).then(|| Bytes::copy_from_slice(content))
    }
}

impl Source {
    pub(crate) fn address(&self, extent: &Extent) -> Bytes {
        postcard::to_stdvec(&(self, extent)).expect("it is plain data").into_boxed_slice().into()
    }

    pub(crate) fn copies(&self, host_store: &offshoot_blobs::Store) -> Copies {
        match self.len {
            ..COPIED_BYTES_MIN => Copies::default(),
            len => {
                offshoot_folders::note_origin(host_store, self.drops, &self.origin);
                offshoot_folders::sweep(host_store, &[], self.drops);
                Copies::open(&host_store.for_copies_after(self.drops), &self.step, &self.key, len)
            }
        }
    }
}

/// Reads a range of an entry, if this engine can. It blocks.
type Read = dyn Fn(&Source, Range<u64>) -> Option<Bytes> + Send + Sync;

/// One engine's. Its methods block.
pub struct Chunks {
    host_store: offshoot_blobs::Store,
    read: Box<Read>,
    /// Only on the root.
    cache: Option<Arc<crate::store::Store>>,
    /// The last opened comes first.
    open: Mutex<VecDeque<(Digest, Arc<Copies>)>>,
}

/// Neighbours in one entry, each with what its asker knows it by. One whose address makes no sense has no extent.
pub struct Run<T> {
    source: Source,
    chunks: Vec<(T, Option<Extent>)>,
}

impl<T> Run<T> {
    /// Each is worth one request.
    pub fn all_of(addresses: Vec<(T, Bytes)>) -> Vec<Self> {
        let mut runs = Vec::<Self>::new();
        for (id, address) in addresses {
            let (source, extent) = postcard::from_bytes::<(Source, Extent)>(&address).ok().unzip();
            let source = source.unwrap_or_default();
            match runs.last_mut().filter(|run| run.source == source && run.has_room_for(extent) == Some(true)) {
                Some(run) => run.chunks.push((id, extent)),
                None => runs.push(Self { source, chunks: vec![(id, extent)] }),
            }
        }
        runs
    }

    fn has_room_for(&self, next: Option<Extent>) -> Option<bool> {
        let (first, last, next) = (self.chunks.first()?.1?, self.chunks.last()?.1?, next?);
        Some(last.end() == next.offset && next.end() - first.offset <= REQUEST_BYTES_MAX)
    }
}

impl Chunks {
    pub fn new(
        host_store: offshoot_blobs::Store,
        read: impl Fn(&Source, Range<u64>) -> Option<Bytes> + Send + Sync + 'static,
    ) -> Self {
        Self { host_store, read: Box::new(read), cache: None, open: Mutex::default() }
    }

    pub(crate) fn on_root(store: Arc<crate::store::Store>) -> Self {
        let (cache, host_store) = (Some(store.clone()), store.host_store.clone());
        let read = move |source: &Source, range: Range<u64>| {
            let name = offshoot_folders::hex(&source.key);
            store.briefly(range.end - range.start, move |store| store.blobs()?.read_range(&name, range)).ok()
        };
        Self { cache, ..Self::new(host_store, read) }
    }

    fn copies(&self, source: &Source) -> Arc<Copies> {
        if self.cache.is_some() && source.url.is_none() {
            return Arc::default();
        }
        let mut open = self.open.lock();
        if let Some((_, copies)) = open.iter().find(|(key, _)| *key == source.key) {
            return copies.clone();
        }
        open.truncate(OPEN_RESULTS_MAX - 1);
        open.push_front((source.key, source.copies(&self.host_store).into()));
        open[0].1.clone()
    }

    /// What the root can't read, nobody can, so its next look-up then misses.
    pub fn read<T>(&self, Run { source, chunks }: Run<T>) -> Vec<(T, Option<Bytes>)> {
        let copies = self.copies(&source);
        let (ids, extents): (Vec<T>, Vec<Option<Extent>>) = chunks.into_iter().unzip();
        let mut contents = Vec::from_iter(extents.iter().map(|it| Some(Bytes::from(copies.get(&it.as_ref()?.hash)?))));
        let lacking =
            extents.iter().enumerate().filter_map(|(at, it)| Some((at, it.filter(|_| contents[at].is_none())?)));
        for gap in Vec::from_iter(lacking).chunk_by(|before, after| before.0 + 1 == after.0) {
            let start = gap[0].1.offset;
            let Some(bytes) = (self.read)(&source, start..gap[gap.len() - 1].1.end()) else { break };
            for (at, extent) in gap {
                contents[*at] = extent.take_from(start, &bytes).inspect(|content| copies.put(&extent.hash, content));
            }
        }
        if let Some(cache) = self.cache.as_ref().filter(|_| contents.contains(&None)) {
            cache.spoilt.lock().insert(offshoot_folders::hex(&source.key));
        }
        ids.into_iter().zip(contents).collect()
    }

    pub fn keep(&self, address: &[u8], content: &[u8]) {
        if let Ok((source, extent)) = postcard::from_bytes::<(Source, Extent)>(address) {
            self.copies(&source).put(&extent.hash, content);
        }
    }
}
