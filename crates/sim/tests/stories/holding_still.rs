//! A root that can't find out whether the run is still its own holds still, which costs no attempt.

use crate::story;
use offshoot_core::Status;
use offshoot_sim::Story;

fn job(place: &str, options: &str) -> Story {
    story(&format!(
        r#"range(1) | each(n => exec(["job", "prelude=9", "works_ms=15000"{options}) {place}) | write("out")"#
    ))
    .in_bucket()
    .with(|conditions| conditions.weather.attempts = Some(1))
}

#[test]
fn nothing_runs_or_is_ordered_while_it_is_unsure_and_no_attempt_is_charged() {
    for place in ["", "on engine()", "on pool(size: 1)"] {
        job(place, "]").tell(|run| {
            run.until(|run| run.starts("job") == 1);
            run.silence_store_ms(60_000);
            run.wait_ms(59_000);
            assert_eq!((run.starts("job"), run.processes().len(), run.engines().len()), (1, 0, 0), "{place}");
            run.wait_ms(4000);
            assert_eq!(run.starts("job"), 2, "{place}");
            run.finish();
            assert!(matches!(run.outcomes(), [outcome] if outcome.status == Status::Succeeded), "{place}");
        });
    }
}

#[test]
fn its_own_command_is_not_blamed_however_often_that_happens() {
    job("", "]").tell_once(|run| {
        for starts in 1..50 {
            run.until(|run| run.starts("job") == starts);
            run.silence_store_ms(12_000);
        }
        run.finish();
        assert!(matches!(run.outcomes(), [outcome] if outcome.status == Status::Succeeded));
    });
}

#[test]
fn a_once_command_on_an_engine_lies_dormant_meanwhile() {
    for place in ["on engine()", "on pool(size: 1)"] {
        job(place, r#", "once=1"], once: true"#).with_dormancy().tell(|run| {
            run.until(|run| run.starts("job") == 1);
            run.silence_store_ms(60_000);
            run.finish();
            assert_eq!((run.starts("job"), run.successes("job"), run.outcomes().len()), (1, 1, 1), "{place}");
        });
    }
}
