//! A test's own working directory. Every process that was started from it ends with it, and if the test has failed it
//! shows what each run reported.

use super::processes::{self, FOLDER_VARIABLE, Signal};
use super::story::Story;
use super::{Ended, Run, poll};
use std::cell::{Cell, RefCell};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::Duration;
use tempfile::TempDir;

/// The default lease, a command's grace period, and slack for a loaded machine.
const LINGER_MAX: Duration = Duration::from_secs(30);

/// The text of a program in `programs/`.
pub fn program(name: &str) -> String {
    fs::read_to_string(format!("../../programs/{name}.flow")).unwrap()
}

/// The same with `stdout()` as its sink, so that a test decides how far it gets.
pub fn printing_program(name: &str) -> String {
    program(name).replace("write(out)", "stdout()").replace("out: String", "out: String = \"\"")
}

/// The same with `stdin()` as its source.
pub fn piped_program(name: &str) -> String {
    program(name).replace("read(source)", "stdin()").replace("source: String", "source: String = \"\"")
}

/// `unrepeatable.flow`, whose build can't end until `build` is released.
pub fn held_build() -> String {
    let held = program("unrepeatable").replace("sleep 0.1; done", "sleep 0.1; done; hold build");
    assert!(held.contains("hold build"));
    held
}

/// What a body of `main` prints, which must be the same with and without its hand-offs.
#[track_caller]
pub fn printed(body: &str) -> String {
    let run = |options| String::from_utf8(Folder::new().start_body(body, options).succeeds().stdout).unwrap();
    let single = run("--single");
    assert_eq!(run(""), single, "hand-offs changed the output");
    single
}

pub struct Folder {
    directory: TempDir,
    names: Cell<u32>,
    is_other_machine: bool,
    stories: RefCell<Vec<Story>>,
    /// By state: what the pipe of a root that was killed had got in all, which `resume` may have to be told.
    pub(super) printed_at_crash: RefCell<std::collections::HashMap<String, usize>>,
}

impl Folder {
    pub fn new() -> Self {
        // The system's temporary folder may be in memory.
        Self::below(&crate::places::disk().canonicalize().unwrap())
    }

    /// For thousands of files that are synced one by one, in a test that isn't about the disk.
    pub fn in_memory() -> Self {
        Self::below(Path::new("/dev/shm"))
    }

    fn below(parent: &Path) -> Self {
        let directory = tempfile::Builder::new().prefix("a rün ").tempdir_in(parent).unwrap();
        Self {
            directory,
            names: Cell::new(0),
            is_other_machine: false,
            stories: RefCell::default(),
            printed_at_crash: RefCell::default(),
        }
    }

    /// Its roots keep their own copies of a state that is in object storage.
    pub fn of_other_machine() -> Self {
        let mut folder = Self::new();
        folder.is_other_machine = true;
        folder
    }

    pub fn root(&self) -> &Path {
        self.directory.path()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root().join(name)
    }

    pub fn has(&self, name: &str) -> bool {
        self.path(name).exists()
    }

    pub fn write(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), content).unwrap();
    }

    /// Writes random bytes, and gives them.
    pub fn input(&self, name: &str, size: usize) -> Vec<u8> {
        let bytes = super::noise(size, name.bytes().map(u64::from).sum());
        self.write(name, &bytes);
        bytes
    }

    #[track_caller]
    pub fn read(&self, name: &str) -> Vec<u8> {
        fs::read(self.path(name)).expect(name)
    }

    #[track_caller]
    pub fn text(&self, name: &str) -> String {
        String::from_utf8(self.read(name)).unwrap()
    }

    /// The paths of all files below a folder, relative to it and sorted.
    pub fn files(&self, folder: &str) -> Vec<String> {
        let mut found = Vec::new();
        for entry in fs::read_dir(self.path(folder)).into_iter().flatten().flatten() {
            let name = entry.file_name().into_string().unwrap();
            if entry.path().is_dir() {
                found.extend(self.files(&format!("{folder}/{name}")).iter().map(|below| format!("{name}/{below}")));
            } else {
                found.push(name);
            }
        }
        found.sort();
        found
    }

    /// The hidden files and folders that runs have staged in, at any depth.
    pub fn leftovers(&self) -> Vec<String> {
        let found = self.command("find").args([".", "-name", "*.offshoot-*-*", "-prune"]).output().unwrap().stdout;
        String::from_utf8_lossy(&found).lines().map(Into::into).collect()
    }

    /// How often commands have run `tally NAME` or `hold NAME`.
    pub fn tally(&self, name: &str) -> usize {
        fs::read_to_string(self.path(&format!("{name}.tally"))).unwrap_or_default().lines().count()
    }

    pub fn release(&self, name: &str) {
        self.write(&format!("{name}.released"), "");
    }

    pub(super) fn fresh_name(&self, stem: &str) -> String {
        self.names.set(self.names.get() + 1);
        format!("{stem}-{}", self.names.get())
    }

    pub(super) fn tell_on_failure(&self, story: Story) {
        self.stories.borrow_mut().push(story);
    }

    /// Starts a program's text. `words` are its parameters and options.
    pub fn start(&self, text: &str, words: &str) -> Run<'_> {
        self.start_in(&self.fresh_name("state"), text, words)
    }

    pub fn start_in(&self, state: &str, text: &str, words: &str) -> Run<'_> {
        let program = format!("{}.flow", self.fresh_name("program"));
        self.write(&program, text);
        Run::start(self, state, &format!("run {program} --state {state} {words}"))
    }

    pub fn start_file(&self, program: &str, words: &str) -> Run<'_> {
        let state = self.fresh_name("state");
        Run::start(self, &state, &format!("run {program} --state {state} {words}"))
    }

    /// Starts a `main` with this body.
    pub fn start_body(&self, body: &str, options: &str) -> Run<'_> {
        self.start(&format!("treatment main() {{\n{body}\n}}\n"), options)
    }

    #[track_caller]
    pub fn run(&self, text: &str, words: &str) -> Ended {
        self.start(text, words).succeeds()
    }

    pub fn resume(&self, state: &str, options: &str) -> Run<'_> {
        let offset = self.printed_at_crash.borrow_mut().remove(state).map(|it| format!("--stdout-offset {it}"));
        Run::start(self, state, &format!("resume {state} {options} {}", offset.unwrap_or_default()))
    }

    /// A program that starts in this folder, and counts among its processes. The folder's `bin` leads its `PATH`.
    pub fn command(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        let (own, scripts) = (self.path("bin"), std::path::absolute("tests/runs/support/bin").unwrap());
        let path = format!("{}:{}:{}", own.display(), scripts.display(), std::env::var("PATH").unwrap());
        command.current_dir(self.root()).env(FOLDER_VARIABLE, self.root()).env("PATH", path);
        command.env_remove("OFFSHOOT_SCRATCH").env("OFFSHOOT_TOKEN", "the-token-of-a-test-orchestrator");
        command.envs(self.is_other_machine.then(|| (offshoot_storage::LOCAL_STATE_VARIABLE, self.path("copies"))));
        command.stdin(Stdio::null());
        command
    }

    /// Runs one of the short commands, such as `status`.
    pub fn offshoot(&self, line: &str) -> Output {
        let limit = super::TIME_LIMIT.as_secs().to_string();
        let mut command = self.command("timeout");
        command.args(["-s", "KILL", &limit]).arg(crate::places::binary()).args(line.split_whitespace());
        command.output().unwrap()
    }

    /// What a short command prints when it succeeds.
    #[track_caller]
    pub fn ask(&self, line: &str) -> String {
        let output = self.offshoot(line);
        assert!(output.status.success(), "offshoot {line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8_lossy(&output.stdout).into_owned()
    }

    #[track_caller]
    pub fn status(&self, state: &str) -> serde_json::Value {
        serde_json::from_str(&self.ask(&format!("status {state} --json"))).unwrap()
    }

    pub fn processes(&self) -> Vec<u32> {
        processes::all_of(self.root())
    }

    pub fn is_alive(&self, pid: u32) -> bool {
        processes::belongs(pid, self.root())
    }

    /// False if the process had ended.
    pub fn try_signal(&self, pid: u32, signal: Signal) -> bool {
        processes::signal(pid, self.root(), signal)
    }

    #[track_caller]
    pub fn signal(&self, pid: u32, signal: Signal) {
        assert!(self.try_signal(pid, signal), "process {pid} ended before the fault");
    }

    /// Sends SIGSTOP, and waits for it to take effect.
    #[track_caller]
    pub fn pause(&self, pid: u32) {
        self.signal(pid, Signal::STOP);
        super::wait_until("all its threads stood still", || {
            let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
            threads.flat_map(|it| fs::read_to_string(it.path().join("stat"))).all(|stat| stat.contains(") T "))
        });
    }

    #[track_caller]
    pub fn kill(&self, pid: u32) {
        self.signal(pid, Signal::KILL);
    }

    #[track_caller]
    pub fn assert_no_process_is_left(&self) {
        if poll(LINGER_MAX, || self.processes().is_empty().then_some(())).is_none() {
            panic!("still running: {:?}", Vec::from_iter(self.processes().into_iter().map(processes::command_line)));
        }
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.stories.get_mut().iter().for_each(Story::tell);
            eprintln!("still running: {:?}", self.processes());
        }
        processes::kill_all_of(self.root());
    }
}
