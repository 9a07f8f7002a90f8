//! Engines, and GPUs above all, are held only while they have work.

use crate::story;
use offshoot_sim::generate::{Recipe, generate};
use offshoot_sim::{Options, Scene, over_seeds, simulate};

#[test]
fn an_item_gets_no_gpu_before_its_files_come() {
    let program = r#"range(3) | each(n => {
        let decode = exec(["decode{n}", "prelude=20"], keep: ["kept*"])
        exec(["infer{n}"], files: decode.files) on engine(gpus: 1)
    }, width: 3) | write("out")"#;
    story(program).tell(|run| {
        ["decode0", "decode1", "decode2"].into_iter().for_each(|name| run.keep_running(name));
        run.wait_ms(5000);
        assert!(run.engines().is_empty());
        run.let_exit("decode2");
        run.until(|run| run.starts("infer2") == 1);
    });
}

#[test]
fn a_pool_shrinks_to_what_it_uses_or_to_its_min() {
    for (settings, kept) in [("", 1), (", min: 3", 3), (", idle: 60s", 4), (", gpus: 1", 0)] {
        let program = format!(
            r#"let workers = pool(size: 4{settings})
            range(4) | each(n => exec(["quick{{n}}", "works_ms=500"]) on workers, width: 4) | write("out")
            exec(["last"], after: [exec(["slow"])]) on workers"#
        );
        story(&program).tell(|run| {
            run.keep_running("slow");
            run.wait_ms(8000);
            assert_eq!(run.engines().len(), 4);
            run.wait_ms(8000);
            let gone = run.events().iter().filter(|it| matches!(it, offshoot_core::Event::EngineFinished { .. }));
            assert_eq!(4 - gone.count(), kept, "{settings}");
        });
    }
}

fn two_models(items: u32, width: u32) -> offshoot_sim::Story {
    let model = |name| format!(r#"exec(["{name}{{n}}", "works_ms=500"], worker: true) on pool(size: 4, gpus: 1)"#);
    let (a, b) = (model("a"), model("b"));
    story(&format!(
        r#"range({items}) | each(n => {{ let a = items([n]) | to_json() | {a}; let b = a | {b}; b }}, width: {width}) | write("out")"#
    ))
}

fn at_work(run: &Scene<'_>, model: char) -> usize {
    run.processes().iter().filter(|(_, name)| name.starts_with(model)).count()
}

#[test]
fn two_models_on_one_gpu_are_each_loaded_once() {
    two_models(30, 4).tell(|run| {
        run.set_capacity(1);
        run.until(|run| run.successes("b29") == 1);
        let started = run.events().iter().filter_map(|event| match event {
            offshoot_core::Event::EngineStarted { engine, .. } => Some(engine),
            _ => None,
        });
        assert_eq!((std::collections::BTreeSet::from_iter(started).len(), run.most_starts()), (2, 1));
    });
}

#[test]
fn two_equally_busy_pools_come_to_share_four_gpus_evenly() {
    two_models(300, 16).tell_once(|run| {
        run.set_capacity(4);
        run.wait_ms(30_000);
        let mut sums = [0; 2];
        for _ in 0..100 {
            run.wait_ms(170);
            sums = [sums[0] + at_work(run, 'a'), sums[1] + at_work(run, 'b')];
        }
        assert!(sums.iter().all(|&sum| sum > 170), "{sums:?}");
    });
}

#[test]
fn every_promise_holds_when_each_hand_off_has_a_gpu() {
    over_seeds(0..300, |seed| {
        let mut program = generate(seed, &Recipe { input_bytes_max: 256, ..Recipe::default() });
        program.text =
            program.text.replace(" engine(", " engine(gpus: 1, ").replace(" pool(", " pool(gpus: 1, idle: 1s, ");
        let options = Options { program: Some(program), gives_notice: true, ..Options::default() };
        assert_eq!(simulate(seed, &options, None).failure, None, "seed {seed}");
    });
}
