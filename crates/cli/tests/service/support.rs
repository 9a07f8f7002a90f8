//! A service in a folder of its own, and a program that can be held part-way.

use crate::object_storage::seaweed::ports;
use reqwest::Method;
use reqwest::blocking::{Client, RequestBuilder};
use serde_json::{Value, json};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use tempfile::TempDir;

pub const PATIENCE: Duration = Duration::from_secs(120);

/// Its first step notes each attempt in `NAME.starts` and waits while `NAME.hold` exists. Its second needs a new
/// engine after that. Each root starts the first step again, however long it had run.
pub const HELD: &str = r#"
treatment main(gate: String, out: String) {
    let held = sh('''
        echo waiting >&2
        echo >> "$GATE.starts"
        while [ -e "$GATE.hold" ]; do sleep 0.05; done
        [ ! -e "$GATE.fail" ] || { echo broken >&2; exit 3; }
        echo done
    ''', env: { GATE: gate }, freeze: false) on engine()
    let word = held | text()
    let loud = word | bytes() | exec(["tr", "a-z", "A-Z"]) on engine(tags: [trim(word)])
    loud | write(out)
}
"#;

/// It notes each start and each clean-up beside its gate, and adds to `NAME.ticks` while it waits.
pub const CLEANING: &str = r#"
treatment main(gate: String, out: String) {
    sh('''
        echo >> "$GATE.starts"; echo early
        while [ -e "$GATE.hold" ]; do echo >> "$GATE.ticks"; sleep 0.05; done
        echo late; [ ! -e "$GATE.fail" ]
    ''', env: { GATE: gate }) | write(out)
}
treatment finally(gate: String, status: String) {
    sh('''echo "$STATUS" >> "$GATE.cleaned"''', env: { GATE: gate, STATUS: status })
}"#;

pub fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        match look() {
            Some(found) => return found,
            None => assert!(began.elapsed() < PATIENCE, "waited in vain for {what}"),
        }
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Killed when it is dropped.
pub struct Process(pub Child);

impl Process {
    /// Also gives the first line that it prints.
    pub fn announced(command: &mut Command) -> (Self, String) {
        let mut process = Self(command.stdout(Stdio::piped()).spawn().unwrap());
        let line = BufReader::new(process.0.stdout.take().unwrap()).lines().next();
        (process, line.map(Result::unwrap).unwrap_or_default())
    }

    pub fn exit_code(&mut self) -> Option<i32> {
        eventually("a process to end", || self.0.try_wait().unwrap()).code()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

pub struct Service {
    pub process: Option<Process>,
    pub folder: TempDir,
    pub url: String,
    /// For every process that is started from here.
    pub environment: Vec<(&'static str, String)>,
    http: Client,
}

impl Service {
    pub fn stopped() -> Self {
        Self {
            process: None,
            folder: tempfile::Builder::new().prefix("a földer ").tempdir().unwrap(),
            url: String::new(),
            environment: Vec::new(),
            http: Client::builder()
                .no_proxy()
                .tls_certs_only([])
                .pool_max_idle_per_host(0)
                .timeout(PATIENCE)
                .build()
                .unwrap(),
        }
    }

    pub fn new(options: &[&str]) -> Self {
        let mut service = Self::stopped();
        service.start(options);
        service
    }

    pub fn start(&mut self, options: &[&str]) {
        // A restart keeps the port.
        let port = self.url.rsplit_once(':').map_or_else(ports::reserve, |(_, port)| port.parse().unwrap());
        let log = File::options().append(true).create(true).open(self.path("service.log")).unwrap();
        let mut command = self.offshoot(&["serve", "--listen", &format!("127.0.0.1:{port}")]);
        let (process, url) = Process::announced(command.args(options).stderr(log));
        assert!(!url.is_empty(), "{}", self.read("service.log"));
        (self.process, self.url) = (Some(process), url);
    }

    pub fn kill(&mut self) {
        self.process = None;
    }

    pub fn offshoot(&self, words: &[&str]) -> Command {
        let mut command = Command::new(crate::places::binary());
        command.args(words).current_dir(&self.folder).stdin(Stdio::null());
        command.env("OFFSHOOT_SERVICE", &self.url).env_remove("OFFSHOOT_SERVICE_TOKEN");
        command.envs(crate::object_storage::settings()).envs(self.environment.clone());
        command
    }

    /// Checks the exit code, and gives stdout and stderr.
    pub fn command(&self, words: &[&str], code: i32) -> (String, String) {
        let output = self.offshoot(words).output().unwrap();
        let [out, error] = [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
        assert_eq!(output.status.code(), Some(code), "offshoot {words:?}\n{error}");
        (out, error)
    }

    /// Gives what the script prints.
    pub fn shell(&self, script: &str) -> String {
        let output = Command::new("sh").args(["-ec", script]).current_dir(&self.folder).output().unwrap();
        assert!(output.status.success(), "{script}\n{output:?}");
        String::from_utf8_lossy(&output.stdout).into()
    }

    /// Gives these system calls of a command that succeeds, with the paths of their descriptors.
    pub fn traced(&self, calls: &str, words: &[&str]) -> String {
        let mut strace = Command::new("strace");
        strace.args(["-fy", "-o", "calls", "-e", calls, &crate::places::binary()]).args(words);
        assert!(strace.current_dir(&self.folder).env("OFFSHOOT_SERVICE", &self.url).status().unwrap().success());
        self.read("calls")
    }

    /// The parameter of that name.
    pub fn gate(&self, name: &str) -> String {
        format!("gate={}", self.path(name).display())
    }

    /// Returns once a run of [`CLEANING`] that writes `NAME.out` is waiting.
    pub fn submit_cleaning(&self, name: &str, options: &[&str]) -> String {
        self.write("cleaning.flow", CLEANING);
        self.write(&format!("{name}.hold"), "");
        let words = ["submit", "cleaning.flow", &self.gate(name), &format!("out={name}.out")];
        let (id, _) = self.command(&[&words, options].concat(), 0);
        self.await_starts(name, 1);
        id.trim().into()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn run_path(&self, id: &str, name: &str) -> PathBuf {
        self.path(".offshoot/service/runs").join(id).join(name)
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap_or_default()
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), text).unwrap();
    }

    pub fn token(&self) -> String {
        self.read(".offshoot/service/token").split_whitespace().next().unwrap_or_default().into()
    }

    pub fn anonymous(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.url))
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.anonymous(method, path).bearer_auth(self.token())
    }

    pub fn text(&self, path: &str) -> String {
        self.request(Method::GET, path).send().unwrap().error_for_status().unwrap().text().unwrap()
    }

    pub fn get(&self, path: &str) -> Value {
        answer(self.request(Method::GET, path), 200)
    }

    pub fn order(&self, id: &str, order: &str, code: u16) -> Value {
        answer(self.request(Method::POST, &format!("/v1/runs/{id}/{order}")), code)
    }

    pub fn submit(&self, submission: &Value) -> String {
        answer(self.request(Method::POST, "/v1/runs").json(submission), 201)["id"].as_str().unwrap().into()
    }

    /// A run of [`HELD`] that writes `NAME.out`.
    pub fn submission(&self, name: &str) -> Value {
        let parameters = json!({ "gate": self.path(name), "out": format!("{name}.out") });
        json!({
            "program": "held.flow", "files": { "held.flow": HELD }, "parameters": parameters, "name": name,
            "directory": self.folder.path(),
        })
    }

    /// Returns once the run's first step is waiting.
    pub fn submit_held(&self, name: &str) -> String {
        self.write(&format!("{name}.hold"), "");
        let id = self.submit(&self.submission(name));
        self.await_starts(name, 1);
        id
    }

    pub fn starts(&self, name: &str) -> usize {
        self.read(&format!("{name}.starts")).len()
    }

    pub fn await_starts(&self, name: &str, count: usize) {
        eventually("the step to start", || (self.starts(name) >= count).then_some(()));
    }

    pub fn release(&self, name: &str) {
        fs::remove_file(self.path(&format!("{name}.hold"))).unwrap();
    }

    pub fn root_pid(&self, id: &str) -> u32 {
        eventually("the root's id", || fs::read_to_string(self.run_path(id, "root.pid")).ok()?.parse().ok())
    }

    /// Until one of a process's threads has had its turn to see the signal, the others go on.
    pub fn freeze(&self, pid: u32) {
        self.shell(&format!("kill -STOP {pid}"));
        let is_awake = |thread: fs::DirEntry| {
            fs::read_to_string(thread.path().join("status")).is_ok_and(|status| !status.contains("State:\tT"))
        };
        let threads = || fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        eventually("the process to stand still", || (!threads().any(is_awake)).then_some(()));
    }

    pub fn await_root_end(&self, id: &str) {
        eventually("the root to end", || File::open(self.run_path(id, "root.lock")).unwrap().try_lock().ok());
    }

    /// Waits for the run to end, and checks how it did.
    pub fn expect(&self, id: &str, status: &str) -> Value {
        let stderr = self.text(&format!("/v1/runs/{id}/stderr?follow=true"));
        let run = self.get(&format!("/v1/runs/{id}"));
        assert_eq!(run["status"], status, "{run}\n{stderr}\n{}", self.read("service.log"));
        run
    }

    pub fn expect_output(&self, id: &str, name: &str) -> Value {
        let run = self.expect(id, "succeeded");
        assert_eq!(self.read(&format!("{name}.out")), "DONE\n");
        run
    }
}

pub fn answer(request: RequestBuilder, code: u16) -> Value {
    let response = request.send().unwrap();
    let (status, body) = (response.status(), response.json::<Value>().unwrap());
    assert_eq!(status, code, "{body}");
    body
}

pub fn assert_contains(text: impl ToString, part: &str) {
    let text = text.to_string();
    assert!(text.contains(part), "`{part}` is not in: {text}");
}
