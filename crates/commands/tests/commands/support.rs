//! A runner that tests drive step by step.

use bytes::Bytes;
use offshoot_commands::Runner;
use offshoot_graph::{CommandEvent, CommandOutcome, CommandOutput, CommandSpec, Piece};
use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

/// Only a failing test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(60);
pub const READ_BYTES: usize = 100_000;
const OUTPUTS: [CommandOutput; 3] = [CommandOutput::Stdout, CommandOutput::Stderr, CommandOutput::Files];

#[test]
#[ignore = "the guard process of the other tests"]
fn guard() {
    if std::fs::read_link("/proc/self/fd/0").is_ok_and(|stdin| stdin.to_string_lossy().starts_with("socket:")) {
        offshoot_commands::guard_main()
    }
}

/// The command line that runs one ignored test of this binary.
pub fn this_binary(test: &str) -> Vec<std::ffi::OsString> {
    vec![std::env::current_exe().unwrap().into(), "--ignored".into(), "--exact".into(), test.into()]
}

pub fn exec(argv: &[&str]) -> CommandSpec {
    CommandSpec {
        argv: argv.iter().map(|argument| Bytes::from(argument.to_string())).collect(),
        check: Some(vec![0]),
        read: [true, false, false],
        ..CommandSpec::default()
    }
}

pub fn sh(script: &str) -> CommandSpec {
    exec(&["sh", "-ec", script])
}

pub fn data(bytes: impl AsRef<[u8]>) -> Vec<Piece> {
    vec![Piece::Data(Bytes::copy_from_slice(bytes.as_ref()))]
}

pub fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !condition() {
        assert!(Instant::now() < deadline, "still waiting until {what}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

pub struct Bench {
    pub runner: Runner,
    pub runtime: tokio::runtime::Runtime,
    pub events: mpsc::Receiver<(u64, CommandEvent)>,
    pub scratch: tempfile::TempDir,
}

#[derive(Debug, Default)]
pub struct Record {
    pub outputs: [Vec<Piece>; 3],
    pub log: Vec<u8>,
    pub closed: Vec<usize>,
}

impl Record {
    pub fn bytes(&self, output: CommandOutput) -> Vec<u8> {
        let pieces = self.outputs[output as usize].iter();
        pieces.flat_map(|piece| if let Piece::Data(data) = piece { data.to_vec() } else { panic!() }).collect()
    }

    pub fn stdout(&self) -> String {
        String::from_utf8(self.bytes(CommandOutput::Stdout)).unwrap()
    }
}

impl Bench {
    pub fn new() -> Self {
        Self::with(&std::env::temp_dir(), PATIENCE * 2, this_binary("support::guard"))
    }

    pub fn with_grace(grace: Duration) -> Self {
        Self::with(&std::env::temp_dir(), grace, this_binary("support::guard"))
    }

    pub fn with(parent: &Path, grace: Duration, guard: Vec<std::ffi::OsString>) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let scratch = tempfile::Builder::new().prefix("scratch é ").tempdir_in(parent).unwrap();
        let (sender, events) = mpsc::channel();
        let deliver = Arc::new(move |id, event| {
            if !matches!(event, CommandEvent::Used(_)) {
                _ = sender.send((id, event));
            }
        });
        let runner = Runner::new(runtime.handle().clone(), scratch.path().into(), guard, deliver).with_grace(grace);
        Self { runner, runtime, events, scratch }
    }

    pub fn next(&self) -> CommandEvent {
        self.events.recv_timeout(PATIENCE).unwrap().1
    }

    pub fn run(&self, spec: CommandSpec, inputs: Vec<Vec<Piece>>) -> (CommandOutcome, Record) {
        self.runner.spawn(1, spec);
        self.finish(1, inputs)
    }

    /// Feeds each input a piece at a time, and reads everything.
    pub fn finish(&self, id: u64, inputs: Vec<Vec<Piece>>) -> (CommandOutcome, Record) {
        let mut inputs: Vec<VecDeque<_>> = inputs.into_iter().map(Into::into).collect();
        let count = inputs.len();
        let mut feed = |input: usize| match inputs[input].pop_front() {
            Some(piece) => self.runner.feed(id, input, vec![piece]),
            None => self.runner.end_input(id, input),
        };
        (0..count).for_each(&mut feed);
        OUTPUTS.into_iter().for_each(|output| self.runner.read(id, output, READ_BYTES));
        let mut record = Record::default();
        loop {
            match self.next() {
                CommandEvent::Ready => self.runner.go(id),
                CommandEvent::Exited
                | CommandEvent::Used(_)
                | CommandEvent::NextStep(_)
                | CommandEvent::Unaccountable
                | CommandEvent::Piped { .. }
                | CommandEvent::Found(_)
                | CommandEvent::Attached(_)
                | CommandEvent::CachedOutput { .. }
                | CommandEvent::Hit { .. } => {}
                CommandEvent::Fed { input } => feed(input),
                CommandEvent::Closed { input } => record.closed.push(input),
                CommandEvent::Output { output, pieces } => {
                    let size = |piece: &Piece| if let Piece::Data(data) = piece { data.len() } else { 0 };
                    assert!(!pieces.is_empty() && pieces.iter().map(size).sum::<usize>() <= READ_BYTES);
                    record.outputs[output as usize].extend(pieces);
                    self.runner.read(id, output, READ_BYTES);
                }
                CommandEvent::Log(bytes) => {
                    assert!(bytes.len() <= 64 << 10);
                    record.log.extend(bytes);
                    self.runner.log_saved(id);
                }
                CommandEvent::Finished(outcome) => return (outcome, record),
            }
        }
    }

    pub fn failure(&self, spec: CommandSpec, inputs: Vec<Vec<Piece>>) -> String {
        match self.run(spec, inputs).0 {
            CommandOutcome::Failed(message) => message,
            other => panic!("{other:?}"),
        }
    }
}

impl Drop for Bench {
    fn drop(&mut self) {
        self.runtime.block_on(self.runner.shutdown(false));
    }
}

/// A folder where a command leaves notes for its test, known to it as `$NOTES`.
pub struct Notes(pub PathBuf);

impl Notes {
    pub fn sh(&self, script: &str) -> CommandSpec {
        CommandSpec { env: vec![("NOTES".into(), self.0.to_str().unwrap().to_owned().into())], ..sh(script) }
    }

    /// Waits for a whole line.
    pub fn read(&self, name: &str) -> String {
        let text = || std::fs::read_to_string(self.0.join(name)).unwrap_or_default();
        wait_until(&format!("the note `{name}` is written"), || text().ends_with('\n'));
        text().trim_end().into()
    }

    pub fn pid(&self, name: &str) -> u32 {
        self.read(name).parse().unwrap()
    }

    pub fn write(&self, name: &str) {
        std::fs::write(self.0.join(name), "\n").unwrap();
    }
}

pub fn notes() -> (tempfile::TempDir, Notes) {
    let dir = tempfile::tempdir().unwrap();
    let notes = Notes(dir.path().into());
    (dir, notes)
}
