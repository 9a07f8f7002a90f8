//! A drain goes by what runs on a pool's engine, and not by what its items could run.

use super::moves;
use crate::story;
use offshoot_core::MoveReason;
use offshoot_sim::Hazard;

#[test]
fn a_live_command_with_restart_moves() {
    for pool in ["size: 1", "size: 2", "size: 1, slots: 2"] {
        story(&format!(
            r#"range(1) | each(n => exec(["feed", "prelude=40"], live: true, restart: true) on pool({pool})) | write("data")"#
        ))
        .tell(|run| {
            run.keep_running("feed");
            run.until(|run| run.starts("feed") == 1);
            let drained = run.place_of("feed").unwrap();
            run.strike(Hazard::Drain, drained);
            run.wait_ms(1000);

            assert_eq!((moves(run), run.starts("feed"), run.running("feed")), (vec![MoveReason::Drain], 2, 1));
            assert_eq!(run.engines(), [drained + 1]);
        });
    }
}

/// The first item keeps the engine in the run, while the second leaves it.
const TWO_ITEMS: &str = r#"
    let workers = pool(size: 1, slots: 2)
    exec(["stay", "once=1"], once: true) on workers
    {
        let built = exec(["build"], repeatable: true)
        exec(["deploy", "once=1"], once: true, after: [built])
    } on workers | write("data")
"#;

#[test]
fn an_item_moves_before_its_once_command_and_one_that_is_running_stays() {
    story(TWO_ITEMS).tell(|run| {
        ["stay", "build"].into_iter().for_each(|command| run.keep_running(command));
        run.until(|run| run.processes().len() == 2);
        let drained = run.place_of("stay").unwrap();
        run.strike(Hazard::Drain, drained);
        run.wait_ms(1000);

        assert_eq!((run.place_of("stay"), run.starts("build")), (Some(drained), 2));
        assert_ne!(run.place_of("build"), Some(drained));
    });
}

#[test]
fn an_engine_that_has_not_heard_of_the_move_cannot_claim_the_once_command() {
    story(&format!("let owner = {{ {TWO_ITEMS} }} on engine()")).tell(|run| {
        ["stay", "build"].into_iter().for_each(|command| run.keep_running(command));
        run.until(|run| run.processes().len() == 2);
        let (owner, drained) = (run.host("owner"), run.place_of("stay").unwrap());
        let root = run.root();
        run.hold_messages(drained, root);
        run.let_exit("build");
        run.wait_ms(100);
        run.hold_messages(owner, drained);
        run.strike(Hazard::Drain, drained);
        run.wait_ms(500);
        run.release_messages(drained, root);
        run.wait_ms(500);
        assert_eq!((moves(run).len(), run.starts("deploy")), (1, 0));

        run.finish();
        assert_eq!((run.outcomes().len(), run.starts("deploy")), (1, 1));
    });
}

#[test]
fn no_once_command_is_cut_short_or_repeated_by_a_drain_or_a_notice_at_any_moment() {
    let program = r#"range(3) | each(n => {
        let built = exec(["build{n}", "prelude=10", "works_ms=5"], repeatable: true)
        let feed = exec(["feed{n}", "prelude=40", "works_ms=20"], live: true, restart: true)
        concat(exec(["deploy{n}", "once=1", "works_ms=5"], once: true, after: [built]), feed)
    } on pool(size: 1, slots: 2), width: 3) | write("data")"#;
    for has_notice in [false, true] {
        story(program).at_every_step(|run| {
            for engine in run.engines() {
                if has_notice { run.give_notice_ms(engine, 2) } else { run.strike(Hazard::Drain, engine) }
            }
            run.finish();
            assert_eq!((run.outcomes().len(), run.engines_lost()), (1, 0));
        });
    }
}
