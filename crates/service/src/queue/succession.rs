//! Moves runs from a service whose machine is gone to another that shares its `--state` prefix.
//!
//! Each service keeps rewriting a *roll* of its unfinished runs there. Another that sees a roll stay the same for long
//! enough, by its own clock, names itself each run's *heir* with a write that only one can make, and resumes the run.
//! Each writing has a higher number in its name, since a request that was given up may still arrive after a later one.
//! A wrong guess costs only time, since the run's state fences the earlier root.
//!
//! Each start has an identity of its own, since its data folder may be a copy of another service's, or older than its
//! last roll. It removes that roll only if it knows every turn there. Otherwise the roll falls silent like any other.

use super::rows::{self, Key, Owner, Row};
use super::{Queue, Request, holds_run};
use crate::folder::save_private;
use crate::model::{RunStatus, TakeOver};
use crate::tokens::{new_token, read_tokens};
use crate::{Error, Result, blocking};
use futures::TryFutureExt;
use offshoot_core::Outcome;
use offshoot_run::turn::{BY_HAND, NO_HEIR, TAKEN_OVER, Turn};
use offshoot_s3::notes;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

/// How often a roll is rewritten when nothing has changed, and how often the others are read.
const ROLL_PERIOD: Duration = Duration::from_secs(2);
/// However often runs start and end.
const REWRITE_PAUSE: Duration = Duration::from_millis(200);
/// The request itself goes on being retried after this.
const BAR_WAIT_MAX: Duration = Duration::from_secs(3);
const ROLL_VERSION: u32 = 1;
/// In the data folder. It has the identities of the starts whose rolls may still be there, newest first.
const IDENTITY_FILE: &str = "identity";

#[derive(Serialize, Deserialize)]
struct Roll {
    version: u32,
    runs: Vec<Listed>,
}

impl Roll {
    fn parse(content: &[u8]) -> Option<Self> {
        serde_json::from_slice::<Self>(content).ok().filter(|roll| roll.version == ROLL_VERSION)
    }
}

#[derive(Serialize, Deserialize)]
struct Listed {
    #[serde(flatten)]
    turn: Turn,
    #[serde(default)]
    owner: Owner,
}

/// `None` if the run's state is on this machine. For a run that waits, it is the turn to come.
pub fn turn_of(row: &Row) -> Option<Turn> {
    numbered_turn(row, turn_number(row))
}

fn turn_number(row: &Row) -> u32 {
    row.turns + u32::from(row.run.status == RunStatus::Queued)
}

fn has_reached(row: &Row, turn: &Turn) -> bool {
    (1..=turn_number(row)).rev().any(|number| numbered_turn(row, number).as_ref() == Some(turn))
}

fn numbered_turn(row: &Row, number: u32) -> Option<Turn> {
    let name =
        inherited_name(row).filter(|_| number == 1).map_or_else(|| format!("{}-{number}", row.run.id), String::from);
    offshoot_graph::Location::is_object(row.run.state.as_bytes()).then(|| Turn { state: row.run.state.clone(), name })
}

/// An inherited run's key holds the name of its first turn here.
fn key_prefix(state: &str) -> String {
    format!("{state}/turns/")
}

/// Whether it is in its first turn after coming from a silent service.
pub fn is_newly_inherited(row: &Row) -> bool {
    row.turns == 1 && inherited_name(row).is_some()
}

fn inherited_name(row: &Row) -> Option<&str> {
    row.key.as_ref()?.strip_prefix(&key_prefix(&row.run.state))
}

#[derive(Clone)]
struct Succession {
    queue: Arc<Queue>,
    identity: String,
    /// The prefix of all rolls.
    rolls: String,
    /// The last that this process has given to a writing. Held during one.
    number: Arc<Mutex<u64>>,
}

/// The newest roll of each other service, by its URL, with the time since which it has been the same.
type Seen = HashMap<String, (Vec<u8>, Instant)>;
/// The runs of each other service that isn't silent, by its identity.
type Living = HashMap<Vec<u8>, Vec<Listed>>;
/// The URLs of one service's rolls, by their numbers.
type Writings = BTreeMap<u64, String>;

pub fn start(queue: &Arc<Queue>) -> Result {
    let Some(prefix) = &queue.options.state else { return Ok(()) };
    let (identity, earlier) = (new_token()?, read_tokens(&queue.options.data.join(IDENTITY_FILE)).unwrap_or_default());
    let succession =
        Succession { queue: queue.clone(), identity, rolls: format!("{prefix}/services"), number: Arc::default() };
    succession.note_identities(&earlier);
    if let Some(patience) = queue.options.take_over_after {
        tokio::spawn(succession.clone().keep_watching(patience));
    }
    tokio::spawn(succession.keep_publishing(earlier));
    Ok(())
}

/// Whether another service has taken the run from this one.
pub async fn has_heir(row: &Row) -> Result<bool> {
    let Some(turn) = turn_of(row) else { return Ok(false) };
    in_store("look for the run's heir", move || turn.has_heir()).await
}

/// How the run has ended under its earlier service, if it has come here unasked and no root has followed that.
pub async fn inherited_ending(row: &Row) -> Result<Option<Outcome>> {
    let Some(Turn { state, .. }) = turn_of(row).filter(|_| is_newly_inherited(row)) else {
        return Ok(None);
    };
    in_store("look for the run's ending", move || {
        let Some(last) = Turn::last(&state)? else { return Ok(None) };
        // Without an heir, its service has seen that ending, and somebody has since asked for more.
        let ending = last.ending()?;
        if ending.is_some() && last.has_heir()? { Ok(ending) } else { Ok(None) }
    })
    .await
}

/// Keeps others from resuming a run that is cancelled or has failed, though the last roll may still list it.
pub async fn bar_heirs(row: &Row) -> Result {
    let Some(turn) = turn_of(row) else { return Ok(()) };
    match timeout(BAR_WAIT_MAX, propose_heir(turn, NO_HEIR.into())).await {
        Ok(Ok(Some(heir))) if heir != NO_HEIR => Err(Error::Conflict(TAKEN_OVER.into())),
        Ok(Ok(Some(_))) => Ok(()),
        _ => Err(Error::Busy(format!(
            "run {} is stopped here, but its state can't be reached, so a standby could resume it. Cancel it again later",
            row.run.id
        ))),
    }
}

/// Takes a run that has ended here back from any standby in whose queue it waits.
pub async fn reclaim(ended: &Row) -> Result {
    let Some(turn) = turn_of(ended).filter(|_| ended.run.message.as_deref() == Some(TAKEN_OVER)) else { return Ok(()) };
    in_store("take the run back", move || turn.end_by_hand(None)).await
}

impl Succession {
    /// A full disk mustn't stop the start. It only leaves a roll behind.
    fn note_identities(&self, earlier: &[String]) {
        let lines = String::from_iter([&self.identity].into_iter().chain(earlier).map(|it| format!("{it}\n")));
        _ = save_private(&self.queue.options.data.join(IDENTITY_FILE), &lines).inspect_err(|error| log!("{error}"));
    }

    async fn keep_publishing(self, mut earlier: Vec<String>) {
        loop {
            if let Err(error) = self.publish().and_then(|()| self.retire(&mut earlier)).await {
                log!("{error}");
                sleep(ROLL_PERIOD).await;
            }
            sleep(REWRITE_PAUSE).await;
            _ = timeout(ROLL_PERIOD - REWRITE_PAUSE, self.queue.roll_changed.notified()).await;
        }
    }

    async fn publish(&self) -> Result {
        let mut number = self.number.lock().await;
        let unfinished = self.queue.database.run(rows::inheritable).await?;
        let listed = |row: &Row| {
            let owner = Owner { name: row.run.owner.clone(), team: row.run.team.clone() };
            Some(Listed { turn: turn_of(row)?, owner })
        };
        let runs = unfinished.iter().filter_map(listed).collect();
        let roll = Roll { version: ROLL_VERSION, runs };
        let earlier = self.writings().await?.remove(&self.identity).unwrap_or_default();
        *number = 1 + earlier.keys().fold(*number, |highest, &number| highest.max(number));
        let url = format!("{}/{}.{number}", self.rolls, self.identity);
        let content = serde_json::to_vec(&roll).expect("a roll is plain data");
        in_store("list this service's runs for others", move || notes::write(&url, content)).await?;
        remove(earlier).await
    }

    /// Removes the rolls of this folder's earlier starts, unless they list a turn that its database lacks.
    async fn retire(&self, earlier: &mut Vec<String>) -> Result {
        if earlier.is_empty() {
            return Ok(());
        }
        for (_, writings) in self.writings().await?.into_iter().filter(|(service, _)| earlier.contains(service)) {
            let Some(url) = writings.values().next_back() else { continue };
            let runs = Roll::parse(&read_roll(url.clone()).await?).map(|roll| roll.runs).unwrap_or_default();
            let knows_all = move |db: &Connection| {
                runs.iter().try_fold(true, |all, run| {
                    Ok(all && rows::with_state(db, &run.turn.state)?.iter().any(|row| has_reached(row, &run.turn)))
                })
            };
            if self.queue.database.run(knows_all).await? {
                remove(writings).await?;
            }
        }
        earlier.clear();
        let this = self.clone();
        blocking(move || {
            this.note_identities(&[]);
            Ok(())
        })
        .await
    }

    /// Those of every service, by its identity.
    async fn writings(&self) -> Result<HashMap<String, Writings>> {
        let (mut writings, rolls) = (HashMap::<_, Writings>::new(), self.rolls.clone());
        for name in in_store("look for services", move || notes::list(&rolls)).await? {
            let (service, number) = name.split_once('.').unwrap_or((&name, ""));
            let url = format!("{}/{name}", self.rolls);
            writings.entry(service.into()).or_default().insert(number.parse().unwrap_or_default(), url);
        }
        Ok(writings)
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
        let (mut seen, mut living, mut silent) = (Seen::new(), Living::new(), Vec::new());
        // Taken before the requests, which may wait out a fault of the store.
        let asked_at = Instant::now();
        for (service, writings) in self.writings().await?.into_iter().filter(|(service, _)| *service != self.identity) {
            let Some(url) = writings.values().next_back().cloned() else { continue };
            let content = read_roll(url.clone()).await?;
            let since = before.remove(&url).filter(|(old, _)| *old == content).map(|(_, since)| since);
            match (since.is_some_and(|since| asked_at >= since + patience), Roll::parse(&content)) {
                (true, Some(roll)) => silent.push((roll, writings)),
                (true, None) => {
                    log!("`{url}` is damaged, or was written by another version of Offshoot");
                    continue;
                }
                (false, roll) => {
                    _ = living.insert(service.into_bytes(), roll.map(|roll| roll.runs).unwrap_or_default())
                }
            }
            seen.insert(url, (content, since.unwrap_or_else(Instant::now)));
        }
        for (roll, writings) in silent {
            if self.succeed(roll, &living).await {
                // Its runs must never be on no roll.
                self.publish().await?;
                remove(writings).await?;
            }
        }
        Ok(seen)
    }

    /// Says whether the roll has been dealt with. It may be repeated after a failure at any point.
    async fn succeed(&self, roll: Roll, living: &Living) -> bool {
        let mut is_done = true;
        for listed in roll.runs {
            let inherited = self.inherit(listed, living).await;
            is_done &= inherited.inspect_err(|error| log!("cannot yet take over a run: {error}")).unwrap_or(false);
        }
        is_done
    }

    /// False if another service has claimed the run, and has yet to list it.
    async fn inherit(&self, Listed { mut turn, owner }: Listed, living: &Living) -> Result<bool> {
        let state = turn.state.clone();
        if !blocking(move || holds_run(&state)).await? {
            log!("cannot take over `{}`, whose service is gone: it has saved nothing", turn.state);
            return Ok(true);
        }
        loop {
            if self.is_in_care(&turn, living).await? || has_ended(turn.clone()).await? {
                return Ok(true);
            }
            let heir = propose_heir(turn.clone(), self.identity.clone().into_bytes()).await?.unwrap_or_default();
            turn = turn.next();
            if heir == self.identity.as_bytes() {
                break;
            } else if heir == NO_HEIR || heir == BY_HAND {
                return Ok(true);
            } else if let Some(runs) = living.get(&heir) {
                return Ok(runs.iter().any(|run| run.turn.state == turn.state) || has_ended(turn).await?);
            }
            // That heir is silent too, so its turn is inherited, whether or not it came to list it.
        }
        let request = Request::TakeOver(TakeOver { state: turn.state.clone() });
        match self.queue.accept(request, owner, Some(Key(key_prefix(&turn.state) + &turn.name))).await {
            Ok((run, true)) => log!("run {} takes over `{}`, whose service is gone", run.id, turn.state),
            // An earlier try, or somebody by hand, has already brought it here.
            Ok((_, false)) | Err(Error::Conflict(_)) => {}
            Err(error) => return Err(error),
        }
        Ok(true)
    }

    /// Whether a service that isn't silent has this turn too, as a later start of the silent one may.
    async fn is_in_care(&self, turn: &Turn, living: &Living) -> Result<bool> {
        let state = turn.state.clone();
        let own = self.queue.database.run(move |db| rows::using(db, &state)).await?.and_then(|row| turn_of(&row));
        Ok(own.as_ref() == Some(turn) || living.values().flatten().any(|run| run.turn == *turn))
    }
}

async fn read_roll(url: String) -> Result<Vec<u8>> {
    Ok(in_store("read a service's runs", move || notes::read(&url)).await?.unwrap_or_default())
}

async fn has_ended(turn: Turn) -> Result<bool> {
    in_store("look for the run's ending", move || Ok(turn.ending()?.is_some())).await
}

async fn propose_heir(turn: Turn, heir: Vec<u8>) -> Result<Option<Vec<u8>>> {
    in_store("claim a run", move || turn.propose_heir(&heir)).await
}

async fn remove(writings: Writings) -> Result {
    in_store("remove a list of runs", move || writings.values().try_for_each(|url| notes::remove(url))).await
}

async fn in_store<T: Send + 'static>(
    action: &'static str,
    call: impl FnOnce() -> offshoot_s3::Result<T> + Send + 'static,
) -> Result<T> {
    blocking(move || call().map_err(Error::cannot(action))).await
}
