//! A replica, with the real heartbeats, claims and rules.

use super::leases;
use super::root::{self, Root};
use super::tasks::{Process, unless};
use super::world::{Disk, Machine, Notes, RUN, World};
use crate::model::RunStatus;
use crate::queue::database::Db;
use crate::queue::rows::{self, Row};
use crate::queue::{GLANCE_TIME_MAX, replicas, shares};
use crate::queue::{lines, waiting};
use offshoot_core::Outcome;
use offshoot_custody::{
    Change, Claim, Driver, Facts, Folder, Outlasted, RootEnd, Service, Sightings, StartMode, Witness,
};
use offshoot_orchestrator::parked::Call;
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

const PERIOD: Duration = Duration::from_millis(500);
const SILENCE_MAX: Duration = Duration::from_secs(3);

struct Replica {
    world: Rc<World>,
    machine: Rc<Machine>,
    process: Rc<Process>,
    name: String,
    sightings: Rc<RefCell<Sightings>>,
    /// How often its heartbeats have found the database restored.
    restores: Cell<u32>,
    /// The term of its latest supervisor, and whether that has ended.
    supervised: RefCell<Option<(String, Rc<Cell<bool>>)>>,
}

/// Any earlier one on that machine dies.
pub fn start(world: &Rc<World>, machine: &Rc<Machine>, delay: Duration) {
    let process = Rc::new(Process { paused_until: (world.tasks.now() + delay).into(), ..Process::default() });
    machine.service.replace(process.clone()).is_dead.set(true);
    let name = format!("{} since {:?}", machine.name, world.tasks.now());
    let replica = Rc::new(Replica {
        world: world.clone(),
        machine: machine.clone(),
        process,
        name,
        sightings: Rc::default(),
        restores: 0.into(),
        supervised: None.into(),
    });
    world.tasks.spawn(&replica.process, replica.clone().keep_claiming());
    world.tasks.spawn(&replica.process, replica.clone().keep_recalling_cancels());
    world.tasks.spawn(&replica.process, leases::keep_pulsing(world.clone(), machine.clone()));
    world
        .tasks
        .spawn(&replica.process, leases::keep_sighting(world.clone(), machine.clone(), replica.sightings.clone()));
}

impl Replica {
    async fn keep_claiming(self: Rc<Self>) {
        let (mut witness, mut heard_at, name) = (Witness::default(), None, &self.name);
        loop {
            let claim = |db: &dyn Db| {
                if heard_at.map_or(Ok(false), |time| replicas::has_forgotten(db, name, time))? {
                    self.restores.update(|count| count + 1);
                }
                replicas::heartbeat(db, name, *heard_at.insert(db.now()?), &mut witness)?;
                match db.column("SELECT status FROM runs", &[])?[0] {
                    RunStatus::Queued => shares::claim(db, name, 1, 1, |_| 1)?,
                    RunStatus::Running => replicas::take_orphans(db, name, 1)?,
                    RunStatus::Waiting if self.world.one_in(3) => {
                        let call = Call::of(1);
                        return lines::count(db)?
                            .iter()
                            .try_for_each(|it| lines::follow(db, it, call).map(drop))
                            .map(|()| None);
                    }
                    _ => return Ok(None),
                };
                rows::if_in_care_of(db, name, RUN)
            };
            let was_supervised = self.supervised.borrow().clone().filter(|(_, has_ended)| !has_ended.get());
            let row = self.world.ask_database(&self.machine, claim).await;
            if let Some(row) = row.filter(|row| was_supervised.is_none_or(|(term, _)| term != row.term)) {
                self.supervise(row);
            }
            self.world.tasks.sleep(PERIOD).await;
        }
    }

    async fn keep_recalling_cancels(self: Rc<Self>) {
        let (world, machine) = (&self.world, &self.machine);
        loop {
            let restores = self.restores.get();
            world.tasks.sleep(PERIOD).await;
            if self.restores.get() != restores
                && let Some(row) = world.ask_database(machine, |db| rows::if_in_care_of(db, &self.name, RUN)).await
                && world.is_cancel_noted(machine, &row).await
            {
                world.change_row(machine, |db| rows::note_cancelling(db, &row)).await;
            }
        }
    }

    fn supervise(&self, row: Row) {
        let (world, machine, has_ended) = (self.world.clone(), self.machine.clone(), Rc::new(Cell::new(false)));
        let sightings = self.sightings.clone();
        let earlier = self.supervised.replace(Some((row.term.clone(), has_ended.clone())));
        self.world.tasks.spawn(&self.process, async move {
            world.tasks.until(|| earlier.as_ref().is_none_or(|(_, has_ended)| has_ended.get())).await;
            world.tell(format!("{} supervises {}, first {}", machine.name, row.term, row.first_term));
            let supervisor = Supervisor {
                began_at: world.tasks.now(),
                world,
                machine,
                sightings,
                row,
                has_ended: has_ended.clone(),
            };
            offshoot_custody::supervise(supervisor, Service { has_replicas: true, resumes_max: 100 }, false).await;
            has_ended.set(true);
        });
    }
}

struct Supervisor {
    world: Rc<World>,
    machine: Rc<Machine>,
    sightings: Rc<RefCell<Sightings>>,
    row: Row,
    began_at: Duration,
    has_ended: Rc<Cell<bool>>,
}

impl Supervisor {
    async fn watch(&mut self, root: Rc<Root>, is_ending: bool) -> String {
        let world = self.world.clone();
        let wait = || world.tasks.until(|| root.process.is_dead.get());
        if self.unless_cancelled(wait()).await.is_none() {
            root.is_cancelled.set(!is_ending);
            wait().await;
        }
        "it has exited".into()
    }

    async fn ending(&self, term: &str) -> Option<Outcome> {
        let Ok(ending) = self.world.lineage(&self.machine).ending(term).await;
        ending
    }

    async fn await_silence(&mut self, keeper: &str, mut heard: Duration) -> Option<Outcome> {
        loop {
            let last = self.world.roots.borrow().iter().max_by_key(|root| root.incarnation.get()).cloned();
            let answers = |root: &Rc<Root>| {
                root.incarnation.get() > 0
                    && !root.process.is_dead.get()
                    && root.process.paused_until.get() <= self.now()
            };
            if let Some(root) = last.filter(answers) {
                root.is_cancelled.update(|was| was || self.row.run.cancelling);
                heard = self.now();
            } else {
                let (is_last, ending) = (self.now() > heard + SILENCE_MAX, self.ending(keeper).await);
                if is_last || ending.is_some() {
                    return ending;
                }
            }
            self.pause(PERIOD).await;
            self.refresh().await;
        }
    }
}

impl Driver for Supervisor {
    type Bucket = Notes;
    type Instant = Duration;

    fn now(&self) -> Duration {
        self.world.tasks.now()
    }

    fn unix_seconds(&self) -> f64 {
        self.world.now().unwrap()
    }

    async fn pause(&self, time: Duration) {
        self.world.tasks.sleep(time).await;
    }

    async fn glance<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        unless(work, self.pause(GLANCE_TIME_MAX)).await
    }

    async fn unless_cancelled<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        let mut work = std::pin::pin!(work);
        while !self.row.run.cancelling {
            match unless(&mut work, self.pause(PERIOD)).await {
                Some(done) => return Some(done),
                None => self.refresh().await,
            }
        }
        None
    }

    fn claim(&self) -> Claim {
        self.row.claim(0.0, self.now() < Duration::from_millis(250))
    }

    async fn refresh(&mut self) {
        let mut row = self.world.ask_database(&self.machine, |db| rows::get(db, RUN)).await;
        if row.term != self.row.term || row.run.status != RunStatus::Running {
            self.has_ended.set(true);
            return std::future::pending().await;
        }
        if self.row.run.cancelling && !row.run.cancelling {
            self.change(Change::NoteCancelling).await;
            row.run.cancelling = true;
        }
        self.row = row;
    }

    async fn change(&self, change: Change) {
        self.world.tell(format!("{}: {change:?}", self.row.term));
        self.world.change_row(&self.machine, |db| rows::change(db, &self.row, &change)).await;
    }

    async fn count_death(&self, _: &str, ending: Option<f64>) {
        self.world.promises.check_death(&self.world, self.began_at);
        self.world.change_row(&self.machine, |db| rows::count_death(db, &self.row, ending)).await;
    }

    async fn park(&self, ending: Option<&offshoot_custody::RootEnding>) {
        self.world.tell(format!("{} parks the run", self.row.term));
        self.world.change_row(&self.machine, |db| waiting::park(db, &self.row, Default::default(), ending)).await;
    }

    async fn conclude(&self, outcome: Outcome, ending: Option<f64>) {
        let finish = |db: &dyn Db| {
            if rows::finish(db, &self.row, outcome.status, &outcome.message, ending)?.is_some() {
                self.world.tell(format!("{} ends the run as {:?}: {}", self.row.term, outcome.status, outcome.message));
                self.world.promises.check_ending(&self.world, &outcome);
            }
            Ok(())
        };
        self.world.change_row(&self.machine, finish).await;
    }

    fn bucket(&self) -> Option<Notes> {
        Some(Notes { world: self.world.clone(), from: self.machine.clone() })
    }

    fn is_cancel_noted(&self) -> impl Future<Output = bool> + use<> {
        let (world, machine, row) = (self.world.clone(), self.machine.clone(), self.row.clone());
        async move { world.is_cancel_noted(&machine, &row).await }
    }

    async fn holds_run(&self) -> bool {
        self.world.ask_store(&self.machine, || self.world.record.borrow().incarnation > 0).await
    }

    async fn outlast(&mut self, keeper: &str, since: Duration) -> Outlasted {
        let ending = if self.folder().term.as_deref() == Some(keeper) {
            self.watch_root().await;
            self.ending(keeper).await
        } else {
            self.await_silence(keeper, since).await
        };
        // Only a root that no longer says where to reach it is asked after.
        let look = || self.world.record.borrow().parked_at();
        let parked_at = if look().is_some() { self.world.ask_store(&self.machine, look).await } else { None };
        Outlasted { ending, holds_run: self.holds_run().await, parking: parked_at.map(|_| root::parked()) }
    }

    fn folder(&self) -> Folder {
        self.machine.disk.borrow().folder.clone()
    }

    async fn discard_folder(&self) {
        self.machine.kill_root();
        self.machine.disk.replace(Disk::default());
    }

    fn forget_root(&self) {
        self.machine.disk.borrow_mut().folder.has_had_root = false;
    }

    async fn is_last_root_by_hand(&self) -> bool {
        unreachable!("no state here is local");
    }

    async fn watch_root(&mut self) -> Option<String> {
        Some(self.watch(self.machine.live_root()?, false).await)
    }

    async fn end_adoption(&mut self, _: bool) -> Result<(), RootEnd> {
        Ok(())
    }

    fn leave_host(&mut self) -> bool {
        false
    }

    fn bar(&self) -> Option<String> {
        None
    }

    async fn run_root(&mut self, mode: StartMode) -> RootEnd {
        let is_ending = matches!(mode, StartMode::WindUp(_));
        if !is_ending {
            self.world.promises.check_start(&self.world, self.began_at);
        }
        let mode = match mode {
            StartMode::CarryOn if !(self.row.has_run || self.facts().await.has_begun || self.holds_run().await) => {
                StartMode::Begin
            }
            mode => mode,
        };
        if self.machine.live_root().is_some() {
            return RootEnd::Unstarted("cannot lock the run's folder".into(), None);
        }
        let silences = self.sightings.borrow().silences(self.machine.now(&self.world));
        let root = root::start(&self.world, &self.machine, self.row.term.clone(), mode, Some(silences));
        RootEnd::Exited(self.watch(root, is_ending).await)
    }

    async fn facts(&self) -> Facts {
        let Disk { ending, has_begun, .. } = self.machine.disk.borrow().clone();
        Facts { ending, has_begun, is_on_host: false }
    }

    async fn owes_finally(&self) -> bool {
        self.machine.disk.borrow().is_interrupted()
    }

    async fn is_disk_full(&self, _: bool) -> bool {
        false
    }

    async fn wait_for_room(&mut self) -> bool {
        unreachable!("no disk here is full");
    }

    async fn wait_for_any_room(&self) {}
    async fn send_reports(&self) {}
    async fn account_for_ending(&mut self) {}
    fn remove_pieces(&self) {}
    async fn leave_to_its_release(&mut self) {}
    async fn take_turn_in_group(&mut self) {}
    async fn yield_if_superseded(&mut self) {}
    async fn outwait_commands_for_group(&self) {}
}
