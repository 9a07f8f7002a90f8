//! One root process, from its start to what it leaves behind.

use super::processes::{self, Signal};
use super::story::Story;
use super::{Engine, Events, Folder, MIB, Patience, TIME_LIMIT, poll};
use serde_json::Value;
use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;
use std::process::{Child, ChildStdin, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::Duration;

const EXIT_CODES: [(&str, i32); 7] = [
    ("succeeded", 0),
    ("failed", 1),
    ("invalid", 2),
    ("no_engine", 3),
    ("diverged", 4),
    ("over_limit", 5),
    ("cancelled", 130),
];
const WATCH_INTERVAL: Duration = Duration::from_millis(50);

pub struct Run<'a> {
    folder: &'a Folder,
    pub state: String,
    root: Child,
    events: Events,
    stdout: Vec<u8>,
    stderr_name: String,
    /// Dropping the sender ends the watch.
    watch: Option<(Sender<()>, JoinHandle<Watched>)>,
}

#[derive(Default)]
struct Watched {
    peak_resident_bytes: usize,
    engines_at_once: usize,
    timed_out: bool,
}

pub struct Ended {
    pub state: String,
    pub status: String,
    pub events: Events,
    /// The `run_finished` event.
    pub outcome: Value,
    pub stdout: Vec<u8>,
    pub stderr: String,
    /// The most processes seen at once that the local orchestrator had started.
    pub engines_at_once: usize,
    peak_resident_bytes: usize,
}

/// Samples the engines, and kills the test's processes if they hang, which ends any read or write of theirs.
fn watch(root: u32, folder: &Path, mut patience: Patience, stop: &Receiver<()>) -> Watched {
    let mut watched = Watched::default();
    while stop.recv_timeout(WATCH_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        let mut engines = processes::children(root);
        engines.retain(|&pid| processes::command_line(pid).last().is_some_and(|word| word == "engine"));
        watched.engines_at_once = watched.engines_at_once.max(engines.len());
        // Until its `exec` is complete, the root shows this test binary's memory and environment.
        let ours = engines.into_iter().chain([root]).filter(|&pid| processes::belongs(pid, folder));
        let peaks = ours.map(processes::peak_resident_bytes);
        watched.peak_resident_bytes = peaks.fold(watched.peak_resident_bytes, usize::max);
        if patience.has_run_out() {
            watched.timed_out = true;
            processes::kill_all_of(folder);
        }
    }
    watched
}

impl<'a> Run<'a> {
    pub(super) fn start(folder: &'a Folder, state: &str, line: &str) -> Self {
        let (events_name, stderr_name) = (folder.fresh_name("events"), folder.fresh_name("stderr"));
        let (events, stderr) = (folder.path(&events_name), folder.path(&stderr_name));
        folder.tell_on_failure(Story { command_line: line.into(), events, stderr });
        let mut command = folder.command(&crate::places::binary());
        command.args(line.split_whitespace()).args(["--events", &events_name]);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(File::create(folder.path(&stderr_name)).unwrap());
        let root = command.spawn().unwrap();
        let (pid, path, (stop, stopped)) = (root.id(), folder.root().to_owned(), mpsc::channel());
        let patience = Patience::new(TIME_LIMIT);
        let watch = Some((stop, std::thread::spawn(move || watch(pid, &path, patience, &stopped))));
        let events = Events::new(folder.path(&events_name));
        Self { folder, state: state.into(), root, events, stdout: Vec::new(), stderr_name, watch }
    }

    pub fn pid(&self) -> u32 {
        self.root.id()
    }

    pub fn events(&mut self) -> &Events {
        self.events.catch_up();
        &self.events
    }

    pub fn has_ended(&mut self) -> bool {
        self.root.try_wait().unwrap().is_some()
    }

    /// Fails if the run ends first.
    #[track_caller]
    pub fn wait_for<T>(&mut self, what: &str, mut look: impl FnMut(&Events) -> Option<T>) -> T {
        let found = poll(2 * TIME_LIMIT, || {
            let ended = self.has_ended();
            look(self.events()).map(Some).or(ended.then_some(None))
        });
        let Some(Some(found)) = found else { panic!("the run ended or hung before {what}") };
        found
    }

    #[track_caller]
    pub fn until(&mut self, what: &str, mut holds: impl FnMut(&Events) -> bool) {
        self.wait_for(what, |events| holds(events).then_some(()));
    }

    #[track_caller]
    pub fn until_it_says(&mut self, words: &str) {
        let (folder, name) = (self.folder, self.stderr_name.clone());
        self.until(&format!("it said {words:?}"), |_| String::from_utf8_lossy(&folder.read(&name)).contains(words));
    }

    /// Waits until commands have run `hold NAME` this often.
    #[track_caller]
    pub fn until_held(&mut self, name: &str, times: usize) {
        let folder = self.folder;
        self.until(&format!("`hold {name}` ran {times} times"), |_| folder.tally(name) >= times);
    }

    #[track_caller]
    pub fn engine_where(&mut self, what: &str, fits: impl Fn(&Engine) -> bool) -> Engine {
        self.wait_for(what, |events| events.started().into_iter().rfind(&fits))
    }

    #[track_caller]
    pub fn engine(&mut self, subgraph: &str, attempt: u32) -> Engine {
        let what = format!("attempt {attempt} at {subgraph} started");
        self.engine_where(&what, |engine| engine.subgraph == subgraph && engine.attempt == attempt)
    }

    /// The latest to start there.
    #[track_caller]
    pub fn engine_at(&mut self, depth: u32) -> Engine {
        self.engine_where(&format!("an engine started at depth {depth}"), |engine| engine.depth == depth)
    }

    #[track_caller]
    pub fn until_lost(&mut self, engine: &Engine) {
        self.until(&format!("{engine:?} was lost"), |events| events.lost().contains(&engine.engine));
    }

    /// Kills an engine, and waits until its parent has given it up.
    #[track_caller]
    pub fn lose(&mut self, engine: &Engine) {
        self.folder.kill(engine.pid);
        self.until_lost(engine);
    }

    #[track_caller]
    pub fn status_where(&mut self, what: &str, fits: impl Fn(&Value) -> bool) -> Value {
        let (folder, line) = (self.folder, format!("status {} --json", self.state));
        self.wait_for(what, |_| serde_json::from_slice(&folder.offshoot(&line).stdout).ok().filter(&fits))
    }

    /// Waits until `status` shows a part that waits for this, and gives the part.
    #[track_caller]
    pub fn part_waiting_for(&mut self, cause: &str) -> Value {
        let find = |status: &Value| {
            let mut parts = status["engines"].as_array()?.iter().flat_map(|it| it["parts"].as_array().unwrap());
            parts.find(|part| part["waits_for"] == cause).cloned()
        };
        find(&self.status_where(&format!("a part waited for {cause}"), |status| find(status).is_some())).unwrap()
    }

    #[track_caller]
    pub fn feed(&mut self, bytes: &[u8]) {
        if let Err(error) = self.root.stdin.as_mut().unwrap().write_all(bytes) {
            panic!("cannot feed the run: {error}");
        }
    }

    /// Dropping it ends the run's standard input.
    pub fn take_input(&mut self) -> ChildStdin {
        self.root.stdin.take().unwrap()
    }

    /// Reads standard output up to this offset and no further, so that the run backs up there.
    #[track_caller]
    pub fn read_to(&mut self, offset: usize) -> &[u8] {
        let missing = (offset - self.stdout.len()) as u64;
        self.root.stdout.as_mut().unwrap().take(missing).read_to_end(&mut self.stdout).unwrap();
        assert!(self.stdout.len() == offset, "the output ended at {}", self.stdout.len());
        &self.stdout
    }

    /// Kills the root, and gives its state folder and all that it had printed.
    #[track_caller]
    pub fn crash(mut self) -> (String, Vec<u8>) {
        self.folder.try_signal(self.pid(), Signal::KILL);
        self.collect();
        if !self.stdout.is_empty() {
            let said = self.stderr();
            let start =
                said.split_once("from offset ").and_then(|(_, rest)| rest.split_whitespace().next()?.parse().ok());
            self.folder
                .printed_at_crash
                .borrow_mut()
                .insert(self.state.clone(), start.unwrap_or(0) + self.stdout.len());
        }
        (self.state, self.stdout)
    }

    /// Waits for the root to exit in any orderly way. Other runs may carry on in the folder.
    #[track_caller]
    pub fn exits(mut self) -> Ended {
        let watched = self.collect();
        self.events.catch_up();
        let outcome = self.events.all.last().cloned().unwrap_or_default();
        let status = outcome["status"].as_str().unwrap_or_default().to_owned();
        let code = self.root.wait().unwrap().code().unwrap_or(-1);
        assert!(EXIT_CODES.contains(&(&status, code)), "exit code {code} with status {status:?}");
        let (stderr, Watched { peak_resident_bytes, engines_at_once, .. }) = (self.stderr(), watched);
        let Self { state, events, stdout, .. } = self;
        Ended { state, status, events, outcome, stdout, stderr, engines_at_once, peak_resident_bytes }
    }

    /// Checks the status and its exit code, and that no process or scratch data is left.
    #[track_caller]
    pub fn ends(self, status: &str) -> Ended {
        let folder = self.folder;
        let ended = self.exits();
        assert_eq!(ended.status, status);
        folder.assert_no_process_is_left();
        assert_eq!(folder.files(&format!("{}/scratch", ended.state)), [""; 0], "scratch data is left");
        ended
    }

    #[track_caller]
    pub fn succeeds(self) -> Ended {
        self.ends("succeeded")
    }

    #[track_caller]
    fn collect(&mut self) -> Watched {
        self.root.stdin = None;
        self.root.stdout.take().unwrap().read_to_end(&mut self.stdout).unwrap();
        self.root.wait().unwrap();
        let (stop, watcher) = self.watch.take().unwrap();
        drop(stop);
        let watched = watcher.join().unwrap();
        assert!(!watched.timed_out, "the run hung");
        watched
    }

    pub fn stderr(&self) -> String {
        String::from_utf8_lossy(&self.folder.read(&self.stderr_name)).into_owned()
    }
}

impl Ended {
    pub fn bytes_redone(&self) -> usize {
        self.outcome["bytes_redone"].as_u64().unwrap() as usize
    }

    pub fn text(&self) -> &str {
        str::from_utf8(&self.stdout).unwrap()
    }

    #[track_caller]
    pub fn assert_says(&self, words: &str) -> &Self {
        assert!(self.outcome["message"].as_str().unwrap().contains(words), "no {words:?} in {}", self.outcome);
        self
    }

    /// Checks every engine's peak resident size against the run's `--memory`.
    #[track_caller]
    pub fn assert_kept_to(&self, limit_mib: usize) {
        assert!(self.peak_resident_bytes <= limit_mib * MIB, "an engine took {} MiB", self.peak_resident_bytes / MIB);
    }

    #[track_caller]
    pub fn assert_nothing_restarted(&self) {
        assert_eq!(self.events.of("engine_lost"), [&Value::Null; 0]);
        assert_eq!(self.events.restarted(), [""; 0]);
    }
}
