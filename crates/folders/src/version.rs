//! What one success of a step left, and what it was given, as a tree of hashes.

use crate::blobs::{BLOB_BYTES, Blob, Carrier, Chunk, damaged, draw, runs};
use crate::parallel;
use crate::protocol::{Digest, Head, Reply, Request, unexpected};
use crate::scan::{about, on_disk};
use crate::secrets::Secrets;
use crate::tree::{Content, Entry, Part, Tree};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::Path;

/// On average.
const PAGE_ENTRIES: u32 = 512;
/// Blobs that were there may be removed before the version is, by another run's save or by a trim.
const SAVE_TRIES: usize = 3;

pub type Page = [(Bytes, Entry)];

/// The body of a [`Head`].
#[derive(Serialize, Deserialize)]
pub struct Version {
    pub maker: Maker,
    /// Each page has the times that the inputs had when the command started, and comes with its [`timeless`] hash.
    pub inputs: Vec<(Chunk, Digest)>,
    pub kept: Vec<Chunk>,
    /// As from [`crate::Products::list`].
    pub given: Vec<Chunk>,
}

/// The command that makes a version.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Maker {
    /// The hash of the command and its `env`, keyed by the cache, since that may hold secrets.
    pub command: Digest,
    pub has_streams: bool,
    /// As in [`crate::Products`].
    pub patterns: Digest,
    pub secrets: Secrets,
    /// As from [`crate::strays::find`], once it has succeeded.
    pub strays: Option<String>,
}

impl Maker {
    /// Whether the two are known to have been given the same, apart from their files.
    pub fn is_same_as(&self, other: &Self) -> bool {
        self.command == other.command && !self.has_streams && !other.has_streams
    }
}

/// A page ends where a path's hash says so, so that trees which are alike have most pages in common.
pub fn pages(tree: &Tree) -> impl Iterator<Item = &Page> {
    let mut bytes = 0;
    tree.as_slice().split_inclusive(move |entry| {
        bytes += postcard::experimental::serialized_size(entry).expect("it is plain data");
        let is_last = bytes > BLOB_BYTES / 4 || draw(blake3::hash(&entry.0).as_bytes()).is_multiple_of(PAGE_ENTRIES);
        bytes = if is_last { 0 } else { bytes };
        is_last
    })
}

pub fn timeless(page: &Page) -> Digest {
    hash_of(page.iter().map(|(path, entry)| (path, &entry.content, entry.mode)))
}

fn hash_of(items: impl IntoIterator<Item = impl Serialize>) -> Digest {
    let mut hasher = blake3::Hasher::new();
    items.into_iter().fold(&mut hasher, |hasher, item| hasher.update(&encode(&item))).finalize().into()
}

fn encode(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it is plain data")
}

impl Version {
    pub fn new(maker: Maker, [inputs, kept, given]: [&Tree; 3]) -> Self {
        let chunk = |page: &Page| Chunk::of(&encode(page));
        let inputs = pages(inputs).map(|page| (chunk(page), timeless(page))).collect();
        Self { maker, inputs, kept: pages(kept).map(chunk).collect(), given: pages(given).map(chunk).collect() }
    }
}

/// Where a blob's content is.
enum Source<'a> {
    Page(&'a Page),
    Files(Vec<Part<'a>>),
}

/// A version that is to be saved.
pub struct Draft<'a> {
    /// Where the files of `kept` are.
    pub root: &'a Path,
    pub path: Digest,
    pub step_name: &'a str,
    pub maker: Maker,
    pub inputs: Tree,
    pub kept: Tree,
    pub given: Tree,
    pub parent: Option<Digest>,
    pub damaged: Option<Digest>,
    pub last_drop: Option<Bytes>,
}

impl Carrier<'_> {
    pub fn page(&self, page: Chunk) -> io::Result<Vec<(Bytes, Entry)>> {
        postcard::from_bytes(&self.get(&Blob(vec![page]))?).map_err(|_| damaged())
    }

    pub fn tree(&self, pages: &[Chunk]) -> io::Result<Tree> {
        let mut entries = Vec::new();
        for some in pages.chunks(parallel::THREADS_MAX) {
            entries.extend(parallel::map(some, |&page| self.page(page))?.into_iter().flatten());
        }
        Ok(entries.into_iter().collect())
    }

    /// Only the blobs that the cache lacks are sent. `false` if its parent may have been dropped.
    pub fn save(&self, draft: &Draft<'_>) -> io::Result<bool> {
        let Draft { root, path, ref maker, ref inputs, ref kept, ref given, parent, damaged, .. } = *draft;
        let version = Version::new(maker.clone(), [inputs, kept, given]);
        let kinds =
            inputs.iter().map(|(path, it)| (path, Some(&it.content).filter(|it| !matches!(it, Content::File { .. }))));
        let head = Box::new(Head {
            id: hash_of(version.inputs.iter().map(|(_, timeless)| timeless).chain([&maker.command, &maker.patterns])),
            shape: hash_of(kinds),
            parent,
            bytes: kept.bytes(),
            body: encode(&version).into(),
        });
        let chunks = version.inputs.iter().map(|(chunk, _)| chunk).chain(&version.kept).chain(&version.given);
        let lists = chunks
            .map(|&it| Blob(vec![it]).name())
            .zip([inputs, kept, given].into_iter().flat_map(pages).map(Source::Page));
        let files = runs(kept).into_iter().map(|parts| (Blob::of(&parts).name(), Source::Files(parts)));
        let sources: BTreeMap<Digest, Source<'_>> = lists.chain(files).collect();
        let blobs = || Vec::from_iter(sources.keys().copied());
        // Any blob that is there may be the damaged one.
        let check = || Request::Check { blobs: blobs(), last_drop: parent.map(|_| draft.last_drop.clone()) };
        let mut reply = if damaged.is_some() { Reply::Missing(blobs()) } else { (self.line)(check())? };
        for _ in 0..SAVE_TRIES {
            let missing = match reply {
                Reply::Missing(missing) => missing,
                Reply::Dropped => return Ok(false),
                _ => return Err(unexpected()),
            };
            parallel::map(&missing, |name| match sources.get(name).ok_or_else(unexpected)? {
                Source::Page(page) => self.put(&Blob(vec![Chunk::of(&encode(page))]), encode(page)),
                Source::Files(parts) => self.put(&Blob::of(parts), read(root, parts)?),
            })?;
            let (step_name, head) = (draft.step_name.into(), head.clone());
            reply = (self.line)(Request::Save {
                path,
                step_name,
                head,
                blobs: blobs(),
                damaged,
                last_drop: draft.last_drop.clone(),
            })?;
            if let Reply::Done | Reply::Dropped = reply {
                return Ok(matches!(reply, Reply::Done));
            }
        }
        Err(io::Error::other("the cache is too full to hold them"))
    }
}

fn read(root: &Path, parts: &[Part<'_>]) -> io::Result<Vec<u8>> {
    let read_part = |&Part { path, offset, chunk }: &Part<'_>| {
        let file = File::open(on_disk(root, path)).map_err(about(path))?;
        offshoot_os::read_at(&file, offset, chunk.len as usize).map_err(about(path))
    };
    let mut content = read_part(&parts[0])?;
    parts[1..].iter().try_for_each(|part| read_part(part).map(|more| content.extend(more)))?;
    Ok(content)
}
