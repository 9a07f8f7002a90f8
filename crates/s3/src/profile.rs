//! A profile in Amazon's shared files: its settings, and its keys or a command that prints them.
//!
//! Amazon's own library parses the files, and says which of a variable, a `services` section and the profile counts.

use crate::settings::variable;
use aws_runtime::env_config::EnvConfigValue;
use aws_runtime::env_config::file::{EnvConfigFileKind, EnvConfigFiles};
use aws_runtime::env_config::section::EnvConfigSections;
use aws_runtime::env_config::source;
use aws_types::os_shim_internal::{Env, Fs};
use futures::FutureExt;
use object_store::aws::AwsCredential;
use serde::Deserialize;
use std::io::{self, Read};
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant, SystemTime};

/// A person may have to sign on meanwhile.
const PROCESS_TIME_MAX: Duration = Duration::from_mins(5);
const PROCESS_POLL: Duration = Duration::from_millis(5);

pub struct Profile {
    sections: EnvConfigSections,
    /// The names of the `services` sections, which the library doesn't give.
    services: Vec<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct PrintedKeys {
    access_key_id: String,
    secret_access_key: String,
    session_token: Option<String>,
    expiration: Option<String>,
}

impl Profile {
    /// With no name it is the default one, which needn't exist, nor its files be open to this user.
    pub fn open(name: Option<&str>) -> Result<Self, String> {
        let (mut files, mut services) = (EnvConfigFiles::builder(), Vec::new());
        for (kind, setting, default) in [
            (EnvConfigFileKind::Config, "AWS_CONFIG_FILE", "config"),
            (EnvConfigFileKind::Credentials, "AWS_SHARED_CREDENTIALS_FILE", "credentials"),
        ] {
            // The library would take a file that it can't read for an empty one.
            let given = variable(setting).map(PathBuf::from);
            let is_asked_for = name.is_some() || given.is_some();
            let path = given.or_else(|| Some(std::env::home_dir()?.join(".aws").join(default))).unwrap_or_default();
            let text = match std::fs::read(&path) {
                Err(error) if is_asked_for && error.kind() != io::ErrorKind::NotFound => {
                    return Err(format!("can't read `{}`: {error}", path.display()));
                }
                text => text.unwrap_or_default(),
            };
            let text = String::from_utf8_lossy(&text).trim_start_matches('\u{feff}').to_owned();
            let titles = text.lines().filter_map(|line| Some(line.strip_prefix('[')?.split_once(']')?.0.trim()));
            services.extend(titles.filter_map(|title| Some(title.strip_prefix("services")?.trim().to_owned())));
            files = files.with_contents(kind, text);
        }
        let (nothing, files) = (Env::from_slice(&[]), files.build());
        let loaded = source::load(&nothing, &Fs::from_slice(&[]), &files).now_or_never().expect("it reads no file");
        let mut source = loaded.map_err(|error| crate::explain(&error))?;
        source.profile = name.unwrap_or("default").to_owned().into();
        let sections = EnvConfigSections::parse(source)
            .map_err(|error| format!("the files of AWS profiles can't be understood: {error}"))?;
        match name {
            Some(name) if sections.get_profile(name).is_none() => {
                Err(format!("AWS_PROFILE names `{name}`, and there is no such profile"))
            }
            _ => Ok(Self { sections, services }),
        }
    }

    /// The variable `AWS_NAME`, or else the profile's `name`. What is set for S3 alone comes before what is set for all.
    pub fn setting(&self, name: &str) -> Option<String> {
        let (variable, environment) = (format!("AWS_{}", name.to_ascii_uppercase()), Env::real());
        let value = EnvConfigValue::new().env(&variable).profile(name).service_id("S3");
        value.load(&environment, Some(&self.sections)).map(|(value, _)| value.into_owned())
    }

    /// What the profile itself has.
    pub fn entry(&self, name: &str) -> Option<&str> {
        self.sections.get(name).filter(|value| !value.is_empty())
    }

    /// Fails for what would send Amazon's tools to another server than Offshoot.
    pub fn check_understood(&self) -> Result<(), String> {
        let name = self.sections.selected_profile();
        if let Some(section) = self.entry("services").filter(|section| !self.services.iter().any(|it| it == section)) {
            return Err(format!("the profile `{name}` has `services = {section}`, and there is no such section"));
        }
        let nested = self.entry("s3").unwrap_or_default().lines().filter_map(|line| line.split_once('='));
        let moves = |(key, value): &(&str, &str)| match key.trim() {
            "use_accelerate_endpoint" | "use_dualstack_endpoint" => value.trim().eq_ignore_ascii_case("true"),
            key => key == "endpoint_url",
        };
        nested.into_iter().find(moves).map_or(Ok(()), |(key, _)| {
            Err(format!(
                "`{}` under `s3` in the profile `{name}` isn't supported. Give the server's URL as the profile's own \
                 `endpoint_url`, or in a `services` section",
                key.trim()
            ))
        })
    }
}

/// With how long they last, if that is known.
pub fn fetch_keys(name: &str) -> Result<(AwsCredential, Option<Duration>), String> {
    let profile = Profile::open(Some(name))?;
    let take = |name| profile.entry(name).map(String::from);
    match (take("role_arn"), take("aws_access_key_id").zip(take("aws_secret_access_key")), take("credential_process")) {
        (None, Some((key_id, secret_key)), _) => {
            Ok((AwsCredential { key_id, secret_key, token: take("aws_session_token") }, None))
        }
        (None, None, Some(command)) => {
            run_for_keys(&command).map_err(|why| format!("the `credential_process` of the profile `{name}` {why}"))
        }
        _ => Err(format!(
            "the profile `{name}` must hold keys, and no `role_arn`. For a role or a single sign-on, use another with \
             `credential_process = aws configure export-credentials --profile {name}`"
        )),
    }
}

fn run_for_keys(command: &str) -> Result<(AwsCredential, Option<Duration>), String> {
    let [shell, flag] = if cfg!(windows) { ["cmd", "/C"] } else { ["sh", "-c"] };
    let started = Command::new(shell).args([flag, command]).stdin(Stdio::null()).stdout(Stdio::piped()).spawn();
    let output = output_of(started.map_err(|error| format!("can't be started: {error}"))?);
    let output = output.map_err(|error| format!("gives no keys: {error}"))?;
    if !output.status.success() {
        return Err(format!("has failed ({})", output.status));
    }
    // The parser's message might quote a key.
    let keys: PrintedKeys = serde_json::from_slice(&output.stdout).map_err(|_| "doesn't print keys in JSON")?;
    let end = keys.expiration.and_then(|text| chrono::DateTime::parse_from_rfc3339(&text).ok());
    let life = end.map(|end| SystemTime::from(end).duration_since(SystemTime::now()).unwrap_or_default());
    Ok((
        AwsCredential { key_id: keys.access_key_id, secret_key: keys.secret_access_key, token: keys.session_token },
        life,
    ))
}

fn output_of(mut child: Child) -> io::Result<Output> {
    let (mut pipe, mut stdout) = (child.stdout.take().expect("it is piped"), Vec::new());
    let reader = std::thread::Builder::new().spawn(move || pipe.read_to_end(&mut stdout).map(|_| stdout))?;
    let began = Instant::now();
    while began.elapsed() < PROCESS_TIME_MAX {
        if let Some(status) = child.try_wait()?.filter(|_| reader.is_finished()) {
            return Ok(Output { status, stdout: reader.join().expect("it only reads")?, stderr: Vec::new() });
        }
        std::thread::sleep(PROCESS_POLL);
    }
    child.kill().and_then(|()| child.wait()).and(Err(io::ErrorKind::TimedOut.into()))
}
