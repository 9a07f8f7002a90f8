//! A sink stages in one place, whichever attempt it is, and never below what is acknowledged.

use crate::story;
use offshoot_core::Status;
use offshoot_sim::{Hazard, Story};
use std::time::Duration;

/// Each item gives a few bytes at once, and its command's output when its gate has exited. The second has so many
/// items of its own that `xor` thins out its mark between the two. If that item is lost, `xor` goes back into the first, and so does the sink.
const ITEMS: &str = r#"
    range(2) | each(n => {
        let gate = exec(["gate{n}"], repeatable: true)
        let output = exec(["item{n}", "prelude={100 + n * 30000}", "differs_from=0"], after: [gate])
        concat(random_bytes(300), output | chunks(200) | each(part => part.data))
    })
"#;

fn marking_often(program: &str) -> Story {
    story(program).with(|it| {
        it.settings.limits.checkpoint_every_bytes = 32;
        // All of the long item passes before the first commit is due.
        (it.timing.control, it.timing.bulk) = (Duration::from_micros(100), Duration::from_micros(100));
    })
}

#[test]
fn a_retraction_that_reaches_below_what_is_acknowledged_takes_nothing_back() {
    marking_often(&format!(r#"{ITEMS} | xor(1) on engine() | write("data")"#)).tell(|run| {
        run.keep_running("gate1");
        run.keep_running("item1");
        run.until(|run| run.acknowledged("data") > 0);
        run.let_exit("gate1");
        run.until(|run| run.staged("data") > 30_700);

        run.lose("item1");
        run.finish();
    });
}

#[test]
fn losing_a_long_item_takes_its_readers_back_no_further_than_its_start() {
    let items = ITEMS.replace(" | chunks(200) | each(part => part.data)", "");
    let beside = r#"exec(["deploy", "once=1"], once: true)"#;
    marking_often(&format!(r#"{beside}; {items} | xor(1) on engine() | write("data")"#)).tell(|run| {
        ["deploy", "gate1", "item1"].into_iter().for_each(|command| run.keep_running(command));
        run.until(|run| run.acknowledged("data") > 0);
        run.let_exit("gate1");
        run.until(|run| run.staged("data") > 30_700);
        run.lose("item1");
        run.finish();

        assert_eq!(run.outcomes()[0].status, Status::Succeeded);
    });
}

#[test]
fn that_may_happen_again_and_again_while_the_run_gets_further() {
    let items = ITEMS.replace("range(2)", "range(6)").replace("n * 30000", "min(n, 1) * 30000");
    marking_often(&format!(r#"{items} | xor(1) on engine() | write("data")"#)).tell_once(|run| {
        (1..6).for_each(|n| ["gate", "item"].into_iter().for_each(|kind| run.keep_running(&format!("{kind}{n}"))));
        for n in 1..6 {
            run.wait_ms(1000);
            let before = run.acknowledged("data");
            run.let_exit(&format!("gate{n}"));
            run.until(|run| run.staged("data") > before + 30_300);
            run.lose(&format!("item{n}"));
            run.wait_ms(10);
            run.let_exit(&format!("item{n}"));
        }
    });
}

#[test]
fn a_sink_vouches_only_for_the_mark_that_it_has_checked() {
    let work = format!(r#"let work = {{ {ITEMS} | xor(1) | write("data") }} on engine()"#);
    marking_often(&format!("let middle = {{ {work} }} on engine()")).tell(|run| {
        ["gate0", "gate1", "item1"].into_iter().for_each(|command| run.keep_running(command));
        let (root, middle) = (run.root(), run.host("middle"));
        run.until(|run| run.staged("data") == 300);

        // The marks of the first item's first attempt are slow to reach the root.
        run.hold_messages(middle, root);
        run.let_exit("gate0");
        run.wait_ms(20);
        run.freeze(middle);
        // Meanwhile the sink, which is on the root, gets a second attempt.
        run.let_exit("gate1");
        run.until(|run| run.staged("data") > 30_700);
        run.lose("item1");
        run.until(|run| run.successes("item0") == 2 && (1000..2000).contains(&run.staged("data")));
        // The late marks land among that attempt's, and the next engines start from the mixture.
        run.release_messages(middle, root);
        run.until(|run| run.staged("data") > 3000);
        run.keep_running("gate1");
        run.kill(middle);
        run.wait_ms(1000);
        run.finish();
    });
}

#[test]
fn a_sink_whose_result_must_be_made_again_starts_from_what_is_acknowledged() {
    story(
        r#"
        let size = random_bytes(400) | write("data")
        "{size}" | bytes() | write("size")
        "#,
    )
    .with(|it| {
        (it.settings.limits.buffer_bytes, it.settings.limits.whole_bytes_max) = (8, 1);
        it.weather.page_loss_percent = 100;
    })
    .tell(|_| {});
}

#[test]
fn a_sinks_next_attempt_displaces_one_that_the_root_still_runs() {
    story(
        r#"
        let owner = {
            range(1) | each(n => { exec(["build", "prelude=100", "differs_from=0"]) | write("data") } on pool(size: 2))
        } on engine()
        "#,
    )
    .tell(|run| {
        run.keep_running("build");
        run.until(|run| run.staged("data") == 100);
        let (root, &[owner, first]) = (run.root(), &run.engines()[..]) else { panic!("there are two engines") };

        // The item moves to another engine, and neither the root nor its first engine hears of that.
        run.strike(Hazard::Leave, first);
        run.until(|run| run.engines().len() == 3);
        run.hold_messages(owner, root);
        run.hold_messages(owner, first);
        run.until(|run| run.starts("build") == 2);
        run.wait_ms(50);
        run.let_exit("build");
        run.wait_ms(50);
        run.finish();
    });
}
