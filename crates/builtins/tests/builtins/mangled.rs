//! Mangled input gives an output or a message, and the same one however it is cut.

use crate::harness::{Call, builtin};
use crate::values::*;
use fastrand::Rng;
use offshoot_graph::FileKind::{File as Plain, Folder, Symlink};
use offshoot_graph::{Shape, Type};

const ROUNDS: usize = 600;

/// Overwrites a few of the bytes that aren't padding.
fn check(sound: &[u8], letters: &[u8], call: impl Fn(Vec<u8>) -> Call) {
    let (mut random, mut accepted) = (Rng::with_seed(1), 0);
    let places: Vec<_> = (0..sound.len()).filter(|&place| sound[place] != 0).collect();
    for _ in 0..ROUNDS {
        let mut input = sound.to_vec();
        for _ in 0..random.usize(1..3) {
            input[*random.choice(&places).unwrap()] = *random.choice(letters).unwrap();
        }
        let call = call(input);
        let output = call.try_run();
        assert_eq!(call.run_roughly(&mut random).map(|(output, _)| output), output);
        accepted += usize::from(output.is_ok());
    }
    assert!((ROUNDS / 20..ROUNDS).contains(&accepted), "{accepted} were accepted");
}

#[test]
fn archives() {
    let files =
        [file("n/".repeat(60) + "n", Plain, 0o644, "x"), file("d", Folder, 0o755, ""), file("l", Symlink, 0o777, "d")];
    let sound = builtin("tar", [&Stream::of_files(&files)], BYTES).run().bytes();
    check(&sound, b"01257xgLK/. \0\x80\xff", |mut archive| {
        // With a wrong checksum, nothing else in a header would be read.
        for block in archive.chunks_mut(512).filter(|block| block[257..].starts_with(b"ustar")) {
            let mut header = tar::Header::from_byte_slice(block).clone();
            header.set_cksum();
            block.copy_from_slice(header.as_bytes());
        }
        builtin("untar", [&Stream::of_bytes(archive)], FILES)
    });
}

#[test]
fn json() {
    let sound = br#"{"a": [1000, 2e10], "by": {"120": 1.5, "-70": 1000}, "other": [{"x": "\u00e9 and more"}]}"#;
    let by = Type::Map(Type::Int.into(), Type::Duration.into());
    let shape = Shape::Stream(record_type([("a", Type::List(Type::Int.into())), ("by", Type::Option(by.into()))]));
    check(sound, b"0199e-.[]{}\",:\\ \n\xff", |line| builtin("parse_json", [&Stream::of_bytes(line)], shape.clone()));
}
