//! Programs that run beside a command.

use crate::support::*;

/// A service that is slow to be ready, and notes in `story` when it is, and when it is told to end.
fn service(name: &str) -> String {
    format!(
        r#"{name}: (run: '''
            trap 'echo {name} ends >> story; exit' TERM
            echo "hello $WORD"; sleep 0.2; echo {name} is ready >> story; tally {name} > {name}.ready
            while :; do sleep 0.05 || :; done
        ''', ready: ["test", "-s", "{name}.ready"])"#
    )
}

fn command(script: &str, services: &str, options: &str) -> String {
    format!(r#"sh('''{script}''', services: ({services}), env: {{ WORD: "there" }}{options}) on engine()"#)
}

#[test]
fn they_are_ready_in_turn_before_the_command_and_end_after_it() {
    let (folder, services) = (Folder::new(), format!("{}, {}", service("db"), service("api")));
    let tests = command("echo tests >> story", &services, r#", keep: ["story"]"#);
    let ended = folder.start_body(&format!("let ci = {tests}\nci.files | write_files(\"out\")"), "").succeeds();
    assert_eq!(folder.text("out/story"), "db is ready\napi is ready\ntests\napi ends\ndb ends\n");
    let log = folder.ask(&format!("logs {} ci/sh", ended.state));
    assert!(log.contains("db | hello there\n") && log.contains("api | hello there\n"), "{log}");
}

#[test]
fn each_attempt_has_its_own_and_none_outlives_its_engine() {
    let folder = Folder::new();
    let tests = command("[ $(cat db.ready) != 1 ]; hold go; cat db.ready", &service("db"), ", retries: 1");
    let mut run = folder.start_body(&format!("{tests} | stdout()"), "");
    run.until_held("go", 1);
    let engine = run.engine_at(1);
    run.lose(&engine);
    run.until_held("go", 2);
    folder.release("go");
    assert_eq!(run.succeeds().text(), "3\n");
}

#[test]
fn one_that_ends_or_is_never_ready_fails_the_step_by_name() {
    let cases = [
        (r#"run: '''exit 3''', ready: ["false"]"#, "", "its service `db` ended with status 3"),
        (r#"run: '''sleep 999 &''', ready: ["false"]"#, "", "It must stay in the foreground"),
        (r#"run: '''until [ -e began ]; do sleep 0.05; done; exit 4''', ready: ["true"]"#, "", "ended with status 4"),
        (r#"run: ["sleep", "999"], ready: ["sleep", "999"]"#, ", timeout: 300ms", "`db` wasn't ready within 300ms"),
        (r#"run: ["no-such-server"], ready: ["true"]"#, "", "its service `db`: `no-such-server` could not be started"),
    ];
    for (service, options, message) in cases {
        let tests = command("touch began; hold never", &format!("db: ({service})"), options);
        Folder::new().start_body(&format!("let ci = {tests}"), "").ends("failed").assert_says(message);
        let body = format!("let ci = try {{ {tests} }}\nbytes(ci.failures[0].message) | stdout()");
        assert!(printed(&body).contains(message));
    }
}

#[test]
#[ignore = "needs redis-server"]
fn each_item_has_a_redis_of_its_own() {
    let body = r#"range(4) | each(n => sh('''
        redis-cli -s socket incrby total $N; redis-cli -s socket incrby total $N
        [ $N != 3 ] || redis-cli -s socket shutdown
    ''', env: { N: n }, services: (
        redis: (run: ["redis-server", "--port", "0", "--unixsocket", "socket"], ready: ["redis-cli", "-s", "socket", "ping"]),
    )) on pool(size: 1, slots: 4), width: 4) | stdout()"#;
    assert_eq!(printed(body), "0\n0\n1\n2\n2\n4\n3\n6\n");
}
