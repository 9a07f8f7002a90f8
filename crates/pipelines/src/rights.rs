//! What a pipeline gives a run. It follows from the run's trigger and today's file, and is worked out for each root.

use crate::{Pipeline, Result, Trigger};
use std::collections::BTreeSet;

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

    /// Today's value for all the run's `parameters` that know their secret by that place. It blocks.
    pub fn secret(&self, place: &str, parameters: &[String]) -> Result<String> {
        let Trigger { pipeline: name, ref_name, .. } = self.trigger;
        let pipeline =
            self.pipeline.ok_or_else(|| format!("the run's pipeline `{name}` has left the service's file"))?;
        let today = |parameter: &String| match pipeline.secrets.get(parameter).filter(|_| self.is_protected) {
            Some(today) => offshoot_run::secrets::read_text(today, &pipeline.folder),
            None => Err(format!(
                "the pipeline `{name}` no longer gives `{ref_name}` the secret `{place}` as `{parameter}`, which this run began \
                 with. A rerun gets what it gives now"
            )),
        };
        let is_plain_text = |name: &String| {
            !pipeline.secrets.contains_key(name) && pipeline.parameters.get(name).is_some_and(|text| text == place)
        };
        let values =
            parameters.iter().filter(|name| !is_plain_text(name)).map(today).collect::<Result<BTreeSet<_>>>()?;
        match Vec::from_iter(values).as_slice() {
            [value] => Ok(value.clone()),
            _ => Err(format!(
                "the pipeline `{name}` no longer gives one secret to `{}`, which shared `{place}` as this run began. A rerun gets \
                 what it gives now",
                parameters.join("` and `")
            )),
        }
    }
}
