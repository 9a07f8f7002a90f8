//! `offshoot submit`: gives a run to a service.

use super::answering::Answering;
use super::service::ServiceArgs;
use crate::Treatments;
use crate::error::{Error, Result};
use crate::next_step::Way;
use crate::relative_names::relative_names;
use clap::parser::ValueSource;
use clap::{ArgMatches, Command};
use offshoot_core::{Outcome, Status};
use offshoot_graph::{Op, Program};
use offshoot_os::Patient;
use offshoot_run::{Options, Sources, secrets};
use offshoot_service::model::{Origin, Run, RunStatus, Submission};
use offshoot_service::{Client, Packing, Printing, RunFile};
use std::collections::BTreeMap;
use std::io::{self, IsTerminal, Read};
use std::path::{Path, PathBuf};

const EXAMPLES: &str = "It prints the run's id. With --wait it prints what `offshoot run` would, and ends with the \
run's exit code.

Examples:
  offshoot submit build.flow source=src out=dist --wait
  offshoot submit build.flow source=src out=dist key=env:SIGNING_KEY --upload src --download .
  offshoot submit nightly.flow --service https://runs.example:7410 --token-file token --key nightly-2027-01-05
  offshoot submit --resume 3f9c2a7be01d4c55 --wait
  offshoot submit --run 3f9c2a7be01d4c55 --download dist";

/// The requests that concern a run which exists.
const ON_A_RUN: [&str; 4] = ["resume", "cancel", "answer", "run"];

/// Give a program to `offshoot serve`, or resume, cancel, approve or download a run there
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, group = clap::ArgGroup::new("what").required(true))]
pub struct Args {
    /// A .flow file. It is sent with the files that it uses
    #[arg(group = "what")]
    program: Option<String>,
    /// The parameters of `main`
    #[arg(value_name = "NAME=VALUE")]
    arguments: Vec<String>,
    /// Resume the run with this id, or take over the one whose state is at this s3:// URL
    #[arg(long, value_name = "ID", group = "what", conflicts_with_all = RunOptions::ids())]
    resume: Option<String>,
    /// With --resume ID: let this `once` or `live` command run another time. It may be repeated
    #[arg(long, value_name = "NAME", conflicts_with_all = ["program", "cancel", "answer", "run"])]
    again: Vec<String>,
    /// Cancel the run with this id
    #[arg(long, value_name = "ID", group = "what", conflicts_with_all = RunOptions::ids())]
    cancel: Option<String>,
    /// Follow the run with this id, which may have ended. With --download, fetch its outputs
    #[arg(long, value_name = "ID", group = "what", conflicts_with_all = RunOptions::ids())]
    run: Option<String>,
    /// Follow the run until it ends. Ctrl-C leaves it running
    #[arg(short, long, visible_alias = "follow")]
    wait: bool,
    /// Submitting again with the same key gives the same run
    #[arg(long)]
    key: Option<String>,
    /// What the run is called in lists [default: the program's name]
    #[arg(long)]
    name: Option<String>,
    /// Something to find the run by. It can be given many times
    #[arg(long, value_name = "KEY=VALUE", conflicts_with_all = ON_A_RUN)]
    label: Vec<String>,
    /// Where relative paths start, on the service's machine [default: here if that is this machine, or else an
    /// empty folder]
    #[arg(long, value_name = "DIR")]
    directory: Option<String>,
    /// Send this file or folder, and start the run in a folder of its own that holds it. It can be given many times
    #[arg(long, value_name = "PATH", conflicts_with_all = ["directory", "resume", "cancel", "answer", "run"])]
    upload: Vec<PathBuf>,
    /// Wait, and then fetch the finished outputs from the run's own folder into this one
    #[arg(long, value_name = "DIR", conflicts_with = "directory")]
    download: Option<PathBuf>,
    /// Take the commands that this earlier run finished, where they and their inputs are unchanged
    #[arg(long, value_name = "ID", conflicts_with_all = ON_A_RUN, help_heading = "Cache")]
    reuse: Option<String>,

    /// Among your team's runs, a higher one leaves the queue first, and gets engines first [default: 0]
    #[arg(long, value_name = "N", allow_negative_numbers = true, conflicts_with_all = ON_A_RUN, help_heading = "Queue")]
    priority: Option<i32>,
    /// Run after your team's earlier runs of this group have ended
    #[arg(long, value_name = "NAME", conflicts_with_all = ON_A_RUN, help_heading = "Queue")]
    group: Option<String>,
    /// Cancel the group's earlier runs
    #[arg(long, requires = "group", conflicts_with_all = ON_A_RUN, help_heading = "Queue")]
    supersede: bool,

    #[command(flatten)]
    answering: Answering,
    #[command(flatten)]
    service: ServiceArgs,
    #[command(flatten)]
    options: RunOptions,
}

pub fn run(args: Args, treatments: Treatments<'_>) -> Result {
    let is_state = |run: &&str| Path::new(run).is_dir() || run.contains('/');
    if let Some(state) = args.answering.run().filter(is_state) {
        return args.answering.save(state.as_ref());
    }
    let submission = args.program.as_deref().map(|program| submission(program, &args, treatments)).transpose()?;
    let packing = Packing::of_given(&args.upload).map_err(|error| Error::invalid(format!("cannot upload {error}")))?;
    let made = args.download.iter().try_for_each(std::fs::create_dir_all);
    made.map_err(|error| Error::invalid(format!("cannot make the folder for --download: {error}")))?;
    args.service.with_client(async |client| {
        let (mut printed, is_submitted) = ([0; 2], submission.is_some());
        let Run { id, .. } = match (submission, args.resume, args.cancel) {
            (Some(submission), ..) if !args.upload.is_empty() => {
                client.upload_and_submit(packing, submission, args.key, args.download.as_deref()).await
            }
            (Some(mut submission), ..) => {
                // Another replica may be given the run, and that isn't on this machine. An isolated run has only its own folder.
                if args.directory.is_none()
                    && submission.directory.is_some()
                    && let about = client.about().await?
                    && (about.is_shared || about.isolates)
                {
                    submission.directory = None;
                }
                client.submit(&submission, args.key).await
            }
            (_, Some(url), _) if offshoot_graph::Location::is_object(url.as_bytes()) => {
                if !args.again.is_empty() {
                    return Err(Error::invalid("take the run over first, and then give --again with its new id"));
                }
                client.take_over(url, args.key).await
            }
            (_, Some(id), _) => {
                printed = client.printed(&id).await?;
                let start = client.stdout_start(&id).await?;
                let resumed = client.resume(&id, args.again).await;
                if resumed.is_ok() && client.stdout_start(&id).await.is_ok_and(|now| now != start) {
                    printed[0] = 0;
                }
                resumed
            }
            _ if let Some(id) = args.answering.run() => {
                args.answering.send(&client, id).await?;
                client.run(id).await
            }
            _ if let Some(id) = &args.run => client.run(id).await,
            (.., id) => client.cancel(&id.unwrap_or_default()).await,
        }?;
        if args.wait || args.run.is_some() || args.download.is_some() {
            wait(&client, &id, printed, is_submitted, args.download.as_deref()).await
        } else {
            crate::print(id + "\n")
        }
    })
}

/// Like `resume`, it leaves out what was `printed` on each stream before the run was resumed.
async fn wait(client: &Client, id: &str, printed: [usize; 2], is_submitted: bool, download: Option<&Path>) -> Result {
    say!("following run {id}");
    let mut stdout = Printing::new(RunFile::Stdout, printed[0], Patient(io::stdout()));
    let mut stderr = Printing::new(RunFile::Stderr, printed[1], Patient(io::stderr()));
    // The run has been accepted, so no status may say that nothing ran.
    let unknown = |error| Error::failed(format!("cannot follow run {id} to its end, though it carries on: {error}"));
    let Run { status, message, superseded_by, .. } =
        client.follow_to_end(id, &mut stdout, &mut stderr).await.map_err(unknown)?;
    // Before the download, after which the run may expire.
    let mut checked = Ok(());
    if status == RunStatus::Ended(Status::Succeeded) {
        checked = client.check_seams(id, &stdout).await;
        if is_submitted && checked.is_ok() {
            checked = client.check_stdout(id).await;
        }
    }
    let downloaded = match download {
        Some(folder) => client.download(id, folder).await,
        None => Ok(0),
    };
    match &downloaded {
        Ok(elsewhere @ 1..) => {
            say!("outputs that weren't fetched, as they aren't in the run's own folder: {elsewhere}")
        }
        Err(error) if status != RunStatus::Ended(Status::Succeeded) => say!("{error}"),
        _ => {}
    }
    match serde_json::from_value(serde_json::json!(status)) {
        Ok(Status::Succeeded) => {
            // Its `stderr` has how each earlier root ended, and a success adds nothing there.
            if !is_submitted {
                say!("run {id} has succeeded");
            }
            downloaded.and(checked).map_err(Error::failed)
        }
        Ok(status) => {
            let (name, message) = (status.name(), message.unwrap_or_default());
            // A run that has saved nothing has no outcome of its own.
            let saved = client.status(id, true).await.ok().and_then(|json| serde_json::from_str::<Outcome>(&json).ok());
            let outcome = saved.filter(|saved| saved.status == status).unwrap_or_else(|| Outcome::new(status, ""));
            let way = Way::after(&outcome, superseded_by.is_some());
            let text = format!("offshoot: {name}: {message}\n{}", way.in_service(id));
            Err(Error::new(status, text))
        }
        Err(_) => unreachable!("the run has ended"),
    }
}

fn submission(path: &str, args: &Args, treatments: Treatments<'_>) -> Result<Submission> {
    let (sources, program) = Sources::read(path, &treatments.detached())?;
    let arguments = offshoot_lang::bind_arguments(&program, &args.arguments).map_err(Error::invalid)?;
    check_no_input_is_lost(&program)?;
    let here = std::env::current_dir().map_err(Error::failed_to("find the working directory"))?;
    let directory = match (&args.directory, args.service.destination()?.is_this_machine()) {
        _ if !args.upload.is_empty() || args.download.is_some() => None,
        (given, true) => Some(here.join(given.as_deref().unwrap_or_default()).to_string_lossy().into()),
        (given, false) => given.clone(),
    };
    let (secrets, absent) = secrets::gather(&program, &arguments, args.directory.is_none().then_some(&here))?;
    absent.iter().for_each(|place| say!("the secret `{place}` isn't sent from here, so the service is asked for it"));
    let rename = relative_names(&here, sources.files.keys());
    let parameters = args.arguments.iter().filter_map(|argument| argument.split_once('='));
    let mut options = args.options.0.clone();
    if let Some(project) = offshoot_run::project::name(
        &program,
        &here.join(path).to_string_lossy(),
        directory.as_ref().map_or(&here, Path::new),
    ) {
        options.entry("cache-project".into()).or_insert(project);
    }
    Ok(Submission {
        program: rename(&sources.main),
        files: sources.files.iter().map(|(name, text)| (rename(name), text.clone())).collect(),
        parameters: parameters.map(|(name, value)| (name.into(), value.into())).collect(),
        options,
        directory,
        name: args.name.clone(),
        labels: offshoot_service::parse_labels(&args.label)?,
        secrets,
        priority: args.priority.unwrap_or_default(),
        group: args.group.clone(),
        supersede: args.supersede,
        reuse: args.reuse.clone(),
        origin: Origin { locale: Some(offshoot_os::own_locale()), ..Origin::default() },
        ..Submission::default()
    })
}

/// A service's run has an empty `stdin()`, so `offshoot run` must find it so too.
fn check_no_input_is_lost(program: &Program) -> Result {
    let mut nodes = program.graphs.iter().flat_map(|graph| &graph.nodes);
    let reads_input = nodes.any(|node| matches!(&node.op, Op::Builtin { name, .. } if name == "stdin"));
    let may_wait = io::stdin().is_terminal() || offshoot_os::is_stdin_piped();
    if !reads_input || !may_wait && Patient(io::stdin()).read(&mut [0]).is_ok_and(|length| length == 0) {
        return Ok(());
    }
    Err(Error::invalid(
        "the program reads `stdin()`, and `submit` sends no input. Put it in a file, for --upload and `read`, or add \
         `< /dev/null` if it is to be empty",
    ))
}

impl From<offshoot_service::Error> for Error {
    fn from(error: offshoot_service::Error) -> Self {
        match error {
            offshoot_service::Error::Invalid(_) => Self::invalid(error),
            offshoot_service::Error::Busy(_) => Self { status: Status::OverLimit, ..Self::invalid(error) },
            _ => Self::failed(error),
        }
    }
}

/// Those options of `run` that a submission may give, as text by their long names.
struct RunOptions(BTreeMap<String, String>);

impl RunOptions {
    fn ids() -> Vec<clap::Id> {
        Options::submittable().iter().map(|option| option.get_id().clone()).collect()
    }
}

impl clap::Args for RunOptions {
    fn augment_args(command: Command) -> Command {
        command.args(Options::submittable().into_iter().map(|option| option.conflicts_with("answer")))
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl clap::FromArgMatches for RunOptions {
    fn from_arg_matches(matches: &ArgMatches) -> std::result::Result<Self, clap::Error> {
        let given = |option: clap::Arg| {
            let id = option.get_id().as_str();
            matches.value_source(id).filter(|source| *source != ValueSource::DefaultValue)?;
            Some((option.get_long()?.into(), matches.get_raw(id)?.next_back()?.to_string_lossy().into()))
        };
        Ok(Self(Options::submittable().into_iter().filter_map(given).collect()))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> std::result::Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|newer| self.0.extend(newer.0))
    }
}
