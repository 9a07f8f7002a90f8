//! A costly item is settled although it has been joined, unless a sink acknowledges it first.

use crate::story;
use offshoot_sim::{Hazard, Scene};

const ITEMS: usize = 6;

/// Each item works for two seconds, two at a time.
fn encode(place: &str) -> String {
    let command = r#"exec(["encode{n}", "prelude=200", "differs_from=0", "works_ms=2000"])"#;
    format!("range({ITEMS}) | each(n => {command} {place}, width: 2)")
}

const PACK: &str = r#"exec(["pack", "differs_from=0"])"#;

fn starts(run: &Scene<'_>) -> Vec<usize> {
    (0..ITEMS).map(|item| run.starts(&format!("encode{item}"))).collect()
}

fn until_the_last_two_are_half_done(run: &mut Scene<'_>) {
    run.until(|run| run.starts("encode5") == 1);
    run.wait_ms(1600);
}

#[test]
fn only_the_running_items_before_a_command_run_again_when_the_root_dies() {
    for items in [encode(""), encode("on pool(size: 2)"), format!("{{ {} }} on engine()", encode("on pool(size: 2)"))] {
        for place in ["", "on engine()"] {
            story(&format!(r#"{items} | {PACK} {place} | write("film")"#)).tell(|run| {
                until_the_last_two_are_half_done(run);
                run.strike(Hazard::PowerLoss, run.root());
                run.finish();

                assert_eq!(starts(run), [1, 1, 1, 1, 2, 2]);
            });
        }
    }
}

#[test]
fn and_when_the_engine_of_their_each_dies() {
    story(&format!(r#"let owner = {{ {} | {PACK} | write("film") }} on engine()"#, encode("on pool(size: 2)"))).tell(
        |run| {
            let owner = run.host("owner");
            until_the_last_two_are_half_done(run);
            run.kill(owner);
            run.finish();

            assert_eq!(starts(run), [1, 1, 1, 1, 2, 2]);
        },
    );
}

#[test]
fn the_last_items_are_settled_while_their_reader_works_and_nothing_is_copied_twice() {
    story(&format!(
        r#"{} | {PACK} | write("film")"#,
        encode("on pool(size: 2)").replace("=0\"", "=0\", \"same_length=1\"")
    ))
    .tell(|run| {
        run.keep_running("pack");
        run.until(|run| run.successes("encode5") == 1);
        run.wait_ms(4000);
        assert_eq!(run.copied_bytes(), ITEMS * 200);
        run.strike(Hazard::PowerLoss, run.root());
        run.finish();

        assert_eq!(starts(run), [1; ITEMS]);
    });
}

#[test]
fn a_run_does_not_wait_to_settle_its_last_items() {
    story(&format!(r#"{} | {PACK} | write("film")"#, encode(""))).tell(|run| {
        run.until(|run| run.successes("pack") == 1);
        let packed = run.now();
        run.until(|run| run.acknowledged("film") > 0);

        assert!((run.now() - packed).as_millis() < 500);
    });
}

#[test]
fn items_that_a_sink_keeps_up_with_are_not_copied() {
    let items = encode("on pool(size: 2)").replace("width: 2", "width: 1");
    for items in [format!("{{ {items} | xor(1) }} on engine()"), format!("{{ {items} }}"), items] {
        story(&format!(r#"{items} | write("film")"#)).tell(|run| {
            until_the_last_two_are_half_done(run);

            assert!(run.acknowledged("film") >= 5 * 200);
            assert_eq!(run.copied_bytes(), 0);
        });
    }
}

const CUT_AND_ENCODE: &str = r#"
    exec(["cut", "prelude=600", "differs_from=0", "same_length=1"]) | chunks(100)
        | each(piece => piece.data | exec(["encode{piece.path}", "differs_from=0", "works_ms=2000"]) on pool(size: 2), width: 4)
        | exec(["pack", "differs_from=0"]) | write("film")
"#;

#[test]
fn a_cheap_command_is_settled_for_the_sake_of_the_items_that_are_cut_from_it() {
    story(CUT_AND_ENCODE).tell(|run| {
        run.keep_running("pack");
        run.wait_ms(5800);
        run.strike(Hazard::PowerLoss, run.root());
        run.finish();

        assert_eq!(run.starts("cut"), 1);
    });
}

#[test]
fn no_fault_makes_a_settled_item_contradict_its_readers() {
    use Hazard::*;
    let slow_pack = r#"exec(["pack", "differs_from=0", "works_ms=9000"]) on engine() | write("film")"#;
    let pooled = encode("on pool(size: 2)");
    for program in [
        format!("{pooled} | {slow_pack}"),
        format!("{{ {pooled} | {slow_pack} }} on engine()"),
        format!("{{ {} }} on engine() | {slow_pack}", encode("")),
        CUT_AND_ENCODE.into(),
    ] {
        story(&program)
            .with(|it| it.settings.limits.copy_bytes_a_worked_second = 1000)
            .weathers(&[Kill, Vanish, Partition, Drain, HandOff, RootCrash, PowerLoss], 60);
    }
}

#[test]
fn an_each_does_not_stay_for_a_command_that_waits_for_its_sinks_result() {
    story(
        r#"
        let t = try {
            range(2) | each(n => { exec(["check{n}", "works_ms=300"]); "a" | bytes() } on engine(), width: 2)
                | sha256() | bytes() | write("sum")
        }
        "{t.ok}" | bytes() | exec(["report"]) | write("report")
        "#,
    )
    .tell(|run| {
        run.until(|run| run.starts("check1") == 1);
        let began = run.now();
        run.until(|run| run.acknowledged("sum") > 0);
        assert!(run.now() - began < std::time::Duration::from_secs(5));
    });
}

#[test]
fn a_crowd_of_engines_copies_no_more_to_the_root_than_a_few_would() {
    for (engines, is_copied) in [(8, true), (20, false)] {
        let command = r#"exec(["encode{n}", "prelude=1500", "differs_from=0", "works_ms=2000"])"#;
        let items = format!("range({engines}) | each(n => {command} on pool(size: {engines}), width: {engines})");
        story(&format!(r#"{items} | {PACK} | write("film")"#))
            .with(|it| {
                (it.settings.limits.copy_bytes_a_worked_second, it.settings.limits.spool_bytes) = (1000, 1 << 30)
            })
            .tell(|run| {
                run.keep_running("pack");
                run.until(|run| (0..engines).all(|item| run.successes(&format!("encode{item}")) == 1));
                run.wait_ms(5000);

                assert_eq!(run.copied_bytes() >= 1500, is_copied, "{engines} engines");
                run.finish();
            });
    }
}
