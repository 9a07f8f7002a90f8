//! `files` and `keep`.

use crate::support::*;
use offshoot_graph::{CommandEvent, CommandOutcome::*, CommandOutput, CommandSpec, FileHeader, FileKind, Piece};

fn file(path: &[u8], kind: FileKind, mode: u32, body: &[u8]) -> Vec<Piece> {
    let header = FileHeader::new(path.to_vec(), kind, mode);
    let body = if body.is_empty() { vec![] } else { data(body) };
    [vec![header.to_piece()], body, vec![Piece::FileEnd]].concat()
}

/// Only each file's path, kind, mode and body, with a link's target for its body.
fn basics(pieces: &[Piece]) -> Vec<Piece> {
    let plain = |piece| {
        let Piece::FileStart(header) = &piece else { return vec![piece] };
        let header = FileHeader::decode(header);
        let mut pieces = file(&header.path, header.kind, header.mode, &header.layout.target);
        pieces.pop();
        pieces
    };
    joined(pieces).into_iter().flat_map(plain).collect()
}

fn joined(pieces: &[Piece]) -> Vec<Piece> {
    let mut joined: Vec<Piece> = Vec::new();
    for piece in pieces {
        match (joined.last_mut(), piece) {
            (Some(Piece::Data(so_far)), Piece::Data(more)) => *so_far = [&so_far[..], more].concat().into(),
            _ => joined.push(piece.clone()),
        }
    }
    joined
}

fn keeping(keep: &[&'static str], spec: CommandSpec) -> CommandSpec {
    CommandSpec { keep: keep.iter().map(|&glob| glob.into()).collect(), read: [true, false, true], ..spec }
}

#[test]
fn a_given_script_runs_after_its_files_are_laid_out() {
    let script = file(b"step.sh", FileKind::File, 0o755, b"#!/bin/sh\ncat - in/a\n");
    let files = [script, file(b"in/a", FileKind::File, 0o644, b"file")].concat();
    let spec = CommandSpec { stdin: true, files: true, ..exec(&["./step.sh"]) };
    let (outcome, record) = Bench::new().run(spec, vec![data("stdin "), files]);
    assert_eq!((outcome, record.stdout().as_str()), (Accepted(0), "stdin file"));
}

#[test]
fn a_script_that_cannot_run_says_why() {
    let bench = Bench::new();
    for (program, path, mode, text, cause) in [
        ("./s", "s", 0o755, "#!/bin/sh\r\ntrue\r\n", "CRLF"),
        ("./s", "s", 0o755, "#!/no/such/shell\n", "interpreter"),
        ("./s", "s", 0o644, "#!/bin/sh\n", "executable"),
        ("step.sh", "step.sh", 0o755, "#!/bin/sh\n", "`./step.sh`"),
        ("true", "../s", 0o644, "", "leave its folder"),
    ] {
        let files = file(path.as_bytes(), FileKind::File, mode, text.as_bytes());
        let message = bench.failure(CommandSpec { files: true, ..exec(&[program]) }, vec![files]);
        assert!(message.contains(cause), "{message}");
    }
}

#[test]
fn kept_files_come_back_sorted_with_their_kinds_and_modes() {
    let kept = [
        file(b"big", FileKind::File, 0o600, &vec![7; 5 * READ_BYTES]),
        file(b"empty", FileKind::Folder, 0o750, b""),
        file(b"link", FileKind::Symlink, 0o777, b"big"),
        file(b"sub/\xff", FileKind::File, 0o755, b""),
    ];
    let given = kept.iter().rev().flatten().cloned().collect();
    let spec = CommandSpec { files: true, pipes: vec!["pipe".into()], ..sh("touch a.o sub/b.o") };
    let (outcome, record) = Bench::new().run(keeping(&["**", "!**/*.o"], spec), vec![given, vec![]]);
    assert_eq!(outcome, Accepted(0));
    assert!(basics(&record.outputs[CommandOutput::Files as usize]) == kept.concat());
}

#[test]
fn keeping_nothing_needs_no_request() {
    let bench = Bench::new();
    bench.runner.spawn(1, CommandSpec { keep_optional: vec!["*.missing".into()], ..keeping(&[], sh("true")) });
    assert_eq!(bench.next(), CommandEvent::Finished(Accepted(0)));
}

#[test]
fn each_glob_must_match_unless_the_command_has_failed() {
    let (bench, globs) = (Bench::new(), ["a", "!b", "b", "home/*", "c*"]);
    let script = r#"touch a b "$HOME/x"; ln -s "$HOME" home"#;
    for read in [[true, false, true], [true, false, false]] {
        let message = bench.failure(CommandSpec { read, ..keeping(&globs, sh(script)) }, vec![]);
        assert!(message.contains("matches `b` or `home/*` or `c*` of"), "{message}");
    }
    let (outcome, record) = bench.run(CommandSpec { check: None, ..keeping(&globs, sh("touch a; exit 3")) }, vec![]);
    assert_eq!((outcome, record.outputs[CommandOutput::Files as usize].len()), (Accepted(3), 2));
}

#[test]
fn a_glob_for_what_is_in_a_folder_is_not_content_with_the_folders_name() {
    let (bench, script) = (Bench::new(), "mkdir empty real; touch real/a; ln -s real link");
    for (glob, hint) in
        [("empty/**", "keep_optional"), ("./e*/**", "keep_optional"), ("link/**", "a link"), ("link/", "a link")]
    {
        let message = bench.failure(keeping(&[glob], sh(script)), vec![]);
        assert!(message.contains(glob) && message.contains(hint), "{message}");
    }
    let globs = ["empty", "empty/", "link", "real/", "*/**", "**/real/**"];
    assert_eq!(bench.run(keeping(&globs, sh(script)), vec![]).0, Accepted(0));
    for glob in ["*", "ou?", "out/*"] {
        let spec = keeping(&[glob], sh("mkdir -p out/deep; touch out/deep/a"));
        let (outcome, record) = bench.run(spec, vec![]);
        let kept = joined(&record.outputs[CommandOutput::Files as usize]);
        assert!(
            outcome == Accepted(0)
                && matches!(&kept[..], [Piece::FileStart(it), Piece::FileEnd] if FileHeader::decode(it).path == "out/deep/a")
        );
    }
}

#[test]
fn a_kept_link_into_the_working_folder_outlives_it() {
    let script = r#"mkdir -p d/e; ln -s "$PWD/d/f" a; ln -s "$PWD" b; ln -s "$PWD/d/f" d/e/c; ln -s /etc/hosts d/e/g"#;
    let links = [("a", "d/f"), ("b", "."), ("d/e/c", "../f"), ("d/e/g", "/etc/hosts")];
    let links = links.map(|(path, target)| file(path.as_bytes(), FileKind::Symlink, 0o777, target.as_bytes()));
    let spec = keeping(&["**"], sh(script));
    let (_, record) = Bench::new().run(spec, vec![]);
    assert!(basics(&record.outputs[CommandOutput::Files as usize]) == links.concat());
}
