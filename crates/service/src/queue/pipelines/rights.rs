//! Gives each root of a pipeline's run the [rights](Rights) that today's file gives it.

use super::submitting::{MIRRORS, with_mirror};
use crate::model::{Run, Submission};
use crate::queue::{Queue, lost_key};
use crate::{Error, Result, blocking};
use offshoot_graph::Confinement;
use offshoot_pipelines::{Mirror, Pipeline, Rights, Trigger};
use offshoot_run::secrets::Sent;
use std::sync::Arc;

impl Queue {
    /// Until the repository has been listed, the run's ref counts as its default one. No root gets anything by that.
    fn with_rights<T>(&self, trigger: &Trigger, team: &str, job: impl FnOnce(Rights<'_>) -> T) -> T {
        let pipeline = self.pipeline_of(trigger, team).ok();
        let default = pipeline.as_ref().and_then(|pipeline| self.last_default(pipeline));
        job(Rights::of(trigger, pipeline.as_deref(), Some(default.as_ref().unwrap_or(&trigger.ref_name))))
    }

    fn last_default(&self, pipeline: &Pipeline) -> Option<String> {
        Mirror::last_default(&self.options.data.join(MIRRORS), pipeline)
    }

    pub(in crate::queue) fn confinement_of(&self, run: &Run) -> Option<Confinement> {
        let confinement = self.options.teams.confinement_of(&run.team)?;
        let Some(trigger) = &run.trigger else { return Some(confinement) };
        let places = self.with_rights(trigger, &run.team, |rights| rights.places(confinement.places));
        Some(Confinement { places, ..confinement })
    }

    /// Call it before each root. Gives today's values of the secrets that the `submission` names, or refuses the root.
    pub(in crate::queue) async fn renew_rights(
        self: &Arc<Self>,
        trigger: &Trigger,
        team: &str,
        submission: &Submission,
    ) -> Result<Sent> {
        self.reload_pipelines().await;
        if let Ok(pipeline) = self.pipeline_of(trigger, team)
            && trigger.is_protected
            && !(submission.secrets.is_empty() && pipeline.places.is_empty())
            && !pipeline.protects(trigger.kind, &trigger.ref_name, None)
            && self.last_default(&pipeline).is_none()
        {
            let listed = with_mirror(self, &pipeline, |mirror| mirror.list(false)).await;
            let default = listed.map_err(|why| Error::Unavailable(why.to_string()))?.default;
            if self.last_default(&pipeline) != Some(default.unwrap_or_default()) {
                return Err(Error::Unavailable("cannot note the repository's default branch".into()));
            }
        }
        if !submission.secrets.is_empty() && !submission.encrypted_parameters.is_empty() {
            return Err(Error::Invalid(lost_key("parameters")));
        }
        let (queue, trigger, team) = (self.clone(), trigger.clone(), team.to_owned());
        let (places, parameters) = (submission.secrets.clone().into_keys(), submission.parameters.clone());
        let read = move |rights: Rights<'_>| -> Result<Sent, String> {
            let sharing = |place: &String| {
                Vec::from_iter(parameters.iter().filter(|(_, it)| *it == place).map(|(name, _)| name.clone()))
            };
            places.map(|place| rights.secret(&place, &sharing(&place)).map(|value| (place, value))).collect()
        };
        blocking(move || queue.with_rights(&trigger, &team, read).map_err(Error::Invalid)).await
    }
}
