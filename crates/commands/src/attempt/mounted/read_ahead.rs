//! Fetches ahead of readers that go through a file in order, within an engine's allowance of memory.
//!
//! What is fetched past a reader's last byte is wasted, so the distance ahead is a small share of what it has read so far.

use bytes::Bytes;
use offshoot_graph::objects::{ObjectRange, Objects, ReadError};
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SetOnce};
use tokio::task::JoinSet;

/// The most that the kernel asks for at once.
const READ_BYTES: u64 = 128 << 10;
const BLOCK_BYTES_MIN: u64 = 256 << 10;
const BLOCK_BYTES_MAX: u64 = 4 << 20;
/// The distance ahead is half of what has been read up to this, and then stays until it is a [`LONG_RUN_DIVISOR`]th.
const SHORT_RUN_AHEAD_BYTES: u64 = 2 << 20;
const LONG_RUN_DIVISOR: u64 = 12;
const AHEAD_BYTES_MAX: u64 = 64 << 20;
const BLOCKS_AHEAD: u64 = 8;
/// As many places as one command is followed at.
const CURSORS_MAX: usize = 16;

/// What an engine's attempts share.
pub struct Fetcher {
    pub objects: Arc<dyn Objects>,
    /// How many attempts, one after another, a failed read has lost.
    pub losses: AtomicU32,
    /// In bytes.
    room_ahead: Arc<Semaphore>,
    ahead_bytes_max: u64,
    /// Turns to fetch just what a read asks for.
    direct_reads: Semaphore,
}

impl Fetcher {
    pub fn new(objects: Arc<dyn Objects>, memory_bytes: u64) -> Self {
        let room_bytes = memory_bytes / 16;
        Self {
            objects,
            losses: AtomicU32::new(0),
            room_ahead: Arc::new(Semaphore::new(room_bytes as usize)),
            ahead_bytes_max: AHEAD_BYTES_MAX.min(room_bytes / 2),
            direct_reads: Semaphore::new((room_bytes / 2 / READ_BYTES).max(1) as usize),
        }
    }

    fn begin(&self, file: &ObjectRange, range: Range<u64>) -> Option<Arc<Block>> {
        let _room = self.room_ahead.clone().try_acquire_many_owned((range.end - range.start) as u32).ok()?;
        let (data, mut _fetch) = (Arc::new(SetOnce::new()), JoinSet::new());
        let (read, result) = (self.objects.clone().read(file.part(range.clone())), data.clone());
        _fetch.spawn(async move { _ = result.set(read.await) });
        Some(Arc::new(Block { range, data, _fetch, _room }))
    }
}

struct Block {
    range: Range<u64>,
    data: Arc<SetOnce<Result<Bytes, ReadError>>>,
    _fetch: JoinSet<()>,
    _room: OwnedSemaphorePermit,
}

/// One run of reads.
struct Cursor {
    file: u64,
    /// How much it has read, and where that ended.
    read_bytes: u64,
    end: u64,
    /// They follow one another, and the first holds `end`.
    blocks: VecDeque<Arc<Block>>,
}

/// One attempt's cursors, of which the last was used last.
#[derive(Default)]
pub struct ReadAhead(Vec<Cursor>);

impl ReadAhead {
    /// `number` stands for `file`. What of `range` is past its end is left out.
    pub fn read(
        &mut self,
        fetcher: &Arc<Fetcher>,
        (number, file): (u64, ObjectRange),
        range: Range<u64>,
    ) -> impl Future<Output = Result<Vec<u8>, ReadError>> + use<> {
        let range = range.start.min(file.size())..range.end.min(file.size());
        let mut cursor = self.take_cursor(number, range.start);
        cursor.blocks.retain(|block| block.range.end > range.start);
        cursor.fetch_ahead(fetcher, &file, &range);
        let blocks = Vec::from_iter(cursor.blocks.iter().take_while(|block| block.range.start < range.end).cloned());
        cursor.blocks.retain(|block| block.range.end > range.end);
        (cursor.read_bytes, cursor.end) = (cursor.read_bytes + (range.end - range.start), range.end);
        self.0.push(cursor);
        gather(fetcher.clone(), file, blocks, range)
    }

    fn take_cursor(&mut self, file: u64, offset: u64) -> Cursor {
        let reach = |cursor: &Cursor| cursor.end..=cursor.blocks.back().map_or(cursor.end, |last| last.range.end);
        if let Some(at) = self.0.iter().rposition(|cursor| cursor.file == file && reach(cursor).contains(&offset)) {
            return self.0.remove(at);
        }
        if self.0.len() == CURSORS_MAX {
            self.0.remove(0);
        }
        Cursor { file, read_bytes: 0, end: offset, blocks: VecDeque::new() }
    }
}

impl Cursor {
    fn fetch_ahead(&mut self, fetcher: &Fetcher, file: &ObjectRange, wanted: &Range<u64>) {
        let ahead = (self.read_bytes / 2).min(SHORT_RUN_AHEAD_BYTES).max(self.read_bytes / LONG_RUN_DIVISOR);
        let ahead = ahead.min(fetcher.ahead_bytes_max);
        let block_bytes = (ahead / BLOCKS_AHEAD).clamp(BLOCK_BYTES_MIN, BLOCK_BYTES_MAX);
        let mut start = self.blocks.back().map_or(wanted.start, |last| last.range.end);
        while start < file.size()
            && start + block_bytes <= wanted.end + ahead
            && let Some(block) = fetcher.begin(file, start..file.size().min(start + block_bytes))
        {
            start = block.range.end;
            self.blocks.push_back(block);
        }
    }
}

/// The blocks hold the start of the range, if there are any.
async fn gather(
    fetcher: Arc<Fetcher>,
    file: ObjectRange,
    blocks: Vec<Arc<Block>>,
    mut range: Range<u64>,
) -> Result<Vec<u8>, ReadError> {
    let mut gathered = Vec::new();
    for block in blocks {
        let (data, end) = (block.data.wait().await.clone()?, range.end.min(block.range.end));
        gathered.extend(&data[(range.start - block.range.start) as usize..(end - block.range.start) as usize]);
        range.start = end;
    }
    if !range.is_empty() {
        let _turn = fetcher.direct_reads.acquire().await;
        gathered.extend(&fetcher.objects.clone().read(file.part(range)).await?[..]);
    }
    Ok(gathered)
}

#[cfg(test)]
mod tests {
    use super::*;
    use offshoot_graph::objects::{BodyParser, ObjectRead};
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    /// Counts the bytes that it is asked for.
    #[derive(Default)]
    struct Endless(AtomicU64);

    fn content(range: Range<u64>) -> Vec<u8> {
        range.map(|offset| (offset % 251) as u8).collect()
    }

    impl Objects for Endless {
        fn parser(&self) -> BodyParser {
            unreachable!("nothing is laid out")
        }

        fn read(self: Arc<Self>, part: ObjectRange) -> ObjectRead {
            self.0.fetch_add(part.size(), Relaxed);
            Box::pin(async { Ok(content(part.range).into()) })
        }
    }

    fn file(range: Range<u64>) -> (u64, ObjectRange) {
        (range.start, ObjectRange { url: String::new(), etag: None, range })
    }

    #[tokio::test]
    async fn any_reads_get_their_own_bytes_with_any_room() {
        for seed in 0..20 {
            let (mut random, mut ahead, mut offsets) = (fastrand::Rng::with_seed(seed), ReadAhead::default(), [0; 3]);
            let fetcher = Arc::new(Fetcher::new(Arc::new(Endless::default()), random.u64(1..64) << 20));
            for _ in 0..300 {
                let (reader, size) = (random.usize(..3), 5_000_000);
                let start = match random.u8(..30) {
                    0 => random.u64(..size),
                    1 => offsets[reader] + random.u64(..4 * READ_BYTES),
                    _ => offsets[reader],
                };
                let (first, end) = (reader as u64 / 2 * 7, start + random.u64(1..=READ_BYTES));
                let data = ahead.read(&fetcher, file(first..first + size), start..end).await.unwrap();
                assert!(data == content(first + start..first + end.min(size)), "seed {seed}");
                offsets[reader] = end;
            }
        }
    }

    #[tokio::test]
    async fn little_is_fetched_past_a_part_of_a_terabyte() {
        for (reads, percent_max) in [(1, 100), (100, 120), (1000, 110)] {
            let (store, mut ahead) = (Arc::new(Endless::default()), ReadAhead::default());
            let fetcher = Arc::new(Fetcher::new(store.clone(), 1 << 30));
            for start in (0..reads).map(|read| (1 << 39) + read * READ_BYTES) {
                ahead.read(&fetcher, file(0..1 << 40), start..start + READ_BYTES).await.unwrap();
            }
            let percent = store.0.load(Relaxed) * 100 / (reads * READ_BYTES);
            assert!(percent <= percent_max && (reads == 1 || percent > 100), "{percent}% after {reads} reads");
        }
    }
}
