//! Cancelling ends every engine, command and request, removes scratch data, and keeps the logs.

use crate::support::processes::Signal;
use crate::support::*;

#[test]
fn ctrl_c_sigterm_or_cancel_ends_everything_and_the_run_can_be_resumed() {
    let body = r#"
        let step = { sh('''echo started >&2; echo x > litter; hold go & wait; echo done''') on engine() } on engine()
        step | write("out")"#;
    for signal in [Some(Signal::INT), Some(Signal::TERM), None] {
        let folder = Folder::new();
        let mut run = folder.start_body(body, "");
        run.until_held("go", 1);
        let is_logged = |state: &str| folder.ask(&format!("logs {state}")).contains("started");
        match signal {
            Some(signal) => folder.signal(run.pid(), signal),
            None => _ = folder.ask(&format!("cancel {}", run.state)),
        }
        let state = run.ends("cancelled").state;
        assert!(!folder.has("out") && folder.status(&state)["status"] == "cancelled");
        assert!(is_logged(&state));
        folder.release("go");
        folder.resume(&state, "").succeeds();
        assert_eq!(folder.text("out"), "done\n");
    }
}

#[test]
fn what_commands_print_as_the_run_ends_is_logged() {
    let main = r#"
        treatment tidy() {
            sh('''trap 'seq 50000 >&2; echo tidied >&2; exit' TERM; hold never & wait''')
        }
        treatment main() {
            let here = tidy()
            let deep = { tidy() on engine() } on engine()
            sh('''hold fail; false''') on engine()
        }"#;
    let expected = (1..=50000).map(|n| format!("{n}\n")).collect::<String>() + "tidied\n";
    for finally in ["", "treatment finally() { exec([\"true\"]) }"] {
        for status in ["cancelled", "failed"] {
            let folder = Folder::new();
            let mut run = folder.start(&format!("{main}\n{finally}"), "--lease 60s --grace 60s");
            run.until_held("never", 2);
            if status == "failed" {
                folder.release("fail")
            } else {
                folder.signal(run.pid(), Signal::INT)
            }
            let state = run.ends(status).state;
            for name in ["here", "deep"] {
                assert!(folder.ask(&format!("logs {state} {name}")).ends_with(&expected), "{name} {status} {finally}");
            }
        }
    }
}

#[test]
fn cancel_ends_waits_for_engines_credit_and_readers() {
    let folder = Folder::new();
    let body = r#"
        random_bytes(1000GB) on engine() | stdout()
        range(9) | each(n => sh('''hold never''') on engine(tags: ["scarce"]), width: 9)"#;
    let mut run = folder.start_body(body, "--quota scarce=2");
    run.until_held("never", 2);
    run.part_waiting_for("engine");
    run.part_waiting_for("credit");
    folder.ask(&format!("cancel {}", run.state));
    wait_until("the root ended, with its output unread", || run.has_ended());
    run.ends("cancelled");
    assert_eq!(folder.tally("never"), 2);
}

#[test]
fn cancel_does_not_wait_for_slow_starts() {
    let folder = Folder::new();
    let mut run = folder.start(&program("storm"), "out=out count=20 --delay 280..280");
    run.until("all were requested", |events| events.of("engine_requested").len() == 20);
    folder.signal(run.pid(), Signal::INT);
    assert_eq!(run.ends("cancelled").events.distinct_engines(), 0);
}

#[test]
fn cancel_ends_a_frozen_engine_and_a_command_that_ignores_sigterm() {
    let folder = Folder::new();
    let body =
        "let deaf = sh('''trap '' TERM; hold never''') on engine(); let frozen = sh('''hold never''') on engine()";
    let mut run = folder.start_body(body, "--lease 4s");
    run.until_held("never", 2);
    folder.signal(run.engine("frozen/sh", 1).pid, Signal::STOP);
    folder.signal(run.pid(), Signal::INT);
    run.ends("cancelled");
}
