//! Replicas see one run through faults, restores, cancels and resumes, on a seeded clock.
//!
//! The rules of `offshoot_custody` and the queue's SQL are the real ones. Roots, folders and the bucket are models.
//! `CUSTODY_SEEDS=FIRST..END` chooses other seeds.

mod leases;
#[cfg(unix)]
mod lone;
mod promises;
mod replica;
mod root;
mod tasks;
mod user;
mod world;

use crate::model::RunStatus;
use crate::queue::database::{Db, Sqlite};
use crate::queue::rows;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::time::Duration;
use world::{Disk, RUN, World};

const FAULTS_TIME: Duration = Duration::from_secs(60);
/// From then on, until the run has ended and no root is left.
const RECOVERY_TIME_MAX: Duration = Duration::from_secs(120);
const FAULT_MILLISECONDS_MAX: u64 = 14_000;
/// From the loss of a machine to the next command. The requests are those of the rules and of the model, which has no reports.
const TAKE_OVER_TIME_MAX: Duration = Duration::from_millis(11_200);
const TAKE_OVER_REQUESTS_MAX: u32 = 27;

async fn keep_striking(world: Rc<World>) {
    let gap = world.random.borrow_mut().u64(3000..30_000);
    while world.tasks.now() < world.calm_at {
        world.tasks.sleep(world.up_to(gap)).await;
        let (machine, time) = (world.any_machine(), world.up_to(FAULT_MILLISECONDS_MAX));
        let (end, fault) = (world.tasks.now() + time, world.random.borrow_mut().u8(..11));
        let pause_service = || machine.service.borrow().paused_until.set(end);
        let pause_root = || _ = machine.live_root().inspect(|root| root.process.paused_until.set(end));
        let restart = || replica::start(&world, &machine, time);
        let (name, steps): (_, &[&dyn Fn()]) = match fault {
            0 => ("kill-service", &[&restart]),
            1 => ("kill-root", &[&|| machine.kill_root()]),
            2 => ("kill-machine", &[&restart, &|| machine.kill_root()]),
            3 => ("empty-disk", &[&restart, &|| machine.kill_root(), &|| drop(machine.disk.replace(Disk::default()))]),
            4 => ("pause-service", &[&pause_service]),
            5 => ("pause-root", &[&pause_root]),
            6 => ("pause-machine", &[&pause_service, &pause_root]),
            7 => ("cut-database", &[&|| machine.without_database_until.set(end)]),
            8 => ("cut-store", &[&|| machine.without_store_until.set(end)]),
            9 => ("stop-store", &[&|| world.machines.iter().for_each(|it| it.without_store_until.set(end))]),
            _ => ("stop-database", &[&|| world.machines.iter().for_each(|it| it.without_database_until.set(end))]),
        };
        world.tell(format!("{name}, {}, {time:.1?}", machine.name));
        steps.iter().for_each(|step| step());
    }
}

async fn back_up_and_restore(world: Rc<World>) {
    let db: &dyn Db = &*world;
    if !world.one_in(5) {
        world.tasks.sleep(world.up_to(30_000)).await;
    }
    world.tell("the database is backed up");
    let tables = ["runs", "replicas"].map(|table| (table, db.query(&format!("SELECT * FROM {table}"), &[]).unwrap()));
    world.tasks.sleep(world.up_to(30_000)).await;
    world.tell("the database is restored");
    db.execute("DELETE FROM replicas", &[]).unwrap();
    for (table, records) in tables {
        for record in records {
            let marks = Vec::from_iter((1..=record.values.len()).map(|number| format!("?{number}"))).join(", ");
            let columns = record.columns.join(", ");
            let sql = match table {
                "runs" => format!("UPDATE runs SET ({columns}) = ({marks})"),
                _ => format!("INSERT INTO replicas ({columns}) VALUES ({marks})"),
            };
            db.execute(&sql, &record.values).unwrap();
        }
    }
    world.restores.update(|count| count + 1);
}

fn submit(world: &World) {
    let db: &dyn Db = world;
    for table in ["submissions", "belongings", "runs", "replicas"] {
        db.execute(&format!("DELETE FROM {table}"), &[]).unwrap();
    }
    rows::insert(db, super::new_run(RUN, "team"), 1).unwrap();
}

fn play(world: &Rc<World>) {
    let db: &dyn Db = &**world;
    submit(world);
    if !world.one_in(4) {
        world.tasks.spawn(&Rc::default(), back_up_and_restore(world.clone()));
    }
    world.machines.iter().for_each(|machine| replica::start(world, machine, world.up_to(300)));
    world.tasks.spawn(&Rc::default(), keep_striking(world.clone()));
    world.tasks.spawn(&Rc::default(), user::keep_asking(world.clone()));
    world.tasks.run(|| {
        let now = world.tasks.now();
        assert!(now < FAULTS_TIME + RECOVERY_TIME_MAX, "the run never ended");
        now > FAULTS_TIME
            && world.roots.borrow().iter().all(|root| root.process.is_dead.get())
            && db.column::<RunStatus>("SELECT status FROM runs", &[]).unwrap()[0].is_over()
    });
}

/// The only fault is that the root's machine stops for good.
fn lose_a_machine(world: &Rc<World>) {
    if world.machines.len() == 1 {
        return;
    }
    submit(world);
    world.record.borrow_mut().steps_left = u32::MAX;
    world.machines.iter().for_each(|machine| replica::start(world, machine, world.up_to(300)));
    let (lost_at, striker) = (Duration::from_secs(5) + world.up_to(5000), world.clone());
    world.tasks.spawn(&Rc::default(), async move {
        striker.tasks.sleep(lost_at).await;
        let machine = striker.machines.iter().find(|machine| machine.live_root().is_some()).unwrap();
        machine.kill_root();
        machine.service.borrow().is_dead.set(true);
        striker.requests.set(0);
    });
    world.tasks.run(|| {
        assert!(world.tasks.now() <= lost_at + TAKE_OVER_TIME_MAX, "the silence was paid for twice");
        world.roots.borrow().get(1).is_some_and(|root| root.commands_since.get().is_some())
    });
    assert!(world.requests.get() <= TAKE_OVER_REQUESTS_MAX, "a take-over made {} requests", world.requests.get());
}

#[test]
fn every_run_ends_rightly() {
    try_seeds("0..1000", FAULTS_TIME, play);
}

#[test]
fn so_does_one_that_waits_for_engines_without_a_root() {
    try_seeds("0..400", FAULTS_TIME, |world| {
        world.record.borrow_mut().parks_left = 4;
        play(world);
    });
}

#[test]
fn a_lost_machine_costs_one_lease_and_few_requests() {
    try_seeds("0..200", Duration::ZERO, lose_a_machine);
}

fn seeds(default: &str) -> std::ops::Range<u64> {
    let seeds = std::env::var("CUSTODY_SEEDS").unwrap_or(default.into());
    let (first, end) = seeds.split_once("..").unwrap();
    first.parse().unwrap()..end.parse().unwrap()
}

fn try_seeds(default: &str, calm_at: Duration, play: fn(&Rc<World>)) {
    let (sqlite, mut failed) = (Rc::new(Sqlite::in_memory()), Vec::new());
    for seed in seeds(default) {
        let world = World::new(sqlite.clone(), seed, calm_at);
        if catch_unwind(AssertUnwindSafe(|| play(&world))).is_err() {
            println!("That was seed {seed}:\n{}", world.story.borrow());
            world.tasks.run(|| true);
            failed.push(seed);
        }
    }
    assert_eq!(failed, [0; 0]);
}
