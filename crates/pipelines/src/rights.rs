//! What a pipeline gives a run. It follows from the run's trigger and today's file, and is worked out for each root.

use crate::{Pipeline, Result, Trigger};
use std::collections::BTreeMap;

pub struct Rights<'a> {
    trigger: &'a Trigger,
    /// `None` once it has left the file.
    pipeline: Option<&'a Pipeline>,
    is_protected: bool,
}

impl<'a> Rights<'a> {
    /// `default` is the ref that the repository's `HEAD` names. A run never gains rights that it wasn't accepted with.
    pub fn of(trigger: &'a Trigger, pipeline: Option<&'a Pipeline>, default: Option<&str>) -> Self {
        let protects = |pipeline: &Pipeline| pipeline.protects(trigger.kind, &trigger.ref_name, default);
        Self { trigger, pipeline, is_protected: trigger.is_protected && pipeline.is_some_and(protects) }
    }

    /// Given those of its team.
    pub fn places(&self, mut places: Vec<String>) -> Vec<String> {
        if self.trigger.is_fork {
            // Its author can reach the forge anyway.
            let forge = self.pipeline.and_then(Pipeline::origin);
            places.retain(|place| Some(place) == forge.as_ref());
        } else if self.is_protected {
            places.extend(self.pipeline.iter().flat_map(|pipeline| pipeline.places.clone()));
        }
        places
    }

    /// Today's value of the secret that the run's `parameters` know by that place. It blocks.
    pub fn secret(&self, place: &str, parameters: &BTreeMap<String, String>) -> Result<String> {
        let Trigger { pipeline: name, ref_name, .. } = self.trigger;
        let pipeline =
            self.pipeline.ok_or_else(|| format!("the run's pipeline `{name}` has left the service's file"))?;
        let is_wanted = |(parameter, _): &(&String, _)| parameters.get(*parameter).is_some_and(|it| it == place);
        match pipeline.secrets.iter().find(is_wanted).filter(|_| self.is_protected) {
            Some((_, today)) => offshoot_run::secrets::read_text(today, &pipeline.folder),
            None => Err(format!(
                "the pipeline `{name}` no longer gives `{ref_name}` the secret `{place}`, which this run began with. A rerun \
                 gets what it gives now"
            )),
        }
    }
}
