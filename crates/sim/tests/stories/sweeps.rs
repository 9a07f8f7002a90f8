//! Small programs of each kind, struck at every step of their runs.

use crate::story;
use offshoot_sim::Hazard;
use std::cell::Cell;

/// The faults take turns, and so do the engines that they hit.
fn sweep(program: &str) {
    let (story, turn) = (story(program), Cell::new(0));
    let next = || turn.replace(turn.get() + 1);
    story.at_every_step(|run| run.strike([Hazard::RootCrash, Hazard::PowerLoss][next() % 2], run.root()));
    story.at_every_step(|run| {
        let (turn, engines) = (next(), run.engines());
        if let Some(&engine) = engines.get(turn / 4 % engines.len().max(1)) {
            run.strike([Hazard::Kill, Hazard::LostCommand, Hazard::Kill, Hazard::Drain][turn % 4], engine);
        }
        run.finish();
        assert!(run.most_starts() <= 3, "one fault had a command start {} times", run.most_starts());
    });
}

#[test]
fn a_build_with_two_outputs_and_a_test() {
    sweep(
        r#"
        let build = exec(["build", "prelude=100", "differs_from=40", "saved_at=artifact"], keep: ["kept*"]) on engine()
        build | write("artifact")
        build.files | each(file => file.data) | append("kept")
        build | exec(["test", "differs_from=0"]) on engine() | sha256() | bytes() | write("report")
        "#,
    );
}

#[test]
fn items_that_are_joined_two_levels_down() {
    sweep(
        r#"
        let work = {
            range(3) | each(n => exec(["item{n}", "prelude=40", "differs_from=0", "same_length=1"]), width: 2) on engine()
                | xor(1) | append("log")
        } on engine()
        "#,
    );
}

#[test]
fn files_that_share_a_pool_and_save_themselves() {
    sweep(
        r#"
        exec(["list", "prelude=90", "differs_from=0", "same_length=1"]) | chunks(30) | each(piece => {
            piece.data | exec(["work{piece.path}", "differs_from=0"]) on pool(size: 2) | write(piece.path)
        }, width: 2)
        "#,
    );
}

#[test]
fn a_reader_that_stops_early_beside_one_that_does_not() {
    sweep(
        r#"
        let data = exec(["source", "prelude=200", "differs_from=20", "unchecked=1"], check: false) on engine()
        data | take(50) on engine() | write("start")
        data | take(150) | count() | range() | count() | range() | map(n => "{n % 2}") | take(3) | unlines() | write("bits")
        "#,
    );
}

#[test]
fn a_deployment_after_a_saved_build() {
    sweep(
        r#"
        let build = exec(["build", "prelude=80", "differs_from=0", "saved_at=artifact"]) on engine()
        let saved = build | write("artifact")
        build | exec(["deploy", "differs_from=0", "once=1", "needs=artifact"], after: [saved], once: true) on engine()
            | write("receipt")
        "#,
    );
}

#[test]
fn a_caught_failure_that_the_next_attempt_does_not_have() {
    sweep(
        r#"
        let tried = try { exec(["flaky", "prelude=60", "differs_from=0", "failures=1"]) on engine() } on engine()
        tried.stdout | append("log")
        "{tried.ok}" | bytes() | write("verdict")
        "#,
    );
}

#[test]
fn items_that_keep_going_and_are_resumed() {
    sweep(
        r#"
        let build = exec(["build", "prelude=40", "differs_from=0"])
        range(3) | each(n => {
            build | exec(["test{n}", "differs_from=0", "failures={n % 2}"]) on pool(size: 2) | write("{n}.log")
        }, width: 2, keep_going: true)
        "#,
    );
}

#[test]
fn a_manifest_that_is_made_from_the_results_of_its_parts() {
    sweep(
        r#"
        let source = exec(["source", "prelude=90", "differs_from=0", "same_length=1"]) on engine()
        let sizes = source | chunks(45) | each(part => part.data | xor(1) on pool(size: 1) | write(part.path), width: 2)
        concat(sizes | map(size => "{size}") | unlines(), source) | write("manifest<00000001")
        "#,
    );
}

#[test]
fn a_search_that_stops_at_its_third_item() {
    sweep(
        r#"
        let found = range(20) | each(n => {
            if n < 3 { exec(["try{n}", "prelude=40", "differs_from=0"]) | sha256() } else { fail("unneeded") }
        } on pool(size: 2), width: 2, stop_early: true) on engine()
        found | take(3) | unlines() | write("found")
        "#,
    );
}
