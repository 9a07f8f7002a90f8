//! Digests, compression and JSON, against other implementations.

use crate::harness::{builtin, shell};
use crate::values::*;
use fastrand::Rng;
use offshoot_graph::{Shape, Type, Value};
use std::time::Duration;

fn tool(script: &str, input: &[u8]) -> Vec<u8> {
    shell(&std::env::temp_dir(), script, input)
}

#[test]
fn digests_match_at_every_kind_of_length() {
    let mut random = Rng::with_seed(0);
    for length in [0, 1, 63, 64, 1023, 1024, 1025, 2048, 2049, 3072, 4096, 7168, 8192, 8193, 65_536, 300_001] {
        let data = noise(&mut random, length);
        let expected =
            [("sha256", text(&tool("sha256sum", &data)[..64])), ("blake3", text(blake3::hash(&data).to_string()))];
        for (name, digest) in expected {
            let call = builtin(name, [&Stream::of_bytes(&data[..])], STRINGS);
            for output in [call.run(), call.run_roughly(&mut random).unwrap().0] {
                assert_eq!(output.items(), std::slice::from_ref(&digest), "{name} of {length} bytes");
            }
        }
    }
}

#[test]
fn random_bytes_and_xor_are_as_specified() {
    let mut expected = [0; 1000];
    blake3::Hasher::new().update(&[2, 1, 0, 0, 0, 0, 0, 0]).finalize_xof().fill(&mut expected);
    let data = builtin("random_bytes", [], BYTES).arg(int(1000)).arg(int(258)).run();
    assert_eq!(data.bytes(), expected);
    assert_eq!(builtin("xor", [&data], BYTES).arg(int(15)).run().bytes(), expected.map(|byte| byte ^ 15));
    builtin("xor", [&data], BYTES).arg(int(256)).fails_with("from 0 to 255");
}

#[test]
fn the_gzip_tool_reads_ours_and_we_read_its() {
    for length in [0, 1, (2 << 20) + 5] {
        let data = noise(&mut Rng::with_seed(0), length);
        let ours = builtin("gzip", [&Stream::of_bytes(&data[..])], BYTES).arg(int(6)).run();
        assert!(tool("gzip -dc", &ours.bytes()) == data);
        assert!(builtin("gunzip", [&Stream::of_bytes(tool("gzip -1c", &data))], BYTES).run().bytes() == data);
    }
}

#[test]
fn a_reader_of_one_member_gets_all_that_gzip_wrote() {
    for (length, level) in [(0, 6), (1 << 20, 0), (2 << 20, 1), ((2 << 20) + 5, 9)] {
        let data = builtin("random_bytes", [], BYTES).arg(int(length)).arg(int(1)).run();
        let (ours, _) = builtin("gzip", [&data], BYTES).arg(int(level)).run_roughly(&mut Rng::with_seed(0)).unwrap();
        let mut first_member = Vec::new();
        std::io::copy(&mut flate2::read::GzDecoder::new(&ours.bytes()[..]), &mut first_member).unwrap();
        assert!(first_member == data.bytes(), "{length} bytes");
    }
}

#[test]
fn the_zstd_library_reads_ours_and_we_read_its() {
    for length in [0, 1, (4 << 20) + 5] {
        let data = noise(&mut Rng::with_seed(0), length);
        let ours = builtin("zstd", [&Stream::of_bytes(&data[..])], BYTES).arg(int(3)).run();
        assert!(zstd::decode_all(&ours.bytes()[..]).unwrap() == data);
        let theirs = Stream::of_bytes(zstd::encode_all(&data[..], 1).unwrap());
        assert!(builtin("unzstd", [&theirs], BYTES).run().bytes() == data);
    }
}

/// Engines must agree on these bytes, also after a restart. An upgrade of either library that changes them changes
/// what a resumed run would write.
#[test]
fn compressed_bytes_are_pinned() {
    let numbers = Stream::of_bytes((0..400_000).map(|number| format!("{}\n", number * 7 % 9973)).collect::<String>());
    let digest = |name, level| {
        blake3::hash(&builtin(name, [&numbers], BYTES).arg(int(level)).run().bytes()).to_string()[..16].to_owned()
    };
    let all = [digest("zstd", 3), digest("gzip", 1), digest("gzip", 6)];
    assert_eq!(all, ["f44ed67533c76845", "da60a148eafc8101", "f6446514e01418fb"]);
}

#[test]
fn damaged_or_short_compressed_input_fails() {
    let data = Stream::of_bytes(noise(&mut Rng::with_seed(0), 300));
    for (pack, unpack) in [("gzip", "gunzip"), ("zstd", "unzstd")] {
        let whole = builtin(pack, [&data], BYTES).arg(int(3)).run().bytes();
        let unpacked = |input: &[u8]| builtin(unpack, [&Stream::of_bytes(input)], BYTES);
        unpacked(b"").fails_with("empty");
        unpacked(b"this is plain text").fails_with("isn't");
        for length in 1..whole.len() {
            unpacked(&whole[..length]).fails_with("cut short");
            unpacked(&[&whole, &whole[..length]].concat()).fails_with("cut short");
        }
        let mut damaged = whole.clone();
        *damaged.last_mut().unwrap() ^= 1;
        unpacked(&damaged).fails_with("damaged");
    }
}

/// As the `tar` of macOS, Windows and the BSDs leaves them, when it writes to a pipe.
#[test]
fn zeros_after_a_gzip_member_are_padding() {
    let member = builtin("gzip", [&Stream::of_bytes(&b"text"[..])], BYTES).arg(int(1)).run().bytes();
    let unpacked = |parts: &[&[u8]]| builtin("gunzip", [&Stream::of_bytes(parts.concat())], BYTES);
    let padded = unpacked(&[&member, &member, &[0; 10_000]]);
    for output in [padded.run(), padded.run_roughly(&mut Rng::with_seed(0)).unwrap().0] {
        assert_eq!(output.bytes(), b"texttext");
    }
    unpacked(&[&[0; 100]]).fails_with("isn't gzip");
    unpacked(&[&member, &[0; 100], b"other"]).fails_with("isn't gzip");
}

#[test]
fn a_window_larger_than_the_limit_is_refused() {
    let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
    encoder.window_log(27).unwrap();
    std::io::Write::write_all(&mut encoder, b"small").unwrap();
    let frame = encoder.finish().unwrap();
    let twice = builtin("unzstd", [&Stream::of_bytes([&frame[..], &frame].concat())], BYTES);
    for seed in 0..20 {
        assert_eq!(twice.run_roughly(&mut Rng::with_seed(seed)).unwrap().0.bytes(), b"smallsmall");
    }
    twice.limit((16 << 20) - 1).is_over_limit("window");
}

fn event() -> Shape {
    Shape::Stream(record_type([
        ("by_id", Type::Map(Type::Int.into(), Type::Float.into())),
        ("by_ok", Type::Map(Type::Bool.into(), Type::Byte.into())),
        ("name", Type::String),
        ("tags", Type::List(Type::String.into())),
        ("took", Type::Option(Type::Duration.into())),
    ]))
}

#[test]
fn json_lines_are_read_as_people_save_them() {
    let saved = "\u{FEFF}{\"name\": \"é\\n\", \"tags\": [\"a\"], \"took\": 1.5, \"other\": [{}], \
                 \"by_id\": {\"10\": 1, \"9\": 0.1, \"10\": 2}, \"by_ok\": [[true, 255]]}\r\n\r\n  \n\
                 {\"name\": \"\", \"tags\": [], \"by_id\": {}, \"by_ok\": []}";
    let events = builtin("parse_json", [&Stream::of_bytes(saved)], event()).run();
    let by_id = list([list([int(9), Value::Float(0.1)]), list([int(10), Value::Float(2.0)])]);
    let (by_ok, took) = (list([list([Value::Bool(true), int(255)])]), Value::Duration(Duration::from_millis(1500)));
    assert_eq!(events.items()[0], record([by_id, by_ok, text("é\n"), list([text("a")]), list([took])]));
    let written = builtin("to_json", [&events], BYTES).run();
    let expected = r#"{"by_id":{"9":0.1,"10":2.0},"by_ok":[[true,255]],"name":"é\n","tags":["a"],"took":1.5}
{"by_id":{},"by_ok":[],"name":"","tags":[],"took":null}
"#;
    assert_eq!(String::from_utf8(written.bytes()).unwrap(), expected);
    assert_eq!(builtin("parse_json", [&written], event()).run(), events);
}

#[test]
fn bad_json_names_its_line() {
    let parse = |data: &[u8], shape| builtin("parse_json", [&Stream::of_bytes(data)], shape);
    parse(b"1\n\n\"2\"\n", INTS).fails_with("line 3, column 3: invalid type: string \"2\"");
    assert_eq!(parse(b"12.0\n-1e3\n-0", INTS).run().items(), [int(12), int(-1000), int(0)]);
    for inexact in ["1.5", "9007199254740993.0", "9223372036854775808"] {
        parse(inexact.as_bytes(), INTS).fails_with("expected a whole number");
    }
    parse(b"\x1F\x8B\x08", INTS).fails_with("gunzip");
    parse(b"1 2x", INTS).fails_with("line 1, column 4: trailing characters");
    parse(b"{}", event()).fails_with("`by_id` is missing");
    parse(b"{\n\"x\": [1,\n2], \"name\": 7}", event()).fails_with("line 3, column 13: invalid type: integer");
    parse(b"\n {\"x\": [1,\n", event()).fails_with("line 2, column 2: the input ends inside");
    parse(b"{\"x\": \"cut\n{}", event()).fails_with("line 1, column 10: the line ends inside a string");
    for torn in ["[1, 2", "[1 2]", "[1,]", "1,2", "]"] {
        parse(torn.as_bytes(), INTS).fails_with("line 1");
    }
    parse(b"{\"tags\": 1}", event()).fails_with("expected a list");
    parse(b"\xFF\xFE1\0", INTS).fails_with("UTF-16");
    parse(format!("{{\"x\":{}", "[".repeat(100_000)).as_bytes(), event()).fails_with("line 1");
    parse(b"[1,1,1,1]", Shape::Stream(Type::List(Type::Int.into()))).limit(100).is_over_limit("line 1");
    builtin("to_json", [&Stream::of_items(STRINGS, [text(*b"\xFF")])], BYTES).fails_with("isn't UTF-8");
}

/// What it gives as JSON, which no cut or restart may change.
#[track_caller]
fn parsed(call: crate::harness::Call) -> String {
    let items = call.run();
    for seed in 0..50 {
        assert_eq!(call.run_roughly(&mut Rng::with_seed(seed)).unwrap().0, items, "seed {seed}");
    }
    String::from_utf8(builtin("to_json", [&items], BYTES).run().bytes()).unwrap().replace('\n', " ")
}

#[test]
fn json_is_read_in_any_layout_and_past_what_isnt_needed() {
    let inner = Type::Option(Type::List(record_type([("é", Type::Int)]).into()).into());
    let parse = |data: &[u8]| {
        let shape = Shape::Stream(record_type([("in", inner.clone()), ("n", Type::Int)]));
        parsed(builtin("parse_json", [&Stream::of_bytes(data)], shape).limit(1000))
    };
    let both = r#"{"in":null,"n":1} {"in":null,"n":2} "#;
    for layout in [
        "{\r\n  \"n\": 1\r\n}\r\n{\n\t\"n\"\n:\n2}",
        r#"{"n":1}{"n":2}"#,
        "[\n  {\"n\": 1},\n  {\"n\": 2}\n]\n[]\n",
        "\u{FEFF}[{\"n\":1}]\u{FEFF}[{\"n\":2}]",
        "\x1E{\"n\":1}\n\x1E{\"n\":2}\n",
    ] {
        assert_eq!(parse(layout.as_bytes()), both, "{layout}");
    }
    let large = format!("\"{}\\\"}}\"", "x".repeat(5000));
    let deep = "[{\"n\":".repeat(500) + "0" + &"}]".repeat(500);
    for unwanted in [&b"NaN"[..], b"-Infinity", b"\"\xFF\\ud83d\t\"", large.as_bytes(), deep.as_bytes()] {
        let data =
            [br#"{"\ud83d":"#, unwanted, br#","in":[{"n":"#, unwanted, br#","\u00e9":3}],"n":1}"#, b"\n"].concat();
        assert_eq!(parse(&data), r#"{"in":[{"é":3}],"n":1} "#);
    }
    assert_eq!(parsed(builtin("parse_json", [&Stream::of_bytes("1 2[3]4")], INTS)), "1 2 3 4 ");
    let lists = Shape::Stream(Type::List(Type::Int.into()));
    assert_eq!(parsed(builtin("parse_json", [&Stream::of_bytes("[1,\n2][]")], lists)), "[1,2] [] ");
}

#[test]
fn json_carries_on_from_a_state_that_holds_the_start_of_a_line() {
    use offshoot_treatment::{Fault, Input, Output};
    // Nothing unread, and then `12` on line 7.
    let mut parser =
        builtin("parse_json", [&Stream::of_bytes("")], INTS).start(Some(b"\0\x0212\x07"), ".".as_ref()).unwrap();
    let mut out = Output::new(100);
    let result = parser.step(Input::Piece(offshoot_graph::Piece::Data("3\nx\n".into())), &mut out);
    assert_eq!(Stream::new(INTS, out.pieces).items(), [int(123)]);
    assert!(matches!(result, Err(Fault::Failed(message)) if message.contains("line 8")));
}

fn prices(data: &[u8]) -> crate::harness::Call {
    let shape =
        record_type([("name", Type::String), ("sold", Type::Bool), ("unit price", Type::Option(Type::Float.into()))]);
    builtin("parse_csv", [&Stream::of_bytes(data)], Shape::Stream(shape)).arg(text(""))
}

#[test]
fn csv_is_read_as_spreadsheets_save_it() {
    let expected =
        r#"{"name":"Zoë, \"Z\";\nJr","sold":true,"unit price":1.5} {"name":" b","sold":false,"unit price":null} "#;
    for saved in [
        "\u{FEFF}\"name\",sold,other, unit price\r\n\"Zoë, \"\"Z\"\";\nJr\",TRUE,x,1.5\r\n,,,\r\n b,False\r\n",
        "\nunit price;\"a,b,c,d\";sold;name\r1,5;;true;\"Zoë, \"\"Z\"\";\nJr\"\r\r;; false ; b\r",
        "sep=|\r\nname|sold|unit price\r\n\"Zoë, \"\"Z\"\";\nJr\"|true|15e-1\n b|false|\n",
        "name\tsold\tunit price\n\"Zoë, \"\"Z\"\";\nJr\"\ttrue\t1.5\n\" b\"\tfalse\t\"\"",
    ] {
        assert_eq!(parsed(prices(saved.as_bytes()).arg(offshoot_graph::Value::Bool(true))), expected, "{saved}");
    }
    assert_eq!(parsed(prices(b"name,sold")), "");
    let rows = builtin("parse_csv", [&Stream::of_bytes("a,b c\n1")], Shape::Stream(Type::List(Type::String.into())));
    assert_eq!(parsed(rows.arg(text(" "))), r#"["a,b","c"] ["1"] "#);
}

fn amounts(data: &[u8], ty: Type) -> crate::harness::Call {
    let shape = record_type([("é", Type::Option(ty.into()))]);
    builtin("parse_csv", [&Stream::of_bytes(data)], Shape::Stream(shape)).arg(text(""))
}

#[test]
fn an_optional_column_that_is_written_in_another_way_is_not_taken_for_absent() {
    assert_eq!(parsed(amounts("e\u{301}\n1".as_bytes(), Type::Int)), r#"{"é":1} "#);
    assert_eq!(parsed(amounts(b"e\n1", Type::Int)), r#"{"é":null} "#);
    amounts(b"\xE9\n1", Type::Int).fails_with("They aren't UTF-8");
    amounts("É\n1".as_bytes(), Type::Int).fails_with("The names are `É`");
    assert_eq!(parsed(prices(b"name,sold,\xE9\na,true,1")), r#"{"name":"a","sold":true,"unit price":null} "#);
}

#[test]
fn a_thousands_mark_in_csv_is_not_taken_for_a_decimal_one() {
    let column = |cells: &str, ty| amounts(format!("é;x\n{};\n", cells.replace(' ', ";\n")).as_bytes(), ty);
    let values = |cells, ty| parsed(column(cells, ty)).replace(r#"{"é":"#, "").replace('}', "");
    assert_eq!(values("3.0 1e+05 -2,00 1234.000", Type::Int), "3 100000 -2 1234 ");
    assert_eq!(values("1,234 1,5", Type::Float), "1.234 1.5 ");
    assert_eq!(values("0.125 1,5", Type::Float), "0.125 1.5 ");
    assert_eq!(values("1.5 1.234", Type::Float), "1.5 1.234 ");
    for cell in ["1.000", "-12,000", "1.5", "9007199254740993.0"] {
        column(cell, Type::Int).fails_with("a whole number");
    }
    for cells in ["1.234 1,5", "1.5 1,234", "1.234", "12 -1.000 7", "1.5 1.234 1,5"] {
        column(cells, Type::Float).fails_with("may mark thousands");
    }
}

#[test]
fn bad_csv_names_its_row() {
    prices(b"name,Sold\n").fails_with("row 1: no column is named `sold`. The names are `name, Sold`");
    prices(b"name,sold,name\n").fails_with("two columns");
    prices(b"name,sold\na,true\nb,maybe\n").fails_with("row 3: `sold` is `maybe`");
    prices(b"name,sold,unit price\na,true,\"1,500\"\n").fails_with("isn't a number");
    prices(b"name,sold\na,true,b\n").fails_with("3 cells");
    prices(b"name,sold\n\"a,true\nb,true\n").fails_with("row 2: a quote is never closed");
    prices(b"\xFF\xFEn\0").fails_with("UTF-16");
    prices(format!("name,sold\n\"{}", "a".repeat(200)).as_bytes()).limit(100).is_over_limit("row 2");
}
