//! CSV and JSON are read rightly, or refused by name.

use crate::support::*;

/// The items as JSON with spaces between them, or else the run's last words.
fn read(call: &str, text: &str) -> String {
    let folder = Folder::new();
    folder.write("in", text);
    let ended = folder.start_body(&format!(r#"read("in") | {call} | to_json() | stdout()"#), "").exits();
    if ended.status == "succeeded" { Vec::from_iter(ended.text().lines()).join(" ") } else { ended.stderr }
}

#[track_caller]
fn assert_reads(call: &str, cases: &[(&str, &str)]) {
    for (text, expected) in cases {
        let found = read(call, text);
        let is_item = expected.starts_with(['{', '[', '"']);
        assert!(if is_item { found == *expected } else { found.contains(expected) }, "{text:?}: {found}");
    }
}

const PAIRS: &str = "parse_csv<{ a: String, b: Option<String> }>()";
const RAGGED_PAIRS: &str = "parse_csv<{ a: String, b: Option<String> }>(ragged: true)";
const ROWS: &str = "parse_csv<List<String>>()";

#[test]
fn a_quote_that_swallows_rows_is_refused() {
    assert_reads(
        PAIRS,
        &[
            ("a\tb\n\"Giliap\t1\nplain\t2\n12\" single\t3\n", "row 2: a quoted cell goes on"),
            ("a,b\n\"Weird Al\" Live,1\n", "row 2: a quoted cell goes on"),
            ("a,b\n12\" single,\"\"\"\"\n", r#"{"a":"12\" single","b":"\""}"#),
        ],
    );
    assert_reads(ROWS, &[("size 5\";qty\n1;2\n", r#"["size 5\"","qty"] ["1","2"]"#)]);
}

#[test]
fn a_spare_cell_is_taken_only_if_every_row_has_it() {
    assert_reads(
        RAGGED_PAIRS,
        &[
            ("a,b\n1,2\nskin, left,\n", "row 3: it has 3 cells"),
            ("a,b\nskin, left,\n1,2\n", "row 3: it has 2 cells"),
            ("a,b\nskin, left,\n1,2", "row 3: it has 2 cells"),
            ("a,b\n1,2,\n3,,\n", r#"{"a":"1","b":"2"} {"a":"3","b":null}"#),
        ],
    );
}

#[test]
fn an_optional_column_with_other_spaces_or_quotes_is_not_taken_for_absent() {
    let cases = ["\"a\", \"b\"\n1,2\n", "a,b\u{a0}\n1,2\n", "sep=,\n\u{feff}b,a\n1,2\n"];
    assert_reads(PAIRS, &cases.map(|text| (text, "no column is named `b`")));
}

#[test]
fn a_quoted_empty_cell_is_a_row_and_a_cut_off_row_fails() {
    assert_reads("parse_csv<{ n: Option<Int> }>()", &[("n\n1\n\"\"\n\n3", r#"{"n":1} {"n":null} {"n":3}"#)]);
    assert_reads(
        RAGGED_PAIRS,
        &[("a,b\n1,2\n3", "row 3: it has 1 of 2 cells"), ("a,b\n,\n3\n", r#"{"a":"3","b":null}"#)],
    );
}

#[test]
fn a_separator_in_doubt_is_asked_for_unless_the_names_settle_it() {
    assert_reads(ROWS, &[("1,red;green;blue\n2,blue\n", "`separator:`")]);
    assert_reads(PAIRS, &[("a;b;x,y,z,w\n1;2;3\n", r#"{"a":"1","b":"2"}"#)]);
}

#[test]
fn a_fraction_that_a_double_loses_is_no_whole_number() {
    for (number, expected) in [
        ("0.999999999999999999", "a whole number"),
        ("4503599627370497.5", "a whole number"),
        ("1e-400", "a whole number"),
        ("1.50e1", r#"{"n":15}"#),
        ("1200e-2", r#"{"n":12}"#),
        ("-0.0", r#"{"n":0}"#),
    ] {
        assert_reads("parse_csv<{ n: Int }>()", &[(&format!("n\n{number}\n"), expected)]);
        assert_reads("parse_json<{ n: Int }>()", &[(&format!(r#"{{"n": {number}}}"#), expected)]);
    }
    assert_reads("parse_json<Map<Int, Int>>()", &[(r#"{"1": 2.0}"#, r#"{"1":2}"#)]);
}

#[test]
fn half_of_a_utf_16_pair_is_kept() {
    assert_reads(
        "parse_json<String>()",
        &[
            (r#""\ude00\ud83d\ude00 \\ud83d \ud83d""#, r#""\ude00😀 \\ud83d \ud83d""#),
            ("\"\\ud83d\t\"", "control character"),
        ],
    );
    let names = r#"{"\udce8":["\udbff\n"],"\udce9":[]}"#;
    assert_reads("parse_json<Map<String, List<String>>>()", &[(names, names)]);
}

#[test]
fn a_long_duration_keeps_its_nanoseconds() {
    let times = "[0.0,1e-9,1.5,12960000.0,12960000.000000001,9007199254740993.999999999]";
    assert_reads("parse_json<List<Duration>>()", &[(times, times), ("[15e-1, 2]", "[1.5,2.0]"), ("[-1]", "negative")]);
    assert_reads("parse_csv<{ a: Duration }>()", &[("a\n12960000.000000001", r#"{"a":12960000.000000001}"#)]);
}

#[test]
fn zeros_in_a_field_that_is_passed_over_hide_no_records() {
    for field in ["\"b\": \"x\0\0y\"", "\"b\": 1\0\0", "\"b\0\0\": 1", "\"b\": [\0\0]"] {
        assert_reads("parse_json<{ a: Int }>()", &[(&format!("{{{field}, \"a\": 1}}\n"), "zero byte")]);
    }
}

#[test]
fn a_csv_line_of_spaces_is_empty_and_a_csv_without_a_header_is_refused() {
    let folder = Folder::new();
    let start = |text: &str| {
        folder.write("in.csv", text);
        folder.start_body(r#"read("in.csv") | parse_csv<{ a: String }>() | to_json() | stdout()"#, "")
    };
    for text in ["a,b\n  \nx,y\n \t", " \r\n\t\r\na;b\r\nx;y\r\n \r\n", "a\n \nx\n", "a,b,\nx,y,\n \n"] {
        assert_eq!(start(text).succeeds().text(), "{\"a\":\"x\"}\n", "{text:?}");
    }
    assert_eq!(start("a\n\" \"\n").succeeds().text(), "{\"a\":\" \"}\n");
    assert_eq!(start("a").succeeds().text(), "");
    for text in ["", "\u{feff}", " \n\n", ",,\n", "sep=;\n"] {
        start(text).ends("failed").assert_says("no row that names its columns");
    }
}
