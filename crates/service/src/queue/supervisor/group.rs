//! Keeps a [group's order](crate::queue::groups) where the database can't.
//!
//! A restored database may have forgotten a later run, so no run gets a root before it has read its group's note. The turn
//! is held by whichever root works on an earlier member's state, however that was started. The next run gets it once that root
//! has let go, or has been fenced and outwaited.

use super::Supervisor;
use crate::queue::groups::{self, with_note};
use crate::queue::rows::Row;
use crate::queue::{GLANCE_TIME_MAX, Queue, persist, rehoming, restores};
use crate::{Error, Result, blocking, reports};
use offshoot_core::Request;
use offshoot_custody::{BY_HAND, Driver};
use offshoot_run::Record;
use offshoot_run::group::{Note, Place, sign_of_work};
use offshoot_run::residence::is_last_root_by_hand;
use offshoot_run::term::{Term, is_held_by_hand};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const ASK_PERIOD: Duration = Duration::from_millis(500);

impl Supervisor {
    /// Returns once the group's earlier runs have no roots and no commands, or this one is being cancelled.
    pub(super) async fn take_turn_in_group(&mut self) {
        let queue = self.queue.clone();
        let Some(place) = groups::place(&queue.options, &self.row) else { return };
        let Place { note, member, .. } = place.clone();
        let read_earlier = || {
            let place = place.clone();
            with_note(&note, move |_| place.last_of_earlier_release())
        };
        let read = async {
            let mut members = persist(|| with_note(&note, Note::members)).await;
            // If that is this run, it still needs an entry.
            let of_earlier_release = persist(read_earlier).await.filter(|last| last.id != member.id);
            members.extend(of_earlier_release.filter(|last| members.iter().all(|it| it < last)));
            members
        };
        let Some(members) = self.unless_cancelled(read).await else {
            // Only to say why it was cancelled.
            return self.yield_if_superseded().await;
        };
        if let Some(later) = members.last().filter(|latest| **latest > member && latest.id != member.id) {
            return self.yield_to(later.id.clone()).await;
        }

        let add = || {
            let member = member.clone();
            with_note(&note, move |note| note.add(&member))
        };
        let submission = persist(|| queue.submission(&member.id)).await.unwrap_or_default();
        let (supersedes, own) =
            (submission.supersede, restores::commands_outlive_root_by(&queue.options.policy, &submission));
        let take = async {
            if !members.contains(&member) {
                persist(add).await;
            }
            for earlier in members.iter().filter(|it| it.id != member.id).cloned() {
                outlast(&queue, &earlier.id, supersedes).await;
                _ = with_note(&note, move |note| note.remove(&earlier)).await;
            }
            sleep(persist(|| queue.database.read(move |db| restores::turn_in_doubt_for(db, own))).await).await;
            queue.outwait_forgotten_engines().await;
        };
        self.unless_cancelled(take).await;
    }

    /// It doesn't wait out an outage, since every root asks too. A run that came from another service has
    /// a group only in its record.
    pub(super) async fn yield_if_superseded(&mut self) {
        let (own, state) = (groups::place(&self.queue.options, &self.row), self.row.run.state.clone());
        let look = move || {
            let place = own.or_else(|| Record::read(state.as_ref()).ok()??.group);
            Ok(place.and_then(|place| place.superseder().ok()?))
        };
        if let Ok(Ok(Some(later))) = timeout(GLANCE_TIME_MAX, blocking(look)).await {
            self.yield_to(later).await;
        }
    }

    async fn yield_to(&mut self, later: String) {
        self.change_row(move |db, row| groups::yield_to(db, row, &later)).await;
        self.refresh().await;
    }

    /// For a run that ends without a root that has seen its commands stop.
    pub(super) async fn outwait_commands_for_group(&self) {
        if self.row.run.group.is_some() {
            let submission = persist(|| self.queue.submission(&self.row.run.id)).await.unwrap_or_default();
            sleep(restores::commands_outlive_root_by(&self.queue.options.policy, &submission)).await;
        }
    }
}

/// Waits until an earlier run's turn is over. One that `supersedes` it doesn't wait for its work.
async fn outlast(queue: &Queue, id: &str, supersedes: bool) {
    let local = || queue.folder(id).local_state.to_string_lossy().into();
    let unknown = || queue.options.state.as_ref().map_or_else(local, |prefix| format!("{prefix}/{id}"));
    let state = &persist(|| queue.row_if_any(id)).await.map_or_else(unknown, |row| row.run.state);
    if rehoming::is_in_former_store(&queue.options, state) && !can_be_read(state).await {
        return log!("run {id} isn't waited for, since the store that had its state can't be read: `{state}`");
    }
    let request = || if supersedes { Request::CancelMain } else { Request::Status };
    let ask = || reports::ask_root(queue.folder(id), state.into(), request());
    // A local root can't be fenced, so one that is paused keeps the turn.
    let is_alive =
        |state: &str| Ok(!reports::is_url(state) && offshoot_engine::is_live(state.as_ref()).unwrap_or(false));
    while ask().await.is_some() || on_state(state, is_alive).await {
        sleep(ASK_PERIOD).await;
    }
    if !is_held(queue, id, state).await {
        return;
    }
    let Some((lease, grace)) = on_state(state, lease_and_grace).await else { return };
    if reports::is_url(state) {
        let look = |state: &str| sign_of_work(state.as_ref()).map_err(Error::cannot("look for a run's last root"));
        let (mut heard, mut sign) = (Instant::now(), None);
        while heard.elapsed() < lease * 3 / 4 {
            sleep(ASK_PERIOD).await;
            let last_sign = std::mem::replace(&mut sign, on_state(state, look).await);
            if ask().await.is_some() || sign != last_sign && !supersedes {
                heard = Instant::now();
            }
        }
        if !is_held(queue, id, state).await {
            return;
        }
        on_state(state, fence).await;
    }
    sleep(lease + grace).await;
}

async fn can_be_read(state: &str) -> bool {
    let state = state.to_owned();
    blocking(move || Ok(Term::last(&state).is_ok())).await.unwrap_or(false)
}

/// Whether the state's last root has neither said that it has ended, nor been seen out by this queue.
async fn is_held(queue: &Queue, id: &str, state: &str) -> bool {
    if !reports::is_url(state) {
        let look =
            |state: &str| Ok(is_last_root_by_hand(state.as_ref()) && offshoot_run::is_interrupted(state.as_ref()));
        return on_state(state, look).await;
    } else if on_state(state, |state| is_held_by_hand(state).map_err(Error::cannot("look for a run's last root"))).await
    {
        return true;
    }
    let last = |state: &str| Term::last(state).map_err(Error::cannot("look for a run's last root"));
    let Some(keeper) = on_state(state, last).await.filter(|it| !it.name.starts_with(BY_HAND)) else { return false };
    let is_seen_out = |row: Row| {
        row.run.status.is_over() && row.tenure().count_at(&keeper.name).is_some_and(|count| count <= row.terms)
    };
    !persist(|| queue.row_if_any(id)).await.is_some_and(is_seen_out)
        && super::notes::ending(state, &keeper.name).await.is_none()
}

fn lease_and_grace(state: &str) -> Result<Option<(Duration, Duration)>> {
    let Some(record) = Record::read(state.as_ref())? else { return Ok(None) };
    let options = record.latest_options(state.as_ref())?.parse()?;
    Ok(Some((options.lease, options.grace)))
}

/// A root that was only paused then stops as it wakes.
fn fence(state: &str) -> Result {
    const ACTION: &str = "stop the last run of a group";
    offshoot_run::take_overs::announce(state).map_err(Error::cannot(ACTION))?;
    offshoot_storage::Store::fence(state.as_ref()).map_err(Error::cannot(ACTION))
}

async fn on_state<T: Send + 'static>(state: &str, call: fn(&str) -> Result<T>) -> T {
    persist(|| {
        let state = state.to_owned();
        blocking(move || call(&state))
    })
    .await
}
