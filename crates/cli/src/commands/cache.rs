//! `offshoot cache`: shows and removes entries.

use super::service::ServiceArgs;
use crate::describe::size;
use crate::error::{Error, Result};
use offshoot_run::cache::{Catalogue, Entry, Label};
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::SystemTime;

const EXAMPLES: &str = "Runs may use the cache meanwhile.

Examples:
  offshoot cache list
  offshoot cache list --service https://runs.example:7410 --step build
  offshoot cache drop 3f9c2a7be01d
  offshoot cache drop --cache s3://bucket/cache --scope pr-481";
const HEADINGS: [&str; 9] = ["ID", "KIND", "SIZE", "USED", "TEAM", "SCOPE", "PROJECT", "PROGRAM", "STEP"];

/// Show or remove cached results and folders
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Args)]
struct Place {
    /// A folder, or s3://BUCKET/PREFIX [default: your team's part of the cache of a service that is named, or else .offshoot/cache]
    #[arg(long, value_name = "DIR", value_parser = offshoot_run::cache::parse_place)]
    cache: Option<PathBuf>,
    #[command(flatten)]
    service: Option<ServiceArgs>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show entries, the last used first
    List {
        #[command(flatten)]
        filter: Filter,
        /// Print a JSON list
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        place: Place,
    },
    /// Remove the entries that `list` would show
    Drop {
        #[command(flatten)]
        filter: Filter,
        /// Remove every entry
        #[arg(long, conflicts_with = "Filter")]
        all: bool,
        /// Where else than in /var/tmp this machine has copies of them
        #[arg(long, value_name = "DIR", env = "OFFSHOOT_SCRATCH")]
        scratch: Option<PathBuf>,
        #[command(flatten)]
        place: Place,
    },
}

#[derive(clap::Args, Default, PartialEq)]
struct Filter {
    /// Only these entries
    #[arg(value_name = "ID")]
    ids: Vec<String>,
    /// Only those of this team
    #[arg(long, value_name = "NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    team: Option<String>,
    /// Only those of this --cache-scope
    #[arg(long, value_name = "NAME", alias = "cache-scope")]
    scope: Option<String>,
    /// Only those of this --cache-project
    #[arg(long, value_name = "NAME", alias = "cache-project")]
    project: Option<String>,
    /// Only those of the program with this file name
    #[arg(long, value_name = "NAME")]
    program: Option<String>,
    /// Only those of this step, and of the steps and items in it
    #[arg(long, value_name = "NAME")]
    step: Option<String>,
}

impl Filter {
    fn passes(&self, Entry { id, label, .. }: &Entry) -> bool {
        let names = [
            (&self.team, &label.team),
            (&self.scope, &label.scope),
            (&self.project, &label.project),
            (&self.program, &label.program),
        ];
        let holds_step =
            |step| label.step.strip_prefix(step).is_some_and(|it| it.is_empty() || it.starts_with(['/', '[']));
        (self.ids.is_empty() || self.ids.contains(id))
            && names.into_iter().all(|(wanted, name)| wanted.as_ref().is_none_or(|wanted| wanted == name))
            && self.step.as_deref().is_none_or(holds_step)
    }
}

pub fn run(Args { action }: Args) -> Result {
    if matches!(&action, Action::Drop { filter, all: false, .. } if *filter == Filter::default()) {
        return Err(Error::invalid(
            "say what to drop: ids from `offshoot cache list`, an option such as --scope, or --all",
        ));
    }
    let (Action::List { place, .. } | Action::Drop { place, .. }) = &action;
    if let Place { cache: None, service: Some(service) } = place {
        return service.with_client(async |client| match action.consider(client.cache_entries().await?)? {
            Some(ids) => report(&ids, client.drop_cache_entries(&ids).await?),
            None => Ok(()),
        });
    }
    let cache = place.cache.as_deref().unwrap_or(offshoot_run::cache::DEFAULT.as_ref());
    if !offshoot_graph::Location::is_object(offshoot_os::path_bytes(cache)) && !cache.is_dir() {
        return Err(Error::invalid(format!("there is no cache at `{}`. Give --cache or --service", cache.display())));
    }
    let scratch = if let Action::Drop { scratch, .. } = &action { scratch.as_deref() } else { None };
    let catalogue = Catalogue::at(cache, None).map_err(Error::invalid)?;
    match action.consider(catalogue.entries().map_err(Error::failed_to("read the cache"))?)? {
        Some(ids) => report(&ids, catalogue.remove(&ids, scratch).map_err(Error::failed_to("remove from the cache"))?),
        None => Ok(()),
    }
}

/// For a process whose engines leave copies in `scratch`, and which outlasts them.
pub fn watch_for_drops(scratch: Option<&std::path::Path>) -> Result {
    offshoot_run::cache::watch_for_drops(scratch).map_err(Error::failed_to("watch for `cache drop`"))
}

impl Action {
    /// Prints the list, or else gives the ids to drop.
    fn consider(&self, mut entries: Vec<Entry>) -> Result<Option<Vec<String>>> {
        let (Self::List { filter, .. } | Self::Drop { filter, .. }) = self;
        if let Some(id) = filter.ids.iter().find(|&id| !entries.iter().any(|entry| entry.id == *id)) {
            return Err(Error::invalid(format!(
                "the cache has no entry `{id}`. `offshoot cache list` shows their ids"
            )));
        }
        entries.retain(|entry| filter.passes(entry));
        match self {
            Self::List { json: true, .. } => crate::print(format!("{:#}\n", serde_json::json!(entries))).map(|()| None),
            Self::List { .. } => crate::print(table(&entries)).map(|()| None),
            Self::Drop { .. } => {
                Ok(Some(Vec::from_iter(BTreeSet::from_iter(entries.into_iter().map(|entry| entry.id)))))
            }
        }
    }
}

fn report(ids: &[String], freed_bytes: u64) -> Result {
    crate::print(format!("Entries dropped: {}, which frees {}\n", ids.len(), size(freed_bytes)))
}

/// Empty columns are left out.
fn table(entries: &[Entry]) -> String {
    let rows = Vec::from_iter(entries.iter().map(|Entry { id, kind, bytes, used, label }| {
        let Label { team, scope, project, program, step } = label;
        let kind = format!("{kind:?}").to_lowercase();
        [id, &kind, &size(*bytes), &age(*used), team, scope, project, program, step]
            .map(|it| it.replace(char::is_control, "?"))
    }));
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().filter(|&most| most > 0);
    let columns = Vec::from_iter((0..HEADINGS.len()).filter_map(|it| Some((it, width(it)?.max(HEADINGS[it].len())))));
    let line = |row: &[String; 9]| {
        let cells = Vec::from_iter(columns.iter().map(|&(column, width)| format!("{:width$}", row[column])));
        format!("{}\n", cells.join("  ").trim_end())
    };
    if rows.is_empty() {
        "No entries\n".into()
    } else {
        [&HEADINGS.map(String::from)].into_iter().chain(&rows).map(line).collect()
    }
}

fn age(then: u64) -> String {
    match SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs().saturating_sub(then) / 60 {
        minutes @ ..120 => format!("{minutes} min ago"),
        minutes @ ..2880 => format!("{} h ago", minutes / 60),
        minutes => format!("{} days ago", minutes / 1440),
    }
}
