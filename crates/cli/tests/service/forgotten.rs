//! Runs of which the bucket knows more, or less, than the replicas' database.

use crate::object_storage::settings;
use crate::replicas::{Shared, begin, with_shared};
use crate::shared_state::lose;
use crate::support::{CLEANING, Service, assert_contains, eventually};

fn forget_runs(shared: &Shared, replica: &mut Service) {
    replica.kill();
    shared.database.sql("DELETE FROM offshoot.runs");
    shared.start(replica, &[]);
}

/// Gives the answer to a request for an object. `options` are those of `curl`.
fn ask_store(place: &Service, path: &str, options: &str) -> String {
    let variables = String::from_iter(settings().iter().map(|(name, value)| format!("{name}={value}; ")));
    let signing = "--aws-sigv4 aws:amz:us-east-1:s3 -u $AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY \
        -H x-amz-content-sha256:UNSIGNED-PAYLOAD";
    place.shell(&format!("{variables} curl -sf --noproxy '*' {signing} {options} $AWS_ENDPOINT_URL/test/{path}"))
}

/// For a run whose root lives.
fn note_of_success(shared: &Shared, place: &Service, id: &str) -> String {
    let state = format!("s3://test/{}/{id}", shared.prefix);
    eventually("the record", || place.offshoot(&["status", &state]).output().ok().filter(|it| it.status.success()));
    let record = place.shell(&format!("cat .offshoot/service/runs/{id}/state/offshoot-state-*/journal*"));
    let run_id = record.split_once(r#""id":""#).unwrap().1.split_once('"').unwrap().0;
    format!("{}/{id}/.offshoot/success-{run_id}.json", shared.prefix)
}

fn deploy(replica: &Service, name: &str, options: &[&str]) -> String {
    try_to_deploy(replica, name, options, 0).0.trim().into()
}

fn try_to_deploy(replica: &Service, name: &str, options: &[&str], code: i32) -> (String, String) {
    replica.write("p.flow", &CLEANING.replacen("gate })", "gate }) on engine()", 1));
    let words = ["submit", "p.flow", &replica.gate(name), "out=out", "--group=site", "--key", name, "--grace=1s"];
    replica.command(&[&words, options].concat(), code)
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_forgotten_run_whose_root_is_paused_has_stopped_for_good_before_its_group_goes_on() {
    with_shared(|shared| {
        let mut replica = shared.replica(&[]);
        replica.write("old.hold", "");
        let old = deploy(&replica, "old", &[]);
        replica.await_starts("old", 1);
        let root = replica.root_pid(&old);
        forget_runs(&shared, &mut replica);
        replica.freeze(root);
        let new = deploy(&replica, "new", &[]);
        replica.expect(&new, "succeeded");
        replica.release("old");
        replica.shell(&format!("kill -CONT {root}"));
        replica.await_root_end(&old);
        replica.shell("[ ! old.ticks -nt new.starts ]");
        assert_eq!(replica.starts("old"), 1);
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_forgotten_run_neither_follows_nor_supersedes_a_later_one() {
    with_shared(|shared| {
        let mut replica = shared.replica(&["--concurrency=0"]);
        let old = deploy(&replica, "old", &["--supersede"]);
        forget_runs(&shared, &mut replica);
        replica.write("new.hold", "");
        let new = deploy(&replica, "new", &[]);
        replica.await_starts("new", 1);
        assert_contains(try_to_deploy(&replica, "old", &["--supersede"], 2).1, &format!("run {old}, which a restore"));
        replica.release("new");
        replica.expect(&new, "succeeded");
        assert_eq!((replica.starts("old"), replica.starts("new")), (0, 1));
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn the_key_of_a_forgotten_run_is_refused_and_names_its_state() {
    with_shared(|shared| {
        let mut replica = shared.replica(&[]);
        replica.write("p.flow", r#"treatment main() { read("code") | append("app") }"#);
        let words = ["submit", "p.flow", "--key=k", "--upload=code"];
        replica.write("code", "old");
        let id = replica.command(&words, 0).0;
        let state = replica.expect(id.trim(), "succeeded")["state"].as_str().unwrap().to_owned();
        forget_runs(&shared, &mut replica);
        for code in ["new", "old"] {
            replica.write("code", code);
            assert_contains(replica.command(&words, 2).1, &format!("`{state}`"));
        }
        assert_eq!(replica.get("/v1/runs")["runs"], serde_json::json!([]));
    });
}

/// The bucket is the same as after a request that was cut short before its run was accepted.
#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_key_whose_run_has_left_no_trace_is_accepted() {
    with_shared(|shared| {
        let mut replica = shared.replica(&["--concurrency=0"]);
        replica.write("p.flow", r#"treatment main() { bytes("x") | stdout() }"#);
        let id = replica.command(&["submit", "p.flow", "--key=k"], 0).0;
        forget_runs(&shared, &mut replica);
        assert_eq!(replica.command(&["submit", "p.flow", "--key=k"], 0).0, id);
        replica.expect(id.trim(), "succeeded");
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn the_note_of_a_success_counts_only_if_it_is_the_last_roots() {
    with_shared(|shared| {
        let mut replica = shared.replica(&[]);
        let model = begin(&replica, "model", false);
        let note = note_of_success(&shared, &replica, &model);
        replica.release("model");
        replica.expect(&model, "succeeded");
        ask_store(&replica, &note, "-o of-first-root");

        for (name, roots, status) in [("last", 1, "succeeded"), ("replaced", 2, "unknown")] {
            let id = begin(&replica, name, false);
            let note = note_of_success(&shared, &replica, &id);
            if roots == 2 {
                offshoot_os::kill_process(replica.root_pid(&id)).unwrap();
                replica.await_starts(name, 2);
            }
            lose(&mut replica, &id);
            let state = format!("s3://test/{}/{id}", shared.prefix);
            ask_store(&replica, &note, "-T of-first-root");
            assert_contains(replica.command(&["status", &state, "--json"], 0).0, status);
            replica.release(name);
            shared.start(&mut replica, &[]);
            replica.expect(&id, "succeeded");
            assert_eq!(replica.path(&format!("{name}.cleaned")).exists(), roots == 2);
        }
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn nothing_is_confirmed_that_no_standby_has() {
    with_shared(|shared| {
        let replica = shared.replica(&["--concurrency=0"]);
        let (database, body) = (&shared.database, crate::replicas::submission(&replica, "a", false));
        let post = |path: &str| replica.request(reqwest::Method::POST, path).header("idempotency-key", "k");
        let end_waits = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
        let check_unconfirmed = |request: reqwest::blocking::RequestBuilder| {
            let asking = std::thread::spawn(|| request.send().unwrap().status());
            eventually("the answer", || Some(database.sql(end_waits)).filter(|_| asking.is_finished()));
            assert_eq!(asking.join().unwrap(), 503);
        };
        let id = crate::support::answer(post("/v1/runs").json(&body), 201)["id"].as_str().unwrap().to_owned();
        replica.order(&id, "cancel", 200);
        replica.expect(&id, "cancelled");
        for request in [post("/v1/runs").json(&body), post(&format!("/v1/runs/{id}/cancel"))] {
            database.sql("ALTER SYSTEM SET synchronous_standby_names = '*'");
            database.sql("SELECT pg_reload_conf()");
            eventually("a heartbeat to wait", || (!database.sql(end_waits).is_empty()).then_some(()));
            check_unconfirmed(request);
            database.sql("ALTER SYSTEM RESET synchronous_standby_names");
            database.sql("SELECT pg_reload_conf()");
            eventually("a commit", || post("/v1/runs").json(&body).send().ok()?.error_for_status().ok());
        }
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_repeat_notes_the_cancels_of_its_first_try_and_such_a_note_yields_to_a_later_resume() {
    with_shared(|shared| {
        for (group, queued_at, status) in [("a", "queued_at", "cancelled"), ("b", "finished_at", "succeeded")] {
            let mut replica = shared.replica(&["--concurrency=0"]);
            replica.write("p.flow", r#"treatment main() { bytes("x") | stdout() }"#);
            let submit = |key| {
                let words = ["submit", "p.flow", "--supersede", "--group", group, &format!("--key={group}{key}")];
                replica.command(&words, 0).0.trim().to_owned()
            };
            let [old, new] = [1, 2].map(submit);
            replica.expect(&old, "cancelled");
            let note = format!("{}/.offshoot/cancels/{old}", shared.prefix);
            ask_store(&replica, &note, "-X DELETE");
            submit(2);
            replica.kill();
            // Or else the group's note would cancel it, whatever the note of the cancel says.
            let listing = ask_store(&replica, &format!("?prefix={}%2F.offshoot%2Fgroups-2%2F", shared.prefix), "");
            let keys = listing.split("<Key>").filter_map(|rest| Some(rest.split_once("</Key>")?.0));
            keys.filter(|key| key.ends_with(&new)).for_each(|key| drop(ask_store(&replica, key, "-X DELETE")));
            shared.database.sql(&format!(
                "DELETE FROM offshoot.runs WHERE id = '{new}';
                UPDATE offshoot.runs SET status = 'queued', queued_at = {queued_at}, finished_at = NULL WHERE id = '{old}'"
            ));
            shared.start(&mut replica, &[]);
            replica.expect(&old, status);
        }
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_cancelled_run_that_waits_in_a_backup_ends_once_that_is_wholly_restored() {
    with_shared(|shared| {
        let (replica, url) = (shared.replica(&[]), &shared.url);
        replica.write("p.flow", r#"treatment main() { exec(["true"], after: [approval("production")]) }"#);
        let id = replica.command(&["submit", "p.flow"], 0).0.trim().to_owned();
        let look = || replica.request(reqwest::Method::GET, &format!("/v1/runs/{id}")).send().unwrap().text().unwrap();
        let await_word = |word: &str| eventually(word, || look().contains(word).then_some(()));
        await_word(r#""waiting""#);
        shared.database.run("pg_dump", &["-Fc", "-f", "dump", url]);
        replica.order(&id, "cancel", 200);
        replica.expect(&id, "cancelled");
        // With the writers' lock, it can't deadlock with one.
        shared.database.sql("SELECT pg_advisory_xact_lock(8027216031693893492); DROP SCHEMA offshoot CASCADE");
        shared.database.run("pg_restore", &["--section=pre-data", "--section=data", "-d", url, "dump"]);
        await_word("wait until that is done");
        shared.database.run("pg_restore", &["--section=post-data", "-d", url, "dump"]);
        await_word(r#""cancelled""#);
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_forgotten_run_that_was_cancelled_in_the_queue_does_not_come_back() {
    with_shared(|shared| {
        let mut replica = shared.replica(&["--concurrency=0"]);
        replica.write("p.flow", r#"treatment main() { bytes("x") | stdout() }"#);
        let id = replica.command(&["submit", "p.flow", "--key=k"], 0).0;
        replica.command(&["submit", "--cancel", id.trim(), "--wait"], 130);
        forget_runs(&shared, &mut replica);
        assert_contains(replica.command(&["submit", "p.flow", "--key=k"], 2).1, "has forgotten");
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_groups_next_run_waits_for_the_root_of_a_forgotten_one() {
    with_shared(|shared| {
        let mut replica = shared.replica(&[]);
        replica.write("p.flow", CLEANING);
        let submit = |replica: &Service, name| {
            let words = ["submit", "p.flow", &replica.gate(name), "out=out", "--group=site", "--key", name];
            replica.command(&words, 0).0.trim().to_owned()
        };
        replica.write("old.hold", "");
        submit(&replica, "old");
        replica.await_starts("old", 1);
        forget_runs(&shared, &mut replica);
        let new = submit(&replica, "new");
        let note = || ask_store(&replica, &format!("?prefix={}%2F.offshoot%2F", shared.prefix), "");
        eventually("its turn", || note().contains(&format!("-{new}<")).then_some(()));
        replica.release("old");
        replica.expect(&new, "succeeded");
        assert_eq!(replica.read("old.cleaned"), "succeeded\n");
        replica.shell("[ ! old.cleaned -nt new.starts ]");
        assert_eq!(replica.starts("old"), 1);
    });
}

fn fail(replica: &Service) -> String {
    replica.write("a.fail", "");
    let id = begin(replica, "a", false);
    replica.release("a");
    replica.expect(&id, "failed");
    id
}

/// Puts the only run's row back as it was before `work`.
fn forget(shared: &Shared, replica: &mut Service, work: impl FnOnce(&Service)) {
    shared.database.sql("CREATE TABLE backup AS TABLE offshoot.runs");
    work(replica);
    replica.kill();
    restore_row(shared);
    shared.start(replica, &[]);
}

fn restore_row(shared: &Shared) {
    let columns = "status, message, queued_at, started_at, finished_at, replica, turns, turn, first_turn, known_ending";
    shared.database.sql(&format!("UPDATE offshoot.runs SET ({columns}) = (SELECT {columns} FROM backup)"));
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_cancel_reaches_the_root_of_a_forgotten_resume() {
    with_shared(|shared| {
        let mut replica = shared.replica(&[]);
        let id = fail(&replica);
        replica.write("a.hold", "");
        forget(&shared, &mut replica, |replica| {
            replica.order(&id, "resume", 200);
            replica.await_starts("a", 2);
        });
        replica.order(&id, "cancel", 200);
        replica.expect(&id, "cancelled");
        assert_eq!(replica.read("a.cleaned"), "failed\ncancelled\n");
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_resume_is_not_given_the_failure_of_a_forgotten_one() {
    with_shared(|shared| {
        let mut replica = shared.replica(&[]);
        let id = fail(&replica);
        let resume = |replica: &Service, code| drop(replica.command(&["submit", "--resume", &id, "--wait"], code));
        forget(&shared, &mut replica, |replica| (0..2).for_each(|_| resume(replica, 1)));
        replica.shell("rm a.fail");
        resume(&replica, 0);
        assert_eq!(replica.starts("a"), 4);
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_cancel_stands_that_the_database_forgot_before_the_runs_replica_saw_it() {
    with_shared(|shared| {
        let replica = shared.replica(&[]);
        let id = begin(&replica, "a", false);
        replica.write("note", &format!(r#"{{"queued_at":{}}}"#, u64::MAX));
        ask_store(&replica, &format!("{}/.offshoot/cancels/{id}", shared.prefix), "-T note");
        shared.database.control(&["stop"]);
        shared.database.start();
        let status = || shared.database.sql("SELECT status FROM offshoot.runs");
        eventually("the cancel", || status().contains("cancelled").then_some(()));
    });
}

/// Leaves the group's notes as they are after a replica of release 0.4.0 has started `id`.
fn note_as_0_4_0(shared: &Shared, replica: &Service, id: &str) {
    let listing = ask_store(replica, &format!("?prefix={}%2F.offshoot%2Fgroups-2%2F", shared.prefix), "");
    let mut keys = listing.split("<Key>").filter_map(|rest| Some(rest.split_once("</Key>")?.0));
    let entry = keys.find(|key| key.ends_with(id)).unwrap();
    ask_store(replica, entry, "-X DELETE");
    shared.database.sql(&format!("UPDATE offshoot.runs SET group_number = NULL WHERE id = '{id}'"));
    let run = replica.get(&format!("/v1/runs/{id}"));
    let latest = serde_json::json!({ "id": id, "state": run["state"], "submitted_at": run["submitted_at"] });
    let note = entry.rsplit_once('/').unwrap().0.replace("groups-2", "groups");
    ask_store(replica, &note, &format!("-X PUT -H Content-Type:application/json -d '{latest}'"));
}

fn fail_in_group(replica: &Service) -> String {
    replica.write("p.flow", r#"treatment main(pass: String) { exec(["test", "-e", pass]) }"#);
    let pass = format!("pass={}", replica.path("pass").display());
    let id = replica.command(&["submit", "p.flow", &pass, "--group=site"], 0).0;
    replica.expect(id.trim(), "failed");
    id.trim().into()
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn the_last_run_that_0_4_0_started_in_a_group_gets_another_root() {
    with_shared(|shared| {
        let replica = shared.replica(&[]);
        let id = fail_in_group(&replica);
        note_as_0_4_0(&shared, &replica, &id);
        replica.write("pass", "");
        replica.command(&["submit", "--resume", &id, "--wait"], 0);
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_run_is_not_resumed_by_hand_after_0_4_0_has_started_a_later_one() {
    with_shared(|shared| {
        let replica = shared.replica(&[]);
        let old = fail_in_group(&replica);
        let listing = ask_store(&replica, &format!("?prefix={}%2F.offshoot%2Fgroups-2%2F", shared.prefix), "");
        let entry = listing.split_once("<Key>").unwrap().1.split_once("</Key>").unwrap().0;
        let new = fail_in_group(&replica);
        note_as_0_4_0(&shared, &replica, &new);
        ask_store(&replica, entry, "-X PUT -H Content-Type:text/plain -d yes");
        replica.write("pass", "");
        let said = replica.command(&["resume", &format!("s3://test/{}/{old}", shared.prefix)], 2).1;
        assert_contains(said, &format!("run {new} of the group"));
    });
}

/// The backup is from while the run's first root was at work, and its replica lives on.
fn forget_end_and_resume(shared: &Shared, replica: &Service) -> String {
    let id = begin(replica, "a", false);
    shared.database.sql("CREATE TABLE backup AS TABLE offshoot.runs");
    replica.order(&id, "cancel", 200);
    replica.expect(&id, "cancelled");
    replica.order(&id, "resume", 200);
    replica.await_starts("a", 2);
    restore_row(shared);
    id
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_running_row_from_before_a_resume_gets_the_failure_of_that_resume() {
    with_shared(|shared| {
        let replica = shared.replica(&[]);
        let id = forget_end_and_resume(&shared, &replica);
        replica.write("a.fail", "");
        replica.release("a");
        assert_contains(&replica.expect(&id, "failed")["message"], "ended with status 1");
        assert_eq!(replica.read("a.cleaned"), "cancelled\nfailed\n");
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_running_row_from_before_a_resume_can_be_cancelled() {
    with_shared(|shared| {
        let replica = shared.replica(&[]);
        let id = forget_end_and_resume(&shared, &replica);
        replica.order(&id, "cancel", 200);
        replica.expect(&id, "cancelled");
        assert_eq!(replica.read("a.cleaned"), "cancelled\ncancelled\n");
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_running_row_from_before_a_resume_gets_another_root() {
    with_shared(|shared| {
        let replica = shared.replica(&[]);
        let id = forget_end_and_resume(&shared, &replica);
        offshoot_os::kill_process(replica.root_pid(&id)).unwrap();
        replica.await_starts("a", 3);
        replica.release("a");
        replica.expect(&id, "succeeded");
    });
}
