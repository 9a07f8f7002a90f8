//! The database, the bucket and the machines around one run.

use super::promises::Promises;
use super::root::{Record, Root};
use super::tasks::{Process, Tasks};
use crate::Result;
use crate::queue::database::{self, Db, Sqlite};
use crate::queue::rows::Row;
use crate::queue::run_notes::Stage;
use offshoot_custody::{Bucket, Folder, Lineage, Pulse, RootEnding};
use serde_json::Value;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

pub const RUN: &str = "f00d";

pub struct World {
    pub tasks: Tasks,
    pub random: RefCell<fastrand::Rng>,
    /// Until then, requests may be slow, repeated or late.
    pub calm_at: Duration,
    pub machines: Vec<Rc<Machine>>,
    pub promises: Promises,
    sqlite: Rc<Sqlite>,
    pub restores: Cell<u32>,
    notes: RefCell<BTreeMap<String, Vec<u8>>>,
    pub pulses: RefCell<BTreeSet<Pulse>>,
    /// Those that are about the run, but not a working root's.
    pub requests: Cell<u32>,
    pub cancel_note: RefCell<Option<Stage>>,
    pub record: RefCell<Record>,
    pub roots: RefCell<Vec<Rc<Root>>>,
    pub story: RefCell<String>,
}

#[derive(Default)]
pub struct Machine {
    pub name: String,
    pub number: u64,
    /// How far its clock is ahead of the world's.
    pub skew: Duration,
    pub pulse: Cell<Option<Pulse>>,
    pub service: RefCell<Rc<Process>>,
    pub disk: RefCell<Disk>,
    pub without_store_until: Cell<Duration>,
    pub without_database_until: Cell<Duration>,
}

/// The run's folder there.
#[derive(Clone, Default)]
pub struct Disk {
    pub folder: Folder,
    pub root: Option<Rc<Root>>,
    pub has_begun: bool,
    pub ending: Option<RootEnding>,
}

impl Disk {
    pub fn is_interrupted(&self) -> bool {
        self.ending.as_ref().map_or(self.has_begun, |ending| ending.owes_finally)
    }
}

impl Machine {
    pub fn live_root(&self) -> Option<Rc<Root>> {
        self.disk.borrow().root.clone().filter(|root| !root.process.is_dead.get())
    }

    pub fn kill_root(&self) {
        self.live_root().inspect(|root| root.process.is_dead.set(true));
    }
}

impl World {
    pub fn new(sqlite: Rc<Sqlite>, seed: u64, calm_at: Duration) -> Rc<Self> {
        let mut random = fastrand::Rng::with_seed(seed);
        let machine = |number: u8| {
            let skew = Duration::from_secs(fastrand::Rng::with_seed(seed + u64::from(number)).u64(..1000));
            Rc::new(Machine { name: format!("machine {number}"), number: number.into(), skew, ..Machine::default() })
        };
        Rc::new(Self {
            tasks: Tasks::default(),
            machines: (0..random.u8(1..=3)).map(machine).collect(),
            record: Record::draw(&mut random).into(),
            random: random.into(),
            calm_at,
            promises: Promises::default(),
            sqlite,
            restores: Cell::new(0),
            notes: RefCell::default(),
            pulses: RefCell::default(),
            requests: Cell::new(0),
            cancel_note: RefCell::default(),
            roots: RefCell::default(),
            story: RefCell::default(),
        })
    }

    pub fn tell(&self, line: impl std::fmt::Display) {
        *self.story.borrow_mut() += &format!("{:8.3} {line}\n", self.tasks.now().as_secs_f64());
    }

    pub fn one_in(&self, count: u32) -> bool {
        self.random.borrow_mut().u32(..count) == 0
    }

    pub fn up_to(&self, milliseconds: u64) -> Duration {
        Duration::from_micros(self.random.borrow_mut().u64(1..=milliseconds * 1000))
    }

    pub fn any_machine(&self) -> Rc<Machine> {
        self.machines[self.random.borrow_mut().usize(..self.machines.len())].clone()
    }

    pub fn has_mishap(&self, one_in: u32) -> bool {
        self.tasks.now() < self.calm_at && self.one_in(one_in)
    }

    async fn travel(&self, cut_until: &Cell<Duration>, slow_one_in: u32) {
        self.tasks.sleep(self.up_to(if self.has_mishap(slow_one_in) { 12_000 } else { 20 })).await;
        self.tasks.until(|| cut_until.get() <= self.tasks.now()).await;
    }

    pub async fn ask_store<T>(&self, from: &Machine, request: impl FnOnce() -> T) -> T {
        self.requests.update(|count| count + 1);
        self.ask_store_aside(from, request).await
    }

    pub async fn ask_store_aside<T>(&self, from: &Machine, request: impl FnOnce() -> T) -> T {
        self.travel(&from.without_store_until, 40).await;
        let answer = request();
        self.travel(&from.without_store_until, 80).await;
        answer
    }

    pub async fn ask_database<T>(&self, from: &Machine, job: impl FnOnce(&dyn Db) -> Result<T>) -> T {
        self.travel(&from.without_database_until, 1000).await;
        let answer = job(self).unwrap();
        self.travel(&from.without_database_until, 1000).await;
        answer
    }

    /// Its answer may be lost, and it is then repeated.
    pub async fn change_row<T>(&self, from: &Machine, job: impl Fn(&dyn Db) -> Result<T>) -> T {
        if self.has_mishap(20) {
            self.ask_database(from, &job).await;
        }
        self.ask_database(from, job).await
    }

    pub fn lineage(self: &Rc<Self>, from: &Rc<Machine>) -> Lineage<Notes> {
        Lineage::new(Notes { world: self.clone(), from: from.clone() })
    }

    pub async fn is_cancel_noted(&self, from: &Machine, row: &Row) -> bool {
        self.ask_store(from, || self.cancel_note.borrow().as_ref().is_some_and(|stage| !stage.is_passed_by(row))).await
    }
}

impl Db for World {
    fn query(&self, sql: &str, values: &[Value]) -> Result<Vec<database::Record>> {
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

#[derive(Clone)]
pub struct Notes {
    pub world: Rc<World>,
    pub from: Rc<Machine>,
}

impl World {
    fn put(&self, name: &str, note: Vec<u8>, how: &str) {
        self.tell(format!("{name} is {how}: {:.70}", String::from_utf8_lossy(&note)));
        self.notes.borrow_mut().insert(name.into(), note);
    }
}

impl Bucket for Notes {
    type Error = Infallible;

    async fn read(&self, name: &str) -> Result<Option<Vec<u8>>, Infallible> {
        Ok(self.world.ask_store(&self.from, || self.world.notes.borrow().get(name).cloned()).await)
    }

    async fn write(&self, name: &str, note: Vec<u8>) -> Result<(), Infallible> {
        if self.world.has_mishap(20) {
            let (world, name, note) = (self.world.clone(), name.to_owned(), note.clone());
            self.world.tasks.spawn(&Rc::default(), async move {
                world.tasks.sleep(world.up_to(15_000)).await;
                world.put(&name, note, "written late");
            });
        }
        self.world.ask_store(&self.from, || self.world.put(name, note, "written")).await;
        Ok(())
    }

    async fn write_if_new(&self, name: &str, note: Vec<u8>) -> Result<bool, Infallible> {
        let put = || {
            let is_new = !self.world.notes.borrow().contains_key(name);
            is_new.then(|| self.world.put(name, note, "made")).is_some()
        };
        Ok(self.world.ask_store(&self.from, put).await && !self.world.has_mishap(20))
    }
}
