//! Moves runs from a service whose machine is gone to another that shares its `--state` prefix.
//!
//! Each service keeps rewriting a *roll* of its running runs there. Another that sees a roll stay the same for long
//! enough, by its own clock, names itself each run's *heir* with a write that only one can make, and resumes the run.
//! A wrong guess costs only time, since the run's state fences the earlier root.

use super::rows::{self, Owner, Row};
use super::{Queue, Request, check_holds_run};
use crate::model::{RunStatus, TakeOver};
use crate::tokens::{ensure_token_file, read_tokens};
use crate::{Error, Result, blocking, random_hex};
use offshoot_s3::notes;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// How often a roll is rewritten when nothing has changed, and how often the others are read.
const ROLL_PERIOD: Duration = Duration::from_secs(2);
/// However often runs start and end.
const REWRITE_PAUSE: Duration = Duration::from_millis(200);
/// The request itself goes on being retried after this.
const BAR_WAIT_MAX: Duration = Duration::from_secs(3);
pub const TAKEN_OVER: &str = "another service took it over while this one was silent";
const ROLL_VERSION: u32 = 1;
const NONCE_BYTES: usize = 8;
/// Stands in place of an heir's identity, so that there can be none.
const NO_HEIR: &[u8] = b"none";
/// In the data folder.
const IDENTITY_FILE: &str = "identity";

#[derive(Serialize, Deserialize)]
struct Roll {
    version: u32,
    /// Makes each writing differ from the last.
    nonce: String,
    runs: Vec<Turn>,
}

/// One stay of a run in one service's care. Resuming it by hand begins another, which has no heir.
#[derive(Serialize, Deserialize)]
struct Turn {
    state: String,
    name: String,
    #[serde(default)]
    owner: Owner,
}

impl Turn {
    fn of(row: &Row) -> Option<Self> {
        let (state, name) = (row.run.state.clone(), format!("{}-{}", row.run.id, row.turns));
        let owner = Owner { name: row.run.owner.clone(), team: row.run.team.clone() };
        offshoot_graph::Location::is_object(state.as_bytes()).then_some(Self { state, name, owner })
    }

    fn heir_url(&self) -> String {
        format!("{}/heirs/{}", self.state, self.name)
    }
}

#[derive(Clone)]
struct Succession {
    queue: Arc<Queue>,
    identity: String,
    /// The prefix of all rolls.
    rolls: String,
}

/// The rolls of other services, each with the time since which it has been the same.
type Seen = HashMap<String, (Vec<u8>, Instant)>;

pub fn start(queue: &Arc<Queue>) -> Result {
    let Some(prefix) = &queue.options.state else { return Ok(()) };
    let file = queue.options.data.join(IDENTITY_FILE);
    let identity = ensure_token_file(&file).and_then(|()| read_tokens(&file))?.remove(0);
    let succession = Succession { queue: queue.clone(), identity, rolls: format!("{prefix}/services") };
    if let Some(patience) = queue.options.take_over_after {
        tokio::spawn(succession.clone().keep_watching(patience));
    }
    tokio::spawn(succession.keep_publishing());
    Ok(())
}

/// Whether another service has taken the run from this one.
pub async fn has_heir(row: &Row) -> Result<bool> {
    let Some(url) = Turn::of(row).map(|turn| turn.heir_url()) else { return Ok(false) };
    Ok(in_store("look for the run's heir", move || notes::read(&url)).await?.is_some_and(|heir| heir != NO_HEIR))
}

/// Keeps others from resuming a run that is cancelled or has failed, though the last roll may still list it.
pub async fn bar_heirs(row: &Row) -> Result {
    let Some(url) = Turn::of(row).map(|turn| turn.heir_url()) else { return Ok(()) };
    match timeout(BAR_WAIT_MAX, propose_heir(url, NO_HEIR.into())).await {
        Ok(Ok(Some(heir))) if heir != NO_HEIR => Err(Error::Conflict(TAKEN_OVER.into())),
        Ok(Ok(Some(_))) => Ok(()),
        _ => Err(Error::Busy(format!(
            "run {} is stopped here, but its state can't be reached, so a standby could resume it. Cancel it again later",
            row.run.id
        ))),
    }
}

impl Succession {
    async fn keep_publishing(self) {
        loop {
            if let Err(error) = self.publish().await {
                log!("{error}");
                sleep(ROLL_PERIOD).await;
            }
            sleep(REWRITE_PAUSE).await;
            _ = timeout(ROLL_PERIOD - REWRITE_PAUSE, self.queue.roll_changed.notified()).await;
        }
    }

    async fn publish(&self) -> Result {
        let running =
            self.queue.database.run(|db| rows::list(db, Some(RunStatus::Running), i64::MAX, u32::MAX)).await?;
        let runs = running.iter().filter(|row| !row.run.cancelling).filter_map(Turn::of).collect();
        let roll = Roll { version: ROLL_VERSION, nonce: random_hex(NONCE_BYTES)?, runs };
        let (url, content) = (self.roll_url(&self.identity), serde_json::to_vec(&roll).expect("a roll is plain data"));
        in_store("list this service's runs for others", move || notes::write(&url, content)).await
    }

    async fn keep_watching(self, patience: Duration) {
        let mut seen = Seen::new();
        loop {
            // After a failure the wait starts again, since the others may have been unable to write too.
            seen = self.watch(seen, patience).await.inspect_err(|error| log!("{error}")).unwrap_or_default();
            sleep(ROLL_PERIOD).await;
        }
    }

    async fn watch(&self, mut before: Seen, patience: Duration) -> Result<Seen> {
        let (mut seen, rolls) = (Seen::new(), self.rolls.clone());
        let services = in_store("look for other services", move || notes::list(&rolls)).await?;
        for service in services.into_iter().filter(|service| *service != self.identity) {
            // Taken before the read, which may have waited out a fault of the store.
            let (url, asked_at) = (self.roll_url(&service), Instant::now());
            let Some(roll) = in_store("read a service's runs", move || notes::read(&url)).await? else { continue };
            let since = before.remove(&service).filter(|(old, _)| *old == roll).map(|(_, since)| since);
            match since {
                Some(since) if asked_at >= since + patience => self.succeed(&service, &roll).await?,
                _ => _ = seen.insert(service, (roll, since.unwrap_or_else(Instant::now))),
            }
        }
        Ok(seen)
    }

    /// May be repeated after a failure at any point.
    async fn succeed(&self, service: &str, roll: &[u8]) -> Result {
        let roll = serde_json::from_slice::<Roll>(roll).ok().filter(|roll| roll.version == ROLL_VERSION);
        let Some(Roll { runs, .. }) = roll else {
            log!("`{}` is damaged, or was written by another version of Offshoot", self.roll_url(service));
            return Ok(());
        };
        for turn in runs {
            // All go in the same order, so whoever is first with one run gets the rest.
            if !self.inherit(turn).await? {
                return Ok(());
            }
        }
        let url = self.roll_url(service);
        in_store("forget a service that is gone", move || notes::remove(&url)).await
    }

    /// False if another service was first.
    async fn inherit(&self, turn: Turn) -> Result<bool> {
        let state = turn.state.clone();
        if let Err(error) = blocking(move || check_holds_run(&state)).await {
            log!("cannot take over a run whose service is gone: {error}");
            return Ok(true);
        }
        let heir = propose_heir(turn.heir_url(), self.identity.clone().into_bytes()).await?.unwrap_or_default();
        if heir != self.identity.as_bytes() {
            return Ok(heir == NO_HEIR);
        }
        let request = Request::TakeOver(TakeOver { state: turn.state.clone() });
        match self.queue.accept(request, turn.owner.clone(), Some(turn.heir_url())).await {
            Ok((run, true)) => log!("run {} takes over `{}`, whose service is gone", run.id, turn.state),
            // An earlier try, or somebody by hand, has already brought it here.
            Ok((_, false)) | Err(Error::Conflict(_)) => {}
            Err(error) => return Err(error),
        }
        Ok(true)
    }

    fn roll_url(&self, service: &str) -> String {
        format!("{}/{service}", self.rolls)
    }
}

/// Names a run's heir unless it has one, and gives whichever was named first.
async fn propose_heir(url: String, heir: Vec<u8>) -> Result<Option<Vec<u8>>> {
    in_store("claim a run", move || notes::write_if_new(&url, heir).and_then(|()| notes::read(&url))).await
}

async fn in_store<T: Send + 'static>(
    action: &'static str,
    call: impl FnOnce() -> offshoot_s3::Result<T> + Send + 'static,
) -> Result<T> {
    blocking(move || call().map_err(Error::cannot(action))).await
}
