//! Connections, blocks and choice behave alike on either side of a cut.

use crate::support::*;

#[test]
fn an_endless_producer_stops_when_its_readers_do() {
    let body = r#"
        let numbers = range(1_000_000_000_000) on engine()
        let doubled = numbers | map(n => 2 * n) on engine()
        concat(numbers | take(2), doubled | take(3) on engine()) | to_json() | stdout()"#;
    assert_eq!(printed(body), "0\n1\n0\n2\n4\n");
}

#[test]
fn a_reader_that_stops_early_takes_nothing_from_the_others() {
    let body = r#"
        let data = random_bytes(40MiB, seed: 3) on engine()
        "{data | take(5) on engine() | count()} {data | count() on engine()} {data | sha256()}\n"
            | bytes() | stdout()"#;
    assert_eq!(printed(body), format!("5 {} {}", 40 * MIB, sha256(&noise(40 * MIB, 3))));
}

#[test]
fn a_stream_that_nobody_reads_runs_to_its_end() {
    for options in ["--single", ""] {
        let body = "range(100_000) | map(n => 1 / (99_999 - n)) on engine()";
        Folder::new().start_body(body, options).ends("failed").assert_says("zero");
    }
}

#[test]
fn empty_streams_cross_cuts() {
    let body = r#"
        let nothing = random_bytes(0) on engine()
        let none_each = range(0) | each(n => "{n}" | bytes() on engine())
        let sizes = [nothing | exec(["cat"]) on engine() | count(), nothing | chunks(9) on engine() | count()]
        concat(none_each, "{sizes[0]} {sizes[1]} {nothing | sha256() on engine()}\n" | bytes()) | stdout()"#;
    assert_eq!(printed(body), format!("0 0 {}", sha256(b"")));
}

#[test]
fn data_never_waits_for_a_buffer_to_fill() {
    let folder = Folder::new();
    let body = r#"
        stdin() | lines() on engine() | map(line => "<{line}>") on engine() | unlines()
            | exec(["cat"], repeatable: true) on engine() | stdout()"#;
    let mut run = folder.start_body(body, "");
    for (round, line) in ["a\n", "b\n", "c\n"].into_iter().enumerate() {
        run.feed(line.as_bytes());
        run.read_to(4 * (round + 1));
    }
    assert_eq!(run.succeeds().text(), "<a>\n<b>\n<c>\n");
}

#[test]
fn blocks_and_bundles_cross_in_both_directions() {
    let text = r#"
        treatment scale<T>(items: Stream<T>, factor: Int) -> (same: Stream<T>, size: Block<Int>) {
            (same: items, size: factor * (items | count()))
        }
        treatment main() {
            let result = items(["a", "b"]) | scale(range(21) | count() on engine()) on engine()
            concat(result | unlines(), "{result.size}" | bytes() on engine()) | stdout()
        }"#;
    for options in ["--single", ""] {
        assert_eq!(Folder::new().run(text, options).text(), "a\nb\n42");
    }
}

#[test]
fn records_cross_cuts() {
    let body = r#"
        let squares = range(3) | map(n => { n: n, name: "é{n * n}", odd: n % 2 == 1 }) on engine()
        zip(squares, range(9) on engine()) | enumerate() on engine()
            | map(it => "{it.index} {it.item.left.name} {it.item.left.odd} {it.item.right}") | unlines() | stdout()"#;
    assert_eq!(printed(body), "0 é0 false 0\n1 é1 true 1\n2 é4 false 2\n");
}

#[test]
fn only_the_chosen_branch_starts() {
    let folder = Folder::new();
    let body = r#"
        let big = (range(5) | count() on engine()) > 3
        if big { sh('''tally chosen''') on engine() | stdout() }
        else { sh('''tally other''') on engine() | stdout() }"#;
    let ended = folder.start_body(body, "").succeeds();
    assert_eq!((ended.text(), folder.tally("other"), ended.events.distinct_engines()), ("1\n", 0, 2));
}

#[test]
fn compressed_bytes_do_not_depend_on_cuts() {
    let body = r#"
        let text = range(300_000) | to_json() on engine() | exec(["dd", "bs=777", "status=none"]) on engine()
        let packed = [text | gzip(1) on engine(), text | zstd(3) on engine(), text | file("a") | tar() on engine()]
        let back = concat(packed[0] | gunzip(), packed[1] | unzstd(), packed[2] | untar() | each(it => it.data))
        "{concat(packed) | blake3()} {back | sha256()}\n" | bytes() | stdout()"#;
    assert!(printed(body).ends_with(&sha256(data::numbered_lines(0..300_000).repeat(3).as_bytes())));
}

#[test]
fn piped_input_and_arguments_stay_behind() {
    let body = r#"
        let here = sh('''echo "$PPID"''') | text()
        let there = sh('''echo "$PPID"''') | sh('''cat; echo "$ARGUMENT$PPID"''', env: {
            ARGUMENT: sh('''echo "$PPID"''') | text()
        }) on engine()
        there | lines() | map(guard => guard == trim(here)) | to_json() | stdout()"#;
    assert_eq!(Folder::new().start_body(body, "").succeeds().text(), "true\ntrue\nfalse\n");
}

#[test]
fn an_engines_needs_may_be_blocks() {
    let body = r#"
        let tag = "gpu" | bytes() | text() on engine()
        range(2) on engine(tags: [tag], cpus: range(2) | count()) | to_json() | stdout()"#;
    assert_eq!(printed(body), "0\n1\n");
    Folder::new().start_body(body, "--quota gpu=0 --deadline 5s").ends("no_engine").assert_says("gpu");
}
