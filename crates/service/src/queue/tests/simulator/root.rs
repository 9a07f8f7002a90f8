//! A model of a root, which takes the run by the real rules for terms.

use super::leases;
use super::tasks::Process;
use super::world::{Machine, Notes, World};
use offshoot_core::{Outcome, Parked, Shortfall, Status};
use offshoot_custody::{BY_HAND, Cause, Lineage, Refusal, RootEnding, Silence, StartMode, TAKEN_OVER};
use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

pub const OWN_FAILURE: &str = "its last step failed";

/// What the run's state holds.
pub struct Record {
    /// Each root's fence raises it.
    pub incarnation: u32,
    /// That incarnation had outwaited all earlier ones, and kept to this machine's pulses.
    pub machine: Option<(u32, u64)>,
    pub steps_left: u32,
    failures_left: u32,
    pub parks_left: u32,
    pub has_succeeded: bool,
    /// The last incarnation that has said that it was parked, and when it did.
    pub parked: Option<(u32, Duration)>,
}

impl Record {
    pub fn draw(random: &mut fastrand::Rng) -> Self {
        Self {
            incarnation: 0,
            machine: None,
            steps_left: random.u32(1..30),
            failures_left: random.u32(..4),
            parks_left: 0,
            has_succeeded: false,
            parked: None,
        }
    }

    /// If the last root has said so.
    pub fn parked_at(&self) -> Option<Duration> {
        self.parked.filter(|(incarnation, _)| *incarnation == self.incarnation).map(|(_, at)| at)
    }
}

#[derive(Default)]
pub struct Root {
    pub term: String,
    pub process: Rc<Process>,
    pub started_at: Duration,
    pub is_cancelled: Cell<bool>,
    has_ended: Cell<bool>,
    /// 0 until it has the run.
    pub incarnation: Cell<u32>,
    pub last_roots_machine: Cell<Option<u64>>,
    /// These two are the world's times.
    pub commands_since: Cell<Option<Duration>>,
    pub granted_until: Cell<Duration>,
}

struct Life {
    world: Rc<World>,
    machine: Rc<Machine>,
    root: Rc<Root>,
    lineage: Lineage<Notes>,
}

/// How a root ends that never has the run.
struct Refused(Box<Outcome>, Option<Cause>, Option<Refusal>);

pub fn start(
    world: &Rc<World>,
    machine: &Rc<Machine>,
    term: String,
    mode: StartMode,
    silences: Option<Vec<Silence>>,
) -> Rc<Root> {
    world.tell(format!("{} starts a root in {term}: {:.50}", machine.name, format!("{mode:?}")));
    let root = Rc::new(Root { term, started_at: world.tasks.now(), ..Root::default() });
    world.roots.borrow_mut().push(root.clone());
    let mut disk = machine.disk.borrow_mut();
    (disk.root, disk.folder.exists, disk.folder.has_had_root) = (Some(root.clone()), true, true);
    disk.folder.term = Some(root.term.clone());
    let life =
        Life { world: world.clone(), machine: machine.clone(), root: root.clone(), lineage: world.lineage(machine) };
    world.tasks.spawn(&root.process, async move {
        let taken = if let StartMode::Begin = mode { life.create().await } else { life.take_over().await };
        match taken {
            Ok(()) => {
                leases::begin(&life.world, &life.machine, &life.root, silences.as_deref()).await;
                life.run(mode).await;
            }
            Err(Refused(outcome, cause, refusal)) => {
                let outcome = *outcome;
                let owes_finally = outcome.status != Status::Succeeded && life.machine.disk.borrow().is_interrupted();
                life.save_ending(outcome, cause, refusal, owes_finally);
            }
        }
        life.root.process.is_dead.set(true);
    });
    root
}

pub fn parked() -> Outcome {
    let (subgraph, needs, reason, deadline) = ("main".into(), Default::default(), "it is full".into(), Duration::MAX);
    let shortfall = Some(Shortfall { subgraph, needs, engines: 1, reason, deadline, deadline_left: deadline });
    Outcome {
        parked: Some(Box::new(Parked { shortfall, timeout_left: None, again: Vec::new() })),
        ..Outcome::new(Status::Cancelled, "it waits")
    }
}

/// The root that has the run, if it is the only one that lives, and has yet to end it.
pub fn at_work(world: &World) -> Option<Rc<Root>> {
    let roots = world.roots.borrow();
    let [root] = Vec::from_iter(roots.iter().filter(|root| !root.process.is_dead.get()))[..] else { return None };
    let is_last = root.incarnation.get() > 0 && Rc::ptr_eq(root, roots.last()?);
    (is_last && !root.has_ended.get()).then(|| root.clone())
}

impl Life {
    async fn with_record<T>(&self, request: impl FnOnce(&mut Record) -> T) -> T {
        self.world.ask_store(&self.machine, || request(&mut self.world.record.borrow_mut())).await
    }

    async fn fence(&self, after: u32) -> bool {
        self.with_record(|record| {
            if record.incarnation == after {
                self.root.last_roots_machine.set(record.machine.filter(|(by, _)| *by == after).map(|(_, it)| it));
                record.incarnation += 1;
                self.root.incarnation.set(record.incarnation);
                self.world.tell(format!("the root in {} has the run", self.root.term));
                self.world.promises.note_fence(&self.world, &self.root);
            }
            self.root.incarnation.get() != 0
        })
        .await
    }

    fn taken_over() -> Refused {
        Refused(Outcome::new(Status::Invalid, TAKEN_OVER).into(), None, Some(Refusal::TakenOver))
    }

    async fn check_term(&self) -> Result<(), Refused> {
        let Ok(heir) = self.lineage.heir(&self.root.term).await;
        heir.map_or(Ok(()), |_| Err(Self::taken_over()))
    }

    async fn create(&self) -> Result<(), Refused> {
        let (Ok(is_keeper), has_run) = futures::future::join(self.lineage.begin(&self.root.term), self.fence(0)).await;
        if !has_run {
            return Err(Refused(
                Outcome::new(Status::Invalid, "it already holds a run").into(),
                Some(Cause::Forestalled),
                None,
            ));
        }
        if !is_keeper {
            _ = self.lineage.succeed(&self.root.term).await;
        }
        self.check_term().await
    }

    async fn take_over(&self) -> Result<(), Refused> {
        if self.with_record(|record| record.incarnation).await == 0 {
            return Err(Refused(Outcome::new(Status::Invalid, "it holds no run").into(), None, None));
        }
        self.check_term().await?;
        let check_success = async || match self.with_record(|record| record.has_succeeded).await {
            true => Err(Refused(Outcome::new(Status::Succeeded, "").into(), None, None)),
            false => Ok(()),
        };
        check_success().await?;
        let mut newest = self.with_record(|record| record.incarnation).await;
        if self.lineage.succeed(&self.root.term).await == Ok(false) {
            return Err(Self::taken_over());
        }
        while !self.fence(newest).await {
            newest += 1;
            self.check_term().await?;
        }
        check_success().await
    }

    async fn run(&self, mode: StartMode) {
        {
            let mut disk = self.machine.disk.borrow_mut();
            (disk.has_begun, disk.ending) = (true, None);
        }
        let mut ended = if let StartMode::WindUp(outcome) = mode { Some(outcome) } else { None };
        let outcome = loop {
            self.world.tasks.sleep(self.world.up_to(1500)).await;
            let mut commit = |record: &mut Record| {
                (record.incarnation == self.root.incarnation.get()).then(|| ended.take().or_else(|| self.step(record)))
            };
            match self.world.ask_store_aside(&self.machine, || commit(&mut self.world.record.borrow_mut())).await {
                Some(Some(outcome)) => break outcome,
                Some(None) => {}
                None => {
                    let outcome = Outcome::new(Status::Failed, "another root has taken over the run");
                    return self.save_ending(outcome, None, Some(Refusal::Replaced), false);
                }
            }
        };
        if outcome.parked.is_some() {
            self.save_ending(outcome, Some(Cause::Parked), None, true);
            let notice = || Some((self.root.incarnation.get(), self.world.tasks.now()));
            return self.with_record(|record| record.parked = record.parked.max(notice())).await;
        }
        self.save_ending(outcome.clone(), None, None, false);
        let Ok(()) = self.lineage.end(&self.root.term, &outcome).await;
        self.world.promises.note_root_ending(&self.world, &self.root);
    }

    fn step(&self, record: &mut Record) -> Option<Outcome> {
        if self.root.is_cancelled.get() {
            Some(Outcome::new(Status::Cancelled, "the run was cancelled"))
        } else if record.parks_left > 0 && !self.root.term.starts_with(BY_HAND) && self.world.one_in(4) {
            record.parks_left -= 1;
            Some(parked())
        } else if record.steps_left > 0 {
            record.steps_left -= 1;
            None
        } else if record.failures_left > 0 {
            (record.failures_left, record.steps_left) = (record.failures_left - 1, 6);
            Some(Outcome::new(Status::Failed, OWN_FAILURE))
        } else {
            record.has_succeeded = true;
            Some(Outcome::new(Status::Succeeded, ""))
        }
    }

    fn save_ending(&self, outcome: Outcome, cause: Option<Cause>, refusal: Option<Refusal>, owes_finally: bool) {
        self.world.tell(format!("the root in {} ends as {:?}: {}", self.root.term, outcome.status, outcome.message));
        self.root.has_ended.set(true);
        let time = 1e9 + self.world.tasks.now().as_secs_f64();
        self.machine.disk.borrow_mut().ending = Some(RootEnding { time, outcome, cause, owes_finally, refusal });
    }
}
