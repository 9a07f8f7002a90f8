//! The `--cache` folder, which runs share. Each kind of entry has a folder of its own there, named with its version.
//!
//! `results-1` is [`offshoot_cache`]'s. `durations-1` has a small file for each program, by its name and the scope. Whatever goes wrong with one costs only
//! waiting or engine time, so it is passed over.

use crate::Options;
use offshoot_fleet::Past;
use offshoot_graph::Location;
use offshoot_s3::Object;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

pub use offshoot_cache::{Catalogue, Entry, Label, watch_for_drops};

/// Below the working directory, if a run isn't told.
pub const DEFAULT: &str = ".offshoot/cache";
const DURATIONS: &str = "durations-1";
const FILE_BYTES_MAX: u64 = 256 << 10;
/// On a disk, the oldest beyond this are removed.
const FILES_MAX: usize = 1000;
/// The fleets that a program remembers the starts of.
const FLEETS_MAX: usize = 16;
const SCOPE_BYTES_MAX: usize = 512;
/// Each costs a request for every command that misses.
const SCOPES_MAX: usize = 4;
/// A run isn't held up for longer by a store or a network disk.
const WAIT_MAX: Duration = Duration::from_secs(2);

/// Where a program's runs leave what they have learnt.
#[derive(Clone, Debug)]
pub struct PastFile {
    path: PathBuf,
    /// Those of the scopes that it only reads, for while it has none of its own.
    fallbacks: Vec<PathBuf>,
    /// Tells orchestrators apart, since each has its own time for a start.
    fleet: String,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Content {
    program: Past,
    start_times: BTreeMap<String, Duration>,
}

impl PastFile {
    /// `None` with `--no-cache`.
    pub fn of(program: &str, options: &Options, working_directory: &Path) -> Option<Self> {
        let digest = |parts: &[&str]| blake3::hash(parts.join("\0").as_bytes()).to_hex()[..32].to_owned();
        let name = Path::new(program).file_name()?.to_string_lossy();
        let place = place(options, working_directory)?.into_os_string();
        let path = |scope: &String| {
            let mut path = place.clone();
            path.push(format!("/{DURATIONS}/{}.json", digest(&[&team(), scope, &name])));
            PathBuf::from(path)
        };
        let fleet = digest(&[&options.orchestrator, &format!("{:?}", options.local.delay)]);
        Some(Self {
            path: path(&options.cache_scope),
            fallbacks: options.cache_from.iter().flatten().map(path).collect(),
            fleet,
        })
    }

    pub fn load(&self) -> Past {
        let Content { program, start_times } = self.briefly(Self::read_any).unwrap_or_default();
        Past { start_time: start_times.get(&self.fleet).copied(), ..program }
    }

    pub fn save(&self, mut past: Past) -> io::Result<()> {
        self.briefly(move |this| {
            let mut start_times = this.read().unwrap_or_default().start_times;
            if start_times.len() >= FLEETS_MAX {
                start_times.clear();
            }
            start_times.extend(past.start_time.take().map(|time| (this.fleet.clone(), time)));
            this.write(serde_json::to_vec(&Content { program: past, start_times })?)
        })
    }

    fn briefly<T: Send + 'static>(&self, work: impl FnOnce(&Self) -> io::Result<T> + Send + 'static) -> io::Result<T> {
        let (this, (sender, outcome)) = (self.clone(), std::sync::mpsc::channel());
        thread::Builder::new().spawn(move || drop(sender.send(work(&this))))?;
        outcome.recv_timeout(WAIT_MAX).unwrap_or(Err(io::ErrorKind::TimedOut.into()))
    }

    fn object(&self) -> io::Result<Option<Object>> {
        let path = offshoot_os::path_bytes(&self.path);
        Location::is_object(path).then(|| Object::parse(path).map_err(io::Error::other)).transpose()
    }

    fn read_any(&self) -> io::Result<Content> {
        let read_at = |path: &PathBuf| Self { path: path.clone(), ..self.clone() }.read();
        self.fallbacks.iter().fold(self.read(), |read, path| read.or_else(|_| read_at(path)))
    }

    fn read(&self) -> io::Result<Content> {
        let mut bytes = Vec::new();
        match self.object()? {
            Some(object) => {
                let start = offshoot_s3::wait(object.read_start(FILE_BYTES_MAX)).map_err(io::Error::other)?;
                bytes.extend(start.unwrap_or_default());
            }
            None => _ = fs::File::open(&self.path)?.take(FILE_BYTES_MAX).read_to_end(&mut bytes)?,
        }
        Ok(serde_json::from_slice(&bytes)?)
    }

    fn write(&self, bytes: Vec<u8>) -> io::Result<()> {
        if let Some(object) = self.object()? {
            offshoot_s3::wait(object.parent().mark_as_cache()).map_err(io::Error::other)?;
            return offshoot_s3::wait(object.write([bytes.into()])).map_err(io::Error::other);
        }
        let folder = self.path.parent().expect("it is in the cache");
        offshoot_filetree::mark_own(folder)?;
        let is_new = !self.path.exists();
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        file.write_all(&bytes)?;
        file.persist(&self.path)?;
        if is_new {
            let entries =
                fs::read_dir(folder)?.flatten().filter(|it| it.path().extension().is_some_and(|it| it == "json"));
            let mut dated: Vec<_> =
                entries.filter_map(|it| Some((it.metadata().ok()?.modified().ok()?, it.path()))).collect();
            dated.sort();
            dated.iter().rev().skip(FILES_MAX).for_each(|(_, path)| _ = fs::remove_file(path));
        }
        Ok(())
    }
}

/// `None` with `--no-cache`.
fn place(options: &Options, working_directory: &Path) -> Option<PathBuf> {
    (!options.no_cache).then(|| options.cache.clone().unwrap_or_else(|| working_directory.join(DEFAULT)))
}

/// How a run of this program keeps the results of commands.
pub fn results(program: &str, options: &Options, working_directory: &Path) -> offshoot_cache::Settings {
    // An orchestrator may listen on another port each time that it starts.
    let host = options.orchestrator.rsplit_once(':').map_or(&*options.orchestrator, |(host, _)| host);
    offshoot_cache::Settings {
        place: place(options, working_directory),
        team: team(),
        scope: options.cache_scope.clone(),
        read_only_scopes: options.cache_from.clone().unwrap_or_default(),
        project: options.cache_project.clone().unwrap_or_default(),
        repositories: None,
        bytes_max: options.cache_limit,
        program: Path::new(program).file_name().unwrap_or_default().to_string_lossy().into(),
        reuses: options.reuse.clone(),
        fleet: (options.orchestrator != "local" && !options.single).then(|| host.into()),
    }
}

/// A service names it for each run.
fn team() -> String {
    std::env::var(offshoot_orchestrator::protocol::TEAM_VARIABLE).unwrap_or_default()
}

pub fn parse_scope(text: &str) -> Result<String, String> {
    match text.len() {
        ..=SCOPE_BYTES_MAX => Ok(text.into()),
        _ => Err(format!("a scope's name has at most {SCOPE_BYTES_MAX} bytes")),
    }
}

/// The value of one option.
pub type Scopes = Vec<String>;

pub fn parse_scopes(text: &str) -> Result<Scopes, String> {
    match text.split(',').count() {
        ..=SCOPES_MAX => text.split(',').map(str::trim).map(parse_scope).collect(),
        _ => Err(format!("expected at most {SCOPES_MAX} scopes")),
    }
}

/// A folder or an `s3://` prefix.
pub fn parse_place(text: &str) -> Result<PathBuf, String> {
    match Location::parse(text.as_bytes())? {
        Location::Web(_) => Err("expected a folder or s3://BUCKET/PREFIX".into()),
        Location::Object(_) => Ok(text.into()),
        Location::Path(_) => std::path::absolute(text).map_err(|error| error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::Parser;

    #[test]
    fn a_program_recalls_only_its_own_scope_and_its_own_fleets_starts() {
        let folder = tempfile::tempdir().unwrap();
        let file =
            |program, line: &str| PastFile::of(program, &Options::parse_from(line.split_whitespace()), folder.path());
        let second = Duration::from_secs(1);
        let past = Past { durations: [("build".into(), second)].into(), start_time: Some(second), ..Past::default() };
        let own = file("a/main.flow", "").unwrap();
        own.save(past.clone()).unwrap();
        assert_eq!(file("b/main.flow", "").unwrap().load(), past);
        assert_eq!(file("main.flow", "--cache-scope pr --cache-from=").unwrap().load(), past);
        assert_eq!(file("main.flow", "--delay 3").unwrap().load(), Past { start_time: None, ..past });
        assert_eq!(file("main.flow", "--cache-scope other").unwrap().load(), Past::default());
        assert_eq!(file("other.flow", "").unwrap().load(), Past::default());
        assert!(file("main.flow", "--no-cache").is_none());
        fs::write(&own.path, "{\"program\": 7").unwrap();
        assert_eq!(own.load(), Past::default());
    }
}
