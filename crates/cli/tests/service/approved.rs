//! An answer counts for one question, and for the attempts that this rests on. Waiting for it changes no result.

use crate::approvals::await_waiting;
use crate::support::{Service, assert_contains, eventually};

fn submit(service: &Service, name: &str, body: &str) -> String {
    service.write("p.flow", &format!("treatment main(log: String) {{ let env = {{ LOG: log }}\n{body}\n}}"));
    service.command(&["submit", "p.flow", &format!("log={}", service.path(name).display())], 0).0.trim().into()
}

#[test]
fn nobody_may_answer_if_by_is_empty() {
    let service = Service::new(&[]);
    let id = submit(&service, "log", r#"approval("go", timeout: 1s, by: items(["ana"]) | skip(1) | collect())"#);
    assert_contains(&service.expect(&id, "failed")["message"], "its `by` is empty");
}

#[test]
fn a_second_question_of_one_name_needs_an_answer_that_names_it() {
    let service = Service::new(&[]);
    let body = r#"range(2) | each(n => sh('''echo >> "$LOG"''', env: env, once: true, after: [approval("go")]))"#;
    let id = submit(&service, "log", body);
    await_waiting(&service, &id);
    service.command(&["submit", "--approve", &id], 0);
    assert_eq!(await_waiting(&service, &id)["waits_for"], "the approval of `go (each[1])`");
    service.command(&["submit", "--approve", &id, "--approval=go"], 0);
    for answer in ["--approve", "--reject"] {
        assert_contains(service.command(&["submit", answer, &id], 2).1, "add --approval='go (each[1])'");
    }
    assert_eq!(service.read("log"), "\n");
    service.command(&["submit", "--approve", &id, "--approval=go (each[1])", "--wait"], 0);
    assert_eq!(service.read("log"), "\n\n");
}

#[test]
fn a_build_is_saved_however_an_approval_comes_to_wait_for_it() {
    let service = Service::new(&[]);
    let forms = [
        ("repeatable", true, r#"build | write("app", after: [approval("go", after: [build])])"#),
        ("named", false, r#"build | write("app", after: [approval("go {build.status}")])"#),
        (
            "unread",
            false,
            r#"let it = approval("go", after: [build]); build | write("app", after: [approval("save")])"#,
        ),
    ];
    let ids = forms.map(|(name, repeatable, rest)| {
        let script = r#"'''echo >> "$LOG"; head -c 30000000 /dev/zero'''"#;
        submit(&service, name, &format!("let build = sh({script}, env: env, repeatable: {repeatable})\n{rest}"))
    });
    for (id, (name, ..)) in ids.iter().zip(forms) {
        await_waiting(&service, id);
        for asked in service.get(&format!("/v1/runs/{id}/approvals")).as_array().unwrap() {
            service.command(&["submit", "--approve", id, "--approval", asked["name"].as_str().unwrap()], 0);
        }
        service.expect(id, "succeeded");
        assert_eq!(service.read(name), "\n", "{name}");
    }
}

#[test]
fn no_command_starts_before_an_answer_that_its_input_depends_on() {
    let service = Service::new(&[]);
    let body = r#"let word = approval("go") | bytes()
        word | gzip() | sh('''echo stdin >> "$LOG"; gunzip''', env: env) on engine()
        sh('''echo pipe >> "$LOG"; cat word''', env: env, pipes: (word: word))
        concat(bytes("by "), word) | sh('''echo later >> "$LOG"; cat''', env: env)"#;
    let id = submit(&service, "log", body);
    await_waiting(&service, &id);
    assert_eq!(service.read("log"), "");
    service.command(&["submit", "--approve", &id, "--wait"], 0);
    assert_eq!(service.read("log").lines().count(), 3);
}

#[test]
fn a_run_keeps_its_root_while_that_holds_a_failure() {
    let service = Service::new(&[]);
    let ids = ["", "on engine()"].map(|place| {
        let tests = format!(r#"sh('''echo >> "$LOG"; exit 1''', env: env) {place}"#);
        submit(&service, "log", &format!(r#"range(1) | each(n => {tests}, keep_going: true); approval("go")"#))
    });
    eventually("the failures", || (service.read("log") == "\n\n").then_some(()));
    // They have stood for longer than this one, which is set aside.
    await_waiting(&service, &submit(&service, "other", r#"approval("go")"#));
    for id in &ids {
        eventually("the question", || service.get(&format!("/v1/runs/{id}/approvals")).get(0).cloned());
        service.command(&["submit", "--approve", id, "--wait"], 1);
    }
    assert_eq!(service.read("log"), "\n\n");
}

#[test]
fn an_answer_that_the_queue_was_never_told_of_wakes_its_run() {
    let mut service = Service::new(&[]);
    let id = submit(&service, "log", r#"exec(["true"], after: [approval("go")])"#);
    await_waiting(&service, &id);
    service.kill();
    service.command(&["submit", "--approve", service.run_path(&id, "state").to_str().unwrap()], 0);
    service.start(&[]);
    service.expect(&id, "succeeded");
}
