use super::*;
use crate::checkpoints::Span;
use crate::outbox::Outbox;
use crate::wire::Body;
use crate::{Action, Limits, Message};
use bytes::Bytes;

const READERS: u64 = 1000;
const CHUNKS: u64 = 12;
const STEP: Time = Time::from_millis(10);
/// Readers ask for a chunk at any time within this many steps, as they do on a starved machine.
const STEPS_A_CHUNK: u64 = 151;

fn peer(id: EngineId) -> Peer {
    Peer { id, address: ([127, 0, 0, 1], 1).into() }
}

/// For each chunk, whom each reader was pointed to. Those that `leave` do so half way.
fn suppliers(leave: impl Fn(EngineId) -> bool) -> Vec<BTreeMap<EngineId, Option<EngineId>>> {
    let mut shelf = Shelf::new(peer(0), Limits::new(256 << 20, 1 << 30), Time::from_secs(15), Time::ZERO);
    let (bytes, mut readers) = (Bytes::from("chunk"), Vec::from_iter(1..=READERS));
    Vec::from_iter((0..CHUNKS).map(|offset| {
        if offset == CHUNKS / 2 {
            readers.extract_if(.., |reader| leave(*reader)).for_each(|reader| shelf.on_gone(reader));
        }
        let name = ChunkName { engine: 0, log: 1, offset };
        let _held = shelf.shelve(name, Span::of(&bytes), &bytes, true);
        for step in 0..STEPS_A_CHUNK {
            shelf.set_time(shelf.now + STEP);
            let due = readers.iter().filter(|&reader| reader * (offset * 37 + 1) % STEPS_A_CHUNK == step);
            due.for_each(|&reader| shelf.on_fetch(peer(reader), name, Asking::MayRedirect));
            shelf.tick();
        }
        let notes = std::mem::take(&mut shelf.notes);
        let supplier = |note: &Note| if let Note::Redirect { to, .. } = note { Some(to.id) } else { None };
        readers.iter().map(|id| (*id, notes.get(id).and_then(|(_, notes)| notes.iter().find_map(supplier)))).collect()
    }))
}

fn assert_is_a_shallow_tree(chunk: &BTreeMap<EngineId, Option<EngineId>>) {
    assert!(chunk.values().filter(|supplier| supplier.is_none()).count() <= 10);
    for &reader in chunk.keys() {
        assert!(std::iter::successors(Some(reader), |it| chunk[it]).nth(SHORT_LENGTH_MAX + 16).is_none());
        assert!(chunk.values().filter(|&&supplier| supplier == Some(reader)).count() <= FOLLOWERS_MAX);
    }
}

#[test]
fn uneven_readers_in_a_long_line_keep_their_suppliers() {
    let chunks = suppliers(|_| false);
    assert_is_a_shallow_tree(&chunks[0]);
    assert!(chunks.iter().all(|chunk| *chunk == chunks[0]));
}

#[test]
fn only_the_followers_of_those_that_leave_a_long_line_move() {
    let leaves = |reader| reader % 10 == 3;
    let chunks = suppliers(leaves);
    let (first, last) = (&chunks[0], chunks.last().unwrap());
    assert_is_a_shallow_tree(last);
    assert!(last.iter().all(|(reader, supplier)| first[reader] == *supplier || first[reader].is_none_or(leaves)));
}

/// How long it takes until each reader has its chunks, which it asks for in its own order. With `is_full` it has the memory to
/// ask for only one at a time. With `has_detours` the holder misses their first asks, and each is sent round it to the next.
fn time_to_fetch(orders: [[u64; 3]; 3], is_full: bool, has_detours: bool) -> Time {
    let limits = Limits::new(256 << 20, 1 << 30);
    let memory = if is_full { limits.buffer_bytes } else { 0 };
    let mut shelves = Vec::from_iter((0..=3).map(|id| Shelf::new(peer(id), limits.clone(), Time::MAX / 2, Time::ZERO)));
    let (name, bytes) = (|offset| ChunkName { engine: 0, log: 1, offset }, Bytes::from("chunk"));
    let mut held = Vec::new();
    for (reader, order) in (1..).zip(orders) {
        for offset in order {
            let reference = shelves[0].shelve(name(offset), Span::of(&bytes), &bytes, true);
            let loan = shelves[0].lend(&reference, peer(reader));
            held.extend([reference, shelves[reader as usize].borrow(peer(0), &loan)]);
            shelves[reader as usize].fetch_soon(name(offset));
        }
    }
    let mut now = Time::ZERO;
    while !shelves.iter().all(|shelf| (0..3).all(|offset| shelf.bytes(name(offset)).is_some())) {
        now += STEP;
        let mut sent = Vec::new();
        for shelf in &mut shelves {
            let mut outbox = Outbox::new(shelf.me, peer(0));
            shelf.set_time(now);
            shelf.tick();
            shelf.work(&mut outbox, memory, false);
            sent.extend(std::iter::from_fn(|| outbox.poll()).map(|action| (shelf.me, action)));
        }
        for (reader, order) in (1..).zip(orders).filter(|_| has_detours && now == STEP) {
            sent.clear();
            shelves[reader as usize].on_note(peer(0), Note::Detour { name: name(order[0]), to: peer(reader % 3 + 1) });
        }
        for (from, action) in sent {
            let Action::Send { to, message: Message(body) } = action else { continue };
            let shelf = &mut shelves[to.id as usize];
            match body {
                Body::Lending(notes) => notes.into_iter().for_each(|note| shelf.on_note(from, note)),
                Body::Chunks { portions, pieces } => {
                    shelf.on_chunks(from, portions, pieces, &mut Default::default()).unwrap();
                }
                _ => unreachable!("a shelf sends nothing else"),
            }
        }
    }
    now
}

#[test]
fn readers_that_ask_in_any_order_never_wait_in_a_circle() {
    const ORDERS: [[u64; 3]; 6] = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    for orders in (0..6 * 6 * 6).map(|number| [number / 36, number / 6 % 6, number % 6].map(|at| ORDERS[at])) {
        for (is_full, has_detours) in [(false, false), (true, false), (true, true)] {
            let time = time_to_fetch(orders, is_full, has_detours);
            assert!(time < 10 * OVERTAKING_PATIENCE, "{time:?} for {orders:?}, {is_full}, {has_detours}");
        }
    }
}
