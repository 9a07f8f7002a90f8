//! A root that may wait for an approval, deploys once, and may then fail once. Its state is a real one.

use super::super::tasks::Process;
use super::people::again;
use super::{Site, World};
use offshoot_core::{Outcome, Status};
use offshoot_custody::{Cause, Refusal, RootEnding, StartMode};
use offshoot_run::group::{Place, doubt};
use offshoot_storage::Store;
use std::cell::{Cell, RefCell};
use std::fs;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

/// Of a command on an engine, beyond its root.
pub const LEASE: Duration = Duration::from_secs(3);
pub const JOURNAL: &str = "journal";
/// A file in the state.
pub const ANSWER: &str = "answer";
pub const REJECTION: &str = "no";

#[derive(Default)]
pub struct Root {
    pub state: PathBuf,
    pub process: Rc<Process>,
    pub is_cancelled: Cell<bool>,
    /// A restore has removed or replaced the journal that it has open.
    pub has_lost_journal: Cell<bool>,
    pub has_lost_lock: Cell<bool>,
    pub store: RefCell<Option<Arc<Store>>>,
}

impl Root {
    pub fn kill(&self) {
        self.process.is_dead.set(true);
        self.store.take();
    }
}

/// What a service tells its root.
pub struct Briefing {
    pub mode: StartMode,
    pub place: Option<Place>,
    pub may_have_begun: bool,
}

struct Life {
    world: Rc<World>,
    site: Rc<Site>,
    id: String,
    root: Rc<Root>,
}

enum End {
    Own(Status, &'static str),
    Parked,
    Refused(Refusal),
    Displaced,
}

/// Without a briefing, the run is resumed by hand.
pub fn start(world: &Rc<World>, site: &Rc<Site>, id: &str, briefing: Option<Briefing>) -> Rc<Root> {
    world.tell(format!(
        "{id} gets a root: {:.30}",
        briefing.as_ref().map_or("by hand".into(), |it| format!("{:?}", it.mode))
    ));
    let root = Rc::new(Root { state: site.state(id), ..Root::default() });
    world.roots.borrow_mut().push(root.clone());
    let life = Life { world: world.clone(), site: site.clone(), id: id.into(), root: root.clone() };
    world.tasks.spawn(&root.process, async move {
        let is_served = briefing.is_some();
        let (Ok(end) | Err(end)) = life.run(briefing).await;
        life.root.kill();
        let (status, message, cause, refusal) = match end {
            End::Own(status, message) => (status, message, None, None),
            End::Parked => (Status::Cancelled, "it waits", Some(Cause::Parked), None),
            End::Refused(refusal) => (Status::Invalid, "it is still going", None, Some(refusal)),
            End::Displaced => return life.world.tell(format!("the root of {} is displaced", life.id)),
        };
        life.world.tell(format!("the root of {} ends as {status:?}: {message}", life.id));
        let (time, outcome) = (1e9 + life.world.tasks.now().as_secs_f64(), Outcome::new(status, message));
        let ending = RootEnding { time, outcome, cause, owes_finally: cause.is_some(), refusal };
        life.site.disk(&life.id, |disk| disk.ending = is_served.then_some(ending).or(disk.ending.take()));
    });
    root
}

impl Life {
    fn with_store<T>(&self, call: impl FnOnce(&Store) -> T) -> T {
        call(self.root.store.borrow().as_ref().unwrap())
    }

    /// Gives the words that earlier roots have committed, and the place in the run's record.
    fn open(&self, briefing: Option<&Briefing>) -> Result<(Vec<Vec<u8>>, Option<Place>), End> {
        let (state, still_going) = (&self.root.state, |_| End::Refused(Refusal::StillGoing));
        // A store would wait for the lock, by the real clock.
        let is_holder = |it: &Rc<Root>| it.state == *state && it.store.borrow().is_some() && !it.has_lost_lock.get();
        if self.world.roots.borrow().iter().any(is_holder) {
            return Err(End::Refused(Refusal::StillGoing));
        }
        let Some(briefing) = briefing.filter(|_| !state.join(JOURNAL).exists()) else {
            let (store, recovered) = Store::open(state, Arc::new(drop)).map_err(still_going)?;
            self.root.store.replace(Some(store));
            return Ok((recovered.records, serde_json::from_slice(&recovered.run).unwrap()));
        };
        let record = serde_json::to_vec(&briefing.place).unwrap();
        let store =
            Store::create_unsynced(state, &record, &self.site.data, offshoot_storage::Origin::new(), Arc::new(drop))
                .map_err(still_going)?;
        if briefing.may_have_begun {
            store.note_copy().unwrap();
        }
        self.root.store.replace(Some(store));
        Ok((Vec::new(), briefing.place.clone()))
    }

    async fn work(&self) -> Result<(), End> {
        self.world.sleep_up_to(1500).await;
        match () {
            () if self.with_store(Store::is_displaced) => Err(End::Displaced),
            () if self.root.is_cancelled.get() => Err(End::Own(Status::Cancelled, "it was cancelled")),
            () => Ok(()),
        }
    }

    fn commit(&self, word: &str) {
        self.with_store(|store| store.commit(word.as_bytes(), &[])).unwrap();
        assert!(!self.root.has_lost_journal.get(), "a commit went to a journal that is gone");
    }

    fn check_standing(place: Option<&Place>) -> Result<(), End> {
        match place.map(Place::superseder) {
            Some(Ok(Some(_))) => Err(End::Own(Status::Cancelled, "it is superseded")),
            Some(Err(_)) => Err(End::Own(Status::Failed, "its group's note has gone")),
            _ => Ok(()),
        }
    }

    /// Nothing is asked as it starts, and its engine carries on for a while if a restore ends the root.
    async fn deploy_plainly(&self) -> Result<(), End> {
        let worked = self.work().await;
        if let Err(End::Displaced) = worked {
            let (world, id) = (self.world.clone(), self.id.clone());
            self.world.tasks.spawn(&Rc::default(), async move {
                world.sleep_up_to(LEASE.as_millis() as u64 / 2).await;
                world.tell("an engine outlives its root");
                world.note_deployment(&id, true);
            });
        }
        worked?;
        self.world.note_deployment(&self.id, true);
        self.commit("deployed");
        Ok(())
    }

    async fn run(&self, briefing: Option<Briefing>) -> Result<End, End> {
        let (words, recorded_place) = self.open(briefing.as_ref())?;
        let has = |word: &str| words.iter().any(|it| it == word.as_bytes());
        if has("succeeded") {
            return Ok(End::Own(Status::Succeeded, ""));
        }
        self.site.disk(&self.id, |disk| disk.has_begun = true);
        let is_by_hand = briefing.is_none();
        let place = match briefing {
            Some(Briefing { mode: StartMode::WindUp(outcome), .. }) => return Ok(End::Own(outcome.status, "wound up")),
            Some(briefing) => briefing.place,
            None => recorded_place,
        };
        Self::check_standing(place.as_ref())?;
        let is_a_copy = self.with_store(|store| store.is_a_copy(true)).unwrap();
        if is_by_hand && is_a_copy && place.is_some() && doubt("site", &again(&self.world, &self.id)).is_some() {
            return Ok(End::Own(Status::Invalid, "its place is in doubt"));
        }
        self.work().await?;
        self.commit("built");
        if self.id.ends_with("asks")
            && fs::read_to_string(self.root.state.join(ANSWER)).map_err(|_| End::Parked)? == REJECTION
        {
            return Ok(End::Own(Status::Failed, "it was rejected"));
        }
        self.work().await?;
        if self.id.contains("plain") && !has("deployed") {
            self.deploy_plainly().await?;
        } else if !has("deployed") {
            if is_a_copy || has("claimed") {
                return Ok(End::Own(Status::Failed, if is_a_copy { "its state is a copy" } else { "it was cut off" }));
            } else if self.world.one_in(3) {
                return Ok(End::Own(Status::Failed, "its tests failed"));
            }
            Self::check_standing(place.as_ref())?;
            self.with_store(Store::outdate_copies).unwrap();
            self.commit("claimed");
            self.world.note_deployment(&self.id, self.id.contains("group"));
            self.work().await?;
            self.commit("deployed");
        }
        self.work().await?;
        if self.world.one_in(2) {
            return Ok(End::Own(Status::Failed, "its last step failed"));
        }
        self.commit("succeeded");
        Ok(End::Own(Status::Succeeded, ""))
    }
}
