//! One process answers the items of many attempts.

use crate::support::{Bench, Record, data, sh};
use offshoot_graph::CommandOutcome::{self, Accepted, Failed, Rejected, TimedOut};
use offshoot_graph::{CommandSpec, FileHeader, Piece};
use std::time::Duration;

/// Its result is how many items it has had. Some items have it misbehave.
const COUNTER: &str = r#"
    sleep "${START:-0}"
    while read -r line; do
        id=${line#*:}; id=${id%%,*}; count=$((count + 1))
        echo "stray $count"; echo "item $count" >&2
        case $line in
            *refuse*) echo "{\"id\": $id, \"error\": \"no good\"}"; continue ;;
            *garble*) echo "{\"id\": $id, \"result\": NaN}"; continue ;;
            *crash*) exit 3 ;;
            *quit*) exit 0 ;;
            *hang*) sleep 600 ;;
        esac
        echo "{\"id\": $id, \"result\": $count}"
        case $line in *last*) sleep 0.1; exit 0 ;; esac
    done"#;

fn counter() -> CommandSpec {
    CommandSpec { worker: true, stdin: true, ..sh(COUNTER) }
}

fn ask(bench: &Bench, spec: &CommandSpec, item: &str) -> (CommandOutcome, Record) {
    bench.run(spec.clone(), vec![data(format!("\"{item}\"\n"))])
}

fn log(record: &Record) -> Vec<String> {
    let mut lines: Vec<_> = String::from_utf8_lossy(&record.log).lines().map(String::from).collect();
    lines.sort();
    lines
}

#[test]
fn each_item_has_its_own_result_and_log() {
    let bench = Bench::new();
    for count in 1..=3 {
        let (outcome, record) = ask(&bench, &counter(), "plain");
        assert_eq!((outcome, record.stdout()), (Accepted(0), format!("{count}\n")));
        assert_eq!(log(&record), [format!("item {count}"), format!("stray {count}")]);
    }
    bench.runtime.block_on(bench.runner.shutdown(true));
    assert_eq!(std::fs::read_dir(bench.scratch.path()).unwrap().count(), 0);
}

#[test]
fn an_error_fails_only_its_item_and_keeps_the_worker() {
    let bench = Bench::new();
    let (outcome, record) = ask(&bench, &counter(), "refuse");
    assert!(outcome == Rejected(1) && log(&record).contains(&"no good".into()));
    assert_eq!(ask(&bench, &counter(), "plain").1.stdout(), "2\n");
}

#[test]
fn a_worker_that_gives_no_answer_is_replaced() {
    let bench = Bench::new();
    for item in ["crash", "quit", "garble", "hang"] {
        assert_eq!(ask(&bench, &counter(), "plain").1.stdout(), "1\n");
        let timeout = (item == "hang").then_some(Duration::from_millis(200));
        match (item, ask(&bench, &CommandSpec { timeout, ..counter() }, item).0) {
            ("crash", Rejected(3)) | ("quit" | "garble", Failed(_)) | ("hang", TimedOut(_)) => {}
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn an_answer_that_is_held_back_gets_a_hint() {
    let spec =
        CommandSpec { worker: true, stdin: true, timeout: Some(Duration::from_millis(200)), ..sh("cat | cat >kept") };
    let (outcome, record) = ask(&Bench::new(), &spec, "plain");
    assert!(matches!(outcome, TimedOut(_)) && log(&record).concat().contains("be flushed"), "{outcome:?}");
}

#[test]
fn one_that_exits_between_items_fails_none() {
    let bench = Bench::new();
    for _ in 0..3 {
        let (outcome, record) = ask(&bench, &counter(), "last");
        assert_eq!((outcome, record.stdout()), (Accepted(0), "1\n".into()));
    }
}

#[test]
fn its_start_is_no_part_of_an_items_timeout() {
    let slow =
        CommandSpec { env: vec![("START".into(), "3".into())], timeout: Some(Duration::from_secs(2)), ..counter() };
    assert_eq!(ask(&Bench::new(), &slow, "plain").0, Accepted(0));
}

#[test]
fn other_files_or_another_environment_get_another_worker() {
    let bench = Bench::new();
    let with_model = |parts: &[&str]| {
        let body = parts.iter().flat_map(data);
        let file = [FileHeader::plain("model").to_piece()].into_iter().chain(body).chain([Piece::FileEnd]).collect();
        bench.run(CommandSpec { files: true, ..counter() }, vec![data("1"), file]).1.stdout()
    };
    assert_eq!([with_model(&["ab"]), with_model(&["ac"]), with_model(&["a", "b"])], ["1\n", "1\n", "2\n"]);
    for value in ["a", "b"] {
        let spec = CommandSpec { env: vec![("MODEL".into(), value.into())], ..counter() };
        assert_eq!(ask(&bench, &spec, "plain").1.stdout(), "1\n");
    }
}

#[test]
fn an_item_that_is_not_one_json_value_is_refused() {
    let (outcome, _) = Bench::new().run(counter(), vec![data("1\n2\n")]);
    assert!(matches!(outcome, Failed(why) if why.contains("one JSON value")));
}

#[test]
fn an_item_that_an_old_worker_never_reads_goes_to_a_new_one() {
    let script = r#"read -r line; echo "${line%%,*}, \"result\": 1}"; sleep 300"#;
    let (bench, spec) = (Bench::new(), CommandSpec { worker: true, stdin: true, ..sh(script) });
    for timeout in [None, Some(std::time::Duration::from_secs(10))] {
        assert_eq!(bench.run(CommandSpec { timeout, ..spec.clone() }, vec![data("1")]).0, Accepted(0));
    }
}
