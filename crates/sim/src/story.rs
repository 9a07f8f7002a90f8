//! A written program, and a script that aims faults at it. Every checker is on, as for a random one.
//!
//! The program is `main(dir: String, out: String)`, and its commands are simulated: see [`crate::script`] for what
//! their arguments mean. `OFFSHOOT_TRACE=SEED` prints all that happens with that seed.

use crate::check::WaitsFor;
use crate::generate::Generated;
use crate::scenario::{Hazard, Options, Scenario, Timing, Weather};
use crate::world::{Scene, World};
use crate::{Learning, Tally, Tracer};
use offshoot_core::{DORMANCY_MAX, Limits, Settings, TapeLimits};
use offshoot_fleet::Policy;
use std::time::Duration;

/// A script is told this often, with other delays each time, so that it can't depend on one lucky order.
const TELLINGS: u64 = 12;

const PLAIN_TAPES: TapeLimits = TapeLimits {
    offer_after: Some(Duration::from_secs(2)),
    result_work_min: Duration::from_millis(250),
    results_max: 256,
    allowance_bytes: 4096,
    bytes_a_second: 0,
    bytes_max: 1 << 20,
    log_bytes_max: 1024,
    log_time: Duration::from_secs(20),
    dormancy: DORMANCY_MAX,
};

/// What a story may set, besides its program.
pub struct Conditions<'a> {
    pub settings: &'a mut Settings,
    pub timing: &'a mut Timing,
    /// The faults that last for the whole run.
    pub weather: &'a mut Weather,
}

pub struct Story {
    options: Options,
    adjust: Box<dyn Fn(Conditions<'_>)>,
    waits_for: Option<WaitsFor>,
    earlier_runs: u32,
}

impl Story {
    pub fn new(program: &str) -> Self {
        let options = Options { program: Some(Generated::written(program)), ..Options::default() };
        Self { options, adjust: Box::new(|_| {}), waits_for: None, earlier_runs: 0 }
    }

    /// Its commands may outlast their engines, as dormant attempts.
    pub fn with_dormancy(self) -> Self {
        Self { options: Options { dormancy: true, ..self.options }, ..self }
    }

    /// Its root must keep asking whether the run is its own.
    pub fn in_bucket(self) -> Self {
        Self { options: Options { has_bucket: true, ..self.options }, ..self }
    }

    /// Its root may park while other runs hold every place.
    pub fn among_crowds(self) -> Self {
        Self { options: Options { meets_crowds: true, ..self.options }, ..self }
    }

    /// The first is the root's.
    pub fn on_hosts(self, hosts: Vec<crate::Host>) -> Self {
        Self { options: Options { hosts, ..self.options }, ..self }
    }

    /// Says which commands wait for which, so that no start passes which a kill hasn't called for.
    pub fn with_waits(self, waits_for: WaitsFor) -> Self {
        Self { waits_for: Some(waits_for), ..self }
    }

    /// Each telling follows a calm run, whose items it knows the lengths of, or believes that it does.
    pub fn learning(self, learning: Learning) -> Self {
        let earlier_runs = u32::from(learning != Learning::Nothing);
        Self { options: Options { learning, ..self.options }, earlier_runs, ..self }
    }

    /// Each telling follows so many calm runs, which learn from one another.
    pub fn after_runs(self, earlier_runs: u32) -> Self {
        Self { earlier_runs, ..self.learning(Learning::Truth) }
    }

    pub fn with(self, adjust: impl Fn(Conditions<'_>) + 'static) -> Self {
        Self { adjust: Box::new(adjust), ..self }
    }

    /// Starts a run on a quick network with small windows, and hands it to the script. What the script leaves
    /// unfinished is healed and run to its end.
    ///
    /// # Panics
    /// If a promise is broken, or the run ends before the script does.
    pub fn tell(&self, script: impl Fn(&mut Scene<'_>)) {
        (0..TELLINGS).for_each(|seed| self.tell_with(seed, &script));
    }

    /// The same for a long story, with only one order of events.
    ///
    /// # Panics
    /// As [`Self::tell`].
    pub fn tell_once(&self, script: impl Fn(&mut Scene<'_>)) {
        self.tell_with(0, script);
    }

    /// Tells the script once after each step of the run, so that its fault falls at every moment.
    ///
    /// # Panics
    /// As [`Self::tell`].
    pub fn at_every_step(&self, script: impl Fn(&mut Scene<'_>)) {
        let mut is_running = true;
        for steps in 0.. {
            self.tell_with(steps, |scene| {
                is_running = scene.take_steps(steps);
                if is_running {
                    script(scene);
                }
            });
            if !is_running {
                return;
            }
        }
    }

    /// Runs it with the limits, timing and random faults of each seed, unless [`Self::with`] sets them.
    ///
    /// # Panics
    /// If a promise is broken.
    pub fn weathers(&self, hazards: &[Hazard], seeds: u64) {
        for seed in 0..seeds {
            self.prepare(seed, false, |scenario, mut lasting, tracer| {
                let run = |weather| World::new(scenario, weather, tracer, &mut Tally::new()).run();
                let steps = run(Weather::calm()).unwrap_or_else(|failure| panic!("{failure}"));
                let mut storm = Weather::stormy(scenario, &hazards.iter().copied().collect(), steps);
                if !lasting.is_calm() {
                    lasting.strikes = std::mem::take(&mut storm.strikes);
                    lasting.ambushes = std::mem::take(&mut storm.ambushes);
                    storm = lasting;
                }
                run(storm).unwrap_or_else(|failure| panic!("{failure}"));
            });
        }
    }

    /// The same with the order of events of this seed.
    ///
    /// # Panics
    /// As [`Self::tell`].
    pub fn tell_with(&self, seed: u64, script: impl FnOnce(&mut Scene<'_>)) {
        self.prepare(seed, true, |scenario, weather, tracer| {
            let mut tally = Tally::new();
            let mut scene = Scene::new(World::new(scenario, weather, tracer, &mut tally));
            script(&mut scene);
            scene.finish();
        });
    }

    fn prepare(&self, seed: u64, is_plain: bool, run: impl FnOnce(&Scenario, Weather, Tracer<'_>)) {
        let _named_on_panic = Telling(seed);
        let mut scenario = Scenario::new(seed, &self.options, None).unwrap_or_else(|failure| panic!("{failure}"));
        scenario.waits_for = self.waits_for;
        let Scenario { settings, timing, tapes, unfreezable_percent, .. } = &mut scenario;
        if is_plain {
            make_plain(settings, timing);
            tapes.iter_mut().for_each(|tapes| *tapes = PLAIN_TAPES);
            *unfreezable_percent = 0;
        }
        let mut weather = Weather::calm();
        (self.adjust)(Conditions { settings, timing, weather: &mut weather });
        for _ in 0..self.earlier_runs {
            World::new(&scenario, Weather::calm(), None, &mut Tally::new()).run().unwrap_or_else(|it| panic!("{it}"));
        }
        let is_traced = std::env::var("OFFSHOOT_TRACE").is_ok_and(|traced| traced == seed.to_string());
        run(&scenario, weather, is_traced.then_some(&|line| eprintln!("{line}")));
    }
}

fn make_plain(settings: &mut Settings, timing: &mut Timing) {
    (settings.single, settings.direct, settings.lease) = (false, true, Duration::from_secs(10));
    settings.machine_life = None;
    settings.has_outside_orchestrator = true;
    settings.policy = Policy { ask_ahead: false, extra: 0.0, spares: 0, ..Policy::default() };
    settings.limits = Limits {
        buffer_bytes: 16 << 10,
        work_bytes: 64 << 20,
        window_bytes_max: 64,
        window_bytes_min: 32,
        chunk_bytes_max: 32,
        page_bytes: 64,
        checkpoint_every_bytes: 64,
        whole_bytes_max: 16,
        copy_bytes_a_worked_second: 1000,
        ..settings.limits.clone()
    };
    let (control, quick) = (Duration::from_millis(1), Duration::from_micros(100));
    *timing = Timing {
        control,
        bulk: control,
        job: quick,
        disk: control,
        command: quick,
        boot: control * 10,
        batch_percent: 0,
        overtaking: false,
        release_kills: false,
    };
}

struct Telling(u64);

impl Drop for Telling {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("trace it with OFFSHOOT_TRACE={}", self.0);
        }
    }
}
