//! `offshoot resume`: this process becomes the next root of a run.

use crate::Treatments;
use crate::error::{Error, Result};
use crate::launch::{Prepared, Served, conclude, reject};
use crate::state::StateArg;
use offshoot_core::{Outcome, Status};
use offshoot_engine::{EventFile, Successor};
use offshoot_run::{Briefing, Ending, GivenOptions, Record};
use std::path::{Path, PathBuf};

const EXAMPLES: &str = "The run keeps its program, parameters and options. An option that is given again replaces \
the stored one.

Examples:
  offshoot resume state
  offshoot resume state --deadline 1h --single=false";

/// Carry on after the root engine died, or the run failed or was cancelled
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    state: StateArg,
    /// Let this `once` or `live` command run another time, although it has started before. It may be repeated
    #[arg(long, value_name = "NAME")]
    again: Vec<String>,
    #[command(flatten)]
    options: GivenOptions,
    #[command(flatten)]
    served: Served,
}

pub fn run(args: Args, treatments: Treatments<'_>) -> Result {
    let (state, events) = (&args.state.state, args.options.parse()?.events);
    if let Some(Ending { outcome, .. }) =
        Ending::last(state).filter(|ending| ending.outcome.status == Status::Succeeded)
    {
        say!("the run has already succeeded");
        let finish = |path: &Path| EventFile::open_copy(path, true)?.finish(outcome);
        return events.as_deref().map_or(Ok(()), finish).map_err(Error::failed_to("write the events"));
    }
    let outcome = args
        .served
        .briefing()
        .and_then(|briefing| {
            let ended = briefing.as_ref().and_then(|briefing| briefing.ended.clone());
            resume(state, args.options, args.again, briefing, ended, treatments)
        })
        .map_err(|error| reject(events_to_end(state, events, &error).as_deref(), true, error))
        .map_err(|error| args.served.reject(state, error))?;
    conclude(outcome, state, &args.served)
}

/// The file that hears of a refusal. That of a live root is left to it, although it may have ended meanwhile.
fn events_to_end(state: &Path, given: Option<PathBuf>, refusal: &Error) -> Option<PathBuf> {
    let stored = stored_events_path(state);
    if !refusal.text.contains(offshoot_storage::STILL_GOING) {
        return given.or(stored);
    }
    let real = |path: &PathBuf| path.canonicalize().ok();
    given.filter(|given| stored.as_ref().and_then(real).is_none_or(|stored| Some(stored) != real(given)))
}

/// It can be read even from a state folder that can't be recovered.
fn stored_events_path(state: &Path) -> Option<PathBuf> {
    Record::read(state).ok()??.latest_options(state).ok()?.parse().ok()?.events
}

/// With `ended`, the run ends like that, and only its `finally` runs.
pub fn resume(
    state: &Path,
    given: GivenOptions,
    again: Vec<String>,
    briefing: Option<Briefing>,
    ended: Option<Outcome>,
    treatments: Treatments<'_>,
) -> Result<Outcome> {
    let (successor, record) = Successor::new(state).map_err(Error::invalid)?;
    let program = record.sources.compile(&treatments.detached())?;
    let mut merged = record.latest_options(state)?;
    let changed = merged.override_with(given);
    let options = offshoot_run::Options { again, ..merged.parse()? };
    if options.keep_going != record.options.parse()?.keep_going {
        return Err(Error::invalid("`resume` can't change --keep-going, which decides what a run stores"));
    }
    if options.reuse.is_some() != record.options.parse()?.reuse.is_some() {
        return Err(Error::invalid("`resume` can't add --reuse. That is for a new run"));
    }
    let prepared = Prepared {
        arguments: record.bind_arguments(&program)?,
        record: record.clone(),
        program,
        options,
        briefing,
        ended,
    };
    let (turn, only_ends) = (prepared.turn().cloned(), prepared.ended.is_some());
    let ready = prepared.get_ready(state, true)?;
    if changed {
        record.save_options(state, &merged).map_err(Error::failed_to("store the run's options"))?;
    }
    let refused = |outcome: Outcome| {
        let Outcome { status, mut message, .. } = outcome.clone();
        if crate::error::needs_new_run(&message) {
            message += &format!("\n{}", crate::next_step::after(&outcome, state));
        }
        Error { status, ..Error::invalid(message) }
    };
    let root = successor.take_over(turn.as_ref(), only_ends);
    ready.run(root.map_err(refused)?, state, treatments)
}
