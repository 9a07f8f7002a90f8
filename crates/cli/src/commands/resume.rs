//! `offshoot resume`: this process becomes the next root of a run.

use crate::Treatments;
use crate::error::{Error, Result};
use crate::launch::{Prepared, Served, conclude, reject};
use crate::returning::Returned;
use crate::state::{StateArg, set_aside_other_run};
use offshoot_core::{FailureKind, Outcome, Status};
use offshoot_engine::{EventFile, Refused, Successor};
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
    #[command(flatten)]
    answers: Answers,
    #[command(flatten)]
    options: GivenOptions,
    #[command(flatten)]
    served: Served,
}

// What only the user can tell. A doc comment would replace the command's own in its help.
#[derive(clap::Args, Default)]
pub struct Answers {
    /// Let this `once` or `live` command run another time, or this object be written again. It may be repeated
    #[arg(long, value_name = "NAME")]
    again: Vec<String>,
    /// How many bytes of `stdout` a pipe's reader has got. `resume` asks for it if the run can't know
    #[arg(long, value_name = "BYTES")]
    stdout_offset: Option<u64>,
    /// The run's `stdin()` is empty. `resume` asks for it, since that looks like a forgotten input
    #[arg(long)]
    empty_stdin: bool,
    /// The pipe that fed the run's `stdin()` had ended because all had come. `resume` asks for it, since a killed writer ends a pipe too
    #[arg(long, conflicts_with = "compare_stdin")]
    saved_stdin: bool,
    /// If the run's `stdin()` had ended, wait for the end of the pipe that `resume` is given, and compare the two
    #[arg(long)]
    compare_stdin: bool,
    #[command(flatten)]
    returned: Returned,
}

pub fn run(args: Args, treatments: Treatments<'_>) -> Result {
    let (state, events) = (&args.state.state, args.options.parse()?.events);
    if let Some(outcome) = success(state, args.served.is_served()) {
        say!("the run has already succeeded");
        // Its root may have died before its last event. The folder may be another user's.
        _ = offshoot_engine::reporting::closing::close_file(&offshoot_engine::Root::events_path(state), &outcome);
        let finish = |path: &Path| EventFile::open_copy(path, true)?.finish(outcome);
        return events.as_deref().map_or(Ok(()), finish).map_err(Error::failed_to("write the events"));
    }
    let has_returned = args.answers.returned.returns_after.is_some();
    let outcome = args
        .served
        .briefing(state)
        .and_then(|briefing| {
            let ended = briefing.as_ref().and_then(|briefing| briefing.ended.clone());
            let ended = ended.or_else(|| args.answers.returned.failure(state));
            resume(state, args.options, args.answers, briefing, ended, treatments)
        })
        .map_err(|error| args.served.allow_for_cancel(error))
        // `invalid` would say that nothing ran.
        .map_err(
            |it| if has_returned && it.status == Status::Invalid { Error { status: Status::Failed, ..it } } else { it },
        )
        .map_err(|error| reject(events_to_end(state, events, &error).as_deref(), true, error))
        .map_err(|error| args.served.reject(state, None, error))
        .map_err(|error| advise(error, state, &args.served))?;
    conclude(outcome, state, &args.served)
}

/// How the run has succeeded, if that is known. Whatever keeps this from being read also refuses the `resume`.
fn success(state: &Path, is_served: bool) -> Option<Outcome> {
    let is_success = |outcome: &Outcome| outcome.status == Status::Succeeded;
    let own = Ending::last(state).map(|ending| ending.outcome).filter(is_success);
    own.filter(|_| is_served || offshoot_run::residence::is_last_root_here(state).unwrap_or(false))
}

/// The advice holds the run's parameters, so it is only for the terminal, and never for a service's readers.
fn advise(mut refusal: Error, state: &Path, served: &Served) -> Error {
    if !served.is_served() && refusal.kind == FailureKind::Outdated {
        refusal.text += &format!("\n{}", crate::next_step::after(&refusal.outcome(), state));
    }
    refusal
}

/// The file that hears of a refusal. That of a live root is left to it, although it may have ended meanwhile.
fn events_to_end(state: &Path, given: Option<PathBuf>, refusal: &Error) -> Option<PathBuf> {
    let stored = stored_events_path(state);
    if refusal.refusal != Some(offshoot_run::Refusal::StillGoing) {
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
    Answers { again, stdout_offset, empty_stdin, saved_stdin, compare_stdin, returned }: Answers,
    briefing: Option<Briefing>,
    ended: Option<Outcome>,
    treatments: Treatments<'_>,
) -> Result<Outcome> {
    let compile = |record: &Record| {
        set_aside_other_run(state, Some(record))?;
        let program = record.sources.compile(&treatments.detached())?;
        record.check_unchanged(&program, briefing.as_ref(), treatments.are_called_by(&program)).map(|()| program)
    };
    let (mut successor, mut record, program) =
        Successor::new(state, returned.time_left().or(given.parse()?.timeout), compile)?;
    successor.returns_after = returned.returns_after;
    successor.pipe_reader = offshoot_storage::PipeReader::of(&program, stdout_offset);
    successor.again.clone_from(&again);
    let is_empty = empty_stdin || briefing.is_some();
    successor.input = offshoot_storage::InputAnswers { is_empty, is_saved: saved_stdin, compares_pipe: compare_stdin };
    // Another root may have ended just before this one had the lock.
    let succeeded = success(state, briefing.is_some());
    if let Some(cancelled) = ended.clone().filter(|_| briefing.is_none() && !offshoot_run::is_interrupted(state)) {
        return Ok(cancelled);
    }
    if record.is_isolated && briefing.as_ref().is_none_or(|briefing| briefing.confinement.is_none()) {
        return Err(Error::invalid(
            "this run is isolated, so only a service with --isolate can carry it on. Use `offshoot submit --resume` there",
        ));
    }
    if let Some(first) = record.treatments.as_ref().filter(|_| ended.is_none() && succeeded.is_none())
        && let Some(own) = treatments.version_for(&program)?.filter(|own| own != first)
    {
        return Err(Error::invalid(format!(
            "this run began with treatments of {first}, and this binary has those of {own}\nNothing was changed. Finish it \
             with the first, or start a new run"
        )));
    }
    let mut merged = record.latest_options(state)?;
    let changed = merged.override_with(given);
    let mut options = offshoot_run::Options { again, ..merged.parse()? };
    options.timeout = returned.time_left().or(options.timeout);
    if options.keep_going != record.options.parse()?.keep_going {
        return Err(Error::invalid("`resume` can't change --keep-going, which decides what a run stores"));
    }
    if options.reuse.is_some() != record.options.parse()?.reuse.is_some() {
        return Err(Error::invalid("`resume` can't add --reuse. That is for a new run"));
    }
    if let Some(earlier) = options.reuse.as_deref().filter(|_| ended.is_none()) {
        set_aside_other_run(earlier, None)?;
    }
    if record.is_movable {
        if let Some(here) = briefing.as_ref().and_then(Briefing::movable_directory) {
            record.working_directory = here.into();
        }
        offshoot_storage::move_own_folder(&record.working_directory);
    }
    let directory = record.working_directory.display();
    let has_left = briefing.as_ref().is_some_and(|briefing| briefing.has_left(&record.working_directory));
    let is_missing = !record.working_directory.exists();
    // Opening the state would already finish outputs there.
    if has_left && !is_missing && ended.is_none() && offshoot_run::folder::local(state) == state {
        return Err(Error::invalid(format!(
            "the run began in `{directory}`, but the service's data folder is now elsewhere. Move it back, or make the \
             old path a link to it"
        )));
    }
    crate::own_run::begin(state, &record, briefing.is_some());
    let prepared = Prepared {
        arguments: record.bind_arguments(&program)?,
        record: record.clone(),
        program,
        options,
        briefing,
        ended,
        request: returned.request,
    };
    let (term, only_ends, timeout) = (prepared.term().cloned(), prepared.ended.is_some(), prepared.options.timeout);
    let ready = prepared.get_ready(state, true, || successor.is_cancelled())?;
    let root =
        match succeeded.map_or_else(|| successor.take_over(term.as_ref(), only_ends, timeout), |it| Err(it.into())) {
            Err(Refused { outcome, .. }) if outcome.status == Status::Succeeded => {
                let outcome = *outcome;
                say!("the run has already succeeded");
                ready.end_events(outcome.clone())?;
                let saved = Ending::now(outcome.clone(), None, false).save(state, true);
                return saved.map(|()| outcome).map_err(Error::failed_to("record how the run ended"));
            }
            root => root.map_err(|refused| ready.masked(refused, state))?,
        };
    if changed {
        record.save_options(state, &merged).map_err(Error::failed_to("store the run's options"))?;
    }
    if has_left {
        let why = format!("the run's own folder, with any upload, has stayed behind in `{directory}`");
        root.store().lose_base(why, false);
    } else if is_missing {
        root.store().lose_base(format!("the run's working directory `{directory}` isn't on this machine"), true);
    } else if record.is_movable && !only_ends {
        // The first root may have died before its journal had this.
        root.store().note_uploaded_base().map_err(|fault| Refused::from(Outcome::from(fault)))?;
    }
    let incarnation = root.store().incarnation();
    let outcome = ready.run(root, state, treatments);
    if term.is_none() && offshoot_run::folder::local(state) != state {
        // Without this note, a service only keeps the run for longer.
        let ending = outcome.as_ref().map_or_else(Error::outcome, Outcome::clone);
        _ = offshoot_run::term::note_end_by_hand(&state.to_string_lossy(), incarnation, &ending);
    }
    outcome
}
