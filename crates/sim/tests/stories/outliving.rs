//! What has finished outlives its parent and the root, although it is too bulky to be settled.

use crate::story;
use offshoot_sim::{Conditions, Hazard, Scene, Story};

const PACK: &str = r#"exec(["pack", "differs_from=0"]) on engine()"#;

fn command(name: &str, options: &str) -> String {
    format!(r#"exec(["{name}", "prelude=120", "differs_from=0", "works_ms=1000"]{options})"#)
}

fn pooled(items: &str, body: &str) -> String {
    format!("{items} | each(n => {body} on pool(size: 2), width: 2)")
}

fn first(count: u32) -> String {
    format!("let first = {}", pooled(&format!("range({count})"), &command("first.{n}", "")))
}

/// Each works for about 4 s. A command's name is its stage, and then its items' numbers.
fn shapes() -> [String; 7] {
    let of_files = |options: &str| {
        pooled("first.stdout | chunks(150)", &format!("n.data | {}", command("second.{n.path}", options)))
    };
    let of_all = |count: u32, input: &str| {
        pooled(&format!("range({count})"), &format!("{input} | {}", command("second.{n}", "")))
    };
    let leaves = pooled("range(6)", &command("first.{g}.{n}", ""));
    let branch = format!("{{ {leaves} | {} }} on engine()", command("second.{g}", ""));
    [
        format!("{}\n first.stdout | {PACK}", first(8)),
        format!("{}\n first.stdout | {}", first(8), PACK.replace("])", "], after: [first.status | count()])")),
        format!("{}\n let done = first.status | count()\n {} | {PACK}", first(4), of_files(", after: [done]")),
        format!("{}\n {} | {PACK}", first(6), of_files("")),
        format!("range(2) | each(g => {branch}, width: 2) | {PACK}"),
        format!("let build = {} on engine()\n {} | {PACK}", command("first.0", ""), of_all(6, "build.stdout")),
        format!("{}\n {} | {PACK}", first(4), of_all(6, "first.stdout")),
    ]
}

/// Nothing is settled, and nearly all travels by reference.
fn lend(it: Conditions<'_>) {
    let limits = &mut it.settings.limits;
    (limits.copy_bytes_a_worked_second, limits.lend_bytes_min, limits.buffer_bytes) = (1, 4, 1 << 20);
}

fn waits_for(name: &str, other: &str) -> bool {
    let stage = |name: &str| ["first", "second", "pack"].iter().position(|it| name.starts_with(it));
    stage(other) < stage(name)
}

fn below_a_parent(shape: &str) -> Story {
    story(&format!("let parent = {{ {shape} }} on engine()\n parent | write(\"out\")")).with_dormancy()
}

fn kill_root(run: &mut Scene<'_>) {
    run.kill(run.root());
}

fn kill_parent(run: &mut Scene<'_>) {
    let parent = run.host("parent");
    run.kill(parent);
}

/// The last moment is when the engines that made the results have long been let go.
fn assert_nothing_finished_runs_again(fault: fn(&mut Scene<'_>)) {
    for shape in shapes() {
        for moment_ms in [2600, 3500, 40_000] {
            below_a_parent(&shape).with(lend).with_waits(waits_for).tell_once(|run| {
                run.keep_running("pack");
                run.wait_ms(moment_ms);
                fault(run);
                run.finish();
                assert!(run.count("results of dormant commands given") > 0, "{shape} at {moment_ms}");
                assert!(moment_ms < 40_000 || run.most_starts() == 1, "{shape}");
            });
        }
    }
}

#[test]
fn results_outlive_their_root() {
    assert_nothing_finished_runs_again(kill_root);
}

#[test]
fn results_outlive_their_parent() {
    assert_nothing_finished_runs_again(kill_parent);
}

#[test]
fn results_outlive_a_second_loss() {
    assert_nothing_finished_runs_again(|run| {
        kill_parent(run);
        run.until(|run| run.count("results of dormant commands given") > 0);
        run.wait_ms(500);
        kill_root(run);
    });
}

#[test]
fn what_has_followed_a_result_that_is_lost_runs_again_although_its_bytes_are_the_same() {
    let same = shapes()[3].replace(r#""differs_from=0", "#, "");
    below_a_parent(&same).with(lend).with_waits(waits_for).tell(|run| {
        run.until(|run| run.place_of("first.0").is_some());
        let holder = run.place_of("first.0").unwrap();
        run.wait_ms(2600);
        kill_root(run);
        run.kill(holder);
        run.finish();
        assert_eq!(["first.0", "first.1"].map(|it| run.starts(it)), [2, 1]);
        assert_eq!(run.count("results of dormant commands given"), 2);
    });
}

/// The first item prints too much to be taped.
#[test]
fn so_does_what_has_waited_for_its_status() {
    let parts = first(2).replace("prelude=120", "prelude={5000 - n * 4900}");
    let test = r#"exec(["second", "differs_from=0", "follows=first.0"], after: [first.status | count()]) on engine()"#;
    below_a_parent(&format!("{parts}\n concat(first.stdout, {test}) | {PACK}")).with(lend).tell_once(|run| {
        run.keep_running("second");
        run.wait_ms(10_000);
        kill_root(run);
        run.finish();
        assert_eq!(["first.0", "first.1", "second"].map(|it| run.starts(it)), [2, 1, 2]);
    });
}

/// The first two items work for long, and print too much to be taped.
#[test]
fn a_result_waits_for_its_engine_while_that_works_on_another_item() {
    let length = "works_ms={(1 - n / 2) * (25000 + n * 35000) + 1000}";
    let item = format!(r#"exec(["first.{{n}}", "prelude={{5000 - n / 2 * 4900}}", "differs_from=0", "{length}"])"#);
    let shape = format!("range(4) | each(n => {item} on pool(size: 2), width: 3) | {PACK}");
    below_a_parent(&shape).with(lend).tell_once(|run| {
        run.keep_running("pack");
        run.wait_ms(70_000);
        kill_root(run);
        run.finish();
        assert_eq!(["first.1", "first.2", "first.3"].map(|it| run.starts(it)), [2, 1, 1]);
    });
}

#[test]
fn an_engine_rests_until_its_results_are_acknowledged() {
    let program = format!(r#"{}; first.stdout | {PACK} | write("data"); exec(["other"]) on engine()"#, first(4));
    story(&program)
        .with_dormancy()
        .with(|it| {
            it.timing.release_kills = true;
            lend(it);
        })
        .tell(|run| {
            ["pack", "other"].into_iter().for_each(|command| run.keep_running(command));
            run.wait_ms(30_000);
            assert_eq!(run.dormant(), 2);
            run.let_exit("pack");
            run.wait_ms(6000);
            assert_eq!(run.dormant(), 0);
        });
}

#[test]
fn all_resting_engines_leave_once_the_place_of_one_is_needed() {
    let later = r#"exec(["later"], after: [exec(["gate"]).status]) on engine()"#;
    let program = format!(r#"{}; first.stdout | {PACK} | write("data"); {later}"#, first(4));
    story(&program)
        .with_dormancy()
        .with(|it| {
            (it.timing.release_kills, it.weather.capacity) = (true, Some(3));
            lend(it);
        })
        .tell(|run| {
            ["pack", "gate", "later"].into_iter().for_each(|command| run.keep_running(command));
            run.wait_ms(30_000);
            assert_eq!(run.dormant(), 2);
            run.let_exit("gate");
            run.wait_ms(100);
            assert_eq!((run.starts("later"), run.dormant()), (1, 0));
        });
}

#[test]
fn on_a_full_fleet_items_hardly_wait_for_an_engine_that_has_gone_silent() {
    let items = pooled("range(4)", &command("first.{n}", "").replace(r#""prelude=120", "#, "").replace("1000", "3000"));
    let program = format!(r#"{items} | {} | write("data")"#, PACK.replace(" on engine()", ""));
    story(&program)
        .with_dormancy()
        .with(|it| {
            it.weather.capacity = Some(2);
            lend(it);
        })
        .tell(|run| {
            run.wait_ms(5500);
            let victim = run.place_of("first.3").unwrap();
            run.strike(Hazard::Vanish, victim);
            run.set_capacity(1);
            run.until(|run| run.engines_lost() == 1);
            let lost_at = run.now();
            run.until(|run| run.starts("first.3") == 2);
            assert!((run.now() - lost_at).as_secs() < 5, "{:?}", run.now() - lost_at);
        });
}

#[test]
fn no_fault_mixes_attempts_that_have_outlived_their_parent() {
    use Hazard::*;
    for shape in shapes() {
        let story = below_a_parent(&shape).with(|it| it.settings.limits.copy_bytes_a_worked_second = 1);
        story.weathers(&[Kill, Vanish, Partition, Drain, LostCommand, RootCrash, PowerLoss], 10);
    }
}
