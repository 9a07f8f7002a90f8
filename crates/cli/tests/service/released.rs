//! What a release stored must open, whole, in every later one. `released/` has runs whose roots were killed half-way,
//! as a service's data or as a state folder. Never change one: add another when a format or the language changes.

use crate::support::{Service, assert_contains};
use std::path::Path;
use std::process::Command;

const ID: &str = "a1d2d9ec57cad3cc";
/// The output of a `once` command and of two items, which can't be made again.
const PRINTED: &str = " 2a2d4513960be624\n 177404d3de274a97\n 78189ec224dc543d\n";
const SUMS: &str = "498f80bd0bbe8061c35322f15ee8839d4cc49836cb80326c3e29febb302c1072
fa3efc72013f6c7771bf710ae09f46c97d7edc9881f284235e4c5b0854a3522f
8469d1321d5c2a132d6ea37dc2776a7a3e9dea1c34a04df57204a96b69cc5444
55589d161f2a3722b339fadb1a458a00bf0b703e10e80a839520aa0ef2edcd95
937113
624999250000
";

fn restore(name: &str, to: &Path) {
    assert!(
        Command::new("cp")
            .arg("-R")
            .arg(Path::new("tests/service/released").join(name))
            .arg(to)
            .status()
            .unwrap()
            .success()
    );
}

#[test]
fn a_run_in_the_first_formats_is_carried_on() {
    let mut service = Service::stopped();
    std::fs::create_dir(service.path(".offshoot")).unwrap();
    restore("service-1", &service.path(".offshoot/service"));
    service.start(&[]);

    let run = service.expect(ID, "succeeded");
    assert_eq!((run["name"].as_str(), run["submitted_at"].as_f64()), (Some("stored.flow"), Some(1799170672.067539)));
    assert_eq!((run["owner"].as_str(), run["team"].as_str()), (Some(""), Some("")));
    service.expect_output(&service.submit(&service.submission("new")), "new");
    let stdout = service.text(&format!("/v1/runs/{ID}/stdout"));
    let last_item = stdout.strip_prefix(PRINTED).and_then(|rest| rest.strip_suffix(SUMS)).expect(&stdout);
    assert_eq!(last_item.len(), PRINTED.len() / 3, "{stdout}");

    let state = service.run_path(ID, "state");
    let (log, _) = service.command(&["logs", state.to_str().unwrap(), "stamp"], 0);
    assert_eq!(log, "==> stamp/sh, attempt 1 <==\n 78a22e961fef4adc\n");
    let events = service.text(&format!("/v1/runs/{ID}/events"));
    assert_contains(&events, "1799170672.");
    assert_eq!(events.lines().filter(|line| line.contains("engine_started") && line.contains("stamps[0]")).count(), 1);
}

#[test]
fn the_second_releases_queue_opens_whole() {
    const HALF: &str = "a81284de25a93c19";
    const QUEUED: &str = "13ed2889ef06c082";
    let mut service = Service::stopped();
    std::fs::create_dir(service.path(".offshoot")).unwrap();
    restore("service-2", &service.path(".offshoot/service"));
    service.write(".offshoot/service/token", "aaaaaaaaaaaaaaaaaaaaaaaa ana build");
    service.start(&["--keep-for", "876000h"]);

    let run = service.expect(HALF, "succeeded");
    assert_eq!((run["owner"].as_str(), run["team"].as_str()), (Some("ana"), Some("build")));
    let printed = " 8190c6c5f5acedd1\n f914529ff4f2129e\n 09e0ed366d19e698\n 90dc395ad9f0f3fe\n";
    assert_eq!(service.text(&format!("/v1/runs/{HALF}/stdout")), format!("{printed}{SUMS}"));
    assert_eq!(
        service.text(&format!("/v1/runs/{HALF}/events")).matches(r#""command_started","name":"stamp"#).count(),
        4
    );
    assert_contains(&service.expect("ed690a079d1f4267", "failed")["message"], "status 3");

    // It has an upload, a secret and a key.
    service.expect(QUEUED, "succeeded");
    service.write("queued.flow", &std::fs::read_to_string(service.run_path(QUEUED, "program/queued.flow")).unwrap());
    let (_, said) = service.command(&["submit", "queued.flow", "key=env:KEY", "--key=nightly", "--download=got"], 0);
    assert_contains(said, QUEUED);
    assert_eq!(service.read("got/out"), "uploaded\n");
}

#[test]
fn a_run_that_waits_in_the_first_releases_queue_keeps_its_meaning() {
    let mut service = Service::stopped();
    std::fs::create_dir(service.path(".offshoot")).unwrap();
    restore("service-1-queued", &service.path(".offshoot/service"));
    service.start(&[]);
    service.expect("dc9a3d5455e73589", "succeeded");
    assert_eq!(service.text("/v1/runs/dc9a3d5455e73589/stdout"), service.shell(r#"echo "a\tb""#));
}

/// Resumes a run of `runs-1`, and expects what the release itself printed from there. A command that was acknowledged
/// fails if it runs again. The runs' programs are in `runs-1/programs`.
fn resume(name: &str) -> Service {
    let place = Service::stopped();
    restore(&format!("runs-1/{name}"), &place.path("run"));
    let output = place.offshoot(&["resume", "run/state"]).env("LC_TIDIED", place.path("tidied")).output().unwrap();
    assert!(output.status.success(), "{name}: {}", String::from_utf8_lossy(&output.stderr));
    let rest = std::fs::read(place.path("run/rest")).unwrap();
    assert!(output.stdout == rest, "{name}: {}", String::from_utf8_lossy(&output.stdout));
    place
}

#[test]
fn a_program_that_needs_upgrade_steps_is_given_them() {
    assert!(resume("upgraded").path("tidied").exists());
}

#[test]
fn scripts_keep_their_shell_and_an_each_still_stops_with_its_reader() {
    resume("scripts");
}

#[test]
fn a_run_whose_steps_would_now_be_numbered_otherwise_is_carried_on() {
    for name in ["caught_argument", "caught_let", "eager", "statement", "two_callers", "whole_file"] {
        resume(name);
    }
}

#[test]
fn a_half_acknowledged_stream_of_files_or_of_gzip_goes_on_as_it_began() {
    for name in ["files", "untar", "gzip"] {
        resume(name);
    }
}

#[test]
fn reading_the_result_of_a_half_acknowledged_sink_runs_nothing_again() {
    resume("result");
}
