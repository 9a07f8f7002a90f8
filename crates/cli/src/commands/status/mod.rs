//! `offshoot status`: what a run has saved, and what it is doing.

mod bulk;
mod cache;
mod json;
mod path;
mod reported;
mod served;
mod text;

use super::service::{ServiceArgs, run_id};
use crate::error::{Error, Result};
use offshoot_core::{CriticalPath, EngineReport, Outcome, Reply, Request, Status};
use offshoot_engine::reporting::Totals;
use offshoot_run::Ending;
use offshoot_run::approvals::{Approval, Approvals};
use offshoot_storage::OutputStatus;

/// Show what is saved, what runs where, and what each part waits for
#[derive(clap::Args)]
#[command(
    after_help = "It also works on a run that has ended or died.\n\nExamples:\n  offshoot status state --json\n  offshoot status 3f9c2a7be01d4c55"
)]
pub struct Args {
    /// The run's state folder, or its id at a service
    #[arg(value_name = "DIR|ID")]
    state: std::path::PathBuf,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// Leave out the first lines, which a service knows better
    #[arg(long, hide = true)]
    details: bool,
    #[command(flatten)]
    service: ServiceArgs,
}

struct Report {
    totals: Totals,
    phase: Phase,
    outputs: Vec<OutputStatus>,
    cache: cache::Lookups,
    approvals: Vec<Approval>,
    critical_path: Option<CriticalPath>,
}

enum Phase {
    Running(Vec<EngineReport>),
    /// The root lives but didn't answer, for this reason.
    Silent(String),
    Ended(Outcome),
    /// The root died.
    Interrupted,
    /// The last root began in another folder or on another machine, and nothing here says whether it lives.
    Unknown,
}

impl Phase {
    fn name(&self) -> String {
        match self {
            Self::Running(_) | Self::Silent(_) => "running".into(),
            Self::Ended(outcome) => outcome.status.name().into(),
            Self::Interrupted => "interrupted".into(),
            Self::Unknown => "unknown".into(),
        }
    }
}

pub fn run(args: Args, treatments: crate::Treatments<'_>) -> Result {
    let state = &args.state;
    if let Some(id) = run_id(state) {
        return args.service.with_client(async |client| served::show(client, id, args.json).await);
    }
    crate::state::set_aside_other_run(state, None)?;
    // A root records its outcome before it stops being live, so these are read in the opposite order.
    let answer = offshoot_engine::ask_root(state, Request::Status);
    let is_live = offshoot_engine::is_live(state).unwrap_or(false);
    let is_here = || offshoot_run::residence::is_last_root_here(state).unwrap_or(false);
    let mut reported = reported::last_notice(state);
    let events = reported.as_ref().and_then(|_| reported::events(state));
    let phase = match (answer, Ending::last(state).filter(|_| is_here())) {
        (Ok(Some(Reply::Status(engines))), _) => Phase::Running(engines),
        (_, Some(ending)) => Phase::Ended(ending.outcome),
        (Err(error), None) => Phase::Silent(error.to_string()),
        _ if is_live => Phase::Silent("it is ending".into()),
        _ => reported.take().map_or(Phase::Interrupted, reported::phase),
    };
    let phase = match phase {
        // A root may die between the note of its success and its last words.
        Phase::Interrupted => match offshoot_run::success::find(state) {
            Ok(Some(outcome)) => Phase::Ended(outcome),
            _ if is_here() => phase,
            _ => Phase::Unknown,
        },
        _ => phase,
    };
    let own_events = offshoot_engine::Root::events_path(state);
    let events_path = events.as_deref().unwrap_or(&own_events);
    let cache = cache::Lookups::read(events_path);
    let has_ended = matches!(&phase, Phase::Ended(outcome) if outcome.parked.is_none());
    let approvals = Approvals::of(state).all().map_err(Error::failed_to("read the run's approvals"))?;
    let unanswered = approvals.iter().filter(|it| it.answer.is_none()).map(|it| it.asked_at);
    let critical_path = has_ended.then(|| offshoot_engine::reporting::critical_path(events_path, unanswered)).flatten();
    let mut outputs = offshoot_storage::outputs(state).map_err(Error::invalid)?;
    if matches!(&phase, Phase::Ended(outcome) if outcome.status == Status::Succeeded) {
        // The journals of earlier releases still list the outputs of abandoned attempts.
        outputs.retain(|output| output.complete || output.needed_bytes > 0);
    }
    let totals = match &events {
        Some(fetched) => Totals::of_file(fetched),
        None => Totals::of_state(&offshoot_run::folder::local(state)),
    };
    let totals = totals.map_err(Error::failed_to("read the run's events"))?;
    let report = Report { phase, cache, outputs, approvals, totals, critical_path };
    crate::print(match args {
        Args { json: true, .. } => json::render(&report),
        Args { details: true, .. } => text::details(&report),
        _ => text::render(&report, state) + &bulk::render(state, treatments),
    })
}
