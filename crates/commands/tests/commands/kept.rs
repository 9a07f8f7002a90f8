//! What `keep` asks for arrives, or the command fails.

use crate::support::*;
use offshoot_graph::{CommandOutcome::*, CommandSpec, FileHeader, FileKind, Piece, StepSettings, When};

fn keeping(globs: &[&'static str], script: &str) -> CommandSpec {
    CommandSpec {
        keep: globs.iter().map(|&it| it.into()).collect(),
        files: true,
        read: [false, false, true],
        ..sh(script)
    }
}

fn input(path: &'static str) -> Vec<Vec<Piece>> {
    vec![vec![FileHeader::new(path, FileKind::File, 0o644).to_piece(), Piece::FileEnd]]
}

fn headers(record: &Record) -> Vec<FileHeader> {
    let header = |piece: &Piece| if let Piece::FileStart(it) = piece { Some(FileHeader::decode(it)) } else { None };
    record.outputs[2].iter().filter_map(header).collect()
}

#[test]
fn a_kept_link_to_a_result_that_is_not_kept_fails_the_command() {
    let bench = Bench::new();
    for script in [
        "touch made; ln -s made link",
        "echo more >> source; ln -s source link",
        "mkdir made; ln -s \"$PWD/made\" link",
        "touch ~/made; ln -s ~/made link",
        "touch ~/made; ln -s ../home/made link",
        "touch ~/made; ln -s \"../../$(basename \"${HOME%/*}\")/home/made\" link",
        "ln -s source between; ln -s between link",
    ] {
        assert!(bench.failure(keeping(&["link"], script), input("source")).contains("is a link to"), "{script}");
    }
    for target in ["source", "d/kept", "d", ".", "missing", "/bin/sh", "../beside"] {
        let spec = keeping(&["link", "d/k*"], &format!("mkdir d; touch d/kept d/other; ln -s {target} link"));
        assert_eq!(bench.run(spec, input("source")).0, Accepted(0), "{target}");
    }
}

#[test]
fn a_workers_link_into_its_items_folder_becomes_relative() {
    let worker = "import json, os
request = json.loads(input()); os.chdir(request['folder']); open('frame', 'w'); os.symlink(os.path.abspath('frame'), 'best')
print(json.dumps({'id': request['id'], 'result': 1}), flush=True); input()";
    let argv = exec(&["python3", "-c", worker]).argv;
    let spec = CommandSpec { argv, worker: true, stdin: true, files: false, ..keeping(&["*"], "") };
    let (outcome, record) = Bench::new().run(spec, vec![data("1")]);
    assert_eq!((outcome, &headers(&record)[0].layout.target[..]), (Accepted(0), &b"frame"[..]));
}

#[test]
fn an_exclusion_holds_only_in_its_own_list() {
    let spec = keeping(&["a", "!**/*.log"], "mkdir a b; touch a/1.log a/2.json b/3.log b/4.json");
    let spec = CommandSpec { keep_optional: vec!["b".into(), "!**/*.json".into()], ..spec };
    let record = Bench::new().run(spec, input("source")).1;
    assert_eq!(Vec::from_iter(headers(&record).into_iter().map(|it| it.path)), ["a/2.json", "b/3.log"]);
}

#[test]
fn an_input_is_no_report() {
    let spec = CommandSpec { reports: vec!["*.xml".into()], ..keeping(&[], "true") };
    let log = Bench::new().run(spec, input("junit.xml")).1.log;
    assert!(String::from_utf8(log).unwrap().contains("no file matches"));
}

#[test]
fn only_a_failure_of_the_last_step_without_a_when_excuses_a_missing_file() {
    let outcome = |first, last, when| {
        let settings = |when| StepSettings { is_wanted: true, when, env: vec![], secrets: vec![], timeout: None };
        let (later_steps, step_settings) = (vec![sh(last).argv], vec![settings(None), settings(when)]);
        let spec = CommandSpec { later_steps, step_settings, check: None, ..keeping(&["app"], first) };
        Bench::new().run(spec, input("source")).0
    };
    assert!(matches!(outcome("false", "true", None), Failed(why) if why.contains("`app`")));
    assert_eq!(outcome("false", "touch app", None), Accepted(0));
    assert_eq!(outcome("true", "false", None), Accepted(1));
    for when in [When::Always, When::Failed, When::Succeeded] {
        assert_eq!(outcome("false", "true", Some(when)), Accepted(0), "{when:?}");
    }
}
