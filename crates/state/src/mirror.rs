//! A state folder in object storage. The root works in a temporary folder, and each sync there also puts what is new
//! in the next of a series of numbered objects. Replaying the series gives the folder back on any machine.
//!
//! A number is taken with a put that fails if the object exists. A new root starts by taking the next one with a
//! *fence*, so the old root's next sync fails before it can acknowledge anything. For that to hold, a fence and the
//! newest object are never removed. A free number proves nothing by itself, since the whole series may have been cleared
//! away. So a root then also looks whether its own object before that number is still there.
//!
//! A sync sometimes repeats the end of its file, in place of many small objects. So the number of objects follows the size
//! of the folder, and not its age.

mod outrunning;

use crate::encoding::{decode, encode, key_of};
use crate::error::{Context, Result, fail};
use crate::folder::{DATA, LOCK, open_private};
use crate::journal::{already_a_run, no_run, read_if_begun};
use crate::prefix::Prefix;
use crate::remote::wait;
use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use futures::stream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use offshoot_graph::Location;
use offshoot_os::{create_private_dir, path_bytes, write_at};
use offshoot_s3::limits::REQUESTS_MAX;
use offshoot_s3::{Listed, Object, Task};
use outrunning::Chase;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};
use tempfile::TempDir;

const VERSION: u8 = 1;
/// Names the local folder of a run whose state is in object storage.
pub const LOCAL_STATE_VARIABLE: &str = "OFFSHOOT_LOCAL_STATE";
const COPY_PREFIX: &str = "offshoot-state-";
const SERIES_NAME: &str = "record";
/// Below a state in object storage. Globs pass over it.
pub const NOTES_FOLDER: &str = ".offshoot";
const NUMBER_DIGITS: usize = 20;
/// Enough of an object to hold its header.
const HEADER_BYTES_MAX: u64 = 256;
/// Against a live root, which takes numbers and removes objects meanwhile.
const TRIES_MAX: usize = 50;
/// How many numbers are tried at once, by how often a live root has been ahead.
const FENCES_AT_ONCE: [u64; 7] = [1, 1, 1, 1, 16, 32, 64];
const FENCES_AT_ONCE_MAX: u64 = 128;
const WAITS_AN_ASK: u32 = 4;
/// A replaced root that is running finds that out in a quarter of its lease.
const HAND_OVER_TIME_MAX: Duration = Duration::from_secs(30);
/// A root that hasn't saved for this long also looks before it puts, since the series may be another run's by now.
const PROOF_AGE_MAX: Duration = Duration::from_secs(2);
/// Objects are downloaded together until they hold this much and are this many.
const DOWNLOADED_BYTES: u64 = 8 << 20;
const DOWNLOADS_MIN: usize = 4;
/// This many objects at the end of a file become one, if it would be no larger than this. A sync waits for that put.
const MERGED_OBJECTS_MIN: usize = 32;
const MERGED_BYTES_MAX: u64 = 512 << 10;
/// Reading an object that is no larger takes no longer than reading its header.
const SMALL_BYTES_MAX: u64 = 16 << 10;
const KEPT_BYTES_MAX: usize = 2 << 20;

/// The bytes that follow it replace a file's from `offset` to its end.
#[derive(Serialize, Deserialize)]
struct Header {
    version: u8,
    /// Random, so that a root can tell its own put from another's.
    writer: u64,
    /// Empty in a fence.
    name: String,
    offset: u64,
    crc: u64,
}

/// Whether a run is still this root's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ownership {
    Ours,
    Replaced,
    /// A root with a copy of this local folder has been met at work.
    Doubled,
    /// The store gave no answer.
    Unknown,
}

pub struct Mirror {
    series: Object,
    writer: u64,
    /// The number of its own fence.
    fence: u64,
    pub copy: TempDir,
    /// When it fenced an earlier root.
    taken_at: Option<Instant>,
    /// The first number that this root hasn't taken. It changes under the lock of `state`, which a save holds for long.
    next: AtomicU64,
    /// The last number that a save has been sent for.
    tried: AtomicU64,
    state: Mutex<State>,
    /// A put that must be refused.
    probe: Mutex<Option<Task<offshoot_s3::Result<bool>>>>,
}

struct State {
    /// Those that may be removed one day, in their order.
    objects: Vec<Saved>,
    /// When it last knew the run to be its own, by a clock that counts suspend.
    proved_at: Duration,
    /// The last plea that it has made way for.
    heeded: Option<u64>,
}

struct Saved {
    number: u64,
    file: String,
    offset: u64,
}

/// An object in a listing of the series.
#[derive(Clone, Copy)]
struct Numbered {
    number: u64,
    len: u64,
    /// A hash of its URL and ETag, if it has one.
    version: Option<u64>,
}

/// While it lasts, this process downloads a record's small objects only once. A new root reads the record three times.
pub struct KeptDownloads(());

/// By [`Numbered::version`].
static KEPT_DOWNLOADS: Mutex<Option<HashMap<u64, Bytes>>> = Mutex::new(None);

impl KeptDownloads {
    pub fn begin() -> Self {
        *KEPT_DOWNLOADS.lock() = Some(HashMap::new());
        Self(())
    }
}

impl Drop for KeptDownloads {
    fn drop(&mut self) {
        *KEPT_DOWNLOADS.lock() = None;
    }
}

async fn read_once(object: &Object, version: Option<u64>) -> Result<Option<Bytes>> {
    if let Some(kept) = version.and_then(|version| KEPT_DOWNLOADS.lock().as_ref()?.get(&version).cloned()) {
        return Ok(Some(kept));
    }
    let content = object.read().await?;
    if let (Some(kept), Some(version), Some(content)) = (&mut *KEPT_DOWNLOADS.lock(), version, &content)
        && kept.values().chain([content]).map(Bytes::len).sum::<usize>() <= KEPT_BYTES_MAX
    {
        kept.insert(version, Bytes::copy_from_slice(content));
    }
    Ok(content)
}

/// Where this machine keeps a run's events, logs and control endpoint: `state` itself, unless that is a URL.
pub fn local_folder(state: &Path) -> PathBuf {
    let name = path_bytes(state);
    if !Location::is_object(name) {
        return state.into();
    }
    let digest = blake3::hash(name.strip_suffix(b"/").unwrap_or(name)).to_hex();
    let default = || Path::new(".offshoot/runs").join(&digest[..16]);
    std::env::var_os(LOCAL_STATE_VARIABLE).map_or_else(default, PathBuf::from)
}

impl Mirror {
    /// A root's copy is in the run's local folder, where the next root finds it if this one is killed.
    fn for_root(url: &Path) -> Result<Self> {
        let (series, folder) = (series_of(url)?, local_folder(url));
        create_private_dir(&folder).cant("make", &folder)?;
        for copy in folder.read_dir().cant("read", &folder)?.flatten() {
            let is_unused = || std::fs::File::open(copy.path().join(LOCK)).is_ok_and(|lock| lock.try_lock().is_ok());
            if copy.file_name().to_string_lossy().starts_with(COPY_PREFIX) && is_unused() {
                _ = std::fs::remove_dir_all(copy.path());
            }
        }
        Self::new(series, &folder)
    }

    fn new(series: Object, folder: &Path) -> Result<Self> {
        let copy = tempfile::Builder::new().prefix(COPY_PREFIX).tempdir_in(folder).cant("write in", folder)?;
        Ok(Self {
            series,
            writer: offshoot_os::random_id(),
            fence: 0,
            copy,
            taken_at: None,
            next: 0.into(),
            tried: 0.into(),
            state: State { objects: Vec::new(), proved_at: offshoot_os::now(), heeded: None }.into(),
            probe: Mutex::default(),
        })
    }

    pub fn create(url: &Path) -> Result<Self> {
        let mirror = Self::for_root(url)?;
        if !wait(mirror.put(0, "", 0, Bytes::new()))? {
            // A root that died before its first record left nothing to resume.
            let has_not_begun = || {
                let begun = Self::peek(url, false)?.map(|copy| read_if_begun(copy.path(), |_| {})).transpose()?;
                if begun.flatten().is_some() { already_a_run(url) } else { Ok(()) }
            };
            // It may also be alive, and about to write that.
            return Self::fence(url, &has_not_begun, true);
        }
        // Some servers ignore the condition, and would let two roots overwrite each other's records.
        let (first, stranger) = (mirror.object(0)?, encode_header(mirror.writer.wrapping_add(1), "", 0, &[]));
        *mirror.probe.lock() = Some(Task::spawn(async move { first.write_if_new([stranger]).await })?);
        mirror.next.store(1, SeqCst);
        Ok(mirror)
    }

    /// Fails unless the server of a new run keeps to conditions. No save succeeds before this has.
    pub fn check_server(&self) -> Result<()> {
        let probe = self.probe.lock().take();
        if probe.map_or(Ok(false), offshoot_s3::wait)? {
            let url = self.series.parent();
            return fail(format!("`{url}` can't hold a run's state: its server ignores `If-None-Match`"));
        }
        Ok(())
    }

    /// Fences any other root, and then fetches the folder. `may_fence` is asked again after each sign of a new root. So
    /// if a rival makes it fail before putting its own fence, this one never comes after that.
    pub fn take_over(url: &Path, may_fence: &dyn Fn() -> Result<()>) -> Result<Self> {
        Self::fence(url, may_fence, false)
    }

    fn fence(url: &Path, may_fence: &dyn Fn() -> Result<()>, asks_after_any_write: bool) -> Result<Self> {
        let mut newest = wait(list(&series_of(url)?))?.pop().map_or_else(|| no_run(url), |it| Ok(it.number))?;
        let (mirror, mut must_ask) = (Self::for_root(url)?, true);
        let put_fence = |number| mirror.put_as(mirror.writer, number, "", 0, Bytes::new());
        let (mut misses, mut chase) = (0, Chase::new(&mirror)?);
        for _ in 0..TRIES_MAX {
            chase.note_try(newest);
            if std::mem::replace(&mut must_ask, true) {
                may_fence()?;
            }
            // A busy root takes numbers faster than they can be tried in turn. It stops at the first fence that it meets.
            let numbers = newest + 1..=newest + FENCES_AT_ONCE.get(misses).unwrap_or(&FENCES_AT_ONCE_MAX);
            (newest, misses) = (*numbers.end(), misses + 1);
            let others = wait(try_join_all(numbers.map(put_fence)))?;
            if others.last().is_some_and(Option::is_some) {
                let headers = || others.iter().flatten().map(|other| header_of(other));
                must_ask = asks_after_any_write || headers().any(|it| it.is_none_or(|it| it.name.is_empty()));
                if headers().flatten().any(|it| it.name.is_empty()) {
                    misses = 0;
                }
                continue;
            }
            // The number may have been free only because its object had been removed.
            let listed = wait(list(&mirror.series))?;
            let last = listed.last().map(|it| it.number);
            if last == Some(newest) && wait(mirror.fetch(&listed[..listed.len() - 1], true))? {
                // A rival may have put only some of its fences, and the old root could write on in a gap before them.
                let last_saved = mirror.state.lock().objects.last().map_or(0, |it| it.number);
                let is_free = |number: &u64| listed.binary_search_by_key(number, |it| it.number).is_err();
                let gaps = (last_saved..newest).filter(is_free).take(FENCES_AT_ONCE_MAX as usize);
                if wait(try_join_all(gaps.map(put_fence)))?.is_empty() {
                    mirror.next.store(newest + 1, SeqCst);
                    return Ok(Self { fence: newest, taken_at: Some(Instant::now()), ..mirror });
                }
            }
            newest = last.unwrap_or(newest);
        }
        fail(format!("can't take over the run in `{}`: another root keeps writing there", url.display()))
    }

    pub fn exists(url: &Path) -> Result<bool> {
        Ok(!wait(list(&series_of(url)?))?.is_empty())
    }

    /// Fetches the journal and the ledger, or the whole folder, and changes nothing of it.
    pub fn peek(url: &Path, with_data: bool) -> Result<Option<TempDir>> {
        let (mirror, mut unfetched) = (Self::new(series_of(url)?, &std::env::temp_dir())?, 0);
        let mut chase = Chase::new(&mirror)?;
        for _ in 0..TRIES_MAX {
            let listed = wait(list(&mirror.series))?;
            let Some(newest) = listed.last() else { return Ok(None) };
            chase.note_try(newest.number);
            let new = &listed[listed.partition_point(|it| it.number < unfetched)..];
            if wait(mirror.fetch(new, with_data))? {
                return Ok(Some(mirror.copy));
            }
            // Whatever is still needed of an object that has gone is in a later one.
            unfetched = newest.number + 1;
        }
        fail(format!("can't read the run in `{}`: it changes too fast", url.display()))
    }

    /// Where the save of this last range of a file should start.
    pub fn start_for(&self, name: &str, range: &Range<u64>) -> u64 {
        let state = self.state.lock();
        let starts = state.objects.iter().rev().filter(|it| it.file == name).map(|it| it.offset.min(range.start));
        let merged = Vec::from_iter(starts.take_while(|start| range.end - start <= MERGED_BYTES_MAX));
        merged.last().copied().filter(|_| merged.len() >= MERGED_OBJECTS_MIN).unwrap_or(range.start)
    }

    /// Keeps the bytes that a file of the folder has from `offset` on.
    pub fn save(&self, name: &str, offset: u64, data: Vec<u8>) -> Result<()> {
        let mut state = self.state.lock();
        let number = self.next.load(SeqCst);
        outrunning::make_way(self, number, &mut state.heeded)?;
        let began = offshoot_os::now();
        if began > state.proved_at + PROOF_AGE_MAX && !wait(self.is_own(number - 1))? {
            return self.check_server().and_then(|()| self.lost());
        }
        self.tried.store(number, SeqCst);
        if !wait(self.put(number, name, offset, data.into()))? {
            return fail(format!("another root has taken over the run in `{}`", self.series));
        }
        self.check_server()?;
        if !wait(self.is_own(number - 1))? {
            if !wait(self.is_inherited(number))? {
                wait(self.object(number)?.remove().map(Ok))?;
            }
            return self.lost();
        }
        self.next.store(number + 1, SeqCst);
        state.proved_at = began;
        state.objects.push(Saved { number, file: name.into(), offset });
        drop(state);
        self.remove_where(|it| it.number < number && it.offset >= offset && it.file == name);
        Ok(())
    }

    /// Whether a successor has taken the series over with this object in it. Otherwise it is a stray in another series.
    async fn is_inherited(&self, number: u64) -> Result<bool> {
        let next = self.object(number + 1)?.read_start(HEADER_BYTES_MAX).await?;
        let is_fenced = next.and_then(|start| header_of(&start)).is_some_and(|it| it.name.is_empty());
        Ok(is_fenced && self.is_own(self.fence).await?)
    }

    fn lost(&self) -> Result<()> {
        fail(format!("another root has taken over the run in `{}`, or its state has been removed", self.series))
    }

    /// `None` if there is no such object.
    async fn has_written(&self, number: u64) -> Result<Option<bool>> {
        let start = self.object(number)?.read_start(HEADER_BYTES_MAX).await?;
        Ok(start.map(|start| header_of(&start).is_some_and(|it| it.writer == self.writer)))
    }

    async fn is_own(&self, number: u64) -> Result<bool> {
        Ok(self.has_written(number).await? == Some(true))
    }

    pub fn note(&self, name: &str) -> Result<Object> {
        Ok(self.series.parent().below(&format!("{NOTES_FOLDER}/{name}"))?)
    }

    /// The same for a state that this process hasn't taken over.
    pub fn note_at(url: &Path, name: &str) -> Result<Object> {
        Ok(series_of(url)?.parent().below(&format!("{NOTES_FOLDER}/{name}"))?)
    }

    pub fn is_newly_taken(&self) -> bool {
        self.taken_at.is_some_and(|time| time.elapsed() < HAND_OVER_TIME_MAX)
    }

    /// Looks for another root's fence, and then for its own newest object. The answer is true of the time when it was asked.
    ///
    /// It counts its waits one by one, so that a pause of this process doesn't pass for the store's silence.
    pub fn ownership(&self, patience: Duration) -> Ownership {
        let answer = wait(async {
            let mut ask = std::pin::pin!(self.is_unfenced());
            for _ in 0..WAITS_AN_ASK {
                if let Ok(answer) = tokio::time::timeout(patience / WAITS_AN_ASK, &mut ask).await {
                    return answer.map(|is_ours| if is_ours { Ownership::Ours } else { Ownership::Replaced });
                }
            }
            Ok(Ownership::Unknown)
        });
        answer.unwrap_or(Ownership::Unknown)
    }

    async fn is_unfenced(&self) -> Result<bool> {
        loop {
            let next = self.next.load(SeqCst);
            // A save may be there before its answer, and a fence after it. The successor may have removed that save too.
            let is_saving = self.tried.load(SeqCst) >= next;
            let beyond = async { if is_saving { self.has_written(next + 1).await } else { Ok(None) } };
            let (mut following, beyond) = try_join(self.has_written(next), beyond).await?;
            let mut last = next - 1;
            while following == Some(true) {
                last += 1;
                // Each round more takes a slow store's time from the lease.
                following = if is_saving && last == next { beyond } else { self.has_written(last + 1).await? };
            }
            if following.is_none() && beyond != Some(false) && self.is_own(last).await? {
                return Ok(true);
            }
            // A save may have removed that object meanwhile.
            if self.next.load(SeqCst) == next {
                return Ok(false);
            }
        }
    }

    /// Removes a file, or all that is in a folder.
    pub fn forget(&self, name: &str) {
        self.remove_where(|it| Path::new(&it.file).starts_with(name));
    }

    fn remove_where(&self, is_unwanted: impl Fn(&Saved) -> bool) {
        let mut state = self.state.lock();
        let newest = self.next.load(SeqCst) - 1;
        let unwanted = state.objects.extract_if(.., |it| it.number < newest && is_unwanted(it));
        let unwanted: Vec<_> = unwanted.filter_map(|it| self.object(it.number).ok()).collect();
        drop(state);
        _ = wait(self.series.remove_all(unwanted).map(Ok));
    }

    fn object(&self, number: u64) -> Result<Object> {
        numbered(&self.series, number)
    }

    /// Returns false if another root has the number.
    async fn put(&self, number: u64, name: &str, offset: u64, data: Bytes) -> Result<bool> {
        Ok(self.put_as(self.writer, number, name, offset, data).await?.is_none())
    }

    /// Puts an object, or gives the start of another that has its number.
    async fn put_as(&self, writer: u64, number: u64, name: &str, offset: u64, data: Bytes) -> Result<Option<Bytes>> {
        let (object, header) = (self.object(number)?, encode_header(writer, name, offset, &data));
        if object.write_if_new([header.clone(), data]).await? {
            return Ok(None);
        }
        // What is there may be from this same put, whose first answer was lost.
        Ok(Some(object.read_start(HEADER_BYTES_MAX).await?.unwrap_or_default())
            .filter(|other| !other.starts_with(&header)))
    }

    /// Replays objects into the local copy. Returns false if one has been removed meanwhile.
    async fn fetch(&self, mut listed: &[Numbered], with_data: bool) -> Result<bool> {
        let download = async |Numbered { number, len, version }: &Numbered| {
            let object = self.object(*number)?;
            if !with_data
                && *len > SMALL_BYTES_MAX
                && let Some(start) = object.read_start(HEADER_BYTES_MAX).await?
                && decode::<Header>(&start)?.name.starts_with(DATA)
            {
                return Ok((*number, Some(Bytes::new())));
            }
            Result::<_>::Ok((*number, read_once(&object, *version).await?))
        };
        let is_unwanted = |content: &[u8]| !with_data && header_of(content).is_some_and(|it| it.name.starts_with(DATA));
        let mut is_whole = true;
        self.state.lock().objects.clear();
        while !listed.is_empty() {
            let totals = listed.iter().scan(0, |total, it| Some(std::mem::replace(total, *total + it.len)));
            let count = totals.take_while(|&before| before < DOWNLOADED_BYTES).count().max(DOWNLOADS_MIN);
            let (together, rest) = listed.split_at(count.min(listed.len()));
            let mut downloads = stream::iter(together).map(&download).buffered(REQUESTS_MAX);
            while let Some((number, content)) = downloads.try_next().await? {
                match content {
                    None => is_whole = false,
                    Some(content) if content.is_empty() || is_unwanted(&content) => {}
                    Some(content) => self.apply(number, &content)?,
                }
            }
            listed = rest;
        }
        Ok(is_whole)
    }

    fn apply(&self, number: u64, content: &[u8]) -> Result<()> {
        let is_sound = |(header, data): &(Header, &[u8])| {
            let is_inside = header.name.is_empty() || offshoot_filetree::check_relative(header.name.as_bytes()).is_ok();
            header.version == VERSION && header.crc == seal(&header.name, header.offset, data) && is_inside
        };
        let Some((Header { name, offset, .. }, data)) = postcard::take_from_bytes(content).ok().filter(is_sound) else {
            return fail(format!(
                "`{}` is damaged, or was written by another version of Offshoot",
                self.object(number)?
            ));
        };
        if !name.is_empty() {
            let path = self.copy.path().join(&name);
            path.parent().map_or(Ok(()), create_private_dir).cant("write", &path)?;
            let file = open_private(&path)?;
            file.set_len(offset).and_then(|()| write_at(&file, offset, data)).cant("write", &path)?;
            self.state.lock().objects.push(Saved { number, file: name, offset });
        }
        Ok(())
    }
}

/// Tells the objects of any run's record from others. It is asked about keys in their order.
#[derive(Default)]
pub struct RecordFinder {
    /// The last folder that was looked into, and whether it is a series.
    last: Option<(String, bool)>,
}

impl RecordFinder {
    pub async fn is_record(&mut self, object: &Object) -> Result<bool> {
        let Some((folder, name)) = object.key().rsplit_once('/') else { return Ok(false) };
        let is_number = name.len() == NUMBER_DIGITS && name.bytes().all(|byte| byte.is_ascii_digit());
        if !is_number || folder.rsplit('/').next() != Some(SERIES_NAME) {
            return Ok(false);
        }
        if self.last.as_ref().is_none_or(|(last, _)| last != folder) {
            self.last = Some((folder.into(), is_fence(&numbered(&object.parent(), 0)?).await?));
        }
        Ok(matches!(self.last, Some((_, true))))
    }
}

async fn is_fence(object: &Object) -> Result<bool> {
    if object.head().await?.is_none_or(|head| head.len > HEADER_BYTES_MAX) {
        return Ok(false);
    }
    let content = object.read().await?.unwrap_or_default();
    Ok(decode::<Header>(&content).is_ok_and(|header| header.crc == seal("", 0, &[])))
}

fn numbered(series: &Object, number: u64) -> Result<Object> {
    Ok(series.below(&format!("{number:0NUMBER_DIGITS$}"))?)
}

fn encode_header(writer: u64, name: &str, offset: u64, data: &[u8]) -> Bytes {
    encode(&Header { version: VERSION, writer, name: name.into(), offset, crc: seal(name, offset, data) }).into()
}

fn header_of(start: &[u8]) -> Option<Header> {
    postcard::take_from_bytes(start).ok().map(|(header, _)| header)
}

fn seal(name: &str, offset: u64, data: &[u8]) -> u64 {
    Prefix::default().then(&encode(&(name, offset))).then(data).crc
}

fn series_of(url: &Path) -> Result<Object> {
    Ok(Object::parse(path_bytes(url))?.below(SERIES_NAME)?)
}

async fn list(series: &Object) -> Result<Vec<Numbered>> {
    let number = |object: Object| object.key().strip_prefix(&series.prefix())?.parse::<u64>().ok();
    let listed = series.list_tree("").try_filter_map(async |listed| {
        let Listed::Object { object, etag, len } = listed else { return Ok(None) };
        let version = etag.map(|etag| key_of(&(object.to_string(), etag, len)));
        Ok(number(object).map(|number| Numbered { number, len, version }))
    });
    let mut listed: Vec<_> = listed.try_collect().await?;
    listed.sort_unstable_by_key(|it| it.number);
    Ok(listed)
}
