//! A replica's side of [a root that runs on a host](crate::root::hosted).

use super::Supervisor;
use crate::queue::rows;
use crate::root::Traces;
use crate::root::hosted::{Job, News, Order};
use crate::{Error, Result};
use offshoot_custody::{Driver, RootEnd, SILENCE_MAX, StartMode};
use offshoot_orchestrator::{RootClient, Tether};
use std::io;
use tokio::time::timeout;

impl Supervisor {
    /// Says how the root ended. It never returns if the host is lost: only a new term can be sure that no root of this
    /// one starts later.
    pub(super) async fn run_on_host(&mut self, client: &RootClient, mode: StartMode) -> Result<RootEnd> {
        let (queue, release) = (self.queue.clone(), self.row.release.clone());
        self.traces_on_host = Some(Traces::default());
        let find = client.find_host(&release, queue.options.teams.isolation.isolate, !self.was_refused_by_host);
        let found = if let StartMode::WindUp(_) = mode { Some(find.await) } else { self.unless_cancelled(find).await };
        let Some((host, mut tether)) = found else { return Ok(RootEnd::NeverStarted) };
        // It is read only now, since thousands of runs may wait for places.
        let assignment = self.assignment(mode).await?;
        self.spend_again().await;
        let orchestrator_token = queue.engines.token()?;
        let crate::ServeOptions { upload_max, keep_for, .. } = queue.options;
        let job = Job { assignment, release, orchestrator_token, upload_max, keep_for, sent_at: offshoot_os::now() };
        let watch = async {
            tether.send(job).await?;
            if let Some(ended) = self.unless_cancelled(await_end(&mut tether)).await {
                return ended;
            }
            _ = tether.send(Order::Cancel).await;
            await_end(&mut tether).await
        };
        let (ended, id) = (watch.await, &self.row.run.id);
        match ended {
            Ok((how, traces)) => {
                if let Err(Error::Unavailable(why)) = &how {
                    log!("host {host:?} can't start the root of run {id}: {why}");
                    self.was_refused_by_host = true;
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
}

async fn await_end(tether: &mut Tether) -> io::Result<(Result<String>, Traces)> {
    loop {
        let news = timeout(SILENCE_MAX, tether.receive()).await.map_err(|_| io::Error::other("it is silent"))?;
        if let News::Ended { how, traces } = news? {
            return Ok((how, *traces));
        }
    }
}
