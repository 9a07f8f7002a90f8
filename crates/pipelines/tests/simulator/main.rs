//! Drives the rules for starts and statuses with a seeded forge, replicas and database.
//! `PIPELINES_SEED` names one seed to run, and `PIPELINES_SEEDS` how many.

mod forge;
mod runs;
mod world;

use fastrand::Rng;
use forge::{Forge, MAIN};
use offshoot_pipelines::{Starts, State};
use std::pin::Pin;
use std::task::{Context, Waker};
use world::{Scene, Sim};

const FILE: &str = "[[pipeline]]\nname = 'web'\nrepository = 'https://git.example.test/acme/web'\nprogram = 'ci.flow'
    forge = 'gitea'\non = ['push', 'pull_request', 'tag']\nschedule = '* * * * *'";

type Task<'a> = Pin<Box<dyn Future<Output = ()> + 'a>>;

/// Says whether it has ended.
fn step(task: &mut Task<'_>) -> bool {
    task.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready()
}

fn finish(work: impl Future) {
    let mut task: Task<'_> = Box::pin(async { drop(work.await) });
    assert!((0..10_000).any(|_| step(&mut task)), "it never ends");
}

fn play(seed: u64) {
    let mut rng = Rng::with_seed(seed);
    let mut pipeline =
        offshoot_pipelines::parse(FILE, "/".as_ref(), &|_| Ok(Vec::new()), &|_, _| Ok(())).unwrap().remove(0);
    (pipeline.token_file, pipeline.supersede) = (Some("token".into()), rng.bool());
    let (has_restores, has_true_clock, mut forge) = (rng.u8(..3) == 0, rng.u8(..4) > 0, Forge::new());
    forge.history.insert(MAIN.into(), vec![("0".into(), None)]);
    let sim = &Sim(Scene {
        rng: rng.fork(),
        has_faults: false,
        now: 1.8e9,
        clock_error: 0,
        pipeline: pipeline.clone(),
        live: forge.tree("0"),
        forge,
        database: Default::default(),
        receipts: Vec::new(),
        runs: Vec::new(),
        begun: Vec::new(),
        shown: Default::default(),
        late: Vec::new(),
        posts: 0,
    }
    .into());
    let starts = &Starts { world: sim, pipeline: &pipeline };
    finish(starts.poll());
    sim.scene().has_faults = true;
    let (mut tasks, mut hooks, mut backup) = (Vec::<Task<'_>>::new(), Vec::new(), sim.scene().database.clone());
    for _ in 0..rng.usize(200..2500) {
        let (mut scene, task) = (sim.scene(), rng.choice(0..tasks.len()));
        // Mostly one of the latest.
        let run = rng.choice(scene.database.runs.iter().rev().take(6).copied());
        let open = rng.choice(Vec::from_iter((0..scene.runs.len()).filter(|&at| scene.runs[at].state.is_open())));
        scene.now += rng.f64() * 0.3;
        match rng.u16(..1000) {
            0..25 => hooks.extend(scene.forge.change(&mut rng)),
            // A hook comes in any order, and any number of times.
            25..55 if let Some(hook) = rng.choice(hooks.iter().rev().take(5)).cloned() => {
                tasks.push(Box::pin(async move { drop(starts.follow(&hook).await) }));
            }
            55..65 => tasks.push(Box::pin(async { drop(starts.poll().await) })),
            65..70 if let Some(task) = task => drop(tasks.swap_remove(task)),
            70..130 if let Some(at) = open => scene.advance(at),
            130..180 if let Some(at) = run => scene.report(at),
            180..250 if let Some(at) = run => {
                tasks.push(Box::pin(
                    sim.send((scene.runs[at].trigger.commit.clone(), scene.runs[at].trigger.context())),
                ));
            }
            250..254 if let Some((commit, post)) = scene.late.pop() => scene.show(commit, &post),
            254..262 if let Some(at) = run => {
                let (id, trigger, due) =
                    (format!("rerun {}", scene.runs.len()), scene.runs[at].trigger.clone(), scene.runs[at].due);
                scene.accept(id, trigger, due, true);
            }
            262..264 if !has_true_clock => scene.clock_error = if rng.bool() { 0 } else { 365 * 86_400 },
            264..267 => backup = scene.database.clone(),
            267..270 if has_restores => {
                tasks.clear();
                scene.database = backup.clone();
                let forgotten = scene.runs.iter_mut().enumerate().filter(|(at, _)| !backup.runs.contains(at));
                forgotten.filter(|(_, run)| run.state.is_open()).for_each(|(_, run)| run.state = State::Stopped);
                tasks.push(Box::pin(async { drop(starts.recall_all().await) }));
            }
            _ if let Some(task) = task => {
                drop(scene);
                if step(&mut tasks[task]) {
                    drop(tasks.swap_remove(task));
                }
            }
            _ => {}
        }
    }
    let mut scene = sim.scene();
    (scene.has_faults, scene.clock_error) = (false, 0);
    drop(scene);
    tasks.into_iter().for_each(finish);
    finish(starts.recall_all());
    for _ in 0..2 {
        sim.scene().now += 60.0;
        finish(starts.poll());
        let mut scene = sim.scene();
        (0..scene.runs.len()).flat_map(|at| [at; 2]).for_each(|at| scene.advance(at));
    }
    sim.scene().check_starts(has_true_clock && !has_restores);
    if !has_restores {
        settle_statuses(sim);
        sim.scene().check_statuses();
    }
}

fn settle_statuses(sim: &Sim) {
    let runs = sim.scene().runs.len();
    (0..runs).rev().for_each(|at| sim.scene().report(at));
    for round in 0..5 {
        let (keys, before) = { (Vec::from_iter(sim.0.borrow().database.boards.keys().cloned()), sim.0.borrow().posts) };
        for key in keys {
            let is_due = |scene: &Scene| {
                scene.database.boards[&key].due_at(scene.pipeline.forge.unwrap(), scene.now) == Some(scene.now)
            };
            let sent = (0..20).take_while(|_| is_due(&sim.scene())).map(|_| finish(sim.send(key.clone()))).count();
            assert!(sent < 20, "it sends without end");
        }
        let mut scene = sim.scene();
        assert!(round < 4 || scene.posts == before, "it sends what the forge has");
        // A request lands after the last word, but within a quarter of an hour.
        std::mem::take(&mut scene.late).into_iter().for_each(|(commit, post)| scene.show(commit, &post));
        scene.now += 1000.0;
    }
}

#[test]
fn each_tip_has_one_run_no_change_is_passed_over_and_each_status_is_true() {
    let given = |name| std::env::var(name).ok().map(|number| number.parse::<u64>().unwrap());
    for seed in given("PIPELINES_SEED").map_or(0..given("PIPELINES_SEEDS").unwrap_or(600), |seed| seed..seed + 1) {
        assert!(std::panic::catch_unwind(|| play(seed)).is_ok(), "PIPELINES_SEED={seed}");
    }
}
