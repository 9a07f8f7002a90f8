//! A host's side of [the roots that it runs for services](super::hosted).
//!
//! Each root has a *stay*: a folder that is laid out like a service's data folder, and is removed when the root has ended.

use super::hosted::{Job, News, Order, PING_PERIOD};
use super::lookouts::Lookouts;
use super::{NEVER_STARTED, Resumption, Root, Site, StartMode, Traces, remains};
use crate::folder::RunFolder;
use crate::queue::{Uploads, persist};
use crate::room::Room;
use crate::{Error, Result, blocking, random_hex, reports, reuse};
use futures::FutureExt;
use futures::future::BoxFuture;
use offshoot_core::Status;
use offshoot_orchestrator::protocol::VERSION;
use offshoot_orchestrator::{HostOptions, RootKeeper, RootTicket, Tether};
use offshoot_run::term::Term;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::Write;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};

const STARTS_AT_ONCE_MAX: usize = 128;
const JOB_WAIT_MAX: Duration = Duration::from_secs(30);
const STAY_FILE: &str = "stay.json";
const REMAINS: &str = "ended";

#[derive(Debug)]
struct Keeper {
    options: HostOptions,
    data: PathBuf,
    room: Room,
    _lock: File,
    executable: PathBuf,
    starts: Semaphore,
    lookouts: Lookouts,
}

/// What the next agent needs, to see a root out.
#[derive(Clone, Serialize, Deserialize)]
struct Stay {
    #[serde(skip)]
    path: PathBuf,
    id: String,
    term: Term,
    prefix: String,
    is_first: bool,
    keep_for: Duration,
}

impl Stay {
    fn folder(&self) -> RunFolder {
        RunFolder::in_service(&self.path, &self.id)
    }
}

/// `None` for a host without `--roots`.
pub fn root_keeper(options: &HostOptions) -> Result<Option<Arc<dyn RootKeeper>>> {
    let Some(scratch) = options.roots.and(options.scratch.as_ref()) else { return Ok(None) };
    let (data, _lock) = crate::start::lock_data(&scratch.join("roots"), "host")?;
    let (executable, starts) = (crate::start::executable()?, Semaphore::new(STARTS_AT_ONCE_MAX));
    Ok(Some(Arc::new(Keeper {
        options: options.clone(),
        room: Room::new(&data),
        data,
        _lock,
        executable,
        starts,
        lookouts: Lookouts::default(),
    })))
}

impl RootKeeper for Keeper {
    fn keep(self: Arc<Self>, ticket: RootTicket, listen: IpAddr) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            let greet = async {
                let mut tether = Tether::dial(&ticket).await?;
                timeout(JOB_WAIT_MAX, tether.receive()).await?.map(|job| (tether, job))
            };
            match greet.await {
                Ok((tether, job)) => self.serve(tether, job, listen).await,
                Err(error) => log!("cannot get a root's run from the replica at {}: {error}", ticket.address.ip()),
            }
        })
    }

    fn adopt(self: Arc<Self>) -> Vec<BoxFuture<'static, ()>> {
        tokio::spawn(remains::keep_sweeping(self.data.join(REMAINS)));
        let stays = self.data.join("runs").read_dir().into_iter().flatten().flatten();
        stays.map(|entry| self.clone().see_out(entry.path()).boxed()).collect()
    }
}

impl Keeper {
    async fn serve(self: Arc<Self>, mut tether: Tether, job: Job, listen: IpAddr) {
        let (cancel, path) = (Notify::new(), random_hex(8).map(|name| self.data.join("runs").join(name)));
        let prefix = job.assignment.prefix.clone().unwrap_or_default();
        let keep_in_touch = async {
            while tether.send(if self.lookouts.is_cut_off(&prefix) { News::CutOff } else { News::Ping }).await.is_ok() {
                match timeout(PING_PERIOD, tether.receive()).await {
                    Ok(Ok(Order::Cancel)) => cancel.notify_one(),
                    Ok(Err(_)) => break,
                    Err(_) => {}
                }
            }
            std::future::pending().await
        };
        let ended = tokio::select! {
            ended = async { self.run(job, path.clone()?, listen, &cancel).await } => ended,
            ended = keep_in_touch => ended,
        };
        let (how, traces) = ended.unwrap_or_else(|error| (Err(error), Traces::default()));
        if tether.send(News::Ended { how, traces: traces.into() }).await.is_ok() {
            // To hang up with an order unread could lose the news.
            _ = timeout(PING_PERIOD, async { while tether.receive::<Order>().await.is_ok() {} }).await;
        }
        if let Ok(path) = path {
            remove(path).await;
        }
    }

    async fn run(
        self: &Arc<Self>,
        mut job: Job,
        path: PathBuf,
        listen: IpAddr,
        cancel: &Notify,
    ) -> Result<(Result<String>, Traces)> {
        job.assignment.silences.iter_mut().for_each(|it| *it = it.received(job.sent_at, offshoot_os::now()));
        let assignment = &job.assignment;
        let (term, prefix) = (assignment.term.clone().zip(assignment.prefix.clone()))
            .ok_or_else(|| Error::Invalid("a host can't run a root whose state isn't in a bucket".into()))?;
        let is_ending = matches!(assignment.mode, StartMode::WindUp(_));
        let watch = self.lookouts.join(&prefix, &self.data).await?;
        if self.room.is_full().await {
            return Err(Error::Unavailable("its disk is full".into()));
        }
        let stay = Stay {
            path,
            id: assignment.id.clone(),
            term,
            prefix,
            keep_for: job.keep_for,
            is_first: matches!(assignment.mode, StartMode::Begin),
        };
        let resumption = match assignment.mode {
            StartMode::Resume => tokio::select! {
                biased;
                () = cancel.notified() => return Ok((Ok(NEVER_STARTED.into()), Traces::default())),
                turn = Resumption::await_turn() => Some(turn),
            },
            _ => None,
        };
        let started = {
            let (keeper, stay, bulletin) = (self.clone(), stay.clone(), watch.bulletin.clone());
            let _permit = self.starts.acquire().await;
            blocking(move || keeper.start(job, &stay, listen, bulletin)).await
        };
        resumption.into_iter().for_each(|it| it.end_once_begun(stay.folder()));
        let mut is_guard_gone = false;
        let wait = async {
            let (mut root, folder) = (started?, stay.folder());
            let how = tokio::select! {
                how = root.wait() => how,
                () = cancel.notified() => root.cancel(&folder, is_ending).await,
            };
            is_guard_gone = root.outwait_guard().await;
            Ok(how)
        };
        let how = wait.await;
        Ok((how, Traces { is_guard_gone, ..save_remains(&self.data, &stay).await }))
    }

    fn start(&self, mut job: Job, stay: &Stay, listen: IpAddr, bulletin: PathBuf) -> Result<Root> {
        let refuse = |why: &str| Error::Unavailable(why.into());
        match (&mut job.assignment.confinement, self.options.isolation.exposed()) {
            (None, None) => {}
            // The service's folders aren't this machine's.
            (Some(confinement), Some(exposed)) => {
                confinement.places.retain(|place| !Path::new(place).is_absolute());
                confinement.exposed = exposed;
            }
            _ => return Err(refuse("it and the service differ in --isolate")),
        }
        let program = match &*job.release {
            VERSION => offshoot_os::follow_program(&self.executable),
            other => self.options.releases.other(other).ok_or_else(|| refuse("it lacks the run's release"))?,
        };
        let token_file = stay.path.join("orchestrator.token");
        let prepare = || {
            offshoot_os::create_private_dir(&stay.path)?;
            let mut token = offshoot_os::private_file_options().write(true).create_new(true).open(&token_file)?;
            token.write_all(job.orchestrator_token.as_bytes())?;
            fs::write(stay.path.join(STAY_FILE), serde_json::to_vec(stay)?)
        };
        prepare().map_err(|error| refuse(&format!("cannot make the run's folder: {error}")))?;
        job.assignment.start(&Site {
            folder: stay.folder(),
            program: &program,
            release: &job.release,
            uploads: &Uploads::at(&stay.path, Some(&stay.prefix), job.upload_max)?,
            orchestrator: &self.options.url,
            token_file: &token_file,
            listen,
            default_cache: self.data.join("cache"),
            host_scratch: self.data.parent().map(Path::to_owned),
            pass_env: &self.options.pass_env,
            hides_gpus: !self.options.gpu_devices.is_empty(),
            bulletin: Some(bulletin),
            shared_paths: &[],
            may_have_begun: false,
        })
    }

    async fn see_out(self: Arc<Self>, path: PathBuf) {
        if let Some(stay) = fs::read(path.join(STAY_FILE)).ok().and_then(|json| serde_json::from_slice(&json).ok()) {
            let stay = Stay { path: path.clone(), ..stay };
            let find = || {
                let folder = stay.folder();
                blocking(move || Root::find(&folder))
            };
            if let Some(mut root) = persist(find).await {
                let _watch = self.lookouts.join(&stay.prefix, &self.data).await;
                root.wait().await;
            }
            save_remains(&self.data, &stay).await;
        }
        remove(path).await;
    }
}

async fn save_remains(data: &Path, stay: &Stay) -> Traces {
    let (folder, state) = (stay.folder(), &stay.term.state);
    reports::send_rest(&folder, state, Some(&stay.term)).await;
    let traces = Traces::read(folder.clone()).await;
    let has_succeeded = traces.ending.as_ref().is_some_and(|ending| ending.outcome.status == Status::Succeeded);
    reuse::save_soon(folder, state.clone(), has_succeeded && traces.has_begun && !stay.is_first).await;
    let (all, stay) = (data.join(REMAINS), stay.clone());
    let keep = move || {
        remains::keep(&all, &stay.id, &stay.folder(), stay.keep_for).map_err(Error::cannot("keep a run's test reports"))
    };
    _ = blocking(keep).await.inspect_err(|error| log!("{error}"));
    traces
}

/// A dead root's commands may write there for a moment longer.
async fn remove(path: PathBuf) {
    for pause in [1, 10, 0].map(Duration::from_secs) {
        let path = path.clone();
        match blocking(move || offshoot_filetree::remove_tree(&path).map_err(Error::cannot("remove a root's folder")))
            .await
        {
            Ok(()) => return,
            Err(error) if pause.is_zero() => log!("{error}"),
            Err(_) => sleep(pause).await,
        }
    }
}
