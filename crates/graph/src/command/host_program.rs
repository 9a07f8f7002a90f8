//! The programs that a command takes from its machine.

use super::CommandSpec;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HostProgram {
    pub name: Bytes,
    /// The `PATH` of its `env`, if that has one.
    pub path: Option<Bytes>,
}

impl CommandSpec {
    /// One for each step, unless that is a script or runs in an image.
    pub fn host_programs(&self) -> Vec<HostProgram> {
        let steps = [&self.argv].into_iter().chain(&self.later_steps).enumerate();
        let program = |(step, argv): (usize, &Vec<Bytes>)| {
            let mut env = self.env.iter().chain(self.step_settings.get(step).into_iter().flat_map(|it| &it.env));
            let path = env.rfind(|(name, _)| name == "PATH").map(|(_, path)| path.clone());
            HostProgram { name: argv.first().cloned().unwrap_or_default(), path }
        };
        steps.filter(|(step, _)| self.image.is_none() && !self.scripts.contains(step)).map(program).collect()
    }
}
