//! `offshoot cancel`: stops a live run.

use super::resume;
use crate::Treatments;
use crate::error::{Error, Result};
use crate::state::StateArg;
use offshoot_core::{Outcome, Request, Status};
use offshoot_run::cancels::{Cancel, CancelNote};
use offshoot_run::{Ending, Record};
use std::path::Path;
use std::time::{Duration, Instant};

/// How long the run is given to end its engines and commands.
const END_WAIT_MAX: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(10);
const NOTE_POLL: Duration = Duration::from_millis(250);
/// A root looks for a note four times in a lease. This is for its answer.
const ANSWER_SLACK: Duration = Duration::from_secs(5);

/// Stop a run, and wait until it has ended. If its root has died, run its `finally`. It can be resumed later
#[derive(clap::Args)]
#[command(after_help = "Example:\n  offshoot cancel state")]
pub struct Args {
    #[command(flatten)]
    state: StateArg,
}

pub fn run(args: Args, treatments: Treatments<'_>) -> Result {
    let state = args.state.existing()?;
    let unreachable = Error::failed_to("reach the run");
    if !offshoot_engine::is_live(state).map_err(&unreachable)? {
        return wind_up(state, treatments);
    }
    // A root that is already ending gives no answer.
    let answer = offshoot_engine::ask_root(state, Request::Cancel).map_err(&unreachable)?;
    let mut heard = Instant::now();
    while offshoot_engine::is_live(state).map_err(&unreachable)? {
        if heard.elapsed() > END_WAIT_MAX {
            // One that answers keeps to its own limits, such as `--finally-timeout`.
            if offshoot_engine::ask_root(state, Request::Status).map_err(&unreachable)?.is_none()
                && offshoot_engine::is_live(state).map_err(&unreachable)?
            {
                let problem = if answer.is_some() { "was cancelled, but" } else { "did not answer, and" };
                return Err(Error::failed(format!("the run {problem} has not ended after {END_WAIT_MAX:?}")));
            }
            heard = Instant::now();
        }
        std::thread::sleep(POLL);
    }
    match Ending::last(state) {
        Some(Ending { outcome, owes_finally: false, .. }) => {
            if outcome.status != Status::Cancelled {
                say!("the run ended as `{}` before it could be cancelled", outcome.status.name());
            }
            Ok(())
        }
        _ if offshoot_run::is_interrupted(state) => wind_up(state, treatments),
        // It was refused, or has succeeded and removed its folder.
        _ => Ok(()),
    }
}

/// For a state in a bucket, whose last root wasn't started from this folder.
fn cancel_from_afar(state: &Path) -> Result {
    let has_succeeded = || Ok::<_, Error>(offshoot_run::success::find(state)?.is_some());
    let note = if has_succeeded()? { None } else { CancelNote::ask(state)? };
    let Some(note) = note else {
        say!("the run is not running, so there is nothing to cancel");
        return Ok(());
    };
    let options = Record::require(state)?.latest_options(state)?.parse()?;
    let await_news = |old: Cancel, patience: Duration| {
        let began = Instant::now();
        while began.elapsed() < patience {
            match note.read(patience) {
                Some(answer) if answer != old => return answer,
                _ => std::thread::sleep(NOTE_POLL),
            }
        }
        old
    };
    let answer = match await_news(Cancel::Asked, options.lease.saturating_add(ANSWER_SLACK)) {
        Cancel::Heard => await_news(Cancel::Heard, options.finally_timeout.saturating_add(END_WAIT_MAX)),
        answer => answer,
    };
    let status = match answer {
        Cancel::Ended(status) => status,
        Cancel::Refused => return Err(Error::failed("a service has the run. Use `offshoot submit --cancel`")),
        _ if has_succeeded()? => Status::Succeeded,
        Cancel::Heard => {
            return Err(Error::failed("the run was cancelled, but its root hasn't said that it has ended"));
        }
        Cancel::Asked => {
            return Err(Error::failed(
                "the run's last root hasn't answered within --lease. It has ended, or will be cancelled when it next reaches \
                 the store. To run a dead root's `finally`, cancel the run from the machine and the working directory where \
                 that was started. If that machine is gone, resume the run here and then cancel it",
            ));
        }
    };
    if status != Status::Cancelled {
        say!("the run ended as `{}` before it could be cancelled", status.name());
    }
    Ok(())
}

/// Runs the `finally` that a dead root owes, and gives up its frozen commands.
fn wind_up(state: &Path, treatments: Treatments<'_>) -> Result {
    if Ending::last(state).is_some_and(|ending| ending.cause.is_some()) {
        return Err(Error::failed(
            "the run's root has stopped, but its service will resume it. Use `offshoot submit --cancel`",
        ));
    }
    if !offshoot_run::residence::is_last_root_here(state)? {
        return cancel_from_afar(state);
    }
    let has_finally =
        || Ok::<_, Error>(Record::require(state)?.sources.compile(&treatments.detached())?.finally.is_some());
    // A local orchestrator dies with its root, and so keeps no engine dormant.
    let may_have_frozen_commands =
        || Ok::<_, Error>(Record::require(state)?.latest_options(state)?.parse()?.orchestrator != "local");
    if !offshoot_run::is_interrupted(state) || !(has_finally()? || may_have_frozen_commands()?) {
        if let Err(error) = offshoot_storage::remove_pieces(state) {
            say!("cannot look for unacknowledged objects: {error}");
        }
        say!("the run is not running, so there is nothing to cancel");
        return Ok(());
    }
    match has_finally()? {
        true => say!("the run's root has died. Its `finally` starts after one lease, when its engines have stopped"),
        false => say!("the run's root has died. Any commands that it left frozen are given up"),
    }
    let cancelled = Outcome::new(Status::Cancelled, "the run was cancelled");
    let outcome = resume::resume(state, Default::default(), Default::default(), None, Some(cancelled), treatments)?;
    match outcome.status {
        _ if outcome.is_finally_unfinished => return Err(Error::failed(outcome.message)),
        Status::Cancelled => {}
        status if outcome.is_recalled => say!("the run ended as `{}` before it could be cancelled", status.name()),
        _ => return Err(Error::failed(outcome.message)),
    }
    Ok(())
}
