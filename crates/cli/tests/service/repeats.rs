//! What a submitter is told, and what a repeated request means.

use crate::support::{HELD, Process, Service, answer, assert_contains, eventually};
use reqwest::Method;
use serde_json::json;
use std::process::Stdio;

const ANA: &str = "aaaaaaaaaaaaaaaaaaaa";
const BOB: &str = "bbbbbbbbbbbbbbbbbbbb";

fn with_tokens(tokens: &str) -> Service {
    let mut service = Service::stopped();
    service.write("tokens", tokens);
    service.write("ana", ANA);
    service.write("bob", BOB);
    service.start(&["--token-file", "tokens", "--teams-trust-each-other"]);
    service
}

#[test]
fn the_same_command_with_the_same_key_gives_the_same_run_though_its_download_is_in_its_upload() {
    let service = Service::new(&[]);
    service.write("in/p.flow", r#"treatment main() { "built" | bytes() | write("app") }"#);
    for _ in 0..2 {
        service.command(&["submit", "in/p.flow", "--key", "k", "--upload", "in", "--download", "in/dist"], 0);
    }
    assert_eq!(service.get("/v1/runs")["runs"].as_array().unwrap().len(), 1);
}

#[test]
fn each_team_has_its_own_keys_and_a_token_named_like_a_team_is_not_in_it() {
    for bob in ["bob blue", "red"] {
        let service = with_tokens(&format!("{ANA} ana red\n{BOB} {bob}\n"));
        service.write(
            "p.flow",
            r#"treatment main() { sh("od -An -N8 -tx8 /dev/urandom", cache: true).stdout | stdout() }"#,
        );
        let by = |who, key| service.command(&["submit", "p.flow", "--wait", "--token-file", who, "--key", key], 0).0;
        let first = by("ana", "nightly");
        assert_eq!(by("ana", "other"), first);
        assert_ne!(by("bob", if bob == "red" { "own" } else { "nightly" }), first, "{bob}");
    }
}

#[test]
fn a_follower_whose_token_is_withdrawn_never_says_that_nothing_ran() {
    let service = with_tokens(&format!("{ANA}\n{BOB}\n"));
    service.write("p.flow", HELD);
    service.write("a.hold", "");
    let gate = format!("gate={}", service.path("a").display());
    let words = ["submit", "p.flow", &gate, "out=out", "--wait", "--token-file", "ana"];
    let mut follower = Process(service.offshoot(&words).spawn().unwrap());
    service.await_starts("a", 1);
    service.write("tokens", BOB);
    service.release("a");
    assert_eq!(follower.0.wait().unwrap().code(), Some(1));
    eventually("the run to end", || (service.read("out") == "DONE\n").then_some(()));
}

#[test]
fn a_refused_resume_shows_no_parameter_in_the_runs_message_events_or_stderr() {
    let service = Service::new(&[]);
    let program = r#"treatment main(database: String) { read("in") | sh("cat; exit 1", env: { URL: database }) }"#;
    service.write("p.flow", program);
    service.write("in", "one");
    let id = service.command(&["submit", "p.flow", "database=hunter22"], 0).0.trim().to_owned();
    service.expect(&id, "failed");
    service.write("in", "another");
    service.order(&id, "resume", 200);
    assert_contains(&service.expect(&id, "failed")["message"], "has changed");
    for part in ["", "/status", "/events", "/stderr"] {
        assert!(!service.text(&format!("/v1/runs/{id}{part}")).contains("hunter22"), "{part}");
    }
}

#[test]
fn following_a_resumed_run_prints_only_what_is_new() {
    let service = Service::new(&[]);
    let program = r#"treatment main(gate: String) {
        let rest = sh('''until [ -e "$GATE.go" ]; do sleep 0.05; done; test -e "$GATE.ok"; printf two''', env: { GATE: gate }, repeatable: true)
        concat("one " | bytes(), rest) | stdout()
    }"#;
    service.write("p.flow", program);
    let id = service.command(&["submit", "p.flow", &format!("gate={}", service.path("a").display())], 0).0;
    let id = id.trim();
    eventually("the first word", || (service.text(&format!("/v1/runs/{id}/stdout")) == "one ").then_some(()));
    service.write("a.go", "");
    service.expect(id, "failed");
    service.write("a.ok", "");
    let (printed, said) = service.command(&["submit", "--resume", id, "--wait"], 0);
    assert_eq!((&*printed, said.contains("error")), ("two", false), "{said}");
}

#[test]
fn a_key_takes_a_fresh_checkout_and_its_own_downloads_but_no_other_sources() {
    let service = Service::new(&[]);
    service.write("p.flow", r#"treatment main() { read("in/code") | write("in/app") }"#);
    let submit_after = |script, code| {
        service.shell(script);
        service.command(&["submit", "p.flow", "--key=k", "--upload=in", "--download=."], code).1
    };
    submit_after("mkdir -p in/.git; echo one > in/code; echo stale > in/app", 0);
    submit_after("touch -d tomorrow in/code in/.git/index", 0);
    assert_contains(submit_after("echo two > in/code", 2), "another upload");
    assert_contains(submit_after("echo one > in/code; echo edited > in/app", 2), "another upload");
    submit_after("rm .offshoot/service/uploads/*; echo stale > in/app", 0);
    assert_contains(submit_after("echo two > in/code", 2), "another upload");
}

#[test]
fn a_key_takes_another_clone_but_no_other_refs_or_staged_files() {
    for format in ["sha1", "sha256"] {
        let service = Service::new(&[]);
        service.write("p.flow", "treatment main() {}");
        let submit_after = |script: &str, code| {
            let git =
                "git() { command git -c user.name=a -c user.email=a@a.test -c protocol.file.allow=always \"$@\"; }";
            service.shell(&format!("{git}; {script}"));
            service.command(&["submit", "p.flow", "--key=k", "--upload=in", "--wait"], code).1
        };
        let make = format!(
            "for it in lib origin; do
                git init -q -b main --object-format={format} $it; echo one | tee $it/code $it/code$(seq -s- 60) > $it/copy
                git -C $it add .; git -C $it commit -qm one
            done
            git -C origin submodule -q add ../lib refs; git -C origin commit -qm two; git -C origin tag -am first v1"
        );
        let clone = "rm -rf in; git clone -q --recurse-submodules origin in; touch in/untracked";
        submit_after(&format!("{make}; {clone}"), 0);
        submit_after(&format!("{clone}; git -C in gc -q; git -C in/refs gc -q; git -C in config a.token renewed"), 0);
        submit_after(&format!("{clone}; git -C in update-index --index-version 4"), 0);
        for change in [
            "git -C in update-index --index-version 4 --add untracked",
            "git -C in commit -q --allow-empty -m three",
            "git -C in tag v2; git -C in pack-refs --all",
            "git -C in update-ref refs/remotes/origin/main HEAD^",
            "git -C in switch -q --detach",
            "git -C in add untracked",
            "git -C in/refs commit -q --allow-empty -m two",
        ] {
            assert_contains(submit_after(&format!("{clone}; {change}"), 2), "another upload");
        }
    }
}

#[test]
fn a_follower_fails_if_its_stdout_is_not_open_for_writing() {
    let service = Service::new(&[]);
    service.write("p.flow", r#"treatment main() { "result" | bytes() | stdout() }"#);
    let read_only = std::fs::File::open(service.path("p.flow")).unwrap();
    let output = service.offshoot(&["submit", "p.flow", "--wait"]).stdout(read_only).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert_contains(String::from_utf8(output.stderr).unwrap(), "cannot print");
}

#[test]
fn no_part_of_a_parameters_name_passes_for_its_value() {
    let service = Service::new(&[]);
    let files = json!({ "p.flow": "treatment main(w: String) { bytes(w) | stdout() }" });
    let submission = json!({ "program": "p.flow", "files": files, "parameters": { "w=a": "b" } });
    assert_contains(
        answer(service.request(Method::POST, "/v1/runs").json(&submission), 422).to_string(),
        "can't have `=`",
    );
}

#[test]
fn a_program_that_reads_its_input_is_submitted_only_with_an_empty_one() {
    let service = Service::new(&[]);
    service.write("p.flow", r#"treatment main() { stdin() | write("backup") }"#);
    service.write("backup", "yesterday");
    let submit = |input: Stdio| service.offshoot(&["submit", "p.flow", "--wait"]).stdin(input).output().unwrap();
    for input in [Stdio::piped(), std::fs::File::open(service.path("p.flow")).unwrap().into()] {
        let refused = submit(input);
        assert_eq!((refused.status.code(), &*service.read("backup")), (Some(2), "yesterday"));
        assert_contains(String::from_utf8(refused.stderr).unwrap(), "sends no input");
    }
    assert_eq!((submit(Stdio::null()).status.code(), &*service.read("backup")), (Some(0), ""));
}

#[test]
fn no_open_file_of_the_services_passes_for_the_submitters_input() {
    let service = Service::new(&[]);
    service.write("p.flow", r#"treatment main(path: String) { read(path) | write("backup") }"#);
    service.write("backup", "yesterday");
    for path in ["path=/dev/stdin", "path=/dev/fd/0", "path=/dev/fd/63"] {
        assert_contains(service.command(&["submit", "p.flow", path, "--wait"], 1).1, "`submit` sends none");
    }
    assert_eq!(service.read("backup"), "yesterday");
}
