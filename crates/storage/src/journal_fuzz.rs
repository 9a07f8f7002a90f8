//! Journals with random damage, some of it behind valid checksums.

use fastrand::Rng;
use offshoot_state::encoding::encode;
use offshoot_state::folder::JOURNAL;
use offshoot_state::journal::{Entry, Header, frames};
use offshoot_state::prefix::Prefix;
use offshoot_state::reads::identities::Identities;
use offshoot_state::sink_state::{Kind, SinkState};

const ROUNDS: usize = 10_000;

fn payloads() -> Vec<Vec<u8>> {
    let first = SinkState::new(7, Kind::Tree, "out".into());
    let received = Prefix::default().then(b"abc");
    let state = SinkState { received, open_file: Some(("head".into(), received)), ..first.clone() };
    let entries = [
        Entry::Begin(Header { run_id: 1, created_ns: 2, base: b"base".into(), run: b"run".into(), ledger_len: 0 }),
        Entry::Opened { state: first, staging: b"staging".into() },
        Entry::Record(b"record"),
        Entry::Source { key: 1, identity: 2 },
        Entry::Listed { key: 1, first: 0, identities: vec![1, 2, 3] },
        Entry::Commit { record: b"commit", acks: vec![state.clone().into()] },
        Entry::Published(state.clone()),
        Entry::Printed(3),
        Entry::Settled(state),
        Entry::Incarnation(2),
    ];
    entries.iter().map(encode).collect()
}

/// Each frame says that all before it was durable.
fn journal_of(payloads: &[Vec<u8>]) -> Vec<u8> {
    payloads.iter().fold(frames::MAGIC.to_vec(), |file, payload| {
        let frame = [&frames::header(file.len() as u64, file.len() as u64, &[payload]).unwrap()[..], payload].concat();
        [file, frame].concat()
    })
}

fn mutate(bytes: &mut Vec<u8>, random: &mut Rng) {
    let at = random.usize(..=bytes.len());
    let (end, value) =
        (bytes.len().min(at + random.usize(..4)), [0xff, random.u8(..), random.u8(..12)][random.usize(..3)]);
    bytes.splice(at..end, vec![value; [0, 1, 1, 9][random.usize(..4)]]);
}

#[test]
fn a_damaged_journal_is_refused_or_gives_what_was_written() {
    let (folder, written, mut random) = (tempfile::tempdir().unwrap(), payloads(), Rng::with_seed(1));
    for _ in 0..ROUNDS {
        let (mut file, mut read) = (journal_of(&written), Vec::new());
        (0..random.usize(1..4)).for_each(|_| mutate(&mut file, &mut random));
        std::fs::write(folder.path().join(JOURNAL), &file).unwrap();
        if offshoot_state::journal::read(folder.path(), |entry| read.push(encode(entry))).is_ok() {
            assert!(written.starts_with(&read));
        }
    }
}

#[test]
fn entries_of_any_content_are_read_or_refused() {
    let (folder, mut random, mut accepted) = (tempfile::tempdir().unwrap(), Rng::with_seed(2), 0);
    for _ in 0..ROUNDS {
        let (mut payloads, mut identities) = (payloads(), Identities::new(folder.path()));
        let chosen = random.usize(..payloads.len());
        (0..random.usize(1..3)).for_each(|_| mutate(&mut payloads[chosen], &mut random));
        std::fs::write(folder.path().join(JOURNAL), journal_of(&payloads)).unwrap();
        let is_read = offshoot_state::journal::read(folder.path(), |entry| identities.recall(entry)).is_ok();
        assert_eq!(crate::status::outputs(folder.path()).is_ok(), is_read);
        accepted += usize::from(is_read);
    }
    assert!((ROUNDS / 10..ROUNDS * 9 / 10).contains(&accepted), "{accepted} were accepted");
}
