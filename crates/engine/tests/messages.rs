//! Whatever bytes a peer sends, decoding them doesn't panic, and takes memory in proportion to them.

use bytes::Bytes;
use fastrand::Rng;
use offshoot_core::Message;
use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const ROUNDS: usize = 400_000;
const CORPUS_MAX: usize = 4000;
const INPUT_BYTES_MAX: usize = 600;
/// `serde` trusts a list's stated length up to this much, and lists are nested.
const ALLOCATION_BYTES_MAX: usize = 1 << 20;

static LARGEST_ALLOCATION: AtomicUsize = AtomicUsize::new(0);

struct Watched;

#[global_allocator]
static ALLOCATOR: Watched = Watched;

// SAFETY: every call is passed on unchanged.
unsafe impl GlobalAlloc for Watched {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LARGEST_ALLOCATION.fetch_max(layout.size(), Relaxed);
        // SAFETY: the caller keeps the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: it came from `System`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Small numbers are valid tags and lengths, and runs of `0xff` are huge ones.
fn mutate(bytes: &mut Vec<u8>, random: &mut Rng) {
    let at = random.usize(..=bytes.len());
    let end = bytes.len().min(at + random.usize(..3));
    let inserted = match random.u8(..8) {
        0 => vec![0xff; random.usize(1..10)],
        1 => vec![random.u8(..)],
        2 => bytes[random.usize(..=at)..at].to_vec(),
        3 | 4 => [vec![random.u8(..16)], vec![0; random.usize(..24)]].concat(),
        _ => vec![random.u8(..8); random.usize(..3)],
    };
    bytes.splice(at..end, inserted);
    bytes.truncate(INPUT_BYTES_MAX);
}

#[test]
fn mutated_messages_are_refused_or_survive_a_round_trip() {
    let (mut random, mut corpus, mut decoded) = (Rng::with_seed(1), vec![vec![]], 0);
    for _ in 0..ROUNDS {
        let mut bytes = corpus[random.usize(..corpus.len())].clone();
        (0..random.usize(1..4)).for_each(|_| mutate(&mut bytes, &mut random));
        let Some(message) = Message::decode(Bytes::from(bytes.clone())) else { continue };
        let encoded = message.encode().concat();
        assert_eq!(Message::decode(encoded.clone().into()).unwrap().encode().concat(), encoded);
        decoded += 1;
        // Inputs of a new kind or length reach further into the format.
        let is_like = |known: &Vec<u8>| known.len() == bytes.len() && known.get(..3) == bytes.get(..3);
        if corpus.len() < CORPUS_MAX && !corpus.iter().any(is_like) {
            corpus.push(bytes);
        }
    }
    assert!(decoded > ROUNDS / 100 && corpus.len() > 500, "only {decoded} decoded, of {} kinds", corpus.len());
    assert!(LARGEST_ALLOCATION.load(Relaxed) <= ALLOCATION_BYTES_MAX);
}
