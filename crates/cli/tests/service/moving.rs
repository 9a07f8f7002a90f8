//! A service becomes the first of several replicas.

use crate::released::restore;
use crate::replicas::with_shared;
use crate::shared_state::with_outages;
use crate::support::{Service, assert_contains, eventually};
use std::sync::atomic::Ordering::SeqCst;

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn the_queue_of_0_2_0_moves_whole_although_the_first_try_is_cut_short() {
    const HALF: &str = "33203892f16f45fc";
    const QUEUED: &str = "a516b24742d2e2e0";
    const KEEP: &str = "--keep-for=876000h";
    with_shared(|shared| {
        let (mut first, [database, state]) = (Service::stopped(), shared.options());
        first.shell("mkdir .offshoot");
        restore("service-3", &first.path(".offshoot/service"));
        first.write(".offshoot/service/token", "aaaaaaaaaaaaaaaaaaaaaaaa ana build");
        let moving = ["serve", "--listen=127.0.0.1:0", &database, &state];
        assert_contains(first.command(&moving, 2).1, &format!("{QUEUED} (queued)"));
        first.start(&[KEEP]);
        eventually("an empty queue", || {
            first.get("/v1/runs")["runs"].as_array()?.iter().all(|run| !run["finished_at"].is_null()).then_some(())
        });
        let parts = |id| ["", "/stdout", "/events", "/logs"].map(|part| format!("/v1/runs/{id}{part}"));
        let history = |service: &Service| {
            let read = |path: String| service.text(&path).split(r#""state":"#).next().unwrap().to_owned();
            [HALF, QUEUED].map(|id| parts(id).map(read))
        };
        let before = history(&first);
        first.kill();

        let is_out = with_outages(&mut first, "keeper");
        is_out.store(true, SeqCst);
        assert_contains(first.command(&moving, 2).1, "cannot move run");
        first.start(&[KEEP]);
        assert_eq!(history(&first), before);
        first.kill();
        is_out.store(false, SeqCst);

        shared.start(&mut first, &[KEEP]);
        first.kill();
        assert_contains(first.command(&["serve", "--listen=127.0.0.1:0"], 2).1, "give its --database");
        let second = shared.replica(&[KEEP]);
        drop(first);
        assert_eq!(history(&second), before);
        assert_eq!(second.expect(HALF, "failed")["owner"], "ana");
        let printed = " 72145e0f3069be44\n f86ceb4c62e32a64\n 7dfa1fc6299c3c2b\n 61acf9ea2048caa2\n";
        assert_eq!(second.text(&format!("/v1/runs/{HALF}/stdout")), printed);
        // It has an upload, a secret and a key.
        let program = &second.get(&format!("/v1/runs/{QUEUED}/program"))["files"]["queued.flow"];
        second.write("queued.flow", program.as_str().unwrap());
        let (_, said) = second.command(&["submit", "queued.flow", "key=env:KEY", "--key=nightly", "--download=got"], 0);
        assert_contains(said, QUEUED);
        assert_eq!(second.read("got/out"), "uploaded\n");
    });
}

/// It fails before its second `once` command unless `GATE.pass` exists.
const PROGRAM: &str = r#"treatment main(gate: String, key: Secret) {
    let first = read("input") | sh('''echo >> "$G.once"; echo noted >&2; cat''', env: { G: gate }, once: true) | write("a")
    let tests = sh('''test -e "$G.pass"''', env: { G: gate }, after: [first])
    let printed = sh("echo printed", after: [tests]) | stdout()
    sh('''echo >> "$G.once"; echo ${#K}''', env: { G: gate, K: key }, once: true, after: [tests], beside: [printed])
        | write("b")
}"#;

fn submit(service: &Service, gate: &str, options: &[&str], code: i32) -> String {
    service.write("p.flow", PROGRAM);
    service.write("input", "one\n");
    service.write("key", "1234");
    let words = ["submit", "p.flow", gate, "key=file:key", "--upload=input", "--key", gate.rsplit('/').next().unwrap()];
    service.command(&[&words, options].concat(), code).0.trim().into()
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_move_keeps_outputs_and_logs_and_makes_no_second_state() {
    with_shared(|shared| {
        let mut first = Service::new(&[]);
        first.write("ended.pass", "");
        let gates = ["ended", "cut"].map(|name| first.gate(name));
        let [ended, cut] = gates.each_ref().map(|gate| submit(&first, gate, &[], 0));
        first.expect(&ended, "succeeded");
        first.expect(&cut, "failed");
        first.kill();
        first.shell("mkdir backup; cp .offshoot/service/queue.db* backup; touch cut.pass");
        shared.start(&mut first, &[]);
        first.kill();

        let second = shared.replica(&[]);
        assert_eq!(submit(&second, &gates[0], &["--download=got"], 0), "printed");
        assert_eq!(second.shell("cat got/a got/b; rm -r got"), "one\n4\n");
        submit(&second, &gates[1], &["--download=got"], 1);
        assert_eq!(second.shell("cat got/*"), "one\n");
        assert_contains(second.text(&format!("/v1/runs/{cut}/logs")), "noted");
        assert_contains(second.get(&format!("/v1/runs/{cut}/inputs")), "input");
        assert_contains(second.get(&format!("/v1/runs/{cut}/program")), &gates[1]);
        assert_contains(second.command(&["submit", "--resume", &cut], 2).1, "can't be resumed there");
        let state = second.expect(&cut, "failed")["state"].as_str().unwrap().to_owned();
        assert_contains(second.command(&["submit", "--resume", &state], 2).1, "holds no run");

        // So the move can be undone, and the run goes on from its only state.
        first.shell("rm .offshoot/service/queue.db*; cp backup/* .offshoot/service");
        first.start(&[]);
        assert_eq!(first.command(&["submit", "--resume", &cut, "--download=got"], 0).0, "printed\n");
        assert_eq!(first.shell("cat got/a got/b cut.once"), "one\n4\n\n\n");

        first.kill();
        shared.start(&mut first, &[]);
        drop(first);
        assert_eq!(submit(&second, &gates[1], &["--download=got"], 0), "printed");
        assert_eq!(second.shell("cat got/a got/b"), "one\n4\n");
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_move_waits_for_an_approval_and_ends_the_turn_of_a_groups_failed_run() {
    with_shared(|shared| {
        let (mut first, [database, state]) = (Service::new(&[]), shared.options());
        first.write("p.flow", r#"treatment main() { exec(["true"], after: [approval("production")]) }"#);
        let id = first.command(&["submit", "p.flow", "--group=site"], 0).0.trim().to_owned();
        crate::approvals::await_waiting(&first, &id);
        first.kill();
        let said = first.command(&["serve", "--listen=127.0.0.1:0", &database, &state], 2).1;
        assert_contains(said, &format!("{id} (waiting)"));
        first.start(&[]);
        first.command(&["submit", "--cancel", &id, "--wait"], 130);
        first.kill();
        shared.start(&mut first, &[]);
        let state = first.run_path(&id, "state").display().to_string();
        assert_contains(first.command(&["resume", &state], 2).1, "has superseded it");
        drop(first);

        let second = shared.replica(&[]);
        assert_contains(second.get(&format!("/v1/runs/{id}/approvals")), "production");
        second.write("p.flow", r#"treatment main() { exec(["true"], once: true) }"#);
        second.command(&["submit", "p.flow", "--group=site", "--wait"], 0);
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn the_move_of_an_older_backup_overwrites_no_later_outputs() {
    with_shared(|shared| {
        let mut service = Service::new(&[]);
        let gate = service.gate("cut");
        let id = submit(&service, &gate, &[], 0);
        service.expect(&id, "failed");
        service.await_root_end(&id);
        service.kill();
        service.shell("cp -a .offshoot backup; touch cut.pass");
        service.start(&[]);
        service.command(&["submit", "--resume", &id, "--wait"], 0);
        service.kill();
        shared.start(&mut service, &[]);
        service.kill();

        // As if the database were lost for a while.
        shared.database.sql("CREATE TABLE later AS SELECT * FROM offshoot.runs; DELETE FROM offshoot.runs");
        service.shell("rm -r .offshoot; mv backup .offshoot");
        shared.start(&mut service, &[]);
        service.kill();
        shared.database.sql(
            "UPDATE offshoot.runs SET (status, message, turn, turns, first_turn) =
                (SELECT status, message, turn, turns, first_turn FROM later)",
        );
        let second = shared.replica(&[]);
        assert_eq!(submit(&second, &gate, &["--download=got"], 0), "printed");
        assert_eq!(second.shell("cat got/a got/b"), "one\n4\n");
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn artifacts_move_too_and_are_still_there_if_that_is_undone() {
    with_shared(|shared| {
        let mut first = Service::new(&[]);
        let id = crate::files::leave_artifact(&first);
        first.kill();
        first.shell("mkdir backup; cp .offshoot/service/queue.db* backup");
        shared.start(&mut first, &[]);
        first.kill();
        assert_eq!(shared.replica(&[]).text(&format!("/v1/runs/{id}/files/commands.artifacts/sh/1/shot")), "picture\n");
        first.shell("rm .offshoot/service/queue.db*; cp backup/* .offshoot/service");
        first.start(&[]);
        crate::files::expect_artifact(&first, &id);
    });
}
