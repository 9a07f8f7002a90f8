//! Replicas through the faults of their database.

use crate::object_storage::seaweed::ports;
use crate::relay::{mentions, relay};
use crate::replicas::postgres::Postgres;
use crate::replicas::{Shared, begin, expect_success, submission, with_shared};
use crate::shared_state::lose;
use crate::support::{Service, answer, assert_contains, eventually};
use reqwest::Method;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

fn while_down(database: &Postgres, script: &str) {
    database.control(&["stop"]);
    database.run("sh", &["-ec", script]);
    database.start();
}

fn await_database(replica: &Service) {
    eventually("the database", || replica.text("/metrics").contains("offshoot_database_up 1").then_some(()));
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn an_outage_that_ends_in_a_fail_over_stops_no_root_and_loses_no_run() {
    with_shared(|mut shared| {
        let standby = shared.database.with_standby(ports::reserve());
        shared.url = format!("postgres://test@127.0.0.1:{},127.0.0.1:{}/postgres", standby.port, shared.database.port);
        let [first, second] = [(); 2].map(|()| shared.replica(&["--concurrency=2"]));
        let (long, short) = (begin(&first, "long", true), begin(&second, "short", true));
        let queued = first.submit(&submission(&first, "queued", true));

        shared.database.crash();
        assert_contains(answer(first.request(Method::GET, "/v1/runs"), 503), "cannot reach the queue's database");
        second.release("short");
        second.await_root_end(&short);
        // Longer than a lease.
        std::thread::sleep(std::time::Duration::from_secs(12));
        standby.control(&["promote"]);

        [&first, &second].into_iter().for_each(await_database);
        assert_eq!(first.expect(&short, "succeeded")["deaths"], 0);
        expect_success(&second, &queued, (&first, "queued"), 1);
        assert_eq!(expect_success(&second, &long, (&first, "long"), 1)["deaths"], 0);
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_claim_whose_answer_is_lost_after_its_commit_is_still_run() {
    with_shared(|mut shared| {
        let front = shared.replica(&["--concurrency=0"]);
        let step = lose_answer_to_claim(&mut shared);
        let replica = shared.replica(&[]);
        expect_success(&replica, &begin(&front, "a", true), (&front, "a"), 1);
        assert_eq!(step.load(SeqCst), 2);
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_run_that_was_accepted_and_claimed_without_an_answer_is_run_once() {
    with_shared(|mut shared| {
        let step = lose_answer_to_claim(&mut shared);
        let replica = shared.replica(&[]);
        let keyed = submission(&replica, "a", true);
        let run: serde_json::Value = eventually("an answer", || {
            let request = replica.request(Method::POST, "/v1/runs").header("idempotency-key", "k").json(&keyed);
            request.send().ok()?.error_for_status().ok()?.json().ok()
        });
        expect_success(&replica, run["id"].as_str().unwrap(), (&replica, "a"), 1);
        assert_eq!(step.load(SeqCst), 2);
    });
}

/// For later replicas. The count reaches 2 once that has happened.
fn lose_answer_to_claim(shared: &mut Shared) -> Arc<AtomicU32> {
    let step = Arc::new(AtomicU32::new(0));
    let seen = step.clone();
    let way = relay(&format!("127.0.0.1:{}", shared.database.port), move |is_request, piece| {
        let advances = |from, word| {
            !is_request && mentions(piece, word) && seen.compare_exchange(from, from + 1, SeqCst, SeqCst).is_ok()
        };
        advances(0, "running") || !advances(1, "COMMIT")
    });
    shared.url = format!("{}/postgres", way.replace("http://", "postgres://test@"));
    step
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_database_that_has_forgotten_a_start_repeats_no_run_that_has_ended_and_resumes_one_that_has_not() {
    with_shared(|shared| {
        let (database, front) = (&shared.database, shared.replica(&["--concurrency=0"]));
        let [ended, cut] = ["ended", "cut"].map(|name| front.submit(&submission(&front, name, false)));
        while_down(database, "cp -a data backup");
        let mut worker = shared.replica(&[]);
        front.shell("touch ended.fail; rm ended.hold");
        front.expect(&ended, "failed");
        front.await_starts("cut", 1);
        lose(&mut worker, &cut);
        while_down(database, "rm -r data; mv backup data");

        let later = shared.replica(&[]);
        expect_success(&later, &cut, (&front, "cut"), 2);
        later.expect(&ended, "failed");
        assert_eq!((front.starts("ended"), &*front.read("ended.cleaned")), (1, "failed\n"));
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn an_ending_that_the_database_has_forgotten_is_recorded_again_by_the_replica_that_still_lives() {
    with_shared(|shared| {
        let replica = shared.replica(&[]);
        let id = begin(&replica, "a", true);
        while_down(&shared.database, "cp -a data backup");
        await_database(&replica);
        expect_success(&replica, &id, (&replica, "a"), 1);
        while_down(&shared.database, "rm -r data; mv backup data");
        await_database(&replica);
        replica.expect(&id, "succeeded");
        assert_eq!((replica.starts("a"), &*replica.read("a.cleaned")), (1, "succeeded\n"));
    });
}

#[test]
#[ignore = "needs `weed`, `initdb`, `pg_ctl` and `openssl` on PATH"]
fn the_servers_certificate_is_checked() {
    with_shared(|mut shared| {
        let make = "cd data; echo 'hostssl all all 127.0.0.1/32 trust' > pg_hba.conf
            key='-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes'
            for name in ca other; do openssl req -x509 $key -subj /CN=$name -keyout $name.key -out $name.crt; done
            openssl req -x509 $key -subj /CN=server -keyout server.key -out server.crt -CA ca.crt -CAkey ca.key \
                -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE";
        let [database, state] = shared.options();
        let refusal = |query: &str| Service::stopped().command(&["serve", &format!("{database}{query}"), &state], 2).1;
        assert_contains(refusal("?sslmode=verify-full"), "Add sslmode=disable");
        shared.database.control(&["stop"]);
        shared.database.run("sh", &["-ec", make]);
        shared.database.configure("ssl = on");
        shared.database.start();
        let trusting = |name| format!("?sslmode=verify-full&sslrootcert={}", shared.database.path(name).display());
        let said = refusal(&trusting("other.crt"));
        assert!(said.contains("neither it nor its authority is in `") && !said.contains("Add ssl"), "{said}");
        assert_contains(refusal("?sslmode=verify-full"), "Add sslrootcert=FILE");
        shared.url += &trusting("ca.crt");
        await_database(&shared.replica(&[]));
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_writer_that_falls_silent_within_a_statement_loses_the_lock() {
    with_shared(|shared| {
        let replica = shared.replica(&["--concurrency=0"]);
        let framed = |kind: &str, body: &[u8]| [kind.as_bytes(), &(body.len() as u32 + 4).to_be_bytes(), body].concat();
        let messages = [
            framed("", b"\0\x03\0\0user\0test\0database\0postgres\0\0"),
            framed("Q", b"BEGIN; SELECT pg_advisory_xact_lock(8027216031693893492)\0"),
            framed("P", b"\0SELECT 'cut'\0\0\0"),
        ];
        let mut silent = std::net::TcpStream::connect(("127.0.0.1", shared.database.port)).unwrap();
        std::io::Write::write_all(&mut silent, &messages.concat()).unwrap();
        let holder = "SELECT pid FROM pg_stat_activity WHERE query = 'SELECT ''cut'''";
        eventually("the lock", || (!shared.database.sql(holder).is_empty()).then_some(()));
        let body = submission(&replica, "a", false);
        let submit = || replica.request(Method::POST, "/v1/runs").json(&body).send().ok()?.error_for_status().ok();
        eventually("a submission", submit);
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_cancel_stands_that_the_database_forgets_during_finally() {
    with_shared(|shared| {
        let replica = shared.replica(&[]);
        let mut body = submission(&replica, "a", false);
        let held = r#".cleaned"; while [ -e "$GATE.hold" ]; do sleep 0.05; done"#;
        body["files"]["p.flow"] = crate::support::CLEANING.replace(r#".cleaned""#, held).into();
        let id = replica.submit(&body);
        replica.await_starts("a", 1);
        replica.order(&id, "cancel", 200);
        eventually("`finally`", || replica.path("a.cleaned").exists().then_some(()));
        shared.database.sql("UPDATE offshoot.runs SET cancelling = FALSE");
        replica.release("a");
        replica.expect(&id, "cancelled");
        assert_eq!(replica.starts("a"), 1);
    });
}
