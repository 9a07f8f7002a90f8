//! A replica's side of [a root that runs on a host](crate::root::hosted).

use super::Supervisor;
use crate::queue::rows;
use crate::root::Traces;
use crate::root::hosted::{Job, News, Order};
use crate::{Error, Result};
use offshoot_custody::{Cause, Driver, LOOK_PATIENCE, RETRY_PAUSE, RootEnd, SILENCE_MAX, StartMode};
use offshoot_orchestrator::{RootClient, Tether};
use std::io;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// Each try has this long, even after the deadline. The run's row gives the reason for a longer wait.
const SEARCH_TIME_MIN: Duration = Duration::from_secs(3);
/// A host that has no answer from the store for this long, while this replica has, is given up. After an outage of both,
/// its looks may hang for a while yet.
const CUT_OFF_MAX: Duration = LOOK_PATIENCE.saturating_add(Duration::from_secs(2));

/// A run's wait since a host last started a root for it. It has the run's deadline, and costs no resume.
#[derive(Default)]
pub(super) struct HostWait {
    waited: Duration,
    /// The last.
    refusal: Option<String>,
}

impl Supervisor {
    /// Says how the root ended. It never returns if the host is lost: only a new term can be sure that no root of this
    /// one starts later.
    pub(super) async fn run_on_host(&mut self, client: &RootClient, mode: StartMode) -> Result<RootEnd> {
        let (queue, release) = (self.queue.clone(), self.row.release.clone());
        self.traces_on_host = Some(Traces::default());
        let (host, mut tether) = match self.find_host(client, matches!(mode, StartMode::WindUp(_))).await {
            Ok(found) => found,
            Err(end) => return Ok(end),
        };
        let sent_at = Instant::now();
        // It is read only now, since thousands of runs may wait for places.
        let assignment = self.assignment(mode).await?;
        self.spend_again().await;
        let orchestrator_token = queue.engines.token()?;
        let crate::ServeOptions { upload_max, keep_for, .. } = queue.options;
        let job = Job { assignment, release, orchestrator_token, upload_max, keep_for, sent_at: offshoot_os::now() };
        let watch = async {
            tether.send(job).await?;
            if let Some(ended) = self.unless_cancelled(await_end(&mut tether, &queue.store_answered_at)).await {
                return ended;
            }
            _ = tether.send(Order::Cancel).await;
            await_end(&mut tether, &queue.store_answered_at).await
        };
        let (ended, id) = (watch.await, &self.row.run.id);
        match ended {
            Ok((how, traces)) => {
                let how = refusal(&how, &traces).map_or(how, |why| Err(Error::Unavailable(why)));
                if let Err(Error::Unavailable(why)) = &how {
                    log!("host {host:?} can't start the root of run {id}: {why}");
                    self.host_wait.refusal = Some(format!("host {host:?} has refused it: {why}"));
                    self.host_wait.waited += sent_at.elapsed() + RETRY_PAUSE;
                } else {
                    self.host_wait = HostWait::default();
                }
                self.roots.note_end(traces.is_guard_gone);
                self.traces_on_host = Some(traces);
                how.map(RootEnd::Exited)
            }
            Err(error) => {
                log!("lost touch with host {host:?}, which has the root of run {id}: {error}");
                loop {
                    self.change_row(rows::abandon).await;
                    self.refresh().await;
                }
            }
        }
    }

    /// A cancel ends the wait, unless the root `is_ending` anyway.
    async fn find_host(&mut self, client: &RootClient, is_ending: bool) -> Result<(String, Tether), RootEnd> {
        let (release, is_isolated) = (self.row.release.clone(), self.queue.options.teams.isolation.isolate);
        let (began, refusal) = (Instant::now(), self.host_wait.refusal.clone());
        let unplaced = |deadline, why| {
            RootEnd::Unplaced(format!("the run's root needs a host, and none took it within {deadline:?}: {why}"))
        };
        if let Some(refusal) = refusal.clone() {
            let deadline = self.deadline().await;
            if self.host_wait.waited >= deadline {
                self.host_wait.refusal = None;
                return Err(unplaced(deadline, refusal));
            }
            self.say_wait(Some(format!("a host for its root: {refusal}"))).await;
        }
        let mut find = std::pin::pin!(client.find_host(&release, is_isolated, refusal.is_none()));
        let mut patience = SEARCH_TIME_MIN;
        let found = loop {
            let search = timeout(patience, &mut find);
            match if is_ending { Some(search.await) } else { self.unless_cancelled(search).await } {
                None => break Err(RootEnd::NeverStarted),
                Some(Ok(found)) => break Ok(found),
                Some(Err(_)) => {}
            }
            let (deadline, why) = (self.deadline().await, client.obstacle(&release, is_isolated).await);
            patience = deadline.saturating_sub(self.host_wait.waited + began.elapsed());
            if patience.is_zero() {
                break Err(unplaced(deadline, why));
            }
            self.say_wait(Some(format!("a host for its root: {why}"))).await;
        };
        self.host_wait.waited += began.elapsed();
        if found.is_ok()
            && (refusal.is_some() || began.elapsed() >= SEARCH_TIME_MIN || self.row.run.waits_for.is_some())
        {
            self.say_wait(None).await;
        }
        found
    }

    async fn say_wait(&self, words: Option<String>) {
        self.change_row(move |db, row| rows::set_waits_for(db, row, words.as_deref())).await;
    }
}

/// Why the host had no room to begin.
fn refusal(how: &Result<String>, traces: &Traces) -> Option<String> {
    match (how, traces.ending.as_ref().filter(|_| !traces.has_begun)) {
        (Err(Error::FullDisk(why)), _) => Some(why.clone()),
        (_, Some(ending)) if ending.cause == Some(Cause::FullDisk) => Some(ending.outcome.message.clone()),
        _ => None,
    }
}

async fn await_end(
    tether: &mut Tether,
    store_answered_at: &watch::Sender<Instant>,
) -> io::Result<(Result<String>, Traces)> {
    let mut no_worse_at = Instant::now();
    loop {
        let news = timeout(SILENCE_MAX, tether.receive()).await.map_err(|_| io::Error::other("it is silent"))?;
        match news? {
            News::Ended { how, traces } => return Ok((how, *traces)),
            News::CutOff if store_answered_at.borrow().elapsed() < SILENCE_MAX => {}
            News::CutOff | News::Ping => no_worse_at = Instant::now(),
        }
        // The next term leaves the root alone, unless that holds still.
        if no_worse_at.elapsed() > CUT_OFF_MAX {
            return Err(io::Error::other("it can't reach the store"));
        }
    }
}
