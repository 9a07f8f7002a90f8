//! What the built-ins over items and lines give.

use crate::harness::builtin;
use crate::values::*;
use offshoot_graph::BinaryOp::{Add, Divide, Greater};
use offshoot_graph::Expr::{self, Const, Var};
use offshoot_graph::{FileKind, Function, Value};

fn ints(numbers: impl IntoIterator<Item = i64>) -> Stream {
    Stream::of_items(INTS, numbers.into_iter().map(int))
}

#[test]
fn order_and_shape() {
    let (five, ab) = (builtin("range", [], INTS).arg(int(5)).run(), Stream::of_bytes("ab"));
    assert_eq!(five, ints(0..5));
    assert_eq!(builtin("range", [], INTS).arg(int(-1)).run(), ints([]));
    assert_eq!(builtin("take", [&five], INTS).arg(int(2)).run(), ints(0..2));
    assert_eq!(builtin("take", [&five], INTS).arg(int(0)).run(), ints([]));
    assert_eq!(builtin("skip", [&five], INTS).arg(int(2)).run(), ints(2..5));
    assert_eq!(builtin("skip", [&ab], BYTES).arg(int(1)).run().bytes(), b"b");
    assert_eq!(builtin("concat", [&five, &ints([]), &ints([5])], INTS).run(), ints(0..6));
    assert_eq!(builtin("count", [&ab], INTS).run(), ints([2]));
    assert_eq!(builtin("first", [&ab], INTS).run(), ints([97]));
    assert_eq!(builtin("collect", [&ab], OTHER).run().items(), [list([int(97), int(98)])]);
    assert_eq!(builtin("flatten", [&builtin("collect", [&ab], OTHER).run()], BYTES).run(), ab);
    assert_eq!(builtin("items", [], BYTES).arg(list([int(97), int(98)])).run(), ab);
    let numbered = [record([int(0), int(97)]), record([int(1), int(98)])];
    assert_eq!(builtin("enumerate", [&ab], OTHER).run().items(), numbered);
    assert_eq!(builtin("zip", [&five, &ab], OTHER).run().items(), numbered);
    builtin("first", [&ints([])], INTS).fails_with("empty");
    builtin("take", [&five], INTS).arg(int(-1)).fails_with("at least 0");
    builtin("_narrow", [&ints([256])], BYTES).fails_with("256 isn't a Byte");
}

#[test]
fn lambdas_see_captured_values() {
    assert_eq!(builtin("map", [&ints(0..3)], INTS).arg(int(7)).lambda(binary(Var(0), Add, Var(1))).run(), ints(7..10));
    let above = builtin("filter", [&ints(0..5)], INTS).arg(int(2)).lambda(binary(Var(1), Greater, Var(0)));
    assert_eq!(above.run(), ints(3..5));
    let pushed = binary(Var(1), Add, Expr::List(vec![Var(2)]));
    let all = builtin("fold", [&ints(0..500)], OTHER).arg(list([])).lambda(pushed);
    assert_eq!(all.run().items(), [list((0..500).map(int))]);
    all.limit(1000).is_over_limit("1000 bytes");
    builtin("map", [&ints([0])], INTS).lambda(binary(Const(int(1)), Divide, Var(0))).fails_with("division by zero");
}

#[test]
fn files_are_items_whose_bodies_follow_them() {
    let all = [("a.rs", "1"), ("b.md", "22"), ("c.rs", "")].map(|(path, body)| file(path, FileKind::File, 0o644, body));
    let files = Stream::of_files(&all);
    let is_rust = call(Function::EndsWith, [field(0, 3), Const(text(".rs"))]);
    assert_eq!(builtin("filter", [&files], FILES).lambda(is_rust).run().files(), [all[0].clone(), all[2].clone()]);
    assert_eq!(builtin("take", [&files], FILES).arg(int(2)).run().files(), all[..2]);
    assert_eq!(builtin("skip", [&files], FILES).arg(int(1)).run().files(), all[1..]);
    assert_eq!(builtin("count", [&files], INTS).run(), ints([3]));
    assert_eq!(builtin("map", [&files], STRINGS).lambda(field(0, 3)).run().items(), ["a.rs", "b.md", "c.rs"].map(text));
    let named = |path| builtin("file", [&Stream::of_bytes("")], FILES).arg(text(path)).arg(Value::Bool(true));
    assert_eq!(named("./a//b").run().files(), [file("a/b", FileKind::File, 0o755, "")]);
    named("../a").fails_with("`..`");
    named("/a").fails_with("absolute");
    named(".").fails_with("needs a name");
}

#[test]
fn lines_split_only_at_line_feeds() {
    let lines = |data: &str| builtin("lines", [&Stream::of_bytes(data)], STRINGS);
    let long = "x".repeat(240);
    let split = lines(&format!("\u{FEFF}a\r\n\n{long}\nlast")).run();
    assert_eq!(split.items(), ["\u{FEFF}a\r", "", &long, "last"].map(text));
    assert_eq!(builtin("unlines", [&split], BYTES).run().bytes(), format!("\u{FEFF}a\r\n\n{long}\nlast\n").as_bytes());
    assert_eq!(lines("a\n").run().items(), [text("a")]);
    assert_eq!(lines("").run().items(), []);
}

#[test]
fn large_values_are_refused_by_name() {
    let data = Stream::of_bytes("1234\n12345\n");
    builtin("lines", [&data], STRINGS).limit(4).is_over_limit("line 2");
    builtin("text", [&data], STRINGS).limit(10).is_over_limit("the text");
    assert_eq!(builtin("text", [&data], STRINGS).limit(11).run().items(), [text(data.bytes())]);
    builtin("collect", [&data], OTHER).limit(100).is_over_limit("the collected list");
}

#[test]
fn chunks_are_cut_where_promised() {
    let bodies = |files: Stream| files.files().into_iter().map(|(_, body)| text(body)).collect::<Vec<_>>();
    let chunks = |data| builtin("chunks", [&Stream::of_bytes(data)], FILES).arg(int(2)).run();
    assert_eq!(bodies(chunks("abcde")), ["ab", "cd", "e"].map(text));
    assert_eq!(
        chunks("abcd").files().into_iter().map(|file| file.0.path).collect::<Vec<_>>(),
        ["00000000", "00000001"]
    );
    assert_eq!(chunks("").files(), []);
    let at = |data, end| builtin("chunks_at", [&Stream::of_bytes(data)], FILES).arg(int(4)).arg(text(end)).run();
    assert_eq!(bodies(at("a\nb\ncdefg\nh\ni", "\n")), ["a\nb\n", "cdefg\n", "h\ni"].map(text));
    assert_eq!(bodies(at("a--b--cd--e", "--")), ["a--b--", "cd--", "e"].map(text));
    builtin("chunks", [&Stream::of_bytes("a")], FILES).arg(int(0)).fails_with("at least 1");
}

#[test]
fn content_chunks_survive_an_insertion() {
    let data = builtin("random_bytes", [], BYTES).arg(int(400_000)).arg(int(1)).run().bytes();
    let bodies = |data: &[u8]| {
        let files = builtin("content_chunks", [&Stream::of_bytes(data)], FILES).arg(int(2000)).run().files();
        files.into_iter().map(|(_, body)| body).collect::<Vec<_>>()
    };
    let (before, after) = (bodies(&data), bodies(&[b"new", &data[..]].concat()));
    assert_eq!(before.concat(), data);
    assert!((160..250).contains(&before.len()), "{} chunks", before.len());
    assert!(before[..before.len() - 1].iter().all(|body| (500..=8000).contains(&body.len())));
    assert!(after.iter().filter(|body| !before.contains(body)).count() <= 3);
}
