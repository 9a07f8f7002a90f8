//! `read_files` on object storage.
//!
//! Not every server lists keys in the order of their bytes: SeaweedFS gives `a/b` before `a.txt`. So keys pass through
//! a window that sorts them, and a restart lists from the beginning, since "after this key" could skip some. If a
//! folder that fills the window has such a name beside it, the rest is listed a level at a time.

use super::search::search;
use crate::files::{self, Listing, Match, Position};
use crate::{SourceAccess, snapshot};
use bytes::Bytes;
use futures::stream::{BoxStream, Fuse};
use futures::{StreamExt, TryFutureExt};
use offshoot_blobs::{Body, Content, Found};
use offshoot_filetree::Glob;
use offshoot_graph::{FileKind, ObjectUrl, Value};
use offshoot_s3::limits::REQUESTS_MAX;
use offshoot_s3::{CacheFinder, Listed, Metadata, Object, Task};
use offshoot_state::encoding::key_of;
use offshoot_state::error::{Result, fail};
use offshoot_state::locators::{extra_argument, record_of_bytes};
use offshoot_state::mirror::RecordFinder;
use offshoot_state::reads::globs::NotedGlob;
use offshoot_state::reads::identities::Matches;
use offshoot_state::reads::pattern::{Pattern, escaped, is_optional};
use offshoot_state::remote::download::Download;
use offshoot_state::remote::facts::ObjectGlob;
use offshoot_state::remote::metadata::{header_of, stamp_of};
use offshoot_state::remote::questions::{Question, ask};
use offshoot_state::remote::{reach, wait};
use offshoot_treatment::{Memory, Start, Treatment};
use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeTo;
use std::path::Path;
use std::sync::Arc;

/// How far out of order a server may list, at about 200 bytes a key.
const WINDOW_KEYS_MAX: usize = 8192;
/// How many matches the root is told of at once.
const REGISTERED_KEYS_MAX: usize = 512;
/// An object up to this size takes no longer to fetch than to look at.
const TINY_BYTES_MAX: u64 = 16 << 10;

pub fn read_files(store: &Arc<dyn SourceAccess>, url: &ObjectUrl, start: Start) -> Result<Box<dyn Treatment>> {
    let (call, mut begun) = ((start.args, start.path, start.value_bytes_max), None);
    let is_heavy = || begun.insert(list(store, url, call, &Position::default(), None)?).is_heavy();
    if let Some(snapshot) = snapshot::start(store, &start, is_heavy)? {
        return Ok(snapshot);
    }
    files::start(&start, |position| begun.map_or_else(|| list(store, url, call, position, None), Ok))
}

/// Whether `read_files` would find nothing.
pub fn matches_nothing(store: &Arc<dyn SourceAccess>, url: &ObjectUrl, start: Start, claim: ClaimFn) -> Result<bool> {
    let mut listing =
        list(store, url, (start.args, start.path, start.value_bytes_max), &Position::default(), Some(claim))?;
    let is_empty = wait(async {
        loop {
            listing.fill_window().await?;
            let Some((path, (_, len))) = listing.window.pop_first() else { return Ok(true) };
            if super::lookout::is_hidden(store, &listing.base.below(&path)?, start.path).await? {
                continue;
            }
            if len > 0 {
                return Ok(false);
            }
            if let Some((kind, _)) = listing.look_at_empty(listing.base.below(&path)?).await?
                && listing.takes(&path, kind == FileKind::Folder).await?
            {
                return Ok(false);
            }
        }
    });
    if is_empty == Ok(true) {
        listing.matches.push(None);
        listing.record()?;
    }
    is_empty
}

/// Takes the place of a source's claim on all that a glob could match.
type ClaimFn<'a> = &'a dyn Fn(NotedGlob) -> Result<()>;

fn list(
    store: &Arc<dyn SourceAccess>,
    url: &ObjectUrl,
    (args, step, buffer_bytes_max): (&[Value], &[u64], usize),
    position: &Position,
    claim: Option<ClaimFn>,
) -> Result<ObjectListing> {
    let text = if url.key.is_empty() { "**" } else { &url.key };
    let bucket = format!("s3://{}/", url.bucket);
    let excluded = args.get(1).into_iter().flat_map(Value::as_slice).map(|text| text.as_bytes());
    let excluded: Vec<_> = excluded
        .map(|text| match text.strip_prefix(bucket.as_bytes()) {
            Some(key) => text.slice(bucket.len() + key.iter().take_while(|byte| **byte == b'/').count()..),
            None => text.clone(),
        })
        .collect();
    let holds_any = |folder: &[u8]| is_folder(&[bucket.as_bytes(), folder].concat());
    // The last part may be a folder's own name too.
    let is_bracketed = text.rsplit('/').next().is_some_and(|last| last.contains('['));
    let text = &if is_bracketed && holds_any(text.as_bytes()) {
        String::from_utf8_lossy(&escaped(text.as_bytes())).into_owned()
    } else {
        text.into()
    };
    let as_given = Pattern::among(text.clone().into(), [], holds_any)?;
    let excluded: Vec<_> = excluded.iter().map(|text| as_given.spell_out(text)).collect();
    let text = &*String::from_utf8_lossy(&as_given.spell_out(text.as_bytes())).into_owned();
    let fixed = Pattern::new(text.to_owned().into(), [])?.base;
    let spelt_out = |text: Bytes| escaped_below(&fixed, &text).unwrap_or(text);
    let excluded: Vec<_> = excluded.into_iter().map(spelt_out).collect();
    let pattern = Pattern::new(text.to_owned().into(), excluded.clone())?;
    let glob = pattern.to_glob()?;
    let base = Some(pattern.base.to_string_lossy()).filter(|base| base != ".").unwrap_or_default();
    let base = Object::parse(format!("{bucket}{base}"))?;
    let claimed = ObjectGlob { base: base.to_string(), glob: text.to_owned().into(), excluded };
    let matches = Matches::new(key_of(&claimed), position.files);
    match claim {
        Some(claim) => claim(NotedGlob::new(claimed.base.trim_end_matches('/').as_ref(), pattern.clone()))?,
        None => _ = wait(ask(store.clone(), Question::Globs(claimed)))?,
    }
    reach::trust(&(store.clone() as _), &base);
    Ok(ObjectListing {
        located_above: extra_argument(args, 4).map(|keeps_tiny| if keeps_tiny { TINY_BYTES_MAX } else { 0 }),
        name: args[0].to_text(),
        matches,
        record: Bytes::new(),
        store: store.clone(),
        listed: search(&base, text, false).fuse(),
        text: Some(text.into()),
        last_listed: String::new(),
        alone: Vec::new(),
        base,
        glob,
        names: BTreeMap::new(),
        left_out: BTreeMap::new(),
        origin: key_of(&step),
        is_literal: pattern.is_literal(),
        takes_folders: text.rsplit('/').next().is_some_and(|last| last == "**" || !last.contains(['*', '?', '['])),
        may_be_absent: is_optional(args),
        records: RecordFinder::default(),
        caches: CacheFinder::default(),
        window: BTreeMap::new(),
        last: position.after.as_ref().map(|after| String::from_utf8_lossy(after).into_owned()).unwrap_or_default(),
        after: position.after.clone().unwrap_or_default(),
        buffer_bytes_max,
        registered: VecDeque::new(),
        upcoming: VecDeque::new(),
        current: None,
    })
}

/// A store that can't be listed fails again, and says so.
fn is_folder(url: &[u8]) -> bool {
    let first = |folder: Object| wait(async { Ok(folder.list_level("").next().await) });
    Object::parse(url).is_ok_and(|folder| first(folder).is_ok_and(|it| it.is_some()))
}

/// An exclusion that starts with a glob's fixed folders, with those as names and not wildcards.
fn escaped_below(fixed: &Path, exclusion: &[u8]) -> Option<Bytes> {
    let below = Path::new(str::from_utf8(exclusion).ok()?).strip_prefix(fixed).ok()?.to_str()?;
    let end: &[u8] = if exclusion.ends_with(b"/") { b"/" } else { b"" };
    Some([&escaped(fixed.to_str()?.as_bytes())[..], b"/", below.as_bytes(), end].concat().into())
        .filter(|_| !below.is_empty() && fixed.to_string_lossy().contains(['*', '?', '[', '\\']))
}

pub struct ObjectListing {
    store: Arc<dyn SourceAccess>,
    listed: Fuse<BoxStream<'static, offshoot_s3::Result<Listed>>>,
    /// The glob, until it is listed by levels.
    text: Option<String>,
    /// The path of the last object that the server gave.
    last_listed: String,
    /// Folders above the next match that are known to have no name beside them which could come late.
    alone: Vec<String>,
    name: String,
    matches: Matches,
    base: Object,
    glob: Glob,
    /// Whether there is anything at these paths, whose names are spelt as a wildcard is.
    names: BTreeMap<Vec<u8>, bool>,
    /// For [`Glob::check_readings`].
    left_out: BTreeMap<[usize; 2], Vec<u8>>,
    origin: u64,
    is_literal: bool,
    /// Whether the glob takes whole trees, and so their empty folders.
    takes_folders: bool,
    may_be_absent: bool,
    records: RecordFinder,
    caches: CacheFinder,
    /// The ETag and size of each match that is waiting, by path.
    window: BTreeMap<String, (Option<String>, u64)>,
    /// The last path to leave the window, and the last that an earlier attempt gave.
    last: String,
    after: Bytes,
    buffer_bytes_max: usize,
    /// Matches that the root knows of, unless they are empty, with their paths.
    registered: VecDeque<(String, Download)>,
    /// Those whose first request is under way.
    upcoming: VecDeque<Upcoming>,
    current: Option<Download>,
    /// If it gives records in place of bodies: the size up to which one holds the bytes themselves.
    located_above: Option<u64>,
    /// That of the current file.
    record: Bytes,
}

/// What is really there, if anything.
type Look = Option<(FileKind, Metadata)>;

struct Upcoming {
    path: String,
    download: Download,
    /// For what is listed as empty, or isn't fetched.
    look: Option<Task<Result<Look>>>,
}

impl ObjectListing {
    async fn fill_window(&mut self) -> Result<()> {
        self.fill_window_to(WINDOW_KEYS_MAX).await
    }

    async fn fill_window_to(&mut self, keys: usize) -> Result<()> {
        while self.window.len() < keys
            && let Some(listed) = self.listed.next().await
        {
            let (object, etag, len) = match listed? {
                Listed::Object { object, etag, len } => (object, etag, len),
                Listed::Odd { key, .. }
                    if self.takes(key.strip_prefix(&self.base.prefix()).unwrap_or_default(), false).await? =>
                {
                    let (bucket, key) = (self.base.bucket(), key.escape_debug());
                    return fail(format!(
                        "can't read `s3://{bucket}/{key}`: its key has a control character. `exclude` it"
                    ));
                }
                _ => continue,
            };
            let path = object.key().strip_prefix(&self.base.prefix()).unwrap_or_default();
            path.clone_into(&mut self.last_listed);
            self.glob.check_readings(path.as_bytes(), &mut self.left_out).or_else(fail)?;
            let is_wanted = path.as_bytes() > &self.after[..]
                && (self.takes(path, false).await? || len == 0 && self.takes(path, true).await?);
            if !is_wanted || self.records.is_record(&object).await? {
                continue;
            }
            if self.caches.is_in_cache(&self.base, path).await? {
                continue;
            }
            if path <= self.last.as_str() {
                // The marker `a/` rightly comes after every `a-1` and `a.txt`.
                if len == 0 && self.look_at_empty(object.clone()).await?.is_none() {
                    continue;
                }
                return fail(format!("can't read `{}` in order: the server lists `{object}` far too late", self.base));
            }
            // The marker `a/` is listed as `a`, and mustn't hide an object of that name.
            if len > 0 || !self.window.contains_key(path) {
                self.window.insert(path.into(), (etag, len));
            }
        }
        Ok(())
    }

    /// Whether the server may have yet to list something that comes before the window's first path.
    async fn may_overtake(&mut self) -> Result<bool> {
        let first = self.window.first_key_value().filter(|_| self.text.is_some() && !self.listed.is_done());
        let Some((path, _)) = first else { return Ok(false) };
        self.alone.retain(|folder| path.starts_with(folder));
        let goes_on = |name: &str, start: &str, bytes: RangeTo<u8>| {
            name.strip_prefix(start).and_then(|rest| rest.bytes().next()).is_some_and(|next| bytes.contains(&next))
        };
        for folder in path.match_indices('/').map(|(end, _)| &path[..end]) {
            if !goes_on(&self.last_listed, folder, ..b'/' + 1) || self.alone.iter().any(|it| it == folder) {
                continue;
            }
            let inner = self.base.below(folder)?;
            let mut beside = inner.parent().list_level(folder.rsplit('/').next().unwrap_or(folder));
            while let Some(entry) = beside.next().await.transpose()? {
                match entry.key() {
                    key if key == inner.key() => {}
                    key if goes_on(key, inner.key(), ..b'/') => return Ok(true),
                    _ => break,
                }
            }
            self.alone.push(folder.into());
        }
        Ok(false)
    }

    async fn takes(&mut self, path: &str, is_folder: bool) -> Result<bool> {
        let names = &mut self.names;
        if names.len() > WINDOW_KEYS_MAX {
            names.clear();
        }
        loop {
            let mut unknown = None;
            let is_match = self.glob.matches_among(path.as_bytes(), is_folder, |name| {
                unknown = unknown.take().or_else(|| (!names.contains_key(name)).then(|| name.to_vec()));
                names.get(name) == Some(&true)
            });
            let Some(name) = unknown else { return Ok(is_match) };
            let named = self.base.below(&String::from_utf8_lossy(&name))?;
            let is_object = !name.ends_with(b"/") && named.head().await?.is_some();
            let exists = is_object || named.list_level("").next().await.transpose()?.is_some();
            names.insert(name, exists);
        }
    }

    async fn register_more(&mut self) -> Result<()> {
        while self.registered.len() < REGISTERED_KEYS_MAX {
            self.fill_window().await?;
            if self.may_overtake().await?
                && let Some(text) = self.text.take()
            {
                (self.listed, self.after) = (search(&self.base, &text, true).fuse(), self.last.clone().into());
                self.window.clear();
                continue;
            }
            let Some((path, (etag, len))) = self.window.pop_first() else { break };
            let download =
                Download::new(Some(self.store.clone()), self.base.below(&path)?, etag, len, self.buffer_bytes_max);
            self.last.clone_from(&path);
            self.registered.push_back((path, download));
        }
        // What is listed as empty may be a folder's marker, so it waits for its look.
        let files = self.registered.iter().filter(|(_, it)| it.len > 0);
        let reads: Vec<_> = files.map(|(_, it)| (it.object.to_string(), it.identity())).collect();
        if !reads.is_empty() {
            ask(self.store.clone(), Question::Reads(reads)).await?;
        } else if self.last.is_empty() && !self.may_be_absent && (self.is_literal || !self.has_base().await?) {
            return fail(format!("can't read files in `{}`: there is no such object or folder", self.base));
        }
        Ok(())
    }

    fn look_at_empty(&self, object: Object) -> impl Future<Output = Result<Look>> + use<> {
        look_at_empty(object, self.takes_folders)
    }

    async fn has_base(&self) -> Result<bool> {
        Ok(self.base.key().is_empty() || self.base.list_level("").next().await.transpose()?.is_some())
    }

    /// An object's time is mostly in its first round trip, so many are begun at once, in half of the memory.
    fn begin_more(&mut self) -> Result<()> {
        while self.upcoming.len() < REQUESTS_MAX
            && self.upcoming.iter().map(|it| it.download.memory_bytes()).sum::<u64>() < self.buffer_bytes_max as u64 / 3
        {
            if self.registered.is_empty() {
                wait(self.register_more())?;
            }
            let Some((path, mut download)) = self.registered.pop_front() else { break };
            let look = if download.len == 0 {
                let (store, look) = (self.store.clone(), self.look_at_empty(download.object.clone()));
                let read = Question::Reads(vec![(download.object.to_string(), download.identity())]);
                Some(Task::spawn(async move {
                    let found = look.await?;
                    if matches!(found, Some((FileKind::File, _))) {
                        ask(store, read).await?;
                    }
                    Ok(found)
                })?)
            } else if self.located_above.is_some_and(|most| download.len > most) {
                Some(Task::spawn(download.look().map_ok(|metadata| Some((FileKind::File, metadata))))?)
            } else {
                download.fetch_ahead(1).map(|()| None)?
            };
            self.upcoming.push_back(Upcoming { path, download, look });
        }
        Ok(())
    }
}

/// It is an empty file, or an empty folder that a run wrote. Other programs mark full folders too, so theirs are nothing.
async fn look_at_empty(object: Object, takes_folders: bool) -> Result<Look> {
    if let Some(head) = object.head().await?.filter(|head| !head.is_folder) {
        return Ok(Some((FileKind::File, head.metadata)));
    }
    if !takes_folders {
        return Ok(None);
    }
    let marker = object.folder_marker().await?.filter(|metadata| stamp_of(metadata).is_some());
    let mut inside = object.list_level("").filter(|it| {
        let is_itself = matches!(it, Ok(Listed::Object { object: it, .. }) if it.key() == object.key());
        std::future::ready(!is_itself)
    });
    match marker {
        Some(metadata) if inside.next().await.transpose()?.is_none() => Ok(Some((FileKind::Folder, metadata))),
        _ => Ok(None),
    }
}

impl Listing for ObjectListing {
    fn memory(&self) -> Memory {
        const KEY_BYTES: usize = 512;
        let fetched = self.upcoming.iter().map(|it| it.download.memory_bytes() as usize).sum::<usize>();
        let listed = Memory::held(fetched + (self.window.len() + self.registered.len()) * KEY_BYTES);
        listed + self.current.as_ref().map_or(Memory::held_up_to(0, self.buffer_bytes_max / 2), Download::memory)
    }

    fn next(&mut self) -> Result<Option<Match>> {
        loop {
            self.begin_more()?;
            let Some(Upcoming { path, download, look }) = self.upcoming.pop_front() else {
                self.matches.push(None);
                return Ok(None);
            };
            let download = self.current.insert(download);
            let found = match look {
                Some(look) => wait(look)?,
                None => Some((FileKind::File, download.fill()?)),
            };
            if let Some((kind, metadata)) = found
                && (download.len > 0 || wait(self.takes(&path, kind == FileKind::Folder))?)
            {
                let download = self.current.as_mut().expect("it was just set");
                let mut header = header_of(path, kind, &metadata);
                (header.notes.body_bytes, header.notes.origin) = (Some(download.len), self.origin);
                self.record = match self.located_above {
                    Some(most) if (1..=most).contains(&download.len) => record_of_bytes(&download.read(0, usize::MAX)?),
                    Some(_) => download.to_record(),
                    None => Bytes::new(),
                };
                let len = if self.located_above.is_some() { self.record.len() as u64 } else { download.len };
                self.matches.push(Some(&header.path));
                return Ok(Some(Match { header, identity: download.identity(), len }));
            }
        }
    }

    fn save_comparison(&self) -> Vec<u8> {
        self.current.as_ref().map(Download::save_comparison).unwrap_or_default()
    }

    fn restore_comparison(&mut self, offset: u64, saved: &[u8]) -> Result<()> {
        self.current.as_mut().map_or(Ok(()), |download| download.restore_comparison(offset, saved))
    }

    fn has_folder(&self, path: &[u8]) -> bool {
        is_folder(path)
    }

    fn record(&mut self) -> Result<()> {
        self.matches.check(&self.name, |key, first, paths| {
            Ok((wait(ask(self.store.clone(), Question::Lists { key, first, paths }))? as usize).checked_sub(1))
        })
    }

    fn read(&mut self, offset: u64, room: usize) -> Result<Bytes> {
        if self.located_above.is_some() {
            return Ok(self.record.slice(offset as usize..));
        }
        self.current.as_mut().map_or(Ok(Bytes::new()), |download| download.read(offset, room))
    }
}

/// For a snapshot, whose objects the engines read.
pub fn for_snapshot(
    store: &Arc<dyn SourceAccess>,
    url: &ObjectUrl,
    args: &[Value],
    bytes_max: usize,
) -> Result<ObjectListing> {
    let listing = list(store, url, (args, &[], bytes_max), &Position::default(), None)?;
    Ok(ObjectListing { located_above: Some(0), ..listing })
}

impl ObjectListing {
    fn is_heavy(&mut self) -> Result<bool> {
        wait(self.fill_window_to(snapshot::NAMES_MIN))?;
        Ok(snapshot::is_heavy(self.window.values().map(|&(_, len)| len).filter(|&len| len > 0)))
    }

    pub fn content(&self) -> Content {
        let base = self.base.clone();
        Content::Objects(Arc::new(move |path| {
            Ok(base.below(&String::from_utf8_lossy(path)).map_err(std::io::Error::other)?.to_string())
        }))
    }

    pub fn unread(mut self, run_id: u64) -> impl Iterator<Item = Result<Found>> {
        let (endpoint, mut count) = (reach::endpoint_of(&self.base), 0);
        let mut take = move || {
            let found = self.next()?;
            count += 1;
            if found.is_none() || count % REGISTERED_KEYS_MAX == 0 {
                self.record()?;
            }
            let Some((Match { header, .. }, object)) = found.zip(self.current.as_ref().map(Download::whole)) else {
                return Ok(None);
            };
            // With no ETag, nothing shows that another run's is the same.
            let place = if object.etag.is_some() { endpoint } else { run_id };
            Ok(Some(Found { body: (header.kind == FileKind::File).then_some(Body::Object(object, place)), header }))
        };
        std::iter::from_fn(move || take().transpose())
    }
}
