//! `status` says what runs where, and what each part waits for.

use crate::support::*;

#[test]
fn a_part_waits_for_an_engine() {
    let folder = Folder::new();
    let mut run = folder.start_body("let render = range(1) on engine()", "--delay 200..200");
    let part = run.part_waiting_for("engine");
    assert!(part["name"] == "render/range" && part["reason"].is_string(), "{part}");
    assert!(folder.ask(&format!("status {}", run.state)).contains("render/range"));
    folder.ask(&format!("cancel {}", run.state));
    run.ends("cancelled");
}

#[test]
fn a_part_waits_for_an_input() {
    let folder = Folder::new();
    let mut run = folder.start_body("let changed = stdin() | xor(1) on engine(); changed | stdout()", "");
    let engine = run.engine_at(1);
    run.status_where("the engine waited for its input", |status| {
        status["engines"].as_array().unwrap().iter().any(|it| {
            let place = it["engine"] == engine.engine && it["pid"] == engine.pid && it["depth"] == 1;
            place && it["parts"][0]["name"] == "changed/xor" && it["parts"][0]["waits_for"] == "input"
        })
    });
    let state = run.succeeds().state;
    assert_eq!(folder.status(&state)["status"], "succeeded");
}

#[test]
fn a_part_waits_for_credit_or_a_reader() {
    let folder = Folder::new();
    let body = "let far = random_bytes(100GB) on engine(); let near = far | xor(1); near | sh('''hold go''')";
    let mut run = folder.start_body(body, "");
    assert_eq!(run.part_waiting_for("credit")["name"], "far/random_bytes");
    assert_eq!(run.part_waiting_for("reader")["name"], "near/xor");
    folder.release("go");
    run.succeeds();
}

#[test]
fn an_idle_stdin_waits_for_input() {
    let folder = Folder::new();
    let mut run = folder.start_body("stdin() | stdout()", "");
    run.feed(b"a");
    run.read_to(1);
    keep_up_for(1.0);
    let status = folder.status(&run.state);
    let parts = status["engines"][0]["parts"].as_array().unwrap();
    assert!(parts.iter().any(|part| part["name"] == "stdin" && part["waits_for"] == "input"), "{status}");
    run.succeeds();
}

#[test]
fn a_success_lists_no_output_of_an_attempt_that_was_given_up() {
    for sink in ["write", "append"] {
        let program = r#"treatment main() {
            let build = sh('''tally builds; hold go''') on engine()
            if (build | lines() | first()) == "1" { build | SINK("warnings") }
            build | write("app")
        }"#;
        let folder = Folder::new();
        let mut run = folder.start_in("state", &program.replace("SINK", sink), "");
        run.until("the branch began to write", |events| events.received("warnings") > 0);
        let engine = run.engine("build/sh", 1);
        run.lose(&engine);
        folder.release("go");
        run.succeeds();
        let outputs = offshoot_storage::outputs(&folder.path("state")).unwrap();
        assert_eq!(Vec::from_iter(outputs.iter().map(|output| &output.path)), ["app"]);
        assert_eq!(folder.status("state")["outputs"].as_array().unwrap().len(), 1);
        assert!(!folder.has("warnings"));
    }
}

#[test]
fn an_output_leaves_the_list_with_its_attempt() {
    const BRANCH: &str = r#"if (build | lines() | first()) == "1" { build | write("warnings") }"#;
    let nested = format!("{{ {BRANCH} }} on engine()");
    const WHOLE: &str = r#"if (build | lines() | first()) == "1" { bytes("x") | write("warnings") }"#;
    let whole_nested = format!("{{ {WHOLE} }} on engine()");
    let cases = [
        (BRANCH, true),
        (BRANCH, false),
        (&nested, false),
        (WHOLE, false),
        (&whole_nested, false),
        (r#"build | lines() | filter(it => it == "1") | each(it => bytes(it) | write("warnings"))"#, false),
    ];
    let lists_only_app = |status: &serde_json::Value| {
        status["outputs"].as_array().is_some_and(|all| all.len() == 1 && all[0]["path"] == "app")
    };
    for (branch, loses_root) in cases {
        let program = format!(
            r#"treatment main() {{
                let build = sh("tally builds; hold go; exit 1") on engine()
                {branch}
                if (build | lines() | first()) != "" {{ build | write("app") }}
            }}"#
        );
        let folder = Folder::new();
        let mut run = folder.start_in("state", &program, "");
        run.until("both began to write", |events| events.received("warnings") > 0 && events.received("app") > 0);
        run.until_held("go", 1);
        if loses_root {
            run.crash();
            run = folder.resume("state", "");
        } else {
            let engine = run.engine("build/sh", 1);
            run.lose(&engine);
        }
        run.until("it ran again", |_| folder.tally("builds") == 2);
        run.status_where(branch, lists_only_app);
        folder.release("go");
        run.ends("failed");
        assert!(lists_only_app(&folder.status("state")), "{branch}");
    }
}
