//! No cut, room or restart changes what any built-in gives.

use crate::harness::{Call, REGISTRY, builtin};
use crate::values::*;
use fastrand::Rng;
use offshoot_graph::BinaryOp::{Add, Less, Remainder};
use offshoot_graph::Expr::{self, Const, Var};
use offshoot_graph::file::FilePlaces;
use offshoot_graph::{FileHeader, FileKind, Function, Shape, Type, Value};
use offshoot_treatment::{Fails, Takes};
use std::collections::{BTreeMap, BTreeSet};

const SEEDS: u64 = 40;
const UNSAVED: [&str; 12] = [
    "_digest",
    "_evaluate",
    "_extent",
    "_fail",
    "_failure",
    "_starts",
    "_verdict",
    "fold_by",
    "group_by",
    "join_by",
    "outer_join_by",
    "sort_by",
];

fn some_noise(random: &mut Rng, bits_max: u32) -> Vec<u8> {
    let bits = random.u32(0..=bits_max);
    let length = random.usize(..1 << bits);
    noise(random, length)
}

fn some_files(random: &mut Rng) -> Stream {
    let one = |number| {
        let path = format!("{}/{number}", "d".repeat(random.usize(1..150)));
        match random.u8(..6) {
            0 => file(path, FileKind::Symlink, 0o777, "t".repeat(random.usize(1..150))),
            1 => file(path, FileKind::Folder, 0o755, ""),
            _ => file(path, FileKind::File, 0o644, some_noise(random, 12)),
        }
    };
    Stream::of_files(&(0..8).map(one).collect::<Vec<_>>())
}

/// The generic built-ins, over one kind of item. `number_of` gives an `Int` for the item in a variable.
fn over_items(input: &Stream, other: &Stream, number_of: fn(u32) -> Expr, random: &mut Rng) -> Vec<Call> {
    let same = || input.shape.clone();
    let key = |variable| binary(number_of(variable), Remainder, Const(int(61)));
    let block = || Shape::Block(Type::Int);
    let mut calls = vec![
        builtin("_copy", [input], same()),
        builtin("_enter", [input], same()),
        builtin("_recover", [input], same()),
        builtin("_until", [input, other], same()),
        builtin("_salvage", [input], same()),
        builtin("_unless", [input, other], same()),
        builtin("_failures", [input, input, other], same()).arg(int(2)),
        builtin("concat", [input, input, input], same()),
        builtin("take", [input], same()).arg(int(random.i64(0..12))),
        builtin("skip", [input], same()).arg(int(random.i64(0..12))),
        builtin("count", [input], block()),
        builtin("first", [input], block()),
        builtin("collect", [input], block()).limit(random.usize(..100_000)),
        builtin("enumerate", [input], OTHER),
        builtin("batches", [input], OTHER).arg(int(random.i64(1..12))),
        builtin("zip", [input, other], OTHER),
        builtin("zip", [other, input], OTHER),
        builtin("to_json", [input], BYTES),
        builtin("map", [input], same()).lambda(Var(0)),
        builtin("map", [input], STRINGS).lambda(Expr::Interpolate(vec![Const(text("> ")), Var(0)])),
        builtin("filter", [input], same()).lambda(binary(key(0), Less, Const(int(30)))),
        builtin("fold", [input], block()).arg(int(0)).lambda(binary(Var(1), Add, number_of(2))),
        builtin("sort_by", [input], same()).lambda(key(0)).limit(8000),
        builtin("group_by", [input], OTHER).lambda(key(0)).limit(8000),
        builtin("fold_by", [input], OTHER).arg(int(0)).lambda(key(1)).lambda(binary(Var(1), Add, number_of(2))),
        builtin("join_by", [input, other], OTHER).lambda(key(0)).lambda(Var(0)).limit(8000),
        builtin("outer_join_by", [input, other], OTHER).lambda(key(0)).lambda(Var(0)).limit(8000),
    ];
    // These are told where their files are: see `over_kept_files`.
    calls.retain(|call| {
        input.shape != FILES || REGISTRY.get(call.name).is_some_and(|it| it.takes != Takes::FilesToKeep)
    });
    calls
}

fn over_kept_files(files: &Stream, ints: &Stream, random: &mut Rng) -> Vec<Call> {
    use Type::{File, Int};
    let places = |types: &[&Type]| Const(list(types.iter().map(|ty| FilePlaces::of(ty).0).collect::<Vec<_>>()));
    let pair = |left: &Type, right: &Type| Type::Record(vec![("a".into(), left.clone()), ("b".into(), right.clone())]);
    let (batch, option, size) = (Type::List(File.into()), Type::Option(File.into()), || field(0, 4));
    let batching = builtin("batches", [files], FILES).arg(int(random.i64(1..4))).lambda(places(&[&File, &batch]));
    let batches = batching.run();
    let flattening = builtin("flatten", [&batches], FILES).lambda(places(&[&batch, &File]));
    assert!(flattening.run() == *files);
    let joined = places(&[&File, &File, &pair(&option, &option)]);
    vec![
        batching,
        flattening,
        builtin("enumerate", [&batches], FILES).lambda(places(&[&batch, &pair(&Int, &batch)])),
        builtin("skip", [&batches], FILES).arg(int(1)),
        builtin("count", [&batches], Shape::Block(Int)),
        builtin("zip", [ints, files], FILES).lambda(places(&[&Int, &File, &pair(&Int, &File)])),
        builtin("sort_by", [files], FILES).lambda(size()).lambda(places(&[&File, &File])),
        builtin("group_by", [files], FILES).lambda(field(0, 1)).lambda(places(&[&File, &pair(&batch, &Int)])),
        builtin("outer_join_by", [files, files], FILES).lambda(size()).lambda(field(0, 2)).lambda(joined),
        builtin("inside", [&builtin("under", [files], FILES).arg(text("d")).run()], FILES).arg(text("d/dd")),
        builtin("inside", [files], FILES).arg(text(".")),
        builtin("_sized", [files], FILES),
    ]
}

/// Entries for `_order` that each name the next. The last names the first this many times.
fn chain_of_items(count: i64, cycles: usize) -> Stream {
    let after = |n| if n < count { vec![text(format!("{}", n + 1))] } else { vec![text("0"); cycles] };
    let fields = [("after", Type::List(Type::String.into())), ("item", Type::Int), ("label", Type::String)];
    let shape = Shape::Stream(Type::Record(fields.map(|(name, ty)| (name.into(), ty)).into()));
    Stream::of_items(shape, (0..=count).map(|n| record([list(after(n)), int(n), text(format!("{n}"))])))
}

fn sparse_file(random: &mut Rng) -> Stream {
    let (mut header, mut body) = (FileHeader::plain("sparse"), Vec::new());
    for _ in 0..random.u8(..5) {
        body.extend(some_noise(random, 9));
        let offset = body.len() as u64 + header.layout.hole_bytes();
        header.layout.holes.push(offshoot_graph::Hole { offset, length: random.u64(1..3000) });
    }
    Stream::of_files(&[(header, [body, some_noise(random, 3)].concat())])
}

fn calls(random: &mut Rng) -> Vec<Call> {
    let (data, files) = (Stream::of_bytes(some_noise(random, 15)), some_files(random));
    let strings = Stream::of_items(STRINGS, (0..random.u32(..200)).map(|_| text(some_noise(random, 9))));
    let ints = Stream::of_items(INTS, (0..random.u32(..200)).map(|_| int(random.i64(0..256))));
    let lists = Stream::of_items(
        Shape::Stream(Type::List(Type::Int.into())),
        ints.items().chunks(3).map(|chunk| list(chunk.to_vec())),
    );
    let twice = |name, level| {
        let frame = builtin(name, [&data], BYTES).arg(int(level)).run();
        builtin("concat", [&frame, &frame], BYTES).run()
    };
    let size = int(random.i64(1..600));
    let mut calls = vec![
        builtin("range", [], INTS).arg(size.clone()),
        builtin("items", [], STRINGS).arg(list(strings.items())),
        builtin("items", [], BYTES).arg(list(ints.items())),
        builtin("_fail", [], INTS).arg(text("why")),
        builtin("_failure", [], OTHER).arg(text("why")),
        builtin("_evaluate", [], Shape::Block(Type::Bool)).arg(size.clone()).lambda(Var(0)),
        builtin("_starts", [], Shape::Block(Type::Bool)).arg(size.clone()).arg(text("chunks")),
        builtin("_order", [&chain_of_items(random.i64(1..300), 0)], OTHER),
        builtin("_whole_files", [&files], FILES).limit(1000),
        builtin("flatten", [&lists], INTS),
        builtin("_widen", [&data], INTS),
        builtin("_narrow", [&ints], BYTES),
        builtin("lines", [&data], STRINGS).limit(random.usize(20..200)),
        builtin("unlines", [&strings], BYTES),
        builtin("text", [&data], Shape::Block(Type::String)),
        builtin("bytes", [], BYTES).arg(text(data.bytes())),
        builtin("parse_json", [&builtin("to_json", [&ints], BYTES).run()], INTS),
        builtin("parse_csv", [&data], Shape::Stream(Type::List(Type::String.into()))).arg(text("")),
        builtin("chunks", [&data], FILES).arg(size.clone()),
        builtin("chunks_at", [&data], FILES).arg(size.clone()).arg(text(&"\naab"[random.usize(..4)..])),
        builtin("content_chunks", [&data], FILES).arg(size.clone()),
        builtin("file", [&data], FILES).arg(text("a/b")).arg(Value::Bool(true)),
        builtin("_refile", [&data], FILES).arg(FileHeader::plain("a").to_record()),
        builtin("under", [&files], FILES).arg(text("./to/here")),
        builtin("playlist", [&files], FILES).arg(text("list")).arg(int(2)).lambda(Expr::Interpolate(vec![field(2, 1)])),
        builtin("_verdict", [&Stream::of_bytes(br#"{"Ok":"ops"}"#.to_vec())], Shape::Block(Type::String)),
        builtin("_item", [&files], FILES),
        builtin("_extent", [&files], Shape::Block(Type::String)),
        builtin("_digest", [&files], Shape::Block(Type::String)),
        builtin("_digest", [&data], Shape::Block(Type::String)),
        builtin("_content", [&sparse_file(random)], BYTES),
        builtin("sha256", [&data], Shape::Block(Type::String)),
        builtin("blake3", [&data], Shape::Block(Type::String)),
        builtin("zstd", [&data], BYTES).arg(int(random.i64(-7..6))),
        builtin("gzip", [&data], BYTES).arg(int(random.i64(0..10))),
        builtin("unzstd", [&twice("zstd", 3)], BYTES),
        builtin("gunzip", [&twice("gzip", 6)], BYTES),
        builtin("tar", [&files], BYTES).limit(1000),
        builtin("untar", [&builtin("tar", [&files], BYTES).run()], FILES),
        builtin("xor", [&data], BYTES).arg(int(15)),
        builtin("random_bytes", [], BYTES).arg(size).arg(int(random.i64(..))),
    ];
    calls.extend(over_items(&strings, &ints, |variable| call(Function::Len, [Var(variable)]), random));
    calls.extend(over_items(&Stream::of_bytes(some_noise(random, 9)), &ints, Var, random));
    calls.extend(over_items(&files, &ints, |variable| call(Function::Len, [field(variable, 3)]), random));
    calls.extend(over_kept_files(&files, &ints, random));
    calls
}

#[test]
fn cuts_room_and_restarts_change_nothing() {
    // For each built-in that has succeeded, how often it did so from a saved state.
    let mut restores = BTreeMap::new();
    for seed in 0..SEEDS {
        let mut random = Rng::with_seed(seed);
        for call in calls(&mut random) {
            let rough = call.run_roughly(&mut random).map(|(output, trace)| {
                *restores.entry(call.name).or_insert(0) += trace.restores;
                output
            });
            assert!(rough == call.try_run(), "{} differs with seed {seed}", call.name);
        }
    }
    let needs_a_root = ["_approval", "run_url"];
    for name in REGISTRY.iter().map(|builtin| builtin.name()).filter(|name| !needs_a_root.contains(name)) {
        assert_eq!(restores.get(name).map(|count| *count > 0), Some(!UNSAVED.contains(&name)), "{name}");
    }
}

/// Such a state may give other output, which only the engine's digests can notice. But it must not panic or never end.
#[test]
fn a_damaged_state_is_refused_or_carried_on_from() {
    let mut restores = 0;
    for seed in 0..SEEDS {
        let mut random = Rng::with_seed(seed);
        for call in calls(&mut random).into_iter().map(Call::damaged) {
            restores += call.run_roughly(&mut random).map_or(0, |(_, trace)| trace.restores);
        }
    }
    assert!(restores > 1000, "only {restores} restarts");
}

/// With one byte changed, or cut short.
fn damaged(whole: &Stream, random: &mut Rng) -> Stream {
    let mut bytes = whole.bytes().to_vec();
    let place = random.usize(..bytes.len());
    match random.u8(..4) {
        0 => bytes.truncate(place),
        _ => bytes[place] ^= random.u8(1..),
    }
    Stream::of_bytes(bytes)
}

fn calls_that_may_fail(random: &mut Rng) -> Vec<Call> {
    let ints = Stream::of_items(INTS, (0..random.u32(1..90_000)).map(|_| int(random.i64(0..30_000))));
    let json = builtin("to_json", [&ints], BYTES).run();
    let strings = Stream::of_items(STRINGS, (0..200).map(|_| text([b'a', random.u8(..130)])));
    let numbers = Stream::of_bytes([b"n\n", &json.bytes()[..json.bytes().len().min(5000)]].concat());
    let packed = |name| builtin(name, [&json], BYTES).arg(int(1)).run();
    let share = |variable| binary(Const(int(7)), Remainder, Var(variable));
    let mut parted = FileHeader::plain("b");
    (parted.layout.same_as, parted.notes.origin) = (Some("a".into()), offshoot_graph::FileNotes::ANY_ARCHIVE);
    vec![
        builtin("gunzip", [&damaged(&packed("gzip"), random)], BYTES),
        builtin("unzstd", [&damaged(&packed("zstd"), random)], BYTES),
        builtin("untar", [&damaged(&builtin("tar", [&some_files(random)], BYTES).run(), random)], FILES),
        builtin("parse_csv", [&damaged(&numbers, random)], Shape::Stream(record_type([("n", Type::Int)])))
            .arg(text("")),
        builtin("parse_json", [&damaged(&json, random)], INTS),
        builtin("tar", [&Stream::of_files(&[file("c", FileKind::File, 0o644, "c"), (parted, Vec::new())])], BYTES),
        builtin("_content", [&Stream::of_files(&[(FileHeader::link("a", "b"), Vec::new())])], BYTES),
        builtin("under", [&some_files(random)], FILES).arg(text("a".repeat(4095))),
        builtin("inside", [&some_files(random)], FILES).arg(text("..")),
        builtin("outer_join_by", [&ints, &ints], OTHER).lambda(Var(0)).lambda(share(0)),
        builtin("to_json", [&strings], BYTES),
        builtin("first", [&Stream::of_items(INTS, [])], Shape::Block(Type::Int)),
        builtin("_evaluate", [], Shape::Block(Type::Bool)).arg(int(0)).lambda(share(0)),
        builtin("_starts", [], Shape::Block(Type::Bool)).arg(int(256)).arg(text("xor")),
        builtin("_order", [&chain_of_items(9, 1)], OTHER),
        builtin("_verdict", [&Stream::of_bytes(br#"{"Err":"refused"}"#.to_vec())], Shape::Block(Type::String)),
        builtin("sort_by", [&ints], INTS).lambda(share(0)),
        builtin("group_by", [&ints], OTHER).lambda(share(0)),
        builtin("join_by", [&ints, &ints], OTHER).lambda(Var(0)).lambda(share(0)),
        builtin("fold_by", [&ints], OTHER).arg(int(0)).lambda(Var(1)).lambda(share(2)),
        builtin("map", [&ints], INTS).lambda(share(0)),
        builtin("playlist", [&some_files(random)], FILES).arg(text("list")).arg(int(0)).lambda(Var(0)),
        builtin("filter", [&ints], INTS).lambda(binary(share(0), Less, Var(0))),
        builtin("fold", [&ints], Shape::Block(Type::Int)).arg(int(0)).lambda(share(2)),
    ]
}

#[test]
fn a_caught_failure_comes_at_one_place_with_one_message() {
    let mut failed = BTreeSet::new();
    for seed in 0..SEEDS {
        let mut random = Rng::with_seed(seed);
        for call in calls_that_may_fail(&mut random).into_iter().map(Call::caught) {
            let [plain, rough] = [call.run_with_room(1 << 20), call.run_roughly(&mut random)]
                .map(|result| result.map(|(output, trace)| (output, trace.failing)));
            assert!(rough == plain, "{} differs with seed {seed}", call.name);
            failed.extend(plain.is_ok_and(|(_, failing)| failing.is_some()).then_some(call.name));
        }
    }
    let catchable = REGISTRY.iter().filter(|builtin| matches!(builtin.fails, Fails::OnInput | Fails::InLambdas));
    assert_eq!(failed, catchable.map(|builtin| builtin.name()).collect());
}

#[test]
fn where_fold_by_fails_does_not_depend_on_the_memory_limit() {
    let ints = Stream::of_items(INTS, (0..3000).rev().map(int));
    let key = binary(Var(1), Remainder, Const(int(1000)));
    let fails_at_500 =
        binary(Var(2), Remainder, binary(binary(Var(2), Remainder, Const(int(1000))), Add, Const(int(-500))));
    let [roomy, tight] = [1 << 20, 4000].map(|limit| {
        let call = builtin("fold_by", [&ints], OTHER).arg(int(0)).lambda(key.clone()).lambda(fails_at_500.clone());
        let (output, trace) = call.limit(limit).caught().run_with_room(1 << 20).unwrap();
        (output.items(), trace.failing)
    });
    assert_eq!(roomy.0.len(), 500);
    assert_eq!(roomy.1, Some(offshoot_treatment::Failing::Own("2500 % 0 is a division by zero".into())));
    assert_eq!(roomy, tight);
}

#[test]
fn compressors_restart_between_frames() {
    let mut random = Rng::with_seed(1);
    for length in [2 << 20, (4 << 20) + 77] {
        let data = Stream::of_bytes(noise(&mut random, length));
        for name in ["zstd", "gzip"] {
            let call = builtin(name, [&data], BYTES).arg(int(1));
            assert!(call.run_roughly(&mut random).unwrap().0 == call.run(), "{name} differs for {length} bytes");
        }
    }
}

#[test]
fn what_expands_keeps_to_its_room() {
    const ROOM: usize = 4096;
    let zeros = Stream::of_bytes(vec![0; 3 << 20]);
    let packed = |name| builtin(name, [&zeros], BYTES).arg(int(6)).run();
    let ones = Stream::of_items(INTS, vec![int(1); 300]);
    for call in [
        builtin("unzstd", [&packed("zstd")], BYTES),
        builtin("gunzip", [&packed("gzip")], BYTES),
        builtin("gzip", [&zeros], BYTES).arg(int(0)),
        builtin("random_bytes", [], BYTES).arg(int(1 << 20)).arg(int(0)),
        builtin("range", [], INTS).arg(int(100_000)),
        builtin("map", [&ones], STRINGS).arg(text([b'x'; 1000])).lambda(Var(0)),
        builtin("join_by", [&ones, &ones], OTHER).lambda(Var(0)).lambda(Var(0)),
        builtin("tar", [&Stream::of_files(&[file("big", FileKind::File, 0o644, zeros.bytes())])], BYTES),
    ] {
        let (output, trace) = call.run_with_room(ROOM).unwrap();
        assert!(output.bytes().len() > 50 * ROOM && trace.step_bytes_max < 2 * ROOM, "{}", call.name);
    }
}

#[test]
fn the_reference_page_has_everything_that_a_program_can_call() {
    let page = offshoot_builtins::reference_page(&REGISTRY);
    for builtin in REGISTRY.iter() {
        assert_eq!(page.contains(builtin.signature), !builtin.is_hidden(), "{}", builtin.name());
    }
    assert!(Function::ALL.iter().flat_map(|function| function.signatures()).all(|signature| page.contains(signature)));
}
