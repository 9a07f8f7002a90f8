//! The service, with the real claims, seal and rules.

use super::super::tasks::unless;
use super::super::world::Notes;
use super::root::{self, Briefing, Root};
use super::{Site, World};
use crate::model::RunStatus;
use crate::queue::database::Db;
use crate::queue::rows::{self, Row};
use crate::queue::seal::Noted;
use crate::queue::{groups, moving, restores, shares};
use offshoot_core::Outcome;
use offshoot_custody::{Change, Claim, Driver, Facts, Folder, Outlasted, RootEnd, Service, StartMode};
use offshoot_run::group::{Member, Place};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

const PERIOD: Duration = Duration::from_millis(250);

impl Site {
    pub fn outdate_backups(&self) {
        let mut noted = self.seal.borrow_mut();
        let Some(mut next) = noted.as_ref().unwrap().next(&self.data).unwrap() else { return };
        next.save(self).and_then(|()| next.rename(&self.data)).and_then(|()| next.save(self)).unwrap();
        *noted = Some(next);
    }
}

pub fn place(site: &Site, row: &Row) -> Option<Place> {
    let member = Member { number: row.group_number, id: row.run.id.clone() };
    Some(Place {
        group: row.run.group.clone()?,
        note: site.note(),
        member,
        earlier_note: None,
        is_in_doubt: row.may_have_begun,
    })
}

pub fn stop(site: &Site) {
    site.service.take().is_dead.set(true);
    site.seal.take();
}

pub fn start(world: &Rc<World>) {
    let (world, site) = (world.clone(), world.site());
    world.tell("the service starts");
    let noted = Noted::examine(site.db(), &site.data, &Default::default()).unwrap();
    noted.remove_others(&site.data).unwrap();
    site.seal.replace(Some(noted));
    site.outdate_backups();
    let (process, opened_at) = (site.service.borrow().clone(), site.now().unwrap());
    world.clone().tasks.spawn(&process.clone(), async move {
        let (mut supervised, mut is_adopted) = (BTreeSet::new(), true);
        loop {
            for row in
                rows::in_care_of(site.db(), "").unwrap().into_iter().filter(|it| supervised.insert(it.term.clone()))
            {
                let supervisor = Supervisor { world: world.clone(), site: site.clone(), row, opened_at };
                let service = Service { has_replicas: false, resumes_max: 100 };
                world.tasks.spawn(&process, offshoot_custody::supervise(supervisor, service, is_adopted));
            }
            is_adopted = false;
            world.tasks.sleep(PERIOD).await;
            shares::claim(site.db(), "", 2, 2, |_| 2).unwrap();
        }
    });
}

struct Supervisor {
    world: Rc<World>,
    site: Rc<Site>,
    row: Row,
    opened_at: f64,
}

impl Supervisor {
    fn disk<T>(&self, look: impl FnOnce(&mut super::Disk) -> T) -> T {
        self.site.disk(&self.row.run.id, look)
    }

    async fn watch(&mut self, root: Rc<Root>) -> String {
        let world = self.world.clone();
        let wait = || world.tasks.until(|| root.process.is_dead.get());
        if self.unless_cancelled(wait()).await.is_none() {
            root.is_cancelled.set(true);
            wait().await;
        }
        "it has exited".into()
    }

    async fn yield_to(&mut self, later: &str) {
        groups::yield_to(self.site.db(), &self.row, later).unwrap();
        self.refresh().await;
    }
}

impl Driver for Supervisor {
    type Bucket = Notes;
    type Instant = ();

    fn now(&self) {}

    fn unix_seconds(&self) -> f64 {
        self.site.now().unwrap()
    }

    async fn pause(&self, time: Duration) {
        self.world.tasks.sleep(time).await;
    }

    async fn glance<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        Some(work.await)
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
        self.row.claim(self.opened_at, false)
    }

    async fn refresh(&mut self) {
        let row = rows::get(self.site.db(), &self.row.run.id).unwrap();
        if row.term != self.row.term || row.run.status != RunStatus::Running {
            return std::future::pending().await;
        }
        self.row = row;
    }

    async fn change(&self, change: Change) {
        rows::change(self.site.db(), &self.row, &change).unwrap();
    }

    async fn count_death(&self, _: &str, ending: Option<f64>) {
        rows::count_death(self.site.db(), &self.row, ending).unwrap();
    }

    async fn park(&self, ending: Option<&offshoot_custody::RootEnding>) {
        let ending = ending.map(|ending| ending.time);
        rows::park(self.site.db(), &self.row, "an approval", f64::MAX, ending).unwrap();
    }

    async fn conclude(&self, Outcome { status, message, .. }: Outcome, ending: Option<f64>) {
        self.world.tell(format!("{} ends as {status:?}: {message:.40}", self.row.run.id));
        rows::finish(self.site.db(), &self.row, status, &message, ending).unwrap();
    }

    fn bucket(&self) -> Option<Notes> {
        None
    }

    fn is_cancel_noted(&self) -> impl Future<Output = bool> + use<> {
        std::future::ready(false)
    }

    async fn holds_run(&self) -> bool {
        unreachable!("each state here is local");
    }

    async fn outlast(&mut self, _: &str, (): ()) -> Outlasted {
        unreachable!("each state here is local");
    }

    fn folder(&self) -> Folder {
        self.disk(|disk| disk.folder.clone())
    }

    fn forget_root(&self) {
        self.disk(|disk| disk.folder.has_had_root = false);
    }

    async fn is_last_root_by_hand(&self) -> bool {
        false
    }

    async fn watch_root(&mut self) -> Option<String> {
        let root = self.disk(|disk| disk.root.clone()).filter(|root| !root.process.is_dead.get())?;
        Some(self.watch(root).await)
    }

    async fn end_adoption(&mut self, _: bool) -> Result<(), RootEnd> {
        Ok(())
    }

    fn leave_host(&mut self) -> bool {
        false
    }

    fn bar(&self) -> Option<String> {
        self.row.is_moved.then(|| moving::CANNOT_GO_ON.into())
    }

    async fn run_root(&mut self, mode: StartMode) -> RootEnd {
        self.site.outdate_backups();
        if self.disk(|disk| disk.root.as_ref().is_some_and(|root| !root.process.is_dead.get())) {
            return RootEnd::Unstarted("cannot lock the run's folder".into(), None);
        }
        let briefing = Briefing { mode, place: place(&self.site, &self.row), may_have_begun: self.row.may_have_begun };
        let root = root::start(&self.world, &self.site, &self.row.run.id, Some(briefing));
        self.disk(|disk| (disk.root, disk.folder.exists, disk.folder.has_had_root) = (Some(root.clone()), true, true));
        RootEnd::Exited(self.watch(root).await)
    }

    async fn facts(&self) -> Facts {
        self.disk(|disk| Facts { ending: disk.ending.clone(), has_begun: disk.has_begun, is_on_host: false })
    }

    async fn owes_finally(&self) -> bool {
        self.disk(|disk| disk.ending.as_ref().map_or(disk.has_begun, |ending| ending.owes_finally))
    }

    async fn is_disk_full(&self, _: bool) -> bool {
        false
    }

    async fn wait_for_room(&mut self) -> bool {
        unreachable!("no disk here is full");
    }

    async fn take_turn_in_group(&mut self) {
        let Some(Place { note, member, .. }) = place(&self.site, &self.row) else { return };
        let members = note.members().unwrap();
        if let Some(later) = members.last().filter(|latest| **latest > member && latest.id != member.id) {
            return self.yield_to(&later.id).await;
        }
        note.add(&member).unwrap();
        for earlier in members.iter().filter(|it| it.id != member.id) {
            let holds = |root: &Rc<Root>| root.state == self.site.state(&earlier.id) && !root.process.is_dead.get();
            self.world.tasks.until(|| !self.world.roots.borrow().iter().any(holds)).await;
            _ = note.remove(earlier);
        }
        self.pause(restores::turn_in_doubt_for(self.site.db(), root::LEASE).unwrap()).await;
    }

    async fn yield_if_superseded(&mut self) {
        if let Some(later) = place(&self.site, &self.row).and_then(|place| place.superseder().ok()?) {
            self.yield_to(&later).await;
        }
    }

    async fn discard_folder(&self) {}
    async fn wait_for_any_room(&self) {}
    async fn send_reports(&self) {}
    async fn account_for_ending(&mut self) {}
    fn remove_pieces(&self) {}
    async fn leave_to_its_release(&mut self) {}
    async fn outwait_commands_for_group(&self) {}
}
