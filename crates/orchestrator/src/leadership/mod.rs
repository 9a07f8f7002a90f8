//! One of several orchestrators leads, and the others stand by. This carries the [`election`] out in a bucket.

mod election;

use election::{Election, Step};
use offshoot_s3::{Object, Task};
use std::io;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// A renewal that hangs is given up in time for another.
const ROUND_TIME_MAX: Duration = Duration::from_secs(2);
/// Timers stand still while a machine sleeps, and leases don't.
const RECHECK_PERIOD: Duration = Duration::from_millis(100);

/// Until when this orchestrator may act, on [`offshoot_os::now`].
#[derive(Clone)]
pub(crate) struct Mandate(watch::Receiver<Duration>);

impl Mandate {
    pub fn holds(&self) -> bool {
        offshoot_os::now() < *self.0.borrow()
    }

    pub async fn gained(&mut self) {
        if self.0.wait_for(|until| offshoot_os::now() < *until).await.is_err() {
            std::future::pending().await
        }
    }

    pub async fn lost(&self) {
        while self.holds() {
            sleep(RECHECK_PERIOD).await;
        }
    }
}

pub(crate) struct Candidate {
    object: Object,
    identity: String,
    election: Election,
    leads_until: watch::Sender<Duration>,
}

enum Failure {
    Passing(String),
    Lasting(String),
}

impl Candidate {
    /// Fails unless the store keeps to the conditions of writes.
    pub async fn new(url: &str, identity: String) -> io::Result<Self> {
        let url = url.to_owned();
        let (object, keeps_conditions) = in_store(async move {
            let object = Object::parse(&url)?.below("lease")?;
            let probe = object.parent().below("probe")?;
            probe.write([]).await?;
            let ignores = probe.write_if_new([]).await? || probe.write_if_unchanged([], "\"0\"".into()).await?;
            Ok((object, !ignores))
        })
        .await
        .map_err(|error| io::Error::other(format!("cannot use --leader-lease: {error}")))?;
        if !keeps_conditions {
            return Err(io::Error::other(
                "cannot use --leader-lease: its server ignores `If-Match` or `If-None-Match`",
            ));
        }
        let election = Election::new(crate::transport::random()?, identity.clone());
        Ok(Self { object, identity, election, leads_until: watch::Sender::default() })
    }

    pub fn mandate(&self) -> Mandate {
        Mandate(self.leads_until.subscribe())
    }

    /// Takes the lease when it can, and renews it. Returns only why this orchestrator should never lead.
    pub async fn campaign(&mut self) -> io::Error {
        let mut was_failing = false;
        loop {
            let outcome = self.round().await;
            match &outcome {
                Err(Failure::Lasting(why)) => return io::Error::other(why.clone()),
                Err(Failure::Passing(why)) if !was_failing => {
                    log!("cannot reach the lease, and will keep trying: {why}")
                }
                _ => {}
            }
            was_failing = outcome.is_err();
            sleep(self.election.pause(offshoot_os::now())).await;
        }
    }

    /// Ends the mandate, and then gives the lease up. If that fails, a standby waits it out.
    pub async fn resign(&mut self) {
        self.election.resign();
        self.leads_until.send_replace(self.election.leads_until());
        _ = self.round().await;
    }

    /// Resigns, and becomes a new candidate.
    pub async fn start_over(&mut self) -> io::Result<()> {
        self.resign().await;
        self.election = Election::new(crate::transport::random()?, self.identity.clone());
        Ok(())
    }

    async fn round(&mut self) -> Result<(), Failure> {
        let silence = |_| Failure::Passing(crate::transport::silence(ROUND_TIME_MAX).to_string());
        timeout(ROUND_TIME_MAX, self.read_and_write()).await.map_err(silence)?
    }

    async fn read_and_write(&mut self) -> Result<(), Failure> {
        let passing = |error: offshoot_s3::Error| Failure::Passing(error.to_string());
        let object = self.object.clone();
        let (etag, content) = in_store(async move { object.read_with_etag().await }).await.map_err(passing)?.unzip();
        let lease = content.map(|content| serde_json::from_slice(&content)).transpose();
        let lease = lease.map_err(|_| Failure::Lasting(format!("`{}` isn't an orchestrator's lease", self.object)))?;
        let content = match self.election.handle_read(offshoot_os::now(), lease) {
            Step::Wait => return Ok(()),
            Step::Write(lease) => [serde_json::to_vec(&lease).expect("a lease is plain data").into()],
            Step::Mismatch => {
                let why = "the orchestrator that holds this --leader-lease has another key or token: give all the same";
                return Err(Failure::Lasting(why.into()));
            }
        };
        let object = self.object.clone();
        let write = async move {
            match etag {
                Some(etag) => object.write_if_unchanged(content, etag).await,
                None => object.write_if_new(content).await,
            }
        };
        if in_store(write).await.map_err(passing)? {
            self.election.handle_written();
            self.leads_until.send_replace(self.election.leads_until());
        }
        Ok(())
    }
}

async fn in_store<T: Send + 'static>(
    work: impl Future<Output = offshoot_s3::Result<T>> + Send + 'static,
) -> offshoot_s3::Result<T> {
    Task::spawn(work)?.await
}
