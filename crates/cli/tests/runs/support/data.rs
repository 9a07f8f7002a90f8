//! Inputs, and the answers worked out without the engine.

use std::io::Write;
use std::process::{Command, Stdio};

pub const MIB: usize = 1 << 20;
/// What `nested.flow` does to each byte: xor with 1, 2, 3 and 4.
pub const NESTED_MASK: u8 = 4;

/// What `random_bytes(size, seed)` is defined to give.
pub fn noise(size: usize, seed: u64) -> Vec<u8> {
    let mut bytes = vec![0; size];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

pub fn xor(mut bytes: Vec<u8>, mask: u8) -> Vec<u8> {
    let (words, rest) = bytes.as_chunks_mut::<16>();
    let wide_mask = u128::from_ne_bytes([mask; 16]);
    words.iter_mut().for_each(|word| *word = (u128::from_ne_bytes(*word) ^ wide_mask).to_ne_bytes());
    rest.iter_mut().for_each(|byte| *byte ^= mask);
    bytes
}

/// In hex and with a line end, according to `sha256sum`.
pub fn sha256(bytes: &[u8]) -> String {
    let mut tool = Command::new("sha256sum").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    tool.stdin.take().unwrap().write_all(bytes).unwrap();
    format!("{}\n", str::from_utf8(&tool.wait_with_output().unwrap().stdout[..64]).unwrap())
}

/// Each number on a line of its own.
pub fn numbered_lines(numbers: std::ops::Range<usize>) -> String {
    numbers.map(|number| format!("{number}\n")).collect()
}

/// Doesn't print megabytes when it fails.
#[track_caller]
pub fn assert_same(seen: &[u8], expected: &[u8]) {
    if seen != expected {
        let offset = seen.iter().zip(expected).take_while(|(one, other)| one == other).count();
        panic!("{} bytes instead of {}, which differ from offset {offset}", seen.len(), expected.len());
    }
}

/// Checks that `unrepeatable.flow` saved the whole of one attempt in `out`, and gives that attempt's number.
#[track_caller]
pub fn assert_one_build(folder: &super::Folder) -> String {
    let artifact = folder.text("out/artifact");
    let first_line = artifact.split_inclusive('\n').next().unwrap();
    assert_same(artifact.as_bytes(), first_line.repeat(40 * 100_000).as_bytes());
    assert_eq!(folder.text("out/artifact.sha256"), sha256(artifact.as_bytes()));
    assert_eq!(folder.files("out"), ["artifact", "artifact.sha256"]);
    first_line.into()
}
