//! The command that fits a run which hasn't succeeded.

use crate::shell_word;
use offshoot_core::{FailureKind, Outcome, Status};
use offshoot_run::Record;
use std::path::Path;

/// What can take a run further.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Way {
    Resume,
    /// `resume` would fail as the run did.
    NewRun,
    /// A later run of its group has superseded it, so only its service may begin it anew.
    NewSubmission,
}

impl Way {
    pub fn after(outcome: &Outcome, is_superseded: bool) -> Self {
        let recurs = outcome.recurs || outcome.status == Status::Diverged || outcome.kind == FailureKind::Outdated;
        match is_superseded {
            true => Self::NewSubmission,
            false if recurs => Self::NewRun,
            false => Self::Resume,
        }
    }

    pub fn in_service(self, id: &str) -> String {
        match self {
            Self::Resume => format!("To carry on in the service: offshoot submit --resume {id}"),
            Self::NewRun => format!("To run what is left or has changed, submit it again with --reuse {id}"),
            Self::NewSubmission => SUPERSEDED.into(),
        }
    }
}

const SUPERSEDED: &str = "It can't be resumed, since it is superseded. Submit it again if it is still wanted";

/// In doubt it isn't, and `resume` says why it can't tell.
fn is_superseded(state: &Path) -> bool {
    // The store may be why the run has ended.
    offshoot_s3::limits::stop_waiting();
    let place = Record::read(state).ok().flatten().and_then(|record| record.group);
    place.is_some_and(|place| place.superseder().is_ok_and(|later| later.is_some()))
}

pub fn after(outcome: &Outcome, state: &Path) -> String {
    match Way::after(outcome, is_superseded(state)) {
        Way::Resume => resume(outcome, state),
        Way::NewRun => new_run(state, true)
            .map(|command| format!("To run what is left or has changed: {command}"))
            .unwrap_or_default(),
        Way::NewSubmission => SUPERSEDED.into(),
    }
}

fn resume(Outcome { again, may_be_undone, .. }: &Outcome, state: &Path) -> String {
    let fresh_run = may_be_undone.then(|| new_run(state, false)).flatten();
    let lead = fresh_run.map_or("To carry on".into(), |command| {
        format!("If `finally` has undone a step that the rest needs, start again: {command}\nIf not, carry on")
    });
    let options = String::from_iter(again.iter().map(|name| format!(" --again {}", shell_word(name.as_ref()))));
    format!("{lead}: offshoot resume {}{options}", shell_word(state))
}

/// With the same program, parameters and options.
fn new_run(state: &Path, reuses: bool) -> Option<String> {
    let record = Record::read(state).ok()??;
    let (here, options) = (std::env::current_dir().ok()?, record.latest_options(state).ok()?);
    let is_here = here == record.working_directory;
    let earlier = if is_here || offshoot_run::folder::local(state) != state { state.into() } else { here.join(state) };
    let word = |text: &String| shell_word(text.as_ref());
    let pair = |pair: &String| {
        pair.split_once('=').map_or(word(pair), |(name, value)| match value.strip_prefix('-') {
            Some(_) => format!("{name}={}", word(&value.into()).replacen("./", "", 1)),
            None => format!("{name}={}", word(&value.into())),
        })
    };
    let options = options.words().filter(|option| !option.starts_with("--reuse="));
    let argument = |argument: &String| match argument.split_once('=') {
        // A shell refuses the line until the user has filled this in.
        Some((name, value)) if offshoot_run::secrets::has_login(value) => {
            format!("{name}=\"${{{name}:?give this URL again}}\"")
        }
        _ => pair(argument),
    };
    let pairs = record.arguments.iter().map(argument).chain(options.map(|option| pair(&option)));
    let words: Vec<_> = [word(&record.sources.main)].into_iter().chain(pairs).collect();
    let change = if is_here { String::new() } else { format!("cd {} && ", shell_word(&record.working_directory)) };
    let reuse = if reuses { format!(" --reuse {}", shell_word(&earlier)) } else { String::new() };
    Some(format!("{change}offshoot run {}{reuse}", words.join(" ")))
}
