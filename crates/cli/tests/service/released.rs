//! What a release stored must open, whole, in every later one. `released/` has runs whose roots were killed half-way,
//! as a service's data or as a state folder. Never change one: add another when a format or the language changes.

use crate::support::{Service, assert_contains};
use std::path::Path;
use std::process::Command;

const ID: &str = "a1d2d9ec57cad3cc";
/// The output of a `once` command and of two items, which can't be made again.
const PRINTED: &str = " 2a2d4513960be624\n 177404d3de274a97\n 78189ec224dc543d\n";
const ADVICE: &str = "Finish it with offshoot 0.2.0";

pub fn restore(name: &str, to: &Path) {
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
fn a_run_in_the_first_formats_opens_whole() {
    let mut service = Service::stopped();
    std::fs::create_dir(service.path(".offshoot")).unwrap();
    restore("service-1", &service.path(".offshoot/service"));
    service.start(&[]);

    let run = service.expect(ID, "failed");
    assert_contains(&run["message"], ADVICE);
    assert_eq!((run["name"].as_str(), run["submitted_at"].as_f64()), (Some("stored.flow"), Some(1799170672.067539)));
    assert_eq!((run["owner"].as_str(), run["team"].as_str()), (Some(""), Some("")));
    service.expect_output(&service.submit(&service.submission("new")), "new");
    assert_eq!(service.text(&format!("/v1/runs/{ID}/stdout")), PRINTED);
    assert_same_journal(&service, "service-1", ID);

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

    let run = service.expect(HALF, "failed");
    assert_contains(&run["message"], ADVICE);
    assert_same_journal(&service, "service-2", HALF);
    assert_eq!((run["owner"].as_str(), run["team"].as_str()), (Some("ana"), Some("build")));
    let printed = " 8190c6c5f5acedd1\n f914529ff4f2129e\n 09e0ed366d19e698\n 90dc395ad9f0f3fe\n";
    assert_eq!(service.text(&format!("/v1/runs/{HALF}/stdout")), printed);
    assert_eq!(
        service.text(&format!("/v1/runs/{HALF}/events")).matches(r#""command_started","name":"stamp"#).count(),
        4
    );
    assert_contains(&service.expect("ed690a079d1f4267", "failed")["message"], "status 3");

    assert_contains(&service.expect(QUEUED, "invalid")["message"], "`read_files`");
    service.write("queued.flow", &std::fs::read_to_string(service.run_path(QUEUED, "program/queued.flow")).unwrap());
    let (_, said) = service.command(&["submit", "queued.flow", "key=env:KEY", "--key=nightly", "--download=got"], 2);
    assert_contains(said, QUEUED);
}

#[test]
fn the_queue_of_0_2_0_opens_whole_and_what_is_unchanged_goes_on() {
    const HALF: &str = "33203892f16f45fc";
    const QUEUED: &str = "a516b24742d2e2e0";
    let mut service = Service::stopped();
    std::fs::create_dir(service.path(".offshoot")).unwrap();
    restore("service-3", &service.path(".offshoot/service"));
    service.write(".offshoot/service/token", "aaaaaaaaaaaaaaaaaaaaaaaa ana build");
    service.start(&["--keep-for", "876000h"]);

    let run = service.expect(HALF, "failed");
    assert_contains(&run["message"], "`repeatable`");
    assert_same_journal(&service, "service-3", HALF);
    assert_eq!((run["owner"].as_str(), run["team"].as_str()), (Some("ana"), Some("build")));
    let printed = " 72145e0f3069be44\n f86ceb4c62e32a64\n 7dfa1fc6299c3c2b\n 61acf9ea2048caa2\n";
    assert_eq!(service.text(&format!("/v1/runs/{HALF}/stdout")), printed);
    let events = service.text(&format!("/v1/runs/{HALF}/events"));
    assert_eq!(events.matches(r#""command_started","name":"stamp"#).count(), 4);
    assert_contains(&service.expect("4109871db3c40733", "invalid")["message"], "`parse_csv`");

    // It has an upload, a secret and a key.
    service.expect(QUEUED, "succeeded");
    service.write("queued.flow", &std::fs::read_to_string(service.run_path(QUEUED, "program/queued.flow")).unwrap());
    let (_, said) = service.command(&["submit", "queued.flow", "key=env:KEY", "--key=nightly", "--download=got"], 0);
    assert_contains(said, QUEUED);
    assert_eq!(service.read("got/out"), "uploaded\n");
}

#[test]
fn the_queue_of_0_4_0_opens_whole_and_goes_on() {
    const HALF: &str = "a3a1b780dd31abb0";
    const QUEUED: &str = "4b105e8dfdcb5330";
    const WITH_SECRET: &str = "ada33259f3a6b856";
    const STAMPS: &str = " 4be64d3f757874dd\n 6c028d2822e466b2\n b0292b0f3a14b4f4\n 47a4153d7224203f\n";
    const SUMS: &str = "498f80bd0bbe8061c35322f15ee8839d4cc49836cb80326c3e29febb302c1072
16058038612cefef050446b315da3499667bf718acc93aad78daae8400d6d02e
937113
999999000000
";
    let mut service = Service::stopped();
    std::fs::create_dir(service.path(".offshoot")).unwrap();
    restore("service-5", &service.path(".offshoot/service"));
    service.shell("chmod 600 .offshoot/service/secrets.token");
    service.write(".offshoot/service/token", "aaaaaaaaaaaaaaaaaaaaaaaa ana build");
    service.start(&["--keep-for", "876000h"]);

    assert_contains(&service.expect(HALF, "failed")["message"], "state is a copy");
    service.command(&["submit", "--resume", HALF, "--again=stdout"], 0);
    service.expect(HALF, "succeeded");
    assert_eq!(service.text(&format!("/v1/runs/{HALF}/stdout")), format!("{STAMPS}{SUMS}"));
    let events = service.text(&format!("/v1/runs/{HALF}/events"));
    assert_eq!(events.matches(r#""command_started","name":"stamp"#).count(), 4);

    service.expect(WITH_SECRET, "succeeded");
    service.expect(QUEUED, "succeeded");
    service.write("queued.flow", &std::fs::read_to_string(service.run_path(QUEUED, "program/queued.flow")).unwrap());
    service.write("in", "uploaded\n");
    let again = ["submit", "queued.flow", "label=nightly-of-0.4.0", "--upload=in", "--key=nightly", "--download=got"];
    assert_contains(service.command(&again, 0).1, QUEUED);
    assert_eq!(service.read("got/out"), "nightly-of-0.4.0\nuploaded\n");
    assert_eq!(service.get(&format!("/v1/runs/{QUEUED}/program"))["parameters"][0], "label=nightly-of-0.4.0");
}

#[test]
fn a_run_that_waits_in_the_first_releases_queue_gets_no_other_meaning() {
    let mut service = Service::stopped();
    std::fs::create_dir(service.path(".offshoot")).unwrap();
    restore("service-1-queued", &service.path(".offshoot/service"));
    service.start(&[]);
    assert_contains(&service.expect("dc9a3d5455e73589", "invalid")["message"], ADVICE);
    assert_eq!(service.text("/v1/runs/dc9a3d5455e73589/stdout"), "");
}

fn assert_same_journal(service: &Service, stored: &str, id: &str) {
    let before = std::fs::read(format!("tests/service/released/{stored}/runs/{id}/state/journal")).unwrap();
    assert!(std::fs::read(service.run_path(id, "state/journal")).unwrap() == before);
}

/// The programs of these runs are in `programs`, beside them.
#[test]
fn a_run_that_uses_what_has_changed_is_left_as_it_is() {
    for (name, change) in [
        ("runs-1/caught_argument", "`try`"),
        ("runs-1/caught_let", "`try`"),
        ("runs-1/eager", "a step after `&&`"),
        ("runs-1/files", "streams of files"),
        ("runs-1/gzip", "`gzip`"),
        ("runs-1/result", "a sink's result"),
        ("runs-1/scripts", "scripts; an `each` of commands that may be read in part"),
        ("runs-1/statement", "an unread value that could fail"),
        ("runs-1/two_callers", "`try`"),
        ("runs-1/untar", "`untar`"),
        ("runs-1/upgraded", "is no longer valid"),
        ("runs-1/whole_file", "streams of files"),
        ("runs-3/caught_let", "`try`"),
        ("runs-3/csv", "`parse_csv`"),
        ("runs-3/gzip", "`repeatable`"),
        ("runs-3/kept", "`keep`"),
        ("runs-3/untar", "`untar`"),
    ] {
        let place = Service::stopped();
        restore(name, &place.path("run"));
        restore(name, &place.path("before"));
        let (_, said) = place.command(&["resume", "run/state"], 2);
        assert_contains(&said, change);
        assert_contains(&said, ADVICE);
        place.command(&["status", "run/state"], 0);
        assert_eq!(place.shell("diff -r before run || true"), "", "{name}");
    }
}

/// Each must print the `rest` that its release printed from there. A command that was acknowledged fails if it runs again.
#[test]
fn any_other_run_goes_on_as_it_began() {
    for name in ["runs-3/eager", "runs-3/files", "runs-3/result"] {
        assert_prints_its_rest(name);
    }
}

#[test]
fn a_half_printed_gzip_stream_goes_on_as_it_began() {
    assert_prints_its_rest("runs-5/gzip");
}

/// To a file, since a copied state can't know what a pipe has taken.
fn assert_prints_its_rest(name: &str) {
    let place = Service::stopped();
    restore(name, &place.path("run"));
    let printed = std::fs::File::create(place.path("printed")).unwrap();
    let output =
        place.offshoot(&["resume", "run/state", "--again=stdout", "--lease=1s"]).stdout(printed).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let [printed, rest] = ["printed", "run/rest"].map(|file| std::fs::read(place.path(file)).unwrap());
    assert!(printed == rest, "{name}");
}
