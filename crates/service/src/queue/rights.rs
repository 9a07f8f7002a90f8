//! A root keeps the rights that it started with. So one that has more than the service now gives is replaced.

use super::Queue;
use crate::folder::RunFolder;
use crate::model::Run;
use crate::root::Root;
use crate::{Result, blocking};
use offshoot_engine::Endpoint;
use offshoot_run::Record;
use std::path::Path;

impl Queue {
    /// What is exposed on another machine is that machine's choice.
    pub(super) async fn has_withdrawn_rights(&self, run: &Run, root: &Endpoint, is_here: bool) -> bool {
        let Some(allowed) = self.options.teams.confinement_of(&run.team) else { return false };
        if let Some(mut own) = root.confinement.clone() {
            // Every root adds the run's own folder.
            let work = RunFolder::at(run.id.clone().into()).work();
            own.places.retain(|place| !Path::new(place).ends_with(&work));
            return !own.has_places_within(&allowed) || is_here && !own.exposes_no_more_than(&allowed);
        }
        let state = run.state.clone();
        let record = blocking(move || Ok(Record::read(state.as_ref())?)).await;
        !matches!(record, Ok(Some(Record { is_isolated: true, .. })))
    }

    /// For a root on this machine. It costs the run none of its resumes.
    pub(super) async fn end_root_with_withdrawn_rights(&self, run: &Run) -> Result {
        if !self.options.teams.isolation.isolate {
            return Ok(());
        }
        let folder = self.folder(&run.id);
        let find = move || Ok((Root::find(&folder)?, Endpoint::local(&folder.local_state), folder));
        let (Some(mut root), endpoint, folder) = blocking(find).await? else { return Ok(()) };
        // One that tells nothing has no work under way.
        if let Ok(Some(endpoint)) = endpoint
            && !self.has_withdrawn_rights(run, &endpoint, true).await
        {
            return Ok(());
        }
        if let Some(pid) = root.pid() {
            log!("run {} gets a new root, with the rights that the service now gives", run.id);
            _ = offshoot_os::kill_process(pid);
            root.wait().await;
            folder.forget_root();
        }
        Ok(())
    }
}
