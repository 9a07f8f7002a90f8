//! Gives each root of a pipeline's run the [rights](Rights) that today's file gives it.

use super::submitting::{MIRRORS, with_mirror};
use crate::model::{Run, Submission};
use crate::queue::{Queue, admission, lost_key, rows::Row};
use crate::{Error, Result, blocking, random_hex};
use offshoot_custody::StartMode;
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
    /// One that only ends the run needs just those that `finally` takes.
    pub(in crate::queue) async fn renew_rights(
        self: &Arc<Self>,
        row: &Row,
        trigger: &Trigger,
        submission: &Submission,
        mode: &StartMode,
    ) -> Result<Sent> {
        let team = &row.run.team;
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
        let (queue, trigger, team, submission) = (self.clone(), trigger.clone(), team.clone(), submission.clone());
        let (edition, only_ends) = (row.edition, matches!(mode, StartMode::WindUp(_)));
        blocking(move || {
            let is_unused = |place: &String| {
                let program = admission::compile(&submission, edition, &queue.registry).ok()?;
                let arguments = offshoot_lang::bind_arguments(&program, &submission.arguments()).ok()?;
                Some(!offshoot_run::secrets::of_finally(&program, &arguments).contains(place))
            };
            let value = |rights: &Rights<'_>, place: &String| {
                let sharing = submission.parameters.iter().filter(|(_, it)| *it == place).map(|(name, _)| name.clone());
                match rights.secret(place, &Vec::from_iter(sharing)) {
                    // No command will get this stand-in, and the root still masks the values that the run has had.
                    Err(_) if only_ends && is_unused(place) == Some(true) => random_hex(16),
                    value => value.map_err(Error::Invalid),
                }
            };
            queue.with_rights(&trigger, &team, |rights| {
                submission.secrets.keys().map(|place| Ok((place.clone(), value(&rights, place)?))).collect()
            })
        })
        .await
    }
}
