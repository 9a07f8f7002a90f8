//! Any replica answers for a run, whose reports and outputs outlast the disk that it began on.

use crate::object_storage::settings;
use crate::relay::{mentions, relay};
use crate::replicas::{begin, expect_success, with_shared};
use crate::shared_state::{lose, with_outages};
use crate::support::{Process, Service, assert_contains, eventually};
use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// Each output has an acknowledged part while the step in the middle waits.
const PROGRAM: &str = r#"
treatment main(gate: String) {
    sh('''echo early-log >&2; mkdir -p d/empty; seq 700000 > d/big; ln d/big d/same; ln -s big d/link
        chmod 750 d/big''', keep: ["d"]).files | write_files("out/tree")
    let held = range(2) | each(n => sh('''[ $N = 1 ] || exec echo early
        echo held-log >&2; while [ -e "$G.hold" ]; do sleep .05; done; echo late''', env: { G: gate, N: "{n}" }))
    held | stdout()
    concat(read("in/numbers"), held) | write("out/whole")
    concat(read("in/numbers"), held) | append("out/grown")
    concat(read_files("in/*"), held | file("held")) | write_files("out/copy")
}
"#;

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_client_of_another_replica_loses_nothing_with_the_disk_of_a_runs_machine() {
    with_shared(|shared| {
        let (mut first, asked) = (shared.replica(&[]), shared.replica(&["--concurrency=0"]));
        asked.shell("mkdir in; seq 3000000 > in/numbers; echo last > in/last; touch g.hold");
        asked.write("p.flow", PROGRAM);
        let gate = format!("gate={}", asked.path("g").display());
        let mut client = asked.offshoot(&["submit", "p.flow", &gate, "--upload=in", "--download=got"]);
        let mut client = Process(client.stdout(File::create(asked.path("printed")).unwrap()).spawn().unwrap());
        eventually("the first line", || (asked.read("printed") == "early\n").then_some(()));
        let id = asked.get("/v1/runs")["runs"][0]["id"].as_str().unwrap().to_owned();
        let report = |name: &str| asked.text(&format!("/v1/runs/{id}/{name}"));
        eventually("the log", || report("logs").contains("held-log").then_some(()));
        eventually("a part of each output", || {
            let status = asked.get(&format!("/v1/runs/{id}/status"));
            assert_eq!(status["status"], "running");
            let begun = status["outputs"].as_array().unwrap().iter().filter(|it| it["acknowledged_bytes"] != 0);
            (begun.count() == 5).then_some(())
        });
        let before = ["events", "stderr"].map(report);

        lose(&mut first, &id);
        eventually("the disk's loss", || std::fs::remove_dir_all(first.run_path(&id, "")).ok());
        let _heir = shared.replica(&[]);
        eventually("the next attempt's log", || report("logs?attempt=2").contains("held-log").then_some(()));
        asked.shell("rm g.hold");
        assert_eq!(client.exit_code(), Some(0));

        assert_eq!(asked.read("printed"), "early\nlate\n");
        let checks = "set -e; cat in/numbers printed > wanted; cmp wanted got/out/whole; cmp wanted got/out/grown
            cmp printed got/out/copy/held; diff -r -x held in got/out/copy; cd got/out/tree/d; seq 700000 | cmp - big; [ big -ef same ]; [ -x big ]
            [ -d empty ]; readlink link";
        assert_eq!(asked.shell(checks).trim(), "big");
        assert!(!asked.path("got/in").exists() && !first.run_path(&id, "work").exists());
        assert_eq!(report("logs").matches("early-log").count(), 1);
        assert!(["events", "stderr"].map(report).iter().zip(&before).all(|(now, before)| now.starts_with(before)));
        assert_contains(report("events").lines().last().unwrap(), "run_finished");
        assert_eq!(asked.get(&format!("/v1/runs/{id}/status"))["status"], "succeeded");
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_replica_that_has_lost_a_run_adds_nothing_to_its_reports() {
    with_shared(|shared| {
        let mut first = Service::stopped();
        let is_out = with_outages(&mut first, "");
        shared.start(&mut first, &[]);
        let (id, service) = (begin(&first, "a", false), first.process.as_ref().unwrap().0.id());
        let (heir, root) = (shared.replica(&[]), first.root_pid(&id));
        is_out.store(true, SeqCst);
        first.shell(&format!("echo last words >> '{}'", first.run_path(&id, "stderr").display()));
        // It is paused while it tries to send them.
        first.shell(&format!("kill -KILL {root}; sleep 1; kill -STOP {service}"));
        expect_success(&heir, &id, (&first, "a"), 2);
        let reports = || ["events", "stderr", "logs"].map(|name| heir.text(&format!("/v1/runs/{id}/{name}")));
        let at_the_end = reports();

        is_out.store(false, SeqCst);
        first.shell(&format!("kill -CONT {service}"));
        // Nothing says when it has given them up, but a whole run takes longer.
        expect_success(&first, &begin(&heir, "b", false), (&heir, "b"), 1);
        assert_eq!(reports(), at_the_end);
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_root_that_wakes_with_its_last_event_unsent_adds_nothing_to_the_success_that_another_has_reported() {
    with_shared(|shared| {
        let (mut first, flags) = (Service::stopped(), Arc::<[AtomicBool; 3]>::default());
        let ((name, url), seen) = (settings().into_iter().find(|it| it.0.contains("ENDPOINT")).unwrap(), flags.clone());
        let passes = move |is_request: bool, piece: &[u8]| {
            let ([has_noted, is_held, is_healed], is_put) = (&*seen, is_request && piece.starts_with(b"PUT "));
            let is_note = is_put && mentions(piece, "/success-");
            let follows_note = has_noted.fetch_or(is_note, SeqCst) && is_put && !is_note;
            is_held.fetch_or(follows_note && mentions(piece, "/reports/events/"), SeqCst);
            !follows_note || is_healed.load(SeqCst)
        };
        first.environment.push((name, relay(&url, passes)));
        shared.start(&mut first, &[]);
        let (id, service) = (begin(&first, "a", false), first.process.as_ref().unwrap().0.id());
        let (root, [_, is_held, is_healed]) = (first.root_pid(&id), &*flags);
        first.release("a");
        eventually("the last event", || is_held.load(SeqCst).then_some(()));
        first.shell(&format!("kill -STOP {root} {service}"));
        let heir = shared.replica(&[]);
        heir.expect(&id, "succeeded");
        let reports = || ["events", "stderr", "logs"].map(|name| heir.text(&format!("/v1/runs/{id}/{name}")));
        let at_the_end = reports();
        assert_eq!(at_the_end[0].matches("run_finished").count(), 1);

        is_healed.store(true, SeqCst);
        first.shell(&format!("kill -CONT {root} {service}"));
        first.await_root_end(&id);
        assert_eq!(reports(), at_the_end);
    });
}
