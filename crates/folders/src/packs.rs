//! Moves contents to and from the depot in packs: runs of bytes that are named by their hash, and compressed.
//!
//! Small files share a pack. A large one has packs of its own, so only those of its blocks that differ are sent.

use crate::depot::{StepDepot, unexpected};
use crate::manifest::{Content, Extent, Manifest, Pack, Tree};
use crate::scan::{about, on_disk};
use crate::{Digest, Reply, Request, parallel};
use bytes::Bytes;
use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub const PACK_BYTES: usize = 1 << 20;
const COMPRESSION_LEVEL: i32 = 1;

/// A line to the depot, which counts the bytes that it has moved.
pub struct Carrier<'a> {
    depot: &'a StepDepot,
    moved_bytes: AtomicU64,
}

/// A part of a file: its path, offset and length.
type Part<'a> = (&'a Bytes, u64, u32);

type Places = BTreeMap<Digest, Vec<Extent>>;

fn damaged() -> io::Error {
    io::Error::other("some of them have gone from the cache, or are damaged")
}

impl<'a> Carrier<'a> {
    pub fn new(depot: &'a StepDepot) -> Self {
        Self { depot, moved_bytes: AtomicU64::new(0) }
    }

    pub fn moved_bytes(&self) -> u64 {
        self.moved_bytes.load(Relaxed)
    }

    pub fn get(&self, name: &Digest) -> io::Result<Vec<u8>> {
        let Reply::Pack(packed) = (self.depot)(Request::Get(*name))? else { return Err(unexpected()) };
        let packed = packed.ok_or_else(damaged)?;
        self.moved_bytes.fetch_add(packed.len() as u64, Relaxed);
        zstd::bulk::decompress(&packed, PACK_BYTES).ok().filter(|it| blake3::hash(it) == *name).ok_or_else(damaged)
    }

    fn put(&self, content: &[u8], present: &HashSet<Digest>) -> io::Result<Pack> {
        let name = blake3::hash(content).into();
        if !present.contains(&name) {
            let packed = zstd::bulk::compress(content, COMPRESSION_LEVEL)?;
            self.moved_bytes.fetch_add(packed.len() as u64, Relaxed);
            (self.depot)(Request::Put(name, packed.into()))?;
        }
        Ok(Pack { name, len: content.len() as u32 })
    }

    /// Nothing is fetched if the file `copy` has the very same.
    pub fn get_manifest(&self, names: &[Digest], copy: &Path) -> io::Result<Manifest> {
        let is_same = |own: &Vec<u8>| own.chunks(PACK_BYTES).map(blake3::hash).eq(names.iter().copied());
        let fetch = || parallel::map(names, |name| self.get(name)).map(|packs| packs.concat());
        postcard::from_bytes(&fs::read(copy).ok().filter(is_same).map_or_else(fetch, Ok)?).map_err(|_| damaged())
    }

    /// Makes `kept`, which is in `root`, the step's latest. Only what `earlier` lacks is sent. Gives the new manifest.
    pub fn save(
        &self,
        root: &Path,
        kept: Tree,
        inputs: Tree,
        command: Digest,
        earlier: Option<&Manifest>,
    ) -> io::Result<Vec<u8>> {
        // With no manifest to go by, a pack that is there may be the damaged one, so all are sent.
        let present: HashSet<Digest> = match earlier.map(|_| (self.depot)(Request::List)).transpose()? {
            None => HashSet::new(),
            Some(Reply::Listed(names)) => names.into_iter().collect(),
            Some(_) => return Err(unexpected()),
        };
        let (packs, mut places) = earlier.map(|earlier| still_of_use(earlier, &kept, &present)).unwrap_or_default();
        let new = lay_out(&kept, packs.len(), &mut places);
        let mut manifest = Manifest { packs, places: places.into_iter().collect(), ..Manifest::default() };
        manifest.packs.extend(parallel::map(&new, |parts| self.put(&read(root, parts)?, &present))?);
        (manifest.kept, manifest.inputs, manifest.command) = (kept, inputs, command);

        let encoded = postcard::to_stdvec(&manifest).map_err(io::Error::other)?;
        let own = parallel::map(&Vec::from_iter(encoded.chunks(PACK_BYTES)), |part| self.put(part, &present))?;
        let packs = own.iter().chain(&manifest.packs).map(|pack| pack.name).collect();
        (self.depot)(Request::Replace { manifest: own.iter().map(|pack| pack.name).collect(), packs }).map(|_| encoded)
    }
}

/// The packs and places of `earlier` that `kept` can go on using. A pack that is mostly out of date isn't one of them, so
/// the depot holds at most about twice what the folders do.
fn still_of_use(earlier: &Manifest, kept: &Tree, present: &HashSet<Digest>) -> (Vec<Pack>, Places) {
    let mut places: Places =
        files(kept).filter_map(|(_, digest, _)| Some((digest, earlier.places.get(&digest)?.clone()))).collect();
    let mut used_bytes = vec![0; earlier.packs.len()];
    places.values().flatten().for_each(|extent| used_bytes[extent.pack as usize] += extent.len);
    let stays = |extent: &Extent| {
        let pack = earlier.packs[extent.pack as usize];
        present.contains(&pack.name) && 2 * used_bytes[extent.pack as usize] >= pack.len
    };
    places.retain(|_, extents| extents.iter().all(stays));
    let (mut packs, mut numbers) = (Vec::new(), BTreeMap::new());
    for extent in places.values_mut().flatten() {
        extent.pack = *numbers.entry(extent.pack).or_insert_with_key(|&old| {
            packs.push(earlier.packs[old as usize]);
            packs.len() as u32 - 1
        });
    }
    (packs, places)
}

/// Gives a place to each content that has none, in packs from `first_pack` on. Says what goes into those.
fn lay_out<'a>(kept: &'a Tree, first_pack: usize, places: &mut Places) -> Vec<Vec<Part<'a>>> {
    let (mut new, mut filled) = (Vec::<Vec<Part<'a>>>::new(), PACK_BYTES as u32);
    for (path, digest, len) in files(kept) {
        let extent = |start: u64| {
            let part = (len - start).min(PACK_BYTES as u64) as u32;
            if filled + part > PACK_BYTES as u32 {
                new.push(Vec::new());
                filled = 0;
            }
            new.last_mut().expect("one has been begun").push((path, start, part));
            filled += part;
            Extent { pack: (first_pack + new.len() - 1) as u32, offset: filled - part, len: part }
        };
        places.entry(digest).or_insert_with(|| (0..len).step_by(PACK_BYTES).map(extent).collect());
    }
    new
}

fn files(tree: &Tree) -> impl Iterator<Item = (&Bytes, Digest, u64)> {
    tree.iter().filter_map(|(path, entry)| match entry.content {
        Content::File { digest, len } => Some((path, digest, len)),
        _ => None,
    })
}

fn read(root: &Path, parts: &[Part<'_>]) -> io::Result<Vec<u8>> {
    let mut content = Vec::new();
    for &(path, offset, len) in parts {
        let file = File::open(on_disk(root, path)).map_err(about(path))?;
        let part = offshoot_os::read_at(&file, offset, len as usize).map_err(about(path))?;
        if part.len() < len as usize {
            return Err(about(path)(io::Error::other("it shrank while it was read")));
        }
        content.extend(part);
    }
    Ok(content)
}

impl Manifest {
    /// Whether it can be followed without leaving `folders`, or its own tables.
    pub fn is_sound(&self, folders: &[Bytes]) -> bool {
        let is_folder = |path| self.kept.get(&path).is_some_and(|entry| entry.content == Content::Folder);
        let is_inside = |path: &Bytes| {
            offshoot_filetree::check_relative(path).is_ok()
                && (folders.contains(path) || crate::manifest::parent(path).is_some_and(is_folder))
        };
        let fits = |extent: &Extent| {
            let end = u64::from(extent.offset) + u64::from(extent.len);
            self.packs.get(extent.pack as usize).is_some_and(|pack| end <= pack.len.into())
        };
        self.kept.iter().all(|(path, _)| is_inside(path))
            && self.places.values().flatten().all(fits)
            && files(&self.kept).all(|(_, digest, _)| self.places.get(&digest).is_some())
    }
}
