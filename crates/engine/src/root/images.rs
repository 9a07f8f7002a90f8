//! Finds out for the core what an image's name stands for, and who runs it.

use crate::driver::Driver;
use offshoot_core::{ImageAnswer, Input, Settings};
use offshoot_orchestrator::{Client, ImageUse};
use std::time::Duration;
use tokio::runtime::Handle;

pub struct ImageFinder {
    runtime: Handle,
    is_ignoring: bool,
    /// How long the orchestrator has to answer, if the run has one.
    deadline: Option<Duration>,
}

impl ImageFinder {
    pub fn new(runtime: &Handle, settings: &Settings, is_ignoring: bool) -> Self {
        Self { runtime: runtime.clone(), is_ignoring, deadline: (!settings.single).then_some(settings.policy.deadline) }
    }

    /// It doesn't wait. `pinned` is what an earlier root found.
    pub fn find(&self, driver: Driver, client: &Client, name: String, pinned: Option<String>) {
        let is_ignoring = self.is_ignoring;
        let asked = self.deadline.filter(|_| !is_ignoring).map(|deadline| client.image_use(deadline));
        self.runtime.spawn(async move {
            let usage = if let Some(asked) = asked { asked.await } else { Ok(ImageUse::Commands) };
            let is_provided = usage != Ok(ImageUse::Commands);
            let reference = match usage {
                _ if is_ignoring => Ok(None),
                Err(why) => Err(why),
                _ if let Err(why) = offshoot_storage::confinement::check_registry(&name) => Err(why),
                Ok(ImageUse::Opaque) => Ok(Some(name.clone())),
                Ok(_) if pinned.is_some() => Ok(pinned),
                Ok(_) => offshoot_images::pin(&name).await.map(Some).map_err(|error| error.to_string()),
            };
            let reference = reference.map_err(|why| format!("the image `{name}` can't be had: {why}"));
            driver.hand_in([Input::Image { name, answer: ImageAnswer { reference, is_provided } }]);
        });
    }
}
