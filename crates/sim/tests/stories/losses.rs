//! A lost engine costs only its own work, in jobs whose outputs stay on the engines that made them.

use crate::story;
use offshoot_core::Status;
use offshoot_sim::{Conditions, Hazard, Scene, Story};

const PACK: &str = r#"exec(["pack", "differs_from=0", "works_ms=2000"], AFTER) on engine() | write("film")"#;

fn command(name: &str, options: &str) -> String {
    format!(r#"exec(["{name}", "prelude=200", "differs_from=0", "works_ms=1000"]{options})"#)
}

fn pack(after: &str) -> String {
    PACK.replace("AFTER", after)
}

fn parts(count: u32) -> String {
    format!("let parts = range({count}) | each(n => {} on pool(size: 8), width: 8)", command("part{n}", ""))
}

/// Nothing is settled, and nearly all travels by reference.
fn lend(it: Conditions<'_>) {
    let limits = &mut it.settings.limits;
    (limits.copy_bytes_a_worked_second, limits.lend_bytes_min, limits.buffer_bytes) = (1, 4, 1 << 20);
}

fn packed(program: &str) -> Story {
    story(program).with(lend).with_waits(|name, _| name == "pack")
}

fn streaming() -> String {
    format!("{}\n parts.stdout | {}", parts(48), pack(""))
}

fn after_all() -> String {
    format!("{}\n parts.stdout | {}", parts(48), pack("after: [parts.status | count()]"))
}

/// Each item reads a file, which is cheap to read again.
fn from_files() -> String {
    let part = command("part{it.path}", "");
    let parts = format!("each(it => it.data | {part} on pool(size: 8), width: 8)");
    format!("random_bytes(4800) | chunks(100) | {parts} | {}", pack(""))
}

fn nested() -> String {
    let inner = format!("range(6) | each(n => {} on pool(size: 4), width: 4)", command("part{g}.{n}", ""));
    let parts = format!("let parts = range(8) | each(g => {inner}, width: 2)");
    format!("{parts}\n parts.stdout | {}", pack("after: [parts.status | count()]"))
}

fn shapes() -> [String; 4] {
    [streaming(), after_all(), from_files(), nested()]
}

fn workers(run: &Scene<'_>) -> Vec<u64> {
    let is_packer = |engine: &u64| run.hosts("exec").contains(engine) || run.place_of("pack") == Some(*engine);
    run.engines().into_iter().filter(|engine| !is_packer(engine)).collect()
}

#[test]
fn one_lost_holder_costs_no_other_item() {
    for program in shapes() {
        for moment_ms in [4300, 5900] {
            packed(&program).tell(|run| {
                run.wait_ms(moment_ms);
                run.kill(workers(run)[1]);
            });
        }
    }
}

#[test]
fn half_of_the_holders_cost_no_other_item() {
    for program in shapes() {
        packed(&program).tell(|run| {
            run.wait_ms(4300);
            workers(run).into_iter().step_by(2).for_each(|engine| run.kill(engine));
        });
    }
}

#[test]
fn a_holder_and_later_its_reader_cost_no_other_item() {
    for program in shapes() {
        for wait_ms in [0, 12_000] {
            // An item that rests is made again whole, with the items inside it.
            let waits_for = |name: &str, other: &str| {
                name == "pack" || name.split_once('.').is_some_and(|(item, _)| other.starts_with(item))
            };
            packed(&program).with_waits(waits_for).tell(|run| {
                run.keep_running("pack");
                run.wait_ms(5500);
                let holder = workers(run)[1];
                run.until(|run| run.processes().iter().map(|(_, name)| name).eq(["pack"]));
                run.wait_ms(wait_ms);
                run.engines().contains(&holder).then(|| run.kill(holder));
                run.wait_ms(500);
                run.place_of("pack").into_iter().for_each(|reader| run.kill(reader));
            });
        }
    }
}

#[test]
fn lost_items_run_again_at_once_and_side_by_side_within_the_width() {
    packed(&after_all()).tell(|run| {
        run.wait_ms(4300);
        run.kill(workers(run)[1]);
        run.until(|run| {
            assert!(run.processes().len() <= 8);
            run.starts("pack") > 0
        });

        assert!(run.now().as_millis() < 7500, "{:?}", run.now());
    });
    let on_engines = after_all().replace("pool(size: 8)", "engine()");
    packed(&on_engines).tell(|run| {
        run.wait_ms(4300);
        run.engines().into_iter().for_each(|engine| run.kill(engine));
        run.until(|run| {
            assert!(run.processes().len() <= 8);
            run.starts("pack") > 0
        });
    });
}

#[test]
fn jobs_finish_although_kills_never_stop() {
    for program in shapes() {
        packed(&program).tell(|run| run.kill_one_in_every(8, 3000, 60_000));
    }
}

#[test]
fn a_lost_holder_costs_nothing_once_every_item_has_read_what_they_share() {
    let takers =
        r#"range(3) | each(n => parts.stdout | exec(["taker{n}", "works_ms=3000"]) on pool(size: 3), width: 3)"#;
    story(&format!(r#"{}; {takers} | write("data")"#, parts(4))).with(lend).tell(|run| {
        run.until(|run| run.starts("part3") == 1 && run.place_of("part3").is_some());
        let holder = run.place_of("part3").unwrap();
        run.wait_ms(2500);
        run.kill(holder);
        run.finish();

        assert_eq!(run.most_starts(), 1);
    });
}

/// With two attempts, it runs `part0` on one engine of a pool whose other is idle.
fn beside_an_idle_engine(script: impl Fn(&mut Scene<'_>, u64, u64)) {
    story(
        r#"
        concat(range(2), exec(["gate"]).stdout | lines() | map(line => 2))
            | each(n => exec(["part{n}"]) on pool(size: 2), width: 2) | write("data")
        "#,
    )
    .with(|it| it.weather.attempts = Some(2))
    .tell(|run| {
        ["gate", "part0", "part1"].into_iter().for_each(|command| run.keep_running(command));
        run.until(|run| run.processes().len() == 3);
        let [busy, idle] = ["part0", "part1"].map(|command| run.place_of(command).unwrap());
        run.let_exit("part1");
        run.wait_ms(100);
        script(run, busy, idle);
    });
}

#[test]
fn engines_that_die_together_count_once_against_the_attempts() {
    beside_an_idle_engine(|run, busy, idle| {
        run.strike(Hazard::Vanish, idle);
        run.kill(busy);
        run.until(|run| run.engines_lost() == 2 && run.starts("part0") == 2);
        run.finish();

        assert_eq!(Vec::from_iter(run.outcomes().iter().map(|it| it.status)), [Status::Succeeded]);
    });
}

#[test]
fn those_that_die_one_after_the_other_count_twice() {
    beside_an_idle_engine(|run, busy, idle| {
        run.kill(busy);
        run.until(|run| run.place_of("part0") == Some(idle));
        run.wait_ms(10);
        run.kill(idle);
        run.until(|run| !run.outcomes().is_empty());

        assert!(run.outcomes()[0].message.contains("it lost 2 engines"), "{:?}", run.outcomes());
    });
}

#[test]
fn no_fault_mixes_attempts_at_items_that_are_joined_again() {
    use Hazard::*;
    for program in shapes() {
        let few = program.replace("range(48)", "range(12)").replace("4800", "1200").replace("range(8)", "range(2)");
        story(&few)
            .with(|it| it.settings.limits.copy_bytes_a_worked_second = 1)
            .weathers(&[Kill, Wave, Vanish, Partition, Drain, LostCommand, RootCrash], 20);
    }
}

#[test]
#[should_panic(expected = "the last item ran again")]
fn open_bug_a_late_reader_reruns_the_items_of_a_successor() {
    let item = format!("{} on pool(size: 1) | sha256()", command("part{n}", ""));
    let parts = format!("try {{ (x: range(4) | each(n => {{ {item} }}, width: 1) | unlines()) }} on engine()");
    story(&format!(
        r#"let parts = {parts}; let all = if parts.ok {{ parts.x }} else {{ "" | bytes() }}; all | write("data")"#
    ))
    .with(lend)
    .tell_once(|run| {
        run.until(|run| run.starts("part1") == 1);
        run.wait_ms(500);
        let owner = run.host("parts");
        run.kill(owner);
        run.finish();

        assert_eq!(run.starts("part3"), 1, "the last item ran again");
    });
}
