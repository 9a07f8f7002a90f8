//! Engines that a program of the user's starts, stops and lists, as a rule through a cloud's command line.

use super::remote::{Provider, Refusal, Remote};
use super::{Key, Launch};
use crate::{HOST_TOKEN_VARIABLE, TOKEN_VARIABLE};
use offshoot_graph::Needs;
use std::collections::HashSet;
use std::io::{self, Read, Seek, SeekFrom};
use std::net::IpAddr;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep};

const RUN_TIME_MAX: Duration = Duration::from_secs(600);
/// The names of 100,000 engines, and more.
const LISTING_BYTES_MAX: u64 = 16 << 20;
const COMPLAINT_BYTES_MAX: u64 = 1024;
/// A cloud's listings lag, so a new engine may be missing from this many before it counts as lost.
const LISTING_LAG_PERIODS: u32 = 3;

pub(crate) struct UserCommand {
    pub program: PathBuf,
    /// On the engines' machines.
    pub scratch: PathBuf,
    pub listen: Option<IpAddr>,
}

impl UserCommand {
    /// The system says "not found" of a script that is plainly there, in two common cases.
    fn explain(&self, error: io::Error) -> io::Error {
        if error.kind() != io::ErrorKind::NotFound || !self.program.is_file() {
            return error;
        }
        io::Error::other(match self.program.components().count() {
            1 => "a bare name is looked for on the PATH: put `./` before it",
            _ => "its `#!` line names a missing program, or ends in CRLF",
        })
    }

    /// Gives what it prints.
    async fn call(&self, args: &[&str], env: Vec<(&str, String)>, input: &[u8]) -> Result<String, String> {
        let call = async {
            // Not pipes: something that the program leaves running could hold those open for ever.
            let (mut output, mut errors) = (tempfile::tempfile()?, tempfile::tempfile()?);
            let mut command = std::process::Command::new(&self.program);
            command.args(args).envs(env).env_remove(TOKEN_VARIABLE).env_remove(HOST_TOKEN_VARIABLE);
            command.stdin(Stdio::piped()).stdout(output.try_clone()?).stderr(errors.try_clone()?);
            offshoot_os::own_process_group(&mut command);
            let mut child = tokio::process::Command::from(command)
                .kill_on_drop(true)
                .spawn()
                .map_err(|error| self.explain(error))?;
            if let Some(mut pipe) = child.stdin.take() {
                _ = pipe.write_all(input).await;
            }
            let status = child.wait().await?;
            if !status.success() {
                return Err(io::Error::other(format!("{status}: {}", tail(&mut errors, COMPLAINT_BYTES_MAX)?.trim())));
            }
            if output.metadata()?.len() > LISTING_BYTES_MAX {
                return Err(io::Error::other("it printed over 16 MiB"));
            }
            tail(&mut output, LISTING_BYTES_MAX)
        };
        let outcome = crate::transport::within(RUN_TIME_MAX, call).await;
        outcome.map_err(|error| format!("`{} {}` failed: {error}", self.program.display(), args[0]))
    }
}

fn tail(file: &mut std::fs::File, bytes_max: u64) -> io::Result<String> {
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(bytes_max)))?;
    let mut bytes = Vec::new();
    file.take(bytes_max).read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

impl Provider for UserCommand {
    async fn create(&self, launch: &Launch) -> Result<(), Refusal> {
        let (name, needs) = (launch.key.to_string(), &launch.needs);
        let ticket =
            launch.ticket(self.scratch.join(&name), self.listen).to_line().map_err(|error| error.to_string())?;
        let amount = |amount: Option<u64>| amount.map(|amount| amount.to_string()).unwrap_or_default();
        let env = vec![
            (super::VERSION_VARIABLE, launch.version.clone()),
            ("OFFSHOOT_TAGS", needs.tags.join(",")),
            ("OFFSHOOT_OS", needs.os.clone().unwrap_or_default()),
            ("OFFSHOOT_ARCH", needs.arch.clone().unwrap_or_default()),
            ("OFFSHOOT_IMAGE", needs.image.clone().unwrap_or_default()),
            ("OFFSHOOT_CPUS", amount(needs.cpus)),
            ("OFFSHOOT_MEMORY_BYTES", amount(needs.memory)),
            ("OFFSHOOT_DISK_BYTES", amount(needs.disk)),
            ("OFFSHOOT_GPUS", amount(needs.gpus)),
        ];
        Ok(self.call(&["start", &name], env, &ticket).await.map(drop)?)
    }

    async fn destroy(&self, key: Key) -> Result<(), String> {
        self.call(&["stop", &key.to_string()], Vec::new(), &[]).await.map(drop)
    }
}

impl Remote<UserCommand> {
    pub async fn list(self: &Arc<Self>, period: Duration) -> Result<(), String> {
        let began = Instant::now();
        let listing = self.provider.call(&["list"], Vec::new(), &[]).await?;
        // A machine that is overlooked is destroyed, so a name counts wherever it stands, as in JSON or CSV.
        let words = listing.split(|c: char| !c.is_ascii_alphanumeric() && c != '-');
        let keys: HashSet<_> = words.filter_map(Key::from_name).collect();
        keys.iter().for_each(|&key| self.seen(key, Needs::default));
        if let Some(settled) = began.checked_sub(period * LISTING_LAG_PERIODS) {
            self.listed(settled, &keys);
        }
        Ok(())
    }

    pub async fn keep_listing(self: Arc<Self>, period: Duration) {
        loop {
            sleep(period).await;
            _ = self.list(period).await.inspect_err(|error| log!("{error}"));
        }
    }
}
