//! What each team's runs may use, on a service that keeps teams apart.

use crate::model::Submission;
use crate::tokens::{Holder, Right};
use crate::{Error, Result, ServeOptions};
use offshoot_graph::{Confinement, Location};
use offshoot_orchestrator::IsolationOptions;
use std::path::{Path, PathBuf};

#[derive(Clone, Debug, clap::Args)]
pub struct TeamOptions {
    #[command(flatten)]
    pub isolation: IsolationOptions,
    /// A folder, an s3:// prefix or a server on loopback that this team's runs may use, or without a name every team's. It can be given many times
    #[arg(long, value_name = "[TEAM=]PLACE", requires = "isolate", value_parser = parse_grant, help_heading = "Isolation")]
    allow: Vec<Grant>,
}

#[derive(Clone, Debug)]
struct Grant {
    team: Option<String>,
    /// A folder has the path that was given, and its real one.
    names: Vec<String>,
}

fn parse_grant(text: &str) -> Result<Grant, String> {
    let (team, place) = match text.split_once('=') {
        Some((team, place)) if !team.starts_with('/') && !team.contains("://") => (Some(team.into()), place),
        _ => (None, text),
    };
    let names = match Location::parse(place.as_bytes())? {
        Location::Object(url) if url.key.contains(['*', '?', '[', '\\']) => {
            return Err("a prefix has no wildcards".into());
        }
        Location::Object(url) => vec![url.to_string().trim_end_matches('/').into()],
        Location::Web(url) => match reqwest::Url::parse(url) {
            Ok(url) if url.path() == "/" => vec![url.origin().ascii_serialization()],
            _ => return Err("only a whole server can be allowed, as in http://127.0.0.1:5000".into()),
        },
        Location::Path(_) => match Path::new(place).canonicalize() {
            Ok(real) if real.is_dir() && Path::new(place).is_absolute() => {
                vec![place.trim_end_matches('/').into(), real.to_string_lossy().into()]
            }
            _ => return Err("expected a folder's absolute path, s3://BUCKET/PREFIX or http://ADDRESS:PORT".into()),
        },
    };
    Ok(Grant { team, names })
}

impl TeamOptions {
    pub(crate) fn confinement_of(&self, team: &str) -> Option<Confinement> {
        let grants = self.allow.iter().filter(|grant| grant.team.as_ref().is_none_or(|own| own == team));
        Some(Confinement {
            exposed: self.isolation.exposed()?,
            places: grants.flat_map(|it| it.names.clone()).collect(),
        })
    }

    /// The one team whose runs a token may see, unless it may see all.
    pub(crate) fn only_team<'a>(&self, holder: &'a Holder) -> Option<&'a str> {
        (self.isolation.isolate && holder.right == Right::Write).then_some(&holder.team)
    }

    /// A take-over has no submission.
    pub(crate) fn admit(&self, team: &str, submission: Option<&Submission>) -> Result {
        let Some(Confinement { places, .. }) = self.confinement_of(team) else { return Ok(()) };
        let is_allowed =
            |path: &Path| path.canonicalize().is_ok_and(|real| places.iter().any(|it| real.starts_with(it)));
        Err(Error::Invalid(match submission.map(|submission| &submission.directory) {
            None => "this service isolates teams, so it takes over no run: a state doesn't say whose it is".into(),
            Some(Some(directory)) if !is_allowed(directory.as_ref()) => format!(
                "this service isolates teams, and `{directory}` isn't a folder that its --allow gives `{team}`. Use \
                 --upload and --download in place of --directory"
            ),
            _ => return Ok(()),
        }))
    }
}

/// Fails if a team would be given what the service keeps for itself, or for all teams.
pub fn check_grants(options: &ServeOptions) -> Result {
    let own = [
        ("--data", Some(options.data.clone())),
        ("--state", options.state.as_ref().map(PathBuf::from)),
        ("--cache", options.cache.clone()),
        ("--scratch", Some(options.local.scratch.clone().unwrap_or_else(offshoot_os::disk_temp_dir))),
        ("--token-file", options.token_file.clone()),
        ("--read-token-file", options.read_token_file.clone()),
        ("--orchestrator-token-file", options.orchestrator_token_file.clone()),
        ("--webhook-token-file", options.webhook_token_file.clone()),
        ("--secrets-key-file", options.secrets_key_file.clone()),
        ("--tls-key", options.tls_key.clone()),
    ];
    for (option, path) in own.into_iter().filter_map(|(option, path)| Some((option, path?))) {
        let path = path.canonicalize().unwrap_or(path);
        let mut places = options.teams.allow.iter().flat_map(|grant| &grant.names);
        if let Some(place) = places.rfind(|place| path.starts_with(place) || Path::new(place).starts_with(&path)) {
            return Err(Error::Invalid(format!("--allow names `{place}`, which overlaps the service's own {option}")));
        }
    }
    Ok(())
}
