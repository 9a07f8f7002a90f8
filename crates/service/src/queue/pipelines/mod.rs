//! Gives [pipelines](offshoot_pipelines) this service's queue. Their runs are accepted as any other, and then only watched.

mod boards;
mod heads;
mod intake;
mod polling;
mod receipts;
mod rights;
mod sending;
mod statuses;
mod submitting;

pub use boards::note_expiry;
pub use heads::{forget_heads, note_ending};
pub use intake::Intake;
pub use statuses::tell_forge;

use super::Queue;
use crate::{Error, Result, ServeOptions, blocking, client, isolation};
use offshoot_pipelines::{Page, Pipeline, Trigger};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio::sync::Notify;

const FORK_NEEDS_ISOLATION: &str = "a fork's pull request runs only at a service with --isolate";

pub struct Pipelines {
    file: PathBuf,
    loaded: Mutex<Loaded>,
    /// So that an older edition never replaces a newer one.
    reloading: tokio::sync::Mutex<()>,
    /// By a pipeline's key.
    desks: Mutex<HashMap<String, Arc<Desk>>>,
    /// Raised when a board may have come to owe a status.
    owed: Notify,
}

/// What this replica has at hand for one pipeline. No decision rests on it.
#[derive(Default)]
struct Desk {
    /// Whoever fetches into its mirror holds it.
    turn: Arc<tokio::sync::Mutex<()>>,
    pages: tokio::sync::Mutex<Vec<Page>>,
    failed_hooks: Notify,
}

#[derive(Default)]
struct Loaded {
    /// The last that was sound.
    text: Option<String>,
    pipelines: Vec<Arc<Pipeline>>,
    /// By origin.
    clients: HashMap<String, reqwest::Client>,
    complaint: Option<String>,
}

/// The file as it was at one moment.
struct Edition {
    text: String,
    pipelines: Vec<Arc<Pipeline>>,
}

impl Pipelines {
    pub fn of(options: &ServeOptions) -> Result<Option<Self>> {
        let Some(file) = &options.pipelines else { return Ok(None) };
        let file = std::path::absolute(file).map_err(Error::cannot("find the --pipelines"))?;
        let pipelines = Self {
            file,
            loaded: Default::default(),
            reloading: Default::default(),
            desks: Default::default(),
            owed: Notify::new(),
        };
        pipelines.read(options).map_err(Error::Invalid)?.into_iter().for_each(|edition| pipelines.adopt(edition));
        Ok(Some(pipelines))
    }

    /// `None` if the file hasn't changed. It blocks.
    fn read(&self, options: &ServeOptions) -> Result<Option<Edition>, String> {
        let text = std::fs::read_to_string(&self.file)
            .map_err(|error| format!("cannot read `{}`: {error}", self.file.display()))?;
        if self.loaded.lock().text.as_ref() == Some(&text) {
            return Ok(None);
        }
        let judge = |pipeline: &Pipeline, earlier: &[Pipeline]| judge(options, &self.file, pipeline, earlier);
        let pipelines = offshoot_pipelines::parse(&text, &self.file, &isolation::names_of_place, &judge)?;
        Ok(Some(Edition { text, pipelines: pipelines.into_iter().map(Arc::new).collect() }))
    }

    fn adopt(&self, Edition { text, pipelines }: Edition) {
        let mut loaded = self.loaded.lock();
        (loaded.text, loaded.pipelines) = (Some(text), pipelines);
    }

    fn all(&self) -> Vec<Arc<Pipeline>> {
        self.loaded.lock().pipelines.clone()
    }

    fn client(&self, pipeline: &Pipeline) -> Result<reqwest::Client> {
        let url = pipeline.api_url.as_ref().ok_or_else(|| Error::Failed("the pipeline has no `api_url`".into()))?;
        let (origin, mut loaded) = (url.origin().ascii_serialization(), self.loaded.lock());
        if !loaded.clients.contains_key(&origin) {
            // A time-out doesn't drop an HTTP/2 connection, so one that has stalled would be used for ever.
            let builder =
                client::builder_for(url, None)?.redirect(reqwest::redirect::Policy::none()).pool_max_idle_per_host(0);
            loaded.clients.insert(origin.clone(), builder.build().map_err(Error::cannot("use a forge"))?);
        }
        Ok(loaded.clients[&origin].clone())
    }

    fn desk(&self, pipeline: &Pipeline) -> Arc<Desk> {
        self.desks.lock().entry(pipeline.key()).or_default().clone()
    }

    async fn turn(&self, pipeline: &Pipeline) -> tokio::sync::OwnedMutexGuard<()> {
        self.desk(pipeline).turn.clone().lock_owned().await
    }
}

fn judge(options: &ServeOptions, file: &Path, pipeline: &Pipeline, earlier: &[Pipeline]) -> Result<(), String> {
    let all = || earlier.iter().chain([pipeline]);
    if !pipeline.places.is_empty() && !options.teams.isolation.isolate {
        return Err("`allow` needs a service with --isolate".into());
    }
    let keys = all().flat_map(Pipeline::key_files).map(|path| ("file with a pipeline's key", path));
    let places = Vec::from_iter(all().flat_map(|it| it.places.clone()));
    isolation::check_more_grants(options, keys.chain([("--pipelines", file.into())]).collect(), &places)
        .map_err(|it| it.to_string())
}

impl Queue {
    /// As the file has it at this moment.
    pub async fn pipeline_named(self: &Arc<Self>, name: &str) -> Option<Arc<Pipeline>> {
        self.reload_pipelines().await;
        self.pipelines.as_ref()?.all().into_iter().find(|pipeline| pipeline.name == name)
    }

    pub fn all_pipelines(&self) -> Vec<Arc<Pipeline>> {
        self.pipelines.iter().flat_map(Pipelines::all).collect()
    }

    fn pipeline_keyed(&self, key: &str) -> Option<Arc<Pipeline>> {
        self.all_pipelines().into_iter().find(|pipeline| pipeline.key() == key)
    }

    /// A bad file leaves the pipelines as they were. So does any before the service knows its teams.
    async fn reload_pipelines(self: &Arc<Self>) {
        let (Some(pipelines), Some(teams)) = (&self.pipelines, self.teams.get()) else { return };
        let (_turn, queue) = (pipelines.reloading.lock().await, self.clone());
        let reload = async {
            let read = blocking(move || queue.pipelines()?.read(&queue.options).map_err(Error::Invalid));
            let Some(edition) = read.await? else { return Ok(()) };
            teams.admit(&edition.pipelines, self).await?;
            pipelines.adopt(edition);
            log!("the pipelines in `{}` have changed", pipelines.file.display());
            Ok(())
        };
        let complaint = reload.await.err().map(|error: Error| error.to_string());
        let earlier = std::mem::replace(&mut pipelines.loaded.lock().complaint, complaint.clone());
        complaint.iter().filter(|_| earlier != complaint).for_each(|why| log!("the earlier pipelines stay: {why}"));
    }

    fn pipelines(&self) -> Result<&Pipelines> {
        self.pipelines.as_ref().ok_or_else(|| Error::Conflict("this service has no --pipelines".into()))
    }

    /// Its name may since have gone to another repository or team, which gives it nothing.
    pub(super) fn pipeline_of(&self, trigger: &Trigger, team: &str) -> Result<Arc<Pipeline>> {
        let is_its = |it: &Arc<Pipeline>| {
            it.name == trigger.pipeline && it.repository == trigger.repository && it.team() == team
        };
        let gone = || Error::Conflict(format!("the run's pipeline `{}` has left the service's file", trigger.pipeline));
        self.pipelines()?.all().into_iter().find(is_its).ok_or_else(gone)
    }

    /// Why no root of such a run may start here.
    pub(super) fn bar_to(&self, trigger: Option<&Trigger>) -> Option<String> {
        (trigger?.is_fork && !self.options.teams.isolation.isolate).then(|| FORK_NEEDS_ISOLATION.into())
    }

    /// Besides what the program says.
    pub async fn check_approver(&self, id: &str, name: &str) -> Result {
        let run = self.run(id).await?;
        let Some(trigger) = run.trigger.filter(|trigger| trigger.is_protected) else { return Ok(()) };
        match &self.pipeline_of(&trigger, &run.team)?.approvers {
            Some(names) if names.iter().all(|approver| approver != name) => Err(Error::Conflict(format!(
                "`{name}` isn't among the `approvers` of the pipeline `{}`",
                trigger.pipeline
            ))),
            _ => Ok(()),
        }
    }
}
