//! What one of `steps` has of its own, and whether it runs.

use super::kinds::held::{self, FromValue};
use crate::{CommandSpec, Value};
use bytes::Bytes;
use serde::Serialize;
use std::time::Duration;

/// After which of the earlier steps' results a step runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum When {
    Succeeded,
    Failed,
    Always,
}

impl When {
    pub fn from_name(name: &[u8]) -> Option<Self> {
        match name {
            b"succeeded" => Some(Self::Succeeded),
            b"failed" => Some(Self::Failed),
            b"always" => Some(Self::Always),
            _ => None,
        }
    }
}

/// How the steps so far have gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Sound,
    /// One had a status other than 0, which was accepted only because none is checked.
    Flawed,
    /// One has failed the command.
    Failed,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct StepSettings {
    /// Its `if`.
    pub is_wanted: bool,
    pub when: Option<When>,
    pub env: held::Variables,
    /// The names in `env` whose value is a `Secret`.
    pub secrets: Vec<String>,
    pub timeout: Option<Duration>,
}

/// From a record with the fields in their order here.
impl FromValue for StepSettings {
    fn from_value(value: &Value) -> Self {
        let [is_wanted, when, env, secrets, timeout] = value.as_slice() else { unreachable!("it has five fields") };
        Self {
            is_wanted: is_wanted.as_bool(),
            when: When::from_name(when.as_bytes()),
            env: Vec::from_value(env),
            secrets: Vec::from_value(secrets),
            timeout: timeout.as_slice().first().map(Value::as_duration),
        }
    }
}

/// Steps are counted from 0. A number past the last stands for a program with only the command's settings.
impl CommandSpec {
    /// A later variable replaces an earlier one of its name.
    pub fn env_of(&self, step: usize) -> Vec<(String, Bytes)> {
        let given = self.env.iter().chain(self.step_settings.get(step).into_iter().flat_map(|own| &own.env));
        self.saved.into_iter().flat_map(|saved| saved.variables()).chain(given.cloned()).collect()
    }

    pub fn timeout_of(&self, step: usize) -> Option<Duration> {
        self.step_settings.get(step).and_then(|own| own.timeout).or(self.timeout)
    }

    pub fn reason_to_skip(&self, step: usize, standing: Standing) -> Option<&'static str> {
        let own = self.step_settings.get(step);
        match (own.and_then(|own| own.when), standing) {
            _ if own.is_some_and(|own| !own.is_wanted) => Some("its `if` is false"),
            (Some(When::Failed), Standing::Sound) => Some("no step has failed"),
            (Some(When::Succeeded), Standing::Flawed) | (Some(When::Succeeded) | None, Standing::Failed) => {
                Some("an earlier step has failed")
            }
            _ => None,
        }
    }

    /// The one that reads `stdin` and `pipes`, which is the first to run.
    pub fn fed_step(&self) -> usize {
        (0..self.step_settings.len()).find(|&step| self.reason_to_skip(step, Standing::Sound).is_none()).unwrap_or(0)
    }

    /// Whether a step after this one runs even if the command has failed.
    pub fn goes_on_after(&self, step: usize) -> bool {
        (step + 1..self.step_settings.len()).any(|later| self.reason_to_skip(later, Standing::Failed).is_none())
    }
}
