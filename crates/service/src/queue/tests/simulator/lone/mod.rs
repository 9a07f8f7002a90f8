//! A service without replicas deploys from several runs, some in a group, while it is restored, moved to replicas and moved back.
//!
//! The rules of `offshoot_custody`, the SQL, the queue's seal, the group's note and each run's state with its seal are the real
//! ones, in real folders. The steps of roots, handlers and the move are models that call them.

mod people;
mod root;
mod service;

use super::tasks::{Process, Tasks};
use crate::Result;
use crate::queue::database::{Db, Record, Sqlite};
use crate::queue::seal::Noted;
use offshoot_custody::{Folder, RootEnding};
use offshoot_run::group::Note;
use root::Root;
use serde_json::Value;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

const FAULTS_TIME: Duration = Duration::from_secs(60);
const RECOVERY_TIME_MAX: Duration = Duration::from_secs(60);
const TABLES: [&str; 4] = ["runs", "submissions", "belongings", "settings"];

struct World {
    tasks: Rc<Tasks>,
    random: RefCell<fastrand::Rng>,
    /// The service's own, and that of the replicas.
    sites: [Rc<Site>; 2],
    has_moved: Cell<bool>,
    roots: RefCell<Vec<Rc<Root>>>,
    /// The ids of the runs that have deployed, each with whether it is in the group. A `plain` one has no `once`. A later run has a greater id.
    deployed: RefCell<BTreeMap<String, bool>>,
    /// Those whose rejection has been confirmed, and that haven't been resumed since.
    rejected: RefCell<BTreeSet<String>>,
    story: RefCell<String>,
}

struct Site {
    tasks: Rc<Tasks>,
    sqlite: Rc<Sqlite>,
    data: PathBuf,
    /// By run.
    disks: RefCell<BTreeMap<String, Disk>>,
    service: RefCell<Rc<Process>>,
    /// While its service is up.
    seal: RefCell<Option<Noted>>,
}

/// What a run's folder holds beside its state.
#[derive(Clone, Default)]
struct Disk {
    folder: Folder,
    root: Option<Rc<Root>>,
    ending: Option<RootEnding>,
    has_begun: bool,
}

impl World {
    fn site(&self) -> Rc<Site> {
        self.sites[usize::from(self.has_moved.get())].clone()
    }

    fn tell(&self, line: impl std::fmt::Display) {
        *self.story.borrow_mut() += &format!("{:8.3} {line}\n", self.tasks.now().as_secs_f64());
    }

    fn one_in(&self, count: u32) -> bool {
        self.random.borrow_mut().u32(..count) == 0
    }

    async fn sleep_up_to(&self, milliseconds: u64) {
        let time = Duration::from_millis(self.random.borrow_mut().u64(1..=milliseconds));
        self.tasks.sleep(time).await;
    }

    fn note_deployment(&self, id: &str, is_in_group: bool) {
        self.tell(format!("{id} deploys"));
        let mut deployed = self.deployed.borrow_mut();
        assert!(
            deployed.insert(id.into(), is_in_group).is_none() || id.contains("plain"),
            "a `once` command ran twice"
        );
        let is_after_later = deployed.iter().any(|(other, is_in_group)| *is_in_group && **other > *id);
        assert!(!(is_in_group && is_after_later), "a group went backwards");
    }
}

impl Site {
    fn db(&self) -> &dyn Db {
        self
    }

    fn state(&self, id: &str) -> PathBuf {
        self.data.join("runs").join(id)
    }

    fn note(&self) -> Note {
        Note(self.data.join("groups/site").to_str().unwrap().into())
    }

    fn disk<T>(&self, id: &str, look: impl FnOnce(&mut Disk) -> T) -> T {
        look(self.disks.borrow_mut().entry(id.into()).or_default())
    }

    fn empty_tables(&self) {
        TABLES.iter().rev().for_each(|table| self.db().execute(&format!("DELETE FROM {table}"), &[]).unwrap());
    }
}

impl Db for Site {
    fn query(&self, sql: &str, values: &[Value]) -> Result<Vec<Record>> {
        self.sqlite.query(sql, values)
    }

    fn now(&self) -> Result<f64> {
        Ok(1e9 + self.tasks.now().as_secs_f64())
    }

    fn ended_runs_with(&self, _: &str, _: &[String], _: &str) -> Option<(String, Value)> {
        None
    }

    fn announce(&self, _: &str) -> Result {
        Ok(())
    }
}

fn play(world: &Rc<World>) {
    world.sites.iter().for_each(|site| site.empty_tables());
    service::start(world);
    world.tasks.spawn(&Rc::default(), people::keep_asking(world.clone()));
    world.tasks.spawn(&Rc::default(), people::keep_operating(world.clone()));
    let busy = "SELECT id FROM runs WHERE status = 'running'";
    world.tasks.run(|| {
        let now = world.tasks.now();
        assert!(now < FAULTS_TIME + RECOVERY_TIME_MAX, "a run never ended");
        now > FAULTS_TIME + RECOVERY_TIME_MAX / 6 && world.site().query(busy, &[]).unwrap().is_empty()
    });
}

#[test]
fn no_restore_or_move_repeats_a_deployment_or_takes_a_group_back() {
    let (sqlites, mut failed, mut stories) =
        ([(); 2].map(|()| Rc::new(Sqlite::in_memory())), Vec::new(), String::new());
    // Those three resume a run that a restore has hidden a later one from.
    for seed in super::seeds("0..100").chain([260, 424, 518]) {
        // Its syncs cost nothing.
        let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let tasks = Rc::new(Tasks::default());
        let site = |number: usize| {
            let (sqlite, data) = (sqlites[number].clone(), folder.path().join(number.to_string()));
            let (disks, service, seal) = Default::default();
            Rc::new(Site { tasks: tasks.clone(), sqlite, data, disks, service, seal })
        };
        let (sites, random) = ([0, 1].map(site), fastrand::Rng::with_seed(seed).into());
        let (has_moved, roots, deployed, rejected, story) = Default::default();
        let world = Rc::new(World { tasks, random, sites, has_moved, roots, deployed, rejected, story });
        if catch_unwind(AssertUnwindSafe(|| play(&world))).is_err() {
            println!("That was seed {seed}:\n{}", world.story.borrow());
            world.tasks.run(|| true);
            failed.push(seed);
        }
        stories += &world.story.borrow();
    }
    assert_eq!(failed, [0; 0]);
    for event in ["deploys", "is superseded", "is a copy", "is displaced", "is rejected", "has moved", "move is undone"]
    {
        assert!(stories.contains(event), "no seed reached `{event}`");
    }
}
