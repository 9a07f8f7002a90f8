//! Engines as pods. It uses five calls of the API: create, delete, list and watch for pods, and create for secrets.

mod api;
mod fate;
mod labels;
mod pod;
mod refusal;

use super::remote::{Provider, Refusal, Remote};
use super::{Key, Launch};
use crate::protocol::VERSION;
use api::Api;
use fate::{Fate, fate};
use reqwest::Method;
use serde_json::Value;
use std::collections::HashSet;
use std::io;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Keeps each answer to a few megabytes.
const PAGE_PODS_MAX: &str = "500";
/// The server ends each watch after this. Listing again then also finds pods whose deletion failed.
const WATCH_TIME: Duration = Duration::from_secs(120);
const RELIST_PAUSE: Duration = Duration::from_secs(1);
/// The API server stores no object over 1.5 MiB.
const EVENT_BYTES_MAX: usize = 8 << 20;
const VERSION_MARK: &str = "{version}";

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Kubernetes")]
pub struct KubernetesOptions {
    /// The image for engines whose `on` names none. It needs `offshoot` on its PATH. `{version}` stands for the run's release
    #[arg(long, required_if_eq("backend", "kubernetes"))]
    pub image: Option<String>,
    /// The API server
    #[arg(long, value_name = "URL", default_value = "https://kubernetes.default.svc")]
    pub kube_url: String,
    /// A folder with the files `token`, `ca.crt` and `namespace`
    #[arg(long, value_name = "DIR", default_value = "/var/run/secrets/kubernetes.io/serviceaccount")]
    pub kube_account: PathBuf,
    /// A pod, in JSON, that every engine's pod starts from
    #[arg(long, value_name = "FILE")]
    pub pod_template: Option<PathBuf>,
}

pub(crate) struct Kubernetes {
    api: Api,
    image: String,
    template: Value,
    listen: Option<IpAddr>,
}

impl Kubernetes {
    pub fn new(options: &KubernetesOptions, listen: Option<IpAddr>) -> io::Result<Self> {
        let image = options.image.clone().ok_or_else(|| io::Error::other("the kubernetes back end needs --image"))?;
        let template = match &options.pod_template {
            None => Value::Object(Default::default()),
            Some(path) => Value::Object(
                serde_json::from_str(&api::read_text(path)?)
                    .map_err(|error| io::Error::other(format!("{} is not a pod in JSON: {error}", path.display())))?,
            ),
        };
        Ok(Self { api: Api::new(&options.kube_url, &options.kube_account)?, image, template, listen })
    }

    /// The namespace's rules aren't read, which would take more rights. Each sizing is tried until one is admitted.
    async fn create_pod(&self, launch: &Launch) -> Result<Value, Refusal> {
        let (mut reasons, image) = (Vec::new(), self.image.replace(VERSION_MARK, &launch.version));
        for sizing in pod::SIZINGS {
            match self.api.create("pods", &pod::pod(&self.template, launch, &image, sizing)).await {
                Err(Refusal::Lasting(reason)) if !reasons.contains(&reason) => reasons.push(reason),
                Err(Refusal::Lasting(_)) => {}
                outcome => return outcome,
            }
        }
        Err(Refusal::Lasting(reasons.join("; sized otherwise, ")))
    }
}

impl Provider for Kubernetes {
    fn forbids(&self, Launch { needs, version, .. }: &Launch) -> Option<String> {
        if version != VERSION && !self.image.contains(VERSION_MARK) {
            return Some(format!(
                "the run is Offshoot {version}, but the orchestrator is Offshoot {VERSION}, and its --image has no {VERSION_MARK}"
            ));
        }
        if needs.image.is_some() && !self.template["spec"]["containers"][0]["envFrom"].is_null() {
            let why =
                "commands in an `image` would get all of the pod template's `envFrom`: name its variables in `env`";
            return Some(why.into());
        }
        labels::fault(needs)
    }

    /// The pod comes first and owns the secret, so Kubernetes removes both however the orchestrator ends.
    async fn create(&self, launch: &Launch) -> Result<(), Refusal> {
        let pod = self.create_pod(launch).await?;
        let secret = pod::secret(launch, self.listen, &pod).map_err(|error| error.to_string())?;
        self.api.create("secrets", &secret).await.map(drop)
    }

    /// With no grace at all, the pod's room would go to another while its node is still stopping it.
    async fn destroy(&self, key: Key) -> Result<(), String> {
        let request = self.api.request(Method::DELETE, &format!("pods/{key}?gracePeriodSeconds=1"))?;
        self.api.call_if_found(request).await
    }
}

impl Remote<Kubernetes> {
    /// Gives the version to watch from.
    pub async fn list(self: &Arc<Self>) -> Result<String, String> {
        let (api, began) = (&self.provider.api, Instant::now());
        let (mut keys, mut next) = (HashSet::new(), String::new());
        loop {
            let query = [("labelSelector", pod::SELECTOR), ("limit", PAGE_PODS_MAX), ("continue", &next)];
            let page = api.call(api.request(Method::GET, "pods")?.query(&query)).await?;
            keys.extend(page["items"].as_array().into_iter().flatten().filter_map(|pod| self.observe(pod, false)));
            next = page["metadata"]["continue"].as_str().unwrap_or_default().to_owned();
            if next.is_empty() {
                self.listed(began, &keys);
                return Ok(page["metadata"]["resourceVersion"].as_str().unwrap_or_default().to_owned());
            }
        }
    }

    pub async fn keep_watching(self: Arc<Self>, version: String) {
        let (mut version, mut last_error) = (Ok(version), None);
        loop {
            let error = match version {
                Ok(version) => self.watch(&version).await.err(),
                Err(error) => Some(error),
            };
            error.iter().filter(|_| error != last_error).for_each(|error| log!("cannot watch pods: {error}"));
            last_error = error;
            sleep(RELIST_PAUSE).await;
            version = self.list().await;
        }
    }

    async fn watch(self: &Arc<Self>, version: &str) -> Result<(), String> {
        let (api, seconds) = (&self.provider.api, WATCH_TIME.as_secs().to_string());
        let query = [
            ("labelSelector", pod::SELECTOR),
            ("watch", "1"),
            ("resourceVersion", version),
            ("timeoutSeconds", &seconds),
        ];
        let mut response =
            api.send(api.request(Method::GET, "pods")?.query(&query).timeout(WATCH_TIME + api::CALL_TIME_MAX)).await?;
        let mut pending = Vec::new();
        while let Some(chunk) = response.chunk().await.map_err(api::describe)? {
            pending.extend_from_slice(&chunk);
            let whole = pending.iter().rposition(|byte| *byte == b'\n').map_or(0, |end| end + 1);
            for event in serde_json::Deserializer::from_slice(&pending[..whole]).into_iter::<Value>() {
                let event = event.map_err(|error| error.to_string())?;
                if event["type"] == "ERROR" {
                    return Err(event["object"]["message"].to_string());
                }
                self.observe(&event["object"], event["type"] == "DELETED");
            }
            pending.drain(..whole);
            if pending.len() > EVENT_BYTES_MAX {
                return Err("an event is over 8 MiB".to_owned());
            }
        }
        Ok(())
    }

    fn observe(self: &Arc<Self>, pod: &Value, deleted: bool) -> Option<Key> {
        let key = Key::from_name(pod["metadata"]["name"].as_str()?)?;
        // One that is being deleted needs no taking over.
        if !deleted && pod["metadata"]["deletionTimestamp"].is_null() {
            self.seen(key, || pod::needs(pod));
        }
        match fate(pod, deleted) {
            Fate::Alive => {}
            Fate::Unaccounted(reason) => self.lost_track(key, reason),
            Fate::Ended(reason) => self.ended(key, reason),
        }
        Some(key)
    }
}
