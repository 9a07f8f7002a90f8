//! Built-ins and lambdas keep to `--memory`.

use super::made_by;
use crate::support::*;

#[track_caller]
fn printed_within_64_mib(folder: &Folder, body: &str) -> String {
    let ended = folder.start_body(body, "--memory 64MiB").succeeds();
    ended.assert_kept_to(64);
    ended.text().into()
}

#[test]
fn the_items_of_an_each_share_a_compiled_pattern() {
    let body = r#"let numbers = exec(["seq", "3"]) | lines()
        range(60) | each(n => numbers | filter(line => !matches(line, '''\b\w{40}\b''')) | count() , width: 60)
            | fold(0, (all, n) => all + n) | to_json() | stdout()"#;
    assert_eq!(printed_within_64_mib(&Folder::new(), body), "180\n");
}

#[test]
fn patterns_that_differ_for_each_item_are_not_all_kept() {
    let body = r#"let numbers = exec(["sh", "-c", "seq 3; sleep 4"]) | lines()
        range(60) | each(n => {
            let pattern = join(['''\w{40}|^''', "{n}$"], "")
            numbers | filter(line => matches(line, pattern)) | count()
        }, width: 60) | fold(0, (all, n) => all + n) | to_json() | stdout()"#;
    let folder = Folder::new();
    let ended = folder.start_body(body, "--memory 128MiB").succeeds();
    ended.assert_kept_to(128);
    assert_eq!(ended.text(), "3\n");
}

#[test]
fn a_list_inside_the_record_of_each_item_is_encoded_once() {
    let program = r#"
        treatment work(table: List<String>) -> Stream<Byte> {
            range(60) | each(n => {
                let given = { n: n, inner: { tables: [["x{n}"], table], label: "{n}" } }
                { bytes("{len(given.inner.tables[1][n])}{given.inner.tables[0][0]} ") } on PLACE
            }, width: 60)
        }
        treatment main() { work(read("in") | lines() | collect()) | stdout() }"#;
    for place in ["engine()", "pool(size: 2)"] {
        let folder = Folder::new();
        folder.write("in", format!("{}\n", "a".repeat(999)).repeat(3000));
        let ended = folder.run(&program.replace("PLACE", place), "--memory 128MiB");
        ended.assert_kept_to(128);
        assert_eq!(ended.text(), String::from_iter((0..60).map(|n| format!("999x{n} "))));
    }
}

#[test]
fn a_let_in_a_lambda_is_worked_out_once() {
    let uses = Vec::from_iter((1..40).map(|share| format!("sorted[len(sorted) * {share} / 40]"))).join(" + ");
    let body = format!(
        "range(60000) | batches(60000) | map(all => {{ let sorted = sort(all); {uses} }}) | to_json() | stdout()"
    );
    assert_eq!(printed_within_64_mib(&Folder::new(), &body), "1170000\n");
}

#[test]
fn an_expression_whose_values_pass_the_memory_together_is_over_the_limit() {
    let text =
        (0..30).fold(r#"repeat("x", 3000000 + n)"#.to_owned(), |text, _| format!(r#"replace({text}, "xx", "xx")"#));
    let folder = Folder::new();
    let run = folder.start_body(&format!("range(1) | map(n => len({text})) | to_json() | stdout()"), "--memory 64MiB");
    run.ends("over_limit").assert_says("together");
}

#[test]
fn large_items_are_sorted_in_narrow_merges() {
    let body = r#"range(70) | map(n => { id: n * 3 % 10, n: n, body: repeat("x", 3000000) })
        | sort_by(it => it.id) | map(it => "{it.n}") | unlines() | stdout()"#;
    let mut expected = Vec::from_iter(0..70);
    expected.sort_by_key(|n| n * 3 % 10);
    assert_eq!(
        printed_within_64_mib(&Folder::new(), body),
        String::from_iter(expected.iter().map(|n| format!("{n}\n")))
    );
}

#[test]
fn lines_that_json_makes_six_times_as_long_take_turns() {
    let folder = made_by(r"for _ in 1 2; do head -c 4000000 /dev/zero | tr '\0' '\1'; echo; done > in");
    let body = r#"let all = read("in") | lines()
        let counts = [all | to_json() | count(), all | to_json() | count(), all | to_json() | count(), all | to_json() | count()]
        counts | to_json() | stdout()"#;
    assert_eq!(printed_within_64_mib(&folder, body), "[48000006,48000006,48000006,48000006]\n");
}

/// `fold` always holds the last line.
#[test]
fn a_state_of_20_kb_lets_old_input_go() {
    let folder = Folder::new();
    let mut run = folder.start_body(
        r#"stdin() | lines() | fold("", (last, line) => line) | len() | to_json() | stdout()"#,
        "--spool 16MiB",
    );
    let (mut input, line) = (run.take_input(), "x".repeat(20_000) + "\n");
    let feeder = std::thread::spawn(move || std::io::Write::write_all(&mut input, line.repeat(2000).as_bytes()));
    assert_eq!(run.succeeds().text(), "20000\n");
    feeder.join().unwrap().unwrap();
}
