//! A command outlives the engines above it, and is thawed only if nothing has superseded it.

use crate::story;
use offshoot_core::{DORMANCY_MAX, Status};
use offshoot_sim::{Hazard, Scene, Story};

const JOBS: [&str; 4] = ["job0", "job1", "job2", "job3"];
const PLACES: [&str; 3] = ["engine()", "pool(size: 4)", "pool(size: 2, slots: 2)"];

/// Four jobs of 40 s, below a parent on an engine of its own.
fn jobs(place: &str) -> Story {
    story(&format!(
        r#"
        let parent = {{
            range(4) | each(n => random_bytes(100) | exec(["job{{n}}", "differs_from=0", "works_ms=40000"]) on {place}, width: 4)
        }} on engine()
        parent | write("out")
        "#
    ))
    .with_dormancy()
}

fn one_job() -> Story {
    story(
        r#"
        let job = exec(["job", "prelude=100", "differs_from=0", "works_ms=40000"]) on engine()
        job | write("out")
        "#,
    )
    .with_dormancy()
}

fn work(run: &mut Scene<'_>, commands: &[&str], seconds: u64) {
    run.until(|run| commands.iter().all(|command| run.starts(command) > 0));
    run.wait_ms(seconds * 1000);
}

fn strike_parent(hazard: Hazard) -> impl Fn(&mut Scene<'_>) {
    move |run| {
        let parent = run.host("parent");
        run.strike(hazard, parent);
    }
}

/// After 34 s, a job finishes before its lease does.
fn assert_all_are_saved(fault: impl Fn(&mut Scene<'_>)) {
    [10, 34].into_iter().for_each(|seconds| assert_all_are_saved_after(seconds, &fault));
}

fn assert_all_are_saved_after(seconds: u64, fault: impl Fn(&mut Scene<'_>)) {
    for place in PLACES {
        jobs(place).tell(|run| {
            work(run, &JOBS, seconds);
            fault(run);
            run.finish();
            assert_eq!(JOBS.map(|job| run.starts(job)), [1; 4], "on {place}, after {seconds} s");
            assert_eq!(run.count("engines fell dormant"), if place == PLACES[2] { 2 } else { 4 });
        });
    }
}

#[test]
fn jobs_outlive_their_root() {
    assert_all_are_saved(|run| run.kill(run.root()));
    assert_all_are_saved(|run| run.strike(Hazard::PowerLoss, run.root()));
}

#[test]
fn jobs_outlast_a_pause_of_their_root() {
    assert_all_are_saved_after(10, |run| {
        run.freeze(run.root());
        run.wait_ms(12_000);
        run.thaw(run.root());
    });
}

#[test]
fn jobs_outlast_a_root_that_is_cut_off() {
    assert_all_are_saved(|run| {
        let links = Vec::from_iter(run.engines().into_iter().flat_map(|it| [(it, run.root()), (run.root(), it)]));
        links.iter().for_each(|&(from, to)| run.hold_messages(from, to));
        run.wait_ms(12_000);
        links.iter().for_each(|&(from, to)| run.release_messages(from, to));
    });
}

#[test]
fn jobs_outlive_their_parent() {
    assert_all_are_saved(strike_parent(Hazard::Kill));
    assert_all_are_saved(strike_parent(Hazard::Vanish));
}

#[test]
fn jobs_stay_when_their_parent_is_drained() {
    assert_all_are_saved(strike_parent(Hazard::Drain));
}

#[test]
fn jobs_outlive_a_second_root_before_they_thaw_and_after() {
    for (awaited, milliseconds) in [("runners woken", 0), ("commands matched", 11_000)] {
        jobs("engine()").tell(|run| {
            work(run, &JOBS, 10);
            run.kill(run.root());
            run.until(|run| run.count(awaited) > 0);
            run.wait_ms(milliseconds);
            run.kill(run.root());
            run.finish();
            assert_eq!(run.most_starts(), 1);
        });
    }
}

#[test]
fn jobs_keep_their_places_from_engines_that_are_only_foreseen() {
    for place in &PLACES[..2] {
        let story = jobs(place).with(|it| (it.weather.capacity, it.settings.policy.ask_ahead) = (Some(5), true));
        story.tell(|run| {
            work(run, &JOBS, 10);
            strike_parent(Hazard::Kill)(run);
            run.finish();
            assert_eq!(run.most_starts(), 1, "on {place}");
        });
    }
}

#[test]
fn a_job_that_finishes_as_an_orphan_gives_its_result() {
    one_job().tell(|run| {
        work(run, &["job"], 38);
        run.kill(run.root());
        run.finish();
        assert_eq!((run.starts("job"), run.count("results of dormant commands given")), (1, 1));
    });
}

#[test]
fn a_pipeline_thaws_from_its_head() {
    story(
        r#"
        let encoded = exec(["encode", "prelude=300", "differs_from=0", "works_ms=40000"]) on engine()
        encoded | exec(["pack", "differs_from=0"]) on engine() | write("out")
        "#,
    )
    .with_dormancy()
    .tell(|run| {
        work(run, &["encode", "pack"], 10);
        run.kill(run.root());
        run.finish();
        assert_eq!((run.most_starts(), run.count("commands thawed")), (1, 2));
    });
}

#[test]
fn the_same_bytes_from_another_attempt_thaw_nothing() {
    story(r#"exec(["set_up", "prelude=50", "works_ms=40000"]) | exec(["test", "follows=set_up"]) on engine() | write("out")"#)
        .with_dormancy()
        .tell(|run| {
            work(run, &["set_up", "test"], 10);
            run.kill(run.root());
            run.until(|run| run.starts("test") == 2);
            assert_eq!((run.count("runners woken"), run.count("commands matched"), run.successes("set_up")), (1, 0, 0));
        });
}

#[test]
fn a_runner_that_stays_away_costs_a_short_wait_and_never_thaws_afterwards() {
    one_job().tell(|run| {
        work(run, &["job"], 10);
        let host = run.place_of("job").unwrap();
        run.freeze(host);
        run.kill(run.root());
        run.until(|run| run.root() > host);
        let resumed_at = run.now();
        run.until(|run| run.starts("job") == 2);
        assert_eq!((run.now() - resumed_at).as_secs(), 15);
        run.thaw(host);
        run.strike(Hazard::PowerLoss, run.root());
        run.until(|run| run.dormant() > 0);
        run.finish();
        assert_eq!((run.starts("job"), run.count("commands thawed")), (3, 0));
    });
}

/// The job's next attempt asks to spend a token that the root has yet to hear of.
#[test]
fn a_spend_does_not_overtake_its_token() {
    jobs("engine()").tell(|run| {
        work(run, &JOBS, 1);
        let (parent, host) = (run.host("parent"), run.place_of("job0").unwrap());
        run.hold_messages(parent, run.root());
        run.wait_ms(2000);
        run.lose("job0");
        run.wait_ms(200);
        assert_eq!((run.place_of("job0"), run.starts("job0")), (Some(host), 1));
        run.release_messages(parent, run.root());
        run.until(|run| run.starts("job0") == 2);
    });
}

#[test]
fn a_runner_that_is_known_to_be_dead_costs_no_wait() {
    one_job().tell(|run| {
        work(run, &["job"], 10);
        let (host, killed_at) = (run.place_of("job").unwrap(), run.now());
        run.kill(host);
        run.until(|run| run.starts("job") == 2);
        assert_eq!((run.now() - killed_at).as_secs(), 0);
    });
}

#[test]
fn a_cancel_kills_dormant_jobs_and_those_that_it_misses_never_thaw() {
    for is_reachable in [true, false] {
        let story = jobs("engine()").with(move |it| it.timing.release_kills = is_reachable);
        story.tell(|run| {
            work(run, &JOBS, 10);
            run.freeze(run.root());
            run.until(|run| run.dormant() == 4);
            run.kill(run.root());
            run.until(|run| run.root() > 0);
            run.strike(Hazard::Cancel, run.root());
            run.until(|run| run.outcomes().iter().any(|outcome| outcome.status == Status::Cancelled));
            assert_eq!(run.dormant(), if is_reachable { 0 } else { 4 });
            run.finish();
            assert_eq!(JOBS.map(|job| run.starts(job)), [2; 4]);
        });
    }
}

#[test]
fn dormancy_has_a_limit() {
    one_job().tell(|run| {
        work(run, &["job"], 10);
        run.freeze(run.root());
        run.until(|run| run.dormant() == 1);
        let since = run.now();
        run.until(|run| run.dormant() == 0);
        assert_eq!(run.now() - since, DORMANCY_MAX);
        run.finish();
        assert_eq!(run.starts("job"), 2);
    });
}

#[test]
fn a_dormant_job_gives_its_place_to_a_subgraph_that_waits() {
    jobs("engine()").tell(|run| {
        work(run, &JOBS, 10);
        run.freeze(run.root());
        run.until(|run| run.dormant() == 4);
        run.set_capacity(4);
        run.kill(run.root());
        run.until(|run| run.count("runners woken") > 0);
        run.set_capacity(5);
        run.finish();
        assert_eq!((run.count("dormant runners gave way"), run.count("commands thawed")), (1, 3));
    });
}

#[test]
fn a_command_that_prints_too_much_or_must_not_be_frozen_is_killed() {
    for rest in [r#""prelude=5000"]"#, r#""duplicate=1"], duplicate: true"#] {
        let program = format!(r#"exec(["job", "works_ms=40000", {rest}) on engine() | write("out")"#);
        story(&program).with_dormancy().tell(|run| {
            work(run, &["job"], 10);
            run.kill(run.root());
            run.finish();
            assert_eq!((run.starts("job"), run.count("engines fell dormant")), (2, 0));
        });
    }
}

#[test]
fn jobs_weather_faults_during_their_recovery() {
    use Hazard::{Cancel, Drain, Freeze, Kill, LostCommand, PageLoss, Partition, PowerLoss, RootCrash, Vanish};
    let hazards = [Kill, Vanish, Freeze, Partition, LostCommand, RootCrash, PowerLoss, Drain, Cancel, PageLoss];
    PLACES.into_iter().for_each(|place| jobs(place).weathers(&hazards, 100));
}

/// Each strikes an engine above the commands, which are below `parent`.
const LOSSES_ABOVE: [fn(&mut Scene<'_>); 3] =
    [|run| run.kill(run.root()), |run| strike_parent(Hazard::Kill)(run), |run| strike_parent(Hazard::Vanish)(run)];

fn assert_no_root_failed(run: &Scene<'_>) {
    assert!(run.outcomes().iter().all(|outcome| outcome.status == Status::Succeeded), "{:?}", run.outcomes());
}

#[test]
fn a_once_command_is_thawed_and_one_that_is_new_waits_for_that() {
    let program = r#"
        let parent = {
            let build = exec(["build", "prelude=300", "differs_from=0"]) on engine()
            let deploy = build | exec(["deploy", "differs_from=0", "works_ms=40000", "once=1"], once: true) on engine()
            let gate = exec(["gate", "works_ms=12000"]) on engine()
            let notify = exec(["notify", "prelude=9", "once=1"], once: true, after: [gate]) on engine()
            concat(deploy.stdout, notify.stdout)
        } on engine()
        parent | write("out")
        "#;
    for fault in LOSSES_ABOVE {
        story(program).with_dormancy().tell(|run| {
            work(run, &["deploy"], 10);
            fault(run);
            run.finish();
            assert_no_root_failed(run);
            assert_eq!((run.starts("deploy"), run.successes("notify")), (1, 1));
        });
    }
}

#[test]
fn a_live_command_goes_on_from_what_was_acknowledged() {
    let program = r#"
        let parent = {
            exec(["camera", "prelude=3000", "differs_from=0", "works_ms=40000", "once=1"], live: true) on engine()
        } on engine()
        parent | append("out")
        "#;
    for fault in LOSSES_ABOVE {
        story(program).with_dormancy().tell(|run| {
            work(run, &["camera"], 10);
            assert!(run.acknowledged("out") > 0);
            fault(run);
            run.finish();
            assert_no_root_failed(run);
            assert_eq!((run.starts("camera"), run.count("commands thawed")), (1, 1));
        });
    }
}

#[test]
fn a_command_that_may_not_start_again_is_awaited_while_its_machine_is_paused() {
    for (option, place) in
        ["live", "once"].into_iter().flat_map(|option| ["engine()", "few"].map(|place| (option, place)))
    {
        let script = r#"["camera", "prelude=3000", "differs_from=0", "works_ms=40000", "once=1"]"#;
        let program = format!(
            r#"
            let few = pool(size: 2)
            exec(["other"]) on few
            exec({script}, {option}: true) on {place} | append("out")
            "#
        );
        story(&program).with_dormancy().tell(|run| {
            work(run, &["camera"], 10);
            let host = run.place_of("camera").unwrap();
            run.freeze(host);
            run.kill(run.root());
            run.until(|run| run.root() > host);
            run.wait_ms(28_000);
            run.thaw(host);
            run.finish();
            assert_no_root_failed(run);
            assert_eq!((run.starts("camera"), run.count("commands thawed")), (1, 1));
        });
    }
}

#[test]
fn a_runner_that_is_woken_for_a_parent_that_is_gone_lies_dormant_again() {
    let program = r#"
        let parent = {
            exec(["camera", "prelude=300", "differs_from=0", "works_ms=40000", "once=1"], live: true) on engine()
        } on engine()
        parent | append("out")
        "#;
    story(program).with_dormancy().tell(|run| {
        work(run, &["camera"], 10);
        strike_parent(Hazard::Kill)(run);
        run.until(|run| run.dormant() == 1);
        run.until(|run| run.dormant() == 0);
        let (woken, root) = (run.place_of("camera").unwrap(), run.root());
        run.hold_messages(woken, root);
        run.kill(run.hosts("parent")[1]);
        run.wait_ms(1000);
        run.release_messages(woken, root);
        run.finish();
        assert_no_root_failed(run);
        assert_eq!((run.starts("camera"), run.count("engines fell dormant")), (1, 2));
    });
}

#[test]
fn a_live_command_keeps_what_it_sent_to_a_root_that_was_gone() {
    let program = r#"
        let filmed = {
            range(20) | each(n => exec(["scene{n}", "prelude=100", "works_ms=1000"], repeatable: true, freeze: false), width: 1)
                | exec(["camera", "works_ms=40000", "once=1"], live: true)
        } on engine()
        filmed | append("out")
        "#;
    story(program).with_dormancy().tell(|run| {
        work(run, &["camera"], 10);
        run.kill(run.root());
        run.finish();
        assert_no_root_failed(run);
        assert_eq!((run.starts("camera"), run.count("commands thawed")), (1, 1));
    });
}

#[test]
fn a_thaw_does_not_wait_out_the_lease_of_an_earlier_root() {
    one_job().tell(|run| {
        work(run, &["job"], 10);
        run.freeze(run.root());
        run.until(|run| run.count("engines fell dormant") == 1);
        let first = run.root();
        run.kill(first);
        run.until(|run| run.root() != first);
        let resumed_at = run.now();
        run.until(|run| run.count("commands thawed") == 1);
        assert!((run.now() - resumed_at).as_secs() < 1);
    });
}

#[test]
fn a_reader_thaws_only_if_the_repeatable_command_that_feeds_it_does() {
    for (place, starts) in [("", 2), ("on engine()", 1)] {
        let rows = r#"exec(["rows", "prelude=100", "works_ms=40000"], repeatable: true)"#;
        let body = format!(r#"{rows} {place} | xor(1) | exec(["load", "differs_from=0"]) on engine() | write("out")"#);
        story(&body).with_dormancy().tell(|run| {
            work(run, &["rows", "load"], 10);
            run.kill(run.root());
            run.finish();
            assert_eq!(["rows", "load"].map(|it| run.starts(it)), [starts; 2]);
        });
    }
}

#[test]
fn no_understudy_takes_the_place_of_a_frozen_once_command() {
    let job = r#"exec(["job", "once=1", "works_ms=40000"], once: true)"#;
    for place in ["engine()", "pool(size: 2)"] {
        story(&format!(r#"range(1) | each(n => {job} on {place}) | write("out")"#)).with_dormancy().tell(|run| {
            work(run, &["job"], 10);
            let (root, engine) = (run.root(), run.place_of("job").unwrap());
            run.hold_messages(engine, root);
            run.until(|run| run.engines_lost() == 1);
            run.release_messages(engine, root);
            run.finish();
            assert_eq!((run.starts("job"), run.outcomes().len()), (1, 1));
        });
    }
}
