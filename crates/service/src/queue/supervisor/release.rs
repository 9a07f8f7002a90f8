//! Keeps a run on the release that accepted it, while replicas are upgraded one by one.

use super::Supervisor;
use crate::queue::{RETRY_PAUSE, persist, replicas, rows};
use crate::{Error, Result};
use offshoot_custody::Driver;
use offshoot_graph::Release;
use offshoot_orchestrator::Releases;
use offshoot_orchestrator::protocol::VERSION;
use std::path::PathBuf;
use tokio::time::sleep;

impl Supervisor {
    /// Never returns if this replica can't start the run's release, and another can.
    pub(super) async fn leave_to_its_release(&mut self) {
        if !self.queue.is_shared() || self.program_here().is_some() {
            return;
        }
        let look = || {
            let (release, own) = (self.row.release.clone(), self.queue.replica.clone());
            self.queue.database.read(move |db| replicas::can_another_start(db, &own, &release))
        };
        if persist(look).await {
            self.change_row(rows::abandon).await;
            self.refresh().await;
        }
    }

    /// What starts the next root. A run of an earlier release that nobody has kept goes on with this one.
    pub(super) async fn program(&mut self) -> Result<PathBuf> {
        if self.row.edition < Release::V0_4 && !self.traces().await.has_begun {
            self.queue.check_rights_are_known(&self.row).await?;
        }
        let mut is_first_look = true;
        loop {
            if let Some(program) = self.program_here() {
                return Ok(program);
            }
            self.leave_to_its_release().await;
            let (id, release) = (&self.row.run.id, &self.row.release);
            let lack = format!("it is from offshoot {release}, and this service is {VERSION}");
            if !Releases::is_later(release) {
                if !release.is_empty() {
                    log!("run {id} changes its release: {lack}, with no other in --releases");
                }
                self.change_row(|db, row| rows::set_release(db, row, VERSION)).await;
            } else if self.row.run.cancelling || !self.queue.is_shared() {
                return Err(Error::Invalid(lack));
            } else {
                if std::mem::take(&mut is_first_look) {
                    log!("run {id} waits for a replica of its release: {lack}");
                }
                sleep(RETRY_PAUSE).await;
            }
            self.refresh().await;
        }
    }

    /// After a root that has refused the run, and so touched nothing. `--releases` can then still finish it.
    pub(super) async fn give_back_to_its_release(&mut self) {
        let release = self.row.edition.last_compatible().to_string();
        self.change_row(move |db, row| rows::set_release(db, row, &release)).await;
        self.refresh().await;
    }

    fn program_here(&self) -> Option<PathBuf> {
        match &*self.row.release {
            VERSION => Some(offshoot_os::follow_program(&self.queue.executable)),
            // Its submission may hold what this release would drop.
            later if Releases::is_later(later) => None,
            earlier => self.queue.options.releases.other(earlier),
        }
    }
}
