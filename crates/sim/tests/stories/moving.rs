//! Running work is moved to a fresh engine, at a moment when that costs least.

mod pools;

use crate::story;
use offshoot_core::{Event, MoveReason};
use offshoot_sim::{Hazard, Scene};

const WORK: &str = r#"exec(["work", "prelude=100", "differs_from=0"])"#;

fn moves(run: &Scene<'_>) -> Vec<MoveReason> {
    let reason = |event: &Event| if let Event::SubgraphMoved { reason, .. } = event { Some(*reason) } else { None };
    run.events().iter().filter_map(reason).collect()
}

fn on_an_engine(script: impl Fn(&mut Scene<'_>)) {
    story(&format!(r#"{WORK} on engine() | write("data")"#)).tell(|run| {
        run.keep_running("work");
        run.until(|run| run.staged("data") == 100);
        script(run);
    });
}

#[test]
fn work_on_the_root_is_handed_off_when_the_user_asks() {
    story(&format!(r#"let work = {WORK}; work | write("data")"#)).tell(|run| {
        run.keep_running("work");
        run.until(|run| run.staged("data") == 100);
        run.hand_off("work");
        run.wait_ms(100);

        assert_eq!((moves(run), run.attempts("work"), run.running("work")), (vec![MoveReason::HandOff], vec![1], 1));
    });
}

#[test]
fn each_move_has_its_reason_and_counts_as_an_attempt() {
    on_an_engine(|run| {
        run.hand_off("exec");
        run.wait_ms(100);
        let second = run.host("exec");
        run.strike(Hazard::Drain, second);
        run.wait_ms(100);

        assert_eq!((moves(run), run.attempts("exec")), (vec![MoveReason::HandOff, MoveReason::Drain], vec![1, 2, 3]));
        assert_eq!(run.engines_lost(), 0);
    });
}

#[test]
fn work_that_runs_short_of_disk_moves_only_once() {
    on_an_engine(|run| {
        for _ in 0..3 {
            let host = run.host("exec");
            run.run_short_of_disk(host);
            run.wait_ms(100);
        }
        assert_eq!(moves(run).len(), 1);
    });
}

#[test]
fn a_move_whose_new_engine_dies_is_made_to_another() {
    story(ONCE).tell(|run| {
        begin_a_move_during_the_deployment(run);
        run.kill(run.engines()[1]);
        run.wait_ms(100);
        assert_eq!(run.engines().len(), 2);
        run.let_exit("deploy");
        run.wait_ms(500);

        assert_eq!(moves(run), [MoveReason::HandOff]);
    });
}

#[test]
fn work_does_not_move_to_an_engine_that_has_been_drained_meanwhile() {
    story(ONCE).tell(|run| {
        begin_a_move_during_the_deployment(run);
        let drained = run.engines()[1];
        run.strike(Hazard::Drain, drained);
        run.wait_ms(100);
        run.let_exit("deploy");
        run.wait_ms(500);

        assert_eq!((moves(run), run.hosts("work").contains(&drained)), (vec![MoveReason::HandOff], false));
    });
}

const ONCE: &str = r#"
    let work = {
        let deployed = exec(["deploy", "prelude=10", "differs_from=0", "once=1"], once: true)
        let watched = deployed | exec(["watch", "differs_from=0", "unchecked=1"], check: false)
        watched | exec(["close", "differs_from=0", "once=1"], once: true, after: [watched.status])
    } on engine()
    work | write("data")
    exec(["elsewhere", "once=1"], once: true, after: [exec(["gate"], repeatable: true)])
"#;

fn begin_a_move_during_the_deployment(run: &mut Scene<'_>) {
    ["deploy", "watch", "gate"].into_iter().for_each(|command| run.keep_running(command));
    run.until(|run| run.starts("deploy") == 1);
    run.hand_off("work");
    run.wait_ms(500);
    assert_eq!((moves(run), run.engines().len()), (vec![], 2));
}

#[test]
fn a_move_waits_for_a_once_command_and_no_longer() {
    story(ONCE).tell(|run| {
        begin_a_move_during_the_deployment(run);
        run.let_exit("deploy");
        run.wait_ms(500);
        assert_eq!(moves(run), [MoveReason::HandOff]);

        run.finish();
        assert_eq!(run.outcomes().len(), 1);
    });
}

#[test]
fn a_move_that_is_under_way_holds_back_only_the_once_commands_inside_it() {
    let program = ONCE
        .replace("let work = {", "let owner = { let work = {")
        .replace("} on engine()", "} on engine(); work } on engine()");
    story(&program.replace("work | write", "owner | write")).tell(|run| {
        ["watch", "gate"].into_iter().for_each(|command| run.keep_running(command));
        let (root, owner) = (run.root(), run.host("owner"));
        run.until(|run| run.successes("deploy") == 1);
        run.wait_ms(20);
        run.hand_off("work");
        run.until(|run| run.engines().len() == 3);
        // The root gives leave to move, but the owner doesn't hear it.
        run.freeze(owner);
        run.wait_ms(20);
        run.hold_messages(root, owner);
        run.thaw(owner);
        run.wait_ms(20);

        run.let_exit("gate");
        run.let_exit("watch");
        run.wait_ms(500);
        assert_eq!((run.starts("elsewhere"), run.starts("close")), (1, 0));

        run.finish();
        assert_eq!((run.outcomes().len(), run.starts("close")), (1, 1));
    });
}
