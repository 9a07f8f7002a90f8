//! A folder with a registry, a store and a login file of its own.

use crate::registry::{ARCHITECTURE, Layer, Registry};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

const WAIT_MAX: Duration = Duration::from_secs(600);
pub const ROOT: u32 = 0;
pub const ORDINARY_USER: u32 = 47001;

#[track_caller]
pub fn wait_for<T>(mut look: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(began.elapsed() < WAIT_MAX, "gave up waiting");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[track_caller]
pub fn shell(folder: &Path, script: &str) -> String {
    Server::start(Command::new("sh").args(["-ec", script]).current_dir(folder)).ends_with(0)
}

/// A process that is killed when this is dropped.
pub struct Server {
    child: Child,
    log: tempfile::NamedTempFile,
}

impl Server {
    pub fn start(command: &mut Command) -> Self {
        let log = tempfile::Builder::new().append(true).tempfile().unwrap();
        let [stdout, stderr] = [(); 2].map(|()| log.as_file().try_clone().unwrap());
        Self { child: command.stdin(Stdio::null()).stdout(stdout).stderr(stderr).spawn().unwrap(), log }
    }

    pub fn log(&self) -> String {
        String::from_utf8_lossy(&std::fs::read(&self.log).unwrap()).into()
    }

    #[track_caller]
    pub fn ends_with(mut self, code: i32) -> String {
        let status = wait_for(|| self.child.try_wait().unwrap());
        assert_eq!(status.code(), Some(code), "{}", self.log());
        self.log()
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    pub fn kill(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.kill();
    }
}

pub struct Site {
    pub registry: Registry,
    folder: tempfile::TempDir,
    user: u32,
}

impl Site {
    pub fn new(user: u32) -> Self {
        Self::with(user, false)
    }

    pub fn with(user: u32, is_private: bool) -> Self {
        let folder = tempfile::Builder::new().prefix("an image,:").tempdir_in(offshoot_os::disk_temp_dir()).unwrap();
        shell(folder.path(), &format!("ln '{0}' . || cp '{0}' .; chown {user} .", crate::places::binary()));
        Self { registry: Registry::start(folder.path(), is_private), folder, user }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    #[track_caller]
    pub fn text(&self, name: &str) -> String {
        std::fs::read_to_string(self.path(name)).unwrap()
    }

    #[track_caller]
    pub fn shell(&self, script: &str) -> String {
        shell(self.folder.path(), script)
    }

    /// Makes this what `image` names, and gives its digest.
    pub fn push(&self, layers: &[Layer]) -> String {
        self.registry.push("1", ARCHITECTURE, layers)["digest"].as_str().unwrap().into()
    }

    /// The same for busybox and a file `/version`.
    pub fn push_version(&self, version: &str) -> String {
        self.push(&[Layer::busybox(), Layer::default().file("version", version)])
    }

    /// `$HERE/` stands for its folder.
    pub fn offshoot(&self, line: &str) -> Server {
        self.offshoot_with("", line)
    }

    pub fn offshoot_with(&self, variables: &str, line: &str) -> Server {
        let mut command = Command::new("setpriv");
        let words = format!("--reuid {0} --regid {0} --clear-groups env {variables} ./offshoot {line}", self.user);
        let words = words.split_whitespace().map(|word| word.replace("$HERE/", self.path("").to_str().unwrap()));
        command.args(words).current_dir(&self.folder).env_clear().env("PATH", "/usr/bin:/bin");
        Server::start(command.env("HOME", self.folder.path()).env("OFFSHOOT_TOKEN", "the-token-of-a-test-orchestrator"))
    }

    /// Starts a `main` with this body, which has the parameters `image` and `registry`.
    pub fn start(&self, body: &str, options: &str) -> Server {
        let registry = &self.registry.address;
        let parameters = format!(r#"image: String = "{registry}/tools:1", registry: String = "{registry}""#);
        std::fs::write(self.path("main.flow"), format!("treatment main({parameters}) {{\n{body}\n}}\n")).unwrap();
        self.offshoot(&format!("run -q main.flow {options}"))
    }

    /// The bytes of this expression.
    #[track_caller]
    pub fn output(&self, expression: &str, options: &str) -> String {
        self.start(&format!("let result = {expression}\nresult | write(\"out\")"), options).ends_with(0);
        self.text("out")
    }

    #[track_caller]
    pub fn assert_fails(&self, body: &str, options: &str, words: &str) {
        let said = self.start(body, options).ends_with(1);
        assert!(said.contains(words), "no `{words}` in {said}");
    }
}
