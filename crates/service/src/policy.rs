//! What the operator lets any run do.

use crate::model::Submission;
use crate::{Error, Result};
use offshoot_graph::Program;
use offshoot_lang::{parse_duration, parse_size};
use offshoot_run::{GivenOptions, Options, local_command};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Policy")]
pub struct Policy {
    /// Run commands only on the orchestrator's engines: none without an `on`, and none with --single
    #[arg(long, requires = "orchestrator")]
    pub no_local_commands: bool,
    /// An option of `submit` for runs that don't give it, such as timeout=2h. It can be given many times
    #[arg(long, value_name = "NAME=VALUE", value_parser = parse_option)]
    run_default: Vec<(String, String)>,
    /// The most that a run may give for such an option, or `false` for a switch. It can be given many times
    #[arg(long, value_name = "NAME=VALUE", value_parser = parse_limit)]
    pub(crate) run_limit: Vec<(String, String)>,
}

fn parse_option(text: &str) -> Result<(String, String), String> {
    let (name, value) = text.split_once('=').ok_or("expected NAME=VALUE")?;
    let given = GivenOptions::submitted(&[(name.into(), value.into())].into());
    given.and_then(|given| given.parse()).map(|_| (name.into(), value.into())).map_err(|error| error.to_string())
}

fn parse_limit(text: &str) -> Result<(String, String), String> {
    let limit = parse_option(text)?;
    amount(&limit.1).map(|_| limit).ok_or("only a number, a size, a time or a switch can have a limit".into())
}

/// It compares with others of the same option.
fn amount(text: &str) -> Option<f64> {
    let switch = text.parse::<bool>().ok().map(f64::from);
    let measure =
        || parse_size(text).map(|bytes| bytes as f64).or(parse_duration(text).map(|it| it.as_secs_f64())).ok();
    switch.or(text.parse().ok()).or_else(measure)
}

/// Without a value, as for `timeout`, there is no end.
fn is_within(value: Option<&str>, limit: &str) -> bool {
    value.and_then(amount).zip(amount(limit)).is_some_and(|(value, limit)| value <= limit)
}

impl Policy {
    pub(crate) fn admit(&self, options: &BTreeMap<String, String>, program: &Program) -> Result {
        for (name, limit) in &self.run_limit {
            if options.get(name).is_some_and(|value| !is_within(Some(value), limit)) {
                return Err(Error::Invalid(format!("--{name} is over the service's --run-limit, which is {limit}")));
            }
        }
        let refuse = |why| Err(Error::Invalid(format!("this service has --no-local-commands, so {why}")));
        // The root refuses those too, but only once it has come to them.
        match local_command(program) {
            _ if !self.no_local_commands => Ok(()),
            _ if self.completed(options.clone()).get("single").is_some_and(|it| it == "true") => {
                refuse("it takes no --single".into())
            }
            Some(name) => refuse(format!("`{name}` needs an `on engine()` or an `on pool(...)` around it")),
            None => Ok(()),
        }
    }

    /// With the defaults, and held to the limits, which may have been lowered since the run was accepted.
    pub(crate) fn completed(&self, mut options: BTreeMap<String, String>) -> BTreeMap<String, String> {
        for (name, value) in self.run_default.iter().rev() {
            options.entry(name.clone()).or_insert_with(|| value.clone());
        }
        let passed = Vec::from_iter(passed_limits(&self.run_limit, |name| options.get(name).map(String::as_str)));
        options.extend(passed);
        options
    }

    /// Those that the run's roots have. Nothing may go by the submission's own.
    pub(crate) fn options_of(&self, submission: &Submission) -> Result<Options> {
        Ok(GivenOptions::submitted(&self.completed(submission.options.clone()))?.parse()?)
    }

    /// What a run that has waited without a root may have left of its `timeout`.
    pub(crate) fn time_left(&self, left: Option<Duration>) -> Option<Duration> {
        let limits = self.run_limit.iter().filter(|(name, _)| name == "timeout");
        left.map(|left| limits.filter_map(|(_, limit)| parse_duration(limit).ok()).fold(left, Duration::min))
    }
}

/// Those that a run with the `given` options, or else the usual ones, would pass.
pub fn passed_limits<'a>(
    limits: &[(String, String)],
    given: impl Fn(&str) -> Option<&'a str>,
) -> impl Iterator<Item = (String, String)> {
    let is_passed = move |(name, limit): &&(String, String)| {
        let option = Options::submittable().into_iter().find(|option| option.get_long() == Some(name));
        let usual = option.as_ref().and_then(|option| option.get_default_values().first()?.to_str());
        !is_within(given(name).or(usual), limit)
    };
    limits.iter().filter(is_passed).cloned()
}
