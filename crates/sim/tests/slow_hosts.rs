//! A host whose link is slow costs about as much as one that is gone. A chunk here is 1,000 bytes.

use offshoot_sim::{Hazard, Host, Learning, Options, Scene, Story, over_seeds, simulate};
use std::cell::Cell;

const FAST: u64 = 50_000;
const SLOW: u64 = 1250;

/// The main job: each pack reads the files of a few builds.
#[derive(Clone, Copy)]
struct Job {
    hosts: usize,
    engines: usize,
    builds: u64,
    packs: u64,
    mean_ms: u64,
    bytes: u64,
    /// More of `main`.
    beside: &'static str,
    seed: u64,
}

const JOB: Job = Job { hosts: 10, engines: 2, builds: 100, packs: 60, mean_ms: 1500, bytes: 5000, beside: "", seed: 0 };

#[derive(Clone, Copy, Debug, Default)]
struct Found {
    seconds: f64,
    builds_again: usize,
    packs_again: usize,
    /// How many commands ran on the first host.
    on_first_host: usize,
}

impl Job {
    /// Most are short, and the longest take four times the mean.
    fn lengths(self, count: u64, salt: u64) -> Vec<u64> {
        let hash = |n: u64| (n + 1 + 1000 * (self.seed * 2 + salt)).pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let factor = |n: u64| (0.15 - 0.87 * (1.0 - (hash(n) >> 54) as f64 / 1024.0).ln()).min(4.0);
        (0..count).map(|n| (self.mean_ms as f64 * factor(n)) as u64).collect()
    }

    fn program(self) -> String {
        let Self { builds, packs, bytes, beside, .. } = self;
        let (slots, build_ms, pack_ms) = (self.hosts * self.engines, self.lengths(builds, 0), self.lengths(packs, 1));
        format!(
            r#"treatment main(dir: String, out: String) {{
            let workers = pool(size: {slots})
            let build_ms = {build_ms:?}
            let pack_ms = {pack_ms:?}
            let built = range({builds}) | each(n => (exec(["build{{n}}", "prelude={bytes}", "differs_from=0", "same_length=1",
                "works_ms={{build_ms[n]}}"]) on workers) | file("{{n % {packs}}}/{{n}}"), width: {slots})
            range({packs}) | each(n => {{
                let mine = built | filter(piece => parent(piece.path) == "{{n}}")
                let packed = exec(["pack{{n}}", "works_ms={{pack_ms[n]}}"], files: mine) on workers
                "{{packed.status}}" | bytes()
            }}, width: {slots}) | write("data")
            {beside}
        }}"#
        )
    }

    fn fleet(self) -> Vec<Host> {
        vec![Host { sends: FAST, receives: FAST, slowness: 1.0, engines: self.engines }; self.hosts + 1]
    }

    fn story(self, fleet: Vec<Host>, attempts: u32) -> Story {
        self.story_of(&self.program(), fleet, attempts)
    }

    fn story_of(self, program: &str, fleet: Vec<Host>, attempts: u32) -> Story {
        Story::new(program).on_hosts(fleet).with(move |it| {
            let limits = &mut it.settings.limits;
            (limits.chunk_bytes_max, limits.page_bytes, limits.checkpoint_every_bytes) = (1000, 2000, 4000);
            (limits.buffer_bytes, limits.window_bytes_max, limits.window_bytes_min) = (104_000, 26_000, 100);
            (limits.copy_bytes_a_worked_second, limits.lend_bytes_min, limits.whole_bytes_max) = (1, 7, 4);
            it.settings.attempts = attempts;
            it.weather.capacity = Some((self.hosts * self.engines) as u64);
        })
    }

    /// A second run, in which no engine may be lost and no subgraph has an attempt to spare.
    fn run(self, fault: impl Fn(&mut Scene<'_>)) -> Found {
        let found = Cell::default();
        self.story(self.fleet(), 1).learning(Learning::Truth).tell_once(|run| {
            fault(run);
            run.until(|run| !run.outcomes().is_empty() || run.now().as_secs() > 1000);
            assert_eq!((run.outcomes()[0].status, run.engines_lost()), (offshoot_core::Status::Succeeded, 0));
            let again = |step: &str| (0..self.builds).map(|n| run.starts(&format!("{step}{n}")).saturating_sub(1)).sum();
            let is_on_first_host = |event: &&offshoot_core::Event| {
                matches!(event, offshoot_core::Event::EngineStarted { host, .. } if host.to_string() == "10.0.0.2")
            };
            found.set(Found {
                seconds: run.event_times().last().expect("it has run").as_secs_f64(),
                builds_again: again("build"),
                packs_again: again("pack"),
                on_first_host: run.events().iter().filter(is_on_first_host).count(),
            });
        });
        found.get()
    }

    fn await_last_build(self, run: &mut Scene<'_>) {
        run.until(|run| (0..self.builds).all(|n| run.starts(&format!("build{n}")) > 0));
    }
}

fn cap(run: &mut Scene<'_>, host: usize, sends: u64, receives: u64) {
    let host = run.host_mut(host);
    (host.sends, host.receives) = (sends, receives);
}

/// With nothing done about it, each of these takes two to four times as long as a calm run.
#[test]
fn a_slow_link_costs_little_more_than_its_hosts_share() {
    over_seeds(0..3, |seed| {
        let job = Job { seed, ..JOB };
        let calm = job.run(|_| {});
        assert_eq!((calm.builds_again, calm.packs_again), (0, 0));
        for (sends, receives) in [(SLOW, SLOW), (SLOW, FAST), (FAST, SLOW)] {
            let found = job.run(|run| cap(run, 1 + 3 * seed as usize, sends, receives));
            assert!(found.seconds < calm.seconds * 1.25, "{found:?} against {calm:?}");
            assert!(found.builds_again <= if sends == SLOW { 5 } else { 0 }, "{found:?}");
        }
    });
}

#[test]
fn output_behind_a_link_that_has_become_slow_is_made_again() {
    over_seeds(0..3, |seed| {
        let job = Job { seed, ..JOB };
        let calm = job.run(|_| {});
        let found = job.run(|run| {
            job.await_last_build(run);
            cap(run, 1, SLOW, SLOW);
        });
        assert!(found.seconds < calm.seconds * 1.6 && found.builds_again > 0, "{found:?} against {calm:?}");
    });
}

#[test]
fn nothing_runs_again_in_a_fleet_that_is_evenly_or_mostly_slow() {
    for slow_hosts in [0..=10, 1..=10, 1..=8] {
        let found = JOB.run(|run| slow_hosts.clone().for_each(|host| cap(run, host, 4000, 4000)));
        assert_eq!((found.builds_again, found.packs_again), (0, 0), "{slow_hosts:?}");
    }
}

#[test]
fn nothing_runs_again_for_a_slow_reader_or_a_pause() {
    let found = Job { beside: r#"built | write_files("all")"#, builds: 40, ..JOB }.run(|run| cap(run, 0, SLOW, SLOW));
    assert_eq!((found.builds_again, found.packs_again), (0, 0));
    for pause_ms in [300, 900, 1500, 2400] {
        let found = JOB.run(|run| {
            run.until(|run| (0..60).any(|n| run.starts(&format!("pack{n}")) > 0));
            let paused = run.engines()[0];
            run.freeze(paused);
            run.wait_ms(pause_ms);
            run.thaw(paused);
        });
        assert_eq!((found.builds_again, found.packs_again), (0, 0), "{pause_ms}");
    }
}

#[test]
fn a_program_with_a_once_command_only_keeps_new_work_away() {
    let job = Job {
        beside: r#"exec(["deploy", "once=1"], once: true, after: [built | count()]) | write("deployed")"#,
        ..JOB
    };
    let found = job.run(|run| cap(run, 1, SLOW, SLOW));
    assert!(found.builds_again + found.packs_again == 0 && found.on_first_host <= 8, "{found:?}");
}

#[test]
fn a_slow_link_keeps_the_work_that_it_can_keep_up_with() {
    let found = Job { mean_ms: 30_000, ..JOB }.run(|run| cap(run, 1, 5000, 5000));
    assert!(found.builds_again + found.packs_again == 0 && found.on_first_host >= 10, "{found:?}");
}

#[test]
fn a_link_that_has_mended_gets_work_again() {
    let found = Job { builds: 300, ..JOB }.run(|run| {
        cap(run, 1, SLOW, SLOW);
        run.until(|run| run.count("slow hosts shunned") > 0);
        run.wait_ms(1000);
        cap(run, 1, FAST, FAST);
    });
    assert!(found.on_first_host >= 8, "{found:?}");
}

#[test]
fn a_run_ends_while_its_hosts_take_turns_to_be_slow() {
    let job = Job { hosts: 4, builds: 60, packs: 20, ..JOB };
    job.run(|run| {
        for host in (1..=4).cycle() {
            assert!(run.now().as_secs() < 120);
            cap(run, host, SLOW / 2, SLOW / 2);
            run.wait_ms(5000);
            cap(run, host, FAST, FAST);
            if !run.outcomes().is_empty() {
                break;
            }
        }
    });
}

#[test]
fn every_promise_holds_when_faults_meet_a_slow_link() {
    use Hazard::*;
    let job = Job { hosts: 4, builds: 24, packs: 8, ..JOB };
    let mut fleet = job.fleet();
    (fleet[1].sends, fleet[1].receives) = (SLOW, SLOW);
    job.story(fleet, 1000).weathers(&[Kill, Vanish, Freeze, Partition, Drain, RootCrash, LostCommand, PageLoss], 16);
}

#[test]
fn every_promise_holds_for_random_programs_on_slow_links() {
    let options = Options { has_slow_links: true, learning: Learning::Truth, ..Options::default() };
    let shunned = over_seeds(0..150, |seed| {
        let verdict = simulate(seed, &options, None);
        assert_eq!(verdict.failure, None, "seed {seed}");
        verdict.tally.get("slow hosts shunned").copied().unwrap_or(0)
    });
    assert!(shunned.into_iter().sum::<u64>() > 10);
}

/// Two engines, of which one is found slow by its builds. `rest` follows those. Gives the seconds from `first` to `last`.
fn beside_one_sound_engine(rest: &str, first: &str, last: &str) -> f64 {
    let program = format!(
        r#"treatment main(dir: String, out: String) {{
        let p = pool(size: 2)
        let built = range(2) | each(n => exec(["build{{n}}", "prelude=6000", "works_ms=2000"]) on p, width: 2) | write("built")
        {rest}
    }}"#
    );
    let (job, seconds) = (Job { hosts: 2, engines: 1, ..JOB }, Cell::new(0.0_f64));
    let mut fleet = job.fleet();
    fleet[1].sends = SLOW;
    let story = job.story_of(&program, fleet, 1);
    for seed in 0..4 {
        story.tell_with(seed, |run| {
            run.until(|run| run.starts(first) > 0);
            let began = run.now();
            run.until(|run| run.successes(last) > 0);
            assert!(run.count("slow hosts shunned") > 0);
            seconds.set(seconds.get().max((run.now() - began).as_secs_f64()));
        });
    }
    seconds.get()
}

#[test]
fn items_of_a_new_kind_pass_through_a_slow_host_while_the_other_is_busy() {
    let rest = r#"
        exec(["long", "works_ms=40000"], after: [built]) on p
        let pause = exec(["pause", "works_ms=100"], after: [built])
        range(12) | each(n => exec(["check{n}", "works_ms=50"], after: [pause]) on p, width: 2) | write("report")"#;
    let seconds = beside_one_sound_engine(rest, "pause", "check11");
    assert!(seconds < 3.0, "{seconds}");
}

#[test]
fn an_item_is_not_left_queued_beside_an_idle_slow_host() {
    for (live, pause_ms) in [(false, 100), (false, 2000), (true, 100)] {
        let rest = format!(
            r#"
            let linted = range(30) | each(n => exec(["lint{{n}}", "works_ms=5"], after: [built]) on p, width: 4) | write("linted")
            exec(["feed", "works_ms=40000", "once={}"], after: [linted], live: {live}) on p | append("feed")
            let pause = exec(["pause", "works_ms={pause_ms}"], after: [linted])
            range(1) | each(n => exec(["check"], after: [pause]) on p) | write("checked")"#,
            u8::from(live)
        );
        let seconds = beside_one_sound_engine(&rest.replace(r#", "once=0""#, ""), "pause", "check");
        assert!(seconds < 3.0, "{seconds} with {live}, {pause_ms}");
    }
}

#[test]
fn heavy_items_use_a_slow_host_once_they_have_waited_as_long_as_it_would_take() {
    let rest = r#"
        let first = range(6) | each(n => exec(["heavy{n}", "prelude=2000", "works_ms=100"], after: [if n < 2 { built } else { pause }]) on p, width: 2)
        first | write("heavy")"#;
    let before = r#"
        let pause = exec(["pause", "works_ms=3000"], after: [built]) | write("paused")
        let brief = exec(["brief", "works_ms=2500"], after: [built])
        exec(["long", "works_ms=40000"], after: [brief]) on p"#;
    let seconds = beside_one_sound_engine(&format!("{before}{rest}"), "long", "heavy5");
    assert!(seconds < 10.0, "{seconds}");
}

#[test]
fn light_and_heavy_items_may_take_turns_beside_a_slow_host() {
    let rest = r#"
        range(200) | each(n => if n % 5 == 4 {
            (exec(["heavy{n}", "prelude=200", "works_ms=5"], after: [built]) on p).stdout
        } else {
            (exec(["light{n}", "works_ms=50"], after: [built]) on p).stdout
        }, width: 32) | write("out")"#;
    let seconds = beside_one_sound_engine(rest, "light0", "light198");
    assert!(seconds < 8.5, "{seconds}");
}

#[test]
fn a_sender_does_not_go_on_asking_while_its_data_is_on_a_slow_link() {
    let options = Options { has_slow_links: true, ..Options::default() };
    for seed in [7_301_242, 7_400_389] {
        assert_eq!(simulate(seed, &options, None).failure, None, "seed {seed}");
    }
}
