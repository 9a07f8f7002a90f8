//! A profile in Amazon's shared files, which the library doesn't read: its keys, or a command that prints them.

use crate::error::{Error, Result};
use crate::settings::variable;
use object_store::aws::AwsCredential;
use serde::Deserialize;
use std::collections::BTreeMap;
use std::io::{self, Read};
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant, SystemTime};

/// A person may have to sign on meanwhile.
const PROCESS_TIME_MAX: Duration = Duration::from_mins(5);
const PROCESS_POLL: Duration = Duration::from_millis(5);

type Entries = BTreeMap<String, String>;

pub struct Profile {
    entries: Entries,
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
    pub fn open(name: &str) -> Result<Self> {
        Ok(Self { entries: read_entries(name).map_err(Error::other)? })
    }

    pub fn setting(&self, name: &str) -> Option<String> {
        self.entries.get(name).cloned()
    }
}

/// With how long they last, if that is known.
pub fn fetch_keys(name: &str) -> Result<(AwsCredential, Option<Duration>), String> {
    let mut entries = read_entries(name)?;
    let mut take = |name: &str| entries.remove(name);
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

/// The file of keys overrides the file of settings.
fn read_entries(name: &str) -> Result<Entries, String> {
    let in_config = if name == "default" { name.into() } else { format!("profile {name}") };
    let files = [("AWS_CONFIG_FILE", "config", &*in_config), ("AWS_SHARED_CREDENTIALS_FILE", "credentials", name)];
    let mut entries = Entries::new();
    for (setting, default, section) in files {
        let path = variable(setting).map(PathBuf::from);
        let Some(path) = path.or_else(|| Some(std::env::home_dir()?.join(".aws").join(default))) else { continue };
        match std::fs::read(&path) {
            Ok(text) => entries.extend(section_of(&String::from_utf8_lossy(&text), section)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(format!("can't read `{}`: {error}", path.display())),
        }
    }
    if entries.is_empty() {
        Err(format!("AWS_PROFILE names `{name}`, and there is no such profile"))
    } else {
        Ok(entries)
    }
}

fn section_of(text: &str, wanted: &str) -> Entries {
    let (mut is_inside, mut entries) = (false, Entries::new());
    for line in text.trim_start_matches('\u{feff}').lines().map(str::trim) {
        if let Some((section, _)) = line.strip_prefix('[').and_then(|rest| rest.split_once(']')) {
            is_inside = section.split_whitespace().eq(wanted.split_whitespace());
        } else if let Some((name, value)) = line.split_once('=').filter(|_| is_inside && !line.starts_with(['#', ';']))
        {
            entries.insert(name.trim().to_ascii_lowercase(), value.trim().into());
        }
    }
    entries
}
