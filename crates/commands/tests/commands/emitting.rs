//! The files of `emit` come out while the command runs, and the same however fast it is.

use crate::support::*;
use offshoot_graph::{CommandEvent, CommandOutcome::*, CommandOutput, CommandSpec, FileHeader, Piece};

fn emitting(globs: &[&'static str], spec: CommandSpec) -> CommandSpec {
    CommandSpec { emit: globs.iter().map(|&glob| glob.into()).collect(), read: [false, false, true], ..spec }
}

/// As `path=content`.
fn listed(pieces: &[Piece]) -> String {
    let show = |piece: &Piece| match piece {
        Piece::FileStart(header) => format!("{}=", FileHeader::decode(header).shown_path().trim_matches('`')),
        Piece::Data(data) => String::from_utf8_lossy(data).replace('\n', ""),
        Piece::FileEnd => " ".into(),
    };
    pieces.iter().map(show).collect::<String>().trim_end().into()
}

/// Each `;;` is a place where the command may pause.
fn at_both_speeds(script: &str) -> [CommandSpec; 2] {
    [";", "; sleep 0.1;"].map(|pause| sh(&script.replace(";;", pause)))
}

#[test]
fn series_come_in_turn_and_by_number_and_kept_files_follow() {
    let script =
        "mkdir v;; for n in 8 9 10; do echo v$n > v/$n.ts;; done; echo a > 1.aac;; echo k > list; touch v/x.tmp";
    for spec in at_both_speeds(script) {
        let spec =
            CommandSpec { keep: vec!["list".into(), "*.aac".into()], ..emitting(&["v", "*.aac", "!**/*.tmp"], spec) };
        let (outcome, record) = Bench::new().run(spec, vec![]);
        assert_eq!(outcome, Accepted(0));
        assert_eq!(listed(&record.outputs[2]), "v/8.ts=v8 1.aac=a v/9.ts=v9 v/10.ts=v10 list=k");
    }
}

#[test]
fn a_file_comes_out_once_it_has_a_successor_and_is_closed_and_may_then_be_removed() {
    let (bench, (_dir, notes)) = (Bench::new(), notes());
    let script = r#"exec 3> 1.ts; echo a >&3; echo c > 2.ts; sleep 0.2; echo b >&3; exec 3>&-
        until [ -e "$NOTES/go" ]; do sleep 0.01; done; rm 1.ts"#;
    bench.runner.spawn(1, emitting(&["*.ts"], notes.sh(script)));
    bench.runner.read(1, CommandOutput::Files, READ_BYTES);
    let CommandEvent::Output { pieces, .. } = bench.next() else { panic!("a file comes first") };
    assert_eq!(listed(&pieces), "1.ts=ab");
    notes.write("go");
    let (outcome, record) = bench.finish(1, vec![]);
    assert_eq!((outcome, listed(&record.outputs[2])), (Accepted(0), "2.ts=c".into()));
}

#[test]
fn breaking_a_series_fails_the_command_at_any_speed() {
    for (script, named) in [
        ("echo > 1.ts;; echo > 2.ts;; echo >> 1.ts", "`1.ts` was changed"),
        ("echo > 2.ts;; echo > 3.ts;; echo > 1.ts", "`1.ts` was added"),
        ("echo > 1.ts;; rm 1.ts;; echo > 2.ts", "`1.ts` was removed"),
    ] {
        for spec in at_both_speeds(script) {
            let message = Bench::new().failure(emitting(&["*.ts"], spec), vec![]);
            assert!(message.contains(named), "{message}");
        }
    }
}

#[test]
fn a_failed_command_gives_only_its_complete_files() {
    let spec = CommandSpec { salvage: true, ..emitting(&["*.ts"], sh("echo a > 1.ts; echo b > 2.ts; exit 3")) };
    let (outcome, record) = Bench::new().run(spec, vec![]);
    assert_eq!((outcome, listed(&record.outputs[2])), (Rejected(3), "1.ts=a".into()));
}
