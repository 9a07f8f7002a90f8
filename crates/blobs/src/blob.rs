//! One file from elsewhere, such as a layer of an image, which the engines of a run pass along a line as it comes.
//!
//! Nothing here checks its bytes. Its user does, once it has them all.

use crate::exchange::{Exchange, HOLD_MAX, Membership, REPLY_BYTES, Reply, Wish};
use crate::following::{Asker, Follower};
use crate::stamps::Stamp;
use crate::store::{self, STAMPS};
use crate::{damaged, encode, parallel, short_hash};
use offshoot_os::{file_identity, random_id, read_at, write_at};
use parking_lot::{Condvar, Mutex};
use std::fs::{self, File};
use std::io::{self, Seek};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

const CONTENT: &str = "content";

/// Others can fetch it for as long as this lives. Every method blocks.
pub struct Blob {
    prefix: Arc<Prefix>,
    membership: Option<Membership>,
}

/// As much of a blob as has come.
pub struct Prefix {
    file: File,
    len: Mutex<u64>,
    has_grown: Condvar,
}

impl Prefix {
    fn set_len(&self, len: u64) {
        *self.len.lock() = len;
        self.has_grown.notify_all();
    }

    pub fn read(&self, range: Range<u64>) -> io::Result<Reply> {
        if self.has_grown.wait_while_for(&mut self.len.lock(), |len| *len < range.end, HOLD_MAX).timed_out() {
            return Ok(Reply::NotYet);
        }
        let len = range.end.saturating_sub(range.start).min(REPLY_BYTES as u64);
        Ok(Reply::Parts(vec![read_at(&self.file, range.start, len as usize)?.into()]))
    }
}

impl Blob {
    /// `file` holds its first `len` bytes. Blobs with one `name` have the same content.
    pub fn new(exchange: Option<&Arc<Exchange>>, name: &str, file: File, len: u64) -> Self {
        let prefix = Arc::new(Prefix { file, len: len.into(), has_grown: Condvar::new() });
        let (snapshot, checkout) = (short_hash(name.as_bytes()), random_id());
        exchange.inspect(|exchange| _ = exchange.prefixes.lock().insert(checkout, prefix.clone()));
        Self { prefix, membership: exchange.cloned().map(|exchange| Membership { exchange, snapshot, checkout }) }
    }

    /// Offers the one that the host has kept, if there is one.
    pub fn offer_kept(exchange: &Arc<Exchange>, name: &str) -> Option<Self> {
        let item = exchange.store.blob(short_hash(name.as_bytes()))?;
        let Ok((file, len)) = open_unchanged(&item) else {
            store::remove(&item);
            return None;
        };
        let blob = Self::new(Some(exchange), name, file, len);
        let &Membership { snapshot, checkout, .. } = blob.membership.as_ref()?;
        exchange.tell_root(snapshot, Wish::Join(exchange.member(checkout, None), None));
        Some(blob)
    }

    /// Takes as much of its start as other engines can give.
    pub fn follow(&self, whole_len: u64, is_wanted: &(dyn Fn() -> bool + Sync)) {
        let Some(&Membership { ref exchange, snapshot, checkout }) = self.membership.as_ref() else { return };
        let Ok(follower) = Follower::join(Asker { exchange, snapshot, is_wanted }, checkout, None) else { return };
        let copy = |start: u64| {
            let end = whole_len.min(start + REPLY_BYTES as u64);
            match follower.ask(|provider| Wish::Bytes(provider, start..end))?.as_deref() {
                Some([bytes]) if bytes.len() as u64 == end - start => write_at(self.file(), start, bytes).map(|()| end),
                _ => damaged(),
            }
        };
        // Several blobs are fetched at once.
        let (threads, starts) = (exchange.window / 2, (0..whole_len).step_by(REPLY_BYTES));
        _ = parallel::in_order(threads, starts.map(Ok), copy, |end| {
            self.prefix.set_len(end);
            Ok(())
        });
    }

    fn file(&self) -> &File {
        &self.prefix.file
    }

    pub fn filled_bytes(&self) -> u64 {
        *self.prefix.len.lock()
    }

    /// Reads what has come. There may be one reader at a time.
    pub fn reader(&self) -> io::Result<impl io::Read + use<>> {
        let mut file = self.file().try_clone()?;
        file.rewind().map(|()| io::Read::take(file, self.filled_bytes()))
    }

    pub fn append(&self, bytes: &[u8]) -> io::Result<()> {
        let end = self.filled_bytes();
        write_at(self.file(), end, bytes).map(|()| self.prefix.set_len(end + bytes.len() as u64))
    }

    pub fn start_again(&self) {
        self.prefix.set_len(0);
    }

    /// Copies it to the host's store, if that has room. It must be whole, and checked.
    pub fn keep(&self) {
        let Some(Membership { exchange, snapshot, .. }) = &self.membership else { return };
        exchange.store.keep_blob(*snapshot, self.filled_bytes(), |item| {
            let mut copy = File::create_new(item.join(CONTENT))?;
            io::copy(&mut self.reader()?, &mut copy)?;
            fs::write(item.join(STAMPS), encode(&Stamp::of(&file_identity(&copy.metadata()?))))
        });
    }
}

/// With its length. One that has changed would send all who fetch it to its origin.
fn open_unchanged(item: &Path) -> io::Result<(File, u64)> {
    let found = item.join(CONTENT).symlink_metadata()?;
    if fs::read(item.join(STAMPS))? != encode(&Stamp::of(&file_identity(&found))) {
        return damaged();
    }
    Ok((File::open(item.join(CONTENT))?, found.len()))
}
