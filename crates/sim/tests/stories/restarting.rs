//! A `live` command with `restart` goes on from exactly what is saved.

use crate::story;
use offshoot_sim::{Hazard, Options, Tally, generate::Generated, simulate};

const CHANNEL: &str = r#"
    let camera = exec(["camera", "prelude=400", "differs_from=0", "same_length=1"], live: true, restart: true) on engine()
    camera | append("feed")
"#;

#[test]
fn every_promise_holds_when_live_commands_start_again() {
    let mut tally = Tally::new();
    for seed in 0..150 {
        let mut options = Options { dormancy: seed % 4 == 0, ..Options::default() };
        (options.recipe.restart_percent, options.recipe.steps_max) = (100, 12);
        let verdict = simulate(seed, &options, None);
        assert_eq!(verdict.failure, None, "seed {seed}");
        tally.extend(verdict.tally);
    }
    assert!(tally.contains_key("live commands carried on"));
}

#[test]
fn losses_that_are_far_apart_never_use_up_the_attempts() {
    let clock = r#"range(3) | each(n => exec(["tick{n}", "prelude=1", "differs_from=0", "works_ms=690000"]), width: 1) | append("ticks")"#;
    story(&format!("{CHANNEL}{clock}")).with(|it| it.weather.attempts = Some(2)).tell_once(|run| {
        run.keep_running("camera");
        for starts in 1..=3 {
            run.until(|run| run.starts("camera") == starts && run.acknowledged("feed") == 400);
            run.kill(run.place_of("camera").unwrap());
            run.wait_ms(700_000);
        }
        run.finish();
        assert_eq!(run.starts("camera"), 4);
        assert_eq!(run.outcomes().len(), 1);
    });
}

/// Its first `each` is read by one of other pieces, and by a reader that stops.
#[test]
fn old_items_are_retired_whatever_is_lost() {
    let coded = r#"
        let coded = camera | chunks(16)
            | each(it => it.data | exec(["{out}/code{it.path}", "differs_from=0", "works_ms=150"])) on engine()
        coded | chunks(61) | each(it => it.data | exec(["{out}/pack{it.path}", "differs_from=0"])) | append("packed")
        coded | take(3) | write("head")"#;
    let hazards = [Hazard::Kill, Hazard::RootCrash, Hazard::PowerLoss, Hazard::HandOff];
    story(&format!("{CHANNEL}{coded}")).weathers(&hazards, 15);
}

const FED: &str = r#"
    let made = exec(["maker", "prelude=9"], after: [exec(["slow", "works_ms=2000"])]) on engine()
    made | exec(["server", "once=1"], live: true) on engine() | write("out")"#;

#[test]
fn a_live_command_leaves_the_last_place_to_the_step_that_feeds_it() {
    story(FED).with(|it| it.weather.capacity = Some(1)).tell(|run| {
        run.until(|run| run.successes("server") == 1);
        run.finish();
    });
}

#[test]
fn with_a_place_to_spare_it_starts_before_that_step() {
    story(FED).with(|it| it.weather.capacity = Some(2)).tell(|run| {
        run.keep_running("slow");
        run.until(|run| run.starts("server") == 1);
        run.finish();
    });
}

#[test]
fn a_let_that_is_moved_asks_for_no_retired_item() {
    let steps = r#"
        let coded = camera | chunks(10)
            | each(it => it.data | exec(["code{it.path}", "differs_from=0", "works_ms=300"]), width: 1) on engine()
        let work = { coded | chunks(31) | each(it => it.data | exec(["pack{it.path}", "differs_from=0"])) } on engine()
        work | append("packed")
        coded | take(3) | write("head")"#;
    story(&format!("{CHANNEL}{steps}")).tell_once(|run| {
        run.wait_ms(9000);
        run.hand_off("work");
        run.finish();
        assert_eq!(run.outcomes().len(), 1);
    });
}

#[test]
fn nothing_is_awaited_of_a_live_command_that_had_ended_when_its_input_failed() {
    let program = r#"treatment main(dir: String, out: String) {
        exec(["{out}/source", "prelude=9", "differs_from=30", "failures=1", "works_ms=3000"]) | gzip(1) | gunzip()
            | exec(["{out}/reader", "prelude=5", "head=0", "differs_from=0", "same_length=1"], live: true, restart: true)
            | append("{out}/feed")
    }"#;
    let program = Some(Generated { keep_going: true, ..Generated::written(program) });
    let (options, mut tally) = (Options { program, hazards: Default::default(), ..Options::default() }, Tally::new());
    for seed in 0..40 {
        let verdict = simulate(seed, &options, None);
        assert_eq!(verdict.failure, None, "seed {seed}");
        tally.extend(verdict.tally);
    }
    assert!(tally.contains_key("ended as Failed"));
}
