//! A run has one state, and its root checks its right to act at the moment of acting.

use crate::approvals::await_waiting;
use crate::object_storage::seaweed;
use crate::replicas::with_shared;
use crate::support::{Process, Service, assert_contains, eventually};

/// Its tests wait while `NAME.hold` exists, and fail if `NAME.fail` does.
const DEPLOY: &str = r#"treatment main(place: String, name: String) {
    let tests = sh('''
        cd "$P"; echo >> "$N.starts"; while [ -e "$N.hold" ]; do sleep 0.05; done; [ ! -e "$N.fail" ]
    ''', env: { P: place, N: name })
    sh('''echo "$N" >> "$P/live"''', env: { P: place, N: name }, once: true, after: [tests])
}
treatment finally(place: String, name: String, status: String) {
    sh('''echo "$S" >> "$P/$N.cleaned"''', env: { P: place, N: name, S: status })
}"#;
const PUT_QUEUE_BACK: &str = "rm .offshoot/service/queue.db*; cp backup/service/queue.db* .offshoot/service";
const PUT_FOLDER_BACK: &str = "rm -r .offshoot; cp -a backup .offshoot";
const COPY_OVER_FOLDER: &str = "rm -f .offshoot/service/queue.db-*; cp -a backup/. .offshoot";
pub const NONE_LATER: &str = "--again=group:site";
/// A file may be renamed while it copies.
const BACK_UP: &str = "rm -rf backup; until cp -a .offshoot backup; do rm -rf backup; done";
/// The folder of a stopped service, with its very seal.
pub const TAKE_SNAPSHOT: &str = "cp -a .offshoot backup; ln -f .offshoot/service/seal/* backup/service/seal";

fn deploy(service: &Service, name: &str, options: &[&str]) -> String {
    if !service.path("p.flow").exists() {
        service.write("p.flow", DEPLOY);
    }
    let (place, name) = (format!("place={}", service.path("").display()), format!("name={name}"));
    let words = ["submit", "p.flow", &place, &name, "--group=site", "--lease=2s", "--grace=1s"];
    service.command(&[&words, options].concat(), 0).0.trim().into()
}

fn restart(service: &mut Service, script: &str, options: &[&str]) {
    service.kill();
    service.shell(script);
    service.start(options);
}

fn local_state(service: &Service, id: &str) -> String {
    service.run_path(id, "state").display().to_string()
}

#[test]
fn a_superseded_run_stays_so_when_an_earlier_queue_is_put_back() {
    let mut service = Service::new(&["--concurrency=0"]);
    service.write("old.hold", "");
    let old = deploy(&service, "old", &[]);
    restart(&mut service, BACK_UP, &[]);
    service.await_starts("old", 1);
    let new = deploy(&service, "new", &["--supersede"]);
    service.expect(&new, "succeeded");
    service.release("old");
    restart(&mut service, PUT_QUEUE_BACK, &[]);
    assert_eq!(service.expect(&old, "cancelled")["superseded_by"], new);
    assert_contains(
        service.command(&["resume", &local_state(&service, &old)], 2).1,
        &format!("run {new} of the group"),
    );
    assert_eq!((service.read("live"), service.read("old.cleaned")), ("new\n".into(), "cancelled\n".into()));
}

#[test]
fn a_supersession_is_noted_before_it_is_confirmed() {
    let mut service = Service::new(&[]);
    service.write("old.fail", "");
    let old = deploy(&service, "old", &[]);
    service.expect(&old, "failed");
    restart(&mut service, BACK_UP, &["--concurrency=0"]);
    let new = deploy(&service, "new", &["--supersede"]);
    restart(&mut service, &format!("{PUT_QUEUE_BACK}; rm old.fail"), &[]);
    assert_contains(service.command(&["submit", "--resume", &old, NONE_LATER, "--wait"], 130).1, &new);
    assert_eq!(service.starts("old"), 1);
}

#[test]
fn a_root_that_no_service_looks_after_ends_at_its_next_claim_once_it_is_superseded() {
    for claim in ["once: true", "live: true", "live: true, restart: true"] {
        let service = Service::new(&[]);
        service.write("p.flow", &DEPLOY.replacen("once: true", claim, 1));
        service.write("old.fail", "");
        let old = deploy(&service, "old", &[]);
        service.expect(&old, "failed");
        service.shell("rm old.fail; touch old.hold");
        let mut by_hand = service.offshoot(&["resume", &local_state(&service, &old), "--orchestrator=local"]);
        by_hand.stderr(std::fs::File::create(service.path("said")).unwrap());
        let mut root = Process(by_hand.spawn().unwrap());
        service.await_starts("old", 2);
        let new = deploy(&service, "new", &[]);
        eventually("its entry", || service.shell("ls .offshoot/service/groups/*").contains(&new).then_some(()));
        service.release("old");
        assert_eq!(root.exit_code(), Some(130), "{claim}: {}", service.read("said"));
        assert_contains(service.read("said"), &format!("run {new} of the group `site` has superseded it"));
        assert!(!service.read("said").contains("offshoot resume"), "{}", service.read("said"));
        service.expect(&new, "succeeded");
        assert_eq!((service.read("live"), service.read("old.cleaned")), ("new\n".into(), "failed\ncancelled\n".into()));
    }
}

#[test]
fn a_run_of_a_group_is_not_resumed_by_hand_without_its_note() {
    let service = Service::new(&[]);
    service.write("old.fail", "");
    let old = deploy(&service, "old", &[]);
    service.expect(&old, "failed");
    service.shell("rm -r old.fail .offshoot/service/groups");
    assert_contains(service.command(&["resume", &local_state(&service, &old)], 2).1, "has been moved or removed");
    service.command(&["submit", "--resume", &old, "--wait"], 0);
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_forgotten_run_that_returns_by_its_url_is_still_in_its_group() {
    with_shared(|shared| {
        let mut replica = shared.replica(&[]);
        replica.write("old.fail", "");
        let [old, new] = ["old", "new"].map(|name| deploy(&replica, name, &[]));
        replica.expect(&new, "succeeded");
        replica.kill();
        shared.database.sql("DELETE FROM offshoot.runs");
        shared.start(&mut replica, &[]);
        replica.shell("rm old.fail");
        let state = format!("s3://test/{}/{old}", shared.prefix);
        assert_contains(replica.command(&["submit", "--resume", &state, "--wait"], 130).1, &new);
        assert_eq!((replica.read("live"), replica.starts("old")), ("new\n".into(), 1));
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_bucket_is_a_witness_of_what_a_disk_that_is_rolled_back_has_lost() {
    const STATE: &str = "--state=s3://test/witness";
    seaweed::with_bucket(|| {
        let mut service = Service::new(&[STATE, "--concurrency=0"]);
        let [done, passed] = ["done", "passed"].map(|name| deploy(&service, name, &[]));
        restart(&mut service, &format!("{TAKE_SNAPSHOT}; touch passed.hold"), &[STATE]);
        service.await_starts("passed", 1);
        let new = deploy(&service, "new", &["--supersede"]);
        service.expect(&new, "succeeded");
        restart(&mut service, "rm -r .offshoot passed.hold; mv backup .offshoot", &[STATE]);
        service.expect(&done, "succeeded");
        service.expect(&passed, "cancelled");
        service.expect(&deploy(&service, "newer", &[]), "succeeded");
        assert_eq!(service.read("live"), "done\nnew\nnewer\n");
    });
}

#[test]
fn a_copy_asks_for_no_approval_and_runs_nothing_until_it_is_resumed() {
    for restore in [PUT_FOLDER_BACK, COPY_OVER_FOLDER] {
        let mut service = Service::new(&[]);
        service.write("p.flow", &DEPLOY.replacen("after: [tests]", r#"after: [tests, approval("go")]"#, 1));
        let id = deploy(&service, "a", &[]);
        await_waiting(&service, &id);
        restart(&mut service, BACK_UP, &[]);
        service.command(&["submit", "--reject", &id], 0);
        service.expect(&id, "failed");
        service.await_root_end(&id);
        restart(&mut service, &format!("rm -r .offshoot/service/runs; {restore}"), &["--concurrency=0"]);
        assert_contains(&service.expect(&id, "failed")["message"], "a restored backup");
        assert_contains(service.command(&["submit", "--approve", &id], 2).1, "has ended");
        assert_eq!((service.read("live"), service.read("a.cleaned")), ("".into(), "failed\n".into()));
    }
}

#[test]
fn a_backup_of_a_running_service_shows_although_it_was_never_restarted() {
    let mut service = Service::new(&["--concurrency=0"]);
    let id = deploy(&service, "a", &[]);
    service.shell(BACK_UP);
    service.order(&id, "cancel", 200);
    service.expect(&id, "cancelled");
    restart(&mut service, COPY_OVER_FOLDER, &[]);
    assert_contains(&service.expect(&id, "failed")["message"], "a restored backup");
    assert_eq!(service.starts("a"), 0);
}

#[test]
fn a_restored_queue_leaves_a_groups_runs_to_be_resumed_in_their_order() {
    let mut service = Service::new(&["--concurrency=0"]);
    service.write("p.flow", &DEPLOY.replace(", once: true", ""));
    let ids = ["a", "b"].map(|name| deploy(&service, name, &[]));
    restart(&mut service, &format!("{BACK_UP}; {PUT_FOLDER_BACK}"), &[]);
    ids.iter().for_each(|id| drop(service.expect(id, "failed")));
    // It is an original from then on, wherever it is moved.
    restart(&mut service, "true", &["--concurrency=0"]);
    ids.iter().for_each(|id| drop(service.command(&["submit", "--resume", id, NONE_LATER], 0)));
    restart(&mut service, "mv .offshoot moved; mv moved .offshoot", &[]);
    ids.iter().for_each(|id| drop(service.expect(id, "succeeded")));
    assert_eq!(service.read("live"), "a\nb\n");
}

#[test]
fn a_root_saves_nothing_once_its_journal_is_replaced_overwritten_or_removed() {
    for restore in ["cp state/journal new; mv new state/journal", "truncate -s 100 state/journal", "rm -r state"] {
        let place = Service::stopped();
        place.write("p.flow", crate::support::CLEANING);
        place.write("a.hold", "");
        let mut run = place.offshoot(&["run", "p.flow", &place.gate("a"), "out=out", "--state=state"]);
        let mut root = Process(run.stderr(std::fs::File::create(place.path("said")).unwrap()).spawn().unwrap());
        place.await_starts("a", 1);
        place.shell(&format!("{restore}; rm a.hold"));
        assert_eq!(root.exit_code(), Some(1), "{restore}");
        assert_contains(place.read("said"), "moved, removed or replaced");
        assert_eq!(place.shell("ls out a.cleaned 2> /dev/null || true"), "", "{restore}");
    }
}

#[test]
fn commands_get_a_rising_fence_and_ids_that_outlast_attempts_and_restores() {
    let mut service = Service::new(&["--concurrency=0"]);
    let program = r#"treatment main(place: String, name: String) {
        range(2) | each(n => sh('''
            echo "$OFFSHOOT_STEP_ID" >> "$P/$N-$I"; echo "${OFFSHOOT_FENCE-none}" > "$P/$N.fence"
            [ "$(wc -l < "$P/$N-$I")" -gt 1 ]
        ''', env: { P: place, N: name, I: "{n}" }, retries: 1) on engine()) | stdout()
    }"#;
    service.write("p.flow", program);
    let first = deploy(&service, "a", &[]);
    restart(&mut service, BACK_UP, &[]);
    service.expect(&deploy(&service, "b", &[]), "succeeded");
    restart(&mut service, PUT_FOLDER_BACK, &[]);
    service.expect(&first, "failed");
    service.command(&["submit", "--resume", &first, NONE_LATER, "--again=stdout", "--wait"], 0);
    service.expect(&deploy(&service, "c", &[]), "succeeded");

    assert_eq!(service.shell("cat a-0 a-1 | uniq -c | awk '{ print $1 }' | xargs"), "3 3\n");
    assert_eq!(service.shell("cat [abc]-[01] | sort -u | grep -cE '^[0-9a-f]{32}$'"), "6\n");
    let fences = ["a", "b", "c"].map(|name| service.read(&format!("{name}.fence")).trim().parse::<u64>().unwrap());
    assert!(fences.is_sorted_by(|earlier, later| earlier < later), "{fences:?}");
    service.command(&["run", "p.flow", &format!("place={}", service.path("").display()), "name=alone"], 0);
    assert_eq!(service.read("alone.fence"), "none\n");
}

#[test]
fn neither_the_fence_nor_a_steps_id_is_in_a_key_of_the_cache() {
    let service = Service::new(&[]);
    let program = r#"treatment main(place: String, name: String) {
        sh('''echo >> "$P/a.starts"; echo built''', env: { P: place }, cache: true) | stdout()
    }"#;
    service.write("p.flow", program);
    for name in ["a", "b"] {
        let id = deploy(&service, name, &[]);
        service.expect(&id, "succeeded");
    }
    assert_eq!(service.starts("a"), 1);
}

#[test]
fn again_holds_for_the_first_root_of_a_run_that_was_queued_in_a_backup() {
    let mut service = Service::new(&["--concurrency=0"]);
    service.write("p.flow", r#"treatment main() { sh("echo deployed", once: true) | stdout() }"#);
    let id = service.command(&["submit", "p.flow"], 0).0.trim().to_owned();
    restart(&mut service, &format!("{BACK_UP}; {PUT_FOLDER_BACK}"), &[]);
    service.expect(&id, "failed");
    assert_eq!(service.command(&["submit", "--resume", &id, "--again=sh", "--wait"], 0).0, "deployed\n");
}

/// A restored seal often gets the inode of the one that has just been removed.
#[test]
#[ignore = "needs root and bindfs"]
fn a_restored_seal_with_the_same_inode_shows_on_a_disk_with_no_times_of_birth() {
    struct Mount(std::path::PathBuf);
    impl Drop for Mount {
        fn drop(&mut self) {
            _ = std::process::Command::new("umount").arg("-l").arg(&self.0).status();
        }
    }
    let mut service = Service::stopped();
    service.shell("mkdir real .offshoot; bindfs real .offshoot");
    let _mount = Mount(service.path(".offshoot"));
    service.start(&["--concurrency=0"]);
    let id = deploy(&service, "a", &[]);
    restart(&mut service, BACK_UP, &["--concurrency=0"]);
    assert_eq!(service.get(&format!("/v1/runs/{id}"))["status"], "queued");
    service.order(&id, "cancel", 200);
    service.expect(&id, "cancelled");
    let put_seal_back = "mv .offshoot/service/seal/* .offshoot/service/seal/$(ls backup/service/seal)";
    restart(&mut service, &format!("{PUT_QUEUE_BACK}; {put_seal_back}"), &[]);
    assert_contains(&service.expect(&id, "failed")["message"], "a restored backup");
    assert_eq!(service.starts("a"), 0);
}
