//! Replicas that share a real PostgreSQL server and a real S3 server, through the loss of their machines.

#[path = "../../../service/src/queue/tests/postgres.rs"]
pub mod postgres;

use crate::object_storage::seaweed::{self, ports};
use crate::object_storage::settings;
use crate::relay::{mentions, relay};
use crate::shared_state::{lose, objects, with_outages};
use crate::support::{CLEANING, Process, Service, answer, assert_contains, eventually};
use postgres::Postgres;
use reqwest::Method;
use serde_json::{Value, json};
use std::fs::{self, File};
use std::sync::{Arc, OnceLock};

pub struct Shared {
    pub database: Postgres,
    pub url: String,
    /// In the bucket `test`.
    pub prefix: String,
}

pub fn with_shared(test: impl FnOnce(Shared)) {
    seaweed::with_bucket(|| {
        let database = Postgres::new(ports::reserve());
        test(Shared { url: database.url(), prefix: format!("replicas-{}", database.port), database });
    });
}

impl Shared {
    pub fn options(&self) -> [String; 2] {
        [format!("--database={}", self.url), format!("--state=s3://test/{}", self.prefix)]
    }

    pub fn start(&self, replica: &mut Service, options: &[&str]) {
        let [database, state] = self.options();
        replica.start(&[&[&*database, &state], options].concat());
    }

    pub fn replica(&self, options: &[&str]) -> Service {
        let mut replica = Service::stopped();
        self.start(&mut replica, options);
        replica
    }
}

/// A run of [`CLEANING`] whose output goes to the bucket.
pub fn submission(place: &Service, name: &str, is_once: bool) -> Value {
    place.write(&format!("{name}.hold"), "");
    let program = CLEANING.replacen("gate })", &format!("gate }}, once: {is_once})"), 1);
    let parameters = json!({ "gate": place.path(name), "out": format!("s3://test/{}", out_key(place, name)) });
    json!({ "program": "p.flow", "files": { "p.flow": program }, "parameters": parameters })
}

fn out_key(place: &Service, name: &str) -> String {
    format!("outputs-{}/{name}", place.url.rsplit(':').next().unwrap())
}

/// Returns once its step is waiting. Any replica that is up may have claimed it, and not only the one that was asked.
pub fn begin(replica: &Service, name: &str, is_once: bool) -> String {
    let id = replica.submit(&submission(replica, name, is_once));
    replica.await_starts(name, 1);
    id
}

pub fn await_take_over(heir: &Service, id: &str) {
    eventually("the take-over", || heir.read("service.log").contains(&format!("{id} takes over")).then_some(()));
}

/// Lets a run that began at `place` end, and checks how often its step has started.
pub fn expect_success(asked: &Service, id: &str, (place, name): (&Service, &str), starts: usize) -> Value {
    place.await_starts(name, starts);
    place.release(name);
    let run = asked.expect(id, "succeeded");
    assert_eq!((place.starts(name), &*place.read(&format!("{name}.cleaned"))), (starts, "succeeded\n"));
    assert_eq!(objects(asked, &format!("{}*", out_key(place, name))), "early\nlate\n");
    run
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn one_replica_finishes_the_running_and_the_queued_runs_of_a_lost_one_under_their_ids_and_keys() {
    with_shared(|shared| {
        let mut first = shared.replica(&["--concurrency=1"]);
        let keyed = submission(&first, "running", false);
        let submit = |replica: &Service, code| {
            let request = replica.request(Method::POST, "/v1/runs").header("idempotency-key", "k").json(&keyed);
            answer(request, code)["id"].as_str().unwrap().to_owned()
        };
        let running = submit(&first, 201);
        first.await_starts("running", 1);
        let [second, third] = [(); 2].map(|()| shared.replica(&["--concurrency=1"]));
        let queued = first.submit(&submission(&first, "queued", true));
        // Longer than a lease, and nothing says when a take-over hasn't happened.
        std::thread::sleep(std::time::Duration::from_secs(15));
        assert_eq!((first.starts("running"), first.starts("queued")), (1, 0));

        lose(&mut first, &running);
        first.await_starts("running", 2);
        shared.start(&mut first, &["--concurrency=1"]);
        assert_eq!(submit(&second, 200), running);
        assert_eq!(expect_success(&third, &running, (&first, "running"), 2)["deaths"], 1);
        expect_success(&second, &queued, (&first, "queued"), 1);
        assert_eq!(first.get("/v1/runs")["runs"].as_array().unwrap().len(), 2);
        assert_eq!(first.token(), third.token());
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_take_over_that_meets_an_outage_of_the_store_is_tried_again() {
    with_shared(|shared| {
        let (mut first, mut heir) = (shared.replica(&[]), Service::stopped());
        let id = begin(&first, "a", false);
        lose(&mut first, &id);
        let is_out = with_outages(&mut heir, "record");
        is_out.store(true, std::sync::atomic::Ordering::SeqCst);
        shared.start(&mut heir, &[]);
        eventually("the failure", || heir.read("service.log").contains("cannot read the run's state").then_some(()));
        is_out.store(false, std::sync::atomic::Ordering::SeqCst);
        expect_success(&heir, &id, (&first, "a"), 2);
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_run_that_ends_or_is_cancelled_as_its_replica_goes_is_not_run_again() {
    with_shared(|shared| {
        let mut first = shared.replica(&[]);
        let [early, late, cancelled] = ["early", "late", "cancelled"].map(|name| begin(&first, name, false));
        let root = first.root_pid(&cancelled);
        first.freeze(root);
        first.order(&cancelled, "cancel", 200);
        // The root goes first, since the system wakes a stopped process group whose parent dies. It would hear the cancel.
        first.freeze(first.process.as_ref().unwrap().0.id());
        offshoot_os::kill_process(root).unwrap();
        first.kill();
        first.await_root_end(&cancelled);
        let end = |name: &str, id| {
            first.write(&format!("{name}.fail"), "");
            first.release(name);
            first.await_root_end(id);
        };
        end("early", &early);
        let heir = shared.replica(&[]);
        await_take_over(&heir, &late);
        end("late", &late);
        for (id, name, status) in
            [(early, "early", "failed"), (late, "late", "failed"), (cancelled, "cancelled", "cancelled")]
        {
            heir.expect(&id, status);
            assert_eq!((first.starts(name), first.read(&format!("{name}.cleaned")).trim()), (1, status));
        }
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn runs_that_a_lost_heir_had_claimed_in_the_database_or_also_in_the_store_go_to_the_next() {
    with_shared(|shared| {
        let (mut first, mut second) = (shared.replica(&[]), Service::stopped());
        let [a, b] = ["a", "b"].map(|name| begin(&first, name, false));
        // It is noted by the service, which goes with the first.
        first.root_pid(&b);
        lose(&mut first, &a);
        lose(&mut first, &b);
        let turn = fs::read_to_string(first.run_path(&b, "root.turn")).unwrap();
        first.write("claim.flow", r#"treatment main(at: String) { "turn of-one-that-is-gone" | bytes() | write(at) }"#);
        first.command(&["run", "claim.flow", &format!("at=s3://test/{}/{b}/heirs/{turn}", shared.prefix)], 0);
        with_outages(&mut second, "record").store(true, std::sync::atomic::Ordering::SeqCst);
        shared.start(&mut second, &[]);
        [&a, &b].into_iter().for_each(|id| await_take_over(&second, id));
        drop(second);
        let last = shared.replica(&[]);
        expect_success(&last, &a, (&first, "a"), 2);
        expect_success(&last, &b, (&first, "b"), 2);
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_run_comes_back_to_a_replica_that_has_an_old_folder_of_it_even_as_a_copy() {
    with_shared(|shared| {
        let (mut first, mut copy) = (shared.replica(&[]), Service::stopped());
        let id = begin(&first, "a", false);
        first.command(&["submit", "--cancel", &id, "--wait"], 130);
        first.kill();
        first.shell(&format!("cp -a .offshoot '{}'; rm a.cleaned", copy.folder.path().display()));
        shared.start(&mut copy, &[]);
        copy.order(&id, "resume", 200);
        first.await_starts("a", 2);
        shared.start(&mut first, &[]);
        lose(&mut copy, &id);
        expect_success(&first, &id, (&first, "a"), 3);
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn no_replica_takes_a_run_back_from_someone_who_has_resumed_it_by_hand() {
    with_shared(|shared| {
        let mut first = shared.replica(&[]);
        let id = begin(&first, "a", false);
        lose(&mut first, &id);
        let words = ["resume", &format!("s3://test/{}/{id}", shared.prefix), "--orchestrator=local"];
        let mut by_hand = Process(first.offshoot(&words).spawn().unwrap());
        first.await_starts("a", 2);
        assert_contains(&shared.replica(&[]).expect(&id, "failed")["message"], "resumed elsewhere");
        first.release("a");
        assert_eq!((by_hand.exit_code(), first.starts("a")), (Some(0), 2));
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_root_that_stands_still_as_it_starts_does_not_take_the_run_back_or_outlive_its_cancel() {
    with_shared(|shared| {
        for has_begun in [true, false] {
            let mut first = Service::stopped();
            // Its roots wait here as they start, if this is a pipe.
            first.write("engines", "the-token-of-the-orchestrator");
            let mut orchestrator = first.offshoot(&["orchestrator", "--backend", "local", "--listen", "127.0.0.1:0"]);
            let (_orchestrator, url) =
                Process::announced(orchestrator.args(["--token-file=engines", "--scratch=fleet"]));
            shared.start(&mut first, &["--orchestrator", &url, "--orchestrator-token-file", "engines"]);
            let begun = has_begun.then(|| begin(&first, "a", false));
            first.shell("rm engines; mkfifo engines");
            begun.iter().for_each(|id| offshoot_os::kill_process(first.root_pid(id)).unwrap());
            let id = begun.unwrap_or_else(|| first.submit(&submission(&first, "a", false)));
            let mut pipe = File::options().write(true).open(first.path("engines")).unwrap();
            let root = first.root_pid(&id);
            first.kill();
            first.shell(&format!("kill -STOP {root}"));

            let heir = shared.replica(&[if has_begun { "--concurrency=1" } else { "--concurrency=0" }]);
            if has_begun {
                first.await_starts("a", 2);
            } else {
                heir.order(&id, "cancel", 200);
                shared.replica(&[]).expect(&id, "cancelled");
                first.release("a");
            }
            first.shell(&format!("kill -CONT {root}"));
            std::io::Write::write_all(&mut pipe, b"the-token-of-the-orchestrator").unwrap();
            drop(pipe);
            first.await_root_end(&id);
            if has_begun {
                assert_contains(fs::read_to_string(first.run_path(&id, "stderr")).unwrap(), "took it over");
                expect_success(&heir, &id, (&first, "a"), 2);
            } else {
                assert_eq!(first.starts("a"), 0);
            }
        }
    });
}

#[derive(Default)]
struct Hold {
    has_caught: OnceLock<()>,
    is_released: OnceLock<()>,
}

/// The replica's roots wait at their first write of a run's record.
fn hold_first_records(replica: &mut Service) -> Arc<Hold> {
    let (name, url) = settings().into_iter().find(|(name, _)| name.contains("ENDPOINT")).unwrap();
    let hold = Arc::new(Hold::default());
    let same = hold.clone();
    let url = relay(&url, move |_, piece| {
        if piece.starts_with(b"PUT") && mentions(piece, "/record/") {
            same.has_caught.get_or_init(|| ());
            same.is_released.wait();
        }
        true
    });
    replica.environment.push((name, url));
    hold
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_run_is_resumed_if_its_stalled_first_root_makes_the_state_just_before_its_heirs_does() {
    with_shared(|shared| {
        let [(mut first, first_root), (mut heir, second_root)] = [(); 2].map(|()| {
            let mut replica = Service::stopped();
            let hold = hold_first_records(&mut replica);
            (replica, hold)
        });
        shared.start(&mut first, &[]);
        let id = first.submit(&submission(&first, "a", true));
        first.release("a");
        eventually("the first root to stall", || first_root.has_caught.get());
        first.kill();
        shared.start(&mut heir, &[]);
        eventually("the second root to stall", || second_root.has_caught.get());

        first_root.is_released.get_or_init(|| ());
        first.await_root_end(&id);
        second_root.is_released.get_or_init(|| ());
        heir.expect(&id, "succeeded");
        assert_eq!(
            (first.starts("a"), objects(&heir, &format!("{}*", out_key(&first, "a")))),
            (1, "early\nlate\n".into())
        );
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_run_that_needs_one_machines_paths_is_refused_unless_all_replicas_share_them() {
    with_shared(|shared| {
        let mut replica = Service::stopped();
        replica.shell("mkdir nfs");
        let (here, nfs) = (replica.path("").display().to_string(), replica.path("nfs").display().to_string());
        shared.start(&mut replica, &["--concurrency=0", "--shared-path", &nfs]);
        let program = r#"treatment save(dir: String, n: Int) -> Block<Int> { bytes("x") | write("{dir}/{n}") }
            treatment main(out: String) { range(2) | each(n => save(out, n)) }"#;
        for (out, directory, code) in [
            ("/srv/out", None, 422),
            ("../out", None, 422),
            (&format!("{nfs}/../out"), None, 422),
            ("out", Some(&here), 422),
            ("out", Some(&nfs), 201),
            (&nfs, None, 201),
            ("out", None, 201),
            ("s3://test/out", None, 201),
        ] {
            let body = json!({ "program": "p.flow", "files": { "p.flow": program }, "parameters": { "out": out }, "directory": directory });
            let said = answer(replica.request(Method::POST, "/v1/runs").json(&body), code);
            assert_eq!(said.to_string().contains("is a path on one machine"), code == 422, "{said}");
        }
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_replica_with_another_prefix_or_key_is_refused() {
    with_shared(|shared| {
        let (_first, other, [database, state]) = (shared.replica(&[]), Service::stopped(), shared.options());
        assert_contains(other.command(&["serve", &database, "--state=s3://test/other"], 2).1, &shared.prefix);
        other.write("key", "another-key-for-secrets");
        assert_contains(other.command(&["serve", &database, &state, "--secrets-key-file=key"], 2).1, "another key");
    });
}

#[test]
#[ignore = "needs root, nft, and `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_replica_that_would_start_isolated_runs_without_isolation_is_refused() {
    if crate::own_network::has_passed_inside() {
        return;
    }
    with_shared(|shared| {
        let (mut first, other) = (shared.replica(&["--isolate", "--roots=0"]), Service::stopped());
        let [database, state] = shared.options();
        first.kill();
        assert_contains(other.command(&["serve", &database, &state], 2).1, "have `--isolate`");
        shared.start(&mut first, &["--isolate"]);
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_run_that_any_replica_forgets_leaves_the_disk_of_its_own() {
    with_shared(|shared| {
        let (mut first, second) = (shared.replica(&[]), shared.replica(&["--keep-for=1s", "--concurrency=0"]));
        let id = begin(&first, "a", false);
        first.release("a");
        eventually("retention", || second.text("/metrics").contains("offshoot_runs_expired_total 1").then_some(()));
        first.kill();
        shared.start(&mut first, &["--keep-for=1s"]);
        eventually("the folder to go", || (!first.run_path(&id, "").exists()).then_some(()));
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn the_roots_of_a_stopped_replica_are_left_alone_and_told_of_cancels_unless_they_need_its_engines() {
    with_shared(|shared| {
        let mut first = shared.replica(&[]);
        let [kept, cancelled] = ["kept", "cancelled"].map(|name| begin(&first, name, true));
        let mut needy = first.submission("needy");
        needy["directory"].take();
        first.write("needy.hold", "");
        let needy = first.submit(&needy);
        first.await_starts("needy", 1);
        let heir = shared.replica(&[]);
        first.kill();
        first.release("needy");
        assert_eq!(heir.expect(&needy, "succeeded")["deaths"], 1);
        heir.command(&["submit", "--cancel", &cancelled, "--wait"], 130);
        assert_eq!(first.read("cancelled.cleaned"), "cancelled\n");
        assert_eq!(expect_success(&heir, &kept, (&first, "kept"), 1)["deaths"], 0);
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_replica_that_reaches_the_database_but_not_the_store_gives_up_its_runs() {
    with_shared(|shared| {
        let mut first = Service::stopped();
        let is_out = with_outages(&mut first, "");
        shared.start(&mut first, &[]);
        let begun = begin(&first, "begun", false);
        is_out.store(true, std::sync::atomic::Ordering::SeqCst);
        let new = first.submit(&submission(&first, "new", true));
        let heir = shared.replica(&[]);
        for (id, name) in [(&begun, "begun"), (&new, "new")] {
            await_take_over(&heir, id);
            first.release(name);
            heir.expect(id, "succeeded");
        }
    });
}

#[test]
fn a_standby_is_refused_with_its_upgrade_step() {
    let place = Service::stopped();
    let (_, said) = place.command(&["serve", "--state=s3://test/runs", "--take-over-after=2m"], 2);
    assert_contains(said, "start it with `--database postgres://");
    assert!(!place.path(".offshoot").exists());
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn an_attempt_that_a_woken_root_logs_just_before_the_fence_keeps_its_number_to_itself() {
    const PROGRAM: &str = r#"treatment main(at: String) {
        let first = sh('''cd "$AT"; touch began; until [ -e second ]; do sleep 0.05; done''', env: { AT: at })
        sh('''cd "$AT"; echo hello >&2; until [ -e end ]; do sleep 0.05; done''', env: { AT: at }, after: [first.status])
    }"#;
    with_shared(|shared| {
        let (mut first, mut heir) = (shared.replica(&[]), Service::stopped());
        let parameters = json!({ "at": first.path("") });
        let id =
            first.submit(&json!({ "program": "p.flow", "files": { "p.flow": PROGRAM }, "parameters": parameters }));
        eventually("the first step", || first.path("began").exists().then_some(()));
        let root = first.root_pid(&id);
        first.kill();
        first.freeze(root);

        let [asked, go] = ["asked", "go"].map(|name| first.path(name));
        let (name, url) = settings().into_iter().find(|(name, _)| name.contains("ENDPOINT")).unwrap();
        let url = relay(&url, move |_, piece| {
            if piece.starts_with(b"PUT ") && mentions(piece, "/keeper") {
                _ = File::create(&asked);
                eventually("the old root's line", || go.exists().then_some(()));
            }
            true
        });
        heir.environment.push((name, url));
        shared.start(&mut heir, &[]);
        eventually("the next root", || first.path("asked").exists().then_some(()));
        first.shell(&format!("touch second; kill -CONT {root}"));
        let log = || heir.text(&format!("/v1/runs/{id}/logs"));
        eventually("the old root's line", || log().contains("hello").then_some(()));
        first.write("go", "");
        eventually("the next root's line", || (log().lines().count() > 1).then_some(()));
        first.write("end", "");
        heir.expect(&id, "succeeded");
        let attempt = |line| serde_json::from_str::<Value>(line).unwrap()["attempt"].as_u64().unwrap();
        // The old root wakes near the end of its lease, and may lose an attempt to that.
        let attempts = Vec::from_iter(log().lines().map(attempt));
        assert!(matches!(attempts[..], [1, 2] | [2, 3] | [1, 2, 3]), "{}", log());
    });
}
