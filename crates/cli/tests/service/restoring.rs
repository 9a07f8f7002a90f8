//! Runs that carry on after their service's data was restored, or after a turn at another service.

use crate::approvals::await_waiting;
use crate::object_storage::seaweed;
use crate::standing::NONE_LATER;
use crate::support::{CLEANING, Service, assert_contains, eventually};
use std::io::{BufRead, BufReader, Write};

fn id_in(said: &str) -> &str {
    said.split_once("following run ").unwrap().1.split_whitespace().next().unwrap()
}

/// A file may be renamed while it copies.
const BACK_UP: &str = "for _ in 1 2 3 4 5; do rm -rf backup; cp -a .offshoot/service backup && exit; done; false";

#[test]
fn a_run_that_has_read_its_upload_is_resumed_after_a_restore() {
    let mut service = Service::new(&[]);
    let program = r#"treatment main(go: String) {
        let first = read("input") | write("a")
        concat(sh('''test -e "$GO"''', env: { GO: go }, after: [first]), read("input")) | stdout()
    }"#;
    service.write("main.flow", program);
    service.write("input", "hello");
    let go = format!("go={}", service.path("go").display());
    let (_, said) = service.command(&["submit", "main.flow", &go, "--upload", "input", "--wait"], 1);
    service.kill();
    let restore = "touch go; tar cf backup.tar .offshoot; rm -r .offshoot; tar xpf backup.tar";
    assert!(
        std::process::Command::new("sh")
            .args(["-ec", restore])
            .current_dir(service.path(""))
            .status()
            .unwrap()
            .success()
    );
    service.start(&[]);
    assert_eq!(service.command(&["submit", "--resume", id_in(&said), "--again=stdout", "--wait"], 0).0, "hello");
}

#[test]
fn a_run_that_is_queued_in_a_backup_does_not_repeat_its_once_command() {
    once_command_is_not_repeated_after("rm -r .offshoot; cp -a backup .offshoot");
}

#[test]
fn a_backup_that_is_copied_over_the_data_folder_does_not_repeat_a_queued_once_command() {
    once_command_is_not_repeated_after("(cd .offshoot/service; rm -rf runs/* queue.db?*); cp -a backup/. .offshoot");
}

fn once_command_is_not_repeated_after(restore: &str) {
    let mut service = Service::new(&["--concurrency", "0"]);
    service
        .write("main.flow", r#"treatment main(to: String) { sh('''echo >> "$TO"''', env: { TO: to }, once: true) }"#);
    let submit = ["submit", "main.flow", &format!("to={}", service.path("deployed").display())];
    let id = service.command(&submit, 0).0.trim().to_owned();
    for (script, status) in [("cp -a .offshoot backup", "succeeded"), (restore, "failed")] {
        service.kill();
        service.shell(script);
        service.start(&[]);
        service.expect(&id, status);
        if status == "succeeded" {
            service.await_root_end(&id);
        }
    }
    assert_contains(service.command(&["submit", "--resume", &id, "--wait"], 1).1, "is a copy or was restored");
    assert_eq!(service.read("deployed"), "\n");
    let new = service.command(&submit, 0).0;
    service.expect(new.trim(), "succeeded");
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn stdout_has_no_gap_when_a_run_comes_back_from_another_service() {
    seaweed::with_bucket(|| {
        let [first, second] = [(); 2].map(|()| Service::new(&["--state", "s3://test/runs"]));
        let program = r#"treatment main(gates: String) {
            range(4) | each(n => sh('''until [ -e "$G/$N" ]; do sleep 0.03; done; echo $N''', env: { G: gates, N: "{n}" })) | stdout()
        }"#;
        first.write("main.flow", program);
        let turn = |service: &Service, words: &[&str], lines: &[&str]| {
            let id = service.command(words, 0).0.trim().to_owned();
            for line in lines {
                first.write(line, "");
                let printed = || service.text(&format!("/v1/runs/{id}/stdout"));
                eventually("the line", || printed().ends_with(&format!("{line}\n")).then_some(()));
            }
            service.order(&id, "cancel", 200);
            service.expect(&id, "cancelled");
            id
        };
        let id = turn(&first, &["submit", "main.flow", &format!("gates={}", first.path("").display())], &["0"]);
        turn(&second, &["submit", "--resume", &format!("s3://test/runs/{id}")], &["1", "2"]);
        first.write("3", "");
        let (printed, _) = first.command(&["submit", "--resume", &id, "--wait"], 0);
        assert_eq!(printed, "3\n");
        assert_eq!(first.text(&format!("/v1/runs/{id}/stdout")), "0\n1\n2\n3\n");
    });
}

/// A service whose data is put back to when a run was queued, after that run has begun. Gives the run's id.
fn restored_to_queued(options: &[&str], restore: &str, kills_root: bool) -> (Service, String) {
    let mut service = Service::new(&[options, &["--concurrency=0"]].concat());
    service.write("p.flow", CLEANING);
    service.write("a.hold", "");
    let id =
        service.command(&["submit", "p.flow", &service.gate("a"), "out=a.out", "--lease=2s"], 0).0.trim().to_owned();
    service.kill();
    service.shell(BACK_UP);
    service.start(options);
    service.await_starts("a", 1);
    let root = service.root_pid(&id);
    service.kill();
    if kills_root {
        offshoot_os::kill_process(root).unwrap();
        service.await_root_end(&id);
    }
    service.shell(restore);
    (service, id)
}

#[test]
fn a_cancel_reaches_a_root_that_the_restored_queue_does_not_know_of() {
    let restore = "rm .offshoot/service/queue.db*; cp backup/queue.db* .offshoot/service";
    let (mut service, id) = restored_to_queued(&[], restore, false);
    service.start(&["--concurrency=0"]);
    service.order(&id, "cancel", 200);
    service.expect(&id, "cancelled");
    let cleaned = std::fs::read_to_string(service.path("a.cleaned"));
    service.release("a");
    assert_eq!(cleaned.unwrap(), "cancelled\n");
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_run_that_only_the_store_knows_to_have_begun_is_carried_on_or_wound_up() {
    const STATE: &str = "--state=s3://test/forgotten";
    seaweed::with_bucket(|| {
        for ending in ["succeeded", "cancelled"] {
            let (mut service, id) =
                restored_to_queued(&[STATE], "mv .offshoot/service lost; mv backup .offshoot/service", true);
            service.release("a");
            if ending == "cancelled" {
                service.start(&[STATE, "--concurrency=0"]);
                service.order(&id, "cancel", 200);
            } else {
                service.start(&[STATE]);
            }
            service.expect(&id, ending);
            assert_eq!(service.read("a.cleaned"), format!("{ending}\n"));
        }
    });
}

#[test]
fn a_part_of_an_upload_that_is_damaged_on_the_disk_is_refused() {
    let mut service = Service::new(&["--concurrency=0"]);
    service.write("p.flow", r#"treatment main() { read("input") | stdout() }"#);
    service.write("input", "hello");
    let id = service.command(&["submit", "p.flow", "--upload", "input"], 0).0.trim().to_owned();
    service.kill();
    service.shell("sed -i s/hello/jello/ .offshoot/service/uploads/*");
    service.start(&[]);
    assert_contains(&service.expect(&id, "invalid")["message"], "damaged");
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn an_upload_is_not_served_for_an_output_that_another_machine_wrote() {
    seaweed::with_bucket(|| {
        let service = Service::new(&["--state=s3://test/stale-upload"]);
        let program =
            r#"treatment main(go: String) { sh('''test -e "$GO"; echo new''', env: { GO: go }) | write("notes") }"#;
        service.write("p.flow", program);
        service.write("notes", "old");
        let go = format!("go={}", service.path("go").display());
        let words = ["submit", "p.flow", &go, "--upload=notes", "--key=k", "--download=got"];
        let id = id_in(&service.command(&words, 1).1).to_owned();
        // For a while this is a machine that lacks the run's folder.
        let work = service.run_path(&id, "work").display().to_string();
        service.shell(&format!("touch go; mv '{work}' aside"));
        service.command(&["resume", &format!("s3://test/stale-upload/{id}"), "--orchestrator=local"], 0);
        service.shell(&format!("rm -r '{work}'; mv aside '{work}'"));
        assert_contains(service.command(&words, 1).1, "written on another machine");
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_restored_folder_gives_what_its_run_went_on_to_save_in_the_store() {
    seaweed::with_bucket(|| {
        let cases = [
            (r#"built | write("dist/app")"#, "--download=got", ("cat got/dist/app", "new\n")),
            (
                r#"concat(bytes("x") | file("early"), built | file("late")) | write_files("dist")"#,
                "--download=got",
                ("cat got/dist/*", "xnew\n"),
            ),
            ("built | stdout()", "--wait", ("true", "new\n")),
            (r#"concat(bytes("x"), built) | append("log")"#, "--download=got", ("cat got/log", "xnew\n")),
        ];
        for (number, (sink, way, (look, wanted))) in cases.into_iter().enumerate() {
            let state = format!("--state=s3://test/restored-{number}");
            let mut service = Service::new(&[&state]);
            let built = r#"sh('''echo >> "$G.starts"; while [ -e "$G.hold" ]; do sleep 0.05; done; echo new''', env: { G: gate })"#;
            service.write("p.flow", &format!("treatment main(gate: String) {{ let built = {built}; {sink} }}"));
            service.shell("mkdir dist; echo old > dist/app; touch a.hold");
            let gate = service.gate("a");
            let words = ["submit", "p.flow", &gate, "--upload=dist", "--key=k", "--lease=2s", way];
            service.command(&words[..6], 0);
            service.await_starts("a", 1);
            if sink.contains("append") {
                eventually("the file", || {
                    (!service.shell("ls .offshoot/service/runs/*/work/log || true").is_empty()).then_some(())
                });
            }
            service.kill();
            service.shell(BACK_UP);
            service.start(&[&state]);
            service.release("a");
            service.command(&words, 0);
            service.kill();
            service.shell("rm -r .offshoot/service; cp -a backup .offshoot/service");
            service.start(&[&state]);
            service.shell("rm -rf got");
            assert_eq!((service.command(&words, 0).0 + &service.shell(look)).trim(), wanted.trim());
        }
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_download_has_what_the_run_appended_whatever_has_become_of_its_file() {
    seaweed::with_bucket(|| {
        let service = Service::new(&["--state=s3://test/unlabelled"]);
        service.write("p.flow", r#"treatment main() { sh("echo new") | append("log") }"#);
        let words = ["submit", "p.flow", "--key=k", "--download=got"];
        let log = service.run_path(id_in(&service.command(&words, 0).1), "work/log");
        let replace_with = |content: &str| {
            std::fs::remove_file(&log).unwrap();
            std::fs::write(&log, content).unwrap();
        };
        service.shell("rm -r got");
        replace_with("old\n");
        service.command(&words, 0);
        assert_eq!(service.read("got/log"), "new\n");
    });
}

#[test]
fn a_root_of_an_earlier_release_that_starts_after_the_upgrade_is_only_put_off() {
    let service = Service::new(&[]);
    let [port, token] = ["port", "token"].map(|name| service.read(&format!(".offshoot/service/orchestrator.{name}")));
    let mut socket = std::net::TcpStream::connect(format!("127.0.0.1:{}", port.trim())).unwrap();
    let hello = serde_json::json!({
        "type": "hello", "version": "0.1.0", "token": token.trim(), "session": "0123456789abcdef", "run": "old",
        "age_ms": 0, "grace_ms": 0, "bootstrap": "", "engines": [],
    });
    socket.write_all(format!("{hello}\n").as_bytes()).unwrap();
    assert_contains(BufReader::new(socket).lines().next().unwrap().unwrap(), r#""type":"welcome""#);
}

#[test]
fn a_folder_that_is_older_than_its_runs_success_gives_no_outputs() {
    let mut service = Service::new(&[]);
    service.write("p.flow", r#"treatment main(gate: String) { sh("cat \"$G\"", env: { G: gate }) | write("out") }"#);
    let id = service.command(&["submit", "p.flow", &service.gate("a")], 0).0.trim().to_owned();
    service.expect(&id, "failed");
    service.shell("cp -a .offshoot/service/runs backup; echo late > a");
    service.command(&["submit", "--resume", &id, "--wait"], 0);
    service.kill();
    service.shell("rm -r .offshoot/service/runs; mv backup .offshoot/service/runs");
    service.start(&[]);
    for file in ["stdout", "outputs"] {
        let request = service.request(reqwest::Method::GET, &format!("/v1/runs/{id}/{file}"));
        assert_contains(crate::support::answer(request, 409), "older than its success");
    }
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn retention_leaves_what_a_run_has_staged_while_it_waits_at_another_service() {
    const STATE: &str = "--state=s3://test/awaited";
    seaweed::with_bucket(|| {
        let (mut first, second) = (Service::new(&[STATE]), Service::new(&[STATE, "--concurrency=0"]));
        let program = r#"treatment main(out: String) {
            range(2) | each(n => sh('''[ $N = 0 ] && echo early || sleep 600''', env: { N: n }), width: 1) | write(out)
        }"#;
        first.write("p.flow", program);
        let out = format!("out={}", first.path("shared/out").display());
        let id = first.command(&["submit", "p.flow", &out], 0).0.trim().to_owned();
        let (state, staged) =
            (format!("s3://test/awaited/{id}"), "find . -path '*/.offshoot-*' -type f -size -7c -size +5c");
        let is_saved = || first.offshoot(&["status", &state, "--json"]).output().unwrap().stdout;
        eventually("the item", || {
            let status = serde_json::from_slice::<serde_json::Value>(&is_saved()).ok()?;
            (status["outputs"][0]["acknowledged_bytes"] == 6).then_some(())
        });
        first.order(&id, "cancel", 200);
        first.expect(&id, "cancelled");
        let before = first.shell(staged);
        assert_ne!(before, "", "{}", first.shell("find . -type f | xargs -d '\\n' ls -l"));
        second.command(&["submit", "--resume", &state], 0);
        first.kill();
        first.start(&[STATE, "--keep-for=1s"]);
        eventually("the expiry", || first.text("/metrics").contains("expired_total 1").then_some(()));
        assert_eq!(first.shell(staged), before);
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_cancel_is_not_confirmed_for_a_run_that_has_gone_on_elsewhere() {
    seaweed::with_bucket(|| {
        let [first, second] = [(); 2].map(|()| Service::new(&["--state=s3://test/moved-on"]));
        let id = first.submit_cleaning("a", &["--lease=2s"]);
        let heir = second.command(&["submit", "--resume", &format!("s3://test/moved-on/{id}")], 0).0;
        first.expect(&id, "failed");
        let said = first.offshoot(&["submit", "--cancel", &id]).output().unwrap();
        first.release("a");
        second.expect(heir.trim(), "succeeded");
        assert!(!said.status.success());
        assert_contains(String::from_utf8_lossy(&said.stderr), "took it over");
    });
}

#[test]
fn a_groups_run_that_is_queued_in_a_backup_goes_on_only_once_it_is_resumed() {
    for restore in ["rm -r .offshoot", "(cd .offshoot/service; rm -rf runs/* queue.db?*)"] {
        let mut service = Service::new(&["--concurrency=0"]);
        service.write("p.flow", r#"treatment main() { bytes("v1") | stdout() }"#);
        let id = service.command(&["submit", "p.flow", "--group=site"], 0).0.trim().to_owned();
        let restore = format!("{restore}; cp -a backup/. .offshoot");
        for (script, status) in [("cp -a .offshoot backup", "succeeded"), (&restore, "failed")] {
            service.kill();
            service.shell(script);
            service.start(&[]);
            service.expect(&id, status);
        }
        assert_eq!(service.command(&["submit", "--resume", &id, NONE_LATER, "--wait"], 0).0, "v1");
    }
}

#[test]
fn a_groups_run_with_approvals_is_held_back_once_for_each_copy() {
    let mut service = Service::new(&["--concurrency=0"]);
    let steps = r#"let first = approval("first")
        approval("second", after: [first]) | bytes() | stdout()"#;
    service.write("p.flow", &format!("treatment main() {{ {steps} }}"));
    let id = service.command(&["submit", "p.flow", "--group=site"], 0).0.trim().to_owned();
    let copy = |service: &mut Service| {
        service.kill();
        service.shell("cp -a .offshoot new; rm -r .offshoot; mv new .offshoot");
        service.start(&[]);
    };
    copy(&mut service);
    service.expect(&id, "failed");
    service.command(&["submit", "--resume", &id, NONE_LATER], 0);
    await_waiting(&service, &id);
    service.command(&["submit", "--approve", &id, "--approval=first"], 0);
    eventually("the second approval", || {
        await_waiting(&service, &id)["waits_for"].as_str()?.contains("second").then_some(())
    });
    copy(&mut service);
    service.expect(&id, "failed");
    service.command(&["submit", "--resume", &id, NONE_LATER], 0);
    await_waiting(&service, &id);
    service.command(&["submit", "--approve", &id, "--approval=second", "--wait"], 0);
}

#[test]
fn a_download_fails_if_a_backup_has_the_uploaded_file_in_an_outputs_place() {
    for sink in [r#"write("d/app")"#, r#"file("app") | write_files("d")"#] {
        let service = Service::new(&[]);
        service
            .write("p.flow", &format!("treatment main() {{ bytes(\"new\") | {sink}\n bytes(\"x\") | write(\"x\") }}"));
        service.write("d/app", "earlier");
        let words = ["submit", "p.flow", "--key=k", "--upload=d", "--download=got"];
        let output = service.run_path(id_in(&service.command(&words, 0).1), "work/d/app");
        std::fs::remove_file(&output).and_then(|()| std::fs::write(&output, "earlier")).unwrap();
        assert_contains(service.command(&words, 1).1, "isn't here as the run wrote it");
    }
}
