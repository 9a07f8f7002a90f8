//! What each team's runs may use.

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
    /// Serve several teams without --isolate. Each can then read the others' runs, secrets and tokens
    #[arg(long, conflicts_with = "isolate", help_heading = "Isolation")]
    teams_trust_each_other: bool,
    /// A secret of this service, as env:NAME or file:PATH, that this team's runs get if they send none, or without a name every team's. It can be given many times
    #[arg(long, value_name = "[TEAM=]PLACE", conflicts_with = "isolate", value_parser = parse_secret_grant, help_heading = "Isolation")]
    allow_secret: Vec<Grant>,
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
    Ok(Grant { team, names: names_of_place(place)? })
}

pub fn names_of_place(place: &str) -> Result<Vec<String>, String> {
    Ok(match Location::parse(place.as_bytes())? {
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
    })
}

fn parse_secret_grant(text: &str) -> Result<Grant, String> {
    let is_place = |text: &str| matches!(text.split_once(':'), Some(("env" | "file", name)) if !name.is_empty());
    match text.split_once('=') {
        _ if is_place(text) => Ok(Grant { team: None, names: vec![text.into()] }),
        Some((team, place)) if is_place(place) => Ok(Grant { team: Some(team.into()), names: vec![place.into()] }),
        _ => Err("expected env:NAME or file:PATH".into()),
    }
}

fn granted(grants: &[Grant], team: &str) -> Vec<String> {
    let own = grants.iter().filter(|grant| grant.team.as_ref().is_none_or(|own| own == team));
    own.flat_map(|grant| grant.names.clone()).collect()
}

impl TeamOptions {
    pub(crate) fn confinement_of(&self, team: &str) -> Option<Confinement> {
        Some(Confinement { exposed: self.isolation.exposed()?, places: granted(&self.allow, team), own_folder: None })
    }

    /// The places of the service's own secrets that a team may have. `None` if its confinement decides that.
    pub(crate) fn secrets_allowed_to(&self, team: &str) -> Option<Vec<String>> {
        (!self.isolation.isolate).then(|| granted(&self.allow_secret, team))
    }

    pub(crate) fn may_be_several(&self) -> bool {
        self.isolation.isolate || self.teams_trust_each_other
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
    check_more_grants(options, Vec::new(), &[])
}

/// The same with more that it keeps, and more that it gives.
pub fn check_more_grants(options: &ServeOptions, kept: Vec<(&str, PathBuf)>, given: &[String]) -> Result {
    let own = [
        ("--data", Some(options.data.clone())),
        ("--state", options.state.as_ref().map(PathBuf::from)),
        ("--cache", options.cache.clone()),
        ("--scratch", Some(options.local.scratch.clone().unwrap_or_else(offshoot_os::disk_temp_dir))),
        ("--token-file", options.token_file.clone()),
        ("--read-token-file", options.read_token_file.clone()),
        ("--metrics-token-file", options.metrics_token_file.clone()),
        ("--orchestrator-token-file", options.orchestrator_token_file.clone()),
        ("--webhook-token-file", options.webhook_token_file.clone()),
        ("--proxy-secret-file", options.sign_in.proxy_secret_file.clone()),
        ("--user-file", options.sign_in.user_file.clone()),
        ("--read-user-file", options.sign_in.read_user_file.clone()),
        ("--secrets-key-file", options.secrets_key_file.clone()),
        ("--tls-key", options.tls_key.clone()),
    ];
    for (option, path) in own.into_iter().filter_map(|(option, path)| Some((option, path?))).chain(kept) {
        let path = match Location::is_object(path.as_os_str().as_encoded_bytes()) {
            true => path,
            false => offshoot_storage::confinement::destination(
                &std::path::absolute(path).map_err(Error::cannot(format!("find the {option}")))?,
            ),
        };
        let mut places = options.teams.allow.iter().flat_map(|grant| &grant.names).chain(given);
        if let Some(place) = places.rfind(|place| path.starts_with(place) || Path::new(place).starts_with(&path)) {
            return Err(Error::Invalid(format!("--allow names `{place}`, which overlaps the service's own {option}")));
        }
    }
    Ok(())
}
