//! Lets other threads hash a command's streams, so that the core needn't go over their bytes.
//!
//! The core queues large pieces, and offers a [`Hashing`] to its driver. It hashes whatever is still queued itself if it needs
//! the result, or if too much waits. So the result never depends on whether or when the driver takes an offer up.

use offshoot_graph::{Piece, StreamDigest};
use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

/// Less is hashed in the time that it takes to wake a thread.
const QUEUED_PIECE_BYTES_MIN: usize = 64 << 10;

/// What waits to be hashed on one engine.
#[derive(Clone, Debug)]
pub(crate) struct HashBacklog {
    bytes: Arc<AtomicU64>,
    bytes_max: u64,
}

impl HashBacklog {
    pub fn new(bytes_max: u64) -> Self {
        Self { bytes: Arc::default(), bytes_max }
    }

    fn has_room_for(&self, piece: &Piece) -> bool {
        self.bytes.load(Relaxed) + piece.size() as u64 <= self.bytes_max
    }
}

/// The digest of one stream, with the pieces that it has yet to take.
#[derive(Debug)]
pub struct Hashing(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    /// Only its holder takes from the queue, which keeps the pieces in order.
    digest: Mutex<StreamDigest>,
    queue: Mutex<Queue>,
    backlog: HashBacklog,
}

#[derive(Debug, Default)]
struct Queue {
    pieces: VecDeque<Piece>,
    is_offered: bool,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under it")
}

impl Hashing {
    pub(crate) fn new(digest: StreamDigest, backlog: HashBacklog) -> Self {
        Self(Arc::new(Shared { digest: digest.into(), queue: Mutex::default(), backlog }))
    }

    /// Gives an offer for the driver, unless an earlier one covers the piece.
    pub(crate) fn add(&self, piece: &Piece) -> Option<Self> {
        let (mut queue, backlog) = (lock(&self.0.queue), &self.0.backlog);
        let is_worth_it = piece.size() >= QUEUED_PIECE_BYTES_MIN || !queue.pieces.is_empty();
        if !is_worth_it || !backlog.has_room_for(piece) {
            drop(queue);
            self.caught_up().add(piece);
            return None;
        }
        backlog.bytes.fetch_add(piece.size() as u64, Relaxed);
        queue.pieces.push_back(piece.clone());
        (!std::mem::replace(&mut queue.is_offered, true)).then(|| Self(self.0.clone()))
    }

    /// The digest of all that has been added.
    pub(crate) fn caught_up(&self) -> MutexGuard<'_, StreamDigest> {
        let mut digest = lock(&self.0.digest);
        while let Some(piece) = self.0.next() {
            digest.add(&piece);
        }
        digest
    }

    /// Hashes until the queue is empty.
    pub fn run(self) {
        drop(self.caught_up());
    }
}

impl Shared {
    fn next(&self) -> Option<Piece> {
        let mut queue = lock(&self.queue);
        queue.is_offered &= !queue.pieces.is_empty();
        queue.pieces.pop_front().inspect(|piece| _ = self.backlog.bytes.fetch_sub(piece.size() as u64, Relaxed))
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        while self.next().is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_digest_is_the_same_whichever_offers_are_taken_up() {
        let data = bytes::Bytes::from_iter((0..300_000_u32).map(|at| (at % 251) as u8));
        let piece =
            |at: usize| if at % 7 == 6 { Piece::FileEnd } else { Piece::Data(data.slice(at * 7919 % data.len()..)) };
        let (pieces, mut wanted) = (Vec::from_iter((0..200).map(piece)), StreamDigest::default());
        pieces.iter().for_each(|piece| wanted.add(piece));
        for one_in in [1, 2, usize::MAX] {
            let backlog = HashBacklog::new(1 << 20);
            let hashing = Hashing::new(StreamDigest::default(), backlog.clone());
            std::thread::scope(|scope| {
                for (number, offer) in (1..).zip(pieces.iter().filter_map(|piece| hashing.add(piece))) {
                    assert!(backlog.bytes.load(Relaxed) <= backlog.bytes_max);
                    if number % one_in == 0 {
                        scope.spawn(|| offer.run());
                    }
                }
                assert_eq!(hashing.caught_up().content(), wanted.content());
            });
            assert!(hashing.add(&pieces[0]).is_some());
            drop(hashing);
            assert_eq!(backlog.bytes.load(Relaxed), 0);
        }
    }
}
