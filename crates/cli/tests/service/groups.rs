//! Priorities and groups decide which run starts.

use crate::replicas::with_shared;
use crate::shared_state::lose;
use crate::support::{Service, assert_contains, eventually};

/// It goes live again and again while `NAME.hold` exists, on an engine of its own, and takes no notice of SIGTERM.
const DEPLOY: &str = r#"treatment main(place: String, name: String) {
    sh('''
        trap '' TERM; cd "$PLACE"; echo >> "$NAME.starts"
        while echo "$NAME" >> live; [ -e "$NAME.hold" ]; do sleep 0.05; done
        [ ! -e "$NAME.fail" ]
    ''', env: { PLACE: place, NAME: name }) on engine()
}"#;

fn deploy(asked: &Service, place: &Service, name: &str, options: &[&str]) -> String {
    asked.write("deploy.flow", DEPLOY);
    let (place, name) = (format!("place={}", place.path("").display()), format!("name={name}"));
    asked.command(&[&["submit", "deploy.flow", &place, &name, "--grace=2s"], options].concat(), 0).0.trim().into()
}

fn versions(place: &Service) -> String {
    place.shell("uniq live | xargs").trim().into()
}

fn waits_for(service: &Service, id: &str) -> String {
    service.get(&format!("/v1/runs/{id}"))["waits_for"].to_string()
}

#[test]
fn queued_runs_say_why_they_wait_and_start_by_priority_but_in_their_groups_order() {
    let service = Service::new(&["--concurrency=1"]);
    service.shell("touch a.hold a.fail");
    let a = deploy(&service, &service, "a", &["--group=main"]);
    service.await_starts("a", 1);
    let low = deploy(&service, &service, "low", &["--priority", "-1"]);
    let b = deploy(&service, &service, "b", &["--group=main"]);
    deploy(&service, &service, "c", &["--group=main", "--priority=9"]);
    deploy(&service, &service, "hotfix", &["--priority=5"]);
    assert_contains(waits_for(&service, &b), &format!("run {a}, which is ahead of it in the group `main`"));
    assert_contains(&service.get("/v1/runs")["runs"][0]["waits_for"], "--concurrency of 1");
    service.release("a");
    service.expect(&low, "succeeded");
    assert_eq!(versions(&service), "a hotfix b c low");
    assert_contains(service.command(&["submit", "--resume", &a], 2).1, &format!("run {b} of the group `main`"));
    for wrong in ["--supersede", "--group=", "--priority=high"] {
        service.command(&["submit", "deploy.flow", "place=.", "name=x", wrong], 2);
    }
}

#[test]
fn a_run_starts_only_once_the_commands_of_those_that_it_supersedes_are_gone() {
    let service = Service::new(&[]);
    service.shell("touch a.hold c.hold");
    let older = ["a", "b"].map(|name| deploy(&service, &service, name, &["--group=main"]));
    service.await_starts("a", 1);
    let c = deploy(&service, &service, "c", &["--group=main", "--supersede"]);
    older.iter().for_each(|id| assert_contains(service.expect(id, "cancelled"), &format!("run {c} superseded it")));

    // This root dies with the cancel unheard, and leaves its engine at work.
    service.await_starts("c", 1);
    service.freeze(service.root_pid(&c));
    let d = deploy(&service, &service, "d", &["--group=main", "--supersede"]);
    service.shell(&format!("kill -KILL {}", service.root_pid(&c)));
    service.expect(&d, "succeeded");
    assert_eq!(versions(&service), "a c d");
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_group_keeps_its_order_through_a_take_over() {
    with_shared(|shared| {
        let mut first = shared.replica(&[]);
        first.shell("touch a.hold b.hold");
        let [a, b] = ["a", "b"].map(|name| deploy(&first, &first, name, &["--group=main"]));
        first.await_starts("a", 1);
        let heir = shared.replica(&[]);
        lose(&mut first, &a);
        eventually("the take-over", || (heir.get(&format!("/v1/runs/{a}"))["deaths"] == 1).then_some(()));
        assert_contains(waits_for(&heir, &b), &a);
        first.release("a");
        first.await_starts("b", 1);
        heir.expect(&deploy(&heir, &first, "c", &["--group=main", "--supersede"]), "succeeded");
        assert_eq!(versions(&first), "a b c");
        assert_contains(heir.order(&b, "resume", 409), "superseded");
        let state = heir.expect(&b, "cancelled")["state"].as_str().unwrap().to_owned();
        assert_contains(heir.command(&["submit", "--resume", &state], 2).1, "in a group");
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_run_stays_superseded_by_one_that_a_restored_database_has_forgotten() {
    with_shared(|shared| {
        let mut replica = shared.replica(&["--concurrency=0"]);
        let a = deploy(&replica, &replica, "a", &["--group=main"]);
        let restart_after = |replica: &mut Service, script: &str| {
            replica.kill();
            shared.database.control(&["stop"]);
            replica.shell(&format!("cd '{}'; {script}", shared.database.path("..").display()));
            shared.database.start();
            shared.start(replica, &["--concurrency=0"]);
        };
        restart_after(&mut replica, "cp -a data backup");
        let b = deploy(&replica, &replica, "b", &["--group=main", "--supersede"]);
        shared.replica(&[]).expect(&b, "succeeded");
        restart_after(&mut replica, "rm -r data; mv backup data");
        assert_contains(shared.replica(&[]).expect(&a, "cancelled"), &format!("run {b} superseded it"));
        assert_eq!(versions(&replica), "b");
    });
}
