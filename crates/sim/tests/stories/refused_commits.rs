//! A commit that the root doesn't take acknowledges nothing.

use crate::story;

#[test]
fn what_waits_for_an_output_goes_on_waiting_when_its_commit_is_refused() {
    story(r#"{ let size = random_bytes(30) | write("data"); exec(["deploy"], after: [size]) } on engine()"#).tell(
        |run| {
            run.misstate_next_commit();
            run.keep_running("deploy");
            run.until(|run| run.starts("deploy") == 1);

            assert_eq!(run.acknowledged("data"), 30);
        },
    );
}

#[test]
fn a_commit_is_dropped_if_its_engine_is_lost_while_it_is_on_its_way() {
    story(
        r#"
        let middle = {
            let inner = { exec(["build", "prelude=40", "differs_from=0"]) | write("data") } on engine()
        } on engine()
        "#,
    )
    .tell(|run| {
        run.keep_running("build");
        let (root, middle, inner) = (run.root(), run.host("middle"), run.host("middle/inner"));
        run.until(|run| run.staged("data") == 40);
        run.hold_messages(middle, root);
        run.let_exit("build");
        run.wait_ms(100);
        run.kill(inner);
        run.until(|run| run.engines_lost() == 1);
        run.hold_messages(root, middle);
        run.release_messages(middle, root);
        run.wait_ms(100);

        assert_eq!(run.acknowledged("data"), 0);
        run.release_messages(root, middle);
    });
}
