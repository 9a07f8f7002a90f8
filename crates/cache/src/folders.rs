//! The root's side of `cache_folders`. It keeps each step's packs, and never looks inside one.
//!
//! A step has, for each path that it runs at, a part of the blob store, `folders-1-KEY`, with its packs under their
//! hashes, and `manifest`, which is the hashes of the packs that hold that. The number is the version of
//! [`offshoot_folders`]' formats.

use crate::store::Store;
use offshoot_folders::{Digest, PACK_BYTES, Reply, Request};
use std::collections::HashSet;
use std::io;
use std::sync::Arc;

pub(crate) const PREFIX: &str = "folders-1-";
const MANIFEST: &str = "manifest";
/// A new number retires all that is kept, which then leaves as more is added.
const PART_CONTEXT: &str = "offshoot cache folders 3";

/// It may be cloned to any thread.
#[derive(Clone)]
pub struct FolderDepot(pub(crate) Arc<Store>);

fn hex(digest: &Digest) -> String {
    blake3::Hash::from_bytes(*digest).to_string()
}

impl FolderDepot {
    /// `step` stands for the command's name, its folders, its kind of engine and, once it has one, its path. It blocks.
    pub fn answer(&self, step: &Digest, request: Request) -> io::Result<Reply> {
        let (store, step) = (&self.0, *step);
        match request {
            Request::Name if store.settings.place.is_none() => store.folder_key(&step).map(Reply::Named),
            Request::Open if store.settings.place.is_none() => Ok(Reply::Opened { bytes_max: 0, manifest: Vec::new() }),
            Request::Name | Request::Open => store.briefly(0, move |store| answer(store, &step, request)),
            request => store.briefly(PACK_BYTES as u64, move |store| answer(store, &step, request)),
        }
    }
}

fn answer(store: &Arc<Store>, step: &Digest, request: Request) -> io::Result<Reply> {
    let (blobs, key) = (store.blobs()?, store.folder_key(step)?);
    let part = format!("{PREFIX}{}", &hex(&blake3::derive_key(PART_CONTEXT, &key))[..32]);
    let name = |file: &str| format!("{part}/{file}");
    let packs = || {
        let digest = |file: String| Some(blake3::Hash::from_hex(file).ok()?.into());
        io::Result::Ok(blobs.use_part(&part)?.into_iter().filter_map(digest).collect::<Vec<Digest>>())
    };
    Ok(match request {
        Request::Name => Reply::Named(key),
        Request::Open => {
            let manifest = blobs.read(&name(MANIFEST))?.unwrap_or_default().as_chunks().0.to_vec();
            Reply::Opened { bytes_max: store.settings.bytes_max, manifest }
        }
        Request::Get(pack) => Reply::Pack(blobs.read(&name(&hex(&pack)))?),
        Request::List => Reply::Listed(packs()?),
        Request::Put(pack, content) => {
            store.count_added(content.len() as u64);
            blobs.write(&name(&hex(&pack)), content.into(), true).map(|()| Reply::Done)?
        }
        Request::Replace { manifest, packs: needed } => {
            let (present, needed): (HashSet<_>, HashSet<_>) =
                (packs()?.into_iter().collect(), needed.into_iter().collect());
            if !needed.is_subset(&present) {
                return Err(io::Error::other("another run has saved its own meanwhile, or the cache is full"));
            }
            blobs.write(&name(MANIFEST), manifest.concat(), true)?;
            blobs.remove(present.difference(&needed).map(|pack| name(&hex(pack))))?;
            store.trim_if_due().map(|()| Reply::Done)?
        }
    })
}
