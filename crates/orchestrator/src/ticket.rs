//! What a new engine is told.

use crate::protocol::VERSION;
use crate::{Badge, Pass, Posting};
use base64::prelude::{BASE64_STANDARD, Engine};
use offshoot_fleet::EngineId;
use serde::{Deserialize, Serialize};
use std::io::{self, BufRead, BufReader, Read};
use std::net::IpAddr;
use std::path::PathBuf;

/// A run's addresses and keys take a few kilobytes.
pub(crate) const BOOTSTRAP_BYTES_MAX: usize = 32 << 10;
const TICKET_BYTES_MAX: u64 = 2 * BOOTSTRAP_BYTES_MAX as u64;

/// One JSON line on the engine's standard input. It holds the run's keys, so it never goes on a command line.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub engine: EngineId,
    /// What the run gave its orchestrator: how to reach the root, and the keys.
    #[serde(with = "base64_text")]
    pub bootstrap: Vec<u8>,
    /// The engine's own folder. If it is missing, the engine makes it.
    pub scratch: PathBuf,
    /// Where the engine accepts connections, or none if it can only dial out. An unspecified address (`0.0.0.0`)
    /// means all of the machine's, and the engine gives others the one by which it reached the root.
    pub listen: Option<IpAddr>,
    /// The run's version of Offshoot.
    pub version: Option<String>,
    /// A blank engine has this, and learns its `engine` and `bootstrap` when a run needs it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub desk: Option<Pass>,
    /// With this, its commands may lie dormant when it is orphaned.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub badge: Option<Badge>,
    /// Set if every command must have a sandbox: the folders that those see, besides the machine's programs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub exposed: Option<Vec<PathBuf>>,
    /// The bytes that its host has reserved for its commands.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub disk: Option<u64>,
    /// The `--name` of the host that has started it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub host_name: Option<String>,
}

impl Ticket {
    /// In its scratch folder. By this its supervisor finds it, even behind a script that started it.
    pub const SIGNATURE_FILE: &str = "engine.pid";

    /// Once this is in the scratch folder, the engine's root has exited. The process is nudged to look.
    pub fn orphan_mark(scratch: &std::path::Path, engine: EngineId) -> PathBuf {
        scratch.join(format!("orphaned-{engine}"))
    }

    /// Marks the scratch folder as in use, for as long as this process or its guard lives.
    pub fn hold_scratch(&self) -> std::io::Result<()> {
        #[cfg(unix)]
        crate::backend::folder::hold(&self.scratch)?;
        Ok(())
    }

    /// Whether an engine or its guard still has this scratch folder.
    pub fn is_scratch_held(scratch: &std::path::Path) -> bool {
        crate::backend::folder::is_occupied(scratch)
    }

    /// Names a file to read the ticket from, where an engine can't be given a standard input.
    pub const FILE_VARIABLE: &str = "OFFSHOOT_TICKET_FILE";
    /// How many milliseconds an engine's machine has left, once the engine gets SIGTERM.
    pub const NOTICE_VARIABLE: &str = "OFFSHOOT_NOTICE_MS";

    /// This process's ticket: from the file that [`Self::FILE_VARIABLE`] names, or else from standard input. A
    /// blank engine waits here.
    pub fn receive() -> io::Result<Self> {
        let ticket = Self::find()?;
        let Some(pass) = &ticket.desk else { return Ok(ticket) };
        let Posting { engine, bootstrap, mut badge } = pass.wait()?;
        badge.iter_mut().for_each(|badge| badge.address.clone_from(&pass.address));
        Ok(Self { engine, bootstrap: bootstrap.to_vec(), desk: None, badge, ..ticket })
    }

    fn find() -> io::Result<Self> {
        match std::env::var_os(Self::FILE_VARIABLE) {
            Some(path) => {
                let named = |error| io::Error::other(format!("cannot read the ticket in {}: {error}", path.display()));
                Self::read(std::fs::File::open(&path).map_err(named)?)
            }
            None => Self::read(io::stdin()),
        }
    }

    /// Reads one line, and refuses a ticket for another version.
    pub fn read(input: impl Read) -> io::Result<Self> {
        let mut line = Vec::new();
        BufReader::new(input.take(TICKET_BYTES_MAX)).read_until(b'\n', &mut line)?;
        let ticket: Self = serde_json::from_slice(&line)
            .map_err(|error| io::Error::other(format!("expected a ticket from an orchestrator: {error}")))?;
        match &ticket.version {
            Some(version) if version != VERSION => {
                Err(io::Error::other(format!("this engine is Offshoot {VERSION}, but the run is Offshoot {version}")))
            }
            _ => Ok(ticket),
        }
    }

    /// Fails if the scratch folder's name isn't UTF-8.
    pub fn to_line(&self) -> io::Result<Vec<u8>> {
        let mut line = serde_json::to_vec(self)?;
        line.push(b'\n');
        Ok(line)
    }
}

pub(crate) mod base64_text {
    use super::*;
    use serde::{Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&BASE64_STANDARD.encode(bytes))
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: From<Vec<u8>>>(deserializer: D) -> Result<T, D::Error> {
        BASE64_STANDARD.decode(String::deserialize(deserializer)?).map(T::from).map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_a_ticket_with_only_the_required_fields() {
        let ticket = Ticket::read(&b"{\"engine\": 7, \"bootstrap\": \"aGk=\", \"scratch\": \"/a b\"}\r\n"[..]).unwrap();
        assert_eq!((ticket.engine, &ticket.bootstrap[..], ticket.listen), (7, &b"hi"[..], None));
        assert!(Ticket::read(&ticket.to_line().unwrap()[..]).unwrap() == ticket);
    }

    #[test]
    fn names_both_versions_when_they_differ() {
        let line = br#"{"engine": 7, "bootstrap": "", "scratch": "/a", "version": "9.9.9"}"#;
        let error = Ticket::read(&line[..]).err().unwrap().to_string();
        assert!(error.contains("9.9.9") && error.contains(VERSION), "{error}");
    }

    #[test]
    fn refuses_endless_input() {
        assert!(Ticket::read(io::repeat(b' ')).is_err());
    }
}
