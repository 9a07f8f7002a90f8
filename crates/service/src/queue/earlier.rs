//! What a new run takes from an earlier one of its team.

use super::rows::{self, Row};
use super::{Owner, Queue};
use crate::model::{Rerun, Run, Submission};
use crate::{Error, Result, blocking, reuse};
use std::sync::Arc;

impl Queue {
    /// Another team's run looks like none.
    async fn run_of_team(&self, id: &str, team: &str) -> Result<Run> {
        match self.run(id).await {
            Ok(run) if run.team == team => Ok(run),
            Ok(_) | Err(Error::NotFound) => Err(Error::Invalid(format!("your team has no run `{id}`"))),
            failure => failure,
        }
    }

    pub(super) async fn check_reuse(&self, submission: &Submission, team: &str) -> Result {
        match &submission.reuse {
            Some(id) if !self.run_of_team(id, team).await?.status.is_over() => {
                Err(Error::Invalid(format!("run {id} can be reused only once it has ended")))
            }
            _ => Ok(()),
        }
    }

    pub(super) async fn save_for_reuse(&self, row: &Row, has_succeeded: bool) {
        if let Some(term) = row.term_in_store() {
            reuse::save_soon(self.folder(&row.run.id), term.state, has_succeeded && row.terms > 1).await;
        }
    }

    /// It supersedes nothing, since it may be of an older version than the group's other runs.
    pub async fn rerun(
        self: &Arc<Self>,
        id: String,
        Rerun { parameters, mut secrets, reuse }: Rerun,
        owner: &mut Owner,
    ) -> Result<Submission> {
        // Without isolation, any token can resume a pipeline's run too.
        let of_pipeline =
            self.run(&id).await.ok().filter(|run| run.trigger.is_some() && !self.options.teams.isolation.isolate);
        let run = self.run_of_team(&id, of_pipeline.as_ref().map_or(&owner.team, |run| &run.team)).await?;
        let (earlier, kept) =
            self.database.read(move |db| Ok((rows::submission(db, &id)?, rows::secrets(db, &id)?))).await?;
        let earlier = earlier.ok_or_else(|| Error::Conflict("another service has this run's submission".into()))?;
        let mut earlier = match self.keys.decrypt_parameters(&run.id, earlier.clone()) {
            Err(_) if parameters.is_some() => Submission { encrypted_parameters: String::new(), ..earlier },
            decrypted => decrypted?,
        };
        if let Some(trigger) = earlier.trigger.take() {
            if secrets.is_empty() && parameters.as_ref().is_none_or(|given| *given == earlier.parameters) {
                owner.team.clone_from(&run.team);
                return Ok(Submission {
                    reuse: reuse.then(|| run.id.clone()),
                    ..self.build_again(&run, trigger).await?
                });
            } else if trigger.is_fork {
                return Err(Error::Invalid(
                    "a fork's run can be repeated only as it was, or it would be the team's own".into(),
                ));
            }
            self.run_of_team(&run.id, &owner.team).await?;
            earlier.group = None;
            earlier.options.remove("cache-scope");
        }
        // Other parameters could send a secret anywhere. 0.5.0 stored a pipeline's as those of whoever had rerun it.
        let mut kept = if run.owner == owner.name && run.trigger.is_none() {
            self.keys.secrets_sent_by(owner, self.is_known_by_name(owner).await?, &run.id, &kept)?
        } else {
            Default::default()
        };
        let parameters = parameters.unwrap_or_else(|| earlier.parameters.clone());
        let is_dropped = |place: &String| {
            earlier.parameters.values().any(|it| it == place) && !parameters.values().any(|it| it == place)
        };
        for place in earlier.secrets.keys().filter(|place| !is_dropped(place)) {
            let value = secrets.remove(place).or(kept.remove(place));
            let lacking =
                || Error::Invalid(format!("the secret `{place}` was sent with that run, and must be given again"));
            secrets.insert(place.clone(), value.ok_or_else(lacking)?);
        }
        let (queue, edition, parts) =
            (self.clone(), self.edition(&run.id).await?, Vec::from_iter(earlier.parts().cloned()));
        blocking(move || queue.uploads.carry_over(edition, &run.team, &parts)).await?;
        let (reuse, labels) = (reuse.then_some(run.id), run.labels);
        Ok(Submission { parameters, secrets, reuse, labels, supersede: false, ..earlier })
    }
}
