//! The files of `emit` come out while the command runs, and the same however fast it is.

use crate::support::*;
use offshoot_graph::{CommandEvent, CommandOutcome::*, CommandOutput, CommandSpec, EmitWhen, FileHeader, Piece};

fn emitting(when: EmitWhen, globs: &[&'static str], spec: CommandSpec) -> CommandSpec {
    let emit = globs.iter().map(|&glob| glob.into()).collect();
    CommandSpec { emit, emit_when: Some(when), read: [false, false, true], ..spec }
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

fn given(spec: CommandSpec) -> (offshoot_graph::CommandOutcome, String) {
    let (outcome, record) = Bench::new().run(spec, vec![]);
    (outcome, listed(&record.outputs[2]))
}

#[test]
fn named_files_come_in_that_order_then_the_others_by_number_and_then_the_kept() {
    let script = "mkdir v;; for n in 8 9 10 11; do echo v$n > v/$n.ts;; done; echo a > 1.aac; touch v/x.tmp
        echo v/11.ts > $OFFSHOOT_EMIT;; printf 'v/x.tmp\n1.aac\n' > $OFFSHOOT_EMIT;; echo k > list";
    for spec in at_both_speeds(script) {
        let spec = emitting(EmitWhen::Named, &["v", "*.aac", "!**/*.tmp"], spec);
        let spec = CommandSpec { keep: vec!["list".into(), "*.aac".into()], ..spec };
        assert_eq!(given(spec), (Accepted(0), "v/11.ts=v11 1.aac=a v/8.ts=v8 v/9.ts=v9 v/10.ts=v10 list=k".into()));
    }
}

#[test]
fn renamed_files_come_in_that_order_from_folders_that_are_made_for_them() {
    let script =
        "echo 1 > a/b/1.ts;; echo 3 > t; mv t a/b/3.ts;; echo 4 > c/t; mv c/t c/4.ts;; echo 2 > t; mv t a/b/2.ts
        mkdir t; mv t c/folder.ts; touch t; mv t c/other";
    for spec in at_both_speeds(script) {
        let spec = emitting(EmitWhen::Renamed, &["./a/b/*.ts", "c/*.ts"], spec);
        assert_eq!(given(spec), (Accepted(0), "a/b/3.ts=3 c/4.ts=4 a/b/2.ts=2 a/b/1.ts=1".into()));
    }
}

#[test]
fn a_name_may_be_spelt_in_any_usual_way_and_counts_once_its_line_has_ended() {
    let script = r#"touch 1 2 3 'a b' 5; exec > $OFFSHOOT_EMIT
        printf './3\n\n%s/2\n1\r\na' "$PWD";; printf ' b\n5'; exit 1"#;
    for spec in at_both_speeds(script) {
        let spec = CommandSpec { salvage: true, ..emitting(EmitWhen::Named, &["*"], spec) };
        assert_eq!(given(spec), (Rejected(1), "3= 2= 1= a b=".into()));
    }
}

#[test]
fn a_file_comes_out_once_it_is_declared_and_may_then_be_removed() {
    for (when, declare) in
        [(EmitWhen::Named, "echo a > 1.ts; echo 1.ts > $OFFSHOOT_EMIT"), (EmitWhen::Renamed, "echo a > t; mv t 1.ts")]
    {
        let (bench, (_dir, notes)) = (Bench::new(), notes());
        let script = format!(r#"echo b > 0.ts; {declare}; until [ -e "$NOTES/go" ]; do sleep 0.01; done; rm 1.ts"#);
        bench.runner.spawn(1, emitting(when, &["*.ts"], notes.sh(&script)));
        bench.runner.read(1, CommandOutput::Files, READ_BYTES);
        let CommandEvent::Output { pieces, .. } = bench.next() else { panic!("a file comes first") };
        assert_eq!(listed(&pieces), "1.ts=a");
        notes.write("go");
        let (outcome, record) = bench.finish(1, vec![]);
        assert_eq!((outcome, listed(&record.outputs[2])), (Accepted(0), "0.ts=b".into()));
    }
}

#[test]
fn a_wrong_declaration_fails_the_command_at_any_speed() {
    use EmitWhen::{Named, Renamed};
    for (when, glob, script, said) in [
        (Named, "o/*.ts", "mkdir o; touch o/1.ts;; echo 1.ts", "`1.ts` was named, but matches no glob"),
        (Named, "**", "touch ../tmp/a;; echo ../tmp/a", "matches no glob"),
        (Named, "**", r#"touch ../tmp/a;; echo "$TMPDIR/a""#, "matches no glob"),
        (Named, "**", "touch ../tmp/a; ln -s ../tmp o;; echo o/a", "never goes through a link"),
        (Named, "*", "echo 1.ts", "`1.ts` was declared, but was never made"),
        (Named, "*", "mkdir o;; echo o", "`o` was declared, but is no file"),
        (Named, "*", "touch a; echo a;; echo a", "`a` was declared twice"),
        (Named, "*", "printf %5000s", "too long for a path"),
        (Renamed, "*.ts", "for n in 1 2 1; do touch t; mv t $n.ts;; done", "`1.ts` was declared twice"),
        (Renamed, "a/b/*.ts", "mv a c;; mkdir -p a/b", "the folder `a` was removed or moved"),
        (Renamed, "o/*.ts", "rmdir o;; mkdir o", "the folder `o` was removed or moved"),
        (Named, "*", "touch a; printf a;; rm a", "`a` was named with no line end"),
        (Named, "*", "touch a; find a -print0;; rm a", "was given a zero byte"),
        (Named, "*", r#"touch a; echo a > list; mv list "$OFFSHOOT_EMIT";; rm a"#, "was removed or replaced"),
        (Named, "*", r#"rm "$OFFSHOOT_EMIT"; sleep 600"#, "was removed or replaced"),
        (Renamed, "o", "mkdir o; touch t; mv t o/1;; rm o/1", "`o` is a folder"),
        (Renamed, "o/**", "true", "`o/**` has no fixed folder"),
        (Renamed, "o/*/*.ts", "true", "`o/*/*.ts` has no fixed folder"),
    ] {
        for spec in at_both_speeds(&format!("exec > ${{OFFSHOOT_EMIT-/dev/null}}; {script}")) {
            let outcome = given(emitting(when, &[glob], spec)).0;
            assert!(matches!(&outcome, Failed(why) if why.contains(said)), "{script}: {outcome:?}");
        }
    }
}

#[test]
fn a_match_that_was_written_in_place_must_not_go_undeclared() {
    let renaming = |script| given(emitting(EmitWhen::Renamed, &["*.ts"], sh(script)));
    for script in ["touch 1.ts; rm 1.ts", "touch 1.ts; mv 1.ts old", "touch 1.ts; mv 1.ts ~"] {
        let outcome = renaming(script).0;
        assert!(
            matches!(&outcome, Failed(why) if why.contains("`1.ts` was written in place")),
            "{script}: {outcome:?}"
        );
    }
    assert_eq!(renaming("touch new.ts other; mv new.ts 1.ts; rm other"), (Accepted(0), "1.ts=".into()));
}

#[test]
fn undeclared_files_go_by_the_status_of_the_step_that_wrote_them() {
    let later_steps = ["touch b; exit 1", "touch c"].map(|script| sh(script).argv).into();
    let spec = CommandSpec { later_steps, check: None, ..emitting(EmitWhen::Named, &["*"], sh("touch a")) };
    assert_eq!(given(spec), (Accepted(0), "a= c=".into()));
}
