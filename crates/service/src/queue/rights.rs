//! A root keeps the rights that it started with. So one that has more than the service now gives is replaced.

use super::Queue;
use crate::folder::RunFolder;
use crate::model::Run;
use crate::root::Root;
use crate::{Error, Result, blocking};
use offshoot_engine::Endpoint;
use offshoot_run::Record;
use std::path::Path;

impl Queue {
    /// What is exposed on another machine is that machine's choice. A root that tells no rights may have any.
    pub(super) fn has_withdrawn_rights(&self, run: &Run, root: &Endpoint, is_here: bool) -> bool {
        let Some(allowed) = self.confinement_of(run) else { return false };
        let Some(mut own) = root.confinement.clone() else { return true };
        // Every root adds the run's own folder.
        let work = RunFolder::at(run.id.clone().into()).work();
        own.places.retain(|place| !Path::new(place).ends_with(&work));
        !own.has_places_within(&allowed) || is_here && !own.exposes_no_more_than(&allowed)
    }

    /// An isolated root of 0.3.0 tells nobody its rights. To replace it would fail a `once` command that may have lost none.
    pub(super) async fn refuse_root_with_unknown_rights(&self, run: &Run) -> Result {
        if !self.options.teams.isolation.isolate {
            return Ok(());
        }
        let (folder, id, state) = (self.folder(&run.id), run.id.clone(), run.state.clone());
        blocking(move || {
            let Some(pid) = Root::find(&folder)?.and_then(|root| root.pid()) else { return Ok(()) };
            let is_silent = matches!(Endpoint::local(&folder.local_state), Ok(Some(Endpoint { confinement: None, .. })));
            if is_silent && matches!(Record::read(state.as_ref()), Ok(Some(Record { is_isolated: true, .. }))) {
                return Err(Error::Invalid(format!(
                    "run {id} has a root of offshoot 0.3.0, whose rights are unknown. Let it end, or stop its process {pid}, \
                     and start the service again"
                )));
            }
            Ok(())
        })
        .await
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
            && !self.has_withdrawn_rights(run, &endpoint, true)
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
