//! `offshoot run`: this process becomes the root engine of a new run.

use crate::error::{Error, Result};
use crate::launch::{Prepared, Served, conclude, reject};
use crate::{Treatments, shell_word};
use offshoot_core::{Outcome, Status};
use offshoot_engine::{EventFile, Root};
use offshoot_run::{GivenOptions, Options, Record, Sources, folder};
use offshoot_storage::Origin;
use std::fs;
use std::path::{Path, PathBuf};

const EXAMPLES: &str = "Examples:
  offshoot run examples/hello.flow
  offshoot run encode.flow source=in out=dist --state state --events events.jsonl
  offshoot run encode.flow source=in out=dist --delay 0.5..20 --refuse 0.1";

/// Run a program
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// A .flow file with a treatment called `main`
    program: String,
    /// The parameters of `main`
    #[arg(value_name = "NAME=VALUE")]
    arguments: Vec<String>,
    /// Where the run keeps its record [default: a folder in .offshoot/runs, removed on success]
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,
    #[command(flatten)]
    options: GivenOptions,
    /// The run's page at its service
    #[arg(long, hide = true, requires = "briefing")]
    url: Option<String>,
    #[command(flatten)]
    served: Served,
}

pub fn run(args: Args, treatments: Treatments<'_>) -> Result {
    let options = args.options.parse()?;
    let is_quiet = options.quiet;
    let (events, is_temporary) = (options.events.clone(), args.state.is_none());
    let id = format!("{:012x}", offshoot_os::random_id() >> 16);
    let state = args.state.clone().unwrap_or_else(|| Path::new(folder::RUNS).join(&id));
    let outcome = prepare(&args, options, id.clone(), &state, treatments)
        .and_then(|prepared| start(prepared, &state, is_temporary, treatments))
        .map_err(|error| args.served.allow_for_cancel(error));
    let outcome =
        outcome.map_err(|error| args.served.reject(&state, Some(&id), reject(events.as_deref(), false, error)))?;
    if is_temporary && outcome.status == Status::Succeeded {
        folder::remove_run_but(&state, &folder::ATTACHED.map(|(name, _)| name));
        _ = fs::remove_dir(&state);
        for (name, kind) in folder::ATTACHED.into_iter().filter(|(name, _)| state.join(name).exists() && !is_quiet) {
            say!("its {kind}s are in {}", state.join(name).display());
        }
    }
    conclude(outcome, &state, &args.served)
}

fn prepare(args: &Args, options: Options, id: String, state: &Path, treatments: Treatments<'_>) -> Result<Prepared> {
    let briefing = args.served.briefing(state)?;
    if let Some(earlier) = &options.reuse {
        crate::state::set_aside_other_run(earlier, Some(&Record::require(earlier)?))?;
    }
    let edition = briefing.as_ref().and_then(|briefing| briefing.edition);
    let (sources, program) = Sources::read_accepted(edition, &args.program, &treatments.detached())?;
    let working_directory = std::env::current_dir()
        .map_err(|error| Error::invalid(format!("cannot find the working directory: {error}")))?;
    let arguments = briefing.as_ref().map_or(&args.arguments, |briefing| &briefing.arguments).clone();
    let umask = briefing.as_ref().and_then(|briefing| briefing.umask).or_else(offshoot_os::own_umask);
    let locale = Some(briefing.as_ref().and_then(|it| it.locale.clone()).unwrap_or_else(offshoot_os::own_locale));
    let sent_secrets = briefing.iter().flat_map(|briefing| briefing.secrets.keys().cloned()).collect();
    let movable = briefing.as_ref().and_then(offshoot_run::Briefing::movable_directory);
    movable.into_iter().for_each(offshoot_storage::move_own_folder);
    let record = Record {
        id,
        sources,
        arguments,
        options: args.options.clone(),
        working_directory,
        locale,
        umask,
        platform: Some(offshoot_graph::Platform::own()),
        sent_secrets,
        is_movable: movable.is_some(),
        is_isolated: briefing.as_ref().is_some_and(|briefing| briefing.confinement.is_some()),
        url: args.url.clone().unwrap_or_default(),
        announces_take_overs: briefing.as_ref().is_some_and(|briefing| briefing.bulletin.is_some()),
        treatments: treatments.version_for(&program)?,
        has_secret_history: true,
        is_concluded: false,
        service_id: briefing.as_ref().and_then(|briefing| briefing.id.clone()),
        group: briefing.as_ref().and_then(|briefing| briefing.place.clone()),
    };
    crate::own_run::begin(state, &record, briefing.is_some());
    record.check_unchanged(&program, briefing.as_ref(), treatments.are_called_by(&program))?;
    let options = Options { again: briefing.iter().flat_map(|briefing| briefing.again.clone()).collect(), ..options };
    Ok(Prepared {
        arguments: record.bind_arguments(&program)?,
        record,
        program,
        options,
        briefing,
        ended: None,
        request: None,
    })
}

/// After an error the state folder is as it was.
fn start(prepared: Prepared, state: &Path, is_temporary: bool, treatments: Treatments<'_>) -> Result<Outcome> {
    let events = || (!EventFile::may_be_at(&Root::events_path(state))).then_some(folder::EVENTS);
    if let Some(name) = folder::taken_name(state).or_else(events) {
        return Err(Error::invalid(format!(
            "`{}` already holds `{name}`, and a run needs that name. Choose another state folder, or carry on a run \
             that is there with: offshoot resume {}",
            state.display(),
            shell_word(state)
        )));
    }
    let new_folders = state.ancestors().take_while(|folder| !folder.exists()).count();
    let needs_seal = offshoot_run::has_effects(&prepared.program)
        || offshoot_run::may_mix_attempts(&prepared.program, &treatments.detached());
    let begun_at = prepared.briefing.as_ref().filter(|it| it.may_have_begun).and_then(|it| it.submitted_at);
    let origin = prepared.record.service_id.as_ref().map_or_else(Origin::new, |id| Origin::of_served(id, begun_at));
    let mut root =
        Root::create(state, &prepared.record, origin, needs_seal, prepared.term(), prepared.options.timeout)?;
    let own_directory = prepared.briefing.as_ref().and_then(|briefing| briefing.own_directory.as_ref());
    if own_directory.is_some_and(|(_, here)| *here == prepared.record.working_directory) {
        let noted = root.store().note_uploaded_base();
        noted.map_err(offshoot_run::Error::of_fault)?;
    }
    if prepared.briefing.as_ref().is_some_and(|briefing| briefing.may_have_begun) {
        root.store().note_copy().map_err(offshoot_run::Error::of_fault)?;
    }
    // It keeps the runs' records out of the project's commits.
    let ignore_file = (is_temporary && new_folders > 1).then(|| Path::new(folder::RUNS).join(".gitignore"));
    _ = ignore_file.as_ref().map(|path| fs::write(path, "*\n"));
    if is_temporary && !prepared.options.quiet {
        say!("this run's state is in {}", state.display());
    }
    let ready =
        root.appear().map_err(Error::from).and_then(|()| prepared.get_ready(state, false, || root.is_cancelled()));
    ready.and_then(|ready| ready.run(root, state, treatments)).inspect_err(|_| {
        folder::remove_run(state);
        _ = ignore_file.map(fs::remove_file);
        state.ancestors().take(new_folders).for_each(|folder| _ = fs::remove_dir(folder));
    })
}
