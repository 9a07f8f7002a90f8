//! The options of `run` and `resume`.

use crate::error::{Error, Result};
use clap::builder::Resettable;
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgGroup, ArgMatches, Command, CommandFactory, Parser, ValueHint};
use offshoot_core::{Limits, Settings};
use offshoot_fleet::Policy;
use offshoot_graph::Location;
use offshoot_lang::{parse_duration, parse_size};
use offshoot_orchestrator::LocalOptions;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

/// A shorter lease would expire on any busy machine.
const LEASES: RangeInclusive<Duration> = Duration::from_millis(100)..=Duration::from_hours(24);
const GRACE_MAX: Duration = Duration::from_hours(1);
/// A smaller one would leave no room for how a failed command ended.
const LOG_LIMIT_MIN: u64 = 1 << 20;
const EXTRA_MAX: f64 = 4.0;
/// The options that concern one run alone, which a submission to a service may give. The service chooses the rest.
const SUBMITTABLE: &str = "submittable";

#[derive(Debug, Parser)]
#[command(no_binary_name = true, about = None, long_about = None, group = ArgGroup::new(SUBMITTABLE).multiple(true))]
pub struct Options {
    /// Run everything on one engine: ignore all of `on` but its `image`
    #[arg(long, switch(), group = SUBMITTABLE)]
    pub single: bool,
    /// Run commands with the machine's own programs, whatever `image` their `on` names
    #[arg(long, switch(), group = SUBMITTABLE)]
    pub ignore_images: bool,
    /// When a command fails, finish everything that doesn't depend on it. `resume` can't change this
    #[arg(long, switch(), group = SUBMITTABLE)]
    pub keep_going: bool,
    /// Write a JSON Lines copy of the run's events
    #[arg(long, value_name = "FILE")]
    pub events: Option<PathBuf>,
    /// Show neither progress nor what commands print, unless the run fails
    #[arg(long, short, switch())]
    pub quiet: bool,

    /// The most memory for each engine, without its commands. At least 64MiB
    #[arg(long, value_name = "SIZE", default_value = "256MiB", value_parser = parse_memory, help_heading = "Limits")]
    #[arg(group = SUBMITTABLE)]
    pub memory: u64,
    /// The most stream data that each engine keeps on disk
    #[arg(long, value_name = "SIZE", default_value = "50GiB", value_parser = parse_size, help_heading = "Limits")]
    #[arg(group = SUBMITTABLE)]
    pub spool: u64,
    /// The most that is kept of what commands print. Near it, only the start and the end of each are
    #[arg(long, value_name = "SIZE", default_value = "1GiB", value_parser = parse_log_limit, help_heading = "Limits")]
    pub log_limit: u64,
    /// How long an engine that is cut off may carry on
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = parse_lease, help_heading = "Limits")]
    #[arg(group = SUBMITTABLE)]
    pub lease: Duration,
    /// The longest wait for an engine, or the state's store
    #[arg(long, value_name = "TIME", default_value = "5m", value_parser = parse_duration, help_heading = "Limits")]
    #[arg(group = SUBMITTABLE)]
    pub deadline: Duration,
    /// End the run as `over_limit` after this long. `resume` counts afresh
    #[arg(long, value_name = "TIME", value_parser = parse_duration, help_heading = "Limits", group = SUBMITTABLE)]
    pub timeout: Option<Duration>,
    /// The longest that the program's `finally` may take
    #[arg(long, value_name = "TIME", default_value = "5m", value_parser = parse_duration, help_heading = "Limits")]
    #[arg(group = SUBMITTABLE)]
    pub finally_timeout: Duration,
    /// How long a command that is being stopped has between SIGTERM and SIGKILL
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = parse_grace, help_heading = "Limits")]
    #[arg(group = SUBMITTABLE)]
    pub grace: Duration,
    /// The most engines that one subgraph may lose before the run fails
    #[arg(long, value_name = "N", default_value_t = 5, help_heading = "Limits")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..), group = SUBMITTABLE)]
    pub attempts: u32,
    /// How long a machine lasts on average, so that output which is worth it gets a second copy before any is lost
    #[arg(long, value_name = "TIME", value_parser = parse_duration, help_heading = "Limits", group = SUBMITTABLE)]
    pub machine_life: Option<Duration>,

    /// A running orchestrator to use, or `local`. Its token is read from OFFSHOOT_TOKEN or --token-file
    #[arg(long, value_name = "URL", default_value = "local", help_heading = "Engines")]
    pub orchestrator: String,
    /// A file that holds the orchestrator's token
    #[arg(long, value_name = "FILE", help_heading = "Engines")]
    pub token_file: Option<PathBuf>,
    /// This machine's address, at which other engines reach the root
    #[arg(long, value_name = "IP", default_value = "127.0.0.1", value_parser = parse_listen, help_heading = "Engines")]
    pub listen: IpAddr,
    /// Ask for an engine only when a subgraph waits for it
    #[arg(long, switch(), help_heading = "Engines", group = SUBMITTABLE)]
    pub no_ask_ahead: bool,
    /// When engines are slow to start, ask for this share more and release the last to come
    #[arg(long, value_name = "SHARE", default_value_t = Policy::default().extra, help_heading = "Engines")]
    #[arg(value_parser = parse_extra, group = SUBMITTABLE)]
    pub extra: f64,
    /// When engines are slow to start, keep up to this many of each kind idle to replace lost ones
    #[arg(long, value_name = "N", default_value_t = Policy::default().spares, help_heading = "Engines")]
    #[arg(group = SUBMITTABLE)]
    pub spares: u32,
    /// Send data along the tree of engines, instead of straight from producer to consumer
    #[arg(long, switch(), help_heading = "Engines", group = SUBMITTABLE)]
    pub relay: bool,

    /// From `resume --again`, which is never stored.
    #[arg(skip)]
    pub again: Vec<String>,

    /// Where results and past durations are kept: a folder, or s3://BUCKET/PREFIX [default: .offshoot/cache]
    #[arg(long, value_name = "DIR", value_parser = crate::cache::parse_place, help_heading = "Cache")]
    pub cache: Option<PathBuf>,
    /// The most that the cache's results may take. The oldest are removed
    #[arg(long, value_name = "SIZE", default_value = "10GiB", value_parser = parse_size, help_heading = "Cache")]
    pub cache_limit: u64,
    /// Take the commands that this earlier run finished, where they and their inputs are unchanged
    #[arg(long, value_name = "DIR", value_hint = ValueHint::AnyPath, help_heading = "Cache")]
    pub reuse: Option<PathBuf>,
    /// Neither read the cache nor write to it
    #[arg(long, switch(), help_heading = "Cache", group = SUBMITTABLE)]
    pub no_cache: bool,
    /// Keeps what this run caches apart from what runs with other scopes do
    #[arg(long, value_name = "NAME", default_value = "", hide_default_value = true, help_heading = "Cache")]
    #[arg(value_parser = crate::cache::parse_scope, group = SUBMITTABLE)]
    pub cache_scope: String,
    /// Also take results and folders from these scopes, with commas between. Nothing is written to them
    #[arg(long, value_name = "SCOPES", value_parser = crate::cache::parse_scopes, help_heading = "Cache")]
    #[arg(group = SUBMITTABLE)]
    pub cache_from: Option<crate::cache::Scopes>,
    /// Keeps `cache_folders` apart from other projects' [default: the Git origin, or else the folder]
    #[arg(long, value_name = "NAME", help_heading = "Cache", group = SUBMITTABLE)]
    pub cache_project: Option<String>,

    #[command(flatten, next_help_heading = "Local engines")]
    pub local: LocalOptions,
}

trait Switch {
    /// A flag that `resume` can turn off again, with `=false`.
    fn switch(self) -> Self;
}

impl Switch for Arg {
    fn switch(self) -> Self {
        let flag = self.action(ArgAction::Set).num_args(0..=1).require_equals(true).default_missing_value("true");
        flag.value_name("BOOL").default_value("false").hide_default_value(true).hide_possible_values(true)
    }
}

impl Options {
    /// Those that a submission may give.
    pub fn submittable() -> Vec<Arg> {
        let (plain, mut built) = (Self::command(), Self::command());
        built.build();
        let groups = built.get_groups().filter(|group| group.get_id() == SUBMITTABLE);
        let ids: Vec<_> = groups.flat_map(ArgGroup::get_args).collect();
        let options = plain.get_arguments().filter(|option| ids.contains(&option.get_id()));
        options.map(|option| option.clone().group(Resettable::Reset)).collect()
    }

    pub fn settings(&self) -> Settings {
        let Self { single, lease, attempts, deadline, extra, spares, timeout, finally_timeout, grace, .. } = *self;
        let policy = Policy { deadline, ask_ahead: !self.no_ask_ahead, extra, spares };
        let limits = Limits::new(self.memory, self.spool.max(1));
        let (direct, again) = (!self.relay, self.again.clone());
        Settings {
            single,
            lease,
            attempts,
            machine_life: self.machine_life,
            direct,
            timeout,
            finally_timeout,
            grace,
            again,
            is_state_a_copy: false,
            is_seal_broken: false,
            has_outside_orchestrator: false,
            step_seed: [0; 32],
            root_seed: 0,
            fence: None,
            request: None,
            policy,
            limits,
        }
    }
}

pub fn parse_memory(text: &str) -> std::result::Result<u64, String> {
    match parse_size(text)? {
        bytes if bytes < Limits::MEMORY_MIN => Err(format!("an engine needs at least {}MiB", Limits::MEMORY_MIN >> 20)),
        bytes => Ok(bytes),
    }
}

pub fn parse_log_limit(text: &str) -> std::result::Result<u64, String> {
    Some(parse_size(text)?).filter(|&bytes| bytes >= LOG_LIMIT_MIN).ok_or("a log needs at least 1MiB".into())
}

fn parse_lease(text: &str) -> std::result::Result<Duration, String> {
    Some(parse_duration(text)?).filter(|lease| LEASES.contains(lease)).ok_or("a lease lasts from 100ms to 24h".into())
}

fn parse_grace(text: &str) -> std::result::Result<Duration, String> {
    Some(parse_duration(text)?).filter(|&grace| grace <= GRACE_MAX).ok_or("a grace period is at most 1h".into())
}

fn parse_extra(text: &str) -> std::result::Result<f64, String> {
    let share = text.parse().ok().filter(|share| (0.0..=EXTRA_MAX).contains(share));
    share.ok_or(format!("expected a number from 0 to {EXTRA_MAX}"))
}

fn parse_listen(text: &str) -> std::result::Result<IpAddr, &'static str> {
    let address = text.parse().ok().filter(|address: &IpAddr| !address.is_unspecified());
    address.ok_or("expected one of this machine's IP addresses that other engines can dial")
}

/// The options that the user gave, as text by their long names, with paths made absolute. This is what a run stores,
/// so that `resume` can tell an option that is given again from a default.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GivenOptions(BTreeMap<String, Vec<String>>);

impl GivenOptions {
    /// The options of a submission, by their long names.
    pub fn submitted(options: &BTreeMap<String, String>) -> Result<Self> {
        let allowed = Options::submittable();
        let allowed: Vec<_> = allowed.iter().filter_map(Arg::get_long).collect();
        if let Some(name) = options.keys().find(|name| !allowed.contains(&name.as_str())) {
            let allowed = allowed.join(", ");
            return Err(Error::invalid(format!("a submission can't set `{name}`. Its options are {allowed}")));
        }
        Ok(options.iter().fold(Self::default(), |given, (name, value)| given.with(name, value)))
    }

    pub fn with(mut self, name: &str, value: impl ToString) -> Self {
        self.0.insert(name.into(), vec![value.to_string()]);
        self
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name)?.last().map(String::as_str)
    }

    /// As on a command line.
    pub fn words(&self) -> impl Iterator<Item = String> {
        self.0.iter().flat_map(|(name, values)| values.iter().map(move |value| format!("--{name}={value}")))
    }

    /// Says whether anything changed.
    pub fn override_with(&mut self, newer: Self) -> bool {
        let before = self.0.clone();
        self.0.extend(newer.0);
        self.0 != before
    }

    pub fn parse(&self) -> Result<Options> {
        Options::try_parse_from(self.words()).map_err(Error::from)
    }
}

impl clap::Args for GivenOptions {
    fn augment_args(command: Command) -> Command {
        Options::augment_args(command)
    }

    fn augment_args_for_update(command: Command) -> Command {
        Options::augment_args_for_update(command)
    }
}

impl clap::FromArgMatches for GivenOptions {
    fn from_arg_matches(matches: &ArgMatches) -> std::result::Result<Self, clap::Error> {
        let mut given = Self::default();
        given.update_from_arg_matches(matches).map(|()| given)
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> std::result::Result<(), clap::Error> {
        for option in Options::command().get_arguments() {
            let (id, Some(name)) = (option.get_id().as_str(), option.get_long()) else { continue };
            if matches.value_source(id).is_none_or(|source| source == ValueSource::DefaultValue) {
                continue;
            }
            let text = |value: &std::ffi::OsStr| {
                let is_path =
                    option.get_value_hint() == ValueHint::AnyPath && !Location::is_object(value.as_encoded_bytes());
                let value = if is_path { std::path::absolute(value)?.into() } else { value.to_owned() };
                let wrong = |_| clap::Error::raw(clap::error::ErrorKind::InvalidUtf8, format!("--{name} isn't UTF-8"));
                value.into_string().map_err(wrong)
            };
            let values = matches.get_raw(id).into_iter().flatten().map(text);
            self.0.insert(name.into(), values.collect::<std::result::Result<_, _>>()?);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn given(line: &str) -> GivenOptions {
        clap::FromArgMatches::from_arg_matches(&Options::command().get_matches_from(line.split(' '))).unwrap()
    }

    #[test]
    fn only_what_is_given_again_replaces_what_was_stored() {
        let mut options = given("--single --relay --memory 64MiB --delay 1..2 --quota a=1 --quota b=2 --events e");
        options.override_with(given("--single=false --lease 2s --delay 0"));
        let options = options.parse().unwrap();
        assert_eq!((options.single, options.relay, options.memory), (false, true, 64 << 20));
        assert_eq!((options.lease.as_secs(), options.local.delay, options.local.quotas.len()), (2, 0.0..0.0, 2));
        assert_eq!(options.events, Some(std::env::current_dir().unwrap().join("e")));
    }
}
